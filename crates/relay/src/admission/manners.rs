//! How the relays of a large call keep from swamping its homes.
//!
//! One thread of a home handles all that they ask, in the time that its media leaves. If that queue grows, they
//! ask again or take the home for dead, which adds to its work. So each relay keeps to its share of what a home can
//! do. See `journal/an-event-of-100000.md`.

use panorelay_proto::units::{Time, TimeDelta};

use super::params::params;
use crate::limits::RateLimit;

/// A relay may pass on at once as many requests as its share of this long.
const BURST: TimeDelta = TimeDelta::ms(1000);
/// Reviews of a large call's waiting requests are 1 ms further apart for each so many links.
const LINKS_PER_MS: usize = 32;

/// One relay's restraint in one call.
#[derive(Debug, Default)]
pub struct Manners {
    /// When the call was last known to be large, and the requests that have been passed on since it first was.
    large: Option<(Time, RateLimit)>,
}

impl Manners {
    /// Notes that the call is large, as the ingest shows by naming partners.
    pub fn on_partners(&mut self, now: Time) {
        self.large.get_or_insert((now, RateLimit::new(now, BURST))).0 = now;
    }

    /// Forgets that once the ingest has long been silent on it. One whose media do not come may be swamped.
    pub fn tick(&mut self, now: Time, is_live: bool) {
        if !is_live {
            self.large.iter_mut().for_each(|(at, _)| *at = now);
        }
        self.large.take_if(|(at, _)| now - *at >= params().memory);
    }

    /// Whether one of so many `relays` may pass one more request to a home. If so, that is counted.
    pub fn allows_request(&mut self, now: Time, relays: usize) -> bool {
        let cost = TimeDelta::secs(relays as f64 / params().requests_per_second).min(BURST);
        self.large.as_mut().is_none_or(|(_, passed)| passed.allows(now, cost))
    }

    /// How soon to look at the waiting requests again, if each of so many `links` may bring a reason to.
    pub fn wait_to_review(&self, links: usize) -> TimeDelta {
        TimeDelta::ms(1 + self.large.map_or(0, |_| links / LINKS_PER_MS) as i64)
    }

    /// How long the relay that has drawn this `lot` among so many `relays` waits before it dials a new ingest, and a new
    /// second home. The two are dialled in opposite orders, so that if both are new all have one in half the time.
    pub fn waits_to_dial(&self, lot: u64, relays: usize) -> [TimeDelta; 2] {
        let last = if self.large.is_some() { relays.saturating_sub(1) as u64 } else { 0 };
        let place = lot % (last + 1);
        [last - place, place].map(|place| {
            params().dial_interval * place.saturating_sub(params().first_dials.into()) as f64
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_stays_large_while_its_media_are_missing_and_no_longer() {
        let mut manners = Manners::default();
        let is_large = |it: &Manners| it.waits_to_dial(99, 100)[1] > TimeDelta::ZERO;
        assert!(!is_large(&manners));
        manners.on_partners(Time(0));
        let later = Time(0) + params().memory * 3.0;
        manners.tick(later, false);
        manners.tick(later + params().memory * 0.5, true);
        assert!(is_large(&manners));
        manners.tick(later + params().memory, true);
        assert!(!is_large(&manners));
    }
}
