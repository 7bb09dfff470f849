//! The owner's limit on a call's viewers.
//!
//! The ingest counts, and the second home passes newcomers on to it. Each tells the other whom it sees in
//! the call, since an edge may reach only one of them. While they do not hear each other, each gives half
//! of the places that were free. A cut is noticed only after a while, so a home never gives more than that half
//! until the other has acknowledged its count.

use panorelay_proto::decisions::SeatSet;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::room::ParticipantId;
use panorelay_proto::wire::Message;

use super::CallRouter;
use super::admission_queue::Request;
use super::seat_state::Count;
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
        // A link can fail in one direction alone.
        let is_unanswered = self
            .seats
            .count
            .awaited_since
            .is_some_and(|at| cx.now - at > self.seats_interval() * 2.0);
        self.counts_with(cx)
            .is_some_and(|other| is_unanswered || !self.call.links.is_alive(cx.now, other))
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
        self.seats.is_partial() || (!self.is_settled(cx.now) && (has_moved || has_others()))
    }

    /// Whether a newcomer would be one more than the call's owner allows.
    pub(super) fn is_over_cap(&self, request: &Request, cx: &Context<'_>) -> bool {
        let newcomer = request.newcomer.filter(|it| !it.is_guide);
        let Some((newcomer, cap)) = newcomer.zip(self.cap(cx)) else { return false };
        let ledger = &self.seats.ledger;
        if ledger.has_place(newcomer.seat) {
            return ledger.taken() > cap;
        }
        ledger.taken() >= cap || (self.counts_apart(cx) && self.is_over_share(newcomer.seat, cx))
    }

    /// Whether a newcomer must wait until the other home has acknowledged the count, for which it is then asked.
    pub(super) fn awaits_other_home(&mut self, request: &Request, cx: &mut Context<'_>) -> bool {
        let waits =
            request.newcomer.is_some_and(|it| !it.is_guide && self.is_over_share(it.seat, cx));
        if waits && self.seats.count.awaited_since.is_none() {
            self.tell_count(cx);
        }
        waits
    }

    fn is_over_share(&self, seat: ParticipantId, cx: &Context<'_>) -> bool {
        let is_counted =
            self.seats.ledger.has_place(seat) || self.seats.count.given.contains(&seat);
        !is_counted && self.cap(cx).is_some_and(|cap| self.share(cap, cx) == 0)
    }

    /// How many more places this home may give before the other answers. One that it has given comes back
    /// meanwhile only if its viewer is seen to leave, since any other may be watching beyond a cut.
    pub(super) fn share(&self, cap: usize, cx: &Context<'_>) -> usize {
        if self.counts_with(cx).is_none() {
            return cap;
        }
        let count = &self.seats.count;
        let odd = usize::from(count.was_ingest.unwrap_or_else(|| self.call.is_ingest(cx)));
        let half_beside = |taken| (cap.saturating_sub(taken) + odd) / 2;
        let mut half = half_beside(count.acknowledged).saturating_sub(count.unacknowledged);
        if self.counts_apart(cx) || count.was_ingest != Some(true) {
            half = half.min(half_beside(self.taken_otherwise().max(count.theirs as usize)));
        }
        half.saturating_sub(count.given.len())
    }

    /// The most places that have been taken since the other home last answered, but for those that this one gave.
    fn taken_otherwise(&self) -> usize {
        let (ledger, count) = (&self.seats.ledger, &self.seats.count);
        let given = count.given.iter().filter(|&&seat| ledger.has_place(seat)).count();
        count.taken.max(ledger.taken() - given)
    }

    /// Counts the seats of new blocks against this home's share. The other's answer lists all that it sees, so
    /// it is asked only once half of the share is used.
    pub(super) fn note_reserved(&mut self, seats: u32, cx: &mut Context<'_>) {
        let Some(cap) = self.cap(cx).filter(|_| self.counts_with(cx).is_some()) else { return };
        self.seats.count.unacknowledged += seats as usize;
        let Count { unacknowledged, awaited_since, .. } = self.seats.count;
        if self.share(cap, cx) < unacknowledged && awaited_since.is_none() {
            self.tell_count(cx);
        }
    }

    /// Asks the other home whom it sees, if that is due.
    pub(super) fn tend_cap(&mut self, cx: &mut Context<'_>) {
        let (other, interval) = (self.counts_with(cx), self.seats_interval());
        let count = &mut self.seats.count;
        if std::mem::replace(&mut count.other, other) != other {
            (count.asked_at, count.awaited_since, count.theirs) = (None, None, 0);
        }
        if count.asked_at.is_some_and(|at| cx.now - at < interval) {
            return;
        }
        if other.is_none() {
            self.seats.count = Count::default();
        }
        self.seats.count.asked_at = Some(cx.now);
        self.seats.count.given.retain(|&seat| !self.seats.ledger.has_left(seat));
        self.seats.count.taken = self.taken_otherwise();
        self.tell_count(cx);
    }

    fn tell_count(&mut self, cx: &mut Context<'_>) {
        if let Some(conn) = self.counts_with(cx).and_then(|other| self.call.links.to(other)) {
            cx.net.send(conn, Message::AskPlaces { taken: self.seats.ledger.taken() as u32 });
            self.seats.count.awaited_since.get_or_insert(cx.now);
        }
    }

    fn is_other_home(&self, conn: ConnId, cx: &Context<'_>) -> bool {
        self.call.links.open.get(&conn).is_some_and(|it| self.counts_with(cx) == Some(it.relay))
    }

    /// Notes how many places the other home says are `taken`, and begins to answer unless it is doing so already.
    pub(super) fn on_ask_places(&mut self, conn: ConnId, taken: u32, cx: &mut Context<'_>) {
        if !self.is_other_home(conn, cx) {
            let seats = SeatSet::default();
            return cx.net.send(conn, Message::Places { seats, noted: None, has_more: false });
        }
        let count = &mut self.seats.count;
        count.theirs = taken;
        count.answer = count.answer.filter(|it| it.0 == conn).or(Some((conn, ParticipantId(0))));
        self.review_seats(cx);
    }

    /// Sends the next part of that answer. Returns whether more is to follow.
    pub(super) fn step_places(&mut self, cx: &mut Context<'_>) -> bool {
        let answer = self.seats.count.answer.take();
        let Some((conn, first)) = answer.filter(|it| self.call.links.open.contains_key(&it.0))
        else {
            return false;
        };
        let (seats, next) =
            self.with_ledger(cx.now, |ledger, setting| ledger.places_in_use(first, setting));
        self.seats.count.answer = next.map(|next| (conn, next));
        let (noted, has_more) = (Some(self.seats.count.theirs), next.is_some());
        cx.net.send(conn, Message::Places { seats, noted, has_more });
        has_more
    }

    /// Takes a part of the other home's answer. One that has `noted` nothing does not know of the limit
    /// yet, and is not waited for.
    pub(super) fn on_places(
        &mut self,
        conn: ConnId,
        seats: &SeatSet,
        (noted, has_more): (Option<u32>, bool),
        cx: &Context<'_>,
    ) {
        if !self.is_other_home(conn, cx) {
            return;
        }
        // That outlasts the loss of one answer.
        let until = cx.now + self.seats_interval() * 3.0;
        self.with_ledger(cx.now, |ledger, setting| ledger.vouch_for(seats, until, setting));
        if has_more {
            return;
        }
        let (taken, count) = (self.seats.ledger.taken(), &mut self.seats.count);
        count.acknowledged = noted.map_or(taken, |it| it as usize);
        count.unacknowledged = taken.saturating_sub(count.acknowledged);
        (count.taken, count.awaited_since) = (taken, None);
        count.was_ingest = Some(self.call.is_ingest(cx));
        count.given.clear();
        self.nudge_admissions(cx.now);
    }
}
