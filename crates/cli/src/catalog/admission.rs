//! Lets a node use only the catalog of its own cluster, and stamps a new folder with that cluster's id.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::{Context, bail};
use panorelay_catalog::Status;
use panorelay_catalog::admin::{Claim, Overview, Unfit, memory_for_another_relay};
use panorelay_node::founding::{self, STAMP, Stamp};
use panorelay_node::recording::identity::{self, CATALOG_MEMORY, replace_durably};
use panorelay_node::store::{Gate, StoreClient};
use panorelay_node::vital;
use panorelay_proto::member::RelayId;

use super::former::{self, Peers};
use super::location::Location;
use crate::failure::bad_input;
use crate::signals::Stop;

/// How long a start waits for the catalog, if it can do without.
const START_WAIT: Duration = Duration::from_millis(500);
/// How often a node that is shut out looks whether the catalog has become its cluster's.
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// What a node keeps on its disk.
pub enum Folder<'a> {
    /// The recordings of a relay.
    Recordings(&'a Path, RelayId),
    /// Only copies of the catalog's records, if anything, with this file for their stamp.
    State(Option<PathBuf>),
}

/// What a node has learnt of its cluster at its start.
pub struct Admitted {
    /// The cluster's ids, if they are known.
    pub ids: BTreeSet<u64>,
    /// The relays that have had disks there. None if the catalog has failed to answer.
    pub known_relays: Option<BTreeSet<RelayId>>,
}

/// What a catalog's answer means for a node: the cluster's ids, or why the node cannot use it.
type Verdict = Result<BTreeSet<u64>, Unfit>;
/// That, with the relays that have had disks.
type Answer = (Verdict, BTreeSet<RelayId>);

/// Returns the client that a node must use.
///
/// Live calls never wait for the catalog, so a node starts without it on a folder that has used the same one
/// before, or that is new and will keep no recordings. Any other waits until the catalog has admitted it.
pub fn admit(
    folder: &Folder,
    location: &Location,
    store: StoreClient,
    peers: Option<Peers>,
    stop: &Stop,
) -> anyhow::Result<(StoreClient, Admitted)> {
    let stamp_file = match folder {
        Folder::Recordings(path, _) => Some(path.join(STAMP)),
        Folder::State(stamp_file) => stamp_file.clone(),
    };
    let stamp = stamp_file.as_deref().and_then(Stamp::read);
    let claim = match *folder {
        Folder::Recordings(path, relay) => founding::claim(path, relay)?,
        Folder::State(_) => {
            Claim { ids: stamp.clone().map(|it| it.ids).unwrap_or_default(), ..Claim::default() }
        }
    };
    let moved_from = stamp.clone().filter(|it| !it.catalog.overlaps(&location.address()));
    let is_new_disk = stamp.is_none() && matches!(folder, Folder::Recordings(..));
    let must_wait = is_new_disk || moved_from.is_some();

    let verdicts = ask(&store, &claim)?;
    let (answer, has_failed) = await_answer(&verdicts, must_wait, stop)?;
    let (verdict, known_relays) = answer.unzip();
    let ids = match verdict {
        Some(Ok(ids)) => ids,
        None | Some(Err(Unfit::Empty)) => claim.ids.clone(),
        Some(Err(Unfit::Lost(ids))) if moved_from.is_none() => ids,
        Some(Err(unfit)) => {
            let place = stamp_file.as_deref().unwrap_or(Path::new("")).display();
            let former = moved_from.map(|it| format!(". It last used {}", it.catalog));
            return Err(bad_input(format!("{place}: {unfit}{}", former.unwrap_or_default())));
        }
    };
    if let Some(stamp) = &moved_from {
        ensure_unused(stamp, location, &store, peers)?;
    }
    let gate = Gate::new(Err("it has yet to answer".into()));
    let mut keeper = Keeper {
        claim: Claim { ids: ids.clone(), ..claim },
        stamp,
        stamp_file,
        location: location.clone(),
        store: store.clone(),
        gate: gate.clone(),
    };
    match (keeper.write_stamp(), folder) {
        (Err(error), Folder::Recordings(path, _)) if must_wait => {
            return Err(bad_input(format!("cannot record in {}: {error}", path.display())));
        }
        (_, &Folder::Recordings(path, relay)) => {
            renumber(path, relay).context("cannot give the recordings' folder to this relay")?;
        }
        _ => {}
    }
    vital::thread("cluster-id", move || keeper.run())?;
    Ok((store.behind(gate), Admitted { ids, known_relays: known_relays.filter(|_| !has_failed) }))
}

