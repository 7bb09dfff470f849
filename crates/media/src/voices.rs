//! The participants' voices in a recording.
//!
//! A camera that records is sent every voice, and appends what it has heard to the next frame's
//! [unit of sound](crate::sound). Voices are thus saved, replicated and archived as part of a frame.
//!
//! Each is an entry of that unit whose length has [`VOICE_FLAG`] set. It holds the speaker (four
//! bytes), the packet's index (four), the milliseconds from the frame's capture to the packet's
//! arrival (two, signed), and 20 ms of mono Opus.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::panic::{AssertUnwindSafe, catch_unwind};

use bytes::{Buf, BufMut, Bytes};
use opus_rs::OpusDecoder;
use panorelay_proto::room::Voice;
use panorelay_proto::unit::{Track, Unit, UnitId};
use panorelay_proto::units::{Time, TimeDelta};

use crate::Error;
use crate::sound::{self, LATE_FLAG, PACKET_S, PACKET_SAMPLES, SAMPLE_RATE, VOICE_FLAG};

/// The bytes of an entry that come before its Opus packet.
const HEADER_BYTES: usize = 10;
/// The packets in a second of four voices, with room to spare.
const PACKETS_A_SECOND: f64 = 250.0;
/// A frame that is later than this comes after a gap, for which the recording has no time. What was said
/// in it would be mixed over what came before. A live input skips what is overdue a little sooner.
const MAX_HICCUP: TimeDelta = TimeDelta::ms(2500);
/// What arrived up to this long before the first frame after a gap is kept.
const GAP_MARGIN: TimeDelta = TimeDelta::ms(200);
/// Frames that have not made up for a hiccup in this long never will.
const CATCH_UP_WITHIN: TimeDelta = TimeDelta::ms(40_000);
/// Up to this many missing packets in a row are concealed. A longer gap is a silence.
const MAX_CONCEALED: u32 = 5;
/// A voice is placed anew when its packets arrive this far from where its own clock puts them.
const MAX_DRIFT_S: f64 = 0.3;
/// The camera's sound lies no farther than this from its frame, which may itself last 10 s.
const MAX_APART_S: f64 = 60.0;

/// The voices that a camera has heard since its last frame.
///
/// Frames that are late after a hiccup still follow each other evenly in the recording. Voices that go on
/// meanwhile are put that much later, so that they do too, until the frames catch up or nobody speaks.
#[derive(Debug)]
pub struct VoiceQueue {
    waiting: VecDeque<(Time, Voice)>,
    interval: TimeDelta,
    last_captured: Option<Time>,
    /// When the last packet that was recorded had arrived.
    last_heard: Time,
    /// How much later than their arrival voices are put, and when that was last next to nothing.
    lag: TimeDelta,
    in_step_at: Time,
}

impl VoiceQueue {
    /// One for a take whose frames are `interval` apart.
    pub fn new(interval: TimeDelta) -> Self {
        Self {
            waiting: VecDeque::new(),
            interval,
            last_captured: None,
            last_heard: Time(0),
            lag: TimeDelta::ZERO,
            in_step_at: Time(0),
        }
    }

    /// Keeps a packet that arrived at `at`, on the clock of the frames' capture times.
    pub fn push(&mut self, at: Time, voice: Voice) {
        if self.waiting.len() as f64 >= (self.interval + MAX_HICCUP).as_secs() * PACKETS_A_SECOND {
            self.waiting.pop_front();
        }
        self.waiting.push_back((at, voice));
    }

    /// Notes the next frame. Returns how late it is by the last, unless it follows a gap.
    fn note_frame(&mut self, captured: Time) -> Option<TimeDelta> {
        let slip = self.last_captured.replace(captured).map(|last| captured - last - self.interval);
        let slip = slip.filter(|&slip| slip <= MAX_HICCUP);
        let is_quiet =
            self.waiting.is_empty() && captured - self.last_heard > self.lag + GAP_MARGIN;
        if is_quiet || captured - self.in_step_at > CATCH_UP_WITHIN + self.interval {
            self.lag = TimeDelta::ZERO;
        }
        if self.lag <= GAP_MARGIN {
            self.in_step_at = captured;
        }
        let lag = slip.filter(|_| !is_quiet).map_or(TimeDelta::ZERO, |slip| self.lag + slip);
        self.lag = lag.clamp(TimeDelta::ZERO, MAX_HICCUP);
        slip
    }

