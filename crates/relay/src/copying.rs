//! The recorder's part of a relay's egress.
//!
//! Its copies rank above every tile and below every base. It sends from a thread of its own, so
//! the shards lend it its rate beforehand, and each takes its part back for as long as its bases
//! queue ([`super::pacer`]).

use panorelay_proto::units::{Rate, Time};
use panorelay_recorder::Need;

use crate::params::egress::params;

/// What the recorder is given.
#[derive(Debug)]
pub(super) struct Grant {
    /// What it may send.
    pub rate: Rate,
    /// The part of that which makes way for bases.
    pub yielding: Rate,
    /// What viewers' tiles give up for it on average.
    pub from_viewers: Rate,
    /// What the shards give up for it while no base queues.
    pub lent: Rate,
    /// What it is sending as third copies of running takes.
    pub steady: Rate,
    /// What it has just sent beyond the part that never makes way. If the rest was recalled
    /// meanwhile, that is notes and acknowledgements, which cannot be held back.
    pub unbidden: Rate,
}

/// What the recorder needs, and what it has been sending.
#[derive(Debug)]
pub(super) struct Copying {
    need: Need,
    /// What third copies claim after a loss.
    restoring: Rate,
    /// All that it has sent.
    sent_bytes: u64,
    /// The same at the last settling, and when that was.
    settled_bytes: u64,
    settled_at: Time,
    /// The most that it has lately been sending, with its notes to cameras and partners.
    rate: Rate,
    /// What it was last given, and by what factor it has lately exceeded that.
    given: Rate,
    excess: f64,
}

impl Copying {
    pub fn new(now: Time) -> Self {
        Self {
            need: Need::default(),
            restoring: Rate::ZERO,
            sent_bytes: 0,
            settled_bytes: 0,
            settled_at: now,
            rate: Rate::ZERO,
            given: Rate::UNLIMITED,
            excess: 1.0,
        }
    }

    pub fn update(&mut self, need: Need, sent_bytes: u64) {
        (self.need, self.sent_bytes) = (need, sent_bytes);
    }

    /// Works out what third copies claim after a loss. Tiles pay for it, so it is only for what a
    /// rescue with all the `room` could not copy after the next loss, and only if that can be put right.
    pub fn weigh_exposure(&mut self, room: Rate) {
        let (exposed, room) = (self.need.exposed_bytes, room.max(Rate::ZERO));
        let excess = exposed.saturating_sub(room.bytes_in(params().repair_time));
        let is_hopeless = exposed > room.bytes_in(params().hopeless_repair_time);
        self.restoring =
            if is_hopeless { Rate::ZERO } else { Rate::of(excess, params().precopy_time) };
    }

    /// What even the recorded tracks to a second home must leave it.
    pub fn pressing(&self, limit: Rate) -> Rate {
        self.need.pressing.min(self.reach(limit))
    }

    /// What all other tiles to other relays must leave it.
    pub fn urgent(&self, limit: Rate) -> Rate {
        (self.need.urgent + self.restoring).min(self.reach(limit))
    }

    /// Grants it some of the `room` that bases and trunks leave, of which viewers want `tiles`.
    pub fn settle(&mut self, now: Time, limit: Rate, room: Rate, tiles: Rate) -> Grant {
        let sent = self.measure(now);
        let (least, step) = (limit * params().copy_least_share, limit * params().copy_step_share);
        let wanted = self.need.urgent + self.need.steady.max(self.restoring);
        let claimed = wanted.min(self.reach(limit)).min(room).max(Rate::ZERO);
        let idle = (room - claimed - tiles).max(Rate::ZERO);
        let rate = (claimed + idle * params().copy_idle_share).clamp(least, self.reach(limit));
        self.given = (rate * self.excess.recip()).max(least).max(Rate(1));
        Grant {
            rate: self.given,
            yielding: self.given - least,
            from_viewers: claimed.max(self.rate),
            // Should it ever send more than it may, the bases do not make way for that.
            lent: self.rate.max(rate - step).min(room.max(step)),
            steady: self.need.steady.min(self.rate),
            unbidden: (sent - least).clamp(Rate::ZERO, step),
        }
    }

