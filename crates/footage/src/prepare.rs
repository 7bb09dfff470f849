//! Passing a clip through the product's encoder, and scoring every unit that comes out.

use std::path::Path;
use std::time::Duration;

use cpu_time::ProcessTime;
use panorelay_media::sound::Sample;
use panorelay_media::{
    Advance, Codec, Decoder, Format, Input, OriginalChain, Picture, Settings, Source, SphereEncoder,
};
use panorelay_proto::catalog::Catalog;
use panorelay_proto::sphere::{Layout, Projection, Tile};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Level, TakeId, Track, Unit};
use panorelay_proto::units::{Rate, Time};
use rayon::prelude::*;

use crate::cells::{Errors, POINTS, Reference};
use crate::clip::{Clip, Origin, Recipe};
use crate::drawing::Spot;
use crate::footage::StoredFrame;
use crate::texture::Texture;
use crate::{Error, Footage, Manifest};

/// Looping costs each track up to one keyframe that a live camera would not send. So the loop lasts
/// at least this long, and at least so many of the usual keyframe intervals.
const SHORTEST_LOOP_S: f64 = 8.0;
const SHORTEST_LOOP_INTERVALS: f64 = 1.5;
/// How long ffmpeg may take over a picture of a file.
const INPUT_TIMEOUT: Duration = Duration::from_secs(60);

/// Encodes a clip as a camera with this format and codec would, and stores it in a folder. `progress` hears
/// how many frames are done, and how many there will be at least.
pub fn prepare(
    clip: &Clip,
    format: &Format,
    codec: Codec,
    folder: &Path,
    mut progress: impl FnMut(Frame, Frame),
) -> Result<Footage, Error> {
    let (bitrate, originals) = camera_stream(clip, format)?;
    let mut source = ClipSource { clip, layout: format.layout, frame: 0, bitrate };
    let mut encoder = SphereEncoder::new(
        TakeId(1),
        format,
        &mut source,
        Settings { codec, ..Settings::default() },
    )?;
    let take = encoder.take().clone();
    let mut scorer = Scorer::new(&take)?;
    let settling = clip.settling_frames() as Frame;
    let mut loop_frames = 0;

    // Each track loops to its first keyframe after settling, or to its last if it sends no more.
    let mut loop_starts: Vec<Frame> = vec![0; take.track_count()];
    let (mut frames, mut payloads, mut cpu) = (Vec::new(), Vec::new(), Duration::ZERO);
    for frame in 0.. {
        let interval = usual_keyframe_interval(&frames);
        let shortest = (SHORTEST_LOOP_S * clip.fps).max(SHORTEST_LOOP_INTERVALS * interval);
        loop_frames = loop_frames.max((shortest as usize).next_multiple_of(clip.period()) as Frame);
        let latest_start = |&start: &Frame| match start < settling {
            true if frame < settling + take.chain_frames() => frame.max(settling),
            _ => start,
        };
        let end = loop_starts.iter().map(latest_start).max().unwrap_or(0) + loop_frames;
        if frame >= end {
            break;
        }
        progress(frame, end);
        source.frame = frame as usize;
        let began = ProcessTime::now();
        let units = encoder.encode(&source, Time(0) + take.frame_interval() * frame.into())?;
        cpu += began.elapsed();
        let mut stored = vec![None; take.track_count()];
        for Unit { header, bytes } in &units {
            let start = &mut loop_starts[header.track.index()];
            if header.parent.is_none() && *start < settling {
                *start = frame;
            }
            stored[header.track.index()] = Some((*header, payloads.len()));
            payloads.extend_from_slice(bytes);
        }
        let errors = scorer.score(source.picture(), &units)?;
        let Catalog { tracks, base_mse, .. } = encoder.catalog().clone();
        frames.push(StoredFrame { units: stored, errors, tracks, base_mse });
    }

    let rate = |track: Track| {
        let looped = &frames[loop_starts[track.index()] as usize..][..loop_frames as usize];
        let units = looped.iter().filter_map(|frame| frame.units[track.index()]);
        let bytes = units.map(|(header, _)| header.size as usize).sum();
        Rate::of(bytes, take.frame_interval() * loop_frames.into())
    };
    let level_rate =
        |level| Rate(take.layout.tiles().map(|tile| rate(Track::of(tile, level)).0).sum());
    let mut stored_originals = Vec::new();
    for Unit { header, bytes } in originals {
        stored_originals.push((header, payloads.len()));
        payloads.extend_from_slice(&bytes);
    }
    let manifest = Manifest {
        recipe: clip.recipe.clone(),
        width: clip.size().width,
        period: clip.period(),
        base_rate: rate(Track::BASE),
        level_rates: Level::ALL.map(level_rate),
        encoder_cores: cpu.as_secs_f64() * clip.fps / frames.len() as f64,
        take,
        loop_frames,
        loop_starts,
        originals: stored_originals,
    };
    let footage = Footage::new(folder, manifest, frames)?;
    footage.store_payloads(&payloads)?;
    footage.store(folder)?;
    Ok(footage)
}

