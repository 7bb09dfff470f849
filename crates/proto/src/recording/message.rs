//! What is said to and by a recorder. `docs/dev/recorder.md` shows the conversations.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::{
    DiskId, Extent, Found, FrameDigest, FrameSet, HeldTwice, Key, Levels, ListRequest, Listed,
    Manifest, Receipt, Shown, TakeSecret, Unfinished,
};
use crate::access::{Right, Ticket};
use crate::call::CallName;
use crate::member::RelayId;
use crate::unit::Frame;
use crate::wire::{CLUSTER_VERSION, VERSION};

/// One message about recordings.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "note", rename_all = "snake_case")]
pub enum RecorderMessage {
    /// The first message to a recorder. Each later request is checked against it.
    Hello(RecorderHello),
    /// A shard's answer to `Hello`.
    Elsewhere {
        /// Where its relay's recorder listens.
        address: SocketAddr,
    },

    /// From a camera: asks the recorder to keep this take, and to report what it holds of it.
    Save {
        /// How far saving has come, and who the other holder is. Its `saved` has the frames that two
        /// disks have held, and is believed only as far as a `Commit` proves it.
        manifest: Manifest,
        /// The oldest frame that an unsaved or future frame needs.
        from: Frame,
        /// At which level each frame is recorded.
        levels: Levels,
        /// How long ago the take began, if the camera knows that by a clock that is never set.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        age_ms: Option<u64>,
    },
    /// From a camera, between two `Save`s: the newest run of its `levels` has grown.
    Decided {
        /// The first frame of that run.
        start: Frame,
        /// The first frame whose level has yet to be decided.
        end: Frame,
    },
    /// From a camera: asks the recorder to prove that it is still alive, by echoing the serial in
    /// [`ReplicaStatus::confirmed`].
    Confirm {
        /// Counts up from 1.
        serial: u32,
    },
    /// From a camera, to both homes: asks for frames to be entered in the catalog. It replaces the
    /// last. The second home does it, and the ingest if the oldest frames stay for half a second.
    Commit {
        /// The oldest frames that it has yet to hear `Saved` of, in at most [`HeldTwice::MAX_PER_COMMIT`]
        /// parts.
        held: Vec<HeldTwice>,
    },
    /// To a camera: the catalog has these frames of its `Commit`.
    Saved {
        /// The frames.
        frames: FrameSet,
        /// The end that the camera gave its take, once the catalog has that.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        ended: Option<Frame>,
    },
    /// From a recorder: a manifest to merge. The one that was dialled answers with `Status`, and then
    /// sends each change of its manifest and its status.
    Follow {
        /// The sender's copy.
        manifest: Manifest,
        /// Whether frames of the take are short of replicas, so that the other must compare its own too.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        wants_repair: bool,
    },
    /// From a recorder: it needs to hear no more of this take.
    Unfollow {
        /// The take.
        key: Key,
    },
    /// To a camera, or a recorder that follows the take: a manifest with news.
    Manifest {
        /// The sender's copy.
        manifest: Manifest,
    },
    /// From an operator: erase this take for good. Answered by `Deleted`.
    Delete {
        /// The take.
        key: Key,
        /// What the deletion covers.
        #[serde(default)]
        extent: Extent,
        /// What the operator's listing has shown of its visit. The deletion is refused if it covers anything else.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        shown: Option<BTreeSet<Shown>>,
    },
    /// The outcome of a `Delete`.
    Deleted(Deleted),
    /// From an operator: asks for a list of takes, one list at a time. Answered by `Found` for each
    /// take, then by `Listed`.
    List(ListRequest),
    /// From an operator: asks for one frame. Answered by `Frame` or `Missing`, not always in the
    /// order asked.
    Read {
        /// The take.
        key: Key,
        /// The frame.
        frame: Frame,
        /// Whether to read it from the archive, and not from the relay's disk.
        #[serde(default)]
        archived: bool,
        /// Whether a `Digest` will do for an answer.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        digest: bool,
    },

    /// The `Piece` messages that follow make up one frame of this take.
    Frame {
        /// The take.
        key: Key,
        /// How many units the frame has, any ancestors that it carries included.
        units: usize,
    },
    /// Stands for a frame that has just been read, so that copies can be compared without being sent.
    Digest {
        /// The take.
        key: Key,
        /// The frame.
        frame: Frame,
        /// Its hash.
        digest: FrameDigest,
    },
    /// A frame that was asked for cannot be read, or one that was offered was not taken.
    Missing {
        /// The take.
        key: Key,
        /// The frame.
        frame: Frame,
        /// Whether its disk may have the frame all the same, and cannot read it at present.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        has_more: bool,
    },
    /// What a recorder has of a take.
    Status(ReplicaStatus),
    /// A recorder's heartbeat, several times a second: to cameras, to readers that it keeps
    /// waiting, to recorders that it has dialled, and to those that dialled it if it can hear them.
    Alive {
        /// Why the recorder takes no frames at present, if it takes none.
        refusal: Option<String>,
        /// Between recorders: who speaks.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        from: Option<Incarnation>,
        /// To a camera: the catalog's epoch, which changes when that is rebuilt. By this, `cluster` or `disk` a
        /// camera knows the cluster that a spooled take was meant for. To a recorder: the same, but only
        /// while the catalog answers.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        catalog: Option<u64>,
        /// To a camera, once on each connection: the cluster's ids, which outlast its epoch and its disks.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        cluster: Vec<u64>,
        /// To a camera: the relay's disk.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        disk: Option<DiskId>,
        /// Whether the catalog is out of its reach, and within that of another relay.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        lacks_catalog: bool,
        /// To a camera: whether the catalog is out of its reach, whatever it knows of other relays.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        cannot_commit: bool,
    },
    /// One take of a listing.
    Found(Found),
    /// The end of a listing.
    Listed(Listed),
}

