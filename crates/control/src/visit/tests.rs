//! Visits as the real ledger tells them, from reports with faults at random times.

use std::ops::Range;

use panorelay_proto::room::ParticipantId;
use panorelay_proto::unit::TakeId;

use super::*;
use crate::events::event::ProblemKind;
use crate::events::ledger::Ledger;
use crate::events::minute::MAX_ROWS;
use crate::events::reports::{FORMAT, Report, Row, batches};
use crate::usage::{CameraSample, Counts, Reading, Refusals, Refused};

const START_MS: u64 = 1_800_000_000_000;

/// One call, whose relay reports to a ledger.
#[derive(Default)]
struct Film {
    ledger: Ledger,
    now_s: u64,
    events: Vec<Event>,
}

/// What is wrong at one moment.
#[derive(Clone, Copy, Default)]
struct Faults {
    camera: Option<ProblemKind>,
    lossy: Option<u64>,
}

impl Film {
    fn second(&mut self, rows: Vec<Row>) {
        let time_ms = START_MS + 1000 * self.now_s;
        for rows in batches(rows) {
            let rows = rows.into_iter().map(|row| ("hall".parse().unwrap(), row));
            self.ledger.apply(Report::of(1, time_ms, rows));
        }
        let down = Some(Default::default());
        let tick = Report {
            time_ms,
            down,
            awaits_down: true,
            makes_minutes: true,
            format: FORMAT,
            ..Report::default()
        };
        self.events.extend(self.ledger.apply(tick));
        self.now_s += 1;
    }

    fn wait(&mut self, seconds: u64) {
        (0..seconds).for_each(|_| self.second(Vec::new()));
    }

    /// A run whose viewers are read every `every_s`. A camera's fault softens and freezes everyone's picture.
    fn run(
        &mut self,
        seconds: u64,
        (viewers, every_s): (u64, u64),
        faults: impl Fn(u64) -> Faults,
    ) {
        let take = TakeId(self.now_s);
        for at_s in 0..=seconds {
            let (Faults { camera, lossy }, is_last) = (faults(at_s), at_s == seconds);
            let mut rows = Vec::new();
            if at_s % 5 == 0 {
                let problems = camera.map(|it| (it, "words".into())).into_iter().collect();
                let width = if camera == Some(ProblemKind::ShortTiler) { 1920 } else { 3840 };
                rows.push(Row::Live { take, record: false });
                rows.push(Row::Camera(CameraSample { width, lag_ms: Some(20), problems }));
            }
            for id in (1..=viewers).filter(|id| is_last || at_s % every_s == id % every_s) {
                let watched_s = if at_s < every_s { 0 } else { every_s };
                let counts = Counts {
                    bytes: 500_000 * watched_s,
                    packets: 400 * watched_s,
                    lost_packets: if lossy == Some(id) { 120 * watched_s } else { 0 },
                    freezes: u64::from(camera.is_some() || lossy == Some(id)),
                    ..Counts::default()
                };
                rows.push(Row::Viewer(Reading {
                    id: ParticipantId(id),
                    name: format!("Guest {id}"),
                    next_s: if is_last { 0 } else { every_s },
                    left: is_last,
                    watched_ms: 1000 * watched_s,
                    sharpness: [if camera.is_some() { 1 } else { 3 } * watched_s, 3 * watched_s],
                    counts,
                    ..Reading::default()
                }));
            }
            rows.extend(is_last.then_some(Row::Ended(take)));
            self.second(rows);
        }
        self.wait(10);
    }

    fn visits(&self) -> Visits {
        let mut visits = Visits::default();
        self.events.iter().for_each(|event| visits.add(event));
        visits
    }

    fn page(&self, selection: Selection) -> VisitPage {
        let mut builder =
            PageBuilder::new(self.visits().0.remove(0), Selection { limit: 50, ..selection });
        self.events.iter().cloned().for_each(|event| builder.add(event));
        builder.finish(false)
    }
}

#[test]
fn a_visit_whose_start_has_expired_is_known_by_its_minutes() {
    let mut film = Film::default();
    film.run(300, (2, 5), |_| Faults { camera: None, lossy: None });
    let minutes = Vec::from_iter(film.events.iter().filter(|it| it.is_for_page()).skip(2).cloned());
    let mut visits = Visits::default();
    minutes.iter().for_each(|it| visits.add_if_none(it));
    let visit = visits.at(START_MS + 299_000).unwrap().clone();
    assert_eq!((visit.began_ms, visit.end_ms), (minutes[0].time_ms, None));
    let mut page = PageBuilder::new(visit, Selection { limit: 50, ..Selection::default() });
    minutes.iter().cloned().for_each(|it| page.add(it));
    assert_eq!(page.finish(true).minutes.len(), minutes.len());
}

