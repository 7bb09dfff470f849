//! Which handshakes a shard pays for. A flood may delay newcomers, but never media.
//!
//! While there are too many, sources go first by how few they have lately had. So each gets a fair
//! turn however many others flood, and one that has shown a token gets a larger one.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;

use panorelay_proto::units::{Time, TimeDelta};

use super::acquaintances::Acquaintances;
pub use super::acquaintances::network;

/// With this many handshakes unfinished, a client must first prove its address by a Retry.
const MAX_UNVALIDATED_HANDSHAKES: usize = 256;
/// With this many, all must wait.
const MAX_HANDSHAKES: usize = 4096;
/// How many of them one source may have once half are taken. It lets an office behind one address
/// finish about as many as it may begin, at an RTT of 100 ms.
const CROWDED_SHARE: usize = 64;
/// Nor may it have more than one for each so many that are left, so that the last go to others.
const LEFT_FOR_EACH: usize = 8;
/// Far more than one core can serve.
const MAX_CONNECTIONS: usize = 30_000;
/// Beginning a handshake takes about 0.15 ms, so one in this long takes under half of the core.
const HANDSHAKE_SPACING: TimeDelta = TimeDelta(350);
/// One source gets half of that.
const SOURCE_SPACING: TimeDelta = TimeDelta(700);
/// A proven source that has had no handshakes may go this much further ahead than [`BURST`]. Each
/// doubling of those that it has had takes [`LEAD_STEP`] off that.
const QUIET_LEAD: TimeDelta = TimeDelta::ms(130);
const LEAD_STEP: TimeDelta = TimeDelta::ms(10);
/// The time constant with which a source's handshakes are forgotten.
const MEMORY: TimeDelta = TimeDelta::ms(10_000);
/// An acquaintance's handshakes count for this much. It may be an office that is failing over.
const ACQUAINTANCE_WEIGHT: f64 = 1.0 / 32.0;
/// How far ahead of those rates a rush may get.
const BURST: TimeDelta = TimeDelta::ms(250);
/// Sources are told apart by a keyed hash, so that the table has a fixed size.
const SOURCE_BUCKETS: usize = 1 << 14;

/// What to do with a client's first packet.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Decision {
    Accept,
    Retry,
    Ignore,
}

/// What a shard already has on its hands.
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    pub handshakes: usize,
    pub connections: usize,
}

#[derive(Clone, Copy, Default)]
struct Source {
    /// When its leaky bucket will be empty.
    empty_at: Time,
    /// Its proven handshakes of late, and when they were last counted.
    recent: f64,
    counted_at: Time,
}

/// Leaky buckets, each kept as the time at which it will be empty.
pub(super) struct HandshakeLimiter {
    pub acquaintances: Acquaintances,
    all: Time,
    sources: Vec<Source>,
    hasher: RandomState,
    /// Each source's unfinished handshakes. Only proven ones count, since anyone can forge the rest.
    unfinished: HashMap<u64, usize>,
}

impl HandshakeLimiter {
    #[cfg(test)]
    fn new() -> Self {
        Self::among(Acquaintances::new())
    }

    pub fn among(acquaintances: Acquaintances) -> Self {
        let (hasher, unfinished) = Default::default();
        let sources = vec![Source::default(); SOURCE_BUCKETS];
        Self { acquaintances, all: Time(0), sources, hasher, unfinished }
    }

    /// Holds a handshake against a proven address, until [`Self::end`].
    pub fn begin(&mut self, from: IpAddr) {
        *self.unfinished.entry(network(from)).or_default() += 1;
    }

    pub fn end(&mut self, from: IpAddr) {
        if let Some(held @ 2..) = self.unfinished.remove(&network(from)) {
            self.unfinished.insert(network(from), held - 1);
        }
    }

