//! Deleting one take.
//!
//! Each relay that is asked puts the tombstone into the catalog, then on its disk and into its archive.
//! The catalog can be lost and rebuilt, so a deletion counts only once the archive or two disks have
//! the tombstone too, in two zones where frames need two.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Deleted, Extent, Key, Mirrored, RecorderMessage};
use panorelay_proto::units::{Time, TimeDelta};

use crate::links::{Answer, Links, Reply};
use crate::listing::{ArchiveAnswer, Copies, Listing};
use crate::request::{AdminError, Finding};
use crate::round::Round;

/// How long a deletion waits for relays that answer, but whose disks or archives do not.
const ERASE_TIMEOUT: TimeDelta = TimeDelta::ms(20_000);

/// The deletion of one take.
#[derive(Debug)]
pub(crate) struct Deletion {
    key: Key,
    holders: BTreeSet<RelayId>,
    asked: BTreeSet<RelayId>,
    round: Round,
    answers: BTreeMap<RelayId, Deleted>,
    deadline: Time,
}

impl Deletion {
    /// Asks the take's holders, and the relay that has listed the archive.
    pub fn new(
        now: Time,
        (copies, extent): (&Copies, Extent),
        listing: &Listing,
        links: &mut Links,
    ) -> Self {
        let key = copies.manifest.key();
        let holders = BTreeSet::from_iter(copies.listed.keys().chain(copies.held.keys()).copied());
        let asked = BTreeSet::from_iter(holders.iter().chain(listing.gateways.last()).copied());
        let question = links.question(RecorderMessage::Delete { key: key.clone(), extent });
        let round = Round::new(question, asked.clone());
        Self { key, holders, asked, round, answers: BTreeMap::new(), deadline: now + ERASE_TIMEOUT }
    }

    /// Does whatever the answers so far allow. Returns the outcome, once there is one.
    pub fn poll(
        &mut self,
        now: Time,
        listing: &Listing,
        links: &mut Links,
        net: &mut dyn Net,
    ) -> Option<Result<Finding, AdminError>> {
        while now < self.deadline {
            for (relay, answer) in self.round.poll(now, links, net) {
                if let Answer::Deleted(deleted) = answer {
                    self.answers.insert(relay, deleted);
                }
            }
            // If silent holders are needed, any other relays will do in their place.
            if !self.round.is_over(now, links, true) {
                return None;
            }
            if self.is_durable(listing, links) {
                break;
            }
            match links.any(now, |relay| !self.asked.contains(&relay), net) {
                Reply::Done(relay) => {
                    self.asked.insert(relay);
                    self.round.waiting.insert(relay);
                }
                Reply::Down if self.round.waiting.is_empty() => break,
                Reply::Down | Reply::Waiting => return None,
            }
        }
        Some(self.outcome(listing, links))
    }

    /// Whether the tombstone would outlast the catalog and any one relay or zone.
    fn is_durable(&self, listing: &Listing, links: &Links) -> bool {
        let disks = Vec::from_iter(self.answers.values().filter(|it| it.is_on_disk));
        let zones = BTreeSet::from_iter(disks.iter().map(|it| &it.insufficient_zone));
        let has_zones = zones.len() > 1 || zones.contains(&None);
        // The list of members forgets a relay that has long been down.
        let relays = links.members.len().max(self.holders.len());
        disks.len() >= relays.clamp(1, 2) && has_zones
            || self.archive_says(true) && !listing.is_mirror
    }

    fn archive_says(&self, is_erased: bool) -> bool {
        self.answers.values().any(|it| it.is_in_archive == Some(is_erased))
    }

    fn outcome(&self, listing: &Listing, links: &Links) -> Result<Finding, AdminError> {
        let (key, copies) = (self.key.clone(), &listing.takes[&self.key]);
        let failures: Option<Vec<_>> = self.answers.values().map(|it| it.failure.clone()).collect();
        if let Some(mut failures) = failures {
            return Err(failures
                .pop()
                .map_or(links.failure(), |why| AdminError::NotDeleted(key, why)));
        }
        if !self.is_durable(listing, links) {
            return Err(AdminError::DeletionUnsafe(key));
        }
        let archived = &copies.manifest.archived;
        // Relays that do not rely on their archive may each have another.
        let is_mirror = listing.is_mirror || archived.mirror == Mirrored::Copied;
        let is_erased = self.archive_says(true) && !(is_mirror && self.archive_says(false));
        // They may also have been started without the archive that they moved frames to.
        if !is_erased && (listing.archive != ArchiveAnswer::NotAsked || archived.may_have_frames())
        {
            return Err(AdminError::ArchiveNotErased(key));
        }
        let is_unseen = listing.archive == ArchiveAnswer::Silent
            || listing.has_other_archives && archived.frames.is_empty();
        if archived.may_have_frames() && !copies.is_in_archive && !is_unseen
            || self.answers.values().any(|it| it.is_left_behind)
        {
            return Err(AdminError::ArchivedElsewhere(key));
        }
        if self.answers.values().any(|it| it.is_restorable) {
            return Err(AdminError::Restorable(key));
        }
        let has_erased = |relay: &RelayId| self.answers.get(relay).is_some_and(|it| it.is_on_disk);
        let pending = self.holders.iter().copied().filter(|relay| !has_erased(relay)).collect();
        Ok(Finding::Deleted { key, pending })
    }
}
