//! Keeps the guides' decisions in a file. If the camera and all relays restart while a call
//! is empty and no catalog answers, nothing else is left of its lock and its removals.
//!
//! The file also has the hosts of takes that the catalog lacks, of which this relay is a witness.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use crossbeam_channel::{Receiver, Sender};
use panorelay_proto::call::CallName;
use panorelay_proto::decisions::{Author, Decision, Decisions};
use panorelay_proto::hosts::Hosts;
use panorelay_proto::room::{ParticipantId, Ruling};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wall_clock::WallTime;
use panorelay_relay::params::room::params;
use panorelay_relay::{SavedDecisions, Shard};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

/// Its name among the recordings.
pub(super) const FILE: &str = "decisions.json";
/// The least time between two writes, each of which is of the whole file.
const WRITE_INTERVAL: Duration = Duration::from_millis(200);

/// Each call's decisions, and when it last had a camera or a viewer, to within a minute.
type Calls = BTreeMap<CallName, (SavedDecisions, SystemTime)>;

/// The file's keys for the other two fields of [`Contents`]. No call can have these names.
const HOSTS: &str = "#hosts";
const IS_NEW: &str = "#is_new";

#[derive(Clone, Default)]
struct Contents {
    calls: Calls,
    hosts: BTreeMap<CallName, Hosts>,
    /// Whether some relay may have been away since before the file was made.
    is_new: bool,
}

#[derive(Default)]
struct Shared {
    contents: Contents,
    /// What is to be called once the contents are on the disk.
    waiting: Vec<Box<dyn FnOnce() + Send>>,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    /// By this machine's clock, and by the cluster's. Earlier releases wrote only the former.
    at: SystemTime,
    date_ms: Option<WallTime>,
    #[serde(default)]
    decisions: Decisions,
    /// The decisions as release 06bdbae wrote them.
    #[serde(default, skip_serializing)]
    parts: Vec<OldPart>,
}

#[derive(Deserialize)]
struct OldPart {
    rulings: Vec<OldRuling>,
    /// The version of the lock that stands, which is odd if the call is locked.
    lock_changes: u32,
    #[serde(default)]
    locks: Vec<OldLock>,
}

#[derive(Deserialize)]
struct OldRuling {
    participant: ParticipantId,
    version: u32,
    ruling: Ruling,
    by: Option<Author>,
}

#[derive(Deserialize)]
struct OldLock {
    version: u32,
    by: Author,
}

impl OldPart {
    fn decisions(&self) -> Decisions {
        // Versions counted seconds.
        let unknown = |version| Author {
            at_ms: u64::from(version) * 1000,
            guide: ParticipantId::MAX,
            turn: None,
        };
        let ruling = |it: &OldRuling| {
            (it.by.unwrap_or(unknown(it.version)), Decision::Rule(it.participant, it.ruling))
        };
        let standing = self.locks.iter().find(|lock| lock.version == self.lock_changes);
        let by = standing.map_or(unknown(self.lock_changes), |lock| lock.by);
        let decision = if self.lock_changes % 2 == 1 { Decision::Lock } else { Decision::Unlock };
        let lock = (self.lock_changes > 0).then_some((by, decision));
        Decisions::of(self.rulings.iter().map(ruling).chain(lock))
    }
}

/// The file of decisions. A thread writes it, so that a slow disk holds up no shard.
#[derive(Clone)]
pub(super) struct DecisionFile {
    shared: Arc<Mutex<Shared>>,
    /// Wakes the thread.
    changed: Sender<()>,
}

