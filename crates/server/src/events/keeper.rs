//! Folds the reports into the ledger, on one node at a time.
//!
//! The ledger is in memory. A snapshot of it goes to the catalog once the reports since the last take more room
//! than that did, and those are then removed. A successor reads the snapshot and the reports that follow.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use futures_util::future::BoxFuture;
use futures_util::{StreamExt, stream};
use panorelay_node::clock;
use panorelay_node::store::StoreClient;
use panorelay_proto::call::CallName;
use panorelay_store::{List, MAX_OPS, MAX_REQUEST_BYTES, Op};
use serde::{Deserialize, Serialize};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use super::event::FinishedRecording;
use super::lease::{Lease, PERIOD};
use super::ledger::{BATCH, Ledger};
use super::log::Span;
use super::reports::{self, KEEPER, Report, Row};
use crate::stored;

const SNAPSHOT: &str = "ledger/snapshot";

/// A call's recordings of some time, once they have all ended.
pub type FindRecordings = dyn Fn(CallName, Range<u64>) -> BoxFuture<'static, Option<Vec<FinishedRecording>>>
    + Send
    + Sync;

/// Says which of two sets of keys has the latest snapshot.
#[derive(Default, Serialize, Deserialize)]
struct Snapshot {
    is_second: bool,
    parts: usize,
    /// The key of the last report that it includes.
    through: String,
}

impl Snapshot {
    fn key(&self, part: usize) -> String {
        format!("{SNAPSHOT}/{}/{part}", u8::from(self.is_second))
    }
}

/// What the holder of the lease knows.
#[derive(Default)]
struct Books {
    ledger: Ledger,
    span: Span,
    snapshot: Snapshot,
    snapshot_bytes: usize,
    /// The reports that have been read and not removed, and their size.
    read: Vec<String>,
    read_bytes: usize,
}

pub struct Keeper {
    store: StoreClient,
    lease: Lease,
    renewed_at: Instant,
    books: Option<Books>,
    find_recordings: Arc<FindRecordings>,
    search: Option<JoinHandle<BTreeMap<CallName, Vec<Row>>>>,
}

impl Keeper {
    pub fn new(store: StoreClient, find_recordings: Arc<FindRecordings>) -> Self {
        let (lease, renewed_at) = (Lease::new(KEEPER, 3 * PERIOD), Instant::now());
        Self { store, lease, renewed_at, books: None, find_recordings, search: None }
    }

    /// Runs for ever.
    pub async fn run(mut self) -> Infallible {
        loop {
            let was_keeping = self.books.is_some();
            if let Err(error) = self.turn().await
                && was_keeping
            {
                tracing::warn!(%error, "events are held up");
            }
            sleep(PERIOD).await;
        }
    }

    pub(super) async fn turn(&mut self) -> io::Result<()> {
        let books = self.books.take();
        // A keeper that is not idle always leaves a report.
        if stored::page(&self.store, List::under(reports::PREFIX, 1)).await?.entries.is_empty() {
            self.lease.rest();
            return Ok(());
        }
        if !self.lease.is_available(&self.store).await? {
            return Ok(());
        }
        let books = books.filter(|_| self.lease.is_held);
        let found = match self.search.take_if(|search| search.is_finished()) {
            Some(search) => search.await?,
            None => BTreeMap::new(),
        };
        let own = Report { time_ms: clock::calendar_ms(), relay: None, calls: found };
        let last = reports::part(self.lease.revision()) + "~";
        if !self.lease.renew(&self.store, vec![stored::put(&last, &own)]).await? {
            return Ok(());
        }
        self.renewed_at = Instant::now();
        let mut books = match books {
            Some(books) => books,
            None => self.open().await?,
        };
        self.fold(&mut books, &last).await?;
        if books.ledger.is_idle()
            || (books.read_bytes > books.snapshot_bytes && books.read.len() > MAX_OPS / 2)
        {
            self.save(&mut books).await?;
        }
        self.search_for(&books.ledger);
        self.books = Some(books);
        Ok(())
    }

