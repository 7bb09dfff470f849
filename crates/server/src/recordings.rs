//! Recordings as people think of them: one visit, however many takes it had.

mod expiry;
mod finished;
mod notes;
#[cfg(test)]
mod tests;

use std::io;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;

use panorelay_catalog::Terms;
use panorelay_node::clock;
use panorelay_node::recording::operate;
use panorelay_node::tls::Trust;
use panorelay_proto::call::CallName;
use panorelay_proto::recording::Extent;
use panorelay_proto::unit::TakeId;
use panorelay_reader::{Finding, Listing, Request, TakeName, Task, Visit};
use serde::Serialize;
use utoipa::ToSchema;

pub(crate) use self::finished::listed;
use crate::directory::Directory;
use crate::spools::Spooled;

/// The takes of one visit.
#[derive(Clone, Debug, PartialEq, Serialize, ToSchema)]
pub struct Recording {
    /// The call.
    #[schema(value_type = String)]
    pub call: CallName,
    /// It never changes. It is usually its first take's number, which is its camera's date in milliseconds since 1970.
    pub id: u64,
    /// All its takes, oldest first.
    #[schema(value_type = Vec<u64>)]
    pub takes: Vec<TakeId>,
    /// When it began by the relays' wall clocks, in milliseconds since 1970.
    pub began_ms: u64,
    /// About when its last frame was captured, likewise.
    pub end_ms: u64,
    /// How long it plays for.
    pub seconds: f64,
    /// Whether every take is over, and no ingest is about to add to it from its spool.
    pub ended: bool,
    /// Whether every frame that was saved is known to be within reach, and none may be stranded in a spool.
    pub whole: bool,
    /// How many frames its takes have settled. It grows whenever the recording does.
    #[serde(skip)]
    pub settled: u64,
    /// All that is known of it.
    #[serde(skip)]
    pub visit: Visit,
}

/// The recordings of some whole calls.
#[derive(Default)]
pub struct Page {
    /// By call, and then by time.
    pub recordings: Vec<Recording>,
    /// Whether those calls may have more, as when the archive is down.
    pub may_be_short: bool,
    /// The last of those calls, if others follow.
    pub next: Option<CallName>,
}

/// The recordings of a cluster. Every method blocks until the relays have answered.
#[derive(Clone)]
pub struct Recordings {
    /// Addresses of any relays.
    pub entries: Vec<SocketAddr>,
    /// Which relays to believe.
    pub trust: Trust,
    /// What gives the right to read them, or to delete them.
    pub token: String,
    directory: Option<Arc<Directory>>,
    spooled: Spooled,
}

impl Recordings {
    /// The recordings that `token` gives access to, through any of these relays.
    pub fn new(entries: Vec<SocketAddr>, trust: Trust, token: String) -> Self {
        Self { entries, trust, token, directory: None, spooled: Spooled::default() }
    }

    /// Goes by the calls' records for takes that the catalog has yet to place, and by what spools have.
    pub(crate) fn knowing(self, directory: Arc<Directory>, spooled: Spooled) -> Self {
        Self { directory: Some(directory), spooled, ..self }
    }

    /// A page of about so many takes: of one `call`, or of the calls that come `after` one.
    pub fn page(
        &self,
        call: Option<&CallName>,
        after: Option<CallName>,
        takes: usize,
    ) -> io::Result<Page> {
        let request = Request { after, page_takes: takes, ..self.request(call, Task::List) };
        let listing = self.first_page(request)?;
        let visits = self.visits(&listing).into_iter().filter(|it| !it.call.is_notebook());
        let recordings = visits.filter_map(Recording::of).collect();
        let may_be_short = listing.may_hide_takes();
        Ok(Page { recordings, may_be_short, next: listing.next })
    }

    /// Those of one call.
    pub fn of_call(&self, call: &CallName) -> io::Result<Vec<Recording>> {
        Ok(self.visits_of(call)?.0.into_iter().filter_map(Recording::of).collect())
    }

    /// The visits of one call, deleted ones included, and why it may have more.
    pub fn visits_of(&self, call: &CallName) -> io::Result<(Vec<Visit>, Option<String>)> {
        let listing = self.listing_of(call)?;
        Ok((self.visits(&listing), listing.doubt(Some(call))))
    }

