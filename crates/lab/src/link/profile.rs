//! The properties of one link, as drawn from a scenario.

use std::sync::Arc;

use fastrand::Rng;
use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::curve::Curve;
use super::wander::Wander;
use crate::scenario::{self, Range};
use crate::trace::Trace;

/// The IPv4 and UDP headers, which a link adds to every payload.
pub const HEADER_BYTES: usize = 28;

/// A larger packet, headers included, is dropped.
pub const MTU_BYTES: usize = 1500;

/// One viewer's link or one camera's uplink, as drawn.
#[derive(Clone, Debug)]
pub struct Link {
    /// The rate in the direction of the media.
    pub rate: Curve,
    /// The RTT at the start, when nothing is queued and without jitter.
    pub rtt: TimeDelta,
    /// Each later change of route, with the RTT from then on.
    pub reroutes: Vec<(Time, TimeDelta)>,
    /// Each way, a packet takes up to so much longer.
    pub jitter: TimeDelta,
    /// The share of packets lost each way.
    pub loss: f64,
    /// The mean run of lost packets.
    pub loss_burst: f64,
    /// A packet that finds this much queue, at the present rate, is dropped.
    pub buffer: TimeDelta,
    /// Whether it is a token bucket of `buffer` that drops, in place of a queue.
    pub policed: bool,
    /// What it carries in this time passes at the line rate after a lull, and only the rest is queued.
    pub bucket: TimeDelta,
    /// Whether packets cross the path before they reach the bottleneck.
    pub last_hop: bool,
    /// The share of packets that are held longer each way, so that others pass them.
    pub reorder: f64,
    /// Each way, packets are handed over only at multiples of this time, unless it is zero.
    pub batch: TimeDelta,
    /// Each way, the mean of a delay that wanders.
    pub wander: TimeDelta,
    /// Whether the delay of the way back wanders too.
    pub wanders_back: bool,
    /// When each gap begins and ends, in order. Nothing arrives in one, either way.
    pub gaps: Vec<[Time; 2]>,
    /// The share of the packets that a gap loses. It holds the others until its end.
    pub gap_loss: f64,
    /// The longest queue that an upload builds on the way back.
    pub back_queue: TimeDelta,
    /// Decides jitter, wander, loss and reordering.
    pub seed: u64,
}

/// A clean link of 25 Mbit/s, with an RTT of 20 ms and a buffer of 200.
impl Default for Link {
    fn default() -> Self {
        Self {
            rate: Curve::steady(Rate::mbps(25.0)),
            rtt: TimeDelta::ms(20),
            reroutes: Vec::new(),
            jitter: TimeDelta::ZERO,
            loss: 0.0,
            loss_burst: 1.0,
            buffer: TimeDelta::ms(200),
            policed: false,
            bucket: TimeDelta::ZERO,
            last_hop: false,
            wanders_back: true,
            reorder: 0.0,
            batch: TimeDelta::ZERO,
            wander: TimeDelta::ZERO,
            gaps: Vec::new(),
            gap_loss: 0.0,
            back_queue: TimeDelta::ZERO,
            seed: 1,
        }
    }
}

