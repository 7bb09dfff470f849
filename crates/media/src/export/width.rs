//! How wide a take really is. An export's memory grows with that, and a camera can declare anything.

use std::collections::BTreeMap;

use panorelay_proto::sphere::{Projection, Tile};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Track, Unit};

use crate::{Codec, Decoder};

/// A take is believed to be this wide whatever its pictures are: plain ones are coded small.
const ALWAYS_BELIEVED: u16 = 4096;
/// A wider one is believed up to this many times the resolution of its finest picture, as a base has.
const MOST_ENLARGED: f64 = 4.0;
/// Nor beyond this many pixels for each one that is coded, since a thin picture or a tiny tile is
/// fine at no cost. One tile of the finest layout bears out a take's full resolution.
const MOST_PIXELS_PER_CODED: f64 = 256.0;
/// No take is narrowed to less, so that every tile keeps some pixels.
const LEAST: u16 = 2048;

/// Compares the width that a take declares with its keyframes.
pub struct WidthCheck {
    take: Take,
    /// The pixels around the horizon at the finest resolution so far, on either axis.
    finest: f64,
    /// The pixels of each tile's largest picture, and of the base's.
    areas: BTreeMap<Option<Tile>, usize>,
}

impl WidthCheck {
    /// Before any of its pictures.
    pub fn new(take: Take) -> Self {
        Self { take, finest: 0.0, areas: BTreeMap::new() }
    }

    /// Whether the declared width is believed, so that no more units need be seen.
    pub fn is_settled(&self) -> bool {
        self.take.pictures.as_ref().is_none_or(|pictures| {
            pictures.width <= ALWAYS_BELIEVED || f64::from(pictures.width) <= self.borne_out()
        })
    }

    /// The most pixels around the horizon that its pictures so far bear out.
    fn borne_out(&self) -> f64 {
        let area = self.areas.values().sum::<usize>() as f64 * MOST_PIXELS_PER_CODED;
        (self.finest * MOST_ENLARGED).min((area * 2.0).sqrt())
    }

    /// Looks at a unit of any take. One that cannot be decoded shows nothing.
    pub fn see(&mut self, Unit { header, bytes }: &Unit) {
        if header.take != self.take.id || header.parent.is_some() || self.is_settled() {
            return;
        }
        let layout = self.take.layout;
        let [left, top, right, bottom] = match header.track.tile() {
            Some((tile, _)) if layout.tiles().any(|it| it == tile) => layout.rect(tile),
            None if header.track == Track::BASE => [0.0, 0.0, 1.0, 1.0],
            _ => return,
        };
        let decoded =
            Codec::of(&self.take).and_then(Decoder::new).and_then(|mut it| it.decode(bytes));
        let Ok(size) = decoded.map(|picture| picture.size()) else { return };
        let area = self.areas.entry(header.track.tile().map(|(tile, _)| tile)).or_default();
        *area = size.area().max(*area);
        // A cube's picture is three faces wide, and its horizon four.
        let around = if layout.projection == Projection::Eac { 4.0 / 3.0 } else { 1.0 };
        let by_width = size.width as f64 / (right - left) * around;
        let by_height = size.height as f64 / (bottom - top) * 2.0;
        self.finest = self.finest.max(by_width.max(by_height).round());
    }

    /// The take, no wider than its pictures bear out.
    pub fn finish(mut self) -> Take {
        let width = (self.borne_out() as u16).max(LEAST);
        if !self.is_settled()
            && let Some(pictures) = &mut self.take.pictures
        {
            pictures.width = width;
        }
        self.take
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sphere::Layout;
    use panorelay_proto::unit::{Level, TakeId, UnitId};
    use panorelay_proto::units::Time;

    use super::*;
    use crate::codec::Layers;
    use crate::export::stitcher::source_width;
    use crate::{Format, Picture, Size};

    /// The width that is exported, of a take that declares `width` and has keyframes of these sizes.
    fn believed(width: usize, keyframes: &[(Track, [usize; 2])]) -> usize {
        let layout = Layout::grid(Projection::Erp, 8, 4);
        let format = Format { layout, width, fps: 30.0, top_rate: None };
        let mut check = WidthCheck::new(format.take(TakeId(1), Codec::H264, false));
        for &(track, [width, height]) in keyframes {
            let size = Size { width, height };
            let mut encoder = Codec::H264.encoder(size, 30.0, Layers(3)).unwrap();
            let bytes = encoder.encode(&Picture::new(size), 0, 30.0).unwrap().bytes;
            let id = UnitId { track, frame: 0 };
            check.see(&Unit::seal(TakeId(1), id, None, Time(0), bytes.into()));
        }
        source_width(&check.finish()).unwrap()
    }

    #[test]
    fn a_take_of_small_pictures_is_not_believed_to_be_huge() {
        let width = believed(16_384, &[(Track::of(Tile(3), Level::Top), [96, 96])]);
        assert!(width <= 4 * 768, "an export is as wide as its take declares");
        assert!(width >= 768 && believed(16_384, &[]) <= 4096);
    }

    #[test]
    fn a_thin_picture_does_not_bear_out_a_huge_width() {
        for size in [[512, 16], [16, 512]] {
            assert!(believed(16_384, &[(Track::of(Tile(3), Level::Top), size)]) <= 4 * 768);
        }
    }

    #[test]
    fn a_wide_take_keeps_its_width_if_any_picture_bears_it_out() {
        let tile = Track::of(Tile(3), Level::Low);
        let frame = (0..32).map(|it| (Track::of(Tile(it), Level::Low), [64, 64]));
        let keyframes = Vec::from_iter(frame.chain([(tile, [64, 240]), (tile, [64, 64])]));
        assert_eq!(believed(7680, &keyframes), 7680);
        assert_eq!(believed(7680, &[(Track::BASE, [1920, 480])]), 7680);
        assert_eq!(believed(3840, &[(tile, [32, 32])]), 3840);
    }
}
