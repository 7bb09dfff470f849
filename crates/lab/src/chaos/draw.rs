//! A random small scenario, with faults that stay within what the promises cover.
//!
//! They cover one failed relay at a time, with another left to take over, and links that carry
//! the base with room to spare. Everything else is drawn widely.

use fastrand::Rng;
use panorelay_proto::sphere::Projection;
use panorelay_proto::units::{Time, TimeDelta};

use crate::population::{ClientId, Population, stream};
use crate::scenario::{
    Calls, Camera, Cluster, Cohort, Event, Fault, FaultKind, Head, Link, Model, Range, Record,
    Scenario, Storm, Target, moment,
};
use crate::sim::{Cut, InjectedFault, Options, Peers};
use crate::source::{Motion, Structure};

/// Standbys and second homes have been re-established this long after a relay fails or returns.
pub(super) const RECOVERY_S: f64 = 4.0;
/// Failures this far apart are separate single failures, which the promises cover.
pub(super) const APART_S: f64 = 10.0;
/// No fault begins within this time of the end, where its consequences would go unseen.
pub(super) const TAIL_S: f64 = 2.0;

/// The population and the options that a seed stands for.
pub fn draw(seed: u64) -> (Population, Options) {
    let dice = &mut Dice(stream(seed, "chaos", 0));
    let (mut scenario, mut options) = dice.outline(seed);
    let crowding = &mut Dice(stream(seed, "crowding", 0));
    let crowded = crowding.chance(0.1);
    if crowded {
        scenario.cluster.egress_mbps = crowding.scarce_egress_mbps(&scenario.calls);
    }
    (dice.troubles(scenario, &mut options, crowded), options)
}

pub(super) struct Dice(pub Rng);

impl Dice {
    /// A uniform draw, rounded so that a printed scenario is easy to read.
    pub fn between(&mut self, low: f64, high: f64) -> f64 {
        ((low + (high - low) * self.0.f64()) * 1e3).round() / 1e3
    }

    pub fn span(&mut self, low_s: f64, high_s: f64) -> TimeDelta {
        TimeDelta::secs(self.between(low_s, high_s))
    }

    pub fn range(&mut self, low: f64, high: f64) -> Range {
        let ends = [self.between(low, high), self.between(low, high)];
        Range { low: ends[0].min(ends[1]), high: ends[0].max(ends[1]) }
    }

    pub fn chance(&mut self, share: f64) -> bool {
        self.0.f64() < share
    }

