//! Finding out what other relays hold of a take, and telling them its manifest.

use panorelay_proto::machine::{ConnId, Event, Net};
use panorelay_proto::member::RelayId;
use panorelay_proto::placement;
use panorelay_proto::quantity::Time;
use panorelay_proto::recording::{Key, RecorderMessage, ReplicaStatus};
use panorelay_proto::wire::Message;

use super::Recorder;
use super::tape::Consultation;

/// How many relays that could take a copy are told of a take, besides the camera's pair. They keep
/// its manifest, so it takes four failures at once to hide that a take ever was.
const WITNESSES: usize = 2;
/// How far down a call's ranking witnesses are looked for.
const CANDIDATES: usize = 8;

impl Recorder {
    pub(super) fn on_peer(&mut self, now: Time, conn: ConnId, event: Event, net: &mut dyn Net) {
        let note = match event {
            Event::Message(Message::Recording(note)) => *note,
            Event::Closed => return self.peers.hang_up(conn),
            _ => return,
        };
        let Some(relay) = self.peers.heard(now, conn, &note) else { return };
        match note {
            RecorderMessage::Alive { refusal } => {
                self.peers.set_refusing(now, relay, refusal.is_some())
            }
            RecorderMessage::Manifest { manifest } if manifest.is_valid() => {
                self.learn(now, &manifest);
            }
            RecorderMessage::Missing { key, frame } => {
                self.peers.landed(now, conn, &key, |f| f == frame)
            }
            RecorderMessage::Holding(holding) if holding.relay == relay => {
                self.on_holding(now, conn, holding)
            }
            _ => {
                net.close(conn);
                self.peers.hang_up(conn);
            }
        }
    }

    fn on_holding(&mut self, now: Time, conn: ConnId, holding: ReplicaStatus) {
        // A peer may drop a frame that the archive has before it has reported it.
        let archived = self.tapes.get(&holding.key).map(|tape| &tape.manifest.archived.frames);
        let is_archived = |frame| archived.is_some_and(|frames| frames.contains(frame));
        let done = |frame| holding.erased || holding.held.contains(frame) || is_archived(frame);
        self.peers.landed(now, conn, &holding.key, done);
        let tape = self.tapes.get_mut(&holding.key);
        if let Some(talk) = tape.and_then(|tape| tape.consultations.get_mut(&holding.relay)) {
            self.active.insert(holding.key.clone());
            talk.answer = Some(holding).filter(|_| talk.conn == conn);
        }
    }

    /// Marks for another look every take shared with a peer that has come, gone or filled up.
    pub(super) fn revisit_changed_peers(&mut self) {
        self.peers.closed.drain(..).for_each(|conn| self.outbox.forget(conn));
        let changed = std::mem::take(&mut self.peers.changed);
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

    /// Sends a take's manifest to each peer that has not seen it.
    pub(super) fn consult_peers(&mut self, now: Time, key: &Key, net: &mut dyn Net) {
        for relay in self.peers_of(key) {
            let tape = self.tapes.get_mut(key).expect("it has partners");
            let latest = self.peers.entry(now, relay).conn;
            let talk = tape.consultations.get(&relay).filter(|talk| Some(talk.conn) == latest);
            if talk.is_some_and(|talk| talk.version == tape.version) {
                continue;
            }
            let earlier = tape.consultations.remove(&relay);
            let Some(conn) = self.peers.address(now, relay) else { continue };
            RecorderMessage::Manifest { manifest: tape.manifest.clone() }.send(conn, net);
            let answer = earlier.filter(|talk| talk.conn == conn).and_then(|talk| talk.answer);
            tape.consultations.insert(relay, Consultation { conn, version: tape.version, answer });
        }
    }

    /// A take's peers, those first that are best given a copy: the camera's pair, then
    /// earlier holders and witnesses as the camera would choose among them. A relay that is only a witness itself has none.
    pub(super) fn peers_of(&mut self, key: &Key) -> Vec<RelayId> {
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
            let willing = self.peers.get(relay).is_none_or(|peer| peer.is_willing());
            wanted -= usize::from(more && willing);
            more
        });
        let mut peers = Vec::new();
        for &relay in manifest.pair.relays.iter().chain(&manifest.holders).chain(witnesses) {
            if relay != self.me && !peers.contains(&relay) {
                peers.push(relay);
            }
        }
        let rank = |relay| tape.candidates.iter().position(|&it| it == relay).unwrap_or(CANDIDATES);
        peers.sort_by_key(|&relay| (!manifest.pair.relays.contains(&relay)).then(|| rank(relay)));
        peers
    }

    /// What a peer has said that it holds, if that is still to be believed.
    pub(super) fn answer(&self, key: &Key, relay: RelayId) -> Option<&ReplicaStatus> {
        let peer = self.peers.get(relay).filter(|peer| !peer.down)?;
        let talk = self.tapes.get(key)?.consultations.get(&relay)?;
        talk.answer.as_ref().filter(|_| peer.conn == Some(talk.conn))
    }
}
