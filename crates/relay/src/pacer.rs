//! Holds what a shard sends within its share of the egress, moment by moment.
//!
//! Caps see to the mean. But all of a call's viewers want the base's keyframe at the same moment,
//! and a network card drops what it cannot queue. So bursts wait here instead, and while any
//! wait, only the base goes: no tiles, and none of the recorder's copies.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use panorelay_cc::trunk::Limits;
use panorelay_proto::machine::ConnId;
use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::budget::Budget;
use crate::params::egress::params;

// What goes first is decided by depths: each kind of traffic is sent only while the shard has less
// than its depth queued in the network card. They are listed from the first to the last.

/// A trunk sends at least a packet's worth, or waits.
const LEAST_BURST_BYTES: usize = 1200;
/// Headers, as a share of a burst's units and for its last, short packet.
const HEADER_SHARE: f64 = 0.06;
const BURST_OVERHEAD_BYTES: usize = 90;
/// No budget stops a shard altogether.
const SLOWEST: Rate = Rate::mbps(0.01);

/// How much the far end of a trunk depends on its base.
#[derive(Clone, Copy, Debug)]
pub(super) enum TrunkRole {
    /// It has viewers of the call.
    Watched,
    /// It has none yet, being a standby or a second home.
    Unwatched,
    /// It gets the same base from the ingest.
    Spare,
}

#[derive(Debug)]
pub(super) struct Pacer {
    /// Viewers whose burst is due, by their turns.
    waiting: BinaryHeap<Reverse<(Time, ConnId)>>,
    rate: Rate,
    /// When it last had room for tiles.
    eased_at: Time,
    behind_until: Time,
    /// How long all that had been sent would take to leave at `rate`, and when that was.
    queue: TimeDelta,
    queued_at: Time,
    /// The share of `rate` that is the shard's own while the recorder sends.
    kept: f64,
    /// By how much the recorder slows down when it may not.
    recalled: Rate,
    /// What viewers have been sent since the budget was last set, and when that was.
    spent_bytes: usize,
    budgeted_at: Time,
    /// What the socket should have sent by now, going by all that has been counted.
    counted_bytes: u64,
    /// The same when the budget was last set, and the rate that this came to since the time before.
    budgeted_bytes: u64,
    pub sent: Rate,
    overbooking: f64,
}

impl Pacer {
    /// A pacer for a shard whose even share of the limit is `rate`.
    pub fn new(now: Time, rate: Rate) -> Self {
        let rate = rate.max(SLOWEST);
        Self {
            waiting: BinaryHeap::new(),
            rate,
            eased_at: now,
            behind_until: now,
            queue: TimeDelta::ZERO,
            queued_at: now,
            kept: 1.0,
            recalled: Rate::ZERO,
            spent_bytes: 0,
            budgeted_at: now,
            counted_bytes: 0,
            budgeted_bytes: 0,
            sent: Rate::ZERO,
            overbooking: 1.0,
        }
    }

    /// Takes the viewers' new budget, and returns how much their caps may add up to.
    pub fn set_budget(&mut self, now: Time, budget: Rate) -> Rate {
        let bytes = std::mem::take(&mut self.spent_bytes);
        let since = std::mem::replace(&mut self.budgeted_at, now);
        let before = std::mem::replace(&mut self.budgeted_bytes, self.counted_bytes);
        self.sent = Rate::of(self.counted_bytes.saturating_sub(before) as usize, now - since);
        let spent = Rate::of(bytes, now - since) / budget.max(Rate(1));
        self.overbooking = (self.overbooking
            + params().overbooking_gain * (params().overbooking_target - spent))
            .clamp(1.0, params().max_overbooking);
        budget * self.overbooking
    }

    /// Takes a new pace. All shards must do so at once, or their paces add up to more than the limit.
    pub fn set_pace(&mut self, now: Time, Budget { pace, lent, recalled, .. }: Budget) {
        let rate = pace.max(SLOWEST);
        (self.queue, self.queued_at) = (self.queue(now) * (self.rate / rate), now);
        (self.rate, self.kept, self.recalled) = (rate, 1.0 - lent / rate, recalled);
    }

