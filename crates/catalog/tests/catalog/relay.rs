//! A relay with a real catalog, and a disk that holds only frames' numbers.

use std::collections::BTreeMap;
use std::ops::Bound;

use panorelay_catalog::{Catalog, Config, Inventory, Stored};
use panorelay_proto::member::Member;
use panorelay_proto::recording::{DiskId, FrameSet, Key, Manifest};
use panorelay_proto::units::Time;
use panorelay_store::Reply;

#[derive(Clone, Default)]
pub struct Disk {
    pub id: DiskId,
    pub takes: BTreeMap<Key, Stored>,
    /// Takes that it cannot read at present.
    pub hidden: BTreeMap<Key, Stored>,
    pub memory: Vec<u8>,
    pub is_new: bool,
}

impl Disk {
    pub fn new(id: u64) -> Self {
        Self { id: DiskId(id), is_new: true, ..Self::default() }
    }

    /// Makes all its takes unreadable, or readable again.
    pub fn toggle_reads(&mut self) {
        std::mem::swap(&mut self.takes, &mut self.hidden);
    }

    pub fn frames(&self, key: &Key) -> FrameSet {
        self.takes.get(key).map(|stored| stored.frames.clone()).unwrap_or_default()
    }

    pub fn write(&mut self, manifest: &Manifest, frames: &FrameSet) {
        let new = || Stored {
            manifest: manifest.clone(),
            frames: FrameSet::default(),
            unreadable: FrameSet::default(),
            awaits_tombstone: false,
        };
        let stored = self.takes.entry(manifest.key()).or_insert_with(new);
        stored.manifest.merge(manifest);
        stored.frames.add(frames);
        if stored.manifest.deleted {
            stored.frames = FrameSet::default();
        }
    }
}

impl Inventory for Disk {
    fn stored(&self, key: &Key) -> Option<Stored> {
        self.takes.get(key).cloned()
    }

    fn key_after(&self, after: Option<&Key>) -> Option<Key> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        self.takes.range((start, Bound::Unbounded)).next().map(|(key, _)| key.clone())
    }

    fn hides_takes(&self) -> bool {
        !self.hidden.is_empty()
    }

    fn unread_after(&self, after: Option<&Key>) -> Option<Key> {
        self.hidden.keys().find(|&key| Some(key) > after).cloned()
    }

    fn fingerprint(&self) -> panorelay_catalog::Fingerprint {
        let mut fingerprint = panorelay_catalog::Fingerprint::default();
        self.takes.keys().for_each(|key| fingerprint.toggle(key));
        fingerprint
    }
}

#[derive(Clone)]
pub struct Relay {
    pub catalog: Catalog,
    pub disk: Disk,
    /// The number of its run.
    pub boot: u64,
    /// It does nothing before this time, and never again if it is dead.
    pub runs_from: Time,
    pub replies: Vec<Reply>,
}

impl Relay {
    pub fn start(
        member: &Member,
        members: &[Member],
        disk: Disk,
        boot: u64,
        has_archive: bool,
        replicas: usize,
    ) -> Self {
        let config = Config {
            relay: member.id,
            disk: Some(disk.id),
            zone: member.zone.clone(),
            region: member.region.clone(),
            replicas,
            has_archive,
            is_new_disk: disk.is_new,
            seed: boot,
        };
        let mut catalog = Catalog::new(config, &disk.memory);
        catalog.set_members(members);
        let disk = Disk { is_new: false, ..disk };
        Self { catalog, disk, boot, runs_from: Time(0), replies: Vec::new() }
    }

    pub fn write(&mut self, now: Time, manifest: &Manifest, frames: &FrameSet) {
        let before = self.disk.stored(&manifest.key());
        self.disk.write(manifest, frames);
        if self.disk.takes.get(&manifest.key()) != before.as_ref() {
            self.catalog.changed(now, &manifest.key());
        }
    }

    pub fn deadline(&self) -> Time {
        let due = if self.replies.is_empty() { self.catalog.deadline() } else { Time(0) };
        due.max(self.runs_from)
    }
}
