//! Reading one take: asks its holders for a window of frames, and hands them on in order.
//!
//! A camera can send its homes different frames under one number. So one copy of a frame is read, and
//! every other is compared with it by its digest.

use std::collections::BTreeMap;

use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{
    ArchiveAnswer, CameraId, FrameDigest, FrameSet, Key, RecordedFrame, RecorderMessage,
};
use panorelay_proto::unit::{Frame, Header, MAX_CHAIN_FRAMES, Tracks};

use crate::listing::Found;
use crate::{ArchivedTakes, Copies, Finding, Listing, Task};

/// The most frames under way at once, and their most bytes: 64 frames at 60 Mbit/s.
pub(super) const READ_WINDOW: usize = 64;
const READ_WINDOW_BYTES: usize = 16 << 20;
/// While a call runs, a manifest can be newer than a holder's answer. This many saved frames beyond
/// the last that any holder listed are requested all the same.
const OVERTAKEN_FRAMES: Frame = 512;

/// Where a frame can be asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Source {
    relay: RelayId,
    /// Whether the relay is to read it from the archive.
    archived: bool,
}

/// One frame that is under way.
#[derive(Debug, Default)]
struct PendingFrame {
    /// The sources not yet asked. The last is tried first.
    untried: Vec<Source>,
    asked: Vec<Source>,
    found: Option<RecordedFrame>,
    copies: usize,
    /// Whether any of them is from a source that is sure of it.
    is_sure: bool,
    digests: Vec<FrameDigest>,
    /// The sources that have sent a digest, and can still be asked for the frame.
    spare: Vec<Source>,
}

/// The reading of one take, with a sliding window of requests.
#[derive(Debug)]
pub(super) struct Reading {
    pub key: Key,
    pub copies: Copies,
    /// Whether every replica is sent whole and counted, as `recording verify` does.
    every_copy: bool,
    /// Whether unconfirmed frames are handed on.
    pub keeps_unconfirmed: bool,
    /// The relays through which the archive is read. The last is always tried first, so its cache stays warm.
    gateways: Vec<RelayId>,
    to_read: FrameSet,
    next: Frame,
    window: BTreeMap<Frame, PendingFrame>,
    /// For recent frames, which units have their whole chain.
    decodable: BTreeMap<Frame, Tracks>,
    /// The frames handed on that can be decoded.
    pub present: FrameSet,
    /// The frames of which two equal replicas were seen.
    pub twice: FrameSet,
    /// The frames of which two replicas were seen that differ.
    pub differing: FrameSet,
    /// The frames of which just one copy was seen, and that one's relay is not sure of it.
    pub unconfirmed: FrameSet,
}

impl Reading {
    pub fn new(copies: Copies, every_copy: bool, mut gateways: Vec<RelayId>) -> Self {
        // A relay of an earlier release reads what is under the number, whichever camera is named. The
        // last gateway is none, if it has listed a take that is kept apart.
        if copies.rivals.iter().any(|rival| rival.under_number.is_some()) {
            let is_apart = copies.is_in_archive && copies.under_number.is_none();
            gateways = Vec::from_iter(gateways.pop().filter(|_| is_apart));
        }
        let (mut to_read, twice) = copies.once_and_twice();
        // The manifest may be from before the damage, and know of none of them.
        let manifest = &copies.manifest;
        let end = if manifest.is_closed() { manifest.settled } else { Frame::MAX };
        for frames in copies.unconfirmed.values() {
            to_read.add(&frames.common(&manifest.saved));
            to_read.add(&frames.since(manifest.saved.end()).before(end));
        }
        let overtaken = to_read.end()..to_read.end().saturating_add(OVERTAKEN_FRAMES);
        to_read.add(&copies.manifest.saved.common(&overtaken.into()));
        Self {
            key: copies.manifest.key(),
            copies,
            every_copy,
            keeps_unconfirmed: false,
            gateways,
            to_read,
            next: 0,
            window: BTreeMap::new(),
            decodable: BTreeMap::new(),
            present: FrameSet::default(),
            twice: if every_copy { FrameSet::default() } else { twice },
            differing: FrameSet::default(),
            unconfirmed: FrameSet::default(),
        }
    }

    pub fn is_done(&self) -> bool {
        self.window.is_empty() && self.to_read.next_from(self.next).is_none()
    }

