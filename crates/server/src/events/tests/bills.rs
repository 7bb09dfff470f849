//! The ledger, under reports that are late, out of order, wrongly dated or from a backup.

use std::collections::VecDeque;

use super::*;
use crate::events::Class;
use panorelay_control::events::reports::Loss;
use panorelay_control::events::setting::ClockSetting;
use panorelay_control::visit::{Cause, PageBuilder, Selection, Visit, VisitPage, Visits};

const DATE_MS: u64 = 1_800_000_000_000;

fn watched(id: u64, seconds: u64, next_s: u64, left: bool) -> Row {
    let Row::Viewer(reading) = viewer(id, next_s, left, 100 * seconds) else { unreachable!() };
    Row::Viewer(Reading { watched_ms: 1000 * seconds, ..reading })
}

fn live(take: u64) -> Row {
    Row::Live { take: TakeId(take), record: false }
}

/// Three relays with their queues and clocks, and a keeper on one of them.
#[derive(Default)]
struct Cluster {
    ledger: Ledger,
    now_s: u64,
    /// What each relay is to measure, and when.
    plan: Vec<(u64, usize, Row)>,
    queues: [VecDeque<Report>; 3],
    is_cut: [bool; 3],
    is_given_up: [bool; 3],
    skews_s: [i64; 3],
    events: Vec<Event>,
    /// The same, with those that are kept only for visits.
    log: Vec<Event>,
    /// What the keeper has stored as the takes of the visit.
    continued: Vec<Vec<TakeId>>,
}

impl Cluster {
    fn camera(&mut self, take: u64, homes: &[usize], (from_s, to_s): (u64, u64), ends: bool) {
        for &home in homes {
            self.plan.extend((from_s..to_s).step_by(5).map(|at| (at, home, live(take))));
            self.plan.extend(ends.then_some((to_s, home, Row::Ended(TakeId(take)))));
        }
    }

    /// Its last reading says whether it `left`. With None there is no such reading.
    fn viewer(&mut self, id: u64, relay: usize, (from_s, to_s): (u64, u64), left: Option<bool>) {
        let mut last_s = from_s;
        for at_s in (from_s..to_s).step_by(5) {
            self.plan.push((at_s, relay, watched(id, at_s - last_s, 5, false)));
            last_s = at_s;
        }
        self.plan.extend(left.map(|left| (to_s, relay, watched(id, to_s - last_s, 0, left))));
    }

    fn date_ms(&self, relay: usize) -> u64 {
        (DATE_MS + 1000 * self.now_s).saturating_add_signed(1000 * self.skews_s[relay])
    }

    fn run_to(&mut self, end_s: u64) -> &mut Self {
        while self.now_s < end_s {
            for relay in 0..3 {
                let due = self.plan.iter().filter(|it| (it.0, it.1) == (self.now_s, relay));
                let (rows, date_ms) =
                    (Vec::from_iter(due.map(|it| it.2.clone())), self.date_ms(relay));
                let queue = &mut self.queues[relay];
                if !rows.is_empty() || self.now_s == 0 {
                    queue.push_back(report(relay as u32, date_ms, &rows));
                }
                // Backlogs leave at different speeds.
                for _ in 0..if self.is_cut[relay] { 0 } else { 3 + 10 * relay } {
                    let Some(first) = queue.pop_front() else { break };
                    let (waited_ms, has_more) = (date_ms - first.time_ms, !queue.is_empty());
                    let setting =
                        Some(ClockSetting { process: 1, ahead_ms: 1000 * self.skews_s[relay] });
                    self.ledger.apply(Report { waited_ms, has_more, setting, ..first });
                }
            }
            self.now_s += 1;
            if let Some(keeper) = (0..3).find(|it| !self.is_cut[*it]) {
                let down =
                    (0..3).filter(|&it| self.is_cut[it as usize] && !self.is_given_up[it as usize]);
                let events = self.ledger.apply(tick(self.date_ms(keeper), down));
                self.log.extend(events.clone());
                self.events.extend(without_minutes(events));
            }
        }
        // As a successor would find it.
        self.continued.extend(std::mem::take(&mut self.ledger.continued).into_values());
        self.ledger = serde_json::from_value(json!(self.ledger)).unwrap();
        assert!(self.events.is_sorted_by(|one, next| one.id < next.id));
        self
    }

    fn cut(&mut self, relays: &[usize], (from_s, to_s): (u64, u64)) -> &mut Self {
        self.run_to(from_s).is_cut = [0, 1, 2].map(|it| relays.contains(&it));
        self.run_to(to_s).is_cut = [false; 3];
        self
    }

