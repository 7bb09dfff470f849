//! Lets a decoder begin in the middle of an MPEG-TS stream that sends its parameter sets only once.

use super::transport::{PACKET_BYTES, payload_at, stuffed};
use super::{pes, starts};

/// More than any camera puts before a picture's first slice.
const MAX_HEAD_BYTES: usize = 64 << 10;
/// What a transport packet holds beside the shortest adaptation field.
const PAYLOAD_BYTES: usize = PACKET_BYTES - 6;

/// Follows the transport packets of a stream's pictures.
#[derive(Default)]
pub struct ParameterSets {
    /// The latest, with their start codes.
    latest: Vec<u8>,
    /// Until the present picture's first slice: the header of its first transport packet, and its PES packet.
    head: Option<([u8; 4], Vec<u8>)>,
}

impl ParameterSets {
    /// Takes the next packet.
    pub fn push(&mut self, packet: &[u8; PACKET_BYTES], is_start: bool) {
        if is_start {
            self.head = packet.first_chunk().map(|&header| (header, Vec::new()));
        }
        if let Some(((_, pes), at)) = self.head.as_mut().zip(payload_at(packet))
            && pes.len() < MAX_HEAD_BYTES
        {
            pes.extend(&packet[at..]);
        }
    }

    /// To be asked once a picture's first slice has begun. If a decoder could start there but for the parameter
    /// sets, returns transport packets that have those, with the picture's own timestamps.
    pub fn lacking(&mut self, is_hevc: bool, is_intra: bool) -> Option<Vec<u8>> {
        let ([_, high, low, counter], pes) = self.head.take()?;
        let data = pes::payload(&pes);
        if starts::units(data).any(|unit| starts::is_sequence_header(is_hevc, unit)) {
            let sets = starts::units(data).filter(|unit| starts::is_parameter_set(is_hevc, unit));
            self.latest = sets.flat_map(|unit| [&[0, 0, 0, 1], unit].concat()).collect();
            return None;
        }
        let can_start =
            is_intra || starts::units(data).any(|it| starts::is_recovery_point(is_hevc, it));
        (can_start && !self.latest.is_empty()).then_some(())?;
        let mut own = [&pes[..pes.len() - data.len()], &self.latest].concat();
        // A picture's PES packet need not state its length.
        own.get_mut(4..6)?.fill(0);
        let first = counter.wrapping_sub(own.len().div_ceil(PAYLOAD_BYTES) as u8);
        let packets = own.chunks(PAYLOAD_BYTES).enumerate().map(|(nth, payload)| {
            let high = if nth == 0 { high } else { high & !0x40 };
            stuffed([high, low], first.wrapping_add(nth as u8), payload)
        });
        Some(packets.flatten().collect())
    }
}
