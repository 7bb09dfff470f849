//! Finding out which takes the archive has, and which frames of each.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::Result;
use object_store::path::Path;
use panorelay_proto::call::CallName;
use panorelay_proto::recording::{FrameSet, Key, ListRequest, Manifest};
use panorelay_proto::unit::Frame;
use panorelay_recorder::ArchivedTakes;

use super::layout::{APART, DIFFERS, FRAMES, Folders, MANIFESTS, is_tombstone, name_of, range_of};
use super::{Archive, requests};

/// How many calls, and how many takes of each, are looked into at once.
const LISTED_AT_ONCE: usize = 16;

/// What some folders of one take hold.
#[derive(Default)]
struct Contents {
    /// Its intact manifests, merged.
    manifest: Option<Manifest>,
    /// The names in its folders of manifests. Those of damaged files still say something.
    names: Vec<Path>,
    frames: FrameSet,
    folders: Vec<Folders>,
    /// Whether the disk has failed to read one of its manifests.
    is_unreadable: bool,
}

impl Contents {
    fn add(&mut self, other: Self) {
        if let Some(found) = other.manifest {
            self.manifest.get_or_insert_with(|| found.clone()).merge(&found);
        }
        self.folders.extend(other.folders);
        self.names.extend(other.names);
        self.frames.add(&other.frames);
        self.is_unreadable |= other.is_unreadable;
    }

    fn is_deleted(&self) -> bool {
        self.names.iter().any(is_tombstone) || self.manifest.as_ref().is_some_and(|it| it.deleted)
    }

    /// Whether there is more than a tombstone.
    fn has_take(&self) -> bool {
        !self.frames.is_empty() || self.names.iter().any(|it| name_of(it).is_some())
    }

    /// None if no manifest can be believed.
    fn into_manifest(self, key: &Key) -> Option<Manifest> {
        if self.is_deleted() {
            let known = self.manifest.unwrap_or_else(|| Manifest::tombstone(key.clone()));
            return Some(Manifest { deleted: true, ..known }.as_archived(FrameSet::default()));
        }
        let mut manifest = self.manifest.filter(|_| !self.is_unreadable)?;
        let has_gone_on =
            self.names.iter().filter_map(name_of).any(|(it, _)| it > manifest.settled);
        manifest.settled += Frame::from(has_gone_on && manifest.is_closed());
        let mut manifest = manifest.as_archived(self.frames);
        let differing = self.names.iter().filter_map(|name| range_of(name, DIFFERS));
        let differing = differing.fold(FrameSet::default(), |all, it| all.union(&it.into()));
        manifest.archived.differing = differing.within_limit();
        Some(manifest)
    }
}

impl Archive {
    /// The takes of one call, or of a page of calls. It looks at nothing of any other call.
    pub(in crate::recording) async fn list(&self, request: &ListRequest) -> Result<ArchivedTakes> {
        let limit = request.limit.unwrap_or(usize::MAX).max(1);
        let calls = match &request.call {
            Some(call) => vec![call.clone()],
            None => self.calls(request, limit.saturating_add(1)).await?,
        };
        let (mut page, mut covered) = (ArchivedTakes::default(), 0);
        let listings = stream::iter(calls.clone()).take(limit).map(|call| self.list_call(call));
        let mut listings = listings.buffered(LISTED_AT_ONCE);
        while page.manifests.len() < limit
            && let Some(of_call) = listings.try_next().await?
        {
            page.manifests.extend(of_call.manifests);
            page.damaged.extend(of_call.damaged);
            covered += 1;
        }
        let last = calls[..covered].last().filter(|_| covered < calls.len());
        page.next = last.map(|call| Key::of_call(call).into_inner().1);
        self.identify().await.map(|()| page)
    }

    /// The first `most` calls that a request spans.
    async fn calls(&self, request: &ListRequest, most: usize) -> Result<Vec<CallName>> {
        let after = request.after.as_ref().map(|key| key.call.clone());
        let [frames, manifests, apart] =
            [FRAMES, MANIFESTS, APART].map(|kind| self.first_calls(kind, after.clone(), most));
        let (frames, manifests, apart) = tokio::try_join!(frames, manifests, apart)?;
        let mut calls = [frames, manifests, apart].concat();
        calls.retain(|call| request.spans(call));
        calls.sort();
        calls.dedup();
        calls.truncate(most);
        Ok(calls)
    }

