//! How an ingest lets go of its calls.

use std::sync::Arc;
use std::time::Duration;

use panorelay_media::StreamLog;
use panorelay_proto::call::CallName;

use super::{Registry, Routed, State, Stop};
use crate::connection::{Closer, DRAINING, ENDED, REPLACED};
use crate::peers::Peer;

/// A camera from which nothing has come for this long has stalled, as it would have at a tiler.
const STALL: Duration = Duration::from_secs(2);

impl State {
    /// Whether it passes a camera's stream on, or may get one back.
    fn has_stream_under_way(&self) -> bool {
        let is_sending =
            |it: &Routed| it.is_busy && !it.closer.has_ended() && it.closer.silence() < STALL;
        self.routes.iter().any(is_sending) || self.holds.iter().any(|it| it.strong_count() > 0)
    }
}

impl Registry {
    pub fn is_draining(&self) -> bool {
        self.calls().status.draining
    }

    pub fn is_handing_over(&self) -> bool {
        self.calls().is_handing_over
    }

    /// Has a drain wait, for as long as the result lives, until a front has heard what is saved.
    pub fn await_report(&self) -> Arc<()> {
        self.state.lock().unreported.clone()
    }

    /// Has a call that a later take elsewhere has replaced let go of its camera, and record all that has arrived.
    pub fn make_way(&self, call: &CallName) {
        if self.calls().make_way(call) {
            tracing::warn!(%call, "{REPLACED}");
        }
        self.changed.notify_all();
    }

    /// Whether a call only finishes what has arrived, and goes on elsewhere.
    pub fn is_leaving(&self, call: &CallName) -> bool {
        self.stop_of(call).and_then(Stop::farewell).is_some()
    }

    /// Whether it is worth offering a call's stream to this ingest.
    pub fn has_room_for(&self, call: &CallName) -> bool {
        let calls = self.calls();
        calls.running.contains_key(call) || calls.status.free_cores() > 0.0
    }

    pub fn drain(&self) {
        self.calls().status.draining = true;
    }

    pub fn hand_over(&self) {
        let state = &mut *self.state.lock();
        state.calls.hand_over();
        let passed_on = state.routes.iter().filter(|route| route.is_busy);
        passed_on.for_each(|route| route.closer.close(DRAINING));
        self.changed.notify_all();
    }

    /// Takes in how the pool stands, which may move a drain on.
    pub fn set_peers(&self, peers: Vec<Peer>) {
        self.calls().set_peers(peers);
    }

    /// Notes a camera's connection that a drain must wait for, wherever it is tiled.
    pub fn add_route(&self, call: CallName, closer: Closer, log: &Arc<StreamLog>) {
        let log = Arc::downgrade(log);
        let (is_ended, is_erased, is_untiled, is_waiting) = Default::default();
        let route = Routed {
            call,
            closer,
            log,
            is_busy: true,
            is_ended,
            is_erased,
            is_untiled,
            is_waiting,
        };
        self.state.lock().routes.push(route);
    }

    /// Notes whether one does more than feed a call of this ingest.
    pub fn set_route_busy(&self, route: &Closer, is_busy: bool) {
        let routes = &mut self.state.lock().routes;
        routes.iter_mut().filter(|it| it.closer == *route).for_each(|it| it.is_busy = is_busy);
    }

    /// Notes whether one has long been without a tiler, and is only recorded.
    pub fn set_route_untiled(&self, route: &Closer, is_untiled: bool) {
        let routes = &mut self.state.lock().routes;
        routes
            .iter_mut()
            .filter(|it| it.closer == *route)
            .for_each(|it| it.is_untiled = is_untiled);
    }

    /// Notes whether one is recorded, and no tiler has accepted it since it lost its last.
    pub fn set_route_waiting(&self, route: &Closer, is_waiting: bool) {
        let routes = &mut self.state.lock().routes;
        routes
            .iter_mut()
            .filter(|it| it.closer == *route)
            .for_each(|it| it.is_waiting = is_waiting);
    }

    /// The call of each that is open, and whether its camera is sending while it waits like that.
    pub fn fronted(&self) -> Vec<(CallName, bool)> {
        let state = self.state.lock();
        let open = state.routes.iter().filter(|it| !it.closer.is_closed());
        let is_sending = |it: &Routed| it.closer.silence() < crate::pool::route::JUST_LIVE;
        open.map(|it| (it.call.clone(), it.is_waiting && is_sending(it))).collect()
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
        state.has_stream_under_way() || state.calls.has_camera()
    }

    /// Whether it has no call and no camera.
    pub fn is_idle(&self) -> bool {
        let state = self.state.lock();
        !state.has_stream_under_way()
            && !state.routes.iter().any(|it| it.is_busy || it.closer.has_ended())
            && Arc::strong_count(&state.unreported) == 1
            && state.calls.is_idle()
    }
}
