//! The catalog in etcd: which member is asked, how long it is waited for, and compaction.

use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::{join_all, select_all};
use panorelay_proto::backoff::Backoff;
use panorelay_proto::units::TimeDelta;
use panorelay_store::{Applied, Op, Outcome, Revision};
use panorelay_transport::clock;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::etcd_pages::Pages;
use super::etcd_watch::{self, Watches};
use super::watch::{Watch, lock};
use super::{RUNTIME, etcd_restore};
use panorelay_membership::etcd::{Client, Config, EtcdError, TIMEOUT, Tls, Uri};

/// A request that etcd has passed to a dead leader is never answered, and saving pauses until it is
/// given up. So the wait is this short, unless etcd has lately been slow.
const MIN_TIMEOUT: Duration = Duration::from_millis(500);
/// How soon a member that had no leader is asked again. The pause then doubles.
const FIRST_PAUSE: TimeDelta = TimeDelta::ms(25);
const LONGEST_PAUSE: TimeDelta = TimeDelta::ms(500);
/// A connection mends itself unseen. So one that has been unused for this long may reach a restored etcd.
const RECHECK_AFTER: Duration = Duration::from_secs(2);
/// Commits add about 1 MB of history a second, and etcd stops at 2 GiB.
const COMPACT_EVERY: Duration = Duration::from_secs(30);
/// Why a write is refused once etcd is at its quota, and the way out.
pub(super) const FULL: &str = "etcd is at its quota, so nothing is saved until it has room: run \
    `etcdctl defrag --cluster`, raise ETCD_QUOTA_BACKEND_BYTES if that frees too little, and then run \
    `etcdctl alarm disarm`";

pub(super) struct EtcdStore {
    session: Arc<Session>,
    config: Config,
    _tasks: JoinSet<()>,
}

struct Session {
    /// The member in use, or why there is none.
    member: watch::Sender<Result<Arc<Client>, String>>,
    /// How long the next request is waited for. It adapts as TCP's retransmission timeout does.
    timeout: Mutex<Duration>,
    answered_at: Mutex<Instant>,
    /// What the keys of the catalog begin with.
    prefix: String,
    pages: Pages,
    watches: Watches,
}

impl EtcdStore {
    pub fn start(config: &Config) -> Self {
        let member = watch::Sender::new(Err("no member of etcd has answered".into()));
        let root = format!("/{}/", config.cluster);
        let (timeout, answered_at) = (Mutex::new(TIMEOUT), Mutex::new(Instant::now()));
        let session = Arc::new(Session {
            member,
            timeout,
            answered_at,
            prefix: format!("{root}catalog/"),
            pages: Pages::default(),
            watches: Watches::default(),
        });
        let mut tasks = JoinSet::new();
        tasks.spawn_on(session.clone().keep_connected(config.clone()), RUNTIME.handle());
        tasks.spawn_on(session.clone().keep_watching(root.clone()), RUNTIME.handle());
        tasks.spawn_on(session.clone().keep_compacting(root), RUNTIME.handle());
        Self { session, config: config.clone(), _tasks: tasks }
    }

    pub async fn silent_members(&self, within: Duration) -> Vec<String> {
        let (tls, prefix) = (&self.config.tls, &self.session.prefix);
        let probes = self.config.urls.iter().map(|url| timeout(within, probe(url, tls, prefix)));
        let answers = self.config.urls.iter().zip(join_all(probes).await);
        let silent = answers.filter(|(_, answer)| !matches!(answer, Ok(Ok(_))));
        silent.filter_map(|(url, _)| Some(url.authority()?.to_string())).collect()
    }

    pub fn watch(&self, prefixes: Vec<String>) -> Watch {
        self.session.watches.add(prefixes)
    }

    pub async fn transact(&self, ops: Vec<Op>) -> Result<Applied, String> {
        self.session.transact(&self.session.prefix, &ops).await
    }
}

impl Session {
    async fn transact(&self, prefix: &str, ops: &[Op]) -> Result<Applied, String> {
        let (began, mut members) = (Instant::now(), self.member.subscribe());
        let timeout = *self.timeout.lock().expect("no holder panics");
        drop(timeout_at(began + timeout, members.wait_for(Result::is_ok)).await);
        let member = members.borrow().clone()?;
        let (client, answers) = member.observed();
        let (result, slowest) =
            while_answered(self.run(&client, prefix, ops), answers, timeout).await;
        let result = match result {
            // The member is well, and reads through it go on.
            Some(Err(error)) if error.0.contains("database space exceeded") => {
                return Err(FULL.into());
            }
            Some(result) => result.map_err(|error| error.to_string()),
            None => Err(format!("etcd gave no answer within {timeout:.1?}")),
        };
        let wanted = slowest.mul_f64(if result.is_ok() { 3.0 } else { 1.5 });
        let mut next = self.timeout.lock().expect("no holder panics");
        *next = wanted.max(next.mul_f64(0.8)).clamp(MIN_TIMEOUT, TIMEOUT);
        if let Err(why) = &result {
            self.give_up(&member, why);
        }
        result
    }

