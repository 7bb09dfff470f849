//! One real shard, whose every call is timed together with the JSON that it reads and writes.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use panorelay_proto::access::{Authority, Right, Secret};
use panorelay_proto::call::CallName;
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::member::Member;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wall_clock::WallTime;
use panorelay_proto::wire::{Datagram, Message};
use panorelay_relay::admission::Floor;
use panorelay_relay::{Config, Shard};
use panorelay_store::MemoryStore;
use rustix::time::{ClockId, clock_gettime};

/// Lets anyone in, up to a limit on viewers.
struct Capped(u32);

impl Authority for Capped {
    fn check(&self, _: &str, _: &CallName, _: Right) -> Result<(), String> {
        Ok(())
    }
    fn max_viewers(&self, _: &CallName) -> Option<u32> {
        Some(self.0)
    }
    fn peer_token(&self) -> String {
        String::new()
    }
    fn secrets(&self) -> Vec<Secret> {
        vec![Secret::default()]
    }
    fn now(&self) -> WallTime {
        WallTime::from_ms(0)
    }
}

/// What the shard has done to the network.
#[derive(Default)]
pub struct Wires {
    last_conn: u64,
    pub dialled: Vec<(ConnId, SocketAddr)>,
    pub closed: Vec<ConnId>,
    pub sent: VecDeque<(ConnId, Vec<u8>)>,
}

impl Wires {
    pub fn new_conn(&mut self) -> ConnId {
        self.last_conn += 1;
        ConnId(self.last_conn)
    }
}

impl Net for Wires {
    fn dial(&mut self, address: SocketAddr) -> ConnId {
        let conn = self.new_conn();
        self.dialled.push((conn, address));
        conn
    }
    fn close(&mut self, conn: ConnId) {
        self.closed.push(conn);
    }
    fn send(&mut self, conn: ConnId, message: Message) {
        self.sent.push_back((conn, encode(&message)));
    }
    fn send_datagram(&mut self, _: ConnId, _: Datagram<'_>) {}
    fn max_datagram(&self, _: ConnId) -> usize {
        1200
    }
}

fn encode(message: &Message) -> Vec<u8> {
    let mut bytes = Vec::new();
    message.encode(&mut bytes);
    bytes
}

pub fn decode(bytes: &[u8]) -> Message {
    Message::decode(bytes).expect("it is within the limit").expect("it is whole").0
}

/// The CPU time that the shard has taken.
#[derive(Default)]
pub struct Cost {
    pub total: Duration,
    /// Its longest step, and the type of message that this was for.
    pub longest: (Duration, String),
}

pub struct Rig {
    shard: Shard,
    store: MemoryStore,
    pub now: Time,
    pub wires: Wires,
    pub cost: Cost,
}

impl Rig {
    /// The only shard of the first of the members.
    pub fn new(members: &[Member], max_viewers: u32) -> Self {
        let (member, authority) = (members[0].clone(), Arc::new(Capped(max_viewers)));
        let (strategy, store, now, wires, cost) = Default::default();
        let config = Config { member, shard: 0, authority, strategy, floor: Floor::Base, seed: 1 };
        let mut shard = Shard::new(now, config);
        shard.set_members(now, members.into());
        Self { shard, store, now, wires, cost }
    }

    /// A new connection to the shard, with its first message.
    pub fn connect(&mut self, first: &Message) -> ConnId {
        let conn = self.wires.new_conn();
        self.shard.handle(self.now, conn, Event::Opened, &mut self.wires);
        self.deliver(conn, first);
        conn
    }

    pub fn deliver(&mut self, conn: ConnId, message: &Message) {
        let bytes = encode(message);
        // After its length, a message begins with `{"type":"`.
        let kind = bytes[13..].split(|&byte| byte == b'"').next().unwrap_or_default();
        self.time(&String::from_utf8_lossy(kind), |shard, now, net| {
            shard.handle(now, conn, Event::Message(decode(&bytes)), net);
        });
    }

    /// Lets a millisecond pass.
    pub fn advance(&mut self) {
        self.now += TimeDelta::ms(1);
        for request in Vec::from_iter(self.shard.store_requests()) {
            let reply = self.store.answer(&request);
            self.time("the catalog", |shard, now, net| shard.on_store(now, reply, net));
        }
        if self.shard.deadline() <= self.now {
            self.time("a timer", |shard, now, net| shard.wake(now, net));
        }
        self.shard.take_events();
    }

    /// The thread's own clock is used, so that other work on the machine hardly counts.
    fn time(&mut self, what: &str, step: impl FnOnce(&mut Shard, Time, &mut Wires)) {
        let read =
            || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is positive");
        let began = read();
        step(&mut self.shard, self.now, &mut self.wires);
        let took = read() - began;
        self.cost.total += took;
        if took > self.cost.longest.0 {
            self.cost.longest = (took, what.to_owned());
        }
    }
}
