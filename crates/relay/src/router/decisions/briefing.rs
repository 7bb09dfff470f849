//! How a router comes to know what the guides have decided, and passes that on.
//!
//! The decisions are the first thing on every link, and each new one goes along all links at once. So
//! a relay knows them before it has a frame to send, without another round trip. Until then it has no
//! clock for the call, and its shards admit, feed and obey nobody.

use std::sync::Arc;

use panorelay_proto::decisions::Decisions;
use panorelay_proto::machine::ConnId;
use panorelay_proto::room::{ClockReading, Role, RoomState};
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Refusal, misbehaved};

use super::DecisionKeeper;
use crate::clock::CallClock;
use crate::context::Context;
use crate::credentials::ended;
use crate::params::room::params;
use crate::router::call::Call;
use crate::router::links::brief;
use crate::shard_message::ShardMessage;

impl DecisionKeeper {
    /// Takes in decisions from this relay, the catalog or a ticket, or from the relay on the link `from`.
    pub fn on_decisions(
        &mut self,
        call: &mut Call,
        from: Option<ConnId>,
        decisions: &Decisions,
        cx: &mut Context<'_>,
    ) {
        if decisions.is_ended() {
            self.recall_opening(call, cx);
        }
        if !self.disputes(call, decisions, cx.now) {
            self.adopt(call, from, decisions, cx);
        }
    }

    pub fn adopt(
        &mut self,
        call: &mut Call,
        from: Option<ConnId>,
        decisions: &Decisions,
        cx: &mut Context<'_>,
    ) {
        if !self.decisions.includes(decisions) {
            let news = Arc::make_mut(&mut self.decisions).adopt(decisions);
            self.spread(call, from, Arc::new(news), cx);
            self.void_tickets_of_finished_take(call, cx);
        }
    }

    /// Tells everyone but the relay on the link `from` what is new.
    pub fn spread(
        &mut self,
        call: &mut Call,
        from: Option<ConnId>,
        news: Arc<Decisions>,
        cx: &mut Context<'_>,
    ) {
        if news.is_empty() {
            return;
        }
        (self.saved_at, self.stored.is_behind, self.needs_census) = (None, true, true);
        self.confirmation.await_since(cx.now);
        call.sources.values_mut().for_each(|source| source.credentials.on_new_decisions(&news));
        // The seats that a lock names may take a megabyte, and come by the trees too.
        let is_large = news.has_seats();
        let rest = news.has_many_seats().then(|| news.split_seats()).map(|[rest, _]| rest);
        for (&conn, link) in call.links.open.iter_mut().filter(|(conn, _)| Some(**conn) != from) {
            if link.is_quiet() && is_large && (from.is_some() || !link.dialled) {
                link.owes_briefing = true;
            } else if link.is_briefed {
                link.owes_seats |= rest.is_some();
                brief(conn, rest.as_ref().unwrap_or(&news), None, cx);
            }
        }
        call.post(|name| ShardMessage::Briefing(name, news.clone(), None), cx);
        self.has_put_out_camera &= self.decisions.is_ended();
        self.dismiss_cameras(call, cx);
    }

    /// Sends the many seats of a lock on one of the links that wait for them. Returns whether there was one.
    pub fn send_seats(&self, call: &mut Call, cx: &mut Context<'_>) -> bool {
        if !self.decisions.has_many_seats() {
            return false;
        }
        let owed = call.links.open.iter_mut().find(|(_, it)| it.owes_seats && it.heard.is_some());
        let Some((&conn, link)) = owed else { return false };
        link.owes_seats = false;
        let [_, seats] = self.decisions.split_seats();
        brief(conn, &seats, None, cx);
        true
    }

    /// Puts out the cameras whose take has been ended. A camera hangs up when it is told so, which shows that it
    /// will not go on at another relay.
    fn dismiss_cameras(&self, call: &mut Call, cx: &mut Context<'_>) {
        let latest = call.homes.as_ref().map(|homes| homes.take.id);
        call.sources.retain(|&conn, source| {
            let Some(take) = source.homes.as_ref().map(|homes| homes.take.id) else { return true };
            if self.decisions.is_ended() && Some(take) == latest {
                cx.send_refusal(conn, ended());
                call.dismissed.insert(conn, cx.now);
                return false;
            }
            if self.decisions.is_ended()
                || source.credentials.missed_end(take, self.decisions.run())
            {
                cx.refuse(conn, ended());
            }
            true
        });
    }

