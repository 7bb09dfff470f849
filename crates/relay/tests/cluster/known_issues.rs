//! Open bugs of access and of calls. Each test asserts the right behaviour, and is expected to fail.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use panorelay_client::viewer::Config;
use panorelay_client::viewer::replay::Command;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Manifest, RecordMode};
use panorelay_proto::replay::Subject;
use panorelay_proto::room::{Order, Ruling};
use panorelay_proto::take::Take;
use panorelay_proto::unit::Level;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::Reason;
use panorelay_relay::{ReplayAnswer, ReplayRequest, StoredTake};

use crate::calls::{ingest, ranked, running};
use crate::decisions::{guard, leave, restart, rule, stop_camera};
use crate::knocks::{close_page, is_watching, last_refusal, open_page};
use crate::locks::{cut_links, heal, homes_and_others, show, stay};
use crate::room::{act, join, room, watched};
use crate::runs::order;
use crate::tickets::{LINK, door, knock, publish_at};
use crate::world::{TOKEN, World, take, unit};

#[test]
#[should_panic(expected = "it came after the lock, and stays")]
fn known_issue_a_newcomer_stays_if_the_catalog_brings_the_owners_lock_across_a_partition() {
    let mut world = running(8, 1000.0, 0);
    let home = ingest(&world).0;
    let enter = |world: &mut World| {
        let ticket = knock(world, home, LINK).ticket(world);
        show(world, home, ticket)
    };
    let old = enter(&mut world);
    stay(&mut world, &[old], 30_000);
    let has_no_part = |relay: &RelayId| world.hall().iter().all(|(id, _)| id != relay);
    let far = Vec::from_iter((0..8).map(RelayId).filter(has_no_part));
    let owners = far[0];
    world.keys.date_s.store(world.now().0 as u64 / 1_000_000, Ordering::Relaxed);
    world.is_cut = Box::new(move |from, to| far.contains(&from) != far.contains(&to));
    stay(&mut world, &[old], 3000);
    assert!(order(&mut world, owners.0, Some(Order::Lock)).pending);
    let late = enter(&mut world);
    stay(&mut world, &[old, late], 30_000);
    assert!(late.was_fed(&world), "the homes had heard of the lock");
    assert_eq!(knock(&mut world, home, LINK).refusal(&world), Some(Reason::Locked));
    heal(&mut world);
    stay(&mut world, &[old, late], 10_000);
    assert_eq!(old.refusal(&world), None);
    assert_eq!(late.refusal(&world), Some(Reason::Locked), "it came after the lock, and stays");
}

/// Whether a stranger gets past a guide's lock, if the date jumps while the catalog is out and all relays then restart.
fn is_open_after_a_jump(jump_s: u64) -> bool {
    let (mut world, guide) = guard(running(2, 1000.0, 0).with_disks());
    leave(&mut world, guide);
    stop_camera(&mut world);
    world.run(60_000);
    let mut world = world.without_catalog();
    (0..2).for_each(|relay| world.kill(RelayId(relay)));
    world.keys.date_s.store(70 + jump_s, Ordering::Relaxed);
    // A relay that starts has only the date by which to age what it has saved.
    for (_, saved_at) in world.disks.iter_mut().flatten().flat_map(|(_, disk)| disk.values_mut()) {
        *saved_at -= TimeDelta::secs(jump_s as f64);
    }
    restart(&mut world, &[0, 1]);
    world.add_camera(0, take(2));
    world.run(2000);
    let stranger = knock(&mut world, 0, LINK);
    world.run(5000);
    stranger.is_assigned(&world)
}

#[test]
#[should_panic(expected = "a stranger is in")]
fn known_issue_a_guides_lock_lapses_if_its_witnesses_restart_after_a_jump_of_the_date() {
    assert!(!is_open_after_a_jump(0), "the restart alone ends the lock");
    assert!(!is_open_after_a_jump(700), "a stranger is in");
}

#[test]
#[should_panic(expected = "the removed viewer is back")]
fn known_issue_a_removed_viewer_returns_by_a_shared_link() {
    let mut world = running(2, 1000.0, 0);
    let (guide, mal) = (join(&mut world, "guide", "gus"), open_page(&mut world, "mal", None));
    world.run(2500);
    let seat = room(&world, mal).you;
    rule(&mut world, guide, seat, Ruling::Removed);
    world.run(1500);
    assert_eq!(last_refusal(&world, mal), Some(Reason::Removed));
    close_page(&mut world, mal);
    let mal = open_page(&mut world, "mal", None);
    world.run(2000);
    assert!(!is_watching(&world, mal), "the removed viewer is back");
}

