//! Viewers whose transport is a WebSocket, over the kernel's own TCP behind a [`Gateway`].
//!
//! Each group has one thread. As in `client`, a viewer runs on its link's time, and is polled about once
//! in a round trip. The kernel answers a segment while it is being handed over, so each answer is given that
//! moment of the link's time too. Only the timers of the viewer's TCP go by the wall clock.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use panorelay_client::viewer;
use panorelay_node::http::{Client, Entry};
use panorelay_node::tls::Trust;
use panorelay_proto::machine::Machine;
use panorelay_proto::member::{Endpoint, Member};
use panorelay_proto::units::{Time, TimeDelta};

use super::client::MARGIN;
use super::event_queue::{EventQueue, PendingPacket};
use super::options::{Options, Relays};
use super::part::Part;
use super::run_state::{Program, RunState};
use super::websocket::{Dialer, WebSockets};
use super::wheel::{TICK, Wheel};
use super::worker::{CLOSE_TIME, LONGEST_REST, NICENESS};
use super::worker_clients::ASSEMBLE_ONE_IN;
use crate::actor::{Clock, ViewerActor};
use crate::gateway::{Gateway, Side, payload_bytes};
use crate::link::{Bottleneck, LinkDirection, Shaper};
use crate::population::Population;

/// A group's thread keeps up with this many viewers on fast links.
const GROUP_VIEWERS: usize = 30;
const WITNESS_TIMEOUT: Duration = Duration::from_secs(10);

/// Opens a gateway for each group. Viewers that share a link stay together.
pub(super) fn start_tcp_viewers<'a>(
    population: &'a Population,
    options: &Options,
    members: &[Member],
) -> io::Result<Vec<Program<'a>>> {
    let is_ours = |&it: &usize| population.cohort(it).transport.is_tcp();
    let viewers = Vec::from_iter((0..population.viewers.len()).filter(is_ours));
    if viewers.is_empty() {
        return Ok(Vec::new());
    } else if !members.iter().all(|it| it.host.is_loopback() && it.host.is_ipv4()) {
        let limit = "viewers by WebSocket need relays on this machine's loopback";
        return Err(io::Error::new(io::ErrorKind::InvalidInput, limit));
    }
    panorelay_node::http::allow_all_files();
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let threads = options.threads.unwrap_or(cores.div_ceil(2)).min(Gateway::MAX);
    let mut groups = vec![Vec::new(); viewers.len().div_ceil(GROUP_VIEWERS).min(threads)];
    for (dealt, viewer) in viewers.into_iter().enumerate() {
        let group = population.viewers[viewer].shared_link.unwrap_or(dealt) % groups.len();
        groups[group].push(viewer);
    }
    let (trust, token) = match &options.relays {
        Relays::Local { .. } => (Trust::loopback(), String::new()),
        Relays::Running { trust, token, .. } => (trust.clone(), token.clone()),
    };
    let entries = entries(&options.relays, members)?;
    let start = |(number, viewers)| {
        let (members, trust, token) = (members.to_vec(), trust.clone(), token.clone());
        let group = Group {
            population,
            viewers,
            gateway: Gateway::open(number)?,
            members,
            entries: entries.clone(),
            trust,
            token,
        };
        Ok(Box::new(move |run_state: &RunState| group.run(run_state)) as Program)
    };
    groups.into_iter().enumerate().map(start).collect()
}

/// Shards whose HTTP ports are known.
fn entries(relays: &Relays, members: &[Member]) -> io::Result<Vec<Endpoint>> {
    let Relays::Running { witnesses, trust, token, .. } = relays else {
        let shards = members.iter().flat_map(|it| (0..it.ports.len()).map(|nth| it.endpoint(nth)));
        return Ok(shards.collect());
    };
    let need = "viewers by WebSocket need the HTTP address of a running relay: give --witness";
    let witness = witnesses.first().ok_or(io::Error::new(io::ErrorKind::InvalidInput, need))?;
    let client = Client { trust: trust.clone(), token: token.clone(), timeout: WITNESS_TIMEOUT };
    Ok(serde_json::from_str::<Entry>(&client.get_blocking(*witness, "/entry")?)?.endpoints)
}

