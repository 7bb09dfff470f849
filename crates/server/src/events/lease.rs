//! Has one node of a cluster do a job, and another take over when that stops.
//!
//! The holder keeps writing a key. No clocks are compared: the others only see whether its revision changes.

use std::io;
use std::pin::pin;
use std::time::Duration;

use panorelay_node::store::StoreClient;
use panorelay_store::{MAX_OPS, Op, Revision};
use tokio::time::{Instant, timeout};

use crate::stored;

/// How often a holder that has work renews its lease, and the others look.
pub const PERIOD: Duration = Duration::from_secs(1);
/// How long a lease lasts.
pub const LIFE: Duration = PERIOD.saturating_mul(3);

/// The key's values.
const HELD: &[u8] = b"held";
const URGENT: &[u8] = b"urgent";
const FREE: &[u8] = b"free";
/// Those of releases 0.3 and 0.4, which may hold a lease although they cannot do its job.
const FORMER: [&[u8]; 2] = [b"", b"2"];

/// The write that takes a lease from its holder, whoever that is, and lets the next node take it at once.
pub fn free(key: &str) -> Op {
    Op::Put(key.into(), FREE.into())
}

pub struct Lease {
    key: &'static str,
    value: &'static [u8],
    /// The key's revision, and since when it has been seen to have that while there was work.
    revision: Revision,
    seen_at: Option<Instant>,
    /// When it last asked to renew it.
    pub renewed_at: Instant,
    /// The first and the last of the renewals that have succeeded, each within a [`LIFE`] of the one before.
    unbroken: Option<(Instant, Instant)>,
    pub is_held: bool,
}

impl Lease {
    pub fn new(key: &'static str) -> Self {
        let (revision, now) = (Revision::ABSENT, Instant::now());
        Self {
            key,
            value: HELD,
            revision,
            seen_at: None,
            renewed_at: now,
            unbroken: None,
            is_held: false,
        }
    }

    /// One that may be taken at once, unless its holder is urgent too.
    pub fn urgent(key: &'static str) -> Self {
        Self { value: URGENT, ..Self::new(key) }
    }

    pub fn revision(&self) -> Revision {
        self.revision
    }

    /// Whether this node has held it ever since then. Neither this node nor the catalog has then stood still for long.
    pub fn has_held_since(&self, at: Instant) -> bool {
        self.held_since().is_some_and(|first| first <= at)
    }

    fn held_since(&self) -> Option<Instant> {
        self.unbroken.filter(|(_, last)| self.is_held && last.elapsed() <= LIFE).map(|it| it.0)
    }

    /// Notes that there is no work, so that the holder has no cause to renew.
    pub fn rest(&mut self) {
        self.seen_at = None;
    }

    /// Whether this node holds it, or may take it.
    pub async fn is_available(&mut self, store: &StoreClient) -> io::Result<bool> {
        let entry = stored::get(store, self.key).await?;
        let revision = stored::revision(entry.as_ref());
        if revision != self.revision {
            (self.revision, self.seen_at, self.is_held) = (revision, None, false);
        }
        let is_free = entry.is_none_or(|it| {
            let is_outranked = self.value == URGENT && it.value != URGENT;
            it.value == FREE || FORMER.contains(&&it.value[..]) || is_outranked
        });
        let has_lapsed = self.seen_at.get_or_insert_with(Instant::now).elapsed() > LIFE;
        Ok(self.is_held || is_free || has_lapsed)
    }

    /// Takes or renews it, and does `also` in the same step. False if another node came first.
    pub async fn renew(&mut self, store: &StoreClient, mut also: Vec<Op>) -> io::Result<bool> {
        also.push(Op::Put(self.key.into(), self.value.into()));
        self.renewed_at = Instant::now();
        let first = self.held_since().unwrap_or(self.renewed_at);
        let renewed = stored::swap(store, (self.key.into(), self.revision), also).await?;
        (self.revision, self.is_held) = (renewed.unwrap_or(self.revision), renewed.is_some());
        self.unbroken = Some((first, self.renewed_at));
        Ok(self.is_held)
    }

    /// Keeps it through long work.
    pub async fn hold_on(&mut self, store: &StoreClient) -> io::Result<()> {
        if self.renewed_at.elapsed() > PERIOD {
            self.renew(store, Vec::new()).await?;
        }
        Ok(())
    }

    /// Keeps it while waiting for something.
    pub async fn hold_during<T>(
        &mut self,
        store: &StoreClient,
        work: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let mut work = pin!(work);
        loop {
            match timeout(PERIOD / 2, &mut work).await {
                Ok(outcome) => return outcome,
                Err(_) => self.hold_on(store).await?,
            }
        }
    }

    /// As [`Self::write`], for any number of operations, which need not take effect together.
    pub async fn write_all(&mut self, store: &StoreClient, ops: Vec<Op>) -> io::Result<()> {
        for ops in ops.chunks(MAX_OPS / 2) {
            self.write(store, ops.into()).await?;
            self.hold_on(store).await?;
        }
        Ok(())
    }

    /// Lets the next node take it at once.
    pub async fn release(&mut self, store: &StoreClient) -> io::Result<()> {
        self.is_held = false;
        self.write(store, vec![free(self.key)]).await
    }

    /// Writes, unless the lease has been lost.
    pub async fn write(&self, store: &StoreClient, ops: Vec<Op>) -> io::Result<()> {
        let written = stored::swap(store, (self.key.into(), self.revision), ops).await?;
        written.map(drop).ok_or(io::Error::other("another node has taken over"))
    }
}
