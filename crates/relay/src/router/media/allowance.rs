//! How much of what a camera sends is cached and passed on.

use std::sync::Arc;

use panorelay_proto::cache::Cache;
use panorelay_proto::unit::{Header, Unit};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Refusal, misbehaved};

use crate::limits::RateLimit;

/// Viewers are admitted by the base's declared rate, and are sent the base whatever it costs. So a
/// camera may not keep up more than this many times that rate.
const BASE_EXCESS: f64 = 4.0;
/// What a camera may send of sound, beyond its limit for the base.
const MAX_SOUND_RATE: Rate = Rate::mbps(0.5);
/// A unit is work however small it is. The base and the sound have two in each frame.
const LEAST_ESSENTIAL_COST: TimeDelta = TimeDelta::ms(1);
/// This allows every track of 256 tiles at 120 frames a second.
const TILE_COST: TimeDelta = TimeDelta(10);
/// The sizes of the token buckets: enough for every chain at once, when a camera changes its ingest.
const BASE_BURST: TimeDelta = TimeDelta::ms(4000);
const TILE_BURST: TimeDelta = TimeDelta::ms(2000);

/// A camera may also make up for this long of what it has not sent, at so many times the base's rate.
const MAX_ARREARS: TimeDelta = TimeDelta::ms(80_000);
const ARREARS_EXCESS: f64 = 1.5;

/// What a call is charged for each cached unit that a shard is given: over ten times what that takes.
pub(super) const CACHED_UNIT_COST: TimeDelta = TimeDelta(2);
/// Enough for 8K to start on 64 trunks at once, after a failover.
pub(super) const OPENING_BURST: TimeDelta = TimeDelta::ms(5000);

/// The most units a second that a call sends on all its trunks while other calls are short of the
/// core: 8K to 32 edges. The limit holds for so long after that was last so.
const SCARCE_TRUNK_UNITS: f64 = 300_000.0;
const SCARCITY_MEMORY: TimeDelta = TimeDelta::ms(10_000);
const UNIT_RATE_SPAN: TimeDelta = TimeDelta::ms(1000);

/// How many trunks a call's units can be sent on. Each is work, however small it is.
#[derive(Default)]
pub(crate) struct Fanout {
    /// The units of late, fading over [`UNIT_RATE_SPAN`].
    units: f64,
    faded_at: Time,
    scarce_until: Time,
}

impl Fanout {
    pub fn add(&mut self, units: usize) {
        self.units += units as f64;
    }

    pub fn tick(&mut self, now: Time, is_cpu_scarce: bool) {
        self.units /= 1.0 + (now - std::mem::replace(&mut self.faded_at, now)) / UNIT_RATE_SPAN;
        if is_cpu_scarce {
            self.scarce_until = now + SCARCITY_MEMORY;
        }
    }

    /// The most trunks that may carry tiles which are not recorded.
    pub fn most(&self, now: Time) -> usize {
        let most = SCARCE_TRUNK_UNITS * UNIT_RATE_SPAN.as_secs() / self.units;
        if now < self.scarce_until { most as usize } else { usize::MAX }
    }
}

/// Each limit is kept twice: for new frames, and for old ones. So a backlog for the recording takes
/// nothing from the live picture.
pub(super) struct Allowance {
    essentials: [RateLimit; 2],
    tiles: [RateLimit; 2],
    /// Up to when the base and the sound have been sent, at the rate of [`ARREARS_EXCESS`].
    sent_until: Time,
}

impl Allowance {
    pub fn new(now: Time) -> Self {
        let [essentials, tiles] = [BASE_BURST, TILE_BURST].map(|it| [RateLimit::new(now, it); 2]);
        Self { essentials, tiles, sent_until: now }
    }

    /// Caches a unit if it is within its limit, and says whether it did. One that is not may still
    /// be recorded.
    pub fn insert(
        &mut self,
        now: Time,
        unit: &Arc<Unit>,
        cache: &mut Cache,
    ) -> Result<bool, Refusal> {
        let Header { track, frame, size, .. } = unit.header;
        if cache.get(unit.header.id()).is_some() {
            return Ok(false);
        }
        let is_old = cache.newest().is_some_and(|newest| frame + cache.reach() < newest);
        let (limits, cost) = if track.is_essential() {
            let allowed = cache.take().base_rate * BASE_EXCESS + MAX_SOUND_RATE;
            (&mut self.essentials, allowed.time_for(size as usize).max(LEAST_ESSENTIAL_COST))
        } else {
            (&mut self.tiles, TILE_COST)
        };
        let mut limit = limits[usize::from(is_old)];
        let mut is_allowed = limit.allows(now, cost);
        if !is_old && track.is_essential() {
            let rate = cache.take().base_rate * ARREARS_EXCESS + MAX_SOUND_RATE;
            let span = rate.time_for(size as usize).max(LEAST_ESSENTIAL_COST);
            let until = self.sent_until.max(now - MAX_ARREARS) + span;
            self.sent_until = until.min(now);
            is_allowed |= until <= now;
            if !is_allowed {
                return Err(misbehaved("the base is far above its declared rate"));
            }
        }
        // Most of a backlog is too old for the cache, and must not use up the room for a late chain.
        let is_new = is_allowed && cache.insert(unit.clone());
        if is_new || !is_old {
            limits[usize::from(is_old)] = limit;
        }
        Ok(is_new)
    }
}
