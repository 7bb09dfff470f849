//! All the viewers of one shard.

use rustc_hash::FxHashMap;

use super::TICK;
use super::audience::Audience;
use super::budget::water_level;
use super::context::Context;
use super::egress::Usage;
use super::guest::{Guest, Pass};
use super::mail::{Answer, Letter};
use super::throttle::Throttle;
use super::timers::{Batch, Timers};
use crate::access::ViewerId;
use crate::admission::{SEAT_KEPT, claim};
use crate::call::CallName;
use crate::feed::Feed;
use crate::machine::{ConnId, Event};
use crate::prefetch::prefetch;
use crate::quantity::{Rate, Time};
use crate::wire::{Datagram, Message, Reason, Refusal, Shift, Wish, misbehaved};

/// A ticket that is passed around gains next to nothing. One seat would be too few: after an outage
/// a viewer dials afresh while its old connection may yet recover.
const SEATS_PER_TICKET: usize = 2;
/// How many seats are looked at to find a viewer that can move. Half of them are standbys.
const SHIFT_TRIES: usize = 64;

/// The viewers' side of a shard. It knows the anchors only by mail.
pub(super) struct Hall {
    pub guests: FxHashMap<ConnId, Guest>,
    pub audiences: FxHashMap<CallName, Audience>,
    pub throttle: Throttle,
    /// The most that one viewer is sent, and whether that holds any of them back.
    pub cap: Rate,
    pub is_short: bool,
    /// Who has lately asked to be admitted, and when. Room is kept for each, so each asks once.
    knocked: FxHashMap<(CallName, ViewerId), Time>,
    timers: Timers<ConnId>,
}

impl Hall {
    pub fn new(cap: Rate) -> Self {
        let (guests, audiences, throttle) = Default::default();
        Self {
            guests,
            audiences,
            throttle,
            cap,
            is_short: false,
            knocked: FxHashMap::default(),
            timers: Timers::new(),
        }
    }

    /// Takes in a viewer without a ticket, and asks for its admission.
    pub fn receive(&mut self, conn: ConnId, call: CallName, pass: Pass, cx: &mut Context<'_>) {
        let key = (call.clone(), pass.viewer);
        if self.knocked.contains_key(&key) {
            let refusal = Refusal::new(Reason::Full, "this viewer has only just been let in");
            let retry_ms = Some(SEAT_KEPT.as_ms() as u32);
            return cx.refuse(conn, Refusal { retry_ms, ..refusal });
        }
        self.knocked.insert(key, cx.now);
        let mut guest = Guest::new(cx.now, call, pass, false);
        guest.ask(conn, Wish::default(), cx);
        self.guests.insert(conn, guest);
    }

    /// Takes in a viewer with a ticket. This cannot fail: its room was kept when it was admitted.
    pub fn seat(&mut self, conn: ConnId, call: CallName, pass: Pass, cx: &mut Context<'_>) {
        // With one copy of the name for all its viewers, it stays in the processor's cache.
        let call = self.audiences.get_key_value(&call).map_or(call, |(name, _)| name.clone());
        let audience = self.audiences.entry(call.clone()).or_insert_with(|| {
            let interest =
                Letter::Interest(call.clone(), cx.shard.config.shard, Some(Box::default()));
            cx.shard.post_to_anchor(&call, interest);
            Audience::new(cx.now)
        });
        let same = audience.seats.range((pass.viewer, ConnId(0))..=(pass.viewer, ConnId(u64::MAX)));
        if same.clone().count() >= SEATS_PER_TICKET {
            let heard = |conn: &ConnId| self.guests.get(conn).map(|guest| guest.heard);
            if let Some(quietest) = same.map(|&(_, conn)| conn).min_by_key(heard) {
                cx.close(quietest);
            }
        }
        audience.seats.insert((pass.viewer, conn));
        cx.net.send(conn, Message::Welcome { relay: cx.shard.id() });
        audience.brief(conn, cx);
        if cx.shard.is_draining() {
            cx.net.send(conn, Message::Leave);
        }
        self.guests.insert(conn, Guest::new(cx.now, call, pass, true));
    }

