//! Folds the reports into the ledger, on one node at a time.
//!
//! The ledger is in memory. A snapshot of it goes to the catalog once the reports since the last take more room
//! than that did, and those are then removed. A successor reads the snapshot and the reports that follow.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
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

use super::event::{Event, FinishedRecording};
use super::lease::{Lease, PERIOD};
use super::ledger::{Awaited, Ledger};
use super::log::Span;
use super::reports::{self, BATCH, KEEPER, Loss, Report, Row};
use super::upgrade::Upgrade;
use crate::stored;

const SNAPSHOT: &str = "ledger/snapshot";

/// What the keeper asks about calls, since no relay reports it.
pub trait Calls: Send + Sync {
    /// The recordings of some runs of a call, once they have all ended.
    fn finished_recordings(
        self: Arc<Self>,
        name: CallName,
        runs: Awaited,
    ) -> BoxFuture<'static, Option<Vec<FinishedRecording>>>;

    /// Whether no camera may come back to it.
    fn is_closed(&self, name: &CallName) -> bool;
}

/// Says which of two sets of keys has the latest snapshot.
#[derive(Default, Serialize, Deserialize)]
struct Snapshot {
    is_second: bool,
    parts: usize,
    /// The key of the last report that it includes.
    through: String,
    /// Whether it has a format that 979a6056 cannot read.
    #[serde(default)]
    is_upgraded: bool,
}

impl Snapshot {
    async fn read(store: &StoreClient) -> io::Result<Self> {
        Ok(stored::value(stored::get(store, SNAPSHOT).await?.as_ref())?.unwrap_or_default())
    }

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
    calls: Arc<dyn Calls>,
    search: Option<JoinHandle<BTreeMap<CallName, Vec<Row>>>>,
}

