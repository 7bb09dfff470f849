//! What drives a recorder: the answers of its disk, archive and catalog, the network, and time.

use panorelay_catalog::Event as CatalogEvent;
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::recording::{Found, Key, Manifest, RecordedFrame, RecorderMessage};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Reason, Refusal};
use panorelay_store::Reply;

use super::Recorder;
use crate::archive::{ArchiveEvent, ArchiveMode, ArchivedTakes};
use crate::catalog_link::DiskFacts;
use crate::disk::{DiskEvent, DiskRequest};
use crate::inbound::Camera;
use crate::outbox::Source;
use crate::params::params;
use crate::replication::{self, ReplicationQueue};
use crate::takes::TakeState;

impl Recorder {
    /// Takes in what the disk has to say.
    pub fn on_disk(&mut self, now: Time, event: DiskEvent, net: &mut dyn Net) {
        match event {
            DiskEvent::Named { id, is_new, memory } => {
                self.takes.disk = Some(id);
                self.takes.syncs.barred.take_if(|_| !self.policy.is_draining);
                self.catalog.disk_facts = Some(DiskFacts { is_new, memory });
            }
            DiskEvent::Loaded(takes) => {
                self.is_loaded = true;
                self.peers.allow_for_restart(now);
                self.takes.load(now, self.wall_clock_ms(now), takes);
            }
            DiskEvent::Reloaded(takes, unread) => {
                self.takes.set_unread(unread);
                self.takes.load(now, self.wall_clock_ms(now), takes);
            }
            DiskEvent::Refused(key, frame, why) => {
                self.takes.on_refused(&key, frame);
                self.refuse_frames(now, why, net);
            }
            DiskEvent::Synced(outcome) => {
                for key in self.takes.on_synced(now, outcome.is_ok()) {
                    self.server(now, net).report(&key);
                }
                if let Err(why) = outcome {
                    self.refuse_frames(now, why, net);
                }
            }
            DiskEvent::Read(key, whole) => {
                self.outbox.on_read(Source::Disk, &key, &whole);
                self.takes.on_read(now, &key, whole.frame);
                self.resume_commit(now, key, &whole);
            }
            DiskEvent::Damaged(key, frame) => {
                self.takes.on_damaged(now, &key, frame);
                self.on_unreadable(now, Source::Disk, (&key, frame), net);
            }
            DiskEvent::Unreadable(key, frame, _) => {
                self.takes.on_read_failed(now, &key, frame);
                self.on_unreadable(now, Source::Disk, (&key, frame), net);
            }
        }
    }

    /// Goes on with a commit that has waited for frames to be read.
    fn resume_commit(&mut self, now: Time, key: Key, whole: &RecordedFrame) {
        let wall_clock_ms = self.wall_clock_ms(now);
        let Self { takes, peers, catalog, .. } = self;
        let Some(session) = takes.all.get_mut(&key).and_then(|it| it.session.as_mut()) else {
            return;
        };
        if let (conn, Some(held)) = (session.conn, session.chains.on_read(whole)) {
            Camera { now, wall_clock_ms, conn, key, takes, peers, catalog }.confirm(held);
        }
    }

