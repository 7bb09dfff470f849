//! Each key of a link does what it says.

use std::sync::Arc;

use fastrand::Rng;
use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::*;
use crate::scenario::{self, Range};
use crate::trace::Trace;

/// With its headers, 10,000 bits: a millisecond at 10 Mbit/s.
const PAYLOAD: usize = 1250 - HEADER_BYTES;

fn link(steps: &[(i64, f64)]) -> Link {
    let steps = steps.iter().map(|&(ms, mbps)| (Time(ms * 1000), Rate::mbps(mbps))).collect();
    Link { rate: Curve::Steps(steps), buffer: TimeDelta::ms(100), ..Link::default() }
}

#[test]
fn a_burst_fills_the_buffer_and_drains_at_the_present_rate() {
    let mut way = link(&[(0, 10.0), (50, 1.0)]).forward();
    let arrivals: Vec<_> = (0..200).flat_map(|_| way.send(Time(0), PAYLOAD)).collect();
    assert_eq!(arrivals.len(), 100);
    assert_eq!([arrivals[0], arrivals[49], arrivals[99]], [11, 60, 560].map(|ms| Time(ms * 1000)));
    assert_eq!(way.send(Time(440_000), PAYLOAD), Err(Dropped::Overflow));
    assert_eq!(way.send(Time(460_000), PAYLOAD), Ok(Time(570_000)));
}

#[test]
fn an_outage_holds_what_is_queued() {
    let mut way = link(&[(0, 0.0), (500, 10.0), (600, 0.0)]).forward();
    assert_eq!(way.send(Time(0), PAYLOAD), Ok(Time(511_000)));
    assert_eq!(way.send(Time(700_000), PAYLOAD), Err(Dropped::Overflow));
}

