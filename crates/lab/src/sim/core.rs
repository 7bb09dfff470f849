//! The time that a relay's work takes on one thread's core.
//!
//! The costs are those of real relays on an AMD EPYC, as `journal/cpu-overload.md` measured them. They
//! are kept apart from the relay's own nominal costs, so that admission is tested against a core that
//! it has to learn.

use std::collections::VecDeque;

use panorelay_node::transport::params::params;
use panorelay_proto::backlog::{Backlog, Intake};
use panorelay_proto::machine::Machine;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_relay::CpuLoad;
use rustc_hash::FxHashSet;

use super::options::STEP;
use super::packet::{ACCEPTED, Body, NEWCOMER, Packet, Segment};

/// Nanoseconds for a report or a message that comes in, for a burst that goes out, and for each byte.
const REPORT_NS: f64 = 5000.0;
const BURST_NS: f64 = 8000.0;
const RECEIVED_BYTE_NS: f64 = 2.4;
const SENT_BYTE_NS: f64 = 1.2;
/// Either side's first flight of a handshake, with its key exchange and its signature.
const HANDSHAKE_NS: f64 = 350_000.0;
/// Refusing that flight instead.
const REFUSAL_NS: f64 = 25_000.0;
/// A call's timers, in each step.
const CALL_NS: f64 = 2000.0;
/// Waking a thread that was idle.
const WAKEUP_NS: f64 = 100_000.0;
/// As in a real relay: how long new clients are accepted in one turn, how long their first packets
/// wait for that, and over how long the load is measured.
const ACCEPT_BUDGET: TimeDelta = TimeDelta::ms(1);
const ACCEPT_WAIT: TimeDelta = TimeDelta::ms(500);
const LOAD_WINDOW: TimeDelta = TimeDelta::ms(200);
/// The time constant of [`Core::demand`].
const DEMAND_MEMORY: TimeDelta = TimeDelta::ms(1000);

/// One thread's core. The thread takes no turn until the work of its last is done.
pub(super) struct Core {
    speed: f64,
    /// The share of the core that other work leaves it.
    share: f64,
    demand: f64,
    /// How many real threads share the work, as a recorder's do.
    threads: f64,
    /// How many calls the thread has a part in.
    pub calls: usize,
    /// For how long it has been busy in all.
    used: TimeDelta,
    free_at: Time,
    /// The first packets of new clients, oldest first. Those of newcomers wait behind all others.
    unaccepted: VecDeque<Packet>,
    newcomers: VecDeque<Packet>,
    /// Other relays' handshakes and messages for which there has been no time, oldest first.
    deferred: Vec<Packet>,
    /// How long the last turn's sending took.
    sending: TimeDelta,
    /// When no newcomer was last waiting.
    emptied_at: Time,
    intake: Intake,
    window: Window,
}

/// What a thread has done since its load was last measured.
#[derive(Default)]
struct Window {
    start: Time,
    busy: TimeDelta,
    /// The part of that which went on waking it.
    waking: TimeDelta,
    waited: TimeDelta,
    packets: u32,
}

impl Core {
    pub fn new(speed: f64, threads: usize) -> Self {
        let (used, unaccepted, newcomers, deferred, sending, window) = Default::default();
        Self {
            speed,
            share: 1.0,
            demand: 0.0,
            threads: threads as f64,
            calls: 0,
            used,
            free_at: Time(0),
            unaccepted,
            newcomers,
            deferred,
            sending,
            emptied_at: Time(0),
            intake: Intake::default(),
            window,
        }
    }

    /// The CPU time that all its work has taken.
    pub fn cpu_time(&self) -> TimeDelta {
        self.used * self.threads
    }

    /// The share of the time that its work has lately taken, without the wake-ups that a busy thread saves.
    pub fn demand(&self) -> f64 {
        self.demand
    }

    /// Multiplies its share of the core, also for the work that it has begun.
    pub fn scale_share(&mut self, now: Time, factor: f64) {
        self.share *= factor;
        self.free_at =
            self.free_at.min(now) + (self.free_at - now).max(TimeDelta::ZERO) * factor.recip();
    }

