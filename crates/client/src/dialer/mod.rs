//! How a camera or a viewer gets a first answer from a cluster in which some relays may be dead.

mod fallbacks;
pub mod params;
mod probe;
mod redial;
mod referrals;
mod refusals;

use std::net::SocketAddr;

use panorelay_proto::backoff::Backoff;
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::member::{Endpoint, RelayId};
use panorelay_proto::overload::Overload;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Message, Refusal};

use self::fallbacks::Fallbacks;
use self::params::params;
use self::probe::Prober;
use self::redial::Redials;
use self::referrals::Referrals;
use self::refusals::Refusals;
pub(crate) use self::refusals::{Peer, is_brief};

/// What one dial costs each way, as QUIC retransmits its first flight.
pub(crate) const DIAL_BYTES: usize = 3 * 1200;
/// The most attempts under way at once. Each gets nearly a second or more, for a very long path.
const MAX_ATTEMPTS: usize = 12;
/// The most by which the time that a relay has to answer a newcomer is multiplied.
const MAX_PATIENCE: usize = 3;
/// How many addresses are remembered besides those given.
const MAX_LEARNED: usize = 2;

/// Dials one address after another, without giving up on those before, until one answers.
#[derive(Debug)]
pub(crate) struct Dialer {
    /// While relays are overloaded it backs off even if a picture waits, since they are short of time, not dead.
    pub overload: Overload,
    calm: Backoff,
    entries: Vec<SocketAddr>,
    learned: Vec<SocketAddr>,
    fallbacks: Fallbacks,
    referrals: Referrals,
    /// The hosts that are passed over, and until which turn.
    useless: Vec<SocketAddr>,
    useless_until: usize,
    /// The dials since it last started.
    turn: usize,
    /// The dials since it was made, which choose the next address.
    dials: usize,
    /// The handshakes that have finished since it last started.
    opened: usize,
    /// The interval between dials, once a picture has waited for it.
    urgent_interval: Option<TimeDelta>,
    attempts: Vec<Attempt>,
    next_at: Time,
    /// In a browser, this chooses when and where to dial.
    prober: Option<Box<Prober>>,
    redials: Redials,
    refusals: Refusals,
}

#[derive(Debug)]
struct Attempt {
    conn: ConnId,
    peer: Peer,
    dialled: Time,
}

impl Dialer {
    /// A dialer that dials at `now`.
    pub fn new(now: Time, entries: Vec<SocketAddr>) -> Self {
        Self {
            overload: Overload::default(),
            calm: Backoff::new(params().interval, params().idle_interval),
            entries,
            learned: Vec::new(),
            fallbacks: Fallbacks::default(),
            referrals: Referrals::default(),
            useless: Vec::new(),
            useless_until: 0,
            turn: 0,
            dials: 0,
            opened: 0,
            urgent_interval: None,
            attempts: Vec::new(),
            next_at: now,
            prober: None,
            redials: Redials::default(),
            refusals: Refusals::default(),
        }
    }

    /// A dialer for a browser, which dials only where an HTTP probe has been answered.
    pub fn probing(now: Time, secure: bool) -> Self {
        Self { prober: Some(Box::new(Prober::new(now, secure))), ..Self::new(now, Vec::new()) }
    }

    /// Whether it runs in a browser.
    pub fn is_probing(&self) -> bool {
        self.prober.is_some()
    }

    /// Takes the answer to a probe. Returns whether [`Self::is_worth_dialling`] has a new answer.
    pub fn on_probe_answer(&mut self, now: Time, probe: usize, endpoints: &[Endpoint]) -> bool {
        if Redials::owns(probe) {
            return self.redials.on_answer(now, probe, !endpoints.is_empty());
        }
        if let Some(prober) = &mut self.prober
            && let Some(at) = prober.on_answer(now, probe, endpoints, &self.refusals)
        {
            self.next_at = self.next_at.min(at);
        }
        false
    }

