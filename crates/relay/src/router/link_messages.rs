//! What a router makes of another relay's messages.

use panorelay_proto::access::Right;
use panorelay_proto::machine::ConnId;
use panorelay_proto::wire::{Message, Refusal};

use super::CallRouter;
use super::links::Distance;
use super::room::Origin;
use super::tree::quiet;
use crate::context::Context;
use crate::credentials::denial;
use crate::watched::Watched;

impl CallRouter {
    pub(super) fn on_link_message(
        &mut self,
        conn: ConnId,
        message: Message,
        cx: &mut Context<'_>,
    ) -> Result<(), Refusal> {
        let Some(link) = self.call.links.open.get_mut(&conn) else { return Ok(()) };
        match message {
            Message::Load(load) if load.is_valid() && load.member.id == link.relay => {
                link.heard = Some(cx.now);
                link.first_heard.get_or_insert(cx.now);
                link.region = Some(load.member.region.clone());
                link.distance = Distance::between(&cx.shard.config.member, &load.member);
                cx.shard.peers.on_load(cx.now, conn, &load);
                self.on_load(load, cx);
            }
            Message::Link { hello, .. } if !link.dialled => {
                let authority = &cx.shard.config.authority;
                authority.check(&hello.token, &self.call.name, Right::Peer).map_err(denial)?;
                link.token = Some((hello.token, cx.shard.key_generation));
            }
            Message::Ping => cx.net.send(conn, Message::Pong),
            Message::Pong => self.reach.on_answer(&mut self.call, cx),
            Message::Homes(homes)
                if self.call.homes.as_ref().is_some_and(|it| it.is_rival_of(&homes)) =>
            {
                link.rival = Some(homes.take.id);
            }
            Message::Homes(homes) => {
                link.knows = link.knows.max(Some(homes.stamp()));
                self.learn(*homes, cx)?;
                self.call.dismiss_old_cameras(cx);
            }
            Message::Catalog(catalog) if link.dialled => {
                self.forwarder.on_catalog(&mut self.call, *catalog, cx)?
            }
            Message::Pull(pull) if !link.dialled => {
                link.set_pull(pull, cx.shard.id());
                if !link.is_child() {
                    self.room.forget_child(conn);
                }
                self.call.links.reconcile_at = Some(cx.now);
            }
            Message::Route(mut route) if link.dialled => {
                if route.path.contains(&cx.shard.id()) {
                    route.path.clear();
                }
                link.route = route;
                self.call.links.reconcile_at = Some(cx.now);
            }
            Message::Quiet { path } if !link.dialled => {
                link.heard = Some(cx.now);
                link.set_quiet_path(cx.now, path);
                self.call.links.reconcile_at = Some(cx.now);
            }
            Message::Suspect { relay } => quiet::on_suspect(&mut self.call.links, conn, relay, cx),
            message @ Message::Watched { .. } if !link.dialled => {
                link.watched = Watched::from_message(message);
                self.tree.send_watched(&mut self.call, Watched::has_outgrown, cx);
            }
            Message::Holds(holds) if !link.dialled => link.on_holds(holds),
            Message::RoomState(state) if state.is_valid() => {
                self.room.on_state(cx.now, Origin::Link(conn), Some(link), state.into());
            }
            Message::Post { post, run, asks } => self.on_post(conn, (*post, run), asks, cx),
            Message::HasPost { from, turn } => self.on_has_post(conn, (from, turn), cx),
            Message::Briefing { decisions, clock, has_more } => {
                let mut outcome = Ok(());
                self.with_keeper(cx, |keeper, call, cx| {
                    outcome = keeper.on_briefing(call, conn, &decisions, (clock, has_more), cx);
                });
                outcome?;
            }
            Message::Hosts(word) => {
                let from = (conn, link.relay);
                self.with_keeper(cx, |keeper, call, cx| keeper.on_hosts(call, from, &word, cx));
            }
            Message::Refused(_) => cx.close(conn),
            Message::AskCensus { with_seats, lock_age_ms } => {
                let census = self.own_census(with_seats, lock_age_ms, cx);
                cx.net.send(conn, Message::Census(Box::new(census)));
            }
            Message::Census(census) => {
                let relay = link.relay;
                self.on_census(relay, *census, cx);
            }
            message => self.on_admission_message(conn, message, cx)?,
        }
        Ok(())
    }
}
