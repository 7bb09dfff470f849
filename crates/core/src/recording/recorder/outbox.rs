//! Frames on their way from the disk to the network, paced into the egress that live video leaves.

use std::collections::{BTreeMap, VecDeque};

use crate::machine::{ConnId, Net};
use crate::quantity::{Rate, Span, Time};
use crate::recording::note::carry;
use crate::recording::{DiskRequest, Key, RecordedFrame};
use crate::unit::Frame;
use crate::wire::Message;

/// Of the egress that live video leaves, the share used. The rest is its room to grow.
const SHARE_OF_SPARE: f64 = 0.6;
/// The share of all egress used however busy the relay, or a full one would never repair.
const LEAST_SHARE: f64 = 0.02;
/// Sending may run this far ahead of its pace, so that it need not wake for every unit.
const BURST: Span = Span::ms(2);
/// Repair queues only this much, so that frames which a camera waits for are not behind it.
const BACKLOG: Span = Span::ms(100);

#[derive(Debug)]
pub(super) struct Outbox {
    capacity: Rate,
    rate: Rate,
    /// Frames being read: whom they are for, and their likely size.
    reading: BTreeMap<(Key, Frame), (Vec<ConnId>, usize)>,
    queue: VecDeque<(ConnId, Message)>,
    /// The size of both.
    bytes: usize,
    /// How many messages and reads each connection has here.
    owed: BTreeMap<ConnId, usize>,
    free: Time,
    pub sent_bytes: u64,
}

fn payload(message: &Message) -> usize {
    if let Message::Unit(unit) = message { unit.header.size as usize } else { 0 }
}

impl Outbox {
    pub fn new(capacity: Rate) -> Self {
        Self {
            capacity,
            rate: capacity * SHARE_OF_SPARE,
            reading: BTreeMap::new(),
            queue: VecDeque::new(),
            bytes: 0,
            owed: BTreeMap::new(),
            free: Time::default(),
            sent_bytes: 0,
        }
    }

    pub fn set_live_egress(&mut self, live: Rate) {
        self.rate = ((self.capacity - live) * SHARE_OF_SPARE).max(self.capacity * LEAST_SHARE);
    }

    pub fn has_room_for_repair(&self) -> bool {
        self.bytes <= self.rate.bytes_in(BACKLOG)
    }

    /// How many frames a connection has asked for that have not begun to leave.
    pub fn owed(&self, conn: ConnId) -> usize {
        self.owed.get(&conn).copied().unwrap_or(0)
    }

    /// Has a frame sent to a connection. Returns the read that this needs, unless one is under way.
    pub fn order(
        &mut self,
        conn: ConnId,
        (key, frame): (&Key, Frame),
        likely_bytes: usize,
    ) -> Option<DiskRequest> {
        *self.owed.entry(conn).or_default() += 1;
        let (conns, bytes) = self.reading.entry((key.clone(), frame)).or_default();
        conns.push(conn);
        *bytes += likely_bytes;
        self.bytes += likely_bytes;
        (conns.len() == 1).then(|| DiskRequest::Read(key.clone(), frame))
    }

    pub fn on_read(&mut self, key: &Key, frame: &RecordedFrame) {
        for conn in self.end_read(key, frame.frame) {
            self.bytes += frame.bytes();
            self.queue.extend(carry(key, frame).map(|message| (conn, message)));
        }
    }

    /// Returns the connections that were waiting for the frame.
    pub fn on_unreadable(&mut self, key: &Key, frame: Frame) -> Vec<ConnId> {
        let conns = self.end_read(key, frame);
        conns.iter().for_each(|&conn| self.repay(conn));
        conns
    }

    /// Drops all that is for a connection that has closed.
    pub fn forget(&mut self, conn: ConnId) {
        if self.owed.remove(&conn).is_some() || self.queue.front().is_some_and(|(c, _)| *c == conn)
        {
            let dropped = self.queue.iter().filter(|(to, _)| *to == conn);
            self.bytes -= dropped.map(|(_, message)| payload(message)).sum::<usize>();
            self.queue.retain(|(to, _)| *to != conn);
        }
    }

    pub fn send(&mut self, now: Time, net: &mut dyn Net) {
        self.free = self.free.max(now - BURST);
        while self.free <= now + BURST
            && let Some((conn, message)) = self.queue.pop_front()
        {
            let bytes = payload(&message);
            if bytes == 0 {
                self.repay(conn);
            }
            self.bytes -= bytes;
            self.sent_bytes += bytes as u64;
            self.free += self.rate.time_for(bytes);
            net.send(conn, message);
        }
    }

    pub fn deadline(&self) -> Time {
        if self.queue.is_empty() { Time::NEVER } else { self.free }
    }

    fn end_read(&mut self, key: &Key, frame: Frame) -> Vec<ConnId> {
        let (mut conns, bytes) = self.reading.remove(&(key.clone(), frame)).unwrap_or_default();
        self.bytes -= bytes;
        conns.retain(|conn| self.owed.contains_key(conn));
        conns
    }

    fn repay(&mut self, conn: ConnId) {
        match self.owed.get_mut(&conn) {
            Some(owed @ 2..) => *owed -= 1,
            _ => drop(self.owed.remove(&conn)),
        }
    }
}
