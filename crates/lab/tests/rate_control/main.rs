//! What our congestion control must do, in virtual time, with stock controllers for comparison.
//!
//! `cargo test -p panorelay-lab --test rate_control -- --nocapture` prints the figures.

mod flows;
mod harness;
mod sharing;

use flows::{Cubic, Ours};
use harness::{Flow, Trace, run};
use panorelay_lab::judge::judge;
use panorelay_lab::link::{Curve, Link};
use panorelay_lab::population::Population;
use panorelay_lab::scenario::Scenario;
use panorelay_lab::sim;
use panorelay_proto::units::{Rate, Time, TimeDelta};

const RTT: TimeDelta = TimeDelta::ms(40);
const END_MS: usize = 30_000;

/// A link whose rate steps to each of these megabits at each of these seconds.
fn link(steps: &[(i64, f64)]) -> Link {
    let steps = steps.iter().map(|&(s, mbps)| (Time(s * 1_000_000), Rate::mbps(mbps)));
    Link {
        rate: Curve::Steps(steps.collect()),
        rtt: RTT,
        jitter: TimeDelta::ms(3),
        ..Link::default()
    }
}

fn alone(link: &Link, flow: &mut dyn Flow) -> Trace {
    run(link, vec![(flow, 0..END_MS)]).remove(0)
}

/// Our figure, after printing it beside the stock controllers'.
fn compare(what: &str, link: &Link, figure: impl Fn(&Trace) -> f64) -> f64 {
    let flows: [&mut dyn Flow; 2] = [&mut Ours::new(4.0), &mut Cubic::new()];
    let [ours, cubic] = flows.map(|flow| figure(&alone(link, flow)));
    println!("{what}: ours {ours:.1}, CUBIC {cubic:.1}");
    ours
}

#[test]
fn a_fall_is_seen_within_about_a_round_trip_of_the_news() {
    for to in [3.0, 8.0, 15.0] {
        let (what, link) = (format!("ms to see 25 fall to {to}"), link(&[(0, 25.0), (10, to)]));
        let ms = compare(&what, &link, |trace| trace.ms_until(10_000, 0.0..to * 1.3));
        assert!(ms < 2.0 * RTT.as_ms() + 20.0);
    }
}

#[test]
fn a_feed_that_begins_at_under_a_packet_a_frame_finds_the_rate_of_its_link() {
    for mbps in [0.1, 1.0, 20.0] {
        let mut feed = Ours::feed(0.012);
        feed.usage = Some(0.8);
        let found = alone(&link(&[(0, mbps)]), &mut feed).target_mbps(5000..END_MS, 50);
        assert!((0.7..1.3).contains(&(found / mbps)), "it takes {mbps} Mbit/s for {found:.2}");
    }
}

#[test]
fn bursts_that_are_sized_for_a_gap_are_not_taken_for_another_flows() {
    let steps = Vec::from_iter((0..30).step_by(3).zip([1.2, 0.5, 0.8, 0.4].into_iter().cycle()));
    for gap_ms in [45, 50, 80] {
        let mut feed = Ours::feed(0.05);
        feed.gap = TimeDelta::ms(gap_ms);
        let low = alone(&link(&steps), &mut feed).target_mbps(3000..END_MS, 2);
        assert!(low > 0.36, "with a gap of {gap_ms} ms the rate falls to {low:.2} Mbit/s");
    }
}

#[test]
fn a_rise_is_found_well_within_a_second() {
    let link = link(&[(0, 3.0), (10, 25.0)]);
    assert!(compare("ms to see 3 rise to 25", &link, |it| it.ms_until(10_000, 22.0..30.0)) < 300.0);
}

#[test]
fn the_rate_is_steady_and_true_on_any_link_and_when_little_is_sent() {
    for mbps in [0.3, 3.0, 25.0, 150.0] {
        for usage in [0.6, 0.9] {
            let trace = alone(&link(&[(0, mbps)]), &mut Ours::video((mbps / 4.0).max(0.2), usage));
            let [low, high] = [1, 99].map(|it| trace.target_mbps(5000..END_MS, it) / mbps);
            println!("{usage} of {mbps} Mbit/s used: the rate is {low:.2} to {high:.2} of it");
            assert!(low > 0.9 && high < 1.1);
        }
    }
}

#[test]
fn random_loss_is_not_taken_for_congestion() {
    for loss_burst in [1.0, 3.0] {
        let link = Link { loss: 0.03, loss_burst, ..link(&[(0, 20.0)]) };
        assert!(compare("Mbit/s of 20 at 3% loss", &link, |it| it.mbps(5000..END_MS)) > 17.5);
    }
}

