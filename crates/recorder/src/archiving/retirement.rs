//! Making sure that the archive has all of a take, before the catalog retires it, and listing the
//! archive for a catalog that has lost its retired records.

use std::collections::BTreeMap;

use panorelay_catalog::MAX_PAGE;
use panorelay_proto::machine::ConnId;
use panorelay_proto::recording::{FrameSet, Key, ListRequest, ListSource, Manifest};

use crate::archive::{ArchiveRequest, Upload};
use crate::params::params;

/// What to do after a look into the archive.
pub(crate) enum Step {
    /// The archive lacks the final manifest. It is looked into again once this is done.
    Store(ArchiveRequest),
    /// The archive lacks some of these frames.
    Inspect(FrameSet),
    /// The archive has this manifest, and the frames that it calls archived.
    Retire(Box<Manifest>),
}

/// The takes that the catalog has asked this relay to retire, each with whether its final manifest has
/// been uploaded. One that fails is dropped, since the catalog asks again.
#[derive(Debug, Default)]
pub(crate) struct Retirements(BTreeMap<Key, (Box<Manifest>, bool)>);

impl Retirements {
    /// Returns the first request for a take, unless that is under way or too many others are.
    pub fn begin(&mut self, manifest: Manifest) -> Option<ArchiveRequest> {
        let key = manifest.key();
        if self.0.len() >= params().archive_uploads || self.0.contains_key(&key) {
            return None;
        }
        self.0.insert(key.clone(), (Box::new(manifest), false));
        Some(ArchiveRequest::Find(key))
    }

    /// Returns the next request, if the upload that has ended was a final manifest's.
    pub fn on_stored(&self, key: &Key) -> Option<ArchiveRequest> {
        self.0.get(key)?.1.then(|| ArchiveRequest::Find(key.clone()))
    }

    pub fn abandon(&mut self, key: &Key) {
        self.0.remove(key);
    }

    /// Takes in what the archive has of a take.
    pub fn on_found(&mut self, key: &Key, found: Option<&Manifest>) -> Option<Step> {
        let (mut last, is_uploaded) = self.0.remove(key)?;
        let frames = found.map(|it| it.archived.frames.clone()).unwrap_or_default();
        if !last.deleted && !frames.covers(&last.saved.union(&last.archived.frames)) {
            // The record stays, so that a read fails for what the archive has lost.
            return Some(Step::Inspect(last.archived.frames));
        }
        let is_final = |found: &Manifest| match last.deleted {
            true => found.deleted && frames.is_empty(),
            false => found.ended >= last.ended && found.saved.covers(&last.saved),
        };
        if is_uploaded {
            return found.is_some_and(is_final).then_some(Step::Retire(last));
        }
        last.archived.frames = frames;
        self.0.insert(key.clone(), (last.clone(), true));
        Some(Step::Store(match last.deleted {
            true => ArchiveRequest::Erase(last),
            false => ArchiveRequest::Upload(Upload {
                key: key.clone(),
                manifest: Some(last),
                frames: 0..0,
                continues: false,
            }),
        }))
    }
}

/// The pages of the archive that the catalog waits for, each with the take that it follows. Listings are
/// told apart by their connections, so these count down from a number that no connection reaches.
#[derive(Debug, Default)]
pub(crate) struct CatalogPages(BTreeMap<ConnId, Option<Key>>);

impl CatalogPages {
    pub fn request(&mut self, after: Option<Key>) -> ArchiveRequest {
        let id = ConnId(self.0.first_key_value().map_or(u64::MAX, |(lowest, _)| lowest.0 - 1));
        self.0.insert(id, after.clone());
        let all = ListRequest::new(ListSource::Archive, None);
        ArchiveRequest::List(id, ListRequest { after, limit: Some(MAX_PAGE), ..all })
    }

    /// The take that a listing follows, if the listing is one of these.
    pub fn finish(&mut self, id: ConnId) -> Option<Option<Key>> {
        self.0.remove(&id)
    }
}
