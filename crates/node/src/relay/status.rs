//! What a relay says about itself over HTTP.

use std::collections::BTreeMap;

use panorelay_proto::member::Member;
use panorelay_proto::units::Rate;
use panorelay_recorder::RecorderStatus;
use panorelay_relay::{CallStatus, Status};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::Control;
use crate::runner::Stopped;
use crate::store::StoreClient;

/// One relay at one moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayStatus {
    /// Who it is.
    pub member: Member,
    /// The release that it runs.
    pub version: String,
    /// Each of its shards.
    pub shards: Vec<ShardStatus>,
    /// Its recordings.
    pub recorder: RecorderStatus,
    /// How many relays it would give work to, by its member list.
    pub working_members: usize,
    /// Why it is not following etcd, if it should be.
    pub etcd_trouble: Option<String>,
    /// Why the catalog did not answer its latest request, if it did not.
    pub catalog_trouble: Option<String>,
}

/// One shard and its thread.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardStatus {
    /// What the shard says.
    pub shard: Status,
    /// Its connections of every kind.
    pub connections: usize,
    /// How long its thread has been busy in all.
    pub busy_s: f64,
    /// See `ThreadStats::waits_us`.
    pub waits_us: BTreeMap<u32, u64>,
}

impl RelayStatus {
    /// Each shard's part in each call.
    pub fn calls(&self) -> impl Iterator<Item = &CallStatus> {
        self.shards.iter().flat_map(|status| &status.shard.calls)
    }

    /// How many viewers it is sending to.
    pub fn viewers(&self) -> usize {
        self.calls().map(|call| call.viewers).sum()
    }

    /// How many viewers have it as their standby.
    pub fn standbys(&self) -> usize {
        self.calls().map(|call| call.standbys).sum()
    }

    /// How many viewers it is sending a recording.
    pub fn replays(&self) -> usize {
        self.shards.iter().map(|status| status.shard.replays).sum()
    }

    /// How much more in bases it would admit.
    pub fn room(&self) -> Rate {
        self.shards.first().map_or(Rate::ZERO, |status| status.shard.room)
    }

    /// Whether a lack of egress or CPU holds any viewer's tiles back.
    pub fn is_short(&self) -> bool {
        self.shards.iter().any(|status| status.shard.cap.is_some())
    }
}

impl Control {
    /// Asks every shard.
    pub async fn status(&self) -> Result<RelayStatus, Stopped> {
        let mut shards = Vec::new();
        for handle in &self.shards {
            let (answer, answered) = oneshot::channel();
            handle.command(|_, host, _| {
                answer.send((host.machine().status(), host.connections())).ok();
            })?;
            let (shard, connections) = answered.await.map_err(|_| Stopped)?;
            let (busy_s, waits_us) = (handle.stats().busy().as_secs(), handle.stats().waits_us());
            shards.push(ShardStatus { shard, connections, busy_s, waits_us });
        }
        let (answer, answered) = oneshot::channel();
        self.recorder.act(|_, recorder, _| drop(answer.send(recorder.status())))?;
        let mut recorder = answered.await.map_err(|_| Stopped)?;
        // A recorder cannot tell a catalog that is out of reach from having none.
        recorder.catalog.take_if(|_| self.catalog.is_none());
        let working_members = self.members().iter().filter(|member| !member.draining).count();
        let etcd_trouble = self.etcd_trouble.borrow().clone();
        Ok(RelayStatus {
            member: self.member(),
            version: env!("CARGO_PKG_VERSION").into(),
            shards,
            recorder,
            working_members,
            etcd_trouble,
            catalog_trouble: self.catalog.as_ref().and_then(StoreClient::trouble),
        })
    }
}
