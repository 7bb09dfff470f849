//! The synthetic source: units with the sizes that a real encoder would give, and no pictures.

use crate::keyframes::{KeyframeIntervals, is_keyframe, keyframe_budget, sharpening_budget};
use bytes::Bytes;
use fastrand::Rng;
use panorelay_proto::sphere::Layout;
use panorelay_proto::take::{Pictures, Take};
use panorelay_proto::unit::{
    Frame, Header, Level, MAX_UNIT_BYTES, TakeId, Track, USUAL_CHAIN_FRAMES, Unit, UnitId,
    is_refresh, longest_keyframe_interval,
};
use panorelay_proto::units::{Rate, Time};
use serde::{Deserialize, Serialize};

/// Each level's nominal rate as a share of the top level's, lowest first.
const LEVEL_SHARES: [f64; 3] = [0.16, 0.373, 1.0];
/// The base's nominal rate as a share of the top level's.
const BASE_SHARE: f64 = 1.0 / 60.0;
/// The keyframe interval at which a track without layers has exactly its nominal rate.
const NOMINAL_INTERVAL: Frame = 32;
/// The standard deviation of the logarithm of a unit's size.
const SPREAD: f64 = 0.2;
/// At equal PSNR, a chain whose keyframe was cut at all takes this many times the bytes...
const CUT_COST: f64 = 1.02;
/// ...and this much more for each step beyond the first in which the keyframe is sent. One that is
/// halved has two. `journal/base-keyframes.md` has the measurements.
const STEP_COST: f64 = 0.18;

/// The sizes of a track's units in three temporal layers, against those without layers at equal PSNR.
struct Sizes {
    /// As a multiple of that track's keyframe. The others are multiples of its predicted frames.
    keyframe: f64,
    /// From the lowest layer up.
    layers: [f64; 3],
    refresh: Option<f64>,
}

const SHORT_TERM: Sizes = Sizes { keyframe: 1.2, layers: [2.0, 0.9, 0.45], refresh: None };
/// With long-lived keyframes, as measured on the camera's encoder in `journal/refresh-frames.md`.
const LONG_TERM: Sizes = Sizes { keyframe: 1.35, layers: [2.45, 1.0, 0.52], refresh: Some(6.2) };

/// How much the footage moves, which decides how large a keyframe is beside other frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Motion {
    /// A camera on a tripod.
    Still,
    /// A camera carried at walking pace.
    #[default]
    Walk,
    /// Everything moves.
    Busy,
}

impl Motion {
    /// A keyframe's size over a plain predicted frame's. The base has no level.
    fn keyframe_ratio(self, level: Option<Level>) -> f64 {
        let top = match self {
            Self::Still => 30.0,
            Self::Walk => 9.0,
            Self::Busy => 2.0,
        };
        if level == Some(Level::Top) { top } else { top * 1.3 }
    }
}

/// What is filmed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Footage {
    /// How the sphere is tiled.
    pub layout: Layout,
    /// Frames a second.
    pub fps: f64,
    /// The whole sphere's nominal rate at the top level.
    pub top_rate: Rate,
    /// How much it moves.
    pub motion: Motion,
}

impl Footage {
    /// What a camera declares when it begins a take of this footage.
    pub fn take(&self, id: TakeId) -> Take {
        let longest = longest_keyframe_interval(self.fps);
        Take {
            id,
            layout: self.layout,
            fps: self.fps,
            base_rate: self.top_rate * BASE_SHARE,
            level_rates: LEVEL_SHARES.map(|share| self.top_rate * share),
            pictures: (self.motion == Motion::Still && longest > USUAL_CHAIN_FRAMES).then(|| {
                Pictures {
                    records_low: false,
                    codec: String::new(),
                    width: 0,
                    chain_frames: Some(longest),
                }
            }),
            sound: false,
        }
    }
}

/// Which frame is predicted from which.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Structure {
    /// Three temporal layers, or each frame predicted from the one before.
    pub layers: bool,
    /// Never cut a keyframe of the base down to its budget. Without layers none is cut anyway.
    pub whole_keyframes: bool,
    /// Frames from one keyframe to the next, for the base and then each level, lowest first.
    /// Where none is given, it follows the footage.
    pub intervals: [Option<Frame>; 4],
}

impl Default for Structure {
    fn default() -> Self {
        Self { layers: true, whole_keyframes: false, intervals: [None; 4] }
    }
}

/// What is inside a unit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Payload {
    /// No bytes: the unit has only a size. For the simulator.
    Hollow,
    /// Random bytes of its own.
    Random,
}

