//! What one participant sends to all others in real time: voice, a pointer, or "look here".

use bytes::Bytes;

use super::bytes::{Malformed, Reader, put, zigzag};
use crate::room::{ParticipantId, Voice};
use crate::sphere::Gaze;

const VOICE: u8 = 0;
const POINTER: u8 = 1;
const LOOK_HERE: u8 = 2;

/// One datagram from a participant. It travels by two paths, and the second copy is dropped.
#[derive(Clone, Debug, PartialEq)]
pub struct Signal {
    /// Who sent it. The first relay fills this in.
    pub from: ParticipantId,
    /// Counts the sender's signals.
    pub number: u32,
    /// What it carries.
    pub body: SignalBody,
}

/// What a [`Signal`] carries.
#[derive(Clone, Debug, PartialEq)]
pub enum SignalBody {
    /// 20 ms of mono Opus.
    Voice {
        /// When it was spoken, in steps of 20 ms on the speaker's clock.
        index: u32,
        /// The Opus packet.
        packet: Bytes,
        /// The packet before it, as redundancy in the manner of RFC 2198; empty after a silence.
        previous: Bytes,
    },
    /// The sender points at this spot.
    Pointer(Gaze),
    /// A guide turns everyone to a spot. It is sent several times, in case of loss.
    LookHere {
        /// Counts the guide's requests, and is the same in each repeat.
        request: u32,
        /// The spot.
        spot: Gaze,
    },
}

impl Signal {
    /// The largest Opus packet, which allows 48 kbit/s.
    pub const MAX_VOICE_BYTES: usize = 120;

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        put(out, self.from.0);
        put(out, self.number.into());
        match &self.body {
            SignalBody::Voice { index, packet, previous } => {
                out.push(VOICE);
                put(out, (*index).into());
                for bytes in [packet, previous] {
                    put(out, bytes.len() as u64);
                    out.extend_from_slice(bytes);
                }
            }
            SignalBody::Pointer(spot) => {
                out.push(POINTER);
                put_spot(out, *spot);
            }
            SignalBody::LookHere { request, spot } => {
                out.push(LOOK_HERE);
                put(out, (*request).into());
                put_spot(out, *spot);
            }
        }
    }

    pub(super) fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (from, number) = (ParticipantId(reader.unsigned()?), reader.unsigned()?);
        let body = match reader.byte()? {
            VOICE => SignalBody::Voice {
                index: reader.unsigned()?,
                packet: opus(reader)?,
                previous: opus(reader)?,
            },
            POINTER => SignalBody::Pointer(spot(reader)?),
            LOOK_HERE => SignalBody::LookHere { request: reader.unsigned()?, spot: spot(reader)? },
            _ => return Err(Malformed("kind of signal")),
        };
        Ok(Self { from, number, body })
    }
}

/// A voice that a home has kept since the last take of a stream broke off.
#[derive(Clone, Debug, PartialEq)]
pub struct MissedVoice {
    /// How long ago the first of those reached the home, in milliseconds.
    pub gap_ms: u32,
    /// How long after that this one did, in milliseconds.
    pub after_ms: u32,
    /// The voice.
    pub signal: Signal,
}

impl MissedVoice {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        put(out, self.gap_ms.into());
        put(out, self.after_ms.into());
        self.signal.encode(out);
    }

    pub(super) fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (gap_ms, after_ms) = (reader.unsigned()?, reader.unsigned()?);
        Ok(Self { gap_ms, after_ms, signal: Signal::decode(reader)? })
    }
}

/// The most packets in a bundle. Each costs its reader an allocation, and may take only two bytes.
const MAX_BUNDLED: usize = 64;

/// Appends a bundle. A packet that continues the one before it has only its length for a header.
pub(super) fn put_voices(out: &mut Vec<u8>, voices: &[Voice]) {
    let mut next = None;
    for Voice { from, index, packet } in voices {
        let is_new = next.replace((*from, index.wrapping_add(1))) != Some((*from, *index));
        put(out, (packet.len() as u64) << 1 | u64::from(is_new));
        if is_new {
            put(out, from.0);
            put(out, (*index).into());
        }
        out.extend_from_slice(packet);
    }
}

