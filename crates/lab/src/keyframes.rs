//! How often the synthetic source makes keyframes, and how large it lets them be.
//!
//! Every viewer of a track pays for each keyframe, and every viewer who enters it pays for the
//! chain since the last. The sum is least at an interval that grows with the square root of a
//! keyframe's size, so footage from a tripod gets few keyframes and busy footage many.

use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Header, Track, USUAL_CHAIN_FRAMES};
use panorelay_proto::units::TimeDelta;

/// The interval until the footage has been measured, and the shortest ever chosen.
const FIRST: Frame = 32;
const SHORTEST: Frame = 8;
/// Sizes are judged once they have been seen for a whole round of the temporal layers or two.
const FIRST_FRAMES: Frame = 8;
/// The least factor by which the interval is changed, since each change costs some early keyframes.
const WORTHWHILE: f32 = 1.2;
/// The interval at 30 frames a second if keyframes cost no more than other frames, for the base and
/// each level. The base is seldom entered, and thin links need few bytes more than short chains.
const SCALES: [f32; 4] = [22.0, 9.0, 8.5, 7.2];

/// A keyframe of the base is left whole up to this much of the base's rate, which the thinnest link
/// carries in a fifth of a second, or this many frames' worth if that is more.
const WHOLE_SPAN: TimeDelta = TimeDelta::ms(400);
const WHOLE_FRAMES: f64 = 6.0;
/// A keyframe is cut by no more than this factor. Beyond it the picture pulses visibly, and the
/// bytes that equal quality takes rise steeply.
const DEEPEST_CUT: usize = 2;
/// A frame that sharpens a keyframe has at most this much of the base's rate. It follows when the
/// keyframe has used up the viewer's delay, so the picture stands for all the time that it takes:
/// 425 ms on the thinnest link.
const SHARPENING_SPAN: TimeDelta = TimeDelta::ms(800);
/// With keyframes closer together than this, the picture would never be sharp again.
const REFINING_FRAMES: Frame = 16;

/// An exponentially weighted mean of the last few dozen values.
#[derive(Clone, Copy, Debug, Default)]
struct Mean {
    value: f32,
    count: u32,
}

impl Mean {
    fn add(&mut self, value: f32, memory: u32) {
        self.count = (self.count + 1).min(memory);
        self.value += (value - self.value) / self.count as f32;
    }
}

/// The base, or all the tiles of one level.
#[derive(Clone, Copy, Debug)]
struct Class {
    frames: Frame,
    fixed: bool,
    keyframe_bytes: Mean,
    other_bytes: Mean,
}

/// The keyframe interval of one take's tracks.
#[derive(Clone, Debug)]
pub struct KeyframeIntervals {
    fps: f32,
    tiles: u32,
    classes: [Class; 4],
}

impl KeyframeIntervals {
    /// Intervals for the base and then each level, lowest first. Those not fixed follow the footage.
    pub fn new(take: &Take, fixed: [Option<Frame>; 4]) -> Self {
        let class = |fixed: Option<Frame>| Class {
            frames: fixed.unwrap_or(FIRST).clamp(1, USUAL_CHAIN_FRAMES),
            fixed: fixed.is_some(),
            keyframe_bytes: Mean::default(),
            other_bytes: Mean::default(),
        };
        let (fps, tiles) = (take.fps as f32, take.layout.tile_count() as u32);
        Self { fps, tiles, classes: fixed.map(class) }
    }

    /// Frames from one of a track's keyframes to the next.
    pub fn of(&self, track: Track) -> Frame {
        self.classes[class_of(track)].frames
    }

