//! Make before break, for a second home that is replaced although it still answers.
//!
//! Its successor has no picture to give until it has the base's whole chain. Were the ingest to fail
//! meanwhile, viewers would freeze. So until then the old home is still sent the base, and relays are
//! told to go on pulling from it.

use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::unit::Track;
use panorelay_proto::units::Time;

use super::Camera;
use super::home::{Home, Predecessor};
use super::params::params;

impl Camera {
    /// Hangs up on an `old` home whose place a `successor` has taken, unless it is worth keeping for now.
    /// A thin uplink has no room for a third copy of the base.
    pub(super) fn replace(&mut self, now: Time, old: Home, successor: ConnId, net: &mut dyn Net) {
        let is_worth_keeping = self.predecessor.is_none()
            && !self.stage.is_over()
            && old.is_serving(now)
            && self.homes.iter().all(|home| home.endpoint.relay != old.endpoint.relay)
            && self.homes[0].conn != successor
            && !self.homes[0].is_thin(self.cache.take());
        match self.cache.newest().filter(|_| is_worth_keeping) {
            Some(frame) => self.predecessor = Some(Predecessor { home: old, successor, frame }),
            None => net.close(old.conn),
        }
    }

    /// Takes out the predecessor if it is of no more use, and returns its connection.
    pub(super) fn release_predecessor(&mut self, now: Time) -> Option<ConnId> {
        let is_needed = |old: &Predecessor| {
            let successor = self.homes.iter().find(|home| home.conn == old.successor);
            old.home.is_serving(now)
                && successor.is_some_and(|new| {
                    let lacks = new.filter.trunk.oldest_undelivered(|track| track == Track::BASE);
                    now - new.adopted < params().link_timeout
                        && (!new.is_answering(now) || lacks.is_some_and(|it| it <= old.frame))
                })
        };
        Some(self.predecessor.take_if(|old| !is_needed(old))?.home.conn)
    }
}
