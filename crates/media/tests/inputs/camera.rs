//! Streams whose pictures show their numbers and whose beeps tell their times, and what inputs make of them.

use std::io::Cursor;

use panorelay_media::sound::Sample;
use panorelay_media::{
    Advance, Container, Export, Exported, Format, Input, Jump, Losses, Origin, Push, Settings,
    Source, SphereEncoder,
};
use panorelay_proto::sphere::{Layout, Projection};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Level, TakeId, Track, Unit};
use panorelay_proto::units::Time;

use crate::{SIZE, TIMEOUT, ffmpeg, next_picture};

pub const SOUND: u8 = 8;
pub const PICTURE: u8 = 9;
pub const METADATA: u8 = 18;
pub const SOUND_PID: u16 = 0x101;
pub const AAC: &str = "-c:a aac -ar 48000";

/// Six seconds in which beep `k`, of `500 + 100 k` Hz, starts at `k / 2` seconds.
pub fn clip(fps: u32, encoding: &str) -> Vec<u8> {
    let digits = "geq=lum='20+10*if(X,floor(N/20),mod(N,20))':cb=128:cr=128";
    let picture = format!("color=s=2x2:r={fps},{digits},scale={SIZE}:flags=neighbor");
    let sound = "aevalsrc='between(mod(t,0.5),0,0.1)*sin(2*PI*(500+100*floor(2*t))*t)/2':s=48000";
    let inputs = format!("-f lavfi -i {picture} -f lavfi -i {sound} -t 6");
    ffmpeg(&format!(
        "{inputs} -c:v libx264 -preset veryfast -crf 12 -bf 0 -sc_threshold 0 -g {fps} {encoding} -"
    ))
}

/// A tag of FLV.
#[derive(Clone)]
pub struct Tag {
    pub kind: u8,
    pub ms: u32,
    pub body: Vec<u8>,
}

impl Tag {
    /// Whether it is metadata, or sets up a decoder of H.264 or AAC.
    pub fn is_header(&self) -> bool {
        self.kind == METADATA || matches!(self.body[..], [0x17 | 0xa0..=0xaf, 0, ..])
    }
}

pub fn tags(fps: u32, encoding: &str) -> Vec<Tag> {
    let (clip, mut tags) = (clip(fps, &format!("{encoding} -f flv")), Vec::new());
    let mut rest = &clip[13..];
    while let Some(head) = rest.split_off(..11) {
        let len = u32::from_be_bytes([0, head[1], head[2], head[3]]) as usize;
        let ms = u32::from_be_bytes([head[7], head[4], head[5], head[6]]);
        tags.push(Tag { kind: head[0], ms, body: rest[..len].into() });
        rest = &rest[len + 4..];
    }
    tags
}

pub fn flv(tags: impl IntoIterator<Item = Tag>) -> Vec<u8> {
    let mut bytes = b"FLV\x01\x05\0\0\0\x09\0\0\0\0".to_vec();
    for Tag { kind, ms, body } in tags {
        let (len, stamp) = (body.len() as u32, ms.rotate_left(8).to_be_bytes());
        bytes.extend([&[kind][..], &len.to_be_bytes()[1..], &stamp, &[0; 3], &body].concat());
        bytes.extend((len + 11).to_be_bytes());
    }
    bytes
}

/// The packets of MPEG-TS, each after the number of the newest picture and its own PID.
pub fn packets(clip: &[u8]) -> impl Iterator<Item = (usize, u16, &[u8])> {
    clip.chunks(188).scan(0, |pictures: &mut usize, packet| {
        let word = u16::from_be_bytes([packet[1], packet[2]]);
        *pictures += usize::from(word == 0x4100);
        Some((pictures.saturating_sub(1), word & 0x1fff, packet))
    })
}

/// Takes, each with the units that are saved of its frames.
pub type Recording = Vec<(Take, Vec<Vec<Unit>>)>;

/// Records a pushed stream as an ingest does: a take lasts while its rate and its tracks stay.
pub fn record(container: Container, stream: Vec<u8>) -> Recording {
    record_with(container, stream, |_, units| units)
}

/// The same as earlier releases did it, whose repeats have the pictures of their first copies.
pub fn record_with_repeated_pictures(container: Container, stream: Vec<u8>) -> Recording {
    let mut first_copies = Vec::new();
    record_with(container, stream, |origin, mut units| {
        for first in first_copy(&mut first_copies, origin, units.clone()) {
            let is_copy = |it: &&mut Unit| it.header.track == first.header.track;
            if let Some(copy) = units.iter_mut().find(is_copy)
                && copy.header.track != Track::SOUND
            {
                *copy = Unit::seal(copy.header.take, copy.header.id(), None, Time(0), first.bytes);
            }
        }
        units
    })
}

