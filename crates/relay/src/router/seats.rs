//! A router's part in the call's [seats](crate::seats): it reports its relay's to the homes, and as a
//! home it numbers new ones and keeps the ledger.

use std::collections::BTreeMap;

use panorelay_proto::machine::ConnId;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::room::ParticipantId;
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Message, Newcomer, SeatChange, SeatQuery, SeatUse, Verdict};

use super::CallRouter;
use super::admission_queue::Request;
use super::seat_state::{SeatKey, Seats};
use crate::admission::params::params as admission_params;
use crate::context::Context;
use crate::params::room::params;
use crate::seats::ledger::{Ledger, Reporter, Setting};
use crate::shard_message::ShardMessage;

/// What stands for the shard of a newcomer who waits or knocks, whose seat the router itself reports.
pub(super) const NO_SHARD: usize = Member::MAX_SHARDS;
/// The most changes in one message. A new home gets a large call's seats over several ticks.
const MAX_CHANGES: usize = 512;

impl CallRouter {
    /// The seat of a newcomer. A router numbers them from a random start, so two never give the same.
    pub(super) fn number_seat(
        &mut self,
        newcomer: Newcomer,
        cx: &mut Context<'_>,
    ) -> ParticipantId {
        if newcomer.keeps_seat || self.keeper.decisions.is_ruled_on(newcomer.seat) {
            return newcomer.seat;
        }
        let start = || cx.shard.seat_numbers.u64(..ParticipantId::MAX.0 / 2);
        let last = self.seats.last.map_or_else(start, |last| last.0);
        *self.seats.last.insert(ParticipantId(last + 1))
    }

    /// Gives a newcomer its seat, with a lease.
    pub(super) fn give_seat(&mut self, newcomer: Newcomer, cx: &mut Context<'_>) -> ParticipantId {
        let seat = self.number_seat(newcomer, cx);
        self.seats.ledger.issue(cx.now, seat, newcomer.passes_lock);
        let cap = cx.shard.config.authority.max_viewers(&self.call.name);
        self.seats.count.given.extend(cap.map(|_| seat));
        seat
    }

    /// Takes what a shard of this relay says of its seats.
    pub(crate) fn on_own_seats(&mut self, changes: Vec<SeatChange>, cx: &mut Context<'_>) {
        let is_urgent = changes.iter().any(|change| change.usage == SeatUse::Asking);
        changes.into_iter().for_each(|change| self.seats.note(cx.now, change));
        // A large call's changes wait for the tick, so that all shards' go in one message.
        if is_urgent || self.seats.own.len() < admission_params().viewers_per_edge as usize {
            self.report_seats(cx);
        }
        self.review_seats(cx);
    }

    /// Takes what the relay on a link says of its seats.
    pub(super) fn on_seats(&mut self, conn: ConnId, changes: &[SeatChange], cx: &mut Context<'_>) {
        changes.iter().for_each(|change| self.seats.ledger.on_change(cx.now, Some(conn), change));
        self.review_seats(cx);
    }

    /// Notes that a newcomer at this relay still waits or knocks.
    pub(super) fn note_newcomer(
        &mut self,
        now: Time,
        seat: ParticipantId,
        usage: SeatUse,
        request: &Request,
    ) {
        let name = request.presence.as_ref().map(|it| it.name.clone()).unwrap_or_default();
        let passes_lock = request.newcomer.is_some_and(|it| it.passes_lock);
        let change =
            SeatChange { seat, shard: NO_SHARD, usage, passes_lock, name, ..SeatChange::default() };
        self.seats.newcomers.insert(seat, now);
        if self.seats.own.get(&(seat, NO_SHARD)) != Some(&change) {
            self.seats.note(now, change);
        }
    }