    async fn list_call(&self, call: CallName) -> Result<ArchivedTakes> {
        let folder = |kind| Path::from_iter([kind, call.as_str()]);
        // A manifest is stored before any frames, so those that are seen first must have one.
        let (with_frames, apart) =
            tokio::try_join!(self.folders(folder(FRAMES)), self.folders(folder(APART)))?;
        let with_frames = with_frames.iter().filter_map(Folders::around);
        let mut found = BTreeMap::from_iter(with_frames.map(|folders| (folders, Vec::new())));
        for path in self.paths(&folder(MANIFESTS)).await? {
            if let Some(folders) = Folders::around(&path) {
                found.entry(folders).or_default().push(path);
            }
        }
        for numbered in apart.iter().filter_map(Folders::around).collect::<Vec<_>>() {
            for folders in self.kept_apart(&numbered).await? {
                found.insert(folders.clone(), self.paths(&folders.manifests()).await?);
            }
        }
        self.describe(found).await
    }

    /// One take's manifest or tombstone, as a listing would have it.
    pub(super) async fn find(&self, key: &Key) -> Result<Option<Manifest>> {
        let mut found = BTreeMap::new();
        for folders in self.all_folders(key).await? {
            found.insert(folders.clone(), self.paths(&folders.manifests()).await?);
        }
        let manifests = self.describe(found).await?.manifests;
        self.identify().await.map(|()| manifests.into_iter().find(|it| it.key() == *key))
    }

    /// The takes in some folders, given the names of the manifests in each.
    async fn describe(&self, found: BTreeMap<Folders, Vec<Path>>) -> Result<ArchivedTakes> {
        let inspected = stream::iter(found).map(|(folders, names)| self.inspect(folders, names));
        let mut inspected = inspected.buffered(LISTED_AT_ONCE);
        let (mut takes, mut old_tombstones) = (BTreeMap::<Key, Contents>::new(), BTreeSet::new());
        while let Some((folders, contents)) = inspected.try_next().await? {
            // An old tombstone is for all old folders of its number, which come after it.
            if folders.is_old() && contents.is_deleted() {
                old_tombstones.insert(folders.name.take);
            } else if folders.is_apart && old_tombstones.contains(&folders.name.take) {
                self.sweep(&[folders]).await.ok();
                continue;
            }
            let key = contents.manifest.as_ref().map_or(folders.key(), Manifest::key);
            takes.entry(key).or_default().add(contents);
        }
        let mut listed = ArchivedTakes::default();
        for (key, contents) in takes {
            let has_take = contents.has_take();
            // An uploader may have died before it saw the tombstone. A reader may lack the right to
            // mend that. In a folder, an upload that was cut short is not listed.
            if contents.is_deleted() && (has_take || self.folder.is_some()) {
                self.sweep(&contents.folders).await.ok();
            }
            match contents.into_manifest(&key) {
                Some(manifest) => listed.manifests.push(manifest),
                None => listed.damaged.extend(has_take.then_some(key)),
            }
        }
        Ok(listed)
    }

    async fn inspect(&self, folders: Folders, names: Vec<Path>) -> Result<(Folders, Contents)> {
        let mut contents = Contents::default();
        match self.merged_manifest(&folders, &names).await {
            // One take's bad sector must not hide the others. A disk that fails wholly does so later.
            Err(error) if requests::io_error(&error).is_some() => {
                tracing::warn!("cannot read {} in the archive: {error}", folders.key());
                contents.is_unreadable = true;
            }
            manifest => contents.manifest = manifest?,
        }
        if contents.manifest.is_none() && self.is_of_other_call(&folders, &names).await? {
            return Ok((folders, Contents::default()));
        }
        // An early release noted no time, and its takes would never grow old.
        let undated = contents.manifest.as_mut().filter(|it| it.heard_ms.is_none() && !it.deleted);
        if let (Some(manifest), true) = (undated, folders.is_old())
            && let Some(last) = names.iter().filter(|it| name_of(it).is_some()).max()
        {
            manifest.heard_ms = self.written_ms(last).await?;
        }
        for object in self.objects(&folders).await? {
            contents.frames.add(&object.frames.into());
        }
        Ok((folders.clone(), Contents { names, folders: vec![folders], ..contents }))
    }
}
