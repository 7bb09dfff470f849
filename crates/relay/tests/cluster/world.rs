//! A cluster in memory. Every packet takes [`DELAY`], and a dead relay is silent.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;

use panorelay_cc::Receiver;
use panorelay_client::camera::Camera;
use panorelay_client::viewer::{Output, RoomEvent, Viewer};
use panorelay_client::{camera, viewer};
use panorelay_proto::call::CallName;
use panorelay_proto::catalog::UplinkSummary;
use panorelay_proto::hosts::Hosts;
use panorelay_proto::machine::{ConnId, Event, Host, Machine, Net};
use panorelay_proto::member::{Endpoint, Member, RelayId};
use panorelay_proto::recording::RecordMode;
use panorelay_proto::room::RoomView;
use panorelay_proto::sphere::{Gaze, Layout, Projection};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Level, TakeId, Track, Unit, UnitId};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Datagram, Message, Signal};
use panorelay_relay as relay;
use panorelay_relay::admission::Floor;
use panorelay_relay::{CallStatus, EgressBucket, SavedDecisions, Shard};
use panorelay_store::{MemoryStore, Reply, Request, StoreError};

use crate::keys::{Keys, KeysOf};

const DELAY: TimeDelta = TimeDelta::ms(10);
/// What packets to and from a [`Far`] node take.
pub const FAR_DELAY: TimeDelta = TimeDelta::ms(75);
const FRAME: TimeDelta = TimeDelta::ms(40);
pub const SHARDS: usize = 2;
pub const TOKEN: &str = "good";

/// A base of 0.1 Mbit/s, and eight tiles.
pub fn take(id: u64) -> Take {
    Take {
        id: TakeId(id),
        layout: Layout::grid(Projection::Erp, 4, 2),
        fps: 25.0,
        base_rate: Rate::mbps(0.1),
        level_rates: [0.2, 0.4, 0.8].map(Rate::mbps),
        pictures: None,
        sound: false,
    }
}

pub fn unit(take: &Take, track: Track, frame: Frame, captured: Time) -> Arc<Unit> {
    let rate = track.tile().map_or(take.base_rate, |(_, level)| take.tile_rate(level));
    let parent = (!frame.is_multiple_of(16)).then(|| frame - (1 << frame.trailing_zeros().min(2)));
    let bytes = vec![frame as u8; rate.bytes_in(FRAME)].into();
    Arc::new(Unit::seal(take.id, UnitId { track, frame }, parent, captured, bytes))
}

/// One node, and what it has told the test.
pub enum Node {
    Shard(RelayId, Box<Shard>),
    Camera(Box<Camera>, Take, Frame, Vec<camera::Output>),
    Viewer(Box<Viewer>, Watched),
    /// A peer that the test speaks for: the messages it got, and how many bytes of datagrams.
    Puppet(Vec<Message>, usize),
    Dead,
}

#[derive(Default)]
pub struct Watched {
    /// All but units, pictures and takes.
    pub notes: Vec<Output>,
    /// Each take that it has announced, and how many notes came before.
    pub takes: Vec<(TakeId, usize)>,
    pub edge: Option<RelayId>,
    pub longest_gap: TimeDelta,
    pub last_picture: Option<(Time, TakeId)>,
    pub sounds: Vec<Unit>,
    pub soft_pictures: usize,
    /// The highest level of any tile of its last picture.
    pub level: Option<Level>,
    pub is_sharp: bool,
    pub uplink: Option<UplinkSummary>,
    /// All that it has been told of the room, and what else other participants did and when.
    pub rooms: Vec<RoomView>,
    pub signals: Vec<(Time, RoomEvent)>,
}

enum Packet {
    Opened,
    Closed,
    Message(Box<Message>),
    Datagram(Vec<u8>),
}

/// The one node that may have a long link of its own, and what it has asked of that.
#[derive(Default)]
pub struct Far {
    pub node: Option<usize>,
    pub is_cut: bool,
    pub probes: Vec<(usize, (Option<RelayId>, bool))>,
    pub dialled: Vec<RelayId>,
    /// Its connections whose handshakes have not finished.
    pub unopened: Vec<ConnId>,
}

