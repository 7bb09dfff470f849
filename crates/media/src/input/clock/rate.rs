//! A stream's frame rate: what its timestamps say, unless its sound or its arrival belies them.

use std::collections::VecDeque;

use super::packet::Counted;
use super::scatter::{EVEN_S, to_and_fro_s};
use super::track::MAX_DRIFT;

/// What is assumed of pictures that nothing gives a rate.
pub const USUAL_FPS: f64 = 30.0;
const MAX_FPS: f64 = 240.0;
/// A rate that is not known exactly is taken to be one of these, if it is this near.
const USUAL_RATES: [f64; 9] = [10.0, 12.0, 15.0, 20.0, 24.0, 25.0, 30.0, 50.0, 60.0];
const MAX_DOUBT: f64 = 0.06;
/// Even timestamps give their rate after the first, uneven ones after twice that, and any after the second.
const BRIEF_STUDY_S: f64 = 0.5;
pub const LONG_STUDY_S: f64 = 2.5;
/// Even timestamps of an everyday rate, which nothing need confirm, give it after this long and so many steps.
const EVERYDAY_STUDY_S: f64 = 0.2;
const EVERYDAY_STEPS: usize = 5;
/// How unevenly a network delivers.
const ARRIVAL_JITTER_S: f64 = 0.1;

/// How far apart some pictures were by another clock than their own, and by how much that may be wrong.
#[derive(Clone, Copy)]
pub struct Witness {
    step_s: f64,
    doubt_s: f64,
}

impl Witness {
    /// The sound that came between two pictures, in packets of up to `packet_s`, or else their arrival.
    pub fn between(first: &Counted, last: &Counted, packet_s: Option<f64>) -> Option<Self> {
        let steps = Some((last.pictures - first.pictures) as f64).filter(|&it| it > 0.0)?;
        let (passed_s, doubt_s) = match packet_s {
            Some(packet_s) => (last.heard_s - first.heard_s, packet_s),
            None => (last.packet.arrived_s? - first.packet.arrived_s?, ARRIVAL_JITTER_S),
        };
        Some(Self { step_s: passed_s / steps, doubt_s: doubt_s / steps })
    }
}

/// The rate of a stream's first pictures. None if more should be awaited, which they are not if it `is_overdue`.
/// The clock `is_suspect` if the timestamps of its sound are too close.
pub fn first(
    stamps: &[f64],
    witness: Option<Witness>,
    is_suspect: bool,
    is_overdue: bool,
) -> Option<f64> {
    let steps = Vec::from_iter(stamps.windows(2).map(|two| two[1] - two[0]));
    let studied_s = length_s(&steps);
    let waited_s = witness.map_or(0.0, |it| it.step_s * steps.len() as f64);
    let is_overdue = is_overdue || studied_s.max(waited_s) >= LONG_STUDY_S;
    // A slip at the very start says nothing of what follows.
    let recent = (0..steps.len()).rev().map(|from| &steps[from..]);
    let recent = recent.into_iter().find(|it| length_s(it) >= 2.0 * BRIEF_STUDY_S);
    let even = even_rate(recent.unwrap_or(&steps));
    let stamped = even.or_else(|| mean_rate(stamps).map(|fps| usual(fps).unwrap_or(rounded(fps))));
    let are_shared = steps.contains(&0.0);
    let jitter_s = to_and_fro_s(steps.iter().copied());
    // A slow clock gives an everyday rate only by chance, whereas a thin uplink often makes pictures late.
    let is_everyday = |fps: f64| fps <= USUAL_FPS && usual(fps) == Some(rounded(fps));
    let is_known = match even {
        Some(fps) if is_everyday(fps) && steps.len() >= EVERYDAY_STEPS => {
            studied_s >= EVERYDAY_STUDY_S
        }
        Some(_) => studied_s >= BRIEF_STUDY_S,
        None => recent.is_some() && !are_shared && jitter_s < MAX_DOUBT * studied_s,
    };
    let witness = witness.filter(|_| is_suspect || !stamped.is_some_and(is_everyday));
    let step_s = 1.0 / stamped.unwrap_or(MAX_FPS);
    let belies = |it: &Witness| it.step_s - it.doubt_s > (1.0 + MAX_DRIFT) * step_s;
    let is_confirmed = witness.is_none_or(|it| !belies(&it) && it.doubt_s < step_s / 4.0);
    if !is_overdue {
        return stamped.filter(|_| is_known && is_confirmed);
    }
    let witnessed = witness.filter(belies).map(|it| 1.0 / it.step_s);
    let is_possible = |&fps: &f64| witness.is_some() || !are_shared || usual(fps).is_some();
    let fps = witnessed.map(|fps| usual(fps).unwrap_or(rounded(fps)));
    Some(fps.or(even).or(stamped.filter(is_possible)).unwrap_or(USUAL_FPS))
}

