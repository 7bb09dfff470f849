//! What a recorder gives its [`Catalog`](crate::Catalog), and what it gets back.

use std::collections::BTreeSet;

use panorelay_proto::call::CallName;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{DiskId, Found, FrameSet, Key, Manifest, PendingInput};
use panorelay_proto::unit::Frame;
use panorelay_proto::unit::TakeId;
use panorelay_store::StoreError;

use crate::fingerprint::Fingerprint;

/// What stays fixed while a relay runs.
#[derive(Clone, Debug, Default)]
pub struct Config {
    /// The relay.
    pub relay: RelayId,
    /// Its disk, unless it keeps no recordings.
    pub disk: Option<DiskId>,
    /// Its zone.
    pub zone: String,
    /// Its region.
    pub region: String,
    /// How many copies a frame should have.
    pub replicas: usize,
    /// Whether it has an archive.
    pub has_archive: bool,
    /// Whether its folder was empty when it started.
    pub is_new_disk: bool,
    /// A random number that differs at each start.
    pub seed: u64,
}

/// What a disk has of one take.
#[derive(Clone, Debug, PartialEq)]
pub struct Stored {
    /// Its manifest, whose `saved` has only frames that two disks are proven to have held.
    pub manifest: Manifest,
    /// The frames that are synced.
    pub frames: FrameSet,
    /// Those of them that it cannot read at present.
    pub unreadable: FrameSet,
    /// Whether the manifest is a tombstone that the disk has yet to sync.
    pub awaits_tombstone: bool,
}

/// The takes on a relay's disk.
pub trait Inventory {
    /// What the disk has of a take, if anything.
    fn stored(&self, key: &Key) -> Option<Stored>;
    /// The lowest key above `after`, or the lowest of all.
    fn key_after(&self, after: Option<&Key>) -> Option<Key>;
    /// Whether the disk may have takes or frames that it cannot read at present.
    fn hides_takes(&self) -> bool;
    /// As [`Self::key_after`], among the takes of which it can read nothing but the name.
    fn unread_after(&self, after: Option<&Key>) -> Option<Key>;
    /// A hash of the keys of all its takes.
    fn fingerprint(&self) -> Fingerprint;
}

/// Which takes to list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Scope {
    /// Those of every call.
    All,
    /// Those of one call.
    Call(CallName),
    /// The same, with all else that decides whether they expire.
    Expiring(CallName),
    /// Just one.
    Take(Key),
}

/// Pairs a listing or a deletion with the one event that answers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct QueryId(pub u64);

/// A page of takes. It names every frame that was confirmed before it was asked for.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Listing {
    /// The takes, by ascending key.
    pub takes: Vec<Found>,
    /// What to list after for the next page, if there is one.
    pub next: Option<Key>,
    /// The relays that have an archive.
    pub with_archive: BTreeSet<RelayId>,
    /// The ids of the cluster.
    pub cluster: BTreeSet<u64>,
    /// The numbers of the takes that another cluster has recorded, and that have no visit yet.
    pub foreign: BTreeSet<TakeId>,
    /// What ingests have of the call, if just one is listed.
    pub input: PendingInput,
    /// Why takes or frames may be missing, if they may. Reads then fail.
    pub doubt: Option<String>,
}

/// What a durable archive has of some frames of a take.
#[derive(Clone, Debug, PartialEq)]
pub struct Inspection {
    /// The frames that were looked for.
    pub sought: FrameSet,
    /// The frames that are there.
    pub found: FrameSet,
}

/// What the catalog has to tell its recorder.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// The store has these frames of a commit, so the camera may be told.
    Saved {
        /// The take.
        key: Key,
        /// The commit's frames, and no others: a record may also name frames that a rebuild found on
        /// just one disk.
        frames: FrameSet,
        /// The end in the commit's manifest, if the store has that too.
        ended: Option<Frame>,
    },
    /// A commit was refused, since the take's record would grow too large. Its camera must begin a
    /// new take.
    TooLarge(Key),
    /// The record of a take on this disk has news: a tombstone, an end, a place or more frames.
    Record(Found),
    /// Frames on this disk lack copies, or a second zone. It is repeated while they do.
    Repair {
        /// The take, with only those copies that count.
        take: Found,
        /// The frames.
        frames: FrameSet,
    },
    /// A take needs no more audits. Once a durable archive has this manifest and all its frames,
    /// pass it to [`Catalog::retire`](crate::Catalog::retire).
    Retire(Manifest),
    /// A take is retired, and the tally would miss it if the archive lost it. The disk may forget it.
    Counted(Key),
    /// A durable archive should have these frames. Pass what it has to
    /// [`Catalog::inspected`](crate::Catalog::inspected), unless it does not answer.
    Inspect {
        /// The take.
        key: Key,
        /// The frames.
        frames: FrameSet,
        /// One that was lacking. It counts as found only if it can be read.
        suspect: Option<Frame>,
    },
    /// The catalog may lack takes that only a durable archive has. Answer this once, with
    /// [`Catalog::adopt`](crate::Catalog::adopt).
    ListArchive {
        /// A take of the call after which the page begins.
        after: Option<Key>,
    },
    /// Bytes to keep on the disk in place of the last, for [`Catalog::new`](crate::Catalog::new).
    Remember(Vec<u8>),
    /// The answer to [`Catalog::list`](crate::Catalog::list).
    Listed(QueryId, Result<Listing, CatalogError>),
    /// The answer to [`Catalog::delete`](crate::Catalog::delete): the tombstone, with the copies that
    /// have yet to be erased. After an error it may yet take effect.
    Deleted(QueryId, Result<Found, CatalogError>),
}

/// How far a relay is with handing over its recordings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Drain {
    /// It has not been closed.
    Open,
    /// It must stay. So many takes are known to need more copies elsewhere.
    Pending(usize),
    /// Each of its frames is archived, or has all its copies but one on other open disks, or is on all of them.
    Done,
}

/// Why the catalog gives no answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CatalogError {
    /// The store gave none.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// It is being rebuilt, and these relays have yet to report.
    #[error("the catalog is being rebuilt{}", awaiting(.0))]
    Rebuilding(Vec<RelayId>),
    /// This relay's disk gained or lost takes while it was stopped, and it has yet to enter them.
    #[error("relay {0} is still entering the takes on its disk in the catalog: try again shortly")]
    Importing(RelayId),
    /// An expiry did not know of all frames of its take, or the take's camera is back.
    #[error("its camera has come back, so it has not expired")]
    Grown,
    /// A deletion would erase a take that has a writer, or more than its listing has shown.
    #[error("a camera is adding to it, or has just done so")]
    InUse,
    /// The value of this key cannot be decoded.
    #[error("the catalog's entry {0} is damaged, or was written by a later release")]
    Unreadable(String),
}

fn awaiting(relays: &[RelayId]) -> String {
    let names: Vec<_> = relays.iter().map(|relay| format!("relay {relay}")).collect();
    if names.is_empty() {
        return String::new();
    }
    format!(
        ", and has yet to hear from {}. If one is gone for good, run `panorelay catalog remove-relay`",
        names.join(", ")
    )
}