    /// Whether it has sent more than `rate` since the last settling.
    pub fn has_exceeded(&self, now: Time, rate: Rate) -> bool {
        self.sent(now) > rate
    }

    fn sent(&self, now: Time) -> Rate {
        Rate::of(self.sent_bytes.saturating_sub(self.settled_bytes) as usize, now - self.settled_at)
    }

    /// Takes in what it has sent since the last settling, and returns its rate.
    fn measure(&mut self, now: Time) -> Rate {
        let sent = self.sent(now);
        (self.settled_bytes, self.settled_at) = (self.sent_bytes, now);
        self.rate = sent.max(self.rate * params().copy_decay);
        self.excess = (sent / self.given)
            .max(self.excess * params().copy_overhead_decay)
            .clamp(1.0, params().copy_max_overhead);
        sent
    }

    /// The most that it can be sending by the next settling.
    fn reach(&self, limit: Rate) -> Rate {
        self.rate * params().copy_growth + limit * params().copy_step_share
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::units::TimeDelta;

    use super::*;

    const LIMIT: Rate = Rate::mbps(100.0);
    const ROOM: Rate = Rate::mbps(60.0);

    /// The grants to a recorder that sends all it may, up to `most`, beside greedy viewers.
    fn grants(need: Need, most: Rate) -> Vec<Grant> {
        let (mut copying, mut sent_bytes) = (Copying::new(Time(0)), 0);
        let settle = |tick: i64| {
            copying.update(need, sent_bytes);
            let grant = copying.settle(Time(tick * 100_000), LIMIT, ROOM, Rate::UNLIMITED);
            sent_bytes += grant.rate.min(most).bytes_in(TimeDelta::ms(100)) as u64;
            grant
        };
        (1..=10).map(settle).collect()
    }

    #[test]
    fn a_rescue_takes_all_the_room_and_the_shards_know_beforehand() {
        let grants = grants(Need { urgent: Rate::UNLIMITED, ..Need::default() }, Rate::UNLIMITED);
        assert_eq!(grants[9].rate, ROOM);
        assert!(
            grants.iter().all(|grant| grant.rate - grant.lent <= LIMIT * params().copy_step_share)
        );
    }

    #[test]
    fn a_recorder_whose_packets_cost_more_than_it_counts_is_given_less() {
        let (mut copying, mut sent_bytes, mut sent) = (Copying::new(Time(0)), 0, Rate::ZERO);
        for tick in 1..=10 {
            copying.update(Need { urgent: Rate::UNLIMITED, ..Need::default() }, sent_bytes);
            sent = copying.settle(Time(tick * 100_000), LIMIT, ROOM, Rate::UNLIMITED).rate * 1.6;
            sent_bytes += sent.bytes_in(TimeDelta::ms(100)) as u64;
        }
        assert!((0.99..1.01).contains(&(sent / ROOM)), "{sent:?}");
    }

    #[test]
    fn third_copies_take_from_tiles_only_what_no_rescue_could_copy_and_they_can() {
        let claim = |exposed_s: f64| {
            let exposed_bytes = ROOM.bytes_in(TimeDelta::secs(exposed_s));
            let mut copying = Copying::new(Time(0));
            copying.update(Need { exposed_bytes, ..Need::default() }, 0);
            copying.weigh_exposure(ROOM);
            copying.urgent(Rate::mbps(10_000.0)) / ROOM
        };
        assert_eq!([6.0, 8.0, 3600.0].map(claim), [0.0, 0.5, 0.0]);
    }

    #[test]
    fn viewers_keep_what_a_slow_disk_or_a_third_copy_leaves() {
        let held_back = grants(Need { urgent: LIMIT, ..Need::default() }, Rate::mbps(5.0));
        assert!(held_back[9].from_viewers < Rate::mbps(20.0));
        let steady = grants(Need { steady: Rate::mbps(45.0), ..Need::default() }, Rate::UNLIMITED);
        assert_eq!([steady[9].rate, steady[9].from_viewers], [Rate::mbps(45.0); 2]);
    }
}
