//! The packets of an established connection, which we number, seal and acknowledge ourselves.
//!
//! quinn spends more on tracking a packet than the kernel spends on sending it, and `hop` tracks
//! media anyway. So datagrams never enter quinn. It keeps what is rare and hard: the handshake,
//! streams, path validation, packet size and closing. Its packets pass through here in the clear,
//! under *inner* numbers, and leave sealed under the fast path's own. On the wire it is plain QUIC.

mod acks;
mod black_hole;
mod cipher;
mod frames;
mod keys;
mod session;
mod stream_run;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::ops::Range;

use acks::{DATAGRAM_ACK_DELAY, QuinnPackets, Received};
use black_hole::BlackHoleDetector;
use bytes::BytesMut;
use cipher::{NUMBER_BYTES, TAG_BYTES};
pub(super) use frames::short_packet_start;
use frames::{Frame, Frames, StreamFrame};
use keys::{KEY_PHASE, Keys, SHORT_HEADER};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::Malformed;
use session::{Handover, INNER_TRAILER, Trailer};
pub(super) use session::{HandshakeResult, KeyExporting, SecretLog};
pub(super) use stream_run::StreamRun;

use super::config::{IDLE_TIMEOUT, KEEP_ALIVE};
use super::ids::ID_BYTES;

/// A DATAGRAM frame's kind, and room for its length.
const DATAGRAM_HEADER: [u8; 3] = [frames::DATAGRAM, 0, 0];
/// More than a short header with the longest identifier.
const MAX_HEADER_BYTES: usize = 32;

/// Room for opening a packet, and what it turned out to hold.
#[derive(Default)]
pub(super) struct Opened {
    /// Its frames.
    pub payload: Vec<u8>,
    /// Where in those its datagrams are.
    pub datagrams: Vec<Range<usize>>,
    /// Its other frames, as quinn should see them.
    inner: Vec<u8>,
    /// Its one frame for quinn, in place of `inner`, if that is stream data which a [`StreamRun`] can take.
    pub stream: Option<StreamFrame>,
    /// Whether no packet with a higher number has come.
    pub is_newest: bool,
    /// Whether it showed that large packets no longer reach the peer.
    pub found_black_hole: bool,
}

/// One connection's packet protection and numbering, in both directions.
pub(super) struct FastPath {
    pub keys: Keys,
    /// The start of quinn's last packet to the peer, which has the peer's identifier, and where that ends.
    header: [u8; MAX_HEADER_BYTES],
    number_at: Option<usize>,
    /// The last address at which the peer has shown that it receives. Datagrams go nowhere else.
    pub validated: SocketAddr,
    /// quinn's latest challenge of another address.
    challenge: Option<(SocketAddr, [u8; 8])>,
    received: Received,
    quinn_packets: QuinnPackets,
    black_hole: BlackHoleDetector,
    /// The connection ID of the last authentic packet, which therefore needs no check again. A packet
    /// may not retire the ID that it bears (RFC 9000, section 19.16), so this one is still valid.
    pub last_id: Option<[u8; ID_BYTES]>,
    handover: Handover,
    /// The number and key phase that quinn expects next.
    inner_number: u32,
    inner_phase: u8,
    /// When quinn is next shown that the peer is alive, and when the peer was last asked to show it.
    remind_quinn_at: Time,
    pinged_at: Time,
}

impl FastPath {
    pub fn new(keys: Keys, handover: Handover, peer: SocketAddr) -> Self {
        Self {
            keys,
            header: [0; MAX_HEADER_BYTES],
            number_at: None,
            validated: peer,
            challenge: None,
            received: Received::default(),
            quinn_packets: QuinnPackets::default(),
            black_hole: BlackHoleDetector::default(),
            last_id: None,
            handover,
            inner_number: 0,
            inner_phase: 0,
            remind_quinn_at: Time(0),
            pinged_at: Time(0),
        }
    }

