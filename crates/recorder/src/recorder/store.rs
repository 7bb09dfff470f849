//! What one relay holds: its takes, and the way by which their frames and manifests reach its disk.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, Key, Manifest, RecordedFrame};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::Time;

use super::allowance::{Allowances, MAX_TAKES};
use super::commit::GroupCommit;
use super::ownership::stamped;
use super::rereads::Rereads;
use super::take::TakeState;
use super::witness::Witness;
use crate::params::params;
use crate::{DiskRequest, Unread};

#[derive(Debug)]
pub(super) struct Store {
    pub me: RelayId,
    pub takes: BTreeMap<Key, TakeState>,
    /// The takes that are looked at in the next tick.
    pub active: BTreeSet<Key>,
    /// The takes that are to be looked at once, a few in each tick.
    pub stale: BTreeSet<Key>,
    pub commit: GroupCommit,
    /// The work that the disk has yet to be given.
    pub requests: Vec<DiskRequest>,
    pub damaged_frames: u64,
    /// How far the calendar is ahead of the monotonic clock.
    pub calendar_offset_ms: i64,
    pub rereads: Rereads,
    pub unread: Unread,
    /// The relays that held, or were being sent, the takes that were found on the disk.
    pub remembers: BTreeSet<RelayId>,
    /// Whether the disk was a copy at the start, and so may lack the ends of its takes.
    pub was_restored: bool,
    /// Whether it has been known, at any time since the start, that the disk may lack whole takes.
    pub was_behind: bool,
    /// Whether the members have yet to be asked for those.
    pub must_catch_up: bool,
    pub witness: Witness,
    pub allowances: Allowances,
    pub max_takes: usize,
    /// How many of the takes are synced tombstones.
    pub erased_takes: usize,
    /// When it last chose tombstones to forget, and how many that left.
    pub scanned: (Time, usize),
    /// The tombstones that are to be forgotten, a few in each tick.
    pub doomed: Vec<Key>,
}

impl Store {
    pub fn new(me: RelayId) -> Self {
        Self {
            me,
            takes: BTreeMap::new(),
            active: BTreeSet::new(),
            stale: BTreeSet::new(),
            commit: GroupCommit::default(),
            requests: Vec::new(),
            damaged_frames: 0,
            calendar_offset_ms: 0,
            rereads: Rereads::default(),
            unread: Unread::default(),
            remembers: BTreeSet::new(),
            was_restored: false,
            was_behind: false,
            must_catch_up: false,
            witness: Witness::default(),
            allowances: Allowances::default(),
            max_takes: MAX_TAKES,
            erased_takes: 0,
            scanned: Default::default(),
            doomed: Vec::new(),
        }
    }

    /// Takes in what was on the disk at the start, whenever that could be read.
    pub fn load(&mut self, now: Time, takes: Vec<(Manifest, FrameSet)>) {
        for (manifest, held) in takes {
            self.stale.insert(manifest.key());
            self.remembers.extend(manifest.holders.iter().chain(&manifest.pair.relays));
            let mut found = TakeState::found(now, manifest, held);
            found.manifest = stamped(found.manifest, self.calendar_ms(now));
            if self.was_restored && found.may_go_on() {
                found.set_second_hand(true);
            }
            // The power may have failed between a first frame and the manifest that says so.
            if !found.held.is_empty() {
                found.manifest.add_holder(self.me);
            }
            match self.takes.get_mut(&found.manifest.key()) {
                Some(take) if take.manifest.is_rival_of(&found.manifest) => {
                    take.manifest.note_rival(found.manifest.owner.seniority());
                }
                Some(take) => {
                    take.held.add(&found.held);
                    // What could not be read at first is as good as it would have been then.
                    found.doubt_tail(&take.manifest);
                    take.provenance = take.provenance.max(found.provenance);
                    take.set_second_hand(found.provenance.is_second_hand() && !take.has_tail);
                    take.merge(now, &found.manifest);
                }
                None => {
                    self.erased_takes += usize::from(found.erased);
                    self.takes.insert(found.manifest.key(), found);
                }
            }
        }
    }

