//! A cut between the guide's relays and the camera's: what holds, and what the guide is told.

use panorelay_proto::access::ViewerId;
use panorelay_proto::member::RelayId;
use panorelay_proto::room::Ruling;
use panorelay_proto::wire::{Message, Reason};

use crate::calls::{ingest, ranked, running};
use crate::decisions::{rule, stop_camera};
use crate::locks::{
    EVE, GUS, cut_links, cut_off, heal, homes_and_others, lock, not_homes, remove, show, stay,
};
use crate::refusals::relays;
use crate::returns::guide_at;
use crate::room::{join, room};
use crate::tickets::{LINK, Puppet, admitted, door, knock, publish_at};
use crate::world::{TOKEN, World, take};

/// Cuts a guide's relays off from the ingest, where a viewer watches, and removes that viewer.
/// Returns whether it is put out within a second and a half. If not, the guide must be told so, and the
/// viewer be out soon after the cut.
fn is_removed_across_a_cut(
    mut world: World,
    far: [RelayId; 2],
    cut: fn(&mut World, [RelayId; 2]),
) -> bool {
    let guides = [(far[0], GUS), (far[1], EVE)].map(|it| guide_at(&mut world, it.0.0, it.1));
    let (token, address) = ("good listener for mal", door(&world, ingest(&world).0));
    let ticket = admitted(&mut world, token);
    let all = [guides[0], guides[1], Puppet::join(&mut world, address, token, ticket)];
    // The ingest is not alone either, so the camera has no reason to leave it.
    let others = (0..4).filter(|&it| !far.contains(&RelayId(it)));
    let near: Vec<_> = others.map(|it| (it, format!("good guide for {it}"))).collect();
    let near = near.iter().map(|(relay, token)| guide_at(&mut world, *relay, token));
    let all: Vec<_> = all.into_iter().chain(near).collect();
    stay(&mut world, &all, 2000);
    cut(&mut world, far);
    stay(&mut world, &all, 5000);
    assert_eq!(door(&world, ingest(&world).0), address);
    remove(&mut world, guides[0], ViewerId::named("mal").into());
    stay(&mut world, &all, 1500);
    let is_removed = all[2].refusal(&world) == Some(Reason::Removed);
    assert!(is_removed || is_pending(&world, guides[0]), "the guide takes the viewer for removed");
    heal(&mut world);
    stay(&mut world, &all, 5000);
    assert_eq!(all[2].refusal(&world), Some(Reason::Removed));
    is_removed
}

#[test]
fn the_camera_carries_a_removal_across_a_cut_between_its_homes() {
    let (world, others) = homes_and_others();
    let second = (0..4).map(RelayId).find(|it| !others.contains(it) && *it != ingest(&world));
    assert!(is_removed_across_a_cut(world, [others[0], second.unwrap()], cut_off));
}

#[test]
fn the_catalog_carries_a_removal_across_a_cut_that_keeps_the_guide_from_both_homes() {
    let world = running(4, 1000.0, 0);
    let far = not_homes(&world);
    assert!(is_removed_across_a_cut(world, far, cut_links), "the removed viewer still watches");
}

#[test]
fn a_removal_is_pending_for_as_long_as_a_cut_keeps_it_from_both_homes_and_the_catalog() {
    let (world, far) = homes_and_others();
    assert!(!is_removed_across_a_cut(world, far, cut_off), "something has crossed the cut");
}

#[test]
fn whoever_gets_in_beyond_a_cut_just_after_the_lock_is_out_once_that_is_heard() {
    let (mut world, far) = homes_and_others();
    let (home, guide) = (ingest(&world).0, guide_at(&mut world, far[0].0, GUS));
    let peer = guide_at(&mut world, far[1].0, EVE);
    stay(&mut world, &[guide, peer], 2000);
    cut_off(&mut world, far);
    stay(&mut world, &[guide, peer], 5000);
    lock(&mut world, guide);
    stay(&mut world, &[guide, peer], 500);
    let newcomer = knock(&mut world, home, LINK);
    stay(&mut world, &[guide, peer], 500);
    let ticket = newcomer.ticket(&world);
    let late = show(&mut world, home, ticket);
    stay(&mut world, &[guide, peer, late], 2000);
    heal(&mut world);
    stay(&mut world, &[guide, peer, late], 2000);
    assert_eq!(knock(&mut world, home, LINK).refusal(&world), Some(Reason::Locked));
    assert_eq!(late.refusal(&world), Some(Reason::Locked), "the newcomer stays");
}

/// Whether a guide was last told that a decision may not hold.
pub fn is_pending(world: &World, guide: Puppet) -> bool {
    let last = guide.messages(world).iter().rev().find_map(|message| match message {
        Message::Room(update) => Some(update.pending),
        _ => None,
    });
    last.expect("it has been told of the room")
}

