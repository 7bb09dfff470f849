//! Finding out what is saved of a page of calls, and where it is.
//!
//! The catalog is read first, then its holders are asked, and the archive is listed last. Frames move
//! from disks to the archive, never back. So in this order nothing can slip between two answers.

use std::collections::BTreeSet;

use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Found, ListRequest, ListSource, Listed, RecorderMessage};
use panorelay_proto::units::Time;

use crate::catalog::{CatalogPage, CatalogRead};
use crate::links::{Answer, Links, Reply};
use crate::listing::{ArchiveAnswer, Copies, Listing};
use crate::request::{AdminError, Request, Task};
use crate::round::{AnyLister, Round};

/// The archive counts as down once so many relays have failed to list it.
const ARCHIVE_TRIES: usize = 3;

#[derive(Debug)]
enum Stage {
    Catalog(Box<CatalogRead>),
    Holders(Box<Round>),
    Archive(Box<AnyLister>),
}

/// Makes one [`Listing`].
pub(crate) struct Lookup {
    request: Request,
    stage: Stage,
    listing: Listing,
    /// The relays that have an archive.
    with_archive: BTreeSet<RelayId>,
    /// Those of them that have failed to list it.
    without_answer: BTreeSet<RelayId>,
    /// Holders whose addresses no relay has given yet.
    unplaced: BTreeSet<RelayId>,
    /// Whether every member is asked, and not only the listed holders.
    asks_all: bool,
    /// What disks have of takes that are not in the catalog. The archive may yet name them.
    unlisted: Vec<(RelayId, Found)>,
}

impl Lookup {
    pub fn new(now: Time, request: Request, links: &mut Links) -> Self {
        let stage = Stage::Catalog(Box::new(CatalogRead::new(now, &request, links)));
        let (listing, with_archive, without_answer, unplaced, unlisted) = Default::default();
        let asks_all = request.task.is_partial();
        Self { request, stage, listing, with_archive, without_answer, unplaced, asks_all, unlisted }
    }

    /// A second look, for frames that the first did not find. The catalog lists some copies late, so
    /// it asks every member.
    pub fn second(now: Time, request: Request, links: &mut Links) -> Self {
        Self { asks_all: true, ..Self::new(now, request, links) }
    }

    /// Does whatever the answers so far allow. Returns the outcome, once.
    pub fn poll(
        &mut self,
        now: Time,
        links: &mut Links,
        net: &mut dyn Net,
    ) -> Option<Result<Listing, AdminError>> {
        if let Stage::Catalog(read) = &mut self.stage {
            match read.poll(now, links, net)? {
                Ok(page) => self.on_catalog(page),
                Err(AdminError::NoCatalog(why)) if self.request.task.is_partial() => {
                    self.listing.catalog_error = Some(why)
                }
                Err(error) => return Some(Err(error)),
            }
            if self.request.task == Task::ListCatalog {
                return Some(Ok(std::mem::take(&mut self.listing)));
            }
            self.stage = Stage::Holders(Box::new(self.ask_holders(links)));
        }
        if let Stage::Holders(_) = self.stage {
            self.poll_holders(now, links, net)?;
            self.ask_archive(links);
        }
        while let Stage::Archive(lister) = &mut self.stage
            && self.without_answer.len() < self.with_archive.len().min(ARCHIVE_TRIES)
            && self.listing.archive != ArchiveAnswer::Listed
        {
            self.listing.archive = ArchiveAnswer::Silent;
            let will_do =
                |it| self.with_archive.contains(&it) && !self.without_answer.contains(&it);
            match lister.poll(now, links, will_do, net) {
                Reply::Waiting => return None,
                Reply::Down => break,
                Reply::Done((found, listed)) => self.on_archive(found, *listed, links),
            }
        }
        let mut listing = std::mem::take(&mut self.listing);
        for (relay, found) in self.unlisted.drain(..) {
            listing.add_from_disk(relay, found, false);
        }
        listing.narrow(&self.request);
        (listing.refused, listing.date_ms) = (links.refused.clone(), links.agreed_date_ms());
        Some(Ok(listing))
    }

    fn on_catalog(
        &mut self,
        CatalogPage { takes, through, with_archive, cluster, foreign, input, doubt }: CatalogPage,
    ) {
        (self.listing.catalog_doubt, self.listing.cluster) = (doubt, cluster);
        (self.listing.foreign, self.listing.input) = (foreign, input);
        if !self.request.needs_date {
            // Only an expiry may pass over the holders that the catalog does not hear from.
            self.listing.input.unheard.clear();
        }
        takes.into_iter().for_each(|found| self.listing.add_from_catalog(found));
        self.listing.narrow(&self.request);
        self.listing.next = through;
        (self.listing.has_read_catalog, self.with_archive) = (true, with_archive);
    }

