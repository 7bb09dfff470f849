//! A take's record, and the ways in which it changes.

use std::collections::BTreeSet;

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{
    Archived, DiskId, Extent, Found, FrameSet, Holding, Import, Key, Manifest, Mirrored, Stalls,
    StreamId, VisitTag,
};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, TakeId};
use serde::{Deserialize, Serialize};

use crate::encoding::{json, runs};
use crate::interface::Inspection;
use crate::progress::{Copies, Holder, Progress};

/// All that the catalog knows of a take. Fields without a comment are those of a [`Manifest`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    #[serde(with = "json")]
    take: Take,
    pub rank: Option<u64>,
    began_ms: Option<u64>,
    /// The saved frames, and the copies of all frames.
    pub progress: Progress,
    /// The relays whose progress keys may have more.
    pub writers: BTreeSet<RelayId>,
    /// The frames that a rebuild found on some disk, and which may have been confirmed before it.
    #[serde(with = "runs")]
    found: FrameSet,
    /// Where it began.
    pub region: String,
    ends: Ends,
    archive: InArchive,
    pub deleted: bool,
    /// The listed copies that their holders cannot read at present.
    #[serde(deserialize_with = "crate::encoding::or_default")]
    pub unreadable: Copies,
    #[serde(deserialize_with = "crate::encoding::or_default")]
    pub belonging: Belonging,
    /// The disks that have its tombstone.
    #[serde(deserialize_with = "crate::encoding::or_default")]
    pub keepers: BTreeSet<Holder>,
    #[serde(deserialize_with = "crate::encoding::or_default")]
    first_of_stream: Option<TakeId>,
    /// A date that fd232922 stored here.
    #[serde(deserialize_with = "crate::encoding::or_default")]
    reserved: Option<u64>,
    /// Whether the catalog learned of the take from the archive, and not from a camera or a disk.
    #[serde(deserialize_with = "crate::encoding::or_default")]
    pub is_adopted: bool,
    /// Whether fd232922 withheld it. Such a take is read as any other.
    #[serde(deserialize_with = "crate::encoding::or_default")]
    also_reserved: Option<u8>,
    #[serde(deserialize_with = "crate::encoding::or_default")]
    pub imports: BTreeSet<Import>,
    #[serde(deserialize_with = "crate::encoding::or_default")]
    pub stream: Option<StreamId>,
    #[serde(deserialize_with = "crate::encoding::or_default")]
    stream_ms: Option<u64>,
    #[serde(deserialize_with = "crate::encoding::or_default")]
    stream_leap: Option<(Frame, u64)>,
    #[serde(deserialize_with = "crate::encoding::or_default")]
    pub deleted_ms: Option<u64>,
    #[serde(deserialize_with = "crate::encoding::or_default")]
    source_visit: Option<StreamId>,
    #[serde(deserialize_with = "crate::encoding::or_default")]
    pub stalls: Stalls,
    #[serde(deserialize_with = "crate::encoding::or_default")]
    next_upload: Option<TakeId>,
    /// Whether it is kept out of the audit's way, since only the archive holds the take. Its key says so.
    #[serde(skip)]
    pub is_retired: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Ends {
    settled: Frame,
    ended: Option<Frame>,
    presumed_end: Option<Frame>,
    unsaved_end: Option<Frame>,
    doubted_end: Option<Frame>,
}

/// What a take has to do with its visit. The fields are those of a [`Manifest`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Belonging {
    pub visit: Option<VisitTag>,
    continues: Option<TakeId>,
    follows: Option<TakeId>,
    pub span_ms: Option<u64>,
    pub extent: Option<Extent>,
    pub is_end_confirmed: bool,
}

/// Whether a take has a camera that no deletion may stop. A note is deleted with any version that is being saved.
pub fn is_guarded(key: &Key) -> bool {
    !key.call.is_notebook()
}

impl Ends {
    fn of(manifest: &Manifest) -> Self {
        let Manifest { settled, ended, presumed_end, unsaved_end, doubted_end, .. } = *manifest;
        Self { settled, ended, presumed_end, unsaved_end, doubted_end }
    }
}

/// The stored form of [`Archived`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct InArchive {
    #[serde(with = "runs")]
    frames: FrameSet,
    #[serde(with = "runs")]
    differing: FrameSet,
    ended: Option<Frame>,
    reopened: Option<Frame>,
    erased: bool,
    mirror: Mirrored,
}

