//! How a viewer is admitted, and keeps two relays for as long as it watches.

use std::collections::VecDeque;

use super::path::Path;
use super::{Config, Output, Viewer};
use crate::access::Ticket;
use crate::door::Door;
use crate::machine::{ConnId, Event, Net};
use crate::member::{Place, RelayId};
use crate::quantity::{Span, Time};
use crate::wire::{Hello, Message, Refusal, Wish};

/// A standby that has shown no live base for this long, while the edge has, is replaced.
const STANDBY_PATIENCE: Span = Span::ms(1800);
/// An edge that has just been left gets only this long to prove that it can be the standby.
const SUSPECT_PATIENCE: Span = Span::ms(600);
/// The edge is doing well if its base has advanced this recently, beyond a frame.
const EDGE_WELL: Span = Span::ms(300);
/// A new standby is asked for within this long, at random, so that a failure starts no rush.
const MOVE_SPREAD: Span = Span::ms(400);
/// If there is none to be had, it asks again after one to two times this.
const MOVE_RETRY: Span = Span::ms(700);
/// A relay that has failed is avoided for this long, which is longer than a home takes to notice.
const AVOID_FOR: Span = Span::ms(2500);
/// With nothing from either relay for this long, it enters the cluster afresh.
const LOST_AFTER: Span = Span::ms(1000);
/// A path that has been silent for this long is about to time out at the relay's end.
const DEAD_AFTER: Span = Span::ms(9300);

/// Stands for a relay that has yet to say which it is.
const UNKNOWN: RelayId = RelayId(u32::MAX);

pub(super) struct Seats {
    pub door: Door,
    pub ticket: Option<Ticket>,
    hello: Hello,
    wants_standby: bool,
    /// When to ask for a new standby, while it needs one.
    move_at: Option<Time>,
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
            move_at: None,
            avoided: VecDeque::new(),
            random: fastrand::Rng::with_seed(config.seed),
        }
    }

    /// Gives a path that has just failed as the edge only a short time to answer as the standby.
    pub fn suspect(&self, now: Time, path: &mut Path) {
        path.vouched = now + SUSPECT_PATIENCE - STANDBY_PATIENCE;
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

    fn dial(&mut self, now: Time, place: &Place, net: &mut dyn Net) -> Path {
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
            // With nothing to lose, it asks for media at once. The welcome will say of whom.
            Event::Opened if seats.ticket.is_some() && self.paths.is_empty() => {
                seats.door.pass(conn, net);
                net.send(conn, seats.greeting());
                self.paths.push(Path::new(now, conn, UNKNOWN));
                self.paths[0].on_opened(now);
                self.turn_to(now, 0);
            }
            Event::Opened => {
                seats.door.opened(now, conn, net);
                net.send(conn, seats.greeting());
            }
            Event::Message(Message::Welcome { relay }) => {
                seats.door.pass(conn, net);
                self.rejoin(now, Path::new(now, conn, relay), net);
            }
            Event::Message(Message::Seats { places, ticket, take }) => {
                self.take_seats(now, &places, ticket, net);
                take.into_iter().for_each(|take| self.begin(take));
            }
            Event::Message(Message::Waiting) if self.paths.is_empty() => {
                seats.door.be_patient(now);
                self.notify(Output::Waiting);
            }
            // While it has paths, one relay's refusal costs it nothing.
            Event::Message(Message::Refused(refusal)) if self.paths.is_empty() => {
                self.on_refused(now, refusal, net);
            }

            Event::Message(Message::Leave | Message::Refused(_)) | Event::Closed => {
                seats.door.give_up(now, conn, net);
            }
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
        let place = places.iter().find(|place| place.relay != self.paths[0].relay);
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
            self.seats.door.knock(now);
        } else if index == 0 {
            self.promote(now);
        }
    }

    /// Replaces a standby that is missing, leaving or silent, and both paths if both have failed.
    pub(super) fn keep_seats(&mut self, now: Time, net: &mut dyn Net) {
        if let Some(index) = self.paths.iter().rposition(|path| now - path.heard > DEAD_AFTER) {
            self.lose(now, index, net);
        }
        if self.is_lost(now) {
            self.seats.door.knock(now);
        } else {
            self.seats.door.shut(net);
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
        if *seats.move_at.get_or_insert_with(|| now + MOVE_SPREAD * seats.random.f64()) <= now {
            seats.move_at = Some(now + MOVE_RETRY * (1.0 + seats.random.f64()));
            net.send(self.paths[0].conn, seats.wish(now, Some(self.paths[0].relay)));
        }
    }

    /// Takes a new connection, made because all the others had failed, as the edge.
    fn rejoin(&mut self, now: Time, mut path: Path, net: &mut dyn Net) {
        path.on_opened(now);
        path.on_welcome(now);
        let spare = self.paths.iter().position(|old| old.relay != path.relay);
        let spare = spare.map(|index| self.paths.remove(index));
        self.paths.drain(..).for_each(|old| net.close(old.conn));
        // What the old path sent before it failed gives it no lead.
        path.newest = spare.as_ref().and_then(|spare| spare.newest);
        self.paths.push(path);
        self.paths.extend(spare);
        self.promote(now);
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
        let Some(edge) = self.paths.first().filter(|it| it.welcomed.is_some()) else {
            return false;
        };
        let Some(standby) = self.paths.get(1) else {
            return self.seats.wants_standby || edge.leaving;
        };
        let edge_is_well = now - edge.vouched < EDGE_WELL + self.frame_span();
        let has_no_base = !standby.has_camera || now - standby.vouched > STANDBY_PATIENCE;
        standby.leaving
            || (standby.is_gone(now) && !edge.is_mute(now))
            || (edge_is_well && has_no_base)
    }

    /// Whether the edge is silent, and the standby is too or has nothing to send.
    fn is_lost(&self, now: Time) -> bool {
        let patience = LOST_AFTER + self.frame_span();
        self.paths.iter().all(|path| {
            match (path.has_camera, path.welcomed) {
                (true, Some(_)) => now - path.heard > patience,
                // A handshake and a greeting take up to three round trips of a long path.
                (true, None) => now - path.dialled > patience * 2.0,
                (false, _) => !path.is_active() || path.is_gone(now),
            }
        })
    }
}