/// Connection `n` has ends `2n` and `2n + 1`.
#[derive(Default)]
pub struct Wires {
    now: Time,
    pub sender: usize,
    pub far: Far,
    /// Whether cameras get their frames from the test alone.
    pub test_films: bool,
    /// Whether a dial to a dead relay fails at once, as one by TCP does.
    pub resets: bool,
    /// The node that made each dial that failed so.
    pub reset: Vec<usize>,
    listeners: BTreeMap<SocketAddr, usize>,
    owners: Vec<Option<usize>>,
    packets: VecDeque<(Time, ConnId, Packet)>,
    /// By shard, its handle on its relay's egress and the datagram bytes that it has sent.
    egress: BTreeMap<usize, (EgressBucket, u64)>,
    /// By node, how many messages it has sent and been sent.
    pub messages: BTreeMap<usize, usize>,
    /// By node, the bytes of all that it has been sent, and those of its longest message.
    pub bytes: BTreeMap<usize, (usize, usize)>,
    /// The size of the longest list of places that one home has sent the other.
    pub longest_places: usize,
    /// By puppet, the signals that it got, and when.
    pub signals: BTreeMap<usize, Vec<(Time, Signal)>>,
    /// By puppet, the oldest frame of which it has been sent any byte in a datagram.
    pub oldest: BTreeMap<usize, Frame>,
    /// Likewise, when the newest was captured.
    pub newest: BTreeMap<usize, Time>,
    /// Likewise, when each was.
    pub captured: BTreeMap<usize, BTreeSet<Time>>,
    /// For each puppet that acknowledges packets, their arrivals.
    pub receivers: BTreeMap<usize, Receiver>,
    /// A relay that does not run, and the messages that wait for it.
    paused: Option<(RelayId, Vec<(ConnId, Packet)>)>,
}

impl Wires {
    /// A node's open connections.
    pub fn conns_of(&self, node: usize) -> Vec<ConnId> {
        let ends = (0..).map(ConnId).zip(&self.owners);
        ends.filter(|(_, owner)| **owner == Some(node)).map(|(conn, _)| conn).collect()
    }

    /// The counts of the node at the other end, if the test has asked for them.
    fn bytes_to(&mut self, from: ConnId) -> Option<&mut (usize, usize)> {
        self.bytes.get_mut(&self.owners[from.0 as usize ^ 1]?)
    }

    fn post(&mut self, from: ConnId, packet: Packet) {
        let to = ConnId(from.0 ^ 1);
        let is_far =
            |end: ConnId| self.far.node.is_some_and(|it| self.owners[end.0 as usize] == Some(it));
        let delay = match packet {
            _ if !is_far(from) && !is_far(to) => DELAY,
            _ if self.far.is_cut => return,
            // A handshake takes a round trip, and what is sent meanwhile waits for it.
            Packet::Opened if is_far(to) => FAR_DELAY * 2.0,
            Packet::Message(_) if self.far.unopened.contains(&from) => FAR_DELAY * 3.0,
            _ => FAR_DELAY,
        };
        if self.owners[from.0 as usize].is_some() {
            let at = self.now + delay;
            self.packets.insert(self.packets.partition_point(|it| it.0 <= at), (at, to, packet));
        }
    }
}

