//! One track of pictures: where its keyframes fall, and how its rate is held.

use bytes::Bytes;
use panorelay_proto::keyframes::is_keyframe;
use panorelay_proto::quantity::Rate;
use panorelay_proto::unit::Frame;

use crate::refinement::{Budget, Refinement};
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

/// One frame of a track.
pub(crate) struct Encoded {
    pub parent: Option<Frame>,
    pub bytes: Bytes,
    /// Its size, or for a keyframe that was cut down, what it would have been.
    pub whole_bytes: usize,
}

/// Encodes one track.
pub(crate) struct TrackEncoder {
    codec: h264::Encoder,
    /// Where in each round of keyframes this track's falls, from 0 to 1.
    phase: f64,
    keyframe: Frame,
    frame_bytes: f64,
    quantiser: f64,
    /// If the last keyframe was cut down.
    refinement: Option<Refinement>,
}

impl TrackEncoder {
    pub fn new(size: Size, fps: f64, rate: Rate, phase: f64) -> Result<Self, Error> {
        Ok(Self {
            codec: h264::Encoder::new(size, fps)?,
            phase,
            keyframe: 0,
            frame_bytes: rate.0 as f64 / 8.0 / fps,
            quantiser: FIRST_QUANTISER,
            refinement: None,
        })
    }

    /// Encodes the next frame. `spacing` may change at any time. `budget` is asked at each
    /// keyframe, with the bytes that it has when whole.
    pub fn encode(
        &mut self,
        picture: &Picture,
        frame: Frame,
        spacing: Frame,
        budget: impl FnOnce(usize) -> Budget,
    ) -> Result<Encoded, Error> {
        if is_keyframe(frame, self.keyframe, spacing, self.phase) {
            (self.keyframe, self.refinement) = (frame, None);
        }
        let since_keyframe = frame - self.keyframe;
        let layer = h264::layer(since_keyframe);
        let usual = self.quantiser.round() as u8;
        let quantiser = self.refinement.as_mut().map_or(usual, |it| it.next(layer, usual));
        let mut bytes = self.codec.encode(picture, since_keyframe, quantiser)?;
        let whole_bytes = bytes.len();
        let budget = (since_keyframe == 0).then(|| budget(whole_bytes));
        if let Some(budget) = budget.filter(|it| whole_bytes > it.keyframe_bytes) {
            let codec = &mut self.codec;
            self.refinement = Some(Refinement::begin(codec, picture, usual, &mut bytes, budget)?);
        }

        let gain = GAIN.max(EARLY_GAIN / f64::from(frame + 8));
        let step = gain * (bytes.len() as f64 / self.frame_bytes - 1.0);
        self.quantiser = (self.quantiser + step.min(MAX_STEP)).clamp(QUANTISERS.0, QUANTISERS.1);
        let parent = (since_keyframe > 0).then(|| frame - h264::reach(layer));
        Ok(Encoded { parent, bytes: bytes.into(), whole_bytes })
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sphere::{Layout, Projection, Tile};

    use super::*;
    use crate::{Decoder, Format, Scene, Source};

    /// Each frame's size and PSNR over a chain of a still picture, its keyframe cut by a factor
    /// and sharpened in about so many steps.
    fn chain(cut: usize, steps: usize) -> Vec<(usize, f64)> {
        let layout = Layout::grid(Projection::Erp, 1, 1);
        let format = Format { layout, width: 320, fps: 30.0, top_rate: None };
        let (mut scene, mut picture) = (Scene::new(format.fps), Picture::new(format.tile(Tile(0))));
        scene.prepare(&format);
        scene.paint(Tile(0), &mut picture);
        let rate = Rate::mbps(0.05);
        let mut encoder = TrackEncoder::new(picture.size(), format.fps, rate, 0.0).unwrap();
        let mut decoder = Decoder::new().unwrap();
        let frame = |frame| {
            let budget =
                |whole| Budget { keyframe_bytes: whole / cut, sharpening_bytes: whole / steps };
            let bytes = encoder.encode(&picture, frame, 32, budget).unwrap().bytes;
            (bytes.len(), decoder.decode(&bytes).unwrap().psnr(&picture))
        };
        (0..20).map(frame).collect()
    }

    #[test]
    fn a_halved_keyframe_is_made_up_for_by_frames_that_are_no_larger() {
        let [whole, halved] = [1, 2].map(|cut| chain(cut, 1));
        assert!(halved.iter().all(|(bytes, _)| *bytes <= whole[0].0 / 2), "{halved:?}");
        assert!(halved[19].1 > whole[19].1 - 0.5, "{halved:?} against {whole:?}");
    }

    #[test]
    fn a_huge_keyframe_is_sharpened_in_smaller_steps() {
        let largest = |steps| chain(2, steps)[1..].iter().map(|&(bytes, _)| bytes).max().unwrap();
        let fifth = chain(1, 1)[0].0 / 5;
        assert!(largest(5) <= fifth && fifth < largest(1), "{} {fifth} {}", largest(5), largest(1));
    }

    #[test]
    fn a_keyframe_that_cannot_fit_is_sent_as_coarse_as_it_can_be() {
        assert!(chain(1000, 1)[0].0 < chain(1, 1)[0].0 / 4);
    }
}
