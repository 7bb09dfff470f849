//! How busy a relay is, as it reports to other relays.

use serde::{Deserialize, Serialize};

use crate::member::{Member, RelayId};
use crate::units::Rate;

/// How busy a relay is, as it tells the relays that it is linked with for one call.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// The relay, in its own words.
    pub member: Member,
    /// Its viewers' reserved bitrates, and what it sends to other relays, live or as copies.
    pub committed: Rate,
    /// The part of that which cannot make way: all but tiles that are not recorded.
    #[serde(default)]
    pub firm: Rate,
    /// The bases that it would take over if the worst one of the other relays died.
    pub reserved: Rate,
    /// Which relay that is.
    #[serde(default)]
    pub reserved_for: Option<RelayId>,
    /// All that it would send if it had no limit.
    pub demand: Rate,
    /// Whether it is so short of CPU that it can take no newcomers.
    pub strained: bool,
    /// Each shard's work for all calls, counted in viewers.
    pub work: Vec<u32>,
    /// Each shard's viewers of this call, without standbys.
    pub viewers: Vec<u32>,
}

impl Load {
    /// Whether it can be reckoned with. Checked wherever one arrives from the network.
    pub fn is_valid(&self) -> bool {
        let shards = self.member.ports.len();
        let rates = [self.member.capacity, self.committed, self.firm, self.reserved, self.demand];
        (1..=Member::MAX_SHARDS).contains(&shards)
            && self.work.len() == shards
            && self.viewers.len() == shards
            && rates.iter().all(|rate| (Rate::ZERO..=Rate::UNLIMITED).contains(rate))
            && self.work.iter().chain(&self.viewers).all(|&count| count < 1 << 20)
    }
}
