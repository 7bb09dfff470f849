//! How a viewer gets its candidates: by admission, by asking its edge, or by dialling any relay.

use std::collections::VecDeque;

use panorelay_proto::access::Ticket;
use panorelay_proto::backoff::Backoff;
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::member::{Endpoint, RelayId};
use panorelay_proto::overload::Patience;
use panorelay_proto::room::Presence;
use panorelay_proto::take::Take;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Constraints, Hello, Message, Migration, MigrationCause};

use super::candidate::Candidate;
use super::config::{Config, Discovery};
use super::params::params;
use super::pool::Pool;
use super::select::{Role, State};
use crate::dialer::params::params as dialer_params;
use crate::dialer::{Dialer, Peer, is_same_host};

pub(super) struct Signaling {
    pub dialer: Dialer,
    /// None while it has to be admitted.
    pub ticket: Option<Ticket>,
    /// What stands for its token and its seat meanwhile.
    pub waiting_ticket: Option<Ticket>,
    /// Who it says that it is while it asks to be admitted.
    pub presence: Presence,
    /// Whether it has ever been admitted.
    pub was_admitted: bool,
    pub hello: Hello,
    wants_standby: bool,
    /// Whether it has ever had a standby, and so knows that there are other relays to find.
    has_had_standby: bool,
    /// When to ask for a new standby, while it needs one.
    ask_at: Option<Time>,
    /// Spaces its requests, while the standbys that are named fail at once.
    asks: Backoff,
    /// Spaces the times that it leaves a relay for one that is only likely to have the call.
    strays: Backoff,
    /// The earliest that it may dial again, and how long it will wait after that.
    dial_at: Time,
    backoff: Backoff,
    avoided: VecDeque<(RelayId, Time)>,
    random: fastrand::Rng,
}

impl Signaling {
    pub fn new(now: Time, config: Config) -> Self {
        Self {
            hello: Hello { max_kbps: config.max_kbps, ..Hello::new(&config.call, &config.token) },
            dialer: match config.discovery {
                Discovery::Dial => Dialer::new(now, config.entries),
                Discovery::Probe { secure } => Dialer::probing(now, secure),
            },
            ticket: None,
            waiting_ticket: None,
            presence: Presence::default(),
            was_admitted: false,
            wants_standby: config.standby,
            has_had_standby: false,
            ask_at: None,
            strays: Backoff::new(params().window, params().window),
            asks: Backoff::new(params().initial_backoff, params().max_ask_backoff),
            dial_at: now,
            backoff: Backoff::new(params().initial_backoff, params().max_backoff),
            avoided: VecDeque::new(),
            random: fastrand::Rng::with_seed(config.seed),
        }
    }

    pub fn on_picture(&mut self) {
        self.backoff.reset();
    }

    /// Takes the answer to a probe.
    pub fn on_probe_answer(&mut self, now: Time, probe: usize, endpoints: &[Endpoint]) {
        if self.dialer.on_probe_answer(now, probe, endpoints) {
            self.ask_at = self.ask_at.map(|at| at.min(now));
        }
    }

    /// Dials nobody until `at`, and then starts again.
    pub fn pause(&mut self, at: Time, net: &mut dyn Net) {
        self.dialer.shut(net);
        self.dialer.dial(at);
        self.dial_at = self.dial_at.max(at);
    }

    /// Sends the first message to a relay that the dialer has reached. A newcomer asks it for admission. For an
    /// admitted viewer it becomes a candidate.
    pub fn on_opened(&mut self, now: Time, conn: ConnId, pool: &mut Pool, net: &mut dyn Net) {
        self.dialer.on_handshake(now);
        net.send(conn, self.join());
        if self.ticket.is_none() {
            return self.dialer.opened(now, conn, net);
        }
        let (peer, dialled_at) = (self.dialer.peer(conn), self.dialer.dialled_at(conn));
        self.dialer.take(conn, net);
        if now >= self.dial_at {
            self.dial_at = now + self.backoff.step();
        }
        let mut found = Candidate::new(now, conn, None, Role::Found);
        (found.peer, found.handshake) = (peer, now - dialled_at.unwrap_or(now));
        found.reporter.on_opened(now);
        pool.add(found, net);
    }

