//! Sends retransmissions of the base again, on a path that loses many packets at random.
//!
//! Each further try costs an RTT, and every viewer of the call waits for it. So a retransmission does not
//! wait for news of its own loss. Its copies are spaced out, so that one run of losses spares some.

use std::collections::VecDeque;

use panorelay_proto::units::Time;

use super::params::params;
use crate::params::params as cc_params;

/// The copies that wait for their time, the earliest first.
#[derive(Debug)]
pub(super) struct Repeats<R>(VecDeque<(Time, R)>);

impl<R: Clone> Repeats<R> {
    pub fn new() -> Self {
        Self(VecDeque::new())
    }

    /// Plans the copies of a run that is retransmitted now.
    pub fn plan(&mut self, now: Time, run: &R) {
        for nth in 1..=params().repeats {
            let due = now + cc_params().copy_gap * f64::from(nth);
            self.0.insert(self.0.partition_point(|it| it.0 <= due), (due, run.clone()));
        }
    }

    pub fn pop_due(&mut self, now: Time) -> Option<R> {
        self.0.pop_front_if(|(due, _)| *due <= now).map(|(_, run)| run)
    }

    pub fn deadline(&self) -> Time {
        self.0.front().map_or(Time::NEVER, |&(due, _)| due)
    }
}