    pub fn pick<T: Copy, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices[self.0.usize(..N)]
    }

    /// Draws calls and a cluster, without any events.
    pub fn outline(&mut self, seed: u64) -> (Scenario, Options) {
        let duration_s = self.between(10.0, 24.0);
        let calls: Vec<_> = (0..self.pick([1, 1, 2, 3])).map(|_| self.calls()).collect();
        let cluster = self.cluster(&calls);
        let (name, events) = (format!("chaos {seed}"), Vec::new());
        let options = Options {
            structure: self.structure(),
            max_drift: self.pick([50e-6, 50e-6, 500e-6, 2000e-6]),
            lease: self.chance(0.5).then(|| self.span(2.0, 6.0)),
            ..Options::default()
        };
        (Scenario { name, seed, duration_s, warmup_s: 0.0, cluster, calls, events }, options)
    }

    /// Adds the faults and other events to a scenario.
    pub fn troubles(
        &mut self,
        mut scenario: Scenario,
        options: &mut Options,
        crowded: bool,
    ) -> Population {
        self.faults(&mut scenario, options, crowded);
        self.storms(&mut scenario);
        let mut population =
            Population::new(scenario, None).expect("every draw is a valid scenario");
        self.upsets(&mut population, options);
        self.full_disk(&population.scenario, options);
        population
    }

    fn structure(&mut self) -> Structure {
        let mut interval = || self.pick([8, 32, 32, 32, 64, 128]);
        let intervals = [None, Some(interval()), Some(interval()), Some(interval())];
        Structure { intervals, ..Structure::default() }
    }

    pub fn cluster(&mut self, calls: &[Calls]) -> Cluster {
        let demand = |calls: &Calls| calls.camera.top_mbps * (3.0 + 0.4 * calls.viewers.high);
        let ample: f64 = calls.iter().map(demand).sum();
        let share = if self.chance(0.2) { self.between(0.1, 1.0) } else { 4.0 };
        let (relays, threads) = (self.pick([1, 2, 2, 3, 3, 3, 4, 4, 5, 6]), self.0.usize(1..=3));
        Cluster { relays, threads, egress_mbps: (ample * share).ceil(), ..Cluster::default() }
    }

    /// An egress of about what the bases alone need, so that newcomers must be refused.
    fn scarce_egress_mbps(&mut self, calls: &[Calls]) -> f64 {
        let mut bases = |calls: &Calls| {
            calls.camera.base_rate().as_mbps() * (8.0 + calls.viewers.high * self.between(0.2, 2.0))
        };
        calls.iter().map(&mut bases).sum::<f64>().ceil()
    }

    pub fn calls(&mut self) -> Calls {
        let (camera, most) = (self.camera(), self.pick([2, 6, 6, 12, 30]));
        Calls {
            viewers: Range::exactly(f64::from(self.0.u8(1..=most))),
            record: if self.chance(0.5) { Record::Top } else { Record::Off },
            start_s: if self.chance(0.7) { 0.0 } else { self.between(0.0, 6.0) },
            join_over_s: self.between(0.0, 4.0),
            stay_s: self.chance(0.3).then(|| self.range(2.0, 15.0)),
            audience: (0..self.0.usize(1..=2)).map(|_| self.cohort(camera.top_mbps)).collect(),
            camera,
            ..Calls::default()
        }
    }

    /// Draws calls that are cheap to simulate, with at most so many viewers.
    pub fn light_calls(&mut self, viewers: f64) -> Calls {
        loop {
            let calls = self.calls();
            if calls.viewers.high <= viewers && calls.camera.top_mbps <= 12.0 {
                return calls;
            }
        }
    }

    fn camera(&mut self) -> Camera {
        let (projection, grid) = match self.0.u8(..20) {
            0 => (Projection::Erp, self.pick([[1, 1], [2, 1], [16, 16], [12, 6]])),
            1..=5 => (Projection::Eac, self.pick([[3, 2], [6, 4]])),
            _ => (Projection::Erp, [self.0.u16(3..=8), self.0.u16(2..=4)]),
        };
        let top_mbps = self.pick([8.0, 8.0, 12.0, 12.0, 20.0, 60.0]);
        // One uplink in five cannot carry every track, which takes over 1.55 times the top rate.
        let share = if self.chance(0.2) { self.between(0.3, 1.6) } else { self.between(2.0, 4.0) };
        let uplink = Link { mbps: Some(Range::exactly((top_mbps * share).ceil())), ..self.path() };
        let fps = self.pick([15.0, 24.0, 29.97, 30.0, 30.0, 30.0, 60.0]);
        let motion = self.pick([Motion::Still, Motion::Walk, Motion::Walk, Motion::Busy]);
        Camera { projection, grid, fps, top_mbps, motion, uplink, ..Camera::default() }
    }

    /// Draws every property of a link but its rate.
    fn path(&mut self) -> Link {
        let far = self.chance(0.3);
        Link {
            rtt_ms: if far { self.range(100.0, 150.0) } else { self.range(2.0, 80.0) },
            jitter_ms: Range::exactly(self.pick([0.0, 1.0, 3.0, 8.0])),
            loss: Range::exactly(self.pick([0.0, 0.0, 0.002, 0.002, 0.01])),
            loss_burst: Range::exactly(self.pick([1.0, 1.0, 3.0])),
            buffer_ms: Range::exactly(self.pick([60.0, 200.0, 200.0, 500.0])),
            ..Link::default()
        }
    }

    fn cohort(&mut self, top_mbps: f64) -> Cohort {
        // In proportion to the camera, these are the 3 to 25 Mbit/s that the design is for.
        let mbps = Some(self.range(top_mbps * 3.0 / 60.0, top_mbps * 25.0 / 60.0));
        let swing_s = self.chance(0.6).then(|| self.range(1.0, 5.0));
        let model = Some(self.pick([Model::Snap, Model::Wander, Model::Still]));
        Cohort {
            share: 1.0,
            fov_deg: self
                .pick([[90.0, 90.0], [90.0, 90.0], [45.0, 80.0], [120.0, 70.0]])
                .map(Range::exactly),
            gaze_hz: self.pick([10.0, 30.0, 60.0, 60.0]),
            head: Head { model, ..Head::default() },
            link: Link { mbps, swing_s, ..self.path() },
            ..Cohort::default()
        }
    }

    /// Relays' faults, one after another. A crowded cluster has room to lose only one for good.
    fn faults(&mut self, scenario: &mut Scenario, options: &mut Options, crowded: bool) {
        let mut alive: Vec<usize> = (0..scenario.cluster.relays).collect();
        let mut at_s = self.between(1.0, 6.0);
        if options.lease.is_some() && alive.len() > 1 && self.chance(0.4) {
            options
                .injected_faults
                .push((moment(at_s), InjectedFault::Arrive { relay: alive.len() - 1 }));
            at_s += self.between(if alive.len() > 2 { 0.0 } else { RECOVERY_S }, 6.0);
        }
        while alive.len() > 1 && at_s < scenario.duration_s - TAIL_S {
            let call = self.0.usize(..scenario.calls.len());
            let index = self.0.usize(..alive.len());
            let for_good = self.chance(0.2);
            let named = [Target::Busiest, Target::Ingest(call), Target::Recorder(call)];
            let relay = if for_good || self.chance(0.25) {
                Target::Index(alive[index])
            } else {
                self.pick(named)
            };
            let longest_s = self.pick([0.6, 4.0, 4.0, 13.0]);
            let for_s = (!for_good).then(|| self.between(0.05, longest_s));
            if self.chance(0.25) {
                let (cut, span) = (self.cut(), for_s.map(TimeDelta::secs));
                options
                    .injected_faults
                    .push((moment(at_s), InjectedFault::Partition { relay, cut, span }));
            } else {
                use FaultKind::{Drain, Isolate, Kill, Pause, Wipe};
                let kind = self.pick([Kill, Kill, Pause, Isolate, Wipe, Drain]);
                let fault = Some(Fault { kind, relay, for_s });
                let storm = self.chance(0.2).then(|| self.storm(call));
                scenario.events.push(Event { at_s, storm, fault, catalog: None });
            }
            if for_good {
                if crowded {
                    return;
                }
                alive.remove(index);
            }
            at_s = self.between(0.0, 3.0) + at_s + for_s.unwrap_or(0.0) + RECOVERY_S;
        }
    }

    pub fn cut(&mut self) -> Cut {
        let relays = Peers { relays: true, clients: false };
        let clients = Peers { relays: false, clients: true };
        let (peers, none) =
            (self.pick([Peers::ALL, Peers::ALL, relays, clients]), Peers::default());
        let (inbound, outbound) = self.pick([(peers, none), (none, peers), (peers, peers)]);
        Cut { inbound, outbound }
    }

    fn storm(&mut self, call: usize) -> Storm {
        let (yaw_deg, pitch_deg) = (self.between(-180.0, 180.0), self.between(-90.0, 90.0));
        Storm { call, yaw_deg: yaw_deg as f32, pitch_deg: pitch_deg as f32, ..Storm::default() }
    }

    fn storms(&mut self, scenario: &mut Scenario) {
        for call in 0..scenario.calls.len() {
            if self.chance(0.3) {
                let at_s = self.between(1.0, scenario.duration_s - TAIL_S);
                scenario.events.push(Event {
                    at_s,
                    storm: Some(self.storm(call)),
                    fault: None,
                    catalog: None,
                });
            }
        }
    }

    /// Draws a period within a client's stay.
    fn interruption(&mut self, from: Time, until: Time) -> std::ops::Range<Time> {
        let start = from + (until - from) * self.between(0.0, 1.0);
        let longest_s = self.pick([1.0, 3.0, 13.0]);
        start..start + self.span(0.05, longest_s)
    }

    /// A disk is full for a while in the first third of the run.
    fn full_disk(&mut self, scenario: &Scenario, options: &mut Options) {
        if self.chance(0.1) {
            let (relay, during) = (
                self.0.usize(..scenario.cluster.relays),
                self.range(0.0, scenario.duration_s / 3.0),
            );
            for (at_s, full) in [(during.low, true), (during.high, false)] {
                options.injected_faults.push((moment(at_s), InjectedFault::Disk { relay, full }));
            }
        }
    }

    /// Draws the faults of cameras and viewers.
    pub fn upsets(&mut self, population: &mut Population, options: &mut Options) {
        for call in 0..population.calls.len() {
            let during = self.interruption(population.calls[call].start, population.scenario.end());
            match self.0.u8(..8) {
                0 => drop(population.outages.insert(ClientId::Camera(call), during)),
                1 => {
                    let span = during.end - during.start;
                    options
                        .injected_faults
                        .push((during.start, InjectedFault::CameraRestart { call, span }));
                }
                _ => {}
            }
        }
        for (index, viewer) in population.viewers.iter().enumerate() {
            if self.chance(0.05) {
                let during = self.interruption(viewer.join, viewer.leave);
                population.outages.insert(ClientId::Viewer(index), during);
            }
        }
    }
}
