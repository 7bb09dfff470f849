//! Where decisions come into a router, and what its other jobs then do about them.

use panorelay_proto::decisions::{Decision, Decisions};
use panorelay_proto::hosts::Hosts;
use panorelay_proto::room::{CallState, Order};
use panorelay_store::{Applied, RequestId};

use super::CallRouter;
use super::call::Call;
use super::decisions::{DecisionKeeper, Newcomers};
use crate::context::Context;

impl CallRouter {
    /// Carries out an order of the owner's, if there is one, and says how the call stands. It does
    /// neither until it knows the call's decisions, and should then be asked again.
    pub(crate) fn order(
        &mut self,
        order: Option<Order>,
        cx: &mut Context<'_>,
    ) -> Option<CallState> {
        self.keeper.note_owner(cx.now);
        self.reconcile(cx);
        self.tend_stored(cx);
        let news = self.keeper.decide(&self.call, order, cx)?;
        let known = &self.keeper.decisions;
        let (is_late, overtaken) = match order {
            Some(Order::After { decision, rival_ms }) if known.rival_ms(decision) > rival_ms => {
                (true, !known.has_owners(decision))
            }
            _ => (false, false),
        };
        let is_ruling = matches!(order.and_then(Order::decision), Some(Decision::Rule(..)));
        let saturated = is_ruling && !is_late && !news.has_any();
        self.on_own_decisions(&news, cx);
        self.tend_decisions(cx);
        let (locked, ended) = (self.keeper.decisions.is_locked(), self.keeper.decisions.is_ended());
        // An order that has not been carried out waits for nothing, and a later answer would not say so again.
        let pending = !saturated && !overtaken && self.keeper.leaves_owner_waiting();
        Some(CallState { locked, ended, pending, saturated, overtaken })
    }

    /// Whether it has heard of a take of the call, even one that is over.
    pub(crate) fn knows_take(&self) -> bool {
        self.call.homes.is_some()
    }

    /// Takes in decisions that have been made at this relay, or that a viewer's ticket has brought.
    pub(crate) fn on_own_decisions(&mut self, decisions: &Decisions, cx: &mut Context<'_>) {
        self.on_decisions(true, decisions, cx);
    }

    /// Takes the catalog's reply, or none if it was out of reach.
    pub(crate) fn on_stored(
        &mut self,
        id: RequestId,
        applied: Option<Applied>,
        cx: &mut Context<'_>,
    ) {
        self.with_keeper(cx, |keeper, call, cx| keeper.on_stored(call, id, applied, cx));
        self.tend_stored(cx);
    }

    /// Takes in that the relay's disk has synced these hosts.
    pub(crate) fn on_hosts_synced(&mut self, hosts: &Hosts, cx: &mut Context<'_>) {
        self.with_keeper(cx, |keeper, call, cx| keeper.on_hosts_synced(call, hosts, cx));
    }

    /// Takes in decisions that have not come by a link. This relay names the seats of a lock that `is_own`.
    pub(super) fn on_decisions(
        &mut self,
        is_own: bool,
        decisions: &Decisions,
        cx: &mut Context<'_>,
    ) {
        self.keeper.on_decisions(&mut self.call, None, decisions, cx);
        self.begin_naming(is_own, cx);
        self.hasten_seats(cx);
    }

    /// Has the many seats of a lock sent without waiting for the tick, if any link awaits them.
    fn hasten_seats(&mut self, cx: &Context<'_>) {
        if self.keeper.decisions.has_many_seats() {
            self.seats.step_at.get_or_insert(cx.now);
        }
    }

    pub(super) fn tend_briefings(&mut self, cx: &mut Context<'_>) {
        self.with_keeper(cx, DecisionKeeper::tend_briefings);
    }

    /// Has the keeper do something that may bring a new lock, or the clock or the clearance that viewers wait for.
    pub(super) fn with_keeper(
        &mut self,
        cx: &mut Context<'_>,
        act: impl FnOnce(&mut DecisionKeeper, &mut Call, &mut Context<'_>),
    ) {
        let clock = self.keeper.clock;
        act(&mut self.keeper, &mut self.call, cx);
        self.begin_naming(false, cx);
        self.hasten_seats(cx);
        let is_cleared = self.keeper.tend_hosts(&self.call, cx);
        let was_cleared = std::mem::replace(&mut self.call.is_cleared, is_cleared);
        let has_frames = self.call.cache.as_ref().is_some_and(|it| it.newest().is_some());
        if is_cleared && !was_cleared && has_frames {
            for &shard in self.call.shards.keys() {
                self.forwarder.catch_up(&self.call, shard, cx);
            }
        }
        if self.keeper.clock != clock || is_cleared != was_cleared {
            self.nudge_admissions(cx.now);
        }
    }

    /// Sees that the homes and the catalog have the decisions.
    pub(super) fn tend_decisions(&mut self, cx: &mut Context<'_>) {
        self.keeper.tend_threshold(&mut self.call, cx);
        self.tend_census(cx);
        self.tend_stored(cx);
        self.keeper.confirm_decisions(&self.call, &self.censuses, cx);
    }

    pub(super) fn tend_stored(&mut self, cx: &mut Context<'_>) {
        let (are_asking, are_waiting) =
            (self.admissions.is_busy(cx.now), self.seats.has_newcomers());
        self.keeper.tend_stored(&self.call, Newcomers { are_asking, are_waiting }, cx);
        self.welcome_held_cameras(cx);
    }
}
