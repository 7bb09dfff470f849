//! Knocking at a locked call, undoing a removal, reloading a page, and what everyone is told.

use panorelay_client::viewer::{Config, Output, RoomEvent};
use panorelay_proto::access::Ticket;
use panorelay_proto::machine::Net;
use panorelay_proto::recording::RecordMode;
use panorelay_proto::room::{CallMarks, Presence, Role, Ruling, Seat, SeatState};
use panorelay_proto::wire::{Hello, Message, Reason, SeatQuery};

use crate::calls::{ingest, ranked, running};
use crate::decisions::{restart, rule, stop_camera};
use crate::locks::{homes_and_others, stay};
use crate::room::{act, join, room, talk, voices, watched};
use crate::spares::find;
use crate::tickets::{LINK, Puppet, door, hello, knock, lock, replace_link};
use crate::world::{Node, World, take};

/// Opens the shared link in a page, which may have kept a ticket.
pub fn open_page(world: &mut World, name: &str, ticket: Option<Ticket>) -> usize {
    let node =
        world.add_viewer_with(world.nodes.len(), |config| Config { token: LINK.into(), ..config });
    act(world, node, |viewer, _, _| viewer.recall(ticket, &[]));
    rename(world, node, name);
    node
}

fn rename(world: &mut World, node: usize, name: &str) {
    let presence = Presence { name: name.into(), ..Presence::default() };
    act(world, node, |viewer, _, _| viewer.set_presence(presence));
}

/// Ends a page without a word, and returns the ticket that it has kept.
pub fn close_page(world: &mut World, node: usize) -> Option<Ticket> {
    world.wires.conns_of(node).into_iter().for_each(|conn| world.wires.close(conn));
    let Node::Viewer(viewer, _) = std::mem::replace(&mut world.nodes[node], Node::Dead) else {
        panic!("not a viewer")
    };
    viewer.memory().0.cloned()
}

pub fn is_watching(world: &World, node: usize) -> bool {
    watched(world, node).last_picture.is_some_and(|(at, _)| (world.now() - at).as_ms() < 200.0)
}

/// Why a viewer was last refused.
pub fn last_refusal(world: &World, node: usize) -> Option<Reason> {
    watched(world, node).notes.iter().rev().find_map(|note| match note {
        Output::Refused(refusal) | Output::Dropped(refusal) => Some(refusal.reason),
        _ => None,
    })
}

fn marks(world: &World, node: usize) -> CallMarks {
    let Node::Viewer(viewer, _) = &world.nodes[node] else { panic!("not a viewer") };
    viewer.marks()
}

fn knocking(world: &World, guide: usize) -> Vec<&str> {
    let mut names = Vec::from_iter(room(world, guide).knocking.iter().map(|it| it.name.as_str()));
    names.sort_unstable();
    names
}

fn seats(world: &mut World, guide: usize) -> Vec<Seat> {
    act(world, guide, |viewer, _, _| viewer.find_seats(SeatQuery::default()));
    world.run(500);
    match watched(world, guide).signals.last() {
        Some((at, RoomEvent::Seats(page))) if (world.now() - *at).as_ms() < 500.0 => {
            page.seats.clone()
        }
        _ => panic!("the search was not answered"),
    }
}

fn answer(world: &mut World, guide: usize, name: &str, ruling: Ruling) {
    let id = room(world, guide).knocking.iter().find(|it| it.name == name).expect("it knocks").id;
    rule(world, guide, id, ruling);
}

/// The bearer of a ticket sees nothing until the guide has let it in, and then does.
#[track_caller]
pub fn assert_let_in(world: &mut World, guide: Puppet, ticket: Option<Ticket>) {
    let page = open_page(world, "Nora", ticket);
    stay(world, &[guide], 2000);
    assert!(watched(world, page).last_picture.is_none());
    let [seat] = &find(world, guide, "Nora", None).seats[..] else {
        panic!("it is not found once")
    };
    assert_eq!(seat.state, SeatState::Knocking);
    let (participant, ruling) = (seat.id, Ruling::Admitted);
    world.wires.send(guide.conn, Message::Rule { participant, ruling, turn: None });
    stay(world, &[guide], 1500);
    assert!(is_watching(world, page), "{:?}", watched(world, page).notes);
}

