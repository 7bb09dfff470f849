//! Decides what a shard may send at this moment, by the relay's [`EgressBucket`](super::EgressBucket).
//!
//! Viewers' caps see to the mean. But all of a call's viewers want the base's keyframe at the same
//! moment, and a network card drops what it cannot queue. So bursts wait here instead.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use panorelay_cc::trunk::Limits;
use panorelay_proto::machine::ConnId;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::Message;

use super::bucket::{Priority, paced_rate};
use crate::params::egress::params;

/// A trunk sends at least a packet's worth, or waits.
const LEAST_BURST_BYTES: usize = 1200;
/// Packet headers, as a share of the units in a burst.
const HEADER_SHARE: f64 = 0.06;
/// The header of a burst's last, short packet.
const BURST_OVERHEAD_BYTES: usize = 90;
/// Once other relays' bases have kept viewers waiting for this long, the two take turns. A small relay
/// that owes several of those a whole chain would otherwise freeze its own viewers.
const TRUNKS_FIRST_FOR: TimeDelta = TimeDelta::ms(250);

#[derive(Debug)]
pub(super) struct Pacer {
    /// Viewers whose burst is due, by their turns.
    waiting: BinaryHeap<Reverse<(Time, ConnId)>>,
    /// When it last had none waiting.
    waiting_since: Time,
    /// For how much longer trunks have had the egress since then than viewers have.
    trunks_lead: TimeDelta,
    /// An even share of the bucket's rate. Between two syncs a shard cannot see what the others
    /// send, so it counts its own bytes as if each of them sent as many.
    share: Rate,
    /// When the relay's queue will be empty.
    drained_at: Time,
    /// What viewers have been sent since the budget was last set, and when that was.
    spent_bytes: usize,
    budgeted_at: Time,
    overbooking: f64,
}

impl Pacer {
    /// A pacer for one of a relay's `shards`, which share the egress `limit`.
    pub fn new(now: Time, limit: Rate, shards: usize) -> Self {
        Self {
            waiting: BinaryHeap::new(),
            waiting_since: now,
            trunks_lead: TimeDelta::ZERO,
            share: paced_rate(limit) * (1.0 / shards as f64),
            drained_at: now,
            spent_bytes: 0,
            budgeted_at: now,
            overbooking: 1.0,
        }
    }

    /// Takes the viewers' new budget, and returns how much their caps may add up to.
    pub fn set_budget(&mut self, now: Time, budget: Rate) -> Rate {
        let bytes = std::mem::take(&mut self.spent_bytes);
        let since = std::mem::replace(&mut self.budgeted_at, now);
        let spent = Rate::of(bytes, now - since) / budget.max(Rate(1));
        self.overbooking = (self.overbooking
            + params().overbooking_gain * (params().overbooking_target - spent))
            .clamp(1.0, params().max_overbooking);
        budget * self.overbooking
    }

    /// Replaces its own estimate of the relay's queue with the bucket's.
    pub fn set_drained_at(&mut self, drained_at: Time) {
        self.drained_at = drained_at;
    }

    /// Whether a viewer may be sent the base.
    pub fn has_room(&self, now: Time) -> bool {
        self.queue(now) <= Priority::Base.depth()
    }

    pub fn has_room_for_tiles(&self, now: Time) -> bool {
        self.queue(now) <= Priority::Tiles.depth()
    }

    /// Whether a message about tiles may go now, and if so counts it. Messages are sent whole and at
    /// once, so one that is long enough to hold up the base waits while any base does.
    pub fn admits(&mut self, now: Time, message: &Message) -> bool {
        let mut encoded = Vec::new();
        message.encode(&mut encoded);
        if self.share.time_for(encoded.len()) <= params().depth_step {
            return true;
        }
        let admits = self.waiting.is_empty() && self.queue(now) <= Priority::SpareBase.depth();
        if admits {
            self.occupy(now, encoded.len());
        }
        admits
    }

    /// Whether viewers have been waiting for over `most`, so that nothing but their bases should go.
    pub fn are_bases_late(&self, now: Time, most: TimeDelta) -> bool {
        !self.waiting.is_empty() && now - self.waiting_since > most
    }

    /// Has a viewer wait, behind those whose turn is earlier.
    pub fn enqueue(&mut self, now: Time, conn: ConnId, turn: Time) {
        if self.waiting.is_empty() {
            (self.waiting_since, self.trunks_lead) = (now, TimeDelta::ZERO);
        }
        self.waiting.push(Reverse((turn, conn)));
    }

