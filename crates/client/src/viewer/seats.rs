//! How a viewer is admitted, and keeps two relays for as long as it watches.

use std::collections::VecDeque;

use panorelay_proto::access::Ticket;
use panorelay_proto::machine::{ConnId, Event, Net};
use panorelay_proto::member::{Endpoint, RelayId};
use panorelay_proto::quantity::{Rate, Time, TimeDelta};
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

pub(super) struct Seats {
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

impl Seats {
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

    fn wish(&self, now: Time, edge: Option<RelayId>) -> Message {
        let recent = self.avoided.iter().filter(|&&(_, at)| now - at < params().avoid_time);
        Message::Move(Constraints { edge, avoid: recent.map(|&(relay, _)| relay).collect() })
    }

    pub fn greeting(&self) -> Message {
        Message::Join { hello: self.hello.clone(), ticket: self.ticket.clone() }
    }

    pub fn dial(&mut self, now: Time, place: &Endpoint, net: &mut dyn Net) -> Path {
        self.dialer.learn(place);
        let conn = net.dial_endpoint(place);
        net.send(conn, self.greeting());
        let mut path = Path::new(now, conn, place.relay);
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
        let seats = &mut self.seats;
        if matches!(event, Event::Opened) {
            seats.dialer.on_handshake(now);
        }
        match event {
            Event::Opened if seats.ticket.is_some() => self.add_scout(now, conn, net),
            Event::Opened => {
                seats.dialer.opened(now, conn, net);
                net.send(conn, seats.greeting());
            }
            Event::Message(Message::Seats { places, ticket, take }) => {
                self.take_seats(now, &places, ticket, net);
                take.into_iter().for_each(|take| self.begin(take));
            }
            Event::Message(Message::Waiting) => {
                seats.dialer.be_patient(now);
                self.notify(Output::Waiting);
            }
            Event::Message(Message::Refused(refusal)) => self.on_refused(now, refusal, net),
            Event::Message(Message::Leave) | Event::Closed => seats.dialer.give_up(now, conn, net),
            Event::Message(_) | Event::Datagram(_) => {}
        }
    }

    pub(super) fn on_refused(&mut self, now: Time, refusal: Refusal, net: &mut dyn Net) {
        let retry_ms = refusal.retry_ms;
        let was_admitted = self.seats.ticket.take().is_some();
        self.outputs.push(if was_admitted {
            Output::Dropped(refusal)
        } else {
            Output::Refused(refusal)
        });
        let Some(retry_ms) = retry_ms else { return self.leave(net) };
        self.seats.dialer.shut(net);
        self.seats.dialer.dial(now + TimeDelta::ms(retry_ms.into()));
    }

    /// Takes the answer to its request for a standby.
    pub(super) fn on_spare_seat(&mut self, now: Time, places: Vec<Endpoint>, net: &mut dyn Net) {
        if !self.needs_standby(now) {
            return;
        }
        // A new connection to a relay that answers, or has only just been dialled, would gain nothing.
        let has = |place: &Endpoint| {
            self.paths.iter().any(|it| {
                let is_fresh = it
                    .welcomed
                    .map_or(now - it.dialled < params().redial_after, |_| !it.is_mute(now));
                it.relay == place.relay && is_fresh && !it.leaving
            })
        };
        let place = places.iter().find(|place| place.relay != self.paths[0].relay && !has(place));
        // A draining standby goes even if there is no other. A silent one may yet come back.
        let gone = self.paths.get(1).is_some_and(|old| old.leaving || place.is_some());
        if let Some(old) = self.paths.pop_if(|_| gone) {
            net.close(old.conn);
        }
        if let Some(place) = place {
            self.paths.push(self.seats.dial(now, place, net));
            self.outputs.push(Output::Standby(place.relay));
        }
    }

    /// Gives up a path.
    pub(super) fn lose(&mut self, now: Time, index: usize, net: &mut dyn Net) {
        let path = self.paths.remove(index);
        net.close(path.conn);
        self.seats.avoid(now, path.relay);
        if self.paths.is_empty() {
            self.seats.dialer.hurry(now, Rate::UNLIMITED);
        } else if index == 0 {
            self.promote(now);
        }
    }

    /// Replaces a standby that is missing, leaving or silent, and both paths if both have failed.
    pub(super) fn keep_seats(&mut self, now: Time, net: &mut dyn Net) {
        if let Some(index) = self.paths.iter().rposition(|path| now - path.heard > DEAD_AFTER) {
            self.lose(now, index, net);
        }
        self.tend_scouts(now, net);
        self.dial_if_lost(now, net);
        self.seats.dialer.wake(now, net);
        if self.needs_standby(now) {
            self.ask_for_standby(now, net);
        } else {
            self.seats.move_at = None;
        }
    }

    /// Asks the edge for a new standby, when the time for that has come.
    fn ask_for_standby(&mut self, now: Time, net: &mut dyn Net) {
        let seats = &mut self.seats;
        if seats.move_at.is_none() {
            self.paths.get(1).into_iter().for_each(|standby| seats.avoid(now, standby.relay));
        }
        // A seat that was never taken is this viewer's trouble alone, and starts no rush.
        let is_untaken = self
            .paths
            .get(1)
            .is_none_or(|it| it.welcomed.is_none() || it.relay == self.paths[0].relay);
        let spread = if is_untaken { TimeDelta::ZERO } else { params().standby_jitter };
        if *seats.move_at.get_or_insert_with(|| now + spread * seats.random.f64()) <= now {
            seats.move_at = Some(now + params().standby_retry * (1.0 + seats.random.f64()));
            net.send(self.paths[0].conn, seats.wish(now, Some(self.paths[0].relay)));
        }
    }

    /// Takes the answer to its request to be admitted.
    pub(super) fn take_seats(
        &mut self,
        now: Time,
        places: &[Endpoint],
        ticket: Ticket,
        net: &mut dyn Net,
    ) {
        let Some(edge) = places.first().map(|place| place.relay) else { return };
        let is_first = self.seats.ticket.replace(ticket).is_none();
        self.seats.dialer.shut(net);
        self.paths.drain(..).for_each(|path| net.close(path.conn));
        let count = 1 + usize::from(self.seats.wants_standby);
        self.paths.extend(places.iter().take(count).map(|place| self.seats.dial(now, place, net)));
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
            return self.seats.wants_standby || edge.leaving;
        };
        let is_silent = standby.is_gone(now) || standby.is_overdue(now, self.seats.rtt());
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
