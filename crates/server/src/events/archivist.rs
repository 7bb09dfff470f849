//! Copies the oldest events to the archive, and removes them there when they expire. One steward at a time does that.
//!
//! It only says how far it has got. The keeper then drops those events from the catalog.

use std::convert::Infallible;
use std::io;

use panorelay_node::store::StoreClient;
use panorelay_store::{MAX_LIST, Op};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::archive::{EventArchive, day_of};
use super::copies::Copies;
use super::lease::{LIFE, Lease};
use super::liveness::AskLiveness;
use super::log::{self, Span};
use crate::duty::Duty;
use crate::stored;

const ARCHIVED: &str = "ledger/archived";
/// An empty key that is written with it, and wakes a keeper that is at rest.
pub const UNTRIMMED: &str = "ledger/untrimmed";

/// The value of [`ARCHIVED`].
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Archived {
    /// The archive has every event up to this id.
    pub through: String,
    /// The last id of the batches that are old enough to go.
    pub expired: String,
    /// The span's `expires` and `removed` that it has last acted on.
    reviewed: (String, String),
    /// The epoch in which it has looked for what the archive has.
    epoch: Option<u64>,
}

impl Archived {
    /// One that is damaged is found out again.
    pub async fn read(store: &StoreClient) -> io::Result<Self> {
        Ok(stored::value(stored::get(store, ARCHIVED).await?.as_ref())
            .ok()
            .flatten()
            .unwrap_or_default())
    }
}

pub struct Archivist {
    store: StoreClient,
    liveness: AskLiveness,
    archive: EventArchive,
    lease: Lease,
}

impl Archivist {
    pub fn new(store: StoreClient, liveness: AskLiveness, archive: EventArchive) -> Self {
        Self { store, liveness, archive, lease: Lease::new("ledger/archivist") }
    }

    /// Runs for ever.
    pub async fn run(mut self, duty: Duty) -> Infallible {
        loop {
            sleep(LIFE).await;
            if duty.is_steward()
                && self.archive.objects.is_writable().await
                && let Err(error) = self.turn().await
                && self.lease.is_held
            {
                tracing::warn!(%error, "cannot move events to the archive");
                // The fault may be this relay's own.
                sleep(3 * LIFE).await;
            }
        }
    }

    async fn turn(&mut self) -> io::Result<()> {
        let (liveness, (copies, _, span)) =
            ((self.liveness)().await?, Copies::read(&self.store).await?);
        let before = Archived::read(&self.store).await?;
        let is_full =
            before.through <= span.moved && span.all_bytes() > self.archive.batch_bytes / 2 * 3;
        let limits = (span.expires.clone(), span.removed.clone());
        let may_expire = !before.through.is_empty() && before.reviewed != limits;
        let has_work = is_full || may_expire || before.epoch != liveness.epoch;
        if !has_work || !copies.is_whole(&liveness) {
            self.lease.rest();
            return Ok(());
        }
        let Self { store, archive, lease, .. } = self;
        if !lease.is_available(store).await? || !lease.renew(store, Vec::new()).await? {
            return Ok(());
        }
        let work = async {
            let mut archived = Archived { epoch: liveness.epoch, ..before.clone() };
            if before.epoch != liveness.epoch {
                // A catalog that was lost along with all copies knows nothing of the archive's events.
                archived.through = archive.last_id().await?.max(before.through);
            } else if may_expire {
                archived.expired = expire(archive, &span).await?.max(before.expired);
                archived.reviewed = limits;
            } else {
                let after = span.moved.clone().max(span.removed.clone());
                let through = copy_batch(store, archive, after, &copies.published).await?;
                archived.through = through.max(before.through);
            }
            Ok(archived)
        };
        let archived = lease.hold_during(store, work).await?;
        let wake = (!archived.through.is_empty()).then(|| Op::Put(UNTRIMMED.into(), Vec::new()));
        lease
            .write(store, [stored::put(ARCHIVED, &archived)].into_iter().chain(wake).collect())
            .await
    }
}

/// Copies a batch of the events after an id, of one day. Returns its last id, or an empty one.
async fn copy_batch(
    store: &StoreClient,
    archive: &EventArchive,
    after: String,
    published: &str,
) -> io::Result<String> {
    let (mut events, mut bytes) = (Vec::new(), 0);
    let (mut pages, mut day) = (log::Pages::default(), None);
    let mut cursor = after.clone();
    'pages: while let Some(page) = pages.next(store, None, &cursor, MAX_LIST, |_| true).await? {
        let mean_bytes = page.bytes / page.events.len().max(1);
        for event in page.events {
            let is_same_day = *day.get_or_insert_with(|| day_of(&event.id)) == day_of(&event.id);
            if !is_same_day || *event.id > *published || bytes >= archive.batch_bytes {
                break 'pages;
            }
            bytes += mean_bytes;
            events.push(event);
        }
        cursor = page.through;
    }
    let last = events.last().map(|it| it.id.clone()).unwrap_or_default();
    archive.write_batch(after, events).await?;
    Ok(last)
}

/// Removes the batches that the log no longer has. Returns the last id of those that are old enough to be next.
async fn expire(archive: &EventArchive, span: &Span) -> io::Result<String> {
    let mut expired = String::new();
    for (last, manifest) in archive.batches().await? {
        if last <= span.removed {
            archive.remove_batch(manifest).await?;
        } else if last <= span.expires && last <= span.moved {
            expired = expired.max(last);
        }
    }
    Ok(expired)
}
