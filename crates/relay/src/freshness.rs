//! Detects stale reports: those that waited in the socket's buffer while the relay was paused.
//!
//! The viewer that sent one has most likely failed over, and its request to stop was lost to the
//! full buffer. Sending it media would congest a link that another relay is now using.

use panorelay_proto::units::{Time, TimeDelta};

use crate::params::session::params;

#[derive(Debug, Default)]
pub(super) struct Freshness {
    /// The one-way delay of the last fresh report, including the unknown offset between the two
    /// clocks.
    delay: Option<TimeDelta>,
    stale_since: Option<Time>,
}

impl Freshness {
    /// Whether a report that was `sent` at this time of the viewer's clock arrived without undue
    /// delay.
    pub fn is_fresh(&mut self, now: Time, sent: Time) -> bool {
        let is_late =
            self.delay.is_some_and(|usual| now - sent > usual + params().stale_report_delay);
        let is_stale =
            is_late && now - *self.stale_since.get_or_insert(now) < params().backlog_time;
        if !is_stale {
            *self = Self { delay: Some(now - sent), stale_since: None };
        }
        !is_stale
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn judge<const N: usize>(came_and_sent_ms: [(i64, i64); N]) -> [bool; N] {
        let mut freshness = Freshness::default();
        came_and_sent_ms
            .map(|(came, sent)| freshness.is_fresh(Time(came * 1000), Time(sent * 1000)))
    }

    #[test]
    fn a_backlog_is_stale_and_the_first_report_behind_it_fresh() {
        let reports = [(0, 7000), (2500, 7030), (2501, 7060), (2502, 9490)];
        assert_eq!(judge(reports), [true, false, false, true]);
    }

    #[test]
    fn a_clock_that_stood_still_is_soon_believed_again() {
        let reports = [(0, 0), (9000, 30), (9100, 130), (9200, 230), (9230, 260)];
        assert_eq!(judge(reports), [true, false, false, true, true]);
    }
}
