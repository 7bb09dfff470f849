//! Finds that a file or a pipe of FLV or MPEG-TS breaks off: before the length that it states, or within a packet.

use std::io::{self, Read};

use crate::Error;
use crate::input::decode::{Ending, PacketReach, Reach};
use crate::input::demux::Container;

/// FLV's metadata is within so many bytes of its start.
const METADATA_BYTES: usize = 4096;

/// Passes a stream on, and fails in place of its end if that comes too soon.
pub struct Checked<R> {
    bytes: R,
    container: Container,
    is_file: bool,
    /// The first bytes.
    start: Vec<u8>,
    reach: PacketReach,
}

impl<R> Checked<R> {
    pub fn new(container: Container, bytes: R, is_file: bool) -> Self {
        Self { bytes, container, is_file, start: Vec::new(), reach: PacketReach::new(container) }
    }

    fn follow(&mut self, bytes: &[u8]) {
        self.start.extend(bytes.iter().take(METADATA_BYTES - self.start.len()));
        self.reach.follow(bytes);
    }

    /// A number in FLV's metadata, which follows its name and AMF's marker of 0.
    fn metadata(&self, name: &str) -> Option<f64> {
        let key = [&[0, name.len() as u8], name.as_bytes(), &[0]].concat();
        let at =
            memchr::memmem::find(&self.start, &key).filter(|_| self.container == Container::Flv)?;
        Some(f64::from_be_bytes(*self.start[at + key.len()..].first_chunk()?))
    }

    fn shortfall(&self) -> Option<String> {
        let reached_s = Reach::of_all(self.reach.tracks)?;
        // A program that writes to a pipe can only say for how long it means to, and leaves the size at 0.
        let is_final = self.is_file || self.metadata("filesize").is_some_and(|it| it > 0.0);
        let stated_s = self.metadata("duration").filter(|_| is_final);
        let short = stated_s.and_then(|stated_s| Ending { reached_s, stated_s }.shortfall());
        // Some writers pad their files, which begins no tag or packet.
        let is_within_packet = matches!(
            (self.container, self.reach.partial.first()),
            (Container::Flv, Some(8 | 9 | 18)) | (Container::MpegTs, Some(0x47))
        );
        short.or(is_within_packet.then(|| "in the middle of a packet".into()))
    }
}

impl<R: Read> Read for Checked<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.bytes.read(buffer)?;
        self.follow(&buffer[..len]);
        match (len == 0 && !buffer.is_empty()).then(|| self.shortfall()).flatten() {
            Some(place) => Err(io::Error::other(Error::BreaksOff(place))),
            None => Ok(len),
        }
    }
}
