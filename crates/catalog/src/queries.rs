//! The listings that are under way.

use std::collections::BTreeMap;

use panorelay_proto::member::RelayId;
use panorelay_proto::units::Time;
use panorelay_store::Op;

use crate::interface::{CatalogError, Listing, QueryId, Scope};
use crate::keys;
use crate::lookup::{Lookup, Page};
use crate::params::params;
use crate::rebuild::Epoch;
use crate::results::Results;
use crate::roster::DiskState;
use crate::view::View;
use crate::{adoption, cluster_id, doubt, input};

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

    /// Has a query ask again shortly, if it `should_wait` and has not waited too long. Says whether it does.
    pub fn put_off(
        &mut self,
        now: Time,
        id: QueryId,
        should_wait: impl Fn(&Scope) -> bool,
    ) -> bool {
        let has_time = |it: &Query| now < it.fails_at + params().relay_timeout * 2.0;
        let query = self.open.get_mut(&id).filter(|it| has_time(it) && should_wait(&it.scope));
        query.map(|it| it.due = now + params().min_interval * 2.0).is_some()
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
        if let Some(relay) = importing.filter(|_| results.is_ok() && view.is_ready()) {
            results = Err(CatalogError::Importing(relay));
        }
        let answer = results.and_then(|it| query.absorb(it, view)).unwrap_or_else(|error| {
            query.due = now + params().min_interval * 2.0;
            (now >= query.fails_at).then_some(Err(error))
        })?;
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
    let doubt = doubt::first(scope, epoch, roster, view.memory.tally.judge(scope, epoch));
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
    })
}
