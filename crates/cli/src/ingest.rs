//! `panorelay ingest`: takes cameras' RTMP, SRT and WHIP, and publishes each stream as a call.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use panorelay_ingest::{Config, Ingest, Ports, Saving, Tiling};
use panorelay_media::Optics;
use panorelay_node::keys::{Keys, READ_EVERY};
use panorelay_node::socket::entries::{Entries, HostPort};
use panorelay_node::tls::{Fingerprint, Identity};
use panorelay_node::{clock, clock_poll, pins, vital};
use panorelay_proto::units::TimeDelta;
use panorelay_server::{Directory, IngestAddress, IngestLink, StatusAddress, host};
use tokio::runtime::Builder;
use tokio::sync::oneshot;

use crate::catalog::Location;
use crate::catalog::{self, Folder};
use crate::failure::{Outcome, bad_input, report};
use crate::logging;
use crate::options::{self, Roots};
use crate::output::say;
use crate::publish::SpoolArgs;
use crate::signals::{ASK_EVERY, Stop};

/// How long a drain waits for cameras that have gone or fallen silent.
const SILENT_DRAIN: TimeDelta = TimeDelta::secs(20.0);

/// Take RTMP, RTMPS, SRT and WHIP from cameras, and publish each stream as a call. SIGTERM drains it
#[derive(clap::Args)]
pub struct Args {
    /// The address to listen on
    #[arg(long, value_name = "IP", default_value = "127.0.0.1")]
    listen: IpAddr,
    /// The address at which relays and other ingests reach its HTTP port [default: the one it listens on]
    #[arg(long, value_name = "IP")]
    advertise: Option<IpAddr>,
    /// The name in DNS that the API gives to cameras. Ingests with the same name are a pool [default: its address]
    #[arg(long, value_parser = options::host_name)]
    name: Option<String>,
    /// The TCP port for health, status and metrics. 0: any
    #[arg(long, value_name = "PORT", default_value_t = 8081)]
    http_port: u16,
    /// The cluster's keys, which check stream keys. Edits take effect at once
    #[arg(long, value_name = "FILE", env = "PANORELAY_KEYS")]
    keys: PathBuf,
    /// The certificate chain for RTMPS and WHIP, as PEM. A renewal takes effect at once [default: a
    /// self-signed one]
    #[arg(long, value_name = "FILE")]
    certificate: Option<PathBuf>,
    /// The certificate's private key, as PEM [default: in the certificate's file]
    #[arg(long, value_name = "FILE", requires = "certificate")]
    certificate_key: Option<PathBuf>,
    /// How long calls may go on after SIGTERM, before their cameras are cut off to reconnect elsewhere,
    /// which loses what they capture meanwhile [default: until they end]
    #[arg(long, value_name = "SECONDS", value_parser = options::seconds)]
    drain_s: Option<TimeDelta>,
    /// The UDP address of any relay. Give several, with commas, in case one is down
    #[arg(long, value_name = "HOST:PORT", env = "PANORELAY_RELAY", value_delimiter = ',')]
    #[arg(required = true)]
    relay: Vec<HostPort>,
    /// Trust the relays' self-signed certificates with these SHA-256 hashes
    #[arg(long, value_name = "HASH", env = "PANORELAY_PIN", value_delimiter = ',')]
    pin: Vec<Fingerprint>,
    #[command(flatten)]
    roots: Roots,
    #[command(flatten)]
    store: Location,
    #[command(flatten)]
    cameras: Cameras,
    #[command(flatten)]
    spool: SpoolArgs,
    #[command(flatten)]
    pub logs: logging::Args,
}

