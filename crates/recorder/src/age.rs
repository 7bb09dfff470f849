//! How old a take is, by the relays' calendars. A camera's date may be anything.

use std::time::Duration;

use panorelay_proto::recording::Key;

use crate::params::params;
use crate::{Copies, Listing};

/// A stamp that is further in the future than this says nothing of when its take ended.
const MAX_SKEW_MS: u64 = 5 * 60_000;

/// When a take was made. Times are in milliseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Age {
    /// When it began.
    pub began_ms: u64,
    /// About when its last frame was captured.
    pub end_ms: u64,
    /// For how long its camera has surely been gone, even if one relay's clock is wrong.
    pub quiet: Duration,
    /// Whether it has ended, or by the word of its last homes its camera has long been gone, or
    /// has been gone since before a later take began.
    pub is_over: bool,
    /// Whether it is not over, though by all that the relays know its camera has long been gone.
    pub is_stuck: bool,
}

impl Listing {
    /// A date that has surely come, unless two relays' clocks are ahead.
    fn calendar_ms(&self) -> Option<u64> {
        let mut calendars: Vec<_> = self.calendars_ms.values().copied().collect();
        calendars.sort_unstable();
        calendars.get(calendars.len().saturating_sub(2)).copied()
    }

    /// A take's age. `own_ms` is the caller's calendar, which can only make the take younger.
    pub fn age(&self, copies: &Copies, own_ms: u64) -> Age {
        let Copies { manifest, is_on_relays, .. } = copies;
        let now_ms = self.calendar_ms().unwrap_or(0).min(own_ms);
        let captured_ms = (f64::from(manifest.settled) / manifest.take.fps * 1000.0) as u64;
        let began_ms = manifest.owner.began_ms().unwrap_or(manifest.take.id.0);
        let counted_ms = began_ms.saturating_add(captured_ms);
        let stamps = copies.contenders().map(|rival| rival.manifest.heard_ms);
        let heard_ms = stamps.fold(manifest.heard_ms, Option::max).unwrap_or(u64::MAX);
        // A take without an owner was stamped when a relay was upgraded, and perhaps by that one alone.
        let (end_ms, gone_ms) = match manifest.owner.claim() {
            Some(_) if heard_ms <= own_ms.saturating_add(MAX_SKEW_MS) => (heard_ms, heard_ms),
            Some(_) => (counted_ms, heard_ms),
            None => (counted_ms, heard_ms.max(counted_ms)),
        };
        let quiet = Duration::from_millis(now_ms.saturating_sub(gone_ms));
        let is_superseded = || {
            let mut later = self
                .takes
                .range(manifest.key()..=Key::of_call(&manifest.call).into_inner().1)
                .skip(1);
            later.any(|(_, it)| it.manifest.owner.began_ms() > Some(heard_ms))
        };
        let has_camera = self.has_camera.contains(&manifest.key());
        let is_long_gone = quiet.as_secs_f64() > params().abandon_timeout.as_secs();
        // A home that has been removed will never answer, and the other heard all that it saved.
        let homes = &manifest.pair.relays;
        let has_heard_homes = homes.iter().all(|relay| self.answered.contains(relay))
            || self.unheard().is_empty() && homes.iter().any(|relay| self.answered.contains(relay));
        // The archive's manifest of an open take is that of its first seconds, and so is its stamp.
        let is_abandoned =
            || *is_on_relays && !has_camera && has_heard_homes && (is_long_gone || is_superseded());
        let is_over = (manifest.is_closed() || is_abandoned()) && !manifest.is_outranked();
        Age { began_ms, end_ms, quiet, is_over, is_stuck: !is_over && !has_camera && is_long_gone }
    }
}
