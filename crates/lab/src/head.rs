//! Where a viewer truly looks, at any moment.

use std::sync::Arc;

use fastrand::Rng;
use panorelay_proto::prefetch::prefetch;
use panorelay_proto::sphere::{Gaze, wrap_deg};
use panorelay_proto::units::{Time, TimeDelta};
use smallvec::SmallVec;

use crate::scenario::{self, Model, Range, Storm, TurnCurve};
use crate::trace::Trace;

/// The pitch at which a modelled turn ends.
const PITCH_DEG: Range = Range { low: -20.0, high: 20.0 };
const ANY_YAW_DEG: Range = Range { low: -180.0, high: 180.0 };
/// How long a snap turn takes, unless the scenario says otherwise.
const SNAP_MS: Range = Range::exactly(240.0);
/// Slow enough that a wandering head is mostly under 100 degrees a second, and so is judged.
const WANDER_MS: Range = Range::exactly(2500.0);
/// How long the player takes to turn to a guide's "look here".
pub(crate) const LOOK_HERE_TURN: TimeDelta = TimeDelta::ms(700);
/// The true gaze is drawn beforehand, so it follows a "look here" this long after the guide sent it:
/// about the time to cross two viewers' links.
const LOOK_HERE_TRANSIT: TimeDelta = TimeDelta::ms(40);
/// After a storm, a recorded head takes this long to return to its own pitch.
const SETTLE: TimeDelta = TimeDelta::ms(2000);

/// One head, for the whole of a viewer's stay.
#[derive(Clone, Debug)]
pub struct Head {
    /// The head's moves. Each lasts until the next starts. A recorded head has few.
    moves: SmallVec<[(Time, Move); 4]>,
    storms: Vec<[Time; 2]>,
    curve: TurnCurve,
}

#[derive(Clone, Debug)]
enum Move {
    /// Turns by so much, and then rests.
    Turn { from: Gaze, by_deg: [f32; 2], takes: TimeDelta },
    /// Plays a trace forwards and backwards. The offset in pitch fades.
    Play { trace: Arc<Trace<2>>, from: TimeDelta, offset_deg: [f32; 2] },
}

impl Head {
    /// Draws a head for `stay`. It plays one of `traces` if there are any, and takes part in
    /// `storms`, which are in order of time.
    pub fn draw(
        spec: &scenario::Head,
        traces: &[Arc<Trace<2>>],
        [join, leave]: [Time; 2],
        storms: &[(Time, &Storm)],
        rng: &mut Rng,
    ) -> Self {
        let mut head = Self { moves: SmallVec::new(), storms: Vec::new(), curve: spec.curve };
        let start = Gaze::new(ANY_YAW_DEG.draw(rng) as f32, PITCH_DEG.draw(rng) as f32);
        head.moves.push((join, Move::Turn { from: start, by_deg: [0.0; 2], takes: TimeDelta(1) }));
        let trace =
            rng.choice(traces).map(|trace| (trace, TimeDelta(rng.i64(0..2 * trace.end().0))));
        let carry_on = |head: &mut Self, at: Time, rng: &mut Rng| match trace {
            Some((trace, from)) => head.play(trace, from + (at - join), at),
            None => head.make_up(spec, [at, leave], rng),
        };
        carry_on(&mut head, join, rng);
        for &(at, storm) in storms {
            let takes = TimeDelta::secs(spec.turn_ms.unwrap_or(SNAP_MS).draw(rng) / 1e3);
            let arrives = at + TimeDelta::secs(storm.within_ms * rng.f64() / 1e3);
            let (takes, arrives) = if storm.look_here {
                (LOOK_HERE_TURN, at + LOOK_HERE_TRANSIT + LOOK_HERE_TURN)
            } else {
                (takes, arrives)
            };
            if (join..leave).contains(&(arrives - takes)) {
                head.join_storm([arrives - takes, arrives], storm);
                carry_on(&mut head, arrives + TimeDelta::secs(storm.hold_s), rng);
            }
        }
        head
    }

    /// Where the head points at a moment.
    pub fn gaze(&self, at: Time) -> Gaze {
        let (current, elapsed) = self.move_at(at);
        match current {
            Move::Turn { from, by_deg: [yaw, pitch], takes } => {
                let done = progress(self.curve, elapsed / *takes);
                Gaze::new(from.yaw_deg + yaw * done, from.pitch_deg + pitch * done)
            }
            Move::Play { trace, from, offset_deg } => {
                let [yaw, pitch] = to_and_fro(trace, *from + elapsed);
                let left = 1.0 - minimum_jerk(elapsed / SETTLE);
                Gaze::new(yaw + offset_deg[0], pitch + offset_deg[1] * left)
            }
        }
    }

