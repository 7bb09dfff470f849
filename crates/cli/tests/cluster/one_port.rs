//! Relays whose shards and recorder share one UDP port.

use panorelay_node::local::Plan;
use panorelay_proto::wire::{Hello, Message};

use crate::http::Fallback;
use crate::live_call::{CALL, LiveCall, Process, entries, eventually, socket};

const SHARDS: usize = 4;

fn call(relays: usize) -> LiveCall {
    LiveCall::with(relays, |plan| Plan {
        threads: SHARDS,
        arguments: vec!["--one-port".into()],
        ..plan
    })
}

#[test]
fn a_call_is_watched_recorded_and_read_back() {
    let live = call(2);
    assert!(live.cluster.members().iter().all(|it| it.has_one_port() && it.ports.len() == SHARDS));
    let camera = "publish --call other --synthetic walk --top-mbps 6 --record --duration-s 2";
    let mut camera = live.start(camera);
    live.watch();
    assert!(camera.succeeds());
    let relays = entries(&live.cluster);
    assert!(Process::start(&format!("recording verify other --relay {relays}")).succeeds());
}

#[test]
fn a_viewer_keeps_its_connections_through_changes_of_its_address() {
    let live = call(1);
    let mut viewer = live.puppet();
    for _ in 0..3 {
        viewer.watches_a_while();
        viewer.socket = socket();
    }
    viewer.watches_a_while();
    let shards = live.cluster.status(0).unwrap().shards;
    assert_eq!(shards.iter().map(|it| it.shard.counters.admitted).sum::<u64>(), 1);
}

#[test]
fn a_websocket_reaches_the_shard_that_it_names() {
    let live = call(2);
    let (relay, hello) = (&live.cluster.members()[0], Hello::new(&CALL.parse().unwrap(), ""));
    let counts = || live.cluster.status(0).unwrap().shards.into_iter().map(|it| it.connections);
    let open = |_| {
        let mut viewer = Fallback::open(&relay.endpoint(SHARDS - 1));
        viewer.join(&Message::Join { hello: hello.clone(), ticket: None }, Some);
        viewer
    };
    eventually("the last shard has them", || {
        let _viewers = Vec::from_iter((0..20).map(open));
        counts().next_back() >= Some(20)
    });
}
