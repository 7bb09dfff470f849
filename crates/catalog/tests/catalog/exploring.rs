//! One take on real catalogs, with faults between any two requests to the store.
//!
//! After every request, a read must name each frame that the camera was told is saved, or fail. Once all
//! is calm, every frame must be confirmed, and be on the disks that are listed for it.

use panorelay_catalog::{Event, Scope};
use panorelay_proto::recording::{FrameSet, HeldTwice, Manifest};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_store::{MemoryStore, Op, Request};

use crate::cluster::{Cluster, Pending, manifest};
use crate::relay::Disk;

const FRAMES: u32 = 4;
const CAMERA_TICK: TimeDelta = TimeDelta::ms(100);
/// Faults come at one of the first so many requests. A take without faults is at rest before the last.
const MOMENTS: usize = 40;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    LoseRequest,
    LoseReply,
    /// The relay gives up on the request, which lands after so many others.
    LandLate(usize),
    /// The relay stands still for longer than its timeout, before or after the request lands.
    Pause {
        has_landed: bool,
    },
    Crash(usize),
    Wipe(usize),
    RollBack(usize),
    Drain(usize),
    SwapHomes,
    /// The camera stands still until its writer has left the record.
    PauseCamera,
    Delete,
    LoseStore,
    RestoreAndRebuild,
}

fn all_faults() -> Vec<Fault> {
    use Fault::*;
    let of_relays = [Crash, Wipe, RollBack, Drain].into_iter().flat_map(|fault| (0..3).map(fault));
    let pauses = [false, true].map(|has_landed| Pause { has_landed });
    let others =
        [LoseRequest, LoseReply, SwapHomes, PauseCamera, Delete, LoseStore, RestoreAndRebuild];
    of_relays.chain(pauses).chain([1, 3, 8].map(LandLate)).chain(others).collect()
}

#[derive(Clone)]
struct Trial {
    cluster: Cluster,
    take: Manifest,
    homes: [usize; 2],
    held: Vec<HeldTwice>,
    camera_due: Time,
    late: Vec<(usize, Request)>,
    /// The store and the disks as they were early in the take.
    backup: (MemoryStore, Vec<Disk>),
    has_lost_disk: bool,
    has_lost_store: bool,
}

impl Trial {
    fn new(mutate: fn(&mut Vec<Op>)) -> Self {
        let mut cluster = Cluster::new("aaa");
        cluster.mutate = mutate;
        Self {
            take: manifest("hall", 1),
            homes: [0, 1],
            held: Vec::new(),
            camera_due: cluster.now,
            late: Vec::new(),
            backup: back_up(&cluster),
            has_lost_disk: false,
            has_lost_store: false,
            cluster,
        }
    }

    /// A copy whose store goes on without a restart.
    fn fork(&self) -> Self {
        let mut fork = self.clone();
        fork.cluster.store.term = self.cluster.store.term;
        fork
    }

