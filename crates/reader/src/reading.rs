//! Reading one take: asks its holders for a window of frames, and hands them on in order.
//!
//! A camera can send its homes different frames under one number. So one copy of a frame is read, and
//! every other is compared with it by its digest.

use std::collections::BTreeMap;

use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameDigest, FrameSet, Key, RecordedFrame, RecorderMessage};
use panorelay_proto::unit::Frame;
use panorelay_recorder::READ_WINDOW;

use crate::account::Account;
use crate::chains::Chains;
use crate::links::Links;
use crate::listing::{Copies, Listing};
use crate::request::{Finding, Request, Task};

/// The most bytes of frames that are under way at once: 64 frames at 60 Mbit/s.
const READ_WINDOW_BYTES: usize = 16 << 20;

/// What a read has come to.
#[allow(clippy::large_enum_variant, reason = "it is never stored")]
pub(crate) enum Progress {
    /// The wait for the next frame is over, and it may have been found.
    Frame(Option<Finding>),
    /// The next saved frame is not where it was said to be. Unless the read is redirected, it goes on
    /// without that frame.
    Lacking,
    Done,
}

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
pub(crate) struct Reading {
    pub key: Key,
    pub copies: Copies,
    /// Whether every replica is sent whole and counted, as `recording verify` does.
    every_copy: bool,
    /// Whether unconfirmed frames are handed on.
    keeps_unconfirmed: bool,
    /// Whether it goes on without a saved frame, rather than wait for a relay that may be only slow.
    is_partial: bool,
    /// The relays through which the archive is read. The last is always tried first, so its cache stays warm.
    gateways: Vec<RelayId>,
    to_read: FrameSet,
    window: BTreeMap<Frame, PendingFrame>,
    /// The frames below this have been handed on or given up.
    first_open: Frame,
    /// The last saved frame that was [`Progress::Lacking`].
    sought: Option<Frame>,
    chains: Chains,
    /// The frames of which two equal replicas were seen.
    twice: FrameSet,
    /// The frames of which two replicas were seen that differ.
    differing: FrameSet,
    /// The frames of which just one copy was seen, and that one's relay is not sure of it.
    unconfirmed: FrameSet,
}

impl Reading {
    pub fn new(mut copies: Copies, request: &Request, gateways: Vec<RelayId>) -> Self {
        let (task, wanted) = (request.task, FrameSet::from(request.frames.clone()));
        let to_read = readable(&copies).common(&wanted);
        copies.manifest.saved = copies.manifest.saved.common(&wanted);
        // Any camera could have saved other frames to a take that names none.
        let every_copy =
            task == Task::Verify || copies.is_doubtful || copies.manifest.camera.is_none();
        Self {
            key: copies.manifest.key(),
            every_copy,
            keeps_unconfirmed: matches!(task, Task::FetchUnconfirmed | Task::Verify),
            is_partial: task.is_partial(),
            gateways,
            to_read,
            window: BTreeMap::new(),
            first_open: 0,
            sought: None,
            chains: Chains::default(),
            twice: if every_copy { FrameSet::default() } else { copies.once_and_twice().1 },
            differing: FrameSet::default(),
            unconfirmed: FrameSet::default(),
            copies,
        }
    }

    /// Looks for the rest of the take where a later listing has it. What is owed stays as it was.
    pub fn redirect(&mut self, copies: Copies, gateways: Vec<RelayId>) {
        let mut manifest = self.copies.manifest.clone();
        manifest.archived.merge(&copies.manifest.archived);
        manifest.deleted |= copies.manifest.deleted;
        self.to_read = readable(&copies).common(&self.to_read.union(&manifest.saved));
        if !self.every_copy {
            self.twice.add(&copies.once_and_twice().1);
        }
        (self.copies, self.gateways) = (Copies { manifest, ..copies }, gateways);
        self.window.clear();
    }

    /// What has become of each frame.
    pub fn account(self, listing: &Listing) -> Account {
        let mut account = listing.account(&self.copies, self.chains.present, &self.twice);
        account.differing.add(&self.differing);
        Account { unconfirmed: self.unconfirmed, ..account }
    }

    /// Whether an answer from this relay is awaited.
    pub fn awaits(&self, relay: RelayId) -> bool {
        self.window.values().any(|wanted| wanted.asked.iter().any(|it| it.relay == relay))
    }

