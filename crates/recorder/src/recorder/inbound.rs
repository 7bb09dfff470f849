//! Serves those who dial a recorder: cameras, other recorders and operators.

use std::collections::BTreeSet;

use panorelay_proto::access::{Right, ViewerId};
use panorelay_proto::call::CallName;
use panorelay_proto::machine::{ConnId, Event, Net};
use panorelay_proto::recording::{Archived, Key, Levels, Manifest, RecorderHello, RecorderMessage};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Message, Piece, Reason, Refusal, VERSION, misbehaved};

use super::Recorder;
use crate::arrival::Arrival;
use crate::params::params;
use crate::{ArchiveMode, ArchiveRequest};

/// Enough for every relay of the largest cluster and the cameras of a full relay.
const MAX_INBOUNDS: usize = 4096;
/// About a gigabyte of manifests. Beyond it a relay takes no new camera.
const MAX_TAKES: usize = 1 << 19;
/// Twice what a reader keeps under way.
const MAX_READS: usize = 2 * crate::reading::READ_WINDOW;

/// One connection that somebody else opened.
#[derive(Debug, Default)]
pub(super) struct Inbound {
    since: Time,
    /// Whether it has said anything since the last heartbeat.
    spoke: bool,
    hello: Option<RecorderHello>,
    /// The latest right that it proved. It stays good, so that a token may expire in mid-read.
    granted: Option<(Right, CallName)>,
    follows: BTreeSet<Key>,
    /// The frame that it is sending.
    offer: Option<(Key, Arrival)>,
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

impl Recorder {
    pub(super) fn on_inbound(&mut self, now: Time, conn: ConnId, event: Event, net: &mut dyn Net) {
        if matches!(event, Event::Opened) && self.inbounds.len() >= MAX_INBOUNDS {
            self.close_oldest_unauthenticated(net);
        }
        match event {
            Event::Opened if self.loaded && self.inbounds.len() < MAX_INBOUNDS => {
                self.inbounds.insert(conn, Inbound { since: now, ..Inbound::default() });
            }
            Event::Opened => net.close(conn),
            Event::Closed => self.forget_inbound(conn),
            Event::Message(message) if self.inbounds.contains_key(&conn) => {
                self.inbound(conn).spoke = true;
                if let Err(refusal) = self.serve(now, conn, message, net) {
                    net.send(conn, Message::Refused(refusal));
                    net.close(conn);
                    self.forget_inbound(conn);
                }
            }
            Event::Message(_) | Event::Datagram(_) => {}
        }
    }

    /// The one that has waited longest goes, so a flood cannot keep out those who greet at once.
    fn close_oldest_unauthenticated(&mut self, net: &mut dyn Net) {
        if let Some((&conn, _)) =
            self.inbounds.iter().find(|(_, inbound)| inbound.granted.is_none())
        {
            net.close(conn);
            self.forget_inbound(conn);
        }
    }

    /// Shows cameras, recorders and waiting readers that it is alive, and closes connections that
    /// have shown no right.
    pub(super) fn tend_inbounds(&mut self, now: Time, net: &mut dyn Net) {
        let mut unauthenticated = Vec::new();
        for (&conn, inbound) in &mut self.inbounds {
            let listens = match inbound.granted {
                // A relay that can speak and not hear must not pass for a copy.
                Some((Right::Peer, _)) => std::mem::take(&mut inbound.spoke),
                Some((Right::Publish, _)) => true,
                _ => {
                    self.outbox.is_pacing(conn)
                        || self.outbox.owed(conn) > 0 && self.archiver.mode == ArchiveMode::Durable
                        || self.listings.has(conn)
                }
            };
            if listens {
                RecorderMessage::Alive { refusal: self.commit.refusal() }.send(conn, net);
            } else if inbound.granted.is_none() && now - inbound.since > params().hello_timeout {
                unauthenticated.push(conn);
            }
        }
        for conn in unauthenticated {
            net.close(conn);
            self.forget_inbound(conn);
        }
    }

