//! A link's true rate over time, and what it does to packets.
//!
//! The rate is known for the whole run, so a packet's fate is settled as it enters: a [`Lane`]
//! works out when it arrives and stores nothing. A [`Shaper`] also holds packets until then.

use std::collections::VecDeque;
use std::sync::Arc;

use fastrand::Rng;
use panorelay_proto::quantity::{Rate, Time, TimeDelta};

use crate::scenario::{self, Range};
use crate::trace::Trace;

/// The IPv4 and UDP headers, which a lane adds to every payload.
pub const HEADER_BYTES: usize = 28;
/// A larger packet, headers included, is dropped.
pub const MTU_BYTES: usize = 1500;
/// A packet that would wait this long for the link to come back is as good as lost.
const HORIZON: TimeDelta = TimeDelta::ms(120_000);

/// One viewer's link or one camera's uplink, as drawn.
#[derive(Clone, Debug)]
pub struct Link {
    /// The rate in the direction of the media.
    pub rate: Curve,
    /// The round trip when nothing is queued, without jitter.
    pub rtt: TimeDelta,
    /// Each way, a packet takes up to so much longer.
    pub jitter: TimeDelta,
    /// The share of packets lost each way.
    pub loss: f64,
    /// The mean run of lost packets.
    pub loss_burst: f64,
    /// A packet that finds this much queue, at the present rate, is dropped.
    pub buffer: TimeDelta,
    /// Decides jitter and loss.
    pub seed: u64,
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
        Self { rate, rtt, jitter, loss, loss_burst, buffer, seed }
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

    /// The way that media flows: down to a viewer, or up from a camera. It has the rate.
    pub fn forward(&self) -> Lane {
        let queue = Queue { rate: self.rate.clone(), buffer: self.buffer, ..Queue::idle() };
        self.lane(Some(queue), self.seed)
    }

    /// The way that reports flow: the same delay, jitter and loss, at any rate.
    pub fn backward(&self) -> Lane {
        self.lane(None, !self.seed)
    }

    fn lane(&self, queue: Option<Queue>, seed: u64) -> Lane {
        // Two states, losing all and losing none, with the asked mean run and overall share.
        let recovers = (1.0 / self.loss_burst).min((1.0 - self.loss) / self.loss);
        let begins = if self.loss < 1.0 { recovers * self.loss / (1.0 - self.loss) } else { 1.0 };
        Lane {
            queue,
            delay: TimeDelta(self.rtt.0 / 2),
            jitter: self.jitter,
            loss_after: [begins, 1.0 - recovers],
            losing: false,
            last_arrival: Time(0),
            rng: Rng::with_seed(seed),
        }
    }
}

/// A rate over time. Cheap to clone.
#[derive(Clone, Debug)]
pub enum Curve {
    /// Each rate holds from its moment until the next. The first also holds before.
    Steps(Arc<[(Time, Rate)]>),
    /// A recorded link, looped.
    Trace {
        /// In kilobits a second.
        trace: Arc<Trace<1>>,
        /// How far into it the run starts.
        shift: TimeDelta,
        /// The least and the most.
        clamp: [Rate; 2],
    },
}

impl Curve {
    /// A rate that never changes.
    pub fn steady(rate: Rate) -> Self {
        Self::Steps([(Time(0), rate)].into())
    }

    /// The rate at a moment, and until when it holds.
    pub fn at(&self, time: Time) -> (Rate, Time) {
        match self {
            Self::Steps(steps) => {
                let next = steps.partition_point(|&(from, _)| from <= time).max(1);
                (steps[next - 1].1, steps.get(next).map_or(Time::NEVER, |step| step.0))
            }
            Self::Trace { trace, shift, clamp: [least, most] } => {
                let period = trace.end().0 + trace.times[1].0;
                let within = Time((time + *shift).0.rem_euclid(period));
                let row = trace.row_at(within);
                let next = trace.times.get(row + 1).copied().unwrap_or(Time(period));
                let rate = Rate((f64::from(trace.rows[row][0]) * 1e3) as i64);
                (rate.clamp(*least, *most), time + (next - within))
            }
        }
    }

