//! What passes between a camera and its spool. Each request and event comes with its take's key.

use panorelay_proto::access::Ticket;
use panorelay_proto::recording::{
    FrameSet, HeldTwice, LevelRun, Manifest, RecordedFrame, TakeSecret,
};
use panorelay_proto::unit::Frame;
use serde::{Deserialize, Serialize};

use super::filming::Filming;

/// What a camera must know of a frame whose units it does not have in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameInfo {
    /// Its number.
    pub frame: Frame,
    /// The oldest frame that holds part of its chains.
    pub needs_from: Frame,
    /// The run of frames at one level that it belongs to.
    pub run: LevelRun,
    /// About how much memory its units take.
    pub bytes: u32,
}

/// All but the frames that another process needs in order to go on saving a take.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TakeState {
    /// The take, with the frames that two relays have held.
    pub manifest: Manifest,
    /// What proves the take to be its camera's.
    pub secret: TakeSecret,
    /// What stands in for the take's token, once that has expired.
    pub ticket: Option<Ticket>,
    /// The numbers of its cluster's catalog and disks. If there are any, it is saved to no other cluster.
    pub cluster: Vec<u64>,
    /// How many frames the take has had so far.
    pub end: Frame,
    /// Those that are neither held twice nor given up.
    pub unsaved: FrameSet,
    /// The receipts for frames that the catalog has yet to confirm.
    pub unconfirmed: Vec<HeldTwice>,
    /// Those frames again: the ones with only the base, then those at each level, lowest first.
    pub unconfirmed_by_level: [FrameSet; 4],
    /// When its frames were filmed.
    #[serde(default, skip_serializing_if = "Filming::is_empty")]
    pub filming: Filming,
}

impl TakeState {
    /// The frames for which it has receipts.
    pub(super) fn unconfirmed_frames(&self) -> FrameSet {
        self.unconfirmed.iter().fold(FrameSet::default(), |all, it| all.union(&it.frames))
    }
}

/// A take that an earlier process has left in a spool.
#[derive(Clone, Debug, PartialEq)]
pub struct SpooledTake {
    /// Its last checkpoint.
    pub state: TakeState,
    /// The frames that the spool has, in any order. Some may be newer than the checkpoint.
    pub frames: Vec<FrameInfo>,
}

/// A request to the spool, which must carry them out in order.
#[derive(Clone, Debug, PartialEq)]
pub enum SpoolRequest {
    /// Stores the take's state, and then drops the frames that are not needed. A take's first request.
    /// Answered by `Checkpointed`, unless it fails.
    Checkpoint {
        /// The state.
        state: Box<TakeState>,
        /// The frames to keep.
        needed: FrameSet,
        /// Whether frames are piling up, and should be made to outlast a power cut.
        sync: bool,
    },
    /// Adds a frame. Answered by `Written` or `NotWritten`.
    Write(FrameInfo, RecordedFrame),
    /// Answered by `Read`, `NotRead` or `Damaged`.
    Read(Frame),
    /// Erases a take of which nothing is left to save.
    Remove,
    /// Lets go of a take that is another cluster's, and leaves it as it is.
    SetAside,
}

/// An answer of the spool.
#[derive(Clone, Debug, PartialEq)]
pub enum SpoolEvent {
    /// A checkpoint has been stored, with the receipts for these frames.
    Checkpointed(FrameSet),
    /// The frame would now outlast the process.
    Written(Frame),
    /// The spool is full or failing. The camera tries again later.
    NotWritten(Frame),
    /// A frame that was asked for.
    Read(RecordedFrame),
    /// The frame cannot be read at present. The camera tries again later.
    NotRead(Frame),
    /// The frame can never be read.
    Damaged(Frame),
}
