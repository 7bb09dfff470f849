//! Newcomers who come so fast that the relays at which they enter admit them from blocks.

use panorelay_client::viewer::Output;
use panorelay_proto::wire::Reason;

use crate::calls::{ingest, running};
use crate::knocks::is_watching;
use crate::locks::not_homes;
use crate::refusals::refusals;
use crate::room::{act, join, watched};
use crate::tickets::{LINK, knock, replace_link};
use crate::world::World;

/// Adds a viewer every 2 ms, at these relays and their shards in turn. Returns each one's node.
fn rush(world: &mut World, entries: &[usize], count: usize) -> Vec<usize> {
    let arrive = |&entry: &usize| {
        world.run(2);
        world.add_viewer(entry)
    };
    entries.iter().cycle().take(count).map(arrive).collect()
}

const ALL: [usize; 6] = [0, 1, 2, 3, 4, 5];

#[test]
fn a_tours_newcomers_keep_their_first_connection() {
    let mut world = running(3, 10_000.0, 0);
    rush(&mut world, &ALL, 400);
    world.run(100);
    let before = world.dialled();
    rush(&mut world, &ALL, 200);
    world.run(1000);
    assert!(world.dialled() - before < 450, "{} for 200", world.dialled() - before);
    world.kill(ingest(&world));
    world.run(2000);
    world.assert_all_well(500);
}

#[test]
fn newcomers_of_a_rush_are_admitted_without_a_word_from_either_home() {
    let mut world = running(4, 10_000.0, 0);
    let third = not_homes(&world)[0].0 as usize;
    rush(&mut world, &[third], 400);
    world.is_cut = Box::new(|_, _| true);
    let late = rush(&mut world, &[third], 20);
    world.run(50);
    assert!(late.iter().all(|&node| watched(&world, node).edge.is_some()));
}

#[test]
fn a_lock_in_a_rush_keeps_all_who_were_admitted_and_lets_in_nobody_later() {
    for count in (400..450).step_by(12) {
        let mut world = running(4, 10_000.0, 0);
        let guide = join(&mut world, "guide", "Gus");
        let early = rush(&mut world, &ALL, count);
        act(&mut world, guide, |viewer, _, net| viewer.lock(true, net));
        let meanwhile = rush(&mut world, &ALL, 25);
        let late = rush(&mut world, &ALL, 100);
        world.run(1500);
        world.kill(ingest(&world));
        world.run(1500);
        for node in early.into_iter().chain(meanwhile) {
            let viewer = watched(&world, node);
            assert!(!viewer.notes.iter().any(|it| matches!(it, Output::Dropped(_))), "{count}");
            assert_eq!(is_watching(&world, node), viewer.edge.is_some());
        }
        assert!(late.iter().all(|&node| watched(&world, node).edge.is_none()));
    }
}

#[test]
fn whoever_gets_a_seat_of_a_block_beyond_a_cut_after_the_lock_is_out_once_that_is_heard() {
    let mut world = running(4, 10_000.0, 0);
    let (guide, far) = (join(&mut world, "guide", "Gus"), not_homes(&world)[0]);
    rush(&mut world, &[far.0 as usize], 400);
    world.is_cut = Box::new(move |from, to| from == far || to == far);
    act(&mut world, guide, |viewer, _, net| viewer.lock(true, net));
    let late = rush(&mut world, &[far.0 as usize], 40);
    world.run(2000);
    assert!(late.iter().any(|&node| watched(&world, node).edge.is_some()));
    assert!(!late.iter().any(|&node| is_watching(&world, node)));
    world.is_cut = Box::new(|_, _| false);
    world.run(3000);
    assert!(!late.iter().any(|&node| is_watching(&world, node)));
}

#[test]
fn a_rush_takes_all_the_seats_that_the_owner_allows_and_no_more() {
    let mut world = running(4, 10_000.0, 0);
    *world.keys.max_viewers.lock().unwrap() = Some(300);
    rush(&mut world, &ALL, 600);
    world.run(500);
    assert_eq!(world.viewers().filter(|it| it.edge.is_some()).count(), 300);
}

#[test]
fn a_rush_fills_a_cluster_no_more_and_no_less_than_a_trickle_does() {
    let admitted = [2, 40].map(|apart_ms| {
        let mut world = running(3, 30.0, 0);
        for entry in 0..500 {
            world.add_viewer(entry);
            world.run(apart_ms);
        }
        world.run(500);
        let admitted = world.viewers().filter(|it| it.edge.is_some()).count();
        assert!(admitted + refusals(&world).len() >= 500 && admitted < 400);
        admitted
    });
    assert!(admitted[0].abs_diff(admitted[1]) < admitted[1] / 20, "{admitted:?}");
}

#[test]
fn a_relay_that_has_yet_to_hear_of_a_replaced_link_admits_nobody_by_it_in_a_rush() {
    let mut world = running(4, 10_000.0, 0);
    let behind = not_homes(&world)[0];
    *world.keys.behind.lock().unwrap() = vec![behind];
    rush(&mut world, &[behind.0 as usize], 400);
    replace_link(&world, LINK);
    rush(&mut world, &[behind.0 as usize], 500);
    let stranger = knock(&mut world, behind.0, LINK);
    assert_eq!(stranger.refusal(&world), Some(Reason::Denied));
}
