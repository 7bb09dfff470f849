//! Reads events in order, first from the archive and then from the catalog.

use std::collections::{BTreeSet, VecDeque};
use std::io;

use panorelay_control::events::event::Event;
use panorelay_node::store::StoreClient;
use panorelay_proto::call::CallName;
use panorelay_store::{MAX_LIST, MAX_REQUEST_BYTES};
use tokio::time::{Instant, sleep};

use super::archive::{EventArchive, Piece, day_of};
use super::archivist::Archived;
use super::copies::Copies;
use super::latest;
use super::lease::PERIOD;
use super::liveness::AskLiveness;
use super::log::{Class, Pages, Span};

/// How far an event's `time_ms` may be ahead of the date in its id, which another clock may have given.
const DATE_SLACK_MS: u64 = 600_000;

/// Which events are wanted.
#[derive(Clone)]
pub struct Query {
    pub call: Option<CallName>,
    /// The archive has minutes only by call.
    pub classes: &'static [Class],
    /// The least `time_ms`, and the first that is too great.
    pub from_ms: u64,
    pub to_ms: u64,
}

impl Query {
    /// What back ends are told, of one call or of all.
    pub fn events(call: Option<CallName>) -> Self {
        Self { call, classes: &[Class::Run, Class::Other], from_ms: 0, to_ms: u64::MAX }
    }
}

/// A cluster's events, wherever they are.
#[derive(Clone)]
pub struct EventLog {
    pub store: StoreClient,
    pub liveness: AskLiveness,
    pub archive: EventArchive,
}

impl EventLog {
    /// Begins to read the published events that follow the id `after`.
    pub async fn read(&self, query: Query, after: &str) -> io::Result<Reader> {
        // That of a new cluster is whole by then.
        let deadline = Instant::now() + 3 * PERIOD;
        loop {
            let liveness = (self.liveness)().await?;
            let (copies, _, span) = Copies::read(&self.store).await?;
            if copies.is_whole(&liveness) {
                let mut reader = Reader::new(&self.store, &self.archive, query, after, span);
                if reader.query.call.is_some() && reader.through < reader.span.moved {
                    let archived = Archived::read(&self.store).await?;
                    reader.has_met_gap = archived.may_lack_latest(liveness.epoch, &reader.through);
                    reader.knows_latest = !reader.has_met_gap;
                }
                return Ok(reader.up_to(copies.published));
            }
            if Instant::now() > deadline {
                return Err(io::Error::other(
                    "the catalog is being rebuilt, and relays have yet to give it back its events: \
                     `panorelay status` names those that it waits for",
                ));
            }
            sleep(PERIOD / 5).await;
        }
    }
}

pub struct Reader {
    store: StoreClient,
    archive: EventArchive,
    query: Query,
    span: Span,
    /// The id at which it began, the last that it has looked at, and the last that it may.
    began: String,
    pub through: String,
    end: String,
    pages: Pages,
    /// The archive's objects that it has yet to read, and the days that it has yet to list, as of an id up to which
    /// the archive was whole.
    pieces: VecDeque<Piece>,
    days: VecDeque<String>,
    listed_for: String,
    has_met_gap: bool,
    /// Whether the catalog names the latest object of each call that has any.
    knows_latest: bool,
}

impl Reader {
    /// One for all that a log has after the id `after`, published or not.
    pub fn new(
        store: &StoreClient,
        archive: &EventArchive,
        query: Query,
        after: &str,
        span: Span,
    ) -> Self {
        let from_ms = query.from_ms.checked_sub(DATE_SLACK_MS);
        let since = from_ms.map(|ms| Event::id_of(ms.saturating_mul(1000).min(10u64.pow(18) - 1)));
        let began = since.unwrap_or_default().max(after.into());
        let (pages, pieces, days, listed_for, has_met_gap) = Default::default();
        Self {
            store: store.clone(),
            archive: archive.clone(),
            query,
            through: began.clone().max(span.removed.clone()),
            end: span.last.clone(),
            span,
            began,
            pages,
            pieces,
            days,
            listed_for,
            has_met_gap,
            knows_latest: false,
        }
    }

    /// Has it stop at this id. The archive has only events that were published.
    pub fn up_to(self, published: String) -> Self {
        Self { end: published.max(self.span.moved.clone()), ..self }
    }

    /// Whether any event from where it began may have expired or been lost.
    pub fn may_be_short(&self) -> bool {
        self.has_met_gap || self.span.may_be_short(&self.began)
    }

    /// Whether any minute from where it began may have had to make room.
    pub fn may_lack_minutes(&self) -> bool {
        self.span.thinned > self.began
    }

