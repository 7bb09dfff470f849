//! Spreads a recorder's connections over several threads.
//!
//! Most of what a recorder costs is its packets: system calls, encryption, copies and JSON. Workers do that
//! for their share of the connections. The one state machine stays on the first thread, which has a share too.

mod port;
#[cfg(test)]
mod tests;
mod worker;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use crossbeam_channel::Receiver;
use panorelay_proto::machine::{ConnId, Event, Listener, Machine, Net};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Datagram, Message};

pub use self::port::bind;
pub use self::port::thread_count;
use self::worker::{Action, Report, Worker};
use panorelay_transport::packet::Packet;
use panorelay_transport::runner::{Handle, Runner, Running};
use panorelay_transport::socket::Socket;
use panorelay_transport::transport::{Config, Host};

/// The least time between two wake-ups of a thread, so that each takes in many packets.
const TICK: TimeDelta = TimeDelta::ms(4);
/// A worker waits once the recorder is so many of its turns behind, and its peers then do.
const MAX_REPORTS: usize = 16;

/// A machine, and the workers that carry some of its connections.
pub struct WithWorkers<M> {
    machine: M,
    workers: Vec<WorkerLink>,
    /// The workers' connections that the machine knows to be open or opening.
    open: BTreeSet<ConnId>,
    /// Those of them that were accepted, and have yet to send a message.
    strangers: BTreeSet<ConnId>,
    dials: u64,
}

/// The first thread's side of one worker.
struct WorkerLink {
    /// Dropped before the thread is joined, since that may be waiting to report.
    reports: Receiver<Report>,
    thread: Running<Worker>,
    actions: Vec<(ConnId, Action)>,
    batches: u64,
    /// What each connection had unsent at the last report.
    unsent_bytes: BTreeMap<ConnId, usize>,
    /// The size of the pieces that have been sent since, each with its batch's number and its connection.
    under_way: VecDeque<(u64, ConnId, usize)>,
}

impl<M: Machine + Send + 'static> WithWorkers<M> {
    /// Starts a worker on each socket but the first, and returns the runner for that one. After each of
    /// its turns, [`Self::exchange`] must be called.
    pub fn start(machine: M, sockets: Vec<Socket>, config: &Config) -> io::Result<Runner<Self>> {
        let (threads, mut sockets) = (sockets.len(), sockets.into_iter());
        let (workers, open, strangers, dials) = Default::default();
        let own = Self { machine, workers, open, strangers, dials };
        let host = Host::tagged(config, port::tag(0, threads), own);
        let mut first = Runner::new(sockets.next().expect("it is given a socket"), host, TICK)?;
        let prepare = |(thread, socket)| {
            Runner::new(
                socket,
                Host::tagged(config, port::tag(thread, threads), Worker::new(thread)),
                TICK,
            )
        };
        let others = (1..).zip(sockets).map(prepare).collect::<io::Result<Vec<_>>>()?;
        let inboxes = others.iter().map(|runner| port::packet_inbox(runner.handle()));
        let inboxes =
            Arc::<[_]>::from_iter([port::packet_inbox(first.handle())].into_iter().chain(inboxes));
        let pass_on = |own: usize| {
            let inboxes = inboxes.clone();
            move |packet: Packet<'_>| {
                let other = port::thread_of(packet.bytes, threads).filter(|&thread| thread != own);
                other.inspect(|&thread| inboxes[thread](packet)).is_some()
            }
        };
        first.share_port(pass_on(0));
        for (thread, mut runner) in (1..).zip(others) {
            runner.share_port(pass_on(thread));
            let link = WorkerLink::spawn(thread, runner, first.handle())?;
            first.machine_mut().workers.push(link);
        }
        Ok(first)
    }
}

impl<M: Machine> WithWorkers<M> {
    /// Calls the machine with the connections of all threads at hand. `own` has the first thread's.
    pub fn act<T>(
        &mut self,
        own: &mut dyn Net,
        action: impl FnOnce(&mut M, &mut dyn Net) -> T,
    ) -> T {
        let Self { machine, workers, open, strangers, dials } = self;
        action(machine, &mut AllThreads { own, workers, open, strangers, dials })
    }

    /// Tells the machine what the workers have received, and gives them what it has sent.
    pub fn exchange(&mut self, now: Time, own: &mut dyn Net) {
        let events = Vec::from_iter(self.workers.iter_mut().flat_map(WorkerLink::events));
        for (conn, event) in events {
            if matches!(event, Event::Opened) && !worker::is_dialled(conn) {
                self.open.insert(conn);
                self.strangers.insert(conn);
            }
            let is_first = matches!(event, Event::Message(_)) && self.strangers.remove(&conn);
            // A machine hears nothing more of a connection that it has closed.
            if !self.open.contains(&conn) {
                continue;
            }
            if matches!(event, Event::Closed) {
                self.open.remove(&conn);
                self.strangers.remove(&conn);
            }
            self.handle(now, conn, event, own);
            if is_first && self.open.contains(&conn) {
                self.workers[worker::thread_of(conn) - 1].actions.push((conn, Action::Resume));
            }
        }
        self.workers.iter_mut().for_each(WorkerLink::flush);
    }

