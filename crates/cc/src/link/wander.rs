//! Measures how far a path's delay wanders by itself, as on radio, through a VPN or on a busy host.
//!
//! On the way forth such a delay looks like other flows' queue, or like a capacity that changes. But our
//! media do not load the way back. So a delay that varies *both* ways is the path's own, and backing off
//! would not shorten it. So is one on the way forth alone, if our own bursts show that no other flow is there
//! to make it. Only falls are counted, so that a queue which builds up is never taken for it.

use panorelay_proto::units::{Time, TimeDelta};

use crate::params::params;

/// Delays are compared over at least this time, in which a wander moves further than jitter does.
const LAG: TimeDelta = TimeDelta::ms(45);
/// The mean fall begins as if it had the first number of samples, and is over at most the second.
const FIRST_SAMPLES: u32 = 4;
const MOST_SAMPLES: u32 = 100;
/// One fall counts for no more than this multiple of the mean. The end of an outage is no wander.
const OUTLIER: f64 = 6.0;
/// The way forth shows only part of its wander, since the rest passes for changes of the capacity.
const FORTH_GAIN: f64 = 2.0;
/// The same where the way forth is the only witness.
const SOLE_GAIN: f64 = 1.5;
/// Rarer falls on the way forth are single events, such as another relay's packets during a failover.
const LEAST_FREQUENCY: f64 = 0.12;
/// A burst that leaves the link idle for more than this share of the time says little about other flows.
const MOST_IDLE: f64 = 0.3;
/// Other feeds send once for each report, at 60 a second. Closer bursts may keep falling between theirs.
const LEAST_SPACING: TimeDelta = TimeDelta::ms(15);
/// What other flows take is a mean over the first time of dense bursts, and goes stale in the second.
const DENSE_MEMORY: TimeDelta = TimeDelta::ms(150);
const SPARSE_MEMORY: TimeDelta = TimeDelta::ms(40_000);
/// This share of the jitter's longest hold shows up as wander too, and is not allowed for twice.
const JITTER_OVERLAP: f64 = 0.6;

/// The mean amount by which one direction's delay falls within [`LAG`].
#[derive(Clone, Copy, Debug, Default)]
struct Falls {
    last: Option<(Time, TimeDelta)>,
    samples: u32,
    mean: TimeDelta,
    /// The share of the samples that fell by more than jitter explains.
    frequency: f64,
}