    fn restore(&mut self, backup: Ledger) -> &mut Self {
        let last_id = self.events.last().unwrap().id.parse().unwrap();
        let loss = Some(Loss::Catalog { last_id, report: None });
        self.queues[0].push_back(Report { loss, ..report(0, self.date_ms(0), &[]) });
        self.ledger = backup;
        self
    }

    fn told(&self, kind: &str) -> Vec<Value> {
        self.events.iter().map(|it| json!(it)).filter(|it| it["type"] == kind).collect()
    }

    /// Each stay's seconds, and whether it timed out.
    fn stays(&self) -> Vec<(f64, bool)> {
        let told = self.told("participants.left");
        let stays = told.iter().flat_map(|it| it["participants"].as_array().unwrap());
        stays.map(|it| (it["seconds"].as_f64().unwrap(), it["timed_out"] == true)).collect()
    }

    /// The live seconds, participants' seconds and bytes of each end, and then of each addition.
    fn bills(&self) -> Vec<[f64; 3]> {
        let ends = self.told("call.ended").into_iter().map(|mut it| it["usage"].take());
        let fields = ["live_seconds", "participant_seconds", "bytes"];
        let figures = |usage: Value| fields.map(|it| usage[it].as_f64().unwrap());
        ends.chain(self.told("usage.added")).map(figures).collect()
    }

    /// Each visit's length, live seconds and number of stays.
    fn visits(&self) -> Vec<(u64, f64, u64)> {
        let mut visits = Visits::default();
        self.events.iter().for_each(|event| visits.add(event));
        let length_s = |it: &Visit| (it.end_ms.unwrap() - it.began_ms) / 1000;
        visits.0.iter().map(|it| (length_s(it), it.live_seconds, it.participants)).collect()
    }

    /// The visits as the API lists them.
    fn listed(&self) -> Vec<Visit> {
        let of_runs = self.log.iter().filter(|it| Class::OF_RUNS.contains(&Class::of(it)));
        let mut visits = Visits::default();
        of_runs.for_each(|event| visits.add(event));
        visits.0
    }

    fn are_recorded(&self) -> Vec<bool> {
        self.listed().iter().map(|it| it.record).collect()
    }

    /// The last one's page, as the API reads it.
    fn last_page(&self) -> VisitPage {
        let visit = self.listed().pop().unwrap();
        let first = visit.ids.0.clone();
        let mut page = PageBuilder::new(visit, Selection { limit: 50, ..Selection::default() });
        self.log.iter().filter(|it| it.id > first).for_each(|event| page.add(event.clone()));
        page.finish(false)
    }

    /// A flag of the first participant in each event of a kind.
    fn flags(&self, kind: &str, flag: &str) -> Vec<bool> {
        self.told(kind).iter().map(|it| it["participants"][0][flag] == true).collect()
    }

    /// The types of all events but the additions.
    fn story(&self) -> Vec<Value> {
        types(&self.events).into_iter().filter(|it| it != "usage.added").collect()
    }

    fn total(&self) -> [f64; 3] {
        [0, 1, 2].map(|nth| self.bills().iter().map(|it| it[nth]).sum())
    }
}

/// A call of 45 s, whose one viewer is at its home, relay 1.
fn one_call() -> Cluster {
    let mut cluster = Cluster::default();
    cluster.camera(1, &[1, 2], (1, 46), true);
    cluster.viewer(7, 1, (1, 46), Some(true));
    cluster
}

#[test]
fn a_relay_that_is_cut_off_from_the_catalog_is_waited_for() {
    for to_s in [36, 68, 110] {
        let mut cluster = one_call();
        cluster.cut(&[1], (6, to_s)).run_to(300);
        assert_eq!(types(&cluster.events), USUAL);
        assert_eq!(
            (cluster.stays(), cluster.bills()),
            (vec![(45.0, false)], vec![[45.0, 45.0, 4500.0]])
        );
    }
}

#[test]
fn a_viewer_who_moves_into_the_cameras_region_while_that_is_cut_off_has_one_stay() {
    for lag_s in [0, 5] {
        let mut cluster = Cluster::default();
        cluster.camera(1, &[1], (1, 81), true);
        cluster.viewer(7, 0, (1, 13), Some(false));
        cluster.viewer(7, 2, (13, 81), Some(true));
        cluster.cut(&[1, 2], (12, 52)).cut(&[2], (52, 52 + lag_s)).run_to(300);
        assert_eq!(
            (cluster.stays(), cluster.bills()),
            (vec![(80.0, false)], vec![[80.0, 80.0, 8000.0]])
        );
    }
}

