//! Finds where in an export each packet of a voice belongs, and decodes it there.
//!
//! A recording has two times for a packet: its arrival at the camera, and its index, which is the speaker's
//! clock. Arrivals bunch up wherever a process or a link was held up, so packets are placed by their
//! indexes. Arrivals only say where the speaker's clock stands in the file.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};

use bytes::Buf;
use opus_rs::OpusDecoder;
use panorelay_proto::sound::VOICE_HEADER_BYTES;

use super::order::{Order, Packet};
use crate::Error;
use crate::sound::{self, PACKET_S, PACKET_SAMPLES, SAMPLE_RATE};

/// Up to this many missing packets in a row are concealed. A longer gap is a silence.
const MAX_CONCEALED: u32 = 5;
/// A packet is in time if it arrives this near to where its speaker's clock puts it.
const MAX_JITTER_S: f64 = 0.3;
/// Late packets are watched for this long. If they come faster than they were spoken, they were held up.
/// Otherwise it is the speaker's clock that has fallen behind.
const WATCH_S: f64 = 2.0;
/// A speaker starts afresh after a silence of this length, or once its voice is this far behind its packets.
const MEMORY_S: f64 = 60.0;

/// A file of raw samples, and the places in it that take no voice.
#[derive(Clone, Copy)]
pub struct Output<'a> {
    pub file: &'a File,
    pub is_foreign: &'a dyn Fn(f64) -> bool,
}

/// Decodes the voices of one take, or of several that have no gap between them.
pub struct Mixer {
    /// Each with its latest packets. It is none until the turn of the first has come.
    speakers: BTreeMap<u32, (Order, Option<Speaker>)>,
    /// Where the take begins. Only a repeat's voices are earlier.
    start_s: f64,
    /// Where the first of its takes begins. No place from there on is foreign.
    since_s: f64,
    /// Of the speakers that are no longer in `speakers`: where they end, and where they may have been missed.
    end_s: f64,
    unheard_s: Vec<Range<f64>>,
}

impl Mixer {
    pub fn new(start_s: f64) -> Self {
        let (speakers, unheard_s) = Default::default();
        Self { speakers, start_s, since_s: start_s, end_s: 0.0, unheard_s }
    }

    /// Adds one entry, whose frame is at `frame_s` in the file.
    pub fn mix(&mut self, mut entry: &[u8], frame_s: f64, out: Output) -> Result<(), Error> {
        if entry.len() <= VOICE_HEADER_BYTES {
            return Ok(());
        }
        let (id, index) = (entry.get_u32(), entry.get_u32());
        // A packet is complete, and can be sent, only after the 20 ms that it holds.
        let arrived_s = frame_s + f64::from(entry.get_i16()) / 1000.0 - PACKET_S;
        let arrived_s = arrived_s.max(self.start_s.min(frame_s));
        self.retire(|it| (arrived_s - it.arrived_s).abs() > MEMORY_S, out)?;
        let packet = Packet { index, arrived_s, opus: entry.into() };
        let (order, speaker) = self.speakers.entry(id).or_default();
        Speaker::add_all(speaker, order.add(packet, self.since_s), self.since_s, out)
    }

    /// Writes all that waits. Returns, in order, where voices may have been missed in a take whose pictures end
    /// at `shown_s`.
    pub fn finish(&mut self, shown_s: f64, out: Output) -> Result<Vec<Range<f64>>, Error> {
        self.retire(|_| true, out)?;
        let mut parts = std::mem::take(&mut self.unheard_s);
        parts.retain_mut(|part| {
            part.end = part.end.min(shown_s.max(self.end_s));
            part.end - part.start > MAX_JITTER_S
        });
        parts.sort_by(|a, b| a.start.total_cmp(&b.start));
        parts.dedup_by(|next, last| next.start < last.end);
        Ok(parts)
    }

    /// About where the voices so far end, with those that wait for a place.
    pub fn reach_s(&self) -> f64 {
        let written_s = self.speakers.values().filter_map(|(_, it)| Some(it.as_ref()?.end_s));
        let waiting_s = self.speakers.values().map(|(order, _)| order.arrived_s);
        written_s.chain(waiting_s).fold(self.end_s, f64::max)
    }

    /// Goes on with a take that begins at `start_s`. Each speaker keeps its clock and its decoder, unless the voices
    /// have been [finished](Self::finish).
    pub fn next(self, start_s: f64) -> Self {
        let since_s = if self.speakers.is_empty() { start_s } else { self.since_s };
        Self { start_s, since_s, ..self }
    }

    /// Notes that the file has made room for the voices so far.
    pub fn forget_end(&mut self) {
        self.end_s = 0.0;
    }

    /// Where the voices end, once they are [finished](Self::finish).
    pub fn end_s(&self) -> f64 {
        self.end_s
    }

    fn retire(&mut self, is_done: impl Fn(&Order) -> bool, out: Output) -> Result<(), Error> {
        for (_, (order, mut speaker)) in self.speakers.extract_if(.., |_, it| is_done(&it.0)) {
            Speaker::add_all(&mut speaker, order.finish(), self.since_s, out)?;
            let Some(mut speaker) = speaker else { continue };
            while !speaker.late.is_empty() {
                speaker.place_late(out)?;
            }
            self.end_s = self.end_s.max(speaker.end_s);
            self.unheard_s.extend(speaker.unheard_until(f64::MAX));
            self.unheard_s.append(&mut speaker.unheard_s);
        }
        Ok(())
    }
}

