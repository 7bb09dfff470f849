//! A frame number and a level, burned into a tile so that tests can read them from a screen.
//!
//! The middle half of the tile, each way, is four rows of four squares: bit 0 at the top left,
//! white for 1. Bits 0 to 11 are the frame modulo 4096. Bits 12 and 13 are 0 in the base, and 1 to
//! 3 from the low level to the top. Bit 14 is always white and bit 15 always black.

use panorelay_proto::sphere::Layout;
use panorelay_proto::unit::{Frame, Level, Track};
use panorelay_proto::units::Rate;

use crate::Picture;

/// The least bitrate of a stamped base, as a share of the top level's. The base has every tile's
/// stamp, and at its usual bitrate they could not be read.
pub(crate) const BASE_SHARE: f64 = 0.02;
/// Stamps cost the same however small the top level is, so a stamped base never has less than this.
pub(crate) const MIN_BASE_RATE: Rate = Rate(160_000);

const SHADES: [u8; 2] = [16, 235];
const NO_COLOUR: u8 = 128;

/// Stamps the picture of a track: a tile, or every tile's cell of the base.
pub(crate) fn burn(picture: &mut Picture, layout: Layout, track: Track, frame: Frame) {
    let bits = (frame % 4096) | 1 << 14;
    if let Some((_, level)) = track.tile() {
        burn_cell(picture, [0.0, 0.0, 1.0, 1.0], bits | (level as u32 + 1) << 12);
    } else {
        for tile in layout.tiles() {
            burn_cell(picture, layout.rect(tile), bits);
        }
    }
}

fn burn_cell(picture: &mut Picture, [left, top, right, bottom]: [f64; 4], bits: u32) {
    let size = picture.size();
    for (plane, samples) in picture.planes_mut().into_iter().enumerate() {
        let size = size.of_plane(plane);
        let span = |square: usize, from: f64, to: f64, of: usize| {
            let edge = |nth| ((from + (to - from) * nth as f64 / 8.0) * of as f64).round() as usize;
            edge(square + 2)..edge(square + 3)
        };
        for bit in 0..16 {
            let shade = if plane == 0 { SHADES[(bits >> bit) as usize & 1] } else { NO_COLOUR };
            for row in span(bit / 4, top, bottom, size.height) {
                samples[row * size.width..][span(bit % 4, left, right, size.width)].fill(shade);
            }
        }
    }
}

/// The frame, modulo 4096, and the level that a tile is stamped with; no level for the base.
pub fn read(picture: &Picture) -> (Frame, Option<Level>) {
    let size = picture.size();
    let centre = |square: usize, of: usize| (2 * square + 5) * of / 16;
    let bits = (0..14).fold(0, |bits, bit| {
        let pixel = centre(bit / 4, size.height) * size.width + centre(bit % 4, size.width);
        bits | u32::from(picture.planes()[0][pixel] > 128) << bit
    });
    (bits % 4096, (bits >> 12).checked_sub(1).map(|level| Level::ALL[level as usize]))
}
