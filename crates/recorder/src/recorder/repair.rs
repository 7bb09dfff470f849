//! Works out which frames this relay should send where, to give each three replicas.
//!
//! Nobody coordinates this. A frame that lacks its second replica is by definition on one live relay,
//! and that relay sends it to another. Of the two that hold a frame, a fixed rule picks the one
//! that makes the third, and the other helps if it falls behind. That replica is what lets a take of any
//! length outlive two failures: hours of it cannot be copied in the ten seconds between them.

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, MAX_KEPT_BYTES, ReplicaStatus, Wanted};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::Time;

use super::peers::Peers;
use super::queue::{Class, ReplicationJob, ReplicationQueue};
use super::sync::{is_leaving, status_at};
use super::take::TakeState;
use super::witness::HEARING;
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
    /// The frames that no live peer holds.
    single: FrameSet,
    /// The frames that exactly one live peer holds, with that peer.
    shared: Vec<(RelayId, FrameSet)>,
}

/// What the plan for one take depends on, besides the take.
pub(super) struct Planner<'a> {
    pub now: Time,
    pub me: RelayId,
    pub redundancy: Redundancy,
    pub peers: &'a Peers,
    /// The take's other relays, those first that are best given a replica.
    pub relays: &'a [RelayId],
}

impl Planner<'_> {
    /// Adds all the replication that a take calls for.
    pub fn plan(&self, take: &mut TakeState, queue: &mut ReplicationQueue) {
        take.expire(self.now);
        take.wanted = self.wanted(take).unwrap_or_default();
        take.is_replicating = false;
        queue.jobs.extend(self.saving_job(take));
        queue.jobs.extend(self.chains_jobs(take));
        if take.manifest.pair.relays.first() == Some(&self.me) {
            queue.ingest_bitrate += take.bitrate();
        }
        self.count_synced(take);
        if !self.awaits_holder(take) {
            self.repair(take, queue);
        }
        if self.peers.is_draining {
            self.hand_over(take, queue);
        }
        self.count_lone_end(take);
    }

    /// A take lacks a copy, and holds up a drain, until a replaced home can vouch for its end again.
    /// That home first hears its witnesses. One that still cannot is not waited for without end.
    fn count_lone_end(&self, take: &mut TakeState) {
        if self.lacking_tail(take).is_some() {
            take.tail_lacked_at = self.now;
        }
        take.is_end_lone = self.second_hand_home(take).is_some_and(|other| {
            let met_at = take.syncs.get(&other.relay).map(|sync| sync.since);
            met_at.into_iter().chain([take.tail_lacked_at]).any(|at| self.now - at < HEARING * 3.0)
        });
        if take.is_end_lone {
            take.lacking_copy = take.lacking_copy.max(1);
            take.handover.is_over = false;
        }
    }

    /// The other home, if it needs this one's word for the end of a take whose camera is away.
    fn second_hand_home<'t>(&self, take: &'t TakeState) -> Option<&'t ReplicaStatus> {
        if !take.may_go_on() || take.chains_from().is_some() || take.provenance.is_second_hand() {
            return None;
        }
        let pair = &take.manifest.pair.relays;
        let &to = pair.iter().find(|&&relay| relay != self.me && pair.contains(&self.me))?;
        status_at(take, to, self.peers).filter(|it| it.second_hand)
    }

    fn repair(&self, take: &mut TakeState, queue: &mut ReplicationQueue) {
        // What is on its way to a peer's disk need not be sent again, but is no replica yet.
        let ReplicaCounts { single, shared } = self.replica_counts(take, ReplicaStatus::has);
        let at_risk = take.on_replica_counts(self.now, single);
        let before = queue.jobs.len();
        let began_at = *take.rescue.began_at.get_or_insert(self.now);
        let rescue = self.job(take, Class::Rescue, at_risk, None);
        take.rescue.began_at = rescue.is_some().then_some(began_at);
        queue.jobs.extend(rescue);
        if self.redundancy == Redundancy::Three {
            for (other, frames) in shared {
                *queue.shared_bytes.entry(other).or_default() += frames.len() * take.frame_bytes;
                queue.jobs.extend(self.third_replica_job(take, other, frames));
            }
        }
        if let Some((other, frames)) = self.lacking_tail(take) {
            queue.shared_bytes.entry(other).or_default();
            let class = Class::Third { other, is_helping: false };
            queue.jobs.push(ReplicationJob::new(take, class, other, frames));
        }
        take.is_replicating = queue.jobs.len() > before;
    }

    /// What the other home needs in order to vouch for the end again, however many replicas that has.
    fn lacking_tail(&self, take: &TakeState) -> Option<(RelayId, FrameSet)> {
        let other = self.second_hand_home(take)?;
        let (manifest, to) = (&take.manifest, other.relay);
        let from = manifest.settled.min(take.held.end().saturating_sub(1));
        let mut frames = take.held.since(from).without(&other.has());
        if manifest.is_closed() {
            frames = frames.without(&manifest.archived.frames);
        }
        (!frames.is_empty() && self.peers.accepts_replicas(to)).then_some((to, frames))
    }

    /// Notes what is short of replicas that have been synced. A holder that has yet to answer has none.
    fn count_synced(&self, take: &mut TakeState) {
        let staying = |status: &ReplicaStatus| match is_leaving(take, status.relay, self.peers) {
            true => FrameSet::default(),
            false => status.held.clone(),
        };
        let ReplicaCounts { single, shared } = self.replica_counts(take, staying);
        let mut lacking = take.unreadable.without(&take.manifest.archived.frames);
        lacking.add(&single);
        for status in self.relays.iter().filter_map(|&it| status_at(take, it, self.peers)) {
            // One that is listed as gone, yet answers, is back. Without etcd the list cannot say so.
            let is_back = !status.draining
                && self.peers.members.iter().any(|it| it.id == status.relay && it.is_gone());
            if is_back || !is_leaving(take, status.relay, self.peers) {
                lacking = lacking.without(&status.held);
            }
        }
        take.lacking_copy = lacking.len();
        let has_target =
            |(other, frames): &(_, _)| self.target(take, frames, Some(*other)).is_some();
        take.is_needed = self.target(take, &take.at_risk(single), None).is_some()
            || self.redundancy == Redundancy::Three && shared.iter().any(has_target);
    }

    /// What the other relay of the camera's pair lacks, though the live path should have brought
    /// it: frames lost on the way, and the ancestors that a new holder needs.
    fn saving_job(&self, take: &TakeState) -> Option<ReplicationJob> {
        let (from, pair) = (take.chains_from()?, &take.manifest.pair.relays);
        let &to = pair.iter().find(|&&relay| relay != self.me && pair.contains(&self.me))?;
        let has = status_at(take, to, self.peers)?.has();
        let mut frames = take.copyable(self.now).since(from).without(&has);
        if take.manifest.is_closed() {
            // No frame is waiting for its chains, so the peer may have dropped these.
            frames = frames.without(&take.manifest.archived.frames);
        }
        if frames.is_empty() || !self.peers.get(to)?.is_willing() {
            return None;
        }
        Some(ReplicationJob::new(take, Class::Saving, to, frames))
    }

    /// The chains that a new home lacks, if this relay is the first outside the pair to hold them. The
    /// other home sends them too, but it has just taken on a failed relay's viewers and the live path.
    fn chains_jobs(&self, take: &TakeState) -> impl Iterator<Item = ReplicationJob> {
        let pair = &take.manifest.pair.relays;
        pair.iter().filter(|_| !pair.contains(&self.me)).filter_map(|&to| {
            let home = status_at(take, to, self.peers)?;
            let mut frames = take.held.since(home.lacks_chains_from?).without(&home.has());
            // The home that has failed is among them, and has yet to time out.
            let is_heard = |relay| self.peers.get(relay).is_some_and(|it| it.is_heard(self.now));
            let before =
                self.relays.iter().copied().filter(|it| *it < self.me && !pair.contains(it));
            for status in
                before.filter(|&it| is_heard(it)).filter_map(|it| status_at(take, it, self.peers))
            {
                frames = frames.without(&status.held);
            }
            (!frames.is_empty() && self.peers.get(to)?.is_willing())
                .then(|| ReplicationJob::of_chains(take, to, frames))
        })
    }

    /// What to ask of the take's camera, if this relay is one of its homes. A peer that has not
    /// answered within a heartbeat counts for nothing: asking in vain costs only uplink.
    fn wanted(&self, take: &TakeState) -> Option<Wanted> {
        if self.now - take.session.as_ref()?.since < params().heartbeat_interval {
            return None;
        }
        let mut lost = take.manifest.saved.without(&take.held).without(&take.coming);
        lost = lost.without(&take.manifest.archived.frames);
        let mut single = FrameSet::default();
        for status in self.relays.iter().filter_map(|&relay| status_at(take, relay, self.peers)) {
            let has = status.has();
            single = single.without(&has);
            single.add(&lost.common(&has));
            lost = lost.without(&has);
        }
        Some(Wanted { lost: lost.within_limit(), single: single.within_limit() })
    }

    /// This relay's part in giving a third replica to `frames`, which just it and `other` hold.
    fn third_replica_job(
        &self,
        take: &TakeState,
        other: RelayId,
        frames: FrameSet,
    ) -> Option<ReplicationJob> {
        // The ingest has enough to send already.
        let rank = |relay| (Some(&relay) == take.manifest.pair.relays.first(), relay);
        if rank(self.me) < rank(other) {
            return self.job(take, Class::Third { other, is_helping: false }, frames, Some(other));
        }
        // Those that the camera keeps can wait longest.
        let kept = MAX_KEPT_BYTES / take.frame_bytes.max(1);
        let lately = (params().overdue_after / take.manifest.take.frame_interval()) as usize;
        let older = |age: usize| frames.before(take.held.end().saturating_sub(age as Frame));
        let overdue = [kept, lately].map(older).into_iter().find(|it| !it.is_empty())?;
        self.job(take, Class::Third { other, is_helping: true }, overdue, Some(other))
    }

    /// Whether a peer that may hold frames has yet to answer, or to time out.
    pub fn awaits_holder(&self, take: &TakeState) -> bool {
        self.relays.iter().filter(|relay| take.manifest.holders.contains(relay)).any(|&relay| {
            status_at(take, relay, self.peers).is_none()
                && self.peers.get(relay).is_none_or(|peer| !peer.down)
        })
    }

    fn replica_counts(
        &self,
        take: &TakeState,
        counted: impl Fn(&ReplicaStatus) -> FrameSet,
    ) -> ReplicaCounts {
        let mut single = take.copyable(self.now).without(&take.manifest.archived.frames);
        let mut shared = Vec::<(RelayId, FrameSet)>::new();
        for &relay in self.relays {
            let Some(status) = status_at(take, relay, self.peers) else { continue };
            let has = counted(status);
            for (_, frames) in &mut shared {
                *frames = frames.without(&has);
            }
            shared.push((relay, single.common(&has)));
            single = single.without(&has);
        }
        ReplicaCounts { single, shared }
    }

    /// A job that sends frames, if there are any, to the best relay but the one that `has` them.
    fn job(
        &self,
        take: &TakeState,
        class: Class,
        frames: FrameSet,
        has: Option<RelayId>,
    ) -> Option<ReplicationJob> {
        let to = self.target(take, &frames, has)?;
        status_at(take, to, self.peers)?;
        Some(ReplicationJob::new(take, class, to, frames))
    }

    fn target(&self, take: &TakeState, frames: &FrameSet, has: Option<RelayId>) -> Option<RelayId> {
        if frames.is_empty() {
            return None;
        }
        let accepts = |it| self.peers.accepts_replicas(it) && !is_leaving(take, it, self.peers);
        self.relays.iter().copied().find(|&it| Some(it) != has && accepts(it))
    }
}
