//! The viewer and the camera, as state machines without I/O.

pub mod camera;
mod dialer;
pub mod playout;
pub mod viewer;

pub use dialer::params as dialer_params;