#[test]
fn a_guide_is_told_for_as_long_as_a_cut_keeps_a_decision_from_the_homes() {
    for (wait_ms, is_lock, is_alone) in [0, 300, 5000]
        .into_iter()
        .flat_map(|ms| [(ms, true, false), (ms, false, false), (ms, true, true), (ms, false, true)])
    {
        let case = format!("{wait_ms} ms after the cut, lock {is_lock}, alone {is_alone}");
        let (mut world, far) = homes_and_others();
        let guides = [(far[0], GUS), (far[1], EVE)].map(|it| guide_at(&mut world, it.0.0, it.1));
        let listen = |world: &mut World, ms| stay(world, &guides, ms);
        listen(&mut world, 2000);
        remove(&mut world, guides[0], ViewerId::named("first").into());
        listen(&mut world, 1500);
        assert!(!is_pending(&world, guides[0]));
        cut_off(&mut world, if is_alone { [far[0]; 2] } else { far });
        listen(&mut world, wait_ms);
        if is_lock {
            lock(&mut world, guides[0]);
        } else {
            remove(&mut world, guides[0], ViewerId::named("mal").into());
        }
        for _ in 0..20 {
            listen(&mut world, 500);
            assert!(is_pending(&world, guides[0]), "{case}");
        }
        heal(&mut world);
        listen(&mut world, 5000);
        assert!(!is_pending(&world, guides[0]), "{case}");
    }
}

#[test]
fn a_decision_is_confirmed_soon_at_any_relay_while_any_other_is_dead() {
    for (relay, dead) in (0..3).flat_map(|relay| [1, 2].map(|step| (relay, (relay + step) % 3))) {
        let mut world = running(3, 1000.0, 0);
        let guide = guide_at(&mut world, relay, GUS);
        stay(&mut world, &[guide], 2000);
        world.kill(RelayId(dead));
        lock(&mut world, guide);
        stay(&mut world, &[guide], 2000);
        assert!(!is_pending(&world, guide), "at relay {relay} without {dead}");
        assert_eq!(knock(&mut world, relay, LINK).refusal(&world), Some(Reason::Locked));
    }
}

#[test]
fn a_guide_who_can_reach_the_homes_itself_takes_a_removal_across_a_cut() {
    for wait_ms in [0, 200, 400, 700, 1000, 1500, 5000] {
        // The guide comes while the best two relays are down, and the next take goes to those.
        let mut world = World::new(4, 1000.0);
        let (ranked, list) = (ranked(&world.members), world.members.clone().into());
        let far = [ranked[2], ranked[3]];
        ranked[..2].iter().for_each(|&relay| world.kill(relay));
        world.add_camera(far[0].0 as usize, take(1));
        world.run(3000);
        let guide = join(&mut world, "guide", "gus");
        world.run(3000);
        ranked[..2].iter().for_each(|&relay| world.start(relay, &list));
        stop_camera(&mut world);
        world.add_camera(ranked[0].0 as usize, take(2));
        world.run(3000);
        let (token, address) = ("good listener for mal", door(&world, ranked[0].0));
        let ticket = admitted(&mut world, token);
        let mal = Puppet::join(&mut world, address, token, ticket);
        stay(&mut world, &[mal], 3000);
        assert!(relays(&world, guide).iter().all(|it| far.contains(&it.unwrap())));
        cut_off(&mut world, far);
        stay(&mut world, &[mal], wait_ms);
        rule(&mut world, guide, ViewerId::named("mal").into(), Ruling::Removed);
        stay(&mut world, &[mal], 1000);
        assert_eq!(mal.refusal(&world), Some(Reason::Removed), "{wait_ms} ms after the cut");
        world.run(2000);
        assert!(!room(&world, guide).pending);
    }
}

#[test]
fn a_lock_puts_out_nobody_who_came_just_before_it_though_the_relays_clocks_began_apart() {
    for relay in 0..2 {
        // Each relay starts a clock for a camera of its own, 800 ms after the other.
        let mut world = World::new(2, 1000.0);
        world.is_cut = Box::new(|from, to| from != to);
        for first in 0..2 {
            publish_at(&mut world, first, TOKEN, None, u64::from(first) + 1);
            world.run(500);
        }
        world.run(500);
        heal(&mut world);
        world.add_camera(0, take(3));
        world.run(5000);
        let guide = guide_at(&mut world, relay, GUS);
        stay(&mut world, &[guide], 2000);
        let ticket = knock(&mut world, 1 - relay, LINK).ticket(&world);
        let early = show(&mut world, 1 - relay, ticket);
        lock(&mut world, guide);
        stay(&mut world, &[guide, early], 2000);
        assert_eq!(knock(&mut world, relay, LINK).refusal(&world), Some(Reason::Locked));
        assert!(early.was_fed(&world) && early.refusal(&world).is_none(), "locked at {relay}");
    }
}
