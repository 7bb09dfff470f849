//! Lets a node that cannot follow the catalog take the newest records from the relays.
//!
//! Each node numbers the changes that it takes in. A node that is behind asks one relay after another for
//! those that it has not had from that relay. No wall clock has a part in this.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use panorelay_node::http::Client;
use panorelay_node::keys::READ_EVERY;
use panorelay_node::pins;
use panorelay_node::socket::entries::Entries;
use panorelay_node::tls::Trust;
use panorelay_proto::access::Right;
use panorelay_proto::call::CallName;
use panorelay_proto::member::{Member, RelayId};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::Directory;
use crate::duty::Duty;
use crate::stored;
use panorelay_control::Call;

/// Where a relay tells other nodes of its changes.
pub(crate) const CHANGES_PATH: &str = "/api/call-changes";
/// The key of some relays that are running, for ingests, which have no member list.
const RELAYS: &str = "call-log/relays";
pub(super) const RELAYS_LISTED: usize = 8;
const LIST_EVERY: Duration = Duration::from_secs(30);
/// A node asks the relays once it has not been level with the catalog for this long.
const STALE_AFTER: Duration = READ_EVERY.saturating_mul(2);
const ASKED_AT_ONCE: usize = 3;
const TIMEOUT: Duration = Duration::from_secs(1);
const PAGE: usize = 128;

/// Which of a relay's changes a node lacks.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Cursor {
    start: u64,
    next: usize,
    /// For how long the node has been behind. It has all that is older.
    behind_ms: Option<u64>,
    /// In an answer: the relay has a copy of all calls, and no more of them to tell of.
    #[serde(default)]
    is_whole: bool,
}

/// Some records, and where the next page begins.
pub(crate) type ChangePage = (Vec<(CallName, Call)>, Cursor);

impl Directory {
    /// The records that another node may lack.
    pub(crate) fn changes_after(&self, cursor: Cursor) -> ChangePage {
        let has_calls = self.keys.calls().is_whole();
        let changes = self.changes.lock();
        let behind =
            cursor.behind_ms.map_or(Duration::MAX, Duration::from_millis).saturating_add(TIMEOUT);
        let old = changes.names.partition_point(|(at, _)| at.elapsed() > behind);
        let first = if cursor.start == changes.start { cursor.next.max(old) } else { old };
        let names =
            Vec::from_iter(changes.names.iter().skip(first).take(PAGE).map(|it| it.1.clone()));
        let is_whole = has_calls && names.len() < PAGE;
        let next =
            Cursor { start: changes.start, next: first + names.len(), behind_ms: None, is_whole };
        drop(changes);
        let record = |name| self.any_cached(&name).map(|call| (name, Call::clone(&call)));
        // A call that has changed often may have a large record.
        (BTreeSet::from_iter(names).into_iter().filter_map(record).collect(), next)
    }

    /// Keeps a relay's list of whom to ask up to date, and leaves some of it in the catalog for ingests.
    pub(crate) async fn list_relays(
        self: Arc<Self>,
        members: Arc<dyn Fn() -> Vec<Member> + Send + Sync>,
        duty: Duty,
    ) -> Infallible {
        let mut written = None;
        loop {
            let mut relays = members();
            self.changes.lock().relays.clone_from(&relays);
            relays.truncate(RELAYS_LISTED);
            let is_due =
                |(list, at): &(Vec<Member>, Instant)| *list != relays || at.elapsed() > LIST_EVERY;
            if duty.is_steward()
                && written.as_ref().is_none_or(is_due)
                && stored::write(&self.store, stored::put(RELAYS, &relays)).await.is_ok()
            {
                written = Some((relays, Instant::now()));
            }
            sleep(TIMEOUT).await;
        }
    }

    /// Keeps an ingest's list of whom to ask up to date.
    pub async fn learn_relays(self: Arc<Self>) -> Infallible {
        loop {
            let entry = stored::get(&self.store, RELAYS).await;
            if let Ok(Some(relays)) = entry.and_then(|it| stored::value(it.as_ref())) {
                self.changes.lock().relays = relays;
            }
            sleep(TIMEOUT).await;
        }
    }

    /// The relays that it would ask.
    pub fn relays(&self) -> Vec<Member> {
        self.changes.lock().relays.clone()
    }

    /// Takes that list from the relays that an ingest publishes to, until it has first reached the catalog.
    pub async fn ask_entries(self: Arc<Self>, entries: Entries, trust: Trust) {
        while self.changes.lock().level_at.is_none() {
            let keys = self.keys.clone();
            let (entries, trust, (answer, answered)) =
                (entries.addresses(), trust.clone(), oneshot::channel());
            // A runtime that stops would wait for a blocking task of its own.
            std::thread::spawn(move || answer.send(pins::members(entries, &keys, trust)).ok());
            // Calls report relays that are out of reach.
            if let Ok(Ok(relays)) = answered.await {
                self.changes.lock().relays = relays;
            }
            sleep(TIMEOUT).await;
        }
    }

    /// Follows the relays for ever, whenever it is behind the catalog.
    pub async fn follow_relays(self: Arc<Self>, trust: Trust) -> Infallible {
        let mut cursors = BTreeMap::<RelayId, Cursor>::new();
        let mut was_shut_out = false;
        loop {
            sleep(READ_EVERY).await;
            self.changes.lock().relays.iter().for_each(|it| trust.learn_of(it.id, it.web.as_ref()));
            let behind = self.changes.lock().level_at.map(|at| at.elapsed());
            let is_watching = self
                .changes
                .lock()
                .watched_at
                .is_some_and(|at| at.elapsed() < READ_EVERY + READ_EVERY / 2);
            if is_watching || behind.is_some_and(|it| it < STALE_AFTER) {
                was_shut_out = false;
                continue;
            }
            // A catalog that turns out not to be the cluster's never had the latest changes.
            let is_shut_out = self.store.is_shut_out();
            if is_shut_out && !was_shut_out {
                cursors.clear();
            }
            was_shut_out = is_shut_out;
            let behind = behind.filter(|_| !is_shut_out);
            let mut relays = self.changes.lock().relays.clone();
            fastrand::shuffle(&mut relays);
            relays.truncate(ASKED_AT_ONCE);
            let mut asks = Vec::new();
            for relay in &relays {
                let behind_ms = behind.map(|it| it.as_millis() as u64);
                let cursor =
                    Cursor { behind_ms, ..cursors.get(&relay.id).copied().unwrap_or_default() };
                asks.push(self.ask(relay, cursor, &trust));
            }
            for (relay, next) in relays.iter().zip(join_all(asks).await) {
                cursors.extend(next.map(|next| (relay.id, next)));
            }
        }
    }

    async fn ask(&self, relay: &Member, cursor: Cursor, trust: &Trust) -> io::Result<Cursor> {
        let Some(web) = &relay.web else { return Ok(cursor) };
        let behind = cursor.behind_ms.map(|ms| format!("&behind_ms={ms}")).unwrap_or_default();
        let path = format!("{CHANGES_PATH}?start={}&next={}{behind}", cursor.start, cursor.next);
        let client = Client::of_node(&self.keys, Right::Administer, trust.clone(), TIMEOUT);
        let answer = client.get((relay.host, web.http_port).into(), &path).await?;
        let (calls, next): ChangePage = serde_json::from_str(&answer)?;
        calls.into_iter().for_each(|(name, call)| self.absorb(&name, call));
        if next.is_whole {
            self.note_whole_copy();
        }
        Ok(next)
    }
}
