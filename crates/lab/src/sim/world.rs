//! Every host of a run, and the order in which they are stepped.

use std::sync::Arc;

use panorelay_catalog::Status;
use panorelay_proto::member::Member;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use rayon::prelude::*;

use super::archive::{Archive, ArchiveAudit};
use super::client::{Client, SharedLink};
use super::faults::InjectedFault;
use super::mailboxes::Mailboxes;
use super::options::{Options, STEP, Sabotage};
use super::reader::{EarlyRead, Reader};
use super::regions::Regions;
use super::relay::Relay;
use super::store::Store;
use crate::actor::{CameraActor, ViewerActor};
use crate::history::{ByteSeries, CameraLog, Run, Struck, ViewerLog};
use crate::link::{Bottleneck, Link};
use crate::population::{ClientId, Population, stream};
use crate::source::Payload;

/// The longest that clients run without hearing from relays. Longer gains nothing, and keeps more
/// packets in memory.
const MAX_WINDOW: TimeDelta = TimeDelta::ms(40);

/// The relays, cameras and viewers of one run.
pub struct World<'a> {
    pub(super) population: &'a Population,
    pub(super) options: &'a Options,
    /// The relays have run up to here. Cameras and viewers are up to half a window ahead.
    pub(super) now: Time,
    pub(super) relays: Vec<Relay>,
    pub(super) cameras: Vec<Client<CameraActor>>,
    pub(super) viewers: Vec<Client<ViewerActor>>,
    pub(super) readers: Vec<Client<Reader>>,
    pub(super) early_reads: Vec<EarlyRead>,
    pub(super) faults: Vec<Struck>,
    shared_links: Vec<SharedLink>,
    pub(super) archive: Option<Archive>,
    pub(super) store: Store,
    pub(super) catalog: Status,
    pub(super) failed_reads: u64,
    post: Mailboxes,
    /// The shortest round trip of any camera or viewer.
    pub(super) window: TimeDelta,
}

impl<'a> World<'a> {
    /// The world at the start of a run.
    pub fn new(population: &'a Population, options: &'a Options) -> Self {
        let cluster = &population.scenario.cluster;
        let relay = |index| Relay::new(&population.scenario, index, options);
        let mut relays: Vec<_> = (0..cluster.relays).map(relay).collect();
        let members: Arc<[Member]> = relays.iter().map(|relay| relay.member.clone()).collect();
        relays.iter_mut().for_each(|relay| relay.set_members(&members));
        let camera = |call| camera_client(population, options, &members, call);
        let viewer = |viewer| viewer_client(population, options, &members, viewer);
        let (cameras, uplinks): (Vec<_>, Vec<_>) =
            (0..population.calls.len()).into_par_iter().map(camera).unzip();
        let (viewers, links): (Vec<_>, Vec<_>) =
            (0..population.viewers.len()).into_par_iter().map(viewer).unzip();
        let window = uplinks.into_iter().chain(links).fold(MAX_WINDOW, TimeDelta::min);
        // Each call may be read back.
        let faults = options.injected_faults.iter();
        let early_reads = faults.filter(|it| matches!(it.1, InjectedFault::Read { .. })).count();
        let clients = 2 * cameras.len() + viewers.len() + early_reads;
        let post =
            Mailboxes::new(cluster, clients, stream(population.scenario.seed, "zones", 0).u64(..));
        let (now, readers, faults) = (Time(0), Vec::new(), Vec::new());
        let shared_link = |(index, viewers): (usize, &Vec<usize>)| SharedLink {
            bottleneck: Bottleneck::new(&population.shared_link(index)),
            viewers: viewers.clone(),
        };
        let shared_links = population.shared_links.iter().enumerate().map(shared_link).collect();
        let archive = options.archive.as_ref().map(|archive| {
            let lies = options.sabotage == Some(Sabotage::ArchiveLies);
            Archive::new(
                archive.faults.clone(),
                lies,
                stream(population.scenario.seed, "archive", 0),
            )
        });
        Self {
            archive,
            store: Store::new(
                &population.scenario,
                options.sabotage == Some(Sabotage::StaleListings),
            ),
            catalog: Status::default(),
            failed_reads: 0,
            population,
            options,
            now,
            relays,
            cameras,
            viewers,
            readers,
            early_reads: Vec::new(),
            faults,
            shared_links,
            post,
            window,
        }
    }

    /// The member list.
    pub fn members(&self) -> Arc<[Member]> {
        self.relays.iter().filter(|relay| relay.listed).map(|relay| relay.member.clone()).collect()
    }

    /// Puts a relay on the member list, or takes it off, and tells every relay the list.
    pub fn list(&mut self, relay: usize, listed: bool) {
        self.relays[relay].listed = listed;
        let members = self.members();
        self.relays.iter_mut().for_each(|relay| relay.set_members(&members));
    }

