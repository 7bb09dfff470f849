//! Waiting until the archives have erased a take that relays have deleted.

use std::collections::BTreeMap;

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Manifest, Mirrored, ReplicaStatus};
use panorelay_proto::units::{Time, TimeDelta};

/// How long a deletion waits for a relay to erase the take from the archive.
const ERASE_TIMEOUT: TimeDelta = TimeDelta::ms(20_000);

/// What the deletion of one take still waits for, and until when.
#[derive(Debug, Default)]
pub(super) struct Erasure {
    /// Any archive, since the listing has shown that there is one.
    expected: Option<Time>,
    /// The archive that some relay relies on. The entry may have another, or none.
    relied_on: Option<Time>,
    /// Whether that has erased the take.
    is_erased: bool,
    /// The relays that have yet to erase it from archives that they do not rely on.
    mirrors: BTreeMap<RelayId, Time>,
}

impl Erasure {
    pub fn new(now: Time, has_archive: bool) -> Self {
        Self { expected: has_archive.then(|| now + ERASE_TIMEOUT), ..Self::default() }
    }

    /// Takes in the status of a relay that has synced the tombstone.
    pub fn on_status(&mut self, now: Time, status: &ReplicaStatus) {
        if status.awaits_archive {
            self.relied_on.get_or_insert(now + ERASE_TIMEOUT);
        }
        if status.owes_archive {
            self.mirrors.entry(status.relay).or_insert(now + ERASE_TIMEOUT);
        } else {
            self.mirrors.remove(&status.relay);
        }
    }

    pub fn on_manifest(&mut self, Manifest { archived, .. }: &Manifest) {
        self.is_erased |= archived.erased;
        self.expected
            .take_if(|_| archived.mirror == Mirrored::Erased && archived.frames.is_empty());
    }

    /// None if it waits for nothing.
    pub fn deadline(&self) -> Option<Time> {
        let shared = self.expected.max(self.relied_on).filter(|_| !self.is_erased);
        shared.max(self.mirrors.values().copied().max())
    }
}