impl Net for Wires {
    fn dial(&mut self, address: SocketAddr) -> ConnId {
        let near = ConnId(self.owners.len() as u64);
        self.owners.extend([Some(self.sender), self.listeners.get(&address).copied()]);
        if self.resets && !self.listeners.contains_key(&address) {
            self.reset.push(self.sender);
            let at = self.now + DELAY;
            let place = self.packets.partition_point(|it| it.0 <= at);
            self.packets.insert(place, (at, near, Packet::Closed));
            return near;
        }
        self.post(near, Packet::Opened);
        self.post(ConnId(near.0 + 1), Packet::Opened);
        near
    }
    fn dial_endpoint(&mut self, endpoint: &Endpoint) -> ConnId {
        let conn = self.dial(endpoint.address);
        if self.far.node == Some(self.sender) {
            self.far.dialled.push(endpoint.relay);
            self.far.unopened.push(conn);
        }
        conn
    }
    fn probe(&mut self, probe: usize, host: Host<'_>) {
        self.far.probes.push((probe, (host.endpoint.map(|it| it.relay), host.with_credentials)));
    }
    fn close(&mut self, conn: ConnId) {
        self.post(conn, Packet::Closed);
        self.owners[conn.0 as usize] = None;
    }
    fn send(&mut self, conn: ConnId, message: Message) {
        for node in [conn.0, conn.0 ^ 1].into_iter().filter_map(|end| self.owners[end as usize]) {
            *self.messages.entry(node).or_default() += 1;
        }
        let mut bytes = Vec::new();
        if let Some((total, longest)) = self.bytes_to(conn) {
            message.encode(&mut bytes);
            (*total, *longest) = (*total + bytes.len(), bytes.len().max(*longest));
        }
        if let Message::Places { seats, .. } = &message {
            self.longest_places = self.longest_places.max(String::from(seats.clone()).len());
        }
        self.post(conn, Packet::Message(Box::new(message)));
    }
    fn send_datagram(&mut self, conn: ConnId, datagram: Datagram<'_>) {
        let mut bytes = Vec::new();
        datagram.encode(&mut bytes);
        if let Some((_, sent_bytes)) = self.egress.get_mut(&self.sender) {
            *sent_bytes += bytes.len() as u64;
        }
        self.bytes_to(conn).into_iter().for_each(|(total, _)| *total += bytes.len());
        self.post(conn, Packet::Datagram(bytes));
    }
    fn max_datagram(&self, _: ConnId) -> usize {
        1200
    }
}

type Disk = BTreeMap<CallName, (SavedDecisions, Time)>;

/// The cluster's catalog.
#[derive(Default)]
pub struct Catalog {
    pub store: MemoryStore,
    /// The relays that do not reach it.
    pub cut_off: Vec<RelayId>,
    /// How many requests have been made.
    pub requests: usize,
    /// Each with when it is answered, and its shard's node.
    under_way: Vec<(Time, usize, Request)>,
}

pub struct World {
    pub catalog: Catalog,
    /// A relay whose monotonic clock has stood still, and for how long.
    pub lost_time: Option<(RelayId, TimeDelta)>,
    pub members: Vec<Member>,
    pub floor: Floor,
    pub keys: Arc<Keys>,
    pub nodes: Vec<Node>,
    pub wires: Wires,
    /// Whether packets from one relay to another are lost.
    pub is_cut: Box<dyn Fn(RelayId, RelayId) -> bool>,
    /// A relay that loses all packets, to and from clients too.
    pub isolated: Option<RelayId>,
    /// A relay that loses all packets to and from viewers.
    pub deserted: Option<RelayId>,
    /// Relays that hear only each other.
    pub island: Vec<RelayId>,
    /// A client that is on their side.
    pub islander: Option<usize>,
    /// The decisions that each relay has saved and when, if relays have disks.
    pub disks: Option<BTreeMap<RelayId, Disk>>,
    /// The hosts that each relay has saved. Those without an entry save none.
    pub saved_hosts: BTreeMap<RelayId, BTreeMap<CallName, Hosts>>,
}

/// What a relay's monotonic clock reads.
fn time_at(relay: RelayId, now: Time, lost_time: Option<(RelayId, TimeDelta)>) -> Time {
    lost_time.filter(|&(it, _)| it == relay).map_or(now, |(_, lost)| now - lost)
}

impl World {
    /// What the relays have had to report since the last call.
    pub fn take_events(&mut self) -> Vec<panorelay_relay::EventKind> {
        let of_shard = |node: &mut Node| match node {
            Node::Shard(_, shard) => shard.take_events(),
            _ => Vec::new(),
        };
        self.nodes.iter_mut().flat_map(of_shard).map(|event| event.kind).collect()
    }

    /// So many relays, each with this egress, and all knowing of each other.
    pub fn new(relays: u32, mbps: f64) -> Self {
        Self::with(relays, mbps, |_| {})
    }

    /// Like [`Self::new`], with a change to each member.
    pub fn with(relays: u32, mbps: f64, change: impl Fn(&mut Member)) -> Self {
        Self::with_floor(relays, mbps, Floor::Base, change)
    }

