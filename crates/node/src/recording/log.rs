//! One take's log on a relay's disk: records in the order in which they came, never changed. It is
//! cut into numbered segment files, so that what has been archived can be removed.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use panorelay_proto::recording::{Key, Manifest};
use panorelay_proto::unit::{Frame, TakeId};

use super::record::{HEAD_BYTES, Head, MAGIC, Mark, Record};

/// A take that may still be running has this much of its end checked before the relay speaks of
/// it, because the camera may count on those frames at once. The rest is checked in the background.
pub(super) const LIVE_TAIL_BYTES: u64 = 64 << 20;
/// How much is read at a time in the search for the next record after damage.
const SEARCH_BYTES: usize = 256 << 10;
/// How much that search passes over where the disk cannot read.
const SECTOR_BYTES: usize = 4096;

/// What a segment was found to hold.
#[derive(Default)]
pub(super) struct Recovered {
    /// Each frame, and where its record starts.
    pub frames: Vec<(Frame, u64)>,
    pub doubtful: Doubtful,
    pub bytes: u64,
    /// The mark under which it may be added to, if it may.
    pub mark: Option<Mark>,
    /// Why some of it could not be read. It may then hold more than was found.
    pub error: Option<io::Error>,
}

/// What follows damage in a segment with no mark to go by. It may be part of a payload.
#[derive(Default)]
pub(super) struct Doubtful {
    pub frames: Vec<(Frame, u64)>,
    /// The last manifest, cut down to what can do no harm.
    pub manifest: Option<Manifest>,
    /// The mark that these records have.
    pub mark: Option<Mark>,
}

/// The file of one segment. A call's name is safe in a path, and has no dot.
pub(super) fn path_of(directory: &Path, Key { call, take }: &Key, segment: u32) -> PathBuf {
    directory.join(match segment {
        0 => format!("{call}.{}.log", take.0),
        _ => format!("{call}.{}.{segment}.log", take.0),
    })
}

/// Undoes [`path_of`].
pub(super) fn segment_of(path: &Path) -> Option<(Key, u32)> {
    let mut parts = path.file_name()?.to_str()?.strip_suffix(".log")?.split('.');
    let key = Key { call: parts.next()?.parse().ok()?, take: TakeId(parts.next()?.parse().ok()?) };
    let segment = parts.next().unwrap_or("0").parse().ok()?;
    (path_of(path.parent()?, &key, segment) == path).then_some((key, segment))
}

/// The record at `offset`. None if it is damaged, and an error if the disk cannot say.
pub(super) fn read(file: &impl FileExt, offset: u64) -> io::Result<Option<Record>> {
    let Some(head) = read_head(file, offset)? else { return Ok(None) };
    let body = read_bytes(file, offset + HEAD_BYTES as u64, head.body_bytes as usize)?;
    Ok(body.and_then(|body| Record::decode(&head, body.into())))
}

/// Finds what is intact in a segment, cuts off a torn end, and syncs the rest: after a crash of the
/// process alone, some of it may be only in the kernel's memory.
///
/// Its intact manifests are merged into `manifest`. Unless that has then ended, the segment's last
/// `tail_bytes` are checked even though they had been synced.
pub(super) fn recover(
    path: &Path,
    key: &Key,
    manifest: &mut Option<Manifest>,
    tail_bytes: u64,
) -> io::Result<Recovered> {
    let file = File::options().read(true).write(true).open(path)?;
    recover_through(&file, &file, key, manifest, tail_bytes)
}

/// As [`recover`], with every read of `file` made through `reads`.
pub(super) fn recover_through(
    file: &File,
    reads: &impl FileExt,
    key: &Key,
    manifest: &mut Option<Manifest>,
    tail_bytes: u64,
) -> io::Result<Recovered> {
    let mut scan = Scan { file: reads, len: file.metadata()?.len(), error: None };
    let Walk { sure, doubtful, mark } = scan.walk();
    for &(offset, head) in &sure {
        // A tombstone is only ever written as the whole of a file.
        let found = scan.manifest(key, offset, head).filter(|it| offset == 0 || !it.deleted);
        if let Some(found) = found {
            manifest.get_or_insert_with(|| found.clone()).merge(&found);
        }
    }
    let mut trusted = sure.last().map_or(0, |(_, head)| head.synced_bytes);
    if !manifest.as_ref().is_some_and(Manifest::is_closed) {
        trusted = trusted.saturating_sub(tail_bytes);
    }
    let intact = sure.iter().filter(|(at, _)| *at < trusted || scan.record(*at).is_some());
    let frame_at = |&(offset, head): &(u64, Head)| Some((head.frame?, offset));
    let frames = intact.filter_map(frame_at).collect();
    let found = doubtful.iter().rev().find_map(|&(offset, head)| scan.manifest(key, offset, head));
    let doubtful = Doubtful {
        frames: doubtful.iter().filter_map(frame_at).collect(),
        manifest: found.map(|it| Manifest { owner: it.owner, ..Manifest::new(it.call, it.take) }),
        mark: doubtful.first().and_then(|(_, head)| head.mark),
    };

    let Scan { len, error, .. } = scan;
    let mark = mark.filter(|_| error.is_none());
    let end = sure.last().map_or(0, |(offset, head)| offset + head.record_bytes());
    let bytes = if mark.is_some() { end } else { len };
    if bytes < len {
        file.set_len(bytes)?;
    }
    file.sync_data()?;
    Ok(Recovered { frames, doubtful, bytes, mark, error })
}

