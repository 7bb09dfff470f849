//! Plays a file of MPEG-TS over and over. ffmpeg would seek to its start, and with B-frames land after the first
//! keyframe.
//!
//! Each pass gets timestamps that go on from the last. If they began again, the clock would have to guess where
//! each track goes on, and the passes of a short file follow each other too closely for that.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Read, Seek};

use crate::input::demux::{Container, Demuxer, Kind, Piece, Splicer};

const READ_BYTES: u64 = 64 << 10;

/// The timestamps of one track in the first pass.
#[derive(Clone, Copy)]
struct Extent {
    first: i64,
    last: i64,
    /// How long its last packet lasts.
    length: i64,
}

/// The bytes of all passes.
pub struct Repeated {
    file: File,
    more: u64,
    /// None after the first pass.
    demuxer: Option<Box<dyn Demuxer>>,
    extents: [Option<Extent>; 2],
    splicer: Splicer,
    /// What has been read of a packet that is not whole, and the whole ones that have not been taken.
    partial: Vec<u8>,
    ready: VecDeque<u8>,
}

impl Repeated {
    /// A file that goes on from its start so many `more` times.
    pub fn new(file: File, more: u64) -> Self {
        let (extents, splicer, partial, ready) = Default::default();
        Self {
            file,
            more,
            demuxer: Some(Container::MpegTs.demuxer()),
            extents,
            splicer,
            partial,
            ready,
        }
    }

    /// Reads some more, and says whether there may be yet more.
    fn fill(&mut self) -> io::Result<bool> {
        if (&self.file).take(READ_BYTES).read_to_end(&mut self.partial)? == 0 {
            return self.end_pass();
        }
        let whole = self.splicer.rewrite(&mut self.partial);
        if let Some(demuxer) = &mut self.demuxer {
            let mut pieces = Vec::new();
            demuxer.split(&mut &self.partial[..whole], &mut pieces);
            pieces.iter().for_each(|piece| self.measure(piece));
        }
        self.ready.extend(self.partial.drain(..whole));
        Ok(true)
    }

    fn end_pass(&mut self) -> io::Result<bool> {
        if self.more == 0 || self.file.stream_position()? == 0 {
            // It shows whether the file breaks off.
            self.ready.extend(self.partial.drain(..));
            return Ok(false);
        }
        if let Some(mut demuxer) = self.demuxer.take() {
            std::iter::from_fn(|| demuxer.finish()).for_each(|piece| self.measure(&piece));
        }
        // The longer track goes straight on, and the other after a gap.
        let lengths = self.extents.iter().flatten().map(|it| it.last + it.length - it.first);
        self.splicer.begin_pass(lengths.max().unwrap_or(0));
        self.more -= 1;
        self.partial.clear();
        self.file.rewind()?;
        Ok(true)
    }

    fn measure(&mut self, piece: &Piece) {
        let Some(time) = piece.time.filter(|_| piece.kind == Kind::Sound || piece.begins_picture)
        else {
            return;
        };
        let extent = self.extents[piece.kind as usize].get_or_insert(Extent {
            first: time,
            last: time,
            length: 0,
        });
        extent.length = piece.length.unwrap_or(time - extent.last);
        extent.last = time;
    }
}

impl Read for Repeated {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.ready.is_empty() && self.fill()? {}
        self.ready.read(buffer)
    }
}