pub(super) fn voices(reader: &mut Reader<'_>) -> Result<Vec<Voice>, Malformed> {
    let mut voices: Vec<Voice> = Vec::new();
    while !reader.0.is_empty() {
        let head: usize = reader.unsigned()?;
        if head >> 1 == 0 || voices.len() == MAX_BUNDLED {
            return Err(Malformed("bundle of voices"));
        }
        let (from, index) = match voices.last() {
            _ if head & 1 == 1 => (ParticipantId(reader.unsigned()?), reader.unsigned()?),
            Some(last) => (last.from, last.index.wrapping_add(1)),
            None => return Err(Malformed("first voice")),
        };
        voices.push(Voice { from, index, packet: opus_of(head >> 1, reader)? });
    }
    if voices.is_empty() {
        return Err(Malformed("bundle of voices"));
    }
    Ok(voices)
}

fn put_spot(out: &mut Vec<u8>, spot: Gaze) {
    for degrees in [spot.yaw_deg, spot.pitch_deg] {
        put(out, zigzag((degrees * 100.0).round() as i64));
    }
}

fn spot(reader: &mut Reader<'_>) -> Result<Gaze, Malformed> {
    let mut degrees = |limit: i64| match reader.signed()? {
        hundredths if hundredths.abs() <= limit * 100 => Ok(hundredths as f32 / 100.0),
        _ => Err(Malformed("spot")),
    };
    Ok(Gaze { yaw_deg: degrees(180)?, pitch_deg: degrees(90)? })
}

fn opus(reader: &mut Reader<'_>) -> Result<Bytes, Malformed> {
    opus_of(reader.unsigned()?, reader)
}

fn opus_of(len: usize, reader: &mut Reader<'_>) -> Result<Bytes, Malformed> {
    match len {
        ..=Signal::MAX_VOICE_BYTES => Ok(Bytes::copy_from_slice(reader.bytes(len)?)),
        _ => Err(Malformed("length of voice")),
    }
}

/// Drops duplicates of what participants have numbered, since each datagram arrives by two paths.
///
/// It remembers `MEMORY` runs of up to `RUN` consecutive numbers. By default that is about a second of all that
/// relays pass on in one call.
#[derive(Debug, Default)]
pub struct DuplicateFilter<const MEMORY: usize = 256, const RUN: u32 = 1>(
    /// Each run's participant, its last number, and how many come before that. The newest is last.
    Vec<(ParticipantId, u32, u32)>,
);

/// One for the indexes of voices, of which it remembers over a minute. A relay that wakes from a pause passes on what its
/// sockets have held. Indexes only ever rise, while the numbers of signals begin anywhere after a reload.
pub type VoiceFilter = DuplicateFilter<256, 4096>;

impl<const MEMORY: usize, const RUN: u32> DuplicateFilter<MEMORY, RUN> {
    /// Whether this number of this participant's has been admitted lately.
    pub fn contains(&self, from: ParticipantId, number: u32) -> bool {
        self.0.iter().rev().any(|it| it.0 == from && it.1.wrapping_sub(number) <= it.2)
    }

    /// Records a participant's number, and returns whether it is the first copy.
    pub fn admit(&mut self, from: ParticipantId, number: u32) -> bool {
        if self.contains(from, number) {
            return false;
        }
        // An old run is not added to, since it may soon be forgotten.
        for run in self.0.iter_mut().rev().take(if RUN > 1 { MEMORY / 2 } else { 0 }) {
            if (run.0, run.1.wrapping_add(1)) == (from, number) {
                (run.1, run.2) = (number, (run.2 + 1).min(RUN - 1));
                return true;
            }
        }
        if self.0.len() == MEMORY {
            self.0.remove(0);
        }
        self.0.push((from, number, 0));
        true
    }

