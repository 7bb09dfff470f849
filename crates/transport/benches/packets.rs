//! What it costs to send and to receive packets on each packet path, without system calls.

use std::cell::RefCell;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use divan::Bencher;
use divan::counter::ItemsCount;
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Datagram, Media};
use panorelay_transport::tls::{Identity, Trust};
use panorelay_transport::transport::{Burst, Host, Packet, PacketPath};

const PATHS: [PacketPath; 2] = [PacketPath::Fast, PacketPath::Quinn];
const ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 1);
/// The packets of one burst to a viewer.
const BURST_PACKETS: usize = 16;

/// Counts the datagrams that reach it.
#[derive(Default)]
struct Counter(usize);

impl Machine for Counter {
    fn handle(&mut self, _: Time, _: ConnId, event: Event<'_>, _: &mut dyn Net) {
        self.0 += usize::from(matches!(event, Event::Datagram(_)));
    }

    fn wake(&mut self, _: Time, _: &mut dyn Net) {}

    fn deadline(&self) -> Time {
        Time::NEVER
    }
}

/// A host, and the bursts that it has sent: their bytes, and the size of each packet.
struct End {
    host: Host<Counter>,
    sent: Vec<(Vec<u8>, usize)>,
}

impl End {
    fn act<T>(&mut self, now: Time, action: impl FnOnce(&mut dyn Net) -> T) -> T {
        let mut sink = |burst: Burst<'_>| self.sent.push((burst.bytes.into(), burst.packet_bytes));
        self.host.act(now, &mut sink, |_, net| action(net))
    }

    /// Takes in all that `other` has sent, and does what is then due.
    fn receive(&mut self, now: Time, other: &mut Self) {
        let mut sink = |burst: Burst<'_>| self.sent.push((burst.bytes.into(), burst.packet_bytes));
        for (bytes, packet_bytes) in other.sent.drain(..) {
            let packet = |bytes| Packet { from: ADDRESS, local_ip: None, bytes };
            self.host.receive_all(now, bytes.chunks(packet_bytes).map(packet), &mut sink);
        }
        self.host.wake(now, &mut sink);
    }
}

/// Two hosts with an open connection.
struct Pair {
    now: Time,
    sender: End,
    receiver: End,
    conn: ConnId,
}

impl Pair {
    fn new(path: PacketPath) -> Self {
        let configs = [
            path.client(Trust::loopback()),
            path.server(Identity::self_signed(), Trust::loopback()),
        ];
        let [mut sender, receiver] =
            configs.map(|it| End { host: Host::new(&it, Counter::default()), sent: Vec::new() });
        let conn = sender.act(Time(0), |net| net.dial(ADDRESS));
        let mut pair = Self { now: Time(0), sender, receiver, conn };
        for _ in 0..20 {
            pair.deliver();
            pair.acknowledge();
        }
        pair
    }

    fn send_burst(&mut self) {
        self.now += TimeDelta::ms(16);
        self.sender.act(self.now, |net| {
            let empty = Media::empty(0);
            let padding = (net.max_datagram(self.conn) - empty.encoded_len()) as u16;
            for _ in 0..BURST_PACKETS {
                net.send_datagram(self.conn, Datagram::Media(Media { padding, ..Media::empty(0) }));
            }
        });
    }

    fn deliver(&mut self) {
        self.now += TimeDelta::ms(1);
        self.receiver.receive(self.now, &mut self.sender);
    }

    fn acknowledge(&mut self) {
        self.sender.receive(self.now, &mut self.receiver);
    }
}

/// Times one step of a cycle whose other steps are `untimed`.
fn time(bencher: Bencher, path: PacketPath, untimed: fn(&mut Pair), timed: fn(&mut Pair)) {
    let pair = RefCell::new(Pair::new(path));
    bencher
        .counter(ItemsCount::new(BURST_PACKETS))
        .with_inputs(|| untimed(&mut pair.borrow_mut()))
        .bench_local_values(|()| timed(&mut pair.borrow_mut()));
    let mut pair = pair.into_inner();
    pair.deliver();
    assert!(pair.receiver.host.machine().0 >= BURST_PACKETS, "no burst arrived");
}

#[divan::bench(args = PATHS, sample_count = 5000, sample_size = 1)]
fn send_a_burst_and_take_its_acknowledgements(bencher: Bencher, path: PacketPath) {
    time(bencher, path, Pair::deliver, |pair| {
        pair.acknowledge();
        pair.send_burst();
    });
}

#[divan::bench(args = PATHS, sample_count = 5000, sample_size = 1)]
fn receive_a_burst(bencher: Bencher, path: PacketPath) {
    let untimed = |pair: &mut Pair| {
        pair.acknowledge();
        pair.send_burst();
    };
    time(bencher, path, untimed, Pair::deliver);
}

fn main() {
    divan::main();
}
