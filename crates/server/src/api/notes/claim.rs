//! Lets one change of a note go ahead at a time, on whichever relays they are asked for.
//!
//! A change takes the note's claim, reads the note, saves a version, and gives the claim back. It is confirmed only if
//! it has held the claim throughout. A claim that stands still is taken over, and any is lost with the catalog. Its
//! former holder may yet save a version, which the next [outranks](panorelay_reader::Notebook::next_number).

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
                let put = vec![Op::Put(key.clone(), Vec::new())];
                if let Some(revision) = stored::swap(store, (key.clone(), revision), put).await? {
                    return Ok(Self { store: store.clone(), key, revision });
                }
            }
            sleep(POLL).await;
        }
        Err(io::Error::other("others are changing the note: try again"))
    }

    /// Keeps it for longer. Fails if it has been taken over.
    pub async fn renew(&mut self) -> io::Result<()> {
        self.write(Op::Put(self.key.clone(), Vec::new())).await
    }

    /// Gives it back. Fails if it has been taken over.
    pub async fn release(mut self) -> io::Result<()> {
        self.write(Op::Delete(self.key.clone())).await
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
