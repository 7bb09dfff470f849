//! Makes the events, on one node at a time. Each second it adds a report of its own, and folds all up to that.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::{StreamExt, stream};
use panorelay_catalog::ended;
use panorelay_node::store::StoreClient;
use panorelay_proto::call::CallName;
use panorelay_store::{List, MAX_LIST, Op, Outcome};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until};

use super::archive::EventArchive;
use super::archivist::UNTRIMMED;
use super::books::Books;
use super::copies::Copies;
use super::host;
use super::lease::{Lease, PERIOD};
use super::liveness::AskLiveness;
use super::log::Span;
use super::reader::{Query, Reader};
use super::reports::{self, KEEPER};
use crate::duty::Duty;
use crate::stored;
use panorelay_control::events::event::{Event, EventKind};
use panorelay_control::events::finished::{Finding, Listed, Marked, Schedule, keep_marked};
use panorelay_control::events::ledger::Ledger;
use panorelay_control::events::noted::{ListedNote, NoteState};
use panorelay_control::events::reports::{FORMAT, MAX_STEP_MS, Report, Row};

/// How far the date of a recording's end may be ahead of that of its event.
const DATE_SLACK_MS: u64 = 60_000;
/// If the archive has lost the ledger, relays are given this long to bring a copy.
const COPY_WAIT: Duration = Duration::from_secs(120);
/// A ledger that stands still is logged this often.
const STANDSTILL: Duration = Duration::from_secs(30);

/// A call's recordings.
#[derive(Clone)]
pub struct CallListing {
    pub recordings: Vec<Listed>,
    /// Whether the archive could not be listed. It may have more of them, or more of each.
    pub lacks_archive: bool,
}

/// What the keeper asks about calls, since no relay reports it.
pub trait Calls: Send + Sync {
    /// A call's recordings, unless the catalog cannot vouch for them now.
    fn list(self: Arc<Self>, name: CallName) -> BoxFuture<'static, Option<CallListing>>;

    /// A call's notes, deleted ones included, unless they cannot be listed now.
    fn list_notes(self: Arc<Self>, _name: CallName) -> BoxFuture<'static, Option<Vec<ListedNote>>> {
        Box::pin(async { Some(Vec::new()) })
    }

    /// Whether no camera may come back to it.
    fn is_closed(&self, name: &CallName) -> bool;
}

pub struct Keeper {
    store: StoreClient,
    lease: Lease,
    books: Option<Books>,
    archive: EventArchive,
    /// Since when it has tried to open the books.
    opening_since: Option<Instant>,
    calls: Arc<dyn Calls>,
    liveness: AskLiveness,
    /// When its last turn began, unless that may have left earlier reports waiting.
    looked_at: Option<Instant>,
    ticked_at: Option<Instant>,
    /// Since when the ledger has held reports back.
    behind_since: Option<Instant>,
    schedule: Schedule,
    search: Option<JoinHandle<Vec<Finding>>>,
}

impl Keeper {
    pub fn new(store: StoreClient, calls: Arc<dyn Calls>, liveness: AskLiveness) -> Self {
        let (lease, schedule) = (Lease::new(KEEPER), Schedule::default());
        Self {
            store,
            lease,
            books: None,
            archive: EventArchive::default(),
            opening_since: None,
            calls,
            liveness,
            looked_at: None,
            ticked_at: None,
            behind_since: None,
            schedule,
            search: None,
        }
    }

    /// Runs for ever.
    pub async fn run(mut self, archive: EventArchive, duty: Duty) -> Infallible {
        self.archive = archive;
        loop {
            let (was_keeping, began) = (self.books.is_some(), Instant::now());
            if !was_keeping && !duty.is_steward() {
                self.lease.rest();
                self.looked_at = None;
            } else if let Err(error) = self.turn().await
                && (was_keeping || self.opening_since.is_some())
            {
                tracing::warn!(%error, "events are held up");
            }
            sleep_until(began + PERIOD).await;
        }
    }

