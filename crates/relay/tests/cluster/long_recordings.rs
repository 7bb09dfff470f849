//! A recording of very many takes is played, and no message grows with their number.

use std::sync::Arc;

use panorelay_client::viewer::Output;
use panorelay_client::viewer::replay::ReplayEvent;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::Manifest;
use panorelay_proto::replay::{Outline, SavedTake, Subject};
use panorelay_proto::take::Take;
use panorelay_proto::unit::TakeId;
use panorelay_proto::wire::{Hello, Message, Reason};
use panorelay_relay::{ReplayAnswer, ReplayRequest, StoredTake};

use crate::tickets::{Puppet, door, hello};
use crate::world::{Node, TOKEN, World, take};

const FIRST: u64 = 1_800_000_000_000;
const SUBJECT: Subject = Subject::Recording(TakeId(FIRST));

fn stored(nth: u64, frames: u32) -> Arc<StoredTake> {
    let take =
        Take { fps: if nth % 700 < 600 { 25.0 } else { 30.0 }, ..take(FIRST + 120_000 * nth) };
    let manifest =
        Manifest { saved: (0..frames).into(), ..Manifest::new("hall".parse().unwrap(), take) };
    Arc::new(StoredTake { manifest, is_over: false, holders: Vec::new(), is_doubtful: false })
}

/// Runs for so long, and stands in for the relay's storage.
fn serve(world: &mut World, takes: &[Arc<StoredTake>], ms: i64) {
    for _ in 0..ms / 50 {
        world.run(50);
        world.each_shard(RelayId(0), |now, shard, net| {
            for request in Vec::from_iter(shard.replay_requests()) {
                if let ReplayRequest::Find(name, _) = request {
                    shard.on_replay_answer(now, ReplayAnswer::Found(name, Ok(takes.into())), net);
                }
            }
        });
    }
}

fn add_player(world: &mut World) -> usize {
    let node = world.add_viewer(0);
    let Node::Viewer(viewer, _) = &mut world.nodes[node] else { panic!("not a viewer") };
    viewer.play_recording(SUBJECT);
    world.wires.bytes.insert(node, (0, 0));
    node
}

fn outlines(world: &World) -> impl Iterator<Item = &Outline> {
    world.viewers().flat_map(|it| &it.notes).filter_map(|note| match note {
        Output::Replay(ReplayEvent::Outline(outline)) => Some(outline),
        _ => None,
    })
}

fn is_of(outline: &Outline, takes: &[Arc<StoredTake>]) -> bool {
    let saved = |Manifest { take, saved, stalls, .. }: &Manifest| SavedTake {
        take: take.clone(),
        saved: saved.clone(),
        began_ms: take.id.0,
        stalls_ms: stalls.delays_ms().into(),
    };
    outline.takes.iter().cloned().eq(takes.iter().map(|it| saved(&it.manifest)))
}

#[test]
fn ten_times_the_takes_make_no_message_longer_and_no_new_frame_dearer() {
    let [few, many] = [6500, 65_000].map(|count| {
        let mut takes = Vec::from_iter((0..count).map(|nth| stored(nth, 3000)));
        let mut world = World::new(1, 1000.0);
        let player = add_player(&mut world);
        serve(&mut world, &takes, 3000);
        assert!(is_of(outlines(&world).next().expect("it has a time line"), &takes));
        let (_, longest) = world.wires.bytes.insert(player, (0, 0)).unwrap();
        takes[count as usize - 1] = stored(count - 1, 3050);
        takes.push(stored(count, 10));
        serve(&mut world, &takes, 3000);
        assert!(is_of(outlines(&world).last().unwrap(), &takes));
        [longest, world.wires.bytes[&player].0]
    });
    assert!(few.iter().zip(many).all(|(&few, many)| 2 * many < 3 * few), "{few:?}, then {many:?}");
}

#[test]
fn a_recording_that_changes_while_its_parts_are_sent_is_never_shown_as_a_mixture() {
    let before = Vec::from_iter((0..65_000).map(|nth| stored(nth, 3000)));
    let mut after = before.clone();
    let deleted = after.remove(5).manifest.take.id;
    after.push(stored(65_000, 6000));
    let mut world = World::new(1, 1000.0);
    world.wires.far.node = Some(add_player(&mut world));
    serve(&mut world, &before, 1500);
    assert!(world.wires.bytes.values().all(|it| it.0 > 100_000) && outlines(&world).count() == 0);
    serve(&mut world, &after, 15_000);
    let [outline] = Vec::from_iter(outlines(&world))[..] else { panic!("not one time line") };
    assert!(is_of(outline, &after) && outline.deleted == [deleted]);
}

#[test]
fn a_player_that_takes_no_parts_gets_a_whole_outline_or_is_told_why_not() {
    for (count, refusal) in [(2500, None), (6500, Some(Reason::Version))] {
        let mut world = World::new(1, 1000.0);
        let (hello, address) = (Hello { replay: Some(SUBJECT), ..hello(TOKEN) }, door(&world, 0));
        let player = Puppet::dial(&mut world, address, Message::Join { hello, ticket: None });
        serve(&mut world, &Vec::from_iter((0..count).map(|nth| stored(nth, 3000))), 500);
        let outlines = player.messages(&world).iter().filter(|it| matches!(it, Message::Replay(_)));
        assert_eq!(
            (outlines.count(), player.refusal(&world)),
            (usize::from(refusal.is_none()), refusal)
        );
    }
}
