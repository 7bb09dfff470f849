//! Making a clip as a hand-held camera would film it: moving, tilted, noisy and compressed.
//!
//! The built-in hall is clean, and has its detail on the horizon, so a policy that is tuned on it
//! alone fits few real cameras. These clips have neither property.

use std::f32::consts::TAU;
use std::path::{Path, PathBuf};

use glam::{EulerRot, Quat};
use panorelay_media::{Picture, Size};
use panorelay_proto::sphere::{Projection, Vec3};
use panorelay_proto::units::Rate;
use rayon::prelude::*;

use crate::clip::{Clip, Origin, Recipe, add_noise};
use crate::texture::Texture;
use crate::{Error, ffmpeg};

const FPS: f64 = 30.0;
/// The scene has this many times the clip's pixels on a side, so that resampling it blurs little.
const OVERSAMPLING: f64 = 1.25;
/// A panorama has no depth. It is laid on a floor this far below the lens, and on a dome of this
/// radius, so that a walk through it has parallax.
const LENS_HEIGHT_M: f32 = 1.7;
const DOME_RADIUS_M: f32 = 8.0;
const WALK_M_PER_S: f32 = 0.8;
/// The camera's sway about each axis is a sum of waves, each with a frequency in Hz and an amplitude
/// in degrees: a slow wander, the gait, and what a stabiliser leaves of the hand's tremor.
const SWAY: [(f32, f32); 3] = [(0.15, 4.0), (1.8, 0.4), (5.0, 0.05)];

/// What to film, and with what camera.
#[derive(Clone, Debug)]
pub struct Shot {
    /// An equirectangular photograph to walk through; none for the built-in hall.
    pub panorama: Option<PathBuf>,
    /// Pixels around the horizon.
    pub width: usize,
    /// How many frames, at 30 a second.
    pub frames: usize,
    /// How far the camera leans, which carries the scene's horizon as far from the picture's.
    pub tilt_deg: f32,
    /// The standard deviation of the sensor's noise, before compression.
    pub noise: f64,
    /// The bitrate of the camera's H.264 stream.
    pub rate: Rate,
    /// Chooses the heading, the sway and the noise.
    pub seed: u64,
}

/// Films a shot into a video file, whose extension chooses the container.
pub fn film(shot: &Shot, path: &Path) -> Result<(), Error> {
    let scene = Clip::load(&scene_recipe(shot))?;
    let size = Size { width: shot.width, height: shot.width / 2 };
    let frame = |frame: usize| {
        let mut picture = Picture::new(size);
        Pose::new(shot, frame).draw(&scene.pictures[scene.index(frame)], &mut picture);
        add_noise(&mut picture, shot.noise, shot.seed << 32 | frame as u64);
        picture
    };
    let pictures: Vec<_> = (0..shot.frames).into_par_iter().map(frame).collect();
    // One thread, since x264's rate control with several gives other bytes on every run.
    let rate = shot.rate.0;
    let options = format!(
        "-threads 1 -c:v libx264 -preset veryfast -bf 0 -g 60 -b:v {rate} -maxrate {rate} -bufsize {rate}"
    );
    Ok(ffmpeg::encode(pictures.iter(), size, FPS, &options, path)?)
}

fn scene_recipe(shot: &Shot) -> Recipe {
    let width = ((shot.width as f64 * OVERSAMPLING) as usize).next_multiple_of(4);
    let (origin, frames) = match shot.panorama.clone() {
        Some(path) => {
            let filter = format!("scale={width}:trunc({width}/a/2+0.5)*2:flags=lanczos");
            (Origin::File { path, filter: Some(filter) }, 1)
        }
        None => (Origin::Hall { width, stop_s: [0.0; 2] }, shot.frames),
    };
    Recipe { origin, frames, turn_deg: 0.0, noise: 0.0, is_loop: false }
}

/// Where the camera is in one frame, and how it is turned.
struct Pose {
    /// In metres from where the scene was seen. The hall walks by itself, so there it is zero.
    position: Vec3,
    rotation: Quat,
}

