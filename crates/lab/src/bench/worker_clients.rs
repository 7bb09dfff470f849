//! Divides a driver's cameras and viewers among its threads.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::SystemTime;

use panorelay_client::{camera, viewer};
use panorelay_node::socket::Socket;
use panorelay_node::tls::Trust;
use panorelay_node::transport::Config;
use panorelay_proto::member::Member;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::Time;

use super::client::{Actor, ShapedClient};
use super::distributed::Slice;
use super::options::{Options, Relays};
use super::outbox::Outbox;
use crate::actor::{CameraActor, Clock, ViewerActor};
use crate::link::{Bottleneck, Dropped};
use crate::population::Population;
use crate::source::Payload;

/// One thread keeps up with this many viewers on thin links, their handshakes included.
const THREAD_VIEWERS: usize = 1000;
/// One thread keeps up with this many viewers on the fastest links. Waking more threads only costs CPU.
const THREAD_FAST_VIEWERS: usize = 75;
/// Every viewer checks each unit's checksum as its bytes come. One in so many assembles the unit too,
/// as a player does, and the history then gets a checksum of its own.
pub(super) const ASSEMBLE_ONE_IN: usize = 20;
/// The packet of a report from a thin link is seldom larger.
const REPORT_BYTES: usize = 127;

/// One thread's clients, and the socket that they share. A client's tag is its index.
pub(super) struct WorkerClients {
    pub outbox: Outbox,
    pub clients: Vec<ShapedClient>,
    pub shared: SharedLinks,
}

/// The bottlenecks that one thread's viewers share.
#[derive(Default)]
pub(super) struct SharedLinks {
    /// Each bottleneck, with the time of the last packet that entered it.
    bottlenecks: Vec<(Bottleneck, Time)>,
    /// By tag, the bottleneck that a client is behind.
    of_client: Vec<Option<usize>>,
}

impl SharedLinks {
    /// When a packet for a client leaves its bottleneck, if that is shared. Packets must be given
    /// as they are read, because clients are polled in another order.
    pub fn admit(&mut self, tag: usize, sent: Time, bytes: usize) -> Option<Result<Time, Dropped>> {
        let (bottleneck, latest) = &mut self.bottlenecks[(*self.of_client.get(tag)?)?];
        *latest = sent.max(*latest);
        Some(bottleneck.admit(*latest, bytes))
    }
}

/// Deals cameras and then viewers round-robin to the drivers, and this driver's to its threads.
/// Viewers that share a link stay together.
pub(super) fn deal(
    population: &Population,
    options: &Options,
    members: &[Member],
    slice: Slice,
) -> io::Result<Vec<WorkerClients>> {
    let (trust, token, take, shards) = match &options.relays {
        Relays::Local { .. } => {
            let shards = members.iter().map(|member| member.ports.len()).sum();
            (Trust::loopback(), String::new(), TakeId(1), shards)
        }
        // An external cluster may remember these calls from an earlier run.
        Relays::Running { trust, token, .. } => {
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            (trust.clone(), token.clone(), TakeId(now.as_millis() as u64), 0)
        }
    };
    let cameras = (slice.index..population.calls.len()).step_by(slice.of).map(|call| {
        let source =
            CameraActor::source(population, call, take, options.structure, Payload::Random)?;
        let config = CameraActor::config(population, call, &source, members);
        let config = camera::Config { token: token.clone(), ..config };
        let start = population.calls[call].start;
        let actor = CameraActor::new(population, call, start, source, config, Clock::CRYSTAL_DRIFT);
        Ok((Actor::Camera(actor.into()), population.uplink(call), None))
    });
    let cameras = cameras.collect::<io::Result<Vec<_>>>()?.into_iter();
    let first_on_link = |viewer: usize| {
        population.viewers[viewer]
            .shared_link
            .map_or(viewer, |link| population.shared_links[link][0])
    };
    let is_ours = |&viewer: &usize| {
        options.viewer_command.is_none()
            && !population.cohort(viewer).transport.is_tcp()
            && first_on_link(viewer) % slice.of == slice.index
    };
    let viewers: Vec<_> = (0..population.viewers.len()).filter(is_ours).collect();
    let viewers = viewers.into_iter().map(|viewer| {
        let config = ViewerActor::config(population, viewer, members);
        let config = viewer::Config { token: token.clone(), ..config };
        let mut actor = ViewerActor::new(population, viewer, config, Clock::CRYSTAL_DRIFT);
        if viewer % ASSEMBLE_ONE_IN != 0 {
            actor.discard_payloads();
        }
        (Actor::Viewer(actor), population.link(viewer), population.viewers[viewer].shared_link)
    });

    let camera_count = cameras.len();
    let threads =
        options.threads.unwrap_or_else(|| usual_threads(shards, camera_count, viewers.len()));
    // A thread with a camera wakes far more often, so a few cameras get threads of their own.
    let reserved = if camera_count * 4 <= threads { camera_count } else { 0 };
    let relay = members[0].endpoint(0).address;
    let joins = options.relays.take_joined_packets(population);
    let group = |thread| {
        Ok(WorkerClients {
            outbox: Outbox::new(socket(thread, relay)?, joins),
            clients: Vec::new(),
            shared: SharedLinks::default(),
        })
    };
    let mut groups = (0..threads).map(group).collect::<io::Result<Vec<_>>>()?;
    let quic = Config::client(trust).padded_to(if joins { REPORT_BYTES } else { 0 });
    let mut bottlenecks = BTreeMap::new();
    for (dealt, (actor, link, shared_link)) in cameras.chain(viewers).enumerate() {
        let first = if dealt < camera_count { 0 } else { reserved };
        let thread = first + shared_link.map_or(dealt, |link| link / slice.of) % (threads - first);
        let WorkerClients { clients, shared, .. } = &mut groups[thread];
        shared.of_client.push(shared_link.map(|link| {
            *bottlenecks.entry(link).or_insert_with(|| {
                shared.bottlenecks.push((Bottleneck::new(&population.shared_link(link)), Time(0)));
                shared.bottlenecks.len() - 1
            })
        }));
        clients.push(ShapedClient::new(actor, &link, &quic, clients.len() as u32));
    }
    groups.retain(|group| !group.clients.is_empty());
    Ok(groups)
}

/// The default number of threads: as many as are needed, up to the cores that the shards leave. Shards
/// are seldom all busy, so that is at least half of the cores, and up to two thirds for a crowd. More threads than needed
/// only get in the shards' way.
fn usual_threads(shards: usize, cameras: usize, viewers: usize) -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let for_crowd = viewers.div_ceil(THREAD_VIEWERS).min(cores * 2 / 3);
    let needed = cameras + viewers.div_ceil(THREAD_FAST_VIEWERS);
    cores.saturating_sub(shards).max(cores.div_ceil(2)).max(for_crowd).min(needed.max(1))
}

/// On loopback each thread has an address of its own, because a relay limits the handshakes that
/// it takes from one.
fn socket(thread: usize, relay: SocketAddr) -> io::Result<Socket> {
    match relay.ip() {
        IpAddr::V4(ip) if ip.is_loopback() => {
            Socket::bind((Ipv4Addr::new(127, 1, 0, 1 + (thread % 250) as u8), 0).into())
        }
        _ => Socket::towards(relay),
    }
}
