//! Sound, as Opus packets that travel in one unit for each frame.
//!
//! A unit is the number of its first packet (four bytes), then none or more packets, each after
//! its length (two bytes); integers are in network order. Packet `n` starts `n` times 20 ms after
//! the take's first frame, so any unit alone says where its sound belongs. In a recorded
//! take, the participants' voices follow: see [`crate::VoiceQueue`]. So does the frame's [`crate::Origin`].

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::panic::{AssertUnwindSafe, catch_unwind};

use bytes::{Buf, BufMut, Bytes};
use opus_rs::{Application, OpusDecoder, OpusEncoder};
pub(crate) use panorelay_proto::sound::{LATE_FLAG, SILENT_UNIT, VOICE_FLAG, entries};
use panorelay_proto::units::Rate;

use crate::Error;

/// One instant of sound: left and right, from -1 to 1.
pub type Sample = [f32; 2];

/// Samples a second.
pub const SAMPLE_RATE: u32 = 48_000;
/// Samples in a packet: 20 ms.
pub(crate) const PACKET_SAMPLES: usize = 960;
pub(crate) const PACKET_S: f64 = PACKET_SAMPLES as f64 / SAMPLE_RATE as f64;
/// How much later sound comes out of Opus than it went in: 6.5 ms (RFC 7845, section 4.2).
pub(crate) const DELAY_SAMPLES: usize = 312;
/// How much of what follows a frame it may take to bring all of that frame's sound out of Opus.
pub(crate) const LOOKAHEAD_SAMPLES: usize = PACKET_SAMPLES + DELAY_SAMPLES;
/// Clear speech and fair music. Sound is never sacrificed, so it must stay small beside the base.
pub(crate) const BITRATE: Rate = Rate(64_000);
/// The most that Opus makes of 20 ms.
const MAX_PACKET_BYTES: usize = 1276;

/// The sample at which a frame starts.
pub(crate) fn start_of(frame: u64, fps: f64) -> u64 {
    (frame as f64 * f64::from(SAMPLE_RATE) / fps).round() as u64
}

/// The samples from a frame until the next.
pub(crate) fn samples_of(frame: u64, fps: f64) -> Range<u64> {
    start_of(frame, fps)..start_of(frame + 1, fps)
}

/// Where a moment lies in a file of raw samples.
pub(crate) fn raw_offset(time_s: f64) -> u64 {
    (time_s * f64::from(SAMPLE_RATE)).round() as u64 * size_of::<Sample>() as u64
}

/// One of our own units, moved so many seconds later.
pub(crate) fn delayed(mut unit: &[u8], seconds: u32) -> Bytes {
    let first = unit.get_u32() + seconds * (SAMPLE_RATE / PACKET_SAMPLES as u32);
    [&first.to_be_bytes(), unit].concat().into()
}

/// Those of a unit's entries that have exactly these flags.
pub(crate) fn flagged(unit: &[u8], flags: u16) -> impl Iterator<Item = &[u8]> {
    entries(unit).flatten().filter(move |it| it.0 == flags).map(|it| it.1)
}

/// Whether a sample would be more than nothing in 16 bits.
pub(crate) fn is_audible(sample: &Sample) -> bool {
    sample.iter().any(|it| it.abs() >= 1.0 / 32_768.0)
}

/// Decodes the packets of an [`Encoder`], or of any camera.
pub(crate) struct Decoder(OpusDecoder);

impl Default for Decoder {
    fn default() -> Self {
        Self(OpusDecoder::new(SAMPLE_RATE as i32, 2).expect("Opus has 48 kHz stereo"))
    }
}

impl Decoder {
    /// A packet's interleaved samples, unless it is broken.
    pub fn decode(&mut self, packet: &[u8]) -> Option<[f32; 2 * PACKET_SAMPLES]> {
        let mut samples = [0.0; 2 * PACKET_SAMPLES];
        let decode = || self.0.decode(packet, PACKET_SAMPLES, &mut samples);
        let is_decoded = matches!(catch_unwind(AssertUnwindSafe(decode)), Ok(Ok(_)));
        if !is_decoded || !samples.iter().all(|sample| sample.is_finite()) {
            *self = Self::default();
            return None;
        }
        Some(samples)
    }
}

