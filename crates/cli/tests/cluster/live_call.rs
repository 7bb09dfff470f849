//! Real relays, and cameras and viewers to put before them.
//!
//! These tests wait for things to happen, and never say how soon: `panorelay bench` judges that.

use std::io::{self, BufRead, BufReader, Lines};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use panorelay_client::viewer;
use panorelay_client::viewer::{Output, Viewer};
use panorelay_node::clock;
use panorelay_node::http::Client;
use panorelay_node::local::{LocalCluster, Plan};
use panorelay_node::relay::ClusterStatus;
use panorelay_node::socket::{RecvBuffer, Socket};
use panorelay_node::tls::Trust;
use panorelay_node::transport::{Config, Host};
use panorelay_proto::access::Right;
use panorelay_proto::machine::Machine;
use panorelay_proto::member::Member;
use panorelay_proto::sphere::Gaze;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use crate::http::Fallback;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_panorelay");
pub const CALL: &str = "hall";
/// Light enough for a small machine that is running other tests.
pub const CAMERA: &str = "publish --call hall --synthetic walk --top-mbps 6";
pub const TIMEOUT: Duration = Duration::from_secs(45);

/// Waits until something holds.
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < TIMEOUT, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// Founds a cluster in a folder, and returns the flag that names that as the catalog.
pub fn founded(folder: &Path) -> String {
    let flag = format!("--catalog {}", folder.display());
    assert!(Process::start(&format!("catalog init {flag}")).succeeds());
    flag
}

/// A `panorelay` command, killed when dropped.
pub struct Process {
    pub child: Child,
    lines: Lines<BufReader<ChildStdout>>,
    started: Instant,
    /// The folder of a lone relay's catalog.
    catalog: Option<TempDir>,
}

impl Process {
    pub fn start(arguments: &str) -> Self {
        Self::spawn(&mut Command::new(PROGRAM), arguments)
    }

    pub fn spawn(command: &mut Command, arguments: &str) -> Self {
        let mut child = command.args(arguments.split(' ')).stdout(Stdio::piped()).spawn().unwrap();
        Self {
            lines: BufReader::new(child.stdout.take().unwrap()).lines(),
            child,
            started: Instant::now(),
            catalog: None,
        }
    }

    /// A relay that belongs to no local cluster, on free ports.
    pub fn relay(arguments: &str) -> (Self, Member) {
        Self::relay_by(&mut Command::new(PROGRAM), arguments)
    }

    /// As [`Self::relay`]. Unless the arguments name a catalog, it gets a new cluster of its own.
    pub fn relay_by(command: &mut Command, arguments: &str) -> (Self, Member) {
        let has_catalog =
            ["--catalog", "--etcd", "--config"].iter().any(|it| arguments.contains(it));
        let catalog = (!has_catalog).then(|| TempDir::new().unwrap());
        let own = catalog.as_ref().map(|it| founded(it.path())).unwrap_or_default();
        let line = format!("relay --port 0 --http-port 0 --threads 1 {arguments} {own}");
        let mut relay = Self::spawn(command, line.trim());
        relay.catalog = catalog;
        let member = serde_json::from_str(&relay.line()).unwrap();
        (relay, member)
    }

    pub fn line(&mut self) -> String {
        self.lines.next().expect("the command has ended").unwrap()
    }

    /// The next line of `watch --json` of which something holds.
    pub fn sees(&mut self, what: &str, holds: impl Fn(&Value) -> bool) -> Value {
        let mut seen = Value::Null;
        eventually(what, || {
            let line = self.line();
            println!("{}: {line}", self.child.id());
            seen = serde_json::from_str(&line).unwrap();
            holds(&seen)
        });
        seen
    }

    /// The first line that is written from now on. Those that have piled up prove nothing.
    pub fn sees_now(&mut self) -> Value {
        let now_s = self.started.elapsed().as_secs_f64();
        self.sees("it has caught up", |seen| seen["seconds"].as_f64() >= Some(now_s))
    }

    /// Waits until it has a standby, and has shown sharp frames that are later than now.
    pub fn goes_on(&mut self) -> Value {
        let now = self.sees_now();
        self.sees_more(&now)
    }

    /// Waits for a standby, and for more sharp frames than in an earlier line.
    pub fn sees_more(&mut self, before: &Value) -> Value {
        let enough = before["sharp_frames"].as_u64().unwrap_or(0) + 60;
        self.sees("more sharp frames come", |seen| {
            seen["sharp_frames"].as_u64() >= Some(enough) && seen["standby"].is_u64()
        })
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    pub fn succeeds(&mut self) -> bool {
        eventually("the command ends", || self.child.try_wait().unwrap().is_some());
        self.child.wait().unwrap().success()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
    }
}

/// A cluster with a live call.
pub struct LiveCall {
    pub cluster: LocalCluster,
    _camera: Process,
    _folder: TempDir,
}

impl LiveCall {
    pub fn new(relays: usize) -> Self {
        Self::with(relays, |plan| plan)
    }

