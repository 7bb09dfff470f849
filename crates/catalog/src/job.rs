//! What one relay has yet to do to one take's record.

use std::collections::BTreeSet;

use panorelay_proto::recording::{Key, Manifest};
use panorelay_proto::units::Time;
use panorelay_store::Revision;

use crate::deletion::{Check, Deletion, Role};
use crate::interface::Inspection;
use crate::params::params;
use crate::progress::Holder;
use crate::record::{Record, is_guarded};
use crate::update::Commit;
use crate::uploads::Number;

/// A take with the place that a survey has given it.
#[derive(Clone, Debug)]
pub struct Place {
    pub take: Manifest,
    /// If it begins a visit, the revision of [`keys::visits`](crate::keys::visits) in that survey. The place is
    /// void once that has changed, since the take may belong to the visit that another has begun.
    pub begins_visit_at: Option<Revision>,
}

/// Why a record must be brought up to date. A request takes these along, and brings them back if it fails.
#[derive(Clone, Debug, Default)]
pub struct Demands {
    pub commit: Option<Commit>,
    /// The relay's copy has changed, or its progress is to be moved into the record.
    pub report: bool,
    /// A write has timed out, so it may have landed or may yet do so.
    pub is_in_doubt: bool,
    /// A scan has come to the take.
    pub scan: bool,
    /// All frames on the relay's disk are to count as saved, since the store may have forgotten that they were.
    pub recovery: bool,
    /// The scan found it in the relay's index.
    pub is_indexed: bool,
    /// The relay's inbox names it.
    pub notice: bool,
    pub deletions: Vec<Deletion>,
    pub placed: Option<Box<Place>>,
    /// The revision of [`keys::deletions`](crate::keys::deletions) in the survey that the place or the commit follows.
    pub surveyed_at: Option<Revision>,
    /// The final manifest that the archive has.
    pub retired: Option<Manifest>,
    pub inspection: Option<Inspection>,
}

impl Demands {
    pub fn begins_visit_at(&self) -> Option<Revision> {
        self.placed.as_ref()?.begins_visit_at
    }

    /// What the write that meets them has to do with the call's deletions.
    pub fn role(&self, key: &Key) -> Option<Role> {
        let checked_at = self.deletions.iter().filter_map(Deletion::checked_at).min();
        let adds = match &self.placed {
            Some(placed) => !placed.take.deleted,
            None => self.commit.is_some(),
        };
        let role = checked_at.map(Role::Deletes).or(adds.then_some(Role::Adds(self.surveyed_at)));
        role.filter(|_| is_guarded(key))
    }

    /// Has its deletions checked again.
    pub fn void_checks(&mut self) {
        let checked = self.deletions.iter_mut().filter(|it| it.checked_at().is_some());
        checked.for_each(|it| it.check = Check::NotBegun);
    }

    /// Adds older demands that were not met.
    pub fn restore(&mut self, mut older: Self) {
        self.commit = self.commit.take().or(older.commit);
        self.report |= older.report;
        self.is_in_doubt |= older.is_in_doubt;
        self.scan |= older.scan;
        self.recovery |= older.recovery;
        self.is_indexed |= older.is_indexed;
        self.notice |= older.notice;
        self.deletions.append(&mut older.deletions);
        self.placed = self.placed.take().or(older.placed);
        self.surveyed_at = older.surveyed_at.or(self.surveyed_at);
        self.retired = self.retired.take().or(older.retired);
        self.inspection = self.inspection.take().or(older.inspection);
    }
}

/// The survey that a commit waits for: a new take needs its place, and any without a writer may have been deleted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Placement {
    #[default]
    NotBegun,
    UnderWay,
    Over,
}

/// The state of a relay that a take's record names as a writer, by a write of its own present run.
#[derive(Clone, Debug)]
pub struct Attachment {
    /// The holders that the record listed.
    pub holders: BTreeSet<Holder>,
    /// The revision of its stalls.
    pub stalls: u32,
    pub written_at: Time,
}

