//! One thread of a relay: what it reads, does and sends in each step.

use panorelay_proto::units::{Time, TimeDelta};
use panorelay_relay::CpuLoad;

use super::ailing::Ailing;
use super::core::Core;
use super::faults::Cut;
use super::host::Host;
use super::mailboxes::Mailboxes;
use super::options::STEP;
use super::packet::{Address, Packet};
use super::program::{Input, Program};
use crate::link::HEADER_BYTES;

/// What is sent beyond the egress limit queues for up to this long, and is then dropped.
const EGRESS_BUFFER: TimeDelta = TimeDelta::ms(50);
/// How many packets the kernel keeps for a thread that is not reading: about 8 MiB of them.
const SOCKET_BUFFER_PACKETS: usize = 4000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    Running,
    Draining,
    Paused,
    Dead,
}

/// What is the same for all of a relay's threads in one step.
#[derive(Clone, Copy)]
pub(super) struct Conditions {
    pub now: Time,
    pub state: State,
    pub cut: Cut,
    /// The queue before the network card.
    pub wait: TimeDelta,
    pub recorder_port: usize,
}

pub(super) struct Thread {
    pub address: Address,
    pub host: Host<Program>,
    pub inputs: Vec<Input>,
    pub outputs: Vec<(usize, Input)>,
    pub unread: Vec<Packet>,
    pub ailing: Ailing,
    /// None if work takes no time.
    pub core: Option<Core>,
    pub last_departure: Time,
    /// All that it sent in this step, and the part of that which was for other relays.
    pub sent_bytes: usize,
    pub relayed_bytes: usize,
}

impl Thread {
    pub fn step(&mut self, conditions: Conditions, post: &Mailboxes) {
        let Conditions { now, state, cut, .. } = conditions;
        let must_wait =
            self.ailing.is_stopped(now) || self.core.as_ref().is_some_and(|it| it.is_busy(now));
        let state = if must_wait && state != State::Dead { State::Paused } else { state };
        let arrivals = self.ailing.shape(post.arrivals(self.address), now + STEP).into_iter();
        let arrivals =
            arrivals.filter(|packet| !self.ailing.loses(now, packet, true, cut.inbound, post));
        (self.sent_bytes, self.relayed_bytes) = (0, 0);
        match state {
            State::Dead => {}
            State::Paused => {
                self.unread
                    .extend(arrivals.take(SOCKET_BUFFER_PACKETS.saturating_sub(self.unread.len())));
            }
            State::Running | State::Draining => {
                self.host.endpoint.advance(now);
                for input in self.inputs.drain(..) {
                    self.host.act(now, |now, program, net| program.input(now, input, net));
                }
                self.unread.extend(arrivals);
                if let Some(core) = &mut self.core {
                    core.read(now, &mut self.unread, &self.host.machine, |host| {
                        post.is_relay(host)
                    });
                    for first in core.take_excess(now, &self.host.machine) {
                        self.host.endpoint.refuse(first);
                    }
                }
                self.unread.drain(..).for_each(|packet| self.host.receive(packet));
                self.host.run_until(now + STEP);
                self.host.machine.outputs(conditions.recorder_port, &mut self.outputs);
                self.host.machine.pass_gate(&mut self.host.endpoint.sent);
                let sent =
                    self.host.endpoint.sent.iter().map(|it| it.bytes as usize + HEADER_BYTES);
                self.host.machine.count_sent(sent.sum());
                self.core.iter_mut().for_each(|core| core.send(&self.host.endpoint.sent));
                self.send(conditions, post);
            }
        }
    }

    /// Tells a shard how hard it has worked, and the `recorder`.
    pub fn report_load(&mut self, now: Time, recorder: f64) {
        if let Some(core) = &mut self.core
            && let Some(load) = core.measure(now)
        {
            let CpuLoad { busy, lag, .. } = load;
            let lag_ms = lag.unwrap_or_default().as_ms();
            tracing::debug!(
                "{now} thread {}: {busy:.2} busy, {lag_ms:.0} ms late, recorder {recorder:.2} busy, {} calls",
                self.address,
                core.calls
            );
            core.calls = self.host.machine.set_cpu_load(CpuLoad { recorder, ..load });
        }
    }

    fn send(&mut self, Conditions { now, cut, wait, .. }: Conditions, post: &Mailboxes) {
        for burst in self.host.endpoint.sent.chunk_by_mut(|a, b| a.conn == b.conn) {
            burst[0].estimate = self.host.machine.estimate(burst[0].senders_conn());
        }
        post.send(self.host.endpoint.sent.drain(..).filter_map(|packet| {
            if wait >= EGRESS_BUFFER || self.ailing.loses(now, &packet, false, cut.outbound, post) {
                return None;
            }
            let to_relay = post.is_relay(packet.to.host);
            let bytes = packet.bytes as usize + HEADER_BYTES;
            self.sent_bytes += bytes;
            self.relayed_bytes += if to_relay { bytes } else { 0 };
            self.last_departure = self.last_departure.max(packet.at + wait);
            let at = self.last_departure + if to_relay { STEP } else { TimeDelta::ZERO };
            Some(Packet { at, ..packet })
        }));
    }
}
