//! Which copies go first, and how much egress they call for.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, Key};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::Recorder;
use super::rescue::Rescue;
use super::take::TakeState;
use crate::params::params;

/// The egress that a recorder needs even if live tiles must make way. Mostly none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Need {
    /// For saved frames that have only one copy, and frames that cameras are waiting for.
    pub urgent: Rate,
    /// The part of that which cannot wait even for new frames to be saved.
    pub pressing: Rate,
    /// For third copies of running takes.
    pub steady: Rate,
    /// After a loss, the most that the next one could leave it to rescue.
    pub exposed_bytes: usize,
}

/// How hard one kind of replication job is pressed.
struct JobLimits {
    /// The most that is unconfirmed at one peer, and that waits in the outbox.
    window_bytes: usize,
    backlog: TimeDelta,
    /// How soon it should be done.
    within: TimeDelta,
}

impl JobLimits {
    /// For frames that a camera is waiting for.
    fn live() -> Self {
        let it = params();
        Self { window_bytes: it.live_window_bytes, backlog: it.live_queue, within: it.live_target }
    }

    /// For second replicas of saved frames.
    fn rescue() -> Self {
        let it = params();
        Self {
            window_bytes: it.rescue_window_bytes,
            backlog: it.rescue_queue,
            within: it.rescue_target,
        }
    }

    /// For third replicas. They are lowest, so these are ordered only while nothing else is waiting.
    fn third() -> Self {
        let it = params();
        Self {
            window_bytes: it.third_window_bytes,
            backlog: it.third_queue,
            within: it.third_target,
        }
    }
}

/// Frames of one take that one peer should be sent.
pub(super) struct ReplicationJob {
    key: Key,
    to: RelayId,
    frames: FrameSet,
    /// Those from this one on go first, the newest first. The rest go oldest first, as a frame is of
    /// no use without those before it.
    newest_from: Frame,
    frame_bytes: usize,
    /// The rate at which the take grows.
    growth: Rate,
    /// When its latest loss of a copy was noticed.
    lost_at: Time,
    /// What its camera does of a rescue.
    help: Rate,
}

impl ReplicationJob {
    pub fn new(take: &TakeState, to: RelayId, frames: FrameSet) -> Self {
        let (&TakeState { frame_bytes, .. }, &Rescue { lost_at, help, .. }) = (take, &take.rescue);
        let (key, growth) = (take.manifest.key(), take.growth());
        Self { key, to, frames, newest_from: Frame::MAX, frame_bytes, growth, lost_at, help }
    }

    /// Has the frames from `first` on go first, unless that has left too many holes already.
    pub fn newest_first(self, first: Frame) -> Self {
        if self.frames.run_count() > params().max_holes {
            self
        } else {
            Self { newest_from: first, ..self }
        }
    }

    /// The rate that would see it done `within` so long.
    fn rate(&self, within: TimeDelta) -> Rate {
        Rate::of(self.frames.len().saturating_mul(self.frame_bytes), within)
    }
}

/// All that there is to copy at one tick.
#[derive(Default)]
pub(super) struct ReplicationJobs {
    /// What cameras are waiting for: holes among the frames that the live path brings, and what has
    /// come since that stopped.
    pub holes: Vec<ReplicationJob>,
    pub live: Vec<ReplicationJob>,
    /// Second copies of saved frames.
    pub rescue: Vec<ReplicationJob>,
    /// Second copies of the frames after those, once the camera has gone. Some may have been saved.
    pub tails: Vec<ReplicationJob>,
    /// Third copies, by the peer that has the second.
    pub third_replicas: BTreeMap<RelayId, ThirdReplicas>,
    /// What the relay sends second homes, for the takes of which it is the ingest.
    pub growth: Rate,
}

/// The copying of frames that just this relay and one peer hold.
#[derive(Default)]
pub(super) struct ThirdReplicas {
    /// Their size, which is what the peer's loss would leave to be rescued.
    pub exposed_bytes: usize,
    /// This relay's own replication jobs.
    pub own: Vec<ReplicationJob>,
    /// Those that the peer is behind with.
    pub overdue: Vec<ReplicationJob>,
}

