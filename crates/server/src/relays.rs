//! The server's relays: child processes, which are restarted if they end and end if it does.

use std::ffi::OsString;
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpStream};
use std::ops::RangeInclusive;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::Context;
use panorelay_node::local::{FLUSH, Process, VARIABLE_PREFIX};
use panorelay_node::recording::{Archive, ArchiveUser};
use panorelay_node::relay::write_members;
use panorelay_node::store::StoreServer;
use panorelay_node::{founding, ports};
use panorelay_proto::member::{Member, RelayId};

use crate::config::Config;
use crate::data::Folder;

/// A frame is saved once two relays hold it. On one disk a third would add nothing.
const RELAYS: u16 = 2;
const SHARDS: u16 = 2;
/// A port for each shard, and one for the recorder.
const PORTS_EACH: u16 = SHARDS + 1;
/// The least time from one start of a relay to the next.
const RESTART_PAUSE: Duration = Duration::from_secs(2);
/// A relay gives up on its archive sooner than this, unless it hangs.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(30);
const CATALOG_WAIT: Duration = Duration::from_secs(20);
const READY_WAIT: Duration = Duration::from_secs(5);

pub struct Relays {
    program: PathBuf,
    relays: Vec<Relay>,
    first_port: u16,
    /// Dropped after the relays, which use it to the last.
    _catalog: StoreServer,
}

struct Relay {
    arguments: Vec<OsString>,
    process: Process,
    member: Member,
    started: Instant,
}

/// Where a relay's own HTTP server is, and which UDP ports are its shards'.
#[derive(Clone)]
pub struct Upstream {
    pub http: SocketAddr,
    pub shards: Vec<u16>,
}

impl Upstream {
    fn is_ready(&self) -> std::io::Result<bool> {
        let (mut stream, mut status) = (TcpStream::connect(self.http)?, String::new());
        stream.set_read_timeout(Some(READY_WAIT))?;
        stream.write_all(b"GET /ready HTTP/1.0\r\n\r\n")?;
        BufReader::new(stream).read_line(&mut status)?;
        Ok(status.contains(" 200 "))
    }
}

/// Begins to serve the catalog. The process that has served it to a command stays for a moment after that.
fn serve_catalog(folder: &Path) -> std::io::Result<StoreServer> {
    let deadline = Instant::now() + CATALOG_WAIT;
    loop {
        match StoreServer::start(folder) {
            Err(error) if error.kind() == ErrorKind::WouldBlock && Instant::now() < deadline => {
                std::thread::sleep(Duration::from_millis(100));
            }
            outcome => return outcome,
        }
    }
}

