//! Reports what one relay sees of cameras and viewers. Nothing live waits for it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use panorelay_node::clock;
use panorelay_node::relay::Control;
use panorelay_node::store::StoreClient;
use panorelay_proto::call::CallName;
use panorelay_proto::member::RelayId;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::Time;
use panorelay_relay::CameraReading;
use tokio::sync::{Mutex, Notify};
use tokio::time::{sleep, timeout};

use super::archive::EventArchive;
use super::copier::Copier;
use super::gauges::Gauges;
use super::host::blocking;
use super::lease::PERIOD;
use super::liveness;
use super::outbox::Outbox;
use crate::camera_reports::CameraReport;
use crate::duty::{Duty, Pace};
use panorelay_control::events::reports::{LIVE_EVERY_S, Report, Row, batches};

/// A camera names its first homes in so many versions of their record.
const FIRST_EPOCHS: u32 = 2;

/// Reports one relay's usage.
pub struct Reporter {
    relay: Arc<Control>,
    store: StoreClient,
    outbox: Arc<Outbox>,
    /// Where it keeps its copy of the events.
    copy: Option<PathBuf>,
    has_news: Notify,
    /// None after the last reading.
    cameras: Mutex<Option<Cameras>>,
}

impl Reporter {
    /// Reports wait in `folder` while the catalog is out of reach. It also takes a copy of the events.
    pub fn new(relay: Arc<Control>, store: StoreClient, folder: Option<PathBuf>) -> Self {
        let own = relay.member().id.0;
        let copy = folder.as_ref().map(|folder| folder.join("events"));
        let outbox = Arc::new(Outbox::open(own, folder));
        outbox.push(Report { is_first: true, ..Report::of(own, clock::wall_time().ms(), []) });
        let cameras = Mutex::new(Some(Cameras { own: RelayId(own), ..Cameras::default() }));
        Self { relay, store, outbox, copy, has_news: Notify::new(), cameras }
    }

    /// Runs for ever. Neither the catalog nor the disk holds up the other, or the readings.
    pub(crate) async fn run(self: Arc<Self>, archive: EventArchive, duty: Duty) -> Infallible {
        // The wall clock may be stepped then, and until then the relay serves nobody.
        while !self.relay.has_polled_clocks() {
            sleep(PERIOD / 20).await;
        }
        let has_read = Notify::new();
        let reading = async {
            loop {
                self.read(false).await;
                self.outbox.tell_date(std::time::Instant::now());
                // By then the catalog usually has the report, and the disk is spared it.
                sleep(PERIOD / 4).await;
                has_read.notify_one();
                sleep(PERIOD - PERIOD / 4).await;
            }
        };
        let sending = async {
            let mut pace = Pace::new(&self.store, duty.clone());
            loop {
                let is_due =
                    pace.is_due() || !self.outbox.is_empty() || self.outbox.awaits_copies();
                // The store's client logs its outages.
                if is_due && self.outbox.send(&self.store).await.is_err() {
                    pace.hurry();
                }
                timeout(PERIOD, self.has_news.notified()).await.ok();
            }
        };
        let keeping = async {
            let mut was_kept = true;
            loop {
                has_read.notified().await;
                let kept = self.keep(Outbox::keep).await;
                if let (true, Err(error)) = (std::mem::replace(&mut was_kept, kept.is_ok()), kept) {
                    tracing::error!(%error, "cannot keep usage on this disk");
                }
            }
        };
        let (member, store) = (self.relay.member(), self.store.clone());
        let own = (member.id.0, format!("{}/{}", member.region, member.zone));
        let copier =
            Copier::new(store.clone(), liveness::of_catalog(store), own, self.copy.clone());
        tokio::select! {
            never = reading => never,
            never = sending => never,
            never = keeping => never,
            never = copier.run(archive, duty.clone()) => never,
        }
    }

    /// Passes on what an ingest has seen.
    pub(crate) fn pass_on(&self, CameraReport { age_ms, mut rows }: CameraReport) {
        rows.retain(|(_, row)| matches!(row, Row::Camera(_) | Row::Refused(_)));
        let (own, time_ms) =
            (self.relay.member().id.0, clock::wall_time().ms().saturating_sub(age_ms));
        for rows in batches(rows) {
            self.outbox.push(Report::of(own, time_ms, rows));
            self.has_news.notify_one();
        }
    }

    /// Takes a last reading of everyone, and leaves it with the catalog or else on the disk. A relay that
    /// drains may never use its disk again, so it gives the catalog more `patience`.
    pub async fn finish(&self, patience: Duration) {
        self.read(true).await;
        let mut is_kept = self.send_or_keep(PERIOD).await;
        if !self.outbox.is_empty() && !patience.is_zero() {
            tracing::info!("waiting for the catalog to take the last usage");
            is_kept = self.send_or_keep(patience).await;
        }
        match (self.outbox.is_empty(), is_kept) {
            (true, _) => {}
            (false, true) => {
                tracing::warn!("usage is billed only once this relay starts again on this disk")
            }
            (false, false) => {
                tracing::error!("usage is lost: neither the catalog nor this disk has taken it")
            }
        }
    }