    /// Like [`Self::with`], with a floor for admission.
    pub fn with_floor(relays: u32, mbps: f64, floor: Floor, change: impl Fn(&mut Member)) -> Self {
        let member = |id: u32| {
            let mut member =
                Member::new(RelayId(id), id.to_be_bytes().into(), vec![1, 2], Rate::mbps(mbps));
            change(&mut member);
            member
        };
        let (nodes, keys, wires, isolated, deserted, island, disks) = Default::default();
        let (members, is_cut) = ((0..relays).map(member).collect(), Box::new(|_, _| false));
        let mut world = Self {
            catalog: Catalog::default(),
            lost_time: None,
            members,
            floor,
            keys,
            nodes,
            wires,
            is_cut,
            isolated,
            deserted,
            island,
            islander: None,
            disks,
            saved_hosts: BTreeMap::new(),
        };
        let list = world.members.clone().into();
        (0..relays).for_each(|id| world.start(RelayId(id), &list));
        world
    }

    /// Puts the catalog out of every relay's reach.
    pub fn without_catalog(mut self) -> Self {
        self.catalog.cut_off = self.members.iter().map(|it| it.id).collect();
        self
    }

    /// Gives every relay a disk for its decisions and its hosts.
    pub fn with_disks(mut self) -> Self {
        self.disks = Some(BTreeMap::new());
        for relay in Vec::from_iter(self.members.iter().map(|it| it.id)) {
            self.saved_hosts.insert(relay, BTreeMap::new());
            self.each_shard(relay, |now, shard, _| shard.recall_hosts(now, &BTreeMap::new()));
        }
        self
    }

    /// Answers the requests to the catalog that are due.
    fn serve_catalog(&mut self) {
        let (catalog, now) = (&mut self.catalog, self.wires.now);
        for (_, node, request) in catalog.under_way.extract_if(.., |(at, ..)| *at <= now) {
            let Node::Shard(relay, shard) = &mut self.nodes[node] else { continue };
            let reply = match catalog.cut_off.contains(relay) {
                true => {
                    Reply { id: request.id, result: Err(StoreError::Unavailable("cut".into())) }
                }
                false => catalog.store.answer(&request),
            };
            assert!(!matches!(reply.result, Err(StoreError::Invalid(_))), "{reply:?}");
            self.wires.sender = node;
            shard.on_store(time_at(*relay, now, self.lost_time), reply, &mut self.wires);
        }
    }

    pub fn now(&self) -> Time {
        self.wires.now
    }

    /// Starts a relay, with nothing but this member list.
    pub fn start(&mut self, relay: RelayId, list: &Arc<[Member]>) {
        let bucket = EgressBucket::new(self.now(), self.members[relay.0 as usize].capacity);
        for shard in 0..SHARDS {
            self.wires.egress.insert(self.nodes.len(), (bucket.clone(), 0));
            let member = self.members[relay.0 as usize].clone();
            let authority = Arc::new(KeysOf(relay, self.keys.clone()));
            self.wires.listeners.insert(member.endpoint(shard).address, self.nodes.len());
            let (strategy, seed) = (Default::default(), self.nodes.len() as u64);
            let config =
                relay::Config { member, shard, authority, strategy, floor: self.floor, seed };
            let mut shard = Box::new(Shard::new(self.now(), config));
            shard.set_members(self.now(), list.clone());
            for (call, (saved, at)) in self.disks.iter().filter_map(|it| it.get(&relay)).flatten() {
                shard.recall(self.now(), call, saved.clone(), self.now() - *at);
            }
            self.saved_hosts.get(&relay).inspect(|it| shard.recall_hosts(self.now(), it));
            shard.set_new_disk(self.disks.is_none() && self.now() > Time(0));
            self.nodes.push(Node::Shard(relay, shard));
        }
    }

    pub fn kill(&mut self, relay: RelayId) {
        for (index, node) in self.nodes.iter_mut().enumerate() {
            if matches!(node, Node::Shard(id, _) if *id == relay) {
                *node = Node::Dead;
                self.wires.listeners.retain(|_, listener| *listener != index);
            }
        }
    }

    /// Stops a relay until [`Self::resume`].
    pub fn pause(&mut self, relay: RelayId) {
        self.wires.paused = Some((relay, Vec::new()));
    }

    /// Lets it go on. It reads what has waited, from viewers first or last.
    pub fn resume(&mut self, viewers_first: bool) {
        let (_, mut waiting) = self.wires.paused.take().expect("a relay is paused");
        waiting.sort_by_key(|(conn, _)| {
            let sender = self.wires.owners[conn.0 as usize ^ 1].map(|it| &self.nodes[it]);
            matches!(sender, Some(Node::Shard(..))) == viewers_first
        });
        waiting.into_iter().for_each(|(conn, packet)| self.deliver(conn, packet));
    }

