//! The camera's side of recording: it keeps each frame until two relays have synced it, and then for
//! as long as it has room, in case they lose it.

mod backlog;
mod confirm;
mod replica;
mod spool;

use std::sync::Arc;

use panorelay_proto::access::{Right, Ticket};
use panorelay_proto::call::CallName;
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::member::{Endpoint, RelayId};
use panorelay_proto::quantity::{Time, TimeDelta};
use panorelay_proto::recording::{
    LevelRun, Manifest, Pair, RecordMode, RecorderHello, RecorderMessage,
};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Level, Unit};
use panorelay_proto::wire::Message;

use self::confirm::Confirmations;
use self::replica::Replica;
pub use self::spool::MAX_UNSAVED;
use self::spool::Spool;
use crate::camera::Output;
use crate::camera::params::params;

/// How often holders hear how far saving has come.
const TELL_EVERY: TimeDelta = TimeDelta::ms(250);
/// Changing a home costs viewers a moment of sharpness, and may not help. So after each change
/// that the recording asks for, it waits twice as long before the next, from the first of these
/// to the second. The wait starts afresh after saving has gone well for the second.
const FIRST_PAUSE: TimeDelta = TimeDelta::ms(1000);
const LONGEST_PAUSE: TimeDelta = TimeDelta::ms(300_000);
/// More reasons for not saving would tell nobody anything new.
const MAX_TROUBLES: usize = 8;

/// Saves one take. The camera gives it every unit, and its homes whenever they change.
#[derive(Debug)]
pub struct Uploader {
    hello: RecorderHello,
    manifest: Manifest,
    spool: Spool,
    /// The ingest first.
    holders: Vec<Replica>,
    confirmations: Confirmations,
    told: Time,
    /// When they were last sent the levels, and up to which frame those were decided.
    levels_told: (Time, Frame),
    /// Once the take has ended, until when it will stay for a rescue.
    stays_until: Option<Time>,
    /// Whether nothing more of this take can ever be saved.
    abandoned: bool,
    /// When it last asked for another home, and how long it must then wait.
    objected_at: Time,
    pause: TimeDelta,
    /// The reasons for not saving that have been reported since a frame was last saved.
    troubles: Vec<String>,
    outputs: Vec<Output>,
}

impl Uploader {
    /// A uploader without holders.
    pub fn new(now: Time, call: CallName, token: String, take: Take, mode: RecordMode) -> Self {
        Self {
            hello: RecorderHello::new(token, Right::Publish, Some(call.clone())),
            spool: Spool::new(&take, mode),
            manifest: Manifest::new(call, take),
            holders: Vec::new(),
            confirmations: Confirmations::default(),
            told: now,
            levels_told: (now, 0),
            stays_until: None,
            abandoned: false,
            objected_at: now - LONGEST_PAUSE,
            pause: TimeDelta::ZERO,
            troubles: Vec::new(),
            outputs: Vec::new(),
        }
    }

    /// The camera's latest ticket.
    pub fn set_ticket(&mut self, ticket: Ticket) {
        self.hello.ticket = Some(ticket);
    }

