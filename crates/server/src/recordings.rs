//! Recordings as people think of them: one visit, however many takes it had.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use panorelay_node::clock;
use panorelay_node::recording::{Findings, operate};
use panorelay_node::tls::Trust;
use panorelay_proto::call::CallName;
use panorelay_proto::recording::{ArchiveAnswer, ArchiveReport};
use panorelay_proto::unit::TakeId;
use panorelay_recorder::{Age, Copies, Finding, Listing, Request, Task};
use serde::Serialize;

/// Takes of one call that are no further apart than this are one recording.
const MAX_PAUSE_MS: u64 = 5 * 60_000;

/// A run of a call's takes.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Recording {
    /// The call.
    pub call: CallName,
    /// The lowest of its takes' numbers, which is its camera's date in milliseconds since 1970.
    pub id: u64,
    /// All its takes, oldest first.
    pub takes: Vec<TakeId>,
    /// When it began by the relays' calendars, in milliseconds since 1970.
    pub began_ms: u64,
    /// About when its last frame was captured, likewise.
    pub end_ms: u64,
    /// How long it plays for.
    pub seconds: f64,
    /// Whether every take is over.
    pub ended: bool,
    /// Whether every frame that was saved is known to be within reach.
    pub whole: bool,
    /// Why it may have takes that are not listed.
    #[serde(skip)]
    pub doubt: Option<String>,
    /// How many frames its takes have settled. It grows whenever the recording does.
    #[serde(skip)]
    pub settled: u64,
    /// For how long all its cameras have surely been gone, and those that have not ended their takes.
    #[serde(skip)]
    quiet: Duration,
    #[serde(skip)]
    open_quiet: Option<Duration>,
    /// The takes that are not over, though their cameras have long been gone.
    #[serde(skip)]
    stuck: Vec<TakeId>,
}

/// The recordings of a cluster. Every method blocks until the relays have answered.
#[derive(Clone)]
pub struct Recordings {
    /// Addresses of any relays.
    pub entries: Vec<SocketAddr>,
    /// Which relays to believe.
    pub trust: Trust,
    /// What gives the right to read them, or to delete them.
    pub token: String,
}

impl Recordings {
    /// All of them, newest first.
    pub fn list(&self) -> io::Result<Vec<Recording>> {
        Ok(self.list_with_doubt()?.0)
    }

    /// The same, and whether there may be more, as when the archive is down or damaged.
    pub fn list_with_doubt(&self) -> io::Result<(Vec<Recording>, bool)> {
        let listing = self.listing()?;
        Ok((group(&listing, clock::calendar_ms()), listing.may_hide_takes()))
    }

    fn listing(&self) -> io::Result<Listing> {
        let mut listed = Listing::default();
        for finding in self.start(None, None, Task::List)? {
            if let Finding::Listed(listing) = finding? {
                if listing.may_be_partial() {
                    return Err(io::Error::other("too few relays answered to know them all"));
                }
                listed = listing;
            }
        }
        Ok(listed)
    }

    /// The takes of a call that have been deleted.
    pub fn deleted(&self, call: &CallName) -> io::Result<Vec<TakeId>> {
        let mut deleted = Vec::new();
        for finding in self.start(Some(call.clone()), None, Task::List)? {
            if let Finding::Listed(listing) = finding? {
                let manifests = listing.takes.values().map(|copies| &copies.manifest);
                deleted.extend(manifests.filter(|it| it.deleted).map(|it| it.take.id));
            }
        }
        Ok(deleted)
    }

    /// Erases one for good. Every take is tried, since the rest would be listed under another id.
    /// It fails afterwards if there may be more.
    pub fn delete(&self, recording: &Recording) -> io::Result<()> {
        let delete = |&take: &TakeId| self.delete_take(&recording.call, take);
        let outcomes: Vec<_> = recording.takes.iter().map(delete).collect();
        outcomes.into_iter().collect::<io::Result<()>>()?;
        let left = |why| io::Error::other(format!("it is deleted, but a part may be left: {why}"));
        recording.doubt.as_ref().map(left).map_or(Ok(()), Err)
    }

