//! A server and its clients in virtual time, joined by a path that a test can spoil.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, SocketAddr};

use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Datagram, Media, Message, Reason, Refusal};
use panorelay_transport::tls::{Identity, Trust};
use panorelay_transport::transport::{
    Burst, Config, Host, Packet, PacketPath, Referrer, Sink, tag_of,
};

pub const SERVER: usize = 0;
pub const CLIENT: usize = 1;
pub const SECOND: TimeDelta = TimeDelta::secs(1.0);
pub const ONE_WAY: TimeDelta = TimeDelta::ms(20);

/// Remembers what happens to it.
#[derive(Default)]
pub struct Probe {
    pub opened: Vec<ConnId>,
    pub closed: Vec<ConnId>,
    pub messages: Vec<Message>,
    pub datagrams: usize,
    pub is_full: bool,
    /// The connections whose messages can wait.
    pub patient: Vec<ConnId>,
}

impl Machine for Probe {
    fn handle(&mut self, _: Time, conn: ConnId, event: Event<'_>, _: &mut dyn Net) {
        match event {
            Event::Opened => self.opened.push(conn),
            Event::Closed => self.closed.push(conn),
            Event::Message(message) => self.messages.push(message),
            Event::Datagram(_) => self.datagrams += 1,
        }
    }

    fn wake(&mut self, _: Time, _: &mut dyn Net) {}

    fn deadline(&self) -> Time {
        Time::NEVER
    }

    fn is_full(&self, _: Time) -> bool {
        self.is_full
    }

    fn is_crowded(&self) -> bool {
        !self.patient.is_empty()
    }

    fn can_wait(&self, conn: ConnId) -> bool {
        self.patient.contains(&conn)
    }
}

pub struct Peer {
    pub host: Host<Probe>,
    pub address: SocketAddr,
    /// System calls, and the packets in them.
    pub bursts: usize,
    pub packets: usize,
    pub largest_packet: usize,
}

/// Says whether a packet is lost, from its sender and its bytes.
type Loss = Box<dyn FnMut(usize, &[u8]) -> bool>;

pub struct World {
    pub now: Time,
    pub peers: Vec<Peer>,
    pub loses: Loss,
    /// Whether packets that arrive together are taken in together, and the most that have been.
    pub joins_packets: bool,
    pub largest_join: usize,
    /// How many first packets of clients the server has time for in each millisecond.
    pub accepts: usize,
    /// How many turns it gives to what it has deferred, likewise.
    pub turns: usize,
    /// Whether packets have waited long in the kernel.
    pub is_behind: bool,
    /// The packet path of the hosts that are added from now on.
    pub path: PacketPath,
    /// All that has been sent to each machine, whether or not it was lost.
    pub bytes_to: BTreeMap<IpAddr, usize>,
    shards: usize,
    flying: VecDeque<(Time, SocketAddr, SocketAddr, Vec<u8>)>,
}

impl World {
    pub fn new(path: PacketPath, identity: Identity, address: &str) -> Self {
        Self::trusting(path, identity, address, Trust::loopback())
    }

    /// A world whose server has this trust in other relays.
    pub fn trusting(path: PacketPath, identity: Identity, address: &str, trust: Trust) -> Self {
        let (peers, flying) = Default::default();
        let mut world = Self {
            now: Time(0),
            peers,
            loses: Box::new(|_, _| false),
            joins_packets: false,
            largest_join: 0,
            accepts: usize::MAX,
            turns: usize::MAX,
            is_behind: false,
            path,
            bytes_to: BTreeMap::new(),
            shards: 1,
            flying,
        };
        world.add(&path.server(identity, trust), address);
        world
    }

    /// A server and one client, with the connection between them as each knows it.
    pub fn connected(path: PacketPath) -> (Self, ConnId, ConnId) {
        let mut world = Self::new(path, Identity::self_signed(), "127.0.0.1:1");
        let (_, up) = world.dial(Trust::loopback());
        world.run(TimeDelta::ms(500));
        let down = world.probe(SERVER).opened[0];
        (world, up, down)
    }

    fn add(&mut self, config: &Config, address: &str) -> usize {
        let host = Host::tagged(config, self.peers.len() as u32, Probe::default());
        let address = address.parse().unwrap();
        self.peers.push(Peer { host, address, bursts: 0, packets: 0, largest_packet: 0 });
        self.peers.len() - 1
    }

    /// Adds a client. All clients share one address, and are told apart by their tags.
    pub fn dial(&mut self, trust: Trust) -> (usize, ConnId) {
        let client = self.add(&self.path.client(trust), "127.0.0.1:2");
        let server = self.peers[SERVER].address;
        (client, self.act(client, |net| net.dial(server)))
    }

    pub fn dial_as_newcomer(&mut self) -> usize {
        self.dial_as_newcomer_at(SERVER).0
    }

    pub fn dial_as_newcomer_at(&mut self, shard: usize) -> (usize, ConnId) {
        let client = self.add(&self.path.client(Trust::loopback()), "127.0.0.1:2");
        let address = self.peers[shard].address;
        (client, self.act(client, |net| net.dial_as_newcomer(address)))
    }