    pub fn has_room(&self, now: Time) -> bool {
        self.queue(now) <= params().base_depth
    }

    pub fn has_room_for_tiles(&self, now: Time) -> bool {
        self.queue(now) <= params().tiles_depth
    }

    /// What the recorder must do without at this moment.
    pub fn recalled(&self, now: Time) -> Rate {
        if self.queue(now) > params().copies_depth { self.recalled } else { Rate::ZERO }
    }

    /// Whether a burst of keyframes needs more than this shard's share of the egress.
    pub fn is_behind(&self, now: Time) -> bool {
        now < self.behind_until
    }

    /// Whether bases have filled its queue, and so recalled the recorder's part, ever `since` then.
    pub fn is_swamped(&self, now: Time, since: Time) -> bool {
        self.eased_at <= since && self.queue(now) > params().copies_depth
    }

    /// Has a viewer wait, behind those whose turn is earlier.
    pub fn enqueue(&mut self, conn: ConnId, turn: Time) {
        self.waiting.push(Reverse((turn, conn)));
    }

    /// The next waiting viewer and its turn, if there is room for it.
    pub fn next(&mut self, now: Time) -> Option<(Time, ConnId)> {
        let Reverse(first) = self.has_room(now).then(|| self.waiting.pop())??;
        Some(first)
    }

    /// The most that a trunk may send now.
    pub fn trunk_limits(&self, now: Time, role: TrunkRole) -> Limits {
        let is_starving =
            |&Reverse((turn, _)): &Reverse<(Time, _)>| now - turn > params().starving_after;
        let depth = match role {
            TrunkRole::Spare => params().spare_base_depth,
            TrunkRole::Unwatched if self.waiting.peek().is_some_and(is_starving) => {
                params().spare_base_depth
            }
            TrunkRole::Unwatched | TrunkRole::Watched => params().trunk_base_depth,
        };
        Limits {
            bytes: self.room(now, depth),
            bytes_with_tiles: self.room(now, params().trunk_tiles_depth),
        }
    }

    /// The bytes that would fill the queue to `depth`.
    fn room(&self, now: Time, depth: TimeDelta) -> usize {
        let free = depth - self.queue(now);
        if free > TimeDelta::ZERO { self.rate.bytes_in(free).max(LEAST_BURST_BYTES) } else { 0 }
    }

    /// Counts a burst of so many bytes of units to a viewer.
    pub fn spend(&mut self, now: Time, bytes: usize) {
        self.spent_bytes += with_headers(bytes);
        self.spend_on_trunk(now, bytes);
    }

    /// Likewise, to another relay.
    pub fn spend_on_trunk(&mut self, now: Time, bytes: usize) {
        self.count(now, with_headers(bytes));
    }

    /// Given all that the socket has ever sent, counts what went round the pacer: messages,
    /// answers to reports, handshakes.
    pub fn reconcile(&mut self, now: Time, sent_bytes: u64) {
        let deepest = self.queue(now).max(params().max_unpaced_delay);
        self.count(now, sent_bytes.saturating_sub(self.counted_bytes) as usize);
        self.queue = self.queue.min(deepest);
        // A burst may be counted a moment before it leaves. Any more is an error of the estimate.
        self.counted_bytes =
            self.counted_bytes.min(sent_bytes + self.rate.bytes_in(params().base_depth) as u64);
    }

    /// A deep queue drains at the full rate, and a shallow one at what the recorder leaves.
    fn queue(&self, now: Time) -> TimeDelta {
        let since = now - self.queued_at;
        let alone =
            (self.queue - params().copies_depth).clamp(TimeDelta::ZERO, since.max(TimeDelta::ZERO));
        (self.queue - alone - (since - alone) * self.kept).max(TimeDelta::ZERO)
    }

