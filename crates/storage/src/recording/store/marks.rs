//! The marks of a directory's logs follow from one secret, so that a log's outlasts its first sector.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use panorelay_proto::recording::Key;
use ring::digest;

use super::origin::{self, Origins};
use super::{Secret, Store, new_mark};
use crate::recording::identity;
use crate::recording::record::Mark;

const NAME: &str = "marks";

impl Store {
    /// Reads or makes the secret. Call it before [`Self::load`]. Without one, marks are random and every log
    /// counts as the folder's own.
    pub(in crate::recording) fn keep_marks(&mut self) {
        let (folder, path) = (&self.index.directory, self.index.directory.join(NAME));
        let stored = read(&path);
        let had_secret = matches!(stored, Ok(Some(_)));
        if !had_secret {
            // Logs that are there now, or are written during this run, cannot be told by their marks later.
            fs::remove_file(folder.join(origin::LIST))
                .and_then(|()| self.directory.sync_all())
                .ok();
        }
        match stored.and_then(|it| it.map_or_else(|| make(&path), Ok)) {
            Ok(secret) => {
                self.secret = Some(secret);
                self.origins = Origins::read(folder, had_secret).ok();
            }
            Err(error) => tracing::warn!("cannot use {}: {error}", path.display()),
        }
    }

    /// The mark that a take's log has, if it was begun under the secret.
    pub(super) fn derived_mark(&self, key: &Key) -> Option<Mark> {
        derive(self.secret, key)
    }

    /// Fails if a segment is another folder's. It then counts as unreadable, and is left as it is.
    pub(super) fn check_origin(&mut self, key: &Key, path: &Path) -> io::Result<()> {
        let Some(origins) = &mut self.origins else { return Ok(()) };
        origins.check(key, path, |key| derive(self.secret, key))
    }

    /// Fails if it is not known whether a take's tombstone is the folder's own. All of the take then counts as unreadable.
    pub(super) fn check_undisputed(
        &mut self,
        key: &Key,
        segments: &BTreeSet<u32>,
    ) -> io::Result<()> {
        let Some(origins) = self.origins.as_mut().filter(|_| key.camera.is_none()) else {
            return Ok(());
        };
        origins.check_undisputed(
            key,
            &Vec::from_iter(segments.iter().map(|&it| self.index.path(key, it))),
        )
    }

    /// Call it when the folder has been read.
    pub(super) fn finish_origins(&mut self) {
        let Some(origins) = &mut self.origins else { return };
        let index = &self.index;
        let unread = (self.unread.iter())
            .flat_map(|(key, take)| take.segments.iter().map(move |&it| index.path(key, it)));
        origins.finish(&index.directory, unread);
    }

    /// The mark for a take's next file.
    pub(super) fn mark_for(&self, key: &Key) -> io::Result<Mark> {
        let known = self.marks.get(key).map(|&(_, mark)| mark);
        known.or_else(|| self.derived_mark(key)).map_or_else(new_mark, Ok)
    }
}

fn derive(secret: Option<Secret>, key: &Key) -> Option<Mark> {
    let hash = digest::digest(&digest::SHA256, &[&secret?, key.to_string().as_bytes()].concat());
    Mark::new(u32::from_be_bytes(*hash.as_ref().first_chunk()?))
}

fn read(path: &Path) -> io::Result<Option<Secret>> {
    // A sector that has gone blank is no secret.
    let is_secret = |it: &Secret| it.iter().any(|&byte| byte != it[0]);
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        bytes => Ok(Secret::try_from(bytes?).ok().filter(is_secret)),
    }
}

fn make(path: &Path) -> io::Result<Secret> {
    let secret: Secret = identity::random()?;
    let mut file = File::create(path)?;
    file.write_all(&secret)?;
    file.sync_all().map(|()| secret)
}
