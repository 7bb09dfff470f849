//! Finding out what other relays hold of a take, and telling them its manifest.

use super::Recorder;
use super::tape::Consultation;
use crate::machine::{ConnId, Event, Net};
use crate::member::RelayId;
use crate::placement;
use crate::quantity::Time;
use crate::recording::{Holding, Key, Note};
use crate::wire::Message;

/// How many relays that could take a copy are told of a take, besides the camera's pair. They keep
/// its manifest, so it takes four failures at once to hide that a take ever was.
const WITNESSES: usize = 2;
/// How far down a call's ranking witnesses are looked for.
const CANDIDATES: usize = 8;

impl Recorder {
    pub(super) fn on_partner(&mut self, now: Time, conn: ConnId, event: Event, net: &mut dyn Net) {
        let note = match event {
            Event::Message(Message::Recording(note)) => *note,
            Event::Closed => return self.partners.hang_up(conn),
            _ => return,
        };
        let Some(relay) = self.partners.heard(now, conn, &note) else { return };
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
        for (key, tape) in self.tapes.iter().filter(|(_, tape)| tape.has_something()) {
            let concerned = tape.manifest.holders.iter().chain(&tape.candidates);
            if concerned.chain(tape.consultations.keys()).any(|relay| changed.contains(relay)) {
                self.stale.insert(key.clone());
            }
        }
    }

    /// Sends a take's manifest to each partner that has not seen it.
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

    /// A take's partners, those first that are best given a copy: the camera's pair, then
    /// earlier holders and witnesses as the camera would choose among them. A relay that is only a witness itself has none.
    pub(super) fn partners_of(&mut self, key: &Key) -> Vec<RelayId> {
        let tape = self.tapes.get_mut(key);
        let Some(tape) = tape.filter(|tape| tape.has_something()) else { return Vec::new() };
        if tape.candidates.is_empty() {
            let ranked = placement::rank(&key.call, &self.members, CANDIDATES).into_iter();
            tape.candidates = ranked.map(|member| member.id).collect();
        }
        // Every relay has each tombstone, and only a few see to it that none is lost.
        let manifest = &tape.manifest;
        let mut keepers = tape.candidates.iter().take(2 + WITNESSES).chain(&manifest.holders);
        if manifest.deleted && !keepers.any(|&relay| relay == self.me) {
            return Vec::new();
        }
        let mut wanted = WITNESSES;
        let is_other =
            |&relay: &&RelayId| *relay != self.me && !manifest.pair.relays.contains(relay);
        let witnesses = tape.candidates.iter().filter(is_other).take_while(|&&relay| {
            let more = wanted > 0;
            let willing = self.partners.get(relay).is_none_or(|partner| partner.is_willing());
            wanted -= usize::from(more && willing);
            more
        });
        let mut partners = Vec::new();
        for &relay in manifest.pair.relays.iter().chain(&manifest.holders).chain(witnesses) {
            if relay != self.me && !partners.contains(&relay) {
                partners.push(relay);
            }
        }
        let rank = |relay| tape.candidates.iter().position(|&it| it == relay).unwrap_or(CANDIDATES);
        partners
            .sort_by_key(|&relay| (!manifest.pair.relays.contains(&relay)).then(|| rank(relay)));
        partners
    }

    /// What a partner has said that it holds, if that is still to be believed.
    pub(super) fn answer(&self, key: &Key, relay: RelayId) -> Option<&Holding> {
        let partner = self.partners.get(relay).filter(|partner| !partner.down)?;
        let talk = self.tapes.get(key)?.consultations.get(&relay)?;
        talk.answer.as_ref().filter(|_| partner.conn == Some(talk.conn))
    }
}
