//! Where each host is. Hosts are dealt out to the regions in turn, by their numbers.

use std::sync::Arc;

use panorelay_proto::member::Member;
use panorelay_proto::units::{Time, TimeDelta};

use super::packet::Address;
use crate::link::Wander;
use crate::scenario::Cluster;

/// A cluster's regions, each as far from every other.
#[derive(Clone, Copy)]
pub struct Regions {
    count: u32,
    /// How many zones they have in all.
    zones: u32,
    one_way: TimeDelta,
    wander: TimeDelta,
}

impl Regions {
    /// The regions of a scenario's cluster.
    pub fn of(cluster: &Cluster) -> Self {
        Self {
            count: cluster.regions as u32,
            zones: (cluster.regions * cluster.zones) as u32,
            one_way: TimeDelta::secs(cluster.region_rtt_ms / 2000.0),
            wander: TimeDelta::secs(cluster.wander_ms / 1000.0),
        }
    }

    /// The name of a host's region.
    pub fn name(self, host: usize) -> String {
        if self.count > 1 { (host as u32 % self.count).to_string() } else { String::new() }
    }

    /// What a packet's journey takes, beyond the links at its ends.
    pub fn delay(self, from: Address, to: Address) -> TimeDelta {
        if self.are_apart(from, to) { self.one_way } else { TimeDelta::ZERO }
    }

    /// What the path from one relay's zone to another's adds at a moment, in the run with this `seed`.
    pub fn wander(self, from: Address, to: Address, at: Time, seed: u64) -> TimeDelta {
        let path = from.host % self.zones * self.zones + to.host % self.zones;
        Wander { mean: self.wander, seed: seed.wrapping_add(path.into()) }.at(at)
    }

    /// Whether two hosts are in different regions.
    pub fn are_apart(self, one: Address, other: Address) -> bool {
        one.host % self.count != other.host % self.count
    }

    /// Whether two relays are in the same zone.
    pub fn share_zone(self, one: Address, other: Address) -> bool {
        one.host % self.zones == other.host % self.zones
    }

    /// What a journey between a host and the first region takes.
    pub fn delay_to_first(self, host: usize) -> TimeDelta {
        self.delay(Address { host: host as u32, port: 0 }, Address { host: 0, port: 0 })
    }

    /// The members that a host dials first: those of its region, as GeoDNS would answer.
    pub fn near(self, host: usize, members: &Arc<[Member]>) -> Arc<[Member]> {
        let name = self.name(host);
        let near = members.iter().filter(|member| self.count > 1 && member.region == name);
        Some(near.cloned().collect::<Arc<[_]>>())
            .filter(|it| !it.is_empty())
            .unwrap_or(members.clone())
    }
}