    /// A server with so many shards, which are the first peers.
    pub fn with_shards(path: PacketPath, shards: u16) -> Self {
        let ports = Vec::from_iter(10..10 + shards);
        let identity = Identity::self_signed();
        let mut world = Self::new(path, identity.clone(), "127.0.0.1:10");
        for port in &ports[1..] {
            world.add(
                &path.server(identity.clone(), Trust::loopback()),
                &format!("127.0.0.1:{port}"),
            );
        }
        for (peer, referrer) in world.peers.iter_mut().zip(Referrer::for_ports(&ports)) {
            peer.host.set_referrer(referrer);
        }
        world.shards = shards.into();
        world
    }

    /// Adds a second relay that dials the server.
    pub fn add_relay(&mut self, is_listed: bool) -> usize {
        let config = self.path.server(Identity::self_signed(), Trust::loopback());
        let relay = self.add(&config, "127.0.0.1:3");
        let (server, address) = (self.peers[SERVER].address, self.peers[relay].address);
        self.peers[SERVER].host.set_relays(is_listed.then_some(address));
        self.act(relay, |net| net.dial(server));
        relay
    }

    /// As [`Self::add_relay`], and returns the server's end of that connection.
    pub fn dial_as_relay(&mut self, is_listed: bool) -> ConnId {
        self.add_relay(is_listed);
        self.run(SECOND * 5.0);
        self.probe(SERVER).opened[0]
    }

    pub fn probe(&self, peer: usize) -> &Probe {
        self.peers[peer].host.machine()
    }

    pub fn act<T>(&mut self, peer: usize, action: impl FnOnce(&mut dyn Net) -> T) -> T {
        self.with(peer, |now, host, sink| host.act(now, sink, |_, net| action(net)))
    }

    /// Sends so many datagrams, all but the last as large as fits.
    pub fn burst(&mut self, peer: usize, conn: ConnId, count: usize) {
        self.act(peer, |net| {
            let size = net.max_datagram(conn);
            (1..count).for_each(|_| net.send_datagram(conn, datagram(size)));
            net.send_datagram(conn, datagram(size / 2));
        });
    }

    /// Hands the server a packet that seems to be from the first client.
    pub fn inject(&mut self, bytes: &[u8]) {
        self.inject_from(self.peers[1].address, SERVER, bytes);
    }

    /// Hands a peer a packet from any address.
    pub fn inject_from(&mut self, from: SocketAddr, to: usize, bytes: &[u8]) {
        self.flying.push_back((self.now + ONE_WAY, from, self.peers[to].address, bytes.to_vec()));
    }

    pub fn run(&mut self, span: TimeDelta) {
        let end = self.now + span;
        while self.now < end {
            self.now += TimeDelta::ms(1);
            while let Some((_, from, to, bytes)) =
                self.flying.pop_front_if(|next| next.0 <= self.now)
            {
                let shard = self.peers[..self.shards].iter().position(|it| it.address == to);
                let peer = shard.unwrap_or_else(|| tag_of(&bytes).unwrap() as usize);
                if self.peers.get(peer).is_some_and(|peer| peer.address == to) {
                    let mut joined = vec![bytes];
                    while self.joins_packets
                        && let Some((.., bytes)) = self.flying.pop_front_if(|next| {
                            next.0 <= self.now && (next.1, next.2) == (from, to)
                        })
                    {
                        joined.push(bytes);
                    }
                    self.largest_join = self.largest_join.max(joined.len());
                    let packets = joined.iter().map(|bytes| Packet { from, local_ip: None, bytes });
                    let are_stale = self.is_behind;
                    self.with(peer, |now, host, sink| {
                        host.receive_urgent(now, packets, are_stale, sink)
                    });
                }
            }
            for shard in 0..self.shards {
                (0..self.accepts)
                    .all(|_| self.with(shard, |now, host, sink| host.accept(now, sink)));
            }
            (0..self.turns).all(|_| self.with(SERVER, |now, host, sink| host.catch_up(now, sink)));
            while self.with(SERVER, |now, host, sink| host.refuse_newcomer(now, sink)) {}
            for peer in 0..self.peers.len() {
                if self.peers[peer].host.deadline() <= self.now {
                    self.with(peer, |now, host, sink| host.wake(now, sink));
                }
            }
        }
    }

    fn with<T>(
        &mut self,
        index: usize,
        work: impl FnOnce(Time, &mut Host<Probe>, Sink<'_>) -> T,
    ) -> T {
        let peer = &mut self.peers[index];
        work(self.now, &mut peer.host, &mut |burst: Burst<'_>| {
            peer.bursts += 1;
            *self.bytes_to.entry(burst.to.ip()).or_default() += burst.bytes.len();
            peer.largest_packet = peer.largest_packet.max(burst.packet_bytes);
            for packet in burst.packets() {
                peer.packets += 1;
                if !(self.loses)(index, packet) {
                    self.flying.push_back((
                        self.now + ONE_WAY,
                        peer.address,
                        burst.to,
                        packet.into(),
                    ));
                }
            }
        })
    }
}

/// A message that is a little over `bytes` long.
pub fn message_of(bytes: usize) -> Message {
    Message::Refused(Refusal::new(Reason::Full, "x".repeat(bytes)))
}

/// A datagram that encodes to `size` bytes.
pub fn datagram(size: usize) -> Datagram<'static> {
    let empty = Media::empty(0);
    Datagram::Media(Media { padding: (size - empty.encoded_len()) as u16, ..empty })
}
