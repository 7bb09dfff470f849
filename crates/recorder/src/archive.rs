//! What a recorder asks of the archive, and what the archive answers.
//!
//! The archive is an object store that all relays share. An object is never changed, and its name
//! says what is in it, so any holder may upload any frames at any time.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::ops::Range;

use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Archived, FrameSet, Key, ListRequest, Manifest, RecordedFrame};
use panorelay_proto::unit::Frame;

/// How a relay uses the archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ArchiveMode {
    /// There is none.
    #[default]
    Off,
    /// It may be lost with one relay, and so is no further replica. The relay copies its frames
    /// there, says only that it has copied some, and drops none.
    Mirror,
    /// It outlives any relay. Frames that it holds need no replica on one.
    Durable,
}

/// Which relays have signed in at the archive, and what they have said there.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Survey {
    /// What tells it from other archives.
    pub identity: String,
    /// Those that it would outlive.
    pub apart_from: BTreeSet<RelayId>,
    /// Those that it would be lost with.
    pub on_disk_of: BTreeSet<RelayId>,
    /// The machine that serves it, if it is a share, or a bucket at an address.
    pub server: Option<IpAddr>,
    /// Whether it is a bucket, in which each request has a price.
    pub is_bucket: bool,
    /// Whether it is a bucket, or a folder that the operator has said to rely on.
    pub is_vouched_for: bool,
    /// Whether it is a cloud provider's own, or the operator has said that no relay's machine serves it.
    pub is_said_apart: bool,
}

/// A listing of the archive.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ArchivedTakes {
    /// The manifests that it has, each with [`Manifest::archived`] as it really is.
    pub manifests: Vec<Manifest>,
    /// The takes all of whose manifests are damaged.
    pub damaged: Vec<Key>,
    /// A key of the last call that was gone through, if the limit has left others out.
    pub next: Option<Key>,
}

/// Work for the archive. Each request is answered once, in any order.
#[derive(Clone, Debug)]
pub enum ArchiveRequest {
    /// Answered by [`ArchiveEvent::Stored`].
    Upload(Upload),
    /// Keeps this tombstone, and erases the rest of its take. Answered by [`ArchiveEvent::Stored`].
    Erase(Box<Manifest>),
    /// Reads these frames back, and compares them with those on the relay's disk. Answered by
    /// [`ArchiveEvent::Checked`].
    Check(Key, FrameSet),
    /// Finds the takes of a call, or of a page of calls, for the listing on a connection.
    List(ConnId, ListRequest),
    /// Answered by [`ArchiveEvent::Read`].
    Read(Key, Frame),
    /// Looks for one take, or its tombstone. Answered by [`ArchiveEvent::Found`].
    Find(Key),
}

/// Frames to copy from the relay's disk to the archive.
#[derive(Clone, Debug)]
pub struct Upload {
    /// Their take.
    pub key: Key,
    /// Its manifest, if the archive needs it. It is stored before the frames.
    pub manifest: Option<Box<Manifest>>,
    /// The frames; there may be none.
    pub frames: Range<Frame>,
    /// Whether the relay has just stored the frames before these in a bucket, and nothing has failed since.
    /// Then no other has been there, and one request will do.
    pub continues: bool,
}

impl Upload {
    /// What the archive is known to hold once this has succeeded.
    pub fn outcome(&self) -> Archived {
        let frames = self.frames.clone().into();
        match &self.manifest {
            Some(manifest) => manifest.once_stored(frames),
            None => Archived { frames, ..Archived::default() },
        }
    }
}

/// What the archive has to say.
#[derive(Clone, Debug)]
pub enum ArchiveEvent {
    /// What it is now known to hold of a take. After an error, the request may yet take effect.
    /// An upload to a take that has a tombstone is undone, and answered with `erased`.
    Stored(Key, Result<Archived, String>),
    /// An upload was not made, since the archive has another frame under one of its numbers.
    Differs(Key, String),
    /// The frames that a reader would find there now, just as the relay has them.
    Checked(Key, Result<FrameSet, String>),
    /// Who has signed in. It comes unasked, every few seconds, and settles the [`ArchiveMode`].
    Surveyed(Result<Survey, String>),
    /// An upload has failed because the relay's own disk could not supply this frame.
    Unreadable(Key, Frame),
    /// The takes that it has.
    Listed(ConnId, Result<ArchivedTakes, String>),
    /// A frame with good checksums, unless it has none or did not answer.
    Read(Key, Frame, Option<RecordedFrame>),
    /// A take's manifest as a listing would have it, unless the archive has none.
    Found(Key, Result<Option<Box<Manifest>>, String>),
}
