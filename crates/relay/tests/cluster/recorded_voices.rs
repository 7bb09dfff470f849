//! Frames carry voices long after they were said. A viewer gets only those of its own time in the call.

use std::collections::BTreeSet;
use std::sync::Arc;

use panorelay_client::viewer::replay::Command;
use panorelay_client::viewer::{Config, RoomEvent};
use panorelay_proto::access::Ticket;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Manifest, RecordMode};
use panorelay_proto::replay::Subject;
use panorelay_proto::room::Presence;
use panorelay_proto::sound::{self, SILENT_UNIT, VOICE_FLAG, VOICE_HEADER_BYTES};
use panorelay_proto::sphere::Gaze;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Track, Unit, UnitId};
use panorelay_relay::{ReplayAnswer, ReplayRequest, StoredTake};

use crate::knocks::close_page;
use crate::room::{act, join, room, talk, voices, watched};
use crate::world::{Node, World, take, unit};

/// What is said while the camera is away, and what is said after that.
const IN_DROPOUT: u8 = 1;
const LATER: u8 = 2;

struct Call {
    world: World,
    camera: usize,
    take: Take,
    /// All of the take.
    units: Vec<Arc<Unit>>,
}

impl Call {
    fn new() -> Self {
        let mut world = World::new(1, 1000.0);
        world.wires.test_films = true;
        let take = Take { sound: true, ..take(1) };
        let camera = world.add_camera_of("hall", 0, take.clone(), RecordMode::Fit);
        Self { world, camera, take, units: Vec::new() }
    }

    fn restart_camera(&mut self) {
        self.world.nodes[self.camera] = Node::Dead;
        self.take.id.0 += 1;
        self.camera = self.world.add_camera_of("hall", 0, self.take.clone(), RecordMode::Fit);
        self.units.clear();
    }

    fn next_frame(&self) -> Frame {
        self.units.last().map_or(0, |it| it.header.frame + 1)
    }

    /// Films for 4 s. Each frame has a new voice, and one from before the first of them.
    fn film(&mut self) {
        let first = self.next_frame();
        for frame in first..first + 100 {
            let (now, mut bytes) = (self.world.now(), SILENT_UNIT.to_vec());
            for (waited, word) in [(frame - first, IN_DROPOUT), (0, LATER)] {
                sound::write_waited(waited, &mut bytes);
                bytes.extend((VOICE_FLAG + VOICE_HEADER_BYTES as u16 + 1).to_be_bytes());
                bytes.extend([word; VOICE_HEADER_BYTES + 1]);
            }
            let id = UnitId { track: Track::SOUND, frame };
            let sound = Unit::seal(self.take.id, id, None, now, bytes.into());
            let units = [unit(&self.take, Track::BASE, frame, now), Arc::new(sound)];
            let Node::Camera(camera, ..) = &mut self.world.nodes[self.camera] else { panic!() };
            camera.push(now, units.clone());
            self.units.extend(units);
            self.world.run(40);
        }
    }

    fn join(&mut self, ticket: Option<Ticket>, replay: Option<Subject>) -> usize {
        let node =
            self.world.add_viewer_with(0, |it| Config { token: "good watcher".into(), ..it });
        act(&mut self.world, node, |viewer, _, _| {
            replay.into_iter().for_each(|it| viewer.play_recording(it));
            viewer.recall(ticket, &[])
        });
        node
    }

    /// Runs for a second, and stands in for the relay's storage.
    fn serve_replays(&mut self) {
        let mut manifest = Manifest::new("hall".parse().unwrap(), self.take.clone());
        manifest.saved = (0..self.next_frame()).into();
        let (key, holders) = (manifest.key(), vec![RelayId(0)]);
        let stored = Arc::new(StoredTake { manifest, is_over: false, holders, is_doubtful: false });
        let answer = |request| match request {
            ReplayRequest::Find(name, _) => {
                vec![ReplayAnswer::Found(name, Ok(vec![stored.clone()]))]
            }
            ReplayRequest::Read(_, frames) => vec![
                ReplayAnswer::Units(
                    key.clone(),
                    frames.start,
                    self.units.iter().cloned().collect(),
                ),
                ReplayAnswer::Read(key.clone(), frames.start, false),
            ],
        };
        for _ in 0..20 {
            self.world.run(50);
            self.world.each_shard(RelayId(0), |now, shard, net| {
                let answers = Vec::from_iter(shard.replay_requests().flat_map(answer));
                answers.into_iter().for_each(|it| shard.on_replay_answer(now, it, net));
            });
        }
    }

