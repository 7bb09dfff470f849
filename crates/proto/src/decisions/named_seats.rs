//! The seats that a lock names, and the part of them that tickets hold.

use std::sync::Arc;

use super::seat_set::SeatSet;
use crate::room::ParticipantId;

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
            true => Arc::ptr_eq(&self.seats, &other.seats) || self.seats.includes(&other.seats),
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
