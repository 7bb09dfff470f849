//! The archive: recordings in an object store, or in a folder.
//!
//! `layout.rs` names the objects of takes. Beside them are these:
//!
//! ```text
//! identity                                    a random number, which tells this archive from others
//! events/CLUSTER/                             a cluster's events, which `panorelay-server` describes
//! relays/ID.apart, relays/ID.own-disk         who uses it, and whether it would be lost with them
//! ```
//!
//! No frame is ever overwritten. Whoever brings one that is there already must bring the same.

#[cfg(test)]
mod bad_disk;
mod binding;
mod calls;
mod check;
#[cfg(test)]
mod check_tests;
mod connect;
mod erase;
mod files;
mod identity;
mod layout;
mod listing;
mod lookup;
mod mount;
#[cfg(test)]
mod old_layout_tests;
mod reader;
mod requests;
mod service;
mod stretch;
#[cfg(test)]
mod tests;
mod upload;
mod versions;
#[cfg(test)]
mod versions_tests;
mod walk;

use std::sync::Arc;
use std::sync::atomic::AtomicU32;

use object_store::path::Path;
use object_store::{Error, ObjectStore};
use panorelay_proto::recording::Manifest;
use panorelay_proto::unit::Frame;
use tokio::sync::Semaphore;

pub use self::binding::ArchiveUser;
pub(super) use self::reader::ArchiveReader;
pub(super) use self::service::{ArchiveService, Threads};
use self::versions::Bucket;

/// What the error of an upload says, if the archive has a different frame of the same number.
const OTHER_FRAME: &str = "has another frame";
/// An object is in memory as a whole, and ends with the frame that makes it this large.
const MAX_OBJECT_BYTES: usize = 48 << 20;
/// No object has more frames, so one that has a frame is found without listing the whole take.
const MAX_OBJECT_FRAMES: Frame = 4096;
/// A call into a hung folder keeps its thread. With so many under way, no more is begun.
const MAX_FOLDER_CALLS: usize = 128;

/// Why an archive cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    /// The setting or the credentials are wrong, which waiting will not mend.
    #[error("{0}")]
    Unusable(String),
    /// It may answer later.
    #[error("{0}")]
    Unreachable(String),
}

/// A connection to the archive. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    /// The folder that it is, if it is one.
    folder: Option<std::path::PathBuf>,
    /// The bucket that it is in, if it is, and its prefix there.
    bucket: Option<(Arc<dyn Bucket>, Path)>,
    /// What erases versions in that bucket.
    versions: Option<Box<versions::Versions>>,
    /// The URL of a bucket's server, unless that is its provider's own.
    endpoint: Option<String>,
    /// The relay that uses it, unless a command does.
    binding: Option<Arc<binding::Binding>>,
    /// Counts the calls that are under way in a folder.
    calls: Arc<Semaphore>,
    /// How often the time that an upload is given has been doubled.
    doublings: Arc<AtomicU32>,
}

impl Archive {
    fn new(store: impl ObjectStore, folder: Option<std::path::PathBuf>) -> Self {
        let calls = Arc::new(Semaphore::new(MAX_FOLDER_CALLS));
        let (bucket, versions, endpoint, binding, doublings) = Default::default();
        Self {
            store: Arc::new(store),
            folder,
            bucket,
            versions,
            endpoint,
            binding,
            calls,
            doublings,
        }
    }
}

fn json_of(manifest: &Manifest) -> Vec<u8> {
    serde_json::to_vec(manifest).expect("a manifest has only string keys")
}

fn failure(why: String) -> Error {
    Error::Generic { store: "archive", source: why.into() }
}
