//! Ordinary random scenarios on other networks: rough ones, ones whose delay varies, and ones that lose nothing.

use super::draw::Dice;
use crate::population::{Population, stream};
use crate::scenario::{Calls, Delay, Link, Range, Record, TurnCurve};
use crate::sim::Options;

/// The uplinks that are drawn, as multiples of the top rate. The base and the low level take 0.18.
const THIN_UPLINK: [f64; 2] = [0.3, 1.6];

/// A trial with shared, policed, rerouted and radio links, and with thin and swinging uplinks.
pub fn rough(seed: u64) -> (Population, Options) {
    let dice = &mut Dice(stream(seed, "networks", 0));
    let (mut scenario, mut options) = dice.outline(seed);
    for calls in &mut scenario.calls {
        dice.thin_uplink(calls);
        for cohort in &mut calls.audience {
            cohort.head.curve = dice.pick([TurnCurve::Jerk, TurnCurve::Drag, TurnCurve::Fling]);
            cohort.head.noise_deg = dice.pick([0.0, 0.1, 0.5]);
            dice.roughen(&mut cohort.link);
            if dice.chance(0.3) {
                let shared = dice.pick([2, 3, 8]);
                let times = |mbps: Range| Range {
                    low: mbps.low * shared as f64,
                    high: mbps.high * shared as f64,
                };
                cohort.link.shared = shared;
                cohort.link.mbps = cohort.link.mbps.map(times);
            }
        }
    }
    (dice.troubles(scenario, &mut options, false), options)
}

/// A trial on paths whose delay wanders, which have gaps, or whose way back is congested.
pub fn unsteady(seed: u64) -> (Population, Options) {
    let dice = &mut Dice(stream(seed, "unsteady", 0));
    let (mut scenario, mut options) = dice.outline(seed);
    scenario.cluster.zones = dice.pick([1, scenario.cluster.relays]);
    scenario.cluster.wander_ms = dice.pick([0.0, 2.0, 8.0]);
    for calls in &mut scenario.calls {
        dice.unsettle(&mut calls.camera.uplink);
        for cohort in &mut calls.audience {
            dice.unsettle(&mut cohort.link);
        }
    }
    (dice.troubles(scenario, &mut options, false), options)
}

/// A trial on links without loss, where playout is at its shortest and hides least of a failover.
pub fn lossless(seed: u64) -> (Population, Options) {
    let dice = &mut Dice(stream(seed, "lossless", 0));
    let (mut scenario, mut options) = dice.outline(seed);
    for calls in &mut scenario.calls {
        calls.camera.uplink.loss = Range::exactly(0.0);
        for cohort in &mut calls.audience {
            cohort.link.loss = Range::exactly(0.0);
            cohort.delay = dice.pick([Delay::Auto, Delay::Shortest]);
        }
    }
    // The playout delay starts long, so faults must also come after it has settled.
    scenario.duration_s += dice.pick([0.0, 20.0]);
    (dice.troubles(scenario, &mut options, false), options)
}

impl Dice {
    fn thin_uplink(&mut self, calls: &mut Calls) {
        let (uplink, top_mbps) = (&mut calls.camera.uplink, calls.camera.top_mbps);
        let [least, most] = THIN_UPLINK.map(|times| times * top_mbps);
        match self.0.u8(..3) {
            0 => uplink.mbps = Some(Range::exactly(self.between(least, most))),
            1 => {
                uplink.mbps = Some(self.range(least, 1.5 * most));
                uplink.swing_s = Some(self.range(1.0, 12.0));
            }
            _ => {}
        }
        self.roughen(uplink);
        if calls.record.is_on() && self.chance(0.7) {
            calls.record = Record::Fit;
        }
    }

    fn unsettle(&mut self, link: &mut Link) {
        link.wander_ms = Range::exactly(self.pick([0.0, 2.0, 4.0, 8.0, 16.0]));
        if self.chance(0.25) {
            link.gap_every_s = Some(self.range(2.0, 15.0));
            link.gap_ms = self.range(20.0, 80.0);
            link.gap_loss = Range::exactly(self.pick([0.0, 0.5]));
        }
        if self.chance(0.25) {
            link.back_queue_ms = self.range(10.0, 60.0);
        }
    }

    fn roughen(&mut self, link: &mut Link) {
        link.policed = self.chance(0.2);
        if self.chance(0.25) {
            link.rtt_ms = self.range(10.0, 150.0);
            link.rtt_swing_s = Some(self.range(2.0, 15.0));
        }
        if self.chance(0.25) {
            link.reorder = Range::exactly(self.pick([0.0, 0.01, 0.05]));
            link.batch_ms = Range::exactly(self.pick([0.0, 4.0, 10.0]));
        }
    }
}