/// What the first frame of this one's time had, given what this one has.
fn first_copy<T: Clone>(earlier: &mut Vec<(f64, T)>, origin: &Origin, own: T) -> T {
    if !origin.is_repeat {
        earlier.push((origin.time_s, own.clone()));
        return own;
    }
    let nearest = earlier.iter().min_by_key(|it| ((it.0 - origin.time_s).abs() * 1e3) as u64);
    nearest.map_or(own, |it| it.1.clone())
}

fn record_with(
    container: Container,
    stream: Vec<u8>,
    mut save: impl FnMut(&Origin, Vec<Unit>) -> Vec<Unit>,
) -> Recording {
    let mut push = Push::probe(container, Cursor::new(stream)).unwrap();
    let (mut takes, mut last) = (Recording::new(), None::<SphereEncoder>);
    loop {
        let (layout, fps) = (Layout::grid(Projection::Erp, 2, 1), push.found().fps);
        let format = Format { layout, width: SIZE.width, fps, top_rate: None };
        let mut input = push.decode(fps).unwrap();
        input.prepare(&format);
        last.take_if(|it| (it.take().fps, it.take().sound) != (fps, input.has_sound()));
        let encoder = last.get_or_insert_with(|| {
            let id = TakeId(takes.len() as u64);
            // So that any frame can be left out.
            let settings = Settings { keyframe_interval: Some(1), ..Settings::default() };
            let mut new = SphereEncoder::new(id, &format, &mut input, settings).unwrap();
            new.record_origins();
            takes.push((new.take().clone(), Vec::new()));
            new
        });
        loop {
            input.hurry(240.0);
            match input.advance().unwrap() {
                Advance::Frame => {}
                Advance::Stalled | Advance::Overtaken => continue,
                Advance::Ended => break,
            }
            let mut units = encoder.encode(&input, Time(0)).unwrap();
            units.retain(|it| it.header.track.tile().is_none_or(|(_, level)| level == Level::Top));
            takes.last_mut().unwrap().1.push(save(input.origin().unwrap(), units));
        }
        let Some(sequel) = input.sequel() else { return takes };
        push = Push::resume(sequel).unwrap();
    }
}

/// What came out of an input.
#[derive(Debug, Default)]
pub struct Played {
    /// The number of the picture in each frame.
    pub pictures: Vec<usize>,
    /// Each beep's number, and how many milliseconds after its own picture it was heard. Beside the still of a
    /// repeat, that is the picture of the repeat's time.
    pub beeps: Vec<(usize, i64)>,
    /// When each beep began, whatever its pitch, in the milliseconds of its picture's number.
    pub starts_ms: Vec<i64>,
    /// The mean square of each frame's sound.
    pub powers: Vec<f32>,
    /// The most that each frame's sound changes from one sample to the next.
    pub largest_steps: Vec<f32>,
    /// How many frames were repeats, or carried the sound of earlier ones.
    pub belated: usize,
    /// The frame rate of each decoder.
    pub rates: Vec<f64>,
    pub losses: Losses,
    pub jumps: Vec<Jump>,
    /// The time of each frame that was no repeat, and its picture.
    first_copies: Vec<(f64, usize)>,
}

impl Played {
    /// Plays a pushed stream whose camera takes `fps` pictures a second, halving any rate over 40.
    pub fn pushed(container: Container, stream: Vec<u8>, fps: u32) -> Self {
        Self::of(Push::probe(container, Cursor::new(stream)).unwrap(), fps)
    }

    /// The same, for one that has been probed.
    pub fn of(mut push: Push, fps: u32) -> Self {
        let mut played = Self::default();
        loop {
            let found = push.found().fps;
            let mut input = push.decode(found / (found / 40.0).ceil()).unwrap();
            played.add(&mut input, fps);
            let Some(sequel) = input.sequel() else { return played.balanced(&input) };
            push = Push::resume(sequel).unwrap();
        }
    }

    /// Asserts that the account of a stream that has been played to its end agrees with what was seen.
    fn balanced(self, input: &Input) -> Self {
        let it = input.account().balance();
        let mut shown = self.pictures.clone();
        shown.dedup();
        assert_eq!(it.received, it.published + it.thinned + it.incomplete + it.lost, "{it:?}");
        assert_eq!(it.lost, self.losses.undecoded, "{it:?}");
        // A picture whose reference was never sent can look like the one before it.
        assert!((shown.len()..=self.pictures.len()).contains(&(it.published as usize)), "{it:?}");
        self
    }