/// The rate at which to count, given that which was `found` in so many `pictures`. One that is `stated` is
/// exact, and may be that of later pictures, but uneven timestamps can make it any multiple of the truth.
pub fn choose(found: f64, stated: Option<f64>, pictures: usize) -> f64 {
    let is_near = |it: f64| (it / found - 1.0).abs() < MAX_DRIFT / 2.0;
    let fits = |&it: &f64| pictures < 3 || is_near(it) || (found..=USUAL_FPS).contains(&it);
    stated.filter(fits).unwrap_or(found.max(1.0))
}

/// The timestamps of a stream's latest pictures, which show when a fast camera slows down.
#[derive(Clone, Default)]
pub struct Slowing(VecDeque<f64>);

impl Slowing {
    /// How many steps in a row must be longer, and how much longer. Lost pictures never make so even a run.
    const STEPS: usize = 24;
    const LEAST_RATIO: f64 = 1.1;
    /// How far jitter may put a step from the usual one, as a share of that.
    const MAX_UNEVENNESS: f64 = 0.3;

    /// Takes the next timestamp of pictures that are counted at `fps`, and returns their rate if that has fallen.
    ///
    /// An everyday rate never falls, and none falls far below it: frames just repeat their pictures, and need no
    /// new take when the camera speeds up again.
    pub fn see(&mut self, stamp_s: f64, fps: f64) -> Option<f64> {
        self.0.push_back(stamp_s);
        self.0.drain(..self.0.len().saturating_sub(Self::STEPS + 1));
        (fps > USUAL_FPS && self.0.len() > Self::STEPS).then_some(())?;
        let stamps = &*self.0.make_contiguous();
        let mean =
            mean_rate(stamps).filter(|it| (0.4..1.0 / Self::LEAST_RATIO).contains(&(it / fps)))?;
        let is_even = |two: &[f64]| ((two[1] - two[0]) * mean - 1.0).abs() < Self::MAX_UNEVENNESS;
        let (early, late) = stamps.split_at(Self::STEPS / 2);
        let is_steady =
            |half| mean_rate(half).is_some_and(|it| (it / mean - 1.0).abs() < MAX_DRIFT);
        let is_new_rate = stamps.windows(2).all(is_even) && is_steady(early) && is_steady(late);
        is_new_rate.then(|| {
            usual(mean).filter(|it| (it / mean - 1.0).abs() < MAX_DRIFT).unwrap_or(rounded(mean))
        })
    }
}

/// What pictures are whose timestamps have fallen behind their count.
pub enum Lag {
    /// Those of a camera that has become faster, with its rate.
    Faster(f64),
    /// Those of a clock that has lost time.
    WrongClock,
    /// More of them would tell.
    Unclear,
}