impl DecisionFile {
    /// Reads the file. A relay starts even if that fails, since the others may know what it held.
    pub fn open(path: PathBuf) -> io::Result<Self> {
        let contents = read(&path).unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::error!(file = %path.display(), %error, "calls' locks and removals may be lost");
            }
            Contents { is_new: true, ..Contents::default() }
        });
        let (changed, changes) = crossbeam_channel::bounded(1);
        let shared = Arc::new(Mutex::new(Shared { contents, waiting: Vec::new() }));
        let file = Self { shared: shared.clone(), changed };
        let thread = std::thread::Builder::new().name("decisions".into());
        thread.spawn(move || keep_writing(&path, &shared, &changes))?;
        Ok(file)
    }

    /// Tells a new shard what was saved.
    pub fn recall(&self, now: Time, shard: &mut Shard) {
        for (call, (decisions, at)) in &lock(&self.shared).contents.calls {
            shard.recall(now, call, decisions.clone(), age(*at));
        }
    }

    /// Then tells it the hosts, if the cluster has a catalog to give them to.
    pub fn recall_hosts(&self, now: Time, shard: &mut Shard) {
        shard.recall_hosts(now, &lock(&self.shared).contents.hosts);
    }

    /// Has what a shard has to save written soon.
    pub fn save(&self, now: Time, shard: &mut Shard) {
        for (call, decisions) in shard.take_decisions(now) {
            self.change(|it| _ = it.contents.calls.insert(call, (decisions, SystemTime::now())));
        }
    }

    /// Has a call's hosts written, and calls `on_synced` once they are on the disk.
    pub fn save_hosts(
        &self,
        (call, hosts): (CallName, Hosts),
        on_synced: impl FnOnce() + Send + 'static,
    ) {
        self.change(|it| {
            it.contents.hosts.insert(call, hosts);
            it.waiting.push(Box::new(on_synced));
        });
    }

    pub fn erase_hosts(&self, call: &CallName) {
        self.change(|it| _ = it.contents.hosts.remove(call));
    }

    /// Whether some relay may have been away since before the file was made.
    pub fn is_new(&self) -> bool {
        lock(&self.shared).contents.is_new
    }

    /// Notes that every relay has since been back, or has been given up.
    pub fn note_no_longer_new(&self) {
        self.change(|it| it.contents.is_new = false);
    }

    fn change(&self, change: impl FnOnce(&mut Shared)) {
        change(&mut lock(&self.shared));
        self.changed.try_send(()).ok();
    }
}

fn lock(shared: &Mutex<Shared>) -> MutexGuard<'_, Shared> {
    shared.lock().expect("no holder panics")
}

fn age(at: SystemTime) -> TimeDelta {
    TimeDelta::secs(at.elapsed().unwrap_or_default().as_secs_f64())
}

fn keep_writing(path: &Path, shared: &Mutex<Shared>, changes: &Receiver<()>) {
    let (mut has_failed, mut waiting) = (false, Vec::new());
    // A write that viewers wait for is tried again without a further change.
    while changes.try_recv().map_or_else(
        |none| none.is_empty() && (!waiting.is_empty() || changes.recv().is_ok()),
        |()| true,
    ) {
        let mut shared = lock(shared);
        shared.contents.calls.retain(|_, (SavedDecisions { decisions, .. }, at)| {
            age(*at) < params().memory * 2.0
                || (age(*at) < params().lasting_memory && !decisions.lasting().is_empty())
        });
        let copy = shared.contents.clone();
        waiting.append(&mut shared.waiting);
        drop(shared);
        let outcome = write(path, &copy);
        if let Some(error) = outcome.as_ref().err().filter(|_| !has_failed) {
            tracing::error!(file = %path.display(), %error, "cannot save calls' locks and removals");
        }
        has_failed = outcome.is_err();
        if !has_failed {
            waiting.drain(..).for_each(|on_synced| on_synced());
        }
        std::thread::sleep(WRITE_INTERVAL);
    }
}

fn read(path: &Path) -> io::Result<Contents> {
    let mut all: Map<String, Value> = serde_json::from_slice(&fs::read(path)?)?;
    let hosts = all.remove(HOSTS).map(serde_json::from_value).transpose()?.unwrap_or_default();
    let is_new = all.remove(IS_NEW).is_some();
    let saved: BTreeMap<CallName, Saved> = serde_json::from_slice(&serde_json::to_vec(&all)?)?;
    let merge = |(call, Saved { at, date_ms, mut decisions, parts })| {
        parts.iter().for_each(|part| _ = decisions.adopt(&part.decisions()));
        let own_ms =
            at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let date = date_ms.unwrap_or(WallTime::from_ms(own_ms));
        (call, (SavedDecisions { decisions: Arc::new(decisions), date }, at))
    };
    Ok(Contents { calls: saved.into_iter().map(merge).collect(), hosts, is_new })
}

