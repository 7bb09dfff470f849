//! A TLS session that keeps the keys of the established connection for the fast path, and gives quinn
//! stand-ins that encrypt nothing.

use std::any::Any;
use std::cell::RefCell;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use aws_lc_rs::constant_time::verify_slices_are_equal;
use bytes::BytesMut;
use quinn_proto::crypto::rustls::{HandshakeData, QuicClientConfig, QuicServerConfig};
use quinn_proto::crypto::{
    self, CryptoError, ExportKeyingMaterialError, HeaderKey, KeyPair, PacketKey, Session,
    UnsupportedVersion,
};
use quinn_proto::transport_parameters::TransportParameters;
use quinn_proto::{ConnectError, ConnectionId, Side, TransportError};
use zeroize::Zeroizing;

use super::acks::MAX_ACK_DELAY_MS;
use super::cipher::{NUMBER_BYTES, SUITES, Secret, TAG_BYTES};
use super::keys::Keys;

/// The room after an inner packet: enough for the real tag, and for its number to grow.
const TRAILER_BYTES: usize = TAG_BYTES + NUMBER_BYTES - 1;

/// Takes the place of the tag in each packet that the fast path hands to quinn.
pub const INNER_TRAILER: [u8; TRAILER_BYTES] = [0xa5; TRAILER_BYTES];

/// Set while one connection's fast path is handing quinn a packet that it has authenticated. Only
/// then does that connection's [`NullKey`] accept one, so none from the network can pass.
#[derive(Clone, Default)]
pub struct Handover(Arc<AtomicBool>);

impl Handover {
    pub fn during(&self, give: impl FnOnce()) {
        self.0.store(true, Relaxed);
        give();
        self.0.store(false, Relaxed);
    }
}

/// What the fast path needs to know about a packet of quinn's, left in place of its tag.
pub struct Trailer {
    pub number: u64,
    pub header_bytes: usize,
}

impl Trailer {
    pub fn read(packet: &[u8]) -> Self {
        let &[number @ .., header_bytes] = packet.last_chunk::<9>().expect("quinn left buffer");
        Self { number: u64::from_be_bytes(number), header_bytes: header_bytes.into() }
    }
}

/// What quinn has in place of 1-RTT keys. It encrypts nothing.
#[derive(Clone, Default)]
struct NullKey(Handover);

impl NullKey {
    fn packet_keys(&self) -> KeyPair<Box<dyn PacketKey>> {
        KeyPair { local: Box::new(self.clone()), remote: Box::new(self.clone()) }
    }

    fn header_keys(&self) -> KeyPair<Box<dyn HeaderKey>> {
        KeyPair { local: Box::new(self.clone()), remote: Box::new(self.clone()) }
    }
}

impl PacketKey for NullKey {
    fn encrypt(&self, number: u64, packet: &mut [u8], header_bytes: usize) {
        let [buffer @ .., last] = packet.last_chunk_mut::<9>().expect("quinn left buffer");
        (*buffer, *last) = (number.to_be_bytes(), header_bytes as u8);
    }

    fn decrypt(&self, _: u64, _: &[u8], payload: &mut BytesMut) -> Result<(), CryptoError> {
        let len = payload.len().checked_sub(TRAILER_BYTES).ok_or(CryptoError)?;
        if !self.0.0.load(Relaxed) {
            return Err(CryptoError);
        }
        payload.truncate(len);
        Ok(())
    }

    fn tag_len(&self) -> usize {
        TRAILER_BYTES
    }

    fn confidentiality_limit(&self) -> u64 {
        u64::MAX
    }

    fn integrity_limit(&self) -> u64 {
        u64::MAX
    }
}

impl HeaderKey for NullKey {
    fn decrypt(&self, _: usize, _: &mut [u8]) {}

    fn encrypt(&self, _: usize, _: &mut [u8]) {}

    fn sample_size(&self) -> usize {
        TAG_BYTES
    }
}

/// What a connection learns by asking its session for "handshake data".
pub struct HandshakeResult {
    /// What ALPN agreed.
    pub protocol: Option<Vec<u8>>,
    /// The real keys, the first time that there are any.
    pub keys: Option<Keys>,
    pub handover: Handover,
}

impl HandshakeResult {
    pub fn take(quic: &quinn_proto::Connection) -> Option<Self> {
        Some(*quic.crypto_session().handshake_data()?.downcast().ok()?)
    }
}

thread_local! {
    /// The client's and the server's secret, while the session that made them reads its handshake.
    static LOGGED: RefCell<Secrets> = RefCell::default();
}

type Secrets = [Option<Zeroizing<Vec<u8>>>; 2];

/// How rustls tells a connection's secrets. They go to its session, and nowhere else.
#[derive(Debug)]
pub struct SecretLog;

impl rustls::KeyLog for SecretLog {
    fn log(&self, label: &str, _: &[u8], secret: &[u8]) {
        let side = match label {
            "CLIENT_TRAFFIC_SECRET_0" => Side::Client,
            "SERVER_TRAFFIC_SECRET_0" => Side::Server,
            _ => return,
        };
        LOGGED.with_borrow_mut(|logged| logged[side as usize] = Some(secret.to_vec().into()));
    }
}

/// The session that quinn drives.
struct KeyExportingSession {
    tls: Box<dyn Session>,
    side: Side,
    secrets: Secrets,
    /// TLS yields keys twice: for the handshake, then for the connection.
    has_handshake_keys: bool,
    exported: Mutex<Option<Keys>>,
    null_key: NullKey,
}

