//! Directions, and how a picture's tiles lie on the sphere.
//!
//! Vectors have x to the right, y up and z forward. Yaw grows to the right and pitch upward.

use std::f32::consts::{FRAC_PI_2, FRAC_PI_4, PI, TAU};

pub use glam::Vec3;
use serde::{Deserialize, Serialize};

pub use crate::layout::Layout;
pub use crate::layout::PolarRows;
pub use crate::layout::Row;
use crate::trigonometry::{sin_cos, tan};

/// Where a head points, in degrees.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Gaze {
    /// From -180 to 180.
    pub yaw_deg: f32,
    /// From -90 to 90.
    pub pitch_deg: f32,
}

impl Gaze {
    /// Wraps the yaw around the seam and stops the pitch at the poles.
    pub fn new(yaw_deg: f32, pitch_deg: f32) -> Self {
        Self { yaw_deg: wrap_deg(yaw_deg), pitch_deg: pitch_deg.clamp(-90.0, 90.0) }
    }

    /// The change of yaw and pitch from here to another gaze, the short way round.
    pub fn offset_deg(self, to: Self) -> [f32; 2] {
        [wrap_deg(to.yaw_deg - self.yaw_deg), to.pitch_deg - self.pitch_deg]
    }

    /// The arc length in degrees of a small change of yaw and pitch from this gaze.
    pub fn length_deg(self, [yaw, pitch]: [f32; 2]) -> f32 {
        let across = yaw * self.pitch_deg.to_radians().cos();
        (across * across + pitch * pitch).sqrt()
    }

    /// The unit vector along this gaze.
    pub fn direction(self) -> Vec3 {
        let (sin_yaw, cos_yaw) = sin_cos(self.yaw_deg.to_radians());
        let (sin_pitch, cos_pitch) = sin_cos(self.pitch_deg.to_radians());
        Vec3::new(cos_pitch * sin_yaw, sin_pitch, cos_pitch * cos_yaw)
    }
}

/// The same angle, between -180 and 180 degrees.
pub fn wrap_deg(angle_deg: f32) -> f32 {
    angle_deg - 360.0 * (angle_deg / 360.0).round()
}

/// How the sphere is flattened into a picture.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Projection {
    /// Equirectangular: yaw -180 at the left edge, the zenith along the top.
    Erp,
    /// Equi-angular cube: left, front and right above; down, back and up below, as one strip.
    Eac,
}

/// Each cube face's normal, and the directions of the picture's right and down on it.
const FACES: [[Vec3; 3]; 6] = [
    [Vec3::NEG_X, Vec3::Z, Vec3::NEG_Y],
    [Vec3::Z, Vec3::X, Vec3::NEG_Y],
    [Vec3::X, Vec3::NEG_Z, Vec3::NEG_Y],
    [Vec3::NEG_Y, Vec3::NEG_Z, Vec3::NEG_X],
    [Vec3::NEG_Z, Vec3::Y, Vec3::NEG_X],
    [Vec3::Y, Vec3::Z, Vec3::NEG_X],
];

impl Projection {
    /// Where a direction falls in the picture: across and down, each from 0 to 1.
    pub fn place(self, direction: Vec3) -> [f32; 2] {
        match self {
            Self::Erp => {
                let flat = direction.x.hypot(direction.z);
                [0.5 + direction.x.atan2(direction.z) / TAU, 0.5 - direction.y.atan2(flat) / PI]
            }
            Self::Eac => {
                let depth = |face: usize| direction.dot(FACES[face][0]);
                let face = (1..6).fold(0, |best, f| if depth(f) > depth(best) { f } else { best });
                let along = |axis: usize| {
                    0.5 + direction.dot(FACES[face][axis]).atan2(depth(face)) / FRAC_PI_2
                };
                [((face % 3) as f32 + along(1)) / 3.0, ((face / 3) as f32 + along(2)) / 2.0]
            }
        }
    }

    /// The unit vector that a point of the picture shows: the inverse of [`Self::place`].
    pub fn direction(self, [across, down]: [f32; 2]) -> Vec3 {
        match self {
            Self::Erp => Gaze::new((across - 0.5) * 360.0, (0.5 - down) * 180.0).direction(),
            Self::Eac => {
                let (column, row) = (((across * 3.0) as usize).min(2), usize::from(down >= 0.5));
                let [normal, right, below] = FACES[row * 3 + column];
                let slope = |within: f32| tan(within * FRAC_PI_2 - FRAC_PI_4);
                let right = right * slope(across * 3.0 - column as f32);
                (normal + right + below * slope(down * 2.0 - row as f32)).normalize()
            }
        }
    }
}

/// One rectangle of a [`Layout`], numbered row by row from the top left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tile(pub u8);

impl Tile {
    /// The tile's index in a table with an entry for each tile.
    pub fn index(self) -> usize {
        self.0.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn placing_a_direction_and_reading_it_back_agree() {
        for projection in [Projection::Erp, Projection::Eac] {
            for yaw in (-180..180).step_by(7) {
                for pitch in (-89..90).step_by(11) {
                    let direction = Gaze::new(yaw as f32, pitch as f32).direction();
                    let back = projection.direction(projection.place(direction));
                    assert!(direction.distance(back) < 1e-4, "{projection:?} {yaw} {pitch}");
                }
            }
        }
    }

    #[test]
    fn the_seam_and_the_poles_fall_in_the_outer_tiles() {
        let layout = Layout::grid(Projection::Erp, 8, 4);
        let tile = |yaw, pitch| layout.tile_at(Gaze::new(yaw, pitch).direction()).0;
        assert_eq!([tile(-179.0, 1.0), tile(179.0, 1.0), tile(181.0, -1.0)], [8, 15, 16]);
        assert!(tile(0.0, 90.0) < 8 && tile(0.0, -90.0) >= 24);
    }

    #[test]
    fn a_cube_has_its_faces_where_the_protocol_says() {
        let layout = Layout::grid(Projection::Eac, 3, 2);
        let gazes = [(-90, 0), (0, 0), (90, 0), (0, -90), (180, 0), (0, 90)];
        let faces = gazes.map(|(y, p)| layout.tile_at(Gaze::new(y as f32, p as f32).direction()).0);
        assert_eq!(faces, [0, 1, 2, 3, 4, 5]);
    }
}
