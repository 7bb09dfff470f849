//! The calls on a node's own disk, for a restart while the catalog is down or lost.
//!
//! Each line is a JSON array of a name and a record, and a later line replaces an earlier one.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread;

use panorelay_node::keys::READ_EVERY;
use panorelay_node::vital;
use panorelay_proto::call::CallName;
use parking_lot::Mutex;

use crate::data;
use panorelay_control::Call;

/// The file is written anew once it is larger by this much than twice its latest lines.
const SLACK_BYTES: u64 = 64 << 10;

type Calls = BTreeMap<CallName, Arc<Call>>;

/// Writes on a thread of its own, so that a disk that hangs holds up no revocation.
pub(super) struct CallFile {
    waiting: Arc<Mutex<Calls>>,
    wake: mpsc::SyncSender<()>,
}

impl CallFile {
    /// Returns the file and its calls. It is made only once there is a call.
    pub fn open(path: PathBuf) -> io::Result<(Self, Calls)> {
        let writer = Writer::open(path)?;
        let calls = writer.latest.iter().map(|(name, it)| (name.clone(), it.0.clone())).collect();
        let (wake, woken) = mpsc::sync_channel(1);
        let file = Self { waiting: Arc::default(), wake };
        let waiting = file.waiting.clone();
        vital::thread("calls", move || writer.run(&waiting, &woken))?;
        Ok((file, calls))
    }

    pub fn append(&self, name: &CallName, call: Arc<Call>) {
        self.waiting.lock().insert(name.clone(), call);
        self.create();
    }

    /// Has the file written soon, even if there is no call to put in it.
    pub fn create(&self) {
        self.wake.try_send(()).ok();
    }
}

struct Writer {
    path: PathBuf,
    /// Each call's latest record, with the length of its line.
    latest: BTreeMap<CallName, (Arc<Call>, u64)>,
    latest_bytes: u64,
}

impl Writer {
    fn open(path: PathBuf) -> io::Result<Self> {
        let bytes = read(&path)?.unwrap_or_default();
        let mut writer = Self { path, latest: BTreeMap::new(), latest_bytes: 0 };
        for line in bytes.split(|&byte| byte == b'\n') {
            // A line that a crash has cut short is read from the catalog again.
            if let Ok((name, call)) = serde_json::from_slice(line) {
                writer.note(name, Arc::new(call), line.len());
            }
        }
        Ok(writer)
    }

    fn run(mut self, waiting: &Mutex<Calls>, woken: &mpsc::Receiver<()>) {
        self.compact_if_long();
        for () in woken {
            let (mut calls, mut has_failed) = (std::mem::take(&mut *waiting.lock()), false);
            while let Err(error) = self.write(&calls) {
                if !std::mem::replace(&mut has_failed, true) {
                    let file = self.path.display();
                    tracing::error!(%error, %file, "cannot keep the calls on this disk");
                }
                thread::sleep(READ_EVERY);
                calls.append(&mut waiting.lock());
            }
        }
    }

    fn note(&mut self, name: CallName, call: Arc<Call>, line_bytes: usize) {
        let replaced = self.latest.insert(name, (call, line_bytes as u64));
        self.latest_bytes += line_bytes as u64;
        self.latest_bytes -= replaced.map_or(0, |(_, bytes)| bytes);
    }

    fn write(&mut self, calls: &Calls) -> io::Result<()> {
        let mut text = String::new();
        for (name, call) in calls {
            let line = line(name, call);
            self.note(name.clone(), call.clone(), line.len());
            text += &line;
        }
        let folder = self.path.parent().unwrap_or(&self.path);
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let mut file = OpenOptions::new().create(true).append(true).mode(0o600).open(&self.path)?;
        file.write_all(text.as_bytes())?;
        file.sync_data()?;
        self.compact_if_long();
        Ok(())
    }

    fn compact_if_long(&self) {
        if self.path.metadata().is_ok_and(|it| it.len() > 2 * self.latest_bytes + SLACK_BYTES) {
            let text: String = self.latest.iter().map(|(name, it)| line(name, &it.0)).collect();
            // The longer file serves as well.
            data::replace(&self.path, &text).ok();
        }
    }
}

/// It begins with its line break, so that it never continues a line that was cut short.
fn line(name: &CallName, call: &Call) -> String {
    format!("\n{}", serde_json::json!([name, call]))
}

pub(super) fn read(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => read.map(Some).map_err(|error| cannot_read(path, error)),
    }
}

pub(super) fn cannot_read(path: &Path, error: impl std::error::Error) -> io::Error {
    io::Error::other(format!("cannot read {}: {error}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_changes_of_a_large_record_leave_the_file_small_and_whole() {
        let folder = tempfile::TempDir::new().unwrap();
        let path = folder.path().join("calls.jsonl");
        let mut writer = Writer::open(path.clone()).unwrap();
        for version in 0..50 {
            let name = if version == 0 { "quiet" } else { "busy" }.parse().unwrap();
            let call = Call { version, title: "x".repeat(50_000), ..Call::default() };
            writer.write(&[(name, Arc::new(call))].into()).unwrap();
            assert!(path.metadata().unwrap().len() < 300_000);
        }
        let kept = Writer::open(path).unwrap().latest;
        assert_eq!(Vec::from_iter(kept.values().map(|it| it.0.version)), [49, 0]);
    }
}
