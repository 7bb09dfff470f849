//! How a browser finds a relay that is worth dialling.
//!
//! A native client simply dials many times a second. A page must not: for five minutes, Chromium
//! doubles its delay before each WebTransport handshake for every one that has failed or been
//! abandoned, and a dozen make that half a minute. HTTP requests are not counted, so a browser
//! first probes relays with `GET /entry`, and dials the first that answers.

use panorelay_proto::backoff::Backoff;
use panorelay_proto::machine::{Host, Net};
use panorelay_proto::member::{Endpoint, RelayId};
use panorelay_proto::units::{Time, TimeDelta};

use super::params::params;
use super::refusals::Refusals;

/// How often each host is probed, while hosts have on average no probe unanswered, one, and more.
///
/// A browser gives a host six sockets. One that is connecting cannot be freed: it stays for about
/// 130 s, while TCP retransmits its SYN ever more rarely. So in a long outage a fifth of that time
/// passes between two probes, and some socket of some host is always young.
const ROUNDS: [TimeDelta; 3] = [TimeDelta::ms(1000), TimeDelta::ms(12_000), TimeDelta::ms(26_000)];
/// The most relays remembered.
const MAX_ENDPOINTS: usize = 8;

/// Probes one host after another, without giving up on those before, until one answers.
#[derive(Debug)]
pub(super) struct Prober {
    /// Whether the page is on HTTPS, and so can probe only relays that have a certified name.
    secure: bool,
    /// One for each relay, the latest learned last.
    endpoints: Vec<Endpoint>,
    /// Those of them that it knows only by a referral.
    referred: Vec<RelayId>,
    /// The relay that answers for the host that the page named.
    origin: Option<RelayId>,
    is_searching: bool,
    /// The relay that has ended the search by answering.
    found: Option<Endpoint>,
    probe_at: Time,
    /// Whose turn it is to be probed.
    turn: usize,
    /// How many more probes follow each other at the urgent interval.
    hurried_probes: usize,
    unanswered: usize,
    blind_dials: usize,
    blind_at: Time,
    blind_backoff: Backoff,
}

/// What a [`Prober`] wants of its dialer.
pub(super) struct Step {
    /// Where to dial now, if anywhere.
    pub dial: Option<Endpoint>,
    /// How long until the prober is next needed.
    pub wait: TimeDelta,
}

impl Prober {
    pub fn new(now: Time, secure: bool) -> Self {
        Self {
            secure,
            endpoints: Vec::new(),
            referred: Vec::new(),
            origin: None,
            is_searching: false,
            found: None,
            probe_at: now,
            turn: 0,
            hurried_probes: 0,
            unanswered: 0,
            blind_dials: 0,
            blind_at: now,
            blind_backoff: Backoff::new(params().blind_interval, params().max_blind_interval)
                .tripling(),
        }
    }

    /// Adds an endpoint to those that it tries, or replaces its relay's.
    pub fn learn(&mut self, endpoint: &Endpoint) {
        if let Some(known) = self.endpoints.iter_mut().find(|it| it.relay == endpoint.relay) {
            *known = endpoint.clone();
            return;
        }
        if self.endpoints.len() == MAX_ENDPOINTS {
            self.endpoints.remove(0);
        }
        self.endpoints.push(endpoint.clone());
    }

    /// Probes these relays too, in place of those that it was last referred to. They may well be dead, so
    /// none is dialled blindly.
    pub fn set_referrals(&mut self, referrals: &[Endpoint]) {
        let former = std::mem::take(&mut self.referred);
        self.endpoints.retain(|it| !former.contains(&it.relay));
        for endpoint in referrals.iter().take(MAX_ENDPOINTS / 2) {
            if self.can_probe(endpoint)
                && self.endpoints.iter().all(|it| it.relay != endpoint.relay)
            {
                self.learn(endpoint);
                self.referred.push(endpoint.relay);
            }
        }
    }

    /// The relays that it knows of.
    pub fn endpoints(&self) -> &[Endpoint] {
        &self.endpoints
    }

    /// Ends the search. Probes that are answered later only teach endpoints.
    pub fn stop(&mut self) {
        self.is_searching = false;
        self.found = None;
    }

    /// Notes that a handshake has succeeded, so the link is up.
    pub fn on_opened(&mut self, now: Time) {
        self.blind_at = now;
        self.blind_backoff.reset();
    }

