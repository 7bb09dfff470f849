//! What one relay holds: its takes, and the way by which their frames and manifests reach its disk.

mod chains;
mod comparison;
mod confirmation;
mod group_commit;
mod probe;
mod rereads;
mod rescue;
mod session;
mod take;
mod tombstones;

use std::collections::{BTreeMap, BTreeSet};

use panorelay_catalog::Fingerprint;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{DiskId, FrameSet, Key, Manifest, RecordedFrame};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::Time;

pub(crate) use self::comparison::{Comparison, HandoverStage, Question, Shortfall};
pub(crate) use self::confirmation::Postponed;
use self::group_commit::GroupCommit;
use self::probe::{Probe, Reading};
use self::rereads::Rereads;
pub(crate) use self::session::Session;
pub(crate) use self::take::TakeState;
use self::tombstones::Tombstones;
use crate::disk::{DiskRequest, Unread};
use crate::params::params;

#[derive(Debug, Default)]
pub(crate) struct Takes {
    pub me: RelayId,
    pub disk: Option<DiskId>,
    pub all: BTreeMap<Key, Box<TakeState>>,
    pub fingerprint: Fingerprint,
    /// The takes that are looked at in the next tick.
    pub active: BTreeSet<Key>,
    /// The takes that are to be looked at and compared once, a few in each tick.
    pub stale: BTreeSet<Key>,
    /// The takes that lack anything. No status needs to go through the others.
    pub shortfalls: BTreeMap<Key, Shortfall>,
    /// The takes whose frames or manifests have changed since the catalog was last told.
    pub unreported: BTreeSet<Key>,
    /// How many takes have frames.
    pub held_count: usize,
    pub tombstones: Tombstones,
    pub syncs: GroupCommit,
    /// The work that the disk has yet to be given.
    pub requests: Vec<DiskRequest>,
    pub damaged_frames: u64,
    rereads: Rereads,
    probe: Probe,
    pub unread: Unread,
}

impl Takes {
    pub fn new(me: RelayId) -> Self {
        Self { me, ..Self::default() }
    }

    pub fn get(&self, key: &Key) -> Option<&TakeState> {
        self.all.get(key).map(|take| &**take)
    }

    /// A take that is about to change, and so is looked at in the next tick.
    pub fn activate(&mut self, key: &Key) -> Option<&mut TakeState> {
        let take = self.all.get_mut(key)?;
        self.active.insert(key.clone());
        Some(take)
    }

    /// Takes in what was on the disk at the start, whenever that could be read.
    pub fn load(&mut self, now: Time, wall_clock_ms: u64, found: Vec<(Manifest, FrameSet)>) {
        let mut lacking = Vec::with_capacity(found.len());
        for (manifest, frames) in found {
            let new = || {
                self.fingerprint.toggle(&manifest.key());
                Box::new(TakeState::found(now, manifest.clone()))
            };
            let take = self.all.entry(manifest.key()).or_insert_with(new);
            self.held_count -= usize::from(!take.held.is_empty());
            take.add_found((now, wall_clock_ms), self.me, &manifest, &frames);
            self.held_count += usize::from(!take.held.is_empty());
            if take.erased {
                self.tombstones.insert(take.manifest());
            }
            lacking.push((manifest.key(), take.held.without(&manifest.archived.frames).len()));
        }
        // These are soon emptied. Built apart from the takes, they then leave no holes in the heap.
        self.stale.append(&mut lacking.iter().map(|(key, _)| key.clone()).collect());
        self.unreported.append(&mut lacking.iter().map(|(key, _)| key.clone()).collect());
        let uncompared =
            |(key, lacking_copy)| (key, Shortfall { lacking_copy, ..Shortfall::default() });
        self.shortfalls
            .append(&mut lacking.into_iter().filter(|it| it.1 > 0).map(uncompared).collect());
    }

    /// Merges a valid manifest from anywhere, learning of the take if it is new.
    pub fn learn(&mut self, now: Time, manifest: &Manifest) -> &mut TakeState {
        let key = manifest.key();
        if !self.all.contains_key(&key) {
            let take = Box::new(TakeState::new(now, manifest.clone()));
            self.all.entry(key.clone()).or_insert(take).compare();
            self.fingerprint.toggle(&key);
            self.unreported.insert(key.clone());
        }
        self.edit(now, &key, |own| own.merge(manifest));
        self.activate(&key).expect("it has been inserted")
    }

