//! A shard's port and its WebSocket fallback: after a real handshake, natively or as WebTransport,
//! any bytes on any stream, any datagram, any WebSocket frame, and any packet.
#![no_main]

use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use arbitrary::Arbitrary;
use panorelay_fuzz::{Splice, member, shard};
use panorelay_node::tls::{Identity, Trust};
use panorelay_node::transport::{Burst, Config, Host, NATIVE_PROTOCOL, Packet};
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Hello, Message};
use panorelay_relay::Shard;
use quinn_proto::crypto::rustls::QuicClientConfig;
use quinn_proto::{ClientConfig, Connection, DatagramEvent, Dir, Endpoint, Side, StreamId};

static SERVER: LazyLock<Config> =
    LazyLock::new(|| Config::server(Identity::self_signed(), Trust::loopback()));

#[derive(Arbitrary, Debug)]
enum Step {
    Write {
        stream: u8,
        bytes: Bytes,
    },
    Finish {
        stream: u8,
    },
    Reset {
        stream: u8,
    },
    Datagram(Vec<u8>),
    WebSocket(u8, Bytes),
    /// The client's next packet is sent once more, altered, from some port.
    Forge(Splice, u8),
    Wait {
        ms: u8,
    },
}

/// What an honest client would send, altered.
#[derive(Arbitrary, Debug)]
struct Bytes(Honest, Vec<Splice>);

#[derive(Arbitrary, Debug)]
enum Honest {
    Nothing,
    Request,
    StreamHeader,
    Join,
    JoinWithoutLength,
}

impl Bytes {
    fn make(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        let join = Message::Join { hello: Hello::new(&"hall".parse().unwrap(), ""), ticket: None };
        match self.0 {
            Honest::Nothing => {}
            Honest::Request => {
                let url: url::Url = "https://127.0.0.1/".parse().unwrap();
                web_transport_proto::ConnectRequest::new(url).encode(&mut bytes).unwrap();
            }
            Honest::StreamHeader => bytes.extend([0x40, 0x41, 0]),
            Honest::Join => join.encode(&mut bytes),
            Honest::JoinWithoutLength => bytes = serde_json::to_vec(&join).unwrap(),
        }
        self.1.iter().for_each(|splice| splice.apply(&mut bytes));
        bytes
    }
}

struct Pair {
    host: Host<Shard>,
    endpoint: Endpoint,
    client: Connection,
    start: Instant,
    ms: u32,
}

fn address(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

impl Pair {
    fn new(protocol: &[u8]) -> Self {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut tls = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Trust::loopback()))
            .with_no_client_auth();
        tls.alpn_protocols = vec![protocol.into()];
        let config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()));
        let (mut endpoint, start) =
            (Endpoint::new(Arc::default(), None, false, None), Instant::now());
        let (_, client) = endpoint.connect(start, config, address(1), "127.0.0.1").unwrap();
        let mut pair =
            Self { host: Host::new(&SERVER, shard(member(1))), endpoint, client, start, ms: 0 };
        (0..5).for_each(|_| pair.exchange(None));
        assert!(!pair.client.is_handshaking() && !pair.client.is_closed());
        for direction in [Dir::Bi, Dir::Bi, Dir::Uni] {
            pair.client.streams().open(direction);
        }
        pair
    }

    fn now(&self) -> Time {
        Time(i64::from(self.ms) * 1000)
    }

    fn exchange(&mut self, forgery: Option<(&Splice, u8)>) {
        self.ms += 1;
        let (now, instant) = (self.now(), self.start + Duration::from_millis(self.ms.into()));
        let (mut bytes, mut answers) = (Vec::new(), Vec::new());
        let sink = &mut |burst: Burst<'_>| answers.extend(burst.packets().map(<[u8]>::to_vec));
        self.client.handle_timeout(instant);
        while self.client.poll_transmit(instant, 1, &mut bytes).is_some() {
            let mut forged = bytes.clone();
            let forged = forgery.map(|(splice, port)| {
                splice.apply(&mut forged);
                (&forged, port.into())
            });
            for (bytes, port) in forged.into_iter().chain([(&bytes, 2)]) {
                self.host.receive(now, Packet { from: address(port), local_ip: None, bytes }, sink);
            }
            bytes.clear();
        }
        self.host.wake(now, sink);
        for answer in answers {
            let event = self.endpoint.handle(
                instant,
                address(1),
                None,
                None,
                answer[..].into(),
                &mut bytes,
            );
            if let Some(DatagramEvent::ConnectionEvent(_, event)) = event {
                self.client.handle_event(event);
            }
        }
    }
}

fn id(stream: u8) -> StreamId {
    let (direction, index) = [(Dir::Bi, 0), (Dir::Bi, 1), (Dir::Uni, 0)][usize::from(stream % 3)];
    StreamId::new(Side::Client, direction, index)
}

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<Step>)| panorelay_fuzz::bounded(16, || run(input)));

fn run(input: (bool, Vec<Step>)) {
    let mut pair = Pair::new(if input.0 { b"h3" } else { NATIVE_PROTOCOL });
    let conn = pair.host.open_tunnel(pair.now(), &mut |_| {});
    for step in &input.1 {
        let (now, client, mut forgery) = (pair.now(), &mut pair.client, None);
        match step {
            Step::Write { stream, bytes } => {
                _ = client.send_stream(id(*stream)).write(&bytes.make())
            }
            Step::Finish { stream } => _ = client.send_stream(id(*stream)).finish(),
            Step::Reset { stream } => _ = client.send_stream(id(*stream)).reset(0u8.into()),
            Step::Datagram(bytes) => _ = client.datagrams().send(bytes.clone().into(), true),
            Step::WebSocket(kind, bytes) => {
                pair.host.receive_frame(
                    now,
                    conn,
                    &[vec![*kind], bytes.make()].concat(),
                    &mut |_| {},
                );
            }
            Step::Forge(splice, port) => {
                client.ping();
                forgery = Some((splice, *port));
            }
            Step::Wait { ms } => pair.ms += u32::from(*ms) * 20,
        }
        pair.exchange(forgery);
    }
}