    pub fn with(relays: usize, change: impl FnOnce(Plan) -> Plan) -> Self {
        let folder = TempDir::new().unwrap();
        let plan = Plan::new(PROGRAM.into(), folder.path().into(), relays);
        let cluster = LocalCluster::start(change(Plan { threads: 1, ..plan })).unwrap();
        Self { _camera: Self::client(&cluster, CAMERA), cluster, _folder: folder }
    }

    fn client(cluster: &LocalCluster, arguments: &str) -> Process {
        let token = cluster.token(&[Right::Publish, Right::Watch]).unwrap();
        Process::start(&format!("{arguments} --relay {} --token={token}", entries(cluster)))
    }

    /// A camera or a viewer, with the right to be one.
    pub fn start(&self, arguments: &str) -> Process {
        Self::client(&self.cluster, arguments)
    }

    /// The whole cluster, as its first relay sees it.
    pub fn status(&self) -> ClusterStatus {
        serde_json::from_str(&self.cluster.get(0, "/status").unwrap()).unwrap()
    }

    /// What the first relay answers to a first message, which goes by the WebSocket fallback.
    pub fn first_answer(&self, message: &Value) -> String {
        let mut fallback = Fallback::open(&self.cluster.members()[0].endpoint(0));
        fallback.send(0, message.to_string().as_bytes());
        String::from_utf8(fallback.next(0).unwrap()).unwrap()
    }

    /// A new `watch`, once it has a sharp picture and a standby, and its latest line.
    pub fn watch(&self) -> (Process, Value) {
        let mut viewer = self.start("watch --call hall --json");
        let seen = viewer.sees_more(&Value::Null);
        (viewer, seen)
    }

    pub fn connections(&self, relay: usize) -> usize {
        self.cluster.status(relay).unwrap().shards.iter().map(|shard| shard.connections).sum()
    }

    pub fn viewers(&self) -> usize {
        let relays = 0..self.cluster.members().len();
        relays.map(|relay| self.cluster.status(relay).unwrap().viewers()).sum()
    }

    /// A viewer on the test's own thread.
    pub fn puppet(&self) -> Puppet<Viewer> {
        let (entries, call) = (self.cluster.entries(), CALL.parse().unwrap());
        Puppet::new(Viewer::new(clock::now(), viewer::Config::new(entries, call, String::new(), 1)))
    }
}

/// What to give `--relay`.
pub fn entries(cluster: &LocalCluster) -> String {
    cluster.entries().iter().map(ToString::to_string).collect::<Vec<_>>().join(",")
}

/// Asks a relay without keys something over HTTPS.
pub fn ask(relay: &Member, path: &str, trust: Trust) -> io::Result<String> {
    let http = (relay.host, relay.web.as_ref().unwrap().http_port).into();
    Client { trust, token: String::new(), timeout: TIMEOUT }.get_blocking(http, path)
}

/// The relay that a line of `watch --json` names as its edge.
pub fn edge(seen: &Value) -> usize {
    seen["relay"].as_u64().unwrap() as usize
}

/// A client whose socket the test controls.
pub struct Puppet<M> {
    pub host: Host<M>,
    pub socket: Socket,
    pub reads: bool,
    inbox: RecvBuffer,
}

pub fn socket() -> Socket {
    Socket::bind("127.0.0.1:0".parse().unwrap()).unwrap()
}

impl<M: Machine> Puppet<M> {
    pub fn new(machine: M) -> Self {
        let host = Host::new(&Config::client(Trust::loopback()), machine);
        Self { host, socket: socket(), reads: true, inbox: RecvBuffer::default() }
    }

    pub fn turn(&mut self) {
        let Self { host, socket, inbox, .. } = self;
        while self.reads
            && socket.receive(inbox, |batch| {
                for &(packet, _) in batch {
                    host.receive(clock::now(), packet, &mut |burst| socket.send(burst));
                }
            })
        {}
        host.wake(clock::now(), &mut |burst| socket.send(burst));
    }
}

impl Puppet<Viewer> {
    /// Looks ahead for one turn, and counts the pictures shown.
    pub fn look(&mut self) -> usize {
        self.host.machine_mut().look(clock::now(), Gaze::default());
        self.turn();
        self.host.machine_mut().outputs().filter(|out| matches!(out, Output::Picture(_))).count()
    }

    pub fn watches_a_while(&mut self) {
        let mut pictures = 0;
        eventually("pictures come", || {
            pictures += self.look();
            pictures >= 60
        });
    }
}
