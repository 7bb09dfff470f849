//! Whether a relay runs so slowly that it should leave its work to others.
//!
//! A CPU quota, a starved virtual machine or swapping make packets wait, however little work there is.
//! So the wait tells a slow relay from a busy one, and goes on telling it once its viewers have left.

use std::collections::BTreeMap;

use panorelay_proto::member::RelayId;
use panorelay_proto::units::{Time, TimeDelta};

use super::config::TICK;
use crate::params::cpu::params;

/// A call needs two homes, so a relay makes way only for that many others.
const LEAST_SUCCESSORS: usize = 2;
/// A relay is prompt below this share of the wait that makes it slow.
const PROMPT_SHARE: f64 = 0.25;

/// Follows how long packets wait for a relay's slowest shard.
#[derive(Debug, Default)]
pub(super) struct LagWatch {
    mean: TimeDelta,
    is_slow: bool,
}

impl LagWatch {
    /// Takes one tick's wait. Each counts for little, so that one long pause does not make a relay slow.
    pub fn update(&mut self, lag: TimeDelta) {
        let lag = lag.min(params().slow_lag * 2.0);
        self.mean += (lag - self.mean) * (TICK / params().lag_memory);
        self.is_slow = self.mean > params().slow_lag || (self.is_slow && !self.is_prompt());
    }

    pub fn is_prompt(&self) -> bool {
        self.mean < params().slow_lag * PROMPT_SHARE
    }

    /// Whether the relay is slow and others can do better. It is given the relays that are prompt, and
    /// whether each has CPU to spare. If any has none, the cluster needs even a slow relay.
    pub fn should_make_way(&self, prompt_peers: impl Iterator<Item = (RelayId, bool)>) -> bool {
        let peers: BTreeMap<_, _> = prompt_peers.take_while(|_| self.is_slow).collect();
        peers.len() >= LEAST_SUCCESSORS && peers.values().all(|&has_room| has_room)
    }
}

/// For how long a thread stands still at a time, if its packets wait for this `lag` and that is slow.
pub(super) fn stall(lag: TimeDelta) -> TimeDelta {
    if lag > params().slow_lag { lag.min(params().slow_lag * 2.0) * 2.0 } else { TimeDelta::ZERO }
}

/// Forgets the peers that a shard has not lately `heard`, and lists the rest.
pub(super) fn prompt_peers(
    now: Time,
    heard: &mut BTreeMap<RelayId, (Time, bool)>,
) -> Vec<(RelayId, bool)> {
    heard.retain(|_, &mut (at, _)| now - at < params().lag_memory);
    heard.iter().map(|(&relay, &(_, has_room))| (relay, has_room)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a relay makes way for these peers, after so many ticks of each wait in milliseconds.
    fn makes_way(waits: &[(usize, i64)], peers: &[bool]) -> bool {
        let mut watch = LagWatch::default();
        for &(ticks, ms) in waits {
            (0..ticks).for_each(|_| watch.update(TimeDelta::ms(ms)));
        }
        watch.should_make_way((0..).map(RelayId).zip(peers.iter().copied()))
    }

    #[test]
    fn a_relay_is_slow_after_seconds_of_waits_and_until_it_has_long_been_prompt() {
        let is_slow = |waits| makes_way(waits, &[true; 2]);
        assert!(is_slow(&[(30, 40)]) && is_slow(&[(30, 40), (20, 1)]));
        assert!(!is_slow(&[(30, 40), (70, 1)]));
        assert!(!is_slow(&[(3, 5000)]), "it was only paused");
    }

    #[test]
    fn a_slow_relay_stays_unless_two_others_are_prompt_and_none_is_full() {
        assert!(!makes_way(&[(30, 40)], &[true]) && !makes_way(&[(30, 40)], &[true, true, false]));
    }
}
