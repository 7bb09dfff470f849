//! The client that lists, reads and deletes recordings, through any relay.
//!
//! It learns the member list from the relay that it enters by, and asks every member what it
//! holds, and every other that one of those lists. No relay keeps an index of others' disks, so there is none to be stale or lost.

mod archive_view;
mod erasure;
mod relisting;

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;

use panorelay_proto::access::Right;
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::recording::{ArchiveAnswer, Key, RecorderHello, RecorderMessage};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Message, Reason, Refusal};

use self::archive_view::ArchiveView;
use self::erasure::Erasure;
use self::relisting::FirstRound;
use crate::arrival::Arrival;
use crate::listing::Found;
use crate::reading::Reading;
use crate::{Copies, Finding, Listing, Request, Task};

/// A relay that owes an answer and says nothing for this long is taken to be down.
const TIMEOUT: TimeDelta = TimeDelta::ms(3000);
/// How often it looks for silence, and dials again a relay that was not ready.
const TICK: TimeDelta = TimeDelta::ms(200);
/// A relay that hangs up this often in the middle of its listing is taken to be down.
const MAX_HANG_UPS: u32 = 3;

/// How many relays are tried for a frame in the archive.
const GATEWAYS: usize = 2;

/// Why a request came to nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdminError {
    /// None of the entries answered.
    #[error("no relay answered")]
    NoAnswer,
    /// A relay said no.
    #[error("refused: {0}")]
    Refused(Refusal),
    /// Too few relays answered to be sent a tombstone, or synced it for it to outlast a failure.
    #[error("too few relays confirmed the deletion of {0}: run it again when more are up")]
    DeletionUnsafe(Key),
    /// The relays have deleted a take, and the archive has not.
    #[error(
        "{0} is deleted, but the archive did not answer: the relays erase it there when it does"
    )]
    ArchiveNotErased(Key),
    /// The relays have deleted a take whose frames they had moved to another archive than they have now.
    #[error(
        "{0} is deleted, but its frames went to an archive that is not the relays' present one: \
         erase them there, with `recording delete --archive`"
    )]
    ArchivedElsewhere(Key),
}

/// One relay that is being talked to.
#[derive(Debug)]
struct Connection {
    address: SocketAddr,
    /// Who the member list says is there.
    member: Option<RelayId>,
    conn: Option<ConnId>,
    /// How often it has hung up in the middle of its listing.
    hang_ups: u32,
    /// Whether it has said anything on this connection.
    has_spoken: bool,
    /// When it last spoke, or began to owe an answer.
    heard: Time,
    /// Known once it has answered the listing; until then, its findings wait here.
    relay: Option<RelayId>,
    found: Vec<Found>,
    has_more: Vec<Key>,
    arrival: Option<Arrival>,
}

#[derive(Debug)]
enum Stage {
    Entering,
    Collecting,
    Reading(Box<Reading>),
    Deleting(Key, BTreeSet<RelayId>),
    Done,
}

/// Carries out one [`Request`]. It dials when first woken.
pub struct AdminClient {
    request: Request,
    stage: Stage,
    connections: Vec<Connection>,
    listing: Listing,
    /// The digest of the entry's member list.
    known: Option<u64>,
    /// Whether the entry is out of touch with etcd.
    entry_has_old_list: bool,
    /// Whether all relays have been asked again, because they could not answer for the silent ones.
    has_relisted: bool,
    first_round: Option<FirstRound>,
    /// Why a relay last said no.
    refusal: Option<Refusal>,
    archive: ArchiveView,
    /// The takes not yet begun.
    queue: VecDeque<Copies>,
    findings: VecDeque<Result<Finding, AdminError>>,
    erasure: Erasure,
    began: Time,
    next_tick: Time,
}

impl Connection {
    fn new(now: Time, address: SocketAddr) -> Self {
        let (member, conn, hang_ups, has_spoken) = Default::default();
        let (heard, relay, found, has_more, arrival) = (now, None, Vec::new(), Vec::new(), None);
        Self { address, member, conn, hang_ups, has_spoken, heard, relay, found, has_more, arrival }
    }

