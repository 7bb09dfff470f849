//! What cameras, relays and viewers say to each other, and its encoding. `docs/dev/protocol.md` has the
//! bytes, and the order of a conversation.
//!
//! Media and feedback travel as [`Datagram`]s. Everything rare travels as a [`Message`] on one
//! ordered stream.

mod bytes;
mod datagram;
mod heartbeat;
mod message;
mod refusal;
mod report;
mod seats;
mod signal;
pub mod small_json;
mod tree;
mod whole;

pub use crate::cause::{MigrationCause, SwitchCause};
pub use datagram::{Datagram, Fec, Fragment, Media, Parity};
pub use heartbeat::RelayHeartbeat;
pub use message::{
    Constraints, Hello, Holds, MAX_MESSAGE_BYTES, Message, Migration, SnapshotRequest,
};
pub use refusal::{IN_USE, Reason, Refusal, misbehaved};
pub use report::{Due, Limits, Partial, Report, Start, Stop, TransportFeedback, View};
pub use seats::{
    Block, Census, Newcomer, Partner, SeatChange, SeatPage, SeatQuery, SeatUse, Verdict,
};
pub use signal::{DuplicateFilter, MissedVoice, Signal, SignalBody, VoiceFilter};
pub use tree::{Pull, Route, Want};
pub use whole::Piece;

pub use self::bytes::{CLUSTER_VERSION, Malformed, VERSION};
