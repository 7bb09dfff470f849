//! What is said to and by a recorder. `docs/dev/recorder.md` shows the conversations.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::stamps::{Stamps, Testimony};
use super::{
    CameraId, FrameDigest, FrameSet, Key, Levels, Manifest, Receipt, TakeSecret, Unfinished,
};
use crate::access::{Right, Ticket};
use crate::call::CallName;
use crate::member::{Member, RelayId};
use crate::unit::Frame;
use crate::units::Time;
use crate::wire::VERSION;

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
        /// How far saving has come, and who the other holder is.
        manifest: Manifest,
        /// The oldest frame that an unsaved or future frame needs.
        from: Frame,
        /// At which level each frame is recorded.
        levels: Levels,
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
    /// Between recorders: a manifest to merge. The recorder that was dialled answers with
    /// `ReplicaStatus`, and then sends each change of its manifest and its status.
    Manifest {
        /// The sender's copy.
        manifest: Manifest,
    },
    /// From an operator: erase this take for good. Answered by `ReplicaStatus`, until that says so.
    Delete {
        /// The take, as far as it is known.
        manifest: Manifest,
    },
    /// From an operator: asks for a list of takes. Answered by `Found` for each take, then by
    /// `Listed`.
    List {
        /// Of this call, or of all that the token may read.
        call: Option<CallName>,
        /// Whether to name the cluster's other relays, and to list the archive too.
        members: bool,
        /// The [`Member::digest`] of the list that the operator goes by. A relay with another names
        /// its members too.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        known: Option<u64>,
    },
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
        /// The camera under whose name the archive keeps the frame, if it does.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        apart: Option<CameraId>,
        /// Whether a `Digest` will do for an answer. A relay of an earlier release sends the frame.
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
    /// A frame that was asked for cannot be read, or one that was offered was not taken. With the
    /// highest frame number, it answers an inquiry about a take that the recorder does not know.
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
        /// The recorder that dialled names itself here, once it has sent every manifest that it has
        /// for the other.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        told_all: Option<RelayId>,
        /// A recorder names itself here if it has dialled only to see that the other still runs. The
        /// other hangs up if it has restarted since it was last told all.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        visitor: Option<RelayId>,
        /// From the recorder that was dialled: the time by its own clock. With `told_all`: the latest
        /// such time that has come back, which shows how old those words are at most.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        stamp: Option<Time>,
        /// Between recorders, whenever it has changed.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        testimony: Option<Testimony>,
    },
    /// With each heartbeat to a recorder that is `rejoining`: this one has not seen it leave the
    /// cluster, or has left too.
    Counted,
    /// One take that a recorder knows of.
    Found {
        /// Its copy of the manifest.
        manifest: Manifest,
        /// The frames on its disk.
        held: FrameSet,
        /// Whether the recorder is sure that `held` reaches the end of what was saved to it.
        has_tail: bool,
        /// Whether its disk may have more frames, which it cannot read or name at present.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        has_more: bool,
        /// Whether some of `held` was found after damage to its log, and might be part of a payload.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_doubtful: bool,
        /// More such frames, which can be read too, but count only if another copy is the same.
        #[serde(default, skip_serializing_if = "FrameSet::is_empty")]
        unconfirmed: FrameSet,
        /// Whether the take's camera is saving to it at present.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        has_camera: bool,
        /// Whether the manifest is the archive's, with the frames that are really there.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        in_archive: bool,
    },
    /// The end of a listing.
    Listed {
        /// Who answers.
        relay: RelayId,
        /// The member list, if it was asked for.
        members: Vec<Member>,
        /// Whether the recorder has heard from another relay since it started. If not, its disk may
        /// be stale.
        in_touch: bool,
        /// How far it has caught up. A recorder of an earlier release does not say.
        #[serde(default)]
        standing: Option<Standing>,
        /// Whether the takes that were found include the archive's.
        #[serde(default)]
        archive: ArchiveAnswer,
        /// The relay's calendar, in milliseconds since 1970.
        #[serde(default)]
        calendar_ms: Option<u64>,
        /// More about the archive, if it was listed and its takes were marked as `in_archive`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        archive_report: Option<ArchiveReport>,
    },
}