#[test]
#[should_panic(expected = "the lock is confirmed, and does not hold")]
fn known_issue_an_order_beside_the_later_of_two_cameras_is_confirmed_across_a_partition() {
    let mut world = World::new(6, 1000.0);
    world.island = (3..6).map(RelayId).collect();
    world.add_camera(0, take(1));
    world.run(8000);
    world.catalog.cut_off = (0..3).map(RelayId).collect();
    world.islander = Some(world.add_camera(3, take(2)));
    world.run(12_000);
    assert!(knock(&mut world, 0, LINK).is_assigned(&world), "the earlier take is not served");
    let is_pending = order(&mut world, 3, Some(Order::Lock)).pending;
    let holds = !knock(&mut world, 0, LINK).is_assigned(&world);
    assert!(is_pending || holds, "the lock is confirmed, and does not hold");
}

#[test]
#[should_panic(expected = "an open call is said to have ended")]
fn known_issue_a_relay_beyond_a_partition_says_that_a_reopened_call_has_ended() {
    let mut world = World::new(3, 1000.0);
    assert!(!order(&mut world, 0, Some(Order::End)).pending);
    world.run(10_000);
    world.island = vec![RelayId(1), RelayId(2)];
    world.catalog.cut_off = vec![RelayId(0)];
    let state = order(&mut world, 1, Some(Order::Open));
    assert_eq!((state.ended, state.pending), (false, false));
    world.run(10_000);
    let viewer = knock(&mut world, 0, LINK);
    world.run(5000);
    assert_ne!(viewer.refusal(&world), Some(Reason::Ended), "an open call is said to have ended");
}

#[test]
#[should_panic(expected = "the camera is refused after the opening")]
fn known_issue_a_relay_that_hears_of_an_end_only_from_another_refuses_a_camera_after_the_opening() {
    let mut world = World::new(4, 1000.0);
    assert!(!order(&mut world, 0, Some(Order::End)).pending);
    world.run(10_000);
    restart(&mut world, &[2]);
    world.island = vec![RelayId(3)];
    assert!(!order(&mut world, 3, Some(Order::Open)).ended);
    world.island.clear();
    world.is_cut = Box::new(|from, to| [from, to].contains(&RelayId(3)));
    let camera = publish_at(&mut world, 2, TOKEN, None, 3_600_000);
    world.run(2000);
    let refusal = camera.refusal(&world);
    assert_ne!(refusal, Some(Reason::Ended), "the camera is refused after the opening");
}

/// Whether a new take is shown while the catalog is out of reach, and so many of five relays are dead.
fn is_shown_without(dead: usize) -> bool {
    let mut world = World::new(5, 1000.0).without_catalog().with_disks();
    let ranks = ranked(&world.members);
    ranks[5 - dead..].iter().for_each(|&relay| world.kill(relay));
    world.add_camera(ranks[0].0 as usize, take(1));
    let viewer = world.add_viewer(ranks[0].0 as usize);
    world.run(20_000);
    assert!(world.hall().iter().any(|(_, call)| call.camera), "no relay has the camera");
    is_watching(&world, viewer)
}

#[test]
#[should_panic(expected = "the take has no viewers")]
fn known_issue_a_new_take_is_not_shown_without_the_catalog_and_three_witnesses() {
    assert!(is_shown_without(2), "three witnesses are too few");
    assert!(is_shown_without(3), "the take has no viewers");
}

#[test]
#[should_panic(expected = "the last place is refused")]
fn known_issue_a_viewer_whose_answer_is_late_holds_two_places() {
    // By then its relay has passed the request on, and has yet to get the answer.
    for pause_ms in [None, Some(50)] {
        let (mut world, [entry, _]) = homes_and_others();
        *world.keys.max_viewers.lock().unwrap() = Some(2);
        world.run(3000);
        let first = world.add_viewer(entry.0 as usize);
        if let Some(pause_ms) = pause_ms {
            world.run(pause_ms);
            world.pause(entry);
        }
        world.run(1000);
        assert!(is_watching(&world, first), "the first viewer is not in");
        let home = ingest(&world).0;
        let is_in = knock(&mut world, home, LINK).is_assigned(&world);
        assert!(is_in || pause_ms.is_some(), "the call is full although nobody is late");
        assert!(is_in, "the last place is refused");
    }
}

