//! How fast a relay shakes hands with newcomers, and which of those that it has no time for are refused without that.
//!
//! Those for whom there is room are better off waiting, and the rest should hear at once. A newcomer sends
//! its first packet many times and to several relays, and one refusal sends it away. So the choice goes by
//! its address, and is the same each time.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::SocketAddr;

use crate::machine::Machine;
use crate::units::{Time, TimeDelta};

/// About how many first packets of one newcomer wait.
const PACKETS_OF_A_NEWCOMER: f64 = 4.0;
/// The longest that a relay with room leaves newcomers without an answer. For a quarter of it, it refuses
/// none: they may be only a burst, and other relays may have more room.
const PATIENCE: TimeDelta = TimeDelta::ms(2000);

/// A newcomer shakes hands where it enters, and may then have to with its edge and with its standby.
const HANDSHAKES_OF_A_NEWCOMER: f64 = 3.0;
/// How much of that work a thread may take on at once.
const INTAKE_BURST: TimeDelta = TimeDelta::ms(50);
/// A handshake that seems to take longer than this has been interrupted.
const LONGEST_HANDSHAKE: TimeDelta = TimeDelta::ms(10);

/// Takes newcomers only as fast as the handshakes that they will need next can be made too.
///
/// An idle thread could let a whole crowd in at once. Its media would then leave next to no time for the
/// standbys, and a failure in the following seconds would freeze those who have none. See `journal/pacing-a-rush.md`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Intake {
    /// When the handshakes of all newcomers so far would be done, if the thread did nothing else.
    done_at: Time,
}

impl Intake {
    /// Whether another newcomer may be taken.
    pub fn is_open(self, now: Time) -> bool {
        self.done_at - now < INTAKE_BURST
    }

    /// Counts a newcomer whose first handshake `took` this long.
    pub fn count(&mut self, now: Time, took: TimeDelta) {
        self.done_at =
            self.done_at.max(now) + took.min(LONGEST_HANDSHAKE) * HANDSHAKES_OF_A_NEWCOMER;
    }
}

/// The newcomers' first packets that wait for a thread.
#[derive(Clone, Copy, Debug)]
pub struct Backlog {
    /// How many there are.
    pub packets: usize,
    /// When there last was none.
    pub since: Time,
}

impl Backlog {
    /// Tells the addresses that are to be refused for `machine`. None if all may go on waiting.
    pub fn excess<M: Machine>(
        self,
        now: Time,
        machine: &M,
    ) -> Option<impl Fn(SocketAddr) -> bool + use<M>> {
        let kept_share = match now - self.since {
            span if span > PATIENCE || machine.is_full(now) => 0.0,
            span if span < PATIENCE * 0.25 => 1.0,
            _ => machine.spare_seats() as f64 * PACKETS_OF_A_NEWCOMER / self.packets as f64,
        };
        let hash = |address| BuildHasherDefault::<DefaultHasher>::new().hash_one(address);
        (kept_share < 1.0)
            .then_some(move |address| hash(address) as f64 >= u64::MAX as f64 * kept_share)
    }
}
