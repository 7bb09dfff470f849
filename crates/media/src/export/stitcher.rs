//! One take's recorded tiles, of whatever level, decoded and joined into an equirectangular picture.

use std::collections::VecDeque;

use bytes::Bytes;
use panorelay_proto::sphere::Projection;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Level, MAX_CHAIN_FRAMES, Track, Unit};
use rayon::prelude::*;

use crate::format::mosaic_size;
use crate::remap::Remap;
use crate::{Codec, Decoder, Error, Picture, Size};

/// Decodes the base, or one tile at whichever level each frame has it.
struct TrackDecoder {
    /// The track that it last decoded.
    track: Track,
    codec: Codec,
    decoder: Decoder,
    /// The most pixels that a picture may have.
    max_area: usize,
    /// The frames decoded since the last keyframe, as far back as a parent can lie.
    decoded: VecDeque<Frame>,
    keyframe: Bytes,
    /// The units that wait to be decoded, from a keyframe on if there is one among them.
    waiting: Vec<Unit>,
    /// Whether the last of those is of the latest frame.
    is_current: bool,
}

struct TileDecoder {
    decoder: TrackDecoder,
    /// The tile at the size that it has in the whole picture, and where it lies there.
    cell: Picture,
    corner: [usize; 2],
}

pub struct Stitcher {
    tiles: Vec<TileDecoder>,
    /// For the frames that were recorded without tiles.
    base: TrackDecoder,
    has_tiles: bool,
    /// The tiles side by side, in the take's projection.
    whole: Picture,
    /// For a cube, each band of rows of the output, with the way to fill it.
    bands: Vec<(Remap, Picture)>,
}

/// Pixels around the horizon of a take's source.
pub fn source_width(take: &Take) -> Result<usize, Error> {
    let width = usize::from(take.coded_pictures().ok_or(Error::NoPictures)?.width);
    if (32..=Size::MAX_SIDE).contains(&width) {
        Ok(width)
    } else {
        Err(Error::Codec(format!("a take declares a width of {width} pixels")))
    }
}

impl Stitcher {
    /// For pictures of `size`, whose height must be a multiple of 4.
    pub fn new(take: &Take, size: Size) -> Result<Self, Error> {
        let (layout, projection) = (take.layout, take.layout.projection);
        let codec = Codec::of(take)?;
        let across = if projection == Projection::Eac { 0.75 } else { 1.0 };
        let whole = mosaic_size(layout, size.scaled([across, 1.0]));
        let tiles = layout.tiles().map(|tile| {
            let (corner, size) = whole.cell(layout.rect(tile));
            if size.area() == 0 {
                return Err(Error::TileSize(size, "small"));
            }
            let decoder = TrackDecoder::new(Track::of(tile, Level::Top), codec, size)?;
            Ok(TileDecoder { decoder, cell: Picture::new(size), corner })
        });
        let band = Size { height: 4, ..size };
        let bands = if projection == Projection::Eac { size.height / band.height } else { 0 };
        let band = |nth: usize| {
            let rect = [0.0, nth as f64 / bands as f64, 1.0, (nth + 1) as f64 / bands as f64];
            (Remap::of_rect((projection, whole), Projection::Erp, rect, band), Picture::new(band))
        };
        Ok(Self {
            tiles: tiles.collect::<Result<_, Error>>()?,
            base: TrackDecoder::new(Track::BASE, codec, whole)?,
            has_tiles: false,
            whole: Picture::new(whole),
            bands: (0..bands).into_par_iter().map(band).collect(),
        })
    }

    /// Takes the units of the next frame. They are decoded only if it is painted, or a later one that needs them.
    pub fn add(&mut self, units: &[&Unit]) {
        self.has_tiles = units.iter().any(|unit| !unit.header.track.is_essential());
        self.base.add(units);
        self.tiles.iter_mut().for_each(|tile| tile.decoder.add(units));
    }

    /// Decodes those of the latest frame's units that can be. If that is every tile, or the base of a frame
    /// without tiles, paints `picture` and returns true.
    pub fn paint(&mut self, picture: &mut Picture) -> Result<bool, Error> {
        let (base, tiles) = rayon::join(
            || self.base.decode(),
            || self.tiles.par_iter_mut().map(TileDecoder::paint).collect::<Result<Vec<_>, _>>(),
        );
        let is_direct = self.bands.is_empty() && self.whole.size() == picture.size();
        let whole = if is_direct { &mut *picture } else { &mut self.whole };
        match (base?, tiles?.contains(&false)) {
            (_, false) => self.tiles.iter().for_each(|tile| whole.paste(&tile.cell, tile.corner)),
            (Some(base), _) if !self.has_tiles => whole.scale_from(&base),
            _ => return Ok(false),
        }
        if self.bands.is_empty() && !is_direct {
            picture.scale_from(&self.whole);
        }
        self.bands.par_iter_mut().for_each(|(remap, band)| remap.apply(&self.whole, band));
        for (nth, (_, band)) in self.bands.iter().enumerate() {
            picture.paste(band, [0, nth * band.size().height]);
        }
        Ok(true)
    }
}

