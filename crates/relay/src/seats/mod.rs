//! Seats. Each admission makes one, with a number, and a seat is a lease on one feed in the cluster.
//!
//! The lease counts against the capacity of the relay that feeds the seat, also while its viewer is
//! away, and runs out once that has lasted `seat_time`. A ticket outlives its lease, and any number can
//! be collected, so a feed without a lease uses only room that is free and is the first to lose it.
//!
//! Each shard keeps the [`leases`] of its own viewers, and holds its feeds within the relay's
//! [`capacity`]. It reports them to the call's homes, whose [`ledger`] extends each lease to the
//! viewer's other relays, and says which seats a lock must name.

pub(super) mod capacity;
pub(super) mod leases;
pub(super) mod ledger;
pub(super) mod unsent;
