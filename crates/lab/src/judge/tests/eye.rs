//! What the eye sees, the `stall` guard, and the figures of links, against cases worked by hand.

use super::*;

#[track_caller]
fn assert_near(found: f64, expected: f64) {
    assert!((found - expected).abs() <= 0.01 * expected.abs(), "{found} is not {expected}");
}

/// The viewer watches for 39.8 s.
const MINUTES: f64 = 39.8 / 60.0;

#[test]
fn a_flawless_picture_is_half_a_frame_older_than_at_display() {
    let eye = World::new().report().eye;
    assert_eq!((eye.stall_ms_per_min, eye.flicker_per_min, eye.mean_age_ms), (0.0, 0.0, 200.0));
    assert!(eye.bare < 1e-6);
}

#[test]
fn time_beyond_one_and_a_half_frames_fails_stall() {
    let mut world = World::new();
    // One picture stays for 120 ms, of which 60 are its due.
    world.skip(5040..5120);
    assert_near(world.expect(&[], &[]).eye.stall_ms_per_min, 60.0 / MINUTES);
    world.skip(7040..7080);
    world.expect(&[], &["stall_ms_per_min"]);
}

#[test]
fn long_round_trips_and_a_swinging_uplink_have_the_limits_of_link_traces() {
    for (more, failed) in [
        ("audience = [{ link.rtt_ms = [20, 150] }]", &["stall_ms_per_min"][..]),
        ("audience = [{ link.rtt_ms = [20, 151] }]", &[]),
        ("camera.uplink = { mbps = [100, 150], swing_s = 5 }", &[]),
    ] {
        let mut world = World::with(more);
        world.skip(5040..5160);
        world.expect(&[], failed);
    }
}

#[test]
fn a_stall_after_a_fault_spares_the_guard_but_not_the_figures() {
    let mut world = World::new();
    world.strike(FaultKind::Kill, 2, 10_000, None);
    world.skip(10_040..10_400);
    world.skip(12_840..12_880);
    world.skip(13_040..13_080);
    let report = world.expect(&[], &[]);
    assert_eq!(report.faults[0].stall_ms, 340 + 20);
    assert_near(report.cohorts[0].eye.stall_ms_per_min, 380.0 / MINUTES);
}

#[test]
fn a_leap_in_age_fails_stall_unless_it_is_small_or_early() {
    for (from_ms, later_ms, failed) in
        [(9000, 50, &[][..]), (9000, 51, &["pictures_of_even_age"]), (1000, 51, &[])]
    {
        let mut world = World::new();
        for shown in world.viewer.shown.iter_mut().filter(|shown| shown.at >= ms(from_ms)) {
            shown.at += TimeDelta::ms(later_ms);
        }
        world.expect(&[], failed);
    }
}

#[test]
fn a_fall_is_flicker_unless_the_head_moves_or_the_link_fell_and_it_lasts() {
    let flicker = |until_ms, mbps, turn_deg| {
        let mut world = World::new();
        world.turn(9700..9800, [turn_deg, 0.0]);
        world.link(9000, mbps);
        // A quarter of the viewport.
        world.show(10_000..until_ms, [11], Some(Level::Middle));
        world.report().eye.flicker_per_min * MINUTES
    };
    assert_near(flicker(12_000, 23.0, 0.0), 0.25);
    assert_near(flicker(10_900, 22.0, 0.0), 0.25);
    assert_eq!(flicker(11_100, 22.0, 0.0), 0.0);
    assert_eq!(flicker(10_900, 25.0, 6.0), 0.0);
}

#[test]
fn bare_is_the_share_of_the_viewport_over_time() {
    let mut world = World::new();
    world.show(10_000..14_000, [11, 12, 0], None);
    assert_near(world.report().eye.bare, 0.5 * 4.0 / 39.8);
}

#[test]
fn age_is_less_the_propagation_of_the_moment() {
    let mut world = World::new();
    world.viewer.reroutes = vec![(ms(20_100), TimeDelta::ms(120))];
    assert_near(world.report().eye.mean_age_ms, 175.0);
}

#[test]
fn a_wandering_delay_counts_as_propagation() {
    let mut world = World::new();
    let steady = world.report().eye.mean_age_ms;
    world.viewer.wander = vec![(ms(0), TimeDelta::ms(12)), (ms(60_000), TimeDelta::ms(12))];
    assert_near(world.report().eye.mean_age_ms, steady - 12.0);
}

#[test]
fn links_report_their_drops_and_the_least_share() {
    let mut world = World::new();
    (world.viewer.packets, world.viewer.overflowed) = (1000, 30);
    world.viewer.shared_link = Some(0);
    let mut starved = world.viewer.clone();
    starved.received.truncate(starved.received.len() / 3);
    starved.overflowed = 50;
    let (prepared, mut tally) = (PreparedRun::new(&world.run), Tally::new(&world.run));
    for viewer in [&world.viewer, &starved] {
        viewer::judge(&prepared, viewer, true, &mut tally);
    }
    let links = verdict::reach(&world.run, &tally, None).links;
    assert_near(links.congestion_loss, 0.04);
    assert_near(links.least_share, 0.5);
}