/// The Mbit/s that one named viewer is sent in replays at these relays, with a budget of 1.5.
fn mbps_of_replays(relays: &[u32]) -> f64 {
    let mut world = World::new(2, 1000.0);
    *world.keys.budget.lock().unwrap() = Some(Rate::mbps(1.5));
    let take = Take { level_rates: [0.8, 1.6, 2.4].map(Rate::mbps), ..take(1) };
    let mut manifest = Manifest::new("hall".parse().unwrap(), take.clone());
    manifest.saved = (0..1000).into();
    let holders = vec![RelayId(0), RelayId(1)];
    let stored = Arc::new(StoredTake { manifest, is_over: true, holders, is_doubtful: false });
    let answer = |request| match request {
        ReplayRequest::Find(name, _) => vec![ReplayAnswer::Found(name, Ok(vec![stored.clone()]))],
        ReplayRequest::Read(_, frames) => {
            let take = &take;
            let film = |frame| {
                let captured = Time(40_000 * i64::from(frame));
                take.tracks().map(move |track| unit(take, track, frame, captured))
            };
            let (key, first) = (stored.manifest.key(), frames.start);
            let units = ReplayAnswer::Units(key.clone(), first, frames.flat_map(film).collect());
            vec![units, ReplayAnswer::Read(key, first, false)]
        }
    };
    let serve = |world: &mut World, seconds: u32| {
        for relay in [0, 1].repeat(20 * seconds as usize) {
            world.run(25);
            world.each_shard(RelayId(relay), |now, shard, net| {
                let answers = Vec::from_iter(shard.replay_requests().flat_map(answer));
                answers.into_iter().for_each(|it| shard.on_replay_answer(now, it, net));
            });
        }
    };
    let mut windows = Vec::new();
    for &relay in relays {
        let (entries, token) = (vec![door(&world, relay)], "good for ann".into());
        let window = world.add_viewer_with(0, |config| Config { entries, token, ..config });
        act(&mut world, window, |it, _, _| it.play_recording(Subject::Recording(take.id)));
        windows.push(window);
    }
    serve(&mut world, 1);
    for &window in &windows {
        act(&mut world, window, |it, now, _| it.control(now, Command::Seek(take.id, 0)));
    }
    serve(&mut world, 10);
    assert!(windows.iter().all(|&it| is_watching(&world, it)), "a replay does not play");
    world.wires.bytes = windows.iter().map(|&it| (it, (0, 0))).collect();
    serve(&mut world, 10);
    let edges = BTreeSet::from_iter(windows.iter().filter_map(|&it| watched(&world, it).edge));
    assert_eq!(edges.len(), relays.len(), "they are not at different relays");
    Rate::of(world.wires.bytes.values().map(|it| it.0).sum(), TimeDelta::secs(10.0)).as_mbps()
}

#[test]
#[should_panic(expected = "two replays are sent")]
fn known_issue_a_named_viewers_replays_at_two_relays_each_have_the_whole_budget() {
    let [one, two] = [&[0][..], &[0, 1]].map(mbps_of_replays);
    assert!((0.8..=1.5).contains(&one), "one replay is sent {one} Mbit/s");
    assert!(two <= 1.5, "two replays are sent {two} Mbit/s");
}

/// The level that a viewer has who reaches only the second home, once that has lost the first.
fn level_beyond_a_split(record: RecordMode) -> Option<Level> {
    let mut world = World::new(2, 1000.0);
    world.add_camera_of("hall", 0, take(1), record);
    let viewer = world.add_viewer(0);
    world.run(3000);
    let first = ingest(&world);
    world.deserted = Some(first);
    world.run(5000);
    assert!(watched(&world, viewer).level > Some(Level::Low), "it is soft before the split");
    cut_links(&mut world, [first; 2]);
    world.run(15_000);
    assert!(is_watching(&world, viewer) && watched(&world, viewer).edge != Some(first));
    watched(&world, viewer).level
}

#[test]
#[should_panic(expected = "it has only the low level")]
fn known_issue_viewers_of_a_recorded_call_have_only_the_low_level_beyond_a_split() {
    assert!(level_beyond_a_split(RecordMode::Off) > Some(Level::Low));
    assert!(level_beyond_a_split(RecordMode::Top) > Some(Level::Low), "it has only the low level");
}

#[test]
#[should_panic(expected = "the order waits for the operator")]
fn known_issue_an_order_stays_pending_at_witnesses_with_new_disks_while_a_relay_is_down() {
    let mut world = World::new(3, 1000.0).with_disks();
    let dead = RelayId(9);
    let set_down = |world: &mut World, down: BTreeMap<_, _>| {
        for relay in (0..3).map(RelayId) {
            world.each_shard(relay, |_, shard, _| {
                shard.set_roster(down.clone(), BTreeSet::new(), true);
                shard.set_new_disk(true);
            });
        }
    };
    set_down(&mut world, [(dead, Default::default())].into());
    assert!(order(&mut world, 2, Some(Order::Lock)).locked);
    world.run(60_000);
    let was_pending = order(&mut world, 2, None).pending;
    set_down(&mut world, BTreeMap::new());
    assert!(!order(&mut world, 2, None).pending, "giving the relay up does not help");
    assert!(!was_pending, "the order waits for the operator");
}