    pub(super) async fn turn(&mut self) -> io::Result<()> {
        let began = Instant::now();
        // Both are worthless after a turn that has failed or that another node has had.
        let (books, mut search) = (self.books.take(), self.search.take());
        let looked_at = self.looked_at.take();
        // A keeper that is not idle always leaves a report.
        let [has_reports, has_marks, is_untrimmed] =
            self.has_keys([reports::PREFIX, ended::PREFIX, UNTRIMMED]).await?;
        if !has_reports && !has_marks && !is_untrimmed {
            self.lease.rest();
            (self.looked_at, self.behind_since) = (Some(began), None);
            return Ok(());
        }
        if !self.lease.is_available(&self.store).await? {
            (self.opening_since, self.behind_since) = (None, None);
            return Ok(());
        }
        let (liveness, (copies, _, span)) =
            tokio::try_join!((self.liveness)(), Copies::read(&self.store))?;
        if !copies.is_whole(&liveness) {
            return Ok(());
        }
        let books = books.filter(|_| self.lease.is_held);
        search.take_if(|_| books.is_none());
        let findings = match search.take_if(|search| search.is_finished()) {
            Some(search) => search.await?,
            None => Vec::new(),
        };
        let (calls, mut ops) =
            books.as_ref().map(|it| self.own_rows(findings, &it.ledger)).unwrap_or_default();
        let unbroken = self.ticked_at.take().filter(|&at| self.lease.has_held_since(at));
        let tick = Report {
            time_ms: host::date_ms(),
            calls,
            down: Some(liveness.down.iter().map(|relay| relay.0).collect()),
            last_id: span.last.parse().unwrap_or(0),
            awaits_down: true,
            makes_minutes: true,
            is_delayed: looked_at.is_none_or(|at| at.elapsed().as_millis() as u64 > MAX_STEP_MS),
            format: FORMAT,
            unbroken_ms: unbroken.map_or(0, |at| at.elapsed().as_millis() as u64),
            ..Report::default()
        };
        let last = reports::tick_key(self.lease.revision());
        ops.push(stored::put(&last, &tick));
        ops.extend(is_untrimmed.then(|| Op::Delete(UNTRIMMED.into())));
        if !self.lease.renew(&self.store, ops).await? {
            return Ok(());
        }
        self.ticked_at = Some(self.lease.renewed_at);
        let (store, lease) = (&self.store, &mut self.lease);
        let mut books = match books {
            Some(books) => books,
            None => {
                let may_wait =
                    self.opening_since.get_or_insert_with(Instant::now).elapsed() < COPY_WAIT;
                Books::open((store, &self.archive), lease, &last, may_wait).await?
            }
        };
        self.opening_since = None;
        books.fold(store, lease, &last).await?;
        if books.ledger.is_idle() && !has_marks {
            books.save(store, lease).await?;
        } else {
            books.save_in_time(store, lease).await?;
        }
        books.trim(store, lease).await?;
        lease.hold_on(store).await?;
        self.search = match search {
            Some(search) => Some(search),
            None => self.begin_search(&books.ledger).await?,
        };
        self.watch(&books.ledger);
        (self.books, self.looked_at) = (Some(books), Some(began));
        Ok(())
    }

    /// Says so if the ledger has long held reports back.
    fn watch(&mut self, ledger: &Ledger) {
        if ledger.has_caught_up() {
            self.behind_since = None;
        } else if self.behind_since.get_or_insert_with(Instant::now).elapsed() > STANDSTILL {
            tracing::warn!(
                "events are late: the catalog is slow, or a relay is still sending its backlog"
            );
            self.behind_since = None;
        }
    }

    async fn has_keys(&self, prefixes: [&str; 3]) -> io::Result<[bool; 3]> {
        let lists = prefixes.map(|prefix| Op::List(List::under(prefix, 1)));
        let outcomes = stored::transact(&self.store, lists.into()).await?.outcomes;
        Ok([0, 1, 2]
            .map(|nth| matches!(&outcomes[nth], Outcome::Listed(it) if !it.entries.is_empty())))
    }

    /// The rows of the keeper's report, and what is written along with it.
    fn own_rows(
        &self,
        findings: Vec<Finding>,
        ledger: &Ledger,
    ) -> (BTreeMap<CallName, Vec<Row>>, Vec<Op>) {
        let (mut rows, mut ops) = (BTreeMap::<CallName, Vec<Row>>::new(), Vec::new());
        for finding in findings {
            let (row, removals) = finding.settle(ledger);
            // A call and its notebook are looked at apart, and told of under one name.
            if let Some((call, row)) = row {
                rows.entry(call).or_default().push(row);
            }
            ops.extend(removals);
        }
        for (name, take) in ledger.lost_cameras().filter(|it| self.calls.is_closed(it.0)) {
            rows.entry(name.clone()).or_default().push(Row::Ended(take));
        }
        for name in ledger.awaiting_relays().filter(|it| self.calls.is_closed(it)) {
            rows.entry(name.clone()).or_default().push(Row::Closed);
        }
        (rows, ops)
    }

