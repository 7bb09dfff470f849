//! A page of takes: what the catalog and the archive say is saved, and where it can be had.

pub(crate) mod stream_times;

use std::collections::{BTreeMap, BTreeSet};

use panorelay_catalog::{Circumstances, place};
use panorelay_proto::call::CallName;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{
    ArchiveReport, Found, FrameSet, Key, Manifest, PendingInput, Shown,
};
use panorelay_proto::unit::TakeId;
use panorelay_proto::wire::Refusal;

use self::stream_times::{StreamTimes, ranks_in_order};

/// The takes of one call, or of a page of calls.
#[derive(Clone, Debug, Default)]
pub struct Listing {
    /// Every take, deleted ones included.
    pub takes: BTreeMap<Key, Copies>,
    /// The last call that this page covers, if another page follows.
    pub next: Option<CallName>,
    /// The relays that were asked, and answered.
    pub answered: BTreeSet<RelayId>,
    /// Those that did not.
    pub silent: BTreeSet<RelayId>,
    /// The relays that have refused to, and why.
    pub refused: BTreeMap<RelayId, Refusal>,
    /// Why the catalog could not be read, in a task that does without it.
    pub catalog_error: Option<String>,
    /// Why the catalog may lack saved frames of any call, so that reads must fail.
    pub catalog_doubt: Option<String>,
    /// Whether the archive was listed.
    pub archive: ArchiveAnswer,
    /// Takes that only the archive has, and whose manifests there are all damaged.
    pub damaged: Vec<Key>,
    /// Whether the archive that was listed is one relay's alone, so that the others may have another.
    pub has_other_archives: bool,
    /// A date that has come by two relays' wall clocks, in milliseconds since 1970, if two have answered.
    pub date_ms: Option<u64>,
    /// The ids of the cluster.
    pub(crate) cluster: BTreeSet<u64>,
    /// The takes that another cluster has recorded, and that have no visit yet to say so.
    pub(crate) foreign: BTreeSet<TakeId>,
    /// What ingests have of the call, if just one is listed.
    pub(crate) input: PendingInput,
    pub(crate) has_read_catalog: bool,
    /// Whether the archive might be lost with one relay.
    pub(crate) is_mirror: bool,
    /// The relays through which the archive can be read. The last has listed it.
    pub(crate) gateways: Vec<RelayId>,
}

/// What came of asking the archive for its takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ArchiveAnswer {
    /// No relay has an archive.
    #[default]
    NotAsked,
    /// The archive listed its takes.
    Listed,
    /// The archive is down, or so is every relay that has it.
    Silent,
}

/// One take, across the cluster.
#[derive(Clone, Debug)]
pub struct Copies {
    /// What the catalog and the archive say of it, merged.
    pub manifest: Manifest,
    /// What each relay that answers holds, if anything.
    pub held: BTreeMap<RelayId, FrameSet>,
    /// What the catalog says that each relay holds.
    pub(crate) listed: BTreeMap<RelayId, FrameSet>,
    /// What each relay can read besides, and is not sure of.
    pub(crate) unconfirmed: BTreeMap<RelayId, FrameSet>,
    /// The relays that may have more of it than they can read at present.
    pub(crate) has_more: BTreeSet<RelayId>,
    /// Whether a relay may hold a false frame, so that every copy must be read.
    pub(crate) is_doubtful: bool,
    /// Whether its camera is saving to a relay that answered.
    pub(crate) has_camera: bool,
    /// Whether the catalog has a relay that is confirming its frames.
    pub(crate) has_writer: bool,
    pub(crate) is_in_catalog: bool,
    /// What stands for its record there, unless that is a tombstone.
    pub(crate) shown: Option<Shown>,
    /// Its visit there.
    pub(crate) visit_in_catalog: Option<u64>,
    /// Whether it has ended there. A restored catalog may end it before frames that the archive has.
    pub(crate) is_closed_in_catalog: bool,
    /// Whether the archive has a manifest of it, be that damaged.
    pub(crate) is_in_archive: bool,
    /// Whether it cannot read any.
    pub(crate) is_damaged_in_archive: bool,
    /// The frames that the archive has.
    pub(crate) archived: FrameSet,
    /// Whether that archive might be lost with one relay.
    pub(crate) is_mirrored: bool,
    /// The rank that the catalog is about to give it.
    pub(crate) likely_rank: Option<u64>,
    /// The rank that puts it in the order of its stream.
    pub(crate) rank_in_stream: Option<u64>,
}

impl Copies {
    fn new(manifest: Manifest) -> Self {
        Self {
            manifest,
            held: BTreeMap::new(),
            listed: BTreeMap::new(),
            unconfirmed: BTreeMap::new(),
            has_more: BTreeSet::new(),
            is_doubtful: false,
            has_camera: false,
            has_writer: false,
            is_in_catalog: false,
            shown: None,
            visit_in_catalog: None,
            is_closed_in_catalog: false,
            is_in_archive: false,
            is_damaged_in_archive: false,
            archived: FrameSet::default(),
            is_mirrored: false,
            likely_rank: None,
            rank_in_stream: None,
        }
    }

