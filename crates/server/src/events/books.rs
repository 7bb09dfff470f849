//! What the holder of the keeper's lease knows, and how that is stored.
//!
//! The ledger is in memory. A snapshot of it is stored once the reports since the last take more room than that did,
//! and those are then removed. A successor reads the snapshot and the reports that follow.

use std::io;
use std::time::Duration;

use panorelay_catalog::ended;
use panorelay_node::store::StoreClient;
use panorelay_store::{MAX_OPS, Op};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::archive::EventArchive;
use super::archivist::Archived;
use super::host::{self, blocking};
use super::lease::Lease;
use super::log::Span;
use super::packing::unpack;
use super::reports::{self};
use super::snapshot::{Packed, Snapshot};
use crate::visit_takes;
use panorelay_control::events::event::Event;
use panorelay_control::events::ledger::Ledger;
use panorelay_control::events::reports::Loss;
use panorelay_control::events::upgrade::{self, Upgrade};

/// However large the ledger is, the catalog keeps about this much of reports at most.
const MAX_REPORT_BYTES: usize = 16 << 20;
/// A snapshot that takes longer to make is stored at a later turn, and events go on meanwhile.
const PACKING_WAIT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Books {
    pub ledger: Ledger,
    pub span: Span,
    archive: EventArchive,
    snapshot: Snapshot,
    snapshot_bytes: usize,
    /// The reports that have been read and not removed, and the size of those that no snapshot includes.
    read: Vec<String>,
    read_bytes: usize,
    /// The next snapshot while it is being made, and how many of those reports it includes.
    packing: Option<(JoinHandle<io::Result<Packed>>, usize)>,
    /// Whether events may have expired since they were last looked at.
    may_expire: bool,
}

impl Books {
    /// Reads the snapshot. No keeper has folded the reports from the key `own` on.
    ///
    /// If the archive has lost the snapshot, it fails while it `may_wait` for a relay to bring a copy.
    pub async fn open(
        (store, archive): (&StoreClient, &EventArchive),
        lease: &mut Lease,
        own: &str,
        may_wait: bool,
    ) -> io::Result<Self> {
        let (snapshot, span) = tokio::try_join!(Snapshot::read(store), Span::read(store))?;
        lease.write_all(store, Vec::from_iter(span.shut_out())).await?;
        let packed = match lease.hold_during(store, snapshot.bytes(store, archive)).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound && !may_wait => Vec::new(),
            other => other?,
        };
        let (archive, snapshot_bytes) = (archive.clone(), packed.len());
        let mut books = Self { span, archive, snapshot, snapshot_bytes, ..Self::default() };
        let decode = move || {
            let json = unpack(&packed);
            Ok(upgrade::read_second_or_later(&json).ok_or_else(|| json.to_vec()))
        };
        let json = match lease.hold_during(store, blocking(decode)).await? {
            Ok(ledger) => return Ok(Self { ledger, ..books }),
            Err(json) => json,
        };
        let last_id = books.span.last.parse().unwrap_or(0);
        match Upgrade::new(books.snapshot.exists().then_some(&json), last_id) {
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
        books.save(store, lease).await?;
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
                    events.extend(self.ledger.apply_stored(&entry.key, &unpack(&entry.value)));
                }
                self.read_bytes += entry.value.len();
                self.read.push(entry.key);
            }
            self.span.append(store, lease, &events).await?;
            if let Some(id) = self.ledger.lost_id {
                self.span.note_loss(store, lease, Event::id_of(id)).await?;
            }
            self.mark_recorded(store, lease).await?;
            let continued = std::mem::take(&mut self.ledger.continued);
            lease.write_all(store, continued.into_iter().map(visit_takes::write).collect()).await?;
            lease.hold_on(store).await?;
        }
        Ok(())
    }

    /// Has the recordings of the runs that have ended looked at. Their takes may have ended before
    /// the catalog had marks.
    async fn mark_recorded(&mut self, store: &StoreClient, lease: &mut Lease) -> io::Result<()> {
        let takes = std::mem::take(&mut self.ledger.recorded).into_iter();
        lease.write_all(store, takes.map(|(call, take)| ended::mark(call, take)).collect()).await
    }

    /// Writes a snapshot now, and removes the reports that it includes.
    pub async fn save(&mut self, store: &StoreClient, lease: &mut Lease) -> io::Result<()> {
        self.save_to(Some(self.archive.clone()), store, lease).await
    }

    async fn save_to(
        &mut self,
        archive: Option<EventArchive>,
        store: &StoreClient,
        lease: &mut Lease,
    ) -> io::Result<()> {
        self.mark_recorded(store, lease).await?;
        (self.packing, self.read_bytes) = (None, 0);
        let packed = lease.hold_during(store, Packed::of(self.ledger.clone(), archive)).await?;
        self.store_snapshot(store, lease, packed, self.read.len()).await
    }

    /// Works towards the next snapshot, if the reports since the last take more room than that.
    pub async fn save_in_time(&mut self, store: &StoreClient, lease: &mut Lease) -> io::Result<()> {
        if self.snapshot.is_wanted(store).await? {
            return self.save_to(None, store, lease).await;
        }
        let is_long = self.read_bytes > self.snapshot_bytes.min(MAX_REPORT_BYTES)
            && self.read.len() > MAX_OPS / 2;
        if is_long && self.packing.is_none() {
            let packing = Packed::of(self.ledger.clone(), Some(self.archive.clone()));
            (self.packing, self.read_bytes) = (Some((tokio::spawn(packing), self.read.len())), 0);
        }
        let Some((mut packing, count)) = self.packing.take() else { return Ok(()) };
        match timeout(PACKING_WAIT, &mut packing).await {
            Ok(packed) => self.store_snapshot(store, lease, packed??, count).await?,
            Err(_) => self.packing = Some((packing, count)),
        }
        Ok(())
    }

    /// Stores a snapshot that includes the first `count` of the reports, and removes those.
    async fn store_snapshot(
        &mut self,
        store: &StoreClient,
        lease: &mut Lease,
        packed: Packed,
        count: usize,
    ) -> io::Result<()> {
        let last = self.read[..count].last().cloned().unwrap_or_default();
        let through = last.max(self.snapshot.through.clone());
        self.snapshot.replace((store, &self.archive), lease, &packed, through).await?;
        (self.snapshot_bytes, self.may_expire) = (packed.bytes.len(), true);
        let kept = usize::from(!self.ledger.is_idle());
        let needless = self.read.drain(..count.min(self.read.len().saturating_sub(kept)));
        lease.write_all(store, needless.map(Op::Delete).collect()).await
    }

    /// Drops some of the events that the catalog is not to keep, or all if the keeper is about to rest.
    pub async fn trim(&mut self, store: &StoreClient, lease: &mut Lease) -> io::Result<()> {
        let mut is_due = self.may_expire || self.span.has_excess(&Archived::read(store).await?);
        while is_due {
            self.may_expire = !self.span.trim(store, lease, self.ledger.agreed_date_ms()).await?;
            lease.hold_on(store).await?;
            is_due = self.may_expire && self.read.is_empty();
        }
        Ok(())
    }
}
