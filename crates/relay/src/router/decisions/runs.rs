//! What a router contributes to the end of a [run](panorelay_proto::decisions::Run), and the owner's
//! orders, one of which begins the next.

use panorelay_proto::call::Homes;
use panorelay_proto::decisions::{Decision, Decisions};
use panorelay_proto::room::{Order, ParticipantId};
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::{Time, TimeDelta};

use super::DecisionKeeper;
use super::state::Newcomers;
use crate::context::Context;
use crate::params::room::params;
use crate::router::call::Call;

/// An opening that the catalog lacks, and that is this much older than a take, was lost and has come back.
const LOST_OPENING_AGE: TimeDelta = TimeDelta::secs(600.0);

impl DecisionKeeper {
    /// What an order of the owner's adds to the decisions. None until it knows them all. An order is
    /// written even if the call already looks that way, since this relay may have missed its undoing.
    pub fn decide(
        &mut self,
        call: &Call,
        order: Option<Order>,
        cx: &Context<'_>,
    ) -> Option<Decisions> {
        let has_asked_all = call.links.have_answered(cx.now, Some(params().briefing_timeout))
            && (self.stored.has_answered.is_some() || call.homes.is_some());
        let now_ms = self.clock.filter(|_| has_asked_all)?.ms(cx.now);
        let depends =
            |it: &Order| !matches!(it, Order::Lock | Order::Unlock | Order::End | Order::Rule(..));
        if order.filter(depends).is_some_and(|it| !self.is_current(call, it, cx)) {
            return None;
        }
        let known = &self.decisions;
        let decide = |decision| known.deciding(decision, (ParticipantId::OWNER, None), now_ms);
        let reopen = || known.reopening(call.homes.as_ref().map(|homes| homes.take.id), now_ms);
        Some(match order {
            Some(Order::Lock) => decide(Decision::Lock),
            Some(Order::Unlock) => decide(Decision::Unlock),
            Some(Order::End) => decide(Decision::End),
            Some(Order::Close { by_guide, opened_ms }) if opened_ms >= known.run().opened_ms() => {
                // Which seat the guide has is not known.
                let author = if by_guide { ParticipantId::MAX } else { ParticipantId::OWNER };
                known.deciding(Decision::End, (author, None), now_ms)
            }
            Some(Order::Open) if known.is_ended() => reopen(),
            Some(Order::Reopen { ended_ms }) if known.ended_ms() == Some(ended_ms) => reopen(),
            Some(Order::Rule(whom, ruling)) => decide(Decision::Rule(whom, ruling)),
            Some(Order::After { decision, rival_ms }) if known.rival_ms(decision) <= rival_ms => {
                decide(decision)
            }
            _ => Decisions::default(),
        })
    }

    /// Whether it has heard how the call stands since an order came that depends on that. Written
    /// regardless, such an order would end a run that is under way, or undo a later order.
    fn is_current(&mut self, call: &Call, order: Order, cx: &Context<'_>) -> bool {
        self.runs.unanswered.retain(|_, (_, last)| cx.now - *last < params().briefing_timeout);
        let since = self.runs.unanswered.remove(&order).map_or(cx.now, |(since, _)| since);
        let is_evident = self.decisions.is_ended() || call.advanced > since;
        let has_read = self.stored.answers >= Some(since);
        let knows = match order.loosens() {
            true => has_read && (self.hears_catalog() || is_evident),
            // The picture must stop even if the catalog is silent.
            false => has_read || cx.now - since >= params().briefing_timeout,
        };
        self.runs.unanswered.extend((!knows).then_some((order, (since, cx.now))));
        knows
    }

    /// Ties each camera's take to the last opening before it, so that any later one ends the take.
    ///
    /// The catalog says which that was, whatever the clocks read. If it is silent, the take's date must do.
    pub fn tie_takes(&self, call: &mut Call, cx: &Context<'_>) {
        for source in call.sources.values_mut().filter(|_| !self.decisions.is_ended()) {
            let Some(take) = source.untied_take() else { continue };
            let age = cx.now - source.since;
            let since = if self.hears_catalog() && self.stored.answers >= Some(source.since) {
                LOST_OPENING_AGE
            } else if age >= params().briefing_timeout {
                age
            } else {
                continue;
            };
            let now_ms = cx.shard.config.authority.now().ms();
            let after_ms = now_ms.saturating_sub(since.as_ms() as u64);
            source.credentials.tie(take, after_ms.max(self.decisions.run().opened_ms()), cx.now);
        }
    }

    /// Ends a call that has been deleted while it has a camera.
    fn end_if_deleted(&mut self, call: &mut Call, cx: &mut Context<'_>) {
        if call.has_camera()
            && !self.decisions.is_ended()
            && cx.shard.config.authority.is_deleted(&call.name)
            && let Some(end) = self.decide(call, Some(Order::End), cx)
        {
            self.on_decisions(call, None, &end, cx);
        }
    }

    /// Notes that the owner asks about the call here.
    pub fn note_owner(&mut self, now: Time) {
        self.runs.ordered_at = Some(now);
    }

    /// Whether the owner must be told that a decision is pending. The router then stays to see it through.
    pub fn leaves_owner_waiting(&mut self) -> bool {
        self.confirmation.is_owners = self.is_pending();
        self.confirmation.is_owners
    }

    /// Whether a guide or the owner is at this relay.
    pub fn is_directed(&self, call: &Call, now: Time) -> bool {
        self.has_owner(now) || call.shards.values().any(|interest| interest.has_guide)
    }

    /// Whether the owner has lately asked, or an order of its has yet to be confirmed.
    pub fn has_owner(&self, now: Time) -> bool {
        let time = if self.confirmation.is_owners { params().memory } else { params().catch_up };
        self.runs.ordered_at.is_some_and(|at| now - at < time)
    }

