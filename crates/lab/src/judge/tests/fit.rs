//! Recordings that fit the uplink: each save stands for the level that it names.

use panorelay_proto::unit::{Level, Track};
use panorelay_proto::units::Rate;

use super::{World, header, ms, tiles_at};
use crate::history::{CameraLog, Kept};
use crate::scenario::Record;

/// From frame 505 on, in the middle of a chain, the recording is at the low level. That frame is
/// captured at 20.2 s, just after the uplink has fallen.
fn after_a_fall() -> World {
    let mut world = World::new();
    world.run.scenario.calls[0].record = Record::Fit;
    let camera = &mut world.run.cameras[0];
    camera.uplink = vec![(ms(0), Rate::mbps(150.0)), (ms(20_100), Rate::mbps(20.0))];
    let lower = |unit: &mut Kept| {
        if let Some((tile, _)) = unit.1.tile().filter(|_| unit.2 >= 505) {
            *unit = Kept::of_header(&header(Track::of(tile, Level::Low), unit.2));
        }
    };
    camera.synced.iter_mut().for_each(|(_, _, unit)| lower(unit));
    camera.saved[505..].iter_mut().for_each(|saved| saved.level = Some(Level::Low));
    let read_back = camera.read_back.as_mut().unwrap();
    read_back.units.iter_mut().for_each(lower);
    for frame in 500..505 {
        for unit in tiles_at(Level::Low).map(|track| Kept::of_header(&header(track, frame))) {
            camera.synced.extend([(ms(20_300), 0, unit), (ms(20_300), 1, unit)]);
            read_back.ancestors.push(unit);
        }
    }
    world
}

fn violations_if(sabotage: impl Fn(&mut CameraLog)) -> (u64, u64) {
    let mut world = after_a_fall();
    sabotage(&mut world.run.cameras[0]);
    let found = world.report().violations;
    (found.saved_early, found.saved_lost)
}

#[test]
fn a_change_of_level_that_carries_its_chains_breaks_nothing() {
    let report = after_a_fall().report();
    assert_eq!((report.violations.saved_early, report.violations.saved_lost), (0, 0));
    assert!(!report.guards.failed().contains(&"saving"));
}

#[test]
fn a_holder_without_the_ancestors_of_the_new_level_makes_saves_early_until_the_next_keyframe() {
    let is_ancestor = |unit: &Kept| unit.2 == 502 && tiles_at(Level::Low).any(|it| it == unit.1);
    let found =
        violations_if(|it| it.synced.retain(|(_, on, unit)| *on == 0 || !is_ancestor(unit)));
    assert_eq!(found, (5, 0));
}

#[test]
fn an_ancestor_that_is_missing_or_altered_loses_those_frames() {
    assert_eq!(violations_if(|it| _ = it.read_back.as_mut().unwrap().ancestors.pop()), (0, 5));
    assert_eq!(violations_if(|it| it.read_back.as_mut().unwrap().ancestors[0].3.2 ^= 1), (0, 5));
}

#[test]
fn a_save_that_names_another_level_than_the_holders_have_is_early_and_lost() {
    assert_eq!(violations_if(|it| it.saved[700].level = Some(Level::Middle)), (1, 1));
    assert_eq!(violations_if(|it| it.saved[100].level = Some(Level::Low)), (1, 1));
}

#[test]
fn a_recording_of_the_top_level_is_held_to_it_whatever_its_saves_name() {
    let mut world = after_a_fall();
    world.run.scenario.calls[0].record = Record::Top;
    let found = world.report().violations;
    assert_eq!((found.saved_early, found.saved_lost), (495, 495));
}

#[test]
fn saving_below_the_uplinks_level_fails_the_guard_once_a_rise_is_five_seconds_old() {
    for (rise_ms, fails) in [(32_000, false), (29_000, true)] {
        let mut world = after_a_fall();
        world.run.cameras[0].uplink.push((ms(rise_ms), Rate::mbps(50.0)));
        assert_eq!(world.report().guards.failed().contains(&"saving"), fails, "{rise_ms}");
    }
}
