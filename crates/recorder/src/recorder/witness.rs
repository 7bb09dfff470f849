//! Witnesses of how far each relay's disk has come.
//!
//! A machine that boots from a snapshot, or goes on from one of its memory, has nothing left that shows
//! it. So a relay stamps its disk now and then, and its peers and etcd keep the latest stamp that they
//! have heard of. That can never show that a disk is whole, but any one of them can catch it out.

mod losses;

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Key, Stamps, Testimony};
use panorelay_proto::units::{Time, TimeDelta};

use self::losses::NamedDisk;
use super::store::Store;
use crate::{DiskRequest, KeptStamps};

/// How often a disk that is written to is stamped, and how often an idle one.
const BUSY_INTERVAL: TimeDelta = TimeDelta::ms(5000);
const IDLE_INTERVAL: TimeDelta = TimeDelta::ms(60_000);
/// A longer step between two heartbeats is time that the relay has not lived through.
const MAX_STEP: TimeDelta = TimeDelta::ms(5000);
/// How long a running relay needs to hear the witnesses that are within its reach.
pub(super) const HEARING: TimeDelta = TimeDelta::ms(5000);
/// The most relays whose stamps are kept: ten times the largest cluster.
const MAX_WITNESSED: usize = 10_000;

#[derive(Debug, Default)]
pub(super) struct Witness {
    /// Whether the disk keeps stamps.
    is_on: bool,
    /// Whether its relay has an archive.
    pub has_archive: bool,
    kept: KeptStamps,
    /// Its own stamps as the disk has synced them, and as it is writing them.
    synced: Stamps,
    writing: Option<Stamps>,
    /// None if the next stamp is due at once, and follows a gap.
    stamped_at: Option<Time>,
    tended_at: Time,
    written_at: Time,
    /// Whether `kept` has changed since it was given to the disk.
    has_news: bool,
    /// Whether the disk has synced anything else since the last stamp, and the last that followed that.
    pub is_busy: bool,
    busy_stamp: u64,
    /// What each peer last said that it keeps of this relay's.
    at_peers: BTreeMap<RelayId, u64>,
    /// What etcd had of every relay's, when it was last read.
    pub in_etcd: Option<BTreeMap<RelayId, u64>>,
    /// Whether that is about to be read for the first time.
    pub awaits_etcd: bool,
    /// Whether there is an etcd to be read.
    pub has_etcd: bool,
    /// The greatest stamp that has been shown to it and is not this disk's, until that is dealt with.
    disowned: Option<u64>,
    caught_at: Option<Time>,
    /// The takes whose tails are yet to be compared.
    put_off: BTreeSet<Key>,
    /// The disks that peers have named since the last tick.
    named_disks: BTreeMap<RelayId, NamedDisk>,
    /// Whether its host has booted or its disk is new, and the witnesses of that have yet to be heard.
    is_on_trial: bool,
    /// When it first had a peer's testimony.
    first_heard_at: Option<Time>,
    /// Whether a witness has a stamp of an earlier disk of this relay's, until that is dealt with.
    is_shown_earlier: bool,
    /// Whether the member list has been compared with the kept one since it last changed.
    is_list_reviewed: bool,
}

impl Witness {
    pub fn load(&mut self, kept: KeptStamps) {
        (self.is_on, self.synced, self.kept) = (true, kept.own.clone(), kept);
    }

    pub fn has_stamps(&self) -> bool {
        self.kept.own.last > 0
    }

    /// No stamp up to this one is held against a disk that is known to be new or old.
    pub fn begin_anew(&mut self, stamp: u64) {
        self.kept.own = Stamps { last: self.kept.own.last.max(stamp), gaps: Vec::new() };
        self.stamped_at = None;
    }

    pub fn on_calendar_leap(&mut self) {
        self.stamped_at = None;
    }

    pub fn on_written(&mut self, has_succeeded: bool) {
        match self.writing.take() {
            Some(stamps) if has_succeeded => self.synced = stamps,
            _ => self.has_news = true,
        }
    }

    pub fn testimony(&self, me: RelayId, peer: RelayId) -> Option<Testimony> {
        let yours = self.kept.others.get(&peer).copied().unwrap_or(0);
        let checked = self.at_peers.get(&peer).copied().filter(|&it| !self.synced.disowns(it));
        let (own, checked) = (self.synced.last, checked.unwrap_or(0));
        let in_etcd = self.etcd_stamp(peer).unwrap_or(0);
        let disk = self.disk_of(me).unwrap_or(0);
        let has_archive = self.has_archive;
        self.is_on.then_some(Testimony {
            relay: me,
            own,
            yours,
            in_etcd,
            checked,
            disk,
            is_replaced: self.is_replaced(me),
            is_on_trial: self.is_on_trial || self.disowned.is_some(),
            has_archive,
        })
    }

    pub fn on_testimony(&mut self, testimony: Testimony) {
        let Testimony { relay, own, yours, in_etcd, checked, disk, has_archive, .. } = testimony;
        let with_archive = &mut self.kept.with_archive;
        self.has_news |= match has_archive && !self.has_archive {
            true => with_archive.len() < MAX_WITNESSED && with_archive.insert(relay),
            false => with_archive.remove(&relay),
        };
        let is_checked = self.kept.others.get(&relay).is_none_or(|&known| known <= checked);
        if self.is_on && disk != 0 && self.named_disks.len() < MAX_WITNESSED {
            let is_sure = is_checked && !testimony.is_on_trial;
            let is_replaced = testimony.is_replaced;
            self.named_disks.insert(relay, NamedDisk { disk, is_replaced, is_sure });
        }
        if self.at_peers.len() < MAX_WITNESSED || self.at_peers.contains_key(&relay) {
            self.at_peers.insert(relay, yours);
        }
        self.check(yours);
        self.check(in_etcd);
        if is_checked {
            self.keep(relay, own);
        }
    }

