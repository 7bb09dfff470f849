//! The spool's folder, in which frames wait until two relays hold them.
//!
//! The camera decides what goes in and out, and [`SpoolTakes`](panorelay_client::camera::SpoolTakes) how that is
//! stored. This gives those the real disk, and sees to what a process's calls share: limits, clusters and logs.

mod borrowed;
mod call;
mod claims;
mod disk;
mod folder;
mod lasting;
mod order;
mod scratch;
mod service;
mod streams;
mod take;
#[cfg(test)]
mod tests;
mod unchecked;

pub(crate) use self::call::CallSpool;
pub(crate) use self::claims::Claims;
pub use self::folder::Spool;
pub use self::scratch::Scratch;
pub(crate) use self::service::{Job, serve};
pub use self::streams::encode_backlogs;
pub use self::take::Destination;
