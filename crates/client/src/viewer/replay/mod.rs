//! A viewer that plays a recording. Its connections, its failover and the assembly of its pictures are those
//! of a live call. Only the choice of the take and of the next frame is taken over, by a `player`.

mod clock;
mod player;
mod showing;

use panorelay_proto::machine::ConnId;
use panorelay_proto::replay::Outline;
use panorelay_proto::units::Time;
use serde::Serialize;

use self::player::Player;
pub use self::player::{Command, Pace, Position};

/// What a viewer tells its program of the recording that it plays.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(rename_all = "camelCase")]
pub enum ReplayEvent {
    /// The recording is known, or has changed.
    Outline(Outline),
    /// The replay has moved, or has stopped.
    Position(Position),
    /// Whether any relay answers. At first none does.
    Served(bool),
}

#[derive(Default)]
pub(super) struct Replay {
    player: Player,
    /// The connections that have been sent the present cue.
    cued: Vec<ConnId>,
    /// The time line as each connection has brought it in parts.
    outlines: Vec<(ConnId, Outline)>,
    /// What the program was last told.
    position: Option<Position>,
    is_served: bool,
    shown_at: Time,
    /// When part of a unit last came.
    pub fed_at: Option<Time>,
}