    /// The decisions, if it is time to save them.
    pub fn take_decisions(&mut self, now: Time) -> Option<Arc<Decisions>> {
        let is_due = self.saved_at.is_none_or(|at| now - at >= params().save_interval);
        (is_due && !self.decisions.is_empty() && self.hosting.lingers_since.is_none()).then(|| {
            self.saved_at = Some(now);
            self.decisions.clone()
        })
    }

    /// Takes in the decisions and the clock of the relay on a link. Its clock counts once it has no more to tell.
    pub fn on_briefing(
        &mut self,
        call: &mut Call,
        conn: ConnId,
        decisions: &Decisions,
        (clock, has_more): (Option<ClockReading>, bool),
        cx: &mut Context<'_>,
    ) -> Result<(), Refusal> {
        let other = clock.map(|reading| CallClock::of(cx.now, reading));
        if let Some((own, other)) = self.clock.zip(other) {
            self.refuse_stopped_clock(decisions, (own, other), cx)?;
            if !self.catch_up_with_clock(call, decisions, (own, other), cx) {
                return Err(misbehaved("this relay's clock for the call may have stood still"));
            }
        }
        self.on_decisions(call, Some(conn), decisions, cx);
        if let Some(other) = other.filter(|_| !has_more) {
            self.set_clock(call, self.clock.map_or(other, |own| own.merge(other)), cx);
        }
        Ok(())
    }

    /// Tells the relay on a new link all that is known here.
    pub fn brief_link(&self, conn: ConnId, cx: &mut Context<'_>) {
        brief(conn, &self.decisions, self.clock, cx);
        self.send_hosts(conn, cx);
    }

    /// Briefs the new links, and stops waiting to be briefed if no relay knows more. A relay that hears
    /// nobody may just be cut off from the call, so it gives up on the silent only if it is a home.
    pub fn tend_briefings(&mut self, call: &mut Call, cx: &mut Context<'_>) {
        self.recall_kept(call, cx);
        // After a zone's loss many relays are dialled that will never answer.
        let is_dear = self.decisions.has_many_seats();
        for (&conn, link) in
            call.links.open.iter_mut().filter(|it| !is_dear || it.1.heard.is_some())
        {
            if !std::mem::replace(&mut link.is_briefed, true) {
                self.brief_link(conn, cx);
            }
        }
        if self.clock.is_some() {
            return;
        }
        let is_home = call.is_home(cx) && call.has_camera();
        let is_in_touch = call.links.hears(cx.now) || self.hears_catalog();
        let seeks_call =
            (call.homes.is_none() && !call.shards.is_empty()) || self.has_owner(cx.now);
        let gives_up = is_home || (is_in_touch && self.is_directed(call, cx.now));
        let timeout = gives_up.then(|| params().briefing_timeout);
        if (is_home || seeks_call) && call.links.have_answered(cx.now, timeout) {
            self.set_clock(call, CallClock::start(cx.now, cx.shard.config.authority.now()), cx);
        }
    }

    /// Repeats the clock while there is a guide. A link's first reading may have been held up.
    pub fn repeat_clock(&mut self, call: &Call, room: &RoomState, cx: &mut Context<'_>) {
        let first = room.participants.first();
        let has_guide = first.is_some_and(|it| it.role == Role::Guide);
        if has_guide && self.clock.is_some() && cx.now - self.clock_sent >= params().clock_interval
        {
            self.clock_sent = cx.now;
            for (&conn, _) in
                call.links.open.iter().filter(|(_, it)| it.is_briefed && !it.is_quiet())
            {
                brief(conn, &Decisions::default(), self.clock, cx);
            }
        }
    }

    /// Tells a shard all the decisions. The clock goes only with all, since a shard may have forgotten
    /// the call and begun anew without the router knowing yet.
    pub fn brief_shard(&self, call: &Call, shard: usize, cx: &mut Context<'_>) {
        let briefing =
            ShardMessage::Briefing(call.name.clone(), self.decisions.clone(), self.clock);
        cx.shard.post(shard, briefing);
        self.confirm_to(call, shard, cx);
    }

    pub(super) fn set_clock(&mut self, call: &mut Call, clock: CallClock, cx: &mut Context<'_>) {
        let before = self.clock.replace(clock);
        if before == Some(clock) {
            return;
        }
        if before.is_none() {
            call.sources
                .values_mut()
                .for_each(|it| it.credentials.on_new_decisions(&self.decisions));
        }
        call.shards.keys().for_each(|&shard| self.brief_shard(call, shard, cx));
        for (&conn, _) in call.links.open.iter().filter(|(_, link)| link.is_briefed) {
            brief(conn, &Decisions::default(), self.clock, cx);
        }
    }
}
