//! The order in which frames are replicated: fewest replicas first, and then oldest first.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, Key};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::{Rate, Time, TimeDelta};

use crate::outbox::{Outbox, Source};
use crate::params::params;
use crate::peers::Peers;
use crate::takes::{Comparison, TakeState, Takes};

/// A repair that would take this long cannot end before the next failure, even with help from the
/// other holder or the camera. Neither tiles nor saving give way to it for nothing.
pub(crate) fn hopeless_time() -> TimeDelta {
    params().repair_priority_time * 2.0
}

/// How many replicas a job's frames have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    /// One: they are saved, and their other holder has been lost.
    Rescue,
    /// One, and the camera keeps them too. It is waiting to call them saved.
    Saving,
    /// Two, or more that are all in one zone.
    Third {
        /// The other holder.
        other: RelayId,
        /// Whether they are the other holder's to send, and it has fallen behind.
        is_helping: bool,
    },
}

/// Frames of one take that one peer should be sent.
pub(crate) struct ReplicationJob {
    pub key: Key,
    pub class: Class,
    to: RelayId,
    frames: FrameSet,
    /// The frames that the peer needs before the camera can save more on it.
    chains: Range<Frame>,
    /// Whether another relay is sending the same frames, oldest first.
    is_helping: bool,
    frame_bytes: usize,
    /// The bitrate at which the take grows.
    pub bitrate: Rate,
    /// When the take's latest loss of a replica was noticed.
    pub lost_at: Time,
    /// When the rescue that followed that loss could begin.
    began_at: Time,
    /// The bitrate at which the camera sends the frames of a rescue too.
    pub help: Rate,
    /// The turn at which a frame of the take was last ordered.
    served_turn: usize,
}

impl ReplicationJob {
    pub fn new(
        (take, comparison): (&TakeState, &Comparison),
        class: Class,
        to: RelayId,
        frames: FrameSet,
    ) -> Self {
        // A rescue takes in any unsaved frames that lie between saved ones. Those can wait.
        let chains_end = if class == Class::Rescue { take.manifest().settled } else { Frame::MAX };
        Self {
            key: take.manifest().key(),
            class,
            to,
            frames,
            chains: take.chains_from().map_or(0..0, |from| from..chains_end),
            is_helping: matches!(class, Class::Third { is_helping: true, .. }),
            frame_bytes: take.frame_bytes,
            bitrate: take.bitrate(),
            lost_at: comparison.rescue.lost_at,
            began_at: comparison.rescue.began_at.unwrap_or_default(),
            help: comparison.rescue.help,
            served_turn: comparison.served_turn,
        }
    }

    /// The same job, if it helps a home to its chains. A camera is waiting for them, though at other relays.
    pub fn for_other_homes(self, take: &TakeState) -> Self {
        let bitrate = Rate::of(take.frame_bytes, take.manifest().take.frame_interval());
        Self { is_helping: true, bitrate, ..self }
    }

    /// About how much there is to send.
    pub fn bytes(&self) -> usize {
        self.frames.len().saturating_mul(self.frame_bytes)
    }

    /// Orders its next frame that is not in flight, if there is one and its peer has room.
    fn order_frame(
        &mut self,
        now: Time,
        takes: &mut Takes,
        peers: &mut Peers,
        outbox: &mut Outbox,
    ) -> Option<()> {
        let most_bytes = params().window_bytes.min(outbox.rate().bytes_in(params().window_time));
        let (conn, window) = peers.window(self.to).filter(|(_, it)| it.has_room(most_bytes))?;
        let (key, bytes) = (&self.key, self.frame_bytes);
        let take = takes.all.get_mut(key)?;
        let frame =
            self.order(outbox.rate()).find(|&frame| window.insert(now, key, frame, bytes))?;
        let read = outbox.order(conn, (key, frame), bytes);
        match take.session.as_ref().and_then(|session| session.recent(frame)) {
            Some(whole) => outbox.on_read(Source::Disk, key, whole),
            None => takes.requests.extend(read),
        }
        self.served_turn = outbox.ordered_frames;
        take.compare().served_turn = self.served_turn;
        Some(())
    }

    /// Its frames, in the order in which they are sent. Some may come twice.
    ///
    /// A frame is of no use without those before it, so the oldest go first. The exception is the
    /// chains of the newest frames: the peer is the camera's home or its likely next one, and can
    /// save nothing without them. But a `rate` below the take's would never catch up with
    /// those. A holder that helps the other works from the newest end.
    fn order(&self, rate: Rate) -> impl Iterator<Item = Frame> {
        let may_skip = self.frames.run_count() <= params().max_holes;
        let is_helping = self.is_helping;
        let from_newest = self.frames.iter().rev().take_while(move |_| may_skip && is_helping);
        let chains = self
            .frames
            .runs()
            .flat_map(|run| run.start.max(self.chains.start)..run.end.min(self.chains.end));
        let can_catch_up = may_skip && rate > self.bitrate;
        from_newest.chain(chains.take_while(move |_| can_catch_up)).chain(self.frames.iter())
    }
}