    pub fn decide(&mut self, now: Time, from: IpAddr, validated: bool, load: Load) -> Decision {
        let bucket = self.hasher.hash_one(network(from)) as usize % SOURCE_BUCKETS;
        let source = &mut self.sources[bucket];
        let ahead = self.all.max(source.empty_at) - now;
        // Forged addresses can spend only the first half of the rush: everyone's, or a victim's.
        let calm = load.handshakes < MAX_UNVALIDATED_HANDSHAKES && ahead < BURST * 0.5;
        if !validated && !calm {
            return Decision::Retry;
        }
        let share =
            CROWDED_SHARE.min(MAX_HANDSHAKES.saturating_sub(load.handshakes) / LEFT_FOR_EACH);
        let is_modest = self.unfinished.get(&network(from)).is_none_or(|&it| it < share);
        let most = if is_modest { MAX_HANDSHAKES } else { MAX_HANDSHAKES / 2 };
        let full = load.handshakes >= most || load.connections >= MAX_CONNECTIONS;
        let recent = source.recent * (-((now - source.counted_at) / MEMORY)).exp();
        let weight = if self.acquaintances.contains(from) { ACQUAINTANCE_WEIGHT } else { 1.0 };
        let lead = (QUIET_LEAD - LEAD_STEP * (1.0 + recent * weight).log2()).max(TimeDelta::ZERO);
        if full || self.all - now > BURST + lead || source.empty_at - now > BURST {
            return Decision::Ignore;
        }
        if validated {
            (source.recent, source.counted_at) = (recent + 1.0, now);
        }
        self.all = self.all.max(now) + HANDSHAKE_SPACING;
        source.empty_at = source.empty_at.max(now) + SOURCE_SPACING;
        Decision::Accept
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn accepted(limiter: &mut HandshakeLimiter, now: Time, from: u32, validated: bool) -> bool {
        limiter.decide(now, IpAddr::V4(from.into()), validated, Load::default()) == Decision::Accept
    }

    #[test]
    fn one_flooding_source_leaves_room_for_others() {
        let mut limiter = HandshakeLimiter::new();
        let flood = (0..100_000).filter(|&n| accepted(&mut limiter, Time(n * 10), 1, true)).count();
        assert!((1400..2000).contains(&flood), "{flood} accepted in a second");
        let others = (2..52).filter(|&from| accepted(&mut limiter, Time(1_000_000), from, true));
        assert!(others.count() >= 45);
    }

    #[test]
    fn forged_addresses_leave_room_for_proven_ones() {
        let mut limiter = HandshakeLimiter::new();
        let flood = (0..100_000).filter(|&n| accepted(&mut limiter, Time(n * 10), n as u32, false));
        assert!(flood.count() < 3400);
        assert!(accepted(&mut limiter, Time(1_000_000), 7, true));
    }

    #[test]
    fn forging_one_address_does_not_shut_its_holder_out() {
        let mut limiter = HandshakeLimiter::new();
        for n in 0..100_000 {
            accepted(&mut limiter, Time(n * 10), 7, false);
        }
        assert!((0..50).all(|_| accepted(&mut limiter, Time(1_000_000), 7, true)));
    }

    #[test]
    fn a_few_sources_that_never_finish_leave_room_for_an_office() {
        let (mut limiter, mut load, mut now) = (HandshakeLimiter::new(), Load::default(), Time(0));
        let mut held = |source: u32| {
            let (from, before) = (IpAddr::V4(source.into()), load.handshakes);
            for _ in 0..2 * MAX_HANDSHAKES {
                now += SOURCE_SPACING;
                if limiter.decide(now, from, true, load) == Decision::Accept {
                    limiter.begin(from);
                    load.handshakes += 1;
                }
            }
            load.handshakes - before
        };
        assert_eq!([1, 2, 3].map(&mut held), [MAX_HANDSHAKES / 2, CROWDED_SHARE, CROWDED_SHARE]);
        let office = IpAddr::V4(4.into());
        for _ in 0..10_000 {
            now += SOURCE_SPACING;
            assert_eq!(limiter.decide(now, office, true, load), Decision::Accept);
            limiter.begin(office);
            limiter.end(office);
        }
    }

    #[test]
    fn a_few_flooding_sources_leave_room_for_others() {
        let (mut limiter, mut flood, mut others) = (HandshakeLimiter::new(), 0, 0);
        for step in 0..200_000 {
            let now = Time(step * 10);
            flood += (1..=8).filter(|&from| accepted(&mut limiter, now, from, true)).count();
            if step >= 100_000 && step % 1000 == 0 {
                others += usize::from(accepted(&mut limiter, now, step as u32, true));
            }
        }
        // A newcomer may share its bucket with a flooding source.
        assert!(flood < 6600 && others >= 85, "{flood} and {others}");
    }

    #[test]
    fn many_flooding_addresses_leave_handshakes_for_newcomers() {
        let (mut limiter, mut others) = (HandshakeLimiter::new(), 0);
        for step in 0..40_000 {
            let now = Time(step * 100);
            (1..=100).for_each(|from| _ = accepted(&mut limiter, now, from, true));
            if step >= 30_000 && step % 100 == 0 {
                others +=
                    usize::from(accepted(&mut limiter, now + TimeDelta(1), step as u32, true));
            }
        }
        assert!(others >= 50, "many addresses have taken nearly every handshake");
    }

    /// How many of 1,000 tries in the last 5 s of a flood get through, from the address that
    /// `honest` gives for each. The flood's addresses take turns, 20,000 times a second.
    fn through_flood(mut limiter: HandshakeLimiter, addresses: u32, honest: fn(u32) -> u32) -> u32 {
        let (mut through, mut random) = (0, fastrand::Rng::with_seed(1));
        for step in 0..400_000 {
            let now = Time(i64::from(step) * 50);
            accepted(&mut limiter, now, 1_000_000 + step % addresses, true);
            if step >= 300_000 && step % 100 == 0 {
                let now = now + TimeDelta(random.i64(0..50));
                through += u32::from(accepted(&mut limiter, now, honest(step), true));
            }
        }
        through
    }

    #[test]
    fn a_tours_rush_gets_through_a_flood_that_stays_under_any_limit_for_one_address() {
        for addresses in [32, 100, 1000] {
            let through = through_flood(HandshakeLimiter::new(), addresses, |step| step);
            assert!(through > 850, "{through} beside {addresses} addresses");
        }
    }

    #[test]
    fn an_office_that_has_shown_a_token_fails_over_through_a_flood() {
        // A limiter in which the office does not happen to share its bucket with the flood.
        let apart = || loop {
            let limiter = HandshakeLimiter::new();
            let bucket = |from: u64| limiter.hasher.hash_one(from) as usize % SOURCE_BUCKETS;
            if (1_000_000..1_000_100).all(|from| bucket(from) != bucket(7)) {
                break limiter;
            }
        };
        let limiter = apart();
        limiter.acquaintances.add(IpAddr::V4(7.into()));
        assert!(through_flood(limiter, 100, |_| 7) > 950);
        assert!((50..500).contains(&through_flood(apart(), 100, |_| 7)));
    }

    #[test]
    fn a_camera_that_has_shown_a_token_gets_through_a_flood_from_any_number_of_addresses() {
        let limiter = HandshakeLimiter::new();
        (0..1000).for_each(|it| limiter.acquaintances.add(IpAddr::V4(it.into())));
        let through = through_flood(limiter, 100_000, |step| step / 100 % 1000);
        assert!(through > 900, "{through}");
    }

    #[test]
    fn many_sources_that_never_finish_leave_room_for_a_newcomer() {
        let (mut limiter, mut load, mut now) = (HandshakeLimiter::new(), Load::default(), Time(0));
        for source in (1..=500).cycle().take(2 * MAX_HANDSHAKES) {
            now += HANDSHAKE_SPACING;
            if limiter.decide(now, IpAddr::V4(source.into()), true, load) == Decision::Accept {
                limiter.begin(IpAddr::V4(source.into()));
                load.handshakes += 1;
            }
        }
        assert!(load.handshakes > MAX_HANDSHAKES / 2);
        assert_eq!(limiter.decide(now, IpAddr::V4(999.into()), true, load), Decision::Accept);
    }
}
