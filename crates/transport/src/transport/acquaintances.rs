//! The sources from which some host of this process has accepted a token or a ticket.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// A source is remembered until another takes its place.
const PLACES: usize = 1 << 16;

/// A table of keyed hashes. Clones are the same table, so that a camera which a shard knows is
/// known to the recorder too.
#[derive(Clone)]
pub(super) struct Acquaintances {
    hashes: Arc<[AtomicU64]>,
    hasher: RandomState,
}

impl Acquaintances {
    pub fn new() -> Self {
        Self { hashes: (0..PLACES).map(|_| 0.into()).collect(), hasher: RandomState::new() }
    }

    pub fn add(&self, from: IpAddr) {
        let hash = self.hasher.hash_one(network(from));
        self.hashes[hash as usize % PLACES].store(hash, Ordering::Relaxed);
    }

    pub fn contains(&self, from: IpAddr) -> bool {
        let hash = self.hasher.hash_one(network(from));
        self.hashes[hash as usize % PLACES].load(Ordering::Relaxed) == hash
    }
}

/// One customer has a whole /64 of IPv6.
pub fn network(address: IpAddr) -> u64 {
    match address.to_canonical() {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => (address.to_bits() >> 64) as u64,
    }
}
