//! How a viewer is admitted, and keeps two relays for as long as it watches.

use std::collections::VecDeque;

use super::path::Path;
use super::{Config, Output, Viewer};
use crate::access::Ticket;
use crate::door::Door;
use crate::extreme::RecentMin;
use crate::machine::{ConnId, Event, Net};
use crate::member::{Place, RelayId};
use crate::quantity::{Span, Time};
use crate::wire::{Hello, Message, Refusal, Wish};

/// The edge is doing well if its base has advanced this recently, beyond a frame.
const EDGE_WELL: Span = Span::ms(300);
/// A new standby is asked for within this long, at random, so that a failure starts no rush.
const MOVE_SPREAD: Span = Span::ms(400);
/// If there is none to be had, it asks again after one to two times this.
const MOVE_RETRY: Span = Span::ms(700);
/// A relay that has not shaken hands is dialled afresh after this long.
const REDIAL_AFTER: Span = Span::ms(1500);
/// A relay that has failed is avoided for this long, which is longer than a home takes to notice.
const AVOID_FOR: Span = Span::ms(2500);
/// With nothing from either relay for this long, it enters the cluster afresh.
const LOST_AFTER: Span = Span::ms(1000);
/// Without a standby to turn to, it does so when the edge is this much later than a round trip.
const UNAIDED_AFTER: Span = Span::ms(60);
/// Two paths that fell silent further apart than this and a round trip did so for different reasons.
const APART: Span = Span::ms(250);
/// If that brings no picture, it waits this long before the next time, and then twice as long.
const REJOIN_WAITS: [Span; 2] = [Span::ms(50), Span::ms(5000)];
/// How long the least round trip is remembered.
const ROUND_TRIP_MEMORY: Span = Span::ms(30_000);
/// The round trip assumed until it has been measured.
const FIRST_ROUND_TRIP: Span = Span::ms(150);
/// A path that has been silent for this long is about to time out at the relay's end.
const DEAD_AFTER: Span = Span::ms(29_000);

/// Stands for a relay that has yet to say which it is.
const UNKNOWN: RelayId = RelayId(u32::MAX);

pub(super) struct Seats {
    pub door: Door,
    pub ticket: Option<Ticket>,
    hello: Hello,
    wants_standby: bool,
    /// Whether it has ever had a standby, and so knows that there are other relays to find.
    has_choice: bool,
    /// When to ask for a new standby, while it needs one.
    move_at: Option<Time>,
    /// When it may next enter afresh, and how long it will wait after that.
    rejoin: (Time, Span),
    round_trip: RecentMin<Span>,
    avoided: VecDeque<(RelayId, Time)>,
    random: fastrand::Rng,
}

impl Seats {
    pub fn new(now: Time, config: Config) -> Self {
        Self {
            hello: Hello::new(&config.call, &config.token),
            door: Door::new(now, config.entries),
            ticket: None,
            wants_standby: config.standby,
            has_choice: false,
            move_at: None,
            rejoin: (now, REJOIN_WAITS[0]),
            round_trip: RecentMin::new(ROUND_TRIP_MEMORY),
            avoided: VecDeque::new(),
            random: fastrand::Rng::with_seed(config.seed),
        }
    }

    /// Notes how long a report took to be answered.
    pub fn on_round_trip(&mut self, now: Time, span: Span) {
        self.round_trip.push(now, span);
    }

    fn round_trip(&self) -> Span {
        self.round_trip.get().unwrap_or(FIRST_ROUND_TRIP)
    }

    /// A picture has been shown.
    pub fn on_picture(&mut self) {
        self.rejoin.1 = REJOIN_WAITS[0];
    }

    fn avoid(&mut self, now: Time, relay: RelayId) {
        self.avoided.retain(|&(other, _)| other != relay);
        self.avoided.push_front((relay, now));
        self.avoided.truncate(Wish::MAX_AVOIDED);
    }

