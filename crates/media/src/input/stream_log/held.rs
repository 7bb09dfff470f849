//! The file of the pieces that wait to be sorted, and so are in no segment yet.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::files::{self, Label};
use crate::input::demux::Piece;
use crate::input::push::Held;

pub const HELD: &str = "held";
/// The file is written anew once it is twice as large as it need be, and larger than this.
const LEAST_REWRITTEN_BYTES: usize = 1 << 20;

/// One record of that file. `number` is None for a piece that begins to wait.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Head {
    index: u64,
    number: Option<u64>,
}

/// Some news for that file.
pub struct HeldRecord(Head, Vec<u8>);

impl HeldRecord {
    pub fn new(held: &Held) -> Self {
        let (head, bytes) = match *held {
            Held::Waits { index, piece } => (
                Head { index, number: None },
                files::encode_piece(Label::UNNUMBERED, piece, 0.0, None),
            ),
            Held::Gone { index, number } => (Head { index, number: Some(number) }, Vec::new()),
        };
        Self(head, files::encode(&head, &bytes))
    }

    /// The size of its piece, if it has one.
    pub fn piece_bytes(&self) -> Option<usize> {
        self.0.number.is_none().then_some(self.1.len())
    }
}

/// Writes that file.
#[derive(Default)]
pub struct HeldFile {
    /// The records of the pieces that wait, and their size.
    waiting: BTreeMap<u64, Vec<u8>>,
    waiting_bytes: usize,
    /// The file and its size, while it lacks nothing.
    open: Option<(File, usize)>,
}

impl HeldFile {
    /// Its pieces go straight on from those of the segments, so it is kept only while those `are_whole`.
    pub fn write(&mut self, folder: &Path, record: HeldRecord, are_whole: bool) -> io::Result<()> {
        let HeldRecord(Head { index, number }, bytes) = record;
        // Once another piece begins to wait, the segments have all those that have gone on.
        let is_waiting = number.is_none();
        let most_bytes = LEAST_REWRITTEN_BYTES.max(2 * self.waiting_bytes);
        let outcome = match self.open.take().filter(|_| are_whole) {
            Some(open) if !is_waiting || open.1 < most_bytes => self.append(open, &bytes),
            _ if is_waiting && are_whole => self.rewrite(folder, &bytes),
            _ => Ok(()),
        };
        if self.open.is_none() {
            remove(folder);
        }
        if is_waiting {
            self.waiting_bytes += bytes.len();
            self.waiting.insert(index, bytes);
        } else {
            self.waiting_bytes -= self.waiting.remove(&index).map_or(0, |it| it.len());
        }
        outcome
    }

    fn append(&mut self, (mut file, len): (File, usize), bytes: &[u8]) -> io::Result<()> {
        file.write_all(bytes)?;
        self.open = Some((file, len + bytes.len()));
        Ok(())
    }

    fn rewrite(&mut self, folder: &Path, last: &[u8]) -> io::Result<()> {
        let new = folder.join("held.new");
        let mut file = File::create(&new)?;
        self.waiting.values().try_for_each(|record| file.write_all(record))?;
        fs::rename(new, folder.join(HELD))?;
        self.append((file, self.waiting_bytes), last)
    }
}

pub fn remove(folder: &Path) {
    _ = fs::remove_file(folder.join(HELD));
}

/// The pieces of the file at `path` that come after the one with the `last` number, in order.
pub fn read_after(path: &Path, last: Option<u64>) -> io::Result<Vec<Piece>> {
    let bytes = files::read_or_empty(path)?;
    let (mut rest, mut pieces) = (&bytes[..], BTreeMap::new());
    while let Some((Head { index, number }, mut record)) = files::decode(&mut rest) {
        let piece = files::decode_piece(&mut record).map(|(_, timed)| timed.piece);
        let piece = piece.or_else(|| pieces.remove(&(u64::MAX, index)));
        if let Some(piece) = piece.filter(|_| number.is_none() || number > last) {
            pieces.insert((number.unwrap_or(u64::MAX), index), piece);
        }
    }
    Ok(pieces.into_values().collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::input::demux::Kind;

    #[test]
    fn a_crash_at_any_moment_leaves_each_piece_in_a_segment_or_here_and_the_file_stays_small() {
        let (folder, mut file) = (tempfile::TempDir::new().unwrap(), HeldFile::default());
        let path = folder.path().join(HELD);
        let mut tell = |held| file.write(folder.path(), HeldRecord::new(&held), true).unwrap();
        let after = |last| {
            Vec::from_iter(
                read_after(&path, last).unwrap().iter().map(|it| it.time.unwrap() as u64),
            )
        };
        let pieces = Vec::from_iter((0..60).map(|time| Piece {
            kind: Kind::Picture,
            codec: Default::default(),
            time: Some(time),
            shown_after: 0,
            length: None,
            begins_picture: true,
            is_key: false,
            bytes: vec![0; 100_000],
        }));
        for (index, piece) in (0_u64..).zip(&pieces) {
            tell(Held::Waits { index, piece });
            // Three wait at a time, and the nth piece of the stream is the nth to wait.
            let Some(gone) = index.checked_sub(3) else { continue };
            tell(Held::Gone { index: gone, number: gone });
            assert_eq!(after(gone.checked_sub(1)), Vec::from_iter(gone..=index));
            assert_eq!(after(Some(gone)), Vec::from_iter(gone + 1..=index));
        }
        assert!(fs::metadata(&path).unwrap().len() < 2 * LEAST_REWRITTEN_BYTES as u64);
    }
}
