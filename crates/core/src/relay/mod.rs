//! A relay, as one state machine for each shard.
//!
//! A shard has two sides. Its `hall` holds viewers, of any call. Its `anchor`s hold cameras and
//! links to other relays, for the calls that hash to this shard. The two sides talk only by
//! `mail`, even on one shard, so a call spreads over shards without any other mechanism.

mod anchor;
mod audience;
mod budget;
mod context;
mod copying;
mod egress;
mod freshness;
mod greeting;
mod guest;
mod hall;
mod limits;
mod mail;
mod pacer;
mod status;
mod throttle;
mod timers;

use std::sync::Arc;

pub use mail::Mail;
use rustc_hash::FxHashMap;
pub use status::{CallStatus, Counters, Status};

use self::anchor::Anchor;
use self::context::{Commons, Context};
use self::egress::Accounts;
use self::greeting::Party;
use self::hall::Hall;
use self::mail::Letter;
use self::timers::Timers;
use crate::access::Authority;
use crate::admission::threshold;
use crate::call::CallName;
use crate::feed::Strategy;
use crate::machine::{ConnId, Event, Machine, Net};
use crate::member::Member;
use crate::quantity::{Rate, Span, Time};
use crate::recording::{Need, Note};
use crate::unit::Unit;
use crate::wire::{Message, misbehaved};

/// How often a shard counts its load and sees to its links.
const TICK: Span = Span::ms(100);
/// A connection that has not said who it is by now is closed.
const GREETING_WAIT: Span = Span::ms(5000);
/// The most such connections. Beyond it, new ones are closed at once.
const MAX_STRANGERS: usize = 1 << 14;

/// What a shard is told when it starts.
#[derive(Clone)]
pub struct Config {
    /// This relay. It has a shard for each port, and its capacity is its egress limit.
    pub member: Member,
    /// Which of those shards this is.
    pub shard: usize,
    /// Who may do what.
    pub authority: Arc<dyn Authority>,
    /// How viewers are fed.
    pub strategy: Strategy,
    /// Should differ from shard to shard and from run to run.
    pub seed: u64,
}

/// One core's share of a relay.
pub struct Shard {
    commons: Commons,
    hall: Hall,
    anchorage: Anchorage,
    /// Connections that have yet to say who they are, and since when.
    strangers: FxHashMap<ConnId, Time>,
    /// Only the first shard keeps these.
    accounts: Option<Accounts>,
    tick_at: Time,
}

/// A shard's anchors.
struct Anchorage {
    anchors: FxHashMap<CallName, Anchor>,
    /// The call of each camera's connection and each link.
    calls: FxHashMap<ConnId, CallName>,
    timers: Timers<CallName>,
}

impl Anchorage {
    /// Acts on a call's anchor, making one if need be.
    fn with(&mut self, now: Time, call: &CallName, act: impl FnOnce(&mut Anchor)) {
        let anchor =
            self.anchors.entry(call.clone()).or_insert_with(|| Anchor::new(now, call.clone()));
        act(anchor);
        let deadline = anchor.deadline();
        self.timers.set(call, &mut anchor.alarm, deadline);
    }

    fn with_all(&mut self, mut act: impl FnMut(&mut Anchor)) {
        for (call, anchor) in &mut self.anchors {
            act(anchor);
            let deadline = anchor.deadline();
            self.timers.set(call, &mut anchor.alarm, deadline);
        }
    }
}

impl Shard {
    /// A shard that knows of no other relay.
    pub fn new(now: Time, config: Config) -> Self {
        let (anchors, calls) = Default::default();
        Self {
            hall: Hall::new(config.member.capacity),
            anchorage: Anchorage { anchors, calls, timers: Timers::new() },
            strangers: FxHashMap::default(),
            accounts: (config.shard == 0).then(|| Accounts::new(now, config.member.ports.len())),
            tick_at: now,
            commons: Commons::new(now, config),
        }
    }

