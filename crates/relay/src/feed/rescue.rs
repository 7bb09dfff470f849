//! Feeding a viewer whose picture has stopped, or would after one loss.
//!
//! All that matters then is one frame of the base. The link's rate is a guess, so tiles might
//! overflow it, and a loss would cost a round trip that the viewer does not have. So the end of that
//! frame is sent twice, and if the viewer is far behind, no tiles go.

use panorelay_cc::{Run, Sender};
use panorelay_proto::quantity::TimeDelta;
use panorelay_proto::unit::{Frame, Track, UnitId};
use panorelay_proto::wire::Due;

use super::burst::Burst;
use super::echo::LONG_RTT;
use super::history::SendHistory;

/// A viewer needs rescue if a frame that had to be sent again would be this late.
const LATE: TimeDelta = TimeDelta::ms(120);
/// Tiles make way only from this on. They cost a round trip and then their chains, and most viewers
/// over 100 ms away are between the two whenever their edge dies.
const DIRE: TimeDelta = TimeDelta::ms(200);

/// Enough runs for the largest keyframe, twice.
const MAX_ARRIVED: usize = 256;

#[derive(Debug)]
pub(super) struct Rescue {
    /// Whether no tiles may go.
    pub is_dire: bool,
    /// The first frame that the viewer lacked.
    wanted: Frame,
    /// The first unit that was sent to its end, or a later keyframe, and the offset down to which
    /// it has been repeated.
    repeating: Option<(UnitId, u32)>,
    /// What has arrived of the base meanwhile.
    arrived: Vec<Run<UnitId>>,
}

impl Rescue {
    /// One for a viewer that lacks the `wanted` frame, and would get it so `late` at the second try.
    pub fn begin(wanted: Frame, late: TimeDelta) -> Option<Self> {
        (late > LATE).then_some(Self {
            is_dire: late > DIRE,
            wanted,
            repeating: None,
            arrived: Vec::new(),
        })
    }

    /// One for a viewer whose link has fallen and likely lost the `wanted` frame, if it is far away.
    /// It carries on from any that is under way.
    pub fn after_fall(old: Option<Self>, wanted: Frame, rtt: Option<TimeDelta>) -> Option<Self> {
        if rtt <= Some(LONG_RTT) {
            return old;
        }
        let (is_dire, arrived) = old.map(|old| (old.is_dire, old.arrived)).unwrap_or_default();
        Some(Self { is_dire, wanted, repeating: None, arrived })
    }

    /// Notes a run that has arrived.
    pub fn on_arrived(&mut self, run: Run<UnitId>) {
        if run.unit.track == Track::BASE && self.arrived.len() < MAX_ARRIVED {
            self.arrived.push(run);
        }
    }

    /// Cancels the debts for what was lost once and has arrived as another copy. After an overflow
    /// they are most of all debts, and would hold up the few that matter.
    pub fn forgive(&self, history: &mut SendHistory) {
        self.arrived.iter().for_each(|&run| history.cancel(run));
    }

    /// Whether the picture has moved on to what we sent.
    pub fn is_over(&self, due: Option<Due>) -> bool {
        // An outage that ends first delivers what it held, which moves the picture on a little.
        let sent = self.repeating.map_or(Frame::MAX, |(id, _)| id.frame);
        due.is_none_or(|due| due.frame > self.wanted && (!self.is_dire || due.frame > sent))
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

    /// Owes again up to `room` bytes that may yet turn out to be lost. Known losses go first. The
    /// last packets come next, since word of their fate is furthest off.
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
    use panorelay_proto::quantity::{Rate, Time};
    use panorelay_proto::sample;
    use panorelay_proto::sample::Wire;

    use super::*;

    #[test]
    fn after_a_fall_on_a_long_path_a_keyframe_is_repeated_rather_than_the_frame_before() {
        assert!(Rescue::after_fall(None, 30, Some(TimeDelta::ms(60))).is_none());
        let mut rescue = Rescue::after_fall(None, 30, Some(TimeDelta::ms(140))).unwrap();
        let (units, mut burst) =
            ([30, 32, 33].map(|it| sample::unit(Track::BASE, it)), Burst::default());
        for unit in &units {
            burst.push(Run { unit: unit.header.id(), offset: 0, len: unit.header.size }, unit);
        }
        rescue.on_burst(&burst);
        assert_eq!(rescue.repeating.map(|(id, _)| id.frame), Some(32));
    }

    #[test]
    fn a_keyframe_is_repeated_though_the_next_frame_has_been_begun() {
        let key = sample::unit(Track::BASE, 32);
        let (mut rescue, mut burst) =
            (Rescue::begin(3, TimeDelta::ms(900)).unwrap(), Burst::default());
        burst.push(Run { unit: key.header.id(), offset: 0, len: key.header.size }, &key);
        rescue.on_burst(&burst);
        let (mut sender, mut history) =
            (Sender::new(Time(0), Rate::mbps(1.0)), SendHistory::new(1));
        sender.send(Time(0), burst.fragments(), ConnId(0), &mut Wire(0));
        history.owe(Run { unit: UnitId { track: Track::BASE, frame: 36 }, offset: 100, len: 9000 });

        rescue.repeat(2500, &sender, &mut history);
        assert_eq!(history.take_debt(Track::BASE).map(|run| run.unit.frame), Some(32));
        let due = |frame| Some(Due { take: key.header.take, frame, at: Time(0), has_shown: true });
        assert_eq!([rescue.is_over(due(5)), rescue.is_over(due(33))], [false, true]);
    }

    #[test]
    fn what_has_arrived_once_is_not_owed_for_the_copy_that_was_lost() {
        let run = |offset, len| Run { unit: UnitId { track: Track::BASE, frame: 32 }, offset, len };
        let (mut rescue, mut history) =
            (Rescue::begin(3, TimeDelta::ms(900)).unwrap(), SendHistory::new(1));
        [run(0, 1400), run(2800, 1400)].into_iter().for_each(|run| rescue.on_arrived(run));
        [run(1000, 4000), run(100, 500)].into_iter().for_each(|run| history.owe(run));
        rescue.forgive(&mut history);
        assert!(history.debts(Track::BASE).eq(&[run(1400, 1400), run(4200, 800)]));
    }
}
