//! A seat is sent all that has happened since its admission, and nothing from before or from another visit.

use panorelay_proto::access::Ticket;
use panorelay_proto::machine::Net;
use panorelay_proto::post::{Content, Draft, OwnerAnswer, Post, Readers};
use panorelay_proto::room::{Order, Presence, Turn};
use panorelay_proto::unit::TakeId;
use panorelay_proto::wire::{Hello, Message};

use crate::calls::{ingest, running};
use crate::decisions::stop_camera;
use crate::entrances::{begin_chain, snapshot_bytes};
use crate::locks::{GUS, stay};
use crate::posts::ask_as_owner;
use crate::recorded_talk::burst;
use crate::room::{join, voices};
use crate::runs::{finish_take, order};
use crate::tickets::{LINK, Puppet, admitted, door, hello, shards};
use crate::world::{World, take};

/// Shows a ticket, and takes part in the room.
pub fn attend(world: &mut World, relay: u32, token: &str, ticket: Option<Ticket>) -> Puppet {
    let puppet = Puppet::join(world, door(world, relay), token, ticket).acknowledging(world);
    world.wires.send(puppet.conn, Message::Presence(Presence::default()));
    puppet
}

/// Has the owner post something at the first home.
pub fn post(world: &mut World, content: Content) {
    let (home, turn) = (ingest(world), Turn(world.now().0 as u32, 1));
    let answer = ask_as_owner(world, home, Some((turn, content)));
    assert!(!matches!(answer, OwnerAnswer::Refused(_)), "{answer:?}");
    world.run(1);
}

pub fn message(text: &str) -> Content {
    let draft = Draft { text: text.into(), to: Readers::Everyone, asker: None };
    Content::Message { name: String::new(), leads: true, draft }
}

pub fn note(text: &str, take: u64, made_ms: u64) -> Content {
    Content::Note { id: text.into(), version: 1, take: TakeId(take), made_ms, note: text.into() }
}

/// The words of the messages and notes that a puppet has been sent.
pub fn words(world: &World, puppet: Puppet) -> Vec<String> {
    let words = |message: &Message| {
        let Message::Heard { post, .. } = message else { return None };
        match Post::from_json(post).expect("it is a post").content {
            Content::Message { draft, .. } => Some(draft.text),
            Content::Note { id, note, .. } => {
                Some(note.as_str().map_or(id + " is deleted", str::to_owned))
            }
        }
    };
    puppet.messages(world).iter().filter_map(words).collect()
}

fn enter(world: &mut World, token: &str) -> Puppet {
    let ticket = admitted(world, token);
    let puppet = attend(world, 0, token, ticket);
    stay(world, &[puppet], 1500);
    puppet
}

#[test]
fn no_number_of_later_locks_shows_a_newcomer_the_time_before_the_unlocking() {
    for locks in [1, 6] {
        let mut world = running(2, 1000.0, 2);
        order(&mut world, 0, Some(Order::Lock));
        post(&mut world, message("private"));
        let first = begin_chain(&mut world);
        order(&mut world, 0, Some(Order::Unlock));
        let ticket = admitted(&mut world, LINK);
        (0..locks).for_each(|_| _ = order(&mut world, 0, Some(Order::Lock)));
        post(&mut world, message("public"));
        let eve = attend(&mut world, 0, LINK, ticket);
        eve.watch(&mut world, 300);
        snapshot_bytes(&mut world, eve);
        eve.watch(&mut world, 2000);
        assert_eq!(words(&world, eve), ["public"]);
        assert!(world.wires.oldest[&eve.node] >= first);
        let is_earlier =
            |it: &Message| matches!(it, Message::Piece(it) if it.fragment().header.frame < first);
        assert!(!eve.messages(&world).iter().any(is_earlier));
        world.assert_all_well(100);
    }
}

