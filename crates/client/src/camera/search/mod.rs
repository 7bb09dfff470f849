//! A camera's search for homes, among candidates of which some may be dead.

mod moves;
mod region;
mod vetting;

use std::collections::BTreeMap;

use panorelay_proto::access::Ticket;
use panorelay_proto::backoff::Backoff;
use panorelay_proto::machine::{ConnId, Event, Net};
use panorelay_proto::member::{Endpoint, RelayId};
use panorelay_proto::overload::{Overloaded, Patience};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Hello, Message, Reason, Refusal};

use self::region::Region;
use self::vetting::Vetting;
use super::home::Home;
use super::interface::Config;
use super::params::params;
use super::zones::Zones;
use crate::dialer::{DIAL_BYTES, Dialer};

/// The most candidates kept.
const MAX_CANDIDATES: usize = 16;

pub(super) struct Search {
    pub ticket: Option<Ticket>,
    /// Whether the camera has frames to save, of its live take or of earlier ones.
    pub records: bool,
    /// Since when both homes have said that the catalog is out of their reach.
    pub uncommitted_since: Option<Time>,
    /// A connection that only shows a home the other home's ticket.
    showing: Option<ConnId>,
    /// How long its first handshake took, which no media was in the way of.
    pub first_handshake: Option<TimeDelta>,
    hello: Hello,
    dialer: Dialer,
    candidates: Vec<Endpoint>,
    zones: Zones,
    region: Region,
    /// Whether even another region has left a dial unanswered, so that its own uplink seems to be out.
    is_uplink_out: bool,
    /// When it was first given candidates, or its uplink came back.
    began: Option<Time>,
    /// Whether a relay has put it off since then, as one does when many cameras begin together.
    was_put_off: bool,
    attempts: Vec<Attempt>,
    /// When each relay was last left for holding up the call or its recording.
    blamed: BTreeMap<RelayId, Time>,
    /// Spaces the moves of a sound home to a better place, and the earliest that one is next tried.
    moves: Backoff,
    move_at: Time,
    vetting: Vetting,
    tried: BTreeMap<RelayId, Time>,
    /// Whether the take has had a home, after which even a full relay must take it.
    is_running: bool,
    /// Whether all homes were silent at the last [`Self::seek`].
    were_silent: bool,
    /// Until then, the relays that are full, and when each has said to try again.
    full: BTreeMap<RelayId, Time>,
    /// How often it insists on the best two candidates, and until when.
    choosy: Backoff,
    choosy_until: Time,
    /// The earliest that another candidate may be dialled.
    dial_at: Time,
}

/// A connection to a candidate that has not yet agreed to be a home.
struct Attempt {
    conn: ConnId,
    endpoint: Endpoint,
    /// When it was dialled, or else opened.
    since: Time,
    is_open: bool,
    /// Whether its relay has said that it is cut off from the others.
    partitioned: bool,
    overloaded: Overloaded,
}

impl Attempt {
    fn new(now: Time, conn: ConnId, endpoint: Endpoint) -> Self {
        Self {
            conn,
            endpoint,
            since: now,
            is_open: false,
            partitioned: false,
            overloaded: Overloaded::default(),
        }
    }
}

/// A relay that has agreed to be a home.
pub(super) struct Found {
    pub endpoint: Endpoint,
    /// Whether it is cut off from the others.
    pub partitioned: bool,
    pub overloaded: Overloaded,
}

impl Search {
    pub fn new(now: Time, config: &Config) -> Self {
        // If the camera has restarted, its viewers are waiting.
        let mut dialer = Dialer::new(now, config.entries.clone());
        dialer.dial_urgently(now, Rate::UNLIMITED);
        Self {
            ticket: None,
            records: config.record.is_on(),
            uncommitted_since: None,
            showing: None,
            first_handshake: None,
            hello: Hello { secret: Some(config.secret), ..Hello::new(&config.call, &config.token) },
            dialer,
            candidates: Vec::new(),
            zones: Zones::default(),
            attempts: Vec::new(),
            blamed: BTreeMap::new(),
            region: Region::default(),
            is_uplink_out: false,
            moves: Backoff::new(params().candidates_timeout, params().max_move_backoff),
            move_at: now,
            vetting: Vetting::default(),
            tried: BTreeMap::new(),
            began: None,
            was_put_off: false,
            is_running: false,
            were_silent: false,
            full: BTreeMap::new(),
            choosy: Backoff::new(params().attempt_memory, params().attempt_memory),
            choosy_until: now,
            dial_at: now,
        }
    }

