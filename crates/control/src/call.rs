//! The record of one call.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use panorelay_proto::decisions::Decisions;
use panorelay_proto::unit::TakeId;
use panorelay_proto::wall_clock::WallTime;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::rules::CallRules;

/// The most links that work to a call's recordings.
pub const MAX_SHARES: usize = 256;
/// The most times that a call's visit is ended by hand, or the call is opened again. With all its shares and
/// revocations, its record then still fits into one request to the catalog.
pub const MAX_ENDS: usize = 40_000;

/// One call. It holds no secret, and is never removed, so that its name is never given out again.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Call {
    /// It follows the wall clock, and grows with each change.
    pub version: u64,
    /// The version at which each field last changed. Without any, all have changed at the last.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub versions: BTreeMap<String, u64>,
    /// What people call it.
    pub title: String,
    /// Whether its stream key asks for a recording.
    pub record: bool,
    /// Seconds since 1970.
    pub created_s: u64,
    /// The same in milliseconds. The records of 979a6056 and earlier lack it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub created_ms: Option<WallTime>,
    /// When its stream key and its links stop working.
    pub expires_s: u64,
    /// What the viewers' link bears, without the signature.
    pub viewer_token: String,
    /// The same for the guide's.
    pub guide_token: String,
    /// The salts of its good stream keys. That of the key which is shown is first.
    pub salts: Vec<u64>,
    /// The limits on its tokens.
    pub rules: CallRules,
    /// No camera is admitted while it is closed.
    pub closure: Option<Closure>,
    /// What [lasts](Decisions::lasting) of its room, for a catalog that has lost that.
    #[serde(skip_serializing_if = "Decisions::is_empty")]
    pub room: Decisions,
    /// When its room is last known to have been opened.
    pub opened_ms: u64,
    /// A moment after each visit that was ended by hand and before the next. No recording spans one.
    pub ends_ms: Vec<WallTime>,
    /// How long after its end a recording is deleted.
    pub keep_s: Option<u64>,
    /// The most pixels around the horizon.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub width: Option<u16>,
    /// What its camera's pictures are, unless their stream says.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub projection: Option<CameraProjection>,
    /// Whether it has a standby tiler. None leaves that to its size.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub standby: Option<bool>,
    /// The digest of the request that made it.
    pub made_by: String,
    /// The digests of the last few requests that changed it.
    pub changed_by: VecDeque<String>,
    /// The links to its recordings that have not been revoked.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub shares: Vec<Share>,
    /// The ids of those that have been.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub revoked_shares: BTreeSet<String>,
    /// Whether the API has not made the call, so that the record is there only for those links and its room.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_only_shared: bool,
}

/// What a camera's pictures are, unless their stream says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum CameraProjection {
    /// Whole spheres, whatever their proportions.
    Equirectangular,
}

/// A link that plays one recording.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// What it is revoked by.
    pub id: String,
    /// The recording's id.
    pub recording: TakeId,
    /// The ranks of the takes that it plays. Without them it plays all.
    pub ranks: Option<RangeInclusive<u64>>,
    /// What it bears, without the signature.
    pub token: String,
    /// Seconds since 1970.
    pub expires_s: u64,
}

/// That a call has been closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closure {
    /// Who has closed it.
    pub by: ClosedBy,
    /// When its room had last been opened. A later opening lifts the closure.
    pub opened_ms: u64,
    /// The room's ends up to this time were made in the owner's name, whoever had asked. None in a
    /// record of 979a6056, which did that, until its room has been read.
    #[serde(default)]
    pub unsigned_until_ms: Option<u64>,
}

impl Closure {
    /// A closure in the run that began at `opened_ms`.
    pub fn new(by: ClosedBy, opened_ms: u64) -> Self {
        Self { by, opened_ms, unsigned_until_ms: Some(0) }
    }
}

/// Who has closed a call. The owner can open what the guide has closed, and not the reverse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum ClosedBy {
    /// Its guide.
    Guide,
    /// Its owner.
    Owner,
}

impl Call {
    /// The record of a name that the API has made no call of.
    pub fn only_shared() -> Arc<Self> {
        Arc::new(Self { is_only_shared: true, ..Self::default() })
    }

    /// When it was made, as exactly as is known.
    pub fn created(&self) -> WallTime {
        self.created_ms.unwrap_or(WallTime::from_secs(self.created_s))
    }

    /// Whether it has room for another end of a visit.
    pub fn may_end_visit(&self) -> bool {
        self.ends_ms.len() < MAX_ENDS
    }

    /// Who has closed it, if it is closed.
    pub fn closed_by(&self) -> Option<ClosedBy> {
        self.closure.map(|it| it.by)
    }
}
