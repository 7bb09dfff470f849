//! The relay that uses an archive, and which archive it takes that to be.

use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, PoisonError};

use object_store::{Error, Result};
use panorelay_proto::member::RelayId;

/// Among a relay's recordings: the identity of the archive that it has dropped frames for.
pub(super) const PIN: &str = "archive-identity";

/// The relay that uses an archive.
#[derive(Clone, Debug)]
pub struct ArchiveUser {
    /// Its number.
    pub relay: RelayId,
    /// The folder of its recordings, if it has one.
    pub recordings: Option<PathBuf>,
    /// Whether it was told to rely on the archive, wherever that is.
    pub trusts_folder: bool,
    /// Whether it was told that the archive's server shares no machine with any relay.
    pub says_apart: bool,
}

/// A relay, and what it knows of its archive.
#[derive(Debug)]
pub(super) struct Binding {
    pub user: ArchiveUser,
    pub known: Mutex<Known>,
}

#[derive(Clone, Debug)]
pub(super) struct Known {
    pub identity: Option<String>,
    /// Whether frames have been dropped for it, so that no other will do.
    pub is_pinned: bool,
}

/// The archive is not the one that a relay knows.
#[derive(Debug, thiserror::Error)]
pub(super) enum Mismatch {
    #[error("it has no identity, and so is not the archive that was there: is it mounted?{0}")]
    Missing(String),
    #[error("it has another identity than the archive that was there.{0}")]
    Other(String),
}

impl Mismatch {
    pub fn behind(error: &Error) -> Option<&Self> {
        std::error::Error::source(error)?.downcast_ref()
    }
}

impl Binding {
    pub fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn pin_file(&self) -> Option<PathBuf> {
        self.user.recordings.as_ref().map(|folder| folder.join(PIN))
    }

    pub fn expect(&self, found: Option<&str>) -> Result<()> {
        let Known { identity, is_pinned } = self.known().clone();
        if found.is_some() && found == identity.as_deref() {
            return Ok(());
        }
        let advice = self.pin_file().filter(|_| is_pinned).map(|file| {
            format!(
                " Recordings were moved to that one: go back to it, or copy all of it here. To give \
                 them up, remove {} and the same file of every other relay",
                file.display()
            )
        });
        let mismatch = if found.is_some() { Mismatch::Other } else { Mismatch::Missing };
        Err(Error::Generic {
            store: "archive",
            source: mismatch(advice.unwrap_or_default()).into(),
        })
    }
}
