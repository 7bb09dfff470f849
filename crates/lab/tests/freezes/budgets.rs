//! A viewer's budget, in a whole simulated cluster.

use super::assert_no_violation_on;

const SCENARIO: &str = "name = 'budgets'
    duration_s = 36
    warmup_s = 4
    cluster = { relays = 3, threads = 1, egress_mbps = 2000 }
    [[calls]]
    viewers = 12
    max_mbps = 9
    voices = 1
    [[calls.audience]]
    head = { model = 'snap' }
    link = { mbps = 50, rtt_ms = [10, 60], loss = 0.005 }
    [[calls.audience]]
    max_mbps = 4
    head = { model = 'wander' }
    link = { mbps = [3, 25], swing_s = [2, 5], rtt_ms = [20, 60] }
    [[events]]
    at_s = 12
    storm = { call = 0, share = 1.0, yaw_deg = 170, pitch_deg = 0, within_ms = 200, hold_s = 3 }
    [[events]]
    at_s = 22
    fault = { kind = 'kill', relay = 'busiest' }";

#[test]
fn viewers_use_most_of_their_budgets_and_never_more_through_a_storm_and_a_failure() {
    for report in assert_no_violation_on(&[1, 2, 3], SCENARIO) {
        let report = serde_json::to_value(report).unwrap();
        for (cohort, budget) in [9.0, 4.0].into_iter().enumerate() {
            let most = report["cohorts"][cohort]["guards"]["budget"]["value"].as_f64().unwrap();
            assert!((0.6 * budget..=budget).contains(&most), "{most} of {budget} Mbit/s");
        }
    }
}
