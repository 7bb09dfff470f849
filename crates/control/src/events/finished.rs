//! Which recordings `recording.finished` tells of, and when. It does no I/O.
//!
//! The catalog marks each ended take whose record changes. The take's recording is then listed, and told of
//! unless its last event says the same.

use std::collections::BTreeMap;

use panorelay_catalog::ended::Mark;
use panorelay_proto::call::CallName;
use panorelay_proto::unit::TakeId;
use panorelay_store::{Entry, MAX_OPS, Op, Revision};

use super::event::FinishedRecording;
use super::ledger::Ledger;
use super::noted::{ListedNote, NoteState};
use super::reports::Row;

/// A take may end before its homes' reports are folded. Its mark waits so many ticks for them.
const TICKS_FOR_REPORTS: u64 = 5;
/// The longest pause between two looks at a recording that has yet to end.
const MAX_PAUSE_TICKS: u64 = 30;
/// So many marks can be removed along with one tick.
const MAX_MARKS: usize = MAX_OPS - 8;

/// A mark of this take is of its call's last recording.
pub const LAST_TAKE: TakeId = TakeId(0);

/// A recording as it is listed.
#[derive(Clone, Debug)]
pub struct Listed {
    /// What its event would say.
    pub recording: FinishedRecording,
    /// Its takes.
    pub takes: Vec<TakeId>,
    /// Whether nothing is adding to it, and its holders answer or have been given up.
    pub is_finished: bool,
    /// Whether a spool has a part of it, so that it may become whole with no change in the catalog.
    pub is_spooled: bool,
}

/// A mark, as it was read before its call was listed.
#[derive(Clone, Debug)]
pub struct Marked {
    key: String,
    revision: Revision,
    mark: Mark,
}

/// Leaves those of a call's recordings that the marks are of.
pub fn keep_marked(listed: &mut Vec<Listed>, marks: &mut [Marked]) {
    for Marked { mark, .. } in marks.iter_mut().filter(|it| it.mark.take == LAST_TAKE) {
        mark.recording = listed.last().map(|it| it.recording.id);
    }
    listed.retain(|listed| marks.iter().any(|mark| mark.is_of(listed)));
}

impl Marked {
    /// Whether it may be of a version of this note.
    pub fn is_of_note(&self, note: &ListedNote) -> bool {
        let is_of_take = self.mark.take.0 == note.state.note.take;
        is_of_take && self.mark.recording.zip(note.visit).is_none_or(|(marked, own)| marked == own)
    }

    fn is_of(&self, listed: &Listed) -> bool {
        self.mark.recording == Some(listed.recording.id) || listed.takes.contains(&self.mark.take)
    }
}

/// What a look at one call has found.
pub struct Finding {
    /// The call's name.
    pub call: CallName,
    /// The marks of its takes that have changed.
    pub marks: Vec<Marked>,
    /// The recordings that those marks are of.
    pub listed: Vec<Listed>,
    /// The last event of each that has had one.
    pub told: BTreeMap<u64, FinishedRecording>,
    /// If the call is a notebook: the marked notes whose last events do not say how they stand.
    pub notes: Vec<NoteState>,
}

impl Finding {
    /// What the keeper is to report, and the removals of the marks that this settles.
    pub fn settle(self, ledger: &Ledger) -> (Option<(CallName, Row)>, Vec<Op>) {
        let Self { call, mut marks, listed, told, notes } = self;
        let mut recordings = Vec::new();
        for listed in listed {
            let is_live = listed.takes.iter().any(|&take| ledger.has_open(&call, take));
            let is_due = listed.is_finished && !is_live;
            if !is_due || listed.is_spooled {
                marks.retain(|it| !it.is_of(&listed));
            }
            if is_due && told.get(&listed.recording.id) != Some(&listed.recording) {
                recordings.push(listed.recording);
            }
        }
        let remove = |Marked { key, revision, .. }| Op::If {
            unchanged: vec![(key.clone(), revision)],
            then: vec![Op::Delete(key)],
            otherwise: Vec::new(),
        };
        let row = (!recordings.is_empty()).then_some(Row::Recorded { until_ms: 0, recordings });
        let row = row.or((!notes.is_empty()).then_some(Row::Noted(notes)));
        (row.map(|row| (call.without_notebook(), row)), marks.into_iter().map(remove).collect())
    }
}

/// When to look at each mark.
#[derive(Default)]
pub struct Schedule {
    /// It counts only the turns in which the ledger had caught up with the relays.
    ticks: u64,
    marks: BTreeMap<String, Waiting>,
    /// The key that the next page of marks follows.
    pub after: Option<String>,
}

struct Waiting {
    revision: Revision,
    since: u64,
    due: u64,
}

impl Schedule {
    /// Takes the page of marks that follows `after`. Returns those to look at now, by call.
    pub fn due(
        &mut self,
        (entries, has_more): (Vec<Entry>, bool),
        ledger: &Ledger,
    ) -> BTreeMap<CallName, Vec<Marked>> {
        let mut due = BTreeMap::<CallName, Vec<Marked>>::new();
        if !ledger.has_caught_up() {
            return due;
        }
        self.ticks += 1;
        let (now, last) = (self.ticks, entries.last().filter(|_| has_more).map(|it| &it.key));
        self.marks.retain(|key, _| {
            let is_in_page = Some(key) > self.after.as_ref() && last.is_none_or(|it| key <= it);
            !is_in_page || entries.binary_search_by(|it| it.key.cmp(key)).is_ok()
        });
        self.after = last.cloned();
        let mut room = MAX_MARKS;
        for entry in entries {
            let Some(mark) = Mark::of(&entry) else { continue };
            let Entry { key, revision, .. } = entry;
            let new = || Waiting { revision, since: now, due: now };
            let waiting = self.marks.entry(key.clone()).or_insert_with(new);
            if waiting.revision != revision {
                *waiting = new();
            }
            let age = now - waiting.since;
            let is_reported = age >= TICKS_FOR_REPORTS || ledger.has_closed(&mark.call, mark.take);
            let is_ripe = is_reported && !ledger.has_open(&mark.call, mark.take);
            if is_ripe && waiting.due <= now && room > 0 {
                room -= 1;
                waiting.due = now + (age / 4).min(MAX_PAUSE_TICKS);
                due.entry(mark.call.clone()).or_default().push(Marked { key, revision, mark });
            }
        }
        due
    }
}