    /// The next few events, of which none may be wanted. None at the end.
    pub async fn next(&mut self) -> io::Result<Option<Vec<Event>>> {
        if self.through >= self.end {
            return Ok(None);
        }
        let (mut events, through) = match self.through < self.span.moved {
            true => self.next_archived().await?,
            false => self.next_in_catalog().await?,
        };
        let Query { classes, from_ms, to_ms, .. } = self.query;
        events.retain(|it| {
            let is_next = it.id > self.through && it.id <= self.end;
            is_next && classes.contains(&Class::of(it)) && (from_ms..to_ms).contains(&it.time_ms)
        });
        self.through = through.min(self.end.clone()).max(self.through.clone());
        Ok(Some(events))
    }

    /// Up to `limit` events, or about a megabyte. It also stops when it `is_late`.
    pub async fn page(
        &mut self,
        limit: usize,
        is_late: impl Fn() -> bool,
    ) -> io::Result<Vec<Event>> {
        let (mut page, mut bytes) = (Vec::<Event>::new(), 0);
        while page.len() < limit
            && let Some(events) = self.next().await?
        {
            for event in events {
                bytes += serde_json::to_vec(&event)?.len();
                if let Some(last) =
                    page.last().filter(|_| page.len() == limit || bytes > MAX_REQUEST_BYTES)
                {
                    self.through.clone_from(&last.id);
                    // What it has listed of the archive begins after that.
                    self.listed_for.clear();
                    return Ok(page);
                }
                page.push(event);
            }
            if is_late() {
                break;
            }
        }
        Ok(page)
    }

    /// Whether it has looked at all that there is.
    pub fn is_done(&self) -> bool {
        self.through >= self.end
    }

    async fn next_in_catalog(&mut self) -> io::Result<(Vec<Event>, String)> {
        let Query { call, classes, .. } = &self.query;
        let is_wanted = |class| classes.contains(&class);
        let page =
            self.pages.next(&self.store, call.as_ref(), &self.through, MAX_LIST, is_wanted).await?;
        self.span = Span::read(&self.store).await?;
        if self.span.moved > self.through {
            // Some may have moved to the archive meanwhile.
            return Ok(Default::default());
        }
        Ok(page.map_or((Vec::new(), self.end.clone()), |it| (it.events, it.through)))
    }

    async fn next_archived(&mut self) -> io::Result<(Vec<Event>, String)> {
        let (moved, is_of_all) = (self.span.moved.clone(), self.query.call.is_none());
        let Some(piece) = self.next_piece().await? else {
            self.has_met_gap |= is_of_all;
            return Ok((Vec::new(), moved));
        };
        self.has_met_gap |= is_of_all && piece.after > self.through.clone().max(Event::id_of(0));
        let is_useless = match is_of_all {
            true => piece.hint >= self.query.to_ms,
            false => {
                piece.hint == 0 && self.query.classes.iter().all(|it| Class::OF_RUNS.contains(it))
            }
        };
        let events = if is_useless { Some(Vec::new()) } else { self.archive.read(&piece).await? };
        self.has_met_gap |= events.is_none();
        Ok((events.unwrap_or_default(), piece.last))
    }

    /// Lists a call's objects, and notes whether any that it has yet to read is gone.
    async fn pieces_of_call(&mut self, call: CallName) -> io::Result<Vec<Piece>> {
        // An object is written before the catalog names it.
        let latest = latest::read(&self.store, vec![call.clone()]).await?;
        let has_none = self.knows_latest && latest.values().all(|it| it.last <= self.through);
        let pieces = match self.archive.pieces_of_call(&call).await {
            Err(_) if has_none => Vec::new(),
            pieces => pieces?,
        };
        let present = BTreeSet::from_iter(pieces.iter().map(|it| &it.last));
        let mut named =
            latest.values().map(|it| &it.last).chain(pieces.iter().map(|it| &it.previous));
        self.has_met_gap |= named.any(|last| *last > self.through && !present.contains(last));
        Ok(pieces)
    }

    /// The first object that goes beyond what it has looked at.
    async fn next_piece(&mut self) -> io::Result<Option<Piece>> {
        if self.listed_for != self.span.moved {
            (self.pieces, self.days) = match &self.query.call {
                Some(call) => (self.pieces_of_call(call.clone()).await?.into(), VecDeque::new()),
                None => (VecDeque::new(), self.archive.days().await?.into()),
            };
            let first_day = day_of(&self.through);
            self.days.retain(|day| *day >= first_day);
            self.listed_for.clone_from(&self.span.moved);
        }
        loop {
            match self.pieces.pop_front() {
                Some(piece) if piece.last <= self.through => {}
                Some(piece) => return Ok(Some(piece).filter(|it| it.after < self.span.moved)),
                None => match self.days.pop_front() {
                    Some(day) => self.pieces = self.archive.pieces_of_day(&day).await?.into(),
                    None => return Ok(None),
                },
            }
        }
    }
}
