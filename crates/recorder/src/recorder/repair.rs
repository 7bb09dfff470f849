//! Getting every frame a second copy, and then a third.
//!
//! Nobody coordinates this. A frame that lacks its second copy is by definition on one live relay,
//! and that relay sends it to another. Of the two that hold a frame, a fixed rule picks the one
//! that makes the third, and the other helps if it falls behind. That copy is what lets a take of any
//! length outlive two failures: hours of it cannot be copied in the ten seconds between them.

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, Key, MAX_KEPT_BYTES, ReplicaStatus, Wanted};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::Time;

use super::Recorder;
use super::queue::{Class, ReplicationJob, ReplicationQueue};
use crate::params::params;

/// How many relays a recorder sees to it that each frame is on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Redundancy {
    /// A second failure is survived only if all has been copied since the first.
    Two,
    /// Any two relays may fail, at the price of half as much disk again.
    #[default]
    Three,
}

/// A relay's frames of one take, by how many live peers hold them too.
struct ReplicaCounts {
    /// Those that none does.
    single: FrameSet,
    /// Those that exactly one does, with that peer.
    shared: Vec<(RelayId, FrameSet)>,
}

impl Recorder {
    /// Adds all the replication that a take calls for.
    pub(super) fn plan(&mut self, now: Time, key: &Key, queue: &mut ReplicationQueue) {
        queue.jobs.extend(self.saving_job(now, key));
        let peers = self.peers_of(key);
        let (counts, wanted) =
            (self.replica_counts(now, key, &peers), self.wanted(now, key, &peers));
        let Some(take) = self.takes.get_mut(key) else { return };
        take.wanted = wanted.unwrap_or_default();
        take.expire(now);
        take.is_replicating = false;
        if take.manifest.pair.relays.first() == Some(&self.me) {
            queue.ingest_bitrate += take.bitrate();
        }
        let Some(ReplicaCounts { single, shared }) = counts else { return };
        let at_risk = take.on_replica_counts(now, single);
        let before = queue.jobs.len();
        queue.jobs.extend(self.job(key, Class::Rescue, at_risk, &peers));
        if self.redundancy == Redundancy::Three {
            for (other, frames) in shared {
                let bytes = frames.len() * self.takes[key].frame_bytes;
                *queue.shared_bytes.entry(other).or_default() += bytes;
                queue.jobs.extend(self.third_replica_job(key, other, frames, &peers));
            }
        }
        let take = self.takes.get_mut(key).expect("it was just counted");
        take.is_replicating = queue.jobs.len() > before;
    }

    /// What the other relay of the camera's pair lacks, though the live path should have brought
    /// it: frames lost on the way, and the ancestors that a new holder needs.
    fn saving_job(&self, now: Time, key: &Key) -> Option<ReplicationJob> {
        let take = self.takes.get(key)?;
        let from = take.session.as_ref()?.from;
        let pair = &take.manifest.pair.relays;
        let &to = pair.iter().find(|&&relay| relay != self.me && pair.contains(&self.me))?;
        let has = self.answer(key, to)?.has();
        let mut frames = take.copyable(now).since(from).without(&has);
        if take.manifest.is_closed() {
            // No frame is waiting for its chains, so the peer may have dropped these.
            frames = frames.without(&take.manifest.archived.frames);
        }
        let is_willing = self.peers.get(to)?.is_willing();
        (is_willing && !frames.is_empty())
            .then(|| ReplicationJob::new(take, Class::Saving, to, frames))
    }

    /// What to ask of the take's camera, if this relay is one of its homes. A peer that has yet to
    /// answer counts for nothing: asking in vain costs only uplink.
    fn wanted(&self, now: Time, key: &Key, peers: &[RelayId]) -> Option<Wanted> {
        let take = self.takes.get(key)?;
        take.session.as_ref().filter(|session| now - session.since >= params().peer_answer_time)?;
        let mut lost = take.manifest.saved.without(&take.held).without(&take.coming);
        lost = lost.without(&take.manifest.archived.frames);
        let mut single = FrameSet::default();
        for has in peers.iter().filter_map(|&relay| self.answer(key, relay)).map(ReplicaStatus::has)
        {
            single = single.without(&has);
            single.add(&lost.common(&has));
            lost = lost.without(&has);
        }
        Some(Wanted { lost, single })
    }

    /// This relay's part in giving a third replica to `frames`, which just it and `other` hold.
    fn third_replica_job(
        &self,
        key: &Key,
        other: RelayId,
        frames: FrameSet,
        peers: &[RelayId],
    ) -> Option<ReplicationJob> {
        let take = self.takes.get(key)?;
        let rest: Vec<_> = peers.iter().copied().filter(|&relay| relay != other).collect();
        // The ingest has enough to send already.
        let rank = |relay| (Some(&relay) == take.manifest.pair.relays.first(), relay);
        if rank(self.me) < rank(other) {
            return self.job(key, Class::Third { other, is_helping: false }, frames, &rest);
        }
        // Those that the camera keeps can wait longest.
        let kept = MAX_KEPT_BYTES / take.frame_bytes.max(1);
        let lately = (params().overdue_after / take.manifest.take.frame_interval()) as usize;
        let older = |age: usize| frames.before(take.held.end().saturating_sub(age as Frame));
        let overdue = [kept, lately].map(older).into_iter().find(|it| !it.is_empty())?;
        self.job(key, Class::Third { other, is_helping: true }, overdue, &rest)
    }

    /// None while a peer that may hold frames has yet to answer.
    fn replica_counts(&self, now: Time, key: &Key, peers: &[RelayId]) -> Option<ReplicaCounts> {
        let take = self.takes.get(key)?;
        let mut replica_counts = ReplicaCounts {
            single: take.copyable(now).without(&take.manifest.archived.frames),
            shared: Vec::new(),
        };
        for &relay in peers {
            let Some(status) = self.answer(key, relay) else {
                let is_down = self.peers.get(relay).is_some_and(|peer| peer.down);
                if take.manifest.holders.contains(&relay) && !is_down {
                    return None;
                }
                continue;
            };
            let has = status.has();
            replica_counts.shared.iter_mut().for_each(|(_, frames)| *frames = frames.without(&has));
            replica_counts.shared.push((relay, replica_counts.single.common(&has)));
            replica_counts.single = replica_counts.single.without(&has);
        }
        Some(replica_counts)
    }

    /// Sends frames, if there are any, to the first of `relays` that will have them.
    fn job(
        &self,
        key: &Key,
        class: Class,
        frames: FrameSet,
        relays: &[RelayId],
    ) -> Option<ReplicationJob> {
        let &to = relays.iter().filter(|_| !frames.is_empty()).find(|&&relay| {
            let staying = self.members.iter().any(|member| member.id == relay && !member.draining);
            staying && self.peers.get(relay).is_some_and(|peer| peer.is_willing())
        })?;
        self.answer(key, to)?;
        Some(ReplicationJob::new(self.takes.get(key)?, class, to, frames))
    }
}
