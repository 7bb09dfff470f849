//! Prepared footage: real units that play in a loop, and the error that each leaves.
//!
//! The encoder ran on from a cold start, as it does live. Each track plays from there, and loops
//! back to a keyframe of its own after a whole number of the clip's periods. So every unit follows
//! the very parent that it was predicted from, and all tracks show the same source frame.

use std::fmt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use panorelay_media::{Codec, Decoder, Picture};
use panorelay_proto::catalog::{Catalog, TrackInfo};
use panorelay_proto::sphere::{Projection, Tile};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Header, Level, TakeId, Track, Unit};
use panorelay_proto::units::{Rate, Time};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::cells::{CELL_POINTS, Errors, POINTS};
use crate::clip::Recipe;
use crate::drawing::Sphere;
use crate::view::Footprint;
use crate::{Error, files};

const MANIFEST: &str = "footage.json";
const FRAMES: &str = "frames.index";
const PAYLOADS: &str = "units.bin";
/// One in so many of a cell's points is asked which tile it lies in. Coprime with a cell's side.
const POINT_STRIDE: usize = 5;

/// The level that each tile shows, by the tiles' numbers; none where the base shows.
pub type Levels = [Option<Level>];

/// What a piece of footage is: the file `footage.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// The clip.
    pub recipe: Recipe,
    /// The clip's pixels around the horizon.
    pub width: usize,
    /// After how many frames the clip's pictures repeat.
    pub period: usize,
    /// What the encoder had its camera declare.
    pub take: Take,
    /// The base's mean bitrate in the loop.
    pub base_rate: Rate,
    /// The whole sphere's mean bitrate in the loop at each level, lowest first.
    pub level_rates: [Rate; 3],
    /// How many frames the loop has.
    pub loop_frames: Frame,
    /// The keyframe to which each track loops back, by the tracks' numbers.
    pub loop_starts: Vec<Frame>,
    /// The CPU time that encoding took, over the time that the frames last.
    pub encoder_cores: f64,
    /// The units of the camera's own stream for one period, each with where its bytes start among all payloads.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub originals: Vec<(Header, usize)>,
}

impl Manifest {
    /// Reads that of a footage folder.
    pub fn load(folder: &Path) -> Result<Self, Error> {
        files::read_json(&folder.join(MANIFEST))
    }
}

/// One frame, as it was encoded.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredFrame {
    /// By the tracks' numbers: the unit's header, and where its bytes start among all payloads.
    pub units: Vec<Option<(Header, usize)>>,
    /// The errors of the base, and of the whole sphere at each level, lowest first.
    pub errors: [Errors; 4],
    /// The encoder's catalog after this frame: its entries, and the base's error over each tile.
    pub tracks: Vec<TrackInfo>,
    pub base_mse: Vec<f32>,
}

/// The bytes of all units of a piece of footage.
#[derive(Clone, Debug)]
pub struct Payloads(Bytes);

impl Payloads {
    fn of(&self, &(header, start): &(Header, usize)) -> Bytes {
        self.0.slice(start..start + header.size as usize)
    }
}

/// One prepared clip, without its units' bytes.
pub struct Footage {
    /// The folder that holds the clip's files.
    pub folder: PathBuf,
    /// The clip's description.
    pub manifest: Manifest,
    frames: Vec<StoredFrame>,
    /// Each cell's mean error over the loop: of the base, then of each level.
    means: [Errors; 4],
    /// For each cell, the tiles that cover it and their shares of it.
    covers: Vec<Vec<(Tile, f32)>>,
    /// How many cells each tile covers.
    tile_cells: Vec<f32>,
}

impl Footage {
    /// Reads a folder that [`prepare`](crate::prepare()) has filled.
    pub fn load(folder: &Path) -> Result<Self, Error> {
        let (manifest, frames) =
            (Manifest::load(folder)?, files::read_packed(&folder.join(FRAMES))?);
        Self::new(folder, manifest, frames)
    }