    /// Hands a home's verdicts to the shards that they are for.
    pub(super) fn on_verdicts(
        &self,
        verdicts: Vec<(usize, ParticipantId, Verdict)>,
        cx: &mut Context<'_>,
    ) {
        let mut by_shard = BTreeMap::<usize, Vec<_>>::new();
        for (shard, seat, verdict) in verdicts {
            by_shard.entry(shard).or_default().push((seat, verdict));
        }
        for (shard, verdicts) in
            by_shard.into_iter().filter(|it| self.call.shards.contains_key(&it.0))
        {
            cx.shard.post(shard, ShardMessage::Verdicts(self.call.name.clone(), verdicts));
        }
    }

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
        let page = self.with_ledger(cx.now, |ledger, setting| ledger.find(query, setting));
        cx.shard.post(asker.0, ShardMessage::Found(ConnId(asker.1), Box::new(page)));
    }

    pub(super) fn tend_seats(&mut self, cx: &mut Context<'_>) {
        let is_over = |_: &_, at: &mut Time| cx.now - *at >= params().refresh_interval * 3.0;
        for (seat, _) in self.seats.newcomers.extract_if(.., is_over).collect::<Vec<_>>() {
            self.seats.note(cx.now, SeatChange { seat, shard: NO_SHARD, ..SeatChange::default() });
        }
        self.report_issued_seats(cx);
        self.seats.ledger.expire_reporters(cx.now, |conn| self.call.links.open.contains_key(&conn));
        self.tend_cap(cx);
        self.report_seats(cx);
        self.review_seats(cx);
    }

    /// The relays that keep a ledger of the whole call: the homes or, while none of those is heard,
    /// the call's best relays, which everyone then dials.
    pub(super) fn ledger_keepers(&self, cx: &Context<'_>) -> Vec<RelayId> {
        match self.call.homes.as_ref().filter(|_| self.call.hears_home(cx)) {
            Some(homes) => homes.relays().collect(),
            None => {
                let is_asked = |&it: &RelayId| it == cx.shard.id() || self.call.links.is_sought(it);
                self.call.links.listed().filter(is_asked).collect()
            }
        }
    }

    pub(super) fn with_ledger<T>(
        &mut self,
        now: Time,
        act: impl FnOnce(&mut Ledger, &Setting<'_>) -> T,
    ) -> T {
        let is_heard = |reporter: Reporter| {
            reporter.is_none_or(|conn| {
                self.call.links.open.get(&conn).is_some_and(|it| it.is_alive(now))
            })
        };
        act(
            &mut self.seats.ledger,
            &Setting { now, decisions: &self.keeper.decisions, is_heard: &is_heard },
        )
    }

    /// Tells the homes of the seats that this relay has given from its blocks.
    pub(super) fn report_issued_seats(&mut self, cx: &mut Context<'_>) {
        for changes in std::mem::take(&mut self.seats.issued).chunks(MAX_CHANGES) {
            for conn in self.ledger_keepers(cx).into_iter().filter_map(|it| self.call.links.to(it))
            {
                cx.net.send(conn, Message::Seats { changes: changes.to_vec() });
            }
        }
    }

    fn report_seats(&mut self, cx: &mut Context<'_>) {
        let keepers = if self.seats.own.is_empty() { Vec::new() } else { self.ledger_keepers(cx) };
        let Seats { own, unsent, .. } = &mut self.seats;
        unsent.retain(|conn, _| self.call.links.open.contains_key(conn));
        let heard = keepers.into_iter().filter(|&keeper| self.call.links.is_alive(cx.now, keeper));
        for conn in heard.filter_map(|keeper| self.call.links.to(keeper)) {
            unsent.entry(conn).or_insert_with(|| own.keys().copied().collect());
        }
        let describe = |key @ (seat, shard): SeatKey| {
            own.get(&key).cloned().unwrap_or(SeatChange { seat, shard, ..SeatChange::default() })
        };
        for (&conn, unsent) in unsent.iter_mut().filter(|(_, unsent)| !unsent.is_empty()) {
            let keys = std::iter::from_fn(|| unsent.pop_first()).take(MAX_CHANGES);
            cx.net.send(conn, Message::Seats { changes: keys.map(describe).collect() });
        }
    }

    /// Reviews the ledger, and sends its verdicts. Ledgers differ for a moment, so only the ingest's
    /// gives or takes anything but the word that a seat is held.
    fn review_seats(&mut self, cx: &mut Context<'_>) {
        let limit = || cx.shard.config.authority.max_viewers(&self.call.name);
        self.seats.ledger.limit = self.is_settled(cx.now).then(limit).flatten();
        let state @ (_, is_ingest) = (self.keeper.decisions.lock(), self.call.is_ingest(cx));
        if std::mem::replace(&mut self.seats.reviewed, state) != state {
            self.with_ledger(cx.now, Ledger::reconsider);
        }
        self.with_ledger(cx.now, Ledger::review_due);
        for (reporter, mut verdicts) in std::mem::take(&mut self.seats.ledger.verdicts) {
            verdicts.retain(|&(.., verdict)| is_ingest || verdict == Verdict::Held);
            match reporter {
                None => self.on_verdicts(verdicts, cx),
                Some(conn) if self.call.links.open.contains_key(&conn) => {
                    for part in verdicts.chunks(MAX_CHANGES) {
                        let (excess, verdicts) =
                            part.iter().partition(|it| it.2 == Verdict::Excess);
                        cx.net.send(conn, Message::Verdicts { verdicts, excess });
                    }
                }
                Some(_) => {}
            }
        }
    }
}
