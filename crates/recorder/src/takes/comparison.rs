//! What a recorder knows of a take's other replicas, while it is comparing them with its own.
//!
//! A comparison begins when something has happened to the take or to one of its holders, and ends
//! when nothing is left to copy. A take without one costs no message and little memory.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::ReplicaStatus;
use panorelay_proto::units::Time;

use super::rescue::Rescue;

/// The question to one peer what it holds. It is void once the connection is gone.
#[derive(Debug)]
pub(crate) struct Question {
    pub conn: ConnId,
    /// The version of the manifest that the peer was last sent.
    pub version: u64,
    pub answer: Option<ReplicaStatus>,
}

#[derive(Debug, Default)]
pub(crate) struct Comparison {
    pub questions: BTreeMap<RelayId, Question>,
    /// The relays that hold nothing of the take so far, and have been chosen for a replica.
    pub invited: BTreeSet<RelayId>,
    /// The relays that may be given a replica, best first. Empty until needed.
    pub candidates: Vec<RelayId>,
    /// Whether this relay has lost frames, so that the other holders must compare too.
    pub wants_repair: bool,
    /// When this relay first left frames for another holder to copy.
    pub deferred_at: Option<Time>,
    /// It goes on until then even with nothing to do, since more frames are expected.
    pub lasts_until: Time,
    pub rescue: Rescue,
    /// The turn at which a frame of the take was last ordered.
    pub served_turn: usize,
}

/// How far a relay that drains is with one take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum HandoverStage {
    /// To wait would leave no more with the relays that stay.
    #[default]
    Over,
    Asking,
    Copying,
}

/// What the last comparison found a take to be short of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Shortfall {
    /// How many frames no peer is known to have synced.
    pub lacking_copy: usize,
    /// Whether any frame has fewer replicas, or is in fewer zones, than it should be.
    pub is_short: bool,
    /// Whether some peer could take such a frame.
    pub can_be_mended: bool,
    pub handover: HandoverStage,
    /// In a drain: whether it has frames that no relay that stays is known to have.
    pub is_stranded: bool,
}
