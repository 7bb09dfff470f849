//! Works out which frames this relay should send where, to have each on three relays in two zones.
//!
//! Nobody coordinates this. A frame that lacks its second replica is by definition on one live relay,
//! and that relay sends it to another. Of those that hold a frame, a fixed rule picks the one
//! that makes the next, and another helps if it falls behind. The third replica is what lets a take of any
//! length outlive two failures: hours of it cannot be copied in the ten seconds between them.

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, MAX_KEPT_BYTES, Wanted};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::Time;

use super::queue::{Class, ReplicationJob, ReplicationQueue};
use super::replicas::{Group, Replica, group_by_holders};
use crate::members::Redundancy;
use crate::params::params;
use crate::peers::Peers;
use crate::takes::{Comparison, Shortfall, TakeState};

/// What a relay aims at for all its takes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Policy {
    pub redundancy: Redundancy,
    /// Whether it is handing them over to relays that stay.
    pub is_draining: bool,
    /// Whether a frame that was once uploaded can still be taken to be in an archive.
    pub counts_archive: bool,
    /// Whether its own uploads work, so that a frame needs its replicas only for seconds.
    pub is_archiving: bool,
}

impl Policy {
    /// The frames of a take that need no replicas.
    pub fn archived(self, take: &TakeState) -> FrameSet {
        if self.counts_archive { take.manifest().archived.frames.clone() } else { <_>::default() }
    }
}

/// What frames need of one more replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lack {
    /// That it exists, if possible in a further zone.
    Copy,
    /// That it is in a further zone.
    Zone,
}

/// Plans one take for one tick.
pub(crate) struct Planner<'a> {
    pub now: Time,
    pub me: RelayId,
    pub policy: Policy,
    pub peers: &'a mut Peers,
    pub take: &'a TakeState,
    pub replicas: &'a [Replica],
    pub comparison: &'a mut Comparison,
    pub queue: &'a mut ReplicationQueue,
}

impl<'a> Planner<'a> {
    /// Queues all the replication that the take calls for, and returns what it is short of.
    pub fn plan(&mut self) -> Shortfall {
        self.supply_other_home();
        self.supply_chains();
        if self.pair().first() == Some(&self.me) {
            self.queue.ingest_bitrate += self.take.bitrate();
        }
        if !self.awaits_holder() {
            self.repair();
        }
        self.shortfall()
    }

    /// What to ask of the take's camera, if this relay is one of its homes. A peer that has not
    /// answered within a heartbeat counts for nothing: asking in vain costs only uplink.
    pub fn wanted(&self) -> Wanted {
        let take = self.take;
        if take.session.as_ref().is_none_or(|it| self.now - it.since < params().heartbeat_interval)
        {
            return Wanted::default();
        }
        let mut lost = take.claimed().without(&take.held).without(&take.coming);
        lost = lost.without(&self.policy.archived(take));
        let mut single = FrameSet::default();
        for Replica { has, .. } in self.replicas {
            single = single.without(has).union(&lost.common(has));
            lost = lost.without(has);
        }
        Wanted { lost: lost.within_limit(), single: single.within_limit() }
    }