    /// The same relay, to be dialled again.
    fn after_hang_up(&self) -> Self {
        let hang_ups = self.hang_ups + u32::from(self.has_spoken);
        Self { member: self.member, hang_ups, ..Self::new(self.heard, self.address) }
    }
}

impl AdminClient {
    /// An operator that has done nothing yet.
    pub fn new(now: Time, request: Request) -> Self {
        Self {
            connections: request.entries.iter().map(|&entry| Connection::new(now, entry)).collect(),
            request,
            stage: Stage::Entering,
            listing: Listing::default(),
            known: None,
            entry_has_old_list: false,
            has_relisted: false,
            first_round: None,
            refusal: None,
            archive: ArchiveView::default(),
            queue: VecDeque::new(),
            findings: VecDeque::new(),
            erasure: Erasure::default(),
            began: now,
            next_tick: now,
        }
    }

    /// Whether nothing more will come.
    pub fn is_done(&self) -> bool {
        matches!(self.stage, Stage::Done) && self.findings.is_empty()
    }

    /// The next finding; an error is the last. It asks for frames only as fast as they are taken.
    pub fn poll(&mut self, now: Time, net: &mut dyn Net) -> Option<Result<Finding, AdminError>> {
        if self.findings.is_empty() {
            self.advance(now, net);
        }
        self.findings.pop_front()
    }

    fn on_message(&mut self, now: Time, at: usize, message: RecorderMessage, net: &mut dyn Net) {
        let connection = &mut self.connections[at];
        match (message, &mut self.stage, connection.relay) {
            (RecorderMessage::Elsewhere { address }, Stage::Entering, None) => {
                connection.conn.into_iter().for_each(|conn| net.close(conn));
                *connection = Connection::new(now, address);
                self.next_tick = now;
            }
            (
                RecorderMessage::Found {
                    manifest,
                    held,
                    has_tail,
                    has_more,
                    is_doubtful,
                    unconfirmed,
                    has_camera,
                    in_archive,
                },
                _,
                None,
            ) if manifest.is_valid() => {
                self.listing.has_camera.extend(has_camera.then(|| manifest.key()));
                self.listing.doubtful.extend(is_doubtful.then(|| manifest.key()));
                connection.has_more.extend(has_more.then(|| manifest.key()));
                connection.found.push(Found { manifest, held, unconfirmed, has_tail, in_archive });
            }
            (
                RecorderMessage::Listed {
                    relay,
                    members,
                    in_touch,
                    standing,
                    archive,
                    calendar_ms,
                    archive_report,
                },
                _,
                None,
            ) => {
                self.listing.calendars_ms.extend(calendar_ms.map(|it| (relay, it)));
                (connection.relay, connection.member) = (Some(relay), Some(relay));
                self.listing.standings.extend(standing.map(|it| (relay, it)));
                self.listing.has_more.extend(connection.has_more.drain(..).map(|it| (it, relay)));
                let wanted = self.request.take;
                connection.found.retain(|it| wanted.is_none_or(|id| id == it.manifest.take.id));
                if let Some(report) = archive_report {
                    self.archive.take_in(report, &mut connection.found, &mut self.listing);
                }
                if archive != ArchiveAnswer::NotAsked {
                    self.listing.archive = archive;
                }
                connection.found.drain(..).for_each(|found| self.listing.add(relay, found));
                self.listing.answered.insert(relay);
                self.listing.is_in_touch |= in_touch;
                self.listing.silent.remove(&relay);
                let is_old = self.listing.standings.get(&relay).is_some_and(|it| it.has_old_list);
                if matches!(self.stage, Stage::Entering) {
                    self.entry_has_old_list = is_old;
                    self.ask_all(now, at, &members, net);
                } else if self.first_round.is_none() && (self.entry_has_old_list || !is_old) {
                    // What an old list has beyond a current one has been removed.
                    self.ask_unknown(now, &members);
                }
            }
            (RecorderMessage::Frame { key, units }, Stage::Reading(reading), _)
                if key == reading.key =>
            {
                connection.arrival = Some(Arrival::new(&reading.copies.manifest.take, units));
            }
            (
                RecorderMessage::Missing { key, frame, has_more },
                Stage::Reading(reading),
                Some(relay),
            ) if key == reading.key => {
                reading.on_answer(relay, frame, None);
                self.listing.has_more.extend(has_more.then_some((key, relay)));
            }
            (
                RecorderMessage::Digest { key, frame, digest },
                Stage::Reading(reading),
                Some(relay),
            ) if key == reading.key => reading.on_digest(relay, frame, digest),
            (RecorderMessage::Status(status), Stage::Deleting(key, erased), Some(relay))
                if status.erased && status.key == *key =>
            {
                erased.insert(relay);
                self.erasure.on_status(now, &status);
            }
            (RecorderMessage::Manifest { manifest }, Stage::Deleting(key, _), _)
                if manifest.key() == *key =>
            {
                self.erasure.on_manifest(&manifest);
            }
            _ => {}
        }
    }

