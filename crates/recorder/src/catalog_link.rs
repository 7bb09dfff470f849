//! The recorder's copy of the catalog's state machine, which starts once the disk has been read.

use std::ops::Bound;

use panorelay_catalog::{Catalog, Event, Fingerprint, Inventory, Stored};
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::Key;
use panorelay_proto::units::Time;
use panorelay_store::Request;

use crate::takes::Takes;

/// Why a relay whose catalog has not started can neither list nor delete.
pub(crate) const NOT_STARTED: &str = "the relay cannot use the catalog until its disk has an id";

/// What the disk has said for the catalog's start.
#[derive(Debug, Default)]
pub(crate) struct DiskFacts {
    pub is_new: bool,
    pub memory: Vec<u8>,
}

#[derive(Default)]
pub(crate) struct CatalogLink {
    pub disk_facts: Option<DiskFacts>,
    catalog: Option<Catalog>,
    /// Whether it has been given anything since it was last polled.
    has_input: bool,
    /// The work that the store has yet to be given.
    pub requests: Vec<Request>,
}

impl CatalogLink {
    pub fn start(&mut self, catalog: Catalog) {
        (self.catalog, self.has_input) = (Some(catalog), true);
    }

    pub fn get(&self) -> Option<&Catalog> {
        self.catalog.as_ref()
    }

    /// The catalog, to be given something to do.
    pub fn ask(&mut self) -> Option<&mut Catalog> {
        self.has_input = self.catalog.is_some();
        self.catalog.as_mut()
    }

    /// Tells the catalog whether disks forget the takes that the archive has.
    pub fn rely_on_archive(&mut self, relies: bool) {
        self.catalog.iter_mut().for_each(|catalog| catalog.rely_on_archive(relies));
    }

    /// The boot of a relay, if the catalog shows that it runs.
    pub fn presence(&self, now: Time, relay: RelayId) -> Option<u64> {
        self.catalog.as_ref()?.presence(now, relay)
    }

    /// Tells the catalog what has changed on the disk, and returns what it has to say.
    pub fn poll(&mut self, now: Time, wall_clock_ms: u64, takes: &mut Takes) -> Vec<Event> {
        let changed = std::mem::take(&mut takes.unreported);
        let Some(catalog) = &mut self.catalog else { return Vec::new() };
        changed.iter().for_each(|key| catalog.changed(now, key));
        self.has_input = false;
        self.requests.extend(catalog.poll(now, wall_clock_ms, &*takes));
        catalog.events()
    }

    pub fn deadline(&self) -> Time {
        match &self.catalog {
            Some(_) if self.has_input => Time(0),
            Some(catalog) => catalog.deadline(),
            None => Time::NEVER,
        }
    }
}

impl Inventory for Takes {
    /// Frames that cannot be read for now stay listed. Readers then call them out of reach, and not lost.
    fn stored(&self, key: &Key) -> Option<Stored> {
        let take = self.get(key)?;
        let mut frames = take.held.union(&self.unreadable(key, take));
        if let Some(unproven) = self.unread.unproven.get(key).filter(|_| !take.manifest().deleted) {
            frames.add(&unproven.common(&take.manifest().saved));
        }
        let unreadable = frames.without(&take.held);
        let awaits_tombstone = take.manifest().deleted && !take.erased;
        Some(Stored { manifest: take.manifest().clone(), frames, unreadable, awaits_tombstone })
    }

    fn key_after(&self, after: Option<&Key>) -> Option<Key> {
        let first = after.map_or(Bound::Unbounded, Bound::Excluded);
        self.all.range::<Key, _>((first, Bound::Unbounded)).next().map(|(key, _)| key.clone())
    }

    fn hides_takes(&self) -> bool {
        !self.unread.is_empty()
    }

    fn unread_after(&self, after: Option<&Key>) -> Option<Key> {
        let first = after.map_or(Bound::Unbounded, Bound::Excluded);
        let mut unread = self.unread.takes.range::<Key, _>((first, Bound::Unbounded));
        unread.find(|key| self.get(key).is_none()).cloned()
    }

    fn fingerprint(&self) -> Fingerprint {
        self.fingerprint.clone()
    }
}