    /// Moves the voices into one frame's unit of sound. A frame without that unit is given one.
    pub fn add_to(&mut self, units: &mut Vec<Unit>) {
        let find = |track| units.iter().position(|unit: &Unit| unit.header.track == track);
        let Some(base) = find(Track::BASE) else { return };
        let (header, sound) = (units[base].header, find(Track::SOUND));
        let mut bytes = sound.map_or(sound::SILENT_UNIT.to_vec(), |at| units[at].bytes.to_vec());
        let follows_gap = self.note_frame(header.captured).is_none();
        for (at, voice) in self.waiting.drain(..) {
            let late = at - header.captured + self.lag;
            let is_in_gap = follows_gap && header.captured - at > GAP_MARGIN;
            let Some(late_ms) = i16::try_from(late.as_ms() as i64).ok().filter(|_| !is_in_gap)
            else {
                continue;
            };
            self.last_heard = at;
            bytes.put_u16(VOICE_FLAG | (HEADER_BYTES + voice.packet.len()) as u16);
            bytes.put_u32(voice.from.0 as u32);
            bytes.put_u32(voice.index);
            bytes.put_i16(late_ms);
            bytes.put_slice(&voice.packet);
        }
        let id = UnitId { track: Track::SOUND, frame: header.frame };
        let unit = Unit::seal(header.take, id, None, header.captured, Bytes::from(bytes));
        match sound {
            Some(at) => units[at] = unit,
            None => units.insert(base + 1, unit),
        }
    }
}

/// Decodes one take's sound, with the voices in it.
pub(crate) struct SoundDecoder {
    opus: sound::Decoder,
    voices: Mixer,
    /// The camera's own sound is left out before this place in the file, which has it already.
    pub from_s: f64,
}

