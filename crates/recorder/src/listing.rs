//! What the relays together know of recordings, and what follows from it for each frame.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{ArchiveAnswer, ArchiveReport, FrameSet, Key, Manifest, Standing};
use panorelay_proto::unit::Frame;
use panorelay_proto::wire::Refusal;
use serde::Serialize;

use crate::Claimant;

/// The answers of every relay that gave one.
#[derive(Clone, Debug, Default)]
pub struct Listing {
    /// Every take, deleted ones included.
    pub takes: BTreeMap<Key, Copies>,
    /// The relays that answered.
    pub answered: BTreeSet<RelayId>,
    /// Members that did not.
    pub silent: BTreeSet<RelayId>,
    /// Members that only others than the entry list. They have been added, or else removed.
    pub disputed: BTreeSet<RelayId>,
    /// Those of them that refused to, and why.
    pub refused: BTreeMap<RelayId, Refusal>,
    /// How far each relay has caught up, if it said.
    pub standings: BTreeMap<RelayId, Standing>,
    /// The takes of which a relay may have more than it has listed.
    pub has_more: BTreeSet<(Key, RelayId)>,
    /// The takes of which a relay may hold a false frame, so that every copy must be compared.
    pub doubtful: BTreeSet<Key>,
    /// The takes whose cameras are saving to a relay that answered.
    pub has_camera: BTreeSet<Key>,
    /// Whether some relay that answered has been in touch with another since it started.
    pub is_in_touch: bool,
    /// Whether the archive was listed.
    pub archive: ArchiveAnswer,
    /// What each relay's calendar said, in milliseconds since 1970.
    pub calendars_ms: BTreeMap<RelayId, u64>,
    /// Takes that only the archive has, and whose manifests there are all damaged.
    pub damaged: Vec<Key>,
    /// Whether the archive that was listed is one relay's alone, so that the others may have another.
    pub has_other_archives: bool,
}

/// One take, as one relay has it.
#[derive(Debug)]
pub(super) struct Found {
    pub manifest: Manifest,
    pub held: FrameSet,
    pub unconfirmed: FrameSet,
    /// Whether the relay is sure to have the end of what was saved to it.
    pub has_tail: bool,
    /// Whether it is the archive's, and not the relay's own.
    pub in_archive: bool,
}

/// One take, across the cluster.
#[derive(Clone, Debug)]
pub struct Copies {
    /// All copies of its manifest, merged.
    pub manifest: Manifest,
    /// What each relay holds, if anything.
    pub held: BTreeMap<RelayId, FrameSet>,
    /// What each can read besides, and is not sure of.
    pub(super) unconfirmed: BTreeMap<RelayId, FrameSet>,
    /// The relays that are sure to have the end of what was saved to them.
    with_tail: BTreeSet<RelayId>,
    /// The relays that have it from its camera, and the end of what each knows to be saved or holds.
    first_hand: BTreeMap<RelayId, Frame>,
    /// What other cameras have recorded under the same number.
    pub rivals: Vec<Copies>,
    /// Whether any relay has the manifest, and whether the archive has.
    pub(super) is_on_relays: bool,
    pub(super) is_in_archive: bool,
    /// The frames that the archive has under the number alone, if it has the take there.
    pub(super) under_number: Option<FrameSet>,
    /// Whether the reader has named its camera.
    pub(super) is_chosen: bool,
    /// Frames that relays say are archived, and that the archive does not have.
    pub(super) not_in_archive: FrameSet,
    /// Frames in an archive that might be lost with one relay.
    pub(super) mirrored: FrameSet,
}

impl Copies {
    /// A take of which no relay has said anything yet.
    pub(super) fn new(manifest: Manifest) -> Self {
        let (held, with_tail, first_hand, rivals, not_in_archive, mirrored) = Default::default();
        Self {
            manifest,
            held,
            unconfirmed: BTreeMap::new(),
            with_tail,
            first_hand,
            rivals,
            is_on_relays: false,
            is_in_archive: false,
            under_number: None,
            is_chosen: false,
            not_in_archive,
            mirrored,
        }
    }

    /// Takes back a relay's word that it knows where the take ends.
    pub(super) fn doubt_tail_at(&mut self, relay: RelayId) {
        self.with_tail.remove(&relay);
        self.first_hand.remove(&relay);
        self.rivals.iter_mut().for_each(|rival| rival.doubt_tail_at(relay));
    }

