//! Relays around one store. Cameras, repairs and the archive act at once, with no network.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Bound, Range};

use panorelay_catalog::admin::{Overview, took_effect};
use panorelay_catalog::{CatalogError, Drain, Event, Listing, MAX_PAGE, Scope, Status};
use panorelay_proto::access::Open;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::recording::{CameraId, Found, FrameSet, HeldTwice, Key, Manifest, Receipt};
use panorelay_proto::unit::{Frame, TakeId};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_store::{MemoryStore, Op, Outcome, Reply, Request, StoreError};

use crate::relay::{Disk, Relay};

pub fn manifest(call: &str, number: u64) -> Manifest {
    let key =
        Key { call: call.parse().unwrap(), take: TakeId(number), camera: Some(CameraId::MAX) };
    Manifest { deleted: false, ..Manifest::tombstone(key) }
}

/// What the store has been made to do.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    pub transactions: usize,
    pub writes: usize,
    pub written_bytes: usize,
    pub reads: usize,
    pub read_bytes: usize,
}

impl Load {
    fn add(&mut self, ops: &[Op], outcomes: &[Outcome]) {
        for pair in ops.iter().zip(outcomes) {
            let entries = match pair {
                (Op::If { then: ops, .. }, Outcome::Then(outcomes))
                | (Op::If { otherwise: ops, .. }, Outcome::Otherwise(outcomes)) => {
                    self.add(ops, outcomes);
                    continue;
                }
                (_, Outcome::Got(entry)) => entry.as_slice(),
                (_, Outcome::Listed(page)) => &page.entries,
                (op, _) => {
                    self.writes += 1;
                    self.written_bytes +=
                        if let Op::Put(key, value) = op { key.len() + value.len() } else { 0 };
                    continue;
                }
            };
            self.reads += entries.len().max(1);
            self.read_bytes +=
                entries.iter().map(|it| it.key.len() + it.value.len()).sum::<usize>();
        }
    }
}

/// A request on its way to the store.
#[derive(Clone)]
pub struct Pending {
    pub lands: Time,
    pub relay: usize,
    boot: u64,
    pub request: Request,
}

#[derive(Clone)]
pub struct Cluster {
    pub now: Time,
    pub members: Vec<Member>,
    pub relays: Vec<Relay>,
    pub store: MemoryStore,
    pub is_store_up: bool,
    /// How many copies relays keep once they are restarted.
    pub replicas: usize,
    pub latency: TimeDelta,
    pub pending: VecDeque<Pending>,
    pub load: Load,
    /// The archive's manifests, if there is one. Relays upload a take once it has ended, and drop it.
    pub archive: Option<BTreeMap<Key, Manifest>>,
    /// What cameras have been told is saved.
    pub told: BTreeMap<Key, FrameSet>,
    /// Ends, refusals and the outcomes of deletions.
    pub answers: Vec<Event>,
    /// Breaks every transaction on purpose.
    pub mutate: fn(&mut Vec<Op>),
    boots: u64,
}

/// The id of every cluster.
pub const ID: u64 = 1;

impl Cluster {
    /// Relays with new disks that have yet to run, in the zones that the letters name.
    pub fn unstarted(zones: &str, has_archive: bool) -> Self {
        let member = |(id, zone): (u32, char)| Member {
            zone: zone.into(),
            ..Member::new(RelayId(id), [127, 0, 0, 1].into(), vec![1], Rate::mbps(100.0))
        };
        let members: Vec<_> = (0..).zip(zones.chars()).map(member).collect();
        let start =
            |(boot, member)| Relay::start(member, &members, Disk::new(boot), boot, has_archive, 3);
        let mut store = MemoryStore::default();
        store.transact(&Overview::default().init([ID, u64::MAX], 0).unwrap()).unwrap();
        Self {
            now: Time(0),
            relays: (1..).zip(&members).map(start).collect(),
            boots: members.len() as u64,
            members,
            store,
            is_store_up: true,
            replicas: 3,
            latency: TimeDelta::ms(10),
            pending: VecDeque::new(),
            load: Load::default(),
            archive: has_archive.then(BTreeMap::new),
            told: BTreeMap::new(),
            answers: Vec::new(),
            mutate: |_| {},
        }
    }

    pub fn new(zones: &str) -> Self {
        let mut cluster = Self::unstarted(zones, false);
        cluster.run(1.0);
        cluster
    }

    pub fn run(&mut self, seconds: f64) {
        let end = self.now + TimeDelta::secs(seconds);
        while let Some(pending) = self.next_request(end) {
            self.carry_out(&pending);
        }
    }

    /// Runs the relays until a request reaches the store, or until `end`.
    pub fn next_request(&mut self, end: Time) -> Option<Pending> {
        for _ in 0..1_000_000 {
            let deadlines = self.relays.iter().map(Relay::deadline).zip(0..);
            let (due, relay) = deadlines.min().unwrap();
            if let Some(pending) = self.pending.pop_front_if(|it| it.lands < due && it.lands <= end)
            {
                self.now = self.now.max(pending.lands);
                return Some(pending);
            }
            self.now = self.now.max(due.min(end));
            if due > end {
                return None;
            }
            self.turn(relay);
        }
        panic!("a relay spins at {}", self.now);
    }

