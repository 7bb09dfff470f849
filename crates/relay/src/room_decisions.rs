//! A shard's knowledge of what the guides of a call have decided.

use panorelay_proto::call::CallName;
use panorelay_proto::decisions::Decisions;
use panorelay_proto::machine::ConnId;
use panorelay_proto::room::{ParticipantId, Ruling};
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
    Rule(ParticipantId, Ruling),
    Lock(bool),
}

#[derive(Default)]
pub(super) struct Decided {
    pub decisions: Decisions,
    /// The call's clock, which comes with the last of the decisions. Until then nobody is fed, heard
    /// or obeyed.
    pub clock: Option<CallClock>,
    /// Requests that came while the shard might have lacked a decision.
    pub held: Vec<(ConnId, Request)>,
    /// When this relay was last seen to be partitioned.
    pub partitioned_at: Option<Time>,
}

impl Decided {
    /// Whether the shard would have heard of a guide's removal.
    pub fn is_current(&self, now: Time) -> bool {
        self.clock.is_some() && self.partitioned_at.is_none_or(|at| now - at >= params().catch_up)
    }

    /// Takes in decisions that have been made or found here, and tells the router.
    pub fn adopt(&mut self, call: &CallName, decisions: &Decisions, cx: &mut Context<'_>) {
        let news = self.decisions.adopt(decisions);
        if !news.is_empty() {
            cx.shard.post_to_router(call, ShardMessage::Decided(call.clone(), news));
        }
    }

    /// Does what a guide asks, or holds that until it is known whether the guide has been removed.
    pub fn obey(
        &mut self,
        conn: ConnId,
        call: &CallName,
        request: Request,
        cx: &mut Context<'_>,
    ) -> Result<(), Refusal> {
        let may_obey = self.is_current(cx.now) && self.held.is_empty();
        let Some(clock) = self.clock.filter(|_| may_obey) else {
            if self.held.len() >= MAX_HELD {
                return Err(for_now(
                    Refusal::new(Reason::Full, "the relay cannot find the call"),
                    cx,
                ));
            }
            self.held.push((conn, request));
            return Ok(());
        };
        let now_s = clock.seconds(cx.now);
        let decision = match request {
            Request::Lock(locked) => Some(self.decisions.locking(locked, now_s)),
            Request::Rule(participant, ruling) => {
                self.decisions.ruling_on(participant, ruling, now_s)
            }
        };
        // The guide's view of the room says when no more rulings are taken.
        self.adopt(call, &decision.unwrap_or_default(), cx);
        Ok(())
    }
}