    /// Takes the candidates that came on `conn`. If that is to one of the best two, it is kept.
    pub fn on_candidates(
        &mut self,
        now: Time,
        conn: ConnId,
        (mut endpoints, zones): (Vec<Endpoint>, Vec<usize>),
        net: &mut dyn Net,
    ) {
        endpoints.truncate(MAX_CANDIDATES);
        self.began.get_or_insert(now);
        self.tried.retain(|&relay, _| endpoints.iter().any(|endpoint| endpoint.relay == relay));
        self.blamed.retain(|relay, _| self.tried.contains_key(relay));
        let (near, far) = endpoints.split_at(zones.len().min(endpoints.len()));
        self.region.learn(near, far);
        self.zones = Zones::new(endpoints.iter().map(|endpoint| endpoint.relay).zip(zones));
        let address = self.dialer.address(conn);
        // At an address that shards share, any of them may have answered.
        let has_answered = |it: &&Endpoint| Some(it.address) == address && it.shard.is_none();
        if let Some(endpoint) = endpoints.iter().take(2).find(has_answered) {
            self.dialer.pass(conn, net);
            self.tried.insert(endpoint.relay, now);
            self.attempts
                .push(Attempt { is_open: true, ..Attempt::new(now, conn, endpoint.clone()) });
        }
        self.candidates = endpoints;
        self.dialer.on_accepted();
        self.dialer.shut(net);
    }

    /// Notes a refusal on `conn`, and returns whether it stands. A candidate's does not, since
    /// the relay that named it had no objection, unless most candidates are full.
    pub fn on_refused(&mut self, now: Time, conn: ConnId, refusal: &Refusal) -> bool {
        if let Some(attempt) = self.attempts.iter().find(|attempt| attempt.conn == conn)
            && let (Reason::Full, Some(ms)) = (refusal.reason, refusal.retry_ms)
        {
            self.full.insert(attempt.endpoint.relay, now + TimeDelta::ms(ms.into()));
            return self.are_most_full();
        }
        self.dialer.peer(conn).is_some_and(|peer| self.dialer.on_refused(now, peer, refusal))
    }

    fn are_most_full(&self) -> bool {
        2 * self.full.len() > self.candidates.len()
    }

    /// Takes the refusal on which no other relay has had its say in time.
    pub fn take_overdue_refusal(&mut self, now: Time) -> Option<Refusal> {
        self.dialer.take_overdue_refusal(now)
    }

    pub fn token(&self) -> &str {
        &self.hello.token
    }

    /// Shows relays this token from now on.
    pub fn set_token(&mut self, token: String) {
        (self.hello.token, self.ticket) = (token, None);
    }

    /// Whether there are more candidates than homes.
    pub fn has_choice(&self) -> bool {
        self.candidates.len() > 2
    }

    /// Puts a relay at the back of the queue.
    pub fn pass_over(&mut self, now: Time, relay: RelayId) {
        self.tried.insert(relay, now);
    }

    /// Passes over a relay that answers and is of no use, and leaves no sound home for it for long.
    pub fn blame(&mut self, now: Time, relay: RelayId) {
        self.pass_over(now, relay);
        self.blamed.insert(relay, now);
    }

