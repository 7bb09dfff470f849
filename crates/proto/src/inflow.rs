//! How much of a take really arrives, as against what its camera has declared.

use crate::unit::{Level, Track};
use crate::units::{Rate, Time, TimeDelta};

/// The time constants of two means. The higher mean counts, so that the measure rises at once,
/// and outlasts the gaps between keyframes and a short outage.
const SPANS: [TimeDelta; 2] = [TimeDelta::ms(500), TimeDelta::ms(5000)];
/// A declared rate is believed up to this many times the measured one, since a picture may liven up.
const HEADROOM: f64 = 2.0;

/// The recent bitrates of the base with the sound, and of each level.
#[derive(Debug, Default)]
pub(crate) struct Inflow {
    /// For each of those four, its bytes, fading over each of the [`SPANS`].
    bytes: [[f64; 2]; 4],
    faded_at: Option<Time>,
}

impl Inflow {
    pub fn add(&mut self, track: Track, bytes: u32) {
        let sums = &mut self.bytes[index(track.tile().map(|(_, level)| level))];
        sums.iter_mut().for_each(|sum| *sum += f64::from(bytes));
    }

    pub fn fade(&mut self, now: Time) {
        let elapsed = now - self.faded_at.replace(now).unwrap_or(now);
        for sums in &mut self.bytes {
            sums.iter_mut().zip(SPANS).for_each(|(sum, span)| *sum /= 1.0 + elapsed / span);
        }
    }

    pub fn credible_rate(&self, level: Option<Level>) -> Rate {
        self.recent_rate(level) * HEADROOM
    }

    pub fn recent_rate(&self, level: Option<Level>) -> Rate {
        let [short, long] = self.bytes[index(level)];
        Rate::of(short as usize, SPANS[0]).max(Rate::of(long as usize, SPANS[1]))
    }

    pub fn mean_rate(&self, level: Option<Level>) -> Rate {
        Rate::of(self.bytes[index(level)][1] as usize, SPANS[1])
    }
}

fn index(level: Option<Level>) -> usize {
    level.map_or(0, |level| 1 + level.index())
}
