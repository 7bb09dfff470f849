//! One reader of a log. Any number can read at once, each at its own pace.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use super::files;
use super::log::{LogWatch, Shared};
use super::position::Next;
use super::segments::{Place, Segment};
use super::state::ReaderId;
use crate::input::demux::Kind;
use crate::input::push::{Books, Timed, undecoded};

/// What one reader has yet to be given. The log keeps that until this is dropped.
pub struct Cursor(Tap);

impl Cursor {
    pub(super) fn new(log: &Arc<Shared>, reader: ReaderId) -> Self {
        Self(Tap { log: log.clone(), reader })
    }

    /// One at the start of a stream whose log stays open.
    #[cfg(test)]
    pub fn of_pieces(container: crate::Container, pieces: crate::input::push::TimedPieces) -> Self {
        let log = Box::leak(Box::new(super::StreamLog::in_memory(super::LogSetup::default())));
        log.receive(container, pieces)
    }

    /// Waits for the next piece. None at the end of the stream, or of this reader's share.
    pub fn next(&mut self) -> Option<Arc<Timed>> {
        let Tap { log, reader } = &self.0;
        let mut inner = log.lock();
        loop {
            match inner.state.advance(*reader) {
                Next::Piece(timed) => {
                    if inner.state.is_full {
                        log.wake();
                    }
                    return Some(timed);
                }
                Next::End => return None,
                Next::Wait => inner = log.wait(inner),
                Next::Load(name, place, count) => {
                    drop(inner);
                    let loaded = load(log, name, &place, count);
                    inner = log.lock();
                    let pieces = loaded.map_err(|error| inner.failure = Some(error)).ok()?;
                    inner.state.position(*reader)?.load(name, pieces);
                }
            }
        }
    }

    pub fn tap(&self) -> &Tap {
        &self.0
    }
}

impl Drop for Cursor {
    fn drop(&mut self) {
        self.0.log.change(|inner| inner.state.remove_reader(self.0.reader));
    }
}

impl LogWatch {
    /// Whether its folder still has each piece that it was left with. It reads them all.
    pub fn is_intact(&self) -> bool {
        let size = |it: &Segment| (it.name, (it.numbers.end - it.numbers.start) as usize);
        let segments = Vec::from_iter(self.0.lock().state.segments.iter().map(size));
        segments.into_iter().all(|(name, count)| load(&self.0, name, &Place::Folder, count).is_ok())
    }
}

/// The pieces of a segment that is not in memory.
fn load(log: &Shared, name: i64, place: &Place, count: usize) -> io::Result<Vec<Arc<Timed>>> {
    let bytes = match (place, &log.folder) {
        (Place::Scratch(extent), _) => extent.read()?,
        (Place::Folder, Some(folder)) => std::fs::read(files::segment_path(folder, name))?,
        (Place::Folder, None) => unreachable!("only a writer puts segments in a folder"),
    };
    let mut rest = &bytes[..];
    let records = std::iter::from_fn(|| files::decode_piece(&mut rest));
    let pieces = Vec::from_iter(records.filter(|it| it.0.is_timed).map(|it| Arc::new(it.1)));
    if pieces.len() != count {
        return Err(io::Error::new(ErrorKind::InvalidData, "the stream's log is damaged"));
    }
    Ok(pieces)
}

/// Lets other threads see how far a [`Cursor`]'s stream has arrived, and divide it.
#[derive(Clone)]
pub struct Tap {
    pub(super) log: Arc<Shared>,
    pub(super) reader: ReaderId,
}

impl Tap {
    /// Has each picture that the log has, and each that comes, entered in some books.
    pub fn enter_in(&self, books: &Arc<Books>) {
        let inner = &mut *self.log.lock();
        if let Some((picture_s, _)) = inner.state.share_end_s() {
            books.end_before(undecoded(picture_s));
        }
        inner.state.segments.iter().flat_map(|it| &it.shown).for_each(|&it| books.receive(it));
        inner.books.retain(|it| it.strong_count() > 0);
        inner.books.push(Arc::downgrade(books));
    }

    pub fn announces_sound(&self) -> bool {
        self.log.lock().state.announces_sound
    }

    /// The time of the newest picture that has arrived.
    pub fn newest(&self) -> Option<i64> {
        self.log.lock().state.segments.newest[Kind::Picture as usize]
    }

    /// Whether a keyframe is shown within these times.
    pub fn has_key_within(&self, times: Range<i64>) -> bool {
        let inner = self.log.lock();
        inner.state.segments.iter().filter_map(|it| it.key).any(|it| times.contains(&it.shown))
    }

    /// Whether the camera is sending.
    pub fn is_arriving(&self) -> bool {
        self.log.lock().state.is_arriving(Instant::now())
    }

    /// The time of the newest change that needs another take.
    pub fn changed(&self) -> i64 {
        self.log.lock().state.segments.changed
    }

    /// The first picture that is another tiler's, and the time of its frame.
    pub fn share_end_s(&self) -> Option<(f64, f64)> {
        self.log.lock().state.share_end_s()
    }

    /// Another cursor, which begins with the newest keyframe. None if that is not the camera's present.
    pub fn fork(&self) -> Option<Cursor> {
        let mut inner = self.log.lock();
        inner.state.position(self.reader)?;
        let reader = inner.state.fork()?;
        Some(Cursor::new(&self.log, reader))
    }

    /// Ends this cursor's share at a time.
    pub fn end_at(&self, time: i64) {
        self.log.change(|inner| inner.state.position(self.reader).map(|it| it.until = Some(time)));
    }

    /// Has every cursor end once it has all that has come, since nothing more is wanted of the stream.
    pub fn end_now(&self) {
        self.log.change(|inner| inner.state.end_now());
    }

    /// Has the stream end before its next picture.
    pub fn stop_reading(&self) {
        self.log.change(|inner| inner.state.stop_reading());
    }

    /// Why the stream, or a segment on disk, could not be read to its end.
    pub fn take_failure(&self) -> Option<io::Error> {
        self.log.lock().failure.take()
    }
}
