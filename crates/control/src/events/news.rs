//! What an account has to tell.

use panorelay_proto::unit::TakeId;

use super::event::{Arrival, Departure, EventKind};
use super::reports::batches;

#[derive(Default)]
pub struct News {
    /// Each with its date, unless that is the report's.
    kinds: Vec<(Option<u64>, EventKind)>,
    pub joined: Vec<Arrival>,
    pub named: Vec<Arrival>,
    pub left: Vec<Departure>,
    /// The takes of the recorded runs that have ended.
    pub recorded: Vec<TakeId>,
    /// The takes of a visit that has gone on with another, unless it is all recorded. Empty once its run has ended.
    pub continued: Option<Vec<TakeId>>,
}

impl News {
    pub fn tell(&mut self, date_ms: Option<u64>, kind: EventKind) {
        self.end_batch();
        self.kinds.push((date_ms, kind));
    }

    pub fn take(&mut self) -> Vec<(Option<u64>, EventKind)> {
        self.end_batch();
        std::mem::take(&mut self.kinds)
    }

    fn end_batch(&mut self) {
        let left = batches(std::mem::take(&mut self.left)).into_iter();
        self.kinds.extend(left.map(|participants| (None, EventKind::Left { participants })));
        let joined = batches(std::mem::take(&mut self.joined)).into_iter();
        self.kinds.extend(joined.map(|participants| (None, EventKind::Joined { participants })));
        let named = batches(std::mem::take(&mut self.named)).into_iter();
        self.kinds.extend(named.map(|participants| (None, EventKind::Named { participants })));
    }
}
