//! One thread of the load driver: one socket, and the clients that share it.

use std::iter::Cycle;
use std::slice::Iter;

use panorelay_node::socket::RecvBuffer;
use panorelay_node::transport::{Packet, tag_of};
use panorelay_proto::prefetch::prefetch;
use panorelay_proto::units::{Time, TimeDelta};

use super::client::{Actor, ShapedClient};
use super::event_queue::{EventQueue, PendingPacket};
use super::outbox::{Bucket, Outbox};
use super::part::Part;
use super::run_state::RunState;
use super::wheel::TICK;
use super::worker_clients::SharedLinks;
use crate::link::MTU_BYTES;

/// How long after the end the viewers' closing packets get to cross their links.
pub(super) const CLOSE_TIME: TimeDelta = TimeDelta::ms(300);
/// After the end, the longest that cameras may take to deliver what they hold.
const FLUSH_TIMEOUT: TimeDelta = TimeDelta::secs(5.0);
/// An idle client is still polled this often, which keeps the timer wheel short.
pub(super) const LONGEST_REST: TimeDelta = TimeDelta::ms(250);
/// The driver's priority. When cores are short it goes first: a starved relay sheds tiles, and the
/// figures show it, but a starved driver leaves no figures at all.
pub(super) const NICENESS: i32 = -5;
/// Waking a thread costs as much as sending several packets. So a thread of viewers sends what is due
/// only this often, and its packets count as late by as much. One with a camera wakes at every tick,
/// because a relay learns an uplink's rate from the spacing of its packets.
const REST: TimeDelta = TimeDelta::ms(1);
/// In a run with this many viewers, where CPU counts for more than half a millisecond, it is twice that.
const MANY_VIEWERS: usize = 500;

pub(super) struct Worker<'a> {
    run_state: &'a RunState,
    clients: Vec<ShapedClient>,
    shared: SharedLinks,
    event_queue: EventQueue,
    outbox: &'a Outbox,
    /// An endless cycle of all threads' outboxes. After each flush of its own, the thread checks
    /// the next for a stall.
    others: Cycle<Iter<'a, Outbox>>,
    /// What the last polls sent. It goes to the outbox together, under one lock.
    written: Bucket,
    /// Spare packet buffers. The last was used a moment ago, so it is in the CPU cache.
    spare: Vec<Vec<u8>>,
    /// Every packet that the kernel had received by this time has been put on its client's link.
    heard: Time,
}

impl<'a> Worker<'a> {
    /// A worker for the clients whose outbox has this index.
    pub fn new(
        run_state: &'a RunState,
        outboxes: &'a [Outbox],
        place: usize,
        clients: Vec<ShapedClient>,
        shared: SharedLinks,
    ) -> Self {
        let mut others = outboxes.iter().cycle();
        let outbox = others.nth(place).expect("each group has an outbox");
        let event_queue = EventQueue::new(clients.iter().map(ShapedClient::leeway));
        Self {
            run_state,
            clients,
            shared,
            event_queue,
            outbox,
            others,
            written: Bucket::default(),
            spare: Vec::new(),
            heard: Time(0),
        }
    }

    /// Runs the thread's clients from the start of a run of so many `viewers` until they have finished.
    pub fn run(mut self, end: Time, viewers: usize) -> Part {
        let (run_state, mut inbox) = (self.run_state, RecvBuffer::default());
        // Raising the priority takes a privilege, and a run can do without.
        rustix::process::nice(NICENESS).ok();
        while run_state.now() < Time(0) && !run_state.is_abandoned() {
            run_state.sleep_until(Time(0).min(run_state.now() + LONGEST_REST));
        }
        let has_camera =
            self.clients.iter().any(|client| matches!(client.actor(), Actor::Camera(_)));
        let rest = if viewers >= MANY_VIEWERS { REST * 2.0 } else { REST };
        let rest = if has_camera { TimeDelta::ZERO } else { rest - TICK };
        let (mut busy, mut next_flush) = (TimeDelta::ZERO, Time(0));
        while !run_state.is_abandoned() && !self.is_finished(end) {
            let started = run_state.now();
            if started >= next_flush {
                next_flush = self.outbox.flush(|| run_state.now(), rest);
                let other = self.others.next().expect("the cycle is endless");
                other.flush_if_stalled(|| run_state.now());
            }
            // Sending is all that the relays can see, so neither step keeps it waiting for long.
            let more_packets = self.listen(&mut inbox, run_state.now() + TICK);
            let more_polls = self.poll_clients(run_state.now() + TICK);
            self.outbox.take(&mut self.written);
            busy += run_state.now() - started;
            if !more_packets && !more_polls {
                // Packets bear the kernel's time of arrival, so none needs to wake the thread.
                run_state.sleep_until(next_flush);
            }
        }
        Part { load: busy / (run_state.now() - Time(0)), ..self.hand_in() }
    }

    /// Reads until the socket is empty or time is up, and says whether there may be more.
    fn listen(&mut self, inbox: &mut RecvBuffer, until: Time) -> bool {
        loop {
            let asked = self.run_state.now();
            let more = self.outbox.socket.receive(inbox, |batch| {
                let answered = self.run_state.now();
                let tag = |packet: &Packet<'_>| {
                    tag_of(packet.bytes).map_or(usize::MAX, |tag| tag as usize)
                };
                batch.iter().for_each(|(packet, _)| self.event_queue.prefetch(tag(packet)));
                for (packet, waited) in batch {
                    let (sent, from) = (answered - *waited, packet.from);
                    let mut bytes =
                        self.spare.pop().unwrap_or_else(|| Vec::with_capacity(MTU_BYTES));
                    self.spare.last().into_iter().for_each(|next| prefetch(&next[..]));
                    packet.bytes.clone_into(&mut bytes);
                    let leaves = self.shared.admit(tag(packet), sent, bytes.len());
                    self.event_queue.post(tag(packet), PendingPacket { sent, from, bytes, leaves });
                    self.heard = self.heard.max(sent);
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

    /// Polls clients until none is due or time is up, and says whether there may be more.
    fn poll_clients(&mut self, until: Time) -> bool {
        while let Some(tag) = self.event_queue.next(self.heard) {
            self.clients[tag].prefetch();
            if let Some(upcoming) = self.event_queue.upcoming() {
                prefetch(&self.clients[upcoming]);
                prefetch(&self.event_queue.packets(upcoming)[..]);
            }
            let client = &mut self.clients[tag];
            self.event_queue.packets(tag).drain(..).for_each(|packet| client.offer(packet));
            let next = client.poll(self.heard, &mut self.written, &mut self.spare);
            self.event_queue.book(tag, next.min(self.heard + LONGEST_REST));
            if let Some(relays) = client.moved() {
                self.run_state.note_move(client.actor(), relays);
            }
            if self.run_state.now() >= until {
                return true;
            }
        }
        false
    }

    fn is_finished(&self, end: Time) -> bool {
        let done = |client: &ShapedClient| match client.actor() {
            Actor::Camera(camera) => camera.is_done(),
            Actor::Viewer(viewer) => viewer.has_left(),
        };
        self.heard > end + CLOSE_TIME
            && (self.heard > end + FLUSH_TIMEOUT || self.clients.iter().all(done))
    }

    fn hand_in(self) -> Part {
        let mut part = Part::default();
        for mut client in self.clients {
            match client.finish() {
                Actor::Camera(camera) => part.cameras.push(std::mem::take(&mut camera.log)),
                Actor::Viewer(viewer) => part.viewers.push(std::mem::take(&mut viewer.log)),
            }
        }
        part
    }
}
