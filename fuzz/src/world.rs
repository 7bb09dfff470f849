//! A recorded call on two relays, in memory and in virtual time, with one side hostile.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use panorelay_catalog::admin::Overview;
use panorelay_client::camera::Camera;
use panorelay_client::viewer::Viewer;
use panorelay_client::{camera, viewer};
use panorelay_proto::access::Open;
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::recording::{DiskId, RecordMode};
use panorelay_proto::sphere::Gaze;
use panorelay_proto::unit::{Frame, Unit, UnitId};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Datagram, Message};
use panorelay_reader::{AdminClient, Request, Task};
use panorelay_recorder::{MemoryDisk, Recorder};
use panorelay_relay as relay;
use panorelay_relay::Shard;
use panorelay_store::MemoryStore;

use crate::take;
use crate::tamper::{Plot, decode, encode};

const STEP: TimeDelta = TimeDelta::ms(20);
const STEPS_PER_FRAME: u32 = 5;
const STEPS: u32 = 120;
/// When the recording is read back.
const READ_STEP: u32 = 90;
/// One altered packet must not set off this many.
const MAX_UNDER_WAY: usize = 50_000;
/// The most memory that one call may hold, and all that it may allocate, which stands for its work.
const MAX_HELD_MIB: u64 = 16;

/// Nodes are numbered: relays listen on the port of their number.
const SHARDS: [usize; 2] = [0, 2];
const CAMERA: usize = 4;
const VIEWER: usize = 5;
const OPERATOR: usize = 6;

/// Whose packets are altered.
#[derive(Clone, Copy, PartialEq)]
pub enum Hostile {
    /// The camera's, the viewer's and the operator's.
    Clients,
    /// The relays', to clients and to each other.
    Relays,
}

enum Packet {
    Opened,
    Closed,
    Message(Vec<u8>),
    Datagram(Vec<u8>),
}

/// The two ends of a connection have numbers that differ in the last bit.
struct Wires {
    hostile: Hostile,
    plot: Plot,
    /// Who has each end, while it is open.
    ends: Vec<Option<usize>>,
    under_way: VecDeque<(usize, Packet)>,
    acting: usize,
}

impl Wires {
    fn of(&mut self, node: usize) -> &mut Self {
        self.acting = node;
        self
    }

    fn post(&mut self, ConnId(end): ConnId, packet: Packet) {
        assert!(self.under_way.len() < MAX_UNDER_WAY, "a flood");
        self.under_way.push_back((end as usize ^ 1, packet));
    }

    fn is_hostile(&self) -> bool {
        (self.acting >= CAMERA) == (self.hostile == Hostile::Clients)
    }
}

impl Net for Wires {
    fn dial(&mut self, address: SocketAddr) -> ConnId {
        let (end, node) = (self.ends.len(), usize::from(address.port()));
        self.ends.extend([Some(self.acting), (node < CAMERA).then_some(node)]);
        let answer = if node < CAMERA { Packet::Opened } else { Packet::Closed };
        self.under_way.extend([(end + 1, Packet::Opened), (end, answer)]);
        ConnId(end as u64)
    }

    fn close(&mut self, conn: ConnId) {
        self.ends[conn.0 as usize] = None;
        self.post(conn, Packet::Closed);
    }

    fn send(&mut self, conn: ConnId, message: Message) {
        let bytes = encode(&message);
        let sent = if self.is_hostile() { self.plot.messages.alter(bytes) } else { vec![bytes] };
        sent.into_iter().for_each(|bytes| self.post(conn, Packet::Message(bytes)));
    }

    fn send_datagram(&mut self, conn: ConnId, datagram: Datagram<'_>) {
        let mut bytes = Vec::new();
        datagram.encode(&mut bytes);
        let sent = if self.is_hostile() { self.plot.datagrams.alter(bytes) } else { vec![bytes] };
        sent.into_iter().for_each(|bytes| self.post(conn, Packet::Datagram(bytes)));
    }

    fn max_datagram(&self, _: ConnId) -> usize {
        1200
    }
}

struct Relay {
    shard: Shard,
    recorder: Recorder,
    disk: MemoryDisk,
}

struct World {
    now: Time,
    wires: Wires,
    relays: [Relay; 2],
    store: MemoryStore,
    camera: Camera,
    viewer: Viewer,
    operator: Option<AdminClient>,
    pictures: usize,
}

/// A relay with one shard.
pub fn member(port: usize) -> Member {
    Member::new(RelayId(port as u32), [127, 0, 0, 1].into(), vec![port as u16], Rate::mbps(100.0))
}

/// Its shard, which lets anyone in.
pub fn shard(member: Member) -> Shard {
    let (authority, strategy) = (Arc::new(Open), Default::default());
    Shard::new(
        Time(0),
        relay::Config {
            member,
            shard: 0,
            authority,
            strategy,
            floor: relay::admission::Floor::Low,
            seed: 1,
        },
    )
}

/// Plays the call through, and returns how many pictures the viewer showed. Panics if that takes
/// too much memory or work.
pub fn play(hostile: Hostile, plot: Plot) -> usize {
    let mut pictures = 0;
    crate::bounded(MAX_HELD_MIB, || pictures = run(hostile, plot));
    pictures
}

