//! A relay's recorder: it joins the parts, and is all that a driver sees of them.

use std::sync::Arc;

use panorelay_catalog::{Catalog, Config, Drain, State};
use panorelay_proto::access::Authority;
use panorelay_proto::call::CallName;
use panorelay_proto::machine::Net;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::recording::{CameraId, Incarnation, Key};
use panorelay_proto::unit::Unit;
use panorelay_proto::units::{Rate, Time};
use panorelay_store::Request;

use crate::archive::{ArchiveMode, ArchiveRequest};
use crate::archiving::Archiver;
use crate::catalog_link::{CatalogLink, DiskFacts};
use crate::disk::DiskRequest;
use crate::inbound::{Inbound, Server};
use crate::members::{Members, Redundancy};
use crate::outbox::{EgressGates, Outbox};
use crate::params::params;
use crate::peers::Peers;
use crate::replication::{Claim, Need, Policy};
use crate::status::{Handover, RecorderStatus};
use crate::takes::{HandoverStage, Takes};

mod events;

/// The times that a recorder goes by.
#[derive(Debug, Default)]
struct Clocks {
    /// How far the wall clock is ahead of the monotonic one.
    wall_offset_ms: i64,
    ticked_at: Time,
    next_heartbeat: Time,
    /// In a drain, when it last had frames to hand over.
    handed_over_at: Time,
}

/// One for each relay. It has a thread and a port of its own, so that neither disks nor bulk
/// copying can delay a shard.
pub struct Recorder {
    me: Incarnation,
    authority: Arc<dyn Authority>,
    /// Until the disk has said what is on it, the recorder answers nobody.
    is_loaded: bool,
    policy: Policy,
    clocks: Clocks,
    takes: Takes,
    inbound: Inbound,
    peers: Peers,
    outbox: Outbox,
    claim: Claim,
    archiver: Archiver,
    catalog: CatalogLink,
}

impl Recorder {
    /// A recorder that waits for its disk's first events. `boot` is a random number, new at each start.
    pub fn new(now: Time, member: &Member, authority: Arc<dyn Authority>, boot: u64) -> Self {
        let mut takes = Takes::new(member.id);
        takes.syncs.barred = Some("the disk has yet to store its id".into());
        Self {
            me: Incarnation { relay: member.id, boot },
            authority,
            is_loaded: false,
            policy: Policy::default(),
            clocks: Clocks { ticked_at: now, next_heartbeat: now, ..Clocks::default() },
            takes,
            inbound: Inbound::default(),
            peers: Peers::new(Members::new(member, Arc::new([member.clone()]), false)),
            outbox: Outbox::new(member.capacity),
            claim: Claim::default(),
            archiver: Archiver::default(),
            catalog: CatalogLink::default(),
        }
    }

    /// Replaces the member list. Until it has had one, it neither lists takes nor uses the catalog.
    pub fn set_members(&mut self, list: Arc<[Member]>) {
        if std::mem::replace(&mut self.peers.has_members, true) && list == self.peers.members.list {
            return;
        }
        self.adopt_members(list);
    }

    /// The member list forgets relays that have long been down, but their region still expects them.
    fn review_region(&mut self) {
        if self.peers.members.is_alone && self.peers.members.may_go_abroad != self.may_go_abroad() {
            self.adopt_members(self.peers.members.list.clone());
        }
    }

    fn may_go_abroad(&self) -> bool {
        self.catalog.get().is_some_and(|it| it.is_registered() && !it.expects_neighbour())
    }

    fn adopt_members(&mut self, list: Arc<[Member]>) {
        let spread = self.peers.members.spread(self.policy.redundancy);
        let listed = list.iter().find(|member| member.id == self.me.relay);
        let members = Members::new(
            listed.unwrap_or(self.peers.members.me()),
            list.clone(),
            self.may_go_abroad(),
        );
        if members.spread(self.policy.redundancy) != spread {
            self.takes.stale.extend(self.takes.all.keys().cloned());
        }
        self.peers.set_members(members);
        self.takes.forget_candidates();
        self.archiver.reconsider(&list, &mut self.takes);
        if let Some(catalog) = self.catalog.ask() {
            catalog.set_members(&list);
        }
    }

    /// Tells it the date, in milliseconds since 1970. Until then it takes `now` for that.
    pub fn set_wall_clock(&mut self, now: Time, wall_clock_ms: u64) {
        self.clocks.wall_offset_ms = (wall_clock_ms as i64).saturating_sub(now.0 / 1000);
    }

    /// Tells it the ids of its cluster, by which a camera's spool knows that again.
    pub fn set_cluster_ids(&mut self, ids: Vec<u64>) {
        self.inbound.cluster = ids;
    }

