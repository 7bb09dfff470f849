//! The lookups that are under way: listings for readers, and searches for new takes' ranks.

use std::collections::BTreeMap;

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Key, Manifest};
use panorelay_proto::units::Time;
use panorelay_store::Op;

use crate::interface::{CatalogError, Listing, QueryId, Scope};
use crate::keys;
use crate::lookup::{Lookup, MAX_PAGE, Page};
use crate::outage::{Outage, longest_wait};
use crate::params::params;
use crate::rank::Ranking;
use crate::rebuild::Epoch;
use crate::results::Results;
use crate::roster::DiskState;
use crate::view::View;

#[derive(Clone, Debug)]
enum Purpose {
    Listing { scope: Scope, fails_at: Time },
    Rank(Ranking),
}

#[derive(Clone, Debug)]
struct Query {
    purpose: Purpose,
    lookup: Lookup,
    /// When to ask the store. Never, while it is being asked.
    due: Time,
}

/// The outcome of a query.
pub enum Answer {
    Listed(Result<Listing, CatalogError>),
    Ranked(Key, u64),
}

/// The queries of one relay. They run side by side.
#[derive(Clone, Debug, Default)]
pub struct Queries {
    open: BTreeMap<QueryId, Query>,
    pub outage: Outage,
}

impl Queries {
    pub fn list(&mut self, now: Time, id: QueryId, scope: &Scope, lookup: Lookup) {
        let purpose = Purpose::Listing { scope: scope.clone(), fails_at: now + params().patience };
        self.open.insert(id, Query { purpose, lookup, due: now });
    }

    pub fn rank(&mut self, now: Time, id: QueryId, manifest: &Manifest, began: Time) {
        let lookup = Lookup::new(&Scope::Call(manifest.call.clone()), None, MAX_PAGE);
        let purpose = Purpose::Rank(Ranking::new(manifest, began));
        self.open.insert(id, Query { purpose, lookup, due: now });
    }

    /// While the store is not `reachable`, ranks wait, so that an outage does not multiply requests.
    pub fn deadline(&self, reachable: bool) -> Time {
        let may_run = self.open.values().filter(|query| query.may_run(reachable));
        may_run.map(|query| query.due).min().unwrap_or(Time::NEVER)
    }

    /// The operations of each query that is due.
    pub fn poll(&mut self, now: Time, reachable: bool) -> Vec<(QueryId, Vec<Op>)> {
        let due = self.open.iter_mut().filter(|(_, it)| it.due <= now && it.may_run(reachable));
        due.map(|(&id, query)| {
            query.due = Time::NEVER;
            (id, query.lookup.ops())
        })
        .collect()
    }

    /// Takes in a reply. Listings wait while a relay is `importing` takes.
    pub fn absorb(
        &mut self,
        now: Time,
        id: QueryId,
        mut results: Result<&Results, CatalogError>,
        view: &View,
        importing: Option<RelayId>,
    ) -> Option<Answer> {
        let query = self.open.get_mut(&id)?;
        query.due = now;
        if let (Ok(read), Purpose::Listing { fails_at, .. }) = (&results, &query.purpose)
            && view.is_ready()
        {
            let (had_heartbeats, roster) = (query.lookup.wants_all_progress, &view.roster);
            if had_heartbeats {
                self.outage.note_heartbeats(read, roster);
            }
            let is_first_look = !had_heartbeats && self.outage.wants_heartbeats(now, roster);
            let must_wait = self.outage.is_unchecked(now, roster);
            if is_first_look || must_wait && now < *fails_at + longest_wait() {
                query.lookup.wants_all_progress |= is_first_look;
                query.due = if is_first_look { now } else { now + params().heartbeat * 0.2 };
                return None;
            }
            if let Some(relay) = importing {
                results = Err(CatalogError::Importing(relay));
            }
        }
        let mut answer =
            results.and_then(|it| query.absorb(now, it, view)).unwrap_or_else(|error| {
                query.due = now + params().min_interval * 2.0;
                let is_over =
                    matches!(query.purpose, Purpose::Listing { fails_at, .. } if now >= fails_at);
                is_over.then_some(Answer::Listed(Err(error)))
            })?;
        if let Answer::Listed(Ok(listing)) = &mut answer {
            let lone_disk = || view.roster.lone_disk_warning().filter(|_| listing.takes.is_empty());
            let unheard = self.outage.warning(&view.roster).or_else(lone_disk);
            listing.warning = listing.warning.take().or(unheard);
        }
        self.open.remove(&id);
        Some(answer)
    }
}

impl Query {
    fn may_run(&self, reachable: bool) -> bool {
        reachable || matches!(self.purpose, Purpose::Listing { .. })
    }

    fn absorb(
        &mut self,
        now: Time,
        results: &Results,
        view: &View,
    ) -> Result<Option<Answer>, CatalogError> {
        let page = self.lookup.absorb(results);
        match &mut self.purpose {
            Purpose::Listing { scope, .. } => {
                let epoch = results.value::<Epoch>(keys::EPOCH)?.filter(|epoch| epoch.is_ready);
                let epoch = epoch.ok_or_else(|| view.rebuilding())?;
                Ok(page?.map(|page| Answer::Listed(listing(page, scope, &epoch, view))))
            }
            Purpose::Rank(ranking) => {
                let answer =
                    |ranking: &Ranking| Answer::Ranked(ranking.key.clone(), ranking.rank());
                // Another relay's damaged progress must not keep this take from being saved.
                let Ok(page) = page else { return Ok(Some(answer(ranking))) };
                let Some(Page { mut items, next, .. }) = page else { return Ok(None) };
                items.retain(|other| other.key != ranking.key && !other.record.deleted);
                items.iter().for_each(|it| ranking.compare_with(now, &it.record.manifest(&it.key)));
                self.lookup =
                    Lookup::new(&Scope::Call(ranking.key.call.clone()), next.as_ref(), MAX_PAGE);
                Ok(next.is_none().then(|| answer(ranking)))
            }
        }
    }
}

fn listing(
    Page { items, mut damaged, next }: Page,
    scope: &Scope,
    epoch: &Epoch,
    view: &View,
) -> Result<Listing, CatalogError> {
    if let Some(error) = damaged.pop() {
        return Err(error);
    }
    let roster = &view.roster;
    let takes: Vec<_> =
        items.iter().map(|it| it.record.listed(&it.key, |it| roster.may_exist(it))).collect();
    let began_ms = takes.iter().map(|take| take.manifest.began_ms).min().flatten();
    let is_later_call = *scope != Scope::All && began_ms > Some(epoch.ready_ms);
    Ok(Listing {
        takes,
        next,
        with_archive: roster.those(|it| it.has_archive && it.state != DiskState::Removed),
        doubt: roster.doubt(scope),
        warning: epoch.warning().filter(|_| !is_later_call),
    })
}
