//! The sending of one take to one viewer: what it owes, and which tiles it wants.

use panorelay_cc::{Run, Sender};
use panorelay_proto::cache::Cache;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, TakeId, Track, UnitId};
use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::burst::Burst;

use super::history::SendHistory;
use super::plan::{Plan, Situation};
use super::recovery::{Recovery, Redundancy};
use super::token_bucket::TokenBucket;
use super::window::PlayoutWindow;
use super::{Feed, Strategy};

/// The head is foreseen no further ahead than this, however long the link's queue.
const LONGEST_LEAD: TimeDelta = TimeDelta::ms(500);
/// A link that seems to have no room may have dropped what we think it holds. So the base still
/// goes at this many times its own rate, in bursts of between a packet and this long.
const TRICKLE_RATE: f64 = 1.5;
const TRICKLE_BYTES: usize = 1300;
const TRICKLE_SPAN: TimeDelta = TimeDelta::ms(50);

/// The state of sending one take.
#[derive(Debug)]
pub(super) struct Flow {
    pub take: TakeId,
    /// Whether it has taken the place of one that flooded the link.
    pub is_second_try: bool,
    pub history: SendHistory,
    redundancy: Redundancy,
    pub recovery: Option<Recovery>,
    pub plan: Plan,
    pub capped: TokenBucket,
    pub demand: Rate,
    /// When the last burst left, and when the gap after it ends.
    pub sent_at: Time,
    pub resumes: Time,
    pub settled: Option<Settled>,
}

/// A moment when nothing more was wanted.
#[derive(Clone, Copy, Debug)]
pub(super) struct Settled {
    pub at: Time,
    /// The newest frame then.
    pub newest: Frame,
}

impl Flow {
    /// A flow that has sent nothing.
    pub fn new(now: Time, take: &Take) -> Self {
        Self {
            take: take.id,
            is_second_try: false,
            history: SendHistory::new(take.track_count()),
            redundancy: Redundancy::default(),
            recovery: None,
            plan: Plan::new(now, take),
            capped: TokenBucket::full(now),
            demand: take.base_rate,
            sent_at: now,
            resumes: now,
            settled: None,
        }
    }

    /// How much of the base may go though a `link` of this rate seems full. It is earned from the
    /// last burst on, so that a buffer which that filled has passed on a packet first.
    pub fn trickle(&self, now: Time, base: Rate, link: Rate) -> usize {
        let rate = base * TRICKLE_RATE;
        let earned = rate.bytes_in(now - self.sent_at);
        // On a link that seems barely to carry the base, it would keep that from being measured again.
        if link < rate || earned < TRICKLE_BYTES {
            return 0;
        }
        earned.min(rate.bytes_in(TRICKLE_SPAN).max(TRICKLE_BYTES))
    }

    /// Whether what is queued of the base would miss its frame at this `rate`.
    pub fn is_base_late(&self, window: &PlayoutWindow, rate: Rate) -> bool {
        let queued = || self.history.debts(Track::BASE);
        let Some(frame) = queued().map(|run| run.unit.frame).min() else { return false };
        let bytes: u32 = queued().map(|run| run.len).sum();
        frame < window.first || rate.time_for(bytes as usize) > window.slack_of(frame)
    }

    /// Whether the base is in such trouble that nothing may get in its way.
    pub fn pauses_tiles(&self, now: Time) -> bool {
        self.recovery.as_ref().is_some_and(|it| it.is_critical) || self.redundancy.pauses_tiles(now)
    }

    /// Turns what was lost or is likely to be, and the second copies that are due, into debts.
    pub fn note_losses(&mut self, now: Time, sender: &mut Sender<UnitId>) {
        let is_base = |id: &UnitId| id.track == Track::BASE;
        // A copy that left with the repair would share its fate.
        while self.redundancy.next().is_some_and(|run| !self.history.owes(run))
            && let Some(run) = self.redundancy.pop_due(now)
        {
            self.owe(run);
        }
        for run in sender.give_up(now, is_base) {
            self.owe(run);
            self.recovery =
                Recovery::after_fall(self.recovery.take(), run.unit.frame, sender.rtt());
        }
        while let Some(run) = sender.pop_lost() {
            self.redundancy.on_loss(now, run, sender.rtt(), sender.is_overflowing());
            self.owe(run);
        }
        self.recovery.iter().for_each(|recovery| recovery.cancel_arrived(&mut self.history));
    }

    fn owe(&mut self, run: Run<UnitId>) {
        self.history.owe(run);
        self.settled = None;
    }

    /// Takes a burst out of the token bucket, tells a recovery of it, and returns its size.
    pub fn account(&mut self, burst: &Burst<'_>) -> usize {
        let all = burst.bytes();
        self.capped.overdraw(all);
        self.recovery.iter_mut().for_each(|recovery| recovery.on_burst(burst));
        all
    }

    /// Asks the processor for what a burst needs.
    pub fn prefetch(&self) {
        self.plan.prefetch();
        self.history.prefetch();
    }
}

impl Feed {
    /// Decides afresh which tiles are wanted.
    pub(super) fn replan(&self, now: Time, flow: &mut Flow, cache: &Cache, cap: Rate) {
        let view = self.predictor.view();
        let lead = (self.arrival(now) - view.at).clamp(TimeDelta::ZERO, LONGEST_LEAD);
        let situation = Situation {
            now,
            cache,
            history: &flow.history,
            view,
            forecast: self.predictor.forecast(lead),
            bandwidth: self.sender.payload_rate(),
            cap,
            is_measured: self.sender.is_measured(),
        };
        match self.strategy {
            Strategy::Chain | Strategy::Keyframe => flow.plan.follow_gaze(&situation),
            Strategy::Sphere => flow.plan.cover_sphere(&situation),
        }
        flow.demand = self.sender.rate().min(flow.plan.appetite).max(cache.take().base_rate);
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sample;

    use super::*;

    #[test]
    fn a_second_copy_waits_for_its_repair_but_not_for_the_rest_of_a_large_unit() {
        let mut flow = Flow::new(Time(0), &sample::take());
        let run = |frame| Run { unit: UnitId { track: Track::BASE, frame }, offset: 0, len: 900 };
        let (mut sender, later) = (Sender::new(Time(0), Rate::mbps(3.0)), Time(50_000));
        flow.redundancy.on_loss(Time(0), run(4), Some(TimeDelta::ms(140)), false);
        [run(8), run(4)].into_iter().for_each(|run| flow.owe(run));
        let mut pay = || {
            flow.note_losses(later, &mut sender);
            flow.history.take_debt(Track::BASE).map(|run| run.unit.frame)
        };
        assert_eq!([pay(), pay(), pay(), pay()], [Some(4), Some(4), Some(8), None]);
    }

    #[test]
    fn the_trickle_waits_for_a_whole_packet_and_for_a_link_that_can_carry_it() {
        let (flow, base) = (Flow::new(Time(0), &sample::take()), Rate::mbps(0.1));
        let earned = |ms: i64, mbps| flow.trickle(Time(ms * 1000), base, Rate::mbps(mbps));
        assert_eq!([earned(60, 0.3), earned(70, 0.3), earned(900, 0.3)], [0, 1300, 1300]);
        assert_eq!(earned(900, 0.12), 0);
    }
}
