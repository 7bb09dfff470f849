//! Moves of sound homes: back into the camera's region, and into two zones.

use panorelay_proto::machine::Net;
use panorelay_proto::member::{Endpoint, RelayId};
use panorelay_proto::units::{Rate, Time};

use super::{Attempt, Search};
use crate::camera::home::Home;
use crate::camera::params::params;
use crate::dialer::DIAL_BYTES;

impl Search {
    /// Whether a relay that has answered should take the place of the sound second home. If only the
    /// ingest is badly placed, that is made to leave instead, and so is replaced in the usual way.
    pub fn improves_homes(&mut self, now: Time, homes: &mut [Home], relay: RelayId) -> bool {
        let (first, memory) = (params().candidates_timeout, params().max_move_backoff);
        let worse = self.worse_home(homes, relay).filter(|_| self.moves.allows(now, first, memory));
        self.move_at = self.move_at.max(self.moves.next().unwrap_or(now));
        if worse == Some(0) {
            homes[0].told_to_leave(now);
            self.tried.remove(&relay);
        }
        worse == Some(1)
    }

    /// The rank of a home that is worse placed than a relay: outside the camera's region, or in the
    /// zone of the other home.
    pub(super) fn worse_home(&self, homes: &[Home], relay: RelayId) -> Option<usize> {
        let [ingest, second] = homes else { return None };
        let relays @ [ingest, second] = [ingest, second].map(|home| home.endpoint.relay);
        let returns = self.region.is_own(relay) && !relays.contains(&relay);
        let away = relays.iter().rposition(|&it| returns && self.region.is_foreign(it));
        let spreads =
            self.zones.are_together(ingest, second) && self.zones.are_apart(ingest, relay);
        away.or(spreads.then_some(1))
    }

    /// Tries in turn the relays that are better placed than a home.
    pub(super) fn seek_better(
        &mut self,
        now: Time,
        homes: &[Home],
        spare: Rate,
        net: &mut dyn Net,
    ) {
        let is_fit = |endpoint: &&Endpoint| {
            let blamed = self.blamed.get(&endpoint.relay);
            self.worse_home(homes, endpoint.relay).is_some()
                && blamed.is_none_or(|&at| now - at > params().max_move_backoff)
                && self.attempts.iter().all(|attempt| attempt.endpoint.relay != endpoint.relay)
        };
        let known = self.candidates.iter().chain(self.region.own());
        let next = known.filter(is_fit).min_by_key(|it| self.tried.get(&it.relay));
        if let Some(endpoint) = next.filter(|_| now >= self.move_at).cloned() {
            // This may go on for hours, so it takes as little of a thin uplink as the recorders do.
            let share = params().recorder_share / params().dial_share;
            self.move_at = now + (spare * share).time_for(DIAL_BYTES).max(params().retry_interval);
            self.tried.insert(endpoint.relay, now);
            self.attempts.push(Attempt::new(now, net.dial_endpoint(&endpoint), endpoint));
        }
    }
}