    /// Takes in what the archive has to say.
    pub fn on_archive(&mut self, now: Time, event: ArchiveEvent, net: &mut dyn Net) {
        match event {
            ArchiveEvent::Stored(key, outcome) => {
                self.archiver.on_stored(now, &key, outcome, &mut self.takes)
            }
            ArchiveEvent::Differs(key, why) => self.archiver.on_differs(now, &key, why),
            ArchiveEvent::Checked(key, found) => {
                self.archiver.on_checked(now, &key, found, &mut self.takes)
            }
            ArchiveEvent::Found(key, found) => {
                self.archiver.requests.extend(self.archiver.inspections.on_found(&key, &found));
                let retired = self.archiver.on_found(&key, found);
                if let Some((manifest, catalog)) = retired.zip(self.catalog.ask()) {
                    catalog.retire(now, manifest);
                }
            }
            ArchiveEvent::Surveyed(survey) => {
                self.archiver.reliance.on_surveyed(survey);
                self.archiver.reconsider(&self.peers.members.list, &mut self.takes);
            }
            ArchiveEvent::Unreadable(key, frame) => {
                self.archiver.on_unreadable(&key);
                // Reading it again will show whether it is damaged.
                self.takes.on_read_failed(now, &key, frame);
            }
            ArchiveEvent::Listed(conn, listed) => {
                // A take may have been deleted from the archive alone, and readers are told that it is gone.
                let manifests = listed.iter().flat_map(|takes| &takes.manifests);
                for tombstone in manifests.filter(|manifest| manifest.deleted) {
                    self.takes.edit(now, &tombstone.key(), |own: &mut Manifest| {
                        (own.deleted, own.extent) = (true, own.extent.max(tombstone.extent))
                    });
                }
                if let Some(after) = self.archiver.catalog_pages.finish(conn) {
                    return self.give_catalog_page(now, after, listed.ok());
                }
                self.inbound.listings.on_archive(conn, listed, self.archiver.report(self.me.relay));
                self.server(now, net).advance_listings();
            }
            ArchiveEvent::Read(key, frame, Some(whole)) => {
                self.archiver.inspections.on_read(&key, frame, true);
                self.outbox.on_read(Source::Archive, &key, &whole)
            }
            ArchiveEvent::Read(key, frame, None) => {
                self.archiver.inspections.on_read(&key, frame, false);
                self.on_unreadable(now, Source::Archive, (&key, frame), net)
            }
        }
    }

    /// Takes in what the catalog's store has to say.
    pub fn on_store(&mut self, now: Time, reply: Reply, net: &mut dyn Net) {
        if let Some(catalog) = self.catalog.ask() {
            catalog.on_reply(now, reply);
        }
        self.poll_catalog(now, net);
    }

    fn poll_catalog(&mut self, now: Time, net: &mut dyn Net) {
        self.catalog.rely_on_archive(self.archiver.mode == ArchiveMode::Durable);
        for event in self.catalog.poll(now, self.wall_clock_ms(now), &mut self.takes) {
            self.on_catalog(now, event, net);
        }
    }

    fn on_catalog(&mut self, now: Time, event: CatalogEvent, net: &mut dyn Net) {
        match event {
            CatalogEvent::Saved { key, frames, ended } => {
                if let Some(session) =
                    self.takes.all.get_mut(&key).and_then(|it| it.session.as_mut())
                {
                    session.confirmation.on_saved(&frames);
                    RecorderMessage::Saved { frames, ended }.send(session.conn, net);
                }
            }
            CatalogEvent::TooLarge(key) => {
                if let Some(conn) =
                    self.takes.get(&key).and_then(|it| Some(it.session.as_ref()?.conn))
                {
                    let why = "this take has too many gaps for the catalog: begin a new one";
                    self.server(now, net).refuse(conn, Refusal::new(Reason::Full, why));
                }
            }
            CatalogEvent::Record(Found { manifest, .. }) if manifest.deleted => {
                self.takes.learn(now, &manifest);
            }
            CatalogEvent::Record(Found { manifest, .. }) => {
                self.takes.edit(now, &manifest.key(), |own| own.merge(&manifest));
            }
            CatalogEvent::Repair { take: Found { manifest, .. }, .. } => {
                self.takes.edit(now, &manifest.key(), |own| own.merge(&manifest));
                self.takes.stale.insert(manifest.key());
            }
            CatalogEvent::Inspect { key, frames, suspect } => {
                self.archiver.inspections.ask(&key, frames, suspect)
            }
            CatalogEvent::Counted(key) => {
                let is_old = |it: &TakeState| now - it.changed >= params().forget_archived_after;
                if self.takes.get(&key).is_some_and(is_old) {
                    self.takes.forget(&key);
                }
            }
            CatalogEvent::Retire(manifest) => self.archiver.retire(manifest),
            CatalogEvent::ListArchive { after } if self.archiver.mode == ArchiveMode::Durable => {
                self.archiver.requests.push(self.archiver.catalog_pages.request(after));
            }
            CatalogEvent::ListArchive { after } => self.give_catalog_page(now, after, None),
            CatalogEvent::Remember(memory) => {
                self.takes.requests.push(DiskRequest::Remember(memory))
            }
            CatalogEvent::Listed(query, page) => {
                self.inbound.listings.on_catalog(query, page);
                self.server(now, net).advance_listings();
            }
            CatalogEvent::Deleted(query, outcome) => {
                let clocks = (now, self.wall_clock_ms(now));
                self.inbound.deletions.on_catalog(clocks, (query, outcome), &mut self.takes, net);
            }
        }
    }