    /// Dials a relay that the cluster has named. The connection is not one of its attempts.
    pub fn dial_assigned(&mut self, now: Time, endpoint: &Endpoint, net: &mut dyn Net) -> ConnId {
        self.learn(endpoint);
        if let Some(prober) = &self.prober {
            self.redials.on_dial(now, endpoint.relay, prober.can_probe(endpoint));
        }
        net.dial_endpoint(endpoint)
    }

    /// Whether to dial a relay now that no picture waits for. A browser finds out by probing it.
    pub fn is_worth_dialling(&mut self, now: Time, endpoint: &Endpoint, net: &mut dyn Net) -> bool {
        let Some(prober) = &self.prober else { return true };
        self.redials.check(now, endpoint, prober.can_probe(endpoint), net)
    }

    /// Notes that a relay has welcomed the client. It may yet refuse it, once it knows the call.
    pub fn on_welcome(&mut self, relay: RelayId) {
        self.redials.on_welcome(relay);
    }

    /// Notes that a relay has found the client's token or ticket good.
    pub fn on_accepted(&mut self) {
        self.refusals = Refusals::default();
    }

    /// Notes that a relay has refused the client, and leaves it alone for a while. Returns whether
    /// the refusal stands: another relay agrees, or there is none.
    pub fn on_refused(&mut self, now: Time, peer: Peer, refusal: &Refusal) -> bool {
        let known = match &self.prober {
            Some(prober) => prober.endpoints().iter().map(Peer::from).collect::<Vec<_>>(),
            None => self.entries.iter().chain(&self.learned).map(|&it| it.into()).collect(),
        };
        self.refusals.add(now, peer, refusal, &known)
    }

    /// Takes the refusal on which no other relay has had its say in time.
    pub fn take_overdue_refusal(&mut self, now: Time) -> Option<Refusal> {
        self.refusals.take_overdue(now)
    }

    /// Notes that one of its attempts has shaken hands.
    pub fn on_handshake(&mut self, now: Time) {
        if let Some(prober) = &mut self.prober {
            prober.on_opened(now);
        }
    }

    /// Adds an address to those that it tries.
    pub fn learn(&mut self, endpoint: &Endpoint) {
        if let Some(prober) = &mut self.prober {
            return prober.learn(endpoint);
        }
        let address = endpoint.address;
        self.learned.retain(|&other| other != address);
        self.learned.insert(0, address);
        self.learned.truncate(MAX_LEARNED);
    }

    /// Replaces the relays that it tries in turn with its entries.
    pub fn set_fallbacks(&mut self, endpoints: &[Endpoint], has_near: bool) {
        let endpoints = endpoints.iter().take(Message::MAX_FALLBACKS);
        match &mut self.prober {
            Some(prober) => endpoints.for_each(|it| prober.learn(it)),
            None => self.fallbacks = Fallbacks::new(endpoints.map(|it| it.address), has_near),
        }
    }

    /// Takes the relays of other regions that one which knows of no camera could not ask.
    pub fn refer(&mut self, now: Time, endpoints: Vec<Endpoint>) {
        if self.referrals.replace(now, endpoints) {
            // That relay is no longer believed for long.
            self.opened = self.opened.min(1);
        }
    }

    /// Notes whether the relays of its region answer, and cannot get the call.
    pub fn set_region_cut_off(&mut self, is_cut_off: bool) {
        self.fallbacks.prefers_far = is_cut_off;
    }

    /// The endpoints that a browser has learned.
    pub fn endpoints(&self) -> &[Endpoint] {
        self.prober.as_ref().map_or(&[], |prober| prober.endpoints())
    }

    /// Lets go of an attempt that has been answered, and closes the others.
    pub fn pass(&mut self, conn: ConnId, net: &mut dyn Net) {
        self.attempts.retain(|attempt| attempt.conn != conn);
        self.shut(net);
    }

    /// Starts dialling at `at`, unless it is dialling already.
    pub fn dial(&mut self, at: Time) {
        if self.next_at == Time::NEVER {
            (self.next_at, self.turn, self.opened) = (at, 0, 0);
            self.useless.clear();
        }
    }

