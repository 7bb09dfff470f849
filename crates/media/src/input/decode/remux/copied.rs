//! Has ffmpeg copy an input's pictures into MPEG-TS.

use std::io::{self, Read};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use super::super::command::{self, SHORT_SOUND, TIME_OFFSET_S};
use super::super::length::PacketReach;
use super::super::process::{Process, lock};
use super::super::tracks::Choice;
use super::named::Named;
use super::output::add_output;
use crate::Error;
use crate::input::demux::Container;

/// Has pictures shown in the order in which they are decoded.
const TIMING: [&str; 2] = ["-bsf:v", "setts=pts=if(eq(DTS\\,NOPTS)\\,0\\,DTS):dts=DTS"];

/// The copy. It fails in place of its end wherever a decoder of the input would.
pub struct Copied {
    process: Process,
    socket: UnixStream,
    reach: PacketReach,
}

impl Copied {
    /// Starts to copy the chosen tracks. The container `is_untimed` if it does not say when pictures are shown.
    pub fn start(input: &Named, choice: Choice, is_untimed: bool) -> Result<Self, Error> {
        let (socket, theirs) = UnixStream::pair()?;
        socket.set_read_timeout(Some(input.timeout))?;
        let name = if input.pipe.is_some() { "pipe:0" } else { input.name };
        let mut command = command::opening(name, input.options);
        command::add_tracks(&mut command, choice, SHORT_SOUND);
        command.args(["-c:v", "copy"]).args(TIMING.iter().filter(|_| is_untimed));
        command.args(["-output_ts_offset", &TIME_OFFSET_S.to_string()]);
        add_output(&mut command);
        command.stdout(OwnedFd::from(theirs));
        let process = Process::of_named(command, name, input.pipe.as_ref(), input.options, |_| ())?;
        Ok(Self { process, socket, reach: PacketReach::new(Container::MpegTs) })
    }
}

impl Read for Copied {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.socket.read(buffer)?;
        self.reach.follow(&buffer[..len]);
        if len == 0 {
            lock(&self.process.length).decoded = self.reach.tracks;
            self.process.wait().map_err(io::Error::other)?;
        }
        Ok(len)
    }
}
