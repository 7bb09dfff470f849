//! Dual fisheye: two circular images side by side, which is what a 360 camera sends when it does
//! not stitch. It has the shape of an equirectangular picture, so only its pixels tell it apart.

use std::f32::consts::{PI, TAU};

use rayon::prelude::*;

use crate::picture::mix;
use crate::{Picture, Size};

/// Brightness below which a sample counts as unlit. Lenses flare, so it is well above black.
const DARK: u8 = 40;
/// Samples along each side of the grid that is laid over each lens's square.
const GRID: usize = 24;
/// The lenses' images are blended this far to either side of the seam, if they overlap that much.
const BLEND_DEG: f32 = 3.0;

/// Whether a picture is dual fisheye: unlit around two circles, and lit just inside their tops and
/// bottoms. None if it is too dark to tell.
pub fn recognise(picture: &Picture) -> Option<bool> {
    let lit_share = |within: &dyn Fn(f32, f32) -> bool| {
        let Size { width, height } = picture.size();
        let (mut lit, mut all) = (0, 0);
        for cell in 0..2 * GRID * GRID {
            let (column, row) = (cell % (2 * GRID), cell / (2 * GRID));
            let [x, y] = [column % GRID, row].map(|at| (2 * at + 1) as f32 / GRID as f32 - 1.0);
            if within(x.hypot(y), y) {
                let across = (2 * column + 1) * width / (4 * GRID);
                let down = (2 * row + 1) * height / (2 * GRID);
                lit += usize::from(picture.planes()[0][down * width + across] >= DARK);
                all += 1;
            }
        }
        lit as f32 / all as f32
    };
    if lit_share(&|radius, _| radius > 1.1) > 0.1 {
        return Some(false);
    }
    // A night sky and a blacked-out tripod are dark at every longitude, not only between circles.
    let is_lit = |side: f32| lit_share(&|radius, y| radius < 0.9 && y * side > 0.6) > 0.3;
    (is_lit(-1.0) || is_lit(1.0)).then_some(true)
}

/// Where one output sample is read: the first of the four around it, and the way to the last in 256ths.
#[derive(Clone, Copy)]
struct Tap {
    index: u32,
    share: [u8; 2],
}

/// How one plane is made.
struct Table {
    /// For every sample, its place in the nearer lens.
    taps: Vec<Tap>,
    /// For samples near the seam: their index, their place in the other lens, and its weight in 256ths.
    seam: Vec<(usize, Tap, u8)>,
}

/// Stitches two ideal equidistant lenses, back to back, with the front one on the left.
pub struct Stitcher {
    /// For brightness and for colour.
    tables: [Table; 2],
    output: Picture,
}

impl Stitcher {
    /// For pictures of `size` whose circles each span `fov_deg`.
    pub fn new(size: Size, fov_deg: f32) -> Self {
        let tables = [0, 1].map(|plane| Table::new(size.of_plane(plane), fov_deg.to_radians()));
        Self { tables, output: Picture::new(size) }
    }

    /// Replaces a dual fisheye picture by an equirectangular one.
    pub fn stitch(&mut self, picture: &mut Picture) {
        let planes = self.output.planes_mut().into_iter().zip(picture.planes());
        for (plane, (to, from)) in planes.enumerate() {
            let (table, stride) =
                (&self.tables[plane.min(1)], picture.size().of_plane(plane).width);
            let read = |tap: &Tap| {
                let around = &from[tap.index as usize..];
                let row =
                    |at: usize| mix(around[at].into(), around[at + 1].into(), tap.share[0].into());
                mix(row(0), row(stride), tap.share[1].into())
            };
            to.par_chunks_mut(stride).zip(table.taps.par_chunks(stride)).for_each(|(row, taps)| {
                for (sample, tap) in row.iter_mut().zip(taps) {
                    *sample = read(tap) as u8;
                }
            });
            for (index, tap, weight) in &table.seam {
                to[*index] = mix(to[*index].into(), read(tap), (*weight).into()) as u8;
            }
        }
        std::mem::swap(picture, &mut self.output);
    }
}

impl Table {
    fn new(size: Size, fov: f32) -> Self {
        let blend = BLEND_DEG.to_radians().min((fov - PI) / 2.0);
        let (width, height) = (size.width as f32, size.height as f32);
        let sample = |index: usize| {
            let longitude = (((index % size.width) as f32 + 0.5) / width - 0.5) * TAU;
            let latitude = (0.5 - ((index / size.width) as f32 + 0.5) / height) * PI;
            let (right, up) = (latitude.cos() * longitude.sin(), latitude.sin());
            let from_front = (latitude.cos() * longitude.cos()).acos();
            let tap = |centre: f32, right: f32, off_axis: f32| {
                let scale = off_axis / (fov / 2.0) / right.hypot(up).max(f32::EPSILON);
                let x = ((centre + right * scale / 4.0) * width - 0.5).clamp(0.0, width - 1.01);
                let y = ((0.5 - up * scale / 2.0) * height - 0.5).clamp(0.0, height - 1.01);
                let index = y as u32 * size.width as u32 + x as u32;
                Tap { index, share: [x, y].map(|at| (at.fract() * 256.0) as u8) }
            };
            let (front, back) = (tap(0.25, right, from_front), tap(0.75, -right, PI - from_front));
            let (near, far) = if from_front < PI / 2.0 { (front, back) } else { (back, front) };
            let from_seam = (from_front - PI / 2.0).abs();
            let weight = (128.0 * (1.0 - from_seam / blend)) as u8;
            (near, (from_seam < blend).then_some((index, far, weight)))
        };
        let all = || (0..size.area()).into_par_iter().map(sample);
        Self {
            taps: all().map(|(tap, _)| tap).collect(),
            seam: all().filter_map(|(_, seam)| seam).collect(),
        }
    }
}