impl ReplicationJobs {
    /// What lets saving catch up with the cameras.
    fn saving_rate(&self) -> Rate {
        let rate = |it: &ReplicationJob| {
            it.rate(JobLimits::live().within).min(it.growth * params().saving_catch_up)
        };
        total(&self.holes, rate) + total(&self.live, rate)
    }

    /// What keeps up the third copies of running takes.
    fn steady_rate(&self) -> Rate {
        let mut takes = BTreeMap::new();
        for job in self.third_replicas.values().flat_map(|third_replicas| &third_replicas.own) {
            let rate: &mut Rate = takes.entry(&job.key).or_default();
            *rate = (*rate + job.rate(JobLimits::third().within))
                .min(job.growth * params().third_catch_up);
        }
        takes.into_values().sum()
    }

    /// What soon gives every frame its second copy.
    fn rescue_rate(&self) -> Rate {
        let rate = |job: &ReplicationJob| job.rate(JobLimits::rescue().within);
        total(&self.rescue, rate) + total(&self.tails, rate)
    }

    /// What ends the rescue in time, beside the cameras' help. Nothing if, for a recorder that may send
    /// `rate`, that is hopeless or would gain little from stopping new frames.
    fn timely_rate(&self, now: Time, rate: Rate) -> Rate {
        let ending = |jobs, after: TimeDelta, least: TimeDelta| {
            let rate = |it: &ReplicationJob| it.rate((it.lost_at + after - now).max(least));
            total(jobs, |it| (rate(it) - it.help).max(Rate::ZERO))
        };
        let barely =
            ending(&self.rescue, params().rescue_priority_time, JobLimits::rescue().within);
        let saving = self.growth.max(total(&self.live, |job| job.growth));
        if barely >= (rate + self.growth) * params().rescue_optimism
            || saving <= rate * params().saving_share
        {
            return Rate::ZERO;
        }
        let timely = |jobs| ending(jobs, params().rescue_deadline, TimeDelta::ms(1));
        timely(&self.rescue) + timely(&self.tails)
    }
}

fn total(jobs: &[ReplicationJob], part: impl Fn(&ReplicationJob) -> Rate) -> Rate {
    jobs.iter().map(|job| part(job).min(Rate::UNLIMITED)).sum()
}

/// A rescue's claim on the egress. It does not slacken as the rescue nears its end.
#[derive(Debug, Default)]
pub(super) struct RescueRate {
    rate: Rate,
    /// What the frames called for at the last tick.
    called_for: Rate,
    until: Time,
    /// The most that it has been granted meanwhile.
    best: Rate,
}

impl RescueRate {
    fn update(&mut self, now: Time, called_for: Rate, granted: Rate) -> Rate {
        // Only a new loss makes more of them, and it starts the time afresh.
        if called_for > std::mem::replace(&mut self.called_for, called_for) {
            (self.rate, self.until) =
                (self.rate.max(called_for), now + params().rescue_priority_time);
        } else if called_for == Rate::ZERO || now >= self.until {
            self.rate = Rate::ZERO;
        }
        self.best = if self.rate > Rate::ZERO { self.best.max(granted) } else { granted };
        self.rate
    }
}

/// What the next loss would leave to be rescued, for `rescue_priority_time` after each.
#[derive(Debug, Default)]
pub(super) struct Exposure {
    bytes: usize,
    until: Time,
}

impl Exposure {
    fn update(&mut self, now: Time, jobs: &ReplicationJobs) -> usize {
        let can_copy = |it: &&ThirdReplicas| !it.own.is_empty() || !it.overdue.is_empty();
        let bytes = jobs
            .third_replicas
            .values()
            .filter(can_copy)
            .map(|it| it.exposed_bytes)
            .max()
            .unwrap_or(0);
        // New frames add a little at every tick, and only a loss adds much.
        if bytes > self.bytes + self.bytes / 8 {
            self.until = now + params().rescue_priority_time;
        }
        self.bytes = bytes;
        if now < self.until { bytes } else { 0 }
    }
}