    /// Begins with the holders that the catalog names.
    fn ask_holders(&mut self, links: &mut Links) -> Round {
        let holders = self.listing.kept().flat_map(|copies| copies.listed.keys());
        self.listing.silent = holders.copied().collect();
        // An expiry lists call after call, and would wait for a dead relay each time.
        let asked = &self.listing.silent - &self.listing.input.unheard;
        let unplaced = asked.iter().filter(|it| !links.members.contains_key(it));
        self.unplaced = unplaced.copied().collect();
        let question = links.question(RecorderMessage::List(self.page_of(ListSource::Disk)));
        Round::new(question, asked)
    }

    /// None while it is worth waiting for more of them.
    fn poll_holders(&mut self, now: Time, links: &mut Links, net: &mut dyn Net) -> Option<()> {
        let Stage::Holders(round) = &mut self.stage else { return None };
        round.waiting.extend(self.unplaced.extract_if(.., |it| links.members.contains_key(it)));
        for (relay, answer) in round.poll(now, links, net) {
            if let Answer::Listed(found, listed) = answer {
                self.on_holder(relay, found, &listed);
            }
        }
        let (Stage::Holders(round), task) = (&mut self.stage, self.request.task) else {
            return None;
        };
        let lacks_date = self.request.needs_date && links.agreed_date_ms().is_none();
        if self.asks_all || lacks_date && round.waiting.is_empty() {
            // Any relay may know of members that the entry does not.
            let Listing { answered, silent, .. } = &mut self.listing;
            let members = links.members.keys().copied();
            round.waiting.extend(members.filter(|it| !answered.contains(it) && silent.insert(*it)));
        }
        let is_seeking = self.unplaced.iter().any(|it| links.members.contains_key(it))
            || !self.unplaced.is_empty()
                && round.waiting.is_empty()
                && !has_enough(&self.listing, task)
                && links.seek_members(now, net);
        // Any holder may have heard from a camera later than the catalog has.
        let may_grow = |it: &Copies| !it.manifest.is_ended_by_camera();
        let is_expiry = self.request.needs_date && self.request.call.is_some();
        let needs_all =
            (is_expiry || self.request.must_spare_cameras()) && self.listing.kept().any(may_grow);
        let is_enough = has_enough(&self.listing, task) && !lacks_date && !needs_all;
        (round.is_over(now, links, is_enough) && !is_seeking).then_some(())
    }

    fn on_holder(&mut self, relay: RelayId, found: Vec<Found>, listed: &Listed) {
        let Self { listing, request, .. } = self;
        self.with_archive.extend(&listed.with_archive);
        if listed.error.is_some() {
            return;
        }
        listing.silent.remove(&relay);
        listing.answered.insert(relay);
        for found in found {
            if request.task.is_partial() || listing.takes.contains_key(&found.manifest.key()) {
                listing.add_from_disk(relay, found, request.task.is_partial());
            } else {
                self.unlisted.push((relay, found));
            }
        }
        for copies in listing.takes.values_mut().filter(|_| listed.hides_takes) {
            if copies.listed.contains_key(&relay) && !copies.held.contains_key(&relay) {
                copies.has_more.insert(relay);
            }
        }
    }

    /// Asks for the calls of the catalog's page.
    fn page_of(&self, source: ListSource) -> ListRequest {
        ListRequest {
            after: self.request.cursor(),
            through: self.listing.next.clone(),
            ..ListRequest::new(source, self.request.call.clone())
        }
    }

    fn ask_archive(&mut self, links: &mut Links) {
        let limit = Some(self.request.page_takes);
        let request = ListRequest { limit, ..self.page_of(ListSource::Archive) };
        self.stage = Stage::Archive(Box::new(AnyLister::new(request, links)));
    }

    fn on_archive(&mut self, found: Vec<Found>, listed: Listed, links: &mut Links) {
        let Some(report) = listed.archive.filter(|_| listed.error.is_none()) else {
            self.without_answer.insert(listed.relay);
            return self.ask_archive(links);
        };
        let listing = &mut self.listing;
        listing.has_other_archives = report.is_unshared && self.with_archive.len() > 1;
        listing.add_from_archive(found.into_iter().map(|found| found.manifest), report);
        if let Some(last) = listed.next {
            // The archive's page ends before the catalog's, whose other calls go on the next.
            listing.takes.retain(|key, _| key.call <= last.call);
            listing.next = Some(last.call);
        }
        let mut others = self
            .with_archive
            .difference(&self.without_answer)
            .copied()
            .filter(|&relay| relay != listed.relay);
        let spare = others.find(|&relay| links.conn_of(relay).is_some());
        listing.gateways = spare.into_iter().chain([listed.relay]).collect();
    }
}

/// Whether the task can do without the holders that have yet to answer.
fn has_enough(listing: &Listing, task: Task) -> bool {
    let is_covered = |copies: &Copies| {
        let (once, twice) = copies.once_and_twice();
        let on_disks = copies.manifest.saved.without(&copies.manifest.archived.frames);
        copies.manifest.deleted || if task == Task::List { twice } else { once }.covers(&on_disks)
    };
    match task {
        Task::List | Task::Fetch => listing.takes.values().all(is_covered),
        Task::ListCatalog | Task::Delete => true,
        Task::FetchPartial | Task::FetchUnconfirmed | Task::Verify => false,
    }
}