/// What cutting a keyframe down does to the sizes in its chain.
#[derive(Debug, Default)]
struct Refinement {
    /// The most that a frame after the keyframe is filled to.
    step_bytes: f64,
    /// What every unit's size is multiplied by, for the same quality.
    cost: f64,
    /// What was cut, and has not yet been sent.
    owed_bytes: f64,
}

impl Refinement {
    /// The size of a unit that would be `whole` if no keyframe were cut. Every fourth frame is
    /// filled up to a step until nothing is owed.
    fn size(&mut self, take: &Take, interval: Frame, whole: &Header) -> u32 {
        let whole_bytes = f64::from(whole.size);
        let Some(parent) = whole.parent else {
            let budget = keyframe_budget(take, whole.track, interval, whole.size as usize);
            self.step_bytes = budget.min(sharpening_budget(take)) as f64;
            let (is_cut, steps) = (budget < whole.size as usize, whole_bytes / self.step_bytes);
            self.cost = if is_cut { CUT_COST + STEP_COST * (steps - 1.0) } else { 1.0 };
            self.owed_bytes += whole_bytes * self.cost - budget as f64;
            return budget as u32;
        };
        let bytes = whole_bytes * self.cost;
        let room = if whole.frame - parent == 4 { self.step_bytes - bytes } else { 0.0 };
        let paid = room.clamp(0.0, self.owed_bytes);
        self.owed_bytes -= paid;
        ((bytes + paid).ceil() as u32).min(MAX_UNIT_BYTES)
    }
}

/// One track's place in its structure.
#[derive(Debug)]
struct Encoder {
    track: Track,
    /// The mean size of a predicted frame without layers.
    plain_bytes: f64,
    keyframe_ratio: f64,
    /// Where in each round of keyframes this track's falls, from 0 to 1.
    phase: f64,
    /// The last keyframe; none before the first frame.
    keyframe: Option<Frame>,
    /// For how many frames its keyframes live, if they are long-term references.
    long_interval: Option<Frame>,
    /// None if keyframes stay whole.
    refinement: Option<Refinement>,
}

impl Encoder {
    /// The frame's parent and its mean size.
    fn encode(&mut self, frame: Frame, layers: bool, interval: Frame) -> (Option<Frame>, f64) {
        let (sizes, interval) =
            self.long_interval.map_or((SHORT_TERM, interval), |it| (LONG_TERM, it));
        let Some(keyframe) =
            self.keyframe.filter(|&last| !is_keyframe(frame, last, interval, self.phase))
        else {
            self.keyframe = Some(frame);
            let size = if layers { sizes.keyframe } else { 1.0 };
            return (None, self.plain_bytes * self.keyframe_ratio * size);
        };
        let nth = frame - keyframe;
        let (back, size) = match (nth % 4, sizes.refresh) {
            _ if !layers => (1, 1.0),
            (_, Some(size)) if is_refresh(nth) => (nth, size),
            (0, _) => (4, sizes.layers[0]),
            (2, _) => (2, sizes.layers[1]),
            _ => (1, sizes.layers[2]),
        };
        (Some(frame - back), self.plain_bytes * size)
    }
}

/// One take of synthetic footage, a frame at a time.
#[derive(Debug)]
pub struct Source {
    take: Take,
    layers: bool,
    payload: Payload,
    intervals: KeyframeIntervals,
    encoders: Vec<Encoder>,
    next_frame: Frame,
    rng: Rng,
}

impl Source {
    /// Begins a take. One seed gives the same sizes with either payload.
    pub fn new(
        id: TakeId,
        footage: Footage,
        structure: Structure,
        payload: Payload,
        seed: u64,
    ) -> Self {
        let take = footage.take(id);
        let mut rng = Rng::with_seed(seed);
        let weights = weights(footage.layout.tile_count(), &mut rng);
        let stagger = stagger(footage.layout);
        let cuts = structure.layers && !structure.whole_keyframes;
        let encoder = |track: Track| {
            let (rate, phase) = match track.tile() {
                None => (take.base_rate, 0.0),
                Some((tile, level)) => {
                    (take.tile_rate(level) * weights[tile.index()], stagger[tile.index()])
                }
            };

            let keyframe_ratio = footage.motion.keyframe_ratio(track.tile().map(|tile| tile.1));
            let frames = f64::from(NOMINAL_INTERVAL);
            let run_bytes = rate.0 as f64 / 8.0 / footage.fps * frames;
            let plain_bytes = run_bytes / (keyframe_ratio + frames - 1.0);

            let refinement = (cuts && track == Track::BASE).then(Refinement::default);
            let is_free =
                track.tile().is_some_and(|it| structure.intervals[1 + it.1.index()].is_none());
            let long_interval = (footage.motion == Motion::Still && structure.layers && is_free)
                .then(|| longest_keyframe_interval(footage.fps));
            Encoder {
                track,
                plain_bytes,
                keyframe_ratio,
                phase,
                keyframe: None,
                long_interval,
                refinement,
            }
        };
        let encoders = take.tracks().map(encoder).collect();
        let intervals = KeyframeIntervals::new(&take, structure.intervals);
        Self { take, intervals, layers: structure.layers, payload, encoders, next_frame: 0, rng }
    }