    /// Does something to each shard of a relay.
    pub fn each_shard(
        &mut self,
        relay: RelayId,
        mut act: impl FnMut(Time, &mut Shard, &mut Wires),
    ) {
        for (index, node) in self.nodes.iter_mut().enumerate() {
            if let Node::Shard(id, shard) = node
                && *id == relay
            {
                self.wires.sender = index;
                act(self.wires.now, shard, &mut self.wires);
            }
        }
    }

    /// What each living shard that knows of the call `hall` says of it.
    pub fn hall(&self) -> Vec<(RelayId, CallStatus)> {
        let shards = self.nodes.iter().filter_map(|node| match node {
            Node::Shard(id, shard) => Some((*id, shard.status().calls)),
            _ => None,
        });
        let calls = shards.flat_map(|(id, calls)| calls.into_iter().map(move |call| (id, call)));
        calls.filter(|(_, call)| call.call.as_str() == "hall").collect()
    }

    /// The addresses of all relays, this one first.
    fn entries(&self, first: usize) -> Vec<SocketAddr> {
        let members = self.members.iter().cycle().skip(first).take(self.members.len().min(4));
        members.map(|member| member.endpoint(first).address).collect()
    }

    pub fn add_camera(&mut self, entry: usize, take: Take) -> usize {
        self.add_camera_of("hall", entry, take, RecordMode::Off)
    }

    pub fn add_camera_of(
        &mut self,
        call: &str,
        entry: usize,
        take: Take,
        record: RecordMode,
    ) -> usize {
        let (entries, call, token) = (self.entries(entry), call.parse().unwrap(), TOKEN.into());
        let config = camera::Config {
            entries,
            call,
            token,
            take: take.clone(),
            secret: Default::default(),
            record,
            stream: None,
        };
        self.add(Node::Camera(Box::new(Camera::new(self.now(), config)), take, 0, Vec::new()))
    }

    pub fn add_viewer(&mut self, entry: usize) -> usize {
        self.add_viewer_with(entry, |config| config)
    }

    pub fn add_viewer_with(
        &mut self,
        entry: usize,
        change: impl FnOnce(viewer::Config) -> viewer::Config,
    ) -> usize {
        let (call, seed) = ("hall".parse().unwrap(), self.nodes.len() as u64);
        let config = change(viewer::Config::new(self.entries(entry), call, TOKEN.into(), seed));
        self.add(Node::Viewer(Box::new(Viewer::new(self.now(), config)), Watched::default()))
    }

    /// Connects a new puppet, and sends its first message.
    pub fn add_puppet(&mut self, address: SocketAddr, first: Message) -> (usize, ConnId) {
        self.wires.sender = self.add(Node::Puppet(Vec::new(), 0));
        let conn = self.wires.dial(address);
        self.wires.send(conn, first);
        (self.wires.sender, conn)
    }

    fn add(&mut self, node: Node) -> usize {
        self.nodes.push(node);
        self.nodes.len() - 1
    }

    pub fn viewers(&self) -> impl Iterator<Item = &Watched> {
        self.nodes.iter().filter_map(|node| match node {
            Node::Viewer(_, watched) => Some(watched),
            _ => None,
        })
    }

    pub fn is_open(&self, conn: ConnId) -> bool {
        self.wires.owners[conn.0 as usize].is_some()
    }

    /// How many connections have ever been dialled.
    pub fn dialled(&self) -> usize {
        self.wires.owners.len() / 2
    }

    /// Every viewer has a sharp picture now, and never went longer than this without a new one.
    #[track_caller]
    pub fn assert_all_well(&self, longest_gap_ms: i64) {
        for watched in self.viewers() {
            let still = watched.last_picture.map_or(TimeDelta(i64::MAX), |(at, _)| self.now() - at);
            let gap = watched.longest_gap.max(still);
            assert!(
                gap <= TimeDelta::ms(longest_gap_ms),
                "a gap of {gap:?} after {:?}",
                watched.notes
            );
            assert!(watched.is_sharp, "soft after {:?}", watched.notes);
        }
    }

