//! How quinn is set up. It sees only the stream, so its congestion control never holds media back.

use std::sync::Arc;
use std::time::Duration;

use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{ClientConfig, MtuDiscoveryConfig, ServerConfig, TransportConfig};

use super::fastpath::{KeyExporting, SecretLog};
use super::webtransport;
use crate::tls::{Identity, Trust};

/// What cameras, native viewers and relays offer in ALPN.
pub const NATIVE_PROTOCOL: &[u8] = b"panorelay";

/// The largest UDP payload: 1,500 bytes with IPv6 headers, or with IPv4 over PPPoE. Connections
/// start at 1,200 bytes and try this size at once, so that they know before media flows.
pub const MAX_PACKET_BYTES: u16 = 1452;

/// A lost handshake packet is sent again after three times this.
const INITIAL_RTT: Duration = Duration::from_millis(50);
/// Machines notice silence far sooner, and a handshake has its own limit. This frees what they have
/// forgotten, and lets a phone that has been in a lift go on without a new handshake.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Well within what the most forgetful NAT remembers.
const KEEP_ALIVE: Duration = Duration::from_millis(2500);
/// How long a path that lost large packets is left at a small size.
const MTU_PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// Over half of the way from 1,200 bytes to the largest size, so that the first probe is of that.
const SIZE_STEP_BYTES: u16 = 127;
/// The longest first message, token and all. It is also the window until that has been accepted.
pub const MAX_HELLO_BYTES: u32 = 16 << 10;
/// It allows 40 Mbit/s at 100 ms of round trip.
const ORDINARY: StreamLimits = StreamLimits {
    window_bytes: 512 << 10,
    unsent_bytes: 4 << 20,
    keeps_buffer: false,
    local_pages_only: false,
};
/// It allows 330 Mbit/s, and a backlog well above a recorder's own windows.
const BULK: StreamLimits =
    StreamLimits { window_bytes: 4 << 20, unsent_bytes: 128 << 20, keeps_buffer: true, ..ORDINARY };

/// What a peer is allowed on its stream.
#[derive(Clone, Copy, Default)]
pub(super) struct StreamLimits {
    /// What may be under way, in each direction.
    pub window_bytes: u32,
    /// A peer that leaves more than this unread is dropped.
    pub unsent_bytes: usize,
    /// Whether the receive buffer is kept while it is empty. Growing it anew copies all that it holds.
    pub keeps_buffer: bool,
    /// Whether a browser is refused unless its page is from this machine.
    pub local_pages_only: bool,
}

/// What the hosts of one process share. Cheap to clone.
#[derive(Clone)]
pub struct Config {
    pub(super) client: ClientConfig,
    pub(super) server: Option<Arc<ServerConfig>>,
    pub(super) limits: StreamLimits,
}

impl Config {
    /// For a host that only dials.
    pub fn client(trust: Trust) -> Self {
        let mut tls = trust.client_config();
        tls.alpn_protocols = vec![NATIVE_PROTOCOL.into()];
        tls.resumption = rustls::client::Resumption::disabled();
        tls.key_log = Arc::new(SecretLog);
        let tls = QuicClientConfig::try_from(tls).expect("the provider has AES-128-GCM");
        let mut client = ClientConfig::new(Arc::new(KeyExporting(Arc::new(tls))));
        client.transport_config(Arc::new(dialling(ORDINARY)));
        Self { client, server: None, limits: ORDINARY }
    }

    /// For a host that also accepts connections, from native peers and from browsers.
    pub fn server(identity: Identity, trust: Trust) -> Self {
        let mut tls = identity.server_config();
        tls.alpn_protocols = vec![NATIVE_PROTOCOL.into(), webtransport::BROWSER_PROTOCOL.into()];
        tls.send_tls13_tickets = 0;
        tls.key_log = Arc::new(SecretLog);
        let tls = QuicServerConfig::try_from(tls).expect("the provider has AES-128-GCM");
        let mut server = ServerConfig::with_crypto(Arc::new(KeyExporting(Arc::new(tls))));
        let streams =
            accepting(ORDINARY, webtransport::TWO_WAY_STREAMS, webtransport::ONE_WAY_STREAMS);
        server.transport_config(Arc::new(streams));
        Self { server: Some(Arc::new(server)), ..Self::client(trust) }
    }

    /// The same for a host without keys, which the pages of other machines must not reach.
    pub fn for_local_pages(mut self) -> Self {
        self.limits.local_pages_only = true;
        self
    }

    /// The same for machines that send bulk as messages.
    pub fn bulk(mut self) -> Self {
        self.limits = StreamLimits { local_pages_only: self.limits.local_pages_only, ..BULK };
        self.client.transport_config(Arc::new(dialling(BULK)));
        if let Some(server) = &mut self.server {
            Arc::make_mut(server).transport_config(Arc::new(accepting(BULK, 1, 0)));
        }
        self
    }
}

fn accepting(limits: StreamLimits, two_way_streams: u8, one_way_streams: u8) -> TransportConfig {
    let mut config = dialling(limits);
    config
        .max_concurrent_bidi_streams(two_way_streams.into())
        .max_concurrent_uni_streams(one_way_streams.into())
        .receive_window(MAX_HELLO_BYTES.into());
    config
}

fn dialling(StreamLimits { window_bytes, .. }: StreamLimits) -> TransportConfig {
    let mut discovery = MtuDiscoveryConfig::default();
    discovery.upper_bound(MAX_PACKET_BYTES).minimum_change(SIZE_STEP_BYTES);
    discovery.interval(MTU_PROBE_INTERVAL).black_hole_cooldown(MTU_PROBE_INTERVAL);
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(0u8.into())
        .max_concurrent_uni_streams(0u8.into())
        .stream_receive_window(window_bytes.into())
        .receive_window(window_bytes.into())
        .send_window(window_bytes.into())
        .initial_rtt(INITIAL_RTT)
        .max_idle_timeout(IDLE_TIMEOUT.try_into().ok())
        .keep_alive_interval(Some(KEEP_ALIVE))
        .mtu_discovery_config(Some(discovery));
    config
}
