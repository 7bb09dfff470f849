//! Relays meet in a real etcd, and nothing waits on it.

use std::fs::DirEntry;
use std::process::Command;

use panorelay_node::local::Plan;
use panorelay_node::relay::{RelayStatus, read_members};
use panorelay_node::tls::Trust;
use panorelay_proto::member::Member;
use panorelay_proto::recording::Manifest;
use rustix::process::Signal;
use serde_json::Value;

use crate::etcd::{Etcd, agree, all_say};
use crate::live_call::{LiveCall, PROGRAM, Process, ask, edge, eventually};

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
fn two_lost_relays_are_missed_even_by_one_that_joins_later_until_they_return() {
    let etcd = Etcd::new();
    let mut live = etcd.live(4);
    (2..4).for_each(|relay| live.cluster.kill(relay).unwrap());
    agree(&live, 0..2, 2);
    live.cluster.add(1).unwrap();
    agree(&live, [0, 1, 4], 3);
    let list = |live: &LiveCall| {
        let arguments = format!("recording list --relay {}", live.cluster.entries()[4]);
        Command::new(PROGRAM).args(arguments.split(' ')).output().unwrap()
    };
    eventually("the new relay misses both", || {
        String::from_utf8(list(&live).stderr).unwrap().contains("whole takes may be missing")
    });
    (2..4).for_each(|relay| live.cluster.restart(relay).unwrap());
    agree(&live, 0..5, 5);
    eventually("it lists", || list(&live).status.success());
}

#[test]
fn one_lost_relay_is_missed_even_by_one_that_joins_later() {
    let etcd = Etcd::new();
    let mut live = etcd.live(3);
    live.cluster.kill(2).unwrap();
    agree(&live, 0..2, 2);
    live.cluster.add(1).unwrap();
    agree(&live, [0, 1, 3], 3);
    eventually("the new relay misses it", || {
        let arguments = format!("recording list --relay {}", live.cluster.entries()[3]);
        let output = Command::new(PROGRAM).args(arguments.split(' ')).output().unwrap();
        String::from_utf8(output.stderr).unwrap().contains("relay 2")
    });
}

/// The keys /panorelay/members/2 and /panorelay/members/roll/2.
const RECORD_OF_2: &str = "L3Bhbm9yZWxheS9tZW1iZXJzLzI=";
const ROLL_OF_2: &str = "L3Bhbm9yZWxheS9tZW1iZXJzL3JvbGwvMg==";

/// Asserts that a listing through a relay fails for want of relays 1 and 2.
fn assert_misses_two(live: &LiveCall, relay: usize) {
    all_say(live, [relay], "it is ready", |it| it.etcd_trouble.is_none() && it.working_members > 0);
    let arguments = format!("recording list --relay {}", live.cluster.entries()[relay]);
    let output = Command::new(PROGRAM).args(arguments.split(' ')).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains("1, 2"), "{output:?}");
}

#[test]
fn relays_that_were_all_lost_at_once_are_missed_by_one_that_joins_later() {
    let etcd = Etcd::new();
    let mut live = etcd.live(3);
    (0..3).for_each(|relay| live.cluster.kill(relay).unwrap());
    eventually("the last lease has run out", || etcd.ask("range", RECORD_OF_2)["kvs"].is_null());
    live.cluster.add(1).unwrap();
    assert_misses_two(&live, 3);
}

#[test]
fn lost_relays_are_put_on_the_roll_of_an_etcd_that_has_lost_its_data() {
    let mut etcd = Etcd::new();
    let mut live = etcd.live(3);
    (1..3).for_each(|relay| live.cluster.kill(relay).unwrap());
    etcd.process = None;
    etcd.start("empty");
    eventually("it is on the roll", || !etcd.ask("range", ROLL_OF_2)["kvs"].is_null());
    assert!(etcd.ask("range", RECORD_OF_2)["kvs"].is_null(), "most are missing");
}

