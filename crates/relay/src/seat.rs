//! Whose feed goes on when a relay has no room for all.
//!
//! Admission counts those who are being fed, so a viewer fits beside all who have been fed for longer.
//! Tickets that were collected cannot make up for that time. A relay that has no room for a
//! failure asks the edges of its standbys how long they have had their seats. An edge vouches for
//! each seat to one connection in the cluster at a time, and gives it up when that has taken over.

use panorelay_proto::access::ViewerId;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::units::{Rate, Time, TimeDelta};

/// How often a shard asks for the seats that it has not been told of.
pub(super) const ROUND: TimeDelta = TimeDelta::ms(500);
/// How long an edge's word holds.
const TERM: TimeDelta = TimeDelta::ms(2500);
/// A takeover that lasts this long was no false alarm.
const TAKEOVER: TimeDelta = TimeDelta::ms(1000);
/// A feed that has stopped for this long has lost its seat.
const GRACE: TimeDelta = TimeDelta::ms(2000);
/// Keeps sums of times far from overflowing: about a year.
const MAX_AGE_MS: u64 = 1 << 35;

/// Of two feeds, that of the lower rank goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    /// It was given its room while the relay was no fuller than admission makes it, and if that was as
    /// a standby, its edge is really gone.
    Firm,
    /// It has been fed or had a [claim](super::claim) since this time, here or at the relays that it came from.
    Since(Time, ConnId),
    /// It may start only in room that is free.
    Unclaimed,
}

/// The feeds of a relay that are not firm, each with the bases of itself and all later ones.
#[derive(Clone, Debug, Default)]
pub(super) struct Ranking(Vec<(Rank, Rate)>);

impl Ranking {
    pub fn of(feeds: impl Iterator<Item = (Rank, Rate)>) -> Self {
        let (mut feeds, mut sum) = (feeds.collect::<Vec<_>>(), Rate::ZERO);
        feeds.sort_unstable();
        for (_, base) in feeds.iter_mut().rev() {
            sum += *base;
            *base = sum;
        }
        Self(feeds)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The bases of those that give way to a feed of this rank.
    pub fn behind(&self, rank: Rank) -> Rate {
        let first = self.0.partition_point(|&(other, _)| other <= rank);
        self.0.get(first).map_or(Rate::ZERO, |&(_, sum)| sum)
    }
}

/// One connection in the cluster: its relay, and a number that this has given it.
pub(super) type Heir = (RelayId, u64);

/// The number by which other relays know a connection of a shard.
pub(super) fn number(shard: usize, conn: ConnId) -> u64 {
    conn.0.wrapping_mul(Member::MAX_SHARDS as u64) + shard as u64
}

/// The shard whose connection has a [`number`].
pub(super) fn shard_of(number: u64) -> usize {
    (number % Member::MAX_SHARDS as u64) as usize
}

/// What an edge is asked, as in [`Message::Ping`](panorelay_proto::wire::Message::Ping).
#[derive(Debug, Default)]
pub(super) struct Question {
    pub standbys: Vec<(ViewerId, u64)>,
    pub taken: Vec<(ViewerId, u64)>,
}

/// An edge's answer, as in [`Message::Seats`](panorelay_proto::wire::Message::Seats).
pub(super) type Seats = Vec<(ViewerId, u64, Option<u64>)>;

#[derive(Clone, Copy)]
pub(super) struct Seat {
    pub since: Time,
    /// Whether its edge has answered, and has not vouched for it.
    pub is_disowned: bool,
    /// When it was last fed, and when that began after a rest.
    fed: Option<(Time, Time)>,
    /// The edge that has vouched for it and has yet to give it up, and when that last did.
    voucher: Option<(RelayId, Time)>,
    /// Whom this relay has last vouched for it to.
    heir: Option<Heir>,
    /// The edge that was last asked for it.
    asked: Option<RelayId>,
    /// The edge that its viewer has just left and that has yet to vouch for it, and when it left.
    former: Option<(RelayId, Time)>,
}

impl Seat {
    pub fn new(now: Time) -> Self {
        let (fed, voucher, heir, asked, former) = Default::default();
        Self { since: now, is_disowned: false, fed, voucher, heir, asked, former }
    }