    /// Replaces all candidates by the edge and the standby that admission has assigned. One of them
    /// may be reached by the connection that is `open` already.
    pub fn on_admitted(
        &mut self,
        now: Time,
        (endpoints, open): (&[Endpoint], Option<(RelayId, ConnId)>),
        pool: &mut Pool,
        net: &mut dyn Net,
    ) {
        self.dial_at = self.dial_at.min(now + self.backoff.wait());
        self.dialer.on_accepted();
        pool.close_where(|_| true, net);
        let count = 1 + usize::from(self.wants_standby);
        for (endpoint, role) in endpoints.iter().zip([Role::Edge, Role::Standby]).take(count) {
            match open.filter(|&(relay, _)| relay == endpoint.relay) {
                Some((_, conn)) => {
                    self.dialer.pass(conn, net);
                    self.dialer.learn(endpoint);
                    let mut candidate = self.join_at(now, (conn, endpoint), role, net);
                    candidate.reporter.on_opened(pool.gauge.due_at.map_or(now, |at| at.max(now)));
                    pool.add(candidate, net);
                }
                None => self.dial(now, endpoint, role, pool, net),
            }
        }
        self.dialer.shut(net);
    }

    /// How long to stay away from a full relay that has named no time, in milliseconds.
    pub fn draw_retry_ms(&mut self) -> u32 {
        let (least, most) = (dialer_params().second_opinion_timeout, dialer_params().max_waiting);
        (least + (most - least) * self.random.f64()).as_ms() as u32
    }

    /// Takes the answer to its request for a standby.
    pub fn on_standby_assigned(
        &mut self,
        now: Time,
        endpoints: &[Endpoint],
        pool: &mut Pool,
        net: &mut dyn Net,
    ) {
        // A new connection to a relay that answers would gain nothing.
        let is_new = |endpoint: &&Endpoint| {
            !pool
                .candidates
                .iter()
                .any(|it| it.relay == Some(endpoint.relay) && it.state.is_answering())
        };
        if let Some(endpoint) = endpoints.iter().find(is_new)
            && self.needs_standby(pool)
        {
            if !self.dialer.is_worth_dialling(now, endpoint, net) {
                return self.avoid(now, Some(endpoint.relay));
            }
            pool.close_where(|it| it.role == Role::Standby, net);
            self.dial(now, endpoint, Role::Standby, pool, net);
        }
    }

    /// Takes a request to migrate, from the candidate that has this `role`. A relay can give away
    /// only its own place.
    pub fn on_migrate(
        &mut self,
        now: Time,
        role: Role,
        migration: &Migration,
        pool: &mut Pool,
        net: &mut dyn Net,
    ) {
        let role = match (role, migration.beside) {
            (Role::Edge, None) => Role::NextEdge,
            (Role::Standby, Some(_)) => Role::NextStandby,
            _ => return,
        };
        let is_there = |it: &&mut Candidate| {
            it.role == Role::Standby && it.relay == Some(migration.endpoint.relay)
        };
        if (role, migration.cause) == (Role::NextEdge, MigrationCause::Scattered)
            && let Some(standby) = pool.candidates.iter_mut().find(is_there)
        {
            standby.promoted_until = now + params().failure_timeout + pool.patience;
        } else if pool.candidates.iter().all(|it| matches!(it.role, Role::Edge | Role::Standby)) {
            self.dial(now, &migration.endpoint, role, pool, net);
            pool.moves_within_zone = migration.endpoint.same_zone;
        }
    }

    /// Gives up a relay that it has found, for the one that this has named, unless that has lately been of no use.
    pub fn on_stray(
        &mut self,
        now: Time,
        conn: ConnId,
        better: &Endpoint,
        pool: &mut Pool,
        net: &mut dyn Net,
    ) {
        let is_found = |it: &Candidate| it.role == Role::Found;
        if !pool.candidates.iter().any(|it| it.conn == conn && is_found(it)) {
            return;
        }
        pool.link.overload.note(now, Patience::MOST);
        let is_there =
            |it: &Candidate| it.relay == Some(better.relay) && it.state.is_usable() && is_found(it);
        let has_it = pool.candidates.iter().any(is_there);
        if has_it || self.strays.allows(now, params().window) {
            pool.close_where(|it| it.conn == conn, net);
            self.dialer.shut(net);
            if !has_it {
                self.dial(now, better, Role::Found, pool, net);
            }
        }
    }

    /// Asks not to be assigned to a relay for a while.
    pub fn avoid(&mut self, now: Time, relay: Option<RelayId>) {
        let Some(relay) = relay else { return };
        self.avoided.retain(|&(other, _)| other != relay);
        self.avoided.push_front((relay, now));
        self.avoided.truncate(Constraints::MAX_AVOIDED);
    }

