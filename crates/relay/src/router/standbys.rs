//! Paces a relay's requests for new standbys in a very large call.
//!
//! When a zone dies, two thirds of all viewers need one at once, and one shard of the ingest assigns them
//! all. If it falls behind, so does the picture of the whole call. Each edge would then assign them itself,
//! to the only relays that it knows: the homes. These viewers have their picture, so they can wait.

use std::collections::VecDeque;

use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::Constraints;

use crate::admission::params::params as admission_params;
use crate::limits::RateLimit;
use crate::params::session::params;
use crate::shard_message::AssignRequest;

/// The requests of this relay's viewers that wait for their turn.
pub(super) struct StandbyQueue {
    waiting: VecDeque<AssignRequest>,
    limit: RateLimit,
    /// The time between two requests, if the call is so large that they are paced.
    interval: Option<TimeDelta>,
    /// How many viewers and standbys the call has at this relay. Each asks for one standby at a time.
    seats: usize,
}

impl StandbyQueue {
    pub fn new(now: Time) -> Self {
        let limit = RateLimit::new(now, params().move_burst);
        Self { waiting: VecDeque::new(), limit, interval: None, seats: 0 }
    }

    /// Estimates the call's size from its `seats` here, by the inverse of the rule that gives it edges.
    pub fn resize(&mut self, seats: usize, members: usize) {
        let viewers = seats as f64 / 2.0;
        let density = viewers / f64::from(admission_params().viewers_per_edge);
        let audience = f64::from(admission_params().dense_above) * density * density;
        let seconds = audience.min(viewers * members as f64) / params().standbys_per_second;
        self.seats = seats;
        self.interval = (seconds > 1.0).then(|| TimeDelta::secs(seconds / viewers));
    }

    /// Keeps a request for later, or returns it if it need not wait.
    pub fn offer(&mut self, request: AssignRequest) -> Option<AssignRequest> {
        if !self.is_paced(&request.constraints) || self.waiting.len() >= self.seats {
            return Some(request);
        }
        self.waiting.push_back(request);
        None
    }

    /// The next request whose turn has come.
    pub fn pop(&mut self, now: Time) -> Option<AssignRequest> {
        let request = self.waiting.pop_front_if(|_| self.limit.free_at() <= now)?;
        self.limit.spend(now, self.interval.unwrap_or_default());
        Some(request)
    }

    /// How long the homes have to answer a request, before this relay does so itself.
    pub fn answer_timeout(&self, constraints: &Constraints) -> TimeDelta {
        match self.is_paced(constraints) {
            true => params().standby_timeout,
            false => admission_params().answer_timeout,
        }
    }

    fn is_paced(&self, constraints: &Constraints) -> bool {
        self.interval.is_some() && constraints.edge.is_some()
    }
}