#[test]
fn a_move_to_an_edge_that_cannot_report_is_no_new_stay() {
    let mut cluster = Cluster::default();
    cluster.camera(1, &[1], (1, 81), true);
    cluster.viewer(7, 0, (1, 13), Some(false));
    cluster.viewer(7, 2, (13, 81), Some(true));
    cluster.cut(&[2], (12, 52)).run_to(300);
    assert_eq!(cluster.total(), [80.0, 80.0, 8000.0]);
    assert_eq!(cluster.stays(), [(80.0, false)], "the stay is split");
}

#[test]
fn a_move_from_an_edge_that_cannot_report_is_no_new_stay_and_only_time_that_it_vouches_for_is_billed()
 {
    for (left_s, back_s) in [(50, 60), (50, 100), (20, 60), (20, 100)] {
        let mut cluster = Cluster::default();
        cluster.camera(1, &[1], (1, 81), true);
        cluster.viewer(7, 2, (1, left_s), Some(false));
        cluster.viewer(7, 0, (50, 81), Some(true));
        cluster.cut(&[2], (12, back_s)).run_to(300);
        let watched_s = (left_s - 1 + 31) as f64;
        assert_eq!(cluster.total(), [80.0, watched_s, 100.0 * watched_s], "{left_s}, {back_s}");
        assert!(matches!(cluster.stays()[..], [(_, false)]), "{left_s}, {back_s}");
    }
}

#[test]
fn a_stay_whose_relay_cannot_report_for_minutes_is_ended_in_time_and_resumed_as_one() {
    for (first, back_s) in [(2, 200), (2, 3000), (0, 200), (0, 3000)] {
        let (mut cluster, end_s) = (Cluster::default(), back_s + 101);
        cluster.camera(1, &[1], (1, end_s), true);
        cluster.viewer(7, first, (2, 13), Some(false));
        cluster.viewer(7, 2, (13, end_s), Some(true));
        assert_eq!(cluster.cut(&[2], (12, 125)).stays(), [], "{first}, {back_s}");
        assert_eq!(cluster.cut(&[2], (125, 145)).flags("participants.left", "unheard"), [true]);
        cluster.cut(&[2], (145, back_s)).run_to(end_s + 100);
        assert_eq!(cluster.story(), [&USUAL[..3], &USUAL[1..]].concat());
        assert!(matches!(cluster.stays()[..], [(_, true), (_, false)]));
        assert_eq!(cluster.flags("participants.joined", "resumed"), [false, true]);
        let [live_s, watched_s] = [1, 2].map(|from_s| (end_s - from_s) as f64);
        assert_eq!(cluster.total(), [live_s, watched_s, 100.0 * watched_s], "{first}, {back_s}");
        assert_eq!(cluster.visits(), [(end_s - 1, live_s, 1)], "{first}, {back_s}");
    }
}

#[test]
fn a_stay_whose_relay_is_given_up_is_told_as_unheard_and_resumed() {
    let mut cluster = Cluster::default();
    cluster.camera(1, &[1], (1, 301), true);
    cluster.viewer(7, 2, (1, 301), Some(true));
    cluster.cut(&[2], (12, 150)).is_given_up[2] = true;
    cluster.cut(&[2], (150, 200)).run_to(400);
    assert_eq!(cluster.total(), [300.0, 300.0, 30_000.0]);
    assert_eq!(cluster.flags("participants.left", "unheard"), [true, false]);
    assert_eq!(cluster.flags("participants.joined", "resumed"), [false, true]);
    assert_eq!(cluster.told("call.ended")[0]["usage"]["participants"], 1);
}

#[test]
fn a_call_whose_homes_cannot_report_for_minutes_is_ended_in_time_and_resumed_as_one_visit() {
    for (back_s, end_s) in [(200, 301), (3000, 3101), (3000, 1001)] {
        let mut cluster = Cluster::default();
        cluster.camera(1, &[1, 2], (1, end_s), true);
        cluster.viewer(7, 2, (1, end_s), Some(true));
        assert_eq!(cluster.cut(&[1, 2], (12, 125)).bills().len(), 0);
        let ended = cluster.cut(&[1, 2], (125, 150)).told("call.ended");
        assert!(ended.len() == 1 && ended[0]["usage"]["unheard"] == true);
        cluster.cut(&[1, 2], (150, back_s)).run_to(back_s + 300);
        let resumed =
            Vec::from_iter(cluster.told("call.started").iter().map(|it| it["resumed"] == true));
        assert_eq!(resumed, &[false, true][..if end_s > back_s { 2 } else { 1 }]);
        let again = if end_s > back_s { &USUAL[..] } else { &[] };
        assert_eq!(
            cluster.story(),
            [&USUAL[..2], &["camera.unheard"], &USUAL[2..], again].concat()
        );
        let live_s = (end_s - 1) as f64;
        assert_eq!(cluster.total(), [live_s, live_s, 100.0 * live_s], "{back_s}, {end_s}");
        assert_eq!(cluster.visits(), [(end_s - 1, live_s, 1)], "{back_s}, {end_s}");
    }
}