    /// Seeks what the pool lacks.
    pub fn update(&mut self, now: Time, pool: &mut Pool, take: Option<&Take>, net: &mut dyn Net) {
        let is_sound = |it: &Candidate| it.welcomed_at.is_some() && it.state.is_viable();
        self.has_had_standby |= pool.standby().is_some();
        // On a thin link other handshakes would push a new relay's first picture out of the buffer.
        let is_about_to_send = |it: &Candidate| {
            let is_new = it.welcomed_at.is_some_and(|at| now - at < params().max_silence);
            is_new && it.reporter.is_asking() && it.state.is_usable() && !is_stranded(pool, it.peer)
        };
        if (pool.is_thin && pool.candidates.iter().any(is_about_to_send))
            || (pool.edge().is_some_and(is_sound) && pool.standby().is_some_and(is_sound))
        {
            self.dialer.shut(net);
        } else if !self.is_lost(now, pool) {
            self.dialer.rest(now, net);
        } else if self.ticket.is_some() {
            // The first dial after an outage leaves before any relay can say that it has nothing to give.
            let was_blind = self.backoff.wait() <= params().initial_backoff * 2.0
                && pool
                    .candidates
                    .iter()
                    .any(|it| it.role == Role::Found && is_stranded(pool, it.peer));
            let at = if was_blind { now } else { self.dial_at.max(now) };
            self.dialer.dial_urgently(at, dial_rate(pool, take));
            // If any relay answers, the link is not to blame for the others.
            let is_up = pool.candidates.iter().any(|it| it.state.is_answering());
            let tried = pool.candidates.iter().filter(|_| is_up).filter_map(|it| it.peer);
            let cut_off = pool.candidates.iter().filter(|it| it.heartbeat.partitioned);
            self.dialer
                .set_region_cut_off(cut_off.filter(|it| it.state.is_answering()).count() > 1);
            self.dialer.pass_over(tried.map(|peer| peer.address).collect());
        }
        self.dialer.overload = pool.link.overload;
        self.dialer.wake(now, net);
        if self.needs_standby(pool) {
            self.ask_for_standby(now, pool, net);
        } else {
            self.ask_at = None;
        }
    }

    /// Whether no candidate is of any use, so that any relay is worth dialling.
    fn is_lost(&self, now: Time, pool: &Pool) -> bool {
        let is_of_use = |it: &Candidate| match it.role {
            Role::Found => it.state.is_usable() && !is_stranded(pool, it.peer),
            _ => it.state.is_viable(),
        };
        if pool.candidates.iter().any(is_of_use) {
            return false;
        }
        let [edge, standby] = [pool.edge(), pool.standby()];
        let Some(edge) = edge else { return true };
        let unanswered = edge.reporter.unanswered_for(now);
        // Media may have lain in the link all through an outage, and then the edge's word is newer.
        let has_media = now - pool.link.last_media_at < params().max_silence;
        let is_on_its_way = (has_media && !edge.state.is_answering())
            || (edge.has_started()
                && !edge.state.is_answering()
                && unanswered < pool.link.rtt() + params().answer_margin);
        // Relays that fall silent together get longer, since the viewer's own link is probably out.
        let is_outage = match standby {
            Some(standby) => {
                let head_start = standby.reporter.unanswered_for(now) - unanswered;
                !standby.state.is_answering()
                    && standby.welcomed_at.is_some()
                    && head_start < params().max_silence
            }
            None => !self.has_had_standby,
        };
        // Handshakes would be in the picture's way when a thin link comes back.
        let is_waiting = is_outage
            && unanswered < params().stall_timeout * if pool.is_thin { 2.0 } else { 1.0 }
            && !edge.state.is_answering()
            && edge.state != State::Failed;
        !is_on_its_way && !is_waiting
    }

    fn needs_standby(&self, pool: &Pool) -> bool {
        let is_reachable =
            |edge: &&Candidate| edge.welcomed_at.is_some() && edge.state.is_answering();
        let Some(edge) = pool.edge().filter(is_reachable) else { return false };
        let Some(standby) = pool.standby() else { return self.wants_standby || edge.is_leaving };
        // A partition or a missing camera is the standby's fault only if the edge does better.
        standby.state == State::Failed
            || (standby.heartbeat.partitioned && !edge.heartbeat.partitioned)
            || (standby.heartbeat.no_camera && edge.has_base_since(standby))
    }

