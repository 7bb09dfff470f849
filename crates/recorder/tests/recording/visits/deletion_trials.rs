//! Random trials of deletions by a far operator, while cameras start, dial again, come back and end.
//!
//! The reader, the uploader, the recorders and the catalog are the real ones. No confirmed frame may be erased
//! unless the deletion's listing has shown it, and no recording may span an end of the call.

use std::collections::BTreeSet;

use panorelay_proto::recording::FrameSet;

use super::*;

const TICK_S: f64 = 0.02;

/// What has been made of one take.
#[derive(Default)]
struct Made {
    /// How often the call had been ended when its stream was accepted.
    term: usize,
    confirmed: FrameSet,
    /// Its frames as the listing of a deletion has shown them.
    shown: FrameSet,
    /// Whether a deletion has said that it is deleted.
    is_deleted: bool,
}

/// What the trials have come across, which shows that they try what they are meant to.
#[derive(Debug, Default)]
struct Coverage {
    deleted: usize,
    refused_by_listing: usize,
    refused_by_catalog: usize,
}

struct Trial<'a> {
    calendar: Calendar,
    random: Rng,
    takes: BTreeMap<TakeId, Made>,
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
                for (key, copies) in listing.takes {
                    self.takes.get_mut(&key.take).unwrap().shown.add(&copies.manifest.saved);
                }
            }
            Ok(Finding::Deleted { key, .. }) => {
                self.takes.get_mut(&key.take).unwrap().is_deleted = true;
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
        self.takes.insert(take, Made { term, ..Made::default() });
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
        let away = (meeting == 1).then(|| self.calendar.site.take_camera_away());
        self.run(if away.is_some() { 4.0 } else { 0.0 });
        let visit = self.calendar.visits().pop().filter(|_| self.random.bool());
        self.start_deletion(visit);
        let lead_s = self.random.f64() * 3.0;
        self.run(lead_s);
        match away {
            Some(camera) => self.calendar.site.bring_camera_back(camera),
            None if meeting == 0 => {}
            None => self.start_camera(),
        }
        // A short take may be over before the tombstone comes.
        if meeting == 3 {
            self.run(0.4);
            self.stop_camera();
        }
        self.await_deletion();
        if self.running.is_some() {
            self.stop_camera();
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
            let erased = made.confirmed.without(&kept);
            if made.is_deleted {
                assert!(kept.common(&made.shown).is_empty(), "take {take:?} is not deleted");
                assert!(made.shown.covers(&erased), "{erased} of {take:?} were not all shown");
            } else {
                assert!(erased.is_empty(), "{erased} of {take:?} are erased, and nobody said so");
            }
        }
        for visit in self.calendar.visits() {
            let terms = BTreeSet::from_iter(visit.names().map(|it| self.takes[&it.take].term));
            assert_eq!(terms.len(), 1, "recording {} spans an end", visit.id);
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
            streams: 0,
            running: None,
            coverage: &mut coverage,
        };
        for _ in 0..14 {
            match trial.random.u8(..8) {
                0..3 => trial.film(),
                3 => trial.end_call(),
                _ => trial.delete(),
            }
            trial.check();
        }
    }
    println!("{coverage:?}");
    assert!(coverage.deleted > 0 && coverage.refused_by_listing > 0);
    assert!(coverage.refused_by_catalog > 0);
}
