//! Writes a log's files.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::Sender;

use panorelay_proto::unit::TakeId;
use serde::Serialize;

use super::files::{
    self, Label, LogSetup, OPENING, OPENING_BYTES, SETTLED, SETUP, STRETCH, Stretch, VOICES,
};
use super::held::{HELD, HeldFile, HeldRecord};
use super::opening::Opening;
use super::syncer::Syncer;
use crate::input::demux::Container;
use crate::input::push::Timed;

/// Where a log is. Only the log's own threads call it, so it may wait for its disk.
pub trait LogFolder: Send + Sync + 'static {
    /// The folder.
    fn path(&self) -> &Path;

    /// Makes the folder if it is not there yet. Fails, with the reason for people, unless a log that has so
    /// many bytes may grow.
    fn prepare(&self, bytes: u64) -> io::Result<()>;

    /// Makes a file or a folder outlast a power cut.
    fn sync(&self, path: &Path) -> io::Result<()> {
        File::open(path)?.sync_all()
    }

    /// Is told that nothing more will be written, and that nothing in it is needed. Otherwise it is only dropped.
    fn close(&self);
}

/// Something to write.
pub enum Entry {
    /// A pipe is being opened.
    Opening(Box<Opening>),
    /// More of it has been read. These are few enough not to count towards a queue's limit.
    OpeningBytes(Vec<u8>),
    /// Its pieces alone are kept from now on.
    Opened,
    /// The stream begins, or has another name from now on.
    Begin(Container, LogSetup),
    /// The segment with this name begins.
    Segment(i64),
    Piece(Label, Arc<Timed>),
    /// A piece waits to be sorted, or has gone on.
    Held(HeldRecord),
    /// A piece has been left out, since the disk does not keep up.
    Skipped,
    /// The segment with this name is no longer needed.
    Remove(i64),
    /// A take has come further.
    Stretch(Box<Stretch>),
    /// All pictures that need no recording.
    Settled(Vec<Range<f64>>),
    Voice(Vec<u8>),
    VoiceKept,
    /// The takes and the voices so far have been deleted.
    Erase,
    /// The setup and the takes' files are to be synced, before this sender is dropped.
    SyncNotes(Sender<()>),
}

impl Entry {
    /// Whether it holds a piece of the stream.
    pub fn has_piece(&self) -> bool {
        matches!(self, Self::Piece(..))
            || matches!(self, Self::Held(it) if it.piece_bytes().is_some())
    }

    /// The bytes of the stream, or of a voice, that it holds.
    pub fn len(&self) -> usize {
        match self {
            Self::Piece(_, timed) => timed.piece.weight(),
            Self::Held(record) => record.piece_bytes().unwrap_or(0),
            Self::Voice(record) => record.len(),
            _ => 0,
        }
    }
}

pub struct Writer {
    folder: Arc<dyn LogFolder>,
    syncer: Syncer,
    /// What `setup.json` and `settled.json` are to hold, until they do.
    setup: Option<(Container, LogSetup)>,
    settled: Option<Vec<Range<f64>>>,
    /// The file of a pipe's opening, while that has all that has been read.
    opening: Option<File>,
    /// The size of each segment's file, by its name.
    segments: BTreeMap<i64, u64>,
    /// The name and the file of the last, while it lacks nothing.
    open: Option<(i64, File)>,
    /// The name of the segment that has just become whole.
    whole: Option<i64>,
    /// The number of the next piece to be timed.
    next_timed: u64,
    /// The records of the pieces that wait for the clock. Each segment begins with them.
    untimed: VecDeque<(u64, Vec<u8>)>,
    held: HeldFile,
    /// Each take's file, and the numbers that this says to be skipped.
    stretches: BTreeMap<TakeId, (File, u64)>,
    /// How many of the voices that it was given no kept frame carries.
    voices: usize,
}

