//! A cluster of relay processes on this machine, and the faults that can befall them.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use panorelay_proto::access::Right;
use panorelay_proto::member::Member;
use panorelay_proto::units::Rate;
use rustix::process::{Pid, Signal, kill_process};

use crate::http::Client;
use crate::keys::Keys;
use crate::relay::{RelayStatus, write_members};
use crate::store::StoreServer;
use crate::tls::{Trust, self_signed_pem};
use crate::{founding, ports};

/// What a supervised relay reads on its standard input, to start losing all its packets.
pub const ISOLATE: &str = "isolate";
/// The order to give the archive all that it lacks, and then end: with status 1 if some is left.
pub const FLUSH: &str = "flush";
/// What a supervised relay reads on its standard input, to stop losing its packets.
const REJOIN: &str = "rejoin";

/// What the names of the settings in the environment start with.
pub const VARIABLE_PREFIX: &str = "PANORELAY_";

/// Tokens for a local cluster need not expire, because its key ends with it.
const TOKEN_LIFE: Duration = Duration::from_secs(3650 * 24 * 3600);
/// Generous, for a loaded machine.
const START_TIME: Duration = Duration::from_secs(30);
/// A paused relay accepts a connection and never answers.
const ANSWER_TIME: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_millis(20);

/// What to start.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The `panorelay` binary.
    pub program: PathBuf,
    /// Where the member list, the certificate and the logs go.
    pub folder: PathBuf,
    /// How many relays. They are numbered from 0.
    pub relays: usize,
    /// How many zones they are dealt into, in turn.
    pub zones: usize,
    /// Shards in each.
    pub threads: usize,
    /// Each one's egress limit.
    pub egress: Rate,
    /// Whether the cluster makes itself a key, and so asks for tokens.
    pub keyed: bool,
    /// The URL of an etcd for them to meet in, where their cluster has been founded. Without one, they
    /// share a static list, and this process keeps their catalog.
    pub etcd: Option<String>,
    /// More arguments for every `panorelay relay`.
    pub arguments: Vec<OsString>,
    /// More variables for the environment of each.
    pub variables: Vec<(String, String)>,
}

impl Plan {
    /// Relays of two shards and 10 Gbit/s.
    pub fn new(program: PathBuf, folder: PathBuf, relays: usize) -> Self {
        Self {
            program,
            folder,
            relays,
            zones: 1,
            threads: 2,
            egress: Rate::mbps(10_000.0),
            keyed: false,
            etcd: None,
            arguments: vec![],
            variables: vec![],
        }
    }

    /// Where a relay has its member list.
    pub fn members_file(&self, relay: usize) -> PathBuf {
        match self.etcd {
            Some(_) => self.folder.join(format!("members-{relay}.jsonl")),
            None => self.folder.join("members.jsonl"),
        }
    }

    /// Where its key is, if it has one.
    pub fn keys_file(&self) -> Option<PathBuf> {
        self.keyed.then(|| self.folder.join("keys"))
    }

    /// Where its catalog is, unless that is in etcd.
    pub fn catalog(&self) -> Option<PathBuf> {
        self.etcd.is_none().then(|| self.folder.join("catalog"))
    }

    fn certificate_file(&self) -> PathBuf {
        self.folder.join("certificate.pem")
    }

    /// Where a relay keeps its recordings.
    pub fn recordings(&self, relay: usize) -> PathBuf {
        self.folder.join(format!("recordings-{relay}"))
    }

    /// Where it lists each frame that it has synced. Wiping the relay leaves this.
    pub fn sync_log(&self, relay: usize) -> PathBuf {
        self.folder.join(format!("synced-{relay}.jsonl"))
    }

    fn log_file(&self, relay: usize) -> PathBuf {
        self.folder.join(format!("relay-{relay}.log"))
    }
}

/// Relays on loopback. They end when this is dropped, or when this process ends in any way.
pub struct LocalCluster {
    plan: Plan,
    members: Vec<Member>,
    processes: Vec<Process>,
    /// Each relay's first UDP port, which is also the number of its TCP port.
    first_ports: Vec<u16>,
    /// None with etcd, and while it is stopped.
    catalog: Option<StoreServer>,
}

/// A child that is killed when this is dropped.
pub struct Process(pub Child);

impl Process {
    /// Whether it exists, if only paused.
    pub fn is_running(&mut self) -> bool {
        matches!(self.0.try_wait(), Ok(None))
    }

    fn kill(&mut self) -> io::Result<()> {
        self.0.kill()?;
        self.0.wait().map(drop)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill().ok();
    }
}