/// What one relay has done about a deletion. It begins with the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deleted {
    /// The take.
    pub key: Key,
    /// Why the catalog is not known to have the tombstone. Nothing else has then been done.
    pub failure: Option<String>,
    /// Whether that is because it would cover a take that is being saved to, or that was not shown.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_refused: bool,
    /// Whether the relay's disk has synced the tombstone.
    pub is_on_disk: bool,
    /// Whether the relay's archive has erased the take. None if it has no archive.
    pub is_in_archive: Option<bool>,
    /// Whether the relay has copied frames of it to an archive that another has since replaced.
    pub is_left_behind: bool,
    /// Whether the relay has found that its bucket can restore what it erases.
    pub is_restorable: bool,
    /// The relay's region and zone, if a disk of another zone must have the tombstone too.
    pub insufficient_zone: Option<(String, String)>,
}

/// One run of a relay's process. What it has said of its disk holds only for that run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation {
    /// The relay.
    pub relay: RelayId,
    /// A number that differs at each of its starts.
    pub boot: u64,
}

/// The first message to a recorder: who is connecting, and with what right.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecorderHello {
    /// [`Self::version_for`] the right.
    pub version: u32,
    /// What gives the rights. Empty will do for a cluster without keys.
    #[serde(default)]
    pub token: String,
    /// The right that is claimed, which is checked at once. Later requests may need others.
    pub right: Right,
    /// The call in which the right is claimed. None for what concerns no one call.
    #[serde(default)]
    pub call: Option<CallName>,
    /// A camera's ticket, which stands in for a token that has expired in mid-call.
    #[serde(default)]
    pub ticket: Option<Ticket>,
    /// A camera's proof that its take is its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub secret: Option<TakeSecret>,
    /// The ids of a peer's cluster, if it keeps recordings. Two clusters may have the same keys.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cluster: Vec<u64>,
}

impl RecorderHello {
    /// The version that whoever claims `right` must speak.
    pub fn version_for(right: Right) -> u32 {
        if right == Right::Publish { VERSION } else { CLUSTER_VERSION }
    }

    /// A first message in this version of the protocol.
    pub fn new(token: String, right: Right, call: Option<CallName>) -> Self {
        Self {
            version: Self::version_for(right),
            token,
            right,
            call,
            ticket: None,
            secret: None,
            cluster: Vec::new(),
        }
    }
}

impl std::fmt::Debug for RecorderHello {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "Hello(version {})", self.version)
    }
}

/// What one relay holds of one take. Each status replaces the last.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The relay.
    pub relay: RelayId,
    /// The take.
    pub key: Key,
    /// The frames that it has synced. Nothing else counts as a copy. The camera is told only of
    /// those that it still keeps.
    pub held: FrameSet,
    /// Frames on their way to its disk, which need not be sent again.
    pub coming: FrameSet,
    /// For the camera alone: the proof of what the disk has synced, which covers `held`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub receipt: Option<Receipt>,
    /// For the camera alone: the oldest unfinished frames, at most [`Self::MAX_UNFINISHED`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unfinished: Vec<Unfinished>,
    /// For the camera alone: saved frames that it should send again, if it still has them.
    #[serde(default, skip_serializing_if = "Wanted::is_empty")]
    pub wanted: Wanted,
    /// From a home to other relays, while it lacks saved frames in the chains of new ones: the oldest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lacks_chains_from: Option<Frame>,
    /// For the camera alone: not even all of this relay's egress would end its rescue in time.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub late: bool,
    /// For the camera alone: the latest [`RecorderMessage::Confirm`] on this connection.
    #[serde(default)]
    pub confirmed: u32,
    /// Whether it has synced the take's tombstone.
    pub erased: bool,
    /// Whether it is about to stop, so that another relay which is too must not count on it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub draining: bool,
}

/// The saved frames that one relay lacks, and that are short of copies elsewhere too.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Wanted {
    /// The frames that no live relay is known to hold.
    pub lost: FrameSet,
    /// The frames that just one live relay holds.
    pub single: FrameSet,
}

impl Wanted {
    /// Whether it names no frame.
    pub fn is_empty(&self) -> bool {
        self.lost.is_empty() && self.single.is_empty()
    }

    /// Every frame that it names.
    pub fn all(&self) -> FrameSet {
        self.lost.union(&self.single)
    }
}

impl ReplicaStatus {
    /// More frames than a camera can send again in one round trip.
    pub const MAX_UNFINISHED: usize = 32;

    /// The frames that the replica has synced or is about to, which nobody need send it.
    pub fn has(&self) -> FrameSet {
        self.held.union(&self.coming)
    }

    /// About how much egress it takes to send this status, and to acknowledge the answer.
    pub fn likely_bytes(&self) -> usize {
        let words = self.unfinished.iter().map(|frame| 2 + frame.has.len());
        let sets = [&self.held, &self.coming, &self.wanted.lost, &self.wanted.single];
        350 + 12 * words.chain(sets.map(FrameSet::run_count)).sum::<usize>()
    }
}