#[test]
fn a_relay_that_was_down_does_not_undo_the_deletion_of_a_lost_one() {
    let etcd = Etcd::new();
    let mut live = etcd.live(4);
    let folder = live.cluster.plan().folder.clone();
    let lists = |relay: usize, holds: fn(&Member) -> bool| {
        let members = read_members(&folder.join(format!("members-{relay}.jsonl"))).unwrap();
        members.iter().any(|it| it.id.0 == 2 && holds(it))
    };
    [0, 2].into_iter().for_each(|relay| live.cluster.kill(relay).unwrap());
    eventually("it is lost", || lists(1, |it| it.is_lost));
    eventually("it is deleted", || !etcd.ask("deleterange", RECORD_OF_2)["deleted"].is_null());
    eventually("it is removed", || !lists(1, |_| true));
    assert!(lists(0, |it| !it.draining));
    live.cluster.restart(0).unwrap();
    eventually("it stays removed", || !lists(0, |_| true));
    assert!(etcd.ask("range", RECORD_OF_2)["kvs"].is_null());
}

#[test]
fn a_relay_that_cannot_write_its_list_is_on_the_roll_as_drained_all_the_same() {
    let etcd = Etcd::new();
    let mut live = etcd.live(3);
    let draft = live.cluster.plan().folder.join("members-2.draft");
    eventually("its list cannot be written", || std::fs::create_dir(&draft).is_ok());
    live.cluster.drain(2).unwrap();
    eventually("it has left", || etcd.ask("range", RECORD_OF_2)["kvs"].is_null());
    // That is `drained`.
    assert_eq!(etcd.ask("range", ROLL_OF_2)["kvs"][0]["value"], "ZHJhaW5lZA==");
}