impl Writer {
    /// One that tells `on_failed_sync` of each file that a power cut could take.
    pub fn new(
        folder: Arc<dyn LogFolder>,
        on_failed_sync: impl Fn(io::Error) + Send + 'static,
    ) -> io::Result<Self> {
        let synced = Arc::downgrade(&folder);
        let syncer = Syncer::start(move |path| match synced.upgrade().map(|it| it.sync(path)) {
            // A file may have been removed since it changed.
            Some(Err(error)) if error.kind() != io::ErrorKind::NotFound => on_failed_sync(error),
            _ => {}
        })?;
        Ok(Self {
            folder,
            syncer,
            setup: None,
            settled: None,
            opening: None,
            segments: BTreeMap::new(),
            open: None,
            whole: None,
            next_timed: 0,
            untimed: VecDeque::new(),
            held: HeldFile::default(),
            stretches: BTreeMap::new(),
            voices: 0,
        })
    }

    /// Fails if a crash would now lose what the entry holds. Pieces are then left out up to the next segment.
    pub fn write(&mut self, entry: Entry) -> io::Result<()> {
        match entry {
            Entry::Opening(opening) => self.begin_opening(&opening),
            Entry::OpeningBytes(bytes) => {
                let Some(file) = &mut self.opening else { return Ok(()) };
                self.syncer.add(&self.folder.path().join(OPENING_BYTES));
                file.write_all(&bytes).inspect_err(|_| _ = self.end_opening())
            }
            Entry::Opened => self.end_opening(),
            Entry::Begin(container, setup) => {
                self.setup = Some((container, setup));
                // Pieces may wait for the clock before the first has a time.
                if self.next_timed == 0 { self.begin_segment(0) } else { self.prepare() }
            }
            // The stream's first segment is begun with the log.
            Entry::Segment(0) => Ok(()),
            Entry::Segment(name) => {
                self.whole = self.open.take().map(|(last, _)| last);
                self.begin_segment(name)
            }
            Entry::Piece(label, timed) => self.add_piece(label, &timed),
            Entry::Held(record) => {
                let folder = self.folder.path();
                self.syncer.add(&folder.join(HELD));
                self.held.write(folder, record, self.open.is_some())
            }
            Entry::Skipped => {
                self.open = None;
                Ok(())
            }
            Entry::Remove(name) => {
                self.segments.remove(&name);
                self.open.take_if(|(open, _)| *open == name);
                _ = fs::remove_file(files::segment_path(self.folder.path(), name));
                Ok(())
            }
            Entry::Stretch(stretch) => self.note_take(&stretch).and(self.end_opening()),
            Entry::Settled(all) => {
                self.settled = Some(all);
                self.end_opening().and(self.write_notes())
            }
            Entry::Voice(record) => {
                self.voices += 1;
                self.voices_file()?.write_all(&record)
            }
            Entry::VoiceKept if self.voices == 1 => {
                self.voices = 0;
                self.voices_file()?.set_len(0)
            }
            Entry::VoiceKept => {
                self.voices = self.voices.saturating_sub(1);
                self.voices_file()?.write_all(&files::encode_voice_kept())
            }
            Entry::Erase => {
                self.voices = 0;
                self.voices_file()?.set_len(0)?;
                self.stretches.clear();
                files::list(self.folder.path(), STRETCH)?.values().try_for_each(fs::remove_file)
            }
            Entry::SyncNotes(_pending) => {
                let folder = self.folder.path();
                let takes = files::list(folder, STRETCH)?.into_values();
                let mut notes = takes.chain([folder.join(SETUP), folder.into()]);
                notes.try_for_each(|it| self.folder.sync(&it))
            }
        }
    }

    /// Whether pieces are being written.
    pub fn is_open(&self) -> bool {
        self.open.is_some()
    }

    /// The name of the segment whose file the last entry has completed.
    pub fn take_whole(&mut self) -> Option<i64> {
        self.whole.take()
    }

