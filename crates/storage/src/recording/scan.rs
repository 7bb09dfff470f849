//! Walking a segment's records, and finding the way again after damage.
//!
//! A payload may hold any bytes, whole records among them. A log's mark tells those from its own. In a
//! log without one, a place is believed only once it has been shown to lie in no payload.

use std::io;
use std::os::unix::fs::FileExt;

use panorelay_proto::recording::{Key, Manifest};
use panorelay_proto::unit::{Header, MAX_UNIT_BYTES, TakeId, checksum};

use super::crc;
use super::record::{HEAD_BYTES, Head, MAGIC, Mark, Record};

/// How much is read at a time in the search for the next record after damage.
const SEARCH_BYTES: usize = 256 << 10;
/// How much that search passes over where the disk cannot read.
const SECTOR_BYTES: usize = 4096;
/// The smallest sector of any disk.
const LEAST_SECTOR_BYTES: usize = 512;
/// No unit reaches so far from the start of its header.
const UNIT_REACH: u64 = Header::BYTES as u64 + MAX_UNIT_BYTES as u64;
/// More than any manifest, which must fit in a message.
const MAX_MANIFEST_BYTES: u64 = 2 << 20;

/// The record at `offset`. None if it is damaged, and an error if the disk cannot say.
pub(super) fn read(file: &impl FileExt, offset: u64) -> io::Result<Option<Record>> {
    let Some(head) = read_head(file, offset)? else { return Ok(None) };
    let body = read_bytes(file, offset + HEAD_BYTES as u64, head.body_bytes as usize)?;
    Ok(body.and_then(|body| Record::decode(&head, body.into())))
}

/// None if the file ends before them.
fn read_bytes(file: &impl FileExt, offset: u64, count: usize) -> io::Result<Option<Vec<u8>>> {
    let mut bytes = vec![0; count];
    match file.read_exact_at(&mut bytes, offset) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        outcome => outcome.map(|()| Some(bytes)),
    }
}

fn read_head(file: &impl FileExt, offset: u64) -> io::Result<Option<Head>> {
    Ok(read_bytes(file, offset, HEAD_BYTES)?.and_then(|bytes| Head::decode(&bytes)))
}

/// The camera is not compared, since the name of an old log does not say which it is.
fn has_number_of(manifest: &Manifest, key: &Key) -> bool {
    manifest.call == key.call && manifest.take.id == key.take
}

/// The records of a segment that end within it, each with its offset.
#[derive(Default)]
pub(super) struct Walk {
    /// Those that the relay wrote: they have the first record's mark, or follow from it unbroken.
    pub sure: Vec<(u64, Head)>,
    /// Intact ones that were found after damage with no mark to go by, and that lie in no payload.
    pub doubtful: Vec<(u64, Head)>,
    /// The other intact ones. They may.
    pub unproven: Vec<(u64, Head)>,
    pub mark: Option<Mark>,
    /// Where it first lost its way. A second damage that a camera has foreseen could fool it beyond.
    pub lost_at: Option<u64>,
}

/// Reads a segment as far as the disk allows, and remembers whether any read has failed.
pub(super) struct Scan<'a, F> {
    pub file: &'a F,
    pub len: u64,
    pub error: Option<io::Error>,
}