    pub(crate) fn new(
        folder: &Path,
        manifest: Manifest,
        frames: Vec<StoredFrame>,
    ) -> Result<Self, Error> {
        let Manifest { ref take, loop_frames, ref loop_starts, .. } = manifest;
        let is_whole = take.is_valid()
            && loop_frames > 0
            && manifest.period > 0
            && loop_starts.len() == take.track_count()
            && loop_starts
                .iter()
                .all(|&start| start as usize + loop_frames as usize <= frames.len());
        if !is_whole {
            return Err(files::blame(folder, "its files do not belong together"));
        }
        let cover = |points: &[[f32; 2]]| {
            let (mut shares, points) =
                (vec![0.0; take.layout.tile_count()], points.iter().step_by(POINT_STRIDE));
            let share = 1.0 / points.len() as f32;
            for &place in points {
                shares[take.layout.tile_at(Projection::Erp.direction(place)).index()] += share;
            }
            take.layout.tiles().zip(shares).filter(|&(_, share)| share > 0.0).collect()
        };
        let covers: Vec<Vec<_>> = POINTS.chunks(CELL_POINTS).map(cover).collect();
        let mut tile_cells = vec![0.0; take.layout.tile_count()];
        for &(tile, share) in covers.iter().flatten() {
            tile_cells[tile.index()] += share;
        }
        let looped = &frames[frames.len() - loop_frames as usize..];
        let means = [0, 1, 2, 3].map(|at| Errors::mean(looped.iter().map(|it| &it.errors[at])));
        Ok(Self { folder: folder.into(), manifest, frames, means, covers, tile_cells })
    }

    /// Writes all but the units' bytes into a folder: enough to judge a run again.
    pub fn store(&self, folder: &Path) -> Result<(), Error> {
        files::write_packed(&folder.join(FRAMES), &self.frames)?;
        files::write_json(&folder.join(MANIFEST), &self.manifest)
    }

    pub(crate) fn store_payloads(&self, bytes: &[u8]) -> Result<(), Error> {
        files::write(&self.folder.join(PAYLOADS), bytes)
    }

    /// Reads the units' bytes.
    pub fn payloads(&self) -> Result<Payloads, Error> {
        let path = self.folder.join(PAYLOADS);
        let (bytes, units) = (files::read(&path)?, self.frames.iter().flat_map(|it| &it.units));
        let units = units.flatten().chain(&self.manifest.originals);
        if units.map(|(header, _)| header.size as usize).sum::<usize>() != bytes.len() {
            return Err(files::blame(&path, "it is not of this footage"));
        }
        Ok(Payloads(bytes.into()))
    }

    /// Which stored frame a track has in a frame of the endless play.
    fn stored(&self, track: Track, frame: Frame) -> &StoredFrame {
        let (start, length) = (self.manifest.loop_starts[track.index()], self.manifest.loop_frames);
        &self.frames[(frame - frame.saturating_sub(start) / length * length) as usize]
    }

    /// A track's unit in any frame of the endless play: hollow, unless `payloads` are given.
    pub fn unit(&self, track: Track, frame: Frame, payloads: Option<&Payloads>) -> Option<Unit> {
        let stored = match (track, &self.manifest.originals) {
            (Track::ORIGINAL, originals) => originals.get(frame as usize % self.manifest.period)?,
            _ => self.stored(track, frame).units[track.index()].as_ref()?,
        };
        let parent = stored.0.parent.map(|parent| frame - (stored.0.frame - parent));
        let bytes = payloads.map(|payloads| payloads.of(stored)).unwrap_or_default();
        Some(Unit { header: Header { frame, parent, ..stored.0 }, bytes })
    }

    /// Whether its frames have a unit of the camera's own stream.
    pub fn has_original(&self) -> bool {
        !self.manifest.originals.is_empty()
    }

    /// All units of a frame, for a camera to send.
    pub fn replay(
        &self,
        take: TakeId,
        frame: Frame,
        captured: Time,
        payloads: Option<&Payloads>,
    ) -> Vec<Unit> {
        let tracks = self.manifest.take.tracks().chain([Track::ORIGINAL]);
        tracks
            .filter_map(|track| self.unit(track, frame, payloads))
            .map(|unit| Unit { header: Header { take, captured, ..unit.header }, ..unit })
            .collect()
    }

