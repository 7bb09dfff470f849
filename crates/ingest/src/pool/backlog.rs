//! Sees to it that all of a stream which a front has accepted is saved, whatever becomes of its tilers.
//!
//! Nothing here drops any of it. Only the tombstone of its own stream does, which deleting its call is not.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use panorelay_media::{Loan, StreamLog};
use panorelay_node::clock;
use tokio::sync::watch;
use tokio::time::sleep;

use super::link;
use super::standby::probe;
use super::wire::Purpose;
use crate::closer::Trouble;
use crate::key::Admission;
use crate::peers::Peer;
use crate::registry::Registry;

/// How many of the peers with the most room are offered a share.
pub const PEERS_TRIED: usize = 3;
/// How often a route looks at its log.
pub const LOOK_EVERY: Duration = Duration::from_millis(50);
/// How long a backlog that no tiler has taken waits before it is offered again.
const RETRY_AFTER: Duration = Duration::from_secs(10);
/// How often a backlog that keeps growing is lent. Each loan makes a take.
const UNTILED_LOAN_EVERY: Duration = Duration::from_secs(60);
/// The most that is lent at once, and so the most that a tiler's failure has encoded twice: 20 s of 8K.
const MAX_PART_BYTES: usize = 256 << 20;
/// How often a tiler that has a backlog is asked whether it reaches a relay.
const PROBE_EVERY: Duration = Duration::from_secs(3);

/// The backlogs of one stream.
pub struct Backlogs {
    pub registry: Arc<Registry>,
    pub admission: Admission,
    pub log: Arc<StreamLog>,
    /// Whether its key could not be checked when it came.
    pub is_unchecked: bool,
    /// Whether no more of it will go to a live tiler.
    pub is_over: watch::Receiver<bool>,
    /// Whether it has long had none, so that its backlog keeps growing.
    pub is_untiled: Arc<AtomicBool>,
}

/// What the loans so far have shown.
struct Lessons {
    /// The size of a part for which tilers may have room.
    part_bytes: usize,
    /// The peers that have not saved their last loan, in the order in which they failed.
    failed: Vec<SocketAddr>,
}

impl Backlogs {
    /// Lends each in turn, until the stream has ended and is saved. What no tiler takes by then, or has saved when a
    /// drain's patience is up, is left to this ingest's own spool. What that lacks is counted as lost.
    pub async fn run(&self) {
        tokio::select! {
            () = self.lend_all() => {}
            () = self.lose_patience() => {}
        }
        if self.log.has_loans() || self.log.has_backlog() {
            self.log.leave_rest();
        }
        if let lost @ 1.. = self.log.unkept_pictures() {
            let why =
                format!("{lost} pictures were neither saved by a tiler nor kept in the spool");
            let (call, spool) = (&self.admission.key.call, &self.registry.config.saving.spool);
            spool.iter().for_each(|it| it.note_loss(call, &self.log));
            self.registry.note_dropped(call, lost, &why);
        }
    }