    /// As [`Self::dial`] when a picture waits for it, on a link that can `spare` so much for dials.
    pub fn dial_urgently(&mut self, at: Time, spare: Rate) {
        let interval = spare.time_for(DIAL_BYTES);
        let interval = interval.min(params().answer_timeout).max(params().urgent_interval);
        // A link that has just come back lost the last dial, and need not be spared the next.
        let was_sparing = self.urgent_interval.replace(interval) > Some(interval);
        if was_sparing
            && spare == Rate::UNLIMITED
            && self.next_at != Time::NEVER
            && !self.is_probing()
        {
            self.next_at = self.next_at.min(at);
        }
        self.dial(at);
    }

    /// Has the next round of dials pass over these hosts, which have just been found to be of no use.
    pub fn pass_over(&mut self, useless: Vec<SocketAddr>) {
        if self.useless != useless {
            (self.useless, self.useless_until) = (useless, self.turn + self.entries.len());
        }
    }

    /// Stops dialling, and closes its attempts.
    pub fn shut(&mut self, net: &mut dyn Net) {
        self.attempts.drain(..).for_each(|attempt| net.close(attempt.conn));
        self.stop();
    }

    /// Stops dialling, but keeps its latest attempts for a moment. When a link comes back it first
    /// delivers what it held, perhaps from a relay that has died since.
    pub fn rest(&mut self, now: Time, net: &mut dyn Net) {
        let old = self
            .attempts
            .extract_if(.., |attempt| now - attempt.dialled > params().handshake_timeout);
        old.for_each(|attempt| net.close(attempt.conn));
        self.stop();
    }

    /// Lets go of an attempt that has shaken hands, and closes any others to the same host.
    pub fn take(&mut self, conn: ConnId, net: &mut dyn Net) {
        self.close_duplicates(conn, net);
        self.attempts.retain(|attempt| attempt.conn != conn);
    }

    /// Closes the other attempts to the host of this one.
    pub fn close_duplicates(&mut self, conn: ConnId, net: &mut dyn Net) {
        let Some(address) = self.address(conn) else { return };
        let is_duplicate =
            |it: &mut Attempt| it.conn != conn && is_same_host(it.peer.address, address);
        self.attempts.extract_if(.., is_duplicate).for_each(|attempt| net.close(attempt.conn));
    }

    /// Whether a connection is one of its attempts.
    pub fn owns(&self, conn: ConnId) -> bool {
        self.address(conn).is_some()
    }

    /// The address that an attempt was dialled to.
    pub fn address(&self, conn: ConnId) -> Option<SocketAddr> {
        Some(self.peer(conn)?.address)
    }

    /// When an attempt was dialled.
    pub fn dialled_at(&self, conn: ConnId) -> Option<Time> {
        Some(self.attempts.iter().find(|attempt| attempt.conn == conn)?.dialled)
    }

    /// Where an attempt was dialled to.
    pub fn peer(&self, conn: ConnId) -> Option<Peer> {
        Some(self.attempts.iter().find(|attempt| attempt.conn == conn)?.peer)
    }

    /// An attempt has shaken hands, and is given time to answer.
    pub fn opened(&mut self, now: Time, conn: ConnId, net: &mut dyn Net) {
        let Some(index) = self.attempts.iter().position(|it| it.conn == conn) else { return };
        let attempt = self.attempts.remove(index);
        self.shut(net);
        // If one relay after another is slow, they are all waiting for a distant home.
        let patience = params().answer_timeout * self.opened.clamp(1, MAX_PATIENCE) as f64;
        self.next_at = now + (now - attempt.dialled) + patience;
        self.attempts.push(attempt);
        self.opened += 1;
    }

    /// A relay knows of no camera. It may only be cut off, so others are asked, ever less often.
    pub fn be_patient(&mut self, now: Time) {
        let Some(attempt) = self.attempts.first() else { return };
        // A relay that says `Waiting` says so again well within one step.
        let step = params().handshake_timeout;
        let timeout = (step * self.opened.saturating_sub(1) as f64).min(params().max_waiting);
        self.next_at = (attempt.dialled + timeout).min(now + step);
    }

