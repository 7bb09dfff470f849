//! Reassembles a frame that another recorder sends on a stream.

use std::sync::Arc;

use panorelay_cc::{Assembler, BadUnit};
use panorelay_proto::quantity::Time;
use panorelay_proto::recording::{Intake, RecordedFrame};
use panorelay_proto::take::Take;
use panorelay_proto::unit::TakeId;
use panorelay_proto::wire::Piece;

/// One frame that a recorder is sending, piece by piece.
#[derive(Debug)]
pub(super) struct Arrival {
    take: TakeId,
    assembler: Assembler,
    intake: Intake,
}

impl Arrival {
    pub fn new(take: &Take) -> Self {
        let intake = Intake::for_one_frame(take);
        Self { take: take.id, assembler: Assembler::default(), intake }
    }

    /// Takes in a piece. Returns the frame, if that finishes it.
    pub fn add(&mut self, piece: &Piece) -> Result<Option<RecordedFrame>, BadUnit> {
        let fragment = piece.fragment();
        if fragment.header.take != self.take {
            return Err(BadUnit::Fragments);
        }
        // A stream loses nothing, so no piece is ever too old to keep.
        let unit = self.assembler.push(Time(0), &fragment)?;
        Ok(unit.and_then(|unit| self.intake.insert(Arc::new(unit))))
    }
}