    /// Has the relay answer for no member that has yet to tell it all, even after a restart.
    pub fn fall_behind(&mut self) {
        (self.was_behind, self.must_catch_up) = (true, true);
        self.requests.push(DiskRequest::FellBehind);
    }

    /// Whether a manifest shows that the disk has lost a whole take, and so perhaps others. A relay
    /// is named as a holder only once it has synced a frame, and the manifest with it.
    pub fn shows_lost_take(&self, manifest: &Manifest) -> bool {
        manifest.holders.contains(&self.me)
            && !manifest.deleted
            && !manifest.may_name_empty_holders()
            && !self.takes.contains_key(&manifest.key())
            && !self.unread.takes.contains(&manifest.key())
    }

    /// Whether the disk may have more of a take than it can read, or believe, at present.
    pub fn has_more(&self, key: &Key) -> bool {
        let is_open = || self.takes.get(key).is_some_and(|take| !take.manifest.is_closed());
        let lacks = |(frames, take): (&FrameSet, &TakeState)| {
            let lacking = frames.common(&take.manifest.saved).without(&take.held);
            !lacking.without(&take.manifest.archived.frames).is_empty()
        };
        self.unread.takes.contains(key)
            || self.unread.unproven.get(key).zip(self.takes.get(key)).is_some_and(lacks)
            || self.rereads.has_any(key)
            || self.unread.doubtful.contains(key) && is_open()
    }

    /// Sends a frame to the disk, unless it is there already. False if it is not wanted.
    pub fn write(&mut self, now: Time, key: &Key, frame: RecordedFrame) -> bool {
        let Some(take) = self.takes.get_mut(key) else { return false };
        if take.has(frame.frame) {
            return true;
        }
        if !take.is_open_to(frame.frame) || !self.commit.admit(now, key, &frame) {
            return false;
        }
        take.begin_write(now, &frame);
        self.active.insert(key.clone());
        self.write_manifest(now, key);
        self.requests.push(DiskRequest::Write(key.clone(), frame));
        true
    }

    /// Sends a take's manifest to the disk, if it has changed enough.
    pub fn write_manifest(&mut self, now: Time, key: &Key) {
        if let Some(take) = self.takes.get_mut(key)
            && let Some(manifest) = take.manifest_to_write(now)
        {
            self.commit.add_manifest(key, manifest.deleted);
            self.requests.push(DiskRequest::WriteManifest(Box::new(manifest)));
        }
    }

    /// Whether a new take's manifest may be passed on. Not before its home has synced it: after a power
    /// cut, a take that only witnesses knew would pass for one whose homes have lost their disks.
    pub fn may_announce(&self, key: &Key) -> bool {
        self.takes.get(key).is_some_and(|take| {
            let is_new = take.has_met_camera && take.manifest.holders.is_empty();
            !is_new || take.manifest.deleted || take.is_written() && !self.commit.has_manifest(key)
        })
    }

    /// Drops frames from the disk.
    pub fn trim(&mut self, key: &Key, frames: FrameSet) {
        let Some(take) = self.takes.get_mut(key) else { return };
        take.held = take.held.without(&frames);
        self.requests.push(DiskRequest::Trim(Box::new(take.own_manifest()), frames));
        self.commit.add_manifest(key, false);
        self.active.insert(key.clone());
    }

    /// Forgets a frame that the disk would not write.
    pub fn on_refused(&mut self, key: &Key, frame: Frame) {
        self.commit.withdraw(key, frame);
        if let Some(take) = self.takes.get_mut(key) {
            take.coming.remove(frame);
        }
    }

