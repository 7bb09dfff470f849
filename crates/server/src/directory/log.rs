//! How a record is put in the catalog, and in the log of changes that nodes follow.

use std::io;

use panorelay_control::Call;
use panorelay_proto::call::CallName;
use panorelay_store::{Entry, Op, Revision, check_limits};

use super::{CALLS, Directory, HEAD, LOG};
use crate::stored;

/// What the log has in place of a record that does not fit into one request twice.
const POINTER: &[u8] = b"\"large\"";

/// What stores a record. It fails with [`io::ErrorKind::FileTooLarge`] if the catalog would never take that.
fn puts(name: &CallName, call: &Call) -> io::Result<Vec<Op>> {
    let (key, record) = (format!("{CALLS}{name}"), serde_json::to_vec(call)?);
    let with = |logged: &[u8]| {
        let puts = vec![
            Op::Put(key.clone(), record.clone()),
            Op::Put(format!("{LOG}{name}"), logged.into()),
            Op::Put(HEAD.into(), Vec::new()),
        ];
        let room_for_conditions = Op::Get(" ".repeat(1024));
        check_limits(&[&puts[..], &[room_for_conditions]].concat()).is_ok().then_some(puts)
    };
    let why =
        || format!("the record of {name} has {} bytes, which the catalog refuses", record.len());
    let puts = with(&record).or_else(|| with(POINTER));
    puts.ok_or_else(|| io::Error::new(io::ErrorKind::FileTooLarge, why()))
}

/// Whether an entry of the log only says that its record has changed.
pub(super) fn is_pointer(entry: &Entry) -> bool {
    entry.value == POINTER
}

impl Directory {
    /// Stores a record in place of the one with this revision. Returns whether that was still there.
    pub(super) async fn write(
        &self,
        name: &CallName,
        call: Call,
        replaces: Revision,
    ) -> io::Result<bool> {
        let (key, puts) = (format!("{CALLS}{name}"), puts(name, &call)?);
        let revision = stored::swap(&self.store, (key, replaces), puts).await?;
        Ok(revision.map(|_| self.absorb(name, call)).is_some())
    }

    /// These entries of the log, with the record in place of each pointer.
    pub(super) async fn follow_pointers(&self, mut entries: Vec<Entry>) -> io::Result<Vec<Entry>> {
        for pointer in Vec::from_iter(entries.extract_if(.., |it| is_pointer(it))) {
            entries.extend(stored::get(&self.store, &pointer.key.replacen(LOG, CALLS, 1)).await?);
        }
        Ok(entries)
    }
}
