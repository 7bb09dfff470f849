//! The seats that one call's viewers have on one shard.

use panorelay_proto::machine::ConnId;
use panorelay_proto::room::ParticipantId;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Newcomer, SeatChange, SeatUse, Verdict};
use rustc_hash::FxHashMap;

use crate::params::session::params;

/// A seat is reported as [`SeatUse::Left`] for so long, since a large call's changes may wait for their turn.
const LEFT_TIME: TimeDelta = TimeDelta::ms(2000);

#[derive(Default)]
struct LocalSeat {
    has_lease: bool,
    /// The one connection that is fed under its lease.
    feed: Option<ConnId>,
    /// When its feed last lost a lease. It gets no other for as long as one lasts.
    lost_at: Option<Time>,
    /// Until when room is kept for it, if its feed stops now.
    reserved_until: Option<Time>,
    /// The connection on which its viewer has stepped out, and when its room is given up.
    leaving: Option<(ConnId, Time)>,
    /// When its viewer left with a farewell.
    left_at: Option<Time>,
    /// The greatest use of its connections that have been counted in this tick.
    counted: SeatUse,
    /// Those that are fed under a budget.
    budgeted: Vec<ConnId>,
    /// The last [`Verdict::Shared`].
    budget_parts: u8,
    /// What the router was last told, unless its name has changed since.
    told: Option<(SeatUse, bool, bool, [u8; 2])>,
    passes_lock: bool,
    is_guide: bool,
    name: String,
}

impl LocalSeat {
    fn offer_lease(&mut self, now: Time) {
        self.has_lease |= self.lost_at.is_none_or(|at| now - at >= params().seat_time);
    }

    fn give_up(&mut self) {
        (self.has_lease, self.feed, self.reserved_until) = (false, None, None);
        // Another session of the seat is then news, however soon it comes.
        self.told = None;
    }

    fn leave(&mut self, now: Time) {
        self.give_up();
        self.left_at = Some(now);
    }

    fn end_lease(&mut self, now: Time) {
        self.lost_at = self.feed.take().map(|_| now).or(self.lost_at);
        (self.has_lease, self.reserved_until) = (false, None);
    }
}

#[derive(Default)]
pub(crate) struct Leases(FxHashMap<ParticipantId, LocalSeat>);

impl Leases {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a feed on `conn` is covered by the seat's lease. The first that asks is.
    pub fn covers(&mut self, id: ParticipantId, conn: ConnId) -> bool {
        self.0.get_mut(&id).is_some_and(|it| it.has_lease && *it.feed.get_or_insert(conn) == conn)
    }

    pub fn lost_at(&self, id: ParticipantId) -> Option<Time> {
        self.0.get(&id)?.lost_at
    }

    /// Gives a seat a lease on room that admission would give a newcomer.
    pub fn offer_lease(&mut self, now: Time, id: ParticipantId) {
        self.0.entry(id).or_default().offer_lease(now);
    }

    pub fn end_lease(&mut self, now: Time, id: ParticipantId) {
        self.0.entry(id).and_modify(|seat| seat.end_lease(now));
    }

    /// Frees the room of a viewer that has been put out.
    pub fn give_up(&mut self, id: ParticipantId) {
        self.0.entry(id).and_modify(LocalSeat::give_up);
    }

    /// The same for one that says that it is leaving for good.
    pub fn leave(&mut self, now: Time, id: ParticipantId) {
        self.0.entry(id).and_modify(|seat| seat.leave(now));
    }

    /// The same for one that has left by `conn`, unless it is soon fed on another.
    pub fn give_up_soon(&mut self, now: Time, id: ParticipantId, conn: ConnId) {
        self.0.entry(id).and_modify(|it| it.leaving = Some((conn, now + params().reload_time)));
    }

    pub fn on_verdict(&mut self, now: Time, id: ParticipantId, verdict: Verdict) {
        let Some(seat) = self.0.get_mut(&id) else { return };
        match verdict {
            Verdict::Lease => seat.offer_lease(now),
            Verdict::NoLease => seat.end_lease(now),
            Verdict::Moved => seat.reserved_until = None,
            Verdict::Shared(parts) => seat.budget_parts = parts,
            Verdict::Held | Verdict::Lapsed | Verdict::Excess => {}
        }
    }

    pub fn set_name(&mut self, id: ParticipantId, name: &str) {
        let seat = self.0.entry(id).or_default();
        if seat.name != name {
            (seat.name, seat.told) = (name.to_owned(), None);
        }
    }

    /// Counts one connection: in each tick, and as it closes.
    pub fn count(&mut self, viewer: Newcomer, conn: ConnId, usage: SeatUse) {
        let seat = self.0.entry(viewer.seat).or_default();
        (seat.passes_lock, seat.is_guide) = (viewer.passes_lock, viewer.is_guide);
        seat.counted = seat.counted.max(usage);
        seat.budgeted.retain(|&it| it != conn || usage == SeatUse::Fed);
        seat.feed.take_if(|feed| *feed == conn && usage != SeatUse::Fed);
        seat.leaving.take_if(|(left, _)| *left != conn && usage == SeatUse::Fed);
    }

    /// Notes that the feed on `conn` has a budget. Returns how many feeds share that, here and elsewhere.
    pub fn share_budget(&mut self, id: ParticipantId, conn: ConnId) -> u8 {
        let Some(seat) = self.0.get_mut(&id) else { return 1 };
        if !seat.budgeted.contains(&conn) {
            seat.budgeted.push(conn);
        }
        seat.budget_parts.max(1)
    }

    /// Ends the tick of a `shard`. Returns what has changed, and for how many absent viewers room is kept.
    /// Homes need to know who is a guide only if the call `has_limit`.
    pub fn settle(&mut self, now: Time, shard: usize, has_limit: bool) -> (Vec<SeatChange>, u32) {
        let (mut changes, mut absent) = (Vec::new(), 0);
        self.0.retain(|&id, seat| {
            let mut usage = std::mem::take(&mut seat.counted);
            if seat.leaving.take_if(|(_, at)| *at <= now).is_some() {
                seat.leave(now);
            }
            if seat.feed.is_some() {
                seat.reserved_until = Some(now + params().seat_time);
            } else if usage < SeatUse::Fed && seat.reserved_until.is_some_and(|until| now < until) {
                usage = match usage {
                    SeatUse::Gone => SeatUse::Absent,
                    SeatUse::Connected => SeatUse::Paused,
                    asking => asking,
                };
                absent += 1;
            }
            let has_just_left = seat.left_at.is_some_and(|at| now - at < LEFT_TIME);
            if usage == SeatUse::Gone && has_limit && has_just_left {
                usage = SeatUse::Left;
            }
            let LocalSeat { has_lease, passes_lock, budget_parts, .. } = *seat;
            let budgeted_feeds = seat.budgeted.len() as u8;
            let is_guide = seat.is_guide && has_limit;
            let state = (usage, has_lease, is_guide, [budgeted_feeds, budget_parts]);
            if seat.told.replace(state) != Some(state) {
                let name = seat.name.clone();
                changes.push(SeatChange {
                    seat: id,
                    shard,
                    usage,
                    has_lease,
                    passes_lock,
                    is_guide,
                    budgeted_feeds,
                    budget_parts,
                    name,
                });
            }
            usage != SeatUse::Gone
        });
        (changes, absent)
    }
}
