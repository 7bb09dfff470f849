//! The participants' voices in a recording.
//!
//! A camera that records is sent every voice, and appends what it has heard to the next frame's
//! [unit of sound](crate::sound). Voices are thus saved, replicated and archived as part of a frame.
//!
//! Each is an entry of that unit whose length has [`VOICE_FLAG`] set. It holds the speaker (four
//! bytes), the packet's index (four), the milliseconds from the frame's capture to the packet's
//! arrival (two, signed), and 20 ms of mono Opus. A [note](crate::note) adds whatever two bytes cannot hold.
//! [Another](panorelay_proto::sound::write_waited) tells relays when it was said.

mod mixer;
mod order;
mod queue;
mod repeats;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::ops::Range;

use bytes::Buf;

use self::mixer::{Mixer, Output};
pub use self::queue::{VoiceInbox, VoiceQueue};
use self::repeats::Repeats;
use crate::Error;
use crate::note::Note;
use crate::sound::{self, LATE_FLAG, PACKET_S, PACKET_SAMPLES, SAMPLE_RATE, VOICE_FLAG};

/// The camera's sound lies no farther than this from its frame, which may itself last 10 s.
const MAX_APART_S: f64 = 60.0;
/// A voice lies no farther than this from the frame that carries it.
const MAX_VOICE_APART_S: f64 = 3600.0;

/// How long one take's sound fades into another's of the same moments. Their places are rounded differently,
/// so a sudden change would click.
const CROSSFADE_S: f64 = 0.01;

/// Decodes one take's sound, with the voices in it.
pub(crate) struct SoundDecoder {
    opus: sound::Decoder,
    voices: Mixer,
    repeats: Repeats,
    /// The camera's own sound is left out before this place in the file, which has it already.
    pub from_s: f64,
    /// So it is from this place on, which another take has.
    until_s: f64,
    /// Where it begins to fade in, and where it has faded out.
    fades_s: [f64; 2],
    /// How much later than their frames its voices belong.
    pub voice_delay_s: f64,
    /// Where the last of its own packets that was not silent ended.
    pub heard_s: f64,
}

impl SoundDecoder {
    /// One for a take that begins at this place in the file.
    pub fn new(start_s: f64) -> Self {
        let voices = Mixer::new(start_s);
        let (opus, until_s) = (sound::Decoder::default(), f64::INFINITY);
        Self {
            opus,
            voices,
            from_s: start_s,
            until_s,
            fades_s: [f64::NEG_INFINITY, f64::INFINITY],
            voice_delay_s: 0.0,
            heard_s: start_s,
            repeats: Repeats::default(),
        }
    }

    /// The same for the take after this one's.
    pub fn next(self, start_s: f64) -> Self {
        let (repeats, voices) = (self.repeats.for_next_take(), self.voices.next(start_s));
        Self { repeats, voices, ..Self::new(start_s) }
    }

    /// Notes that the file has made room for its voices so far. Otherwise their [end](Self::end_s) is the next take's too.
    pub fn forget_end(&mut self) {
        self.voices.forget_end();
    }

    /// About where its voices end, before they are finished.
    pub fn voices_reach_s(&self) -> f64 {
        self.voices.reach_s()
    }

    /// Has the camera's own sound kept only between two places. It fades at each that `is_overlapped` by another take.
    pub fn keep(&mut self, places_s: Range<f64>, is_overlapped: [bool; 2]) {
        let [early_s, late_s] = is_overlapped.map(|it| if it { CROSSFADE_S / 2.0 } else { 0.0 });
        let (from_s, until_s) = (places_s.start - early_s, places_s.end + late_s);
        (self.from_s, self.until_s) = (self.from_s.max(from_s), until_s);
        self.fades_s = [
            if is_overlapped[0] { from_s } else { f64::NEG_INFINITY },
            if is_overlapped[1] { until_s } else { f64::INFINITY },
        ];
    }

    /// Applies the fades to interleaved samples that begin at this place.
    fn fade(&self, samples: &mut [f32], at_s: f64) {
        for (nth, pair) in samples.chunks_mut(2).enumerate() {
            let time_s = at_s + nth as f64 / f64::from(SAMPLE_RATE);
            let inside_s = (time_s - self.fades_s[0]).min(self.fades_s[1] - time_s);
            let gain = (inside_s / CROSSFADE_S).clamp(0.0, 1.0) as f32;
            pair.iter_mut().for_each(|sample| *sample *= gain);
        }
    }

    /// Writes the voices that still wait for a place, once the take's pictures have ended at `shown_s`. Returns
    /// the parts of the file in which voices were held up on their way to the camera, and may have been lost.
    pub fn finish(
        &mut self,
        shown_s: f64,
        file: &File,
        is_foreign: &dyn Fn(f64) -> bool,
    ) -> Result<Vec<Range<f64>>, Error> {
        self.voices.finish(shown_s, Output { file, is_foreign })
    }

    /// Where its sound ends, but for what only fills its last packets. Voices may long outlast the last frame.
    pub fn end_s(&self) -> f64 {
        self.voices.end_s().max(self.heard_s - 2.0 * PACKET_S)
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
        let voices_s = origin_s + into_take_s + self.voice_delay_s;
        let mut frame_s = voices_s;
        for entry in sound::entries(unit) {
            match entry {
                None | Some((LATE_FLAG, _)) => return Ok(false),
                Some((VOICE_FLAG, entry)) => match Note::parse(entry) {
                    Some(Note::VoicesLater(later_s)) if later_s.abs() > MAX_VOICE_APART_S => {
                        return Ok(false);
                    }
                    Some(Note::VoicesLater(later_s)) => frame_s = voices_s + later_s,
                    _ if !self.repeats.is_new(entry) => {}
                    _ => self.voices.mix(entry, frame_s, Output { file, is_foreign })?,
                },
                Some((0, packet)) => {
                    let start_s = (number * PACKET_SAMPLES as u64) as f64 / f64::from(SAMPLE_RATE);
                    let is_near = |_: &_| (start_s - into_take_s).abs() <= MAX_APART_S;
                    let Some(mut samples) = self.opus.decode(packet).filter(is_near) else {
                        return Ok(false);
                    };
                    let [from, until] = [self.from_s, self.until_s].map(|at_s| {
                        let sample = (at_s - origin_s - start_s) * f64::from(SAMPLE_RATE);
                        2 * PACKET_SAMPLES.min(sample as usize)
                    });
                    samples[..from].fill(0.0);
                    samples[until..].fill(0.0);
                    self.fade(&mut samples, origin_s + start_s);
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
