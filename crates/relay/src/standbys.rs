//! What a shard keeps in order to replace the standbys of a call's viewers.

use std::collections::VecDeque;
use std::sync::Arc;

use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::units::Time;
use panorelay_proto::wire::Partner;

use crate::admission::params::params;
use crate::params::session::params as session_params;

/// One call's partners, and its viewers who wait for a standby among them.
#[derive(Default)]
pub(super) struct Standbys {
    partners: Arc<[Partner]>,
    named_at: Time,
    /// When its viewers were last told to check their standbys, or are about to be.
    check_at: Option<Time>,
    /// Each with the relays that it asks to avoid. A session waits only once, so it needs no other limit.
    pub waiting: VecDeque<(ConnId, Vec<RelayId>)>,
}

impl Standbys {
    pub fn on_partners(&mut self, now: Time, partners: Arc<[Partner]>) {
        (self.partners, self.named_at) = (partners, now);
    }

    /// The partners, unless the call has ceased to be large.
    pub fn partners(&self, now: Time) -> &[Partner] {
        if now - self.named_at < params().memory { &self.partners } else { &[] }
    }

    /// Takes a sign that some relay has failed. Each viewer then checks its own standby, so a false sign
    /// costs three small packets for each, and moves nobody.
    pub fn on_failure(&mut self, now: Time) {
        let next =
            |last| if last > now { last } else { now.max(last + session_params().check_interval) };
        self.check_at = Some(self.check_at.map_or(now, next));
    }

    /// Whether a viewer that was last sent a heartbeat `then` is to be told to check its standby.
    pub fn asks_check(&self, then: Time, now: Time) -> bool {
        // One that has yet to come follows the last by the interval.
        let last = |at| if at > now { at - session_params().check_interval } else { at };
        self.check_at.is_some_and(|at| then < last(at))
    }
}
