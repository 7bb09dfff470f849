//! Which viewers a relay has room set aside for.
//!
//! A feed or a standby has a claim once it has been counted while all still fitted, with any one edge
//! lost. Any other feed only borrows its room, and gives way to an older or firm claim that takes over.
//! The standbys of different edges share their room, so a claim holds only if its edge is really gone.
//! A standby whose edge vouches for its [seat](super::seat) has a claim in any case.

use std::collections::BTreeMap;

use panorelay_proto::access::ViewerId;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::units::{Time, TimeDelta};

use super::context::ShardState;
use super::headroom::PROBATION;
use super::seat::{Heir, ROUND, Rank, Seat};

/// For this long after a takeover at a relay that is short of room, the former edge is asked if it lives.
pub(super) const INQUIRY: TimeDelta = TimeDelta::ms(2000);
/// An edge that is asked at every tick, and has not answered for this long, is taken to be gone.
const SILENCE: TimeDelta = TimeDelta::ms(150);
/// An edge that still answers this long after a standby was first doubted has been asked for its seat.
const DOUBT: TimeDelta = TimeDelta::ms(800);
/// A standby that took over from a living edge has its claim again after resting for this long.
const REST: TimeDelta = TimeDelta::ms(1000);
/// A standby is kept for this long even without room, so that few handshakes are made where no relay has any.
const TENURE: TimeDelta = TimeDelta::ms(5000);

/// The claim of a connection that has closed waits this long for its viewer's next.
const BEQUEST_TIME: TimeDelta = TimeDelta::ms(5000);

/// What a connection is counted as.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Use {
    Idle,
    /// A standby beside this edge.
    Standby(RelayId),
    Feed,
}

/// A relay's last answer to the question whether it lives.
#[derive(Clone, Copy)]
pub(super) struct Answer {
    pub asked: Time,
    pub heard: Time,
}

pub(super) struct Claim {
    /// What the connection has room set aside for.
    held: Use,
    current: Use,
    since: Time,
    /// Whether it has taken over from an edge that then answered.
    is_refuted: bool,
    /// As in [`Rank::Firm`].
    is_firm: bool,
    /// Since when its edge has been answering, and has not vouched for it.
    doubted_at: Option<Time>,
    /// Since when it has been a standby for which there is no room.
    roomless_at: Option<Time>,
    pub seat: Seat,
}

impl Claim {
    pub fn new(now: Time) -> Self {
        let (held, current, seat) = (Use::Idle, Use::Idle, Seat::new(now));
        Self {
            held,
            current,
            since: now,
            is_refuted: false,
            is_firm: false,
            doubted_at: None,
            roomless_at: None,
            seat,
        }
    }

    /// Whether there is room set aside for it to be fed.
    pub fn holds(&self) -> bool {
        (self.held != Use::Idle && !self.is_refuted) || self.seat.is_vouched_for()
    }

    pub fn rank(&self, conn: ConnId) -> Rank {
        if self.is_firm && !self.seat.is_disowned { Rank::Firm } else { self.rank_by_age(conn) }
    }

    fn rank_by_age(&self, conn: ConnId) -> Rank {
        if self.holds() || self.current == Use::Feed {
            Rank::Since(self.seat.since, conn)
        } else {
            Rank::Unclaimed
        }
    }

    /// Whether it is not being fed, but could have its room back at any time.
    pub fn is_dormant(&self) -> bool {
        self.held == Use::Feed && self.current != Use::Feed
    }

    /// The rank by which it may start in room that others have. They are watching, so its word that
    /// its edge has failed is not enough.
    pub fn starting_rank(&self, now: Time, conn: ConnId, shard: &ShardState) -> Rank {
        match (self.has_living_edge(now, SILENCE, shard), self.seat.is_vouched_for()) {
            (false, _) if self.holds() => self.rank(conn),
            (true, true) => self.rank_by_age(conn),
            _ => Rank::Unclaimed,
        }
    }

    /// Whether its room is that of a standby, whose edge has answered within `time`.
    fn has_living_edge(&self, now: Time, time: TimeDelta, shard: &ShardState) -> bool {
        let Use::Standby(edge) = self.held else { return false };
        shard.answered.get(&edge).is_some_and(|it| now - it.heard < time)
    }

    /// Whether it is a standby that has for a while had no room to take over. Its viewer should look for
    /// another now, since no other relay will know of its seat once the edge is gone.
    pub fn is_in_vain(&mut self, now: Time, lacks_room: bool) -> bool {
        let is_standby = matches!(self.current, Use::Standby(_)) && self.seat.is_vouched_for();
        self.roomless_at = (is_standby && lacks_room).then(|| self.roomless_at.unwrap_or(now));
        now - self.since >= TENURE && self.roomless_at.is_some_and(|at| now - at >= PROBATION)
    }

    /// The edge that should be asked for its seat.
    pub fn edge_to_ask(
        &mut self,
        now: Time,
        is_round: bool,
        shard: &ShardState,
    ) -> Option<RelayId> {
        let edge = match self.current {
            Use::Standby(edge) if is_asking(now, shard) => edge,
            Use::Feed if !self.is_firm => self.seat.former_edge()?,
            _ => return None,
        };
        (is_real(Use::Standby(edge), shard) && self.seat.ask(now, edge, is_round)).then_some(edge)
    }

    /// As [`Seat::on_moved`], if the relay is so full that the seat's age will count.
    pub fn on_moved(&mut self, now: Time, edge: RelayId, shard: &ShardState) {
        if now - shard.filled_at.max(shard.crowded_at) < PROBATION {
            self.seat.on_moved(now, edge);
        }
    }

