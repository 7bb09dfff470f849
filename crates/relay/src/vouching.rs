//! A shard's questions to other relays about its viewers' [seats](super::seat), and its answers to theirs.

use std::collections::BTreeMap;

use panorelay_proto::access::ViewerId;
use panorelay_proto::call::CallName;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;

use super::claim::Claim;
use super::context::Context;
use super::seat::{self, Heir, Question, Seats};
use super::shard_message::ShardMessage;
use super::viewers::Viewers;
use crate::params::session::params;

/// Asks for the seats of standbys if the relay has no room for a failure, and of viewers who have moved
/// to it. Tells edges which have been taken.
pub(super) fn ask(viewers: &mut Viewers, cx: &mut Context<'_>) {
    let is_round = cx.now - cx.shard.asked_at >= seat::ROUND;
    if is_round {
        cx.shard.asked_at = cx.now;
    } else if cx.shard.crowded_at.max(cx.shard.filled_at) < cx.now {
        return;
    }
    let mut questions = BTreeMap::<(&CallName, RelayId), Question>::new();
    for (&conn, session) in &mut viewers.sessions {
        let standby = (session.credentials.viewer, seat::number(cx.shard.config.shard, conn));
        // A standby that its viewer has left must not keep the seat from the next.
        let is_used = cx.now - session.heard < params().report_timeout * 1.5;
        if let Some(edge) = session.claim.take_over(cx.now) {
            questions.entry((&session.call, edge)).or_default().taken.push(standby);
        } else if is_used && let Some(edge) = session.claim.edge_to_ask(cx.now, is_round, cx.shard)
        {
            questions.entry((&session.call, edge)).or_default().standbys.push(standby);
        }
    }
    for ((call, edge), question) in questions {
        cx.shard.post_to_router(call, ShardMessage::Inquire(call.clone(), edge, question));
    }
}

pub(super) fn answer(
    viewers: &mut Viewers,
    call: &CallName,
    relay: RelayId,
    question: &Question,
    cx: &mut Context<'_>,
) {
    let mut answers = BTreeMap::<RelayId, Seats>::new();
    let mut tell = |viewer, heir: Option<Heir>, age_ms| {
        if let Some((relay, number)) = heir {
            answers.entry(relay).or_default().push((viewer, number, age_ms));
        }
    };
    for &(viewer, number) in &question.taken {
        each_claim(viewers, call, viewer, |_, claim| {
            tell(viewer, claim.seat.on_taken(cx.now, (relay, number)), None);
        });
    }
    for &(viewer, number) in &question.standbys {
        each_claim(viewers, call, viewer, |_, claim| {
            if let Some((age_ms, former)) = claim.vouch(cx.now, (relay, number)) {
                tell(viewer, former, None);
                tell(viewer, Some((relay, number)), Some(age_ms));
            }
        });
    }
    for (relay, seats) in answers {
        cx.shard.post_to_router(call, ShardMessage::Vouch(call.clone(), relay, seats));
    }
}

pub(super) fn on_answer(
    viewers: &mut Viewers,
    call: &CallName,
    edge: RelayId,
    seats: &Seats,
    cx: &Context<'_>,
) {
    for &(viewer, number, age_ms) in seats {
        each_claim(viewers, call, viewer, |conn, claim| {
            if seat::number(cx.shard.config.shard, conn) == number {
                claim.seat.on_answer(cx.now, edge, age_ms);
            }
        });
    }
}

/// Visits the claim of each of a viewer's connections to the shard.
fn each_claim(
    viewers: &mut Viewers,
    call: &CallName,
    viewer: ViewerId,
    mut visit: impl FnMut(ConnId, &mut Claim),
) {
    let Some(subscribers) = viewers.by_call.get(call) else { return };
    for &(_, conn) in subscribers.conns.range((viewer, ConnId(0))..=(viewer, ConnId(u64::MAX))) {
        viewers.sessions.entry(conn).and_modify(|session| visit(conn, &mut session.claim));
    }
}
