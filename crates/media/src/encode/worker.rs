//! A track's encoder behind a queue, so that each track runs on without waiting for the others.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use panorelay_proto::sphere::{Layout, Tile};
use panorelay_proto::unit::{TakeId, Track, Unit, UnitId};
use panorelay_proto::units::Time;
use rayon::ThreadPool;

use super::cadence::FrameSizes;
use super::track::{self, Encoded, Order, TrackEncoder};
use crate::{Decoder, Error, Picture, Size, stamp};

/// One frame of the source, shared by the jobs of all tracks.
pub(crate) struct RawFrame {
    pub captured: Time,
    /// Each tile at the source's resolution.
    pub tiles: Vec<Picture>,
    /// The whole sphere, at the largest size that the base can have.
    pub whole: Picture,
}

/// One frame for one track to encode.
pub(crate) struct Job {
    pub raw: Arc<RawFrame>,
    pub order: Order,
    pub done: Sender<Result<Done, Error>>,
}

/// What came of a [`Job`]. The measures are those of [`Encoded`].
pub(crate) struct Done {
    pub unit: Unit,
    pub complexity: f64,
    pub mean_bytes: f64,
    pub moving: FrameSizes,
    pub mse: f64,
    pub size: Size,
    /// For the base, its mean squared error over those tiles that were measured in this frame.
    pub tile_mse: Vec<(Tile, f64)>,
    /// How long the job took.
    pub work: Duration,
}

/// What a worker needs to know of its take.
#[derive(Clone, Copy)]
pub(crate) struct Context {
    pub take: TakeId,
    pub layout: Layout,
    pub stamped: bool,
}

/// Encodes one track's jobs in order, on whichever thread of a pool is free.
pub(crate) struct Worker {
    /// The jobs that wait. It is `None` while no thread is at work on this track.
    queue: Mutex<Option<VecDeque<Job>>>,
    state: Mutex<State>,
}

struct State {
    context: Context,
    track: Track,
    encoder: TrackEncoder,
    /// The base is decoded again, to measure its error tile by tile.
    decoder: Option<Decoder>,
}

impl Worker {
    pub fn new(context: Context, track: Track, config: track::Config) -> Result<Arc<Self>, Error> {
        let decoder = config.is_base.then(|| Decoder::new(config.codec)).transpose()?;
        let state = State { context, track, encoder: TrackEncoder::new(config), decoder };
        Ok(Arc::new(Self { queue: Mutex::new(None), state: Mutex::new(state) }))
    }

    pub fn submit(self: &Arc<Self>, job: Job, pool: &ThreadPool) {
        let mut queue = self.queue.lock().expect("no job panics");
        if queue.is_none() {
            let worker = self.clone();
            pool.spawn_fifo(move || worker.drain());
        }
        queue.get_or_insert_default().push_back(job);
    }

    fn drain(&self) {
        while let Some(Job { raw, order, done }) = self.next_job() {
            // A panic on the pool would end the process, with all its other calls.
            let result = catch_unwind(AssertUnwindSafe(|| {
                self.state.lock().map_err(|_| broken())?.encode(&raw, order)
            }));
            let result = result.unwrap_or_else(|_| Err(broken()));
            // Once the frame is finished its pictures are used again, if nobody holds them.
            drop(raw);
            // Nobody listens if the take has been abandoned.
            let _ = done.send(result);
        }
    }

    fn next_job(&self) -> Option<Job> {
        let mut queue = self.queue.lock().expect("no job panics");
        let job = queue.as_mut()?.pop_front();
        if job.is_none() {
            *queue = None;
        }
        job
    }
}

fn broken() -> Error {
    Error::Codec("an encoder has panicked".into())
}

impl State {
    fn encode(&mut self, raw: &RawFrame, order: Order) -> Result<Done, Error> {
        let began = Instant::now();
        let (Context { take, layout, stamped }, track) = (self.context, self.track);
        let source = track.tile().map_or(&raw.whole, |(tile, _)| &raw.tiles[tile.index()]);
        let burn = |picture: &mut Picture| stamp::burn(picture, layout, track, order.frame);
        let mark = stamped.then_some(&burn as &dyn Fn(&mut Picture));
        let Encoded { parent, bytes, complexity, mean_bytes, moving, mse, size } =
            self.encoder.encode(source, order, mark)?;

        let mut tile_mse = Vec::new();
        if let Some(decoder) = &mut self.decoder {
            let (base, turn) = (decoder.decode(&bytes)?, order.frame as usize % raw.tiles.len());
            for tile in layout.tiles().filter(|tile| order.frame == 0 || tile.index() == turn) {
                tile_mse
                    .push((tile, base.mse_as_drawn(layout.rect(tile), &raw.tiles[tile.index()])));
            }
        }
        let id = UnitId { track, frame: order.frame };
        let unit = Unit::seal(take, id, parent, raw.captured, bytes.into());
        Ok(Done {
            unit,
            complexity,
            mean_bytes,
            moving,
            mse,
            size,
            tile_mse,
            work: began.elapsed(),
        })
    }
}
