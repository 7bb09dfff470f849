//! Adding frames and manifests to the archive, without replacing any that it has.

use std::ops::Range;

use bytes::Bytes;
use object_store::Result;
use panorelay_proto::recording::{Archived, FrameSet, Key, Manifest};
use panorelay_proto::unit::{Frame, checksum};
use panorelay_recorder::Upload;

use super::layout::{Folders, Object};
use super::{Archive, OTHER_FRAME, failure, json_of};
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
        let Upload { key, manifest, frames, continues } = upload;
        let folders = Folders::of(key);
        // All else is looked at before these frames are dropped. If the take has been deleted meanwhile,
        // this relay erases it once more when it hears of that.
        if *continues
            && self
                .create_unchecked(&folders.object(frames).path, records.iter().cloned().collect())
                .await?
        {
            return Ok(upload.outcome());
        }
        self.identify().await?;
        let objects = self.objects_with(&folders, frames).await?;
        let mut frames = frames.clone();
        let same = self.compare(key, &objects, &frames, &records).await?;
        let lacking = FrameSet::from(frames.clone()).without(&same).first();
        if let Some(manifest) = manifest
            && self.needs(manifest).await?
        {
            self.keep(manifest).await?;
        }
        if let Some(frame) = lacking {
            if objects.iter().filter(|it| it.frames.contains(&frame)).count() >= MAX_DAMAGED_COPIES
            {
                return Err(failure(format!(
                    "it has damaged every copy of frame {frame} of {key}"
                )));
            }
            // An object of this name is damaged, so its frames are stored under other names.
            while objects.iter().any(|it| it.frames == frames) && frames.len() > 1 {
                frames.end -= 1;
            }
            self.store_frames(key, &frames, &records[..frames.len()]).await?;
        }
        // A deletion writes its tombstone and then lists. So it finds these objects, or this finds it.
        let outcome = match self.is_deleted(key).await? {
            true => self.sweep(&[folders]).await.map(|()| Archived::erased())?,
            false => Archived { frames: frames.into(), ..upload.outcome() },
        };
        self.identify().await.map(|()| outcome)
    }

    /// Which of `frames` these objects have. It fails if they have one that is not as in `records`.
    async fn compare(
        &self,
        key: &Key,
        objects: &[Object],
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
                    let path = &object.path;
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
        let object = Folders::of(key).object(frames);
        let path = object.path.clone();
        if self.create(&path, records.iter().cloned().collect()).await?
            || self.compare(key, &[object], frames, records).await?.len() == frames.len()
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
    async fn needs(&self, manifest: &Manifest) -> Result<bool> {
        if manifest.is_closed() {
            return Ok(true);
        }
        let folders = Folders::of(&manifest.key());
        let stored = self.manifests(&folders, &self.paths(&folders.manifests()).await?).await?;
        Ok(!stored.iter().any(|it| !it.is_closed() && it.ended >= manifest.ended))
    }

    async fn keep(&self, manifest: &Manifest) -> Result<()> {
        let folder = Folders::of(&manifest.key()).manifests();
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
