//! Undoes what an outage has done to a viewer's relays: a standby in its edge's zone, or an edge or a
//! standby in another region.
//!
//! The relay that is badly placed knows it, whatever has led there. It asks the call's home for a better
//! one every few seconds, and the viewer keeps the old until the new one answers.

use panorelay_proto::call::CallName;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::{Endpoint, Member};
use panorelay_proto::placement;
use panorelay_proto::wire::{Constraints, Message, Migration, MigrationCause};

use super::context::{Context, ShardState};
use super::events::{EventKind, RelayEvent};
use super::session::ViewerSession;
use crate::params::session::params;

/// Where a viewer that has come upon an overloaded relay should rather look for a call which is not here. After
/// an outage, each relay that its viewers find by chance would otherwise link with several others, and pull it.
pub(super) fn likelier_host(call: &CallName, cx: &Context<'_>) -> Option<Migration> {
    let (shard, now) = (&*cx.shard, cx.now);
    if !shard.peers.overload.holds(now) {
        return None;
    }
    let this = &shard.config.member;
    let best = placement::rank_from(&this.region, call, &shard.members, 2);
    let is_fit = |it: &&&Member| it.shares_region_with(this) && shard.peers.is_heard(now, it.id);
    let host = best.iter().find(is_fit).filter(|_| best.iter().all(|it| it.id != this.id))?;
    let (endpoint, cause) = (placement::router(call, host), MigrationCause::Stray);
    Some(Migration { endpoint, beside: None, cause })
}

impl ViewerSession {
    /// Asks for a relay to take this one's place, if that is due and this one is badly placed.
    pub fn review_placement(&mut self, conn: ConnId, cx: &mut Context<'_>) {
        // Half of the bucket is left to viewers who have no standby at all.
        let has_turn = cx.shard.moves.is_rested(cx.now + params().move_burst * 0.5);
        if cx.now < self.placement.review_at
            || self.placement.assign_pending
            || !has_turn
            || cx.shard.peers.overload.holds(cx.now)
        {
            return;
        }
        self.placement.review_at = cx.now + params().migration_rest;
        let wanted = match self.active_feed(cx.now) {
            Some(_) => self.better_edge(cx.shard),
            None => self.better_standby(cx.shard).filter(|_| self.is_present(cx.now)),
        };
        if let Some(constraints) = wanted {
            cx.shard.moves.spend(cx.now, params().move_interval * 2.0);
            self.placement.relocation = Some(Box::new(constraints.clone()));
            self.ask(conn, constraints, cx);
        }
    }

    fn better_edge(&self, shard: &ShardState) -> Option<Constraints> {
        let first = shard.member(self.credentials.referrer().or(self.placement.first_edge)?)?;
        let constraints = Constraints { only_near: Some(first.id), ..Constraints::default() };
        (!first.shares_region_with(&shard.config.member)).then_some(constraints)
    }

    fn better_standby(&self, shard: &ShardState) -> Option<Constraints> {
        let (this, edge) = (&shard.config.member, shard.member(self.placement.beside?)?);
        let is_misplaced = !this.shares_region_with(edge)
            || (this.shares_zone_with(edge) && edge.has_other_zones(&shard.members));
        let (edge, avoid) = (Some(edge.id), Vec::new());
        is_misplaced.then_some(Constraints { edge, avoid, only_near: edge })
    }

    /// Asks the viewer to move to the relay that was found for these `constraints`.
    pub fn relocate(
        &self,
        conn: ConnId,
        constraints: &Constraints,
        endpoint: Endpoint,
        cx: &mut Context<'_>,
    ) {
        let (beside, cause) = (constraints.edge, MigrationCause::Placement);
        if beside.is_none_or(|edge| self.placement.beside == Some(edge)) {
            let kind = EventKind::Migration(cause);
            cx.shard.events.push(RelayEvent::of_call(kind, &self.call, Some(cx.shard.id())));
            cx.net.send(conn, Message::Migrate(Migration { endpoint, beside, cause }));
        }
    }
}
