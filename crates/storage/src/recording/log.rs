//! One take's log on a relay's disk: records in the order in which they came, never changed. It is
//! cut into numbered segment files, so that what has been archived can be removed.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use panorelay_proto::call::CallName;
use panorelay_proto::recording::{Key, Manifest};
use panorelay_proto::unit::Frame;
use panorelay_reader::TakeName;

use super::record::{Head, Mark};
pub(super) use super::scan::read;
use super::scan::{Scan, Walk};

/// A take that may still be running has this much of its end checked before the relay speaks of
/// it, because the camera may count on those frames at once. The rest is checked in the background.
pub(super) const LIVE_TAIL_BYTES: u64 = 64 << 20;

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

/// What follows damage in a segment with no mark to go by.
#[derive(Default)]
pub(super) struct Doubtful {
    /// The frames that have been shown to lie in no payload.
    pub frames: Vec<(Frame, u64)>,
    /// Those that have not, each with the mark that it bears.
    pub unproven: Vec<(Frame, u64, Option<Mark>)>,
    /// Frames that lie in no payload unless more is damaged than shows, with their marks.
    pub unconfirmed: Vec<(Frame, u64, Option<Mark>)>,
    /// The last manifest that lies in no payload, cut down to the take's description.
    pub manifest: Option<Manifest>,
    /// The mark of the records that lie in no payload.
    pub mark: Option<Mark>,
}

/// The file of one segment. A call's name is safe in a path, and has no dot. Releases without a
/// catalog named a take by its number alone.
pub(super) fn path_of(directory: &Path, call: &CallName, take: TakeName, segment: u32) -> PathBuf {
    directory.join(match segment {
        0 => format!("{call}.{take}.log"),
        _ => format!("{call}.{take}.{segment}.log"),
    })
}

/// Undoes [`path_of`].
pub(super) fn segment_of(path: &Path) -> Option<(CallName, TakeName, u32)> {
    let mut parts = path.file_name()?.to_str()?.strip_suffix(".log")?.split('.');
    let (call, take) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
    let segment = parts.next().unwrap_or("0").parse().ok()?;
    (path_of(path.parent()?, &call, take, segment) == path).then_some((call, take, segment))
}

/// Finds what is intact in a segment, cuts off a torn end, and syncs the rest: after a crash of the
/// process alone, some of it may be only in the kernel's memory.
///
/// Its intact manifests are merged into `manifest`. Unless that has then ended, the segment's last
/// `tail_bytes` are checked even though they had been synced. `likely` is the mark that it may have.
pub(super) fn recover(
    path: &Path,
    key: &Key,
    likely: Option<Mark>,
    manifest: &mut Option<Manifest>,
    tail_bytes: u64,
) -> io::Result<Recovered> {
    let file = File::options().read(true).write(true).open(path)?;
    recover_through(&file, &file, key, likely, manifest, tail_bytes)
}

/// As [`recover`], with every read of `file` made through `reads`.
pub(super) fn recover_through(
    file: &File,
    reads: &impl FileExt,
    key: &Key,
    likely: Option<Mark>,
    manifest: &mut Option<Manifest>,
    tail_bytes: u64,
) -> io::Result<Recovered> {
    let mut scan = Scan { file: reads, len: file.metadata()?.len(), error: None };
    let Walk { sure, doubtful, unproven, mark, lost_at } = scan.walk(key, likely);
    for &(offset, head) in sure.iter().rev() {
        // A tombstone is only ever written as the whole of a file.
        let found = scan.manifest(key, offset, head).filter(|it| offset == 0 || !it.deleted);
        if let Some(found) = found {
            // A log that is named by its number can have passed from one camera to another.
            let latest = manifest.get_or_insert_with(|| found.clone());
            if found.camera == latest.camera || found.deleted {
                latest.merge(&found);
            }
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
    let (doubtful, unconfirmed) =
        doubtful.split_at(doubtful.partition_point(|it| lost_at.is_none_or(|at| it.0 < at)));
    let marked_frame_at = |&(offset, head): &(u64, Head)| Some((head.frame?, offset, head.mark));
    let doubtful = Doubtful {
        frames: doubtful.iter().filter_map(frame_at).collect(),
        unconfirmed: unconfirmed.iter().filter_map(marked_frame_at).collect(),
        unproven: unproven.iter().filter_map(marked_frame_at).collect(),
        manifest: found.map(|it| Manifest {
            camera: it.camera,
            began_ms: it.began_ms,
            ..Manifest::new(it.call, it.take)
        }),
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