#[test]
fn whoever_has_stayed_through_a_lock_and_its_undoing_reads_the_same_after_a_reload() {
    let mut world = running(3, 1000.0, 0);
    let bob = enter(&mut world, LINK);
    for (text, given) in [("first", Order::Lock), ("second", Order::Unlock)] {
        post(&mut world, message(text));
        order(&mut world, 0, Some(given));
        stay(&mut world, &[bob], 1000);
    }
    let ticket = bob.ticket(&world);
    let again = attend(&mut world, 1, LINK, ticket);
    stay(&mut world, &[again], 1500);
    assert_eq!(words(&world, again), ["first", "second"]);
}

#[test]
fn speech_that_relays_hold_as_someone_is_let_in_reaches_only_those_who_were_in() {
    for relay in 0..4 {
        let mut world = running(4, 1000.0, 0);
        let [gus, bob] =
            [("guide", "gus"), ("listener", "bob")].map(|it| join(&mut world, it.0, it.1));
        world.run(2500);
        order(&mut world, 0, Some(Order::Lock));
        burst(&mut world, gus, 0..300);
        world.run(1000);
        order(&mut world, 0, Some(Order::Unlock));
        let ticket = admitted(&mut world, LINK);
        let eve = attend(&mut world, relay, LINK, ticket);
        stay(&mut world, &[eve], 6000);
        assert_eq!(
            (voices(&world, bob).len(), world.wires.signals.get(&eve.node).map(Vec::len)),
            (300, None)
        );
        burst(&mut world, gus, 400..450);
        stay(&mut world, &[eve], 2000);
        assert_eq!(world.wires.signals[&eve.node].len(), 50);
    }
}

#[test]
fn the_next_visits_guide_gets_nothing_of_the_last_while_an_open_page_keeps_its_frames() {
    for is_finished in [true, false] {
        let mut world = running(2, 1000.0, 0);
        let bob = join(&mut world, "listener", "bob");
        let tabs = shards(&world).into_iter().map(|address| {
            let ticket = admitted(&mut world, LINK);
            Puppet::join(&mut world, address, LINK, ticket)
        });
        let tabs = Vec::from_iter(tabs);
        stay(&mut world, &tabs, 2000);
        post(&mut world, note("a note", 1, 0));
        if is_finished {
            post(&mut world, message("a message"));
            finish_take(&mut world, bob);
        } else {
            stop_camera(&mut world);
        }
        stay(&mut world, &tabs, 130_000);
        let newcomer = Some(Box::new(Presence { guide: true, ..Presence::default() }));
        let first = Message::Join { hello: Hello { newcomer, ..hello(GUS) }, ticket: None };
        let address = door(&world, 0);
        let asker = Puppet::dial(&mut world, address, first);
        stay(&mut world, &tabs, 3000);
        assert!(asker.is_assigned(&world));
        let mut ticket = asker.ticket(&world);
        for relay in [0, 1, 0] {
            let gus = attend(&mut world, relay, GUS, ticket);
            stay(&mut world, &[&tabs[..], &[gus]].concat(), 1000);
            assert_eq!(snapshot_bytes(&mut world, gus), 0);
            assert_eq!((world.wires.oldest.get(&gus.node), words(&world, gus)), (None, vec![]));
            ticket = gus.ticket(&world);
        }
    }
}

#[test]
fn a_newcomer_is_sent_only_the_notes_of_the_live_take_and_all_are_told_of_any_deletion() {
    let mut world = running(3, 1000.0, 0);
    let bob = enter(&mut world, LINK);
    post(&mut world, note("old", 1, 0));
    post(&mut world, note("wrong", 1, 0));
    stay(&mut world, &[bob], 500);
    stop_camera(&mut world);
    world.add_camera(0, take(2));
    stay(&mut world, &[bob], 3000);
    post(&mut world, note("new", 2, 0));
    let eve = enter(&mut world, LINK);
    assert_eq!(words(&world, eve), ["new"]);
    let (version, made_ms, note) = (u64::MAX, u64::MAX, Default::default());
    post(&mut world, Content::Note { id: "wrong".into(), version, take: TakeId(1), made_ms, note });
    stay(&mut world, &[bob], 1000);
    assert_eq!(words(&world, bob), ["old", "wrong", "new", "wrong is deleted"]);
}
