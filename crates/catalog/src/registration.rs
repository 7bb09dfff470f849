//! A relay keeps its own record true, and ends a rebuild once nobody is awaited.

use std::collections::BTreeSet;

use panorelay_proto::member::RelayId;
use panorelay_store::{Op, Revision};

use crate::interface::{Config, Inventory};
use crate::keys;
use crate::roster::{DiskState, RelayRecord, Report, Unchecked};
use crate::unentered::Unentered;
use crate::view::{Memory, View};
use crate::witness::Witness;
use crate::writer::Writer;

/// What a relay's record should say.
#[derive(Clone, Debug)]
pub struct Registration {
    relay: RelayId,
    wanted: RelayRecord,
    /// Whether the disk has known no epoch and no earlier release.
    is_blank: bool,
    /// Whether the disk has served a catalog under a release that remembered no zones.
    has_served_earlier: bool,
    has_joined: bool,
}

impl Registration {
    pub fn new(config: &Config, is_blank: bool, memory: &Memory) -> Self {
        let wanted = RelayRecord {
            disk: config.disk.map(|disk| disk.0),
            boot: config.seed,
            zone: config.zone.clone(),
            region: config.region.clone(),
            has_archive: config.has_archive,
            ..RelayRecord::default()
        };
        let has_served_earlier =
            memory.zones.is_empty() && memory.position.own_revision != Revision::ABSENT;
        Self { relay: config.relay, wanted, is_blank, has_served_earlier, has_joined: false }
    }

    /// Finds out what the relay owes the view's epoch.
    pub fn join(&mut self, view: &View, members: &BTreeSet<RelayId>, inventory: &dyn Inventory) {
        let Some(epoch) = view.epoch() else { return };
        let stored = view.roster.get(self.relay).filter(|stored| {
            stored.report.epoch == epoch.number
                && stored.disk == self.wanted.disk
                && stored.state != DiskState::Removed
        });
        let is_blank = std::mem::take(&mut self.is_blank);
        let has_takes = inventory.key_after(None).is_some() || inventory.hides_takes();
        // A blank disk has only frames from this run of the relay, which has known no other epoch.
        let is_done = !has_takes || is_blank && epoch.is_ready;
        let awaits = match is_blank && epoch.is_ready {
            true => BTreeSet::new(),
            false => &(members - &view.memory.removed) | &view.memory.relays,
        };
        let report = Report { epoch: epoch.number, is_done, is_blank, is_partial: false, awaits };
        self.wanted.report = stored.map_or(report, |stored| stored.report.clone());
        let has_served = self.has_served_earlier || view.memory.zones.contains_key(&self.relay);
        self.wanted.testimony =
            view.roster.first_testimony(self.relay, self.wanted.disk, has_served);
        let own = view.roster.get(self.relay).filter(|it| it.disk == self.wanted.disk);
        // A blank disk seems to have served once it has read the record of its relay's former disk.
        let is_new = self.wanted.disk.is_some() && (is_blank || !has_served) && epoch.is_ready;
        self.wanted.is_unnoted = own.map_or(is_new, |it| it.is_unnoted);
        self.has_joined = true;
        if has_takes && inventory.fingerprint().whole() != view.memory.fingerprint && !is_blank {
            self.wanted.unchecked = Unchecked::Takes;
        }
        if !inventory.hides_takes() {
            self.redo_partial_report();
        }
    }

    /// Has the record say that the relay has checked the store's term, if that is owed and true.
    pub fn testify(&mut self, view: &View, witness: &mut Witness, writer: &mut Writer) {
        if let Some(given) = witness.testify(&self.wanted, &view.roster, writer) {
            self.wanted.testimony = given;
        }
    }

    /// Takes in that an older disk has noted this one, or that none is left to wait for.
    pub fn follow_elders(&mut self, view: &View) {
        let own = view.roster.get(self.relay).filter(|it| it.disk == self.wanted.disk);
        self.wanted.is_unnoted = self.wanted.is_unnoted
            && own.is_none_or(|it| it.is_unnoted)
            && view.roster.has_elders_of(self.relay);
    }

    /// Whether it is known that the disk waits for no older one.
    pub fn may_confirm(&self) -> bool {
        self.has_joined && !self.wanted.is_unnoted
    }