    /// All that the workers' sockets have sent.
    pub fn workers_sent_bytes(&self) -> u64 {
        self.workers.iter().map(|link| link.thread.stats().sent_bytes()).sum()
    }
}

impl WorkerLink {
    fn spawn<M: Machine + 'static>(
        thread: usize,
        runner: Runner<Worker>,
        first: Handle<M>,
    ) -> io::Result<Self> {
        let (sender, reports) = crossbeam_channel::bounded(MAX_REPORTS);
        let thread = runner.spawn(&format!("recorder-{thread}"), move |_, worker, net| {
            if worker.report(net).is_some_and(|report| sender.send(report).is_ok()) {
                first.act(|_, _, _| ()).ok();
            }
        })?;
        let (actions, batches, unsent_bytes, under_way) = Default::default();
        Ok(Self { reports, thread, actions, batches, unsent_bytes, under_way })
    }

    fn events(&mut self) -> Vec<(ConnId, Event<'static>)> {
        assert!(!self.thread.has_failed(), "a worker of the recorder has panicked");
        let mut events = Vec::new();
        for mut report in self.reports.try_iter().take(MAX_REPORTS) {
            events.append(&mut report.events);
            self.unsent_bytes = report.unsent_bytes;
            self.under_way.retain(|&(batch, ..)| batch >= report.batches);
        }
        events
    }

    fn send(&mut self, conn: ConnId, message: Message) {
        if let Message::Piece(piece) = &message {
            let bytes = piece.fragment().len as usize;
            let mut of_batch =
                self.under_way.iter_mut().rev().take_while(|it| it.0 == self.batches);
            match of_batch.find(|it| it.1 == conn) {
                Some((.., sum)) => *sum += bytes,
                None => self.under_way.push_back((self.batches, conn, bytes)),
            }
        }
        self.actions.push((conn, Action::Send(message)));
    }

    fn flush(&mut self) {
        if !self.actions.is_empty() {
            let batch = std::mem::take(&mut self.actions);
            self.batches += 1;
            // To lose a batch would leave a gap in a reliable stream.
            self.thread
                .act(|_, worker, net| worker.obey(batch, net))
                .expect("the worker is not stuck");
        }
    }
}

impl<M: Machine> Machine for WithWorkers<M> {
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        self.act(net, |machine, net| machine.handle(now, conn, event, net));
    }

    fn wake(&mut self, now: Time, net: &mut dyn Net) {
        self.act(net, |machine, net| machine.wake(now, net));
    }

    fn deadline(&self) -> Time {
        self.machine.deadline()
    }
}

impl<M> Deref for WithWorkers<M> {
    type Target = M;

    fn deref(&self) -> &M {
        &self.machine
    }
}

impl<M> DerefMut for WithWorkers<M> {
    fn deref_mut(&mut self) -> &mut M {
        &mut self.machine
    }
}

/// The connections of all threads. It carries no datagrams, and dials only recorders.
struct AllThreads<'a> {
    own: &'a mut dyn Net,
    workers: &'a mut [WorkerLink],
    open: &'a mut BTreeSet<ConnId>,
    strangers: &'a mut BTreeSet<ConnId>,
    dials: &'a mut u64,
}

impl AllThreads<'_> {
    fn link(&mut self, conn: ConnId) -> Option<&mut WorkerLink> {
        self.workers.get_mut(worker::thread_of(conn).checked_sub(1)?)
    }
}

impl Net for AllThreads<'_> {
    fn dial(&mut self, address: SocketAddr) -> ConnId {
        if self.workers.is_empty() {
            return self.own.dial_listener(address, Listener::Recorder);
        }
        *self.dials += 1;
        let index = *self.dials as usize % self.workers.len();
        let conn = worker::dialled_id(index + 1, *self.dials);
        self.workers[index].actions.push((conn, Action::Dial(address)));
        self.open.insert(conn);
        conn
    }

    fn close(&mut self, conn: ConnId) {
        self.open.remove(&conn);
        self.strangers.remove(&conn);
        match self.link(conn) {
            Some(link) => link.actions.push((conn, Action::Close)),
            None => self.own.close(conn),
        }
    }

    fn send(&mut self, conn: ConnId, message: Message) {
        match self.link(conn) {
            Some(link) => link.send(conn, message),
            None => self.own.send(conn, message),
        }
    }

    fn send_datagram(&mut self, _: ConnId, _: Datagram<'_>) {}

    fn max_datagram(&self, _: ConnId) -> usize {
        0
    }

    fn unsent_bytes(&self, conn: ConnId) -> usize {
        let Some(link) = worker::thread_of(conn).checked_sub(1).map(|index| &self.workers[index])
        else {
            return self.own.unsent_bytes(conn);
        };
        let under_way = link.under_way.iter().filter(|it| it.1 == conn).map(|it| it.2);
        under_way.chain(link.unsent_bytes.get(&conn).copied()).sum()
    }
}
