//! The ingest of a large call tells each edge its [partners](crate::admission::draw_standby), and tells it
//! again every few seconds.

use std::sync::Arc;

use panorelay_proto::member::RelayId;
use panorelay_proto::placement;
use panorelay_proto::wire::{Message, Partner};

use super::CallRouter;
use crate::admission::params::params;
use crate::config::TICK;
use crate::context::Context;
use crate::shard_message::ShardMessage;

impl CallRouter {
    /// Names the partners of the edges whose turn this tick is, if this is the ingest.
    pub(super) fn name_partners(&mut self, cx: &mut Context<'_>) {
        let table = &self.admissions.load_table;
        let leads = self.call.has_camera() && self.call.is_ingest(cx) && table.is_dense();
        let Some(homes) = self.call.homes.clone().filter(|_| leads) else { return };
        let turns = (params().partner_interval / TICK).max(1.0) as u64;
        self.admissions.partner_turn = (self.admissions.partner_turn + 1) % turns;
        let has_turn = |relay: RelayId| {
            placement::lot(&self.call.name, relay) % turns == self.admissions.partner_turn
        };
        let context = self.context(&self.call.name, &homes, &cx.shard.config.member.region, cx);
        for (edge, partners) in self.admissions.load_table.partners(context, has_turn) {
            if edge == cx.shard.id() {
                self.on_partners(partners, cx);
            } else if let Some(conn) = self.call.links.living(cx.now, edge) {
                cx.net.send(conn, Message::Partners { partners });
            }
        }
    }

    /// Hands this relay's partners to its shards.
    pub(super) fn on_partners(&mut self, partners: Vec<Partner>, cx: &mut Context<'_>) {
        self.admissions.manners.on_partners(cx.now);
        let partners = Arc::<[Partner]>::from(partners);
        self.call.post(|name| ShardMessage::Partners(name, partners.clone()), cx);
    }
}
