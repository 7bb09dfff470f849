//! Recordings on real disks and sockets: a relay's recorder, and the client that reads from it.

mod archive;
mod client;
mod crc;
mod disk;
mod fetched;
pub mod identity;
mod index;
mod log;
mod record;
mod replay;
mod scan;
mod service;
mod sorted_map;
mod spare_reads;
mod store;
mod sync_log;
#[cfg(test)]
mod tests;
mod workers;

pub use archive::{Archive, ArchiveError, ArchiveUser};
pub use client::{Findings, find_members, operate, operate_on_archive};
pub use fetched::{FetchedWriter, read_fetched};
pub use record::Record;
pub use replay::Grouping;
pub use replay::{ClusterAccess, ReplayService};
pub use service::{RecorderThreads, Tap, start};
pub use store::{RESERVE_BYTES, Store, StoreConfig};
pub use sync_log::{SyncLogReply, Synced, read_sync_log};
pub use workers::bind;
pub use workers::thread_count;
