//! The events in the catalog: `events/ID`, and an empty `call-events/CALL/ID` by which a call's are found.

use std::io;

use panorelay_node::store::StoreClient;
use panorelay_proto::call::CallName;
use panorelay_store::{List, MAX_OPS, MAX_REQUEST_BYTES, Op};
use serde::{Deserialize, Serialize};

use super::lease::Lease;
use crate::stored;
use panorelay_control::events::event::Event;

const PREFIX: &str = "events/";
pub(super) const SPAN: &str = "ledger/span";
/// The id of the last event that the webhook has accepted. It is there only if a webhook has been tried.
pub(super) const DELIVERED: &str = "webhook/delivered";
/// Events are kept for 30 days and until the webhook has them, unless they take more room than this.
const KEEP_MS: u64 = 30 * 86_400_000;
const MAX_BYTES: usize = 256 << 20;

/// Which events the log has.
#[derive(Default, Serialize, Deserialize)]
pub struct Span {
    /// The id of the last that has been removed, and of the last that has been added.
    pub removed: String,
    pub last: String,
    /// Events or usage from before this id were lost.
    #[serde(default)]
    pub lost: String,
    bytes: usize,
}

impl Span {
    pub async fn read(store: &StoreClient) -> io::Result<Self> {
        Ok(stored::value(stored::get(store, SPAN).await?.as_ref())?.unwrap_or_default())
    }

    /// Whether the events that follow the one with this id may lack any.
    pub fn may_be_short(&self, after: &str) -> bool {
        *self.removed > *after || *self.lost > *after
    }

    /// Notes that something from before this id was lost.
    pub(super) async fn note_loss(
        &mut self,
        store: &StoreClient,
        lease: &Lease,
        id: String,
    ) -> io::Result<()> {
        if id <= self.lost {
            return Ok(());
        }
        tracing::error!(before = id, "some events or usage have been lost");
        self.lost = id;
        lease.write(store, vec![stored::put(SPAN, self)]).await
    }

    /// Adds those of the events that an earlier keeper has not.
    pub(super) async fn append(
        &mut self,
        store: &StoreClient,
        lease: &Lease,
        events: &[Event],
    ) -> io::Result<()> {
        self.put(store, lease, events.iter().filter(|it| it.id > self.last).collect()).await
    }

    /// Adds those of the events that it lacks and that have not expired. Returns how many they were.
    pub(super) async fn insert(
        &mut self,
        store: &StoreClient,
        lease: &mut Lease,
        events: &[Event],
    ) -> io::Result<usize> {
        let mut count = 0;
        for events in events.chunks(MAX_OPS - 1) {
            let indexes = events.iter().map(|event| index(&event.call) + &event.id).collect();
            let entries = events.iter().zip(stored::get_all(store, indexes).await?);
            let lacking =
                entries.filter(|(event, entry)| entry.is_none() && event.id > self.removed);
            let lacking = Vec::from_iter(lacking.map(|(event, _)| event));
            count += lacking.len();
            self.put(store, lease, lacking).await?;
            lease.hold_on(store).await?;
        }
        Ok(count)
    }

    /// Whether the event with this id is in the log, or has expired.
    pub(super) async fn has(&self, store: &StoreClient, id: &str) -> io::Result<bool> {
        Ok(*id <= *self.removed || stored::get(store, &format!("{PREFIX}{id}")).await?.is_some())
    }

    /// Takes in up to which ids a catalog that was lost had removed events, and lost some.
    pub(super) async fn restore_bounds(
        &mut self,
        store: &StoreClient,
        lease: &Lease,
        removed: &str,
        lost: &str,
    ) -> io::Result<()> {
        self.removed = removed.max(&self.removed).into();
        self.last = removed.max(&self.last).into();
        self.lost = lost.max(&self.lost).into();
        lease.write(store, vec![stored::put(SPAN, self)]).await
    }

    async fn put(
        &mut self,
        store: &StoreClient,
        lease: &Lease,
        all: Vec<&Event>,
    ) -> io::Result<()> {
        let mut events = all.into_iter().peekable();
        while events.peek().is_some() {
            let (mut ops, before) = (Vec::new(), self.bytes);
            while ops.len() + 4 < MAX_OPS
                && self.bytes - before < MAX_REQUEST_BYTES / 4
                && let Some(event) = events.next()
            {
                let ([key, index], value) = (keys(event), serde_json::to_vec(event)?);
                self.last = event.id.as_str().max(&self.last).into();
                self.bytes += value.len();
                ops.extend([Op::Put(key, value), Op::Put(index, Vec::new())]);
            }
            ops.push(stored::put(SPAN, self));
            lease.write(store, ops).await?;
        }
        Ok(())
    }

    /// Removes the events that are too many, or too old at a date that has surely come.
    pub(super) async fn trim(
        &mut self,
        store: &StoreClient,
        lease: &Lease,
        date_ms: u64,
    ) -> io::Result<()> {
        let oldest_id = Event::id_of(date_ms.saturating_sub(KEEP_MS) * 1000);
        let delivered: Option<String> =
            stored::value(stored::get(store, DELIVERED).await?.as_ref())?;
        loop {
            let (mut ops, mut undelivered) = (Vec::new(), 0);
            for entry in stored::page(store, List::under(PREFIX, MAX_OPS / 8)).await?.entries {
                let event: Event = serde_json::from_slice(&entry.value)?;
                let is_owed = delivered.as_ref().is_some_and(|it| event.id > *it);
                if (event.id < oldest_id && !is_owed) || self.bytes > MAX_BYTES {
                    ops.extend(keys(&event).map(Op::Delete));
                    undelivered += usize::from(is_owed);
                    self.removed = event.id.max(self.removed.clone());
                    self.bytes = self.bytes.saturating_sub(entry.value.len());
                }
            }
            if ops.is_empty() {
                return Ok(());
            }
            ops.push(stored::put(SPAN, self));
            lease.write(store, ops).await?;
            let through = &self.removed;
            if undelivered == 0 {
                tracing::info!(through, "events expired");
            } else {
                tracing::error!(
                    undelivered,
                    through,
                    "events expired before the webhook accepted them"
                );
            }
        }
    }
}

fn keys(event: &Event) -> [String; 2] {
    [PREFIX.into(), index(&event.call)].map(|prefix: String| prefix + &event.id)
}

fn index(call: &CallName) -> String {
    format!("call-events/{call}/")
}

/// Up to `limit` events that follow the one with the id `after`, of one call or of all. It stops early
/// at about a megabyte.
pub(super) async fn read(
    store: &StoreClient,
    call: Option<&CallName>,
    after: &str,
    limit: usize,
) -> io::Result<Vec<Event>> {
    let (prefix, mut events, mut bytes) =
        (call.map_or(PREFIX.into(), index), Vec::<Event>::new(), 0);
    loop {
        let after = Some(format!("{prefix}{}", events.last().map_or(after, |last| &last.id)));
        let list = List { after, ..List::under(&prefix, (limit - events.len()).min(MAX_OPS / 8)) };
        let mut page = stored::page(store, list).await?;
        if call.is_some() {
            let keys = page.entries.iter().map(|it| it.key.replacen(&prefix, PREFIX, 1)).collect();
            page.entries = stored::get_all(store, keys).await?.into_iter().flatten().collect();
        }
        for entry in page.entries {
            bytes += entry.value.len();
            if bytes > MAX_REQUEST_BYTES {
                return Ok(events);
            }
            events.push(serde_json::from_slice(&entry.value)?);
        }
        if !page.has_more || events.len() == limit {
            return Ok(events);
        }
    }
}
