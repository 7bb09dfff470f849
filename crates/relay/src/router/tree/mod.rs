//! The two trees that distribute a call: one below each home.
//!
//! Every relay of the call has a parent in both, and pulls the base from both. It pulls tiles from the
//! one toward the ingest, and from the other while that path is broken. It first asks the home itself.
//! A parent with too many [`children`] refers some to one of the others, so a small call never has more
//! than its homes' direct children. A home keeps only one child in each other region.
//!
//! A relay forwards in one tree at most, and only if it is in its parent's zone or is the first of its
//! region. So the two paths to any relay share no relay and no zone.

mod children;
mod parents;

pub(super) use children::{descendants, refer, tell_routes};
pub(super) use parents::{Need, Parents};
