//! One take's folder in the spool.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use panorelay_proto::recording::{CameraId, FrameSet, RecordedFrame};
use panorelay_proto::unit::Frame;

use super::disk::{Disk, DiskFile};
use super::messages::FrameInfo;
use super::segment;

const STATE_FILE: &str = "take.json";
/// The state is written under this name first.
const NEW_STATE_FILE: &str = "take.new";

#[derive(Default)]
struct Segment {
    frames: FrameSet,
    bytes: u64,
    is_synced: bool,
}

/// A take's folder, which no other process uses for as long as this lives.
pub(super) struct TakeFolder<D: Disk> {
    disk: D,
    path: PathBuf,
    /// The folder itself. The kernel ends the lock on it with the process, however that ends.
    lock: D::File,
    has_state: bool,
    segments: BTreeMap<u64, Segment>,
    /// The segment that is being added to.
    open: Option<(u64, D::File)>,
    /// Each frame's segment and offset.
    places: BTreeMap<Frame, (u64, u64)>,
}

impl<D: Disk> TakeFolder<D> {
    pub fn create(disk: &D, path: PathBuf) -> io::Result<Self> {
        disk.create_folder(&path)?;
        let lock = disk.open(&path)?;
        lock.lock()?;
        // Until it was locked, another process may have removed it as a crash's. The next checkpoint then tries again.
        disk.open(&path)?;
        // The names of the call's folder and of this one must outlast a power cut too.
        path.ancestors().skip(1).take(2).try_for_each(|above| disk.open(above)?.sync())?;
        Ok(Self::new(disk, path, lock))
    }

    /// Takes over the folder of a take, unless another process has it, and reads its state. What a crash has left
    /// of a take that was being made or removed is erased.
    pub fn adopt(disk: &D, path: &Path) -> io::Result<Option<(Self, Vec<u8>)>> {
        let open = || {
            let lock = disk.open(path)?;
            if !lock.try_lock()? {
                return Ok(None);
            }
            let is_unused = is_named_as_take(path)
                && disk.list(path)?.iter().all(|file| file.ends_with(NEW_STATE_FILE));
            if is_unused || path.extension().is_some_and(|it| it == "removed") {
                return disk.remove_folder(path).map(|()| None);
            }
            let file = disk.open(&path.join(STATE_FILE))?;
            let mut state = vec![0; file.size()? as usize];
            file.read_at(&mut state, 0)?;
            Ok(Some((Self { has_state: true, ..Self::new(disk, path.into(), lock) }, state)))
        };
        match open() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            outcome => outcome,
        }
    }

    fn new(disk: &D, path: PathBuf, lock: D::File) -> Self {
        let (segments, places) = Default::default();
        Self { disk: disk.clone(), path, lock, has_state: false, segments, open: None, places }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Finds the frames that an earlier process has written.
    pub fn scan(&mut self) -> io::Result<Vec<FrameInfo>> {
        let number_of =
            |path: &Path| path.file_name()?.to_str()?.strip_suffix(".frames")?.parse().ok();
        let mut frames = Vec::new();
        for path in self.disk.list(&self.path)? {
            let Some(number) = number_of(&path) else { continue };
            let (file, found) = (self.disk.open(&path)?, self.segments.entry(number).or_default());
            found.bytes = file.size()?;
            for (info, offset) in segment::scan(&file)? {
                found.frames.insert(info.frame);
                self.places.insert(info.frame, (number, offset));
                frames.push(info);
            }
        }
        Ok(frames)
    }

    /// The size of its segments.
    pub fn bytes(&self) -> u64 {
        self.segments.values().map(|segment| segment.bytes).sum()
    }

    /// Replaces the take's state.
    pub fn write_state(&mut self, state: &[u8]) -> io::Result<()> {
        let new = self.path.join(NEW_STATE_FILE);
        let mut file = self.disk.create(&new)?;
        file.append(state)?;
        file.sync()?;
        self.disk.rename(&new, &self.path.join(STATE_FILE))?;
        self.has_state = true;
        Ok(())
    }

    /// Removes the segments that have none of the `needed` frames.
    pub fn release(&mut self, needed: &FrameSet) -> io::Result<()> {
        let is_spent = |_: &u64, segment: &mut Segment| segment.frames.common(needed).is_empty();
        for (number, segment) in Vec::from_iter(self.segments.extract_if(.., is_spent)) {
            self.open.take_if(|(open, _)| *open == number);
            segment.frames.iter().for_each(|frame| _ = self.places.remove(&frame));
            self.disk.remove_file(&self.segment_path(number))?;
        }
        Ok(())
    }

    /// Makes all that has been written outlast a power cut.
    pub fn sync(&mut self) -> io::Result<()> {
        for (&number, _) in self.segments.iter().filter(|(_, segment)| !segment.is_synced) {
            self.disk.open(&self.segment_path(number))?.sync()?;
        }
        self.segments.values_mut().for_each(|segment| segment.is_synced = true);
        self.lock.sync()
    }

    /// Appends a frame's record, to a new segment if the last has reached `segment_bytes`.
    pub fn append(&mut self, frame: Frame, record: &[u8], segment_bytes: u64) -> io::Result<()> {
        if !self.has_state {
            return Err(io::Error::other("the take's state could not be written"));
        }
        let (number, mut file) = match self.open.take() {
            Some(open) => open,
            None => {
                let number = self.segments.keys().next_back().map_or(0, |last| last + 1);
                (number, self.disk.create(&self.segment_path(number))?)
            }
        };
        let segment = self.segments.entry(number).or_default();
        // After a failure the segment stays closed, since nothing could be found behind a torn record.
        file.append(record)?;
        self.places.insert(frame, (number, segment.bytes));
        segment.frames.insert(frame);
        (segment.bytes, segment.is_synced) = (segment.bytes + record.len() as u64, false);
        self.open = (segment.bytes < segment_bytes).then_some((number, file));
        Ok(())
    }

    pub fn read(&self, frame: Frame) -> io::Result<RecordedFrame> {
        let &(number, offset) = self.places.get(&frame).ok_or(io::ErrorKind::NotFound)?;
        segment::read(&self.disk.open(&self.segment_path(number))?, offset)
    }

    /// Erases the folder. It is renamed first, so that a crash leaves no take that lacks its frames.
    pub fn remove(self) -> io::Result<()> {
        let removed = self.path.with_extension("removed");
        self.disk.rename(&self.path, &removed)?;
        self.disk.remove_folder(&removed)
    }

    fn segment_path(&self, number: u64) -> PathBuf {
        self.path.join(format!("{number}.frames"))
    }
}

/// Whether a folder's name is a take's number and a camera.
fn is_named_as_take(path: &Path) -> bool {
    let parts = path.file_name().and_then(|name| name.to_str()?.split_once('-'));
    parts.is_some_and(|(take, camera)| {
        take.parse::<u64>().is_ok() && camera.parse::<CameraId>().is_ok()
    })
}
