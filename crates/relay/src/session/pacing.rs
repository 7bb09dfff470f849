//! When a viewer was last sent bursts and heartbeats, which sets when the next are due.

use panorelay_proto::units::{Time, TimeDelta};

use crate::limits::RateLimit;
use crate::params::egress::params as egress_params;
use crate::params::session::params;
use crate::timers::Alarm;

/// After its gap a burst waits this long for a report. The last burst was sized to last until then.
pub(super) const REPORT_WAIT: TimeDelta = TimeDelta::ms(10);

pub(crate) struct Pacing {
    pub alarm: Alarm,
    /// The session's key in the pacer's queue, while it waits there.
    pub turn: Option<Time>,
    /// When the viewer was last sent anything, a burst, and a heartbeat.
    pub(super) last_sent_at: Time,
    pub(super) last_burst_at: Time,
    pub(super) last_heartbeat_at: Time,
    /// The gap for which the last burst was sized. A longer one would leave the link idle.
    pub(super) last_gap: TimeDelta,
    /// Whether the last heartbeat said that this relay is partitioned, and that it is overloaded.
    pub(super) told: [bool; 2],
    pub(super) bytes: RateLimit,
}

impl Pacing {
    pub fn new(now: Time) -> Self {
        Self {
            alarm: Alarm::OFF,
            turn: None,
            last_sent_at: now,
            last_burst_at: now - egress_params().max_gap,
            last_heartbeat_at: now,
            last_gap: TimeDelta::ZERO,
            told: [false; 2],
            bytes: RateLimit::new(now, params().burst),
        }
    }
}
