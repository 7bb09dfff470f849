//! Has one node of a cluster do a job, and another take over when that stops.
//!
//! The holder keeps writing a key. No clocks are compared: the others only see whether its revision changes.

use std::io;
use std::time::Duration;

use panorelay_node::store::StoreClient;
use panorelay_store::{Op, Revision};
use tokio::time::Instant;

use crate::stored;

/// How often a holder that has work renews its lease, and the others look.
pub const PERIOD: Duration = Duration::from_secs(1);

pub struct Lease {
    key: &'static str,
    /// How long it lasts.
    life: Duration,
    /// The key's revision, and since when it has been seen to have that while there was work.
    revision: Revision,
    seen_at: Instant,
    pub is_held: bool,
    /// Whether a node of 979a6056 has it, which leaves its value empty.
    pub has_earlier_holder: bool,
}

impl Lease {
    pub fn new(key: &'static str, life: Duration) -> Self {
        Self {
            key,
            life,
            revision: Revision::ABSENT,
            seen_at: Instant::now(),
            is_held: false,
            has_earlier_holder: false,
        }
    }

    pub fn revision(&self) -> Revision {
        self.revision
    }

    /// Notes that there is no work, so that the holder has no cause to renew.
    pub fn rest(&mut self) {
        self.seen_at = Instant::now();
    }

    /// Whether this node holds it, or may take it.
    pub async fn is_available(&mut self, store: &StoreClient) -> io::Result<bool> {
        let entry = stored::get(store, self.key).await?;
        let revision = stored::revision(entry.as_ref());
        self.has_earlier_holder = entry.is_some_and(|it| it.value.is_empty());
        if revision != self.revision {
            (self.revision, self.seen_at, self.is_held) = (revision, Instant::now(), false);
        }
        Ok(self.is_held || revision == Revision::ABSENT || self.seen_at.elapsed() > self.life)
    }

    /// Takes or renews it, and does `also` in the same step. False if another node came first.
    pub async fn renew(&mut self, store: &StoreClient, mut also: Vec<Op>) -> io::Result<bool> {
        also.push(Op::Put(self.key.into(), b"2".into()));
        let renewed = stored::swap(store, (self.key.into(), self.revision), also).await?;
        (self.revision, self.is_held) = (renewed.unwrap_or(self.revision), renewed.is_some());
        Ok(self.is_held)
    }

    /// Writes, unless the lease has been lost.
    pub async fn write(&self, store: &StoreClient, ops: Vec<Op>) -> io::Result<()> {
        let written = stored::swap(store, (self.key.into(), self.revision), ops).await?;
        written.map(drop).ok_or(io::Error::other("another node has taken over"))
    }
}
