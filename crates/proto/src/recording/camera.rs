//! Whose a take is.
//!
//! A camera chooses its take's number, and every viewer is told it, so the number proves nothing.
//! A camera also makes a secret for each take, and the hash of that is part of the take's key. Two
//! cameras that use one number therefore record two takes.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// What a camera shows relays to prove that a take is its own.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TakeSecret([u32; 4]);

impl TakeSecret {
    /// The secret that these random bytes make.
    pub fn new(random: &[u8]) -> Self {
        Self(digest("panorelay 1 take secrets", random))
    }
}

impl fmt::Debug for TakeSecret {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("TakeSecret(..)")
    }
}

/// Identifies a camera for one take. Knowing it is no help in posing as that camera.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct CameraId([u32; 4]);

impl CameraId {
    /// The greatest of all, which ends a range of keys.
    pub const MAX: Self = Self([u32::MAX; 4]);

    /// The camera that shows these. One that has no secret is known by its token.
    pub fn of(secret: Option<TakeSecret>, token: &str) -> Self {
        Self(match secret {
            Some(TakeSecret(words)) => {
                digest("panorelay 1 cameras by secret", words.map(u32::to_be_bytes).as_flattened())
            }
            None => digest("panorelay 1 cameras by token", token.as_bytes()),
        })
    }

    /// What stands for it in the key of a take that it has begun anew so many times.
    pub fn renewed(self, renewals: u32) -> Self {
        let bytes =
            || Vec::from_iter(self.0.into_iter().chain([renewals]).flat_map(u32::to_be_bytes));
        if renewals == 0 { self } else { Self(digest("panorelay 1 renewed cameras", &bytes())) }
    }
}

impl fmt::Display for CameraId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|word| write!(out, "{word:08x}"))
    }
}

impl FromStr for CameraId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_hex = text.len() == 32 && text.bytes().all(|digit| digit.is_ascii_hexdigit());
        let number = u128::from_str_radix(text, 16).ok().filter(|_| is_hex);
        let number = number.ok_or("a camera is named by 32 hexadecimal digits")?;
        Ok(Self([96, 64, 32, 0].map(|shift| (number >> shift) as u32)))
    }
}

/// 128 bits, in numbers that every JSON parser holds exactly.
fn digest(context: &str, bytes: &[u8]) -> [u32; 4] {
    let hash = blake3::derive_key(context, bytes);
    std::array::from_fn(|word| u32::from_be_bytes(hash.as_chunks().0[word]))
}
