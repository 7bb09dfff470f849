//! A camera's search for homes, among candidates of which some may be dead.

use std::collections::BTreeMap;

use panorelay_proto::access::Ticket;
use panorelay_proto::machine::{ConnId, Event, Net};
use panorelay_proto::member::{Endpoint, RelayId};
use panorelay_proto::quantity::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Hello, Message};

use super::Config;
use super::home::Home;
use crate::dialer::Dialer;

/// A candidate that has not answered by now is still waited for, but the next is tried as well.
const HOPE_FOR: TimeDelta = TimeDelta::ms(250);
/// Before a take has begun, one that has not shaken hands gets only this long. All are about equally
/// far, so the better still answer first, and the dead cost a far camera no round trip.
const FIRST_HOPE_FOR: TimeDelta = TimeDelta::ms(40);
/// After this long it is given up.
const GIVE_UP_AFTER: TimeDelta = TimeDelta::ms(1500);
/// A relay is tried again no sooner than this, and after those that have not been tried lately.
const RETRY_AFTER: TimeDelta = TimeDelta::ms(500);
const LATELY: TimeDelta = TimeDelta::ms(10_000);
/// With no sound home for this long, the candidates may all be gone, and new ones are asked for.
const ASK_AGAIN_AFTER: TimeDelta = TimeDelta::ms(2000);
/// The most candidates kept.
const MAX_CANDIDATES: usize = 16;

pub(super) struct Search {
    pub ticket: Option<Ticket>,
    hello: Hello,
    dialer: Dialer,
    candidates: Vec<Endpoint>,
    trials: Vec<Trial>,
    tried: BTreeMap<RelayId, Time>,
}

struct Trial {
    conn: ConnId,
    place: Endpoint,
    /// When it was dialled, or else opened.
    since: Time,
    insist: bool,
    is_open: bool,
    /// Whether its relay has said that it is cut off from the others.
    alone: bool,
}

impl Trial {
    fn new(now: Time, conn: ConnId, place: Endpoint) -> Self {
        Self { conn, place, since: now, insist: false, is_open: false, alone: false }
    }
}

/// A relay that has agreed to be a home.
pub(super) struct Found {
    pub place: Endpoint,
    /// Whether it is cut off from the others.
    pub alone: bool,
}

impl Search {
    pub fn new(now: Time, config: &Config) -> Self {
        // If the camera has restarted, its viewers are waiting.
        let mut dialer = Dialer::new(now, config.entries.clone());
        dialer.hurry(now, Rate::UNLIMITED);
        Self {
            ticket: None,
            hello: Hello::new(&config.call, &config.token),
            dialer,
            candidates: Vec::new(),
            trials: Vec::new(),
            tried: BTreeMap::new(),
        }
    }

    /// Takes the candidates that came on `conn`. If that is to one of the best two, it is kept.
    pub fn on_candidates(
        &mut self,
        now: Time,
        conn: ConnId,
        mut places: Vec<Endpoint>,
        net: &mut dyn Net,
    ) {
        places.truncate(MAX_CANDIDATES);
        self.tried.retain(|&relay, _| places.iter().any(|place| place.relay == relay));
        let address = self.dialer.address(conn);
        if let Some(place) = places.iter().take(2).find(|place| Some(place.address) == address) {
            self.dialer.pass(conn, net);
            self.tried.insert(place.relay, now);
            self.trials.push(Trial { is_open: true, ..Trial::new(now, conn, place.clone()) });
        }
        self.candidates = places;
        self.dialer.shut(net);
    }

    /// Whether there are more candidates than homes.
    pub fn has_choice(&self) -> bool {
        self.candidates.len() > 2
    }

    /// Puts a relay at the back of the queue.
    pub fn pass_over(&mut self, now: Time, relay: RelayId) {
        self.tried.insert(relay, now);
    }

