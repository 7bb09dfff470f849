//! What the holder of the keeper's lease knows, and how that is stored.
//!
//! The ledger is in memory. A snapshot of it goes to the catalog once the reports since the last take more room
//! than that did, and those are then removed. A successor reads the snapshot and the reports that follow.

use std::io;

use panorelay_catalog::ended;
use panorelay_node::store::StoreClient;
use panorelay_store::{MAX_OPS, MAX_REQUEST_BYTES, Op};
use serde::{Deserialize, Serialize};

use super::host;
use super::lease::Lease;
use super::log::Span;
use super::reports::{self};
use crate::stored;
use panorelay_control::events::event::Event;
use panorelay_control::events::ledger::Ledger;
use panorelay_control::events::reports::Loss;
use panorelay_control::events::upgrade::{self, Upgrade};

pub const SNAPSHOT: &str = "ledger/snapshot";

/// Says which of two sets of keys has the latest snapshot.
#[derive(Default, Serialize, Deserialize)]
pub struct Snapshot {
    is_second: bool,
    parts: usize,
    /// The key of the last report that it includes.
    pub through: String,
}

impl Snapshot {
    /// The keys of its parts, in order.
    pub fn keys(&self) -> impl Iterator<Item = String> {
        (0..self.parts).map(|part| format!("{SNAPSHOT}/{}/{part}", u8::from(self.is_second)))
    }
}

#[derive(Default)]
pub struct Books {
    pub ledger: Ledger,
    pub span: Span,
    snapshot: Snapshot,
    snapshot_bytes: usize,
    /// The reports that have been read and not removed, and their size.
    read: Vec<String>,
    read_bytes: usize,
}

impl Books {
    /// Reads the snapshot. No keeper has folded the reports from the key `own` on.
    pub async fn open(store: &StoreClient, lease: &mut Lease, own: &str) -> io::Result<Self> {
        let snapshot: Snapshot =
            stored::value(stored::get(store, SNAPSHOT).await?.as_ref())?.unwrap_or_default();
        let mut json = Vec::new();
        for key in Vec::from_iter(snapshot.keys()) {
            json.extend(stored::get(store, &key).await?.map(|it| it.value).unwrap_or_default());
            lease.hold_on(store).await?;
        }
        let span = Span::read(store).await?;
        let mut books = Self { span, snapshot, snapshot_bytes: json.len(), ..Self::default() };
        if let Some(ledger) = upgrade::read_second_or_later(&json) {
            return Ok(Self { ledger, ..books });
        }
        let last_id = books.span.last.parse().unwrap_or(0);
        match Upgrade::new((books.snapshot.parts > 0).then_some(&json), last_id) {
            Ok(mut upgrade) => {
                books.catch_up(store, lease, &mut upgrade, own).await?;
                books.ledger = upgrade.finish();
            }
            Err(error) => {
                tracing::error!(%error, "the ledger of events is damaged, and is begun anew");
                let loss = Loss::Catalog { last_id, report: None };
                books.ledger.note_loss(&loss, host::date_ms());
                // The reports so far may have been told.
                books.snapshot.through = reports::part(lease.revision());
            }
        }
        // A successor must begin from the same ledger, to give the same ids.
        books.write_snapshot(store, lease).await?;
        Ok(books)
    }

    /// Gives `upgrade` the reports that are its to fold, and counts them as part of the snapshot.
    async fn catch_up(
        &mut self,
        store: &StoreClient,
        lease: &mut Lease,
        upgrade: &mut Upgrade,
        own: &str,
    ) -> io::Result<()> {
        loop {
            let page = reports::page(store, &self.snapshot.through).await?;
            for entry in page.entries {
                let folded = (*entry.key < *own).then(|| upgrade.apply(&entry.value));
                let Some(events) = folded.flatten() else { return Ok(()) };
                self.span.append(store, lease, &events).await?;
                self.snapshot.through = entry.key;
            }
            if !page.has_more {
                return Ok(());
            }
            lease.hold_on(store).await?;
        }
    }

    /// Applies the reports up to the one with the key `last`, and logs their events.
    pub async fn fold(
        &mut self,
        store: &StoreClient,
        lease: &mut Lease,
        last: &str,
    ) -> io::Result<()> {
        while self.read.last().is_none_or(|key| key != last) {
            let after = self.read.last().map_or("", String::as_str);
            let mut entries = reports::page(store, after).await?.entries;
            entries.retain(|entry| *entry.key <= *last);
            if entries.is_empty() {
                return Err(io::Error::other("another node has taken over"));
            }
            let mut events = Vec::new();
            for entry in entries {
                if entry.key > self.snapshot.through {
                    events.extend(self.ledger.apply_stored(&entry.key, &entry.value));
                }
                self.read_bytes += entry.value.len();
                self.read.push(entry.key);
            }
            self.span.append(store, lease, &events).await?;
            if let Some(id) = self.ledger.lost_id {
                self.span.note_loss(store, lease, Event::id_of(id)).await?;
            }
            self.mark_recorded(store, lease).await?;
            lease.hold_on(store).await?;
        }
        Ok(())
    }

    /// Has the recordings of the runs that have ended looked at. Their takes may have ended before
    /// the catalog had marks.
    async fn mark_recorded(&mut self, store: &StoreClient, lease: &mut Lease) -> io::Result<()> {
        let takes = std::mem::take(&mut self.ledger.recorded).into_iter();
        write_all(store, lease, takes.map(|(call, take)| ended::mark(call, take)).collect()).await
    }

    /// Whether the reports since the last snapshot take more room than that.
    pub fn is_long(&self) -> bool {
        self.read_bytes > self.snapshot_bytes && self.read.len() > MAX_OPS / 2
    }

    /// Writes a snapshot, and removes the reports that it includes.
    pub async fn save(&mut self, store: &StoreClient, lease: &mut Lease) -> io::Result<()> {
        let last = self.read.last().cloned().unwrap_or_default();
        self.snapshot.through = last.max(self.snapshot.through.clone());
        self.write_snapshot(store, lease).await?;
        let kept = usize::from(!self.ledger.is_idle());
        let needless = self.read.drain(..self.read.len().saturating_sub(kept));
        let removals = needless.map(Op::Delete).collect();
        self.read_bytes = 0;
        write_all(store, lease, removals).await
    }

    async fn write_snapshot(&mut self, store: &StoreClient, lease: &mut Lease) -> io::Result<()> {
        self.mark_recorded(store, lease).await?;
        let json = serde_json::to_vec(&self.ledger)?;
        let parts = json.chunks(MAX_REQUEST_BYTES / 2);
        let (is_second, through) = (!self.snapshot.is_second, self.snapshot.through.clone());
        let snapshot = Snapshot { is_second, parts: parts.len(), through };
        for (key, part) in Vec::from_iter(snapshot.keys()).into_iter().zip(parts) {
            write_all(store, lease, vec![Op::Put(key, part.into())]).await?;
        }
        lease.write(store, vec![stored::put(SNAPSHOT, &snapshot)]).await?;
        let old = std::mem::replace(&mut self.snapshot, snapshot);
        self.snapshot_bytes = json.len();
        write_all(store, lease, old.keys().map(Op::Delete).collect()).await
    }
}

async fn write_all(store: &StoreClient, lease: &mut Lease, ops: Vec<Op>) -> io::Result<()> {
    for ops in ops.chunks(MAX_OPS / 2) {
        lease.write(store, ops.into()).await?;
        lease.hold_on(store).await?;
    }
    Ok(())
}
