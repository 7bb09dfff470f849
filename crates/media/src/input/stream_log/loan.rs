//! A share of a log, while a tiler has it.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use super::cursor::Cursor;
use super::log::{LogMarker, StreamLog};
use super::share::{Receipt, Record, Share};
use super::state::ReaderId;

impl StreamLog {
    /// Lends the reserved stream from where its last tiler has stopped, or from its present if that is long ago.
    /// None until a decoder could begin there.
    pub fn lend_live(self: &Arc<Self>) -> Option<Loan> {
        let (reader, share) = self.0.change(|inner| inner.state.lend_live(Instant::now()))?;
        Some(Loan { log: self.clone(), reader, share: share.into() })
    }

    /// The same, once a decoder could begin there. None if the stream ends before that.
    pub(in crate::input) fn await_live_loan(self: &Arc<Self>) -> Option<Loan> {
        loop {
            let has_ended = self.has_ended();
            match self.lend_live() {
                None if !has_ended => drop(self.0.wait(self.0.lock())),
                loan => return loan,
            }
        }
    }

    /// Lends the oldest pictures that are not saved, and that no tiler has or will get live: about `max_bytes` of
    /// them at most, unless they cannot be divided.
    pub fn lend_backlog(self: &Arc<Self>, max_bytes: usize) -> Option<Loan> {
        let (reader, share) = self.0.lock().state.lend_backlog(Instant::now(), max_bytes)?;
        Some(Loan { log: self.clone(), reader, share: share.into() })
    }

    /// Lets a standby decode the reserved stream from its newest keyframe on. None until there is one.
    pub fn lend_standby(self: &Arc<Self>) -> Option<Loan> {
        let (reader, share) = self.0.lock().state.lend_standby()?;
        Some(Loan { log: self.clone(), reader, share: share.into() })
    }

    /// Whether this is the log of a standby that has been promoted.
    pub fn is_promoted(&self) -> bool {
        self.0.lock().promotion.is_some()
    }

    /// To be asked between a standby's frames. Once it is promoted and has come far enough, the next frames are
    /// its to publish, and this returns the note that came with the promotion.
    pub fn take_over(&self) -> Option<Vec<u8>> {
        self.0.change(|inner| inner.state.take_over().then(|| inner.promotion.clone())?)
    }

    /// Has no more of it go to a live tiler than has been lent. The rest is still read, as a backlog.
    pub fn end_reservation(&self) {
        self.0.change(|inner| inner.state.reserve(false));
    }

    /// Takes back all shares that tilers in other processes have.
    pub fn end_loans(&self) {
        self.0.change(|inner| inner.state.end_loans());
    }

    /// How many pieces have arrived.
    pub fn received(&self) -> u64 {
        self.0.lock().state.segments.count
    }

    /// Whether no more will.
    pub fn has_ended(&self) -> bool {
        self.0.lock().state.has_ended
    }

    /// Whether there is a backlog to lend.
    pub fn has_backlog(&self) -> bool {
        self.0.lock().state.backlog().is_some()
    }

    /// How many pictures of its backlogs are lost unless a tiler takes them, since its folder lacks them.
    pub fn unkept_pictures(&self) -> u64 {
        let has_all = self.problem().is_none();
        self.0.lock().state.unkept_pictures(has_all)
    }

    /// Whether a tiler in another process still has a share.
    pub fn has_loans(&self) -> bool {
        self.0.lock().state.has_loans()
    }
}

impl LogMarker {
    /// The log's folder, if that is only kept for what a silent camera may yet send.
    pub fn resting_folder(&self) -> Option<PathBuf> {
        let log = self.0.upgrade()?;
        log.folder.clone().filter(|_| log.lock().state.is_at_rest(Instant::now()))
    }
}

/// A share that a tiler has. What is not saved of it when this is dropped becomes a backlog.
pub struct Loan {
    log: Arc<StreamLog>,
    reader: ReaderId,
    share: Box<Share>,
}

impl Loan {
    /// What the tiler is told first.
    pub fn share(&self) -> &Share {
        &self.share
    }

    /// The time in the stream at which it begins. That is `f64::MIN` for the stream's own beginning.
    pub fn start_s(&self) -> f64 {
        self.share.pictures_s.start
    }

    /// About how many bytes it has.
    pub fn bytes(&self) -> usize {
        self.log.0.lock().state.bytes_of(&self.share.pictures_s)
    }

    pub(in crate::input) fn log(&self) -> &Arc<StreamLog> {
        &self.log
    }

    /// Reads the share. Call it, or [`Self::records`], only once.
    pub(in crate::input) fn cursor(&self) -> Cursor {
        Cursor::new(&self.log.0, self.reader)
    }

