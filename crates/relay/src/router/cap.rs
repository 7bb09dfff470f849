//! The owner's limit on a call's viewers.
//!
//! The ingest counts, and the second home passes newcomers on to it. Each tells the other whom it sees in
//! the call, since an edge may reach only one of them. While they do not hear each other, each gives half
//! of the places that were free.

use panorelay_proto::decisions::SeatSet;
use panorelay_proto::member::RelayId;
use panorelay_proto::wire::Message;

use super::CallRouter;
use super::admission_queue::Request;
use crate::context::Context;

/// The epoch by which a camera has named its first two homes.
const FIRST_HOMES_EPOCH: u32 = 2;

impl CallRouter {
    fn cap(&self, cx: &Context<'_>) -> Option<usize> {
        Some(cx.shard.config.authority.max_viewers(&self.call.name)? as usize)
    }

    /// The other home, if this relay is one and the call has a limit.
    fn counts_with(&self, cx: &Context<'_>) -> Option<RelayId> {
        let homes = self.call.homes.as_ref().filter(|it| !it.ended && it.include(cx.shard.id()))?;
        homes.relays().find(|&it| it != cx.shard.id() && self.cap(cx).is_some())
    }

    /// Whether the other home may be giving places unknown to this one.
    pub(super) fn counts_apart(&self, cx: &Context<'_>) -> bool {
        self.counts_with(cx).is_some_and(|other| !self.call.links.is_alive(cx.now, other))
    }

    /// Whether it asks to come into a call with a limit.
    pub(super) fn is_capped(&self, request: &Request, cx: &Context<'_>) -> bool {
        request.newcomer.is_some_and(|it| !it.is_guide) && self.cap(cx).is_some()
    }

    /// Whether earlier homes may have admitted viewers whose edges have yet to report them here.
    pub(super) fn may_miss_viewers(&self, cx: &Context<'_>) -> bool {
        let has_moved = self.call.homes.as_ref().is_some_and(|it| it.epoch > FIRST_HOMES_EPOCH);
        let has_others =
            || self.admissions.load_table.viewers() as usize > self.seats.ledger.count();
        !self.is_settled(cx.now) && (has_moved || has_others())
    }

    /// Whether a newcomer would be one more than the call's owner allows.
    pub(super) fn is_over_cap(&self, request: &Request, cx: &Context<'_>) -> bool {
        let newcomer = request.newcomer.filter(|it| !it.is_guide);
        let Some((newcomer, cap)) = newcomer.zip(self.cap(cx)) else { return false };
        let ledger = &self.seats.ledger;
        if ledger.has_place(newcomer.seat) {
            return ledger.taken() > cap;
        }
        ledger.taken() >= cap || (self.counts_apart(cx) && self.has_given_half(cap, cx))
    }

    fn has_given_half(&self, cap: usize, cx: &Context<'_>) -> bool {
        let (ledger, count) = (&self.seats.ledger, &self.seats.count);
        let given = count.given.iter().filter(|&&seat| ledger.has_place(seat)).count();
        let free = cap.saturating_sub(count.taken.max(ledger.taken() - given));
        given >= (free + usize::from(self.call.is_ingest(cx))) / 2
    }

    /// Asks the other home whom it sees, if that is due.
    pub(super) fn tend_cap(&mut self, cx: &mut Context<'_>) {
        if self.seats.count.asked_at.is_some_and(|at| cx.now - at < self.seats_interval()) {
            return;
        }
        let (ledger, count) = (&self.seats.ledger, &mut self.seats.count);
        count.asked_at = Some(cx.now);
        count.given.retain(|&seat| ledger.has_place(seat));
        count.taken = count.taken.max(ledger.taken() - count.given.len());
        if let Some(conn) = self.counts_with(cx).and_then(|other| self.call.links.to(other)) {
            cx.net.send(conn, Message::AskCensus { with_seats: false });
        }
    }

    /// The places that this relay sees in use, if it counts them with the relay that `asks`.
    pub(super) fn places_for(&mut self, asks: RelayId, cx: &Context<'_>) -> Option<SeatSet> {
        (self.counts_with(cx) == Some(asks))
            .then(|| self.with_ledger(cx.now, |ledger, setting| ledger.places_in_use(setting)))
    }

    /// Takes the places that the other home sees in use.
    pub(super) fn on_places(&mut self, places: &SeatSet, cx: &Context<'_>) {
        // That outlasts the loss of one answer.
        let until = cx.now + self.seats_interval() * 3.0;
        self.with_ledger(cx.now, |ledger, setting| ledger.vouch_for(places, until, setting));
        self.seats.count.taken = self.seats.ledger.taken();
        self.seats.count.given.clear();
    }
}
