//! A shard's thread: it carries the shard's mail, and tells it how busy it is.

use std::io;
use std::sync::Arc;

use panorelay_proto::access::Authority;
use panorelay_proto::member::Member;
use panorelay_proto::quantity::{Time, TimeDelta};
use panorelay_relay as relay;
use panorelay_relay::admission::Floor;
use panorelay_relay::feed::Strategy;
use panorelay_relay::{Shard, ShardEnvelope};
use prometheus_client::metrics::histogram::Histogram;

use crate::clock;
use crate::recording::Tap;
use crate::runner::{Handle, Runner, Running};
use crate::socket::Socket;
use crate::transport::{Config, Host};

/// Waking a thread costs as much as sealing a burst, so a shard wakes at most this often.
const TICK: TimeDelta = TimeDelta::ms(2);
/// Long enough to span several frames, whose arrival makes the work uneven.
const LOAD_WINDOW: TimeDelta = TimeDelta::ms(200);

/// Where every shard leaves what is not for the network.
#[derive(Clone)]
pub(super) struct Outputs {
    /// Recorded units.
    pub tap: Tap,
    /// The turn-to-sharp times that viewers report.
    pub turns: Histogram,
}

/// Starts a shard on each socket, in a thread of its own.
pub(super) fn spawn_all(
    member: &Member,
    sockets: Vec<Socket>,
    transport: &Config,
    authority: &Arc<dyn Authority>,
    (strategy, floor): (Strategy, Floor),
    outputs: &Outputs,
) -> io::Result<Vec<Running<Shard>>> {
    let prepare = |(shard, socket)| {
        let (member, authority) = (member.clone(), authority.clone());
        let config =
            relay::Config { member, shard, authority, strategy, floor, seed: fastrand::u64(..) };
        Runner::new(socket, Host::new(transport, Shard::new(clock::now(), config)), TICK)
    };
    let runners = sockets.into_iter().enumerate().map(prepare).collect::<io::Result<Vec<_>>>()?;
    let shards: Vec<_> = runners.iter().map(Runner::handle).collect();
    let spawn = |(index, runner): (usize, Runner<Shard>)| {
        let mut chores = Chores::new(index, shards.clone(), outputs.clone());
        runner.spawn(&format!("shard-{index}"), move |now, shard, _| {
            chores.post_mail(shard);
            chores.report_load(now, shard);
            chores.outputs.tap.serve(now, shard);
        })
    };
    runners.into_iter().enumerate().map(spawn).collect()
}

/// What is done for a shard after each turn.
struct Chores {
    index: usize,
    shards: Vec<Handle<Shard>>,
    /// One turn's mail for each shard, which travels as one command.
    bags: Vec<Vec<ShardEnvelope>>,
    window_start: Time,
    busy_before: TimeDelta,
    outputs: Outputs,
}

impl Chores {
    fn new(index: usize, shards: Vec<Handle<Shard>>, outputs: Outputs) -> Self {
        let bags = shards.iter().map(|_| Vec::new()).collect();
        Self {
            index,
            shards,
            bags,
            window_start: clock::now(),
            busy_before: TimeDelta::ZERO,
            outputs,
        }
    }

    fn post_mail(&mut self, shard: &mut Shard) {
        shard.outbox().for_each(|(to, mail)| self.bags[to].push(mail));
        for (bag, to) in self.bags.iter_mut().zip(&self.shards).filter(|(bag, _)| !bag.is_empty()) {
            let bag = std::mem::take(bag);
            // It fails only if that shard has stopped, or has been stuck for a minute.
            to.act(|now, shard, net| {
                bag.into_iter().for_each(|mail| shard.deliver(now, mail, net))
            })
            .ok();
        }
    }

    fn report_load(&mut self, now: Time, shard: &mut Shard) {
        shard.set_sent_bytes(now, self.shards[self.index].meter().sent_bytes());
        if now - self.window_start >= LOAD_WINDOW {
            let busy = self.shards[self.index].meter().busy();
            shard.set_cpu_load(((busy - self.busy_before) / (now - self.window_start)).min(1.0));
            (self.window_start, self.busy_before) = (now, busy);
            for ms in shard.take_turns_ms() {
                self.outputs.turns.observe(f64::from(ms) / 1e3);
            }
        }
    }
}
