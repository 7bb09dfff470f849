//! `panorelay relay`: one node of a cluster.

mod api;
pub mod config;
mod membership;
mod secrets;

use std::cell::{Cell, RefCell};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{env, io, thread};

use anyhow::{bail, ensure};
use panorelay_media::test_clip;
use panorelay_node::http::Page;
use panorelay_node::keys::Keys;
use panorelay_node::recording::{Archive, ArchiveError, ArchiveUser, Store, StoreConfig};
use panorelay_node::relay::{Relay, Settings};
use panorelay_node::store::StoreClient;
use panorelay_node::{clock, founding, local, socket};
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::units::{Rate, TimeDelta};
use panorelay_recorder::Redundancy;
use panorelay_relay::admission::Floor;
use panorelay_relay::feed::Strategy;

use crate::catalog::{self, Folder};
use crate::failure::{Outcome, bad_input};
use crate::output::say;
use crate::signals::{ASK_EVERY, Stop};
use crate::{logging, options};

/// The files of `web/dist`, as they were when this was compiled.
const PAGE: &[(&str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/page.rs"));

const NO_CATALOG: &str = "a relay needs its cluster's catalog: give all relays the same --catalog DIR \
    if they are on one machine, or else --etcd. `panorelay catalog init` founds a new cluster there";
const UNARCHIVED: &str = "stopping while the archive lacks some of what is on this relay's disk";

/// How long it may take after both waits of a drain, within the 50 s of `deploy/panorelay.service`.
const TIME_TO_LEAVE: TimeDelta = TimeDelta::ms(9000);
/// How much of that it waits for the catalog to take its last usage: enough to give up on a silent member of etcd.
const USAGE_PATIENCE: Duration = Duration::from_secs(4);

const SOURCES: &str = "Every flag is also a variable and a key in the file: --http-port 443 is \
    PANORELAY_HTTP_PORT=443 and http-port = 443. Flags outrank variables, and those the file.";

/// Run one relay. It prints its line of the member list; SIGTERM drains it
#[derive(clap::Args)]
#[command(after_help = SOURCES)]
pub struct Args {
    /// Read settings from this TOML file
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Its number: unique in the cluster, and the same after a restart
    #[arg(long, default_value_t = 0)]
    id: u32,
    /// The address to listen on
    #[arg(long, value_name = "IP", default_value = "127.0.0.1")]
    listen: IpAddr,
    /// The address at which others reach it [default: the one it listens on]
    #[arg(long, value_name = "IP")]
    advertise: Option<IpAddr>,
    /// The address that cameras and viewers dial instead, if it is behind NAT that forwards the same ports
    #[arg(long, value_name = "IP")]
    public_address: Option<IpAddr>,
    /// The first shard's UDP port; the other shards' follow, then the recorder's. 0: as in the member list, or any
    #[arg(long, default_value_t = 4433)]
    port: u16,
    // Gains a relay that is reached through firewalls which allow only UDP 443. Off because browsers
    // then land on any shard, so that a small call is kept by several, and because the kernel can no
    // longer join the packets of other relays. Turn it on where viewers are behind such firewalls. See
    // journal/one-udp-port.md.
    /// Have all shards and the recorder share --port, such as 443. It needs Linux
    #[arg(long)]
    one_port: bool,
    /// The TCP port for the page, status and WebSockets. 0: as in the member list, or any
    #[arg(long, value_name = "PORT", default_value_t = 8080)]
    http_port: u16,
    // Lets WebSockets pass a reverse proxy, which has no figure. Off because browsers usually reach
    // a relay directly. Turn it on behind such a proxy. See journal/ingest.md.
    /// The TCP port that browsers dial instead, if a reverse proxy stands before --http-port
    #[arg(long, value_name = "PORT")]
    proxy_port: Option<u16>,
    /// Shards, each with a thread [default: one for each core]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=256))]
    threads: Option<u16>,
    /// The most that it sends, traffic to other relays included
    #[arg(long, value_name = "MBPS", default_value = "10000", value_parser = options::mbps)]
    egress_mbps: Rate,
    /// Relays that may fail together share a zone
    #[arg(long, default_value = "", hide_default_value = true)]
    zone: String,
    /// Relays that are near each other share a region. Clients stay in the region that they first
    /// dial
    #[arg(long, default_value = "", hide_default_value = true)]
    region: String,
    // Lets the relay hold recordings. Off because only the operator knows a disk that lasts, and
    // recorded calls took 2.25 times the CPU at best. Turn it on, on at least two relays, before
    // any call is to be recorded. See journal/recording-two-copies.md and journal/archive.md.
    /// Keep recordings in this folder, which no other relay may use. [default: refuse to record]
    #[arg(long, value_name = "DIR")]
    recordings: Option<PathBuf>,
    // Gains room for whatever else uses the disk, which has no figure. Off because a full relay
    // refuses frames. Turn it on if the disk is shared. No journal entry covers it.
    /// Count the disk as full once they take this much [default: all but 64 MiB of the disk]
    #[arg(long, value_name = "GB", requires = "recordings", value_parser = options::gigabytes)]
    recordings_gb: Option<u64>,
    // Gains disks that do not fill: at the target's size each gained 2.7 TB an hour for good. Off
    // because it needs a store that all relays share. Turn it on if recordings would outgrow the
    // relays' disks. See journal/archive.md.
    /// Move finished stretches of recordings to s3://BUCKET/PREFIX, gs://, az:// or a shared folder.
    /// Give all relays the same [default: keep them on the relays for good]
    #[arg(long, value_name = "URL")]
    archive: Option<String>,
    // Lets relays drop what a share or a named endpoint holds; the space gained was not measured
    // apart from that of `archive`. Off because no relay can see whose host the server is, and a
    // wrong word loses recordings with that one machine. Turn it on once you know that it is apart.
    // See journal/bugs/archive-on-a-relays-host.md.
    /// Say that the archive's server shares no machine with any relay, not even as the host of a
    /// container or virtual machine. Only a cloud provider's own bucket is relied on without this
    #[arg(long, requires = "archive")]
    archive_is_apart: bool,
    // Lets relays drop what such an archive holds; the space gained was not measured apart from
    // that of `archive`. Off because that disk is then the only copy: losing it once lost all 270
    // saved frames. Turn it on if all relays share that disk anyway. See
    // journal/bugs/archive-on-one-relays-disk.md.
    /// Rely on a shared archive although it is on this machine's own disk, as when all relays
    /// share that disk anyway, or although some relays do not use it
    #[arg(long, requires = "archive")]
    trust_archive_disk: bool,
    /// How many relays keep each recorded frame: 3, or 2 to save disk. Give all relays the same
    #[arg(long, value_name = "N", default_value = "3", value_parser = redundancy)]
    copies: Redundancy,
    // Lets the judge check that no frame was called saved before its sync; its cost was not
    // measured. Off because anyone can read the list. Turn it on only for `bench`. See
    // journal/at-scale.md.
    /// List each frame in this file as it is synced, and serve that to anyone: evidence for `bench`
    #[arg(long, value_name = "FILE", hide = true)]
    sync_log: Option<PathBuf>,
    /// Where the links that the API hands out lead. Give all relays the same, such as a name that
    /// stands for several of them [default: this relay]
    #[arg(long, value_name = "URL", value_parser = api::links_url)]
    links_url: Option<String>,
    /// Serve the page from this folder, in place of the built-in one
    #[arg(long, value_name = "DIR")]
    web: Option<PathBuf>,
    /// How long to wait after SIGTERM for cameras and viewers to leave, and then again for
    /// recordings to be replicated and archived
    #[arg(long, value_name = "SECONDS", default_value = "20", value_parser = options::seconds)]
    drain_s: TimeDelta,
    /// What is kept for every viewer before newcomers are refused, with any one relay or zone lost: low (the
    /// viewport at the low level) or base. Give all relays the same
    #[arg(long, default_value = "low", value_parser = options::word::<Floor>)]
    floor: Floor,
    // The baselines gain only a comparison, and are off because they lose: see `baseline` in
    // experiment.rs for the figures. `bench --baseline` turns them on. See
    // journal/ways-into-a-tile.md.
    /// Feed viewers as a benchmark's baseline does: keyframe or sphere
    #[arg(long, hide = true, default_value = "chain", value_parser = options::word::<Strategy>)]
    strategy: Strategy,
    // Gains a relay that cannot outlive the command that started it, which has no figure. Off
    // because a service has no standard input, and would end at once. Only the commands that start
    // relays as their children turn it on. No journal entry covers it.
    /// Obey a local cluster's supervisor on standard input, and end when it does
    #[arg(long, hide = true)]
    supervised: bool,
    #[command(flatten)]
    membership: membership::Args,
    #[command(flatten)]
    secrets: secrets::Args,
    #[command(flatten)]
    webhook: crate::webhook::WebhookArgs,
    #[command(flatten)]
    pub logs: logging::Args,
}

fn redundancy(copies: &str) -> Result<Redundancy, &'static str> {
    match copies {
        "2" => Ok(Redundancy::Two),
        "3" => Ok(Redundancy::Three),
        _ => Err("it must be 2 or 3"),
    }
}

/// Where a relay without recordings keeps what must outlast a restart.
fn state_folder() -> Option<PathBuf> {
    let named = |name| env::var_os(name).map(PathBuf::from).filter(|it| it.is_absolute());
    let own = named("XDG_STATE_HOME").or(named("HOME").map(|it| it.join(".local/state")));
    named("STATE_DIRECTORY").or(own.map(|it| it.join("panorelay")))
}

impl Args {
    fn settings(&self, stop: &Stop) -> anyhow::Result<Settings> {
        let host = self.advertise.unwrap_or(self.listen);
        if host.is_unspecified() {
            return Err(bad_input(format!("others cannot dial {host}: give --advertise")));
        }
        if self.public_address.is_some_and(|it| it.is_unspecified()) {
            return Err(bad_input("--public-address must be one that viewers can dial"));
        }
        let listed = self.membership.listed(RelayId(self.id))?;
        let (ports, recorder_port) = self.ports(listed.as_ref())?;
        let member = Member::new(RelayId(self.id), host, ports, self.egress_mbps);
        let listed_http = listed.and_then(|member| member.web).filter(|_| self.http_port == 0);
        let keys = self.secrets.keys(self.listen)?;
        if !self.membership.store.is_given() {
            return Err(bad_input(NO_CATALOG));
        }
        if let (None, Some(folder)) = (&self.archive, &self.recordings) {
            Archive::ensure_not_needed(folder).map_err(bad_input)?;
        }
        let store = self.recordings.as_deref().map(|folder| self.store(folder)).transpose()?;
        let identity = self.secrets.identity(self.certificate_file().as_deref())?;
        let (catalog, catalog::Admitted { ids, known_relays }) =
            self.catalog(keys.clone(), stop)?;
        let store = store.map(|store| store.in_cluster(ids.iter().copied().collect()));
        Ok(Settings {
            member: Member {
                cluster: ids.iter().map(u64::to_string).collect(),
                zone: self.zone.clone(),
                region: self.region.clone(),
                recorder_port,
                public_host: self.public_address,
                proxy_port: self.proxy_port,
                ..member
            },
            listen: self.listen,
            http_port: listed_http.map_or(self.http_port, |web| web.http_port),
            identity,
            name: self.secrets.name.clone(),
            trust: self.secrets.roots.trust()?,
            keys,
            strategy: self.strategy,
            floor: self.floor,
            page: self.page()?,
            grouping: None,
            sync_log: self.sync_log.clone(),
            redundancy: self.copies,
            catalog: Some(catalog),
            store,
            decisions: self.decisions_file()?,
            is_first_start: known_relays.is_some_and(|it| !it.contains(&RelayId(self.id))),
            archive: self.archive.as_deref().map(|location| self.archive(location)).transpose()?,
        })
    }

    /// The catalog, once it is safe to start on what the relay has kept, and the ids of its cluster.
    fn catalog(
        &self,
        keys: Option<Arc<Keys>>,
        stop: &Stop,
    ) -> anyhow::Result<(StoreClient, catalog::Admitted)> {
        let stamp = self.lasting_path("cluster", ".json")?;
        if let Some((stamp, file)) = stamp.as_ref().zip(self.lasting_path("decisions", ".json")?)
            && let Err(error) = founding::supply_decisions(stamp, &file)
        {
            tracing::warn!(file = %file.display(), %error, "this folder will count as a new disk");
        }
        let folder = match &self.recordings {
            Some(path) => Folder::Recordings(path, RelayId(self.id)),
            None => Folder::State(stamp),
        };
        let location = &self.membership.store;
        let (relays, trust) =
            (self.membership.last_known(self.recordings.as_deref()), self.secrets.roots.trust()?);
        let peers = keys.map(|keys| catalog::Peers { relays, keys, trust });
        catalog::admit(&folder, location, location.open(self.supervised)?, peers, stop)
    }

    /// Where a self-signed certificate is kept. On loopback it is needed only beside recordings,
    /// since clients there need not pin it.
    fn certificate_file(&self) -> Option<PathBuf> {
        if let Some(folder) = &self.recordings {
            return Some(folder.join("self-signed.pem"));
        }
        let file = state_folder()?.join(format!("self-signed-{}.pem", self.id));
        (!self.listen.to_canonical().is_loopback()).then_some(file)
    }

    /// Where the guides' decisions are kept, if not among recordings. Without keys they keep nobody out.
    fn decisions_file(&self) -> io::Result<Option<PathBuf>> {
        if self.secrets.keys.is_none() || self.recordings.is_some() {
            return Ok(None);
        }
        let file = self.lasting_path("decisions", ".json")?;
        if file.is_none() {
            tracing::warn!(
                "locks and removals cannot be saved: set STATE_DIRECTORY or --recordings"
            );
        }
        Ok(file)
    }

    /// A path among the recordings, or else in the state folder.
    fn lasting_path(&self, stem: &str, extension: &str) -> io::Result<Option<PathBuf>> {
        if let Some(folder) = &self.recordings {
            return Ok(Some(folder.join(format!("{stem}{extension}"))));
        }
        let Some(keys) = &self.secrets.keys else { return Ok(None) };
        let name = format!("{stem}-{}-{}{extension}", self.id, options::cluster_tag(keys)?);
        Ok(state_folder().map(|folder| folder.join(name)))
    }

    /// Opens the archive. One that is down must not keep a relay from serving calls, but one that
    /// refuses access is a mistake in the configuration.
    fn archive(&self, location: &str) -> anyhow::Result<Archive> {
        let blame = |error| bad_input(format!("cannot archive to {location}: {error}"));
        let user = ArchiveUser {
            relay: RelayId(self.id),
            recordings: self.recordings.clone(),
            trusts_folder: self.trust_archive_disk,
            says_apart: self.archive_is_apart,
        };
        let archive = Archive::open(location).map_err(blame)?.used_by(user)?;
        match archive.probe() {
            Ok(()) => {}
            Err(ArchiveError::Unreachable(why)) => {
                tracing::error!("cannot reach {location}: {why}")
            }
            Err(error) => return Err(blame(error)),
        }
        Ok(archive)
    }

    fn store(&self, folder: &Path) -> anyhow::Result<Store> {
        let (limit_bytes, sync_log) = (self.recordings_gb, self.sync_log.clone());
        Store::open(&StoreConfig { directory: folder.into(), limit_bytes, sync_log })
            .map_err(|error| bad_input(format!("cannot record in {}: {error}", folder.display())))
    }

    /// The shards' ports, and the recorder's.
    fn ports(&self, listed: Option<&Member>) -> anyhow::Result<(Vec<u16>, u16)> {
        let cores = thread::available_parallelism().map_or(1, |cores| cores.get());
        let shards = self.threads.unwrap_or(cores.min(Member::MAX_SHARDS) as u16);
        let ports = match (self.port, listed) {
            (0, Some(listed)) => Some((listed.ports.clone(), listed.recorder_port)),
            (0, None) if self.one_port => return Err(bad_input("--one-port needs a --port")),
            (port, _) if self.one_port => Some((vec![port; shards.into()], port)),
            (0, None) => Some((vec![0; shards.into()], 0)),
            (first, _) => first.checked_add(shards).map(|last| ((first..last).collect(), last)),
        };
        ports.ok_or_else(|| bad_input("--port leaves no room for a port for each shard"))
    }

    fn page(&self) -> anyhow::Result<Page> {
        let mut page = match &self.web {
            Some(folder) => Page::load(folder)
                .map_err(|error| bad_input(format!("{}: {error}", folder.display())))?,
            None => Page::embedded(PAGE),
        };
        for (prefix, codec) in [("avc1", "h264"), ("av01", "av1")] {
            let clip = move || Some(test_clip(codec.parse().ok()?).ok()?.to_string().into());
            page.generate(format!("clip-{prefix}.json"), clip);
        }
        Ok(page)
    }
}

pub fn run(args: Args) -> Outcome {
    let stop = Stop::listen()?;
    panorelay_node::private::new_files();
    let mut settings = args.settings(&stop)?;
    if let Some(folder) = &args.recordings {
        panorelay_node::private::folder(folder);
    }
    args.secrets.follow(&settings)?;
    let (calls, exports) =
        (args.lasting_path("calls", ".jsonl")?, args.lasting_path("mp4-exports", "")?);
    let (usage, reporter) = (args.lasting_path("usage", ".d")?, Arc::new(OnceLock::new()));
    let (files, roots) = (api::Files { calls, exports, usage }, &args.secrets.roots);
    let api = api::prepare(
        &mut settings,
        files,
        reporter.clone(),
        roots,
        args.links_url.clone(),
        args.webhook.load()?,
    )?;
    let relay = Relay::start(settings, api)?;
    let report_last =
        |patience| reporter.get().map(|it| relay.runtime().block_on(it.finish(patience)));
    let member = relay.control().member();
    let leave = args.membership.join(&relay, args.recordings.as_deref())?;
    let must_flush = Arc::new(AtomicBool::new(false));
    if args.supervised {
        let must_flush = must_flush.clone();
        thread::spawn(move || obey_supervisor(&must_flush));
    }
    say!("{}", serde_json::to_string(&member)?);
    tracing::info!(id = args.id, host = %member.host, ports = ?member.ports, "relay started");

    while !stop.is_asked() {
        ensure!(!relay.has_failed(), "a shard has failed");
        relay.control().follow_certificate();
        if must_flush.load(Ordering::Relaxed) {
            report_last(Duration::ZERO);
            ensure!(wait_until(|| relay.flush_archive(), args.drain_s), "{UNARCHIVED}");
            drop(leave);
            relay.stop_for_exit();
            return Ok(ExitCode::SUCCESS);
        }
        thread::sleep(ASK_EVERY);
    }
    tracing::info!("draining; a second signal ends the relay at once");
    end_within(args.drain_s * 2.0 + TIME_TO_LEAVE);
    relay.control().drain();
    let is_drained = wait_until(|| relay.is_drained(), args.drain_s);
    // Frames of cameras that have moved keep coming, so once is enough for the archive to be level.
    let is_archived = Cell::new(false);
    let handover = RefCell::new(None);
    let is_safe = || {
        is_archived.set(is_archived.get() || relay.flush_archive());
        handover.replace(args.recordings.as_ref().and_then(|_| relay.hand_over()));
        is_archived.get() && handover.borrow().as_ref().is_none_or(|it| it.is_over)
    };
    wait_until(is_safe, args.drain_s);
    let handover = handover.into_inner();
    if handover.as_ref().is_some_and(|it| !it.is_over) {
        tracing::warn!("stopping while recorded frames are short of replicas");
    }
    let stranded = match handover.as_ref().filter(|it| !it.may_have_more).map(|it| &it.stranded[..])
    {
        Some([]) => None,
        Some([take]) => Some(format!("all of {take}")),
        Some([take, more @ ..]) => Some(format!("all of {take}, or of {} more takes", more.len())),
        None => args.recordings.as_ref().map(|_| "its recordings".into()),
    };
    if handover.is_some_and(|it| !it.is_released) {
        tracing::warn!("the catalog still counts on this relay's disk");
    }
    if !is_archived.get() {
        tracing::warn!("{UNARCHIVED}");
    }
    report_last(USAGE_PATIENCE);
    leave();
    relay.stop_for_exit();
    if let Some(what) = stranded {
        bail!(
            "no relay that stays is known to have {what}: keep this relay's disk, and start it again"
        );
    }
    if is_drained {
        tracing::info!("drained");
    } else {
        tracing::warn!("stopped before everyone had left");
    }
    Ok(ExitCode::SUCCESS)
}

/// Ends the process with a failure if it still runs after `limit`. A disk that hangs holds up every
/// orderly way out.
fn end_within(limit: TimeDelta) {
    thread::spawn(move || {
        thread::sleep(clock::duration(limit));
        tracing::error!("cannot stop in order, as when a disk hangs");
        std::process::exit(1);
    });
}

/// Returns whether `is_done` came true within `timeout`.
fn wait_until(is_done: impl Fn() -> bool, timeout: TimeDelta) -> bool {
    let deadline = clock::now() + timeout;
    while !is_done() {
        if clock::now() > deadline {
            return false;
        }
        thread::sleep(ASK_EVERY);
    }
    true
}

fn obey_supervisor(must_flush: &AtomicBool) {
    for order in io::stdin().lines().map_while(Result::ok) {
        must_flush.fetch_or(order == local::FLUSH, Ordering::Relaxed);
        socket::isolate(order == local::ISOLATE);
    }
    std::process::exit(0);
}
