//! How a deletion tells the catalog what its listing has shown.

use serde::{Deserialize, Serialize};

use super::Manifest;
use crate::unit::checksum;

/// Stands for a take as a listing has shown it: a checksum of its name, and of how many frames it had saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shown(u32);

impl Shown {
    /// That of a take in this state.
    pub fn of(take: &Manifest) -> Self {
        Self(Self::archived(take).0 ^ checksum(&(take.saved.len() as u64).to_be_bytes()))
    }

    /// That of a take which only the archive had, whatever frames the catalog comes to find there.
    pub fn archived(take: &Manifest) -> Self {
        let (number, camera) = (take.take.id.0, take.camera.unwrap_or_default());
        Self(checksum(format!("{number} {camera}").as_bytes()))
    }
}
