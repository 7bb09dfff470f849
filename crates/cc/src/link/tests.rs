//! Each property of a link is told from those that it resembles.

use super::*;
use crate::fec::Role;

const SERVICE: TimeDelta = TimeDelta::ms(1);

/// Sends 500 bursts of ten packets through 10 Mbit/s. `extra` gives each packet's further delay, by its
/// number, or none if it is lost.
fn model_after(extra: impl Fn(i64) -> Option<TimeDelta>) -> LinkModel {
    let (mut model, mut arrived) = (LinkModel::new(Rate::mbps(10.0)), Time(0));
    for number in 0..5000 {
        let (sent, is_tail) = (Time(number / 10 * 20_000), number % 10 == 9);
        let role = Role::Unprotected;
        let packet = SentPacket { sent, bytes: 1250, runs: 1, is_tail, is_expected: true, role };
        model.delays.on_delays(sent, TimeDelta::ZERO, TimeDelta::ZERO);
        let Some(extra) = extra(number) else {
            model.on_lost(&packet, Rate::mbps(10.0), false);
            continue;
        };
        arrived = arrived.max(sent + SERVICE * (number % 10 + 1) as f64 + extra);
        model.on_delivered(arrived, &packet, arrived);
    }
    model
}

/// A number from 0 to 1 that looks random.
fn scattered(number: i64) -> f64 {
    ((number as f64).sin() * 1e4).rem_euclid(1.0)
}

#[test]
fn jitter_is_neither_a_queue_nor_a_slower_link() {
    let model = model_after(|number| Some(TimeDelta::ms(15) * scattered(number)));
    assert!((8.0..20.0).contains(&model.jitter().as_ms()) && !model.is_shared(), "{model:?}");
    assert!((8.5..11.5).contains(&model.capacity.rate().as_mbps()), "{model:?}");
}

#[test]
fn the_queue_of_other_flows_is_no_jitter() {
    let model =
        model_after(|number| Some(TimeDelta::ms(5) + TimeDelta::ms(10) * scattered(number / 10)));
    assert!(model.jitter() == TimeDelta::ZERO && model.is_shared(), "{model:?}");
}

#[test]
fn a_rate_that_keeps_changing_is_no_wander() {
    let (mut model, mut arrived) = (LinkModel::new(Rate::mbps(10.0)), Time(0));
    model.delays.on_delays(Time(0), TimeDelta::ZERO, TimeDelta::ZERO);
    // The sender fills a link that has another rate every 100 ms, and waits while the queue is long.
    for sent in (0..1000).map(|burst| Time(burst * 20_000)) {
        let packets = model.capacity.rate().bytes_in(TimeDelta::ms(22)) / 1250;
        let is_held = arrived - sent > TimeDelta::ms(60);
        for left in (0..packets).rev().filter(|_| !is_held) {
            let (is_tail, role) = (left == 0, Role::Unprotected);
            let packet =
                SentPacket { sent, bytes: 1250, runs: 1, is_tail, is_expected: true, role };
            arrived = arrived.max(sent);
            arrived += SERVICE * (0.5 + scattered(arrived.0 / 100_000) * 1.5);
            model.on_delivered(arrived, &packet, arrived);
        }
        model.on_feedback(sent, TimeDelta::ZERO, Rate::mbps(1.0));
        assert_eq!(model.wander(), TimeDelta::ZERO, "at {sent:?}");
    }
}

#[test]
fn runs_of_random_loss_set_no_limit_and_lost_tails_do() {
    let limit = |is_lost: fn(i64) -> bool| {
        model_after(|number| (!is_lost(number)).then_some(TimeDelta::ZERO)).limit(Time(10_000_000))
    };
    assert_eq!(limit(|number| scattered(number / 3) < 0.08), Rate::UNLIMITED);
    assert!((3.9..4.1).contains(&limit(|number| number % 10 >= 8).as_mbps()));
}

#[test]
fn a_rise_is_found_although_each_burst_arrives_in_one_batch() {
    let mut model = LinkModel::new(Rate::mbps(3.0));
    model.delays.on_delays(Time(0), TimeDelta::ZERO, TimeDelta::ZERO);
    // Batches of 20 ms hold every packet but those of the last burst, which just catches one.
    for number in 0..300 {
        let (sent, is_tail) = (Time(number / 3 * 40_000), number % 3 == 2);
        let role = Role::Unprotected;
        let packet = SentPacket { sent, bytes: 1250, runs: 1, is_tail, is_expected: true, role };
        if number == 297 {
            model.capacity = BandwidthEstimator::new(Rate::mbps(3.0));
        }
        let arrived = sent + TimeDelta::ms(if number < 297 { 20 } else { 1 });
        model.on_delivered(arrived, &packet, arrived);
    }
    assert!(model.capacity.rate().as_mbps() > 4.9, "{model:?}");
}
