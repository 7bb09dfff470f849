//! Reads a stretch of one take from the archive for a replay, with as few requests as it can.

use object_store::Result;
use panorelay_proto::recording::{FrameSet, Key, RecordedFrame};
use tokio::task::block_in_place;

use super::Archive;
use super::layout::Folders;
use super::reader::intact_frames;

impl Archive {
    /// Those of the `sought` frames that it has. They lie in one stretch.
    pub(in crate::recording) async fn read_stretch(
        &self,
        key: &Key,
        sought: &FrameSet,
    ) -> Result<Vec<RecordedFrame>> {
        // As a rule one object has just these frames, and then nothing need be listed.
        let likely = Folders::of(key).object(&(sought.first().unwrap_or(0)..sought.end()));
        let bytes = self.get_quickly(&likely.path).await?.unwrap_or_default();
        let mut found = block_in_place(|| intact_frames(key, &likely.frames, &bytes));
        if found.len() < sought.len() {
            for folders in self.all_folders(key).await? {
                for object in self.objects_with(&folders, &likely.frames).await? {
                    found.append(&mut self.read_object(key, &object).await?);
                }
            }
        }
        Ok(found.into_values().filter(|it| sought.contains(it.frame)).collect())
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;

    use super::super::tests::{filler, upload_as};
    use super::*;
    use crate::recording::tests::{key, manifest};

    #[tokio::test(flavor = "multi_thread")]
    async fn a_stretch_is_read_from_one_large_object_or_from_several() {
        let archive = Archive::new(InMemory::new(), None);
        let frame = |number| filler(number, 1_500_000);
        for frames in [0..7, 7..9, 8..12] {
            upload_as(&archive, *manifest(), frames, frame).await.unwrap();
        }
        for frames in [0..7, 7..14] {
            let found = archive.read_stretch(&key(), &frames.clone().into()).await.unwrap();
            assert!(found.into_iter().eq(frames.filter(|&it| it < 12).map(frame)));
        }
    }
}
