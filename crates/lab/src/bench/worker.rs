//! One thread of the load driver: one socket, and the parties that share it.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};
use panorelay_core::quantity::{Span, Time};
use panorelay_node::socket::{Inbox, Socket};
use panorelay_node::transport::tag_of;

use super::Part;
use super::outbox::Outbox;
use super::party::{Actor, Party};
use super::stage::Stage;
use super::troupe::Troupe;
use super::wheel::{TICK, Wheel};

/// After the end, for viewers' goodbyes to cross their links.
const PARTING: Span = Span::ms(300);
/// After the end, the longest that cameras may take to deliver what they hold.
const LAST_WORDS: Span = Span::secs(5.0);
/// A party with nothing to do still gets a turn this often, which keeps the wheel short.
const LONGEST_REST: Span = Span::ms(250);
/// Small enough that a packet stuck in a link's outage keeps little else alive.
const SLAB_BYTES: usize = 32 << 10;

pub(super) struct Worker<'a> {
    stage: &'a Stage,
    socket: Socket,
    parties: Vec<Party>,
    agenda: Agenda,
    outbox: Outbox,
    slab: BytesMut,
    /// Every packet that the kernel had by then is on its party's link.
    heard: Time,
}

/// Whose turn comes when.
#[derive(Default)]
struct Agenda {
    /// When each party's next turn is. An entry below is stale unless it has this time.
    booked: Vec<Time>,
    wheel: Wheel<Vec<(Time, usize)>>,
    ready: VecDeque<(Time, usize)>,
}

impl Agenda {
    /// Gives a party a turn by `at`, unless it has an earlier one.
    fn book(&mut self, tag: usize, at: Time) {
        if at < self.booked[tag] {
            self.booked[tag] = at;
            self.wheel.at(at).push((at, tag));
        }
    }

    fn next(&mut self, now: Time) -> Option<usize> {
        self.wheel.turn(now, |bucket| self.ready.extend(bucket.drain(..)));
        let mut ready = std::iter::from_fn(|| self.ready.pop_front());
        let (_, tag) = ready.find(|&(at, tag)| self.booked[tag] == at)?;
        self.booked[tag] = Time::NEVER;
        Some(tag)
    }
}

impl<'a> Worker<'a> {
    pub fn new(stage: &'a Stage, Troupe { socket, parties }: Troupe) -> Self {
        let mut agenda = Agenda { booked: vec![Time::NEVER; parties.len()], ..Agenda::default() };
        (0..parties.len()).for_each(|tag| agenda.book(tag, Time(0)));
        Self {
            stage,
            socket,
            parties,
            agenda,
            outbox: Outbox::default(),
            slab: BytesMut::new(),
            heard: Time(0),
        }
    }

    /// Plays its parties from the start of the run until they have finished.
    pub fn run(mut self, end: Time) -> Part {
        let (stage, mut inbox) = (self.stage, Inbox::default());
        while stage.now() < Time(0) && !stage.is_abandoned() {
            stage.sleep_until(Time(0).min(stage.now() + LONGEST_REST));
        }
        let mut busy = Span::ZERO;
        while !stage.is_abandoned() && !self.is_finished(end) {
            let started = stage.now();
            self.outbox.flush(&self.socket, || stage.now());
            // Sending is all that the relays can see, so neither step keeps it waiting for long.
            let more_packets = self.listen(&mut inbox, stage.now() + TICK);
            let more_turns = self.take_turns(stage.now() + TICK);
            busy += stage.now() - started;
            if !more_packets && !more_turns {
                // Packets bear the kernel's time of arrival, so none needs to wake the thread.
                stage.sleep_until(self.outbox.deadline());
            }
        }
        Part { load: busy / (stage.now() - Time(0)), ..self.hand_in() }
    }

    /// Reads until the socket is empty or time is up, and says whether there may be more.
    fn listen(&mut self, inbox: &mut Inbox, until: Time) -> bool {
        loop {
            let (asked, mut answered) = (self.stage.now(), None);
            let more = self.socket.receive(inbox, |packet, waited| {
                let sent = *answered.get_or_insert_with(|| self.stage.now()) - waited;
                self.heard = self.heard.max(sent);
                let tag = tag_of(packet.bytes).map_or(usize::MAX, |tag| tag as usize);
                if let Some(party) = self.parties.get_mut(tag) {
                    self.agenda.book(
                        tag,
                        party.offer(sent, packet.from, keep(&mut self.slab, packet.bytes)),
                    );
                }
            });
            if !more {
                self.heard = self.heard.max(asked);
            }
            if !more || asked >= until {
                return more;
            }
        }
    }

    /// Gives turns until none is due or time is up, and says whether there may be more.
    fn take_turns(&mut self, until: Time) -> bool {
        while let Some(tag) = self.agenda.next(self.heard) {
            let party = &mut self.parties[tag];
            let next = party.turn(self.heard, &mut self.outbox);
            self.agenda.book(tag, next.min(self.heard + LONGEST_REST));
            if let Some(relays) = party.moved() {
                self.stage.note_move(party.actor(), relays);
            }
            if self.stage.now() >= until {
                return true;
            }
        }
        false
    }

    fn is_finished(&self, end: Time) -> bool {
        let done = |party: &Party| match party.actor() {
            Actor::Camera(camera) => camera.is_done(),
            Actor::Viewer(viewer) => viewer.has_left(),
        };
        self.heard > end + PARTING
            && (self.heard > end + LAST_WORDS || self.parties.iter().all(done))
    }

    fn hand_in(self) -> Part {
        let mut part = Part { lateness: self.outbox.lateness, ..Part::default() };
        for mut party in self.parties {
            match party.finish() {
                Actor::Camera(camera) => part.cameras.push(std::mem::take(&mut camera.log)),
                Actor::Viewer(viewer) => part.viewers.push(std::mem::take(&mut viewer.log)),
            }
        }
        part
    }
}

/// Copies a packet to the end of a slab. Memory that is written in order is fetched ahead, where
/// an allocation for each packet would stall on memory that was last used a round trip ago.
fn keep(slab: &mut BytesMut, packet: &[u8]) -> Bytes {
    if slab.capacity() < packet.len() {
        *slab = BytesMut::with_capacity(SLAB_BYTES);
    }
    slab.extend_from_slice(packet);
    slab.split().freeze()
}
