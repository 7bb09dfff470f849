//! The sizes and rates of a take's tracks, from the width of the sphere.

use panorelay_proto::quantity::Rate;
use panorelay_proto::sphere::{Layout, Projection};
use panorelay_proto::take::{Pictures, Take};
use panorelay_proto::unit::{Level, TakeId};

use crate::{Error, Size};

/// Each level's resolution, lowest first, and the base's, as a share of the top level's.
const LEVEL_SCALES: [f64; 3] = [1.0 / 3.0, 2.0 / 3.0, 1.0];
const BASE_SCALE: f64 = 1.0 / 6.0;
/// Each level's rate, lowest first, and the base's, as a share of the top level's.
const LEVEL_SHARES: [f64; 3] = [0.16, 0.373, 1.0];
const BASE_SHARE: f64 = 1.0 / 60.0;
/// What 8K at 30 frames/s is given.
const RATE_AT_8K: Rate = Rate::mbps(60.0);
/// Smaller pictures have more detail in each pixel: rate grows as this power of pixels a second.
const RATE_EXPONENT: f64 = 0.75;
/// The low level must still hold one macroblock.
const MIN_TILE_SIDE: usize = 48;
/// H.264's level 5.2, beyond which neither OpenH264 nor most decoders go.
const MAX_PICTURE: Size = Size { width: 4096, height: 2304 };
/// High profile, level 5.2. Each keyframe states the lower level that its own track needs.
const CODEC: &str = "avc1.640034";

/// What a camera sends.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Format {
    /// How the sphere is tiled.
    pub layout: Layout,
    /// Pixels around the horizon at the top level: 3840 for 4K.
    pub width: usize,
    /// Frames a second.
    pub fps: f64,
    /// The whole sphere's rate at the top level; none for the usual rate at this size.
    pub top_rate: Option<Rate>,
}

impl Format {
    /// One tile at the top level.
    pub fn tile(&self) -> Size {
        let width = match self.layout.projection {
            Projection::Erp => self.width,
            Projection::Eac => self.width * 3 / 4,
        };
        let side = |whole: usize, cells: u16| whole / usize::from(cells) / 2 * 2;
        Size {
            width: side(width, self.layout.columns),
            height: side(self.width / 2, self.layout.rows),
        }
    }

    /// One tile at a level, or its cell of the base.
    pub(crate) fn tile_at(&self, level: Option<Level>) -> Size {
        let scale = level.map_or(BASE_SCALE, |level| LEVEL_SCALES[level.index()]);
        let side = |top: usize| (top as f64 * scale / 2.0).round() as usize * 2;
        Size { width: side(self.tile().width), height: side(self.tile().height) }
    }

    /// All tiles at a level together, or the base.
    pub fn whole(&self, level: Option<Level>) -> Size {
        let (tile, Layout { columns, rows, .. }) = (self.tile_at(level), self.layout);
        Size { width: tile.width * usize::from(columns), height: tile.height * usize::from(rows) }
    }

    /// The same at a smaller width, with a rate to suit.
    pub(crate) fn narrowed(&self, width: usize) -> Self {
        let share = (width as f64 / self.width as f64).powf(2.0 * RATE_EXPONENT);
        Self { width, top_rate: self.top_rate.map(|rate| rate * share), ..*self }
    }

    /// Whether every track has a size that can be encoded.
    pub fn check(&self) -> Result<(), Error> {
        let (tile, base) = (self.tile(), self.whole(None));
        let fits =
            |size: Size| size.width <= MAX_PICTURE.width && size.height <= MAX_PICTURE.height;
        if tile.width.min(tile.height) < MIN_TILE_SIDE || base.width.min(base.height) < 16 {
            Err(Error::TileSize(tile, "small"))
        } else if !fits(tile) || !fits(base) {
            Err(Error::TileSize(tile, "large"))
        } else {
            Ok(())
        }
    }

    /// What a camera with this format declares.
    pub fn take(&self, id: TakeId, sound: bool) -> Take {
        let pixel_rate = self.whole(Some(Level::Top)).area() as f64 * self.fps;
        let usual = RATE_AT_8K * (pixel_rate / (7680.0 * 3840.0 * 30.0)).powf(RATE_EXPONENT);
        let top_rate = self.top_rate.unwrap_or(usual);
        let px = |size: Size| [size.width as u16, size.height as u16];
        let pictures = Pictures {
            codec: CODEC.into(),
            base_px: px(self.whole(None)),
            tile_px: Level::ALL.map(|level| px(self.tile_at(Some(level)))),
        };
        Take {
            id,
            layout: self.layout,
            fps: self.fps,
            base_rate: top_rate * BASE_SHARE,
            level_rates: LEVEL_SHARES.map(|share| top_rate * share),
            pictures: Some(pictures),
            sound,
        }
    }
}

/// Where a point of a tile lies in the whole picture. Both run from 0 to 1, across and down.
pub(crate) fn place_in_whole(layout: Layout, tile: usize, [across, down]: [f64; 2]) -> [f64; 2] {
    let columns = usize::from(layout.columns);
    [
        ((tile % columns) as f64 + across) / columns as f64,
        ((tile / columns) as f64 + down) / f64::from(layout.rows),
    ]
}

/// The direction that each pixel of a tile shows, row by row.
pub(crate) fn directions(
    layout: Layout,
    tile: usize,
    size: Size,
) -> impl Iterator<Item = glam::Vec3> {
    (0..size.area()).map(move |pixel| {
        let centre = |at: usize, of: usize| (at as f64 + 0.5) / of as f64;
        let within =
            [centre(pixel % size.width, size.width), centre(pixel / size.width, size.height)];
        layout.projection.direction(place_in_whole(layout, tile, within).map(|at| at as f32))
    })
}
