//! A machine whose clock differs from those of most relays, which are mocks that only tell the time.

use std::io::Write;
use std::time::Duration;

use axum::Router;
use panorelay_node::http::{self, Client, Room, Routers};
use panorelay_node::keys::Keys;
use panorelay_node::tls::{Identity, Trust};
use panorelay_node::wall_clock::machine_date;
use panorelay_proto::access::Right;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::units::TimeDelta;
use serde_json::Value;

use crate::ingest::{Cluster, PATTERN, camera, complaint};
use crate::live_call::{TIMEOUT, eventually};

const DAY_S: u64 = 86_400;
/// How far the mocks' clocks are ahead of this machine's.
const LEAD_S: u64 = 3 * DAY_S;

/// Serves a clock for ever, and returns its port.
fn serve_clock(identity: Identity) -> u16 {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let port = listener.local_addr().unwrap().port();
    let date = async || (machine_date() + TimeDelta::secs(LEAD_S as f64)).0.to_string();
    let routers = Routers { private: Router::new().fallback(date), exposed: Router::new() };
    let serve = async move {
        let listener = listener.try_into().unwrap();
        http::serve(listener, identity, routers, Room::new(16), TIMEOUT).await
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    std::thread::spawn(move || runtime.block_on(serve));
    port
}

/// One relay that has just started, whose machine is three days behind the three other members.
fn slow_machine() -> Cluster {
    let mut cluster = beside_mocks(None);
    cluster.relays.restart(0).unwrap();
    cluster
}

/// One relay that will find those members at its next start, and perhaps a fourth at a `silent` port.
fn beside_mocks(silent: Option<u16>) -> Cluster {
    let cluster = Cluster::start(1);
    // A new catalog would wait for the mocks' disks.
    eventually("the catalog is ready", || {
        cluster.relays.get(0, "/status/relay").is_ok_and(|it| it.contains(r#""state":"ready""#))
    });
    let list = cluster.relays.plan().folder.join("members.jsonl");
    let mut list = std::fs::File::options().append(true).open(list).unwrap();
    let certificate = cluster.relays.plan().folder.join("certificate.pem");
    let clocks = [(); 3].map(|()| serve_clock(Identity::load(&certificate, &certificate).unwrap()));
    for (id, port) in (1..).zip(clocks.into_iter().chain(silent)) {
        let mut mock =
            Member { id: RelayId(id), draining: true, ..cluster.relays.members()[0].clone() };
        (mock.ports, mock.recorder_port) = (vec![port], port);
        mock.web.as_mut().unwrap().http_port = port;
        writeln!(list, "{}", serde_json::to_string(&mock).unwrap()).unwrap();
    }
    cluster
}

#[test]
fn a_relay_expires_tokens_and_dates_events_by_the_majoritys_clock_once_it_is_ready() {
    let cluster = slow_machine();
    let keys = Keys::load(&cluster.relays.plan().keys_file().unwrap()).unwrap();
    let rights = [Right::Administer, Right::Publish, Right::Guide];
    let token = |life_s| keys.issue(None, &rights, Duration::from_secs(life_s));
    let get = |path, token| {
        let client = Client { trust: Trust::loopback(), token, timeout: TIMEOUT };
        client.get_blocking(cluster.relays.http(0), path).map_err(|why| why.to_string())
    };
    assert!(get("/metrics", token(DAY_S)).unwrap_err().contains("expired"));
    let good = token(LEAD_S + DAY_S);
    let metrics = get("/metrics", good.clone()).unwrap();
    assert!(metrics.contains(&format!("panorelay_clock_ahead_seconds -{LEAD_S}")), "{metrics}");
    assert!(cluster.relays.log(0).contains("this machine's clock is wrong"));

    let _camera =
        cluster.run(&format!("publish --call hall --synthetic still --top-mbps 1 --token {good}"));
    let mut dated_ms = None;
    eventually("the call has an event", || {
        let events = get("/api/events", good.clone()).unwrap_or_default();
        let events: Value = serde_json::from_str(&events).unwrap_or_default();
        dated_ms = events["events"][0]["time_ms"].as_u64();
        dated_ms.is_some()
    });
    let lead_s = (dated_ms.unwrap() / 1000).saturating_sub(machine_date().0 as u64 / 1_000_000);
    assert!(lead_s.abs_diff(LEAD_S) < 600, "it is dated {lead_s} s ahead of this machine");
}

#[test]
fn an_ingest_refuses_a_key_that_has_expired_by_the_majoritys_clock_from_its_start() {
    let cluster = slow_machine();
    let key = cluster.run("token --stream-key --call site --valid 1d").line();
    let ingest = cluster.ingest("--cores 2");
    let said = complaint(camera(PATTERN, &ingest.url("rtmp", &key)));
    assert!(said.contains("expired"), "{said}");
}

#[test]
fn the_api_takes_no_expired_token_while_its_relay_waits_for_the_time() {
    assert_takes_no_expired_token("/api/calls");
}

#[test]
fn no_expired_token_reads_the_metrics_while_their_relay_waits_for_the_time() {
    assert_takes_no_expired_token("/metrics");
}

fn assert_takes_no_expired_token(path: &'static str) {
    // The first poll waits for this member, which never answers.
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut cluster = beside_mocks(Some(silent.local_addr().unwrap().port()));
    let keys = Keys::load(&cluster.relays.plan().keys_file().unwrap()).unwrap();
    let token = keys.issue(None, &[Right::Administer], Duration::from_secs(DAY_S));
    let (client, address) =
        (Client { trust: Trust::loopback(), token, timeout: TIMEOUT }, cluster.relays.http(0));
    cluster.relays.kill(0).unwrap();
    let asking = std::thread::spawn(move || {
        eventually("the relay judges the token", || {
            let why = client.get_blocking(address, path).expect_err("the token is taken");
            why.to_string().contains("expired")
        });
    });
    cluster.relays.restart(0).unwrap();
    asking.join().unwrap();
}
