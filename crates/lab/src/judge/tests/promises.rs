//! Each violation, caught alone.

use super::*;

#[test]
fn a_frame_without_its_base_breaks_sphere() {
    let mut world = World::new();
    world.viewer.shown[50].units.remove(0);
    world.expect(&[("sphere", 1)], &[]);
}

#[test]
fn over_half_a_second_without_a_frame_is_a_freeze_even_after_a_fault() {
    let mut world = World::new();
    world.strike(FaultKind::Kill, 2, 5000, None);
    world.skip(5040..5480);
    assert_eq!(world.expect(&[], &[]).faults[0].longest_freeze_ms, 480);
    world.skip(5040..5520);
    let report = world.expect(&[("freeze", 1)], &[]);
    assert_eq!((report.longest_freeze_ms, report.faults[0].sharp_again_p99_ms), (520, 520));
}

#[test]
fn a_viewer_lacks_a_standby_from_a_fault_at_either_of_its_relays_until_a_third_has_welcomed_it() {
    for (relay, until_ms, expected_ms) in
        [(2, None, 1300), (1, None, 1300), (1, Some(5400), 400), (3, None, 0)]
    {
        let mut world = World::new();
        let notes = [(50, Note::Standby(1)), (6200, Note::Standby(0)), (6300, Note::Welcome(0))];
        world.viewer.notes.extend(notes.map(|(at_ms, note)| (ms(at_ms), note)));
        world.strike(FaultKind::Kill, relay, 5000, until_ms);
        assert_eq!(world.report().faults[0].new_standby_ms, expected_ms);
    }
}

#[test]
fn a_freeze_counts_only_while_both_links_had_twice_the_base() {
    let mut world = World::new();
    world.skip(5040..6000);
    world.link(5000, 1.9);
    world.link(5500, 25.0);
    world.expect(&[], &["time_frozen", "stall_ms_per_min"]);
    world.link(5480, 2.0);
    world.link(6000, 25.0);
    world.expect(&[("freeze", 1)], &["time_frozen", "stall_ms_per_min"]);
    world.run.cameras[0].uplink.extend([(ms(4900), Rate::ZERO), (ms(5300), Rate::mbps(150.0))]);
    world.expect(&[], &["time_frozen", "stall_ms_per_min"]);
}

#[test]
fn a_picture_that_stops_for_good_or_never_starts_is_a_freeze() {
    let mut world = World::new();
    world.skip(39_400..END_MS);
    world.expect(&[("freeze", 1)], &["time_frozen", "stall_ms_per_min"]);
    world.skip(0..END_MS);
    world.expect(&[("freeze", 1)], &["p99_less_3_rtt_ms"]);
}

#[test]
fn a_camera_that_restarts_has_as_long_to_join_as_a_viewer() {
    for (first_picture_ms, freezes) in [(9060, 0), (9070, 1)] {
        let mut world = World::new();
        world.skip(5240..END_MS);
        world.run.cameras[0].takes[0].captured.truncate(126);
        let (take, at) = (TakeId(8), ms(first_picture_ms));
        for (frame, captured) in [(0, ms(8000)), (1, at)] {
            world.run.cameras[0].made(captured, &Header { take, ..header(Track::BASE, frame) });
        }
        world.viewer.received.push(Received { at, take, ..world.viewer.received[0] });
        world.viewer.shown.push(Shown { at, take, frame: 0, units: vec![(Track::BASE, 0)] });
        assert_eq!(world.report().violations.freeze, freezes);
    }
}

#[test]
fn a_tile_of_another_frame_is_mixed() {
    let mut world = World::new();
    world.viewer.shown.remove(49);
    world.viewer.shown[49].units[5].1 = 49;
    world.expect(&[("mixed", 1)], &[]);
}

#[test]
fn a_frame_shown_again_breaks_order_on_every_tile() {
    let mut world = World::new();
    world.viewer.shown[51] =
        Shown { at: world.viewer.shown[51].at, ..world.viewer.shown[50].clone() };
    world.expect(&[("order", 32)], &[]);
}

