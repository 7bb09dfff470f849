//! Painted surfaces: drawing them once, and reading them at any distance.

use fontdue::Font;
use glam::{Vec2, Vec3, vec2};
use rayon::prelude::*;

use crate::picture::mix;

/// Red, green and blue from 0 to 1.
pub type Colour = Vec3;

/// A colour written as on the web.
pub const fn rgb(hex: u32) -> Colour {
    let [_, red, green, blue] = hex.to_be_bytes();
    Vec3::new(red as f32 / 255.0, green as f32 / 255.0, blue as f32 / 255.0)
}

/// Y, U, V and opacity.
pub type Texel = [u8; 4];
/// Where a texel keeps its opacity.
pub const OPACITY: usize = 3;

/// A colour in BT.709's limited range.
pub fn texel(colour: Colour, opacity: f32) -> Texel {
    let colour = colour.clamp(Vec3::ZERO, Vec3::ONE);
    let y = colour.dot(Vec3::new(0.2126, 0.7152, 0.0722));
    let (u, v) = ((colour.z - y) / 1.8556, (colour.x - y) / 1.5748);
    [16.5 + 219.0 * y, 128.5 + 224.0 * u, 128.5 + 224.0 * v, 255.0 * opacity].map(|it| it as u8)
}

/// A surface at one resolution. Its rows wrap around, and their length is a power of two.
pub struct Sheet {
    /// With the first column again after the last, and the last row twice, so that every texel
    /// has a neighbour to the right and below.
    texels: Vec<Texel>,
    pub width: usize,
    pub height: usize,
}

impl Sheet {
    fn new(width: usize, height: usize, texel: impl Fn(usize, usize) -> Texel + Sync) -> Self {
        let mut texels = vec![[0; 4]; (width + 1) * (height + 1)];
        texels.par_chunks_mut(width + 1).enumerate().for_each(|(y, row)| {
            for (x, slot) in row.iter_mut().enumerate() {
                *slot = texel(x & (width - 1), y.min(height - 1));
            }
        });
        Self { texels, width, height }
    }

    /// Reads any channel at a point, which is given in 256ths of a texel.
    #[inline(always)]
    pub fn sample(&self, x: u32, y: u32) -> impl Fn(usize) -> i32 {
        let (column, stride) = ((x >> 8) as usize & (self.width - 1), self.width + 1);
        let around = &self.texels[(y >> 8) as usize * stride + column..][..stride + 2];
        let (x, y) = (x as i32 & 255, y as i32 & 255);
        move |channel| {
            let row = |at: usize| {
                let (left, right) = (i32::from(around[at][channel]), around[at + 1][channel]);
                (left << 8) + (i32::from(right) - left) * x
            };
            ((row(0) << 8) + (row(stride) - row(0)) * y + (1 << 15)) >> 16
        }
    }

    /// The same surface with half as many texels along its rows, and perhaps half as many rows.
    pub fn halved(&self, rows_too: bool) -> Self {
        let rows = usize::from(rows_too);
        Self::new(self.width / 2, self.height >> rows, |x, y| {
            let between = self.sample((x << 9 | 128) as u32, (y << (8 + rows) | rows << 7) as u32);
            std::array::from_fn(|channel| between(channel) as u8)
        })
    }
}

/// A sheet being painted, in metres from its top left corner.
pub struct Canvas {
    texels: Vec<Texel>,
    width: usize,
    /// Texels to the metre, each way.
    density: Vec2,
}

impl Canvas {
    /// So many texels that cover `metres`, with nothing on them yet but a clear `tint`.
    pub fn new([width, height]: [usize; 2], metres: Vec2, tint: Colour) -> Self {
        let density = vec2(width as f32, height as f32) / metres;
        Self { texels: vec![texel(tint, 0.0); width * height], width, density }
    }

    pub fn finish(self) -> Sheet {
        let Self { texels, width, .. } = self;
        Sheet::new(width, texels.len() / width, |x, y| texels[y * width + x])
    }

    /// Paints a rectangle with the colour and opacity that `brush` gives for each offset from its
    /// centre.
    pub fn paint(
        &mut self,
        centre: Vec2,
        size: Vec2,
        brush: impl Fn(Vec2) -> (Colour, f32) + Sync,
    ) {
        let [from, to] = [-0.5, 0.5].map(|side| ((centre + size * side) * self.density).round());
        let columns = from.x as usize..(to.x as usize).min(self.width);
        let rows = self.texels.par_chunks_mut(self.width).enumerate();
        rows.take(to.y as usize).skip(from.y as usize).for_each(|(y, row)| {
            for x in columns.clone() {
                let (colour, opacity) =
                    brush((vec2(x as f32, y as f32) + 0.5) / self.density - centre);
                cover(&mut row[x], texel(colour, 1.0), (opacity * 256.0) as i32);
            }
        });
    }

    /// Paints a rectangle in one colour.
    pub fn fill(&mut self, centre: Vec2, size: Vec2, colour: Colour) {
        self.paint(centre, size, |_| (colour, 1.0));
    }

    /// Writes a line of text, `size` metres to the em. Texels must be about square.
    pub fn write(&mut self, font: &Font, text: &str, centre: Vec2, size: f32, colour: Colour) {
        let (px, ink) = (size * self.density.y, texel(colour, 1.0));
        let glyphs: Vec<_> = text.chars().map(|letter| font.rasterize(letter, px)).collect();
        let width: f32 = glyphs.iter().map(|(metrics, _)| metrics.advance_width).sum();
        let mut pen = centre * self.density + vec2(-width / 2.0, 0.36 * px);
        for (metrics, coverage) in glyphs {
            let left = (pen.x.round() as i32 + metrics.xmin) as usize;
            let top = (pen.y as i32 - metrics.ymin) as usize - metrics.height;
            for (at, coverage) in coverage.into_iter().enumerate() {
                let (x, y) = (left + at % metrics.width, top + at / metrics.width);
                cover(&mut self.texels[y * self.width + x], ink, coverage.into());
            }
            pen.x += metrics.advance_width;
        }
    }
}

fn cover(texel: &mut Texel, ink: Texel, share: i32) {
    for (old, new) in texel.iter_mut().zip(ink) {
        *old = mix((*old).into(), new.into(), share.clamp(0, 256)) as u8;
    }
}
