//! Tells a tracker's jumps from turns.
//!
//! A tracker that loses its bearings, or is recentred, moves the view far in a sample or two. The view may stay
//! there or come back, but it does not go on as a turn of that speed would. See journal/a-trackers-jumps.md.

use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::View;

/// No neck gains this speed between two samples. A mouse or a finger can, so what follows decides.
const SUDDEN_DEG_S: f32 = 300.0;
/// A hand seldom gains this much, so such a step is taken for a jump without waiting for the next.
const INCREDIBLE_DEG_S: f32 = 1500.0;
/// A shorter step may be a sensor's noise, and misleads nobody.
const LEAST_JUMP_DEG: f32 = 4.0;
/// A sudden movement is over once the view is no faster than this, beyond its speed before.
const OVER_DEG_S: f32 = 75.0;
/// One that is over within this long was a jump.
const LONGEST_JUMP: TimeDelta = TimeDelta::ms(60);
/// A viewer smooths the velocity that it reports, which therefore shows a jump for this long.
const AFTERMATH: TimeDelta = TimeDelta::ms(100);

/// Watches a view for jumps, and keeps what was known of it before one, which is a `T`.
#[derive(Debug, Default)]
pub struct Jumps<T> {
    /// The last sample before a sudden movement that may yet prove a jump, and what was known then.
    doubt: Option<(View, T)>,
    /// The speed between the last two samples.
    speed_deg_s: f32,
    aftermath_until: Time,
}

impl<T: Copy> Jumps<T> {
    /// Takes a jump out of the velocity of a `view`, and out of what is `known` from the samples up to the one
    /// `before`. Says whether it has found one.
    pub fn remove(&mut self, before: &View, view: &mut View, known: &mut T) -> bool {
        let step_s = (view.at - before.at).as_secs() as f32;
        let velocity = before.gaze.offset_deg(view.gaze).map(|deg| deg / step_s);
        let speed_deg_s = view.gaze.length_deg(velocity);
        let gained_since = |from: &View| speed_deg_s - from.gaze.length_deg(from.velocity_deg_s);
        let gained_deg_s = speed_deg_s - std::mem::replace(&mut self.speed_deg_s, speed_deg_s);
        self.doubt.take_if(|(from, _)| before.at - from.at > LONGEST_JUMP);
        if gained_deg_s.min(gained_since(before)) > SUDDEN_DEG_S.max(LEAST_JUMP_DEG / step_s) {
            self.doubt.get_or_insert((*before, *known));
        }
        if view.at < self.aftermath_until {
            view.velocity_deg_s = velocity;
        }
        let Some((from, past)) = self.doubt else { return false };
        if gained_since(&from) < OVER_DEG_S {
            (view.velocity_deg_s, self.doubt) = (velocity, None);
        } else if gained_since(&from) > INCREDIBLE_DEG_S {
            view.velocity_deg_s = from.velocity_deg_s;
        } else {
            return false;
        }
        (*known, self.aftermath_until) = (past, view.at + AFTERMATH);
        true
    }
}
