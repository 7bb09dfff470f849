//! Each measure of each guard, failed alone; and what waives them.

use super::*;
use crate::history::{Crowd, ViewerLog};
use crate::scenario::Floor;

/// The four tiles that a viewer sees when it looks straight ahead.
const AHEAD: [u8; 4] = [11, 12, 19, 20];
const STORM: &str = "[[events]]\nat_s = 10\nstorm = { call = 0 }";

#[test]
fn old_frames_fail_age() {
    let mut world = World::new();
    world.viewer.shown.iter_mut().for_each(|shown| shown.at += TimeDelta::ms(120));
    world.expect(&[], &[]);
    world.viewer.shown.iter_mut().for_each(|shown| shown.at += TimeDelta::ms(1));
    world.expect(&[], &["p99_ms"]);
}

#[test]
fn skipped_frames_fail_smooth() {
    for (every, failed) in
        [(21, &["stall_ms_per_min"][..]), (19, &["frames_displayed", "stall_ms_per_min"])]
    {
        let mut world = World::new();
        world.viewer.shown.retain(|shown| shown.frame % every != 1);
        world.expect(&[], failed);
    }
}

#[test]
fn a_gap_is_frozen_from_one_frame_and_150_ms() {
    let mut world = World::new();
    world.skip(5040..5160);
    world.skip(7040..7160);
    world.expect(&[], &["stall_ms_per_min"]);
    // 200 ms of 39.8 s is just over 0.5%.
    world.skip(9040..9200);
    world.expect(&[], &["time_frozen", "stall_ms_per_min"]);
}

#[test]
fn a_focus_below_the_owed_level_fails_sharp() {
    let mut world = World::new();
    world.show(10_000..11_960, 0..32, Some(Level::Middle));
    world.expect(&[], &[]);
    world.show(10_000..12_000, 0..32, Some(Level::Middle));
    world.expect(&[], &["focus_sharp"]);
}

#[test]
fn a_soft_edge_of_the_viewport_fails_sharp_unless_the_link_is_thin() {
    let mut world = World::with("audience = [{ fov_deg = [140, 90] }]");
    world.show(10_000..15_000, [10, 18], None);
    world.expect(&[], &["viewport_above_base"]);
    // The base and eight low tiles are 3.4 Mbit/s, over 70% of this.
    world.link(10_000, 4.8);
    world.link(15_000, 25.0);
    world.expect(&[], &[]);
}

#[test]
fn a_viewer_with_over_half_of_ten_turns_late_fails_fair() {
    for (turns, late, failed) in [(10, 5, &[][..]), (9, 6, &[]), (10, 6, &["viewers_mostly_late"])]
    {
        let mut world = World::new();
        for turn in 0..turns {
            let at = 3000 * (turn + 1);
            world.turn(at - 100..at, [if turn % 2 == 0 { 90.0 } else { 0.0 }, 0.0]);
            world.blur(at..at + if turn < late { 240 } else { 0 });
        }
        world.expect(&[], failed);
    }
}

#[test]
fn an_owed_but_meagre_picture_fails_quality() {
    // The middle level is owed, and shows 3.8 Mbit/s where the top would show 8.5.
    let mut world = World::new();
    world.show(0..END_MS, 0..32, Some(Level::Middle));
    world.link(0, 7.5);
    world.expect(&[], &[]);
    world.link(0, 7.7);
    world.expect(&[], &["rate_displayed"]);
}

#[test]
fn a_better_tile_behind_a_still_head_fails_sacrifice() {
    let mut world = World::new();
    world.show(10_000..10_480, AHEAD, Some(Level::Middle));
    world.expect(&[], &["frames_favouring_focus"]);
    world.turn(9900..10_000, [10.0, 0.0]);
    world.expect(&[], &[]);
}

#[test]
fn a_slow_first_picture_fails_join() {
    let mut world = World::new();
    world.skip(0..1040);
    world.expect(&[], &[]);
    world.skip(0..1080);
    world.expect(&[], &["p99_less_3_rtt_ms"]);
}

#[test]
fn a_refusal_with_room_to_spare_fails_join() {
    let mut world = World::new();
    world.viewer.notes = vec![(ms(40), Note::Refused)];
    world.viewer.shown.clear();
    // 60% of three relays is 3,600 Mbit/s, and four copies of the call take 372 of that.
    world.run.crowd = vec![Crowd { bases: Rate::mbps(3220.0), ..Crowd::default() }];
    assert_eq!(world.expect(&[], &["refused_with_room"]).viewers.refused, 1);
    world.run.crowd[0].bases = Rate::mbps(3230.0);
    world.expect(&[], &[]);
    world.run.between_relays = Some(Default::default());
    world.expect(&[], &["refused_with_room"]);
}

#[test]
fn room_is_kept_for_a_zone_and_cores_count_only_where_work_takes_time() {
    let mut world = World::new();
    world.viewer.notes = vec![(ms(40), Note::Refused)];
    world.viewer.shown.clear();
    (world.run.scenario.cluster.zones, world.run.scenario.cluster.threads) = (2, 1);
    world.run.cameras[0].homes.clear();
    // Two relays would be left. 60% of them is 2,400 Mbit/s, or 1,625 viewers.
    for (driver, mbps, seated, has_room) in [
        ("bench", 2020.0, 1620, true),
        ("bench", 2030.0, 0, false),
        ("bench", 0.0, 1630, false),
        ("sim", 0.0, 100_000, true),
    ] {
        world.run.driver = driver.into();
        world.run.crowd = vec![Crowd { links: Rate::ZERO, bases: Rate::mbps(mbps), seated }];
        world.expect(&[], if has_room { &["refused_with_room"] } else { &[] });
    }
}

