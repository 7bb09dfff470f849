//! What the clock remembers of one track: its count, and how its timestamps have lately lain around that.

use std::collections::VecDeque;

/// A timestamp that is this near to the count agrees with it. Nobody sees or hears the difference.
pub const TOLERANCE_S: f64 = 0.02;
/// How long timestamps may stay away from the count and still come back: a little over the coarsest tick.
pub const PATIENCE_S: f64 = 1.2;
/// How much faster or slower than its count a track may run to follow its timestamps. Nobody hears that.
pub const MAX_DRIFT: f64 = 0.02;
/// Timestamps are even if rounding and drift leave them within this of the count.
pub const EVEN_S: f64 = 0.005;
/// For how long it is remembered how the tracks were interleaved.
const ORDER_MEMORY_S: f64 = 5.0;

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
}

/// The error that all of these timestamps prove. Those that keep swinging back towards the count prove none
/// of less than a `step_s`, since the moment at which they are right may lie between two packets.
pub fn proven(errors: impl Iterator<Item = f64> + Clone, step_s: f64) -> f64 {
    let mut farthest_s = 0f64;
    let swings = errors.clone().map(|error_s| {
        farthest_s = farthest_s.max(error_s.abs());
        farthest_s - error_s.abs()
    });
    let doubt_s = if Span::of(swings).most > EVEN_S { step_s + EVEN_S } else { 0.0 };
    Some(Span::of(errors).nearest()).filter(|it| it.abs() > doubt_s).unwrap_or(0.0)
}

/// One value for each of the latest packets, oldest first.
#[derive(Clone, Default)]
struct Recent {
    values: VecDeque<(f64, f64)>,
    now_s: f64,
}

impl Recent {
    /// More packets than any camera sends in the time for which they are remembered.
    const MAX_PACKETS: usize = 2048;

    fn add(&mut self, value: f64, step_s: f64, memory_s: f64) {
        self.now_s += step_s;
        self.values.push_back((self.now_s, value));
        let old = self.values.partition_point(|&(at_s, _)| at_s < self.now_s - memory_s);
        self.values.drain(..old.max(self.values.len().saturating_sub(Self::MAX_PACKETS)));
    }

    fn values(&self) -> impl DoubleEndedIterator<Item = f64> + Clone {
        self.values.iter().map(|&(_, value)| value)
    }
}

/// A track that has begun.
#[derive(Clone, Default)]
pub struct Track {
    /// The time of its last packet.
    pub time_s: f64,
    /// What is added to its timestamps, to compare them with its times.
    pub offset_s: f64,
    /// Whether its last packet came after a long gap. Waiting for more would then hold each one up.
    pub is_sparse: bool,
    /// Until when its clock counts as wrong, since it has lost time.
    pub doubted_until_s: f64,
    /// How much later its timestamps were than its times.
    errors: Recent,
    /// How far its packets were ahead of the other track's, when they came.
    leads: Recent,
}

impl Track {
    pub fn new(time_s: f64, offset_s: f64) -> Self {
        Self { time_s, offset_s, ..Self::default() }
    }

    /// The errors from which its timestamps have lately come back to the count.
    pub fn jitter(&self) -> Span {
        Span::of(self.errors.values().rev().skip_while(|it| it.abs() > TOLERANCE_S))
    }

    /// Whether a timestamp with this error is no news.
    pub fn expects(&self, error_s: f64) -> bool {
        error_s.abs() <= TOLERANCE_S || {
            let Span { least, most } = self.jitter();
            (least - EVEN_S..=most + EVEN_S).contains(&error_s)
        }
    }

    /// How far it has lately been ahead of the other track. One that is behind may catch up at any moment.
    pub fn usual_lead(&self) -> Span {
        let Span { least, most } = Span::of(self.leads.values());
        Span { least, most: most.max(0.0) }
    }

    pub fn is_doubted(&self) -> bool {
        self.time_s < self.doubted_until_s
    }

    /// Leaves a gap that its timestamps do not have.
    pub fn delay(&mut self, seconds: f64) {
        self.time_s += seconds;
        self.offset_s += seconds;
    }

    /// Forgets how it was interleaved with the other track.
    pub fn forget_order(&mut self) {
        self.leads = Recent::default();
    }

    /// Counts a packet that is `step_s` after the last, and follows its timestamp as far as a drift may.
    pub fn advance(&mut self, step_s: f64, stamp_s: f64, other_s: Option<f64>) {
        let error_s = stamp_s + self.offset_s - self.time_s - step_s;
        let last_s = self.errors.values().next_back().unwrap_or(0.0);
        self.errors.add(error_s, step_s, PATIENCE_S);
        let most_s = if self.is_doubted() { 0.0 } else { MAX_DRIFT * step_s };
        let drift_s = match (error_s - last_s).abs() <= most_s.max(EVEN_S / 2.0) {
            true => error_s,
            false => proven(self.errors.values(), step_s),
        };
        let drift_s =
            if drift_s.abs() <= TOLERANCE_S { drift_s.clamp(-most_s, most_s) } else { 0.0 };
        self.errors.values.iter_mut().for_each(|(_, error_s)| *error_s -= drift_s);
        self.time_s += step_s + drift_s;
        if let Some(other_s) = other_s.filter(|_| !self.is_doubted()) {
            self.leads.add(self.time_s - other_s, step_s, ORDER_MEMORY_S);
        }
    }
}
