//! SRT in listener mode, with the stream key as the stream ID.
//!
//! Each peer has a task of its own around `srt-protocol`'s state machines, and the shared task only
//! sorts datagrams by address. The library panics at some packets, and so ends only their sender.

mod reorder;

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use panorelay_node::clock;
use panorelay_node::http::{Permit, Room};
use srt_protocol::connection::{Action, Connection, DuplexConnection, Input};
use srt_protocol::packet::{
    ControlPacket, ControlTypes, CoreRejectReason, HandshakeVsInfo, Packet, RejectReason,
    ServerRejectReason,
};
use srt_protocol::protocol::pending_connection::listen::Listen;
use srt_protocol::protocol::pending_connection::{AccessControlResponse, ConnectionResult};
use srt_protocol::settings::ConnInitSettings;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use self::reorder::ReorderBuffer;
use crate::connection::Writer;
use crate::params::params;
use crate::registry::{Protocol, Refusal, Registry};

/// How every handshake packet starts: a control packet of type 0.
const HANDSHAKE: [u8; 2] = [0x80, 0];
/// As long as libsrt tries to connect.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// Packets that may wait for one peer's task: a large keyframe. SRT retransmits what is dropped.
const MAX_QUEUED_PACKETS: usize = 2048;
/// Cameras send each keyframe in one burst.
const SOCKET_BUFFER_BYTES: usize = 8 << 20;

/// Makes a bound socket fit for [`listen`].
pub fn prepare(socket: std::net::UdpSocket) -> io::Result<UdpSocket> {
    socket2::SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket.set_nonblocking(true)?;
    socket.try_into()
}

pub async fn listen(socket: UdpSocket, registry: Arc<Registry>, room: Room) {
    let (socket, mut buffer) = (Arc::new(socket), [0; 1500]);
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
        if !peers.contains_key(&address)
            && buffer[..len].starts_with(&HANDSHAKE)
            && let Some(permit) = room.enter(address.ip())
        {
            let (sender, packets) = mpsc::channel(MAX_QUEUED_PACKETS);
            let peer = Peer { socket: socket.clone(), address, packets };
            tasks.spawn(peer.serve(registry.clone(), permit));
            peers.insert(address, sender);
        }
        if let Some(packets) = peers.get(&address) {
            let _ = packets.try_send(Bytes::copy_from_slice(&buffer[..len]));
        }
    }
}

struct Peer {
    socket: Arc<UdpSocket>,
    address: SocketAddr,
    packets: mpsc::Receiver<Bytes>,
}

impl Peer {
    async fn serve(mut self, registry: Arc<Registry>, permit: Permit) {
        if let Ok(Some((connection, writer))) =
            timeout(HANDSHAKE_TIMEOUT, self.handshake(&registry)).await
        {
            drop(permit);
            self.receive(DuplexConnection::new(connection), writer).await;
        }
    }

    async fn handshake(&mut self, registry: &Arc<Registry>) -> Option<(Connection, Writer)> {
        let recv_latency = clock::duration(params().srt_latency);
        let mut listen = Listen::new(ConnInitSettings { recv_latency, ..Default::default() }, true);
        let mut writer = None;
        loop {
            let packet = self.next_packet().await?;
            let is_encrypted = has_key_material(&packet);
            let mut result = listen.handle_packet(Instant::now(), Ok((packet, self.address)));
            if let ConnectionResult::RequestAccess(request) = result {
                let key = request.stream_id.map(|id| id.to_string()).unwrap_or_default();
                let admitted = if is_encrypted {
                    tracing::info!(peer = %self.address, "camera refused: SRT here takes no passphrase");
                    Err(CoreRejectReason::Unsecure.into())
                } else {
                    registry.admit(&key, Protocol::Srt, self.address).map_err(reject_reason)
                };
                let response = match admitted {
                    Ok(admitted) => {
                        writer = Some(admitted);
                        AccessControlResponse::Accepted(None)
                    }
                    Err(reason) => AccessControlResponse::Rejected(reason),
                };
                result = listen.handle_access_control_response(Instant::now(), response);
            }
            match result {
                ConnectionResult::SendPacket((packet, _)) => self.send(&packet).await,
                ConnectionResult::Reject(Some((packet, _)), _) => {
                    self.send(&packet).await;
                    return None;
                }
                ConnectionResult::Connected(Some((packet, _)), connection) => {
                    self.send(&packet).await;
                    return Some((connection, writer?));
                }
                _ => {}
            }
        }
    }

    async fn receive(&mut self, mut connection: DuplexConnection, writer: Writer) {
        let settings = connection.settings();
        let mut reorder = ReorderBuffer::new(settings.init_seq_num, settings.recv_tsbpd_latency);
        let mut input = Input::Timer;
        loop {
            if let Input::Packet(Ok((Packet::Data(data), _))) = &input
                && data.dest_sockid == connection.settings().local_sockid
            {
                reorder.push(Instant::now(), data.seq_number, data.payload.clone());
            }
            while let Some(payload) = reorder.pop(Instant::now()) {
                writer.write(payload).await;
            }
            input = match connection.handle_input(Instant::now(), input) {
                // The library acknowledges and asks for retransmissions, but its data comes too late.
                Action::ReleaseData(_) => Input::DataReleased,
                Action::SendPacket((packet, _)) => {
                    self.send(&packet).await;
                    Input::PacketSent
                }
                Action::UpdateStatistics(_) => Input::StatisticsUpdated,
                Action::WaitForData(wait) => tokio::select! {
                    Some(packet) = self.next_packet() => Input::Packet(Ok((packet, self.address))),
                    () = sleep(wait) => Input::Timer,
                    _ = writer.closed() => break,
                },
                Action::Close => return,
            };
        }
        let (dest_sockid, control_type) =
            (connection.settings().remote_sockid, ControlTypes::Shutdown);
        let timestamp = srt_protocol::packet::TimeStamp::MIN;
        self.send(&Packet::Control(ControlPacket { timestamp, dest_sockid, control_type })).await;
    }

    async fn next_packet(&mut self) -> Option<Packet> {
        loop {
            if let Ok(packet) =
                Packet::parse(&mut self.packets.recv().await?, self.address.is_ipv6())
            {
                return Some(packet);
            }
        }
    }

    async fn send(&self, packet: &Packet) {
        let mut bytes = Vec::new();
        packet.serialize(&mut bytes);
        // A failure is a lost packet.
        let _ = self.socket.send_to(&bytes, self.address).await;
    }
}

fn has_key_material(packet: &Packet) -> bool {
    let Packet::Control(ControlPacket { control_type: ControlTypes::Handshake(handshake), .. }) =
        packet
    else {
        return false;
    };
    matches!(&handshake.info, HandshakeVsInfo::V5(info) if info.ext_km.is_some())
}

fn reject_reason(refusal: Refusal) -> RejectReason {
    RejectReason::Server(match refusal {
        Refusal::Key(_) => ServerRejectReason::Unauthorized,
        Refusal::Draining => ServerRejectReason::Down,
        Refusal::Busy => ServerRejectReason::Overload,
    })
}