    /// What the camera declares.
    pub fn take(&self) -> &Take {
        &self.take
    }

    /// The number that the next frame will have.
    pub fn next_frame(&self) -> Frame {
        self.next_frame
    }

    /// The next frame's unit of every track, the base first.
    pub fn capture(&mut self, captured: Time) -> Vec<Unit> {
        let (take, frame) = (self.take.id, self.next_frame);
        self.next_frame += 1;
        let unit = |encoder: &mut Encoder| {
            let (track, interval) = (encoder.track, self.intervals.of(encoder.track));
            let (parent, mean_bytes) = encoder.encode(frame, self.layers, interval);
            let size = ((mean_bytes * log_normal(&mut self.rng)) as u32).clamp(1, MAX_UNIT_BYTES);
            let whole = Header { take, track, frame, parent, captured, size, checksum: 0 };
            let refinement = encoder.refinement.as_mut();
            let size = refinement.map_or(size, |it| it.size(&self.take, interval, &whole));
            let mut content = self.rng.fork();
            let unit = match self.payload {
                Payload::Hollow => {
                    Unit::hollow(Header { size, checksum: content.u32(..), ..whole })
                }
                Payload::Random => {
                    let mut bytes = vec![0; size as usize];
                    content.fill(&mut bytes);
                    Unit::seal(take, UnitId { track, frame }, parent, captured, Bytes::from(bytes))
                }
            };
            (whole, unit)
        };
        let (wholes, units): (Vec<_>, Vec<_>) = self.encoders.iter_mut().map(unit).unzip();
        wholes.iter().for_each(|whole| self.intervals.observe(whole));
        units
    }
}

/// Lasting weights between 0.6 and 1.4 whose mean is exactly 1.
fn weights(tiles: usize, rng: &mut Rng) -> Vec<f64> {
    let weight = |rank: usize| 0.6 + 0.8 * (rank as f64 + 0.5) / tiles as f64;
    let mut weights: Vec<f64> = (0..tiles).map(weight).collect();
    rng.shuffle(&mut weights);
    weights
}

/// Where in the keyframe period each tile's keyframe falls, from 0 to 1.
///
/// Even spacing keeps the uplink smooth. Keeping neighbours far apart, by the two-dimensional
/// golden ratio, does the same for the few tiles that one viewer gets.
fn stagger(layout: Layout) -> Vec<f64> {
    let tiles = layout.tile_count();
    let mut keys = Vec::with_capacity(tiles);
    for (down, row) in layout.rows().enumerate() {
        let key = |across| (across as f64 * 0.754_877_666 + down as f64 * 0.569_840_291).fract();
        keys.extend((0..row.tiles.len()).map(key));
    }
    let rank = |tile: usize| keys.iter().filter(|&&other| other < keys[tile]).count();
    (0..tiles).map(|tile| rank(tile) as f64 / tiles as f64).collect()
}