    pub fn carry_out(&mut self, pending: &Pending) {
        let reply = self.is_store_up.then(|| self.apply(&pending.request));
        self.answer(pending, reply);
    }

    pub fn apply(&mut self, request: &Request) -> Reply {
        let mut ops = request.ops.clone();
        (self.mutate)(&mut ops);
        let applied = self.store.transact(&ops).unwrap();
        self.load.transactions += 1;
        self.load.add(&ops, &applied.outcomes);
        Reply { id: request.id, result: Ok(applied) }
    }

    /// Gives a relay the store's reply, or tells it that there is none.
    pub fn answer(&mut self, pending: &Pending, reply: Option<Reply>) {
        let result = Err(StoreError::Unavailable("no answer".into()));
        let relay = &mut self.relays[pending.relay];
        if relay.boot == pending.boot {
            relay.replies.push(reply.unwrap_or(Reply { id: pending.request.id, result }));
        }
    }

    fn turn(&mut self, index: usize) {
        let (now, relay) = (self.now, &mut self.relays[index]);
        relay.replies.drain(..).for_each(|reply| relay.catalog.on_reply(now, reply));
        for request in relay.catalog.poll(now, now.0 as u64 / 1000, &relay.disk) {
            let lands = now + self.latency;
            self.pending.push_back(Pending { lands, relay: index, boot: relay.boot, request });
        }
        for event in relay.catalog.events() {
            self.handle(index, event);
        }
    }

    fn handle(&mut self, index: usize, event: Event) {
        match event {
            Event::Saved { ref key, ref frames, ended } => {
                self.told.entry(key.clone()).or_default().add(frames);
                self.answers.extend(ended.map(|_| event));
            }
            Event::Record(take) => {
                self.relays[index].write(self.now, &take.manifest, &FrameSet::default());
                self.upload(index, &take.manifest.key());
            }
            Event::Repair { take, frames } => self.repair(index, &take, &frames),
            Event::Retire(manifest) => {
                let archive = self.archive.as_mut().unwrap();
                archive.entry(manifest.key()).or_insert(manifest.clone()).merge(&manifest);
                self.relays[index].catalog.retire(self.now, manifest);
            }
            Event::ListArchive { after } => {
                let start = after.as_ref().map_or(Bound::Unbounded, Bound::Excluded);
                let rest =
                    self.archive.as_ref().unwrap().range::<Key, _>((start, Bound::Unbounded));
                let page: Vec<_> = rest.map(|(_, it)| it.clone()).take(MAX_PAGE).collect();
                let next = page.get(MAX_PAGE - 1).map(Manifest::key);
                self.relays[index].catalog.adopt(self.now, after.as_ref(), Some((&page, next)));
            }
            Event::Remember(memory) => self.relays[index].disk.memory = memory,
            Event::TooLarge(_) | Event::Listed(..) | Event::Deleted(..) => self.answers.push(event),
            Event::Inspect { .. } | Event::Counted(_) => {}
        }
    }

    /// Moves a take that has ended from one relay to the archive.
    pub fn upload(&mut self, index: usize, key: &Key) {
        let relay = &mut self.relays[index];
        let Some((archive, stored)) = self.archive.as_mut().zip(relay.disk.takes.get_mut(key))
        else {
            return;
        };
        let manifest = &mut stored.manifest;
        if manifest.is_closed() || manifest.deleted {
            manifest.archived.frames.add(&std::mem::take(&mut stored.frames));
            manifest.archived.erased = manifest.deleted;
            archive.entry(key.clone()).or_insert(manifest.clone()).merge(manifest);
            relay.catalog.changed(self.now, key);
        }
    }

    /// Copies frames to one more relay, in a zone that lacks them if there is one.
    fn repair(&mut self, from: usize, take: &Found, frames: &FrameSet) {
        let key = take.manifest.key();
        let frames = self.relays[from].disk.frames(&key).common(frames);
        let holders = take.copies.iter().filter(|copy| copy.frames.covers(&frames));
        let holders: Vec<_> = holders.map(|copy| copy.relay.0 as usize).collect();
        let is_in_held_zone =
            |&to: &usize| holders.iter().any(|&it| self.members[it].zone == self.members[to].zone);
        let targets =
            (0..self.relays.len()).filter(|to| self.takes_frames(*to) && !holders.contains(to));
        if let Some(to) = targets.min_by_key(is_in_held_zone) {
            self.relays[to].write(self.now, &take.manifest, &frames);
            self.upload(to, &key);
        }
    }

    pub fn takes_frames(&self, relay: usize) -> bool {
        self.relays[relay].runs_from <= self.now
            && self.relays[relay].catalog.drain() == Drain::Open
    }

    /// Has two relays sync frames, and the second commit them.
    pub fn save(&mut self, manifest: &mut Manifest, frames: Range<Frame>, homes: [usize; 2]) {
        let held = self.hold(manifest, &frames.into(), homes);
        self.relays[homes[1]].catalog.commit(self.now, manifest, &[held], None);
    }

