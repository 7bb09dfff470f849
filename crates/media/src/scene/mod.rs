//! The built-in scene: an endless walk down a glass-roofed hall, with footsteps and a chime.

mod art;
mod dimensions;
mod hall;
mod texture;

use std::f64::consts::TAU;

use panorelay_proto::sphere::Tile;
use rayon::prelude::*;

use self::dimensions::{BAY, BAYS};
use self::hall::{HALL, Ray};
use crate::format::directions;
use crate::sound::{self, Sample};
use crate::{Advance, Error, Format, Picture, Source};

/// A stroll, in metres a second: slow enough to read the walls.
const SPEED: f64 = BAY as f64 * BAYS as f64 / Scene::LAP_S as f64;
/// From one footstep to the next, in seconds.
const STEP_S: f64 = 0.8;
/// The chime under each arch in turn, in hertz.
const CHIMES: [f64; 4] = [523.25, 659.25, 783.99, 587.33];

/// A source that needs no input.
pub struct Scene {
    fps: f64,
    /// How many frames it has begun.
    frames: u64,
    /// From when and until when the camera stands still, in seconds.
    stop_s: [f64; 2],
    /// Each tile's pixels, row by row.
    rays: Vec<Vec<Ray>>,
    /// The angle that one pixel covers.
    pixel: f32,
    sound: Vec<Sample>,
    sound_ahead: Vec<Sample>,
}

impl Scene {
    /// Picture and sound repeat after so many seconds.
    pub const LAP_S: u32 = 32;

    /// The start of the walk.
    pub fn new(fps: f64) -> Self {
        let (rays, sound, sound_ahead) = Default::default();
        Self { fps, frames: 0, rays, pixel: 0.0, sound, sound_ahead, stop_s: [0.0; 2] }
    }

    /// This walk, but the camera stands still from one second until another.
    pub fn stopping(self, stop_s: [f64; 2]) -> Self {
        Self { stop_s, ..self }
    }

    /// For how long the camera has walked, so many seconds in.
    fn walked_s(&self, at_s: f64) -> f64 {
        let [from, until] = self.stop_s;
        at_s - (at_s.min(until) - from).max(0.0)
    }
}

impl Source for Scene {
    fn fps(&self) -> f64 {
        self.fps
    }

    fn has_sound(&self) -> bool {
        true
    }

    fn prepare(&mut self, format: &Format) {
        let (hall, pixel) = (&*HALL, TAU as f32 / format.width as f32);
        let tiles = (0..format.layout.tile_count()).into_par_iter().map(|tile| {
            directions(format.layout, tile, format.tile(Tile(tile as u8)))
                .map(|to| hall.trace(to, pixel))
                .collect()
        });
        (self.rays, self.pixel) = (tiles.collect(), pixel);
    }

    fn advance(&mut self) -> Result<Advance, Error> {
        let samples = sound::samples_of(self.frames, self.fps);
        self.sound = (samples.start..samples.end + sound::LOOKAHEAD_SAMPLES as u64)
            .map(|at| heard(self.walked_s(at as f64 / f64::from(sound::SAMPLE_RATE))))
            .collect();
        self.sound_ahead = self.sound.split_off(samples.count());
        self.frames += 1;
        Ok(Advance::Frame)
    }

    fn paint(&self, tile: Tile, picture: &mut Picture) {
        let view = HALL.view(
            self.walked_s(self.frames.saturating_sub(1) as f64 / self.fps) * SPEED,
            self.pixel,
        );
        let width = picture.size().width;
        let [y, u, v] = picture.planes_mut();
        let colours = u.par_chunks_mut(width / 2).zip(v.par_chunks_mut(width / 2));
        let rows = self.rays[tile.index()].par_chunks(2 * width).zip(y.par_chunks_mut(2 * width));
        // Tiles that look down the hall cross many arches, so idle threads must be able to help.
        rows.zip(colours).with_min_len(32).for_each(|((rays, y), (u, v))| {
            for (column, (u, v)) in u.iter_mut().zip(v).enumerate() {
                let first = 2 * column;
                [y[first], *u, *v] = view.shade(&rays[first]);
                for at in [first + 1, first + width, first + width + 1] {
                    [y[at]] = view.shade(&rays[at]);
                }
            }
        });
    }

    fn sound(&self) -> &[Sample] {
        &self.sound
    }

    fn sound_ahead(&self) -> &[Sample] {
        &self.sound_ahead
    }
}

/// The sound so many seconds into the walk. The chime rings just as an arch passes overhead, so
/// that anyone can tell whether sound and picture are in step.
fn heard(at_s: f64) -> Sample {
    let struck = |since: f64, hertz: f64, fade_s: f64| {
        (TAU * hertz * since).sin() * (-since / fade_s).exp() * (since * 400.0).min(1.0)
    };
    let bay_s = f64::from(BAY) / SPEED;
    let (note, since) = (CHIMES[(at_s / bay_s) as usize % CHIMES.len()], at_s % bay_s);
    let chime = 0.14 * struck(since, note, 0.9) + 0.04 * struck(since, note * 2.76, 0.3);
    let since = at_s % STEP_S;
    let step = 0.12 * struck(since, 95.0, 0.04) + 0.03 * struck(since, 740.0, 0.012);
    let left = if ((at_s / STEP_S) as u64).is_multiple_of(2) { 0.7 } else { 0.3 };
    [(chime + step * left) as f32, (chime + step * (1.0 - left)) as f32]
}
