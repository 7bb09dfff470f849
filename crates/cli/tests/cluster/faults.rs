//! The picture goes on, whatever happens to one relay or to the viewer's address.

use panorelay_node::local::LocalCluster;

use crate::live_call::{LiveCall, Process, edge, eventually, socket};

/// Does something to the viewer's edge, undoes it, and then does the same to its next edge.
fn survives(fault: fn(&mut LocalCluster, usize), repair: fn(&mut LocalCluster, usize)) {
    let mut live = LiveCall::new(3);
    let (mut viewer, mut seen) = live.watch();
    for _ in 0..2 {
        let victim = edge(&seen);
        fault(&mut live.cluster, victim);
        let moved = viewer.sees("it changes relay", |seen| edge(seen) != victim);
        viewer.sees_more(&moved);
        repair(&mut live.cluster, victim);
        seen = viewer.sees("the relay is back", |_| true);
        seen = viewer.sees_more(&seen);
    }
    live.watch();
}

#[test]
fn a_viewer_survives_kills() {
    survives(|all, relay| all.kill(relay).unwrap(), |all, relay| all.restart(relay).unwrap());
}

#[test]
fn a_viewer_survives_pauses() {
    survives(|all, at| all.pause(at).unwrap(), |all, at| all.resume(at).unwrap());
}

#[test]
fn a_viewer_survives_partitions() {
    survives(|all, at| all.isolate(at).unwrap(), |all, at| all.rejoin(at).unwrap());
}

#[test]
fn a_drained_relay_ends_because_everyone_has_left() {
    survives(
        |cluster, relay| cluster.drain(relay).unwrap(),
        |cluster, relay| {
            eventually("the relay ends", || !cluster.is_running(relay));
            let log = cluster.log(relay);
            assert!(log.lines().last().unwrap().contains("drained"), "{log}");
            cluster.restart(relay).unwrap();
        },
    );
}

#[test]
fn a_viewer_keeps_its_connection_when_its_address_changes() {
    let live = LiveCall::new(1);
    let mut viewer = live.puppet();
    viewer.watches_a_while();
    for _ in 0..3 {
        viewer.socket = socket();
        viewer.watches_a_while();
    }
    let counters = &live.cluster.status(0).unwrap().shards[0].shard.counters;
    assert_eq!((counters.admitted, live.viewers()), (1, 1));
}

/// The kernel gives a new socket no port from below its ephemeral range.
#[test]
#[cfg(target_os = "linux")]
fn the_ports_of_a_relay_that_is_down_are_kept_for_it() {
    let folder = tempfile::TempDir::new().unwrap();
    let program = env!("CARGO_BIN_EXE_panorelay").into();
    let plan = panorelay_node::local::Plan::new(program, folder.path().into(), 1);
    let mut cluster = LocalCluster::start(plan).unwrap();
    let before = cluster.members()[0].clone();
    cluster.kill(0).unwrap();
    assert!(std::net::TcpStream::connect(cluster.http(0)).is_err());
    let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap();
    let first_ephemeral: u16 = range.split_whitespace().next().unwrap().parse().unwrap();
    for port in [before.ports[0], before.recorder_port, cluster.http(0).port()] {
        assert!(port < first_ephemeral, "the kernel may give {port} to any socket");
    }
    cluster.restart(0).unwrap();
    assert_eq!(cluster.members()[0], before);
}

#[test]
fn a_relay_that_has_never_had_a_member_list_serves_nobody() {
    let members = tempfile::NamedTempFile::new().unwrap();
    let (_relay, member) = Process::relay(&format!("--members {}", members.path().display()));
    let call = format!("--call site --relay 127.0.0.1:{}", member.ports[0]);
    let _camera = Process::start(&format!("publish --synthetic still --top-mbps 1 {call}"));
    let mut viewer = Process::start(&format!("watch --json {call}"));
    let seen = viewer.sees("it has waited", |it| it["seconds"].as_f64() >= Some(2.0));
    assert_eq!(seen["frames"], 0);
    std::fs::write(&members, serde_json::to_string(&member).unwrap()).unwrap();
    viewer.sees("it is served", |it| it["frames"].as_u64() > Some(0));
}
