//! Serves those who dial a recorder: cameras, other recorders and operators.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::access::{Authority, Right, Withdrawal};
use panorelay_proto::call::CallName;
use panorelay_proto::machine::{ConnId, Event, Net};
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{
    CameraId, FrameSet, Key, Levels, Manifest, Receipt, RecorderHello, RecorderMessage, Testimony,
};
use panorelay_proto::unit::{Frame, TakeId};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Message, Piece, Reason, Refusal, VERSION, misbehaved};

use super::access::{self, Grant};
use super::archiver::Archiver;
use super::clients::{Clients, Read};
use super::listings::Listings;
use super::outbox::{Outbox, Source};
use super::peers::Peers;
use super::store::Store;
use crate::arrival::Arrival;
use crate::params::params;
use crate::{ArchiveMode, ArchiveRequest};

/// How many holders a deletion may name that are neither members nor known to hold the take. They
/// may have been removed, or made up, and every relay waits for them for good.
const MAX_UNKNOWN_HOLDERS: usize = 8;

/// The most inbound connections: enough for every relay of the largest cluster and the cameras of a full relay.
const MAX_INBOUNDS: usize = 4096;
/// The most reads that one connection may have waiting: twice a reader's window.
const MAX_READS: usize = 2 * crate::reading::READ_WINDOW;
/// How often a connection's token is looked at again.
const REVIEW_INTERVAL: TimeDelta = TimeDelta::ms(500);

/// One connection that somebody else opened.
#[derive(Debug, Default)]
pub(super) struct Inbound {
    since: Time,
    /// Whether it has said anything since the last heartbeat.
    spoke: bool,
    /// Whether it is a relay of this host, whose heartbeats are then dated.
    is_neighbour: bool,
    /// The relay that has given its testimony here, and the last that it was sent.
    testifier: Option<RelayId>,
    testimony: Option<Testimony>,
    hello: Option<RecorderHello>,
    /// The latest right that it proved.
    granted: Option<Grant>,
    /// When its token is next looked at.
    review_at: Time,
    follows: BTreeSet<Key>,
    /// The frame that it is sending.
    arrival: Option<(Key, Arrival)>,
}

impl Inbound {
    /// The relay at the other end, if it has asked to be told all.
    pub fn asker(&self) -> Option<RelayId> {
        let hello = self.hello.as_ref().filter(|it| it.right == Right::Peer)?;
        hello.restored.filter(|_| self.granted.is_some())
    }
}

/// Stands for the call in checks of rights that are not about one call.
fn any_call() -> CallName {
    "cluster".parse().expect("it is a valid name")
}

fn other_version(version: u32) -> Refusal {
    Refusal::new(Reason::Version, format!("this relay speaks version {VERSION}, not {version}"))
}

fn valid(manifest: &Manifest) -> Result<(), Refusal> {
    if manifest.is_valid() { Ok(()) } else { Err(misbehaved("that manifest is not valid")) }
}

/// The parts of a recorder that serving its inbound connections needs.
pub(super) struct Server<'a> {
    pub inbounds: &'a mut BTreeMap<ConnId, Inbound>,
    pub clients: &'a mut Clients,
    pub authority: &'a dyn Authority,
    pub store: &'a mut Store,
    pub peers: &'a mut Peers,
    pub outbox: &'a mut Outbox,
    pub archiver: &'a mut Archiver,
    pub listings: &'a mut Listings,
    /// Whether a rescue is late. Cameras are told, and then give it their uplinks.
    pub is_late: bool,
}

