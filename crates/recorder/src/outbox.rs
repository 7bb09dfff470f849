//! Frames on their way from the disk to the network, paced within the relay's egress.
//!
//! As with a class in HTB (Linux `tc-htb`), there is an assured bitrate, here called the claim, and a
//! ceiling. What is sent within the claim goes ahead of viewers' tiles, and the rest behind them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::recording::{Key, RecordedFrame, RecorderMessage};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Message, Piece};

use crate::disk::DiskRequest;
use crate::params::params;

/// A unit is sent in pieces of one burst each. A piece fills at least one packet.
const MIN_PIECE_BYTES: usize = 1200;
/// A piece is small enough for any socket's buffer.
const MAX_PIECE_BYTES: usize = 64 << 10;
/// Packet headers, as a share of what the packets carry.
const HEADER_SHARE: f64 = 0.045;
/// The header of one piece.
const MESSAGE_OVERHEAD_BYTES: usize = 42;
/// A digest is paced as this part of its frame, since reading and hashing that must have a limit too.
const DIGEST_DIVISOR: usize = 4;
/// A frame of the archive is taken for one of 8K until it has come.
const ARCHIVED_FRAME_BYTES: usize = 256 << 10;

/// When the relay's egress will next have room for the recorder.
#[derive(Clone, Copy, Debug, Default)]
pub struct EgressGates {
    /// For what it sends within its claim.
    pub claimed: Time,
    /// For what it sends beyond its claim.
    pub idle: Time,
}

/// Where a frame is read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Source {
    Disk,
    Archive,
}

/// A token bucket that may go into debt by one piece.
#[derive(Debug)]
struct TokenBucket {
    rate: Rate,
    bytes: f64,
}

impl TokenBucket {
    fn refill(&mut self, elapsed: TimeDelta, depth: TimeDelta) {
        let bytes_in = |span: TimeDelta| self.rate.0 as f64 / 8.0 * span.as_secs();
        self.bytes = (self.bytes + bytes_in(elapsed)).min(bytes_in(depth));
    }

    /// How long it takes to get out of debt.
    fn wait(&self) -> TimeDelta {
        self.rate.time_for(-self.bytes.min(0.0) as usize)
    }
}

/// What is waiting to be sent on one connection.
#[derive(Debug, Default)]
struct Queue {
    /// Frames that have not begun to leave, whether read yet or not.
    frames: usize,
    messages: VecDeque<Message>,
    /// The size of its messages, and the likely size of its frames that are being read.
    bytes: usize,
    /// For a reader, the connection that stands for all readers of its call.
    lane: Option<ConnId>,
    /// The number of its last turn.
    served_at: u64,
    /// The frames being read of which it wants only digests, and those that wait to be hashed.
    wants_digest: BTreeSet<(Key, Frame)>,
    to_hash: VecDeque<(Key, RecordedFrame)>,
}

impl Queue {
    fn is_ready(&self) -> bool {
        !self.messages.is_empty() || !self.to_hash.is_empty()
    }

    /// The next message, and for how many bytes it stands.
    fn pop(&mut self) -> Option<(Message, usize)> {
        let Some((key, whole)) = self.to_hash.pop_front() else {
            let message = self.messages.pop_front()?;
            let bytes = payload(&message);
            return Some((message, bytes));
        };
        let note = RecorderMessage::Digest { key, frame: whole.frame, digest: whole.digest() };
        Some((note.into(), whole.bytes() / DIGEST_DIVISOR))
    }
}

/// Connections take turns, piece by piece, so that a long copy starves no reader. All readers of one
/// call have one turn.
#[derive(Debug)]
pub(crate) struct Outbox {
    pub gates: EgressGates,
    /// The relay's egress limit.
    pub capacity: Rate,
    ceiling: TokenBucket,
    claim: TokenBucket,
    refilled_at: Time,
    /// Whether anything was left to send at `refilled_at`.
    was_waiting: bool,
    /// The recent peak of the bitrate at which it has sent.
    pub throughput: Rate,
    /// `sent_bytes` when `throughput` was last measured, and when that was.
    measured: (u64, Time),
    /// Frames being read: whom they are for, and the size that each expects.
    reading: BTreeMap<(Source, Key, Frame), Vec<(ConnId, usize)>>,
    queues: BTreeMap<ConnId, Queue>,
    served: ConnId,
    turns: u64,
    pub sent_bytes: u64,
    /// How many frames have ever been ordered, by which replication jobs take turns.
    pub ordered_frames: usize,
}

