//! The ingest evens out a call's assignments, and the relays that have them ask the viewers to move.

use panorelay_proto::wire::{Message, Migration};

use super::CallRouter;
use super::admission_queue::AdmissionQueue;
use crate::admission::params::params;
use crate::context::Context;
use crate::events::{EventKind, RelayEvent};
use crate::shard_message::{Interest, ShardMessage};

impl CallRouter {
    /// Starts a round of moves, if this is the ingest and one is due.
    pub(super) fn rebalance(&mut self, cx: &mut Context<'_>) {
        let leads = self.call.has_camera() && cx.now >= self.admissions.migrate_at;
        let Some(homes) = self.call.homes.clone().filter(|it| leads && it.ingest == cx.shard.id())
        else {
            return;
        };

        let call = self.call.name.clone();
        let context = self.context(&call, &homes, &cx.shard.config.member.region, cx);
        let AdmissionQueue { load_table, gathering, .. } = &mut self.admissions;
        let mut migrations = load_table.migrations(cx.now, context, &mut cx.shard.random);
        if migrations.is_empty() {
            let fed: Vec<_> = self.call.links.children(cx.now).map(|(_, it)| it.relay).collect();
            migrations = gathering.round(cx.now, load_table, context, &fed, &mut cx.shard.random);
        }
        let pause = if migrations.is_empty() {
            params().migration_interval
        } else {
            params().assignment_timeout
        };
        self.admissions.migrate_at = cx.now + pause * (1.0 + cx.shard.random.f64());
        for (from, migration) in migrations {
            let kind = EventKind::Migration(migration.cause);
            cx.shard.events.push(RelayEvent::of_call(kind, &self.call.name, Some(from)));
            if from == cx.shard.id() {
                self.on_migration(migration, cx);
            } else if let Some(conn) = self.call.links.living(cx.now, from) {
                cx.net.send(conn, Message::Migrate(migration));
            }
        }
    }

    /// Passes a move to a shard, drawn by how many of the call's viewers it has, or evenly for a standby.
    pub(super) fn on_migration(&mut self, migration: Migration, cx: &mut Context<'_>) {
        let weight = |subscribers: &Interest| {
            if migration.beside.is_some() { 1 } else { subscribers.viewers }
        };
        let mut left =
            cx.shard.random.u32(..self.call.shards.values().map(weight).sum::<u32>().max(1));
        for (&shard, subscribers) in &self.call.shards {
            match left.checked_sub(weight(subscribers)) {
                Some(rest) => left = rest,
                None => {
                    return cx
                        .shard
                        .post(shard, ShardMessage::Migrate(self.call.name.clone(), migration));
                }
            }
        }
    }
}
