//! What a call hands to the relay's recorder, which then takes egress to replicate it.
//!
//! A backlog is too old for the cache, so only this sees how large it is.

use std::sync::Arc;

use panorelay_proto::call::{CallName, Homes};
use panorelay_proto::recording::CameraId;
use panorelay_proto::unit::{Track, Unit};
use panorelay_proto::units::{Rate, Time, TimeDelta};

use crate::context::Context;
use crate::egress::MaxLevel;
use crate::excess::USUAL_TAKE_RATE;
use crate::limits::RateLimit;

/// The most units kept for a recorder that does not collect them.
const MAX_RECORDED: usize = 1 << 14;
/// A camera may keep up this many times its declared rate, and get this far ahead of that. A longer
/// backlog gives way to other calls, and its camera sends it again later.
const EXCESS: f64 = 1.5;
const BURST: TimeDelta = TimeDelta::ms(80_000);
/// How long a camera that has gone beyond that has its recording at stake.
const PENALTY: TimeDelta = TimeDelta::ms(10_000);
const RATE_SPAN: TimeDelta = TimeDelta::ms(2000);

pub(crate) struct Tap {
    limit: RateLimit,
    excessive_until: Time,
    /// The bytes of late, fading over [`RATE_SPAN`].
    bytes: f64,
    faded_at: Time,
}

impl Tap {
    pub fn new(now: Time) -> Self {
        Self { limit: RateLimit::new(now, BURST), excessive_until: now, bytes: 0.0, faded_at: now }
    }

    /// Hands a unit over, unless the call has had to give up its recording for other calls.
    pub fn record(
        &mut self,
        call: &CallName,
        homes: Option<&Homes>,
        (camera, unit): (Option<CameraId>, Arc<Unit>),
        cx: &mut Context<'_>,
    ) {
        if unit.header.track == Track::ORIGINAL {
            return;
        }
        let (size, is_essential) = (unit.header.size, unit.header.track.is_essential());
        let declared = homes.map_or(USUAL_TAKE_RATE, |homes| homes.take.full_rate());
        let is_excess = !self.limit.allows(cx.now, (declared * EXCESS).time_for(size as usize));
        if is_excess && homes.is_none() {
            // A call that is not live has no share that it could be held to.
            return;
        } else if is_excess {
            self.excessive_until = cx.now + PENALTY;
        }
        self.bytes += f64::from(size);
        let has_room = cx.shard.curb(call).is_none_or(|curb| curb.max_level > MaxLevel::Base);
        if (has_room || (is_essential && !is_excess)) && cx.shard.recorded.len() < MAX_RECORDED {
            cx.shard.recorded.push((call.clone(), camera, unit));
        }
    }

    pub fn tick(&mut self, now: Time) {
        self.bytes /= 1.0 + (now - std::mem::replace(&mut self.faded_at, now)) / RATE_SPAN;
    }

    /// The bitrate at which units have lately come for the recorder.
    pub fn rate(&self) -> Rate {
        Rate::of(self.bytes as usize, RATE_SPAN)
    }

    /// Whether far more has come than the camera can have made at its declared rates.
    pub fn is_excessive(&self, now: Time) -> bool {
        now < self.excessive_until
    }
}