/// Judges a claim on another thread, again and again, for as long as anyone listens.
fn ask(store: &StoreClient, claim: &Claim) -> io::Result<Receiver<Option<Answer>>> {
    let (sender, verdicts) = mpsc::sync_channel(0);
    let (store, claim) = (store.clone(), claim.clone());
    thread::Builder::new().name("admission".into()).spawn(move || {
        let answer = |overview: Overview| {
            let Status { up, down, drained, .. } = overview.status();
            let known = [up, down, drained, overview.removed()].into_iter().flatten();
            (overview.admit(&claim), known.collect())
        };
        while sender.send(founding::overview(&store).ok().map(answer)).is_ok() {
            thread::sleep(LOOK_EVERY);
        }
    })?;
    Ok(verdicts)
}

/// The catalog's answer, if one comes soon, and whether a request has failed before that. A node that `must_wait`
/// also outwaits an empty catalog.
fn await_answer(
    verdicts: &Receiver<Option<Answer>>,
    must_wait: bool,
    stop: &Stop,
) -> anyhow::Result<(Option<Answer>, bool)> {
    let (mut said, mut has_failed) = (String::new(), false);
    while !stop.is_asked() {
        let why = match verdicts.recv_timeout(START_WAIT) {
            answer if !must_wait => return Ok((answer.ok().flatten(), false)),
            Ok(Some((Err(Unfit::Empty), _))) => Unfit::Empty.to_string(),
            Ok(Some(answer)) => return Ok((Some(answer), has_failed)),
            Ok(None) => {
                has_failed = true;
                "the catalog does not answer".into()
            }
            Err(RecvTimeoutError::Timeout) => continue,
            Err(RecvTimeoutError::Disconnected) => bail!("cannot read the catalog"),
        };
        if why != said {
            tracing::error!("it waits to start, since its folder has not used this catalog: {why}");
            said = why;
        }
    }
    bail!("it was stopped while it waited for the catalog")
}

/// A cluster with two catalogs would confirm frames in one that reads of the other leave out.
///
/// The former catalog cannot be read if it has another authority, and relays can be asked only if they have keys.
fn ensure_unused(
    left: &Stamp,
    location: &Location,
    store: &StoreClient,
    peers: Option<Peers>,
) -> anyhow::Result<()> {
    let has_heartbeats = |former: StoreClient| {
        !former::is_alias(store, &former).unwrap_or(true)
            && former::is_in_use(&former, &left.ids).unwrap_or(false)
    };
    let has_rival = |peers: Peers| peers.has_rival(store).context("cannot read the catalog");
    if location.open_other(&left.catalog).is_some_and(has_heartbeats)
        || peers.map_or(Ok(false), has_rival)?
    {
        return Err(bad_input(format!(
            "this cluster's relays still use the catalog in {}. Give all nodes the same catalog, \
             and stop them all to move it",
            left.catalog
        )));
    }
    Ok(())
}

/// If a folder was another relay's, forgets what only that relay had written to the catalog.
fn renumber(folder: &Path, relay: RelayId) -> io::Result<()> {
    if identity::stored_disk(folder)?.is_none_or(|(_, owner)| owner == relay) {
        return Ok(());
    }
    let path = folder.join(CATALOG_MEMORY);
    let memory = fs::read(&path).ok().and_then(|it| memory_for_another_relay(&it));
    memory.map_or(Ok(()), |it| replace_durably(&path, &it))
}

/// Opens a running node's gate whenever that is shut and the catalog is its cluster's.
struct Keeper {
    claim: Claim,
    /// What the file holds.
    stamp: Option<Stamp>,
    stamp_file: Option<PathBuf>,
    location: Location,
    store: StoreClient,
    gate: Gate,
}

impl Keeper {
    fn run(mut self) {
        loop {
            if self.gate.borrow().is_err() {
                self.look();
            }
            thread::sleep(LOOK_EVERY);
        }
    }

    fn look(&mut self) -> Option<()> {
        let overview = founding::overview(&self.store).ok()?;
        let state = match overview.admit(&self.claim) {
            Ok(ids) => {
                if let Some(ops) = overview.add_fences() {
                    self.store.transact_blocking(ops).ok()?;
                }
                let id = overview.ids().pop_first()?;
                self.claim.ids = ids;
                if let Err(error) = self.write_stamp() {
                    tracing::warn!(%error, "cannot keep the cluster's id on disk");
                }
                Ok(id)
            }
            Err(unfit) => Err(unfit.to_string()),
        };
        let before = self.gate.send_replace(state.clone());
        if let Some(why) = state.as_ref().err().filter(|_| state != before) {
            tracing::error!("{why}");
        }
        Some(())
    }

    fn write_stamp(&mut self) -> io::Result<()> {
        let stamp = Stamp {
            ids: self.claim.ids.clone(),
            catalog: self.location.address(),
            expects_decisions: true,
        };
        let is_news = !stamp.ids.is_empty() && self.stamp.as_ref() != Some(&stamp);
        if let Some(path) = self.stamp_file.as_ref().filter(|_| is_news) {
            stamp.write(path)?;
            self.stamp = Some(stamp);
        }
        Ok(())
    }
}
