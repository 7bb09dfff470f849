//! What is known about one recorded take, apart from its frames.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::{FrameSet, Owner, Seniority};
use crate::call::CallName;
use crate::member::RelayId;
use crate::sphere::{Layout, Projection};
use crate::take::Take;
use crate::unit::{Frame, Level, TakeId};
use crate::units::Rate;

/// The most replicas that a manifest lists. It bounds a manifest's size, and is more than any take
/// has in its life.
const MAX_HOLDERS: usize = 256;

/// Names one recorded take.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    /// Its call.
    pub call: CallName,
    /// Its number.
    pub take: TakeId,
}

impl Key {
    /// The keys of every take of a call.
    pub fn of_call(call: &CallName) -> std::ops::RangeInclusive<Self> {
        let key = |take| Self { call: call.clone(), take: TakeId(take) };
        key(0)..=key(u64::MAX)
    }
}

impl fmt::Display for Key {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} take {}", self.call, self.take.0)
    }
}

/// The relays that a camera is saving to. Of two pairs, the one with the higher `turn` is newer.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pair {
    /// The pair's version: how often the camera has changed it.
    pub turn: u32,
    /// The relays, at most two.
    pub relays: Vec<RelayId>,
}

/// What the archive is said to hold of a take. A relay drops no frame on the strength of this alone:
/// it looks into its own archive first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archived {
    /// The frames that are in the archive.
    pub frames: FrameSet,
    /// The end of the take, if the archive has a closed manifest of it.
    pub ended: Option<Frame>,
    /// The latest end of the take that a manifest in the archive goes beyond.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reopened: Option<Frame>,
    /// The frames of which a relay has found that its own copy is not the archive's.
    #[serde(default, skip_serializing_if = "FrameSet::is_empty")]
    pub differing: FrameSet,
    /// Whether the archive has the proof of a take that it got without.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_late_proof: bool,
    /// Whether the archive has the take's tombstone, and no frames.
    pub erased: bool,
    /// What has been done in an archive that relays do not rely on. The other fields say nothing of that.
    #[serde(default, skip_serializing_if = "Mirrored::is_never")]
    pub mirror: Mirrored,
}

/// Whether a take has been copied to an archive that relays do not rely on. It only moves on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mirrored {
    /// No frame of it has.
    #[default]
    Never,
    /// Some frames have.
    Copied,
    /// They have since been erased there.
    Erased,
}

impl Mirrored {
    fn is_never(&self) -> bool {
        *self == Self::Never
    }
}

impl Archived {
    /// The state of a take that has been deleted from the archive.
    pub fn erased() -> Self {
        Self { erased: true, ..Self::default() }
    }

    /// Whether nothing of the take is known to be in the archive.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Whether frames went to an archive, and are not known to have been erased there.
    pub fn may_have_frames(&self) -> bool {
        !self.erased && (!self.frames.is_empty() || self.mirror == Mirrored::Copied)
    }

    /// Merges another relay's knowledge into this.
    pub fn merge(&mut self, other: &Self) {
        let mut frames = self.frames.clone();
        frames.add(&other.frames);
        if frames.run_count() <= FrameSet::MAX_RUNS {
            self.frames = frames;
        }
        self.differing.add(&other.differing);
        self.differing = std::mem::take(&mut self.differing).within_limit();
        self.ended = self.ended.max(other.ended);
        self.reopened = self.reopened.max(other.reopened);
        self.has_late_proof |= other.has_late_proof;
        self.erased |= other.erased;
        self.mirror = self.mirror.max(other.mirror);
    }
}

/// Whether one relay has a take from its camera, or only *second-hand*, as when its disk has been
/// replaced. It counts each change, so that the latest of a log's manifests stands in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Provenance(u32);

impl Provenance {
    /// Whether frames may have been saved to the relay of which it now knows nothing.
    pub fn is_second_hand(self) -> bool {
        self.0 % 2 == 1
    }

