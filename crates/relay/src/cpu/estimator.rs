//! How many nominal cores a thread's own is worth.

use panorelay_proto::units::TimeDelta;

use crate::params::cpu::params;
use crate::params::egress::params as egress_params;

/// A thread with little to do is woken for each packet, which then costs so many times as much.
const UNBATCHED_COST: f64 = 3.0;

/// Learns what one kind of thread carries, from moving averages of its load and its work.
#[derive(Debug)]
pub(super) struct Estimator {
    busy: f64,
    pub runnable: f64,
    nominal: f64,
    handshakes: f64,
    /// How many nominal cores the thread's share of a core is worth.
    pub speed: f64,
}

impl Estimator {
    pub const NEW: Self =
        Self { busy: 0.0, runnable: 0.0, nominal: 0.0, handshakes: 0.0, speed: 1.0 };

    /// Takes one thread's load and nominal work over a `span`.
    pub fn update(
        &mut self,
        span: TimeDelta,
        [busy, runnable]: [f64; 2],
        work: f64,
        handshakes: f64,
    ) {
        let nominal = with_wakeups(work);
        let weight = (span / params().memory).min(1.0);
        self.busy += weight * (busy - self.busy);
        self.runnable += weight * (runnable - self.runnable);
        self.nominal += weight * (nominal - self.nominal);
        self.handshakes += weight * (handshakes - self.handshakes);
        // In a rush, handshakes take whatever time is left of a shared core, and make each thread wait
        // for it. So the wait is not held against the core, until nearly no time is left.
        let is_blurred = self.is_rushed() && self.runnable < egress_params().widen_above_cpu;
        let load = if is_blurred { self.busy } else { self.runnable };
        // Whoever is let in at a lucky moment stays. So the speed falls at once, but rises slowly, and
        // never on the strength of handshakes. A rush will not wait, and says more than an idle thread did.
        let weight = if self.is_rushed() { 1.0 } else { weight };
        let risen = self.speed + weight * (self.proven_speed() - self.speed).max(0.0);
        self.speed = risen.min(self.speed_by(load, self.handshakes));
    }

    /// The speed if its work and these `handshakes` take a `load`. An idle thread counts as a nominal one.
    fn speed_by(&self, load: f64, handshakes: f64) -> f64 {
        let prior = params().wakeups / 12.0;
        (self.nominal + handshakes + prior) / (load + prior)
    }

    /// The speed that it has lately had even if handshakes cost nothing.
    fn proven_speed(&self) -> f64 {
        self.speed_by(self.runnable, 0.0)
    }

    /// The speed if all its waiting is held against the core.
    pub fn wary_speed(&self) -> f64 {
        self.speed.min(self.speed_by(self.runnable, self.handshakes))
    }

    /// The speed that it is rising toward.
    pub fn hoped_speed(&self) -> f64 {
        self.wary_speed().max(self.proven_speed())
    }

    pub fn is_rushed(&self) -> bool {
        self.handshakes > self.nominal * params().rush_share
    }
}

/// The work that would take this `share` of the time that a thread of this `speed` may use.
pub(super) fn capacity_at(speed: f64, share: f64) -> f64 {
    let usable = speed * params().usable_share * share;
    (usable - params().wakeups).max(usable / UNBATCHED_COST)
}

/// The speed at which this `work` would take that `share`. It is the inverse of [`capacity_at`].
pub(super) fn speed_for(work: f64, share: f64) -> f64 {
    with_wakeups(work) / (params().usable_share * share)
}

fn with_wakeups(work: f64) -> f64 {
    (work + params().wakeups).min(work * UNBATCHED_COST)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::TICK;

    #[test]
    fn a_rush_shows_a_slow_core_at_once_and_a_shared_one_when_it_leaves_nearly_no_time() {
        let speed = |load| {
            let mut estimator = Estimator::NEW;
            (0..50).for_each(|_| estimator.update(TICK, load, 0.08, 0.1));
            estimator.speed
        };
        assert!(speed([0.7, 0.7]) < 0.5 && speed([0.3, 0.7]) > 0.9 && speed([0.3, 0.95]) < 0.4);
    }
}
