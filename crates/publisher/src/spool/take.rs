//! One take's folder in the spool.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use panorelay_client::camera::{FrameInfo, TakeState};
use panorelay_proto::recording::{FrameSet, RecordedFrame};
use panorelay_proto::unit::Frame;
use serde::{Deserialize, Serialize};

use super::folder::{create_private, list};
use super::segment;

const STATE_FILE: &str = "take.json";

/// Whom a take was being sent to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Destination {
    relays: Vec<SocketAddr>,
    /// None for a cluster without keys.
    token_hash: Option<String>,
}

impl Destination {
    /// That of a publisher with these addresses and this token, which may be empty.
    pub fn new(relays: &[SocketAddr], token: &str) -> Self {
        let token_hash = (!token.is_empty()).then(|| blake3::hash(token.as_bytes()).to_string());
        Self { relays: relays.to_vec(), token_hash }
    }

    /// Whether the two have a relay or their token in common.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.relays.iter().any(|relay| other.relays.contains(relay))
            || self.token_hash.is_some() && self.token_hash == other.token_hash
    }
}

/// What `take.json` holds.
#[derive(Serialize, Deserialize)]
#[serde(tag = "format")]
pub(super) enum StateFile {
    #[serde(rename = "panorelay spool 1")]
    First { destination: Destination, state: Box<TakeState> },
}

#[derive(Default)]
struct Segment {
    frames: FrameSet,
    bytes: u64,
    is_synced: bool,
}

/// A take's folder, which no other process uses for as long as this lives.
pub(super) struct TakeFolder {
    pub path: PathBuf,
    /// The folder itself. The kernel ends the lock on it with the process, however that ends.
    lock: File,
    has_state: bool,
    segments: BTreeMap<u64, Segment>,
    /// The segment that is being added to.
    open: Option<(u64, File)>,
    /// Each frame's segment and offset.
    places: BTreeMap<Frame, (u64, u64)>,
}

impl TakeFolder {
    pub fn create(path: PathBuf) -> io::Result<Self> {
        create_private(&path)?;
        let lock = File::open(&path)?;
        lock.lock()?;
        // The names of the call's folder and of this one must outlast a power cut too.
        path.ancestors().skip(1).take(2).try_for_each(|above| File::open(above)?.sync_all())?;
        Ok(Self::new(path, lock))
    }

    /// Takes over the folder of a take, unless another publisher has it or is still making it.
    pub fn adopt(path: &Path) -> io::Result<Option<(Self, StateFile)>> {
        let open = || {
            let lock = File::open(path)?;
            match lock.try_lock() {
                Err(TryLockError::WouldBlock) => return Ok(None),
                outcome => outcome?,
            }
            if path.extension().is_some_and(|it| it == "removed") {
                return fs::remove_dir_all(path).map(|()| None);
            }
            let state = serde_json::from_slice(&fs::read(path.join(STATE_FILE))?)?;
            Ok(Some((Self { has_state: true, ..Self::new(path.into(), lock) }, state)))
        };
        match open() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            outcome => outcome,
        }
    }

    fn new(path: PathBuf, lock: File) -> Self {
        let (segments, places) = Default::default();
        Self { path, lock, has_state: false, segments, open: None, places }
    }

    /// Finds the frames that an earlier process has written.
    pub fn scan(&mut self) -> io::Result<Vec<FrameInfo>> {
        let number_of =
            |path: &Path| path.file_name()?.to_str()?.strip_suffix(".frames")?.parse().ok();
        let mut frames = Vec::new();
        for path in list(&self.path)? {
            let Some(number) = number_of(&path) else { continue };
            let (file, found) = (File::open(path)?, self.segments.entry(number).or_default());
            found.bytes = file.metadata()?.len();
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
    pub fn write_state(&mut self, state: &StateFile) -> io::Result<()> {
        let path = self.path.join(STATE_FILE);
        let mut file = File::create(path.with_extension("new"))?;
        file.write_all(&serde_json::to_vec(state)?)?;
        file.sync_data()?;
        fs::rename(path.with_extension("new"), path)?;
        self.has_state = true;
        Ok(())
    }

    /// Removes the segments that have none of the `needed` frames.
    pub fn release(&mut self, needed: &FrameSet) -> io::Result<()> {
        let is_spent = |_: &u64, segment: &mut Segment| segment.frames.common(needed).is_empty();
        for (number, segment) in Vec::from_iter(self.segments.extract_if(.., is_spent)) {
            self.open.take_if(|(open, _)| *open == number);
            segment.frames.iter().for_each(|frame| _ = self.places.remove(&frame));
            fs::remove_file(self.segment_path(number))?;
        }
        Ok(())
    }

    /// Makes all that has been written outlast a power cut.
    pub fn sync(&mut self) -> io::Result<()> {
        for (&number, _) in self.segments.iter().filter(|(_, segment)| !segment.is_synced) {
            File::open(self.segment_path(number))?.sync_data()?;
        }
        self.segments.values_mut().for_each(|segment| segment.is_synced = true);
        self.lock.sync_all()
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
                (number, File::create(self.segment_path(number))?)
            }
        };
        let segment = self.segments.entry(number).or_default();
        // After a failure the segment stays closed, since nothing could be found behind a torn record.
        file.write_all(record)?;
        self.places.insert(frame, (number, segment.bytes));
        segment.frames.insert(frame);
        (segment.bytes, segment.is_synced) = (segment.bytes + record.len() as u64, false);
        self.open = (segment.bytes < segment_bytes).then_some((number, file));
        Ok(())
    }

    pub fn read(&self, frame: Frame) -> io::Result<RecordedFrame> {
        let &(number, offset) = self.places.get(&frame).ok_or(io::ErrorKind::NotFound)?;
        segment::read(&File::open(self.segment_path(number))?, offset)
    }

    /// Erases the folder. It is renamed first, so that a crash leaves no take that lacks its frames.
    pub fn remove(self) -> io::Result<()> {
        let removed = self.path.with_extension("removed");
        fs::rename(&self.path, &removed)?;
        fs::remove_dir_all(removed)
    }

    fn segment_path(&self, number: u64) -> PathBuf {
        self.path.join(format!("{number}.frames"))
    }
}
