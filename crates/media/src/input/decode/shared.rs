//! The child of `decoder.c`, which takes ffmpeg's place for pushed streams if `PANORELAY_DECODER` names it.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::process::{Command, Stdio};

use command_fds::{CommandFdExt, FdMapping};

use crate::input::demux::Container;

/// The memory that the child decodes into. It is copied from, so the child cannot change a picture that is in use.
pub struct Memory(File);

/// One picture in it. Dropping this gives its place back.
pub struct Lent<'a> {
    memory: &'a File,
    place: u64,
    read: u64,
}

/// The child's command and its memory, if there is one.
pub fn command(container: Container, threads: usize) -> io::Result<Option<(Command, Memory)>> {
    let Some(program) = std::env::var_os("PANORELAY_DECODER") else { return Ok(None) };
    let memory = tempfile::tempfile_in("/dev/shm")?;
    let format = if container == Container::Flv { "matroska" } else { "mpegts" };
    let mut command = Command::new(program);
    command.args([format, &threads.to_string()]).env_clear();
    command.stdin(Stdio::piped()).stderr(Stdio::piped());
    let mapping = FdMapping { parent_fd: memory.try_clone()?.into(), child_fd: 3 };
    command.fd_mappings(vec![mapping]).map_err(io::Error::other)?;
    Ok(Some((command, Memory(memory))))
}

impl Memory {
    /// The length and the bytes of the picture that a packet names.
    pub fn borrow(&self, mut packet: impl Read) -> io::Result<(usize, Lent<'_>)> {
        let mut numbers = [[0; 8]; 2];
        packet.read_exact(numbers.as_flattened_mut())?;
        let [len, place] = numbers.map(u64::from_ne_bytes);
        Ok((len as usize, Lent { memory: &self.0, place, read: 0 }))
    }
}

impl Read for Lent<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.memory.read_at(buffer, self.place.saturating_add(self.read))?;
        self.read += len as u64;
        Ok(len)
    }
}

impl Drop for Lent<'_> {
    fn drop(&mut self) {
        // If this fails, the child stalls and is given up.
        let _ = self.memory.write_at(&[0], self.place.saturating_sub(1));
    }
}
