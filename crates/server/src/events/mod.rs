//! A cluster's events and usage records.
//!
//! Each relay's `reporter` appends what it sees, through its `outbox`, to a log of `reports` in the catalog. Whichever
//! node has the `lease` is the `keeper`: it folds those into the `ledger`, and puts the events that result in the `log`.
//! The ledger is a pure function of the reports, so a successor arrives at the same events with the same ids.
//! The `webhook` and the API read the log.

mod account;
mod event;
pub mod keeper;
mod lease;
mod ledger;
pub mod log;
mod outbox;
pub mod reporter;
mod reports;
mod run;
mod setting;
mod spans;
mod stay;
#[cfg(test)]
mod tests;
mod timeline;
mod upgrade;
pub mod webhook;

pub use self::event::{Event, FinishedRecording};
pub use self::ledger::Awaited;