/// Encodes one take's sound.
pub(crate) struct Encoder {
    opus: OpusEncoder,
    /// Less than a packet, left over from the last frame.
    waiting: Vec<Sample>,
    packets: u32,
    /// What has gone in ahead of its frame.
    ahead: Vec<Sample>,
}

impl Encoder {
    pub fn new() -> Self {
        let opus = OpusEncoder::new(SAMPLE_RATE as i32, 2, Application::Audio);
        let mut opus = opus.expect("Opus has 48 kHz stereo");
        opus.bitrate_bps = BITRATE.0 as i32;
        Self { opus, waiting: Vec::new(), packets: 0, ahead: Vec::new() }
    }

    /// Like `encode`, but with as much of the sound that follows as makes the frame's own whole, so that
    /// a take may end after any frame. Also returns how the frame's start differs from what went in for it.
    pub fn encode_whole(
        &mut self,
        sound: &[Sample],
        next: &[Sample],
    ) -> Result<(Bytes, Vec<Sample>), Error> {
        let sent = self.ahead.len().min(sound.len());
        let pairs = sound.iter().zip(self.ahead.drain(..sent));
        let unsent = Vec::from_iter(pairs.map(|(is, was)| [is[0] - was[0], is[1] - was[1]]));
        let mut samples = sound[sent..].to_vec();
        if self.ahead.len() < DELAY_SAMPLES {
            let held = self.waiting.len() + samples.len();
            let count =
                (held + DELAY_SAMPLES - self.ahead.len()).next_multiple_of(PACKET_SAMPLES) - held;
            let next = next.iter().copied().chain(std::iter::repeat([0.0; 2]));
            let next = next.skip(self.ahead.len()).take(count);
            samples.extend(next.clone());
            self.ahead.extend(next);
        }
        Ok((
            self.encode(&samples)?,
            if unsent.iter().any(is_audible) { unsent } else { Vec::new() },
        ))
    }

    /// How much silence brings out all that has gone in.
    pub fn padding(&self) -> usize {
        let held = self.waiting.len();
        (held + DELAY_SAMPLES).next_multiple_of(PACKET_SAMPLES) - held
    }

    /// The unit for a frame with this sound: every packet that it completes.
    pub fn encode(&mut self, sound: &[Sample]) -> Result<Bytes, Error> {
        let mut unit = self.packets.to_be_bytes().to_vec();
        self.waiting.extend_from_slice(sound);
        for samples in self.waiting.chunks_exact(PACKET_SAMPLES) {
            let mut packet = [0; MAX_PACKET_BYTES];
            let len = self.opus.encode(samples.as_flattened(), PACKET_SAMPLES, &mut packet);
            let len = len.map_err(|reason| Error::Codec(reason.into()))?;
            unit.put_u16(len as u16);
            unit.put_slice(&packet[..len]);
            self.packets += 1;
        }
        self.waiting.drain(..self.waiting.len() / PACKET_SAMPLES * PACKET_SAMPLES);
        Ok(unit.into())
    }
}

/// Adds interleaved samples to those in a file of raw samples. What is never written is silence.
pub(crate) fn mix_into(file: &File, time_s: f64, samples: &[f32]) -> Result<(), Error> {
    if time_s < 0.0 {
        return Ok(());
    }
    let (offset, mut raw) = (raw_offset(time_s), vec![0; size_of_val(samples)]);
    let held = file.metadata()?.len().saturating_sub(offset).min(raw.len() as u64);
    file.read_exact_at(&mut raw[..held as usize], offset)?;
    for (sum, sample) in raw.as_chunks_mut().0.iter_mut().zip(samples) {
        *sum = (f32::from_le_bytes(*sum) + sample).clamp(-1.0, 1.0).to_le_bytes();
    }
    Ok(file.write_all_at(&raw, offset)?)
}
