//! Keeps each [`recording`] on real disks and in the archive, and the catalog in a real [`store`].

pub mod private;
pub mod recording;
pub mod store;
pub mod vital;