    async fn run(&self, member: &Client, prefix: &str, ops: &[Op]) -> Result<Applied, EtcdError> {
        let answered_at = || self.answered_at.lock().expect("no holder panics");
        if answered_at().elapsed() > RECHECK_AFTER {
            etcd_restore::check(member, &self.prefix).await?;
            *answered_at() = Instant::now();
        }
        let applied = self.pages.run(member, prefix, ops).await?;
        *answered_at() = Instant::now();
        lock(&self.watches.freshness).on_transaction(applied.revision);
        Ok(applied)
    }

    fn give_up(&self, failed: &Arc<Client>, why: &str) {
        self.member.send_if_modified(|member| {
            let is_in_use = member.as_ref().is_ok_and(|it| Arc::ptr_eq(it, failed));
            if is_in_use {
                *member = Err(why.into());
            }
            is_in_use
        });
    }

    /// Whenever no member is in use, takes the first that can read. That one is near, and has a leader.
    async fn keep_connected(self: Arc<Self>, config: Config) {
        let mut members = self.member.subscribe();
        while members.wait_for(Result::is_err).await.is_ok() {
            let mut urls = Vec::from_iter(&config.urls);
            fastrand::shuffle(&mut urls);
            let reach = |url| Box::pin(self.reach(url, &config.tls));
            let (client, ..) = select_all(urls.into_iter().map(reach)).await;
            self.member.send_modify(|member| *member = Ok(Arc::new(client)));
            // An etcd that reads but fails other requests is not dialled in a loop.
            sleep(MIN_TIMEOUT / 2).await;
        }
    }

    async fn reach(&self, url: &Uri, tls: &Tls) -> Client {
        let mut pauses = Backoff::new(FIRST_PAUSE, LONGEST_PAUSE);
        loop {
            match probe(url, tls, &self.prefix).await {
                Ok(client) => {
                    *self.answered_at.lock().expect("no holder panics") = Instant::now();
                    return client;
                }
                Err(error) => self.member.send_modify(|member| *member = Err(error.to_string())),
            }
            sleep(clock::duration(pauses.step() * (0.5 + fastrand::f64()))).await;
        }
    }

    async fn keep_watching(self: Arc<Self>, root: String) {
        let (session, root) = (&*self, &*root);
        let transact = |op| async move { session.transact(root, &[op]).await };
        etcd_watch::run(&self.watches, self.member.subscribe(), (root, &self.prefix), transact)
            .await;
    }

    /// Compacts as Kubernetes' API servers do: whoever finds a key unchanged for a whole period
    /// writes it anew, and drops the history from before its last write.
    async fn keep_compacting(self: Arc<Self>, root: String) {
        let key = || "compaction".to_owned();
        let mut seen = Revision::ABSENT;
        loop {
            sleep(COMPACT_EVERY).await;
            let (then, otherwise) = (vec![Op::Put(key(), Vec::new())], vec![Op::Get(key())]);
            let claim = [Op::If { unchanged: vec![(key(), seen)], then, otherwise }];
            let applied = match self.transact(&root, &claim).await {
                Ok(applied) => applied,
                // A full etcd refuses the claim, and a defragmentation frees only what is compacted.
                Err(why) if why == FULL => {
                    if let Ok(read) = self.transact(&root, &[Op::Get(key())]).await {
                        self.compact(read.revision).await;
                    }
                    continue;
                }
                Err(_) => continue,
            };
            if let [Outcome::Otherwise(read)] = &applied.outcomes[..]
                && let [Outcome::Got(entry)] = &read[..]
            {
                seen = entry.as_ref().map_or(Revision::ABSENT, |it| it.revision);
                continue;
            }
            self.compact(std::mem::replace(&mut seen, applied.revision)).await;
        }
    }

    async fn compact(&self, before: Revision) {
        let member = self.member.borrow().clone();
        if let Some(member) = member.ok().filter(|_| before != Revision::ABSENT)
            && let Err(error) = Client::clone(&member).compact(before.0 as i64).await
        {
            tracing::debug!(%error, "cannot compact etcd");
        }
    }
}

/// Waits for `work`, which may be several requests in a row, unless one of them takes longer than the `timeout`.
/// It also returns how long the slowest took.
async fn while_answered<T>(
    work: impl Future<Output = T>,
    mut answers: watch::Receiver<()>,
    timeout: Duration,
) -> (Option<T>, Duration) {
    let (mut work, mut slowest) = (pin!(work), Duration::ZERO);
    loop {
        let sent = Instant::now();
        let result = tokio::select! {
            biased;
            result = &mut work => Some(result),
            Ok(()) = answers.changed() => {
                slowest = slowest.max(sent.elapsed());
                continue;
            }
            () = sleep(timeout) => None,
        };
        return (result, slowest.max(sent.elapsed()));
    }
}

/// Connects to a member, and checks that it reaches a leader and has not been restored.
async fn probe(url: &Uri, tls: &Tls, prefix: &str) -> Result<Client, EtcdError> {
    let client = Client::connect(url, tls).await?;
    etcd_restore::check(&client, prefix).await?;
    Ok(client)
}