#[test]
fn a_clock_that_gains_is_not_taken_for_a_queue() {
    for drift in [0.001, 0.004] {
        let mut ours = Ours::new(4.0);
        ours.drift = drift;
        let trace = alone(&link(&[(0, 20.0)]), &mut ours);
        assert!(trace.mbps(20_000..END_MS) > 18.0, "{drift}");
        assert!(trace.queue_p95_ms(0..END_MS) < 30.0, "{drift}");
    }
}

#[test]
fn the_queue_on_a_busy_thin_link_does_not_creep() {
    let trace = alone(&link(&[(0, 2.0), (3, 0.375)]), &mut Ours::new(1.0));
    let [early, late] = [5000..10_000, 25_000..END_MS].map(|ms| trace.queue_p95_ms(ms));
    println!("p95 queue at 375 kbit/s: {early:.0} ms, and later {late:.0}");
    assert!(late < early + 10.0);
}

#[test]
fn a_deep_buffer_is_kept_short() {
    let link = Link { buffer: TimeDelta::ms(2000), ..link(&[(0, 10.0)]) };
    assert!(compare("p95 queue in ms, of 2,000", &link, |it| it.queue_p95_ms(0..END_MS)) < 30.0);
    assert!(compare("Mbit/s of 10 meanwhile", &link, |it| it.mbps(5000..END_MS)) > 9.3);
}

#[test]
fn a_shallow_buffer_is_not_overrun() {
    let link = Link { buffer: TimeDelta::ms(8), ..link(&[(0, 20.0)]) };
    assert!(compare("Mbit/s of 20, 8 ms buffer", &link, |it| it.mbps(5000..END_MS)) > 15.0);
}

#[test]
fn a_policer_is_obeyed_and_its_end_is_found() {
    for mbps in [0.5, 10.0] {
        let link = Link { policed: true, buffer: TimeDelta::ms(100), ..link(&[(0, mbps)]) };
        let what = format!("policed to {mbps} Mbit/s");
        let lost =
            compare(&format!("% lost, {what}"), &link, |it| it.dropped_percent(5000..END_MS));
        let used =
            compare(&format!("% used, {what}"), &link, |it| it.mbps(5000..END_MS) / mbps * 100.0);
        assert!(lost < 3.0 && used > 90.0);
    }
    let link = Link { policed: true, buffer: TimeDelta::ms(100), ..link(&[(0, 5.0), (3, 20.0)]) };
    assert!(alone(&link, &mut Ours::new(4.0)).mbps(25_000..END_MS) > 18.0);
}

#[test]
fn a_longer_route_is_not_taken_for_a_queue() {
    for rtt_ms in [55, 80, 140, 300] {
        let reroutes = vec![(Time(10_000_000), TimeDelta::ms(rtt_ms))];
        let link = Link { reroutes, ..link(&[(0, 8.0)]) };
        for mut ours in [Ours::new(4.0), Ours::video(4.0, 0.7)] {
            let trace = alone(&link, &mut ours);
            let low = trace.target_mbps(11_000..20_000, 1);
            println!("RTT from 40 to {rtt_ms} ms: the rate is at least {low:.1} of 8 Mbit/s");
            assert!(low > 7.5 && trace.mbps(11_000..20_000) > 7.0 * ours.usage.unwrap_or(1.0));
        }
    }
}

#[test]
fn a_radio_that_reorders_and_delivers_in_batches_is_measured() {
    for (mbps, batch_ms) in [(3.0, 10), (20.0, 10), (20.0, 4), (20.0, 16)] {
        let batch = TimeDelta::ms(batch_ms);
        let link = Link { batch, reorder: 0.02, jitter: TimeDelta::ZERO, ..link(&[(0, mbps)]) };
        let mut ours = Ours::video(2.0, 0.8);
        let trace = alone(&link, &mut ours);
        let [low, high] = [5, 95].map(|it| trace.target_mbps(5000..END_MS, it) / mbps);
        let spurious = ours.declared_lost;
        println!(
            "{mbps} Mbit/s each {batch_ms} ms: {low:.2} to {high:.2} of it, {spurious} spurious"
        );
        assert!(low > 0.9 && high < 1.1 && spurious < 20);
    }
}

