//! One relay's machine: its threads, its network card, and what can be done to it.

use std::net::SocketAddr;
use std::sync::Arc;

use fastrand::Rng;
use panorelay_node::recording;
use panorelay_proto::access::Open;
use panorelay_proto::call::CallName;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::recording::DiskId;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_recorder::{ArchiveEvent, ArchiveMode, MemoryDisk, Recorder};
use panorelay_relay::admission::Floor;
use panorelay_relay::feed::Strategy;
use panorelay_relay::{Config, EgressBucket, Shard};
use panorelay_store::{Reply, Request};
use rayon::prelude::*;

use super::ailing::Ailing;
use super::core::Core;
use super::faults::{Ailment, Cut};
use super::host::Host;
use super::mailboxes::Mailboxes;
use super::options::{Options, STEP, Sabotage};
use super::packet::Address;
use super::program::{Input, Program, Role};
use super::recorder::{Drive, Recording};
use super::regions::Regions;
use super::thread::{Conditions, State, Thread};
use crate::actor::Clock;
use crate::history::ByteSeries;
use crate::population::stream;
use crate::scenario::Scenario;

/// One relay.
pub struct Relay {
    /// How others reach it.
    pub member: Member,
    /// Whether the member list names it.
    pub listed: bool,
    /// Which of its packets are lost.
    pub cut: Cut,
    pub ailment: Option<Ailment>,
    /// All that it has sent.
    pub egress: ByteSeries,
    /// The part of that which went to other relays.
    pub to_relays: ByteSeries,
    /// Counts its restarts.
    pub process: u32,
    archive: ArchiveMode,
    state: State,
    threads: Vec<Thread>,
    queued_bytes: usize,
    max_drift: f64,
    strategy: Strategy,
    floor: Floor,
    rng: Rng,
}

impl Relay {
    /// A relay of a scenario, just started. It has yet to be told the member list.
    pub fn new(scenario: &Scenario, index: usize, options: &Options) -> Self {
        let address = |port: usize| Address { host: index as u32, port: port as u16 };
        let ports =
            (0..scenario.cluster.threads).map(|port| SocketAddr::from(address(port)).port());
        let (ip, capacity) = (SocketAddr::from(address(0)).ip(), scenario.cluster.egress_mbps);
        let member = Member::new(RelayId(index as u32), ip, ports.collect(), Rate::mbps(capacity));
        let zone =
            (scenario.cluster.zones > 1).then(|| scenario.cluster.zone_of(index).to_string());
        let region = Regions::of(&scenario.cluster).name(index);
        let mut relay = Self {
            member: Member { region, zone: zone.unwrap_or_default(), ..member },
            listed: true,
            cut: Cut::default(),
            ailment: None,
            egress: ByteSeries::default(),
            to_relays: ByteSeries::default(),
            process: 0,
            archive: if options.archive.is_some() {
                ArchiveMode::Durable
            } else {
                ArchiveMode::Off
            },
            state: State::Running,
            threads: Vec::new(),
            queued_bytes: 0,
            max_drift: options.max_drift,
            strategy: options.strategy,
            floor: scenario.cluster.floor,
            rng: stream(scenario.seed, "relay", index as u64),
        };
        let shards = scenario.cluster.threads;
        let threads_at = |port| if port == shards { recording::thread_count(shards) } else { 1 };
        let thread = |(port, program)| Thread {
            address: address(port),
            host: Host::new(address(port), program),
            inputs: Vec::new(),
            outputs: Vec::new(),
            unread: Vec::new(),
            ailing: Ailing::default(),
            core: scenario.cluster.core_speed.map(|speed| Core::new(speed, threads_at(port))),
            last_departure: Time(0),
            sent_bytes: 0,
            relayed_bytes: 0,
        };
        let lies = options.sabotage == Some(Sabotage::NoSync)
            || (options.sabotage == Some(Sabotage::OneHolder) && index == 0);
        let drive = Drive { lies, disk: relay.new_disk(), ..Drive::default() };
        relay.threads =
            relay.programs(Time(0), drive).into_iter().enumerate().map(thread).collect();
        relay
    }

