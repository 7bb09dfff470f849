//! The events in the catalog: `events/ID`, and `call-events/CALL/ID` by which a call's are found.
//!
//! Where there is an archive, these are only the latest. Minutes are kept among them.

use std::io;

use panorelay_node::store::StoreClient;
use panorelay_proto::call::CallName;
use panorelay_store::{List, MAX_OPS, MAX_REQUEST_BYTES, Op};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;

use super::lease::Lease;
use crate::stored;
use panorelay_control::events::event::{Event, EventKind};

const PREFIX: &str = "events/";
pub(super) const SPAN: &str = "ledger/span";
/// The id of the last event that the webhook has accepted. It is there only if a webhook has been tried.
pub(super) const DELIVERED: &str = "webhook/delivered";
/// So many of the largest events take a few megabytes.
const FIRST_PAGE: usize = MAX_OPS / 8;
/// A tour's end follows small events with large ones, and so many of those still cross a link in time.
const LARGEST_PAGE: usize = MAX_OPS / 2;

/// What an earlier release says when it fails to read the span.
const NOTICE: &str = "a later release makes this cluster's events: upgrade this program";

/// Which events the log has.
///
/// Every release reads it before it makes, copies, moves or posts an event. Those up to 0.5 would misread today's
/// reports, so it is stored in a form that they cannot read.
#[derive(Default, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Span {
    /// The id of the last that has been removed, and of the last that has been added.
    pub removed: String,
    pub last: String,
    /// Events or usage from before this id were lost.
    #[serde(default)]
    pub lost: String,
    /// Events up to this id are in the archive, and no longer here.
    #[serde(default)]
    pub moved: String,
    /// The archive may drop those up to this id.
    #[serde(default)]
    pub expires: String,
    /// Minutes up to this id have had to make room.
    #[serde(default)]
    pub thinned: String,
    /// The room that the events here take, and that the minutes do.
    #[serde(default, rename = "event_bytes")]
    pub(super) bytes: usize,
    #[serde(default)]
    pub(super) minute_bytes: usize,
    /// The [`NOTICE`], in the field where those releases have the events' room.
    #[serde(rename = "bytes", serialize_with = "write_notice")]
    notice: Value,
}

fn write_notice<S: Serializer>(_: &Value, out: S) -> Result<S::Ok, S::Error> {
    out.serialize_str(NOTICE)
}

impl Serialize for Span {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, out)
    }
}

impl<'de> Deserialize<'de> for Span {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let span = Self::deserialize(input)?;
        Ok(Self { bytes: span.notice.as_u64().map_or(span.bytes, |it| it as usize), ..span })
    }
}

/// What a call's index says of an event, so that a reader need not fetch those that it has no use for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// It starts, ends or adds to a run, or an earlier release has stored it.
    Run,
    /// It says more of a run, and back ends are not told of it.
    Remark,
    Minute,
    Other,
}

impl Class {
    /// Those that a list of visits is made of.
    pub const OF_RUNS: &[Self] = &[Self::Run, Self::Remark];

    pub fn of(event: &Event) -> Self {
        match event.kind {
            EventKind::Started { .. } | EventKind::Ended { .. } | EventKind::Added { .. } => {
                Self::Run
            }
            EventKind::Recording => Self::Remark,
            _ if event.is_for_page() => Self::Minute,
            _ => Self::Other,
        }
    }

    fn value(self) -> &'static [u8] {
        match self {
            Self::Run => b"",
            Self::Remark => b"remark",
            Self::Minute => b"minute",
            Self::Other => b"other",
        }
    }

    fn with_value(value: &[u8]) -> Self {
        [Self::Remark, Self::Minute, Self::Other]
            .into_iter()
            .find(|it| it.value() == value)
            .unwrap_or(Self::Run)
    }
}

impl Span {
    pub async fn read(store: &StoreClient) -> io::Result<Self> {
        Ok(stored::value(stored::get(store, SPAN).await?.as_ref())?.unwrap_or_default())
    }

    /// The write that shuts out earlier releases, if they could read the span that this was read from.
    pub(super) fn shut_out(&self) -> Option<Op> {
        (!self.notice.is_string()).then(|| stored::put(SPAN, self))
    }

    /// Whether the events that follow the one with this id may lack any.
    pub fn may_be_short(&self, after: &str) -> bool {
        *self.removed > *after || *self.lost > *after
    }

    pub fn all_bytes(&self) -> usize {
        self.bytes + self.minute_bytes
    }

    /// The id up to which the catalog no longer has events.
    pub fn start(&self) -> &str {
        self.removed.as_str().max(&self.moved)
    }