    /// Asks for more frames, and hands on the oldest if the caller `has_room`. None if it has to wait.
    pub fn poll(&mut self, links: &Links, has_room: bool, net: &mut dyn Net) -> Option<Progress> {
        self.ask(links, net);
        let first = self.window.first_key_value();
        if !has_room || first.is_some_and(|(_, wanted)| !wanted.asked.is_empty()) {
            return None;
        }
        let lacking = self.copies.manifest.saved.next_from(self.first_open).filter(|&owed| {
            first.is_none_or(|(&frame, it)| frame > owed || frame == owed && it.found.is_none())
        });
        // Unless a relay may yet answer, one search in vain is enough. Otherwise a take with many
        // gaps would be looked up at each.
        let is_new_gap = self.sought.is_none_or(|it| self.chains.present.contains(it));
        if lacking.is_some() && (is_new_gap || !self.is_partial && links.can_retry()) {
            // An answer that is under way must not be taken for one to a later request.
            let is_quiet = self.window.values().all(|wanted| wanted.asked.is_empty());
            return is_quiet.then(|| {
                self.sought = lacking;
                Progress::Lacking
            });
        }
        Some(match self.window.pop_first() {
            Some((frame, wanted)) => Progress::Frame(self.conclude(frame, wanted)),
            None => Progress::Done,
        })
    }

    /// Asks for as many frames as its window has room for.
    pub fn ask(&mut self, links: &Links, net: &mut dyn Net) {
        self.fill_window();
        self.send_requests(links, net);
    }

    /// Waits no longer for the relays that have no connection. A new one would not bring their answers.
    pub fn forget_lost_requests(&mut self, links: &Links) {
        for wanted in self.window.values_mut() {
            wanted.asked.retain(|source| links.conn_of(source.relay).is_some());
        }
    }

    fn fill_window(&mut self) {
        let fit = READ_WINDOW_BYTES / self.copies.manifest.frame_bytes().max(1);
        while self.window.len() < fit.clamp(2, READ_WINDOW) {
            let next = self.window.last_key_value().map_or(self.first_open, |(last, _)| last + 1);
            let Some(frame) = self.to_read.next_from(next) else { break };
            let untried = self.sources_of(frame);
            self.window.insert(frame, PendingFrame { untried, ..PendingFrame::default() });
        }
    }

    /// Sends the reads that are due, to the relays that still have a connection.
    fn send_requests(&mut self, links: &Links, net: &mut dyn Net) {
        self.forget_lost_requests(links);
        for (&frame, wanted) in &mut self.window {
            loop {
                let is_lacking = wanted.asked.is_empty() && wanted.found.is_none();
                let awaits_archive = wanted.asked.iter().any(|source| source.archived);
                let is_next = |it: &mut Source| is_lacking || !awaits_archive && !it.archived;
                let spare = wanted.spare.pop_if(|_| is_lacking);
                let Some(source) = spare.or_else(|| wanted.untried.pop_if(is_next)) else { break };
                if let Some(conn) = links.conn_of(source.relay) {
                    wanted.asked.push(source);
                    let (key, archived) = (self.key.clone(), source.archived);
                    let digest = !is_lacking && !self.every_copy;
                    RecorderMessage::Read { key, frame, archived, digest }.send(conn, net);
                }
            }
        }
    }

    /// A relay's answer: the frame, or that it has none.
    pub fn on_answer(&mut self, relay: RelayId, frame: Frame, answer: Option<RecordedFrame>) {
        let Some(wanted) = self.window.get_mut(&frame) else { return };
        if let Some(at) = wanted.asked.iter().position(|asked| asked.relay == relay) {
            let source = wanted.asked.remove(at);
            if let Some(copy) = answer {
                let first = wanted.found.get_or_insert_with(|| copy.clone());
                let is_mirrored = source.archived && self.copies.is_mirrored;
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
            if wanted.digests.len() < self.copies.held.len() + self.copies.unconfirmed.len() {
                wanted.spare.push(source);
            }
            wanted.digests.push(digest);
        }
    }

    /// Ends the wait for the oldest frame. Returns it, if it was found.
    fn conclude(&mut self, number: Frame, wanted: PendingFrame) -> Option<Finding> {
        let PendingFrame { found, copies, is_sure, digests, .. } = wanted;
        self.first_open = number + 1;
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
        found.map(|whole| self.chains.follow(whole, &self.copies.manifest))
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
        let claiming = |claims: &BTreeMap<RelayId, FrameSet>| {
            Vec::from_iter(claims.iter().filter(|(_, it)| it.contains(frame)).map(|(&it, _)| it))
        };
        let mut holders = claiming(&self.copies.held);
        if holders.is_empty() {
            holders = claiming(&self.copies.unconfirmed);
        }
        let turn = frame as usize % holders.len().max(1);
        holders.rotate_left(turn);
        holders
    }
}

/// The frames of a take that are worth asking for.
fn readable(copies: &Copies) -> FrameSet {
    let (mut frames, manifest) = (copies.once_and_twice().0, &copies.manifest);
    let end = if manifest.is_closed() { manifest.settled } else { Frame::MAX };
    for unconfirmed in copies.unconfirmed.values() {
        frames.add(&unconfirmed.common(&manifest.saved));
        // The manifest may be from before the damage, and know of none of them.
        frames.add(&unconfirmed.since(manifest.saved.end()).before(end));
    }
    // A relay that fails to read a frame from the archive tells the catalog of the loss.
    let lost = manifest.archived.frames.common(&manifest.saved).without(&frames);
    frames.union(&FrameSet::from_iter(lost.first()))
}
