//! A relay's recorder: it keeps frames on disk, says truthfully which, and sees to it that each
//! has its other replicas.
//!
//! Frames come from the shards or from `inbound` connections into the `store`. At every tick `sync`
//! compares each busy take with its `peers`, `repair` plans what they lack, `claim` works out the
//! egress for it, and the `queue` orders frames into the `outbox`.

mod access;
mod allowance;
mod archiver;
mod claim;
mod clients;
mod commit;
mod contact;
mod handover;
mod inbound;
mod listings;
mod outbox;
mod ownership;
mod peers;
mod proof;
mod queue;
mod reliance;
mod repair;
mod rereads;
mod rescue;
mod store;
mod sync;
mod tail;
mod take;
mod tombstones;
mod witness;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use panorelay_proto::access::Authority;
use panorelay_proto::call::CallName;
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::recording::{CameraId, Key, RecordedFrame, RecorderMessage};
use panorelay_proto::unit::{Frame, Unit};
use panorelay_proto::units::{Rate, Time};
use serde::{Deserialize, Serialize};

use self::archiver::Archiver;
use self::claim::Claim;
pub use self::claim::Need;
use self::clients::Clients;
pub use self::handover::Handover;
use self::inbound::{Inbound, Server};
use self::listings::Listings;
pub use self::outbox::EgressGates;
use self::outbox::{Outbox, Source};
use self::peers::Peers;
use self::queue::ReplicationQueue;
use self::repair::Planner;
pub use self::repair::Redundancy;
use self::store::Store;
use crate::params::params;
use crate::{ArchiveEvent, ArchiveMode, ArchiveRequest, DiskEvent, DiskRequest};

/// A calendar that moves on by this much at once shows time that the relay has not lived through.
const CALENDAR_LEAP_MS: i64 = 5000;

/// What a recorder tells its operator.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecorderStatus {
    /// Takes of which it holds frames.
    pub takes: usize,
    /// Takes with frames that no other relay is known to hold, and how many frames.
    pub lacking_copy: Vec<(Key, usize)>,
    /// Whether it is still reading its disk after a start, and so answers nobody.
    #[serde(default)]
    pub is_loading: bool,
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
    /// Why it keeps its replicas of what the archive has, if it does.
    #[serde(default)]
    pub archive_doubt: Option<String>,
}

/// One for each relay. It has a thread and a port of its own, so that neither disks nor bulk
/// copying can delay a shard.
pub struct Recorder {
    authority: Arc<dyn Authority>,
    /// Until the disk has said what is on it, the recorder answers nobody.
    is_loaded: bool,
    has_calendar: bool,
    has_left: bool,
    draining_since: Option<Time>,
    store: Store,
    inbounds: BTreeMap<ConnId, Inbound>,
    clients: Clients,
    peers: Peers,
    outbox: Outbox,
    claim: Claim,
    archiver: Archiver,
    listings: Listings,
    redundancy: Redundancy,
    ticked_at: Time,
    next_heartbeat: Time,
}

impl Recorder {
    /// A recorder that waits for [`DiskEvent::Loaded`].
    pub fn new(now: Time, member: &Member, authority: Arc<dyn Authority>) -> Self {
        let mut peers = Peers::default();
        peers.members = Arc::new([member.clone()]);
        Self {
            authority,
            is_loaded: false,
            has_calendar: false,
            has_left: false,
            draining_since: None,
            store: Store::new(member.id),
            inbounds: BTreeMap::new(),
            clients: Clients::default(),
            peers,
            outbox: Outbox::new(member.capacity),
            claim: Claim::default(),
            archiver: Archiver::default(),
            listings: Listings::default(),
            redundancy: Redundancy::default(),
            ticked_at: now,
            next_heartbeat: now,
        }
    }

