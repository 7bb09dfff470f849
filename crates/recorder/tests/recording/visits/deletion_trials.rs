//! Random trials of deletions by a far operator, while cameras start, dial again, come back and end,
//! and recordings are imported.
//!
//! The reader, the uploader, the recorders and the catalog are the real ones. No confirmed frame may be erased
//! unless the deletion's listing has shown it, and no recording may span an end of the call or mix an import with
//! anything else. A camera that was away must save what it has filmed after the deletion, and nothing from before.

use std::collections::BTreeSet;

use panorelay_proto::recording::{FrameSet, Key};
use panorelay_proto::unit::Frame;

use super::*;
use crate::site::KEYFRAME_EVERY;

const TICK_S: f64 = 0.02;
/// So many frames after a deletion are not clearly later, or have chains that lead back to such frames.
const UNCLEAR_FRAMES: Frame = 2 * FPS as Frame + 2 * KEYFRAME_EVERY;

/// What two takes must have in common to be of one recording.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    /// The call had been ended so often when its stream was accepted.
    Term(usize),
    /// It was imported from this recording.
    Import(u64),
}

/// What has been made of one take.
struct Made {
    origin: Origin,
    confirmed: FrameSet,
    /// The frames that a deletion has listed, and then said to be deleted.
    deleted: FrameSet,
    /// How many frames it had had when that was first said.
    deleted_at: Option<Frame>,
}

impl Made {
    fn new(origin: Origin, confirmed: FrameSet) -> Self {
        Self { origin, confirmed, deleted: FrameSet::default(), deleted_at: None }
    }
}

/// What the trials have come across, which shows that they try what they are meant to.
#[derive(Debug, Default)]
struct Coverage {
    deleted: usize,
    refused_by_listing: usize,
    refused_by_catalog: usize,
    kept_after_deletion: usize,
}

struct Trial<'a> {
    calendar: Calendar,
    random: Rng,
    takes: BTreeMap<TakeId, Made>,
    /// The saved frames of each take, as the last deletion has listed them.
    listed: BTreeMap<Key, FrameSet>,
    streams: usize,
    /// The camera's present take, while it has one.
    running: Option<TakeId>,
    coverage: &'a mut Coverage,
}

