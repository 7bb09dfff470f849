//! One take, as one recorder keeps it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{
    FrameSet, Intake, Levels, Manifest, Provenance, RecordMode, RecordedFrame, ReplicaStatus,
    Wanted,
};
use panorelay_proto::unit::{Frame, Unit};
use panorelay_proto::units::{Rate, Time};

use super::handover::Progress;
use super::proof::Inquiry;
use super::rescue::Rescue;
use super::sync::Announcement;
use crate::params::params;

/// About how many frames the mean size of a take's frames is taken over.
const MEAN_OF: usize = 32;

/// The camera's connection, while it has one.
#[derive(Debug)]
pub(super) struct Session {
    pub conn: ConnId,
    /// The oldest frame that the camera's unsaved frames need.
    pub from: Frame,
    /// When the camera first connected.
    pub since: Time,
    intake: Intake,
    heard: Time,
    /// Whether the camera had timed out at the last tick.
    is_silent: bool,
}

/// What a home needs in order to tell whether a take's end may have been lost with two other disks.
#[derive(Debug, Default)]
pub(super) struct Exposure {
    /// The relays that its camera may have turned to by earlier member lists.
    pub former_candidates: BTreeSet<RelayId>,
    /// Whether those whose disks are unknown have been dialled.
    pub has_met_candidates: bool,
    /// Whether one disk is lost, and others have yet to be heard of.
    pub is_pending: bool,
    /// Since when its camera has been heard without a break, after that loss.
    pub attended_since: Option<Time>,
    /// Whether the disk has been given the manifest with the latest doubt.
    pub is_doubt_written: bool,
}

/// A conversation with a peer about one take. It is void once the connection is gone.
#[derive(Debug)]
pub(super) struct ManifestSync {
    pub conn: ConnId,
    /// When the peer was first sent the manifest on that connection.
    pub since: Time,
    /// The version of the manifest that the peer was last sent.
    pub version: u64,
    pub answer: Option<ReplicaStatus>,
}

/// What an inbound connection that follows the take was last sent.
#[derive(Debug, Default)]
pub(super) struct Follower {
    pub version: u64,
    pub status: Option<ReplicaStatus>,
    /// The latest confirmation round that it has begun.
    pub confirmed: u32,
    /// Whether a newer status is waiting for it.
    pub has_news: bool,
    /// When it may next be sent a status.
    pub next_at: Time,
    /// Whether its take is another camera's of the same number. It is then sent only manifests,
    /// and its frames are not taken.
    pub is_rival: bool,
}

#[derive(Debug)]
pub(super) struct TakeState {
    pub manifest: Manifest,
    /// When saving last moved on.
    pub changed: Time,
    /// The manifest as it was last sent to the disk, when, and how many have been.
    written: Option<(Manifest, Time)>,
    pub version: u64,
    /// Whether the disk has synced any.
    pub is_synced: bool,
    /// When to try again, after the disk has failed to keep it.
    retry_at: Time,
    /// The frames that the disk has synced.
    pub held: FrameSet,
    /// The frames that have been written and not yet synced.
    pub coming: FrameSet,
    /// Whether the disk has synced the take's deletion.
    pub erased: bool,
    /// Whether this relay has yet to take the deletion to its archive, which may not be the others'.
    pub owes_tombstone: bool,
    /// The mean size of its latest frames. Frequent keyframes can make it thrice the nominal.
    pub frame_bytes: usize,
    /// Whether it knows that it has the end of the take. A disk cannot tell that it is an old one,
    /// so this takes the camera's word, or that of the other relay of the pair.
    pub has_tail: bool,
    /// Before this it is not ended for its camera.
    pub closes_from: Time,
    pub exposure: Exposure,
    pub announcement: Announcement,
    /// Whether it has had the camera's word since it started.
    pub has_met_camera: bool,
    pub provenance: Provenance,
    /// The latest frames from the live path, oldest first. They stay in memory until most have been
    /// sent to a third relay.
    recent: VecDeque<(Time, RecordedFrame)>,
    pub session: Option<Session>,
    /// What it asks of the camera.
    pub wanted: Wanted,
    pub followers: BTreeMap<ConnId, Follower>,
    pub syncs: BTreeMap<RelayId, ManifestSync>,
    /// The peers that keep another camera's take of the same number, and so no replica of this one.
    pub rivals: BTreeSet<RelayId>,
    /// Whether a relay that is too old to know of owners has spoken of it.
    pub is_on_old_relay: bool,
    /// The relays that keep no manifest of it, and are being asked whether they know of a rival.
    pub inquiries: BTreeMap<RelayId, Inquiry>,
    /// The relays that rank first for the call. Empty until needed.
    pub candidates: Vec<RelayId>,
    /// The frames that its disk may have, but cannot read for now.
    pub unreadable: FrameSet,
    /// How many frames no peer is known to have synced.
    pub lacking_copy: usize,
    pub rescue: Rescue,
    /// Whether it has frames that are short of copies, and a peer to send them to.
    pub is_replicating: bool,
    /// Whether it holds frames that are short of replicas, and some peer could take them. Unlike
    /// `is_replicating`, this stays set while a peer has yet to answer.
    pub is_needed: bool,
    /// When the other home was last seen to lack frames that it needs to vouch for the end.
    pub tail_lacked_at: Time,
    /// Whether only this home can vouch for the end, and the other is about to.
    pub is_end_lone: bool,
    /// Of use only while the relay drains.
    pub handover: Progress,
    /// The turn at which a frame of it was last ordered.
    pub served_turn: usize,
}

