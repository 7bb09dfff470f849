//! A router's part in a call's posts. It takes as many from its own viewers as the whole call can bear, and floods
//! its [board](crate::board) along every link of both trees. A post is confirmed once a second relay has it.

use std::sync::Arc;

use panorelay_proto::decisions::RunMark;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::post::{
    Content, KeptMessages, MAX_POST_BYTES, OwnerAnswer, Post, PostRefusal,
};
use panorelay_proto::room::{ParticipantId, Turn};
use panorelay_proto::units::TimeDelta;
use panorelay_proto::wire::Message;

use super::CallRouter;
use super::post_state::{Posts, Unconfirmed};
use super::room::carries_room;
use crate::board::{Cursor, Encoded, Submission, kept_since_ms};
use crate::context::Context;
use crate::params::posts::params;
use crate::shard_message::ShardMessage;

/// How often old posts are dropped.
const SWEEP_INTERVAL: TimeDelta = TimeDelta::ms(1000);
/// For how long a viewer names its last post as the one that must come first.
const ORDER_TIME: TimeDelta = TimeDelta::secs(60.0);
/// How long that one is waited for in a call that may have lost it.
const EARLIER_PATIENCE: TimeDelta = TimeDelta::ms(3000);

/// Whether no other relay could have a post. One that has failed counts, since a list would rely on its having none.
fn is_only_relay(cx: &Context<'_>) -> bool {
    let is_stopped_in_order = |it: &Member| {
        it.has_drained || it.draining && !it.is_gone() || cx.shard.relays_gone.contains(&it.id)
    };
    cx.shard.members.iter().all(|it| it.id == cx.shard.id() || is_stopped_in_order(it))
}

impl CallRouter {
    /// Takes a post from a viewer of this relay. Its sender repeats it until it is answered.
    pub(crate) fn on_submission(&mut self, submission: Submission, cx: &mut Context<'_>) {
        let Submission { post, after, asker: (shard, conn) } = submission;
        let turn = post.turn;
        if !self.posts.board.has_had(post.from, Turn(turn.0, after))
            && !self.has_lost_earlier(post.from, turn, cx)
        {
            return;
        }
        if let Some(outcome) = self.submit(post, Some((shard, conn)), cx) {
            cx.shard.post(shard, ShardMessage::Said(conn, turn, outcome.err()));
        }
    }

    /// Whether the post before this one has gone with a restart of all relays. The call's clock is then new, and the
    /// post does not come although a home is heard and no relay is missed.
    fn has_lost_earlier(&mut self, from: ParticipantId, turn: Turn, cx: &Context<'_>) -> bool {
        let is_new = self.keeper.clock.is_some_and(|it| it.age(cx.now) < ORDER_TIME);
        if !is_new || !self.call.hears_home(cx) || self.call.links.misses_any() {
            self.posts.held_back.remove(&from);
            return false;
        }
        let (held, since) = self.posts.held_back.entry(from).or_insert((turn, cx.now));
        if std::mem::replace(held, turn) != turn {
            *since = cx.now;
        }
        cx.now - *since >= EARLIER_PATIENCE
    }

    /// Takes the owner's post, or gives the owner all posts. One relay does that for the whole call, so they keep their order.
    pub(crate) fn post_for_owner(
        &mut self,
        written: Option<(Turn, Content)>,
        cx: &mut Context<'_>,
    ) -> OwnerAnswer {
        self.order(None, cx);
        let (Some(homes), Some(clock)) = (self.call.homes.clone(), self.keeper.clock) else {
            return OwnerAnswer::Pending;
        };
        if homes.ingest != cx.shard.id() {
            return OwnerAnswer::Elsewhere(homes.ingest);
        }
        let Some((turn, content)) = written else {
            return OwnerAnswer::Posts(
                self.posts.board.posts().map(|it| it.post.clone()).collect(),
            );
        };
        let is_of_other_take = matches!(
            &content,
            Content::Note { take, note, .. } if *take != homes.take.id && !note.is_null()
        );
        if is_of_other_take || homes.ended || self.keeper.decisions.is_ended() {
            return OwnerAnswer::Refused(PostRefusal::NotLive);
        }
        // Two relays of the API may tell of one note's changes in the wrong order.
        if self.posts.board.has_later_than(&content) {
            return OwnerAnswer::Posts(Vec::new());
        }
        // The owner has one post on each page, and its number tells a repeat from another request.
        let has_had = |number| self.posts.board.has_had(ParticipantId::OWNER, Turn(turn.0, number));
        if has_had(1) && (!has_had(turn.1) || has_had(turn.1.saturating_add(1))) {
            return OwnerAnswer::Taken;
        }
        let post = Post { from: ParticipantId::OWNER, turn, at_ms: clock.ms(cx.now), content };
        match self.submit(post.clone(), None, cx) {
            None => OwnerAnswer::Pending,
            Some(Err(refusal)) => OwnerAnswer::Refused(refusal),
            Some(Ok(())) => {
                let mut kept = self.posts.board.posts().map(|it| &it.post);
                let first = kept.find(|it| (it.from, it.turn) == (post.from, turn)).cloned();
                OwnerAnswer::Posts(vec![first.unwrap_or(post)])
            }
        }
    }

    /// The messages that this relay has, whatever its part in the call.
    pub(crate) fn kept_messages(&self) -> KeptMessages {
        let met = self.posts.met.keys().copied().chain(self.relays_in_call()).collect();
        KeptMessages { met, ..self.posts.board.kept_messages(self.keeper.decisions.run()) }
    }