    /// Runs the take with each fault at the request that its number names.
    fn run(mut self, faults: &[(usize, Fault)]) -> Result<(), &'static str> {
        let mut calm_at = Time::NEVER;
        for moment in 0.. {
            let pending = self.next_request();
            if moment == 6 && !self.has_lost_disk {
                self.backup = back_up(&self.cluster);
            }
            match faults.iter().find(|fault| fault.0 == moment) {
                Some(&(_, fault)) => self.strike(moment, fault, &pending),
                None => self.cluster.carry_out(&pending),
            }
            for (_, request) in self.late.extract_if(.., |late| late.0 == moment) {
                self.cluster.apply(&request);
            }
            self.cluster.run(0.0);
            self.check_read()?;
            if faults.iter().all(|fault| fault.0 <= moment) {
                calm_at = calm_at.min(self.cluster.now + TimeDelta::secs(14.0));
            }
            if self.cluster.now > calm_at {
                break;
            }
        }
        self.check_end()
    }

    fn next_request(&mut self) -> Pending {
        loop {
            if let Some(pending) = self.cluster.next_request(self.camera_due) {
                return pending;
            }
            self.camera_due += CAMERA_TICK;
            self.film();
        }
    }

    /// Has one more frame held twice, and commits all that is unconfirmed, or else the end.
    fn film(&mut self) {
        let (next, told) = (self.take.saved.end(), self.told());
        let usable = |home: usize| {
            self.cluster.relays[home].catalog.drain() == panorelay_catalog::Drain::Open
        };
        let spare = 3 - self.homes[0] - self.homes[1];
        if let Some(closed) = self.homes.iter().position(|&home| !usable(home) && usable(spare)) {
            self.homes[closed] = spare;
        }
        if next < FRAMES && self.homes.into_iter().all(usable) {
            self.held.push(self.cluster.hold(&mut self.take, &(next..next + 1).into(), self.homes));
        }
        self.held.retain(|held| !told.covers(&held.frames));
        let has_ended = self.cluster.answers.iter().any(|it| matches!(it, Event::Saved { .. }));
        if self.is_deleted()
            && self.cluster.relays[self.homes[1]].disk.frames(&self.take.key()).is_empty()
        {
            self.held.clear();
        } else if !self.held.is_empty() {
            let now = self.cluster.now;
            self.cluster.relays[self.homes[1]].catalog.commit(
                now,
                &self.take,
                &self.held,
                Some(now),
            );
        } else if next == FRAMES && !has_ended {
            self.cluster.end(&mut self.take, self.homes[1]);
        }
    }

    fn strike(&mut self, moment: usize, fault: Fault, pending: &Pending) {
        let (cluster, pause) = (&mut self.cluster, TimeDelta::secs(6.0));
        match fault {
            Fault::LoseRequest => return cluster.answer(pending, None),
            Fault::LoseReply => return self.strike(moment, Fault::LandLate(0), pending),
            Fault::LandLate(others) => {
                self.late.push((moment + others, pending.request.clone()));
                return cluster.answer(pending, None);
            }
            Fault::Pause { has_landed } => {
                cluster.relays[pending.relay].runs_from = cluster.now + pause;
                cluster.run(if has_landed { 0.0 } else { pause.as_secs() });
                self.camera_due = self.camera_due.max(cluster.now);
            }
            Fault::Crash(relay) => cluster.restart(relay),
            Fault::Wipe(_) | Fault::RollBack(_)
                if std::mem::replace(&mut self.has_lost_disk, true) => {}
            Fault::Wipe(relay) => cluster.wipe(relay),
            Fault::RollBack(relay) => {
                cluster.relays[relay].disk = self.backup.1[relay].clone();
                cluster.restart(relay);
            }
            Fault::Drain(relay) => cluster.relays[relay].catalog.close(cluster.now),
            Fault::SwapHomes => self.homes.reverse(),
            Fault::PauseCamera => self.camera_due = cluster.now + pause * 0.51,
            Fault::Delete => drop(cluster.relays[2].catalog.delete(
                cluster.now,
                self.take.key(),
                Default::default(),
                None,
            )),
            Fault::LoseStore => {
                cluster.lose_store();
                self.has_lost_store = true;
            }
            Fault::RestoreAndRebuild => {
                (cluster.store, self.has_lost_store) = (self.backup.0.clone(), true);
                cluster.rebuild();
            }
        }
        cluster.carry_out(pending);
    }

    fn told(&self) -> FrameSet {
        self.cluster.told.get(&self.take.key()).cloned().unwrap_or_default()
    }

    fn is_deleted(&self) -> bool {
        self.cluster.answers.iter().any(|it| matches!(it, Event::Deleted(_, Ok(_))))
    }

    fn check_read(&mut self) -> Result<(), &'static str> {
        let Some(listing) =
            (0..3).find_map(|relay| self.cluster.page(relay, Scope::All, None).ok())
        else {
            return Ok(());
        };
        match listing.takes.first().map(|take| &take.manifest) {
            Some(listed) if listed.deleted => Ok(()),
            _ if self.is_deleted() && !self.has_lost_store => Err("undeleted"),
            _ if self.is_deleted() || self.told().is_empty() => Ok(()),
            Some(listed) if listed.saved.covers(&self.told()) => Ok(()),
            _ => Err("short"),
        }
    }

    fn check_end(&mut self) -> Result<(), &'static str> {
        let listing = self.cluster.page(0, Scope::All, None).map_err(|_| "never ready")?;
        let Some(found) = listing.takes.first() else { return Err("unlisted") };
        let held_by = |relay: usize| self.cluster.relays[relay].disk.frames(&self.take.key());
        let is_listed_truly = |relay: usize| {
            let listed = found.copies.iter().find(|copy| copy.relay.0 as usize == relay);
            listed.map(|copy| copy.frames.clone()).unwrap_or_default() == held_by(relay)
        };
        let is_deleted = found.manifest.deleted || self.is_deleted();
        let checks = [
            ("mislisted", (0..3).all(is_listed_truly)),
            ("unerased", !found.manifest.deleted || found.copies.is_empty()),
            ("unconfirmed", is_deleted || self.told() == self.take.saved),
            (
                "unclean",
                is_deleted
                    || (0..3).any(|it| !self.cluster.takes_frames(it))
                    || self.cluster.status().is_clean(),
            ),
        ];
        checks.into_iter().find(|check| !check.1).map_or(Ok(()), |check| Err(check.0))
    }
}

