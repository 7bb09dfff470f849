//! Whether what a router sends still reaches any other relay.
//!
//! The homes send each other the base, so a cut in either direction stops the feedback within a
//! frame. That does not say which of the two is cut off, so each then pings all its links. Only the
//! one that nobody answers is alone. While all is well, this costs no packet.

use panorelay_proto::units::{Time, TimeDelta};

use crate::params::peers::params;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum PartitionDetector {
    /// All that was sent has been followed by an answer.
    #[default]
    Answered,
    /// Media has left at this time, and nothing has come back since.
    Waiting(Time),
    /// The links have been pinged, and an answer is due by this time.
    Pinged(Time),
    /// Earlier pings have gone unanswered, and an answer to the latest is due by this time.
    Lost(Time),
}

impl PartitionDetector {
    pub fn on_sent(&mut self, now: Time) {
        if *self == Self::Answered {
            *self = Self::Waiting(now);
        }
    }

    pub fn is_lost(self) -> bool {
        matches!(self, Self::Lost(_))
    }

    /// The state after a ping. The wait counts from the ping, so a relay that
    /// was paused does not take its own silence for the others'.
    pub fn pinged(self, now: Time, rtt: TimeDelta) -> Self {
        let due = now + rtt + params().pong_margin;
        if matches!(self, Self::Waiting(_)) { Self::Pinged(due) } else { Self::Lost(due) }
    }

    pub fn deadline(self) -> Time {
        match self {
            Self::Answered => Time::NEVER,
            Self::Waiting(since) => since + params().ping_after,
            Self::Pinged(due) | Self::Lost(due) => due,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_that_wakes_from_a_pause_asks_before_it_believes_itself_alone() {
        let woken = Time(5_000_000);
        let pinged = PartitionDetector::Waiting(Time(0)).pinged(woken, TimeDelta::ZERO);
        assert!(!pinged.is_lost() && pinged.deadline() == woken + params().pong_margin);
        assert!(pinged.pinged(pinged.deadline(), TimeDelta::ZERO).is_lost());
    }
}
