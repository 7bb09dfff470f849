//! A relay's recorder: it keeps frames on disk, says truthfully which, and sees to it that each
//! has its other copies.

mod archiver;
mod claim;
mod commit;
mod inbound;
mod listings;
mod outbox;
mod peers;
mod queue;
mod repair;
mod rescue;
mod sync;
mod take;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use panorelay_proto::access::Authority;
use panorelay_proto::call::CallName;
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::recording::{Key, Manifest, RecordedFrame, RecorderMessage};
use panorelay_proto::unit::{Frame, Unit};
use panorelay_proto::units::{Rate, Time};
use serde::{Deserialize, Serialize};

use self::archiver::Archiver;
use self::claim::Exposure;
pub use self::claim::Need;
use self::commit::Commit;
use self::inbound::Inbound;
use self::listings::Listings;
pub use self::outbox::EgressGates;
use self::outbox::Outbox;
use self::peers::Peers;
use self::queue::ReplicationQueue;
pub use self::repair::Redundancy;
use self::take::TakeState;
use super::{DiskEvent, DiskRequest};
use crate::params::params;

/// What a recorder tells its operator.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecorderStatus {
    /// Takes of which it holds frames.
    pub takes: usize,
    /// Takes with frames that no other relay is known to hold, and how many frames.
    pub lacking_copy: Vec<(Key, usize)>,
    /// Why it takes no frames at present, if it takes none.
    pub refusal: Option<String>,
    /// Bytes of frames synced since it started.
    pub synced_bytes: u64,
    /// Bytes of frames sent to other relays and to readers since it started.
    pub sent_bytes: u64,
    /// Frames found damaged since it started.
    pub damaged_frames: u64,
    /// About how much is on its disk that the archive lacks; 0 without an archive.
    #[serde(default)]
    pub archive_backlog_bytes: u64,
    /// The archive's latest error, until it next succeeds.
    #[serde(default)]
    pub archive_trouble: Option<String>,
}

/// One for each relay. It has a thread and a port of its own, so that neither disks nor bulk
/// copying can delay a shard.
pub struct Recorder {
    me: RelayId,
    authority: Arc<dyn Authority>,
    members: Arc<[Member]>,
    /// Until the disk has said what is on it, the recorder answers nobody.
    loaded: bool,
    takes: BTreeMap<Key, TakeState>,
    /// The takes that need attention at every tick, and those that need it once.
    active: BTreeSet<Key>,
    stale: BTreeSet<Key>,
    inbounds: BTreeMap<ConnId, Inbound>,
    peers: Peers,
    commit: Commit,
    outbox: Outbox,
    archiver: Archiver,
    listings: Listings,
    /// The whole relay's egress.
    capacity: Rate,
    redundancy: Redundancy,
    exposure: Exposure,
    need: Need,
    requests: Vec<DiskRequest>,
    damaged_frames: u64,
    /// How many frames it has ordered for peers, by which jobs take turns.
    turn: usize,
    /// Whether a rescue will be late even with the relay's whole egress.
    is_late: bool,
    ticked: Time,
    heartbeat: Time,
    /// When the archiver is next tended.
    next_archive_check: Time,
}

impl Recorder {
    /// A recorder that waits for [`DiskEvent::Loaded`].
    pub fn new(now: Time, member: &Member, authority: Arc<dyn Authority>) -> Self {
        Self {
            me: member.id,
            authority,
            members: Arc::new([member.clone()]),
            loaded: false,
            takes: BTreeMap::new(),
            active: BTreeSet::new(),
            stale: BTreeSet::new(),
            inbounds: BTreeMap::new(),
            peers: Peers::default(),
            commit: Commit::default(),
            outbox: Outbox::new(member.capacity),
            archiver: Archiver::default(),
            listings: Listings::default(),
            capacity: member.capacity,
            redundancy: Redundancy::default(),
            exposure: Exposure::default(),
            need: Need::default(),
            requests: Vec::new(),
            damaged_frames: 0,
            turn: 0,
            is_late: false,
            ticked: now,
            heartbeat: now,
            next_archive_check: now,
        }
    }

