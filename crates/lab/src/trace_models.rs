//! Modelled stand-ins for recorded heads and links, for runs that are given no traces.
//!
//! Each model matches a few statistics of the public data set that it replaces, and nothing else.
//! Its traces are the same in every run, as recorded ones are.

use std::sync::Arc;

use fastrand::Rng;
use panorelay_proto::sphere::wrap_deg;
use panorelay_proto::units::Time;

use crate::head::minimum_jerk;
use crate::trace::Trace;

/// How many traces each model makes.
const TRACES: u64 = 100;
/// How long each trace lasts.
const SECONDS: usize = 120;

/// People who look around in a headset: short rests between smooth turns of log-normal size.
///
/// As in Nasrabadi et al. (MMSys 2019), the median speed is about 20 degrees a second, the 99th
/// percentile about 175, and the gaze moves by 30 degrees some 33 times a minute.
pub fn heads() -> Vec<Arc<Trace<2>>> {
    const HZ: usize = 50;
    let head = |seed| {
        let (rng, mut rows) = (&mut Rng::with_seed(seed), vec![[0.0; 2]]);
        while rows.len() < SECONDS * HZ {
            let [yaw, pitch] = rows[rows.len() - 1];
            let rest_s = -0.1 * (1.0 - rng.f32()).ln();
            rows.extend(vec![[yaw, pitch]; (rest_s * HZ as f32) as usize]);

            let size_deg = (20.0 * normal(rng).exp()).min(170.0);
            let by_yaw = if rng.bool() { size_deg } else { -size_deg };
            let by_pitch =
                ((20.0 * normal(rng)).clamp(-70.0, 70.0) - pitch) * (size_deg / 40.0).min(1.0);
            let takes_s = (0.6 + size_deg / 100.0) * (0.4 * normal(rng)).exp();
            let steps = (takes_s * HZ as f32).ceil();
            for step in 1..=steps as u32 {
                let done = minimum_jerk(f64::from(step) / f64::from(steps));
                rows.push([wrap_deg(yaw + by_yaw * done), pitch + by_pitch * done]);
            }
        }
        evenly_spaced(rows, HZ)
    };
    (0..TRACES).map(head).collect()
}

/// LTE downlinks in kilobits a second: a log-normal rate that fades over seconds, plus noise.
///
/// As in Winstein et al. (NSDI 2013), a link's median is from 4 to 12 Mbit/s, and the logarithm of
/// its rate has a standard deviation of about 0.7.
pub fn links() -> Vec<Arc<Trace<1>>> {
    const HZ: usize = 10;
    // The correlation from one step to the next, which makes a fade last about three seconds.
    const CORRELATION: f32 = 0.97;
    let link = |seed| {
        let rng = &mut Rng::with_seed(seed);
        let (median_kbps, mut fade) = (4000.0 * 3f32.powf(rng.f32()), normal(rng));
        let mut rows = Vec::new();
        for _ in 0..SECONDS * HZ {
            fade = CORRELATION * fade + (1.0 - CORRELATION * CORRELATION).sqrt() * normal(rng);
            rows.push([median_kbps * (0.65 * fade + 0.3 * normal(rng)).exp()]);
        }
        evenly_spaced(rows, HZ)
    };
    (0..TRACES).map(link).collect()
}

fn evenly_spaced<const N: usize>(rows: Vec<[f32; N]>, hz: usize) -> Arc<Trace<N>> {
    let times = (0..rows.len()).map(|row| Time((row * 1_000_000 / hz) as i64)).collect();
    Arc::new(Trace::new(times, rows))
}

/// A draw from the standard normal distribution, by the Box-Muller transform.
fn normal(rng: &mut Rng) -> f32 {
    (-2.0 * (1.0 - rng.f32()).ln()).sqrt() * (std::f32::consts::TAU * rng.f32()).cos()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn percentiles(mut values: Vec<f32>) -> [f32; 2] {
        values.sort_by(f32::total_cmp);
        [50, 99].map(|percent| values[values.len() * percent / 100])
    }

    #[test]
    fn the_models_have_the_statistics_of_the_data_sets() {
        let speed = |pair: &[[f32; 2]]| {
            50.0 * wrap_deg(pair[1][0] - pair[0][0]).hypot(pair[1][1] - pair[0][1])
        };
        let heads = heads();
        let speeds = heads.iter().flat_map(|head| head.rows.windows(2).map(speed));
        let [median, p99] = percentiles(speeds.collect());
        assert!((15.0..25.0).contains(&median) && (150.0..200.0).contains(&p99), "{median} {p99}");

        let [median, _] = percentiles(links().iter().flat_map(|it| it.rows.concat()).collect());
        assert!((6000.0..8000.0).contains(&median), "{median}");
    }
}
