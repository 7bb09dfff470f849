//! The sizes and rates of a take's tracks, from the width of the sphere.

use panorelay_proto::sphere::{Layout, Projection, Tile};
use panorelay_proto::take::{Pictures, Take};
use panorelay_proto::unit::{TakeId, USUAL_CHAIN_FRAMES, longest_keyframe_interval};
use panorelay_proto::units::Rate;

use crate::encode::params::params;
use crate::{Codec, Error, Size};

/// The base's largest resolution, as a share of the source's.
const BASE_SCALE: f64 = 1.0 / 4.0;
/// The base has at least this many bytes a frame: about what its packet's headers take anyway.
const MIN_BASE_BYTES: f64 = 100.0;
/// Smaller pictures have more detail in each pixel: rate grows as this power of pixels a second.
const RATE_EXPONENT: f64 = 0.75;
/// A smaller tile would be mostly headers.
const MIN_TILE_SIDE: usize = 32;
/// H.264's level 5.2, beyond which neither OpenH264 nor most decoders go.
const MAX_PICTURE: Size = Size { width: 4096, height: 2304 };

/// What a camera sends.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Format {
    /// How the sphere is tiled.
    pub layout: Layout,
    /// Pixels around the horizon at the source: 3840 for 4K.
    pub width: usize,
    /// Frames a second.
    pub fps: f64,
    /// The whole sphere's rate at the top level; none for the usual rate at this size.
    pub top_rate: Option<Rate>,
}

impl Format {
    /// The format for a source of this `width`, at the usual rate, with the `grid`'s edges on its pixels.
    pub fn new(grid: Layout, width: usize, fps: f64) -> Self {
        Self { layout: grid.snapped(width), width, fps, top_rate: None }
    }

    /// The whole picture at the source's resolution.
    pub fn size(&self) -> Size {
        let width = match self.layout.projection {
            Projection::Erp => self.width,
            Projection::Eac => self.width * 3 / 4,
        };
        Size { width, height: self.width / 2 }
    }

    /// One tile at the source's resolution.
    pub fn tile(&self, tile: Tile) -> Size {
        let [left, top, right, bottom] = self.layout.rect(tile);
        self.size().scaled([right - left, bottom - top])
    }

    /// The base at its largest.
    pub(crate) fn base(&self) -> Size {
        mosaic_size(self.layout, self.size().scaled([BASE_SCALE; 2]))
    }

    /// Whether every track has a size that can be encoded.
    pub fn check(&self) -> Result<(), Error> {
        let fits =
            |size: Size| size.width <= MAX_PICTURE.width && size.height <= MAX_PICTURE.height;
        for tile in self.layout.tiles().map(|tile| self.tile(tile)) {
            if tile.width.min(tile.height) < MIN_TILE_SIDE || self.base().height < 16 {
                return Err(Error::TileSize(tile, "small"));
            } else if !fits(tile) || !fits(self.base()) {
                return Err(Error::TileSize(tile, "large"));
            }
        }
        Ok(())
    }

    /// What a camera with this format declares.
    pub fn take(&self, id: TakeId, codec: Codec, sound: bool) -> Take {
        let pixel_rate = self.size().area() as f64 * self.fps;
        let params = params();
        let usual =
            params.top_bitrate * (pixel_rate / (7680.0 * 3840.0 * 30.0)).powf(RATE_EXPONENT);
        let top_rate = self.top_rate.unwrap_or(usual);
        let pictures = Pictures {
            records_low: false,
            codec: codec.webcodecs_name().into(),
            width: self.width as u16,
            chain_frames: Some(longest_keyframe_interval(self.fps))
                .filter(|&it| it > USUAL_CHAIN_FRAMES),
        };
        Take {
            id,
            layout: self.layout,
            fps: self.fps,
            base_rate: (top_rate * params.base_share)
                .max(Rate((MIN_BASE_BYTES * 8.0 * self.fps) as i64)),
            level_rates: [params.low_share, params.middle_share, 1.0].map(|share| top_rate * share),
            pictures: Some(pictures),
            sound,
        }
    }
}

/// The least size from `size` up at which the tiles' edges fall on even pixels, so that pictures of
/// the tiles join without being moved. If none is near, `size` itself.
pub(crate) fn mosaic_size(layout: Layout, size: Size) -> Size {
    // Snapped edges suit only the source's width. At any other they are within two pixels of the exact ones.
    let layout = if layout.snapped(size.width) == layout { layout } else { layout.unsnapped() };
    let rects: Vec<_> = layout.tiles().map(|tile| layout.rect(tile)).collect();
    let side = |least: usize, axis: usize| {
        let is_even = |at: f64| (at / 2.0 - (at / 2.0).round()).abs() < 1e-6;
        let suits = |&side: &usize| rects.iter().all(|rect| is_even(rect[axis + 2] * side as f64));
        (least..least + least / 2).find(suits).unwrap_or(least)
    };
    Size { width: side(size.width, 0), height: side(size.height, 1) }
}

/// The direction that each pixel of a tile shows, row by row.
pub(crate) fn directions(
    layout: Layout,
    tile: usize,
    size: Size,
) -> impl Iterator<Item = glam::Vec3> {
    directions_in(layout.projection, layout.rect(Tile(tile as u8)), size)
}

/// The direction that each pixel shows, row by row, of a rectangle of a picture.
pub(crate) fn directions_in(
    projection: Projection,
    [left, top, right, bottom]: [f64; 4],
    size: Size,
) -> impl Iterator<Item = glam::Vec3> {
    (0..size.area()).map(move |pixel| {
        let centre = |at: usize, of: usize| (at as f64 + 0.5) / of as f64;
        let across = left + (right - left) * centre(pixel % size.width, size.width);
        let down = top + (bottom - top) * centre(pixel / size.width, size.height);
        projection.direction([across as f32, down as f32])
    })
}
