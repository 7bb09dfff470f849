//! What a publisher is started with, and what it reports.

use std::net::SocketAddr;

use panorelay_node::tls::Trust;
use panorelay_proto::call::CallName;
use panorelay_proto::recording::RecordMode;

/// Where and how to publish.
pub struct Config {
    /// Addresses of any relays of the cluster. There must be one.
    pub entries: Vec<SocketAddr>,
    /// Which relays to believe.
    pub trust: Trust,
    /// The call.
    pub call: CallName,
    /// What gives the right to publish it.
    pub token: String,
    /// Asked several times a second: a token to use in place of that, if there is a new one.
    pub renew_token: Box<dyn FnMut() -> Option<String> + Send>,
    /// Whether the cluster is to record it, and at which level.
    pub record: RecordMode,
    /// Asked between frames: whether to stop.
    pub should_stop: Box<dyn Fn() -> bool + Send>,
    /// Asked several times a second: whether a later take may begin elsewhere before this one is all saved.
    pub is_draining: Box<dyn Fn() -> bool + Send>,
    /// Is given whatever the user should hear of.
    pub report: Box<dyn Fn(Report) + Send>,
}

/// Something that the user should hear of.
#[derive(Clone, Debug, PartialEq)]
pub enum Report {
    /// A line of news.
    Notice(String),
    /// The recording is in danger.
    Warning(String),
    /// Whether any relay has the call: said when the first has, and whenever that changes.
    Carried(bool),
    /// The totals, every second.
    Progress(Progress),
}

/// What a publisher has done since it started, over all its takes.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Progress {
    /// For how long it has run.
    pub seconds: f64,
    /// Frames given to the camera.
    pub frames: u64,
    /// Their size in all tracks.
    pub bytes: usize,
    /// How many of them two relays have on disk. None unless the call is recorded.
    pub saved: Option<u64>,
}

impl std::fmt::Display for Progress {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { seconds, frames, bytes, saved } = *self;
        let mbps = bytes as f64 * 8e-6 / seconds;
        write!(out, "{seconds:.0} s: {frames} frames at {mbps:.1} Mbit/s")?;
        saved.map_or(Ok(()), |saved| write!(out, ", {saved} saved"))
    }
}
