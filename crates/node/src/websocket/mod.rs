//! The WebSockets of one host, on that host's own thread.
//!
//! The HTTP server hands each over once it is open. From then on it costs only its shard's time, so
//! WebSockets scale with the shards, and admission sees their work with all other.

mod peer;
mod pipe;
mod tcp;

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use bytes::Bytes;
use mio::{Events, Interest, Poll, Token};
use panorelay_proto::machine::{ConnId, Machine};
use panorelay_proto::units::{Time, TimeDelta};
use rustc_hash::FxHashMap;
use tungstenite::Message;

use self::peer::Peer;
pub use self::pipe::Pipe;
pub use self::tcp::Congestion;
use crate::socket::is_isolated;
use crate::transport::{Host, Sink, Tunnels};

/// Proxies end a connection that is silent for long.
const PING_INTERVAL: TimeDelta = TimeDelta::ms(2500);
/// The most sockets that are found to be ready in one tick.
const MAX_EVENTS: usize = 1024;
/// What IPv4 and TCP add to each segment.
const HEADER_BYTES: usize = 52;

/// Its file descriptor is readable when any of them has news.
pub struct WebSockets {
    poll: Poll,
    events: Events,
    peers: FxHashMap<ConnId, Box<Peer>>,
    /// Those that may have more to read, or room for more to write.
    ready: Vec<ConnId>,
    /// When each is next pinged or given up, the soonest first.
    pings: VecDeque<(Time, ConnId)>,
    /// Those that have gone, of which the host has yet to hear.
    gone: Vec<ConnId>,
    sent_bytes: u64,
}

impl WebSockets {
    pub fn new() -> io::Result<Self> {
        let (poll, events) = (Poll::new()?, Events::with_capacity(MAX_EVENTS));
        let (peers, ready, pings, gone, sent_bytes) = Default::default();
        Ok(Self { poll, events, peers, ready, pings, gone, sent_bytes })
    }

    /// Gives a host a WebSocket that has just opened. The `permit` is kept until that has gone.
    pub fn adopt<M: Machine>(
        &mut self,
        now: Time,
        (mut pipe, permit): (Pipe, Box<dyn Send>),
        host: &mut Host<M>,
        sink: Sink<'_>,
    ) {
        let (conn, both) = (host.open_tunnel(now, sink), Interest::READABLE | Interest::WRITABLE);
        if let Err(error) = self.poll.registry().register(&mut pipe.tcp, Token(conn.0 as _), both) {
            tracing::warn!(%error, "cannot wait for a WebSocket");
            return self.gone.push(conn);
        }
        self.peers.insert(conn, Peer::new(now, pipe, permit).into());
        self.ready.push(conn);
        self.pings.push_back((now + PING_INTERVAL, conn));
    }

    /// All that it has sent, headers included.
    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    /// Whether any may have more to read, of which its file descriptor will not tell.
    pub fn has_more(&self) -> bool {
        !self.ready.is_empty()
    }

    /// Gives the host some of what each peer has sent.
    pub fn receive<M: Machine>(&mut self, now: Time, host: &mut Host<M>, sink: Sink<'_>) {
        if !self.peers.is_empty() && self.poll.poll(&mut self.events, Some(Duration::ZERO)).is_ok()
        {
            self.ready.extend(self.events.iter().map(|event| ConnId(event.token().0 as u64)));
            self.ready.sort_unstable();
            self.ready.dedup();
        }
        for conn in std::mem::take(&mut self.ready) {
            let Some(peer) = self.peers.get_mut(&conn) else { continue };
            let fetched = if is_isolated() { Ok(true) } else { peer.fetch(now) };
            host.tunnels().set_stream(conn, peer.stream(now));
            while let Some(frame) = peer.next_frame(now) {
                host.receive_frame(now, conn, &frame, sink);
            }
            match fetched {
                Ok(has_more) => self.ready.extend(has_more.then_some(conn)),
                Err(_) => self.remove(conn),
            }
            self.flush(conn);
        }
        self.ping(now);
        self.gone.drain(..).for_each(|conn| host.receive_frame(now, conn, &[], sink));
    }

    /// Sends what a host has for its tunnels, each burst by one system call.
    pub fn send(&mut self, now: Time, tunnels: &mut Tunnels) {
        let mut output = tunnels.output().peekable();
        while let Some((conn, frame)) = output.next() {
            match (self.peers.get_mut(&conn), frame) {
                (Some(peer), Some(frame)) => peer.write(Message::Binary(frame)),
                (Some(peer), None) => peer.close(now, None),
                (None, _) => {}
            }
            if output.peek().is_none_or(|(next, _)| *next != conn) {
                self.flush(conn);
            }
        }
    }

    fn ping(&mut self, now: Time) {
        while let Some((_, conn)) = self.pings.pop_front_if(|(at, _)| *at <= now) {
            match self.peers.get_mut(&conn) {
                Some(peer) if peer.has_expired(now) => self.remove(conn),
                Some(peer) => {
                    peer.write(Message::Ping(Bytes::new()));
                    self.pings.push_back((now + PING_INTERVAL, conn));
                    self.flush(conn);
                }
                None => {}
            }
        }
    }

    fn flush(&mut self, conn: ConnId) {
        match self.peers.get_mut(&conn).filter(|_| !is_isolated()).map(|peer| peer.send()) {
            Some(Ok(bytes)) => {
                let headers = bytes.div_ceil(Tunnels::FRAME_BYTES) * HEADER_BYTES;
                self.sent_bytes += (bytes + headers) as u64;
            }
            Some(Err(_)) => self.remove(conn),
            None => {}
        }
    }

    fn remove(&mut self, conn: ConnId) {
        self.gone.extend(self.peers.remove(&conn).map(|_| conn));
    }
}

impl AsFd for WebSockets {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.poll.registry().as_fd()
    }
}