    /// Replaces the member list. Every shard of a relay should be given it.
    pub fn set_members(&mut self, now: Time, members: Arc<[Member]>) {
        if !members.is_empty() && members != self.commons.members {
            (self.commons.members, self.tick_at) = (members, self.tick_at.min(now));
        }
    }

    /// Tells it the share of the last moments, from 0 to 1, for which its thread was busy.
    pub fn set_cpu_load(&mut self, busy: f64) {
        self.hall.throttle.busy = busy;
    }

    /// Tells it all that its socket has sent, headers included. Best called after every turn.
    pub fn set_sent_bytes(&mut self, now: Time, sent_bytes: u64) {
        self.commons.pacer.reconcile(now, sent_bytes);
    }

    /// The mail that it has written, with the shard that each is for. Any call may add some.
    pub fn outbox(&mut self) -> impl Iterator<Item = (usize, Mail)> + '_ {
        self.commons.outbox.drain(..)
    }

    /// Takes in mail from another shard of this relay.
    pub fn deliver(&mut self, now: Time, mail: Mail, net: &mut dyn Net) {
        self.commons.inbox.push_back(mail.0);
        self.settle(now, net);
    }

    /// The units of recorded tracks that have reached it as a home, for the relay's disk. They may
    /// be old, or repeated.
    pub fn recorded(&mut self) -> impl Iterator<Item = (CallName, Arc<Unit>)> + '_ {
        self.commons.recorded.drain(..)
    }

    /// Starts sending its cameras and viewers to other relays. Every shard should be told.
    pub fn drain(&mut self, now: Time, net: &mut dyn Net) {
        if std::mem::replace(&mut self.commons.config.member.draining, true) {
            return;
        }
        let seated = self.hall.guests.iter().filter(|(_, guest)| guest.admitted);
        seated.for_each(|(&conn, _)| net.send(conn, Message::Leave));
        let cx = &mut Context { now, net, shard: &mut self.commons };
        self.anchorage.with_all(|anchor| anchor.drain(cx));
        self.settle(now, net);
    }

    /// Tells the first shard what the relay's recorder needs and all that its socket has sent, and
    /// returns what it may send. None from other shards, and until it has been worked out.
    pub fn share_egress(&mut self, needed: Need, sent_bytes: u64) -> Option<Rate> {
        self.accounts.as_mut()?.copying.update(needed, sent_bytes);
        Some(self.commons.summary.copies).filter(|&granted| granted > Rate::ZERO)
    }

    /// What the recorder must do without at this moment, as bases are queueing on this shard.
    pub fn recalled_egress(&self, now: Time) -> Rate {
        self.commons.pacer.recalled(now)
    }

    /// Whether nobody depends on it any longer.
    pub fn is_drained(&self) -> bool {
        let needs_it = |guest: &guest::Guest| guest.admitted && guest.is_present(self.tick_at);
        !self.hall.guests.values().any(needs_it)
            && !self.anchorage.anchors.values().any(Anchor::has_camera)
    }

    /// What it takes a viewer's link to carry, if it feeds one on this connection.
    pub fn estimate(&self, conn: ConnId) -> Option<Rate> {
        Some(self.hall.guests.get(&conn)?.feed.as_ref().filter(|feed| feed.is_active())?.rate())
    }

    /// The turn-to-sharp times, in milliseconds, that viewers have reported since the last call.
    pub fn take_turns_ms(&mut self) -> Vec<u16> {
        std::mem::take(&mut self.commons.turns_ms)
    }

    /// How much more in bases the relay would admit.
    fn room(&self) -> Rate {
        let Commons { config, members, summary, .. } = &self.commons;
        let room = config.member.capacity * threshold(members, Rate::ZERO) - summary.committed;
        if summary.strained || config.member.draining { Rate::ZERO } else { room.max(Rate::ZERO) }
    }

    fn greet(&mut self, now: Time, conn: ConnId, first: Message, net: &mut dyn Net) {
        if matches!(first, Message::Recording(_)) {
            let address = self.commons.config.member.recorder();
            net.send(conn, Note::Elsewhere { address }.into());
            return net.close(conn);
        }
        let has_room = self.room() > Rate::ZERO;
        let cx = &mut Context { now, net, shard: &mut self.commons };
        let (call, party) = match greeting::identify(first, cx) {
            Ok(identified) => identified,
            Err(refusal) => return cx.refuse(conn, refusal),
        };
        match party {
            Party::Newcomer(pass) => self.hall.receive(conn, call, pass, cx),
            Party::Viewer(pass) => self.hall.seat(conn, call, pass, cx),
            Party::Camera { pass, insist } => {
                cx.net.send(conn, anchor::candidates(&call, cx.shard));
                // A call that is here already needs no more room, and its viewers are waiting.
                let is_known =
                    self.anchorage.anchors.get(&call).is_some_and(|it| it.homes.is_some());
                let is_welcome = has_room || insist || is_known;
                if cx.shard.anchors(&call) && !cx.shard.is_draining() && is_welcome {
                    self.anchorage.with(now, &call, |anchor| anchor.add_camera(conn, pass, cx));
                    self.anchorage.calls.insert(conn, call);
                } else {
                    cx.net.send(conn, Message::Leave);
                    self.strangers.insert(conn, now);
                }
            }
            Party::Relay(relay) if cx.shard.anchors(&call) && relay != cx.shard.id() => {
                self.anchorage.with(now, &call, |anchor| anchor.add_link(conn, relay, cx));
                self.anchorage.calls.insert(conn, call);
            }
            Party::Relay(_) => cx.refuse(conn, misbehaved("the member list is out of date")),
        }
    }

    fn tick(&mut self, now: Time, net: &mut dyn Net) {
        self.tick_at = now + TICK;
        let cx = &mut Context { now, net, shard: &mut self.commons };
        let overdue = self.strangers.iter().filter(|&(_, &since)| now - since > GREETING_WAIT);
        overdue.for_each(|(&conn, _)| cx.close(conn));
        let mut usage = self.hall.tick(cx);
        self.anchorage.with_all(|anchor| anchor.tick(&mut usage, cx));
        self.anchorage.anchors.retain(|_, anchor| !anchor.is_idle(now));
        let Some(accounts) = &mut self.accounts else {
            return cx.shard.post(0, Letter::Usage(cx.shard.config.shard, usage));
        };
        accounts.shards[0] = usage;
        let summary = Arc::new(accounts.settle(now, cx.shard.config.member.capacity));
        for shard in 0..accounts.shards.len() {
            cx.shard.post(shard, Letter::Summary(summary.clone()));
        }
    }

    /// Files the connections that were dialled or closed, and reads the mail, until none is left.
    fn settle(&mut self, now: Time, net: &mut dyn Net) {
        loop {
            self.anchorage.calls.extend(self.commons.dialled.drain(..));
            for conn in self.commons.closed.drain(..) {
                self.strangers.remove(&conn);
                self.hall.forget(conn);
                let call = self.anchorage.calls.remove(&conn);
                if let Some(anchor) = call.and_then(|call| self.anchorage.anchors.get_mut(&call)) {
                    anchor.forget(conn);
                }
            }
            let Some(letter) = self.commons.inbox.pop_front() else { return };
            self.read(now, letter, net);
        }
    }

    fn read(&mut self, now: Time, letter: Letter, net: &mut dyn Net) {
        let cx = &mut Context { now, net, shard: &mut self.commons };
        let audiences = &mut self.hall.audiences;
        match letter {
            Letter::Usage(shard, usage) => {
                if let Some(accounts) = &mut self.accounts {
                    accounts.shards[shard] = usage;
                }
            }
            Letter::Summary(summary) => {
                cx.shard.pacer.set_pace(now, summary.budgets[cx.shard.config.shard]);
                cx.shard.summary = summary;
            }
            Letter::Interest(call, shard, interest) => {
                let interest = interest.map(|interest| *interest);
                self.anchorage.with(now, &call, |anchor| anchor.on_interest(shard, interest, cx));
            }
            Letter::Ask(call, ask) => self.anchorage.with(now, &call, |it| it.on_ask(ask, cx)),
            Letter::Answer(conn, answer) => self.hall.on_answer(conn, answer, cx),
            Letter::Homes(call, homes) => {
                audiences.entry(call).and_modify(|audience| audience.on_homes(homes, cx));
            }
            Letter::Detour(call, ms) => {
                audiences.entry(call).and_modify(|audience| audience.on_detour(ms, cx));
            }
            Letter::CutOff(call, is_cut_off) => {
                audiences.entry(call).and_modify(|audience| audience.is_cut_off = is_cut_off);
            }
            Letter::Shift(call, shift) => self.hall.shift(&call, shift, cx),
            Letter::Units(call, units) => {
                audiences.entry(call).and_modify(|audience| audience.on_units(&units, cx));
            }
        }
    }
}

