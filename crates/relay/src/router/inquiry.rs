//! Finds out whether an edge lives, for the [claims](crate::claim) of viewers who say that it does not,
//! and which [seats](crate::seat) it vouches for.

use std::collections::BTreeMap;
use std::sync::Arc;

use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::units::Time;
use panorelay_proto::wire::Message;

use super::CallRouter;
use crate::claim::INQUIRY;
use crate::context::Context;
use crate::seat::{Question, Seats, shard_of};
use crate::shard_message::ShardMessage;

/// Keeps a `Ping` or `Seats` well within the longest message.
const MAX_SEATS: usize = 4096;

/// The relays that have lately been asked, and when last.
#[derive(Default)]
pub(super) struct Inquiries(BTreeMap<RelayId, Time>);

impl Inquiries {
    /// The relays to stay linked with for their answers.
    pub fn relays(&mut self, now: Time) -> impl Iterator<Item = RelayId> {
        self.0.retain(|_, &mut at| now - at < INQUIRY);
        self.0.keys().copied()
    }
}

impl CallRouter {
    pub(crate) fn inquire(&mut self, relay: RelayId, question: &Question, cx: &mut Context<'_>) {
        if self.inquiries.0.insert(relay, cx.now).is_none() {
            self.reconcile(cx);
        }
        let Some(conn) = self.links.to(relay) else { return };
        let Question { standbys, taken } = question;
        for part in 0..standbys.len().max(taken.len()).div_ceil(MAX_SEATS).max(1) {
            let of = |all: &[_]| all.chunks(MAX_SEATS).nth(part).unwrap_or_default().to_vec();
            cx.net.send(conn, Message::Ping { standbys: of(standbys), taken: of(taken) });
        }
    }

    pub(super) fn on_ping(
        &self,
        (relay, conn): (RelayId, ConnId),
        question: Question,
        cx: &mut Context<'_>,
    ) {
        cx.net.send(conn, Message::Pong);
        if !question.standbys.is_empty() || !question.taken.is_empty() {
            let question = Arc::new(question);
            for &shard in self.shards.keys() {
                cx.shard
                    .post(shard, ShardMessage::Asked(self.call.clone(), relay, question.clone()));
            }
        }
    }

    /// Passes a shard's word to a relay that has asked, on the newest link that this has dialled.
    pub(crate) fn vouch(&self, relay: RelayId, seats: &Seats, cx: &mut Context<'_>) {
        let links = self.links.with(relay).filter(|(_, link)| !link.dialled);
        if let Some((conn, _)) = links.max_by_key(|(_, link)| link.since) {
            for part in seats.chunks(MAX_SEATS) {
                cx.net.send(conn, Message::Seats { seats: part.to_vec() });
            }
        }
    }

    pub(super) fn on_seats(&self, edge: RelayId, seats: Seats, cx: &mut Context<'_>) {
        let mut by_shard = BTreeMap::<usize, Seats>::new();
        for seat @ (_, number, _) in seats {
            by_shard.entry(shard_of(number)).or_default().push(seat);
        }
        for (shard, seats) in by_shard.into_iter().filter(|it| self.shards.contains_key(&it.0)) {
            cx.shard.post(shard, ShardMessage::Vouched(self.call.clone(), edge, seats));
        }
    }

    /// Takes a relay's answer. One that drains has sent its viewers away, so they are right to leave it.
    pub(super) fn on_pong(&self, relay: RelayId, cx: &mut Context<'_>) {
        if let Some(&at) = self.inquiries.0.get(&relay).filter(|_| !self.links.is_draining(relay)) {
            for shard in 0..cx.shard.config.member.ports.len() {
                cx.shard.post(shard, ShardMessage::Answered(relay, at));
            }
        }
    }
}