impl<F: FileExt> Scan<'_, F> {
    fn note<T>(&mut self, read: io::Result<Option<T>>) -> Option<T> {
        read.map_err(|error| self.error = Some(error)).ok().flatten()
    }

    pub fn record(&mut self, offset: u64) -> Option<Record> {
        self.note(read(self.file, offset))
    }

    pub fn manifest(&mut self, key: &Key, offset: u64, head: Head) -> Option<Manifest> {
        match head.frame.is_none().then(|| self.record(offset))?? {
            Record::Manifest(found) if has_number_of(&found, key) => Some(*found),
            _ => None,
        }
    }

    /// `likely` is a secret mark, which is the segment's if any of its heads bears it.
    pub fn walk(&mut self, key: &Key, likely: Option<Mark>) -> Walk {
        let (mut walk, mut offset, mut is_unbroken) = (Walk::default(), 0, true);
        // While the walk may be in a payload, from where it has passed intact records that hide no unit.
        // A unit around this place would have begun within its reach, and so among those.
        let mut adrift: Option<u64> = None;
        // A unit's header starts with its take's number, which a camera chooses.
        let is_ambiguous = key.take.0.to_be_bytes().starts_with(&MAGIC);
        while offset + HEAD_BYTES as u64 <= self.len {
            let head = self.note(read_head(self.file, offset));
            if offset == 0 {
                walk.mark = head.map_or_else(|| likely.filter(|&it| self.bears(it)), |it| it.mark);
            }
            let is_sure = is_unbroken || walk.mark.is_some();
            adrift.take_if(|from| head.is_some() && !is_ambiguous && offset - *from >= UNIT_REACH);
            match head {
                // The rest of the file is the payload of a torn record.
                Some(head)
                    if is_sure
                        && head.mark == walk.mark
                        && offset + head.record_bytes() > self.len =>
                {
                    break;
                }
                Some(head) if is_sure && head.mark == walk.mark => {
                    walk.sure.push((offset, head));
                    offset += head.record_bytes();
                }
                Some(head) if !is_sure && adrift.is_none() => {
                    walk.doubtful.extend(self.record(offset).map(|_| (offset, head)));
                    offset += head.record_bytes();
                }
                // A false head could pass over true records, but not with their checksum.
                Some(head)
                    if !is_sure
                        && offset + head.record_bytes() <= self.len
                        && self.record(offset).is_some() =>
                {
                    walk.unproven.push((offset, head));
                    let hides_unit = self.hides_unit(key.take, offset, head);
                    offset += head.record_bytes();
                    adrift = if hides_unit { Some(offset) } else { adrift };
                }
                _ => {
                    let is_at_head = adrift.is_none() && walk.mark.is_none() && !is_ambiguous;
                    let next = is_at_head.then(|| self.next_head(key, offset)).flatten();
                    walk.lost_at = walk.lost_at.or(next.is_none().then_some(offset));
                    offset = next.unwrap_or_else(|| self.search(offset + 1));
                    (adrift, is_unbroken) = (next.is_none().then_some(offset), false);
                }
            }
        }
        // If the first head was lost, any true one shows the file's mark, and that shows the others.
        if let Some(mark) = walk.doubtful.first().and_then(|(_, head)| head.mark) {
            walk.doubtful.extend(walk.unproven.drain(..).filter(|(_, it)| it.mark == Some(mark)));
            walk.doubtful.sort_by_key(|&(offset, _)| offset);
        }
        walk
    }

    fn bears(&mut self, mark: Mark) -> bool {
        let mut offset = 0;
        while offset + HEAD_BYTES as u64 <= self.len {
            if self.note(read_head(self.file, offset)).is_some_and(|head| head.mark == Some(mark)) {
                return true;
            }
            offset = self.search(offset + 1);
        }
        false
    }

    /// Where the record ends whose head at `offset` is damaged, if its body says so and another follows.
    fn next_head(&mut self, key: &Key, offset: u64) -> Option<u64> {
        let body = offset + HEAD_BYTES as u64;
        let mut end = match self.end_of_unit(key.take, body) {
            Some(end) => end,
            None => self.end_of_manifest(key, body)?,
        };
        while end + HEAD_BYTES as u64 <= self.len && self.note(read_head(self.file, end)).is_none()
        {
            end = self.end_of_unit(key.take, end)?;
        }
        Some(end)
    }

    /// Where the unit at `offset` ends, if it is intact and of this take. Its size has no checksum, and a
    /// camera can make a payload's fit at two lengths, so it must fit at just that one.
    fn end_of_unit(&mut self, take: TakeId, offset: u64) -> Option<u64> {
        let header = self.note(read_bytes(self.file, offset, Header::BYTES))?;
        let header = Header::decode(&mut &header[..]).ok().filter(|it| it.take == take)?;
        let start = offset + Header::BYTES as u64;
        let count = (self.len - start).min(UNIT_REACH) as usize;
        let (bytes, size) = (self.note(read_bytes(self.file, start, count))?, header.size as usize);
        let may_end = |&at: &usize| {
            let rest = &bytes[at..];
            at == size
                || rest.is_empty()
                || rest.starts_with(&MAGIC)
                || rest.starts_with(&take.0.to_be_bytes())
        };
        let (mut sum, mut summed, mut fits) = (checksum(&[]), 0, false);
        for end in (1..=bytes.len()).filter(may_end) {
            sum = crc::combine(sum, checksum(&bytes[summed..end]), (end - summed) as u32);
            summed = end;
            if (sum == header.checksum) != (end == size) {
                return None;
            }
            fits |= end == size;
        }
        // Damage that blanks a checksum is as easy to foresee.
        (fits && !matches!(header.checksum, 0 | u32::MAX)).then_some(start + size as u64)
    }

    fn end_of_manifest(&mut self, key: &Key, offset: u64) -> Option<u64> {
        let count = (self.len - offset).min(MAX_MANIFEST_BYTES) as usize;
        let bytes = self.note(read_bytes(self.file, offset, count))?;
        let mut found = serde_json::Deserializer::from_slice(&bytes).into_iter::<Manifest>();
        found.next()?.ok().filter(|manifest| has_number_of(manifest, key))?;
        Some(offset + found.byte_offset() as u64)
    }

    /// Whether a unit of the take might begin in an intact record, other than as one of its own.
    fn hides_unit(&mut self, take: TakeId, offset: u64, head: Head) -> bool {
        let own = match self.record(offset) {
            Some(Record::Frame(whole)) => {
                whole.units.iter().filter(|it| it.header.take == take).count()
            }
            _ => 0,
        };
        let number = take.0.to_be_bytes();
        let count = (head.record_bytes() + number.len() as u64 - 1).min(self.len - offset);
        let bytes = self.note(read_bytes(self.file, offset, count as usize));
        let Some(bytes) = bytes else { return true };
        // A header may have gone with a sector, and a camera can make a checksum blind to that.
        let is_blank = |run: &[u8]| run.len() >= LEAST_SECTOR_BYTES && matches!(run[0], 0 | 0xff);
        bytes.windows(number.len()).filter(|&it| it == number).count() > own
            || bytes.chunk_by(|one, next| one == next).any(is_blank)
    }

    /// The next place from `offset` where a record might start.
    fn search(&mut self, offset: u64) -> u64 {
        let sector_end = (offset + 1).next_multiple_of(SECTOR_BYTES as u64);
        let sector = ((sector_end - offset) as usize).max(MAGIC.len());
        for most in [SEARCH_BYTES, sector] {
            let count = most.min((self.len - offset) as usize);
            if let Some(block) = self.note(read_bytes(self.file, offset, count)) {
                let found = block.windows(MAGIC.len()).position(|bytes| bytes == MAGIC);
                return offset + found.unwrap_or(count - (MAGIC.len() - 1)) as u64;
            }
        }
        sector_end
    }
}
