//! Copies the oldest events to the archive, and removes them there when they expire. One steward at a time does that.
//!
//! It only says how far it has got. The keeper then drops those events from the catalog.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;

use panorelay_node::store::StoreClient;
use panorelay_store::{MAX_LIST, Op};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::archive::{EventArchive, day_of};
use super::copies::Copies;
use super::latest;
use super::lease::{LIFE, Lease};
use super::liveness::AskLiveness;
use super::log::{self, Span};
use crate::duty::Duty;
use crate::stored;

const ARCHIVED: &str = "ledger/archived";
/// An empty key that is written with it, and wakes a keeper that is at rest.
pub const UNTRIMMED: &str = "ledger/untrimmed";

/// Of so many batches the objects are noted again in one turn.
const NOTED_A_TURN: usize = 16;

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
    /// The catalog may have lost the [`latest`] objects of the batches up to this id.
    #[serde(default)]
    unnoted: String,
}

impl Archived {
    /// One that is damaged is found out again.
    pub async fn read(store: &StoreClient) -> io::Result<Self> {
        Ok(stored::value(stored::get(store, ARCHIVED).await?.as_ref())
            .ok()
            .flatten()
            .unwrap_or_default())
    }

    /// Whether the catalog of this epoch may lack a call's [`latest`] object, if that goes beyond an id.
    pub fn may_lack_latest(&self, epoch: Option<u64>, after: &str) -> bool {
        self.epoch != epoch || *self.unnoted > *after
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
        let is_new_epoch = before.epoch != liveness.epoch;
        let has_work = is_full || may_expire || is_new_epoch || !before.unnoted.is_empty();
        if !has_work || !copies.is_whole(&liveness) {
            self.lease.rest();
            return Ok(());
        }
        let Self { store, archive, lease, .. } = self;
        if !lease.is_available(store).await? || !lease.renew(store, Vec::new()).await? {
            return Ok(());
        }
        let mut archived = Archived { epoch: liveness.epoch, ..before.clone() };
        if is_new_epoch {
            // A catalog that was lost along with all copies knows nothing of the archive's events.
            archived.through =
                lease.hold_during(store, archive.last_id()).await?.max(before.through);
            archived.unnoted.clone_from(&archived.through);
        } else if may_expire {
            archived.expired = expire(store, archive, lease, &span).await?.max(before.expired);
            archived.reviewed = limits;
        } else if is_full {
            let after = span.moved.clone().max(span.removed.clone());
            let copying = copy_batch(store, archive, after, &copies.published);
            let (through, notes) = lease.hold_during(store, copying).await?;
            lease.write_all(store, notes).await?;
            archived.through = through.max(before.through);
        } else {
            archived.unnoted = note_again(store, archive, lease, &before.unnoted).await?;
        }
        let wake = (!archived.through.is_empty()).then(|| Op::Put(UNTRIMMED.into(), Vec::new()));
        lease
            .write(store, [stored::put(ARCHIVED, &archived)].into_iter().chain(wake).collect())
            .await
    }
}

/// Copies a batch of the events after an id, of one day. Returns its last id, or an empty one, and the writes that note
/// its objects.
async fn copy_batch(
    store: &StoreClient,
    archive: &EventArchive,
    after: String,
    published: &str,
) -> io::Result<(String, Vec<Op>)> {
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
    let calls = BTreeSet::from_iter(events.iter().map(|it| it.call.clone()));
    let earlier = latest::read(store, calls.into_iter().collect()).await?;
    Ok((last, latest::note(store, archive.write_batch(after, events, earlier).await?).await?))
}

/// Notes the objects of the last few batches up to an id. Returns the last id of the batch before those, if any.
async fn note_again(
    store: &StoreClient,
    archive: &EventArchive,
    lease: &mut Lease,
    through: &str,
) -> io::Result<String> {
    let mut batches = lease.hold_during(store, archive.batches()).await?;
    batches.retain(|(last, _)| **last <= *through);
    batches.sort();
    let newest = batches.split_off(batches.len().saturating_sub(NOTED_A_TURN));
    for (_, manifest) in newest.iter().rev() {
        let noting = async { latest::note(store, archive.links_of(manifest).await?).await };
        let notes = lease.hold_during(store, noting).await?;
        lease.write_all(store, notes).await?;
    }
    Ok(batches.pop().map(|(last, _)| last).unwrap_or_default())
}

/// Removes the batches that the log no longer has. Returns the last id of those that are old enough to be next.
async fn expire(
    store: &StoreClient,
    archive: &EventArchive,
    lease: &mut Lease,
    span: &Span,
) -> io::Result<String> {
    let mut expired = String::new();
    for (last, manifest) in lease.hold_during(store, archive.batches()).await? {
        if last <= span.removed {
            let forgetting =
                async { latest::forget(store, archive.links_of(&manifest).await?).await };
            let removals = lease.hold_during(store, forgetting).await?;
            lease.write_all(store, removals).await?;
            lease.hold_during(store, archive.remove_batch(manifest)).await?;
            lease.hold_on(store).await?;
        } else if last <= span.expires && last <= span.moved {
            expired = expired.max(last);
        }
    }
    Ok(expired)
}