    /// Replaces the member list. Until it has had one, it does not answer for the cluster.
    pub fn set_members(&mut self, members: Arc<[Member]>) {
        self.peers.has_members = true;
        if members != self.peers.members {
            self.store.remember_candidates(&self.peers);
            self.archiver.reconsider(&members, &mut self.store);
            let (this, others): (Vec<_>, Vec<_>) =
                members.iter().partition(|member| member.id == self.store.me);
            let is_near = |other: &&Member| this.iter().all(|it| it.shares_host_with(other));
            self.peers.neighbours = others.into_iter().filter(is_near).cloned().collect();
            let listed = BTreeSet::from_iter(members.iter().map(|it| it.id).chain([self.store.me]));
            // The list that it started with may be as old as its disk.
            let is_new = |it: &Member| self.peers.members.iter().all(|known| known.id != it.id);
            if self.store.was_restored && members.iter().any(is_new) {
                self.store.fall_behind();
            }
            // A new disk has caught up with too few, if it hears of a member only once that is lost.
            let has_missed = members.iter().any(|it| it.is_lost && is_new(it));
            if self.store.was_behind && has_missed && !self.peers.members.is_empty() {
                self.store.fall_behind();
            }
            // Any member may have saved a take with one that is no longer looked for.
            if self.peers.forget_removed(&listed) {
                self.store.fall_behind();
            }
            self.peers.must_greet |= self.peers.contacts.note_who_has_left(self.store.me, &members);
            // One that asked to be told all before it was listed could not be dialled, and asks only once.
            let is_new = |relay: &RelayId| {
                listed.contains(relay) && self.peers.members.iter().all(|it| it.id != *relay)
            };
            let askers =
                Vec::from_iter(self.inbounds.values().filter_map(Inbound::asker).filter(is_new));
            self.peers.members = members;
            askers.into_iter().for_each(|relay| self.peers.tell_all(self.ticked_at, relay));
            for (key, take) in &mut self.store.takes {
                take.candidates.clear();
                self.store.stale.insert(key.clone());
            }
        }
    }

    /// Says whether relays may have been added that it has not been told of.
    pub fn set_list_is_old(&mut self, is_old: bool) {
        self.peers.has_old_list = is_old;
    }

    /// Says whether the relay left the cluster in order before this start, and has yet to rejoin it.
    pub fn set_rejoining(&mut self, is_rejoining: bool, net: &mut dyn Net) {
        if self.peers.rejoining.is_some() != is_rejoining {
            self.peers.rejoining = is_rejoining.then_some(self.store.me);
            self.store.commit.is_barred = is_rejoining || self.has_left;
            self.peers.greet_again(&*self.authority, net);
        }
    }

    /// From now on it takes no frames, so that the others can be told that it has left.
    pub fn leave(&mut self) {
        (self.has_left, self.store.commit.is_barred) = (true, true);
    }

    /// Tells it the date, in milliseconds since 1970. Until then it takes `now` for that.
    pub fn set_calendar(&mut self, now: Time, calendar_ms: u64) {
        let offset_ms = (calendar_ms as i64).saturating_sub(now.0 / 1000);
        let before = std::mem::replace(&mut self.store.calendar_offset_ms, offset_ms);
        // So it does on a machine that goes on from a snapshot of its memory.
        let has_leapt = offset_ms.saturating_sub(before) > CALENDAR_LEAP_MS;
        if std::mem::replace(&mut self.has_calendar, true) && has_leapt {
            self.store.witness.on_calendar_leap();
            self.hear_all_again();
        }
    }

    /// From now on it answers for no member until that has told it all anew.
    pub fn hear_all_again(&mut self) {
        self.peers.contacts.caught_up_with.clear();
        self.store.fall_behind();
    }

    /// Says whether etcd's stamps are on their way. Listings wait for them meanwhile.
    pub fn await_etcd_stamps(&mut self, is_awaiting: bool) {
        self.store.witness.awaits_etcd = is_awaiting;
        self.store.witness.has_etcd = true;
    }

    /// Shows it the disks' stamps that etcd has.
    pub fn set_etcd_stamps(&mut self, stamps: BTreeMap<RelayId, u64>) {
        self.store.witness.in_etcd = Some(stamps);
    }

    /// The stamp that etcd may be given in place of the one that it was shown.
    pub fn stamp_for_etcd(&self) -> Option<u64> {
        self.store.witness.for_etcd(self.store.me)
    }

    /// Sets the most takes that it keeps, apart from deleted ones.
    pub fn set_max_takes(&mut self, takes: usize) {
        self.store.max_takes = takes;
    }

