//! Finding out what other relays hold of a take, and telling them its manifest.

use panorelay_proto::machine::{ConnId, Event, Net};
use panorelay_proto::member::RelayId;
use panorelay_proto::placement;
use panorelay_proto::recording::{Key, RecorderMessage, ReplicaStatus};
use panorelay_proto::units::Time;
use panorelay_proto::wire::Message;

use super::Recorder;
use super::take::ManifestSync;
use crate::params::params;

impl Recorder {
    pub(super) fn on_peer(&mut self, now: Time, conn: ConnId, event: Event, net: &mut dyn Net) {
        let message = match event {
            Event::Message(Message::Recording(note)) => *note,
            Event::Closed => return self.peers.hang_up(conn),
            _ => return,
        };
        let Some(relay) = self.peers.heard(now, conn, &message) else { return };
        match message {
            RecorderMessage::Alive { refusal } => {
                self.peers.set_refusing(now, relay, refusal.is_some())
            }
            RecorderMessage::Manifest { manifest } if manifest.is_valid() => {
                self.learn(now, &manifest);
            }
            RecorderMessage::Missing { key, frame } => {
                self.peers.acknowledge(now, conn, &key, |f| f == frame)
            }
            RecorderMessage::Status(status) if status.relay == relay => {
                self.on_status(now, conn, status)
            }
            _ => {
                net.close(conn);
                self.peers.hang_up(conn);
            }
        }
    }

    fn on_status(&mut self, now: Time, conn: ConnId, status: ReplicaStatus) {
        // A peer may drop a frame that the archive has before it has reported it.
        let archived = self.takes.get(&status.key).map(|take| &take.manifest.archived.frames);
        let is_archived = |frame| archived.is_some_and(|frames| frames.contains(frame));
        let done = |frame| status.erased || status.held.contains(frame) || is_archived(frame);
        self.peers.acknowledge(now, conn, &status.key, done);
        let take = self.takes.get_mut(&status.key);
        if let Some(sync) = take.and_then(|take| take.syncs.get_mut(&status.relay)) {
            self.active.insert(status.key.clone());
            sync.answer = Some(status).filter(|_| sync.conn == conn);
        }
    }

    /// Marks for another look every take shared with a peer that has come, gone or filled up.
    pub(super) fn revisit_changed_peers(&mut self) {
        self.peers.closed.drain(..).for_each(|conn| self.outbox.forget(conn));
        let changed = std::mem::take(&mut self.peers.changed);
        if changed.is_empty() {
            return;
        }
        for (key, take) in self.takes.iter().filter(|(_, take)| take.has_something()) {
            let concerned = take.manifest.holders.iter().chain(&take.candidates);
            if concerned.chain(take.syncs.keys()).any(|relay| changed.contains(relay)) {
                self.stale.insert(key.clone());
            }
        }
    }

    /// Sends a take's manifest to each peer that has not seen it.
    pub(super) fn sync_manifest(&mut self, now: Time, key: &Key, net: &mut dyn Net) {
        for relay in self.peers_of(key) {
            let take = self.takes.get_mut(key).expect("it has peers");
            let latest = self.peers.entry(now, relay).conn;
            let sync = take.syncs.get(&relay).filter(|sync| Some(sync.conn) == latest);
            if sync.is_some_and(|sync| sync.version == take.version) {
                continue;
            }
            let earlier = take.syncs.remove(&relay);
            let Some(conn) = self.peers.address(now, relay) else { continue };
            RecorderMessage::Manifest { manifest: take.manifest.clone() }.send(conn, net);
            let answer = earlier.filter(|sync| sync.conn == conn).and_then(|sync| sync.answer);
            take.syncs.insert(relay, ManifestSync { conn, version: take.version, answer });
        }
    }

    /// A take's peers, those first that are best given a copy: the camera's pair, then
    /// earlier holders and witnesses as the camera would choose among them. A relay that is only a witness itself has none.
    pub(super) fn peers_of(&mut self, key: &Key) -> Vec<RelayId> {
        let take = self.takes.get_mut(key);
        let Some(take) = take.filter(|take| take.has_something()) else { return Vec::new() };
        if take.candidates.is_empty() {
            let ranked =
                placement::rank(&key.call, &self.members, params().witness_candidates).into_iter();
            take.candidates = ranked.map(|member| member.id).collect();
        }
        // Every relay has each tombstone, and only a few see to it that none is lost.
        let manifest = &take.manifest;
        let mut keepers =
            take.candidates.iter().take(2 + params().witnesses).chain(&manifest.holders);
        if manifest.deleted && !keepers.any(|&relay| relay == self.me) {
            return Vec::new();
        }
        let mut wanted = params().witnesses;
        let is_other =
            |&relay: &&RelayId| *relay != self.me && !manifest.pair.relays.contains(relay);
        let witnesses = take.candidates.iter().filter(is_other).take_while(|&&relay| {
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
        let rank = |relay| {
            take.candidates
                .iter()
                .position(|&it| it == relay)
                .unwrap_or(params().witness_candidates)
        };
        peers.sort_by_key(|&relay| (!manifest.pair.relays.contains(&relay)).then(|| rank(relay)));
        peers
    }

    /// What a peer has said that it holds, if that is still to be believed.
    pub(super) fn answer(&self, key: &Key, relay: RelayId) -> Option<&ReplicaStatus> {
        let peer = self.peers.get(relay).filter(|peer| !peer.down)?;
        let sync = self.takes.get(key)?.syncs.get(&relay)?;
        sync.answer.as_ref().filter(|_| peer.conn == Some(sync.conn))
    }
}