#[test]
fn the_visits_are_the_same_with_and_without_a_cut_whatever_the_camera_does_meanwhile() {
    for (stop_s, again_s, next_take, back_s) in [
        (310, 311, 2, 330),
        (310, 500, 2, 900),
        (310, 700, 2, 900),
        (21, 400, 1, 150),
        (21, 400, 1, 600),
        (201, 230, 1, 220),
    ] {
        let [whole, cut] = [&[][..], &[1, 2]].map(|relays| {
            let mut cluster = Cluster::default();
            cluster.camera(1, &[1, 2], (1, stop_s), next_take > 1);
            cluster.plan.extend([1, 2].map(|home| (stop_s + 1, home, Row::Silent)));
            cluster.camera(next_take, &[1, 2], (again_s, again_s + 50), true);
            cluster.cut(relays, (12, back_s)).run_to(1200).visits()
        });
        assert_eq!(cut, whole, "{stop_s}, {again_s}, {back_s}");
    }
}

#[test]
fn a_resumed_call_keeps_the_takes_by_which_its_viewers_get_notes() {
    let mut cluster = Cluster::default();
    cluster.camera(1, &[1, 2], (1, 10), false);
    cluster.camera(2, &[1, 2], (11, 400), true);
    let both = vec![TakeId(1), TakeId(2)];
    cluster.cut(&[1, 2], (30, 200)).run_to(300);
    assert_eq!((cluster.bills().is_empty(), cluster.continued.last()), (false, Some(&both)));
    assert_eq!(cluster.run_to(500).continued, [both, Vec::new()]);
}

#[test]
fn the_takes_by_which_viewers_get_notes_outlast_a_finish_of_the_camera_within_a_visit() {
    for (pause_s, takes) in [(1, &[1, 2, 3][..]), (10, &[1, 2, 3]), (310, &[2, 3])] {
        let (mut cluster, again_s) = (Cluster::default(), 20 + pause_s);
        cluster.camera(1, &[1, 2], (1, 20), true);
        cluster.camera(2, &[1, 2], (again_s, again_s + 20), true);
        cluster.camera(3, &[1, 2], (again_s + 30, again_s + 60), true);
        let stored = cluster.run_to(again_s + 40).continued.last().cloned();
        assert_eq!(stored, Some(takes.iter().copied().map(TakeId).collect()), "{pause_s} s");
        assert_eq!(cluster.run_to(again_s + 90).continued.last(), Some(&Vec::new()));
    }
}

#[test]
fn a_viewer_who_is_reported_before_the_camera_joins_after_the_start() {
    for camera_s in [2, 3, 9] {
        let mut cluster = Cluster::default();
        cluster.camera(1, &[1, 2], (camera_s, 46), true);
        cluster.viewer(7, 0, (2, 46), Some(true));
        assert_eq!(types(&cluster.run_to(100).events), USUAL, "{camera_s}");
        assert_eq!(cluster.stays(), [(44.0, false)]);
    }
}

#[test]
fn a_viewer_who_is_reported_long_before_the_homes_can_report_is_on_the_page() {
    for back_s in [450, 700] {
        let mut cluster = one_call();
        cluster.camera(2, &[1, 2], (402, 800), true);
        cluster.viewer(8, 0, (405, 800), Some(true));
        for to_s in [back_s + 30, 900] {
            let page = cluster.cut(&[1, 2], (400, back_s)).run_to(to_s).last_page();
            let viewers = Vec::from_iter(page.viewers.iter().map(|it| it.id));
            assert_eq!((viewers, page.stays), (vec![8], 1), "{back_s}, {to_s}");
        }
        assert!(back_s > 520 || cluster.story() == [USUAL, USUAL].concat());
    }
}

