//! How much egress replication takes from live tiles: its *claim*. It may use whatever tiles leave in
//! any case.
//!
//! A *rescue* replicates saved frames that a loss has left with one replica. It must end before the
//! next failure, so it claims the most.

use std::collections::BTreeMap;

use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::queue::{Class, ReplicationJob, ReplicationQueue, hopeless_time};
use crate::outbox::Outbox;
use crate::params::params;

/// The egress that a recorder is taking from live tiles.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Need {
    /// For repair after a loss, and for frames that cameras are waiting for.
    pub urgent: Rate,
    /// What a rescue needs to end in time, even if the recorded tracks to second homes must stop.
    pub pressing: Rate,
    /// For third replicas of running takes.
    pub steady: Rate,
    /// After a loss, the most that the next one could leave it to rescue.
    pub exposed_bytes: usize,
}

/// The bytes that the next loss would leave to be rescued. They count only for
/// `repair_priority_time` after each loss.
#[derive(Debug, Default)]
struct Exposure {
    bytes: usize,
    until: Time,
}

impl Exposure {
    fn update(&mut self, now: Time, queue: &ReplicationQueue) -> usize {
        let shared = |job: &ReplicationJob| match job.class {
            Class::Third { other, .. } => queue.shared_bytes[&other],
            _ => 0,
        };
        let bytes = queue.jobs.iter().map(shared).max().unwrap_or(0);
        // New frames add a little at every tick, and only a loss adds much.
        if bytes > self.bytes + self.bytes / 8 {
            self.until = now + params().repair_priority_time;
        }
        self.bytes = bytes;
        if now < self.until { bytes } else { 0 }
    }
}

/// The bitrate that would send a rescue's frames `within` so long of the loss.
fn rate_to_end(now: Time, job: &ReplicationJob, within: TimeDelta) -> Rate {
    let left = (job.lost_at + within - now).max(params().live_path_delay);
    Rate::of(job.bytes(), left).min(Rate::UNLIMITED)
}

/// The bitrate that lets `jobs` catch up with their takes, at up to `most` times the takes' own.
fn catch_up_rate<'a>(jobs: impl Iterator<Item = &'a ReplicationJob>, most: f64) -> Rate {
    let mut by_take = BTreeMap::new();
    for job in jobs {
        let rate: &mut Rate = by_take.entry(&job.key).or_default();
        *rate = (*rate + Rate::of(job.bytes(), params().live_path_delay)).min(job.bitrate * most);
    }
    by_take.into_values().sum()
}

/// The bitrate for third replicas after a loss. Tiles pay for it, so it is only for what a rescue
/// at `rate` could not send in time after the next loss, and only if that can be put right.
fn restoring_rate(exposed_bytes: usize, rate: Rate) -> Rate {
    if exposed_bytes > rate.bytes_in(hopeless_time()) {
        return Rate::ZERO;
    }
    let excess = exposed_bytes.saturating_sub(rate.bytes_in(params().rescue_deadline));
    Rate::of(excess, params().repair_target)
}

/// The bitrate that ends the rescues by their deadline, beside what the cameras send of them. It is
/// zero if saving takes so little of the recorder's `rate` that stopping it would hardly help.
fn pressing_rate(now: Time, queue: &ReplicationQueue, rate: Rate) -> Rate {
    let saving: Rate = queue.of_class(Class::Saving).map(|job| job.bitrate).sum();
    if saving.max(queue.ingest_bitrate) * params().saving_turn as f64 <= rate {
        return Rate::ZERO;
    }
    let unaided = |job: &ReplicationJob| {
        (rate_to_end(now, job, params().rescue_deadline) - job.help).max(Rate::ZERO)
    };
    queue.timely_rescues(now, rate).map(unaided).sum()
}

/// A recorder's claim on its relay's egress.
#[derive(Debug, Default)]
pub(crate) struct Claim {
    pub need: Need,
    /// Whether a rescue will be late even with the relay's whole egress.
    pub is_late: bool,
    exposure: Exposure,
}

impl Claim {
    /// Works out what the queue's jobs take from tiles.
    pub fn update(&mut self, now: Time, queue: &ReplicationQueue, outbox: &mut Outbox) {
        let (rate, exposed_bytes) = (outbox.rate(), self.exposure.update(now, queue));
        let rescues = queue.recent_rescues(now);
        let urgent = rescues.map(|job| rate_to_end(now, job, params().repair_target)).sum::<Rate>()
            + catch_up_rate(queue.of_class(Class::Saving), params().saving_catch_up)
            + restoring_rate(exposed_bytes, (rate - queue.ingest_bitrate).max(Rate::ZERO));
        let is_own =
            |job: &&ReplicationJob| matches!(job.class, Class::Third { is_helping: false, .. });
        let steady = catch_up_rate(queue.jobs.iter().filter(is_own), params().third_catch_up);
        outbox.set_claim(urgent + steady);
        let pressing = pressing_rate(now, queue, rate);
        self.is_late = pressing > outbox.capacity;

        // Nothing is set aside for what a disk or a peer holds back.
        outbox.measure(now);
        let sent = outbox.throughput;
        let urgent = urgent.min(sent);
        let (pressing, steady) = (pressing.min(sent * 2.0), steady.min(sent - urgent));
        self.need = Need { urgent, pressing, steady, exposed_bytes };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn third_replicas_take_from_tiles_only_what_no_rescue_could_send_and_they_can() {
        let rate = Rate::mbps(60.0);
        let claim = |s: f64| restoring_rate(rate.bytes_in(TimeDelta::secs(s)), rate) / rate;
        assert_eq!([6.0, 8.0, 3600.0].map(claim), [0.0, 1.0, 0.0]);
    }
}
