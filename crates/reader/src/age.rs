//! How old a take is, by the relays' wall clocks. A camera's date may be anything.

use std::time::Duration;

use panorelay_proto::recording::Key;

use crate::listing::{Copies, Listing};

/// A time that is further in the future than this says nothing of when its take ended.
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
    /// Whether it has ended or been sealed, or its camera has been gone since before a later take began.
    pub is_over: bool,
    /// Whether it is not over, and never will be sealed, since only the archive has it.
    pub is_stuck: bool,
}

impl Listing {
    /// A date that has surely come, unless two relays' clocks are ahead.
    fn wall_clock_ms(&self) -> Option<u64> {
        let mut clocks: Vec<_> = self.wall_clocks_ms.values().copied().collect();
        clocks.sort_unstable();
        clocks.get(clocks.len().saturating_sub(2)).copied()
    }

    /// A take's age. `own_ms` is the caller's wall clock, which can only make the take younger.
    pub fn age(&self, copies: &Copies, own_ms: u64) -> Age {
        let &Copies { ref manifest, is_in_catalog, has_camera, .. } = copies;
        let now_ms = self.wall_clock_ms().unwrap_or(0).min(own_ms);
        let captured_ms = (f64::from(manifest.settled) / manifest.take.fps * 1000.0) as u64;
        let began_ms = manifest.began_ms.unwrap_or(manifest.take.id.0);
        let counted_ms = began_ms.saturating_add(captured_ms);
        let heard_ms = manifest.heard_ms.unwrap_or(u64::MAX);
        // A take that names no camera was dated when a relay was upgraded, perhaps by that one alone.
        let (end_ms, gone_ms) = match manifest.camera {
            Some(_) if heard_ms <= own_ms.saturating_add(MAX_SKEW_MS) => (heard_ms, heard_ms),
            Some(_) => (counted_ms, heard_ms),
            None => (counted_ms, heard_ms.max(counted_ms)),
        };
        let quiet = Duration::from_millis(now_ms.saturating_sub(gone_ms));
        let is_superseded = || {
            let mut others = self.takes.range(Key::of_call(&manifest.call)).map(|(_, it)| it);
            others.any(|it| it.rank() > copies.rank() && it.manifest.began_ms > Some(heard_ms))
        };
        // The archive's manifest of an open take is that of its first seconds, and so is its date.
        let is_over = manifest.is_closed() || is_in_catalog && !has_camera && is_superseded();
        Age { began_ms, end_ms, quiet, is_over, is_stuck: !is_over && !is_in_catalog }
    }
}
