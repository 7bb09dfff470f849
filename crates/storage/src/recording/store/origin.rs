//! Refuses logs that were copied in from another folder, since a tombstone among them could delete a take that
//! is not its to delete.
//!
//! A folder's own logs bear the marks that follow from its secret. Those that it had before it had that
//! secret, or that an earlier release imported, are listed once.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use panorelay_proto::recording::{Key, Manifest};

use crate::recording::identity::replace_durably;
use crate::recording::log;
use crate::recording::record::{HEAD_BYTES, Head, Mark, Record};

/// The file that names the takes whose logs are the folder's own although they lack its marks.
pub(super) const LIST: &str = "earlier-logs";
const FOREIGN: &str =
    "another folder has written it. Remove it, and use `panorelay recording import`";
const DISPUTED: &str = "an early release left both frames and a tombstone of this take, and the tombstone may be \
    another cluster's. Remove its file, which is the small one, to keep the take, or the others to have it deleted";

/// What a folder's logs are checked against.
pub(super) struct Origins {
    listed: BTreeSet<String>,
    /// Whether the folder has no list yet, so that its logs go into that.
    is_first: bool,
    /// Whether the folder had its secret before this start.
    had_secret: bool,
}

impl Origins {
    pub fn read(folder: &Path, had_secret: bool) -> io::Result<Self> {
        let list = match fs::read(folder.join(LIST)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            list => Some(list?),
        };
        let text = String::from_utf8_lossy(list.as_deref().unwrap_or_default());
        let listed = text.lines().map(String::from).collect();
        Ok(Self { listed, is_first: list.is_none(), had_secret })
    }

    /// Fails if a segment of this take is another folder's. `own_mark` gives the marks that follow from the secret.
    pub fn check(
        &mut self,
        key: &Key,
        path: &Path,
        own_mark: impl Fn(&Key) -> Option<Mark>,
    ) -> io::Result<()> {
        // Nothing but frames is believed after a damaged first record.
        let Some((head, manifest)) = first_record(path)? else { return Ok(()) };
        let is_tombstone = manifest.as_ref().is_some_and(|it| it.deleted);
        // A log that is named by its number does not say in its name which key its mark follows from.
        let keys = [key.clone(), Key { camera: None, ..key.clone() }];
        let mut keys = keys.into_iter().chain(manifest.map(|it| it.key()));
        let is_marked = head.mark.is_some() && keys.any(|key| own_mark(&key) == head.mark);
        let is_numbered = log::segment_of(path).is_some_and(|it| it.1.camera.is_none());
        if is_marked && !(self.is_first && is_numbered) || self.accepts(path, is_tombstone) {
            return Ok(());
        }
        Err(io::Error::other(FOREIGN))
    }

    /// Fails if a take's `segments` were frames and a tombstone when the folder was first read, and still are. A log
    /// that is named by its number does not show whether a crash has cut its erasure short, or the tombstone was copied in.
    pub fn check_undisputed(&mut self, key: &Key, segments: &[PathBuf]) -> io::Result<()> {
        let line = format!("{}.{} disputed", key.call, key.take.0);
        if segments.len() < 2 || !self.is_first && !self.listed.contains(&line) {
            return Ok(());
        }
        let firsts = segments.iter().filter_map(|path| first_record(path).ok()?);
        if BTreeSet::from_iter(firsts.map(|(_, it)| it.is_some_and(|it| it.deleted))).len() < 2 {
            return Ok(());
        }
        self.listed.insert(line);
        Err(io::Error::other(DISPUTED))
    }

    /// Writes the list, if the folder has been read for the first time. Any `unread` log may turn out to be a
    /// tombstone or not.
    pub fn finish(&mut self, folder: &Path, unread: impl Iterator<Item = PathBuf>) {
        if !self.is_first {
            return;
        }
        for path in unread {
            self.accepts(&path, false);
            self.accepts(&path, true);
        }
        self.is_first = false;
        let lines = String::from_iter(self.listed.iter().map(|line| format!("{line}\n")));
        if let Err(error) = replace_durably(&folder.join(LIST), lines.as_bytes()) {
            tracing::warn!("cannot write {LIST} in {}: {error}", folder.display());
        }
    }

    /// Whether a log without the folder's mark is the folder's own.
    fn accepts(&mut self, path: &Path, is_tombstone: bool) -> bool {
        let Some((call, name, _)) = log::segment_of(path) else { return false };
        let line = format!("{call}.{}{}", name.take.0, if is_tombstone { " deleted" } else { "" });
        // Every release that names a log by its camera has a secret. To refuse a tombstone loses nothing.
        let is_suspect = is_tombstone && self.had_secret && name.camera.is_some();
        if self.is_first && !is_suspect {
            self.listed.insert(line.clone());
        }
        self.listed.contains(&line)
    }
}

/// The head of a file's first record if that is intact, and its manifest if it is one.
fn first_record(path: &Path) -> io::Result<Option<(Head, Option<Manifest>)>> {
    let file = File::open(path)?;
    let read = |bytes: u64| {
        let mut read = Vec::new();
        // A bad sector is left to the recovery, which reads around it.
        (&file).take(bytes).read_to_end(&mut read).ok().map(|_| read)
    };
    let Some(head) = read(HEAD_BYTES as u64).and_then(|it| Head::decode(&it)) else {
        return Ok(None);
    };
    let body = head.frame.is_none().then(|| read(head.body_bytes.into())).flatten();
    Ok(Some(match body.and_then(|body| Record::decode(&head, body.into())) {
        Some(Record::Manifest(manifest)) => (head, Some(*manifest)),
        _ => (head, None),
    }))
}
