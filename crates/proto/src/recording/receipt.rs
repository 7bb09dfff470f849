//! A relay's sealed word that one of its disks has synced frames.
//!
//! A camera carries the receipts of its two homes to the one that enters frames in the catalog. So
//! the catalog never rests on a camera's word, and the homes need not reach each other.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::{FrameSet, Key};
use crate::access::{Authority, Secret};
use crate::member::RelayId;
use crate::unit::Frame;

/// The most runs of frames in a receipt: twice the holes that a holder leaves.
const MAX_RUNS: usize = 64;

/// Names a folder of recordings. It is chosen at random when the folder is new, and a copy of the
/// folder has the same. As text it is 16 hexadecimal digits.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(try_from = "String", into = "String")]
pub struct DiskId(pub u64);

impl fmt::Display for DiskId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:016x}", self.0)
    }
}

impl FromStr for DiskId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

impl TryFrom<String> for DiskId {
    type Error = ParseIntError;

    fn try_from(text: String) -> Result<Self, ParseIntError> {
        text.parse()
    }
}

impl From<DiskId> for String {
    fn from(disk: DiskId) -> Self {
        disk.to_string()
    }
}

/// Frames of one take that one disk has synced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The relay that says so.
    pub relay: RelayId,
    /// Its disk.
    pub disk: DiskId,
    /// The frames.
    pub frames: FrameSet,
    /// Those of them whose chains need a frame that the relay knows of nowhere.
    #[serde(default, skip_serializing_if = "FrameSet::is_empty")]
    pub broken: FrameSet,
    /// 64 bits are enough, since each guess has to be sent to a relay.
    seal: [u32; 2],
}

impl Receipt {
    /// A receipt for `frames`. If they are in many runs it has the first from `needed_from` on.
    pub fn issue(
        keys: &dyn Authority,
        key: &Key,
        (relay, disk): (RelayId, DiskId),
        frames: &FrameSet,
        needed_from: Frame,
    ) -> Self {
        let newest_from = frames.runs().nth_back(MAX_RUNS - 1).map_or(0, |run| run.start);
        let mut frames = frames.since(newest_from.min(needed_from));
        let excess = frames.runs().nth(MAX_RUNS).map(|run| run.start);
        if let Some(excess) = excess {
            frames = frames.before(excess);
        }
        Self { relay, disk, frames, broken: FrameSet::default(), seal: [0; 2] }.sealed(keys, key)
    }

    /// The same receipt, saying that these frames cannot be decoded. If they are in many runs, so are
    /// those between the last.
    pub fn with_broken(mut self, keys: &dyn Authority, key: &Key, broken: &FrameSet) -> Self {
        self.broken = broken.common(&self.frames);
        let last_run = self.broken.runs().nth(MAX_RUNS - 1).map(|run| run.start);
        if let Some(from) = last_run {
            self.broken = self.broken.union(&(from..self.broken.end()).into());
        }
        if self.broken.is_empty() { self } else { self.sealed(keys, key) }
    }

    fn sealed(self, keys: &dyn Authority, key: &Key) -> Self {
        let secret = keys.secrets().first().copied().expect("an authority has a secret");
        Self { seal: self.seal_by(&secret, key), ..self }
    }

    /// Whether a relay of this cluster has issued it, for this take.
    pub fn is_genuine(&self, keys: &dyn Authority, key: &Key) -> bool {
        self.frames.run_count().max(self.broken.run_count()) <= MAX_RUNS
            && keys.secrets().iter().any(|secret| self.seal_by(secret, key) == self.seal)
    }

    fn seal_by(&self, secret: &Secret, key: &Key) -> [u32; 2] {
        let said = (key, self.relay, self.disk, &self.frames);
        let mut json = serde_json::to_vec(&said).expect("it is plain data");
        // Spools keep receipts, so one that names nothing as broken is sealed without the field.
        if !self.broken.is_empty() {
            serde_json::to_writer(&mut json, &self.broken).expect("it is plain data");
        }
        let hash = blake3::keyed_hash(&blake3::derive_key("panorelay 2 receipts", secret), &json);
        std::array::from_fn(|word| u32::from_be_bytes(hash.as_bytes().as_chunks().0[word]))
    }
}

/// Frames that two disks have held at one moment, with all that they need.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldTwice {
    /// The frames.
    pub frames: FrameSet,
    /// The word of each disk's relay.
    pub receipts: [Receipt; 2],
}

impl HeldTwice {
    /// The most of them in one message.
    pub const MAX_PER_COMMIT: usize = 32;

    /// Those of its frames that genuine receipts of two relays, and two disks, cover.
    pub fn proven(&self, keys: &dyn Authority, key: &Key) -> FrameSet {
        let [one, other] = &self.receipts;
        let are_two = one.relay != other.relay && one.disk != other.disk;
        if are_two && one.is_genuine(keys, key) && other.is_genuine(keys, key) {
            self.frames.common(&one.frames).common(&other.frames)
        } else {
            FrameSet::default()
        }
    }
}
