//! Marks the ended takes whose records have changed, so that an event can tell of their recordings.
//!
//! A mark is written in the same transaction as the record. Whoever makes the events removes it.

use panorelay_proto::call::CallName;
use panorelay_proto::recording::{Extent, Key};
use panorelay_proto::unit::TakeId;
use panorelay_store::{Entry, Op};

use crate::keys;
use crate::record::Record;

/// The prefix of the marks. The value of one is the id of the take's recording, if that was known.
pub const PREFIX: &str = "ended/";

/// What a mark says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mark {
    /// The take's call.
    pub call: CallName,
    /// Its number.
    pub take: TakeId,
    /// The id of its recording, which outlasts the take's deletion.
    pub recording: Option<u64>,
}

impl Mark {
    /// Decodes an entry under [`PREFIX`].
    pub fn of(entry: &Entry) -> Option<Self> {
        let Key { call, take, .. } = keys::take_of(&entry.key)?;
        let recording = str::from_utf8(&entry.value).ok().and_then(|it| it.parse().ok());
        Some(Self { call, take, recording })
    }
}

/// Marks a take that is known only by its number.
pub fn mark(call: CallName, take: TakeId) -> Op {
    Op::Put(keys::take(PREFIX, &Key { call, take, camera: None }), Vec::new())
}

/// The mark that a change of a record calls for, if it ends the take or alters one that has ended.
pub(crate) fn mark_change(key: &Key, old: Option<&Record>, new: &Record) -> Option<Op> {
    let outline = |record: &Record| {
        let manifest = record.manifest(key);
        let located = record.progress.copies.on(|_| true).union(record.archived());
        let lost = manifest.saved.without(&located).union(&record.lost_by_archive());
        manifest.is_closed().then(|| (manifest.is_end_presumed(), manifest.saved, lost))
    };
    let is_news = if new.deleted {
        // Any other deletion takes the whole recording, which has no event. A note has.
        let is_told = new.belonging.extent == Some(Extent::Take) || key.call.is_notebook();
        // A tombstone that comes back to a rebuilt catalog may have lost its mark with the old one.
        is_told && old.is_none_or(|it| !it.deleted)
    } else {
        outline(new).is_some_and(|it| old.and_then(outline) != Some(it))
    };
    let recording = new.belonging.visit.map(|it| it.id.to_string()).unwrap_or_default();
    is_news.then(|| Op::Put(keys::take(PREFIX, key), recording.into()))
}