    /// Returns whether that is a change.
    pub fn set_second_hand(&mut self, is_second_hand: bool) -> bool {
        let is_change = self.is_second_hand() != is_second_hand;
        self.0 = self.0.wrapping_add(is_change.into());
        is_change
    }

    fn is_unchanged(&self) -> bool {
        self.0 == 0
    }
}

/// Which frames of a take should exist, and who may have them.
///
/// It is a state-based CRDT: every field only grows, so copies [`merge`](Self::merge) in any order
/// and a stale one does no harm. Relays that hold no frame keep it too, so that a take whose
/// replicas are all down is reported as unreachable and not as absent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// The call.
    pub call: CallName,
    /// What the camera declared.
    pub take: Take,
    /// Who may add to it. Only relays are believed about this.
    #[serde(default)]
    pub owner: Owner,
    /// The most senior rival that a holder of this copy has heard of.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rival: Option<Seniority>,
    /// When a relay last heard from the camera, in milliseconds since 1970 by the relay's calendar.
    /// The latest stands, so that a clock that is behind makes no take look old.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub heard_ms: Option<u64>,
    /// The frames that the camera has counted as saved.
    pub saved: FrameSet,
    /// Those of them for which there is only the camera's word: no relay is known to have synced them.
    #[serde(default, skip_serializing_if = "FrameSet::is_empty")]
    pub unproven: FrameSet,
    /// How many saved frames have only the base, then how many have tiles at each level, lowest
    /// first.
    #[serde(default)]
    pub saved_by_level: [u32; 4],
    /// Every frame below this is in `saved` or never will be.
    pub settled: Frame,
    /// How many frames the take had when it ended.
    pub ended: Option<Frame>,
    /// The latest end that relays gave it for a camera that was away, and that may come back.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub presumed_end: Option<Frame>,
    /// The end that its camera gave it, if the camera gave up the last frames before that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unsaved_end: Option<Frame>,
    /// How far a home had it when two relays that its camera may have turned to lost their disks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubted_end: Option<Frame>,
    /// The relays that frames from `settled` on were being sent to.
    pub pair: Pair,
    /// Every relay that has ever held a frame.
    pub holders: BTreeSet<RelayId>,
    /// What the archive is known to hold. Only relays are believed about it.
    #[serde(default, skip_serializing_if = "Archived::is_empty")]
    pub archived: Archived,
    /// The tombstone: whoever learns of it erases the frames and keeps the manifest.
    pub deleted: bool,
    /// Of one relay's copy alone. It is set on that relay's disk and in its listings, and nowhere else.
    #[serde(default, skip_serializing_if = "Provenance::is_unchanged")]
    pub provenance: Provenance,
    /// Of one message alone: a relay that does not know the take is to say so, and not to learn of it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_inquiry: bool,
}

impl Manifest {
    /// The manifest of a take that has just begun.
    pub fn new(call: CallName, take: Take) -> Self {
        Self {
            call,
            take,
            owner: Owner::Nobody,
            rival: None,
            heard_ms: None,
            saved: FrameSet::default(),
            unproven: FrameSet::default(),
            saved_by_level: [0; 4],
            settled: 0,
            ended: None,
            presumed_end: None,
            unsaved_end: None,
            doubted_end: None,
            pair: Pair::default(),
            holders: BTreeSet::new(),
            archived: Archived::default(),
            deleted: false,
            provenance: Provenance::default(),
            is_inquiry: false,
        }
    }

    /// The take's name.
    pub fn key(&self) -> Key {
        Key { call: self.call.clone(), take: self.take.id }
    }

    /// Whether it is within every limit. Checked wherever one arrives from the network or a disk.
    pub fn is_valid(&self) -> bool {
        self.take.is_valid()
            && self.owner.is_valid()
            && self.pair.relays.len() <= 2
            && self.holders.len() <= MAX_HOLDERS
    }

