//! One camera or viewer behind its shaped link.
//!
//! A client runs on the link model's time, not on wall-clock time: each packet is handed to QUIC at
//! the moment that the model says it arrived, and each timer fires at its own moment. The link's
//! delay leaves room for that, like lookahead in a parallel discrete-event simulation. Nothing that
//! the relays send from now on can arrive sooner than one delay from now, so a client may be run
//! that far ahead; and nothing that it sends is due at the relays until one delay later, so it may
//! be left that far behind. One poll therefore does the work of tens of milliseconds while the
//! client is in the CPU cache.

use std::net::SocketAddr;

use panorelay_node::transport::{Burst, Config, Host, Packet};
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::prefetch::prefetch;
use panorelay_proto::units::{Time, TimeDelta};

use super::event_queue::PendingPacket;
use super::outbox::Bucket;
use crate::actor::{CameraActor, ViewerActor};
use crate::history::ByteSeries;
use crate::link::{Link, LinkDirection, Shaper};

/// A client is polled this long before it must be, so that many polls at once make no packet late.
pub(super) const MARGIN: TimeDelta = TimeDelta::ms(6);
/// A machine that is still due after a wake is next woken this much later, so that time always
/// advances.
const LEAST_STEP: TimeDelta = TimeDelta(50);

/// Either kind of client.
#[expect(clippy::large_enum_variant, reason = "a viewer lies in its client, to be fetched with it")]
pub(super) enum Actor {
    Camera(Box<CameraActor>),
    Viewer(ViewerActor),
}

impl Actor {
    fn machine(&mut self) -> &mut dyn Machine {
        match self {
            Self::Camera(camera) => &mut **camera,
            Self::Viewer(viewer) => viewer,
        }
    }

    /// The relays that the client depends on: a viewer's edge, or a camera's homes.
    fn relays(&self) -> [Option<usize>; 2] {
        match self {
            Self::Camera(camera) => [0, 1].map(|home| camera.homes().get(home).copied()),
            Self::Viewer(viewer) => [viewer.edge(), None],
        }
    }
}

impl Machine for Actor {
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        self.machine().handle(now, conn, event, net);
    }

    fn wake(&mut self, now: Time, net: &mut dyn Net) {
        self.machine().wake(now, net);
    }

    fn deadline(&self) -> Time {
        match self {
            Self::Camera(camera) => camera.deadline(),
            Self::Viewer(viewer) => viewer.deadline(),
        }
    }

    fn prefetch(&self) {
        if let Self::Viewer(viewer) = self {
            viewer.prefetch();
        }
    }
}

/// An actor, its QUIC connections, and the link that they share.
pub(super) struct ShapedClient {
    host: Host<Actor>,
    inbound: Shaper<(SocketAddr, Vec<u8>)>,
    outbound: LinkDirection,
    /// The link's least one-way delay.
    delay: TimeDelta,
    /// How long pending work may wait, to be batched with more.
    batch_delay: TimeDelta,
    /// The model time that the client has been run to.
    now: Time,
    /// When the last packet entered `inbound`.
    offered: Time,
    /// What a camera offered its uplink.
    sent: Option<ByteSeries>,
    relays: [Option<usize>; 2],
}

impl ShapedClient {
    /// A client whose packets will carry `tag`.
    pub fn new(actor: Actor, link: &Link, quic: &Config, tag: u32) -> Self {
        let (inbound, outbound, sent) = match actor {
            Actor::Camera(_) => (link.backward(), link.forward(), Some(ByteSeries::default())),
            Actor::Viewer(_) => (link.forward(), link.backward(), None),
        };
        let delay = TimeDelta(link.min_rtt().0 / 2);
        Self {
            host: Host::tagged(quic, tag, actor),
            inbound: Shaper::new(inbound),
            outbound,
            delay,
            batch_delay: (delay - MARGIN).max(TimeDelta::ZERO),
            now: Time(0),
            offered: Time(0),
            sent,
            relays: [None; 2],
        }
    }

    pub fn actor(&self) -> &Actor {
        self.host.machine()
    }

    /// How long after a relay has sent a packet the client must be polled, at the soonest.
    pub fn leeway(&self) -> TimeDelta {
        self.delay + self.batch_delay
    }

    /// Prefetches the heap memory that a poll uses.
    pub fn prefetch(&self) {
        self.host.prefetch();
    }

    /// Puts a packet on its link, as of the moment that a relay sent it.
    pub fn offer(&mut self, PendingPacket { sent, from, bytes, leaves }: PendingPacket) {
        self.offered = self.offered.max(sent);
        let now = self.offered;
        let leaves = leaves.unwrap_or_else(|| self.inbound.link.admit(now, bytes.len()));
        let wait = leaves.and_then(|at| self.inbound.carry(at, (from, bytes)).map(|_| at - now));
        if let Actor::Viewer(viewer) = self.host.machine_mut() {
            viewer.log.shaped(now, wait);
        }
    }

    /// Runs the client as far as is safe, given that every packet that relays sent before `heard`
    /// has been offered. Returns when it must next be polled. Used packet buffers go to `spare`.
    pub fn poll(&mut self, heard: Time, out: &mut Bucket, spare: &mut Vec<Vec<u8>>) -> Time {
        self.inbound.due_by(heard + self.delay).for_each(|(_, bytes)| prefetch(&bytes[..]));
        let mut earliest_wake = self.now;
        loop {
            let wake = self.host.deadline().max(earliest_wake);
            let next = wake.min(self.inbound.deadline());
            if next > heard + self.delay {
                return next + self.batch_delay;
            }
            self.now = self.now.max(next);
            let now = self.now;
            let sink = &mut |burst: Burst<'_>| {
                for packet in burst.packets() {
                    if let Ok(due) = self.outbound.send(now, packet.len()) {
                        out.push(due, burst.to, packet);
                    }
                }
                if let Some(sent) = &mut self.sent {
                    sent.add(now, burst.bytes.len());
                }
            };
            if let Some((_, (from, bytes))) = self.inbound.pop(now) {
                self.host.receive(now, Packet { from, local_ip: None, bytes: &bytes }, sink);
                spare.push(bytes);
            } else {
                self.host.wake(now, sink);
                earliest_wake = now + LEAST_STEP;
            }
        }
    }

    /// The relays that the client depends on, if they have changed since the last call.
    pub fn moved(&mut self) -> Option<[Option<usize>; 2]> {
        let relays = self.actor().relays();
        (std::mem::replace(&mut self.relays, relays) != relays).then_some(relays)
    }

    /// Returns the client's actor, with the link's statistics added to its log.
    pub fn finish(&mut self) -> &mut Actor {
        let actor = self.host.machine_mut();
        if let Actor::Camera(camera) = actor {
            camera.log.sent = self.sent.take().unwrap_or_default();
        }
        actor
    }
}