    fn ask_for_standby(&mut self, now: Time, pool: &mut Pool, net: &mut dyn Net) {
        let Some(&Candidate { conn, relay: edge, .. }) = pool.edge() else { return };
        if self.ask_at.is_none() {
            let standby = pool.standby();
            self.avoid(now, standby.and_then(|it| it.relay));
            // A standby that never answered has failed for this viewer only, so there is no herd.
            let is_shared = standby.is_some_and(|it| it.welcomed_at.is_some());
            // The edge spaces the answers. But one that still answers may be about to recover.
            let is_dead = standby.is_some_and(|it| it.state == State::Failed);
            let is_spread = is_shared && !(is_dead && pool.has_slack);
            let jitter = if is_spread { params().standby_jitter } else { TimeDelta::ZERO };
            self.ask_at = Some(now + jitter * self.random.f64());
        }
        if self.ask_at.is_some_and(|at| at <= now)
            && self.asks.next().is_none_or(|at| at <= now)
            && pool.may_send(now, conn)
        {
            self.asks.count(now, params().avoid_time);
            self.ask_at =
                Some(now + (params().failure_timeout + pool.patience) * (1.0 + self.random.f64()));
            let recent = self.avoided.iter().filter(|&&(_, at)| now - at < params().avoid_time);
            let avoid = recent.map(|&(relay, _)| relay).collect();
            net.send(conn, Message::Move(Constraints { edge, avoid, only_near: None }));
        }
    }

    fn dial(
        &mut self,
        now: Time,
        endpoint: &Endpoint,
        role: Role,
        pool: &mut Pool,
        net: &mut dyn Net,
    ) {
        let conn = self.dialer.dial_assigned(now, endpoint, net);
        pool.add(self.join_at(now, (conn, endpoint), role, net), net);
    }

    fn join_at(
        &self,
        now: Time,
        (conn, endpoint): (ConnId, &Endpoint),
        role: Role,
        net: &mut dyn Net,
    ) -> Candidate {
        net.send(conn, self.join());
        let mut candidate = Candidate::new(now, conn, Some(endpoint.relay), role);
        candidate.peer = Some(endpoint.into());
        candidate
    }

    /// The ticket that says which seat it has, or asks for.
    pub fn any_ticket(&self) -> Option<&Ticket> {
        self.ticket.as_ref().or(self.waiting_ticket.as_ref())
    }

    /// Has it ask to be admitted again, in the seat that it had.
    pub fn become_newcomer(&mut self) {
        self.waiting_ticket = self.ticket.take().or(self.waiting_ticket.take());
    }

    fn join(&self) -> Message {
        let newcomer = self.ticket.is_none().then(|| Box::new(self.presence.clone()));
        Message::Join {
            hello: Hello { newcomer, ..self.hello.clone() },
            ticket: self.any_ticket().cloned(),
        }
    }
}

/// How much of the link may go to handshakes. Those that are under way when an outage ends are in
/// the picture's way.
fn dial_rate(pool: &Pool, take: Option<&Take>) -> Rate {
    let is_out = pool.edge().is_some() && pool.candidates.iter().all(|it| !it.state.is_answering());
    match take {
        Some(take) if is_out => (pool.link.meter.rate() * params().dial_share).max(take.base_rate),
        _ => Rate::UNLIMITED,
    }
}

/// Whether a peer is another port of a relay that answers and has nothing to give.
fn is_stranded(pool: &Pool, peer: Option<Peer>) -> bool {
    let stranded =
        pool.candidates.iter().filter(|it| it.state.is_answering() && !it.state.is_viable());
    let mut pairs = stranded.filter_map(|it| it.peer.zip(peer));
    pairs.any(|(one, other)| is_same_host(one.address, other.address))
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use super::super::link::Link;
    use super::super::select::Symptom;
    use super::*;

    #[test]
    fn another_port_of_a_relay_that_has_no_base_to_give_does_not_end_the_search() {
        let is_lost = |found_at: SocketAddr| {
            let candidate = |conn, address: SocketAddr, role, state| {
                let mut candidate = Candidate::new(Time(0), ConnId(conn), None, role);
                candidate.state = state;
                candidate.peer = Some(address.into());
                candidate
            };
            let (edge_at, stranded) = (([10, 0, 0, 1], 4433).into(), Symptom::NoUpstream);
            let mut pool = Pool::new(Link::new(Time(0), false), true);
            pool.candidates.push(candidate(0, edge_at, Role::Edge, State::Suspect(stranded)));
            pool.candidates.push(candidate(2, found_at, Role::Found, State::Connecting));
            let config = Config::new(vec![edge_at], "call".parse().unwrap(), String::new(), 0);
            Signaling::new(Time(0), config).is_lost(Time(5_000_000), &pool)
        };
        assert!(is_lost(([10, 0, 0, 1], 4434).into()));
        assert!(!is_lost(([10, 0, 0, 2], 4433).into()));
    }
}
