//! A stream's frame rate, from its pictures' timestamps.

use super::clock::SECOND;
use super::piece::{Kind, Piece};

/// No frame rate is taken to be higher.
const MAX_FPS: f64 = 240.0;
/// Pictures have a new frame rate if they come so much faster, for two periods so long. A jitter of 40 ms
/// cannot feign that. Until then the timeline makes room for them.
const RISES: [(f64, i64); 3] = [(1.15, SECOND), (1.05, 2 * SECOND), (1.01, 4 * SECOND)];
/// Two periods whose rates are further apart are not of one rate.
const ALIKE: f64 = 1.15;
/// A longer step may be a gap in the timestamps.
pub const MAX_USUAL_STEP: i64 = SECOND / 4;
/// Steps that differ by more than this jitter.
const MAX_EVEN: i64 = SECOND / 200;
/// The rate of pictures that jitter is not known exactly, and is taken to be one of these if it is this near.
const USUAL_RATES: [f64; 9] = [10.0, 12.0, 15.0, 20.0, 24.0, 25.0, 30.0, 50.0, 60.0];
const MAX_DOUBT: f64 = 0.06;
/// The timeline makes room for pictures that come up to this much faster, and nobody hears it.
const MAX_FITTED_RISE: f64 = 1.02;
/// For how long steps must follow a spurt's start to be a new rate. Uneven ones must all be this much faster.
const SPURT_PROOF: i64 = SECOND / 2;
const CLEAR_RISE: f64 = 1.15;

/// A run of steps that are all too short, which the timeline cannot take for long.
#[derive(Default)]
pub struct Spurt {
    /// The first and the newest time, and the steps between them.
    run: Option<(i64, i64, usize)>,
    is_judged: bool,
}

impl Spurt {
    /// Notes a picture. True, once in a run, if it or the next may find no frame at `fps`.
    pub fn note(&mut self, time: i64, fps: f64) -> bool {
        let interval = SECOND as f64 / fps;
        match &mut self.run {
            Some((_, last, _)) if *last == time => false,
            Some((first, last, steps)) if time > *last && ((time - *last) as f64) < interval => {
                (*last, *steps) = (time, *steps + 1);
                let (length, needed) = ((time - *first) as f64, *steps as f64 * interval);
                let is_tight =
                    needed - length > interval / 2.0 && needed > MAX_FITTED_RISE * length;
                is_tight && !std::mem::replace(&mut self.is_judged, true)
            }
            _ => {
                *self = Self { run: Some((time, time, 0)), is_judged: false };
                false
            }
        }
    }

    /// The rate of the pictures `ahead` of that at `first`, if it is surely above `fps`. It reads no
    /// further than the first step that says otherwise, since the call waits meanwhile.
    pub fn rate(first: i64, fps: f64, ahead: impl Iterator<Item = (Kind, i64)>) -> Option<f64> {
        let (mut last, mut times, mut shortest, mut longest) = (first, vec![first], i64::MAX, 0);
        // Pictures may have stopped, while sound goes on.
        let (mut heard, patience) = (None, SPURT_PROOF + (SECOND as f64 / fps) as i64);
        for (kind, time) in ahead {
            if kind == Kind::Sound && time - *heard.get_or_insert(time) > 2 * patience {
                return None;
            }
            if kind == Kind::Sound || time == last {
                continue;
            }
            (shortest, longest) = (shortest.min(time - last), longest.max(time - last));
            last = time;
            times.push(time);
            let is_even = longest - shortest <= MAX_EVEN;
            let least_fps = if is_even { fps } else { CLEAR_RISE * fps };
            if shortest < 0 || longest as f64 * least_fps >= SECOND as f64 {
                return None;
            }
            if last - first >= SPURT_PROOF {
                let mean = rounded((last - first) as f64 / (times.len() - 1) as f64);
                let found = if is_even { mean } else { frame_rate(0.0, &times) };
                return Some(found).filter(|&it| it > MAX_FITTED_RISE * fps);
            }
        }
        None
    }
}

/// Looks out for pictures that come faster than was found.
#[derive(Default)]
pub struct RateMeter([Period; 3]);

#[derive(Default)]
struct Period {
    /// The first and the newest time, and how many pictures have followed the first.
    span: Option<(i64, i64)>,
    steps: usize,
    last_fps: Option<f64>,
}

