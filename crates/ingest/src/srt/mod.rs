//! SRT in listener mode, with the stream key as the stream ID.
//!
//! The shared task answers inductions (`cookies`) and sorts all else by connection. Each connection
//! has a task of its own, around a `receiver`. `srt-protocol` only reads and answers the conclusion:
//! it panics at some, and so ends only their sender's task.

mod cookies;
mod receiver;
mod reorder;
#[cfg(test)]
mod tests;
mod wire;

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use panorelay_node::clock;
use panorelay_node::http::{Permit, Room};
use srt_protocol::packet::{
    ControlPacket, ControlTypes, CoreRejectReason, HandshakeControlInfo, HandshakeVsInfo, Packet,
    RejectReason, ServerRejectReason, ShakeType, SocketId,
};
use srt_protocol::protocol::pending_connection::listen::Listen;
use srt_protocol::protocol::pending_connection::{AccessControlResponse, ConnectionResult};
use srt_protocol::settings::ConnInitSettings;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep_until;

use self::cookies::{Arrival, Cookies};
use self::receiver::Receiver;
use crate::connection::Writer;
use crate::params::params;
use crate::registry::{Protocol, Refusal, Registry};

/// Packets that may wait for one peer's task: a large keyframe. SRT retransmits what is dropped.
const MAX_QUEUED_PACKETS: usize = 2048;
/// Cameras send each keyframe in one burst.
const SOCKET_BUFFER_BYTES: usize = 8 << 20;
/// How long packets are still taken from a camera that a drain has cut off: it sends until it knows.
const LINGER: Duration = Duration::from_secs(1);

/// Makes a bound socket fit for [`listen`].
pub fn prepare(socket: std::net::UdpSocket) -> io::Result<UdpSocket> {
    socket2::SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket.set_nonblocking(true)?;
    socket.try_into()
}

pub async fn listen(socket: UdpSocket, registry: Arc<Registry>, room: Room) {
    let (socket, mut buffer, cookies) = (Arc::new(socket), [0; 1500], Cookies::new(Instant::now()));
    let (mut peers, mut tasks) = (HashMap::<_, mpsc::Sender<Bytes>>::new(), JoinSet::new());
    loop {
        let (len, address) = tokio::select! {
            Some(_) = tasks.join_next() => {
                peers.retain(|_, packets| !packets.is_closed());
                continue;
            }
            received = socket.recv_from(&mut buffer) => match received {
                Ok(received) => received,
                Err(_) => continue,
            },
        };
        let (id, is_proven) = match cookies.sort(Instant::now(), address, &buffer[..len]) {
            Some(Arrival::Induction(answer)) => {
                let _ = socket.try_send_to(&answer, address);
                continue;
            }
            Some(Arrival::Conclusion { socket, is_proven }) => (socket, is_proven),
            Some(Arrival::Other { socket }) => (socket, false),
            None => continue,
        };
        let datagram = || Bytes::copy_from_slice(&buffer[..len]);
        if let Some(packets) = peers.get(&(address, id)) {
            let _ = packets.try_send(datagram());
        } else if is_proven && let Some(permit) = room.enter(address.ip()) {
            let (sender, packets) = mpsc::channel(MAX_QUEUED_PACKETS);
            let peer = Peer { socket: socket.clone(), address, id, packets };
            tasks.spawn(peer.serve(datagram(), registry.clone(), permit));
            peers.insert((address, id), sender);
        }
    }
}

/// The two ends of an admitted camera's stream.
type Admitted = (Receiver, Writer);

struct Peer {
    socket: Arc<UdpSocket>,
    address: SocketAddr,
    /// The connection's socket ID at this end.
    id: u32,
    packets: mpsc::Receiver<Bytes>,
}

impl Peer {
    async fn serve(mut self, conclusion: Bytes, registry: Arc<Registry>, permit: Permit) {
        let Some((answer, admitted)) = self.conclude(conclusion, &registry) else { return };
        self.send(&answer).await;
        drop(permit);
        if let Some((receiver, writer)) = admitted {
            self.receive(&answer, receiver, writer).await;
        }
    }

