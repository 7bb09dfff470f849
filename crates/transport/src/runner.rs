//! One host on one thread, with its UDP socket and its WebSockets, and the handle by which other threads reach it.

use std::io;
use std::os::unix::net::UnixDatagram;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering, fence};
use std::thread::JoinHandle;

use crossbeam_channel::{Receiver, Sender};
use panorelay_proto::machine::{Machine, Net};
use panorelay_proto::units::{Time, TimeDelta};
use rustix::event::{PollFd, PollFlags, poll};

use crate::clock;
use crate::socket::entries::Entries;
use crate::socket::{RecvBuffer, SendQueue, Socket};
use crate::thread_stats::{LoadMeter, ThreadStats};
use crate::tls::Trust;
use crate::transport::params::params;
use crate::transport::{Burst, Config, Host, Packet, Sink};
use crate::websocket::{Pipe, WebSockets};

/// Commands waiting for one thread: seconds of the messages between shards.
const MAX_COMMANDS: usize = 1 << 16;
/// Batches of packets read in one tick. A thread that falls behind reads all that is waiting, so
/// that one burst answers several reports; but a flood cannot keep the machine from waking.
const MAX_BATCHES: usize = 256;
/// In one tick the machine is woken for at most this long, so that a thread that is behind with its
/// sending still hears promptly, and acts on fresh reports.
const TIMER_BUDGET: TimeDelta = TimeDelta::ms(3);
/// After a long read the machine is woken for as long as reading took, less this, so that a flood
/// of packets cannot starve its timers.
const READ_BUDGET: TimeDelta = TimeDelta::ms(6);
/// In one tick commands are run for at most this long, or for as long as reading took, so that a
/// flood of them cannot keep the thread from its socket and its timers.
const COMMAND_BUDGET: TimeDelta = TimeDelta::ms(20);
/// In one tick new clients are accepted for at most this long, after all else. Ticks grow longer as
/// the core fills, so handshakes get the time that media leaves, however many ask.
const ACCEPT_BUDGET: TimeDelta = TimeDelta::ms(1);
/// A thread that has read so many batches in one tick is behind. It then drops the reports that have
/// waited this long, since newer ones follow, which the kernel would drop if its buffer filled.
const STALE_AFTER: (usize, TimeDelta) = (32, TimeDelta::ms(50));
/// A thread that has not finished a tick for this long counts as stopped.
const MAX_STALL: TimeDelta = TimeDelta::ms(3000);
/// A packet counts as having arrived when the kernel got it, but at most this long ago.
const MAX_BACKDATING: TimeDelta = TimeDelta::ms(5);
/// A thread that is busy for over this share of its time wakes half as often. A wake-up finds the
/// processor's caches cold, and so costs as much as several bursts.
const LOADED_SHARE: f64 = 0.15;
/// Even so, ticks are no further apart than this: a report waits for half of it on average.
const MAX_TICK: TimeDelta = TimeDelta::ms(4);
/// The longest that a thread gives way at a time, so that it still answers well within its peers' timeouts.
const MAX_GIVING_WAY: TimeDelta = TimeDelta::ms(40);
/// The longest sleep, so that an observer can keep time without a deadline of its own.
const MAX_SLEEP: TimeDelta = TimeDelta::ms(100);

