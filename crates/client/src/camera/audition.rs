//! When to let the second home be the ingest, to see whether the path to the ingest is what limits a
//! recording. Nothing else tells that from a thin uplink.

use panorelay_proto::backoff::Backoff;
use panorelay_proto::unit::Level;
use panorelay_proto::units::{Time, TimeDelta};

use super::params::params;

pub(super) struct Audition {
    /// The level below which a recording that fits the uplink tries the other home. After a try that
    /// is what it had before, so a steady uplink is tried once.
    hoped: Option<Level>,
    /// Since when every frame has been below that, and the best level of those.
    short: Option<(Time, Option<Level>)>,
    /// Since when saving has kept up with the camera, and for how long it has at most since the last try.
    keeping_up_since: Option<Time>,
    kept_up_for: Option<TimeDelta>,
    backoff: Backoff,
}

impl Audition {
    pub fn new() -> Self {
        Self {
            hoped: Some(Level::Top),
            short: None,
            keeping_up_since: None,
            kept_up_for: Some(TimeDelta::ZERO),
            backoff: Backoff::new(params().audition_after, params().max_move_backoff),
        }
    }

    /// Takes in the level that a frame is recorded at.
    pub fn on_level(&mut self, now: Time, level: Option<Level>) {
        self.hoped = self.hoped.max(level);
        let (since, best) = self.short.unwrap_or((now, level));
        self.short = (level < self.hoped).then_some((since, best.max(level)));
    }

    /// Takes in whether saving is hardly behind the camera.
    pub fn on_pace(&mut self, now: Time, keeps_up: bool) {
        self.keeping_up_since = keeps_up.then(|| self.keeping_up_since.unwrap_or(now));
        self.kept_up_for = self.kept_up_for.max(self.keeping_up_since.map(|since| now - since));
    }

    /// Whether to try now, for a level that has long been too low.
    pub fn is_due_for_level(&mut self, now: Time) -> bool {
        let is_long = |&(since, _): &(Time, _)| now - since > params().audition_after;
        let Some((_, best)) = self.short.filter(is_long) else { return false };
        let is_due = self.backoff.allows(now, params().max_move_backoff);
        if is_due {
            (self.hoped, self.short) = (best, None);
        }
        is_due
    }

    /// Whether to try now, for frames that no longer get through, if the backoff `allows` it. An
    /// uplink that seems thin must have shown that it was not.
    pub fn is_due_for_stall(&mut self, is_thin: bool, allows: impl FnOnce() -> bool) -> bool {
        let proof = if is_thin { params().holdup_timeout * 2.0 } else { TimeDelta::ZERO };
        self.kept_up_for.take_if(|span| *span >= proof && allows()).is_some()
    }
}
