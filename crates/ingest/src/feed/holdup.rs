//! Finds out when the camera's own stream is what delays its call. It is handed the time.
//!
//! Every frame is held for as long as the latest one needs. If that is a keyframe time after time, smaller
//! keyframes would shorten the delay. If the stream comes in fits and starts, a lower bitrate would.

use std::fmt;
use std::time::{Duration, Instant};

/// A cause is named once it has held for two such times in a row, so that one outage is none.
const WINDOW: Duration = Duration::from_secs(10);
/// Keyframes are blamed for a delay of at least the first, if most frames have the second to spare.
const KEYFRAME_DELAY_S: f64 = 0.25;
const SPARE_S: f64 = 0.08;
/// The uplink is blamed if it holds some of the stream up for so much longer than the rest.
const UNEVEN_S: f64 = 0.5;
/// A call that is further behind than this has a backlog, which says nothing of either.
const BACKLOG_S: f64 = 2.0;

/// What is known of one live frame.
#[derive(Clone, Copy)]
pub struct Sample {
    pub at: Instant,
    /// How many seconds of the stream have arrived, and how many of those have yet to play.
    pub arrived_s: f64,
    pub behind_s: f64,
    /// For how long it was decoded before it was due.
    pub slack_s: f64,
    pub is_near_keyframe: bool,
}

/// What delays a call, with the seconds of delay.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Holdup {
    /// The camera's keyframes are slow to send or to decode.
    Keyframes(f64),
    /// Its bitrate is more than its uplink carries at times.
    Bitrate(f64),
}

impl fmt::Display for Holdup {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Keyframes(delay_s) => write!(
                out,
                "the camera's keyframes are so large that they keep the picture {delay_s:.1} s behind: choose a \
                 constant bitrate with a small buffer or its low-latency mode, or a smaller picture"
            ),
            Self::Bitrate(delay_s) => write!(
                out,
                "the stream arrives up to {delay_s:.1} s late at times, which delays the whole call: lower the \
                 camera's bitrate to what its uplink always carries"
            ),
        }
    }
}

/// Watches the frames of one take.
#[derive(Default)]
pub struct HoldupWatch {
    samples: Vec<Sample>,
    /// What the last window has shown, and what the last two have.
    suspected: Option<Holdup>,
    found: Option<Holdup>,
}

impl HoldupWatch {
    /// Takes in the next frame, and says what delays the call at present.
    pub fn note(&mut self, sample: Sample) -> Option<Holdup> {
        self.samples.push(sample);
        if sample.at - self.samples[0].at >= WINDOW {
            let shown = judge(&std::mem::take(&mut self.samples));
            let kind = |it: Option<Holdup>| it.as_ref().map(std::mem::discriminant);
            // Its figure stays, so that people are not told of each small change.
            self.found = self.found.or(shown).filter(|_| kind(shown) == kind(self.suspected));
            self.suspected = shown;
        }
        self.found
    }
}

fn judge(samples: &[Sample]) -> Option<Holdup> {
    let (first, last) = (samples.first()?, samples.last()?);
    let sorted = |of: &dyn Fn(&Sample) -> f64| {
        let mut values = Vec::from_iter(samples.iter().map(of));
        values.sort_by(f64::total_cmp);
        values
    };
    let middle = samples.len() / 2;
    let behind_s = sorted(&|it| it.behind_s)[middle];
    let lateness_s = sorted(&|it| (it.at - first.at).as_secs_f64() - it.arrived_s);
    // A slow frame rate makes steps that are no fault of the uplink.
    let step_s = (last.at - first.at).as_secs_f64() / samples.len() as f64;
    let spread_s = lateness_s.last()? - lateness_s.first()? - step_s;
    let latest = samples.iter().min_by(|a, b| a.slack_s.total_cmp(&b.slack_s))?;
    let has_spare = sorted(&|it| it.slack_s)[middle] - latest.slack_s >= SPARE_S;
    let are_keyframes_rare = samples.iter().filter(|it| it.is_near_keyframe).count() < middle;
    if !(KEYFRAME_DELAY_S..BACKLOG_S).contains(&behind_s) {
        None
    } else if spread_s >= UNEVEN_S {
        Some(Holdup::Bitrate(spread_s))
    } else {
        (latest.is_near_keyframe && has_spare && are_keyframes_rare)
            .then_some(Holdup::Keyframes(behind_s))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is found after 25 s with a keyframe every 50 frames. Each frame takes so long to arrive and to be
    /// decoded, and all play as late as the latest must.
    fn found(sending_s: fn(u32) -> f64, decoding_s: fn(u32) -> f64) -> Option<Holdup> {
        let (start, mut watch, frames) = (Instant::now(), HoldupWatch::default(), 0..625);
        let needed_s = |frame| sending_s(frame) + decoding_s(frame);
        let delay_s = frames.clone().map(needed_s).fold(0.0, f64::max);
        let time_s = |frame| f64::from(frame) / 25.0;
        let note = |frame| {
            let now_s = time_s(frame) + delay_s;
            let arrived = (0..).take_while(|&it| time_s(it) + sending_s(it) <= now_s);
            let arrived_s = arrived.last().map_or(0.0, time_s);
            watch.note(Sample {
                at: start + Duration::from_secs_f64(now_s),
                arrived_s,
                behind_s: arrived_s - time_s(frame),
                slack_s: delay_s - needed_s(frame),
                is_near_keyframe: frame % 50 == 0,
            })
        };
        frames.map(note).last()?
    }

    #[test]
    fn keyframes_are_blamed_only_if_they_are_much_slower_than_other_pictures() {
        let slow_keyframes = found(|_| 0.0, |frame| if frame % 50 == 0 { 0.33 } else { 0.1 });
        assert!(matches!(slow_keyframes, Some(Holdup::Keyframes(0.3..0.34))), "{slow_keyframes:?}");
        assert_eq!(found(|_| 0.0, |frame| if frame % 50 == 0 { 0.12 } else { 0.03 }), None);
        assert_eq!(found(|_| 0.0, |frame| if frame % 50 == 0 { 0.33 } else { 0.3 }), None);
        assert_eq!(found(|_| 0.0, |frame| if frame % 50 == 20 { 0.33 } else { 0.1 }), None);
    }

    #[test]
    fn the_bitrate_is_blamed_for_an_uplink_that_keeps_falling_short_and_not_for_one_outage() {
        let swinging = found(|frame| (0.8 - f64::from(frame % 100) / 25.0).max(0.0), |_| 0.03);
        assert!(matches!(swinging, Some(Holdup::Bitrate(0.6..0.9))), "{swinging:?}");
        let outage =
            |frame| if (300..320).contains(&frame) { f64::from(320 - frame) / 25.0 } else { 0.0 };
        assert_eq!(found(outage, |_| 0.03), None);
    }
}
