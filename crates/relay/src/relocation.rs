//! Undoes what an outage has done to a viewer's relays: a standby in its edge's zone, or an edge or a
//! standby in another region.
//!
//! The relay that is badly placed knows it, whatever has led there. It asks the call's home for a better
//! one every few seconds, and the viewer keeps the old until the new one answers.

use panorelay_proto::machine::ConnId;
use panorelay_proto::member::Endpoint;
use panorelay_proto::wire::{Constraints, Message, Migration, MigrationCause};

use super::context::{Context, ShardState};
use super::events::{EventKind, RelayEvent};
use super::session::ViewerSession;
use crate::params::session::params;

impl ViewerSession {
    /// Asks for a relay to take this one's place, if that is due and this one is badly placed.
    pub fn review_placement(&mut self, conn: ConnId, cx: &mut Context<'_>) {
        // Half of the bucket is left to viewers who have no standby at all.
        let has_turn = cx.shard.moves.is_rested(cx.now + params().move_burst * 0.5);
        if cx.now < self.review_placement_at || self.assign_pending || !has_turn {
            return;
        }
        self.review_placement_at = cx.now + params().migration_rest;
        let wanted = match self.active_feed(cx.now) {
            Some(_) => self.better_edge(cx.shard),
            None => self.better_standby(cx.shard).filter(|_| self.is_present(cx.now)),
        };
        if let Some(constraints) = wanted {
            cx.shard.moves.spend(cx.now, params().move_interval * 2.0);
            self.relocation = Some(Box::new(constraints.clone()));
            self.ask(conn, constraints, cx);
        }
    }

    fn better_edge(&self, shard: &ShardState) -> Option<Constraints> {
        let first = shard.member(self.credentials.referrer().or(self.first_edge)?)?;
        let constraints = Constraints { only_near: Some(first.id), ..Constraints::default() };
        (!first.shares_region_with(&shard.config.member)).then_some(constraints)
    }

    fn better_standby(&self, shard: &ShardState) -> Option<Constraints> {
        let (this, edge) = (&shard.config.member, shard.member(self.beside?)?);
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
        if beside.is_none_or(|edge| self.beside == Some(edge)) {
            let kind = EventKind::Migration(cause);
            cx.shard.events.push(RelayEvent::of_call(kind, &self.call, Some(cx.shard.id())));
            cx.net.send(conn, Message::Migrate(Migration { endpoint, beside, cause }));
        }
    }
}