impl Trial<'_> {
    /// Lets time pass for the camera and the operator. Says whether that one is still at work.
    fn run(&mut self, seconds: f64) -> bool {
        let mut is_deleting = false;
        for _ in 0..=(seconds / TICK_S) as usize {
            self.calendar.site.run(TICK_S);
            if let Some(take) = self.running {
                self.takes.get_mut(&take).unwrap().confirmed = self.calendar.site.saved();
            }
            let findings = self.calendar.site.poll_request();
            is_deleting = findings.is_some();
            findings.into_iter().flatten().for_each(|it| self.note(it));
        }
        is_deleting
    }

    fn note(&mut self, finding: Result<Finding, AdminError>) {
        match finding {
            Ok(Finding::Listed(listing)) => {
                let takes = listing.takes.into_iter();
                self.listed = takes.map(|(key, copies)| (key, copies.manifest.saved)).collect();
            }
            Ok(Finding::Deleted { key, .. }) => {
                let made = self.takes.get_mut(&key.take).unwrap();
                made.deleted.add(&self.listed[&key]);
                made.deleted_at.get_or_insert(self.calendar.site.frames);
                self.coverage.deleted += 1;
            }
            Err(AdminError::StillRecorded(_)) => self.coverage.refused_by_listing += 1,
            Err(AdminError::Resumed(_)) => self.coverage.refused_by_catalog += 1,
            other => panic!("{other:?}"),
        }
    }

    /// A camera dials, and perhaps goes on with the last one's stream.
    fn start_camera(&mut self) {
        self.streams += usize::from(self.random.bool());
        let term = self.calendar.ends_ms.len();
        self.calendar.site.stream =
            Some(StreamId::new(format!("{term} {}", self.streams).as_bytes()));
        let take = TakeId(self.calendar.begin(0));
        self.takes.insert(take, Made::new(Origin::Term(term), FrameSet::default()));
        self.running = Some(take);
    }

    fn film(&mut self) {
        self.start_camera();
        let seconds = 0.2 + self.random.f64() * 2.0;
        self.run(seconds);
        self.stop_camera();
    }

    fn stop_camera(&mut self) {
        self.calendar.site.end_take();
        self.run(1.0);
        self.calendar.site.kill_camera();
        self.running = None;
    }

    fn end_call(&mut self) {
        self.calendar.ends_ms.push(self.calendar.now_ms());
        self.calendar.store_call();
        self.run(0.1);
    }

    /// Imports a recording of one or two takes, which were made just now.
    fn import(&mut self) {
        let id = self.calendar.now_ms();
        for _ in 0..self.random.u8(1..3) {
            let number = self.calendar.now_ms() - 1;
            self.calendar.import(number, &id.to_string());
            let made = Made::new(Origin::Import(id), (0..FPS as Frame).into());
            self.takes.insert(TakeId(number), made);
        }
    }

    /// Starts to delete the call as the command does, or one recording as the API does.
    fn start_deletion(&mut self, visit: Option<Visit>) {
        let site = &mut self.calendar.site;
        for relay in &mut site.relays {
            relay.operator_delay = TimeDelta::ms([0, 50, 200, 400][self.random.usize(..4)]);
            relay.catalog_pace = self.random.i64(1..12);
        }
        let all = site.request_through(self.random.usize(..3), Task::Delete);
        site.start_request(visit.map_or(all.clone(), |it| it.deletion(&all).remove(0)));
    }

    fn await_deletion(&mut self) {
        while self.run(0.1) {}
        for relay in &mut self.calendar.site.relays {
            (relay.operator_delay, relay.catalog_pace) = (TimeDelta::ZERO, 1);
        }
    }

    /// Deletes while a camera is saving, starts or comes back.
    fn delete(&mut self) {
        let meeting = self.random.u8(..4);
        if meeting < 2 {
            self.start_camera();
            self.run(1.0);
        }
        if meeting == 1 {
            self.calendar.site.set_homes(&[]);
            self.run(4.0);
        }
        let filmed_before = self.calendar.site.frames;
        let visit = self.calendar.visits().pop().filter(|_| self.random.bool());
        self.start_deletion(visit);
        let is_long_away = meeting == 1 && self.random.bool();
        let lead_s = self.random.f64() * if is_long_away { 15.0 } else { 3.0 };
        self.run(lead_s);
        let filmed_away = self.calendar.site.frames;
        match meeting {
            0 => {}
            1 => self.calendar.site.set_homes(&[0, 1]),
            _ => self.start_camera(),
        }
        // A short take may be over before the tombstone comes.
        if meeting == 3 {
            self.run(0.4);
            self.stop_camera();
        }
        self.await_deletion();
        let Some(take) = self.running else { return };
        self.run(if meeting == 1 { 6.0 } else { 0.0 });
        self.stop_camera();
        let Made { confirmed, deleted, deleted_at, .. } = &self.takes[&take];
        // A take of a stream that had been deleted before has stopped at its start.
        if let Some(deleted_at) = deleted_at.filter(|_| meeting == 1 && !confirmed.is_empty()) {
            let anew = confirmed.without(deleted);
            assert!(anew.before(filmed_before).is_empty(), "deleted frames are back: {anew}");
            let later = deleted_at + UNCLEAR_FRAMES..filmed_away;
            if !later.is_empty() {
                assert!(anew.covers(&later.clone().into()), "of {later:?} only {anew} are kept");
                self.coverage.kept_after_deletion += 1;
            }
        }
    }

    fn check(&mut self) {
        self.run(1.0);
        let mut kept = BTreeMap::<TakeId, FrameSet>::new();
        for finding in self.calendar.site.operate(Task::Fetch, "").unwrap() {
            let Finding::Read(account) = finding else { continue };
            kept.entry(account.manifest.take.id).or_default().add(&account.present);
        }
        for (take, made) in &self.takes {
            let kept = kept.remove(take).unwrap_or_default();
            assert!(kept.common(&made.deleted).is_empty(), "{take:?} is not deleted");
            let erased = made.confirmed.without(&kept).without(&made.deleted);
            assert!(erased.is_empty(), "{erased} of {take:?} are erased, and were not listed");
        }
        let mut imports = BTreeSet::new();
        for visit in self.calendar.visits() {
            let origins = BTreeSet::from_iter(visit.names().map(|it| self.takes[&it.take].origin));
            assert_eq!(origins.len(), 1, "recording {} mixes {origins:?}", visit.id);
            if let Some(&Origin::Import(id)) = origins.first() {
                assert!(imports.insert(id), "the import of {id} is split");
            }
        }
    }
}

/// Runs the trials of 60 seeds. `DELETION_TRIALS` in the environment asks for that many others.
#[test]
fn a_deletion_erases_no_confirmed_frame_that_its_listing_has_not_shown() {
    let count = std::env::var("DELETION_TRIALS").ok().map(|it| it.parse::<u64>().unwrap());
    let mut coverage = Coverage::default();
    for seed in count.map_or(0..60, |count| 1000..1000 + count) {
        println!("seed {seed}");
        let mut trial = Trial {
            calendar: Calendar::new(if seed % 2 == 0 {
                Site::new(3)
            } else {
                Site::with_archive(3)
            }),
            random: Rng::with_seed(seed),
            takes: BTreeMap::new(),
            listed: BTreeMap::new(),
            streams: 0,
            running: None,
            coverage: &mut coverage,
        };
        for _ in 0..14 {
            match trial.random.u8(..10) {
                0..3 => trial.film(),
                3 => trial.end_call(),
                4 | 5 => trial.import(),
                _ => trial.delete(),
            }
            trial.check();
        }
    }
    println!("{coverage:?}");
    assert!(coverage.deleted > 0 && coverage.refused_by_listing > 0);
    assert!(coverage.refused_by_catalog > 0 && coverage.kept_after_deletion > 0);
}