    /// Whether earlier work takes all of the step that begins now.
    pub fn is_busy(&self, now: Time) -> bool {
        self.free_at >= now + STEP
    }

    /// Begins a turn, and pays for reading its `packets`. Those that begin a client's connection are
    /// held back, and the newest of them are added as far as there is time.
    /// If the `machine` is crowded, some of other relays' are deferred too.
    pub fn read(
        &mut self,
        now: Time,
        packets: &mut Vec<Packet>,
        machine: &impl Machine,
        is_relay: impl Fn(u32) -> bool,
    ) {
        let is_woken = self.free_at < now && !packets.is_empty();
        self.free_at = self.free_at.max(now);
        self.window.waited += TimeDelta(packets.iter().map(|it| (now - it.at).0.max(0)).sum());
        self.window.packets += packets.len() as u32;
        if self.newcomers.is_empty() {
            self.emptied_at = now;
        }
        let is_new_client = |it: &mut Packet| is_first_flight(it) && !is_relay(it.from.host);
        for first in packets.extract_if(.., is_new_client) {
            match first.conn.0 & NEWCOMER {
                0 => self.unaccepted.push_back(first),
                _ => self.newcomers.push_back(first),
            }
        }
        packets.splice(..0, self.deferred.drain(..));
        let dials = packets.iter().filter(|it| is_dial(it)).count();
        if machine.is_crowded() || dials > params().dials_a_tick {
            self.defer(packets, machine);
        }
        // A core that has other work has not gone to sleep, so waking does not grow with that work.
        let waking_ns = if is_woken { WAKEUP_NS * self.share } else { 0.0 };
        self.window.waking += self.time_for(waking_ns);
        let overhead_ns = CALL_NS * self.calls as f64 + waking_ns;
        self.work(overhead_ns + packets.iter().map(reading_ns).sum::<f64>());

        let until = self.free_at + ACCEPT_BUDGET;
        let handshake = self.time_for(HANDSHAKE_NS);
        for (queue, is_paced) in [(&mut self.unaccepted, false), (&mut self.newcomers, true)] {
            while queue.pop_front_if(|it| now - it.at > ACCEPT_WAIT).is_some() {}
            while self.free_at < until
                && (!is_paced || self.intake.is_open(now))
                && let Some(packet) = queue.pop_back()
            {
                if is_paced {
                    self.intake.count(now, handshake);
                }
                self.free_at += handshake;
                self.used += handshake;
                packets.push(packet);
            }
        }
    }

    /// Of the `packets` that can wait, leaves those to a later turn for which this one has no time.
    /// Dials and messages take turns in a real shard, so neither waits behind the other here.
    fn defer(&mut self, packets: &mut Vec<Packet>, machine: &impl Machine) {
        let can_wait = |it: &Packet| {
            is_dial(it) || (matches!(it.body, Body::Segment(_)) && machine.can_wait(it.conn))
        };
        let urgent = self.time_for(packets.iter().filter(|it| !can_wait(it)).map(reading_ns).sum());
        let allowance = params().defer_after + params().time_to_catch_up(urgent + self.sending);
        let mut spent = [TimeDelta::ZERO; 2];
        let must_wait = |packet: &mut Packet| {
            let spent = &mut spent[usize::from(is_dial(packet))];
            can_wait(packet)
                && std::mem::replace(spent, *spent + self.time_for(reading_ns(packet))) >= allowance
        };
        let mut deferred = Vec::from_iter(packets.extract_if(.., must_wait));
        // A dial that is repeated meanwhile takes no second handshake.
        let mut dials = FxHashSet::default();
        deferred.retain(|it| !is_dial(it) || dials.insert(it.conn));
        self.deferred = deferred;
    }

