//! What is known about one recorded take, apart from its frames.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Archived, CameraId, Extent, FrameSet, Import, Key, Stalls, StreamId, VisitTag};
use crate::call::CallName;
use crate::member::RelayId;
use crate::sphere::{Layout, Projection};
use crate::take::Take;
use crate::unit::{Frame, Level, TakeId};
use crate::units::Rate;

/// The most replicas that a manifest lists. It bounds a manifest's size, and is more than any take
/// has in its life.
const MAX_HOLDERS: usize = 256;

/// The relays that a camera is saving to. Of two pairs, the one with the higher `turn` is newer.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pair {
    /// The pair's version: how often the camera has changed it.
    pub turn: u32,
    /// The relays, at most two.
    pub relays: Vec<RelayId>,
}

/// Which frames of a take should exist, and who may have them.
///
/// It is a state-based CRDT: every field only grows, so copies [`merge`](Self::merge) in any order
/// and a stale one does no harm. No manifest shows that a take has no more frames: only the catalog
/// does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Manifest {
    /// The call.
    pub call: CallName,
    /// What the camera declared.
    pub take: Take,
    /// The camera that recorded it, and that alone may add to it. A take of an early release has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub camera: Option<CameraId>,
    /// How often its camera has gone on under a [new key](CameraId::renewed), after an expiry. Earlier releases did so after a deletion too.
    #[serde(default, skip_serializing_if = "crate::room::is_default")]
    pub renewals: u32,
    /// When it began, in milliseconds since 1970 by the wall clocks of its first homes. The latest
    /// stands, so that a clock that is behind makes no take look old.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub began_ms: Option<u64>,
    /// Its place among the takes of its call, once the catalog has given it one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rank: Option<u64>,
    /// Its visit, once the catalog has given it one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub visit: Option<VisitTag>,
    /// The clusters that have imported its logs, as fd232922 could.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub imports: BTreeSet<Import>,
    /// Whether it was uploaded from a fetched file. The catalog refuses it if the call has another take of its number.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_upload: bool,
    /// Of an upload: a name for the visit that it was fetched from. It joins the uploads with that name, and no others.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source_visit: Option<StreamId>,
    /// Of an upload: the take of that visit that is uploaded after it, if there is one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_upload: Option<TakeId>,
    /// The stream that it was made of. Earlier releases named none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stream: Option<StreamId>,
    /// The time of its first frame in that stream, if its source has a time line.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stream_ms: Option<u64>,
    /// The last frame at which that time has leapt, as when the camera connected anew, and that frame's time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stream_leap: Option<(Frame, u64)>,
    /// Where its camera was away. Earlier releases did not say.
    #[serde(default, skip_serializing_if = "Stalls::is_unset")]
    pub stalls: Stalls,
    /// The take before it in that stream, if its camera knows of one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub continues: Option<TakeId>,
    /// The first take of a stream without a name, if it is a still earlier one. Only earlier releases said so.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_of_stream: Option<TakeId>,
    /// The take that its camera made last, if it knows that. This gives only their order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub follows: Option<TakeId>,
    /// At least this long passed from its first frame's capture to its last one's, stalls included. Earlier
    /// releases gave none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub span_ms: Option<u64>,
    /// When a relay last heard from the camera, in milliseconds since 1970 by the relay's wall clock.
    /// The latest stands.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub heard_ms: Option<u64>,
    /// The frames that two disks have held, with all that they need. The camera is told that they are
    /// saved once the catalog says so too.
    pub saved: FrameSet,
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
    /// Only from a camera: its end, while it waits for nothing but the catalog's confirmation of frames. The
    /// camera may not be there any more when that comes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unconfirmed_end: Option<Frame>,
    /// Whether its camera has ended it only after it had broken off: when relays had ended it already, or from the
    /// spool of a process that had crashed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_end_confirmed: bool,
    /// The end that its camera gave it, if the camera gave up the last frames before that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unsaved_end: Option<Frame>,
    /// How far it had come when a release without a catalog found that its last frames may be lost.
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
    /// What that deletion covers. Earlier releases did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub extent: Option<Extent>,
    /// When an operator deleted it, in milliseconds since 1970 by the relays' clocks. What was filmed later is not
    /// covered. Earlier releases did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deleted_ms: Option<u64>,
}