    /// What the encoder said of its tracks when it had made a frame's units.
    pub fn catalog(&self, take: &Take, frame: Frame) -> Catalog {
        let entry =
            |track: u16| self.stored(Track(track), frame).tracks[usize::from(track)].clone();
        Catalog {
            tracks: (0..take.track_count() as u16).map(entry).collect(),
            base_mse: self.stored(Track::BASE, frame).base_mse.clone(),
            ..Catalog::nominal(take)
        }
    }

    /// The mean squared error of a view of one frame.
    pub fn error(&self, footprint: Footprint, frame: Frame, levels: &Levels) -> f32 {
        let table = |(tile, &level): (Tile, &Option<Level>)| {
            let track = level.map_or(Track::BASE, |level| Track::of(tile, level));
            &self.stored(track, frame).errors[layer(level)]
        };
        let tables: Vec<_> = self.manifest.take.layout.tiles().zip(levels).map(table).collect();
        footprint.mean(|cell| {
            let parts = self.covers[cell].iter();
            parts.map(|&(tile, share)| share * tables[tile.index()].0[cell]).sum()
        })
    }

    /// The share of each tile's picture that a footprint [of coverage](crate::view::Weight) takes in.
    pub fn tiles_covered(&self, coverage: Footprint) -> Vec<f32> {
        let mut covered = vec![0.0; self.tile_cells.len()];
        for (cell, inside) in coverage.cells() {
            for &(tile, share) in &self.covers[cell] {
                covered[tile.index()] += inside * share / self.tile_cells[tile.index()];
            }
        }
        covered
    }

    /// Each cell's mean error over the loop with the whole sphere at a level, or the base alone.
    pub fn mean_errors(&self, level: Option<Level>) -> &Errors {
        &self.means[layer(level)]
    }

    /// Decodes one frame as a viewer would that had just entered each track: from its chain alone.
    pub fn decode(
        &self,
        frame: Frame,
        levels: &Levels,
        payloads: &Payloads,
    ) -> Result<Sphere<'static>, Error> {
        let layout = self.manifest.take.layout;
        let tracks: Vec<_> = layout
            .tiles()
            .zip(levels)
            .map(|(tile, level)| Some(Track::of(tile, (*level)?)))
            .collect();
        let decode = |track| self.decode_chain(track, frame, payloads);
        let tiles = tracks.into_par_iter().map(|track| track.map(decode).transpose());
        let tiles = tiles.collect::<Result<_, _>>()?;
        Ok(Sphere::Tiled { layout, base: decode(Track::BASE)?, tiles })
    }

    fn decode_chain(&self, track: Track, frame: Frame, bytes: &Payloads) -> Result<Picture, Error> {
        let unit = |frame| self.unit(track, frame, Some(bytes));
        let chain: Vec<_> =
            std::iter::successors(unit(frame), |child| unit(child.header.parent?)).collect();
        let (mut decoder, mut picture) = (Decoder::new(Codec::of(&self.manifest.take)?)?, None);
        for unit in chain.iter().rev() {
            picture = Some(decoder.decode(&unit.bytes)?);
        }
        picture.ok_or_else(|| files::blame(&self.folder, format!("{track:?} lacks frame {frame}")))
    }

    /// A track's first frames as an elementary stream, which ffmpeg decodes.
    pub fn stream(&self, track: Track, frames: Frame, payloads: &Payloads) -> Vec<u8> {
        let units = (0..frames).filter_map(|frame| self.unit(track, frame, Some(payloads)));
        units.flat_map(|unit| unit.bytes).collect()
    }
}

/// Which of a frame's tables of errors is a level's, or the base's.
fn layer(level: Option<Level>) -> usize {
    level.map_or(0, |level| 1 + level.index())
}

impl PartialEq for Footage {
    fn eq(&self, other: &Self) -> bool {
        self.manifest == other.manifest
    }
}

impl fmt::Debug for Footage {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "Footage({})", self.folder.display())
    }
}