#[test]
fn a_new_take_may_start_from_frame_zero_but_the_old_may_not_return() {
    let mut world = World::new();
    let (take, at) = (TakeId(8), ms(39_950));
    world.run.cameras[0].made(at, &Header { take, ..header(Track::BASE, 0) });
    world.viewer.received.push(Received { at, take, ..world.viewer.received[0] });
    world.viewer.shown.insert(994, Shown { at, take, frame: 0, units: vec![(Track::BASE, 0)] });
    world.expect(&[("order", 32)], &[]);
}

#[test]
fn a_bad_checksum_corrupts_the_unit_and_its_descendants() {
    let mut world = World::new();
    let track = Track::of(Tile(0), Level::Top);
    let unit = world.viewer.received.iter_mut().find(|u| (u.track, u.frame) == (track, 57));
    unit.unwrap().checksum ^= 1;
    world.expect(&[("corrupt", 3)], &[]);
}

#[test]
fn an_ancestor_that_comes_after_the_display_is_an_incomplete_chain() {
    let mut world = World::new();
    let keyframe = world.viewer.received.iter_mut().find(|unit| unit.frame == 50).unwrap();
    keyframe.at = world.viewer.shown[52].at;
    world.expect(&[("corrupt", 2)], &[]);
}

#[test]
fn a_viewer_dropped_or_refused_after_admission_is_evicted() {
    for note in [Note::Dropped, Note::Refused] {
        let mut world = World::new();
        world.viewer.notes.push((ms(9000), note));
        assert_eq!(world.expect(&[("evicted", 1)], &[]).viewers.refused, 0);
    }
}

#[test]
fn saving_before_the_second_sync_is_early() {
    let mut world = World::new();
    let late = world.run.cameras[0].synced.iter_mut().rfind(|(_, _, unit)| unit.2 == 59).unwrap();
    late.0 += TimeDelta::ms(101);
    world.expect(&[("saved_early", 1)], &[]);
}

#[test]
fn two_syncs_on_one_relay_are_one() {
    let mut world = World::new();
    let synced = world.run.cameras[0].synced.iter_mut();
    synced.filter(|(_, _, unit)| unit.2 == 59).for_each(|(_, relay, _)| *relay = 0);
    world.expect(&[("saved_early", 1)], &[]);
}

#[test]
fn two_syncs_in_one_of_two_zones_are_early_unless_the_archive_has_the_frame() {
    let mut world = World::new();
    world.run.scenario.cluster.zones = 2;
    assert_eq!(world.report().violations.saved_early, 0);
    let camera = &mut world.run.cameras[0];
    camera.synced.iter_mut().filter(|it| it.1 == 1).for_each(|it| it.1 = 2);
    let saved = camera.saved.iter().map(|it| it.frames.len() as u64).sum::<u64>();
    assert_eq!(world.report().violations.saved_early, saved);
    let camera = &mut world.run.cameras[0];
    camera.archived = camera.synced.iter().map(|&(at, _, unit)| (at, unit)).collect();
    assert_eq!(world.report().violations.saved_early, 0);
}

#[test]
fn a_new_holder_without_the_ancestors_saves_early() {
    let mut world = World::new();
    let synced = world.run.cameras[0].synced.iter_mut();
    synced
        .filter(|(_, relay, unit)| *relay == 1 && unit.2 >= 56)
        .for_each(|(_, relay, _)| *relay = 3);
    world.expect(&[("saved_early", 4)], &[]);
}

/// The recording's units of one frame, of which there are 33.
fn recorded(frame: usize) -> Range<usize> {
    33 * frame..33 * (frame + 1)
}

fn spoil_recording(spoil: impl Fn(&mut Vec<Kept>)) -> World {
    let mut world = World::new();
    spoil(&mut world.run.cameras[0].read_back.as_mut().unwrap().units);
    world
}

