//! One take, as one recorder keeps it.

use std::collections::BTreeMap;

use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, HeldTwice, Manifest, RecordedFrame, ReplicaStatus};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::{Rate, Time};

use super::comparison::Comparison;
use super::session::Session;
use crate::params::params;

/// About how many frames the mean size of a take's frames is taken over.
const MEAN_OF: usize = 32;

/// What an inbound connection that follows the take was last sent.
#[derive(Debug, Default)]
pub(crate) struct Follower {
    pub version: u64,
    pub status: Option<Box<ReplicaStatus>>,
    /// The latest confirmation round that it has begun.
    pub confirmed: u32,
    /// Whether a newer status is waiting for it.
    pub has_news: bool,
    /// When it may next be sent a status.
    pub next_at: Time,
    /// When it was last sent one.
    pub told_at: Time,
}

/// How the manifest in memory differs from the last that the disk was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Unwritten {
    Nothing,
    /// Only in more saved frames.
    Progress,
    News,
    /// The disk may have lost the last.
    Everything,
}

/// A relay keeps this much of every take on its disk, so all that only a busy take needs is boxed.
#[derive(Debug)]
pub(crate) struct TakeState {
    manifest: Manifest,
    unwritten: Unwritten,
    written_at: Time,
    /// Counts the manifests that the disk has been given. Peers are sent the same ones.
    pub version: u64,
    /// When saving last moved on.
    pub changed: Time,
    /// The frames that the disk has synced.
    pub held: FrameSet,
    /// The frames that have been written and not yet synced.
    pub coming: FrameSet,
    /// The frames that the disk may have, but cannot read for now.
    pub unreadable: FrameSet,
    /// The mean size of its latest frames. Frequent keyframes can make it thrice the nominal.
    pub frame_bytes: usize,
    /// Whether the disk has synced the take's deletion.
    pub erased: bool,
    /// Whether this relay has yet to take the deletion to its archive, which may not be the others'.
    pub owes_tombstone: bool,
    pub session: Option<Box<Session>>,
    pub postponed: Option<Box<super::Postponed>>,
    pub comparison: Option<Box<Comparison>>,
    pub followers: BTreeMap<ConnId, Follower>,
}

impl TakeState {
    /// A take that is not on the disk yet.
    pub fn new(now: Time, manifest: Manifest) -> Self {
        Self {
            frame_bytes: manifest.frame_bytes(),
            owes_tombstone: manifest.deleted,
            manifest,
            unwritten: Unwritten::News,
            written_at: now,
            version: 1,
            changed: now,
            held: FrameSet::default(),
            coming: FrameSet::default(),
            unreadable: FrameSet::default(),
            erased: false,
            session: None,
            postponed: None,
            comparison: None,
            followers: BTreeMap::new(),
        }
    }

    /// A take that was on the disk at the start.
    pub fn found(now: Time, manifest: Manifest) -> Self {
        let erased = manifest.deleted;
        let owes_tombstone = erased && !manifest.archived.erased;
        Self { erased, owes_tombstone, unwritten: Unwritten::Nothing, ..Self::new(now, manifest) }
    }