    /// The next waiting viewer and its turn, if there is room for it.
    pub fn next(&mut self, now: Time) -> Option<(Time, ConnId)> {
        let Reverse(first) = self.has_room(now).then(|| self.waiting.pop())??;
        Some(first)
    }

    /// The most that a trunk may send now. Its base `is_spare` if the far end gets that from the
    /// ingest too, and it `records` if the far end is a recording's second home.
    pub fn trunk_limits(&self, now: Time, is_spare: bool, records: bool) -> Limits {
        let is_viewers_turn =
            self.are_bases_late(now, TRUNKS_FIRST_FOR) && self.trunks_lead > TimeDelta::ZERO;
        let base = match is_spare {
            true => Priority::SpareBase,
            false if is_viewers_turn => Priority::Base,
            false => Priority::TrunkBase,
        };
        let tiles = if records { Priority::RecordedTiles } else { Priority::TrunkTiles };
        Limits { bytes: self.room(now, base), bytes_with_tiles: self.room(now, tiles) }
    }

    /// The bytes that would fill the queue as far as `priority` may.
    fn room(&self, now: Time, priority: Priority) -> usize {
        let free = priority.depth() - self.queue(now);
        if free > TimeDelta::ZERO { self.share.bytes_in(free).max(LEAST_BURST_BYTES) } else { 0 }
    }

    /// Counts a burst of so many bytes of units to a viewer.
    pub fn spend(&mut self, now: Time, bytes: usize) {
        self.spent_bytes += with_headers(bytes);
        self.trunks_lead = (self.trunks_lead - self.occupy(now, bytes)).max(TimeDelta::ZERO);
    }

    /// Counts a burst of so many bytes of units to another relay.
    pub fn spend_on_trunk(&mut self, now: Time, bytes: usize) {
        let span = self.occupy(now, bytes);
        self.trunks_lead += span;
    }

    /// Adds a burst to the queue, and returns how long it takes.
    fn occupy(&mut self, now: Time, bytes: usize) -> TimeDelta {
        let span = self.share.time_for(with_headers(bytes));
        self.drained_at = self.drained_at.max(now) + span;
        span
    }

    fn queue(&self, now: Time) -> TimeDelta {
        (self.drained_at - now).max(TimeDelta::ZERO)
    }

    /// When the next waiting viewer may be served.
    pub fn deadline(&self) -> Time {
        if self.waiting.is_empty() { Time::NEVER } else { self.drained_at - Priority::Base.depth() }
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
        let mut pacer = Pacer::new(Time(0), BUDGET, 1);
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
    fn bases_are_late_once_some_have_been_waiting_for_long() {
        let (mut pacer, late) = (Pacer::new(Time(0), BUDGET, 1), Time(1_250_000));
        pacer.enqueue(Time(1_000_000), ConnId(0), Time(0));
        pacer.enqueue(Time(1_100_000), ConnId(1), Time(0));
        let most = crate::params::room::params().yield_after;
        assert!(!pacer.are_bases_late(Time(1_150_000), most) && pacer.are_bases_late(late, most));
        while pacer.next(late).is_some() {}
        assert!(!pacer.are_bases_late(late, most));
    }

    #[test]
    fn trunks_and_waiting_viewers_do_not_keep_each_other_from_their_bases_for_long() {
        let mut pacer = Pacer::new(Time(0), BUDGET, 1);
        pacer.enqueue(Time(0), ConnId(0), Time(0));
        let overtakes = |pacer: &mut Pacer, now| {
            pacer.set_drained_at(now + Priority::Base.depth());
            pacer.trunk_limits(now, false, false).bytes > 0
        };
        pacer.spend_on_trunk(Time(0), 5000);
        assert!(overtakes(&mut pacer, Time(100_000)) && !overtakes(&mut pacer, Time(300_000)));
        pacer.spend(Time(300_000), 5000);
        assert!(overtakes(&mut pacer, Time(300_000)));
    }

    #[test]
    fn caps_grow_until_the_budget_is_nearly_spent() {
        let (mut pacer, mut caps) = (Pacer::new(Time(0), BUDGET, 1), BUDGET);
        for now in (1..100).map(|tick| Time(tick * 100_000)) {
            pacer.spend(now, (caps * 0.7).bytes_in(TimeDelta::ms(100)));
            caps = pacer.set_budget(now, BUDGET);
        }
        assert!((0.85..0.95).contains(&(caps * 0.7 / BUDGET)));
    }
}
