//! Whom to ask in other regions for a call that its best members do not know.
//!
//! Regions disagree on a call's best members while one of them is out of etcd's reach. But the best of
//! all, to which the homes report, is also the best of its own region.

use std::collections::BTreeMap;

use panorelay_proto::call::CallName;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::placement;

/// How many of a region's listed members are asked.
const LISTED: usize = 2;
/// How many of those that etcd has lost. Their capacities are not known, so their ranking is a guess.
const GONE: usize = 8;

pub(super) fn informants(call: &CallName, this: &Member, members: &[Member]) -> Vec<RelayId> {
    let mut groups = BTreeMap::<_, Vec<Member>>::new();
    for member in members.iter().filter(|it| !it.shares_region_with(this)) {
        let group = groups.entry((&member.region, member.is_gone())).or_default();
        group.push(Member { draining: member.draining && !member.is_gone(), ..member.clone() });
    }
    let best = groups.iter().flat_map(|(&(_, is_gone), group)| {
        placement::rank(call, group, if is_gone { GONE } else { LISTED })
    });
    best.map(|member| member.id).collect()
}