fn run(hostile: Hostile, plot: Plot) -> usize {
    let mut world = World::new(hostile, plot);
    for step in 0..STEPS {
        world.now += STEP;
        if step % STEPS_PER_FRAME == 0 {
            world.capture(step / STEPS_PER_FRAME);
        }
        if step == READ_STEP {
            let (entries, token) = (vec![member(0).endpoint(0).address], String::new());
            let request = Request::new(entries, token, None, Task::Verify);
            world.operator = Some(AdminClient::new(world.now, request));
        }
        world.viewer.look(world.now, Gaze::new(step as f32 * 3.0 - 180.0, 0.0));
        for _ in 0..world.wires.under_way.len() {
            world.deliver();
        }
        world.wake();
    }
    world.pictures
}

impl World {
    fn new(hostile: Hostile, plot: Plot) -> Self {
        let (now, members) = (Time(0), Arc::<[_]>::from(SHARDS.map(member)));
        let mut wires = Wires { hostile, plot, ends: vec![], under_way: [].into(), acting: 0 };
        let relays = SHARDS.map(|port| {
            let (mut shard, mut disk) = (shard(member(port)), MemoryDisk::new(DiskId(port as u64)));
            let mut recorder = Recorder::new(now, &member(port), Arc::new(Open), port as u64);
            shard.set_members(now, members.clone());
            recorder.set_members(members.clone());
            disk.boot().into_iter().for_each(|it| recorder.on_disk(now, it, wires.of(port + 1)));
            Relay { shard, recorder, disk }
        });
        let entries: Vec<_> = members.iter().map(|member| member.endpoint(0).address).collect();
        let (call, token) = ("hall".parse().unwrap(), String::new());
        let camera = camera::Config {
            entries,
            call,
            token,
            take: take(),
            secret: Default::default(),
            record: RecordMode::Fit,
            stream: None,
        };
        let camera::Config { entries, call, token, .. } = camera.clone();
        let viewer = Viewer::new(now, viewer::Config::new(entries, call, token, 1));
        let camera = Camera::new(now, camera);
        let mut store = MemoryStore::default();
        store.transact(&Overview::default().init([1, 1], 0).unwrap()).unwrap();
        Self { now, wires, relays, store, camera, viewer, operator: None, pictures: 0 }
    }

    fn capture(&mut self, frame: Frame) {
        let unit = |track| {
            let parent = (!frame.is_multiple_of(8)).then(|| frame - 1);
            let bytes = vec![7; if parent.is_some() { 40 } else { 1500 }].into();
            Arc::new(Unit::seal(take().id, UnitId { track, frame }, parent, self.now, bytes))
        };
        self.camera.push(self.now, take().tracks().map(unit));
    }

    fn node(&mut self, node: usize) -> Option<(&mut dyn Machine, &mut Wires)> {
        let machine: &mut dyn Machine = match node {
            CAMERA => &mut self.camera,
            VIEWER => &mut self.viewer,
            OPERATOR => self.operator.as_mut()?,
            _ if SHARDS.contains(&node) => &mut self.relays[node / 2].shard,
            _ => &mut self.relays[node / 2].recorder,
        };
        Some((machine, self.wires.of(node)))
    }

    /// As the real transport does, it ends a connection that carries what cannot be decoded.
    fn deliver(&mut self) {
        let (end, packet) = self.wires.under_way.pop_front().unwrap();
        let (now, conn) = (self.now, ConnId(end as u64));
        let Some((machine, net)) = self.wires.ends[end].and_then(|it| self.node(it)) else {
            return;
        };
        let event = match &packet {
            Packet::Opened => Some(Event::Opened),
            Packet::Closed => None,
            Packet::Message(bytes) => decode(bytes).map(Event::Message),
            Packet::Datagram(bytes) => Datagram::decode(bytes).ok().map(Event::Datagram),
        };
        if event.is_none() {
            net.close(conn);
        }
        machine.handle(now, conn, event.unwrap_or(Event::Closed), net);
    }

    fn wake(&mut self) {
        let now = self.now;
        for node in 0..=OPERATOR {
            if let Some((machine, net)) = self.node(node).filter(|it| it.0.deadline() <= now) {
                machine.wake(now, net);
            }
        }
        for (Relay { shard, recorder, disk }, port) in self.relays.iter_mut().zip(SHARDS) {
            shard
                .recorded()
                .for_each(|(call, camera, unit)| recorder.record(now, call, camera, unit));
            for request in Vec::from_iter(recorder.store_requests()) {
                recorder.on_store(now, self.store.answer(&request), self.wires.of(port + 1));
            }
            let events: Vec<_> = recorder.disk_requests().filter_map(|it| disk.serve(it)).collect();
            events.into_iter().for_each(|it| recorder.on_disk(now, it, self.wires.of(port + 1)));
        }
        if let Some(operator) = &mut self.operator {
            while let Some(Ok(_)) = operator.poll(now, self.wires.of(OPERATOR)) {}
        }
        self.camera.outputs().for_each(drop);
        let outputs = self.viewer.outputs();
        self.pictures += outputs.filter(|out| matches!(out, viewer::Output::Picture(_))).count();
    }
}
