//! WHIP (RFC 9725), by which browsers and OBS send WebRTC. The stream key is the bearer token.
//!
//! It has no port of its own: `http` is served on those of RTMP, and the media comes to that of SRT. Each sender has a
//! task around a [`Session`], which answers its `offer`, tells it when its link falls (`ceiling`), puts its tracks on one
//! clock (`lip_sync`) and writes them as FLV (`tags`). From there on it is a stream like any other.

mod ceiling;
mod check;
mod http;
mod lip_sync;
mod matrix;
mod offer;
mod opening;
#[cfg(test)]
mod sender;
mod session;
mod switchboard;
mod tags;
mod tail;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use panorelay_node::keys::Keys;
use panorelay_proto::call::CallName;
use parking_lot::Mutex;
use tokio::net::lookup_host;
use tokio::time::{sleep_until, timeout};

pub(crate) use self::http::serve;
pub use self::offer::BadOffer;
pub use self::session::{Ending, Output, Session};
use self::switchboard::{Line, Switchboard};
use crate::connection::{Closer, Writer};
use crate::pool::route;
use crate::registry::{Protocol, Refusal, Registry};
use crate::udp::{Path, Socket};

/// Where offers are sent.
pub const PATH: &str = "/whip";
/// Of how many sessions that are over it can still say why.
const MAX_ENDED: usize = 1024;
/// How long the addresses of the ingest's name are awaited.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
/// Why a session is closed that its sender has deleted.
const GOODBYE: &str = "the camera has ended its stream";
const LEFT_HANDSHAKE: &str = "the camera has hung up during the handshake of DTLS: if its certificate is of RSA, give it one of ECDSA";
const LOST_AT_END: &str =
    "the last pictures are missing, because part of the stream was lost on its way";

/// All senders of one ingest.
pub(crate) struct Whip {
    registry: Arc<Registry>,
    socket: Arc<Socket>,
    port: u16,
    switchboard: Arc<Switchboard>,
    /// The secret name of each session, and what closes it, oldest first.
    sessions: Mutex<VecDeque<(String, Closer)>>,
}

impl Whip {
    /// One whose media comes to a `socket` with this `port`.
    pub fn new(registry: Arc<Registry>, socket: Arc<Socket>, port: u16) -> Self {
        Self { registry, socket, port, switchboard: Arc::default(), sessions: Mutex::default() }
    }

    /// Gives a packet to the session that it is for, if any.
    pub fn deliver(&self, packet: Bytes, path: Path) {
        self.switchboard.deliver(packet, path);
    }

    /// Where a sender might reach this ingest. A name that leads to a whole pool gives all of its addresses, and
    /// only this one answers the sender's checks.
    async fn addresses(&self, dialled: impl Iterator<Item = IpAddr>) -> Vec<SocketAddr> {
        let config = &self.registry.config;
        let named = timeout(LOOKUP_TIMEOUT, lookup_host(format!("{}:0", config.host))).await;
        let named = named.into_iter().flatten().flatten().map(|it| it.ip());
        let mut addresses = Vec::new();
        for ip in dialled.chain(named).chain([config.listen]).map(|it| it.to_canonical()) {
            let address = SocketAddr::new(ip, self.port);
            if !ip.is_unspecified() && !addresses.contains(&address) {
                addresses.push(address);
            }
        }
        addresses
    }

    /// Admits a sender's stream, and returns the name of its session.
    fn start(&self, mut session: Session, key: &str, peer: SocketAddr) -> Result<String, Refusal> {
        let call = self.registry.check_key(key)?.key.call;
        let writer = route::admit(&self.registry, key, Protocol::Whip, peer)?;
        let name = format!("{:.32}", blake3::hash(Keys::generate().as_bytes()).to_hex());
        let mut sessions = self.sessions.lock();
        sessions.push_back((name.clone(), writer.closer.clone()));
        let ended = sessions.iter().filter(|it| it.1.has_ended()).count();
        if let Some(oldest) = sessions.iter().position(|it| ended > MAX_ENDED && it.1.has_ended()) {
            sessions.remove(oldest);
        }
        let line = self.switchboard.connect(session.user_name(), self.socket.clone());
        let (registry, port) = (self.registry.clone(), self.port);
        tokio::spawn(async move {
            let ending = receive(&mut session, line, &writer).await;
            if let lost @ 1.. = session.lost_at_end() {
                registry.note_dropped(&call, lost, LOST_AT_END);
            }
            tell_of(ending, &session, &registry, &call, &writer.closer, port);
        });
        Ok(name)
    }

    /// Ends a session, and returns why it has ended, which may have been earlier. None if it is not known.
    fn end(&self, name: &str) -> Option<String> {
        let is_named =
            |known: &str| blake3::hash(known.as_bytes()) == blake3::hash(name.as_bytes());
        let closer = self.sessions.lock().iter().find(|it| is_named(&it.0))?.1.clone();
        closer.close(GOODBYE);
        closer.reason()
    }
}

/// Runs a session to its end.
async fn receive(session: &mut Session, mut line: Line, writer: &Writer) -> Ending {
    loop {
        match session.poll(Instant::now()) {
            Output::Send(to, packet) => line.send(&packet, to),
            Output::Flv(bytes) => writer.write(bytes).await,
            Output::End(ending) => return ending,
            Output::Wait(_) if writer.closer.is_closed() && line.hang_up() => session.close(),
            // Packets go before the timer: while the decoder held us up, the sender was not silent.
            Output::Wait(until) => tokio::select! {
                biased;
                Some((at, from, packet)) = line.next() => session.receive(at, from, &packet),
                _ = writer.closed() => {}
                () = sleep_until(until.into()) => session.tick(Instant::now()),
            },
        }
    }
}

/// Has the call's status say what has ended a session, unless that is as it should be.
fn tell_of(
    ending: Ending,
    session: &Session,
    registry: &Registry,
    call: &CallName,
    camera: &Closer,
    port: u16,
) {
    let has_left = camera.reason().is_none_or(|it| it == GOODBYE);
    let why = match ending {
        // Its own goodbye may have closed it already.
        Ending::Closed if has_left && session.is_in_handshake() => {
            camera.note_fault(LEFT_HANDSHAKE);
            registry.update(call, |status| status.problem = Some(LEFT_HANDSHAKE.into()));
            LEFT_HANDSHAKE.into()
        }
        Ending::Closed => return,
        Ending::BrokenOff => return registry.note_broken_off(call, camera),
        Ending::Unreached => {
            format!("the camera's media has not come: a firewall may block UDP port {port}")
        }
        Ending::Unusable(why) => why,
    };
    if !camera.is_closed() {
        camera.note_fault(&why);
    }
    registry.give_up(call, camera, "stream", &why);
}
