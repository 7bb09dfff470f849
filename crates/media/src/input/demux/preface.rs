//! Keeps the units that are no picture until the picture that they go before.

use super::starts::{self, Role};

/// The most side data that waits for the next picture. Parameter sets have as much room again.
pub const MAX_SIDE_DATA_BYTES: usize = 1 << 20;
/// What each unit counts for besides its bytes, so that tiny ones are bounded too.
const OVERHEAD_BYTES: usize = 64;

/// What a decoder is to be given ahead of the next picture's slices.
#[derive(Default)]
pub struct Preface {
    units: Vec<Vec<u8>>,
    weight: usize,
}

impl Preface {
    /// Keeps a unit, if a decoder has any use for it.
    pub fn add(&mut self, is_hevc: bool, unit: &[u8]) {
        let room = match starts::role(is_hevc, unit) {
            Role::SideData => MAX_SIDE_DATA_BYTES,
            Role::Setup => 2 * MAX_SIDE_DATA_BYTES,
            Role::FirstSlice | Role::LaterSlice | Role::Other => 0,
        };
        let weight = self.weight + unit.len() + OVERHEAD_BYTES;
        if weight <= room {
            self.weight = weight;
            self.units.push(unit.into());
        }
    }

    pub fn units(&self) -> impl Iterator<Item = &[u8]> {
        self.units.iter().map(Vec::as_slice)
    }

    pub fn has_sequence_header(&self, is_hevc: bool) -> bool {
        self.units().any(|unit| starts::is_sequence_header(is_hevc, unit))
    }

    /// What the picture that follows it, and begins with this `slice`, needs of earlier ones.
    pub fn entry(&self, is_hevc: bool, slice: &[u8]) -> Entry {
        if starts::is_intra(is_hevc, slice) {
            Entry::Intra
        } else if self.units().any(|unit| starts::is_recovery_point(is_hevc, unit)) {
            Entry::Gradual
        } else {
            Entry::Predicted
        }
    }
}

/// Whether a decoder can start at a picture.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Entry {
    /// It needs no other picture.
    Intra,
    /// It begins a gradual refresh, which is complete by the next.
    Gradual,
    Predicted,
}
