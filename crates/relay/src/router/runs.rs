//! What a router contributes to the end of a [run](panorelay_proto::decisions::Run), and the owner's
//! orders, one of which begins the next.

use panorelay_proto::call::Homes;
use panorelay_proto::decisions::{Decision, Decisions};
use panorelay_proto::room::{CallState, Order, ParticipantId};
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::Time;

use super::CallRouter;
use crate::context::Context;
use crate::params::room::params;

impl CallRouter {
    /// Carries out an order of the owner's, if there is one, and says how the call stands. It does
    /// neither until it knows the call's decisions, and should then be asked again.
    pub(crate) fn order(
        &mut self,
        order: Option<Order>,
        cx: &mut Context<'_>,
    ) -> Option<CallState> {
        self.runs.ordered_at = Some(cx.now);
        self.reconcile(cx);
        self.tend_stored(cx);
        let has_asked_all = self.links.have_answered(cx.now, Some(params().briefing_timeout))
            && (cx.shard.catalog.is_none()
                || self.stored.has_answered.is_some()
                || self.homes.is_some());
        let now_ms = self.clock.filter(|_| has_asked_all)?.ms(cx.now);
        let known = &self.decisions;
        let decide = |decision| known.deciding(decision, (ParticipantId::OWNER, None), now_ms);
        let news = match order {
            Some(Order::Lock) if !known.is_locked() => decide(Decision::Lock),
            Some(Order::Unlock) if known.is_locked() => decide(Decision::Unlock),
            Some(Order::End) if !known.is_ended() => decide(Decision::End),
            Some(Order::Open) if known.is_ended() => {
                known.reopening(self.homes.as_ref().map(|homes| homes.take.id), now_ms)
            }
            Some(Order::Rule(whom, ruling)) => decide(Decision::Rule(whom, ruling)),
            _ => Decisions::default(),
        };
        let saturated = matches!(order, Some(Order::Rule(..))) && !news.has_any();
        self.on_own_decisions(&news, cx);
        let (locked, ended) = (self.decisions.is_locked(), self.decisions.is_ended());
        Some(CallState { locked, ended, pending: self.confirmation.is_awaited(), saturated })
    }

    /// Whether a guide or the owner is at this relay.
    pub(super) fn is_directed(&self, now: Time) -> bool {
        self.has_owner(now) || self.shards.values().any(|interest| interest.has_guide)
    }

    /// Whether the owner has lately asked, or an order of its has yet to be confirmed.
    pub(super) fn has_owner(&self, now: Time) -> bool {
        let time = if self.confirmation.is_awaited() { params().memory } else { params().catch_up };
        self.runs.ordered_at.is_some_and(|at| now - at < time)
    }

    /// Whether the run goes on: there is a guide, a live take, or someone who waits for one.
    pub(super) fn is_active(&self, now: Time) -> bool {
        let is_awaited =
            self.runs.finished.is_none() && (!self.shards.is_empty() || self.seats.has_newcomers());
        self.is_live(now) || is_awaited || self.shards.values().any(|interest| interest.has_guide)
    }

    /// Notes the newest homes, which may finish a take or follow a finished one.
    pub(super) fn note_take(&mut self, homes: &Homes, cx: &mut Context<'_>) {
        self.void_tickets_before(Some(homes.take.id), cx);
        let was_running = |known: &Homes| known.take.id == homes.take.id && !known.ended;
        if homes.ended && self.homes.as_deref().is_some_and(was_running) {
            self.runs.seen_finishing = Some(homes.take.id);
        }
        let earlier = self.runs.finished.filter(|(finish, _)| finish.take == homes.take.id);
        let finish = self.decisions.run().finish_of(homes.take.id);
        self.runs.finished = homes.ended.then(|| earlier.unwrap_or((finish, cx.now)));
    }

    /// Whether a take has finished so lately that its run has not ended, or that is still being saved.
    pub(crate) fn awaits_next_take(&self, now: Time) -> bool {
        let time = params().next_take_time + params().catch_up;
        self.runs.finished.is_some_and(|(_, at)| now - at < time)
    }