    /// As [`Seat::take_over`]. The seat is then a claim at this relay.
    pub fn take_over(&mut self, now: Time) -> Option<RelayId> {
        self.seat.take_over(now).inspect(|_| (self.held, self.is_refuted) = (Use::Feed, false))
    }

    /// As [`Seat::vouch`]. Borrowed room is a seat only once it has lasted.
    pub fn vouch(&mut self, now: Time, heir: Heir) -> Option<(u64, Option<Heir>)> {
        let has_lasted = self.current == Use::Feed && now - self.seat.since >= INQUIRY;
        (self.holds() || has_lasted).then(|| self.seat.vouch(now, heir))?
    }

    /// Takes away the age of a seat that its viewer does not use, here or at its edge.
    fn review_seat(&mut self, now: Time, shard: &ShardState) {
        self.seat.note(now, self.current == Use::Feed);
        let is_unused = !self.seat.is_warm(now) && !self.seat.is_vouched_for();
        // An edge answers pings that do not ask for this seat too, so it must have outlived a round that did.
        let is_doubted =
            is_unused && is_asking(now, shard) && self.has_living_edge(now, ROUND, shard);
        self.doubted_at = is_doubted.then(|| self.doubted_at.unwrap_or(now));
        let is_disowned = self.doubted_at.is_some_and(|at| {
            now - at > DOUBT && self.has_living_edge(now, now - at - DOUBT, shard)
        });
        self.seat.is_disowned |= is_disowned;
        if is_disowned
            || (is_unused && self.held == Use::Feed)
            || (!self.holds() && self.current != Use::Feed)
        {
            self.seat.since = now;
        }
    }

    /// Notes what the connection is counted as. Returns an edge that should be asked whether it lives.
    pub fn note(&mut self, now: Time, current: Use, shard: &ShardState) -> Option<RelayId> {
        if std::mem::replace(&mut self.current, current) != current {
            self.since = now;
        }
        self.review_seat(now, shard);
        let age = now - self.since;
        if current == self.held {
            self.is_refuted &= age < REST;
        }
        // No claim is given while not all fits, so none need be given up: a false alarm then costs none.
        if current != self.held && age >= PROBATION && now - shard.crowded_at >= PROBATION {
            let held = if is_real(current, shard) { current } else { Use::Idle };
            self.is_firm &= held == Use::Feed && !self.seat.is_disowned;
            (self.held, self.is_refuted) = (held, false);
        }
        self.review_firmness(now, shard);
        let Use::Standby(edge) = self.held else { return None };
        if current != Use::Feed {
            // The answer must be there when the viewer takes over.
            let could_displace =
                now - shard.crowded_at < PROBATION && !shard.summary.ranking.is_empty();
            return could_displace.then_some(edge);
        }
        // An edge that comes back later was gone all the same.
        let is_open = age < INQUIRY && !self.is_refuted;
        let is_crowded = shard.crowded_at >= self.since;
        if is_open && shard.answered.get(&edge).is_some_and(|it| it.asked >= self.since) {
            (self.is_refuted, self.is_firm) = (is_crowded, false);
            if !self.seat.is_vouched_for() {
                self.seat.since = now;
            }
        }
        (is_open && (is_crowded || shard.filled_at >= self.since)).then_some(edge)
    }

    fn review_firmness(&mut self, now: Time, shard: &ShardState) {
        let full_at = match self.held {
            Use::Idle => return,
            Use::Standby(_) => shard.tight_at,
            Use::Feed => shard.filled_at.max(shard.crowded_at),
        };
        if self.current == self.held && now - full_at >= PROBATION {
            (self.is_firm, self.seat.is_disowned) = (true, false);
        }
    }
}

/// The claims of a call's closed connections on a shard. A viewer that changes its edge dials the old one
/// anew, as its standby.
#[derive(Default)]
pub(super) struct Bequests(BTreeMap<ViewerId, Claim>);

impl Bequests {
    pub fn leave(&mut self, now: Time, viewer: ViewerId, claim: &Claim) {
        if claim.held != Use::Idle {
            self.0.insert(
                viewer,
                Claim {
                    current: Use::Idle,
                    since: now,
                    seat: claim.seat.for_next_connection(),
                    ..*claim
                },
            );
        }
    }

    /// Gives a connection that has no claim the one that its viewer has left.
    pub fn inherit(&mut self, viewer: ViewerId, claim: &mut Claim) {
        if claim.held == Use::Idle
            && let Some(left) = self.0.remove(&viewer)
        {
            *claim = left;
        }
    }

    /// How many of them are for feeds.
    pub fn dormant(&self) -> usize {
        self.0.values().filter(|claim| claim.is_dormant()).count()
    }

    pub fn expire(&mut self, now: Time, shard: &ShardState) {
        self.0.retain(|_, claim| {
            claim.note(now, Use::Idle, shard);
            claim.held != Use::Idle && now - claim.since < BEQUEST_TIME
        });
    }
}

/// Whether standbys' seats are asked for. That lasts for a round, however briefly the relay had no room.
fn is_asking(now: Time, shard: &ShardState) -> bool {
    now - shard.crowded_at <= ROUND
}

fn is_real(counted: Use, shard: &ShardState) -> bool {
    let Use::Standby(edge) = counted else { return true };
    edge != shard.id() && shard.members.iter().any(|member| member.id == edge)
}