/// The flags for incoming cameras, which `ingest` and `serve` share.
#[derive(clap::Args)]
#[command(next_help_heading = "Cameras")]
pub struct Cameras {
    /// The TCP port for RTMP, and for WHIP by HTTP. 0: any
    #[arg(long, value_name = "PORT", default_value_t = 1935)]
    rtmp_port: u16,
    /// The TCP port for RTMPS, and for WHIP by HTTPS. 0: any
    #[arg(long, value_name = "PORT", default_value_t = 1936)]
    rtmps_port: u16,
    /// The UDP port for SRT, and for WHIP's media. 0: any
    #[arg(long, value_name = "PORT", default_value_t = 9000)]
    srt_port: u16,
    /// How many cores all calls together may keep busy. With 0, an ingest only passes cameras on to its pool [default: all]
    #[arg(long)]
    cores: Option<u16>,
    /// The most pixels around the horizon [default: the camera's, if the cores allow]
    #[arg(long, value_name = "PIXELS", value_parser = clap::value_parser!(u16).range(768..))]
    width: Option<u16>,
    // Gains a steady size, and so no new take in mid-call; the gain was not measured. Off because a
    // slow machine then falls behind: at 8K, 32 cores sent 28 frames/s of 30. Turn it on to
    // measure, or if size matters more than delay. See journal/picture-ladder.md.
    /// Never lower a running call's size, even if the machine cannot keep up
    #[arg(long)]
    keep_size: bool,
    // Gains a sphere from a camera that does not stitch; its quality and cost were not measured.
    // Off because a picture does not tell its lenses' angle. Turn it on for such a camera. See
    // journal/ingest.md.
    /// Stitch pictures that look like dual fisheye: each lens sees this much [default: warn of them]
    #[arg(long, value_name = "DEGREES", value_parser = options::lens_fov)]
    fisheye_fov: Option<f32>,
    /// What pictures are that do not say, such as a Theta's of 16:9 [default: spheres if they are 2:1,
    /// and otherwise refused]
    #[arg(long, value_name = "PROJECTION")]
    input_projection: Option<options::InputProjection>,
}

impl Cameras {
    pub fn ports(&self, http: Option<u16>) -> Ports {
        Ports { rtmp: self.rtmp_port, rtmps: self.rtmps_port, srt: self.srt_port, http }
    }

    pub fn tiling(&self) -> Tiling {
        let all = thread::available_parallelism().map_or(1, |cores| cores.get());
        Tiling {
            cores: self.cores.map_or(all as f64, f64::from),
            max_width: self.width.map_or(usize::MAX, usize::from),
            keep_size: self.keep_size,
            optics: Optics {
                fisheye_fov_deg: self.fisheye_fov,
                is_equirectangular: self.input_projection.is_some(),
            },
        }
    }
}

impl Args {
    fn identity(&self) -> anyhow::Result<Option<Identity>> {
        let load = |chain| Identity::load(chain, self.certificate_key.as_deref().unwrap_or(chain));
        self.certificate.as_deref().map(load).transpose().map_err(bad_input)
    }

    /// The cluster's calls, if a catalog is named.
    fn directory(
        &self,
        keys: &Arc<Keys>,
        saving: &Saving,
        stop: &Stop,
    ) -> anyhow::Result<Option<Arc<Directory>>> {
        if !self.store.is_given() {
            return Ok(None);
        }
        if self.address().is_unspecified() {
            return Err(bad_input(format!("relays cannot dial {}: give --advertise", self.listen)));
        }
        let tag = options::cluster_tag(&self.keys)?;
        let file = saving.spool.as_ref().map(|it| it.folder().join(format!("calls-{tag}.jsonl")));
        let stamp = file.as_ref().map(|it| it.with_file_name(format!("cluster-{tag}.json")));
        let store = self.store.open(false)?;
        let (store, _) = catalog::admit(&Folder::State(stamp), &self.store, store, None, stop)?;
        Ok(Some(Arc::new(Directory::open(store, keys.clone(), file)?.in_cluster(None))))
    }

    fn address(&self) -> IpAddr {
        self.advertise.unwrap_or(self.listen)
    }

    fn host(&self) -> String {
        self.name.clone().unwrap_or_else(|| host(self.address()))
    }

