//! QUIC, set up to encrypt and to carry one stream, and otherwise to stay out of the way.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::congestion::{Controller, ControllerFactory, CubicConfig};
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, EndpointConfig, MtuDiscoveryConfig, ServerConfig,
    TransportConfig,
};
use rustls::version::TLS13;

use super::webtransport;
use crate::tls::{Identity, Trust, provider};

/// What cameras, native viewers and relays offer in ALPN.
pub const NATIVE_PROTOCOL: &[u8] = b"panorelay";

/// The largest UDP payload: 1,500 bytes with IPv6 headers, or with IPv4 over PPPoE. Connections
/// start at 1,200 bytes and try this size at once, so that they know before media flows.
pub const MAX_PACKET_BYTES: u16 = 1452;

/// A lost handshake packet is sent again after three times this.
const INITIAL_RTT: Duration = Duration::from_millis(50);
/// Machines notice silence far sooner. This only frees what they have forgotten.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Three may be lost in a row before a healthy connection times out.
const KEEP_ALIVE: Duration = Duration::from_millis(2500);
/// How long a path that lost large packets is left at a small size.
const SMALL_PACKET_SPELL: Duration = Duration::from_secs(10);
/// Over half of the way from 1,200 bytes to the largest size, so that the first probe is of that.
const SIZE_STEP_BYTES: u16 = 127;
/// QUIC's acknowledgements only serve the stream, so they may be rare. It caps this at a round trip.
const ACK_DELAY: Duration = Duration::from_millis(100);
/// An acknowledgement is also due after this many packets.
const ACK_EVERY_PACKETS: u32 = 256;
/// Stream bytes under way in each direction. It allows 40 Mbit/s at 100 ms of round trip.
const STREAM_WINDOW_BYTES: u32 = 512 << 10;
/// The same for bulk: 330 Mbit/s.
const BULK_WINDOW_BYTES: u32 = 4 << 20;
/// A peer that leaves this much unread is dropped. Bulk's is well above a recorder's windows.
const MAX_UNSENT_BYTES: usize = 4 << 20;
const MAX_UNSENT_BULK_BYTES: usize = 128 << 20;
/// Datagrams pass straight through QUIC's queues, a burst at a time.
const DATAGRAM_QUEUE_BYTES: usize = 96 << 10;
/// QUIC remembers each packet until it is acknowledged, so sending stops after this much. It
/// allows 400 Mbit/s at 300 ms of round trip, and costs about 2 MiB to remember.
const MAX_UNACKNOWLEDGED_BYTES: u64 = 16 << 20;

/// What the hosts of one process share. Cheap to clone.
#[derive(Clone)]
pub struct Config {
    pub(super) endpoint: EndpointConfig,
    pub(super) client: ClientConfig,
    pub(super) server: Option<Arc<ServerConfig>>,
    pub(super) max_unsent_bytes: usize,
}

impl Config {
    /// For a host that only dials.
    pub fn client(trust: Trust) -> Self {
        let mut tls = rustls::ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(trust))
            .with_no_client_auth();
        tls.alpn_protocols = vec![NATIVE_PROTOCOL.into()];
        tls.resumption = rustls::client::Resumption::disabled();
        let tls = QuicClientConfig::try_from(tls).expect("the provider has AES-128-GCM");
        let mut client = ClientConfig::new(Arc::new(tls));
        client.transport_config(Arc::new(transport(0, 0)));
        let mut endpoint = EndpointConfig::default();
        endpoint.grease_quic_bit(false);
        Self { endpoint, client, server: None, max_unsent_bytes: MAX_UNSENT_BYTES }
    }

    /// For a host that also accepts connections, from native peers and from browsers.
    pub fn server(identity: Identity, trust: Trust) -> Self {
        let mut tls = identity.server_config();
        tls.alpn_protocols = vec![NATIVE_PROTOCOL.into(), webtransport::PROTOCOL.into()];
        tls.send_tls13_tickets = 0;
        let tls = QuicServerConfig::try_from(tls).expect("the provider has AES-128-GCM");
        let mut server = ServerConfig::with_crypto(Arc::new(tls));
        let streams = transport(webtransport::TWO_WAY_STREAMS, webtransport::ONE_WAY_STREAMS);
        server.transport_config(Arc::new(streams));
        Self { server: Some(Arc::new(server)), ..Self::client(trust) }
    }

    /// The same for machines that send bulk as messages, under QUIC's own congestion control.
    pub fn bulk(mut self) -> Self {
        let bulk = |two_way_streams| {
            let mut config = transport(two_way_streams, 0);
            config
                .stream_receive_window(BULK_WINDOW_BYTES.into())
                .receive_window(BULK_WINDOW_BYTES.into())
                .send_window(BULK_WINDOW_BYTES.into())
                .ack_frequency_config(None)
                .congestion_controller_factory(Arc::new(CubicConfig::default()));
            Arc::new(config)
        };
        self.max_unsent_bytes = MAX_UNSENT_BULK_BYTES;
        self.client.transport_config(bulk(0));
        if let Some(server) = &mut self.server {
            Arc::make_mut(server).transport_config(bulk(1));
        }
        self
    }
}

fn transport(two_way_streams: u8, one_way_streams: u8) -> TransportConfig {
    let mut discovery = MtuDiscoveryConfig::default();
    discovery.upper_bound(MAX_PACKET_BYTES).minimum_change(SIZE_STEP_BYTES);
    discovery.interval(SMALL_PACKET_SPELL).black_hole_cooldown(SMALL_PACKET_SPELL);
    let mut acks = AckFrequencyConfig::default();
    acks.ack_eliciting_threshold(ACK_EVERY_PACKETS.into())
        .max_ack_delay(Some(ACK_DELAY))
        .reordering_threshold(0u8.into());
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(two_way_streams.into())
        .max_concurrent_uni_streams(one_way_streams.into())
        .stream_receive_window(STREAM_WINDOW_BYTES.into())
        .receive_window(STREAM_WINDOW_BYTES.into())
        .send_window(STREAM_WINDOW_BYTES.into())
        .datagram_receive_buffer_size(Some(DATAGRAM_QUEUE_BYTES))
        .datagram_send_buffer_size(DATAGRAM_QUEUE_BYTES)
        .initial_rtt(INITIAL_RTT)
        .max_idle_timeout(IDLE_TIMEOUT.try_into().ok())
        .keep_alive_interval(Some(KEEP_ALIVE))
        .mtu_discovery_config(Some(discovery))
        .ack_frequency_config(Some(acks))
        .congestion_controller_factory(Arc::new(OpenWindow::default()));
    config
}

/// No congestion control, because `hop` has it: only a bound on what QUIC must remember.
#[derive(Clone, Default)]
struct OpenWindow {
    unacknowledged_bytes: u64,
}

impl OpenWindow {
    /// A window beyond 32 bits also turns quinn's pacer off.
    const OPEN: u64 = 1 << 40;
}

impl Controller for OpenWindow {
    fn on_sent(&mut self, _: Instant, bytes: u64, _: u64) {
        self.unacknowledged_bytes += bytes;
    }

    fn on_end_acks(&mut self, _: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.unacknowledged_bytes = in_flight;
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, lost_bytes: u64) {
        self.unacknowledged_bytes = self.unacknowledged_bytes.saturating_sub(lost_bytes);
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        match self.unacknowledged_bytes {
            ..MAX_UNACKNOWLEDGED_BYTES => Self::OPEN,
            _ => MAX_UNACKNOWLEDGED_BYTES,
        }
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        Self::OPEN
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for OpenWindow {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}