    /// Tells a take's followers whatever has changed since they were last told.
    pub(super) fn report(&mut self, now: Time, key: &Key, net: &mut dyn Net) {
        let Some(take) = self.takes.get_mut(key) else { return };
        let reports = self.capacity * params().report_share;
        let mut followers = std::mem::take(&mut take.followers);
        for (&conn, told) in &mut followers {
            if std::mem::replace(&mut told.version, take.version) != take.version {
                RecorderMessage::Manifest { manifest: take.manifest.clone() }.send(conn, net);
            }
            let status = take.status(self.me, conn, told.confirmed, self.is_late);
            told.is_owed = told.status.as_ref() != Some(&status);
            if told.is_owed && now >= told.next_at {
                let turn = reports.time_for(status.likely_bytes() * self.inbounds.len());
                (told.is_owed, told.next_at) =
                    (false, now + turn.min(params().max_report_interval));
                told.status = Some(status.clone());
                RecorderMessage::Status(status).send(conn, net);
            }
        }
        take.followers = followers;
    }

    fn forget_inbound(&mut self, conn: ConnId) {
        self.outbox.forget(conn);
        self.listings.forget(conn);
        for key in self.inbounds.remove(&conn).into_iter().flat_map(|inbound| inbound.follows) {
            if let Some(take) = self.takes.get_mut(&key) {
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
            Message::Recording(note) => *note,
            Message::Piece(piece) => return self.on_offered(now, conn, &piece, net),
            Message::OtherVersion { version } => return Err(other_version(version)),
            _ => return Err(misbehaved("this port serves recordings only")),
        };
        match message {
            RecorderMessage::Hello(hello @ RecorderHello { version: VERSION, right, .. }) => {
                let call = hello.call.clone().unwrap_or_else(any_call);
                self.inbound(conn).hello = Some(hello);
                self.authorise(conn, right, &call)?;
            }
            RecorderMessage::Hello(hello) => return Err(other_version(hello.version)),
            RecorderMessage::Save { manifest, from, levels } => {
                self.on_save(now, conn, manifest, from, levels)?
            }
            RecorderMessage::Decided { start, end } => {
                self.revise_levels(now, conn, |levels| levels.extend(start, end))
            }
            RecorderMessage::Confirm { serial } => self.on_confirm(conn, serial),
            RecorderMessage::Manifest { manifest } => {
                self.authorise(conn, Right::Peer, &any_call())?;
                self.follow(now, conn, &manifest)?;
                self.peers.in_touch = true;
            }
            RecorderMessage::Delete { manifest } => {
                self.authorise(conn, Right::Administer, &manifest.call)?;
                let archived = Archived::default();
                self.follow(now, conn, &Manifest { deleted: true, archived, ..manifest })?;
            }
            RecorderMessage::Frame { key, units } => {
                self.authorise(conn, Right::Peer, &any_call())?;
                let take = self.takes.get(&key).ok_or(misbehaved("a frame before its manifest"))?;
                self.inbound(conn).offer = Some((key, Arrival::new(&take.manifest.take, units)));
            }
            RecorderMessage::Alive { .. } => {}
            RecorderMessage::List { call, members } => {
                self.authorise(conn, Right::Read, call.as_ref().unwrap_or(&any_call()))?;
                self.begin_listing(conn, call, members)?;
            }
            RecorderMessage::Read { key, frame, archived } => {
                self.on_read(conn, (key, frame), archived, net)?
            }
            _ => return Err(misbehaved("that is an answer, not a request")),
        }
        Ok(())
    }

    fn authorise(&mut self, conn: ConnId, right: Right, call: &CallName) -> Result<(), Refusal> {
        let wanted = Some((right, call.clone()));
        if self.inbound(conn).granted != wanted {
            self.check(conn, right, call)?;
            self.inbound(conn).granted = wanted;
        }
        Ok(())
    }

    /// A camera's ticket stands in for its token.
    pub(super) fn check(&self, conn: ConnId, right: Right, call: &CallName) -> Result<(), Refusal> {
        let hello = self.inbounds.get(&conn).and_then(|inbound| inbound.hello.as_ref());
        let RecorderHello { token, ticket, .. } = hello.ok_or(misbehaved("say hello first"))?;
        let keys = &*self.authority;
        let bearer = || ticket.as_ref().and_then(|ticket| ticket.check(keys, call, token));
        let stands_in = || right == Right::Publish && bearer() == Some(ViewerId::CAMERA);
        match keys.check(token, call, right) {
            Err(why) if !stands_in() => Err(Refusal::new(Reason::Denied, why)),
            _ => Ok(()),
        }
    }

    fn follow(&mut self, now: Time, conn: ConnId, manifest: &Manifest) -> Result<(), Refusal> {
        valid(manifest)?;
        self.inbound(conn).follows.insert(manifest.key());
        self.learn(now, manifest).followers.entry(conn).or_default();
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
        self.authorise(conn, Right::Publish, &manifest.call)?;
        let key = manifest.key();
        if manifest.deleted || self.inbound(conn).follows.first().is_some_and(|first| *first != key)
        {
            return Err(misbehaved("a camera saves one take, and deletes none"));
        }
        if self.takes.len() >= MAX_TAKES && !self.takes.contains_key(&key) {
            return Err(Refusal::new(Reason::Full, "the relay knows of too many takes"));
        }
        // Relays say for themselves whether they are holders, and what the archive has.
        let (holders, archived) = Default::default();
        self.follow(now, conn, &Manifest { holders, archived, ..manifest })?;
        self.takes.get_mut(&key).expect("it is followed").attach_camera(now, conn, from);
        if !levels.is_valid() {
            return Err(misbehaved("those levels are not valid"));
        }
        self.revise_levels(now, conn, |known| *known = levels);
        Ok(())
    }

    /// Writes the frames that were waiting for the camera to decide their level.
    fn revise_levels(&mut self, now: Time, conn: ConnId, revise: impl FnOnce(&mut Levels)) {
        let Some(key) = self.inbound(conn).follows.first().cloned() else { return };
        let frames = self.takes.get_mut(&key).map(|take| take.revise_levels(conn, revise));
        for frame in frames.into_iter().flatten() {
            self.write(now, &key, frame);
        }
    }

    /// The answer goes with the next report.
    fn on_confirm(&mut self, conn: ConnId, serial: u32) {
        for key in &self.inbounds[&conn].follows {
            if let Some(follower) =
                self.takes.get_mut(key).and_then(|it| it.followers.get_mut(&conn))
            {
                follower.confirmed = serial;
                self.active.insert(key.clone());
            }
        }
    }

    fn on_offered(
        &mut self,
        now: Time,
        conn: ConnId,
        piece: &Piece,
        net: &mut dyn Net,
    ) -> Result<(), Refusal> {
        let offer = self.inbound(conn).offer.as_mut();
        let (key, arrival) = offer.ok_or(misbehaved("a piece outside any frame"))?;
        if let Some(whole) = arrival.add(piece).map_err(misbehaved)? {
            let (key, frame) = (key.clone(), whole.frame);
            if !self.write(now, &key, whole) {
                RecorderMessage::Missing { key, frame }.send(conn, net);
            }
        }
        Ok(())
    }

    fn on_read(
        &mut self,
        conn: ConnId,
        (key, frame): (Key, Frame),
        archived: bool,
        net: &mut dyn Net,
    ) -> Result<(), Refusal> {
        self.authorise(conn, Right::Read, &key.call)?;
        if self.outbox.owed(conn) >= MAX_READS {
            return Err(misbehaved("too many reads at once"));
        }
        let take = self.takes.get(&key);
        let is_deleted = take.is_some_and(|take| take.manifest.deleted);
        match take {
            _ if archived && !is_deleted && self.archiver.mode == ArchiveMode::Durable => {
                if self.outbox.order(conn, (&key, frame), 0).is_some() {
                    self.archiver.requests.push(ArchiveRequest::Read(key, frame));
                }
            }
            Some(take) if !archived && take.held.contains(frame) => {
                self.requests.extend(self.outbox.order(conn, (&key, frame), take.frame_bytes));
            }
            _ => RecorderMessage::Missing { key, frame }.send(conn, net),
        }
        Ok(())
    }
}
