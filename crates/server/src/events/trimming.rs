//! Drops from the catalog the events that the archive has, that have expired, or that it has no room for.

use std::io;

use panorelay_control::events::event::Event;
use panorelay_node::store::StoreClient;
use panorelay_store::{MAX_OPS, Op};

use super::archivist::Archived;
use super::lease::Lease;
use super::log::{self, DELIVERED, Pages, SPAN, Span};
use crate::stored;

/// Events are kept for 30 days and until the webhook has them, unless the catalog has more than this of them.
const KEEP_MS: u64 = 30 * 86_400_000;
const MAX_BYTES: usize = 256 << 20;
/// With an archive, the catalog fills only during an outage of that, and is given more room to outlast one.
const MAX_BYTES_WITH_ARCHIVE: usize = 1 << 30;
/// Minutes get this part of that room besides, so that none displaces an event.
const MINUTES_PART: usize = 4;
/// So many events are deleted in one write, and so many writes hold the keeper up only briefly.
const EVENTS_A_WRITE: usize = MAX_OPS / 2 - 2;
const WRITES_A_TURN: usize = 24;
/// The archive is searched for old batches once the limit has moved by this much.
const EXPIRY_STEP_MS: u64 = 3_600_000;

impl Span {
    fn max_bytes(&self) -> usize {
        if self.moved.is_empty() { MAX_BYTES } else { MAX_BYTES_WITH_ARCHIVE }
    }

    fn has_too_many_minutes(&self) -> bool {
        self.minute_bytes > self.max_bytes() / MINUTES_PART
    }

    /// Whether something must go, whatever its age.
    pub(super) fn has_excess(&self, archived: &Archived) -> bool {
        let is_behind = archived.through > self.moved || archived.expired > self.removed;
        is_behind || self.bytes > self.max_bytes() || self.has_too_many_minutes()
    }

    /// Does some of that, at a date that has surely come. Returns whether nothing is left to do.
    pub(super) async fn trim(
        &mut self,
        store: &StoreClient,
        lease: &Lease,
        date_ms: u64,
    ) -> io::Result<bool> {
        let oldest_ms = date_ms.saturating_sub(KEEP_MS);
        let oldest_id = Event::id_of(oldest_ms * 1000);
        let archived = Archived::read(store).await?;
        let delivered: Option<String> =
            stored::value(stored::get(store, DELIVERED).await?.as_ref())?;
        let (mut pages, mut is_done) = (Pages::default(), false);
        for _ in 0..WRITES_A_TURN {
            let page = pages.next(store, None, "", EVENTS_A_WRITE, |_| true).await?;
            let events = page.map(|it| it.events).unwrap_or_default();
            let ops = self.drop_oldest(&events, &archived, &oldest_id, delivered.as_deref());
            is_done = ops.is_empty();
            if is_done {
                break;
            }
            self.write(store, lease, ops).await?;
        }
        if is_done {
            let expires = Event::id_of(oldest_ms / EXPIRY_STEP_MS * EXPIRY_STEP_MS * 1000);
            let expires = expires.min(delivered.unwrap_or(oldest_id));
            self.follow_archive(store, lease, archived, expires).await?;
        }
        Ok(self.thin(store, lease).await? && is_done)
    }

    /// Counts out those of the log's first events that are to go, and returns what deletes them.
    fn drop_oldest(
        &mut self,
        events: &[Event],
        archived: &Archived,
        oldest_id: &str,
        delivered: Option<&str>,
    ) -> Vec<Op> {
        let (mut ops, before, mut undelivered) = (Vec::new(), self.removed.clone(), 0);
        for event in events {
            let id = event.id.as_str();
            let is_owed = delivered.is_some_and(|it| id > it);
            if id <= archived.through.as_str().max(&self.moved) {
                self.moved = id.max(&self.moved).into();
            } else if id < oldest_id && !is_owed || self.bytes > MAX_BYTES && self.moved.is_empty()
            {
                self.removed = id.max(&self.removed).into();
                undelivered += usize::from(is_owed && !event.is_for_page());
            } else if self.bytes > self.max_bytes() {
                // The older events in the archive stay, so this leaves a gap.
                tracing::error!(id, "an event is lost: the archive has been down for too long");
                (self.moved, self.lost) = (id.into(), id.max(&self.lost).into());
            } else {
                break;
            }
            ops.extend(self.count_out(event));
        }
        let through = &self.removed;
        if undelivered > 0 {
            tracing::error!(
                undelivered,
                through,
                "events expired before the webhook accepted them"
            );
        } else if *through != before {
            tracing::info!(through, "events expired");
        }
        ops
    }

    /// Takes in what the archive has and has dropped, and says what it may drop next.
    async fn follow_archive(
        &mut self,
        store: &StoreClient,
        lease: &Lease,
        Archived { through, expired, .. }: Archived,
        expires: String,
    ) -> io::Result<()> {
        let is_news = through > self.moved || expired > self.removed || expires != self.expires;
        if through.is_empty() || !is_news {
            return Ok(());
        }
        if expired > self.removed {
            tracing::info!(through = expired, "events expired");
        }
        self.expires = expires;
        self.restore_bounds(store, lease, [&expired, &through, ""]).await
    }

    /// Drops the oldest minutes while they take too much room. Returns whether they no longer do.
    async fn thin(&mut self, store: &StoreClient, lease: &Lease) -> io::Result<bool> {
        let mut pages = Pages::default();
        for _ in 0..WRITES_A_TURN {
            if !self.has_too_many_minutes() {
                return Ok(true);
            }
            let minutes = |class| class == log::Class::Minute;
            let page = pages.next(store, None, &self.thinned, EVENTS_A_WRITE, minutes).await?;
            let Some(page) = page else { return Ok(true) };
            let ops = page.events.iter().flat_map(|minute| self.count_out(minute)).collect();
            self.thinned = page.through;
            self.write(store, lease, ops).await?;
        }
        Ok(false)
    }

    fn count_out(&mut self, event: &Event) -> [Op; 2] {
        let size = serde_json::to_vec(event).expect("it is plain data").len();
        let bytes = self.bytes_of(event);
        *bytes = bytes.saturating_sub(size);
        log::keys(event).map(Op::Delete)
    }

    async fn write(&self, store: &StoreClient, lease: &Lease, mut ops: Vec<Op>) -> io::Result<()> {
        ops.push(stored::put(SPAN, self));
        lease.write(store, ops).await
    }
}