    /// Sets how many replicas it makes.
    pub fn set_redundancy(&mut self, redundancy: Redundancy) {
        self.redundancy = redundancy;
    }

    /// Says how to use the archive until it has been surveyed. Call it before the disk has loaded.
    pub fn set_archive(&mut self, mode: ArchiveMode) {
        self.archiver.mode = mode;
        self.store.witness.has_archive = mode != ArchiveMode::Off;
    }

    /// From now on uploads all that the archive lacks at once. Returns whether nothing is left.
    pub fn flush_archive(&mut self) -> bool {
        self.archiver.is_flushing = true;
        self.is_loaded && self.archiver.is_flushed(&self.store)
    }

    /// Why it keeps its replicas of what the archive has, if it does.
    pub fn archive_doubt(&self) -> Option<String> {
        self.archiver.reliance.doubt(self.ticked_at)
    }

    /// The egress that it takes from tiles, for which the first shard plans.
    pub fn needed_egress(&self) -> Need {
        self.claim.need
    }

    /// From now on it gives its frames and manifests to relays that stay. Returns how far it has got.
    pub fn hand_over(&mut self, now: Time, net: &mut dyn Net) -> Handover {
        if self.draining_since.is_none() {
            self.peers.begin_drain(now, net);
            self.store.stale.extend(self.store.takes.keys().cloned());
        }
        let waited = now - *self.draining_since.get_or_insert(now);
        let stranded = self.store.takes.iter().filter(|(_, take)| take.handover.is_stranded);
        let stranded = Vec::from_iter(stranded.map(|(key, _)| key.clone()));
        // A relay that has only just come back may still be listed as gone, or be taken for down.
        let may_give_up = stranded.is_empty() || waited > params().peer_timeout * 2.0;
        let has_read_all = self.store.rereads.is_empty() && self.store.unread.is_empty();
        let is_over = self.store.takes.values().all(|take| take.handover.is_over);
        Handover {
            is_over: self.is_loaded && has_read_all && is_over && may_give_up,
            stranded,
            may_have_more: !self.is_loaded || !self.store.unread.is_empty(),
        }
    }

    /// Whether every frame that it holds has all the replicas that it can get, its own among them.
    pub fn is_drained(&self) -> bool {
        let has_read_all = self.store.rereads.is_empty() && self.store.unread.is_empty();
        has_read_all && !self.store.takes.values().any(|take| take.is_needed)
    }

    /// Sets the most that replication and reads may send on average.
    pub fn set_egress(&mut self, rate: Rate) {
        self.outbox.set_rate(rate);
    }

    /// Tells it when the relay's egress will next have room for it.
    pub fn set_egress_gates(&mut self, gates: EgressGates) {
        self.outbox.gates = gates;
    }

    /// Takes in a unit that has reached this relay as a home of a recorded call, from this camera if
    /// that is known.
    pub fn record(&mut self, now: Time, call: CallName, camera: Option<CameraId>, unit: Arc<Unit>) {
        let key = Key { call, take: unit.header.take };
        if let Some(take) = self.store.takes.get_mut(&key)
            && camera
                .is_none_or(|it| take.manifest.owner.claim().is_some_and(|own| own.camera == it))
            && let Some(frame) = take.insert_unit(unit)
        {
            self.store.write(now, &key, frame);
        }
    }

