//! Keeps a node's [`Calls`](panorelay_control::Calls) in step with the catalog and its disk, and changes them.
//!
//! | Key in the catalog | Value |
//! |---|---|
//! | `calls/NAME` | The [`Call`] |
//! | `call-log/entries/NAME` | The same, or a pointer to a large one, if it has changed lately. Nodes follow these |
//! | `call-log/head` | Nothing. It is written with each change |
//! | `call-log/trimmed` | The revision up to which entries may have been removed |
//! | `call-log/reports/RELAY` | The last epoch in which that relay has given the catalog its calls |
//! | `call-log/relays` | Some relays that an ingest can ask while the catalog is out of its reach |
//! | `call-log/whole` | The last epoch in which all relays have |
//! | `handshakes/NAME` | Digests of the last encrypted SRT handshakes of its cameras |

mod changes;
mod earlier;
mod file;
mod follow;
pub(crate) mod handshakes;
#[cfg(test)]
mod limit_tests;
mod log;
mod lost_rooms;
pub(crate) mod peers;
mod rebuild;
pub(crate) mod rivals;
mod seen_rooms;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod trials;

use std::collections::VecDeque;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use panorelay_control::Change;
use panorelay_ingest::CallTerms;
use panorelay_node::keys::{Keys, Scope};
use panorelay_node::store::StoreClient;
use panorelay_proto::access::Authority;
use panorelay_proto::call::CallName;
use panorelay_proto::member::RelayId;
use panorelay_proto::wall_clock::WallTime;
use panorelay_store::{Outcome, Revision};
use parking_lot::Mutex;

use self::file::CallFile;
use crate::stored;
use panorelay_control::{Call, CameraProjection};

const CALLS: &str = "calls/";
const LOG: &str = "call-log/entries/";
const HEAD: &str = "call-log/head";

/// Is told a call's name, and its record before and after a change.
type Listener = Box<dyn Fn(&CallName, &Call, &Call) + Send + Sync>;

/// How far a directory has read.
#[derive(Clone, PartialEq)]
struct Position {
    /// The catalog's epoch, which changes when it is lost or restored.
    epoch: Option<Vec<u8>>,
    /// The revision of the latest change.
    head: Revision,
}

/// A directory's part in a rebuild.
#[derive(Clone, Copy, Default, PartialEq)]
enum Role {
    /// No other changes calls, so it waits for none.
    #[default]
    Alone,
    /// It waits for the relays.
    Ingest,
    /// It does too, and the others wait for it.
    Relay(RelayId),
}

/// The calls of a cluster.
pub struct Directory {
    pub(crate) store: StoreClient,
    pub(crate) keys: Arc<Keys>,
    file: Option<CallFile>,
    role: Role,
    position: tokio::sync::Mutex<Option<Position>>,
    listener: OnceLock<Listener>,
    changes: Mutex<changes::Changes>,
    /// The digests of the handshakes that ingests have told this relay of, newest first.
    handshakes: Mutex<VecDeque<(CallName, String)>>,
    shortest_keep_s: Mutex<Option<u64>>,
    /// Whether it has joined two copies of a record since it last gave the catalog what that lacks.
    has_merged: AtomicBool,
}

impl Directory {
    /// The cluster's keys, which obey these calls.
    pub fn keys(&self) -> Arc<Keys> {
        self.keys.clone()
    }

    /// Reads the calls that an earlier run has left in `file`, and has `keys` obey their rules.
    pub fn open(store: StoreClient, keys: Arc<Keys>, file: Option<PathBuf>) -> io::Result<Self> {
        keys.calls().set_whole(file.as_deref().is_some_and(Path::exists));
        let (file, kept) = file.map(CallFile::open).transpose()?.unzip();
        let (role, position, listener, shortest_keep_s) = Default::default();
        let directory = Self {
            store,
            keys,
            changes: Mutex::default(),
            handshakes: Mutex::default(),
            file: None,
            role,
            position,
            listener,
            shortest_keep_s,
            has_merged: AtomicBool::default(),
        };
        kept.into_iter().flatten().for_each(|(name, call)| directory.absorb(&name, call));
        Ok(Self { file, ..directory })
    }

    /// Takes in the `calls.json` of an earlier release, if there is one.
    pub(crate) fn import(&self, path: &Path) -> io::Result<()> {
        earlier::read_calls(path)?.into_iter().for_each(|(name, call)| self.absorb(&name, call));
        Ok(())
    }

    /// What an ingest must know of a call. One that the API has not made has the terms `by_default`, until it is ended.
    pub fn terms(&self, name: &CallName, by_default: CallTerms) -> CallTerms {
        let Some(call) = self.any_cached(name) else { return by_default };
        let opened_ms = call.opened_ms.max(call.room.run().opened_ms());
        let term = opened_ms.wrapping_add(call.ends_ms.len() as u64);
        if call.is_only_shared {
            let is_open = by_default.is_open && !call.room.is_ended();
            let ended_ms = call.room.ended_ms().filter(|_| by_default.is_open);
            return CallTerms { is_open, ended_ms, term, ..by_default };
        }
        CallTerms {
            salts: call.salts.clone(),
            is_open: call.closure.is_none() && !call.rules.deleted,
            ended_ms: call.room.ended_ms().filter(|_| !call.rules.deleted),
            term,
            expires_s: Some(call.expires_s),
            width: call.width,
            is_equirectangular: call.projection == Some(CameraProjection::Equirectangular),
            standby: call.standby,
        }
    }

    /// A call as it was last heard of, even if it is deleted.
    pub(crate) fn cached(&self, name: &CallName) -> Option<Arc<Call>> {
        self.any_cached(name).filter(|call| !call.is_only_shared)
    }