    /// The tombstone of a take of which only the name is known.
    pub fn tombstone(Key { call, take: id }: Key) -> Self {
        let take = Take {
            id,
            layout: Layout::grid(Projection::Erp, 2, 1),
            fps: 30.0,
            base_rate: Rate::mbps(1.0),
            level_rates: [Rate::mbps(1.0); 3],
            pictures: None,
            sound: false,
        };
        Self { deleted: true, ..Self::new(call, take) }
    }

    /// Whether `saved` is final. A camera that comes back after its take was ended for it opens
    /// the take again, by settling or saving frames beyond the end.
    pub fn is_closed(&self) -> bool {
        self.ended == Some(self.settled) && self.saved.end() <= self.settled
    }

    /// The saved frames that some relay is known to have synced.
    pub fn proven(&self) -> FrameSet {
        self.saved.without(&self.unproven)
    }

    /// Notes that some relay has synced these frames.
    pub fn prove(&mut self, synced: &FrameSet) {
        if !self.unproven.is_empty() {
            self.unproven = self.unproven.without(synced).within_limit();
        }
    }

    /// Ends the take. Frames below `frames` that are not saved by now never will be.
    pub fn close(&mut self, frames: Frame) {
        self.settled = self.settled.max(frames).max(self.saved.end());
        self.ended = Some(self.settled);
    }

    /// Ends the take for a camera that has not.
    pub fn presume_closed(&mut self, frames: Frame) {
        self.close(frames);
        self.presumed_end = self.ended;
    }

    /// Whether it is closed after frames that are not known to have been saved.
    pub fn ends_unsaved(&self) -> bool {
        self.is_closed() && !self.deleted && self.saved.end() < self.settled
    }

    /// Whether it is closed only because its camera was away. Earlier releases did not note that, but
    /// a camera that vanishes leaves frames behind that it had yet to call saved.
    pub fn is_end_presumed(&self) -> bool {
        self.is_closed() && self.presumed_end == self.ended
            || self.ends_unsaved() && self.unsaved_end != self.ended
    }

    /// Whether its last frames may have gone with two disks. Its camera lifts that doubt, by ending the
    /// take or saving more.
    pub fn is_end_doubted(&self) -> bool {
        self.doubted_end >= Some(self.saved.end()) && (!self.is_closed() || self.is_end_presumed())
    }

    /// Whether its homes may be named as holders though they never synced a frame. Relays from before
    /// takes had owners named themselves as soon as they began to write one.
    pub fn may_name_empty_holders(&self) -> bool {
        self.owner.claim().is_none()
            && self.saved.is_empty()
            && self.holders.iter().all(|holder| self.pair.relays.contains(holder))
    }

    /// Whether another camera recorded `other` under the same number. A tombstone is for the number,
    /// and so is nobody's rival.
    pub fn is_rival_of(&self, other: &Self) -> bool {
        !self.deleted && !other.deleted && self.owner.is_rival_of(&other.owner)
    }

    /// Whether another camera is known to have had the number first.
    pub fn is_outranked(&self) -> bool {
        !self.deleted && self.rival.is_some_and(|rival| rival.outranks(self.owner.seniority()))
    }

    /// Notes that another camera has a take of the same number.
    pub fn note_rival(&mut self, rival: Seniority) {
        self.rival = Some(self.rival.map_or(rival, |known| known.min(rival)));
    }

