//! Keeps the guides' decisions in a file. If the camera and all relays restart while a call
//! is empty and no catalog answers, nothing else is left of its lock and its removals.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use crossbeam_channel::{Receiver, Sender};
use panorelay_proto::call::CallName;
use panorelay_proto::decisions::{Author, Decision, Decisions};
use panorelay_proto::room::{ParticipantId, Ruling};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wall_clock::WallTime;
use panorelay_relay::params::room::params;
use panorelay_relay::{SavedDecisions, Shard};
use serde::{Deserialize, Serialize};

/// Its name among the recordings.
pub(super) const FILE: &str = "decisions.json";
/// The least time between two writes, each of which is of the whole file.
const WRITE_INTERVAL: Duration = Duration::from_millis(200);

/// Each call's decisions, and when it last had a camera or a viewer, to within a minute.
type Calls = BTreeMap<CallName, (SavedDecisions, SystemTime)>;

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
    calls: Arc<Mutex<Calls>>,
    /// Wakes the thread.
    changed: Sender<()>,
}

impl DecisionFile {
    /// Reads the file. A relay starts even if that fails, since the others may know what it held.
    pub fn open(path: PathBuf) -> io::Result<Self> {
        let calls = read(&path).unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::error!(file = %path.display(), %error, "calls' locks and removals may be lost");
            }
            Calls::new()
        });
        let (changed, changes) = crossbeam_channel::bounded(1);
        let file = Self { calls: Arc::new(Mutex::new(calls)), changed };
        let calls = file.calls.clone();
        let thread = std::thread::Builder::new().name("decisions".into());
        thread.spawn(move || keep_writing(&path, &calls, &changes))?;
        Ok(file)
    }

    /// Tells a new shard what was saved.
    pub fn recall(&self, now: Time, shard: &mut Shard) {
        for (call, (decisions, at)) in self.calls.lock().expect("no holder panics").iter() {
            shard.recall(now, call, decisions.clone(), age(*at));
        }
    }

    /// Has what a shard has to save written soon.
    pub fn save(&self, now: Time, shard: &mut Shard) {
        for (call, decisions) in shard.take_decisions(now) {
            self.calls
                .lock()
                .expect("no holder panics")
                .insert(call, (decisions, SystemTime::now()));
            self.changed.try_send(()).ok();
        }
    }
}

fn age(at: SystemTime) -> TimeDelta {
    TimeDelta::secs(at.elapsed().unwrap_or_default().as_secs_f64())
}

fn keep_writing(path: &Path, calls: &Mutex<Calls>, changes: &Receiver<()>) {
    let mut has_failed = false;
    for () in changes {
        let mut calls = calls.lock().expect("no holder panics");
        calls.retain(|_, (SavedDecisions { decisions, .. }, at)| {
            age(*at) < params().memory * 2.0
                || (age(*at) < params().lasting_memory && !decisions.lasting().is_empty())
        });
        let copy = calls.clone();
        drop(calls);
        let outcome = write(path, &copy);
        if let Some(error) = outcome.as_ref().err().filter(|_| !has_failed) {
            tracing::error!(file = %path.display(), %error, "cannot save calls' locks and removals");
        }
        has_failed = outcome.is_err();
        std::thread::sleep(WRITE_INTERVAL);
    }
}

fn read(path: &Path) -> io::Result<Calls> {
    let saved: BTreeMap<CallName, Saved> = serde_json::from_slice(&fs::read(path)?)?;
    let merge = |(call, Saved { at, date_ms, mut decisions, parts })| {
        parts.iter().for_each(|part| _ = decisions.adopt(&part.decisions()));
        let own_ms =
            at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let date = date_ms.unwrap_or(WallTime::from_ms(own_ms));
        (call, (SavedDecisions { decisions: Arc::new(decisions), date }, at))
    };
    Ok(saved.into_iter().map(merge).collect())
}

/// After a crash the file holds either the old text or the new.
fn write(path: &Path, calls: &Calls) -> io::Result<()> {
    let saved = calls.iter().map(|(call, (it, at))| {
        let (decisions, date_ms) = (Decisions::clone(&it.decisions), Some(it.date));
        (call, Saved { at: *at, date_ms, decisions, parts: Vec::new() })
    });
    let folder = path.parent().unwrap_or(Path::new("."));
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let next = path.with_extension("new");
    let mut file = File::create(&next)?;
    file.write_all(&serde_json::to_vec(&saved.collect::<BTreeMap<_, _>>())?)?;
    file.sync_all()?;
    fs::rename(next, path)?;
    File::open(folder)?.sync_all()
}

#[cfg(test)]
mod tests {
    use panorelay_proto::access::ViewerId;

    use super::*;

    #[test]
    fn the_file_of_release_06bdbae_is_read_and_written_anew_with_all_that_it_decided() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(FILE);
        fs::write(&path, include_str!("decisions/06bdbae.json")).unwrap();
        let calls = read(&path).unwrap();
        let hall = &calls[&"hall".parse().unwrap()].0.decisions;
        let [ann, mallory] = ["ann", "mallory"].map(|name| ViewerId::named(name).into());
        assert!(hall.is_locked() && hall.is_removed(mallory) && hall.may_speak(ann) == Some(false));
        write(&path, &calls).unwrap();
        let summary = |calls: Calls| {
            Vec::from_iter(calls.into_values().map(|(it, at)| (it.decisions.digest(), at)))
        };
        assert_eq!(summary(read(&path).unwrap()), summary(calls));
    }
}