fn payload(message: &Message) -> usize {
    if let Message::Piece(piece) = message { piece.fragment().len as usize } else { 0 }
}

/// The messages that carry a frame, with at most `most` of its bytes in each.
fn carry(key: &Key, frame: &RecordedFrame, most: usize) -> impl Iterator<Item = Message> {
    let pieces = frame.units.iter().flat_map(move |unit| {
        let offsets = (0..unit.header.size).step_by(most);
        offsets.map(move |offset| Message::Piece(Piece::of(unit, offset, most as u32)))
    });
    std::iter::once(RecorderMessage::Frame { key: key.clone(), units: frame.units.len() }.into())
        .chain(pieces)
}

impl Outbox {
    pub fn new(capacity: Rate) -> Self {
        let least = || TokenBucket { rate: capacity * params().least_share, bytes: 0.0 };
        Self {
            gates: EgressGates::default(),
            capacity,
            ceiling: least(),
            claim: least(),
            refilled_at: Time(0),
            was_waiting: false,
            throughput: Rate::ZERO,
            measured: (0, Time(0)),
            reading: BTreeMap::new(),
            queues: BTreeMap::new(),
            served: ConnId(0),
            turns: 0,
            sent_bytes: 0,
            ordered_frames: 0,
        }
    }

    /// The most that it sends on average.
    pub fn rate(&self) -> Rate {
        self.ceiling.rate
    }

    pub fn set_rate(&mut self, rate: Rate) {
        self.ceiling.rate = rate;
    }

    /// Sets the bitrate that goes ahead of tiles. Readers are served however full the relay is.
    pub fn set_claim(&mut self, rate: Rate) {
        self.claim.rate = rate.max(self.capacity * params().least_share).min(self.rate());
    }

    /// Brings `throughput` up to date. It is called at every tick.
    pub fn measure(&mut self, now: Time) {
        let (bytes, at) = std::mem::replace(&mut self.measured, (self.sent_bytes, now));
        let latest = Rate::of((self.sent_bytes - bytes) as usize, now - at);
        let kept = 1.0 - ((now - at) / params().window_time).min(1.0);
        self.throughput = (self.throughput * kept).max(latest.min(self.rate()));
    }

    /// Has a connection take its turns as a reader's, with the others of its `lane`.
    pub fn note_reader(&mut self, conn: ConnId, lane: ConnId) {
        self.queues.entry(conn).or_default().lane = Some(lane);
    }

    /// The size of what is being read or is queued for a connection.
    pub fn bytes_for(&self, conn: ConnId) -> usize {
        self.queues.get(&conn).map_or(0, |queue| queue.bytes)
    }

    /// Whether more replicas may be ordered. What is ordered keeps its place, so the queue is short.
    /// Readers do not count, or one that kept asking would stop all replication.
    pub fn has_room(&self) -> bool {
        let replicas = self.queues.values().filter(|queue| queue.lane.is_none());
        let bytes: usize = replicas.map(|queue| queue.bytes).sum();
        bytes <= self.throughput.max(self.claim.rate).bytes_in(params().window_time * 0.25)
    }

    /// How many frames a connection has asked for that have not begun to leave.
    pub fn queued_frames(&self, conn: ConnId) -> usize {
        self.queues.get(&conn).map_or(0, |queue| queue.frames)
    }

    /// Whether a connection is kept waiting only by the pace.
    pub fn is_pacing(&self, conn: ConnId) -> bool {
        self.queues.get(&conn).is_some_and(Queue::is_ready)
    }