#[test]
fn a_thin_uplink_a_short_tiler_and_one_bad_link_are_told_apart() {
    for seed in 0..100 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (viewers, mut order) = (rng.u64(2..40), [0, 1, 2]);
        rng.shuffle(&mut order);
        let stretch = |nth: u64| {
            let from_s = 300 * nth + rng.u64(70..130);
            from_s..from_s + rng.u64(40..100)
        };
        let [thin, short, bad]: [Range<u64>; 3] = order.map(stretch);
        let (victim, mut film) = (rng.u64(1..=viewers), Film::default());
        film.run(900, (viewers, 5), |at_s| Faults {
            camera: (thin.contains(&at_s).then_some(ProblemKind::ThinUplink))
                .or(short.contains(&at_s).then_some(ProblemKind::ShortTiler)),
            lossy: bad.contains(&at_s).then_some(victim),
        });

        let page = film.page(Selection::default());
        assert_eq!(page.findings.len(), 3, "seed {seed}: {:?}", page.findings);
        let expected = [
            (&thin, (Cause::Camera, Some(ProblemKind::ThinUplink), None)),
            (&short, (Cause::Camera, Some(ProblemKind::ShortTiler), None)),
            (&bad, (Cause::ViewerLink, None, Some(victim))),
        ];
        for (during, subject) in expected {
            let found = page.findings.iter().find(|it| it.subject() == subject);
            let found = found.unwrap_or_else(|| panic!("seed {seed}: {subject:?}"));
            let [from_s, to_s] = [found.from_ms, found.to_ms].map(|ms| (ms - START_MS) / 1000);
            assert!(
                from_s.abs_diff(during.start) <= 65 && to_s.abs_diff(during.end) <= 65,
                "seed {seed}"
            );
            assert_eq!(found.name, subject.2.map(|id| format!("Guest {id}")));
        }
        let kinds = page.events.iter().map(|it| serde_json::json!(it)["type"].clone());
        assert!(kinds.eq(["camera.problem", "camera.problem_ended"].repeat(2)), "seed {seed}");
        assert!(page.minutes.iter().any(|it| it.width == Some(1920)));
        assert!(
            page.viewers.iter().all(|it| it.minutes[2].mbps == Some(4.0) && it.seconds > 890.0)
        );
    }
}

#[test]
fn a_tour_has_small_minutes_and_pages_and_its_one_bad_link_is_found() {
    let (viewers, victim, mut film) = (100_000, 77_777, Film::default());
    film.run(180, (viewers, 60), |_| Faults { camera: None, lossy: Some(victim) });
    for event in &film.events {
        if let EventKind::Minute(minute) = &event.kind {
            assert!(minute.viewers.len() <= MAX_ROWS);
        }
    }
    let page = film.page(Selection::default());
    assert!(serde_json::to_vec(&page).unwrap().len() < 100_000);
    assert_eq!((page.stays, page.viewers.len(), page.next), (viewers, 50, Some(50)));
    assert_eq!(page.findings.len(), 1);
    assert_eq!(page.findings[0].name.as_deref(), Some("Guest 77777"));
    let found = film.page(Selection { search: "GUEST 77777".into(), ..Selection::default() });
    assert!(found.viewers.len() == 1 && found.viewers[0].minutes.iter().any(|it| it.loss > 0.29));
    let last = film.page(Selection { after: Some(viewers - 50), ..Selection::default() });
    assert_eq!((last.viewers.len(), last.next), (50, None));
}

#[test]
fn runs_that_are_minutes_apart_are_one_visit_and_a_long_one_has_pages() {
    let mut film = Film::default();
    for (seconds, pause_s) in [(7 * 3600, 200), (60, 400), (60, 0)] {
        film.run(seconds, (1, 5), |_| Faults::default());
        film.wait(pause_s);
    }
    let visits = film.visits();
    assert_eq!(Vec::from_iter(visits.0.iter().map(|it| it.participants)), [2, 1]);
    assert_eq!(visits.at(START_MS - 2000), visits.0.first());
    assert_eq!(visits.at(visits.0[1].began_ms - 2000), visits.0.last());
    assert_eq!(visits.at(START_MS - 3_600_000), None);
    let first = film.page(Selection::default());
    let second =
        film.page(Selection { from_ms: first.next_from_ms.unwrap(), ..Selection::default() });
    assert_eq!(first.minutes.len(), 360);
    assert_eq!(second.minutes[0].audience.time_ms, START_MS + 6 * 3_600_000);
}

