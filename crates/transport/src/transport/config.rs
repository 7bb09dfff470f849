//! How quinn is configured, with the fast path and without it.

use std::sync::Arc;
use std::time::Duration;

use panorelay_proto::units::TimeDelta;
use quinn_proto::congestion::CubicConfig;
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, MtuDiscoveryConfig, ServerConfig, TransportConfig,
};

use super::acquaintances::Acquaintances;
use super::fastpath::{KeyExporting, SecretLog};
use super::open_window::OpenWindow;
use super::params::params;
use super::standing::MAX_HELLO_BYTES;
use super::stream::StreamLimits;
use super::webtransport;
use crate::clock;
use crate::packet::MAX_PACKET_BYTES;
use crate::tls::{BROWSER_PROTOCOL, Identity, Trust};

/// What cameras, native viewers and relays offer in ALPN.
pub const NATIVE_PROTOCOL: &[u8] = b"panorelay";

/// The UDP payload of the largest jumbo frame.
const MAX_JUMBO_BYTES: u16 = 9168;

/// The RTT assumed during the handshake. A lost packet is retransmitted after three times this.
const INITIAL_RTT: Duration = Duration::from_millis(50);
/// What a recorder may send in its first round trip: a page of a hundred takes.
const BULK_INITIAL_WINDOW_BYTES: u64 = 96 << 10;
/// QUIC's idle timeout. Machines notice silence far sooner, so this only frees connections that they
/// have forgotten, and lets a phone that has been in a lift go on without a new handshake.
pub(super) const IDLE_TIMEOUT: TimeDelta = TimeDelta::ms(30_000);
/// The silence after which a keep-alive is sent: well below the shortest timeouts of NATs.
pub(super) const KEEP_ALIVE: TimeDelta = TimeDelta::ms(2500);
/// How long a path that lost large packets stays at a small MTU before it is probed again.
const MTU_PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// The interval between MTU probes without the fast path, where quinn takes any heavy loss for a smaller MTU.
const QUINN_MTU_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The least step of the MTU search. At over half of the range, the first probe is the largest.
const MTU_STEP_BYTES: u16 = 127;
/// Without the fast path: how much of a burst of datagrams quinn may queue, in each direction.
const DATAGRAM_QUEUE_BYTES: usize = 96 << 10;
/// Without the fast path: how long, and for how many packets, a peer is asked to delay its ACKs.
/// Media has feedback of its own, so ACKs serve only the stream.
const ACK_DELAY: Duration = Duration::from_millis(45);
const ACK_EVERY_PACKETS: u32 = 64;

/// Limits for cameras, viewers and shards. The window allows 40 Mbit/s at an RTT of 100 ms.
const ORDINARY: StreamLimits = StreamLimits {
    window_bytes: 512 << 10,
    unsent_bytes: 4 << 20,
    keeps_buffer: false,
    local_pages_only: false,
};
/// Limits for recorders. The window allows 330 Mbit/s at an RTT of 100 ms.
const BULK: StreamLimits =
    StreamLimits { window_bytes: 4 << 20, unsent_bytes: 128 << 20, keeps_buffer: true, ..ORDINARY };

/// Who is at the other end of a connection, as far as the size of packets goes.
#[derive(Clone, Copy)]
enum Peer {
    /// A camera, a viewer or an operator; or, seen from one of those, a relay.
    Client,
    /// Another relay.
    Relay,
}

impl Peer {
    fn max_packet_bytes(self) -> u16 {
        match self {
            Self::Client => MAX_PACKET_BYTES,
            Self::Relay => params().relay_packet_bytes.clamp(MAX_PACKET_BYTES, MAX_JUMBO_BYTES),
        }
    }

    /// Path MTU discovery (RFC 8899), which is repeated every `interval`.
    fn mtu_discovery(self, interval: Duration) -> MtuDiscoveryConfig {
        let mut discovery = MtuDiscoveryConfig::default();
        discovery.upper_bound(self.max_packet_bytes());
        discovery.interval(interval).black_hole_cooldown(interval);
        if self.max_packet_bytes() == MAX_PACKET_BYTES {
            discovery.minimum_change(MTU_STEP_BYTES);
        }
        discovery
    }
}

/// What encrypts, numbers and acknowledges the packets of an established connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PacketPath {
    /// This crate's fast path, by which datagrams bypass quinn.
    Fast,
    /// Unmodified quinn.
    Quinn,
}

impl PacketPath {
    /// The one that `transport.fast_path` selects for this process.
    pub fn configured() -> Self {
        if params().fast_path { Self::Fast } else { Self::Quinn }
    }

    /// The configuration for a host that only dials.
    pub fn client(self, trust: Trust) -> Config {
        let mut tls = trust.clone().client_config();
        tls.alpn_protocols = vec![NATIVE_PROTOCOL.into()];
        tls.resumption = rustls::client::Resumption::disabled();
        if self == Self::Fast {
            tls.key_log = Arc::new(SecretLog);
        }
        let tls = Arc::new(QuicClientConfig::try_from(tls).expect("the provider has AES-128-GCM"));
        let mut client = match self {
            Self::Fast => ClientConfig::new(Arc::new(KeyExporting(tls))),
            Self::Quinn => ClientConfig::new(tls),
        };
        client.transport_config(Arc::new(self.for_media(Peer::Client)));
        Config {
            client,
            learning: Some(trust),
            server: None,
            server_for_relays: None,
            acquaintances: None,
            max_packet_bytes: MAX_PACKET_BYTES,
            limits: ORDINARY,
            packet_path: self,
            padded_bytes: 0,
        }
    }

