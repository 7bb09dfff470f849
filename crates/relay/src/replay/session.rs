//! One connection on which a recording is played, or that stands by for that.

use std::sync::Arc;

use panorelay_proto::call::CallName;
use panorelay_proto::machine::ConnId;
use panorelay_proto::replay::{Cue, ReplayMessage, Subject};
use panorelay_proto::stays::Stays;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::{Rate, Time};
use panorelay_proto::wire::{
    Datagram, Due, Message, RelayHeartbeat, Report, SnapshotRequest, View,
};

use super::outlining::Outlining;
use super::playhead::Playhead;
use super::recordings::{Allowed, Recording, Timeline};
use super::segments::Segments;
use super::still;
use super::usage::Account;
use crate::admission::base_reservation;
use crate::config::TICK;
use crate::context::Context;
use crate::feed::Feed;
use crate::limits::RateLimit;
use crate::params::session::params;
use crate::snapshot::{SnapshotQueue, SnapshotSender};

/// Who asks to play what.
pub(crate) struct Applicant {
    pub call: CallName,
    pub subject: Subject,
    pub token: String,
    /// Whether it only asks which relays to play from.
    pub is_newcomer: bool,
    pub takes_outline_parts: bool,
    /// Its own budget. Its call may have a lower one.
    pub budget: Rate,
}

pub(super) struct ReplaySession {
    pub applicant: Applicant,
    /// A take of its recording. In a live call that is not known at once.
    pub take: Option<TakeId>,
    /// The recording, as the viewer was last told of it.
    pub recording: Option<Arc<Recording>>,
    pub outlining: Outlining,
    /// How much of that it may play.
    pub allowed: Allowed,
    /// Whether its token let it play the whole of its live call, when it went back in that.
    pub may_play_all: bool,
    /// What its bytes count for, unless it is in the live call.
    pub account: Option<Account>,
    /// When its token was last checked.
    pub checked_at: Time,
    pub heard_at: Time,
    pub is_told_to_leave: bool,
    pub messages: RateLimit,
    pub cue: Option<Cue>,
    /// The take that was cued when the recording was last looked up.
    cued_before: Option<TakeId>,
    playhead: Option<Playhead>,
    feed: Feed,
    snapshots: SnapshotQueue,
    snapshot: Option<Box<SnapshotSender>>,
    view: View,
    due: Option<Due>,
    /// What the viewer was last told cannot be sent, and under which cue.
    obstacle: Option<(Cue, ReplayMessage)>,
    /// How many of its viewer's replays on this shard share the budget.
    pub budget_parts: usize,
    /// Whether its part is too little for the base alone.
    is_under_floor: bool,
    sent_at: Time,
    reports: RateLimit,
    bytes: RateLimit,
}

impl ReplaySession {
    pub fn new(now: Time, applicant: Applicant) -> Self {
        Self {
            take: if let Subject::Recording(take) = applicant.subject { Some(take) } else { None },
            applicant,
            recording: None,
            outlining: Outlining::default(),
            allowed: Allowed::Stays(Stays::default()),
            may_play_all: false,
            account: None,
            checked_at: now,
            heard_at: now,
            is_told_to_leave: false,
            messages: RateLimit::new(now, params().message_burst),
            cue: None,
            cued_before: None,
            playhead: None,
            feed: Feed::for_replay(now),
            snapshots: SnapshotQueue::new(now),
            snapshot: None,
            view: View::default(),
            due: None,
            obstacle: None,
            budget_parts: 1,
            is_under_floor: false,
            sent_at: now,
            reports: RateLimit::new(now, params().report_burst),
            bytes: RateLimit::new(now, TICK),
        }
    }

    /// The takes that the viewer knows of, and that a `recording` which has just been looked up lacks. Another
    /// relay may have told it of a new take first, so a cue counts only if it is older than the lookup.
    pub fn deleted_from(&mut self, recording: (&Recording, &Arc<Timeline>)) -> Vec<TakeId> {
        let cued = std::mem::replace(&mut self.cued_before, self.cue.map(|it| it.take));
        self.outlining.deleted_from(recording, cued)
    }

    /// Its call and its viewer, if its token names one and it is not in the live call.
    pub fn named_viewer(&self) -> Option<(&CallName, &str)> {
        let (call, _, viewer) = self.account.as_ref()?;
        Some((call, viewer.as_deref()?))
    }

    /// Whether the viewer wants media from here.
    pub fn is_active(&self, now: Time) -> bool {
        self.feed.is_active() && now - self.heard_at < params().report_timeout
    }

    pub fn rate(&self) -> Rate {
        self.feed.rate()
    }

    pub fn deadline(&self) -> Time {
        self.feed.deadline().max(self.bytes.free_at())
    }

