//! Whether a router may have missed a decision because it heard nobody for a while.
//!
//! A home that is isolated or paused keeps its camera's silent connection, and the room as it was. A
//! newcomer that it admitted on its return would count as being in the call everywhere, lock or no
//! lock, until that is heard. Two that are isolated together still hear each other, but not the camera.
//! While all is well, this costs no packet and no wait.

use panorelay_proto::units::{Time, TimeDelta};

use crate::context::Context;
use crate::params::peers::params as peer_params;
use crate::params::room::params;
use crate::router::call::Call;

pub(crate) struct Absence {
    /// When a camera or a relay was last heard.
    heard: Time,
    /// When the last silence of them all ended.
    ended: Option<Time>,
}

impl Absence {
    pub fn new(now: Time) -> Self {
        Self { heard: now, ended: None }
    }

    /// Notes that a camera or a relay has spoken. A router that has yet to be briefed has missed nothing.
    pub fn on_heard(&mut self, call: &Call, is_briefed: bool, now: Time) {
        if is_briefed && self.hears_nobody(call, now) {
            self.ended = Some(now);
        }
        self.heard = now;
    }

    /// Whether the call may have been locked, moved or ended without this relay hearing of it. After a
    /// silence it must hear its camera again, and the other home, unless that stays away.
    pub fn may_be_behind(&self, call: &Call, cx: &Context<'_>) -> bool {
        let me = cx.shard.id();
        if call.links.listed().all(|relay| relay == me) && call.links.open.is_empty() {
            return false;
        }
        let has_caught_up = |back: Time| {
            // What comes first may have waited in a buffer since before the decision.
            let fresh = back + peer_params().load_interval;
            let mut homes = call.homes.iter().flat_map(|homes| homes.relays());
            call.sources.values().any(|source| source.heard >= back)
                && (cx.now - back >= params().catch_up
                    || homes.any(|home| call.links.has_heard_since(fresh, home)))
        };
        self.hears_nobody(call, cx.now)
            || !self.ended.is_none_or(has_caught_up)
            || self.may_be_replaced(call, cx)
    }

    /// Whether the camera is silent, and may have gone to a relay that is not heard here.
    fn may_be_replaced(&self, call: &Call, cx: &Context<'_>) -> bool {
        let mut cameras = call.sources.values().filter(|source| source.take.is_some());
        let is_heard = |relay| relay == cx.shard.id() || call.links.is_alive(cx.now, relay);
        cameras.all(|source| self.is_long_ago(call, cx.now, source.heard))
            && !call.links.listed().all(is_heard)
    }

    fn hears_nobody(&self, call: &Call, now: Time) -> bool {
        self.is_long_ago(call, now, self.heard)
    }

    fn is_long_ago(&self, call: &Call, now: Time, heard: Time) -> bool {
        let frame = call.homes.as_ref().map_or(TimeDelta::ZERO, |it| it.take.frame_interval());
        now - heard > params().absent_after + frame
    }
}
