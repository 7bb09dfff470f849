//! Detects a link that drops much of what is sent. What it delivers is then its capacity.
//!
//! A sender that starts into a full buffer takes the queue for the path's own delay, and gets too
//! few packets of any one burst through to measure their dispersion.

use panorelay_proto::units::{Rate, Time, TimeDelta};

/// Loss is measured over at least this long.
const WINDOW: TimeDelta = TimeDelta::ms(100);
/// Loss is measured over at least this many packets.
const WINDOW_PACKETS: u32 = 8;
/// The loss ratio of an overrun, which random loss seldom reaches.
const OVERRUN_LOSS: f64 = 0.4;
/// The separate runs of losses in an overrun. An outage is a single run.
const OVERRUN_RUNS: u32 = 3;

/// Counts the packets of one window.
#[derive(Debug, Default)]
pub(crate) struct OverrunDetector {
    began: Option<Time>,
    packets: u32,
    lost: u32,
    loss_runs: u32,
    was_lost: bool,
    delivered_bytes: usize,
}

impl OverrunDetector {
    fn loss_ratio(&self) -> f64 {
        f64::from(self.lost) / f64::from(self.packets.max(1))
    }

    pub fn on_lost(&mut self) {
        self.packets = self.packets.saturating_add(1);
        self.lost = self.lost.saturating_add(1);
        self.loss_runs += u32::from(!self.was_lost);
        self.was_lost = true;
    }

    /// Counts a packet that arrived. Returns the delivery rate, if that ends a window of overrun.
    pub fn on_delivered(&mut self, bytes: usize, arrived: Time) -> Option<Rate> {
        self.packets = self.packets.saturating_add(1);
        self.delivered_bytes += bytes;
        self.was_lost = false;
        let span = self.began.map(|began| arrived - began);
        if span.is_some_and(|span| span < WINDOW || self.packets < WINDOW_PACKETS) {
            return None;
        }
        let window = std::mem::replace(self, Self { began: Some(arrived), ..Self::default() });
        if window.loss_runs < OVERRUN_RUNS || window.loss_ratio() <= OVERRUN_LOSS {
            return None;
        }
        Some(Rate::of(window.delivered_bytes, span?))
    }
}
