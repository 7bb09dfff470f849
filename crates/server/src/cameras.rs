//! What joins ingests to the API.
//!
//! An ingest obeys the calls' records. It says in the catalog where cameras should dial (`ingest`),
//! and which cameras it has (`cameras/NAME`). A running camera's status changes all the time, so that
//! is asked of its ingest.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};

use futures_util::{StreamExt, stream};
use panorelay_ingest::{CallState, CallStatus, Ingest, Peer};
use panorelay_node::clock;
use panorelay_node::keys::READ_EVERY;
use panorelay_node::tls::Trust;
use panorelay_proto::access::Authority;
use panorelay_proto::call::CallName;
use panorelay_proto::wall_clock::WallTime;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::directory::Directory;
use crate::filming::FilmingReporter;
use crate::ingest_address::Announcer;
pub use crate::ingest_address::IngestAddress;
use crate::pool::{self, Membership, Report};
use crate::spools::SpoolReporter;
use crate::stored::AT_ONCE;
use crate::{rooms, stored};
use panorelay_control::Call;

/// Where an ingest tells its status.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StatusAddress {
    /// Its HTTP server.
    pub address: SocketAddr,
    /// The hash of that server's certificate.
    pub pin: String,
}

/// The ingest that last had a call's camera.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Holder {
    ingest: StatusAddress,
    /// Tells one connection from the next.
    reconnects: u64,
    /// The camera's last status, once it has gone.
    ended: Option<Value>,
}

/// One ingest's part in the API.
pub struct IngestLink {
    directory: Arc<Directory>,
    ingest: Weak<Ingest>,
    announcer: Announcer,
    spool: Option<SpoolReporter>,
    filming: FilmingReporter,
    pool: Membership,
    /// What it has last said of each camera.
    told: BTreeMap<CallName, Holder>,
}

impl IngestLink {
    /// Has the ingest cut off the camera of any call that is ended, closed or deleted from now on.
    pub fn new(directory: Arc<Directory>, ingest: &Arc<Ingest>, address: IngestAddress) -> Self {
        let weak = Arc::downgrade(ingest);
        let (keys, started) = (directory.keys.clone(), clock::wall_time());
        directory.listen(Box::new(move |name, before, call| {
            if cuts_off(before, call, (!keys.calls().is_whole()).then_some(started)) {
                weak.upgrade().inspect(|ingest| ingest.end(name));
            }
        }));
        let spool = ingest.spool().cloned().map(SpoolReporter::new);
        let (ingest, told) = (Arc::downgrade(ingest), BTreeMap::new());
        Self {
            directory,
            ingest,
            announcer: Announcer::new(address),
            spool,
            filming: FilmingReporter::default(),
            pool: Membership::new(""),
            told,
        }
    }

    /// Has it share cameras only with the ingests that give the same name.
    pub fn in_pool(self, name: &str) -> Self {
        let (mut pool, secrets) = (Membership::new(name), self.directory.keys.secrets());
        if let Some(ingest) = self.ingest.upgrade()
            && let Some((spool, secret)) = ingest.spool().zip(secrets.first())
        {
            pool.keep_in(spool.folder(), secret);
        }
        Self { pool, ..self }
    }

    /// Runs until `stop`, and then says once more how things stand. Without a `status_address`, only this
    /// process knows of its cameras.
    pub async fn run(
        mut self,
        status_address: impl Fn() -> Option<StatusAddress>,
        stop: impl Future<Output = ()>,
    ) -> io::Result<()> {
        let follow = async {
            loop {
                self.tell_peers();
                // The next turn tries again, and the store's client logs its outages.
                self.tend(status_address()).await.ok();
                tokio::time::sleep(2 * READ_EVERY).await;
            }
        };
        tokio::select! {
            () = stop => {}
            () = follow => {}
        }
        self.tend(status_address()).await
    }

