//! A client's connections to recorders. Each is dialled when first needed, so a relay that has no
//! part in a request costs nothing, even if it is down.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use panorelay_proto::access::Right;
use panorelay_proto::machine::{ConnId, Event, Listener, Net};
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::recording::{
    Deleted, Found, ListRequest, ListSource, Listed, RecorderHello, RecorderMessage,
};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Message, Reason, Refusal};

use crate::request::{AdminError, Request};

/// A relay that owes an answer and says nothing for this long is passed over for others.
pub(crate) const TIMEOUT: TimeDelta = TimeDelta::ms(3000);
/// If no other will do, it is dialled again, until it has timed out this often without giving a frame.
const MAX_TIMEOUTS: u32 = 5;
/// How often a client looks for silence, and tries again what has failed.
pub(crate) const TICK: TimeDelta = TimeDelta::ms(200);
/// A relay that hangs up this often in the middle of an answer is taken to be down.
const MAX_HANG_UPS: u32 = 3;

/// A `List` or a `Delete`. Its serial tells its answers from those to an earlier one.
#[derive(Clone, Debug)]
pub(crate) struct Question {
    serial: u64,
    message: RecorderMessage,
}

#[derive(Debug)]
pub(crate) enum Answer {
    Listed(Vec<Found>, Box<Listed>),
    Deleted(Deleted),
}

/// How something that is asked of a relay stands.
pub(crate) enum Reply<T> {
    Waiting,
    Down,
    Done(T),
}

/// One relay that is being talked to. It is asked one question at a time.
#[derive(Debug)]
struct Link {
    address: SocketAddr,
    /// Who is there. That of an entry is known once it has answered.
    relay: Option<RelayId>,
    conn: Option<ConnId>,
    hang_ups: u32,
    /// Whether it has said anything on this connection, and whether it has finished an answer.
    has_spoken: bool,
    has_answered: bool,
    /// When it last spoke, or began to owe an answer.
    heard: Time,
    question: Option<Question>,
    found: Vec<Found>,
    /// Its latest answer with the question's serial, until that is taken.
    answer: Option<(u64, Answer)>,
}

impl Link {
    fn new(now: Time, address: SocketAddr, relay: Option<RelayId>, question: Question) -> Self {
        let (conn, hang_ups, has_spoken, has_answered, found, answer) = Default::default();
        let (heard, question) = (now, Some(question));
        Self {
            address,
            relay,
            conn,
            hang_ups,
            has_spoken,
            has_answered,
            heard,
            question,
            found,
            answer,
        }
    }

    fn dial(&mut self, hello: &RecorderHello, net: &mut dyn Net) {
        let conn = *self.conn.insert(net.dial_listener(self.address, Listener::Recorder));
        RecorderMessage::Hello(hello.clone()).send(conn, net);
        self.question.iter().for_each(|question| question.message.clone().send(conn, net));
    }

    /// Its question is put again on a new connection.
    fn on_hang_up(&mut self) {
        self.hang_ups += u32::from(self.has_spoken);
        (self.conn, self.has_spoken, self.has_answered, self.found) = Default::default();
    }
}

/// Every connection of one client, and what it has learned of the cluster.
pub(crate) struct Links {
    hello: RecorderHello,
    links: Vec<Link>,
    /// The relays that have been given up. Only [`Self::retry`] has them dialled again.
    down: BTreeSet<RelayId>,
    /// The addresses that were given up for silence and may be only slow, and who is there if known.
    slow: BTreeMap<SocketAddr, Option<RelayId>>,
    timeouts: BTreeMap<SocketAddr, u32>,
    /// Why a relay last said no.
    refusal: Option<Refusal>,
    last_serial: u64,
    /// Every member that any relay has named.
    pub members: BTreeMap<RelayId, Member>,
    pub refused: BTreeMap<RelayId, Refusal>,
    pub wall_clocks_ms: BTreeMap<RelayId, u64>,
}

impl Links {
    /// The entries are dialled at the first [`Self::tick`].
    pub fn new(now: Time, request: &Request) -> Self {
        let mut links = Self {
            hello: RecorderHello::new(request.token.clone(), Right::Read, request.call.clone()),
            links: Vec::new(),
            down: BTreeSet::new(),
            slow: BTreeMap::new(),
            timeouts: BTreeMap::new(),
            refusal: None,
            last_serial: 0,
            members: BTreeMap::new(),
            refused: BTreeMap::new(),
            wall_clocks_ms: BTreeMap::new(),
        };
        let entry = |&address| Link::new(now, address, None, links.greeting());
        links.links = request.entries.iter().map(entry).collect();
        links
    }

    pub fn question(&mut self, message: RecorderMessage) -> Question {
        self.last_serial += 1;
        Question { serial: self.last_serial, message }
    }

