//! The recorder's part of a relay's egress.
//!
//! It sends from a thread of its own and cannot make way for a keyframe. So it is given what
//! the bases will not need even in a burst, or on a full relay what they leave between bursts, and
//! the shards are told of it before it is used.

use crate::quantity::{Rate, Time};
use crate::recording::Need;

/// It leaves the bases this many times their rate, or the second while it rescues saved frames.
const BASE_BURST: f64 = 3.0;
const LEAST_BASE_BURST: f64 = 2.0;
/// A relay that is full of bases would then never copy anything. So while none of them is queueing it
/// leaves them only this many times their rate, as long as it takes no more than this share.
const CALM_BURST: f64 = 1.1;
const CALM_SHARE: f64 = 0.5;
/// Keeping up with running takes may have this share of what bases and other relays leave, at the
/// cost of viewers' tiles.
const STEADY_SHARE: f64 = 0.5;
/// It may always have this share of what nobody wants.
const IDLE_SHARE: f64 = 0.7;
/// However full the relay, recordings can be read and copied with this share of the limit.
const LEAST_SHARE: f64 = 0.03;
/// From one settling to the next it may grow by this factor, and by this share of the limit, which
/// the network card can queue. So nothing is set aside for a copy that its disk holds back.
const GROWTH: f64 = 1.5;
const STEP_SHARE: f64 = 0.1;
/// A burst is remembered by this much at each settling.
const FADE: f64 = 0.7;

/// What the shards would send.
pub(super) struct Live {
    /// The bases, to viewers and to other relays.
    pub bases: Rate,
    /// Tiles to other relays.
    pub trunks: Rate,
    /// All that is wanted.
    pub demand: Rate,
    /// What the bases take between keyframes, unless some shard's are queueing now.
    pub calm: Option<Rate>,
}

impl Live {
    /// What the recorder can have of `usable` if it leaves the bases `burst` times their rate.
    fn room(&self, usable: Rate, burst: f64) -> Rate {
        (usable - self.bases * burst).max(self.lull(usable)).max(Rate::ZERO)
    }

    /// What it can have between the bases' bursts.
    fn lull(&self, usable: Rate) -> Rate {
        self.calm.map_or(Rate::ZERO, |bases| (usable - bases * CALM_BURST).min(usable * CALM_SHARE))
    }
}

/// What the recorder is given.
#[derive(Debug)]
pub(super) struct Grant {
    /// What it may send.
    pub rate: Rate,
    /// What viewers' tiles give up for it on average, and the shards at any moment.
    pub from_viewers: Rate,
    pub from_pace: Rate,
}

/// What the recorder needs, and what it has been sending.
#[derive(Debug)]
pub(super) struct Copying {
    need: Need,
    /// All that it has sent; the same when last settled, and when that was.
    sent_bytes: u64,
    settled: (u64, Time),
    /// The most that it has lately been sending, with its notes to cameras and partners.
    rate: Rate,
}

impl Copying {
    pub fn new(now: Time) -> Self {
        Self { need: Need::default(), sent_bytes: 0, settled: (0, now), rate: Rate::ZERO }
    }

    pub fn update(&mut self, need: Need, sent_bytes: u64) {
        (self.need, self.sent_bytes) = (need, sent_bytes);
    }

    /// The most that tiles to other relays may take of `usable`, so as not to hold up a rescue.
    pub fn left_for_trunks(&self, limit: Rate, usable: Rate, live: &Live) -> Rate {
        let room = live.room(usable, LEAST_BASE_BURST);
        match self.need.urgent.min(room).min(self.reach(limit)) {
            urgent if urgent > Rate::ZERO => room - urgent,
            _ => Rate::UNLIMITED,
        }
    }

    pub fn settle(&mut self, now: Time, limit: Rate, usable: Rate, live: &Live) -> Grant {
        let (bytes, since) = std::mem::replace(&mut self.settled, (self.sent_bytes, now));
        let sent = Rate::of(self.sent_bytes.saturating_sub(bytes) as usize, now - since);
        self.rate = sent.max(self.rate * FADE);

        let burst = if self.need.urgent > Rate::ZERO { LEAST_BASE_BURST } else { BASE_BURST };
        let kept = live.bases * burst + live.trunks;
        let (room, reach) =
            ((live.room(usable, burst) - live.trunks).max(Rate::ZERO), self.reach(limit));
        let steady = (room * STEADY_SHARE).max(live.lull(usable) - live.trunks);
        let claimed = self.need.urgent + self.need.steady.min(steady);
        let claimed = claimed.min(room).min(reach);
        let idle = (usable - claimed - live.demand.max(kept)).max(Rate::ZERO);
        let rate = (claimed + idle * IDLE_SHARE).clamp(limit * LEAST_SHARE, reach);
        // Should it ever send more than it may, the bases do not make way for that.
        let most = live.room(usable, LEAST_BASE_BURST).max(limit * STEP_SHARE);
        let from_pace = self.rate.max(rate - limit * STEP_SHARE).min(most);
        Grant { rate, from_viewers: claimed.max(self.rate), from_pace }
    }

    /// The most that it can be sending by the next settling.
    fn reach(&self, limit: Rate) -> Rate {
        self.rate * GROWTH + limit * STEP_SHARE
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::quantity::Span;

    const LIMIT: Rate = Rate::mbps(100.0);
    const LIVE: Live =
        Live { bases: Rate::mbps(10.0), trunks: Rate::ZERO, demand: Rate::mbps(500.0), calm: None };

    /// The grants to a recorder that sends all it may, up to `most`, beside greedy viewers.
    fn grants(need: Need, most: Rate) -> Vec<Grant> {
        let (mut copying, mut sent_bytes) = (Copying::new(Time(0)), 0);
        let settle = |tick: i64| {
            copying.update(need, sent_bytes);
            let grant = copying.settle(Time(tick * 100_000), LIMIT, LIMIT, &LIVE);
            sent_bytes += grant.rate.min(most).bytes_in(Span::ms(100)) as u64;
            grant
        };
        (1..=10).map(settle).collect()
    }

    #[test]
    fn a_rescue_takes_all_but_the_bases_room_and_the_shards_know_beforehand() {
        let grants = grants(Need { urgent: Rate::UNLIMITED, ..Need::default() }, Rate::UNLIMITED);
        assert_eq!(grants[9].rate, LIMIT - LIVE.bases * LEAST_BASE_BURST);
        assert!(grants.iter().all(|grant| grant.rate - grant.from_pace <= LIMIT * STEP_SHARE));
    }

    #[test]
    fn a_relay_full_of_bases_copies_between_their_bursts() {
        let room =
            |calm| Live { bases: Rate::mbps(63.0), calm, ..LIVE }.room(LIMIT, LEAST_BASE_BURST);
        assert_eq!([Some(Rate::mbps(40.0)), None].map(room), [LIMIT * CALM_SHARE, Rate::ZERO]);
    }

    #[test]
    fn viewers_keep_what_a_slow_disk_or_a_third_copy_leaves() {
        let held_back = grants(Need { urgent: LIMIT, ..Need::default() }, Rate::mbps(5.0));
        assert!(held_back[9].from_viewers < Rate::mbps(20.0));
        let steady = grants(Need { steady: LIMIT, ..Need::default() }, Rate::UNLIMITED);
        assert!(steady[9].from_viewers <= Rate::mbps(35.0));
    }
}