#[test]
fn a_camera_that_passed_for_lost_at_a_relay_that_could_not_report_is_blamed_only_for_its_pause() {
    for (again_s, lost_s) in [(21, 0), (30, 60)] {
        let mut cluster = Cluster::default();
        cluster.camera(1, &[0], (1, 20), false);
        cluster.plan.push((21, 0, Row::Silent));
        cluster.camera(1, &[1], (again_s, 200), true);
        cluster.viewer(7, 0, (1, 200), Some(true));
        let page = cluster.cut(&[1], (5, 100)).run_to(300).last_page();
        assert_eq!(cluster.told("camera.lost").len(), 1);
        let blamed = page.findings.iter().filter(|it| it.cause == Cause::Camera);
        let blamed_ms: u64 = blamed.map(|it| it.to_ms - it.from_ms).sum();
        assert_eq!(blamed_ms, 1000 * lost_s, "{again_s}");
    }
}

#[test]
fn a_call_goes_on_while_an_edge_has_its_viewers_though_its_homes_cannot_report() {
    let mut cluster = Cluster::default();
    cluster.camera(1, &[1, 2], (1, 701), true);
    cluster.viewer(7, 0, (1, 701), Some(true));
    cluster.cut(&[1, 2], (12, 600)).run_to(800);
    assert_eq!(cluster.bills(), [[700.0, 700.0, 70_000.0]]);
}

#[test]
fn a_camera_that_turns_from_silent_homes_to_another_relay_has_one_visit() {
    for (turn_s, ends) in [(101, 1), (201, 2), (1001, 2)] {
        let mut cluster = Cluster::default();
        cluster.camera(1, &[1, 2], (1, turn_s + 1), false);
        cluster.camera(1, &[0], (turn_s, turn_s + 100), true);
        cluster.cut(&[1, 2], (12, turn_s + 49)).run_to(turn_s + 200);
        assert_eq!(cluster.visits(), [(turn_s + 99, (turn_s + 99) as f64, 0)]);
        assert_eq!(cluster.total(), [(turn_s + 99) as f64, 0.0, 0.0]);
        assert_eq!(cluster.told("call.ended").len(), ends);
    }
}

#[test]
fn a_camera_whose_ingest_has_never_been_able_to_report_is_not_called_lost() {
    let ended = ["call.ended", "call.started", "usage.added"];
    for (back_s, meanwhile) in [(40, &["camera.returned"][..]), (300, &ended)] {
        let mut cluster = Cluster::default();
        cluster.camera(1, &[2], (10, 11), false);
        cluster.plan.extend([(10, 2, Row::Ingest(1)), (12, 2, Row::Silent)]);
        cluster.camera(1, &[1], (10, 330), true);
        cluster.cut(&[1], (5, back_s)).run_to(400);
        let told = [&["call.started", "camera.unheard"], meanwhile, &["call.ended"]].concat();
        assert_eq!(types(&cluster.events), told);
        assert_eq!((cluster.total(), cluster.visits()), ([320.0, 0.0, 0.0], vec![(320, 320.0, 0)]));
    }
}

#[test]
fn a_call_whose_homes_stay_away_ends_once_whether_or_not_they_are_given_up() {
    let mut cluster = one_call();
    assert_eq!(cluster.cut(&[1, 2], (12, 150)).told("call.ended").len(), 1);
    cluster.is_given_up = [false, true, true];
    let ended = cluster.cut(&[1, 2], (150, 630)).told("call.ended");
    assert!(ended.len() == 1 && ended[0]["usage"]["unheard"] == true);
}

#[test]
fn a_relay_that_has_long_been_down_delays_the_end_of_no_stay() {
    let mut cluster = Cluster::default();
    cluster.camera(1, &[1], (1, 301), true);
    cluster.viewer(7, 1, (1, 200), Some(false));
    assert_eq!(cluster.cut(&[2], (12, 220)).stays(), [(199.0, true)]);
}

#[test]
fn a_camera_is_called_unheard_and_not_lost_while_its_homes_cannot_report() {
    let mut cluster = one_call();
    cluster.cut(&[1, 2], (6, 36)).run_to(300);
    assert_eq!(cluster.bills(), [[45.0, 45.0, 4500.0]]);
    let meanwhile = ["camera.unheard", "camera.returned"];
    assert_eq!(types(&cluster.events), [&USUAL[..2], &meanwhile, &USUAL[2..]].concat());
}

