//! Recordings as people think of them: one visit, however many takes it had.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use panorelay_node::recording::{Findings, operate};
use panorelay_node::tls::Trust;
use panorelay_proto::call::CallName;
use panorelay_proto::unit::TakeId;
use panorelay_recorder::{Account, Finding, Request, Task};
use serde::Serialize;

/// Takes of one call that are no further apart than this are one recording.
const MAX_PAUSE_MS: u64 = 5 * 60_000;

/// A run of a call's takes.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Recording {
    /// The call.
    pub call: CallName,
    /// The first take's number, which is when it began, in milliseconds since 1970.
    pub id: u64,
    /// All its takes, oldest first.
    pub takes: Vec<TakeId>,
    /// About when its last frame was captured, in milliseconds since 1970.
    pub end_ms: u64,
    /// How long it plays for.
    pub seconds: f64,
    /// Whether its camera has finished.
    pub ended: bool,
    /// Whether every frame that was saved is within reach.
    pub whole: bool,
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
        let mut recordings = Vec::new();
        for finding in self.start(None, None, Task::List)? {
            if let Finding::Listed(listing) = finding? {
                for copies in listing.kept() {
                    add_take(&mut recordings, &listing.expected(copies));
                }
            }
        }
        recordings.sort_by_key(|recording| std::cmp::Reverse(recording.id));
        Ok(recordings)
    }

    /// Erases one for good.
    pub fn delete(&self, recording: &Recording) -> io::Result<()> {
        for &take in &recording.takes {
            for finding in self.start(Some(recording.call.clone()), Some(take), Task::Delete)? {
                finding?;
            }
        }
        Ok(())
    }

    /// Erases those that ended longer than `keep` ago, and returns them.
    pub fn expire(&self, keep: Duration) -> io::Result<Vec<Recording>> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let mut expired = self.list()?;
        expired
            .retain(|it| it.ended && Duration::from_millis(it.end_ms).saturating_add(keep) < now);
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
        operate(Request { entries, token, call, take, task }, self.trust.clone())
    }
}

/// Adds a take to the last recording or starts another. Takes must come by call, and then by age.
fn add_take(recordings: &mut Vec<Recording>, account: &Account) {
    let (manifest, take) = (&account.manifest, &account.manifest.take);
    let captured_ms = (f64::from(manifest.settled) / take.fps * 1000.0) as u64;
    let next = Recording {
        call: manifest.call.clone(),
        id: take.id.0,
        takes: vec![take.id],
        end_ms: take.id.0 + captured_ms,
        seconds: account.present.len() as f64 / take.fps,
        ended: manifest.is_closed(),
        whole: account.is_whole(),
    };
    match recordings.last_mut() {
        Some(last) if last.call == next.call && next.id <= last.end_ms + MAX_PAUSE_MS => {
            last.takes.push(take.id);
            last.seconds += next.seconds;
            last.whole &= next.whole;
            (last.end_ms, last.ended) = (next.end_ms, next.ended);
        }
        _ => recordings.push(next),
    }
}