    /// Takes the answer to a probe: endpoints, the answering relay's first, or none if it failed.
    /// During a search, returns when [`Self::step`] is next needed.
    pub fn on_answer(
        &mut self,
        now: Time,
        probe: usize,
        endpoints: &[Endpoint],
        refusals: &Refusals,
    ) -> Option<Time> {
        self.unanswered = self.unanswered.saturating_sub(1);
        for endpoint in endpoints {
            self.learn(endpoint);
        }
        if let (0, [first, ..]) = (probe, endpoints) {
            self.origin = Some(first.relay);
        }
        if !self.is_searching {
            return None;
        }
        let Some(endpoint) = endpoints.first().filter(|&it| !refusals.shuns(now, it.into())) else {
            self.probe_at = self.probe_at.min(now + self.interval());
            return Some(self.probe_at);
        };
        // If this relay is of no use, the next search must not begin with it.
        self.turn = probe + 1;
        self.found = Some(endpoint.clone());
        Some(now)
    }

    /// Names a relay to dial, or else probes the next host. It begins a search if none is under way.
    pub fn step(
        &mut self,
        now: Time,
        is_hurried: bool,
        refusals: &Refusals,
        net: &mut dyn Net,
    ) -> Step {
        if let Some(endpoint) = self.found.take() {
            self.stop();
            return Step { dial: Some(endpoint), wait: params().handshake_timeout };
        }
        if !self.is_searching {
            self.is_searching = true;
            self.probe_at = now;
            self.hurried_probes = if is_hurried { self.hosts().count() } else { 0 };
        }
        if now >= self.probe_at {
            self.probe(now, net);
        }
        let dial = self.blind_dial(now, refusals);
        let has_hidden = self.endpoints.iter().any(|it| !self.can_probe(it));
        let next_at = if has_hidden { self.probe_at.min(self.blind_at) } else { self.probe_at };
        Step { dial, wait: next_at - now }
    }

    fn probe(&mut self, now: Time, net: &mut dyn Net) {
        let probe = self.turn % self.hosts().count();
        net.probe(probe, self.hosts().nth(probe).unwrap_or_default());
        self.turn += 1;
        self.unanswered += 1;
        self.hurried_probes = self.hurried_probes.saturating_sub(1);
        self.probe_at =
            now + if self.hurried_probes > 0 { params().urgent_interval } else { self.interval() };
    }

    /// The next relay that cannot be probed, if it is time to dial one.
    fn blind_dial(&mut self, now: Time, refusals: &Refusals) -> Option<Endpoint> {
        let hidden: Vec<_> = self.endpoints.iter().filter(|it| !self.can_probe(it)).collect();
        if hidden.is_empty() || now < self.blind_at {
            return None;
        }
        let mut turns =
            hidden.iter().cycle().skip(self.blind_dials % hidden.len()).take(hidden.len());
        let skipped = turns.position(|&it| !refusals.shuns(now, it.into()));
        let endpoint = skipped.map(|it| hidden[(self.blind_dials + it) % hidden.len()].clone());
        self.blind_dials += 1 + skipped.unwrap_or(0);
        self.blind_at = now + self.blind_backoff.step();
        endpoint
    }

    /// Only WebTransport can pin the key of a relay whose certificate bears no name of its own.
    pub fn can_probe(&self, endpoint: &Endpoint) -> bool {
        endpoint.web.as_ref().is_some_and(|web| web.name.is_some() || !self.secure)
    }

    /// Whom to probe, in turn. Each relay counts as two hosts, for twice the sockets. The one that
    /// the page named comes first, and stands for one of its relay's two.
    fn hosts(&self) -> impl Iterator<Item = Host<'_>> {
        let relays = self.endpoints.iter().filter(|it| self.can_probe(it));
        let others = relays.clone().filter(|it| Some(it.relay) != self.origin);
        let host = |with_credentials| move |it| Host { endpoint: Some(it), with_credentials };
        [Host::default()].into_iter().chain(others.map(host(false))).chain(relays.map(host(true)))
    }

    /// The time from one probe to the next, whichever host that is for.
    fn interval(&self) -> TimeDelta {
        let hosts = self.hosts().count();
        ROUNDS[(self.unanswered / hosts).min(ROUNDS.len() - 1)] * (1.0 / hosts as f64)
    }
}