struct Group<'a> {
    population: &'a Population,
    viewers: Vec<usize>,
    gateway: Gateway,
    members: Vec<Member>,
    entries: Vec<Endpoint>,
    trust: Trust,
    token: String,
}

impl Group<'_> {
    fn run(&self, run_state: &RunState) -> io::Result<Part> {
        let tls = Arc::new(panorelay_node::http::client_tls(self.trust.clone()));
        let dialer = Dialer { entries: &self.entries, tls };
        self.gateway.inside(|| {
            rustix::process::nice(NICENESS).ok();
            let viewers =
                Vec::from_iter((0..self.viewers.len()).map(|it| self.viewer(it, &dialer)));
            let queue = EventQueue::new(viewers.iter().map(|it| it.delay + it.batch_delay));
            let (bottlenecks, outbox, part) = Default::default();
            Thread { group: self, run_state, viewers, queue, bottlenecks, outbox, part }.run()
        })
    }

    fn viewer<'a>(&self, place: usize, dialer: &'a Dialer<'a>) -> Viewer<'a> {
        let viewer = self.viewers[place];
        let config = ViewerActor::config(self.population, viewer, &self.members);
        let config = viewer::Config { token: self.token.clone(), ..config };
        let mut actor = ViewerActor::new(self.population, viewer, config, Clock::CRYSTAL_DRIFT);
        if !viewer.is_multiple_of(ASSEMBLE_ONE_IN) {
            actor.discard_payloads();
        }
        let link = self.population.link(viewer);
        let delay = link.min_rtt() * 0.5;
        Viewer {
            actor,
            net: WebSockets::new(dialer, self.gateway.address(place)),
            inbound: Shaper::new(link.forward()),
            outbound: link.backward(),
            delay,
            batch_delay: (delay - MARGIN).max(TimeDelta::ZERO),
            now: Time(0),
            earliest_wake: Time(0),
        }
    }
}

/// A group while it runs. Its viewers are known by their places in it.
struct Thread<'a> {
    group: &'a Group<'a>,
    run_state: &'a RunState,
    viewers: Vec<Viewer<'a>>,
    queue: EventQueue,
    bottlenecks: BTreeMap<usize, Bottleneck>,
    /// Packets for the relays, each with the time at which its link delivers it.
    outbox: Wheel<Vec<(Time, Vec<u8>)>>,
    part: Part,
}

