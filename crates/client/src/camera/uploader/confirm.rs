//! Makes sure that two relays held a frame at the same moment.
//!
//! Two acknowledgements do not show that: the first holder may have lost its disk before the
//! second synced. So once it has both, the camera asks each holder for a sign of life on the same
//! connection. A connection ends with its process, so both disks were there when it asked. This is
//! the read-index check of Raft (Ongaro, 2014, section 6.4).

use std::collections::VecDeque;

use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::recording::{FrameSet, RecorderMessage};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::{Time, TimeDelta};

use super::replica::Replica;
use crate::camera::params::params;

/// More rounds than fit in any RTT. With so many unanswered, no more are begun.
const MAX_ROUNDS: usize = 32;

/// The confirmation rounds that are under way with the present pair of holders.
#[derive(Debug, Default)]
pub(super) struct Confirmations {
    /// The connections that the rounds were sent on, in ascending order.
    conns: [Option<ConnId>; 2],
    /// The number of the latest round, and the frames that both holders had acknowledged by then.
    serial: u32,
    asked: FrameSet,
    asked_at: Option<Time>,
    /// The newest frame that each holder had then.
    newest: [Frame; 2],
    /// The least time between two rounds, and whether one is waiting for that to pass.
    pub interval: TimeDelta,
    pub is_put_off: bool,
    /// How long the last round took.
    round_trip: Option<TimeDelta>,
    /// Whether no round may begin for now.
    pub gives_way: bool,
    /// Each unanswered round, with the frames that both recorders had acknowledged when it began.
    rounds: VecDeque<(u32, FrameSet)>,
}

impl Confirmations {
    /// Two holders sync at different moments, and one round can serve both. So a near camera waits for the
    /// second sync, in the time that a far one needs for its round trips.
    fn spacing(&self, newest: [Frame; 2]) -> TimeDelta {
        let awaits_sync = newest.iter().zip(&self.newest).any(|(new, old)| new == old);
        let spare = self.round_trip.map(|it| params().manifest_interval - it * 2.0);
        spare.filter(|_| awaits_sync).map_or(self.interval, |spare| spare.max(self.interval))
    }

    /// Takes in the holders' latest reports, and begins a round if those have new frames in common.
    /// Returns the frames that both held at one moment, if a round has just shown that.
    pub fn update(
        &mut self,
        now: Time,
        holders: [&Replica; 2],
        net: &mut dyn Net,
    ) -> Option<FrameSet> {
        let mut conns = holders.map(|replica| replica.conn);
        conns.sort();
        if conns != self.conns {
            let Self { serial, interval, gives_way, .. } = *self;
            *self = Self { conns, serial, interval, gives_way, ..Self::default() };
        }
        let (one, other) = (holders[0].status.as_ref()?, holders[1].status.as_ref()?);
        let both = one.held.common(&other.held);
        let answered = one.confirmed.min(other.confirmed);
        let mut confirmed = None;
        while let Some((_, frames)) = self.rounds.pop_front_if(|(serial, _)| *serial <= answered) {
            confirmed = Some(frames.common(&both));
        }
        if confirmed.is_some() {
            self.round_trip = self.asked_at.filter(|_| self.rounds.is_empty()).map(|at| now - at);
        }
        self.asked = self.asked.common(&both);
        let newest = [one, other].map(|status| status.held.end());
        let is_early =
            self.gives_way || self.asked_at.is_some_and(|at| now - at < self.spacing(newest));
        self.is_put_off = both != self.asked && is_early;
        if both != self.asked && self.rounds.len() < MAX_ROUNDS && !self.is_put_off {
            (self.asked_at, self.newest) = (Some(now), newest);
            self.serial += 1;
            self.asked = both.clone();
            self.rounds.push_back((self.serial, both));
            for conn in conns.into_iter().flatten() {
                RecorderMessage::Confirm { serial: self.serial }.send(conn, net);
            }
        }
        confirmed
    }
}
