//! One named viewer who has the call open in more windows than its token may hold.

use panorelay_client::viewer::{Config, Output};
use panorelay_proto::replay::Subject;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::TimeDelta;
use panorelay_proto::wire::{Hello, IN_USE, Message, Reason};

use crate::calls::running;
use crate::tickets::{Puppet, door, hello};
use crate::world::{Node, TOKEN, World};

fn open_window(world: &mut World) -> usize {
    let token = format!("{TOKEN} for eve");
    let window = world.add_viewer_with(0, |config| Config { token, ..config });
    world.run(6000);
    window
}

#[test]
fn a_window_too_many_is_told_why_and_disturbs_no_other() {
    for relays in 1..=3 {
        let mut world = running(relays, 1000.0, 0);
        for _ in 0..16 {
            open_window(&mut world);
        }
        world.run(10_000);
        let (served, waiting): (Vec<_>, Vec<_>) =
            world.viewers().partition(|it| it.last_picture.is_some());
        assert!(served.len() >= 2);
        for window in served {
            let gap = window.longest_gap.max(world.now() - window.last_picture.unwrap().0);
            assert!(gap < TimeDelta::ms(100), "a window froze for {gap:?} on {relays} relays");
        }
        assert!(!waiting.is_empty());
        for window in waiting {
            let says_why = |note: &Output| matches!(note, Output::Refused(it) | Output::Dropped(it) if it.detail == IN_USE);
            assert!(window.notes.iter().any(says_why), "{:?}", window.notes);
        }
    }
}

#[test]
fn a_waiting_window_gets_in_once_the_others_are_closed() {
    let mut world = running(1, 1000.0, 0);
    let mut windows: Vec<_> = (0..8).map(|_| open_window(&mut world)).collect();
    let has_picture = |world: &World| world.viewers().last().unwrap().last_picture.is_some();
    assert!(!has_picture(&world));
    windows.pop();
    for window in windows {
        world.nodes[window] = Node::Puppet(Vec::new(), 0);
    }
    world.run(10_000);
    assert!(has_picture(&world));
}

/// How many of ten connections of one token stay open on one shard, in a call without a camera.
fn open_of_ten(token: &str, replay: Option<Subject>) -> usize {
    let (mut world, mut windows) = (World::new(1, 1000.0), Vec::<Puppet>::new());
    for _ in 0..10 {
        let (first, address) = (Hello { replay, ..hello(token) }, door(&world, 0));
        windows.push(Puppet::dial(
            &mut world,
            address,
            Message::Join { hello: first, ticket: None },
        ));
        for _ in 0..20 {
            windows.iter().for_each(|it| it.report(&mut world));
            world.run(100);
        }
    }
    let (open, refused): (Vec<_>, Vec<_>) =
        windows.into_iter().partition(|it| world.is_open(it.conn));
    assert!(refused.iter().all(|it| it.refusal(&world) == Some(Reason::Full)));
    open.len()
}

#[test]
fn a_named_token_holds_two_replays_or_waiting_connections_and_a_shared_link_any_number() {
    for replay in [None, Some(Subject::Recording(TakeId(1)))] {
        assert_eq!(["good for eve", TOKEN].map(|it| open_of_ten(it, replay)), [2, 10]);
    }
}
