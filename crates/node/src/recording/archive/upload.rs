//! Adding frames and manifests to the archive, without replacing any that it has.

use std::ops::Range;

use bytes::Bytes;
use object_store::Result;
use panorelay_proto::recording::{Archived, FrameSet, Key, Manifest};
use panorelay_proto::unit::{Frame, checksum};
use panorelay_recorder::Upload;

use super::{
    Archive, MANIFESTS, OTHER_FRAME, RIVAL, failure, folder_of, json_of, name_of, path_of,
};
use crate::recording::Record;

/// Frames are refused when a folder has less than this free, so that tombstones still fit.
const RESERVE_BYTES: u64 = 1 << 20;
/// A frame that is damaged in so many objects is not stored again, lest a store that spoils all that
/// it is given be filled with copies.
const MAX_DAMAGED_COPIES: usize = 4;

impl Archive {
    /// Stores a manifest and a record for each frame, and makes sure that they are there. The
    /// answer may leave out the last frames.
    pub(super) async fn upload(&self, upload: &Upload, records: Vec<Bytes>) -> Result<Archived> {
        self.identify().await?;
        let Upload { key, manifest, frames } = upload;
        let is_needed = match manifest {
            Some(manifest) => self.needs(manifest).await?,
            None => false,
        };
        let objects = self.objects_with(key, frames).await?;
        let mut frames = frames.clone();
        let same = self.compare(key, &objects, &frames, &records).await?;
        let lacking = FrameSet::from(frames.clone()).without(&same).first();
        if let Some(manifest) = manifest {
            if is_needed {
                self.keep(manifest).await?;
            }
            // Of two cameras' first uploads at once, at least one finds the other's manifest.
            if self.rival_of(manifest).await?.is_some() {
                return Err(failure(format!("{RIVAL} is being uploaded as {key} too")));
            }
        }
        if let Some(frame) = lacking {
            if objects.iter().filter(|it| it.contains(&frame)).count() >= MAX_DAMAGED_COPIES {
                return Err(failure(format!(
                    "it has damaged every copy of frame {frame} of {key}"
                )));
            }
            // An object of this name is damaged, so its frames are stored under other names.
            while objects.contains(&frames) && frames.len() > 1 {
                frames.end -= 1;
            }
            self.store_frames(key, &frames, &records[..frames.len()]).await?;
        }
        // A deletion writes its tombstone and then lists. So it finds these objects, or this finds it.
        let outcome = match self.is_deleted(key).await? {
            true => self.sweep(key).await.map(|()| Archived::erased())?,
            false => Archived { frames: frames.into(), ..upload.outcome() },
        };
        self.identify().await.map(|()| outcome)
    }

    /// Which of `frames` these objects have. It fails if they have one that is not as in `records`.
    async fn compare(
        &self,
        key: &Key,
        objects: &[Range<Frame>],
        frames: &Range<Frame>,
        records: &[Bytes],
    ) -> Result<FrameSet> {
        let mut same = FrameSet::default();
        for object in objects {
            for (frame, whole) in self.read_object(key, object).await? {
                if !frames.contains(&frame) {
                    continue;
                }
                let stored = Record::Frame(whole).encode(0).to_vec();
                if stored != records[(frame - frames.start) as usize] {
                    let path = path_of(key, object);
                    return Err(failure(format!("{path} {OTHER_FRAME} {frame} than this relay")));
                }
                same.insert(frame);
            }
        }
        Ok(same)
    }

    async fn store_frames(
        &self,
        key: &Key,
        frames: &Range<Frame>,
        records: &[Bytes],
    ) -> Result<()> {
        if let Some(folder) = self.folder.clone() {
            let space = self.blocking(move || Ok(rustix::fs::statvfs(&folder)?)).await?;
            let needed = RESERVE_BYTES + records.iter().map(|it| it.len() as u64).sum::<u64>();
            // Some file systems give no size at all.
            if space.f_blocks > 0 && space.f_bavail.saturating_mul(space.f_frsize) < needed {
                return Err(failure("No space left on its disk".into()));
            }
        }
        let (path, object) = (path_of(key, frames), std::slice::from_ref(frames));
        if self.create(&path, records.iter().cloned().collect()).await?
            || self.compare(key, object, frames, records).await?.len() == frames.len()
        {
            return Ok(());
        }
        // A single frame has no other name, and a damaged object of one frame has nothing to lose.
        if frames.len() == 1 && self.get(&path).await.is_ok() {
            return self.put(&path, records.iter().cloned().collect()).await;
        }
        Err(failure(format!("{path} is damaged")))
    }

    /// Whether the archive needs a manifest: not if its take is open, and it can tell that already.
    /// It fails if the archive has another camera's take of that number.
    async fn needs(&self, manifest: &Manifest) -> Result<bool> {
        let stored = self.manifests(&manifest.key()).await?;
        let is_rival = |it: &Manifest| it.owner.clone().or_nobody().is_rival_of(&manifest.owner);
        if !stored.is_empty() && stored.iter().all(is_rival) {
            return Err(failure(format!("it has {RIVAL} as {}", manifest.key())));
        }
        let is_as_open = |it: &Manifest| !it.is_closed() && it.ended >= manifest.ended;
        let lacks_proof =
            manifest.owner.is_proven_late() && !stored.iter().any(|it| it.owner.is_proven_late());
        Ok(manifest.is_closed() || lacks_proof || !stored.iter().any(is_as_open))
    }

    /// What the archive has under a take's number, if that is a take of another camera's.
    pub(super) async fn rival_of(&self, manifest: &Manifest) -> Result<Option<Manifest>> {
        let stored = self.manifests(&manifest.key()).await?.into_iter();
        let stored = stored.map(|it| it.as_archived(FrameSet::default()));
        Ok(stored.filter(|it| it.is_rival_of(manifest)).min_by_key(|it| it.owner.seniority()))
    }

    /// A take's intact manifests, but for its tombstone.
    pub(super) async fn manifests(&self, key: &Key) -> Result<Vec<Manifest>> {
        let mut stored = Vec::new();
        let paths = self.paths(&folder_of(MANIFESTS, key)).await?;
        for path in paths.iter().filter(|path| name_of(path).is_some()) {
            stored.extend(self.manifest(path).await?);
        }
        Ok(stored)
    }

    async fn keep(&self, manifest: &Manifest) -> Result<()> {
        let folder = folder_of(MANIFESTS, &manifest.key());
        let json = Bytes::from(json_of(manifest));
        let path = folder.join(format!("{:010}-{:08x}.json", manifest.settled, checksum(&json)));
        if self.create(&path, json.clone().into()).await? {
            return Ok(());
        }
        match self.get(&path).await? {
            Some(found) if found == json => Ok(()),
            Some(found) if checksum(&found) == checksum(&json) => {
                Err(failure(format!("{path} is another manifest than this relay's")))
            }
            _ => self.put(&path, json.into()).await,
        }
    }
}
