//! Frames on their way from the disk to the network, paced within the egress granted to them.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use crate::machine::{ConnId, Net};
use crate::quantity::{Rate, Span, Time};
use crate::recording::note::carry;
use crate::recording::{DiskRequest, Key, RecordedFrame};
use crate::unit::Frame;
use crate::wire::Message;

/// Sending may run this far ahead of its pace, so that it need not wake for every unit.
const BURST: Span = Span::ms(4);

/// What one connection is owed.
#[derive(Debug, Default)]
struct Queue {
    /// Frames that have not begun to leave, whether read yet or not.
    frames: usize,
    messages: VecDeque<Message>,
}

/// Connections take turns, unit by unit, so that a long copy starves no reader.
#[derive(Debug)]
pub(super) struct Outbox {
    pub rate: Rate,
    /// Frames being read: whom they are for, and their likely size.
    reading: BTreeMap<(Key, Frame), (Vec<ConnId>, usize)>,
    queues: BTreeMap<ConnId, Queue>,
    /// The size of both.
    bytes: usize,
    served: ConnId,
    /// How many bytes it was ahead of its pace, and when.
    ahead: (usize, Time),
    pub sent_bytes: u64,
}

fn payload(message: &Message) -> usize {
    if let Message::Unit(unit) = message { unit.header.size as usize } else { 0 }
}

impl Outbox {
    pub fn new(rate: Rate) -> Self {
        let (reading, queues, ahead) = Default::default();
        Self { rate, reading, queues, bytes: 0, served: ConnId(0), ahead, sent_bytes: 0 }
    }

    /// How long it will take to send what has been ordered.
    pub fn backlog(&self) -> Span {
        self.rate.time_for(self.bytes)
    }

    /// How many frames a connection has asked for that have not begun to leave.
    pub fn owed(&self, conn: ConnId) -> usize {
        self.queues.get(&conn).map_or(0, |queue| queue.frames)
    }

    /// Whether a connection is kept waiting only by the pace.
    pub fn is_pacing(&self, conn: ConnId) -> bool {
        self.queues.get(&conn).is_some_and(|queue| !queue.messages.is_empty())
    }

    /// Has a frame sent to a connection. Returns the read that this needs, unless one is under way.
    pub fn order(
        &mut self,
        conn: ConnId,
        (key, frame): (&Key, Frame),
        likely_bytes: usize,
    ) -> Option<DiskRequest> {
        self.queues.entry(conn).or_default().frames += 1;
        let (conns, bytes) = self.reading.entry((key.clone(), frame)).or_default();
        conns.push(conn);
        *bytes += likely_bytes;
        self.bytes += likely_bytes;
        (conns.len() == 1).then(|| DiskRequest::Read(key.clone(), frame))
    }

    pub fn on_read(&mut self, key: &Key, frame: &RecordedFrame) {
        for conn in self.end_read(key, frame.frame) {
            if let Some(queue) = self.queues.get_mut(&conn) {
                self.bytes += frame.bytes();
                queue.messages.extend(carry(key, frame));
            }
        }
    }

    /// Returns the connections that were waiting for the frame.
    pub fn on_unreadable(&mut self, key: &Key, frame: Frame) -> Vec<ConnId> {
        let mut conns = self.end_read(key, frame);
        conns.retain(|conn| self.queues.get_mut(conn).map(|queue| queue.frames -= 1).is_some());
        conns
    }

    /// Drops all that is for a connection that has closed.
    pub fn forget(&mut self, conn: ConnId) {
        let dropped = self.queues.remove(&conn).unwrap_or_default().messages;
        self.bytes -= dropped.iter().map(payload).sum::<usize>();
    }

    pub fn send(&mut self, now: Time, net: &mut dyn Net) {
        self.ahead = (self.ahead.0.saturating_sub(self.rate.bytes_in(now - self.ahead.1)), now);
        while self.ahead.0 <= self.rate.bytes_in(BURST)
            && let Some(conn) = self.next_turn()
            && let Some(queue) = self.queues.get_mut(&conn)
            && let Some(message) = queue.messages.pop_front()
        {
            let bytes = payload(&message);
            queue.frames -= usize::from(matches!(message, Message::Recording(_)));
            self.bytes -= bytes;
            self.sent_bytes += bytes as u64;
            self.ahead.0 += bytes;
            self.served = conn;
            net.send(conn, message);
        }
        self.queues.retain(|_, queue| queue.frames > 0 || !queue.messages.is_empty());
    }

    pub fn deadline(&self) -> Time {
        self.next_turn()
            .map_or(Time::NEVER, |_| self.ahead.1 + self.rate.time_for(self.ahead.0) - BURST * 0.5)
    }

    fn next_turn(&self) -> Option<ConnId> {
        let later = self.queues.range((Bound::Excluded(self.served), Bound::Unbounded));
        later
            .chain(&self.queues)
            .find(|(_, queue)| !queue.messages.is_empty())
            .map(|(&conn, _)| conn)
    }

    fn end_read(&mut self, key: &Key, frame: Frame) -> Vec<ConnId> {
        let (conns, bytes) = self.reading.remove(&(key.clone(), frame)).unwrap_or_default();
        self.bytes -= bytes;
        conns
    }
}