#[test]
fn a_viewer_who_sees_the_end_has_left_though_the_next_take_is_reported_first() {
    for (pause_s, lag_s) in [(0, 1), (0, 2), (1, 2)] {
        let (mut cluster, again) = (Cluster::default(), (5 + pause_s, 20 + pause_s));
        cluster.camera(1, &[0, 1], (1, 5), true);
        cluster.viewer(7, 2, (1, 5 + lag_s), Some(true));
        cluster.camera(2, &[0, 1], again, true);
        cluster.viewer(8, 1, again, Some(true));
        assert_eq!(types(&cluster.run_to(60).events), [USUAL, USUAL].concat());
        assert_eq!(cluster.stays(), [((4 + lag_s) as f64, false), (15.0, false)]);
        let (start, end) = (&cluster.told("call.started")[1], &cluster.told("call.ended")[1]);
        assert_eq!(start["time_ms"], end["usage"]["started_ms"]);
    }
}

#[test]
fn usage_that_comes_after_the_wait_is_one_addition_and_starts_nothing() {
    let mut cluster = one_call();
    cluster.cut(&[1], (7, 600)).run_to(700);
    assert_eq!(types(&cluster.events), [&USUAL[..], &["usage.added"]].concat());
    assert_eq!(cluster.bills(), [[45.0, 5.0, 500.0], [0.0, 40.0, 4000.0]]);
}

#[test]
fn each_visits_page_agrees_with_its_bill_however_late_a_relay_reports() {
    let mut late_arrivals = 0;
    for seed in 0..200 {
        let (mut rng, mut cluster) = (fastrand::Rng::with_seed(seed), Cluster::default());
        let mut owed = Vec::new();
        for (take, from_s) in [(1, 1), (2, 700)] {
            cluster.camera(take, &[0], (from_s, from_s + 90), true);
            let mut seconds = Vec::new();
            for id in 1..=4 {
                let during = (from_s + rng.u64(1..40), from_s + rng.u64(50..=90));
                cluster.viewer(id, rng.usize(0..3), during, Some(true));
                seconds.push((during.1 - during.0) as f64);
            }
            owed.push(seconds);
        }
        let from_s = rng.u64(1..60);
        cluster.cut(&[1], (from_s, rng.u64(300..1200))).run_to(1500);
        let mut visits = Visits::default();
        cluster.events.iter().for_each(|event| visits.add(event));
        assert_eq!(visits.0.len(), 2, "seed {seed}");
        for (visit, owed) in visits.0.into_iter().zip(owed) {
            let (first, last) = (visit.ids.0.clone(), visit.last_id().unwrap().to_owned());
            let mut page = PageBuilder::new(visit, Selection { limit: 50, ..Selection::default() });
            let own = cluster.events.iter().filter(|it| it.id > first && it.id <= last);
            own.for_each(|event| page.add(event.clone()));
            let page = page.finish(false);
            let shown = Vec::from_iter(page.viewers.iter().map(|it| it.seconds));
            assert_eq!((shown, page.stays, page.visit.participants), (owed, 4, 4), "seed {seed}");
            assert!(!page.may_be_short, "seed {seed}");
        }
        late_arrivals +=
            json!(cluster.told("usage.added")).to_string().matches("joined_ms").count();
    }
    assert!(late_arrivals > 50, "few came while their relay was cut off");
}

#[test]
fn a_page_says_that_it_may_be_short_while_a_relay_has_yet_to_report() {
    let (mut cluster, mut visits) = (one_call(), Visits::default());
    cluster.cut(&[1], (7, 600)).events.iter().for_each(|event| visits.add(event));
    let mut page = PageBuilder::new(visits.0.remove(0), Selection::default());
    cluster.events.into_iter().for_each(|event| page.add(event));
    assert!(page.finish(false).may_be_short);
}

#[test]
fn a_page_may_be_short_until_the_last_of_two_relays_has_reported() {
    let may_be_short = |events: &[Event]| {
        let mut visits = Visits::default();
        events.iter().for_each(|event| visits.add(event));
        let mut page = PageBuilder::new(visits.0.remove(0), Selection::default());
        events.iter().for_each(|event| page.add(event.clone()));
        page.finish(false).may_be_short
    };
    let mut cluster = one_call();
    cluster.viewer(8, 0, (1, 46), Some(true));
    cluster.cut(&[0, 1], (7, 600)).cut(&[0], (600, 700));
    assert!(
        types(&cluster.events).contains(&json!("usage.added")) && may_be_short(&cluster.events)
    );
    assert!(!may_be_short(&cluster.run_to(800).events));
}