    fn begin_opening(&mut self, opening: &Opening) -> io::Result<()> {
        self.prepare()?;
        let file = File::create(self.folder.path().join(OPENING_BYTES))?;
        self.replace(OPENING, opening)?;
        self.opening = Some(file);
        self.sync_whole_folder()
    }

    fn end_opening(&mut self) -> io::Result<()> {
        self.opening.take().map_or(Ok(()), |_| Opening::remove(self.folder.path()))
    }

    fn add_piece(&mut self, label: Label, Timed { piece, fps, jump }: &Timed) -> io::Result<()> {
        let record = files::encode_piece(label, piece, *fps, *jump);
        if !label.is_timed {
            let written = self.append(&record);
            self.untimed.push_back((label.number, record));
            return written;
        }
        while self.untimed.pop_front_if(|(earlier, _)| *earlier <= label.number).is_some() {}
        self.next_timed = label.number + 1;
        self.append(&record)
    }

    fn append(&mut self, record: &[u8]) -> io::Result<()> {
        // After a failure the segment stays closed, since nothing could be found behind a torn record.
        if let Some((name, mut file)) = self.open.take() {
            file.write_all(record)?;
            *self.segments.entry(name).or_default() += record.len() as u64;
            self.syncer.add(&files::segment_path(self.folder.path(), name));
            self.open = Some((name, file));
        }
        Ok(())
    }

    fn prepare(&mut self) -> io::Result<()> {
        self.folder.prepare(self.segments.values().sum())?;
        self.write_notes()
    }

    /// Writes `settled.json` and `setup.json`, if they have changed.
    fn write_notes(&mut self) -> io::Result<()> {
        if let Some(settled) = &self.settled {
            self.replace(SETTLED, settled)?;
            self.settled = None;
        }
        if let Some(setup) = &self.setup {
            self.replace(SETUP, setup)?;
            self.sync_whole_folder()?;
            self.setup = None;
        }
        Ok(())
    }

    fn sync_whole_folder(&self) -> io::Result<()> {
        let folder = self.folder.path();
        fs::read_dir(folder)?.flatten().for_each(|file| self.syncer.add(&file.path()));
        folder.ancestors().take(3).for_each(|above| self.syncer.add(above));
        Ok(())
    }

    fn replace(&self, name: &str, value: &impl Serialize) -> io::Result<()> {
        let (path, new) = (self.folder.path().join(name), self.folder.path().join("note.new"));
        fs::write(&new, serde_json::to_vec(value)?)?;
        if path.exists() {
            // A power cut must not leave an empty file in place of a whole one.
            self.folder.sync(&new)?;
        }
        fs::rename(new, &path)?;
        path.ancestors().take(2).for_each(|it| self.syncer.add(it));
        Ok(())
    }

    fn begin_segment(&mut self, name: i64) -> io::Result<()> {
        self.prepare()?;
        let path = files::segment_path(self.folder.path(), name);
        self.open = Some((name, File::create(path)?));
        self.syncer.add(self.folder.path());
        self.append(&Vec::from_iter(self.untimed.iter().flat_map(|it| it.1.iter().copied())))
    }

    fn note_take(&mut self, stretch: &Stretch) -> io::Result<()> {
        let folder = self.folder.path();
        match self.stretches.get(&stretch.take.id) {
            Some((file, skipped)) if *skipped == stretch.skipped_numbers => stretch.update(file)?,
            _ => {
                self.stretches
                    .insert(stretch.take.id, (stretch.create(folder)?, stretch.skipped_numbers));
                self.syncer.add(folder);
            }
        }
        self.syncer.add(&stretch.path(folder));
        Ok(())
    }

    fn voices_file(&self) -> io::Result<File> {
        let path = self.folder.path().join(VOICES);
        path.ancestors().take(2).for_each(|it| self.syncer.add(it));
        File::options().create(true).append(true).open(path)
    }
}
