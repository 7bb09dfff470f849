//! How an ingest lets go of its calls.

use std::sync::Arc;

use panorelay_proto::call::CallName;

use super::{Refusal, Registry, Routed, State, Stop};
use crate::connection::{Closer, ENDED, REPLACED};
use crate::peers::Peer;
use crate::status::CallState;

impl State {
    /// Whether it passes a camera's stream on, or may get one back.
    fn has_stream_under_way(&self) -> bool {
        !self.routes.is_empty() || self.holds.iter().any(|it| it.strong_count() > 0)
    }
}

impl Registry {
    pub fn is_draining(&self) -> bool {
        self.state.lock().status.draining
    }

    /// Has a call that a later take elsewhere has replaced let go of its camera, and record all that has arrived.
    pub fn make_way(&self, call: &CallName) {
        let state = &mut *self.state.lock();
        let Some(running) = state.running.get_mut(call).filter(|it| it.stop.is_none()) else {
            return;
        };
        running.stop = Some(Stop::Replaced);
        if !running.closer.has_ended() && !running.closer.is_from_peer() {
            tracing::warn!(%call, "{REPLACED}");
            state.status.calls.entry(call.clone()).or_default().problem = Some(REPLACED.into());
        }
        self.changed.notify_all();
    }

    /// Whether a call only finishes what has arrived, and goes on elsewhere.
    pub fn is_leaving(&self, call: &CallName) -> bool {
        self.stop_of(call).and_then(Stop::farewell).is_some()
    }

    /// Whether it is worth offering a call's stream to this ingest.
    pub fn has_room_for(&self, call: &CallName) -> bool {
        let state = self.state.lock();
        state.running.contains_key(call) || state.status.free_cores() > 0.0
    }

    pub fn drain(&self) {
        self.state.lock().status.draining = true;
    }

    pub fn hand_over(&self) {
        let state = &mut *self.state.lock();
        (state.status.draining, state.is_handing_over) = (true, true);
        for (call, running) in &mut state.running {
            running.stop.get_or_insert(Stop::HandOver);
            // A live call cuts its camera off itself, once it has caught up with it.
            let is_live =
                state.status.calls.get(call).is_some_and(|it| it.state == CallState::Live);
            if !is_live || !running.pending.is_empty() {
                running.closer.close(&Refusal::Draining.to_string());
            }
        }
        state.routes.iter().for_each(|route| route.closer.close(&Refusal::Draining.to_string()));
        self.changed.notify_all();
    }

    /// Takes in how the pool stands. During a drain, one call at a time is handed on if a peer has room for
    /// it, and if that loses nothing, because another ingest has its camera's connection.
    pub fn set_peers(&self, peers: Vec<Peer>) {
        let state = &mut *self.state.lock();
        let most_cores = peers.iter().map(|peer| peer.free_cores).fold(0.0, f64::max);
        state.peers = peers;
        let is_live = |call| state.status.calls.get(call).filter(|it| it.state == CallState::Live);
        let mut live = Vec::from_iter(
            state.running.iter_mut().filter_map(|(call, it)| Some((is_live(call)?.cores, it))),
        );
        if state.status.draining && live.iter().all(|(_, it)| it.stop.is_none()) {
            live.retain(|(cores, it)| *cores <= most_cores && it.closer.can_move());
            live.pop().into_iter().for_each(|(_, it)| it.stop = Some(Stop::HandOver));
        }
    }

    /// Notes a camera's connection that a drain must wait for, wherever it is tiled.
    pub fn add_route(&self, call: CallName, closer: Closer) {
        self.state.lock().routes.push(Routed { call, closer, is_ended: false });
    }

    /// Cuts off those of a call, which may have no tiler at present that would.
    pub(super) fn end_routes(&self, call: &CallName) {
        for route in self.state.lock().routes.iter_mut().filter(|it| it.call == *call) {
            route.is_ended = true;
            route.closer.close(ENDED);
        }
    }

    /// Whether that has happened to one.
    pub fn is_route_ended(&self, route: &Closer) -> bool {
        self.state.lock().routes.iter().any(|it| it.closer == *route && it.is_ended)
    }

    /// Has a drain wait, and take the call's stream back, for as long as the result lives.
    pub fn hold(&self, call: CallName) -> Arc<CallName> {
        let (holds, held) = (&mut self.state.lock().holds, Arc::new(call));
        holds.retain(|it| it.strong_count() > 0);
        holds.push(Arc::downgrade(&held));
        held
    }

    pub fn remove_route(&self, route: &Closer) {
        self.state.lock().routes.retain(|it| it.closer != *route);
    }

    pub fn has_camera(&self) -> bool {
        let state = self.state.lock();
        let mut states = state.status.calls.values().map(|call| call.state);
        state.has_stream_under_way()
            || states.any(|it| matches!(it, CallState::Starting | CallState::Live))
    }

    /// Whether it has no call and no camera.
    pub fn is_idle(&self) -> bool {
        let state = self.state.lock();
        !state.has_stream_under_way()
            && state.status.calls.values().all(|it| it.state == CallState::Ended)
    }
}
