//! A frame of a source, as one unit for every track of a take.
//!
//! [`ladder`] divides the uplink among the levels, [`rate`] gives each level the quantiser that meets
//! its share, and [`views`] moves each tile's from that. Each [`track`] places its keyframes, if it
//! moves by its level's [`cadence`], and picks its [`resolution`] at each. Tracks are encoded by
//! [`worker`]s, so that a slow one delays its frame but not the next.

mod cadence;
mod gop;
mod inheritance;
mod ladder;
pub mod params;
mod rate;
mod refreshes;
mod resolution;
mod rows;
mod stillness;
#[cfg(test)]
mod tests;
mod track;
mod views;
mod worker;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use panorelay_proto::catalog::{Catalog, TrackInfo};
use panorelay_proto::sphere::Tile;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Level, TakeId, Track, Unit, UnitId};
use panorelay_proto::units::{Rate, Time};
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use self::cadence::{Cadence, FrameSizes};
use self::ladder::Ladder;
use self::rate::{Mean, RateController};
use self::rows::Rows;
use self::track::Order;
use self::views::Views;
use self::worker::{Context, Done, Job, RawFrame, Worker};
use crate::{Codec, Error, Format, Picture, Source, child, origin, sound};

/// Multiples of this spread evenly from 0 to 1, and so do those of any few neighbouring tiles.
const GOLDEN_RATIO: f64 = 0.618_033_988_749_895;
/// The quantisers at which a walk has the usual bitrate of the base and of each level: a first guess.
const USUAL_QP: [f64; 4] = [46.0, 44.0, 38.0, 32.0];
/// A keyframe of the base may exceed what rate control aims at by this factor before it is redone.
const KEYFRAME_TOLERANCE: f64 = 1.25;
/// A tile is wholly plain if the sphere's mean tile has this many times its detail.
const PLAIN_RATIO: f64 = 2.5;
/// Frames over which each track's time is averaged, and measurements of the base's error in a tile.
const WORK_FRAMES: f64 = 16.0;
const BASE_MEASUREMENTS: f64 = 3.0;

/// How a take is encoded, beside its [`Format`].
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Settings {
    /// The codec of every track of pictures.
    pub codec: Codec,
    /// Frames from one keyframe of a track to its next, unless that follows the footage.
    pub keyframe_interval: Option<Frame>,
    /// Whether every picture carries a [`stamp`](crate::stamp).
    pub stamped: bool,
    /// Whether a [`LiveEncoder`](crate::LiveEncoder) keeps to its format even if frames are then late.
    pub keep_size: bool,
}

/// One track of pictures.
struct TrackSlot {
    track: Track,
    /// Its place in a [`Ladder`].
    rung: usize,
    worker: Arc<Worker>,
    is_allowed: bool,
    /// Its share of its level's bytes, when last known.
    share: f64,
    /// Seconds that a frame takes it.
    work_s: Mean,
}

/// A frame whose tracks are being encoded.
struct Pending {
    raw: Arc<RawFrame>,
    results: Receiver<Result<Done, Error>>,
    done: Vec<Done>,
    sound: Option<Unit>,
}

/// What a frame has of its source.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Content {
    /// The present picture, with its sound.
    Picture,
    /// That picture once more, in silence.
    Still,
}

/// Encodes one take, on as many threads as the rayon pool has in which it is made.
pub struct SphereEncoder {
    take: Take,
    format: Format,
    codec: Codec,
    pool: ThreadPool,
    slots: Vec<TrackSlot>,
    ladder: Ladder,
    controllers: [RateController; 4],
    /// For each level, that of the tiles near the horizon and that of the polar ones.
    cadences: [[Cadence; 2]; 3],
    sound: Option<sound::Encoder>,
    /// None unless the take is recorded.
    origins: Option<origin::Writer>,
    catalog: Catalog,
    base_mse: Vec<Mean>,
    views: Views,
    pending: VecDeque<Pending>,
    /// Pictures to paint again, as fresh memory of this size is slow to touch.
    spares: Vec<RawFrame>,
    next: Frame,
    keyframes_from: Frame,
}

impl SphereEncoder {
    /// Begins a take of `source`.
    pub fn new(
        id: TakeId,
        format: &Format,
        source: &mut dyn Source,
        settings: Settings,
    ) -> Result<Self, Error> {
        Self::at_width(id, format, format.width, source, settings)
    }

