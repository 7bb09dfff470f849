//! The fast path seals and acknowledges packets itself, so it is checked against an unaltered quinn.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use panorelay_transport::runner::{Runner, Running};
use panorelay_transport::socket::Socket;
use panorelay_transport::tls::{Identity, Trust};
use panorelay_transport::transport::{Host, NATIVE_PROTOCOL};
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::units::{Time, TimeDelta};
use quinn::crypto::rustls::QuicClientConfig;
use quinn::{ClientConfig, Connection, Endpoint};
use web_transport_proto::ConnectRequest;

use super::PATH;
use crate::world::{datagram, message_of};

const ANY_PORT: &str = "127.0.0.1:0";

struct Echo;

impl Machine for Echo {
    fn handle(&mut self, _: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        match event {
            Event::Message(message) => net.send(conn, message),
            Event::Datagram(datagram) => net.send_datagram(conn, datagram),
            Event::Opened | Event::Closed => {}
        }
    }

    fn wake(&mut self, _: Time, _: &mut dyn Net) {}

    fn deadline(&self) -> Time {
        Time::NEVER
    }
}

fn stock_client(protocol: &[u8]) -> Endpoint {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let tls = rustls::ClientConfig::builder_with_provider(provider);
    let tls = tls.with_safe_default_protocol_versions().unwrap().dangerous();
    let tls = tls.with_custom_certificate_verifier(Arc::new(Trust::loopback()));
    let mut tls = tls.with_no_client_auth();
    tls.alpn_protocols = vec![protocol.into()];
    let mut client = Endpoint::client(ANY_PORT.parse().unwrap()).unwrap();
    let tls = QuicClientConfig::try_from(tls).unwrap();
    client.set_default_client_config(ClientConfig::new(Arc::new(tls)));
    client
}

async fn echo_datagrams(connection: &Connection, count: usize) {
    let mut bytes = Vec::new();
    datagram(100).encode(&mut bytes);
    for _ in 0..count {
        connection.send_datagram(bytes.clone().into()).unwrap();
        assert_eq!(connection.read_datagram().await.unwrap(), bytes);
    }
}

fn serve() -> (SocketAddr, Running<Echo>) {
    let socket = Socket::bind(ANY_PORT.parse().unwrap()).unwrap();
    let address = socket.address().unwrap();
    let host = Host::new(
        &PATH.server(Identity::self_signed(), Trust::loopback()).for_local_pages(),
        Echo,
    );
    (
        address,
        Runner::new(socket, host, TimeDelta::ZERO).unwrap().spawn("echo", |_, _, _| {}).unwrap(),
    )
}

/// Or it could leave a gap, and have the relay hold all that follows.
#[tokio::test]
async fn a_stranger_has_a_small_window() {
    let (address, _server) = serve();
    let connection =
        stock_client(NATIVE_PROTOCOL).connect(address, "127.0.0.1").unwrap().await.unwrap();
    let (mut to, _) = connection.open_bi().await.unwrap();
    assert_eq!(to.write(&vec![0; 1 << 20]).await.unwrap(), 16 << 10);
}

#[tokio::test]
async fn a_stock_client_is_served_through_changes_of_key_and_address() {
    let (address, _server) = serve();
    let talk = async {
        let client = stock_client(NATIVE_PROTOCOL);
        let connection = client.connect(address, "127.0.0.1").unwrap().await.unwrap();
        let (mut to, mut from) = connection.open_bi().await.unwrap();
        let mut message = Vec::new();
        message_of(1).encode(&mut message);
        message_of(700_000).encode(&mut message);
        for _ in 0..3 {
            let mut echoed = vec![0; message.len()];
            to.write_all(&message).await.unwrap();
            from.read_exact(&mut echoed).await.unwrap();
            assert!(echoed == message);
            echo_datagrams(&connection, 1500).await;
            connection.force_key_update();
            echo_datagrams(&connection, 10).await;
            client.rebind(UdpSocket::bind(ANY_PORT).unwrap()).unwrap();
        }
        assert_eq!(connection.close_reason(), None);
    };
    tokio::time::timeout(Duration::from_secs(60), talk).await.unwrap();
}

#[tokio::test]
async fn without_keys_webtransport_is_for_local_pages_only() {
    let (address, _server) = serve();
    for (origin, is_served) in [("http://localhost:8080", true), ("https://example.com", false)] {
        let connection = stock_client(b"h3").connect(address, "127.0.0.1").unwrap().await.unwrap();
        let (mut to, mut from) = connection.open_bi().await.unwrap();
        let (mut request, mut bytes) =
            (ConnectRequest::new(url::Url::parse("https://127.0.0.1/").unwrap()), Vec::new());
        request.headers.insert("origin", origin.parse().unwrap());
        request.encode(&mut bytes).unwrap();
        to.write_all(&bytes).await.unwrap();
        assert_eq!(from.read_exact(&mut [0]).await.is_ok(), is_served, "{origin}");
    }
}