    /// Opens a packet, and says whether it was genuine. A repeat yields nothing. Stream data is set
    /// apart only if the connection `is_settled`: it is open, and its address is not changing.
    /// A datagram's acknowledgement waits longer by the machine's `burst_gap`: sent alone, it would cost a
    /// third of the burst that the gap has saved.
    pub fn open(
        &mut self,
        now: Time,
        packet: &[u8],
        is_settled: bool,
        burst_gap: TimeDelta,
        out: &mut Opened,
    ) -> Result<bool, Malformed> {
        out.datagrams.clear();
        out.inner.clear();
        out.stream = None;
        (out.is_newest, out.found_black_hole) = (false, false);
        let expected = self.received.expected();
        let Some(number) = self.keys.open(packet, expected, &mut out.payload)? else {
            return Ok(false);
        };
        if !self.received.insert(now, number) {
            return Ok(true);
        }
        out.is_newest = number >= expected;
        for frame in Frames::new(&out.payload) {
            match frame? {
                (Frame::Padding, _) => {}
                (Frame::Ack(ack), _) => {
                    self.keys.on_ack(ack.largest)?;
                    out.found_black_hole |= self.black_hole.found_black_hole(ack);
                    self.quinn_packets.translate(ack, &mut out.inner);
                }
                (Frame::Datagram(bytes), _) => {
                    self.received.schedule_ack(now, DATAGRAM_ACK_DELAY + burst_gap);
                    out.datagrams.push(bytes);
                }
                (Frame::Stream(frame), whole)
                    if is_settled && out.inner.is_empty() && whole.end == out.payload.len() =>
                {
                    self.received.schedule_ack(now, TimeDelta::ZERO);
                    out.stream = Some(frame);
                }
                (frame, whole) => {
                    self.received.schedule_ack(now, TimeDelta::ZERO);
                    let answers = |(_, token): &mut _| frame == Frame::PathResponse(*token);
                    self.validated =
                        self.challenge.take_if(answers).map_or(self.validated, |it| it.0);
                    out.inner.extend_from_slice(&out.payload[whole]);
                }
            }
        }
        // quinn sees no datagrams, and would take a busy connection for an idle one.
        if now >= self.remind_quinn_at && is_settled {
            self.remind_quinn_at = now + IDLE_TIMEOUT * 0.3;
            if out.inner.is_empty() && out.stream.is_none() {
                out.inner.push(frames::PING);
            }
        }
        Ok(true)
    }

    /// What quinn should see of an opened packet. With `anyway`, there is a packet even if the fast path
    /// has dealt with every frame, and it is as large as the real one, since quinn sends a new address only three
    /// times what has come from there. Others have no padding, which quinn would read as one frame for each byte.
    pub fn inner_packet(&mut self, real: &[u8], opened: &Opened, anyway: bool) -> Option<BytesMut> {
        if opened.inner.is_empty() && !anyway {
            return None;
        }

        let frames = if opened.inner.is_empty() { &[frames::PING][..] } else { &opened.inner };
        let frames_at =
            if anyway { real.len().saturating_sub(frames.len() + TAG_BYTES) } else { 0 };
        let most = frames_at.max(MAX_HEADER_BYTES) + frames.len() + INNER_TRAILER.len();
        let mut packet = BytesMut::with_capacity(most);
        self.write_inner_header(&mut packet);
        // Padding goes first, because the last frame may run to the end of the packet.
        packet.resize(frames_at.max(packet.len()), 0);
        packet.extend_from_slice(frames);
        packet.extend_from_slice(&INNER_TRAILER);
        Some(packet)
    }

    /// Begins an inner packet for stream data, to which that of later packets may be added.
    pub fn begin_run(&mut self, frame: &StreamFrame, run: &mut StreamRun) {
        self.write_inner_header(&mut run.packet);
        run.begin(frame);
    }

    fn write_inner_header(&mut self, packet: &mut BytesMut) {
        packet.extend_from_slice(&[SHORT_HEADER | self.inner_phase]);
        packet.extend_from_slice(&self.last_id.unwrap_or_default());
        packet.extend_from_slice(&self.inner_number.to_be_bytes());
        self.inner_number = self.inner_number.wrapping_add(1);
    }

    /// Runs `give`, which hands quinn an inner packet. At any other time quinn's keys reject all.
    pub fn hand_over(&self, give: impl FnOnce()) {
        self.handover.during(give);
    }

    /// Turns a packet of quinn's into a real one of the same size. Says whether it is worth sending.
    pub fn seal_for_quinn(&mut self, packet: &mut [u8], to: SocketAddr, is_peer: bool) -> bool {
        let Trailer { number: inner_number, header_bytes } = Trailer::read(packet);
        let number_at = header_bytes - 1 - usize::from(packet[0] & 0x03);
        self.inner_phase = packet[0] & KEY_PHASE;
        if is_peer {
            self.header[..number_at].copy_from_slice(&packet[..number_at]);
            self.number_at = Some(number_at);
        }
        let (frames_at, end) = (header_bytes + NUMBER_BYTES - 1, packet.len() - TAG_BYTES);
        packet.copy_within(header_bytes..end - (NUMBER_BYTES - 1), frames_at);
        packet[number_at..frames_at].fill(0);

        let payload = &mut packet[frames_at..end];
        let (mut acks, mut worth_sending) = (0..0, false);
        for (frame, whole) in Frames::new(payload).flatten() {
            worth_sending |= !matches!(frame, Frame::Ack(_) | Frame::Padding);
            match frame {
                Frame::Ack(_) => acks = whole,
                Frame::PathChallenge(token) if is_peer => self.challenge = Some((to, token)),
                _ => {}
            }
        }
        // It speaks of inner numbers, which mean nothing to the peer.
        payload[acks].fill(0);
        if worth_sending {
            self.quinn_packets.push(self.keys.next_number(), inner_number);
        }
        self.keys.seal(packet, number_at);
        worth_sending
    }

