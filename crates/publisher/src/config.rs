//! What a publisher is started with, and what it reports.

use panorelay_node::socket::entries::Entries;
use panorelay_node::tls::Trust;
use panorelay_proto::call::CallName;
use panorelay_proto::recording::{RecordMode, StreamId};
use panorelay_proto::units::TimeDelta;

use crate::report::Report;
use crate::spool::Spool;

/// Where and how to publish.
pub struct Config {
    /// Addresses of any relays of the cluster. There must be one.
    pub entries: Entries,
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
    /// The stream that the first take is made of.
    pub stream: StreamId,
    /// Where frames wait until two relays hold them, and for how long they are awaited at the end.
    pub saving: Saving,
    /// Asked between frames: whether to stop.
    pub should_stop: Box<dyn Fn() -> bool + Send>,
    /// How long before its start the first take was filmed.
    pub age: TimeDelta,
    /// Is told when a later camera has the call, and must then end the source, whose rest is still recorded.
    /// Without it, the take stops at once and fails.
    pub on_superseded: Option<Box<dyn Fn() + Send>>,
    /// Asked at the end: whether another publisher is about to take the spool over, and need not wait.
    pub has_successor: Box<dyn Fn() -> bool + Send>,
    /// Is given whatever the user should hear of.
    pub report: Box<dyn Fn(Report) + Send>,
}

/// How a publisher keeps frames that are not saved yet.
#[derive(Clone, Debug)]
pub struct Saving {
    /// Without one, they are kept in memory alone.
    pub spool: Option<Spool>,
    /// How long a publisher that has ended waits while nothing is saved.
    pub patience: TimeDelta,
}
