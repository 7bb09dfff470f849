//! A shard finds its viewers new standbys in turn: in a large call by itself, among its relay's partners,
//! and otherwise by asking a home.

use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::wire::Constraints;

use super::context::Context;
use super::session::ViewerSession;
use super::subscribers::Subscribers;
use super::viewers::Viewers;
use crate::admission::draw_standby;

impl ViewerSession {
    /// Finds it a standby now, or when the shard's limit allows.
    pub fn await_standby(
        &mut self,
        conn: ConnId,
        avoid: Vec<RelayId>,
        subscribers: &mut Subscribers,
        cx: &mut Context<'_>,
    ) {
        if self.placement.assign_pending {
            return;
        }
        if subscribers.standbys.waiting.is_empty() && cx.shard.allows_standby(cx.now) {
            return self.give_standby(conn, avoid, subscribers, cx);
        }
        self.placement.assign_pending = true;
        subscribers.standbys.waiting.push_back((conn, avoid));
    }

    fn give_standby(
        &mut self,
        conn: ConnId,
        avoid: Vec<RelayId>,
        subscribers: &Subscribers,
        cx: &mut Context<'_>,
    ) {
        let (mut random, shard) = (cx.shard.random.fork(), &*cx.shard);
        let (partners, edge) =
            (subscribers.standbys.partners(cx.now), (&self.call, &shard.config.member));
        let standby = draw_standby(partners, edge, &avoid, |it| shard.member(it), &mut random);
        let Some(standby) = standby.filter(|_| self.access.is_in()) else {
            let edge = Some(shard.id());
            return self.ask(conn, Constraints { edge, avoid, only_near: None }, cx);
        };
        let (homes, decisions) =
            (subscribers.homes.as_deref(), &subscribers.room.decided.decisions);
        self.send_assignment(conn, vec![standby], (homes, decisions), cx);
    }
}

impl Viewers {
    /// Finds standbys for as many of those who wait as the shard's limit allows.
    pub fn serve_standbys(&mut self, cx: &mut Context<'_>) {
        for subscribers in self.by_call.values_mut() {
            let mut waiting = std::mem::take(&mut subscribers.standbys.waiting);
            waiting.retain(|(conn, _)| self.sessions.contains_key(conn));
            while let Some((conn, avoid)) =
                waiting.pop_front_if(|_| cx.shard.allows_standby(cx.now))
            {
                let session = self.sessions.get_mut(&conn).expect("it is present");
                session.placement.assign_pending = false;
                session.give_standby(conn, avoid, subscribers, cx);
            }
            subscribers.standbys.waiting = waiting;
        }
    }
}