    /// The entry at `entered` has answered: goes on to all the other members.
    fn ask_all(&mut self, now: Time, entered: usize, members: &[Member], net: &mut dyn Net) {
        let entry = self.connections.swap_remove(entered);
        self.connections
            .drain(..)
            .filter_map(|connection| connection.conn)
            .for_each(|conn| net.close(conn));
        for member in members.iter().filter(|member| Some(member.id) != entry.relay) {
            self.listing.silent.insert(member.id);
            let connection = Connection::new(now, member.recorder());
            self.connections.push(Connection { member: Some(member.id), ..connection });
        }
        self.connections.push(entry);
        (self.stage, self.next_tick) = (Stage::Collecting, now);
        self.known = Some(Member::digest(members));
    }

    /// The entry's list may be old, so whoever is on another relay's list is asked too.
    fn ask_unknown(&mut self, now: Time, members: &[Member]) {
        for member in members.iter().filter(|member| !member.has_drained()) {
            if !self.listing.answered.contains(&member.id) && self.listing.silent.insert(member.id)
            {
                let connection = Connection::new(now, member.recorder());
                self.listing.disputed.insert(member.id);
                self.connections.insert(0, Connection { member: Some(member.id), ..connection });
                self.next_tick = now;
            }
        }
    }

    /// One relay's refusal may be its own fault, as with a wrong clock. The request fails with it only
    /// if no relay is left.
    fn on_refused(&mut self, at: usize, refusal: Refusal, net: &mut dyn Net) {
        let Connection { conn, member, .. } = self.connections[at];
        self.refusal = Some(refusal.clone());
        // An entry that is not ready hangs up, and is dialled again.
        if refusal.reason != Reason::Full || member.is_some() {
            self.listing.refused.extend(member.map(|member| (member, refusal)));
            self.drop_connections(net, |_, connection| connection.conn == conn);
        }
    }

    /// Gives up on the connections that `dead` picks.
    fn drop_connections(&mut self, net: &mut dyn Net, dead: impl Fn(&Stage, &Connection) -> bool) {
        for connection in
            self.connections.extract_if(.., |connection| dead(&self.stage, connection))
        {
            connection.conn.into_iter().for_each(|conn| net.close(conn));
            if let Some(relay) = connection.relay {
                self.listing.answered.remove(&relay);
                self.listing.silent.insert(relay);
            }
        }
    }