#[test]
fn the_guide_lets_one_knocker_in_and_declines_another_though_a_home_dies_meanwhile() {
    let mut world = running(5, 1000.0, 0);
    let guide = join(&mut world, "guide", "gus");
    world.run(1500);
    lock(&mut world, guide);
    let pages @ [ann, bob, cy] = ["ann", "", "cy"].map(|name| open_page(&mut world, name, None));
    world.run(1000);
    rename(&mut world, bob, "bob");
    world.kill(ingest(&world));
    world.run(4000);
    for _ in 0..40 {
        world.run(500);
        assert_eq!(
            (knocking(&world, guide), room(&world, guide).knocks),
            (vec!["ann", "bob", "cy"], 3)
        );
    }
    assert!(pages.iter().all(|&it| watched(&world, it).last_picture.is_none()));
    answer(&mut world, guide, "ann", Ruling::Admitted);
    answer(&mut world, guide, "bob", Ruling::Removed);
    world.run(1500);
    assert_eq!(pages.map(|it| is_watching(&world, it)), [true, false, false]);
    assert_eq!(
        [bob, cy].map(|it| last_refusal(&world, it)),
        [Reason::Removed, Reason::Locked].map(Some)
    );
    close_page(&mut world, cy);
    world.kill(watched(&world, ann).edge.unwrap());
    world.run(5000);
    assert!(knocking(&world, guide).is_empty());
    assert!(is_watching(&world, ann) && watched(&world, ann).longest_gap.as_ms() <= 500.0);
}

#[test]
fn those_who_knock_take_no_room_hear_nothing_and_are_not_named_by_the_next_lock() {
    let mut world = running(2, 5.0, 0);
    let guide = join(&mut world, "guide", "gus");
    world.run(1500);
    lock(&mut world, guide);
    let crowd: Vec<_> = (0..80).map(|_| open_page(&mut world, "", None)).collect();
    world.run(3000);
    act(&mut world, guide, |viewer, _, net| {
        [false, true].into_iter().for_each(|it| viewer.lock(it, net))
    });
    let named = join(&mut world, "listener", "lea");
    talk(&mut world, &[guide], 3000);
    assert!(is_watching(&world, named) && !voices(&world, named).is_empty());
    assert_eq!((room(&world, guide).knocks, room(&world, named).knocks), (80, 0));
    assert!(crowd.iter().all(|&it| !is_watching(&world, it) && voices(&world, it).is_empty()));
}

#[test]
fn a_knock_counts_as_a_refusal_once_for_each_connection() {
    let mut world = running(2, 1000.0, 0);
    let guide = join(&mut world, "guide", "gus");
    world.run(1500);
    lock(&mut world, guide);
    (0..3).for_each(|_| _ = open_page(&mut world, "", None));
    world.run(20_000);
    let mut count = 0;
    for relay in [0, 1].map(panorelay_proto::member::RelayId) {
        world.each_shard(relay, |_, shard, _| {
            let refusals = shard.take_refusals().into_iter().filter(|it| it.1.reason == "locked");
            count += refusals.map(|it| it.1.count).sum::<u64>();
        });
    }
    // Each has been asked about 40 times, and has dialled anew every few seconds.
    assert!((3..30).contains(&count), "{count}");
}

#[test]
fn a_lock_before_the_camera_starts_is_seen_by_everyone_and_holds_when_it_does() {
    for (relays, dead) in [(1, None), (6, None), (4, Some(0)), (2, Some(1))] {
        let mut world = World::new(relays, 1000.0);
        dead.into_iter().for_each(|rank: usize| world.kill(ranked(&world.members)[rank]));
        let (guide, early) = (join(&mut world, "guide", "gus"), open_page(&mut world, "cy", None));
        world.run(4000);
        assert_eq!(seats(&mut world, guide).len(), 2);
        assert_eq!(watched(&world, early).notes, [Output::Waiting]);
        act(&mut world, guide, |viewer, _, net| viewer.lock(true, net));
        world.run(200);
        let [ann, bob] = ["ann", "bob"].map(|name| open_page(&mut world, name, None));
        world.run(4000);
        let case = format!("{relays} relays without {dead:?}");
        assert!(room(&world, guide).locked && !room(&world, guide).pending, "{case}");
        assert_eq!(
            [ann, bob].map(|it| last_refusal(&world, it)),
            [Some(Reason::Locked); 2],
            "{case}"
        );
        assert_eq!(knocking(&world, guide), ["ann", "bob"], "{case}");
        assert!(marks(&world, early).locked && last_refusal(&world, early).is_none(), "{case}");
        answer(&mut world, guide, "ann", Ruling::Admitted);
        world.run(3000);
        assert_eq!(watched(&world, ann).notes.last(), Some(&Output::Waiting));
        world.add_camera(0, take(1));
        world.run(4000);
        assert_eq!(
            [early, ann, bob].map(|it| is_watching(&world, it)),
            [true, true, false],
            "{case}"
        );
        assert!(marks(&world, ann).locked && knocking(&world, guide) == ["bob"], "{case}");
        assert_eq!(seats(&mut world, guide).len(), 4, "{case}");
    }
}

