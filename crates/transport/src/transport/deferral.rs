//! What other relays ask of a thread that is short of time, and what can wait until its media is done.
//!
//! All relays of a large call dial its homes, and send them their seats and requests. If those were handled as they
//! are read, the camera's packets would wait behind them, or be dropped when the socket's buffer fills. So they are
//! only read. Messages then stay in QUIC's stream, whose window holds the sender back, and none is lost.
//! See `journal/a-prompt-home.md`.

use std::collections::VecDeque;

use panorelay_proto::machine::ConnId;

use super::accept_queue::AcceptQueue;

/// How many messages of one connection are handled in its turn: enough for all that a new link begins with.
pub(super) const MESSAGES_A_TURN: usize = 4;

#[derive(Default)]
pub(super) struct Deferral {
    /// Whether the thread is short of time now.
    pub is_on: bool,
    /// The first packets of other relays.
    pub dials: AcceptQueue,
    /// The connections that may have messages, in the order of their turns.
    pub turns: VecDeque<ConnId>,
}
