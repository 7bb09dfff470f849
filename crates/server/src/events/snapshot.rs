//! Where the ledger's snapshot is: in the catalog while it is small, and otherwise in the archive.
//!
//! The catalog also takes a large one while the archive is down. Whoever cannot read one there says that it is
//! *wanted*, and the keeper or a relay that has a copy then puts it in the catalog.

use std::cmp::Ordering;
use std::io;
use std::time::Duration;

use panorelay_control::events::ledger::Ledger;
use panorelay_node::store::StoreClient;
use panorelay_store::{MAX_REQUEST_BYTES, Op};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::archive::EventArchive;
use super::host::blocking;
use super::lease::Lease;
use super::packing::pack;
use crate::stored;

pub const SNAPSHOT: &str = "ledger/snapshot";
/// The name of a snapshot that someone could not read in the archive.
const WANTED: &str = "ledger/wanted";
const LEDGERS: &str = "ledgers";
/// How long the archive is given. Events wait for a read, and only the removal of reports waits for a write.
const READ_TIMEOUT: Duration = Duration::from_secs(4);
const WRITE_TIMEOUT: Duration = Duration::from_secs(20);

/// The value of [`SNAPSHOT`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Snapshot {
    /// Which of two sets of keys has its parts, and how many they are.
    is_second: bool,
    parts: usize,
    /// Its name in the archive, if it is there instead.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    archived: Option<String>,
    /// The key of the last report that it includes.
    pub through: String,
}

/// A ledger that is ready to become the snapshot.
pub struct Packed {
    pub bytes: Vec<u8>,
    /// Names sort as the ledgers follow each other, and end with a digest.
    name: String,
    is_archived: bool,
}

impl Packed {
    pub fn new(bytes: Vec<u8>, (now_ms, ticks): (u64, u64)) -> Self {
        let name = format!("{now_ms:020}-{ticks:020}-{}", digest(&bytes));
        Self { bytes, name, is_archived: false }
    }

    /// Encodes a ledger, and puts it in the archive if it is large and that takes it.
    pub async fn of(ledger: Ledger, archive: Option<EventArchive>) -> io::Result<Self> {
        let encode = move || Ok(Self::new(pack(serde_json::to_vec(&ledger)?), ledger.progress()));
        let mut packed = blocking(encode).await?;
        if let Some(archive) = archive.filter(|it| packed.bytes.len() > it.snapshot_bytes)
            && archive.objects.is_writable().await
        {
            let object = (format!("{LEDGERS}/{}", packed.name), packed.bytes.clone());
            let written = timeout(WRITE_TIMEOUT, archive.objects.write(vec![object])).await;
            packed.is_archived = matches!(written, Ok(Ok(())));
        }
        Ok(packed)
    }
}

impl Snapshot {
    pub async fn read(store: &StoreClient) -> io::Result<Self> {
        Ok(stored::value(stored::get(store, SNAPSHOT).await?.as_ref())?.unwrap_or_default())
    }

    pub fn exists(&self) -> bool {
        self.parts > 0 || self.archived.is_some()
    }

    pub fn is_archived(&self) -> bool {
        self.archived.is_some()
    }

    /// Whether it is the same as `other`, or from before or after it. That is known only of one in the archive, and not
    /// of two that differ although they have had the same reports.
    pub fn compare(&self, other: &Packed) -> Option<Ordering> {
        let name = self.archived.as_ref()?;
        let order = progress_of(name).cmp(progress_of(&other.name));
        (order.is_ne() || *name == other.name).then_some(order)
    }

    /// Whether it is in the archive, and is this packed ledger.
    pub fn has_bytes(&self, bytes: &[u8]) -> bool {
        self.archived.as_ref().is_some_and(|name| name.ends_with(&digest(bytes)))
    }

    /// The keys of its parts, in order.
    fn keys(&self) -> Vec<String> {
        (0..self.parts)
            .map(|part| format!("{SNAPSHOT}/{}/{part}", u8::from(self.is_second)))
            .collect()
    }

    /// Its packed ledger, which is empty if there is none. The error is `NotFound` if the archive has lost it.
    pub async fn bytes(&self, store: &StoreClient, archive: &EventArchive) -> io::Result<Vec<u8>> {
        let Some(name) = &self.archived else {
            let mut bytes = Vec::new();
            for key in self.keys() {
                bytes.extend(stored::get(store, &key).await?.into_iter().flat_map(|it| it.value));
            }
            return Ok(bytes);
        };
        let read = timeout(READ_TIMEOUT, archive.objects.read(format!("{LEDGERS}/{name}"))).await;
        let error = match read.unwrap_or_else(|late| Err(late.into())) {
            Ok(Some(bytes)) if self.has_bytes(&bytes) => return Ok(bytes),
            Ok(_) => io::Error::new(io::ErrorKind::NotFound, "the archive has lost the ledger"),
            Err(error) => {
                io::Error::other(format!("cannot read the ledger in the archive: {error}"))
            }
        };
        stored::write(store, stored::put(WANTED, name)).await?;
        Err(error)
    }

    /// Whether someone waits for it to be put in the catalog.
    pub async fn is_wanted(&self, store: &StoreClient) -> io::Result<bool> {
        if self.archived.is_none() {
            return Ok(false);
        }
        Ok(stored::value(stored::get(store, WANTED).await?.as_ref()).ok()
            == Some(self.archived.clone()))
    }

    /// Makes a ledger the snapshot, which includes the reports up to the key `through`.
    pub async fn replace(
        &mut self,
        (store, archive): (&StoreClient, &EventArchive),
        lease: &mut Lease,
        packed: &Packed,
        through: String,
    ) -> io::Result<()> {
        let in_catalog = if packed.is_archived { &[] } else { &packed.bytes[..] };
        let parts = in_catalog.chunks(MAX_REQUEST_BYTES / 2);
        let archived = packed.is_archived.then(|| packed.name.clone());
        let new = Self { is_second: !self.is_second, parts: parts.len(), archived, through };
        for (key, part) in new.keys().into_iter().zip(parts) {
            lease.write_all(store, vec![Op::Put(key, part.into())]).await?;
        }
        lease.write(store, vec![stored::put(SNAPSHOT, &new)]).await?;
        let old = std::mem::replace(self, new);
        if old.archived.is_some() || packed.is_archived {
            // What a failure leaves goes with the next snapshot.
            tokio::spawn(remove_before(archive.clone(), packed.name.clone()));
        }
        lease.write_all(store, old.keys().into_iter().map(Op::Delete).collect()).await
    }
}

/// The part of a name by which ledgers sort.
fn progress_of(name: &str) -> &str {
    name.rsplit_once('-').map_or(name, |(progress, _)| progress)
}

fn digest(bytes: &[u8]) -> String {
    format!("{:.32}", blake3::hash(bytes).to_hex())
}

async fn remove_before(archive: EventArchive, name: String) -> io::Result<()> {
    let earlier = archive
        .objects
        .list(LEDGERS.into())
        .await?
        .into_iter()
        .filter(|it| progress_of(it) < progress_of(&name));
    archive.objects.remove(earlier.map(|it| format!("{LEDGERS}/{it}")).collect()).await
}
