//! How a camera or a viewer gets a first answer from a cluster in which some relays may be dead.

mod probe;

use std::net::SocketAddr;

use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::member::Endpoint;
use panorelay_proto::units::{Rate, Time, TimeDelta};

use self::probe::Prober;

/// The next address is tried after this long without a handshake, so that little time is lost
/// when a link comes back.
const EAGER_WAIT: TimeDelta = TimeDelta::ms(150);
/// One whose picture has stopped makes its first few tries only this far apart. More would fill a
/// thin link with handshakes just as it comes back.
const HURRIED_WAIT: TimeDelta = TimeDelta::ms(50);
const HURRIED_TRIES: usize = 4;
/// After those it makes about two in each [`EAGER_WAIT`], since the first after an outage may go to
/// a dead relay. They are out of step with QUIC's own repeats, so that those fill the gaps.
const ANXIOUS_WAIT: TimeDelta = TimeDelta::ms(65);
/// A try costs this much each way, as QUIC repeats its handshake. However thin the link, tries are
/// no further apart than this.
const TRY_BYTES: usize = 3 * 1200;
const THRIFTY_WAIT: TimeDelta = TimeDelta::ms(500);
/// After this many tries, which take half a minute, the wait is longer. One whose picture has
/// stopped keeps it up for ten minutes: it may be in a tunnel, where its tries cost no relay anything.
const EAGER_TRIES: usize = 200;
const ANXIOUS_TRIES: usize = 8000;
const WEARY_WAIT: TimeDelta = TimeDelta::ms(2000);
/// How long a relay that has shaken hands gets to answer, beyond the round trip.
const ANSWER_WAIT: TimeDelta = TimeDelta::ms(500);
/// A relay that says `Waiting` says so again well within this time. Each further relay is believed
/// for one such step longer.
const TIMEOUT_STEP: TimeDelta = TimeDelta::ms(1000);
const MAX_TIMEOUT_STEPS: usize = 15;
/// The most attempts under way at once. Each gets nearly a second or more, for a very long path.
const MAX_ATTEMPTS: usize = 12;
/// The most attempts of a browser under way at once.
const MAX_PROBED_ATTEMPTS: usize = 4;
/// An attempt that is no longer needed is kept until this long after it was dialled.
const SPARE_FOR: TimeDelta = TimeDelta::ms(1000);
/// How many addresses are remembered besides those given.
const MAX_LEARNED: usize = 2;

/// Dials one address after another, without giving up on those before, until one answers.
#[derive(Debug)]
pub(crate) struct Dialer {
    entries: Vec<SocketAddr>,
    learned: Vec<SocketAddr>,
    /// The tries since it began dialling, and since it was made.
    turn: usize,
    dials: usize,
    /// How many of the former have shaken hands.
    opened: usize,
    /// Whether a picture waits for it, and how often the link then allows.
    hurried: bool,
    least_wait: TimeDelta,
    attempts: Vec<Attempt>,
    next_at: Time,
    /// In a browser, this chooses when and where to dial.
    prober: Option<Box<Prober>>,
}

#[derive(Debug)]
struct Attempt {
    conn: ConnId,
    address: SocketAddr,
    dialled: Time,
}

impl Dialer {
    /// A dialer that dials at `now`.
    pub fn new(now: Time, entries: Vec<SocketAddr>) -> Self {
        Self {
            entries,
            learned: Vec::new(),
            turn: 0,
            dials: 0,
            opened: 0,
            hurried: false,
            least_wait: TimeDelta::ZERO,
            attempts: Vec::new(),
            next_at: now,
            prober: None,
        }
    }

    /// A dialer for a browser, which dials only where an HTTP probe has been answered.
    pub fn probing(now: Time, secure: bool) -> Self {
        Self { prober: Some(Box::new(Prober::new(now, secure))), ..Self::new(now, Vec::new()) }
    }

    /// Whether it runs in a browser.
    pub fn is_probing(&self) -> bool {
        self.prober.is_some()
    }

