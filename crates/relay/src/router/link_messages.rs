//! What a router makes of another relay's messages.

use panorelay_proto::access::Right;
use panorelay_proto::load::Load;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::wire::{Message, Refusal, misbehaved};

use super::partition::PartitionDetector;
use super::room::Origin;
use super::{CallRouter, link};
use crate::context::Context;
use crate::credentials::denial;
use crate::shard_message::ShardMessage;
use crate::watched::Watched;

impl CallRouter {
    pub(super) fn on_link_message(
        &mut self,
        conn: ConnId,
        message: Message,
        cx: &mut Context<'_>,
    ) -> Result<(), Refusal> {
        let Some(link) = self.links.open.get_mut(&conn) else { return Ok(()) };
        match message {
            Message::Load(load) if load.is_valid() && load.member.id == link.relay => {
                link.heard = Some(cx.now);
                link.region = Some(load.member.region.clone());
                self.on_load(load, cx);
            }
            Message::Link { hello, .. } if !link.dialled => {
                let authority = &cx.shard.config.authority;
                authority.check(&hello.token, &self.call, Right::Peer).map_err(denial)?;
                link.token = Some((hello.token, cx.shard.key_generation));
            }
            Message::Ping => cx.net.send(conn, Message::Pong),
            Message::Pong => self.set_reachable(PartitionDetector::Answered, cx),
            Message::Homes(homes)
                if self.homes.as_ref().is_some_and(|it| it.is_rival_of(&homes)) =>
            {
                link.rival = Some(homes.take.id);
            }
            Message::Homes(homes) => {
                link.knows = link.knows.max(Some(homes.stamp()));
                self.learn(*homes, cx)?;
                self.dismiss_old_cameras(cx);
            }
            Message::Catalog(catalog) if link.dialled => self.on_catalog(*catalog, cx)?,
            Message::Pull { take, want } if !link.dialled => {
                link.pull = link::Pull { take, want };
                self.reconcile(cx);
            }
            Message::Watched { tracks, viewers } if !link.dialled => {
                link.watched = Watched::new(tracks, viewers);
            }
            Message::Holds(holds) if !link.dialled => link.on_holds(holds),
            Message::Assign { request_id, newcomer, constraints } => {
                self.on_assign((conn, request_id), newcomer, constraints, cx)
            }
            Message::Assigned { request_id, endpoints, seat } => {
                self.on_assigned((conn, request_id), endpoints, seat, cx)
            }
            Message::Migrate(migration) => self.on_migration(migration, cx),
            Message::InterRegionDelay { ms } if link.dialled => link.inter_region_delay_ms = ms,
            Message::RoomState(state) if state.is_valid() => {
                let origin = if link.dialled { Origin::Home(conn) } else { Origin::Edge(conn) };
                self.on_room_state(cx.now, origin, state.into());
            }
            Message::Briefing { decisions, clock } => {
                self.on_briefing(conn, (&decisions, clock), cx)
            }
            Message::Refused(_) => cx.close(conn),
            message => {
                let from = (conn, link.relay);
                self.on_seat_message(from, message, cx)?;
            }
        }
        Ok(())
    }

    fn on_load(&mut self, load: Load, cx: &mut Context<'_>) {
        if let Some(calendar_s) = load.calendar_s {
            cx.shard.note_calendar(cx.now, load.member.id, calendar_s);
        }
        if load.cpu.is_none_or(|cpu| cpu.seeks_calls) {
            cx.shard.room_elsewhere_at = Some(cx.now);
        }
        match load.cpu.filter(|cpu| cpu.is_prompt && !load.member.draining) {
            Some(cpu) => cx.shard.prompt_peers.insert(load.member.id, (cx.now, cpu.spare > 0.0)),
            None => cx.shard.prompt_peers.remove(&load.member.id),
        };
        self.links.meet(&load.member);
        if self.links.is_sought(load.member.id) || self.admissions.load_table.has_use_for(&load) {
            self.admissions.load_table.update(cx.now, load);
            self.nudge_admissions(cx.now);
        }
        if self.clock.is_none() {
            self.tend_briefings(cx);
        }
    }

    fn on_seat_message(
        &mut self,
        (conn, relay): (ConnId, RelayId),
        message: Message,
        cx: &mut Context<'_>,
    ) -> Result<(), Refusal> {
        match message {
            Message::Seats { changes } => self.on_seats(conn, &changes, cx),
            Message::Verdicts { verdicts } => self.on_verdicts(verdicts, cx),
            Message::AskCensus { with_seats } => {
                let census = self.own_census(with_seats, cx);
                cx.net.send(conn, Message::Census(Box::new(census)));
            }
            Message::Census(census) => self.on_census(relay, *census, cx),
            Message::Find { asker, query } => {
                let page = self.with_ledger(cx.now, |ledger, setting| ledger.find(query, setting));
                cx.net.send(conn, Message::Found { asker, page: Box::new(page) });
            }
            Message::Found { asker: (shard, guide), page } => {
                if self.shards.contains_key(&shard) {
                    cx.shard.post(shard, ShardMessage::Found(ConnId(guide), page));
                }
            }
            _ => return Err(misbehaved("a relay may not send that")),
        }
        Ok(())
    }
}