    /// The packets of voice in a signal that are new, the redundant one first.
    pub fn new_voices(&mut self, Signal { from, body, .. }: Signal) -> impl Iterator<Item = Voice> {
        let packets = match body {
            SignalBody::Voice { index, packet, previous } => {
                Some([(index.wrapping_sub(1), previous), (index, packet)])
            }
            _ => None,
        };
        let voices = packets.into_iter().flatten();
        voices
            .map(move |(index, packet)| Voice { from, index, packet })
            .filter(|voice| !voice.packet.is_empty() && self.admit(voice.from, voice.index))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::Datagram;

    fn round_trip(body: SignalBody) -> bool {
        let mut bytes = Vec::new();
        let sent = Datagram::Signal(Signal { from: ParticipantId(1 << 47), number: 7, body });
        sent.encode(&mut bytes);
        Datagram::decode(&bytes).is_ok_and(|received| received == sent)
    }

    #[test]
    fn a_voice_filter_knows_a_copy_after_a_minute_of_four_voices_and_nothing_else() {
        let (mut filter, speakers) = (VoiceFilter::default(), [1, 2, 3, 4].map(ParticipantId));
        let is_said = |index: &u32| index % 500 < 400 && index % 333 != 7;
        for index in (0..3000).filter(is_said) {
            assert!(speakers.iter().all(|&from| filter.admit(from, index)));
        }
        for index in 0..3100 {
            assert_eq!(filter.contains(speakers[0], index), index < 3000 && is_said(&index));
        }
    }

    #[test]
    fn a_missed_voice_survives_the_wire() {
        let body = SignalBody::Voice { index: 9, packet: "a".into(), previous: Bytes::new() };
        let signal = Signal { from: ParticipantId(1), number: 7, body };
        let mut bytes = Vec::new();
        let sent = Datagram::Missed(MissedVoice { gap_ms: 1500, after_ms: 300, signal });
        sent.encode(&mut bytes);
        assert!(Datagram::decode(&bytes).is_ok_and(|received| received == sent));
    }

    #[test]
    fn a_bundle_survives_the_wire_and_names_each_speaker_once() {
        let voice = |(from, index, len)| Voice {
            from: ParticipantId(from),
            index,
            packet: vec![index as u8; len].into(),
        };
        let voices = [(1, 7, 40), (1, 8, 40), (1, 10, 40), (2, u32::MAX, 40), (2, 0, 120)];
        let mut bytes = Vec::new();
        let sent = Datagram::Voices(voices.map(voice).into());
        sent.encode(&mut bytes);
        assert_eq!((Datagram::decode(&bytes), bytes.len()), (Ok(sent), 1 + 280 + 6 + 10));
        assert!(Datagram::decode(&bytes[..bytes.len() - 1]).is_err());
        assert!(Datagram::decode(&[bytes[0], 2, 0]).is_err());
    }

    #[test]
    fn a_bundle_with_an_empty_packet_or_with_hundreds_is_malformed() {
        let is_read = |packets: usize, len: usize| {
            let voice = Voice { from: ParticipantId(1), index: 0, packet: vec![0; len].into() };
            let mut bytes = Vec::new();
            Datagram::Voices(vec![voice; packets]).encode(&mut bytes);
            Datagram::decode(&bytes).is_ok()
        };
        assert!(is_read(MAX_BUNDLED, 1) && !is_read(MAX_BUNDLED + 1, 1) && !is_read(1, 0));
        assert!(!is_read(0, 1));
    }

    #[test]
    fn signals_survive_the_wire_and_oversized_voice_does_not() {
        let voice = |len| SignalBody::Voice {
            index: 9,
            packet: vec![1; len].into(),
            previous: Bytes::from_static(b"old"),
        };
        assert!(round_trip(voice(Signal::MAX_VOICE_BYTES)));
        assert!(!round_trip(voice(Signal::MAX_VOICE_BYTES + 1)));
        assert!(round_trip(SignalBody::Pointer(Gaze::new(-179.25, 90.0))));
        assert!(round_trip(SignalBody::LookHere { request: 2, spot: Gaze::new(10.5, -3.0) }));
    }
}