    /// Changes the manifest of a take, if it is known here.
    pub fn edit(&mut self, now: Time, key: &Key, edit: impl FnOnce(&mut Manifest)) {
        let Some(take) = self.all.get_mut(key) else { return };
        let had_frames = !take.held.is_empty();
        if take.edit(now, edit) {
            self.held_count -= usize::from(had_frames && take.held.is_empty());
            self.active.insert(key.clone());
            self.unreported.insert(key.clone());
        }
    }

    fn change_held(&mut self, key: &Key, change: impl FnOnce(&mut FrameSet)) {
        let Some(take) = self.all.get_mut(key) else { return };
        self.held_count -= usize::from(!take.held.is_empty());
        change(&mut take.held);
        self.held_count += usize::from(!take.held.is_empty());
        self.unreported.insert(key.clone());
    }

    pub fn set_shortfall(&mut self, key: &Key, shortfall: Shortfall) {
        if shortfall == Shortfall::default() {
            self.shortfalls.remove(key);
        } else {
            self.shortfalls.insert(key.clone(), shortfall);
        }
    }

    /// Whether the disk may have more of a take than it can read, or believe, at present.
    pub fn has_more(&self, key: &Key) -> bool {
        let is_open = || self.get(key).is_some_and(|take| !take.manifest().is_closed());
        let lacks = |(frames, take): (&FrameSet, &TakeState)| {
            let lacking = frames.common(&take.manifest().saved).without(&take.held);
            !take.manifest().archived.frames.covers(&lacking)
        };
        self.unread.takes.contains(key)
            || self.unread.unproven.get(key).zip(self.get(key)).is_some_and(lacks)
            || self.rereads.has_any(key)
            || self.probe.suspended.contains_key(key)
            || self.unread.doubtful.contains(key) && is_open()
    }

    /// Takes in what the disk cannot read at present.
    pub fn set_unread(&mut self, unread: Unread) {
        let changed = self.unread.takes.symmetric_difference(&unread.takes);
        let newly_unproven =
            unread.unproven.keys().filter(|it| !self.unread.unproven.contains_key(it));
        for key in changed.chain(newly_unproven) {
            self.stale.insert(key.clone());
            self.unreported.insert(key.clone());
        }
        self.unread = unread;
    }

    /// Has replicas placed by the new member list.
    pub fn forget_candidates(&mut self) {
        for key in &self.active {
            let comparison = self.all.get_mut(key).and_then(|take| take.comparison.as_mut());
            comparison.into_iter().for_each(|comparison| comparison.candidates.clear());
        }
    }

    /// Counts every take with frames as stranded, until it has been compared anew.
    pub fn begin_drain(&mut self) {
        for (key, _) in self.all.iter().filter(|(_, it)| it.has_frames() || !it.coming.is_empty()) {
            let shortfall = self.shortfalls.entry(key.clone()).or_default();
            (shortfall.handover, shortfall.is_stranded) = (HandoverStage::Asking, true);
            self.stale.insert(key.clone());
        }
    }

    /// Whether the disk has read all that it has.
    pub fn has_read_all(&self) -> bool {
        self.rereads.is_empty() && self.probe.suspended.is_empty() && self.unread.is_empty()
    }

    /// Sends a frame to the disk, unless it is there already. False if it is not wanted.
    pub fn write(&mut self, now: Time, key: &Key, frame: RecordedFrame) -> bool {
        let Some(take) = self.all.get_mut(key) else { return false };
        if take.has(frame.frame) {
            return true;
        }
        if !take.is_open_to(frame.frame) || !self.syncs.admit(now, key, &frame) {
            return false;
        }
        take.begin_write(now, &frame);
        self.active.insert(key.clone());
        self.write_manifest(now, key);
        self.requests.push(DiskRequest::Write(key.clone(), frame));
        true
    }

    /// Sends a take's manifest to the disk, if it has changed enough. A tombstone waits for its turn.
    pub fn write_manifest(&mut self, now: Time, key: &Key) {
        match self.all.get_mut(key).and_then(|it| it.manifest_to_write(now)) {
            Some(manifest) if manifest.deleted => self.tombstones.write_later(key),
            Some(manifest) => self.send_manifest(manifest),
            None => {}
        }
    }

    fn send_manifest(&mut self, manifest: Manifest) {
        self.syncs.add_manifest(&manifest.key(), manifest.deleted);
        self.requests.push(DiskRequest::WriteManifest(Box::new(manifest)));
    }

    /// Whether a take's tombstone is on its way to a disk that answers.
    pub fn is_erasing(&self, key: &Key) -> bool {
        !self.syncs.is_hung
            && (self.tombstones.is_unwritten(key) || self.syncs.is_syncing_tombstone(key))
    }

