//! What a trial with troubles keeps track of.

use std::collections::BTreeMap;

use panorelay_proto::recording::StreamId;

use super::super::state::ReaderId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trouble {
    SpoolIsFull,
    CallEndsInAStall,
    CameraFallsSilent,
    BacklogIsDivided,
}

#[derive(Default)]
pub struct Troubles {
    /// How many groups of pictures a tiler's spool has room for.
    pub room: usize,
    /// The step at which the camera speaks again, once it has fallen silent.
    pub silent_until: Option<i64>,
    /// The loan that has been given each first number of a stream's backlogs.
    pub numbers: BTreeMap<(StreamId, u64), ReaderId>,
    pub counts: BTreeMap<Trouble, u64>,
}

impl Troubles {
    pub fn check_number(&mut self, loan: ReaderId, stream: StreamId, number: u64) {
        let first = *self.numbers.entry((stream, number)).or_insert(loan);
        assert_eq!(first, loan, "two backlogs have the number {number}");
    }
}