    /// Runs one window, or less if `stop` comes first.
    ///
    /// Cameras and viewers hear only from relays, so they can safely run half a round trip ahead
    /// of them. What they send from then on needs another half to arrive, so the relays can then
    /// run a whole one, in steps of the delay between two relays.
    pub fn advance(&mut self, stop: Time) {
        let (post, one_way) = (&self.post, TimeDelta(self.window.0 / 2));
        let (now, horizon) = (self.now, self.now + one_way);
        for link in &mut self.shared_links {
            link.run(now, &mut self.viewers, post);
        }
        rayon::join(
            || self.cameras.par_iter_mut().for_each(|camera| camera.run(now, horizon, post)),
            || self.viewers.par_iter_mut().for_each(|viewer| viewer.run(now, horizon, post)),
        );
        self.readers.par_iter_mut().for_each(|reader| reader.run(now, horizon, post));
        while self.now < stop && self.now + STEP <= horizon + one_way {
            let now = self.now;
            self.relays.par_iter_mut().for_each(|relay| relay.step(now, post));
            if let Some(archive) = &mut self.archive {
                archive.step(now, &mut self.relays);
            }
            self.store.step(now, &mut self.relays);
            self.now += STEP;
        }
    }

    /// What happened.
    pub fn into_history(self, cameras: Vec<CameraLog>) -> History {
        let mut run = Run::new(self.population, "sim");
        run.cameras = cameras;
        run.faults = self.faults;
        let mut between_relays = ByteSeries::default();
        self.relays.iter().for_each(|relay| between_relays.merge(&relay.to_relays));
        run.between_relays = Some(between_relays);
        run.between_zones = Some(self.post.between_zones().clone());
        let (warm, end) = (run.scenario.warm(), run.scenario.end());
        History {
            run,
            early_reads: self.early_reads,
            failed_reads: self.failed_reads,
            catalog: self.catalog,
            archive: self.archive.map(|archive| archive.audit).unwrap_or_default(),
            viewers: self.viewers.into_par_iter().map(|viewer| viewer.host.machine.log).collect(),
            egress: self.relays.iter().map(|relay| relay.egress.rate(warm, end - warm)).collect(),
        }
    }
}

/// A call's first camera behind its uplink, and the shortest RTT of that.
fn camera_client(
    population: &Population,
    options: &Options,
    members: &Arc<[Member]>,
    call: usize,
) -> (Client<CameraActor>, TimeDelta) {
    let actor = camera(population, options, members, call, TakeId(1), population.calls[call].start);
    let link = at_least_a_step(population.uplink(call));
    let (host, directions) =
        (population.scenario.cluster.relays + call, [link.backward(), link.forward()]);
    (
        Client::new(host, actor, directions, population.outage(ClientId::Camera(call))),
        link.min_rtt(),
    )
}

/// A viewer behind its link, and the shortest RTT of that.
fn viewer_client(
    population: &Population,
    options: &Options,
    members: &Arc<[Member]>,
    viewer: usize,
) -> (Client<ViewerActor>, TimeDelta) {
    let cluster = &population.scenario.cluster;
    let host = cluster.relays + population.calls.len() + viewer;
    let near = Regions::of(cluster).near(host, members);
    let mut config = ViewerActor::config(population, viewer, &near);
    if options.sabotage == Some(Sabotage::NoStandby) {
        config.standby = false;
        config.entries.truncate(1);
    }
    let mut actor = ViewerActor::new(population, viewer, config, options.max_drift);
    actor.stale = (options.sabotage == Some(Sabotage::StaleTile)).then(Vec::new);
    let link = at_least_a_step(population.link(viewer));
    let directions = [link.forward(), link.backward()];
    let outage = population.outage(ClientId::Viewer(viewer));
    let mut client = Client::new(host, actor, directions, outage);
    client.host.endpoint.dials_tcp = population.cohort(viewer).transport.is_tcp();
    (client, link.min_rtt())
}

/// Raises a link's RTT to one step, the shortest that the simulator can represent.
fn at_least_a_step(mut link: Link) -> Link {
    for (_, rtt) in &mut link.reroutes {
        *rtt = STEP.max(*rtt);
    }
    Link { rtt: link.rtt.max(STEP), ..link }
}

/// A camera that begins a take at `start`.
pub fn camera(
    population: &Population,
    options: &Options,
    members: &Arc<[Member]>,
    call: usize,
    take: TakeId,
    start: Time,
) -> CameraActor {
    let source = CameraActor::source(population, call, take, options.structure, Payload::Hollow)
        .expect("hollow units are read from no file");
    let cluster = &population.scenario.cluster;
    let near = Regions::of(cluster).near(cluster.relays + call, members);
    let config = CameraActor::config(population, call, &source, &near);
    CameraActor::new(population, call, start, source, config, options.max_drift)
}

/// What a run leaves for the judge.
pub struct History {
    /// The cameras and the faults.
    pub run: Run,
    /// Every viewer.
    pub viewers: Vec<ViewerLog>,
    /// The reads that began in mid-run.
    pub early_reads: Vec<EarlyRead>,
    /// How many of the reads after the run failed aloud.
    pub failed_reads: u64,
    /// The state of the catalog just before those reads.
    pub catalog: Status,
    /// What became of the archive.
    pub archive: ArchiveAudit,
    /// Each relay's mean egress after the warm-up, headers included.
    pub egress: Vec<Rate>,
}
