//! Answering listings, only so many takes in each tick, so that no reader can hold up saving.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Bound;

use panorelay_catalog::{CatalogError, Listing, MAX_PAGE, QueryId, Scope};
use panorelay_proto::access::{Authority, Right};
use panorelay_proto::call::CallName;
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::member::Member;
use panorelay_proto::recording::{
    ArchiveReport, Found, FrameSet, Holding, Key, ListRequest, ListSource, Listed, RecorderHello,
    RecorderMessage, Uncertainty,
};
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Refusal, misbehaved};

use super::access;
use crate::archive::{ArchiveMode, ArchiveRequest, ArchivedTakes};
use crate::archiving::Archiver;
use crate::catalog_link::{CatalogLink, NOT_STARTED};
use crate::params::params;
use crate::takes::{TakeState, Takes};

/// The most pages that a relay asks the archive for at once. It asks the catalog for four times as many.
const MAX_ARCHIVE_LISTINGS: usize = 4;

/// What listings are answered from.
pub(crate) struct Sources<'a> {
    pub now: Time,
    pub wall_clock_ms: u64,
    pub authority: &'a dyn Authority,
    pub members: &'a [Member],
    pub takes: &'a Takes,
    pub archiver: &'a mut Archiver,
    pub catalog: &'a mut CatalogLink,
}

/// The listings that are under way, in the order of their next turns.
#[derive(Debug, Default)]
pub(crate) struct Listings {
    queue: VecDeque<PendingListing>,
    archive_listings: usize,
    catalog_queries: BTreeSet<QueryId>,
    /// How many takes have been gone through in this tick.
    spent: usize,
}

#[derive(Debug, PartialEq)]
enum Stage {
    /// Its source is to be asked for more.
    Due,
    AskedCatalog(QueryId),
    AskedArchive,
    /// Its source has no more.
    Ended,
}

#[derive(Debug)]
struct PendingListing {
    conn: ConnId,
    /// The client's credentials.
    hello: RecorderHello,
    /// What is left to ask the source for.
    request: ListRequest,
    is_first_page: bool,
    stage: Stage,
    /// The takes that have yet to be sent.
    found: VecDeque<Found>,
    outcome: Listed,
    /// The last call whose right was checked, and whether it may be read.
    checked: Option<(CallName, bool)>,
}

impl Listings {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn has(&self, conn: ConnId) -> bool {
        self.queue.iter().any(|listing| listing.conn == conn)
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.queue.retain(|listing| listing.conn != conn);
    }

    pub fn renew_budget(&mut self) {
        self.spent = 0;
    }

    /// Queues a listing whose right has been checked.
    pub fn begin(
        &mut self,
        conn: ConnId,
        hello: RecorderHello,
        request: ListRequest,
    ) -> Result<(), Refusal> {
        if self.has(conn) {
            return Err(misbehaved("one listing at a time"));
        }
        let stage = if request.limit == Some(0) { Stage::Ended } else { Stage::Due };
        let checked = request.call.clone().map(|call| (call, true));
        let (found, outcome) = Default::default();
        self.queue.push_back(PendingListing {
            conn,
            hello,
            is_first_page: request.after.is_none(),
            request,
            stage,
            found,
            outcome,
            checked,
        });
        Ok(())
    }

    /// Takes in a page of the catalog.
    pub fn on_catalog(&mut self, query: QueryId, page: Result<Listing, CatalogError>) {
        self.catalog_queries.remove(&query);
        let asker = self.queue.iter_mut().find(|it| it.stage == Stage::AskedCatalog(query));
        let Some(listing) = asker else { return };
        match page {
            Ok(Listing { takes, next, with_archive, cluster, foreign, input, doubt }) => {
                listing.outcome.foreign.extend(foreign);
                if listing.request.after.is_none() {
                    listing.outcome.input = input;
                }
                listing.outcome.cluster = cluster;
                listing.outcome.doubt = doubt.or(listing.outcome.doubt.take());
                listing.outcome.with_archive.extend(with_archive);
                listing.add_page(takes, next);
            }
            Err(why) => listing.fail(why.to_string()),
        }
    }

