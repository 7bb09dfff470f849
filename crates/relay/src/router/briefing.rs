//! How a router comes to know what the guides have decided, and passes that on.
//!
//! The decisions are the first thing on every link, and each new one goes along all links at once. So
//! a relay knows them before it has a frame to send, without another round trip. Until then it has no
//! clock for the call, and its shards admit, feed and obey nobody.

use std::sync::Arc;

use panorelay_proto::decisions::Decisions;
use panorelay_proto::machine::ConnId;
use panorelay_proto::room::{Briefing, Role, RoomState};
use panorelay_proto::units::Time;
use panorelay_proto::wire::Message;

use super::CallRouter;
use crate::clock::CallClock;
use crate::context::Context;
use crate::params::room::params;
use crate::shard_message::ShardMessage;

impl CallRouter {
    /// Takes in decisions from a shard or a camera's ticket, or from the relay on the link `from`.
    pub(crate) fn on_decisions(
        &mut self,
        from: Option<ConnId>,
        decisions: &Decisions,
        cx: &mut Context<'_>,
    ) {
        if self.decisions.includes(decisions) {
            return;
        }
        let news = Arc::new(Arc::make_mut(&mut self.decisions).adopt(decisions));
        if news.is_empty() {
            return;
        }
        (self.room.decided, self.saved_at) = (self.decisions.summary(), None);
        self.confirmation.await_since(cx.now);
        self.sources.values_mut().for_each(|source| source.credentials.on_new_decisions());
        for (&conn, link) in &self.links.open {
            if link.is_briefed && Some(conn) != from {
                send(conn, &news, None, cx);
            }
        }
        for &shard in self.shards.keys() {
            cx.shard.post(shard, ShardMessage::Briefing(self.call.clone(), news.clone(), None));
        }
    }

    /// The decisions, if it is time to save them.
    pub(crate) fn take_decisions(&mut self, now: Time) -> Option<Arc<Decisions>> {
        let is_due = self.saved_at.is_none_or(|at| now - at >= params().save_interval);
        (is_due && !self.decisions.is_empty()).then(|| {
            self.saved_at = Some(now);
            self.decisions.clone()
        })
    }

    /// Takes in the decisions and the clock that another relay's account of the room has.
    pub(super) fn on_briefing(&mut self, conn: ConnId, state: &RoomState, cx: &mut Context<'_>) {
        self.on_decisions(Some(conn), &Decisions::of(state), cx);
        let Some(briefing) = state.briefing else { return };
        self.links.open.entry(conn).and_modify(|link| link.briefs = true);
        if let Some(other) = briefing.clock.map(|reading| CallClock::of(cx.now, reading)) {
            self.set_clock(self.clock.map_or(other, |own| own.merge(other)), cx);
        }
    }

    /// Starts the call's clock, since what this relay knows is all that there is to know.
    pub(super) fn conclude_briefing(&mut self, cx: &mut Context<'_>) {
        if self.clock.is_none() {
            self.set_clock(CallClock::start(cx.now, cx.shard.config.authority.calendar_ms()), cx);
        }
    }

    /// Briefs the new links, and stops waiting to be briefed if no relay knows more. Only a home
    /// gives up on relays that are silent: any other may just be cut off from the call.
    pub(super) fn tend_briefings(&mut self, cx: &mut Context<'_>) {
        for (&conn, link) in &mut self.links.open {
            if !std::mem::replace(&mut link.is_briefed, true) {
                send(conn, &self.decisions, self.clock, cx);
            }
        }
        let is_home = self.is_home(cx) && self.has_camera();
        let seeks_call = self.homes.is_none() && !self.shards.is_empty();
        let timeout = is_home.then(|| params().briefing_timeout);
        if self.clock.is_none()
            && (is_home || seeks_call)
            && self.links.have_answered(cx.now, timeout)
        {
            self.conclude_briefing(cx);
        }
    }

    /// Repeats the clock while there is a guide. Only it orders a lock and an admission beyond a cut, and
    /// a link's first reading may have been held up.
    pub(super) fn repeat_clock(&mut self, cx: &mut Context<'_>) {
        let first = self.room.everyone.participants.first();
        let has_guide = first.is_some_and(|it| it.role == Role::Guide);
        if has_guide && self.clock.is_some() && cx.now - self.clock_sent >= params().clock_interval
        {
            self.clock_sent = cx.now;
            for (&conn, _) in self.links.open.iter().filter(|(_, it)| it.is_briefed && it.briefs) {
                send(conn, &Decisions::default(), self.clock, cx);
            }
        }
    }

    /// Tells a shard all the decisions. The clock goes only with all, since a shard may have forgotten
    /// the call and begun anew without the router knowing yet.
    pub(super) fn brief_shard(&self, shard: usize, cx: &mut Context<'_>) {
        let briefing =
            ShardMessage::Briefing(self.call.clone(), self.decisions.clone(), self.clock);
        cx.shard.post(shard, briefing);
        self.confirm_to(shard, cx);
    }

    fn set_clock(&mut self, clock: CallClock, cx: &mut Context<'_>) {
        let before = self.clock.replace(clock);
        if before == Some(clock) {
            return;
        }
        if before.is_none() && !self.decisions.is_empty() {
            self.sources.values_mut().for_each(|source| source.credentials.on_new_decisions());
        }
        self.shards.keys().for_each(|&shard| self.brief_shard(shard, cx));
        for (&conn, _) in self.links.open.iter().filter(|(_, link)| link.is_briefed) {
            send(conn, &Decisions::default(), self.clock, cx);
        }
        self.nudge_admissions(cx.now);
    }
}

/// Sends decisions in as many messages as it takes. The clock goes last, as it says that all have gone.
pub(super) fn send(
    conn: ConnId,
    decisions: &Decisions,
    clock: Option<CallClock>,
    cx: &mut Context<'_>,
) {
    let mut parts = decisions.parts().into_iter().peekable();
    while let Some(part) = parts.next() {
        let clock = clock.filter(|_| parts.peek().is_none()).map(|it| it.reading(cx.now));
        let state = RoomState { briefing: Some(Briefing { clock }), ..part };
        cx.net.send(conn, Message::RoomState(Box::new(state)));
    }
}