    /// Replaces the member list.
    pub fn set_members(&mut self, members: Arc<[Member]>) {
        if members != self.members {
            self.members = members;
            for (key, take) in &mut self.takes {
                take.candidates.clear();
                self.stale.insert(key.clone());
            }
        }
    }

    /// Sets how many copies it makes.
    pub fn set_redundancy(&mut self, redundancy: Redundancy) {
        self.redundancy = redundancy;
    }

    /// The egress that it takes from tiles, for which the first shard plans.
    pub fn needed_egress(&self) -> Need {
        self.need
    }

    /// Sets the most that replication and reads may send on average.
    pub fn set_egress(&mut self, rate: Rate) {
        self.outbox.set_rate(rate);
    }

    /// Tells it when the relay's egress will next have room for it.
    pub fn set_egress_gates(&mut self, gates: EgressGates) {
        self.outbox.gates = gates;
    }

    /// Takes in a unit that has reached this relay as a home of a recorded call.
    pub fn record(&mut self, now: Time, call: CallName, unit: Arc<Unit>) {
        let key = Key { call, take: unit.header.take };
        if let Some(frame) = self.takes.get_mut(&key).and_then(|take| take.gather(unit)) {
            self.write(now, &key, frame);
        }
    }

    /// The work that it has for its disk. Any call may add some.
    pub fn disk_requests(&mut self) -> impl Iterator<Item = DiskRequest> + '_ {
        self.requests.drain(..)
    }

    /// Takes in what the disk has to say.
    pub fn on_disk(&mut self, now: Time, event: DiskEvent, net: &mut dyn Net) {
        match event {
            DiskEvent::Loaded(takes) => {
                self.loaded = true;
                self.peers.allow_for_restart(now);
                for (manifest, held) in takes {
                    self.stale.insert(manifest.key());
                    self.takes.insert(manifest.key(), TakeState::found(now, manifest, held));
                }
            }
            DiskEvent::Refused(key, frame, why) => self.on_refused(now, &key, frame, why, net),
            DiskEvent::Synced(outcome) => self.on_synced(now, outcome, net),
            DiskEvent::Read(key, frame) => self.outbox.on_read(&key, &frame),
            DiskEvent::Damaged(key, frame) => self.on_damaged(now, key, frame, net),
        }
    }

    /// Tells those who were waiting for a frame that it cannot be read.
    fn on_unreadable(&mut self, now: Time, key: &Key, frame: Frame, net: &mut dyn Net) {
        for conn in self.outbox.on_unreadable(key, frame) {
            self.peers.acknowledge(now, conn, key, |in_flight| in_flight == frame);
            if self.inbounds.contains_key(&conn) {
                RecorderMessage::Missing { key: key.clone(), frame }.send(conn, net);
            }
        }
    }

    /// Stops claiming a frame that the disk cannot supply.
    fn on_damaged(&mut self, now: Time, key: Key, frame: Frame, net: &mut dyn Net) {
        self.on_unreadable(now, &key, frame, net);
        if let Some(take) = self.takes.get_mut(&key).filter(|take| take.held.contains(frame)) {
            take.held.remove(frame);
            self.damaged_frames += 1;
            self.active.insert(key);
        }
    }

    /// What it is doing.
    pub fn status(&self) -> RecorderStatus {
        let lacking = self.takes.iter().filter(|(_, take)| take.lacking_copy > 0);
        RecorderStatus {
            takes: self.takes.values().filter(|take| !take.held.is_empty()).count(),
            lacking_copy: lacking.map(|(key, take)| (key.clone(), take.lacking_copy)).collect(),
            refusal: self.commit.refusal(),
            synced_bytes: self.commit.synced_bytes,
            sent_bytes: self.outbox.sent_bytes,
            damaged_frames: self.damaged_frames,
            archive_backlog_bytes: self.archiver.backlog_bytes(&self.takes),
            archive_trouble: self.archiver.trouble.clone(),
        }
    }

    /// Merges a valid manifest from anywhere, learning of the take if it is new.
    fn learn(&mut self, now: Time, manifest: &Manifest) -> &mut TakeState {
        self.active.insert(manifest.key());
        let take = self
            .takes
            .entry(manifest.key())
            .or_insert_with(|| TakeState::new(now, manifest.clone()));
        take.merge(now, manifest);
        take
    }

    /// Sends a frame to the disk, unless it is there already. False if it is not wanted.
    fn write(&mut self, now: Time, key: &Key, frame: RecordedFrame) -> bool {
        let Some(take) = self.takes.get_mut(key) else { return false };
        if take.has(frame.frame) {
            return true;
        }
        if !take.is_open() || !self.commit.admit(now, key, &frame) {
            return false;
        }
        take.begin_write(now, self.me, &frame);
        self.active.insert(key.clone());
        self.write_manifest(now, key);
        self.requests.push(DiskRequest::Write(key.clone(), frame));
        true
    }

    /// Sends a take's manifest to the disk, if it has changed enough.
    fn write_manifest(&mut self, now: Time, key: &Key) {
        if let Some(manifest) = self.takes.get_mut(key).and_then(|take| take.manifest_to_write(now))
        {
            self.commit.add_manifest(key, manifest.deleted);
            self.requests.push(DiskRequest::WriteManifest(Box::new(manifest)));
        }
    }

    fn tick(&mut self, now: Time, net: &mut dyn Net) {
        self.ticked = now;
        if now >= self.heartbeat {
            self.heartbeat = now + params().heartbeat_interval;
            self.commit.expire_refusal(now);
            self.tend_inbounds(now, net);
            self.peers.send_heartbeats(net);
        }
        self.peers.reset_ack_timeouts(now, |conn| self.outbox.is_pacing(conn));
        self.peers.tend(now, &self.members, &*self.authority, net);
        self.revisit_changed_peers();
        self.active.extend((0..params().revisited_per_tick).map_while(|_| self.stale.pop_first()));

        let keys: Vec<Key> = self.active.iter().cloned().collect();
        let mut queue = ReplicationQueue::default();
        for key in &keys {
            if let Some(take) = self.takes.get_mut(key) {
                take.compare_tails(self.me);
                take.close_if_abandoned(now, self.me);
            }
            self.write_manifest(now, key);
            self.sync_manifest(now, key, net);
            self.plan(now, key, &mut queue);
            self.report(now, key, net);
            self.archiver.watch(key);
        }
        self.claim_egress(now, &queue);
        self.replicate(now, queue);
        if now >= self.next_archive_check {
            self.next_archive_check = now + params().heartbeat_interval;
            self.tend_archive(now);
        }
        self.tend_listings(net);
        if self.commit.begin_sync() {
            self.requests.push(DiskRequest::Sync);
        }
        let takes = &self.takes;
        self.active.retain(|key| takes.get(key).is_some_and(|take| take.is_busy(self.me)));
    }
}

impl Machine for Recorder {
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        if self.peers.owns(conn) {
            self.on_peer(now, conn, event, net);
        } else {
            self.on_inbound(now, conn, event, net);
        }
    }

    fn wake(&mut self, now: Time, net: &mut dyn Net) {
        if now >= self.ticked + params().tick {
            self.tick(now, net);
        }
        self.outbox.send(now, net);
    }

    fn deadline(&self) -> Time {
        let idle = self.active.is_empty()
            && self.stale.is_empty()
            && self.commit.is_idle()
            && self.listings.is_empty();
        let tick = self.ticked + params().tick;
        self.outbox.deadline().min(if idle { self.heartbeat.max(tick) } else { tick })
    }
}
