//! Which handshakes a shard pays for. A flood may delay newcomers, but never media.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;

use panorelay_proto::units::{Time, TimeDelta};

/// With this many handshakes unfinished, a client must first prove its address by a Retry.
const MAX_UNVALIDATED_HANDSHAKES: usize = 256;
/// With this many, all must wait.
const MAX_HANDSHAKES: usize = 4096;
/// How many of them one source may have once half are taken. It lets an office behind one address
/// finish about as many as it may begin, at an RTT of 100 ms.
const CROWDED_SHARE: usize = 64;
/// Far more than one core can serve.
const MAX_CONNECTIONS: usize = 30_000;
/// A handshake takes about 0.2 ms, so one in this long takes under a third of the core.
const HANDSHAKE_SPACING: TimeDelta = TimeDelta(700);
/// One source gets half of that.
const SOURCE_SPACING: TimeDelta = TimeDelta(1400);
/// Within a 32nd of the shard's rate, a source may go [`QUIET_BURST`] further ahead than others, so
/// that a few busy ones cannot take every handshake.
const QUIET_SPACING: TimeDelta = TimeDelta(32 * HANDSHAKE_SPACING.0);
const QUIET_BURST: TimeDelta = TimeDelta::ms(50);
/// How far ahead of those rates a rush may get.
const BURST: TimeDelta = TimeDelta::ms(250);
/// Sources are told apart by a keyed hash, so that the table has a fixed size.
const SOURCE_BUCKETS: usize = 1024;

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

/// Leaky buckets, each kept as the time at which it will be empty.
pub(super) struct HandshakeLimiter {
    all: Time,
    /// For each source, at [`SOURCE_SPACING`] and at [`QUIET_SPACING`].
    sources: Vec<[Time; 2]>,
    hasher: RandomState,
    /// Each source's unfinished handshakes. Only proven ones count, since anyone can forge the rest.
    unfinished: HashMap<u64, usize>,
}

impl HandshakeLimiter {
    pub fn new() -> Self {
        let (hasher, unfinished) = Default::default();
        Self { all: Time(0), sources: vec![[Time(0); 2]; SOURCE_BUCKETS], hasher, unfinished }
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
        let [source, quiet] = &mut self.sources[bucket];
        let ahead = self.all.max(*source) - now;
        // Forged addresses can spend only the first half of the rush: everyone's, or a victim's.
        let calm = load.handshakes < MAX_UNVALIDATED_HANDSHAKES && ahead < BURST * 0.5;
        if !validated && !calm {
            return Decision::Retry;
        }
        let is_modest = self.unfinished.get(&network(from)).is_none_or(|&it| it < CROWDED_SHARE);
        let most = if is_modest { MAX_HANDSHAKES } else { MAX_HANDSHAKES / 2 };
        let full = load.handshakes >= most || load.connections >= MAX_CONNECTIONS;
        let is_quiet = validated && *quiet - now < BURST;
        if full || ahead > BURST + if is_quiet { QUIET_BURST } else { TimeDelta::ZERO } {
            return Decision::Ignore;
        }
        if is_quiet {
            *quiet = (*quiet).max(now) + QUIET_SPACING;
        }
        self.all = self.all.max(now) + HANDSHAKE_SPACING;
        *source = (*source).max(now) + SOURCE_SPACING;
        Decision::Accept
    }
}

/// One customer has a whole /64 of IPv6.
pub(crate) fn network(address: IpAddr) -> u64 {
    match address.to_canonical() {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => (address.to_bits() >> 64) as u64,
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
        assert!((700..1000).contains(&flood), "{flood} accepted in a second");
        let others = (2..52).filter(|&from| accepted(&mut limiter, Time(1_000_000), from, true));
        assert!(others.count() >= 45);
    }

    #[test]
    fn forged_addresses_leave_room_for_proven_ones() {
        let mut limiter = HandshakeLimiter::new();
        let flood = (0..100_000).filter(|&n| accepted(&mut limiter, Time(n * 10), n as u32, false));
        assert!(flood.count() < 1700);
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
        assert!(flood < 3300 && others >= 85, "{flood} and {others}");
    }

    #[test]
    #[should_panic(expected = "many addresses have taken nearly every handshake")]
    fn known_issue_many_addresses_can_take_nearly_every_handshake() {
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
}
