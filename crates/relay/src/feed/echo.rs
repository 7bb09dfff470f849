//! Second copies of what is sent again, for paths so long that there is time for only one try.

use std::collections::VecDeque;

use panorelay_cc::Run;
use panorelay_proto::quantity::{Time, TimeDelta};
use panorelay_proto::unit::{Frame, Track, UnitId};

/// Beyond this round trip, the picture freezes if a resend of the base is lost too. On shorter
/// paths copies gain nothing: see `journal/delivery.md`.
pub(super) const LONG_RTT: TimeDelta = TimeDelta::ms(90);
/// The copy follows this much later, so that one run of losses does not take both.
const GAP: TimeDelta = TimeDelta::ms(30);
/// More losses than this at once are an overflow, which more copies would only prolong.
const MAX_WAITING: usize = 8;
/// Tiles make way for this long.
const SHIELD: TimeDelta = TimeDelta::ms(100);
/// A frame that was lost this long ago has been repaired, or is past it.
const HURT_FOR: TimeDelta = TimeDelta::ms(600);

/// Lost runs of the base, and when each is to be sent a second time.
#[derive(Debug, Default)]
pub(super) struct Redundancy {
    waiting: VecDeque<(Time, Run<UnitId>)>,
    /// The last frame of the base that lost anything, and when it first did.
    hurt: Option<(Frame, Time)>,
    shield_until: Option<Time>,
}

impl Redundancy {
    /// Notes a run that is being sent again. If the link `overflows`, or the frame has been repaired
    /// in vain before, tiles make way so that this repair finds room.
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
        let hurt = self.hurt.filter(|&(frame, at)| frame <= run.unit.frame && now - at < HURT_FOR);
        let (frame, at) = *self.hurt.insert(hurt.unwrap_or((run.unit.frame, now)));
        if overflows || (frame == run.unit.frame && now - at > rtt.unwrap_or_default()) {
            self.shield_until = Some(now + SHIELD);
        }
        let is_long = rtt > Some(LONG_RTT);
        if (is_long || self.is_shielding(now)) && self.waiting.len() < MAX_WAITING {
            self.waiting.push_back((now + GAP, run));
        }
    }

    /// Whether tiles are making way.
    pub fn is_shielding(&self, now: Time) -> bool {
        self.shield_until.is_some_and(|until| now < until)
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
        let (mut echoes, short, later) =
            (Redundancy::default(), Some(TimeDelta::ms(30)), Time(50_000));
        echoes.on_loss(Time(0), run, short, false);
        assert!(!echoes.is_shielding(Time(0)));
        echoes.on_loss(later, run, short, false);
        assert!(echoes.is_shielding(later) && !echoes.is_shielding(later + SHIELD));
        let mut echoes = Redundancy::default();
        echoes.on_loss(Time(0), run, short, true);
        assert_eq!(
            (echoes.is_shielding(Time(0)), echoes.pop_due(Time(0) + GAP)),
            (true, Some(run))
        );
    }

    #[test]
    fn only_the_base_on_a_long_path_is_echoed_a_little_later_and_within_a_limit() {
        let run = |track| Run { unit: UnitId { track, frame: 4 }, offset: 0, len: 900 };
        let (mut echoes, now, long) = (Redundancy::default(), Time(0), Some(TimeDelta::ms(200)));
        echoes.on_loss(now, run(Track::BASE), Some(TimeDelta::ms(60)), false);
        echoes.on_loss(now, run(Track(5)), long, false);
        assert_eq!(echoes.pop_due(now + GAP), None);
        (0..100).for_each(|_| echoes.on_loss(now, run(Track::BASE), long, false));
        assert_eq!(echoes.pop_due(now), None);
        assert_eq!(std::iter::from_fn(|| echoes.pop_due(now + GAP)).count(), MAX_WAITING);
    }
}