    async fn tend(&mut self, own: Option<StatusAddress>) -> io::Result<()> {
        let status = self.ingest.upgrade().map(|it| it.status()).unwrap_or_default();
        let (free_cores, cameras) = (status.free_cores(), status.calls);
        let running = cameras.iter().filter(|(_, it)| it.state != CallState::Ended);
        let running: Vec<_> = running.map(|(name, _)| name.clone()).collect();
        rooms::read(&self.directory, &running).await?;
        // A step that keeps failing must not keep the later ones from being taken.
        let store = &self.directory.store;
        let mut outcome = self.announcer.announce(store, status.draining, own.is_none()).await;
        self.told.retain(|name, _| cameras.contains_key(name));
        if let Some(spool) = &mut self.spool {
            outcome = outcome.and(spool.report(store).await);
        }
        let fronted = self.ingest.upgrade().map(|it| it.fronted()).unwrap_or_default();
        let now_ms = clock::wall_time().ms();
        outcome = outcome.and(self.filming.report(store, &running, &fronted, now_ms).await);
        let Some(own) = own else { return outcome };
        let peer = Peer { address: own.address, pin: own.pin.clone(), free_cores, calls: running };
        let states = peer.calls.iter().map(|it| (it.clone(), json!(cameras[it].state))).collect();
        let report = Report { peer, states, at_ms: self.directory.keys.now().ms() };
        outcome = outcome.and(self.pool.exchange(store, report).await);
        self.tell_peers();
        for (name, status) in cameras {
            self.tell(name, &status, &own).await?;
        }
        outcome
    }

    /// Tells the ingest how its pool last stood, which also moves a drain on.
    fn tell_peers(&self) {
        self.ingest.upgrade().inspect(|ingest| ingest.set_peers(self.pool.peers.clone()));
    }

    /// Claims a camera that has connected or that nobody claims, and reports the end of its own.
    async fn tell(
        &mut self,
        name: CallName,
        status: &CallStatus,
        own: &StatusAddress,
    ) -> io::Result<()> {
        let ended = (status.state == CallState::Ended).then(|| json!(status));
        let holder = Holder { ingest: own.clone(), reconnects: status.reconnects, ended };
        let (is_news, is_running) = (self.told.get(&name) != Some(&holder), holder.ended.is_none());
        if !(is_news || is_running) || self.directory.cached(&name).is_none() {
            return Ok(());
        }
        let (store, key) = (&self.directory.store, key(&name));
        let entry = stored::get(store, &key).await?;
        let may_replace =
            |it: Holder| it.ended.is_some() || (is_news && (is_running || it.ingest == *own));
        if stored::value(entry.as_ref())?.is_none_or(may_replace) {
            let (put, revision) = (stored::put(&key, &holder), stored::revision(entry.as_ref()));
            if stored::swap(store, (key, revision), vec![put]).await?.is_none() {
                return Ok(());
            }
        }
        self.told.insert(name, holder);
        Ok(())
    }
}

/// Whether a change of a call's record cuts its camera off. In an ingest's first copy of the calls all
/// ends are new, so only those count that came since it `started`.
fn cuts_off(before: &Call, call: &Call, started: Option<WallTime>) -> bool {
    let has_ended = call.ends_ms != before.ends_ms && call.ends_ms.iter().max().copied() >= started;
    call.closure.is_some() || call.rules.deleted || has_ended
}

fn key(name: &CallName) -> String {
    format!("cameras/{name}")
}

