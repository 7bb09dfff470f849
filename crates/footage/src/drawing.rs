//! Views drawn as the player draws them: each pixel is read from its tile's decoded picture, or
//! else from the base, with bilinear interpolation that is clamped at the picture's edges.

use panorelay_media::Picture;
use panorelay_proto::sphere::{Layout, Projection, Tile, Vec3};
use rayon::prelude::*;

use crate::cells::psnr_db;
use crate::texture::Texture;
use crate::view::View;

/// Where a direction falls in a tiled sphere.
#[derive(Clone, Copy)]
pub(crate) struct Spot {
    pub tile: Tile,
    /// Across and down the tile's picture.
    pub in_tile: [f32; 2],
    /// Across and down the base's picture.
    pub in_base: [f32; 2],
}

impl Spot {
    pub fn of(layout: Layout, direction: Vec3) -> Self {
        let (tile, [across, down]) =
            (layout.tile_at(direction), layout.projection.place(direction));
        let [left, top, right, bottom] = layout.rect(tile).map(|edge| edge as f32);
        let in_tile = [(across - left) / (right - left), (down - top) / (bottom - top)];
        Self { tile, in_tile, in_base: [across, down] }
    }
}

/// One frame, decoded.
pub enum Sphere<'a> {
    /// One equirectangular picture: the source, or a rival.
    Whole(&'a Picture),
    /// The base, and whichever tiles cover it.
    Tiled {
        /// How it is tiled.
        layout: Layout,
        /// The base.
        base: Picture,
        /// By their numbers.
        tiles: Vec<Option<Picture>>,
    },
}

impl Sphere<'_> {
    /// Draws a view that has so many pixels across and down.
    pub fn draw(&self, view: View, size: [usize; 2]) -> Drawing {
        let pixel = |index: usize| {
            let (picture, place) =
                self.find(view.direction([index % size[0], index / size[0]], size));
            [0, 1, 2].map(|plane| Texture::of(picture, plane).at(place))
        };
        Drawing { size, pixels: (0..size[0] * size[1]).into_par_iter().map(pixel).collect() }
    }

    /// The picture that shows a direction, and where in it.
    fn find(&self, direction: Vec3) -> (&Picture, [f32; 2]) {
        match self {
            Self::Whole(picture) => (picture, Projection::Erp.place(direction)),
            Self::Tiled { layout, base, tiles } => {
                let spot = Spot::of(*layout, direction);
                match &tiles[spot.tile.index()] {
                    Some(picture) => (picture, spot.in_tile),
                    None => (base, spot.in_base),
                }
            }
        }
    }
}

/// A view's pixels.
pub struct Drawing {
    size: [usize; 2],
    /// Y, Cb and Cr, row by row.
    pixels: Vec<[f32; 3]>,
}

impl Drawing {
    /// The PSNR of its luma against another drawing of its size, in dB.
    pub fn psnr_db(&self, other: &Self) -> f32 {
        let pairs = self.pixels.iter().zip(&other.pixels);
        let error: f64 = pairs.map(|(a, b)| f64::from(a[0] - b[0]).powi(2)).sum();
        psnr_db((error / self.pixels.len() as f64) as f32)
    }

    /// A PNG with this drawing on the left, and another of its size on the right.
    pub fn png_beside(&self, other: &Self) -> Vec<u8> {
        const GAP: [[u8; 3]; 8] = [[255; 3]; 8];
        let ([width, height], mut rgb, mut png) = (self.size, Vec::new(), Vec::new());
        for (left, right) in self.pixels.chunks(width).zip(other.pixels.chunks(width)) {
            rgb.extend(left.iter().map(bt709).chain(GAP).chain(right.iter().map(bt709)).flatten());
        }
        let mut encoder =
            png::Encoder::new(&mut png, (2 * width + GAP.len()) as u32, height as u32);
        encoder.set_color(png::ColorType::Rgb);
        let written = encoder.write_header().and_then(|mut writer| writer.write_image_data(&rgb));
        written.expect("writing to memory cannot fail");
        png
    }
}

/// The colour of a limited-range sample, by ITU-R BT.709.
fn bt709(&[y, cb, cr]: &[f32; 3]) -> [u8; 3] {
    let (y, cb, cr) = (1.164 * (y - 16.0), cb - 128.0, cr - 128.0);
    [y + 1.793 * cr, y - 0.213 * cb - 0.533 * cr, y + 2.112 * cb].map(|value| value.round() as u8)
}
