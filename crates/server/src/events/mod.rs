//! A cluster's events and usage records.
//!
//! Each relay's `reporter` appends what it sees, through its `outbox`, to a log of `reports` in the catalog. Whichever
//! node has the `lease` is the `keeper`: it folds those into the `ledger`, and puts the events that result in the `log`.
//! The ledger is a pure function of the reports, so a successor arrives at the same events with the same ids.
//! A few relays' `copier`s keep the log and the ledger on their disks, and `restore` them to a catalog that was lost.
//! The `webhook` and the API read what two of those `copies` have.

mod account;
mod books;
mod copier;
mod copies;
mod copy_folder;
mod event;
mod finished;
mod hearing;
#[cfg_attr(test, path = "tests/host.rs")]
mod host;
pub mod keeper;
mod lease;
mod ledger;
pub mod liveness;
mod log;
mod news;
mod outbox;
mod past;
pub mod reporter;
mod reports;
mod restore;
mod run;
mod setting;
mod spans;
mod stay;
#[cfg(test)]
mod tests;
mod timeline;
mod upgrade;
pub mod webhook;

pub use self::copies::read_published;
pub use self::event::{Event, FinishedRecording};
pub use self::finished::Listed;
