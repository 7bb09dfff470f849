//! Finds the tombstones in a folder that no store has loaded yet.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use panorelay_proto::recording::Key;

use super::log;
use super::record::Record;

/// Each deleted take, with the files of its log. The one with the tombstone is last.
pub fn find_tombstones(folder: &Path) -> io::Result<Vec<(Key, Vec<PathBuf>)>> {
    let mut logs = BTreeMap::<_, Vec<PathBuf>>::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if let Some((call, take, _)) = log::segment_of(&path) {
            logs.entry((call, take)).or_default().push(path);
        }
    }
    let mut found = Vec::new();
    for mut files in logs.into_values() {
        for nth in 0..files.len() {
            let blame = |error| io::Error::other(format!("{}: {error}", files[nth].display()));
            if let Some(key) = deleted_take(&files[nth]).map_err(blame)? {
                files.rotate_left(nth + 1);
                found.push((key, files));
                break;
            }
        }
    }
    Ok(found)
}

/// A tombstone is only ever written as the whole of a file.
fn deleted_take(path: &Path) -> io::Result<Option<Key>> {
    Ok(match log::read(&File::open(path)?, 0)? {
        Some(Record::Manifest(manifest)) if manifest.deleted => Some(manifest.key()),
        _ => None,
    })
}