    /// Adds other relays' answers about the same camera's take.
    pub(super) fn absorb(&mut self, other: Self) {
        self.manifest.merge(&other.manifest);
        self.held.extend(other.held);
        self.unconfirmed.extend(other.unconfirmed);
        self.with_tail.extend(other.with_tail);
        self.first_hand.extend(other.first_hand);
        self.is_on_relays |= other.is_on_relays;
        self.is_in_archive |= other.is_in_archive;
        self.under_number = self.under_number.take().or(other.under_number);
    }

    /// The frames with at least one copy, and those with at least two. The archive counts as two,
    /// if it outlives any one relay. If not, it counts only where no relay has a frame.
    pub fn once_and_twice(&self) -> (FrameSet, FrameSet) {
        let archived = self.manifest.archived.frames.without(&self.not_in_archive);
        let mut once = archived.without(&self.mirrored);
        let mut twice = once.clone();
        for held in self.held.values() {
            twice.add(&once.common(held));
            once.add(held);
        }
        once.add(&self.mirrored);
        (once, twice)
    }
}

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
    /// Whether frames may have been saved of which no relay within reach has heard.
    pub tail_unknown: bool,
    /// Holders that are not answering, or cannot read all that they have.
    pub silent: Vec<RelayId>,
    /// Frames of which two copies with good checksums were read, and differ.
    pub differing: FrameSet,
    /// Frames whose only copy follows damage to an earlier release's log, and might be part of a payload.
    pub unconfirmed: FrameSet,
    /// Relays with frames that a later camera recorded under the same number, which are left out.
    pub rivals: Vec<RelayId>,
    /// If the number may stand for another camera's take, the cameras to choose from, this one first.
    pub claimants: Vec<Claimant>,
}

impl Account {
    /// Whether every frame that was saved is known to be present.
    pub fn is_whole(&self) -> bool {
        self.unreachable.is_empty()
            && self.lost.is_empty()
            && !self.tail_unknown
            && self.differing.is_empty()
            && self.unconfirmed.is_empty()
            && !self.manifest.is_outranked()
            && self.claimants.is_empty()
    }
}

impl Listing {
    /// The takes that have not been deleted.
    pub fn kept(&self) -> impl Iterator<Item = &Copies> {
        self.takes.values().filter(|copies| !copies.manifest.deleted)
    }

    /// Whether a saved take could exist of which no relay that answered has heard.
    pub fn may_hide_takes(&self) -> bool {
        self.archive == ArchiveAnswer::Silent
            || !self.damaged.is_empty()
            || self.has_other_archives
            || self.relays_may_hide_takes()
    }

    /// Lists the damaged takes among the others, so that they can be deleted.
    pub(super) fn adopt_damaged(&mut self) {
        for key in &self.damaged {
            let tombstone = || Copies::new(Manifest::tombstone(key.clone()));
            self.takes.entry(key.clone()).or_insert_with(tombstone);
        }
        // Otherwise there may be more, and the deletion must say so.
        if self.damaged.len() < ArchiveReport::MAX_DAMAGED {
            self.damaged.clear();
        }
    }

    /// A take's account if what the relays say they hold can indeed be read.
    pub fn expected(&self, copies: &Copies) -> Account {
        let (mut once, twice) = copies.once_and_twice();
        if self.archive == ArchiveAnswer::Silent {
            once = FrameSet::default();
            for held in copies.held.values() {
                once.add(held);
            }
        }
        self.account(copies, once, &twice)
    }

    pub(super) fn add(
        &mut self,
        relay: RelayId,
        Found { mut manifest, held, unconfirmed, has_tail, in_archive }: Found,
    ) {
        let is_second_hand = std::mem::take(&mut manifest.provenance).is_second_hand();
        let new = || Copies::new(manifest.clone());
        let copies = self.takes.entry(manifest.key()).or_insert_with(new);
        copies.add_by_owner(&manifest, |copies| {
            copies.manifest.merge(&manifest);
            copies.is_on_relays |= !in_archive;
            copies.is_in_archive |= in_archive;
            if in_archive && manifest.owner.apart().is_none() {
                copies.under_number = Some(manifest.archived.frames.clone());
            }
            copies.with_tail.extend(has_tail.then_some(relay));
            if !in_archive && !is_second_hand {
                copies.first_hand.entry(relay).or_insert(held.end().max(manifest.saved.end()));
            }
            if !unconfirmed.is_empty() {
                copies.unconfirmed.insert(relay, unconfirmed);
            }
            if !held.is_empty() {
                copies.held.insert(relay, held);
            }
        });
    }

