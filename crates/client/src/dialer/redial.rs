//! When a browser dials a standby again that has not welcomed it.
//!
//! In a small cluster a dead relay is offered as the standby for as long as it is down. Each failed
//! handshake would delay the next, as `probe` explains, so the relay is not dialled again until it
//! answers a probe, or the edge hears from it.

use panorelay_proto::backoff::Backoff;
use panorelay_proto::machine::{Host, Net};
use panorelay_proto::member::{Endpoint, RelayId};
use panorelay_proto::units::{Time, TimeDelta};

use super::params::params;

/// The number of the first probe. Those of a search are below it.
const FIRST_PROBE: usize = 1 << 16;
/// The most relays remembered.
const MAX_RELAYS: usize = 8;
/// The time between two probes of a relay, while none is unanswered and while some are. A socket
/// that is connecting stays for about 130 s, and a browser has twelve for one relay.
const PROBE_INTERVALS: [TimeDelta; 2] = [TimeDelta::ms(500), TimeDelta::ms(11_000)];

/// A relay that has been dialled, and has not welcomed the viewer since.
#[derive(Debug)]
struct Unreached {
    relay: RelayId,
    probe: usize,
    probed_at: Time,
    unanswered: usize,
    with_credentials: bool,
    /// Whether a probe has been answered since the last dial.
    is_up: bool,
    /// Whether the edge did not hear from it, when it last named it.
    was_unheard: bool,
    /// The earliest next dial, and the wait after that.
    dial_at: Time,
    backoff: Backoff,
}

#[derive(Debug, Default)]
pub(super) struct Redials {
    unreached: Vec<Unreached>,
    numbered: usize,
}

impl Redials {
    pub fn on_dial(&mut self, now: Time, relay: RelayId, can_probe: bool) {
        if self.unreached.iter().all(|it| it.relay != relay) {
            self.numbered = (self.numbered + 1) % FIRST_PROBE;
            let most = if can_probe { params().max_waiting } else { params().max_blind_interval };
            let new = Unreached {
                relay,
                probe: FIRST_PROBE + self.numbered,
                probed_at: now - PROBE_INTERVALS[0],
                unanswered: 0,
                with_credentials: false,
                is_up: false,
                was_unheard: false,
                dial_at: now,
                backoff: Backoff::new(params().blind_interval, most).tripling(),
            };
            self.unreached.insert(0, new);
            self.unreached.truncate(MAX_RELAYS);
        }
        for it in self.unreached.iter_mut().filter(|it| it.relay == relay) {
            (it.is_up, it.dial_at) = (false, now + it.backoff.step());
        }
    }

    pub fn on_welcome(&mut self, relay: RelayId) {
        self.unreached.retain(|it| it.relay != relay);
    }

    /// Whether a relay is worth a handshake now. If that is not known, it is probed.
    pub fn check(&mut self, now: Time, to: &Endpoint, can_probe: bool, net: &mut dyn Net) -> bool {
        let Some(it) = self.unreached.iter_mut().find(|it| it.relay == to.relay) else {
            return true;
        };
        if std::mem::replace(&mut it.was_unheard, to.unheard) && !to.unheard {
            (it.is_up, it.dial_at) = (true, now);
            it.backoff.reset();
        }
        if now >= it.dial_at && (it.is_up || !can_probe) {
            return true;
        }
        if can_probe && now - it.probed_at >= PROBE_INTERVALS[it.unanswered.min(1)] {
            it.with_credentials = it.unanswered > 0 && !it.with_credentials;
            (it.probed_at, it.unanswered) = (now, it.unanswered + 1);
            net.probe(it.probe, Host { endpoint: Some(to), with_credentials: it.with_credentials });
        }
        false
    }

    pub fn owns(probe: usize) -> bool {
        probe >= FIRST_PROBE
    }

    /// Takes the answer to a probe, and returns whether its relay has become worth a handshake.
    pub fn on_answer(&mut self, now: Time, probe: usize, is_up: bool) -> bool {
        let Some(it) = self.unreached.iter_mut().find(|it| it.probe == probe) else { return false };
        it.unanswered = it.unanswered.saturating_sub(1);
        let was_up = std::mem::replace(&mut it.is_up, is_up);
        if !is_up {
            // That explains the handshakes that failed, so the next need not wait.
            it.dial_at = now;
            it.backoff.reset();
        }
        is_up && !was_up && now >= it.dial_at
    }
}