impl TakeState {
    /// A take that is not on the disk yet.
    pub fn new(now: Time, manifest: Manifest) -> Self {
        Self {
            frame_bytes: manifest.frame_bytes(),
            manifest,
            changed: now,
            written: None,
            version: 1,
            is_synced: false,
            retry_at: now,
            held: FrameSet::default(),
            coming: FrameSet::default(),
            erased: false,
            owes_tombstone: false,
            has_tail: false,
            closes_from: now,
            exposure: Exposure::default(),
            announcement: Announcement::default(),
            has_met_camera: false,
            provenance: Provenance::default(),
            recent: VecDeque::new(),
            session: None,
            wanted: Wanted::default(),
            followers: BTreeMap::new(),
            syncs: BTreeMap::new(),
            rivals: BTreeSet::new(),
            is_on_old_relay: false,
            inquiries: BTreeMap::new(),
            candidates: Vec::new(),
            unreadable: FrameSet::default(),
            lacking_copy: 0,
            rescue: Rescue::default(),
            is_replicating: false,
            is_needed: false,
            tail_lacked_at: now,
            is_end_lone: false,
            handover: Progress::UNKNOWN,
            served_turn: 0,
        }
    }

    /// A take that was on the disk at the start.
    pub fn found(now: Time, mut manifest: Manifest, held: FrameSet) -> Self {
        let provenance = std::mem::take(&mut manifest.provenance);
        let (erased, written) = (manifest.deleted, Some((manifest.clone(), now)));
        let held = if erased { FrameSet::default() } else { held };
        let owes_tombstone = erased && !manifest.archived.erased;
        let synced = Self { is_synced: true, written, ..Self::new(now, manifest) };
        let lacking_copy = held.without(&synced.manifest.archived.frames).len();
        Self { held, erased, owes_tombstone, provenance, lacking_copy, ..synced }
    }

    /// A take that this relay has only just heard of.
    pub fn learned(now: Time, manifest: Manifest) -> Self {
        let mut take = Self::new(now, manifest);
        take.set_second_hand(true);
        take
    }

    /// The manifest for its disk and its listings.
    pub fn own_manifest(&self) -> Manifest {
        Manifest { provenance: self.provenance, ..self.manifest.clone() }
    }

    pub fn set_second_hand(&mut self, is_second_hand: bool) {
        self.has_tail &= !is_second_hand;
        if self.provenance.set_second_hand(is_second_hand) {
            self.written = None;
        }
    }

    pub fn merge(&mut self, now: Time, other: &Manifest) {
        if other.settled > self.manifest.settled {
            self.changed = now;
        }
        self.owes_tombstone |= other.deleted && !self.manifest.deleted;
        self.manifest.merge(other);
        self.manifest.prove(&self.held);
        if self.manifest.deleted {
            (self.held, self.coming, self.session) = Default::default();
        }
    }

    /// Forgets a take of which it has no frame, for that of a camera which had the number first.
    pub fn give_way(&mut self, now: Time, senior: Manifest) {
        let (version, mut followers) = (self.version + 1, std::mem::take(&mut self.followers));
        followers.values_mut().for_each(|follower| follower.is_rival = true);
        *self = Self { version, followers, provenance: self.provenance, ..Self::new(now, senior) };
        self.set_second_hand(true);
    }