    fn count(&mut self, now: Time, bytes: usize) {
        let queue = self.queue(now);
        if queue <= params().trunk_tiles_depth {
            self.eased_at = now;
        } else if now - self.eased_at > params().behind_after {
            self.behind_until = now + params().behind_time;
        }
        self.counted_bytes += bytes as u64;
        (self.queue, self.queued_at) = (queue + self.rate.time_for(bytes), now);
    }

    /// When the next waiting viewer may be served.
    pub fn deadline(&self) -> Time {
        if self.waiting.is_empty() {
            Time::NEVER
        } else {
            self.queued_at + self.queue - params().base_depth
        }
    }
}

fn with_headers(bytes: usize) -> usize {
    bytes + (bytes as f64 * HEADER_SHARE) as usize + BURST_OVERHEAD_BYTES * usize::from(bytes > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUDGET: Rate = Rate::mbps(100.0);

    #[test]
    fn a_rush_is_held_to_the_budget() {
        let mut pacer = Pacer::new(Time(0), BUDGET);
        let mut sent = 0;
        for now in (0..1000).map(|ms| Time(ms * 1000)) {
            while pacer.has_room(now) {
                pacer.spend(now, 20_000);
                sent += 20_000;
            }
        }
        assert!((0.9..1.0).contains(&(Rate::of(sent, TimeDelta::ms(1000)) / BUDGET)));
    }

    #[test]
    fn what_goes_round_the_pacer_leaves_less_for_bursts() {
        let mut pacer = Pacer::new(Time(0), BUDGET);
        let mut sent = 0;
        for now in (0..1000).map(|ms| Time(ms * 1000)) {
            sent += 5000;
            pacer.reconcile(now, sent as u64);
            while pacer.has_room(now) {
                pacer.spend(now, 20_000);
                sent += with_headers(20_000);
            }
        }
        assert!((0.98..1.03).contains(&(Rate::of(sent, TimeDelta::ms(1000)) / BUDGET)));
    }

    #[test]
    fn one_flood_round_the_pacer_does_not_stop_the_bases_for_long() {
        let mut pacer = Pacer::new(Time(0), BUDGET);
        pacer.reconcile(Time(0), BUDGET.bytes_in(TimeDelta::ms(700)) as u64);
        assert!(
            !pacer.has_room(Time(50_000)) && pacer.has_room(Time(0) + params().max_unpaced_delay)
        );
    }

    #[test]
    fn a_keyframe_takes_back_what_was_lent_and_tiles_do_not() {
        let (mut pacer, lent) = (Pacer::new(Time(0), BUDGET), BUDGET * 0.6);
        pacer.set_pace(Time(0), Budget { lent, recalled: lent, ..Budget::of(BUDGET) });
        let mut second = |from_ms: i64, has_room: fn(&Pacer, Time) -> bool| {
            let (mut sent, mut copies) = (0, Rate::ZERO);
            for now in (from_ms..from_ms + 1000).map(|ms| Time(ms * 1000)) {
                while has_room(&pacer, now) {
                    pacer.spend(now, 5000);
                    sent += with_headers(5000);
                }
                copies += (lent - pacer.recalled(now)) * 0.001;
            }
            [Rate::of(sent, TimeDelta::ms(1000)), copies].map(|rate| (rate / BUDGET * 10.0).round())
        };
        assert_eq!(second(0, Pacer::has_room_for_tiles), [4.0, 6.0]);
        assert_eq!(second(1000, Pacer::has_room), [10.0, 0.0]);
    }

    #[test]
    fn caps_grow_until_the_budget_is_nearly_spent() {
        let (mut pacer, mut caps) = (Pacer::new(Time(0), BUDGET), BUDGET);
        for now in (1..100).map(|tick| Time(tick * 100_000)) {
            pacer.spend(now, (caps * 0.7).bytes_in(TimeDelta::ms(100)));
            caps = pacer.set_budget(now, BUDGET);
        }
        assert!((0.85..0.95).contains(&(caps * 0.7 / BUDGET)));
    }
}
