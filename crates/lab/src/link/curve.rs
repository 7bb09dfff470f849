//! A link's true rate over time.

use std::sync::Arc;

use panorelay_proto::units::{Rate, Time, TimeDelta};

use crate::trace::Trace;

/// A rate over time. Cheap to clone.
#[derive(Clone, Debug)]
pub enum Curve {
    /// Each rate holds from its moment until the next. The first also holds before.
    Steps(Arc<[(Time, Rate)]>),
    /// A recorded link, looped.
    Trace {
        /// The trace, in kilobits a second.
        trace: Arc<Trace<1>>,
        /// How far into the trace the run starts.
        shift: TimeDelta,
        /// The lowest and the highest rate that the trace is clamped to.
        clamp: [Rate; 2],
    },
}

impl Curve {
    /// A rate that never changes.
    pub fn steady(rate: Rate) -> Self {
        Self::Steps([(Time(0), rate)].into())
    }

    /// The rate at a moment, and until when it holds.
    pub fn at(&self, time: Time) -> (Rate, Time) {
        match self {
            Self::Steps(steps) => {
                let next = steps.partition_point(|&(from, _)| from <= time).max(1);
                (steps[next - 1].1, steps.get(next).map_or(Time::NEVER, |step| step.0))
            }
            Self::Trace { trace, shift, clamp: [least, most] } => {
                let period = trace.end().0 + trace.times[1].0;
                let within = Time((time + *shift).0.rem_euclid(period));
                let row = trace.row_at(within);
                let next = trace.times.get(row + 1).copied().unwrap_or(Time(period));
                let rate = Rate((f64::from(trace.rows[row][0]) * 1e3) as i64);
                (rate.clamp(*least, *most), time + (next - within))
            }
        }
    }

    /// The rate at `from`, and each change before `until`.
    pub fn steps(&self, [mut from, until]: [Time; 2]) -> Vec<(Time, Rate)> {
        let mut steps = Vec::new();
        while steps.is_empty() || from < until {
            let (rate, next) = self.at(from);
            steps.push((from, rate));
            from = next;
        }
        steps.dedup_by_key(|step| step.1);
        steps
    }
}