impl LocalCluster {
    /// Starts the relays on free ports, and waits until all are ready.
    pub fn start(plan: Plan) -> io::Result<Self> {
        fs::create_dir_all(&plan.folder)?;
        write_secret(&plan.certificate_file(), &self_signed_pem())?;
        if let Some(path) = plan.keys_file() {
            write_secret(&path, &(Keys::generate() + "\n"))?;
        }
        let (members, processes, first_ports, catalog) = Default::default();
        let mut cluster = Self { plan, members, processes, first_ports, catalog };
        cluster.start_catalog()?;
        cluster.list()?;
        cluster.add(cluster.plan.relays)?;
        Ok(cluster)
    }

    /// Starts more relays, with the next numbers, and waits until they are ready.
    pub fn add(&mut self, count: usize) -> io::Result<()> {
        let mut added = self.members.len()..self.members.len() + count;
        for relay in added.clone() {
            self.first_ports.push(ports::reserve(self.plan.threads as u16 + 1)?);
            let (process, member) = self.launch(relay)?;
            self.processes.push(process);
            self.members.push(member);
        }
        self.list()?;
        added.try_for_each(|relay| self.await_ready(relay))
    }

    fn list(&self) -> io::Result<()> {
        match self.plan.etcd {
            Some(_) => Ok(()),
            None => write_members(&self.plan.members_file(0), &self.members),
        }
    }