impl Relays {
    pub fn start(
        config: &Config,
        folder: &Folder,
        certificate: &Path,
        https_port: u16,
    ) -> anyhow::Result<Self> {
        let first_port = match config.relay_port {
            0 => ports::reserve(RELAYS * PORTS_EACH)?,
            port => port.min(u16::MAX - RELAYS * PORTS_EACH),
        };
        let members_file = folder.path("members.jsonl");
        write_members(&members_file, &[])?;
        let catalog = folder.path("catalog");
        let _catalog = serve_catalog(&catalog)
            .with_context(|| format!("cannot open the catalog {}", catalog.display()))?;
        let disks = Vec::from_iter((0..RELAYS).map(|id| folder.path(&format!("recordings-{id}"))));
        founding::prepare(&catalog, &disks).context("cannot prepare the catalog")?;
        let first_http_port = ports::reserve(RELAYS)?;
        let mut relays = Vec::new();
        for (id, recordings) in (0..RELAYS).zip(disks) {
            let flags = format!(
                "relay --supervised --log warn --copies 2 --id {id} --threads {SHARDS} --port {} \
                 --http-port {} --proxy-port {https_port} --listen {} --advertise {} \
                 --trust-archive-disk",
                first_port + id * PORTS_EACH,
                first_http_port + id,
                config.listen,
                config.address
            );
            let mut arguments: Vec<OsString> = flags.split(' ').map(Into::into).collect();
            let mut add = |flag: &str, value: OsString| arguments.extend([flag.into(), value]);
            add("--members", members_file.clone().into());
            add("--catalog", catalog.clone().into());
            add("--keys", folder.path("keys").into());
            add("--certificate", certificate.into());
            let default_archive = || folder.path("archive").into();
            let archive: OsString = config.archive.clone().map_or_else(default_archive, Into::into);
            ensure_same(&archive.to_string_lossy(), RelayId(id.into()), &recordings)?;
            add("--recordings", recordings.into());
            add("--archive", archive);
            if let Some(acme) = &config.acme {
                add("--name", acme.name.clone().into());
                add("--server-name", acme.name.clone().into());
                if let Some(authorities) = &acme.authorities {
                    add("--ca", authorities.into());
                }
            }
            let (process, member) = launch(&config.program, &arguments)?;
            relays.push(Relay { arguments, process, member, started: Instant::now() });
        }
        let members: Vec<_> = relays.iter().map(|relay| relay.member.clone()).collect();
        write_members(&members_file, &members)?;
        let relays = Self { program: config.program.clone(), relays, first_port, _catalog };
        // They serve nobody until they have read that list.
        let (upstreams, began) = (relays.upstreams(config.listen), Instant::now());
        while began.elapsed() < READY_WAIT
            && !upstreams.iter().all(|it| it.is_ready().is_ok_and(|it| it))
        {
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(relays)
    }

    pub fn supervise(&mut self) {
        for relay in &mut self.relays {
            if !relay.process.is_running() && relay.started.elapsed() > RESTART_PAUSE {
                tracing::warn!(relay = %relay.member.id, "a relay has ended: restarting it");
                relay.started = Instant::now();
                match launch(&self.program, &relay.arguments) {
                    Ok((process, _)) => relay.process = process,
                    Err(error) => tracing::error!(%error),
                }
            }
        }
    }

    /// Ends the relays once they have given the archive all that it lacks, or have tried for a while.
    /// Returns whether it has all.
    pub fn flush(&mut self) -> bool {
        for relay in &mut self.relays {
            if let Some(orders) = &mut relay.process.0.stdin {
                writeln!(orders, "{FLUSH}").ok();
            }
        }
        let deadline = Instant::now() + FLUSH_TIMEOUT;
        while self.relays.iter_mut().any(|it| it.process.is_running()) && Instant::now() < deadline
        {
            std::thread::sleep(Duration::from_millis(50));
        }
        let has_flushed =
            |it: &mut Relay| matches!(it.process.0.try_wait(), Ok(Some(it)) if it.success());
        self.relays.iter_mut().all(has_flushed)
    }

    pub fn members(&self) -> Vec<Member> {
        self.relays.iter().map(|relay| relay.member.clone()).collect()
    }

    /// A UDP address of each relay.
    pub fn entries(&self) -> Vec<SocketAddr> {
        self.relays.iter().map(|relay| relay.member.endpoint(0).address).collect()
    }

    pub fn ports(&self) -> RangeInclusive<u16> {
        self.first_port..=self.first_port + RELAYS * PORTS_EACH - 1
    }

    pub fn upstreams(&self, listen: IpAddr) -> Vec<Upstream> {
        let host = if listen.is_unspecified() { Ipv4Addr::LOCALHOST.into() } else { listen };
        let upstream = |Relay { member, .. }: &Relay| Upstream {
            http: SocketAddr::new(host, member.web.as_ref().map_or(0, |web| web.http_port)),
            shards: member.ports.clone(),
        };
        self.relays.iter().map(upstream).collect()
    }
}

/// The command, without the settings in the environment, which are meant for another cluster.
pub fn command(program: &Path) -> Command {
    let mut command = Command::new(program);
    for (name, _) in std::env::vars_os() {
        if name.to_string_lossy().starts_with(VARIABLE_PREFIX) {
            command.env_remove(name);
        }
    }
    // In a group of its own, so that Ctrl-C reaches only the server.
    command.process_group(0);
    command
}

/// A relay would start without its archive, which may yet be mounted. A server's owner has more
/// likely changed `--archive`, and is there to be told.
fn ensure_same(location: &str, relay: RelayId, recordings: &Path) -> anyhow::Result<()> {
    let user = ArchiveUser {
        relay,
        recordings: Some(recordings.into()),
        trusts_folder: true,
        says_apart: false,
    };
    let same = || anyhow::Ok(Archive::open(location)?.used_by(user)?.ensure_same()?);
    same().with_context(|| format!("cannot archive to {location}"))
}

fn launch(program: &Path, arguments: &[OsString]) -> anyhow::Result<(Process, Member)> {
    let child =
        command(program).args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
    let (mut process, mut line) = (Process(child.context("cannot run a relay")?), String::new());
    BufReader::new(process.0.stdout.as_mut().expect("it is piped")).read_line(&mut line)?;
    Ok((process, serde_json::from_str(&line).ok().context("a relay did not start")?))
}
