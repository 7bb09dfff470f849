//! Answers the messages of inbound connections, after checking the right that each needs.

use panorelay_proto::access::{Authority, Right};
use panorelay_proto::machine::{ConnId, Event, Net};
use panorelay_proto::recording::{
    CameraId, Incarnation, Key, Manifest, RecorderHello, RecorderMessage,
};
use panorelay_proto::units::Time;
use panorelay_proto::wire::{CLUSTER_VERSION, Message, Piece, Reason, Refusal, misbehaved};

use super::cameras::Camera;
use super::clients::{Clients, Read};
use super::connections::{Connection, Connections, Expiry, any_call, newest_take};
use super::deletions::Deletions;
use super::listings::{Listings, Sources};
use super::quotas::Quotas;
use super::reads::Reads;
use super::reports::Reporter;
use crate::archiving::Archiver;
use crate::arrival::Arrival;
use crate::catalog_link::CatalogLink;
use crate::outbox::{Outbox, Source};
use crate::params::params;
use crate::peers::Peers;
use crate::replication::Zones;
use crate::takes::Takes;

/// Enough for every relay of the largest cluster and the cameras of a full relay.
const MAX_CONNECTIONS: usize = 4096;

/// All that a recorder keeps for its inbound connections.
#[derive(Debug, Default)]
pub(crate) struct Inbound {
    pub connections: Connections,
    clients: Clients,
    pub listings: Listings,
    pub deletions: Deletions,
    pub quotas: Quotas,
    /// The cluster's ids, which cameras are told.
    pub cluster: Vec<u64>,
}

impl Inbound {
    /// Whether nobody is waiting for an answer.
    pub fn is_idle(&self) -> bool {
        self.listings.is_empty() && self.deletions.is_empty() && !self.clients.has_waiting_reads()
    }
}

/// The parts of a recorder that serving its inbound connections needs, at one moment.
pub(crate) struct Server<'a> {
    pub now: Time,
    pub wall_clock_ms: u64,
    pub me: Incarnation,
    pub authority: &'a dyn Authority,
    pub inbound: &'a mut Inbound,
    pub takes: &'a mut Takes,
    pub peers: &'a Peers,
    pub outbox: &'a mut Outbox,
    pub archiver: &'a mut Archiver,
    pub catalog: &'a mut CatalogLink,
    pub is_late: bool,
    pub is_draining: bool,
    pub net: &'a mut dyn Net,
}

fn ensure(holds: bool, complaint: &str) -> Result<(), Refusal> {
    if holds { Ok(()) } else { Err(misbehaved(complaint)) }
}

fn served(connections: &mut Connections, conn: ConnId) -> &mut Connection {
    connections.get_mut(&conn).expect("only open connections are served")
}

