//! The start of a pipe, just as it was read.
//!
//! ffmpeg studies up to five seconds of a pipe before it gives anything, however long those take to come. So a log
//! has the pipe's own bytes too until its first take begins, and after a crash its pieces are made of those.

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use serde::{Deserialize, Serialize};

use super::files::{self, LogSetup, OPENING, OPENING_BYTES, SEGMENT, STRETCH};
use super::held;
use crate::input::decode::Pipe;

/// How a pipe is opened.
#[derive(Serialize, Deserialize)]
pub struct Opening {
    /// How its stream is to be recorded.
    pub setup: LogSetup,
    /// What ffmpeg is given before its name.
    pub(in crate::input) options: Vec<String>,
    /// Whether it was still being tried as FLV or MPEG-TS that needs no ffmpeg.
    pub(in crate::input) is_direct: bool,
}

impl Opening {
    /// That which a crash has left in a log's folder, unless a take has begun.
    pub fn find(folder: &Path) -> io::Result<Option<Self>> {
        let json = files::read_or_empty(&folder.join(OPENING))?;
        let is_left = !json.is_empty() && files::list(folder, STRETCH)?.is_empty();
        Ok(is_left.then(|| serde_json::from_slice(&json)).transpose()?)
    }

    /// What had been read of the pipe.
    pub(in crate::input) fn pipe(folder: &Path) -> io::Result<Arc<Pipe>> {
        Ok(Pipe::of_file(fs::File::open(folder.join(OPENING_BYTES))?))
    }

    /// Removes the pieces that have been made of it so far.
    pub(in crate::input) fn remove_pieces(folder: &Path) -> io::Result<()> {
        held::remove(folder);
        files::list(folder, SEGMENT)?.values().try_for_each(fs::remove_file)
    }

    /// Removes it, once the pieces have all of it.
    pub(in crate::input) fn remove(folder: &Path) -> io::Result<()> {
        fs::remove_file(folder.join(OPENING))?;
        fs::remove_file(folder.join(OPENING_BYTES))
    }
}