    /// None until etcd has been read.
    fn etcd_stamp(&self, relay: RelayId) -> Option<u64> {
        Some(self.in_etcd.as_ref()?.get(&relay).copied().unwrap_or(0))
    }

    /// The stamp that may take the place of the one in etcd. Those of an idle disk are not worth a write.
    pub fn for_etcd(&self, me: RelayId) -> Option<u64> {
        let is_checked = self.etcd_stamp(me).is_some_and(|it| !self.synced.disowns(it));
        is_checked.then_some(self.busy_stamp.min(self.synced.last))
    }

    /// For a reader: its own stamps, with the time since the last as a gap.
    pub fn stamps(&self, calendar_ms: u64) -> Option<Stamps> {
        let mut stamps = self.is_on.then(|| self.kept.own.clone())?;
        stamps.advance(calendar_ms, true);
        Some(stamps)
    }

    pub fn witnessed(&self, relay: RelayId) -> impl Iterator<Item = (RelayId, u64)> {
        let stamps =
            self.kept.others.get(&relay).copied().into_iter().chain(self.etcd_stamp(relay));
        stamps.filter(|&stamp| stamp > 0).map(move |stamp| (relay, stamp))
    }

    /// Whether a relay had an archive when it was last heard, if this one has none.
    pub fn had_archive(&self, relay: RelayId) -> bool {
        self.kept.with_archive.contains(&relay)
    }

    fn check(&mut self, stamp: u64) {
        self.is_shown_earlier |= (1..=self.kept.new_since).contains(&stamp);
        if self.is_on && self.kept.own.disowns(stamp) {
            self.disowned = self.disowned.max(Some(stamp));
        }
    }

    fn keep(&mut self, relay: RelayId, stamp: u64) {
        let others = &mut self.kept.others;
        if others.get(&relay).map_or(others.len() < MAX_WITNESSED, |&known| known < stamp) {
            others.insert(relay, stamp);
            self.has_news = true;
        }
    }

    /// Stamps the disk, or has it keep the others' stamps, if it is time.
    fn request(&mut self, now: Time, calendar_ms: u64) -> Option<DiskRequest> {
        if now - std::mem::replace(&mut self.tended_at, now) > MAX_STEP {
            self.stamped_at = None;
        }
        if !self.is_on || self.writing.is_some() {
            return None;
        }
        let interval = if self.is_busy { BUSY_INTERVAL } else { IDLE_INTERVAL };
        if self.stamped_at.is_none_or(|at| now - at >= interval) {
            let is_first = self.stamped_at.replace(now).is_none();
            let own = &mut self.kept.own;
            own.advance(calendar_ms, is_first);
            if std::mem::take(&mut self.is_busy) || is_first {
                self.busy_stamp = own.last;
            }
        } else if !self.has_news || now - self.written_at < BUSY_INTERVAL {
            return None;
        }
        (self.writing, self.written_at, self.has_news) = (Some(self.kept.own.clone()), now, false);
        Some(DiskRequest::KeepStamps(Box::new(self.kept.clone())))
    }
}

impl Store {
    /// Call it at each heartbeat. Returns true if a witness has shown that the disk was rolled back.
    pub fn tend_stamps(&mut self, now: Time) -> bool {
        let calendar_ms = self.calendar_ms(now);
        self.active.append(&mut self.witness.put_off);
        self.witness.check(self.witness.etcd_stamp(self.me).unwrap_or(0));
        let disowned = self.witness.disowned.take();
        if let Some(stamp) = disowned {
            self.witness.begin_anew(stamp.max(calendar_ms));
            self.witness.name_disk(self.me, calendar_ms);
            self.witness.note_replaced(self.me);
            (self.was_restored, self.witness.caught_at) = (true, Some(now));
            // This is on the disk before the stamps that no longer show it.
            self.requests.push(DiskRequest::RolledBack);
            for (key, take) in self.takes.iter_mut().filter(|(_, take)| take.may_go_on()) {
                take.set_second_hand(true);
                self.stale.insert(key.clone());
            }
        }
        self.requests.extend(self.witness.request(now, calendar_ms));
        disowned.is_some()
    }

    /// Has a take looked at again at the next heartbeat, while its wait for the other home may run out.
    pub fn watch_lone_end(&mut self, key: &Key) {
        if self.takes.get(key).is_some_and(|take| take.is_end_lone) {
            self.witness.put_off.insert(key.clone());
        }
    }

    /// Whether the rest of a pair may yet find that it was rolled back too. Until then its word must
    /// not lift this relay's doubt of a take's end, for this relay's would then lift its own.
    pub fn puts_off_comparing(&mut self, now: Time, key: &Key) -> bool {
        let Some(take) = self.takes.get(key).filter(|_| self.witness.is_on) else { return false };
        let pair = &take.manifest.pair.relays;
        let met = pair.iter().filter_map(|relay| Some(take.syncs.get(relay)?.since));
        let is_early = take.provenance.is_second_hand()
            && take.may_go_on()
            && pair.contains(&self.me)
            && met.chain(self.witness.caught_at).any(|at| now - at < HEARING);
        self.witness.put_off.extend(is_early.then(|| key.clone()));
        is_early
    }
}
