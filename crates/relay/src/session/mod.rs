//! One viewer's connection to a shard: a newcomer awaiting admission, a standby, or a viewer being
//! sent media.

mod access;
mod budget;
mod pacing;
mod placement;
mod reporting;
mod reports;
mod serving;
mod window;

use panorelay_proto::cache::Cache;
use panorelay_proto::call::CallName;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::unit::Frame;
use panorelay_proto::units::{Rate, Time};
use panorelay_proto::wire::{Constraints, Message, Refusal, SeatUse, misbehaved};

use self::access::Access;
use self::budget::BudgetShare;
use self::pacing::Pacing;
use self::placement::Placement;
use self::reports::Reports;
pub(super) use self::window::Window;
use super::context::Context;
use super::credentials::Credentials;
use super::limits::RateLimit;
use super::meter::Meter;
use super::room::Attendance;
use super::shard_message::{AssignRequest, ShardMessage};
use super::snapshot::SnapshotSender;
use super::subscribers::Subscribers;
use super::work::ViewerWork;
use crate::admission::base_reservation;
use crate::feed::Feed;
use crate::params::session::params;

pub(super) struct ViewerSession {
    pub call: CallName,
    pub credentials: Credentials,
    /// When the connection was accepted.
    pub since: Time,
    pub access: Access,
    pub placement: Placement,
    pub reports: Reports,
    pub pacing: Pacing,
    pub budget: BudgetShare,
    /// What sends the viewer media. None until it first asks for any, which most standbys never do.
    pub feed: Option<Box<Feed>>,
    /// When its feed was last given room to start. None while it is held back for lack of that.
    pub started: Option<Time>,
    pub snapshot: Option<Box<SnapshotSender>>,
    /// Whether the viewer plays the call's recording on this connection, in place of the live call.
    pub has_gone_back: bool,
    pub work: ViewerWork,
    pub meter: Meter,
    pub messages: RateLimit,
}

impl ViewerSession {
    pub fn new(now: Time, call: CallName, credentials: Credentials, has_ticket: bool) -> Self {
        let is_referred = has_ticket && credentials.referrer().is_some();
        Self {
            call,
            credentials,
            since: now,
            access: Access::new(has_ticket),
            placement: Placement::new(now, is_referred),
            reports: Reports::new(now),
            pacing: Pacing::new(now),
            budget: BudgetShare::new(),
            feed: None,
            started: None,
            snapshot: None,
            has_gone_back: false,
            work: ViewerWork::new(now),
            meter: Meter::default(),
            messages: RateLimit::new(now, params().message_burst),
        }
    }

    /// The session's feed, if the viewer is being sent media.
    pub fn active_feed(&self, now: Time) -> Option<&Feed> {
        let may_send = self.started.is_some() && self.is_heard(now);
        self.feed.as_deref().filter(|feed| feed.is_active() && may_send)
    }

    /// The first cached frame that it may have. None while it may have none.
    pub fn first_frame(&mut self, now: Time, subscribers: &Subscribers) -> Option<Frame> {
        let cache = (subscribers.cache.as_ref()?, subscribers.is_live() && !subscribers.is_stale());
        self.access.window.as_mut()?.first_frame(now, &subscribers.room.decided.decisions, cache)
    }

    /// How it uses its seat.
    pub fn seat_use(&self, now: Time) -> SeatUse {
        match self.active_feed(now) {
            _ if !self.access.is_in() => SeatUse::Asking,
            Some(_) => SeatUse::Fed,
            None => SeatUse::Connected,
        }
    }

    /// Whether the viewer's reports are arriving.
    pub fn is_heard(&self, now: Time) -> bool {
        now - self.reports.heard < params().report_timeout
    }

    /// What the call's room needs to know of it, if it is in the call.
    pub fn attendance(&self, now: Time) -> Option<Attendance> {
        let feed = self.active_feed(now);
        let spare = feed.map_or(Rate::UNLIMITED, |feed| feed.spare_rate(now));
        self.access.window.as_ref().map(|window| Attendance {
            window: *window,
            id: self.credentials.seat(),
            token_role: self.credentials.role(),
            gaze: self.active_feed(now).map(|_| self.reports.gaze),
            has_gone_back: self.has_gone_back,
            is_heard: self.is_heard(now),
            is_present: self.is_present(now),
            spare,
            spare_for_bundles: feed.map_or(spare, |feed| feed.spare_for_bundles(now)),
            spare_budget: feed.map_or(Rate::UNLIMITED, |_| self.budget.spare),
        })
    }

    pub fn is_gone(&self, now: Time) -> bool {
        now - self.reports.heard > params().idle_timeout
    }

    /// Whether the viewer still seems to be there, and so would notice this relay stopping.
    pub fn is_present(&self, now: Time) -> bool {
        now - self.reports.heard < params().report_timeout * 3.0
    }

    /// Whether the viewer can be asked to migrate now: to move its standby if `beside` is its edge,
    /// or else to move its edge. If so, it is not asked again for a while.
    pub fn agrees_to_migrate(&mut self, now: Time, beside: Option<RelayId>, cache: &Cache) -> bool {
        let is_fast =
            |feed: &Feed| feed.rate() >= base_reservation(cache) * params().migration_headroom;
        let fits = match self.active_feed(now) {
            Some(feed) => beside.is_none() && is_fast(feed),
            None => beside.is_some() && beside == self.placement.beside && self.is_present(now),
        };
        let agrees = fits && now - self.placement.migration_asked_at > params().migration_rest;
        if agrees {
            self.placement.migration_asked_at = now;
        }
        agrees
    }

    /// Gives up a snapshot that is not getting sent, and tells the viewer that there is none.
    pub fn expire_snapshot(&mut self, conn: ConnId, cx: &mut Context<'_>) {
        if self.snapshot.take_if(|snapshot| snapshot.is_overdue(cx.now)).is_some() {
            cx.net.send(conn, Message::SnapshotSize { bytes: 0 });
        }
    }

    /// Asks the call's router for assignments.
    pub fn ask(&mut self, conn: ConnId, constraints: Constraints, cx: &mut Context<'_>) {
        if !std::mem::replace(&mut self.placement.assign_pending, true) {
            let request = AssignRequest {
                shard: cx.shard.config.shard,
                conn,
                newcomer: (!self.access.has_ticket).then(|| self.credentials.newcomer()),
                token: self
                    .credentials
                    .entry_token()
                    .filter(|_| !self.access.has_ticket)
                    .map(str::to_owned),
                presence: self.access.newcomer.clone(),
                constraints,
            };
            cx.shard.post_to_router(
                &self.call,
                ShardMessage::AssignRequest(self.call.clone(), request),
            );
        }
    }
}

pub(super) fn out_of_turn() -> Refusal {
    misbehaved("a viewer may not send that")
}
