//! Runs transactions on whichever store a relay has.

use std::io;
use std::path::Path;
use std::sync::Arc;

use panorelay_store::{Applied, Op, Reply, Request, StoreError, check_limits};
use tokio::sync::watch;

use super::RUNTIME;
use super::etcd::EtcdStore;
use super::local::LocalStore;
use panorelay_membership::etcd::Config;

/// A handle on the store. It connects by itself, and never repeats a transaction.
#[derive(Clone)]
pub struct StoreClient {
    backend: Arc<Backend>,
    trouble: watch::Sender<Option<String>>,
}

enum Backend {
    Etcd(EtcdStore),
    Local(LocalStore),
}

impl StoreClient {
    /// The cluster's catalog in etcd.
    pub fn etcd(config: &Config) -> Self {
        Self::new(Backend::Etcd(EtcdStore::start(config)))
    }

    /// The catalog in a folder of this machine. `start_server` is called whenever no
    /// [`StoreServer`](super::StoreServer) answers there.
    pub fn local(
        folder: &Path,
        start_server: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<Self> {
        Ok(Self::new(Backend::Local(LocalStore::start(folder, start_server)?)))
    }

    fn new(backend: Backend) -> Self {
        Self { backend: Arc::new(backend), trouble: watch::Sender::new(None) }
    }

    /// Returns at once. `tell` is called later, exactly once, on a thread that it must not block.
    pub fn ask(&self, request: Request, tell: impl FnOnce(Reply) + Send + 'static) {
        let this = self.clone();
        RUNTIME.spawn(async move {
            tell(Reply { id: request.id, result: this.transact(request.ops).await });
        });
    }

    /// Runs a transaction, or gives up on it within a few seconds.
    pub async fn transact(&self, ops: Vec<Op>) -> Result<Applied, StoreError> {
        check_limits(&ops)?;
        let result = match &*self.backend {
            Backend::Etcd(store) => store.transact(ops).await,
            Backend::Local(store) => store.transact(ops).await,
        };
        match (self.trouble.send_replace(result.as_ref().err().cloned()), &result) {
            (None, Err(why)) => tracing::warn!(why, "the catalog is out of reach"),
            (Some(_), Ok(_)) => tracing::info!("the catalog answers again"),
            _ => {}
        }
        result.map_err(StoreError::Unavailable)
    }

    /// As [`Self::transact`], for a thread that runs no asynchronous tasks.
    pub fn transact_blocking(&self, ops: Vec<Op>) -> Result<Applied, StoreError> {
        RUNTIME.block_on(self.transact(ops))
    }

    /// Why the latest transaction got no answer, if it got none.
    pub fn trouble(&self) -> Option<String> {
        self.trouble.borrow().clone()
    }
}
