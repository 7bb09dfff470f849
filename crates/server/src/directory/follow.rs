//! Keeps a directory in step with the catalog, and gives a catalog back what it has lost.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use panorelay_catalog::EPOCH_KEY;
use panorelay_node::keys::READ_EVERY;
use panorelay_proto::call::CallName;
use panorelay_store::{Entry, MAX_OPS, Op, Revision};
use tokio::time::{Instant, sleep};

use super::{CALLS, Directory, HEAD, LOG, Position, log};
use crate::stored::{self, AT_ONCE};
use panorelay_control::Call;

const TRIMMED: &str = "call-log/trimmed";
/// How long a change stays in the log, at least. A node that is away for longer reads all calls again.
const LOG_TIME: Duration = Duration::from_secs(30);
/// A node that is told of each change still reads the log this often, so that it never has to read all calls.
const CHECK_EVERY: Duration = Duration::from_secs(15);

impl Directory {
    /// Follows the catalog for ever. While that is out of reach, the last known calls stand.
    pub async fn follow(self: Arc<Self>) -> Infallible {
        let (mut marked_at, mut marked) = (Instant::now(), Revision::ABSENT);
        let (watch, mut read_at) = (self.store.watch(&[EPOCH_KEY, LOG]), None::<Instant>);
        loop {
            let may_watch = read_at.is_some_and(|at| at.elapsed() < CHECK_EVERY);
            if !watch.changes().is_some_and(|entries| may_watch && self.absorb_watched(entries)) {
                self.changes.lock().watched_at = None;
                // The store's client logs its outages.
                let head = self.catch_up().await;
                read_at = head.is_ok().then(Instant::now);
                if let Ok(head) = head
                    && marked_at.elapsed() > LOG_TIME
                {
                    self.trim(marked.min(head)).await.ok();
                    (marked_at, marked) = (Instant::now(), head);
                }
            }
            sleep(READ_EVERY).await;
        }
    }

    /// Takes in the changes that a watch has brought. Returns false if the catalog has to be read instead.
    fn absorb_watched(&self, mut entries: Vec<Entry>) -> bool {
        let is_new_epoch = entries.iter().any(|it| !it.key.starts_with(LOG));
        if is_new_epoch
            || entries.iter().any(log::is_pointer)
            || self.has_merged.load(Ordering::Relaxed)
        {
            return false;
        }
        entries.retain(|it| !it.value.is_empty());
        self.absorb_all(&entries);
        self.changes.lock().watched_at = Some(Instant::now().into_std());
        !self.has_merged.load(Ordering::Relaxed)
    }

    /// Takes in every change that has been made so far, and returns the revision of the last.
    pub(crate) async fn sync(&self) -> io::Result<Revision> {
        self.get_once_whole(HEAD).await?;
        self.catch_up().await
    }

    /// The same for the changes that the catalog has, which during a rebuild are not all.
    async fn catch_up(&self) -> io::Result<Revision> {
        let began = Instant::now().into_std();
        self.read_changes().await.inspect(|_| self.changes.lock().level_at = Some(began))
    }

    async fn read_changes(&self) -> io::Result<Revision> {
        let now = self.read_position().await?;
        let mut position = self.position.lock().await;
        position.take_if(|_| self.has_merged.swap(false, Ordering::Relaxed));
        if position.as_ref() == Some(&now) {
            return Ok(now.head);
        }
        // Another task may have read further while this one waited.
        let now = self.read_position().await?;
        let last = position.as_ref().filter(|it| it.epoch == now.epoch && it.head <= now.head);
        let mut is_level = match last {
            Some(last) => self.read_log(last.head).await?,
            None => false,
        };
        while !is_level {
            is_level = self.reload().await?;
        }
        self.note_whole_copy();
        if last.is_none() {
            self.give_rooms_back().await?;
            self.report(now.epoch.clone()).await?;
        }
        Ok(position.insert(now).head)
    }

    async fn read_position(&self) -> io::Result<Position> {
        let mut entries = stored::get_all(&self.store, vec![EPOCH_KEY.into(), HEAD.into()]).await?;
        let head = stored::revision(entries.pop().flatten().as_ref());
        Ok(Position { epoch: entries.pop().flatten().map(|it| it.value), head })
    }

    /// Returns whether the log still had every change after that revision.
    async fn read_log(&self, after: Revision) -> io::Result<bool> {
        let entries = stored::list_large(&self.store, LOG, after).await?;
        self.absorb_all(&self.follow_pointers(entries).await?);
        let trimmed = stored::value(stored::get(&self.store, TRIMMED).await?.as_ref())?;
        Ok(trimmed <= Some(after))
    }

    /// Reads every call, and stores those of which this node has the later record. Returns false if
    /// another node stored one first, which may be older still.
    async fn reload(&self) -> io::Result<bool> {
        let stored =
            self.absorb_all(&stored::list_large(&self.store, CALLS, Revision::ABSENT).await?);
        let (own, mut writes) = (self.keys.calls().all(), Vec::new());
        for (name, call) in own {
            let (version, revision) = stored.get(&name).copied().unzip();
            if version.flatten() < Some(call.version) {
                let (call, replaces) = (Call::clone(&call), revision.unwrap_or(Revision::ABSENT));
                writes.push(async move {
                    match self.write(&name, call, replaces).await {
                        // Two full copies have been joined. The node goes by that, and must still follow other calls.
                        Err(error) if error.kind() == io::ErrorKind::FileTooLarge => {
                            tracing::error!("{error}");
                            Ok(true)
                        }
                        written => written,
                    }
                });
            }
        }
        let written: Vec<bool> =
            stream::iter(writes).buffer_unordered(AT_ONCE).try_collect().await?;
        Ok(!written.contains(&false))
    }

    /// Returns the version and the revision of each record. A damaged one has no version.
    fn absorb_all(&self, entries: &[Entry]) -> BTreeMap<CallName, (Option<u64>, Revision)> {
        let absorb = |entry: &Entry| {
            let name = entry.key.rsplit('/').next()?.parse().ok()?;
            let call = stored::value(Some(entry)).inspect_err(|error| tracing::error!("{error}"));
            let call: Option<Call> = call.unwrap_or_default();
            let version = call.as_ref().map(|it| it.version);
            call.into_iter().for_each(|call| self.absorb(&name, call));
            Some((name, (version, entry.revision)))
        };
        entries.iter().filter_map(absorb).collect()
    }

    /// Removes the log's entries up to a revision, unless another node has begun to.
    pub(super) async fn trim(&self, through: Revision) -> io::Result<()> {
        let mark = stored::get(&self.store, TRIMMED).await?;
        let (unchanged, put) =
            ((TRIMMED.into(), stored::revision(mark.as_ref())), stored::put(TRIMMED, &through));
        if stored::value(mark.as_ref())?.unwrap_or(Revision::ABSENT) >= through
            || stored::swap(&self.store, unchanged, vec![put]).await?.is_none()
        {
            return Ok(());
        }
        let mut old = stored::list_large(&self.store, LOG, Revision::ABSENT).await?;
        old.retain(|entry| entry.revision <= through);
        let remove = |Entry { key, revision, .. }: &Entry| Op::If {
            unchanged: vec![(key.clone(), *revision)],
            then: vec![Op::Delete(key.clone())],
            otherwise: Vec::new(),
        };
        for entries in old.chunks(MAX_OPS - 1) {
            stored::transact(&self.store, entries.iter().map(remove).collect()).await?;
        }
        Ok(())
    }
}