    /// Waits this long for the catalog to take all reports, and says whether the disk has any that are left.
    async fn send_or_keep(&self, wait: Duration) -> bool {
        let sent = async {
            while !self.outbox.is_empty() {
                sleep(PERIOD / 100).await;
            }
        };
        timeout(wait, sent).await.ok();
        matches!(timeout(2 * PERIOD, self.keep(Outbox::keep_all)).await, Ok(Ok(())))
    }

    async fn keep(&self, keep: fn(&Outbox) -> std::io::Result<()>) -> std::io::Result<()> {
        let outbox = self.outbox.clone();
        blocking(move || keep(&outbox)).await
    }

    async fn read(&self, is_last: bool) {
        let mut state = self.cameras.lock().await;
        let Some(cameras) = state.as_mut() else { return };
        let Ok(usage) = self.relay.take_usage(is_last).await else { return };
        let samples = cameras.gauges.sample(clock::now(), cameras.own, &usage.cameras);
        let mut rows = cameras.review(usage.cameras);
        rows.extend(samples.into_iter().map(|(call, it)| (call, Row::Camera(it))));
        // Whoever saves a note is told of a refusal, and a notebook has no events of its own.
        let refusals = usage.refusals.into_iter().filter(|(call, _)| !call.is_notebook());
        rows.extend(refusals.map(|(call, it)| (call, Row::Refused(it))));
        if is_last {
            rows.extend(cameras.review(Vec::new()));
            *state = None;
        }
        rows.extend(usage.viewers.into_iter().map(|(call, it)| (call, Row::Viewer(it))));
        rows.extend(usage.replays.into_iter().map(|(call, it)| (call, Row::Replay(it))));
        for rows in batches(rows) {
            self.outbox.push(Report::of(self.relay.member().id.0, clock::wall_time().ms(), rows));
            self.has_news.notify_one();
        }
    }
}

/// The calls of which a relay is a home, as they were a second ago.
#[derive(Default)]
struct Cameras {
    own: RelayId,
    calls: BTreeMap<CallName, Camera>,
    gauges: Gauges,
}

#[derive(Default)]
struct Camera {
    /// Its take, and when the newest picture of that was captured.
    newest: Option<(TakeId, Option<Time>)>,
    /// For how long frames have been coming.
    live_s: u64,
    /// For how long none has.
    still_s: u64,
    has_ended: bool,
    /// Its first home.
    ingest: Option<RelayId>,
}

