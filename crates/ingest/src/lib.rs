//! Takes one ordinary stream from each camera, and publishes it as a call of tiles.
//!
//! A stream passes through, in order:
//!
//! - [`rtmp`], `srt` or [`whip`], on a task for each connection, which learns the [`StreamKey`];
//! - `pool`, which keeps it in a log until it is saved, and chooses the ingest that tiles it;
//! - `registry`, which admits it and shares out the cores (`capacity`);
//! - `connection`, a bounded queue of its bytes;
//! - `feed`, which has ffmpeg decode it, and goes on with the next connection when it drops;
//! - `call`, a thread that tiles and publishes as `panorelay publish` does.

mod call;
mod capacity;
mod closer;
mod config;
mod connection;
mod feed;
mod flv;
mod http;
mod key;
pub mod params;
mod peers;
mod pool;
mod registry;
mod resume;
pub mod rtmp;
mod srt;
mod stall;
mod status;
#[cfg(test)]
mod testing;
mod udp;
pub mod whip;

use std::io;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use panorelay_node::http::Room;
use panorelay_node::{clock, vital};
use panorelay_proto::call::CallName;
pub use panorelay_publisher::{Saving, Spool};
use tokio::runtime::Runtime;

pub use self::config::{Config, Ports, Tiling};
pub use self::key::{CallTerms, StreamKey, TermsOf};
pub use self::peers::Peer;
use self::registry::Registry;
pub use self::srt::ClaimHandshake;
pub use self::status::{CallState, CallStatus, Incoming, StandbyStatus, Status};

/// Connections of each protocol that have not yet shown a stream key.
const MAX_UNAUTHENTICATED: usize = 256;
/// A call that stands still for so much longer than it waits for relays has a thread that hangs.
const HANG_MARGIN: Duration = Duration::from_secs(60);

/// A running ingest. Dropping it cuts every camera off.
pub struct Ingest {
    registry: Arc<Registry>,
    handshakes: Arc<srt::Handshakes>,
    whip: Arc<whip::Whip>,
    ports: Ports,
    resuming: resume::Work,
    _runtime: Runtime,
}

impl Ingest {
    /// Binds the ports and starts serving.
    pub fn start(config: Config) -> io::Result<Self> {
        panorelay_node::http::allow_all_files();
        let at = |port| SocketAddr::new(config.listen, port);
        let (rtmp, rtmps) = (bind_tcp(at(config.ports.rtmp))?, bind_tcp(at(config.ports.rtmps))?);
        let srt = UdpSocket::bind(at(config.ports.srt));
        let srt = srt.map_err(|error| cannot_listen("UDP", at(config.ports.srt), &error))?;
        let http = config.ports.http.map(|port| bind_tcp(at(port))).transpose()?;
        let ports = Ports {
            rtmp: rtmp.local_addr()?.port(),
            rtmps: rtmps.local_addr()?.port(),
            srt: srt.local_addr()?.port(),
            http: http.as_ref().map(TcpListener::local_addr).transpose()?.map(|it| it.port()),
        };

        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(2).thread_name("ingest").enable_all().build()?;
        let _entered = runtime.enter();
        let tls = rtmp::tls_acceptor(config.identity.clone());
        let (registry, room) =
            (Arc::new(Registry::new(config, call::spawn)), || Room::new(MAX_UNAUTHENTICATED));
        let udp = Arc::new(udp::prepare(srt)?);
        let whip = Arc::new(whip::Whip::new(registry.clone(), udp.clone(), ports.srt));
        for (name, listener, tls) in [("RTMP", rtmp, None), ("RTMPS", rtmps, Some(tls))] {
            let (listener, routes) = (listener.try_into()?, whip.clone().routes());
            vital::task(name, rtmp::listen(listener, tls, registry.clone(), routes, room()));
        }
        let handshakes = Arc::new(srt::Handshakes::new(registry.clone()));
        let of_whip = whip.clone();
        let other = move |packet, path| of_whip.deliver(packet, path);
        vital::task("SRT", srt::listen(udp, handshakes.clone(), room(), other));
        if let Some(listener) = http {
            vital::task("HTTP", http::serve(listener.try_into()?, registry.clone()));
        }
        let resuming = resume::spawn(Arc::downgrade(&registry))?;
        Ok(Self { registry, handshakes, whip, ports, resuming, _runtime: runtime })
    }