    /// Has two relays sync frames. Their disks do not learn that these are held twice.
    pub fn hold(
        &mut self,
        manifest: &mut Manifest,
        frames: &FrameSet,
        homes: [usize; 2],
    ) -> HeldTwice {
        let (key, bare) =
            (manifest.key(), Manifest { saved: FrameSet::default(), ..manifest.clone() });
        let receipts = homes.map(|home| {
            let relay = &mut self.relays[home];
            relay.write(self.now, &bare, frames);
            Receipt::issue(&Open, &key, (RelayId(home as u32), relay.disk.id), frames, 0)
        });
        manifest.saved.add(frames);
        HeldTwice { frames: frames.clone(), receipts }
    }

    pub fn end(&mut self, manifest: &mut Manifest, relay: usize) {
        manifest.close(0);
        self.relays[relay].catalog.commit(self.now, manifest, &[], None);
    }

    /// Records a take of 30 frames in three commits, and does not end it.
    pub fn record(&mut self, call: &str, homes: [usize; 2]) -> Manifest {
        let mut take = manifest(call, 1);
        for start in [0, 10, 20] {
            self.save(&mut take, start..start + 10, homes);
            self.run(0.1);
        }
        assert_eq!(self.told[&take.key()], (0..30).into());
        take
    }

    /// Waits until the writers of takes that have fallen silent have left their records.
    pub fn await_writers(&mut self) {
        self.run(4.0);
    }

    pub fn kill(&mut self, relay: usize) {
        self.relays[relay].runs_from = Time::NEVER;
    }

    pub fn restart(&mut self, relay: usize) {
        self.boots += 1;
        let (disk, has_archive) =
            (std::mem::take(&mut self.relays[relay].disk), self.archive.is_some());
        self.relays[relay] = Relay::start(
            &self.members[relay],
            &self.members,
            disk,
            self.boots,
            has_archive,
            self.replicas,
        );
    }

    pub fn wipe(&mut self, relay: usize) {
        self.relays[relay].disk = Disk::new(self.boots + 1);
        self.restart(relay);
    }

    /// The page that a relay would give if the store stood still. It changes nothing but the load.
    pub fn page(
        &mut self,
        relay: usize,
        scope: Scope,
        after: Option<Key>,
    ) -> Result<Listing, CatalogError> {
        let mut catalog = self.relays[relay].catalog.clone();
        let is_lookup = |op: &Op| matches!(op, Op::List(list) if list.prefix.starts_with("takes/"));
        catalog.list(self.now, scope, after, MAX_PAGE);
        for seconds in 0..12 {
            let now = self.now + TimeDelta::secs(seconds.into());
            let requests = catalog.poll(now, 0, &self.relays[relay].disk);
            for request in requests.iter().filter(|request| request.ops.iter().any(is_lookup)) {
                catalog.on_reply(now, self.apply(request));
            }
            if let Some(Event::Listed(_, listing)) = catalog.events().pop() {
                return listing;
            }
        }
        panic!("a listing was never answered");
    }

    /// A take as a relay lists it.
    pub fn find(&mut self, relay: usize, take: &Manifest) -> Found {
        self.page(relay, Scope::Take(take.key()), None).unwrap().takes.remove(0)
    }

    /// The relays that are listed for all of a take's saved frames.
    pub fn holders(&mut self, relay: usize, take: &Manifest) -> Vec<u32> {
        let Found { manifest, copies, .. } = self.find(relay, take);
        copies.iter().filter(|it| it.frames.covers(&manifest.saved)).map(|it| it.relay.0).collect()
    }

    pub fn overview(&mut self) -> Overview {
        Overview::read(self.store.transact(&Overview::ops()).unwrap()).unwrap()
    }

    pub fn status(&mut self) -> Status {
        self.overview().status()
    }

    /// Empties the store, and has it restored. The operator names no relay, so they must remember each other.
    pub fn lose_store(&mut self) {
        self.store = MemoryStore::default();
        self.restore(&[]);
    }

    /// As `panorelay catalog restore` does.
    pub fn restore(&mut self, relays: &[u32]) {
        self.boots += 1;
        let relays = relays.iter().copied().map(RelayId).collect();
        let ops = self.overview().restore(&[ID].into(), &relays, [0, self.boots]).unwrap();
        assert!(took_effect(&self.store.transact(&ops).unwrap()));
    }

    pub fn rebuild(&mut self) {
        self.boots += 1;
        let ops = self.overview().rebuild(self.boots);
        assert!(took_effect(&self.store.transact(&ops).unwrap()));
    }

    pub fn accept_losses(&mut self) {
        let ops = self.overview().accept_losses();
        assert!(took_effect(&self.store.transact(&ops).unwrap()));
    }

    pub fn remove_relay(&mut self, relay: u32) {
        let ops = self.overview().remove_relay(RelayId(relay)).unwrap();
        assert!(took_effect(&self.store.transact(&ops).unwrap()));
    }

    pub fn count_keys(&self, prefix: &str) -> usize {
        self.store.entries().filter(|entry| entry.key.starts_with(prefix)).count()
    }
}
