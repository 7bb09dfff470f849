//! MP4s for download, made one at a time by `panorelay recording export` at a low priority.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use panorelay_node::keys::Keys;
use panorelay_proto::call::CallName;
use panorelay_reader::TakeName;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process_group, setpriority_process};
use serde::{Deserialize, Serialize};
use tokio::task::AbortHandle;
use utoipa::ToSchema;

use crate::cluster::Cluster;
use crate::export_room::{self, Gauge, Room};
use crate::export_watch::{Activity, LOOK_EVERY, await_hang};
use crate::recordings::Recording;
use crate::relays;

/// The length of the name of a job's folder.
const SECRET_DIGITS: usize = 64;
/// How long an MP4 is kept, and so how long its link works.
const KEEP: Duration = Duration::from_secs(86_400);
/// Live calls come first. At 19 an export all but stops on a busy machine.
const NICENESS: i32 = 10;

/// How an export stands.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "state", rename_all = "lowercase")]
pub enum Export {
    Working,
    /// Whoever has the URL can download the file.
    Ready {
        url: String,
        bytes: u64,
        /// Each place where the file differs from what happened, such as a gap that is left out.
        notes: Vec<String>,
    },
    Failed {
        error: String,
    },
}

/// What a node says of one of its exports.
#[derive(Serialize, Deserialize)]
pub struct Report {
    key: (CallName, u64),
    takes: Vec<String>,
    settled: u64,
    pub state: Export,
}

impl Report {
    /// Whether it is of all that a recording now has.
    pub fn is_of(&self, recording: &Recording) -> bool {
        (&self.key, self.settled) == (&key(recording), recording.settled)
            && recording.names().map(|it| it.to_string()).eq(self.takes.iter().cloned())
    }
}

struct Job {
    /// The recording may have grown since.
    takes: Vec<TakeName>,
    settled: u64,
    state: Arc<Mutex<Export>>,
    /// Its name is the secret part of the URL.
    folder: PathBuf,
    task: AbortHandle,
    began: Instant,
}

impl Drop for Job {
    fn drop(&mut self) {
        self.task.abort();
        let _ = fs::remove_dir_all(&self.folder);
    }
}

pub struct Exports {
    program: PathBuf,
    folder: Option<PathBuf>,
    cluster: Cluster,
    /// A recording that has grown may have several.
    jobs: Mutex<Vec<((CallName, u64), Job)>>,
    turn: Arc<tokio::sync::Mutex<()>>,
    gauge: Gauge,
}

/// Removes the folders that are named as jobs' are. All else may be somebody's own.
fn remove_leftovers(folder: &Path) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let name = entry.file_name().into_encoded_bytes();
        if name.len() == SECRET_DIGITS && name.iter().all(u8::is_ascii_hexdigit) {
            fs::remove_dir_all(entry.path()).ok();
        }
    }
}

impl Exports {
    /// Removes the exports that an earlier run has left in `folder`.
    pub fn new(program: PathBuf, folder: Option<PathBuf>, cluster: Cluster) -> Self {
        folder.iter().for_each(|folder| remove_leftovers(folder));
        let (jobs, turn, gauge) = (Mutex::default(), Arc::default(), export_room::free_bytes);
        Self { program, folder, cluster, jobs, turn, gauge }
    }

    /// What `/download/` serves.
    pub fn folder(&self) -> Option<&Path> {
        self.folder.as_deref()
    }

    pub fn reports(&self) -> Vec<Report> {
        let report = |(key, job): &((CallName, u64), Job)| Report {
            key: key.clone(),
            takes: job.takes.iter().map(TakeName::to_string).collect(),
            settled: job.settled,
            state: job.state.lock().clone(),
        };
        self.jobs.lock().iter().map(report).collect()
    }