    /// A number that no other run of any relay has.
    fn run_number(&self) -> u64 {
        u64::from(self.member.id.0 + 1) << 32 | u64::from(self.process)
    }

    fn new_disk(&self) -> MemoryDisk {
        let is_replacement = !self.threads.is_empty();
        MemoryDisk::new(DiskId(self.run_number() + u64::from(is_replacement)))
    }

    fn programs(&mut self, now: Time, drive: Drive) -> Vec<Program> {
        let clock = Clock::draw(self.max_drift, &mut self.rng);
        let shard = |shard| {
            let (member, seed) = (self.member.clone(), self.rng.u64(..));
            let config = Config {
                member,
                shard,
                authority: Arc::new(Open),
                strategy: self.strategy,
                floor: self.floor,
                seed,
            };
            Role::Shard(Box::new(Shard::new(clock.local(now), config)))
        };
        let mut roles: Vec<_> = (0..self.member.ports.len()).map(shard).collect();
        let mut recorder =
            Recorder::new(clock.local(now), &self.member, Arc::new(Open), self.run_number());
        recorder.set_archive(self.archive);
        roles.push(Role::Recorder(Box::new(Recording::new(recorder, drive, self.rng.fork()))));
        let egress = EgressBucket::new(clock.local(now), self.member.capacity);
        roles.into_iter().map(|role| Program::new(clock, role, egress.clone())).collect()
    }

    /// Its disk.
    pub fn drive(&mut self) -> &mut Drive {
        &mut self.recording().drive
    }

    /// The paths by which a call reaches it, each from a home to a parent.
    pub fn paths(&self, call: &CallName) -> Vec<Vec<RelayId>> {
        let calls = self.threads.iter().flat_map(|thread| thread.host.machine.calls());
        calls.filter(|it| it.call == *call).flat_map(|it| it.paths).collect()
    }

    /// The time that the work of each of its threads has taken, if that is modelled.
    pub fn cpu_times(&self) -> impl Iterator<Item = TimeDelta> {
        self.threads.iter().filter_map(|thread| thread.core.as_ref().map(Core::cpu_time))
    }

    /// The cores of its threads, if work takes time.
    pub(super) fn cores(&mut self) -> impl Iterator<Item = &mut Core> {
        self.threads.iter_mut().filter_map(|thread| thread.core.as_mut())
    }

    /// Whether its process runs.
    pub fn is_running(&self) -> bool {
        self.state == State::Running
    }

    /// Hands its recorder an answer of the archive's.
    pub fn answer(&mut self, event: ArchiveEvent) {
        if let Some(recorder) = self.threads.last_mut() {
            recorder.inputs.push(Input::Archive(event));
        }
    }

    /// What its threads have for the store, each with its thread's port.
    pub fn store_requests(&mut self) -> Vec<(usize, Request)> {
        let mut all = Vec::new();
        for (port, thread) in self.threads.iter_mut().enumerate() {
            all.extend(thread.host.machine.store_requests().into_iter().map(|it| (port, it)));
        }
        all
    }

    /// Hands one of its threads an answer of the store's.
    pub fn answer_store(&mut self, port: usize, reply: Reply) {
        self.threads[port].inputs.push(Input::Store(reply));
    }

    /// Its recorder.
    pub fn recording(&mut self) -> &mut Recording {
        let mut programs = self.threads.iter_mut().map(|thread| &mut thread.host.machine);
        programs.find_map(Program::recording).expect("a relay has a recorder")
    }

