//! Runs transactions on whichever store a relay has.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use panorelay_store::{Applied, Op, Reply, Request, StoreError, check_limits};
use tokio::sync::watch;
use tokio::time::timeout;

use super::RUNTIME;
use super::etcd::EtcdStore;
use super::local::LocalStore;
use panorelay_membership::etcd::Config;

/// How long a transaction waits for a client that is held back.
const RELEASE_WAIT: Duration = Duration::from_millis(500);

/// A handle on the store. It connects by itself, and never repeats a transaction.
#[derive(Clone)]
pub struct StoreClient {
    backend: Arc<Backend>,
    trouble: watch::Sender<Option<String>>,
    /// Whether it may run transactions, if it was [held back](Self::held_back).
    is_released: Option<watch::Receiver<bool>>,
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
        Self { backend: Arc::new(backend), trouble: watch::Sender::new(None), is_released: None }
    }

    /// A handle on the same store, for which that is out of reach until the function is called.
    pub fn held_back(&self) -> (Self, impl FnOnce() + Send + use<>) {
        let (release, is_released) = watch::channel(false);
        let held = Self { is_released: Some(is_released), ..self.clone() };
        (held, move || _ = release.send_replace(true))
    }

    async fn await_release(&self) -> Result<(), StoreError> {
        let is_held = |it: &&watch::Receiver<bool>| !*it.borrow();
        let Some(mut released) = self.is_released.as_ref().filter(is_held).cloned() else {
            return Ok(());
        };
        if let Ok(Ok(_)) = timeout(RELEASE_WAIT, released.wait_for(|&it| it)).await {
            return Ok(());
        }
        Err(StoreError::Unavailable(self.trouble().unwrap_or("it has yet to answer".into())))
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
        self.await_release().await?;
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

    /// The addresses of the members of etcd that cannot serve a read within this time.
    pub async fn silent_members(&self, within: Duration) -> Vec<String> {
        match &*self.backend {
            Backend::Etcd(store) => store.silent_members(within).await,
            Backend::Local(_) => Vec::new(),
        }
    }

    /// Why the latest transaction got no answer, if it got none.
    pub fn trouble(&self) -> Option<String> {
        self.trouble.borrow().clone()
    }
}