    /// The configuration for a host that also accepts connections, from native peers and browsers.
    pub fn server(self, identity: Identity, trust: Trust) -> Config {
        let mut tls = identity.server_config();
        tls.alpn_protocols = vec![NATIVE_PROTOCOL.into(), BROWSER_PROTOCOL.into()];
        tls.send_tls13_tickets = 0;
        if self == Self::Fast {
            tls.key_log = Arc::new(SecretLog);
        }
        let tls = Arc::new(QuicServerConfig::try_from(tls).expect("the provider has AES-128-GCM"));
        let mut server = match self {
            Self::Fast => ServerConfig::with_crypto(Arc::new(KeyExporting(tls))),
            Self::Quinn => ServerConfig::with_crypto(tls),
        };
        let (two_way, one_way) = (webtransport::TWO_WAY_STREAMS, webtransport::ONE_WAY_STREAMS);
        let mut accepts = |peer| {
            server.transport_config(Arc::new(accepting(self.for_media(peer), two_way, one_way)));
            Some(Arc::new(server.clone()))
        };
        // A relay believes its member list alone, since anyone may connect to it.
        let mut config = Config { learning: None, ..self.client(trust) };
        (config.server, config.server_for_relays) = (accepts(Peer::Client), accepts(Peer::Relay));
        config.client.transport_config(Arc::new(self.for_media(Peer::Relay)));
        config.acquaintances = Some(Acquaintances::new());
        config.max_packet_bytes = Peer::Relay.max_packet_bytes();
        config
    }

    /// Transport settings under which quinn's congestion control never holds a datagram back.
    fn for_media(self, peer: Peer) -> TransportConfig {
        let mut config = for_streams(self, ORDINARY, peer);
        if self == Self::Quinn {
            let mut acks = AckFrequencyConfig::default();
            acks.ack_eliciting_threshold(ACK_EVERY_PACKETS.into())
                .max_ack_delay(Some(ACK_DELAY))
                .reordering_threshold(0u8.into());
            config
                .datagram_receive_buffer_size(Some(DATAGRAM_QUEUE_BYTES))
                .datagram_send_buffer_size(DATAGRAM_QUEUE_BYTES)
                .ack_frequency_config(Some(acks))
                .mtu_discovery_config(Some(peer.mtu_discovery(QUINN_MTU_PROBE_INTERVAL)))
                .congestion_controller_factory(Arc::new(OpenWindow::default()));
        }
        config
    }
}

/// What the hosts of one process share. Cheap to clone.
#[derive(Clone)]
pub struct Config {
    pub(super) client: ClientConfig,
    /// Whom a host that only dials believes. All its messages come from relays that this believed.
    pub(super) learning: Option<Trust>,
    pub(super) server: Option<Arc<ServerConfig>>,
    pub(super) server_for_relays: Option<Arc<ServerConfig>>,
    /// None for a host that only dials.
    pub(super) acquaintances: Option<Acquaintances>,
    /// The largest packet that peers are told they may send.
    pub(super) max_packet_bytes: u16,
    pub(super) limits: StreamLimits,
    pub(super) packet_path: PacketPath,
    pub(super) padded_bytes: usize,
}

impl Config {
    /// For a host that only dials, on the process's [`PacketPath`].
    pub fn client(trust: Trust) -> Self {
        PacketPath::configured().client(trust)
    }

    /// For a host that also accepts connections, on the process's [`PacketPath`].
    pub fn server(identity: Identity, trust: Trust) -> Self {
        PacketPath::configured().server(identity, trust)
    }

    /// Refuses browsers whose page is from another machine, as a relay without keys must.
    pub fn for_local_pages(mut self) -> Self {
        self.limits.local_pages_only = true;
        self
    }

    /// Pads small packets of the fast path to one size, so that those of many hosts that share a
    /// socket can leave in one system call.
    pub fn padded_to(self, padded_bytes: usize) -> Self {
        Self { padded_bytes, ..self }
    }

    /// Suits machines that send bulk data as messages, under QUIC's own congestion control.
    pub fn bulk(mut self) -> Self {
        self.limits = StreamLimits { local_pages_only: self.limits.local_pages_only, ..BULK };
        self.client.transport_config(Arc::new(for_streams(self.packet_path, BULK, Peer::Relay)));
        if let Some(server) = &mut self.server {
            let mut transport = accepting(for_streams(self.packet_path, BULK, Peer::Client), 1, 0);
            let mut cubic = CubicConfig::default();
            cubic.initial_window(BULK_INITIAL_WINDOW_BYTES);
            transport.congestion_controller_factory(Arc::new(cubic));
            Arc::make_mut(server).transport_config(Arc::new(transport));
        }
        // A recorder sends replicas only on the connections that it dials.
        self.server_for_relays = None;
        self
    }
}

/// Lets a client open streams, within a small window until its first message has been accepted.
fn accepting(mut config: TransportConfig, two_way: u8, one_way: u8) -> TransportConfig {
    config
        .max_concurrent_bidi_streams(two_way.into())
        .max_concurrent_uni_streams(one_way.into())
        .receive_window(MAX_HELLO_BYTES.into());
    config
}

fn for_streams(
    path: PacketPath,
    StreamLimits { window_bytes, .. }: StreamLimits,
    peer: Peer,
) -> TransportConfig {
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(0u8.into())
        .max_concurrent_uni_streams(0u8.into())
        .stream_receive_window(window_bytes.into())
        .receive_window(window_bytes.into())
        .send_window(window_bytes.into())
        .initial_rtt(INITIAL_RTT)
        .max_idle_timeout(clock::duration(IDLE_TIMEOUT).try_into().ok())
        // The fast path times its own, since only it knows when the peer was last heard.
        .keep_alive_interval((path == PacketPath::Quinn).then(|| clock::duration(KEEP_ALIVE)))
        .mtu_discovery_config(Some(peer.mtu_discovery(MTU_PROBE_INTERVAL)));
    config
}
