//! One machine on its socket, in virtual time.

use panorelay_proto::machine::{Machine, Net};
use panorelay_proto::units::{Time, TimeDelta};

use super::endpoint::Endpoint;
use super::packet::{Address, Packet};

/// No machine is woken more often than this, as no real timer is finer.
const TICK: TimeDelta = TimeDelta(100);

/// A machine, its connections and its timer.
pub struct Host<M> {
    /// The state machine that the host runs.
    pub machine: M,
    /// The machine's connections.
    pub endpoint: Endpoint,
    woken: Time,
}

impl<M: Machine> Host<M> {
    /// A machine that has not run yet.
    pub fn new(address: Address, machine: M) -> Self {
        Self { machine, endpoint: Endpoint::new(address), woken: Time(0) - TICK }
    }

    /// Fires every timer that is due before `until`.
    pub fn run_until(&mut self, until: Time) {
        loop {
            let (machine, endpoint) = (self.machine.deadline(), self.endpoint.deadline());
            let machine = machine.max(self.woken + TICK);
            if machine.min(endpoint) >= until {
                return;
            }
            let now = self.endpoint.advance(machine.min(endpoint));
            if machine <= endpoint {
                self.woken = now;
                self.machine.wake(now, &mut self.endpoint);
            } else {
                self.endpoint.wake(&mut self.machine);
            }
        }
    }

    /// Runs until a packet arrives, and takes it in.
    pub fn receive(&mut self, packet: Packet) {
        self.run_until(packet.at);
        self.endpoint.advance(packet.at);
        self.endpoint.receive(packet, &mut self.machine);
    }

    /// Runs until `at`, and then does something to the machine.
    pub fn act(&mut self, at: Time, action: impl FnOnce(Time, &mut M, &mut dyn Net)) {
        self.run_until(at);
        action(self.endpoint.advance(at), &mut self.machine, &mut self.endpoint);
    }

    /// Starts another machine in its place, which knows none of its connections.
    pub fn replace(&mut self, now: Time, machine: M) -> M {
        self.endpoint.reset();
        self.endpoint.advance(now);
        std::mem::replace(&mut self.machine, machine)
    }
}