    /// Says that the relay has no folder for recordings. It then only leads readers to the others.
    pub fn set_diskless(&mut self, why: &str) {
        self.takes.syncs.barred = Some(why.into());
        self.catalog.disk_facts = Some(DiskFacts::default());
    }

    /// Sets the most takes that it keeps, apart from deleted ones.
    pub fn set_max_takes(&mut self, takes: usize) {
        self.inbound.quotas.max_takes = takes;
    }

    /// Sets how many replicas it makes. Call it before the disk has loaded.
    pub fn set_redundancy(&mut self, redundancy: Redundancy) {
        self.policy.redundancy = redundancy;
    }

    /// Says how to use the archive until it has been surveyed. Call it before the disk has loaded.
    pub fn set_archive(&mut self, mode: ArchiveMode) {
        self.archiver.mode = mode;
    }

    /// Sets the most that replication and reads may send on average.
    pub fn set_egress(&mut self, rate: Rate) {
        self.outbox.set_rate(rate);
    }

    /// Tells it when the relay's egress will next have room for it.
    pub fn set_egress_gates(&mut self, gates: EgressGates) {
        self.outbox.gates = gates;
    }

    /// The egress that it takes from tiles, for which the first shard plans.
    pub fn needed_egress(&self) -> Need {
        self.claim.need
    }

    /// Takes in units of one take that have reached this relay as its home. If their camera is not known,
    /// they are kept only while just one camera is saving under that number.
    pub fn record_all(
        &mut self,
        now: Time,
        call: &CallName,
        camera: Option<CameraId>,
        units: Vec<Arc<Unit>>,
    ) {
        let Some(first) = units.first() else { return };
        let of_number = self.takes.all.range_mut(Key::of_number(call, first.header.take));
        let mut takes = of_number.filter(|(key, take)| {
            let camera = camera.map(|it| it.renewed(take.manifest().renewals));
            take.session.is_some() && (camera.is_none() || camera == key.camera)
        });
        let (Some((key, take)), None) = (takes.next(), takes.next()) else { return };
        let finished = Vec::from_iter(units.into_iter().filter_map(|unit| {
            let has_frame = take.has(unit.header.frame);
            take.session.as_mut()?.insert_unit(unit, has_frame)
        }));
        let key = key.clone();
        for frame in finished {
            self.takes.write(now, &key, frame);
        }
    }

    /// As [`Self::record_all`], for one unit.
    pub fn record(&mut self, now: Time, call: CallName, camera: Option<CameraId>, unit: Arc<Unit>) {
        self.record_all(now, &call, camera, vec![unit]);
    }

