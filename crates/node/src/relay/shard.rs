//! A shard's thread: it carries the shard's messages, and tells it how busy it is.

use std::io;
use std::sync::Arc;

use panorelay_proto::access::Authority;
use panorelay_proto::member::Member;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_relay as relay;
use panorelay_relay::admission::Floor;
use panorelay_relay::feed::Strategy;
use panorelay_relay::{EgressBucket, Shard, ShardEnvelope};
use prometheus_client::metrics::histogram::Histogram;

use super::decisions::DecisionFile;
use super::event_log::EventSink;
use crate::clock;
use crate::recording::Tap;
use crate::runner::{Handle, Runner, Running};
use crate::socket::Socket;
use crate::transport::{Config, Host};

/// Waking a thread costs as much as sealing a burst, so a shard wakes at most this often.
const TICK: TimeDelta = TimeDelta::ms(2);
/// Long enough to span several frames, whose arrival makes the work uneven.
const LOAD_WINDOW: TimeDelta = TimeDelta::ms(200);
/// A shorter suspension of the machine cannot be told from the time that it takes to read two clocks.
const LEAST_SUSPENSION: TimeDelta = TimeDelta::ms(1000);
/// Events that follow others this closely are held back, and logged as one line with a count.
const EVENT_INTERVAL: TimeDelta = TimeDelta::ms(1000);

/// Where every shard leaves what is not for the network.
#[derive(Clone)]
pub(super) struct Outputs {
    /// Recorded units.
    pub tap: Tap,
    /// The count of all that the relay sends.
    pub egress: EgressBucket,
    /// The turn-to-sharp times that viewers report.
    pub turns: Histogram,
    /// What an operator would ask about.
    pub events: EventSink,
    /// What guides have decided, if the relay has a file for that.
    pub decisions: Option<DecisionFile>,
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
        let mut shard = Shard::new(clock::now(), config);
        outputs.decisions.iter().for_each(|file| file.recall(clock::now(), &mut shard));
        Runner::new(socket, Host::new(transport, shard), TICK)
    };
    let runners = sockets.into_iter().enumerate().map(prepare).collect::<io::Result<Vec<_>>>()?;
    let shards: Vec<_> = runners.iter().map(Runner::handle).collect();
    let spawn = |(index, runner): (usize, Runner<Shard>)| {
        let mut after_poll = AfterPoll::new(index, shards.clone(), outputs.clone());
        runner.spawn(&format!("shard-{index}"), move |now, shard, _| {
            after_poll.forward_messages(shard);
            after_poll.report_load(now, shard);
            after_poll.report_events(now, shard);
            after_poll.outputs.tap.serve(shard);
        })
    };
    runners.into_iter().enumerate().map(spawn).collect()
}

/// What is done for a shard after each turn.
struct AfterPoll {
    index: usize,
    shards: Vec<Handle<Shard>>,
    /// One turn's messages for each shard, which travels as one command.
    batches: Vec<Vec<ShardEnvelope>>,
    window_start: Time,
    busy_before: TimeDelta,
    next_events_at: Time,
    /// How much of the machine's suspensions the shard has been told of.
    suspended: TimeDelta,
    outputs: Outputs,
}

impl AfterPoll {
    fn new(index: usize, shards: Vec<Handle<Shard>>, outputs: Outputs) -> Self {
        let batches = shards.iter().map(|_| Vec::new()).collect();
        Self {
            index,
            shards,
            batches,
            window_start: clock::now(),
            busy_before: TimeDelta::ZERO,
            next_events_at: clock::now(),
            suspended: clock::suspended(),
            outputs,
        }
    }

    fn forward_messages(&mut self, shard: &mut Shard) {
        shard.outbox().for_each(|(to, message)| self.batches[to].push(message));
        for (batch, to) in
            self.batches.iter_mut().zip(&self.shards).filter(|(batch, _)| !batch.is_empty())
        {
            let batch = std::mem::take(batch);
            // It fails only if that shard has stopped, or has been stuck for a minute.
            to.act(|now, shard, net| {
                batch.into_iter().for_each(|message| shard.deliver(now, message, net))
            })
            .ok();
        }
    }

    fn report_events(&mut self, now: Time, shard: &mut Shard) {
        if now >= self.next_events_at {
            for event in shard.take_events() {
                self.next_events_at = now + EVENT_INTERVAL;
                self.outputs.events.record(event);
            }
        }
    }

    fn report_load(&mut self, now: Time, shard: &mut Shard) {
        let sent_bytes = self.shards[self.index].stats().sent_bytes();
        shard.sync_egress(now, sent_bytes, &mut self.outputs.egress);
        // A shard that has woken must know that before another relay's link has asked for its decisions.
        let span = clock::suspended() - self.suspended;
        if span >= LEAST_SUSPENSION {
            self.suspended += span;
            shard.note_suspension(span);
        }
        if now - self.window_start >= LOAD_WINDOW {
            let busy = self.shards[self.index].stats().busy();
            shard.set_cpu_load(((busy - self.busy_before) / (now - self.window_start)).min(1.0));
            (self.window_start, self.busy_before) = (now, busy);
            if span < LEAST_SUSPENSION {
                self.outputs.decisions.iter().for_each(|file| file.save(now, shard));
            }
            for ms in shard.take_turns_ms() {
                self.outputs.turns.observe(f64::from(ms) / 1e3);
            }
        }
    }
}
