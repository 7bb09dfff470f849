//! What admission needs of a router's links: whom to be linked with, their loads, and its messages.

use panorelay_proto::load::Load;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::wire::{Message, Refusal, misbehaved};

use super::CallRouter;
use crate::context::Context;
use crate::excess::{Stake, base_stake};
use crate::params::peers::params;
use crate::shard_message::AssignOutcome;

/// A large call's home is in a rush while other relays send it more requests than this in one tick.
const RUSH_REQUESTS: usize = 10;

impl CallRouter {
    /// Does admission's slow, regular work.
    pub(super) fn tend_admissions(&mut self, cx: &mut Context<'_>) {
        self.admissions.manners.tick(cx.now, self.call.is_live(cx.now));
        self.admissions.manners.retain(|conn| self.call.links.open.contains_key(&conn));
        if std::mem::take(&mut self.admissions.recent) > RUSH_REQUESTS && self.is_crowded() {
            cx.shard.peers.rushed_at = Some(cx.now);
        }
        self.tend_seats(cx);
        self.rebalance(cx);
        self.name_partners(cx);
    }

    /// The relays to have dialled for admission. Everyone reports to the homes, and a home hears from
    /// as many of the call's best members as it takes to assign viewers.
    pub(super) fn admission_peers(&mut self, cx: &Context<'_>) -> Vec<RelayId> {
        let mut peers: Vec<_> = self.call.homes.iter().flat_map(|homes| homes.relays()).collect();
        if self.call.is_home(cx) {
            peers.extend(self.call.links.best(
                &self.call.name,
                self.admissions.widened(cx.now),
                cx,
            ));
            for (region, width) in self.admissions.widths(cx.now) {
                peers.extend(self.call.links.best_in(cx.now, &self.call.name, region, width));
            }
            self.spare_own_dials(&mut peers, cx);
        }
        peers
    }

    /// Leaves out of the `peers` of a home that many relays have dialled those that it hears anyway, and any
    /// that are new while it is overloaded.
    fn spare_own_dials(&self, peers: &mut Vec<RelayId>, cx: &Context<'_>) {
        let links = &self.call.links;
        if links.open.values().filter(|link| !link.dialled).nth(params().crowded_links).is_none() {
            return;
        }
        let is_overloaded = cx.shard.peers.overload.holds(cx.now);
        peers.retain(|&relay| {
            let has_dialled = links.with(relay).any(|(_, it)| !it.dialled && it.is_alive(cx.now));
            links.is_sought(relay) || !(has_dialled || is_overloaded)
        });
    }

    /// Handles what another relay says of assignments and seats, and refuses any other message.
    pub(super) fn on_admission_message(
        &mut self,
        conn: ConnId,
        message: Message,
        cx: &mut Context<'_>,
    ) -> Result<(), Refusal> {
        self.admissions.recent +=
            usize::from(matches!(message, Message::Assign { .. } | Message::Reserve { .. }));
        match message {
            Message::Assign { request_id, newcomer, token, constraints, forwarded_after_ms } => {
                self.on_assign(
                    (conn, request_id),
                    (newcomer, token, constraints),
                    forwarded_after_ms,
                    cx,
                )
            }
            Message::Withdrawn { request_id, how } => {
                self.on_refused(request_id, AssignOutcome::Withdrawn(how), cx)
            }
            Message::AtLimit { request_id } => {
                self.on_refused(request_id, AssignOutcome::AtLimit, cx)
            }
            Message::Assigned { request_id, endpoints, seat } => {
                self.on_assigned((conn, request_id), endpoints, seat, cx)
            }
            Message::Reserve { count, withdrawn_tokens } => {
                self.on_reserve(conn, count, withdrawn_tokens, cx)
            }
            Message::Reserved { blocks, is_full } => {
                self.admissions.stock.on_answer(cx.now, blocks, is_full);
                self.nudge_admissions(cx.now);
            }
            Message::Migrate(migration) => self.on_migration(migration, cx),
            Message::Seats { changes } => self.on_seats(conn, &changes, cx),
            Message::MoreSeats { has_more } => self.seats.on_more_seats(conn, has_more, cx.now),
            Message::Verdicts { verdicts } => self.on_verdicts(verdicts, cx),
            Message::AskPlaces { taken } => self.on_ask_places(conn, taken, cx),
            Message::Places { seats, noted, has_more } => {
                self.on_places(conn, &seats, (noted, has_more), cx)
            }
            Message::Partners { partners } => self.on_partners(partners, cx),
            Message::Find { asker, query } => self.begin_search(Some(conn), asker, query, cx),
            Message::Found { asker, page } => self.on_found(asker, page, cx),
            _ => return Err(misbehaved("a relay may not send that")),
        }
        Ok(())
    }

    /// Takes in the load of a relay that it is linked with.
    pub(super) fn on_load(&mut self, load: Load, cx: &mut Context<'_>) {
        if load.cpu.is_none_or(|cpu| cpu.seeks_calls) {
            cx.shard.room_elsewhere_at = Some(cx.now);
        }
        self.call.links.meet(&load.member);
        let is_briefed = self.call.links.dialled(load.member.id).is_none_or(|link| link.is_briefed);
        if self.call.links.is_sought(load.member.id)
            || self.admissions.load_table.has_use_for(&load)
        {
            self.admissions.load_table.update(cx.now, load);
            self.nudge_admissions(cx.now);
        }
        if self.keeper.clock.is_none() || !is_briefed {
            self.tend_briefings(cx);
        }
    }

    pub(super) fn load(&self, cx: &Context<'_>) -> Load {
        let summary = &cx.shard.summary;
        let viewers =
            |shard| self.call.shards.get(&shard).map_or(0, |subscribers| subscribers.viewers);
        let [committed, firm] = cx.shard.excess_beside(Some(&self.call.name));
        let is_safe = |cache| base_stake(cache, &cx.shard.members) < Stake::Base;
        let (reserved_for, reserved) = match summary.ordinary_handover {
            Some((edge, rate)) if self.call.cache.as_ref().is_none_or(is_safe) => {
                (Some(edge), rate)
            }
            _ => (summary.reserved_for, summary.reserved),
        };
        Load {
            member: cx.shard.config.member.clone(),
            committed: (summary.committed - committed).max(summary.firm - firm),
            firm: summary.firm - firm,
            reserved,
            reserved_for,
            demand: summary.demand,
            cpu: summary.cpu.map(|it| it.room),
            patience: Some(cx.shard.peers.overload.degree(cx.now)).filter(|it| it.is_needed()),
            work: summary.work.clone(),
            viewers: (0..summary.work.len()).map(viewers).collect(),
            arrivals: self.seats.arrivals,
        }
        .clamped()
    }

    pub(super) fn send_loads(&mut self, cx: &mut Context<'_>) {
        let load = self.load(cx);
        // A first load says that the briefing is complete.
        for (&conn, link) in self.call.links.open.iter_mut().filter(|(_, link)| link.is_briefed) {
            link.send_heartbeat(conn, &load, cx);
        }
        let (me, links) = (cx.shard.id(), &self.call.links);
        self.admissions.load_table.update(cx.now, load);
        self.admissions
            .load_table
            .retain(cx.now, |relay| relay == me || links.is_alive(cx.now, relay));
    }
}