    /// The count of bytes that an event is in.
    pub(super) fn bytes_of(&mut self, event: &Event) -> &mut usize {
        if event.is_for_page() { &mut self.minute_bytes } else { &mut self.bytes }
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

    /// Adds those of the events that it lacks and that have not gone on purpose. Returns how many they were.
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
            let is_thinned =
                |event: &Event| Class::of(event) == Class::Minute && event.id <= self.thinned;
            let lacking = entries.filter(|(event, entry)| {
                entry.is_none() && *event.id > *self.start() && !is_thinned(event)
            });
            let lacking = Vec::from_iter(lacking.map(|(event, _)| event));
            count += lacking.len();
            self.put(store, lease, lacking).await?;
            lease.hold_on(store).await?;
        }
        Ok(count)
    }

    /// Whether the event with this id is in the log or the archive, or has expired.
    pub(super) async fn has(&self, store: &StoreClient, id: &str) -> io::Result<bool> {
        Ok(id <= self.start() || stored::get(store, &format!("{PREFIX}{id}")).await?.is_some())
    }

    /// Takes in up to which ids a catalog that was lost had removed events, moved them, and lost some.
    pub(super) async fn restore_bounds(
        &mut self,
        store: &StoreClient,
        lease: &Lease,
        [removed, moved, lost]: [&str; 3],
    ) -> io::Result<()> {
        self.removed = removed.max(&self.removed).into();
        self.moved = moved.max(&self.moved).into();
        self.last = self.start().max(&self.last).into();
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
            let (mut ops, before) = (Vec::new(), self.all_bytes());
            while ops.len() + 4 < MAX_OPS
                && self.all_bytes() - before < MAX_REQUEST_BYTES / 4
                && let Some(event) = events.next()
            {
                let ([key, index], value) = (keys(event), serde_json::to_vec(event)?);
                self.last = event.id.as_str().max(&self.last).into();
                *self.bytes_of(event) += value.len();
                ops.extend([Op::Put(key, value), Op::Put(index, Class::of(event).value().into())]);
            }
            ops.push(stored::put(SPAN, self));
            lease.write(store, ops).await?;
        }
        Ok(())
    }
}

pub(super) fn keys(event: &Event) -> [String; 2] {
    [PREFIX.into(), index(&event.call)].map(|prefix: String| prefix + &event.id)
}

fn index(call: &CallName) -> String {
    format!("call-events/{call}/")
}

/// Some events, the room that they take, and the last id that was looked at.
pub(super) struct Page {
    pub events: Vec<Event>,
    pub bytes: usize,
    pub through: String,
}

/// Reads the log in pages, which grow while its events are small.
pub(super) struct Pages {
    size: usize,
}

impl Default for Pages {
    fn default() -> Self {
        Self { size: FIRST_PAGE }
    }
}

impl Pages {
    /// Looks at up to `limit` events that follow the id `after`, of one call or of all. None if there is none.
    pub async fn next(
        &mut self,
        store: &StoreClient,
        call: Option<&CallName>,
        after: &str,
        limit: usize,
        is_wanted: impl Fn(Class) -> bool,
    ) -> io::Result<Option<Page>> {
        let prefix = call.map_or(PREFIX.into(), index);
        let after = Some(format!("{prefix}{after}"));
        let list = List { after, ..List::under(&prefix, limit.min(self.size)) };
        let mut entries = stored::page(store, list).await?.entries;
        let Some(through) = entries.last().map(|it| it.key.replacen(&prefix, "", 1)) else {
            return Ok(None);
        };
        if call.is_some() {
            let wanted = entries.iter().filter(|it| is_wanted(Class::with_value(&it.value)));
            let keys = wanted.map(|it| it.key.replacen(&prefix, PREFIX, 1)).collect();
            entries = stored::get_all(store, keys).await?.into_iter().flatten().collect();
        }
        let bytes = entries.iter().map(|it| it.value.len()).sum();
        let is_small = bytes < MAX_REQUEST_BYTES / 2;
        self.size =
            if is_small { 2 * self.size } else { self.size / 2 }.clamp(FIRST_PAGE, LARGEST_PAGE);
        let events = entries.iter().map(|it| serde_json::from_slice(&it.value));
        let mut events = events.collect::<Result<Vec<Event>, _>>()?;
        events.retain(|event| is_wanted(Class::of(event)));
        Ok(Some(Page { events, bytes, through }))
    }
}

/// Up to `limit` of the catalog's events and minutes that follow the id `after`, of one call or of all. It stops early
/// at about a megabyte.
pub(super) async fn read(
    store: &StoreClient,
    call: Option<&CallName>,
    after: &str,
    limit: usize,
) -> io::Result<Vec<Event>> {
    let (mut pages, mut after) = (Pages::default(), after.to_owned());
    let (mut events, mut bytes) = (Vec::new(), 0);
    while events.len() < limit
        && bytes < MAX_REQUEST_BYTES
        && let Some(page) = pages.next(store, call, &after, limit - events.len(), |_| true).await?
    {
        events.extend(page.events);
        (bytes, after) = (bytes + page.bytes, page.through);
    }
    Ok(events)
}
