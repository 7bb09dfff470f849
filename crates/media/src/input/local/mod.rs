//! Reads a file or a pipe of FLV or MPEG-TS, so that it takes the way of a pushed stream. ffmpeg would leave out
//! any track that begins part way through it, and would keep no log.

mod ending;
mod repeated;

use std::fs::File;
use std::io::{self, Cursor, Read};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use self::ending::Checked;
use self::repeated::Repeated;
use super::decode::{Pipe, stall_or};
use super::demux::Container;
use crate::Error;

/// Enough to show two packets of MPEG-TS.
const SIGNATURE_BYTES: u64 = 189;

/// What sets the pace of a stream.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Supply {
    /// Its sender does.
    Live,
    /// Its timestamps do.
    File,
    /// Its timestamps do, but it may be live, so a wait for it is made up for.
    Pipe,
    /// Nothing does. It is what a crash has left of a pipe, whose timestamps are kept as they were before.
    LoggedPipe,
}

/// The bytes of a file or a pipe.
pub struct Local {
    pub container: Container,
    pub supply: Supply,
    pub bytes: Box<dyn Read + Send>,
}

impl Local {
    /// None unless `name` is a file or this `pipe`, and is in such a container.
    pub fn open(
        name: &str,
        pipe: Option<Arc<Pipe>>,
        timeout: Duration,
    ) -> Result<Option<Self>, Error> {
        let (mut bytes, supply): (Box<dyn Read + Send>, _) = match pipe {
            Some(pipe) => {
                // Unlike a pipe, a socket can time out.
                let (socket, theirs) = UnixStream::pair()?;
                socket.set_read_timeout(Some(timeout))?;
                pipe.feed(theirs);
                (Box::new(socket), Supply::Pipe)
            }
            None => match Path::new(name).is_file().then(|| File::open(name)) {
                Some(Ok(file)) => (Box::new(file), Supply::File),
                _ => return Ok(None),
            },
        };
        let mut start = Vec::new();
        let read = bytes.by_ref().take(SIGNATURE_BYTES).read_to_end(&mut start);
        read.map_err(|error| stall_or(error.into(), timeout))?;
        let container = match start[..] {
            [b'F', b'L', b'V', ..] => Container::Flv,
            [0x47, .., 0x47] => Container::MpegTs,
            _ => return Ok(None),
        };
        let bytes =
            Checked::new(container, Cursor::new(start).chain(bytes), supply == Supply::File);
        Ok(Some(Self { container, supply, bytes: Box::new(bytes) }))
    }

    /// A file of MPEG-TS that goes on from its start so many `more` times.
    pub fn repeated(name: &str, more: u64) -> io::Result<Self> {
        let bytes = Repeated::new(File::open(name)?, more);
        let bytes = Box::new(Checked::new(Container::MpegTs, bytes, true));
        Ok(Self { container: Container::MpegTs, supply: Supply::File, bytes })
    }

    /// The longest gap that is kept. In MPEG-TS, ffmpeg too takes one of over 10 s for a jump of the clock.
    pub fn longest_gap_s(&self) -> f64 {
        if self.container == Container::MpegTs { 10.0 } else { f64::MAX }
    }
}

/// ffmpeg's `options` without those that ask nothing of a file or a pipe in this container: its name, and its pace.
pub fn other_options(options: &[String], container: Container) -> Vec<String> {
    let own_name = if container == Container::Flv { "flv" } else { "mpegts" };
    let mut others = Vec::from_iter(options.iter().filter(|it| *it != "-re").cloned());
    if let Some(at) = others.windows(2).position(|it| it == ["-f", own_name]) {
        others.drain(at..at + 2);
    }
    others
}

/// How many more times ffmpeg's `options` ask for an input to be played, if they ask nothing else.
pub fn repeats(options: &[String]) -> Option<u64> {
    match options {
        [option, count] if option == "-stream_loop" => {
            if count == "-1" {
                Some(u64::MAX)
            } else {
                count.parse().ok()
            }
        }
        _ => None,
    }
}
