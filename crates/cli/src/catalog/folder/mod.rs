//! Keeps a folder of one cluster from giving orders to another.
//!
//! A node compares its folder with the catalog before it reads the one or writes to the other. Of
//! another cluster's folder it uses only the recordings.

mod deletions;
mod files;
mod former;
mod verdict;

use std::collections::BTreeSet;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use panorelay_catalog::admin::took_effect;
use panorelay_catalog::cluster_id::{self, Cluster};
use panorelay_node::clock::calendar_ms;
use panorelay_node::recording::tombstones::{self, ClusterIds};
use panorelay_node::store::StoreClient;

use self::deletions::Unsigned;
pub use self::deletions::on;
use self::files::Stamp;
pub use self::files::{Folder, MEMBERS};
use self::verdict::{Evidence, Verdict};
use super::location::Location;
use crate::failure::{bad_input, report};

/// How long a start waits for the catalog that the folder has used before, and for any other.
const USUAL_WAIT: Duration = Duration::from_millis(500);
const WAIT_AFTER_MOVE: Duration = Duration::from_secs(4);
const RETRY_AFTER: Duration = Duration::from_millis(50);
/// How often a node makes sure that the catalog still has the cluster's ids.
const CHECK_EVERY: Duration = Duration::from_secs(1);
/// Keeps tombstones that are judged again and again from loading the catalog.
const PAUSE_PER_TOMBSTONE: Duration = Duration::from_millis(20);

/// One node's comparison of its folder with its catalog.
struct Check {
    folder: Folder,
    stamp: Option<Stamp>,
    evidence: Evidence,
    /// When its cluster was founded, once the verdict is known.
    founded_ms: Option<u64>,
    location: Location,
    store: StoreClient,
    shared_ids: ClusterIds,
    /// The tombstones that are doubted only because the catalog did not answer.
    deferred: Unsigned,
    judges_at: Instant,
}

/// Sets aside what another cluster has left in a folder, and keeps that stamped from then on. Returns
/// the client that the node must use, and whether the folder may yet turn out to be foreign.
/// It keeps `shared_ids` current, which a store of recordings needs before it loads them.
///
/// Live calls never wait for the catalog, so a node that cannot reach it starts on its folder as it is.
/// Its client then runs nothing until the comparison is made, and a foreign folder ends the process.
pub fn admit(
    folder: Folder,
    location: &Location,
    store: StoreClient,
    shared_ids: ClusterIds,
) -> anyhow::Result<(StoreClient, bool)> {
    let stamp = folder.read_stamp();
    let evidence = folder.evidence(stamp.as_ref(), &location.address());
    let has_moved = evidence.is_renumbered || evidence.has_records && !evidence.has_same_address;
    if stamp.is_none() && evidence.disk.is_some() && !evidence.is_renumbered {
        // An earlier release may have added tombstones, which name no cluster.
        tombstones::accept_all(folder.path()).ok();
    }
    let mut unsigned = Unsigned::find(&folder);
    let answer = read_cluster(store.clone())?;
    let early = answer
        .recv_timeout(if has_moved || !unsigned.is_empty() { WAIT_AFTER_MOVE } else { USUAL_WAIT })
        .ok();
    let (held, release) = store.held_back();
    let mut check = Check {
        folder,
        stamp,
        evidence,
        founded_ms: None,
        location: location.clone(),
        store,
        shared_ids,
        deferred: Unsigned::default(),
        judges_at: Instant::now(),
    };
    let ids = early.map(|cluster| check.settle(&cluster)).transpose()?;
    match ids.as_ref().map(|_| unsigned.take_foreign(&check.folder, &check.store)) {
        Some(Ok(foreign)) => _ = foreign.doubt(),
        _ => check.deferred = unsigned.doubt(),
    }
    let may_be_foreign = has_moved && ids.is_none();
    match &ids {
        Some(ids) => check.shared_ids.set(ids),
        None if check.evidence.is_renumbered => {}
        None => check.shared_ids.set(&check.evidence.known_ids()),
    }
    if check.evidence.is_renumbered {
        check.folder.renumber().context("cannot give the recordings' folder to this relay")?;
    }
    panorelay_node::vital::thread("cluster-id", move || {
        let ids = ids.unwrap_or_else(|| {
            check.settle_late(&answer.recv().expect("its reader ends only with an answer"))
        });
        check.keep_stamped(ids, release);
    })?;
    Ok((held, may_be_foreign))
}

