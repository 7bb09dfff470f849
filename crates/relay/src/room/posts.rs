//! A shard's part in a call's posts: who may write what, and sending each viewer those that it may read.
//!
//! A viewer is sent them on both its connections and drops the second copy, so it misses none at a failover.

use std::collections::BTreeMap;
use std::sync::Arc;

use panorelay_proto::call::CallName;
use panorelay_proto::machine::ConnId;
use panorelay_proto::post::{Content, Draft, Post, PostRefusal, Readers};
use panorelay_proto::room::{Role, Turn};
use panorelay_proto::units::Time;
use panorelay_proto::wire::Message;

use super::{Attendance, Room, is_muted};
use crate::board::{Board, Cursor, Delivery, Encoded, Reader, Submission, answer, kept_since_ms};
use crate::context::Context;
use crate::limits::RateLimit;
use crate::params::posts::params;
use crate::params::room::params as room_params;
use crate::shard_message::ShardMessage;

impl Room {
    /// Passes a viewer's message to the router, or refuses it. It ignores one that it cannot judge yet, which is repeated.
    pub fn on_say(
        &self,
        (conn, call): (ConnId, &CallName),
        (turn, after): (Turn, u32),
        draft: &str,
        cx: &mut Context<'_>,
    ) {
        let (Some(attendee), Some(clock)) = (self.attendees.get(&conn), self.decided.clock) else {
            return;
        };
        if self.known.audience == 0 && !self.known.is_in_use() {
            return;
        }
        let (from, decisions) = (attendee.id, &self.decided.decisions);
        let role = attendee.role(decisions);
        let leads = role == Role::Guide;
        let is_muted = is_muted(from, role, decisions) || decisions.is_removed(from);
        let judged = Draft::from_json(draft).and_then(|draft| match draft.to {
            _ if turn.1 == 0 => Err(PostRefusal::Malformed),
            _ if is_muted => Err(PostRefusal::Muted),
            Readers::Everyone if !leads && self.known.is_large() => Err(PostRefusal::Tour),
            _ => Ok(Draft { asker: draft.asker.filter(|_| leads), ..draft }),
        });
        match judged {
            Ok(draft) => {
                let content =
                    Content::Message { name: attendee.presence.name.clone(), leads, draft };
                let post = Post { from, turn, at_ms: clock.ms(cx.now), content };
                let submission = Submission { post, after, asker: (cx.shard.config.shard, conn) };
                let message = ShardMessage::PostUp(call.clone(), Box::new(submission));
                cx.shard.post_to_router(call, message);
            }
            Err(refusal) => cx.net.send(conn, answer(turn, Some(refusal))),
        }
    }

    /// Takes a post from the router. Viewers get it at the next tick.
    pub fn on_post(&mut self, now: Time, post: Arc<Encoded>) {
        let new = || Delivery {
            board: Board::default(),
            readers: BTreeMap::new(),
            budget: RateLimit::new(now, params().pace_burst * 0.2),
            next: ConnId(0),
        };
        self.delivery.get_or_insert_with(|| Box::new(new())).board.add(post);
    }

    /// Sends viewers the posts that they lack, as far as their links and the egress have room beside the bases.
    pub(super) fn deliver_posts(
        &mut self,
        attendance: impl Fn(ConnId) -> Option<Attendance>,
        cx: &mut Context<'_>,
    ) {
        let (Some(delivery), Some(clock)) = (&mut self.delivery, self.decided.clock) else {
            return;
        };
        let Delivery { board, readers, budget, next } = &mut **delivery;
        let (now, decisions) = (cx.now, &self.decided.decisions);
        board.forget_before(kept_since_ms(clock.ms(now), decisions.run()));
        if board.posts().next().is_none() {
            self.delivery = None;
            return;
        }
        if cx.shard.pacer.are_bases_late(now, room_params().yield_after) {
            return;
        }
        readers.retain(|conn, _| self.attendees.contains_key(conn));
        let noted = board.posts().filter_map(|it| it.noted_take()).max();
        let member = &cx.shard.config.member;
        let egress = member.capacity * (params().egress_share / member.ports.len().max(1) as f64);
        let mut costs = Vec::new();
        for (&conn, attendee) in self.attendees.range(*next..).chain(self.attendees.range(..*next))
        {
            if readers.get(&conn).is_some_and(|it| !it.cursor.is_behind(board) && it.take >= noted)
            {
                continue;
            }
            let Some(viewer) = attendance(conn) else { continue };
            let new = || Reader { cursor: Cursor::new(now), take: None };
            let Reader { cursor, take } = readers.entry(conn).or_insert_with(new);
            if std::mem::replace(take, viewer.window.take()) != *take {
                cursor.rewind_for_notes();
            }
            let reader = (attendee.id, attendee.role(decisions) == Role::Guide);
            let may_read = |post: &Encoded| viewer.window.may_read(reader, decisions.run(), post);
            let most =
                if attendee.listens(viewer) { params().most_pace } else { params().least_pace };
            let pace = viewer.spare.min(viewer.spare_budget).min(most).max(params().least_pace);
            while now >= budget.free_at()
                && let Some(sent) = cursor.next(now, (board, pace), may_read)
            {
                budget.spend(now, egress.time_for(sent.bytes()).max(params().send_cost));
                let Post { from, turn, .. } = sent.post;
                let message = Message::Heard { from, turn, post: sent.json.clone() };
                costs.extend(Some((conn, viewer.cost_of(&message))).filter(|it| it.1 > 0));
                cx.net.send(conn, message);
            }
            if now < budget.free_at() {
                *next = ConnId(conn.0 + 1);
                break;
            }
        }
        for (conn, bytes) in costs {
            // Its standby sends it a copy.
            self.attendees.entry(conn).and_modify(|it| it.sent_bytes += 2 * bytes);
        }
    }
}