    fn relays_in_call(&self) -> impl Iterator<Item = RelayId> {
        let linked = self.call.links.open.values().filter(|it| it.heard.is_some());
        linked.map(|it| it.relay).chain(self.call.homes.iter().flat_map(|it| it.relays()))
    }

    /// What has become of a post that enters here, once that is known.
    fn submit(
        &mut self,
        post: Post,
        asker: Option<(usize, ConnId)>,
        cx: &mut Context<'_>,
    ) -> Option<Result<(), PostRefusal>> {
        let name = (post.from, post.turn);
        if !self.posts.board.has_had(post.from, post.turn) {
            let take = self.call.homes.as_ref().map(|homes| homes.take.id);
            let new = Encoded::new(post, self.keeper.decisions.run().mark(take));
            if let Err(refusal) = self.posts.admit(cx.now, &new, self.room.own_share()) {
                return Some(Err(refusal));
            }
            self.posts.unconfirmed.insert(name, Unconfirmed { since: cx.now, asker });
            self.add_post(new, cx);
        }
        let is_alone = self.call.is_ingest(cx)
            && self.call.homes.as_ref().is_some_and(|homes| homes.second.is_none())
            && is_only_relay(cx);
        match self.posts.unconfirmed.get_mut(&name).filter(|_| !is_alone) {
            Some(waiting) => waiting.asker = asker,
            None => return Some(Ok(())),
        }
        None
    }

    /// Takes a post from another relay's board.
    pub(super) fn on_post(
        &mut self,
        conn: ConnId,
        (post, run): (Post, RunMark),
        asks: bool,
        cx: &mut Context<'_>,
    ) {
        if asks {
            cx.net.send(conn, Message::HasPost { from: post.from, turn: post.turn });
        }
        if !self.posts.board.has_had(post.from, post.turn) {
            let new = Encoded::new(post, run);
            if new.json.len() <= MAX_POST_BYTES && Some(new.post.at_ms) >= self.kept_since_ms(cx) {
                self.add_post(new, cx);
            }
        }
    }

    /// Takes another relay's word that it has a post. That of a child shows nothing of the way to the homes.
    pub(super) fn on_has_post(
        &mut self,
        conn: ConnId,
        name: (ParticipantId, Turn),
        cx: &mut Context<'_>,
    ) {
        let is_parent = self.call.links.open.get(&conn).is_some_and(|link| link.dialled);
        if (is_parent || self.call.is_home(cx))
            && let Some(Unconfirmed { asker: Some((shard, asker)), .. }) =
                self.posts.unconfirmed.remove(&name)
        {
            cx.shard.post(shard, ShardMessage::Said(asker, name.1, None));
        }
    }

    fn add_post(&mut self, new: Arc<Encoded>, cx: &mut Context<'_>) {
        // A relay that has just come is sent old posts, which the call has long paid for.
        let age_ms = self.keeper.clock.map_or(0, |it| it.ms(cx.now).saturating_sub(new.post.at_ms));
        let taken_at = cx.now - TimeDelta::ms(age_ms as i64);
        let cost = params().call_rate.time_for(new.bytes());
        self.posts.limits[usize::from(new.post.leads())].spend(taken_at, cost);
        self.posts.board.add(new.clone());
        self.call.post(|name| ShardMessage::PostDown(name, new.clone()), cx);
        self.flood_posts(cx);
    }

    /// Gives all posts to a shard that has just gained its first viewer.
    pub(super) fn send_posts_to(&self, shard: usize, cx: &mut Context<'_>) {
        for post in self.posts.board.posts() {
            cx.shard.post(shard, ShardMessage::PostDown(self.call.name.clone(), post.clone()));
        }
    }

    fn flood_posts(&mut self, cx: &mut Context<'_>) {
        let Posts { board, cursors, unconfirmed, .. } = &mut self.posts;
        self.call.links.each_flowing(|conn, link| {
            if !carries_room(cx.now, link) {
                return;
            }
            let cursor = cursors.entry(conn).or_insert_with(|| Cursor::new(cx.now));
            while let Some(next) = cursor.next(cx.now, (board, params().link_pace), |_| true) {
                let asks = unconfirmed.contains_key(&(next.post.from, next.post.turn));
                cx.net.send(
                    conn,
                    Message::Post { post: Box::new(next.post.clone()), run: next.run, asks },
                );
            }
        });
    }

    pub(super) fn tend_posts(&mut self, cx: &mut Context<'_>) {
        self.posts.clock = self.keeper.clock.or(self.posts.clock);
        if self.posts.board.posts().next().is_some() {
            self.flood_posts(cx);
        }
        if cx.now < self.posts.sweep_at {
            return;
        }
        let since_ms = self.kept_since_ms(cx).unwrap_or(0);
        let present = Vec::from_iter(self.relays_in_call());
        self.posts.held_back.retain(|_, (_, since)| cx.now - *since < ORDER_TIME);
        let Posts { board, cursors, unconfirmed, seats, met, sweep_at, .. } = &mut self.posts;
        met.extend(present.into_iter().map(|relay| (relay, cx.now)));
        met.retain(|_, at| cx.now - *at < params().memory);
        *sweep_at = cx.now + SWEEP_INTERVAL;
        board.forget_before(since_ms);
        cursors.retain(|conn, _| self.call.links.open.contains_key(conn));
        unconfirmed.retain(|_, it| cx.now - it.since < params().memory);
        seats.retain(|_, limit| !limit.is_rested(cx.now));
    }

    fn kept_since_ms(&self, cx: &Context<'_>) -> Option<u64> {
        let clock = self.keeper.clock.or(self.posts.clock)?;
        Some(kept_since_ms(clock.ms(cx.now), self.keeper.decisions.run()))
    }
}