#[test]
fn loss_has_its_share_and_its_runs_and_jitter_keeps_order() {
    let lossy = Link { loss: 0.03, loss_burst: 4.0, jitter: TimeDelta::ms(5), ..link(&[(0, 1.0)]) };
    let mut way = lossy.backward();
    let fates: Vec<_> = (0..400_000).map(|ms| way.send(Time(ms * 1000), 100)).collect();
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

#[test]
fn a_policer_passes_its_bucket_at_the_line_rate_and_then_only_its_rate() {
    let mut way = Link { policed: true, ..link(&[(0, 10.0)]) }.forward();
    let burst: Vec<_> = (0..200).flat_map(|_| way.send(Time(0), PAYLOAD)).collect();
    assert_eq!((burst.len(), burst[0], burst[99]), (100, Time(10_100), Time(20_000)));
    // Twice the rate is offered: half is dropped, and the rest does not wait.
    let sent = (1..=2000).map(|nth| Time(nth * 500));
    let took: Vec<_> = sent.filter_map(|at| Some(way.send(at, PAYLOAD).ok()? - at)).collect();
    assert_eq!((took.len(), took[20..].iter().max()), (1000, Some(&TimeDelta(10_100))));
}

#[test]
fn a_shaper_passes_its_bucket_at_the_line_rate_and_queues_the_rest() {
    let mut way = Link { bucket: TimeDelta::ms(10), ..link(&[(0, 10.0)]) }.forward();
    let burst: Vec<_> = (0..200).flat_map(|_| way.send(Time(0), PAYLOAD)).collect();
    assert_eq!((burst.len(), burst[9], burst[109]), (110, Time(11_000), Time(110_000)));
}

#[test]
fn a_new_route_changes_the_delay_and_keeps_order() {
    let spec = scenario::Link {
        rtt_ms: Range { low: 20.0, high: 120.0 },
        rtt_swing_s: Some(Range::exactly(1.0)),
        ..Default::default()
    };
    let link = Link::draw(&spec, 10.0, &[], [Time(0), Time(20_000_000)], &mut Rng::with_seed(1));
    let mut way = link.backward();
    let arrivals: Vec<_> = (0..20_000).flat_map(|ms| way.send(Time(ms * 1000), 100)).collect();
    assert!(
        arrivals.is_sorted() && link.reroutes.len() == 19 && link.min_rtt() < TimeDelta::ms(40)
    );
    for &(from, rtt) in &link.reroutes {
        let sent = from + TimeDelta::ms(500);
        assert_eq!(arrivals[sent.0 as usize / 1000] - sent, TimeDelta(rtt.0 / 2));
    }
}

#[test]
fn a_share_of_packets_is_held_and_others_pass_them() {
    let mut shaper = Shaper::new(Link { reorder: 0.05, ..Link::default() }.backward());
    for ms in 0..20_000 {
        shaper.push(Time(ms * 1000), 100, Time(ms * 1000)).unwrap();
    }
    let came: Vec<_> = std::iter::from_fn(|| shaper.pop(Time::NEVER)).collect();
    let taking = |ms| came.iter().filter(|&&(at, sent)| at - sent == TimeDelta::ms(ms)).count();
    assert!(taking(20).abs_diff(1000) < 100 && taking(10) + taking(20) == 20_000);
    assert!(came.is_sorted_by_key(|it| it.0) && !came.is_sorted_by_key(|it| it.1));
}

#[test]
fn a_radio_hands_packets_over_in_batches() {
    let mut way = Link { batch: TimeDelta::ms(8), ..Link::default() }.backward();
    let arrivals = [0, 6, 7, 14].map(|ms| way.send(Time(ms * 1000), 100));
    assert_eq!(arrivals, [16, 16, 24, 24].map(|ms| Ok(Time(ms * 1000))));
}

#[test]
fn a_last_hop_that_falls_slows_the_packets_that_are_on_their_way_to_it() {
    let arrival = |last_hop| {
        let mut way = Link { last_hop, ..link(&[(0, 10.0), (5, 1.0)]) }.forward();
        way.send(Time(0), PAYLOAD)
    };
    assert_eq!([false, true].map(arrival), [Ok(Time(11_000)), Ok(Time(20_000))]);
}

#[test]
fn a_wandering_delay_is_exponential_and_capped_and_keeps_order() {
    let link = Link { wander: TimeDelta::ms(16), ..Link::default() };
    let draws = link.wander_draws([Time(0), Time(1_000_000_000)]);
    let share = |ms| draws.iter().filter(|it| it.1 > TimeDelta::ms(ms)).count() as f64 / 20_002.0;
    assert!((share(16) - 0.368).abs() < 0.01 && (share(47) - 0.053).abs() < 0.005);
    assert_eq!(draws.iter().map(|it| it.1).max(), Some(TimeDelta(47_500)));
    let (mut forth, mut back) = (link.forward(), link.backward());
    let mut differing = 0;
    for leaves in (0..10_000).map(|nth| Time(nth * 700)) {
        let extra = forth.carry(leaves).unwrap() - leaves - TimeDelta::ms(10);
        // A packet that had to wait for the one before would be later than this.
        assert!((extra - wander_at(&draws, leaves)).0.abs() <= 1, "{extra:?} at {leaves}");
        differing += usize::from(back.carry(leaves) != Ok(leaves + TimeDelta::ms(10) + extra));
    }
    assert!(differing > 9900, "each way has its own draws");
}

#[test]
fn a_gap_holds_packets_until_its_end_or_loses_them() {
    let spec = scenario::Link { gap_every_s: Some(Range::exactly(2.0)), ..Default::default() };
    let link = Link::draw(&spec, 10.0, &[], [Time(0), Time(5_000_000)], &mut Rng::with_seed(1));
    let fates = |gap_loss| {
        let mut way = Link { gap_loss, ..link.clone() }.backward();
        [1989, 1990, 2095, 4050].map(|ms| way.send(Time(ms * 1000), 100).ok().map(|at| at.0 / 1000))
    };
    assert_eq!(fates(0.0), [1999, 2100, 2105, 4100].map(Some));
    assert_eq!(fates(1.0), [Some(1999), None, Some(2105), None]);
}

#[test]
fn an_upload_delays_only_the_way_back() {
    let link = Link { back_queue: TimeDelta::ms(200), ..Link::default() };
    let extremes = |mut way: LinkDirection| {
        let sent = (0..8000).map(|ms| Time(ms * 1000));
        let took: Vec<_> = sent.map(|at| (way.carry(at).unwrap() - at).as_ms().round()).collect();
        [f64::min, f64::max].map(|pick| took.iter().copied().reduce(pick).unwrap())
    };
    let ([least, most], forth) = (extremes(link.backward()), extremes(link.forward()));
    assert!(least <= 20.0 && most == 210.0 && forth == [10.0; 2], "{least} {most} {forth:?}");
}
