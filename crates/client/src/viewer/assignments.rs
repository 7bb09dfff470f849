//! How a viewer is admitted, and keeps two relays for as long as it watches.

use std::collections::VecDeque;

use panorelay_proto::access::Ticket;
use panorelay_proto::machine::{ConnId, Event, Net};
use panorelay_proto::member::{Endpoint, RelayId};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::windowed_min::WindowedMin;
use panorelay_proto::wire::{Constraints, Hello, Message, Refusal};

use super::path::{Path, WelcomeTimeout};
use super::rejoin::Rejoining;
use super::{Config, Discovery, Output, Viewer};
use crate::dialer::Dialer;
use crate::viewer::params::params;

/// How long the least round trip is remembered.
const RTT_MEMORY: TimeDelta = TimeDelta::ms(30_000);
/// A path that has been silent for this long is about to time out at the relay's end.
const DEAD_AFTER: TimeDelta = TimeDelta::ms(29_000);

pub(super) struct Assignments {
    pub dialer: Dialer,
    pub ticket: Option<Ticket>,
    hello: Hello,
    wants_standby: bool,
    /// When to ask for a new standby, while it needs one.
    move_at: Option<Time>,
    pub rejoining: Rejoining,
    rtt: WindowedMin<TimeDelta>,
    avoided: VecDeque<(RelayId, Time)>,
    random: fastrand::Rng,
}

impl Assignments {
    pub fn new(now: Time, config: Config) -> Self {
        Self {
            hello: Hello::new(&config.call, &config.token),
            dialer: match config.discovery {
                Discovery::Dial => Dialer::new(now, config.entries),
                Discovery::Probe { secure } => Dialer::probing(now, secure),
            },
            ticket: None,
            wants_standby: config.standby,
            move_at: None,
            rejoining: Rejoining::new(now),
            rtt: WindowedMin::new(RTT_MEMORY),
            avoided: VecDeque::new(),
            random: fastrand::Rng::with_seed(config.seed),
        }
    }

    /// Notes how long a report took to be answered.
    pub fn on_rtt(&mut self, now: Time, span: TimeDelta) {
        self.rtt.push(now, span);
    }

    pub fn rtt(&self) -> TimeDelta {
        self.rtt.get().unwrap_or(params().initial_rtt)
    }

    fn avoid(&mut self, now: Time, relay: RelayId) {
        self.avoided.retain(|&(other, _)| other != relay);
        self.avoided.push_front((relay, now));
        self.avoided.truncate(Constraints::MAX_AVOIDED);
    }

    fn constraints(&self, now: Time, edge: Option<RelayId>) -> Message {
        let recent = self.avoided.iter().filter(|&&(_, at)| now - at < params().avoid_time);
        Message::Move(Constraints { edge, avoid: recent.map(|&(relay, _)| relay).collect() })
    }

    pub fn hello(&self) -> Message {
        Message::Join { hello: self.hello.clone(), ticket: self.ticket.clone() }
    }

    pub fn dial(&mut self, now: Time, endpoint: &Endpoint, net: &mut dyn Net) -> Path {
        self.dialer.learn(endpoint);
        let conn = net.dial_endpoint(endpoint);
        net.send(conn, self.hello());
        let mut path = Path::new(now, conn, endpoint.relay);
        if self.dialer.is_probing() {
            path.welcome_timeout = WelcomeTimeout::BROWSER;
        }
        path
    }
}

impl Viewer {
    pub(super) fn on_dialer_event(
        &mut self,
        now: Time,
        conn: ConnId,
        event: Event<'_>,
        net: &mut dyn Net,
    ) {
        let assignments = &mut self.assignments;
        if matches!(event, Event::Opened) {
            assignments.dialer.on_handshake(now);
        }
        match event {
            Event::Opened if assignments.ticket.is_some() => self.add_scout(now, conn, net),
            Event::Opened => {
                assignments.dialer.opened(now, conn, net);
                net.send(conn, assignments.hello());
            }
            Event::Message(Message::Assignment { endpoints, ticket, take }) => {
                self.take_assignment(now, &endpoints, ticket, net);
                take.into_iter().for_each(|take| self.begin(take));
            }
            Event::Message(Message::Waiting) => {
                assignments.dialer.be_patient(now);
                self.notify(Output::Waiting);
            }
            Event::Message(Message::Refused(refusal)) => self.on_refused(now, refusal, net),
            Event::Message(Message::Leave) | Event::Closed => {
                assignments.dialer.give_up(now, conn, net)
            }
            Event::Message(_) | Event::Datagram(_) => {}
        }
    }

    pub(super) fn on_refused(&mut self, now: Time, refusal: Refusal, net: &mut dyn Net) {
        let retry_ms = refusal.retry_ms;
        let was_admitted = self.assignments.ticket.take().is_some();
        self.outputs.push(if was_admitted {
            Output::Dropped(refusal)
        } else {
            Output::Refused(refusal)
        });
        let Some(retry_ms) = retry_ms else { return self.leave(net) };
        self.assignments.dialer.shut(net);
        self.assignments.dialer.dial(now + TimeDelta::ms(retry_ms.into()));
    }

