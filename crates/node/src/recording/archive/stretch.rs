//! Reads a stretch of one take from the archive for a replay, with as few requests as it can.

use object_store::Result;
use panorelay_proto::recording::{FrameSet, Key, RecordedFrame};

use super::Archive;
use super::layout::Folders;

impl Archive {
    /// Those of the `sought` frames that it has. They lie in one stretch.
    pub(in crate::recording) async fn read_stretch(
        &self,
        key: &Key,
        sought: &FrameSet,
    ) -> Result<Vec<RecordedFrame>> {
        // As a rule one object has just these frames, and then nothing need be listed.
        let likely = Folders::of(key).object(&(sought.first().unwrap_or(0)..sought.end()));
        let mut found = self.read_object(key, &likely).await?;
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
