//! QUIC for any [`Machine`], without a socket or a clock: packets and the time in, packets out.
//!
//! A [`Host`] is a machine with its connections. Whoever owns the socket feeds it, so a link
//! shaper fits below it, and thousands of hosts can share one socket: see [`tag_of`].
//!
//! A packet comes in through `tick`, which has `fastpath` decrypt it. Its datagrams go straight to
//! the machine, and all other frames to quinn, whose state `connection` turns into events. Bursts
//! leave through `path`. With [`PacketPath::Quinn`], quinn handles whole packets instead.

mod accept_queue;
mod acquaintances;
mod config;
mod connection;
mod deferral;
mod endpoint;
mod fastpath;
mod handshake_limiter;
mod ids;
mod open_window;
mod pace;
pub mod params;
mod path;
mod referral;
mod standing;
mod stream;
mod tick;
mod timers;
mod tunnel;
mod unproven;
mod webtransport;

use std::net::SocketAddr;

use accept_queue::AcceptQueue;
pub use config::{Config, NATIVE_PROTOCOL, PacketPath};
use connection::Connection;
use endpoint::Endpoint;
pub use handshake_limiter::network;
pub use ids::{tag_for, tag_of};
use panorelay_proto::backlog::Intake;
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::prefetch::prefetch;
use panorelay_proto::units::Time;
pub use referral::Referrer;
use tick::Tick;
pub use tunnel::Tunnels;

use crate::packet::Batch;
pub use crate::packet::{Burst, MAX_PACKET_BYTES, Packet, Sink};
use crate::socket::entries::Entries;

/// A machine and its connections. Times are never negative and never go back.
pub struct Host<M> {
    machine: M,
    endpoint: Endpoint,
    unaccepted: AcceptQueue,
    /// Those who say that they have yet to be admitted wait apart, behind all others.
    newcomers: AcceptQueue,
    intake: Intake,
    /// When it began a newcomer's handshake, until the time that this took is known.
    newcomer_at: Option<Time>,
    referrer: Option<Box<Referrer>>,
}

impl<M: Machine> Host<M> {
    /// A host with a socket to itself.
    pub fn new(config: &Config, machine: M) -> Self {
        Self::tagged(config, fastrand::u32(..), machine)
    }

    /// A host that shares its socket or its port: [`tag_of`] gives `tag` for every packet meant for it.
    pub fn tagged(config: &Config, tag: u32, machine: M) -> Self {
        let (unaccepted, newcomers, intake, newcomer_at, referrer) = Default::default();
        let endpoint = Endpoint::new(config, tag);
        Self { machine, endpoint, unaccepted, newcomers, intake, newcomer_at, referrer }
    }

    /// The machine.
    pub fn machine(&self) -> &M {
        &self.machine
    }

    /// The machine, for calls that need no network.
    pub fn machine_mut(&mut self) -> &mut M {
        &mut self.machine
    }

    /// Asks the processor for what the next tick of a viewer's host will use.
    pub fn prefetch(&self) {
        self.endpoint.prefetch();
        self.machine.prefetch();
    }

    /// Names the addresses from which other relays dial. Their paths are probed for jumbo frames.
    pub fn set_relays(&mut self, addresses: impl IntoIterator<Item = SocketAddr>) {
        self.endpoint.relays = addresses.into_iter().collect();
    }

    /// Has the machine dial these in place of the entries that it began with, whenever it needs one.
    pub fn set_entries(&mut self, entries: Entries) {
        self.endpoint.entries = Some(entries);
    }

    /// Lets it send a rush of newcomers on to the other shards of its relay.
    pub fn set_referrer(&mut self, referrer: Referrer) {
        self.referrer = Some(Box::new(referrer));
    }

    /// Takes in one packet.
    pub fn receive(&mut self, now: Time, packet: Packet<'_>, sink: Sink<'_>) {
        self.tick(now, sink, |machine, net| net.receive(packet, machine));
    }