impl Machine for Shard {
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        let cx = &mut Context { now, net, shard: &mut self.commons };
        if let Some(event) = self.hall.handle(conn, event, cx) {
            match (self.anchorage.calls.get(&conn).cloned(), event) {
                (Some(call), event) => {
                    self.anchorage.with(now, &call, |anchor| anchor.handle(conn, event, cx));
                }
                (None, Event::Opened) if self.strangers.len() >= MAX_STRANGERS => cx.close(conn),
                (None, Event::Opened) => drop(self.strangers.insert(conn, now)),
                (None, Event::Closed) => drop(self.strangers.remove(&conn)),
                (None, Event::Message(first)) => {
                    if self.strangers.remove(&conn).is_some() {
                        self.greet(now, conn, first, net);
                    }
                }
                // A viewer's first reports may overtake its greeting.
                (None, Event::Datagram(_)) => {}
            }
        }
        self.settle(now, net);
    }

    fn wake(&mut self, now: Time, net: &mut dyn Net) {
        if now >= self.tick_at {
            self.tick(now, net);
            self.settle(now, net);
        }
        for (at, call) in self.anchorage.timers.take_due(now) {
            if self.anchorage.anchors.get_mut(&call).is_some_and(|anchor| anchor.alarm.rings(at)) {
                let cx = &mut Context { now, net, shard: &mut self.commons };
                self.anchorage.with(now, &call, |anchor| anchor.wake(cx));
            }
        }
        self.settle(now, net);
        self.hall.wake(&mut Context { now, net, shard: &mut self.commons });
    }

    fn deadline(&self) -> Time {
        let timers = self.anchorage.timers.next().min(self.hall.deadline());
        timers.min(self.tick_at).min(self.commons.pacer.deadline())
    }

    fn prefetch_for(&self, conns: &[ConnId]) {
        self.hall.prefetch_for_reports(conns);
    }
}

#[cfg(test)]
mod tests {
    use super::budget::Budget;
    use super::egress::Summary;
    use super::*;
    use crate::access::Open;
    use crate::member::RelayId;
    use crate::sample::Wire;

    #[test]
    fn a_shard_takes_a_new_pace_at_once_and_not_at_its_next_tick() {
        let member = Member::new(RelayId(0), [0; 4].into(), vec![1, 2], Rate::mbps(1000.0));
        let (authority, strategy) = (Arc::new(Open), Strategy::Chain);
        let config = Config { member, shard: 1, authority, strategy, seed: 0 };
        let mut shard = Shard::new(Time(0), config);
        let summary =
            Summary { budgets: vec![Budget::of(Rate::mbps(1.0)); 2], ..Summary::default() };
        shard.deliver(Time(0), Mail(Letter::Summary(Arc::new(summary))), &mut Wire(0));
        shard.set_sent_bytes(Time(0), 10_000);
        assert!(!shard.commons.pacer.has_room(Time(0)));
    }
}