    /// Has a task look at the recordings of the marks that are due.
    async fn begin_search(
        &mut self,
        ledger: &Ledger,
    ) -> io::Result<Option<JoinHandle<Vec<Finding>>>> {
        let after = self.schedule.after.clone();
        let list = List { after, ..List::under(ended::PREFIX, MAX_LIST) };
        let page = stored::page(&self.store, list).await?;
        let due = self.schedule.due((page.entries, page.has_more), ledger);
        let look = |(call, marks)| {
            look((self.store.clone(), self.archive.clone()), self.calls.clone(), call, marks)
        };
        let looks = Vec::from_iter(due.into_iter().map(look));
        let search = |looks| tokio::spawn(stream::iter(looks).filter_map(|look| look).collect());
        Ok((!looks.is_empty()).then(|| search(looks)))
    }
}

/// Lists a call's marked recordings, and finds what was last told of them.
async fn look(
    (store, archive): (StoreClient, EventArchive),
    calls: Arc<dyn Calls>,
    call: CallName,
    mut marks: Vec<Marked>,
) -> Option<Finding> {
    let (mut listed, mut notes, mut lacks_archive) = (Vec::new(), Vec::new(), false);
    if call.is_notebook() {
        notes = calls.list_notes(call.without_notebook()).await?;
        notes.retain(|note| marks.iter().any(|mark| mark.is_of_note(note)));
    } else {
        CallListing { recordings: listed, lacks_archive } = calls.list(call.clone()).await?;
        keep_marked(&mut listed, &mut marks);
    }
    // An event that says what is listed now has come after the recording's end, or the note's last change.
    let ends_ms = listed.iter().filter(|it| it.is_finished).map(|it| it.recording.end_ms);
    let end_ms = ends_ms.chain(notes.iter().map(|it| it.written_ms)).min();
    let after = end_ms.map(|ms| id_at(ms.saturating_sub(DATE_SLACK_MS)));
    let mut told = BTreeMap::new();
    if let Some(after) = after {
        let (log, name) = ((&store, &archive), call.without_notebook());
        let events = match results_after(log, &name, &after).await {
            Ok(events) => events,
            Err(_) => {
                // The archive is down. Only of what ended before the last move can it have the last event.
                let moved = Span::read(&store).await.ok()?.moved;
                let is_recent = |ms: u64| id_at(ms.saturating_add(DATE_SLACK_MS)) > moved;
                listed.retain(|it| is_recent(it.recording.end_ms));
                notes.retain(|it| is_recent(it.written_ms));
                lacks_archive = true;
                results_after(log, &name, &moved).await.ok()?
            }
        };
        for kind in events {
            let state = match kind {
                EventKind::NoteSaved { note } => NoteState { note, is_deleted: false },
                EventKind::NoteDeleted { note } => NoteState { note, is_deleted: true },
                EventKind::Recorded { recording } => {
                    told.insert(recording.id, recording);
                    continue;
                }
                _ => continue,
            };
            notes.retain(|it| it.state != state);
        }
    }
    if lacks_archive {
        // What is known is told of a new recording, and all are looked at again once the archive is back.
        listed.retain(|it| !told.contains_key(&it.recording.id));
        marks.clear();
    }
    let notes = notes.into_iter().map(|it| it.state).collect();
    Some(Finding { call, marks, listed, told, notes })
}

/// The least id of an event that is made at this date.
fn id_at(date_ms: u64) -> String {
    Event::id_of(date_ms.saturating_mul(1000))
}

/// What has been told of a call's recordings and notes after an id.
async fn results_after(
    (store, archive): (&StoreClient, &EventArchive),
    call: &CallName,
    after: &str,
) -> io::Result<Vec<EventKind>> {
    use EventKind::{NoteDeleted, NoteSaved, Recorded};
    let (query, span) = (Query::events(Some(call.clone())), Span::read(store).await?);
    let (mut reader, mut results) = (Reader::new(store, archive, query, after, span), Vec::new());
    while let Some(events) = reader.next().await? {
        let kinds = events.into_iter().map(|it| it.kind);
        results
            .extend(kinds.filter(|it| {
                matches!(it, Recorded { .. } | NoteSaved { .. } | NoteDeleted { .. })
            }));
    }
    Ok(results)
}