    /// Has a frame sent to a connection. Returns the read that this needs, unless one is under way.
    pub fn order(
        &mut self,
        conn: ConnId,
        (key, frame): (&Key, Frame),
        likely_bytes: usize,
    ) -> Option<DiskRequest> {
        let is_first = self.begin_read(conn, (Source::Disk, key.clone(), frame), likely_bytes);
        is_first.then(|| DiskRequest::Read(key.clone(), frame))
    }

    /// As [`Self::order`], from the archive. Returns whether that must be asked.
    pub fn order_archived(&mut self, conn: ConnId, (key, frame): (&Key, Frame)) -> bool {
        self.begin_read(conn, (Source::Archive, key.clone(), frame), ARCHIVED_FRAME_BYTES)
    }

    fn begin_read(
        &mut self,
        conn: ConnId,
        read: (Source, Key, Frame),
        likely_bytes: usize,
    ) -> bool {
        self.ordered_frames += 1;
        let queue = self.queues.entry(conn).or_default();
        queue.frames += 1;
        queue.bytes += likely_bytes;
        let conns = self.reading.entry(read).or_default();
        conns.push((conn, likely_bytes));
        conns.len() == 1
    }

    /// Has only the digest sent of a frame that has just been ordered.
    pub fn prefer_digest(&mut self, conn: ConnId, read: (Key, Frame)) {
        self.queues.entry(conn).or_default().wants_digest.insert(read);
    }

    /// Whether a connection waits for the archive, which answers in the end. A disk may never.
    pub fn awaits_archive(&self, conn: ConnId) -> bool {
        let mut archived = self.reading.iter().rev().take_while(|(it, _)| it.0 != Source::Disk);
        self.queued_frames(conn) > 0
            && archived.any(|(_, conns)| conns.iter().any(|it| it.0 == conn))
    }

    pub fn on_read(&mut self, source: Source, key: &Key, frame: &RecordedFrame) {
        let most = self.rate().bytes_in(params().burst).clamp(MIN_PIECE_BYTES, MAX_PIECE_BYTES);
        for conn in self.end_read(source, key, frame.frame) {
            let Some(queue) = self.queues.get_mut(&conn) else { continue };
            if queue.wants_digest.remove(&(key.clone(), frame.frame)) {
                queue.bytes += frame.bytes() / DIGEST_DIVISOR;
                queue.to_hash.push_back((key.clone(), frame.clone()));
            } else {
                queue.bytes += frame.bytes();
                queue.messages.extend(carry(key, frame, most));
            }
        }
    }

    /// Returns the connections that were waiting for the frame.
    pub fn on_unreadable(&mut self, source: Source, key: &Key, frame: Frame) -> Vec<ConnId> {
        let mut conns = self.end_read(source, key, frame);
        conns.retain(|conn| {
            let Some(queue) = self.queues.get_mut(conn) else { return false };
            queue.frames -= 1;
            queue.wants_digest.remove(&(key.clone(), frame));
            true
        });
        conns
    }

    /// Drops all that is for a connection that has closed.
    pub fn forget(&mut self, conn: ConnId) {
        self.queues.remove(&conn);
    }

    pub fn send(&mut self, now: Time, net: &mut dyn Net) {
        // What could not be sent while bases filled the egress is made up for afterwards.
        let depth = if self.was_waiting { params().window_time } else { params().burst };
        let elapsed = now - std::mem::replace(&mut self.refilled_at, now);
        self.ceiling.refill(elapsed, depth);
        self.claim.refill(elapsed, depth);
        while self.next_send_at() <= now
            && let Some(conn) = self.next_turn()
            && let Some(queue) = self.queues.get_mut(&conn)
            && let Some((message, bytes)) = queue.pop()
        {
            queue.frames -= usize::from(matches!(message, Message::Recording(_)));
            queue.bytes -= bytes;
            self.turns += 1;
            (queue.served_at, self.served) = (self.turns, queue.lane.unwrap_or(conn));
            self.sent_bytes += payload(&message) as u64;
            self.charge(
                now,
                bytes + (bytes as f64 * HEADER_SHARE) as usize + MESSAGE_OVERHEAD_BYTES,
            );
            net.send(conn, message);
        }
        self.queues.retain(|_, queue| queue.frames > 0 || !queue.messages.is_empty());
        self.was_waiting = self.queues.values().any(|queue| queue.bytes > 0);
    }

