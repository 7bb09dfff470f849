//! Which tiles are drawn when more have arrived than the device has decoders for.
//!
//! The relay keeps to the limit in what it plans for the view. But frames that it sent under an earlier
//! plan still arrive, and so do the chains of tiles that it keeps ready beside the view.

use panorelay_proto::sphere::{Gaze, Layout};
use panorelay_proto::trigonometry::tan;
use panorelay_proto::unit::Level;

/// The viewport is sampled at so many points along each side, from edge to edge.
const SAMPLES: usize = 13;

/// Leaves a level only to the `most` tiles that cover most of the viewport.
pub(super) fn keep_largest(
    levels: &mut [Option<Level>],
    most: usize,
    layout: Layout,
    gaze: Gaze,
    fov_deg: [u8; 2],
) {
    let excess = levels.iter().flatten().count().saturating_sub(most);
    if excess == 0 {
        return;
    }
    let [wide, tall] = fov_deg.map(|fov| tan(f32::from(fov.min(170)).to_radians() / 2.0));
    let (forward, right) = (gaze.direction(), Gaze::new(gaze.yaw_deg + 90.0, 0.0).direction());
    let (up, mut hits) = (forward.cross(right), [0_u16; Layout::MAX_TILES]);
    let offset = |step: usize| 2.0 * step as f32 / (SAMPLES - 1) as f32 - 1.0;
    for point in 0..SAMPLES * SAMPLES {
        let (x, y) = (offset(point % SAMPLES) * wide, offset(point / SAMPLES) * tall);
        hits[layout.tile_at((forward + right * x + up * y).normalize()).index()] += 1;
    }
    for _ in 0..excess {
        let drawn = (0..levels.len()).filter(|&tile| levels[tile].is_some());
        if let Some(smallest) = drawn.min_by_key(|&tile| hits[tile]) {
            levels[smallest] = None;
        }
    }
}