impl Record {
    /// The record of a take with no frames.
    pub fn new(take: &Take, region: &str) -> Self {
        Self {
            take: take.clone(),
            rank: None,
            began_ms: None,
            progress: Progress::default(),
            writers: BTreeSet::new(),
            found: FrameSet::default(),
            region: region.to_owned(),
            ends: Ends::default(),
            archive: InArchive::default(),
            deleted: false,
            unreadable: Copies::default(),
            belonging: Belonging::default(),
            keepers: BTreeSet::new(),
            first_of_stream: None,
            reserved: None,
            is_adopted: false,
            also_reserved: None,
            imports: BTreeSet::new(),
            stream: None,
            stream_ms: None,
            stream_leap: None,
            deleted_ms: None,
            source_visit: None,
            stalls: Stalls::default(),
            next_upload: None,
            is_retired: false,
        }
    }

    /// The frames that a read must return.
    pub fn owed(&self) -> FrameSet {
        let mut owed = self.progress.saved.clone();
        let is_final = self.ends.ended == Some(self.ends.settled)
            && self.ends.presumed_end != self.ends.ended
            && (owed.end() == self.ends.settled || self.ends.unsaved_end == self.ends.ended);
        let found = self.found.since(if is_final { self.ends.settled } else { 0 });
        for run in found.without(&self.progress.saved).runs() {
            // Just after a gap, a frame's chain may begin with frames that no disk has.
            let follows_gap = run.start > 0 && !owed.contains(run.start - 1);
            let skipped = if follows_gap { self.take.chain_frames() } else { 0 };
            owed.add(&(run.start.saturating_add(skipped)..run.end).into());
        }
        owed
    }

    /// The frames that are owed, or listed on any disk.
    pub fn all_frames(&self) -> FrameSet {
        self.owed().union(&self.progress.copies.on(|_| true))
    }

    /// The frames that a durable archive has.
    pub fn archived(&self) -> &FrameSet {
        &self.archive.frames
    }

    /// Those of them that it did not supply when it was last asked.
    pub fn lost_by_archive(&self) -> FrameSet {
        self.unreadable.on(|holder| holder == Holder::ARCHIVE)
    }

    pub fn note_inspection(&mut self, Inspection { sought, found }: &Inspection) {
        let lost = self.lost_by_archive().without(sought).union(&sought.without(found));
        self.unreadable.remove(Holder::ARCHIVE.relay);
        self.unreadable.add(Holder::ARCHIVE, &lost.common(&self.archive.frames));
    }

    /// The relays that it lists for frames.
    pub fn relays(&self) -> BTreeSet<RelayId> {
        self.progress.copies.iter().map(|(holder, _)| holder.relay).collect()
    }

    /// How many frames the take has in so many seconds.
    pub fn frames_in(&self, seconds: f64) -> Frame {
        (self.take.fps * seconds) as Frame
    }

    /// The record as a manifest, whose `saved` has all that is owed.
    pub fn manifest(&self, key: &Key) -> Manifest {
        let InArchive { frames, differing, ended, reopened, erased, mirror } = self.archive.clone();
        let archived =
            Archived { frames, differing, ended, reopened, erased, mirror, ..Archived::default() };
        let Belonging { visit, continues, follows, span_ms, extent, is_end_confirmed } =
            self.belonging;
        let Ends { settled, ended, presumed_end, unsaved_end, doubted_end } = self.ends;
        let mut manifest = Manifest {
            camera: key.camera,
            rank: self.rank,
            visit,
            imports: self.imports.clone(),
            stream: self.stream,
            stream_ms: self.stream_ms,
            stream_leap: self.stream_leap,
            stalls: self.stalls.clone(),
            continues,
            first_of_stream: self.first_of_stream,
            follows,
            span_ms,
            extent,
            is_end_confirmed,
            began_ms: self.began_ms,
            heard_ms: self.progress.heard_ms,
            saved: self.owed(),
            saved_by_level: self.progress.saved_by_level,
            settled,
            ended,
            presumed_end,
            unsaved_end,
            doubted_end,
            archived,
            deleted: self.deleted,
            deleted_ms: self.deleted_ms,
            source_visit: self.source_visit,
            next_upload: self.next_upload,
            ..Manifest::new(key.call.clone(), self.take.clone())
        };
        self.relays().into_iter().for_each(|relay| manifest.add_holder(relay));
        manifest
    }

    /// The record as an item of a listing, with the copies of the chosen holders.
    pub fn listed(&self, key: &Key, is_chosen: impl Fn(Holder) -> bool) -> Found {
        let chosen = self.progress.copies.iter().filter(|&(holder, _)| is_chosen(holder));
        let copies = chosen.map(|(Holder { relay, disk }, frames)| Holding {
            relay,
            disk: DiskId(disk),
            frames: frames.clone().within_limit(),
        });
        Found {
            manifest: self.manifest(key),
            copies: copies.collect(),
            uncertainty: Default::default(),
            has_camera: false,
            has_writer: self.has_writer(key),
        }
    }