    /// Keeps the lease through long work.
    async fn hold_on(&mut self) -> io::Result<()> {
        if self.renewed_at.elapsed() > PERIOD {
            self.renewed_at = Instant::now();
            self.lease.renew(&self.store, Vec::new()).await?;
        }
        Ok(())
    }

    async fn open(&mut self) -> io::Result<Books> {
        let snapshot: Snapshot =
            stored::value(stored::get(&self.store, SNAPSHOT).await?.as_ref())?.unwrap_or_default();
        let mut json = Vec::new();
        for part in 0..snapshot.parts {
            json.extend(
                stored::get(&self.store, &snapshot.key(part))
                    .await?
                    .map(|it| it.value)
                    .unwrap_or_default(),
            );
            self.hold_on().await?;
        }
        let ledger =
            if json.is_empty() { Ledger::default() } else { serde_json::from_slice(&json)? };
        let span = Span::read(&self.store).await?;
        Ok(Books { ledger, span, snapshot, snapshot_bytes: json.len(), ..Books::default() })
    }

    /// Applies the reports up to the one with the key `last`, and logs their events.
    async fn fold(&mut self, books: &mut Books, last: &str) -> io::Result<()> {
        while books.read.last().is_none_or(|key| key != last) {
            let list = List {
                after: books.read.last().cloned(),
                ..List::under(reports::PREFIX, MAX_OPS / 4)
            };
            let mut entries = stored::page(&self.store, list).await?.entries;
            entries.retain(|entry| *entry.key <= *last);
            if entries.is_empty() {
                return Err(io::Error::other("another node has taken over"));
            }
            let mut events = Vec::new();
            for entry in entries {
                if entry.key > books.snapshot.through {
                    events.extend(books.ledger.apply(serde_json::from_slice(&entry.value)?));
                }
                books.read_bytes += entry.value.len();
                books.read.push(entry.key);
            }
            books.span.append(&self.store, &self.lease, &events).await?;
            self.hold_on().await?;
        }
        Ok(())
    }

    async fn save(&mut self, books: &mut Books) -> io::Result<()> {
        let json = serde_json::to_vec(&books.ledger)?;
        let (parts, through) =
            (json.chunks(MAX_REQUEST_BYTES / 2), books.read.last().cloned().unwrap_or_default());
        let snapshot =
            Snapshot { is_second: !books.snapshot.is_second, parts: parts.len(), through };
        for (nth, part) in parts.enumerate() {
            self.lease.write(&self.store, vec![Op::Put(snapshot.key(nth), part.into())]).await?;
            self.hold_on().await?;
        }
        self.lease.write(&self.store, vec![stored::put(SNAPSHOT, &snapshot)]).await?;
        let old = std::mem::replace(&mut books.snapshot, snapshot);
        let kept = usize::from(!books.ledger.is_idle());
        let mut needless = Vec::from_iter((0..old.parts).map(|part| old.key(part)));
        needless.extend(books.read.drain(..books.read.len() - kept));
        for keys in needless.chunks(MAX_OPS - 1) {
            self.lease.write(&self.store, keys.iter().cloned().map(Op::Delete).collect()).await?;
            self.hold_on().await?;
        }
        (books.snapshot_bytes, books.read_bytes) = (json.len(), 0);
        books.span.trim(&self.store, &self.lease).await
    }

    /// Has a task look whether the awaited recordings have ended, unless one is doing so.
    fn search_for(&mut self, ledger: &Ledger) {
        if self.search.is_some() || ledger.awaited.is_empty() {
            return;
        }
        let look = |(call, live_ms): (&CallName, &Range<u64>)| {
            let (call, until_ms) = (call.clone(), live_ms.end);
            let finding = (self.find_recordings)(call.clone(), live_ms.clone());
            async move { Some((call, vec![Row::Recorded { until_ms, recordings: finding.await? }])) }
        };
        let some = fastrand::choose_multiple(&ledger.awaited, BATCH / 4);
        let looks = Vec::from_iter(some.into_iter().map(look));
        self.search = Some(tokio::spawn(stream::iter(looks).filter_map(|look| look).collect()));
    }
}