    /// Asks only who answers, and which members it knows.
    fn greeting(&self) -> Question {
        let all = ListRequest::new(ListSource::Disk, self.hello.call.clone());
        Question {
            serial: 0,
            message: RecorderMessage::List(ListRequest { limit: Some(0), ..all }),
        }
    }

    /// Puts a question to a relay. Call it again for as long as it is [`Reply::Waiting`].
    pub fn ask(
        &mut self,
        now: Time,
        relay: RelayId,
        question: &Question,
        net: &mut dyn Net,
    ) -> Reply<Answer> {
        let Some(link) = self.links.iter_mut().find(|link| link.relay == Some(relay)) else {
            return self.dial(now, relay, question.clone(), net);
        };
        if let Some((_, answer)) = link.answer.take_if(|(serial, _)| *serial == question.serial) {
            return Reply::Done(answer);
        }
        if let (None, Some(conn)) = (&link.question, link.conn) {
            question.message.clone().send(conn, net);
            (link.question, link.heard) = (Some(question.clone()), now);
        }
        Reply::Waiting
    }

    fn dial(
        &mut self,
        now: Time,
        relay: RelayId,
        question: Question,
        net: &mut dyn Net,
    ) -> Reply<Answer> {
        let Some(member) = self.members.get(&relay).filter(|_| !self.down.contains(&relay)) else {
            return Reply::Down;
        };
        let mut link = Link::new(now, member.recorder(), Some(relay), question);
        link.dial(&self.hello, net);
        self.links.push(link);
        Reply::Waiting
    }

    /// Any relay that answers and `will_do`. If none has yet, all that would do are dialled at once,
    /// so that a dead one adds no wait. If none is left, those that timed out are tried again.
    pub fn any(
        &mut self,
        now: Time,
        will_do: impl Fn(RelayId) -> bool,
        net: &mut dyn Net,
    ) -> Reply<RelayId> {
        let idle = self.links.iter().filter(|link| link.question.is_none());
        if let Some(relay) = idle.filter_map(|link| link.relay).find(|&relay| will_do(relay)) {
            return Reply::Done(relay);
        }
        self.greet(now, &will_do, net);
        let may_answer = self.links.iter().any(|link| link.relay.is_none_or(&will_do));
        let is_waiting = may_answer || self.refusal.is_none() && self.retry(now, will_do);
        if is_waiting { Reply::Waiting } else { Reply::Down }
    }

    /// Whether a relay that has timed out is worth another try.
    pub fn can_retry(&self) -> bool {
        !self.slow.is_empty()
    }

    /// Lets those relays be dialled again that have timed out and `will_do`. Returns whether there are any.
    pub fn retry(&mut self, now: Time, will_do: impl Fn(RelayId) -> bool) -> bool {
        let slow = Vec::from_iter(self.slow.extract_if(.., |_, relay| relay.is_none_or(&will_do)));
        for &(address, relay) in &slow {
            match relay {
                Some(relay) => _ = self.down.remove(&relay),
                None => self.links.push(Link::new(now, address, None, self.greeting())),
            }
        }
        !slow.is_empty()
    }

    /// Notes that a read has advanced by a frame, so that a long one outlasts many short stalls.
    pub fn on_progress(&mut self) {
        for link in self.links.iter().filter(|link| link.has_answered) {
            self.timeouts.remove(&link.address);
        }
    }

    /// Dials those members that `will_do`, and have not been yet.
    fn greet(&mut self, now: Time, will_do: impl Fn(RelayId) -> bool, net: &mut dyn Net) {
        let untried = self.members.keys().filter(|&&it| will_do(it) && self.link(it).is_none());
        for relay in Vec::from_iter(untried.copied()) {
            self.dial(now, relay, self.greeting(), net);
        }
    }

    /// Asks every member for its own member list. Returns whether any has yet to answer.
    pub fn seek_members(&mut self, now: Time, net: &mut dyn Net) -> bool {
        self.greet(now, |_| true, net);
        self.links.iter().any(|link| !link.has_answered)
    }

    /// Why no relay is left.
    pub fn failure(&self) -> AdminError {
        self.refusal.clone().map_or(AdminError::NoAnswer, AdminError::Refused)
    }

    fn link(&self, relay: RelayId) -> Option<&Link> {
        self.links.iter().find(|link| link.relay == Some(relay))
    }

    /// The connection on which a relay has answered, if that is still open.
    pub fn conn_of(&self, relay: RelayId) -> Option<ConnId> {
        self.link(relay).filter(|link| link.has_answered)?.conn
    }

    /// Whether a relay has said anything on its present connection.
    pub fn has_spoken(&self, relay: RelayId) -> bool {
        self.link(relay).is_some_and(|link| link.has_spoken)
    }

