//! Second copies of the base's retransmissions, for paths so long that there is time for only one try.

use std::collections::VecDeque;

use panorelay_cc::Run;
use panorelay_proto::unit::{Frame, Track, UnitId};
use panorelay_proto::units::{Time, TimeDelta};

use super::params::params;

/// More losses than this at once are an overflow, which more copies would only prolong.
const MAX_WAITING: usize = 8;
/// A frame that was lost this long ago has been repaired, or is past repair.
const LOSS_MEMORY: TimeDelta = TimeDelta::ms(600);

/// Lost runs of the base, and when each is to be sent a second time.
#[derive(Debug, Default)]
pub struct Redundancy {
    waiting: VecDeque<(Time, Run<UnitId>)>,
    /// The last frame of the base that lost anything, and when it first did.
    last_loss: Option<(Frame, Time)>,
    pause_tiles_until: Option<Time>,
}

impl Redundancy {
    /// Notes a run that is being retransmitted. If the link `overflows`, or the frame has been repaired
    /// in vain before, tiles pause so that this retransmission finds room.
    pub fn on_loss(
        &mut self,
        now: Time,
        run: Run<UnitId>,
        rtt: Option<TimeDelta>,
        overflows: bool,
    ) {
        if run.unit.track != Track::BASE {
            return;
        }
        let last_loss =
            self.last_loss.filter(|&(frame, at)| frame <= run.unit.frame && now - at < LOSS_MEMORY);
        let (frame, at) = *self.last_loss.insert(last_loss.unwrap_or((run.unit.frame, now)));
        if overflows || (frame == run.unit.frame && now - at > rtt.unwrap_or_default()) {
            self.pause_tiles_until = Some(now + params().tile_pause);
        }
        let is_long = rtt > Some(params().long_rtt);
        if (is_long || self.pauses_tiles(now)) && self.waiting.len() < MAX_WAITING {
            self.waiting.push_back((now + params().copy_gap, run));
        }
    }

    /// Whether tiles are paused.
    pub fn pauses_tiles(&self, now: Time) -> bool {
        self.pause_tiles_until.is_some_and(|until| now < until)
    }

    /// The run whose copy is next, due or not.
    pub fn next(&self) -> Option<Run<UnitId>> {
        self.waiting.front().map(|&(_, run)| run)
    }

    /// The next run whose copy is due.
    pub fn pop_due(&mut self, now: Time) -> Option<Run<UnitId>> {
        self.waiting.pop_front_if(|(at, _)| *at <= now).map(|(_, run)| run)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tiles_make_way_for_a_repair_that_was_lost_again_or_in_an_overflow() {
        let run = Run { unit: UnitId { track: Track::BASE, frame: 4 }, offset: 0, len: 900 };
        let (mut redundancy, short, later) =
            (Redundancy::default(), Some(TimeDelta::ms(30)), Time(50_000));
        redundancy.on_loss(Time(0), run, short, false);
        assert!(!redundancy.pauses_tiles(Time(0)));
        redundancy.on_loss(later, run, short, false);
        assert!(
            redundancy.pauses_tiles(later) && !redundancy.pauses_tiles(later + params().tile_pause)
        );
        let mut redundancy = Redundancy::default();
        redundancy.on_loss(Time(0), run, short, true);
        assert_eq!(
            (redundancy.pauses_tiles(Time(0)), redundancy.pop_due(Time(0) + params().copy_gap)),
            (true, Some(run))
        );
    }

    #[test]
    fn only_the_base_on_a_long_path_is_copied_a_little_later_and_within_a_limit() {
        let run = |track| Run { unit: UnitId { track, frame: 4 }, offset: 0, len: 900 };
        let (mut redundancy, now, long) =
            (Redundancy::default(), Time(0), Some(TimeDelta::ms(200)));
        redundancy.on_loss(now, run(Track::BASE), Some(TimeDelta::ms(60)), false);
        redundancy.on_loss(now, run(Track(5)), long, false);
        assert_eq!(redundancy.pop_due(now + params().copy_gap), None);
        (0..100).for_each(|_| redundancy.on_loss(now, run(Track::BASE), long, false));
        assert_eq!(redundancy.pop_due(now), None);
        assert_eq!(
            std::iter::from_fn(|| redundancy.pop_due(now + params().copy_gap)).count(),
            MAX_WAITING
        );
    }
}
