//! The folder that outlives restarts.

use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::Context;

/// A server's folder, which no other server can open meanwhile.
pub struct Folder {
    root: PathBuf,
    _lock: File,
}

impl Folder {
    /// Opens it, first making it for this user alone if need be.
    pub fn open(root: &Path) -> anyhow::Result<Self> {
        let cannot_use = || format!("cannot use {}", root.display());
        DirBuilder::new().recursive(true).mode(0o700).create(root).with_context(cannot_use)?;
        let lock = File::create(root.join("lock")).with_context(cannot_use)?;
        lock.try_lock()
            .ok()
            .with_context(|| format!("another server is using {}", root.display()))?;
        Ok(Self { root: root.canonicalize()?, _lock: lock })
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.join(name)
    }

    /// The path of a file, which is first written with `text` if it does not exist.
    pub fn create_once(
        &self,
        name: &str,
        text: impl FnOnce() -> String,
    ) -> anyhow::Result<PathBuf> {
        let path = self.path(name);
        if !path.try_exists()? {
            replace(&path, &text()).with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(path)
    }
}

/// Writes a file for this user alone. After a crash it holds either the old text or the new.
pub fn replace(path: &Path, text: &str) -> io::Result<()> {
    let folder = path.parent().unwrap_or(Path::new("."));
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    file.write_all(text.as_bytes())?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(folder)?.sync_all()
}