    /// Takes in the archive's answer.
    pub fn on_archive(
        &mut self,
        conn: ConnId,
        listed: Result<ArchivedTakes, String>,
        report: ArchiveReport,
    ) {
        self.archive_listings -= 1;
        let Some(listing) = self.queue.iter_mut().find(|listing| listing.conn == conn) else {
            return;
        };
        let report = listing.outcome.archive.insert(report);
        match listed {
            Ok(ArchivedTakes { manifests, damaged, next }) => {
                let (copies, uncertainty) = (Vec::new(), Uncertainty::default());
                let found = |manifest| Found {
                    manifest,
                    copies: copies.clone(),
                    uncertainty: uncertainty.clone(),
                    has_camera: false,
                    has_writer: false,
                };
                report.damaged = damaged;
                listing.found.extend(manifests.into_iter().map(found));
                (listing.outcome.next, listing.stage) = (next, Stage::Ended);
            }
            Err(why) => listing.fail(why),
        }
    }

    /// Gives listings their turns, until all have had one or the tick's budget is spent.
    pub fn advance(&mut self, sources: &mut Sources<'_>, net: &mut dyn Net) {
        for _ in 0..self.queue.len() {
            let has_budget = self.spent < params().takes_per_tick;
            let Some(mut listing) = self.queue.pop_front_if(|_| has_budget) else { break };
            if listing.stage == Stage::Due && listing.found.is_empty() {
                self.ask_source(&mut listing, sources);
            }
            self.spent += listing.send_takes(params().takes_per_tick - self.spent, sources, net);
            if listing.stage == Stage::Ended && listing.found.is_empty() {
                listing.finish(sources, net);
            } else {
                self.queue.push_back(listing);
            }
        }
    }

    /// Asks for a listing's next page, unless its source is busy with others.
    fn ask_source(&mut self, listing: &mut PendingListing, sources: &mut Sources<'_>) {
        let ListRequest { source, call, after, limit, is_for_expiry, .. } = listing.request.clone();
        let limit = limit.unwrap_or(usize::MAX).min(MAX_PAGE);
        match source {
            ListSource::Disk => {
                let (takes, next) = page_of_disk(sources.takes, &listing.request, limit);
                listing.add_page(takes, next);
            }
            ListSource::Archive if sources.archiver.mode == ArchiveMode::Off => {
                listing.stage = Stage::Ended
            }
            ListSource::Archive if self.archive_listings < MAX_ARCHIVE_LISTINGS => {
                self.archive_listings += 1;
                sources
                    .archiver
                    .requests
                    .push(ArchiveRequest::List(listing.conn, listing.request.clone()));
                listing.stage = Stage::AskedArchive;
            }
            ListSource::Catalog if self.catalog_queries.len() < 4 * MAX_ARCHIVE_LISTINGS => {
                let Some(catalog) = sources.catalog.ask() else {
                    return listing.fail(NOT_STARTED.into());
                };
                let of_call = if is_for_expiry { Scope::Expiring } else { Scope::Call };
                let query =
                    catalog.list(sources.now, call.map_or(Scope::All, of_call), after, limit);
                self.catalog_queries.insert(query);
                listing.stage = Stage::AskedCatalog(query);
            }
            ListSource::Archive | ListSource::Catalog => {}
        }
    }
}

impl PendingListing {
    /// Takes in a page, and where the one after it begins if there is one.
    fn add_page(&mut self, takes: Vec<Found>, next: Option<Key>) {
        self.request.limit = self.request.limit.map(|limit| limit.saturating_sub(takes.len()));
        self.found.extend(takes);
        if next.is_some() && self.request.limit != Some(0) {
            (self.request.after, self.stage) = (next, Stage::Due);
        } else {
            (self.outcome.next, self.stage) = (next, Stage::Ended);
        }
    }

