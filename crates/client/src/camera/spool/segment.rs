//! The records of a segment: a file of frames that is only appended to.
//!
//! A record is a head and then the frame's units. The head has eight numbers of four bytes, in network
//! order: the frame, the oldest frame that it needs, the first frame at its level, that level (0 for
//! none), its size in memory, the length of its units, their CRC-32C, and the CRC-32C of those seven.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use panorelay_proto::recording::{LevelRun, RecordedFrame};
use panorelay_proto::unit::{Level, Unit, checksum};

use super::disk::DiskFile;
use super::messages::FrameInfo;

const HEAD_BYTES: usize = 32;
/// A disk fails to read by whole sectors.
const SECTOR_BYTES: u64 = 512;
/// The error number with which it does so.
const EIO: i32 = 5;

struct Head {
    info: FrameInfo,
    body_bytes: u32,
    body_checksum: u32,
}

impl Head {
    fn encode(&self) -> Vec<u8> {
        let FrameInfo { frame, needs_from, run, bytes } = self.info;
        let level = run.level.map_or(0, |level| level.index() as u32 + 1);
        let words =
            [frame, needs_from, run.start, level, bytes, self.body_bytes, self.body_checksum];
        let mut head = words.map(u32::to_be_bytes).concat();
        head.extend(checksum(&head).to_be_bytes());
        head
    }

    fn read(file: &impl DiskFile, offset: u64) -> io::Result<Self> {
        let mut stored = [[0; 4]; HEAD_BYTES / 4];
        file.read_at(stored.as_flattened_mut(), offset)?;
        let [frame, needs_from, start, level, bytes, body_bytes, body_checksum, _] =
            stored.map(u32::from_be_bytes);
        let level = Level::ALL.into_iter().find(|it| it.index() as u32 + 1 == level);
        let info = FrameInfo { frame, needs_from, run: LevelRun { start, level }, bytes };
        let head = Self { info, body_bytes, body_checksum };
        if head.encode() == stored.as_flattened() { Ok(head) } else { Err(bad_checksum()) }
    }
}

fn bad_checksum() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a checksum is wrong")
}

/// Whether reading again would not help.
pub(super) fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
        || error.raw_os_error() == Some(EIO)
}

/// The record of a frame.
pub(super) fn encode(info: FrameInfo, whole: &RecordedFrame) -> Vec<u8> {
    let mut record = Vec::with_capacity(HEAD_BYTES + info.bytes as usize);
    record.resize(HEAD_BYTES, 0);
    whole.units.iter().for_each(|unit| unit.encode(&mut record));
    let body = &record[HEAD_BYTES..];
    let head = Head { info, body_bytes: body.len() as u32, body_checksum: checksum(body) };
    record[..HEAD_BYTES].copy_from_slice(&head.encode());
    record
}

/// Reads the record at `offset`.
pub(super) fn read(file: &impl DiskFile, offset: u64) -> io::Result<RecordedFrame> {
    let head = Head::read(file, offset)?;
    let mut body = vec![0; head.body_bytes as usize];
    file.read_at(&mut body, offset + HEAD_BYTES as u64)?;
    if checksum(&body) != head.body_checksum {
        return Err(bad_checksum());
    }
    let (mut body, mut units) = (Bytes::from(body), Vec::new());
    while !body.is_empty() {
        units.push(Arc::new(Unit::decode(&mut body).map_err(|_| bad_checksum())?));
    }
    Ok(RecordedFrame { frame: head.info.frame, units: units.into() })
}

/// The frames of a segment with their offsets. Behind a bad head, the next good one is searched for.
pub(super) fn scan(file: &impl DiskFile) -> io::Result<Vec<(FrameInfo, u64)>> {
    let (file_bytes, mut offset, mut frames) = (file.size()?, 0, Vec::new());
    while offset + HEAD_BYTES as u64 <= file_bytes {
        let head = match Head::read(file, offset) {
            Err(error) if is_damage(&error) => {
                let is_readable = error.kind() == io::ErrorKind::InvalidData;
                offset = (offset + 1).next_multiple_of(if is_readable { 1 } else { SECTOR_BYTES });
                continue;
            }
            head => head?,
        };
        let end = offset + HEAD_BYTES as u64 + u64::from(head.body_bytes);
        frames.extend((end <= file_bytes).then_some((head.info, offset)));
        offset = end;
    }
    Ok(frames)
}
