//! Tells the folder that a relay has left when it was stopped in order from a copy of that folder.
//!
//! No copy of a file has its inode and the time of its last change, so the seal names those. A snapshot of the whole
//! disk has both, so it also names the machine's boot. Only a disk that is rolled back without a reboot passes for the folder.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::data;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// Vouches for a file until that is written again.
pub fn put_on(file: &Path) -> io::Result<()> {
    data::replace(&seal_of(file), &identity(file)?)
}

/// Whether the file is the very one that was sealed.
pub fn is_on(file: &Path) -> bool {
    fs::read_to_string(seal_of(file))
        .is_ok_and(|sealed| identity(file).is_ok_and(|it| it == sealed))
}

/// Removes a seal that may be void by now. One that is left does no harm.
pub fn clear(file: &Path) {
    fs::remove_file(seal_of(file)).ok();
}

fn seal_of(file: &Path) -> PathBuf {
    file.with_extension("seal")
}

fn identity(file: &Path) -> io::Result<String> {
    let it = fs::metadata(file)?;
    let boot = fs::read_to_string(BOOT_ID).unwrap_or_default();
    Ok(format!("{} {}.{:09} {boot}", it.ino(), it.ctime(), it.ctime_nsec()))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_seal_from_another_boot_is_void() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("seen.json");
        fs::write(&file, "{}").unwrap();
        put_on(&file).unwrap();
        assert!(is_on(&file));
        let [sealed, boot] =
            [seal_of(&file), BOOT_ID.into()].map(|it| fs::read_to_string(it).unwrap());
        fs::write(seal_of(&file), sealed.replace(boot.trim(), "another")).unwrap();
        assert!(!is_on(&file));
    }
}