    /// Does whatever the answers so far allow.
    fn advance(&mut self, now: Time, net: &mut dyn Net) {
        loop {
            match &mut self.stage {
                Stage::Done => return,
                _ if self.connections.is_empty() && self.refusal.is_some() => {
                    let error = self.refusal.take().map(AdminError::Refused);
                    return self.finish(error.map_or(Ok(()), Err), net);
                }
                Stage::Entering if self.connections.is_empty() => {
                    return self.finish(Err(AdminError::NoAnswer), net);
                }
                Stage::Collecting
                    if self.connections.iter().all(|connection| connection.relay.is_some()) =>
                {
                    if self.lists_archive_elsewhere(now, net)
                        || self.lists_archive_again(now, net)
                        || self.lists_holders_again(now, net)
                    {
                        return;
                    }
                    self.listing.doubt_rolled_back(now - self.began);
                    self.archive.conclude(self.request.take, &mut self.listing);
                    if self.request.task == Task::Delete {
                        self.listing.adopt_damaged();
                    } else if let Some(camera) = self.request.camera {
                        self.listing.choose(camera);
                    }
                    self.findings.push_back(Ok(Finding::Listed(self.listing.clone())));
                    self.queue = match self.request.task {
                        Task::List => VecDeque::new(),
                        Task::Fetch | Task::FetchUnconfirmed | Task::Verify => {
                            self.listing.kept().cloned().collect()
                        }
                        Task::Delete => self.listing.takes.values().cloned().collect(),
                    };
                }
                Stage::Reading(reading) => {
                    if !Self::read(reading, &self.connections, &mut self.findings, net) {
                        return;
                    }
                    let present = std::mem::take(&mut reading.present);
                    let mut account =
                        self.listing.account(&reading.copies, present, &reading.twice);
                    account.differing.add(&reading.differing);
                    account.unconfirmed = std::mem::take(&mut reading.unconfirmed);
                    self.findings.push_back(Ok(Finding::Read(account)));
                }
                Stage::Deleting(key, erased) if self.listing.answered.is_subset(erased) => {
                    let key = key.clone();
                    if erased.len() < 2 && !self.listing.silent.is_empty() {
                        return self.finish(Err(AdminError::DeletionUnsafe(key)), net);
                    }
                    match self.erasure.deadline() {
                        Some(deadline) if now < deadline => return,
                        Some(_) => return self.finish(Err(AdminError::ArchiveNotErased(key)), net),
                        None => {}
                    }
                    let holders = &self.listing.takes[&key].manifest.holders;
                    let pending = holders.difference(erased).copied().collect();
                    if !self.archive.is_elsewhere(&key, &self.listing) {
                        self.findings.push_back(Ok(Finding::Deleted { key, pending }));
                    }
                }
                _ => return,
            }
            self.begin_next_take(now, net);
        }
    }

    /// Hands on the frames that are ready, and asks for more. Returns whether the take is done.
    fn read(
        reading: &mut Reading,
        connections: &[Connection],
        findings: &mut VecDeque<Result<Finding, AdminError>>,
        net: &mut dyn Net,
    ) -> bool {
        let conn_of =
            |relay| connections.iter().find(|connection| connection.relay == Some(relay))?.conn;
        loop {
            for (conn, read) in reading.requests(conn_of) {
                read.send(conn, net);
            }
            if !reading.is_first_known() || !findings.is_empty() {
                return reading.is_done();
            }
            findings.extend(reading.pop().map(Ok));
        }
    }

    fn begin_next_take(&mut self, now: Time, net: &mut dyn Net) {
        let Some(copies) = self.queue.pop_front() else {
            let mut deleted =
                self.listing.takes.keys().filter(|_| self.request.task == Task::Delete);
            let left = deleted.find(|key| self.archive.is_elsewhere(key, &self.listing)).cloned();
            return self.finish(left.map(AdminError::ArchivedElsewhere).map_or(Ok(()), Err), net);
        };
        self.connections.iter_mut().for_each(|connection| connection.heard = now);
        if self.request.task == Task::Delete {
            if !self.listing.may_delete() {
                return self.finish(Err(AdminError::DeletionUnsafe(copies.manifest.key())), net);
            }
            for conn in self.connections.iter().filter_map(|connection| connection.conn) {
                RecorderMessage::Delete { manifest: copies.manifest.clone() }.send(conn, net);
            }
            let has_archive = match self.listing.archive {
                // Relays may have been started without the archive that they moved frames to.
                ArchiveAnswer::NotAsked => copies.manifest.archived.may_have_frames(),
                _ => !self.archive.is_mirror(),
            };
            self.erasure = Erasure::new(now, has_archive);
            self.stage = Stage::Deleting(copies.manifest.key(), BTreeSet::new());
        } else {
            self.findings.push_back(Ok(Finding::Take(copies.manifest.clone())));
            // Any camera could have saved other frames to a relay from before takes had owners.
            let is_unowned = copies.manifest.owner.claim().is_none_or(|it| it.has_unowned_copies);
            let every_copy = self.request.task == Task::Verify
                || is_unowned
                || self.listing.doubtful.contains(&copies.manifest.key());
            let has_archive = match self.listing.archive {
                ArchiveAnswer::NotAsked => !copies.manifest.archived.is_empty(),
                answer => answer == ArchiveAnswer::Listed,
            };
            // The last connection is the one that has just listed the archive.
            let skipped =
                self.connections.len().saturating_sub(if has_archive { GATEWAYS } else { 0 });
            let gateways = self.connections[skipped..]
                .iter()
                .filter_map(|connection| connection.relay)
                .collect();
            let mut reading = Reading::new(copies, every_copy, gateways);
            reading.keeps_unconfirmed = self.request.task != Task::Fetch;
            self.stage = Stage::Reading(Box::new(reading));
        }
    }

