//! Keeps doubted tombstones out of the logs that are being loaded.

use std::io;

use panorelay_proto::recording::{Key, Manifest};

use super::Store;
use crate::recording::log::{self, Recovered};
use crate::recording::tombstones::Sifting;

impl Store {
    pub(super) fn begin_sifting(&mut self) -> io::Result<()> {
        let sifting = self.cluster.as_ref().map(|ids| Sifting::begin(self.folder(), ids));
        self.sifting = sifting.transpose()?;
        Ok(())
    }

    /// As [`log::recover`], but None for a tombstone that is doubted, and so is no longer part of the log.
    pub(super) fn recover(
        &mut self,
        (key, segment): (&Key, u32),
        manifest: &mut Option<Manifest>,
        tail_bytes: u64,
    ) -> io::Result<Option<Recovered>> {
        let (path, before) = (self.index.path(key, segment), manifest.clone());
        let found = log::recover(&path, key, self.derived_mark(key), manifest, tail_bytes);
        let is_deleted = |it: &Option<Manifest>| it.as_ref().is_some_and(|it| it.deleted);
        let is_tombstone = is_deleted(manifest) && !is_deleted(&before);
        match self.sifting.as_mut().filter(|_| is_tombstone).map(|it| it.holds(&path)) {
            None | Some(Ok(true)) => found.map(Some),
            Some(doubt) => {
                *manifest = before;
                doubt.map(|_| None)
            }
        }
    }

    pub(super) fn finish_sifting(&mut self) {
        let Some(mut sifting) = self.sifting.take() else { return };
        // Any of these may turn out to be a tombstone.
        for (key, take) in &self.unread {
            take.segments.iter().for_each(|&it| _ = sifting.accepts(&self.index.path(key, it)));
        }
        if let Err(error) = sifting.finish() {
            tracing::warn!("cannot list the tombstones of {}: {error}", self.folder().display());
        }
    }
}
