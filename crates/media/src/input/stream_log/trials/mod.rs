//! Seeded trials of the rules of a front's log and of its tilers' logs, while tilers are lost, crash and drain,
//! links break, standbys take over, relays are away, the recording is deleted and the front crashes.
//!
//! After every step, each picture that has come is saved, deleted, or waits on the front's own disk. In the end
//! all are saved. No deleted picture ever is, and no backlog is shown live. A standby records nothing, and
//! shows no picture that the front knew to have been shown. `troubles` adds what a tiler or a camera may do besides.

mod machine;
mod tally;
mod tiler;
mod troubles;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use fastrand::Rng;
use panorelay_proto::recording::StreamId;
use panorelay_proto::unit::TakeId;

pub(super) use self::machine::Camera;
use self::machine::{Machine, Picture};
use self::tally::Troubles;
use self::tiler::Tiler;
use super::files::LogSetup;
use super::share::Record;
use super::state::ReaderId;
use crate::input::demux::Container;

const TRIALS: u64 = 400;
/// A step lasts as long as a picture.
const STEP: Duration = Duration::from_millis(100);
/// No tiler is lent a live picture that is older than so many steps, and one group.
const MAX_LIVE_AGE: i64 = 60;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fault {
    TilerIsLost,
    TilerRestarts,
    LinkBreaks,
    TilerDrains,
    RelaysAreAway,
    NoTilerAnswers,
    Deletion,
    FrontCrashes,
}

const FAULTS: [Fault; 7] = [
    Fault::TilerIsLost,
    Fault::TilerRestarts,
    Fault::LinkBreaks,
    Fault::TilerDrains,
    Fault::RelaysAreAway,
    Fault::NoTilerAnswers,
    Fault::Deletion,
];

struct Trial {
    random: Rng,
    camera: Camera,
    now: Instant,
    step: i64,
    front: Machine,
    /// The loan of the tiler that has the live stream.
    live: Option<ReaderId>,
    /// Whether the call has standbys, the loan of the present one, and how many have taken over.
    has_standbys: bool,
    standby: Option<ReaderId>,
    takeovers: u64,
    /// The earliest picture that each promoted standby may show.
    promoted_s: BTreeMap<ReaderId, f64>,
    tilers: Vec<Tiler>,
    /// The steps until which relays save nothing, and no tiler takes a share.
    relays_away_until: i64,
    tilers_away_until: i64,
    /// How many pictures have come. Those of them that are saved, with their streams.
    sent: i64,
    saved: BTreeMap<Picture, StreamId>,
    /// The pictures up to this one have been deleted, with these streams.
    deleted_until: Option<Picture>,
    deleted: BTreeSet<StreamId>,
    /// How often each fault has struck, and how many backlogs have been lent.
    faults: BTreeMap<Fault, u64>,
    backlogs: u64,
    troubles: Option<Troubles>,
}

fn setup(step: i64) -> LogSetup {
    LogSetup { stream: Some(StreamId::new(&step.to_be_bytes())), ..LogSetup::default() }
}

impl Trial {
    fn new(seed: u64) -> Self {
        let mut random = Rng::with_seed(seed);
        let camera = Camera {
            group: random.choice([1, 7, 10, 20, 60]).unwrap(),
            is_reordered: random.bool(),
            sound_lag: random.choice([None, Some(0), Some(-8), Some(30)]).unwrap(),
            picture_bytes: random.choice([0, 0, 1 << 20]).unwrap(),
        };
        let mut front = Machine::new(setup(-1));
        front.state.reserve(true);
        front.state.begin(Container::MpegTs);
        Self {
            random,
            camera,
            now: Instant::now(),
            step: 0,
            front,
            live: None,
            has_standbys: false,
            standby: None,
            takeovers: 0,
            promoted_s: BTreeMap::new(),
            tilers: Vec::new(),
            relays_away_until: 0,
            tilers_away_until: 0,
            sent: 0,
            saved: BTreeMap::new(),
            deleted_until: None,
            deleted: BTreeSet::new(),
            faults: BTreeMap::new(),
            backlogs: 0,
            troubles: None,
        }
    }