/// The camera's bitrate that `publish` has found when it reaches the clip's last picture, and the units of its own
/// stream if every frame of a loop has one. There is neither if a filter or noise has changed the pictures.
fn camera_stream(clip: &Clip, format: &Format) -> Result<(Option<Rate>, Vec<Unit>), Error> {
    let Recipe { origin: Origin::File { path, filter: None }, noise: 0.0, .. } = &clip.recipe
    else {
        return Ok((None, Vec::new()));
    };
    let mut input = Input::open(&path.to_string_lossy(), &[], None, INPUT_TIMEOUT)?;
    let (mut chain, mut units) = (OriginalChain::default(), Vec::new());
    for frame in 0..clip.pictures.len() as Frame {
        input.advance()?;
        let picture = input.original().filter(|it| it.suits(format)).cloned();
        units.push(chain.next(picture, TakeId(1), frame, Time(0)));
    }
    let can_loop = clip.recipe.is_loop && clip.recipe.turn_deg == 0.0;
    let units: Option<Vec<_>> = units.into_iter().collect();
    Ok((input.bitrate(), units.filter(|_| can_loop).unwrap_or_default()))
}

/// The mean of the tracks' longest intervals between keyframes so far, weighted by keyframes' sizes.
fn usual_keyframe_interval(frames: &[StoredFrame]) -> f64 {
    let (mut weighted, mut weights) = (0.0, f64::MIN_POSITIVE);
    for track in 0..frames.first().map_or(0, |frame| frame.units.len()) {
        let (mut keyframe, mut longest, mut size) = (0, 0, 0);
        for (header, _) in frames.iter().filter_map(|frame| frame.units[track]) {
            longest = longest.max(header.frame - keyframe);
            if header.parent.is_none() {
                (keyframe, size) = (header.frame, header.size);
            }
        }
        weighted += f64::from(longest) * f64::from(size);
        weights += f64::from(size);
    }
    weighted / weights
}

/// A clip, as the encoder's source.
struct ClipSource<'a> {
    clip: &'a Clip,
    layout: Layout,
    frame: usize,
    bitrate: Option<Rate>,
}

impl ClipSource<'_> {
    fn picture(&self) -> &Picture {
        &self.clip.pictures[self.clip.index(self.frame)]
    }
}

impl Source for ClipSource<'_> {
    fn fps(&self) -> f64 {
        self.clip.fps
    }

    fn has_sound(&self) -> bool {
        false
    }

    fn bitrate(&self) -> Option<Rate> {
        self.bitrate
    }

    fn prepare(&mut self, _: &Format) {}

    fn advance(&mut self) -> Result<Advance, panorelay_media::Error> {
        self.frame += 1;
        Ok(Advance::Frame)
    }

    fn paint(&self, tile: Tile, picture: &mut Picture) {
        let [left, top, right, bottom] = self.layout.rect(tile);
        picture.cut_from(self.picture(), [left, top], [right, bottom]);
    }

    fn sound(&self) -> &[Sample] {
        &[]
    }
}

/// Decodes every track, and compares it with the source.
struct Scorer {
    /// By the tracks' numbers.
    decoders: Vec<Decoder>,
    layout: Layout,
    /// Where each of the cells' points lies.
    spots: Vec<Spot>,
}

impl Scorer {
    fn new(take: &Take) -> Result<Self, Error> {
        let codec = Codec::of(take)?;
        let decoders =
            (0..take.track_count()).map(|_| Decoder::new(codec)).collect::<Result<_, _>>()?;
        let spot = |&place: &[f32; 2]| Spot::of(take.layout, Projection::Erp.direction(place));
        let spots = POINTS.par_iter().map(spot).collect();
        Ok(Self { decoders, layout: take.layout, spots })
    }

    /// The errors of the base, and of the whole sphere at each level. A tile that has no unit at a
    /// level is scored as the base, which is what a viewer would see there.
    fn score(&mut self, source: &Picture, units: &[Unit]) -> Result<[Errors; 4], Error> {
        let decode = |(track, decoder): (usize, &mut Decoder)| {
            let unit = units.iter().find(|unit| unit.header.track.index() == track);
            unit.map(|unit| decoder.decode(&unit.bytes)).transpose()
        };
        let (pictures, reference) = rayon::join(
            || self.decoders.par_iter_mut().enumerate().map(decode).collect::<Result<Vec<_>, _>>(),
            || Reference::of(source),
        );
        let (pictures, spots) = (pictures?, &self.spots);
        let luma = |track: Track| Some(Texture::of(pictures[track.index()].as_ref()?, 0));
        let base = luma(Track::BASE).expect("every frame has a base");
        let errors = |level: Option<Level>| {
            let tiles: Vec<_> =
                self.layout.tiles().map(|tile| luma(Track::of(tile, level?))).collect();
            reference.errors(|point| match tiles[spots[point].tile.index()] {
                Some(tile) => tile.at(spots[point].in_tile),
                None => base.at(spots[point].in_base),
            })
        };
        let layers = [None, Some(Level::Low), Some(Level::Middle), Some(Level::Top)];
        let errors: Vec<_> = layers.into_par_iter().map(errors).collect();
        Ok(errors.try_into().expect("one for each layer"))
    }
}