    /// Lets time pass in which nothing runs.
    pub fn skip(&mut self, span: TimeDelta) {
        self.wires.now += span;
    }

    pub fn run(&mut self, ms: i64) {
        for _ in 0..ms {
            self.wires.now += TimeDelta::ms(1);
            while let Some((_, conn, packet)) =
                self.wires.packets.pop_front_if(|it| it.0 <= self.wires.now)
            {
                self.deliver(conn, packet);
            }
            self.serve_catalog();
            (0..self.nodes.len()).for_each(|index| self.step(index));
        }
    }

    fn deliver(&mut self, conn: ConnId, packet: Packet) {
        let Some(owner) = self.wires.owners[conn.0 as usize] else { return };
        if let Some((relay, waiting)) = &mut self.wires.paused
            && matches!(self.nodes[owner], Node::Shard(id, _) if id == *relay)
        {
            let is_kept = !matches!(packet, Packet::Datagram(_));
            return waiting.extend(is_kept.then_some((conn, packet)));
        }
        let sender = self.wires.owners[conn.0 as usize ^ 1].map(|it| &self.nodes[it]);
        if let (Some(&Node::Shard(from, _)), &Node::Shard(to, _)) = (sender, &self.nodes[owner])
            && (self.is_cut)(from, to)
        {
            return;
        }
        let is_isolated =
            |it: &Node| matches!(it, Node::Shard(id, _) if Some(*id) == self.isolated);
        if sender.is_some_and(is_isolated) || is_isolated(&self.nodes[owner]) {
            return;
        }
        let is_deserted =
            |it: &Node| matches!(it, Node::Shard(id, _) if Some(*id) == self.deserted);
        let ends = || sender.into_iter().chain([&self.nodes[owner]]);
        if ends().any(is_deserted) && ends().any(|it| matches!(it, Node::Viewer(..))) {
            return;
        }
        let is_on_island = |node: usize| match &self.nodes[node] {
            Node::Shard(id, _) => self.island.contains(id),
            _ => self.islander == Some(node),
        };
        if self.wires.owners[conn.0 as usize ^ 1].is_some_and(is_on_island) != is_on_island(owner) {
            return;
        }
        if matches!(packet, Packet::Opened) {
            self.wires.far.unopened.retain(|&it| it != conn);
        }
        let event = match &packet {
            Packet::Opened => Event::Opened,
            Packet::Message(message) => Event::Message((**message).clone()),
            Packet::Datagram(bytes) => {
                Datagram::decode(bytes).map_or(Event::Closed, Event::Datagram)
            }
            Packet::Closed => Event::Closed,
        };
        if matches!(event, Event::Closed) {
            self.wires.close(conn);
        }
        let (now, net) = (self.wires.now, &mut self.wires);
        net.sender = owner;
        match (&mut self.nodes[owner], &packet) {
            (Node::Shard(id, shard), _) => {
                shard.handle(time_at(*id, now, self.lost_time), conn, event, net)
            }
            (Node::Camera(camera, ..), _) => camera.handle(now, conn, event, net),
            (Node::Viewer(viewer, _), _) => viewer.handle(now, conn, event, net),
            (Node::Puppet(got, _), Packet::Message(message)) => got.push((**message).clone()),
            (Node::Puppet(_, total), Packet::Datagram(bytes)) => {
                *total += bytes.len();
                if let Event::Datagram(Datagram::Media(media)) = &event {
                    for captured in media.fragments.iter().map(|it| it.header.captured) {
                        let newest = net.newest.entry(owner).or_insert(captured);
                        *newest = captured.max(*newest);
                        net.captured.entry(owner).or_default().insert(captured);
                    }
                    for frame in media.fragments.iter().map(|it| it.header.frame) {
                        net.oldest
                            .entry(owner)
                            .and_modify(|it| *it = frame.min(*it))
                            .or_insert(frame);
                    }
                }
                match (event, net.receivers.get_mut(&owner)) {
                    (Event::Datagram(Datagram::Signal(signal)), _) => {
                        net.signals.entry(owner).or_default().push((now, signal))
                    }
                    (Event::Datagram(Datagram::Media(media)), Some(receiver)) => {
                        receiver.on_media(now, &media)
                    }
                    _ => {}
                }
            }
            (Node::Puppet(..) | Node::Dead, _) => {}
        }
    }