/// After a crash the file holds either the old text or the new.
fn write(path: &Path, Contents { calls, hosts, is_new }: &Contents) -> io::Result<()> {
    let saved = calls.iter().map(|(call, (it, at))| {
        let (decisions, date_ms) = (Decisions::clone(&it.decisions), Some(it.date));
        (call, Saved { at: *at, date_ms, decisions, parts: Vec::new() })
    });
    let mut all = serde_json::to_value(saved.collect::<BTreeMap<_, _>>())?;
    if !hosts.is_empty() {
        all[HOSTS] = serde_json::to_value(hosts)?;
    }
    if *is_new {
        all[IS_NEW] = true.into();
    }
    let folder = path.parent().unwrap_or(Path::new("."));
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let next = path.with_extension("new");
    let mut file = File::create(&next)?;
    file.write_all(&serde_json::to_vec(&all)?)?;
    file.sync_all()?;
    fs::rename(next, path)?;
    File::open(folder)?.sync_all()
}

#[cfg(test)]
mod tests {
    use panorelay_proto::access::ViewerId;
    use panorelay_proto::member::RelayId;
    use panorelay_proto::unit::TakeId;

    use super::*;
    use crate::founding;

    #[test]
    fn the_file_of_release_06bdbae_is_read_and_written_anew_with_all_that_it_decided() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(FILE);
        fs::write(&path, include_str!("decisions/06bdbae.json")).unwrap();
        let contents = read(&path).unwrap();
        let hall = &contents.calls[&"hall".parse().unwrap()].0.decisions;
        let [ann, mallory] = ["ann", "mallory"].map(|name| ViewerId::named(name).into());
        assert!(hall.is_locked() && hall.is_removed(mallory) && hall.may_speak(ann) == Some(false));
        write(&path, &contents).unwrap();
        let summary = |calls: Calls| {
            Vec::from_iter(calls.into_values().map(|(it, at)| (it.decisions.digest(), at)))
        };
        assert_eq!(summary(read(&path).unwrap().calls), summary(contents.calls));
    }

    #[test]
    fn a_folder_in_which_release_0_5_decided_nothing_is_no_new_disk() {
        let old = r#"{"ids":[7],"catalog":{"folder":"/catalog"}}"#;
        let new = r#"{"ids":[7],"catalog":{"folder":"/catalog"},"expects_decisions":true}"#;
        for (stamped, saved, is_new) in [
            (Some(old), None, false),
            (Some(old), Some(r##"{"#is_new":true}"##), true),
            (Some(new), None, true),
            (None, None, true),
        ] {
            let folder = tempfile::tempdir().unwrap();
            let [stamp, path] = [founding::STAMP, FILE].map(|it| folder.path().join(it));
            stamped.inspect(|it| fs::write(&stamp, it).unwrap());
            saved.inspect(|it| fs::write(&path, it).unwrap());
            founding::supply_decisions(&stamp, &path).unwrap();
            assert_eq!(DecisionFile::open(path).unwrap().is_new(), is_new, "{stamped:?} {saved:?}");
        }
    }

    #[test]
    fn hosts_are_on_the_disk_before_anyone_is_told_so_and_a_new_file_stays_new_over_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let (path, hall) = (folder.path().join("state").join(FILE), "hall".parse().unwrap());
        // The first write fails, since a file is in the way of its folder.
        fs::write(folder.path().join("state"), "").unwrap();
        let file = DecisionFile::open(path.clone()).unwrap();
        let hosts = Hosts::proposed(TakeId(7), [RelayId(1), RelayId(2)]);
        let (tell, told) = crossbeam_channel::bounded(1);
        file.save_hosts((hall, hosts.clone()), move || tell.send(read(&path).unwrap()).unwrap());
        assert!(told.recv_timeout(WRITE_INTERVAL).is_err());
        fs::remove_file(folder.path().join("state")).unwrap();
        let found = told.recv().unwrap();
        assert_eq!((Vec::from_iter(found.hosts.into_values()), found.is_new), (vec![hosts], true));
    }
}
