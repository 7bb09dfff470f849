//! What an operator asks of the cluster's recordings, and what comes of it.

use std::net::SocketAddr;

use panorelay_proto::call::CallName;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{CameraId, Key, Manifest, RecordedFrame};
use panorelay_proto::unit::TakeId;

use crate::{Account, Listing};

/// What to do, after the listing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Task {
    /// Nothing more.
    List,
    /// Read one copy of each frame, apart from those that might be part of a payload.
    Fetch,
    /// The same, with those too.
    FetchUnconfirmed,
    /// Read every copy of each frame. A relay that finds its copy damaged has it replaced.
    Verify,
    /// Erase the takes for good.
    Delete,
}

/// What an operator asks for.
#[derive(Clone)]
pub struct Request {
    /// Addresses of any relays. One that answers is enough.
    pub entries: Vec<SocketAddr>,
    /// What gives the right.
    pub token: String,
    /// Only this call's takes.
    pub call: Option<CallName>,
    /// Only this take.
    pub take: Option<TakeId>,
    /// Only the takes of this camera, where several have used one number. A deletion is of them all.
    pub camera: Option<CameraId>,
    /// What to do with them.
    pub task: Task,
}

/// What comes of a request, in this order: the listing, then each take in turn.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "few are ever waiting")]
pub enum Finding {
    /// What the relays say.
    Listed(Listing),
    /// The frames that follow are of this take.
    Take(Manifest),
    /// The next frame that any relay could supply, with good checksums.
    Frame {
        /// The frame.
        frame: RecordedFrame,
        /// Whether all its chains are whole. If not, later frames may still need some of it.
        decodable: bool,
    },
    /// A take has been read.
    Read(Account),
    /// A take's tombstone is on the disk of every relay that answered.
    Deleted {
        /// The take.
        key: Key,
        /// Holders that did not answer. They learn of it from the others.
        pending: Vec<RelayId>,
    },
}