    fn run(&mut self) {
        // The stream ends with a whole group, so that it lacks no picture between others.
        let mut length = self.random.i64(3..=8) * 60 / self.camera.group * self.camera.group;
        let crashes_at = (self.random.u8(..4) == 0).then(|| self.random.i64(..length).max(1));
        while !self.is_over() {
            assert!(self.step < length + 3000 + self.silent_steps(), "it never ends");
            if Some(self.step) == crashes_at {
                self.crash_front();
                break;
            }
            let is_silent = self.trouble(&mut length);
            if !is_silent {
                self.film(length);
            }
            if !is_silent && self.step < length + 100 && self.random.u8(..30) == 0 {
                let fault = self.random.choice(FAULTS).unwrap();
                self.strike(fault);
            }
            self.lend();
            (0..self.tilers.len()).for_each(|nth| self.work(nth));
            self.tilers.retain(|it| it.loan.is_some() || !it.is_done());
            self.front.write();
            self.check_waiting();
            self.now += STEP;
            self.step += 1;
        }
        let unsaved = Vec::from_iter(self.owed().filter(|it| !self.saved.contains_key(it)));
        assert!(unsaved.is_empty(), "{unsaved:?} are never saved");
    }

    fn is_over(&self) -> bool {
        let state = &self.front.state;
        state.has_ended && self.tilers.is_empty() && state.backlog().is_none()
    }

    /// The pictures that have come, and have not been deleted.
    fn owed(&self) -> impl Iterator<Item = Picture> {
        (0..self.sent)
            .map(|nth| self.camera.picture(nth))
            .filter(|&it| Some(it) > self.deleted_until)
    }

    fn film(&mut self, length: i64) {
        if self.sent < length {
            for timed in self.camera.pieces(self.sent) {
                assert!(self.front.push(self.now, timed), "a live camera is held up");
            }
            self.sent += 1;
        } else if !std::mem::replace(&mut self.front.state.has_ended, true) {
            self.front.state.reserve(false);
        }
    }

    fn strike(&mut self, fault: Fault) {
        let nth = self.random.usize(..self.tilers.len().max(1));
        let until = self.step + self.random.i64(5..200);
        match fault {
            Fault::RelaysAreAway => self.relays_away_until = until,
            Fault::NoTilerAnswers => self.tilers_away_until = until,
            Fault::Deletion => self.delete(),
            Fault::TilerDrains => {
                let Some(_) = self.live.take_if(|it| self.front.state.end_loan_here(*it)) else {
                    return;
                };
            }
            _ if self.tilers.is_empty() => return,
            Fault::LinkBreaks => self.break_link(nth),
            Fault::TilerRestarts => {
                self.break_link(nth);
                self.tilers[nth].restart();
            }
            Fault::TilerIsLost => {
                self.break_link(nth);
                self.tilers.remove(nth);
            }
            Fault::FrontCrashes => unreachable!(),
        }
        *self.faults.entry(fault).or_default() += 1;
    }

    fn break_link(&mut self, nth: usize) {
        let tiler = &mut self.tilers[nth];
        tiler.records.truncate(self.random.usize(..=tiler.records.len()));
        if let Some(loan) = tiler.loan.take() {
            self.front.state.end_loan(loan);
            self.live.take_if(|live| *live == loan);
            self.standby.take_if(|standby| *standby == loan);
        }
    }

    fn delete(&mut self) {
        self.deleted.extend(self.front.state.setup.stream);
        self.deleted_until = (0..self.sent).map(|nth| self.camera.picture(nth)).max();
        self.saved.clear();
        self.front.state.erase(setup(self.step));
        self.live = None;
        self.standby = None;
        self.tilers.iter_mut().for_each(|it| it.loan = None);
    }

