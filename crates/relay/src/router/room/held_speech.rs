//! Speech that a link has held up arrives in a burst, which is too much for listeners' links. It waits here,
//! and goes on a little faster than it was spoken, as in a leaky bucket.

use std::collections::VecDeque;

use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{DuplicateFilter, Signal, SignalBody};

use crate::limits::RateLimit;
use crate::params::room::params;
use crate::signals::OVERHEAD_BYTES;

/// How long a packet takes at the most that is passed on of one voice, in bytes and in packets.
pub(super) fn cost(signal: &Signal) -> TimeDelta {
    let bytes = match &signal.body {
        SignalBody::Voice { packet, previous, .. } => packet.len() + previous.len(),
        _ => 0,
    };
    params().voice_bitrate.time_for(bytes + OVERHEAD_BYTES).max(params().catch_up_interval)
}

/// One speaker's packets that listeners have yet to be sent, oldest first.
#[derive(Default)]
pub(super) struct HeldSpeech {
    /// Each with when it reached the relays, on the call's clock.
    waiting: VecDeque<(Signal, u64)>,
    /// How long it will take to pass those on.
    backlog: TimeDelta,
    /// The copy that took the speaker's other path has waited as well, and may come many seconds later.
    seen: DuplicateFilter<2048>,
    /// When a packet last left.
    left_at: Time,
}

impl HeldSpeech {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Whether this packet waits here, or lately did.
    pub fn has_seen(&self, signal: &Signal) -> bool {
        self.seen.contains(signal.from, signal.number)
    }

    /// Whether nothing waits, and no more copies can come.
    pub fn is_done(&self, now: Time) -> bool {
        self.is_empty() && now - self.left_at > params().held_up_speech
    }

    /// Keeps a packet, unless there is no room for it.
    pub fn push(&mut self, mut signal: Signal, came_ms: u64) -> bool {
        // With its redundancy, a voice of large packets would never catch up.
        if cost(&signal) > params().catch_up_interval
            && let SignalBody::Voice { previous, .. } = &mut signal.body
        {
            previous.clear();
        }
        let backlog = self.backlog + cost(&signal);
        if backlog > params().held_up_speech {
            return false;
        }
        self.backlog = backlog;
        self.seen.admit(signal.from, signal.number);
        self.waiting.push_back((signal, came_ms));
        true
    }

    /// Takes the next packet, if its speaker's `limit` allows it.
    pub fn pop(&mut self, now: Time, limit: &mut RateLimit) -> Option<(Signal, u64)> {
        let (signal, came_ms) = self.waiting.pop_front_if(|(it, _)| limit.allows(now, cost(it)))?;
        self.backlog -= cost(&signal);
        self.left_at = now;
        Some((signal, came_ms))
    }

    /// Drops all that waits.
    pub fn clear(&mut self) {
        self.waiting.clear();
        self.backlog = TimeDelta::ZERO;
    }
}