type PassOn = Box<dyn Fn(Packet<'_>) -> bool + Send>;
type Command<M> = Box<dyn FnOnce(Time, &mut Host<M>, &mut WebSockets, Sink<'_>) + Send>;

/// The thread has ended, or is too far behind to be sent more.
#[derive(Debug, thiserror::Error)]
#[error("the network thread has stopped")]
pub struct Stopped;

/// Reaches a running machine from any thread.
pub struct Handle<M> {
    commands: Sender<Command<M>>,
    waker: Arc<Waker>,
    stats: Arc<ThreadStats>,
}

/// Wakes the thread, by a system call only if it is waiting on its socket.
struct Waker {
    asleep: AtomicBool,
    stop: AtomicBool,
    /// The bits of the factor of [`Handle::give_way`].
    gives_way: AtomicU64,
    notify: UnixDatagram,
}

impl Waker {
    fn notify(&self) {
        fence(Ordering::SeqCst);
        if self.asleep.load(Ordering::SeqCst) && self.asleep.swap(false, Ordering::SeqCst) {
            // If the socket is full, the thread has been rung already.
            self.notify.send(&[0]).ok();
        }
    }
}

impl<M> Clone for Handle<M> {
    fn clone(&self) -> Self {
        Self {
            commands: self.commands.clone(),
            waker: self.waker.clone(),
            stats: self.stats.clone(),
        }
    }
}

impl<M: Machine> Handle<M> {
    /// Has the thread call the machine soon. Never waits.
    pub fn act(
        &self,
        action: impl FnOnce(Time, &mut M, &mut dyn Net) + Send + 'static,
    ) -> Result<(), Stopped> {
        self.command(|now, host, sink| {
            host.act(now, sink, |machine, net| action(now, machine, net));
        })
    }

    /// Has the thread call the machine, and waits for the answer.
    pub fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(Time, &mut M, &mut dyn Net) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        let (answer, answered) = crossbeam_channel::bounded(1);
        self.act(move |now, machine, net| drop(answer.send(question(now, machine, net))))?;
        loop {
            match answered.recv_timeout(clock::duration(MAX_SLEEP)) {
                Err(error) if error.is_timeout() && !self.waker.stop.load(Ordering::SeqCst) => {}
                result => return result.map_err(|_| Stopped),
            }
        }
    }

    /// Whether the thread has ended, or is stuck.
    pub fn has_stopped(&self, now: Time) -> bool {
        self.waker.stop.load(Ordering::SeqCst) || now - self.stats.worked_until() > MAX_STALL
    }

    /// From now on the thread follows each tick with a pause of so many `times` its length, and so leaves
    /// its core to other threads. The pause counts as waiting for a core.
    pub fn give_way(&self, times: f64) {
        self.waker.gives_way.store(times.to_bits(), Ordering::Relaxed);
    }

    /// How hard the thread is working.
    pub fn stats(&self) -> &ThreadStats {
        &self.stats
    }

    /// Has the thread call the host soon. Never waits.
    pub fn command(
        &self,
        command: impl FnOnce(Time, &mut Host<M>, Sink<'_>) + Send + 'static,
    ) -> Result<(), Stopped> {
        self.post(Box::new(|now, host, _, sink| command(now, host, sink)))
    }

    /// Hands the thread a WebSocket that has just opened. The `permit` is kept until that has gone.
    pub fn adopt(&self, pipe: Pipe, permit: impl Send + 'static) -> Result<(), Stopped> {
        self.post(Box::new(|now, host, websockets, sink| {
            websockets.adopt(now, (pipe, Box::new(permit)), host, sink);
        }))
    }

    fn post(&self, command: Command<M>) -> Result<(), Stopped> {
        // A bounded channel would take all its memory at once, in every short-lived client too.
        if self.commands.len() >= MAX_COMMANDS {
            return Err(Stopped);
        }
        self.commands.send(command).map_err(|_| Stopped)?;
        self.waker.notify();
        Ok(())
    }
}

/// A host and its socket, ready to be given a thread.
pub struct Runner<M> {
    host: Host<M>,
    socket: Socket,
    unsent: SendQueue,
    websockets: WebSockets,
    handle: Handle<M>,
    commands: Receiver<Command<M>>,
    notified: UnixDatagram,
    /// The least time from one tick to the next.
    tick: TimeDelta,
    now: Time,
    /// Takes the packets that are for other threads on the same port, and says whether it has.
    pass_on: Option<PassOn>,
}

impl<M: Machine + Send + 'static> Runner<M> {
    /// For a camera or a viewer. Whenever it needs an entry, it dials the addresses that `entries` then have.
    pub fn client(entries: Entries, trust: Trust, machine: M) -> io::Result<Self> {
        let first = entries.addresses().first().copied();
        let socket = Socket::towards(first.ok_or(io::Error::other("no relay to dial"))?)?;
        let mut host = Host::new(&Config::client(trust), machine);
        host.set_entries(entries);
        // A camera measures its uplink by how far apart the packets of a burst arrive.
        Self::new(socket.without_offload(), host, TimeDelta::ZERO)
    }

    /// Turns are at least `tick` apart, so that one wake-up serves many packets.
    pub fn new(socket: Socket, host: Host<M>, tick: TimeDelta) -> io::Result<Self> {
        let (notify, notified) = UnixDatagram::pair()?;
        notify.set_nonblocking(true)?;
        notified.set_nonblocking(true)?;
        let waker = Arc::new(Waker {
            asleep: false.into(),
            stop: false.into(),
            gives_way: 0.into(),
            notify,
        });
        let (sender, commands) = crossbeam_channel::unbounded();
        let handle = Handle { commands: sender, waker, stats: Arc::default() };
        let websockets = WebSockets::new()?;
        Ok(Self {
            host,
            socket,
            unsent: SendQueue::default(),
            websockets,
            handle,
            commands,
            notified,
            tick,
            now: clock::now(),
            pass_on: None,
        })
    }

    /// Offers each packet to `pass_on` first, which says whether it has taken it for another thread.
    pub fn share_port(&mut self, pass_on: impl Fn(Packet<'_>) -> bool + Send + 'static) {
        self.pass_on = Some(Box::new(pass_on));
    }

    /// The machine, before its thread starts.
    pub fn machine_mut(&mut self) -> &mut M {
        self.host.machine_mut()
    }

    /// A handle that works once the thread has started.
    pub fn handle(&self) -> Handle<M> {
        self.handle.clone()
    }

    /// Starts the thread. It calls `observe` after every tick, to take what the machine has made.
    pub fn spawn(
        self,
        name: &str,
        observe: impl FnMut(Time, &mut M, &mut dyn Net) + Send + 'static,
    ) -> io::Result<Running<M>> {
        let handle = self.handle();
        let thread = std::thread::Builder::new().name(name.into()).spawn(|| self.run(observe))?;
        Ok(Running { handle, thread: Some(thread) })
    }

    fn run(mut self, mut observe: impl FnMut(Time, &mut M, &mut dyn Net)) {
        let (mut inbox, mut meter) = (RecvBuffer::default(), LoadMeter::of_this_thread());
        while !self.handle.waker.stop.load(Ordering::SeqCst) {
            let started = clock::now();
            let flooded = (0..MAX_BATCHES).all(|batch| self.receive(&mut inbox, started, batch));
            self.now = clock::now();
            self.websockets.receive(self.now, &mut self.host, &mut |it| self.socket.send(it));
            self.now = clock::now();
            self.obey(COMMAND_BUDGET.max(self.now - started));
            self.wake(TIMER_BUDGET.max(self.now - started - READ_BUDGET));
            let has_caught_up = self.catch_up(params().time_to_catch_up(self.now - started));
            let has_accepted_all = self.accept();
            self.handle.stats.sent(self.socket.sent_bytes() + self.websockets.sent_bytes());
            let (now, sink) = (self.now, &mut |burst: Burst<'_>| self.socket.send(burst));
            self.host.act(now, sink, |machine, net| observe(now, machine, net));
            self.websockets.send(now, self.host.tunnels());
            self.give_way(clock::now() - started);
            self.handle.stats.worked(started, clock::now());
            meter.measure(self.now, &self.handle.stats);
            if !flooded && has_caught_up && has_accepted_all {
                let is_loaded = self.handle.stats.load().busy > LOADED_SHARE;
                self.sleep(
                    started + if is_loaded { (self.tick * 2.0).min(MAX_TICK) } else { self.tick },
                );
            }
        }
        self.host.shut_down(clock::now(), &mut |burst| self.socket.send(burst));
        self.websockets.send(clock::now(), self.host.tunnels());
    }

    fn receive(&mut self, inbox: &mut RecvBuffer, started: Time, batches_read: usize) -> bool {
        let read = clock::now();
        self.socket.receive(inbox, |batch| {
            self.host.prefetch_for(batch.iter().map(|(packet, _)| packet.bytes));
            // Packets that the kernel joined share a sender and a timestamp.
            for joined in batch.chunk_by(|a, b| a.1 == b.1 && a.0.from == b.0.from) {
                let waited = joined[0].1;
                self.handle.stats.waited(waited, joined.len());
                self.now = self.now.max(read - waited.min(MAX_BACKDATING));
                let is_own =
                    |&packet: &Packet<'_>| !self.pass_on.as_ref().is_some_and(|it| it(packet));
                let packets = joined.iter().map(|&(packet, _)| packet).filter(is_own);
                let are_stale = batches_read >= STALE_AFTER.0 && waited >= STALE_AFTER.1;
                let sink = &mut |burst: Burst<'_>| self.socket.send(burst);
                self.host.set_deferring(clock::now() - started >= params().defer_after);
                self.host.receive_urgent(self.now, packets, are_stale, sink);
            }
        })
    }

    /// Runs the commands that wait, or as many as fit `budget`.
    fn obey(&mut self, budget: TimeDelta) {
        for command in self.commands.try_iter().take(self.commands.len()) {
            let sink = &mut |burst: Burst<'_>| self.socket.send(burst);
            command(self.now, &mut self.host, &mut self.websockets, sink);
            if clock::now() - self.now >= budget {
                break;
            }
        }
    }

    /// Does what is due by now, or as much of it as fits `allowance`.
    fn wake(&mut self, budget: TimeDelta) {
        let due = self.now;
        while self.host.deadline() <= due && self.now - due < budget {
            self.now = clock::now();
            self.host.wake(self.now, &mut |burst| self.unsent.push(&self.socket, burst));
            self.unsent.flush(&self.socket);
            self.websockets.send(self.now, self.host.tunnels());
        }
    }

    /// Does what was deferred, or as much of it as fits `budget`. Returns whether that was all.
    fn catch_up(&mut self, budget: TimeDelta) -> bool {
        let (started, sink) = (clock::now(), &mut |burst: Burst<'_>| self.socket.send(burst));
        self.now = started;
        self.host.set_deferring(false);
        while self.now - started < budget && self.host.catch_up(self.now, sink) {
            self.now = clock::now();
        }
        self.now - started < budget
    }

    /// Accepts the clients that wait, or as many as fit the budget. A full machine then gets as long
    /// again to refuse the newcomers among the rest. Returns whether all had their handshakes.
    fn accept(&mut self) -> bool {
        let (started, sink) = (clock::now(), &mut |burst: Burst<'_>| self.socket.send(burst));
        self.now = started;
        while self.now - started < ACCEPT_BUDGET && self.host.accept(self.now, sink) {
            self.now = clock::now();
        }
        let (has_accepted_all, until) =
            (self.now - started < ACCEPT_BUDGET, self.now + ACCEPT_BUDGET);
        while !has_accepted_all && self.now < until && self.host.refuse_newcomer(self.now, sink) {
            self.now = clock::now();
        }
        self.handle.stats.accepted(self.now - started);
        has_accepted_all
    }

    /// Pauses after a tick that `took` so long, if it has been asked to.
    fn give_way(&mut self, took: TimeDelta) {
        let times = f64::from_bits(self.handle.waker.gives_way.load(Ordering::Relaxed));
        if times > 0.0 {
            std::thread::sleep(clock::duration((took * times).min(MAX_GIVING_WAY)));
        }
    }

    /// Waits until there is work, and at least until `next_turn`.
    fn sleep(&mut self, next_tick: Time) {
        let deadline = self.host.deadline().min(self.now + MAX_SLEEP);
        clock::sleep_until(next_tick);
        if deadline <= next_tick || self.websockets.has_more() {
            return;
        }
        let waker = &self.handle.waker;
        waker.asleep.store(true, Ordering::SeqCst);
        fence(Ordering::SeqCst);
        if self.commands.is_empty() && !waker.stop.load(Ordering::SeqCst) {
            let mut sources = [
                PollFd::new(&self.socket, PollFlags::IN),
                PollFd::new(&self.notified, PollFlags::IN),
                PollFd::new(&self.websockets, PollFlags::IN),
            ];
            let timeout = clock::duration(deadline - clock::now()).try_into().ok();
            // A signal only makes for an early tick.
            poll(&mut sources, timeout.as_ref()).ok();
            if !sources[1].revents().is_empty() {
                self.notified.recv(&mut [0]).ok();
            }
        }
        waker.asleep.store(false, Ordering::SeqCst);
    }
}

impl<M> Drop for Runner<M> {
    fn drop(&mut self) {
        self.handle.waker.stop.store(true, Ordering::SeqCst);
    }
}

/// A machine on its thread. Dropping it closes its connections and ends the thread.
pub struct Running<M> {
    handle: Handle<M>,
    thread: Option<JoinHandle<()>>,
}

impl<M> Running<M> {
    /// Whether the thread has ended by itself, which only a panic causes.
    pub fn has_failed(&self) -> bool {
        self.thread.as_ref().is_some_and(JoinHandle::is_finished)
    }
}

impl<M> std::ops::Deref for Running<M> {
    type Target = Handle<M>;

    fn deref(&self) -> &Handle<M> {
        &self.handle
    }
}

impl<M> Drop for Running<M> {
    fn drop(&mut self) {
        self.handle.waker.stop.store(true, Ordering::SeqCst);
        self.handle.waker.notify();
        // A panic has been printed already.
        self.thread.take().map(JoinHandle::join);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use panorelay_proto::machine::{ConnId, Event};
    use panorelay_proto::wire::{Datagram, Media};

    use super::*;

    /// It sends one packet on each connection that opens.
    struct Idle;

    impl Machine for Idle {
        fn handle(&mut self, _: Time, conn: ConnId, _: Event<'_>, net: &mut dyn Net) {
            net.send_datagram(conn, Datagram::Media(Media { padding: 1000, ..Media::empty(0) }));
        }

        fn wake(&mut self, _: Time, _: &mut dyn Net) {}

        fn deadline(&self) -> Time {
            Time::NEVER
        }
    }

    fn idle_runner() -> Runner<Idle> {
        Runner::client(
            std::net::SocketAddr::from(([127, 0, 0, 1], 1)).into(),
            Trust::loopback(),
            Idle,
        )
        .unwrap()
    }

    /// On loopback, what leaves in one system call arrives as one, as it would leave a shaper.
    #[test]
    fn a_camera_hands_the_kernel_each_packet_of_a_burst_by_itself() {
        let relay = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        // This has the socket take joined packets as they are.
        quinn_udp::UdpSocketState::new((&relay).into()).unwrap();
        relay.set_nonblocking(false).unwrap();
        let to = relay.local_addr().unwrap();
        let burst = Burst { to, local_ip: None, bytes: &[1; 3500], packet_bytes: 1000 };
        idle_runner().socket.send(burst);
        for bytes in [1000, 1000, 1000, 500] {
            assert_eq!(relay.recv(&mut [0; 4000]).unwrap(), bytes);
        }
    }

    #[test]
    fn a_flood_of_slow_commands_is_spread_over_many_ticks() {
        let (runner, ticks) = (idle_runner(), Arc::new(AtomicUsize::new(0)));
        for _ in 0..10 {
            runner
                .handle()
                .act(|_, _, _| std::thread::sleep(clock::duration(COMMAND_BUDGET)))
                .unwrap();
        }
        let counted = ticks.clone();
        let count =
            move |_, _: &mut Idle, _: &mut dyn Net| _ = counted.fetch_add(1, Ordering::SeqCst);
        let running = runner.spawn("test", count).unwrap();
        assert!(running.ask(move |_, _, _| ticks.load(Ordering::SeqCst)).unwrap() >= 3);
    }

    #[test]
    fn a_thread_that_gives_way_pauses_for_a_multiple_of_its_work() {
        let (runner, (ends, ended)) = (idle_runner(), crossbeam_channel::unbounded());
        runner.handle().give_way(2.0);
        let work = move |_, _: &mut Idle, _: &mut dyn Net| {
            let began = clock::now();
            std::thread::sleep(clock::duration(TimeDelta::ms(15)));
            ends.send((began, clock::now())).ok();
        };
        let running = runner.spawn("test", work).unwrap();
        let (_, first_end) = ended.recv().unwrap();
        running.act(|_, _, _| ()).unwrap();
        assert!(ended.recv().unwrap().0 - first_end >= TimeDelta::ms(30));
    }

    #[test]
    fn what_goes_through_a_websocket_counts_as_sent() {
        let running = idle_runner().spawn("test", |_, _, _| {}).unwrap();
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let tcp = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        tcp.set_nonblocking(true).unwrap();
        running.adopt(Pipe::new(tcp, None, &[]), ()).unwrap();
        (0..3).for_each(|_| running.ask(|_, _, _| ()).unwrap());
        assert!((1000..1300).contains(&running.stats().sent_bytes()));
    }

    #[test]
    fn a_thread_that_is_stuck_or_gone_has_stopped() {
        let running = idle_runner().spawn("test", |_, _, _| {}).unwrap();
        let (handle, before) = (Handle::clone(&running), clock::now());
        (0..2).for_each(|_| running.ask(|_, _, _| ()).unwrap());
        assert!(!handle.has_stopped(before + MAX_STALL));
        let own = handle.clone();
        assert!(running.ask(move |now, _, _| own.has_stopped(now + MAX_STALL * 2.0)).unwrap());
        drop(running);
        assert!(handle.has_stopped(before));
    }
}