    /// Has the front's next process record what its disk has. No tiler ever saves any more.
    fn crash_front(&mut self) {
        let (stream, pictures) = self.front.recoverable();
        self.save(stream.unwrap(), pictures.into_iter().collect());
        *self.faults.entry(Fault::FrontCrashes).or_default() += 1;
    }

    fn save(&mut self, stream: StreamId, pictures: Vec<Picture>) {
        for picture in pictures.into_iter().filter(|_| !self.deleted.contains(&stream)) {
            assert!(Some(picture) > self.deleted_until, "deleted picture {picture} is back");
            self.saved.insert(picture, stream);
        }
    }

    fn lend(&mut self) {
        if self.step < self.tilers_away_until {
            return;
        }
        let take = TakeId(1000 * (self.step as u64 + 1));
        if self.has_standbys {
            self.tend_standby(TakeId(take.0 + 500));
        }
        if self.live.is_none()
            && let Some((loan, share)) = self.front.state.lend_live(self.now)
        {
            let oldest = self.sent - MAX_LIVE_AGE - self.camera.group;
            assert!(
                oldest < 0 || share.pictures_s.start > machine::time_s(oldest),
                "old pictures go live"
            );
            self.live = Some(loan);
            self.tilers.push(Tiler::new(loan, share, true, take));
        }
        if let Some((loan, share)) = self.lend_backlog() {
            self.backlogs += 1;
            self.tilers.push(Tiler::new(loan, share, false, take));
        }
    }

    /// Promotes the standby if the stream has no live tiler, and begins one if it has no standby.
    fn tend_standby(&mut self, take: TakeId) {
        if self.live.is_none()
            && let Some(loan) = self.standby
            && let Some(from_s) = self.front.state.promote(self.now, loan)
        {
            let tiler = self.tilers.iter_mut().find(|it| it.loan == Some(loan)).unwrap();
            tiler.records.push_back(Record::Promotion(from_s, Vec::new()));
            self.promoted_s.insert(loan, from_s);
            self.live = self.standby.take();
        } else if self.live.is_some()
            && self.standby.is_none()
            && let Some((loan, share)) = self.front.state.lend_standby()
        {
            self.standby = Some(loan);
            self.tilers.push(Tiler::new(loan, share, true, take));
        }
    }

    /// Has one tiler and its link do a step's work, each at a speed that varies.
    fn work(&mut self, nth: usize) {
        let [sent, received, played, kept, saved] =
            [12, 12, 12, 4, 6].map(|most| self.random.usize(..most));
        let tiler = &mut self.tilers[nth];
        tiler.makes_stills = self.troubles.is_some();
        if let Some(loan) = tiler.loan.filter(|_| !tiler.is_live) {
            self.front.state.begin_sending(loan);
            let (stream, number) = (tiler.stream(), tiler.backlog_number());
            self.troubles.iter_mut().for_each(|it| it.check_number(loan, stream, number));
        }
        for _ in 0..sent {
            let Some(loan) = tiler.loan.filter(|_| !tiler.is_sent) else { break };
            let Some(piece) = self.front.read(loan) else { break };
            if let Some(end_s) = self.front.state.loan_end_s(loan).filter(|_| !tiler.has_told_end) {
                tiler.has_told_end = true;
                tiler.records.push_back(Record::EndsAt(end_s));
            }
            tiler.is_sent = piece.is_none();
            tiler
                .records
                .push_back(piece.map_or(Record::Whole, |it| Record::Piece((*it).clone(), true)));
        }
        tiler.receive(self.now, received);
        let was_standby = tiler.log.state.is_standing_by();
        let shown = tiler.play(played);
        if tiler.log.state.is_standing_by() {
            assert!(shown.is_empty() && tiler.log.recoverable().1.is_empty(), "a standby records");
        } else if was_standby {
            let from_s = tiler.loan.and_then(|it| self.promoted_s.get(&it));
            assert!(from_s < Some(&machine::time_s(shown[0])), "a picture is shown again");
            self.takeovers += 1;
        }
        assert!(tiler.is_live || shown.is_empty(), "a backlog is shown live");
        tiler.keep(kept);
        let saved = tiler.save(if self.step < self.relays_away_until { 0 } else { saved });
        if let Some(loan) = tiler.loan {
            tiler.report();
            let heard = self.random.usize(..=tiler.receipts.len());
            for receipt in tiler.receipts.drain(..heard) {
                let is_final = receipt.is_final();
                self.front.state.note_receipt(loan, receipt);
                if is_final {
                    self.front.state.end_loan(loan);
                    tiler.loan = None;
                }
            }
        }
        let (stream, hangs_up) = (tiler.stream(), tiler.hangs_up());
        self.save(stream, saved);
        if hangs_up {
            self.break_link(nth);
        }
    }