    /// Prefetches the part of the head's trace that a moment falls in.
    pub fn prefetch(&self, at: Time) {
        if let (Move::Play { trace, from, .. }, elapsed) = self.move_at(at) {
            let row = trace.row_near(fold(trace, *from + elapsed));
            prefetch(&trace.times[row]);
            prefetch(&trace.rows[row]);
        }
    }

    /// When each of its turns in a storm begins and ends.
    pub fn storm_turns(&self) -> &[[Time; 2]] {
        &self.storms
    }

    /// The move that is under way, and how long it has been.
    fn move_at(&self, at: Time) -> (&Move, TimeDelta) {
        let index = self.moves.partition_point(|&(start, _)| start <= at).saturating_sub(1);
        let (start, current) = &self.moves[index];
        (current, (at - *start).max(TimeDelta::ZERO))
    }

    fn play(&mut self, trace: &Arc<Trace<2>>, from: TimeDelta, at: Time) {
        let (gaze, [yaw, pitch]) = (self.gaze(at), to_and_fro(trace, from));
        let pitch = if self.storms.is_empty() { 0.0 } else { gaze.pitch_deg - pitch };
        let offset_deg = [gaze.yaw_deg - yaw, pitch];
        self.moves.push((at, Move::Play { trace: trace.clone(), from, offset_deg }));
    }

    fn make_up(&mut self, spec: &scenario::Head, [mut at, until]: [Time; 2], rng: &mut Rng) {
        let (rests, turn_ms) = match spec.model.unwrap_or(Model::Snap) {
            Model::Snap => (1.0, SNAP_MS),
            Model::Wander => (0.0, WANDER_MS),
            Model::Still => return,
        };
        while at < until {
            at += TimeDelta::secs(rests * spec.every_s.draw(rng) * (0.5 + rng.f64()));
            let from = self.gaze(at);
            let yaw = spec.turn_deg.draw(rng) as f32 * if rng.bool() { 1.0 } else { -1.0 };
            let by_deg = [yaw, PITCH_DEG.draw(rng) as f32 - from.pitch_deg];
            let takes = TimeDelta::secs(spec.turn_ms.unwrap_or(turn_ms).draw(rng) / 1e3);
            self.moves.push((at, Move::Turn { from, by_deg, takes }));
            at += takes;
        }
    }

    fn join_storm(&mut self, [begins, arrives]: [Time; 2], storm: &Storm) {
        let from = self.gaze(begins);
        let by_deg = [wrap_deg(storm.yaw_deg - from.yaw_deg), storm.pitch_deg - from.pitch_deg];
        self.moves.retain(|&mut (start, _)| start <= begins);
        self.moves.push((begins, Move::Turn { from, by_deg, takes: arrives - begins }));
        self.storms.push([begins, arrives]);
    }
}

/// Gives a viewer the gaze as its sensor measures it, with Gaussian noise on each axis.
#[derive(Clone, Debug)]
pub struct Sensor {
    noise_deg: f32,
    rng: Rng,
}

impl Sensor {
    /// A sensor whose errors have this standard deviation.
    pub fn new(noise_deg: f64, rng: Rng) -> Self {
        Self { noise_deg: noise_deg as f32, rng }
    }

    /// One sample of a true gaze.
    pub fn sample(&mut self, truth: Gaze) -> Gaze {
        if self.noise_deg == 0.0 {
            return truth;
        }
        // The Box-Muller transform.
        let radius = self.noise_deg * (-2.0 * (1.0 - self.rng.f32()).ln()).sqrt();
        let (sin, cos) = (std::f32::consts::TAU * self.rng.f32()).sin_cos();
        Gaze::new(truth.yaw_deg + radius * cos, truth.pitch_deg + radius * sin)
    }
}

/// How much of a turn is done after a share of its time.
fn progress(curve: TurnCurve, share: f64) -> f32 {
    let t = share.min(1.0) as f32;
    match curve {
        TurnCurve::Jerk => minimum_jerk(share),
        TurnCurve::Drag => t,
        TurnCurve::Fling => t * (2.0 - t),
    }
}

/// How much of a smooth movement is done after a share of its time.
pub(crate) fn minimum_jerk(share: f64) -> f32 {
    let t = share.min(1.0) as f32;
    t * t * t * (10.0 - 15.0 * t + 6.0 * t * t)
}

/// The position in a trace after it has been played forwards and backwards for so long.
fn fold(trace: &Trace<2>, played: TimeDelta) -> Time {
    let end = trace.end().0;
    Time(end - (played.0 % (2 * end) - end).abs())
}