/// Where a job stands in the queue. The least goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    SavingFirst,
    Rescue,
    SavingAfterRescue,
    /// The peer whose loss would leave the most to rescue goes first.
    Third {
        shared_bytes: Reverse<usize>,
        is_helping: bool,
    },
    SavingLast,
}

/// All that there is to replicate at one tick.
#[derive(Default)]
pub(crate) struct ReplicationQueue {
    pub jobs: Vec<ReplicationJob>,
    /// By peer, the size of the frames that just it and this relay hold, which is what its loss
    /// would leave to be rescued.
    pub shared_bytes: BTreeMap<RelayId, usize>,
    /// What the relay sends to second homes, for the takes of which it is the ingest.
    pub ingest_bitrate: Rate,
}

impl ReplicationQueue {
    pub fn of_class(&self, class: Class) -> impl Iterator<Item = &ReplicationJob> {
        self.jobs.iter().filter(move |job| job.class == class)
    }

    /// The jobs whose frames are at stake until they end, for a recorder that may send `rate`. There
    /// are none if they could not end before the next failure in any case.
    pub fn timely_rescues(&self, now: Time, rate: Rate) -> impl Iterator<Item = &ReplicationJob> {
        let bytes: usize = self.recent_rescues(now).map(ReplicationJob::bytes).sum();
        let has_hope = bytes < rate.bytes_in(hopeless_time());
        self.recent_rescues(now).filter(move |_| has_hope)
    }

    /// The rescues that began recently.
    pub fn recent_rescues(&self, now: Time) -> impl Iterator<Item = &ReplicationJob> {
        let is_recent =
            move |job: &&ReplicationJob| now - job.began_at < params().repair_priority_time;
        self.of_class(Class::Rescue).filter(is_recent)
    }

    /// Where the frames stand that cameras are waiting for, for a recorder that may send `rate`.
    ///
    /// The camera has them too, so they wait for a rescue. On a relay that cannot keep up with its
    /// cameras in any case, they also wait for third replicas. Otherwise it would go on calling
    /// frames saved faster than it can protect them.
    fn saving_rank(&self, now: Time, rate: Rate) -> Rank {
        let saving: Rate = self.of_class(Class::Saving).map(|job| job.bitrate).sum();
        let rescues = self.of_class(Class::Rescue).map(ReplicationJob::bytes);
        let repair_bytes: usize = rescues.chain(self.shared_bytes.values().copied()).sum();
        if saving > rate && repair_bytes < rate.bytes_in(hopeless_time()) {
            Rank::SavingLast
        } else if self.timely_rescues(now, rate).next().is_some() {
            Rank::SavingAfterRescue
        } else {
            Rank::SavingFirst
        }
    }

    /// Orders as many frames as there is room for. Takes of equal rank go in turn, frame by frame.
    /// Saving goes first in one turn of `saving_turn`, unless a rescue `is_late`.
    pub fn run(
        mut self,
        now: Time,
        is_late: bool,
        takes: &mut Takes,
        peers: &mut Peers,
        outbox: &mut Outbox,
    ) {
        let saving_rank = self.saving_rank(now, outbox.rate());
        if is_late {
            // Saving has stopped, so no frame is waiting for its chains.
            self.jobs.iter_mut().for_each(|job| job.chains = 0..0);
        }
        while outbox.has_room() {
            let is_savings_turn =
                !is_late && outbox.ordered_frames.is_multiple_of(params().saving_turn);
            let rank = |job: &ReplicationJob| match job.class {
                Class::Rescue => Rank::Rescue,
                Class::Saving if is_savings_turn => Rank::SavingFirst,
                Class::Saving => saving_rank,
                Class::Third { other, is_helping } => {
                    Rank::Third { shared_bytes: Reverse(self.shared_bytes[&other]), is_helping }
                }
            };
            let jobs = self.jobs.iter().enumerate();
            let Some((next, _)) = jobs.min_by_key(|(_, job)| (rank(job), job.served_turn)) else {
                return;
            };
            if self.jobs[next].order_frame(now, takes, peers, outbox).is_none() {
                self.jobs.swap_remove(next);
            }
        }
    }
}
