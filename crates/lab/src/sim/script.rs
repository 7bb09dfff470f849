//! The timeline of a simulation's faults, and what each does.

use std::collections::BTreeMap;

use panorelay_proto::unit::TakeId;
use panorelay_proto::units::{Time, TimeDelta};

use super::faults::{Cut, Harm, InjectedFault, Peers};
use super::world::{World, camera};
use crate::actor::call_name;
use crate::history::Struck;
use crate::scenario::{Fault, FaultKind, Target};

#[derive(Debug)]
enum Action {
    Fault(Fault),
    InjectedFault(InjectedFault),
    /// The end of a fault of this kind on this relay.
    Recover(FaultKind, usize),
    /// The end of a relay's ailment.
    Heal(usize),
    /// A relay's lease has run out.
    Expire(usize),
    /// A snapshot is taken of a relay's disk, which will be rolled back to it.
    Snapshot(usize),
    /// The end of an [`InjectedFault::Hog`] that left this share.
    Release(f64),
}

/// The actions to come. Those at one moment keep the order in which they were added.
#[derive(Debug)]
pub struct Script(BTreeMap<Time, Vec<Action>>);

impl Script {
    /// The script of a world's faults. Relays that arrive later are taken out of the world until
    /// then.
    pub fn new(world: &mut World<'_>) -> Self {
        let mut script = Self(BTreeMap::new());
        for (at, fault) in world.population.scenario.faults() {
            script.add(at, Action::Fault(fault.clone()));
        }
        for (at, fault) in &world.options.injected_faults {
            script.add(*at, Action::InjectedFault(fault.clone()));
            if let &InjectedFault::RollBack { relay, age, .. } = fault {
                script.add(*at - age, Action::Snapshot(relay));
            }
            if let &InjectedFault::Arrive { relay } = fault {
                world.relays[relay].kill();
                world.list(relay, false);
            }
        }
        script
    }

    fn add(&mut self, at: Time, action: Action) {
        self.0.entry(at).or_default().push(action);
    }

    /// When the next is due.
    pub fn deadline(&self) -> Time {
        self.0.first_key_value().map_or(Time::NEVER, |(&at, _)| at)
    }

    /// Does all that is due.
    pub fn play(&mut self, world: &mut World<'_>) {
        while let Some(due) = self.0.first_entry().filter(|due| *due.key() <= world.now) {
            for action in due.remove() {
                tracing::debug!("{} {action:?}", world.now);
                match action {
                    Action::Fault(Fault { kind, relay, for_s }) => {
                        self.strike(kind, relay, for_s.map(TimeDelta::secs), world);
                    }
                    Action::InjectedFault(fault) => self.befall(fault, world),
                    Action::Recover(kind, relay) => recover(kind, relay, world),
                    Action::Heal(relay) => world.relays[relay].ail(None),
                    Action::Expire(relay) => world.list(relay, false),
                    Action::Release(share) => scale_cores(share.recip(), world),
                    Action::Snapshot(relay) => {
                        let drive = world.relays[relay].drive();
                        drive.snapshot = Some(drive.disk.clone());
                    }
                }
            }
        }
    }

    /// Returns the relays that were struck.
    fn strike(
        &mut self,
        kind: FaultKind,
        target: Target,
        span: Option<TimeDelta>,
        world: &mut World<'_>,
    ) -> Vec<usize> {
        let home = |call: usize, rank| world.cameras[call].host.machine.homes().get(rank).copied();
        let edges = world.viewers.iter().filter_map(|viewer| viewer.host.machine.edge());
        let struck = target.aim(&world.population.scenario.cluster, home, edges);
        struck.iter().for_each(|&index| self.strike_relay(kind, index, span, world));
        struck
    }

    fn strike_relay(
        &mut self,
        kind: FaultKind,
        index: usize,
        span: Option<TimeDelta>,
        world: &mut World<'_>,
    ) {
        let now = world.now;
        tracing::debug!("{now} that is relay {index}");
        let relay = &mut world.relays[index];
        match kind {
            FaultKind::Kill => relay.kill(),
            FaultKind::Wipe => relay.wipe(),
            FaultKind::Pause => relay.pause(),
            FaultKind::Isolate => relay.cut = Cut { inbound: Peers::ALL, outbound: Peers::ALL },
            FaultKind::Drain => relay.drain(),
        }
        world.faults.push(Struck { at: now, kind, relay: index, until: span.map(|s| now + s) });
        if let Some(span) = span {
            self.add(now + span, Action::Recover(kind, index));
        }
        if let Some(lease) = world.options.lease {
            world.list(index, true);
            if span.is_none_or(|span| lease < span) {
                self.add(now + lease, Action::Expire(index));
            }
        }
    }

