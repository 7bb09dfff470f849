//! Lists, reads and deletes recordings. A read returns every frame that the catalog or the archive
//! calls saved, or says which are missing. No relay is believed when it says that there is no more.
//!
//! An [`AdminClient`] carries out one [`Request`]. It looks up a page of takes (`lookup.rs`), and
//! then reads (`reading.rs`) or deletes (`deletion.rs`) each in turn. This crate does no I/O.

mod account;
mod admin;
mod age;
mod archive_alone;
mod catalog;
mod chains;
mod deletion;
mod links;
mod listing;
mod lookup;
mod members;
mod notebook;
mod reading;
mod request;
mod round;
mod take_name;
mod visit;

pub use account::{Account, Claimant};
pub use admin::AdminClient;
pub use age::Age;
pub use archive_alone::read_archive_alone;
pub use chains::Chains;
pub use listing::{ArchiveAnswer, Copies, Listing};
pub use members::MemberQuery;
pub use notebook::{Arrival, Collection, Notebook, Pinnable, Version};
pub use request::{AdminError, Finding, Request, Task};
pub use take_name::TakeName;
pub use visit::{Part, State, Visit, expect_spooled};
