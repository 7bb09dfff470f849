//! Writes a log on a thread of its own, so that no disk holds up a live stream.

use std::collections::{BTreeMap, btree_map};
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Sender};
use std::thread::{self, JoinHandle};

use panorelay_proto::take::Take;
use panorelay_proto::unit::TakeId;

use super::backlog::MARGIN_S;
use super::files::{self, SEGMENT, Stretch};
use crate::Origin;
use crate::input::demux::{Container, Kind, SECOND};
use crate::input::push::{MAX_BYTES, Timed, decoded_s};

/// Says whether a log that has so many bytes may grow.
type HasRoom = Box<dyn Fn(u64) -> bool + Send>;

enum Entry {
    /// An encoded piece. One that begins a picture has its time, and whether that is a keyframe.
    Piece(Vec<u8>, Option<(i64, bool)>),
    /// One more frame of a take.
    Frame(Box<Stretch>),
    End,
}

/// The log of a stream that is being recorded. The stream ends when this is dropped.
pub struct StreamLog {
    entries: Sender<Entry>,
    queued_bytes: Arc<AtomicUsize>,
    fisheye_fov_deg: Option<f32>,
    writer: Option<JoinHandle<()>>,
}

impl StreamLog {
    /// Begins or continues the log in a folder, of a stream that is decoded with these lenses. `on_end` is
    /// called once the stream has ended, and nothing more will be written.
    pub fn start(
        folder: PathBuf,
        fisheye_fov_deg: Option<f32>,
        has_room: HasRoom,
        on_end: impl FnOnce() + Send + 'static,
    ) -> io::Result<Self> {
        let ((entries, queue), queued_bytes) = (mpsc::channel(), Arc::<AtomicUsize>::default());
        let (queued, (segments, open, stretches)) = (queued_bytes.clone(), Default::default());
        let mut writer = Writer { folder, has_room, segments, open, stretches };
        let write = move || {
            loop {
                // The spool reports a disk that fails. The stream goes on without what could not be written.
                _ = match queue.recv() {
                    Ok(Entry::Piece(record, picture)) => {
                        queued.fetch_sub(record.len(), Ordering::Relaxed);
                        writer.append(&record, picture)
                    }
                    Ok(Entry::Frame(frame)) => writer.note(&frame),
                    Ok(Entry::End) | Err(_) => return on_end(),
                };
            }
        };
        let writer = Some(thread::Builder::new().name("stream log".into()).spawn(write)?);
        Ok(Self { entries, queued_bytes, fisheye_fov_deg, writer })
    }

    /// What to call with each piece that arrives.
    pub(in crate::input) fn appender(&self) -> impl Fn(&Timed) + Send + use<> {
        let (entries, queued_bytes) = (self.entries.clone(), self.queued_bytes.clone());
        move |timed| {
            if queued_bytes.load(Ordering::Relaxed) < MAX_BYTES {
                let (record, piece) = (files::encode(timed), &timed.piece);
                queued_bytes.fetch_add(record.len(), Ordering::Relaxed);
                let picture = piece.time_of(Kind::Picture).map(|time| (time, piece.is_key));
                _ = entries.send(Entry::Piece(record, picture));
            }
        }
    }

    /// Notes that a take has the frame of this origin.
    pub(in crate::input) fn note(&self, take: &Take, container: Container, origin: &Origin) {
        _ = self.entries.send(Entry::Frame(Box::new(Stretch {
            take: take.clone(),
            container,
            fisheye_fov_deg: self.fisheye_fov_deg,
            lineage_seed: origin.stream.seed(),
            from_s: origin.time_s,
            until_s: origin.time_s + 1.0 / take.fps,
        })));
    }
}

impl Drop for StreamLog {
    fn drop(&mut self) {
        _ = self.entries.send(Entry::End);
        self.writer.take().map(JoinHandle::join);
    }
}

/// A file of pieces.
struct Segment {
    path: PathBuf,
    /// The times of its first picture and its last.
    times: Range<i64>,
    bytes: u64,
}

struct Writer {
    folder: PathBuf,
    has_room: HasRoom,
    segments: Vec<Segment>,
    /// The file of the last of those, while it is being added to.
    open: Option<File>,
    stretches: BTreeMap<TakeId, (File, Range<f64>)>,
}

impl Writer {
    fn append(&mut self, record: &[u8], picture: Option<(i64, bool)>) -> io::Result<()> {
        if let Some((time, is_key)) = picture {
            let is_over = |last: &Segment| {
                (is_key && time - last.times.start >= SECOND) || last.bytes > MAX_BYTES as u64
            };
            if self.segments.last().is_none_or(is_over) {
                self.begin_segment(time)?;
            }
        }
        // After a failure the segment stays closed, since nothing could be found behind a torn record.
        if let Some((mut file, segment)) = self.open.take().zip(self.segments.last_mut()) {
            file.write_all(record)?;
            segment.bytes += record.len() as u64;
            segment.times.end = picture.map_or(segment.times.end, |(time, _)| time);
            self.open = Some(file);
        }
        Ok(())
    }

    fn begin_segment(&mut self, time: i64) -> io::Result<()> {
        self.open = None;
        let encoded = self.encoded();
        let is_spent = |segment: &mut Segment| {
            let [start_s, end_s] = [segment.times.start, segment.times.end].map(decoded_s);
            encoded.iter().any(|it| it.start + MARGIN_S < start_s && end_s + MARGIN_S < it.end)
        };
        self.segments.extract_if(.., is_spent).for_each(|it| _ = fs::remove_file(it.path));
        if (self.has_room)(self.segments.iter().map(|it| it.bytes).sum()) {
            let path = self.folder.join(format!("{time}.{SEGMENT}"));
            self.open = Some(File::create(&path)?);
            self.segments.push(Segment { path, times: time..time, bytes: 0 });
        }
        Ok(())
    }

    /// The unbroken parts of the stream that takes have, in order. Nothing before the first take is needed.
    fn encoded(&self) -> Vec<Range<f64>> {
        let mut parts = Vec::<Range<f64>>::new();
        for (_, stretch) in self.stretches.values() {
            match parts.last_mut() {
                Some(last) if stretch.start < last.end + MARGIN_S => {
                    last.end = last.end.max(stretch.end);
                }
                Some(_) => parts.push(stretch.clone()),
                None => parts.push(f64::MIN..stretch.end),
            }
        }
        parts
    }

    fn note(&mut self, frame: &Stretch) -> io::Result<()> {
        let (file, stretch) = match self.stretches.entry(frame.take.id) {
            btree_map::Entry::Occupied(known) => known.into_mut(),
            btree_map::Entry::Vacant(new) => {
                new.insert((frame.create(&self.folder)?, frame.from_s..frame.until_s))
            }
        };
        stretch.end = stretch.end.max(frame.until_s);
        Stretch::extend(file, stretch.end)
    }
}
