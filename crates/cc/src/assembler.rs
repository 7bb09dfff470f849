//! Puts fragments back together. They may come in any order, twice, and from several senders.

mod payload;

use std::collections::hash_map::Entry;
use std::ops::Range;

use panorelay_proto::prefetch::prefetch;
use panorelay_proto::unit::{Header, TakeId, Unit, UnitId};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::Fragment;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

pub use self::payload::BadUnit;
use self::payload::{ExtendChecksum, Payload};

/// A sender may leave a unit half sent and finish it for as long as a chain can need it.
const TIMEOUT: TimeDelta = TimeDelta::ms(12_000);
/// The most unfinished units, and their total size. Beyond either, the older half is dropped.
const MAX_UNITS: usize = 4096;
const MAX_BYTES: usize = 32 << 20;
/// The most separate pieces of one unit: half the packets of a large one.
const MAX_PIECES: usize = 1024;
/// A viewer seldom has more unfinished units than this.
const PREFETCHED_UNITS: usize = 8;

#[derive(Debug)]
struct Unfinished {
    header: Header,
    touched: Time,
    /// Sorted, and with gaps between them.
    pieces: SmallVec<[Range<u32>; 2]>,
    payload: Payload,
}

/// The units that have partly arrived.
#[derive(Debug, Default)]
pub struct Assembler {
    unfinished: FxHashMap<(TakeId, UnitId), Unfinished>,
    bytes: usize,
    swept: Time,
    /// Present if payloads are only checked, and not kept.
    extend_checksum: Option<ExtendChecksum>,
}

impl Assembler {
    /// Has it check payloads as they come, and return hollow units, for a program that decodes nothing.
    /// `extend` takes the checksum of some bytes and those that follow, and gives the checksum of both.
    pub fn discard_payloads(&mut self, extend: fn(u32, &[u8]) -> u32) {
        self.extend_checksum = Some(extend);
    }

    /// Adds a fragment, and returns its unit if that is now whole and has a good checksum.
    pub fn push(&mut self, now: Time, fragment: &Fragment<'_>) -> Result<Option<Unit>, BadUnit> {
        self.sweep(now);
        let header = fragment.header;
        let mut entry = match self.unfinished.entry((header.take, header.id())) {
            Entry::Occupied(entry) => entry,
            Entry::Vacant(_) if fragment.len == header.size => {
                let mut payload = Payload::new(self.extend_checksum);
                payload.add(fragment);
                return payload.finish(header).map(Some);
            }
            Entry::Vacant(entry) => {
                self.bytes += header.size as usize;
                let (pieces, payload) = (SmallVec::new(), Payload::new(self.extend_checksum));
                entry.insert_entry(Unfinished { header, touched: now, pieces, payload })
            }
        };
        let added = entry.get_mut().add(now, fragment);
        if added == Ok(false) {
            return Ok(None);
        }
        let part = entry.remove();
        self.bytes -= part.header.size as usize;
        added.and_then(|_| part.payload.finish(header)).map(Some)
    }

    /// The runs that a unit lacks, if some of it has come.
    pub fn gaps(&self, take: TakeId, id: UnitId) -> Option<Vec<Range<u32>>> {
        let Unfinished { header, pieces, .. } = self.unfinished.get(&(take, id))?;
        let starts = [0].into_iter().chain(pieces.iter().map(|piece| piece.end));
        let ends = pieces.iter().map(|piece| piece.start).chain([header.size]);
        Some(
            starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty()).collect(),
        )
    }

    /// Asks the processor for the unfinished units, but not for their bytes.
    pub fn prefetch(&self) {
        self.unfinished.values().take(PREFETCHED_UNITS).for_each(prefetch);
    }

    fn sweep(&mut self, now: Time) {
        let keep_after = if self.unfinished.len() >= MAX_UNITS || self.bytes >= MAX_BYTES {
            let mut times: Vec<_> = self.unfinished.values().map(|part| part.touched).collect();
            *times.select_nth_unstable(self.unfinished.len() / 2).1
        } else if now - self.swept > TIMEOUT * 0.25 {
            now - TIMEOUT
        } else {
            return;
        };
        self.swept = now;
        self.unfinished.retain(|_, part| part.touched > keep_after);
        self.bytes = self.unfinished.values().map(|part| part.header.size as usize).sum();
    }
}

