//! The room in the catalog: what that keeps, when it lets go, and that nothing waits for it.

use std::sync::atomic::Ordering;

use panorelay_proto::member::RelayId;
use panorelay_proto::room::Order;
use panorelay_proto::units::TimeDelta;
use panorelay_proto::wire::Reason;

use crate::calls::{ranked, running};
use crate::cuts::is_pending;
use crate::decisions::{assert_guarded, guard, leave, restart, stop_camera};
use crate::knocks::{close_page, is_watching, last_refusal, open_page};
use crate::locks::{GUS, lock, show, stay};
use crate::returns::guide_at;
use crate::runs::{finish_take, order};
use crate::tickets::{LINK, knock};
use crate::world::{World, take};

fn keys(world: &World) -> Vec<&str> {
    world.catalog.store.entries().map(|entry| entry.key.as_str()).collect()
}

fn cut_off_from_catalog(world: &mut World, relays: impl IntoIterator<Item = u32>) {
    world.catalog.cut_off = relays.into_iter().map(RelayId).collect();
}

fn restart_everything(world: &mut World) {
    stop_camera(world);
    restart(world, &Vec::from_iter(0..world.members.len() as u32));
    world.add_camera(0, take(2));
    world.run(2000);
}

#[test]
fn relays_without_a_folder_keep_the_lock_when_they_restart_with_the_camera_whatever_the_date() {
    for date_s in [0, 7100] {
        let mut world = running(2, 1000.0, 0);
        let ann = open_page(&mut world, "ann", None);
        let (mut world, guide) = guard(world);
        let ticket = close_page(&mut world, ann);
        leave(&mut world, guide);
        stop_camera(&mut world);
        world.keys.date_s.store(date_s, Ordering::Relaxed);
        restart(&mut world, &[0, 1]);
        let early = knock(&mut world, 0, LINK);
        world.add_camera(0, take(2));
        let ann = open_page(&mut world, "ann", ticket);
        world.run(2000);
        assert!(!early.is_assigned(&world) && is_watching(&world, ann));
        assert_guarded(&mut world);
    }
}

#[test]
fn a_call_starts_as_soon_while_the_catalog_is_out_of_reach_as_without_one() {
    let first_picture_ms = |mut world: World| {
        world.add_camera(0, take(1));
        let viewer = world.add_viewer(1);
        (0..2000).find(|_| {
            world.run(1);
            is_watching(&world, viewer)
        })
    };
    let mut world = World::new(3, 1000.0);
    cut_off_from_catalog(&mut world, 0..3);
    assert_eq!(first_picture_ms(world).unwrap(), first_picture_ms(World::new(3, 1000.0)).unwrap());
}

#[test]
fn a_lock_holds_at_once_without_the_catalog_and_is_pending_until_it_is_stored() {
    let mut world = running(3, 1000.0, 0);
    let guide = guide_at(&mut world, 0, GUS);
    cut_off_from_catalog(&mut world, 0..3);
    lock(&mut world, guide);
    world.run(100);
    assert_eq!(knock(&mut world, 1, LINK).refusal(&world), Some(Reason::Locked));
    stay(&mut world, &[guide], 10_000);
    assert!(is_pending(&world, guide) && keys(&world) == ["rooms/hosts/hall"]);
    cut_off_from_catalog(&mut world, []);
    stay(&mut world, &[guide], 4000);
    assert!(!is_pending(&world, guide));
    assert_eq!(
        keys(&world),
        ["rooms/active/hall", "rooms/hosts/hall", "rooms/state/hall", "seats/hall"]
    );
}

#[test]
fn a_catalog_that_was_lost_gets_a_running_calls_decisions_again() {
    let (mut world, guide) = guard(running(2, 1000.0, 0));
    leave(&mut world, guide);
    world.catalog.store = Default::default();
    world.run(25_000);
    restart_everything(&mut world);
    assert_guarded(&mut world);
}

#[test]
fn a_quiet_call_costs_the_catalog_a_few_reads_a_minute_and_one_key() {
    let mut world = running(4, 1000.0, 0);
    (0..20).for_each(|entry| _ = world.add_viewer(entry));
    world.run(58_000);
    // Each relay lists the rooms four times, and the ingest reads this one as often and writes its hosts.
    assert_eq!(keys(&world), ["rooms/hosts/hall"]);
    assert!(world.catalog.requests <= 23, "{} requests", world.catalog.requests);
}