    /// Saves to these homes from now on, the ingest first. What any other relay has said no
    /// longer counts: it may have died since.
    pub fn set_homes<'a>(
        &mut self,
        now: Time,
        homes: impl IntoIterator<Item = &'a Endpoint>,
        net: &mut dyn Net,
    ) {
        let mut former = std::mem::take(&mut self.holders);
        for place in homes.into_iter().take(2) {
            let stays = former.extract_if(.., |holder| holder.relay == place.relay).next();
            self.holders.push(stays.unwrap_or_else(|| Replica::new(now, place)));
        }
        former.iter_mut().for_each(|holder| holder.hang_up(net));
        let relays: Vec<_> = self.holders.iter().map(|holder| holder.relay).collect();
        if relays != self.manifest.pair.relays && !self.is_done() {
            self.manifest.pair = Pair { turn: self.manifest.pair.turn + 1, relays };
            self.tell(now, net);
        }
    }

    /// The camera has had to dial a home anew, so the connection to its recorder is likely dead too.
    pub fn redial(&mut self, now: Time, home: RelayId, net: &mut dyn Net) {
        let holder = self.holders.iter_mut().find(|holder| holder.relay == home);
        holder.into_iter().for_each(|holder| holder.redial(now, &self.hello, net));
    }

    /// Takes in a unit that the camera is sending live. Each track's come in order.
    pub fn push(&mut self, now: Time, unit: &Arc<Unit>) {
        if !self.abandoned {
            self.spool.push(now, unit);
            self.enforce_limit(now);
        }
    }

    /// The oldest frame whose level has yet to be decided, and when it was pushed.
    pub fn oldest_undecided(&self) -> Option<(Frame, Time)> {
        self.spool.oldest_undecided()
    }

    /// Decides that frame's level, for good. It must have been pushed with every tile at that level.
    pub fn decide(&mut self, level: Option<Level>) {
        self.spool.decide(level);
    }

    /// A home that should make way for another relay, because saving is stuck on it: its disk is
    /// full, failing or out of the camera's reach.
    pub fn objection(&mut self, now: Time) -> Option<RelayId> {
        let [ingest, second] = &mut self.holders[..] else { return None };
        let from = self.spool.oldest_needed();
        let (at_ingest, at_second) = (ingest.held().since(from), second.held().since(from));
        let stuck = [ingest.is_stuck(now, &at_second), second.is_stuck(now, &at_ingest)];
        let (since, pause) = (now - self.objected_at, self.pause);
        let culprit = match stuck {
            _ if since < pause || self.spool.oldest_unsaved().is_none() => return None,
            [false, false] => return None,
            [_, true] => second,
            [true, false] => ingest,
        };
        let pause = if since >= LONGEST_PAUSE + pause { FIRST_PAUSE } else { pause * 2.0 };
        (self.objected_at, self.pause) = (now, pause.clamp(FIRST_PAUSE, LONGEST_PAUSE));
        Some(culprit.relay)
    }

    /// The age of the oldest unsaved frame.
    pub fn lag(&self, now: Time) -> TimeDelta {
        self.spool.lag(now)
    }

    /// No more units will come. It sees the rest saved, and until `stays_until` any rescue too.
    pub fn finish(&mut self, stays_until: Time) {
        self.stays_until.get_or_insert(stays_until);
    }

    /// Gives up whatever is unsaved, and hangs up.
    pub fn stop(&mut self, net: &mut dyn Net) {
        while self.oldest_undecided().is_some() {
            self.decide(None);
        }
        self.give_up(Frame::MAX);
        self.holders.drain(..).for_each(|mut holder| holder.hang_up(net));
    }

    /// Whether the take has ended, each frame is saved or given up, and the holders were told.
    pub fn is_done(&self) -> bool {
        self.abandoned || self.manifest.is_closed()
    }

    /// Whether a connection is the uploader's.
    pub fn owns(&self, conn: ConnId) -> bool {
        self.holders.iter().any(|holder| holder.conn == Some(conn))
    }

    /// What has happened since this was last called.
    pub fn outputs(&mut self) -> impl Iterator<Item = Output> + '_ {
        self.outputs.drain(..)
    }

    fn count_saved(&mut self, net: &mut dyn Net) {
        let [one, other] = &self.holders[..] else { return };
        if one.relay == other.relay {
            return;
        }
        let holders = [one.relay, other.relay];
        let Some(held_by_both) = self.confirmations.update([one, other], net) else { return };
        let saved = self.spool.settle(&held_by_both);
        if !saved.is_empty() {
            for frame in saved.iter() {
                let level = self.spool.level_of(frame);
                self.manifest.add_saved(frame, level);
                self.outputs.push(Output::Saved { frame, level, holders });
            }
            if self.holders.iter().all(|holder| !holder.refusing) {
                self.troubles.clear();
            }
        }
    }

    fn enforce_limit(&mut self, now: Time) {
        if let Some(cut) = self.spool.overflow(now) {
            self.give_up(if self.stays_until.is_some() { Frame::MAX } else { cut });
        }
    }

    fn give_up(&mut self, cut: Frame) {
        self.outputs.extend(self.spool.give_up(cut).runs().map(Output::GaveUp));
    }

    fn tell(&mut self, now: Time, net: &mut dyn Net) {
        self.told = now;
        self.manifest.settled = self.spool.oldest_unsaved().unwrap_or(self.spool.end());
        let may_go = self.stays_until.is_some_and(|until| now >= until || self.rescue_bytes() == 0);
        if may_go && self.spool.oldest_unsaved().is_none() && self.oldest_undecided().is_none() {
            self.manifest.close(self.spool.end());
        }
        let from = self.spool.oldest_needed();
        self.levels_told = (now, self.spool.levels().end());
        for holder in &mut self.holders {
            if let Some(conn) = holder.reach(now, &self.hello, net) {
                let (manifest, levels) = (self.manifest.clone(), self.spool.levels().clone());
                RecorderMessage::Save { manifest, from, levels }.send(conn, net);
            }
        }
    }

    /// The holders can write no frame before they know its level.
    fn tell_levels(&mut self, now: Time, net: &mut dyn Net) {
        let (levels, (told_at, told_end)) = (self.spool.levels(), self.levels_told);
        let Some(&LevelRun { start, .. }) = levels.runs().last() else { return };
        let end = levels.end();
        if levels.is_fixed() || end == told_end || now - told_at < params().levels_interval {
            return;
        }
        if start >= told_end {
            return self.tell(now, net);
        }
        self.levels_told = (now, end);
        for conn in self.holders.iter().filter_map(|holder| holder.conn) {
            RecorderMessage::Decided { start, end }.send(conn, net);
        }
    }

    fn complain(&mut self, relay: RelayId, why: String) {
        if !self.troubles.contains(&why) && self.troubles.len() < MAX_TROUBLES {
            self.troubles.push(why.clone());
            self.outputs.push(Output::NotSaving { relay, why });
        }
    }

    fn abandon(&mut self, relay: RelayId, why: &str) {
        self.abandoned = true;
        self.spool.give_up(Frame::MAX);
        self.complain(relay, why.into());
    }
}

