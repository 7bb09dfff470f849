//! Measures what membership costs each relay in a large cluster, with a real etcd.
//!
//! `cargo run --release -p panorelay-node --example membership -- 1000`
//!
//! The members are the real client, without a relay behind it. They reach etcd through a proxy that
//! counts bytes and can cut them off.

use std::net::SocketAddr;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use panorelay_node::etcd::{Config, Listed, Membership};
use panorelay_node::local::Process;
use panorelay_proto::member::{Member, RelayId, Web};
use panorelay_proto::units::Rate;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::sleep;

const LEASE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Counts {
    to_etcd: AtomicUsize,
    from_etcd: AtomicUsize,
    connections: AtomicUsize,
    cut: AtomicBool,
}

#[derive(Default)]
struct Relay {
    id: u32,
    working: AtomicUsize,
    /// The least that `working` has been since it was last asked.
    fewest: AtomicUsize,
    following: AtomicBool,
}

impl Listed for Relay {
    fn member(&self) -> Member {
        let (id, name) = (RelayId(self.id), Some(format!("relay{}.example.com", self.id)));
        let host = std::net::Ipv4Addr::from(0x0a00_0000 + self.id).into();
        let member = Member::new(id, host, (4433..4449).collect(), Rate::mbps(25e3));
        let web = Some(Web { name, http_port: 443, ..Web::default() });
        Member { web, zone: "europe-west-a".into(), ..member }
    }

    fn set_members(&self, members: Vec<Member>) {
        let working = members.iter().filter(|member| !member.draining).count();
        self.working.store(working, Relaxed);
        self.fewest.fetch_min(working, Relaxed);
    }

    fn set_etcd_trouble(&self, trouble: Option<String>) {
        self.following.store(trouble.is_none(), Relaxed);
    }
}

struct Fleet {
    proxy: SocketAddr,
    counts: Arc<Counts>,
    relays: Vec<(Arc<Relay>, JoinHandle<()>)>,
}

impl Fleet {
    fn add(&mut self) {
        let relay = Arc::new(Relay { id: self.relays.len() as u32, ..Relay::default() });
        let urls = vec![format!("http://{}", self.proxy).parse().unwrap()];
        let (tls, last_known) = Default::default();
        let config = Config { urls, tls, cluster: "panorelay".into(), lease: LEASE, last_known };
        let membership = Membership::new(config, relay.clone()).unwrap();
        self.relays.push((relay, tokio::spawn(membership.run(std::future::pending::<()>()))));
    }

    /// Waits until all agree, and for at least so long; then prints a row of what that took.
    async fn settle(&self, what: &str, least: Duration) {
        let (started, count) = (Instant::now(), self.relays.len());
        let relays = self.relays.iter().map(|(relay, _)| relay);
        let agrees =
            |it: &Arc<Relay>| it.following.load(Relaxed) && it.working.load(Relaxed) == count;
        while !relays.clone().all(agrees) {
            assert!(started.elapsed() < 12 * LEASE, "{what}: they do not agree");
            sleep(POLL).await;
        }
        let agreed_s = started.elapsed().as_secs_f64();
        sleep(least.saturating_sub(started.elapsed())).await;
        let fewest = relays.map(|relay| relay.fewest.swap(count, Relaxed)).min().unwrap_or(0);
        let Counts { to_etcd, from_etcd, connections, .. } = &*self.counts;
        let [up, down] = [to_etcd, from_etcd].map(|bytes| bytes.swap(0, Relaxed) / count);
        let (span_s, connections) = (started.elapsed().as_secs(), connections.swap(0, Relaxed));
        println!(
            "| {what} | {agreed_s:.1} | {span_s} | {up} | {down} | {connections} | {fewest} |"
        );
    }
}

async fn copy(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    (count, cut): (&AtomicUsize, &AtomicBool),
) -> Option<()> {
    let mut buffer = vec![0; 16 << 10];
    loop {
        let len = from.read(&mut buffer).await.ok().filter(|&len| len > 0 && !cut.load(Relaxed))?;
        count.fetch_add(len, Relaxed);
        to.write_all(&buffer[..len]).await.ok()?;
    }
}

async fn proxy(listener: TcpListener, etcd: SocketAddr, counts: Arc<Counts>) {
    while let Ok((mut relay, _)) = listener.accept().await {
        let counts = counts.clone();
        tokio::spawn(async move {
            let mut etcd = TcpStream::connect(etcd).await.ok()?;
            counts.connections.fetch_add(usize::from(!counts.cut.load(Relaxed)), Relaxed);
            relay.set_nodelay(true).and(etcd.set_nodelay(true)).ok()?;
            let ((from_relay, to_relay), (from_etcd, to_etcd)) = (relay.split(), etcd.split());
            tokio::select! {
                end = copy(from_relay, to_etcd, (&counts.to_etcd, &counts.cut)) => end,
                end = copy(from_etcd, to_relay, (&counts.from_etcd, &counts.cut)) => end,
            }
        });
    }
}

async fn free_port() -> TcpListener {
    TcpListener::bind("127.0.0.1:0").await.unwrap()
}

#[tokio::main]
async fn main() {
    let count = std::env::args().nth(1).map_or(1000, |count| count.parse().expect("a number"));
    let folder = tempfile::tempdir().unwrap();
    let [clients, peers] =
        [free_port().await, free_port().await].map(|it| it.local_addr().unwrap());
    let arguments = format!(
        "--listen-client-urls http://{clients} --advertise-client-urls http://{clients} \
         --listen-peer-urls http://{peers}"
    );
    let mut command = Command::new("etcd");
    command.args(arguments.split(' ')).current_dir(&folder).stderr(Stdio::null());
    let mut etcd = Process(command.spawn().expect("etcd is installed"));
    let (listener, counts) = (free_port().await, Arc::<Counts>::default());
    let mut fleet = Fleet { proxy: listener.local_addr().unwrap(), counts, relays: Vec::new() };
    tokio::spawn(proxy(listener, clients, fleet.counts.clone()));
    sleep(LEASE / 4).await;

    println!(
        "| What happens | All agree after (s) | Counted for (s) | Bytes from each relay | Bytes to each | New connections | Shortest list |"
    );
    println!("|---|---|---|---|---|---|---|");
    (0..count).for_each(|_| fleet.add());
    fleet.settle("All start at once", LEASE).await;
    fleet.settle("Nothing", 3 * LEASE).await;
    fleet.add();
    fleet.settle("One is added", LEASE).await;
    fleet.relays.pop().expect("it was just added").1.abort();
    fleet.settle("One dies", 3 * LEASE).await;

    drop(etcd);
    sleep(2 * LEASE).await;
    etcd = Process(command.spawn().expect("etcd is installed"));
    fleet.settle("etcd is back, with its disk, after 20 s", LEASE).await;

    fleet.counts.cut.store(true, Relaxed);
    sleep(2 * LEASE).await;
    fleet.counts.cut.store(false, Relaxed);
    fleet.settle("A partition heals with every lease expired", 3 * LEASE).await;
    drop(etcd);
}
