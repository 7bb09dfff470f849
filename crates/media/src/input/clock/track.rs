//! What the clock remembers of one track: its count, and how its timestamps have lately lain around that.

use std::collections::VecDeque;

use super::scatter::{
    EVEN_S, Span, TOLERANCE_S, hidden_loss_s, likeliest_error_s, proven, to_and_fro_s,
};

/// How long timestamps may stay away from the count and still come back: a little over the coarsest tick.
pub const PATIENCE_S: f64 = 1.2;
/// How much faster or slower than its count a track may run to follow its timestamps. Nobody hears that.
pub const MAX_DRIFT: f64 = 0.02;
/// For how long it is remembered how a track's timestamps lay, and how it was interleaved with the other.
const MEMORY_S: f64 = 5.0;

/// One value for each of the latest packets, oldest first.
#[derive(Clone, Default)]
struct Recent {
    values: VecDeque<(f64, f64)>,
    now_s: f64,
}

impl Recent {
    /// More packets than any camera sends in the time for which they are remembered.
    const MAX_PACKETS: usize = 2048;

    fn add(&mut self, value: f64, step_s: f64) {
        self.now_s += step_s;
        self.values.push_back((self.now_s, value));
        let old = self.older_than(MEMORY_S);
        self.values.drain(..old.max(self.values.len().saturating_sub(Self::MAX_PACKETS)));
    }

    fn older_than(&self, age_s: f64) -> usize {
        self.values.partition_point(|&(at_s, _)| at_s < self.now_s - age_s)
    }

    fn latest(&self, age_s: f64) -> impl DoubleEndedIterator<Item = f64> + Clone {
        self.values.range(self.older_than(age_s)..).map(|&(_, value)| value)
    }

    fn halves(&self) -> [impl Iterator<Item = f64> + Clone; 2] {
        let middle = self.older_than(MEMORY_S / 2.0);
        [0..middle, middle..self.values.len()].map(|half| self.values.range(half).map(|it| it.1))
    }

    /// Lowers the values that are no older than `age_s`.
    fn lower(&mut self, age_s: f64, by: f64) {
        let first = self.older_than(age_s);
        self.values.range_mut(first..).for_each(|(_, value)| *value -= by);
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
    /// The time of its last gap that could have put sound out of step.
    gap_at_s: Option<f64>,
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
        let side = self.errors.values().next_back().map_or(0.0, f64::signum);
        Span::of(self.errors.latest(PATIENCE_S).rev().skip_while(|it| it * side > TOLERANCE_S))
    }

    /// How its timestamps lay in the earlier and the later half of its memory, if they went to and fro in both
    /// by more than agreeing ones can.
    pub fn scatter(&self) -> Option<[Span; 2]> {
        let halves = self.errors.halves();
        let is_wide = halves.iter().all(|half| to_and_fro_s(half.clone()) > 2.0 * TOLERANCE_S);
        (is_wide && !self.is_doubted()).then(|| halves.map(Span::of))
    }

    /// Whether timestamps have lately come back from such an error.
    pub fn expects(&self, error_s: f64) -> bool {
        let Span { least, most } = self.jitter();
        (least - EVEN_S..=most + EVEN_S).contains(&error_s)
    }

    /// How far it has lately been ahead of the other track. One that is behind may catch up at any moment.
    pub fn usual_lead(&self) -> Span {
        let Span { least, most } = Span::of(self.leads.values());
        Span { least, most: most.max(0.0) }
    }

    pub fn is_doubted(&self) -> bool {
        self.time_s < self.doubted_until_s
    }

    /// Notes such a gap, and says whether it is the first for a while. A camera that slows down leaves one
    /// before each picture.
    pub fn note_gap(&mut self) -> bool {
        self.gap_at_s.replace(self.time_s).is_none_or(|last_s| self.time_s - last_s > MEMORY_S)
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
        self.errors.add(error_s, step_s);
        let most_s = if self.is_doubted() { 0.0 } else { MAX_DRIFT * step_s };
        let is_small = |it: &f64| it.abs() <= TOLERANCE_S;
        let scatter = self.scatter();
        let drift_s = if let Some(halves) = scatter {
            Some(Span::of(halves.map(likeliest_error_s)).nearest())
        } else if (error_s - last_s).abs() <= most_s.max(EVEN_S / 2.0) {
            Some(error_s).filter(is_small)
        } else {
            Some(proven(self.errors.latest(PATIENCE_S), step_s)).filter(is_small)
        };
        let drift_s = drift_s.unwrap_or(0.0).clamp(-most_s, most_s);
        self.errors.lower(MEMORY_S, drift_s);
        let lost_s = scatter.map_or(0.0, |halves| hidden_loss_s(halves, step_s));
        self.errors.lower(MEMORY_S / 2.0, lost_s);
        self.time_s += step_s + drift_s + lost_s;
        if let Some(other_s) = other_s.filter(|_| !self.is_doubted()) {
            self.leads.add(self.time_s - other_s, step_s);
        }
    }
}