    /// Stops claiming a frame that has failed its checks.
    pub fn on_damaged(&mut self, now: Time, key: &Key, frame: Frame) {
        if self.disclaim(key, frame) | self.rereads.remove(key, frame) {
            self.damaged_frames += 1;
            self.active.insert(key.clone());
        }
        self.rereads.on_answer(now, key, frame, false);
        self.requests.extend(self.rereads.due(now));
    }

    /// Stops claiming a frame whose read has failed, until it reads again.
    pub fn on_read_failed(&mut self, now: Time, key: &Key, frame: Frame) {
        if self.disclaim(key, frame) {
            self.rereads.insert(key, frame);
        }
        self.rereads.on_answer(now, key, frame, true);
    }

    /// Claims a frame again, if it could not be read before.
    pub fn on_read(&mut self, now: Time, key: &Key, frame: Frame) {
        if self.rereads.remove(key, frame)
            && let Some(take) = self.takes.get_mut(key).filter(|take| !take.manifest.deleted)
        {
            take.held.insert(frame);
            self.active.insert(key.clone());
        }
        self.rereads.on_answer(now, key, frame, false);
        self.requests.extend(self.rereads.due(now));
    }

    /// Notes the frames of a take that may be on the disk though it does not claim them.
    pub fn note_unreadable(&mut self, key: &Key) {
        let Some(take) = self.takes.get_mut(key) else { return };
        take.unreadable = match (take.manifest.deleted, self.unread.takes.contains(key)) {
            (true, _) => FrameSet::default(),
            (false, true) => take.manifest.saved.without(&take.held),
            (false, false) => self.rereads.of(key),
        };
    }

    /// Returns whether the frame was held.
    fn disclaim(&mut self, key: &Key, frame: Frame) -> bool {
        let Some(take) = self.takes.get_mut(key).filter(|take| take.held.contains(frame)) else {
            return false;
        };
        take.held.remove(frame);
        self.active.insert(key.clone());
        true
    }

    /// Ends a sync, and returns the takes that it covered. Only here does a frame come to be held.
    pub fn on_synced(&mut self, now: Time, has_succeeded: bool) -> BTreeSet<Key> {
        let (batch, mut covered) = (self.commit.end_sync(), BTreeSet::new());
        self.witness.is_busy = true;
        for (key, frame, bytes) in batch.frames {
            let Some(take) = self.takes.get_mut(&key) else { continue };
            take.coming.remove(frame);
            if has_succeeded && !take.manifest.deleted {
                take.held.insert(frame);
                self.rereads.remove(&key, frame);
                take.manifest.prove(&take.held);
                take.manifest.add_holder(self.me);
                self.commit.synced_bytes += bytes as u64;
            }
            covered.insert(key);
        }
        for (key, is_tombstone) in batch.manifests {
            let Some(take) = self.takes.get_mut(&key) else { continue };
            if has_succeeded {
                self.erased_takes += usize::from(is_tombstone && !take.erased);
                take.erased |= is_tombstone;
                take.is_synced = true;
            } else {
                take.forget_written_manifest(now);
            }
            covered.insert(key);
        }
        self.active.extend(covered.iter().cloned());
        covered
    }

    /// Returns the takes that this tick looks at.
    pub fn begin_tick(&mut self) -> Vec<Key> {
        self.active.extend((0..params().takes_per_tick).map_while(|_| self.stale.pop_first()));
        self.active.iter().cloned().collect()
    }

    /// Syncs what has been written, and lets the takes rest that have nothing to do.
    pub fn end_tick(&mut self, now: Time) {
        self.requests.extend(self.rereads.due(now));
        if self.commit.begin_sync(now) {
            self.requests.push(DiskRequest::Sync);
        }
        self.active.retain(|key| self.takes.get(key).is_some_and(|take| take.is_busy(self.me)));
    }

    /// Whether the next tick has nothing to do.
    pub fn is_idle(&self) -> bool {
        self.active.is_empty()
            && self.stale.is_empty()
            && self.doomed.is_empty()
            && self.commit.is_idle()
    }
}