struct Speaker {
    /// That of its mixer.
    since_s: f64,
    opus: OpusDecoder,
    /// Where in the file index 0 would be.
    origin_s: f64,
    /// The index after the last that was written, and where that packet ends.
    next: u32,
    end_s: f64,
    /// Where the latest packet that was written had arrived.
    written_arrived_s: f64,
    /// Packets that came late, and wait for a place.
    late: Vec<Packet>,
    unheard_s: Vec<Range<f64>>,
}

fn decoder() -> OpusDecoder {
    OpusDecoder::new(SAMPLE_RATE as i32, 1).expect("Opus has 48 kHz mono")
}

impl Speaker {
    fn new(first: &Packet, since_s: f64) -> Self {
        Self {
            since_s,
            opus: decoder(),
            origin_s: first.origin_s(),
            next: first.index,
            end_s: first.arrived_s,
            written_arrived_s: first.arrived_s,
            late: Vec::new(),
            unheard_s: Vec::new(),
        }
    }

    /// Adds packets to a speaker, which the first of them makes if there is none.
    fn add_all(
        speaker: &mut Option<Self>,
        packets: impl IntoIterator<Item = Packet>,
        since_s: f64,
        out: Output,
    ) -> Result<(), Error> {
        let add = |it: Packet| speaker.get_or_insert_with(|| Self::new(&it, since_s)).add(it, out);
        packets.into_iter().try_for_each(add)
    }

    fn add(&mut self, packet: Packet, out: Output) -> Result<(), Error> {
        if self.late.first().is_some_and(|first| packet.arrived_s - first.arrived_s > WATCH_S) {
            self.place_late(out)?;
        }
        if packet.origin_s() - self.origin_s > MAX_JITTER_S {
            self.late.push(packet);
            return Ok(());
        }
        // The speaker's clock is not behind, so the late packets were only held up.
        std::mem::take(&mut self.late).iter().try_for_each(|it| self.write(it, out))?;
        if self.origin_s - packet.origin_s() > MAX_JITTER_S {
            self.origin_s = packet.origin_s();
        }
        self.write(&packet, out)
    }

    /// Writes the late packets where they were spoken, or sets the speaker's clock by them. Some may then still be late.
    fn place_late(&mut self, out: Output) -> Result<(), Error> {
        let late = std::mem::take(&mut self.late);
        let Some(origin_s) = late.iter().map(Packet::origin_s).reduce(f64::min) else {
            return Ok(());
        };
        if late[0].origin_s() - origin_s > MAX_JITTER_S {
            return late.iter().try_for_each(|packet| self.write(packet, out));
        }
        self.origin_s = late[0].origin_s();
        late.into_iter().try_for_each(|packet| self.add(packet, out))
    }

    /// Writes a packet straight after the last, or by the speaker's clock after a silence.
    fn write(&mut self, packet: &Packet, out: Output) -> Result<(), Error> {
        let at_s = (self.origin_s + f64::from(packet.index) * PACKET_S).min(packet.arrived_s);
        let missing = i64::from(packet.index) - i64::from(self.next);
        if self.end_s - packet.arrived_s > MEMORY_S {
            // Whoever sends faster than time passes must not make the file ever longer.
            self.end_s = at_s;
        } else if (0..=MAX_CONCEALED.into()).contains(&missing) && at_s - self.end_s <= MAX_JITTER_S
        {
            (0..missing).try_for_each(|_| self.play(&[], out))?;
        } else {
            self.unheard_s.extend(self.unheard_until(at_s));
            (self.opus, self.end_s) = (decoder(), self.end_s.max(at_s));
        }
        (self.next, self.written_arrived_s) = (packet.index.wrapping_add(1), packet.arrived_s);
        self.play(&packet.opus, out)
    }

    /// The part of a silence that ends at `until_s` in which the packet before it was still being held up.
    fn unheard_until(&self, until_s: f64) -> Option<Range<f64>> {
        let part = self.end_s..self.written_arrived_s.min(until_s);
        (part.end - part.start > MAX_JITTER_S).then_some(part)
    }

    /// Decodes the next packet, or conceals it if it is empty. Any speaker may have made these
    /// bytes, so a packet that upsets the decoder is a silence, and does not fail the export.
    fn play(&mut self, packet: &[u8], out: Output) -> Result<(), Error> {
        let mut samples = [0.0; PACKET_SAMPLES];
        let decode = || self.opus.decode(packet, PACKET_SAMPLES, &mut samples);
        if let Ok(Ok(_)) = catch_unwind(AssertUnwindSafe(decode))
            && (self.end_s >= self.since_s || !(out.is_foreign)(self.end_s))
        {
            let samples = samples.map(|it| [if it.is_finite() { it } else { 0.0 }; 2]);
            sound::mix_into(out.file, self.end_s, samples.as_flattened())?;
        }
        self.end_s += PACKET_S;
        Ok(())
    }
}