#[test]
fn a_viewer_who_reloads_is_still_muted_passes_the_lock_and_is_back_once_its_removal_is_undone() {
    let mut world = running(3, 1000.0, 0);
    let (guide, mut ann) = (join(&mut world, "guide", "gus"), open_page(&mut world, "ann", None));
    world.run(2500);
    let id = room(&world, ann).you;
    rule(&mut world, guide, id, Ruling::Muted);
    lock(&mut world, guide);
    for ruling in [Ruling::Muted, Ruling::Removed, Ruling::Admitted] {
        rule(&mut world, guide, id, ruling);
        world.run(1000);
        let ticket = close_page(&mut world, ann);
        ann = open_page(&mut world, "ann", ticket);
        talk(&mut world, &[ann], 3000);
        assert!(voices(&world, guide).is_empty());
        if ruling == Ruling::Removed {
            assert!(
                !is_watching(&world, ann) && last_refusal(&world, ann) == Some(Reason::Removed)
            );
            let removed = seats(&mut world, guide)
                .into_iter()
                .find(|it| it.state == SeatState::Removed)
                .unwrap();
            assert_eq!((removed.id, &*removed.name, removed.muted), (id, "ann", true));
        } else {
            let view = room(&world, ann);
            assert_eq!((view.you, view.role, view.muted), (id, Role::Listener, true));
            assert!(is_watching(&world, ann));
        }
    }
}

#[test]
fn a_page_that_was_away_while_its_link_was_replaced_is_told_so() {
    for relays in [1, 3] {
        let mut world = running(relays, 1000.0, 0);
        let page = open_page(&mut world, "ann", None);
        world.run(2000);
        let ticket = close_page(&mut world, page);
        replace_link(&world, LINK);
        world.run(35_000);
        // Asking to be admitted again must not renew its seat.
        let (address, newcomer) = (door(&world, 0), Some(Box::default()));
        let join =
            Message::Join { hello: Hello { newcomer, ..hello(LINK) }, ticket: ticket.clone() };
        Puppet::dial(&mut world, address, join);
        world.run(500);
        let page = open_page(&mut world, "ann", ticket);
        world.run(3000);
        assert!(watched(&world, page).last_picture.is_none());
        assert_eq!(last_refusal(&world, page), Some(Reason::Denied));
    }
}

#[test]
fn everyone_knows_that_a_call_is_recorded_before_its_first_picture_and_through_failures() {
    let mut world = running(3, 1000.0, 0);
    let (guide, silent) = (join(&mut world, "guide", "gus"), world.add_viewer(1));
    world.run(2000);
    assert_eq!([guide, silent].map(|it| marks(&world, it)), [CallMarks::default(); 2]);
    stop_camera(&mut world);
    world.add_camera_of("hall", 0, take(2), RecordMode::Top);
    let late = world.add_viewer(2);
    for ms in 0..8000 {
        if ms == 3000 {
            world.kill(ingest(&world));
        }
        world.run(1);
        for node in [silent, late] {
            let shows_it = watched(&world, node).last_picture.is_some_and(|(_, take)| take.0 == 2);
            assert!(!shows_it || marks(&world, node).recorded, "after {ms} ms");
        }
        assert!(ms < 1000 || marks(&world, guide).recorded, "after {ms} ms");
    }
    stop_camera(&mut world);
    restart(&mut world, &[0, 1, 2]);
    world.add_camera(0, take(3));
    world.run(3000);
    assert!([guide, silent, late].iter().all(|&it| !marks(&world, it).recorded));
}

#[test]
fn a_newcomer_whom_both_homes_admit_has_one_seat() {
    let (mut world, others) = homes_and_others();
    let (home, guide) = (ingest(&world), join(&mut world, "guide", "gus"));
    world.run(2000);
    knock(&mut world, others[0].0, "good guide for gus");
    world.pause(home);
    let newcomer = knock(&mut world, others[0].0, LINK);
    world.resume(true);
    world.run(200);
    assert!(newcomer.is_assigned(&world));
    lock(&mut world, guide);
    assert_eq!(seats(&mut world, guide).len(), 2);
}
