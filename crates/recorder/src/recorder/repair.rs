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
use super::job::{ReplicationJob, ReplicationJobs};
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
    /// Adds all the copying that a take calls for.
    pub(super) fn plan(&mut self, now: Time, key: &Key, jobs: &mut ReplicationJobs) {
        self.plan_live(now, key, jobs);
        let peers = self.peers_of(key);
        let (replica_counts, wanted) =
            (self.replica_counts(now, key, &peers), self.wanted(now, key, &peers));
        let Some(take) = self.takes.get_mut(key) else { return };
        take.wanted = wanted.unwrap_or_default();
        take.age(now);
        take.copying = false;
        if take.manifest.pair.relays.first() == Some(&self.me) {
            jobs.growth += take.growth();
        }
        let Some(ReplicaCounts { single, shared }) = replica_counts else { return };
        let (saved, later) = take.on_replica_counts(now, &single);
        let has_camera = take.has_camera(now);
        let rescue = self.job(key, saved, &peers);
        let tail = self.job(key, later, &peers).filter(|_| !has_camera);
        let mut copying = rescue.is_some() || tail.is_some();
        jobs.rescue.extend(rescue);
        jobs.tails.extend(tail);
        if self.redundancy == Redundancy::Three {
            for shared in shared {
                copying |= self.plan_third(key, shared, &peers, jobs).is_some();
            }
        }
        self.takes.get_mut(key).expect("it was just counted").copying = copying;
    }

    /// Adds what the other relay of the camera's pair lacks, though the live path should have brought
    /// it: frames lost on the way, and the ancestors that a new holder needs.
    fn plan_live(&self, now: Time, key: &Key, jobs: &mut ReplicationJobs) -> Option<()> {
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
        self.peers.get(to).filter(|peer| peer.is_willing())?;
        let job =
            |frames: FrameSet| (!frames.is_empty()).then(|| ReplicationJob::new(take, to, frames));
        jobs.holes.extend(job(frames.before(has.end())));
        jobs.live.extend(job(frames.since(has.end())));
        Some(())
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

    /// Adds the third copies of `frames` that just this relay and `other` hold. None if it makes none.
    fn plan_third(
        &self,
        key: &Key,
        (other, frames): (RelayId, FrameSet),
        peers: &[RelayId],
        jobs: &mut ReplicationJobs,
    ) -> Option<()> {
        let take = self.takes.get(key)?;
        let third_replicas = jobs.third_replicas.entry(other).or_default();
        third_replicas.exposed_bytes += frames.len() * take.frame_bytes;
        let rest: Vec<_> = peers.iter().copied().filter(|&relay| relay != other).collect();
        // The ingest has enough to send already.
        let rank = |relay| (Some(&relay) == take.manifest.pair.relays.first(), relay);
        if rank(self.me) < rank(other) {
            // The third holder is the camera's likely next home, and would then need these chains.
            let chains = take.session.as_ref().map_or(Frame::MAX, |session| session.from);
            third_replicas.own.push(self.job(key, frames, &rest)?.newest_first(chains));
        } else {
            // Those that the camera keeps can wait longest.
            let kept = MAX_KEPT_BYTES / take.frame_bytes.max(1);
            let lately = (params().overdue_after / take.manifest.take.frame_interval()) as usize;
            let older = |age: usize| frames.before(take.held.end().saturating_sub(age as Frame));
            let late = [kept, lately].map(older).into_iter().find(|late| !late.is_empty())?;
            third_replicas.overdue.push(self.job(key, late, &rest)?.newest_first(0));
        }
        Some(())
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
    fn job(&self, key: &Key, frames: FrameSet, relays: &[RelayId]) -> Option<ReplicationJob> {
        let &to = relays.iter().filter(|_| !frames.is_empty()).find(|&&relay| {
            let staying = self.members.iter().any(|member| member.id == relay && !member.draining);
            staying && self.peers.get(relay).is_some_and(|peer| peer.is_willing())
        })?;
        self.answer(key, to)?;
        Some(ReplicationJob::new(self.takes.get(key)?, to, frames))
    }
}