/// Whose a take is, as releases without a catalog stored it.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum StoredOwner {
    #[serde(alias = "unsaid")]
    Nobody,
    Camera {
        camera: CameraId,
        /// When the first relays learned of the take, earliest first.
        seen: Vec<(u64, RelayId)>,
        /// Whether other copies of the take name no camera. All copies must have one key.
        #[serde(default)]
        has_unowned_copies: bool,
    },
}

impl Serialize for Manifest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for Manifest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Stored {
            owner: Option<StoredOwner>,
            #[serde(flatten, with = "Manifest")]
            manifest: Manifest,
        }
        let Stored { owner, mut manifest } = Stored::deserialize(deserializer)?;
        if let Some(StoredOwner::Camera { camera, seen, has_unowned_copies }) = owner {
            manifest.camera = (!has_unowned_copies).then_some(camera);
            manifest.began_ms = seen.last().map(|&(at_ms, _)| at_ms);
        }
        Ok(manifest)
    }
}

impl Manifest {
    /// The manifest of a take that has just begun.
    pub fn new(call: CallName, take: Take) -> Self {
        Self {
            call,
            take,
            camera: None,
            renewals: 0,
            began_ms: None,
            rank: None,
            visit: None,
            imports: BTreeSet::new(),
            is_upload: false,
            source_visit: None,
            next_upload: None,
            stream: None,
            stream_ms: None,
            stream_leap: None,
            stalls: Stalls::default(),
            continues: None,
            first_of_stream: None,
            follows: None,
            span_ms: None,
            heard_ms: None,
            saved: FrameSet::default(),
            saved_by_level: [0; 4],
            settled: 0,
            ended: None,
            presumed_end: None,
            unconfirmed_end: None,
            is_end_confirmed: false,
            unsaved_end: None,
            doubted_end: None,
            pair: Pair::default(),
            holders: BTreeSet::new(),
            archived: Archived::default(),
            deleted: false,
            extent: None,
            deleted_ms: None,
        }
    }

    /// The take's name.
    pub fn key(&self) -> Key {
        Key { call: self.call.clone(), take: self.take.id, camera: self.camera }
    }

    /// Whether it is within every limit. Checked wherever one arrives from the network or a disk.
    pub fn is_valid(&self) -> bool {
        self.take.is_valid()
            && self.stalls.is_valid()
            && self.pair.relays.len() <= 2
            && self.holders.len() <= MAX_HOLDERS
    }

    /// The tombstone of a take of which only the name is known.
    pub fn tombstone(Key { call, take: id, camera }: Key) -> Self {
        let take = Take {
            id,
            layout: Layout::grid(Projection::Erp, 2, 1),
            fps: 30.0,
            base_rate: Rate::mbps(1.0),
            level_rates: [Rate::mbps(1.0); 3],
            pictures: None,
            sound: false,
        };
        Self { camera, deleted: true, ..Self::new(call, take) }
    }

    /// What holders tell cameras and each other again and again. It leaves out the visit and an empty span,
    /// which each holder gets once from the catalog.
    pub fn for_followers(&self) -> Self {
        Self { visit: None, span_ms: self.span_ms.filter(|&it| it > 0), ..self.clone() }
    }

    /// Makes it a tombstone, or widens what that covers.
    pub fn delete(&mut self, extent: Extent) {
        (self.deleted, self.extent) = (true, self.extent.max(Some(extent)));
    }

    /// Its rank, or its number while it has none.
    pub fn order(&self) -> u64 {
        self.rank.unwrap_or(self.take.id.0)
    }

    /// The earlier takes of its stream that it names, the latest first.
    pub fn earlier_in_stream(&self) -> impl DoubleEndedIterator<Item = TakeId> + use<> {
        self.continues.into_iter().chain(self.first_of_stream)
    }

    /// The frames before this one were deleted or had expired before its renewal. Any that it has serve only the
    /// chains of later ones.
    pub fn first_own_frame(&self) -> Frame {
        self.saved.first().filter(|_| self.renewals > 0).unwrap_or(0)
    }

    /// Its first import into the cluster with these ids.
    pub fn import_into(&self, ids: &BTreeSet<u64>) -> Option<Import> {
        self.imports.iter().copied().find(|it| ids.contains(&it.cluster))
    }

    /// Whether its visit names another cluster than the one with these ids, which has not imported it either.
    pub fn is_foreign_to(&self, ids: &BTreeSet<u64>) -> bool {
        let maker = self.visit.and_then(|tag| tag.cluster);
        maker.is_some_and(|id| !ids.contains(&id)) && self.import_into(ids).is_none()
    }

    /// The id of its visit, if it has one.
    pub fn visit_id(&self) -> Option<u64> {
        self.visit.map(|tag| tag.id)
    }