    /// Takes in packets that arrived together. It costs less than taking each in by itself.
    pub fn receive_all<'a>(
        &mut self,
        now: Time,
        packets: impl Iterator<Item = Packet<'a>>,
        sink: Sink<'_>,
    ) {
        self.tick(now, sink, |machine, net| {
            for packet in packets {
                net.receive(packet, machine);
            }
        });
    }

    /// As [`Self::receive_all`], for a thread that may be short of time. Packets that would begin a
    /// client's connection wait for [`Self::accept`]. If the packets `are_stale`, viewers' reports
    /// among them are dropped. See also [`Self::set_deferring`].
    pub fn receive_urgent<'a>(
        &mut self,
        now: Time,
        packets: impl Iterator<Item = Packet<'a>>,
        are_stale: bool,
        sink: Sink<'_>,
    ) {
        let mut net = Tick::new(&mut self.endpoint, now, sink);
        net.drops_reports = are_stale;
        for packet in packets {
            if !net.endpoint.begins_connection(now, packet) {
                net.receive(packet, &mut self.machine);
            } else if net.endpoint.is_relay(packet.from) {
                match net.endpoint.deferral.holds_dial(|| self.machine.is_crowded()) {
                    true => net.endpoint.deferral.dials.push(now, packet),
                    false => net.receive(packet, &mut self.machine),
                }
            } else if !ids::is_from_newcomer(packet.bytes) {
                self.unaccepted.push(now, packet);
            } else if let Some(bytes) =
                self.referrer.as_mut().and_then(|it| it.refer(now, packet.bytes))
            {
                let Packet { from: to, local_ip, .. } = packet;
                (net.sink)(Burst { to, local_ip, bytes: &bytes, packet_bytes: bytes.len() });
            } else {
                self.newcomers.push(now, packet);
            }
        }
        net.finish(&mut self.machine);
    }

    /// While it `is_deferring`, the messages that [can wait](Machine::can_wait), and other relays' handshakes with a
    /// [crowded](Machine::is_crowded) machine or in a burst, are left for [`Self::catch_up`].
    pub fn set_deferring(&mut self, is_deferring: bool) {
        self.endpoint.deferral.set(is_deferring);
    }

    /// Does a little of what has been deferred: one relay's first packet, and one connection's next messages.
    /// Returns whether there was any.
    pub fn catch_up(&mut self, now: Time, sink: Sink<'_>) -> bool {
        let deferral = &mut self.endpoint.deferral;
        let (dial, turn) = (deferral.dials.pop(now), deferral.turns.pop_front());
        if let Some((origin, bytes)) = &dial {
            self.receive(now, Packet { bytes, ..*origin }, sink);
        }
        if let Some(conn) = turn {
            self.tick(now, sink, |machine, net| net.give_turn(conn, machine));
        }
        dial.is_some() || turn.is_some()
    }

    /// Takes in the newest packet that waits to begin a client's connection. While newcomers are ahead of their
    /// [pace](Intake), it does as [`Self::refuse_newcomer`] with those. Returns whether there was anything to do.
    ///
    /// A handshake is taken to last until the next call of either method, which should follow it at once.
    pub fn accept(&mut self, now: Time, sink: Sink<'_>) -> bool {
        self.time_newcomer(now);
        let mut next = self.unaccepted.pop(now);
        if next.is_none() {
            if !self.intake.is_open(now) {
                return self.refuse_newcomer(now, sink);
            }
            next = self.newcomers.pop(now);
            self.newcomer_at = next.is_some().then_some(now);
        }
        let Some((origin, bytes)) = next else { return false };
        self.receive(now, Packet { bytes: &bytes, ..origin }, sink);
        true
    }

    /// Refuses a newcomer without a handshake, if more wait than the machine has room or time for.
    /// Returns whether it did.
    pub fn refuse_newcomer(&mut self, now: Time, sink: Sink<'_>) -> bool {
        self.time_newcomer(now);
        let next = self.newcomers.pop_excess(now, &self.machine);
        let Some((origin, bytes)) = next else { return false };
        self.endpoint.refuse(now, Packet { bytes: &bytes, ..origin }, sink);
        true
    }

    fn time_newcomer(&mut self, now: Time) {
        self.newcomer_at.take().into_iter().for_each(|at| self.intake.count(at, now - at));
    }

    /// Asks the processor for what taking in these packets needs. It changes nothing.
    pub fn prefetch_for<'a>(&self, packets: impl Iterator<Item = &'a [u8]>) {
        let mut slots: Batch<_> = packets.filter_map(ids::slot_of).collect();
        slots.dedup();
        let connections = || slots.iter().filter_map(|&slot| self.endpoint.peek(slot));
        connections().for_each(prefetch);
        connections().for_each(Connection::prefetch_for_opening);
        self.machine.prefetch_for(&connections().map(|it| it.id).collect::<Batch<_>>());
    }

    /// Does whatever is due, for the machine and for its connections.
    pub fn wake(&mut self, now: Time, sink: Sink<'_>) {
        self.tick(now, sink, |machine, net| {
            if machine.deadline() <= now {
                machine.wake(now, net);
            }
            net.expire(machine);
        });
    }

    /// When [`Self::wake`] is next needed.
    pub fn deadline(&self) -> Time {
        self.machine.deadline().min(self.endpoint.deadline())
    }

    /// Calls the machine with the network at hand.
    pub fn act<T>(
        &mut self,
        now: Time,
        sink: Sink<'_>,
        action: impl FnOnce(&mut M, &mut dyn Net) -> T,
    ) -> T {
        self.tick(now, sink, |machine, net| action(machine, net))
    }

    /// Tells every peer that this host is gone. The machine hears nothing of it.
    pub fn shut_down(&mut self, now: Time, sink: Sink<'_>) {
        self.tick(now, sink, |_, net| net.abort_all());
    }

    /// How many connections it has, counting those that are opening or closing.
    pub fn connections(&self) -> usize {
        self.endpoint.connections()
    }

    /// Gives the machine a connection that something other than QUIC carries.
    pub fn open_tunnel(&mut self, now: Time, sink: Sink<'_>) -> ConnId {
        let conn = self.endpoint.tunnels.open();
        self.act(now, sink, |machine, net| machine.handle(now, conn, Event::Opened, net));
        conn
    }

    /// Takes in one frame from a tunnel. One that is malformed, or empty, ends the tunnel.
    pub fn receive_frame(&mut self, now: Time, conn: ConnId, frame: &[u8], sink: Sink<'_>) {
        let decoded = self.endpoint.tunnels.decode(conn, frame);
        self.tick(now, sink, |machine, net| match decoded {
            Ok(None) => {}
            Ok(Some(event)) => machine.handle(now, conn, event, net),
            Err(malformed) => net.fail(conn, malformed),
        });
    }

    /// Its ends of its tunnels.
    pub fn tunnels(&mut self) -> &mut Tunnels {
        &mut self.endpoint.tunnels
    }

    fn tick<T>(
        &mut self,
        now: Time,
        sink: Sink<'_>,
        work: impl FnOnce(&mut M, &mut Tick<'_>) -> T,
    ) -> T {
        let mut net = Tick::new(&mut self.endpoint, now, sink);
        let result = work(&mut self.machine, &mut net);
        net.finish(&mut self.machine);
        result
    }
}