    /// Tries candidates until, with those of `homes` that are healthy, there may be two. A take that
    /// is `running` goes even to a busy relay. Handshakes take no more of the uplink than is `spare`.
    /// If the homes `have_failed`, none counts as healthy.
    pub fn seek(
        &mut self,
        now: Time,
        homes: &[Home],
        (running, have_failed): (bool, bool),
        spare: Rate,
        net: &mut dyn Net,
    ) {
        self.is_running = running || !homes.is_empty();
        self.full.retain(|_, &mut until| now < until && !self.is_running);
        for late in homes.iter().filter(|home| home.is_only_late(now)) {
            self.dialer.overload.note(now, late.overloaded.shard);
        }
        let patience = self.dialer.overload.patience(now);
        // If only the uplink is out, the homes' own connections will do when it is back.
        let are_silent = homes.iter().all(|home| home.is_silent(now));
        if !std::mem::replace(&mut self.were_silent, are_silent) && are_silent {
            homes.iter().for_each(|home| self.pass_over(now, home.endpoint.relay));
        }
        let healthy = homes.iter().filter(|home| home.is_healthy(now) && !have_failed).count();
        let is_cut_off = have_failed || !homes.iter().any(|home| home.is_reachable(now));
        let known = || self.candidates.iter().chain(homes.iter().map(|home| &home.endpoint));
        self.region.retain(|relay| known().any(|it| it.relay == relay));
        if !is_cut_off {
            self.on_answer(now, net);
        }
        for attempt in std::mem::take(&mut self.attempts) {
            let is_of_use =
                healthy < 2 || self.worse_home(now, homes, attempt.endpoint.relay).is_some();
            if is_of_use && now - attempt.since <= params().attempt_timeout + patience {
                self.attempts.push(attempt);
            } else {
                let is_far = !self.zones.is_near(attempt.endpoint.relay);
                self.is_uplink_out |= is_cut_off && is_far && !attempt.is_open;
                // All refused cameras would otherwise reach a relay in the moment that it comes back.
                if !attempt.is_open && !self.is_running && self.are_most_full() {
                    self.full.insert(attempt.endpoint.relay, now + params().attempt_memory);
                }
                net.close(attempt.conn);
            }
        }
        self.vetting.give_up(now - params().attempt_timeout, net);
        if healthy == 2 && spare > Rate::ZERO {
            self.seek_better(now, homes, spare, net);
        }
        // A home that has fallen silent alone is most likely dead, so another is tried beside it.
        let is_doubtful = |endpoint: &Endpoint| {
            !is_cut_off && homes.iter().any(|home| home.endpoint.relay == endpoint.relay)
        };
        let is_pending = |attempt: &&Attempt| {
            let timeout = if running || attempt.is_open {
                params().attempt_delay
            } else {
                params().first_attempt_delay
            };
            now - attempt.since < timeout + patience * 0.4
                && (attempt.is_open || !is_doubtful(&attempt.endpoint))
        };
        while healthy + self.attempts.iter().filter(is_pending).count() < 2
            && spare > Rate::ZERO
            && now >= self.dial_at
            && let Some(endpoint) = self.next(now, homes, is_cut_off)
        {
            self.dial_at = now + spare.time_for(DIAL_BYTES);
            self.tried.insert(endpoint.relay, now);
            self.attempts.push(Attempt::new(now, net.dial_endpoint(&endpoint), endpoint));
        }
        if is_cut_off && self.full.is_empty() && now >= self.choosy_until {
            // Candidates that it knows come first, so most of what is spare is theirs.
            let spare = if spare < Rate::UNLIMITED { spare.max(Rate(2)) * 0.5 } else { spare };
            self.dialer.dial_urgently(now + params().candidates_timeout, spare);
        } else {
            self.dialer.shut(net);
        }
        self.dialer.wake(now, net);
    }

    /// Takes an event on a connection that is not a home. Returns its relay if that may become one.
    pub fn handle(
        &mut self,
        now: Time,
        conn: ConnId,
        event: &Event<'_>,
        net: &mut dyn Net,
    ) -> Option<Found> {
        if matches!(event, Event::Opened) {
            self.on_answer(now, net);
        }
        let attempt = self.attempts.iter().position(|attempt| attempt.conn == conn);
        match (event, attempt) {
            (Event::Opened, Some(index)) => {
                (self.attempts[index].is_open, self.attempts[index].since) = (true, now);
                let relay = self.attempts[index].endpoint.relay;
                net.send(conn, self.publish_message());
                let is_twin = |it: &mut Attempt| it.endpoint.relay == relay && it.conn != conn;
                self.attempts.extract_if(.., is_twin).for_each(|twin| net.close(twin.conn));
            }
            (Event::Message(Message::Welcome { relay }), Some(index)) => {
                let Attempt { endpoint, partitioned, overloaded, .. } = self.attempts.remove(index);
                if overloaded.shard.is_needed() && self.holds_out(now, *relay, net) {
                    net.close(conn);
                    return None;
                }
                return Some(Found {
                    endpoint: Endpoint { relay: *relay, ..endpoint },
                    partitioned,
                    overloaded,
                });
            }
            (Event::Message(Message::Partitioned { partitioned }), Some(index)) => {
                self.attempts[index].partitioned = *partitioned
            }
            (Event::Message(Message::Overloaded(overloaded)), Some(index)) => {
                self.attempts[index].overloaded = *overloaded
            }
            (Event::Message(Message::Leave) | Event::Closed, Some(index)) => {
                self.was_put_off |= !self.is_running && !matches!(event, Event::Closed);
                net.close(self.attempts.remove(index).conn);
            }
            // The dialer goes on until there is an answer. But all the dials of an outage open at its
            // end, and a relay that keeps only a few would close the first, which is the one in use.
            (Event::Opened, None) if self.dialer.owns(conn) => {
                self.dialer.close_duplicates(conn, net);
                let took = self.dialer.dialled_at(conn).map(|at| now - at);
                self.first_handshake = self.first_handshake.or(took);
                net.send(conn, self.publish_message())
            }
            (Event::Closed, None) if self.dialer.owns(conn) => self.dialer.give_up(now, conn, net),
            _ => {}
        }
        None
    }