    /// The rate at `from`, and each change before `until`.
    pub fn steps(&self, [mut from, until]: [Time; 2]) -> Vec<(Time, Rate)> {
        let mut steps = Vec::new();
        while steps.is_empty() || from < until {
            let (rate, next) = self.at(from);
            steps.push((from, rate));
            from = next;
        }
        steps.dedup_by_key(|step| step.1);
        steps
    }
}

/// The bottleneck. Times are microseconds with their fractions, which add up on fast links.
#[derive(Clone, Debug)]
struct Queue {
    rate: Curve,
    buffer: TimeDelta,
    /// The present rate, and until when it holds.
    present: (Rate, Time),
    /// When the last packet taken in will have left.
    empty_us: f64,
}

impl Queue {
    fn idle() -> Self {
        let (rate, present) = (Curve::steady(Rate::ZERO), (Rate::ZERO, Time(i64::MIN)));
        Self { rate, buffer: TimeDelta::ZERO, present, empty_us: 0.0 }
    }

    /// When the packet leaves, unless it is dropped.
    fn admit(&mut self, now: Time, bytes: usize) -> Option<Time> {
        if now >= self.present.1 {
            self.present = self.rate.at(now);
        }
        let ahead_bits = self.bits_queued(now);
        if ahead_bits > 0.0 && ahead_bits >= self.present.0.as_mbps() * self.buffer.0 as f64 {
            return None;
        }
        let (mut at_us, mut bits) = (self.empty_us.max(now.0 as f64), bytes as f64 * 8.0);
        while at_us < (now + HORIZON).0 as f64 {
            let (bits_per_us, until_us) = self.step(at_us);
            if bits <= bits_per_us * (until_us - at_us) {
                self.empty_us = at_us + bits / bits_per_us;
                return Some(Time(self.empty_us as i64));
            }
            bits -= bits_per_us * (until_us - at_us);
            at_us = until_us;
        }
        None
    }

    fn bits_queued(&self, now: Time) -> f64 {
        let (mut at_us, mut bits) = (now.0 as f64, 0.0);
        while at_us < self.empty_us {
            let (bits_per_us, until_us) = self.step(at_us);
            bits += bits_per_us * (until_us.min(self.empty_us) - at_us);
            at_us = until_us;
        }
        bits
    }

    fn step(&self, at_us: f64) -> (f64, f64) {
        let at = Time(at_us as i64);
        let (rate, until) = if at < self.present.1 { self.present } else { self.rate.at(at) };
        (rate.as_mbps(), until.0 as f64)
    }
}

/// One direction of a link.
#[derive(Clone, Debug)]
pub struct Lane {
    queue: Option<Queue>,
    delay: TimeDelta,
    jitter: TimeDelta,
    /// The chance of losing a packet after one that came through, and after one that was lost.
    loss_after: [f64; 2],
    losing: bool,
    last_arrival: Time,
    rng: Rng,
}

/// Why a packet never arrives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Dropped {
    /// It found the buffer full, or was larger than [`MTU_BYTES`].
    Overflow,
    /// It took its turn on the link and was lost on the way.
    Loss,
}

impl Lane {
    /// When a UDP payload sent `now` arrives. `now` never goes back, and nor does the answer.
    pub fn send(&mut self, now: Time, payload_bytes: usize) -> Result<Time, Dropped> {
        let bytes = payload_bytes + HEADER_BYTES;
        let leaves = match &mut self.queue {
            _ if bytes > MTU_BYTES => None,
            Some(queue) => queue.admit(now, bytes),
            None => Some(now),
        };
        let leaves = leaves.ok_or(Dropped::Overflow)?;
        self.losing = self.rng.f64() < self.loss_after[usize::from(self.losing)];
        if self.losing {
            return Err(Dropped::Loss);
        }
        let arrives = leaves + self.delay + self.jitter * self.rng.f64();
        self.last_arrival = self.last_arrival.max(arrives);
        Ok(self.last_arrival)
    }

    /// How long a packet sent `now` would wait in the queue.
    pub fn wait(&self, now: Time) -> TimeDelta {
        let empty = self.queue.as_ref().map_or(now, |queue| Time(queue.empty_us as i64));
        (empty - now).max(TimeDelta::ZERO)
    }
}

/// A lane with the packets that are on it, which its buffer and delay bound.
#[derive(Debug)]
pub struct Shaper<P> {
    /// What decides each packet's fate.
    pub lane: Lane,
    flying: VecDeque<(Time, P)>,
}

