//! A hash of the keys of a disk's takes, which shows roughly which have come or gone.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use panorelay_proto::recording::Key;

/// One changed take of 100,000 casts doubt on about 400.
const PARTS: usize = 256;

/// The hashes of some keys, combined by XOR: all together, and in parts.
#[derive(Clone, Debug)]
pub struct Fingerprint {
    whole: u64,
    parts: Vec<u32>,
}

impl Default for Fingerprint {
    fn default() -> Self {
        Self { whole: 0, parts: vec![0; PARTS] }
    }
}

impl Fingerprint {
    /// Adds a key, or removes it.
    pub fn toggle(&mut self, key: &Key) {
        let hash = hash(key);
        self.whole ^= hash;
        self.parts[hash as usize % PARTS] ^= (hash >> 32) as u32;
    }

    pub(crate) fn whole(&self) -> u64 {
        self.whole
    }

    pub(crate) fn parts(&self) -> &[u32] {
        &self.parts
    }

    /// Whether a key may have been added since the parts were `earlier`.
    pub(crate) fn may_be_new(&self, key: &Key, earlier: &[u32]) -> bool {
        let part = hash(key) as usize % PARTS;
        earlier.get(part) != Some(&self.parts[part])
    }
}

/// Another release may hash differently, which only hastens one scan of the disk.
fn hash(key: &Key) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(key)
}