#[test]
fn refusals_are_told_at_once_and_then_each_minute_and_a_repeated_report_counts_once() {
    let mut film = Film::default();
    for nonce in 0..90 {
        let (reason, detail) = ("key".into(), "the stream key is wrong".into());
        let refusals =
            Refusals { who: Refused::Camera, reason, detail, count: 1, nonce: Some(nonce) };
        film.second(vec![Row::Refused(refusals); 2]);
    }
    film.wait(200);
    let counts = film.events.iter().map(|it| serde_json::json!(it)["count"].as_u64().unwrap());
    let counts = Vec::from_iter(counts);
    assert!(counts.len() == 3 && counts[0] <= 2 && counts.iter().sum::<u64>() == 90, "{counts:?}");
    assert!(film.ledger.is_idle());
}

#[test]
fn minutes_add_up_to_the_bill_however_many_tabs_a_viewer_has() {
    for seed in 0..100 {
        let (mut rng, mut film) = (fastrand::Rng::with_seed(seed), Film::default());
        let tabs = [0; 6].map(|_| (rng.u64(1..=2), rng.u64(1..60)..rng.u64(60..150)));
        for at_s in 0..=150 {
            let mut rows = vec![Row::Live { take: TakeId(1), record: false }];
            for (session, (id, during)) in (0..).zip(&tabs) {
                let left = at_s == during.end;
                if left || during.contains(&at_s) && (at_s - during.start) % 5 == 0 {
                    let watched_s = (at_s - during.start).checked_sub(1).map_or(0, |it| it % 5 + 1);
                    let (id, next_s, watched_ms) =
                        (ParticipantId(*id), if left { 0 } else { 5 }, 1000 * watched_s);
                    rows.push(Row::Viewer(Reading {
                        id,
                        session,
                        next_s,
                        left,
                        watched_ms,
                        ..Reading::default()
                    }));
                }
            }
            rows.extend((at_s == 150).then_some(Row::Ended(TakeId(1))));
            film.second(rows);
        }
        film.wait(10);
        let page = film.page(Selection::default());
        for viewer in &page.viewers {
            assert_eq!(
                viewer.minutes.iter().map(|it| it.seconds).sum::<f64>(),
                viewer.seconds,
                "seed {seed}"
            );
        }
        let Some(EventKind::Ended { usage }) = film.events.last().map(|it| &it.kind) else {
            panic!("it has not ended")
        };
        let watched: f64 = page.minutes.iter().map(|it| it.audience.seconds).sum();
        assert!(watched > 0.0 && watched == usage.participant_seconds, "seed {seed}");
    }
}

/// A reading after 5 s.
fn reading(id: u64, name: &str, freezes: u64) -> Row {
    Row::Viewer(Reading {
        id: ParticipantId(id),
        name: name.into(),
        next_s: 5,
        watched_ms: 5000,
        counts: Counts { freezes, frozen_ms: 900 * freezes, ..Counts::default() },
        ..Reading::default()
    })
}

impl Film {
    /// Some seconds of a live take, at whose end each viewer is read with so many freezes.
    fn live(&mut self, take: u64, seconds: u64, viewers: u64, freezes: u64) {
        for at_s in 1..=seconds {
            let freezes = if at_s + 5 > seconds { freezes } else { 0 };
            let own = (1..=viewers).filter(|id| id % 5 == at_s % 5);
            let mut rows = vec![Row::Live { take: TakeId(take), record: false }];
            rows.extend(own.map(|id| reading(id, "", freezes)));
            self.second(rows);
        }
    }

    fn causes(&self) -> Vec<(Cause, Option<ProblemKind>)> {
        self.page(Selection::default()).findings.iter().map(|it| (it.cause, it.problem)).collect()
    }
}

const LOST: (Cause, Option<ProblemKind>) = (Cause::Camera, Some(ProblemKind::Lost));

#[test]
fn a_cameras_short_stall_is_blamed_on_the_camera_and_a_change_of_homes_is_not() {
    for (viewers, stall_s) in [(1, 1), (5, 1), (5, 2), (1, 0)] {
        let mut film = Film::default();
        film.live(1, 20, viewers, 0);
        if stall_s > 0 {
            film.second(vec![Row::Silent]);
            film.wait(stall_s - 1);
        } else {
            let silent = [("hall".parse().unwrap(), Row::Silent)];
            film.ledger.apply(Report::of(2, START_MS + 1000 * film.now_s, silent));
        }
        film.live(1, 5, viewers, 1);
        film.live(1, 60, viewers, 0);
        let cause = if stall_s > 0 { LOST } else { (Cause::ViewerLink, None) };
        assert_eq!(film.causes(), [cause], "{viewers} viewers, {stall_s} s");
    }
}

