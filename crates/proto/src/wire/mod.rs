//! What parties say to each other, and its bytes. `docs/protocol.md` is the specification.
//!
//! Media and feedback travel as [`Datagram`]s. Everything rare travels as a [`Message`] on one
//! ordered stream.

mod bytes;
mod datagram;
mod heartbeat;
mod message;
mod report;
mod signal;
mod whole;

pub use crate::cause::{MigrationCause, SwitchCause};
pub use datagram::{Datagram, Fec, Fragment, Media};
pub use heartbeat::RelayHeartbeat;
pub use message::{
    Constraints, Hello, Holds, MAX_MESSAGE_BYTES, Message, Migration, Reason, Refusal, VERSION,
    Want,
};
pub use report::{Due, Limits, Partial, Report, Start, Stop, TransportFeedback, View};
pub use signal::{DuplicateFilter, Signal, SignalBody};
pub use whole::Piece;

use crate::unit::{Frame, MAX_CHAIN_FRAMES};

/// Bytes that are not what the protocol says. They end the connection that carried them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed {0}")]
pub struct Malformed(pub &'static str);

/// The refusal of a peer that has broken the protocol.
pub fn misbehaved(what: impl ToString) -> Refusal {
    Refusal::new(Reason::Misbehaved, what)
}

/// The parent of a frame that is predicted from `back` frames before. 0 stands for a keyframe.
fn parent_of(frame: Frame, back: Frame) -> Result<Option<Frame>, Malformed> {
    if back > frame.min(MAX_CHAIN_FRAMES) || frame >= 1 << 31 {
        return Err(Malformed("frame or parent"));
    }
    Ok((back > 0).then(|| frame - back))
}
