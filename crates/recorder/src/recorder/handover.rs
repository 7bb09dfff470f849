//! What a draining relay must give to those that stay before it exits.
//!
//! It counts neither its own replica nor that of a relay which drains too. Each says that it drains
//! before it asks the others anew, so of two that leave together, at least one knows of the other.
//!
//! It leaves the last replica to repair. It cannot tell a restart from a removal, and nothing would drop
//! the spare that each restart left.

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, Key, ReplicaStatus};

use super::queue::{Class, ReplicationJob, ReplicationQueue};
use super::repair::{Planner, Redundancy};
use super::sync::{is_leaving, status_at};
use super::take::TakeState;

/// How far a draining relay has got.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Handover {
    /// Whether to wait longer would be of no use.
    pub is_over: bool,
    /// The takes whose manifest, or some of whose frames, no staying relay is known to have.
    pub stranded: Vec<Key>,
    /// Whether its disk may have takes or logs that it has not read.
    pub may_have_more: bool,
}

/// How far it has got with one take.
#[derive(Clone, Copy, Debug)]
pub(super) struct Progress {
    pub is_over: bool,
    pub is_stranded: bool,
}

impl Progress {
    pub const UNKNOWN: Self = Self { is_over: false, is_stranded: true };
}

impl TakeState {
    /// Whether it would be found whole with no relay left.
    pub fn is_wholly_archived(&self) -> bool {
        let (manifest, archived) = (&self.manifest, &self.manifest.archived.frames);
        manifest.is_closed() && !archived.is_empty() && manifest.saved.without(archived).is_empty()
    }
}

impl Planner<'_> {
    /// Sends the frames that staying relays have least often, and notes what is left.
    pub fn hand_over(&self, take: &mut TakeState, queue: &mut ReplicationQueue) {
        let is_staying = |relay: &RelayId| {
            self.peers.members.iter().any(|it| it.id == *relay)
                && !is_leaving(take, *relay, self.peers)
        };
        let staying = Vec::from_iter(self.relays.iter().copied().filter(is_staying));
        let answers =
            Vec::from_iter(staying.iter().flat_map(|&it| status_at(take, it, self.peers)));
        let is_down = |relay| self.peers.get(relay).is_some_and(|peer| peer.down);
        let is_awaited = staying.iter().filter(|&&it| !is_down(it)).count() > answers.len();
        let is_willing = |status: &ReplicaStatus| self.peers.accepts_replicas(status.relay);
        let is_known = answers.iter().any(|it| !it.unsynced);

        // The frames that no staying relay has synced, and those that one has.
        let mut short =
            vec![FrameSet::default(); 1 + usize::from(self.redundancy == Redundancy::Three)];
        short[0] = take.at_risk(take.held.without(&take.manifest.archived.frames));
        let mut unreadable = take.unreadable.without(&take.manifest.archived.frames);
        for status in &answers {
            unreadable = unreadable.without(&status.held);
            let mut promoted = FrameSet::default();
            for frames in &mut short {
                let held = frames.common(&status.held);
                *frames = frames.without(&held);
                frames.add(&std::mem::replace(&mut promoted, held));
            }
        }
        let gap = short.iter().enumerate().find_map(|(copies, frames)| {
            let lacks = |status: &&&ReplicaStatus| !frames.without(&status.held).is_empty();
            let to = answers.iter().filter(|it| is_willing(it)).find(lacks)?;
            Some((copies, to.relay, frames.without(&to.has())))
        });
        let is_safe = is_known || take.manifest.deleted || take.is_wholly_archived();
        let is_stranded = !short[0].is_empty() || !unreadable.is_empty() || !is_safe;
        take.handover = Progress { is_over: !is_awaited && gap.is_none(), is_stranded };
        if let Some((copies, to, frames)) = gap.filter(|_| !self.awaits_holder(take)) {
            let class = match copies {
                0 => Class::Rescue,
                _ => Class::Third { other: self.me, is_helping: false },
            };
            queue.shared_bytes.entry(self.me).or_default();
            queue.jobs.push(ReplicationJob::new(take, class, to, frames));
            take.is_replicating = true;
        }
    }
}
