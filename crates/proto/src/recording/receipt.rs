//! A relay's sealed word that frames were synced.
//!
//! A camera that comes to new homes, after its old ones have lost their disks, says just what a liar
//! does: that frames were saved which no relay has. Only the receipt tells the two apart.

use serde::{Deserialize, Serialize};

use super::{FrameSet, Manifest};
use crate::access::{Authority, Secret};

/// The most runs of frames in a receipt: twice the holes that a holder leaves.
const MAX_RUNS: usize = 64;

/// Frames of one camera's take that some relay has synced, and the seal on them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt(FrameSet, [u32; 2]);

impl Receipt {
    /// A receipt for the newest of `frames`.
    pub fn issue(keys: &dyn Authority, manifest: &Manifest, frames: &FrameSet) -> Self {
        let frames = frames.since(frames.runs().nth_back(MAX_RUNS - 1).map_or(0, |run| run.start));
        let secret = keys.secrets().first().copied().expect("an authority has a secret");
        let seal = seal(&secret, manifest, &frames);
        Self(frames, seal)
    }

    /// Its frames, if it is genuine, and for this take and owner.
    pub fn check(&self, keys: &dyn Authority, manifest: &Manifest) -> Option<&FrameSet> {
        let Self(frames, shown) = self;
        let is_sealed_by = |secret| seal(secret, manifest, frames) == *shown;
        (frames.run_count() <= MAX_RUNS && keys.secrets().iter().any(is_sealed_by))
            .then_some(frames)
    }
}

/// 64 bits are enough, since each guess has to be sent to a relay.
fn seal(secret: &Secret, manifest: &Manifest, frames: &FrameSet) -> [u32; 2] {
    let said = (manifest.key(), manifest.owner.claim().map(|claim| claim.camera), frames);
    let json = serde_json::to_vec(&said).expect("it is plain data");
    let hash = blake3::keyed_hash(&blake3::derive_key("panorelay 1 receipts", secret), &json);
    std::array::from_fn(|word| u32::from_be_bytes(hash.as_bytes().as_chunks().0[word]))
}
