//! What a relay serves over TCP.

use std::net::TcpStream;

use panorelay_core::member::Place;
use panorelay_core::wire::{Datagram, Hello, Message, Report, Start};
use panorelay_node::clock;
use panorelay_node::http::Entry;
use tungstenite::WebSocket;

use crate::stage::{CALL, PATIENCE, Stage, eventually};

pub struct Fallback(WebSocket<TcpStream>);

impl Fallback {
    pub fn open(place: &Place) -> Self {
        let http = format!("{}:{}", place.address.ip(), place.web.as_ref().unwrap().http_port);
        let url = format!("ws://{http}/ws?shard={}", place.address);
        let stream = TcpStream::connect(http).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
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
    fn join<T>(&mut self, join: &Message, wanted: impl Fn(Message) -> Option<T>) -> T {
        self.send(0, &serde_json::to_vec(join).unwrap());
        let mut messages = std::iter::from_fn(|| self.next(0));
        messages.find_map(|json| wanted(serde_json::from_slice(&json).unwrap())).unwrap()
    }
}

fn entry(stage: &Stage) -> Entry {
    serde_json::from_str(&stage.cluster.get(1, "/entry").unwrap()).unwrap()
}

#[test]
fn a_relay_tells_browsers_where_to_go_and_serves_no_files() {
    let stage = Stage::new(3);
    let places = entry(&stage).places;
    assert_eq!((places.len(), places[0].relay.0), (3, 1));
    assert!(places.iter().all(|place| place.web.as_ref().unwrap().certificate_hash.is_some()));
    assert_eq!(stage.cluster.get(0, "/health").unwrap(), "ok\n");
    assert!(stage.cluster.get(0, "/../../../../etc/passwd").is_err());
}

#[test]
fn a_websocket_carries_a_viewer_until_it_sends_nonsense() {
    let stage = Stage::new(2);
    let hello = Hello::new(&CALL.parse().unwrap(), "");
    let join = Message::Join { hello: hello.clone(), ticket: None };
    let (places, ticket) =
        Fallback::open(&entry(&stage).places[0]).join(&join, |message| match message {
            Message::Seats { places, ticket, .. } => Some((places, ticket)),
            _ => None,
        });
    let mut edge = Fallback::open(&places[0]);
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
    assert_eq!(stage.viewers(), 1);

    edge.send(7, b"nonsense");
    while edge.next(1).is_some() {}
    eventually("the viewer is gone", || stage.viewers() == 0);
}