    pub(super) fn account(&self, copies: &Copies, present: FrameSet, twice: &FrameSet) -> Account {
        let manifest = copies.manifest.clone();
        let is_silent = |&relay: &RelayId| !self.has_heard(relay, &manifest.key());
        let missing = manifest.saved.without(&present);
        let mut holders = manifest.holders.clone();
        // A manifest that a relay has from the camera alone names none of the other holders.
        if !missing.is_empty() {
            holders.extend(&manifest.pair.relays);
            if self.relays_may_hide_takes() {
                holders.extend(self.unheard());
            }
        }
        let silent: Vec<_> = holders.into_iter().filter(is_silent).collect();
        let has_heard_all = silent.is_empty() && self.archive != ArchiveAnswer::Silent;
        let unreachable =
            if has_heard_all { missing.common(&manifest.archived.frames) } else { missing.clone() };
        let lost = missing.without(&unreachable);
        let differing = manifest.archived.differing.clone();
        Account {
            single: present.common(&manifest.saved).without(twice),
            never_saved: FrameSet::from(0..manifest.settled)
                .without(&manifest.saved)
                .without(&present),
            tail_unknown: !manifest.is_closed()
                && (self.may_hide_tail(&manifest.key()) || !self.knows_tail(copies))
                || self.may_have_gone_on(copies)
                || manifest.is_end_doubted()
                || self.has_unseen_losses(&manifest),
            manifest,
            present,
            unreachable,
            lost,
            silent,
            differing,
            unconfirmed: FrameSet::default(),
            claimants: self.claimants(copies),
            rivals: copies.rivals.iter().flat_map(|rival| rival.held.keys().copied()).collect(),
        }
    }

    /// Whether relays ended a take for its camera, and those that would know of its return cannot say.
    /// Nor can the archive: it is not asked before a frame is saved.
    fn may_have_gone_on(&self, Copies { manifest, first_hand, is_on_relays, .. }: &Copies) -> bool {
        // Homes that have both left the cluster have passed on what they knew.
        let is_member = |relay| self.answered.contains(relay) || self.silent.contains(relay);
        let has_no_home = || !is_on_relays || manifest.pair.relays.iter().any(is_member);
        // It takes two relays to save a frame.
        let has_other_pair = || {
            let unheard = self.unheard();
            // Its partner may be one that has been removed since a home last heard it.
            let homes = manifest.pair.relays.iter().filter_map(|home| self.standings.get(home));
            unheard.len() > 1
                || self.answered.iter().any(|it| !first_hand.contains_key(it))
                || homes.flat_map(|home| &home.unheard_disks).any(|it| unheard.contains(it))
        };
        manifest.is_end_presumed()
            && (first_hand.is_empty() && has_no_home()
                || self.may_hide_tail(&manifest.key()) && has_other_pair())
    }

    /// Either relay of the last pair was given all that was saved after the manifest's latest news.
    /// One that has restarted since may have lost it, so both must then answer, and one show no sign of that.
    fn knows_tail(&self, Copies { manifest, held, with_tail, first_hand, .. }: &Copies) -> bool {
        let pair = &manifest.pair.relays;
        let has_answered = |&relay: &RelayId| self.has_heard(relay, &manifest.key());
        let was_wiped = |relay| {
            let is_holder = manifest.holders.contains(relay) && !manifest.may_name_empty_holders();
            is_holder && !held.contains_key(relay)
                || first_hand.get(relay).is_none_or(|&end| end < manifest.saved.end())
        };
        // A camera can name any relay. One that is no member and never held a frame has saved none.
        let is_made_up = |relay| {
            !self.answered.contains(relay)
                && !self.silent.contains(relay)
                && !manifest.holders.contains(relay)
        };
        let is_accounted_for = |relay| has_answered(relay) || is_made_up(relay);
        pair.iter().any(|relay| has_answered(relay) && with_tail.contains(relay))
            || (pair.iter().all(is_accounted_for) && !pair.iter().all(was_wiped))
    }
}