    /// Whether it has nothing of the call but the time of its last finish.
    pub(crate) fn is_dormant(&self) -> bool {
        self.runs.finished.is_some() && self.homes.is_none() && self.sources.is_empty()
    }

    /// Keeps the last finish in the decisions, so that it outlasts a restart of the relays.
    pub(super) fn share_finish(&mut self, cx: &mut Context<'_>) {
        let (run, recent) = (self.decisions.run(), self.decisions.run().recent_finish());
        let Some(take) = self.homes.as_ref().map(|homes| homes.take.id) else {
            self.runs.finished = self.runs.finished.or(recent.map(|finish| (finish, cx.now)));
            return;
        };
        let is_cut_short = self.decisions.is_ended() && recent.is_none_or(|it| it.take < take);
        let finish = self.runs.finished.map(|(finish, _)| finish);
        let finish = finish.or(is_cut_short.then(|| run.finish_of(take)));
        let news = if let Some(finish) = finish.filter(|&it| !run.knows(it)) {
            Decisions::finishing(finish, cx.shard.config.authority.calendar_s())
        } else if self.is_live(cx.now) && recent.is_some_and(|it| it.take != take) {
            self.decisions.going_on()
        } else {
            return;
        };
        self.on_decisions(None, &news, cx);
    }

    /// Whoever was told long ago that the call had ended needs a good token for its next take.
    pub(super) fn void_tickets_of_finished_take(&mut self, cx: &mut Context<'_>) {
        self.void_tickets_before(self.homes.as_ref().map(|homes| homes.take.id), cx);
    }

    /// The same, given the `latest` take. A relay that did not see the finish, as after a restart, has not
    /// timed all of the gap. So once another take begins, it asks the wall clock too.
    fn void_tickets_before(&mut self, latest: Option<TakeId>, cx: &mut Context<'_>) {
        let (run, limit) = (self.decisions.run(), params().next_take_time);
        let timed = self.runs.finished.filter(|&(_, at)| cx.now - at >= limit);
        let dated = run.recent_finish().filter(|finish| {
            let now_s = cx.shard.calendars.read(cx.now, cx.shard.config.authority.calendar_s());
            latest.is_some_and(|take| take != finish.take)
                && self.runs.seen_finishing != Some(finish.take)
                && run.finish_age(now_s) >= limit
        });
        if let Some(finish) = timed.map(|(finish, _)| finish).max(dated) {
            self.on_decisions(None, &Decisions::voiding_tickets_of(finish), cx);
        }
    }

    /// Sets aside an account by which the call has lain idle, if it seems to have been live all that
    /// time. Either its relays could not reach the catalog, or this one has stood still.
    pub(super) fn disputes(&mut self, other: &Decisions, now: Time) -> bool {
        let has_long_run = self.clock.is_some_and(|clock| clock.age(now) >= params().memory);
        let is_disputed =
            other.run().follows_idle(self.decisions.run()) && has_long_run && self.is_live(now);
        let Some(homes) = self.homes.as_ref().filter(|_| is_disputed) else { return false };
        let new = || (Decisions::default(), homes.take.id, now);
        self.runs.disputed.get_or_insert_with(new).0.adopt(other);
        true
    }

    /// Settles a dispute: if that take is still live, its run has not ended.
    pub(super) fn tend_run(&mut self, cx: &mut Context<'_>) {
        self.void_tickets_of_finished_take(cx);
        self.share_finish(cx);
        let is_ripe = |(.., at): &mut (_, _, Time)| cx.now - *at >= params().catch_up;
        let Some((other, take, _)) = self.runs.disputed.take_if(is_ripe) else { return };
        if self.is_live(cx.now) && self.homes.as_ref().is_some_and(|homes| homes.take.id == take) {
            self.decisions = self.decisions.outliving(other.run()).into();
            // Others may have dropped the decisions, so all of them are news.
            self.spread(None, self.decisions.clone(), cx);
        }
        self.adopt(None, &other, cx);
    }
}
