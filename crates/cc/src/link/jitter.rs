//! Measures how long a path may hold a packet after the bottleneck has passed it on.
//!
//! A bottleneck and other flows can only spread packets out. So packets that arrive closer together than
//! the link carries them show that an earlier one was held: by jitter, by a radio's batches, or by a busy
//! receiver. That tells such delay from a queue, however full the link.

use panorelay_proto::units::TimeDelta;

use crate::params::params;

/// The longest hold is taken of each run of so many packets.
const RUN_PACKETS: u32 = 40;
/// The estimate is a mean over at most so many runs.
const MOST_RUNS: u32 = 20;
/// A falling wander squeezes the gaps in a train by about its reach over this time, and at most by half.
const WANDER_SPAN: TimeDelta = TimeDelta::ms(30);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct JitterEstimator {
    /// By how much the latest packets have caught up, and the delay of the packet that they caught up with.
    caught_up: TimeDelta,
    leaders_delay: TimeDelta,
    /// By how much the last gap within a burst was longer than the link explains.
    last_stretch: TimeDelta,
    longest_of_run: TimeDelta,
    packets: u32,
    runs: u32,
    mean_longest: TimeDelta,
    excess: TimeDelta,
}

impl JitterEstimator {
    /// The longest hold beyond what any path may have.
    pub fn excess(&self) -> TimeDelta {
        self.excess
    }

    /// Takes in a packet that had this `delay` beyond the least possible. It came `gap` after the one before,
    /// which it `follows` directly in one burst or not, and the link needed `service` for it. The path's
    /// delay may `wander` so far, which moves packets too slowly to be jitter.
    pub fn on_arrival(
        &mut self,
        delay: TimeDelta,
        gap: TimeDelta,
        service: TimeDelta,
        follows: bool,
        wander: TimeDelta,
    ) {
        // A slower link would have stretched this gap like the last.
        let stretch = if follows { gap - service } else { TimeDelta::ZERO };
        let last_stretch = std::mem::replace(&mut self.last_stretch, stretch);
        let squeeze = service * (wander / WANDER_SPAN).min(0.5);
        if gap + gap < service - squeeze {
            self.longest_of_run = self.longest_of_run.max(last_stretch);
        }
        // The capacity may be an eighth off. It is further off if packets catch up with one that was not late.
        let early = TimeDelta(service.0 - service.0 / 8) - squeeze - gap;
        self.caught_up = (self.caught_up + early).min(self.leaders_delay);
        if self.caught_up <= TimeDelta::ZERO {
            (self.caught_up, self.leaders_delay) = (TimeDelta::ZERO, delay);
        }
        self.longest_of_run = self.longest_of_run.max(self.caught_up);
        self.packets += 1;
        if self.packets >= RUN_PACKETS {
            self.end_run();
        } else if self.runs == 0 {
            self.estimate_from(self.longest_of_run);
        }
    }

    fn end_run(&mut self) {
        // One pause of the receiver is not how the path delivers.
        let most = if self.runs == 0 { self.longest_of_run } else { self.mean_longest * 2.0 };
        let longest = self.longest_of_run.min(most + params().jitter).min(params().max_jitter);
        self.runs = (self.runs + 1).min(MOST_RUNS);
        self.mean_longest += (longest - self.mean_longest) * f64::from(self.runs).recip();
        (self.packets, self.longest_of_run) = Default::default();
        self.estimate_from(self.mean_longest);
    }

    fn estimate_from(&mut self, longest_seen: TimeDelta) {
        let longest = (longest_seen * params().jitter_gain).min(params().max_jitter);
        self.excess = (longest - params().jitter).max(TimeDelta::ZERO);
    }

    /// Forgets the latest packets, which have turned out to be early because the link is faster.
    pub fn on_rise(&mut self) {
        (self.caught_up, self.longest_of_run) = Default::default();
    }
}