/// Reads the catalog on another thread, until it answers.
fn read_cluster(store: StoreClient) -> std::io::Result<mpsc::Receiver<Cluster>> {
    let (sender, answer) = mpsc::channel();
    thread::Builder::new().name("cluster-id".into()).spawn(move || {
        loop {
            match store.transact_blocking(Cluster::ops()).map(Cluster::read) {
                Ok(Ok(cluster)) => return sender.send(cluster).ok(),
                Ok(Err(error)) => {
                    tracing::error!(%error, "cannot tell which cluster the catalog belongs to");
                    thread::sleep(CHECK_EVERY);
                }
                // The store's client logs its outages.
                Err(_) => thread::sleep(RETRY_AFTER),
            }
        }
    })?;
    Ok(answer)
}

impl Check {
    /// Acts on the verdict, and returns the ids that the cluster is known by.
    fn settle(&mut self, cluster: &Cluster) -> anyhow::Result<BTreeSet<u64>> {
        let path = self.folder.path().display();
        let founded_ms = cluster.founded_ms.unwrap_or_else(calendar_ms);
        self.founded_ms = Some(founded_ms);
        match self.evidence.verdict(cluster) {
            Verdict::Own => {
                // Nobody knows how old the cluster of an earlier release's folder is.
                if !self.evidence.known_ids().is_empty() {
                    self.founded_ms = self.evidence.founded_ms.map(|it| it.min(founded_ms));
                }
                self.ensure_former_catalog_is_unused(cluster)?;
                if self.evidence.is_newcomer_to(cluster) {
                    // A folder that takes no files fails aloud as soon as it is loaded.
                    tombstones::accept_none(self.folder.path()).ok();
                    self.deferred = Unsigned::default();
                }
                Ok(&cluster.ids | &self.evidence.known_ids())
            }
            Verdict::Foreign => {
                let blame = || format!("cannot set another cluster's records aside in {path}");
                let aside = self.folder.set_aside().with_context(blame)?;
                tracing::warn!(
                    "{path} was another cluster's, so only its recordings are used. Its calls, \
                     revocations and members are set aside in {}",
                    aside.display()
                );
                self.stamp = None;
                Ok(cluster.ids.clone())
            }
            Verdict::Conflict => {
                let id = self.evidence.known_ids().pop_first().unwrap_or_default();
                let is_first = self.evidence.is_renumbered;
                let state = if is_first { "has no relay yet" } else { "is in use already" };
                let import = match self.folder.recorder {
                    Some(_) if is_first => {
                        "start a relay on an empty folder before this one".into()
                    }
                    Some(_) => "give the relay a new id, and it imports only the recordings".into(),
                    None => format!("remove {}", self.folder.calls.display()),
                };
                Err(bad_input(format!(
                    "{path} was last used with another catalog, and this one {state}. If \
                     it is the same cluster, whose catalog was lost or moved, run `panorelay \
                     catalog join {id}` to bring back its calls and revocations. If not, {import}"
                )))
            }
        }
    }

    /// As [`Self::settle`], for a node that already goes by its folder, and so cannot do without it.
    fn settle_late(&mut self, cluster: &Cluster) -> BTreeSet<u64> {
        match self.settle(cluster) {
            Ok(ids) if self.evidence.verdict(cluster) == Verdict::Own => return ids,
            Ok(_) => tracing::error!("it had started on those records: start it again"),
            Err(error) => _ = report(&error),
        }
        std::process::exit(1)
    }