    /// An edge knows each connection by another number, so it must be asked anew.
    pub fn for_next_connection(self) -> Self {
        Self { asked: None, ..self }
    }

    pub fn is_vouched_for(&self) -> bool {
        self.voucher.is_some()
    }

    /// Whether it is being fed, or was a moment ago.
    pub fn is_warm(&self, now: Time) -> bool {
        self.fed.is_some_and(|(last, _)| now - last < GRACE)
    }

    /// Notes that its viewer has left an edge, which knows how old the seat is.
    pub fn on_moved(&mut self, now: Time, edge: RelayId) {
        self.former = self.voucher.is_none().then_some((edge, now));
    }

    pub fn former_edge(&self) -> Option<RelayId> {
        self.former.map(|(edge, _)| edge)
    }

    pub fn note(&mut self, now: Time, is_fed: bool) {
        self.former.take_if(|&mut (_, at)| now - at >= TAKEOVER);
        if is_fed {
            let began = self.fed.filter(|&(last, _)| now - last < TAKEOVER);
            self.fed = Some((now, began.map_or(now, |(_, began)| began)));
        } else {
            self.voucher.take_if(|&mut (_, at)| now - at >= TERM);
        }
    }

    /// Whether to ask an edge for it now: at once, then in each round, or every second once it has vouched.
    pub fn ask(&mut self, now: Time, edge: RelayId, is_round: bool) -> bool {
        let is_due = is_round && self.voucher.is_none_or(|(_, at)| now - at > ROUND * 1.2);
        self.asked.replace(edge) != Some(edge) || is_due
    }

    /// Takes an edge's word that its viewer has had a seat there for so long, or has none.
    pub fn on_answer(&mut self, now: Time, edge: RelayId, age_ms: Option<u64>) {
        if let Some(age_ms) = age_ms {
            let since = now - TimeDelta::ms(age_ms.min(MAX_AGE_MS) as i64);
            // An edge that has given the seat up already says that it is new.
            self.since = if self.former.take().is_some() { since.min(self.since) } else { since };
            (self.voucher, self.is_disowned) = (Some((edge, now)), false);
        } else if self.voucher.take_if(|&mut (voucher, _)| voucher == edge).is_some() {
            (self.since, self.is_disowned) = (now, true);
        }
    }

    /// Ends a takeover that has lasted. Returns the edge that must give up the seat.
    pub fn take_over(&mut self, now: Time) -> Option<RelayId> {
        let has_lasted =
            self.fed.is_some_and(|(last, began)| last == now && now - began >= TAKEOVER);
        // The edge must have had time to take its word back.
        self.voucher
            .take_if(|&mut (_, at)| has_lasted && now - at >= TAKEOVER)
            .map(|(edge, _)| edge)
    }

    /// Promises it to a connection, if it is this relay's to give. Returns its age in milliseconds, and
    /// whom it was promised to instead.
    pub fn vouch(&mut self, now: Time, heir: Heir) -> Option<(u64, Option<Heir>)> {
        (self.is_warm(now) && self.voucher.is_none() && self.former.is_none()).then(|| {
            ((now - self.since).as_ms() as u64, self.heir.replace(heir).filter(|&it| it != heir))
        })
    }

    /// Notes that a connection elsewhere has taken over. Returns whom it was promised to instead.
    pub fn on_taken(&mut self, now: Time, heir: Heir) -> Option<Heir> {
        self.heir.take().inspect(|_| self.since = now).filter(|&it| it != heir)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_feed_that_pauses_to_be_vouched_for_does_not_keep_the_seat_before_the_edge_can_object() {
        let (mut seat, edge, at) = (Seat::new(Time(0)), RelayId(1), |ms: i64| Time(ms * 1000));
        for ms in (0..3000).step_by(100) {
            seat.note(at(ms), ms != 2000);
            match ms {
                2100 => seat.on_answer(at(ms), edge, Some(60_000)),
                2300 => seat.on_answer(at(ms), edge, None),
                _ => {}
            }
            assert_eq!(seat.take_over(at(ms)), None);
        }
        assert_eq!(seat.since, at(2300));
    }
}
