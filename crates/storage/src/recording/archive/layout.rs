//! The names of a take's objects.
//!
//! ```text
//! manifests/CALL/TAKE/SETTLED-CHECKSUM.json   a manifest as it once was; readers merge them all
//! manifests/CALL/TAKE/deleted.json            the tombstone
//! manifests/CALL/TAKE/FIRST-END.differs       a relay has other frames there than the archive
//! manifests/CALL/TAKE/read-back               left in a bucket by an earlier release, and unused
//! frames/CALL/TAKE/FIRST-END.panorec          the records of exactly these frames
//! ```
//!
//! `TAKE` is `NUMBER-CAMERA`. Releases without a catalog used `NUMBER` alone, and put some takes
//! beneath `apart/CALL/NUMBER/CAMERA/`. Their folders are read and erased, and never added to.

use std::ops::Range;

use object_store::path::Path;
use panorelay_proto::call::CallName;
use panorelay_proto::recording::Key;
use panorelay_proto::unit::Frame;
use panorelay_reader::TakeName;

pub(super) const MANIFESTS: &str = "manifests";
pub(super) const FRAMES: &str = "frames";
pub(super) const APART: &str = "apart";
pub(super) const DIFFERS: &str = "differs";
pub(super) const TOMBSTONE: &str = "deleted.json";

/// A folder of manifests, and the folder of frames that goes with it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Folders {
    pub call: CallName,
    pub name: TakeName,
    pub is_apart: bool,
}

impl Folders {
    /// Where a take is written.
    pub fn of(key: &Key) -> Self {
        Self { call: key.call.clone(), name: TakeName::of(key), is_apart: false }
    }

    /// Where releases without a catalog wrote most takes of this one's number, and all tombstones.
    pub fn numbered(&self) -> Self {
        Self { call: self.call.clone(), name: TakeName::number(self.name.take), is_apart: false }
    }

    /// Those that a path is in or stands for, unless they are apart.
    pub fn around(path: &Path) -> Option<Self> {
        let mut parts = path.as_ref().split('/').skip(1);
        Some(Self {
            call: parts.next()?.parse().ok()?,
            name: parts.next()?.parse().ok()?,
            is_apart: false,
        })
    }

    /// Whether only releases without a catalog wrote there.
    pub fn is_old(&self) -> bool {
        self.is_apart || self.name.camera.is_none()
    }

    /// Their take, as far as their names say.
    pub fn key(&self) -> Key {
        self.name.key(self.call.clone())
    }

    /// The folder in which each camera that is kept apart has one.
    pub fn apart(&self) -> Path {
        self.numbered().folder(APART)
    }

    pub fn manifests(&self) -> Path {
        self.folder(MANIFESTS)
    }

    pub fn frames(&self) -> Path {
        self.folder(FRAMES)
    }

    pub fn tombstone(&self) -> Path {
        self.manifests().join(TOMBSTONE)
    }

    pub fn object(&self, frames: &Range<Frame>) -> Object {
        let name = format!("{:010}-{:010}.panorec", frames.start, frames.end);
        Object { path: self.frames().join(name), frames: frames.clone() }
    }

    fn folder(&self, kind: &str) -> Path {
        match self.name.camera.filter(|_| self.is_apart) {
            Some(camera) => {
                format!("{}/{camera}/{}", self.apart(), self.numbered().folder(kind)).into()
            }
            None => Path::from_iter([kind, self.call.as_str(), &self.name.to_string()]),
        }
    }
}

/// An object of frames.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Object {
    pub path: Path,
    /// The frames that it should have, by its name.
    pub frames: Range<Frame>,
}

impl Object {
    /// Undoes [`Folders::object`].
    pub fn at(path: Path) -> Option<Self> {
        Some(Self { frames: range_of(&path, "panorec")?, path })
    }
}

pub(super) fn is_tombstone(path: &Path) -> bool {
    path.filename() == Some(TOMBSTONE)
}

/// What a manifest's name says: how far it had settled, and its checksum.
pub(super) fn name_of(path: &Path) -> Option<(Frame, u32)> {
    let (settled, sum) = path.filename()?.strip_suffix(".json")?.split_once('-')?;
    Some((settled.parse().ok()?, u32::from_str_radix(sum, 16).ok()?))
}

/// The frames that a name of this kind stands for.
pub(super) fn range_of(path: &Path, extension: &str) -> Option<Range<Frame>> {
    let (first, end) =
        path.filename()?.strip_suffix(extension)?.strip_suffix('.')?.split_once('-')?;
    Some(first.parse().ok()?..end.parse().ok()?)
}