    /// A cluster with two catalogs would confirm frames in one that reads of the other leave out.
    fn ensure_former_catalog_is_unused(&self, cluster: &Cluster) -> anyhow::Result<()> {
        let has_moved = !self.evidence.has_same_address && self.folder.is_relays;
        let Some(stamp) = self.stamp.as_ref().filter(|_| has_moved) else { return Ok(()) };
        let Some(former) = self.location.open_other(&stamp.catalog) else { return Ok(()) };
        let is_alias = || former::is_alias(&self.store, &former).unwrap_or(true);
        let is_same = self.evidence.is_known_to(cluster) && is_alias();
        if !is_same && former::is_in_use(&former, &stamp.ids).unwrap_or(false) {
            return Err(bad_input(format!(
                "{} belongs to a cluster whose other relays still use the catalog in {}. Give all \
                 relays the same catalog, and stop them all to move it. To import the folder's \
                 recordings into a cluster that runs, give the relay a new id",
                self.folder.path().display(),
                stamp.catalog
            )));
        }
        Ok(())
    }

    /// Keeps the same ids in the catalog and the stamp, for ever. The catalog gets them before the
    /// node may `release` anything else to it, unless it takes no writes.
    fn keep_stamped(mut self, mut ids: BTreeSet<u64>, release: impl FnOnce()) {
        self.exchange(&mut ids);
        self.deferred.restore(&self.folder, &self.store, &ids).ok();
        release();
        let (catalog, mut has_warned) = (self.location.address(), false);
        loop {
            let stamp =
                Stamp { ids: ids.clone(), catalog: catalog.clone(), founded_ms: self.founded_ms };
            if !ids.is_empty() && self.stamp.as_ref() != Some(&stamp) {
                match self.folder.write_stamp(&stamp) {
                    Ok(()) => self.stamp = Some(stamp),
                    Err(_) if std::mem::replace(&mut has_warned, true) => {}
                    Err(error) => tracing::warn!(%error, "cannot keep the cluster's id on disk"),
                }
            }
            thread::sleep(CHECK_EVERY);
            self.exchange(&mut ids);
            if self.folder.recorder.is_some()
                && let Err(error) = self.judge_tombstones(&ids)
            {
                tracing::debug!(%error, "imported tombstones have yet to be judged");
            }
        }
    }

    fn judge_tombstones(&mut self, ids: &BTreeSet<u64>) -> anyhow::Result<()> {
        self.deferred.restore(&self.folder, &self.store, ids)?;
        if Instant::now() >= self.judges_at {
            deletions::judge(self.folder.path(), &self.store, ids)?;
            let waiting = tombstones::doubted(self.folder.path())?.len();
            self.judges_at = Instant::now() + PAUSE_PER_TOMBSTONE * waiting as u32;
        }
        Ok(())
    }

    fn exchange(&self, ids: &mut BTreeSet<u64>) {
        share_ids(&self.store, ids, self.folder.is_relays).ok();
        self.shared_ids.set(ids);
    }
}

/// Gives the catalog the ids that it lacks, and takes those that it has. Only a node that `may_found` a
/// cluster makes one up.
pub fn share_ids(
    store: &StoreClient,
    ids: &mut BTreeSet<u64>,
    may_found: bool,
) -> anyhow::Result<()> {
    loop {
        let read = store.transact_blocking(cluster_id::get_ids())?;
        let (stored, revision) = cluster_id::read_ids(read)?;
        let mut all = &stored | ids;
        if all.is_empty() && may_found {
            all.insert(u64::from_be_bytes(panorelay_node::recording::identity::random()?));
        }
        let put = || store.transact_blocking(cluster_id::put_ids(&all, revision, calendar_ms()));
        if all == stored || took_effect(&put()?) {
            *ids = all;
            return Ok(());
        }
    }
}
