//! The sending of one take to one viewer: what has been sent, and which tiles are wanted.

use panorelay_proto::cache::Cache;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, TakeId, Track};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::Partial;

use super::history::SendHistory;
use super::original::Passthrough;
use super::plan::Plan;
use super::recovery::Recovery;
use super::token_bucket::TokenBucket;
use super::window::PlayoutWindow;

/// A link that seems to have no room may have dropped what we think it holds. So the base still
/// goes at this many times its own rate, in bursts of between a packet and this long.
const FLOOR_RATE: f64 = 1.5;
const FLOOR_BYTES: usize = 1300;
const FLOOR_SPAN: TimeDelta = TimeDelta::ms(50);

/// The state of sending one take.
#[derive(Debug)]
pub(super) struct Flow {
    pub take: TakeId,
    /// Whether it replaces a flow that started too fast and overflowed the link's buffer.
    pub is_second_try: bool,
    pub history: SendHistory,
    /// The unit of the base of which another relay has sent parts since this flow began.
    pub shared_unit: Option<Partial>,
    /// The rate that another relay's packets on the link do not talk it out of.
    pub trusted_rate: Rate,
    pub recovery: Option<Recovery>,
    pub plan: Plan,
    pub original: Passthrough,
    /// Holds the tiles to the viewer's share of its relay's egress.
    pub capped: TokenBucket,
    /// About what the viewer would take if the relay had no limit.
    pub demand: Rate,
    pub base_rate: Rate,
    /// When the link was last crowded.
    pub crowded_at: Option<Time>,
    /// Since when the link has been crowded, if it is.
    pub crowded_since: Option<Time>,
    /// When the last burst left.
    pub sent_at: Time,
    /// No tiles go before this.
    pub tiles_from: Time,
    pub settled: Option<Settled>,
    /// Whether the base was late at the last burst.
    pub is_late: bool,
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
            shared_unit: None,
            trusted_rate: Rate::ZERO,
            recovery: None,
            plan: Plan::new(now, take),
            original: Passthrough::new(),
            capped: TokenBucket::full(now),
            demand: take.base_rate,
            base_rate: take.base_rate,
            crowded_at: None,
            crowded_since: None,
            sent_at: now,
            tiles_from: now,
            settled: None,
            is_late: false,
        }
    }

    /// How much of the base may go though a `link` of this rate seems full. It is earned from the
    /// last burst on, so that a buffer which that filled has passed on a packet first.
    pub fn base_floor(&self, now: Time, base: Rate, link: Rate) -> usize {
        let rate = base * FLOOR_RATE;
        let earned = rate.bytes_in(now - self.sent_at);
        // On a link that seems barely to carry the base, it would keep that from being measured again.
        if link < rate || earned < FLOOR_BYTES {
            return 0;
        }
        earned.min(rate.bytes_in(FLOOR_SPAN).max(FLOOR_BYTES))
    }

    /// Whether what is queued of the base would miss its frame at this `rate`.
    pub fn is_base_late(&self, window: &PlayoutWindow, rate: Rate) -> bool {
        let queued = || self.history.pending(Track::BASE);
        let Some(frame) = queued().map(|run| run.unit.frame).min() else { return false };
        let bytes: u32 = queued().map(|run| run.len).sum();
        frame < window.first || rate.time_for(bytes as usize) > window.slack_of(frame)
    }

    /// Whether the base is in such trouble that nothing may get in its way.
    pub fn pauses_tiles(&self, now: Time) -> bool {
        now < self.tiles_from || self.recovery.as_ref().is_some_and(Recovery::pauses_tiles)
    }

    /// Asks the processor for what a burst needs.
    pub fn prefetch(&self) {
        self.plan.prefetch();
        self.history.prefetch();
    }

    /// Prefetches the tiles that were wanted last time. Other viewers' bursts pass so many bytes
    /// through the CPU's cache that this helps only just before its own.
    pub fn prefetch_tiles(&self, cache: &Cache) {
        self.plan.tiles().for_each(|tile| self.history.prefetch_tile(tile));
        self.plan.tracks().for_each(|track| cache.prefetch_newest(track));
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sample;

    use super::*;

    #[test]
    fn the_floor_waits_for_a_whole_packet_and_for_a_link_that_can_carry_it() {
        let (flow, base) = (Flow::new(Time(0), &sample::take()), Rate::mbps(0.1));
        let earned = |ms: i64, mbps| flow.base_floor(Time(ms * 1000), base, Rate::mbps(mbps));
        assert_eq!([earned(60, 0.3), earned(70, 0.3), earned(900, 0.3)], [0, 1300, 1300]);
        assert_eq!(earned(900, 0.12), 0);
    }
}