    /// The frames with at least one copy, and those with at least two. The archive counts as two,
    /// if it outlives any one relay. If not, it counts only where no relay has a frame.
    pub fn once_and_twice(&self) -> (FrameSet, FrameSet) {
        let mut once = if self.is_mirrored { FrameSet::default() } else { self.archived.clone() };
        let mut twice = once.clone();
        for held in self.held.values() {
            twice.add(&once.common(held));
            once.add(held);
        }
        (once.union(&self.archived), twice)
    }

    /// Whether a disk may give a frame that its camera did not send, so that one copy is not enough.
    pub fn may_have_false_frames(&self) -> bool {
        self.is_doubtful || !self.unconfirmed.is_empty()
    }

    /// Its place among the takes of its call.
    pub fn rank(&self) -> u64 {
        self.rank_in_stream
            .or(self.manifest.rank)
            .or(self.likely_rank)
            .unwrap_or(self.manifest.take.id.0)
    }
}

impl Listing {
    /// The takes that have not been deleted, call by call, and each call's by rank.
    pub fn kept(&self) -> impl Iterator<Item = &Copies> {
        let mut kept = Vec::from_iter(self.takes.values().filter(|it| !it.manifest.deleted));
        kept.sort_by_key(|copies| (&copies.manifest.call, copies.rank(), copies.manifest.began_ms));
        kept.into_iter()
    }

    /// Why one call, or any on this page, may have a saved take that is not listed.
    pub fn doubt(&self, call: Option<&CallName>) -> Option<String> {
        // Only so many are named, and the rest may be of any call.
        let call = call.filter(|_| self.damaged.len() < ArchiveReport::MAX_DAMAGED);
        let damaged = self.damaged.iter().filter(|key| call.is_none_or(|call| key.call == *call));
        let damaged = Vec::from_iter(damaged.map(ToString::to_string)).join(", ");
        if let Some(why) = &self.catalog_error {
            Some(format!("cannot read the catalog: {why}"))
        } else if self.catalog_doubt.is_some() {
            self.catalog_doubt.clone()
        } else if self.archive == ArchiveAnswer::Silent {
            Some("the archive did not answer".into())
        } else if !damaged.is_empty() {
            Some(format!("every manifest in the archive is damaged of {damaged}"))
        } else {
            let why = "no other relay uses the archive of the one that was asked";
            self.has_other_archives.then(|| why.into())
        }
    }

    /// Whether the catalog vouches for its part, and the archive has not answered.
    pub fn lacks_only_archive(&self) -> bool {
        self.archive == ArchiveAnswer::Silent
            && self.catalog_error.is_none()
            && self.catalog_doubt.is_none()
    }

    /// Whether a stream lacks pictures between those of the kept takes that `counts`.
    pub fn has_hole(&self, counts: impl Fn(TakeId) -> bool) -> bool {
        let takes = self.kept().map(|it| &it.manifest).filter(|it| counts(it.take.id));
        !StreamTimes::holes(Vec::from_iter(takes.filter_map(StreamTimes::of)).iter()).is_empty()
    }

    /// Whether a saved take could exist that belongs on this page, and is not listed.
    pub fn may_hide_takes(&self) -> bool {
        self.doubt(None).is_some()
    }

    fn merge(&mut self, manifest: &Manifest) -> &mut Copies {
        let known = self.takes.entry(manifest.key()).and_modify(|it| it.manifest.merge(manifest));
        known.or_insert_with(|| Copies::new(manifest.clone()))
    }

    pub(crate) fn add_from_catalog(&mut self, found: Found) {
        let copies = self.merge(&found.manifest);
        (copies.is_in_catalog, copies.has_camera) = (true, found.has_camera);
        copies.is_closed_in_catalog = found.manifest.is_closed();
        copies.shown = (!found.manifest.deleted).then(|| Shown::of(&found.manifest));
        (copies.has_writer, copies.visit_in_catalog) =
            (found.has_writer, found.manifest.visit_id());
        for holding in found.copies {
            copies.listed.entry(holding.relay).or_default().add(&holding.frames);
        }
    }

