//! Runs flows through one bottleneck in virtual time, a millisecond at a time.

use std::collections::VecDeque;
use std::ops::Range;

use panorelay_lab::link::{Bottleneck, Link, LinkDirection};
use panorelay_proto::units::{Rate, Time};

/// A sender and its receiver.
pub trait Flow {
    /// Moves on to `now`, and returns the bytes that have arrived since the last step.
    fn step(&mut self, now: Time, path: &mut Path<'_>) -> usize;
    /// The rate that it would tell an application to use.
    fn rate(&self) -> Rate;
}

/// One flow's way through the shared bottleneck and back, during one step.
pub struct Path<'a> {
    bottleneck: &'a mut Bottleneck,
    directions: &'a mut [LinkDirection; 2],
    sample: Sample,
}

impl Path<'_> {
    /// When a packet toward the receiver arrives, if it does.
    pub fn forward(&mut self, now: Time, bytes: usize) -> Option<Time> {
        let leaves = self.bottleneck.admit(now, bytes).ok();
        self.sample.sent += 1;
        self.sample.dropped += usize::from(leaves.is_none());
        self.directions[0].carry(leaves?).ok()
    }

    /// When a packet toward the sender arrives, if it does.
    pub fn backward(&mut self, now: Time, bytes: usize) -> Option<Time> {
        self.directions[1].send(now, bytes).ok()
    }
}

/// Packets on their way, in order of arrival.
pub struct InFlight<P>(VecDeque<(Time, P)>);

impl<P> Default for InFlight<P> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<P> InFlight<P> {
    pub fn push(&mut self, arrives: Option<Time>, packet: P) {
        if let Some(at) = arrives {
            self.0.insert(self.0.partition_point(|other| other.0 <= at), (at, packet));
        }
    }

    pub fn pop(&mut self, now: Time) -> Option<(Time, P)> {
        self.0.pop_front_if(|(at, _)| *at <= now)
    }
}

/// One flow's millisecond.
#[derive(Default)]
struct Sample {
    target_mbps: f64,
    received_bytes: usize,
    queue_ms: f64,
    sent: usize,
    dropped: usize,
}

/// What happened to one flow. Ranges are milliseconds.
pub struct Trace(Vec<Sample>);

impl Trace {
    /// The mean rate received.
    pub fn mbps(&self, ms: Range<usize>) -> f64 {
        let bytes: usize = self.0[ms.clone()].iter().map(|sample| sample.received_bytes).sum();
        bytes as f64 * 8e-3 / ms.len() as f64
    }

    /// The time from `from_ms` until the flow's target rate is within this range.
    pub fn ms_until(&self, from_ms: usize, mbps: Range<f64>) -> f64 {
        self.0[from_ms..].iter().take_while(|it| !mbps.contains(&it.target_mbps)).count() as f64
    }

    /// A percentile of the flow's target rate.
    pub fn target_mbps(&self, ms: Range<usize>, percent: usize) -> f64 {
        percentile(self.0[ms].iter().map(|sample| sample.target_mbps).collect(), percent)
    }

    pub fn queue_p95_ms(&self, ms: Range<usize>) -> f64 {
        percentile(self.0[ms].iter().map(|sample| sample.queue_ms).collect(), 95)
    }

    /// The percentage of the flow's packets that the bottleneck dropped.
    pub fn dropped_percent(&self, ms: Range<usize>) -> f64 {
        let sent: usize = self.0[ms.clone()].iter().map(|sample| sample.sent).sum();
        let dropped: usize = self.0[ms].iter().map(|sample| sample.dropped).sum();
        100.0 * dropped as f64 / sent as f64
    }
}

fn percentile(mut values: Vec<f64>, percent: usize) -> f64 {
    let index = values.len() * percent / 100;
    *values.select_nth_unstable_by(index, f64::total_cmp).1
}

/// Runs flows side by side, each during its own range of milliseconds.
pub fn run(link: &Link, mut flows: Vec<(&mut dyn Flow, Range<usize>)>) -> Vec<Trace> {
    let mut bottleneck = Bottleneck::new(link);
    let own_link = |index| Link { seed: link.seed + index as u64, ..link.clone() };
    let mut directions: Vec<_> =
        (0..flows.len()).map(own_link).map(|link| [link.forward(), link.backward()]).collect();
    let mut traces: Vec<_> = flows.iter().map(|_| Trace(Vec::new())).collect();
    for ms in 0..flows.iter().map(|flow| flow.1.end).max().unwrap() {
        let now = Time(ms as i64 * 1000);
        // The flow that goes first finds the room that the last millisecond made, so they take turns.
        for index in (0..flows.len()).map(|index| (index + ms) % traces.len()).collect::<Vec<_>>() {
            let (flow, during) = &mut flows[index];
            let mut path = Path {
                bottleneck: &mut bottleneck,
                directions: &mut directions[index],
                sample: Sample::default(),
            };
            let received_bytes = if during.contains(&ms) { flow.step(now, &mut path) } else { 0 };
            traces[index].0.push(Sample {
                target_mbps: flow.rate().as_mbps(),
                received_bytes,
                queue_ms: path.bottleneck.wait(now).as_ms(),
                ..path.sample
            });
        }
    }
    traces
}
