//! What a viewer's reports have said, and the limits on how often they are read.

use panorelay_proto::sphere::Gaze;
use panorelay_proto::units::Time;
use panorelay_proto::wire::Report;

use crate::freshness::Freshness;
use crate::limits::RateLimit;
use crate::params::session::params;

pub(crate) struct Reports {
    /// When the viewer's last fresh report came.
    pub heard: Time,
    /// Where the viewer last looked, and how fast that was changing.
    pub gaze: Gaze,
    pub velocity_deg_s: [f32; 2],
    /// When the viewer last sent a report without a start.
    pub last_plain_at: Time,
    freshness: Freshness,
    /// The `count` of the viewer's last start.
    start: u32,
    start_limit: RateLimit,
    limit: RateLimit,
}

impl Reports {
    pub fn new(now: Time) -> Self {
        Self {
            heard: now,
            gaze: Gaze::default(),
            velocity_deg_s: [0.0; 2],
            last_plain_at: now,
            freshness: Freshness::default(),
            start: 0,
            start_limit: RateLimit::new(now, params().burst),
            limit: RateLimit::new(now, params().report_burst),
        }
    }

    /// Takes a report in, unless the viewer reports or starts too often. Returns whether it did.
    pub fn accept(&mut self, now: Time, report: &Report, is_fed: bool) -> bool {
        let start = report.start.as_ref().map_or(self.start, |start| start.count);
        let restarts = start != self.start || (report.active && !is_fed);
        if !self.limit.allows(now, params().report_interval)
            || (restarts && !self.start_limit.allows(now, params().start_interval))
        {
            return false;
        }
        self.start = start;
        (self.gaze, self.velocity_deg_s) = (report.view.gaze, report.view.velocity_deg_s);
        if self.freshness.is_fresh(now, report.arrivals.sent) {
            self.heard = now;
        }
        if report.start.is_none() {
            self.last_plain_at = now;
        }
        true
    }
}