impl Server<'_> {
    pub fn handle(&mut self, conn: ConnId, event: Event) {
        match event {
            Event::Opened => self.on_opened(conn),
            Event::Closed => self.forget(conn),
            Event::Message(message) => {
                let Some(connection) = self.inbound.connections.get_mut(&conn) else { return };
                connection.has_spoken = true;
                let outcome = match message {
                    Message::Recording(message) => self.serve(conn, *message),
                    Message::Piece(piece) => self.on_piece(conn, &piece),
                    Message::OtherVersion { version } => {
                        Err(Refusal::of_version(CLUSTER_VERSION, version))
                    }
                    _ => Err(misbehaved("this port serves recordings only")),
                };
                outcome.unwrap_or_else(|refusal| self.refuse(conn, refusal));
            }
            Event::Datagram(_) => {}
        }
    }

    /// When it is full, the oldest connection without a right makes way, so that a flood cannot keep out
    /// those who authenticate at once.
    fn on_opened(&mut self, conn: ConnId) {
        let connections = &mut self.inbound.connections;
        connections.insert(conn, Connection::new(self.now));
        if connections.len() > MAX_CONNECTIONS {
            let oldest = connections.iter().find(|(_, it)| it.right().is_none()).map(|it| *it.0);
            self.close(oldest.unwrap_or(conn));
        }
    }

    fn serve(&mut self, conn: ConnId, message: RecorderMessage) -> Result<(), Refusal> {
        let (now, authority) = (self.now, self.authority);
        let judge = (authority, &*self.takes);
        let connection = served(&mut self.inbound.connections, conn);
        // The transport takes long messages from whoever is still there after the first.
        if !matches!(message, RecorderMessage::Hello(_)) {
            connection.hello()?;
        }
        match message {
            RecorderMessage::Hello(hello) => self.on_hello(conn, hello)?,
            RecorderMessage::Save { .. }
            | RecorderMessage::Decided { .. }
            | RecorderMessage::Confirm { .. }
            | RecorderMessage::Commit { .. } => self.serve_camera(conn, message)?,
            RecorderMessage::Follow { .. }
            | RecorderMessage::Unfollow { .. }
            | RecorderMessage::Frame { .. } => {
                connection.authorise(judge, Right::Peer, &any_call())?;
                self.serve_peer(conn, message)?
            }
            RecorderMessage::Alive { .. } => {}
            RecorderMessage::Delete { key, extent, shown } => {
                connection.authorise_afresh(judge, Right::Administer, &key.call)?;
                ensure(Manifest::tombstone(key.clone()).is_valid(), "no take has that number")?;
                self.inbound.quotas.allow_delete(now, self.takes, &key)?;
                let what = (key, extent, shown);
                self.inbound.deletions.begin(now, conn, what, self.catalog, self.net)?;
            }
            RecorderMessage::List(request) => {
                let call = request.call.clone().unwrap_or_else(any_call);
                connection.authorise_afresh(judge, Right::Read, &call)?;
                if !self.peers.has_members {
                    let detail = "the relay has yet to learn who the cluster's members are";
                    return Err(Refusal::new(Reason::Full, detail));
                }
                self.inbound.listings.begin(conn, connection.hello()?.clone(), request)?;
                self.advance_listings();
            }
            RecorderMessage::Read { key, frame, archived, digest } => {
                // Checking a token is dear, and is needed again only if a take may have begun since.
                let newest = key.take.min(newest_take(authority, self.takes, &key.call));
                if connection.authorise(judge, Right::Read, &key.call)?.newest_take < newest {
                    connection.authorise_afresh(judge, Right::Read, &key.call)?;
                }
                let source = if archived { Source::Archive } else { Source::Disk };
                let (mut reads, net) = self.reads();
                reads.ask(conn, Read { key, frame, source, digest }, net)?;
            }
            _ => return Err(misbehaved("that is an answer, not a request")),
        }
        Ok(())
    }

    fn on_hello(&mut self, conn: ConnId, hello: RecorderHello) -> Result<(), Refusal> {
        let spoken = RecorderHello::version_for(hello.right);
        if hello.version != spoken {
            return Err(Refusal::of_version(spoken, hello.version));
        }
        let ours = &self.inbound.cluster;
        let is_known = !ours.is_empty() && !hello.cluster.is_empty();
        if is_known && !hello.cluster.iter().any(|id| ours.contains(id)) {
            return Err(Refusal::new(Reason::Denied, "this relay is of another cluster"));
        }
        let connection = served(&mut self.inbound.connections, conn);
        connection.hello = Some(hello.clone());
        let call = hello.call.clone().unwrap_or_else(any_call);
        connection.authorise_afresh((self.authority, self.takes), hello.right, &call)?;
        if hello.right == Right::Peer {
            self.send_heartbeat(conn, Right::Peer);
        }
        if let Some(excess) = self.inbound.clients.add(conn, &hello) {
            self.refuse(excess, Refusal::new(Reason::Full, "this call has too many connections"));
        }
        Ok(())
    }

    fn serve_camera(&mut self, conn: ConnId, message: RecorderMessage) -> Result<(), Refusal> {
        if let RecorderMessage::Save { manifest, levels, .. } = &message {
            ensure(manifest.is_valid() && levels.is_valid(), "that manifest is not valid")?;
            self.admit_camera(conn, manifest)?;
        }
        let Some(key) = self.inbound.connections[&conn].follows.first().cloned() else {
            return Ok(());
        };
        let (now, wall_clock_ms) = (self.now, self.wall_clock_ms);
        let (takes, peers, catalog) = (&mut *self.takes, self.peers, &mut *self.catalog);
        let mut camera =
            Camera { now, wall_clock_ms, conn, key: key.clone(), takes, peers, catalog };
        match message {
            RecorderMessage::Save { manifest, from, levels, age_ms } => {
                camera.on_save(manifest, from, age_ms);
                camera.revise_levels(|known| *known = levels);
            }
            RecorderMessage::Decided { start, end } => {
                camera.revise_levels(|levels| levels.extend(start, end))
            }
            RecorderMessage::Commit { held } => camera.on_commit(self.authority, held)?,
            RecorderMessage::Confirm { serial } => {
                let take = self.takes.activate(&key);
                if let Some(follower) = take.and_then(|take| take.followers.get_mut(&conn)) {
                    follower.confirmed = serial;
                    self.report(&key);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Checks that a connection may save a take, whose key has the camera that its hello proves.
    fn admit_camera(&mut self, conn: ConnId, said: &Manifest) -> Result<(), Refusal> {
        let judge = (self.authority, &*self.takes);
        let connection = served(&mut self.inbound.connections, conn);
        if connection.follows.is_empty() {
            connection.authorise_afresh(judge, Right::Publish, &said.call)?;
        }
        connection.authorise(judge, Right::Publish, &said.call)?.check_take(said.take.id)?;
        let hello = connection.hello()?;
        let camera = CameraId::of(hello.secret, &hello.token).renewed(said.renewals);
        let key = Key { camera: Some(camera), ..said.key() };
        let is_only_take = connection.follows.iter().all(|followed| *followed == key);
        ensure(is_only_take && !said.deleted, "a camera saves one take, and deletes none")?;
        if self.takes.get(&key).is_none() {
            // A rebuild keeps whatever the disks have, even two uploads of one number.
            if said.is_upload && !self.catalog.get().is_some_and(|it| it.is_ready()) {
                let why = "an import waits while the catalog is out of reach or being rebuilt";
                return Err(Refusal::new(Reason::Full, why));
            }
            self.inbound.quotas.allow_take(self.now, self.takes, &key.call)?;
        }
        connection.follows.insert(key);
        Ok(())
    }

    fn serve_peer(&mut self, conn: ConnId, message: RecorderMessage) -> Result<(), Refusal> {
        let connection = served(&mut self.inbound.connections, conn);
        match message {
            RecorderMessage::Follow { manifest, wants_repair } => {
                ensure(manifest.is_valid(), "that manifest is not valid")?;
                connection.follows.insert(manifest.key());
                let take = self.takes.learn(self.now, &manifest);
                take.followers.entry(conn).or_default();
                if wants_repair {
                    take.compare();
                }
            }
            RecorderMessage::Unfollow { key } => {
                connection.follows.remove(&key);
                self.takes.all.entry(key).and_modify(|take| take.unfollow(conn));
            }
            RecorderMessage::Frame { key, units } => {
                let take = self.takes.get(&key).ok_or(misbehaved("a frame before its manifest"))?;
                connection.arrival = Some((key, Arrival::new(&take.manifest().take, units)));
            }
            _ => {}
        }
        Ok(())
    }

    fn on_piece(&mut self, conn: ConnId, piece: &Piece) -> Result<(), Refusal> {
        let arrival = served(&mut self.inbound.connections, conn).arrival.as_mut();
        let (key, arrival) = arrival.ok_or_else(|| misbehaved("a piece outside any frame"))?;
        if let Some(whole) = arrival.add(piece).map_err(misbehaved)? {
            let (key, frame) = (key.clone(), whole.frame);
            let bytes = whole.bytes();
            if self.takes.write(self.now, &key, whole) {
                self.takes.syncs.note_replica(conn, bytes);
            } else {
                RecorderMessage::Missing { key, frame, has_more: false }.send(conn, self.net);
            }
        }
        Ok(())
    }

    /// Tells a take's followers whatever has changed since they were last told.
    pub fn report(&mut self, key: &Key) {
        let share = params().least_share / self.inbound.connections.len().max(1) as f64;
        let reporter = Reporter {
            me: self.me.relay,
            disk: self.takes.disk,
            authority: self.authority,
            rate: self.outbox.capacity * share,
            sync_pause: self.takes.syncs.pause(),
            is_late: self.is_late,
            is_draining: self.is_draining,
            is_hung: self.takes.syncs.is_hung,
        };
        if let Some(take) = self.takes.all.get_mut(key) {
            reporter.report(self.now, take, self.net);
        }
    }

    /// Shows cameras, recorders and waiting readers that it is alive, and closes the connections that
    /// have no right.
    pub fn send_heartbeats(&mut self) {
        for conn in Vec::from_iter(self.inbound.connections.keys().copied()) {
            let connection = served(&mut self.inbound.connections, conn);
            let (right, has_spoken) =
                (connection.right(), std::mem::take(&mut connection.has_spoken));
            match (connection.review(self.now, self.authority), right) {
                (Some(Expiry::Refused(refusal)), _) => self.refuse(conn, refusal),
                (Some(Expiry::Silent), _) => self.close(conn),
                // A relay that can speak and not hear must not pass for a copy.
                (None, Some(Right::Peer)) if !has_spoken => {}
                (None, Some(right @ (Right::Peer | Right::Publish))) => {
                    self.send_heartbeat(conn, right)
                }
                (None, Some(right)) if self.is_kept_waiting(conn) => {
                    self.send_heartbeat(conn, right)
                }
                (None, _) => {}
            }
        }
    }

    fn send_heartbeat(&mut self, conn: ConnId, to: Right) {
        let (ids, connection) =
            (&self.inbound.cluster, served(&mut self.inbound.connections, conn));
        let has_news = to == Right::Publish
            && std::mem::replace(&mut connection.told_ids, ids.len()) != ids.len();
        let cluster = if has_news { ids.clone() } else { Vec::new() };
        let from = (to == Right::Peer).then_some(self.me);
        let reaches_catalog = self.catalog.get().is_some_and(|it| it.is_reachable());
        let tells_epoch = to == Right::Publish || to == Right::Peer && reaches_catalog;
        RecorderMessage::Alive {
            refusal: self.takes.syncs.refusal(),
            from,
            catalog: self.catalog.get().filter(|_| tells_epoch).and_then(|it| it.epoch()),
            cluster,
            disk: self.takes.disk.filter(|_| to == Right::Publish),
            lacks_catalog: !reaches_catalog && self.peers.any_reaches_catalog(self.now),
            cannot_commit: to == Right::Publish && !reaches_catalog,
        }
        .send(conn, self.net)
    }

    fn is_kept_waiting(&self, conn: ConnId) -> bool {
        self.outbox.is_pacing(conn)
            || self.outbox.awaits_archive(conn)
            || self.inbound.listings.has(conn)
            || self.inbound.deletions.has(conn)
    }

    /// Goes on with the requests that have had to wait, and closes connections that leave too much unread.
    pub fn tick(&mut self) {
        for conn in self.inbound.clients.hoarders(self.net) {
            self.refuse(conn, misbehaved("answers are piling up"));
        }
        let (mut reads, net) = self.reads();
        reads.clients.readers().into_iter().for_each(|conn| reads.serve(conn, net));
        self.inbound.listings.renew_budget();
        self.advance_listings();
        let zones = Zones { peers: self.peers, catalog: self.catalog.get() };
        self.inbound.deletions.tick(self.now, self.takes, self.archiver, &zones, self.net);
    }

    pub fn advance_listings(&mut self) {
        let mut sources = Sources {
            now: self.now,
            wall_clock_ms: self.wall_clock_ms,
            authority: self.authority,
            members: &self.peers.members.list,
            takes: self.takes,
            archiver: self.archiver,
            catalog: self.catalog,
        };
        self.inbound.listings.advance(&mut sources, self.net);
    }

    fn reads(&mut self) -> (Reads<'_>, &mut dyn Net) {
        let clients = &mut self.inbound.clients;
        (
            Reads { clients, takes: self.takes, archiver: self.archiver, outbox: self.outbox },
            self.net,
        )
    }

    pub fn refuse(&mut self, conn: ConnId, refusal: Refusal) {
        self.net.send(conn, Message::Refused(refusal));
        self.close(conn);
    }

    fn close(&mut self, conn: ConnId) {
        self.net.close(conn);
        self.forget(conn);
    }

    fn forget(&mut self, conn: ConnId) {
        self.outbox.forget(conn);
        self.inbound.listings.forget(conn);
        self.inbound.clients.forget(conn);
        for key in self.inbound.connections.remove(&conn).into_iter().flat_map(|it| it.follows) {
            self.takes.all.entry(key).and_modify(|take| take.unfollow(conn));
        }
    }
}