    fn fail(&mut self, why: String) {
        (self.outcome.error, self.stage) = (Some(why), Stage::Ended);
    }

    fn may_read(&mut self, authority: &dyn Authority, call: &CallName) -> bool {
        self.checked.take_if(|(checked, _)| checked != call);
        let check =
            || (call.clone(), access::check(authority, &self.hello, Right::Read, call).is_ok());
        self.checked.get_or_insert_with(check).1
    }

    /// Goes through at most `most` takes, and sends those that the client may read. Returns how many.
    fn send_takes(&mut self, most: usize, sources: &Sources<'_>, net: &mut dyn Net) -> usize {
        let count = most.min(self.found.len());
        for mut found in Vec::from_iter(self.found.drain(..count)) {
            if self.may_read(sources.authority, &found.manifest.call) {
                let own = sources.takes.get(&found.manifest.key());
                found.has_camera = own.is_some_and(|take| take.chains_from().is_some());
                RecorderMessage::Found(found).send(self.conn, net);
            }
        }
        count
    }

    fn finish(mut self, sources: &Sources<'_>, net: &mut dyn Net) {
        let mut outcome = Listed {
            relay: sources.takes.me,
            members: if self.is_first_page { sources.members.to_vec() } else { Vec::new() },
            wall_clock_ms: sources.wall_clock_ms,
            hides_takes: self.request.source == ListSource::Disk
                && sources.takes.unread.hides_takes,
            ..std::mem::take(&mut self.outcome)
        };
        outcome
            .with_archive
            .extend((sources.archiver.mode != ArchiveMode::Off).then_some(outcome.relay));
        if let Some(ArchiveReport { damaged, .. }) = &mut outcome.archive {
            damaged.retain(|key| self.may_read(sources.authority, &key.call));
            damaged.truncate(ArchiveReport::MAX_DAMAGED);
        }
        RecorderMessage::Listed(outcome).send(self.conn, net);
    }
}

/// Up to `limit` of the relay's own takes, and where the next page begins if there are more.
fn page_of_disk(
    takes: &Takes,
    ListRequest { call, after, through, .. }: &ListRequest,
    limit: usize,
) -> (Vec<Found>, Option<Key>) {
    let first = call.as_ref().map(|call| Key::of_call(call).into_inner().0);
    let start = match after.clone().filter(|after| Some(after) >= first.as_ref()) {
        Some(after) => Bound::Excluded(after),
        None => first.map_or(Bound::Unbounded, Bound::Included),
    };
    let rest = takes.all.range((start, Bound::Unbounded));
    let last = call.as_ref().or(through.as_ref());
    let mut rest = rest.take_while(|(key, _)| last.is_none_or(|last| key.call <= *last));
    let page =
        Vec::from_iter(rest.by_ref().take(limit).map(|(key, take)| on_disk(takes, key, take)));
    let next = rest.next().and(page.last()).map(|last| last.manifest.key());
    (page, next)
}

fn on_disk(takes: &Takes, key: &Key, take: &TakeState) -> Found {
    let unconfirmed = takes.unread.unconfirmed.get(key).filter(|_| !take.manifest().deleted);
    let uncertainty = Uncertainty {
        has_more: take.held.run_count() > FrameSet::MAX_RUNS || takes.has_more(key),
        is_doubtful: takes.unread.doubtful.contains(key),
        unconfirmed: unconfirmed
            .map(|it| it.without(&take.held).within_limit())
            .unwrap_or_default(),
    };
    let (disk, frames) = (takes.disk.unwrap_or_default(), take.held.clone().within_limit());
    let copies = vec![Holding { relay: takes.me, disk, frames }];
    Found {
        manifest: take.manifest().clone(),
        copies,
        uncertainty,
        has_camera: false,
        has_writer: false,
    }
}
