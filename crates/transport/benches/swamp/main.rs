//! Whether the homes of a large call keep up with their camera, through a rush of joins and a zone's death.
//!
//! Usage: `cargo bench --bench swamp -- [RELAYS [VIEWERS [SEAT_CHANGES_A_SECOND [DIAL_INTERVAL_MS]]]]`.
//! The camera and the relays that it may choose are real, each on a thread and a socket of loopback. The other relays
//! are scripts on real connections. No viewer is served, but a home shakes hands with its share of new standbys.
//! It needs about four cores.

mod edge;

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use panorelay_client::camera::{self, Camera};
use panorelay_proto::access::Open;
use panorelay_proto::call::{CallName, Homes};
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::recording::RecordMode;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Track, Unit, UnitId};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::{placement, sample};
use panorelay_relay::Shard;
use panorelay_relay::admission::Floor;
use panorelay_transport::clock;
use panorelay_transport::runner::{Runner, Running};
use panorelay_transport::socket::Socket;
use panorelay_transport::tls::{Identity, Trust};
use panorelay_transport::transport::{Config, Host};

use self::edge::{Edge, Seen};

const ZONES: u32 = 3;
/// So many of the call's best relays are real, as a camera is offered no more.
const CANDIDATES: usize = 8;
/// The time within which all viewers who have lost a relay dial another.
const STANDBY_RUSH: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
struct Options {
    relays: u32,
    viewers: u32,
    seat_changes: u32,
    dial_interval: TimeDelta,
}

fn call() -> CallName {
    "event".parse().unwrap()
}

fn take() -> Take {
    Take {
        base_rate: Rate::mbps(0.1),
        level_rates: [0.2, 0.3, 0.6].map(Rate::mbps),
        ..sample::take()
    }
}

fn unit(take: &Take, track: Track, frame: Frame, captured: Time) -> Arc<Unit> {
    let rate = track.tile().map_or(take.base_rate, |(_, level)| take.tile_rate(level));
    let bytes = vec![frame as u8; rate.bytes_in(take.frame_interval())].into();
    let parent = sample::unit(track, frame).header.parent;
    Arc::new(Unit::seal(take.id, UnitId { track, frame }, parent, captured, bytes))
}

/// Viewers who shake hands and say nothing.
struct Standbys;

impl Machine for Standbys {
    fn handle(&mut self, _: Time, _: ConnId, _: Event<'_>, _: &mut dyn Net) {}

    fn wake(&mut self, _: Time, _: &mut dyn Net) {}

    fn deadline(&self) -> Time {
        Time::NEVER
    }
}

struct Cluster {
    options: Options,
    members: Arc<[Member]>,
    shards: Vec<(RelayId, Running<Shard>)>,
    edges: Vec<(RelayId, Running<Edge>)>,
    standbys: Running<Standbys>,
    _camera: Running<Camera>,
    /// Every pair of homes that the camera has had.
    homes: Arc<Mutex<Vec<Homes>>>,
    seen: Arc<Mutex<Seen>>,
}

impl Cluster {
    fn start(options: Options) -> Self {
        let bind = |_| Socket::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let sockets = Vec::from_iter((0..options.relays).map(bind));
        let addresses = Vec::from_iter(sockets.iter().map(|it| it.address().unwrap()));
        let member = |(id, address): (u32, &SocketAddr)| Member {
            zone: (id % ZONES).to_string(),
            ..Member::new(RelayId(id), address.ip(), vec![address.port()], Rate::mbps(1e4))
        };
        let members: Arc<[_]> = (0..).zip(&addresses).map(member).collect();
        let best = placement::rank(&call(), &members, CANDIDATES);
        let config = Config::server(Identity::self_signed(), Trust::loopback());
        let (real, scripted): (Vec<_>, Vec<_>) =
            members.iter().zip(sockets).partition(|(member, _)| best.contains(member));
        let start_shard = |(member, socket): (&Member, _)| {
            let mut host = Host::new(&config, shard(member.clone(), members.clone()));
            host.set_relays(addresses.iter().copied());
            let runner = Runner::new(socket, host, TimeDelta::ms(2)).unwrap();
            (member.id, runner.spawn(&format!("shard-{}", member.id), |_, _, _| {}).unwrap())
        };
        let shards = real.into_iter().map(start_shard).collect();
        let entry = best[0].endpoint(0).address;
        let homes = Arc::default();
        let camera = start_camera(entry, Arc::clone(&homes));

        // Threads inherit this, so the scripts leave the cores to the homes and the camera.
        rustix::process::nice(5).unwrap();
        let seen = Arc::default();
        let start_edge = |(member, socket): (&Member, _)| {
            let edge = Edge::new(member.id.0 as usize, members.clone(), options, Arc::clone(&seen));
            let runner = Runner::new(socket, Host::new(&config, edge), TimeDelta::ZERO).unwrap();
            (member.id, runner.spawn("edge", |_, _, _| {}).unwrap())
        };
        let edges = scripted.into_iter().map(start_edge).collect();
        let standbys = Runner::client(entry.into(), Trust::loopback(), Standbys).unwrap();
        let standbys = standbys.spawn("standbys", |_, _, _| {}).unwrap();
        Self { options, members, shards, edges, standbys, _camera: camera, homes, seen }
    }

    fn homes(&self) -> Homes {
        self.homes.lock().unwrap().last().expect("the camera has found a home").clone()
    }

    fn tell_edges(&self, action: impl Fn(Time, &mut Edge, &mut dyn Net) + Clone + Send + 'static) {
        self.edges.iter().for_each(|(_, edge)| edge.act(action.clone()).unwrap());
    }

