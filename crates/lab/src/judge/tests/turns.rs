//! Turn-to-sharp, against cases worked out by hand.
//!
//! The usual turn covers 90 degrees from 4,800 to 5,000 ms. At 450 degrees a second, the last
//! 50 ms hold under 5 degrees once only 10 ms of them are in motion: its clock starts at 5,040 ms.

use super::*;
use crate::history::Strain;
use crate::judge::milestones::{self, Recovery, TurnStages};
use crate::judge::stay::Stay;
use crate::report::Cause;

fn turned() -> World {
    let mut world = World::new();
    world.turn(4800..5000, [90.0, 0.0]);
    world
}

#[track_caller]
fn took_ms(world: &World) -> u64 {
    let all = world.report().turns.all;
    assert_eq!(all.count, 1);
    all.p50_ms
}

#[test]
fn the_clock_runs_from_the_head_slowing_to_the_first_sharp_frame() {
    for (sharp_at, expected) in [(5040, 0), (5160, 120), (5200, 160), (7040, 2000), (7080, 9999)] {
        let mut world = turned();
        world.blur(4800..sharp_at);
        let turns = world.report().turns;
        assert_eq!((turns.all.count, turns.large.count, turns.all.p99_ms), (1, 1, expected));
        assert_eq!(turns.all.within_150ms == 1.0, expected <= 150);
    }
}

#[test]
fn sharpness_must_last_300_ms() {
    for (blink_at, expected) in [(5320, 320), (5360, 0)] {
        let mut world = turned();
        world.blur(blink_at..blink_at + 40);
        assert_eq!(took_ms(&world), expected);
    }
}

#[test]
fn fast_moments_neither_break_nor_count() {
    // Fast from 5,225 to 5,330 ms, and too short to be a turn. So 300 ms are up at 5,445.
    let mut world = turned();
    world.turn(5200..5300, [112.0, 0.0]);
    world.blur(5240..5320);
    world.blur(5480..5520);
    assert_eq!(took_ms(&world), 0);
    world.blur(5440..5480);
    assert_eq!(took_ms(&world), 480);
}

#[test]
fn another_turn_does_not_stop_the_clock() {
    let mut world = turned();
    world.turn(5200..5400, [0.0, 0.0]);
    world.blur(4800..5600);
    let all = world.report().turns.all;
    assert_eq!((all.count, all.p50_ms, all.p99_ms), (2, 160, 560));
}

#[test]
fn a_frozen_picture_is_not_sharp() {
    let mut world = turned();
    world.skip(5040..5200);
    assert_eq!(took_ms(&world), 160);
}

#[test]
fn a_slow_pan_is_a_small_turn_every_30_degrees() {
    let mut world = World::new();
    world.turn(4000..6000, [100.0, 0.0]);
    let turns = world.report().turns;
    assert_eq!((turns.all.count, turns.large.count), (3, 0));
}

#[test]
fn a_twentieth_of_the_focus_may_be_soft() {
    // Cut 26 degrees from its centre, the focus loses 2.8%; cut at 22, it loses 7.7%.
    for (yaw, expected) in [(116.0, 0), (112.0, 9999)] {
        let mut world = World::new();
        world.turn(4800..5000, [yaw, 0.0]);
        world.show(0..END_MS, [13, 21], None);
        assert_eq!(took_ms(&world), expected);
    }
}

#[test]
fn the_owed_level_follows_the_lowest_rate_around_the_clocks_start() {
    let [low, middle, top] = [[1.0, 0.0, 0.0], [0.0, 1.0, 0.0], [0.0, 0.0, 1.0]];
    let cases = [
        (0..END_MS, 17.5, top),
        (0..END_MS, 17.4, middle),
        (0..END_MS, 7.43, middle),
        (0..END_MS, 7.4, low),
        (0..END_MS, 0.5, low),
        (3000..4040, 3.0, top),
        (3000..4045, 3.0, low),
        (5540..6000, 3.0, low),
        (5545..6000, 3.0, top),
    ];
    for (dip_ms, mbps, owed) in cases {
        let mut world = turned();
        world.link(dip_ms.start, mbps);
        world.link(dip_ms.end, 25.0);
        assert_eq!(world.report().turns.owed_levels, owed, "{dip_ms:?} {mbps}");
    }
}

