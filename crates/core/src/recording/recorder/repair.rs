//! Getting every frame a second copy.
//!
//! Nobody coordinates this. A frame that lacks a copy is by definition on one live relay, and
//! that relay sends it to another.

use super::Recorder;
use super::reel::Consultation;
use crate::machine::{ConnId, Event, Net};
use crate::member::RelayId;
use crate::placement;
use crate::quantity::Time;
use crate::recording::{FrameSet, Holding, Key, Note};
use crate::wire::Message;

/// How many relays that could take a copy are told of a take, besides its holders. They keep its
/// ledger, so it takes three failures at once to hide that a take ever was.
const WITNESSES: usize = 2;
/// How far down a call's ranking witnesses are looked for.
const CANDIDATES: usize = 8;
/// Repair has at most this much unconfirmed at one partner. It bounds how long a live frame's sync
/// waits behind copies there, and still moves 1 Gbit/s if a confirmation takes 130 ms.
const REPAIR_WINDOW_BYTES: usize = 16 << 20;
/// Frames that a camera is waiting for do not wait for repair's window.
const LIVE_WINDOW_BYTES: usize = 2 * REPAIR_WINDOW_BYTES;

/// Frames of one take that one partner should be sent.
struct Errand<'a> {
    key: &'a Key,
    to: RelayId,
    frames: FrameSet,
}

impl Recorder {
    pub(super) fn on_partner(&mut self, now: Time, conn: ConnId, event: Event, net: &mut dyn Net) {
        let note = match event {
            Event::Message(Message::Recording(note)) => *note,
            Event::Closed => return self.partners.hang_up(conn),
            _ => return,
        };
        let Some(relay) = self.partners.heard(now, conn) else { return };
        match note {
            Note::Alive { refusal } => self.partners.set_refusing(now, relay, refusal.is_some()),
            Note::Ledger { ledger } if ledger.is_valid() => drop(self.learn(now, &ledger)),
            Note::Missing { key, frame } => self.partners.landed(now, conn, &key, |f| f == frame),
            Note::Holding(holding) if holding.relay == relay => self.on_holding(now, conn, holding),
            _ => {
                net.close(conn);
                self.partners.hang_up(conn);
            }
        }
    }

    fn on_holding(&mut self, now: Time, conn: ConnId, holding: Holding) {
        let done = |frame| holding.erased || holding.held.contains(frame);
        self.partners.landed(now, conn, &holding.key, done);
        let reel = self.reels.get_mut(&holding.key);
        if let Some(talk) = reel.and_then(|reel| reel.consultations.get_mut(&holding.relay)) {
            self.active.insert(holding.key.clone());
            talk.answer = Some(holding).filter(|_| talk.conn == conn);
        }
    }

    /// Marks for another look every take shared with a partner that has come, gone or filled up.
    pub(super) fn revisit_changed_partners(&mut self) {
        self.partners.closed.drain(..).for_each(|conn| self.outbox.forget(conn));
        let changed = std::mem::take(&mut self.partners.changed);
        if changed.is_empty() {
            return;
        }
        for (key, reel) in self.reels.iter().filter(|(_, reel)| !reel.held.is_empty()) {
            let concerned = reel.ledger.holders.iter().chain(&reel.candidates);
            if concerned.chain(reel.consultations.keys()).any(|relay| changed.contains(relay)) {
                self.stale.insert(key.clone());
            }
        }
    }

    /// Sends a take's ledger to each partner that has not seen it. Only a holder has partners.
    pub(super) fn consult_partners(&mut self, now: Time, key: &Key, net: &mut dyn Net) {
        for relay in self.partners_of(key) {
            let reel = self.reels.get_mut(key).expect("it has partners");
            let latest = self.partners.entry(now, relay).conn;
            let talk = reel.consultations.get(&relay).filter(|talk| Some(talk.conn) == latest);
            if talk.is_some_and(|talk| talk.version == reel.version) {
                continue;
            }
            let earlier = reel.consultations.remove(&relay);
            let Some(conn) = self.partners.address(now, relay) else { continue };
            Note::Ledger { ledger: reel.ledger.clone() }.send(conn, net);
            let answer = earlier.filter(|talk| talk.conn == conn).and_then(|talk| talk.answer);
            reel.consultations.insert(relay, Consultation { conn, version: reel.version, answer });
        }
    }

