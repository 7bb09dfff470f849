//! The bytes of a unit that is being assembled, or only their checksum.

use std::ops::Range;

use panorelay_proto::prefetch::prefetch;
use panorelay_proto::unit::{Header, Unit, checksum};
use panorelay_proto::wire::Fragment;
use smallvec::SmallVec;

/// Room is made for a whole unit only once one part in so many of it has come. Its size is only
/// the sender's word, and making room takes time.
const ROOM_PER_BYTE: usize = 32;

/// Fragments that cannot all be true.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadUnit {
    /// The bytes do not match the checksum.
    #[error("a unit has a bad checksum")]
    Checksum,
    /// Two fragments of one unit have different headers, or there are absurdly many.
    #[error("the fragments of a unit do not fit together")]
    Fragments,
}

pub(super) type ExtendChecksum = fn(u32, &[u8]) -> u32;

#[derive(Debug)]
pub(super) enum Payload {
    Kept(Kept),
    Discarded(RunningChecksum),
}

impl Payload {
    pub fn new(extend: Option<ExtendChecksum>) -> Self {
        match extend {
            None => Self::Kept(Kept { bytes: Vec::new(), early: Some(SmallVec::new()) }),
            Some(extend) => {
                Self::Discarded(RunningChecksum { extend, sum: 0, summed: 0, ahead: Vec::new() })
            }
        }
    }

    /// Only the simulator makes fragments without bytes: none can be decoded from the wire.
    pub fn add(&mut self, fragment: &Fragment<'_>) {
        match self {
            _ if fragment.bytes.is_empty() => {}
            Self::Kept(kept) => kept.add(fragment),
            Self::Discarded(running) => running.add(fragment.offset as usize, fragment.bytes),
        }
    }

    /// The unit, once all of it has been added.
    pub fn finish(self, header: Header) -> Result<Unit, BadUnit> {
        match self {
            Self::Kept(Kept { bytes, .. })
                if bytes.is_empty() || checksum(&bytes) == header.checksum =>
            {
                Ok(Unit { header, bytes: bytes.into() })
            }
            Self::Discarded(running) if running.summed == 0 || running.sum == header.checksum => {
                Ok(Unit::hollow(header))
            }
            _ => Err(BadUnit::Checksum),
        }
    }
}

#[derive(Debug)]
pub(super) struct Kept {
    bytes: Vec<u8>,
    /// Until there is room for the unit, `bytes` has the fragments as they came, and this their places.
    early: Option<SmallVec<[Range<u32>; 2]>>,
}

impl Kept {
    fn add(&mut self, &Fragment { header, offset, len, bytes }: &Fragment<'_>) {
        let size = header.size as usize;
        if let Some(early) = &mut self.early
            && (self.bytes.len() + bytes.len()) * ROOM_PER_BYTE < size
        {
            early.push(offset..offset + len);
            return self.bytes.extend_from_slice(bytes);
        }
        if let Some(early) = self.early.take() {
            let (came, mut from) =
                (std::mem::replace(&mut self.bytes, Vec::with_capacity(size)), 0);
            for place in early {
                self.write(place.start as usize, &came[from..][..place.len()]);
                from += place.len();
            }
        }
        self.write(offset as usize, bytes);
    }

    fn write(&mut self, start: usize, bytes: &[u8]) {
        if self.bytes.len() == start {
            self.bytes.extend_from_slice(bytes);
            // The next fragment will most likely be as long, and its place is cold.
            let room = self.bytes.spare_capacity_mut();
            prefetch(&room[..room.len().min(bytes.len())]);
        } else {
            self.bytes.resize(self.bytes.len().max(start + bytes.len()), 0);
            self.bytes[start..][..bytes.len()].copy_from_slice(bytes);
        }
    }
}

#[derive(Debug)]
pub(super) struct RunningChecksum {
    extend: ExtendChecksum,
    /// The checksum of the unit's first `summed` bytes.
    sum: u32,
    summed: usize,
    /// The fragments beyond the first gap, with their offsets.
    ahead: Vec<(usize, Vec<u8>)>,
}

impl RunningChecksum {
    fn add(&mut self, offset: usize, bytes: &[u8]) {
        if offset > self.summed {
            return self.ahead.push((offset, bytes.to_vec()));
        }
        self.append(offset, bytes);
        while let Some(next) = self.ahead.iter().position(|&(offset, _)| offset <= self.summed) {
            let (offset, bytes) = self.ahead.swap_remove(next);
            self.append(offset, &bytes);
        }
    }

    /// Takes in whatever is new of a fragment that leaves no gap.
    fn append(&mut self, offset: usize, bytes: &[u8]) {
        if let Some(new) = bytes.get(self.summed - offset..) {
            self.sum = (self.extend)(self.sum, new);
            self.summed += new.len();
        }
    }
}
