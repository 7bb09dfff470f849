//! Sets of seats. A home numbers seats consecutively, so even 100,000 are few ranges, or short ones.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::room::ParticipantId;
use crate::wire::Malformed;

/// How many ranges of a lock's seats a ticket holds.
const OUTLINE_RANGES: usize = 16;

/// A set of seats. As text it is the lengths of its gaps and its ranges in turn, in hexadecimal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct SeatSet(Vec<Range<u64>>);

impl SeatSet {
    fn of(ranges: impl Iterator<Item = Range<u64>>) -> Self {
        let mut ranges = Vec::from_iter(ranges);
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|next, last| {
            let is_joined = next.start <= last.end;
            if is_joined {
                last.end = last.end.max(next.end);
            }
            is_joined
        });
        Self(ranges)
    }

    /// Whether it has a seat.
    pub fn contains(&self, ParticipantId(seat): ParticipantId) -> bool {
        self.covers(&(seat..seat.saturating_add(1)))
    }

    /// The seats of both.
    pub fn union(&self, other: &Self) -> Self {
        Self::of(self.0.iter().chain(&other.0).cloned())
    }

    /// Its seats, in order.
    pub fn iter(&self) -> impl Iterator<Item = ParticipantId> + '_ {
        self.0.iter().cloned().flatten().map(ParticipantId)
    }

    fn covers(&self, range: &Range<u64>) -> bool {
        let index = self.0.partition_point(|own| own.end < range.end);
        self.0.get(index).is_some_and(|own| own.start <= range.start)
    }

    /// As much of this set as fits in a ticket: its longest ranges. It never has a seat that this lacks.
    fn outline(&self) -> Self {
        let mut ranges = self.0.clone();
        ranges.sort_by_key(|range| Reverse(range.end - range.start));
        Self::of(ranges.into_iter().take(OUTLINE_RANGES))
    }
}

impl FromIterator<ParticipantId> for SeatSet {
    fn from_iter<I: IntoIterator<Item = ParticipantId>>(seats: I) -> Self {
        let seats = seats.into_iter().filter(|&seat| seat <= ParticipantId::MAX);
        Self::of(seats.map(|ParticipantId(seat)| seat..seat + 1))
    }
}

impl From<SeatSet> for String {
    fn from(SeatSet(ranges): SeatSet) -> Self {
        let mut last = 0;
        let bounds = ranges.into_iter().flat_map(|range| [range.start, range.end]);
        bounds.map(|bound| format!("{:x}-", bound - std::mem::replace(&mut last, bound))).collect()
    }
}

impl TryFrom<String> for SeatSet {
    type Error = Malformed;

    fn try_from(text: String) -> Result<Self, Malformed> {
        let mut last = 0_u64;
        let bounds = text.split_terminator('-').map(|length| {
            last = last.checked_add(u64::from_str_radix(length, 16).ok()?)?;
            (last <= ParticipantId::MAX.0 + 1).then_some(last)
        });
        let bounds = bounds.collect::<Option<Vec<_>>>().filter(|it| it.len().is_multiple_of(2));
        let bounds = bounds.ok_or(Malformed("set of seats"))?;
        Ok(Self::of(bounds.chunks(2).map(|pair| pair[0]..pair[1]).filter(|it| !it.is_empty())))
    }
}

/// The seats that one lock names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct NamedSeats {
    seats: Arc<SeatSet>,
    outline: SeatSet,
    /// False if only those are known that tickets have named, as after a restart of every relay without
    /// its folder while the catalog is down. Any exact account replaces those.
    pub is_exact: bool,
}

impl NamedSeats {
    pub fn new(seats: SeatSet, is_exact: bool) -> Self {
        Self { outline: seats.outline(), seats: Arc::new(seats), is_exact }
    }

    pub fn seats(&self) -> &SeatSet {
        &self.seats
    }

    pub fn includes(&self, other: &Self) -> bool {
        match self.is_exact == other.is_exact {
            true => {
                Arc::ptr_eq(&self.seats, &other.seats)
                    || other.seats.0.iter().all(|range| self.seats.covers(range))
            }
            false => self.is_exact,
        }
    }

    /// This and an account that it does not include.
    pub fn merge(&self, other: &Self) -> Self {
        match self.is_exact == other.is_exact {
            true => Self::new(self.seats.union(&other.seats), self.is_exact),
            false => other.clone(),
        }
    }

    /// What the ticket of `bearer` holds of them.
    pub fn for_ticket(&self, bearer: ParticipantId) -> Self {
        let own = SeatSet::from_iter(self.seats.contains(bearer).then_some(bearer));
        Self::new(self.outline.union(&own), false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seats of two homes, of which every third has been given up.
    fn tour() -> SeatSet {
        let seats = (0..150_000).filter(|it| it % 3 > 0);
        seats.map(|it| ParticipantId(it + ((1 + it / 100_000) << 40))).collect()
    }

    #[test]
    fn a_hundred_thousand_seats_survive_as_text_of_two_bytes_each() {
        let text = String::from(tour());
        assert!(text.len() < 201_000);
        assert_eq!(SeatSet::try_from(text), Ok(tour()));
        assert_eq!(tour().iter().filter(|&seat| tour_has(seat)).count(), 100_000);
        for bad in ["1-", "x-1-", "1-ffffffffffffffff-", "1000000000000-1-"] {
            assert!(SeatSet::try_from(bad.to_owned()).is_err(), "{bad}");
        }
    }

    fn tour_has(ParticipantId(seat): ParticipantId) -> bool {
        !(seat % (1 << 40)).is_multiple_of(3)
    }

    #[test]
    fn an_outline_is_short_and_names_no_other_seat() {
        let outline = tour().outline();
        assert!(outline.0.len() == OUTLINE_RANGES && outline.iter().all(tour_has));
        let few: SeatSet = (0..OUTLINE_RANGES as u64).map(|it| ParticipantId(2 * it)).collect();
        assert_eq!(few.outline(), few);
    }
}
