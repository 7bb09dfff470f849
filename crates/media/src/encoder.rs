//! A frame of a source, as one unit for every track of a take.

use std::cmp::Reverse;

use panorelay_proto::keyframes::{KeyframeIntervals, keyframe_budget, sharpening_budget};
use panorelay_proto::quantity::Time;
use panorelay_proto::sphere::Tile;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Header, Level, MAX_CHAIN_FRAMES, TakeId, Track, Unit, UnitId};
use rayon::prelude::*;

use crate::refinement::Budget;
use crate::track::{Encoded, TrackEncoder};
use crate::{Error, Format, Picture, Source, sound, stamp};

/// Multiples of this spread evenly from 0 to 1, and so do those of any few neighbouring tiles.
const GOLDEN_RATIO: f64 = 0.618_033_988_749_895;

/// A track, with the picture that it encodes next.
struct Lane {
    track: Track,
    picture: Picture,
    encoder: TrackEncoder,
}

/// Encodes one take, on all cores.
pub struct Encoder {
    take: Take,
    base: Lane,
    /// Each tile's levels, lowest first, and its cell of the base.
    tiles: Vec<([Lane; 3], Picture)>,
    sound: Option<sound::Encoder>,
    spacing: KeyframeIntervals,
    stamped: bool,
    next: Frame,
}

impl Encoder {
    /// Begins a take of `source`. With `stamped`, every picture carries a [`stamp`].
    pub fn new(
        id: TakeId,
        format: &Format,
        source: &mut dyn Source,
        stamped: bool,
    ) -> Result<Self, Error> {
        format.check()?;
        source.prepare(format);
        let take = format.take(id, source.has_sound());
        let lane = |track, size, rate, phase: f64| -> Result<Lane, Error> {
            let encoder = TrackEncoder::new(size, format.fps, rate, phase.fract())?;
            Ok(Lane { track, picture: Picture::new(size), encoder })
        };
        let tiles = format.layout.tiles().collect::<Vec<_>>().into_par_iter().map(|tile| {
            let phase = (tile.index() + 1) as f64 * GOLDEN_RATIO;
            let [low, middle, top] = Level::ALL.map(|level| {
                let size = format.tile_at(tile, level);
                lane(Track::of(tile, level), size, take.tile_rate(level), phase)
            });
            Ok((
                [low?, middle?, top?],
                Picture::new(format.base().cell(format.layout.rect(tile)).1),
            ))
        });
        Ok(Self {
            tiles: tiles.collect::<Result<_, Error>>()?,
            base: lane(Track::BASE, format.base(), take.base_rate, 0.0)?,
            sound: take.sound.then(sound::Encoder::new),
            spacing: KeyframeIntervals::new(&take, [None; 4]),
            take,
            stamped,
            next: 0,
        })
    }

    /// What the camera declares.
    pub fn take(&self) -> &Take {
        &self.take
    }

    /// Encodes the source's present frame, with a keyframe every `spacing` frames on each track,
    /// or as the footage calls for if there is none.
    /// The units come in the order of their tracks.
    pub fn encode(
        &mut self,
        source: &dyn Source,
        captured: Time,
        spacing: impl Into<Option<Frame>>,
    ) -> Result<Vec<Unit>, Error> {
        let (take, frame) = (self.take.id, self.next);
        let fixed = spacing.into().map(|frames| frames.clamp(1, MAX_CHAIN_FRAMES));
        self.paint(source);
        let seal = |track, parent, bytes| {
            Unit::seal(take, UnitId { track, frame }, parent, captured, bytes)
        };
        let tiles = self.tiles.iter_mut().flat_map(|(levels, _)| levels);
        let mut lanes: Vec<_> = tiles.chain([&mut self.base]).collect();
        // Threads take the largest first, so that none is left alone with a long job at the end.
        lanes.sort_by_key(|lane| Reverse(lane.picture.size().area()));
        let units = lanes.into_iter().par_bridge().map(|lane| {
            let spacing = fixed.unwrap_or_else(|| self.spacing.of(lane.track));
            let budget = |whole| Budget {
                keyframe_bytes: keyframe_budget(&self.take, lane.track, spacing, whole),
                sharpening_bytes: sharpening_budget(&self.take),
            };
            let Encoded { parent, bytes, whole_bytes } =
                lane.encoder.encode(&lane.picture, frame, spacing, budget)?;
            let unit = seal(lane.track, parent, bytes);
            Ok((Header { size: whole_bytes as u32, ..unit.header }, unit))
        });
        let (wholes, mut units): (Vec<_>, Vec<_>) = units.collect::<Result<_, Error>>()?;
        wholes.iter().for_each(|whole| self.spacing.observe(whole));
        if let Some(sound) = &mut self.sound {
            units.push(seal(Track::SOUND, None, sound.encode(source.sound())?));
        }
        units.sort_by_key(|unit| unit.header.track);
        self.next += 1;
        Ok(units)
    }

    /// Fills every lane's picture, each level from the one above while that is in the CPU's cache.
    fn paint(&mut self, source: &dyn Source) {
        let tiles = self.tiles.par_iter_mut().with_max_len(1).enumerate();
        tiles.for_each(|(tile, (levels, cell))| {
            let [low, middle, top] = levels.each_mut().map(|lane| &mut lane.picture);
            source.paint(Tile(tile as u8), top);
            middle.scale_from(top);
            low.scale_from(middle);
            cell.scale_from(low);
            if self.stamped {
                stamp::burn(cell, self.next, None);
                for (lane, level) in levels.iter_mut().zip(Level::ALL) {
                    stamp::burn(&mut lane.picture, self.next, Some(level));
                }
            }
        });
        for (tile, (_, cell)) in self.tiles.iter().enumerate() {
            let (corner, _) =
                self.base.picture.size().cell(self.take.layout.rect(Tile(tile as u8)));
            self.base.picture.paste(cell, corner);
        }
    }
}