#[test]
fn a_camera_that_is_refused_fails_saving_unless_the_cluster_is_full() {
    let mut world = World::new();
    let camera = &mut world.run.cameras[0];
    (camera.refused, camera.homes, camera.saved) = (vec![ms(40)], Vec::new(), Vec::new());
    world.expect(&[], &["saved_within_1s"]);
    world.run.crowd = vec![Crowd { bases: Rate::mbps(3230.0), ..Crowd::default() }];
    world.expect(&[], &[]);
    // By then the crowd has gone.
    world.run.cameras[0].refused.push(ms(20_000));
    world.expect(&[], &["saved_within_1s"]);
}

#[test]
fn a_camera_that_surges_fails_storm_unless_a_fault_is_beside_it() {
    // The camera sends 2,425 kB a second.
    let mut world = World::with(STORM);
    world.run.cameras[0].sent.add(ms(11_500), 600_000);
    world.expect(&[], &[]);
    world.run.cameras[0].sent.add(ms(10_600), 10_000);
    world.expect(&[], &["camera_peak"]);
    world.strike(FaultKind::Kill, 3, 10_000, None);
    world.expect(&[], &[]);
}

#[test]
fn a_burst_to_the_viewers_fails_storm() {
    // 100 ms hold up to three frames, or 291 kB, against a mean of 242.5.
    for (size, failed) in [(72_000, &[][..]), (74_000, &["egress_peak"])] {
        let mut world = World::with(STORM);
        world.viewer.received.push(Received { at: ms(10_500), size, ..world.viewer.received[0] });
        world.expect(&[], failed);
    }
}

#[test]
fn slow_acknowledgements_fail_saving() {
    let mut world = World::new();
    world.run.cameras[0].saved[100..109]
        .iter_mut()
        .for_each(|saved| saved.at += TimeDelta::ms(801));
    world.expect(&[], &[]);
    world.run.cameras[0].saved.remove(500);
    world.expect(&[], &["saved_within_1s"]);
}

#[test]
fn guards_rest_for_two_seconds_after_a_fault_on_a_relay_in_use() {
    // Relay 0 is a home, 2 the viewer's edge, and 3 has no part in the call.
    for (relay, blur_until, failed) in
        [(0, 13_900, false), (2, 13_900, false), (3, 13_900, true), (2, 14_000, true)]
    {
        let mut world = World::new();
        world.strike(FaultKind::Pause, relay, 10_000, Some(11_000));
        world.show(10_000..blur_until - 20, 0..32, Some(Level::Middle));
        assert_eq!(world.report().guards.failed() == ["sharp"], failed, "{relay} {blur_until}");
    }
}

#[test]
fn sharp_and_quality_are_waived_while_the_links_exceed_the_egress() {
    let mut world = World::new();
    world.blur(0..END_MS);
    world.run.crowd = vec![Crowd { links: Rate::mbps(8000.0), ..Crowd::default() }; 400];
    world.expect(&[], &["focus_sharp", "viewport_above_base", "rate_displayed"]);
    world.run.crowd.iter_mut().for_each(|crowd| crowd.links += Rate(1));
    let report = world.expect(&[], &[]);
    assert_eq!(report.guards.waived(), ["sharp", "fair", "quality"]);
    assert!(report.summary().contains("  waived\n"), "{}", report.summary());
    world.run.scenario.cluster.floor = Floor::Low;
    world.expect(&[], &["viewport_above_base"]);
}

#[test]
fn with_the_low_floor_each_base_counts_with_ten_low_tiles() {
    for (floor, mbps) in [("base", 1.0), ("low", 4.0)] {
        let text = format!("{SCENARIO}[cluster]\nfloor = '{floor}'");
        let population = Population::new(Scenario::parse(&text).unwrap(), None).unwrap();
        let (mut run, mut log) = (Run::new(&population, "test"), ViewerLog::new(&population, 0));
        log.note(ms(0), Note::Admitted);
        run.count_in(&population, &[log]);
        assert_eq!(run.crowd[0].bases, Rate::mbps(mbps));
    }
}

#[test]
fn a_thin_uplink_caps_what_is_owed() {
    // All tracks take 92.98 Mbit/s; the base and the two lower levels are 70% of 47.1.
    for (mbps, level, failed) in [
        (93.0, Level::Middle, &["focus_sharp", "rate_displayed"][..]),
        (92.0, Level::Middle, &[]),
        (48.0, Level::Low, &["focus_sharp"]),
        (47.0, Level::Low, &[]),
    ] {
        let mut world = World::with(&format!("camera.uplink.mbps = {mbps}"));
        world.show(0..END_MS, 0..32, Some(level));
        world.expect(&[], failed);
    }
}

#[test]
fn an_outage_of_the_uplink_caps_nothing() {
    let mut world = World::new();
    world.run.cameras[0].uplink.extend([(ms(10_000), Rate::ZERO), (ms(14_000), Rate::mbps(150.0))]);
    world.show(10_000..14_000, 0..32, Some(Level::Middle));
    world.expect(&[], &["focus_sharp"]);
}

#[test]
fn a_better_tile_that_arrived_and_was_hidden_fails_sacrifice() {
    let mut world = World::new();
    world.show(10_000..10_480, 0..32, Some(Level::Middle));
    world.expect(&[], &[]);
    let hidden = Track::of(Tile(0), Level::Top);
    for unit in world.viewer.received.iter_mut().filter(|unit| unit.track == hidden) {
        unit.at -= TimeDelta::ms(1);
    }
    world.expect(&[], &["frames_favouring_focus"]);
}

#[test]
fn more_tracks_than_decoders_fail_their_guard() {
    World::with("audience = [{ decoders = 33 }]").expect(&[], &[]);
    World::with("audience = [{ decoders = 32 }]").expect(&[], &["most_tracks"]);
}
