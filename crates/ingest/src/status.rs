//! What an ingest says about itself.

use std::collections::BTreeMap;

use panorelay_proto::call::CallName;
use serde::Serialize;

/// The answer to `GET /status`.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Status {
    /// Whether it refuses new calls.
    pub draining: bool,
    /// The cores that it may keep busy.
    pub cores: f64,
    /// The running calls, and those that ended in the last hour.
    pub calls: BTreeMap<CallName, CallStatus>,
    /// Connections admitted since the start, by protocol.
    pub connections: BTreeMap<&'static str, u64>,
    /// Connections refused or given up since the start, by cause: `key`, `draining`, `busy`, `stream`.
    pub refusals: BTreeMap<&'static str, u64>,
}

/// One call.
#[derive(Clone, Debug, Default, Serialize)]
pub struct CallStatus {
    /// How it stands.
    pub state: CallState,
    /// The latest connection's protocol: `rtmp`, `rtmps` or `srt`.
    pub protocol: &'static str,
    /// The size and frame rate of the camera's stream, once they are known.
    pub input: Option<String>,
    /// The most pixels around the horizon that it is tiled at.
    pub width: usize,
    /// The cores set aside for it.
    pub cores: f64,
    /// Connections after the first.
    pub reconnects: u64,
    /// Frames published.
    pub frames: u64,
    /// How many of them are saved, if it is recorded.
    pub saved: Option<u64>,
    /// Pictures that arrived and are in no frame, other than those of a frame rate that is thinned.
    pub dropped: u64,
    /// How many seconds of stream have arrived and are not yet published live.
    pub behind_s: f64,
    /// The latest faults of the camera's timestamps, for people, oldest first.
    pub jumps: Vec<String>,
    /// The latest thing that went wrong, for people, until it is put right.
    pub problem: Option<String>,
}

/// How a call stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum CallState {
    /// A camera is connected, and no relay has had its picture yet.
    Starting,
    /// Pictures are being published.
    Live,
    /// They have stopped, and the call is kept open for the camera.
    Reconnecting,
    /// It is over.
    #[default]
    Ended,
}

impl Status {
    /// The cores set aside for all calls.
    pub fn busy_cores(&self) -> f64 {
        self.calls.values().map(|call| call.cores).sum()
    }
}
