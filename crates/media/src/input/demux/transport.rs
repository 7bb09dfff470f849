//! The transport packets of MPEG-TS (ITU-T H.222.0, 2.4.3): reading, writing, and finding that some are missing.

pub const PACKET_BYTES: usize = 188;
pub const SYNC_BYTE: u8 = 0x47;
const PAYLOAD_BYTES: usize = PACKET_BYTES - 4;
/// The PID of the pictures in the stream that ffmpeg is given.
pub const PICTURE_PID: u16 = 0x100;
/// Stream types.
pub const H264: u8 = 0x1b;
pub const HEVC: u8 = 0x24;
/// A reserved type, which stands in for H.264's to call for a new decoder.
pub const RENEWED_H264: u8 = 0;

/// Takes the first whole packet from `bytes`, and any rubbish before it.
pub fn split_packet<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8; PACKET_BYTES]> {
    loop {
        let (packet, rest) = bytes.split_first_chunk()?;
        if packet[0] == SYNC_BYTE {
            *bytes = rest;
            return Some(packet);
        }
        *bytes = &bytes[1..];
    }
}

/// Where a packet's payload starts, if it has one.
pub fn payload_at(packet: &[u8; PACKET_BYTES]) -> Option<usize> {
    let at = if has_adaptation_field(packet) { 5 + usize::from(packet[4]) } else { 4 };
    (packet[3] & 0x10 != 0 && at < PACKET_BYTES).then_some(at)
}

fn has_adaptation_field(packet: &[u8; PACKET_BYTES]) -> bool {
    packet[3] & 0x20 != 0
}

/// Whether a packet is stuffed, as the last of a PES packet is unless that happens to fill it.
pub fn is_stuffed(packet: &[u8; PACKET_BYTES]) -> bool {
    let ends_in_stuffing =
        || packet.get(4 + usize::from(packet[4])) == Some(&0xff) && packet[4] > 7;
    has_adaptation_field(packet) && (packet[4] == 0 || packet[5] == 0 || ends_in_stuffing())
}

/// Whether a packet's `transport_error_indicator` is set. Nothing else in it can then be trusted.
pub fn is_erroneous(packet: &[u8; PACKET_BYTES]) -> bool {
    packet[1] & 0x80 != 0
}

/// What a receiver puts in a stream of MPEG-TS in place of so many bytes that have been lost, or up to so many.
///
/// The continuity counters show a loss unless it is of 16 packets or more, or ends within one. It is then marked
/// by null packets with the `transport_error_indicator`: two, since a packet that is cut short swallows the first.
pub fn mpegts_loss_mark(lost_bytes: usize) -> Vec<u8> {
    if lost_bytes.is_multiple_of(PACKET_BYTES) && lost_bytes < 15 * PACKET_BYTES {
        return Vec::new();
    }
    let mut packet = vec![SYNC_BYTE, 0x9f, 0xff, 0x10];
    packet.resize(PACKET_BYTES, 0xff);
    packet.repeat(2)
}

/// Finds the gaps in one track's continuity counter (section 2.4.3.3).
#[derive(Default)]
pub struct Continuity {
    last: Option<u8>,
    /// It rises with each PES packet that breaks the count and falls with each other one, since some cameras
    /// never count, and some begin again with every picture.
    distrust: i8,
}

impl Continuity {
    const MAX_DISTRUST: i8 = 16;

    /// Whether packets are missing before this one, which has a payload.
    pub fn has_gap(&mut self, packet: &[u8; PACKET_BYTES]) -> bool {
        let counter = packet[3] & 15;
        let is_declared = has_adaptation_field(packet) && packet[4] > 0 && packet[5] & 0x80 != 0;
        let last = self.last.replace(counter).filter(|_| !is_declared);
        let is_broken = last.is_some_and(|last| (last + 1) & 15 != counter);
        let is_trusted = self.distrust < 0;
        if packet[1] & 0x40 != 0 && last.is_some() {
            let step = if is_broken { 1 } else { -1 };
            self.distrust = (self.distrust + step).clamp(-Self::MAX_DISTRUST, Self::MAX_DISTRUST);
        }
        is_broken && is_trusted
    }
}

/// Writes the packets of the pictures' track.
#[derive(Default)]
pub struct Packetizer {
    counter: u8,
}

impl Packetizer {
    /// Adds packets with some bytes of a PES packet, which may be its start.
    pub fn write(&mut self, is_start: bool, bytes: &[u8], packets: &mut Vec<u8>) {
        packets.reserve_exact(bytes.len().div_ceil(PAYLOAD_BYTES) * PACKET_BYTES);
        for (nth, payload) in bytes.chunks(PAYLOAD_BYTES).enumerate() {
            let flag = if is_start && nth == 0 { 0x4000 } else { 0 };
            packets.extend(stuffed((flag | PICTURE_PID).to_be_bytes(), self.counter, payload));
            self.counter = self.counter.wrapping_add(1);
        }
    }
}

/// A packet whose adaptation field makes up for a short payload.
pub fn stuffed([high, low]: [u8; 2], counter: u8, payload: &[u8]) -> [u8; PACKET_BYTES] {
    let (mut packet, spare) = ([0xff; PACKET_BYTES], PAYLOAD_BYTES - payload.len());
    let control = if spare > 0 { 0x30 } else { 0x10 };
    let field_len = spare.saturating_sub(1) as u8;
    packet[..6].copy_from_slice(&[SYNC_BYTE, high, low, control | counter & 15, field_len, 0]);
    packet[4 + spare..].copy_from_slice(payload);
    packet
}
