//! Writes a log's files, and removes what takes have kept.

use std::collections::{BTreeMap, VecDeque, btree_map};
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use panorelay_proto::unit::TakeId;

use super::files::{self, DELETED, Label, LogSetup, MARGIN_S, SEGMENT, SETUP, Stretch, VOICES};
use super::syncer::Syncer;
use crate::input::demux::{Container, SECOND};
use crate::input::push::{MAX_BYTES, decoded_s};

/// For how long a keyframe is kept for the pictures that depend on it. Some streams have only one.
const MAX_GROUP: i64 = 300 * SECOND;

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
    Begin(Container, LogSetup),
    /// A piece's record. A timed one that begins a picture has its time, and whether that is a keyframe.
    Piece(Label, Vec<u8>, Option<(i64, bool)>),
    /// A take has begun to encode one more frame.
    Encoded(Box<Stretch>),
    /// A take's frames up to this time would outlast the process.
    Kept(TakeId, f64),
    Voice(Vec<u8>),
    VoiceKept,
    /// A deletion covers the stream between these times.
    Deleted((f64, f64)),
}

impl Entry {
    /// The bytes of the stream, or of a voice, that it holds.
    pub fn len(&self) -> usize {
        match self {
            Self::Piece(_, record, _) | Self::Voice(record) => record.len(),
            _ => 0,
        }
    }
}

/// A file of pieces.
struct Segment {
    path: PathBuf,
    /// The times of its first picture and its last.
    times: Range<i64>,
    bytes: u64,
    /// The time of the keyframe that its first picture depends on.
    key: i64,
}

