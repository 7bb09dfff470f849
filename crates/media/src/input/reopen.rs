//! Makes a log's pieces of the [`Opening`] that a crash has left of a pipe.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use super::decode::remux::Named;
use super::local::Local;
use super::open::Push;
use super::stream_log::{Opening, StreamLog};
use super::take::Sequel;
use crate::Error;

/// All of it is there, so only a machine that stands still takes this long over any picture.
const TIMEOUT: Duration = Duration::from_secs(60);
const NAME: &str = "pipe:0";

impl Opening {
    /// Puts all of it in the `log` of its `folder`, in place of the pieces which that has, and then removes it.
    /// It is [`Error::Unreadable`] if it has no picture. After a crash it can be done again.
    pub fn restore(self, folder: &Path, log: Arc<StreamLog>) -> Result<(), Error> {
        if self.is_direct
            && let Some(local) = Local::open(NAME, Some(Self::pipe(folder)?), TIMEOUT)?
            && Push::resume(Sequel::of_local(local, None)).is_ok()
        {
            // Its pieces were logged as they came.
            return Ok(Self::remove(folder)?);
        }
        let options = &Vec::from_iter(self.options.into_iter().filter(|it| it != "-re"));
        let input =
            Named { name: NAME, pipe: Some(Self::pipe(folder)?), options, timeout: TIMEOUT };
        let bytes = input.remux(input.decode(self.setup.optics())?)?;
        Self::remove_pieces(folder)?;
        let watch = log.watch();
        log.leave_rest();
        // That it breaks off is no news.
        Sequel::of_remuxed(bytes, false, Some(log)).skip();
        while !watch.is_over() {
            thread::sleep(Duration::from_millis(10));
        }
        if !watch.is_left_whole() {
            return Err(
                io::Error::other("the spool's disk has not taken the start of a pipe").into()
            );
        }
        Ok(Self::remove(folder)?)
    }
}
