//! Viewers whose transport is a WebSocket. TCP runs in the kernel, so they run on the wall clock behind a
//! [`Gateway`]. Each group has one thread for its viewers and one for their links.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;
use std::{io, thread};

use mio::{Events, Poll, Token};
use panorelay_client::viewer;
use panorelay_node::clock;
use panorelay_node::http::{Client, Entry};
use panorelay_node::tls::Trust;
use panorelay_proto::machine::Machine;
use panorelay_proto::member::{Endpoint, Member};
use panorelay_proto::units::{Time, TimeDelta};

use super::Program;
use super::options::{Options, Relays};
use super::part::Part;
use super::run_state::RunState;
use super::websocket::{Dialer, WebSockets};
use crate::actor::{Clock, ViewerActor};
use crate::gateway::Gateway;
use crate::histogram::Histogram;
use crate::link::{Bottleneck, Dropped};
use crate::population::Population;

/// A group's threads keep up with this many viewers on fast links.
const GROUP_VIEWERS: usize = 30;
/// How long after the end the viewers get to leave, and the longest that a thread sleeps.
const CLOSE_TIME: TimeDelta = TimeDelta::ms(100);
const WITNESS_TIMEOUT: Duration = Duration::from_secs(10);

/// A viewer's place in its group, when a packet for it met the link, and how long that queued.
type Shaped = (usize, Time, Result<TimeDelta, Dropped>);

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
    let mut groups = vec![Vec::new(); viewers.len().div_ceil(GROUP_VIEWERS).min(cores.div_ceil(3))];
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
        let (sender, shaped) = mpsc::channel();
        thread::scope(|scope| {
            let viewers =
                scope.spawn(|| self.gateway.inside(move || self.watch(run_state, &shaped)));
            let lateness = self.carry(run_state, &sender)?;
            let mut part =
                viewers.join().map_err(|_| io::Error::other("a viewer has failed"))??;
            part.lateness.merge(&lateness);
            Ok(part)
        })
    }

    /// The run's time, until it is over.
    fn now(&self, run_state: &RunState) -> Option<Time> {
        let end = self.population.scenario.end() + CLOSE_TIME;
        Some(run_state.now()).filter(|&now| now < end && !run_state.is_abandoned())
    }

    fn carry(&self, run_state: &RunState, shaped: &Sender<Shaped>) -> io::Result<Histogram> {
        let links = Vec::from_iter(self.viewers.iter().map(|&it| self.population.link(it)));
        let mut bottlenecks = BTreeMap::new();
        let share = |client: usize, now, bytes| {
            let link = self.population.viewers[self.viewers[client]].shared_link?;
            let new = || Bottleneck::new(&self.population.shared_link(link));
            Some(bottlenecks.entry(link).or_insert_with(new).admit(now, bytes))
        };
        let on_shaped = |client, at, fate| _ = shaped.send((client, at, fate));
        self.gateway.run(&links, share, || self.now(run_state), on_shaped)
    }

    fn actor(&self, viewer: usize) -> ViewerActor {
        let config = ViewerActor::config(self.population, viewer, &self.members);
        let config = viewer::Config { token: self.token.clone(), ..config };
        ViewerActor::new(self.population, viewer, config, Clock::CRYSTAL_DRIFT)
    }

    fn watch(&self, run_state: &RunState, shaped: &Receiver<Shaped>) -> io::Result<Part> {
        let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(1024));
        let tls = Arc::new(panorelay_node::http::client_tls(self.trust.clone()));
        let dialer = Dialer { entries: &self.entries, tls, registry: poll.registry().try_clone()? };
        let client = |(place, &viewer)| {
            let net = WebSockets::new(&dialer, self.gateway.address(place), Token(place));
            (self.actor(viewer), net, Time(0))
        };
        // Each has the time of the one entry of `alarms` that is not stale.
        let mut clients = Vec::from_iter(self.viewers.iter().enumerate().map(client));
        let mut alarms = BinaryHeap::from_iter((0..clients.len()).map(|it| Reverse((Time(0), it))));
        let (mut part, mut due, mut busy) = (Part::default(), Vec::new(), TimeDelta::ZERO);
        while let Some(started) = self.now(run_state) {
            due.extend(events.iter().map(|event| (event.token().0, true)));
            while let Some(&Reverse((at, place))) = alarms.peek().filter(|it| it.0.0 <= started) {
                alarms.pop();
                if clients[place].2 == at {
                    part.lateness.record(started - at);
                    clients[place].2 = Time::NEVER;
                    due.push((place, false));
                }
            }
            for (place, has_news) in due.drain(..) {
                let ((actor, net, alarm), now) = (&mut clients[place], run_state.now());
                let edge = actor.edge();
                if has_news {
                    net.receive(now, actor);
                }
                if actor.deadline() <= now {
                    actor.wake(now, net);
                }
                net.flush();
                if actor.edge() != edge {
                    run_state.note_edge(actor.log.viewer(), actor.edge());
                }
                if actor.deadline() < *alarm {
                    *alarm = actor.deadline();
                    alarms.push(Reverse((*alarm, place)));
                }
            }
            shaped.try_iter().for_each(|(place, at, fate)| clients[place].0.log.shaped(at, fate));
            let (next, now) = (alarms.peek().map_or(Time::NEVER, |it| it.0.0), run_state.now());
            busy += now - started;
            // A signal only ends the wait early.
            _ = poll.poll(&mut events, Some(clock::duration(next.min(now + CLOSE_TIME) - now)));
        }
        part.viewers.extend(clients.into_iter().map(|(actor, ..)| actor.log));
        Ok(Part { load: busy / (run_state.now() - Time(0)), ..part })
    }
}
