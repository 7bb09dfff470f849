//! What the worst failure would bring a relay: the viewers who have it as their standby.

use std::collections::BTreeMap;

use panorelay_proto::member::RelayId;
use panorelay_proto::units::Rate;

use super::context::ShardState;
use super::egress::{Summary, Usage};
use crate::admission::worst_failure;

/// Notes in the `summary` the egress that those viewers would take, and returns their nominal cores.
pub(super) fn settle(shards: &[Usage], state: &ShardState, summary: &mut Summary) -> f64 {
    let in_bits = |(&edge, rate): (&RelayId, &Rate)| (edge, rate.0 as f64);
    let as_rate = |(edge, bits): (RelayId, f64)| (edge, Rate(bits as i64));
    let all = shards.iter().flat_map(|shard| &shard.handovers).map(in_bits);
    if let Some((edge, rate)) = worst(all.clone(), state).map(as_rate) {
        (summary.reserved_for, summary.reserved) = (Some(edge), rate);
    }
    let calls = shards.iter().flat_map(|shard| shard.calls.values());
    let at_stake = calls.flat_map(|call| &call.handovers).map(in_bits);
    let ordinary = all.chain(at_stake.map(|(edge, bits)| (edge, -bits)));
    summary.ordinary_handover = worst(ordinary, state).map(as_rate);

    let cores = shards.iter().flat_map(|shard| &shard.cpu.handovers);
    worst(cores.map(|(&edge, &cost)| (edge, cost)), state).map_or(0.0, |(_, cost)| cost)
}

fn worst(
    parts: impl Iterator<Item = (RelayId, f64)>,
    state: &ShardState,
) -> Option<(RelayId, f64)> {
    let mut by_edge = BTreeMap::<RelayId, f64>::new();
    parts.for_each(|(edge, amount)| *by_edge.entry(edge).or_default() += amount);
    worst_failure(by_edge.into_iter(), &state.config.member, &state.members)
}