    fn check_waiting(&self) {
        let (stream, waiting) = self.front.recoverable();
        let lost = Vec::from_iter(
            self.owed().filter(|it| !self.saved.contains_key(it) && !waiting.contains(it)),
        );
        assert!(lost.is_empty(), "{lost:?} are neither saved nor waiting at step {}", self.step);
        assert!(
            waiting.first().is_none_or(|&it| Some(it) > self.deleted_until),
            "deleted pictures wait"
        );
        assert!(stream.is_some_and(|it| !self.deleted.contains(&it)));
    }
}

/// Names the seed of a trial that fails.
struct Seed(u64);

impl Drop for Seed {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("the trial's seed is {}", self.0);
        }
    }
}

#[test]
fn every_picture_is_saved_waiting_or_deleted_whatever_fails() {
    let (mut faults, mut backlogs) = (BTreeMap::<_, u64>::new(), 0);
    for seed in (0..TRIALS).map(Seed) {
        let mut trial = Trial::new(seed.0);
        trial.run();
        trial.faults.iter().for_each(|(fault, count)| *faults.entry(*fault).or_default() += count);
        backlogs += trial.backlogs;
    }
    assert!(faults.len() == FAULTS.len() + 1 && faults.values().all(|&it| it > 50), "{faults:?}");
    assert!(backlogs > TRIALS, "{backlogs}");
}

#[test]
fn so_it_is_with_standbys() {
    let mut takeovers = 0;
    for seed in (0..TRIALS).map(Seed) {
        let mut trial = Trial { has_standbys: true, ..Trial::new(seed.0) };
        trial.run();
        takeovers += trial.takeovers;
    }
    assert!(takeovers > TRIALS, "{takeovers}");
}

#[test]
fn a_backlog_takes_at_most_32_mib_of_memory() {
    let camera =
        Camera { group: 50, is_reordered: false, sound_lag: Some(0), picture_bytes: 1 << 20 };
    let (mut log, began) = (Machine::new(LogSetup::default()), Instant::now());
    log.state.begin(Container::MpegTs);
    log.state.read_all();
    for nth in 0..300 {
        for timed in camera.pieces(nth) {
            assert!(log.push(began + STEP * nth as u32, timed));
            log.write();
        }
        // Its reader may have loaded any one segment again.
        let largest = log.state.segments.iter().map(|it| it.weight).max().unwrap();
        assert!(log.state.segments.memory + largest <= 32 << 20, "at picture {nth}");
    }
}

#[test]
fn without_faults_no_backlog_is_lent_and_the_disk_keeps_only_what_is_on_its_way() {
    for seed in (0..40).map(Seed) {
        let mut trial = Trial::new(seed.0);
        for _ in 0..1200 {
            trial.film(i64::MAX);
            trial.lend();
            trial.work(0);
            trial.front.write();
            trial.now += STEP;
            trial.step += 1;
        }
        let most = 100 + 3 * trial.camera.group as usize;
        let kept = [&trial.front, &trial.tilers[0].log].map(Machine::pictures_on_disk);
        assert!(trial.backlogs == 0 && kept.iter().all(|&it| it < most), "{kept:?}");
    }
}
