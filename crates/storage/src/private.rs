//! Keeps recordings from the machine's other users, whoever made their folder.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use rustix::fs::Mode;

/// Makes every file and folder that this process and its children create private to their user.
pub fn new_files() {
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
}

/// Shuts other users out of a folder that may hold files from before, if it exists. One that is
/// there for all to use, as `/tmp` is, stays so.
pub fn folder(path: &Path) {
    let mode = Mode::from_raw_mode(fs::metadata(path).map_or(0, |it| it.permissions().mode()) as _);
    let closed = if mode.contains(Mode::SVTX) {
        Err(io::Error::other("it is shared"))
    } else if mode.intersects(Mode::RWXG | Mode::RWXO) {
        fs::set_permissions(path, Permissions::from_mode(0o700))
    } else {
        Ok(())
    };
    if let Err(error) = closed {
        tracing::warn!(folder = %path.display(), %error, "other users can look into this folder");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_closed_to_others_unless_it_is_there_for_all() {
        let modes = [0o755, 0o1777].map(|mode| {
            let made = tempfile::tempdir().unwrap();
            fs::set_permissions(&made, Permissions::from_mode(mode)).unwrap();
            folder(made.path());
            fs::metadata(&made).unwrap().permissions().mode() & 0o7777
        });
        assert_eq!(modes, [0o700, 0o1777]);
    }
}
