//! The health of the catalog and of all recordings, as an operator sees it.

use std::collections::BTreeSet;

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, Manifest};
use panorelay_store::Revision;
use serde::{Deserialize, Serialize};

use crate::doubt;
use crate::interface::Scope;
use crate::lost::LostTakes;
use crate::rebuild::Epoch;
use crate::roster::{DiskState, RelayRecord, Roster, Unchecked};
use crate::shortfall::Shortfall;
use crate::tally::Retired;

/// Whether the catalog answers reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// Its store does not answer.
    #[default]
    Unreachable,
    /// Relays are reporting what they have, or have yet to begin.
    Rebuilding,
    /// It does.
    Ready,
}

/// What the auditor counted in one pass over all records. Archived frames need no copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// The takes in the catalog that are neither deleted nor retired to the archive.
    pub takes: u64,
    /// Those of them that have not ended.
    pub open_takes: u64,
    /// Those with frames in any count below, or whose records cannot be decoded.
    pub short_takes: u64,
    /// The saved frames that have copies on relays that are up, and fewer than two or than all relays could hold.
    pub frames_lacking_copies: u64,
    /// The saved frames whose copies are in one zone, although their region has another.
    pub frames_in_one_zone: u64,
    /// The saved frames that no relay which is up has.
    pub unreachable_frames: u64,
    /// Those of them that no relay has even if all come back.
    pub lost_frames: u64,
}

impl Counts {
    pub(crate) fn add(&mut self, manifest: &Manifest, shortfall: &Shortfall) {
        let saved_of = |frames: &FrameSet| frames.common(&manifest.saved).len() as u64;
        let short = shortfall.repairable().union(&shortfall.unreachable);
        self.takes += 1;
        self.open_takes += u64::from(!manifest.is_closed());
        self.short_takes += u64::from(saved_of(&short) > 0);
        self.frames_lacking_copies += saved_of(&shortfall.few_copies);
        self.frames_in_one_zone += saved_of(&shortfall.one_zone);
        self.unreachable_frames += saved_of(&shortfall.unreachable);
        self.lost_frames += saved_of(&shortfall.lost);
    }
}

/// The value of the audit key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditRecord {
    /// The relay that has the lease.
    pub auditor: RelayId,
    /// The epoch and the version of the roster by which the counts were made.
    pub counted_for: Option<(u64, Revision)>,
    pub counts: Counts,
    /// Whether fewer takes have records than were once retired.
    #[serde(deserialize_with = "crate::encoding::or_default")]
    pub misses_takes: bool,
    /// When the last inspection of the whole archive began, in milliseconds since 1970.
    #[serde(deserialize_with = "crate::encoding::or_default")]
    pub inspected_ms: Option<u64>,
    /// The takes that have lost frames which never reached an archive.
    #[serde(deserialize_with = "crate::encoding::or_default")]
    pub lost: LostTakes,
}

/// The state of the whole cluster's catalog.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Whether it answers reads.
    pub state: State,
    /// The number of its epoch. Relays that show different ones for long use different stores.
    pub epoch: Option<u64>,
    /// The relays that a rebuild waits for.
    pub awaited: BTreeSet<RelayId>,
    /// The relays whose copies count.
    pub up: BTreeSet<RelayId>,
    /// The relays that may have frames, and whose heartbeats have stopped.
    pub down: BTreeSet<RelayId>,
    /// The relays that have drained, and have neither come back nor been given up.
    #[serde(default)]
    pub drained: BTreeSet<RelayId>,
    /// Why reads fail although it is ready, if they do.
    #[serde(default)]
    pub doubt: Option<String>,
    /// The last audit's counts.
    pub counts: Counts,
    /// Whether those were made since a relay last came or went, and since each went through its disk.
    pub is_audited: bool,
    /// Whether any relay relies on an archive.
    pub relies_on_archive: bool,
    /// When the last inspection of that began, in milliseconds since 1970. It may have lost frames since.
    pub archive_inspected_ms: Option<u64>,
    /// The regions that confirm no frames, since only one of their zones has a relay that is up and open.
    pub lacking_second_zone: BTreeSet<String>,
    /// The relays that confirm no frames, since their disks are new and no older one has run beside them yet.
    #[serde(default)]
    pub unnoted: BTreeSet<RelayId>,
}

impl Status {
    pub(crate) fn new(epoch: Option<&Epoch>, roster: &Roster, audit: &AuditRecord) -> Self {
        let Some(epoch) = epoch else {
            return Self { state: State::Rebuilding, ..Self::default() };
        };
        let retired = if audit.misses_takes { Retired::Missed } else { Retired::Whole };
        let is_alone = |(_, it): &(RelayId, &RelayRecord)| {
            let others = Vec::from_iter(roster.in_other_zones(&it.region, &it.zone));
            it.accepts_copies()
                && !others.is_empty()
                && !others.iter().any(|(_, it)| it.accepts_copies())
        };
        Self {
            relies_on_archive: roster.relies_on_archive(),
            archive_inspected_ms: audit.inspected_ms,
            lacking_second_zone: roster
                .iter()
                .filter(is_alone)
                .map(|(_, it)| it.region.clone())
                .collect(),
            unnoted: roster.those(|it| it.is_unnoted && it.accepts_copies()),
            state: if epoch.is_ready { State::Ready } else { State::Rebuilding },
            epoch: Some(epoch.number),
            awaited: if epoch.is_ready { BTreeSet::new() } else { epoch.awaited(roster) },
            up: roster
                .those(|it| it.disk.is_some() && !it.is_down && it.state != DiskState::Removed),
            down: roster.those(|record| record.is_down && record.may_be_needed()),
            drained: roster.those(|record| record.state == DiskState::Drained),
            doubt: doubt::first(&Scope::All, epoch, roster, retired),
            counts: audit.counts,
            is_audited: audit.counted_for == Some((epoch.number, roster.version()))
                && roster.checking(Unchecked::Copies).is_empty(),
        }
    }

    /// Whether every saved frame is known to have all the copies and zones that it should have.
    pub fn is_clean(&self) -> bool {
        self.state == State::Ready
            && self.is_audited
            && self.doubt.is_none()
            && self.unnoted.is_empty()
            && self.counts.short_takes == 0
    }
}
