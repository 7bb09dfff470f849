//! The marks of a directory's logs follow from one secret, so that a log's outlasts its first sector.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use panorelay_proto::recording::Key;
use ring::digest;

use super::{Secret, Store, new_mark};
use crate::recording::identity;
use crate::recording::record::Mark;

const NAME: &str = "marks";

impl Store {
    /// Reads or makes the secret. Call it before [`Self::load`]. Without one, marks are random.
    pub(in crate::recording) fn keep_marks(&mut self) {
        let path = self.index.directory.join(NAME);
        match read_or_make(&path) {
            Ok(secret) => self.secret = Some(secret),
            Err(error) => tracing::warn!("cannot use {}: {error}", path.display()),
        }
    }

    /// The mark that a take's log has, if it was begun under the secret.
    pub(super) fn derived_mark(&self, key: &Key) -> Option<Mark> {
        let name = key.to_string();
        let hash = digest::digest(&digest::SHA256, &[&self.secret?, name.as_bytes()].concat());
        Mark::new(u32::from_be_bytes(*hash.as_ref().first_chunk()?))
    }

    /// The mark for a take's next file.
    pub(super) fn mark_for(&self, key: &Key) -> io::Result<Mark> {
        let known = self.marks.get(key).map(|&(_, mark)| mark);
        known.or_else(|| self.derived_mark(key)).map_or_else(new_mark, Ok)
    }
}

fn read_or_make(path: &Path) -> io::Result<Secret> {
    // A sector that has gone blank is no secret.
    let is_secret = |it: &Secret| it.iter().any(|&byte| byte != it[0]);
    match fs::read(path).map(|bytes| Secret::try_from(bytes).ok().filter(is_secret)) {
        Ok(Some(secret)) => return Ok(secret),
        Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
        _ => {}
    }
    let secret: Secret = identity::random()?;
    let mut file = File::create(path)?;
    file.write_all(&secret)?;
    file.sync_all().map(|()| secret)
}
