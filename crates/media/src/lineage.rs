//! Proof that takes are of one stream, without which an export lets none add to another.
//!
//! Viewers can read a stream's name, and whoever may publish can copy it. So the name is the hash of
//! a key (Ed25519), which signs the numbers of the stream's takes.

use std::fmt;
use std::sync::Mutex;

use bytes::Buf;
use panorelay_proto::unit::TakeId;
use ring::digest::{SHA256, digest};
use ring::rand::{self, SystemRandom};
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};

/// What tells a stream from others.
pub(crate) type Name = [u8; 10];

const KEY_BYTES: usize = 32;
const SIGNATURE_BYTES: usize = 64;
/// The most takes that one proof names.
const MAX_TAKES: usize = 16;

/// One stream of an input. It outlasts decoders and takes.
pub struct Lineage {
    seed: [u8; 32],
    key: Ed25519KeyPair,
    takes: Mutex<Vec<TakeId>>,
}

impl Default for Lineage {
    fn default() -> Self {
        let seed =
            rand::generate::<[u8; 32]>(&SystemRandom::new()).expect("the system has entropy");
        Self::with_seed(seed.expose())
    }
}

impl fmt::Debug for Lineage {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.debug_tuple("Lineage").field(&self.name()).finish()
    }
}

impl Lineage {
    pub(crate) fn with_seed(seed: [u8; 32]) -> Self {
        let key = Ed25519KeyPair::from_seed_unchecked(&seed).expect("any seed is a key");
        Self { seed, key, takes: Mutex::default() }
    }

    /// The secret with which another process can go on with this stream.
    pub(crate) fn seed(&self) -> [u8; 32] {
        self.seed
    }

    pub(crate) fn name(&self) -> Name {
        name_of(self.key.public_key().as_ref())
    }

    /// Notes that a take has a frame of it.
    pub(crate) fn note(&self, take: TakeId) {
        let mut takes = self.takes.lock().expect("nothing panics with it");
        if takes.last() != Some(&take) {
            takes.push(take);
        }
    }

    /// The key, its signature, and the numbers of the latest takes, oldest first. None in the first take.
    pub(crate) fn proof(&self) -> Option<Vec<u8>> {
        let takes = self.takes.lock().expect("nothing panics with it");
        let latest = takes.rchunks(MAX_TAKES).next().filter(|it| it.len() > 1)?;
        let numbers = Vec::from_iter(latest.iter().flat_map(|take| take.0.to_be_bytes()));
        Some([self.key.public_key().as_ref(), self.key.sign(&numbers).as_ref(), &numbers].concat())
    }
}

/// The earlier takes of a stream, if `proof` is that stream's and was made for this `take`.
pub(crate) fn earlier_takes(proof: &[u8], stream: Name, take: TakeId) -> Option<Vec<TakeId>> {
    let (key, rest) = proof.split_at_checked(KEY_BYTES).filter(|it| name_of(it.0) == stream)?;
    let (signature, mut numbers) = rest.split_at_checked(SIGNATURE_BYTES)?;
    UnparsedPublicKey::new(&ED25519, key).verify(numbers, signature).ok()?;
    let mut takes = Vec::from_iter(std::iter::from_fn(|| numbers.try_get_u64().ok().map(TakeId)));
    (takes.pop() == Some(take)).then_some(takes)
}

fn name_of(key: &[u8]) -> Name {
    *digest(&SHA256, key).as_ref().first_chunk().expect("SHA-256 has 32 bytes")
}
