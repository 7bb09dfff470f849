//! The catalog: one record of which frames are saved, and on which disks.
//!
//! A camera is told that a frame is saved only when two disks have it and the store says so. A read
//! returns what the store names, or fails.
//!
//! This crate has all knowledge of the keys, their values and the transactions on them, and does no
//! I/O. Each recorder embeds a [`Catalog`], and an operator's commands use [`admin`].
//! `docs/dev/catalog.md` describes the protocol.

pub mod admin;
mod adoption;
mod ages;
mod audit;
mod catalog;
mod choice;
pub mod cluster_id;
mod deletion;
mod doubt;
mod encoding;
pub mod ended;
mod fingerprint;
mod groups;
mod handover;
pub mod input;
mod inspector;
mod interface;
mod job;
mod keys;
mod lease;
pub mod liveness;
mod lookup;
mod lost;
mod newcomers;
mod params;
mod placer;
mod placing;
mod progress;
mod queries;
mod rebuild;
mod record;
mod registration;
mod results;
mod roster;
mod scan;
mod schedule;
mod shortfall;
mod status;
mod tally;
mod terms;
mod unentered;
mod update;
mod uploads;
mod view;
mod witness;
mod writer;

pub use catalog::Catalog;
pub use fingerprint::Fingerprint;
pub use interface::{
    CatalogError, Config, Drain, Event, Inspection, Inventory, Listing, QueryId, Scope, Stored,
};
pub use keys::EPOCH as EPOCH_KEY;
pub use lookup::MAX_PAGE;
pub use params::{POLICY, Params, params};
pub use placing::{Circumstances, MAX_PAUSE_MS, place};
pub use status::{Counts, State, Status};
pub use terms::Terms;
