//! The participants' voices in a recording.
//!
//! A camera that records is sent every voice, and appends what it has heard to the next frame's
//! [unit of sound](crate::sound). Voices are thus saved, replicated and archived as part of a frame.
//!
//! Each is an entry of that unit whose length has [`VOICE_FLAG`] set. It holds the speaker (four
//! bytes), the packet's index (four), the milliseconds from the frame's capture to the packet's
//! arrival (two, signed), and 20 ms of mono Opus. A [note](crate::note) adds whatever two bytes cannot hold.

mod queue;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fs::File;
use std::panic::{AssertUnwindSafe, catch_unwind};

use bytes::Buf;
use opus_rs::OpusDecoder;

pub use self::queue::{VoiceInbox, VoiceQueue};
use crate::Error;
use crate::note::Note;
use crate::sound::{self, LATE_FLAG, PACKET_S, PACKET_SAMPLES, SAMPLE_RATE, VOICE_FLAG};

/// The bytes of an entry that come before its Opus packet.
const HEADER_BYTES: usize = 10;
/// Up to this many missing packets in a row are concealed. A longer gap is a silence.
const MAX_CONCEALED: u32 = 5;
/// A voice is placed anew when its packets arrive this far from where its own clock puts them.
const MAX_DRIFT_S: f64 = 0.3;
/// The camera's sound lies no farther than this from its frame, which may itself last 10 s.
const MAX_APART_S: f64 = 60.0;
/// A voice lies no farther than this from the frame that carries it.
const MAX_VOICE_APART_S: f64 = 3600.0;

/// Decodes one take's sound, with the voices in it.
pub(crate) struct SoundDecoder {
    opus: sound::Decoder,
    voices: Mixer,
    /// The camera's own sound is left out before this place in the file, which has it already.
    pub from_s: f64,
    /// Where the last of its own packets that was not silent ended.
    pub heard_s: f64,
}

impl SoundDecoder {
    /// One for a take that begins at this place in the file.
    pub fn new(start_s: f64) -> Self {
        let voices = Mixer { start_s, ..Mixer::default() };
        Self { opus: sound::Decoder::default(), voices, from_s: start_s, heard_s: start_s }
    }

    /// Where its sound ends, but for what only fills its last packets. Voices may long outlast the last frame.
    pub fn end_s(&self) -> f64 {
        self.voices.end_s.max(self.heard_s - 2.0 * PACKET_S)
    }

    /// Puts a unit's sound in its place in a file of raw samples, in which the take starts at
    /// `origin_s`. The unit's frame is `into_take_s` after that. Returns whether the unit was well
    /// formed; if not, the rest of it is silence. No voice is put at a place that `is_foreign`.
    pub fn write(
        &mut self,
        unit: &[u8],
        origin_s: f64,
        into_take_s: f64,
        file: &File,
        is_foreign: &dyn Fn(f64) -> bool,
    ) -> Result<bool, Error> {
        let Ok(mut number) = { unit }.try_get_u32().map(u64::from) else { return Ok(false) };
        let mut frame_s = origin_s + into_take_s;
        for entry in sound::entries(unit) {
            match entry {
                None | Some((LATE_FLAG, _)) => return Ok(false),
                Some((VOICE_FLAG, entry)) => match Note::parse(entry) {
                    Some(Note::VoicesLater(later_s)) if later_s.abs() > MAX_VOICE_APART_S => {
                        return Ok(false);
                    }
                    Some(Note::VoicesLater(later_s)) => frame_s = origin_s + into_take_s + later_s,
                    _ => self.voices.mix(entry, frame_s, file, is_foreign)?,
                },
                Some((0, packet)) => {
                    let start_s = (number * PACKET_SAMPLES as u64) as f64 / f64::from(SAMPLE_RATE);
                    let is_near = |_: &_| (start_s - into_take_s).abs() <= MAX_APART_S;
                    let Some(mut samples) = self.opus.decode(packet).filter(is_near) else {
                        return Ok(false);
                    };
                    let early = (self.from_s - origin_s - start_s) * f64::from(SAMPLE_RATE);
                    samples[..2 * PACKET_SAMPLES.min(early as usize)].fill(0.0);
                    sound::mix_into(file, origin_s + start_s, &samples)?;
                    if samples.as_chunks().0.iter().any(sound::is_audible) {
                        self.heard_s = origin_s + start_s + PACKET_S;
                    }
                    number += 1;
                }
                Some(_) => {}
            }
        }
        Ok(true)
    }
}

/// One speaker's talkspurt: packets that follow each other without a silence.
struct Talkspurt {
    opus: OpusDecoder,
    /// The index of the packet that would come next, and where in the file it would start.
    next: u32,
    next_s: f64,
}

/// Decodes one take's voices. Each talkspurt starts where its first packet arrived, and goes on by
/// the speaker's clock, so that jitter in the network is not heard.
#[derive(Default)]
struct Mixer {
    talkspurts: BTreeMap<u32, Talkspurt>,
    /// Where the take begins. Only a repeat's voices are earlier.
    start_s: f64,
    end_s: f64,
}

impl Mixer {
    /// Adds one entry to a file of raw samples, in which the entry's frame is at `frame_s`.
    fn mix(
        &mut self,
        mut entry: &[u8],
        frame_s: f64,
        file: &File,
        is_foreign: &dyn Fn(f64) -> bool,
    ) -> Result<(), Error> {
        if entry.len() <= HEADER_BYTES {
            return Ok(());
        }
        let (speaker, index) = (entry.get_u32(), entry.get_u32());
        // A packet is complete, and can be sent, only after the 20 ms that it holds.
        let spoken_s = frame_s + f64::from(entry.get_i16()) / 1000.0 - PACKET_S;
        let spoken_s = spoken_s.max(self.start_s.min(frame_s));
        self.talkspurts.retain(|_, it| (spoken_s - it.next_s).abs() < MAX_DRIFT_S);
        let talkspurt = self.talkspurts.entry(speaker).or_insert_with(|| Talkspurt {
            opus: OpusDecoder::new(SAMPLE_RATE as i32, 1).expect("Opus has 48 kHz mono"),
            next: index,
            next_s: spoken_s,
        });
        // A packet that was overtaken has been concealed already.
        let Some(missing) = index.checked_sub(talkspurt.next) else { return Ok(()) };
        if missing <= MAX_CONCEALED {
            for _ in 0..missing {
                talkspurt.play(&[], file, is_foreign)?;
            }
        } else {
            talkspurt.next_s = talkspurt.next_s.max(spoken_s);
        }
        talkspurt.next = index.wrapping_add(1);
        talkspurt.play(entry, file, is_foreign)?;
        self.end_s = self.end_s.max(talkspurt.next_s);
        Ok(())
    }
}

impl Talkspurt {
    /// Decodes the next packet, or conceals it if it is empty. Any speaker may have made these
    /// bytes, so a packet that upsets the decoder is a silence, and does not fail the export.
    fn play(
        &mut self,
        packet: &[u8],
        file: &File,
        is_foreign: &dyn Fn(f64) -> bool,
    ) -> Result<(), Error> {
        let mut samples = [0.0; PACKET_SAMPLES];
        let decode = || self.opus.decode(packet, PACKET_SAMPLES, &mut samples);
        if let Ok(Ok(_)) = catch_unwind(AssertUnwindSafe(decode))
            && !is_foreign(self.next_s)
        {
            let samples = samples.map(|it| [if it.is_finite() { it } else { 0.0 }; 2]);
            sound::mix_into(file, self.next_s, samples.as_flattened())?;
        }
        self.next_s += PACKET_S;
        Ok(())
    }
}
