//! Notices that the link drops much of what is sent, which shows its rate whatever the delays say.
//!
//! A sender that starts into a full buffer takes the queue for the path's own delay, and gets too
//! few packets of any one burst through to measure their spacing.

use panorelay_proto::quantity::{Rate, Time, TimeDelta};

/// Fates are judged over at least this long and this many packets.
const WINDOW: TimeDelta = TimeDelta::ms(100);
const WINDOW_PACKETS: u32 = 8;
/// Random loss seldom takes this share of them, and an outage takes them in one run.
const LOST_SHARE: f64 = 0.4;
const LOST_RUNS: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct LossDetector {
    began: Option<Time>,
    packets: u32,
    lost: u32,
    runs: u32,
    losing: bool,
    arrived_bytes: usize,
}

impl LossDetector {
    /// Whether so much has just been lost that a buffer must be overflowing.
    pub fn is_overflowing(&self) -> bool {
        self.runs >= 2 && f64::from(self.lost) > f64::from(self.packets) * LOST_SHARE * 0.5
    }

    /// Counts the next packet. Returns the rate that came through, if the link is overrun.
    pub fn count(&mut self, bytes: usize, arrived: Option<Time>) -> Option<Rate> {
        self.packets = self.packets.saturating_add(1);
        let was_losing = std::mem::replace(&mut self.losing, arrived.is_none());
        let Some(arrived) = arrived else {
            self.lost = self.lost.saturating_add(1);
            self.runs += u32::from(!was_losing);
            return None;
        };
        self.arrived_bytes += bytes;
        let span = self.began.map(|began| arrived - began);
        if span.is_some_and(|span| span < WINDOW || self.packets < WINDOW_PACKETS) {
            return None;
        }
        let window = std::mem::replace(self, Self { began: Some(arrived), ..Self::default() });
        let is_overrun = window.runs >= LOST_RUNS
            && f64::from(window.lost) > f64::from(window.packets) * LOST_SHARE;
        span.filter(|_| is_overrun).map(|span| Rate::of(window.arrived_bytes, span))
    }
}
