//! How the relays of a large call keep from swamping its homes.
//!
//! One thread of a home handles all that they ask, in the time that its media leaves. If that queue grows, they
//! ask again or take the home for dead, which adds to its work. So each relay keeps to its share of what a home can
//! do. See `journal/an-event-of-100000.md` and `journal/a-collapse-that-cannot-last.md`.

use std::collections::BTreeMap;

use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::Message;

use super::params::params;
use crate::limits::RateLimit;
use crate::params::peers;

/// A relay may pass on at once as many requests as its share of this long.
const BURST: TimeDelta = TimeDelta::ms(1000);
/// How many requests all relays together may have waiting unread at a home, and how many any one may.
const UNREAD_REQUESTS: usize = 256;
const LEAST_WINDOW: usize = 2;
/// Reviews of a large call's waiting requests are 1 ms further apart for each so many links.
const LINKS_PER_MS: usize = 32;

/// One relay's restraint in one call.
#[derive(Debug, Default)]
pub struct Manners {
    /// When the call was last known to be large, and the requests that have been passed on since it first was.
    large: Option<(Time, RateLimit)>,
    /// By the link to each home.
    windows: BTreeMap<ConnId, Window>,
}

/// The requests that one home may have yet to read.
#[derive(Debug, Default)]
struct Window {
    unread: usize,
    last_sent: Time,
    is_pinged: bool,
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

    /// Whether one of so many `relays` may pass one more request to the home on `conn`. If so, that is counted.
    ///
    /// A home that falls behind is asked only as fast as it reads, however small the call still is. It leaves
    /// some requests unanswered, so the answer to a ping shows that it has read those.
    pub fn allows_request(
        &mut self,
        now: Time,
        conn: ConnId,
        relays: usize,
        net: &mut dyn Net,
    ) -> bool {
        let window = self.windows.entry(conn).or_default();
        // A few relays cannot swamp a home, and requests that it gets in batches are spread less evenly.
        let can_crowd = relays > peers::params().crowded_links;
        if can_crowd && window.unread >= (UNREAD_REQUESTS / relays).max(LEAST_WINDOW) {
            let is_overdue = now - window.last_sent > params().home_timeout;
            if is_overdue && !std::mem::replace(&mut window.is_pinged, true) {
                net.send(conn, Message::Ping);
            }
            return false;
        }
        let cost = TimeDelta::secs(relays as f64 / params().requests_per_second).min(BURST);
        let allows = self.large.as_mut().is_none_or(|(_, passed)| passed.allows(now, cost));
        if allows {
            (window.unread, window.last_sent) = (window.unread + 1, now);
        }
        allows
    }

    /// Notes what a message from a home shows it to have read.
    pub fn on_message(&mut self, conn: ConnId, message: &Message) {
        let Some(window) = self.windows.get_mut(&conn) else { return };
        match message {
            Message::Pong if window.is_pinged => *window = Window::default(),
            Message::Assigned { .. } | Message::AtLimit { .. } | Message::Withdrawn { .. } => {
                window.unread = window.unread.saturating_sub(1)
            }
            _ => {}
        }
    }

    /// Forgets the links that are no longer `open`.
    pub fn retain(&mut self, is_open: impl Fn(ConnId) -> bool) {
        self.windows.retain(|&conn, _| is_open(conn));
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
    use panorelay_proto::sample::Wire;

    use super::*;

    /// How many of a hundred requests one of 64 relays passes to a home at a moment.
    fn passed(manners: &mut Manners, ms: i64) -> usize {
        let now = Time(0) + TimeDelta::ms(ms);
        (0..100).filter(|_| manners.allows_request(now, ConnId(0), 64, &mut Wire(0))).count()
    }

    #[test]
    fn a_home_is_asked_only_as_fast_as_it_reads() {
        let manners = &mut Manners::default();
        assert_eq!(passed(manners, 1000), 4);
        manners.on_message(ConnId(0), &Message::AtLimit { request_id: 1 });
        manners.on_message(ConnId(0), &Message::Pong);
        assert_eq!([1000, 60_000].map(|ms| passed(manners, ms)), [1, 0]);
        manners.on_message(ConnId(0), &Message::Pong);
        assert_eq!(passed(manners, 60_000), 4);
    }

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
