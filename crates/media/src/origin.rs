//! Where in its input a recorded frame is from, and sound that came after its own frame had left.
//!
//! A saved frame never changes, so such sound is saved with a later one, and an export puts it in its
//! place. Both are entries of the frame's [unit of sound](crate::sound) with [`VOICE_FLAG`] set, which
//! viewers pass over:
//!
//! - A *mark* is two entries, each shorter than any voice: the name of the input's stream (ten bytes), and
//!   twice the frame's time in it, in milliseconds, plus one if it is a repeat (five). A frame that has
//!   no picture of its own has a third, of one zero byte.
//! - *Late sound* has [`LATE_FLAG`] set too. It holds its time in that stream, in milliseconds (five
//!   bytes), and 20 ms of stereo Opus.
//! - A *proof* is like late sound whose time is all ones, and then names [the stream's takes](crate::lineage).
//!   After a stream's first take, each repeat and each frame with late sound has one. A stream that may move
//!   to another tiler, or is recovered from its log, also has one in each second.

use std::sync::Arc;

use bytes::{Buf, BufMut};
use panorelay_proto::take::Take;
use panorelay_proto::unit::TakeId;

use crate::lineage::{Lineage, Name};
use crate::note::Note;
use crate::sound::{self, LATE_FLAG, PACKET_SAMPLES, SAMPLE_RATE, Sample, VOICE_FLAG, flagged};
use crate::{Error, Jump};

const TIME_BYTES: usize = 5;
const STILL: &[u8] = &[0];
const PROOF: [u8; TIME_BYTES] = [0xff; TIME_BYTES];
/// Late sound that starts this near to the end of the last goes on from there.
const JOIN_S: f64 = 0.002;
/// The last packet of late sound is filled up with silence if no more has come for this long.
const IDLE_S: f64 = 0.5;

/// Where in its input a frame is from.
#[derive(Clone, Debug, Default)]
pub struct Origin {
    /// The input's stream.
    pub stream: Arc<Lineage>,
    /// The frame's time in that stream.
    pub time_s: f64,
    /// How much later than that its picture was taken. The two drift apart by up to most of a frame.
    pub picture_offset_s: f64,
    /// Whether an earlier frame had this time. Viewers then hear its sound beside a still of the last picture.
    pub is_repeat: bool,
    /// Whether it has no picture of its own, and shows the last one again.
    pub is_still: bool,
    /// Sound that earlier frames lack, each piece after its time.
    pub late_sound: Vec<(f64, Vec<Sample>)>,
    /// The jumps of the stream's timestamps since the last frame.
    pub jumps: Vec<Jump>,
}

impl Origin {
    /// The frame's time, or its picture's if that is earlier. A late frame must not be taken to have the next.
    pub(crate) fn earliest_s(&self) -> f64 {
        self.time_s + self.picture_offset_s.min(0.0)
    }
}

/// What a recorded frame says of its [`Origin`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct Mark {
    pub stream: Name,
    pub time_s: f64,
    /// The time of its picture, on which all takes of the stream agree.
    pub picture_s: f64,
    pub is_repeat: bool,
    pub is_still: bool,
}

impl Mark {
    /// That in a unit of sound, if it has one.
    pub fn of(unit: &[u8]) -> Option<Self> {
        let stream = flagged(unit, VOICE_FLAG).find_map(|it| it.try_into().ok())?;
        let word =
            flagged(unit, VOICE_FLAG).find(|it| it.len() == TIME_BYTES)?.get_uint(TIME_BYTES);
        let time_s = (word / 2) as f64 / 1e3;
        let offset_s = |note| if let Note::PictureLater(it) = note { Some(it) } else { None };
        let picture_s = time_s + Note::all(unit).find_map(offset_s).unwrap_or(0.0);
        let is_still = flagged(unit, VOICE_FLAG).any(|it| it == STILL);
        Some(Self { stream, time_s, picture_s, is_repeat: word % 2 == 1, is_still })
    }
}

/// The packets of late sound in a unit, each after its time. None for one that is cut short.
pub(crate) fn late_packets(unit: &[u8]) -> impl Iterator<Item = Option<(f64, &[u8])>> {
    let late = flagged(unit, VOICE_FLAG | LATE_FLAG).filter(|it| !it.starts_with(&PROOF));
    late.map(|mut entry| Some((entry.try_get_uint(TIME_BYTES).ok()? as f64 / 1e3, entry)))
}

/// The proof in a unit, if it has one.
pub(crate) fn proof(unit: &[u8]) -> Option<&[u8]> {
    flagged(unit, VOICE_FLAG | LATE_FLAG).find_map(|it| it.strip_prefix(&PROOF))
}