    /// Takes the answer to its request for a standby.
    pub(super) fn on_standby_assigned(
        &mut self,
        now: Time,
        endpoints: Vec<Endpoint>,
        net: &mut dyn Net,
    ) {
        if !self.needs_standby(now) {
            return;
        }
        // A new connection to a relay that answers, or has only just been dialled, would gain nothing.
        let has = |endpoint: &Endpoint| {
            self.paths.iter().any(|it| {
                let is_fresh = it
                    .welcomed
                    .map_or(now - it.dialled < params().redial_after, |_| !it.is_mute(now));
                it.relay == endpoint.relay && is_fresh && !it.leaving
            })
        };
        let endpoint = endpoints
            .iter()
            .find(|endpoint| endpoint.relay != self.paths[0].relay && !has(endpoint));
        // A draining standby goes even if there is no other. A silent one may yet come back.
        let gone = self.paths.get(1).is_some_and(|old| old.leaving || endpoint.is_some());
        if let Some(old) = self.paths.pop_if(|_| gone) {
            net.close(old.conn);
        }
        if let Some(endpoint) = endpoint {
            self.paths.push(self.assignments.dial(now, endpoint, net));
            self.outputs.push(Output::Standby(endpoint.relay));
        }
    }

    /// Gives up a path.
    pub(super) fn lose(&mut self, now: Time, index: usize, net: &mut dyn Net) {
        let path = self.paths.remove(index);
        net.close(path.conn);
        self.assignments.avoid(now, path.relay);
        if self.paths.is_empty() {
            self.assignments.dialer.hurry(now, Rate::UNLIMITED);
        } else if index == 0 {
            self.promote(now);
        }
    }

    /// Replaces a standby that is missing, leaving or silent, and both paths if both have failed.
    pub(super) fn keep_assignments(&mut self, now: Time, net: &mut dyn Net) {
        if let Some(index) = self.paths.iter().rposition(|path| now - path.heard > DEAD_AFTER) {
            self.lose(now, index, net);
        }
        self.tend_scouts(now, net);
        self.dial_if_lost(now, net);
        self.assignments.dialer.wake(now, net);
        if self.needs_standby(now) {
            self.ask_for_standby(now, net);
        } else {
            self.assignments.move_at = None;
        }
    }

    /// Asks the edge for a new standby, when the time for that has come.
    fn ask_for_standby(&mut self, now: Time, net: &mut dyn Net) {
        let assignments = &mut self.assignments;
        if assignments.move_at.is_none() {
            self.paths.get(1).into_iter().for_each(|standby| assignments.avoid(now, standby.relay));
        }
        // an assignment that was never taken is this viewer's trouble alone, and starts no rush.
        let is_untaken = self
            .paths
            .get(1)
            .is_none_or(|it| it.welcomed.is_none() || it.relay == self.paths[0].relay);
        let spread = if is_untaken { TimeDelta::ZERO } else { params().standby_jitter };
        if *assignments.move_at.get_or_insert_with(|| now + spread * assignments.random.f64())
            <= now
        {
            assignments.move_at =
                Some(now + params().standby_retry * (1.0 + assignments.random.f64()));
            net.send(self.paths[0].conn, assignments.constraints(now, Some(self.paths[0].relay)));
        }
    }

    /// Takes the answer to its request to be admitted.
    pub(super) fn take_assignment(
        &mut self,
        now: Time,
        endpoints: &[Endpoint],
        ticket: Ticket,
        net: &mut dyn Net,
    ) {
        let Some(edge) = endpoints.first().map(|endpoint| endpoint.relay) else { return };
        let is_first = self.assignments.ticket.replace(ticket).is_none();
        self.assignments.dialer.shut(net);
        self.paths.drain(..).for_each(|path| net.close(path.conn));
        let count = 1 + usize::from(self.assignments.wants_standby);
        self.paths.extend(
            endpoints.iter().take(count).map(|endpoint| self.assignments.dial(now, endpoint, net)),
        );
        self.turn_to(now, 0);

        self.outputs.push(if is_first { Output::Admitted(edge) } else { Output::Moved(edge) });
        self.outputs.extend(self.paths.get(1).map(|standby| Output::Standby(standby.relay)));
    }

    fn needs_standby(&self, now: Time) -> bool {
        let Some(edge) =
            self.paths.first().filter(|it| it.welcomed.is_some() && self.paths.len() <= 2)
        else {
            return false;
        };
        let Some(standby) = self.paths.get(1) else {
            return self.assignments.wants_standby || edge.leaving;
        };
        let is_silent = standby.is_gone(now) || standby.is_overdue(now, self.assignments.rtt());
        let is_cut_off = standby.heartbeat.alone && !edge.heartbeat.alone;
        let has_no_media = !standby.has_camera && edge.vouched > standby.heard;
        // One that is draining is kept until the edge has taken over from it.
        let is_relieved =
            standby.leaving && (edge.has_started() || !self.wants_video) && !standby.is_active();
        // Silence and a lack of media are the standby's fault only if the edge does better.
        is_relieved
            || standby.relay == edge.relay
            || is_cut_off
            || (is_silent && !edge.is_mute(now))
            || (has_no_media && self.is_well(now, edge))
    }

    fn is_well(&self, now: Time, edge: &Path) -> bool {
        edge.has_camera && now - edge.vouched < params().healthy_edge_time + self.frame_interval()
    }
}