    pub fn deadline(&self) -> Time {
        // Waking for every piece would cost more than sending it.
        let earliest = self.refilled_at + params().burst * 0.25;
        self.next_turn().map_or(Time::NEVER, |_| self.next_send_at().max(earliest))
    }

    fn next_send_at(&self) -> Time {
        let claimed = self.gates.claimed.max(self.refilled_at + self.claim.wait());
        claimed.min(self.gates.idle).max(self.refilled_at + self.ceiling.wait())
    }

    fn charge(&mut self, now: Time, bytes: usize) {
        self.ceiling.bytes -= bytes as f64;
        if self.claim.wait() == TimeDelta::ZERO {
            self.claim.bytes -= bytes as f64;
        }
        // The gates are revised after each turn, and until then it counts its own bytes.
        let lead = self.gates.idle - self.gates.claimed;
        self.gates.idle = self.gates.idle.max(now - params().burst) + self.capacity.time_for(bytes);
        self.gates.claimed = self.gates.idle - lead;
    }

    fn next_turn(&self) -> Option<ConnId> {
        let place = |&(&conn, queue): &(&ConnId, &Queue)| {
            let lane = queue.lane.unwrap_or(conn);
            (lane <= self.served, lane, queue.served_at)
        };
        let waiting = self.queues.iter().filter(|(_, queue)| queue.is_ready());
        waiting.min_by_key(place).map(|(&conn, _)| conn)
    }

    fn end_read(&mut self, source: Source, key: &Key, frame: Frame) -> Vec<ConnId> {
        let read = (source, key.clone(), frame);
        let conns = self.reading.remove(&read).unwrap_or_default();
        for &(conn, likely_bytes) in &conns {
            self.queues.entry(conn).and_modify(|queue| queue.bytes -= likely_bytes);
        }
        conns.into_iter().map(|(conn, _)| conn).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use panorelay_cc::Assembler;
    use panorelay_proto::unit::{TakeId, Track, Unit, UnitId};

    use super::*;

    #[test]
    fn a_keyframe_leaves_in_pieces_of_one_burst_that_make_it_again() {
        let (id, bytes) = (UnitId { track: Track::BASE, frame: 0 }, vec![7; 100_001].into());
        let unit = Unit::seal(TakeId(1), id, None, Time(0), bytes);
        let key = Key { call: "hall".parse().unwrap(), take: TakeId(1), camera: None };
        let mut outbox = Outbox::new(Rate::mbps(10.0));
        outbox.set_rate(Rate::mbps(10.0));
        outbox.order(ConnId(1), (&key, 0), 0);
        outbox.on_read(
            Source::Disk,
            &key,
            &RecordedFrame { frame: 0, units: [Arc::new(unit.clone())].into() },
        );

        let (mut assembler, mut whole) = (Assembler::default(), None);
        for message in outbox.queues[&ConnId(1)].messages.iter().skip(1) {
            let mut bytes = Vec::new();
            message.encode(&mut bytes);
            assert!(bytes.len() < 5100);
            let Ok(Some((Message::Piece(piece), _))) = Message::decode(&bytes) else { panic!() };
            whole = assembler.push(Time(0), &piece.fragment()).unwrap();
        }
        assert_eq!(whole, Some(unit));
    }

    #[test]
    fn a_read_of_one_place_is_not_answered_with_a_frame_from_another() {
        let mut outbox = Outbox::new(Rate::mbps(100.0));
        let key = Key { call: "hall".parse().unwrap(), take: TakeId(1), camera: None };
        assert!(outbox.order(ConnId(1), (&key, 0), 0).is_some());
        assert!(outbox.order_archived(ConnId(2), (&key, 0)), "it is not read");
        outbox.on_read(Source::Archive, &key, &RecordedFrame { frame: 0, units: [].into() });
        assert_eq!([1, 2].map(|conn| outbox.is_pacing(ConnId(conn))), [false, true]);
    }
}