impl Keeper {
    pub fn new(store: StoreClient, calls: Arc<dyn Calls>) -> Self {
        let (lease, renewed_at) = (Lease::new(KEEPER, 3 * PERIOD), Instant::now());
        Self { store, lease, renewed_at, books: None, calls, search: None }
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
        if !self.lease.is_available(&self.store).await? && !self.is_holder_stuck().await? {
            return Ok(());
        }
        let books = books.filter(|_| self.lease.is_held);
        let mut found = match self.search.take_if(|search| search.is_finished()) {
            Some(search) => search.await?,
            None => BTreeMap::new(),
        };
        for (name, take) in books.iter().flat_map(|it| it.ledger.lost_cameras()) {
            if self.calls.is_closed(name) {
                found.entry(name.clone()).or_default().push(Row::Ended(take));
            }
        }
        let own = Report { time_ms: clock::calendar_ms(), calls: found, ..Report::default() };
        let last = reports::part(self.lease.revision()) + "~";
        if !self.lease.renew(&self.store, vec![stored::put(&last, &own)]).await? {
            return Ok(());
        }
        self.renewed_at = Instant::now();
        let mut books = match books {
            Some(books) => books,
            None => self.open(&last).await?,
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

    /// Whether a node keeps renewing the lease although it cannot read the snapshot, as in a rolling upgrade.
    async fn is_holder_stuck(&self) -> io::Result<bool> {
        Ok(self.lease.has_earlier_holder && Snapshot::read(&self.store).await?.is_upgraded)
    }

    /// Keeps the lease through long work.
    async fn hold_on(&mut self) -> io::Result<()> {
        if self.renewed_at.elapsed() > PERIOD {
            self.renewed_at = Instant::now();
            self.lease.renew(&self.store, Vec::new()).await?;
        }
        Ok(())
    }

    /// Reads the snapshot. `own` is the key of this keeper's first report.
    async fn open(&mut self, own: &str) -> io::Result<Books> {
        let snapshot = Snapshot::read(&self.store).await?;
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
        let span = Span::read(&self.store).await?;
        let mut books = Books { span, snapshot, snapshot_bytes: json.len(), ..Books::default() };
        if let Ok(ledger) = serde_json::from_slice(&json) {
            return Ok(Books { ledger, ..books });
        }
        let last_id = books.span.last.parse().unwrap_or(0);
        match Upgrade::new((books.snapshot.parts > 0).then_some(&json), last_id) {
            Ok(mut upgrade) => {
                self.catch_up(&mut books, &mut upgrade, own).await?;
                books.ledger = upgrade.finish();
            }
            Err(error) => {
                tracing::error!(%error, "the ledger of events is damaged, and is begun anew");
                books.ledger.note_loss(&Loss::Catalog { last_id }, clock::calendar_ms());
                // The reports so far may have been told.
                books.snapshot.through = reports::part(self.lease.revision());
            }
        }
        // A successor must begin from the same ledger, to give the same ids.
        let through = books.snapshot.through.clone();
        self.write_snapshot(&mut books, through).await?;
        Ok(books)
    }

    /// Gives `upgrade` the reports that are its to fold, and counts them as part of the snapshot.
    async fn catch_up(
        &mut self,
        books: &mut Books,
        upgrade: &mut Upgrade,
        own: &str,
    ) -> io::Result<()> {
        loop {
            let after = Some(books.snapshot.through.clone()).filter(|it| !it.is_empty());
            let list = List { after, ..List::under(reports::PREFIX, MAX_OPS / 4) };
            let page = stored::page(&self.store, list).await?;
            for entry in page.entries {
                let folded = (*entry.key < *own).then(|| upgrade.apply(&entry.value));
                let Some(events) = folded.flatten() else { return Ok(()) };
                books.span.append(&self.store, &self.lease, &events).await?;
                books.snapshot.through = entry.key;
            }
            if !page.has_more {
                return Ok(());
            }
            self.hold_on().await?;
        }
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
                    match serde_json::from_slice(&entry.value) {
                        Ok(report) => events.extend(books.ledger.apply(report)),
                        Err(error) => {
                            let (key, text) = (&entry.key, String::from_utf8_lossy(&entry.value));
                            tracing::error!(%error, key, %text, "a damaged report makes no events");
                            books.ledger.note_loss(&Loss::Reports, 0);
                        }
                    }
                }
                books.read_bytes += entry.value.len();
                books.read.push(entry.key);
            }
            books.span.append(&self.store, &self.lease, &events).await?;
            if let Some(id) = books.ledger.lost_id {
                books.span.note_loss(&self.store, &self.lease, Event::id_of(id)).await?;
            }
            self.hold_on().await?;
        }
        Ok(())
    }

    /// Writes a snapshot, and removes the reports that it includes and the events that have expired.
    async fn save(&mut self, books: &mut Books) -> io::Result<()> {
        self.write_snapshot(books, books.read.last().cloned().unwrap_or_default()).await?;
        let kept = usize::from(!books.ledger.is_idle());
        self.remove(books.read.drain(..books.read.len() - kept).collect()).await?;
        books.read_bytes = 0;
        books.span.trim(&self.store, &self.lease, books.ledger.agreed_calendar_ms()).await
    }

    async fn write_snapshot(&mut self, books: &mut Books, through: String) -> io::Result<()> {
        let json = serde_json::to_vec(&books.ledger)?;
        let parts = json.chunks(MAX_REQUEST_BYTES / 2);
        let snapshot = Snapshot {
            is_second: !books.snapshot.is_second,
            parts: parts.len(),
            through,
            is_upgraded: true,
        };
        for (nth, part) in parts.enumerate() {
            self.lease.write(&self.store, vec![Op::Put(snapshot.key(nth), part.into())]).await?;
            self.hold_on().await?;
        }
        self.lease.write(&self.store, vec![stored::put(SNAPSHOT, &snapshot)]).await?;
        let old = std::mem::replace(&mut books.snapshot, snapshot);
        books.snapshot_bytes = json.len();
        self.remove((0..old.parts).map(|part| old.key(part)).collect()).await
    }

    async fn remove(&mut self, needless: Vec<String>) -> io::Result<()> {
        for keys in needless.chunks(MAX_OPS - 1) {
            self.lease.write(&self.store, keys.iter().cloned().map(Op::Delete).collect()).await?;
            self.hold_on().await?;
        }
        Ok(())
    }

    /// Has a task look whether the awaited recordings have ended, unless one is doing so.
    fn search_for(&mut self, ledger: &Ledger) {
        if self.search.is_some() || ledger.awaited.is_empty() {
            return;
        }
        let look = |(call, runs): (&CallName, &Awaited)| {
            let (call, until_ms) = (call.clone(), runs.end);
            let finding = self.calls.clone().finished_recordings(call.clone(), runs.clone());
            async move { Some((call, vec![Row::Recorded { until_ms, recordings: finding.await? }])) }
        };
        let some = fastrand::choose_multiple(&ledger.awaited, BATCH / 4);
        let looks = Vec::from_iter(some.into_iter().map(look));
        self.search = Some(tokio::spawn(stream::iter(looks).filter_map(|look| look).collect()));
    }
}