    /// Whether the relay has told the view's epoch what it remembers, which may open the rebuild again.
    pub fn has_reported_to(&self, view: &View) -> bool {
        let own = view.roster.get(self.relay).map(|it| it.report.epoch);
        own.is_some() && own == view.memory.position.epoch && !self.owes_report()
    }

    /// Whether the disk's takes have yet to be reported to this epoch.
    pub fn owes_report(&self) -> bool {
        !self.wanted.report.is_done
    }

    pub fn finish_report(&mut self, inventory: &dyn Inventory) {
        if self.owes_report() {
            self.wanted.report.is_done = true;
            self.wanted.report.is_partial = inventory.hides_takes();
        }
    }

    /// Has the relay report anew, if its disk could not read everything for its last report.
    pub fn redo_partial_report(&mut self) {
        self.wanted.report.is_done &= !self.wanted.report.is_partial;
    }

    /// Notes whether the disk has been compared with the catalog since it last may have changed unseen.
    pub fn set_checked(&mut self, is_checked: bool) {
        self.wanted.unchecked = match is_checked {
            true => Unchecked::Nothing,
            false => self.wanted.unchecked.max(Unchecked::Copies),
        };
    }

    /// Whether the disk may have takes that the catalog has not been told of.
    pub fn may_have_unlisted_takes(&self) -> bool {
        !self.has_joined || self.wanted.unchecked == Unchecked::Takes
    }

    /// Returns whether that is news.
    pub fn set_unentered(&mut self, unentered: &Unentered) -> bool {
        let has_changed = self.wanted.unentered != *unentered;
        if has_changed {
            self.wanted.unentered.clone_from(unentered);
        }
        has_changed
    }

    /// Notes that the catalog has all takes of the disk, whether or not their copies are checked.
    pub fn set_entered(&mut self) {
        self.wanted.unchecked = self.wanted.unchecked.min(Unchecked::Copies);
    }

    pub fn rely_on_archive(&mut self, relies: bool) {
        self.wanted.doubts_archive = self.wanted.has_archive && !relies;
    }

    pub fn state(&self) -> DiskState {
        self.wanted.state
    }

    pub fn set_state(&mut self, state: DiskState) {
        self.wanted.state = state;
    }

    /// Whether the store has the record as it should be.
    pub fn is_stored(&self, view: &View) -> bool {
        view.epoch().is_some() && view.roster.get(self.relay) == Some(&self.wanted)
    }

    /// What to write next, if anything.
    pub fn next_write(&self, wall_clock_ms: u64, view: &View) -> Option<Op> {
        let epoch = view.epoch()?;
        let mut unchanged = vec![view.epoch_unchanged()];
        let then = if !self.is_stored(view) {
            let mut ops = view.roster.write([(self.relay, self.wanted.clone())]);
            let mut amended = epoch.clone();
            if epoch.is_ready && self.shows_rebuild_incomplete(view) {
                amended.is_ready = false;
            } else if !epoch.is_ready && epoch.earlier.is_empty() {
                // The command that refills a lost store cannot know which epoch that had.
                amended.earlier.extend(view.left);
            }
            let (missed_in, missed) = &view.memory.missed;
            if *missed_in != epoch.number {
                amended.missed_before.extend(missed);
                let audited = view.audited_losses.clone().unwrap_or_default();
                amended.forgotten.extend(view.memory.lost.forgotten_by(&audited));
            }
            ops.extend((amended != *epoch).then(|| amended.put()));
            ops
        } else if !epoch.is_ready && epoch.awaited(&view.roster).is_empty() {
            unchanged.push((keys::ROSTER.into(), view.roster.version()));
            let mut finished = epoch.finished(&view.roster, wall_clock_ms);
            // A lost store no longer says where the disks were that it does without.
            if view.memory.needed_others(&finished.missing) {
                finished.missing.clear();
            }
            vec![finished.put()]
        } else {
            return None;
        };
        Some(Op::If { unchanged, then, otherwise: Vec::new() })
    }

    /// Whether a rebuild ended without this relay's takes, or without a relay that it remembers.
    fn shows_rebuild_incomplete(&self, view: &View) -> bool {
        let is_unknown = |relay: &RelayId| view.roster.get(*relay).is_none();
        let mut others = self.wanted.report.awaits.iter().filter(|&&relay| relay != self.relay);
        self.owes_report() || is_unknown(&self.relay) && others.any(is_unknown)
    }
}