#[test]
fn a_receiver_that_queues_ten_packets_like_firefox_is_not_overrun() {
    let link = Link { jitter: TimeDelta::ZERO, ..link(&[(0, 10_000.0)]) };
    let mut ours = Ours::video(30.0, 0.8);
    ours.receive_queue = 10;
    let mbps = alone(&link, &mut ours).mbps(5000..END_MS);
    println!("{mbps:.1} Mbit/s into a queue of ten, and {} packets lost", ours.declared_lost);
    assert!(mbps > 25.0 && ours.declared_lost < 1000);
}

#[test]
fn jitter_with_runs_of_loss_is_not_taken_for_congestion() {
    for (mbps, buffer_ms) in [(8.0, 200), (20.0, 200), (20.0, 25)] {
        let (jitter, buffer) = (TimeDelta::ms(15), TimeDelta::ms(buffer_ms));
        let link = Link { jitter, buffer, loss: 0.02, loss_burst: 4.0, ..link(&[(0, mbps)]) };
        let trace = alone(&link, &mut Ours::video(4.0, 0.8));
        let [low, high] = [5, 95].map(|it| trace.target_mbps(5000..END_MS, it) / mbps);
        println!("busy Wi-Fi of {mbps} Mbit/s and {buffer_ms} ms: {low:.2} to {high:.2} of it");
        assert!(low > 0.85 && high < 1.15);
    }
}

#[test]
fn a_wandering_delay_is_taken_neither_for_a_queue_nor_for_a_changing_link() {
    for (mbps, wander_ms) in [(0.5, 8), (8.0, 4), (8.0, 16), (20.0, 8), (100.0, 8)] {
        let link = Link { wander: TimeDelta::ms(wander_ms), ..link(&[(0, mbps)]) };
        let trace = alone(&link, &mut Ours::new(mbps / 4.0));
        let (used, queue) = (trace.mbps(5000..END_MS) / mbps, trace.queue_p95_ms(5000..END_MS));
        let low = trace.target_mbps(5000..END_MS, 5) / mbps;
        println!("{mbps} Mbit/s, {wander_ms} ms: {used:.2} used, rate {low:.2}, {queue:.0} queued");
        assert!(used > 0.9 && low > 0.8 && queue < 80.0);
    }
}

#[test]
fn a_delay_that_wanders_on_the_way_forth_alone_is_not_taken_for_other_flows() {
    for (mbps, last_hop) in [(0.4, true), (8.0, true), (8.0, false), (20.0, true)] {
        let wander = TimeDelta::ms(8);
        let link = Link { wander, wanders_back: false, last_hop, ..link(&[(0, mbps)]) };
        let trace = alone(&link, &mut Ours::feed(mbps / 30.0));
        let rate = trace.target_mbps(5000..END_MS, 25) / mbps;
        println!("{mbps} Mbit/s, last hop {last_hop}: rate {rate:.2}");
        assert!(rate > 0.8);
    }
}

/// This takes real feeds, whose bursts vary in length. Without that sign they stay at half of their links.
#[test]
fn feeds_that_have_backed_off_for_a_wander_on_the_way_forth_find_that_they_are_alone() {
    let scenario = "name = 'one way'
        duration_s = 25
        warmup_s = 8
        [[calls]]
        viewers = 12
        record = false
        [[calls.audience]]
        head = { model = 'snap' }
        link = { mbps = [8, 25], rtt_ms = 40, wander_ms = 16, wanders_back = false, last_hop = true }";
    let population = Population::new(Scenario::parse(scenario).unwrap(), None).unwrap();
    let history = sim::run(&population, &sim::Options::default(), |_| {});
    let report = judge(&population, history.run, &history.viewers, None).unwrap();
    assert!(report.turns.all.within_150ms > 0.6, "{}", report.summary());
}

/// The Mbit/s that pass a policer whose rate is 5 and 15 by turns.
fn through_a_swinging_policer() -> f64 {
    let steps = Vec::from_iter((0..30).step_by(4).zip([5.0, 15.0].into_iter().cycle()));
    let link = Link { policed: true, buffer: TimeDelta::ms(100), ..link(&steps) };
    let mbps = alone(&link, &mut Ours::new(4.0)).mbps(12_000..28_000);
    println!("{mbps:.1} Mbit/s of a mean of 10");
    mbps
}

#[test]
fn a_policer_whose_rate_swings_does_not_hold_a_sender_at_its_lowest() {
    assert!(through_a_swinging_policer() > 6.0);
}

#[test]
#[should_panic(expected = "the limit stayed low")]
fn known_issue_a_policer_whose_rate_rises_is_followed_slowly() {
    assert!(through_a_swinging_policer() > 7.5, "the limit stayed low");
}