    /// Merges what a relay's manifest says. Its saved frames count only where the record can say who
    /// has them, and its end only with all those frames, so that no take seems complete too soon.
    pub fn merge_manifest(&mut self, manifest: &Manifest) {
        let mut merged = self.manifest(&manifest.key());
        merged.merge(manifest);
        (self.rank, self.began_ms) = (self.rank.or(manifest.rank), merged.began_ms);
        self.progress.heard_ms = merged.heard_ms;
        self.progress.saved_by_level = merged.saved_by_level;
        let Archived { frames, differing, ended, reopened, erased, mirror, .. } =
            merged.archived.clone();
        self.archive = InArchive { frames, differing, ended, reopened, erased, mirror };
        let located = self.progress.copies.on(|_| true).union(self.archived());
        self.progress.saved.add(&manifest.saved.common(&located));
        let Manifest { visit, continues, follows, span_ms, .. } = merged;
        self.belonging = Belonging { visit, continues, follows, span_ms, ..self.belonging };
        self.first_of_stream = merged.first_of_stream;
        self.stream = merged.stream;
        self.stream_ms = merged.stream_ms;
        self.stream_leap = merged.stream_leap;
        self.stalls = merged.stalls.clone();
        self.source_visit = merged.source_visit;
        self.next_upload = merged.next_upload;
        self.deleted_ms = merged.deleted_ms;
        self.imports.extend(&manifest.imports);
        if self.progress.saved.covers(&manifest.saved) {
            self.ends = Ends::of(&merged);
            // A home that is new to the take does not know that its end had been presumed.
            let is_cameras = manifest.is_closed() && !manifest.is_end_presumed();
            self.belonging.is_end_confirmed |=
                is_cameras && (manifest.is_end_confirmed || merged.is_end_presumed());
        }
        if manifest.deleted {
            self.delete(manifest.extent);
        }
    }

    /// Takes what it lacks of a take's place. It obeys the deletion only of the visit that it then has.
    pub fn place(&mut self, placed: &Manifest) {
        self.rank = self.rank.or(placed.rank);
        self.began_ms = self.began_ms.or(placed.began_ms);
        // A tombstone would spread to a visit that its deleter has not seen it in.
        self.belonging.visit = self.belonging.visit.or(placed.visit.filter(|_| !self.deleted));
        if placed.deleted && self.belonging.visit == placed.visit {
            self.delete(placed.extent);
            self.deleted_ms = self.deleted_ms.max(placed.deleted_ms);
        }
    }

    /// Counts all that one disk knows of as owed, since the store that confirmed frames is lost.
    pub fn recover(&mut self, manifest: &Manifest, frames: &FrameSet) {
        self.progress.saved.add(&manifest.saved);
        self.found = self.found.union(frames).without(&self.progress.saved);
    }

    /// Whether it has the end that a manifest gives the take, and all frames before that.
    pub fn has_end_of(&self, manifest: &Manifest) -> bool {
        manifest.is_closed()
            && self.ends.ended >= manifest.ended
            && self.progress.saved.covers(&manifest.saved)
    }

    /// Makes reads fail, since the take has frames that do not fit its record.
    pub fn doubt(&mut self) {
        self.ends = Ends { doubted_end: Some(Frame::MAX), ..Ends::default() };
    }

    /// Ends the take for a camera that is away. If that saves more, the take is open again.
    pub fn seal(&mut self, key: &Key) {
        let mut manifest = self.manifest(key);
        manifest.presume_closed(self.all_frames().end());
        self.ends = Ends::of(&manifest);
    }

    /// Turns it into a tombstone. Its copies stay listed until their holders have erased them.
    pub fn delete(&mut self, extent: Option<Extent>) {
        (self.deleted, self.belonging.extent) = (true, self.belonging.extent.max(extent));
        self.writers.clear();
    }

    /// Whether a deletion would erase frames that it does not mean to. A writer's progress may have more.
    pub fn has_outgrown(&self, key: &Key, extent: Extent) -> bool {
        let Extent::Known { frames } = extent else {
            return is_guarded(key) && self.has_writer(key);
        };
        !self.deleted && (self.owed().len() > frames || !self.writers.is_empty())
    }

    /// Whether a relay is confirming its frames. One may be listed for a moment after the camera's own end.
    pub fn has_writer(&self, key: &Key) -> bool {
        !self.writers.is_empty() && !self.manifest(key).is_ended_by_camera()
    }

    /// Whether an archive that has `manifest`, with the frames that this calls archived, leaves the
    /// audit nothing to do for the take.
    pub fn is_replaced_by(&self, manifest: &Manifest) -> bool {
        if self.deleted {
            return manifest.deleted;
        }
        self.writers.is_empty()
            && self.lost_by_archive().is_empty()
            && self.ends == Ends::of(manifest)
            && manifest.saved.covers(&self.owed())
            && manifest.archived.frames.covers(&self.all_frames())
    }
}