    /// Serves the take's camera, in place of any earlier connection of it.
    pub fn attach_camera(&mut self, now: Time, conn: ConnId, from: Frame) {
        let new = || (Intake::new(&self.manifest.take, Levels::new(RecordMode::Fit)), now);
        let (mut intake, since) = self.session.take().map_or_else(new, |it| (it.intake, it.since));
        let wanted = self.wanted.all();
        intake.remove_below(from, |frame| wanted.contains(frame));
        intake.prune_ancestors(|frames| {
            let frames = FrameSet::from(frames).without(&self.held);
            !frames.since(from).is_empty() || !frames.common(&wanted).is_empty()
        });
        (self.has_tail, self.has_met_camera) = (true, true);
        self.set_second_hand(false);
        self.session = (!self.manifest.deleted).then_some(Session {
            conn,
            from,
            since,
            intake,
            heard: now,
            is_silent: false,
        });
    }

    /// The oldest frame that the camera's unsaved frames need, while the camera is heard.
    pub fn chains_from(&self) -> Option<Frame> {
        self.session.as_ref().filter(|session| !session.is_silent).map(|session| session.from)
    }

    /// Takes in a unit from the live path. Returns the frame that it finishes.
    pub fn insert_unit(&mut self, unit: Arc<Unit>) -> Option<RecordedFrame> {
        if self.has(unit.header.frame) {
            self.session.as_mut()?.intake.insert_ancestor(&unit);
            return None;
        }
        self.session.as_mut()?.intake.insert(unit)
    }

    /// Takes the decisions that came on `conn`, if that is the camera's. Returns the frames that
    /// they finish.
    pub fn revise_levels(
        &mut self,
        conn: ConnId,
        revise: impl FnOnce(&mut Levels),
    ) -> Vec<RecordedFrame> {
        let Some(session) = self.session.as_mut().filter(|it| it.conn == conn) else {
            return Vec::new();
        };
        let mut levels = session.intake.levels().clone();
        revise(&mut levels);
        session.intake.set_levels(levels)
    }

    /// The bitrate at which it grows; zero without its camera.
    pub fn bitrate(&self) -> Rate {
        let rate = Rate::of(self.frame_bytes, self.manifest.take.frame_interval());
        if self.session.is_some() { rate } else { Rate::ZERO }
    }

    /// The frames that it knows some relay to have synced.
    pub fn ever_synced(&self) -> FrameSet {
        let mut synced = self.manifest.proven();
        synced.add(&self.held);
        synced.add(&self.manifest.archived.frames);
        synced
    }

    pub fn has(&self, frame: Frame) -> bool {
        self.held.contains(frame) || self.coming.contains(frame)
    }

    /// Whether it has anything to look after: frames, their camera, the tombstone, the end of a
    /// take whose last home it was, or the proof that the archive lacks of one that it has held.
    pub fn has_something(&self, me: RelayId) -> bool {
        let is_unsure = !self.manifest.is_closed() || self.manifest.is_end_presumed();
        let is_home = is_unsure && self.manifest.pair.relays.contains(&me);
        let Manifest { owner, rival, holders, archived, deleted, .. } = &self.manifest;
        let owes_proof = owner.claim().is_some_and(|claim| claim.went_early())
            && !archived.has_late_proof
            && rival.is_none()
            && holders.contains(&me);
        !self.held.is_empty() || self.session.is_some() || *deleted || is_home || owes_proof
    }

    /// Whether it takes this frame. One next to a frame that it holds makes no new run.
    pub fn is_open_to(&self, frame: Frame) -> bool {
        let runs = self.held.run_count() + self.coming.len();
        let is_adjacent = [frame.wrapping_sub(1), frame.wrapping_add(1)]
            .into_iter()
            .any(|neighbour| self.held.contains(neighbour));
        !self.manifest.deleted && (runs < FrameSet::MAX_RUNS || is_adjacent)
    }

    pub fn begin_write(&mut self, now: Time, whole: &RecordedFrame) {
        let frame = whole.frame;
        self.frame_bytes = (self.frame_bytes * (MEAN_OF - 1) + whole.bytes()) / MEAN_OF;
        self.coming.insert(frame);
        if let Some(session) = &mut self.session {
            session.intake.remove(frame);
            self.recent.push_back((now, whole.clone()));
        }
    }

    /// The frames held for long enough that a peer which lacks them will go on lacking them.
    pub fn copyable(&self, now: Time) -> FrameSet {
        let fresh = self.recent.iter().filter(|(came, _)| now - *came < params().live_path_delay);
        self.held.without(&fresh.map(|(_, whole)| whole.frame).collect())
    }

    /// Of the frames that no peer is known to hold, those that are at risk: the saved ones, and all
    /// once the camera has gone, since it may have called more of them saved.
    pub fn at_risk(&self, single: FrameSet) -> FrameSet {
        if self.chains_from().is_some() { single.before(self.manifest.saved.end()) } else { single }
    }

