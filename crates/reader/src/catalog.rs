//! Reading a page of the catalog, through whichever relay reaches it.

use std::collections::BTreeSet;

use panorelay_proto::call::CallName;
use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Found, Key, ListRequest, ListSource, PendingInput};
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::{Time, TimeDelta};

use crate::links::{Links, Reply, TICK, TIMEOUT};
use crate::request::{AdminError, Request};
use crate::round::AnyLister;

/// How long the catalog is tried for. That outlasts an election in its store.
const PATIENCE: TimeDelta = TimeDelta::ms(8000);

/// The catalog's takes of some whole calls.
#[derive(Debug, Default)]
pub(crate) struct CatalogPage {
    pub takes: Vec<Found>,
    /// The last of those calls, if the catalog has more.
    pub through: Option<CallName>,
    /// The relays that have an archive.
    pub with_archive: BTreeSet<RelayId>,
    pub cluster: BTreeSet<u64>,
    pub foreign: BTreeSet<TakeId>,
    pub input: PendingInput,
    pub doubt: Option<String>,
}

/// Reads the catalog until it has all takes of at least one call.
#[derive(Debug)]
pub(crate) struct CatalogRead {
    request: ListRequest,
    lister: AnyLister,
    takes: Vec<Found>,
    foreign: BTreeSet<TakeId>,
    /// That of the first answer, so that no frame slips from a spool into takes that have been read.
    input: Option<PendingInput>,
    /// The relays that have said that they cannot read it, and the latest reason.
    failed: BTreeSet<RelayId>,
    error: Option<String>,
    retry_at: Time,
    patience: TimeDelta,
    /// When it was first put to a relay, or last made progress.
    progressed: Option<Time>,
}

impl CatalogRead {
    pub fn new(now: Time, request: &Request, links: &mut Links) -> Self {
        let patience = if request.task.is_partial() { TIMEOUT } else { PATIENCE };
        let request = ListRequest {
            after: request.cursor(),
            is_for_expiry: request.needs_date || request.must_spare_fronts(),
            limit: Some(request.page_takes),
            ..ListRequest::new(ListSource::Catalog, request.call.clone())
        };
        let (lister, (takes, foreign, input, failed, error)) =
            (AnyLister::new(request.clone(), links), <_>::default());
        Self {
            request,
            lister,
            takes,
            foreign,
            input,
            failed,
            error,
            retry_at: now,
            patience,
            progressed: None,
        }
    }

    pub fn poll(
        &mut self,
        now: Time,
        links: &mut Links,
        net: &mut dyn Net,
    ) -> Option<Result<CatalogPage, AdminError>> {
        while now >= self.retry_at {
            let (found, listed) =
                match self.lister.poll(now, links, |it| !self.failed.contains(&it), net) {
                    Reply::Done(answer) => answer,
                    Reply::Down if self.failed.is_empty() => return Some(Err(links.failure())),
                    // Those that have failed get another turn, rather than wait for dead ones.
                    _ if !self.failed.is_empty() && !self.lister.has_relay() => {
                        self.failed.clear();
                        self.retry_at = now + TICK;
                        break;
                    }
                    Reply::Waiting | Reply::Down => break,
                };
            if listed.error.is_some() {
                self.failed.insert(listed.relay);
                self.error = listed.error;
            } else {
                self.takes.extend(found);
                self.foreign.extend(listed.foreign);
                self.input.get_or_insert(listed.input);
                let through = listed.next.as_ref().map(|next| self.last_call_before(next));
                if through != Some(None) {
                    let mut takes = std::mem::take(&mut self.takes);
                    takes.retain(|it| {
                        listed.next.as_ref().is_none_or(|next| it.manifest.call != next.call)
                    });
                    return Some(Ok(CatalogPage {
                        takes,
                        through: through.flatten(),
                        with_archive: listed.with_archive,
                        cluster: listed.cluster,
                        foreign: std::mem::take(&mut self.foreign),
                        input: self.input.take().unwrap_or_default(),
                        doubt: listed.doubt,
                    }));
                }
                (self.request.after, self.progressed) = (listed.next, Some(now));
            }
            self.lister = AnyLister::new(self.request.clone(), links);
        }
        // Waiting for any relay to answer is not the catalog's fault, and has its own limit.
        if self.error.is_none() && !self.lister.has_relay() && self.progressed.is_none() {
            return None;
        }
        let has_given_up = now - *self.progressed.get_or_insert(now) > self.patience;
        let why = || self.error.clone().unwrap_or_else(|| "it did not answer".into());
        has_given_up.then(|| Err(AdminError::NoCatalog(why())))
    }

    /// The last call that is whole, if the catalog goes on after `cursor`.
    fn last_call_before(&self, cursor: &Key) -> Option<CallName> {
        let calls = self.takes.iter().map(|found| &found.manifest.call);
        calls.filter(|&call| *call < cursor.call).max().cloned()
    }
}