impl Server<'_> {
    pub fn handle(&mut self, now: Time, conn: ConnId, event: Event, net: &mut dyn Net) {
        if matches!(event, Event::Opened) && self.inbounds.len() >= MAX_INBOUNDS {
            self.close_oldest_unauthenticated(net);
        }
        match event {
            Event::Opened if self.inbounds.len() < MAX_INBOUNDS => {
                self.inbounds.insert(conn, Inbound { since: now, ..Inbound::default() });
            }
            Event::Opened => net.close(conn),
            Event::Closed => self.forget(conn),
            Event::Message(message) if self.inbounds.contains_key(&conn) => {
                self.inbound(conn).spoke = true;
                if let Err(refusal) = self.serve(now, conn, message, net) {
                    self.refuse(conn, refusal, net);
                }
            }
            Event::Message(_) | Event::Datagram(_) => {}
        }
    }

    /// Closes the oldest connection without a right, so that a flood cannot keep out those who authenticate at once.
    fn close_oldest_unauthenticated(&mut self, net: &mut dyn Net) {
        if let Some((&conn, _)) =
            self.inbounds.iter().find(|(_, inbound)| inbound.granted.is_none())
        {
            net.close(conn);
            self.forget(conn);
        }
    }

    /// Shows cameras, recorders and waiting readers that it is alive, and closes connections that
    /// have shown no right.
    pub fn send_heartbeats(&mut self, now: Time, net: &mut dyn Net) {
        self.review_rights(now, net);
        let mut unauthenticated = Vec::new();
        for (&conn, inbound) in self.inbounds.iter_mut() {
            let listens = match inbound.granted.as_ref().map(|grant| grant.right) {
                // A relay that can speak and not hear must not pass for a copy.
                Some(Right::Peer) => std::mem::take(&mut inbound.spoke),
                Some(Right::Publish) => true,
                _ => {
                    self.outbox.is_pacing(conn)
                        || self.outbox.awaits_archive(conn)
                        || self.listings.has(conn)
                }
            };
            if listens {
                let refusal = self.store.commit.refusal();
                let stamp = inbound.is_neighbour.then_some(now);
                let Store { me, witness, .. } = &self.store;
                let latest = inbound.testifier.and_then(|relay| witness.testimony(*me, relay));
                let said = std::mem::replace(&mut inbound.testimony, latest);
                let testimony = latest.filter(|_| said != latest);
                RecorderMessage::Alive { refusal, told_all: None, visitor: None, stamp, testimony }
                    .send(conn, net);
                let rejoining = inbound.hello.as_ref().and_then(|hello| hello.rejoining);
                if rejoining.is_some_and(|relay| self.peers.counts(relay)) {
                    RecorderMessage::Counted.send(conn, net);
                }
            } else if inbound.granted.is_none() && now - inbound.since > params().hello_timeout {
                unauthenticated.push(conn);
            }
        }
        for conn in unauthenticated {
            net.close(conn);
            self.forget(conn);
        }
    }

    /// Closes the connections whose tokens have been withdrawn.
    fn review_rights(&mut self, now: Time, net: &mut dyn Net) {
        let mut withdrawn = Vec::new();
        let due = self.inbounds.iter_mut().filter(|(_, it)| now >= it.review_at);
        for (&conn, Inbound { hello, granted, review_at, .. }) in due {
            *review_at = now + REVIEW_INTERVAL;
            if let Some((hello, Grant { right, call, .. })) = hello.as_ref().zip(granted.as_ref())
                && let Some(why) = access::withdrawal(self.authority, hello, *right, call)
            {
                // After a change of keys a camera or a relay has something newer to dial again with.
                let redials = matches!(right, Right::Publish | Right::Peer);
                if why == Withdrawal::Revoked || !redials {
                    net.send(conn, Message::Refused(Refusal::new(Reason::Denied, why)));
                }
                withdrawn.push(conn);
            }
        }
        for conn in withdrawn {
            net.close(conn);
            self.forget(conn);
        }
    }

    /// Tells a take's followers whatever has changed since they were last told.
    pub fn report(&mut self, now: Time, key: &Key, net: &mut dyn Net) {
        let Some(take) = self.store.takes.get_mut(key) else { return };
        let reports = self.outbox.capacity * params().least_share;
        // Only a home with a neighbour waits for witnesses, and saying so takes a second status.
        let homes = &take.manifest.pair.relays;
        let unsynced = !take.is_synced && homes.iter().any(|&it| self.peers.has_neighbour(it));
        let mut followers = std::mem::take(&mut take.followers);
        for (&conn, follower) in &mut followers {
            if std::mem::replace(&mut follower.version, take.version) != take.version {
                RecorderMessage::Manifest { manifest: take.manifest.clone() }.send(conn, net);
            }
            if follower.is_rival {
                follower.has_news = false;
                continue;
            }
            let mut status = take.status(self.store.me, conn, follower.confirmed, self.is_late);
            // One that drains asks to be told all, and must know who keeps the take for good.
            let is_asked = || self.inbounds.get(&conn)?.hello.as_ref()?.restored;
            status.unsynced = unsynced || !take.is_synced && is_asked().is_some();
            status.draining = self.peers.is_draining;
            if self.store.commit.is_hung {
                status.coming = FrameSet::default();
            }
            let has_frames = !status.held.is_empty() || !status.withheld.is_empty();
            if has_frames && take.session.as_ref().is_some_and(|session| session.conn == conn) {
                status.receipt =
                    Some(Receipt::issue(self.authority, &take.manifest, &take.ever_synced()));
            }
            let grant = || self.inbounds.get(&conn)?.granted.as_ref();
            if take.manifest.deleted && grant().is_some_and(|it| it.right == Right::Administer) {
                status.owes_archive = self.archiver.owes_mirror(self.store.me, take);
                status.awaits_archive =
                    self.archiver.mode == ArchiveMode::Durable && !take.manifest.archived.erased;
            }
            follower.has_news = follower.status.as_ref() != Some(&status);
            if follower.has_news && now >= follower.next_at {
                let turn = reports.time_for(status.likely_bytes() * self.inbounds.len());
                (follower.has_news, follower.next_at) =
                    (false, now + turn.min(params().retry_interval));
                follower.status = Some(status.clone());
                RecorderMessage::Status(status).send(conn, net);
            }
        }
        take.followers = followers;
    }

    /// Forgets the tombstones that there is no room for.
    pub fn forget_tombstones(&mut self, now: Time) {
        for (key, take) in
            self.store.forget_tombstones(now, self.archiver.mode == ArchiveMode::Durable)
        {
            for conn in take.followers.keys() {
                self.inbounds.entry(*conn).and_modify(|inbound| _ = inbound.follows.remove(&key));
            }
        }
    }

    /// Begins the reads that have had to wait, and closes connections that leave too much unread.
    pub fn serve_clients(&mut self, net: &mut dyn Net) {
        for conn in self.clients.hoarders(net) {
            self.refuse(conn, misbehaved("answers are piling up"), net);
        }
        self.clients.readers().into_iter().for_each(|conn| self.serve_reads(conn, net));
    }

    fn refuse(&mut self, conn: ConnId, refusal: Refusal, net: &mut dyn Net) {
        net.send(conn, Message::Refused(refusal));
        net.close(conn);
        self.forget(conn);
    }

    fn forget(&mut self, conn: ConnId) {
        self.outbox.forget(conn);
        self.listings.forget(conn);
        self.clients.forget(conn);
        for key in self.inbounds.remove(&conn).into_iter().flat_map(|inbound| inbound.follows) {
            if let Some(take) = self.store.takes.get_mut(&key) {
                take.followers.remove(&conn);
                take.session.take_if(|session| session.conn == conn);
            }
        }
    }

    fn inbound(&mut self, conn: ConnId) -> &mut Inbound {
        self.inbounds.get_mut(&conn).expect("only inbound connections are served")
    }

    fn serve(
        &mut self,
        now: Time,
        conn: ConnId,
        message: Message,
        net: &mut dyn Net,
    ) -> Result<(), Refusal> {
        let message = match message {
            Message::Recording(message) => *message,
            Message::Piece(piece) => return self.on_piece(now, conn, &piece, net),
            Message::OtherVersion { version } => return Err(other_version(version)),
            _ => return Err(misbehaved("this port serves recordings only")),
        };
        // The transport takes long messages from whoever is still there after the first.
        if !matches!(message, RecorderMessage::Hello(_)) {
            self.hello(conn)?;
        }
        if let RecorderMessage::Alive { testimony: Some(testimony), .. } = message {
            self.authorise(conn, Right::Peer, &any_call())?;
            self.inbound(conn).testifier = Some(testimony.relay);
            self.store.witness.on_testimony(testimony);
        }
        match message {
            RecorderMessage::Hello(hello @ RecorderHello { version: VERSION, right, .. }) => {
                let call = hello.call.clone().unwrap_or_else(any_call);
                let restored = hello.restored.filter(|_| right == Right::Peer);
                self.inbound(conn).hello = Some(hello.clone());
                self.authorise_afresh(conn, right, &call)?;
                if let Some(relay) = restored {
                    self.peers.tell_all(now, relay);
                }
                if let Some(excess) = self.clients.add(conn, &hello) {
                    let refusal = Refusal::new(Reason::Full, "this call has too many connections");
                    self.refuse(excess, refusal, net);
                }
            }
            RecorderMessage::Hello(hello) => return Err(other_version(hello.version)),
            RecorderMessage::Save { manifest, from, levels } => {
                self.on_save(now, conn, manifest, from, levels)?
            }
            RecorderMessage::Decided { start, end } => {
                self.revise_levels(now, conn, |levels| levels.extend(start, end))
            }
            RecorderMessage::Confirm { serial } => self.on_confirm(now, conn, serial, net),
            RecorderMessage::Manifest { manifest } => {
                self.authorise(conn, Right::Peer, &any_call())?;
                let key = manifest.key();
                if manifest.is_inquiry && !self.store.takes.contains_key(&key) {
                    let has_more = self.store.has_more(&key) || self.store.unread.hides_takes;
                    RecorderMessage::Missing { key, frame: Frame::MAX, has_more }.send(conn, net);
                } else {
                    self.follow(now, conn, &manifest)?;
                }
                self.peers.in_touch = true;
            }
            RecorderMessage::Delete { mut manifest } => {
                self.authorise_afresh(conn, Right::Administer, &manifest.call)?;
                self.store.allow_delete(now, &manifest.key())?;
                let own = self.store.takes.get(&manifest.key()).map(|it| &it.manifest);
                let is_member = |relay| self.peers.members.iter().any(|it| it.id == relay);
                // Those of an earlier deletion count too.
                let earlier = own.filter(|it| it.deleted).into_iter().flat_map(|it| &it.holders);
                let mut unknown = earlier.filter(|&&relay| !is_member(relay)).count();
                manifest.holders.retain(|&relay| {
                    let is_known =
                        is_member(relay) || own.is_some_and(|it| it.holders.contains(&relay));
                    unknown += usize::from(!is_known);
                    is_known || unknown <= MAX_UNKNOWN_HOLDERS
                });
                // A tombstone needs no list of frames, and its age decides when it may be forgotten.
                let (saved, unproven, archived, provenance) = Default::default();
                let heard_ms = Some(self.store.calendar_ms(now));
                self.follow(
                    now,
                    conn,
                    &Manifest {
                        deleted: true,
                        saved,
                        unproven,
                        archived,
                        heard_ms,
                        provenance,
                        ..manifest
                    },
                )?;
            }
            RecorderMessage::Frame { key, units } => {
                self.authorise(conn, Right::Peer, &any_call())?;
                let take =
                    self.store.takes.get(&key).ok_or(misbehaved("a frame before its manifest"))?;
                self.inbound(conn).arrival = Some((key, Arrival::new(&take.manifest.take, units)));
            }
            RecorderMessage::Alive { told_all: Some(relay), stamp, .. } => {
                self.authorise(conn, Right::Peer, &any_call())?;
                self.inbound(conn).is_neighbour =
                    self.peers.neighbours.iter().any(|it| it.id == relay);
                if !self.peers.contacts.on_told_all(now, (relay, stamp), self.inbounds[&conn].since)
                {
                    net.close(conn);
                    self.forget(conn);
                }
            }
            RecorderMessage::Alive { visitor: Some(relay), .. } => {
                self.authorise(conn, Right::Peer, &any_call())?;
                if !self.peers.contacts.caught_up_with.contains(&relay) {
                    net.close(conn);
                    self.forget(conn);
                }
            }
            RecorderMessage::Alive { .. } => {}
            RecorderMessage::List { call, members, known } => {
                self.authorise_afresh(conn, Right::Read, call.as_ref().unwrap_or(&any_call()))?;
                if members && !self.peers.has_members {
                    let detail = "the relay has yet to learn who the cluster's members are";
                    return Err(Refusal::new(Reason::Full, detail));
                }
                let hello = self.hello(conn)?.clone();
                self.listings.begin((conn, hello), call, (members, known), self.archiver.mode)?;
            }
            RecorderMessage::Read { key, frame, archived, apart, digest } => {
                let source = if archived { Source::Archive(apart) } else { Source::Disk };
                self.on_read(conn, (key, frame), source, digest, net)?
            }
            _ => return Err(misbehaved("that is an answer, not a request")),
        }
        Ok(())
    }

    /// Checks a right, unless it is the one that the connection proved last.
    fn authorise(
        &mut self,
        conn: ConnId,
        right: Right,
        call: &CallName,
    ) -> Result<&Grant, Refusal> {
        let granted = &self.inbounds[&conn].granted;
        if granted.as_ref().is_none_or(|grant| (grant.right, &grant.call) != (right, call)) {
            self.authorise_afresh(conn, right, call)?;
        }
        Ok(self.inbounds[&conn].granted.as_ref().expect("it has been granted"))
    }

    fn authorise_afresh(
        &mut self,
        conn: ConnId,
        right: Right,
        call: &CallName,
    ) -> Result<(), Refusal> {
        let pass = access::check(self.authority, self.hello(conn)?, right, call)?;
        let newest_take = self.newest_take(call);
        self.inbound(conn).granted = Some(Grant { right, call: call.clone(), pass, newest_take });
        Ok(())
    }

    /// Takes are numbered by the time, but a camera's clock may be ahead.
    fn newest_take(&self, call: &CallName) -> TakeId {
        let held = self.store.takes.range(Key::of_call(call)).next_back().map(|(key, _)| key.take);
        TakeId(self.authority.calendar_s() * 1000).max(held.unwrap_or_default())
    }

    fn hello(&self, conn: ConnId) -> Result<&RecorderHello, Refusal> {
        self.inbounds[&conn].hello.as_ref().ok_or(misbehaved("say hello first"))
    }

    /// Merges a manifest, and from now on tells the connection of the take's status.
    fn follow(&mut self, now: Time, conn: ConnId, manifest: &Manifest) -> Result<(), Refusal> {
        valid(manifest)?;
        self.inbound(conn).follows.insert(manifest.key());
        let take = self.store.learn(now, manifest);
        let is_rival = take.manifest.is_rival_of(manifest);
        let follower = take.followers.entry(conn).or_default();
        if std::mem::replace(&mut follower.is_rival, is_rival) != is_rival {
            (follower.version, follower.status) = (0, None);
        }
        Ok(())
    }

    fn on_save(
        &mut self,
        now: Time,
        conn: ConnId,
        manifest: Manifest,
        from: Frame,
        levels: Levels,
    ) -> Result<(), Refusal> {
        if self.inbound(conn).follows.is_empty() {
            self.authorise_afresh(conn, Right::Publish, &manifest.call)?;
        }
        self.authorise(conn, Right::Publish, &manifest.call)?.check_take(manifest.take.id)?;
        let key = manifest.key();
        if manifest.deleted || self.inbound(conn).follows.first().is_some_and(|first| *first != key)
        {
            return Err(misbehaved("a camera saves one take, and deletes none"));
        }
        valid(&manifest)?;
        let RecorderHello { secret, token, receipt, .. } = self.hello(conn)?.clone();
        let mut manifest = self.store.vouch(now, CameraId::of(secret, &token), manifest)?;
        self.store.allow_save(now, &mut manifest)?;
        manifest.doubted_end = None;
        let synced = self.store.takes.get(&key).map(|take| take.ever_synced());
        manifest.unproven = manifest.saved.without(&synced.unwrap_or_default()).within_limit();
        if !manifest.unproven.is_empty()
            && let Some(synced) =
                receipt.as_ref().and_then(|it| it.check(self.authority, &manifest))
        {
            manifest.prove(synced);
        }
        self.follow(now, conn, &manifest)?;
        self.store.takes.get_mut(&key).expect("it is followed").attach_camera(now, conn, from);
        if !levels.is_valid() {
            return Err(misbehaved("those levels are not valid"));
        }
        self.revise_levels(now, conn, |known| *known = levels);
        Ok(())
    }

    /// Writes the frames that were waiting for the camera to decide their level.
    fn revise_levels(&mut self, now: Time, conn: ConnId, revise: impl FnOnce(&mut Levels)) {
        let Some(key) = self.inbound(conn).follows.first().cloned() else { return };
        let frames = self.store.takes.get_mut(&key).map(|take| take.revise_levels(conn, revise));
        for frame in frames.into_iter().flatten() {
            self.store.write(now, &key, frame);
        }
    }

    /// Answers a camera's check that this relay still holds what it has reported.
    fn on_confirm(&mut self, now: Time, conn: ConnId, serial: u32, net: &mut dyn Net) {
        let Some(key) = self.inbound(conn).follows.first().cloned() else { return };
        if let Some(take) = self.store.takes.get_mut(&key)
            && let Some(follower) = take.followers.get_mut(&conn)
        {
            follower.confirmed = serial;
            self.report(now, &key, net);
            self.store.active.insert(key);
        }
    }

    fn on_piece(
        &mut self,
        now: Time,
        conn: ConnId,
        piece: &Piece,
        net: &mut dyn Net,
    ) -> Result<(), Refusal> {
        let arrival = self.inbound(conn).arrival.as_mut();
        let (key, arrival) = arrival.ok_or(misbehaved("a piece outside any frame"))?;
        if let Some(whole) = arrival.add(piece).map_err(misbehaved)? {
            let (key, frame) = (key.clone(), whole.frame);
            let follower = self.store.takes.get(&key).and_then(|take| take.followers.get(&conn));
            if follower.is_none_or(|it| it.is_rival) || !self.store.write(now, &key, whole) {
                RecorderMessage::Missing { key, frame, has_more: false }.send(conn, net);
            }
        }
        Ok(())
    }

    fn on_read(
        &mut self,
        conn: ConnId,
        (key, frame): (Key, Frame),
        source: Source,
        digest: bool,
        net: &mut dyn Net,
    ) -> Result<(), Refusal> {
        // Checking a token is dear, and is needed again only if a take may have begun since.
        let newest = key.take.min(self.newest_take(&key.call));
        if self.authorise(conn, Right::Read, &key.call)?.newest_take < newest {
            self.authorise_afresh(conn, Right::Read, &key.call)?;
        }
        if self.outbox.queued_frames(conn) + self.clients.waiting_reads(conn) >= MAX_READS {
            return Err(misbehaved("too many reads at once"));
        }
        match self.clients.ask(conn, Read { key, frame, source, digest }) {
            Some(read) => self.begin_read(conn, read, net),
            None => self.serve_reads(conn, net),
        }
        Ok(())
    }

    fn serve_reads(&mut self, conn: ConnId, net: &mut dyn Net) {
        while let Some(read) = self.clients.next_read(conn, self.outbox, net) {
            self.begin_read(conn, read, net);
        }
    }

    fn begin_read(&mut self, conn: ConnId, read: Read, net: &mut dyn Net) {
        let Read { key, frame, source, digest } = read;
        self.outbox.note_reader(conn, self.clients.lane(conn));
        let take = self.store.takes.get(&key);
        let is_deleted = take.is_some_and(|take| take.manifest.deleted);
        let is_unconfirmed =
            self.store.unread.unconfirmed.get(&key).is_some_and(|it| it.contains(frame));
        match (source, take) {
            (Source::Archive(apart), _)
                if !is_deleted && self.archiver.mode != ArchiveMode::Off =>
            {
                if self.outbox.order_archived(conn, (&key, frame), apart) {
                    self.archiver.requests.push(ArchiveRequest::Read(key, frame).at(apart));
                }
            }
            (Source::Disk, Some(take))
                if take.held.contains(frame) || is_unconfirmed && !is_deleted =>
            {
                self.store.requests.extend(self.outbox.order(
                    conn,
                    (&key, frame),
                    take.frame_bytes,
                ));
                if digest {
                    self.outbox.prefer_digest(conn, (key, frame));
                }
            }
            _ => {
                let has_more = self.store.has_more(&key);
                RecorderMessage::Missing { key, frame, has_more }.send(conn, net)
            }
        }
    }
}
