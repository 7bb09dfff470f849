//! Whether a relay runs so slowly that it should leave its work to others.
//!
//! A CPU quota, a starved virtual machine or swapping make packets wait, however little work there is.
//! So the wait tells a slow relay from a busy one, and goes on telling it once its viewers have left.

use std::collections::BTreeMap;

use panorelay_proto::load::Load;
use panorelay_proto::member::RelayId;
use panorelay_proto::units::TimeDelta;

use super::config::TICK;
use crate::params::cpu::params;

/// A call needs two homes, so a relay makes way only for that many others.
const LEAST_SUCCESSORS: usize = 2;
/// A relay is prompt below this share of the wait that makes it slow.
const PROMPT_SHARE: f64 = 0.25;

/// Whether another relay could take over work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    /// Packets wait for it too.
    Late,
    /// It is prompt, and has no CPU to spare.
    Full,
    HasRoom,
}

impl Standing {
    /// None for a relay whose cores are not measured, or that is prompt and drains.
    pub fn of(load: &Load) -> Option<Self> {
        match load.cpu? {
            cpu if !cpu.is_prompt => Some(Self::Late),
            _ if load.member.draining => None,
            cpu if cpu.spare <= 0.0 || cpu.is_busy => Some(Self::Full),
            _ => Some(Self::HasRoom),
        }
    }
}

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

    /// Whether the relay is slow and others can do better. If any that is prompt is full, the cluster needs
    /// even a slow relay. So it does if many are late, since they would all leave their work to the few others.
    pub fn should_make_way(&self, peers: impl Iterator<Item = (RelayId, Standing)>) -> bool {
        let peers: BTreeMap<_, _> = peers.take_while(|_| self.is_slow).collect();
        let count = |standing| peers.values().filter(|&&it| it == standing).count();
        count(Standing::Full) == 0
            && count(Standing::HasRoom) >= LEAST_SUCCESSORS * (1 + count(Standing::Late))
    }
}

/// For how long a thread stands still at a time, if its packets wait for this `lag` and that is slow.
pub(super) fn stall(lag: TimeDelta) -> TimeDelta {
    if lag > params().slow_lag { lag.min(params().slow_lag * 2.0) * 2.0 } else { TimeDelta::ZERO }
}

#[cfg(test)]
mod tests {
    use super::Standing::*;
    use super::*;

    /// Whether a relay makes way for these peers, after so many ticks of each wait in milliseconds.
    fn makes_way(waits: &[(usize, i64)], peers: &[Standing]) -> bool {
        let mut watch = LagWatch::default();
        for &(ticks, ms) in waits {
            (0..ticks).for_each(|_| watch.update(TimeDelta::ms(ms)));
        }
        watch.should_make_way((0..).map(RelayId).zip(peers.iter().copied()))
    }

    #[test]
    fn a_relay_is_slow_after_seconds_of_waits_and_until_it_has_long_been_prompt() {
        let is_slow = |waits| makes_way(waits, &[HasRoom; 2]);
        assert!(is_slow(&[(30, 40)]) && is_slow(&[(30, 40), (20, 1)]));
        assert!(!is_slow(&[(30, 40), (70, 1)]));
        assert!(!is_slow(&[(3, 5000)]), "it was only paused");
    }

    #[test]
    fn a_slow_relay_stays_unless_two_others_are_prompt_and_none_is_full() {
        assert!(
            !makes_way(&[(30, 40)], &[HasRoom])
                && !makes_way(&[(30, 40)], &[HasRoom, HasRoom, Full])
        );
    }

    #[test]
    fn busy_relays_do_not_all_leave_their_work_to_a_zone_that_has_just_come_back() {
        assert!(!makes_way(&[(30, 40)], &[HasRoom, HasRoom, Late, Late, Late]));
        assert!(makes_way(&[(30, 40)], &[HasRoom, HasRoom, HasRoom, HasRoom, Late]));
    }
}