    fn wish(&self, now: Time, edge: Option<RelayId>) -> Message {
        let recent = self.avoided.iter().filter(|&&(_, at)| now - at < AVOID_FOR);
        Message::Move(Wish { edge, avoid: recent.map(|&(relay, _)| relay).collect() })
    }

    fn greeting(&self) -> Message {
        Message::Join { hello: self.hello.clone(), ticket: self.ticket.clone() }
    }

    pub fn dial(&mut self, now: Time, place: &Place, net: &mut dyn Net) -> Path {
        self.door.learn(place.address);
        let conn = net.dial(place.address);
        net.send(conn, self.greeting());
        Path::new(now, conn, place.relay)
    }
}

impl Viewer {
    pub(super) fn on_door_event(
        &mut self,
        now: Time,
        conn: ConnId,
        event: Event<'_>,
        net: &mut dyn Net,
    ) {
        let seats = &mut self.seats;
        match event {
            Event::Opened if seats.ticket.is_some() => self.rejoin(now, conn, net),
            Event::Opened => {
                seats.door.opened(now, conn, net);
                net.send(conn, seats.greeting());
            }
            Event::Message(Message::Seats { places, ticket, take }) => {
                self.take_seats(now, &places, ticket, net);
                take.into_iter().for_each(|take| self.begin(take));
            }
            Event::Message(Message::Waiting) => {
                seats.door.be_patient(now);
                self.notify(Output::Waiting);
            }
            Event::Message(Message::Refused(refusal)) => self.on_refused(now, refusal, net),
            Event::Message(Message::Leave) | Event::Closed => seats.door.give_up(now, conn, net),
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
        self.seats.door.shut(net);
        self.seats.door.knock(now + Span::ms(retry_ms.into()));
    }

    /// Takes the answer to its request for a standby.
    pub(super) fn on_spare_seat(&mut self, now: Time, places: Vec<Place>, net: &mut dyn Net) {
        if !self.needs_standby(now) {
            return;
        }
        // A new connection to a relay that answers, or has only just been dialled, would gain nothing.
        let has = |place: &Place| {
            self.paths.iter().any(|it| {
                let is_fresh =
                    it.welcomed.map_or(now - it.dialled < REDIAL_AFTER, |_| !it.is_mute(now));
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
            self.seats.door.hurry(now);
        } else if index == 0 {
            self.promote(now);
        }
    }

    /// Replaces a standby that is missing, leaving or silent, and both paths if both have failed.
    pub(super) fn keep_seats(&mut self, now: Time, net: &mut dyn Net) {
        if let Some(index) = self.paths.iter().rposition(|path| now - path.heard > DEAD_AFTER) {
            self.lose(now, index, net);
        }
        self.seats.has_choice |= self.paths.len() > 1;
        self.settle_third(now, net);
        if !self.is_lost(now) || self.paths.len() > 2 {
            self.seats.door.shut(net);
        } else if self.seats.ticket.is_some() {
            self.seats.door.hurry(self.seats.rejoin.0.max(now));
        }
        self.seats.door.wake(now, net);
        if !self.needs_standby(now) {
            self.seats.move_at = None;
            return;
        }
        let seats = &mut self.seats;
        if seats.move_at.is_none() {
            self.paths.get(1).into_iter().for_each(|standby| seats.avoid(now, standby.relay));
        }
        // A seat that was never taken is this viewer's trouble alone, and starts no rush.
        let is_untaken = self
            .paths
            .get(1)
            .is_none_or(|it| it.welcomed.is_none() || it.relay == self.paths[0].relay);
        let spread = if is_untaken { Span::ZERO } else { MOVE_SPREAD };
        if *seats.move_at.get_or_insert_with(|| now + spread * seats.random.f64()) <= now {
            seats.move_at = Some(now + MOVE_RETRY * (1.0 + seats.random.f64()));
            net.send(self.paths[0].conn, seats.wish(now, Some(self.paths[0].relay)));
        }
    }

    /// Takes a new connection, made because the others had failed, and asks for media at once. They
    /// may be about to recover, so they stay until it has answered.
    fn rejoin(&mut self, now: Time, conn: ConnId, net: &mut dyn Net) {
        let seats = &mut self.seats;
        seats.door.pass(conn, net);
        seats.rejoin = (now + seats.rejoin.1, (seats.rejoin.1 * 2.0).min(REJOIN_WAITS[1]));
        net.send(conn, seats.greeting());

        let index = self.paths.len();
        self.paths.push(Path::new(now, conn, UNKNOWN));
        self.paths[index].on_opened(now);
        self.turn_to(now, index);
    }

    /// Keeps a third path in place of the worse of the others once it has answered, or closes it if
    /// they have recovered, it has not, or it leads to a relay that was answering all along.
    fn settle_third(&mut self, now: Time, net: &mut dyn Net) {
        let Some(third) = self.paths.get(2) else { return };
        let is_twin = self.paths[..2]
            .iter()
            .any(|old| old.relay == third.relay && old.welcomed.is_some() && !old.is_mute(now));
        if !self.is_lost(now) || is_twin || third.is_overdue(now, self.seats.round_trip() * 0.5) {
            net.close(self.paths.remove(2).conn);
        } else if third.welcomed.is_some() {
            let relay = third.relay;
            let rank = |old: &Path| {
                (old.relay == relay, old.welcomed.is_none(), old.is_stranded(), !old.is_active())
            };
            let worse = usize::from(rank(&self.paths[0]) <= rank(&self.paths[1]));
            net.close(self.paths.remove(worse).conn);
            if worse == 0 {
                self.paths.swap(0, 1);
                self.promote(now);
            }
            self.outputs.push(Output::Standby(self.paths[1].relay));
        }
    }

    /// Takes the answer to its request to be admitted.
    pub(super) fn take_seats(
        &mut self,
        now: Time,
        places: &[Place],
        ticket: Ticket,
        net: &mut dyn Net,
    ) {
        let Some(edge) = places.first().map(|place| place.relay) else { return };
        let is_first = self.seats.ticket.replace(ticket).is_none();
        self.seats.door.shut(net);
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
        let is_silent = standby.is_gone(now) || standby.is_overdue(now, self.seats.round_trip());
        standby.leaving
            || standby.relay == edge.relay
            || (is_silent && !edge.is_mute(now))
            || (standby.sign.alone && !edge.sign.alone)
            || (self.is_well(now, edge) && !standby.has_camera && edge.vouched > standby.heard)
    }

    fn is_well(&self, now: Time, edge: &Path) -> bool {
        edge.has_camera && now - edge.vouched < EDGE_WELL + self.frame_span()
    }

    /// Whether neither relay is of any use. Two that fall silent together get longer, since the
    /// fault is most likely in the viewer's own link.
    fn is_lost(&self, now: Time) -> bool {
        let round_trip = self.seats.round_trip();
        let is_useless = |path: &Path| path.is_stranded() || path.is_overdue(now, round_trip);
        let is_silent = |path: &Path| path.owing(now) > LOST_AFTER;
        let is_late = |path: &Path| path.owing(now) > round_trip + UNAIDED_AFTER;
        match &self.paths[..] {
            [edge, standby, ..] => {
                let died_before = |one: &Path, other: &Path| {
                    one.owing(now) > other.owing(now) + round_trip + APART
                };
                let is_unaided = |one: &Path, other: &Path| {
                    (is_useless(other)
                        || died_before(other, one)
                        || (other.relay == one.relay && !is_useless(one)))
                        && (is_useless(one) || is_late(one))
                };
                is_unaided(edge, standby)
                    || is_unaided(standby, edge)
                    || (is_silent(edge) && is_silent(standby))
            }
            [edge] => {
                is_useless(edge) || is_silent(edge) || (self.seats.has_choice && is_late(edge))
            }
            _ => true,
        }
    }
}