    /// Takes in what the disk of the relay `me` has been found to have. It begins no comparison, since
    /// a whole disk's would come at once.
    pub fn add_found(
        &mut self,
        (now, wall_clock_ms): (Time, u64),
        me: RelayId,
        manifest: &Manifest,
        frames: &FrameSet,
    ) {
        let comparison = self.comparison.take();
        self.edit(now, |own| {
            own.merge(manifest);
            // Only its camera's clock says that a take of an early release is any older.
            own.heard_ms = own.heard_ms.or((!own.deleted).then_some(wall_clock_ms));
            // The power may have failed between a first frame and the manifest that says so.
            if !frames.is_empty() {
                own.add_holder(me);
            }
        });
        self.comparison = comparison;
        if !self.manifest.deleted {
            self.held.add(frames);
        }
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// The only way to change the manifest. Returns whether `edit` has changed it.
    pub fn edit(&mut self, now: Time, edit: impl FnOnce(&mut Manifest)) -> bool {
        let before = self.manifest.clone();
        edit(&mut self.manifest);
        if self.manifest == before {
            return false;
        }
        let is_urgent = self.manifest.is_urgent_after(&before);
        self.unwritten =
            self.unwritten.max(if is_urgent { Unwritten::News } else { Unwritten::Progress });
        let has_moved_on = self.manifest.settled > before.settled;
        if has_moved_on {
            self.changed = now;
        }
        if (has_moved_on || self.manifest.pair != before.pair) && !self.manifest.is_closed() {
            self.compare().lasts_until = now + params().manifest_interval * 2.0;
        }
        if self.manifest.deleted && !before.deleted {
            (self.held, self.coming, self.unreadable, self.session) = Default::default();
            self.owes_tombstone = true;
        }
        if is_urgent {
            self.compare();
        }
        true
    }

    /// Has it compared with its other replicas, when it is next looked at.
    pub fn compare(&mut self) -> &mut Comparison {
        self.comparison.get_or_insert_default()
    }

    /// Has the other holders compare it too, because this relay has lost frames.
    pub fn ask_for_repair(&mut self) {
        let comparison = self.compare();
        comparison.wants_repair = true;
        comparison.questions.values_mut().for_each(|question| question.version = 0);
    }

    /// The oldest frame that the camera's unsaved frames need, while the camera is heard.
    pub fn chains_from(&self) -> Option<Frame> {
        self.session.as_ref().filter(|session| session.is_heard()).map(|session| session.from)
    }

    /// Whether it has ended, and no camera is here to add to it. A camera that is back can save nothing,
    /// and so cannot reopen its take, until whole chains are on both its homes.
    pub fn is_over(&self) -> bool {
        self.manifest.is_closed()
            && self.session.as_ref().is_none_or(|session| session.confirmation.awaits_end)
    }

    /// Whether frames are saved beyond some that its camera has yet to send.
    pub fn has_backlog(&self) -> bool {
        self.manifest.saved.end() > self.manifest.settled
    }

    /// The archived frames beyond a backlog that no unsaved frame can need. Live frames are saved first.
    pub fn archived_ahead(&self) -> FrameSet {
        let Manifest { saved, settled, take, archived, .. } = self.manifest();
        let mut frames = FrameSet::default();
        for run in saved.runs().filter(|run| run.start > *settled) {
            let end = run.end.saturating_sub(take.chain_frames() + 1);
            frames.add(&(run.start.min(end)..end).into());
        }
        frames.common(&archived.frames)
    }

    /// The bitrate at which it grows; zero without its camera.
    pub fn bitrate(&self) -> Rate {
        let rate = Rate::of(self.frame_bytes, self.manifest.take.frame_interval());
        if self.session.is_some() { rate } else { Rate::ZERO }
    }

    pub fn has(&self, frame: Frame) -> bool {
        self.held.contains(frame) || self.coming.contains(frame)
    }

    /// Whether the disk has any of its frames, readable or not.
    pub fn has_frames(&self) -> bool {
        !self.held.is_empty() || !self.unreadable.is_empty()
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
        self.frame_bytes = (self.frame_bytes * (MEAN_OF - 1) + whole.bytes()) / MEAN_OF;
        self.coming.insert(whole.frame);
        if let Some(session) = &mut self.session {
            session.on_written(now, whole);
            if !self.held.union(&self.coming).covers(&ancestors(&self.manifest, whole.frame)) {
                session.chains.add(whole);
            }
        }
    }

    /// The camera's frames `from` this one on whose chains need a frame that this relay knows of nowhere.
    pub fn broken_from(&self, from: Frame) -> FrameSet {
        let Some(session) = self.session.as_ref().filter(|it| !it.chains.is_empty()) else {
            return FrameSet::default();
        };
        let Manifest { saved, archived, take, .. } = &self.manifest;
        let present = self.held.union(saved).union(&archived.frames);
        session.chains.broken(from.saturating_sub(take.chain_frames()), &present).since(from)
    }

    /// Takes out of proven `parts` the frames that need one which no relay has, and those that must first be
    /// read to tell. Of frames that it does not hold, it believes the receipts. Returns the frames to read.
    pub fn leave_out_undecodable(&mut self, parts: &mut [HeldTwice]) -> FrameSet {
        let names_broken = |it: &HeldTwice| it.receipts.iter().all(|it| !it.broken.is_empty());
        let may_be_broken =
            |it: &&mut Box<Session>| !it.chains.is_empty() || parts.iter().any(names_broken);
        let Some(session) = self.session.as_mut().filter(may_be_broken) else {
            return FrameSet::default();
        };
        let Manifest { saved, archived, take, .. } = &self.manifest;
        let mut present = self.held.union(saved).union(&archived.frames);
        session.chains.retain(|frame| !present.covers(&ancestors(&self.manifest, frame)));
        let (mut asked, mut said_broken) = (FrameSet::default(), FrameSet::default());
        for HeldTwice { frames, receipts: [one, other] } in
            parts.iter().filter(|it| !it.frames.is_empty())
        {
            present.add(&one.frames.common(&other.frames));
            asked.add(&frames.without(saved));
            said_broken.add(&frames.common(&one.broken).common(&other.broken));
        }
        let from = asked.first().unwrap_or(Frame::MAX).saturating_sub(take.chain_frames());
        let follows_gap = |&frame: &Frame| !present.covers(&ancestors(&self.manifest, frame));
        let unseen = session.chains.unseen_of(&asked.common(&self.held));
        let unseen = FrameSet::from_iter(unseen.iter().filter(follows_gap));
        session.chains.commit = (!unseen.is_empty()).then(|| parts.to_vec());
        let mut withheld = session.chains.broken(from, &present);
        for run in unseen.runs() {
            withheld.add(&(run.start..run.end.saturating_add(take.chain_frames())).into());
        }
        withheld.add(&said_broken.without(&self.held).iter().filter(follows_gap).collect());
        let withheld = withheld.common(&asked);
        parts.iter_mut().for_each(|part| part.frames = part.frames.without(&withheld));
        session.chains.next_reads(&unseen, &self.held)
    }

    /// The frames held for long enough that a peer which lacks them will go on lacking them.
    pub fn copyable(&self, now: Time) -> FrameSet {
        self.held.without(&self.session.as_ref().map(|it| it.fresh(now)).unwrap_or_default())
    }

    /// The frames that two disks have held, by any relay's word or by the camera's.
    pub fn claimed(&self) -> FrameSet {
        let saved = &self.manifest.saved;
        self.session.as_ref().map_or_else(|| saved.clone(), |it| it.claimed.union(saved))
    }

    /// Of the frames that no peer is known to hold, those that are at risk: the saved ones, and all
    /// once the camera has gone, since it may have let go of more.
    pub fn at_risk(&self, single: FrameSet) -> FrameSet {
        if self.chains_from().is_some() { single.before(self.claimed().end()) } else { single }
    }

    /// The manifest, if it is time to write it.
    pub fn manifest_to_write(&mut self, now: Time) -> Option<Manifest> {
        let has_waited = now - self.written_at >= params().manifest_interval;
        let is_due = match self.unwritten {
            Unwritten::Nothing => false,
            Unwritten::Progress => has_waited,
            Unwritten::News => true,
            // A frame is never synced without its manifest, so it cannot wait while any is coming.
            Unwritten::Everything => has_waited || !self.coming.is_empty(),
        };
        is_due.then(|| {
            (self.unwritten, self.written_at) = (Unwritten::Nothing, now);
            self.version += 1;
            self.manifest.clone()
        })
    }

    /// The disk may have lost the latest manifest.
    pub fn forget_written_manifest(&mut self, now: Time) {
        (self.unwritten, self.written_at) = (Unwritten::Everything, now);
    }

    /// Serves the take's camera on `conn`, in place of any earlier connection of it.
    pub fn attach_camera(&mut self, now: Time, conn: ConnId, from: Frame) -> Option<&mut Session> {
        self.followers.entry(conn).or_default();
        if self.manifest.deleted {
            return None;
        }
        let new = || {
            Box::new(Session::new(now, conn, &self.manifest.take, self.held.union(&self.coming)))
        };
        let session = self.session.get_or_insert_with(new);
        session.renew(now, conn, from, &self.held);
        Some(session)
    }

    pub fn unfollow(&mut self, conn: ConnId) {
        self.session.take_if(|session| session.conn == conn);
        self.followers.remove(&conn);
        if self.followers.is_empty() {
            // An emptied map would keep its memory.
            self.followers = BTreeMap::new();
        }
    }

    /// Whether the next tick has something to do even if nothing happens.
    pub fn is_busy(&self) -> bool {
        self.unwritten != Unwritten::Nothing
            || !self.coming.is_empty()
            || self.session.is_some()
            || self.comparison.is_some()
            || self.followers.values().any(|follower| follower.has_news)
    }
}

/// The frames that the chains of one may need.
fn ancestors(manifest: &Manifest, frame: Frame) -> FrameSet {
    (frame.saturating_sub(manifest.take.chain_frames())..frame).into()
}
