//! What a camera sends again: frames that are not saved yet, and saved ones that are short of copies.
//!
//! Its uplink is a way into a relay that costs no relay any egress.

use std::sync::Arc;

use panorelay_proto::recording::{FrameSet, ReplicaStatus, Wanted};
use panorelay_proto::unit::{Frame, Unit};
use panorelay_proto::units::{Time, TimeDelta};

use super::Uploader;
use super::replica::Replica;
use crate::camera::params::params;

impl Uploader {
    /// Units to send again to the ingest (0) or the second home (1), up to about `room_bytes`. The
    /// camera sends them behind everything live.
    pub fn backlog(
        &mut self,
        now: Time,
        home: usize,
        rtt: TimeDelta,
        mut room_bytes: usize,
    ) -> Vec<Arc<Unit>> {
        let Some(status) = self.replicas.get(home).and_then(Replica::accepting) else {
            return Vec::new();
        };
        let Wanted { lost, single } = self.wanted(status);
        let other = self.replicas.get(home ^ 1).and_then(|other| other.status.as_ref());
        let (overdue, elsewhere) = (self.overdue(status), other.map(ReplicaStatus::has));
        let copied = overdue.common(&elsewhere.unwrap_or_default());
        let first_unsaved = self.manifest.saved.end();
        let (again, late) =
            (now - params().rescue_resend_timeout, now - rtt - params().resend_timeout);

        // Weighted round robin: under strict priority, a long rescue would stop all saving.
        self.backlog_turns[home] += 1;
        let is_savings_turn = self.backlog_turns[home].is_multiple_of(params().saving_turn);

        let mut units = Vec::new();
        let mut send = |frames: &mut dyn Iterator<Item = Frame>, sent_before| {
            let frames = (frames, &status.unfinished[..]);
            units.extend(self.buffer.storage.resend(now, frames, sent_before, &mut room_bytes));
        };
        // First what no relay has.
        send(&mut lost.iter(), again);
        if home == 0 {
            send(&mut overdue.without(&copied).iter(), late);
        }
        // A relay is copying the rest too, oldest first, so saved frames go from the other end.
        if !is_savings_turn {
            send(&mut single.iter().rev(), again);
        }
        send(&mut copied.before(first_unsaved).iter().rev(), late - params().resend_timeout);
        send(&mut copied.since(first_unsaved).iter(), late - params().resend_timeout);
        if is_savings_turn {
            send(&mut single.iter().rev(), again);
        }
        units
    }

    /// Has the spool read back what the homes are to be sent next.
    pub(super) fn read_ahead(&mut self, now: Time) {
        let mut lacking = FrameSet::default();
        for status in self.replicas.iter().filter_map(Replica::accepting) {
            lacking.add(&self.buffer.needed().common(&self.told).without(&status.has()));
        }
        self.buffer.storage.read_ahead(now, &lacking, &mut self.requests);
    }

    /// The oldest frame that it keeps and a home wants, whether or not its level has been told.
    pub(super) fn oldest_wanted(&self) -> Option<Frame> {
        let statuses = self.replicas.iter().filter_map(Replica::accepting);
        statuses.filter_map(|status| self.buffer.among(&status.wanted.all()).first()).min()
    }

    /// About how much it keeps of saved frames that a home wants.
    pub fn rescue_bytes(&self) -> usize {
        let mut wanted = FrameSet::default();
        for status in self.replicas.iter().filter_map(Replica::accepting) {
            wanted.add(&self.wanted(status).all());
        }
        wanted.len() * self.manifest.frame_bytes()
    }

    /// Whether a rescue needs the whole uplink, so that new frames must wait here. A home says so.
    /// It is also the case when the only home, which can save nothing new, lacks saved frames that
    /// no other relay has.
    pub fn is_rescue_late(&self) -> bool {
        let has_lost_frames = |status: &ReplicaStatus| {
            self.replicas.len() == 1 && !self.wanted(status).lost.is_empty()
        };
        let mut statuses = self.replicas.iter().filter_map(Replica::accepting);
        let is_late = statuses.any(|status| status.late || has_lost_frames(status));
        is_late && self.rescue_bytes() > 0
    }

    /// What it keeps of the saved frames that a home wants, and the unsaved frames in the chains of
    /// saved ones that the home lacks. A home cannot ask for those, since it knows no chains.
    fn wanted(&self, status: &ReplicaStatus) -> Wanted {
        let [mut lost, mut single] = [&status.wanted.lost, &status.wanted.single]
            .map(|frames| self.buffer.among(frames).common(&self.told));
        let mut ancestors =
            self.buffer.unsaved_ancestors().common(&self.told).without(&status.has());
        for held in self.replicas.iter().filter_map(|it| it.status.as_ref().map(ReplicaStatus::has))
        {
            single.add(&ancestors.common(&held));
            ancestors = ancestors.without(&held);
        }
        lost.add(&ancestors);
        Wanted { lost, single }
    }

    /// The frames that saving needs and a home lacks, unless they must wait.
    fn overdue(&self, status: &ReplicaStatus) -> FrameSet {
        if self.is_rescue_late() || self.is_done() {
            return FrameSet::default();
        }
        // Past the last unfinished frame that was listed, there may be more that were not.
        let horizon =
            status.unfinished.get(ReplicaStatus::MAX_UNFINISHED - 1).map(|last| last.frame);
        let end = horizon.unwrap_or(Frame::MAX).saturating_add(1).min(self.buffer.end());
        self.buffer.needed().common(&self.told).before(end).without(&status.has())
    }
}