    /// The work that it has for its disk. Any call may add some.
    pub fn disk_requests(&mut self) -> impl Iterator<Item = DiskRequest> + '_ {
        self.store.requests.drain(..)
    }

    /// The work that it has for the archive. Any call may add some.
    pub fn archive_requests(&mut self) -> impl Iterator<Item = ArchiveRequest> + '_ {
        self.archiver.requests.drain(..)
    }

    /// The relays of its own host that have fallen quiet, and where their recorders listen. The
    /// caller is to see whether those ports are closed.
    pub fn probes(&mut self) -> impl Iterator<Item = (RelayId, SocketAddr)> + '_ {
        self.peers.contacts.probes.drain(..)
    }

    /// Takes in that one is. It must be sure.
    pub fn on_port_closed(&mut self, now: Time, relay: RelayId) {
        self.peers.contacts.on_port_closed(now, relay);
    }

    /// Takes in what the disk has to say.
    pub fn on_disk(&mut self, now: Time, event: DiskEvent, net: &mut dyn Net) {
        match event {
            DiskEvent::Restored | DiskEvent::Behind => {
                self.store.was_restored |= matches!(event, DiskEvent::Restored);
                (self.store.was_behind, self.peers.restored) = (true, Some(self.store.me));
            }
            DiskEvent::Stamps(kept) => self.store.witness.load(*kept),
            DiskEvent::StampsKept(has_succeeded) => self.store.witness.on_written(has_succeeded),
            DiskEvent::Loaded(takes) => {
                self.is_loaded = true;
                let is_new = takes.is_empty()
                    && self.store.unread.is_empty()
                    && !self.store.witness.has_stamps();
                if self.store.was_restored || is_new && self.store.was_behind {
                    self.store.witness.begin_anew(self.store.calendar_ms(now));
                }
                if self.store.was_restored || self.store.witness.disk_of(self.store.me).is_none() {
                    self.store.witness.name_disk(self.store.me, self.store.calendar_ms(now));
                }
                if self.store.was_behind {
                    self.store.witness.begin_trial(self.store.me, is_new, self.store.was_restored);
                }
                self.peers.allow_for_restart(now, !takes.is_empty());
                self.store.load(now, takes);
            }
            DiskEvent::Reloaded(takes, unread) => {
                let changed = self.store.unread.takes.symmetric_difference(&unread.takes);
                self.store.stale.extend(changed.cloned());
                self.store.unread = unread;
                self.store.load(now, takes);
            }
            DiskEvent::Refused(key, frame, why) => {
                self.store.on_refused(&key, frame);
                self.refuse_frames(now, why, net);
            }
            DiskEvent::Synced(outcome) => {
                for key in self.store.on_synced(now, outcome.is_ok()) {
                    self.server().report(now, &key, net);
                }
                if let Err(why) = outcome {
                    self.refuse_frames(now, why, net);
                }
            }
            DiskEvent::Read(key, whole) => {
                self.outbox.on_read(Source::Disk, &key, &whole);
                self.store.on_read(now, &key, whole.frame);
            }
            DiskEvent::Damaged(key, frame) => {
                self.store.on_damaged(now, &key, frame);
                self.on_unreadable(now, Source::Disk, (&key, frame), net);
            }
            DiskEvent::Unreadable(key, frame, _) => {
                self.store.on_read_failed(now, &key, frame);
                self.on_unreadable(now, Source::Disk, (&key, frame), net);
            }
        }
    }

    /// Takes in what the archive has to say.
    pub fn on_archive(&mut self, now: Time, event: ArchiveEvent, net: &mut dyn Net) {
        match event {
            ArchiveEvent::Stored(key, outcome) => {
                self.archiver.on_stored(now, &key, outcome, &mut self.store)
            }
            ArchiveEvent::Taken(rival) => {
                let why = format!("the archive has another camera's {}", rival.key());
                self.archiver.on_stored(now, &rival.key(), Err(why), &mut self.store);
                self.store.learn(now, &rival);
            }
            ArchiveEvent::Differs(key, why) => self.archiver.on_differs(now, &key, why),
            ArchiveEvent::Checked(key, found) => {
                self.archiver.on_checked(now, &key, found, &mut self.store)
            }
            ArchiveEvent::Surveyed(survey) => {
                self.archiver.reliance.on_surveyed(survey);
                self.archiver.reconsider(&self.peers.members, &mut self.store);
            }
            ArchiveEvent::Unreadable(key, frame) => {
                self.archiver.on_unreadable(&key);
                // Reading it again will show whether it is damaged.
                self.store.on_read_failed(now, &key, frame);
            }
            ArchiveEvent::Listed(conn, listed) => {
                listed.iter().for_each(|it| self.store.learn_from_archive(now, &it.manifests));
                listed.iter().for_each(|it| self.store.learn_deletions(now, &it.manifests));
                let report = self.archiver.report(self.store.me);
                self.listings.on_listed(conn, listed, report)
            }
            ArchiveEvent::Read(key, frame, whole) => {
                self.on_archive_read(now, None, (&key, frame), whole, net)
            }
            ArchiveEvent::ReadApart(camera, key, frame, whole) => {
                self.on_archive_read(now, Some(camera), (&key, frame), whole, net)
            }
        }
    }

    /// What it is doing.
    pub fn status(&self) -> RecorderStatus {
        let Store { takes, commit, damaged_frames, .. } = &self.store;
        let lacking = takes.iter().filter(|(_, take)| take.lacking_copy > 0);
        RecorderStatus {
            takes: takes.values().filter(|take| !take.held.is_empty()).count(),
            lacking_copy: lacking.map(|(key, take)| (key.clone(), take.lacking_copy)).collect(),
            is_loading: !self.is_loaded,
            refusal: commit.refusal(),
            synced_bytes: commit.synced_bytes,
            sent_bytes: self.outbox.sent_bytes,
            damaged_frames: *damaged_frames,
            archive_backlog_bytes: self.archiver.backlog_bytes(&self.store),
            archive_trouble: self.archiver.trouble(self.ticked_at),
            archive_doubt: self.archive_doubt(),
        }
    }

    fn server(&mut self) -> Server<'_> {
        Server {
            inbounds: &mut self.inbounds,
            clients: &mut self.clients,
            authority: &*self.authority,
            store: &mut self.store,
            peers: &mut self.peers,
            outbox: &mut self.outbox,
            archiver: &mut self.archiver,
            listings: &mut self.listings,
            is_late: self.claim.is_late,
        }
    }

    /// Takes no frames for a while, and says so at once to those who send them.
    fn refuse_frames(&mut self, now: Time, why: String, net: &mut dyn Net) {
        if self.store.commit.refuse(now, why) {
            self.server().send_heartbeats(now, net);
        }
    }

    fn on_archive_read(
        &mut self,
        now: Time,
        apart: Option<CameraId>,
        (key, frame): (&Key, Frame),
        whole: Option<RecordedFrame>,
        net: &mut dyn Net,
    ) {
        match whole {
            Some(whole) => self.outbox.on_read(Source::Archive(apart), key, &whole),
            None => self.on_unreadable(now, Source::Archive(apart), (key, frame), net),
        }
    }

    /// Tells those who were waiting for a frame that it cannot be read.
    fn on_unreadable(
        &mut self,
        now: Time,
        source: Source,
        (key, frame): (&Key, Frame),
        net: &mut dyn Net,
    ) {
        for conn in self.outbox.on_unreadable(source, key, frame) {
            self.peers.acknowledge(now, conn, key, |in_flight| in_flight == frame);
            if self.inbounds.contains_key(&conn) {
                let has_more = self.store.has_more(key);
                RecorderMessage::Missing { key: key.clone(), frame, has_more }.send(conn, net);
            }
        }
    }

    fn tick(&mut self, now: Time, net: &mut dyn Net) {
        self.ticked_at = now;
        if self.is_loaded {
            self.store.review_disks(now, &mut self.peers);
        }
        if now >= self.next_heartbeat && self.is_loaded && self.store.tend_stamps(now) {
            self.hear_all_again();
        }
        if now >= self.next_heartbeat && self.is_loaded {
            self.store.witness.tend_trial(now, self.store.me, &mut self.peers);
        }
        if std::mem::take(&mut self.store.must_catch_up) {
            (self.peers.restored, self.peers.must_greet) = (Some(self.store.me), true);
        }
        self.peers.ask_awaited(now, self.store.me);
        if std::mem::take(&mut self.peers.must_greet) {
            self.peers.greet_again(&*self.authority, net);
        }
        self.store.commit.is_barred = self.peers.may_be_forgotten(now) || self.has_left;
        if self.store.commit.check_hung(now) {
            self.refuse_frames(now, "the disk does not answer".into(), net);
        }
        if now >= self.next_heartbeat {
            self.next_heartbeat = now + params().heartbeat_interval;
            self.store.commit.expire_refusal(now);
            self.store.allowances.expire(now);
            self.server().send_heartbeats(now, net);
            self.peers.send_heartbeats(self.store.me, &self.store.witness, net);
            self.peers.contacts.tend(now, &self.peers.neighbours);
        }
        self.peers.reset_ack_timeouts(now, |conn| self.outbox.is_pacing(conn));
        self.peers.visit_parked(now, self.store.me, &*self.authority, net);
        self.peers.tend(now, &*self.authority, net);
        for conn in self.peers.closed.drain(..) {
            self.outbox.forget(conn);
        }
        sync::revisit_changed_peers(&mut self.store, &mut self.peers);

        let mut queue = ReplicationQueue::default();
        let mut has_told_all = true;
        for key in self.store.begin_tick() {
            self.tick_take(now, &key, &mut queue, net);
            let has_camera = self.store.takes.get(&key).is_some_and(|take| take.session.is_some());
            has_told_all &= !has_camera || self.store.may_announce(&key);
        }
        // Only a neighbour could take those words for its last.
        if (has_told_all || self.peers.neighbours.is_empty())
            && self.is_loaded
            && self.store.stale.is_empty()
            && !self.store.unread.hides_takes
        {
            self.peers.send_told_all(self.store.me, &self.store.witness, net);
            // The ends of takes that are still unread must be doubted after a restart too.
            if self.peers.catch_up(now) && self.store.unread.is_empty() {
                self.store.requests.push(DiskRequest::CaughtUp);
            }
        }
        self.claim.update(now, &queue, &mut self.outbox);
        queue.run(now, self.claim.is_late, &mut self.store, &mut self.peers, &mut self.outbox);
        self.archiver.tick(now, &mut self.store);
        let source = listings::Source {
            now,
            store: &self.store,
            peers: &self.peers,
            authority: &*self.authority,
        };
        if !self.store.witness.awaits_etcd {
            self.listings.tick(&source, &mut self.archiver, net);
        }
        self.server().forget_tombstones(now);
        self.server().serve_clients(net);
        self.store.end_tick(now);
    }

    fn tick_take(&mut self, now: Time, key: &Key, queue: &mut ReplicationQueue, net: &mut dyn Net) {
        let (me, redundancy) = (self.store.me, self.redundancy);
        let (mut relays, has_more) = (Vec::new(), self.store.has_more(key));
        let is_put_off = self.store.puts_off_comparing(now, key);
        self.store.note_unreadable(key);
        if let Some(take) = self.store.takes.get_mut(key) {
            relays = sync::relays_of(take, me, &self.peers);
            if !has_more && !is_put_off {
                take.compare_tails(me);
                sync::close_if_abandoned(now, take, me, &mut relays, &self.peers);
            }
        }
        self.store.write_manifest(now, key);
        let may_announce = self.store.may_announce(key);
        if let Some(take) = self.store.takes.get_mut(key) {
            let relays = &relays;
            if may_announce {
                let has_archive = self.archiver.mode != ArchiveMode::Off;
                proof::review(now, (take, relays), (me, has_archive), &mut self.peers, net);
                sync::send_manifest(now, take, relays, &mut self.peers, net);
                sync::review_announcement(now, take, me, &self.peers);
            } else {
                // They are dialled meanwhile.
                relays.iter().for_each(|&relay| _ = self.peers.address(now, relay));
            }
            Planner { now, me, redundancy, peers: &self.peers, relays }.plan(take, queue);
        }
        self.server().report(now, key, net);
        self.store.watch_lone_end(key);
        self.archiver.watch(key);
    }
}

impl Machine for Recorder {
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        if self.peers.owns(conn) {
            sync::on_peer_event(now, (conn, event), &mut self.store, &mut self.peers, net);
        } else if matches!(event, Event::Opened) && !self.is_loaded {
            net.close(conn);
        } else {
            self.server().handle(now, conn, event, net);
        }
    }

    fn wake(&mut self, now: Time, net: &mut dyn Net) {
        if now >= self.ticked_at + params().tick {
            self.tick(now, net);
        }
        self.outbox.send(now, net);
    }

    fn deadline(&self) -> Time {
        let is_idle =
            self.store.is_idle() && self.listings.is_empty() && !self.clients.has_waiting_reads();
        let tick = self.ticked_at + params().tick;
        self.outbox.deadline().min(if is_idle { self.next_heartbeat.max(tick) } else { tick })
    }
}