/// Makes the entries of one take.
pub(crate) struct Writer {
    take: TakeId,
    opus: sound::Encoder,
    interval_s: f64,
    /// While late sound goes on: the time of its next packet, and of its end so far.
    run: Option<(f64, f64)>,
    idle_s: f64,
    /// The time of the last frame.
    frame_s: f64,
    /// The stream of the last frame, and the second of that which it was in.
    second: Option<(Name, i64)>,
}

impl Writer {
    pub fn new(take: &Take) -> Self {
        let (take, interval_s) = (take.id, 1.0 / take.fps);
        let opus = sound::Encoder::new();
        Self { take, opus, interval_s, run: None, idle_s: 0.0, frame_s: 0.0, second: None }
    }

    /// Whether the end of some late sound has yet to come out of Opus, and this frame was the last.
    pub fn holds_sound(&self, origin: &Origin) -> bool {
        self.run.is_some() && self.frame_s == origin.time_s
    }

    /// Like `write`, for a still of the last frame that carries only that end.
    pub fn flush(&mut self, origin: &Origin, unit: &mut Vec<u8>) -> Result<(), Error> {
        self.idle_s = f64::INFINITY;
        let still =
            Origin { is_still: true, late_sound: Vec::new(), jumps: Vec::new(), ..origin.clone() };
        self.write(&still, &[], unit)
    }

    /// Adds a frame's entries to its unit of sound. Its own sound may begin with some that is `unsent`.
    pub fn write(
        &mut self,
        origin: &Origin,
        unsent: &[Sample],
        unit: &mut Vec<u8>,
    ) -> Result<(), Error> {
        origin.stream.note(self.take);
        self.frame_s = origin.time_s;
        let (second, shift_s) =
            ((origin.stream.name(), origin.time_s as i64), origin.stream.shift_s());
        let is_proof_due = self.second.replace(second) != Some(second)
            && (origin.stream.may_move() || origin.stream.is_resumed);
        unit.put_u16(VOICE_FLAG | size_of::<Name>() as u16);
        unit.put_slice(&origin.stream.name());
        unit.put_u16(VOICE_FLAG | TIME_BYTES as u16);
        unit.put_uint(ms(origin.time_s + shift_s) << 1 | u64::from(origin.is_repeat), TIME_BYTES);
        origin.jumps.iter().for_each(|&jump| Note::Jump(jump).write(unit));
        if origin.stream.is_resumed {
            Note::Recovered.write(unit);
        }
        if origin.is_still {
            unit.put_u16(VOICE_FLAG | STILL.len() as u16);
            unit.put_slice(STILL);
        }
        if origin.picture_offset_s.abs() > self.interval_s / 8.0 {
            Note::PictureLater(origin.picture_offset_s).write(unit);
        }
        let marked = unit.len();
        let own = Some((origin.time_s, unsent)).filter(|_| !unsent.is_empty() && !origin.is_repeat);
        let late = Vec::from_iter(origin.late_sound.iter().map(|it| (it.0, &it.1[..])).chain(own));
        self.idle_s = if late.is_empty() { self.idle_s + self.interval_s } else { 0.0 };
        if self.idle_s > IDLE_S {
            self.end_run(unit)?;
        }
        for (time_s, samples) in late {
            let time_s = time_s + shift_s;
            if self.run.is_some_and(|(_, end_s)| (time_s - end_s).abs() > JOIN_S) {
                self.end_run(unit)?;
            }
            self.run.get_or_insert((time_s, time_s)).1 += seconds(samples.len());
            self.encode(samples, unit)?;
        }
        if (is_proof_due || origin.is_repeat || unit.len() > marked)
            && let Some(proof) = origin.stream.proof()
        {
            unit.put_u16(VOICE_FLAG | LATE_FLAG | (TIME_BYTES + proof.len()) as u16);
            unit.put_slice(&PROOF);
            unit.put_slice(&proof);
        }
        Ok(())
    }

    fn end_run(&mut self, unit: &mut Vec<u8>) -> Result<(), Error> {
        self.encode(&vec![[0.0; 2]; self.opus.padding()], unit)?;
        self.run = None;
        Ok(())
    }

    fn encode(&mut self, samples: &[Sample], unit: &mut Vec<u8>) -> Result<(), Error> {
        let Some((next_s, _)) = &mut self.run else { return Ok(()) };
        for (_, packet) in sound::entries(&self.opus.encode(samples)?).flatten() {
            unit.put_u16(VOICE_FLAG | LATE_FLAG | (TIME_BYTES + packet.len()) as u16);
            unit.put_uint(ms(*next_s), TIME_BYTES);
            unit.put_slice(packet);
            *next_s += seconds(PACKET_SAMPLES);
        }
        Ok(())
    }
}

fn seconds(samples: usize) -> f64 {
    samples as f64 / f64::from(SAMPLE_RATE)
}

/// In 39 bits, which last for 17 years.
fn ms(time_s: f64) -> u64 {
    (time_s * 1e3).round() as u64 % (1 << 39)
}