    fn delete_take(&self, call: &CallName, take: TakeId) -> io::Result<()> {
        let mut findings = self.start(Some(call.clone()), Some(take), Task::Delete)?;
        findings.try_for_each(|finding| finding.map(drop))
    }

    /// Erases those that ended longer than `keep` ago, and tells `on_deleted` of each take. It fails
    /// afterwards if any that is so old may be left.
    pub fn expire(
        &self,
        keep: Duration,
        on_deleted: impl FnMut(&Recording, TakeId),
    ) -> io::Result<()> {
        let listing = self.listing()?;
        let mut recordings = group(&listing, clock::calendar_ms());
        // A take that is not listed may be the latest of its visit.
        recordings.retain(|recording| archive_doubt(&listing, Some(&recording.call)).is_none());
        let delete = |call: &CallName, take| self.delete_take(call, take);
        let mut problems = expire(&recordings, keep, delete, on_deleted);
        problems
            .extend(doubt(&listing, None).map(|why| format!("old recordings may be left: {why}")));
        if problems.is_empty() { Ok(()) } else { Err(io::Error::other(problems.join("; "))) }
    }

    fn start(
        &self,
        call: Option<CallName>,
        take: Option<TakeId>,
        task: Task,
    ) -> io::Result<Findings> {
        let (entries, token) = (self.entries.clone(), self.token.clone());
        operate(Request { entries, token, call, take, camera: None, task }, self.trust.clone())
    }
}

/// Erases each take of the recordings that have expired. Returns why any that are so old are left.
fn expire(
    recordings: &[Recording],
    keep: Duration,
    mut delete: impl FnMut(&CallName, TakeId) -> io::Result<()>,
    mut on_deleted: impl FnMut(&Recording, TakeId),
) -> Vec<String> {
    let mut problems = Vec::new();
    for recording in recordings.iter().filter(|recording| recording.quiet > keep) {
        let call = &recording.call;
        problems.extend(recording.stuck.iter().map(|TakeId(take)| {
            format!(
                "the visit of {call} take {take} is kept, since no relay can say when that take ended: \
                 if its camera is gone, erase it with `recording delete {call} --take {take}`"
            )
        }));
        for &take in recording.takes.iter().filter(|_| recording.ended) {
            match delete(call, take) {
                Ok(()) => on_deleted(recording, take),
                Err(error) => problems.push(format!("{call} take {}: {error}", take.0)),
            }
        }
    }
    problems
}

/// Why a listing to which the relays have answered may lack takes of one call, or of any.
fn doubt(listing: &Listing, call: Option<&CallName>) -> Option<String> {
    let unshared = || "no other relay uses the archive of the one that was asked".into();
    archive_doubt(listing, call).or_else(|| listing.has_other_archives.then(unshared))
}

/// The same, for the archive that was asked. Nothing shows which visit a damaged take is of.
fn archive_doubt(listing: &Listing, call: Option<&CallName>) -> Option<String> {
    if listing.archive == ArchiveAnswer::Silent {
        return Some("the archive did not answer".into());
    }
    // Only so many are named, and the rest may be of any call.
    let call = call.filter(|_| listing.damaged.len() < ArchiveReport::MAX_DAMAGED);
    let damaged = listing.damaged.iter().filter(|key| call.is_none_or(|call| key.call == *call));
    let damaged = Vec::from_iter(damaged.map(ToString::to_string)).join(", ");
    (!damaged.is_empty()).then(|| format!("every manifest in the archive is damaged of {damaged}"))
}

/// Groups a listing's takes into recordings, newest first. `own_ms` is this machine's calendar.
fn group(listing: &Listing, own_ms: u64) -> Vec<Recording> {
    let mut takes: Vec<_> = listing.kept().map(|it| Recording::of(listing, it, own_ms)).collect();
    takes.sort_by_key(|take| (take.call.clone(), take.began_ms));
    let mut recordings = Vec::<Recording>::new();
    for next in takes {
        let follows = |last: &&mut Recording| {
            last.call == next.call && next.began_ms <= last.end_ms.saturating_add(MAX_PAUSE_MS)
        };
        match recordings.last_mut().filter(follows) {
            Some(last) => last.add(next),
            None => recordings.push(next),
        }
    }
    recordings.sort_by_key(|recording| std::cmp::Reverse(recording.began_ms));
    recordings
}

