//! How a camera or a viewer gets a first answer from a cluster in which some relays may be dead.

use std::net::SocketAddr;

use crate::machine::{ConnId, Net};
use crate::quantity::{Span, Time};

/// The next address is tried after this long without a handshake. The wait then doubles.
const FIRST_WAIT: Span = Span::ms(200);
const LONGEST_WAIT: Span = Span::ms(400);
/// How long a relay that has shaken hands gets to answer, beyond the round trip.
const ANSWER_WAIT: Span = Span::ms(500);
/// The most attempts under way at once. Each gets over a second, for a very long path.
const MAX_ATTEMPTS: usize = 6;
/// How many addresses are remembered besides those given.
const MAX_LEARNED: usize = 2;

/// Dials one address after another, without giving up on those before, until one answers.
#[derive(Debug)]
pub(crate) struct Door {
    entries: Vec<SocketAddr>,
    learned: Vec<SocketAddr>,
    turn: usize,
    attempts: Vec<Attempt>,
    wait: Span,
    next_at: Time,
}

#[derive(Debug)]
struct Attempt {
    conn: ConnId,
    dialled: Time,
}

impl Door {
    /// A door that knocks at `now`.
    pub fn new(now: Time, entries: Vec<SocketAddr>) -> Self {
        Self {
            entries,
            learned: Vec::new(),
            turn: 0,
            attempts: Vec::new(),
            wait: FIRST_WAIT,
            next_at: now,
        }
    }

    /// Makes an address one of the first to try when it next knocks.
    pub fn learn(&mut self, address: SocketAddr) {
        self.learned.retain(|&other| other != address);
        self.learned.insert(0, address);
        self.learned.truncate(MAX_LEARNED);
        self.turn = 0;
    }

    /// Lets go of an attempt that has been answered, and closes the others.
    pub fn pass(&mut self, conn: ConnId, net: &mut dyn Net) {
        self.attempts.retain(|attempt| attempt.conn != conn);
        self.shut(net);
    }

    /// Starts knocking at `at`, unless it is knocking already.
    pub fn knock(&mut self, at: Time) {
        if self.next_at == Time::NEVER {
            (self.next_at, self.wait) = (at, FIRST_WAIT);
        }
    }

    /// Stops knocking, and closes its attempts.
    pub fn shut(&mut self, net: &mut dyn Net) {
        self.attempts.drain(..).for_each(|attempt| net.close(attempt.conn));
        self.next_at = Time::NEVER;
    }

    /// Whether a connection is one of its attempts.
    pub fn owns(&self, conn: ConnId) -> bool {
        self.attempts.iter().any(|attempt| attempt.conn == conn)
    }

    /// An attempt has shaken hands, and is given time to answer.
    pub fn opened(&mut self, now: Time, conn: ConnId, net: &mut dyn Net) {
        let Some(index) = self.attempts.iter().position(|it| it.conn == conn) else { return };
        let attempt = self.attempts.remove(index);
        self.shut(net);
        self.next_at = now + (now - attempt.dialled) + ANSWER_WAIT;
        self.attempts.push(attempt);
    }

    /// A relay has asked for patience.
    pub fn wait_until(&mut self, at: Time) {
        self.next_at = at;
    }

    /// An attempt has failed.
    pub fn give_up(&mut self, now: Time, conn: ConnId, net: &mut dyn Net) {
        net.close(conn);
        self.attempts.retain(|attempt| attempt.conn != conn);
        self.next_at = self.next_at.min(now + self.wait);
    }

    /// Dials the next address, if that is due.
    pub fn wake(&mut self, now: Time, net: &mut dyn Net) {
        if now < self.next_at {
            return;
        }
        self.next_at = now + self.wait;
        let count = self.learned.len() + self.entries.len();
        // Every address gets a quick first try.
        if self.turn + 1 >= count {
            self.wait = (self.wait * 2.0).min(LONGEST_WAIT);
        }
        if self.attempts.len() >= MAX_ATTEMPTS {
            net.close(self.attempts.remove(0).conn);
        }
        if let Some(&address) =
            self.learned.iter().chain(&self.entries).nth(self.turn % count.max(1))
        {
            self.attempts.push(Attempt { conn: net.dial(address), dialled: now });
            self.turn += 1;
        }
    }

    /// When [`Self::wake`] is next needed.
    pub fn deadline(&self) -> Time {
        self.next_at
    }
}
