//! What a relay serves over TCP.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Command;

use panorelay_node::clock;
use panorelay_node::http::Entry;
use panorelay_node::tls::Trust;
use panorelay_proto::member::{Endpoint, Member};
use panorelay_proto::wire::{Datagram, Hello, Message, Reason, Report, Start};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{Domain, Socket, Type};
use tungstenite::WebSocket;

use crate::live_call::{CALL, LiveCall, PROGRAM, Process, TIMEOUT, ask, eventually};

pub struct Fallback(WebSocket<TcpStream>);

impl Fallback {
    pub fn open(place: &Endpoint) -> Self {
        let http = format!("{}:{}", place.address.ip(), place.web.as_ref().unwrap().http_port);
        let index = place.shard.map(|index| format!("&index={index}")).unwrap_or_default();
        let url = format!("ws://{http}/ws?shard={}{index}", place.address);
        let stream = TcpStream::connect(http).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        Self(tungstenite::client(url, stream).unwrap().0)
    }

    pub fn send(&mut self, kind: u8, bytes: &[u8]) {
        self.0.send([&[kind], bytes].concat().into()).unwrap();
    }

    /// The next frame of a kind, without its first byte. None once the relay has closed.
    pub fn next(&mut self, kind: u8) -> Option<Vec<u8>> {
        loop {
            let frame = self.0.read().ok().filter(|frame| !frame.is_close())?.into_data();
            if frame.first() == Some(&kind) {
                return Some(frame[1..].into());
            }
        }
    }

    /// Joins, and waits for the message that `wanted` makes something of.
    pub fn join<T>(&mut self, join: &Message, wanted: impl Fn(Message) -> Option<T>) -> T {
        self.send(0, &serde_json::to_vec(join).unwrap());
        let mut messages = std::iter::from_fn(|| self.next(0));
        messages.find_map(|json| wanted(serde_json::from_slice(&json).unwrap())).unwrap()
    }
}

fn entry(live: &LiveCall) -> Entry {
    serde_json::from_str(&live.cluster.get(1, "/entry").unwrap()).unwrap()
}

#[test]
fn a_relay_tells_browsers_where_to_go_and_serves_no_files() {
    let live = LiveCall::new(3);
    let endpoints = entry(&live).endpoints;
    assert_eq!((endpoints.len(), endpoints[0].relay.0), (3, 1));
    assert!(endpoints.iter().all(|endpoint| endpoint.web.as_ref().unwrap().public_key.is_some()));
    assert_eq!(live.cluster.get(0, "/health").unwrap(), "ok\n");
    assert!(live.cluster.get(0, "/../../../../etc/passwd").is_err());
}

/// A viewer that has been admitted, and has been sent media.
fn watch(live: &LiveCall) -> Fallback {
    let hello = Hello::new(&CALL.parse().unwrap(), "");
    let join = Message::Join { hello: hello.clone(), ticket: None };
    let (endpoints, ticket) =
        Fallback::open(&entry(live).endpoints[0]).join(&join, |message| match message {
            Message::Assignment { endpoints, ticket, .. } => Some((endpoints, ticket)),
            _ => None,
        });
    let mut edge = Fallback::open(&endpoints[0]);
    let join = Message::Join { hello, ticket: Some(ticket) };
    edge.join(&join, |message| matches!(message, Message::Take(_)).then_some(()));

    eventually("media comes", || {
        let start = Some(Start { count: 1, ..Start::default() });
        let (mut report, mut bytes) =
            (Report { active: true, start, ..Report::default() }, Vec::new());
        (report.arrivals.sent, report.view.fov_deg) = (clock::now(), [90, 90]);
        Datagram::Report(report).encode(&mut bytes);
        edge.send(1, &bytes);
        let frame = edge.next(1).unwrap();
        matches!(Datagram::decode(&frame), Ok(Datagram::Media(media)) if !media.fragments.is_empty())
    });
    edge
}

#[test]
fn a_websocket_carries_a_viewer_until_it_sends_nonsense() {
    let live = LiveCall::new(2);
    let mut edge = watch(&live);
    assert_eq!(live.viewers(), 1);

    edge.send(7, b"nonsense");
    while edge.next(1).is_some() {}
    eventually("the viewer is gone", || live.viewers() == 0);
}

/// Asks for a WebSocket from an address on loopback. Gives any status, and the connection.
fn upgrade(relay: &Member, from: [u8; 4], headers: &str) -> (String, TcpStream) {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from((from, 0)).into()).unwrap();
    let http = SocketAddr::new(relay.host, relay.web.as_ref().unwrap().http_port);
    socket.connect(&http.into()).unwrap();
    let (mut stream, mut line) = (TcpStream::from(socket), [0; 12]);
    let request = format!(
        "GET /ws?shard={} HTTP/1.1\r\nConnection: upgrade\r\nUpgrade: websocket\r\n\
        Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n{headers}\r\n\r\n",
        relay.endpoint(0).address
    );
    stream.write_all(request.as_bytes()).and_then(|()| stream.read_exact(&mut line)).ok();
    (String::from_utf8_lossy(&line[9..]).into(), stream)
}

#[test]
fn a_relay_without_keys_serves_no_page_of_another_site_however_that_names_it() {
    let (_relay, member) = Process::relay("--id 0");
    let status = |headers| upgrade(&member, [127, 0, 0, 1], headers).0;
    assert_eq!(status("Host: localhost\r\nOrigin: http://127.0.0.1:5173"), "101");
    assert_eq!(status("Host: localhost\r\nOrigin: https://example.com"), "403");
    assert_eq!(status("Host: rebound.example.com"), "403");
}

#[test]
fn a_flood_of_websockets_from_one_address_leaves_room_for_others() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let (_relay, member) = Process::relay("--id 0");
    let from = |host| upgrade(&member, [127, 0, 0, host], "Host: localhost");
    let _flood: Vec<_> = (0..4200).map(|_| from(2)).collect();
    assert_eq!(from(3).0, "101");
}

#[test]
fn an_office_of_two_hundred_behind_one_address_gets_in() {
    let live = LiveCall::new(2);
    let _office = Vec::from_iter((0..200).map(|_| watch(&live)));
    let shards = (0..2).flat_map(|relay| live.cluster.status(relay).unwrap().shards);
    assert!(shards.map(|it| it.shard.counters.admitted).sum::<u64>() >= 200);
}

#[test]
fn a_relay_without_files_to_spare_tells_a_viewer_so_and_still_answers_requests() {
    let mut limited = Command::new("sh");
    limited.args(["-c", "ulimit -n 256 && exec \"$@\"", "sh", PROGRAM]);
    let (_relay, member) = Process::relay_by(&mut limited, "--id 0");
    let others = (0..192).map(|nth| upgrade(&member, [127, 0, 0, 2 + nth], "Host: localhost"));
    let others = Vec::from_iter(others);
    assert!(others.iter().all(|(status, _)| status == "101"));
    let answer = serde_json::from_slice(&Fallback::open(&member.endpoint(0)).next(0).unwrap());
    let Ok(Message::Refused(refusal)) = answer else { panic!("{answer:?}") };
    assert!(refusal.reason == Reason::Full && refusal.retry_ms.is_some(), "{refusal:?}");
    assert_eq!(ask(&member, "/health", Trust::loopback()).unwrap(), "ok\n");
}