    /// Has the ingest take part in the API, until what this returns is called.
    fn join_api(
        &self,
        directory: Arc<Directory>,
        ingest: &Arc<Ingest>,
        identity: Identity,
        (entries, trust): (Entries, panorelay_node::tls::Trust),
    ) -> std::io::Result<impl FnOnce() + use<>> {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let public = IngestAddress::new(self.host(), ingest);
        let link = IngestLink::new(directory.clone(), ingest, public);
        let address = ingest.ports().http.map(|port| SocketAddr::new(self.address(), port));
        let status = move || {
            Some(StatusAddress { address: address?, pin: identity.fingerprint().to_string() })
        };
        directory.clone().share_handshakes(ingest, Some(trust.clone()));
        let entered = runtime.enter();
        tokio::spawn(directory.clone().ask_entries(entries, trust.clone()));
        vital::task("relay list", directory.clone().learn_relays());
        let (listed, secrets) = (directory.clone(), (directory.keys(), trust.clone()));
        let reports =
            panorelay_server::report_cameras(Arc::downgrade(ingest), secrets, move || {
                listed.relays()
            });
        vital::task("camera reports", reports);
        let duty = panorelay_server::Duty::always();
        vital::task("other catalogs", directory.clone().watch_rivals(trust.clone(), duty));
        vital::task("peers' calls", directory.clone().follow_relays(trust));
        vital::task("calls", directory.follow());
        let (link, (stop, stopped)) =
            (link.in_pool(self.name.as_deref().unwrap_or_default()), oneshot::channel::<()>());
        let running = vital::task("cameras", link.run(status, async { _ = stopped.await }));
        drop(entered);
        Ok(move || {
            drop(stop);
            if let Ok(Err(error)) = runtime.block_on(running) {
                tracing::warn!(%error, "its last recordings count as unfinished until it is started again");
            }
        })
    }
}

pub fn run(args: Args) -> Outcome {
    let stop = Stop::listen()?;
    panorelay_media::Export::check().map_err(bad_input)?;
    let keys = Arc::new(Keys::load(&args.keys).map_err(bad_input)?);
    keys.follow(args.keys.clone());
    let entries = Entries::follow(&args.relay).map_err(bad_input)?;
    let identity = args.identity()?.unwrap_or_else(Identity::self_signed);
    let saving = args.spool.saving(None)?;
    let directory = args.directory(&keys, &saving, &stop)?;
    let (known, trust) =
        (directory.clone(), args.roots.trust_for(&entries.addresses(), &args.pin)?);
    if !args.pin.is_empty() {
        pins::follow(entries.clone(), keys.clone(), trust.clone())?;
    }
    clock_poll::follow_entries(args.address(), entries.clone(), keys.clone(), trust.clone())?;
    let ingest = Arc::new(Ingest::start(Config {
        listen: args.listen,
        host: args.host(),
        ports: args.cameras.ports(Some(args.http_port)),
        identity: identity.clone(),
        keys: keys.clone(),
        terms: Box::new(move |call| {
            known.as_ref().map(|it| it.terms(call, Default::default())).unwrap_or_default()
        }),
        entries: entries.clone(),
        trust: trust.clone(),
        tiling: args.cameras.tiling(),
        saving,
    })?);
    let leave_api = directory
        .map(|it| args.join_api(it, &ingest, identity.clone(), (entries, trust)))
        .transpose()?;
    say!("{}", serde_json::to_string(&ingest.ports())?);

    let mut read = Instant::now();
    while !stop.is_asked() {
        thread::sleep(ASK_EVERY);
        if read.elapsed() > READ_EVERY {
            read = Instant::now();
            // While a file is unreadable or invalid, its last good contents stay in use.
            if let Ok(Some(latest)) = args.identity() {
                identity.replace(&latest);
            }
        }
    }
    tracing::info!("draining; a second signal ends the ingest at once");
    ingest.drain();
    let mut deadline = clock::now() + args.drain_s.unwrap_or(SILENT_DRAIN);
    while !ingest.is_idle() && clock::now() < deadline {
        thread::sleep(ASK_EVERY);
        if args.drain_s.is_none() && ingest.has_camera() {
            deadline = clock::now() + SILENT_DRAIN;
        }
    }
    ingest.hand_over();
    if let Err(error) = ingest.await_idle(|| ()) {
        // What hangs may hold up an orderly end too.
        report(&error);
        std::process::exit(1);
    }
    panorelay_media::StreamLog::await_closing();
    leave_api.into_iter().for_each(|leave| leave());
    ingest.verdict()?;
    Ok(ExitCode::SUCCESS)
}
