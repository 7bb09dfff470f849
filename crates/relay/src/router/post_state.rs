//! What a router keeps of a call's posts, and the limits on new ones.

use std::collections::BTreeMap;

use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::post::{MAX_POST_BYTES, Post, PostRefusal};
use panorelay_proto::room::{ParticipantId, Turn};
use panorelay_proto::units::Time;

use crate::board::{Board, Cursor, Encoded};
use crate::clock::CallClock;
use crate::limits::RateLimit;
use crate::params::posts::params;

/// A post that has entered here, and that no other relay is known to have.
pub(super) struct Unconfirmed {
    pub since: Time,
    pub asker: Option<(usize, ConnId)>,
}

pub(super) struct Posts {
    pub board: Board,
    /// The clock that has dated them. It outlasts the router's own.
    pub clock: Option<CallClock>,
    pub cursors: BTreeMap<ConnId, Cursor>,
    pub unconfirmed: BTreeMap<(ParticipantId, Turn), Unconfirmed>,
    /// Each seat's post that waits for its last one, and since when.
    pub held_back: BTreeMap<ParticipantId, (Turn, Time)>,
    /// What viewers have posted at all relays, and what guides and the owner have.
    pub limits: [RateLimit; 2],
    /// This relay's share of the former. In a rush it hears too late of what other relays have taken.
    pub own_limit: RateLimit,
    pub seats: BTreeMap<ParticipantId, RateLimit>,
    /// When each other relay was last seen to have a part in the call, for as long as its posts would be kept.
    pub met: BTreeMap<RelayId, Time>,
    pub sweep_at: Time,
}

impl Posts {
    pub fn new(now: Time) -> Self {
        let limit = RateLimit::new(now, params().call_burst);
        let (board, cursors, unconfirmed, seats) = Default::default();
        Self {
            board,
            clock: None,
            cursors,
            unconfirmed,
            held_back: BTreeMap::new(),
            limits: [limit; 2],
            own_limit: limit,
            seats,
            met: BTreeMap::new(),
            sweep_at: now,
        }
    }

    /// Charges a new post's sender and this relay, if the limits allow. `share` is the relay's of the call's audience.
    pub fn admit(&mut self, now: Time, new: &Encoded, share: f64) -> Result<(), PostRefusal> {
        let Post { from, .. } = new.post;
        let leads = new.post.leads();
        if new.json.len() > MAX_POST_BYTES {
            return Err(PostRefusal::TooLong);
        }
        // Newcomers would be sent the note meanwhile. There are no more of these than notes that were admitted.
        if self.board.is_cleared_by(new) {
            return Ok(());
        }
        if now < self.limits[usize::from(leads)].free_at() {
            return Err(PostRefusal::Busy);
        }
        if leads {
            return Ok(());
        }
        if now < self.own_limit.free_at() {
            return Err(PostRefusal::Busy);
        }
        let seat = self.seats.entry(from).or_insert(RateLimit::new(now, params().seat_burst));
        if !seat.allows(now, params().seat_interval) {
            return Err(PostRefusal::TooFast);
        }
        self.own_limit.spend(now, params().call_rate.time_for(new.bytes()) * (1.0 / share));
        Ok(())
    }
}
