//! Makes an equirectangular picture of another, given where in that one each direction is seen.

use glam::Vec3;
use panorelay_proto::sphere::Projection;
use rayon::prelude::*;

use crate::picture::mix;
use crate::{Picture, Size};

/// Across and down a picture, each from 0 to 1.
pub type Place = [f32; 2];

/// Where a direction is seen.
pub struct Sight {
    pub place: Place,
    /// Where it is seen a second time, and the share that this has in the blend.
    pub overlap: Option<(Place, f32)>,
}

/// Where one output sample is read: the first of the four around it, and the way to the last in 256ths.
#[derive(Clone, Copy, Default)]
struct Tap {
    index: u32,
    share: [u8; 2],
    is_seen: bool,
}

/// How one plane is made.
struct Table {
    taps: Vec<Tap>,
    /// For samples that are seen twice: their index, their second place, and its weight in 256ths.
    overlaps: Vec<(usize, Tap, u8)>,
}

/// The mapping for pictures of one size. What they do not see is black.
pub struct Warp {
    size: Size,
    /// For brightness and for colour.
    tables: [Table; 2],
}

impl Warp {
    /// Each side of `from` must be at least 4.
    pub fn new(from: Size, to: Size, sight: impl Fn(Vec3) -> Option<Sight> + Sync) -> Self {
        let table = |plane| Table::new(from.of_plane(plane), to.of_plane(plane), &sight);
        Self { size: to, tables: [0, 1].map(table) }
    }

    /// The size of the pictures that it makes.
    pub fn size(&self) -> Size {
        self.size
    }

    pub fn apply(&self, picture: &Picture, output: &mut Picture) {
        for (plane, (to, from)) in output.planes_mut().into_iter().zip(picture.planes()).enumerate()
        {
            let (table, black) = (&self.tables[plane.min(1)], if plane == 0 { 16 } else { 128 });
            let [stride, width] = [picture.size(), self.size].map(|it| it.of_plane(plane).width);
            let read = |tap: &Tap| {
                let around = &from[tap.index as usize..];
                let row =
                    |at: usize| mix(around[at].into(), around[at + 1].into(), tap.share[0].into());
                mix(row(0), row(stride), tap.share[1].into())
            };
            to.par_chunks_mut(width).zip(table.taps.par_chunks(width)).for_each(|(row, taps)| {
                for (sample, tap) in row.iter_mut().zip(taps) {
                    *sample = if tap.is_seen { read(tap) as u8 } else { black };
                }
            });
            for (index, tap, weight) in &table.overlaps {
                to[*index] = mix(to[*index].into(), read(tap), (*weight).into()) as u8;
            }
        }
    }
}

impl Table {
    fn new(from: Size, to: Size, sight: &(impl Fn(Vec3) -> Option<Sight> + Sync)) -> Self {
        let tap = |[across, down]: Place| {
            let [x, y] = [(across, from.width as f32), (down, from.height as f32)]
                .map(|(at, side)| (at * side - 0.5).clamp(0.0, side - 1.01));
            let index = y as u32 * from.width as u32 + x as u32;
            Tap { index, share: [x, y].map(|at| (at.fract() * 256.0) as u8), is_seen: true }
        };
        let mut taps = vec![Tap::default(); to.area()];
        let overlaps = taps.par_iter_mut().enumerate().filter_map(|(index, first)| {
            let centre = |at: usize, of: usize| (at as f32 + 0.5) / of as f32;
            let place = [centre(index % to.width, to.width), centre(index / to.width, to.height)];
            let Sight { place, overlap } = sight(Projection::Erp.direction(place))?;
            *first = tap(place);
            overlap.map(|(place, share)| (index, tap(place), (share * 256.0) as u8))
        });
        Self { overlaps: overlaps.collect(), taps }
    }
}
