//! The same trials with full spools, calls that end behind a stalled link, and cameras that fall silent.
//!
//! To a log, a call that is deleted has only ended. Backlogs are lent one at a time, in parts that a small spool
//! takes. No two share a take's number, and none waits for a silent camera.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use panorelay_proto::unit::TakeId;

use super::super::files::LogSetup;
use super::super::share::Share;
use super::super::state::ReaderId;
use super::machine::{Camera, Machine, time_s};
use super::tally::{Trouble, Troubles};
use super::tiler::Tiler;
use super::{Fault, Seed, TRIALS, Trial};
use crate::input::demux::{Container, Kind};

/// Longer than any outage, and than all backlogs take.
const SILENT_STEPS: i64 = 1500;

impl Trial {
    pub(super) fn silent_steps(&self) -> i64 {
        self.troubles.as_ref().and_then(|it| it.silent_until).map_or(0, |_| SILENT_STEPS)
    }

    /// Now and then causes a trouble, which may lower the stream's `length`. Returns whether the camera is silent.
    pub(super) fn trouble(&mut self, length: &mut i64) -> bool {
        let Some(Troubles { silent_until, .. }) = self.troubles else { return false };
        if silent_until == Some(self.step) {
            // Its last pictures may be shown after some that it has yet to send.
            let last_s = time_s(self.sent - 3);
            let is_old = self.front.state.backlog().is_some_and(|it| it.pictures_s.start < last_s);
            let waits = is_old || self.has_backlog_loan();
            assert!(!waits, "a backlog waits for a silent camera");
        }
        if silent_until > Some(self.step) {
            // A promoted standby whose stream stalls lets go of it.
            let is_stalled = |it: &Tiler| it.loan == self.live && it.log.state.is_standing_by();
            self.tilers.iter().position(is_stalled).into_iter().for_each(|it| self.break_link(it));
            return true;
        }
        let live = self.tilers.iter_mut().find(|it| it.loan.is_some() && it.loan == self.live);
        let trouble = match (self.random.u16(..400), live) {
            (..4, Some(tiler)) => tiler.give_up().then_some(Trouble::SpoolIsFull),
            (4, Some(tiler)) if self.sent < *length => {
                tiler.cut_short();
                *length = (self.sent / self.camera.group + 1) * self.camera.group;
                Some(Trouble::CallEndsInAStall)
            }
            (5, _) if self.sent < *length && silent_until.is_none() => {
                self.strike(Fault::TilerIsLost);
                Some(Trouble::CameraFallsSilent)
            }
            _ => None,
        };
        if let Some((trouble, troubles)) = trouble.zip(self.troubles.as_mut()) {
            *troubles.counts.entry(trouble).or_default() += 1;
            if trouble == Trouble::CameraFallsSilent {
                troubles.silent_until = Some(self.step + SILENT_STEPS);
            }
        }
        trouble == Some(Trouble::CameraFallsSilent)
    }

    fn has_backlog_loan(&self) -> bool {
        self.tilers.iter().any(|it| !it.is_live && it.loan.is_some())
    }

    pub(super) fn lend_backlog(&mut self) -> Option<(ReaderId, Share)> {
        let is_busy = self.has_backlog_loan();
        let state = &mut self.front.state;
        let Some(troubles) = &mut self.troubles else {
            return state.lend_backlog(self.now, usize::MAX);
        };
        let whole_s = state.backlog().filter(|_| !is_busy)?.pictures_s;
        // With the sound that may lie between them.
        let bytes = self.camera.pieces(0).iter().map(|it| it.piece.weight()).sum::<usize>();
        let group_bytes = bytes * self.camera.group.max(14) as usize;
        let (loan, share) = state.lend_backlog(self.now, troubles.room * group_bytes)?;
        let bytes = state.bytes_of(&share.pictures_s);
        assert!(bytes <= (troubles.room + 2) * group_bytes, "no spool has room for {bytes} bytes");
        let is_divided = share.pictures_s.end < whole_s.end;
        *troubles.counts.entry(Trouble::BacklogIsDivided).or_default() += u64::from(is_divided);
        Some((loan, share))
    }
}

#[test]
fn sound_without_pictures_is_lent_again_if_a_takeover_has_passed_over_it() {
    let camera = Camera { group: 10, is_reordered: false, sound_lag: Some(0), picture_bytes: 0 };
    let (mut front, now) = (Machine::new(LogSetup::default()), Instant::now());
    front.state.reserve(true);
    front.state.begin(Container::MpegTs);
    let film = |front: &mut Machine, pictures: Range<i64>| {
        for nth in pictures {
            let mut pieces = camera.pieces(nth);
            pieces.retain(|it| it.piece.kind == Kind::Sound || !(20..40).contains(&nth));
            assert!(pieces.into_iter().all(|it| front.push(now, it)));
        }
    };
    film(&mut front, 0..60);
    for (number, frames) in [(1000, 0..25), (2000, 30..60)] {
        let (loan, share) = front.state.lend_live(now).unwrap();
        let mut tiler = Tiler::new(loan, share, true, TakeId(number));
        frames.for_each(|it| tiler.encode(it));
        tiler.keep(usize::MAX);
        tiler.save(usize::MAX);
        front.state.note_receipt(loan, tiler.log.state.receipt(false));
        front.state.end_loan(loan);
    }
    film(&mut front, 60..200);
    let (_, share) = front.state.lend_backlog(now, usize::MAX).expect("half a second is lost");
    assert!(share.pictures_s.contains(&time_s(25)) && share.pictures_s.contains(&time_s(29)));
}

#[test]
fn a_log_is_at_rest_once_its_camera_has_long_been_silent_and_its_pictures_are_saved() {
    let camera = Camera { group: 10, is_reordered: false, sound_lag: Some(0), picture_bytes: 0 };
    let (mut front, now) = (Machine::new(LogSetup::default()), Instant::now());
    front.state.reserve(true);
    front.state.begin(Container::MpegTs);
    assert!((0..60).flat_map(|nth| camera.pieces(nth)).all(|it| front.push(now, it)));
    let (loan, share) = front.state.lend_live(now).unwrap();
    let mut tiler = Tiler::new(loan, share, true, TakeId(1000));
    let rests = [0..30, 30..58].map(|frames| {
        frames.for_each(|it| tiler.encode(it));
        tiler.keep(usize::MAX);
        tiler.save(usize::MAX);
        front.state.note_receipt(loan, tiler.log.state.receipt(false));
        [10, 75].map(|it| front.state.is_at_rest(now + Duration::from_secs(it)))
    });
    assert_eq!(rests, [[false, false], [false, true]]);
}

#[test]
fn so_it_is_with_full_spools_stalls_at_an_end_and_silent_cameras() {
    let mut counts = BTreeMap::<_, u64>::new();
    for seed in (0..TRIALS).map(Seed) {
        let troubles = Some(Troubles { room: 1 + seed.0 as usize % 3, ..Troubles::default() });
        let mut trial = Trial { troubles, has_standbys: seed.0 % 2 == 1, ..Trial::new(seed.0) };
        trial.run();
        for (trouble, count) in trial.troubles.unwrap().counts {
            *counts.entry(trouble).or_default() += count;
        }
    }
    assert!(counts.len() == 4 && counts.values().all(|&it| it > 50), "{counts:?}");
}
