//! What a relay has yet to tell one home of its seats.
//!
//! All relays of a large call together may send a home only so many changes in a tick. When a zone dies
//! there are more, so they wait here, and those that matter most go first.

use std::collections::BTreeSet;

use panorelay_proto::room::ParticipantId;

/// A seat, and the shard that has it.
pub(crate) type SeatKey = (ParticipantId, usize);

/// The seats that a home has not been told of as they are now.
pub(crate) struct Unsent {
    /// Those that the relay had when the link began.
    first: BTreeSet<SeatKey>,
    /// Those whose viewers wait for a verdict, or have just arrived and must be counted.
    urgent: BTreeSet<SeatKey>,
    others: BTreeSet<SeatKey>,
    /// Whether the home has last been told that some of the `first` are still to come.
    pub is_announced: bool,
}

impl Unsent {
    pub fn new(seats: impl Iterator<Item = SeatKey>) -> Self {
        let (urgent, others) = Default::default();
        Self { first: seats.collect(), urgent, others, is_announced: false }
    }

    pub fn insert(&mut self, key: SeatKey, is_urgent: bool) {
        if is_urgent { &mut self.urgent } else { &mut self.others }.insert(key);
    }

    /// Whether the home may not know of some seats at all.
    pub fn is_partial(&self) -> bool {
        !self.first.is_empty()
    }

    /// Takes out the `most` that should go next. The first seats get half of that, so that they all go in the end.
    pub fn take(&mut self, most: usize) -> BTreeSet<SeatKey> {
        let mut taken = BTreeSet::new();
        while taken.len() < most {
            let first = self.first.first();
            let early = first.filter(|_| taken.len() < most / 2);
            let Some(&key) = early.or(self.urgent.first()).or(first).or(self.others.first()) else {
                break;
            };
            for waiting in [&mut self.first, &mut self.urgent, &mut self.others] {
                waiting.remove(&key);
            }
            taken.insert(key);
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urgent_changes_go_ahead_but_never_keep_the_first_seats_from_going() {
        let key = |seat| (ParticipantId(seat), 0);
        let mut unsent = Unsent::new((10..14).map(key));
        (0..3).for_each(|seat| unsent.insert(key(seat), false));
        (20..25).chain([13]).for_each(|seat| unsent.insert(key(seat), true));
        let mut take = || Vec::from_iter(unsent.take(4).into_iter().map(|(seat, _)| seat.0));
        assert_eq!([take(), take(), take()], [[10, 11, 13, 20], [12, 21, 22, 23], [0, 1, 2, 24]]);
        assert!(!unsent.is_partial() && unsent.take(4).is_empty());
    }
}
