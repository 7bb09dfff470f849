//! How much each log has synced, so that one which is put back shows whatever becomes of the others.
//!
//! The relay never takes synced bytes off a file: it only replaces or removes files. So a size is kept
//! with the file's inode and birth time, and is still true, or about no file, if a power cut loses later ones.

use std::collections::HashMap;
use std::fs::{self, File, Metadata};
use std::io::Read;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::SystemTime;

const NAME: &str = "sizes";
/// Beyond so many, each new log takes the place of the one that was written to longest ago.
const PLACES: usize = 4096;

/// The inode, the birth time, the size and when it was noted. None crosses a sector.
type Entry = [u64; 4];

/// The table. Without a file, nothing is noted and nothing shows.
#[derive(Default)]
pub(in crate::recording) struct Sizes {
    file: Option<File>,
    entries: Vec<Entry>,
    places: HashMap<[u64; 2], usize>,
    /// Counts what has been noted.
    serial: u64,
}

impl Sizes {
    pub fn open(directory: &Path) -> Self {
        let (mut options, mut bytes) = (File::options(), Vec::new());
        let options = options.read(true).write(true).create(true).truncate(false);
        let file = options.open(directory.join(NAME)).ok();
        let most = (PLACES * size_of::<Entry>()) as u64;
        let file = file.filter(|file| file.take(most).read_to_end(&mut bytes).is_ok());
        let numbers = Vec::from_iter(bytes.as_chunks().0.iter().map(|&it| u64::from_be_bytes(it)));
        let entries: Vec<Entry> = numbers.as_chunks().0.to_vec();
        let places = entries.iter().enumerate().map(|(at, it)| ([it[0], it[1]], at)).collect();
        let serial = entries.iter().map(|it| it[3]).max().unwrap_or(0);
        Self { file, entries, places, serial }
    }

    /// Call it once a log has synced so much.
    pub fn note(&mut self, log: &Metadata, bytes: u64) {
        let Some((file, name)) = self.file.as_ref().zip(name_of(log)) else { return };
        let at = self.places.get(&name).copied().unwrap_or_else(|| {
            if self.entries.len() < PLACES {
                self.entries.push(Entry::default());
            }
            let oldest = (0..self.entries.len()).min_by_key(|&at| self.entries[at][3]);
            let at = oldest.expect("there is one");
            self.places.remove(&self.entries[at][..2]);
            self.places.insert(name, at);
            at
        });
        self.serial = self.serial.wrapping_add(1);
        self.entries[at] = [name[0], name[1], bytes, self.serial];
        let entry = self.entries[at].map(u64::to_be_bytes);
        file.write_all_at(entry.as_flattened(), (at * size_of::<Entry>()) as u64).ok();
    }

    /// Accepts the logs as they are. Call it when they have been loaded, which cuts off damaged ends.
    pub fn accept(&mut self, directory: &Path) {
        for log in super::logs(directory).into_iter().flatten().flat_map(fs::metadata) {
            if self.shows_loss(&log) {
                self.note(&log, log.len());
            }
        }
    }

    /// Whether a log was larger.
    pub fn shows_loss(&self, log: &Metadata) -> bool {
        let place = name_of(log).and_then(|name| self.places.get(&name));
        place.is_some_and(|&at| self.entries[at][2] > log.len())
    }
}

/// None on a file system that keeps no birth times.
fn name_of(log: &Metadata) -> Option<[u64; 2]> {
    let born = log.created().ok()?.duration_since(SystemTime::UNIX_EPOCH).ok()?;
    Some([log.ino(), born.as_nanos() as u64])
}