    /// Runs from `now` for one [`STEP`]. What its threads tell each other arrives in the next.
    pub fn step(&mut self, now: Time, post: &Mailboxes) {
        let wait = self.member.capacity.time_for(self.queued_bytes);
        let recorder_port = self.member.ports.len();
        let conditions = Conditions { now, state: self.state, cut: self.cut, wait, recorder_port };
        self.threads.par_iter_mut().for_each(|thread| thread.step(conditions, post));
        for index in 0..self.threads.len() {
            let thread = &mut self.threads[index];
            self.queued_bytes += thread.sent_bytes;
            self.egress.add(now, thread.sent_bytes);
            self.to_relays.add(now, thread.relayed_bytes);
            let mut outputs = std::mem::take(&mut thread.outputs);
            outputs.drain(..).for_each(|(port, input)| self.threads[port].inputs.push(input));
            self.threads[index].outputs = outputs;
        }
        self.queued_bytes = self.queued_bytes.saturating_sub(self.member.capacity.bytes_in(STEP));
        // Threads sync in a fixed order, so that a seed replays, and twice, so that none is favoured.
        for _ in 0..2 {
            self.threads.iter_mut().for_each(|it| it.host.machine.sync_egress(now + STEP));
        }
        let drained = |thread: &Thread| thread.host.machine.is_drained();
        let (recorder, shards) = self.threads.split_last_mut().expect("a relay has a recorder");
        if let Some(of_recorder) = recorder.core.as_mut().and_then(|core| core.measure(now)) {
            shards.iter_mut().for_each(|shard| shard.report_load(now, of_recorder.runnable));
        }
        if self.state == State::Draining && shards.iter().all(drained) {
            match drained(recorder) {
                true => self.kill(),
                false => recorder.inputs.push(Input::HandOver),
            }
        }
    }

    fn tell(&mut self, input: impl Fn() -> Input) {
        self.threads.iter_mut().for_each(|thread| thread.inputs.push(input()));
    }

    /// Gives it the member list.
    pub fn set_members(&mut self, members: &Arc<[Member]>) {
        self.tell(|| Input::Members(members.clone()));
    }

    /// Ends its process. Nobody is told.
    pub fn kill(&mut self) {
        self.state = State::Dead;
    }

    /// Ends its process and empties its disk.
    pub fn wipe(&mut self) {
        self.kill();
        self.drive().disk = self.new_disk();
    }

    /// Has it fail in part, or no longer. A disk that hung goes on at the recorder's next tick.
    pub fn ail(&mut self, ailment: Option<Ailment>) {
        self.ailment = ailment;
        let recorder_port = self.member.ports.len();
        for (port, Thread { ailing, .. }) in self.threads.iter_mut().enumerate() {
            (ailing.ailment, ailing.is_recorder) = (ailment, port == recorder_port);
        }
        let drive = self.drive();
        drive.disk.full = ailment == Some(Ailment::DiskFull);
        drive.disk.failing = ailment == Some(Ailment::ReadsFail);
        drive.is_hung = ailment == Some(Ailment::DiskHung);
    }

    /// From now on it exchanges every packet with a reader's host, or none.
    pub fn place_reader(&mut self, host: u32, is_beside: bool) {
        self.threads.iter_mut().for_each(|thread| thread.ailing.readers.push((host, is_beside)));
    }

    /// Stops its process where it is.
    pub fn pause(&mut self) {
        if self.state != State::Dead {
            self.state = State::Paused;
        }
    }

    /// Lets a stopped process go on.
    pub fn resume(&mut self) {
        if self.state == State::Paused {
            self.state = State::Running;
        }
    }

    /// Asks it to hand over its work. It exits when it has.
    pub fn drain(&mut self) {
        if self.state == State::Running {
            self.state = State::Draining;
            self.tell(|| Input::Drain);
        }
    }

    /// Starts a new process, in place of any that is left. It has yet to be told the member list.
    pub fn restart(&mut self, now: Time) {
        self.state = State::Running;
        self.process += 1;
        let drive = std::mem::take(self.drive());
        for (program, thread) in self.programs(now, drive).into_iter().zip(&mut self.threads) {
            thread.host.replace(now, program);
            thread.inputs.clear();
            thread.unread.clear();
        }
    }
}
