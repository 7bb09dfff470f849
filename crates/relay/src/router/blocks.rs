//! Admission in a rush. The ingest assigns newcomers by the block and ahead of time, and the relay at
//! which they enter admits or refuses them by itself. So no relay is on the path of every join.

use panorelay_proto::decisions::SeatSet;
use panorelay_proto::machine::ConnId;
use panorelay_proto::units::TimeDelta;
use panorelay_proto::wire::{Block, Message, SeatChange, SeatUse};

use super::CallRouter;
use super::admission_queue::Request;
use super::links::MAX_WIDTH;
use crate::admission::Applicant;
use crate::admission::params::params;
use crate::context::Context;
use crate::shard_message::AssignOutcome;

/// Whether the homes may have yet to hear of seats that were given before a lock of this `age`. The
/// lock has to reach each relay, which then reports its seats at once.
pub(super) fn may_lack_seats(held: &SeatSet, age: TimeDelta) -> bool {
    age < params().home_timeout * 2.0
        && held.iter().nth(params().viewers_per_edge as usize - 1).is_some()
}

impl CallRouter {
    /// The answer to a newcomer at this relay, if no home need be asked.
    pub(super) fn answer_from_stock(
        &mut self,
        request: &Request,
        cx: &mut Context<'_>,
    ) -> Option<AssignOutcome> {
        // Decisions come ahead of media, so a relay that is behind with neither has heard of any lock.
        let is_in_touch = self.keeper.clock.is_some()
            && (self.call.shards.is_empty() || self.call.is_live(cx.now));
        let is_here = request.is_local() && request.passes == 0;
        let newcomer = request.newcomer.filter(|it| !it.is_guide && is_here && is_in_touch)?;
        let ingest = self.call.links.to(self.call.homes.as_ref()?.ingest)?;
        let stock = &mut self.admissions.stock;
        let endpoints = stock.take(cx.now);
        if let Some(count) = stock.ask(cx.now, self.admissions.waiting.len()) {
            let withdrawn_tokens = cx.shard.config.authority.withdrawn_tokens(&self.call.name);
            cx.net.send(ingest, Message::Reserve { count, withdrawn_tokens });
        }
        let Some(endpoints) = endpoints else {
            return stock.is_full(cx.now).then(|| AssignOutcome::Assigned(Vec::new(), None));
        };
        let seat = self.give_seat(newcomer, cx);
        let (usage, passes_lock) = (SeatUse::Issued, newcomer.passes_lock);
        self.seats.issued.push(SeatChange { seat, usage, passes_lock, ..SeatChange::default() });
        Some(AssignOutcome::Assigned(endpoints, Some(seat)))
    }

    /// Whether a newcomer should wait for the blocks that are on their way, since many wait already.
    pub(super) fn awaits_blocks(&self, request: &Request, cx: &Context<'_>) -> bool {
        request.newcomer.is_some()
            && self.admissions.waiting.len() >= params().block_seats as usize
            && self.admissions.stock.is_asking(cx.now)
            && cx.now - request.since < params().home_timeout
    }

    /// Answers another relay's request for so many assignments. It will judge tokens by itself, so it must know
    /// of as many `withdrawn_tokens` as this one.
    pub(super) fn on_reserve(
        &mut self,
        conn: ConnId,
        count: u32,
        withdrawn_tokens: usize,
        cx: &mut Context<'_>,
    ) {
        let Some(link) = self.call.links.open.get(&conn) else { return };
        let (region, entry) = (link.region.clone().unwrap_or_default(), Some(link.relay));
        let applicant = Applicant { newcomer: true, region, entry, ..Applicant::default() };
        let decides = self.call.is_ingest(cx)
            && self.is_sure(cx)
            && !self.keeper.doubts(&self.call, false)
            && withdrawn_tokens >= cx.shard.config.authority.withdrawn_tokens(&self.call.name);
        let blocks = if decides { self.reserve(&applicant, count, cx) } else { Vec::new() };
        let is_full = decides && blocks.is_empty() && self.is_still_full(&applicant, cx);
        let reserved = blocks.iter().map(|block| block.count).sum();
        self.seats.ledger.reserve(cx.now, conn, reserved);
        self.note_reserved(reserved, cx);
        cx.net.send(conn, Message::Reserved { blocks, is_full });
    }

    /// Blocks for up to so many newcomers. A small call gets none, and so its seats are all numbered by its homes.
    fn reserve(&mut self, applicant: &Applicant, count: u32, cx: &mut Context<'_>) -> Vec<Block> {
        let (call, table) = (self.call.name.clone(), &self.admissions.load_table);
        let is_large = table.viewers() >= params().viewers_per_edge && table.choices() > 1;
        let cap = cx.shard.config.authority.max_viewers(&call);
        let knows_count = cap.is_none() || !(self.counts_apart(cx) || self.may_miss_viewers(cx));
        let is_ready = is_large && knows_count && !self.awaits_choices(&applicant.region, cx);
        let Some(homes) = self.call.homes.clone().filter(|_| is_ready) else { return Vec::new() };
        let taken = self.seats.ledger.count() as u32;
        let most =
            |cap: u32| (cap.saturating_sub(taken) / 2).min(self.share(cap as usize, cx) as u32);
        let mut left = cap.map_or(count, |cap| count.min(most(cap)));
        let context = self.context(&call, &homes, &applicant.region, cx);
        let (table, random) = (&mut self.admissions.load_table, &mut cx.shard.random);
        // A block takes about four searches.
        let most_blocks = (table.searches_a_step() / 4).clamp(1, MAX_WIDTH);
        let next = || {
            let block =
                (left > 0).then(|| table.reserve(cx.now, context, (applicant, left), random))??;
            left -= block.count;
            Some(block)
        };
        std::iter::from_fn(next).take(most_blocks).collect()
    }

    /// Whether a newcomer has just been refused for lack of room, and this one would be too.
    fn is_still_full(&mut self, applicant: &Applicant, cx: &mut Context<'_>) -> bool {
        let is_recent = |at| cx.now - at < params().answer_timeout;
        let homes =
            self.call.homes.clone().filter(|_| self.admissions.refused_at.is_some_and(is_recent));
        let is_full = homes.is_some_and(|homes| {
            let context = self.context(&self.call.name, &homes, &applicant.region, cx);
            !self.admissions.load_table.has_room(context, applicant, &mut cx.shard.random)
        });
        if is_full {
            self.admissions.refused_at = Some(cx.now);
            self.widen(MAX_WIDTH, cx);
        }
        is_full
    }
}
