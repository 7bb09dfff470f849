//! The API by which a back end or the owner's page runs calls, and `panorelay serve`.
//!
//! Every relay with keys and a catalog serves the `api` for its whole `cluster`, from a [`Site`].
//! The calls are in the catalog, and each relay and ingest follows them in its [`Directory`].
//! [`Server`] is the same on one machine.

mod acme;
mod api;
mod call_links;
mod camera_reports;
mod cameras;
mod cluster;
mod config;
mod data;
mod directory;
mod duty;
mod events;
mod export_jobs;
mod export_room;
mod export_watch;
mod exports;
mod filming;
mod front;
mod ingest_address;
mod messages;
mod notes;
mod origin;
mod pool;
pub mod recordings;
mod relays;
mod replay;
mod retention;
mod rooms;
mod server;
mod shared_reads;
mod site;
mod spools;
mod stored;
mod visit_takes;

pub use self::acme::Acme;
pub use self::api::routes;
pub use self::camera_reports::report_cameras;
pub use self::cameras::{IngestAddress, IngestLink, StatusAddress};
pub use self::cluster::Cluster;
pub use self::config::Config;
pub use self::directory::Directory;
pub use self::directory::rivals::rivals;
pub use self::duty::Duty;
pub use self::events::params::POLICY as EVENTS_POLICY;
pub use self::events::reporter::Reporter;
pub use self::events::webhook::Webhook;
pub use self::origin::host;
pub use self::replay::grouping;
pub use self::server::Server;
pub use self::site::{EventParts, Site};
