//! One take's log on a relay's disk: records in the order in which they came, never changed. It is
//! cut into numbered segment files, so that what has been archived can be removed.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use panorelay_proto::recording::{Key, Manifest};
use panorelay_proto::unit::{Frame, TakeId};

use super::record::{HEAD_BYTES, Head, MAGIC, Record};

/// A take that may still be running has this much of its end checked before the relay speaks of
/// it, because the camera may count on those frames at once. The rest is checked in the background.
pub(super) const LIVE_TAIL_BYTES: u64 = 64 << 20;
/// How much is read at a time in the search for the next record after damage.
const SEARCH_BYTES: usize = 256 << 10;

/// What a segment held at the start.
pub(super) struct Recovered {
    /// Each frame, and where its record starts.
    pub frames: Vec<(Frame, u64)>,
    pub bytes: u64,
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

/// The record at `offset`, with its size. None if it is damaged or the disk cannot read it.
pub(super) fn read(file: &File, offset: u64) -> Option<(Record, u64)> {
    let head = read_head(file, offset)?;
    let mut body = vec![0; head.body_bytes as usize];
    file.read_exact_at(&mut body, offset + HEAD_BYTES as u64).ok()?;
    Some((Record::decode(&head, body.into())?, head.record_bytes()))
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
    let heads = walk(&file, file.metadata()?.len());
    for &(offset, _) in heads.iter().filter(|(_, head)| head.frame.is_none()) {
        if let Some((Record::Manifest(found), _)) = read(&file, offset)
            && found.key() == *key
        {
            manifest.get_or_insert_with(|| (*found).clone()).merge(&found);
        }
    }
    let mut trusted = heads.last().map_or(0, |(_, head)| head.synced_bytes);
    if !manifest.as_ref().is_some_and(Manifest::is_closed) {
        trusted = trusted.saturating_sub(tail_bytes);
    }
    let intact = heads.iter().filter(|(at, _)| *at < trusted || read(&file, *at).is_some());
    let frames = intact.filter_map(|&(offset, head)| Some((head.frame?, offset))).collect();
    let bytes = heads.last().map_or(0, |(offset, head)| offset + head.record_bytes());
    file.set_len(bytes)?;
    file.sync_data()?;
    Ok(Recovered { frames, bytes })
}

fn read_head(file: &File, offset: u64) -> Option<Head> {
    let mut head = [0; HEAD_BYTES];
    file.read_exact_at(&mut head, offset).ok()?;
    Head::decode(&head)
}

/// Every intact head whose record ends within the file.
fn walk(file: &File, len: u64) -> Vec<(u64, Head)> {
    let (mut heads, mut offset) = (Vec::new(), 0);
    while offset + HEAD_BYTES as u64 <= len {
        match read_head(file, offset).filter(|head| offset + head.record_bytes() <= len) {
            Some(head) => {
                heads.push((offset, head));
                offset += head.record_bytes();
            }
            None => offset = search(file, offset + 1, len),
        }
    }
    heads
}

/// The next place from `offset` where a record might start.
fn search(file: &File, offset: u64, len: u64) -> u64 {
    let mut block = vec![0; SEARCH_BYTES.min((len - offset) as usize)];
    // A block that cannot be read is passed over like one without a record.
    file.read_exact_at(&mut block, offset).ok();
    let found = block.windows(MAGIC.len()).position(|bytes| bytes == MAGIC);
    offset + found.unwrap_or(block.len() - (MAGIC.len() - 1)) as u64
}