    fn step(&mut self, index: usize) {
        let (now, net) = (self.wires.now, &mut self.wires);
        let paused = net.paused.as_ref().map(|it| it.0);
        if matches!(self.nodes[index], Node::Shard(id, _) if Some(id) == paused) {
            return;
        }
        net.sender = index;
        let now = match self.nodes[index] {
            Node::Shard(id, _) => time_at(id, now, self.lost_time),
            _ => now,
        };
        let test_films = net.test_films;
        let mut wake = |machine: &mut dyn Machine| {
            if machine.deadline() <= now {
                machine.wake(now, net);
            }
        };
        match &mut self.nodes[index] {
            Node::Shard(id, shard) => {
                wake(&mut **shard);
                let catalog = &mut self.catalog;
                let wait =
                    if catalog.cut_off.contains(id) { TimeDelta::ms(3000) } else { DELAY * 2.0 };
                for request in shard.store_requests() {
                    catalog.requests += 1;
                    catalog.under_way.push((now + wait, index, request));
                }
                if let Some(disks) = &mut self.disks {
                    let saved = shard.take_decisions(now).into_iter();
                    disks.entry(*id).or_default().extend(saved.map(|(call, it)| (call, (it, now))));
                }
                for (call, hosts) in shard.take_hosts() {
                    let saved = self.saved_hosts.get_mut(id).expect("it has a disk");
                    saved.remove(&call);
                    hosts
                        .iter()
                        .for_each(|it| shard.on_hosts_synced(now, (&call, it), &mut self.wires));
                    saved.extend(hosts.map(|it| (call, it)));
                }
                let (bucket, sent_bytes) = self.wires.egress.get_mut(&index).expect("it has one");
                shard.sync_egress(now, *sent_bytes, bucket);
                let (envelopes, relay): (Vec<_>, _) =
                    (shard.outbox().collect(), self.first_shard(index));
                for (to, envelope) in envelopes {
                    self.wires.sender = relay + to;
                    if let Node::Shard(_, shard) = &mut self.nodes[relay + to] {
                        shard.deliver(now, envelope, &mut self.wires);
                    }
                }
            }
            Node::Camera(camera, take, frame, outputs) => {
                if now.0 % FRAME.0 == 0 && !test_films {
                    let film = |track| unit(take, track, *frame, now);
                    camera.push(now, take.tracks().map(film));
                    *frame += 1;
                }
                wake(&mut **camera);
                outputs.extend(camera.outputs());
            }
            Node::Viewer(viewer, watched) => {
                if now.0 % TimeDelta::ms(20).0 == 0 {
                    viewer.look(now, Gaze::new(45.0, 45.0));
                }
                wake(&mut **viewer);
                viewer.outputs().for_each(|output| watched.note(now, output));
            }
            Node::Puppet(..) | Node::Dead => {}
        }
    }

    /// A relay's shards are neighbours among the nodes.
    fn first_shard(&self, index: usize) -> usize {
        match &self.nodes[index.saturating_sub(1)..=index] {
            [Node::Shard(before, _), Node::Shard(own, _)] if before == own => index - 1,
            _ => index,
        }
    }
}

impl Watched {
    fn note(&mut self, now: Time, output: Output) {
        match output {
            Output::Picture(picture) => {
                let last = self.last_picture.replace((now, picture.take));
                self.longest_gap =
                    self.longest_gap.max(last.map_or(TimeDelta::ZERO, |(at, _)| now - at));
                self.level = picture.levels.iter().copied().flatten().max();
                self.is_sharp = picture.levels[2].is_some();
                self.soft_pictures += usize::from(!self.is_sharp);
            }
            Output::Uplink(summary) => self.uplink = Some(summary),
            Output::Room(RoomEvent::Changed(view)) => self.rooms.push(view),
            Output::Room(event) => self.signals.push((now, event)),
            Output::Take(take) => self.takes.push((take.id, self.notes.len())),
            Output::Unit(unit) if unit.header.track == Track::SOUND => {
                self.sounds.push(Unit::clone(&unit))
            }
            Output::Unit(_) => {}
            Output::Admitted(relay) | Output::Moved(relay) => {
                self.edge = Some(relay);
                self.notes.push(output);
            }
            output => self.notes.push(output),
        }
    }
}
