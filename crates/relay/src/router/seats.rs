//! A router's part in the call's [seats](crate::seats): it reports its relay's to the homes, and as a
//! home it numbers new ones and keeps the ledger.

use std::collections::BTreeMap;

use panorelay_proto::machine::ConnId;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::room::ParticipantId;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Message, Newcomer, SeatChange, SeatUse, Verdict};

use super::CallRouter;
use super::admission_queue::Request;
use super::seat_state::Seats;
use crate::admission::params::params as admission_params;
use crate::config::TICK;
use crate::context::Context;
use crate::params::room::params;
use crate::params::session::params as session_params;
use crate::seats::ledger::{Ledger, Reporter, Setting};
use crate::seats::unsent::{SeatKey, Unsent};
use crate::shard_message::ShardMessage;

/// What stands for the shard of a newcomer who waits or knocks, whose seat the router itself reports.
pub(super) const NO_SHARD: usize = Member::MAX_SHARDS;
/// The most changes in one message, and the fewest that a relay may send however large the call is.
const MAX_CHANGES: usize = 512;
const LEAST_CHANGES: usize = 16;
/// The time from one step of long work on the ledger to the next, in which the thread turns to the media.
/// It is that much longer for each so many seats, since work that lasts must leave more of the thread.
const STEP_INTERVAL: TimeDelta = TimeDelta::ms(1);
const SEATS_PER_INTERVAL: usize = 400_000;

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

    pub(super) fn tend_seats(&mut self, cx: &mut Context<'_>) {
        let is_over = |_: &_, at: &mut Time| cx.now - *at >= params().refresh_interval * 3.0;
        for (seat, _) in self.seats.newcomers.extract_if(.., is_over).collect::<Vec<_>>() {
            self.seats.note(cx.now, SeatChange { seat, shard: NO_SHARD, ..SeatChange::default() });
        }
        self.report_issued_seats(cx);
        self.seats.ledger.expire_reporters(cx.now, |conn| self.call.links.open.contains_key(&conn));
        self.seats.partial.retain(|conn| self.call.links.open.contains_key(conn));
        self.admissions.seated.retain(|_, it| cx.now < it.until);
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

    /// How many changes this relay may send a home in a tick: its share of the call's.
    fn most_changes(&self, cx: &Context<'_>) -> usize {
        // Each viewer has its seat at two relays.
        let share =
            self.seats.own.len() as f64 / (2.0 * f64::from(self.room.everyone.audience.max(1)));
        let share = share.max(1.0 / cx.shard.members.len() as f64);
        let of_call = session_params().seat_changes_per_second * TICK.as_secs();
        ((of_call * share) as usize).clamp(LEAST_CHANGES, MAX_CHANGES)
    }

    fn report_seats(&mut self, cx: &mut Context<'_>) {
        let keepers = if self.seats.own.is_empty() { Vec::new() } else { self.ledger_keepers(cx) };
        let most = self.most_changes(cx);
        let Seats { own, unsent, .. } = &mut self.seats;
        unsent.retain(|conn, _| self.call.links.open.contains_key(conn));
        let heard = keepers.into_iter().filter(|&keeper| self.call.links.is_alive(cx.now, keeper));
        for conn in heard.filter_map(|keeper| self.call.links.to(keeper)) {
            unsent.entry(conn).or_insert_with(|| Unsent::new(own.keys().copied()));
        }
        let describe = |key @ (seat, shard): SeatKey| {
            own.get(&key).cloned().unwrap_or(SeatChange { seat, shard, ..SeatChange::default() })
        };
        for (&conn, unsent) in unsent {
            let changes = Vec::from_iter(unsent.take(most).into_iter().map(describe));
            if !changes.is_empty() {
                cx.net.send(conn, Message::Seats { changes });
            }
            let has_more = unsent.is_partial();
            if std::mem::replace(&mut unsent.is_announced, has_more) != has_more {
                cx.net.send(conn, Message::MoreSeats { has_more });
            }
        }
    }

    /// Reviews the ledger, takes a step of its long work if one is due, and sends its verdicts.
    pub(super) fn review_seats(&mut self, cx: &mut Context<'_>) {
        let limit = || cx.shard.config.authority.max_viewers(&self.call.name);
        self.seats.ledger.limit = self.is_settled(cx.now).then(limit).flatten();
        let state @ (_, is_ingest) = (self.keeper.decisions.lock(), self.call.is_ingest(cx));
        if std::mem::replace(&mut self.seats.reviewed, state) != state {
            self.seats.ledger.reconsider();
        }
        if self.seats.step_at.is_none_or(|at| at <= cx.now) {
            let are_left = [
                self.with_ledger(cx.now, Ledger::step),
                self.step_search(cx),
                self.step_places(cx),
                self.keeper.send_seats(&mut self.call, cx),
            ];
            let intervals = 1 + self.seats.ledger.count() / SEATS_PER_INTERVAL;
            let next = cx.now + STEP_INTERVAL * intervals as f64;
            self.seats.step_at = are_left.contains(&true).then_some(next);
        } else {
            self.with_ledger(cx.now, Ledger::review_changes);
        }
        for (reporter, mut verdicts) in std::mem::take(&mut self.seats.ledger.verdicts) {
            // Ledgers differ for a moment, so only the ingest's gives or takes anything.
            verdicts.retain(|&(.., verdict)| is_ingest || verdict == Verdict::Held);
            match reporter {
                None => self.on_verdicts(verdicts, cx),
                Some(conn) if self.call.links.open.contains_key(&conn) => {
                    for part in verdicts.chunks(MAX_CHANGES) {
                        cx.net.send(conn, Message::Verdicts { verdicts: part.to_vec() });
                    }
                }
                Some(_) => {}
            }
        }
    }
}
