//! Whether a router may have missed a decision because it heard nobody for a while.
//!
//! A home that is isolated or paused keeps its camera's silent connection, and the room as it was. A
//! newcomer that it admitted on its return would count as being in the call everywhere, lock or no
//! lock, until that is heard. Two that are isolated together still hear each other, but not the camera.
//! While all is well, this costs no packet and no wait.

use panorelay_proto::units::{Time, TimeDelta};

use super::CallRouter;
use crate::context::Context;
use crate::params::peers::params as peer_params;
use crate::params::room::params;

impl CallRouter {
    /// Notes that a camera or a relay has spoken.
    pub(super) fn on_heard(&mut self, now: Time) {
        // Without a clock it has yet to be briefed anyway.
        if self.clock.is_some() && self.hears_nobody(now) {
            self.absence.ended = Some(now);
        }
        self.absence.heard = now;
    }

    /// Whether the call may have been locked, moved or ended without this relay hearing of it. After a
    /// silence it must hear its camera again, and the other home, unless that stays away.
    pub(super) fn may_be_behind(&self, cx: &Context<'_>) -> bool {
        let me = cx.shard.id();
        if self.links.listed().all(|relay| relay == me) && self.links.open.is_empty() {
            return false;
        }
        let has_caught_up = |back: Time| {
            // What comes first may have waited in a buffer since before the decision.
            let fresh = back + peer_params().load_interval;
            let mut homes = self.homes.iter().flat_map(|homes| homes.relays());
            self.sources.values().any(|source| source.heard >= back)
                && (cx.now - back >= params().catch_up
                    || homes.any(|home| self.links.has_heard_since(fresh, home)))
        };
        self.hears_nobody(cx.now)
            || !self.absence.ended.is_none_or(has_caught_up)
            || self.may_be_replaced(cx)
    }

    /// Whether the camera is silent, and may have gone to a relay that is not heard here.
    fn may_be_replaced(&self, cx: &Context<'_>) -> bool {
        let mut cameras = self.sources.values().filter(|source| source.take.is_some());
        let is_heard = |relay| relay == cx.shard.id() || self.links.is_alive(cx.now, relay);
        cameras.all(|source| self.is_long_ago(cx.now, source.heard))
            && !self.links.listed().all(is_heard)
    }

    fn hears_nobody(&self, now: Time) -> bool {
        self.is_long_ago(now, self.absence.heard)
    }

    fn is_long_ago(&self, now: Time, heard: Time) -> bool {
        let frame = self.homes.as_ref().map_or(TimeDelta::ZERO, |it| it.take.frame_interval());
        now - heard > params().absent_after + frame
    }
}