    /// Plays whatever `publish` would make of a name, through all its takes.
    pub fn named(name: &str, fps: u32) -> Self {
        let (mut next, mut played) =
            (Some(Input::open(name, &[], None, TIMEOUT).unwrap()), Self::default());
        while let Some(mut input) = next {
            played.add(&mut input, fps);
            let push = input.sequel().map(|sequel| Push::resume(sequel).unwrap());
            next = input.rest().or(push
                .map(|push| (push.found().fps, push))
                .map(|(fps, push)| push.decode(fps).unwrap()));
        }
        played
    }

    /// Plays the MP4 of a recording.
    pub fn exported(takes: &Recording, fps: u32) -> (Self, Exported) {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("export.mp4");
        let declared = Vec::from_iter(takes.iter().map(|(take, _)| take.clone()));
        let mut export = Export::create(&path, &declared).unwrap();
        takes.iter().flat_map(|it| &it.1).flatten().for_each(|unit| export.survey(unit));
        for (take, frames) in takes {
            export.begin(take).unwrap();
            assert!(frames.iter().all(|units| export.push(units).unwrap()));
        }
        let (written, mut played) = (export.finish().unwrap(), Self::default());
        played.add(&mut Input::open(path.to_str().unwrap(), &[], None, TIMEOUT).unwrap(), fps);
        (played, written)
    }

    pub fn add(&mut self, input: &mut Input, fps: u32) {
        let (mut starts, mut sound) = (Vec::new(), Vec::<Sample>::new());
        input.hurry(240.0);
        while let Some(picture) = next_picture(input) {
            let digit = |x: usize| usize::from(picture.bytes()[x]).saturating_sub(15) / 10;
            let number = digit(SIZE.width / 4) + 20 * digit(SIZE.width * 3 / 4);
            self.pictures.push(number);
            let origin = input.origin().unwrap();
            starts.push((sound.len(), first_copy(&mut self.first_copies, origin, number)));
            sound.extend(input.sound());
            self.jumps.extend(&origin.jumps);
            self.belated += usize::from(origin.is_repeat || !origin.late_sound.is_empty());
            let steps = input.sound().windows(2).map(|two| (two[1][0] - two[0][0]).abs());
            self.largest_steps.push(steps.fold(0.0, f32::max));
            let squares = input.sound().iter().map(|it| it[0] * it[0]);
            self.powers.push(squares.sum::<f32>() / input.sound().len().max(1) as f32);
        }
        let loud: Vec<_> = (0..sound.len()).filter(|&at| sound[at][0].abs() > 0.15).collect();
        for beep in loud.chunk_by(|a, b| b - a < 4800) {
            let (start, end) = (beep[0], beep[beep.len() - 1]);
            let turns = beep.windows(2).filter(|two| sound[two[0]][0] * sound[two[1]][0] < 0.0);
            let hertz = turns.count() as f64 * 24_000.0 / (end - start) as f64;
            let number = ((hertz - 500.0) / 100.0).round() as usize;
            let &(frame_start, picture) = starts.iter().rfind(|&&(at, _)| at <= start).unwrap();
            let shown_ms =
                picture as f64 * 1e3 / f64::from(fps) + (start - frame_start) as f64 / 48.0;
            if end - start > 4000 {
                self.starts_ms.push(shown_ms as i64);
                self.beeps.push((number, shown_ms as i64 - 500 * number as i64));
            }
        }
        self.rates.push(input.fps());
        self.losses += input.take_losses();
    }

    /// Asserts that each of these beeps was heard whole, within 40 ms of its picture.
    #[track_caller]
    pub fn hears(&self, numbers: impl IntoIterator<Item = usize>) {
        for number in numbers {
            let is_right = |&(it, lag_ms): &(usize, i64)| it == number && lag_ms.abs() <= 40;
            assert!(self.beeps.iter().any(is_right), "beep {number}: {self:?}");
        }
    }

    /// Asserts that the pictures of a clip of 30 frames/s were shown so many times over, in their order.
    #[track_caller]
    pub fn shows_clip(&self, times: usize) {
        let mut shown = self.pictures.clone();
        shown.dedup();
        assert!(
            shown == Vec::from_iter(0..180).repeat(times) && self.losses.is_empty(),
            "{self:?}"
        );
    }

    /// Asserts that each of these pictures was shown, and that no loss was made up.
    #[track_caller]
    pub fn shows(&self, numbers: impl IntoIterator<Item = usize>) {
        for number in numbers {
            assert!(self.pictures.contains(&number), "picture {number}: {self:?}");
        }
        assert_eq!(self.losses.undecoded, 0, "{self:?}");
    }
}