impl<P> Shaper<P> {
    /// An empty one.
    pub fn new(lane: Lane) -> Self {
        Self { lane, flying: VecDeque::new() }
    }

    /// Takes in a UDP payload of so many bytes, and says when it will arrive.
    pub fn push(&mut self, now: Time, payload_bytes: usize, packet: P) -> Result<Time, Dropped> {
        let arrives = self.lane.send(now, payload_bytes)?;
        self.flying.push_back((arrives, packet));
        Ok(arrives)
    }

    /// The packets that will have arrived by a moment.
    pub fn due_by(&self, at: Time) -> impl Iterator<Item = &P> {
        self.flying.iter().take_while(move |(arrives, _)| *arrives <= at).map(|(_, packet)| packet)
    }

    /// The next packet that has arrived by `now`, with the moment it did.
    pub fn pop(&mut self, now: Time) -> Option<(Time, P)> {
        self.flying.pop_front_if(|(arrives, _)| *arrives <= now)
    }

    /// When the next packet arrives.
    pub fn deadline(&self) -> Time {
        self.flying.front().map_or(Time::NEVER, |(arrives, _)| *arrives)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With its headers, 10,000 bits: a millisecond at 10 Mbit/s.
    const PAYLOAD: usize = 1250 - HEADER_BYTES;

    fn link(steps: &[(i64, f64)]) -> Link {
        let steps = steps.iter().map(|&(ms, mbps)| (Time(ms * 1000), Rate::mbps(mbps))).collect();
        let (rtt, jitter, buffer) = (TimeDelta::ms(20), TimeDelta::ZERO, TimeDelta::ms(100));
        Link { rate: Curve::Steps(steps), rtt, jitter, loss: 0.0, loss_burst: 1.0, buffer, seed: 1 }
    }

    #[test]
    fn a_burst_fills_the_buffer_and_drains_at_the_present_rate() {
        let mut lane = link(&[(0, 10.0), (50, 1.0)]).forward();
        let arrivals: Vec<_> = (0..200).flat_map(|_| lane.send(Time(0), PAYLOAD)).collect();
        assert_eq!(arrivals.len(), 100);
        assert_eq!(
            [arrivals[0], arrivals[49], arrivals[99]],
            [11, 60, 560].map(|ms| Time(ms * 1000))
        );
        assert_eq!(lane.send(Time(440_000), PAYLOAD), Err(Dropped::Overflow));
        assert_eq!(lane.send(Time(460_000), PAYLOAD), Ok(Time(570_000)));
    }

    #[test]
    fn an_outage_holds_what_is_queued() {
        let mut lane = link(&[(0, 0.0), (500, 10.0), (600, 0.0)]).forward();
        assert_eq!(lane.send(Time(0), PAYLOAD), Ok(Time(511_000)));
        assert_eq!(lane.send(Time(700_000), PAYLOAD), Err(Dropped::Overflow));
    }

    #[test]
    fn loss_has_its_share_and_its_runs_and_jitter_keeps_order() {
        let lossy =
            Link { loss: 0.03, loss_burst: 4.0, jitter: TimeDelta::ms(5), ..link(&[(0, 1.0)]) };
        let mut lane = lossy.backward();
        let fates: Vec<_> = (0..400_000).map(|ms| lane.send(Time(ms * 1000), 100)).collect();
        let lost = fates.iter().filter(|fate| fate.is_err()).count() as f64;
        let runs = fates.windows(2).filter(|pair| pair[0].is_ok() && pair[1].is_err()).count();
        assert!((lost / 4e5 - 0.03).abs() < 0.002 && (lost / runs as f64 - 4.0).abs() < 0.2);
        assert!(fates.iter().flatten().is_sorted());
    }

    #[test]
    fn a_trace_is_clamped_and_looped() {
        let trace = Arc::new(Trace::parse("t_ms,kbps\n0,1000\n100,9000").unwrap());
        let clamp = [Rate::mbps(2.0), Rate::mbps(25.0)];
        let steps =
            Curve::Trace { trace, shift: TimeDelta::ms(50), clamp }.steps([Time(0), Time(200_000)]);
        let expected = [(0, 2.0), (50_000, 9.0), (150_000, 2.0)];
        assert_eq!(steps, expected.map(|(us, mbps)| (Time(us), Rate::mbps(mbps))));
    }
}
