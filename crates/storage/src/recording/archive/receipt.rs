//! The receipt that a relay leaves in a bucket for the frames that it has just read back.
//!
//! Another holder that finds it there knows that its archive is the same one, and that a reader has just
//! found those frames in it. If its own copies have the same hashes, a download would tell it nothing more.

use std::collections::BTreeMap;

use object_store::Result;
use panorelay_proto::recording::{FrameSet, Key, RecordedFrame};
use panorelay_proto::unit::Frame;
use serde::{Deserialize, Serialize};

use super::Archive;
use super::layout::Folders;
use crate::recording::Record;
use panorelay_transport::clock;

/// A receipt counts for this long. Between relays whose clocks differ by more, none does.
const LIFE_MS: u64 = 20_000;

/// Reads a frame from the relay's own disk, which may block.
pub(super) trait OwnFrames:
    Fn(Frame) -> Option<RecordedFrame> + Clone + Send + 'static
{
}

impl<F: Fn(Frame) -> Option<RecordedFrame> + Clone + Send + 'static> OwnFrames for F {}

#[derive(Serialize, Deserialize)]
pub(super) struct Receipt {
    /// The archive's identity.
    identity: String,
    /// When the reading began, in milliseconds since 1970.
    read_ms: u64,
    /// The intact frames of each object, with their hash.
    objects: Vec<(FrameSet, String)>,
}

impl Receipt {
    pub fn add(&mut self, stored: &BTreeMap<Frame, RecordedFrame>) {
        self.objects.push((stored.keys().copied().collect(), hash(stored.values().cloned())));
    }
}

impl Archive {
    /// A receipt for no frames yet. None in a folder, where requests are free.
    pub(super) fn new_receipt(&self) -> Option<Receipt> {
        let identity = self.known_identity().filter(|_| self.folder.is_none())?;
        Some(Receipt { identity, read_ms: clock::calendar_ms(), objects: Vec::new() })
    }

    /// Replaces a take's receipt. If that fails, the other holders read the frames back themselves.
    pub(super) async fn leave_receipt(&self, key: &Key, receipt: &Receipt) {
        let json = serde_json::to_vec(receipt).expect("it is plain data");
        self.put_unchecked(&Folders::of(key).receipt(), json.into()).await.ok();
    }

    /// Those of `sought` that a fresh receipt has, just as `own` gives them.
    pub(super) async fn receipted(
        &self,
        key: &Key,
        sought: &FrameSet,
        own: impl OwnFrames,
    ) -> Result<FrameSet> {
        let Some(Receipt { identity, .. }) = self.new_receipt() else {
            return Ok(FrameSet::default());
        };
        let json = self.get(&Folders::of(key).receipt()).await?.unwrap_or_default();
        let counts = |it: &Receipt| {
            it.identity == identity && it.read_ms.abs_diff(clock::calendar_ms()) <= LIFE_MS
        };
        let receipt = serde_json::from_slice(&json).ok().filter(counts);
        let mut objects = receipt.map(|it| it.objects).unwrap_or_default();
        objects.retain(|(frames, _)| sought.covers(frames));
        let compare = move || {
            objects.retain(|(frames, said)| hash(frames.iter().filter_map(&own)) == *said);
            objects.iter().flat_map(|(frames, _)| frames.iter()).collect()
        };
        Ok(tokio::task::spawn_blocking(compare).await?)
    }
}

/// The BLAKE3 hash of some frames' records.
fn hash(frames: impl Iterator<Item = RecordedFrame>) -> String {
    let mut hasher = blake3::Hasher::new();
    frames.for_each(|whole| _ = hasher.update(&Record::Frame(whole).encode(0).to_vec()));
    hasher.finalize().to_string()
}