#[test]
fn a_run_ends_after_ten_idle_minutes_and_only_its_end_is_kept_a_day_later() {
    let (mut world, guide) = guard(running(2, 1000.0, 0));
    leave(&mut world, guide);
    world.run(700_000);
    stop_camera(&mut world);
    world.run(590_000);
    assert!(keys(&world).contains(&"rooms/active/hall"));
    world.run(90_000);
    assert!(keys(&world).contains(&"rooms/idle/hall"));
    world.add_camera(0, take(2));
    world.run(2000);
    assert!(knock(&mut world, 0, LINK).is_assigned(&world));
    stop_camera(&mut world);
    world.run(680_000);
    pass_hours(&mut world, 28);
    assert_eq!(keys(&world), ["rooms/state/hall"]);
}

#[test]
fn the_keys_of_a_call_in_which_nothing_was_decided_go_after_a_day() {
    let mut world = running(2, 1000.0, 0);
    let ann = open_page(&mut world, "ann", None);
    finish_take(&mut world, ann);
    close_page(&mut world, ann);
    world.run(720_000);
    assert!(keys(&world).contains(&"rooms/state/hall"));
    pass_hours(&mut world, 28);
    assert_eq!(keys(&world), [""; 0]);
}

pub fn pass_hours(world: &mut World, hours: u32) {
    for _ in 0..hours {
        world.skip(TimeDelta::secs(3600.0));
        world.run(500);
    }
}

#[test]
fn a_call_whose_relays_cannot_reach_the_catalog_is_not_ended_by_one_that_can() {
    let mut world = running(6, 1000.0, 0);
    let ann = open_page(&mut world, "ann", None);
    let (mut world, guide) = guard(world);
    leave(&mut world, guide);
    let ranked = ranked(&world.members);
    cut_off_from_catalog(&mut world, ranked[..5].iter().map(|relay| relay.0));
    world.run(700_000);
    assert!(keys(&world).contains(&"rooms/idle/hall"));
    cut_off_from_catalog(&mut world, []);
    for round in 0..40 {
        assert_eq!(knock(&mut world, round % 6, LINK).refusal(&world), Some(Reason::Locked));
    }
    assert!(is_watching(&world, ann) && last_refusal(&world, ann).is_none());
    close_page(&mut world, ann);
    restart_everything(&mut world);
    assert_guarded(&mut world);
}

#[test]
fn relays_without_a_folder_that_restart_with_the_camera_admit_no_stranger() {
    for is_locked in [true, false] {
        let mut world = running(2, 1000.0, 0);
        if is_locked {
            let guide;
            (world, guide) = guard(world);
            leave(&mut world, guide);
        }
        cut_off_from_catalog(&mut world, 0..2);
        world.keys.has_lost_copies.store(true, Ordering::Relaxed);
        restart_everything(&mut world);
        let ticket = knock(&mut world, 0, LINK).ticket(&world);
        let stranger = show(&mut world, 0, ticket);
        stay(&mut world, &[stranger], 1000);
        assert!(!stranger.is_assigned(&world));
        assert!(knock(&mut world, 0, "good for ann").is_assigned(&world));
        cut_off_from_catalog(&mut world, []);
        stay(&mut world, &[stranger], 4000);
        assert_eq!(stranger.refusal(&world), is_locked.then_some(Reason::Locked));
        assert!(!stranger.was_fed(&world), "the stranger saw the call");
        assert_eq!(stranger.is_assigned(&world), !is_locked);
    }
}

#[test]
fn relays_that_have_forgotten_a_call_go_by_their_copy_of_it_while_the_catalog_is_down() {
    let ann = "good for ann";
    for (given, token, reason) in
        [(Order::Lock, LINK, Reason::Locked), (Order::End, ann, Reason::Ended)]
    {
        let mut world = running(2, 1000.0, 0);
        world.disks = Some(Default::default());
        order(&mut world, 0, Some(given));
        let disk = world.disks.take().unwrap().remove(&RelayId(0)).unwrap();
        *world.keys.kept.lock().unwrap() = disk.values().next().unwrap().0.decisions.lasting();
        cut_off_from_catalog(&mut world, 0..2);
        stop_camera(&mut world);
        restart(&mut world, &[0, 1]);
        world.add_camera(0, take(2));
        let strangers = Vec::from_iter((0..10).map(|it| knock(&mut world, it % 2, token)));
        world.run(2000);
        assert!(strangers.iter().all(|it| !it.is_assigned(&world)));
        assert_eq!(strangers[9].refusal(&world), Some(reason));
    }
}
