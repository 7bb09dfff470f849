//! Relays meet in a real etcd, and nothing waits on it.

use std::process::Command;

use panorelay_node::local::Plan;
use panorelay_node::relay::{RelayStatus, read_members};
use panorelay_node::tls::Trust;
use rustix::process::Signal;

use crate::etcd::{Etcd, agree, all_say};
use crate::live_call::{LiveCall, Process, ask, edge, eventually};

#[test]
fn an_added_relay_takes_new_calls_and_moves_nobody() {
    let etcd = Etcd::new();
    let mut live = etcd.live(2);
    let (mut viewer, _) = live.watch();
    let homes = || live.status().calls[0].homes.clone();
    eventually("the call has two homes", || homes().len() == 2);
    let before = homes();
    live.cluster.add(3).unwrap();
    agree(&live, 0..5, 5);
    viewer.goes_on();
    assert_eq!(live.status().calls[0].homes, before);

    let camera =
        |call| live.start(&format!("publish --call c{call} --synthetic still --top-mbps 1"));
    let _cameras: Vec<_> = (0..3).map(camera).collect();
    eventually("a new call lives on a new relay", || {
        live.status().calls.iter().flat_map(|call| &call.homes).any(|home| home.0 >= 2)
    });
}

#[test]
fn dead_and_drained_relays_leave_and_a_restarted_one_returns() {
    let etcd = Etcd::new();
    let mut live = etcd.live(4);
    live.cluster.kill(3).unwrap();
    agree(&live, 0..3, 3);
    live.cluster.drain(2).unwrap();
    agree(&live, 0..2, 2);
    live.cluster.restart(3).unwrap();
    agree(&live, [0, 1, 3], 3);
    live.watch();
}

#[test]
fn a_relay_that_has_been_given_up_does_not_return_to_the_list_at_a_restart() {
    let etcd = Etcd::new();
    let mut live = etcd.live(3);
    all_say(&live, 0..3, "all have registered", |it| it.recorder.is_registered);
    let file = live.cluster.plan().members_file(0);
    let remembered = || read_members(&file).map_or(0, |it| it.len());
    eventually("it remembers all three", || remembered() == 3);
    live.cluster.drain(2).unwrap();
    eventually("the relay ends", || !live.cluster.is_running(2));
    eventually("it is given up", || etcd.administer("remove-relay 2").status.success());
    eventually("it is forgotten", || remembered() == 2);
    live.cluster.kill(0).unwrap();
    live.cluster.restart(0).unwrap();
    agree(&live, 0..2, 2);
    live.cluster.restart(2).unwrap();
    agree(&live, 0..3, 3);
}

#[test]
fn with_etcd_down_calls_go_on_fail_over_and_start_even_after_a_restart() {
    let mut etcd = Etcd::new();
    let mut live = etcd.live(3);
    let (mut viewer, _) = live.watch();
    etcd.process = None;
    all_say(&live, 0..3, "etcd is missed", |status| status.etcd_trouble.is_some());

    let victim = edge(&viewer.goes_on());
    live.cluster.kill(victim).unwrap();
    assert_ne!(edge(&viewer.goes_on()), victim);
    live.cluster.restart(victim).unwrap();
    assert_eq!(live.cluster.status(victim).unwrap().working_members, 3);

    let entry = live.cluster.entries()[victim];
    let start = |command| Process::start(&format!("{command} --call yard --relay {entry}"));
    let _camera = start("publish --synthetic walk --top-mbps 6");
    start("watch --json").sees_more(&Default::default());
}

#[test]
fn a_drain_ends_although_the_disk_hangs() {
    let etcd = Etcd::new();
    let arguments = (etcd.arguments() + " --drain-s 1").split(' ').map(Into::into).collect();
    let mut live = LiveCall::with(2, |plan| Plan { etcd: Some(etcd.url()), arguments, ..plan });
    agree(&live, 0..2, 2);
    // To open a pipe that nobody reads never returns.
    let draft = live.cluster.plan().folder.join("members-1.draft");
    let make_pipe = || Command::new("mkfifo").arg(&draft).status().unwrap().success();
    eventually("the member list cannot be written", make_pipe);
    live.cluster.add(1).unwrap();
    // Relay 1 hangs on the new list, and so its lease runs out.
    eventually("it hangs", || live.cluster.log(0).contains("listed=3 working=2"));
    live.cluster.drain(1).unwrap();
    eventually("the relay ends", || !live.cluster.is_running(1));
    assert!(live.cluster.log(1).contains("cannot stop in order"));
}

#[test]
fn nobody_is_dropped_when_etcd_returns_with_no_lease_left() {
    let mut etcd = Etcd::new();
    let mut live = etcd.live(3);
    let (mut viewer, _) = live.watch();
    let logged = |live: &LiveCall| (0..3).map(|relay| live.cluster.log(relay)).collect::<Vec<_>>();
    let before = logged(&live);

    // A pause outlasts every lease, because a relay waits longer than that for an answer.
    etcd.signal(Signal::STOP);
    all_say(&live, 0..3, "etcd is missed", |status| status.etcd_trouble.is_some());
    etcd.signal(Signal::CONT);
    agree(&live, 0..3, 3);
    viewer.goes_on();

    etcd.process = None;
    all_say(&live, 0..3, "etcd is missed", |status| status.etcd_trouble.is_some());
    etcd.lose_and_restore(3);
    live.cluster.add(1).unwrap();
    agree(&live, 0..4, 4);
    viewer.goes_on();

    for (before, log) in before.iter().zip(logged(&live)) {
        let since = &log[before.len()..];
        assert!(since.contains("working=4"), "{since}");
        assert!(!since.contains("working=1") && !since.contains("working=2"), "{since}");
    }
}

#[test]
fn a_relay_without_a_certificate_or_with_anothers_number_stays_out() {
    let etcd = Etcd::new();
    let live = etcd.live(1);
    let trusting = format!("--etcd-ca {}/ca.pem", etcd.folder.path().display());
    for (arguments, complaint) in
        [(format!("--id 1 {trusting}"), ""), (format!("--id 0 {}", etcd.arguments()), "number 0")]
    {
        let (_relay, member) = Process::relay(&format!("--etcd {} {arguments}", etcd.url()));
        eventually("it complains", || {
            let status = ask(&member, "/status/relay", Trust::loopback()).unwrap();
            let status: RelayStatus = serde_json::from_str(&status).unwrap();
            status.etcd_trouble.is_some_and(|why| why.contains(complaint))
        });
        let relays = live.status().relays;
        assert!(relays.len() == 1 && relays[0].address == live.cluster.entries()[0]);
    }
}