impl Machine for Uploader {
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        let Some(holder) = self.holders.iter_mut().find(|holder| holder.conn == Some(conn)) else {
            return;
        };
        holder.heard = now;
        let relay = holder.relay;
        let note = match event {
            Event::Closed => {
                (holder.conn, holder.status) = (None, None);
                return;
            }
            Event::Message(Message::Refused(refusal)) => {
                return self.complain(relay, refusal.detail);
            }
            Event::Message(Message::Recording(note)) => *note,
            _ => return,
        };
        match note {
            RecorderMessage::Status(status)
                if status.held.end() > self.spool.end() && !self.abandoned =>
            {
                self.abandon(relay, "another take of this number has been recorded");
            }
            RecorderMessage::Status(status) if status.relay == relay => {
                holder.on_status(now, status);
                self.count_saved(net);
            }
            RecorderMessage::Alive { refusal } => {
                holder.refusing = refusal.is_some();
                refusal.into_iter().for_each(|why| self.complain(relay, why));
            }
            RecorderMessage::Manifest { manifest } if manifest.deleted => {
                self.abandon(relay, "the recording has been deleted");
            }
            _ => {}
        }
    }

    fn wake(&mut self, now: Time, net: &mut dyn Net) {
        if now >= self.deadline() {
            self.enforce_limit(now);
            self.tell(now, net);
        }
        self.tell_levels(now, net);
    }

    fn deadline(&self) -> Time {
        if self.is_done() { Time::NEVER } else { self.told + TELL_EVERY }
    }
}
