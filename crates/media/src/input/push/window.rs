//! One decoder's view of its stream's log: its cursor, and which of the pieces behind that it could be started
//! again with. The pieces themselves are the log's.

use std::collections::VecDeque;
use std::sync::Arc;

use super::books::Books;
use super::timed::{MAX_BYTES, MAX_SKEW, Timed};
use crate::Jump;
use crate::input::demux::{Container, Kind, Piece, SECOND};
use crate::input::stream_log::Cursor;

/// With this many packets of sound, the first is whole.
const FIRST_SOUNDS: usize = 2;
/// How many packets of sound go before all pictures. ffmpeg holds every decoded picture until it has
/// decoded some sound.
const LEADING_SOUNDS: usize = 4;
/// The most pieces that tidying looks at for each that comes. Once a second is less, for any camera.
const MAX_SWEEPS: usize = 100;

/// The stream, and the pieces that have lately been read from it.
pub struct Window {
    pub container: Container,
    /// How far behind its pictures sound was known to be when the last decoder was left.
    pub lag: i64,
    /// From when sound is kept however far behind it is, since no decoder has had it.
    pub owed: Option<i64>,
    /// The frame rate, as of the newest piece.
    pub fps: f64,
    /// The jumps among the pieces, each after its time, until they are taken.
    pub jumps: Vec<(i64, Jump)>,
    pub cursor: Cursor,
    /// Those of the stream, which all its decoders share.
    pub books: Arc<Books>,
    unread: VecDeque<Arc<Timed>>,
    kept: VecDeque<Arc<Timed>>,
    kept_bytes: usize,
    /// For each kind, among how many of the newest pieces all that are kept of it lie.
    depths: [usize; 2],
    /// How many pieces have come since old ones were last forgotten.
    arrivals: usize,
    /// How many pieces have been looked at in order to forget some.
    swept: usize,
    /// The codec of each kind's newest packet, and how many packets have come with it.
    codecs: [Option<(u8, usize)>; 2],
}

impl Window {
    pub fn new(container: Container, cursor: Cursor, books: Arc<Books>) -> Self {
        let (lag, owed, fps, jumps, unread) = Default::default();
        let (kept, kept_bytes, depths, arrivals, swept, codecs) = Default::default();
        Self {
            container,
            lag,
            owed,
            fps,
            jumps,
            cursor,
            books,
            unread,
            kept,
            kept_bytes,
            depths,
            arrivals,
            swept,
            codecs,
        }
    }

    /// Waits for the next piece, and keeps it. None at the end of the stream.
    pub fn next(&mut self) -> Option<&Piece> {
        let timed = self.unread.pop_front().or_else(|| self.read())?;
        let piece = &timed.piece;
        if piece.time.is_some() {
            match &mut self.codecs[piece.kind as usize] {
                Some((id, count)) if *id == piece.codec.id => *count += 1,
                codec => {
                    *codec = Some((piece.codec.id, 1));
                    self.forget_other_codecs(piece);
                }
            }
        }
        self.kept_bytes += piece.weight();
        while self.kept_bytes > MAX_BYTES
            && let Some(oldest) = self.kept.pop_front()
        {
            self.kept_bytes -= oldest.piece.weight();
        }
        for (kind, depth) in self.depths.iter_mut().enumerate() {
            *depth += usize::from(*depth > 0 || kind == piece.kind as usize);
        }
        self.arrivals += 1;
        self.kept.push_back(timed);
        self.kept().next_back()
    }

    fn read(&mut self) -> Option<Arc<Timed>> {
        let timed = self.cursor.next()?;
        self.fps = timed.fps;
        self.jumps.extend(timed.piece.time.zip(timed.jump));
        Some(timed)
    }

    /// Looks only at the newest pieces, since a camera can change a codec with every packet.
    fn forget_other_codecs(&mut self, new: &Piece) {
        let kind = new.kind as usize;
        let from = self.kept.len().saturating_sub(self.depths[kind]);
        self.retain(from, |_, old| old.kind != new.kind || old.codec.id == new.codec.id);
        let first = self.kept.range(from..).position(|old| old.piece.kind == new.kind);
        self.depths[kind] = first.map_or(0, |first| self.kept.len() - from - first);
    }

    /// Forgets some of the pieces `from` a place on.
    fn retain(&mut self, from: usize, keep: impl Fn(usize, &Piece) -> bool) {
        self.swept += self.kept.len() - from;
        for (place, timed) in (from..).zip(self.kept.split_off(from)) {
            if keep(place, &timed.piece) {
                self.kept.push_back(timed);
            } else {
                self.kept_bytes -= timed.piece.weight();
            }
        }
    }

