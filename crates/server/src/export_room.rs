//! Keeps MP4s out of the room that recordings need, since both may be on one disk and only MP4s can be made again.

use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use panorelay_node::recording::RESERVE_BYTES;

/// How often the disk is looked at.
pub const LOOK_EVERY: Duration = Duration::from_millis(250);
/// MP4s leave as much free as they take, or else this much. That is far more than is written between two looks.
const MOST_HEADROOM_BYTES: u64 = 1 << 30;

/// How much room MP4s leave on their disk, from the most to the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Room {
    Enough,
    /// None may be added.
    NoneToSpare,
    /// Recordings have taken half of what was left, so the oldest MP4 must go.
    Short,
}

/// Tells how many bytes are free on a folder's disk.
pub type Gauge = fn(&Path) -> io::Result<u64>;

pub fn free_bytes(folder: &Path) -> io::Result<u64> {
    let space = rustix::fs::statvfs(folder)?;
    Ok(space.f_bavail.saturating_mul(space.f_frsize))
}

impl Room {
    /// That which the exports in this folder leave, finished or not.
    pub fn in_folder(folder: &Path, gauge: Gauge) -> Self {
        let spare = gauge(folder).unwrap_or(u64::MAX).saturating_sub(RESERVE_BYTES);
        if spare >= MOST_HEADROOM_BYTES {
            return Self::Enough;
        }
        let entries = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
        let files = entries(folder).flat_map(|job| entries(&job.path()));
        let taken: u64 = files.flat_map(|it| it.metadata()).map(|it| it.len()).sum();
        match taken.min(MOST_HEADROOM_BYTES) {
            headroom if spare >= headroom => Self::Enough,
            headroom if spare >= headroom / 2 => Self::NoneToSpare,
            _ => Self::Short,
        }
    }
}

/// Fails unless the exports in a folder leave enough room.
pub fn ensure_enough(folder: &Path, gauge: Gauge) -> io::Result<()> {
    let why = "this relay's disk has no room for it beside recordings and the last day's MP4s: \
               ask another relay, or run `panorelay recording export`";
    (Room::in_folder(folder, gauge) == Room::Enough).then_some(()).ok_or(io::Error::other(why))
}

/// Returns once they do not.
pub async fn await_shortage(folder: &Path, gauge: Gauge) -> io::Error {
    loop {
        if let Err(error) = ensure_enough(folder, gauge) {
            return error;
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