    /// Whether to turn down an overloaded relay for the best two candidates, when it has lost both homes. All relays
    /// may just have restarted, and calls that land where they were placed need the fewest links.
    fn holds_out(&mut self, now: Time, relay: RelayId, net: &mut dyn Net) -> bool {
        if self.is_best(relay) {
            return false;
        }
        if self.is_running && self.were_silent && self.choosy.allows(now, TimeDelta::ZERO) {
            self.choosy_until = now + Patience::MOST.time();
            self.dialer.overload.note(now, Patience::MOST);
            self.dialer.shut(net);
            // An attempt that has waited all through an outage retransmits only seldom.
            for attempt in std::mem::take(&mut self.attempts) {
                match attempt.is_open && self.is_best(attempt.endpoint.relay) {
                    true => self.attempts.push(attempt),
                    false => net.close(attempt.conn),
                }
            }
            self.tried.clear();
        }
        now < self.choosy_until
    }

    /// Whether a relay is one of the two on which the call is placed.
    fn is_best(&self, relay: RelayId) -> bool {
        self.candidates.iter().take(2).any(|it| it.relay == relay)
    }

    /// Shows a home the latest ticket. It takes a connection, since a ticket is read only in a first message.
    pub fn show_ticket(&mut self, home: &Endpoint, net: &mut dyn Net) {
        let conn = net.dial_endpoint(home);
        net.send(conn, self.publish_message());
        self.showing.replace(conn).into_iter().for_each(|conn| net.close(conn));
    }

    pub fn is_showing(&self, conn: ConnId) -> bool {
        self.showing == Some(conn)
    }

    /// Takes an event on that connection. Any answer means that the ticket has been read.
    pub fn on_shown(&mut self, event: &Event<'_>, net: &mut dyn Net) {
        if let Some(conn) = self.showing.take_if(|_| !matches!(event, Event::Opened)) {
            net.close(conn);
        }
    }

    pub fn stop(&mut self, net: &mut dyn Net) {
        self.showing.take().into_iter().for_each(|conn| net.close(conn));
        self.vetting.give_up(Time::NEVER, net);
        self.attempts.drain(..).for_each(|attempt| net.close(attempt.conn));
        self.dialer.shut(net);
    }

    /// Begins anew in its region if the uplink was out. Which relay answers first is then mere chance.
    fn on_answer(&mut self, now: Time, net: &mut dyn Net) {
        if std::mem::take(&mut self.is_uplink_out) {
            (self.began, self.was_put_off) = (Some(now), false);
            self.tried.clear();
            let is_far = |it: &mut Attempt| !self.zones.is_near(it.endpoint.relay);
            self.attempts.extract_if(.., is_far).for_each(|far| net.close(far.conn));
        }
    }

    /// Whether other regions may be tried. A take and its recording stay where they begin, so its own
    /// region is first given time to provide both homes, unless that lacks two relays with room.
    fn may_go_far(&self, now: Time, homes: &[Home]) -> bool {
        let is_queued = self.was_put_off && homes.len() < 2;
        let patience =
            if is_queued { params().attempt_memory } else { params().candidates_timeout };
        let near = self.candidates.iter().filter(|it| self.zones.is_near(it.relay));
        near.filter(|it| !self.full.contains_key(&it.relay)).count() < 2
            || self.began.is_some_and(|at| now - at > patience)
    }

    /// The best candidate, by its zone first, that has not been tried lately, or else the one tried longest ago.
    /// A camera that is cut off tries again sooner, since each unanswered handshake slows down.
    fn next(&self, now: Time, homes: &[Home], is_cut_off: bool) -> Option<Endpoint> {
        let retry_after = if is_cut_off { params().attempt_delay } else { params().retry_interval };
        let tried = |endpoint: &Endpoint| {
            self.tried.get(&endpoint.relay).filter(|&&at| now - at < params().attempt_memory)
        };
        let may_go_far = self.may_go_far(now, homes);
        let is_free = |endpoint: &&Endpoint| {
            !homes
                .iter()
                .any(|home| home.endpoint.relay == endpoint.relay && home.is_reachable(now))
                && (is_cut_off
                    || self.attempts.iter().all(|attempt| attempt.endpoint.relay != endpoint.relay))
                && tried(endpoint).is_none_or(|&at| now - at >= retry_after)
                && !self.full.contains_key(&endpoint.relay)
                && (now >= self.choosy_until || self.is_best(endpoint.relay))
                && (may_go_far || self.zones.is_near(endpoint.relay))
        };
        let (mut kept, mut silent) = (Vec::new(), Vec::new());
        for home in homes {
            if home.is_healthy(now) { &mut kept } else { &mut silent }.push(home.endpoint.relay);
        }
        silent.extend(self.attempts.iter().map(|attempt| attempt.endpoint.relay));
        let order = |it: &&Endpoint| (tried(it), self.zones.penalty(it.relay, &kept, &silent));
        self.candidates.iter().filter(is_free).min_by_key(order).cloned()
    }

    fn publish_message(&self) -> Message {
        let (insist, records) = (self.is_running, self.records);
        Message::Publish { hello: self.hello.clone(), insist, records, ticket: self.ticket.clone() }
    }
}