    /// Learns from a unit that has been encoded. A keyframe counts with its whole size, since
    /// what was cut from it is paid for later.
    pub fn observe(&mut self, header: &Header) {
        let index = class_of(header.track);
        let class = &mut self.classes[index];
        if class.fixed || header.track == Track::SOUND {
            return;
        }
        let tracks = if header.track == Track::BASE { 1 } else { self.tiles };
        match header.parent {
            None => class.keyframe_bytes.add(header.size as f32, 8.max(2 * tracks)),
            Some(_) => class.other_bytes.add(header.size as f32, USUAL_CHAIN_FRAMES * tracks),
        }
        if class.other_bytes.count < FIRST_FRAMES * tracks {
            return;
        }

        let ratio = class.keyframe_bytes.value / class.other_bytes.value;
        // At a low frame rate, closer keyframes would raise a level's bitrate beyond the links that it is for.
        let fps = if header.track == Track::BASE { self.fps } else { self.fps.max(30.0) };
        let best = SCALES[index] * (ratio * fps / 30.0).sqrt();
        if !(1.0 / WORTHWHILE..WORTHWHILE).contains(&(best / class.frames as f32)) {
            class.frames = ((best / 4.0).round() as Frame * 4).clamp(SHORTEST, USUAL_CHAIN_FRAMES);
        }
    }
}

/// Whether a track's frame is a keyframe. `phase`, from 0 to 1, staggers the tracks.
pub fn is_keyframe(frame: Frame, last_keyframe: Frame, interval: Frame, phase: f64) -> bool {
    frame % interval == (phase * f64::from(interval)) as Frame
        || frame - last_keyframe >= USUAL_CHAIN_FRAMES.max(interval)
}

/// How many bytes a keyframe may have that has `whole_bytes` at its track's usual quality.
///
/// No viewer sees a new picture while a keyframe of the base is on its way, so a large one is coded
/// coarsely and the frames after it make up the rest. A tile's is never cut: it must be sharp.
pub fn keyframe_budget(take: &Take, track: Track, interval: Frame, whole_bytes: usize) -> usize {
    if track != Track::BASE || interval < REFINING_FRAMES {
        return whole_bytes;
    }
    base_bytes(take, WHOLE_SPAN).clamp(whole_bytes.div_ceil(DEEPEST_CUT), whole_bytes)
}

/// The most bytes in a frame that makes up for a cut keyframe, however large that was.
pub fn sharpening_budget(take: &Take) -> usize {
    base_bytes(take, SHARPENING_SPAN)
}

/// The bytes of the base in `span`, or more for a camera so slow that this is only a few frames.
fn base_bytes(take: &Take, span: TimeDelta) -> usize {
    take.base_rate.bytes_in(span.max(take.frame_interval() * WHOLE_FRAMES))
}

fn class_of(track: Track) -> usize {
    track.tile().map_or(0, |(_, level)| 1 + level.index())
}

#[cfg(test)]
mod tests {
    use super::*;
    use panorelay_proto::sample;
    use panorelay_proto::sphere::Tile;
    use panorelay_proto::unit::Level;

    /// The top level's interval after footage whose keyframes are so many times the usual size.
    fn after(keyframe_factor: f32, fixed: Option<Frame>) -> Frame {
        let mut interval = KeyframeIntervals::new(&sample::take(), [fixed; 4]);
        for frame in 0..40 {
            for track in sample::take().tracks() {
                let mut header = sample::unit(track, frame).header;
                if header.parent.is_none() {
                    header.size = (header.size as f32 * keyframe_factor) as u32;
                }
                interval.observe(&header);
            }
        }
        interval.of(Track::of(Tile(0), Level::Top))
    }

    #[test]
    fn dearer_keyframes_are_rarer_within_the_limits() {
        let intervals = [0.01, 1.0, 4.0, 400.0].map(|factor| after(factor, None));
        assert_eq!([intervals[0], intervals[3]], [SHORTEST, USUAL_CHAIN_FRAMES]);
        assert!(intervals.is_sorted_by(|a, b| a < b), "{intervals:?}");
    }

    #[test]
    fn only_a_large_keyframe_of_the_base_with_time_to_recover_is_cut_and_by_half_at_most() {
        let take = sample::take();
        let bytes = |ms| take.base_rate.bytes_in(TimeDelta::ms(ms));
        let budgets = [300, 600, 2000].map(|ms| keyframe_budget(&take, Track::BASE, 32, bytes(ms)));
        assert_eq!(budgets, [300, 400, 1000].map(bytes));
        for (track, interval) in [(Track::BASE, 8), (Track::of(Tile(0), Level::Low), 32)] {
            assert_eq!(keyframe_budget(&take, track, interval, bytes(2000)), bytes(2000));
        }
    }

    #[test]
    fn a_fixed_interval_stays() {
        assert_eq!(after(400.0, Some(20)), 20);
    }
}