    /// Takes in an event. Returns a message that is no part of an answer, with its sender.
    pub fn handle(
        &mut self,
        now: Time,
        conn: ConnId,
        event: Event<'_>,
        net: &mut dyn Net,
    ) -> Option<(RelayId, Message)> {
        let at = self.links.iter().position(|link| link.conn == Some(conn))?;
        let link = &mut self.links[at];
        match event {
            Event::Closed if link.question.is_none() => _ = self.links.remove(at),
            // A relay that is still reading its disk hangs up, and is dialled again.
            Event::Closed if link.hang_ups < MAX_HANG_UPS => link.on_hang_up(),
            Event::Closed => self.give_up(conn, net),
            Event::Message(Message::Refused(refusal)) => {
                // One relay's refusal may be its own fault, as with a wrong clock.
                self.refusal = Some(refusal.clone());
                if refusal.reason != Reason::Full || link.relay.is_some() {
                    self.refused.extend(link.relay.map(|relay| (relay, refusal)));
                    self.give_up(conn, net);
                }
            }
            Event::Message(message) => {
                (link.heard, link.has_spoken) = (now, true);
                let Message::Recording(note) = message else {
                    return link.relay.zip(Some(message));
                };
                return self.on_note(at, *note, net);
            }
            Event::Opened | Event::Datagram(_) => {}
        }
        None
    }

    fn on_note(
        &mut self,
        at: usize,
        note: RecorderMessage,
        net: &mut dyn Net,
    ) -> Option<(RelayId, Message)> {
        let link = &mut self.links[at];
        match note {
            RecorderMessage::Elsewhere { address } if link.relay.is_none() => {
                net.close(link.conn?);
                (link.address, link.has_spoken) = (address, false);
                link.dial(&self.hello, net);
            }
            RecorderMessage::Found(found) if found.manifest.is_valid() => link.found.push(found),
            // To leave the take out would make the listing short.
            RecorderMessage::Found(_) => self.give_up(self.links[at].conn?, net),
            RecorderMessage::Listed(listed) => self.on_listed(at, listed, net),
            RecorderMessage::Deleted(deleted) => {
                link.has_answered = true;
                link.answer = Some((link.question.take()?.serial, Answer::Deleted(deleted)));
            }
            note => return link.relay.zip(Some(note.into())),
        }
        None
    }

    fn on_listed(&mut self, at: usize, mut listed: Listed, net: &mut dyn Net) {
        for member in listed.members.drain(..) {
            self.members.entry(member.id).or_insert(member);
        }
        self.wall_clocks_ms.insert(listed.relay, listed.wall_clock_ms);
        // An entry may turn out to be a relay that has a link already, and an address may be reused.
        let is_new = self.link(listed.relay).is_none();
        let link = &mut self.links[at];
        if link.relay.map_or(is_new, |expected| expected == listed.relay) {
            (link.relay, link.has_answered) = (Some(listed.relay), true);
            let answer = Answer::Listed(std::mem::take(&mut link.found), Box::new(listed));
            link.answer = link.question.take().map(|question| (question.serial, answer));
        } else if let Some(conn) = link.conn {
            self.give_up(conn, net);
        }
    }

    /// Hangs up, and takes the relay to be down from now on.
    pub fn give_up(&mut self, conn: ConnId, net: &mut dyn Net) {
        self.drop_links(net, |link| link.conn == Some(conn));
    }

    pub fn close_all(&mut self, net: &mut dyn Net) {
        self.drop_links(net, |_| true);
    }

    fn drop_links(&mut self, net: &mut dyn Net, is_dead: impl Fn(&Link) -> bool) {
        for link in self.links.extract_if(.., |link| is_dead(link)) {
            link.conn.into_iter().for_each(|conn| net.close(conn));
            self.down.extend(link.relay);
        }
    }

    /// Dials those that have hung up, and gives up on those that owe an answer or a frame in silence.
    pub fn tick(&mut self, now: Time, owes_frame: impl Fn(RelayId) -> bool, net: &mut dyn Net) {
        for link in &mut self.links {
            if link.question.is_none() && !link.relay.is_some_and(&owes_frame) {
                link.heard = now;
            } else if link.conn.is_none() {
                link.dial(&self.hello, net);
            }
        }
        let is_silent = |link: &Link| now - link.heard > TIMEOUT;
        for link in self.links.iter().filter(|link| is_silent(link)) {
            let timeouts = self.timeouts.entry(link.address).or_default();
            *timeouts += 1;
            if *timeouts < MAX_TIMEOUTS {
                self.slow.insert(link.address, link.relay);
            }
        }
        self.drop_links(net, is_silent);
    }
}