    /// Whether enough has come to pay for [`Self::forget_before`], which looks at all that is kept.
    pub fn is_untidy(&self) -> bool {
        self.arrivals * MAX_SWEEPS >= self.kept.len()
    }

    /// Forgets what is not needed to decode from `time` on.
    pub fn forget_before(&mut self, time: i64) {
        let is_by = |piece: &Piece, kind, time| piece.time_of(kind).is_some_and(|it| it <= time);
        let picture = self.kept().rposition(|it| it.is_key && is_by(it, Kind::Picture, time));
        let sound =
            self.kept().rposition(|it| is_by(it, Kind::Sound, self.owed.unwrap_or(time).min(time)));
        // Sound that lags may all be earlier, and a decoder needs some to start with.
        let latest = self.kept().enumerate().rev().filter(|(_, it)| it.kind == Kind::Sound);
        let recent = latest.filter(|(_, it)| it.time.is_some_and(|it| it >= time - MAX_SKEW));
        let sound = recent.take(LEADING_SOUNDS).last().map_or(sound, |(at, _)| sound.min(Some(at)));
        let firsts = [picture, sound].map(Option::unwrap_or_default);
        self.retain(0, |place, piece| place >= firsts[piece.kind as usize]);
        self.arrivals = 0;
    }

    /// Has `next` give the pictures after `time` again, as if they had yet to come.
    pub fn unread_pictures_after(&mut self, time: i64) {
        let is_later = |piece: &Piece| piece.time_of(Kind::Picture).is_some_and(|it| it > time);
        // A decoder cannot start without one.
        let first = self.kept().position(|piece| piece.is_key).map_or(0, |key| key + 1);
        let Some(at) = self.kept().skip(first).position(is_later) else { return };
        let later = self.kept.split_off(first + at).into_iter();
        let (mut pictures, sounds): (VecDeque<_>, _) =
            later.partition(|it| it.piece.kind == Kind::Picture);
        self.kept_bytes -= pictures.iter().map(|it| it.piece.weight()).sum::<usize>();
        self.kept.extend(sounds);
        pictures.append(&mut self.unread);
        self.unread = pictures;
    }

    /// The pieces that are kept, oldest first.
    pub fn kept(&self) -> impl DoubleEndedIterator<Item = &Piece> + ExactSizeIterator {
        self.kept.iter().map(|timed| &timed.piece)
    }

    /// The times of the packets of one kind that are kept.
    pub fn times(&self, kind: Kind) -> impl DoubleEndedIterator<Item = i64> {
        self.kept().filter_map(move |piece| piece.time_of(kind))
    }

    /// The time from the earliest packet that is kept to the latest.
    pub fn span_s(&self) -> f64 {
        let times = || self.kept().filter_map(|piece| piece.time);
        times().max().zip(times().min()).map_or(0, |(last, first)| last - first) as f64
            / SECOND as f64
    }

    /// The time of the oldest keyframe that is kept.
    pub fn first_key(&self) -> Option<i64> {
        self.kept().find(|piece| piece.is_key)?.time
    }

    /// The codec of the newest packets of one kind, if enough have come to decode.
    pub fn codec_id(&self, kind: Kind) -> Option<u8> {
        let enough = if kind == Kind::Sound { FIRST_SOUNDS } else { 1 };
        self.codecs[kind as usize].filter(|&(_, count)| count >= enough).map(|(id, _)| id)
    }

    /// Whether the camera has said that it sends sound, and too little has come.
    pub fn awaits_sound(&self) -> bool {
        self.cursor.tap().announces_sound() && self.codec_id(Kind::Sound).is_none()
    }

    /// What is kept, as a stream of its own, and whether that has sound. None without a picture.
    pub fn replay(&mut self) -> Option<(Vec<u8>, bool)> {
        let from_first_packet = |kind| {
            let pieces = self.kept().filter(move |piece| piece.kind == kind);
            pieces.skip_while(|piece| piece.time.is_none())
        };
        let codec = |kind| from_first_packet(kind).next().map(|piece| Arc::clone(&piece.codec));
        let picture = codec(Kind::Picture)?;
        let sound = codec(Kind::Sound).filter(|_| self.times(Kind::Sound).count() >= FIRST_SOUNDS);
        if sound.is_none() {
            // Sound that has stopped counts as new when it comes again.
            self.codecs[Kind::Sound as usize] = None;
        }
        let (mut leading, mut rest) =
            (self.container.header(&picture, sound.as_deref()), Vec::new());
        let mut packets = [0; 2];
        for piece in self.kept().filter(|it| it.kind == Kind::Picture || sound.is_some()) {
            packets[piece.kind as usize] += usize::from(piece.time.is_some());
            match (piece.kind, packets[piece.kind as usize]) {
                (_, 0) => {}
                (Kind::Sound, ..=LEADING_SOUNDS) => leading.extend(&piece.bytes),
                _ => rest.extend(&piece.bytes),
            }
        }
        Some(([leading, rest].concat(), sound.is_some()))
    }
}