impl TrackDecoder {
    /// For a track that is shown at `size`. Its pictures may be well larger, but not at will.
    fn new(track: Track, codec: Codec, size: Size) -> Result<Self, Error> {
        let max_area = 4 * (size.width + 64) * (size.height + 64);
        Ok(Self {
            track,
            codec,
            decoder: Decoder::new(codec)?,
            max_area,
            decoded: VecDeque::new(),
            keyframe: Bytes::new(),
            waiting: Vec::new(),
            is_current: false,
        })
    }

    /// Takes those of a frame's units that are its own, any ancestors that the frame carries first.
    fn add(&mut self, units: &[&Unit]) {
        let area = |track: Track| track.tile().map_or(Err(track), |(tile, _)| Ok(tile));
        self.is_current = false;
        for &unit in units.iter().filter(|it| area(it.header.track) == area(self.track)) {
            let is_later = |last: &Unit| last.header.frame < unit.header.frame;
            if unit.header.parent.is_none() && self.waiting.last().is_some_and(is_later) {
                self.waiting.clear();
            }
            self.waiting.push(unit.clone());
            self.is_current = true;
        }
    }

    /// Decodes what waits. Returns the latest frame's picture, if its chain is whole and can be decoded.
    fn decode(&mut self) -> Result<Option<Picture>, Error> {
        let mut picture = None;
        for Unit { header, bytes } in &std::mem::take(&mut self.waiting) {
            if std::mem::replace(&mut self.track, header.track) != header.track {
                self.decoded.clear();
            }
            picture = None;
            let is_new = self.decoded.front().is_none_or(|&newest| header.frame > newest);
            if is_new && header.parent.is_none_or(|parent| self.decoded.contains(&parent)) {
                let has_skipped = self.decoded.front().is_some_and(|&it| it + 1 < header.frame);
                if header.parent.is_none() {
                    self.keyframe = bytes.clone();
                } else if header.is_refresh() && has_skipped {
                    // A refresh frame may follow only its keyframe, or the frames just before it.
                    self.decoder.decode_within(&self.keyframe, self.max_area).ok();
                }
                let kept = if header.parent.is_some() { MAX_CHAIN_FRAMES as usize } else { 0 };
                self.decoded.truncate(kept);
                self.decoded.push_front(header.frame);
                picture = self.decoder.decode_within(bytes, self.max_area).ok();
                if picture.is_none() {
                    // The decoder may be in any state, so the track goes on at its next keyframe.
                    (self.decoder, self.decoded) = (Decoder::new(self.codec)?, VecDeque::new());
                }
            }
        }
        Ok(picture.filter(|_| self.is_current))
    }
}

impl TileDecoder {
    /// Whether the latest frame has a decodable unit of this tile. If so, it is now in the cell.
    fn paint(&mut self) -> Result<bool, Error> {
        let Some(picture) = self.decoder.decode()? else { return Ok(false) };
        match picture.size() == self.cell.size() {
            true => self.cell = picture,
            false => self.cell.scale_from(&picture),
        }
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sample;
    use panorelay_proto::unit::is_refresh;

    use super::*;
    use crate::codec::Layers;
    use crate::codec::tests::noise;

    #[test]
    fn a_still_tile_goes_on_at_the_next_refresh_frame_after_a_gap_of_any_length() {
        let (size, track, codec) = (Size { width: 32, height: 32 }, Track(5), Codec::H264);
        let mut encoder = codec.encoder_with(size, 30.0, Layers(3), true).unwrap();
        let units = Vec::from_iter((0..=100).map(|frame| {
            if is_refresh(frame) {
                encoder.refresh().unwrap();
            }
            let mut picture = noise(size, 1);
            picture.bytes_mut()[frame as usize..][..99].fill(128);
            let bytes = encoder.encode(&picture, frame, 30.0).unwrap().bytes.into();
            Unit { bytes, ..sample::still_unit(track, frame) }
        }));
        let last_after = |seen: usize| {
            let mut decoder = TrackDecoder::new(track, codec, size).unwrap();
            let fed = units[..seen].iter().chain(units.last());
            Vec::from_iter(fed.map(|unit| {
                decoder.add(&[unit]);
                decoder.decode().unwrap().unwrap()
            }))
            .pop()
        };
        let watched = last_after(100);
        assert!((1..100).all(|seen| last_after(seen) == watched));
    }
}
