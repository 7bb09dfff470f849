//! Finds out whether an edge lives, for the [claims](crate::claim) of viewers who say that it does not.

use std::collections::BTreeMap;

use panorelay_proto::member::RelayId;
use panorelay_proto::units::Time;
use panorelay_proto::wire::Message;

use super::CallRouter;
use crate::claim::INQUIRY;
use crate::context::Context;
use crate::shard_message::ShardMessage;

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
    pub(crate) fn inquire(&mut self, relay: RelayId, cx: &mut Context<'_>) {
        if self.inquiries.0.insert(relay, cx.now).is_none() {
            self.reconcile(cx);
        }
        self.links.to(relay).into_iter().for_each(|conn| cx.net.send(conn, Message::Ping));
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