/// None if the file ends before them.
fn read_bytes(file: &impl FileExt, offset: u64, count: usize) -> io::Result<Option<Vec<u8>>> {
    let mut bytes = vec![0; count];
    match file.read_exact_at(&mut bytes, offset) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        outcome => outcome.map(|()| Some(bytes)),
    }
}

fn read_head(file: &impl FileExt, offset: u64) -> io::Result<Option<Head>> {
    Ok(read_bytes(file, offset, HEAD_BYTES)?.and_then(|bytes| Head::decode(&bytes)))
}

/// The records of a segment that end within it, each with its offset.
#[derive(Default)]
struct Walk {
    /// Those that the relay wrote: they have the first record's mark, or follow from it unbroken.
    sure: Vec<(u64, Head)>,
    /// Those found after damage with no mark to go by. They are intact, but may lie in a payload.
    doubtful: Vec<(u64, Head)>,
    mark: Option<Mark>,
}

/// Reads a segment as far as the disk allows, and remembers whether any read has failed.
struct Scan<'a, F> {
    file: &'a F,
    len: u64,
    error: Option<io::Error>,
}

impl<F: FileExt> Scan<'_, F> {
    fn note<T>(&mut self, read: io::Result<Option<T>>) -> Option<T> {
        read.map_err(|error| self.error = Some(error)).ok().flatten()
    }

    fn record(&mut self, offset: u64) -> Option<Record> {
        self.note(read(self.file, offset))
    }

    fn manifest(&mut self, key: &Key, offset: u64, head: Head) -> Option<Manifest> {
        match head.frame.is_none().then(|| self.record(offset))?? {
            Record::Manifest(found) if found.key() == *key => Some(*found),
            _ => None,
        }
    }

    fn walk(&mut self) -> Walk {
        let (mut walk, mut offset, mut is_unbroken) = (Walk::default(), 0, true);
        while offset + HEAD_BYTES as u64 <= self.len {
            let head = self.note(read_head(self.file, offset));
            if offset == 0 {
                walk.mark = head.and_then(|head| head.mark);
            }
            let is_sure = is_unbroken || walk.mark.is_some();
            match head {
                // The rest of the file is the payload of a torn record.
                Some(head)
                    if is_sure
                        && head.mark == walk.mark
                        && offset + head.record_bytes() > self.len =>
                {
                    break;
                }
                Some(head) if is_sure && head.mark == walk.mark => {
                    walk.sure.push((offset, head));
                    offset += head.record_bytes();
                }
                // A false head could pass over true records, but not with their checksum.
                Some(head)
                    if !is_sure
                        && offset + head.record_bytes() <= self.len
                        && self.record(offset).is_some() =>
                {
                    walk.doubtful.push((offset, head));
                    offset += head.record_bytes();
                }
                _ => (offset, is_unbroken) = (self.search(offset + 1), false),
            }
        }
        // If only the first head was lost, the last one still shows the file's mark.
        let mark = walk.sure.first().or(walk.doubtful.last()).and_then(|(_, head)| head.mark);
        walk.doubtful.retain(|(_, head)| head.mark == mark);
        walk
    }

    /// The next place from `offset` where a record might start.
    fn search(&mut self, offset: u64) -> u64 {
        let sector_end = (offset + 1).next_multiple_of(SECTOR_BYTES as u64);
        let sector = ((sector_end - offset) as usize).max(MAGIC.len());
        for most in [SEARCH_BYTES, sector] {
            let count = most.min((self.len - offset) as usize);
            if let Some(block) = self.note(read_bytes(self.file, offset, count)) {
                let found = block.windows(MAGIC.len()).position(|bytes| bytes == MAGIC);
                return offset + found.unwrap_or(count - (MAGIC.len() - 1)) as u64;
            }
        }
        sector_end
    }
}