impl RateMeter {
    /// Notes a picture, and gives the frame rate once that is sure to be above `fps`.
    pub fn note(&mut self, time: i64, is_twin: bool, fps: f64) -> Option<f64> {
        let rates = self.0.iter_mut().zip(RISES).map(|(period, (rise, length))| {
            let (one, next) = period.note(time, is_twin, length)?;
            let (least, most) = (one.min(next), one.max(next));
            (least > rise * fps && most < ALIKE * least).then_some(most)
        });
        rates.flatten().last()
    }
}

impl Period {
    /// The rates of the last two periods, at the end of each.
    fn note(&mut self, time: i64, is_twin: bool, length: i64) -> Option<(f64, f64)> {
        let (first, last) = self.span.unwrap_or((time, time));
        self.steps += usize::from(time != last || is_twin);
        self.span = Some((first, time));
        if time - first < length {
            return None;
        }
        let fps = rounded((time - first) as f64 / std::mem::take(&mut self.steps) as f64);
        self.span = Some((time, time));
        Some((self.last_fps.replace(fps)?, fps))
    }
}

/// The frame rate of pictures that are `step` apart: a whole number, if it is near one.
pub fn rounded(step: f64) -> f64 {
    let fps = (SECOND as f64 / step).clamp(1.0, MAX_FPS);
    if (fps.round() / fps - 1.0).abs() < 0.01 { fps.round() } else { fps }
}

/// The usual rate that is near one which is not known exactly.
pub fn near_usual(found: f64) -> Option<f64> {
    let doubt = |fps: &f64| (fps / found - 1.0).abs();
    let nearest = USUAL_RATES.into_iter().min_by(|a, b| doubt(a).total_cmp(&doubt(b)));
    nearest.filter(|fps| doubt(fps) < MAX_DOUBT)
}

/// The times of the pictures among `pieces`. The second of only two with one time is put just after the first:
/// the clock's tick is a little longer than a frame. More than two were held up, and one pair alone is a slip.
pub fn picture_times<'a>(pieces: impl Iterator<Item = &'a Piece>) -> Vec<i64> {
    let all =
        Vec::from_iter(pieces.filter_map(|it| Some((it.time_of(Kind::Picture)?, it.is_twin))));
    let is_last = |nth: usize| all.get(nth + 1).is_some_and(|next| next.0 != all[nth].0);
    let is_second = |nth: usize| all[nth].1 && is_last(nth);
    let recurs = (0..all.len()).filter(|&nth| is_second(nth)).count() > 1;
    (0..all.len()).map(|nth| all[nth].0 + i64::from(recurs && is_second(nth))).collect()
}

/// The frame rate that ffprobe has `found`, which is exact, unless the pictures' `times` belie it.
pub fn frame_rate(found: f64, times: &[i64]) -> f64 {
    let mut steps: Vec<_> = times.windows(2).map(|two| two[1] - two[0]).collect();
    let mut sorted: Vec<_> = steps.iter().copied().filter(|&step| step != 0).collect();
    sorted.sort_unstable();
    let Some(&usual) = sorted.get(sorted.len().saturating_sub(1) / 2).filter(|&&it| it > 0) else {
        return found;
    };
    let is_jittery = sorted[0] < usual - MAX_EVEN;
    // Among even steps, two packets with one timestamp are of one picture.
    steps.retain(|&step| step <= MAX_USUAL_STEP.max(2 * usual) && (is_jittery || step != 0));
    // The weights of a straight line's fit, on which jitter has far less effect than on the mean.
    let weight = |nth: usize| ((nth + 1) * (steps.len() - nth)) as f64;
    let sum: f64 = steps.iter().enumerate().map(|(nth, &step)| weight(nth) * step as f64).sum();
    let step = sum / (0..steps.len()).map(weight).sum::<f64>();
    let fitted = rounded(step);
    if is_jittery {
        return near_usual(fitted).unwrap_or(fitted);
    }
    // Lost pictures make the fitted rate too low. A rate below it would drop more.
    let is_near = |fps: f64| (found / fps - 1.0).abs() < 0.1;
    let is_usual = is_near(SECOND as f64 / usual as f64);
    if found > 0.995 * fitted && (is_near(fitted) || is_usual) { found } else { fitted }
}
