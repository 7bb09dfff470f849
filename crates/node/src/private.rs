//! Keeps recordings from the machine's other users, whoever made their folder.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use rustix::fs::Mode;

/// Makes every file and folder that this process and its children create private to their user.
pub fn new_files() {
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
}

/// Shuts other users out of a folder that may hold files from before, if it exists.
pub fn folder(path: &Path) {
    let is_open = fs::metadata(path).is_ok_and(|it| it.permissions().mode() & 0o077 != 0);
    if is_open && let Err(error) = fs::set_permissions(path, Permissions::from_mode(0o700)) {
        tracing::warn!(folder = %path.display(), %error, "other users can look into this folder");
    }
}
