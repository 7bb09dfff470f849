//! What an uploader remembers of waiting for its homes, and of replacing them.

use panorelay_proto::backoff::Backoff;
use panorelay_proto::member::RelayId;
use panorelay_proto::units::{Time, TimeDelta};

use super::trend::LagTrend;
use crate::camera::params::params;

#[derive(Debug)]
pub(super) struct Holdup {
    /// The holders of the latest saved frame. Any other home has yet to be sent its chains.
    pub holders: Option<[RelayId; 2]>,
    /// When that was saved.
    pub saved_at: Time,
    /// The home that saving waits for, and since when.
    pub waiting: Option<(RelayId, Time)>,
    /// When saving was last seen to wait for one home.
    pub awaited_at: Time,
    pub backoff: Backoff,
    /// Whether a home has been left for holding up the take's first frame.
    pub has_left_one: bool,
    /// Spaces the replacements of stuck homes.
    pub replacements: Backoff,
    pub trend: LagTrend,
    /// Spaces the replacements that help only if it is not the uplink that is slow.
    pub guesses: Backoff,
    /// Whether the last of those has yet to show that it helped.
    pub is_guess_open: bool,
}

impl Default for Holdup {
    fn default() -> Self {
        let from = |first| Backoff::new(first, params().max_move_backoff);
        Self {
            holders: None,
            saved_at: Time::default(),
            waiting: None,
            awaited_at: Time::default(),
            backoff: from(params().min_move_backoff),
            has_left_one: false,
            replacements: from(params().min_move_backoff),
            trend: LagTrend::default(),
            guesses: from(params().slow_after),
            is_guess_open: false,
        }
    }
}

impl Holdup {
    /// Notes that frames have been saved, after which the oldest unsaved one is `lag` old.
    pub fn on_saved(&mut self, now: Time, holders: [RelayId; 2], lag: TimeDelta) {
        let is_soon = self.guesses.last().is_some_and(|at| now - at < params().helped_within);
        if is_soon && lag < params().holdup_timeout && std::mem::take(&mut self.is_guess_open) {
            self.guesses.relent();
        }
        (self.holders, self.saved_at, self.waiting) = (Some(holders), now, None);
    }
}
