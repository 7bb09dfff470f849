//! Deleting one take.
//!
//! Each relay that is asked puts the tombstone into the catalog, then on its disk and into its archive.
//! The catalog can be lost and rebuilt, so a deletion counts only once the archive or two disks have
//! the tombstone too, in two zones where frames need two.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use panorelay_proto::call::CallName;
use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{
    Deleted, Extent, Key, Mirrored, PendingInput, RecorderMessage, Shown,
};
use panorelay_proto::units::{Time, TimeDelta};

use crate::links::{Answer, Links, Reply};
use crate::listing::{ArchiveAnswer, Copies, Listing};
use crate::request::{AdminError, Finding, Request};
use crate::round::Round;
use crate::take_name::TakeName;

/// How long a deletion waits for relays that answer, but whose disks or archives do not.
const ERASE_TIMEOUT: TimeDelta = TimeDelta::ms(20_000);
/// An ingest that has renewed nothing for this long is no front that is recording without a tiler.
const RENEWAL_WAIT: TimeDelta = TimeDelta::ms(4_000);

/// Watches for a front that records a stream without a tiler. That has no writer, and would erase all that it has
/// when it hears of a tombstone. It keeps renewing its word that it has the camera, which others do twice a minute.
#[derive(Debug, Default)]
pub(crate) struct FrontWatch {
    /// The date of that word, and when it was first seen.
    word: Option<(u64, Time)>,
    renewals: u32,
}

impl FrontWatch {
    /// Takes in the next listing's input, and says whether there may be such a front.
    pub fn suspects(&mut self, now: Time, input: &PendingInput) -> bool {
        let Some(date_ms) = input.camera_ms.filter(|_| !input.spooled.is_empty()) else {
            return false;
        };
        self.renewals += u32::from(self.word.take_if(|it| it.0 != date_ms).is_some());
        now - self.word.get_or_insert((date_ms, now)).1 < RENEWAL_WAIT
    }

    /// Whether the word has been renewed more often than any other ingest would have.
    pub fn is_sure(&self) -> bool {
        self.renewals > 1
    }
}

impl Listing {
    /// Why none of its takes may be deleted now: a camera is saving to one, or nothing shows that none is.
    pub(crate) fn sign_of_camera(&self) -> Option<AdminError> {
        self.kept().filter(|it| !it.manifest.is_ended_by_camera()).find_map(|copies| {
            let key = copies.manifest.key();
            if copies.has_writer || copies.has_camera {
                return Some(AdminError::StillRecorded(key));
            }
            // Once relays have ended a take for its camera, a dead holder no longer keeps it.
            let mut holders = copies.listed.keys().filter(|_| !copies.manifest.is_closed());
            Some(AdminError::MayBeRecorded(key, *holders.find(|it| self.silent.contains(it))?))
        })
    }

    /// The first take that a request about one call names, and that it lacks.
    pub fn first_unlisted(&self, request: &Request) -> Option<TakeName> {
        let call = request.call.as_ref()?;
        let is_listed = |name: &TakeName| {
            self.takes.range(Key::of_number(call, name.take)).any(|(key, _)| name.fits(key))
        };
        request.named.iter().copied().find(|it| !is_listed(it))
    }
}

/// What to ask for, as the takes of one listing are deleted in turn.
#[derive(Debug, Default)]
pub(crate) struct Plan {
    /// The visits that have had their first tombstone, which covers all of them.
    deleted: BTreeSet<(CallName, u64)>,
}

impl Plan {
    /// Visit by visit. The takes that a camera could come back to go first, and earlier tombstones last.
    pub fn order(listing: &Listing) -> VecDeque<Key> {
        let mut takes = Vec::from_iter(listing.takes.values().map(|it| &it.manifest));
        let open = listing.kept().map(|it| &it.manifest).filter(|it| !it.is_ended_by_camera());
        let open = BTreeSet::from_iter(open.map(|it| (&it.call, it.visit_id())));
        takes.sort_by_key(|it| {
            let visit = (&it.call, it.visit_id());
            (it.deleted, !open.contains(&visit), visit, it.is_ended_by_camera())
        });
        takes.into_iter().map(|it| it.key()).collect()
    }

    /// The message that deletes the next take. It shows the catalog all listed takes that may be of its visit.
    pub fn next(&mut self, own: &Copies, request: &Request, listing: &Listing) -> RecorderMessage {
        let (key, extent) = (own.manifest.key(), request.extent_of(&own.manifest.key()));
        let shown = (extent == Extent::Visit && request.must_spare_cameras()).then(|| {
            let visit = own.visit_in_catalog;
            let is_first = visit.is_none_or(|id| self.deleted.insert((key.call.clone(), id)));
            let may_share = |it: &&Copies| {
                visit.zip(it.visit_in_catalog).is_none_or(|(one, other)| one == other)
            };
            let of_call = listing.takes.range(Key::of_call(&key.call)).map(|(_, it)| it);
            // The catalog may have adopted an archived take since.
            let shown = |it: &Copies| {
                if it.is_in_catalog { it.shown } else { Some(Shown::archived(&it.manifest)) }
            };
            of_call.take_while(|_| is_first).filter(may_share).filter_map(shown).collect()
        });
        RecorderMessage::Delete { key, extent, shown }
    }
}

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
        (copies, message): (&Copies, RecorderMessage),
        listing: &Listing,
        links: &mut Links,
    ) -> Self {
        let key = copies.manifest.key();
        let holders = BTreeSet::from_iter(copies.listed.keys().chain(copies.held.keys()).copied());
        let asked = BTreeSet::from_iter(holders.iter().chain(listing.gateways.last()).copied());
        let question = links.question(message);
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
            if self.is_durable(listing, links) || self.is_refused() {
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

    /// Whether the catalog has refused one relay, and is not known to have obeyed another.
    fn is_refused(&self) -> bool {
        self.answers.values().any(|it| it.is_refused)
            && self.answers.values().all(|it| it.failure.is_some())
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
        if self.is_refused() {
            return Err(AdminError::Resumed(key));
        }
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

#[cfg(test)]
mod tests {
    use panorelay_proto::recording::SpooledInput;

    use super::*;

    #[test]
    fn only_a_word_that_keeps_being_renewed_is_a_fronts() {
        let after_eight_seconds = |date_at: fn(u64) -> u64| {
            let (mut watch, mut is_suspected) = (FrontWatch::default(), false);
            for second in 0..=8 {
                let spooled = vec![SpooledInput { began_ms: 0, term_ms: 0..=0 }];
                let camera_ms = Some(date_at(second));
                let input = PendingInput { spooled, camera_ms, ..PendingInput::default() };
                is_suspected =
                    watch.suspects(Time::default() + TimeDelta::secs(second as f64), &input);
            }
            (is_suspected, watch.is_sure())
        };
        assert_eq!(after_eight_seconds(|_| 7), (false, false));
        assert_eq!(after_eight_seconds(|it| (it + 27) / 30), (false, false));
        assert_eq!(after_eight_seconds(|it| it), (true, true));
    }
}