    /// Starts an export, unless one is under way or done.
    pub fn start(&self, recording: &Recording, origin: &str) -> io::Result<Export> {
        let state = self.reports().into_iter().find(|it| it.is_of(recording)).map(|it| it.state);
        if let Some(export @ (Export::Working | Export::Ready { .. })) = state {
            return Ok(export);
        }
        let no_folder = "this relay has no folder for MP4s: set STATE_DIRECTORY or --recordings";
        let exports = self.folder().ok_or(io::Error::other(no_folder))?;
        let began = std::time::UNIX_EPOCH + Duration::from_millis(recording.began_ms);
        let began = humantime::format_rfc3339_seconds(began).to_string().replace(':', "");
        let (secret, name) = (Keys::generate(), format!("{}-{began}.mp4", recording.call));
        let (folder, url) = (exports.join(&secret), format!("{origin}/download/{secret}/{name}"));
        fs::create_dir_all(&folder)?;
        let (file, state) = (folder.join(name), Arc::new(Mutex::new(Export::Working)));
        let (mut command, turn, outcome) =
            (self.command(recording, &file), self.turn.clone(), state.clone());
        let (cluster, room, own) =
            (self.cluster.clone(), (exports.to_owned(), self.gauge), folder.clone());
        let task = tokio::spawn(async move {
            let turn = turn.lock().await;
            command.env("PANORELAY_TOKEN", cluster.recordings().token);
            let made = run(command, &file, (&room.0, room.1), turn).await;
            let made = made.and_then(|notes| Ok((fs::metadata(file)?, notes)));
            if made.is_err() {
                fs::remove_dir_all(own).ok();
            }
            *outcome.lock() = match made {
                Ok((file, notes)) => Export::Ready { url, bytes: file.len(), notes },
                Err(error) => Export::Failed { error: error.to_string() },
            };
        });
        let (takes, task) = (recording.names().collect(), task.abort_handle());
        self.cancel(recording);
        self.jobs.lock().push((
            key(recording),
            Job { takes, settled: recording.settled, state, folder, task, began: Instant::now() },
        ));
        Ok(Export::Working)
    }

    /// Drops a recording's exports, but for the finished ones, whose URLs somebody may have.
    pub fn cancel(&self, recording: &Recording) {
        let is_ready = |job: &Job| matches!(*job.state.lock(), Export::Ready { .. });
        self.jobs.lock().retain(|(of, job)| *of != key(recording) || is_ready(job));
    }

    pub fn remove(&self, recording: &Recording) {
        self.jobs.lock().retain(|(of, _)| *of != key(recording));
    }

    /// Removes each export, or only the one with this `secret`, if any of its takes has been
    /// deleted, by whatever means.
    pub fn remove_deleted(&self, secret: Option<&str>) -> io::Result<()> {
        let is_meant = |job: &Job| secret.is_none_or(|secret| job.folder.ends_with(secret));
        let calls: BTreeSet<_> = (self.jobs.lock().iter())
            .filter(|(_, job)| is_meant(job))
            .map(|((call, _), _)| call.clone())
            .collect();
        for call in calls {
            let deleted = BTreeSet::from_iter(self.cluster.recordings().deleted(&call)?);
            self.jobs.lock().retain(|((of, _), job)| {
                *of != call || !job.takes.iter().any(|take| deleted.contains(take))
            });
        }
        Ok(())
    }

    pub fn remove_old(&self) {
        self.jobs.lock().retain(|(_, job)| job.began.elapsed() < KEEP);
    }

    pub fn has_any(&self) -> bool {
        !self.jobs.lock().is_empty()
    }

    /// Removes the oldest MP4s while recordings need their room. One that is being made fails first.
    pub fn give_way(&self) {
        let Some(folder) = self.folder() else { return };
        let is_ready = |job: &Job| matches!(*job.state.lock(), Export::Ready { .. });
        let is_working = |job: &Job| *job.state.lock() == Export::Working;
        let mut jobs = self.jobs.lock();
        while !jobs.iter().any(|it| is_working(&it.1))
            && let Some(oldest) = jobs.iter().position(|it| is_ready(&it.1))
            && Room::in_folder(folder, self.gauge) == Room::Short
        {
            let ((call, id), _) = jobs.remove(oldest);
            tracing::warn!(%call, id, "an MP4 is removed early, since recordings need its room");
        }
    }

    fn command(&self, recording: &Recording, file: &Path) -> tokio::process::Command {
        let mut command = relays::command(&self.program);
        command.args(["recording", "export", recording.call.as_str(), "--out"]).arg(file);
        command.args(recording.names().map(|name| format!("--take={name}")));
        command.args(self.cluster.flags()).arg("--supervised");
        command.into()
    }
}

fn key(recording: &Recording) -> (CallName, u64) {
    (recording.call.clone(), recording.id)
}

