//! How a feed goes on when its camera comes back.
//!
//! Every viewer of the call then needs a whole chain at the same moment. Some may share a link, so
//! what makes one late viewer's base go faster would only overflow its buffer.

use panorelay_proto::cache::Cache;
use panorelay_proto::unit::Frame;
use panorelay_proto::units::{Time, TimeDelta};

use super::Feed;
use super::flow::Flow;

/// How long the viewers are taken to be catching up together.
const COMEBACK: TimeDelta = TimeDelta::ms(2000);
/// On a link that was crowded, the base then goes a packet at a time, at this many times its bitrate.
const CROWD_RATE: f64 = 2.0;
/// Slow start then resumes from this many times the base.
const RESUMED_RATE: f64 = 1.4;
const PACKET_BYTES: usize = 1370;

impl Feed {
    /// Notes that the call has no camera at present.
    pub fn await_camera(&mut self, now: Time) {
        if self.due.is_some() {
            self.comeback_until = now + COMEBACK;
        }
    }

    /// Whether the camera is away, or has only just come back.
    pub(super) fn is_in_comeback(&self, now: Time) -> bool {
        now < self.comeback_until
    }

    /// Holds back tiles and spare copies until a viewer that is far behind has shown the `newest` frame.
    pub(super) fn review_comeback(
        &mut self,
        now: Time,
        flow: &mut Flow,
        cache: &Cache,
        newest: Frame,
    ) {
        let due = self.due.filter(|due| self.is_in_comeback(now) && due.take == flow.take);
        let Some(behind) = due.map(|due| newest.saturating_sub(due.frame)) else { return };
        // A link that the paced base leaves calm is still shared, so tiles return by slow start.
        if flow.crowded_at.is_some() && flow.pauses_tiles(now) {
            self.sender.resume_from(flow.base_rate * RESUMED_RATE);
        }
        if cache.take().frame_interval() * f64::from(behind) > COMEBACK {
            flow.recovery.get_or_insert_default().on_comeback(newest);
        }
    }

    /// The most of the base that may go now. If that is none, the feed wakes when some may.
    pub(super) fn comeback_room(&mut self, now: Time, flow: &Flow) -> usize {
        if !self.is_in_comeback(now) || flow.crowded_at.is_none() {
            return usize::MAX;
        }
        let next_at = flow.sent_at + (flow.base_rate * CROWD_RATE).time_for(PACKET_BYTES);
        if now < next_at {
            self.deadline = self.deadline.min(next_at);
            return 0;
        }
        let earned = (flow.base_rate * CROWD_RATE).bytes_in((now - flow.sent_at).min(self.gap));
        earned.max(PACKET_BYTES)
    }
}
