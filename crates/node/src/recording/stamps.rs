//! The files in which a relay keeps its disk's stamps, and those of its peers.
//!
//! Two are written in turn, so that a power cut leaves the last that was synced.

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
        let (serial, path) = (self.serial + 1, path(&self.directory, self.serial + 1));
        let json = serde_json::to_string(&(serial, kept))?;
        // It is written over and not emptied, so that a full disk has room for it.
        let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
        file.write_all(format!("{} {json}\n", checksum(json.as_bytes())).as_bytes())?;
        file.sync_data()?;
        if serial <= 2 {
            File::open(&self.directory)?.sync_all()?;
        }
        self.serial = serial;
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
    use panorelay_proto::member::RelayId;
    use panorelay_proto::recording::Stamps;

    use super::*;

    #[test]
    fn a_write_that_is_torn_leaves_the_last_that_was_synced() {
        let folder = tempfile::tempdir().unwrap();
        let kept = |last| KeptStamps {
            own: Stamps { last, gaps: vec![(0, 1)] },
            others: [(RelayId(1), 1_000_000 / last)].into(),
            ..KeptStamps::default()
        };
        for last in [1, 20, 300, 4000] {
            let (mut files, before) = StampFiles::open(folder.path()).unwrap();
            files.keep(&kept(last)).unwrap();
            let path = path(folder.path(), files.serial);
            let text = fs::read_to_string(&path).unwrap();
            fs::write(&path, text.replace("[0,1]", "[0,2]")).unwrap();
            let (mut files, found) = StampFiles::open(folder.path()).unwrap();
            assert_eq!(found, before);
            files.keep(&kept(last)).unwrap();
            assert_eq!(StampFiles::open(folder.path()).unwrap().1, kept(last));
        }
    }
}