#[cfg(test)]
mod tests {
    use std::io::{self, Cursor, Read};
    use std::process::Command;

    use super::*;
    use crate::input::push::TimedPieces;

    fn window(container: Container, stream: Box<dyn Read + Send>) -> Window {
        let pieces = TimedPieces::new(container, stream, Box::new(|| None));
        Window::new(container, super::Cursor::of_pieces(container, pieces), Arc::default())
    }

    #[test]
    fn however_much_a_camera_sends_only_so_much_is_kept() {
        // Keyframes of 1 MiB that all have one timestamp, and as many tags that hold no picture.
        let tag = |body: &'static [u8]| {
            let head = Cursor::new([&[9, 0x10, 0, 0, 0, 0, 0, 0, 0, 0, 0], body].concat());
            head.chain(io::repeat(0).take((1 << 20) - body.len() as u64 + 4))
        };
        let mut stream: Box<dyn Read + Send> = Box::new(io::repeat(0).take(13));
        for _ in 0..100 {
            stream = Box::new(stream.chain(tag(&[0x17, 1])).chain(tag(&[0x57, 0])));
        }
        let (mut window, mut pieces) = (window(Container::Flv, stream), 0);
        while window.next().is_some() {
            pieces += 1;
        }
        assert_eq!(pieces, 100);
        assert!(window.replay().is_some_and(|(start, _)| start.len() <= MAX_BYTES));
    }

    /// 20,000 tiny pictures, and then `tags`, each with its type, its time in ms and its body.
    fn crowded(tags: impl Iterator<Item = (u8, u32, [u8; 6])>) -> Window {
        let pictures = std::iter::repeat_n((9, 0, [0x27, 1, 0, 0, 0, 0]), 20_000);
        let mut bytes = vec![0; 13];
        for (kind, ms, body) in pictures.chain(tags) {
            let head = [kind, 0, 0, 6];
            bytes.extend([&head, &ms.to_be_bytes()[1..], &[0; 4], &body, &[0; 4]].concat());
        }
        window(Container::Flv, Box::new(Cursor::new(bytes)))
    }

    #[test]
    fn a_codec_that_changes_with_every_packet_takes_bounded_work() {
        let sounds = [0x72, 0x82].map(|codec| (8, 0, [codec; 6]));
        let mut window = crowded(sounds.into_iter().cycle().take(1000));
        while window.next().is_some() {}
        assert_eq!([Kind::Picture, Kind::Sound].map(|it| window.times(it).count()), [20_000, 1]);
        assert_eq!(window.kept_bytes, window.kept().map(Piece::weight).sum::<usize>());
        assert!(window.swept < 2000, "{} pieces", window.swept);
    }

    #[test]
    fn pictures_that_can_never_be_forgotten_take_bounded_work() {
        let mut window = crowded((1..=1000).map(|it| (9, it * 1000, [0x27, 1, 0, 0, 0, 0])));
        let mut tidied = 0;
        while let Some(time) = window.next().and_then(|piece| piece.time) {
            if time > tidied && window.is_untidy() {
                window.forget_before(time);
                tidied = time;
            }
        }
        assert!((20_000..200_000).contains(&window.swept), "{} pieces", window.swept);
    }

    #[test]
    fn mangled_containers_cause_no_panic() {
        for (container, format) in [(Container::Flv, "flv"), (Container::MpegTs, "mpegts")] {
            let inputs = "-v error -f lavfi -i testsrc=s=64x32 -f lavfi -i sine -t 0.3";
            let arguments = format!("{inputs} -c:v libx264 -c:a aac -f {format} -");
            let clip = Command::new("ffmpeg").args(arguments.split(' ')).output().unwrap().stdout;
            let mut random = fastrand::Rng::with_seed(1);
            for round in 0..5000 {
                let mut bytes = clip.clone();
                for _ in 0..round % 100 {
                    bytes[random.usize(..clip.len())] = random.u8(..);
                }
                let mut window = window(container, Box::new(Cursor::new(bytes)));
                while window.next().is_some() {}
                assert!(window.replay().is_some() || round > 0);
            }
        }
    }
}