    /// Merges another copy of the manifest into this one. Of two with different owners, the senior
    /// one stands as it is.
    pub fn merge(&mut self, other: &Self) {
        if self.owner.is_rival_of(&other.owner) {
            let deleted = self.deleted || other.deleted;
            if other.owner.seniority() < self.owner.seniority() {
                self.clone_from(other);
            }
            self.deleted = deleted;
            return;
        }
        self.owner.merge(&other.owner);
        other.rival.into_iter().for_each(|rival| self.note_rival(rival));
        self.heard_ms = self.heard_ms.max(other.heard_ms);
        let mut saved = self.saved.clone();
        saved.add(&other.saved);
        if saved.run_count() <= FrameSet::MAX_RUNS {
            let mut proven = self.proven();
            proven.add(&other.proven());
            self.unproven = saved.without(&proven).within_limit();
            self.saved = saved;
        }
        for (count, other) in self.saved_by_level.iter_mut().zip(other.saved_by_level) {
            *count = other.max(*count);
        }
        self.settled = self.settled.max(other.settled);
        self.ended = self.ended.max(other.ended);
        self.presumed_end = self.presumed_end.max(other.presumed_end);
        self.unsaved_end = self.unsaved_end.max(other.unsaved_end);
        self.doubted_end = self.doubted_end.max(other.doubted_end);
        if other.pair > self.pair {
            self.pair = other.pair.clone();
        }
        other.holders.iter().for_each(|&holder| self.add_holder(holder));
        self.archived.merge(&other.archived);
        self.deleted |= other.deleted;
        self.provenance = self.provenance.max(other.provenance);
    }

    /// What a manifest in the archive means beside `frames`. Frames past its end that it does not
    /// know of show that the camera came back, so the take is then open.
    pub fn as_archived(mut self, frames: FrameSet) -> Self {
        if self.is_closed() && frames.without(&self.archived.frames).end() > self.settled {
            self.settled += 1;
        }
        Self {
            archived: self.once_stored(frames),
            owner: self.owner.clone().or_nobody().archived(),
            ..self
        }
    }

    /// What the archive holds if it has this manifest and `frames`.
    pub fn once_stored(&self, frames: FrameSet) -> Archived {
        let ended = self.ended.filter(|_| self.is_closed());
        let reopened = self.ended.filter(|_| !self.is_closed());
        let (has_late_proof, erased) = (self.owner.is_proven_late(), self.deleted);
        Archived { frames, ended, reopened, has_late_proof, erased, ..Archived::default() }
    }

    /// Counts a frame as saved, with its tiles at `level`.
    pub fn add_saved(&mut self, frame: Frame, level: Option<Level>) {
        self.saved.insert(frame);
        self.saved_by_level[level.map_or(0, |level| level.index() + 1)] += 1;
    }

    /// Each level at which frames were saved, lowest first, with its share of them.
    pub fn level_shares(&self) -> impl Iterator<Item = (Option<Level>, f64)> + use<> {
        let total: f64 = self.saved_by_level.into_iter().map(f64::from).sum();
        let levels = std::iter::once(None).chain(Level::ALL.map(Some));
        let counts = levels.zip(self.saved_by_level).filter(|&(_, count)| count > 0);
        counts.map(move |(level, count)| (level, f64::from(count) / total))
    }

    /// The mean nominal size of one recorded frame; that of the top level until any is saved.
    pub fn frame_bytes(&self) -> usize {
        let rate_of = |level: Level| self.take.level_rates[level.index()];
        let shares = self.level_shares().filter_map(|(level, share)| Some(rate_of(level?) * share));
        let tiles = if self.saved_by_level == [0; 4] { rate_of(Level::Top) } else { shares.sum() };
        (self.take.base_rate + tiles).bytes_in(self.take.frame_interval())
    }

    /// Adds a relay to those that may hold frames of the take.
    pub fn add_holder(&mut self, relay: RelayId) {
        self.holders.insert(relay);
        if self.holders.len() > MAX_HOLDERS {
            self.holders.pop_last();
        }
    }

    /// Whether the manifest differs from `old` in a way that must be synced at once: in anything
    /// but more saved frames.
    pub fn is_urgent_after(&self, old: &Self) -> bool {
        (self.ended, &self.pair, &self.holders, &self.archived, self.deleted)
            != (old.ended, &old.pair, &old.holders, &old.archived, old.deleted)
            || (&self.owner, self.rival) != (&old.owner, old.rival)
            || self.doubted_end != old.doubted_end
    }
}