fn to_and_fro(trace: &Trace<2>, played: TimeDelta) -> [f32; 2] {
    let at = fold(trace, played);
    let row = trace.row_at(at).min(trace.rows.len() - 2);
    let share = ((at - trace.times[row]) / (trace.times[row + 1] - trace.times[row])) as f32;
    let ([yaw, pitch], [next_yaw, next_pitch]) = (trace.rows[row], trace.rows[row + 1]);
    [yaw + wrap_deg(next_yaw - yaw) * share, pitch + (next_pitch - pitch) * share]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::moment;

    const STAY: [Time; 2] = [Time(0), Time(30_000_000)];

    fn greatest_step_deg(head: &Head) -> f32 {
        let direction = |ms: i64| head.gaze(Time(ms * 1000)).direction();
        let step = |ms| direction(ms).distance(direction(ms + 1)).to_degrees();
        (0..30_000).map(step).fold(0.0, f32::max)
    }

    #[test]
    fn a_snap_peaks_at_the_speed_of_a_minimum_jerk_curve() {
        let spec = scenario::Head { turn_deg: Range::exactly(120.0), ..Default::default() };
        let head = Head::draw(&spec, &[], STAY, &[], &mut Rng::with_seed(1));
        assert!((greatest_step_deg(&head) - 1.875 * 120.0 / 240.0).abs() < 0.05);
        assert_eq!(head.gaze(moment(0.0)), head.gaze(moment(1.25)));
    }

    #[test]
    fn a_drag_keeps_its_speed_and_a_fling_slows_evenly() {
        for (curve, expected) in
            [(TurnCurve::Drag, [0.5, 0.5, 0.5, 0.0]), (TurnCurve::Fling, [1.0, 0.5, 0.0, 0.0])]
        {
            let spec =
                scenario::Head { curve, turn_deg: Range::exactly(120.0), ..Default::default() };
            let head = Head::draw(&spec, &[], STAY, &[], &mut Rng::with_seed(1));
            let yaw = |ms| head.gaze(head.moves[1].0 + TimeDelta::ms(ms)).yaw_deg;
            for (ms, deg_per_ms) in [0, 120, 239, 240].into_iter().zip(expected) {
                let speed = wrap_deg(yaw(ms + 1) - yaw(ms)).abs();
                assert!((speed - deg_per_ms).abs() < 0.01, "{curve:?} at {ms} ms: {speed}");
            }
        }
    }

    #[test]
    fn a_sensor_adds_noise_of_the_given_deviation() {
        let mut sensor = Sensor::new(0.5, Rng::with_seed(1));
        let samples: Vec<_> = (0..10_000).map(|_| sensor.sample(Gaze::new(10.0, 10.0))).collect();
        for axis in [|gaze: &Gaze| gaze.yaw_deg, |gaze: &Gaze| gaze.pitch_deg] {
            let variance = samples.iter().map(|it| (axis(it) - 10.0).powi(2)).sum::<f32>() / 1e4;
            assert!((variance.sqrt() - 0.5).abs() < 0.02, "{variance}");
        }
    }

    #[test]
    fn a_trace_crosses_the_seam_and_plays_back() {
        let trace = Trace::parse("t,yaw,pitch\n0,170,0\n1000,-170,10").unwrap();
        assert_eq!(to_and_fro(&trace, TimeDelta::ms(750)), [185.0, 7.5]);
        assert_eq!(to_and_fro(&trace, TimeDelta::ms(1750)), [175.0, 2.5]);
    }

    #[test]
    fn every_kind_of_head_arrives_holds_and_never_jumps_in_a_storm() {
        let trace = [Arc::new(Trace::parse("t,yaw,pitch\n0,0,0\n4000,90,-30").unwrap())];
        let storm = Storm { yaw_deg: 170.0, pitch_deg: 30.0, ..Default::default() };
        let kinds = [None, Some(Model::Snap), Some(Model::Wander), Some(Model::Still)];
        for (seed, model) in (0..20).zip(kinds.into_iter().cycle()) {
            let spec = scenario::Head { model, ..Default::default() };
            let traces = &trace[..usize::from(model.is_none())];
            let storms = [(moment(10.0), &storm)];
            let head = Head::draw(&spec, traces, STAY, &storms, &mut Rng::with_seed(seed));
            for secs in [10.2, 13.0] {
                let Gaze { yaw_deg, pitch_deg } = head.gaze(moment(secs));
                assert!((yaw_deg - 170.0).abs() + (pitch_deg - 30.0).abs() < 0.01, "{model:?}");
            }
            assert!(greatest_step_deg(&head) < 1.6, "{model:?}");
        }
    }
}
