//! A short clip of the whole sphere, held in memory and played to and fro for ever.

use std::path::{Path, PathBuf};

use panorelay_media::{Error, Format, Picture, Scene, Size, Source};
use panorelay_proto::sphere::Layout;
use panorelay_proto::sphere::Projection;
use panorelay_proto::sphere::Tile;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::ffmpeg::Reader;

/// Encoders get this long to settle before the frames that are looped and scored.
const SETTLE_S: f64 = 6.0;
/// The frame rate of the built-in hall.
const HALL_FPS: f64 = 30.0;

/// Where a clip's pictures come from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Origin {
    /// The built-in walk through a hall.
    Hall {
        /// Pixels around the horizon.
        width: usize,
        /// From when and until when the camera stands still, in seconds.
        #[serde(default)]
        stop_s: [f64; 2],
    },
    /// An equirectangular video.
    File {
        /// Anything that ffmpeg can open.
        path: PathBuf,
        /// An ffmpeg filter graph to pass it through.
        filter: Option<String>,
    },
}

/// How to make a clip. The same recipe always gives the same pictures.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recipe {
    /// Its pictures.
    pub origin: Origin,
    /// The most frames that are taken from the start.
    pub frames: usize,
    /// How far the camera is turned to the right.
    pub turn_deg: f64,
    /// The standard deviation of the Gaussian noise that is added to every sample.
    pub noise: f64,
    /// Whether it is played only forwards, since it ends where it began. Its camera's own stream can then loop too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_loop: bool,
}

/// The frames of a clip.
pub struct Clip {
    /// How it was made.
    pub recipe: Recipe,
    /// Frames a second.
    pub fps: f64,
    /// At least one, all equirectangular and of one size.
    pub pictures: Vec<Picture>,
}

impl Clip {
    /// Renders or decodes the frames.
    pub fn load(recipe: &Recipe) -> Result<Self, Error> {
        let (mut pictures, fps) = match &recipe.origin {
            Origin::Hall { width, stop_s } => {
                (render_hall(*width, *stop_s, recipe.frames)?, HALL_FPS)
            }
            Origin::File { path, filter } => decode(path, filter.as_deref(), recipe.frames)?,
        };
        pictures.par_iter_mut().enumerate().for_each(|(index, picture)| {
            turn(picture, recipe.turn_deg);
            add_noise(picture, recipe.noise, index as u64);
        });
        Ok(Self { recipe: recipe.clone(), fps, pictures })
    }

    /// The size of its pictures.
    pub fn size(&self) -> Size {
        self.pictures[0].size()
    }

    /// After how many frames the play repeats: once forward and, unless it is a loop, once back.
    pub fn period(&self) -> usize {
        if self.recipe.is_loop { self.pictures.len() } else { (2 * self.pictures.len() - 2).max(1) }
    }

    /// Which of its pictures a frame of the endless play shows.
    pub fn index(&self, frame: usize) -> usize {
        let phase = frame % self.period();
        if self.recipe.is_loop { phase } else { phase.min(self.period() - phase) }
    }

    /// How many frames encoders get to settle.
    pub fn settling_frames(&self) -> usize {
        (SETTLE_S * self.fps).ceil() as usize
    }
}

fn render_hall(width: usize, stop_s: [f64; 2], frames: usize) -> Result<Vec<Picture>, Error> {
    let layout = Layout::grid(Projection::Erp, 1, 1);
    let (format, mut scene) = (
        Format { layout, width, fps: HALL_FPS, top_rate: None },
        Scene::new(HALL_FPS).stopping(stop_s),
    );
    scene.prepare(&format);
    let mut pictures = Vec::new();
    for _ in 0..frames {
        let mut picture = Picture::new(format.tile(Tile(0)));
        scene.advance()?;
        scene.paint(Tile(0), &mut picture);
        pictures.push(picture);
    }
    Ok(pictures)
}

fn decode(path: &Path, filter: Option<&str>, frames: usize) -> Result<(Vec<Picture>, f64), Error> {
    let mut reader = Reader::open(path, filter)?;
    if reader.size.width != 2 * reader.size.height || reader.size.height % 2 != 0 {
        return Err(Error::NotEquirectangular(reader.size));
    }
    let (mut pictures, mut picture) = (Vec::new(), Picture::new(reader.size));
    while pictures.len() < frames && reader.read(&mut picture)? {
        pictures.push(picture.clone());
    }
    if pictures.is_empty() {
        return Err(Error::Unreadable("it has no pictures".into()));
    }
    Ok((pictures, reader.fps))
}

/// Turns the camera about the vertical, by a whole number of chroma samples.
fn turn(picture: &mut Picture, degrees: f64) {
    let (size, chroma_width) = (picture.size(), picture.size().width / 2);
    let shift = (degrees.rem_euclid(360.0) / 360.0 * chroma_width as f64).round() as usize;
    let (luma, chroma) = picture.bytes_mut().split_at_mut(size.area());
    for row in luma.chunks_mut(size.width) {
        row.rotate_left(2 * shift);
    }
    for row in chroma.chunks_mut(chroma_width) {
        row.rotate_left(shift);
    }
}

pub(crate) fn add_noise(picture: &mut Picture, deviation: f64, seed: u64) {
    if deviation == 0.0 {
        return;
    }
    // Drawing from a table of Box-Muller values is many times faster than the transform itself.
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut normal = || {
        let radius = (-2.0 * (1.0 - rng.f64()).ln()).sqrt();
        (deviation * radius * (std::f64::consts::TAU * rng.f64()).cos()).round() as i8
    };
    let table: Vec<i8> = (0..=u16::MAX).map(|_| normal()).collect();
    for sample in picture.bytes_mut() {
        *sample = sample.saturating_add_signed(table[usize::from(rng.u16(..))]);
    }
}