    /// Takes in a report, and answers it with a heartbeat unless media will.
    pub fn on_report(&mut self, conn: ConnId, mut report: Report, cx: &mut Context<'_>) {
        if !self.reports.allows(cx.now, params().report_interval) {
            return;
        }
        if self.is_under_floor {
            report.view.limits.decoders = 1;
        }
        (self.heard_at, self.view, self.due) = (cx.now, report.view, report.due);
        if let Some(start) =
            report.start.as_mut().filter(|_| self.due.is_some_and(|it| !it.has_shown))
        {
            // A tile's newest unit does not show that the viewer has the frame at which it stands.
            start.holds.retain(|id| id.track.is_essential());
        }
        self.feed.on_report(cx.now, &report);
        if self.snapshot.take_if(|it| it.is_overdue(cx.now)).is_some() {
            cx.net.send(conn, Message::SnapshotSize { bytes: 0 });
        }
        let is_quiet = cx.now - self.sent_at >= params().heartbeat_interval;
        if is_quiet || !report.active || report.start.is_some() {
            self.sent_at = cx.now;
            let answers = report.arrivals.sent;
            let heartbeat = RelayHeartbeat { answers, live: true, ..RelayHeartbeat::default() };
            cx.net.send_datagram(conn, Datagram::Heartbeat(heartbeat));
        }
    }

    /// Begins a snapshot, from the frames around the playhead.
    pub fn ask_snapshot(&mut self, conn: ConnId, request: SnapshotRequest, cx: &mut Context<'_>) {
        self.snapshot =
            self.snapshots.ask(conn, (request, 0), self.playhead.as_ref().map(|it| &it.cache), cx);
    }

    /// Sends a burst. Unlike a live feed it keeps even its base within `cap`, and waits while any tile would.
    /// Returns its bytes.
    pub fn serve(
        &mut self,
        conn: ConnId,
        cap: Rate,
        segments: &mut Segments,
        cx: &mut Context<'_>,
    ) -> Option<usize> {
        let (now, is_active) = (cx.now, self.is_active(cx.now));
        self.feed.idle(now);
        let cued = self.cue.zip(self.due).filter(|(cue, due)| is_active && cue.number == due.take);
        let (cue, due) = cued?;
        let stored = self.recording.as_ref()?.take(cue.take)?;
        let playable = self.outlining.timeline.as_ref()?.playable(cue.take)?;
        if let Some(next) = playable.next_from(due.frame)
            && next > due.frame
            && stored.manifest.saved.contains(due.frame)
        {
            self.tell(conn, Some(ReplayMessage::Withheld(cue.take, due.frame..next)), cx);
            return None;
        }
        let before = self.playhead.take_if(|it| it.cue.number != cue.number);
        let playhead =
            self.playhead.get_or_insert_with(|| Playhead::new(cue, &stored.manifest.take));
        if before.is_some_and(|it| it.cue.take == cue.take) {
            self.feed.renumber(now, playhead.cache.take());
        }
        let missing =
            playhead.advance(due.frame, playable, &self.allowed, &mut segments.of(now, stored));
        playhead.cache.tick(now);
        self.tell(conn, missing.map(ReplayMessage::Missing), cx);
        let cache = &self.playhead.as_ref()?.cache;
        if cap < cache.base_rate() || !cx.shard.pacer.has_room_for_tiles(now) {
            return None;
        }
        let budget = self.applicant.budget.min(cx.shard.budget_of(&self.applicant.call));
        let budget = if budget < Rate::UNLIMITED {
            Rate(budget.0 / self.budget_parts as i64)
        } else {
            budget
        };
        self.is_under_floor = budget < base_reservation(cache);
        self.feed.limit_to(now, budget.max(base_reservation(cache)), cache);
        let mut sent = if due.has_shown {
            self.feed.wake_playing(now, cache, cap, conn, cx.net)
        } else {
            let mut wanted = still::wanted(due.frame, &self.view, self.feed.rate().min(cap), cache);
            wanted.retain(|it| it.track.is_essential() || !self.is_under_floor);
            self.feed.wake_still(now, (cache, &wanted), cap, conn, cx.net)
        };
        if let Some((_, next)) = self.snapshots.next(Some(cache), cx) {
            self.snapshot = Some(next);
        }
        if let Some(snapshot) = &mut self.snapshot {
            sent += snapshot.send(now, &mut self.feed, cap, sent, conn, cx.net);
            self.snapshot.take_if(|it| it.is_done());
        }
        if sent > 0 {
            self.sent_at = now;
            self.bytes.spend(now, cap.time_for(sent));
            cx.shard.pacer.spend_on_trunk(now, sent);
            cx.shard.counters.bytes_to_viewers += sent as u64;
        }
        Some(sent)
    }

    fn tell(&mut self, conn: ConnId, obstacle: Option<ReplayMessage>, cx: &mut Context<'_>) {
        let told = self.cue.zip(obstacle.clone());
        if std::mem::replace(&mut self.obstacle, told) != self.obstacle {
            obstacle.into_iter().for_each(|it| cx.net.send(conn, it.into()));
        }
    }
}
