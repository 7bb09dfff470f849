//! The files in which a relay keeps its disk's stamps, and those of its peers.
//!
//! Two are written in turn, so that a power cut leaves the last that was synced. They may name takes,
//! so nothing is left of what they had before.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use panorelay_proto::unit::checksum;
use panorelay_recorder::KeptStamps;

pub(super) struct StampFiles {
    directory: PathBuf,
    /// How many times they have been written.
    serial: u64,
}

impl StampFiles {
    /// Also returns what they have, which is nothing in a directory that is new or an earlier release's.
    /// If they cannot be read, it is better to do without stamps than to disown them all.
    pub fn open(directory: &Path) -> io::Result<(Self, KeptStamps)> {
        let files = [read(&path(directory, 0))?, read(&path(directory, 1))?];
        let found = files.iter().filter_map(|bytes| parse(bytes));
        let (serial, kept) = found.max_by_key(|&(serial, _)| serial).unwrap_or_default();
        Ok((Self { directory: directory.into(), serial }, kept))
    }

    pub fn keep(&mut self, kept: &KeptStamps) -> io::Result<()> {
        let serial = self.serial + 1;
        let [older, path] = [self.serial, serial].map(|it| path(&self.directory, it));
        let json = serde_json::to_string(&(serial, kept))?;
        // It is written over and not emptied, so that a full disk has room for it.
        let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
        let line = format!("{} {json}\n", checksum(json.as_bytes()));
        file.write_all(line.as_bytes())?;
        file.set_len(line.len() as u64)?;
        file.sync_data()?;
        if serial <= 2 {
            File::open(&self.directory)?.sync_all()?;
        }
        self.serial = serial;
        // One byte keeps its block.
        File::options().write(true).open(older).and_then(|file| file.set_len(1)).ok();
        Ok(())
    }
}

fn path(directory: &Path, serial: u64) -> PathBuf {
    directory.join(format!("stamps-{}", serial % 2))
}

fn read(path: &Path) -> io::Result<Vec<u8>> {
    // The relay may have been killed before it synced the file.
    match File::open(path).and_then(|file| file.sync_data()).and_then(|()| fs::read(path)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        outcome => outcome,
    }
}

fn parse(bytes: &[u8]) -> Option<(u64, KeptStamps)> {
    let line = str::from_utf8(bytes.split(|&byte| byte == b'\n').next()?).ok()?;
    let (noted, json) = line.split_once(' ')?;
    let is_intact = noted.parse() == Ok(checksum(json.as_bytes()));
    serde_json::from_str(json).ok().filter(|_| is_intact)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use panorelay_proto::member::RelayId;
    use panorelay_proto::recording::Stamps;

    use super::super::tests::key;
    use super::*;

    fn kept(last: u64) -> KeptStamps {
        KeptStamps {
            own: Stamps { last, gaps: vec![(0, 1)] },
            others: [(RelayId(1), 1_000_000 / last)].into(),
            ..KeptStamps::default()
        }
    }

    #[test]
    fn a_write_that_is_torn_leaves_the_last_that_was_synced() {
        let folder = tempfile::tempdir().unwrap();
        let both = || [0, 1].map(|it| fs::read_to_string(path(folder.path(), it)).ok());
        for last in [1, 20, 300, 4000] {
            let (mut files, before) = StampFiles::open(folder.path()).unwrap();
            let synced = both();
            files.keep(&kept(last)).unwrap();
            // The power fails during that write, and so before anything that follows it.
            for (serial, (old, new)) in synced.into_iter().zip(both()).enumerate() {
                let torn = new.filter(|it| it.contains("[0,1]") && Some(it) != old.as_ref());
                if let Some(text) = torn.map(|it| it.replace("[0,1]", "[0,2]")).or(old) {
                    fs::write(path(folder.path(), serial as u64), text).unwrap();
                }
            }
            let (mut files, found) = StampFiles::open(folder.path()).unwrap();
            assert_eq!(found, before);
            files.keep(&kept(last)).unwrap();
            assert_eq!(StampFiles::open(folder.path()).unwrap().1, kept(last));
        }
    }

    #[test]
    fn a_write_that_fails_leaves_the_last_that_was_synced() {
        let folder = tempfile::tempdir().unwrap();
        let mut files = StampFiles::open(folder.path()).unwrap().0;
        files.keep(&kept(1)).unwrap();
        symlink("/dev/full", path(folder.path(), 0)).unwrap();
        (0..2).for_each(|_| assert!(files.keep(&kept(20)).is_err()));
        fs::remove_file(path(folder.path(), 0)).unwrap();
        assert_eq!(StampFiles::open(folder.path()).unwrap().1, kept(1));
    }

    #[test]
    fn nothing_is_left_of_a_take_that_they_no_longer_name() {
        let folder = tempfile::tempdir().unwrap();
        let mut files = StampFiles::open(folder.path()).unwrap().0;
        let names_it = || {
            let texts = [0, 1].map(|it| fs::read_to_string(path(folder.path(), it)).unwrap());
            texts.concat().contains("hall")
        };
        let exposed = KeptStamps { exposed: vec![(key(), [RelayId(2)].into()); 9], ..kept(1) };
        (0..2).for_each(|_| files.keep(&exposed).unwrap());
        assert!(names_it());
        // So it is if the relay was killed before it cut the older file short.
        fs::copy(path(folder.path(), 0), path(folder.path(), 1)).unwrap();
        files.keep(&kept(20)).unwrap();
        assert!(!names_it());
    }
}