    /// Takes in the frames that no peer is known to hold, and returns those that are at risk.
    pub fn on_replica_counts(&mut self, now: Time, single: FrameSet) -> FrameSet {
        let saved = single.before(self.manifest.saved.end());
        self.rescue.update(now, &saved, self.frame_bytes, self.bitrate());
        let at_risk = self.at_risk(single);
        if at_risk.is_empty() {
            self.rescue.lost_at = now;
        }
        at_risk
    }

    /// The manifest, if it is time to write it.
    pub fn manifest_to_write(&mut self, now: Time) -> Option<Manifest> {
        let due = self.written.as_ref().is_none_or(|(old, written)| {
            self.manifest.is_urgent_after(old)
                || (now - *written >= params().manifest_interval && self.manifest != *old)
        });
        // A frame is never synced without its manifest, so it cannot wait while any is coming.
        (due && (now >= self.retry_at || !self.coming.is_empty())).then(|| {
            self.version += 1;
            self.written = Some((self.manifest.clone(), now));
            self.own_manifest()
        })
    }

    /// Whether the disk has been given a manifest that it is not known to have lost.
    pub fn is_written(&self) -> bool {
        self.written.is_some()
    }

    /// The disk may have lost the latest manifest.
    pub fn forget_written_manifest(&mut self, now: Time) {
        (self.written, self.retry_at) = (None, now + params().manifest_interval);
    }

    /// Whether the next tick has something to do even if nothing happens.
    pub fn is_busy(&self, me: RelayId) -> bool {
        let is_unwritten = self.written.as_ref().is_none_or(|(old, _)| self.manifest != *old);
        let writing = is_unwritten || !self.coming.is_empty() || !self.recent.is_empty();
        let has_news = self.followers.values().any(|follower| follower.has_news);
        let is_waiting = has_news || self.inquiries.values().any(Inquiry::is_awaited);
        writing
            || is_waiting
            || self.session.is_some()
            || self.is_replicating
            || self.could_close(me)
    }

    /// A frame, if it came so lately that it need not be read from the disk.
    pub fn recent(&self, frame: Frame) -> Option<&RecordedFrame> {
        self.recent.iter().map(|(_, whole)| whole).find(|whole| whole.frame == frame)
    }

    /// Forgets the frames that are no longer recent, and notices a camera that has fallen silent.
    pub fn expire(&mut self, now: Time) {
        if let Some(session) = &mut self.session {
            session.is_silent = now - session.heard >= params().peer_timeout;
        }
        while self
            .recent
            .pop_front_if(|(came, _)| now - *came >= params().live_path_delay * 3.0)
            .is_some()
        {}
    }

    /// What to tell one follower, while the relay's rescues are late or not.
    pub fn status(
        &self,
        me: RelayId,
        conn: ConnId,
        confirmed: u32,
        is_late: bool,
    ) -> ReplicaStatus {
        let session = self.session.as_ref().filter(|session| session.conn == conn);
        let unfinished = session.into_iter().flat_map(|it| it.intake.unfinished(it.from));
        let mut held = self.held.since(session.map_or(0, |session| session.from));
        let (mut coming, mut withheld) = (self.coming.clone(), FrameSet::default());
        let is_new = session.is_some() && self.manifest.saved.is_empty();
        if is_new && !self.announcement.is_over {
            withheld = std::mem::take(&mut held);
            coming.add(&withheld);
        }
        let is_held_up = is_new && self.announcement.is_overdue;
        let chains_from =
            self.chains_from().filter(|_| session.is_none() && !self.manifest.is_closed());
        let chains = chains_from.map(|from| self.manifest.saved.since(from)).unwrap_or_default();
        ReplicaStatus {
            lacks_chains_from: chains.without(&self.held).without(&self.coming).first(),
            relay: me,
            key: self.manifest.key(),
            held: held.within_limit(),
            coming: coming.within_limit(),
            withheld: if is_held_up { withheld.within_limit() } else { FrameSet::default() },
            witnessed: is_held_up && self.announcement.is_witnessed,
            receipt: None,
            unfinished: unfinished.take(ReplicaStatus::MAX_UNFINISHED).collect(),
            wanted: session.map(|_| self.wanted.clone()).unwrap_or_default(),
            late: is_late && session.is_some(),
            confirmed,
            erased: self.erased,
            // The other home would take this one's word for the end, and not its misgivings.
            second_hand: self.provenance.is_second_hand() || self.exposure.is_pending,
            unsynced: false,
            owes_archive: false,
            awaits_archive: false,
            draining: false,
        }
    }
}
