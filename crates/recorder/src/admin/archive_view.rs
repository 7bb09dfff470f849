//! What the archive itself shows of recordings, held against what relays believe of it.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::machine::Net;
use panorelay_proto::recording::{
    ArchiveAnswer, ArchiveReport, FrameSet, Key, Mirrored, RecorderMessage, Standing,
};
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::Time;

use super::AdminClient;
use crate::listing::Found;
use crate::{Listing, Task};

/// The archive's part of one client's listing.
#[derive(Debug, Default)]
pub(super) struct ArchiveView {
    /// The frames of each take that it has, once a relay has said.
    shown: Option<BTreeMap<Key, FrameSet>>,
    report: ArchiveReport,
    /// What relays had said is archived, and the first listing lacked.
    doubted: BTreeMap<Key, FrameSet>,
    has_looked_again: bool,
    /// Whether it was listed in the entry's place, by the only relay that has any.
    is_the_only_one: bool,
    /// The takes of which the relay that listed it holds frames.
    held_by_entry: BTreeSet<Key>,
}

impl ArchiveView {
    /// Takes in a listing of the archive, before `found` is merged with what relays know.
    pub fn take_in(&mut self, report: ArchiveReport, found: &mut [Found], listing: &mut Listing) {
        let mut shown = BTreeMap::<_, FrameSet>::new();
        let held = found.iter().filter(|found| !found.held.is_empty());
        self.held_by_entry = held.map(|found| found.manifest.key()).collect();
        for Found { manifest, .. } in found.iter_mut().filter(|found| found.in_archive) {
            shown.entry(manifest.key()).or_default().add(&manifest.archived.frames);
            if report.is_mirror {
                manifest.archived.frames = FrameSet::default();
            }
        }
        for (key, doubted) in std::mem::take(&mut self.doubted) {
            if let Some(copies) = listing.takes.get_mut(&key) {
                copies.not_in_archive = doubted.without(shown.get(&key).unwrap_or(&<_>::default()));
            }
        }
        (self.shown, self.report) = (Some(shown), report);
    }

    /// Whether to list the archive once more, now that the relays have answered. Frames that it
    /// lacked may have been uploaded meanwhile, and only a later listing can contradict a relay.
    fn must_look_again(&mut self, listing: &Listing) -> bool {
        let Some(shown) = self.shown.as_ref().filter(|_| !self.has_looked_again) else {
            return false;
        };
        self.has_looked_again = true;
        for (key, copies) in
            listing.takes.iter().filter(|(key, _)| !self.report.damaged.contains(key))
        {
            let claimed = &copies.manifest.archived.frames;
            let doubted = claimed.without(shown.get(key).unwrap_or(&FrameSet::default()));
            if !doubted.is_empty() && !copies.manifest.deleted {
                self.doubted.insert(key.clone(), doubted);
            }
        }
        !self.doubted.is_empty()
    }

    /// Completes a listing of the `wanted` take, or of all.
    pub fn conclude(&self, wanted: Option<TakeId>, listing: &mut Listing) {
        for (key, frames) in self.shown.iter().flatten().filter(|_| self.is_mirror()) {
            if let Some(copies) = listing.takes.get_mut(key).filter(|it| !it.has_rival_in_archive())
            {
                copies.mirrored = frames.clone();
            }
        }
        // Those that are named may all be known, and others not.
        let is_cut = wanted.is_none() && self.report.damaged.len() >= ArchiveReport::MAX_DAMAGED;
        let is_hidden = |key: &&Key| {
            is_cut || wanted.is_none_or(|take| take == key.take) && !listing.takes.contains_key(key)
        };
        listing.damaged = self.report.damaged.iter().filter(is_hidden).cloned().collect();
        // Relays that are too old to tell their standing do not sign in either.
        listing.has_other_archives =
            self.report.is_unshared && listing.standings.len() > 1 && !self.is_the_only_one;
    }

    /// Whether relays do not rely on it, and so each erases its own view of it in its own time.
    pub fn is_mirror(&self) -> bool {
        self.report.is_mirror
    }

    /// Whether relays have moved or copied frames of a take to an archive, and this one has never had it.
    pub fn is_elsewhere(&self, key: &Key, listing: &Listing) -> bool {
        // One relay's own folder has only what that relay holds.
        let should_have_copy = (!self.report.is_unshared || self.held_by_entry.contains(key))
            && !self.report.damaged.contains(key);
        self.shown.as_ref().is_some_and(|shown| !shown.contains_key(key))
            && listing.takes.get(key).is_some_and(|copies| {
                !copies.not_in_archive.is_empty()
                    || should_have_copy && copies.manifest.archived.mirror == Mirrored::Copied
            })
    }
}

impl AdminClient {
    /// Has another relay list the archive, if the entry has none. It may have takes that no relay knows of.
    pub(super) fn lists_archive_elsewhere(&mut self, now: Time, net: &mut dyn Net) -> bool {
        let Listing { standings, silent, archive, .. } = &self.listing;
        let knows_of_one = |it: &Standing| it.has_archive || !it.with_archive.is_disjoint(silent);
        if *archive != ArchiveAnswer::NotAsked || !standings.values().any(knows_of_one) {
            return false;
        }
        let has_archive = |relay| standings.get(&relay).is_some_and(|it| it.has_archive);
        self.connections.sort_by_key(|connection| connection.relay.is_some_and(has_archive));
        let is_in_reach = self.connections.last().and_then(|it| it.relay).is_some_and(has_archive);
        self.archive.is_the_only_one = standings.values().filter(|it| it.has_archive).count() == 1;
        self.listing.archive = ArchiveAnswer::Silent;
        is_in_reach && self.lists_archive(now, net)
    }

    /// Has the archive listed once more if it seems to lack something. Reads find that out anyway.
    pub(super) fn lists_archive_again(&mut self, now: Time, net: &mut dyn Net) -> bool {
        matches!(self.request.task, Task::List | Task::Delete)
            && self.archive.must_look_again(&self.listing)
            && self.lists_archive(now, net)
    }

    /// Asks the last connection. The archive counts as silent until that has answered.
    fn lists_archive(&mut self, now: Time, net: &mut dyn Net) -> bool {
        let Some(entry) = self.connections.last_mut() else { return false };
        let Some((conn, relay)) = entry.conn.zip(entry.relay) else { return false };
        (entry.relay, entry.heard) = (None, now);
        self.listing.answered.remove(&relay);
        self.listing.silent.insert(relay);
        self.listing.archive = ArchiveAnswer::Silent;
        let call = self.request.call.clone();
        RecorderMessage::List { call, members: true, known: self.known }.send(conn, net);
        true
    }
}
