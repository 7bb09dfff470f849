//! A camera or a viewer, behind its link.

use std::ops::Range;

use panorelay_proto::machine::Machine;
use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::host::Host;
use super::mailboxes::Mailboxes;
use super::packet::{Address, Packet};
use crate::actor::{CameraActor, ViewerActor};
use crate::link::{Bottleneck, Dropped, HEADER_BYTES, LinkDirection, MTU_BYTES, Shaper};

/// A machine that keeps a record of what its link does.
pub trait Witness: Machine {
    /// Logs a packet that entered the client's link: how long it queued, or that it was dropped.
    fn inbound(&mut self, _now: Time, _fate: Result<TimeDelta, Dropped>) {}
    /// Logs a relay's estimate of the link's bandwidth.
    fn estimated(&mut self, _now: Time, _rate: Rate) {}
    /// Logs a packet that the client offered its link.
    fn outbound(&mut self, _now: Time, _bytes: usize) {}
}

impl Witness for ViewerActor {
    fn inbound(&mut self, now: Time, fate: Result<TimeDelta, Dropped>) {
        self.log.shaped(now, fate);
    }

    fn estimated(&mut self, now: Time, rate: Rate) {
        self.log.estimated(now, rate);
    }
}

impl Witness for CameraActor {
    fn outbound(&mut self, now: Time, bytes: usize) {
        self.log.sent.add(now, bytes + HEADER_BYTES);
    }
}

/// A host outside the cluster: a camera, a viewer or a reader of recordings.
pub struct Client<M> {
    /// Its machine and its socket.
    pub host: Host<M>,
    address: Address,
    inbound: Shaper<Packet>,
    outbound: LinkDirection,
    /// While this lasts, every packet is lost both ways.
    outage: Range<Time>,
}

impl<M: Witness> Client<M> {
    /// Puts a machine on a host of its own, with the two directions of its link.
    pub fn new(
        host: usize,
        machine: M,
        [inbound, outbound]: [LinkDirection; 2],
        outage: Range<Time>,
    ) -> Self {
        let address = Address { host: host as u32, port: 0 };
        Self {
            host: Host::new(address, machine),
            address,
            inbound: Shaper::new(inbound),
            outbound,
            outage,
        }
    }

    /// Puts a packet from a relay on its link, through a shared bottleneck or else its own.
    fn offer(&mut self, packet: Packet, shared: Option<&mut Bottleneck>) {
        let at = packet.at;
        if self.outage.contains(&at) {
            return;
        }
        if let Some(rate) = packet.estimate {
            self.host.machine.estimated(at, rate);
        }
        // Only a reader is sent several packets as one, and its link has no limit.
        let bytes = (packet.bytes as usize).min(MTU_BYTES - HEADER_BYTES);
        let leaves = match shared {
            Some(bottleneck) => bottleneck.admit(at, bytes),
            None => self.inbound.link.admit(at, bytes),
        };
        let wait =
            leaves.and_then(|leaves| self.inbound.carry(leaves, packet).map(|_| leaves - at));
        self.host.machine.inbound(at, wait);
    }

    /// Runs up to `until`, which is at most one trip over its link after the relays' present.
    pub fn run(&mut self, relays_now: Time, until: Time, post: &Mailboxes) {
        post.collect(self.address, relays_now, |packet| self.offer(packet, None));
        while let Some((at, packet)) = self.inbound.pop(until - TimeDelta(1)) {
            self.host.receive(Packet { at, ..packet });
        }
        self.host.run_until(until);
        post.send(self.host.endpoint.sent.drain(..).filter_map(|packet| {
            self.host.machine.outbound(packet.at, packet.bytes as usize);
            if self.outage.contains(&packet.at) {
                return None;
            }
            let at = self.outbound.send(packet.at, packet.bytes as usize).ok()?;
            Some(Packet { at, ..packet })
        }));
    }
}

/// One bottleneck with several viewers behind it.
pub struct SharedLink {
    pub bottleneck: Bottleneck,
    /// Their numbers.
    pub viewers: Vec<usize>,
}

impl SharedLink {
    /// Takes what the relays have sent its viewers through the bottleneck, in order of time.
    pub fn run(&mut self, relays_now: Time, clients: &mut [Client<ViewerActor>], post: &Mailboxes) {
        let mut packets = Vec::new();
        for &viewer in &self.viewers {
            post.collect(clients[viewer].address, relays_now, |it| packets.push((viewer, it)));
        }
        packets.sort_by_key(|(_, packet)| packet.at);
        for (viewer, packet) in packets {
            clients[viewer].offer(packet, Some(&mut self.bottleneck));
        }
    }
}