impl Link {
    /// Draws a link for `stay`. It follows one of `traces` if there are any.
    pub fn draw(
        spec: &scenario::Link,
        default_mbps: f64,
        traces: &[Arc<Trace<1>>],
        [join, leave]: [Time; 2],
        rng: &mut Rng,
    ) -> Self {
        let mut span = |ms: Range| TimeDelta::secs(ms.draw(rng) / 1e3);
        let (rtt, jitter, buffer) = (span(spec.rtt_ms), span(spec.jitter_ms), span(spec.buffer_ms));
        let (loss, loss_burst) = (spec.loss.draw(rng), spec.loss_burst.draw(rng));
        let seed = rng.u64(..);
        let rate = if let Some(trace) = rng.choice(traces) {
            let clamp = |mbps: Range| [Rate::mbps(mbps.low), Rate::mbps(mbps.high)];
            let clamp = spec.mbps.map_or([Rate::ZERO, Rate::UNLIMITED], clamp);
            Curve::Trace {
                trace: trace.clone(),
                shift: TimeDelta(rng.i64(0..trace.end().0)),
                clamp,
            }
        } else {
            let mbps = spec.mbps.unwrap_or(Range::exactly(default_mbps));
            let (mut steps, mut at) = (Vec::new(), join);
            while steps.is_empty() || at < leave {
                steps.push((at, Rate::mbps(mbps.draw(rng))));
                at = spec.swing_s.map_or(leave, |swing_s| at + TimeDelta::secs(swing_s.draw(rng)));
            }
            Curve::Steps(steps.into())
        };
        let (reorder, batch) =
            (spec.reorder.draw(rng), TimeDelta::secs(spec.batch_ms.draw(rng) / 1e3));
        let mut reroutes = Vec::new();
        if let Some(swing_s) = spec.rtt_swing_s {
            let mut at = join + TimeDelta::secs(swing_s.draw(rng));
            while at < leave {
                reroutes.push((at, TimeDelta::secs(spec.rtt_ms.draw(rng) / 1e3)));
                at += TimeDelta::secs(swing_s.draw(rng));
            }
        }
        let wander = TimeDelta::secs(spec.wander_ms.draw(rng) / 1e3);
        let back_queue = TimeDelta::secs(spec.back_queue_ms.draw(rng) / 1e3);
        let (gap_loss, gaps) = (spec.gap_loss.draw(rng), draw_gaps(spec, [join, leave], rng));
        let policed = spec.policed;
        Self {
            rate,
            rtt,
            reroutes,
            jitter,
            loss,
            loss_burst,
            buffer,
            policed,
            bucket: TimeDelta::ms(spec.bucket_ms.into()),
            last_hop: spec.last_hop,
            wanders_back: spec.wanders_back,
            reorder,
            batch,
            wander,
            gaps,
            gap_loss,
            back_queue,
            seed,
        }
    }

    /// The draws of the delay that wanders in the direction of the media, during `stay`.
    pub fn wander_draws(&self, stay: [Time; 2]) -> Vec<(Time, TimeDelta)> {
        Wander { mean: self.wander, seed: self.seed }.draws(stay)
    }

    /// The shortest RTT that it ever has.
    pub fn min_rtt(&self) -> TimeDelta {
        self.reroutes.iter().map(|&(_, rtt)| rtt).fold(self.rtt, TimeDelta::min)
    }

    /// The same link for `stay`, but with no rate at all during an outage.
    pub fn with_outage(self, stay: [Time; 2], outage: std::ops::Range<Time>) -> Self {
        if outage.is_empty() {
            return self;
        }
        let before = self.rate.steps(stay).into_iter().filter(|&(from, _)| from < outage.start);
        let after = self.rate.steps([outage.end, stay[1]]);
        let steps = before.chain([(outage.start, Rate::ZERO)]).chain(after);
        Self { rate: Curve::Steps(steps.collect()), ..self }
    }
}

/// Gaps are counted from the join, as changes of route are, so that a handover can have both at once.
fn draw_gaps(spec: &scenario::Link, [join, leave]: [Time; 2], rng: &mut Rng) -> Vec<[Time; 2]> {
    let Some(every_s) = spec.gap_every_s else { return Vec::new() };
    let mut gaps = Vec::new();
    let mut begins = join + TimeDelta::secs(every_s.draw(rng));
    while begins < leave {
        let ends = begins + TimeDelta::secs(spec.gap_ms.draw(rng) / 1e3);
        gaps.push([begins, ends]);
        begins = ends.max(begins + TimeDelta::secs(every_s.draw(rng)));
    }
    gaps
}

/// The RTT at a moment, given the first and each change of route.
pub fn rtt_at(first: TimeDelta, reroutes: &[(Time, TimeDelta)], at: Time) -> TimeDelta {
    let past = &reroutes[..reroutes.partition_point(|&(from, _)| from <= at)];
    past.last().map_or(first, |&(_, rtt)| rtt)
}
