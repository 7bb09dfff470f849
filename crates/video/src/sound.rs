//! Sound, as Opus packets that travel in one unit for each frame.
//!
//! A unit is the number of its first packet (four bytes), then none or more packets, each after
//! its length (two bytes); integers are in network order. Packet `n` starts `n` times 20 ms after
//! the take's first frame, so any unit alone says where its sound belongs.

use bytes::{BufMut, Bytes};
use opus_rs::{Application, OpusEncoder};

use crate::Error;

/// One instant of sound: left and right, from -1 to 1.
pub type Sample = [f32; 2];

/// Samples a second.
pub const SAMPLE_RATE: u32 = 48_000;
/// Samples in a packet: 20 ms.
const PACKET_SAMPLES: usize = 960;
/// Clear speech and fair music. Sound is never sacrificed, so it must stay small beside the base.
const BITS_A_SECOND: i32 = 64_000;
/// The most that Opus makes of 20 ms.
const MAX_PACKET_BYTES: usize = 1276;

/// The sample at which a frame starts.
pub fn start_of(frame: u64, fps: f64) -> u64 {
    (frame as f64 * f64::from(SAMPLE_RATE) / fps).round() as u64
}

/// Encodes one take's sound.
pub(crate) struct Encoder {
    opus: OpusEncoder,
    /// Less than a packet, left over from the last frame.
    waiting: Vec<Sample>,
    packets: u32,
}

impl Encoder {
    pub fn new() -> Self {
        let opus = OpusEncoder::new(SAMPLE_RATE as i32, 2, Application::Audio);
        let mut opus = opus.expect("Opus has 48 kHz stereo");
        opus.bitrate_bps = BITS_A_SECOND;
        Self { opus, waiting: Vec::new(), packets: 0 }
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