    /// Like `new`, with the source painted at a smaller `width` for a start.
    pub(crate) fn at_width(
        id: TakeId,
        format: &Format,
        width: usize,
        source: &mut dyn Source,
        settings: Settings,
    ) -> Result<Self, Error> {
        format.check()?;
        source.prepare(&Format { width, ..*format });
        let mut take = format.take(id, settings.codec, source.has_sound());
        if settings.stamped {
            let share = take.level_rates[2] * crate::stamp::BASE_SHARE;
            take.base_rate = take.base_rate.max(share).max(crate::stamp::MIN_BASE_RATE);
        }
        let context = Context { take: id, layout: take.layout, stamped: settings.stamped };
        let slot = |track: Track| {
            let (tile, rung) =
                track.tile().map_or((None, 0), |(t, level)| (Some(t), level.index() + 1));
            let config = track::Config {
                codec: settings.codec,
                fps: format.fps,
                is_base: tile.is_none(),
                is_low: track.tile().is_some_and(|(_, level)| level == Level::Low),
                rows: tile.map(|tile| Rows::of(take.layout, tile)).unwrap_or_default(),
                phase: phase(track),
                keyframe_interval: settings.keyframe_interval,
                keeps_size: settings.stamped && tile.is_none(),
            };
            let share = tile.map_or(1.0, |_| 1.0 / take.layout.tile_count() as f64);
            let worker = Worker::new(context, track, config)?;
            Ok(TrackSlot { track, rung, worker, is_allowed: true, share, work_s: Mean::default() })
        };
        let slots = take.tracks().filter(|&track| track != Track::SOUND).map(slot);
        let usual = nominal(&Format { top_rate: None, ..*format }.take(id, settings.codec, false));
        let guess = |rung: usize| rate::complexity(frame_bytes(usual[rung], &take), USUAL_QP[rung]);
        let pool = ThreadPoolBuilder::new()
            .num_threads(rayon::current_num_threads())
            .thread_name(|_| "encode".into());
        Ok(Self {
            format: Format { width, ..*format },
            codec: settings.codec,
            pool: pool.build().map_err(std::io::Error::other)?,
            slots: slots.collect::<Result<_, Error>>()?,
            ladder: nominal(&take),
            controllers: std::array::from_fn(|rung| RateController::new(guess(rung))),
            cadences: Default::default(),
            sound: take.sound.then(sound::Encoder::new),
            origins: None,
            catalog: Catalog::nominal(&take),
            base_mse: vec![Mean::default(); take.layout.tile_count()],
            views: Views::of(take.layout),
            pending: VecDeque::new(),
            spares: Vec::new(),
            next: 0,
            keyframes_from: 0,
            take,
        })
    }

    /// What the camera declares.
    pub fn take(&self) -> &Take {
        &self.take
    }

    /// Each track's bitrate, error and size, as of the last frame that was finished.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// From the next frame on, keeps all units together within `bitrate`, and encodes only the tracks
    /// that fit into it and that are `allowed`. The base and the sound always are.
    pub fn set_budget(&mut self, bitrate: Rate, allowed: impl Fn(Track) -> bool) {
        let sound = if self.take.sound { sound::BITRATE } else { Rate::ZERO };
        self.ladder = ladder::fit(nominal(&self.take), bitrate - sound, self.ladder);
        for slot in &mut self.slots {
            slot.is_allowed = slot.track == Track::BASE || allowed(slot.track);
        }
    }

    /// Soon gives a keyframe to each track whose last is before this frame: first the base, then the tiles in turn.
    pub fn renew_chains(&mut self, from: Frame) {
        self.keyframes_from = from;
    }

    /// From the next frame on, adds the source's [`Origin`](crate::Origin) to each unit of sound, as a
    /// recording needs. A frame without that unit is given one, so the take must be declared with sound.
    pub fn record_origins(&mut self) {
        self.origins = Some(origin::Writer::new(&self.take));
    }

    /// From the next frame on, has the source painted at another width. Each track follows at its
    /// next keyframe.
    pub(crate) fn set_width(&mut self, width: usize, source: &mut dyn Source) {
        self.format.width = width;
        source.prepare(&self.format);
    }