    /// Whether an answer from this relay is awaited.
    pub fn awaits(&self, relay: RelayId) -> bool {
        self.window.values().any(|wanted| wanted.asked.iter().any(|it| it.relay == relay))
    }

    /// The reads to send now, to the relays that still have a connection.
    pub fn requests(
        &mut self,
        conn_of: impl Fn(RelayId) -> Option<ConnId>,
    ) -> Vec<(ConnId, RecorderMessage)> {
        let fit = READ_WINDOW_BYTES / self.copies.manifest.frame_bytes().max(1);
        while self.window.len() < fit.clamp(2, READ_WINDOW)
            && let Some(frame) = self.to_read.next_from(self.next)
        {
            self.next = frame + 1;
            let untried = self.sources_of(frame);
            self.window.insert(frame, PendingFrame { untried, ..PendingFrame::default() });
        }
        let mut requests = Vec::new();
        for (&frame, wanted) in &mut self.window {
            wanted.asked.retain(|source| conn_of(source.relay).is_some());
            loop {
                let is_lacking = wanted.asked.is_empty() && wanted.found.is_none();
                let awaits_archive = wanted.asked.iter().any(|source| source.archived);
                let is_next = |it: &mut Source| is_lacking || !awaits_archive && !it.archived;
                let spare = wanted.spare.pop_if(|_| is_lacking);
                let Some(source) = spare.or_else(|| wanted.untried.pop_if(is_next)) else { break };
                if let Some(conn) = conn_of(source.relay) {
                    wanted.asked.push(source);
                    let (key, archived) = (self.key.clone(), source.archived);
                    let digest = !is_lacking && !self.every_copy;
                    let apart = self.copies.apart(frame).filter(|_| archived);
                    requests.push((
                        conn,
                        RecorderMessage::Read { key, frame, archived, apart, digest },
                    ));
                }
            }
        }
        requests
    }

    /// A relay's answer: the frame, or that it has none.
    pub fn on_answer(&mut self, relay: RelayId, frame: Frame, answer: Option<RecordedFrame>) {
        let Some(wanted) = self.window.get_mut(&frame) else { return };
        if let Some(at) = wanted.asked.iter().position(|asked| asked.relay == relay) {
            let source = wanted.asked.remove(at);
            if let Some(copy) = answer {
                let first = wanted.found.get_or_insert_with(|| copy.clone());
                let is_mirrored = source.archived && self.copies.mirrored.contains(frame);
                wanted.copies += usize::from(*first == copy && !is_mirrored);
                let unconfirmed = self.copies.unconfirmed.get(&relay);
                let is_sure = source.archived || !unconfirmed.is_some_and(|it| it.contains(frame));
                if *first != copy {
                    self.differing.insert(frame);
                    if is_sure && !wanted.is_sure {
                        (*first, wanted.copies) = (copy, usize::from(!is_mirrored));
                    }
                }
                wanted.is_sure |= is_sure;
                if source.archived && !is_mirrored {
                    // The archive is as good as two holders, who may have dropped theirs.
                    wanted.copies += 1;
                    let held =
                        |relay| self.copies.held.get(&relay).is_some_and(|it| it.contains(frame));
                    wanted.untried.retain(|it| !it.archived && held(it.relay));
                }
            }
        }
    }

    /// A relay's answer, if it was asked for no more than a digest.
    pub fn on_digest(&mut self, relay: RelayId, frame: Frame, digest: FrameDigest) {
        let Some(wanted) = self.window.get_mut(&frame) else { return };
        if let Some(at) = wanted.asked.iter().position(|asked| asked.relay == relay) {
            let source = wanted.asked.remove(at);
            // A relay that never sends the frame must not be asked for ever.
            if wanted.digests.len() < self.copies.held.len() + self.copies.manifest.holders.len() {
                wanted.spare.push(source);
            }
            wanted.digests.push(digest);
        }
    }

    /// Whether, after [`Self::requests`], the oldest frame under way has been found or given up.
    pub fn is_first_known(&self) -> bool {
        self.window.first_key_value().is_some_and(|(_, wanted)| wanted.asked.is_empty())
    }

