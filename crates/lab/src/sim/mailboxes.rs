//! Where packets wait between hosts that run on different threads.
//!
//! Threads fill a mailbox in any order. Each is sorted by time and then by sender before it is
//! read, and one sender's packets stay as it sent them, so the order read is always the same.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};

use panorelay_proto::units::{Time, TimeDelta};

use super::options::STEP;
use super::packet::{Address, Packet};
use super::regions::Regions;
use crate::history::ByteSeries;
use crate::link::HEADER_BYTES;
use crate::scenario::Cluster;

/// One socket of a relay: what arrives in each step to come.
#[derive(Default)]
struct Calendar {
    first_step: i64,
    steps: VecDeque<Vec<Packet>>,
}

impl Calendar {
    fn put(&mut self, packet: Packet) {
        let ahead = usize::try_from(packet.at.0 / STEP.0 - self.first_step)
            .expect("no packet is faster than the windows allow");
        if ahead >= self.steps.len() {
            self.steps.resize_with(ahead + 1, Vec::new);
        }
        self.steps[ahead].push(packet);
    }
}

/// Every host's mailbox.
pub struct Mailboxes {
    /// By host, then by port. These packets carry the time of their arrival.
    relays: Vec<Vec<Mutex<Calendar>>>,
    /// By host, after the relays. These packets have yet to enter their receiver's link.
    clients: Vec<Mutex<Vec<Packet>>>,
    regions: Regions,
    /// Decides how the delay between zones wanders.
    seed: u64,
    /// What relays have sent to other zones, with headers.
    between_zones: Mutex<ByteSeries>,
}

impl Mailboxes {
    /// Empty boxes.
    pub fn new(cluster: &Cluster, clients: usize, seed: u64) -> Self {
        // Each relay has a recorder besides its shards.
        let calendars = |_| (0..=cluster.threads).map(|_| Mutex::default()).collect();
        Self {
            relays: (0..cluster.relays).map(calendars).collect(),
            clients: (0..clients).map(|_| Mutex::default()).collect(),
            regions: Regions::of(cluster),
            seed,
            between_zones: Mutex::default(),
        }
    }

    /// Whether a host is a relay.
    pub fn is_relay(&self, host: u32) -> bool {
        (host as usize) < self.relays.len()
    }

    /// Whether a packet goes from a relay to a relay of another region.
    pub fn joins_regions(&self, &Packet { from, to, .. }: &Packet) -> bool {
        self.is_relay(from.host) && self.is_relay(to.host) && self.regions.are_apart(from, to)
    }

    /// Whether a packet goes from a relay to a relay of another zone.
    pub fn joins_zones(&self, &Packet { from, to, .. }: &Packet) -> bool {
        self.is_relay(from.host) && self.is_relay(to.host) && !self.regions.share_zone(from, to)
    }

    /// Puts packets in their receivers' boxes. Those for nobody are lost.
    pub fn send(&self, packets: impl Iterator<Item = Packet>) {
        let mut between_zones = None;
        let cross = |packet: Packet| {
            let Packet { from, to, at, .. } = packet;
            let wander = match self.joins_zones(&packet) {
                true => {
                    between_zones.get_or_insert((at, 0)).1 += packet.bytes as usize + HEADER_BYTES;
                    self.regions.wander(from, to, at, self.seed)
                }
                false => TimeDelta::ZERO,
            };
            Packet { at: at + self.regions.delay(from, to) + wander, ..packet }
        };
        let mut packets = packets.map(cross).peekable();
        while let Some(first) = packets.next() {
            let to = first.to;
            let rest = std::iter::from_fn(|| packets.next_if(|packet| packet.to == to));
            let burst = std::iter::once(first).chain(rest);
            if let Some(mut calendar) = self.calendar(to) {
                burst.for_each(|packet| calendar.put(packet));
            } else if let Some(mut inbox) = self.inbox(to) {
                inbox.extend(burst);
            }
        }
        if let Some((at, bytes)) = between_zones {
            self.between_zones().add(at, bytes);
        }
    }

    /// What relays have sent to other zones.
    pub fn between_zones(&self) -> MutexGuard<'_, ByteSeries> {
        self.between_zones.lock().expect("no thread has panicked")
    }

    /// What arrives at a relay's socket in the next step. It is called once for each step.
    pub fn arrivals(&self, at: Address) -> Vec<Packet> {
        let due = self.calendar(at).and_then(|mut calendar| {
            calendar.first_step += 1;
            calendar.steps.pop_front()
        });
        let mut due = due.unwrap_or_default();
        due.sort_by_key(order);
        due
    }

    /// Hands over all that set out for a camera or viewer before a moment.
    pub fn collect(&self, at: Address, before: Time, take: impl FnMut(Packet)) {
        if let Some(mut inbox) = self.inbox(at) {
            inbox.sort_by_key(order);
            let due = inbox.partition_point(|packet| packet.at < before);
            inbox.drain(..due).for_each(take);
        }
    }

    fn calendar(&self, Address { host, port }: Address) -> Option<MutexGuard<'_, Calendar>> {
        self.relays.get(host as usize)?.get(usize::from(port))?.lock().ok()
    }

    fn inbox(&self, address: Address) -> Option<MutexGuard<'_, Vec<Packet>>> {
        self.clients.get((address.host as usize).checked_sub(self.relays.len())?)?.lock().ok()
    }
}

fn order(packet: &Packet) -> (Time, Address) {
    (packet.at, packet.from)
}
