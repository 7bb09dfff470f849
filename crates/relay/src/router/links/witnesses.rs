//! Whom to ask before an order is confirmed for a call whose camera is not known.
//!
//! A silent relay may be dead, or cut off with that camera and its viewers. One alone begins no call, so a call
//! can be hidden only if two are silent.

use std::collections::BTreeSet;

use panorelay_proto::call::CallName;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::placement;

use crate::context::ShardState;

/// A larger cluster is asked only so far. The others are in touch with etcd, and so hear the order from the catalog.
const MAX_ASKED: usize = 16;

/// The relays that must answer, but for one.
#[derive(Default)]
pub(crate) struct Witnesses {
    /// Those that etcd has lost, and then the call's best.
    pub asked: Vec<RelayId>,
    /// Any more that etcd has lost. They count as silent.
    unasked: Vec<RelayId>,
}

impl Witnesses {
    pub fn new(call: &CallName, this: RelayId, members: &[Member]) -> Self {
        let others = Vec::from_iter(members.iter().filter(|it| it.id != this && !it.has_drained));
        let mut asked = Vec::from_iter(others.iter().filter(|it| it.is_gone()).map(|it| it.id));
        let unasked = asked.split_off(asked.len().min(MAX_ASKED));
        let best = placement::rank(call, members, MAX_ASKED + 1).into_iter();
        let draining = others.iter().copied().filter(|it| it.draining);
        for member in best.chain(draining).filter(|it| it.id != this && !it.is_gone()) {
            if !asked.contains(&member.id) {
                asked.push(member.id);
            }
        }
        asked.truncate(MAX_ASKED);
        Self { asked, unasked }
    }

    /// Whether so many are silent that they could have a call of their own.
    /// Those that the member list has forgotten count too, until they are given up.
    pub fn may_hide_call(&self, is_heard: impl Fn(RelayId) -> bool, shard: &ShardState) -> bool {
        let forgotten = shard.relays_down.iter().filter(|&&relay| shard.member(relay).is_none());
        let all = BTreeSet::from_iter(self.asked.iter().chain(&self.unasked).chain(forgotten));
        let is_silent =
            |&&relay: &&RelayId| !is_heard(relay) && !shard.relays_gone.contains(&relay);
        all.into_iter().filter(is_silent).count() >= 2
    }
}
