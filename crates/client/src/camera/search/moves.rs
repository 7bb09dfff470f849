//! Moves of sound homes: back into the camera's region, into two zones, within reach of the catalog, and
//! from an overloaded relay that only stood in for another.

use panorelay_proto::access::Right;
use panorelay_proto::machine::{ConnId, Event, Net};
use panorelay_proto::member::{Endpoint, RelayId};
use panorelay_proto::overload::Patience;
use panorelay_proto::recording::RecorderHello;
use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::{Attempt, Search};
use crate::camera::home::Home;
use crate::camera::params::params;
use crate::dialer::DIAL_BYTES;

impl Search {
    /// Whether a relay that has answered should take the place of the sound second home. If only the
    /// ingest is badly placed, that is made to leave instead, and so is replaced in the usual way.
    pub fn improves_homes(&mut self, now: Time, homes: &mut [Home], relay: RelayId) -> bool {
        if self.needs_vetting(now, homes) && !self.vetting.has_passed(now, relay) {
            return false;
        }
        let worse = self
            .worse_home(now, homes, relay)
            .filter(|_| self.moves.allows(now, params().max_move_backoff));
        self.move_at = self.move_at.max(self.moves.next().unwrap_or(now));
        if worse == Some(0) {
            homes[0].told_to_leave(now);
            self.tried.remove(&relay);
        }
        worse == Some(1)
    }

    /// Has an ingest in another region step aside for a second home in the camera's own. Viewers there would
    /// otherwise have the base at once, and tiles only once they had crossed to that region and back.
    pub fn bring_ingest_back(&mut self, now: Time, homes: &mut [Home]) {
        let [ingest, second] = homes else { return };
        let blamed = self.blamed.get(&second.endpoint.relay);
        if self.region.is_foreign(ingest.endpoint.relay)
            && self.region.is_own(second.endpoint.relay)
            && now - second.adopted > params().link_timeout
            && second.is_healthy(now)
            && second.is_answering(now)
            && blamed.is_none_or(|&at| now - at > params().max_move_backoff)
            && self.moves.allows(now, params().max_move_backoff)
        {
            ingest.steps_aside_until = now + params().replace_timeout;
        }
    }

    /// The rank of a home that is worse placed than a relay: outside the camera's region, in the
    /// zone of the other home, cut off from the catalog along with that, or overloaded in its stead.
    pub(super) fn worse_home(&self, now: Time, homes: &[Home], relay: RelayId) -> Option<usize> {
        let [ingest, second] = homes else { return None };
        let relays @ [ingest, second] = [ingest, second].map(|home| home.endpoint.relay);
        let returns = self.region.is_own(relay) && !relays.contains(&relay);
        let away = relays.iter().rposition(|&it| returns && self.region.is_foreign(it));
        let spreads =
            self.zones.are_together(ingest, second) && self.zones.are_apart(ingest, relay);
        let may_commit = returns && self.time_without_catalog(now).is_some();
        away.or((spreads || may_commit).then_some(1)).or_else(|| self.stand_in(homes, relay))
    }

    /// The rank of an overloaded home whose place belongs to a relay, as when that has come back from an outage.
    /// Calls go back only to where they were placed, so those that move together cannot overload another.
    fn stand_in(&self, homes: &[Home], relay: RelayId) -> Option<usize> {
        let is_missed = self.is_best(relay)
            && self.region.is_own(relay)
            && homes.iter().all(|home| home.endpoint.relay != relay);
        let stands_in = |home: &Home| home.overloaded.any() && !self.is_best(home.endpoint.relay);
        homes.iter().rposition(stands_in).filter(|_| is_missed)
    }

    /// For how long neither home has reached the catalog, once that is longer than an election takes.
    fn time_without_catalog(&self, now: Time) -> Option<TimeDelta> {
        Some(now - self.uncommitted_since?).filter(|&span| span > params().stuck_timeout * 2.0)
    }

    /// Whether a relay must first show that it can save. Between zones the ingest stays, and saves for both.
    fn needs_vetting(&self, now: Time, homes: &[Home]) -> bool {
        let is_away = homes.iter().any(|home| self.region.is_foreign(home.endpoint.relay));
        self.records && (is_away || self.time_without_catalog(now).is_some())
    }

    pub fn is_vetting(&self, conn: ConnId) -> bool {
        self.vetting.owns(conn)
    }

    /// Takes an event on such a connection, and dials a relay that has passed.
    pub fn on_vetted(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        if let Some(endpoint) = self.vetting.handle(now, conn, event, net) {
            // Another that passed meanwhile would take its place.
            self.vetting.give_up(now, net);
            self.move_at = self.move_at.max(now + params().attempt_timeout);
            self.attempts.push(Attempt::new(now, net.dial_endpoint(&endpoint), endpoint));
        }
    }

    fn recorder_hello(&self) -> RecorderHello {
        let hello =
            RecorderHello::new(self.token().into(), Right::Publish, self.hello.call.parse().ok());
        RecorderHello { secret: self.hello.secret, ticket: self.ticket.clone(), ..hello }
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
            self.worse_home(now, homes, endpoint.relay).is_some()
                && blamed.is_none_or(|&at| now - at > params().max_move_backoff)
                && self.attempts.iter().all(|attempt| attempt.endpoint.relay != endpoint.relay)
        };
        let known = self.candidates.iter().chain(self.region.own());
        let next = known.filter(is_fit).min_by_key(|it| self.tried.get(&it.relay));
        if let Some(endpoint) = next.filter(|_| now >= self.move_at).cloned() {
            // This may go on for hours, so it takes as little of a thin uplink as the recorders do.
            let share = params().recorder_share / params().dial_share;
            let interval = (spare * share).time_for(DIAL_BYTES).max(params().retry_interval);
            // If the catalog itself is down, all cameras ask, and so they ask ever less often.
            let backoff = self.time_without_catalog(now).unwrap_or_default() * 0.25;
            let is_overloaded = homes.iter().any(|home| home.overloaded.any());
            let interval =
                if is_overloaded { interval.max(Patience::MOST.time()) } else { interval };
            self.move_at = now + interval.max(backoff.min(params().attempt_memory));
            self.tried.insert(endpoint.relay, now);
            if self.needs_vetting(now, homes) {
                self.vetting.ask(now, endpoint, self.recorder_hello(), net);
            } else {
                self.attempts.push(Attempt::new(now, net.dial_endpoint(&endpoint), endpoint));
            }
        }
    }
}
