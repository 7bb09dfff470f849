//! Collects what a relay knows of its calls and viewers, for the cluster's events.

use panorelay_proto::call::CallName;
use panorelay_relay::{CameraReading, Reading};
use tokio::sync::oneshot;

use super::control::Control;
use crate::runner::Stopped;

impl Control {
    /// Each shard's cameras, and the [readings](panorelay_relay::Shard::take_readings) that are due.
    pub async fn take_usage(
        &self,
    ) -> Result<(Vec<CameraReading>, Vec<(CallName, Reading)>), Stopped> {
        let (mut calls, mut readings) = (Vec::new(), Vec::new());
        for shard in &self.shards {
            let (answer, answered) = oneshot::channel();
            shard.act(|now, shard, net| {
                _ = answer.send((shard.take_cameras(), shard.take_readings(now, net)));
            })?;
            let (more_calls, more_readings) = answered.await.map_err(|_| Stopped)?;
            calls.extend(more_calls);
            readings.extend(more_readings);
        }
        Ok((calls, readings))
    }
}
