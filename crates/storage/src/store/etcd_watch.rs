//! Feeds a node's [`Watch`]es from one stream of etcd, and writes the pulse when no other node does.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use panorelay_membership::etcd::proto::Record;
use panorelay_membership::etcd::{Client, EtcdError, TIMEOUT};
use panorelay_store::{Applied, Entry, Op, Outcome, Revision};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::watch::{Freshness, Queue, Watch, lock};

/// An empty key beside the catalog's.
const PULSE: &str = "pulse";
const PULSE_EVERY: Duration = Duration::from_millis(200);
/// When a pulse is missing, each other node waits up to this long, so that few of a thousand try to write it.
const TAKEOVER_SPREAD: Duration = Duration::from_secs(2);
const REOPEN_AFTER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Watches {
    queues: watch::Sender<Vec<Arc<Queue>>>,
    pub freshness: Arc<Mutex<Freshness>>,
    /// The revision of the last pulse that has come.
    pulse: watch::Sender<Revision>,
}

impl Watches {
    pub fn add(&self, prefixes: Vec<String>) -> Watch {
        let watch = Watch::new(prefixes, self.freshness.clone());
        self.queues.send_modify(|queues| queues.push(watch.queue.clone()));
        watch
    }
}

/// The member of etcd that is in use, or why there is none.
type Members = watch::Receiver<Result<Arc<Client>, String>>;

/// Runs for ever, once anything is watched. The keys of the cluster begin with `root`, under which `transact` works,
/// and those of its catalog with `catalog`.
pub(super) async fn run<F: Future<Output = Result<Applied, String>>>(
    watches: &Watches,
    members: Members,
    (root, catalog): (&str, &str),
    transact: impl Fn(Op) -> F,
) {
    watches.queues.subscribe().wait_for(|it| !it.is_empty()).await.ok();
    tokio::join!(
        keep_streaming(watches, members, (root, catalog)),
        keep_pulsing(watches, transact)
    );
}

async fn keep_streaming(watches: &Watches, mut members: Members, roots: (&str, &str)) {
    let mut queues = watches.queues.subscribe();
    loop {
        let member = members.borrow_and_update().clone();
        let watched = queues.borrow_and_update().clone();
        if let Ok(member) = member {
            tokio::select! {
                _ = stream(watches, roots, &member, &watched) => {}
                _ = members.changed() => {}
                _ = queues.changed() => {}
            }
        }
        *lock(&watches.freshness) = Freshness::default();
        sleep(REOPEN_AFTER).await;
    }
}

/// Follows one member until that fails or falls silent.
async fn stream(
    watches: &Watches,
    (root, catalog): (&str, &str),
    member: &Client,
    queues: &[Arc<Queue>],
) -> Result<Infallible, EtcdError> {
    let pulse = format!("{root}{PULSE}");
    let watched = queues.iter().flat_map(|it| &it.prefixes);
    let watched = BTreeSet::from_iter(watched.map(|prefix| format!("{catalog}{prefix}")));
    // etcd sets watches up in order, so the first pulse shows that all are running.
    let prefixes = Vec::from_iter(watched.into_iter().chain([pulse.clone()]));
    let (mut stream, mut is_running) = (member.clone().watch_all(&prefixes, 0).await?, false);
    loop {
        let changes = timeout(TIMEOUT + TAKEOVER_SPREAD, stream.next()).await;
        let changes = changes.map_err(|_| EtcdError("no pulse has come".into()))??;
        if changes.cancelled {
            return Err(EtcdError("the watch has been cancelled".into()));
        }
        for Record { key, revision, value } in changes.events.into_iter().map(|it| it.record) {
            let (key, revision) = (String::from_utf8_lossy(&key), Revision(revision as u64));
            if let Some(key) = key.strip_prefix(catalog) {
                let entry = Entry { key: key.into(), value, revision };
                queues.iter().for_each(|queue| queue.offer(&entry));
            } else if key == pulse {
                if !std::mem::replace(&mut is_running, true) {
                    queues.iter().for_each(|queue| queue.note_gap());
                }
                lock(&watches.freshness).on_pulse(revision);
                watches.pulse.send_replace(revision);
            }
        }
    }
}

/// Whoever wrote the last pulse writes the next, and any other node does if that does not come.
async fn keep_pulsing<F: Future<Output = Result<Applied, String>>>(
    watches: &Watches,
    transact: impl Fn(Op) -> F,
) {
    let (mut pulses, mut last, mut is_own) = (watches.pulse.subscribe(), Revision::ABSENT, false);
    let mut tried_at = Instant::now();
    loop {
        if is_own {
            tokio::time::sleep_until(tried_at + PULSE_EVERY).await;
        } else {
            let due = Instant::now() + 2 * PULSE_EVERY + TAKEOVER_SPREAD.mul_f64(fastrand::f64());
            if timeout_at(due, pulses.changed()).await.is_ok() {
                last = *pulses.borrow_and_update();
                continue;
            }
        }
        tried_at = Instant::now();
        let (then, otherwise) =
            (vec![Op::Put(PULSE.into(), Vec::new())], vec![Op::Get(PULSE.into())]);
        let write = Op::If { unchanged: vec![(PULSE.into(), last)], then, otherwise };
        let Ok(applied) = transact(write).await else { continue };
        (last, is_own) = match &applied.outcomes[..] {
            [Outcome::Otherwise(read)] => match &read[..] {
                [Outcome::Got(Some(entry))] => (entry.revision, false),
                _ => (Revision::ABSENT, false),
            },
            _ => (applied.revision, true),
        };
    }
}
