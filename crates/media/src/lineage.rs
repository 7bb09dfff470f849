//! Proof that takes are of one stream, without which an export lets none add to another.
//!
//! Viewers can read a stream's name, and whoever may publish can copy it. So the name is the hash of
//! a key (Ed25519), which signs the numbers of the stream's takes.

use std::fmt;
use std::sync::{Mutex, OnceLock};

use bytes::Buf;
use panorelay_proto::unit::TakeId;
use ring::digest::{SHA256, digest};
use ring::rand::{self, SystemRandom};
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};

/// What tells a stream from others.
pub(crate) type Name = [u8; 10];

const KEY_BYTES: usize = 32;
const SIGNATURE_BYTES: usize = 64;
/// The most takes that one proof names.
const MAX_TAKES: usize = 16;

/// What each tiler is told of a stream that may move, so that all their takes have one name.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Provenance {
    /// The stream's secret.
    seed: [u8; 32],
    /// Only in logs of fd232922, whose tilers timed a stream for themselves: the time of the first keyframe that
    /// this one got, and from when until when the recording had been deleted.
    pub(crate) first_key_s: Option<f64>,
    pub(crate) deleted_s: Option<(f64, f64)>,
}

impl Provenance {
    /// That of a new stream.
    pub fn random() -> Self {
        Self { seed: Lineage::default().seed, first_key_s: None, deleted_s: None }
    }
}

/// One stream of an input. It outlasts decoders and takes.
pub struct Lineage {
    seed: [u8; 32],
    key: Ed25519KeyPair,
    takes: Mutex<Vec<TakeId>>,
    provenance: Option<Provenance>,
    /// What is added to this tiler's times to make the whole stream's.
    shift_s: OnceLock<f64>,
    /// Whether a process that has crashed had made frames of it.
    pub(crate) is_resumed: bool,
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
        Self {
            seed,
            key,
            takes: Mutex::default(),
            provenance: None,
            shift_s: OnceLock::new(),
            is_resumed: false,
        }
    }

    /// That of a stream which has yet to be [aligned](Self::align).
    pub(crate) fn of(provenance: Option<Provenance>) -> Self {
        provenance.map_or_else(Self::default, |it| Self { provenance, ..Self::with_seed(it.seed) })
    }

    /// That of a stream of which a process that has crashed had made frames.
    pub(crate) fn resumed(seed: [u8; 32], shift_s: f64, provenance: Option<Provenance>) -> Self {
        Self { provenance, shift_s: shift_s.into(), is_resumed: true, ..Self::with_seed(seed) }
    }

    /// Takes this tiler's time of a keyframe. Only the first counts.
    pub(crate) fn align(&self, key_s: f64) {
        let wanted_s = self.provenance.and_then(|it| it.first_key_s);
        self.shift_s.get_or_init(|| wanted_s.map_or(0.0, |it| it - key_s));
    }

    pub(crate) fn shift_s(&self) -> f64 {
        self.shift_s.get().copied().unwrap_or(0.0)
    }

    /// Whether other tilers may have takes of it.
    pub(crate) fn may_move(&self) -> bool {
        self.provenance.is_some()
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

    /// The key, its signature, and the numbers of the latest takes, oldest first. None while it surely has
    /// only one.
    pub(crate) fn proof(&self) -> Option<Vec<u8>> {
        let takes = self.takes.lock().expect("nothing panics with it");
        let latest =
            takes.rchunks(MAX_TAKES).next().filter(|it| it.len() > 1 || self.may_move())?;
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
