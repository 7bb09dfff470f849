//! Lets one change of a note go ahead at a time, on whichever relays they are asked for.
//!
//! A change takes the note's claim, reads the note, reserves a version's number, saves that version, and gives the
//! claim back. It is confirmed only if it has held the claim throughout. A claim that stands still is taken over. Its
//! former holder may yet save what it has reserved, so the new one saves a higher number.

use std::io;
use std::time::Duration;

use panorelay_node::store::StoreClient;
use panorelay_proto::call::CallName;
use panorelay_proto::note::NoteId;
use panorelay_store::{Op, Revision};
use tokio::time::{Instant, sleep};

use crate::stored;

/// How long a claim stands still before it is taken over. Too short a time would only cost its holder a retry.
const LAPSE: Duration = Duration::from_secs(10);
/// How long a change waits for its turn.
const PATIENCE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(100);

pub struct Claim {
    store: StoreClient,
    key: String,
    revision: Revision,
    /// The highest number that this holder or an earlier one may be saving, or zero.
    reserved: u64,
}

impl Claim {
    pub async fn take(store: &StoreClient, call: &CallName, id: NoteId) -> io::Result<Self> {
        let (key, began) = (format!("note-claims/{call}/{id}"), Instant::now());
        let (mut seen, mut seen_since) = (Revision::ABSENT, began);
        while began.elapsed() < PATIENCE {
            let entry = stored::get(store, &key).await?;
            let revision = stored::revision(entry.as_ref());
            if revision != seen {
                (seen, seen_since) = (revision, Instant::now());
            }
            if entry.is_none() || seen_since.elapsed() >= LAPSE {
                let reserved = stored::value(entry.as_ref())?.unwrap_or(0);
                let put = vec![stored::put(&key, &reserved)];
                if let Some(revision) = stored::swap(store, (key.clone(), revision), put).await? {
                    return Ok(Self { store: store.clone(), key, revision, reserved });
                }
            }
            sleep(POLL).await;
        }
        Err(io::Error::other("others are changing the note: try again"))
    }

    /// Whether nothing that is being saved can replace the version with this number.
    pub fn is_settled(&self, standing: u64) -> bool {
        self.reserved <= standing
    }

    /// The number of the version that is to replace this one.
    pub async fn reserve(&mut self, standing: u64) -> io::Result<u64> {
        self.reserved = self.reserved.max(standing) + 1;
        self.write(stored::put(&self.key, &self.reserved)).await?;
        Ok(self.reserved)
    }

    /// Gives the claim back, unless the next change must know of its number. Fails if it has been taken over.
    pub async fn release(mut self, standing: u64) -> io::Result<()> {
        if self.is_settled(standing) {
            self.write(Op::Delete(self.key.clone())).await?;
        }
        Ok(())
    }

    async fn write(&mut self, op: Op) -> io::Result<()> {
        let swapped =
            stored::swap(&self.store, (self.key.clone(), self.revision), vec![op]).await?;
        self.revision = swapped.ok_or_else(overtaken)?;
        Ok(())
    }
}

pub fn overtaken() -> io::Error {
    io::Error::other("another change of the note has overtaken this one: try again")
}
