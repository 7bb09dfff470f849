//! A cluster's events and usage records.
//!
//! Each relay's `reporter` appends what it sees, through its `outbox`, to a log of `reports` in the catalog. Whichever
//! node has the `lease` is the `keeper`: it folds those into the [ledger](panorelay_control::events), and puts the events that result in the `log`.
//! The ledger is a pure function of the reports, so a successor arrives at the same events with the same ids.
//! A few relays' `copier`s keep the log and the ledger on their disks, and `restore` them to a catalog that was lost.
//! The `archivist` moves older events to the `archive`, which also has a large `snapshot` of the ledger.
//! The `webhook` and the API have a `reader` of what two of those `copies` have.

mod archive;
pub mod archivist;
mod books;
mod copier;
mod copies;
mod copy_folder;
mod gauges;
#[cfg_attr(test, path = "tests/host.rs")]
mod host;
pub mod keeper;
mod latest;
mod lease;
pub mod liveness;
mod log;
pub mod objects;
mod outbox;
mod packing;
pub mod params;
mod reader;
mod refill;
pub mod reporter;
mod reports;
mod restore;
mod seal;
mod snapshot;
#[cfg(test)]
mod tests;
mod trimming;
pub mod webhook;

pub use self::archive::EventArchive;
pub use self::log::Class;
pub use self::reader::{EventLog, Query};
pub use panorelay_control::events::event::{Event, FinishedRecording};
pub use panorelay_control::events::finished::Listed;
