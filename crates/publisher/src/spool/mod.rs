//! The spool's folder, in which frames wait until two relays hold them.
//!
//! The camera decides what goes in and out. Each take has a folder `CALL/TAKE-CAMERA`, with its state in
//! `take.json` and its frames in numbered segments. The process that is saving a take has a lock on that
//! folder, so any number of processes can share a spool, and a take without a lock is theirs to resume.

mod call;
mod claims;
mod folder;
mod order;
mod segment;
mod service;
mod streams;
mod take;
#[cfg(test)]
mod tests;
mod unchecked;

pub(crate) use self::call::CallSpool;
pub(crate) use self::claims::Claims;
pub use self::folder::Spool;
pub(crate) use self::service::{Job, serve};
pub use self::streams::encode_backlogs;
pub use self::take::Destination;