    /// Whether the run goes on: there is a guide, a live take, or someone who waits for one.
    pub fn is_active(&self, call: &Call, newcomers: Newcomers, now: Time) -> bool {
        let is_awaited =
            self.runs.finished.is_none() && (!call.shards.is_empty() || newcomers.are_waiting);
        call.is_live(now) || is_awaited || call.shards.values().any(|interest| interest.has_guide)
    }

    /// Notes the newest homes, which may finish a take or follow a finished one.
    pub fn note_take(&mut self, call: &mut Call, homes: &Homes, cx: &mut Context<'_>) {
        self.void_tickets_before(call, Some(homes.take.id), cx);
        let was_running = |known: &Homes| known.take.id == homes.take.id && !known.ended;
        if homes.ended && call.homes.as_deref().is_some_and(was_running) {
            self.runs.seen_finishing = Some(homes.take.id);
        }
        let earlier = self.runs.finished.filter(|(finish, _)| finish.take == homes.take.id);
        let finish = self.decisions.run().finish_of(homes.take.id);
        self.runs.finished = homes.ended.then(|| earlier.unwrap_or((finish, cx.now)));
    }

    /// Whether a take has finished so lately that its run has not ended, or that is still being saved.
    pub fn awaits_next_take(&self, now: Time) -> bool {
        let time = params().next_take_time + params().catch_up;
        self.runs.finished.is_some_and(|(_, at)| now - at < time)
    }

    /// Whether it has nothing of the call but the time of its last finish.
    pub fn is_dormant(&self, call: &Call) -> bool {
        self.runs.finished.is_some() && call.homes.is_none() && call.sources.is_empty()
    }

    /// Keeps the last finish in the decisions, so that it outlasts a restart of the relays.
    pub fn share_finish(&mut self, call: &mut Call, cx: &mut Context<'_>) {
        let (run, recent) = (self.decisions.run(), self.decisions.run().recent_finish());
        let Some(take) = call.homes.as_ref().map(|homes| homes.take.id) else {
            self.runs.finished = self.runs.finished.or(recent.map(|finish| (finish, cx.now)));
            return;
        };
        let is_cut_short = self.decisions.is_ended() && recent.is_none_or(|it| it.take < take);
        let finish = self.runs.finished.map(|(finish, _)| finish);
        let finish = finish.or(is_cut_short.then(|| run.finish_of(take)));
        let news = if let Some(finish) = finish.filter(|&it| !run.knows(it)) {
            Decisions::finishing(finish, cx.shard.config.authority.now().secs())
        } else if call.is_live(cx.now) && recent.is_some_and(|it| it.take != take) {
            self.decisions.going_on()
        } else {
            return;
        };
        self.on_decisions(call, None, &news, cx);
    }

    /// Whoever was told long ago that the call had ended needs a good token for its next take.
    pub fn void_tickets_of_finished_take(&mut self, call: &mut Call, cx: &mut Context<'_>) {
        self.void_tickets_before(call, call.homes.as_ref().map(|homes| homes.take.id), cx);
    }

    /// The same, given the `latest` take. A relay that did not see the finish, as after a restart, has not
    /// timed all of the gap. So once another take begins, it asks the wall clock too.
    fn void_tickets_before(
        &mut self,
        call: &mut Call,
        latest: Option<TakeId>,
        cx: &mut Context<'_>,
    ) {
        let (run, limit) = (self.decisions.run(), params().next_take_time);
        let timed = self.runs.finished.filter(|&(_, at)| cx.now - at >= limit);
        let dated = run.recent_finish().filter(|finish| {
            let now_s = cx.shard.config.authority.now().secs();
            latest.is_some_and(|take| take != finish.take)
                && self.runs.seen_finishing != Some(finish.take)
                && run.finish_age(now_s) >= limit
        });
        if let Some(finish) = timed.map(|(finish, _)| finish).max(dated) {
            self.on_decisions(call, None, &Decisions::voiding_tickets_of(finish), cx);
        }
    }

    /// Sets aside an account by which the call has lain idle, if it seems to have been live all that
    /// time. Either its relays could not reach the catalog, or this one has stood still.
    pub fn disputes(&mut self, call: &Call, other: &Decisions, now: Time) -> bool {
        let has_long_run = self.clock.is_some_and(|clock| clock.age(now) >= params().memory);
        let is_disputed =
            other.run().follows_idle(self.decisions.run()) && has_long_run && call.is_live(now);
        let Some(homes) = call.homes.as_ref().filter(|_| is_disputed) else { return false };
        let new = || (Decisions::default(), homes.take.id, now);
        self.runs.disputed.get_or_insert_with(new).0.adopt(other);
        true
    }

    /// Settles a dispute: if that take is still live, its run has not ended.
    pub fn tend_run(&mut self, call: &mut Call, cx: &mut Context<'_>) {
        self.end_if_deleted(call, cx);
        let overdue = cx.now - params().catch_up;
        for (conn, _) in call.dismissed.extract_if(.., |_, at| *at <= overdue) {
            cx.close(conn);
        }
        self.void_tickets_of_finished_take(call, cx);
        self.share_finish(call, cx);
        let is_ripe = |(.., at): &mut (_, _, Time)| cx.now - *at >= params().catch_up;
        let Some((other, take, _)) = self.runs.disputed.take_if(is_ripe) else { return };
        if call.is_live(cx.now) && call.homes.as_ref().is_some_and(|homes| homes.take.id == take) {
            self.decisions = self.decisions.outliving(other.run()).into();
            // Others may have dropped the decisions, so all of them are news.
            self.spread(call, None, self.decisions.clone(), cx);
        }
        self.adopt(call, None, &other, cx);
    }
}
