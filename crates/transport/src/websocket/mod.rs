//! The WebSockets of one host, on that host's own thread.
//!
//! The HTTP server hands each over once it is open. From then on it costs only its shard's time, so
//! WebSockets scale with the shards, and admission sees their work with all other.

mod peer;
mod pipe;
mod system;
mod tcp;

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use mio::{Events, Interest, Poll, Token};
use panorelay_proto::machine::{ConnId, Machine};
use panorelay_proto::units::{Time, TimeDelta};
use rustc_hash::FxHashMap;

use self::peer::Peer;
pub use self::pipe::Pipe;
pub use self::tcp::Congestion;
use crate::socket::is_isolated;
use crate::transport::{Host, Sink, Tunnels};

/// Proxies end a connection that is silent for long.
const PING_INTERVAL: TimeDelta = TimeDelta::ms(2500);
/// The most sockets that are found to be ready in one tick.
const MAX_EVENTS: usize = 1024;
/// The state of so many is asked of the processor at once.
const BATCH_PEERS: usize = 16;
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
    pub(crate) fn new() -> io::Result<Self> {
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
        if !is_isolated() {
            for batch in std::mem::take(&mut self.ready).chunks(BATCH_PEERS) {
                batch.iter().filter_map(|conn| self.peers.get(conn)).for_each(|it| it.prefetch());
                batch.iter().for_each(|&conn| self.fetch(now, conn));
                host.machine().prefetch_for(batch);
                batch.iter().for_each(|&conn| self.deliver(now, conn, host, sink));
            }
        }
        self.ping(now);
        for conn in self.gone.drain(..) {
            self.peers.remove(&conn);
            host.receive_frame(now, conn, &[], sink);
        }
    }

    fn fetch(&mut self, now: Time, conn: ConnId) {
        match self.peers.get_mut(&conn).map(|peer| peer.fetch(now)) {
            Some(Ok(true)) => self.ready.push(conn),
            Some(Err(_)) => self.gone.push(conn),
            Some(Ok(false)) | None => {}
        }
    }

    fn deliver<M: Machine>(&mut self, now: Time, conn: ConnId, host: &mut Host<M>, sink: Sink<'_>) {
        let Some(peer) = self.peers.get_mut(&conn) else { return };
        peer.review(now).into_iter().for_each(|stream| host.tunnels().set_stream(conn, stream));
        while let Some(frame) = peer.next_frame(now) {
            host.receive_frame(now, conn, &frame, sink);
        }
        if peer.has_unsent() {
            self.flush(conn);
        }
    }

    /// Sends what a host has for its tunnels, each burst by one system call.
    pub fn send(&mut self, now: Time, tunnels: &mut Tunnels) {
        let mut output = tunnels.output().peekable();
        while let Some((conn, frame)) = output.next() {
            match (self.peers.get_mut(&conn), frame) {
                (Some(peer), Some(frame)) => peer.write(frame),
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
                Some(peer) if peer.has_expired(now) => self.gone.push(conn),
                Some(peer) => {
                    peer.ping();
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
            Some(Err(_)) => self.gone.push(conn),
            None => {}
        }
    }
}

impl AsFd for WebSockets {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.poll.registry().as_fd()
    }
}
