//! A camera's FLV or MPEG-TS with any timestamps, altered and cut into pieces, as the ingest takes it
//! apart and puts it together again.
#![no_main]
#![allow(dead_code, unused_imports, reason = "what starts ffmpeg is not fuzzed")]

#[path = "../../crates/media/src/input/push/books.rs"]
mod books;
#[path = "../../crates/media/src/input/clock/mod.rs"]
mod clock;
#[path = "../../crates/media/src/input/demux/mod.rs"]
mod demux;
#[path = "../../crates/media/src/input/push/holdback.rs"]
mod holdback;
#[path = "../../crates/media/src/jump.rs"]
mod jump;
#[path = "../../crates/media/src/input/stream_log/position.rs"]
mod position;
#[path = "../../crates/media/src/input/stream_log/scratch.rs"]
mod scratch;
#[path = "../../crates/media/src/input/stream_log/segments.rs"]
mod segments;
#[path = "../../crates/media/src/input/push/sorter.rs"]
mod sorter;
#[path = "../../crates/media/src/input/push/timed.rs"]
mod timed;
#[path = "../../crates/media/src/input/push/window.rs"]
mod window;

use std::io::{Cursor, Read};

use arbitrary::Arbitrary;
use demux::{Codec, Container, Kind};
use jump::{Jump, Reading};
use panorelay_fuzz::{Splice, bounded};
use timed::TimedPieces;
use window::Window;

// The modules above know this one by that name.
use crate as input;

mod push {
    pub use crate::holdback::MAX_LAG;
    pub use crate::timed::{MAX_BYTES, MAX_SKEW, Timed, TimedPieces};
}

/// A log without its threads and its disk.
mod stream_log {
    use std::sync::Arc;
    use std::time::Instant;

    use crate::demux::Container;
    use crate::position::{Next, Position};
    use crate::segments::Segments;
    use crate::timed::{Timed, TimedPieces};

    pub struct Cursor(Segments, Position);

    impl Cursor {
        pub fn of_pieces(container: Container, pieces: TimedPieces) -> Self {
            let mut segments = Segments::default();
            TimedPieces::read_all(&pieces.into(), |timed, _| {
                segments.push(Instant::now(), container, timed.into());
                Some(())
            });
            Self(segments, Position::default())
        }

        pub fn go_to_last_key(&mut self) {
            if let Some(key) = self.0.last_shown.and_then(|it| self.0.key_for(it)) {
                self.1 = Position::at(&self.0, key);
            }
        }

        pub fn next(&mut self) -> Option<Arc<Timed>> {
            let Next::Piece(timed) = self.1.advance(&self.0, true) else { return None };
            Some(timed)
        }

        pub fn tap(&self) -> &Self {
            self
        }

        pub fn announces_sound(&self) -> bool {
            false
        }
    }
}

/// Some packets of one track, at even steps.
#[derive(Arbitrary, Debug)]
struct Run {
    is_sound: bool,
    /// The first bytes of each, which say what it is.
    head: [u8; 5],
    jump: Option<(i8, u8)>,
    step_ms: i8,
    count: u8,
}

fn flv_tag(run: &Run, ms: i64) -> Vec<u8> {
    let head = [if run.is_sound { 8 } else { 9 }, 0, 0, run.head.len() as u8];
    [&head[..], &(ms as u32).rotate_left(8).to_be_bytes(), &[0; 3], &run.head, &[0; 4]].concat()
}

fn ts_packet(run: &Run, ms: i64) -> Vec<u8> {
    let ticks = ms * 90;
    let stamp = [ticks >> 29 | 1, ticks >> 22, ticks >> 14 | 1, ticks >> 7, ticks << 1 | 1];
    let head = [0x47, 0x41, run.is_sound.into(), 0x10, 0, 0, 1, 0xe0, 0, 0, 0x80, 0x80, 5];
    let mut packet = [&head[..], &stamp.map(|it| it as u8), &[0, 0, 1], &run.head].concat();
    packet.resize(188, 0xff);
    packet
}

libfuzzer_sys::fuzz_target!(|input: (bool, u8, Vec<Splice>, Vec<Run>)| {
    let (is_flv, cut, splices, runs) = input;
    let codec = |id| Codec { id, setup: Vec::new() };
    let (container, mut bytes) = match is_flv {
        true => (Container::Flv, vec![0; 13]),
        false => (Container::MpegTs, Container::MpegTs.header(&codec(27), Some(&codec(15)))),
    };
    let mut clocks = [0; 2];
    for run in runs.iter().take(64) {
        let ms = &mut clocks[usize::from(run.is_sound)];
        *ms += run.jump.map_or(0, |(by, shift)| i64::from(by) << (shift % 32));
        for _ in 0..=run.count % 32 {
            *ms += i64::from(run.step_ms);
            bytes.extend(if is_flv { flv_tag(run, *ms) } else { ts_packet(run, *ms) });
        }
    }
    splices.iter().for_each(|splice| splice.apply(&mut bytes));
    let rest = bytes.split_off(bytes.len().min(cut.into()));
    bounded(8, || {
        let stream = Cursor::new(bytes.clone()).chain(Cursor::new(rest.clone()));
        let pieces = TimedPieces::new(container, Box::new(stream), Box::new(|| None));
        let mut cursor = stream_log::Cursor::of_pieces(container, pieces);
        if cut % 2 == 1 {
            cursor.go_to_last_key();
        }
        let mut window = Window::new(container, cursor, Default::default());
        while window.next().is_some() {}
        window.span_s();
        let last = window.times(Kind::Picture).next_back();
        if let Some(last) = last {
            window.replay();
            window.forget_before(last);
        }
    });
});
