//! Getting every frame a second copy.
//!
//! Nobody coordinates this. A frame that lacks a copy is by definition on one live relay, and
//! that relay sends it to another.

use super::Recorder;
use super::tape::Consultation;
use crate::machine::{ConnId, Event, Net};
use crate::member::RelayId;
use crate::placement;
use crate::quantity::{Rate, Span, Time};
use crate::recording::{FrameSet, Holding, Key, Note};
use crate::wire::Message;

/// How many relays that could take a copy are told of a take, besides its holders. They keep its
/// manifest, so it takes three failures at once to hide that a take ever was.
const WITNESSES: usize = 2;
/// How far down a call's ranking witnesses are looked for.
const CANDIDATES: usize = 8;
/// Repair's window bounds how long a live frame's sync waits behind copies at the partner, and
/// still moves 2 Gbit/s if a confirmation takes 130 ms. It aims to be done well within the ten
/// seconds after which the next failure may come, of which noticing the first has taken 1.5.
const REPAIR: Pace =
    Pace { window_bytes: 32 << 20, backlog: Span::ms(100), within: Span::ms(6500) };
/// Frames that a camera is waiting for have room beyond repair's.
const LIVE: Pace = Pace { window_bytes: 48 << 20, backlog: Span::ms(200), within: Span::ms(1000) };
/// A copy that takes longer than this, as of a whole archive, goes on in what viewers leave.
const HURRY_FOR: Span = Span::ms(15_000);

/// How hard one kind of errand is pressed.
struct Pace {
    /// The most that is unconfirmed at one partner, and that waits in the outbox.
    window_bytes: usize,
    backlog: Span,
    /// How soon it should be done.
    within: Span,
}

impl Pace {
    fn rate_for(&self, errands: &[Errand]) -> Rate {
        let bytes = errands.iter().map(|errand| errand.frames.len() * errand.frame_bytes);
        Rate::of(bytes.sum(), self.within).min(Rate::UNLIMITED)
    }
}