    /// An attempt has failed.
    pub fn give_up(&mut self, now: Time, conn: ConnId, net: &mut dyn Net) {
        net.close(conn);
        self.attempts.retain(|attempt| attempt.conn != conn);
        self.next_at = self.next_at.min(now + self.wait());
    }

    /// Dials the next address, if that is due.
    pub fn wake(&mut self, now: Time, net: &mut dyn Net) {
        if now < self.next_at {
            return;
        }
        if self.overload.holds(now) && !self.calm.allows(now, params().idle_interval) {
            self.next_at = self.calm.next().unwrap_or(now);
        } else if let Some(prober) = &mut self.prober {
            prober.set_referrals(self.referrals.current(now));
            let step = prober.step(now, self.urgent_interval.is_some(), &self.refusals, net);
            self.next_at = now + step.wait;
            if let Some(endpoint) = step.dial {
                self.make_room(net);
                let conn = net.dial_endpoint(&endpoint);
                self.attempts.push(Attempt { conn, peer: (&endpoint).into(), dialled: now });
            }
        } else {
            self.dial_next(now, net);
        }
    }

    fn dial_next(&mut self, now: Time, net: &mut dyn Net) {
        if let Some(entries) = net.entries() {
            self.entries = entries;
        }
        self.make_room(net);
        self.next_at = now + self.wait();
        let is_allowed = |address: SocketAddr| !self.refusals.shuns(now, address.into());
        let is_useless = |to| {
            self.turn < self.useless_until && self.useless.iter().any(|&it| is_same_host(to, it))
        };
        // After so many dials a fallback is no likelier to answer than an entry, and must not take half of them.
        let is_repeat = |to| {
            let mut latest = self.attempts.iter().rev().take(MAX_ATTEMPTS / 3);
            self.turn >= MAX_ATTEMPTS && latest.any(|it| is_same_host(to, it.peer.address))
        };
        let is_fit = |to| is_allowed(to) && !is_useless(to) && !is_repeat(to);
        let referral = self.referrals.next(now).filter(|&it| is_allowed(it));
        let next = referral.or_else(|| self.fallbacks.next(self.turn, is_fit)).or_else(|| {
            // What was learned is mostly where the client is no longer being answered, so it is tried less.
            let given = self.entries.len() * (self.entries.len() + 1);
            let addresses = self.entries.iter().cycle().take(given).chain(&self.learned).copied();
            let count = given + self.learned.len();
            let turns = addresses.cycle().skip(self.dials % count.max(1)).take(count).enumerate();
            let (skipped, address) =
                turns.filter(|&(_, it)| is_allowed(it)).min_by_key(|&(_, it)| is_useless(it))?;
            self.dials += skipped + 1;
            Some(address)
        });
        if let Some(address) = next {
            let conn = match self.urgent_interval {
                Some(_) => net.dial(address),
                None => net.dial_as_newcomer(address),
            };
            self.attempts.push(Attempt { conn, peer: address.into(), dialled: now });
            self.turn += 1;
        }
    }

    /// Closes the oldest attempt if there is no room for another.
    fn make_room(&mut self, net: &mut dyn Net) {
        if self.attempts.len() >= MAX_ATTEMPTS {
            net.close(self.attempts.remove(0).conn);
        }
    }

    fn stop(&mut self) {
        self.next_at = Time::NEVER;
        if let Some(prober) = &mut self.prober {
            prober.stop();
        }
    }

    fn wait(&self) -> TimeDelta {
        match self.urgent_interval {
            _ if self.is_probing() => params().blind_interval,
            Some(interval) => interval,
            None => {
                // A radio loses several packets in a row, however far apart they are.
                let prompt = self.entries.len().clamp(MAX_ATTEMPTS / 2, MAX_ATTEMPTS);
                let repeats = (self.turn + 1).saturating_sub(prompt);
                Backoff::new(params().interval, params().idle_interval).wait_after(repeats)
            }
        }
    }

    /// When [`Self::wake`] is next needed.
    pub fn deadline(&self) -> Time {
        self.next_at
    }
}