impl Pose {
    fn new(shot: &Shot, frame: usize) -> Self {
        let mut rng = fastrand::Rng::with_seed(shot.seed);
        let seconds = (frame as f64 / FPS) as f32;
        let heading = rng.f32() * TAU;
        let lean = Quat::from_rotation_y(rng.f32() * TAU)
            * Quat::from_rotation_x(shot.tilt_deg.to_radians());
        let mut wave = |(hertz, degrees): (f32, f32)| {
            let cycles = hertz * (0.8 + 0.4 * rng.f32()) * seconds + rng.f32();
            degrees.to_radians() * (cycles * TAU).sin()
        };
        let [yaw, pitch, roll] = [(); 3].map(|()| SWAY.map(&mut wave).iter().sum::<f32>());
        let rotation = lean * Quat::from_euler(EulerRot::YXZ, heading + yaw, pitch, roll);
        // A long clip walks more slowly, so that it stays well inside the dome.
        let length_m = (WALK_M_PER_S * (shot.frames as f64 / FPS) as f32).min(DOME_RADIUS_M);
        let ahead_m = length_m * (frame as f32 / shot.frames as f32 - 0.5);
        let position = if shot.panorama.is_some() { Vec3::Z * ahead_m } else { Vec3::ZERO };
        Self { position, rotation }
    }

    /// The direction in the scene's picture that shows what lies in a direction from the camera.
    fn trace(&self, direction: Vec3) -> Vec3 {
        let ray = self.rotation * direction;
        let along = self.position.dot(ray);
        let to_dome =
            (along * along + DOME_RADIUS_M.powi(2) - self.position.length_squared()).sqrt() - along;
        let to_floor = if ray.y < 0.0 { LENS_HEIGHT_M / -ray.y } else { f32::INFINITY };
        (self.position + ray * to_dome.min(to_floor)).normalize()
    }

    fn draw(&self, scene: &Picture, picture: &mut Picture) {
        let size = picture.size();
        let (luma, chroma) = picture.bytes_mut().split_at_mut(size.area());
        let (blue, red) = chroma.split_at_mut(chroma.len() / 2);
        for (plane, samples) in [luma, blue, red].into_iter().enumerate() {
            let texture = Texture::of(scene, plane);
            let width = if plane == 0 { size.width } else { size.width / 2 };
            for (index, sample) in samples.iter_mut().enumerate() {
                let across = ((index % width) as f32 + 0.5) / width as f32;
                let down = ((index / width) as f32 + 0.5) / (width / 2) as f32;
                let direction = self.trace(Projection::Erp.direction([across, down]));
                *sample = texture.at(Projection::Erp.place(direction)).round() as u8;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shot(tilt_deg: f32) -> Shot {
        let panorama = Some("any.jpg".into());
        Shot {
            panorama,
            width: 256,
            frames: 90,
            tilt_deg,
            noise: 0.0,
            rate: Rate::mbps(1.0),
            seed: 7,
        }
    }

    #[test]
    fn a_tilt_carries_the_horizon_that_far_away() {
        let highest_deg = |tilt_deg| {
            let up = Pose::new(&shot(tilt_deg), 45).rotation * Vec3::Y;
            up.angle_between(Vec3::Y).to_degrees()
        };
        assert!(highest_deg(0.0) < 7.0);
        assert!((highest_deg(40.0) - 40.0).abs() < 7.0);
    }

    #[test]
    fn a_walk_moves_the_floor_more_than_what_is_far() {
        let moved = |direction: Vec3| {
            let pose = |frame| Pose { rotation: Quat::IDENTITY, ..Pose::new(&shot(0.0), frame) };
            pose(30).trace(direction).angle_between(pose(60).trace(direction))
        };
        assert!(moved(Vec3::X) > 0.05);
        assert!(moved(Vec3::NEG_Y) > 4.0 * moved(Vec3::X));
    }
}