/// The status of each call's camera, from whichever ingest has it.
pub(crate) async fn statuses(
    directory: &Directory,
    cluster: &Cluster,
    names: &[CallName],
) -> io::Result<Vec<Option<Value>>> {
    let entries = stored::get_all(&directory.store, names.iter().map(key).collect()).await?;
    let holders = entries.iter().map(|entry| stored::value::<Holder>(entry.as_ref()));
    let holders = holders.collect::<io::Result<Vec<_>>>()?;
    let running = holders.iter().flatten().filter(|it| it.ended.is_none());
    let ingests: BTreeSet<_> = running.map(|it| it.ingest.clone()).collect();
    let ask = |ingest: StatusAddress| async move {
        let trust = Trust::loopback();
        trust.pin(ingest.pin.parse());
        let answer = cluster.monitor(trust).get(ingest.address, "/status").await;
        (ingest, answer.and_then(|json| Ok(serde_json::from_str::<Value>(&json)?)))
    };
    let answers: BTreeMap<_, _> =
        stream::iter(ingests).map(ask).buffer_unordered(AT_ONCE).collect().await;
    let is_any_silent = answers.values().any(Result::is_err);
    let reports = if is_any_silent { pool::everyone(&directory.store).await? } else { Vec::new() };
    let status = |(name, holder): (&CallName, Option<Holder>)| {
        let Holder { ingest, ended, .. } = holder?;
        ended.or_else(|| {
            Some(match answers.get(&ingest)? {
                // An ingest that has restarted knows nothing of the camera.
                Ok(status) => status["calls"]
                    .get(name.as_str())
                    .cloned()
                    .unwrap_or(json!(CallStatus::default())),
                Err(error) => {
                    let report = reports.iter().find(|it| it.peer.address == ingest.address);
                    unanswered(name, &ingest, error.kind(), report, directory.keys.now())
                }
            })
        })
    };
    Ok(names.iter().zip(holders).map(status).collect())
}

/// The status of a camera whose ingest this relay cannot ask, given that ingest's last `report` to the catalog.
fn unanswered(
    name: &CallName,
    ingest: &StatusAddress,
    error: io::ErrorKind,
    report: Option<&Report>,
    now: WallTime,
) -> Value {
    // One that has restarted may have a new certificate.
    if report.is_some_and(|it| it.peer.pin != ingest.pin) {
        return json!(CallStatus::default());
    }
    let state = report.filter(|_| error != io::ErrorKind::ConnectionRefused);
    let Some(state) = state.and_then(|it| it.state_of(name, now)) else {
        let problem = Some("the ingest that had the camera does not answer".into());
        return json!(CallStatus { problem, ..CallStatus::default() });
    };
    let problem =
        "the ingest that has the camera does not answer this relay, so its figures are not known";
    let mut status = json!(CallStatus { problem: Some(problem.into()), ..CallStatus::default() });
    status["state"] = state.clone();
    status
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_camera_has_not_ended_while_its_ingest_tells_the_catalog_of_it() {
        let (name, address): (CallName, _) = ("site".parse().unwrap(), ([127, 0, 0, 1], 1).into());
        let peer = Peer { address, pin: "own".into(), free_cores: 1.0, calls: vec![name.clone()] };
        let report = Report { peer, states: [(name.clone(), json!("live"))].into(), at_ms: 10_000 };
        let state = |pin: &str, error, now_ms| {
            let (ingest, now) =
                (StatusAddress { address, pin: pin.into() }, WallTime::from_ms(now_ms));
            unanswered(&name, &ingest, error, Some(&report), now)["state"].clone()
        };
        assert_eq!(state("own", io::ErrorKind::TimedOut, 12_000), "live");
        assert_eq!(state("own", io::ErrorKind::TimedOut, 16_000), "ended");
        assert_eq!(state("own", io::ErrorKind::ConnectionRefused, 12_000), "ended");
        assert_eq!(state("earlier", io::ErrorKind::TimedOut, 12_000), "ended");
    }

    #[test]
    fn an_end_from_before_a_new_ingest_started_cuts_off_no_camera() {
        let ended = Call { ends_ms: vec![WallTime::from_ms(1000)], ..Call::default() };
        let starts = [Some(2000), Some(500), None].map(|it| it.map(WallTime::from_ms));
        let cuts = starts.map(|it| cuts_off(&Call::default(), &ended, it));
        assert_eq!(cuts, [false, true, true]);
    }
}
