//! What a take's other relays hold at one tick, as far as they have said.

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, ReplicaStatus};
use panorelay_proto::unit::Frame;

use crate::peers::Peers;
use crate::takes::Comparison;

/// One live peer's part of a take.
pub(crate) struct Replica {
    pub relay: RelayId,
    /// The frames that it has synced. Nothing else counts as a copy.
    pub held: FrameSet,
    /// Those, and the frames on their way to its disk, which need not be sent again.
    pub has: FrameSet,
    pub lacks_chains_from: Option<Frame>,
    pub is_leaving: bool,
    /// Whether it is listed as gone, yet runs. Without etcd the list cannot say that it is back.
    pub is_back: bool,
}

/// The replicas of the peers whose answers are still to be believed.
pub(crate) fn answered(comparison: &Comparison, peers: &Peers) -> Vec<Replica> {
    let describe = |status: &ReplicaStatus| {
        let member = peers.members.get(status.relay)?;
        Some(Replica {
            relay: status.relay,
            held: status.held.clone(),
            has: status.has(),
            lacks_chains_from: status.lacks_chains_from,
            is_leaving: peers.is_leaving(status.relay),
            is_back: !status.draining && member.is_gone(),
        })
    };
    let questions = comparison.questions.iter();
    let live = questions.filter(|&(&to, it)| !peers.is_down(to) && peers.conn(to) == Some(it.conn));
    live.filter_map(|(_, question)| describe(question.answer.as_ref()?)).collect()
}

/// Frames of this relay that just the same peers hold too.
pub(crate) struct Group {
    pub others: Vec<RelayId>,
    pub frames: FrameSet,
}

/// Splits `frames` by which of the `holdings` have them. No group is empty.
pub(crate) fn group_by_holders<'a>(
    frames: FrameSet,
    holdings: impl Iterator<Item = (RelayId, &'a FrameSet)>,
) -> Vec<Group> {
    let mut groups = vec![Group { others: Vec::new(), frames }];
    for (relay, held) in holdings {
        let split = |Group { others, frames }: Group| {
            let with = [&others[..], &[relay]].concat();
            let shared = Group { others: with, frames: frames.common(held) };
            [Group { others, frames: frames.without(held) }, shared]
        };
        groups = groups.into_iter().flat_map(split).filter(|it| !it.frames.is_empty()).collect();
    }
    groups.retain(|group| !group.frames.is_empty());
    groups
}