/// Judges such pictures, which have been counted at `fps`. If it `is_overdue`, the nearer answer will do.
pub fn judge(stamps: &[f64], fps: f64, witness: Option<Witness>, is_overdue: bool) -> Lag {
    let (early, late) = stamps.split_at(stamps.len() / 2);
    let is_faster = |stamps| mean_rate(stamps).is_some_and(|it| it > (1.0 + MAX_DRIFT / 2.0) * fps);
    let Some(mean) = mean_rate(stamps).filter(|_| is_faster(early) && is_faster(late)) else {
        return Lag::WrongClock;
    };
    let is_rounding = |it: &f64| (it / mean - 1.0).abs() < MAX_DRIFT && *it > fps;
    let stamped = usual(mean).filter(is_rounding).unwrap_or(rounded(mean));
    let between_s = (1.0 / stamped).midpoint(1.0 / fps);
    // A stream that comes faster than it was made has no witness.
    match witness.filter(|it| (it.step_s + it.doubt_s) * stamped > 1.0 - MAX_DOUBT) {
        _ if stamped <= fps => Lag::WrongClock,
        Some(it) if (it.step_s - between_s).abs() < it.doubt_s && !is_overdue => Lag::Unclear,
        Some(it) if it.step_s > between_s => Lag::WrongClock,
        None if ticks(stamps).len() < stamps.len() * 3 / 4 => Lag::WrongClock,
        _ => Lag::Faster(stamped),
    }
}

/// How much of a study some steps make up. One alone is not enough, since it may be a jump.
fn length_s(steps: &[f64]) -> f64 {
    steps.iter().map(|it| it.clamp(0.0, BRIEF_STUDY_S / 2.0)).sum::<f64>() + EVEN_S
}

/// The rate of pictures with these steps, unless some are shorter than most, which no loss can cause.
fn even_rate(steps: &[f64]) -> Option<f64> {
    let usual_s = median(steps.to_vec()).filter(|&it| it * MAX_FPS > 1.0 - MAX_DOUBT)?;
    let kept = Vec::from_iter(steps.iter().filter(|&&it| it <= usual_s + EVEN_S));
    let is_even = kept.iter().all(|&&it| it > 0.0 && it >= usual_s - EVEN_S);
    let fps = kept.len() as f64 / kept.iter().copied().sum::<f64>();
    // Only a clock that is far finer than a millisecond tells 29.97 from 30 so soon.
    let is_exact = kept.iter().all(|&&it| (it - usual_s).abs() < EVEN_S / 50.0);
    is_even.then(|| {
        if is_exact && kept.len() > 2 { (fps * 100.0).round() / 100.0 } else { rounded(fps) }
    })
}

/// The rate that most spans of half the pictures give (a Theil-Sen estimate), unless no camera has it.
fn mean_rate(stamps: &[f64]) -> Option<f64> {
    let ticks = ticks(stamps);
    let spans = ticks.iter().zip(ticks.iter().skip(ticks.len().div_ceil(2)));
    let steps = spans.map(|(&from, &to)| (stamps[to] - stamps[from]) / (to - from) as f64);
    Some(1.0 / median(steps.collect())?).filter(|fps| (0.0..=MAX_FPS).contains(fps))
}

/// The places of the pictures at which the clock has ticked.
fn ticks(stamps: &[f64]) -> Vec<usize> {
    (1..stamps.len()).filter(|&nth| stamps[nth] != stamps[nth - 1]).collect()
}

fn median(mut values: Vec<f64>) -> Option<f64> {
    values.sort_by(f64::total_cmp);
    values.get(values.len().checked_sub(1)? / 2).copied()
}

/// A whole number, if the rate is near one.
fn rounded(fps: f64) -> f64 {
    if (fps.round() / fps - 1.0).abs() < MAX_DRIFT / 2.0 { fps.round() } else { fps }.min(MAX_FPS)
}

fn usual(fps: f64) -> Option<f64> {
    let doubt = |usual: &f64| (usual / fps - 1.0).abs();
    let nearest = USUAL_RATES.into_iter().min_by(|a, b| doubt(a).total_cmp(&doubt(b)));
    nearest.filter(|it| doubt(it) < MAX_DOUBT)
}
