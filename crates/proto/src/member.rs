//! The relays of a cluster, and how to reach them.

use std::fmt;
use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

use crate::units::Rate;

/// A relay's number. It outlives restarts, because recordings name their holders by it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct RelayId(pub u32);

impl fmt::Display for RelayId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(out)
    }
}

/// One relay, as the member list describes it. Being listed does not mean being alive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The relay's id.
    pub id: RelayId,
    /// The ids of its cluster, if it knew them when it started. They are text, since a double would round them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cluster: Vec<String>,
    /// Where other relays and operators reach it.
    pub host: IpAddr,
    /// Where cameras and viewers do, if that differs, as behind NAT.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub public_host: Option<IpAddr>,
    /// The UDP port of each of its shards. Either all differ, or all are its recorder's too.
    pub ports: Vec<u16>,
    /// The UDP port of its recorder.
    #[serde(default)]
    pub recorder_port: u16,
    /// The relay's egress limit, traffic to other relays included.
    pub capacity: Rate,
    /// Relays that may fail together share a zone.
    #[serde(default)]
    pub zone: String,
    /// Relays that are near each other share a region. Cameras and viewers stay in the region of
    /// the relay that they first dial.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub region: String,
    /// Whether the relay is sending its cameras and viewers away, before it stops.
    #[serde(default)]
    pub draining: bool,
    /// Whether it has drained and stopped, as its last record in etcd says. One that was lost while it drained
    /// may still have calls.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_drained: bool,
    /// The name, certificate and HTTP port that a browser needs to reach the relay.
    #[serde(default)]
    pub web: Option<Web>,
    /// The TCP port that browsers dial in place of `http_port`, if the relay is behind a reverse
    /// proxy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proxy_port: Option<u16>,
}

impl Member {
    /// Whether both are of one cluster, as far as they say.
    pub fn may_share_cluster_with(&self, other: &Self) -> bool {
        let is_unknown = self.cluster.is_empty() || other.cluster.is_empty();
        is_unknown || self.cluster.iter().any(|id| other.cluster.contains(id))
    }

    /// Whether both are in one zone of one region.
    pub fn shares_zone_with(&self, other: &Self) -> bool {
        // Bytewise, since the library's comparison is slow for the empty names of most clusters.
        self.zone.bytes().eq(other.zone.bytes()) && self.shares_region_with(other)
    }

    /// Whether any of the `members` is in another zone of its region.
    pub fn has_other_zones(&self, members: &[Self]) -> bool {
        members.iter().any(|it| it.shares_region_with(self) && !it.shares_zone_with(self))
    }

    /// Whether both are in one region.
    pub fn shares_region_with(&self, other: &Self) -> bool {
        self.is_in(&other.region)
    }

    /// Whether it is in a region. Compared bytewise: the library takes long over two empty names.
    pub fn is_in(&self, region: &str) -> bool {
        self.region.bytes().eq(region.bytes())
    }

    /// The most shards in one relay.
    pub const MAX_SHARDS: usize = 256;

    /// A relay with no zone or region, which serves no browsers. Its recorder's port follows its
    /// shards'.
    pub fn new(id: RelayId, host: IpAddr, ports: Vec<u16>, capacity: Rate) -> Self {
        let recorder_port = ports.last().map_or(0, |last| last.wrapping_add(1));
        let (zone, region) = Default::default();
        Self {
            id,
            cluster: Vec::new(),
            host,
            public_host: None,
            ports,
            recorder_port,
            capacity,
            zone,
            region,
            draining: false,
            has_drained: false,
            web: None,
            proxy_port: None,
        }
    }

    /// Whether the entry's fields are within their limits. One from a file or the network may be
    /// anything.
    pub fn is_valid(&self) -> bool {
        (1..=Self::MAX_SHARDS).contains(&self.ports.len())
            && (Rate::ZERO..=Rate::UNLIMITED).contains(&self.capacity)
    }

    /// Whether the relay has left etcd, and is listed only in case it still serves someone.
    pub fn is_gone(&self) -> bool {
        self.draining && self.capacity == Rate::ZERO
    }

    /// Whether its shards and its recorder share one UDP port.
    pub fn has_one_port(&self) -> bool {
        self.ports.iter().all(|&port| port == self.recorder_port)
    }

    /// Where its recorder listens.
    pub fn recorder(&self) -> SocketAddr {
        SocketAddr::new(self.host, self.recorder_port)
    }

    /// What cameras and viewers dial for shard `shard`, modulo the number of shards. Panics if there are none.
    pub fn endpoint(&self, shard: usize) -> Endpoint {
        let mut endpoint = self.peer_endpoint(shard);
        endpoint.address.set_ip(self.public_host.unwrap_or(self.host));
        endpoint
    }

    /// What other relays dial for it.
    pub fn peer_endpoint(&self, shard: usize) -> Endpoint {
        let shard = shard % self.ports.len();
        let address = SocketAddr::new(self.host, self.ports[shard]);
        let shard = self.has_one_port().then_some(shard as u16);
        let mut web = self.web.clone();
        if let (Some(web), Some(port)) = (&mut web, self.proxy_port) {
            web.http_port = port;
        }
        Endpoint {
            relay: self.id,
            address,
            shard,
            recorder_port: self.recorder_port,
            web,
            unheard: false,
            same_zone: false,
        }
    }
}

/// What a browser needs to reach a relay.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Web {
    /// The DNS name on the relay's certificate, to dial in place of its address.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// The SHA-256 of the relay's certificate in hexadecimal, if that is self-signed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub certificate_hash: Option<String>,
    /// The public key of a self-signed certificate, in hexadecimal. Browsers pin this, and other
    /// clients the hash.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub public_key: Option<String>,
    /// The TCP port of the relay's page and of its WebSocket fallback.
    pub http_port: u16,
}

/// One shard of one relay: somewhere to connect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endpoint {
    /// The relay.
    pub relay: RelayId,
    /// The shard's UDP address.
    pub address: SocketAddr,
    /// The shard's number, if others share that address.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shard: Option<u16>,
    /// The UDP port of the relay's recorder.
    #[serde(default)]
    pub recorder_port: u16,
    /// The name, certificate and HTTP port that a browser needs to reach the relay.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub web: Option<Web>,
    /// Whether the relay that names it does not hear from it, and knows of none better.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unheard: bool,
    /// Whether it is in the zone of the edge that asks a viewer to move to it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub same_zone: bool,
}

impl Endpoint {
    /// Where the relay's recorder listens.
    pub fn recorder(&self) -> SocketAddr {
        SocketAddr::new(self.address.ip(), self.recorder_port)
    }
}
