//! Has a decoder leave out the pictures that a lower frame rate has no room for, so that they are not converted,
//! nor sent down its pipe.

use crate::input::clock::MAX_DRIFT;

/// The two rates of a stream whose decoder leaves pictures out.
#[derive(Clone, Copy)]
pub struct Thinning {
    camera_fps: f64,
    fps: f64,
}

impl Thinning {
    /// None unless frames of `fps` have room for far fewer pictures than the camera sends.
    pub fn new(camera_fps: f64, fps: f64) -> Option<Self> {
        (camera_fps >= 1.5 * fps).then_some(Self { camera_fps, fps })
    }

    /// No picture is left out unless one that is kept is at most this much earlier.
    pub fn spacing_s(self) -> f64 {
        1.0 / self.fps
    }

    /// ffmpeg's filter, with a comma after it.
    ///
    /// It keeps the first picture in each frame's time, counted from just before the first of all. A fixed spacing
    /// would leave frames empty as soon as the camera slows down, or skips pictures.
    pub fn filter(self) -> String {
        let frame =
            |time| format!("floor(({time}-start_t+{})*{})", 0.5 / self.camera_fps, self.fps);
        format!("select='not(eq({},{}))',", frame("t"), frame("prev_selected_t"))
    }

    /// Whether the camera has slowed down to a rate that is still too high for the frames. Another take then
    /// has room for all of its pictures, or for an even share.
    pub fn is_outdated(self, camera_fps: f64) -> bool {
        camera_fps < self.camera_fps && camera_fps > (1.0 + MAX_DRIFT) * self.fps
    }
}