/// Runs an export, and returns its warnings and notes.
async fn run(
    mut command: tokio::process::Command,
    file: &Path,
    (exports, gauge): (&Path, Gauge),
    turn: impl Sized,
) -> io::Result<Vec<String>> {
    command.kill_on_drop(true).stdin(Stdio::piped());
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?;
    // The export ends when this is closed, even if this process is killed.
    let _input = child.stdin.take();
    let pid = child.id().and_then(|id| Pid::from_raw(id as i32)).expect("it has just started");
    let _ = setpriority_process(Some(pid), NICENESS);
    let next_look = || async move {
        tokio::time::sleep(LOOK_EVERY).await;
        Activity::read(pid, file.parent()?)
    };
    let output = tokio::select! {
        output = child.wait_with_output() => Ok(output?),
        error = await_hang(turn, next_look) => Err(error),
        error = export_room::await_shortage(exports, gauge) => Err(error),
    };
    let output = output.inspect_err(|_| _ = kill_process_group(pid, Signal::KILL))?;
    export_room::ensure_enough(exports, gauge)?;
    let said = String::from_utf8_lossy(&output.stderr);
    if output.status.success() {
        let notes = said
            .lines()
            .filter_map(|it| it.strip_prefix("NOTE: ").or(it.strip_prefix("WARNING: ")));
        return Ok(notes.map(String::from).collect());
    }
    let reason = said.lines().last().unwrap_or("the export was stopped");
    Err(io::Error::other(reason.trim_start_matches("panorelay: ")))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A disk with room for 5,000 bytes of recordings or MP4s. A file `recordings` among those stands for the former.
    fn small_disk(folder: &Path) -> io::Result<u64> {
        let files = fs::read_dir(folder)?.flatten().flat_map(|it| fs::read_dir(it.path()));
        let mp4s: u64 =
            files.flatten().flatten().flat_map(|it| it.metadata()).map(|it| it.len()).sum();
        let recorded = fs::metadata(folder.join("recordings")).map_or(0, |it| it.len());
        Ok(panorelay_node::recording::RESERVE_BYTES + 5000u64.saturating_sub(mp4s + recorded))
    }

    /// Makes an export of so many bytes, whose process then goes on for so many seconds.
    async fn export(exports: &Exports, id: u64, bytes: u64, seconds: u64) -> io::Result<()> {
        let all = exports.folder().unwrap();
        let folder = all.join(id.to_string());
        fs::create_dir(&folder)?;
        let mut command = tokio::process::Command::new("sh");
        command.current_dir(&folder).process_group(0);
        command.args(["-c", &format!("head -c {bytes} /dev/zero > mp4; sleep {seconds}")]);
        let made = run(command, &folder.join("mp4"), (all, exports.gauge), ()).await;
        let state =
            Arc::new(Mutex::new(Export::Ready { url: String::new(), bytes, notes: vec![] }));
        let (task, began) = (tokio::spawn(async {}).abort_handle(), Instant::now());
        let job = Job { takes: Vec::new(), settled: 0, state, folder, task, began };
        made.map(|_| exports.jobs.lock().push((("hall".parse().unwrap(), id), job)))
    }

    #[tokio::test]
    async fn mp4s_leave_room_for_recordings_and_give_way_to_them() {
        let folder = tempfile::tempdir().unwrap();
        let cluster = Cluster {
            members: Arc::new(Vec::new),
            knows_members: Arc::new(|| true),
            trust: panorelay_node::tls::Trust::loopback(),
            trust_flags: Vec::new(),
            keys: Keys::parse(&Keys::generate()).unwrap().into(),
        };
        let exports = Exports::new(PathBuf::new(), Some(folder.path().into()), cluster);
        let exports = Exports { gauge: small_disk, ..exports };
        for id in [1, 2] {
            export(&exports, id, 1000, 0).await.unwrap();
        }
        for seconds in [0, 100_000] {
            let error = export(&exports, 3, 1000, seconds).await.unwrap_err();
            assert!(error.to_string().contains("no room"), "{error}");
        }
        for (recorded, kept) in [(1900, &[1, 2][..]), (2100, &[2]), (3900, &[])] {
            fs::write(folder.path().join("recordings"), vec![0; recorded]).unwrap();
            exports.give_way();
            assert_eq!(Vec::from_iter(exports.reports().iter().map(|it| it.key.1)), kept);
        }
    }

    #[test]
    fn a_start_removes_only_the_servers_own_exports() {
        let folder = tempfile::tempdir().unwrap();
        let [own, other, file] =
            [&*Keys::generate(), "site", "site.mp4"].map(|name| folder.path().join(name));
        fs::create_dir(&own).and(fs::create_dir(&other)).and(fs::write(&file, "x")).unwrap();
        remove_leftovers(folder.path());
        assert_eq!([own, other, file].map(|it| it.exists()), [false, true, true]);
    }
}