#[test]
fn a_relay_that_everyone_has_left_revives_nothing_when_it_returns() {
    let mut cluster = Cluster::default();
    cluster.camera(1, &[1], (1, 5), false);
    cluster.camera(1, &[2], (1, 9), true);
    cluster.viewer(7, 1, (1, 4), Some(false));
    cluster.viewer(7, 2, (4, 9), Some(true));
    cluster.cut(&[1], (1, 40)).run_to(300);
    assert_eq!(types(&cluster.events), [&USUAL[..], &["usage.added"]].concat());
    assert_eq!(cluster.total(), [8.0, 8.0, 800.0]);
}

#[test]
fn the_time_for_which_everything_was_stopped_is_not_billed_and_can_end_a_call() {
    for (down_s, calls) in [(60, 1), (150, 2), (86_400, 2)] {
        let (mut cluster, again) = (Cluster::default(), (12 + down_s, 22 + down_s));
        cluster.camera(1, &[0, 1], (1, 12), false);
        cluster.viewer(7, 1, (1, 12), None);
        cluster.camera(2, &[0, 1], again, true);
        cluster.viewer(7, 1, again, Some(true));
        cluster.cut(&[0, 1, 2], (12, again.0)).run_to(again.1 + 30);
        assert_eq!(cluster.stays(), [(10.0, true), (10.0, false)]);
        assert_eq!((cluster.bills().len(), cluster.total()), (calls, [20.0, 20.0, 2000.0]));
    }
}

#[test]
fn a_call_that_is_used_again_at_once_ends_first_even_if_a_viewer_has_vanished() {
    for pause_s in [1, 8] {
        let (mut cluster, again) = (Cluster::default(), (16 + pause_s, 28 + pause_s));
        cluster.camera(1, &[0, 1], (1, 16), true);
        cluster.viewer(7, 1, (1, 13), Some(false));
        cluster.camera(2, &[0, 1], again, true);
        cluster.viewer(8, 1, again, Some(true));
        assert_eq!(types(&cluster.run_to(60).events), [USUAL, USUAL].concat());
        assert_eq!(cluster.bills(), [[15.0, 12.0, 1200.0], [12.0, 12.0, 1200.0]]);
    }
}

#[test]
fn no_wrong_clock_is_billed_whether_it_is_a_relays_or_the_keepers() {
    for skews_s in [[0, 0, 180], [0, 0, -180], [0, 180, 0], [0, -30, 0], [3_000_000, 0, 0]] {
        let mut cluster = Cluster { skews_s, ..Cluster::default() };
        cluster.camera(1, &[1, 2], (1, 46), true);
        cluster.viewer(7, 1, (1, 12), Some(false));
        cluster.viewer(7, 2, (12, 46), Some(true));
        assert_eq!(types(&cluster.cut(&[0], (20, 100)).events), USUAL, "{skews_s:?}");
        let [live, watched, _] = cluster.total();
        assert!(
            (live - 45.0).abs() <= 1.5 && (watched - 45.0).abs() <= 1.5,
            "{skews_s:?}: {live}, {watched}"
        );
    }
}

#[test]
fn a_step_of_every_clock_at_once_splits_no_call_and_no_stay() {
    for (at_s, step_s) in (8..30).flat_map(|at_s| [100, 3600, -100].map(|step| (at_s, step))) {
        let mut cluster = one_call();
        cluster.run_to(at_s).skews_s = [step_s; 3];
        assert_eq!(types(&cluster.run_to(100).events), USUAL, "{step_s} s at {at_s}");
        let [live, watched, _] = cluster.total();
        assert!((live - 45.0).abs() <= 1.5 && (watched - 45.0).abs() <= 1.5, "{live}, {watched}");
    }
}

#[test]
fn a_silent_viewers_stay_ends_when_it_was_last_heard() {
    let last = Reading { silent_ms: 3500, watched_ms: 500, ..Reading::default() };
    let mut story = Story::default();
    story.says(1, &[LIVE, viewer(0, 5, false, 0)]).waits(4).says(1, &[Row::Viewer(last), ENDED]);
    assert_eq!(json!(story.waits(20).events[3])["usage"]["participant_seconds"], 0.5);
}

#[test]
fn a_backup_from_any_moment_of_a_call_that_has_been_billed_tells_nothing_more() {
    for backup_s in 2..50 {
        let mut cluster = one_call();
        let backup = cluster.run_to(backup_s).ledger.clone();
        cluster.run_to(60).restore(backup).run_to(400);
        assert_eq!(types(&cluster.events), USUAL, "{backup_s}");
        assert!(cluster.ledger.is_idle() && cluster.ledger.lost_id.is_some());
    }
}