#[test]
fn near_a_pole_the_level_drops_until_the_focus_fits() {
    // The focus touches the eight top tiles: 16 Mbit/s with the base, 90% of 17.78.
    for (mbps, top) in [(17.8, 1.0), (17.7, 0.0)] {
        let mut world = World::new();
        world.turn(4800..5000, [0.0, 85.0]);
        world.link(0, mbps);
        assert_eq!(world.report().turns.owed_levels, [0.0, 1.0 - top, top]);
    }
}

#[test]
fn only_turns_in_the_warm_up_or_the_last_2300_ms_are_left_out() {
    for (warmup_s, leave_ms, count) in [(5.04, 7340, 1), (5.05, 7340, 0), (5.04, 7335, 0)] {
        let mut world = turned();
        (world.run.scenario.warmup_s, world.viewer.leave) = (warmup_s, ms(leave_ms));
        world.viewer.storms.push([ms(4800), ms(5000)]);
        let turns = world.report().turns;
        assert_eq!((turns.all.count, turns.storm.count), (count, count));
    }
}

#[test]
fn each_cause_of_lateness_is_told_from_the_others() {
    fn strain(world: &mut World, wait_ms: i64, lost: u32) {
        world.viewer.strains.push(Strain {
            at: ms(5000),
            wait: TimeDelta::ms(wait_ms),
            overflowed: 0,
            lost,
        });
    }
    fn idle(world: &mut World) {
        world.turn(4800..4950, [0.0, 0.0]);
        world.turn(4950..5000, [90.0, 0.0]);
        world
            .viewer
            .received
            .retain(|unit| unit.track == Track::BASE || !(120..130).contains(&unit.frame));
    }
    type Arrange = fn(&mut World);
    let cases: [(Cause, Arrange); 9] = [
        (Cause::ChainBytes, |_| ()),
        (Cause::Prediction, idle),
        (Cause::Fault, |world| world.strike(FaultKind::Kill, 2, 4900, None)),
        (Cause::ThinLink, |world| world.link(0, 2.0)),
        (Cause::Queue, |world| strain(world, 150, 0)),
        (Cause::Estimate, |world| world.viewer.estimates.push((ms(0), Rate::mbps(12.0)))),
        (Cause::Level, |world| world.show(4000..5400, 0..32, Some(Level::Middle))),
        (Cause::HighLevel, |world| {
            world.link(0, 10.0);
            world.show(4000..5400, [13], Some(Level::Top));
        }),
        (Cause::Loss, |world| {
            strain(world, 0, 1);
            world.viewer.received = World::new().viewer.received;
            world.viewer.received.retain(|unit| unit.track == Track::BASE || unit.frame != 120);
        }),
    ];
    for (cause, arrange) in cases {
        let mut world = turned();
        world.blur(4000..5400);
        arrange(&mut world);
        let late = world.report().late;
        assert_eq!(
            late.iter().map(|late| (late.cause, late.count)).collect::<Vec<_>>(),
            [(cause, 1)]
        );
    }
}

#[test]
fn a_viewers_milestones_have_its_join_its_turn_and_its_recovery() {
    let mut world = turned();
    world.blur(4800..5160);
    world.skip(9000..9200);
    world.strike(FaultKind::Kill, 2, 9000, None);
    world.strike(FaultKind::Kill, 5, 9001, None);
    world.viewer.notes.extend([(ms(9100), Note::Relay(3)), (ms(9700), Note::Welcome(4))]);
    let prepared = PreparedRun::new(&world.run);
    let setting = prepared.setting(&world.viewer);
    let found = milestones::find(&prepared, &Stay::new(&prepared, &setting, &world.viewer));
    assert_eq!((found.join, found.edge), ([0, 40, 100, 200].map(Some), Some(2)));
    assert_eq!(found.turns, [TurnStages(5040, Some(80), 120, Some(2), false)]);
    let recovery = Recovery { at: 9000, edges: [Some(2), Some(3)], gap: 240, standby: Some(700) };
    assert_eq!(found.recoveries, [recovery]);
}
