//! One take's top tiles, decoded and joined into an equirectangular picture.

use panorelay_proto::sphere::{Layout, Projection};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Level, Track, Unit};
use rayon::prelude::*;

use crate::remap::Remap;
use crate::{Decoder, Error, Picture, Size};

struct TileDecoder {
    track: Track,
    decoder: Decoder,
    /// The last frames decoded, which are all that a unit can be predicted from.
    recent: [Option<Frame>; 4],
}

pub struct Stitcher {
    tiles: Vec<TileDecoder>,
    tile_size: Size,
    /// The tiles side by side, in the take's projection.
    whole: Picture,
    /// For a cube, each band of rows of the output, with the way to fill it.
    bands: Vec<(Remap, Picture)>,
}

/// The size of all of a take's top tiles together.
pub fn whole_size(take: &Take) -> Result<Size, Error> {
    let tile = Size::from(take.pictures.as_ref().ok_or(Error::NoPictures)?.tile_px[2]);
    let Layout { columns, rows, .. } = take.layout;
    let whole =
        Size { width: tile.width * usize::from(columns), height: tile.height * usize::from(rows) };
    let even = tile.width.is_multiple_of(2) && tile.height.is_multiple_of(2);
    let sane = [whole.width, whole.height].iter().all(|side| (16..=Size::MAX_SIDE).contains(side));
    if even && sane {
        Ok(whole)
    } else {
        Err(Error::Codec(format!("a take declares tiles of {tile}")))
    }
}

impl Stitcher {
    /// For pictures of `size`, whose height must be a multiple of 4.
    pub fn new(take: &Take, size: Size) -> Result<Self, Error> {
        let (whole, Layout { projection, columns, rows }) = (whole_size(take)?, take.layout);
        let tiles = take.layout.tiles().map(|tile| {
            let track = Track::of(tile, Level::Top);
            Ok(TileDecoder { track, decoder: Decoder::new()?, recent: [None; 4] })
        });
        let band = Size { height: 4, ..size };
        let bands = if projection == Projection::Eac { size.height / band.height } else { 0 };
        let banded = Layout { projection: Projection::Erp, columns: 1, rows: bands as u16 };
        let band = |nth| (Remap::new((projection, whole), banded, nth, band), Picture::new(band));
        Ok(Self {
            tiles: tiles.collect::<Result<_, Error>>()?,
            tile_size: Size {
                width: whole.width / usize::from(columns),
                height: whole.height / usize::from(rows),
            },
            whole: Picture::new(whole),
            bands: (0..bands).into_par_iter().map(band).collect(),
        })
    }

    /// Decodes those of a frame's units that can be. If that is every tile, paints `picture` and
    /// returns true.
    pub fn stitch(&mut self, units: &[&Unit], picture: &mut Picture) -> Result<bool, Error> {
        let tiles = self.tiles.par_iter_mut().map(|tile| tile.decode(units));
        let tiles = tiles.collect::<Result<Vec<_>, Error>>()?;
        let Some(tiles) = tiles.into_iter().collect::<Option<Vec<_>>>() else { return Ok(false) };
        for (cell, tile) in tiles.iter().enumerate() {
            if tile.size() != self.tile_size {
                return Err(Error::Codec(
                    "a tile is not of the size that its take declares".into(),
                ));
            }
            self.whole.paste(tile, cell);
        }
        if self.bands.is_empty() {
            picture.scale_from(&self.whole);
        }
        self.bands.par_iter_mut().for_each(|(remap, band)| remap.apply(&self.whole, band));
        for (cell, (_, band)) in self.bands.iter().enumerate() {
            picture.paste(band, cell);
        }
        Ok(true)
    }
}

impl TileDecoder {
    fn decode(&mut self, units: &[&Unit]) -> Result<Option<Picture>, Error> {
        let has_parent =
            |unit: &Unit| unit.header.parent.is_none() || self.recent.contains(&unit.header.parent);
        let unit = units.iter().find(|unit| unit.header.track == self.track && has_parent(unit));
        let Some(unit) = unit else { return Ok(None) };
        self.recent.rotate_right(1);
        self.recent[0] = Some(unit.header.frame);
        self.decoder.decode(&unit.bytes).map(Some)
    }
}