    fn pair(&self) -> &'a [RelayId] {
        &self.take.manifest().pair.relays
    }

    pub fn replica(&self, relay: RelayId) -> Option<&'a Replica> {
        self.replicas.iter().find(|replica| replica.relay == relay)
    }

    /// The peers that may hold frames, and have yet to answer or to time out.
    pub fn awaited_holders(&self) -> impl Iterator<Item = RelayId> {
        let others = self.take.manifest().holders.iter().copied().filter(|&it| it != self.me);
        others.filter(|&relay| self.replica(relay).is_none() && !self.peers.is_down(relay))
    }

    fn awaits_holder(&self) -> bool {
        self.awaited_holders().next().is_some()
    }

    /// The frames that this relay has to see replicated.
    fn own_frames(&self) -> FrameSet {
        self.take.copyable(self.now).without(&self.policy.archived(self.take))
    }

    /// Sends the camera's other home what it lacks, though the live path should have brought it:
    /// frames lost on the way, and the ancestors that a new holder needs.
    fn supply_other_home(&mut self) -> Option<()> {
        let (from, pair) = (self.take.chains_from()?, self.pair());
        let &to = pair.iter().find(|&&relay| relay != self.me && pair.contains(&self.me))?;
        let mut frames = self.take.copyable(self.now).since(from).without(&self.replica(to)?.has);
        if self.take.is_over() {
            // No frame is waiting for its chains, so the peer may have dropped these.
            frames = frames.without(&self.take.manifest().archived.frames);
        }
        let job = self.job(Class::Saving, to, frames.without(&self.take.archived_ahead()))?;
        self.queue.jobs.push(job);
        Some(())
    }

    /// Sends a new home the chains that it lacks, if this relay is the first outside the pair to hold them.
    /// The other home sends them too, but it has just taken on a failed relay's viewers and the live path.
    fn supply_chains(&mut self) {
        let (pair, me) = (self.pair(), self.me);
        for home in
            self.replicas.iter().filter(|it| pair.contains(&it.relay) && !pair.contains(&me))
        {
            let Some(from) = home.lacks_chains_from else { continue };
            let mut frames =
                self.take.held.since(from).without(&home.has).without(&self.take.archived_ahead());
            let before =
                self.replicas.iter().filter(|it| it.relay < me && !pair.contains(&it.relay));
            // The home that has failed is among them, and has yet to time out.
            for other in before.filter(|it| self.peers.is_heard(self.now, it.relay)) {
                frames = frames.without(&other.held);
            }
            let job = self.job(Class::Saving, home.relay, frames);
            self.queue.jobs.extend(job.map(|job| job.for_other_homes(self.take)));
        }
    }

    fn repair(&mut self) {
        let holdings = self.replicas.iter().map(|it| (it.relay, &it.has));
        let mut groups = group_by_holders(self.own_frames(), holdings);
        let single = groups.extract_if(.., |group| group.others.is_empty()).next();
        self.rescue(single.map(|group| group.frames).unwrap_or_default());
        for group in groups {
            self.add_replica(group);
        }
    }

    /// Sends off the frames that no live peer holds.
    fn rescue(&mut self, single: FrameSet) {
        let (now, take, rescue) = (self.now, self.take, &mut self.comparison.rescue);
        rescue.update(now, &single.before(take.claimed().end()), take.frame_bytes, take.bitrate());
        let at_risk = take.at_risk(single);
        if at_risk.is_empty() {
            (rescue.lost_at, rescue.began_at) = (now, None);
            return;
        }
        rescue.began_at.get_or_insert(now);
        let to = self.target(&[self.me], Lack::Copy);
        match to.and_then(|to| self.job(Class::Rescue, to, at_risk)) {
            Some(job) => self.queue.jobs.push(job),
            None => self.comparison.rescue.began_at = None,
        }
    }

    /// Does this relay's part in giving one more replica to frames that have two or more.
    fn add_replica(&mut self, Group { others, mut frames }: Group) -> Option<()> {
        let holders = [&others[..], &[self.me]].concat();
        let lack = self.lack(&holders)?;
        // The ingest has enough to send already.
        let rank = |&relay: &RelayId| (Some(&relay) == self.pair().first(), relay);
        let other = others.iter().copied().min_by_key(rank)?;
        let is_helping = rank(&other) < rank(&self.me);
        let exposed_bytes =
            if others.len() == 1 { frames.len() * self.take.frame_bytes } else { 0 };
        *self.queue.shared_bytes.entry(other).or_default() += exposed_bytes;
        if is_helping {
            frames = self.overdue(&frames)?;
        }
        let to = self.target(&holders, lack)?;
        let job = self.job(Class::Third { other, is_helping }, to, frames)?;
        self.queue.jobs.push(job);
        Some(())
    }

    /// Those of `frames` that another holder should have copied by now, if there are any. Those that the
    /// camera keeps can wait longest.
    fn overdue(&mut self, frames: &FrameSet) -> Option<FrameSet> {
        let (take, since) = (self.take, *self.comparison.deferred_at.get_or_insert(self.now));
        let kept = MAX_KEPT_BYTES / take.frame_bytes.max(1);
        let has_stood_still = self.now - take.changed.max(since) >= params().overdue_after;
        let lately = params().overdue_after / take.manifest().take.frame_interval();
        let older = |age: usize| frames.before(take.held.end().saturating_sub(age as Frame));
        let ages = [kept, if has_stood_still { 0 } else { lately as usize }];
        ages.map(older).into_iter().find(|it| !it.is_empty())
    }

    /// What is short of replicas that have been synced. A holder that has yet to answer has none.
    fn shortfall(&mut self) -> Shortfall {
        let unreadable = self.take.unreadable.without(&self.policy.archived(self.take));
        let staying = self.replicas.iter().filter(|it| !it.is_leaving || it.is_back);
        let lone =
            staying.fold(self.own_frames().union(&unreadable), |left, it| left.without(&it.held));
        let mut shortfall = Shortfall { lacking_copy: lone.len(), ..Shortfall::default() };
        let holdings = self.replicas.iter().map(|it| (it.relay, &it.held));
        for Group { others, frames } in group_by_holders(self.own_frames(), holdings) {
            let holders = [&others[..], &[self.me]].concat();
            let is_owed = !others.is_empty() || !self.take.at_risk(frames).is_empty();
            if let Some(lack) = self.lack(&holders).filter(|_| is_owed) {
                shortfall.is_short = true;
                shortfall.can_be_mended |=
                    self.awaits_holder() || self.target(&holders, lack).is_some();
            }
        }
        shortfall
    }

    /// What frames on just these relays lack, if anything.
    fn lack(&self, holders: &[RelayId]) -> Option<Lack> {
        if holders.len() < self.peers.members.spread(self.policy.redundancy).copies {
            return Some(Lack::Copy);
        }
        self.lacks_zone(holders).then_some(Lack::Zone)
    }

    fn lacks_zone(&self, holders: &[RelayId]) -> bool {
        let members = &self.peers.members;
        members.spread(self.policy.redundancy).zones > 1
            && holders.iter().all(|&it| members.zone(it) == members.zone(self.me))
    }

    /// The relay that is to get frames of these `holders`. It is asked what it has, and the next best
    /// is dialled, so that no time is lost if the first fails.
    ///
    /// A zone without a replica comes first, though a small one only for frames that lack a second zone.
    /// But while the archive soon has every frame, a third replica stays in this zone, where traffic is free.
    /// Within that the camera's homes do, and then the others as the camera would choose among them.
    pub fn target(&mut self, holders: &[RelayId], lack: Lack) -> Option<RelayId> {
        if self.comparison.candidates.is_empty() {
            self.comparison.candidates = self.peers.members.candidates(&self.take.manifest().call);
        }
        let (peers, members) = (&*self.peers, &self.peers.members);
        let is_new_zone = |relay| holders.iter().all(|&it| members.zone(it) != members.zone(relay));
        let accepts = |&relay: &RelayId| {
            !holders.contains(&relay)
                && peers.is_willing(relay)
                && !peers.is_leaving(relay)
                && (lack == Lack::Copy || is_new_zone(relay))
        };
        let lacks_zone = self.lacks_zone(holders);
        let can_spread = lacks_zone || members.has_zone_beyond(holders);
        let stays_in_zone = self.policy.is_archiving && holders.len() > 1 && !lacks_zone;
        let is_misplaced = |relay| match stays_in_zone {
            true => members.zone(relay) != members.zone(self.me),
            false => can_spread && !is_new_zone(relay),
        };
        let flaws = |&relay: &RelayId| {
            let may_be_dead = peers.is_suspect(relay) && self.replica(relay).is_none();
            let is_overtaxed =
                !lacks_zone && members.is_in_small_zone(relay) && !self.pair().contains(&relay);
            let is_crowding = stays_in_zone && is_misplaced(relay) && !is_new_zone(relay);
            (may_be_dead, is_overtaxed, is_misplaced(relay), is_crowding)
        };
        let candidates = &self.comparison.candidates;
        let homes = self.pair().iter().filter(|it| candidates.contains(it));
        let rest = candidates.iter().filter(|it| !self.pair().contains(it));
        let willing = homes.chain(rest).copied().filter(accepts);
        let flawless = willing.clone().find(|relay| flaws(relay) == Default::default());
        let best = flawless.or_else(|| willing.clone().min_by_key(flaws))?;
        let next = willing.clone().find(|&relay| relay != best);
        self.comparison.invited.insert(best);
        if let Some(next) = next {
            self.peers.address(self.now, next);
        }
        Some(best)
    }

    /// A job that sends frames, if there are any, to a relay that has said what it has.
    pub fn job(&self, class: Class, to: RelayId, frames: FrameSet) -> Option<ReplicationJob> {
        let is_due = !frames.is_empty() && self.replica(to).is_some() && self.peers.is_willing(to);
        is_due.then(|| ReplicationJob::new((self.take, self.comparison), class, to, frames))
    }
}
