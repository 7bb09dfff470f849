//! How a router comes to know what the guides have decided, and passes that on.
//!
//! The decisions are the first thing on every link, and each new one goes along all links at once. So
//! a relay knows them before it has a frame to send, without another round trip. Until then it has no
//! clock for the call, and its shards admit, feed and obey nobody.

use std::sync::Arc;

use panorelay_proto::decisions::Decisions;
use panorelay_proto::machine::ConnId;
use panorelay_proto::room::{Briefing, Period, Role, RoomState};
use panorelay_proto::units::Time;
use panorelay_proto::wire::Message;

use super::CallRouter;
use crate::clock::{CallClock, is_earlier_call};
use crate::context::Context;
use crate::params::room::params;
use crate::shard_message::ShardMessage;

/// What a relay keeps of a call that has no router there, in memory or on its disk.
#[derive(Clone, Debug, Default)]
pub struct Remembered {
    /// What the guides have decided.
    pub decisions: Arc<Decisions>,
    /// Of when that is.
    pub period: Option<Period>,
}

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
                send(conn, &news, Briefing { clock: None, ..self.briefing(cx.now) }, cx);
            }
        }
        for &shard in self.shards.keys() {
            cx.shard.post(shard, ShardMessage::Briefing(self.call.clone(), news.clone(), None));
        }
    }

    /// The decisions, if it is time to save them.
    pub(crate) fn take_decisions(&mut self, now: Time) -> Option<Remembered> {
        let is_due = self.saved_at.is_none_or(|at| now - at >= params().save_interval);
        (is_due && !self.decisions.is_empty()).then(|| {
            self.saved_at = Some(now);
            self.remember(now)
        })
    }

    pub(crate) fn remember(&self, now: Time) -> Remembered {
        Remembered { decisions: self.decisions.clone(), period: self.period(now) }
    }

    fn period(&self, now: Time) -> Option<Period> {
        let take = self.homes.as_ref().map(|homes| homes.take.id);
        self.clock.map(|clock| clock.period(now, take)).or(self.recalled)
    }

    pub(super) fn briefing(&self, now: Time) -> Briefing {
        Briefing { clock: self.clock.map(|clock| clock.reading(now)), period: self.period(now) }
    }

    /// Takes in the decisions and the clock that another relay's account of the room has.
    pub(super) fn on_briefing(&mut self, conn: ConnId, state: &RoomState, cx: &mut Context<'_>) {
        let Some(link) = self.links.open.get_mut(&conn) else { return };
        link.briefs |= state.briefing.is_some();
        if link.briefs && state.briefing.is_none() {
            // Its decisions have come in briefings, which say of when they are.
            return;
        }
        let Briefing { clock, period } = state.briefing.unwrap_or_default();
        match self.period(cx.now).zip(period) {
            Some((own, other)) if is_earlier_call(other, own) => return,
            Some((own, other)) if is_earlier_call(own, other) => self.forget_earlier_call(cx),
            _ => {}
        }
        self.recalled = self.recalled.into_iter().chain(period).max_by_key(|it| it.until_ms);
        self.on_decisions(Some(conn), &Decisions::of(state), cx);
        if let Some(other) = clock.map(|reading| CallClock::of(cx.now, reading)) {
            self.set_clock(self.clock.map_or(other, |own| own.merge(other)), cx);
        }
    }

    /// Drops the decisions and the clock of a call that ended while this relay's clocks stood still.
    fn forget_earlier_call(&mut self, cx: &mut Context<'_>) {
        (self.clock, self.recalled) = (None, None);
        if !std::mem::take(&mut self.decisions).is_empty() {
            (self.room.decided, self.confirmation) = Default::default();
            for &shard in self.shards.keys() {
                cx.shard.post(shard, ShardMessage::EarlierCall(self.call.clone()));
            }
        }
    }

    /// Starts the call's clock, since what this relay knows is all that there is to know.
    pub(super) fn conclude_briefing(&mut self, cx: &mut Context<'_>) {
        if self.clock.is_none() {
            self.set_clock(CallClock::start(cx.now, cx.shard.config.authority.calendar_s()), cx);
        }
    }

    /// Briefs the new links, and stops waiting to be briefed if no relay knows more. Only a home
    /// gives up on relays that are silent: any other may just be cut off from the call.
    pub(super) fn tend_briefings(&mut self, cx: &mut Context<'_>) {
        let briefing = self.briefing(cx.now);
        for (&conn, link) in &mut self.links.open {
            if !std::mem::replace(&mut link.is_briefed, true) {
                send(conn, &self.decisions, briefing, cx);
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
                send(conn, &Decisions::default(), self.briefing(cx.now), cx);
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
        // A first clock dates the decisions anew. A relay that still has the old date drops its copy.
        let none = Decisions::default();
        let decisions = if before.is_none() { &*self.decisions } else { &none };
        for (&conn, _) in self.links.open.iter().filter(|(_, link)| link.is_briefed) {
            send(conn, decisions, self.briefing(cx.now), cx);
        }
        self.nudge_admissions(cx.now);
    }
}

/// Sends decisions in as many messages as it takes. The clock goes last, as it says that all have gone.
pub(super) fn send(conn: ConnId, decisions: &Decisions, briefing: Briefing, cx: &mut Context<'_>) {
    let mut parts = decisions.parts().into_iter().peekable();
    while let Some(part) = parts.next() {
        let clock = briefing.clock.filter(|_| parts.peek().is_none());
        let state = RoomState { briefing: Some(Briefing { clock, ..briefing }), ..part };
        cx.net.send(conn, Message::RoomState(Box::new(state)));
    }
}