    fn finish(&mut self, outcome: Result<(), AdminError>, net: &mut dyn Net) {
        self.drop_connections(net, |_, _| true);
        self.stage = Stage::Done;
        self.findings.extend(outcome.err().map(Err));
    }
}

impl Stage {
    /// Whether an answer is awaited on this connection.
    fn awaits(&self, connection: &Connection) -> bool {
        match (self, connection.relay) {
            (Self::Reading(reading), Some(relay)) => reading.awaits(relay),
            (Self::Deleting(_, erased), Some(relay)) => !erased.contains(&relay),
            (_, relay) => relay.is_none(),
        }
    }
}

impl Machine for AdminClient {
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        let Some(at) = self.connections.iter().position(|connection| connection.conn == Some(conn))
        else {
            return;
        };
        let connection = &mut self.connections[at];
        match event {
            // A relay that is still reading its disk hangs up, and is dialled again.
            Event::Closed if connection.relay.is_none() && connection.hang_ups < MAX_HANG_UPS => {
                *connection = connection.after_hang_up()
            }
            Event::Closed => {
                self.drop_connections(net, |_, connection| connection.conn == Some(conn))
            }
            Event::Message(Message::Refused(refusal)) => self.on_refused(at, refusal, net),
            Event::Message(Message::Recording(note)) => {
                connection.has_spoken = true;
                // A relay that cannot sync a tombstone must not hold the deletion up by talking.
                if !matches!(self.stage, Stage::Deleting(..)) {
                    connection.heard = now;
                }
                self.on_message(now, at, *note, net);
            }
            Event::Message(Message::Piece(piece)) => {
                connection.heard = now;
                let (Stage::Reading(reading), Some(relay)) = (&mut self.stage, connection.relay)
                else {
                    return;
                };
                match connection.arrival.as_mut().map(|arrival| arrival.add(&piece)) {
                    Some(Ok(Some(whole))) => reading.on_answer(relay, whole.frame, Some(whole)),
                    Some(Err(_)) => {
                        self.drop_connections(net, |_, connection| connection.conn == Some(conn))
                    }
                    Some(Ok(None)) | None => return,
                }
            }
            _ => return,
        }
        self.advance(now, net);
    }

    fn wake(&mut self, now: Time, net: &mut dyn Net) {
        if now < self.deadline() {
            return;
        }
        self.next_tick = now + TICK;
        for connection in &mut self.connections {
            if !self.stage.awaits(connection) {
                connection.heard = now;
            } else if connection.conn.is_none() {
                let conn = net.dial(connection.address);
                connection.conn = Some(conn);
                let Request { token, call, .. } = &self.request;
                RecorderMessage::Hello(RecorderHello::new(
                    token.clone(),
                    Right::Read,
                    call.clone(),
                ))
                .send(conn, net);
                let members = matches!(self.stage, Stage::Entering);
                RecorderMessage::List { call: call.clone(), members, known: self.known }
                    .send(conn, net);
            }
        }
        self.drop_connections(net, |_, connection| now - connection.heard > TIMEOUT);
        self.advance(now, net);
    }

    fn deadline(&self) -> Time {
        if matches!(self.stage, Stage::Done) { Time::NEVER } else { self.next_tick }
    }
}
