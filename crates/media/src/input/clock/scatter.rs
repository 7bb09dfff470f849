//! What some timestamps prove, given their *errors*: how much later each is than the count.

/// A timestamp that is this near to the count agrees with it. Nobody sees or hears the difference.
pub const TOLERANCE_S: f64 = 0.02;
/// Timestamps are even if rounding and drift leave them within this of the count.
pub const EVEN_S: f64 = 0.005;

/// Whether a timestamp with this error agrees with a count of these steps. A fast camera's step is itself within
/// the tolerance, but a picture that it has skipped must leave a gap, or the next would be thinned out in its place.
pub fn agrees(error_s: f64, step_s: f64, is_picture: bool) -> bool {
    let latest_s = if is_picture { TOLERANCE_S.min(0.75 * step_s) } else { TOLERANCE_S };
    (-TOLERANCE_S..=latest_s).contains(&error_s)
}

/// The least and the most of some values.
#[derive(Clone, Copy, Debug, Default)]
pub struct Span {
    pub least: f64,
    pub most: f64,
}

impl Span {
    /// That of no values holds only 0.
    pub fn of(values: impl IntoIterator<Item = f64>) -> Self {
        let spans = values.into_iter().map(|it| Self { least: it, most: it });
        let join =
            |a: Self, b: Self| Self { least: a.least.min(b.least), most: a.most.max(b.most) };
        spans.reduce(join).unwrap_or_default()
    }

    pub fn width(self) -> f64 {
        self.most - self.least
    }

    /// Its value that is nearest to 0: as much as all the values agree on.
    pub fn nearest(self) -> f64 {
        0f64.clamp(self.least, self.most)
    }

    /// By how much both of its ends lie beyond those of an `earlier` one.
    pub fn shift_from(self, earlier: Self) -> f64 {
        Self::of([self.least - earlier.least, self.most - earlier.most]).nearest()
    }
}

/// The most by which errors have swung back towards the count.
pub fn swing_s(errors: impl Iterator<Item = f64>) -> f64 {
    let mut farthest_s = 0f64;
    let swings = errors.map(|error_s| {
        farthest_s = farthest_s.max(error_s.abs());
        farthest_s - error_s.abs()
    });
    Span::of(swings).most
}

/// By how much errors both rise and fall. A drift, a loss or a jump does only one of those.
pub fn to_and_fro_s(errors: impl Iterator<Item = f64>) -> f64 {
    let (mut least, mut most, mut rise_s, mut fall_s) = (f64::MAX, f64::MIN, 0f64, 0f64);
    for error_s in errors {
        (least, most) = (least.min(error_s), most.max(error_s));
        (rise_s, fall_s) = (rise_s.max(error_s - least), fall_s.max(most - error_s));
    }
    rise_s.min(fall_s)
}

/// The error that all of these timestamps prove. Those that swing back towards the count prove none that is less
/// than both their swing and a `step_s`, since the moment at which they are right may lie between two packets.
pub fn proven(errors: impl Iterator<Item = f64> + Clone, step_s: f64) -> f64 {
    let swing_s = swing_s(errors.clone());
    let doubt_s = if swing_s > EVEN_S { swing_s.min(step_s) + EVEN_S } else { 0.0 };
    Some(Span::of(errors).nearest()).filter(|it| it.abs() > doubt_s).unwrap_or(0.0)
}

/// Which of the errors of a track's first `stamps` is none in truth. Jitter is right in its middle, a coarse
/// clock just before the packet that follows a tick, and bursts, whose lengths differ, at their last packets.
pub fn first_error_s(mut errors: Vec<f64>, stamps: &[f64], is_sound: bool) -> f64 {
    let is_scattered = to_and_fro_s(errors.iter().copied()) > EVEN_S;
    errors.sort_by(f64::total_cmp);
    let [lowest, least, .., most, highest] = errors[..] else { return 0.0 };
    let (shared, mut ticks): (Vec<_>, Vec<_>) =
        stamps.windows(2).map(|two| two[1] - two[0]).partition(|&it| it == 0.0);
    if shared.len() <= 2 {
        let is_slow = !is_scattered && most - least > TOLERANCE_S;
        return if is_slow { 0.0 } else { errors[errors.len() / 2] };
    }
    // Either extreme may be a stray.
    let end = |extreme: f64, next: f64| {
        if (extreme - next).abs() < most - least { extreme } else { next }
    };
    ticks.sort_by(f64::total_cmp);
    let alike = ticks.iter().filter(|&it| (it - ticks[ticks.len() / 2]).abs() < EVEN_S).count();
    match 4 * alike >= 3 * ticks.len() {
        // A microphone's buffer is stamped at either end. The middle of a short one is in step with both.
        true if is_sound && most - least <= 4.0 * TOLERANCE_S => least.midpoint(most),
        true => end(highest, most) + TOLERANCE_S / 2.0,
        false => end(lowest, least),
    }
}

/// The error of a count around which timestamps have this `scatter`. They are right at or just beyond either end of it, or in its
/// middle, and the count is taken to have been nearest to the true one of those.
pub fn likeliest_error_s(scatter: Span) -> f64 {
    let Span { least, most } = scatter;
    let places = [least.min(0.0), least.midpoint(most), most.max(0.0)];
    places.into_iter().fold(f64::MAX, |best, it| if it.abs() < best.abs() { it } else { best })
}

/// The whole packets by which both ends of a scatter have moved, although some of it still reaches the count.
pub fn hidden_loss_s([earlier, later]: [Span; 2], step_s: f64) -> f64 {
    let (shift_s, doubt_s) = (later.shift_from(earlier), (later.width() - earlier.width()).abs());
    let has_moved = shift_s > TOLERANCE_S.max(step_s / 2.0) + doubt_s;
    if has_moved { ((shift_s + doubt_s / 2.0) / step_s).round() * step_s } else { 0.0 }
}
