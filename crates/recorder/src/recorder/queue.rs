//! The order in which frames are replicated: fewest replicas first, and then oldest first.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, Key};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::{Rate, Time};

use super::Recorder;
use super::take::TakeState;
use crate::params::params;

/// How many replicas a job's frames have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Class {
    /// One: they are saved, and their other holder has been lost.
    Rescue,
    /// One, and the camera keeps them too. It is waiting to call them saved.
    Saving,
    /// Two.
    Third {
        /// The other holder.
        other: RelayId,
        /// Whether they are the other holder's to send, and it has fallen behind.
        is_helping: bool,
    },
}

/// Frames of one take that one peer should be sent.
pub(super) struct ReplicationJob {
    pub key: Key,
    pub class: Class,
    to: RelayId,
    frames: FrameSet,
    /// The oldest frame that the camera's unsaved frames need.
    chains_from: Frame,
    frame_bytes: usize,
    /// The bitrate at which the take grows.
    pub bitrate: Rate,
    /// When the take's latest loss of a replica was noticed.
    pub lost_at: Time,
    /// The bitrate at which the camera sends the frames of a rescue too.
    pub help: Rate,
}

impl ReplicationJob {
    pub fn new(take: &TakeState, class: Class, to: RelayId, frames: FrameSet) -> Self {
        Self {
            key: take.manifest.key(),
            class,
            to,
            frames,
            chains_from: take.chains_from().unwrap_or(Frame::MAX),
            frame_bytes: take.frame_bytes,
            bitrate: take.bitrate(),
            lost_at: take.rescue.lost_at,
            help: take.rescue.help,
        }
    }

    /// About how much there is to send.
    pub fn bytes(&self) -> usize {
        self.frames.len().saturating_mul(self.frame_bytes)
    }

    /// Its frames, in the order in which they are sent. Some may come twice.
    ///
    /// A frame is of no use without those before it, so the oldest go first. The exception is the
    /// chains of the newest frames: the peer is the camera's home or its likely next one, and can
    /// save nothing without them. But a `rate` below the take's would never catch up with those. A holder that helps works from the other end.
    fn order(&self, rate: Rate) -> impl Iterator<Item = Frame> {
        let may_skip = self.frames.run_count() <= params().max_holes;
        let is_helping = matches!(self.class, Class::Third { is_helping: true, .. });
        let from_newest = self.frames.iter().rev().take_while(move |_| may_skip && is_helping);
        let chains = self.frames.runs().flat_map(|run| run.start.max(self.chains_from)..run.end);
        let can_catch_up = may_skip && rate > self.bitrate;
        from_newest.chain(chains.take_while(move |_| can_catch_up)).chain(self.frames.iter())
    }
}

/// All that there is to replicate at one tick.
#[derive(Default)]
pub(super) struct ReplicationQueue {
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
        let has_hope = bytes < rate.bytes_in(params().hopeless_time);
        self.recent_rescues(now).filter(move |_| has_hope)
    }

    /// The rescues that follow a recent loss.
    pub fn recent_rescues(&self, now: Time) -> impl Iterator<Item = &ReplicationJob> {
        let is_recent =
            move |job: &&ReplicationJob| now - job.lost_at < params().repair_priority_time;
        self.of_class(Class::Rescue).filter(is_recent)
    }
}

impl Recorder {
    /// Orders as many frames as there is room for. Jobs of equal rank take turns, frame by frame.
    pub(super) fn replicate(&mut self, now: Time, queue: ReplicationQueue) {
        let rate = self.outbox.rate();
        let is_rescuing = queue.timely_rescues(now, rate).next().is_some();
        // A relay that cannot keep up with its cameras first protects what it has called saved.
        let is_overloaded = queue.of_class(Class::Saving).map(|job| job.bitrate).sum::<Rate>()
            > rate
            && queue.shared_bytes.values().sum::<usize>() < rate.bytes_in(params().hopeless_time);
        let queue_has_rescue = queue.of_class(Class::Rescue).next().is_some();
        let ReplicationQueue { mut jobs, shared_bytes, .. } = queue;
        while self.outbox.has_room() {
            // Under strict priority, a long repair would stop all saving.
            let is_savings_turn = !self.is_late && self.turn.is_multiple_of(params().saving_turn);
            let rank = |job: &ReplicationJob| match job.class {
                Class::Rescue => (1, Reverse(0), false),
                Class::Third { other, is_helping } => {
                    (3, Reverse(shared_bytes[&other]), is_helping)
                }
                Class::Saving if is_savings_turn => (0, Reverse(0), false),
                Class::Saving if is_overloaded && (is_rescuing || !queue_has_rescue) => {
                    (4, Reverse(0), false)
                }
                Class::Saving if is_rescuing => (2, Reverse(0), false),
                Class::Saving => (0, Reverse(0), false),
            };
            let served =
                |job: &ReplicationJob| self.takes.get(&job.key).map(|take| take.served_turn);
            let next = (0..jobs.len()).min_by_key(|&at| (rank(&jobs[at]), served(&jobs[at])));
            let Some(next) = next else { return };
            if self.order_frame(now, &jobs[next]).is_none() {
                jobs.swap_remove(next);
            }
        }
    }

    /// Orders a job's next frame that is not in flight, if there is one and its peer has room.
    fn order_frame(&mut self, now: Time, job: &ReplicationJob) -> Option<()> {
        let window = params().window_bytes.min(self.outbox.rate().bytes_in(params().window_time));
        let (key, conn) = (&job.key, self.peers.address(now, job.to)?);
        let peer = self.peers.entry(now, job.to);
        if !peer.has_room(window) {
            return None;
        }
        let frame = job
            .order(self.outbox.rate())
            .find(|&frame| peer.mark_sent(now, key, frame, job.frame_bytes))?;
        let read = self.outbox.order(conn, (key, frame), job.frame_bytes);
        let take = self.takes.get_mut(key)?;
        self.turn += 1;
        take.served_turn = self.turn;
        match take.recent(frame) {
            Some(whole) => self.outbox.on_read(key, whole),
            None => self.requests.extend(read),
        }
        Some(())
    }
}