    /// Takes the answer to a probe.
    pub fn on_probe_answer(&mut self, now: Time, probe: usize, endpoints: &[Endpoint]) {
        if let Some(prober) = &mut self.prober
            && let Some(at) = prober.on_answer(now, probe, endpoints)
        {
            self.next_at = self.next_at.min(at);
        }
    }

    /// Notes that one of its attempts has shaken hands.
    pub fn on_handshake(&mut self, now: Time) {
        if let Some(prober) = &mut self.prober {
            prober.on_opened(now);
        }
    }

    /// Adds an address to those that it tries.
    pub fn learn(&mut self, endpoint: &Endpoint) {
        if let Some(prober) = &mut self.prober {
            return prober.learn(endpoint);
        }
        let address = endpoint.address;
        self.learned.retain(|&other| other != address);
        self.learned.insert(0, address);
        self.learned.truncate(MAX_LEARNED);
    }

    /// Lets go of an attempt that has been answered, and closes the others.
    pub fn pass(&mut self, conn: ConnId, net: &mut dyn Net) {
        self.attempts.retain(|attempt| attempt.conn != conn);
        self.shut(net);
    }

    /// Starts dialling at `at`, unless it is dialling already.
    pub fn dial(&mut self, at: Time) {
        if self.next_at == Time::NEVER {
            (self.next_at, self.turn, self.opened) = (at, 0, 0);
        }
    }

    /// The same when a picture waits for it, on a link that can `spare` so much for tries.
    pub fn hurry(&mut self, at: Time, spare: Rate) {
        (self.hurried, self.least_wait) = (true, spare.time_for(TRY_BYTES).min(THRIFTY_WAIT));
        self.dial(at);
    }

    /// Stops dialling, and closes its attempts.
    pub fn shut(&mut self, net: &mut dyn Net) {
        self.attempts.drain(..).for_each(|attempt| net.close(attempt.conn));
        self.stop();
    }

    /// Stops dialling, but keeps its latest attempts for a moment. When a link comes back it first
    /// delivers what it held, perhaps from a relay that has died since.
    pub fn rest(&mut self, now: Time, net: &mut dyn Net) {
        let old = self.attempts.extract_if(.., |attempt| now - attempt.dialled > SPARE_FOR);
        old.for_each(|attempt| net.close(attempt.conn));
        self.stop();
    }

    /// Lets go of an attempt that has shaken hands, and closes any others to the same address.
    pub fn take(&mut self, conn: ConnId, net: &mut dyn Net) {
        let address = self.address(conn);
        let same = self.attempts.extract_if(.., |attempt| Some(attempt.address) == address);
        same.filter(|attempt| attempt.conn != conn).for_each(|attempt| net.close(attempt.conn));
    }

    /// Whether it was given only one address.
    pub fn knows_one(&self) -> bool {
        self.entries.len() == 1
    }

    /// Whether a connection is one of its attempts.
    pub fn owns(&self, conn: ConnId) -> bool {
        self.address(conn).is_some()
    }

    /// Where an attempt was dialled to.
    pub fn address(&self, conn: ConnId) -> Option<SocketAddr> {
        Some(self.attempts.iter().find(|attempt| attempt.conn == conn)?.address)
    }

    /// An attempt has shaken hands, and is given time to answer.
    pub fn opened(&mut self, now: Time, conn: ConnId, net: &mut dyn Net) {
        let Some(index) = self.attempts.iter().position(|it| it.conn == conn) else { return };
        let attempt = self.attempts.remove(index);
        self.shut(net);
        self.next_at = now + (now - attempt.dialled) + ANSWER_WAIT;
        self.attempts.push(attempt);
        self.opened += 1;
    }

    /// A relay knows of no camera. It may only be cut off, so others are asked, ever less often.
    pub fn be_patient(&mut self, now: Time) {
        let Some(attempt) = self.attempts.first() else { return };
        let timeout = TIMEOUT_STEP * self.opened.saturating_sub(1).min(MAX_TIMEOUT_STEPS) as f64;
        self.next_at = (attempt.dialled + timeout).min(now + TIMEOUT_STEP);
    }