    /// Encodes the source's present frame, and returns its units in the order of their tracks. The
    /// same frames always give the same units.
    pub fn encode(&mut self, source: &dyn Source, captured: Time) -> Result<Vec<Unit>, Error> {
        self.submit(source, captured, Content::Picture)?;
        Ok(self.finish(None)?.expect("a frame is pending"))
    }

    /// From now on, does all its work at a low priority.
    pub(crate) fn move_to_background(&mut self) {
        self.pool.broadcast(|_| child::lower_priority());
    }

    /// Whether a recording lacks the end of some late sound, unless a still is submitted of a source that has stopped.
    pub(crate) fn holds_sound(&self, source: &dyn Source) -> bool {
        self.origins
            .as_ref()
            .zip(source.origin())
            .is_some_and(|(late, last)| late.holds_sound(last))
    }

    /// Paints the source's present frame, and starts to encode it.
    pub(crate) fn submit(
        &mut self,
        source: &dyn Source,
        captured: Time,
        content: Content,
    ) -> Result<(), Error> {
        let (raw, frame) = (Arc::new(self.paint(source, captured)), self.next);
        let (done, results) = mpsc::channel();
        // A bitrate that the user has chosen is kept, whatever the camera's.
        let camera_rate = source.bitrate().filter(|_| self.format.top_rate.is_none());
        let orders: [_; 4] = std::array::from_fn(|rung| self.orders(rung, camera_rate));
        // The slowest go first, so that no thread is left alone with a long job at the end.
        let mut slots: Vec<_> = self.slots.iter().filter(|slot| slot.is_allowed).collect();
        slots.sort_by(|a, b| b.work_s.value.total_cmp(&a.work_s.value));
        for slot in slots {
            let nth = slot.track.tile().map_or(0, |(tile, _)| tile.index());
            if let Some(&order) = orders[slot.rung].get(nth) {
                slot.worker.submit(Job { raw: raw.clone(), order, done: done.clone() }, &self.pool);
            }
        }
        let id = UnitId { track: Track::SOUND, frame };
        let sound = self.encode_sound(source, matches!(content, Content::Still))?;
        let sound = sound.map(|bytes| Unit::seal(self.take.id, id, None, captured, bytes));
        self.pending.push_back(Pending { raw, results, done: Vec::new(), sound });
        self.next += 1;
        Ok(())
    }

    /// The next frame's order for the base, or for each tile of a level. A level that is left out has none.
    fn orders(&mut self, rung: usize, camera_rate: Option<Rate>) -> Vec<Order> {
        let mut bytes = frame_bytes(self.ladder[rung], &self.take);
        if bytes <= 0.0 {
            return Vec::new();
        }
        let (controller, params) = (&mut self.controllers[rung], params::params());
        let min_qp = ladder::min_qp(&self.ladder, rung, self.codec);
        if let Some(rate) = camera_rate.filter(|_| rung > 0) {
            let most_bytes = frame_bytes(rate * params.camera_share, &self.take);
            bytes = controller.limit(bytes, min_qp, most_bytes, params.camera_qp);
        }
        let qp = controller.next_qp(bytes, min_qp);
        let spare_qp = controller.spare_qp(bytes);
        let order = Order {
            frame: self.next,
            qp,
            finer_qp: 0.0,
            max_keyframe_bytes: f64::MAX,
            keyframes_from: self.keyframes_from,
            cadence: Cadence::default(),
        };
        let Some(level) = rung.checked_sub(1).map(|index| Level::ALL[index]) else {
            let frames = track::base_keyframe_frames(self.take.fps) * KEYFRAME_TOLERANCE;
            return vec![Order { max_keyframe_bytes: bytes * frames, ..order }];
        };
        let tiles = || self.take.layout.tiles();
        let mse = |tile| self.catalog.mse(tile, Some(level)).map_or(0.0, f64::from);
        let offsets = self.views.qp_offsets(&Vec::from_iter(tiles().map(mse)));
        let of_tile = |(tile, offset)| Order {
            finer_qp: ladder::finer_qp(qp, spare_qp, offset, self.plainness(tile), self.codec),
            cadence: self.cadences[level.index()][self.band(tile)],
            ..order
        };
        tiles().zip(offsets).map(of_tile).collect()
    }