    /// Whether the catalog has yet to give it a rank or a visit.
    pub fn lacks_place(&self) -> bool {
        !self.deleted && (self.rank.is_none() || self.visit.is_none())
    }

    /// A frame's time in its stream, or in the take if that has none. Only the last leap is known, so the time is right
    /// at the take's start and at its end, which is where other takes overlap it.
    pub fn stream_time_s(&self, frame: Frame) -> f64 {
        let leap = self.stream_leap.filter(|&(first, _)| first <= frame);
        let (first, first_ms) = leap.unwrap_or((0, self.stream_ms.unwrap_or(0)));
        first_ms as f64 / 1000.0 + f64::from(frame - first) / self.take.fps
    }

    /// For how long its camera filmed.
    pub fn length_ms(&self) -> u64 {
        let frames = self.settled.max(self.saved.end()).max(self.archived.frames.end());
        let played_ms = f64::from(frames) / self.take.fps * 1000.0;
        self.span_ms.unwrap_or(0).max(played_ms as u64)
    }

    /// When its frames were captured, in milliseconds since 1970: by the relays' clocks if they have dated
    /// it, and otherwise by its camera's. That a camera is heard later, as from a spool, changes nothing.
    pub fn captured_ms(&self) -> Range<u64> {
        let start = self.began_ms.unwrap_or(self.take.id.0);
        // A file may be sent faster than it plays. A manifest from a backup has not heard of the last frames.
        let heard_ms = self.heard_ms.filter(|_| self.archived.frames.end() <= self.settled);
        let latest = self.camera.and(self.began_ms).and(heard_ms).unwrap_or(u64::MAX);
        start..start.saturating_add(self.length_ms()).min(latest).max(start)
    }

    /// When the frame that plays so many seconds into the take was filmed, by the same clocks.
    pub fn filmed_ms(&self, at_s: f64) -> u64 {
        // A moment is given to the millisecond, and must still name its own frame.
        let delay_ms = self.stalls.delay_ms(((at_s + 0.001) * self.take.fps) as Frame);
        self.captured_ms().start.saturating_add(delay_ms).saturating_add((at_s * 1000.0) as u64)
    }

    /// Whether `saved` is final. A camera that comes back after its take was ended for it opens
    /// the take again, by settling or saving frames beyond the end.
    pub fn is_closed(&self) -> bool {
        self.ended == Some(self.settled) && self.saved.end() <= self.settled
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
        let was_presumed = self.is_closed() && self.presumed_end == self.ended
            || self.ends_unsaved() && self.unsaved_end != self.ended;
        was_presumed && !self.is_end_confirmed
    }

    /// Whether its camera has ended it, so that it will have no more frames.
    pub fn is_ended_by_camera(&self) -> bool {
        self.is_closed() && !self.is_end_presumed()
    }

    /// Whether its end may be presumed although nothing shows that. A release whose takes name no
    /// camera stored the same for an idle camera that vanished as for one that ended its take.
    pub fn is_end_unattributed(&self) -> bool {
        self.camera.is_none() && self.is_closed() && !self.is_end_presumed()
    }

    /// Whether its last frames may have gone with two disks. Its camera lifts that doubt, by ending the
    /// take or saving more.
    pub fn is_end_doubted(&self) -> bool {
        self.doubted_end >= Some(self.saved.end()) && (!self.is_closed() || self.is_end_presumed())
    }

    /// Merges another copy of the manifest, with the same key, into this one.
    pub fn merge(&mut self, other: &Self) {
        self.renewals = self.renewals.max(other.renewals);
        self.began_ms = self.began_ms.max(other.began_ms);
        self.rank = self.rank.max(other.rank);
        self.visit = self.visit.max(other.visit);
        self.imports.extend(&other.imports);
        self.is_upload |= other.is_upload;
        self.source_visit = self.source_visit.max(other.source_visit);
        self.next_upload = self.next_upload.max(other.next_upload);
        self.stream = self.stream.max(other.stream);
        self.stream_ms = self.stream_ms.max(other.stream_ms);
        self.stream_leap = self.stream_leap.max(other.stream_leap);
        if other.stalls > self.stalls {
            self.stalls = other.stalls.clone();
        }
        self.continues = self.continues.max(other.continues);
        self.first_of_stream = self.first_of_stream.max(other.first_of_stream);
        self.follows = self.follows.max(other.follows);
        self.span_ms = self.span_ms.max(other.span_ms);
        self.heard_ms = self.heard_ms.max(other.heard_ms);
        self.add_all_saved(&other.saved);
        for (count, other) in self.saved_by_level.iter_mut().zip(other.saved_by_level) {
            *count = other.max(*count);
        }
        self.settled = self.settled.max(other.settled);
        self.ended = self.ended.max(other.ended);
        self.presumed_end = self.presumed_end.max(other.presumed_end);
        self.is_end_confirmed |= other.is_end_confirmed;
        self.unsaved_end = self.unsaved_end.max(other.unsaved_end);
        self.doubted_end = self.doubted_end.max(other.doubted_end);
        if other.pair > self.pair {
            self.pair = other.pair.clone();
        }
        other.holders.iter().for_each(|&holder| self.add_holder(holder));
        self.archived.merge(&other.archived);
        self.deleted |= other.deleted;
        self.extent = self.extent.max(other.extent);
        self.deleted_ms = self.deleted_ms.max(other.deleted_ms);
    }