#[test]
fn a_listing_does_without_a_silent_relay_only_while_another_follows_etcd() {
    let mut etcd = Etcd::new();
    let mut live = etcd.live(3);
    let arguments = format!("recording list --relay {}", live.cluster.entries()[0]);
    let list = || Command::new(PROGRAM).args(arguments.split(' ')).output().unwrap();
    let folders = [0, 1, 2].map(|relay| live.cluster.plan().recordings(relay));
    eventually("they have caught up", || !folders.iter().any(|it| it.join("behind").exists()));
    etcd.process = None;
    all_say(&live, 0..3, "etcd is missed", |status| status.etcd_trouble.is_some());
    assert!(list().status.success());
    live.cluster.isolate(2).unwrap();
    let output = list();
    assert!(String::from_utf8_lossy(&output.stderr).contains("reaches etcd"), "{output:?}");
    etcd.start("data");
    eventually("it lists", || list().status.success());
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
fn a_take_fails_aloud_if_its_homes_beyond_a_cut_are_lost_and_return_with_new_disks() {
    let etcd = Etcd::new();
    let mut live = etcd.live(4);
    let camera = live.start("publish --call yard --synthetic still --top-mbps 1 --record");
    let run = |live: &LiveCall, relay: usize, arguments: &str| {
        let entry = live.cluster.entries()[relay].to_string();
        let mut command = Command::new(PROGRAM);
        command.arg("recording").args(arguments.split(' ')).args(["--relay", &entry]);
        command.current_dir(&etcd.folder).output().unwrap()
    };
    let saved = |live: &LiveCall, relay| {
        let listed =
            serde_json::from_slice::<Value>(&run(live, relay, "list --json").stdout).ok()?;
        let manifest = listed["takes"][0]["account"]["manifest"].clone();
        let Manifest { saved, pair, .. } = serde_json::from_value(manifest).ok()?;
        Some((saved.end(), Vec::from_iter(pair.relays.iter().map(|it| it.0 as usize))))
    };
    eventually("it saves", || saved(&live, 0).is_some_and(|it| it.0 > 30));
    let (before, old) = saved(&live, 0).unwrap();
    let new = Vec::from_iter((0..4).filter(|relay| !old.contains(relay)));
    old.iter().for_each(|&relay| live.cluster.isolate(relay).unwrap());
    eventually("it saves beyond the cut", || {
        let is_beyond = |pair: Vec<_>| pair.iter().all(|relay| new.contains(relay));
        saved(&live, new[0]).is_some_and(|(end, pair)| end > before + 60 && is_beyond(pair))
    });
    drop(camera);
    new.iter().for_each(|&relay| live.cluster.wipe(relay).unwrap());
    old.iter().for_each(|&relay| live.cluster.rejoin(relay).unwrap());
    agree(&live, old.clone(), 2);
    for (returned, &relay) in new.iter().enumerate() {
        live.cluster.restart(relay).unwrap();
        agree(&live, old.clone(), 3 + returned);
        let knows = |live: &LiveCall| {
            let files = std::fs::read_dir(live.cluster.plan().recordings(relay)).unwrap().flatten();
            files.into_iter().any(|it| it.path().extension().is_some_and(|it| it == "log"))
        };
        eventually("it has heard of the take", || knows(&live));
    }
    let is_behind = |&relay: &usize| live.cluster.plan().recordings(relay).join("behind").exists();
    eventually("they have caught up", || !new.iter().any(is_behind));
    let fetched = run(&live, old[0], "fetch yard");
    assert!(
        String::from_utf8_lossy(&fetched.stderr).contains("may have been saved"),
        "{fetched:?}"
    );
    assert_eq!(fetched.status.code(), Some(1));
    assert!(run(&live, old[0], "fetch yard --partial").status.success());
}

#[test]
fn a_relay_that_left_in_order_takes_no_frames_until_it_is_in_etcd_again() {
    let mut etcd = Etcd::new();
    let mut live = etcd.live(3);
    live.cluster.drain(2).unwrap();
    agree(&live, 0..2, 2);
    etcd.process = None;
    for relay in [2, 1] {
        live.cluster.kill(relay).unwrap();
        live.cluster.restart(relay).unwrap();
    }
    let refuses =
        |status: RelayStatus| status.recorder.refusal.is_some_and(|it| it.contains("rejoin"));
    all_say(&live, [2], "it refuses frames", refuses);
    assert!(!refuses(live.cluster.status(1).unwrap()), "one that crashed is still looked for");
    etcd.start("data");
    all_say(&live, [2], "it takes frames", |status| !refuses(status));
}

#[test]
fn a_relay_that_drains_with_the_only_copy_fails_and_stays_listed_as_lost() {
    let etcd = Etcd::new();
    let mut live = etcd.live(2);
    let camera = live.start("publish --call yard --synthetic still --top-mbps 1 --record");
    all_say(&live, 0..2, "both relays record", |status| status.recorder.takes == 1);
    drop(camera);
    live.cluster.isolate(0).unwrap();
    live.cluster.drain(1).unwrap();
    eventually("the relay ends", || !live.cluster.is_running(1));
    let log = live.cluster.log(1);
    assert!(log.lines().last().unwrap().contains("panorelay: no relay that stays"), "{log}");
    let last_known = live.cluster.plan().folder.join("members-0.jsonl");
    let members = || read_members(&last_known).into_iter().flatten();
    eventually("it is listed as lost", || members().any(|it| it.is_lost && it.is_gone()));
    live.cluster.rejoin(0).unwrap();
    live.cluster.restart(1).unwrap();
    agree(&live, 0..2, 2);
}

/// A relay drains with the only copy of a take, and `cut_short` keeps it from telling etcd so.
fn assert_is_lost_after(cut_short: impl FnOnce(&mut LiveCall, &mut Etcd)) {
    let mut etcd = Etcd::new();
    let mut live = etcd.live(2);
    let camera = live.start("publish --call yard --synthetic still --top-mbps 1 --record");
    all_say(&live, 0..2, "both relays record", |status| status.recorder.takes == 1);
    drop(camera);
    let last_known = live.cluster.plan().folder.join("members-0.jsonl");
    let listed = || read_members(&last_known).into_iter().flatten().find(|it| it.id.0 == 1);
    live.cluster.isolate(0).unwrap();
    live.cluster.drain(1).unwrap();
    eventually("it is seen to drain", || listed().is_some_and(|it| it.draining));
    cut_short(&mut live, &mut etcd);
    eventually("it is gone", || listed().is_some_and(|it| it.is_gone()));
    assert!(listed().unwrap().is_lost, "it will be forgotten with its recordings");

    live.cluster.rejoin(0).unwrap();
    live.cluster.restart(1).unwrap();
    agree(&live, 0..2, 2);
    live.cluster.drain(1).unwrap();
    eventually("it has left in order", || listed().is_some_and(|it| it.has_drained()));
}

#[test]
fn a_relay_that_is_killed_while_it_drains_stays_listed_as_lost() {
    assert_is_lost_after(|live, _| live.cluster.kill(1).unwrap());
}

#[test]
fn a_relay_that_loses_etcd_while_it_drains_stays_listed_as_lost() {
    assert_is_lost_after(|live, etcd| {
        etcd.process = None;
        eventually("the relay ends", || !live.cluster.is_running(1));
        etcd.start("data");
    });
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
    live.cluster.drain(1).unwrap();
    eventually("the relay ends", || !live.cluster.is_running(1));
    assert!(live.cluster.log(1).contains("cannot stop in order"));
}

#[test]
fn a_relay_that_has_drained_says_in_etcd_that_it_records_no_more() {
    let etcd = Etcd::new();
    let mut live = etcd.live(3);
    let last_known = live.cluster.plan().folder.join("members-0.jsonl");
    let has_left = || read_members(&last_known).into_iter().flatten().any(|it| it.has_left);
    live.cluster.drain(2).unwrap();
    eventually("the others know that it has left", has_left);
    live.cluster.kill(2).unwrap();
    live.cluster.restart(2).unwrap();
    eventually("they know that it is back", || !has_left());
}

#[test]
fn a_relay_that_restarts_learns_from_etcd_that_one_which_had_left_has_not_been_back() {
    let etcd = Etcd::new();
    let mut live = etcd.live(3);
    let last_known = live.cluster.plan().folder.join("members-0.jsonl");
    let lists =
        |holds: fn(Member) -> bool| read_members(&last_known).into_iter().flatten().any(holds);
    live.cluster.drain(2).unwrap();
    eventually("the others know that it has left", || lists(|it| it.has_left));
    live.cluster.kill(0).unwrap();
    live.cluster.restart(0).unwrap();
    live.cluster.add(1).unwrap();
    eventually("it has written its list anew", || lists(|it| it.id.0 == 3));
    assert!(lists(|it| it.has_left), "a restart has made it forget");
}

#[test]
fn a_relay_that_cannot_note_that_it_has_drained_does_not_say_that_it_records_no_more() {
    let etcd = Etcd::new();
    let mut live = etcd.live(3);
    let folder = live.cluster.plan().folder.clone();
    eventually("its list is stuck", || std::fs::create_dir(folder.join("members-2.draft")).is_ok());
    live.cluster.drain(2).unwrap();
    let gone = || {
        let members = read_members(&folder.join("members-0.jsonl"));
        members.into_iter().flatten().find(|it| it.id.0 == 2 && it.is_gone())
    };
    eventually("the others know that it has gone", || gone().is_some());
    assert!(!gone().unwrap().has_left, "it would record again without etcd");
}

#[test]
fn etcd_shows_a_relay_that_its_disk_has_lost_a_stamp_unlike_one_that_was_only_killed() {
    let etcd = Etcd::new();
    let mut live = etcd.live(1);
    let is_caught = |live: &LiveCall| live.cluster.log(0).contains("were rolled back");
    // The key is /panorelay/stamps/0.
    let question = r#"{"key":"L3Bhbm9yZWxheS9zdGFtcHMvMA=="}"#;
    let tls = "--noproxy * --cacert ca.pem --cert relay.pem";
    let read = format!("{tls} -d {question} {}/v3/kv/range", etcd.url());
    let stamp = || {
        let output = Command::new("curl").args(read.split(' ')).current_dir(&etcd.folder).output();
        let answer = serde_json::from_slice::<serde_json::Value>(&output.unwrap().stdout);
        answer.ok().and_then(|it| Some(it["kvs"][0]["value"].as_str()?.to_owned()))
    };
    eventually("etcd has a stamp", || stamp().is_some());
    live.cluster.kill(0).unwrap();
    let before = stamp();
    live.cluster.restart(0).unwrap();
    eventually("etcd has a later one", || stamp().is_some_and(|it| Some(it) != before));
    assert!(!is_caught(&live));

    // The disk has a take, and no stamps, as a snapshot from before the upgrade has.
    let _camera = live.start("publish --call yard --synthetic still --top-mbps 1 --record");
    let files = || std::fs::read_dir(live.cluster.plan().recordings(0)).unwrap().flatten();
    let is_log = |it: DirEntry| {
        it.path().extension().is_some_and(|it| it == "log") && it.metadata().unwrap().len() > 0
    };
    eventually("it has a take", || files().any(is_log));
    let stamps = ["stamps-0", "stamps-1"].map(|it| live.cluster.plan().recordings(0).join(it));
    live.cluster.kill(0).unwrap();
    stamps.iter().for_each(|file| std::fs::remove_file(file).unwrap());
    live.cluster.restart(0).unwrap();
    eventually("it is caught out", || is_caught(&live));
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
    etcd.start("empty");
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
