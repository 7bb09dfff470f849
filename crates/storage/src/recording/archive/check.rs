//! Reading frames back before a relay drops them.

use std::collections::BTreeMap;

use object_store::Result;
use panorelay_proto::recording::{FrameSet, Key, RecordedFrame};
use panorelay_proto::unit::Frame;

use super::layout::{DIFFERS, Folders, Object};
use super::reader::intact_frames;
use super::{Archive, requests};

/// Reads a frame from the relay's own disk, which may block.
pub(super) trait OwnFrames:
    Fn(Frame) -> Option<RecordedFrame> + Clone + Send + 'static
{
}

impl<F: Fn(Frame) -> Option<RecordedFrame> + Clone + Send + 'static> OwnFrames for F {}

impl Archive {
    /// Those of `sought` that a reader would find now, and only just as `own` gives them. They may
    /// be dropped. `own` may block.
    pub(super) async fn check(
        &self,
        key: &Key,
        sought: &FrameSet,
        own: impl OwnFrames,
    ) -> Result<FrameSet> {
        let same = self.read_back(key, sought, own).await?;
        if !same.is_empty() {
            self.pin().await;
        }
        Ok(same)
    }

    async fn read_back(
        &self,
        key: &Key,
        sought: &FrameSet,
        own: impl OwnFrames,
    ) -> Result<FrameSet> {
        let (mut same, mut differing) = (FrameSet::default(), FrameSet::default());
        for object in &self.findable(key, sought).await? {
            let (mut stored, own) = (self.read_object(key, object).await?, own.clone());
            stored.retain(|&frame, _| sought.contains(frame));
            let compare = move || {
                let compared =
                    stored.into_iter().filter_map(|(it, whole)| Some((it, own(it)? == whole)));
                Vec::from_iter(compared)
            };
            for (frame, is_same) in tokio::task::spawn_blocking(compare).await? {
                if is_same { &mut same } else { &mut differing }.insert(frame);
            }
        }
        self.identify().await?;
        // Readers of the archive must hear of that, even once this relay is gone.
        if let Some(first) = differing.first() {
            let name = format!("{first:010}-{:010}.{DIFFERS}", differing.end());
            self.create(&Folders::of(key).manifests().join(name), "".into()).await?;
        }
        Ok(same.without(&differing))
    }

    /// The objects in which a reader would look for some of `sought`.
    async fn findable(&self, key: &Key, sought: &FrameSet) -> Result<Vec<Object>> {
        let own = self.findable_in(&[Folders::of(key)], sought).await?;
        let lacking =
            own.iter().fold(sought.clone(), |it, has| it.without(&has.frames.clone().into()));
        // Few takes have old folders, so those cost no request unless they are needed.
        if lacking.is_empty() {
            Ok(own)
        } else {
            self.findable_in(&self.all_folders(key).await?, sought).await
        }
    }

    async fn findable_in(&self, all_folders: &[Folders], sought: &FrameSet) -> Result<Vec<Object>> {
        let (mut objects, mut has_manifest) = (Vec::new(), false);
        let span = sought.first().unwrap_or(0)..sought.end();
        for folders in all_folders {
            let names = self.paths(&folders.manifests()).await?;
            has_manifest |= self.manifests(folders, &names).await?.iter().any(|it| !it.deleted);
            objects.extend(self.objects_with(folders, &span).await?);
        }
        // No reader finds the frames of a take that has no intact manifest.
        objects.retain(|it| has_manifest && !sought.common(&it.frames.clone().into()).is_empty());
        Ok(objects)
    }

    /// The intact frames of an object. A file on a bad sector has none.
    pub(super) async fn read_object(
        &self,
        key: &Key,
        object: &Object,
    ) -> Result<BTreeMap<Frame, RecordedFrame>> {
        let bytes = match self.get(&object.path).await {
            Err(error) if requests::io_error(&error).is_some() => {
                tracing::warn!("cannot read {key} from the archive: {error}");
                // If the archive still answers, the fault is this object's alone.
                self.identify().await.map(|()| None)?
            }
            bytes => bytes?,
        };
        Ok(intact_frames(key, &object.frames, &bytes.unwrap_or_default()))
    }
}
