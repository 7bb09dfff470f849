//! What became of each frame of a take.

use std::collections::BTreeSet;

use panorelay_proto::member::RelayId;
use panorelay_proto::note::FRAMES;
use panorelay_proto::recording::{FrameSet, Key, Manifest};
use serde::Serialize;

use crate::listing::{ArchiveAnswer, Copies, Listing};

/// What became of each frame of a take.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Account {
    /// The take.
    pub manifest: Manifest,
    /// Frames that can be had.
    pub present: FrameSet,
    /// The saved frames that have only one replica within reach.
    pub single: FrameSet,
    /// Frames that cannot be had because they were never saved: the camera gave them up, or died.
    pub never_saved: FrameSet,
    /// Saved frames that cannot be had now, but may be in the archive, or on a relay that is not answering.
    pub unreachable: FrameSet,
    /// Saved frames that cannot be had although every holder answered.
    pub lost: FrameSet,
    /// Whether frames may have been saved that neither the catalog nor the archive names.
    pub tail_unknown: bool,
    /// Holders that are not answering, or cannot read all that they have.
    pub silent: Vec<RelayId>,
    /// Frames of which two copies with good checksums were read, and differ.
    pub differing: FrameSet,
    /// Frames whose only copy follows damage to an earlier release's log, and might be part of a payload.
    pub unconfirmed: FrameSet,
    /// If takes of several cameras were listed under its number: all of those cameras.
    pub claimants: Vec<Claimant>,
}

/// One of several cameras that have given their takes the same number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Claimant {
    /// The name by which a reader can ask for it.
    pub camera: String,
    /// When relays first saw it by their wall clocks, in milliseconds since 1970.
    pub began_ms: Option<u64>,
    /// How many of its frames are within reach.
    pub frames: usize,
}

impl Account {
    /// Whether every frame that was saved is known to be present.
    pub fn is_whole(&self) -> bool {
        !self.manifest.deleted
            && self.unreachable.is_empty()
            && self.lost.is_empty()
            && !self.tail_unknown
            && self.differing.is_empty()
            && self.unconfirmed.is_empty()
    }
}

impl Listing {
    /// A take's account, if what its holders are said to have can indeed be read.
    pub fn expected(&self, copies: &Copies) -> Account {
        let (mut once, twice) = copies.once_and_twice();
        // Without a take's start, what comes before its first saved frame is held only for that one's chains.
        if !once.contains(0) || copies.manifest.renewals > 0 {
            once = once.since(copies.manifest.saved.first().unwrap_or(0));
        }
        self.account(copies, once, &twice)
    }

    pub(crate) fn account(&self, copies: &Copies, present: FrameSet, twice: &FrameSet) -> Account {
        let manifest = copies.manifest.clone();
        let mut silent: BTreeSet<_> = if copies.is_in_catalog {
            copies.listed.keys().filter(|it| !self.answered.contains(it)).copied().collect()
        } else {
            manifest.holders.intersection(&self.silent).copied().collect()
        };
        silent.extend(&copies.has_more);
        let missing =
            if manifest.deleted { FrameSet::default() } else { manifest.saved.without(&present) };
        let has_heard_all = silent.is_empty() && self.archive != ArchiveAnswer::Silent;
        let unreachable =
            if has_heard_all { missing.common(&manifest.archived.frames) } else { missing.clone() };
        Account {
            single: present.common(&manifest.saved).without(twice),
            never_saved: FrameSet::from(manifest.first_own_frame()..manifest.settled)
                .without(&manifest.saved)
                .without(&present),
            lost: missing.without(&unreachable),
            tail_unknown: !self.knows_end(copies),
            silent: silent.into_iter().collect(),
            differing: manifest.archived.differing.clone(),
            unconfirmed: FrameSet::default(),
            claimants: self.claimants(&manifest),
            manifest,
            present,
            unreachable,
        }
    }

    fn claimants(&self, manifest: &Manifest) -> Vec<Claimant> {
        let namesakes = self.takes.range(Key::of_number(&manifest.call, manifest.take.id));
        let has_frames =
            |it: &Copies| !it.manifest.saved.is_empty() || !it.once_and_twice().0.is_empty();
        let namesakes =
            Vec::from_iter(namesakes.filter(|(_, it)| !it.manifest.deleted && has_frames(it)));
        let claimant = |&(key, copies): &(&Key, &Copies)| Claimant {
            camera: key.camera.unwrap_or_default().to_string(),
            began_ms: copies.manifest.began_ms,
            frames: copies.once_and_twice().0.len(),
        };
        namesakes.iter().filter(|_| namesakes.len() > 1).map(claimant).collect()
    }

    /// Whether a take's manifest names every saved frame. The catalog's does. So does the archive's,
    /// if the camera ended the take, or if the catalog has ranked it and no longer has it.
    fn knows_end(&self, Copies { manifest, is_in_catalog, .. }: &Copies) -> bool {
        let is_retired = self.has_read_catalog && manifest.rank.is_some();
        let is_final = manifest.is_closed() && (!manifest.is_end_presumed() || is_retired);
        // A version of a note has no more frames than these, whether or not its writer has lived to end it.
        let is_whole_note =
            manifest.call.is_notebook() && manifest.saved.covers(&(0..FRAMES).into());
        is_whole_note || (*is_in_catalog || is_final) && !manifest.is_end_doubted()
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::note::note_take;
    use panorelay_proto::unit::TakeId;

    use super::*;

    #[test]
    fn a_note_is_whole_without_the_catalog_although_its_writer_has_not_ended_it() {
        let is_whole = |call: &str, frames| {
            let saved = FrameSet::from(0..frames);
            let take = Manifest::new(call.parse().unwrap(), note_take(TakeId(5)));
            let mut listing = Listing::default();
            listing
                .add_from_archive([Manifest { saved: saved.clone(), ..take }], Default::default());
            listing
                .account(listing.takes.values().next().unwrap(), saved.clone(), &saved)
                .is_whole()
        };
        assert!(is_whole("hall@notes", FRAMES));
        assert!(!is_whole("hall@notes", FRAMES - 1) && !is_whole("hall", FRAMES));
    }
}