impl Falls {
    fn on_delay(&mut self, sent: Time, delay: TimeDelta) {
        if self.last.is_some_and(|(then, _)| sent - then < LAG) {
            return;
        }
        let Some((_, before)) = self.last.replace((sent, delay)) else { return };
        let most = self.mean * OUTLIER + params().jitter * 2.0;
        let fall = (before - delay).max(TimeDelta::ZERO).min(most);
        self.samples = (self.samples + 1).min(MOST_SAMPLES);
        let weight = f64::from(self.samples.max(FIRST_SAMPLES)).recip();
        self.mean += (fall - self.mean) * weight;
        self.frequency += (f64::from(fall > params().jitter) - self.frequency) * weight;
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct WanderEstimator {
    forth: Falls,
    back: Falls,
    /// When the newest packet would have left a bottleneck that carried only ours.
    left_alone: Time,
    /// The share of the link that other flows are known not to take.
    untaken: f64,
    reach: TimeDelta,
    heads: Falls,
    own_left: Time,
    train_error: TimeDelta,
    pub train_reach: TimeDelta,
    quiet: f64,
    n: f64,
    m: [f64; 4],
    pub id: u32,
}

impl WanderEstimator {
    /// The delay that the wander seldom exceeds. It is zero on a steady path.
    pub fn reach(&self) -> TimeDelta {
        self.reach
    }

    /// Takes in the first packet of a burst, before [`Self::on_arrival`]. It was `sent` so long a `spacing` after the
    /// last burst, and followed that through the bottleneck after a `gap`.
    ///
    /// Whatever other flows have sent between two bursts passes in that gap. So bursts that leave no room
    /// show how little those take, where others would show only that the link was idle.
    pub fn on_burst(&mut self, sent: Time, spacing: TimeDelta, gap: TimeDelta, wait: TimeDelta, own: TimeDelta) {
        let idle = (sent - self.left_alone) / spacing;
        let is_dense = idle < 0.0 || idle < (1.0 - self.untaken).min(MOST_IDLE);
        let memory =
            if is_dense && spacing >= LEAST_SPACING { DENSE_MEMORY } else { SPARSE_MEMORY };
        let untaken = 1.0 - (gap.min(spacing * 2.0).max(-spacing) / spacing);
        let p = params();
        if p.x5 > 0.0 && wait.as_ms() > p.x5 && spacing.as_ms() > p.x15 && spacing.as_ms() < p.x16 {
            let (x, y) = (own / spacing, gap / spacing);
            let (x, y) = (x.min(p.x17), y.min(p.x17));
            self.n = (self.n + 1.0).min(p.x6);
            let w = self.n.recip();
            let (dx, dy) = (x - self.m[0], y - self.m[1]);
            self.m[0] += dx * w;
            self.m[1] += dy * w;
            self.m[2] += (dx * (x - self.m[0]) - self.m[2]) * w;
            self.m[3] += (dx * (y - self.m[1]) - self.m[3]) * w;
        }
        self.untaken += (untaken - self.untaken) * (spacing.min(LAG) / memory);
    }

    /// Takes in a packet that the link needed `service` for, and that `arrived` then, less the base delay.
    pub fn dump(&mut self) -> String {
        static N: std::sync::atomic::AtomicU32 = std::sync::atomic::AtomicU32::new(1);
        if self.id == 0 { self.id = N.fetch_add(1, std::sync::atomic::Ordering::Relaxed); }
        format!("{} {} {} {} {} {:.3} {:.3}", self.id, self.reach.0, self.forth.mean.0, self.heads.mean.0, self.train_error.0, self.untaken, self.quiet)
    }
    pub fn on_arrival(&mut self, sent: Time, service: TimeDelta, arrived: Time, in_train: Option<TimeDelta>) {
        self.own_left = match in_train {
            Some(gap) => {
                let error = (gap - service).max(service - gap).min(service);
                self.train_error += (error - self.train_error) * 0.02;
                self.own_left + gap
            }
            None => self.own_left.max(sent) + service,
        }.min(arrived);
        self.heads.on_delay(sent, arrived - self.own_left);
        self.left_alone = (self.left_alone.max(sent) + service).min(arrived);
        self.forth.on_delay(sent, arrived - self.left_alone);
    }

    /// Takes in the one-way `delay` of a feedback, on a path with so much `jitter` beyond the usual.
    /// The way forth is an unsure witness by itself, and is heard only on a link that `has_room`.
    pub fn on_feedback(&mut self, sent: Time, delay: TimeDelta, jitter: TimeDelta, has_room: bool) {
        let params = params();
        self.back.on_delay(sent, delay);
        let both_ways = self.back.mean.min(self.forth.mean * FORTH_GAIN);
        let mut beyond = (self.untaken - params.sole_from) / (1.0 - params.sole_from);
        if params.x5 > 0.0 {
            let slope = self.m[3] / (self.m[2] + 1e-4);
            let taken = self.m[1] + slope.max(-1.0).min(0.0) * (1.0 - self.m[0]).max(0.0);
            let b = if self.n < params.x7 { -1.0 } else if params.x9 == 0.0 { (-slope - params.x8) * 5.0 } else { 1.0 - taken / params.x8 };
            self.quiet = slope;
            beyond = if params.x9 == 1.0 { b } else { beyond.max(b) };
        }
        if params.x4 > 0.0 { beyond = 1.0; }
        let witness = if params.x0 > 0.0 { self.heads } else { self.forth };
        let is_witness = has_room && beyond > 0.0 && witness.frequency > LEAST_FREQUENCY;
        let soleness = if is_witness { (beyond * 2.0).min(1.0) } else { 0.0 };
        let doubt = (self.train_error - params.jitter * 0.33).max(TimeDelta::ZERO) * params.x1;
        let sole = (witness.mean - doubt) * ((SOLE_GAIN + params.x3) * soleness);
        let reach = |fall: TimeDelta| {
            let reach = fall * params.wander_gain - params.jitter - jitter * JITTER_OVERLAP;
            // Less is only the noise of measuring a steady path.
            if reach > params.jitter { reach.min(params.max_wander) } else { TimeDelta::ZERO }
        };
        self.reach = reach(both_ways.max(sole));
        self.train_reach = reach(both_ways.max(sole * (1.0 - params.x2)));
    }
}
