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
            model.on_lost(&packet, Rate::mbps(10.0));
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

/// The wander that a lone sender finds on a steady way back. Its bursts fill 10 Mbit/s, and `path` gives the
/// delay before the bottleneck and a packet's time there, by the tenth of a second.
fn wander_found(path: impl Fn(i64) -> [TimeDelta; 2]) -> TimeDelta {
    let (mut model, mut arrived) = (LinkModel::new(Rate::mbps(10.0)), Time(0));
    let (mut sent, mut most) = (Time(0), TimeDelta::ZERO);
    model.delays.on_delays(sent, TimeDelta::ZERO, TimeDelta::ZERO);
    for _ in 0..1000 {
        let [before, service] = path(sent.0 / 100_000);
        for number in 0..20 {
            let (is_tail, role) = (number == 19, Role::Unprotected);
            let packet =
                SentPacket { sent, bytes: 1250, runs: 1, is_tail, is_expected: true, role };
            arrived = arrived.max(sent + before) + service;
            model.on_delivered(arrived, &packet, arrived);
        }
        model.on_feedback(sent, TimeDelta::ZERO, Rate::mbps(1.0));
        most = most.max(model.wander());
        sent += service * 21.0;
    }
    most
}

#[test]
fn a_rate_that_keeps_changing_is_no_wander_and_a_delay_between_bursts_is() {
    let changing = wander_found(|step| [TimeDelta::ZERO, SERVICE * (0.5 + scattered(step))]);
    let wandering = wander_found(|step| [TimeDelta::ms(20) * scattered(step), SERVICE]);
    assert!(
        changing == TimeDelta::ZERO && wandering > TimeDelta::ms(3),
        "{changing:?} {wandering:?}"
    );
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