    async fn lend_all(&self) {
        let mut lessons = Lessons { part_bytes: MAX_PART_BYTES, failed: Vec::new() };
        let (mut retry_at, mut lent_at) = (Instant::now(), Instant::now());
        loop {
            let is_last = self.has_ended() && !self.log.has_loans();
            let may_lend = !self.is_unchecked || self.registry.upholds(self.admission.text());
            // This ingest's spool needs no copy of a log whose folder has all of it.
            let may_leave = is_last && (self.log.problem().is_none() || !may_lend);
            if !self.log.has_backlog() {
                if is_last {
                    return;
                }
            } else if may_leave || (Instant::now() >= retry_at && self.is_due(lent_at)) {
                lent_at = Instant::now();
                if !(may_lend && self.lend_one(&mut lessons, !may_leave).await) {
                    if may_leave {
                        return;
                    }
                    retry_at = Instant::now() + RETRY_AFTER;
                }
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Whether the time has come for a loan, given that of the last.
    fn is_due(&self, lent_at: Instant) -> bool {
        !self.is_untiled.load(Ordering::Relaxed) || lent_at.elapsed() > UNTILED_LOAN_EVERY
    }

    /// Offers a part of the oldest backlog to one peer after another, and then to this ingest if it `tries_own`.
    /// False if none has saved it, and a smaller part would fare no better.
    async fn lend_one(&self, lessons: &mut Lessons, tries_own: bool) -> bool {
        let (mut too_large, mut has_failed) = (None, false);
        let peers = self.peers(lessons).into_iter().map(Some);
        for tiler in peers.chain(tries_own.then_some(None)) {
            let Some(loan) = self.log.lend_backlog(lessons.part_bytes) else { return true };
            let address = tiler.as_ref().map(|it| it.address);
            lessons.failed.retain(|&it| Some(it) != address);
            // Peers may share a fault, and this ingest's may pass. Only both show that the fault is the stream's.
            let is_last_try = has_failed && tiler.is_none();
            match self.lend_to(tiler.as_ref(), loan, is_last_try).await {
                Ok(()) => return true,
                Err(Some((Trouble::Spool, loan))) => too_large = Some(loan.bytes()),
                Err(Some((Trouble::Decoder, loan))) if is_last_try => {
                    loan.set_aside();
                    return true;
                }
                Err(Some((Trouble::Decoder, _))) => has_failed = true,
                Err(None) => {}
            }
            lessons.failed.extend(address);
        }
        // A part that is larger than was asked for cannot be divided.
        let divisible = too_large.filter(|bytes| (1..=lessons.part_bytes).contains(bytes));
        lessons.part_bytes = divisible.map_or(MAX_PART_BYTES, |bytes| bytes / 2);
        divisible.is_some()
    }

    /// Those to try, by their room. The one that has failed last goes last.
    fn peers(&self, Lessons { failed, .. }: &Lessons) -> Vec<Peer> {
        let mut peers = self.registry.peers();
        peers.retain(|peer| peer.free_cores > 0.0);
        peers.sort_by(|a, b| b.free_cores.total_cmp(&a.free_cores));
        peers.sort_by_key(|peer| failed.iter().position(|&it| it == peer.address));
        peers.truncate(PEERS_TRIED);
        peers
    }

    /// Waits until a tiler has saved a loan. Fails with its trouble, if it has named one.
    async fn lend_to(
        &self,
        tiler: Option<&Peer>,
        loan: Loan,
        is_last_try: bool,
    ) -> Result<(), Option<(Trouble, Arc<Loan>)>> {
        let call = &self.admission.key.call;
        let purpose = Purpose::Backlog { call: call.clone(), is_last_try };
        let link = link::open(&self.registry, tiler, call, purpose, loan).await;
        let mut link = link.map_err(|_| None)?;
        tokio::select! {
            is_saved = &mut link.task => if is_saved.unwrap_or(false) {
                return Ok(());
            },
            Some(tiler) = self.find_stranded(tiler) => {
                tracing::warn!(%call, %tiler, "it reaches no relay, so another tiler is lent its backlog");
                link.hang_up();
            }
        }
        Err(link.tiler.trouble().map(|trouble| (trouble, link.loan)))
    }

    /// Waits until a peer has twice reached no relay, while another does.
    async fn find_stranded(&self, tiler: Option<&Peer>) -> Option<SocketAddr> {
        let (tiler, keys, mut misses) = (tiler?, &self.registry.config.keys, 0);
        loop {
            sleep(PROBE_EVERY).await;
            misses = if probe::ask(tiler, keys).await.is_ok() { 0 } else { misses + 1 };
            let mut others = self.registry.peers();
            others.retain(|it| misses > 1 && it.address != tiler.address && it.free_cores > 0.0);
            for answer in Vec::from_iter(others.iter().map(|it| probe::ask(it, keys))) {
                if answer.await.is_ok() {
                    return Some(tiler.address);
                }
            }
        }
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
