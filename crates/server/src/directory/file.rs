//! The calls on a node's own disk, for a restart while the catalog is down or lost.
//!
//! Each line is a JSON array of a name and a record, and a later line replaces an earlier one.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;

use panorelay_node::keys::{READ_EVERY, signed_part};
use panorelay_proto::access::Withdrawal;
use panorelay_proto::call::CallName;
use serde::Deserialize;

use crate::call::{Call, ClosedBy, Closure};
use crate::data;

/// Writes on a thread of its own, so that a disk that hangs holds up no revocation.
pub(super) struct CallFile(mpsc::Sender<String>);

impl CallFile {
    /// Returns the file and its calls. It is made only once there is a call.
    pub fn open(path: PathBuf) -> io::Result<(Self, BTreeMap<CallName, Call>)> {
        let bytes = read(&path)?.unwrap_or_default();
        let lines = Vec::from_iter(bytes.split(|&byte| byte == b'\n').filter(|it| !it.is_empty()));
        // A line that a crash has cut short is read from the catalog again.
        let calls: BTreeMap<_, _> =
            lines.iter().flat_map(|it| serde_json::from_slice(it)).collect();
        if lines.len() > 2 * calls.len() {
            let text: String = calls.iter().map(|(name, call)| line(name, call)).collect();
            // The longer file serves as well.
            data::replace(&path, &text).ok();
        }
        let (sender, lines) = mpsc::channel();
        thread::Builder::new().name("calls".into()).spawn(move || write_all(&path, &lines))?;
        Ok((Self(sender), calls))
    }

    pub fn append(&self, name: &CallName, call: &Call) {
        self.0.send(line(name, call)).ok();
    }
}

/// It begins with its line break, so that it never continues a line that was cut short.
fn line(name: &CallName, call: &Call) -> String {
    format!("\n{}", serde_json::json!([name, call]))
}

fn write_all(path: &Path, lines: &mpsc::Receiver<String>) {
    while let Ok(mut text) = lines.recv() {
        text.extend(lines.try_iter());
        let Err(error) = append(path, &text) else { continue };
        tracing::error!(%error, file = %path.display(), "cannot keep the calls on this disk");
        while append(path, &text).is_err() {
            thread::sleep(READ_EVERY);
        }
    }
}

fn append(path: &Path, text: &str) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path.parent().unwrap_or(path))?;
    let mut file = OpenOptions::new().create(true).append(true).mode(0o600).open(path)?;
    file.write_all(text.as_bytes())?;
    file.sync_data()
}

fn read(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => read.map(Some).map_err(|error| cannot_read(path, error)),
    }
}

fn cannot_read(path: &Path, error: impl std::error::Error) -> io::Error {
    io::Error::other(format!("cannot read {}: {error}", path.display()))
}

/// A call in `calls.json`, where `serve` kept them before there was a catalog.
#[derive(Deserialize)]
struct EarlierCall {
    /// The fields that have kept their names. Its tokens are whole.
    #[serde(flatten)]
    call: Call,
    #[serde(default)]
    former_tokens: Vec<String>,
    #[serde(default)]
    deleted: bool,
    closed_by: Option<ClosedBy>,
}

/// The calls of such a file. They have version 0, so any change since then outranks them.
pub(super) fn read_earlier(path: &Path) -> io::Result<impl Iterator<Item = (CallName, Call)>> {
    let calls = read(path)?.map(|json| serde_json::from_slice(&json)).transpose();
    let calls: Option<BTreeMap<_, EarlierCall>> = calls.map_err(|why| cannot_read(path, why))?;
    Ok(calls.into_iter().flatten().map(|(name, earlier)| {
        let EarlierCall { mut call, former_tokens, deleted, closed_by } = earlier;
        for token in [&mut call.viewer_token, &mut call.guide_token] {
            token.truncate(signed_part(token).len());
        }
        for token in &former_tokens {
            call.rules.withdraw(signed_part(token), Withdrawal::Replaced);
        }
        (call.rules.deleted, call.salts) = (deleted, vec![0]);
        call.closure = closed_by.map(|by| Closure { by, opened_ms: u64::MAX });
        (name, call)
    }))
}