impl Unfinished {
    /// Returns whether the unit is whole.
    fn add(&mut self, now: Time, fragment: &Fragment<'_>) -> Result<bool, BadUnit> {
        if fragment.header != self.header || self.pieces.len() > MAX_PIECES {
            return Err(BadUnit::Fragments);
        }
        self.touched = now;
        let (start, end) = (fragment.offset, fragment.offset + fragment.len);
        self.payload.add(fragment);
        // Nearly every fragment continues the one before it.
        if let Some(last) = self.pieces.last_mut().filter(|last| last.end == start) {
            last.end = end;
            return Ok(*last == (0..self.header.size));
        }
        let first = self.pieces.partition_point(|piece| piece.end < start);
        let after = self.pieces.partition_point(|piece| piece.start <= end);
        let touching = self.pieces.drain(first..after);
        let merged = touching.fold(start..end, |a, b| a.start.min(b.start)..a.end.max(b.end));
        let whole = merged == (0..self.header.size);
        self.pieces.insert(first, merged);
        Ok(whole)
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::unit::Track;

    use super::*;

    fn unit(frame: u32) -> Unit {
        let id = UnitId { track: Track::BASE, frame };
        Unit::seal(TakeId(1), id, None, Time(0), (0..=255).collect::<Vec<u8>>().into())
    }

    #[test]
    fn overlapping_fragments_in_any_order_make_the_unit() {
        let (unit, mut assembler) = (unit(0), Assembler::default());
        let results = [(200, 56), (0, 50), (0, 50), (100, 120), (40, 60)]
            .map(|(offset, len)| assembler.push(Time(0), &Fragment::of(&unit, offset, len)));
        assert_eq!(results, [Ok(None), Ok(None), Ok(None), Ok(None), Ok(Some(unit))]);
    }

    #[test]
    fn fragments_that_come_before_there_is_room_find_their_places() {
        let (unit, mut assembler) = (unit(0), Assembler::default());
        for (offset, len) in [(255, 1), (3, 2), (3, 2), (0, 1), (5, 250)] {
            assert_eq!(assembler.push(Time(0), &Fragment::of(&unit, offset, len)), Ok(None));
        }
        assert_eq!(assembler.push(Time(0), &Fragment::of(&unit, 1, 2)), Ok(Some(unit)));
    }

    #[test]
    fn altered_bytes_and_changing_headers_are_refused() {
        let (mut unit, mut assembler) = (unit(0), Assembler::default());
        assert_eq!(assembler.push(Time(0), &Fragment::of(&unit, 0, 9)), Ok(None));
        unit.header.checksum ^= 1;
        assert_eq!(assembler.push(Time(0), &Fragment::of(&unit, 9, 9)), Err(BadUnit::Fragments));
        assert_eq!(assembler.push(Time(0), &Fragment::of(&unit, 0, 256)), Err(BadUnit::Checksum));
    }

    #[test]
    fn discarded_payloads_are_checked_in_any_order_and_with_any_overlap() {
        let extend = |sum: u32, bytes: &[u8]| {
            bytes.iter().fold(sum, |sum, &byte| sum.wrapping_mul(31).wrapping_add(byte.into()))
        };
        let mut good = unit(0);
        good.header.checksum = extend(0, &good.bytes);
        let ranges = [(200, 56), (0, 50), (0, 50), (100, 120), (40, 60)];
        for (ranges, altered) in [&ranges[..], &[(0, 256)]]
            .into_iter()
            .flat_map(|ranges| [None, Some(0), Some(99), Some(255)].map(|at| (ranges, at)))
        {
            let (mut assembler, mut bytes) = (Assembler::default(), good.bytes.to_vec());
            assembler.discard_payloads(extend);
            altered.into_iter().for_each(|at: usize| bytes[at] ^= 1);
            let sent = Unit { header: good.header, bytes: bytes.into() };
            let push = |&(offset, len)| assembler.push(Time(0), &Fragment::of(&sent, offset, len));
            let results: Vec<_> = ranges.iter().map(push).collect();
            let whole = Ok(Some(Unit::hollow(good.header)));
            assert_eq!(results.last(), Some(&altered.map_or(whole, |_| Err(BadUnit::Checksum))));
        }
    }

    #[test]
    fn units_that_are_never_finished_take_bounded_memory() {
        let mut assembler = Assembler::default();
        for frame in 0..3 * MAX_UNITS as u32 {
            assembler.push(Time(frame.into()), &Fragment::of(&unit(frame), 0, 1)).unwrap();
            assert!(assembler.unfinished.len() <= MAX_UNITS);
        }
    }
}
