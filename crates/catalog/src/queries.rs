//! The listings that are under way.

use std::collections::BTreeMap;

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::Manifest;
use panorelay_proto::units::Time;
use panorelay_store::Op;

use crate::interface::{CatalogError, Listing, QueryId, Scope};
use crate::keys;
use crate::lookup::{Lookup, Page};
use crate::outage::{Outage, longest_wait};
use crate::params::params;
use crate::rebuild::Epoch;
use crate::results::Results;
use crate::roster::DiskState;
use crate::view::View;
use crate::{adoption, cluster_id, input, tally};

#[derive(Clone, Debug)]
struct Query {
    scope: Scope,
    fails_at: Time,
    lookup: Lookup,
    /// When to ask the store. Never, while it is being asked.
    due: Time,
}

type Answer = Result<Listing, CatalogError>;

/// The queries of one relay. They run side by side.
#[derive(Clone, Debug, Default)]
pub struct Queries {
    open: BTreeMap<QueryId, Query>,
    pub outage: Outage,
}

impl Queries {
    pub fn list(&mut self, now: Time, id: QueryId, scope: &Scope, lookup: Lookup) {
        let (scope, fails_at) = (scope.clone(), now + params().patience);
        self.open.insert(id, Query { scope, fails_at, lookup, due: now });
    }

    pub fn deadline(&self) -> Time {
        self.open.values().map(|query| query.due).min().unwrap_or(Time::NEVER)
    }

    /// The operations of each query that is due.
    pub fn poll(&mut self, now: Time) -> Vec<(QueryId, Vec<Op>)> {
        let due = self.open.iter_mut().filter(|(_, it)| it.due <= now);
        due.map(|(&id, query)| {
            query.due = Time::NEVER;
            let mut ops = [query.lookup.ops(), cluster_id::get_ids()].concat();
            if let Scope::Expiring(call) = &query.scope {
                ops.push(Op::Get(keys::ADOPTED.into()));
                ops.extend(input::ops(call));
            }
            (id, ops)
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
        if let Ok(read) = &results
            && view.is_ready()
        {
            let (had_heartbeats, roster) = (query.lookup.wants_all_progress, &view.roster);
            if had_heartbeats {
                self.outage.note_heartbeats(read, roster);
            }
            let is_first_look = !had_heartbeats && self.outage.wants_heartbeats(now, roster);
            let must_wait = self.outage.is_unchecked(now, roster);
            if is_first_look || must_wait && now < query.fails_at + longest_wait() {
                query.lookup.wants_all_progress |= is_first_look;
                query.due = if is_first_look { now } else { now + params().heartbeat * 0.2 };
                return None;
            }
            if let Some(relay) = importing {
                results = Err(CatalogError::Importing(relay));
            }
        }
        let mut answer = results.and_then(|it| query.absorb(it, view)).unwrap_or_else(|error| {
            query.due = now + params().min_interval * 2.0;
            (now >= query.fails_at).then_some(Err(error))
        })?;
        if let Ok(listing) = &mut answer {
            let lone_disk = || view.roster.lone_disk_warning().filter(|_| listing.takes.is_empty());
            let unheard = self.outage.warning(&view.roster).or_else(lone_disk);
            listing.warning = listing.warning.take().or(unheard);
        }
        self.open.remove(&id);
        Some(answer)
    }
}

impl Query {
    fn absorb(&mut self, results: &Results, view: &View) -> Result<Option<Answer>, CatalogError> {
        let page = self.lookup.absorb(results);
        let epoch = results.value::<Epoch>(keys::EPOCH)?.filter(|epoch| epoch.is_ready);
        let epoch = epoch.ok_or_else(|| view.rebuilding())?;
        Ok(page?.map(|page| listing(page, &self.scope, &epoch, view, results)))
    }
}

fn listing(
    Page { items, mut damaged, next }: Page,
    scope: &Scope,
    epoch: &Epoch,
    view: &View,
    results: &Results,
) -> Result<Listing, CatalogError> {
    if let Some(error) = damaged.pop() {
        return Err(error);
    }
    let roster = &view.roster;
    let takes: Vec<_> =
        items.iter().map(|it| it.record.listed(&it.key, |it| roster.may_exist(it))).collect();
    let began_ms = takes.iter().map(|take| take.manifest.began_ms).min().flatten();
    let is_later_call = *scope != Scope::All && began_ms > Some(epoch.ready_ms);
    let mut unended = items.iter().zip(&takes).filter(|(_, it)| may_go_on(&it.manifest));
    let of_unended = unended.find_map(|(item, take)| {
        let is_earlier = take.manifest.began_ms <= Some(epoch.ready_ms);
        let of_rebuild = || epoch.doubt_of_unended(roster).filter(|_| is_earlier);
        roster.doubt_of_unended(&item.record.relays()).or_else(of_rebuild)
    });
    let of_empty = || roster.lone_disk_doubt().filter(|_| items.is_empty());
    let of_retired = view.memory.tally.misses(scope, epoch).then(|| tally::MISSED.into());
    let doubt = roster.doubt(scope).or(of_unended).or(of_retired).or_else(of_empty);
    let (foreign, input) = match scope {
        Scope::Expiring(call) => {
            (adoption::foreign(&items, results).collect(), input::read(call, results, roster)?)
        }
        _ => Default::default(),
    };
    Ok(Listing {
        takes,
        next,
        cluster: cluster_id::ids_in(results),
        foreign,
        input,
        with_archive: roster.those(|it| it.has_archive && it.state != DiskState::Removed),
        doubt,
        warning: epoch.warning().filter(|_| !is_later_call),
    })
}

/// Whether a later state of the catalog could have more frames of a take.
fn may_go_on(manifest: &Manifest) -> bool {
    !manifest.deleted && (!manifest.is_closed() || manifest.is_end_presumed())
}
