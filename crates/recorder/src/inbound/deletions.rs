//! Serving deletions: the catalog gets the tombstone first, and then this relay's disk and archive.

use std::collections::BTreeSet;

use panorelay_catalog::{CatalogError, QueryId};
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::recording::{Deleted, Extent, Found, Key, Manifest, RecorderMessage, Shown};
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Refusal, misbehaved};

use super::reads::READ_WINDOW;
use crate::archiving::{Archiver, Erasure};
use crate::catalog_link::{CatalogLink, NOT_STARTED};
use crate::params::params;
use crate::replication::Zones;
use crate::takes::Takes;

#[derive(Debug, PartialEq)]
enum Stage {
    AskedCatalog(QueryId),
    ErasingSince(Time),
}

#[derive(Debug)]
struct Deletion {
    conn: ConnId,
    key: Key,
    stage: Stage,
}

/// The deletions that have yet to be answered.
#[derive(Debug, Default)]
pub(crate) struct Deletions(Vec<Deletion>);

fn fail(conn: ConnId, key: Key, why: String, is_refused: bool, net: &mut dyn Net) {
    let outcome = Deleted {
        key,
        failure: Some(why),
        is_refused,
        is_on_disk: false,
        is_in_archive: None,
        is_left_behind: false,
        is_restorable: false,
        insufficient_zone: None,
    };
    RecorderMessage::Deleted(outcome).send(conn, net);
}

impl Deletions {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, conn: ConnId) -> bool {
        self.0.iter().any(|deletion| deletion.conn == conn)
    }

    /// Begins a deletion whose right has been checked. It goes on if its connection ends.
    pub fn begin(
        &mut self,
        now: Time,
        conn: ConnId,
        (key, extent, shown): (Key, Extent, Option<BTreeSet<Shown>>),
        catalog: &mut CatalogLink,
        net: &mut dyn Net,
    ) -> Result<(), Refusal> {
        if self.0.iter().filter(|deletion| deletion.conn == conn).count() >= 2 * READ_WINDOW {
            return Err(misbehaved("too many deletions at once"));
        }
        match catalog.ask().map(|catalog| catalog.delete(now, key.clone(), extent, shown)) {
            Some(query) => self.0.push(Deletion { conn, key, stage: Stage::AskedCatalog(query) }),
            None => fail(conn, key, NOT_STARTED.into(), false, net),
        }
        Ok(())
    }

    /// Takes in the catalog's answer, and erases the take if the catalog has its tombstone.
    pub fn on_catalog(
        &mut self,
        (now, wall_clock_ms): (Time, u64),
        (query, outcome): (QueryId, Result<Found, CatalogError>),
        takes: &mut Takes,
        net: &mut dyn Net,
    ) {
        let Some(at) = self.0.iter().position(|it| it.stage == Stage::AskedCatalog(query)) else {
            return;
        };
        match outcome {
            Ok(Found { manifest, .. }) => {
                self.0[at].stage = Stage::ErasingSince(now);
                // A tombstone's age decides when it may be forgotten.
                takes.learn(now, &Manifest { heard_ms: Some(wall_clock_ms), ..manifest }).compare();
                takes.write_manifest(now, &self.0[at].key);
                takes.tombstones.hasten(&self.0[at].key);
            }
            Err(why) => {
                let Deletion { conn, key, .. } = self.0.remove(at);
                fail(conn, key, why.to_string(), why == CatalogError::InUse, net);
            }
        }
    }

    /// Answers those for which the disk and the archive have each succeeded or failed.
    pub fn tick(
        &mut self,
        now: Time,
        takes: &Takes,
        archiver: &Archiver,
        zones: &Zones<'_>,
        net: &mut dyn Net,
    ) {
        self.0.retain(|Deletion { conn, key, stage }| {
            let &Stage::ErasingSince(since) = stage else { return true };
            let take = takes.get(key);
            let is_on_disk = take.is_some_and(|take| take.erased);
            let is_in_archive = match archiver.erasure(takes.me, take, since) {
                Erasure::UnderWay => return true,
                Erasure::NoArchive => None,
                Erasure::Done => Some(true),
                Erasure::Failed => Some(false),
            };
            if !is_on_disk && (now - since < params().sync_timeout || takes.is_erasing(key)) {
                return true;
            }
            let outcome = Deleted {
                key: key.clone(),
                failure: None,
                is_refused: false,
                is_on_disk,
                is_in_archive,
                is_left_behind: archiver.has_left_behind(key),
                is_restorable: archiver.keeps_erased,
                insufficient_zone: zones.own_if_insufficient(),
            };
            RecorderMessage::Deleted(outcome).send(*conn, net);
            false
        });
    }
}