    /// Takes the first packets of the newcomers that `machine` should refuse and has time to, and pays for that.
    pub fn take_excess(&mut self, now: Time, machine: &impl Machine) -> Vec<Packet> {
        let backlog = Backlog { packets: self.newcomers.len(), since: self.emptied_at };
        let Some(is_excess) = backlog.excess(now, machine) else { return Vec::new() };
        let most = (ACCEPT_BUDGET / self.time_for(REFUSAL_NS)) as usize;
        let next = || {
            let index = self.newcomers.iter().rposition(|it| is_excess(it.from.into()))?;
            self.newcomers.remove(index)
        };
        let refused = Vec::from_iter(std::iter::from_fn(next).take(most));
        self.free_at += self.time_for(REFUSAL_NS * refused.len() as f64);
        refused
    }

    /// Pays for what the thread has sent in its turn.
    pub fn send(&mut self, packets: &[Packet]) {
        let bursts = packets.chunk_by(|a, b| a.conn == b.conn).count();
        let bytes: f64 = packets.iter().map(|it| f64::from(it.bytes)).sum();
        let ns = BURST_NS * bursts as f64 + SENT_BYTE_NS * bytes;
        self.sending = self.time_for(ns);
        self.work(ns);
    }

    /// The thread's load, whenever a window has ended.
    pub fn measure(&mut self, now: Time) -> Option<CpuLoad> {
        let span = Some(now - self.window.start).filter(|&span| span >= LOAD_WINDOW)?;
        let window =
            std::mem::replace(&mut self.window, Window { start: now, ..Window::default() });
        let busy = (window.busy / span).min(1.0);
        self.demand +=
            ((window.busy - window.waking) / span - self.demand) * (span / DEMAND_MEMORY).min(1.0);
        let lag = (window.packets > 0).then(|| window.waited * f64::from(window.packets).recip());
        Some(CpuLoad { busy, runnable: busy, recorder: 0.0, lag })
    }

    fn work(&mut self, ns: f64) {
        let time = self.time_for(ns);
        self.free_at += time;
        self.used += time;
        self.window.busy += time;
    }

    fn time_for(&self, ns: f64) -> TimeDelta {
        TimeDelta((ns / self.speed / self.share / self.threads / 1000.0).round() as i64)
    }
}

fn is_first_flight(packet: &Packet) -> bool {
    matches!(packet.body, Body::Segment(Segment { number: 0, .. }))
}

fn is_dial(packet: &Packet) -> bool {
    is_first_flight(packet) && packet.conn.0 & ACCEPTED != 0
}

fn reading_ns(packet: &Packet) -> f64 {
    match packet.body {
        Body::Media(_) => RECEIVED_BYTE_NS * f64::from(packet.bytes),
        _ if is_first_flight(packet) => HANDSHAKE_NS,
        _ => REPORT_NS,
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::machine::{ConnId, Event, Net};
    use panorelay_proto::wire::Media;

    use super::super::packet::Address;
    use super::*;

    struct Crowded;

    impl Machine for Crowded {
        fn handle(&mut self, _: Time, _: ConnId, _: Event<'_>, _: &mut dyn Net) {}

        fn wake(&mut self, _: Time, _: &mut dyn Net) {}

        fn deadline(&self) -> Time {
            Time::NEVER
        }

        fn is_crowded(&self) -> bool {
            true
        }
    }

    fn packet(host: u32, body: Body) -> Packet {
        let (from, conn) = (Address { host, port: 0 }, ConnId(u64::from(host) << 1 | ACCEPTED));
        Packet { at: Time(0), from, to: from, conn, bytes: 1000, body, estimate: None }
    }

    #[test]
    fn media_is_read_in_the_first_of_the_many_turns_that_a_crowd_of_relays_dials_take() {
        let dial =
            |host| packet(host, Body::Segment(Segment { number: 0, bytes: 1, message: None }));
        let mut packets = Vec::from_iter((1..=120).map(dial));
        packets.push(packet(0, Body::Media(Media::empty(0))));
        let (mut core, mut turns) = (Core::new(1.0, 1), Vec::new());
        for _ in 0..10 {
            core.read(core.free_at, &mut packets, &Crowded, |_| true);
            turns.push(Vec::from_iter(packets.drain(..).map(|it| it.from.host)));
        }
        assert_eq!(turns[0], Vec::from_iter((1..=23).chain([0])));
        assert_eq!(turns[1..].concat(), Vec::from_iter(24..=120));
    }
}