    /// Drops frames from the disk.
    pub fn trim(&mut self, key: &Key, frames: FrameSet) {
        let Some(manifest) = self.activate(key).map(|it| it.manifest().clone()) else { return };
        self.change_held(key, |held| *held = held.without(&frames));
        self.probe.suspended.get_mut(key).into_iter().for_each(|it| *it = it.without(&frames));
        self.requests.push(DiskRequest::Trim(Box::new(manifest), frames));
        self.syncs.add_manifest(key, false);
        if !self.all[key].has_frames() {
            self.syncs.note_emptied();
        }
    }

    /// Removes a take's manifest from the disk, unless the take has frames here or is in use.
    pub fn forget(&mut self, key: &Key) {
        let is_unused =
            |it: &TakeState| !it.has_frames() && !it.is_busy() && it.followers.is_empty();
        let is_written = !self.tombstones.is_unwritten(key);
        if self.get(key).is_some_and(is_unused) && is_written && !self.has_more(key) {
            self.all.remove(key);
            self.fingerprint.toggle(key);
            self.tombstones.remove(key);
            self.shortfalls.remove(key);
            self.requests.push(DiskRequest::Forget(key.clone()));
        }
    }

    /// Forgets a few of the tombstones that name no take, beyond the `most` that there is room for.
    pub fn forget_invented_tombstones(&mut self, most: usize) {
        for key in self.tombstones.excess(most) {
            self.forget(&key);
            if self.get(&key).is_some() {
                self.tombstones.queue(key, None);
            }
        }
    }

    /// Forgets a frame that the disk would not write.
    pub fn on_refused(&mut self, key: &Key, frame: Frame) {
        self.probe.is_wanted = true;
        self.syncs.withdraw(key, frame);
        if let Some(take) = self.all.get_mut(key) {
            take.coming.remove(frame);
        }
    }

    /// Stops claiming a frame that has failed its checks.
    pub fn on_damaged(&mut self, now: Time, key: &Key, frame: Frame) {
        if self.disclaim(key, frame) | self.rereads.remove(key, frame) {
            self.damaged_frames += 1;
            self.stale.insert(key.clone());
            self.probe.is_wanted = true;
        }
        self.on_probed(key, frame, Reading::Damaged);
        self.probe.settle(key, frame);
        self.rereads.on_answer(now, key, frame, false);
        self.requests.extend(self.rereads.due(now));
    }

    /// Stops claiming a frame whose read has failed, until it reads again.
    pub fn on_read_failed(&mut self, now: Time, key: &Key, frame: Frame) {
        if self.disclaim(key, frame) {
            self.rereads.insert(key, frame);
            self.probe.is_wanted = true;
        }
        self.on_probed(key, frame, Reading::Failed);
        self.rereads.on_answer(now, key, frame, true);
    }

    /// Claims a frame again, if it could not be read before.
    pub fn on_read(&mut self, now: Time, key: &Key, frame: Frame) {
        self.on_probed(key, frame, Reading::Sound);
        if self.rereads.remove(key, frame) {
            self.claim(now, key, frame);
        }
        self.rereads.on_answer(now, key, frame, false);
        self.requests.extend(self.rereads.due(now));
    }

    /// Stops claiming every frame if a read shows that the disk is dead, and resumes if it lives.
    fn on_probed(&mut self, key: &Key, frame: Frame, reading: Reading) {
        match self.probe.on_answer(key, frame, reading) {
            Some(true) => self.suspend_all(),
            Some(false) => self.resume_all(),
            None => {}
        }
    }

    fn suspend_all(&mut self) {
        for (key, take) in self.all.iter_mut().filter(|(_, it)| !it.held.is_empty()) {
            let held = std::mem::take(&mut take.held);
            self.probe.suspended.entry(key.clone()).or_default().add(&held);
            take.ask_for_repair();
            self.stale.insert(key.clone());
            self.unreported.insert(key.clone());
        }
        self.held_count = 0;
    }

    fn resume_all(&mut self) {
        for (key, frames) in std::mem::take(&mut self.probe.suspended) {
            if self.get(&key).is_some_and(|take| !take.manifest().deleted) {
                self.change_held(&key, |held| held.add(&frames));
                self.stale.insert(key);
            }
        }
    }

