//! How calls leave an ingest, and how what they have lost fails its drain.

use panorelay_proto::call::CallName;

use super::{Calls, Now, Stop};
use crate::connection::{DRAINING, REPLACED};
use crate::peers::Peer;
use crate::status::{CallState, Notice};

impl<T> Calls<T> {
    /// Has a call that a later take elsewhere has replaced let go of its camera, and record all that has arrived.
    /// Says whether that puts out a camera which was sending to this ingest. A newer connection is not judged by
    /// the take of an older one: it may be the same stream, back from the tiler that made the later take.
    pub fn make_way(&mut self, call: &CallName) -> bool {
        let running = self.running.get_mut(call);
        let Some(running) = running.filter(|it| it.stop.is_none() && !it.is_between_takes) else {
            return false;
        };
        running.stop = Some(Stop::Replaced);
        let is_put_out = !running.closer.has_ended() && !running.closer.is_from_peer();
        if is_put_out {
            self.status_of(call).problem = Some(REPLACED.into());
        }
        is_put_out
    }

    /// Has every call publish what has arrived, and leave its viewers waiting for another ingest.
    pub fn hand_over(&mut self) {
        (self.status.draining, self.is_handing_over) = (true, true);
        for (call, running) in &mut self.running {
            running.stop.get_or_insert(Stop::HandOver);
            // A live call cuts its camera off itself, once it has caught up with it.
            let is_live = self.status.calls.get(call).is_some_and(|it| it.state == CallState::Live);
            if !is_live || !running.pending.is_empty() {
                running.closer.close(DRAINING);
            }
        }
    }

    /// Takes in how the pool stands. During a drain, one call at a time is handed on if a peer has room for
    /// it, and if that loses nothing, because another ingest has its camera's connection.
    pub fn set_peers(&mut self, peers: Vec<Peer>) {
        let most_cores = peers.iter().map(|peer| peer.free_cores).fold(0.0, f64::max);
        self.peers = peers;
        let is_live = |call| self.status.calls.get(call).filter(|it| it.state == CallState::Live);
        let running = self.running.iter_mut();
        let mut live =
            Vec::from_iter(running.filter_map(|(call, it)| Some((is_live(call)?.cores, it))));
        if self.status.draining && live.iter().all(|(_, it)| it.stop.is_none()) {
            live.retain(|(cores, it)| *cores <= most_cores && it.closer.can_move());
            live.pop().into_iter().for_each(|(_, it)| it.stop = Some(Stop::HandOver));
        }
    }

    /// Whether any call is starting or live.
    pub fn has_camera(&self) -> bool {
        self.status
            .calls
            .values()
            .any(|it| matches!(it.state, CallState::Starting | CallState::Live))
    }

    /// Whether all calls have ended.
    pub fn is_idle(&self) -> bool {
        self.status.calls.values().all(|it| it.state == CallState::Ended)
    }

    /// Notes that some of what a camera sent will never be saved, which makes a drain fail.
    pub fn note_loss(&mut self, call: &CallName, why: &str) {
        let loss = format!("{call}: {why}");
        if self.status.draining && !self.losses.contains(&loss) {
            self.losses.push(loss);
        }
    }

    /// Counts and tells of pictures that are lost.
    pub fn note_dropped(&mut self, now: Now, call: &CallName, pictures: u64, why: &str) {
        self.note_loss(call, why);
        self.status_of(call).dropped += pictures;
        if let Some(running) = self.running.get_mut(call) {
            running.troubles.notices.insert(Notice::Loss, (now.at, why.into()));
        }
    }
}