    /// Handles an event, or hands it back if the connection is not a viewer's.
    pub fn handle<'a>(
        &mut self,
        conn: ConnId,
        event: Event<'a>,
        cx: &mut Context<'_>,
    ) -> Option<Event<'a>> {
        let Some(guest) = self.guests.get_mut(&conn) else { return Some(event) };
        let audience = self.audiences.get_mut(&guest.call).filter(|_| guest.admitted);
        match (event, audience) {
            (Event::Datagram(Datagram::Report(report)), Some(audience)) => {
                guest.on_report(conn, &report, audience, cx);
                if report.active && audience.told.viewers == 0 {
                    // The tiles may have yet to be pulled, which should not wait for the tick.
                    audience.told.viewers = 1;
                    tell(&guest.call, audience, cx);
                }
                if guest.turn.is_some() {
                    guest.wait(conn, Some(audience), cx);
                }
                let next = guest.deadline(cx.now);
                self.timers.set(&conn, &mut guest.alarm, next);
            }
            (Event::Message(message), Some(_)) => {
                if let Err(refusal) = guest.on_message(conn, message, cx) {
                    cx.refuse(conn, refusal);
                }
            }
            (Event::Closed, _) => self.forget(conn),
            _ => cx.refuse(conn, misbehaved("a viewer may not send that")),
        }
        None
    }

    pub fn on_answer(&mut self, conn: ConnId, answer: Answer, cx: &mut Context<'_>) {
        if let Some(guest) = self.guests.get_mut(&conn) {
            guest.on_answer(conn, answer, cx);
        }
    }

    /// Asks one of a call's viewers to move. Viewers' numbers are random, so this draws evenly.
    pub fn shift(&mut self, call: &CallName, shift: Shift, cx: &mut Context<'_>) {
        let Some(Audience { seats, cache: Some(cache), .. }) = self.audiences.get(call) else {
            return;
        };
        let first = (ViewerId(cx.shard.random.u64(..)), ConnId(0));
        for &(_, conn) in seats.range(first..).chain(seats.range(..first)).take(SHIFT_TRIES) {
            let guest = self.guests.get_mut(&conn);
            if guest.is_some_and(|it| it.agrees_to_shift(cx.now, shift.beside, cache)) {
                return cx.net.send(conn, Message::Shift(shift));
            }
        }
    }

    pub fn forget(&mut self, conn: ConnId) {
        let Some(guest) = self.guests.remove(&conn).filter(|guest| guest.admitted) else { return };
        if let Some(audience) = self.audiences.get_mut(&guest.call) {
            audience.seats.remove(&(guest.pass.viewer, conn));
        }
    }

    pub fn wake(&mut self, cx: &mut Context<'_>) {
        while let Some((turn, conn)) = cx.shard.pacer.next(cx.now) {
            if self.guests.get(&conn).is_some_and(|guest| guest.turn == Some(turn)) {
                self.serve(conn, cx);
            }
        }
        let due = self.timers.take_due(cx.now);
        self.prefetch_for_bursts(&due, cx);
        for (at, conn) in due {
            let Some(guest) = self.guests.get_mut(&conn) else { continue };
            if !guest.alarm.rings(at) || guest.turn.is_some() {
                continue;
            }
            let due = guest.deadline(cx.now);
            if due > cx.now {
                self.timers.set(&conn, &mut guest.alarm, due);
            } else if cx.shard.pacer.has_room(cx.now) {
                self.serve(conn, cx);
            } else {
                guest.wait(conn, self.audiences.get(&guest.call), cx);
            }
        }
    }

    /// Each step follows one pointer for all the viewers, so that they wait for memory together.
    pub fn prefetch_for_reports(&self, conns: &[ConnId]) {
        let guests: Batch<&Guest> = conns.iter().filter_map(|it| self.guests.get(it)).collect();
        guests.iter().copied().for_each(prefetch);
        let feeds = || guests.iter().filter_map(|guest| guest.feed.as_deref());
        feeds().for_each(prefetch);
        feeds().for_each(Feed::prefetch_for_report);
    }

    fn prefetch_for_bursts(&self, due: &[(Time, ConnId)], cx: &Context<'_>) {
        let likely = |&(at, conn): &(Time, ConnId)| {
            let guest = self.guests.get(&conn).filter(|guest| guest.alarm.is_for(at))?;
            let cache = self.audiences.get(&guest.call)?.cache.as_ref()?;
            let feed = guest.feed.as_deref().filter(|it| it.prefetch_for_burst(cx.now, cache))?;
            cx.net.prefetch(conn);
            Some(feed)
        };
        let feeds: Batch<&Feed> = due.iter().filter_map(likely).collect();
        feeds.into_iter().for_each(Feed::prefetch_tiles);
    }

    fn serve(&mut self, conn: ConnId, cx: &mut Context<'_>) {
        let Some(guest) = self.guests.get_mut(&conn) else { return };
        let Some(audience) = self.audiences.get(&guest.call) else { return };
        let sent = guest.serve(conn, audience, self.cap, cx);
        cx.shard.pacer.spend(cx.now, sent);
        let due = guest.deadline(cx.now);
        self.timers.set(&conn, &mut guest.alarm, due);
    }

    pub fn deadline(&self) -> Time {
        self.timers.next()
    }

    /// Counts the viewers, shares the shard's budget among them, and tells the anchors.
    pub fn tick(&mut self, cx: &mut Context<'_>) -> Usage {
        self.knocked.retain(|_, &mut at| cx.now - at < SEAT_KEPT);
        let (mut usage, demands) = self.count(cx);
        let egress = cx.shard.summary.budgets[cx.shard.config.shard].viewers;
        let budget = cx.shard.pacer.set_budget(cx.now, egress).min(self.throttle.step(&usage));
        cx.shard.gap = self.throttle.step_gap();
        usage.behind = cx.shard.pacer.is_behind(cx.now);
        usage.sent = cx.shard.pacer.sent;
        usage.swamped = cx.shard.pacer.is_swamped(cx.now, cx.now - TICK);
        usage.strained = self.throttle.is_strained(&usage);
        self.cap = water_level(demands.into_iter().map(|demand| (demand, 1)), budget);
        self.is_short = usage.demand > budget;
        self.audiences.retain(|call, audience| {
            let counted = std::mem::take(&mut audience.counted);
            if audience.seats.is_empty() {
                let gone = Letter::Interest(call.clone(), cx.shard.config.shard, None);
                cx.shard.post_to_anchor(call, gone);
                return false;
            }
            if std::mem::replace(&mut audience.told, counted) != counted {
                tell(call, audience, cx);
            }
            audience.tick(cx);
            true
        });
        usage
    }

    fn count(&mut self, cx: &mut Context<'_>) -> (Usage, Vec<Rate>) {
        let (mut usage, mut demands) = (Usage::default(), Vec::new());
        for (&conn, guest) in &mut self.guests {
            if guest.is_gone(cx.now) {
                cx.close(conn);
                continue;
            }
            let audience = self.audiences.get_mut(&guest.call).filter(|_| guest.admitted);
            let Some(audience) = audience else { continue };
            guest.pass.renew(&guest.call, conn, cx);
            let rates = audience.cache.as_ref().map(|cache| (cache.take().base_rate, claim(cache)));
            let (base, claim) = rates.unwrap_or_default();
            if let Some(feed) = guest.active_feed(cx.now) {
                let demand = feed.demand().max(base);
                demands.push(demand);
                usage.viewers += 1;
                usage.bases += base;
                usage.claims += claim;
                usage.demand += demand;
                audience.counted.viewers += 1;
                audience.counted.watched.merge(&feed.watched().collect());
            } else if let Some(edge) = guest.beside.filter(|_| guest.is_present(cx.now)) {
                *usage.handovers.entry(edge).or_default() += claim;
            }
        }
        usage.work = usage.viewers;
        (usage, demands)
    }
}

fn tell(call: &CallName, audience: &Audience, cx: &mut Context<'_>) {
    let interest = Some(Box::new(audience.told));
    cx.shard.post_to_anchor(call, Letter::Interest(call.clone(), cx.shard.config.shard, interest));
}