    /// Counts a frame as held, unless its take has been deleted meanwhile.
    fn claim(&mut self, now: Time, key: &Key, frame: Frame) {
        self.probe.settle(key, frame);
        let me = self.me;
        let Some(take) = self.activate(key).filter(|it| !it.manifest().deleted) else { return };
        take.compare();
        if !take.manifest().holders.contains(&me) {
            self.edit(now, key, |manifest| manifest.add_holder(me));
        }
        self.change_held(key, |held| held.insert(frame));
    }

    /// Returns whether the frame was held.
    fn disclaim(&mut self, key: &Key, frame: Frame) -> bool {
        let Some(take) = self.activate(key).filter(|it| it.held.contains(frame)) else {
            return false;
        };
        take.ask_for_repair();
        self.change_held(key, |held| held.remove(frame));
        true
    }

    /// Ends a sync, and returns the takes that it covered. Only here does a new frame come to be held.
    pub fn on_synced(&mut self, now: Time, has_succeeded: bool) -> BTreeSet<Key> {
        let (batch, mut covered) = (self.syncs.end_sync(), BTreeSet::new());
        self.probe.is_wanted |= !has_succeeded;
        for (key, frame, bytes) in batch.frames {
            let Some(take) = self.activate(&key) else { continue };
            take.coming.remove(frame);
            if has_succeeded {
                self.rereads.remove(&key, frame);
                self.claim(now, &key, frame);
                self.syncs.synced_bytes += bytes as u64;
            }
            covered.insert(key);
        }
        for (key, is_tombstone) in batch.manifests {
            let Some(take) = self.activate(&key) else { continue };
            if !has_succeeded {
                take.forget_written_manifest(now);
            } else if is_tombstone {
                if !std::mem::replace(&mut take.erased, true) {
                    self.unreported.insert(key.clone());
                }
                self.tombstones.insert(self.all[&key].manifest());
            }
            covered.insert(key);
        }
        covered
    }

    /// The frames of a take that may be on the disk though it does not claim them.
    pub fn unreadable(&self, key: &Key, take: &TakeState) -> FrameSet {
        match (take.manifest().deleted, self.unread.takes.contains(key)) {
            (true, _) => FrameSet::default(),
            (false, true) => take.manifest().saved.without(&take.held),
            (false, false) => {
                let suspended = self.probe.suspended.get(key).map(|it| it.without(&take.held));
                self.rereads.of(key).union(&suspended.unwrap_or_default())
            }
        }
    }

    /// Returns the takes that this tick looks at. Stale ones wait while many are being compared.
    pub fn begin_tick(&mut self, now: Time) -> Vec<Key> {
        let most = params().takes_per_tick;
        let room = (2 * most).saturating_sub(self.active.len()).clamp(most / 16, most);
        let stale = BTreeSet::from_iter((0..room).map_while(|_| self.stale.pop_first()));
        self.active.extend(stale.iter().cloned());
        let keys = Vec::from_iter(self.active.iter().cloned());
        for key in &keys {
            let Some(unreadable) = self.get(key).map(|it| self.unreadable(key, it)) else {
                continue;
            };
            let take = self.all.get_mut(key).expect("it was just there");
            take.unreadable = unreadable;
            if let Some(session) = &mut take.session {
                session.expire(now);
            }
            let may_lack = take.has_frames() || self.shortfalls.contains_key(key);
            if take.session.is_some() || may_lack && stale.contains(key) {
                take.compare();
            }
        }
        keys
    }

    /// Syncs what has been written, and lets the takes rest that have nothing to do.
    pub fn end_tick(&mut self, now: Time) {
        self.requests.extend(self.rereads.due(now));
        if self.probe.fails_reads && !self.probe.suspended.is_empty() {
            self.syncs.refuse(now, "the disk fails to read what it has".into());
        }
        if self.probe.is_due(now) {
            let held = self.all.iter().map(|(key, take)| (key, &take.held));
            self.requests.extend(self.probe.begin(now, held));
        }
        if self.syncs.may_sync(now) {
            for _ in 0..params().replaced_per_sync {
                let Some(key) = self.tombstones.next_to_write() else { break };
                self.send_manifest(self.all[&key].manifest().clone());
            }
        }
        if self.syncs.begin_sync(now) {
            self.requests.push(DiskRequest::Sync);
        }
        self.active.retain(|key| self.all.get(key).is_some_and(|take| take.is_busy()));
    }

    /// Whether the next tick has nothing to do.
    pub fn is_idle(&self) -> bool {
        self.active.is_empty()
            && self.stale.is_empty()
            && self.tombstones.is_idle()
            && self.syncs.is_idle()
    }
}