pub struct Writer {
    folder: Arc<dyn LogFolder>,
    syncer: Syncer,
    /// What `setup.json` is to hold, until it does.
    setup: Option<(Container, LogSetup)>,
    segments: Vec<Segment>,
    /// The file of the last of those, while it is being added to.
    open: Option<File>,
    /// The number of the next piece to be timed.
    next_timed: u64,
    /// The records of the pieces that wait for the clock. Each segment begins with them.
    untimed: VecDeque<(u64, Vec<u8>)>,
    stretches: BTreeMap<TakeId, (File, Stretch)>,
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
        let (setup, segments, open, next_timed, untimed, stretches, voices) = Default::default();
        Ok(Self { folder, syncer, setup, segments, open, next_timed, untimed, stretches, voices })
    }

    /// Fails if a crash would now lose what the entry holds. Pieces are then left out up to a keyframe.
    pub fn write(&mut self, entry: Entry) -> io::Result<()> {
        match entry {
            Entry::Begin(container, setup) => {
                self.setup = Some((container, setup));
                self.begin_segment(0, true)
            }
            Entry::Piece(label, record, picture) => self.add_piece(label, record, picture),
            Entry::Encoded(frame) => self.note_encoded(*frame),
            Entry::Kept(take, until_s) => self.extend(take, |it| &mut it.kept_s, until_s),
            Entry::Voice(record) => {
                self.voices += 1;
                self.appendable(VOICES)?.write_all(&record)
            }
            Entry::Deleted(times_s) => {
                self.appendable(DELETED)?.write_all(&files::encode_deleted(times_s))
            }
            Entry::VoiceKept if self.voices == 1 => {
                self.voices = 0;
                self.appendable(VOICES)?.set_len(0)
            }
            Entry::VoiceKept => {
                self.voices = self.voices.saturating_sub(1);
                self.appendable(VOICES)?.write_all(&files::encode_voice_kept())
            }
        }
    }

    /// Whether pieces are being written.
    pub fn is_open(&self) -> bool {
        self.open.is_some()
    }

    /// Up to when takes have kept the stream, but for what lies between one take and the next.
    pub fn kept_until_s(&self) -> f64 {
        self.kept(MARGIN_S).first().map_or(f64::MIN, |part| part.end)
    }

    fn add_piece(
        &mut self,
        Label { number, is_timed }: Label,
        record: Vec<u8>,
        picture: Option<(i64, bool)>,
    ) -> io::Result<()> {
        if !is_timed {
            let written = self.append(&record);
            self.untimed.push_back((number, record));
            return written;
        }
        while self.untimed.pop_front_if(|(earlier, _)| *earlier <= number).is_some() {}
        if std::mem::replace(&mut self.next_timed, number + 1) != number {
            self.open = None;
        }
        if let Some((time, is_key)) = picture {
            let last = self.segments.last_mut();
            let is_young = last.as_ref().is_some_and(|it| time - it.times.start < SECOND);
            match last.filter(|it| it.bytes <= MAX_BYTES as u64 && (is_young || !is_key)) {
                Some(last) if self.open.is_some() => last.times.end = time,
                Some(_) => {}
                None => self.begin_segment(time, is_key)?,
            }
        }
        self.append(&record)
    }

    fn append(&mut self, record: &[u8]) -> io::Result<()> {
        // After a failure the segment stays closed, since nothing could be found behind a torn record.
        if let Some((mut file, segment)) = self.open.take().zip(self.segments.last_mut()) {
            file.write_all(record)?;
            segment.bytes += record.len() as u64;
            self.syncer.add(&segment.path);
            self.open = Some(file);
        }
        Ok(())
    }

    fn begin_segment(&mut self, time: i64, is_key: bool) -> io::Result<()> {
        self.open = None;
        let key = self.segments.last().filter(|_| !is_key).map_or(time, |it| it.key);
        let kept = self.kept(0.0);
        let is_spent = |segment: &Segment| {
            let [start_s, end_s] = [segment.times.start, segment.times.end].map(decoded_s);
            kept.iter().any(|it| it.start + MARGIN_S < start_s && end_s + MARGIN_S < it.end)
        };
        let unspent = self.segments.iter().filter(|it| !is_spent(it));
        let needed = unspent.map(|it| (it.key, it.times.start)).chain([(key, time)]);
        let needed = Vec::from_iter(needed.map(|(key, start)| key.max(start - MAX_GROUP)..start));
        let is_unneeded = |it: &mut Segment| {
            is_spent(it) && !needed.iter().any(|times| times.contains(&it.times.start))
        };
        self.segments.extract_if(.., is_unneeded).for_each(|it| _ = fs::remove_file(it.path));
        self.folder.prepare(self.segments.iter().map(|it| it.bytes).sum())?;
        let folder = self.folder.path();
        if let Some(setup) = self.setup {
            fs::write(folder.join(SETUP), serde_json::to_vec(&setup)?)?;
            fs::read_dir(folder)?.flatten().for_each(|file| self.syncer.add(&file.path()));
            folder.ancestors().take(3).for_each(|above| self.syncer.add(above));
            self.setup = None;
        }
        let path = folder.join(format!("{time}.{SEGMENT}"));
        self.open = Some(File::create(&path)?);
        self.syncer.add(folder);
        self.segments.push(Segment { path, times: time..time, bytes: 0, key });
        self.append(&Vec::from_iter(self.untimed.iter().flat_map(|it| it.1.iter().copied())))
    }

    /// The parts of the stream that takes have kept, in order. Two are joined if no more than half a frame and
    /// `slack_s` lies between them. Nothing before the first take is needed.
    fn kept(&self, slack_s: f64) -> Vec<Range<f64>> {
        let mut parts = Vec::<Range<f64>>::new();
        for (_, Stretch { take, from_s, kept_s, .. }) in self.stretches.values() {
            match parts.last_mut() {
                Some(last) if *from_s < last.end + 0.5 / take.fps + slack_s => {
                    last.end = last.end.max(*kept_s);
                }
                Some(_) => parts.push(*from_s..*kept_s),
                None => parts.push(f64::MIN..*kept_s),
            }
        }
        parts
    }

    fn note_encoded(&mut self, frame: Stretch) -> io::Result<()> {
        let (take, until_s) = (frame.take.id, frame.encoded_s);
        if let btree_map::Entry::Vacant(new) = self.stretches.entry(take) {
            new.insert((frame.create(self.folder.path())?, frame));
            self.syncer.add(self.folder.path());
        }
        self.extend(take, |it| &mut it.encoded_s, until_s)
    }

    /// Moves one of the two ends of a take's stretch on.
    fn extend(
        &mut self,
        take: TakeId,
        end_s: fn(&mut Stretch) -> &mut f64,
        until_s: f64,
    ) -> io::Result<()> {
        let Some((file, stretch)) = self.stretches.get_mut(&take) else { return Ok(()) };
        *end_s(stretch) = until_s.max(*end_s(stretch));
        stretch.update(file).map(|()| self.syncer.add(&stretch.path(self.folder.path())))
    }

    fn appendable(&self, name: &str) -> io::Result<File> {
        let path = self.folder.path().join(name);
        path.ancestors().take(2).for_each(|it| self.syncer.add(it));
        File::options().create(true).append(true).open(path)
    }
}
