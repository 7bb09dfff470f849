//! A camera or a viewer, behind its link.

use std::ops::Range;

use panorelay_proto::machine::Machine;
use panorelay_proto::quantity::{Rate, Time, TimeDelta};

use super::host::Host;
use super::packet::{Address, Packet};
use super::post::Post;
use crate::actor::{CameraActor, ViewerActor};
use crate::link::{Dropped, HEADER_BYTES, Lane, MTU_BYTES, Shaper};

/// A machine that keeps a record of what its link does.
pub trait Witness: Machine {
    /// A packet for it entered its link, where it waited so long or was dropped.
    fn inbound(&mut self, _now: Time, _fate: Result<TimeDelta, Dropped>) {}
    /// A relay takes its link to carry so much.
    fn estimated(&mut self, _now: Time, _rate: Rate) {}
    /// It offered its link a packet.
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

/// A party outside the cluster.
pub struct Client<M> {
    /// Its machine and its socket.
    pub host: Host<M>,
    address: Address,
    inbound: Shaper<Packet>,
    outbound: Lane,
    /// While this lasts, every packet is lost both ways.
    outage: Range<Time>,
}

impl<M: Witness> Client<M> {
    /// Puts a machine on a host of its own, with the two directions of its link.
    pub fn new(
        host: usize,
        machine: M,
        [inbound, outbound]: [Lane; 2],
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

    /// Runs up to `until`, which is at most one trip over its link after the relays' present.
    pub fn run(&mut self, relays_now: Time, until: Time, post: &Post) {
        post.collect(self.address, relays_now, |packet| {
            if self.outage.contains(&packet.at) {
                return;
            }
            let (at, wait) = (packet.at, self.inbound.lane.wait(packet.at));
            if let Some(rate) = packet.estimate {
                self.host.machine.estimated(at, rate);
            }
            // Only a reader is sent several packets as one, and its link has no limit.
            let bytes = (packet.bytes as usize).min(MTU_BYTES - HEADER_BYTES);
            let fate = self.inbound.push(at, bytes, packet);
            self.host.machine.inbound(at, fate.map(|_| wait));
        });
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
