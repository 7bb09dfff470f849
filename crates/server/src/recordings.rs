//! Recordings as people think of them: one visit, however many takes it had.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use panorelay_node::clock;
use panorelay_node::recording::{Findings, operate};
use panorelay_node::tls::Trust;
use panorelay_proto::call::CallName;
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
    /// The first take's number, which is its camera's date in milliseconds since 1970.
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
    /// Whether every frame that was saved is within reach.
    pub whole: bool,
    /// How many frames its takes have settled. It grows whenever the recording does.
    #[serde(skip)]
    pub settled: u64,
    /// For how long all its cameras have surely been gone, and those that have not ended their takes.
    #[serde(skip)]
    quiet: Duration,
    #[serde(skip)]
    open_quiet: Option<Duration>,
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
        let mut recordings = Default::default();
        for finding in self.start(None, None, Task::List)? {
            if let Finding::Listed(listing) = finding? {
                if listing.may_be_partial() {
                    return Err(io::Error::other("too few relays answered to know them all"));
                }
                recordings = (group(&listing, clock::calendar_ms()), listing.may_hide_takes());
            }
        }
        Ok(recordings)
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
    pub fn delete(&self, recording: &Recording) -> io::Result<()> {
        let delete = |&take: &TakeId| {
            let mut findings =
                self.start(Some(recording.call.clone()), Some(take), Task::Delete)?;
            findings.try_for_each(|finding| finding.map(drop))
        };
        let outcomes: Vec<_> = recording.takes.iter().map(delete).collect();
        outcomes.into_iter().collect()
    }

    /// Erases those that ended longer than `keep` ago, and returns them.
    pub fn expire(&self, keep: Duration) -> io::Result<Vec<Recording>> {
        let mut expired = self.list()?;
        expired.retain(|recording| recording.is_expired(keep));
        expired.iter().try_for_each(|recording| self.delete(recording))?;
        Ok(expired)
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

    fn is_expired(&self, keep: Duration) -> bool {
        self.ended && self.quiet > keep
    }

    fn of(listing: &Listing, copies: &Copies, own_ms: u64) -> Self {
        let (account, manifest) = (listing.expected(copies), &copies.manifest);
        let Age { began_ms, end_ms, quiet, is_over } = listing.age(copies, own_ms);
        Self {
            call: manifest.call.clone(),
            id: manifest.take.id.0,
            takes: vec![manifest.take.id],
            began_ms,
            end_ms,
            seconds: account.present.len() as f64 / manifest.take.fps,
            ended: is_over,
            whole: account.is_whole(),
            settled: manifest.settled.into(),
            quiet,
            open_quiet: (!is_over).then_some(quiet),
        }
    }

    fn add(&mut self, next: Self) {
        self.id = self.id.min(next.id);
        self.takes.extend(next.takes);
        self.takes.sort_unstable();
        self.end_ms = self.end_ms.max(next.end_ms);
        self.seconds += next.seconds;
        self.ended &= next.ended;
        self.whole &= next.whole;
        self.settled += next.settled;
        self.quiet = self.quiet.min(next.quiet);
        self.open_quiet = self.open_quiet.into_iter().chain(next.open_quiet).min();
    }
}