    /// The same, even if it [is only shared](Call::is_only_shared).
    pub(crate) fn any_cached(&self, name: &CallName) -> Option<Arc<Call>> {
        self.keys.calls().get(name)
    }

    /// The calls in a scope that are not deleted, and when each was made.
    pub(crate) fn within(&self, scope: &Scope) -> Vec<(CallName, WallTime)> {
        let mut calls = self.keys.calls().all();
        calls.retain(|(name, it)| {
            scope.covers(Some(name)) && !it.rules.deleted && !it.is_only_shared
        });
        calls.into_iter().map(|(name, call)| (name, call.created())).collect()
    }

    /// The shortest time for which any call has been set to keep its recordings.
    pub(crate) fn shortest_keep_s(&self) -> Option<u64> {
        *self.shortest_keep_s.lock()
    }

    /// A call as it is now.
    pub(crate) async fn read(&self, name: &CallName) -> io::Result<Option<Arc<Call>>> {
        self.fetch(name).await?;
        Ok(self.cached(name))
    }

    /// Adds the call that `make` returns under the first of these names that is free, unless one of
    /// those before it was made by the same request. If there is a choice, a name that has been used
    /// is not free: the new call would erase its recordings in time, and would have its lock or its end.
    pub(crate) async fn create(
        &self,
        names: Vec<CallName>,
        make: impl Fn(&CallName) -> Call,
        request: &str,
    ) -> io::Result<Option<CallName>> {
        let has_choice = names.len() > 1;
        for name in names {
            let is_known = self.cached(&name).is_some() || self.read(&name).await?.is_some();
            let is_taken = is_known || has_choice && self.has_been_used(&name).await?;
            if !is_taken {
                let take_name = |call: &mut Call| {
                    if call.is_only_shared {
                        let new = Call { made_by: request.into(), ..make(&name) };
                        let Call { shares, revoked_shares, room, mut rules, .. } =
                            std::mem::take(call);
                        rules.max_viewers = new.rules.max_viewers;
                        rules.max_kbps = new.rules.max_kbps;
                        *call = Call { shares, revoked_shares, room, rules, ..new };
                    }
                    io::Result::Ok(())
                };
                self.update_or_add(&name, take_name).await?;
            }
            if self.cached(&name).is_some_and(|it| it.made_by == request) {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    async fn has_been_used(&self, name: &CallName) -> io::Result<bool> {
        let room = stored::get(&self.store, &panorelay_relay::room_key(name.as_str())).await?;
        if room.is_some() || self.any_cached(name).is_some() {
            return Ok(true);
        }
        let found = stored::transact(&self.store, panorelay_catalog::admin::any_take(name)).await?;
        let has_take =
            |it: &Outcome| matches!(it, Outcome::Listed(page) if !page.entries.is_empty());
        Ok(found.outcomes.iter().any(has_take))
    }

    /// Changes a call by compare-and-swap, so `change` may be called more than once.
    pub(crate) async fn update<E: From<io::Error>>(
        &self,
        name: &CallName,
        change: impl Fn(&mut Call) -> Result<(), E>,
    ) -> Result<(), E> {
        self.update_or_add(name, |call| match call.is_only_shared {
            true => Err(io::Error::other("there is no such call").into()),
            false => change(call),
        })
        .await
    }

    /// The same for any name. One without a record starts from one that [is only shared](Call::is_only_shared).
    pub(crate) async fn update_or_add<E: From<io::Error>>(
        &self,
        name: &CallName,
        change: impl Fn(&mut Call) -> Result<(), E>,
    ) -> Result<(), E> {
        loop {
            let revision = self.fetch(name).await?;
            let old = self.any_cached(name).unwrap_or_else(Call::only_shared);
            let mut new = Call::clone(&old);
            change(&mut new)?;
            if new == *old {
                return Ok(());
            }
            new.mark_changes(&old, self.keys.now().ms().max(old.version + 1));
            if self.write(name, new, revision).await? {
                return Ok(());
            }
        }
    }

    /// Takes in the catalog's record of a call, and returns its revision.
    async fn fetch(&self, name: &CallName) -> io::Result<Revision> {
        let entry = self.get_once_whole(&format!("{CALLS}{name}")).await?;
        if let Some(call) = stored::value::<Call>(entry.as_ref())? {
            self.absorb(name, call);
        }
        Ok(stored::revision(entry.as_ref()))
    }

    /// Goes from now on by whatever a record adds to the one that is known.
    fn absorb(&self, name: &CallName, call: impl Into<Arc<Call>>) {
        // Under this lock, the file gets the changes of a call in their order.
        let mut changes = self.changes.lock();
        let Some(Change { before, after: call, is_merged }) =
            self.keys.calls().absorb(name, call.into())
        else {
            return;
        };
        self.has_merged.fetch_or(is_merged, Ordering::Relaxed);
        self.file.iter().for_each(|file| file.append(name, call.clone()));
        changes.note(name);
        drop(changes);
        let mut shortest = self.shortest_keep_s.lock();
        *shortest = shortest.iter().chain(&call.keep_s).copied().min();
        drop(shortest);
        self.listener.get().inspect(|tell| tell(name, &before, &call));
    }

    /// Notes that it has had all calls once. That its file exists says the same to the next start.
    fn note_whole_copy(&self) {
        if !self.keys.calls().is_whole() {
            self.keys.calls().set_whole(true);
            self.file.iter().for_each(CallFile::create);
        }
    }

    /// Has the one `listener` told of every change from now on.
    pub(crate) fn listen(&self, listener: Listener) {
        self.listener.get_or_init(|| listener);
    }
}
