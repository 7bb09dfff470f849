//! Asking a relay for a list of takes, and its answers.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{DiskId, FrameSet, Key, Manifest, PendingInput};
use crate::call::CallName;
use crate::member::{Member, RelayId};
use crate::unit::TakeId;

/// What a relay is to list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ListSource {
    /// The catalog, which names every saved frame. After a rebuild it lacks archived takes for a while.
    Catalog,
    /// The archive. A reader lists it after the catalog, so that no take can move in between unseen.
    Archive,
    /// The relay's own disk, which needs no catalog, and shows nothing of what else there may be.
    Disk,
}

/// Which takes to list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListRequest {
    /// Where to look.
    pub source: ListSource,
    /// Of this call, or of all that the token may read.
    pub call: Option<CallName>,
    /// Where to go on, from the [`Listed::next`] of the page before. The archive is listed in whole
    /// calls, and goes on after this take's call.
    #[serde(default)]
    pub after: Option<Key>,
    /// Of the archive or a disk: the last call that is wanted.
    #[serde(default)]
    pub through: Option<CallName>,
    /// About how many takes to go through, or all. With 0, a reader only learns who answers.
    #[serde(default)]
    pub limit: Option<usize>,
    /// Of one call in the catalog: whether to give [`Listed::foreign`] and [`Listed::input`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_for_expiry: bool,
}

impl ListRequest {
    /// Asks for every take of a call, or of all.
    pub fn new(source: ListSource, call: Option<CallName>) -> Self {
        Self { source, call, after: None, through: None, limit: None, is_for_expiry: false }
    }

    /// Whether a listing of the archive is to have this call, if the limit allows.
    pub fn spans(&self, call: &CallName) -> bool {
        self.call.as_ref().is_none_or(|only| only == call)
            && self.after.as_ref().is_none_or(|after| after.call < *call)
            && self.through.as_ref().is_none_or(|last| call <= last)
    }
}

/// One take of a listing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Found {
    /// What the source knows of it. The archive's has the frames that are really there.
    pub manifest: Manifest,
    /// The disks that the catalog lists for it, apart from those that are gone; or the relay's own.
    pub copies: Vec<Holding>,
    /// In the listing of a disk: what the relay cannot be sure of.
    #[serde(default, skip_serializing_if = "Uncertainty::is_none")]
    pub uncertainty: Uncertainty,
    /// Whether the take's camera is saving to the relay that answers.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_camera: bool,
    /// In the listing of the catalog: whether a relay is confirming its frames.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_writer: bool,
}

/// The frames of one take that one disk has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    /// The disk's relay.
    pub relay: RelayId,
    /// The disk.
    pub disk: DiskId,
    /// The frames.
    pub frames: FrameSet,
}

/// What damage or failing reads leave open about a take on one disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uncertainty {
    /// Whether the disk may have more frames, which it cannot read or name at present.
    pub has_more: bool,
    /// Whether some of its frames were found after damage to their log.
    pub is_doubtful: bool,
    /// Further frames, which might be part of a payload. They can be read too, but count only if
    /// another copy is the same.
    pub unconfirmed: FrameSet,
}

impl Uncertainty {
    fn is_none(&self) -> bool {
        *self == Self::default()
    }
}

/// The end of a listing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    /// Who answers.
    pub relay: RelayId,
    /// Its member list, unless the listing is a later page.
    pub members: Vec<Member>,
    /// Its wall clock, in milliseconds since 1970.
    pub wall_clock_ms: u64,
    /// Why the source could not be listed to its end, if it could not.
    pub error: Option<String>,
    /// Where the next page begins, if the limit has left takes out.
    pub next: Option<Key>,
    /// The relays that have an archive: itself, and in a listing of the catalog all others too.
    pub with_archive: BTreeSet<RelayId>,
    /// Why the catalog may lack saved frames, if reads must fail for that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubt: Option<String>,
    /// Of the catalog: the ids of its cluster.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub cluster: BTreeSet<u64>,
    /// Of the catalog: the takes that another cluster has recorded, and whose visits have yet to say so.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub foreign: BTreeSet<TakeId>,
    /// Of one call in the catalog: what ingests had of it before its takes were read.
    #[serde(default, skip_serializing_if = "crate::room::is_default")]
    pub input: PendingInput,
    /// Of the archive: what was found besides takes. None if the relay has no archive.
    pub archive: Option<ArchiveReport>,
    /// Of the disk: whether it may have takes that it cannot read at present.
    pub hides_takes: bool,
}

/// What a listing of the archive has found besides its takes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveReport {
    /// Whether it might be lost with one relay, and so makes no replica needless.
    pub is_mirror: bool,
    /// Whether no other relay has signed in at it, so that theirs may be another.
    pub is_unshared: bool,
    /// Takes that it has and cannot describe, since all their manifests are damaged.
    pub damaged: Vec<Key>,
}

impl ArchiveReport {
    /// The most damaged takes that it names. With so many, there may be more.
    pub const MAX_DAMAGED: usize = 64;
}
