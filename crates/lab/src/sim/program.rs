//! What runs on one thread of a relay, by the relay's own clock.

use std::sync::Arc;

use panorelay_proto::call::CallName;
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::member::Member;
use panorelay_proto::recording::CameraId;
use panorelay_proto::unit::Unit;
use panorelay_proto::units::{Rate, Time};
use panorelay_recorder::ArchiveEvent;
use panorelay_relay::{CallStatus, CpuLoad, EgressBucket, Shard, ShardEnvelope};
use panorelay_store::{Reply, Request};

use super::packet::Packet;
use super::recorder::Recording;
use crate::actor::Clock;
use crate::link::HEADER_BYTES;

/// What reaches a thread other than by its socket.
pub enum Input {
    /// From another shard.
    ShardEnvelope(ShardEnvelope),
    /// The member list has changed.
    Members(Arc<[Member]>),
    /// The relay is to hand over its work.
    Drain,
    /// Its shards have done so, and its recorder is to do the same.
    HandOver,
    /// From a shard, for the recorder.
    Record(CallName, Option<CameraId>, Arc<Unit>),
    /// From the archive, for the recorder.
    Archive(ArchiveEvent),
    /// From the store, for the thread that asked.
    Store(Reply),
}

/// What a thread is for. The recorder's port follows the shards'.
pub enum Role {
    /// Live video.
    Shard(Box<Shard>),
    /// Recordings.
    Recorder(Box<Recording>),
}

/// One thread of a relay.
pub struct Program {
    clock: Clock,
    role: Role,
    egress: EgressBucket,
    sent_bytes: u64,
}

impl Program {
    /// A machine that was made at the time that `clock` shows.
    pub fn new(clock: Clock, role: Role, egress: EgressBucket) -> Self {
        Self { clock, role, egress, sent_bytes: 0 }
    }

    /// Takes in an input, if it is for a thread of this kind.
    pub fn input(&mut self, now: Time, input: Input, net: &mut dyn Net) {
        let now = self.clock.local(now);
        match (&mut self.role, input) {
            (Role::Shard(shard), Input::ShardEnvelope(envelope)) => {
                shard.deliver(now, envelope, net)
            }
            (Role::Shard(shard), Input::Members(members)) => shard.set_members(now, members),
            (Role::Shard(shard), Input::Store(reply)) => shard.on_store(now, reply, net),
            (Role::Shard(shard), Input::Drain) => shard.drain(now, net),
            (Role::Recorder(it), Input::Members(members)) => it.recorder.set_members(members),
            (Role::Recorder(it), Input::Record(call, camera, unit)) => {
                it.recorder.record(now, call, camera, unit);
                it.queue_requests(now);
            }
            (Role::Recorder(it), Input::Archive(event)) => {
                it.recorder.on_archive(now, event, net);
                it.queue_requests(now);
            }
            (Role::Recorder(it), Input::HandOver) => {
                it.has_handed_over = it.recorder.hand_over(now, net).is_over;
                it.queue_requests(now);
            }
            (Role::Recorder(it), Input::Store(reply)) => {
                it.recorder.on_store(now, reply, net);
                it.queue_requests(now);
            }
            _ => {}
        }
    }

    /// What it has for the store.
    pub fn store_requests(&mut self) -> Vec<Request> {
        match &mut self.role {
            Role::Shard(shard) => shard.store_requests().collect(),
            Role::Recorder(it) => it.recorder.store_requests().collect(),
        }
    }

    /// Adds what it has for the relay's other threads, each with its receiver's port.
    pub fn outputs(&mut self, recorder_port: usize, outputs: &mut Vec<(usize, Input)>) {
        if let Role::Shard(shard) = &mut self.role {
            outputs.extend(
                shard.outbox().map(|(port, envelope)| (port, Input::ShardEnvelope(envelope))),
            );
            let record = |(call, camera, unit)| (recorder_port, Input::Record(call, camera, unit));
            outputs.extend(shard.recorded().map(record));
        }
    }

    /// Drops those of its socket's `packets` that a recorder's gate turns away.
    pub fn pass_gate(&self, packets: &mut Vec<Packet>) {
        if matches!(self.role, Role::Recorder(_)) {
            let gate = self.egress.socket_gate();
            packets.retain(|it| {
                gate.admits(self.clock.local(it.at), it.bytes as usize + HEADER_BYTES)
            });
        }
    }

    /// Its socket has sent so many more bytes.
    pub fn count_sent(&mut self, bytes: usize) {
        self.sent_bytes += bytes as u64;
    }

    /// Charges the relay's bucket for what it has sent, and learns how long the queue is.
    pub fn sync_egress(&mut self, now: Time) {
        let (now, sent_bytes) = (self.clock.local(now), self.sent_bytes);
        match &mut self.role {
            Role::Shard(shard) => shard.sync_egress(now, sent_bytes, &mut self.egress),
            Role::Recorder(it) => self.egress.sync_recorder(now, sent_bytes, &mut it.recorder),
        }
    }

    /// Tells a shard how hard the threads work, and returns how many calls it has a part in.
    pub fn set_cpu_load(&mut self, load: CpuLoad) -> usize {
        let Role::Shard(shard) = &mut self.role else { return 0 };
        shard.set_cpu_load(load);
        shard.status().calls.len()
    }

    /// A shard's part in each of its calls.
    pub fn calls(&self) -> Vec<CallStatus> {
        match &self.role {
            Role::Shard(shard) => shard.status().calls,
            Role::Recorder(_) => Vec::new(),
        }
    }

    /// Whether nobody depends on it any longer.
    pub fn is_drained(&self) -> bool {
        match &self.role {
            Role::Shard(shard) => shard.is_drained(),
            Role::Recorder(it) => it.has_handed_over,
        }
    }

    /// What it takes the link of the viewer on a connection to carry.
    pub fn estimate(&self, conn: ConnId) -> Option<Rate> {
        match &self.role {
            Role::Shard(shard) => shard.estimate(conn),
            Role::Recorder(_) => None,
        }
    }

    /// The relay's recorder and disk, if this is their thread.
    pub fn recording(&mut self) -> Option<&mut Recording> {
        match &mut self.role {
            Role::Shard(_) => None,
            Role::Recorder(recording) => Some(recording),
        }
    }
}

impl Machine for Program {
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        match &mut self.role {
            Role::Shard(shard) => shard.handle(self.clock.local(now), conn, event, net),
            Role::Recorder(recording) => recording.handle(self.clock.local(now), conn, event, net),
        }
    }

    fn wake(&mut self, now: Time, net: &mut dyn Net) {
        match &mut self.role {
            Role::Shard(shard) => shard.wake(self.clock.local(now), net),
            Role::Recorder(recording) => recording.wake(self.clock.local(now), now, net),
        }
    }

    fn deadline(&self) -> Time {
        self.clock.truth(match &self.role {
            Role::Shard(shard) => shard.deadline(),
            Role::Recorder(recording) => recording.deadline(),
        })
    }

    fn is_full(&self, now: Time) -> bool {
        matches!(&self.role, Role::Shard(shard) if shard.is_full(self.clock.local(now)))
    }

    fn is_crowded(&self) -> bool {
        matches!(&self.role, Role::Shard(shard) if shard.is_crowded())
    }

    fn can_wait(&self, conn: ConnId) -> bool {
        matches!(&self.role, Role::Shard(shard) if shard.can_wait(conn))
    }

    fn spare_seats(&self) -> usize {
        if let Role::Shard(shard) = &self.role { shard.spare_seats() } else { usize::MAX }
    }
}