    /// Whether packets of its own can be made: quinn has named the peer, and the keys are good.
    pub fn can_send(&self) -> bool {
        self.number_at.is_some() && !self.keys.are_exhausted()
    }

    /// Whether it must end: the peer has long ignored a change of keys, or forgeries abound.
    pub fn is_exhausted(&self) -> bool {
        self.keys.are_exhausted()
    }

    /// The most bytes, up to `capacity`, with which [`Self::write`] fills whole blocks of the cipher.
    /// Part of a block takes a second pass through it.
    pub fn whole_blocks(capacity: usize) -> usize {
        capacity.saturating_sub((DATAGRAM_HEADER.len() + capacity) % TAG_BYTES)
    }

    /// Appends a packet with one datagram, to be sealed, unless that is over `max_bytes`.
    pub fn write(&self, max_bytes: usize, out: &mut Vec<u8>, encode: impl FnOnce(&mut Vec<u8>)) {
        let start = out.len();
        self.write_header(out);
        out.extend_from_slice(&DATAGRAM_HEADER);
        let body = out.len();
        encode(out);
        let len = out.len() - body;
        if len > max_bytes {
            out.truncate(start);
            return;
        }
        // The length always takes two bytes, so that equal datagrams make equal packets.
        out[body - 2..body].copy_from_slice(&(0x4000 | len as u16).to_be_bytes());
        out.extend_from_slice(&[0; TAG_BYTES]);
    }

    /// Appends a packet with no frames, for [`Self::add_ack`].
    pub fn write_empty(&self, out: &mut Vec<u8>) {
        self.write_header(out);
        out.extend_from_slice(&[0; TAG_BYTES]);
    }

    fn write_header(&self, out: &mut Vec<u8>) {
        // A copy of a fixed length needs no call.
        let end = out.len() + self.number_at.unwrap_or(1) + NUMBER_BYTES;
        out.extend_from_slice(&self.header);
        out.truncate(end);
    }

    /// When an acknowledgement must leave, if none has ridden along by then.
    pub fn ack_due(&self) -> Time {
        self.received.ack_due()
    }

    /// When the peer will have been silent for so long that it is sent a keep-alive.
    pub fn keep_alive_at(&self) -> Time {
        self.received.newest_at().map_or(Time::NEVER, |at| at.max(self.pinged_at) + KEEP_ALIVE)
    }

    /// Whether a keep-alive is due. If so, it counts as sent.
    pub fn take_keep_alive(&mut self, now: Time) -> bool {
        let is_due = self.keep_alive_at() <= now;
        if is_due {
            self.pinged_at = now;
        }
        is_due
    }

    /// Whether an acknowledgement must leave before any more packets are opened.
    pub fn needs_immediate_ack(&self) -> bool {
        self.received.needs_immediate_ack()
    }

    /// Gives up an acknowledgement that cannot be sent. The next one covers the same packets.
    pub fn skip_ack(&mut self) {
        self.received.clear_pending_ack();
    }

    /// Adds any acknowledgement that is owed to the last packet, if `out` stays within `limit`.
    pub fn add_ack(&mut self, now: Time, out: &mut Vec<u8>, limit: usize) {
        if self.ack_due() == Time::NEVER {
            return;
        }
        let end = out.len() - TAG_BYTES;
        out.truncate(end);
        self.received.write_ack(now, out);
        if out.len() + TAG_BYTES <= limit {
            self.received.clear_pending_ack();
        } else {
            out.truncate(end);
        }
        out.extend_from_slice(&[0; TAG_BYTES]);
    }

    /// Pads the last packet, so that `out` ends at `end`.
    pub fn pad(out: &mut Vec<u8>, end: usize) {
        // The room for its tag is all zeros, as PADDING frames are.
        out.resize(end.max(out.len()), 0);
    }

    /// Numbers and seals a packet that was written here.
    pub fn seal(&mut self, packet: &mut [u8]) {
        self.keys.seal(packet, self.number_at.unwrap_or(1));
    }

    /// Notes that the first `count` of the last `sealed` packets are larger than some paths take.
    pub fn note_large(&mut self, sealed: usize, count: usize) {
        let first = self.keys.next_number() - sealed as u64;
        self.black_hole.watch(first..first + count as u64);
    }
}