impl Thread<'_> {
    fn run(mut self) -> io::Result<Part> {
        let (run_state, end) = (self.run_state, self.group.population.scenario.end() + CLOSE_TIME);
        let mut busy = TimeDelta::ZERO;
        run_state.sleep_until(Time(0));
        while run_state.now() < end && !run_state.is_abandoned() {
            let started = run_state.now();
            self.send_due()?;
            let heard = self.listen()?;
            let has_more = self.poll_viewers(heard)?;
            busy += run_state.now() - started;
            if !has_more {
                run_state.sleep_until(started + TICK * 2.0);
            }
        }
        self.part.viewers.extend(self.viewers.into_iter().map(|viewer| viewer.actor.log));
        Ok(Part { load: busy / (run_state.now() - Time(0)), ..self.part })
    }

    fn send_due(&mut self) -> io::Result<()> {
        let mut packets = Vec::new();
        self.outbox.advance(self.run_state.now(), |bucket| packets.append(bucket));
        for (due, packet) in packets {
            self.group.gateway.deliver(Side::Relays, &packet)?;
            self.part.on_sent(due, self.run_state.now());
        }
        Ok(())
    }

    /// Takes in all that the relays have sent, and returns until when that is.
    fn listen(&mut self) -> io::Result<Time> {
        let Group { population, viewers, gateway, .. } = self.group;
        let (sent, from) = (self.run_state.now(), SocketAddr::from((Ipv4Addr::LOCALHOST, 0)));
        while let Some((place, bytes)) = gateway.receive(Side::Relays)? {
            let shared = viewers.get(place).and_then(|&it| population.viewers[it].shared_link);
            let leaves = shared.map(|link| {
                let new = || Bottleneck::new(&population.shared_link(link));
                self.bottlenecks.entry(link).or_insert_with(new).admit(sent, payload_bytes(&bytes))
            });
            self.queue.post(place, PendingPacket { sent, from, bytes, leaves });
        }
        Ok(sent)
    }

    /// Polls viewers until none is due or it is time to send again, and says whether there may be more.
    fn poll_viewers(&mut self, heard: Time) -> io::Result<bool> {
        let until = self.run_state.now() + TICK;
        while let Some(place) = self.queue.next(heard) {
            let edge = self.viewers[place].actor.edge();
            self.poll(place, heard)?;
            let Viewer { actor, .. } = &self.viewers[place];
            if actor.edge() != edge {
                self.run_state.note_edge(actor.log.viewer(), actor.edge());
            }
            if self.run_state.now() >= until {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Runs a viewer as far as is safe, given all that the relays sent before `heard`.
    fn poll(&mut self, place: usize, heard: Time) -> io::Result<()> {
        let viewer = &mut self.viewers[place];
        viewer.actor.prefetch();
        self.queue.packets(place).drain(..).for_each(|packet| viewer.offer(packet));
        let (until, batch_delay) = (heard + viewer.delay, viewer.batch_delay);
        while self.viewers[place].deadline() <= until {
            if self.viewers[place].step(&self.group.gateway)? {
                self.collect(place, heard)?;
            }
        }
        let next = self.viewers[place].deadline().min(heard + LONGEST_REST);
        self.queue.book(place, next + batch_delay);
        Ok(())
    }

    /// Puts what the viewers' sockets have sent on their links.
    fn collect(&mut self, polled: usize, heard: Time) -> io::Result<()> {
        while let Some((place, packet)) = self.group.gateway.receive(Side::Clients)? {
            let Some(viewer) = self.viewers.get_mut(place) else { continue };
            if place != polled {
                // A timer of its TCP has fired, and it may long have been idle.
                viewer.now = viewer.now.max((heard - viewer.delay).min(viewer.deadline()));
            }
            if let Ok(due) = viewer.outbound.send(viewer.now, payload_bytes(&packet)) {
                self.outbox.at(due).push((due, packet));
            }
        }
        Ok(())
    }
}

/// One viewer of a group, with its link.
struct Viewer<'a> {
    actor: ViewerActor,
    net: WebSockets<'a>,
    inbound: Shaper<Vec<u8>>,
    outbound: LinkDirection,
    /// The link's least one-way delay.
    delay: TimeDelta,
    /// How long pending work may wait, to be batched with more.
    batch_delay: TimeDelta,
    /// The link's time that it has been run to.
    now: Time,
    /// A viewer that is still due after a wake waits until then, so that time always advances.
    earliest_wake: Time,
}

impl Viewer<'_> {
    fn offer(&mut self, PendingPacket { sent, bytes, leaves, .. }: PendingPacket) {
        let leaves = leaves.unwrap_or_else(|| self.inbound.link.admit(sent, payload_bytes(&bytes)));
        let wait = leaves.and_then(|at| self.inbound.carry(at, bytes).map(|_| at - sent));
        self.actor.log.shaped(sent, wait);
    }

    fn deadline(&self) -> Time {
        self.actor.deadline().max(self.earliest_wake).min(self.inbound.deadline())
    }

    /// Lives through its next packet or timer, and says whether its sockets may have sent anything.
    fn step(&mut self, gateway: &Gateway) -> io::Result<bool> {
        self.now = self.now.max(self.deadline());
        let packet = self.inbound.pop(self.now);
        if let Some((_, packet)) = &packet {
            gateway.deliver(Side::Clients, packet)?;
            self.net.receive(self.now, packet, &mut self.actor);
        } else {
            self.actor.wake(self.now, &mut self.net);
            self.earliest_wake = self.now + TICK;
        }
        Ok(self.net.flush() || packet.is_some())
    }
}
