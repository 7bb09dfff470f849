//! Sorts the packets of one UDP port by session.
//!
//! A check of ICE names its session. Any other packet belongs to the session that has answered its source, which it
//! does only after a check with the right password.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::check;
use crate::udp::{Path, Socket};

/// Packets that may wait for one session's task: a large keyframe. The sender repeats what is dropped.
const MAX_QUEUED_PACKETS: usize = 2048;
/// No sender's packets are larger, and the queue must not hold 2,048 times 64 kB.
const MAX_PACKET_BYTES: usize = 2000;
/// How many addresses one sender may have at a time.
const MAX_PATHS: usize = 16;

type Packet = (Instant, Path, Bytes);

/// What a packet tells of its session.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Key {
    Name(String),
    Source(SocketAddr),
}

/// The sessions of one port.
#[derive(Default)]
pub struct Switchboard(Mutex<HashMap<Key, mpsc::Sender<Packet>>>);

impl Switchboard {
    /// Gives a packet to its session, if it has one.
    pub fn deliver(&self, packet: Bytes, path: Path) {
        let name = check::session_name(&packet).map(|it| Key::Name(it.into()));
        if let Some(queue) = self.0.lock().get(&name.unwrap_or(Key::Source(path.peer)))
            && packet.len() <= MAX_PACKET_BYTES
        {
            _ = queue.try_send((Instant::now(), path, packet));
        }
    }

    /// Adds a session whose checks have this user name.
    pub fn connect(self: &Arc<Self>, name: String, socket: Arc<Socket>) -> Line {
        let ((queue, packets), name) = (mpsc::channel(MAX_QUEUED_PACKETS), Key::Name(name));
        self.0.lock().insert(name.clone(), queue.clone());
        Line {
            board: self.clone(),
            socket,
            name,
            queue,
            packets,
            last: None,
            paths: VecDeque::new(),
        }
    }
}

/// One session's packets, both ways.
pub struct Line {
    board: Arc<Switchboard>,
    socket: Arc<Socket>,
    name: Key,
    queue: mpsc::Sender<Packet>,
    packets: mpsc::Receiver<Packet>,
    /// The path of the last packet that came, and those that have been answered, oldest first.
    last: Option<Path>,
    paths: VecDeque<Path>,
}

impl Line {
    /// The next packet, after its time of arrival and its source.
    pub async fn next(&mut self) -> Option<(Instant, SocketAddr, Bytes)> {
        let (at, path, packet) = self.packets.recv().await?;
        self.last = Some(path);
        Some((at, source(path), packet))
    }

    /// Takes no more packets, and says whether all that had come have been read.
    pub fn hang_up(&mut self) -> bool {
        self.packets.close();
        self.packets.is_empty()
    }

    /// Sends a packet, unless nothing has come from that address.
    pub fn send(&mut self, packet: &[u8], to: SocketAddr) {
        let known = self.paths.iter().copied().find(|&it| source(it) == to);
        let Some(path) = self.last.filter(|&it| source(it) == to).or(known) else { return };
        // An address stays with the session that has it, so that a forged source takes no other's packets.
        self.board.0.lock().entry(Key::Source(path.peer)).or_insert_with(|| self.queue.clone());
        if known.is_none() {
            self.paths.push_back(path);
            self.forget_paths(MAX_PATHS);
        }
        self.socket.send(packet, path);
    }

    fn forget_paths(&mut self, kept: usize) {
        let mut sessions = self.board.0.lock();
        for path in self.paths.drain(..self.paths.len().saturating_sub(kept)) {
            let key = Key::Source(path.peer);
            if sessions.get(&key).is_some_and(|it| it.same_channel(&self.queue)) {
                sessions.remove(&key);
            }
        }
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        self.forget_paths(0);
        self.board.0.lock().remove(&self.name);
    }
}

/// A socket of IPv6 gives the addresses of IPv4 in its own form, which ICE does not know.
fn source(path: Path) -> SocketAddr {
    SocketAddr::new(path.peer.ip().to_canonical(), path.peer.port())
}
