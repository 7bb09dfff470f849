//! A viewer's gaze and how fast it moves.

use panorelay_proto::sphere::Gaze;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::Stop;

/// Velocity is smoothed over about this long, because sensors sample unevenly.
const SMOOTHING: TimeDelta = TimeDelta::ms(20);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Head {
    pub at: Time,
    pub gaze: Gaze,
    pub velocity_deg_s: [f32; 2],
    /// Where the present movement will end, if that is known.
    pub stop: Option<Stop>,
    seen: bool,
}

impl Head {
    pub fn look(&mut self, now: Time, gaze: Gaze) {
        let elapsed = now - self.at;
        if self.seen && elapsed > TimeDelta::ZERO {
            let moved = self.gaze.offset_deg(gaze);
            let weight = (elapsed / SMOOTHING).min(1.0) as f32;
            for (velocity, moved) in self.velocity_deg_s.iter_mut().zip(moved) {
                *velocity += weight * (moved / elapsed.as_secs() as f32 - *velocity);
            }
        }
        (self.at, self.gaze, self.seen) = (now, gaze, true);
    }
}