    /// The takes of a call that have been deleted.
    pub fn deleted(&self, call: &CallName) -> io::Result<Vec<TakeName>> {
        let takes = self.listing_of(call)?.takes.into_iter();
        Ok(takes.filter(|(_, it)| it.manifest.deleted).map(|(key, _)| TakeName::of(&key)).collect())
    }

    /// Erases a visit for good, or what is left of one that has been deleted. It fails if any of it may remain.
    pub fn delete(&self, visit: &Visit) -> io::Result<()> {
        let requests = visit.deletion(&self.request(Some(&visit.call), Task::Delete));
        let outcomes = Vec::from_iter(requests.into_iter().map(|it| self.carry_out(it)));
        outcomes.into_iter().collect::<io::Result<()>>()?;
        let left = |why| io::Error::other(format!("it is deleted, but a part may be left: {why}"));
        visit.doubt.as_ref().map(left).map_or(Ok(()), Err)
    }

    fn delete_take(&self, call: &CallName, (name, extent): (TakeName, Extent)) -> io::Result<()> {
        let (take, camera, extent) = (Some(name.take), name.camera, Some(extent));
        self.carry_out(Request { take, camera, extent, ..self.request(Some(call), Task::Delete) })
    }

    fn carry_out(&self, request: Request) -> io::Result<()> {
        operate(request, self.trust.clone())?.try_for_each(|finding| finding.map(drop))
    }

    fn request(&self, call: Option<&CallName>, task: Task) -> Request {
        Request::new(self.entries.clone(), self.token.clone(), call.cloned(), task)
    }

    /// The pages of a listing. No call is split between two.
    fn pages(&self, request: Request) -> io::Result<impl Iterator<Item = io::Result<Listing>>> {
        let findings = operate(request, self.trust.clone())?;
        Ok(findings.filter_map(|finding| match finding {
            Ok(Finding::Listed(listing)) => Some(Ok(listing)),
            other => other.err().map(Err),
        }))
    }

    pub(crate) fn listing_of(&self, call: &CallName) -> io::Result<Listing> {
        self.first_page(self.request(Some(call), Task::List))
    }

    fn first_page(&self, request: Request) -> io::Result<Listing> {
        self.pages(Request { is_one_page: true, ..request })?
            .next()
            .ok_or(io::Error::other("the relays listed nothing"))?
    }

    pub(crate) fn visits(&self, listing: &Listing) -> Vec<Visit> {
        let mut visits = visits_in(listing, self.directory.as_deref());
        for of_call in visits.chunk_by_mut(|one, other| one.call == other.call) {
            self.spooled.mark(&terms_of(&of_call[0].call, self.directory.as_deref()), of_call);
        }
        visits
    }
}

/// The visits that a listing has, deleted ones included.
pub(crate) fn visits_in(listing: &Listing, directory: Option<&Directory>) -> Vec<Visit> {
    listing.visits(clock::wall_time().ms(), &|name| terms_of(name, directory))
}

fn terms_of(name: &CallName, directory: Option<&Directory>) -> Terms {
    let call = directory.and_then(|it| it.any_cached(name)).unwrap_or_default();
    let ends_ms = call.ends_ms.iter().map(|it| it.ms()).collect();
    Terms { ends_ms, opened_ms: call.opened_ms, created_s: call.created_s }
}

impl Recording {
    /// What the API says of a visit, unless all of that has been deleted.
    pub fn of(visit: Visit) -> Option<Self> {
        (!visit.parts.is_empty()).then(|| Self {
            call: visit.call.clone(),
            id: visit.id,
            takes: visit.names().map(|name| name.take).collect(),
            began_ms: visit.began_ms(),
            end_ms: visit.end_ms(),
            seconds: visit.seconds(),
            ended: visit.has_ended(),
            whole: visit.is_whole(),
            settled: visit.parts.iter().map(|it| it.settled).sum(),
            visit,
        })
    }

    /// Its takes by their full names, oldest first.
    pub fn names(&self) -> impl Iterator<Item = TakeName> {
        self.visit.names()
    }

    /// From the rank of its first take to that of its last.
    pub fn ranks(&self) -> RangeInclusive<u64> {
        self.visit.ranks()
    }
}