    /// The ports that it has bound.
    pub fn ports(&self) -> Ports {
        self.ports
    }

    /// WHIP's endpoint at `/whip`, for an HTTPS server of the caller's. Its own RTMP ports serve that too.
    pub fn whip_routes(&self) -> axum::Router {
        self.whip.clone().routes()
    }

    /// Where its recorded frames wait.
    pub fn spool(&self) -> Option<&Spool> {
        self.registry.config.saving.spool.as_ref()
    }

    /// What it is doing.
    pub fn status(&self) -> Status {
        self.registry.status()
    }

    /// The cameras of the cluster's calls that it has refused or given up since this was last called.
    pub fn take_refusals(&self) -> Vec<(CallName, panorelay_control::usage::Refusals)> {
        self.registry.take_refusals()
    }

    /// The calls whose cameras it is the front of, and whether each is sending what only its spool records.
    pub fn fronted(&self) -> Vec<(CallName, bool)> {
        self.registry.fronted()
    }

    /// Takes in how the other ingests of its pool stand. Call it about once a second.
    pub fn set_peers(&self, peers: Vec<Peer>) {
        self.registry.set_peers(peers);
    }

    /// Has it refuse, from now on, each encrypted SRT handshake that is not new to the cluster.
    pub fn share_handshakes(&self, claim: ClaimHandshake) {
        self.handshakes.claim.get_or_init(|| claim);
    }

    /// Ends a call now, and cuts its camera off.
    pub fn end(&self, call: &CallName) {
        self.registry.end(call);
    }

    /// Refuses new calls from now on. The cameras of running calls may still reconnect.
    pub fn drain(&self) {
        self.registry.drain();
    }

    /// Cuts every camera off, so that it reconnects to another ingest, and has what it sent saved.
    pub fn hand_over(&self) {
        self.registry.hand_over();
    }

    /// Waits after [`Self::hand_over`] until it is idle, and does something `meanwhile`. An error if a call hangs.
    pub fn await_idle(&self, mut meanwhile: impl FnMut()) -> anyhow::Result<()> {
        let next_look = || {
            meanwhile();
            std::thread::sleep(stall::LOOK_EVERY);
            let calls = self.status().calls.into_values();
            (!self.is_idle())
                .then(|| Vec::from_iter(calls.map(|it| (it.state, it.frames, it.saved))))
        };
        let patience = clock::duration(self.registry.config.saving.patience) + HANG_MARGIN;
        anyhow::ensure!(
            stall::await_end(patience, next_look),
            "the drain did not save all: a call hangs, as on a disk that does not answer. The next \
             start saves what is in the spool"
        );
        Ok(())
    }

    /// Ends a drain by saving what its spool still has. An error if anything that cameras had sent is left unsaved.
    pub fn verdict(&self) -> anyhow::Result<()> {
        self.resuming.finish(&self.registry);
        let losses = self.registry.losses();
        anyhow::ensure!(losses.is_empty(), "the drain did not save all: {}", losses.join("; "));
        Ok(())
    }

    /// Whether any camera is sending to it.
    pub fn has_camera(&self) -> bool {
        self.registry.has_camera()
    }

    /// Whether it has no call and no camera.
    pub fn is_idle(&self) -> bool {
        self.registry.is_idle()
    }
}

/// Binds a TCP port for tokio, with an error that names it.
pub fn bind_tcp(address: SocketAddr) -> io::Result<TcpListener> {
    let listener =
        TcpListener::bind(address).map_err(|error| cannot_listen("TCP", address, &error))?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

fn cannot_listen(protocol: &str, address: SocketAddr, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot listen on {protocol} {address}: {error}"))
}
