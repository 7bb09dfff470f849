//! What is about to be sent to one viewer.

use panorelay_cc::Run;
use panorelay_proto::prefetch::prefetch;
use panorelay_proto::unit::{Track, Unit, UnitId};
use panorelay_proto::wire::Fragment;
use smallvec::SmallVec;

/// Few bursts have more runs than this. The rest go on the heap.
const USUAL_RUNS: usize = 64;
/// This much of each run is asked for ahead: all of a small unit, and the start of a large one.
const PREFETCH_BYTES: usize = 256;

/// Runs of units, in the order of sending. A unit is not looked into until all have been chosen,
/// by when the processor has fetched it.
#[derive(Default)]
pub(super) struct Burst<'c>(SmallVec<[(Run<UnitId>, &'c Unit); USUAL_RUNS]>);

impl<'c> Burst<'c> {
    pub fn push(&mut self, run: Run<UnitId>, unit: &'c Unit) {
        prefetch(unit);
        self.0.push((run, unit));
    }

    pub fn runs(&self) -> usize {
        self.0.len()
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(|(run, _)| run.len as usize).sum()
    }

    /// Whether it has the last bytes of a unit of the base.
    pub fn ends_base(&self) -> bool {
        let mut of_base = self.0.iter().filter(|(run, _)| run.unit.track == Track::BASE);
        of_base.any(|(run, unit)| run.offset + run.len == unit.header.size)
    }

    /// Asks the processor for the bytes themselves.
    pub fn prefetch(&self) {
        self.fragments().for_each(|(_, fragment)| fragment.prefetch(PREFETCH_BYTES));
    }

    pub fn fragments(&self) -> impl Iterator<Item = (UnitId, Fragment<'c>)> {
        self.0.iter().map(|&(run, unit)| (run.unit, Fragment::of(unit, run.offset, run.len)))
    }
}
