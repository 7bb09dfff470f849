//! Painted surfaces: drawing them once, and reading them at any distance.

use fontdue::Font;
use glam::{Vec2, Vec3, vec2};
use rayon::prelude::*;

/// Red, green and blue from 0 to 1.
pub type Colour = Vec3;

/// A colour written as on the web.
pub const fn rgb(hex: u32) -> Colour {
    let [_, red, green, blue] = hex.to_be_bytes();
    Vec3::new(red as f32 / 255.0, green as f32 / 255.0, blue as f32 / 255.0)
}

/// Y, U, V and opacity, each in 16 bits of its own so that one multiplication scales all four.
#[derive(Clone, Copy, Default)]
pub struct Ink(u64);

impl Ink {
    const LANES: u64 = 0x00ff_00ff_00ff_00ff;

    pub fn new(colour: Colour, opacity: f32) -> Self {
        let colour = colour.clamp(Vec3::ZERO, Vec3::ONE);
        let y = colour.dot(Vec3::new(0.2126, 0.7152, 0.0722));
        let (u, v) = ((colour.z - y) / 1.8556, (colour.x - y) / 1.5748);
        let lanes = [16.5 + 219.0 * y, 128.5 + 224.0 * u, 128.5 + 224.0 * v, 255.0 * opacity];
        Self(lanes.iter().rev().fold(0, |all, &lane| all << 16 | u64::from(lane as u8)))
    }

    /// Moves `share` 256ths of the way toward another.
    #[inline]
    pub fn mix(self, other: Self, share: u32) -> Self {
        let share = u64::from(share);
        Self((self.0 * (256 - share) + other.0 * share + 0x0080_0080_0080_0080) >> 8 & Self::LANES)
    }

    /// Y, U, V or opacity.
    #[inline]
    pub fn lane(self, lane: usize) -> u8 {
        (self.0 >> (16 * lane)) as u8
    }

    fn pack(self) -> u32 {
        (self.0 | self.0 >> 24) as u32
    }

    #[inline]
    fn unpack(texel: u32) -> Self {
        Self((u64::from(texel) | u64::from(texel) << 24) & Self::LANES)
    }
}

/// A surface at one resolution. Its rows wrap around, and their length is a power of two.
pub struct Sheet {
    texels: Vec<u32>,
    pub width: usize,
    pub height: usize,
}

impl Sheet {
    /// The ink at a point, given in 256ths of a texel.
    #[inline]
    pub fn sample(&self, x: u32, y: u32) -> Ink {
        let columns = [x >> 8, (x >> 8) + 1].map(|column| column as usize & (self.width - 1));
        let [upper, lower] = [y >> 8, (y >> 8) + 1].map(|row| {
            let row = (row as usize).min(self.height - 1) * self.width;
            let [left, right] = columns.map(|column| Ink::unpack(self.texels[row + column]));
            left.mix(right, x & 255)
        });
        upper.mix(lower, y & 255)
    }

    /// Whether the texel at a point can be seen through.
    #[inline]
    pub fn is_clear(&self, x: u32, y: u32) -> bool {
        let texel = self.texels.get((y >> 8) as usize * self.width + (x >> 8) as usize);
        texel.is_none_or(|&texel| Ink::unpack(texel).lane(3) == 0)
    }

    /// The same surface with half as many texels along its rows, across them, or both.
    pub fn halved(&self, along: bool, across: bool) -> Self {
        let (along, across) = (usize::from(along), usize::from(across));
        let (width, height) = (self.width >> along, self.height >> across);
        let texels = (0..width * height).into_par_iter().map(|at| {
            let (x, y) = ((at % width) << along, (at / width) << across);
            self.sample((x << 8 | along << 7) as u32, (y << 8 | across << 7) as u32).pack()
        });
        Self { texels: texels.collect(), width, height }
    }
}

/// A sheet being painted, in metres from its top left corner.
pub struct Canvas {
    sheet: Sheet,
    /// Texels to the metre, each way.
    density: Vec2,
}

impl Canvas {
    /// A sheet of `texels` that covers `metres`, with nothing on it yet but a clear `tint`.
    pub fn new([width, height]: [usize; 2], metres: Vec2, tint: Colour) -> Self {
        let sheet =
            Sheet { texels: vec![Ink::new(tint, 0.0).pack(); width * height], width, height };
        Self { sheet, density: vec2(width as f32, height as f32) / metres }
    }

    pub fn finish(self) -> Sheet {
        self.sheet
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
        let columns = from.x as usize..(to.x as usize).min(self.sheet.width);
        let rows = self.sheet.texels.par_chunks_mut(self.sheet.width).enumerate();
        rows.take(to.y as usize).skip(from.y as usize).for_each(|(y, row)| {
            for x in columns.clone() {
                let (colour, opacity) =
                    brush((vec2(x as f32, y as f32) + 0.5) / self.density - centre);
                cover(&mut row[x], Ink::new(colour, 1.0), (opacity * 256.0) as u32);
            }
        });
    }

    /// Paints a rectangle in one colour.
    pub fn fill(&mut self, centre: Vec2, size: Vec2, colour: Colour) {
        self.paint(centre, size, |_| (colour, 1.0));
    }

    /// Writes a line of text, `size` metres to the em. Texels must be about square.
    pub fn write(&mut self, font: &Font, text: &str, centre: Vec2, size: f32, colour: Colour) {
        let (px, ink) = (size * self.density.y, Ink::new(colour, 1.0));
        let glyphs: Vec<_> = text.chars().map(|letter| font.rasterize(letter, px)).collect();
        let width: f32 = glyphs.iter().map(|(metrics, _)| metrics.advance_width).sum();
        let mut pen = centre * self.density + vec2(-width / 2.0, 0.36 * px);
        for (metrics, coverage) in glyphs {
            let left = (pen.x.round() as i32 + metrics.xmin) as usize;
            let top = (pen.y as i32 - metrics.ymin) as usize - metrics.height;
            for (at, coverage) in coverage.into_iter().enumerate() {
                let (x, y) = (left + at % metrics.width, top + at / metrics.width);
                cover(&mut self.sheet.texels[y * self.sheet.width + x], ink, coverage.into());
            }
            pen.x += metrics.advance_width;
        }
    }
}

fn cover(texel: &mut u32, ink: Ink, share: u32) {
    *texel = Ink::unpack(*texel).mix(ink, share.min(256)).pack();
}
