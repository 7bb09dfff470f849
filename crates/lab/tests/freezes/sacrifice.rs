//! The order of sacrifice where it is hardest to keep.

use super::{Report, run_on};

const PHONES: &str = "name = 'phones'
    duration_s = 40
    warmup_s = 4
    cluster = { relays = 2, threads = 1, egress_mbps = 1200 }
    [[calls]]
    viewers = 16
    camera = { projection = 'eac', grid = [6, 4], fps = 24, top_mbps = 30, motion = 'still', uplink = { mbps = 100, rtt_ms = 60 } }
    [[calls.audience]]
    fov_deg = [50, 80]
    gaze_hz = 20
    head = { model = 'wander' }
    link = { traces = 'links/lte', mbps = [3, 25], rtt_ms = [40, 150], jitter_ms = 10, loss = 0.005, loss_burst = 2 }";

fn assert_the_focus_is_favoured(seeds: &[u64], scenario: &str) {
    let holds = |report: &Report| !report.guards.failed().contains(&"sacrifice");
    assert!(run_on(seeds, scenario).iter().all(holds), "tiles outside the view outshone the focus");
}

#[test]
fn on_phones_tiles_outside_the_view_outshine_the_focus_in_under_one_frame_of_a_hundred() {
    assert_the_focus_is_favoured(&[1, 2, 3], PHONES);
}

#[test]
fn tiles_outside_the_view_are_left_out_of_frames_for_which_the_camera_left_out_the_focus() {
    let scenario = "name = 'swinging-uplink'
        duration_s = 40
        warmup_s = 4
        cluster = { relays = 2, threads = 1, egress_mbps = 1200 }
        [[calls]]
        viewers = 12
        camera = { top_mbps = 30, uplink = { mbps = [4, 40], swing_s = [1, 4], rtt_ms = 60 } }
        [[calls.audience]]
        link = { mbps = 25, rtt_ms = [20, 80] }";
    assert_the_focus_is_favoured(&[1, 2, 3, 4], scenario);
}

/// Without care, a quarter of the frames have a tile outside the view beside a focus that lacks one.
#[test]
fn a_device_with_too_few_decoders_for_its_focus_gets_no_tiles_outside_the_view() {
    let scenario = "name = 'few-decoders'
        duration_s = 16
        warmup_s = 4
        [[calls]]
        viewers = 8
        camera = { top_mbps = 20 }
        audience = [{ decoders = 4, head = { model = 'still' }, link = { mbps = 20, rtt_ms = 40 } }]";
    assert_the_focus_is_favoured(&[1, 2], scenario);
}

/// What is sent for a frame is chosen a third of a second before it is shown, and the view has moved by then.
/// One seed in three misses the guard, and it stops at the first.
#[test]
#[should_panic(expected = "tiles outside the view outshone the focus")]
fn known_issue_far_phones_that_lose_many_packets_still_miss_the_order_of_sacrifice() {
    let far = PHONES.replace("[40, 150]", "150").replace("loss = 0.005", "loss = 0.04");
    (1..=60).for_each(|seed| assert_the_focus_is_favoured(&[seed], &far));
}

#[test]
#[should_panic(expected = "the storm raised egress by over a half")]
fn known_issue_a_storm_in_a_small_call_can_raise_its_egress_by_over_a_half() {
    let scenario = "name = 'storm'
        duration_s = 13
        warmup_s = 4
        cluster = { relays = 3, threads = 1, egress_mbps = 1000, floor = 'low' }
        events = [{ at_s = 10.0, storm = { yaw_deg = 120, pitch_deg = 5, hold_s = 2 } }]
        [[calls]]
        viewers = 12
        camera = { top_mbps = 60, uplink = { mbps = 150, rtt_ms = 20 } }
        [[calls.audience]]
        head = { model = 'wander' }
        link = { mbps = [3, 25], swing_s = [2, 5], rtt_ms = [20, 150], jitter_ms = 5, loss = 0.002 }";
    for seed in 1..=40 {
        let failed = run_on(&[seed], scenario)[0].guards.failed();
        assert!(!failed.contains(&"storm"), "the storm raised egress by over a half");
    }
}

const FINE_GRID: &str = "name = 'fine-grid'
    duration_s = 24
    warmup_s = 4
    cluster = { relays = 2, threads = 1, egress_mbps = 2000 }
    [[calls]]
    viewers = 24
    camera = { grid = [12, 6], top_mbps = 60, uplink = { mbps = 150, rtt_ms = 20 } }
    [[calls.audience]]
    head = { model = 'wander' }
    link = { mbps = [3, 25], swing_s = [2, 5], rtt_ms = [20, 60], jitter_ms = 3, loss = 0.002 }";

/// The share of the time for which over a tenth of the viewport showed the base.
fn uncovered(report: &Report) -> f64 {
    let mut measures = report.guards.0.iter().flat_map(|(_, guard)| &guard.measures);
    1.0 - measures.find(|it| it.name == "viewport_above_base").unwrap().value.unwrap()
}

/// These heads move more than recorded ones. With 06bdbae they were uncovered for 12.4% of the time.
#[test]
fn on_a_fine_grid_the_base_shows_beside_the_focus_no_more_than_it_used_to() {
    let mean = run_on(&[1, 2, 3, 4], FINE_GRID).iter().map(uncovered).sum::<f64>() / 4.0;
    assert!(mean < 0.124, "uncovered for {mean} of the time");
}

#[test]
#[should_panic(expected = "the base showed beside the focus")]
fn known_issue_the_base_shows_beside_a_focus_that_takes_nearly_all_of_the_link() {
    for seed in 1..=20 {
        assert!(
            uncovered(&run_on(&[seed], FINE_GRID)[0]) <= 0.1,
            "the base showed beside the focus"
        );
    }
}
