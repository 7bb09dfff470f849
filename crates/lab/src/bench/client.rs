//! One camera or viewer behind its shaped link.
//!
//! A client keeps the link model's time, not the wall's: each packet is handed to QUIC at the
//! moment that the model says it arrived, and each timer goes off at its own moment. The link's
//! delay leaves room for that. Nothing that the relays send from now on can arrive sooner than one
//! delay from now, so a client may be run that far ahead; and nothing that it sends is due at the
//! relays until one delay later, so it may be left that far behind. One turn therefore does the
//! work of tens of milliseconds while the client is in the processor's cache.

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

/// A turn comes this long before it must, so that a crowd of turns makes no packet late.
const MARGIN: TimeDelta = TimeDelta::ms(6);
/// A machine that is still due after a wake gets its next this much later, so that time passes.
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

    /// The relays that it depends on: a viewer's edge, or a camera's homes.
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
    /// The least that a packet takes either way.
    delay: TimeDelta,
    /// How long work may wait for more.
    patience: TimeDelta,
    /// The moment that it has reached.
    now: Time,
    /// When the last packet entered `inbound`.
    offered: Time,
    /// What a camera offered its uplink.
    sent: Option<ByteSeries>,
    relays: [Option<usize>; 2],
}

impl ShapedClient {
    /// Packets for it will carry `tag`.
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
            patience: (delay - MARGIN).max(TimeDelta::ZERO),
            now: Time(0),
            offered: Time(0),
            sent,
            relays: [None; 2],
        }
    }

    pub fn actor(&self) -> &Actor {
        self.host.machine()
    }

    /// How long after a relay sent it a packet needs a turn, at the soonest.
    pub fn leeway(&self) -> TimeDelta {
        self.delay + self.patience
    }

    /// Asks the processor for what a turn uses outside the client's own bytes.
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

    /// Lives through all that is certain, given every packet that relays sent before `heard`.
    /// Says by when it wants its next turn. The packets that it has read go to `spare`.
    pub fn turn(&mut self, heard: Time, out: &mut Bucket, spare: &mut Vec<Vec<u8>>) -> Time {
        self.inbound.due_by(heard + self.delay).for_each(|(_, bytes)| prefetch(&bytes[..]));
        let mut earliest_wake = self.now;
        loop {
            let wake = self.host.deadline().max(earliest_wake);
            let next = wake.min(self.inbound.deadline());
            if next > heard + self.delay {
                return next + self.patience;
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

    /// The relays that it depends on, if they have changed since this was last asked.
    pub fn moved(&mut self) -> Option<[Option<usize>; 2]> {
        let relays = self.actor().relays();
        (std::mem::replace(&mut self.relays, relays) != relays).then_some(relays)
    }

    /// Its actor, with all that the link knows added to the log.
    pub fn finish(&mut self) -> &mut Actor {
        let actor = self.host.machine_mut();
        if let Actor::Camera(camera) = actor {
            camera.log.sent = self.sent.take().unwrap_or_default();
        }
        actor
    }
}