    fn launch(&self, relay: usize) -> io::Result<(Process, Member)> {
        let plan = &self.plan;
        let log = File::options().create(true).append(true).open(plan.log_file(relay))?;
        let port = self.first_ports[relay].to_string();
        let mut command = Command::new(&plan.program);
        command
            .args(["relay", "--supervised", "--port", &port, "--http-port", &port])
            .args(["--id", &relay.to_string(), "--threads", &plan.threads.to_string()])
            .args(["--egress-mbps", &plan.egress.as_mbps().to_string()])
            .args(["--members".into(), plan.members_file(relay)])
            .args((plan.zones > 1).then(|| format!("--zone={}", relay % plan.zones)))
            .args(plan.etcd.iter().flat_map(|url| ["--etcd", url]))
            .args(plan.catalog().into_iter().flat_map(|path| ["--catalog".into(), path]))
            .args(["--certificate".into(), plan.certificate_file()])
            .args(["--recordings".into(), plan.recordings(relay)])
            .args(["--sync-log".into(), plan.sync_log(relay)])
            .args(plan.keys_file().into_iter().flat_map(|path| ["--keys".into(), path]))
            .args(panorelay_proto::params::applied().iter().flat_map(|text| ["--set", text]))
            .args(&plan.arguments)
            .envs(plan.variables.clone());
        // Settings that are meant for another cluster must not reach this one.
        for (name, _) in std::env::vars_os() {
            if name.to_string_lossy().starts_with(VARIABLE_PREFIX) && name != "PANORELAY_LOG" {
                command.env_remove(name);
            }
        }
        // In a group of its own, so that Ctrl-C reaches only its supervisor.
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log).process_group(0);
        let mut process = Process(command.spawn()?);
        let mut line = String::new();
        BufReader::new(process.0.stdout.as_mut().expect("it is piped")).read_line(&mut line)?;
        Ok((process, serde_json::from_str(&line).map_err(|_| self.failure(relay))?))
    }

    fn await_ready(&self, relay: usize) -> io::Result<()> {
        let started = Instant::now();
        while self.get(relay, "/ready").is_err() {
            if started.elapsed() > START_TIME {
                return Err(self.failure(relay));
            }
            std::thread::sleep(ASK_EVERY);
        }
        Ok(())
    }

    fn failure(&self, relay: usize) -> io::Error {
        let log = self.log(relay);
        let last_words = log.lines().last().unwrap_or("it said nothing");
        io::Error::other(format!("relay {relay} did not start: {last_words}"))
    }

    /// What it was started with.
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// Gives the relays that start from now on another etcd, and other arguments.
    pub fn use_etcd(&mut self, url: String, arguments: Vec<OsString>) {
        (self.plan.etcd, self.plan.arguments) = (Some(url), arguments);
    }

    /// The relays, dead or alive.
    pub fn members(&self) -> &[Member] {
        &self.members
    }

    /// A UDP address of each relay, for cameras and viewers.
    pub fn entries(&self) -> Vec<SocketAddr> {
        self.members.iter().map(|member| member.endpoint(0).address).collect()
    }

    /// Where a relay serves its page.
    pub fn http(&self, relay: usize) -> SocketAddr {
        let member = &self.members[relay];
        SocketAddr::new(member.host, member.web.as_ref().map_or(0, |web| web.http_port))
    }

    /// A token that gives rights in every call. Empty if the cluster has no key.
    pub fn token(&self, rights: &[Right]) -> io::Result<String> {
        let Some(path) = self.plan.keys_file() else { return Ok(String::new()) };
        Ok(Keys::load(&path).map_err(io::Error::other)?.issue(None, rights, TOKEN_LIFE))
    }

    /// The body of a relay's answer to an operator's HTTPS request, if that is a success.
    pub fn get(&self, relay: usize, path: &str) -> io::Result<String> {
        let (trust, token) = (Trust::loopback(), self.token(&[Right::Monitor])?);
        Client { trust, token, timeout: ANSWER_TIME }.get_blocking(self.http(relay), path)
    }

    /// What a relay says about itself. It answers even while isolated.
    pub fn status(&self, relay: usize) -> io::Result<RelayStatus> {
        Ok(serde_json::from_str(&self.get(relay, "/status/relay")?)?)
    }

    /// All that a relay has logged.
    pub fn log(&self, relay: usize) -> String {
        fs::read_to_string(self.plan.log_file(relay)).unwrap_or_default()
    }

    /// A relay's latest process.
    pub fn pid(&self, relay: usize) -> u32 {
        self.processes[relay].0.id()
    }

    /// Whether a relay's process exists, if only paused.
    pub fn is_running(&mut self, relay: usize) -> bool {
        self.processes[relay].is_running()
    }

    /// SIGKILL. Nobody is told.
    pub fn kill(&mut self, relay: usize) -> io::Result<()> {
        self.processes[relay].kill()
    }

    /// SIGKILL, and an empty disk.
    pub fn wipe(&mut self, relay: usize) -> io::Result<()> {
        self.kill(relay)?;
        fs::remove_dir_all(self.plan.recordings(relay))?;
        fs::create_dir(self.plan.recordings(relay))
    }

    /// SIGSTOP.
    pub fn pause(&mut self, relay: usize) -> io::Result<()> {
        self.signal(relay, Signal::STOP)
    }

    /// SIGCONT.
    pub fn resume(&mut self, relay: usize) -> io::Result<()> {
        self.signal(relay, Signal::CONT)
    }

    /// SIGTERM: the relay sends everyone away, and then ends.
    pub fn drain(&mut self, relay: usize) -> io::Result<()> {
        self.signal(relay, Signal::TERM)
    }

    /// Has a relay lose all its UDP packets, both ways.
    pub fn isolate(&mut self, relay: usize) -> io::Result<()> {
        self.order(relay, ISOLATE)
    }

    /// Ends its isolation.
    pub fn rejoin(&mut self, relay: usize) -> io::Result<()> {
        self.order(relay, REJOIN)
    }

    /// Starts a relay afresh on its old ports, killing it first if need be.
    pub fn restart(&mut self, relay: usize) -> io::Result<()> {
        self.kill(relay)?;
        let cluster = self.members[relay].cluster.clone();
        (self.processes[relay], self.members[relay]) = self.launch(relay)?;
        if self.members[relay].cluster != cluster {
            self.list()?;
        }
        self.await_ready(relay)
    }

    /// Puts the embedded catalog out of reach.
    pub fn stop_catalog(&mut self) {
        self.catalog = None;
    }

    /// Serves the embedded catalog from whatever its folder now holds, and fills it if that is nothing.
    pub fn start_catalog(&mut self) -> io::Result<()> {
        self.stop_catalog();
        let Some(catalog) = self.plan.catalog() else { return Ok(()) };
        self.catalog = Some(StoreServer::start(&catalog)?);
        let relays = 0..self.plan.relays.max(self.members.len());
        founding::prepare(&catalog, &Vec::from_iter(relays.map(|it| self.plan.recordings(it))))
    }

    /// Has every relay exit by itself, as when its supervisor is gone, and waits a moment for that.
    /// Profilers write their results only on such an exit.
    pub fn dismiss(&mut self) {
        self.processes.iter_mut().for_each(|process| drop(process.0.stdin.take()));
        let began = Instant::now();
        while (0..self.processes.len()).any(|relay| self.is_running(relay))
            && began.elapsed() < Duration::from_secs(2)
        {
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    fn order(&mut self, relay: usize, order: &str) -> io::Result<()> {
        let input = self.processes[relay].0.stdin.as_mut().ok_or(io::ErrorKind::BrokenPipe)?;
        writeln!(input, "{order}")
    }

    fn signal(&mut self, relay: usize, signal: Signal) -> io::Result<()> {
        // The number of a process that has ended may be another's by now.
        if self.is_running(relay) {
            kill_process(Pid::from_child(&self.processes[relay].0), signal)?;
        }
        Ok(())
    }
}

fn write_secret(path: &Path, text: &str) -> io::Result<()> {
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
    file.write_all(text.as_bytes())
}