impl Cameras {
    fn review(&mut self, readings: Vec<CameraReading>) -> Vec<(CallName, Row)> {
        let (mut earlier, mut rows) = (std::mem::take(&mut self.calls), Vec::new());
        for CameraReading {
            call: name, homes, frame, captured, ended, finished, is_heard, ..
        } in readings
        {
            // The next camera can begin between two looks.
            if let Some(take) = finished.filter(|it| *it != homes.take.id)
                && let Some(before) = earlier.get_mut(&name)
                && before.newest.unzip().0 == Some(take)
                && !before.has_ended
            {
                rows.push((name.clone(), Row::Ended(take)));
                *before = Camera::default();
            }
            let (take, record, Some(frame)) = (homes.take.id, homes.record.is_on(), frame) else {
                continue;
            };
            let before = earlier.remove(&name).unwrap_or_default();
            let is_new_take = before.newest.unzip().0 != Some(take);
            // A new home gets a take's last frames however old they are, from a cache or from a camera
            // that has stopped filming.
            let has_first_homes = homes.epoch <= FIRST_EPOCHS && homes.replaces.is_none();
            let has_just_begun = has_first_homes && f64::from(frame) <= 2.0 * homes.take.fps;
            let may_be_old = is_new_take && !has_just_begun || !is_heard;
            let has_frame = (!may_be_old || ended) && before.newest != Some((take, captured));
            let still_s = if has_frame { 0 } else { before.still_s + 1 };
            // A slow camera is live between its pictures, which may come a little late.
            let is_between_frames = before.live_s > 0
                && !(may_be_old || ended)
                && (still_s as f64) < 1.5 / homes.take.fps;
            let has_advanced = has_frame || is_between_frames;
            let is_due = has_advanced && (before.live_s % LIVE_EVERY_S == 0 || is_new_take);
            if is_due {
                rows.push((name.clone(), Row::Live { take, record }));
            }
            // This home may be replaced before its next word is due, and the new first home may be unable to report.
            let has_moved = before.live_s > 0 && before.ingest != Some(homes.ingest);
            if (is_due || has_moved) && homes.ingest != self.own {
                rows.push((name.clone(), Row::Ingest(homes.ingest.0)));
            }
            if ended && (has_advanced || !before.has_ended) {
                rows.push((name.clone(), Row::Ended(take)));
            } else if !has_advanced && before.live_s > 0 {
                rows.push((name.clone(), Row::Silent));
            }
            let live_s = if has_advanced && !ended { before.live_s + 1 } else { 0 };
            self.calls.insert(
                name,
                Camera {
                    newest: Some((take, captured)),
                    live_s,
                    still_s,
                    has_ended: ended,
                    ingest: Some(homes.ingest),
                },
            );
        }
        rows.extend(earlier.into_iter().filter(|it| it.1.live_s > 0).map(|it| (it.0, Row::Silent)));
        rows
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::call::Homes;
    use panorelay_proto::recording::RecordMode;

    use super::*;

    fn reading(frame: u32) -> Vec<CameraReading> {
        let homes = Arc::new(Homes {
            take: panorelay_proto::sample::take(),
            epoch: 2,
            ingest: RelayId(0),
            second: None,
            record: RecordMode::Off,
            ended: false,
            replaces: None,
            stream: None,
            camera: None,
        });
        let call = "hall".parse().unwrap();
        vec![CameraReading {
            call,
            homes,
            frame: Some(frame),
            captured: Some(Time(frame.into())),
            ended: false,
            finished: None,
            is_heard: true,
            uplink: None,
        }]
    }

    #[test]
    fn the_stills_that_end_a_take_are_no_return_of_its_camera() {
        let mut cameras = Cameras::default();
        [900, 930, 930].into_iter().for_each(|frame| drop(cameras.review(reading(frame))));
        let stills = CameraReading { frame: Some(932), ended: true, ..reading(930).remove(0) };
        assert!(matches!(cameras.review(vec![stills])[..], [(_, Row::Ended(_))]));
    }

    #[test]
    fn an_end_is_told_although_the_next_take_has_begun_by_the_next_look() {
        for frame in [None, Some(3)] {
            let (mut cameras, mut next) = (Cameras::default(), reading(3).remove(0));
            cameras.review(reading(20));
            let (first, mut homes) = (next.homes.take.id, Homes::clone(&next.homes));
            homes.take.id.0 += 1;
            (next.homes, next.frame, next.finished) = (homes.into(), frame, Some(first));
            let rows = [cameras.review(vec![next.clone()]), cameras.review(vec![next])].concat();
            assert!(matches!(rows[0].1, Row::Ended(take) if take == first), "{frame:?}");
            assert_eq!(rows.iter().filter(|it| matches!(it.1, Row::Ended(_))).count(), 1);
        }
    }

    #[test]
    fn a_slow_camera_is_silent_only_once_a_picture_is_overdue() {
        let mut cameras = Cameras::default();
        let mut is_silent = |frame| {
            let mut slow = reading(frame);
            let mut homes = Homes::clone(&slow[0].homes);
            homes.take.fps = 0.25;
            slow[0].homes = homes.into();
            cameras.review(slow).iter().any(|it| matches!(it.1, Row::Silent))
        };
        assert!((0..=40).all(|second| !is_silent(second / 4)));
        assert_eq!((1..20).find(|_| is_silent(10)), Some(6));
    }

    #[test]
    fn a_second_home_names_the_ingest() {
        let rows = Cameras { own: RelayId(1), ..Cameras::default() }.review(reading(20));
        assert!(matches!(rows[..], [(_, Row::Live { .. }), (_, Row::Ingest(0))]));
    }

    #[test]
    fn a_home_names_a_new_first_home_at_once() {
        let mut cameras = Cameras::default();
        assert!(matches!(cameras.review(reading(20))[..], [(_, Row::Live { .. })]));
        let mut swapped = reading(50);
        swapped[0].homes = Homes { ingest: RelayId(1), ..Homes::clone(&swapped[0].homes) }.into();
        assert!(matches!(cameras.review(swapped)[..], [(_, Row::Ingest(1))]));
    }

    #[test]
    fn a_later_home_of_a_short_take_calls_it_live_only_once_it_gains_a_frame() {
        let closed = Some((RelayId(1), panorelay_proto::wire::SwitchCause::Closed));
        for (epoch, replaces) in [(3, None), (2, closed)] {
            let mut cameras = Cameras::default();
            let mut review = |frame| {
                let mut later = reading(frame);
                later[0].homes = Homes { epoch, replaces, ..Homes::clone(&later[0].homes) }.into();
                cameras.review(later)
            };
            assert!((0..3).all(|_| review(20).is_empty()));
            assert!(matches!(review(21)[..], [(_, Row::Live { .. })]));
        }
    }

    #[test]
    fn a_new_home_calls_an_old_take_live_only_once_it_gains_a_frame() {
        let mut cameras = Cameras::default();
        assert!((0..3).all(|_| cameras.review(reading(900)).is_empty()));
        assert!(matches!(cameras.review(reading(930))[..], [(_, Row::Live { .. })]));
        assert!(matches!(Cameras::default().review(reading(20))[..], [(_, Row::Live { .. })]));
    }
}
