//! Measures a delay that wanders whatever we send.

use panorelay_proto::units::{Time, TimeDelta};

use crate::params::params;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Falls {
    last: Option<(Time, TimeDelta)>,
    samples: u32,
    mean: TimeDelta,
}

impl Falls {
    pub fn mean(&self) -> TimeDelta {
        self.mean
    }

    pub fn on_delay(&mut self, at: Time, delay: TimeDelta, span: TimeDelta) {
        if self.last.is_some_and(|(then, _)| at - then < span) {
            return;
        }
        let Some((_, before)) = self.last.replace((at, delay)) else { return };
        let most = self.mean * 6.0 + params().jitter * 2.0;
        let fall = (before - delay).clamp(TimeDelta::ZERO, most);
        self.samples = (self.samples + 1).min(if span < params().x_span { 3 } else { 1 } * params().x_samples);
        self.mean += (fall - self.mean) * f64::from(self.samples.max(4)).recip();
    }
}