    /// A disk is believed about what is saved only in a read that `is_partial`. Otherwise the catalog
    /// says what is owed, and the disk only where to find it.
    pub(crate) fn add_from_disk(&mut self, relay: RelayId, found: Found, is_partial: bool) {
        let Found { manifest, copies: holdings, uncertainty, has_camera, .. } = found;
        if is_partial {
            self.merge(&manifest);
        }
        let Some(copies) = self.takes.get_mut(&manifest.key()) else { return };
        let whereabouts = Manifest {
            renewals: manifest.renewals,
            pair: manifest.pair,
            holders: manifest.holders,
            archived: manifest.archived,
            heard_ms: manifest.heard_ms,
            deleted: manifest.deleted,
            extent: manifest.extent,
            ..Manifest::new(manifest.call, manifest.take)
        };
        copies.manifest.merge(&whereabouts);
        let held = holdings.into_iter().map(|it| it.frames).find(|it| !it.is_empty());
        copies.held.extend(held.map(|frames| (relay, frames)));
        if !uncertainty.unconfirmed.is_empty() {
            copies.unconfirmed.insert(relay, uncertainty.unconfirmed);
        }
        copies.has_more.extend(uncertainty.has_more.then_some(relay));
        copies.is_doubtful |= uncertainty.is_doubtful;
        copies.has_camera |= has_camera;
    }

    pub(crate) fn add_from_archive(
        &mut self,
        manifests: impl IntoIterator<Item = Manifest>,
        ArchiveReport { is_mirror, damaged, .. }: ArchiveReport,
    ) {
        (self.archive, self.is_mirror) = (ArchiveAnswer::Listed, is_mirror);
        let may_be_more = damaged.len() >= ArchiveReport::MAX_DAMAGED;
        for key in damaged {
            // The catalog describes a take as well as a manifest does. An old path names no camera.
            let mut known = self.takes.range_mut(Key::of_number(&key.call, key.take));
            let known = known.find(|(it, _)| key.camera.is_none() || **it == key);
            if known.is_none() || may_be_more {
                self.damaged.push(key);
            }
            if let Some((_, copies)) = known {
                copies.archived = copies.manifest.archived.frames.clone();
                (copies.is_in_archive, copies.is_damaged_in_archive) = (true, true);
            }
        }
        for mut manifest in manifests {
            let frames = manifest.archived.frames.clone();
            if is_mirror {
                manifest.archived.frames = FrameSet::default();
            }
            match self.takes.get(&manifest.key()) {
                // Each cluster that shares an archive places an old take, and writes that there.
                Some(known) => manifest.visit = known.manifest.visit.or(manifest.visit),
                None if self.has_read_catalog => {
                    self.foreign.insert(manifest.take.id);
                }
                None => {}
            }
            let copies = self.merge(&self.as_of_catalog(manifest, &frames));
            (copies.archived, copies.is_in_archive, copies.is_mirrored) = (frames, true, is_mirror);
        }
    }

    /// The archive is listed last, so its manifest of a take that was still open in the catalog may name
    /// frames that were saved after the holders had answered. Those are not owed, and the take stays open.
    fn as_of_catalog(&self, manifest: Manifest, archived: &FrameSet) -> Manifest {
        let known = self.takes.get(&manifest.key());
        let is_overtaken = |it: &&Copies| {
            let found = it.once_and_twice().0.union(archived).union(&it.manifest.saved);
            it.is_in_catalog && !it.manifest.is_closed() && !found.covers(&manifest.saved)
        };
        let Some(known) = known.filter(is_overtaken) else { return manifest };
        Manifest {
            archived: manifest.archived,
            deleted: manifest.deleted,
            ..known.manifest.clone()
        }
    }

    /// Does what the catalog is about to: ranks new takes, and deletes the rest of a deleted visit.
    pub(crate) fn anticipate_catalog(&mut self) {
        let mut all = Vec::from_iter(self.takes.values_mut());
        for of_call in all.chunk_by_mut(|one, other| one.manifest.call == other.manifest.call) {
            let mut placed = Vec::from_iter(of_call.iter().map(|it| it.manifest.clone()));
            place(&mut placed, &Circumstances::default());
            let ranks = ranks_in_order(&placed);
            for ((copies, placed), rank) in of_call.iter_mut().zip(placed).zip(ranks) {
                copies.rank_in_stream = rank;
                copies.likely_rank = copies.likely_rank.max(placed.rank);
                (copies.manifest.deleted, copies.manifest.extent) = (placed.deleted, placed.extent);
            }
        }
    }

    /// Lists the damaged takes among the others, so that they can be deleted.
    pub(crate) fn adopt_damaged(&mut self) {
        for key in self.damaged.clone() {
            self.merge(&Manifest::tombstone(key)).is_in_archive = true;
        }
        // Otherwise there may be more, and the deletion must say so.
        if self.damaged.len() < ArchiveReport::MAX_DAMAGED {
            self.damaged.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_that_were_saved_during_a_listing_are_not_called_lost() {
        let mut manifest = Manifest::new("hall".parse().unwrap(), panorelay_proto::sample::take());
        (manifest.saved, manifest.archived.frames) = ((0..120).into(), (0..120).into());
        let mut listing = Listing::default();
        listing.merge(&manifest).is_in_catalog = true;
        manifest.saved = (0..125).into();
        manifest.close(125);
        listing.add_from_archive([manifest.clone()], ArchiveReport::default());
        let account = listing.expected(&listing.takes[&manifest.key()]);
        assert!(account.is_whole() && !account.manifest.is_closed(), "{account:?}");
    }
}