    /// What a link carries of the share. Each step waits for the stream, and a backlog's first for the disk.
    pub fn records(&self) -> impl Iterator<Item = Vec<u8>> + Send + use<> {
        let mut cursor = Some(self.cursor());
        let is_backlog = self.log.0.change(|inner| inner.state.begin_sending(self.reader));
        let mut unsynced = is_backlog.then(|| self.log.clone());
        let mut has_told_end = self.share.pictures_s.end < f64::MAX;
        std::iter::from_fn(move || {
            unsynced.take().into_iter().for_each(|log| log.sync_notes());
            let piece = cursor.as_mut()?.next();
            let tap = cursor.as_ref()?.tap().clone();
            let mut inner = tap.log.lock();
            let end_s = inner.state.loan_end_s(tap.reader).filter(|_| !has_told_end);
            let announces_sound = inner.state.announces_sound;
            let is_whole = inner.state.position(tap.reader).is_some() && inner.failure.is_none();
            let talk = inner.state.bequeath(Instant::now(), tap.reader);
            drop(inner);
            has_told_end |= end_s.is_some();
            let record = match piece {
                Some(timed) => Record::of_piece(&timed, announces_sound),
                None => cursor.take().filter(|_| is_whole).map(|_| Record::of_whole())?,
            };
            let ahead =
                [Record::of_talk(talk), end_s.map(Record::of_end).unwrap_or_default()].concat();
            Some(if ahead.is_empty() { record } else { [ahead, record].concat() })
        })
    }

    /// Has a live share end with the pictures that have come, so that the next tiler goes on from there. False
    /// if that must wait for a keyframe.
    pub fn end_here(&self) -> bool {
        self.log.0.change(|inner| inner.state.end_loan_here(self.reader))
    }

    /// Makes a standby the live tiler. Returns the record that tells it so, with a short `note`, which may go
    /// between any two others. None if the stream needs no live tiler, or has been erased since it was lent.
    pub fn promote(&self, note: &[u8]) -> Option<Vec<u8>> {
        let now = Instant::now();
        let (from_s, talk) = self.log.0.change(|inner| {
            Some((inner.state.promote(now, self.reader)?, inner.state.bequeath(now, self.reader)))
        })?;
        Some([Record::of_talk(talk), Record::of_promotion(from_s, note)].concat())
    }

    /// Takes in what the tiler has made of the share.
    pub fn note(&self, mut receipt: Receipt) {
        let talk = std::mem::take(&mut receipt.talk);
        self.log.0.change(|inner| {
            inner.state.note_talk(Instant::now(), self.reader, talk, receipt.is_saved);
            inner.state.note_receipt(self.reader, receipt);
        });
    }

    /// Leaves the share for good to a tiler in this process, whose takes the log hears of by itself.
    pub fn keep(self) {
        self.log.0.lock().state.keep_loan(self.reader);
    }

    /// Leaves the share for good to a tiler in this process that cannot record it, and keeps it in its spool.
    pub fn set_aside(&self) {
        self.log.0.change(|inner| inner.state.settle(self.share.pictures_s.clone()));
    }

    /// Takes the share back.
    pub fn end(&self) {
        self.log.0.change(|inner| inner.state.end_loan(self.reader));
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.end();
    }
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::path::Path;
    use std::sync::Mutex;

    use panorelay_proto::unit::TakeId;
    use tempfile::TempDir;

    use super::super::trials::Camera;
    use super::super::{LogFolder, LogSetup, files};
    use super::*;
    use crate::input::demux::Container;

    /// A folder, and the first number that its setup had when that was last synced.
    struct Folder(TempDir, Arc<Mutex<Option<TakeId>>>);

    impl LogFolder for Folder {
        fn path(&self) -> &Path {
            self.0.path()
        }

        fn prepare(&self, _: u64) -> io::Result<()> {
            Ok(())
        }

        fn sync(&self, path: &Path) -> io::Result<()> {
            if path.ends_with(files::SETUP) {
                let mut synced = self.1.lock().unwrap();
                *synced = files::read_setup(self.path())?.map(|it| it.1.first_take);
            }
            Ok(())
        }

        fn close(&self) {}
    }

    #[test]
    fn no_power_cut_after_a_backlogs_first_record_leaves_its_number_to_the_folder() {
        let synced = Arc::<Mutex<_>>::default();
        let setup = LogSetup { first_take: TakeId(1000), ..LogSetup::default() };
        let log = StreamLog::start(Folder(TempDir::new().unwrap(), synced.clone()), setup).unwrap();
        let camera = Camera { group: 10, is_reordered: false, sound_lag: None, picture_bytes: 0 };
        log.0.change(|inner| {
            inner.state.reserve(false);
            inner.state.begin(Container::MpegTs);
            let pieces = (0..30).flat_map(|nth| camera.pieces(nth));
            pieces.for_each(|it| inner.state.push(Instant::now(), it));
            inner.state.has_ended = true;
        });
        let loan = log.lend_backlog(usize::MAX).unwrap();
        loan.records().next().unwrap();
        assert!(*synced.lock().unwrap() > Some(loan.share().setup.first_take));
    }
}
