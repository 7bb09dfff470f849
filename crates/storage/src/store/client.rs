//! Runs transactions on whichever store a relay has.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use panorelay_catalog::cluster_id::{fenced, unfenced};
use panorelay_store::{Applied, Op, Reply, Request, StoreError, check_limits};
use tokio::sync::watch;
use tokio::time::timeout;

use super::RUNTIME;
use super::etcd::{EtcdStore, FULL};
use super::local::LocalStore;
use super::watch::Watch;
use panorelay_membership::etcd::Config;

/// How long a transaction waits for a gate that is shut.
const GATE_WAIT: Duration = Duration::from_millis(500);
const NOT_OURS: &str = "it is empty, or another cluster's";

/// The cluster whose store a node's transactions are for, or why they cannot be run at present.
pub type Gate = watch::Sender<Result<u64, String>>;

/// A handle on the store. It connects by itself, and never repeats a transaction.
#[derive(Clone)]
pub struct StoreClient {
    backend: Arc<Backend>,
    trouble: watch::Sender<Option<String>>,
    gate: Option<Gate>,
}

enum Backend {
    Etcd(EtcdStore),
    Local(LocalStore),
    Simulated(Box<dyn Fn(Vec<Op>) -> SimulatedAnswer + Send + Sync>),
}

type SimulatedAnswer = BoxFuture<'static, Result<Applied, StoreError>>;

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

    /// A store that is a function, for tests in virtual time.
    pub fn simulated(
        transact: impl Fn(Vec<Op>) -> Result<Applied, StoreError> + Send + Sync + 'static,
    ) -> Self {
        Self::simulated_far(move |ops| std::future::ready(transact(ops)).boxed())
    }

    /// As [`Self::simulated`], for a store that takes time to answer.
    pub fn simulated_far(
        transact: impl Fn(Vec<Op>) -> SimulatedAnswer + Send + Sync + 'static,
    ) -> Self {
        Self::new(Backend::Simulated(Box::new(transact)))
    }

    fn new(backend: Backend) -> Self {
        Self { backend: Arc::new(backend), trouble: watch::Sender::new(None), gate: None }
    }

    /// A handle on the same store, whose transactions do nothing unless that is the store of the cluster which
    /// the gate names. One that finds it empty or another's shuts the gate, and its owner must open that again.
    ///
    /// This also nests every put. At its quota, etcd before 3.5.33, 3.6.14 and 3.7.1 takes only nested ones. So a
    /// full etcd takes all of a node's writes or none, and nothing is erased for want of a mark that it refused.
    pub fn behind(&self, gate: Gate) -> Self {
        Self { gate: Some(gate), ..self.clone() }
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
        let Some(gate) = &self.gate else { return self.run(ops).await };
        timeout(GATE_WAIT, gate.subscribe().wait_for(Result::is_ok)).await.ok();
        let id = gate.borrow().clone().map_err(StoreError::Unavailable)?;
        unfenced(self.run(fenced(id, ops)).await?).ok_or_else(|| {
            gate.send_if_modified(|state| {
                let is_open = state.is_ok();
                if is_open {
                    *state = Err(NOT_OURS.into());
                }
                is_open
            });
            StoreError::Unavailable(NOT_OURS.into())
        })
    }

    async fn run(&self, ops: Vec<Op>) -> Result<Applied, StoreError> {
        let may_put = ops.iter().any(Op::may_put);
        let result = match &*self.backend {
            Backend::Etcd(store) => store.transact(ops).await,
            Backend::Local(store) => store.transact(ops).await,
            Backend::Simulated(transact) => return transact(ops).await,
        };
        // A full etcd still reads, so only a put shows that it has room again.
        if result.is_ok() && !may_put && self.trouble.borrow().as_deref() == Some(FULL) {
            return result.map_err(StoreError::Unavailable);
        }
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

    /// Follows the changes of the keys that begin with these prefixes, for as long as the process runs.
    pub fn watch(&self, prefixes: &[&str]) -> Watch {
        let prefixes = prefixes.iter().map(|it| it.to_string()).collect();
        match &*self.backend {
            Backend::Etcd(store) => store.watch(prefixes),
            // A read of these costs no other machine anything.
            Backend::Local(_) | Backend::Simulated(_) => Watch::new(prefixes, Arc::default()),
        }
    }

    /// The addresses of the members of etcd that cannot serve a read within this time.
    pub async fn silent_members(&self, within: Duration) -> Vec<String> {
        match &*self.backend {
            Backend::Etcd(store) => store.silent_members(within).await,
            Backend::Local(_) | Backend::Simulated(_) => Vec::new(),
        }
    }

    /// Whether the store has been found not to be the cluster's, or has yet to be checked.
    pub fn is_shut_out(&self) -> bool {
        self.gate.as_ref().is_some_and(|gate| gate.borrow().is_err())
    }

    /// Why the latest transaction got no answer, if it got none.
    pub fn trouble(&self) -> Option<String> {
        let shut = || self.gate.as_ref()?.borrow().clone().err();
        self.trouble.borrow().clone().or_else(shut)
    }
}