impl Recording {
    /// Whether a camera that has not ended its take was heard within this time.
    pub fn is_being_made(&self, within: Duration) -> bool {
        self.open_quiet.is_some_and(|quiet| quiet < within)
    }

    fn of(listing: &Listing, copies: &Copies, own_ms: u64) -> Self {
        let (account, manifest) = (listing.expected(copies), &copies.manifest);
        let Age { began_ms, end_ms, quiet, is_over, is_stuck } = listing.age(copies, own_ms);
        let doubt = doubt(listing, Some(&manifest.call));
        Self {
            call: manifest.call.clone(),
            id: manifest.take.id.0,
            takes: vec![manifest.take.id],
            began_ms,
            end_ms,
            seconds: account.present.len() as f64 / manifest.take.fps,
            ended: is_over,
            whole: account.is_whole() && doubt.is_none(),
            doubt,
            settled: manifest.settled.into(),
            quiet,
            open_quiet: (!is_over).then_some(quiet),
            stuck: Vec::from_iter(is_stuck.then_some(manifest.take.id)),
        }
    }

    fn add(&mut self, next: Self) {
        self.id = self.id.min(next.id);
        self.takes.extend(next.takes);
        self.takes.sort();
        self.stuck.extend(next.stuck);
        self.end_ms = self.end_ms.max(next.end_ms);
        self.seconds += next.seconds;
        self.ended &= next.ended;
        self.whole &= next.whole;
        self.settled += next.settled;
        self.quiet = self.quiet.min(next.quiet);
        self.open_quiet = self.open_quiet.into_iter().chain(next.open_quiet).min();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A take that ended a minute ago.
    fn take(id: u64) -> Recording {
        Recording {
            call: "hall".parse().unwrap(),
            id,
            takes: vec![TakeId(id)],
            began_ms: 0,
            end_ms: 0,
            seconds: 1.0,
            ended: true,
            whole: true,
            doubt: None,
            settled: 1,
            quiet: Duration::from_secs(60),
            open_quiet: None,
            stuck: Vec::new(),
        }
    }

    /// The takes that are said to be deleted if take 2 cannot be, and the problems.
    fn expired(recordings: &[Recording], keep_s: u64) -> (Vec<u64>, Vec<String>) {
        let mut deleted = Vec::new();
        let delete = |_: &CallName, TakeId(take)| match take {
            2 => Err(io::Error::other("no")),
            _ => Ok(()),
        };
        let keep = Duration::from_secs(keep_s);
        let problems = expire(recordings, keep, delete, |_, take| deleted.push(take.0));
        (deleted, problems)
    }

    #[test]
    fn a_visits_takes_are_in_order_although_relays_saw_the_later_one_first() {
        let mut visit = take(9);
        visit.add(take(5));
        assert_eq!(visit.takes, [TakeId(5), TakeId(9)]);
    }

    #[test]
    fn expiry_goes_on_after_an_error_and_names_all_that_it_has_deleted() {
        let mut visit = take(1);
        visit.add(take(2));
        assert_eq!(expired(&[visit, take(3)], 10), (vec![1, 3], vec!["hall take 2: no".into()]));
    }

    #[test]
    fn expiry_keeps_and_names_an_old_visit_with_a_take_that_nobody_can_end() {
        let mut visit = take(3);
        visit.add(Recording { ended: false, stuck: vec![TakeId(4)], ..take(4) });
        let visits = [visit, Recording { ended: false, ..take(5) }];
        assert_eq!(expired(&visits, 100), (vec![], vec![]));
        let (deleted, problems) = expired(&visits, 10);
        assert!(deleted.is_empty());
        assert!(
            matches!(&problems[..], [it] if it.contains("delete hall --take 4")),
            "{problems:?}"
        );
    }
}
