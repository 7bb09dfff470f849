//! A guide's search of the call's seats, which a home answers.

use panorelay_proto::machine::ConnId;
use panorelay_proto::wire::{Message, SeatPage, SeatQuery};

use super::CallRouter;
use super::seat_state::Inquiry;
use crate::context::Context;
use crate::seats::ledger::{Reporter, Search};
use crate::shard_message::ShardMessage;

/// The most searches that wait at a home. Further ones are not answered.
const MAX_INQUIRIES: usize = 256;

impl CallRouter {
    /// Has a home look for seats, for the guide on a shard's connection. The ingest has more to do than
    /// the second home, so it is asked last.
    pub(crate) fn find_seats(
        &mut self,
        asker: (usize, u64),
        query: SeatQuery,
        cx: &mut Context<'_>,
    ) {
        let me = cx.shard.id();
        let mut keepers = self.ledger_keepers(cx);
        if self.call.hears_home(cx) {
            keepers.reverse();
        }
        let keeper =
            keepers.into_iter().find(|&it| it == me || self.call.links.is_alive(cx.now, it));
        if let Some(conn) = keeper.and_then(|keeper| self.call.links.to(keeper)) {
            return cx.net.send(conn, Message::Find { asker, query });
        }
        self.begin_search(None, asker, query, cx);
    }

    /// Begins a search of this relay's ledger. It replaces any of the same guide's that is not finished.
    pub(super) fn begin_search(
        &mut self,
        from: Reporter,
        asker: (usize, u64),
        query: SeatQuery,
        cx: &mut Context<'_>,
    ) {
        let inquiries = &mut self.seats.inquiries;
        inquiries.retain(|it| (it.from, it.asker) != (from, asker));
        if inquiries.len() < MAX_INQUIRIES {
            inquiries.push_back(Inquiry { from, asker, search: Search::new(query) });
        }
        self.review_seats(cx);
    }

    /// Takes one step of the oldest search, and answers it if that was the last. Returns whether any is left.
    pub(super) fn step_search(&mut self, cx: &mut Context<'_>) -> bool {
        let Some(mut inquiry) = self.seats.inquiries.pop_front() else { return false };
        if !self.with_ledger(cx.now, |ledger, setting| ledger.search(&mut inquiry.search, setting))
        {
            self.seats.inquiries.push_front(inquiry);
            return true;
        }
        let (asker, page) = (inquiry.asker, Box::new(inquiry.search.page));
        match inquiry.from {
            None => self.on_found(asker, page, cx),
            Some(conn) if self.call.links.open.contains_key(&conn) => {
                cx.net.send(conn, Message::Found { asker, page });
            }
            Some(_) => {}
        }
        !self.seats.inquiries.is_empty()
    }

    /// Hands a page to the guide on a shard's connection.
    pub(super) fn on_found(
        &self,
        (shard, guide): (usize, u64),
        page: Box<SeatPage>,
        cx: &mut Context<'_>,
    ) {
        if self.call.shards.contains_key(&shard) {
            cx.shard.post(shard, ShardMessage::Found(ConnId(guide), page));
        }
    }
}