impl SoundDecoder {
    /// One for a take that begins at this place in the file.
    pub fn new(start_s: f64) -> Self {
        let voices = Mixer { start_s, ..Mixer::default() };
        Self { opus: sound::Decoder::default(), voices, from_s: start_s }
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
        for entry in sound::entries(unit) {
            match entry {
                None | Some((LATE_FLAG, _)) => return Ok(false),
                Some((VOICE_FLAG, voice)) => {
                    self.voices.mix(voice, origin_s + into_take_s, file, is_foreign)?
                }
                Some((0, packet)) => {
                    let start_s = (number * PACKET_SAMPLES as u64) as f64 / f64::from(SAMPLE_RATE);
                    let is_near = |_: &_| (start_s - into_take_s).abs() <= MAX_APART_S;
                    let Some(mut samples) = self.opus.decode(packet).filter(is_near) else {
                        return Ok(false);
                    };
                    let early = (self.from_s - origin_s - start_s) * f64::from(SAMPLE_RATE);
                    samples[..2 * PACKET_SAMPLES.min(early as usize)].fill(0.0);
                    sound::mix_into(file, origin_s + start_s, &samples)?;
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
        talkspurt.play(entry, file, is_foreign)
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

#[cfg(test)]
mod tests {
    use std::io::Read;

    use opus_rs::{Application, OpusEncoder};
    use panorelay_proto::room::ParticipantId;
    use panorelay_proto::unit::TakeId;

    use super::*;

    const INTERVAL: TimeDelta = TimeDelta::ms(40);

    /// Records two seconds at 25 frames/s, and returns the loudness of each 20 ms of the result.
    fn record(mut arrivals: Vec<(Time, Voice)>) -> Vec<f32> {
        let (mut queue, mut decoder) = (VoiceQueue::new(INTERVAL), SoundDecoder::new(0.0));
        let mut file = tempfile::tempfile().unwrap();
        for frame in 0..50 {
            let captured = Time(0) + TimeDelta::ms(40 * i64::from(frame));
            // Encoding a frame takes 150 ms, which must not shift the voices.
            for (at, voice) in arrivals.extract_if(.., |it| it.0 < captured + TimeDelta::ms(150)) {
                queue.push(at, voice);
            }
            let id = UnitId { track: Track::BASE, frame };
            let mut units = vec![Unit::seal(TakeId(1), id, None, captured, "base".into())];
            queue.add_to(&mut units);
            decoder
                .write(&units[1].bytes, 0.0, f64::from(frame) / 25.0, &file, &|_| false)
                .unwrap();
        }
        let mut raw = Vec::new();
        file.read_to_end(&mut raw).unwrap();
        let samples: Vec<_> = raw.as_chunks().0.iter().map(|it| f32::from_le_bytes(*it)).collect();
        let peak = |part: &[f32]| part.iter().fold(0.0, |peak, it| it.abs().max(peak));
        samples.chunks(2 * PACKET_SAMPLES).map(peak).collect()
    }

    #[test]
    fn a_voice_lies_where_it_was_spoken_without_its_jitter_or_its_losses_whatever_others_send() {
        let mut opus = OpusEncoder::new(SAMPLE_RATE as i32, 1, Application::Voip).unwrap();
        let mut arrivals = Vec::new();
        for index in 0..25u32 {
            let sample = |at| 0.5 * ((index as usize * PACKET_SAMPLES + at) as f32 * 0.03).sin();
            let (tone, mut packet) = ((0..PACKET_SAMPLES).map(sample).collect::<Vec<_>>(), [0; 80]);
            let len = opus.encode(&tone, PACKET_SAMPLES, &mut packet).unwrap();
            let at = Time(0) + TimeDelta::ms((1020 + 20 * index + 15 * (index % 2)).into());
            let packet = Bytes::copy_from_slice(&packet[..len]);
            if index != 12 {
                arrivals.push((at, Voice { from: ParticipantId(1), index: 700 + index, packet }));
            }
            let nonsense = Bytes::from_static(&[0xff, 0xff, 0xff]);
            arrivals.push((at, Voice { from: ParticipantId(2), index: !index, packet: nonsense }));
        }
        let peaks = record(arrivals);
        let loud: Vec<_> = (0..peaks.len()).filter(|&step| peaks[step] > 0.1).collect();
        assert_eq!(loud, (50..75).collect::<Vec<_>>(), "{peaks:?}");
    }

    /// Where in a recording, in ms, each packet is put that arrives at the given ms. Frames are captured at theirs.
    fn places(interval_ms: i64, frames_ms: &[i64], arrivals_ms: &[i64]) -> Vec<i64> {
        let time = |ms| Time(0) + TimeDelta::ms(ms);
        let (mut queue, mut places) = (VoiceQueue::new(TimeDelta::ms(interval_ms)), Vec::new());
        let mut arrivals = arrivals_ms.iter().peekable();
        for (frame, &ms) in (0..).zip(frames_ms) {
            while let Some(&at) = arrivals.next_if(|&&at| at <= ms) {
                queue
                    .push(time(at), Voice { from: ParticipantId(1), index: 0, packet: "a".into() });
            }
            let id = UnitId { track: Track::BASE, frame };
            let mut units = vec![Unit::seal(TakeId(1), id, None, time(ms), "base".into())];
            queue.add_to(&mut units);
            for (_, entry) in sound::entries(&units[1].bytes).flatten() {
                let late_ms = i16::from_be_bytes([entry[8], entry[9]]);
                places.push(i64::from(frame) * interval_ms + i64::from(late_ms));
            }
        }
        places
    }

    #[test]
    fn four_voices_are_recorded_in_their_place_at_any_frame_rate() {
        let arrivals = Vec::from_iter((0..20_000).step_by(5));
        for interval_ms in [40, 200, 500, 10_000] {
            let frames = Vec::from_iter((0..=20_000).step_by(interval_ms as usize));
            assert!(places(interval_ms, &frames, &arrivals) == arrivals, "{interval_ms}");
        }
    }

    #[test]
    fn a_voice_goes_on_evenly_through_a_hiccup_for_which_the_frames_make_up() {
        // The 26th frame is 1.5 s late, and those after it come a tenth faster until they are in time.
        let late = |frame: i64| if frame < 25 { 0 } else { (1500 - 4 * (frame - 25)).max(0) };
        let frames = Vec::from_iter((0..=500).map(|frame| 40 * frame + late(frame)));
        let arrivals = Vec::from_iter((0..20_000).step_by(20));
        assert_eq!(places(40, &frames, &arrivals), arrivals);
    }

    #[test]
    fn voices_return_to_their_pictures_if_frames_never_make_up_for_a_hiccup() {
        let frames = Vec::from_iter((0..1500).map(|it| 40 * it + if it < 25 { 0 } else { 1500 }));
        let with_pause = Vec::from_iter((0..4000).step_by(20).chain([8000]));
        let placed = places(40, &frames, &with_pause);
        assert_eq!(placed[..200], with_pause[..200]);
        assert_eq!(placed[200..], [6500]);
        let placed = places(40, &frames, &Vec::from_iter((0..=50_000).step_by(20)));
        assert_eq!((placed.len(), placed.last()), (2501, Some(&48_500)));
    }

    #[test]
    #[should_panic(expected = "every packet is recorded")]
    fn known_issue_voices_are_not_recorded_in_a_gap_of_over_two_and_a_half_seconds() {
        let frames = Vec::from_iter((0..=250).map(|it| 40 * it + if it < 25 { 0 } else { 3000 }));
        let arrivals = Vec::from_iter((0..10_000).step_by(20));
        assert_eq!(places(40, &frames, &arrivals).len(), 500, "every packet is recorded");
    }

    #[test]
    fn what_is_said_while_the_source_makes_no_frames_is_not_recorded() {
        let (mut queue, captured) = (VoiceQueue::new(INTERVAL), Time(0) + TimeDelta::ms(5000));
        for (before_ms, packet) in [(3000, "gap"), (500, "gap"), (30, "now")] {
            let voice = Voice { from: ParticipantId(1), index: 0, packet: packet.into() };
            queue.push(captured - TimeDelta::ms(before_ms), voice);
        }
        let id = UnitId { track: Track::BASE, frame: 1 };
        let mut units = vec![Unit::seal(TakeId(1), id, None, captured, "base".into())];
        queue.add_to(&mut units);
        let sound = String::from_utf8_lossy(&units[1].bytes);
        assert!(sound.contains("now") && !sound.contains("gap"), "{sound:?}");
    }
}