/// Frames of one take that one partner should be sent.
struct Errand<'a> {
    key: &'a Key,
    to: RelayId,
    frames: FrameSet,
    frame_bytes: usize,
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
            Note::Manifest { manifest } if manifest.is_valid() => drop(self.learn(now, &manifest)),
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
        let tape = self.tapes.get_mut(&holding.key);
        if let Some(talk) = tape.and_then(|tape| tape.consultations.get_mut(&holding.relay)) {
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
        for (key, tape) in self.tapes.iter().filter(|(_, tape)| !tape.held.is_empty()) {
            let concerned = tape.manifest.holders.iter().chain(&tape.candidates);
            if concerned.chain(tape.consultations.keys()).any(|relay| changed.contains(relay)) {
                self.stale.insert(key.clone());
            }
        }
    }

    /// Sends a take's manifest to each partner that has not seen it. Only a holder has partners.
    pub(super) fn consult_partners(&mut self, now: Time, key: &Key, net: &mut dyn Net) {
        for relay in self.partners_of(key) {
            let tape = self.tapes.get_mut(key).expect("it has partners");
            let latest = self.partners.entry(now, relay).conn;
            let talk = tape.consultations.get(&relay).filter(|talk| Some(talk.conn) == latest);
            if talk.is_some_and(|talk| talk.version == tape.version) {
                continue;
            }
            let earlier = tape.consultations.remove(&relay);
            let Some(conn) = self.partners.address(now, relay) else { continue };
            Note::Manifest { manifest: tape.manifest.clone() }.send(conn, net);
            let answer = earlier.filter(|talk| talk.conn == conn).and_then(|talk| talk.answer);
            tape.consultations.insert(relay, Consultation { conn, version: tape.version, answer });
        }
    }

    /// A take's partners, those first that are best given a copy: the camera's pair, earlier
    /// holders, then witnesses.
    fn partners_of(&mut self, key: &Key) -> Vec<RelayId> {
        let tape = self.tapes.get_mut(key);
        let Some(tape) = tape.filter(|tape| !tape.held.is_empty() || tape.session.is_some()) else {
            return Vec::new();
        };
        if tape.candidates.is_empty() {
            let ranked = placement::rank(&key.call, &self.members, CANDIDATES).into_iter();
            tape.candidates = ranked.map(|member| member.id).filter(|&id| id != self.me).collect();
        }
        let mut wanted = WITNESSES;
        let witnesses = tape.candidates.iter().take_while(|&&relay| {
            let more = wanted > 0;
            let willing = self.partners.get(relay).is_none_or(|partner| partner.is_willing());
            wanted -= usize::from(more && willing);
            more
        });
        let mut partners = Vec::new();
        for &relay in
            tape.manifest.pair.relays.iter().chain(&tape.manifest.holders).chain(witnesses)
        {
            if relay != self.me && !partners.contains(&relay) {
                partners.push(relay);
            }
        }
        partners
    }

    /// The egress that it needs even if viewers' tiles must make way. Mostly none.
    pub fn needed_egress(&self) -> Rate {
        let recent = self.hurry.filter(|&(since, _)| self.ticked - since < HURRY_FOR);
        recent.map_or(Rate::ZERO, |(_, rate)| rate)
    }

    /// Orders copies: first of the frames that cameras are waiting for, then of earlier ones.
    pub(super) fn copy(&mut self, now: Time, keys: &[Key]) {
        let live: Vec<_> = keys.iter().filter_map(|key| self.live_errand(now, key)).collect();
        let repair: Vec<_> = keys.iter().filter_map(|key| self.repair(now, key)).collect();
        let needed = LIVE.rate_for(&live).max(REPAIR.rate_for(&repair));
        let (since, before) = self.hurry.unwrap_or((now, Rate::ZERO));
        self.hurry = (needed > Rate::ZERO).then_some((since, needed.max(before)));

        for (mut errands, pace) in [(live, LIVE), (repair, REPAIR)] {
            // Takes go in turn, from a different one each time, as there may be room for only one.
            let first = now.0.unsigned_abs() as usize / 1000 % errands.len().max(1);
            errands.rotate_left(first);
            while !errands.is_empty() {
                errands.retain(|errand| self.run(now, errand, &pace));
            }
        }
    }

    /// What a partner has said that it holds, if that is still to be believed.
    fn answer(&self, key: &Key, relay: RelayId) -> Option<&Holding> {
        let partner = self.partners.get(relay).filter(|partner| !partner.down)?;
        let talk = self.tapes.get(key)?.consultations.get(&relay)?;
        talk.answer.as_ref().filter(|_| partner.conn == Some(talk.conn))
    }

    /// What the other relay of the camera's pair lacks, though the live path should have brought
    /// it: frames lost on the way, and the ancestors that a new holder needs.
    fn live_errand<'a>(&self, now: Time, key: &'a Key) -> Option<Errand<'a>> {
        let tape = self.tapes.get(key)?;
        let from = tape.session.as_ref()?.from;
        let pair = &tape.manifest.pair.relays;
        let &to = pair.iter().find(|&&relay| relay != self.me && pair.contains(&self.me))?;
        let needed = tape.ripe(now).since(from);
        let frames = needed.without(&self.answer(key, to)?.has());
        let errand = Errand { key, to, frames, frame_bytes: tape.manifest.frame_bytes() };
        self.partners.get(to)?.is_willing().then_some(errand)
    }

    /// The frames that no live partner holds, and whom to send them to. Nothing is sent while a
    /// partner that may hold them has yet to answer.
    fn repair<'a>(&mut self, now: Time, key: &'a Key) -> Option<Errand<'a>> {
        let partners = self.partners_of(key);
        let tape = self.tapes.get(key)?;
        let (mut lonely, mut unsure) = (tape.ripe(now), false);
        for &relay in &partners {
            match self.answer(key, relay) {
                Some(holding) => lonely = lonely.without(&holding.has()),
                None if tape.manifest.holders.contains(&relay) => {
                    unsure |= self.partners.get(relay).is_none_or(|partner| !partner.down);
                }
                None => {}
            }
        }
        let tape = self.tapes.get_mut(key)?;
        tape.age(now);
        tape.copying = false;
        if unsure {
            return None;
        }
        tape.lacking_copy = lonely.len();
        let frame_bytes = tape.manifest.frame_bytes();
        let to = partners.into_iter().filter(|_| !lonely.is_empty()).find(|&relay| {
            let staying = self.members.iter().any(|member| member.id == relay && !member.draining);
            staying && self.partners.get(relay).is_some_and(|partner| partner.is_willing())
        })?;
        self.answer(key, to)?;
        self.tapes.get_mut(key)?.copying = true;
        Some(Errand { key, to, frames: lonely, frame_bytes })
    }

    /// Orders the errand's newest frame that is not under way. False if there is none, or no room.
    fn run(&mut self, now: Time, errand: &Errand, pace: &Pace) -> bool {
        let &Errand { key, to, ref frames, frame_bytes: bytes } = errand;
        if frames.is_empty() || self.outbox.backlog() > pace.backlog {
            return false;
        }
        let Some(conn) = self.partners.address(now, to) else { return false };
        let partner = self.partners.entry(now, to);
        if !partner.has_room(pace.window_bytes) {
            return false;
        }
        let next = frames.iter().rev().find(|&frame| partner.launch(now, key, frame, bytes));
        self.requests.extend(next.and_then(|frame| self.outbox.order(conn, (key, frame), bytes)));
        next.is_some()
    }
}
