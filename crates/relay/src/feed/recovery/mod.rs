//! Getting one frame of the base to a viewer whose picture has stopped, or would after one loss.
//!
//! The link's rate is then a guess, so tiles might overflow it, and a loss would cost an RTT that the
//! viewer does not have. So the unconfirmed end of that frame is sent twice, and in a critical case
//! tiles pause. `redundancy` does the same, more mildly, for ordinary retransmissions of the base.

pub mod params;
mod redundancy;

use panorelay_cc::{Run, Sender};
use panorelay_proto::unit::{Frame, Track, UnitId};
use panorelay_proto::units::TimeDelta;
use panorelay_proto::wire::Due;

use self::params::params;
pub(super) use self::redundancy::Redundancy;
use super::burst::Burst;
use super::history::SendHistory;

/// The most arrived runs remembered: enough for the largest keyframe, twice.
const MAX_ARRIVED: usize = 256;

#[derive(Debug)]
pub(super) struct Recovery {
    /// Whether tiles pause.
    pub is_critical: bool,
    /// The first frame that the viewer lacked.
    wanted: Frame,
    /// The first unit that was sent to its end, or a later keyframe, and the offset down to which
    /// it has been repeated.
    repeating: Option<(UnitId, u32)>,
    /// What has arrived of the base meanwhile.
    arrived: Vec<Run<UnitId>>,
}

impl Recovery {
    /// A recovery for a viewer that lacks the `wanted` frame, and would get it so `late` at the second try.
    pub fn begin(wanted: Frame, late: TimeDelta) -> Option<Self> {
        (late > params().late).then_some(Self {
            is_critical: late > params().critical,
            wanted,
            repeating: None,
            arrived: Vec::new(),
        })
    }

    /// A recovery for a viewer whose link has fallen and likely lost the `wanted` frame, if it is far away.
    /// It carries on from any that is under way.
    pub fn after_fall(old: Option<Self>, wanted: Frame, rtt: Option<TimeDelta>) -> Option<Self> {
        if rtt <= Some(params().long_rtt) {
            return old;
        }
        let (is_critical, arrived) =
            old.map(|old| (old.is_critical, old.arrived)).unwrap_or_default();
        Some(Self { is_critical, wanted, repeating: None, arrived })
    }

    /// Notes a run that has arrived.
    pub fn on_arrived(&mut self, run: Run<UnitId>) {
        if run.unit.track == Track::BASE && self.arrived.len() < MAX_ARRIVED {
            self.arrived.push(run);
        }
    }

    /// Cancels the retransmission of what has arrived as another copy. After an overflow that is
    /// most of the retransmission queue, and would hold up the few runs that matter.
    pub fn cancel_arrived(&self, history: &mut SendHistory) {
        self.arrived.iter().for_each(|&run| history.cancel(run));
    }

    /// Whether the picture has moved on to what we sent.
    pub fn is_over(&self, due: Option<Due>) -> bool {
        // An outage that ends first delivers what it held, which moves the picture on a little.
        let sent = self.repeating.map_or(Frame::MAX, |(id, _)| id.frame);
        due.is_none_or(|due| due.frame > self.wanted && (!self.is_critical || due.frame > sent))
    }

    /// Notes a burst that is being sent.
    pub fn on_burst(&mut self, burst: &Burst<'_>) {
        for (id, fragment) in burst.fragments().filter(|(_, fragment)| fragment.ends_base()) {
            let is_keyframe = fragment.header.parent.is_none();
            if self.repeating.is_none_or(|(old, _)| is_keyframe && old.frame < id.frame) {
                self.repeating = Some((id, u32::MAX));
            }
        }
    }

    /// Queues up to `room` unconfirmed bytes for retransmission. Known losses go first. The last
    /// packets come next, since feedback on them is furthest off.
    pub fn repeat(&mut self, room: usize, sender: &Sender<UnitId>, history: &mut SendHistory) {
        let Some((id, below)) = &mut self.repeating else { return };
        let sooner = history.debts(id.track).filter(|run| run.unit.frame <= id.frame);
        let mut owed: usize = sooner.map(|run| run.len as usize).sum();
        for &run in sender.unconfirmed().rev().filter(|run| run.unit == *id) {
            if owed < room && run.offset < *below {
                (*below, owed) = (run.offset, owed + run.len as usize);
                history.owe(run);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::machine::ConnId;
    use panorelay_proto::sample;
    use panorelay_proto::sample::Wire;
    use panorelay_proto::units::{Rate, Time};

    use super::*;

    #[test]
    fn after_a_fall_on_a_long_path_a_keyframe_is_repeated_rather_than_the_frame_before() {
        assert!(Recovery::after_fall(None, 30, Some(TimeDelta::ms(60))).is_none());
        let mut recovery = Recovery::after_fall(None, 30, Some(TimeDelta::ms(140))).unwrap();
        let (units, mut burst) =
            ([30, 32, 33].map(|it| sample::unit(Track::BASE, it)), Burst::default());
        for unit in &units {
            burst.push(Run { unit: unit.header.id(), offset: 0, len: unit.header.size }, unit);
        }
        recovery.on_burst(&burst);
        assert_eq!(recovery.repeating.map(|(id, _)| id.frame), Some(32));
    }

    #[test]
    fn a_keyframe_is_repeated_though_the_next_frame_has_been_begun() {
        let key = sample::unit(Track::BASE, 32);
        let (mut recovery, mut burst) =
            (Recovery::begin(3, TimeDelta::ms(900)).unwrap(), Burst::default());
        burst.push(Run { unit: key.header.id(), offset: 0, len: key.header.size }, &key);
        recovery.on_burst(&burst);
        let (mut sender, mut history) =
            (Sender::new(Time(0), Rate::mbps(1.0)), SendHistory::new(1));
        sender.send(Time(0), burst.fragments(), ConnId(0), &mut Wire(0));
        history.owe(Run { unit: UnitId { track: Track::BASE, frame: 36 }, offset: 100, len: 9000 });

        recovery.repeat(2500, &sender, &mut history);
        assert_eq!(history.take_debt(Track::BASE).map(|run| run.unit.frame), Some(32));
        let due = |frame| Some(Due { take: key.header.take, frame, at: Time(0), has_shown: true });
        assert_eq!([recovery.is_over(due(5)), recovery.is_over(due(33))], [false, true]);
    }

    #[test]
    fn what_has_arrived_once_is_not_owed_for_the_copy_that_was_lost() {
        let run = |offset, len| Run { unit: UnitId { track: Track::BASE, frame: 32 }, offset, len };
        let (mut recovery, mut history) =
            (Recovery::begin(3, TimeDelta::ms(900)).unwrap(), SendHistory::new(1));
        [run(0, 1400), run(2800, 1400)].into_iter().for_each(|run| recovery.on_arrived(run));
        [run(1000, 4000), run(100, 500)].into_iter().for_each(|run| history.owe(run));
        recovery.cancel_arrived(&mut history);
        assert!(history.debts(Track::BASE).eq(&[run(1400, 1400), run(4200, 800)]));
    }
}
