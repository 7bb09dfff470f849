//! A hostile peer harms only itself.

use std::io::Write;
use std::net::{TcpStream, UdpSocket};

use panorelay_node::clock;
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Datagram, MAX_MESSAGE_BYTES, Media, Message, Reason, Refusal};

use crate::live_call::{LiveCall, Puppet, edge, eventually};

/// Says nothing by itself.
#[derive(Default)]
struct Mute {
    opened: usize,
    closed: usize,
}

impl Machine for Mute {
    fn handle(&mut self, _: Time, _: ConnId, event: Event<'_>, _: &mut dyn Net) {
        self.opened += usize::from(matches!(event, Event::Opened));
        self.closed += usize::from(matches!(event, Event::Closed));
    }

    fn wake(&mut self, _: Time, _: &mut dyn Net) {}

    fn deadline(&self) -> Time {
        Time::NEVER
    }
}

impl Puppet<Mute> {
    fn act<T>(&mut self, action: impl FnOnce(&mut dyn Net) -> T) -> T {
        self.host.act(clock::now(), &mut |burst| self.socket.send(burst), |_, net| action(net))
    }

    fn until(&mut self, what: &str, holds: impl Fn(&Mute) -> bool) {
        eventually(what, || {
            self.turn();
            holds(self.host.machine())
        });
    }
}

#[test]
fn malformed_input_ends_only_its_own_connection() {
    let live = LiveCall::new(2);
    let (mut viewer, seen) = live.watch();
    let target = live.cluster.entries()[edge(&seen)];

    let (udp, mut rng) = (UdpSocket::bind("127.0.0.1:0").unwrap(), fastrand::Rng::with_seed(1));
    let mut noise = |len| std::iter::repeat_with(|| rng.u8(..)).take(len).collect::<Vec<_>>();
    (0..3000).for_each(|len| _ = udp.send_to(&noise(len), target).unwrap());
    TcpStream::connect(live.cluster.http(edge(&seen))).unwrap().write_all(&noise(4000)).unwrap();

    let mut peer = Puppet::new(Mute::default());
    let conns = peer.act(|net| [net.dial(target), net.dial(target)]);
    peer.until("both connections open", |peer| peer.opened == 2);
    let too_long = Refusal::new(Reason::Full, "x".repeat(MAX_MESSAGE_BYTES));
    let number_too_large = Media::empty(u64::MAX);
    peer.act(|net| {
        net.send(conns[0], Message::Refused(too_long));
        net.send_datagram(conns[1], Datagram::Media(number_too_large));
    });
    peer.until("both connections close", |peer| peer.closed == 2);
    viewer.sees_more(&seen);
}

#[test]
fn a_flood_of_handshakes_is_not_remembered_and_keeps_nobody_out() {
    let live = LiveCall::new(2);
    let (mut viewer, seen) = live.watch();
    let mut most = 0;
    for _ in 0..100 {
        let mut flooder = Puppet::new(Mute::default());
        for target in live.cluster.entries() {
            flooder.act(|net| (0..50).for_each(|_| _ = net.dial(target)));
        }
        most = most.max(live.connections(0));
    }
    assert!((100..300).contains(&most), "{most} connections for 5,000 handshakes");
    live.watch();
    viewer.sees_more(&seen);
    eventually("the handshakes are forgotten", || live.connections(0) < 20);
}

#[test]
fn a_viewer_that_never_reads_is_let_go() {
    let live = LiveCall::new(2);
    let (mut viewer, seen) = live.watch();
    let connections = || live.connections(0) + live.connections(1);
    let before = connections();
    let mut deaf = live.puppet();
    deaf.watches_a_while();
    assert!(connections() > before);
    deaf.reads = false;
    eventually("the deaf viewer is let go", || {
        deaf.look();
        live.viewers() == 1
    });
    viewer.sees_more(&seen);
    drop(deaf);
    eventually("its connections are forgotten", || connections() <= before);
}
