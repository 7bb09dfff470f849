//! SRT in listener mode. The stream ID is the stream key, or its start if the rest is the passphrase.
//!
//! The shared task answers inductions (`cookies`) and sorts all else by connection. Each connection
//! has a task of its own, which ends the `handshake` and then runs a `receiver`.

mod cookies;
mod encryption;
mod flow;
mod handshake;
mod losses;
#[cfg(test)]
mod path_tests;
mod receiver;
mod reorder;
#[cfg(test)]
mod tests;
mod wire;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use panorelay_media::mpegts_loss_mark;
use panorelay_node::http::{Permit, Room};
use tokio::sync::mpsc;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep_until;

use self::cookies::{Arrival, Cookies};
use self::encryption::Opened;
use self::handshake::Admitted;
pub use self::handshake::{ClaimHandshake, Handshakes};
use self::losses::Losses;
use crate::udp::{Inbox, Path, Socket};

/// Packets that may wait for one peer's task: a large keyframe. SRT retransmits what is dropped.
const MAX_QUEUED_PACKETS: usize = 2048;
/// How long packets are still taken from a camera that a drain has cut off: it sends until it knows.
const LINGER: Duration = Duration::from_secs(1);

/// Serves for ever. Whatever belongs to no connection of SRT is given to `other`.
pub async fn listen(
    socket: Arc<Socket>,
    handshakes: Arc<Handshakes>,
    room: Room,
    other: impl Fn(Bytes, Path),
) {
    let (mut inbox, cookies) = (Inbox::default(), Cookies::new(Instant::now()));
    let (mut peers, mut tasks) = (HashMap::<_, mpsc::Sender<Bytes>>::new(), JoinSet::new());
    loop {
        let (datagram, path) = tokio::select! {
            Some(_) = tasks.join_next() => {
                peers.retain(|_, packets| !packets.is_closed());
                continue;
            }
            received = socket.receive(&mut inbox) => received,
        };
        let address = path.peer;
        let (id, is_proven) = match cookies.sort(Instant::now(), address, &datagram) {
            Some(Arrival::Induction(answer)) => {
                socket.send(&answer, path);
                continue;
            }
            Some(Arrival::Conclusion { socket, is_proven }) => (socket, is_proven),
            Some(Arrival::Other { socket }) => (socket, false),
            None => continue,
        };
        if let Some(packets) = peers.get(&(address, id)) {
            let _ = packets.try_send(datagram);
        } else if is_proven && let Some(permit) = room.enter(address.ip()) {
            let (sender, packets) = mpsc::channel(MAX_QUEUED_PACKETS);
            let peer = Peer { socket: socket.clone(), path, id, packets };
            tasks.spawn(peer.serve(datagram, handshakes.clone(), permit));
            peers.insert((address, id), sender);
        } else {
            other(datagram, path);
        }
    }
}

struct Peer {
    socket: Arc<Socket>,
    path: Path,
    /// The connection's socket ID at this end.
    id: u32,
    packets: mpsc::Receiver<Bytes>,
}

impl Peer {
    async fn serve(mut self, conclusion: Bytes, handshakes: Arc<Handshakes>, permit: Permit) {
        // Trying passphrases takes long enough to hold other cameras' packets up.
        let concluded =
            spawn_blocking(move || handshakes.conclude(self.path.peer, self.id, conclusion));
        let Ok(Some((answer, admitted))) = concluded.await else { return };
        drop(permit);
        self.send(&answer);
        if let Some(admitted) = admitted {
            self.receive(&answer, admitted).await;
        }
    }

    async fn receive(&mut self, answer: &[u8], admitted: Admitted) {
        let Admitted { mut receiver, mut decryptor, writer, report } = admitted;
        let mut open = |packet| match &mut decryptor {
            Some(decryptor) => decryptor.open(packet),
            None => Some(Opened::Packet(packet)),
        };
        let (mut last_call, mut losses) = (None, Losses::default());
        loop {
            if last_call.is_some_and(|at| Instant::now() >= at) {
                self.packets.close();
                while let Ok(packet) = self.packets.try_recv() {
                    if let Some(Opened::Packet(packet)) = open(packet) {
                        receiver.on_packet(Instant::now(), packet);
                    }
                }
                receiver.close(Instant::now());
            }
            let due = receiver.tick(Instant::now());
            while let Some(packet) = receiver.packet() {
                self.send(&packet);
            }
            while let Some((lost, payload)) = receiver.payload(Instant::now()) {
                losses.see(Instant::now(), lost, payload.len());
                let mark = mpegts_loss_mark(losses.bytes_of(lost));
                if !mark.is_empty() {
                    writer.write(mark.into()).await;
                }
                writer.write(payload).await;
            }
            losses.problem(Instant::now(), receiver.is_over()).inspect(|it| report(it));
            if receiver.is_over() {
                losses
                    .silence()
                    .filter(|_| receiver.has_timed_out(Instant::now()))
                    .inspect(|it| report(it));
                return;
            }
            // Packets go before the timer: while the decoder held us up, the caller was not silent.
            tokio::select! {
                biased;
                _ = writer.closed(), if last_call.is_none() => {
                    let now = Instant::now();
                    last_call = Some(now);
                    if writer.is_drained() {
                        receiver.dismiss(now);
                        last_call = Some(now + LINGER);
                    }
                }
                Some(packet) = self.packets.recv() => {
                    if wire::word(&packet, 0) == Some(wire::HANDSHAKE) {
                        // The caller asks again, so the answer was lost.
                        self.send(answer);
                    }
                    match open(packet) {
                        Some(Opened::Packet(packet)) => receiver.on_packet(Instant::now(), packet),
                        Some(Opened::Answer(answer)) => self.send(&answer),
                        None => {}
                    }
                }
                () = sleep_until(due.min(last_call.unwrap_or(due)).into()) => {}
            }
        }
    }

    fn send(&self, packet: &[u8]) {
        self.socket.send(packet, self.path);
    }
}
