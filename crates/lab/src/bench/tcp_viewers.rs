//! Viewers whose transport is a WebSocket. TCP runs in the kernel, so they run on the wall clock behind a
//! [`Gateway`]. Each group has one thread, for its viewers and their links. As by QUIC, a viewer is told
//! the time at which the link delivers each packet, and not that at which the thread gets round to it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use panorelay_client::viewer;
use panorelay_node::http::{Client, Entry};
use panorelay_node::tls::Trust;
use panorelay_proto::machine::Machine;
use panorelay_proto::member::{Endpoint, Member};
use panorelay_proto::units::{Time, TimeDelta};

use super::options::{Options, Relays};
use super::part::Part;
use super::run_state::{Program, RunState};
use super::websocket::{Dialer, WebSockets};
use crate::actor::{Clock, ViewerActor};
use crate::gateway::Gateway;
use crate::link::Bottleneck;
use crate::population::Population;

/// A group's thread keeps up with this many viewers on fast links.
const GROUP_VIEWERS: usize = 30;
/// How long after the end the viewers get to leave, and the longest that a thread sleeps.
const CLOSE_TIME: TimeDelta = TimeDelta::ms(100);
const WITNESS_TIMEOUT: Duration = Duration::from_secs(10);
/// A thread wakes no more often, so that it serves several packets each time.
const TICK: TimeDelta = TimeDelta(250);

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
    let mut groups = vec![Vec::new(); viewers.len().div_ceil(GROUP_VIEWERS).min(cores.div_ceil(2))];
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
        run_state.sleep_until(Time(0));
        self.gateway.inside(|| self.watch(run_state))
    }

    /// The run's time, until it is over.
    fn now(&self, run_state: &RunState) -> Option<Time> {
        let end = self.population.scenario.end() + CLOSE_TIME;
        Some(run_state.now()).filter(|&now| now < end && !run_state.is_abandoned())
    }

    fn actor(&self, viewer: usize) -> ViewerActor {
        let config = ViewerActor::config(self.population, viewer, &self.members);
        let config = viewer::Config { token: self.token.clone(), ..config };
        ViewerActor::new(self.population, viewer, config, Clock::CRYSTAL_DRIFT)
    }

    fn watch(&self, run_state: &RunState) -> io::Result<Part> {
        let tls = Arc::new(panorelay_node::http::client_tls(self.trust.clone()));
        let dialer = Dialer { entries: &self.entries, tls };
        let client = |(place, &viewer)| Viewer {
            actor: self.actor(viewer),
            net: WebSockets::new(&dialer, self.gateway.address(place)),
            alarm: Time(0),
        };
        let mut viewers = Vec::from_iter(self.viewers.iter().enumerate().map(client));
        let mut alarms = BinaryHeap::from_iter((0..viewers.len()).map(|it| Reverse((Time(0), it))));
        let links = Vec::from_iter(self.viewers.iter().map(|&it| self.population.link(it)));
        let (mut traffic, mut bottlenecks) = (self.gateway.traffic(&links), BTreeMap::new());
        let (mut part, mut busy) = (Part::default(), TimeDelta::ZERO);
        while let Some(now) = self.now(run_state) {
            let share = |place: usize, bytes| {
                let link = self.population.viewers[self.viewers[place]].shared_link?;
                let new = || Bottleneck::new(&self.population.shared_link(link));
                Some(bottlenecks.entry(link).or_insert_with(new).admit(now, bytes))
            };
            traffic
                .take_in(now, share, |place, fate| viewers[place].actor.log.shaped(now, fate))?;
            let next = loop {
                let Reverse((alarm, place)) = *alarms.peek().unwrap_or(&Reverse((Time::NEVER, 0)));
                let at = alarm.min(traffic.deadline());
                if at > now {
                    break at;
                }
                part.lateness.record(run_state.now() - at);
                let event = if at == alarm {
                    alarms.pop();
                    (viewers[place].alarm == at).then_some((place, None))
                } else {
                    traffic.hand_over()?.map(|(place, packet)| (place, Some(packet)))
                };
                let Some((place, packet)) = event else { continue };
                let alarm = viewers[place].step(at, packet.as_deref(), run_state);
                alarms.extend(alarm.map(|at| Reverse((at, place))));
            };
            busy += run_state.now() - now;
            run_state.sleep_until(now + TICK);
            if next > now + TICK {
                self.gateway.wait(next.min(now + CLOSE_TIME) - run_state.now());
            }
        }
        part.viewers.extend(viewers.into_iter().map(|viewer| viewer.actor.log));
        Ok(Part { load: busy / (run_state.now() - Time(0)), ..part })
    }
}

/// One viewer of a group.
struct Viewer<'a> {
    actor: ViewerActor,
    net: WebSockets<'a>,
    /// The time of its one alarm that is not stale.
    alarm: Time,
}

impl Viewer<'_> {
    /// Takes in a packet that its socket has just been given, or else its alarm. Returns any new alarm.
    fn step(&mut self, now: Time, packet: Option<&[u8]>, run_state: &RunState) -> Option<Time> {
        let Self { actor, net, alarm } = self;
        let edge = actor.edge();
        match packet {
            Some(packet) => net.receive(now, packet, actor),
            None => *alarm = Time::NEVER,
        }
        if actor.deadline() <= now {
            actor.wake(now, net);
        }
        net.flush();
        if actor.edge() != edge {
            run_state.note_edge(actor.log.viewer(), actor.edge());
        }
        let deadline = actor.deadline().max(now + TICK);
        (deadline < *alarm).then_some(deadline).inspect(|&at| *alarm = at)
    }
}