    /// What a manifest in the archive means beside `frames`. Frames past its end that it does not
    /// know of show that the camera came back, so the take is then open.
    pub fn as_archived(mut self, frames: FrameSet) -> Self {
        if self.is_closed() && frames.without(&self.archived.frames).end() > self.settled {
            self.settled += 1;
        }
        Self { archived: self.once_stored(frames), ..self }
    }

    /// What the archive holds if it has this manifest and `frames`.
    pub fn once_stored(&self, frames: FrameSet) -> Archived {
        let ended = self.ended.filter(|_| self.is_closed());
        let reopened = self.ended.filter(|_| !self.is_closed());
        let (erased, is_end_confirmed) = (self.deleted, self.is_end_confirmed);
        Archived { frames, ended, reopened, is_end_confirmed, erased, ..Archived::default() }
    }

    /// Counts a frame as saved, with its tiles at `level`.
    pub fn add_saved(&mut self, frame: Frame, level: Option<Level>) {
        self.saved.insert(frame);
        self.saved_by_level[level.map_or(0, |level| level.index() + 1)] += 1;
    }

    /// Counts frames as saved, unless that would make more runs than a message may hold.
    pub fn add_all_saved(&mut self, frames: &FrameSet) {
        let saved = self.saved.union(frames);
        if saved.run_count() <= FrameSet::MAX_RUNS {
            self.saved = saved;
        }
    }

    /// Whether it has ended, and would be found whole with no relay left.
    pub fn is_wholly_archived(&self) -> bool {
        let Archived { frames, ended, .. } = &self.archived;
        self.is_closed() && !self.deleted && *ended == self.ended && frames.covers(&self.saved)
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
        let rate_of = |level: Level| -> Rate {
            let recorded = Level::ALL.into_iter().filter(|&it| self.take.records(Some(level), it));
            recorded.map(|it| self.take.level_rates[it.index()]).sum()
        };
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
            || (self.is_end_confirmed, self.extent, self.stream_ms)
                != (old.is_end_confirmed, old.extent, old.stream_ms)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::sample;

    fn with_owner(owner: serde_json::Value) -> Manifest {
        let mut stored = json!(Manifest::new("hall".parse().unwrap(), sample::take()));
        stored["owner"] = owner;
        (stored["saved"], stored["unproven"]) = (json!([[0, 9]]), json!([[7, 9]]));
        (stored["doubted_end"], stored["provenance"]) = (json!(9), json!(3));
        serde_json::from_str(&stored.to_string()).unwrap()
    }

    #[test]
    fn a_stored_owner_becomes_the_camera_of_the_key() {
        let claim = json!({"camera": [1, 2, 3, 4], "seen": [[5, 0], [6, 1]], "proof": "all"});
        let manifest = with_owner(json!({"camera": claim}));
        assert_eq!(manifest.key().camera, "00000001000000020000000300000004".parse().ok());
        assert_eq!((manifest.began_ms, &manifest.saved), (Some(6), &(0..9).into()));
        assert!(manifest.is_end_doubted());
        assert_eq!(serde_json::from_value::<Manifest>(json!(manifest)).unwrap(), manifest);
    }

    #[test]
    fn all_copies_of_a_take_that_some_relay_kept_without_its_owner_have_one_key() {
        let claim = json!({"camera": [1, 2, 3, 4], "seen": [], "has_unowned_copies": true});
        for owner in [json!({"camera": claim}), json!("nobody"), json!("unsaid")] {
            assert_eq!(with_owner(owner).key().camera, None);
        }
    }
}
