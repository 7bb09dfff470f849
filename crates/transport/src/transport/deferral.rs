//! What other relays ask of a thread that is short of time, and what can wait until its media is done.
//!
//! All relays of a large call dial its homes, and send them their seats and requests. If those were handled as they
//! are read, the camera's packets would wait behind them, or be dropped when the socket's buffer fills. So they are
//! only read. Messages then stay in QUIC's stream, whose window holds the sender back, and none is lost.
//! See `journal/a-prompt-home.md`.

use std::collections::VecDeque;

use panorelay_proto::machine::ConnId;

use super::accept_queue::AcceptQueue;
use super::params::params;

/// How many messages of one connection are handled in its turn: enough for all that a new link begins with.
pub(super) const MESSAGES_A_TURN: usize = 4;

#[derive(Default)]
pub(super) struct Deferral {
    /// Whether the thread is short of time now.
    pub is_on: bool,
    /// How many relays have dialled since it has been.
    dial_count: usize,
    /// The first packets of other relays.
    pub dials: AcceptQueue,
    /// The connections that may have messages, in the order of their turns.
    pub turns: VecDeque<ConnId>,
}

impl Deferral {
    pub fn set(&mut self, is_on: bool) {
        (self.is_on, self.dial_count) = (is_on, if is_on { self.dial_count } else { 0 });
    }

    /// Counts another relay's first packet, and says whether it has to wait.
    pub fn holds_dial(&mut self, is_crowded: impl FnOnce() -> bool) -> bool {
        self.dial_count += usize::from(self.is_on);
        self.is_on && (self.dial_count > params().dials_a_tick || is_crowded())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_of_dials_waits_although_no_link_has_opened_yet() {
        let mut deferral = Deferral::default();
        let taken = [true, false, true].map(|is_on| {
            deferral.set(is_on);
            (0..100).filter(|_| !deferral.holds_dial(|| false)).count()
        });
        assert_eq!(taken, [params().dials_a_tick, 100, params().dials_a_tick]);
    }
}