#[test]
fn a_saved_frame_that_is_missing_altered_misplaced_or_undecodable_is_lost() {
    spoil_recording(|units| drop(units.drain(recorded(59)))).expect(&[("saved_lost", 1)], &[]);
    spoil_recording(|units| units[recorded(59)][9].3.2 ^= 1).expect(&[("saved_lost", 1)], &[]);
    let swapped = recorded(59).start..recorded(60).end;
    spoil_recording(|units| units[swapped.clone()].rotate_left(33))
        .expect(&[("saved_lost", 1)], &[]);
    spoil_recording(|units| _ = units.remove(recorded(50).start))
        .expect(&[("saved_lost", 10)], &[]);
}

#[test]
fn a_loss_is_excused_only_if_both_holders_failed_within_ten_seconds() {
    use FaultKind::{Kill, Wipe};
    let cases = [
        ((Wipe, 5000, Some(6000)), (Kill, 14_900, None), 0),
        ((Wipe, 5000, Some(6000)), (Kill, 15_000, None), 1),
        ((Wipe, 5000, Some(6000)), (Kill, 5000, Some(30_000)), 1),
        ((Wipe, 1000, Some(1500)), (Wipe, 5000, Some(6000)), 1),
    ];
    for (one, other, lost) in cases {
        let mut world = spoil_recording(|units| drop(units.drain(recorded(59))));
        world.strike(one.0, 0, one.1, one.2);
        world.strike(other.0, 1, other.1, other.2);
        assert_eq!(world.report().violations.saved_lost, lost, "{one:?} {other:?}");
    }
}

/// Frame 59 is synced on both holders at 2,460 ms. This is its acknowledgement.
fn save_of_59(world: &mut World) -> &mut Saved {
    &mut world.run.cameras[0].saved[59]
}

#[test]
fn a_wipe_while_the_acknowledgement_is_on_its_way_is_a_holders_failure() {
    // The first holder's wipe, the acknowledgement, whether the second holder is wiped too.
    for (wipe_ms, saved_ms, both, lost) in [
        (2500, 2560, true, 0),
        (2500, 3000, true, 0),
        (2500, 3001, true, 1),
        (2500, 2560, false, 1),
        (2450, 2560, true, 1),
    ] {
        let mut world = spoil_recording(|units| drop(units.drain(recorded(59))));
        save_of_59(&mut world).at = ms(saved_ms);
        world.strike(FaultKind::Wipe, 0, wipe_ms, Some(wipe_ms + 2));
        if both {
            world.strike(FaultKind::Wipe, 1, 7000, None);
        }
        assert_eq!(world.report().violations.saved_lost, lost, "{wipe_ms} {saved_ms} {both}");
    }
}

#[test]
fn a_wipe_before_the_other_holder_synced_excuses_nothing_and_makes_the_save_early() {
    for (second_sync_ms, violations) in [(2490, (0, 0)), (2510, (1, 1))] {
        let mut world = spoil_recording(|units| drop(units.drain(recorded(59))));
        let camera = &mut world.run.cameras[0];
        camera.saved.truncate(60);
        for (at, _, _) in camera.synced.iter_mut().filter(|(_, on, unit)| *on == 1 && unit.2 == 59)
        {
            *at = ms(second_sync_ms);
        }
        world.strike(FaultKind::Wipe, 0, 2500, Some(2502));
        world.strike(FaultKind::Wipe, 1, 7000, None);
        let found = world.report().violations;
        assert_eq!((found.saved_early, found.saved_lost), violations, "{second_sync_ms}");
    }
}

#[test]
fn ancestors_that_were_wiped_do_not_complete_a_chain() {
    let mut world = World::new();
    // Between the syncs of frames 55 and 56. The next keyframe is frame 60.
    world.strike(FaultKind::Wipe, 0, 2310, Some(2320));
    assert_eq!(world.report().violations.saved_early, 4);
}
