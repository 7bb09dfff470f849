//! Whether the path from another relay loses so many packets that tiles should come by another.
//!
//! Such a path still carries heartbeats, and the base with its spare copies. But a tile has several packets,
//! and is late if any of them must be sent again.

use panorelay_proto::units::Time;

use crate::params::peers::params;

/// A longer run of lost packets is an outage or a full buffer, and counts only as this many.
const LONGEST_RUN: u64 = 3;
/// A path counts as having delivered so many packets at first, so that one early loss is not a trend.
const PRIOR_PACKETS: f64 = 20.0;

/// Counts the packets of one trunk by their numbers.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PacketCounts {
    next: u64,
    arrived: u64,
    lost: u64,
}

impl PacketCounts {
    pub fn on_packet(&mut self, number: u64) {
        self.arrived += 1;
        match number.checked_sub(self.next) {
            Some(missing) => {
                self.lost += missing.min(LONGEST_RUN);
                self.next = number.saturating_add(1);
            }
            None => self.lost = self.lost.saturating_sub(1),
        }
    }

    /// Takes out what it has counted since the last time.
    pub fn take(&mut self) -> Self {
        std::mem::replace(self, Self { next: self.next, ..Self::default() })
    }
}

/// The recent loss on all the trunks from one relay.
#[derive(Debug, Default)]
pub(crate) struct PathLoss {
    /// The packets that were lost, and all of them, fading with each that comes.
    lost: f64,
    packets: f64,
    /// When it was last measured, and whether it was lossy then.
    verdict: Option<(Time, bool)>,
}

impl PathLoss {
    /// Takes what a trunk has counted in one tick.
    pub fn add(&mut self, now: Time, PacketCounts { arrived, lost, .. }: PacketCounts) {
        if arrived == 0 {
            return;
        }
        let was_lossy = self.is_lossy(now);
        // On a fast trunk one tick must not outweigh all before it, since a burst may overflow a buffer.
        let all = (arrived + lost) as f64;
        let weight = all.min(params().loss_packets / 8.0);
        let kept = if was_lossy.is_some() { 1.0 - weight / params().loss_packets } else { 0.0 };
        self.lost = self.lost * kept + lost as f64 * weight / all;
        self.packets = self.packets * kept + weight;
        let limit = params().lossy_share * if was_lossy == Some(true) { 0.25 } else { 1.0 };
        let packets = (self.packets + PRIOR_PACKETS).min(params().loss_packets);
        self.verdict = Some((now, self.lost > packets * limit));
    }

    /// None if nothing has lately come by it.
    pub fn is_lossy(&self, now: Time) -> Option<bool> {
        self.verdict.filter(|&(at, _)| now - at < params().loss_memory).map(|it| it.1)
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::units::TimeDelta;

    use super::*;

    /// Whether a trunk of 100 packets a tick is lossy after each of 60 ticks.
    fn verdicts(is_lost: impl Fn(u64) -> bool) -> Vec<bool> {
        let (mut path, mut counts) = (PathLoss::default(), PacketCounts::default());
        let tick = |tick: u64| {
            let now = Time(0) + TimeDelta::ms(100 * tick as i64);
            let arrived = (tick * 100..(tick + 1) * 100).filter(|&number| !is_lost(number));
            arrived.for_each(|number| counts.on_packet(number));
            path.add(now, counts.take());
            path.is_lossy(now) == Some(true)
        };
        (0..60).map(tick).collect()
    }

    #[test]
    fn heavy_loss_shows_within_a_second_and_is_forgotten_once_it_has_ended() {
        let lossy = verdicts(|number| (1000..3000).contains(&number) && number % 10 < 3);
        assert_eq!([9, 19, 31, 59].map(|tick| lossy[tick]), [false, true, true, false]);
    }

    #[test]
    fn light_loss_and_an_outage_do_not_make_a_path_lossy() {
        assert!(!verdicts(|number| number % 20 == 0).contains(&true));
        assert!(!verdicts(|number| (1050..2050).contains(&number)).contains(&true));
    }
}
