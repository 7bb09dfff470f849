//! A shard's knowledge of what the guides of a call have decided.

use std::borrow::Cow;
use std::sync::Arc;

use panorelay_proto::call::CallName;
use panorelay_proto::decisions::Decisions;
use panorelay_proto::machine::ConnId;
use panorelay_proto::room::{ParticipantId, Ruling, Turn};
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Reason, Refusal};

use super::clock::CallClock;
use super::context::Context;
use super::credentials::for_now;
use super::shard_message::ShardMessage;
use crate::params::room::params;

/// The most requests that wait for the shard to be briefed.
const MAX_HELD: usize = 256;

/// What a guide asks for.
#[derive(Clone, Copy)]
pub(super) enum Request {
    Rule { participant: ParticipantId, ruling: Ruling, turn: Option<Turn> },
    Lock { locked: bool, turn: Option<Turn>, undoes: bool },
}

#[derive(Default)]
pub(super) struct Decided {
    pub decisions: Decisions,
    /// The call's clock, which comes with the last of the decisions. Until then nobody is fed, heard
    /// or obeyed.
    pub clock: Option<CallClock>,
    /// The decisions that the camera's relays are known to have.
    pub confirmed: Arc<Decisions>,
    /// Requests that came before the clock.
    pub held: Vec<(ConnId, Request)>,
    /// Decisions made while the shard might not have heard of their guide's removal. They have their
    /// place in time, and take effect once it would have.
    withheld: Decisions,
    /// When this relay was last seen to be partitioned.
    pub partitioned_at: Option<Time>,
}

impl Decided {
    /// Whether the shard would have heard of a guide's removal.
    fn is_current(&self, now: Time) -> bool {
        self.clock.is_some() && self.partitioned_at.is_none_or(|at| now - at >= params().catch_up)
    }

    /// Whether a decision may not hold yet where the frames are.
    pub fn is_pending(&self) -> bool {
        !self.withheld.is_empty() || !self.confirmed.includes(&self.decisions)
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

    /// Does what a guide asks, or holds that until it is known whether the guide has been removed.
    pub fn obey(
        &mut self,
        (conn, guide): (ConnId, ParticipantId),
        call: &CallName,
        request: Request,
        cx: &mut Context<'_>,
    ) -> Result<(), Refusal> {
        let Some(clock) = self.clock.filter(|_| self.held.is_empty()) else {
            if self.held.len() >= MAX_HELD {
                return Err(for_now(
                    Refusal::new(Reason::Full, "the relay cannot find the call"),
                    cx,
                ));
            }
            self.held.push((conn, request));
            return Ok(());
        };
        self.release(call, cx);
        let (now_ms, is_current) = (clock.ms(cx.now), self.is_current(cx.now));
        let mut known = Cow::Borrowed(&self.decisions);
        if !self.withheld.is_empty() {
            known.to_mut().adopt(&self.withheld);
        }
        let decision = match request {
            Request::Lock { locked, turn, undoes } => {
                let is_known = known.lock_author().is_some_and(|by| by.turn == turn);
                if is_current && locked == known.is_locked() && (is_known || !undoes) {
                    return Ok(());
                }
                known.locking(locked, guide, now_ms).in_turn(turn, &known)
            }
            // The guide's view of the room says when no more rulings are taken.
            Request::Rule { participant, ruling, turn } => {
                let decision = known.ruling_on(participant, ruling, guide, now_ms);
                decision.unwrap_or_default().in_turn(turn, &known)
            }
        };
        if is_current {
            self.adopt(call, &decision, cx);
        } else {
            self.withheld.adopt(&decision);
        }
        Ok(())
    }
}