/// One relay's work on one take. It is dropped once there is none.
#[derive(Clone, Debug, Default)]
pub struct Job {
    /// The record as it was last read or written, or its absence.
    pub known: Option<(Option<Record>, Revision)>,
    /// What has been read of an upload's number, until a write uses it.
    pub number: Option<Number>,
    pub demands: Demands,
    pub placement: Placement,
    pub attachment: Option<Attachment>,
    pub committed_at: Time,
    /// When the relay's copy first and last changed, since it was last reported.
    pub changed: Option<(Time, Time)>,
}

impl Job {
    /// Whether the waiting commit can go through the progress key. A take's first and last cannot, nor
    /// the first to a new disk, which has to be indexed, nor the first after a stall, which dates its frames.
    pub fn has_fast_commit(&self) -> bool {
        let Some((commit, attachment)) = self.demands.commit.as_ref().zip(self.attachment.as_ref())
        else {
            return false;
        };
        !commit.manifest.is_closed()
            && !commit.progress.saved.is_empty()
            && commit.manifest.stalls.revision() <= attachment.stalls
            && commit.progress.copies.iter().all(|(holder, _)| attachment.holders.contains(&holder))
    }

    /// Whether its commit must wait for a survey, if the take has this record. No deletion passes while a take has a
    /// writer, but without one it may be covered by a tombstone that has yet to spread.
    pub fn needs_survey(&self, key: &Key, record: Option<&Record>) -> bool {
        let Some(commit) = &self.demands.commit else { return false };
        let is_safe = |it: &Record| {
            let adds_nothing = it.manifest(key).is_ended_by_camera()
                && it.progress.saved.covers(&commit.progress.saved);
            it.deleted || it.has_writer(key) || adds_nothing
        };
        self.placement == Placement::NotBegun
            && self.demands.surveyed_at.is_none()
            && is_guarded(key)
            && !record.is_some_and(is_safe)
    }

    /// Whether something waits for the record to be brought up to date. Deletions need a `ready` catalog.
    pub fn is_urgent(&self, ready: bool) -> bool {
        let demands = &self.demands;
        demands.commit.is_some() && self.placement != Placement::UnderWay && !self.has_fast_commit()
            || ready && demands.deletions.iter().any(|it| it.check != Check::UnderWay)
            || demands.placed.is_some()
            || demands.scan
            || demands.recovery
            || demands.notice
    }

    pub fn needs_record(&self, ready: bool) -> bool {
        self.is_urgent(ready)
            || self.demands.report
            || self.demands.retired.is_some()
            || self.demands.inspection.is_some()
    }

    /// Takes the demands that a write of the record can meet now.
    pub fn take_demands(&mut self, ready: bool) -> Demands {
        let mut taken = std::mem::take(&mut self.demands);
        if self.placement == Placement::UnderWay {
            self.demands.commit = taken.commit.take();
        }
        let waits = |it: &mut Deletion| !ready || it.check == Check::UnderWay;
        self.demands.deletions.extend(taken.deletions.extract_if(.., waits));
        // A place would have the tombstone cover another visit than was checked.
        if taken.deletions.iter().any(|it| it.checked_at().is_some()) {
            taken.placed = None;
        }
        taken.report |= self.changed.take().is_some();
        taken
    }

    /// Whether the relay should stay a writer, since its camera has committed lately.
    pub fn stays_attached(&self, now: Time) -> bool {
        self.attachment.is_some() && now - self.committed_at < params().relay_timeout
    }

    /// Whether a writer must write the record: to leave it, or to keep the auditor from sealing it.
    pub fn must_renew(&self, now: Time) -> bool {
        self.attachment.as_ref().is_some_and(|attachment| {
            !self.stays_attached(now) || now - attachment.written_at > params().seal_after * 0.5
        })
    }

    pub fn is_finished(&self) -> bool {
        !self.needs_record(true)
            && self.demands.commit.is_none()
            && self.demands.deletions.is_empty()
            && self.attachment.is_none()
            && self.changed.is_none()
    }
}