/// What tells a reader whether a recorder may answer for a relay that is silent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The relays that have told it of all their takes since it started.
    pub caught_up_with: BTreeSet<RelayId>,
    /// Those of them, on its own host, that it has seen not to be running ever since they last spoke.
    pub stopped: BTreeSet<RelayId>,
    /// The relays that held, or were being sent, the takes that it found on its disk.
    pub remembers: BTreeSet<RelayId>,
    /// Whether its disk may have takes that it cannot read at present.
    pub hides_takes: bool,
    /// Whether its disk is new or from the past, and it has yet to catch up with some member.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_restored: bool,
    /// Whether it is out of touch with etcd, and so would not know of a relay that has been added.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_old_list: bool,
    /// Its disk's stamps, as of this answer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stamps: Option<Stamps>,
    /// The stamps that it keeps of the members' disks, or has read in etcd.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub witnessed: Vec<(RelayId, u64)>,
    /// The disk that it last saw each member have, itself included.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub disks: Vec<(RelayId, u64)>,
    /// Whether it knows that it had another disk before its own.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_replaced: bool,
    /// The members whose disks it has yet to hear of since another lost its own.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub unheard_disks: BTreeSet<RelayId>,
    /// Whether it has an archive, and so can list that for a client whose entry has none.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_archive: bool,
    /// If it has none, the members that had one when it last heard them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub with_archive: BTreeSet<RelayId>,
}

/// What came of asking the archive for its takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ArchiveAnswer {
    /// There is no archive, or another relay was asked to list it.
    #[default]
    NotAsked,
    /// The archive listed its takes.
    Listed,
    /// The archive is down, slow or refusing.
    Silent,
}

/// What a listing of the archive has found besides its takes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveReport {
    /// Whether it might be lost with one relay, and so makes no replica needless.
    pub is_mirror: bool,
    /// Whether no other relay has signed in at it, so that theirs may be another.
    #[serde(default)]
    pub is_unshared: bool,
    /// Takes that it has and cannot describe, since all their manifests are damaged.
    pub damaged: Vec<Key>,
}

impl ArchiveReport {
    /// The most damaged takes that it names. With so many, there may be more.
    pub const MAX_DAMAGED: usize = 64;
}

/// The first message to a recorder: who is connecting, and with what right.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecorderHello {
    /// [`VERSION`].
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
    /// A recorder whose disk is new or from the past names itself here, to be dialled and told all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored: Option<RelayId>,
    /// A recorder that left the cluster in order, and has yet to rejoin it, names itself here.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rejoining: Option<RelayId>,
    /// A camera's proof that the frames which it has counted as saved were synced.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub receipt: Option<Receipt>,
}

impl RecorderHello {
    /// A first message in this version of the protocol.
    pub fn new(token: String, right: Right, call: Option<CallName>) -> Self {
        Self {
            version: VERSION,
            token,
            right,
            call,
            ticket: None,
            secret: None,
            restored: None,
            rejoining: None,
            receipt: None,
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
    /// For the camera alone: those of `coming` that are synced, but count only once three relays know
    /// of the take, or this one's lease has run out.
    #[serde(default, skip_serializing_if = "FrameSet::is_empty")]
    pub withheld: FrameSet,
    /// For the camera alone, until a frame is saved: two other relays have answered for the take.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub witnessed: bool,
    /// For the camera alone: what it shows later homes of the frames that have been synced so far.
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
    /// Whether it has the take only from other relays, and so cannot say where that ends.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub second_hand: bool,
    /// Whether a power cut would make it forget the take, so that it is no witness yet.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unsynced: bool,
    /// To an operator: whether it has yet to erase the take from an archive that it does not rely on.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub owes_archive: bool,
    /// To an operator: whether it relies on an archive, and has not heard that this has erased the take.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_archive: bool,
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
        let mut all = self.lost.clone();
        all.add(&self.single);
        all
    }
}

impl ReplicaStatus {
    /// More frames than a camera can send again in one round trip.
    pub const MAX_UNFINISHED: usize = 32;

    /// The frames that the replica has synced or is about to, which nobody need send it.
    pub fn has(&self) -> FrameSet {
        let mut has = self.held.clone();
        has.add(&self.coming);
        has
    }

    /// About how much egress it takes to send this status, and to acknowledge the answer.
    pub fn likely_bytes(&self) -> usize {
        let words = self.unfinished.iter().map(|frame| 2 + frame.has.len());
        let sets =
            [&self.held, &self.coming, &self.withheld, &self.wanted.lost, &self.wanted.single];
        350 + 12 * words.chain(sets.map(FrameSet::run_count)).sum::<usize>()
    }
}