#[test]
fn nobody_is_blamed_for_a_freeze_while_the_cameras_pictures_were_late() {
    let mut film = Film::default();
    film.live(1, 20, 1, 1);
    film.second(vec![Row::Camera(CameraSample { lag_ms: Some(800), ..CameraSample::default() })]);
    film.live(1, 60, 1, 0);
    assert_eq!(film.causes(), []);
}

#[test]
fn a_steady_lag_of_the_camera_hides_no_viewers_freezes() {
    for (swing_ms, causes) in [(100, &[(Cause::ViewerLink, None)][..]), (600, &[])] {
        let mut film = Film::default();
        for step in 0..60 {
            film.live(1, 4, 0, 0);
            let lag_ms = Some(if step == 0 { 0 } else { 700 + step % 2 * swing_ms });
            let sample = Row::Camera(CameraSample { lag_ms, ..CameraSample::default() });
            film.second(vec![sample, reading(1, "", u64::from(step == 42))]);
        }
        assert_eq!(film.causes(), causes, "{swing_ms}");
    }
}

#[test]
fn a_freeze_of_most_viewers_is_blamed_on_no_single_link_however_many_they_are() {
    for viewers in [90, 300, 5000] {
        for at_s in [10, 30, 55] {
            let mut film = Film::default();
            film.live(1, at_s, viewers, 1);
            film.live(1, 70, viewers, 0);
            assert_eq!(film.causes(), [(Cause::Audience, None)], "{viewers} at {at_s} s");
        }
    }
}

#[test]
fn a_few_who_freeze_again_and_again_are_not_taken_for_the_audience() {
    let mut film = Film::default();
    for _ in 0..14 {
        film.second((1..=1000).map(|id| reading(id, "", u64::from(id > 700))).collect());
        film.live(1, 4, 0, 0);
    }
    assert_eq!(film.causes(), [(Cause::ViewerLink, None); 50]);
}

#[test]
fn a_camera_that_stops_for_good_is_no_fault_but_an_earlier_stall_is() {
    for has_stalled in [false, true] {
        let mut film = Film::default();
        film.live(1, 20, 1, 0);
        film.second(Vec::from_iter(has_stalled.then_some(Row::Silent)));
        film.live(1, 10, 1, 1);
        film.second(vec![Row::Silent]);
        film.wait(70);
        assert_eq!(film.causes(), [LOST], "it may yet return");
        film.wait(70);
        assert_eq!(film.causes(), Vec::from_iter(has_stalled.then_some(LOST)));
    }
}

#[test]
fn the_wait_for_a_call_that_is_opened_again_is_nobodys_fault() {
    for viewers in [1, 5] {
        let mut film = Film::default();
        film.run(30, (viewers, 5), |_| Faults::default());
        film.live(100, 10, viewers, 1);
        film.live(100, 120, viewers, 0);
        assert_eq!(film.causes(), []);
    }
}

#[test]
fn a_name_that_is_typed_after_joining_is_shown_and_found_at_once() {
    let mut film = Film::default();
    film.live(1, 10, 2, 0);
    film.second(vec![reading(2, "Site office", 0)]);
    film.live(1, 3, 0, 0);
    let page = film.page(Selection { search: "office".into(), ..Selection::default() });
    let found = Vec::from_iter(page.viewers.iter().map(|it| (it.id, &*it.name, it.is_present)));
    assert_eq!((found, page.stays), (vec![(2, "Site office", true)], 2));
    assert_eq!(film.events.iter().filter(|it| !it.is_for_page()).count(), 3);
}

#[test]
fn a_pages_events_are_in_the_order_of_their_times() {
    let mut film = Film::default();
    let problems = vec![(ProblemKind::Stream, "words".into())];
    film.live(1, 5, 0, 0);
    film.second(vec![Row::Camera(CameraSample { problems, ..CameraSample::default() })]);
    film.live(1, 5, 0, 0);
    film.second(vec![Row::Silent]);
    film.wait(60);
    let events = film.page(Selection::default()).events;
    assert!(events.len() == 3 && events.is_sorted_by_key(|it| it.time_ms), "{events:?}");
}