    /// The bytes of the present frame's unit of sound, if it has one.
    fn encode_sound(
        &mut self,
        source: &dyn Source,
        is_still: bool,
    ) -> Result<Option<Bytes>, Error> {
        let silence = vec![[0.0; 2]; if is_still { source.sound().len() } else { 0 }];
        let (own, next) = match is_still {
            true => (&silence[..], &[][..]),
            false => (source.sound(), source.sound_ahead()),
        };
        let Some(writer) = &mut self.origins else {
            return self.sound.as_mut().map(|opus| opus.encode(own)).transpose();
        };
        let encoded = self.sound.as_mut().map(|opus| opus.encode_whole(own, next)).transpose()?;
        let (bytes, unsent) = encoded.unzip();
        // A backlog stays in its take even if sound begins within it. That is then saved as late sound is.
        let unsent = unsent.or_else(|| source.has_sound().then(|| own.into()));
        let Some(origin) = source.origin() else { return Ok(bytes) };
        let mut unit = bytes.map_or(sound::SILENT_UNIT.to_vec(), Vec::from);
        match is_still {
            true => writer.flush(origin, &mut unit)?,
            false => writer.write(origin, &unsent.unwrap_or_default(), &mut unit)?,
        }
        Ok(Some(unit.into()))
    }

    /// How many frames have been submitted and not finished.
    pub(crate) fn pending(&self) -> usize {
        self.pending.len()
    }

    /// The units of the oldest pending frame, if there is one and it is finished within `timeout`.
    pub(crate) fn finish(&mut self, timeout: Option<Duration>) -> Result<Option<Vec<Unit>>, Error> {
        let Some(oldest) = self.pending.front_mut() else { return Ok(None) };
        let began = Instant::now();
        loop {
            let left = timeout.unwrap_or(Duration::MAX).saturating_sub(began.elapsed());
            match oldest.results.recv_timeout(left) {
                Ok(done) => oldest.done.push(done?),
                Err(RecvTimeoutError::Timeout) => return Ok(None),
                Err(RecvTimeoutError::Disconnected) => break,
            }
        }
        let Pending { raw, mut done, sound, .. } = self.pending.pop_front().expect("the oldest");
        self.spares.extend(Arc::into_inner(raw));
        done.sort_by_key(|done| done.unit.header.track);
        self.learn(&done);
        self.follow_cadences(&done);
        let mut units: Vec<_> = done.into_iter().map(|done| done.unit).collect();
        units.splice(1..1, sound);
        Ok(Some(units))
    }

    /// The seconds between frames at which its threads could just keep up: all tracks share them,
    /// and each track has one at a time.
    pub(crate) fn work_s(&self) -> f64 {
        let times = self.slots.iter().map(|slot| slot.work_s.value);
        let shared = times.clone().sum::<f64>() / self.pool.current_num_threads() as f64;
        times.fold(shared, f64::max)
    }

    /// How little detail a tile has, by the base's error over it: 0 with the sphere's mean or more,
    /// and 1 with [`PLAIN_RATIO`] times less.
    fn plainness(&self, tile: Tile) -> f64 {
        let detail = |mse: &Mean| mse.value + 1.0;
        let mean = self.base_mse.iter().map(detail).sum::<f64>() / self.base_mse.len() as f64;
        (mean / detail(&self.base_mse[tile.index()])).log(PLAIN_RATIO).clamp(0.0, 1.0)
    }

    fn paint(&mut self, source: &dyn Source, captured: Time) -> RawFrame {
        let (format, layout) = (self.format, self.take.layout);
        self.spares.retain(|spare| spare.tiles[0].size() == format.tile(Tile(0)));
        let mut raw = self.spares.pop().unwrap_or_else(|| RawFrame {
            captured,
            tiles: layout.tiles().map(|tile| Picture::new(format.tile(tile))).collect(),
            whole: Picture::new(format.base()),
        });
        raw.captured = captured;
        let whole = raw.whole.size();
        let cells = raw.tiles.par_iter_mut().with_max_len(1).enumerate().map(|(index, picture)| {
            let tile = Tile(index as u8);
            source.paint(tile, picture);
            let (corner, size) = whole.cell(layout.rect(tile));
            let mut cell = Picture::new(size);
            cell.scale_from(picture);
            (cell, corner)
        });
        let cells: Vec<_> = self.pool.install(|| cells.collect());
        for (cell, corner) in cells {
            raw.whole.paste(&cell, corner);
        }
        raw
    }