    /// An attempt has failed.
    pub fn give_up(&mut self, now: Time, conn: ConnId, net: &mut dyn Net) {
        net.close(conn);
        self.attempts.retain(|attempt| attempt.conn != conn);
        self.next_at = self.next_at.min(now + self.wait());
    }

    /// Dials the next address, if that is due.
    pub fn wake(&mut self, now: Time, net: &mut dyn Net) {
        if now < self.next_at {
            return;
        }
        if let Some(prober) = &mut self.prober {
            let step = prober.step(now, self.hurried, net);
            self.next_at = now + step.wait;
            if let Some(endpoint) = step.dial {
                self.make_room(MAX_PROBED_ATTEMPTS, net);
                let conn = net.dial_endpoint(&endpoint);
                self.attempts.push(Attempt { conn, address: endpoint.address, dialled: now });
            }
        } else {
            self.dial_next(now, net);
        }
    }

    fn dial_next(&mut self, now: Time, net: &mut dyn Net) {
        self.make_room(MAX_ATTEMPTS, net);
        self.next_at = now + self.wait();
        // What was learned is mostly where the party is being answered no longer, so it is tried less.
        let given = self.entries.len() * (self.entries.len() + 1);
        let mut addresses = self.entries.iter().cycle().take(given).chain(&self.learned);
        let count = given + self.learned.len();
        if let Some(&address) = addresses.nth(self.dials % count.max(1)) {
            self.attempts.push(Attempt { conn: net.dial(address), address, dialled: now });
            (self.turn, self.dials) = (self.turn + 1, self.dials + 1);
        }
    }

    /// Closes the oldest attempt if there are `most` already.
    fn make_room(&mut self, most: usize, net: &mut dyn Net) {
        if self.attempts.len() >= most {
            net.close(self.attempts.remove(0).conn);
        }
    }

    fn stop(&mut self) {
        self.next_at = Time::NEVER;
        if let Some(prober) = &mut self.prober {
            prober.stop();
        }
    }

    fn wait(&self) -> TimeDelta {
        match self.turn {
            _ if self.is_probing() => probe::BLIND_INTERVAL,
            ..HURRIED_TRIES if self.hurried => HURRIED_WAIT.max(self.least_wait),
            ..ANXIOUS_TRIES if self.hurried => ANXIOUS_WAIT.max(self.least_wait),
            ..EAGER_TRIES => EAGER_WAIT,
            _ => WEARY_WAIT,
        }
    }

    /// When [`Self::wake`] is next needed.
    pub fn deadline(&self) -> Time {
        self.next_at
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sample::Wire;

    use super::*;

    #[test]
    fn a_viewer_in_a_long_tunnel_keeps_knocking_often_and_a_stranger_tires() {
        let mut dialer = Dialer { turn: 1000, ..Dialer::new(Time(0), Vec::new()) };
        assert_eq!(dialer.wait(), WEARY_WAIT);
        dialer.hurry(Time(0), Rate::UNLIMITED);
        assert!(dialer.wait() * 2.0 <= EAGER_WAIT);
    }

    #[test]
    fn a_viewer_dials_no_more_often_than_its_link_can_spare() {
        let mut dialer = Dialer::new(Time(0), Vec::new());
        let mut wait = |mbps| {
            dialer.hurry(Time(0), Rate::mbps(mbps));
            dialer.wait()
        };
        assert_eq!(
            [wait(1.0), wait(0.144), wait(0.01)],
            [HURRIED_WAIT, TimeDelta::ms(200), THRIFTY_WAIT]
        );
    }

    #[test]
    fn tries_that_were_lost_in_an_outage_make_nobody_patient_with_a_relay_that_is_cut_off() {
        let (mut dialer, wire) =
            (Dialer::new(Time(0), vec![([10, 0, 0, 1], 1).into()]), &mut Wire(0));
        (0..50).for_each(|second| dialer.wake(Time(second * 1_000_000), wire));
        let now = Time(49_100_000);
        dialer.opened(now, dialer.attempts.last().unwrap().conn, wire);
        dialer.be_patient(now);
        assert!(dialer.deadline() <= now);
    }
}
