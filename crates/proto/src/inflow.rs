//! How much of a take really arrives, as against what its camera has declared.

use crate::take::Take;
use crate::unit::{Level, Track};
use crate::units::{Rate, Time, TimeDelta};

/// The time constants of two means. The higher mean counts, so that the measure rises at once,
/// and outlasts the gaps between keyframes and a short outage.
const SPANS: [TimeDelta; 2] = [TimeDelta::ms(500), TimeDelta::ms(5000)];
/// A declared rate is believed up to this many times the measured one, since a picture may liven up.
const HEADROOM: f64 = 2.0;
/// The most frames that a camera can be catching up on, which is more than it keeps.
const MAX_LEAD: TimeDelta = TimeDelta::ms(80_000);
/// How much faster a camera's clock may run than the relay's.
const CLOCK_RATE: f64 = 1.01;

/// The recent bitrates of the base with the sound, and of each level.
#[derive(Debug, Default)]
pub(crate) struct Inflow {
    /// For each of those four, its bytes, fading over each of the [`SPANS`].
    bytes: [[f64; 2]; 4],
    /// The seconds of frames that came with those, fading over the longer span.
    played: [f64; 4],
    /// By how many seconds those frames have run ahead of time.
    leads: [f64; 4],
    faded_at: Option<Time>,
}

impl Inflow {
    pub fn add(&mut self, take: &Take, track: Track, bytes: u32) {
        let at = index(track.tile().map(|(_, level)| level));
        self.bytes[at].iter_mut().for_each(|sum| *sum += f64::from(bytes));
        if track == Track::BASE || at > 0 {
            let tracks = if at > 0 { take.layout.tile_count() } else { 1 };
            let seconds = 1.0 / (take.fps * tracks as f64);
            self.played[at] += seconds;
            self.leads[at] = (self.leads[at] + seconds).min(2.0 * MAX_LEAD.as_secs());
        }
    }

    pub fn fade(&mut self, now: Time) {
        let elapsed = now - self.faded_at.replace(now).unwrap_or(now);
        for sums in &mut self.bytes {
            sums.iter_mut().zip(SPANS).for_each(|(sum, span)| *sum /= 1.0 + elapsed / span);
        }
        for (played, lead) in self.played.iter_mut().zip(&mut self.leads) {
            *played /= 1.0 + elapsed / SPANS[1];
            *lead = (*lead - elapsed.as_secs() * CLOCK_RATE).max(0.0);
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
        let at = index(level);
        let is_catching_up = self.leads[at] < MAX_LEAD.as_secs();
        let pace = if is_catching_up { self.played[at] / SPANS[1].as_secs() } else { 1.0 };
        Rate::of((self.bytes[at][1] / pace.max(1.0)) as usize, SPANS[1])
    }
}

fn index(level: Option<Level>) -> usize {
    level.map_or(0, |level| 1 + level.index())
}