#[test]
fn a_call_that_outlasts_a_restore_is_billed_once_and_may_be_short() {
    let mut cluster = one_call();
    let backup = cluster.run_to(8).ledger.clone();
    cluster.run_to(35).restore(backup).run_to(400);
    assert_eq!(
        (types(&cluster.events), cluster.stays()),
        (USUAL.map(Value::from).into(), vec![(45.0, false)])
    );
    assert_eq!(cluster.told("call.ended")[0]["usage"]["may_be_short"], true);
}

#[test]
fn one_relays_date_does_not_age_events() {
    let mut cluster = Cluster { skews_s: [40 * 86_400, 0, 0], ..Cluster::default() };
    assert_eq!(cluster.run_to(5).ledger.agreed_date_ms(), DATE_MS);
}

#[test]
fn any_cuts_from_the_catalog_give_the_same_totals() {
    for seed in 0..2000 {
        let (mut rng, mut cluster) = (fastrand::Rng::with_seed(seed), Cluster::default());
        let (mut at_s, mut owed) = (1, [0.0; 3]);
        for take in 1..=3 {
            let (end_s, home) = (at_s + rng.u64(20..200), rng.usize(0..3));
            cluster.camera(take, &[home, (home + 1) % 3], (at_s, end_s), true);
            owed[0] += (end_s - at_s) as f64;
            for id in 1..=3 {
                let (from_s, relay) = (rng.u64(at_s + 1..end_s - 10), rng.usize(0..3));
                let moved_s = rng.u64(from_s + 1..end_s - 2);
                let to_s = rng.u64(moved_s + 1..=end_s);
                cluster.viewer(id, relay, (from_s, moved_s), Some(false));
                cluster.viewer(id, (relay + 1) % 3, (moved_s, to_s), Some(true));
                owed[1] += (to_s - from_s) as f64;
            }
            at_s = end_s + rng.u64(5..100);
        }
        owed[2] = 100.0 * owed[1];
        while cluster.now_s < at_s {
            let from_s = cluster.now_s + rng.u64(1..100);
            let relays = Vec::from_iter((0..3).filter(|_| rng.bool()));
            cluster.cut(&relays, (from_s, from_s + rng.u64(1..300)));
        }
        cluster.run_to(cluster.now_s + 600);
        assert_eq!(cluster.total(), owed, "seed {seed}");
        assert!(cluster.ledger.is_idle(), "seed {seed}");
    }
}

#[test]
fn a_visit_is_recorded_if_any_of_its_cameras_recorded() {
    let mut cluster = Cluster::default();
    cluster.camera(1, &[1, 2], (1, 20), false);
    cluster.plan.push((21, 1, Row::Live { take: TakeId(2), record: true }));
    cluster.plan.push((25, 1, Row::Ended(TakeId(2))));
    let mut visits = Visits::default();
    cluster.run_to(60).events.iter().for_each(|event| visits.add(event));
    assert_eq!(cluster.told("call.started").len(), 1);
    assert_eq!(Vec::from_iter(visits.0.iter().map(|it| it.record)), [true]);
}

#[test]
fn a_running_visit_is_recorded_as_soon_as_a_later_camera_records() {
    let mut cluster = Cluster::default();
    cluster.camera(1, &[1, 2], (1, 20), false);
    cluster.plan.push((21, 1, Row::Live { take: TakeId(2), record: true }));
    assert_eq!(cluster.run_to(20).are_recorded(), [false]);
    assert_eq!(cluster.run_to(26).are_recorded(), [true]);
    assert_eq!(types(&cluster.events), ["call.started"]);
}

#[test]
fn a_visit_is_recorded_if_its_homes_report_a_recording_only_after_the_next_visit_has_begun() {
    let mut cluster = Cluster::default();
    cluster.camera(1, &[1], (1, 20), false);
    cluster.plan.push((21, 1, Row::Live { take: TakeId(2), record: true }));
    cluster.camera(3, &[0], (600, 650), true);
    assert_eq!(cluster.cut(&[1], (12, 700)).are_recorded(), [false, false]);
    assert_eq!(cluster.run_to(800).are_recorded(), [true, false]);
}

#[test]
#[should_panic(expected = "it is told as another call")]
fn known_issue_a_new_take_at_another_relay_does_not_resume_a_call_whose_homes_cannot_report() {
    let mut cluster = Cluster::default();
    cluster.camera(1, &[1, 2], (1, 201), false);
    cluster.camera(2, &[0], (201, 301), true);
    cluster.cut(&[1, 2], (12, 250)).run_to(500);
    let started = cluster.told("call.started");
    assert_eq!((started.len(), cluster.visits().len()), (2, 1));
    assert!(started[1]["resumed"] == true, "it is told as another call");
}