    /// A take's partners, those first that are best given a copy: the camera's pair, earlier
    /// holders, then witnesses.
    fn partners_of(&mut self, key: &Key) -> Vec<RelayId> {
        let reel = self.reels.get_mut(key);
        let Some(reel) = reel.filter(|reel| !reel.held.is_empty() || reel.session.is_some()) else {
            return Vec::new();
        };
        if reel.candidates.is_empty() {
            let ranked = placement::rank(&key.call, &self.members, CANDIDATES).into_iter();
            reel.candidates = ranked.map(|member| member.id).filter(|&id| id != self.me).collect();
        }
        let mut wanted = WITNESSES;
        let witnesses = reel.candidates.iter().take_while(|&&relay| {
            let more = wanted > 0;
            let willing = self.partners.get(relay).is_none_or(|partner| partner.is_willing());
            wanted -= usize::from(more && willing);
            more
        });
        let mut partners = Vec::new();
        for &relay in reel.ledger.pair.relays.iter().chain(&reel.ledger.holders).chain(witnesses) {
            if relay != self.me && !partners.contains(&relay) {
                partners.push(relay);
            }
        }
        partners
    }

    /// Orders copies: first of the frames that cameras are waiting for, then of earlier ones.
    pub(super) fn copy(&mut self, now: Time, keys: &[Key]) {
        for key in keys {
            if let Some(errand) = self.live_errand(now, key) {
                while self.run(now, &errand, LIVE_WINDOW_BYTES) {}
            }
        }
        let mut errands: Vec<_> = keys.iter().filter_map(|key| self.repair(now, key)).collect();
        // Takes go in turn, from a different one each time, as the outbox may have little room.
        let first = now.0.unsigned_abs() as usize / 1000 % errands.len().max(1);
        errands.rotate_left(first);
        while !errands.is_empty() {
            errands.retain(|errand| {
                self.outbox.has_room_for_repair() && self.run(now, errand, REPAIR_WINDOW_BYTES)
            });
        }
    }

    /// What a partner has said that it holds, if that is still to be believed.
    fn answer(&self, key: &Key, relay: RelayId) -> Option<&Holding> {
        let partner = self.partners.get(relay).filter(|partner| !partner.down)?;
        let talk = self.reels.get(key)?.consultations.get(&relay)?;
        talk.answer.as_ref().filter(|_| partner.conn == Some(talk.conn))
    }

    /// What the other relay of the camera's pair lacks, though the live path should have brought
    /// it: frames lost on the way, and the ancestors that a new holder needs.
    fn live_errand<'a>(&self, now: Time, key: &'a Key) -> Option<Errand<'a>> {
        let reel = self.reels.get(key)?;
        let from = reel.session.as_ref()?.from;
        let pair = &reel.ledger.pair.relays;
        let &to = pair.iter().find(|&&relay| relay != self.me && pair.contains(&self.me))?;
        let needed = reel.ripe(now).without(&(0..from).into());
        Some(Errand { key, to, frames: needed.without(&self.answer(key, to)?.has()) })
    }

    /// The frames that no live partner holds, and whom to send them to. Nothing is sent while a
    /// partner that may hold them has yet to answer.
    fn repair<'a>(&mut self, now: Time, key: &'a Key) -> Option<Errand<'a>> {
        let partners = self.partners_of(key);
        let reel = self.reels.get(key)?;
        let (mut lonely, mut unsure) = (reel.ripe(now), false);
        for &relay in &partners {
            match self.answer(key, relay) {
                Some(holding) => lonely = lonely.without(&holding.has()),
                None if reel.ledger.holders.contains(&relay) => {
                    unsure |= self.partners.get(relay).is_none_or(|partner| !partner.down);
                }
                None => {}
            }
        }
        let reel = self.reels.get_mut(key)?;
        reel.age(now);
        if unsure {
            return None;
        }
        reel.lacking_copy = lonely.len();
        let to = partners.into_iter().filter(|_| !lonely.is_empty()).find(|&relay| {
            let staying = self.members.iter().any(|member| member.id == relay && !member.draining);
            staying && self.partners.get(relay).is_some_and(|partner| partner.is_willing())
        })?;
        self.answer(key, to).is_some().then_some(Errand { key, to, frames: lonely })
    }

    /// Orders the errand's newest frame that is not under way. False if there is none, or no room.
    fn run(&mut self, now: Time, Errand { key, to, frames }: &Errand, window_bytes: usize) -> bool {
        let Some(bytes) = self.reels.get(key).map(|reel| reel.ledger.frame_bytes()) else {
            return false;
        };
        let Some(conn) = frames.first().and_then(|_| self.partners.address(now, *to)) else {
            return false;
        };
        let partner = self.partners.entry(now, *to);
        if !partner.is_willing() || !partner.has_room(window_bytes) {
            return false;
        }
        let next = frames.iter().rev().find(|&frame| partner.launch(now, key, frame, bytes));
        self.requests.extend(next.and_then(|frame| self.outbox.order(conn, (key, frame), bytes)));
        next.is_some()
    }
}
