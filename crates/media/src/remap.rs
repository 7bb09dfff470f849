//! Turning a picture in one projection into part of a picture in another.

use glam::Vec3;
use panorelay_proto::sphere::{Layout, Projection, Tile};

use crate::format::directions_in;
use crate::picture::mix;
use crate::{Picture, Size};

/// For each pixel of one tile, where it lies in a whole picture of another projection.
pub(crate) struct Remap {
    /// For brightness and for colour: across and down, in 256ths of a sample.
    places: [Vec<[u32; 2]>; 2],
}

impl Remap {
    /// From a whole picture of the size and projection `from`, to a `size`d tile of `layout`.
    pub fn new(from: (Projection, Size), layout: Layout, tile: usize, size: Size) -> Self {
        Self::of_rect(from, layout.projection, layout.rect(Tile(tile as u8)), size)
    }

    /// Maps from a whole picture to any rectangle of a picture in the projection `to`.
    pub fn of_rect(from: (Projection, Size), to: Projection, rect: [f64; 4], size: Size) -> Self {
        let places = [0, 1].map(|plane| {
            let whole = from.1.of_plane(plane);
            let place = |direction| place(from.0, whole, direction);
            directions_in(to, rect, size.of_plane(plane)).map(place).collect()
        });
        Self { places }
    }

    pub fn apply(&self, from: &Picture, to: &mut Picture) {
        for (plane, (to, samples)) in to.planes_mut().into_iter().zip(from.planes()).enumerate() {
            let stride = from.size().of_plane(plane).width;
            for (to, &[x, y]) in to.iter_mut().zip(&self.places[plane.min(1)]) {
                let around = &samples[(y >> 8) as usize * stride + (x >> 8) as usize..];
                let row = |at: usize| mix(around[at].into(), around[at + 1].into(), x as i32 & 255);
                *to = mix(row(0), row(stride), y as i32 & 255) as u8;
            }
        }
    }
}

/// Where a direction falls, kept far enough inside the picture that four samples surround it. A
/// cube's two strips are not neighbours on the sphere, so it also keeps to its own.
fn place(projection: Projection, size: Size, direction: Vec3) -> [u32; 2] {
    let [across, down] = projection.place(direction);
    let rows = match projection {
        Projection::Erp => 0..size.height,
        Projection::Eac if down < 0.5 => 0..size.height / 2,
        Projection::Eac => size.height / 2..size.height,
    };
    [(across, size.width, 0..size.width), (down, size.height, rows)].map(|(at, of, within)| {
        let at = ((at * of as f32 - 0.5) * 256.0) as u32;
        at.clamp(within.start as u32 * 256, (within.end as u32 - 1) * 256 - 1)
    })
}
