//! A relay's word that it is overloaded, which tells a late relay from a dead one.
//!
//! Failover is quick because its timeouts are short. When relays are late all those timeouts pass, and the
//! handshakes and chains that follow keep them late for good. So a relay says how late it is, as QUIC's
//! ACK Delay does, and others add that to their timeouts. While no relay is late, nothing is added.

use serde::{Deserialize, Serialize};

use crate::backoff::Backoff;
use crate::units::{Time, TimeDelta};

crate::params! {
    /// When a relay is overloaded, and how long others then wait for it.
    "overload" {
        /// A shard is overloaded when packets wait this long for it on average. Viewers' and cameras'
        /// timeouts are then about to pass.
        lag: TimeDelta = TimeDelta::ms(60),
        /// It stays so while they wait this long, since it would not yet bear the work of a false alarm.
        lasting_lag: TimeDelta = TimeDelta::ms(20),
        /// A recorder is overloaded when it runs, or waits for a core, for this share of the time.
        recorder_share: f64 = 0.95,
        /// An overloaded shard asks for patience of this many times its lag, since an answer may wait at several.
        lags: f64 = 6.0,
        /// The least patience that it asks for. Each further degree doubles that.
        min_patience: TimeDelta = TimeDelta::ms(150),
        /// The most.
        max_patience: TimeDelta = TimeDelta::ms(2400),
        /// Patience falls by one degree in this time, unless it is asked for again.
        degree_time: TimeDelta = TimeDelta::ms(700),
    }
}

/// How much longer than usual a relay's answer may take, in a few degrees.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Patience(pub u8);

impl Patience {
    /// That for a relay which is not overloaded.
    pub const NONE: Self = Self(0);
    /// The highest degree.
    pub const MOST: Self = Self(5);

    /// What a shard asks for whose packets wait this long.
    pub fn for_lag(lag: TimeDelta) -> Self {
        (1..Self::MOST.0)
            .map(Self)
            .find(|it| it.time() >= lag * params().lags)
            .unwrap_or(Self::MOST)
    }

    /// Whether its relay is overloaded.
    pub fn is_needed(self) -> bool {
        self > Self::NONE
    }

    /// What is added to a timeout.
    pub fn time(self) -> TimeDelta {
        let degrees = Backoff::new(params().min_patience, params().max_patience);
        self.0
            .checked_sub(1)
            .map_or(TimeDelta::ZERO, |doublings| degrees.wait_after(doublings.into()))
    }
}

/// How overloaded the threads are that serve a camera at one relay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overloaded {
    /// What the shard asks for.
    pub shard: Patience,
    /// Whether the recorder is overloaded.
    pub recorder: bool,
}

impl Overloaded {
    /// Whether either is.
    pub fn any(self) -> bool {
        self.shard.is_needed() || self.recorder
    }
}

/// The patience that has lately been asked for, which rises at once and falls by degrees.
#[derive(Clone, Copy, Debug, Default)]
pub struct Overload {
    peak: Patience,
    at: Time,
}

impl Overload {
    /// Notes that so much is asked for now.
    pub fn note(&mut self, now: Time, patience: Patience) {
        if patience.is_needed() && patience >= self.degree(now) {
            (self.peak, self.at) = (patience.min(Patience::MOST), now);
        }
    }

    /// What is left of it.
    pub fn degree(self, now: Time) -> Patience {
        if !self.peak.is_needed() {
            return Patience::NONE;
        }
        Patience(self.peak.0.saturating_sub(((now - self.at) / params().degree_time) as u8))
    }

    /// Whether any is left.
    pub fn holds(self, now: Time) -> bool {
        self.degree(now).is_needed()
    }

    /// What to add to a timeout.
    pub fn patience(self, now: Time) -> TimeDelta {
        self.degree(now).time()
    }

    /// Whether any has been asked for within this `span`.
    pub fn was_within(self, now: Time, span: TimeDelta) -> bool {
        self.peak.is_needed() && now - self.at < span
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_lag_earns_little_patience_for_a_short_time_and_no_peer_can_ask_for_more_than_the_most()
     {
        let patience_ms = |asked, after_ms| {
            let mut overload = Overload::default();
            overload.note(Time(0), asked);
            overload.patience(Time(0) + TimeDelta::ms(after_ms)).as_ms()
        };
        let short = Patience::for_lag(TimeDelta::ms(70));
        assert_eq!([0, 1000, 2500].map(|ms| patience_ms(short, ms)), [600.0, 300.0, 0.0]);
        assert_eq!([0, 3500].map(|ms| patience_ms(Patience(255), ms)), [2400.0, 0.0]);
    }
}
