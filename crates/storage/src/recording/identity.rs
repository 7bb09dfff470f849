//! What a folder of recordings keeps for the catalog: the disk's id, and what the catalog has asked
//! it to remember.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::DiskId;
use panorelay_recorder::DiskEvent;

use super::log;

/// The file that names the disk and its relay.
pub const DISK: &str = "disk";
/// The file of what the catalog has asked it to remember.
pub const CATALOG_MEMORY: &str = "catalog-memory";

/// What a folder says of itself at the start. Call it before anything else is written there.
pub(super) fn identify(folder: &Path, relay: RelayId) -> io::Result<DiskEvent> {
    let is_new = is_new(folder)?;
    let (id, memory) = (disk_id(folder, relay)?, read_if_there(&folder.join(CATALOG_MEMORY))?);
    Ok(DiskEvent::Named { id, is_new, memory })
}

/// Whether no relay has kept recordings in a folder.
pub fn is_new(folder: &Path) -> io::Result<bool> {
    let is_ours = |path: PathBuf| path.ends_with(DISK) || log::segment_of(&path).is_some();
    Ok(fs::read_dir(folder)?.all(|entry| entry.is_ok_and(|it| !is_ours(it.path()))))
}

/// Reads the folder's id, or else makes and syncs one. A folder that was another relay's gets a new
/// id too, so that a copy and its original cannot pass for one disk.
fn disk_id(folder: &Path, relay: RelayId) -> io::Result<DiskId> {
    if let Some((id, _)) = stored_disk(folder)?.filter(|&(_, owner)| owner == relay) {
        return Ok(id);
    }
    let id = DiskId(u64::from_be_bytes(random()?));
    replace_durably(&folder.join(DISK), format!("{id} of relay {relay}\n").as_bytes()).map(|()| id)
}

/// A folder's id and the relay that it was made for, unless it has none or that is damaged.
pub fn stored_disk(folder: &Path) -> io::Result<Option<(DiskId, RelayId)>> {
    let stored = String::from_utf8(read_if_there(&folder.join(DISK))?).unwrap_or_default();
    let parts = stored.strip_suffix('\n').and_then(|line| line.split_once(" of relay "));
    Ok(parts.and_then(|(id, relay)| Some((id.parse().ok()?, RelayId(relay.parse().ok()?)))))
}

/// Keeps `memory` for the next start.
pub(super) fn remember(folder: &Path, memory: &[u8]) -> io::Result<()> {
    replace_durably(&folder.join(CATALOG_MEMORY), memory)
}

fn read_if_there(path: &Path) -> io::Result<Vec<u8>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        outcome => outcome,
    }
}

/// Whenever the power fails, the file is as it was, or has all of `bytes`.
pub fn replace_durably(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let fresh = path.with_extension("new");
    let mut file = File::create(&fresh)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(fresh, path)?;
    File::open(path.parent().expect("it is in a folder"))?.sync_all()
}

/// Bytes that nobody can foresee.
pub fn random<const N: usize>() -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    let filled = ring::rand::SecureRandom::fill(&ring::rand::SystemRandom::new(), &mut bytes);
    filled.map(|()| bytes).map_err(|_| io::Error::other("the system has no random numbers"))
}