    /// Tries candidates until, with those of `homes` that are sound, there may be two. A take that
    /// is `running` goes even to a busy relay.
    pub fn seek(&mut self, now: Time, homes: &[Home], running: bool, net: &mut dyn Net) {
        let sound = homes.iter().filter(|home| home.is_sound(now)).count();
        let is_over = |trial: &mut Trial| sound >= 2 || now - trial.since > GIVE_UP_AFTER;
        self.trials.extract_if(.., is_over).for_each(|trial| net.close(trial.conn));
        let is_cut_off = !homes.iter().any(|home| home.is_there(now));
        // A home that has fallen silent alone is most likely dead, so another is tried beside it.
        let is_doubtful = |place: &Endpoint| {
            !is_cut_off && homes.iter().any(|home| home.place.relay == place.relay)
        };
        let is_hope = |trial: &&Trial| {
            let timeout = if running || trial.is_open { HOPE_FOR } else { FIRST_HOPE_FOR };
            now - trial.since < timeout && (trial.is_open || !is_doubtful(&trial.place))
        };
        while sound + self.trials.iter().filter(is_hope).count() < 2
            && let Some(place) = self.next(now, homes, is_cut_off)
        {
            let insist = self.tried.insert(place.relay, now).is_some() || running;
            self.trials.push(Trial { insist, ..Trial::new(now, net.dial(place.address), place) });
        }
        if is_cut_off {
            self.dialer.dial(now + ASK_AGAIN_AFTER);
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
        let trial = self.trials.iter().position(|trial| trial.conn == conn);
        match (event, trial) {
            (Event::Opened, Some(index)) => {
                (self.trials[index].is_open, self.trials[index].since) = (true, now);
                let Trial { place: Endpoint { relay, .. }, insist, .. } = self.trials[index];
                net.send(conn, self.greeting(insist));
                let is_twin = |it: &mut Trial| it.place.relay == relay && it.conn != conn;
                self.trials.extract_if(.., is_twin).for_each(|twin| net.close(twin.conn));
            }
            (Event::Message(Message::Welcome { relay }), Some(index)) => {
                let Trial { place, alone, .. } = self.trials.remove(index);
                return Some(Found { place: Endpoint { relay: *relay, ..place }, alone });
            }
            (Event::Message(Message::Alone { alone }), Some(index)) => {
                self.trials[index].alone = *alone
            }
            (Event::Message(Message::Leave) | Event::Closed, Some(index)) => {
                net.close(self.trials.remove(index).conn);
            }
            // Asking twice does no harm, so the dialer goes on knocking until there is an answer.
            (Event::Opened, None) if self.dialer.owns(conn) => net.send(conn, self.greeting(false)),
            (Event::Closed, None) if self.dialer.owns(conn) => self.dialer.give_up(now, conn, net),
            _ => {}
        }
        None
    }

    pub fn stop(&mut self, net: &mut dyn Net) {
        self.trials.drain(..).for_each(|trial| net.close(trial.conn));
        self.dialer.shut(net);
    }

    /// The best candidate that has not been tried lately, or else the one tried longest ago.
    /// A camera that is cut off tries again sooner, since each unanswered handshake slows down.
    fn next(&self, now: Time, homes: &[Home], is_cut_off: bool) -> Option<Endpoint> {
        let retry_after = if is_cut_off { HOPE_FOR } else { RETRY_AFTER };
        let tried =
            |place: &Endpoint| self.tried.get(&place.relay).filter(|&&at| now - at < LATELY);
        let is_free = |place: &&Endpoint| {
            !homes.iter().any(|home| home.place.relay == place.relay && home.is_there(now))
                && (is_cut_off || self.trials.iter().all(|trial| trial.place.relay != place.relay))
                && tried(place).is_none_or(|&at| now - at >= retry_after)
        };
        self.candidates.iter().filter(is_free).min_by_key(|place| tried(place)).cloned()
    }

    fn greeting(&self, insist: bool) -> Message {
        Message::Publish { hello: self.hello.clone(), insist, ticket: self.ticket.clone() }
    }
}
