//! Appending to a log without the page cache, whose pages cost more CPU than all else that a write does.
//!
//! A direct write covers whole blocks. So it writes the file's last, partial block again, as the page cache
//! would, and pads its own with zeros. Those are cut off later, like any torn end.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use panorelay_proto::prefetch::{ahead, prefetch};

use crate::recording::record::Encoded;

const BLOCK_BYTES: usize = 4096;
/// The most that one system call writes.
const CHUNK_BYTES: usize = 2 << 20;

/// Has a file's writes bypass the page cache, if its file system says that they can. Returns whether they do.
#[cfg(target_os = "linux")]
pub(super) fn enable(file: &File) -> bool {
    use rustix::fs::{AtFlags, OFlags, StatxFlags, fcntl_setfl, statx};
    let fits = |alignment: u32| alignment > 0 && BLOCK_BYTES.is_multiple_of(alignment as usize);
    statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN)
        .is_ok_and(|it| fits(it.stx_dio_mem_align) && fits(it.stx_dio_offset_align))
        && fcntl_setfl(file, OFlags::DIRECT).is_ok()
}

#[cfg(not(target_os = "linux"))]
pub(super) fn enable(_: &File) -> bool {
    false
}

/// The partial block in which a log ends, and where that is.
#[derive(Default)]
pub(super) struct Tail {
    end: u64,
    bytes: Vec<u8>,
}

impl Tail {
    /// Whether it is of a log that has been written directly.
    pub fn is_known(&self) -> bool {
        self.end > 0
    }

    /// Makes it that of a file's first `end` bytes. Call it before [`enable`].
    pub fn seek(&mut self, file: &File, end: u64) -> io::Result<()> {
        if self.end != end {
            let mut bytes = vec![0; end as usize % BLOCK_BYTES];
            let start = end - bytes.len() as u64;
            file.read_exact_at(&mut bytes, start)?;
            *self = Self { end, bytes };
        }
        Ok(())
    }

    /// Writes records after it, by way of `buffer`.
    pub fn append(
        &mut self,
        file: &File,
        records: &[Encoded],
        buffer: &mut Vec<u8>,
    ) -> io::Result<()> {
        buffer.clear();
        buffer.reserve(CHUNK_BYTES + BLOCK_BYTES);
        let start = buffer.as_ptr().align_offset(BLOCK_BYTES);
        buffer.resize(start, 0);
        buffer.extend_from_slice(&self.bytes);
        let mut offset = self.end - self.bytes.len() as u64;
        let slices = records.iter().flat_map(Encoded::slices);
        let fetch = |slice: &&[u8]| prefetch(&slice[..slice.len().min(BLOCK_BYTES)]);
        for mut slice in ahead(slices, fetch) {
            while let Some((part, rest)) =
                slice.split_at_checked(start + CHUNK_BYTES - buffer.len())
            {
                buffer.extend_from_slice(part);
                file.write_all_at(&buffer[start..], offset)?;
                buffer.truncate(start);
                (offset, slice) = (offset + CHUNK_BYTES as u64, rest);
            }
            buffer.extend_from_slice(slice);
        }
        let length = buffer.len() - start;
        let bytes = buffer[buffer.len() - length % BLOCK_BYTES..].to_vec();
        buffer.resize(start + length.next_multiple_of(BLOCK_BYTES), 0);
        file.write_all_at(&buffer[start..], offset)?;
        *self = Self { end: offset + length as u64, bytes };
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use panorelay_proto::recording::RecordedFrame;
    use panorelay_proto::unit::{TakeId, Track, Unit, UnitId};
    use panorelay_proto::units::Time;

    use super::*;
    use crate::recording::Record;

    fn record(bytes: usize) -> Encoded {
        let payload = Vec::from_iter((0..bytes).map(|at| (at % 251) as u8 + 1));
        let id = UnitId { track: Track::BASE, frame: 0 };
        let unit = Unit::seal(TakeId(1), id, None, Time(0), payload.into());
        Record::Frame(RecordedFrame { frame: 0, units: [Arc::new(unit)].into() }).encode(0)
    }

    #[test]
    fn appends_of_any_size_give_the_same_bytes_and_then_only_zeros() {
        let (log, mut tail) = (tempfile::NamedTempFile::new().unwrap(), Tail::default());
        let (mut expected, overhead) = (Vec::new(), record(1).size() as usize - 1);
        let batches = [(BLOCK_BYTES - overhead, 1), (1, 1), (700_001, 7), (5000, 2), (9, 3)];
        for (round, (bytes, count)) in batches.into_iter().enumerate() {
            let records = Vec::from_iter((0..count).map(|_| record(bytes)));
            let file = log.reopen().unwrap();
            if round == 3 {
                tail = Tail::default();
            }
            tail.seek(&file, expected.len() as u64).unwrap();
            enable(&file);
            tail.append(&file, &records, &mut Vec::new()).unwrap();
            expected.extend(records.iter().flat_map(Encoded::to_vec));
            let written = std::fs::read(&log).unwrap();
            let padding = written.strip_prefix(&expected[..]).unwrap();
            assert!(padding.len() < BLOCK_BYTES && padding.iter().all(|&byte| byte == 0));
        }
    }
}