    /// Stops the threads of the ingest's zone where they are, and has the others take over.
    fn lose_zone(&self) {
        fn stop<M: Machine>(relays: &[(RelayId, Running<M>)], zone: u32) {
            for (_, relay) in relays.iter().filter(|(id, _)| id.0 % ZONES == zone) {
                relay.act(|_, _, _| std::thread::sleep(Duration::MAX)).unwrap();
            }
        }
        let zone = self.homes().ingest.0 % ZONES;
        stop(&self.shards, zone);
        stop(&self.edges, zone);
        self.tell_edges(|_, edge, _| edge.take_over());
        std::thread::sleep(Duration::from_millis(200));
        let dials = self.options.viewers / self.options.relays;
        for _ in 0..dials {
            for home in self.homes().relays().filter(|it| it.0 % ZONES != zone) {
                let address = self.members[home.0 as usize].endpoint(0).address;
                self.standbys.act(move |_, _, net| _ = net.dial(address)).unwrap();
            }
            std::thread::sleep(STANDBY_RUSH / dials);
        }
    }

    /// Runs one part of the story for so many seconds, and prints what came of it.
    fn phase(&self, name: &str, seconds: f64, story: impl FnOnce()) {
        let totals =
            || self.shards.iter().map(|(_, it)| (it.stats().busy(), it.stats().waits_us()));
        let (began, before) = (clock::now(), Vec::from_iter(totals()));
        let changes = self.homes.lock().unwrap().len();
        *self.seen.lock().unwrap() = Seen::default();
        story();
        clock::sleep_until(began + TimeDelta::secs(seconds));
        let (mut busiest, mut longest_us) = (TimeDelta::ZERO, 0);
        for ((busy, waits), (was_busy, earlier)) in totals().zip(before) {
            let new = waits.iter().filter(|&(us, count)| earlier.get(us) != Some(count));
            longest_us = new.fold(longest_us, |longest, (&us, _)| longest.max(us));
            busiest = busiest.max(busy - was_busy);
        }
        let Seen { mut delays, last_linked } = std::mem::take(&mut *self.seen.lock().unwrap());
        delays.sort_unstable();
        let delay_ms = |percent: usize| {
            delays
                .get(delays.len().saturating_sub(1) * percent / 100)
                .map_or(f64::NAN, |it| it.as_ms())
        };
        println!(
            "{name:12} {} changes of homes; the base is late by {:.0}, {:.0} at p99, {:.0} ms at most; \
             packets wait up to {} ms; busy for {:.0} ms; all linked after {:.0} ms",
            self.homes.lock().unwrap().len() - changes,
            delay_ms(50),
            delay_ms(99),
            delay_ms(100),
            longest_us / 1000,
            busiest.as_ms(),
            last_linked.map_or(0.0, |at| (at - began).as_ms()),
        );
    }
}

fn shard(member: Member, members: Arc<[Member]>) -> Shard {
    let (authority, strategy, floor) = (Arc::new(Open), Default::default(), Floor::Base);
    let config = panorelay_relay::Config { member, shard: 0, authority, strategy, floor, seed: 1 };
    let mut shard = Shard::new(clock::now(), config);
    shard.set_members(clock::now(), members);
    shard
}

/// A camera that films until the process ends, and notes its homes.
fn start_camera(entry: SocketAddr, homes: Arc<Mutex<Vec<Homes>>>) -> Running<Camera> {
    let (token, secret, record, stream) =
        (String::new(), Default::default(), RecordMode::Off, None);
    let config = camera::Config {
        entries: vec![entry],
        call: call(),
        token,
        take: take(),
        secret,
        record,
        stream,
    };
    let camera = Camera::new(clock::now(), config);
    let note_homes = move |_, camera: &mut Camera, _: &mut dyn Net| {
        for output in camera.outputs() {
            if let camera::Output::Homes { ingest, second } = output {
                let (replaces, camera, ended, epoch) = Default::default();
                let new = Homes {
                    take: take(),
                    epoch,
                    ingest,
                    second,
                    record,
                    stream,
                    ended,
                    replaces,
                    camera,
                };
                homes.lock().unwrap().push(new);
            }
        }
    };
    let runner = Runner::client(entry.into(), Trust::loopback(), camera).unwrap();
    let running = runner.spawn("camera", note_homes).unwrap();
    let (handle, take, began) = ((*running).clone(), take(), clock::now());
    std::thread::spawn(move || {
        for frame in 0.. {
            clock::sleep_until(began + take.frame_interval() * f64::from(frame));
            let units =
                Vec::from_iter(take.tracks().map(|it| unit(&take, it, frame, clock::now())));
            handle.act(|now, camera, _| camera.push(now, units)).unwrap();
        }
    });
    running
}

fn main() {
    let mut numbers = std::env::args().filter_map(|it| it.parse::<u32>().ok());
    let [relays, viewers, seat_changes, dial_ms] =
        [270, 100_000, 30_000, 4].map(|usual| numbers.next().unwrap_or(usual));
    let dial_interval = TimeDelta::ms(dial_ms.into());
    let cluster = Cluster::start(Options { relays, viewers, seat_changes, dial_interval });
    std::thread::sleep(Duration::from_secs(2));
    let homes = cluster.homes();
    cluster.phase("Links", 3.0, || {
        cluster.tell_edges(move |now, it, net| it.learn(now, homes.clone(), net))
    });
    cluster.phase("Joins", 6.0, || cluster.tell_edges(|_, edge, _| edge.is_rushed = true));
    cluster.phase("Rest", 2.0, || cluster.tell_edges(|_, edge, _| edge.is_rushed = false));
    cluster.phase("A zone dies", 4.0, || cluster.lose_zone());
    // The threads of the dead zone would never end.
    std::process::exit(0);
}
