//! The hall's dimensions.

use glam::{Vec2, vec2};

/// From the middle of the hall to a wall, in metres. Also the radius of the vault.
pub const HALF_WIDTH: f32 = 3.5;
/// From the floor to where the vault starts.
pub const WALL_HEIGHT: f32 = 3.75;
/// From one arch to the next.
pub const BAY: f32 = 6.0;
/// The hall repeats after so many bays.
pub const BAYS: usize = 4;
/// An arch's width and height.
pub const ARCH: Vec2 = vec2(2.0 * HALF_WIDTH, WALL_HEIGHT + HALF_WIDTH);
