//! What is done to the world, and when.

use std::collections::BTreeMap;

use panorelay_core::quantity::{Span, Time};

use super::relay::{Cut, Peers};
use super::world::World;
use crate::actor::aim;
use crate::history::Struck;
use crate::scenario::{Fault, FaultKind};

/// Something done to the world.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// A fault of the scenario.
    Fault(Fault),
    /// The end of a fault of this kind on this relay.
    Recover(FaultKind, usize),
}

/// The actions to come. Those at one moment keep the order in which they were added.
#[derive(Debug, Default)]
pub struct Script(BTreeMap<Time, Vec<Action>>);

impl Script {
    /// Adds an action.
    pub fn add(&mut self, at: Time, action: Action) {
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
                match action {
                    Action::Fault(fault) => self.strike(&fault, world),
                    Action::Recover(kind, relay) => recover(kind, relay, world),
                }
            }
        }
    }

    fn strike(&mut self, &Fault { kind, relay, for_s }: &Fault, world: &mut World<'_>) {
        let homes = |call: usize| world.cameras[call].host.machine.homes().to_vec();
        let edges = world.viewers.iter().filter_map(|viewer| viewer.host.machine.edge());
        let index = aim(relay, homes, edges);
        let relay = &mut world.relays[index];
        match kind {
            FaultKind::Kill | FaultKind::Wipe => relay.kill(),
            FaultKind::Pause => relay.pause(),
            FaultKind::Isolate => relay.cut = Cut { inbound: Peers::ALL, outbound: Peers::ALL },
            FaultKind::Drain => relay.drain(),
        }
        let until = for_s.map(|secs| world.now + Span::secs(secs));
        world.faults.push(Struck { at: world.now, kind, relay: index, until });
        if let Some(until) = until {
            self.add(until, Action::Recover(kind, index));
        }
    }
}

fn recover(kind: FaultKind, relay: usize, world: &mut World<'_>) {
    let relay = &mut world.relays[relay];
    match kind {
        FaultKind::Pause => relay.resume(),
        FaultKind::Isolate => relay.cut = Cut::default(),
        FaultKind::Kill | FaultKind::Wipe | FaultKind::Drain => {
            relay.restart(world.now);
            relay.set_members(&world.members);
        }
    }
}
