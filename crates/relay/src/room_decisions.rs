//! A shard's knowledge of what the guides of a call have decided.

use std::borrow::Cow;
use std::sync::Arc;

use panorelay_proto::call::CallName;
use panorelay_proto::decisions::{Decision, Decisions};
use panorelay_proto::room::{ParticipantId, Turn};
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Census, Message};

use super::clock::CallClock;
use super::context::Context;
use super::shard_message::ShardMessage;
use crate::params::room::params;

/// What a guide asks for.
#[derive(Clone, Copy)]
pub(super) struct Request {
    decision: Decision,
    turn: Option<Turn>,
    /// As in [`Message::Lock`].
    undoes: bool,
}

impl Request {
    pub fn of(message: &Message) -> Option<Self> {
        let (decision, turn, undoes) = match *message {
            Message::Rule { participant, ruling, turn } => {
                (Decision::Rule(participant, ruling), turn, false)
            }
            Message::Lock { locked: true, turn, undoes } => (Decision::Lock, turn, undoes),
            Message::Lock { locked: false, turn, undoes } => (Decision::Unlock, turn, undoes),
            Message::End { turn } => (Decision::End, turn, false),
            _ => return None,
        };
        Some(Self { decision, turn, undoes })
    }
}

#[derive(Default)]
pub(super) struct Decided {
    pub decisions: Decisions,
    /// The call's clock, which comes with the last of the decisions. Until then nobody is fed, heard
    /// or obeyed.
    pub clock: Option<CallClock>,
    /// The decisions that the camera's relays are known to have.
    pub confirmed: Arc<Decisions>,
    /// Who knocks, and the seats that were last known to be held, while there is a guide here.
    pub census: Census,
    /// Decisions made while the shard might not have heard of their guide's removal. They have their
    /// place in time, and take effect once it would have.
    withheld: Decisions,
    /// When this relay was last seen to be partitioned.
    pub partitioned_at: Option<Time>,
    /// Whether the router reaches the catalog, which then tells it what other relays cannot.
    hears_catalog: bool,
}

impl Decided {
    /// Whether the shard would have heard of a guide's removal.
    fn is_current(&self, now: Time) -> bool {
        let hears_relays = self.partitioned_at.is_none_or(|at| now - at >= params().catch_up);
        self.clock.is_some() && (hears_relays || self.hears_catalog)
    }

    /// Whether a decision may not hold yet where the frames are.
    pub fn is_pending(&self) -> bool {
        !self.withheld.is_empty()
            || (self.decisions.has_any() && !self.confirmed.includes(&self.decisions))
    }

    pub fn on_census(&mut self, census: &Census, hears_catalog: bool) {
        self.hears_catalog = hears_catalog;
        let held = census.held.clone().or(self.census.held.take());
        self.census = Census { held, knocking: census.knocking.clone(), ..*census };
    }

    /// Takes in decisions that have been made or found here, and tells the router.
    pub fn adopt(&mut self, call: &CallName, decisions: &Decisions, cx: &mut Context<'_>) {
        let news = self.decisions.adopt(decisions);
        if !news.is_empty() {
            cx.shard.post_to_router(call, ShardMessage::Decided(call.clone(), news));
        }
    }

    /// Lets the withheld decisions take effect, if it is time.
    pub fn release(&mut self, call: &CallName, cx: &mut Context<'_>) {
        if !self.withheld.is_empty() && self.is_current(cx.now) {
            let withheld = std::mem::take(&mut self.withheld);
            self.adopt(call, &withheld, cx);
        }
    }

    /// Takes in the router's decisions. A guide whom they remove may have removed their author first.
    pub fn on_news(&mut self, call: &CallName, news: &Decisions, cx: &mut Context<'_>) {
        self.decisions.adopt(news);
        if self.withheld.guides().any(|guide| news.is_removed(guide)) {
            let withheld = std::mem::take(&mut self.withheld);
            self.adopt(call, &withheld, cx);
        }
    }

    /// Does what a guide asks, or withholds that until it is known whether the guide has been removed.
    pub fn obey(
        &mut self,
        guide: ParticipantId,
        call: &CallName,
        request: Request,
        cx: &mut Context<'_>,
    ) {
        let (Some(clock), Request { decision, turn, undoes }) = (self.clock, request) else {
            return;
        };
        self.release(call, cx);
        let is_current = self.is_current(cx.now);
        let mut known = Cow::Borrowed(&self.decisions);
        if !self.withheld.is_empty() {
            known.to_mut().adopt(&self.withheld);
        }
        let as_it_is = if known.is_locked() { Decision::Lock } else { Decision::Unlock };
        if decision == as_it_is && is_current && !undoes {
            return;
        }
        // The guide's view of the room says when no more rulings are taken.
        let mut made = known.deciding(decision, (guide, turn), clock.ms(cx.now));
        if is_current {
            return self.adopt(call, &made, cx);
        }
        // By the time that it takes effect, others may have come in beyond the cut.
        if let Some((lock, held)) = made.lock().zip(self.census.held.as_ref()) {
            known.to_mut().adopt(&made);
            made.adopt(&Decisions::naming(lock, known.seats_to_name(held.clone())));
        }
        self.withheld.adopt(&made);
    }
}