    /// The words of which a viewer has been sent any.
    fn words(&self, node: usize) -> Vec<u8> {
        let Node::Viewer(_, watched) = &self.world.nodes[node] else { panic!("not a viewer") };
        assert!(!watched.sounds.is_empty(), "no sound after {:?}", watched.notes);
        let entries = watched.sounds.iter().flat_map(|it| sound::entries(&it.bytes)).flatten();
        let words = entries.filter_map(|(_, it)| it.get(VOICE_HEADER_BYTES).copied());
        BTreeSet::from_iter(words).into_iter().collect()
    }

    /// The same once it has gone back by a second.
    fn go_back(&mut self, node: usize) -> Vec<u8> {
        self.world.run(3000);
        let ticket = close_page(&mut self.world, node);
        let node = self.join(ticket, Some(Subject::Live));
        self.serve_replays();
        let seek = Command::Seek(self.take.id, self.next_frame() - 25);
        act(&mut self.world, node, |viewer, now, _| viewer.control(now, seek));
        self.serve_replays();
        self.words(node)
    }
}

#[test]
fn a_live_viewer_is_sent_none_of_the_voices_in_a_frame() {
    let mut call = Call::new();
    let viewer = call.join(None, None);
    call.film();
    assert!(call.words(viewer).is_empty());
}

#[test]
fn only_one_who_was_there_throughout_can_go_back_to_what_was_said_while_the_camera_was_away() {
    for has_restarted in [false, true] {
        let mut call = Call::new();
        let [stayer, leaver] = [(); 2].map(|()| call.join(None, None));
        call.film();
        call.world.run(3000);
        let ticket = close_page(&mut call.world, leaver);
        call.world.run(8000);
        // A new ticket does not make up for the absence.
        let returner = call.join(ticket, None);
        call.world.run(1000);
        let ticket = close_page(&mut call.world, returner);
        let [returner, newcomer] = [ticket, None].map(|it| call.join(it, None));
        call.world.run(2000);
        if has_restarted {
            call.restart_camera();
        }
        call.film();
        assert_eq!(call.go_back(stayer), [IN_DROPOUT, LATER], "{has_restarted}");
        assert_eq!(
            [returner, newcomer].map(|it| call.go_back(it)),
            [[LATER]; 2],
            "{has_restarted}"
        );
    }
}

#[test]
fn a_viewer_who_has_gone_back_is_listed_so_and_hears_only_that_the_guide_shows_something() {
    let mut call = Call::new();
    let (guide, live) = (join(&mut call.world, "guide", "gus"), call.join(None, None));
    call.film();
    let gone_back = |world: &World| {
        let others = room(world, guide).participants.iter().filter(|it| it.name != "gus");
        Vec::from_iter(others.map(|it| it.back))
    };
    assert_eq!(gone_back(&call.world), [false]);

    let ticket = close_page(&mut call.world, live);
    let back = call.join(ticket, Some(Subject::Live));
    act(&mut call.world, back, |viewer, _, _| viewer.set_presence(Presence::default()));
    (0..8).for_each(|_| call.serve_replays());
    assert_eq!(gone_back(&call.world), [true]);
    talk(&mut call.world, &[guide], 200);
    act(&mut call.world, guide, |viewer, now, net| viewer.look_here(now, Gaze::default(), net));
    call.serve_replays();
    let signals = watched(&call.world, back).signals.iter();
    assert_eq!(signals.filter(|it| matches!(it.1, RoomEvent::LookHere(..))).count(), 1);
    assert_eq!(voices(&call.world, back), []);

    let ticket = close_page(&mut call.world, back);
    call.join(ticket, None);
    call.film();
    assert_eq!(gone_back(&call.world), [false]);
}