    /// Ends the wait for the oldest frame. Returns it, if it was found.
    pub fn pop(&mut self) -> Option<Finding> {
        let (number, PendingFrame { found, copies, is_sure, digests, .. }) =
            self.window.pop_first()?;
        let own = found.as_ref().filter(|_| !digests.is_empty()).map(RecordedFrame::digest);
        if own.is_some_and(|own| digests.iter().any(|other| *other != own)) {
            self.differing.insert(number);
        }
        if copies >= 2 {
            self.twice.insert(number);
        } else if found.is_some() && !is_sure {
            self.unconfirmed.insert(number);
            if !self.keeps_unconfirmed {
                return None;
            }
        }
        found.map(|frame| Finding::Frame { decodable: self.follow_chains(&frame), frame })
    }

    /// A holder may drop a frame at any time, so the archive is the last resort for each. For a frame
    /// that it should have, it is the first, since its copy must be compared too.
    fn sources_of(&self, frame: Frame) -> Vec<Source> {
        let archive = self.gateways.iter().map(|&relay| Source { relay, archived: true });
        let holders =
            self.holders_of(frame).into_iter().map(|relay| Source { relay, archived: false });
        if self.copies.manifest.archived.frames.contains(frame) {
            holders.chain(archive).collect()
        } else {
            archive.chain(holders).collect()
        }
    }

    /// Holders take turns, so that each carries a share of the read.
    fn holders_of(&self, frame: Frame) -> Vec<RelayId> {
        let held = &self.copies.held;
        let claims = held.iter().filter(|(_, frames)| frames.contains(frame));
        let mut holders: Vec<_> = claims.map(|(&relay, _)| relay).collect();
        if holders.is_empty() {
            let named = &self.copies.manifest.holders;
            holders.extend(named);
            holders.extend(self.copies.unconfirmed.keys().filter(|it| !named.contains(it)));
            holders.retain(|&relay| !self.copies.has_rival_on(relay));
        }
        let turn = frame as usize % holders.len().max(1);
        holders.rotate_left(turn);
        holders
    }

    /// Whether every unit of a frame has its whole chain, among the frames handed on so far.
    fn follow_chains(&mut self, RecordedFrame { frame, units }: &RecordedFrame) -> bool {
        let mut is_whole = true;
        for Header { track, frame, parent, .. } in units.iter().map(|unit| unit.header) {
            let has = |parent| self.decodable.get(&parent).is_some_and(|it| it.contains(track));
            if parent.is_none_or(has) {
                self.decodable.entry(frame).or_default().insert(track);
            } else {
                is_whole = false;
            }
        }
        if is_whole {
            self.present.insert(*frame);
        }
        self.decodable = self.decodable.split_off(&frame.saturating_sub(MAX_CHAIN_FRAMES));
        is_whole
    }
}

/// Lists or reads the takes that the archive has listed, with no relay. `read` gets one frame from
/// the archive. It stops at the first error of `emit`.
pub fn read_archive_alone<E>(
    ArchivedTakes { manifests, damaged }: ArchivedTakes,
    (task, camera): (Task, Option<CameraId>),
    mut read: impl FnMut(&Key, Option<CameraId>, Frame) -> Option<RecordedFrame>,
    mut emit: impl FnMut(Finding) -> Result<(), E>,
) -> Result<(), E> {
    let mut listing = Listing { damaged, archive: ArchiveAnswer::Listed, ..Listing::default() };
    for manifest in manifests {
        let (held, unconfirmed, has_tail) = Default::default();
        listing.add(RelayId(0), Found { manifest, held, unconfirmed, has_tail, in_archive: true });
    }
    if task == Task::Delete {
        listing.adopt_damaged();
    } else if let Some(camera) = camera {
        listing.choose(camera);
    }
    emit(Finding::Listed(listing.clone()))?;
    for copies in listing.kept().filter(|_| !matches!(task, Task::List | Task::Delete)) {
        emit(Finding::Take(copies.manifest.clone()))?;
        let mut reading = Reading::new(copies.clone(), false, Vec::new());
        for number in copies.manifest.archived.frames.iter() {
            if let Some(frame) = read(&reading.key, copies.apart(number), number) {
                emit(Finding::Frame { decodable: reading.follow_chains(&frame), frame })?;
            }
        }
        emit(Finding::Read(listing.account(copies, reading.present, &reading.twice)))?;
    }
    Ok(())
}