    fn befall(&mut self, fault: InjectedFault, world: &mut World<'_>) {
        match fault {
            InjectedFault::Partition { relay, cut, span } => {
                for relay in self.strike(FaultKind::Isolate, relay, span, world) {
                    world.relays[relay].cut = cut;
                }
            }
            InjectedFault::Ail { relay, ailment, span } => {
                for relay in self.strike(FaultKind::Isolate, relay, Some(span), world) {
                    world.relays[relay].cut = Cut::default();
                    world.relays[relay].ail(Some(ailment));
                    self.add(world.now + span, Action::Heal(relay));
                }
            }
            InjectedFault::Forwarder { call, pick, whole_zone, harm, span } => {
                let Some(index) = forwarder(call, pick, world) else { return };
                let zone = world.population.scenario.cluster.zone_of(index);
                let relay = if whole_zone { Target::Zone(zone) } else { Target::Index(index) };
                match harm {
                    Harm::Fault(kind) => drop(self.strike(kind, relay, Some(span), world)),
                    Harm::Cut(cut) => self
                        .befall(InjectedFault::Partition { relay, cut, span: Some(span) }, world),
                    Harm::Ail(ailment) => {
                        self.befall(InjectedFault::Ail { relay, ailment, span }, world)
                    }
                }
            }
            InjectedFault::RollBack { relay, span, .. } => {
                self.strike_relay(FaultKind::Kill, relay, Some(span), world);
                let drive = world.relays[relay].drive();
                drive.disk = drive.snapshot.take().expect("the script takes one beforehand");
            }
            InjectedFault::Squeeze { busy } => squeeze(busy, world),
            InjectedFault::Hog { share, span } => {
                scale_cores(share, world);
                self.add(world.now + span, Action::Release(share));
            }
            InjectedFault::Read { call, is_beside_fault } => world.read_now(call, is_beside_fault),
            InjectedFault::Arrive { relay } => recover(FaultKind::Kill, relay, world),
            InjectedFault::Disk { relay, full } => world.relays[relay].drive().disk.full = full,
            InjectedFault::Camera { call, fault } => {
                world.cameras[call].host.machine.suffer(world.now, fault)
            }
            InjectedFault::CameraRestart { call, span } => {
                // Like any client, a restarted camera is configured with relays' addresses, whether
                // they are up or not.
                let members = world.relays.iter().map(|relay| relay.member.clone()).collect();
                let now = world.now;
                let take = TakeId(now.0 as u64 + 2);
                let next =
                    camera(world.population, world.options, &members, call, take, now + span);
                let host = &mut world.cameras[call].host;
                let last = host.replace(now, next);
                host.machine.succeed(last);
            }
        }
    }
}

fn scale_cores(factor: f64, world: &mut World<'_>) {
    let cores = world.relays.iter_mut().flat_map(|relay| relay.cores());
    cores.for_each(|core| core.scale_share(world.now, factor));
}

fn squeeze(busy: f64, world: &mut World<'_>) {
    let cores = world.relays.iter_mut().flat_map(|relay| relay.cores());
    let demand = cores.map(|core| core.demand()).fold(0.0, f64::max);
    scale_cores(demand / busy, world);
}

/// The relay that [`InjectedFault::Forwarder`] strikes.
fn forwarder(call: usize, pick: f64, world: &World<'_>) -> Option<usize> {
    let name = &call_name(call);
    let running = world.relays.iter().filter(|relay| relay.is_running());
    let paths = running.flat_map(|relay| relay.paths(name));
    let inner: Vec<_> = paths.flat_map(|path| path.into_iter().skip(1)).collect();
    inner.get((pick * inner.len() as f64) as usize).map(|relay| relay.0 as usize)
}

fn recover(kind: FaultKind, relay: usize, world: &mut World<'_>) {
    match kind {
        FaultKind::Pause => world.relays[relay].resume(),
        FaultKind::Isolate => world.relays[relay].cut = Cut::default(),
        FaultKind::Kill | FaultKind::Wipe | FaultKind::Drain => {
            world.relays[relay].restart(world.now)
        }
    }
    world.list(relay, true);
}