    /// The answer to a conclusion whose cookie is good, and the connection unless it is refused.
    fn conclude(
        &self,
        mut conclusion: Bytes,
        registry: &Arc<Registry>,
    ) -> Option<(Vec<u8>, Option<Admitted>)> {
        let (now, cookie) = (Instant::now(), wire::word(&conclusion, cookies::COOKIE)?);
        let mut conclusion = Packet::parse(&mut conclusion, self.address.is_ipv6()).ok()?;
        let is_encrypted = has_key_material(handshake(&mut conclusion)?);
        let (recv_latency, local_sockid) =
            (clock::duration(params().srt_latency), SocketId(self.id));
        let settings = ConnInitSettings { recv_latency, local_sockid, ..Default::default() };
        let mut listen = Listen::new(settings, true);

        // The library must see an induction first, and then its own cookie, which anyone can guess.
        let mut induction = conclusion.clone();
        handshake(&mut induction)?.shake_type = ShakeType::Induction;
        let ConnectionResult::SendPacket((mut answer, _)) =
            listen.handle_packet(now, Ok((induction, self.address)))
        else {
            return None;
        };
        handshake(&mut conclusion)?.syn_cookie = handshake(&mut answer)?.syn_cookie;
        let ConnectionResult::RequestAccess(request) =
            listen.handle_packet(now, Ok((conclusion, self.address)))
        else {
            return None;
        };

        let key = request.stream_id.map(|id| id.to_string()).unwrap_or_default();
        let admitted = if is_encrypted {
            tracing::info!(peer = %self.address, "camera refused: SRT here takes no passphrase");
            Err(CoreRejectReason::Unsecure.into())
        } else {
            registry.admit(&key, Protocol::Srt, self.address).map_err(reject_reason)
        };
        let response = match admitted {
            Ok(_) => AccessControlResponse::Accepted(None),
            Err(reason) => AccessControlResponse::Rejected(reason),
        };
        let (mut answer, receiver) = match listen.handle_access_control_response(now, response) {
            ConnectionResult::Reject(Some((answer, _)), _) => (answer, None),
            ConnectionResult::Connected(Some((answer, _)), connection) => {
                let (caller, settings) = (request.remote_socket_id.0, connection.settings);
                let (first, latency) = (settings.init_seq_num, settings.recv_tsbpd_latency);
                (answer, Some(Receiver::new(now, caller, first, latency)))
            }
            _ => return None,
        };
        handshake(&mut answer)?.syn_cookie = cookie as i32;
        let mut bytes = Vec::new();
        answer.serialize(&mut bytes);
        Some((bytes, receiver.zip(admitted.ok())))
    }

    async fn receive(&mut self, answer: &[u8], mut receiver: Receiver, writer: Writer) {
        let mut last_call = None;
        loop {
            if last_call.is_some_and(|at| Instant::now() >= at) {
                self.packets.close();
                while let Ok(packet) = self.packets.try_recv() {
                    receiver.on_packet(Instant::now(), packet);
                }
                receiver.close(Instant::now());
            }
            let due = receiver.tick(Instant::now());
            while let Some(packet) = receiver.packet() {
                self.send(&packet).await;
            }
            while let Some(payload) = receiver.payload(Instant::now()) {
                writer.write(payload).await;
            }
            if receiver.is_over() {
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
                        self.send(answer).await;
                    }
                    receiver.on_packet(Instant::now(), packet);
                }
                () = sleep_until(due.min(last_call.unwrap_or(due)).into()) => {}
            }
        }
    }

    async fn send(&self, packet: &[u8]) {
        // A failure is a lost packet.
        let _ = self.socket.send_to(packet, self.address).await;
    }
}

fn handshake(packet: &mut Packet) -> Option<&mut HandshakeControlInfo> {
    match packet {
        Packet::Control(ControlPacket { control_type: ControlTypes::Handshake(it), .. }) => {
            Some(it)
        }
        _ => None,
    }
}

fn has_key_material(handshake: &HandshakeControlInfo) -> bool {
    matches!(&handshake.info, HandshakeVsInfo::V5(info) if info.ext_km.is_some())
}

fn reject_reason(refusal: Refusal) -> RejectReason {
    RejectReason::Server(match refusal {
        Refusal::Key(_) => ServerRejectReason::Unauthorized,
        Refusal::Draining => ServerRejectReason::Down,
        Refusal::Busy => ServerRejectReason::Overload,
    })
}