    /// The work that it has for its disk. Any call may add some.
    pub fn disk_requests(&mut self) -> impl Iterator<Item = DiskRequest> + '_ {
        self.takes.requests.drain(..)
    }

    /// The work that it has for the archive. Any call may add some.
    pub fn archive_requests(&mut self) -> impl Iterator<Item = ArchiveRequest> + '_ {
        self.archiver.requests.drain(..)
    }

    /// The work that it has for the catalog's store. Any call may add some.
    pub fn store_requests(&mut self) -> impl Iterator<Item = Request> + '_ {
        self.catalog.requests.drain(..)
    }

    /// From now on uploads all that the archive lacks at once. Returns whether nothing is left.
    pub fn flush_archive(&mut self) -> bool {
        self.archiver.is_flushing = true;
        self.is_loaded && self.archiver.is_flushed(&self.takes)
    }

    /// Why it keeps its replicas of what the archive has, if it does.
    pub fn archive_doubt(&self) -> Option<String> {
        self.archiver.reliance.doubt(self.clocks.ticked_at)
    }

    /// From now on it takes no frames, and gives its own to relays that stay. Returns how far it has got.
    pub fn hand_over(&mut self, now: Time, net: &mut dyn Net) -> Handover {
        if !self.policy.is_draining {
            self.begin_drain(now, net);
        }
        let Takes { shortfalls, stale, .. } = &self.takes;
        let stranded = shortfalls.iter().filter(|(_, it)| it.is_stranded);
        let stranded = Vec::from_iter(stranded.map(|(key, _)| key.clone()));
        let stage = shortfalls.values().map(|it| it.handover).max().unwrap_or_default();
        let is_busy = stage != HandoverStage::Over || !stale.is_empty();
        let catalog = self.catalog.get().filter(|catalog| catalog.status().state == State::Ready);
        let drain = catalog.map(Catalog::drain);
        let is_catalog_checking = drain == Some(Drain::Pending(0)) && stranded.is_empty();
        if is_catalog_checking || stage == HandoverStage::Copying {
            self.clocks.handed_over_at = now;
        }
        let is_released = drain == Some(Drain::Done);
        // A relay that has only just come back may still be taken for down, and the catalog hears of
        // new copies a little later.
        let has_waited = now - self.clocks.handed_over_at > params().peer_timeout * 2.0;
        let may_go = stranded.is_empty() && is_released || has_waited;
        Handover {
            is_over: self.is_loaded && self.takes.has_read_all() && !is_busy && may_go,
            stranded,
            may_have_more: !self.is_loaded || !self.takes.unread.is_empty(),
            is_released,
        }
    }

    fn begin_drain(&mut self, now: Time, net: &mut dyn Net) {
        (self.policy.is_draining, self.clocks.handed_over_at) = (true, now);
        self.takes.syncs.barred = Some("the relay is about to stop".into());
        self.takes.begin_drain();
        self.peers.hang_up_all(now, net);
        if let Some(catalog) = self.catalog.ask() {
            catalog.close(now);
        }
    }

    /// Whether every frame that it holds has all the replicas that it can get, its own among them.
    pub fn is_drained(&self) -> bool {
        self.takes.has_read_all() && !self.takes.shortfalls.values().any(|it| it.can_be_mended)
    }

    /// See [`Catalog::given_up`].
    pub fn given_up(&self) -> Vec<RelayId> {
        self.catalog.get().into_iter().flat_map(Catalog::given_up).copied().collect()
    }

    /// What it is doing.
    pub fn status(&self) -> RecorderStatus {
        let Takes { shortfalls, syncs, .. } = &self.takes;
        let lacking = shortfalls.iter().filter(|(_, it)| it.lacking_copy > 0);
        RecorderStatus {
            takes: self.takes.held_count,
            lacking_copy: lacking.map(|(key, it)| (key.clone(), it.lacking_copy)).collect(),
            catalog: self.catalog.get().map(Catalog::status),
            is_registered: self.catalog.get().is_some_and(Catalog::is_registered),
            is_loading: !self.is_loaded,
            refusal: syncs.refusal().filter(|_| self.is_loaded),
            synced_bytes: syncs.synced_bytes,
            sent_bytes: self.outbox.sent_bytes,
            damaged_frames: self.takes.damaged_frames,
            archive_backlog_bytes: self.archiver.backlog_bytes(&self.takes),
            archive_trouble: self.archiver.trouble(self.clocks.ticked_at),
            archive_doubt: self.archive_doubt(),
            finds_archive: self.archiver.reliance.is_found(self.archiver.mode),
        }
    }

    /// Settles whether archived frames need replicas. They do once no relay relies on an archive. A relay that
    /// drains also hands over what it has not read back, if its archive fails.
    fn review_archive(&mut self, now: Time) {
        let has_archive = self.archiver.mode == ArchiveMode::Durable
            || self.catalog.get().is_some_and(Catalog::relies_on_archive);
        self.policy.is_archiving =
            self.archiver.mode == ArchiveMode::Durable && self.archiver.trouble(now).is_none();
        let counts =
            has_archive && !(self.policy.is_draining && self.archiver.trouble(now).is_some());
        if std::mem::replace(&mut self.policy.counts_archive, counts) != counts {
            let held = self.takes.all.iter().filter(|(_, take)| take.has_frames());
            self.takes.stale.extend(held.map(|(key, _)| key.clone()));
        }
    }

    fn wall_clock_ms(&self, now: Time) -> u64 {
        self.clocks.wall_offset_ms.saturating_add(now.0 / 1000).max(0) as u64
    }

    /// Starts the catalog, once the disk has been read and the members are known.
    fn start_catalog(&mut self, now: Time) {
        let is_ready = |_: &mut _| self.is_loaded && self.peers.has_members;
        let Some(DiskFacts { is_new, memory }) = self.catalog.disk_facts.take_if(is_ready) else {
            return;
        };
        let Member { zone, region, .. } = self.peers.members.me().clone();
        let config = Config {
            relay: self.me.relay,
            disk: self.takes.disk,
            zone,
            region,
            replicas: self.policy.redundancy.copies(),
            has_archive: self.archiver.mode != ArchiveMode::Off,
            is_new_disk: is_new,
            seed: self.me.boot,
        };
        let mut catalog = Catalog::new(config, &memory);
        catalog.set_members(&self.peers.members.list);
        if self.policy.is_draining {
            catalog.close(now);
        }
        // It goes through the whole disk by itself.
        self.takes.unreported.clear();
        self.catalog.start(catalog);
    }

    fn server<'a>(&'a mut self, now: Time, net: &'a mut dyn Net) -> Server<'a> {
        Server {
            now,
            wall_clock_ms: self.wall_clock_ms(now),
            me: self.me,
            authority: &*self.authority,
            inbound: &mut self.inbound,
            takes: &mut self.takes,
            peers: &self.peers,
            outbox: &mut self.outbox,
            archiver: &mut self.archiver,
            catalog: &mut self.catalog,
            is_late: self.claim.is_late,
            is_draining: self.policy.is_draining,
            net,
        }
    }
}
