//! The stores that hold the catalog: etcd for a cluster, and an embedded database for one machine.
//! A [`StoreClient`] runs transactions on either.

mod client;
mod database;
mod etcd;
mod etcd_pages;
mod etcd_restore;
mod etcd_txn;
mod etcd_watch;
mod link;
mod local;
mod server;
mod watch;

pub use client::{Gate, StoreClient};
pub use server::{StoreServer, exists};
pub use watch::Watch;

use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};

/// A thread of the stores' own, so that busy HTTP threads cannot hold up a commit.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("catalog").enable_all();
    builder.build().expect("the process has a thread and a few files to spare")
});