fn back_up(cluster: &Cluster) -> (MemoryStore, Vec<Disk>) {
    (cluster.store.clone(), cluster.relays.iter().map(|relay| relay.disk.clone()).collect())
}

fn single_faults() -> impl Iterator<Item = (usize, Fault)> + Clone {
    (0..MOMENTS).flat_map(|moment| all_faults().into_iter().map(move |fault| (moment, fault)))
}

fn random_faults(seed: u64) -> Vec<(usize, Fault)> {
    let (mut rng, mut moment) = (fastrand::Rng::with_seed(seed), 0);
    let fault = |_| {
        moment += rng.usize(1..10);
        (moment, rng.choice(all_faults()).unwrap())
    };
    (0..2 + seed % 7).map(fault).collect()
}

fn first_failure(
    mutate: fn(&mut Vec<Op>),
    mut trials: impl Iterator<Item = Vec<(usize, Fault)>>,
) -> Option<(&'static str, Vec<(usize, Fault)>)> {
    let start = Trial::new(mutate);
    trials.find_map(|faults| Some((start.fork().run(&faults).err()?, faults)))
}

#[test]
fn no_fault_at_any_request_breaks_a_promise() {
    assert_eq!(first_failure(|_| {}, single_faults().map(|fault| vec![fault])), None);
}

#[test]
fn no_random_series_of_up_to_eight_faults_breaks_a_promise() {
    assert_eq!(first_failure(|_| {}, (0..1000).map(random_faults)), None);
}

/// The disk is refilled before its report is repeated, and then agrees with the record as last read.
#[test]
fn a_report_whose_reply_was_lost_is_written_again() {
    use Fault::*;
    let faults = |at| vec![(8, LandLate(8)), (14, Drain(0)), (23, RollBack(1)), (at, LoseReply)];
    assert_eq!(first_failure(|_| {}, (24..MOMENTS).map(faults)), None);
}

#[test]
#[ignore = "takes about half an hour"]
fn no_two_faults_at_any_requests_break_a_promise() {
    let later_than = |one: (usize, Fault)| single_faults().filter(move |other| other.0 > one.0);
    let pairs = single_faults().flat_map(|one| later_than(one).map(move |other| vec![one, other]));
    assert_eq!(first_failure(|_| {}, pairs), None);
}

#[test]
#[ignore = "takes about a quarter of an hour"]
fn no_further_random_series_breaks_a_promise() {
    assert_eq!(first_failure(|_| {}, (1000..200_000).map(random_faults)), None);
}

/// Applies a change to every operation, however deeply nested.
fn each_op(ops: &mut [Op], change: &impl Fn(&mut Op)) {
    for op in ops {
        change(op);
        if let Op::If { then, otherwise, .. } = op {
            [then, otherwise].into_iter().for_each(|ops| each_op(ops, change));
        }
    }
}

fn skip_comparisons(ops: &mut [Op], prefix: &str) {
    each_op(ops, &|op| {
        if let Op::If { unchanged, .. } = op {
            unchanged.retain(|(key, _)| !key.starts_with(prefix));
        }
    });
}

#[test]
fn transactions_that_are_broken_on_purpose_give_short_reads() {
    let blind_records = |ops: &mut Vec<Op>| skip_comparisons(ops, "takes/");
    let blind_progress = |ops: &mut Vec<Op>| skip_comparisons(ops, "progress/");
    let empty_progress = |ops: &mut Vec<Op>| {
        each_op(ops, &|op| match op {
            Op::Put(key, value) if key.starts_with("progress/") => *value = vec![value[0], 0],
            _ => {}
        });
    };
    for (number, mutant) in [blind_records, blind_progress, empty_progress].into_iter().enumerate()
    {
        let start = Trial::new(mutant);
        let is_short = |seed| start.fork().run(&random_faults(seed)) == Err("short");
        assert!((0..1000).any(is_short), "mutant {number} survives");
    }
}