    /// Which of its level's cadences a tile has.
    fn band(&self, tile: Tile) -> usize {
        Rows::of(self.take.layout, tile).is_polar().into()
    }

    fn follow_cadences(&mut self, done: &[Done]) {
        let mut sums = [[FrameSizes::default(); 2]; 3];
        for Done { unit, moving, .. } in done {
            if let Some((tile, level)) = unit.header.track.tile() {
                let sum = &mut sums[level.index()][self.band(tile)];
                sum.keyframes += moving.keyframes;
                sum.predicted += moving.predicted;
            }
        }
        for level in Level::ALL {
            for (band, cadence) in self.cadences[level.index()].iter_mut().enumerate() {
                let share = ladder::keyframe_share(&self.ladder, level, band == 1);
                cadence.follow(self.next, sums[level.index()][band], share);
            }
        }
    }

    /// Brings rate control and the catalog up to date with a frame's tracks, given in order.
    fn learn(&mut self, done: &[Done]) {
        // For each rung: its tracks' complexity, their mean bytes, and their share of the sphere's.
        let mut sums = [[0.0; 3]; 4];
        let find = |track| done.binary_search_by_key(&track, |it| it.unit.header.track).ok();
        for slot in &self.slots {
            if let Some(done) = find(slot.track).map(|index| &done[index]) {
                let [complexity, bytes, share] = &mut sums[slot.rung];
                *complexity += done.complexity;
                *bytes += done.mean_bytes;
                *share += slot.share;
            }
        }
        // The catalog says what tracks will cost from now on, which after a change of budget is not
        // what they have cost lately.
        let expected_bytes = self.controllers.each_ref().map(RateController::expected_bytes);
        for (controller, [complexity, _, share]) in self.controllers.iter_mut().zip(sums) {
            if share > 0.0 {
                controller.observe(complexity / share);
            }
        }

        let (frame, nominal) = (done[0].unit.header.frame, nominal(&self.take));
        for slot in &mut self.slots {
            let info = &mut self.catalog.tracks[slot.track.index()];
            let Some(done) = find(slot.track).map(|index| &done[index]) else {
                info.bitrate = match self.ladder[slot.rung] {
                    Rate::ZERO => nominal[slot.rung] * slot.share,
                    // Easy footage takes far less than its share, and must not seem dearer for having rested.
                    rate => info.bitrate.min(rate * slot.share),
                };
                slot.work_s = Mean::default();
                info.frames.end = info.frames.end.min(frame);
                continue;
            };
            let [_, bytes, share] = sums[slot.rung];
            slot.share = share * done.mean_bytes / bytes;
            slot.work_s.add(done.work.as_secs_f64(), WORK_FRAMES);
            // Rate control keeps a still base below its bitrate, for the sake of its keyframes.
            let bytes = if slot.rung == 0 { bytes } else { expected_bytes[slot.rung] * slot.share };
            *info = TrackInfo {
                frames: if info.is_sent() { info.frames.clone() } else { frame..Frame::MAX },
                bitrate: Rate((bytes * 8.0 * self.take.fps) as i64),
                mse: Some(done.mse as f32),
                size: Some([done.size.width as u16, done.size.height as u16]),
            };
        }
        for &(tile, mse) in &done[0].tile_mse {
            self.base_mse[tile.index()].add(mse, BASE_MEASUREMENTS);
        }
        self.catalog.base_mse = self.base_mse.iter().map(|mean| mean.value as f32).collect();
    }
}

/// Where a track's keyframes fall in each interval, from 0 to 1. The middle level's lie between the top's, so that
/// a tile has one young chain.
fn phase(track: Track) -> f64 {
    track.tile().map_or(0.0, |(tile, level)| {
        let shift = if level == Level::Middle { 0.5 } else { 0.0 };
        ((tile.index() + 1) as f64 * GOLDEN_RATIO + shift).fract()
    })
}

/// The ladder that a take declares.
fn nominal(take: &Take) -> Ladder {
    let [low, middle, top] = Level::ALL.map(|level| take.level_rates[level.index()]);
    [take.base_rate, low, middle, top]
}

fn frame_bytes(rate: Rate, take: &Take) -> f64 {
    rate.0 as f64 / 8.0 / take.fps
}