/// A factor with a mean of 1.
fn log_normal(rng: &mut Rng) -> f64 {
    let radius = (-2.0 * (1.0 - rng.f64()).ln()).sqrt();
    let normal = radius * (std::f64::consts::TAU * rng.f64()).cos();
    (SPREAD * normal - SPREAD * SPREAD / 2.0).exp()
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sphere::Projection;
    use panorelay_proto::unit::checksum;

    use super::*;

    const USUAL: Structure =
        Structure { layers: true, whole_keyframes: false, intervals: [Some(NOMINAL_INTERVAL); 4] };

    const WALK: Footage = Footage {
        layout: Layout::grid(Projection::Erp, 8, 4),
        fps: 30.0,
        top_rate: Rate::mbps(60.0),
        motion: Motion::Walk,
    };

    fn source(structure: Structure, payload: Payload) -> Source {
        Source::new(TakeId(1), WALK, structure, payload, 7)
    }

    /// The top level's rate over whole periods, after the first.
    fn top_mbps(structure: Structure) -> f64 {
        let mut source = source(structure, Payload::Hollow);
        let units = (0..128 * 6).flat_map(|_| source.capture(Time(0))).map(|unit| unit.header);
        let top = units.filter(|unit| matches!(unit.track.tile(), Some((_, Level::Top))));
        let bytes: u32 = top.filter(|unit| unit.frame >= 128).map(|unit| unit.size).sum();
        f64::from(bytes) * 8e-6 * 30.0 / (128.0 * 5.0)
    }

    #[test]
    fn each_structure_costs_what_its_definition_says() {
        let plain = Structure { layers: false, ..USUAL };
        let sparse = Structure { intervals: [Some(128); 4], ..plain };
        let layered = 60.0 * (1.2 * 9.0 + 7.0 * 2.0 + 8.0 * 0.9 + 16.0 * 0.45) / 40.0;
        let cases = [(plain, 60.0), (USUAL, layered), (sparse, 60.0 * 136.0 / 160.0)];
        for (structure, mbps) in cases {
            assert!((top_mbps(structure) / mbps - 1.0).abs() < 0.01, "{structure:?}");
        }
    }

    #[test]
    fn one_tile_of_a_level_has_a_keyframe_in_each_frame() {
        let mut source = source(USUAL, Payload::Hollow);
        assert!(source.capture(Time(0)).iter().all(|unit| unit.header.parent.is_none()));
        for _ in 0..70 {
            let tiles = source.capture(Time(0)).into_iter().skip(1);
            assert_eq!(tiles.filter(|unit| unit.header.parent.is_none()).count(), 3);
        }
    }

    #[test]
    fn layers_start_again_from_each_keyframe() {
        let mut source = source(Structure { intervals: [Some(6); 4], ..USUAL }, Payload::Hollow);
        let parents =
            [(); 11].map(|()| source.capture(Time(0))[0].header.parent.map_or(-1, i64::from));
        assert_eq!(parents, [-1, 0, 0, 2, 0, 4, -1, 6, 6, 8, 6]);
    }

    #[test]
    fn a_still_tile_is_entered_with_a_few_units_and_a_keyframe_that_the_take_declares() {
        let footage = Footage { motion: Motion::Still, ..WALK };
        let mut source = Source::new(TakeId(1), footage, Structure::default(), Payload::Hollow, 7);
        let parents = [(); 1200].map(|()| source.capture(Time(0))[20].header.parent);
        let chain = |frame| std::iter::successors(Some(frame), |&it: &Frame| parents[it as usize]);
        let reach = (0..1200).map(|frame| frame - chain(frame).last().unwrap()).max();
        assert_eq!(reach, Some(source.take().chain_frames() - 1));
        assert_eq!((0..1200).map(|frame| chain(frame).count()).max(), Some(11));
    }

    #[test]
    fn halving_the_bases_keyframes_costs_a_fifth_or_more_and_leaves_the_tiles_alone() {
        let footage = Footage { fps: 10.0, motion: Motion::Still, ..WALK };
        let [(cut, cut_tiles), (whole, whole_tiles)] = [false, true].map(|whole_keyframes| {
            let structure = Structure { whole_keyframes, ..USUAL };
            let mut source = Source::new(TakeId(1), footage, structure, Payload::Hollow, 7);
            let units = (0..320).flat_map(|_| source.capture(Time(0))).map(|unit| unit.header);
            units.partition::<Vec<_>, _>(|unit| unit.track == Track::BASE)
        });
        assert_eq!(cut_tiles, whole_tiles);
        for (cut, whole) in cut.chunks(32).zip(whole.chunks(32)) {
            let step = (whole[0].size / 2).min(sharpening_budget(&footage.take(TakeId(1))) as u32);
            assert!(cut[0].size <= whole[0].size / 2 + 2);
            assert!(cut[1..].iter().all(|unit| unit.size <= step + 2));
            let cost = 1.2 + STEP_COST * (f64::from(whole[0].size) / f64::from(step) - 2.0);
            let [cut, whole] = [cut, whole].map(|it| it.iter().map(|unit| unit.size).sum::<u32>());
            assert!((f64::from(cut) / f64::from(whole) - cost).abs() < 0.001);
        }
    }

    #[test]
    fn random_payloads_differ_and_have_the_sizes_of_hollow_ones() {
        let [hollow, random] = [Payload::Hollow, Payload::Random]
            .map(|payload| source(USUAL, payload).capture(Time(0)));
        for (hollow, random) in hollow.iter().zip(&random) {
            assert_eq!(hollow.header.size as usize, random.bytes.len());
            assert_eq!(random.header.checksum, checksum(&random.bytes));
        }
        assert!(random.windows(2).all(|pair| pair[0].bytes[..8] != pair[1].bytes[..8]));
    }
}
