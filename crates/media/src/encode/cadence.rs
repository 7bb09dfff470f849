//! When the moving tiles of one level have their keyframes.
//!
//! A viewer who turns needs the chains of several neighbouring tiles at once. With one interval for all of
//! them, their keyframes stay evenly apart, so those chains are never all old. A relay also knows when the
//! next keyframe will come. See journal/one-cadence-for-a-level.md.

use panorelay_proto::unit::{Frame, USUAL_CHAIN_FRAMES};

use super::gop::MOVING_LAYERS;
use super::rate::Mean;

/// The interval until a tile has moved, which suits a walk.
const USUAL_INTERVAL: Frame = 32;
/// On the busiest footage a keyframe is hardly larger than another frame, and comes this often.
const SHORTEST_INTERVAL: Frame = 16;
/// Frames over which the interval that the footage asks for is averaged.
const MEMORY_FRAMES: f64 = 48.0;
/// The interval stays until that differs by this share, since relays expect it to stay.
const TOLERANCE: f64 = 0.125;

/// The sizes of some tracks' last keyframes and of their usual other frames, in bytes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct FrameSizes {
    pub keyframes: f64,
    pub predicted: f64,
}

/// Rounds of equal length, in each of which every track has one turn for a keyframe.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Cadence {
    interval: Frame,
    /// The first frame of some round.
    origin: i64,
    wanted: Mean,
}

impl Default for Cadence {
    fn default() -> Self {
        Self { interval: USUAL_INTERVAL, origin: 0, wanted: Mean::default() }
    }
}

impl Cadence {
    /// When a track that has a keyframe at `frame` has its next, if its turns lie at `phase`, from 0 to 1.
    pub fn next_keyframe(&self, frame: Frame, phase: f64) -> Frame {
        let (earliest, turn) =
            (frame + self.interval / 2, (phase * f64::from(self.interval)) as Frame);
        earliest + (turn + self.interval - self.place_of(earliest)) % self.interval
    }

    /// From `frame` on, aims at the interval at which keyframes are `keyframe_share` of these tracks' bytes.
    pub fn follow(&mut self, frame: Frame, sizes: FrameSizes, keyframe_share: f64) {
        if sizes.predicted <= 0.0 {
            return;
        }
        let others = sizes.keyframes / sizes.predicted * (1.0 / keyframe_share - 1.0);
        let wanted = (1.0 + others).clamp(SHORTEST_INTERVAL.into(), USUAL_CHAIN_FRAMES.into());
        self.wanted.add(wanted, MEMORY_FRAMES);
        if (self.wanted.value / f64::from(self.interval) - 1.0).abs() > TOLERANCE {
            // A keyframe is cheapest in the place of a frame of the lowest temporal layer.
            let period = MOVING_LAYERS.period();
            let interval = (self.wanted.value / f64::from(period)).round() as Frame * period;
            // The round goes on from where it is, so that the tracks keep their order.
            let place = self.place_of(frame) * interval / self.interval;
            (self.interval, self.origin) = (interval, i64::from(frame) - i64::from(place));
        }
    }

    /// How many frames of its round lie before `frame`.
    fn place_of(&self, frame: Frame) -> Frame {
        (i64::from(frame) - self.origin).rem_euclid(self.interval.into()) as Frame
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays 300 frames for each size of predicted frames, and gives the keyframes of a track at `phase`.
    fn keyframes(predicted: &[f64], phase: f64) -> Vec<Frame> {
        let (mut cadence, mut keyframes) = (Cadence::default(), vec![0]);
        for frame in 0..300 * predicted.len() as Frame {
            let predicted = predicted[frame as usize / 300];
            cadence.follow(frame, FrameSizes { keyframes: 130.0, predicted }, 0.25);
            if keyframes.last() == Some(&frame) {
                keyframes.push(cadence.next_keyframe(frame, phase));
            }
        }
        keyframes
    }

    fn intervals(predicted: &[f64], phase: f64) -> Vec<Frame> {
        keyframes(predicted, phase).windows(2).map(|pair| pair[1] - pair[0]).collect()
    }

    #[test]
    fn the_interval_follows_the_footage_within_limits_and_ignores_small_changes() {
        let last = |predicted: &[f64]| intervals(predicted, 0.3).pop().unwrap();
        assert_eq!([0.0, 10.0, 5.0, 100.0, 0.1].map(|it| last(&[it])), [32, 40, 80, 16, 128]);
        assert!(intervals(&[10.0, 9.1, 11.0, 0.0], 0.3)[1..].iter().all(|&it| it == 40));
        assert!(last(&[10.0, 20.0]) <= 24);
    }

    #[test]
    fn tracks_keep_taking_turns_while_the_interval_changes() {
        let footage = [10.0, 17.0, 12.0, 8.0, 14.0];
        let [one, other] = [0.0, 0.5].map(|phase| keyframes(&footage, phase));
        let mut all = [&one[1..], &other[1..]].concat();
        all.sort_unstable();
        for pair in all.windows(2) {
            assert_ne!(one.contains(&pair[0]), one.contains(&pair[1]), "{one:?} {other:?}");
            assert!(pair[1] - pair[0] >= 8, "{one:?} {other:?}");
        }
    }
}
