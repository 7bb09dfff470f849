//! What a hop's rate control must do, each beside CUBIC on the same link, in virtual time.
//!
//! `cargo test -p panorelay-lab --test rate_control -- --nocapture` prints the figures.

mod flows;

use std::ops::Range;

use flows::{Cubic, Flow, Hop};
use panorelay_lab::link::{Curve, Link};
use panorelay_proto::quantity::{Rate, Time, TimeDelta};

const ROUND_TRIP: TimeDelta = TimeDelta::ms(40);

/// A link whose rate steps to each of these megabits at each of these seconds.
fn link(steps: &[(i64, f64)]) -> Link {
    let steps = steps.iter().map(|&(s, mbps)| (Time(s * 1_000_000), Rate::mbps(mbps)));
    Link {
        rate: Curve::Steps(steps.collect()),
        rtt: ROUND_TRIP,
        jitter: TimeDelta::ms(3),
        seed: 1,
        ..Link::default()
    }
}

/// One flow's millisecond.
struct Sample {
    believed_mbps: f64,
    received_bytes: usize,
    queue_ms: f64,
}

struct Trace(Vec<Sample>);

impl Trace {
    fn mbps(&self, ms: Range<usize>) -> f64 {
        let bytes: usize = self.0[ms.clone()].iter().map(|sample| sample.received_bytes).sum();
        bytes as f64 * 8e-3 / ms.len() as f64
    }

    /// Milliseconds from `from_ms` until the flow believes in a rate within this range.
    fn ms_until(&self, from_ms: usize, mbps: Range<f64>) -> usize {
        self.0[from_ms..].iter().take_while(|it| !mbps.contains(&it.believed_mbps)).count()
    }

    fn queue_p95_ms(&self) -> f64 {
        let mut queues: Vec<f64> = self.0.iter().map(|sample| sample.queue_ms).collect();
        *queues.select_nth_unstable_by(self.0.len() * 95 / 100, f64::total_cmp).1
    }
}

/// Runs flows side by side, each during its own range of milliseconds.
fn share<const N: usize>(link: &Link, mut flows: [(&mut dyn Flow, Range<i64>); N]) -> [Trace; N] {
    let (mut forward, mut backward) = (link.forward(), link.backward());
    let mut traces = [(); N].map(|()| Trace(Vec::new()));
    for ms in 0..flows.iter().map(|flow| flow.1.end).max().unwrap() {
        let now = Time(ms * 1000);
        for ((flow, during), trace) in flows.iter_mut().zip(&mut traces) {
            let step = during.contains(&ms).then(|| flow.step(now, &mut forward, &mut backward));
            trace.0.push(Sample {
                believed_mbps: flow.rate().as_mbps(),
                received_bytes: step.unwrap_or(0),
                queue_ms: forward.wait(now).as_ms(),
            });
        }
    }
    traces
}

/// The hop's figure, after printing it beside CUBIC's.
fn compare(what: &str, link: &Link, figure: impl Fn(&Trace) -> f64) -> f64 {
    let flows: [&mut dyn Flow; 2] = [&mut Hop::new(4.0), &mut Cubic::new()];
    let [hop, cubic] = flows.map(|flow| figure(&share(link, [(flow, 0..30_000)])[0]));
    println!("{what}: hop {hop:.1}, CUBIC {cubic:.1}");
    hop
}

#[test]
fn a_fall_is_seen_within_about_a_round_trip_of_the_news() {
    for to in [3.0, 8.0, 15.0] {
        let (what, link) = (format!("ms to see 25 fall to {to}"), link(&[(0, 25.0), (10, to)]));
        let ms = compare(&what, &link, |trace| trace.ms_until(10_000, 0.0..to * 1.3) as f64);
        assert!(ms < 2.0 * ROUND_TRIP.as_ms() + 20.0);
    }
}

#[test]
fn a_rise_is_found_well_within_a_second() {
    let link = link(&[(0, 3.0), (10, 25.0)]);
    let ms = compare("ms to see 3 rise to 25", &link, |it| it.ms_until(10_000, 22.0..30.0) as f64);
    assert!(ms < 300.0);
}

#[test]
fn random_loss_is_not_taken_for_congestion() {
    let link = Link { loss: 0.03, loss_burst: 3.0, ..link(&[(0, 20.0)]) };
    assert!(compare("Mbit/s of 20 at 3% loss", &link, |it| it.mbps(5000..30_000)) > 17.5);
}

#[test]
fn a_clock_that_gains_is_not_taken_for_a_queue() {
    for drift in [0.001, 0.004] {
        let mut hop = Hop::new(4.0);
        hop.drift = drift;
        let [trace] = share(&link(&[(0, 20.0)]), [(&mut hop, 0..30_000)]);
        assert!(trace.mbps(20_000..30_000) > 18.0 && trace.queue_p95_ms() < 30.0, "{drift}");
    }
}

#[test]
fn a_deep_buffer_is_kept_short() {
    let link = Link { buffer: TimeDelta::ms(2000), ..link(&[(0, 10.0)]) };
    assert!(compare("p95 queue in ms, of 2,000", &link, Trace::queue_p95_ms) < 30.0);
    assert!(compare("Mbit/s of 10 meanwhile", &link, |it| it.mbps(5000..30_000)) > 9.3);
}

#[test]
fn a_shallow_buffer_is_not_overrun() {
    let link = Link { buffer: TimeDelta::ms(8), ..link(&[(0, 20.0)]) };
    assert!(compare("Mbit/s of 20, 8 ms buffer", &link, |it| it.mbps(5000..30_000)) > 15.0);
}

#[test]
fn a_download_neither_starves_a_hop_nor_is_starved() {
    for (mbps, buffer_ms) in [(5.0, 200), (20.0, 200), (20.0, 50), (20.0, 1000)] {
        let link = Link { buffer: TimeDelta::ms(buffer_ms), ..link(&[(0, mbps)]) };
        let [hop, download] =
            share(&link, [(&mut Hop::new(4.0), 0..70_000), (&mut Cubic::new(), 5000..60_000)]);
        let [ours, theirs] = [&hop, &download].map(|trace| trace.mbps(10_000..60_000) / mbps);
        let after = hop.mbps(63_000..70_000) / mbps;
        println!(
            "{mbps} Mbit/s, {buffer_ms} ms: hop {ours:.2}, CUBIC {theirs:.2}, hop after {after:.2}"
        );
        assert!(ours > 0.25 && theirs > 0.25 && after > 0.9);
    }
}

#[test]
fn a_hop_that_starts_too_fast_into_a_full_buffer_slows_down() {
    for mbps in [0.3, 3.0] {
        let link = link(&[(0, mbps)]);
        let (mut old, mut new) = (Cubic::new(), Hop::new(8.0 * mbps));
        let [_, hop] = share(&link, [(&mut old, 0..5000), (&mut new, 5000..9000)]);
        let ms = hop.ms_until(5000, 0.0..mbps * 1.3);
        println!("ms to come down from 8 times {mbps} Mbit/s: {ms}");
        assert!(ms < 500);
    }
}
