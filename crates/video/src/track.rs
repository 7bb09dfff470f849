//! One track of pictures: where its keyframes fall, and how its rate is held.

use bytes::Bytes;
use panorelay_core::quantity::Rate;
use panorelay_core::spacing::is_keyframe;
use panorelay_core::unit::Frame;

use crate::{Error, Picture, Size, h264};

/// The quantiser stays within these. Below the first, more bytes
/// show nothing more, so a plain tile stays under its rate.
const QUANTISERS: (f64, f64) = (20.0, 50.0);
/// Where a track starts: about right for moving footage at the usual rates.
const FIRST_QUANTISER: f64 = 32.0;
/// Steps of the quantiser for each frame's worth of bytes overspent. It settles in about three
/// seconds, slowly enough that quality does not pulse with the keyframes.
const GAIN: f64 = 0.1;
/// A new track knows nothing of its footage, so for its first frames it corrects this much faster.
const EARLY_GAIN: f64 = 4.0;
/// No one frame moves the quantiser further.
const MAX_STEP: f64 = 2.0;

/// Encodes one track.
pub(crate) struct TrackEncoder {
    codec: h264::Encoder,
    /// Where in each round of keyframes this track's falls, from 0 to 1.
    phase: f64,
    keyframe: Frame,
    frame_bytes: f64,
    quantiser: f64,
}

impl TrackEncoder {
    pub fn new(size: Size, fps: f64, rate: Rate, phase: f64) -> Result<Self, Error> {
        Ok(Self {
            codec: h264::Encoder::new(size, fps)?,
            phase,
            keyframe: 0,
            frame_bytes: rate.0 as f64 / 8.0 / fps,
            quantiser: FIRST_QUANTISER,
        })
    }

    /// Encodes the next frame, and names its parent. `spacing` may change at any time.
    pub fn encode(
        &mut self,
        picture: &Picture,
        frame: Frame,
        spacing: Frame,
    ) -> Result<(Option<Frame>, Bytes), Error> {
        if is_keyframe(frame, self.keyframe, spacing, self.phase) {
            self.keyframe = frame;
        }
        let since_keyframe = frame - self.keyframe;
        let layer = h264::layer(since_keyframe);
        let quantiser = self.quantiser.round() as u8;
        let bytes = self.codec.encode(picture, since_keyframe, quantiser)?;

        let gain = GAIN.max(EARLY_GAIN / f64::from(frame + 8));
        let step = gain * (bytes.len() as f64 / self.frame_bytes - 1.0);
        self.quantiser = (self.quantiser + step.min(MAX_STEP)).clamp(QUANTISERS.0, QUANTISERS.1);
        Ok(((since_keyframe > 0).then(|| frame - h264::reach(layer)), bytes.into()))
    }
}