impl Recorder {
    /// Orders as many copies as there is room for, and works out what egress they need.
    pub(super) fn copy(&mut self, now: Time, jobs: ReplicationJobs) {
        let rate = self.outbox.rate;
        let rescue_rate = self.rescue_rate.update(now, jobs.rescue_rate(), rate);
        let timely = jobs.timely_rate(now, self.rescue_rate.best);
        self.need = Need {
            urgent: rescue_rate + jobs.saving_rate(),
            pressing: timely.min(rescue_rate),
            steady: jobs.steady_rate(),
            exposed_bytes: self.exposure.update(now, &jobs),
        };

        // A camera can send its frames again, so when egress is short it is the one to wait.
        let ReplicationJobs { holes, live, rescue, tails, third_replicas, .. } = jobs;
        let is_short = total(&live, |job| job.growth) > rate - timely;
        let is_brief =
            |jobs: &[ReplicationJob]| total(jobs, |job| job.rate(params().brief_job)) < rate;
        let is_pressing = is_short && self.need.pressing > Rate::ZERO;
        // After a long gap the holes are the camera's whole backlog, and must wait like the rest of it.
        let (first, holes) =
            if is_brief(&holes) { (holes, Vec::new()) } else { (Vec::new(), holes) };
        let order = if is_pressing || (!rescue.is_empty() && is_brief(&rescue)) {
            vec![
                (rescue, JobLimits::rescue()),
                (tails, JobLimits::rescue()),
                (holes, JobLimits::third()),
                (live, JobLimits::third()),
            ]
        } else {
            let mut third_replicas: Vec<_> = third_replicas.into_values().collect();
            third_replicas.sort_by_key(|third_replicas| Reverse(third_replicas.exposed_bytes));
            let third_replicas = third_replicas
                .into_iter()
                .flat_map(|it| [(it.own, JobLimits::third()), (it.overdue, JobLimits::third())]);
            let seconds = [
                (holes, JobLimits::live()),
                (live, JobLimits::live()),
                (rescue, JobLimits::rescue()),
                (tails, JobLimits::rescue()),
            ];
            seconds.into_iter().chain(third_replicas).collect()
        };
        self.run_in_turn(now, first, &JobLimits::live());
        for (jobs, limits) in order {
            self.run_in_turn(now, jobs, &limits);
        }
    }

    /// Orders a frame of each replication job in turn, until none has a frame and room for it.
    fn run_in_turn(&mut self, now: Time, mut jobs: Vec<ReplicationJob>, limits: &JobLimits) {
        // A different one begins at each tick, as there may be room for only one.
        let first = self.ticks % jobs.len().max(1);
        jobs.rotate_left(first);
        while !jobs.is_empty() {
            jobs.retain(|job| self.run(now, job, limits));
        }
    }

    /// Orders the next frame that is not under way. False if there is none, or no room.
    fn run(&mut self, now: Time, job: &ReplicationJob, limits: &JobLimits) -> bool {
        let &ReplicationJob { ref key, to, ref frames, newest_from, frame_bytes: bytes, .. } = job;
        if self.outbox.backlog() > limits.backlog {
            return false;
        }
        let Some(conn) = self.peers.address(now, to) else { return false };
        let peer = self.peers.entry(now, to);
        if !peer
            .has_room(limits.window_bytes.min(self.outbox.rate.bytes_in(params().max_window_time)))
        {
            return false;
        }
        let newest = frames.iter().rev().take_while(|&frame| frame >= newest_from);
        let next =
            newest.chain(frames.iter()).find(|&frame| peer.mark_sent(now, key, frame, bytes));
        let Some(frame) = next else { return false };
        let read = self.outbox.order(conn, (key, frame), bytes);
        match self.takes.get(key).and_then(|take| take.recent(frame)) {
            Some(whole) => self.outbox.on_read(key, whole),
            None => self.requests.extend(read),
        }
        true
    }
}
