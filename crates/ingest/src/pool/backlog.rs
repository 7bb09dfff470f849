//! Sees to it that all of a stream which a front has accepted is saved, whatever becomes of its tilers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use panorelay_media::StreamLog;
use panorelay_node::clock;
use panorelay_proto::access::Authority;
use tokio::sync::watch;
use tokio::time::sleep;

use super::link;
use super::wire::Purpose;
use crate::key::Admission;
use crate::peers::Peer;
use crate::registry::Registry;

/// How many of the peers with the most room are offered a share.
pub const PEERS_TRIED: usize = 3;
/// How often a route looks at its log.
pub const LOOK_EVERY: Duration = Duration::from_millis(50);
/// How long a backlog that no tiler has taken waits before it is offered again.
const RETRY_AFTER: Duration = Duration::from_secs(10);

/// The backlogs of one stream.
pub struct Backlogs {
    pub registry: Arc<Registry>,
    pub admission: Admission,
    pub log: Arc<StreamLog>,
    /// Whether its key could not be checked when it came.
    pub is_unchecked: bool,
    /// Whether no more of it will go to a live tiler.
    pub is_over: watch::Receiver<bool>,
}

impl Backlogs {
    /// Lends each in turn, until the stream has ended and is saved. What no tiler takes by then, or has saved when a
    /// drain's patience is up, is left to this ingest's own spool.
    pub async fn run(&self) {
        tokio::select! {
            () = self.lend_all() => {}
            () = self.lose_patience() => {}
        }
        if self.log.has_loans() || self.log.has_backlog() {
            self.log.leave_rest();
        }
    }

    async fn lend_all(&self) {
        let mut retry_at = Instant::now();
        loop {
            if self.registry.config.keys.is_deleted(&self.admission.key.call) && self.has_ended() {
                self.log.discard();
            }
            let is_last = self.has_ended() && !self.log.has_loans();
            if !self.log.has_backlog() {
                if is_last {
                    return;
                }
            } else if (is_last || Instant::now() >= retry_at) && !self.lend_one(is_last).await {
                if is_last {
                    return;
                }
                retry_at = Instant::now() + RETRY_AFTER;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Offers the oldest backlog to one tiler after another. False if none has saved it.
    async fn lend_one(&self, is_last: bool) -> bool {
        if self.is_unchecked && !self.registry.upholds(self.admission.text()) {
            return false;
        }
        let mut peers = self.registry.peers();
        peers.retain(|peer| peer.free_cores > 0.0);
        peers.sort_by(|a, b| b.free_cores.total_cmp(&a.free_cores));
        // The log itself is left to this ingest's spool in the end, which needs no copy.
        let own = (!is_last).then_some(None::<Peer>);
        for tiler in peers.into_iter().take(PEERS_TRIED).map(Some).chain(own) {
            let Some(loan) = self.log.lend_backlog() else { return true };
            let call = &self.admission.key.call;
            let purpose = Purpose::Backlog { call: call.clone() };
            if let Ok(link) = link::open(&self.registry, tiler.as_ref(), call, purpose, loan).await
                && link.task.await.unwrap_or(false)
            {
                return true;
            }
        }
        false
    }

    fn has_ended(&self) -> bool {
        *self.is_over.borrow() && self.log.has_ended()
    }

    async fn lose_patience(&self) {
        while !(self.registry.is_handing_over() && self.has_ended()) {
            sleep(LOOK_EVERY).await;
        }
        sleep(clock::duration(self.registry.config.saving.patience)).await;
        // It must close before the process exits, so that the drain's last step records it.
        self.log.end_loans();
    }
}