/// Whether two addresses are most likely one relay's. Only on loopback do many relays share a host.
pub(crate) fn is_same_host(one: SocketAddr, other: SocketAddr) -> bool {
    one == other || (one.ip() == other.ip() && !one.ip().is_loopback())
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sample::Wire;

    use super::*;

    #[test]
    fn a_viewer_in_a_long_tunnel_keeps_dialling_often_and_a_newcomer_backs_off() {
        let mut dialer = Dialer { turn: 1000, ..Dialer::new(Time(0), Vec::new()) };
        assert_eq!(dialer.wait(), params().idle_interval);
        dialer.dial_urgently(Time(0), Rate::UNLIMITED);
        assert!(dialer.wait() * 2.0 <= params().interval);
    }

    #[test]
    fn a_viewer_dials_no_more_often_than_its_link_can_spare() {
        let mut dialer = Dialer::new(Time(0), Vec::new());
        let mut wait = |mbps| {
            dialer.dial_urgently(Time(0), Rate::mbps(mbps));
            dialer.wait()
        };
        assert_eq!(
            [wait(1.0), wait(0.144), wait(0.01)],
            [params().urgent_interval, TimeDelta::ms(200), params().answer_timeout]
        );
    }

    #[test]
    fn tries_that_were_lost_in_an_outage_make_nobody_patient_with_a_relay_that_is_cut_off() {
        let (mut dialer, wire) =
            (Dialer::new(Time(0), vec![([10, 0, 0, 1], 1).into()]), &mut Wire(0));
        (0..50).for_each(|second| dialer.wake(Time(second * 1_000_000), wire));
        let now = Time(49_100_000);
        dialer.opened(now, dialer.attempts.last().unwrap().conn, wire);
        dialer.be_patient(now);
        assert!(dialer.deadline() <= now);
    }

    fn address(host: u8, port: u16) -> SocketAddr {
        ([10, 0, 0, host], port).into()
    }

    #[test]
    fn of_the_dials_to_one_host_only_the_first_to_open_is_kept() {
        let mut dialer = Dialer::new(Time(0), Vec::new());
        let attempt = |(conn, host)| Attempt {
            conn: ConnId(conn),
            peer: address(host, 1).into(),
            dialled: Time(0),
        };
        dialer.attempts = (0..).zip([1, 1, 2, 1]).map(attempt).collect();
        dialer.close_duplicates(ConnId(1), &mut Wire(0));
        assert_eq!([0, 1, 2, 3].map(|it| dialer.owns(ConnId(it))), [false, true, true, false]);
    }

    #[test]
    fn in_a_long_search_a_dead_fallback_does_not_slow_the_round_of_the_entries() {
        let mut dialer = Dialer::new(Time(0), (1..=4).map(|host| address(host, 1)).collect());
        dialer.fallbacks = Fallbacks::new([address(3, 2)].into_iter(), true);
        dialer.dial_urgently(Time(0), Rate::UNLIMITED);
        let wire = &mut Wire(0);
        (0..40).for_each(|_| dialer.wake(dialer.deadline(), wire));
        let to_first = dialer.attempts.iter().filter(|it| it.peer.address == address(1, 1));
        assert_eq!(to_first.count(), MAX_ATTEMPTS / 4);
    }

    #[test]
    fn once_the_link_is_back_a_relay_that_has_not_been_tried_is_dialled_at_once() {
        let mut dialer = Dialer::new(Time(0), (1..=4).map(|host| address(host, 1)).collect());
        dialer.dial_urgently(Time(0), Rate::mbps(0.1));
        dialer.wake(Time(0), &mut Wire(0));
        dialer.dial_urgently(Time(1000), Rate::UNLIMITED);
        dialer.pass_over(vec![address(2, 7), address(3, 7)]);
        dialer.wake(Time(1000), &mut Wire(0));
        let dialled: Vec<_> = dialer.attempts.iter().map(|it| it.peer.address).collect();
        assert_eq!(dialled, [address(1, 1), address(4, 1)]);
    }
}
