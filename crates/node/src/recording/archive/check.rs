//! Reading frames back before a relay drops them.

use std::collections::BTreeMap;
use std::ops::Range;

use object_store::Result;
use panorelay_proto::recording::{FrameSet, Key, RecordedFrame};
use panorelay_proto::unit::Frame;

use super::reader::intact_frames;
use super::{Archive, DIFFERS, MANIFESTS, failure, folder_of, path_of, requests};

impl Archive {
    /// Those of `sought` that a reader would find now, and only just as `own` gives them. They may
    /// be dropped. `own` may block.
    pub(super) async fn check(
        &self,
        key: &Key,
        sought: &FrameSet,
        own: impl Fn(Frame) -> Option<RecordedFrame> + Clone + Send + 'static,
    ) -> Result<FrameSet> {
        let (mut same, mut differing) = (FrameSet::default(), FrameSet::default());
        let objects = match sought.first() {
            // No reader finds the frames of a take that has no intact manifest.
            Some(first) if !self.manifests(key).await?.is_empty() => {
                self.objects_with(key, &(first..sought.end())).await?
            }
            _ => Vec::new(),
        };
        for object in objects.iter().filter(|&it| !sought.common(&it.clone().into()).is_empty()) {
            let (mut stored, own) = (self.read_object(key, object).await?, own.clone());
            stored.retain(|&frame, _| sought.contains(frame));
            let compare = move || -> Vec<_> {
                stored.into_iter().filter_map(|(it, whole)| Some((it, own(it)? == whole))).collect()
            };
            let compared = tokio::task::spawn_blocking(compare).await;
            for (frame, is_same) in compared.map_err(|error| failure(error.to_string()))? {
                if is_same { &mut same } else { &mut differing }.insert(frame);
            }
        }
        self.identify().await?;
        // Readers of the archive must hear of that, even once this relay is gone.
        if let Some(first) = differing.first() {
            let name = format!("{first:010}-{:010}.{DIFFERS}", differing.end());
            self.create(&folder_of(MANIFESTS, key).join(name), "".into()).await?;
        }
        if !same.is_empty() {
            self.pin().await;
        }
        Ok(same.without(&differing))
    }

    /// The intact frames of an object. A file on a bad sector has none.
    pub(super) async fn read_object(
        &self,
        key: &Key,
        object: &Range<Frame>,
    ) -> Result<BTreeMap<Frame, RecordedFrame>> {
        let bytes = match self.get(&path_of(key, object)).await {
            Err(error) if requests::io_error(&error).is_some() => {
                tracing::warn!("cannot read {key} from the archive: {error}");
                // If the archive still answers, the fault is this object's alone.
                self.identify().await.map(|()| None)?
            }
            bytes => bytes?,
        };
        Ok(intact_frames(key, object, &bytes.unwrap_or_default()))
    }
}