impl KeyExportingSession {
    fn around(tls: Box<dyn Session>, side: Side) -> Box<dyn Session> {
        let (secrets, exported, null_key) = Default::default();
        Box::new(Self { tls, side, secrets, has_handshake_keys: false, exported, null_key })
    }

    /// The fast path's keys, in the suite under which they seal as TLS's own key does. That both finds
    /// the suite, which quinn does not tell, and proves the secrets to be this session's.
    fn keys_like(&mut self, real: &dyn PacketKey) -> Option<Keys> {
        /// No packet has this number, so its nonce is free.
        const PROBE: u64 = u64::MAX;
        let mut take = |side: Side| self.secrets[side as usize].take();
        let bytes = [take(self.side)?, take(!self.side)?];
        let mut expected = [0; TAG_BYTES];
        real.encrypt(PROBE, &mut expected, 0);
        SUITES.into_iter().find_map(|suite| {
            let (secrets, mut tag) =
                (bytes.each_ref().map(|it| Secret::new(it, suite)), [0; TAG_BYTES]);
            secrets[0].packet_key().seal(PROBE, &mut tag, 0);
            verify_slices_are_equal(&tag, &expected).ok().map(|()| Keys::new(&secrets))
        })
    }
}

impl Session for KeyExportingSession {
    fn read_handshake(&mut self, bytes: &[u8]) -> Result<bool, TransportError> {
        let result = self.tls.read_handshake(bytes);
        for (secret, logged) in self.secrets.iter_mut().zip(LOGGED.take()) {
            *secret = logged.or(secret.take());
        }
        result
    }

    fn write_handshake(&mut self, out: &mut Vec<u8>) -> Option<crypto::Keys> {
        let keys = self.tls.write_handshake(out)?;
        if !std::mem::replace(&mut self.has_handshake_keys, true) {
            return Some(keys);
        }
        let Some(exported) = self.keys_like(&*keys.packet.local) else {
            tracing::error!("no keys for the fast path: run with --set transport.fast_path=false");
            return None;
        };
        self.exported = Mutex::new(Some(exported));
        Some(crypto::Keys {
            header: self.null_key.header_keys(),
            packet: self.null_key.packet_keys(),
        })
    }

    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        Some(self.null_key.packet_keys())
    }

    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        let data = self.tls.handshake_data();
        let data = data.and_then(|data| data.downcast::<HandshakeData>().ok());
        let keys = self.exported.lock().ok()?.take();
        let protocol = data.and_then(|data| data.protocol);
        Some(Box::new(HandshakeResult { protocol, keys, handover: self.null_key.0.clone() }))
    }

    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        None
    }

    fn early_data_accepted(&self) -> Option<bool> {
        self.tls.early_data_accepted()
    }

    fn initial_keys(&self, id: &ConnectionId, side: Side) -> crypto::Keys {
        self.tls.initial_keys(id, side)
    }

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        self.tls.peer_identity()
    }

    fn is_handshaking(&self) -> bool {
        self.tls.is_handshaking()
    }

    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        self.tls.transport_parameters()
    }

    fn is_valid_retry(&self, id: &ConnectionId, header: &[u8], payload: &[u8]) -> bool {
        self.tls.is_valid_retry(id, header, payload)
    }

    fn export_keying_material(
        &self,
        out: &mut [u8],
        label: &[u8],
        context: &[u8],
    ) -> Result<(), ExportKeyingMaterialError> {
        self.tls.export_keying_material(out, label, context)
    }
}

/// quinn's parameters, with the fast path's delay of acknowledgements, for which it has no setting.
fn with_ack_delay(params: &TransportParameters) -> TransportParameters {
    const MAX_ACK_DELAY: u8 = 0x0b;
    let mut bytes = vec![MAX_ACK_DELAY, 1, MAX_ACK_DELAY_MS];
    params.write(&mut bytes);
    // A client reads the parameters of either side.
    TransportParameters::read(Side::Client, &mut &bytes[..]).expect("quinn states no delay itself")
}

/// A TLS configuration whose sessions lend their keys to the fast path.
pub struct KeyExporting<C>(pub Arc<C>);

impl crypto::ClientConfig for KeyExporting<QuicClientConfig> {
    fn start_session(
        self: Arc<Self>,
        version: u32,
        name: &str,
        params: &TransportParameters,
    ) -> Result<Box<dyn Session>, ConnectError> {
        self.0
            .clone()
            .start_session(version, name, &with_ack_delay(params))
            .map(|tls| KeyExportingSession::around(tls, Side::Client))
    }
}

impl crypto::ServerConfig for KeyExporting<QuicServerConfig> {
    fn start_session(
        self: Arc<Self>,
        version: u32,
        params: &TransportParameters,
    ) -> Box<dyn Session> {
        KeyExportingSession::around(
            self.0.clone().start_session(version, &with_ack_delay(params)),
            Side::Server,
        )
    }

    fn initial_keys(
        &self,
        version: u32,
        id: &ConnectionId,
    ) -> Result<crypto::Keys, UnsupportedVersion> {
        self.0.initial_keys(version, id)
    }

    fn retry_tag(&self, version: u32, id: &ConnectionId, packet: &[u8]) -> [u8; 16] {
        self.0.retry_tag(version, id, packet)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_handshake_states_how_long_acknowledgements_really_wait() {
        let usual = TransportParameters::read(Side::Client, &mut &[][..]).unwrap();
        let stated = format!("{:?}", with_ack_delay(&usual));
        assert!(stated.contains(&format!("max_ack_delay: {MAX_ACK_DELAY_MS},")), "{stated}");
    }
}