    fn give_catalog_page(&mut self, now: Time, after: Option<Key>, page: Option<ArchivedTakes>) {
        if let Some(catalog) = self.catalog.ask() {
            let page = page.as_ref().map(|page| (&page.manifests[..], page.next.clone()));
            catalog.adopt(now, after.as_ref(), page);
        }
    }

    /// Takes no frames for a while, and says so at once to those who send them.
    fn refuse_frames(&mut self, now: Time, why: String, net: &mut dyn Net) {
        if self.takes.syncs.refuse(now, why) {
            self.server(now, net).send_heartbeats();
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
            if self.inbound.connections.contains_key(&conn) {
                let has_more = self.takes.has_more(key);
                RecorderMessage::Missing { key: key.clone(), frame, has_more }.send(conn, net);
            }
        }
    }

    fn tick(&mut self, now: Time, net: &mut dyn Net) {
        self.clocks.ticked_at = now;
        if self.takes.syncs.check_hung(now) {
            self.refuse_frames(now, "the disk does not answer".into(), net);
        }
        if now >= self.clocks.next_heartbeat {
            self.clocks.next_heartbeat = now + params().heartbeat_interval;
            self.takes.syncs.expire_refusal(now);
            self.inbound.quotas.expire(now);
            self.server(now, net).send_heartbeats();
            self.peers.send_heartbeats(net);
        }
        self.review_archive(now);
        self.review_region();
        replication::revisit_changed_peers(&mut self.takes, &mut self.peers);
        let mut queue = ReplicationQueue::default();
        for key in self.takes.begin_tick(now) {
            let parts = (&mut self.takes, &self.peers);
            replication::confirm_postponed(now, &key, parts, &mut self.catalog);
            self.takes.write_manifest(now, &key);
            let parts = (&mut self.takes, &mut self.peers);
            replication::replicate(now, (&key, self.policy), parts, &mut queue, net);
            self.server(now, net).report(&key);
            self.archiver.watch(&key);
        }
        self.tend_peers(now, net);
        self.claim.update(now, &queue, &mut self.outbox);
        queue.run(now, self.claim.is_late, &mut self.takes, &mut self.peers, &mut self.outbox);
        self.archiver.tick(now, &mut self.takes);
        for (key, inspection) in self.archiver.inspect() {
            if let Some(catalog) = self.catalog.ask() {
                catalog.inspected(&key, inspection);
            }
        }
        self.server(now, net).tick();
        self.takes.forget_invented_tombstones(self.inbound.quotas.max_takes / 4);
        self.takes.end_tick(now);
    }

    fn tend_peers(&mut self, now: Time, net: &mut dyn Net) {
        self.peers.reset_ack_timeouts(now, |conn| self.outbox.is_pacing(conn));
        let needs_room = self.takes.shortfalls.values().any(|it| it.is_short);
        let presence = |relay| self.catalog.presence(now, relay);
        self.peers.tend(now, presence, needs_room, (&*self.authority, &self.inbound.cluster), net);
        self.peers.closed.drain(..).for_each(|conn| self.outbox.forget(conn));
    }
}

impl Machine for Recorder {
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        if self.peers.relay_of(conn).is_some() {
            replication::on_peer_event(now, (conn, event), &mut self.takes, &mut self.peers, net);
        } else if matches!(event, Event::Opened) && !self.is_loaded {
            net.close(conn);
        } else {
            self.start_catalog(now);
            self.server(now, net).handle(conn, event);
        }
    }

    fn wake(&mut self, now: Time, net: &mut dyn Net) {
        self.start_catalog(now);
        let is_tick = now >= self.clocks.ticked_at + params().tick;
        if is_tick {
            self.tick(now, net);
        }
        if is_tick || now >= self.catalog.deadline() {
            self.poll_catalog(now, net);
        }
        self.outbox.send(now, net);
    }

    fn deadline(&self) -> Time {
        let is_idle = self.takes.is_idle() && self.inbound.is_idle() && self.peers.is_idle();
        let tick = self.clocks.ticked_at + params().tick;
        let tick = if is_idle { self.clocks.next_heartbeat.max(tick) } else { tick };
        self.outbox.deadline().min(self.catalog.deadline()).min(tick)
    }
}
