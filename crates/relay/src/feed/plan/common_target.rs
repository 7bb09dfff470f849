//! Cross-viewer prediction: where several viewers of one call have just turned to.
//!
//! People who turn to the same event do not all react at once. The quickest show where the others will
//! stop, before the others' own movements do.

use panorelay_proto::sphere::Gaze;
use panorelay_proto::units::{Time, TimeDelta};

/// So many turns in a row must end in one place. Fewer do that by chance, and mislead the others.
const QUORUM: u32 = 4;
/// Turns end in one place if they end within this angle of their mean.
const SAME_PLACE_DEG: f32 = 20.0;
/// How long after the last such turn more are expected.
const LASTS: TimeDelta = TimeDelta::ms(500);

/// Where the latest fast turns have ended, among one call's viewers on one shard.
#[derive(Debug, Default)]
pub struct CommonTarget {
    /// The latest turns that ended in one place.
    latest: Ends,
    /// The latest of which there were enough. One stray turn does not end a storm.
    agreed: Option<Ends>,
}

/// The ends of successive turns.
#[derive(Clone, Copy, Debug, Default)]
struct Ends {
    mean: Gaze,
    count: u32,
    last_at: Time,
}

impl CommonTarget {
    /// Notes where a fast turn is about to end.
    pub fn note(&mut self, now: Time, end: Gaze) {
        let Ends { mean, count, last_at } = self.latest;
        let offset_deg = mean.offset_deg(end);
        let is_same = now - last_at < LASTS && mean.length_deg(offset_deg) < SAME_PLACE_DEG;
        let count = if is_same { count + 1 } else { 1 };
        let [yaw, pitch] = offset_deg.map(|deg| deg / count as f32);
        let mean = Gaze::new(mean.yaw_deg + yaw, mean.pitch_deg + pitch);
        self.latest = Ends { mean, count, last_at: now };
        if count >= QUORUM {
            self.agreed = Some(self.latest);
        }
    }

    /// The place that viewers are turning to now, if there is one.
    pub fn get(&self, now: Time) -> Option<Gaze> {
        self.agreed.filter(|ends| now - ends.last_at < LASTS).map(|ends| ends.mean)
    }
}
