//! Reassembles a frame that another recorder sends on a stream.

use std::sync::Arc;

use panorelay_cc::{Assembler, BadUnit};
use panorelay_proto::recording::{Intake, RecordedFrame};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{MAX_CHAIN_FRAMES, Unit};
use panorelay_proto::units::Time;
use panorelay_proto::wire::Piece;

/// One frame that a recorder is sending, piece by piece.
#[derive(Debug)]
pub struct Arrival {
    take: Take,
    assembler: Assembler,
    /// How many units the sender has announced, those that have come, and their size.
    count: usize,
    units: Vec<Arc<Unit>>,
    bytes: usize,
}

impl Arrival {
    /// A frame of which so many units have been announced.
    pub fn new(take: &Take, count: usize) -> Self {
        let (take, assembler) = (take.clone(), Assembler::default());
        Self { take, assembler, count, units: Vec::new(), bytes: 0 }
    }

    /// Takes in a piece. Returns the frame, if that finishes it.
    pub fn add(&mut self, piece: &Piece) -> Result<Option<RecordedFrame>, BadUnit> {
        let fragment = piece.fragment();
        let is_too_large = self.bytes > Intake::MAX_BYTES
            || self.units.len() >= self.take.track_count() * MAX_CHAIN_FRAMES as usize;
        if fragment.header.take != self.take.id || is_too_large {
            return Err(BadUnit::Fragments);
        }
        let unit = match piece.whole_unit() {
            // A stream loses nothing, so no piece is ever too old to keep.
            None => self.assembler.push(Time(0), &fragment)?,
            whole => whole,
        };
        let Some(unit) = unit else { return Ok(None) };
        let frame = unit.header.frame;
        self.bytes += unit.header.size as usize;
        self.units.push(Arc::new(unit));
        if self.units.len() < self.count {
            return Ok(None);
        }
        let whole = RecordedFrame { frame, units: std::mem::take(&mut self.units).into() };
        if whole.is_whole(&self.take) { Ok(Some(whole)) } else { Err(BadUnit::Fragments) }
    }
}
