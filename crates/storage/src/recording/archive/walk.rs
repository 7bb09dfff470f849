//! Listing an archive that is a folder. The store's own listing fails at the first name that is no valid
//! path of an object, such as the `Icon\r` that macOS leaves in shared folders.

use std::fs;
use std::io::{self, ErrorKind};

use object_store::Result;
use object_store::path::{Path, PathPart};

use super::Archive;

/// What is directly in one folder.
#[derive(Default)]
pub(super) struct Entries {
    pub objects: Vec<Path>,
    pub folders: Vec<Path>,
}

impl Archive {
    /// The entries under `prefix`, in the archive at `root`.
    pub(super) async fn entries(&self, root: &std::path::Path, prefix: Path) -> Result<Entries> {
        let folder = root.join(prefix.as_ref());
        self.blocking(move || read_entries(&folder, &prefix)).await
    }

    /// All objects under `prefix`, at any depth.
    pub(super) async fn walk(&self, root: &std::path::Path, prefix: &Path) -> Result<Vec<Path>> {
        let (mut unread, mut objects) = (vec![prefix.clone()], Vec::new());
        while let Some(folder) = unread.pop() {
            let entries = self.entries(root, folder).await?;
            objects.extend(entries.objects);
            unread.extend(entries.folders);
        }
        Ok(objects)
    }
}

fn read_entries(folder: &std::path::Path, prefix: &Path) -> io::Result<Entries> {
    let mut found = Entries::default();
    for entry in unless_gone(fs::read_dir(folder))?.into_iter().flatten() {
        let entry = entry?;
        let name = entry.file_name();
        // An upload has a `#` in its name until it is whole.
        let own = name.to_str().filter(|it| !it.contains('#'));
        let Some(part) = own.and_then(|it| PathPart::parse(it).ok()) else { continue };
        let kind = match unless_gone(entry.file_type())? {
            Some(kind) if kind.is_symlink() => {
                unless_gone(fs::metadata(entry.path()))?.map(|it| it.file_type())
            }
            kind => kind,
        };
        match kind {
            Some(kind) if kind.is_dir() => found.folders.push(prefix.clone().join(part)),
            Some(kind) if kind.is_file() => found.objects.push(prefix.clone().join(part)),
            _ => {}
        }
    }
    Ok(found)
}

fn unless_gone<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}
