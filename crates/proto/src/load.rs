//! How busy a relay is, as it reports to other relays.

use serde::{Deserialize, Serialize};

use crate::member::{Member, RelayId};
use crate::overload::Patience;
use crate::units::Rate;

const MAX_COUNT: u32 = (1 << 20) - 1;

/// A relay's load report, sent to each relay that it is linked with for one call.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// The sender's own entry of the member list.
    pub member: Member,
    /// The committed egress: the bitrates reserved for the relay's viewers, plus its live and
    /// replication traffic to other relays.
    pub committed: Rate,
    /// The part of `committed` that cannot be shed: everything but tiles that are not recorded.
    #[serde(default)]
    pub firm: Rate,
    /// Egress held in reserve for failover: the bases that the relay would take over if the worst
    /// one of the other relays died.
    pub reserved: Rate,
    /// The relay whose death `reserved` provides for.
    #[serde(default)]
    pub reserved_for: Option<RelayId>,
    /// The egress that the relay would use if it had no limit.
    pub demand: Rate,
    /// What its cores have room for. None if they are not measured, as in a simulation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cpu: Option<CpuRoom>,
    /// What the sending shard asks for, if it is overloaded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub patience: Option<Patience>,
    /// Each shard's work for all calls, counted in viewers.
    pub work: Vec<u32>,
    /// Each shard's viewers of this call, without standbys.
    pub viewers: Vec<u32>,
    /// How many viewers of this call it has ever begun to feed, modulo 2^32.
    #[serde(default)]
    pub arrivals: u32,
}

/// How much more work that cannot be shed a relay's cores would carry, in nominal cores.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CpuRoom {
    /// With the reserve for a failure kept. Newcomers get no more than this.
    pub spare: f64,
    /// With the reserve used up. Below zero, the relay has more than it should.
    pub unused: f64,
    /// Whether it has room to look for another call, and to wait for its camera.
    pub seeks_calls: bool,
    /// Whether packets hardly wait for its threads.
    pub is_prompt: bool,
    /// Whether its shards have little idle time, be that for work which they could shed.
    pub is_busy: bool,
    /// Whether so many clients are connecting that one may take seconds to get through.
    pub is_rushed: bool,
}

impl Load {
    /// The report with its figures held to their limits. Other relays hang up on one that is not
    /// valid, and it adds up the figures of every call.
    pub fn clamped(mut self) -> Self {
        for rate in [&mut self.committed, &mut self.firm, &mut self.reserved, &mut self.demand] {
            *rate = (*rate).clamp(Rate::ZERO, Rate::UNLIMITED);
        }
        self.work.iter_mut().chain(&mut self.viewers).for_each(|it| *it = MAX_COUNT.min(*it));
        self
    }

    /// Whether the report's fields are within their limits. Checked wherever one arrives from the
    /// network.
    pub fn is_valid(&self) -> bool {
        let shards = self.member.ports.len();
        let rates = [self.member.capacity, self.committed, self.firm, self.reserved, self.demand];
        (1..=Member::MAX_SHARDS).contains(&shards)
            && self.work.len() == shards
            && self.viewers.len() == shards
            && rates.iter().all(|rate| (Rate::ZERO..=Rate::UNLIMITED).contains(rate))
            && self.work.iter().chain(&self.viewers).all(|&count| count <= MAX_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_load_that_is_clamped_is_valid_whatever_its_figures() {
        let huge = Rate(i64::MAX);
        let load = Load {
            member: Member::new(RelayId(0), [127, 0, 0, 1].into(), vec![1], Rate::mbps(1.0)),
            committed: huge,
            firm: huge,
            reserved: Rate(-1),
            reserved_for: None,
            demand: huge,
            cpu: None,
            patience: None,
            work: vec![u32::MAX],
            viewers: vec![u32::MAX],
            arrivals: 0,
        };
        assert!(!load.is_valid() && load.clamped().is_valid());
    }
}
