//! Collects what a relay knows of its calls and viewers, for the cluster's events.

use panorelay_proto::call::CallName;
use panorelay_relay::{CameraReading, Reading, Refusals, ReplayReading};
use tokio::sync::oneshot;

use super::control::Control;
use crate::runner::Stopped;

/// What a relay's shards have to report.
#[derive(Default)]
pub struct Usage {
    /// How the cameras stand whose home it is.
    pub cameras: Vec<CameraReading>,
    /// What live calls' viewers have used.
    pub viewers: Vec<(CallName, Reading)>,
    /// What recordings' viewers have used.
    pub replays: Vec<(CallName, ReplayReading)>,
    /// The newcomers that were refused.
    pub refusals: Vec<(CallName, Refusals)>,
}

impl Control {
    /// Each shard's cameras, and the [readings](panorelay_relay::Shard::take_readings) that are due.
    /// All are if this `is_last`.
    pub async fn take_usage(&self, is_last: bool) -> Result<Usage, Stopped> {
        let mut usage = Usage::default();
        for shard in &self.shards {
            let (answer, answered) = oneshot::channel();
            shard.act(move |now, shard, net| {
                usage.cameras.extend(shard.take_cameras(now));
                usage.viewers.extend(shard.take_readings(now, net, is_last));
                usage.replays.extend(shard.take_replay_readings(now, is_last));
                usage.refusals.extend(shard.take_refusals());
                _ = answer.send(usage);
            })?;
            usage = answered.await.map_err(|_| Stopped)?;
        }
        Ok(usage)
    }

    /// Whether this relay relies on its archive in place of replicas, and has found it lately.
    pub async fn relies_on_archive(&self) -> bool {
        let (answer, answered) = oneshot::channel();
        self.recorder.act(|_, recorder, _| _ = answer.send(recorder.status().finds_archive)).ok();
        answered.await == Ok(Some(true))
    }
}
