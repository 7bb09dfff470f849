//! The copies of the events on relays' disks, while relays and the catalog fail.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;

use super::cluster::{Call, Cluster, Fault};
use super::*;
use crate::events::seal;

const SEEDS: u64 = 100;

/// Runs three calls of one name through the faults, and returns the cluster with all that was published.
pub async fn film(
    mut cluster: Cluster,
    seed: u64,
    draw: fn(&mut fastrand::Rng, usize) -> Fault,
) -> Cluster {
    let (mut rng, relays) = (fastrand::Rng::with_seed(seed), cluster.size());
    let mut at_s = 5;
    for take in 1..=3 {
        let call = Call::draw(&mut rng, take, at_s, relays);
        at_s = call.during.end + rng.u64(5..30);
        cluster.calls.push(call);
    }
    while cluster.now_s < at_s {
        cluster.run(rng.u64(3..40)).await;
        let fault = draw(&mut rng, relays);
        cluster.suffer(fault, rng.u64(1..45)).await;
    }
    cluster.run(200).await;
    cluster
}

/// Any fault but the death of a relay, which loses what that had yet to count.
pub fn of_catalog(rng: &mut fastrand::Rng, relays: usize) -> Fault {
    match rng.u8(..6) {
        0 => Fault::Partition(rng.usize(..relays)),
        1 => Fault::Flaky,
        2 => Fault::Full,
        3 => Fault::PutBack(rng.usize(1..60)),
        _ => Fault::Lose(None),
    }
}

pub fn of_any_kind(rng: &mut fastrand::Rng, relays: usize) -> Fault {
    match rng.u8(..6) {
        0 => Fault::Crash(rng.usize(..relays)),
        1 => Fault::Wipe(rng.usize(..relays)),
        2 => Fault::Lose(Some(rng.usize(..relays))),
        _ => of_catalog(rng, relays),
    }
}

pub fn of_kind(events: &[Event], kind: &str) -> Vec<Value> {
    events.iter().map(|it| json!(it)).filter(|it| it["type"] == kind).collect()
}

/// The live seconds, participants' seconds and bytes of all ends and additions.
fn bill(events: &[Event]) -> [f64; 3] {
    let ends = of_kind(events, "call.ended").into_iter().map(|mut it| it["usage"].take());
    let parts = Vec::from_iter(ends.chain(of_kind(events, "usage.added")));
    let sum = |field| parts.iter().map(|it| it[field].as_f64().unwrap()).sum();
    ["live_seconds", "participant_seconds", "bytes"].map(sum)
}

/// How often each viewer is among the participants of these events.
fn mentions(events: &[Event], kind: &str) -> BTreeMap<u64, usize> {
    let mut counts = BTreeMap::new();
    for event in of_kind(events, kind) {
        for participant in event["participants"].as_array().unwrap() {
            *counts.entry(participant["id"].as_u64().unwrap()).or_default() += 1;
        }
    }
    counts
}

pub async fn assert_exact(cluster: &Cluster, seed: u64) {
    let (events, may_be_short) = cluster.read_all().await.unwrap();
    let context = format!("seed {seed}, {:?}: {:?}", cluster.faults, types(&events));
    assert_eq!(cluster.followed, events, "{context}");
    let (bill, owed) = (bill(&events), cluster.owed());
    assert_eq!(bill[2], owed[2], "{context}");
    assert!((0..2).all(|it| (bill[it] - owed[it]).abs() < 0.1), "{bill:?} {owed:?} {context}");
    assert!(!may_be_short, "{context}");
    assert_eq!(mentions(&events, "participants.joined"), mentions(&events, "participants.left"));
    assert!(mentions(&events, "participants.left").values().all(|it| *it == 1), "{context}");
    assert_eq!(of_kind(&events, "camera.lost"), [Value::Null; 0], "{context}");
    assert_eq!(of_kind(&events, "call.started").len(), of_kind(&events, "call.ended").len());
}

pub async fn assert_nothing_taken_back(cluster: &Cluster, seed: u64) {
    let (events, _) = cluster.read_all().await.unwrap();
    let context = format!("seed {seed}, {:?}: {:?}", cluster.faults, types(&events));
    assert_eq!(cluster.followed, events, "{context}");
    let (bill, owed) = (bill(&events), cluster.owed());
    assert!((0..3).all(|it| bill[it] <= owed[it] + 0.1), "{bill:?} {owed:?} {context}");
    assert!(bill[2] >= cluster.bytes_surely_kept(), "{bill:?} {owed:?} {context}");
    assert_eq!(mentions(&events, "participants.joined"), mentions(&events, "participants.left"));
    assert_eq!(of_kind(&events, "call.started").len(), of_kind(&events, "call.ended").len());
}

#[tokio::test(start_paused = true)]
async fn no_fault_of_the_catalog_changes_the_bill_or_takes_back_an_event() {
    let mut losses = 0;
    for seed in 0..SEEDS {
        let cluster = film(Cluster::new(seed, 1 + seed as usize % 5), seed, of_catalog).await;
        assert_exact(&cluster, seed).await;
        losses += cluster.faults.iter().filter(|it| matches!(it.1, Fault::Lose(_))).count();
    }
    assert!(losses > 20, "the catalog was seldom lost");
}

#[tokio::test(start_paused = true)]
async fn relays_that_die_with_the_catalog_take_back_no_event_and_only_their_last_counts() {
    for seed in 0..SEEDS {
        let cluster = film(Cluster::new(seed, 2 + seed as usize % 4), seed, of_any_kind).await;
        assert_nothing_taken_back(&cluster, seed).await;
    }
}

/// A cluster in which one call is about to be filmed.
pub fn filming(seed: u64, relays: usize) -> Cluster {
    let mut cluster = Cluster::new(seed, relays);
    cluster.calls.push(Call::draw(&mut fastrand::Rng::with_seed(seed), 1, 5, relays));
    cluster
}

#[tokio::test(start_paused = true)]
async fn each_fact_is_told_once_though_the_catalog_is_lost_between_any_two_requests() {
    // Every copier has taken a turn within 60 requests.
    for (seed, requests) in (0..6).flat_map(|seed| (0..60).map(move |it| (seed, it))) {
        let mut cluster = filming(seed, 1 + seed as usize % 3);
        let end_s = cluster.calls[0].during.end;
        cluster.run(if seed < 3 { end_s } else { 3 }).await;
        cluster.lose_catalog_after("events/", requests).await;
        cluster.run(end_s + 40).await;
        assert_exact(&cluster, seed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn each_fact_is_told_once_though_the_catalog_is_lost_again_while_it_is_refilled() {
    for requests in 0..150 {
        let seed = requests as u64;
        let mut cluster = filming(seed, 1 + requests % 3);
        cluster.run(cluster.calls[0].during.end).await;
        cluster.lose_catalog_after("events/", requests % 20).await;
        cluster.lose_catalog_after(KEEPER, requests / 3).await;
        cluster.run(60).await;
        assert_exact(&cluster, seed).await;
    }
}

/// Loses the catalog twice, and restarts relays in between. The last does so some seconds before the second loss.
async fn lose_twice(
    seed: u64,
    pause_s: std::ops::Range<u64>,
    restart: fn(&mut Cluster, usize),
) -> Cluster {
    let (mut cluster, mut rng) =
        (filming(seed, 1 + seed as usize % 3), fastrand::Rng::with_seed(seed));
    // More are sent during the rebuild than a relay keeps of those that the copies have.
    cluster.other_reports = 5 * (seed as usize % 2);
    cluster.run(rng.u64(4..15)).await;
    cluster.hold_up_rebuilds(true);
    cluster.suffer(Fault::Lose(None), 3).await;
    for _ in 0..rng.u8(1..6) {
        cluster.run(rng.u64(1..12)).await;
        let relay = rng.usize(..cluster.size());
        restart(&mut cluster, relay);
    }
    cluster.run(rng.u64(pause_s)).await;
    cluster.suffer(Fault::Lose(None), 3).await;
    cluster.hold_up_rebuilds(false);
    cluster.run(200).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn no_usage_is_lost_if_the_catalog_is_lost_again_just_after_a_restart() {
    for seed in 0..40 {
        let cluster = lose_twice(seed, 0..2, Cluster::restart).await;
        let (events, may_be_short) = cluster.read_all().await.unwrap();
        assert_eq!((bill(&events)[2], may_be_short), (cluster.owed()[2], false), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "usage is lost")]
async fn known_issue_usage_is_lost_if_the_catalog_is_lost_again_just_after_a_crash() {
    let crash = |cluster: &mut Cluster, relay| {
        cluster.kill(relay);
        cluster.start_all();
    };
    let mut short = 0;
    for seed in 0..40 {
        // A relay that has not reached the catalog since its crash cannot tell its folder from a backup.
        let cluster = lose_twice(seed, 0..2, crash).await;
        let (events, may_be_short) = cluster.read_all().await.unwrap();
        let (bytes, owed) = (bill(&events)[2], cluster.owed()[2]);
        assert!(bytes == owed || bytes < owed && may_be_short, "seed {seed}: {bytes} of {owed}");
        short += usize::from(bytes < owed);
    }
    assert_eq!(short, 0, "usage is lost");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it is billed again in silence")]
async fn known_issue_a_rollback_of_every_disk_without_a_reboot_bills_a_call_again_in_silence() {
    let mut cluster = filming(0, 3);
    cluster.run(cluster.calls[0].during.end + 1).await;
    let (folder, snapshot) =
        (cluster.folder(0).parent().unwrap().to_owned(), tempfile::tempdir().unwrap());
    (0..3).for_each(|relay| cluster.restart(relay));
    copy(&folder, snapshot.path());
    cluster.run(60).await;
    for relay in 0..3 {
        cluster.kill(relay);
        fs::remove_dir_all(cluster.folder(relay)).unwrap();
    }
    copy(snapshot.path(), &folder);
    // A snapshot keeps what the seals name.
    (0..3).for_each(|it| seal::put_on(&cluster.folder(it).join("seen.json")).unwrap());
    cluster.suffer(Fault::Lose(None), 5).await;
    cluster.run(300).await;
    let (_, may_be_short) = cluster.read_all().await.unwrap();
    let is_billed_once = of_kind(&cluster.followed, "call.ended").len() == 1;
    assert!(is_billed_once || may_be_short, "it is billed again in silence");
}

#[tokio::test(start_paused = true)]
async fn a_move_of_the_catalog_at_any_moment_of_a_call_changes_no_bill() {
    for at_s in 4..45 {
        let mut cluster = filming(at_s, 1 + at_s as usize % 4);
        cluster.run(at_s).await;
        cluster.move_catalog();
        cluster.run(200).await;
        assert_exact(&cluster, at_s).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_usage_is_lost_though_relays_restart_between_two_losses_of_the_catalog() {
    for seed in 0..40 {
        let cluster = lose_twice(seed, 2..7, Cluster::restart).await;
        let (events, may_be_short) = cluster.read_all().await.unwrap();
        let (bill, owed) = (bill(&events), cluster.owed());
        assert!(bill[2] == owed[2] && !may_be_short, "seed {seed}: {bill:?} {owed:?}");
        assert!((bill[0] - owed[0]).abs() < 0.1, "seed {seed}: {bill:?} {owed:?}");
        let files = |relay| fs::read_dir(cluster.folder(relay)).unwrap().count();
        assert!(seed % 2 == 1 || (0..cluster.size()).all(|it| files(it) <= 2), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_bill_is_whole_or_says_that_it_may_be_short_if_its_call_began_just_before_a_loss() {
    let mut short = 0;
    for seed in 0..40 {
        let mut cluster = filming(seed, 1 + seed as usize % 3);
        cluster.run(6 + seed % 8).await;
        for relay in 0..cluster.size() {
            cluster.kill(relay);
            fs::remove_dir_all(cluster.folder(relay).join("events")).ok();
        }
        cluster.suffer(Fault::Lose(None), 1).await;
        cluster.run(200).await;
        let (events, _) = cluster.read_all().await.unwrap();
        if bill(&events)[0] < cluster.owed()[0] - 0.1 {
            short += 1;
            let ends = of_kind(&events, "call.ended");
            assert!(ends.iter().all(|it| it["usage"]["may_be_short"] == true), "seed {seed}");
        }
    }
    assert!(short > 20, "bills were seldom short");
}

/// A cluster in which one call has been billed.
async fn billed(relays: usize) -> Cluster {
    let mut cluster = filming(0, relays);
    cluster.run(100).await;
    assert_eq!(bill(&cluster.followed)[2], cluster.owed()[2]);
    cluster
}

#[tokio::test(start_paused = true)]
async fn an_event_waits_for_a_second_disk_unless_the_other_relay_is_given_up() {
    let mut cluster = Cluster::new(0, 2);
    cluster.run(5).await;
    cluster.kill(1);
    cluster.calls.push(Call::draw(&mut fastrand::Rng::with_seed(0), 1, 10, 1));
    cluster.run(100).await;
    assert_eq!(cluster.followed, []);
    cluster.give_up(1);
    cluster.run(2).await;
    assert_eq!(bill(&cluster.followed)[2], cluster.owed()[2]);
}

#[tokio::test(start_paused = true)]
async fn copies_that_are_each_damaged_somewhere_give_back_all_events() {
    let mut cluster = billed(2).await;
    for relay in 0..2 {
        let files = fs::read_dir(cluster.folder(relay).join("events")).unwrap().flatten();
        for file in files.filter(|it| it.file_name().len() == Event::id_of(0).len()) {
            let mut lines =
                Vec::from_iter(fs::read_to_string(file.path()).unwrap().lines().map(String::from));
            lines[relay] = lines[relay].replace("hall", "hell");
            fs::write(file.path(), lines.join("\n") + "\n").unwrap();
        }
    }
    cluster.suffer(Fault::Lose(None), 5).await;
    assert_eq!(cluster.read_all().await.unwrap(), (cluster.followed.clone(), false));
}

#[tokio::test(start_paused = true)]
async fn pages_say_that_they_may_be_short_if_every_copy_was_lost_too() {
    let mut cluster = billed(3).await;
    (0..3).for_each(|relay| cluster.kill(relay));
    (0..3).for_each(|relay| fs::remove_dir_all(cluster.folder(relay).join("events")).unwrap());
    cluster.suffer(Fault::Lose(None), 5).await;
    cluster.run(20).await;
    assert_eq!(cluster.read_all().await.unwrap(), (Vec::new(), true));
}

#[tokio::test(start_paused = true)]
async fn another_relay_takes_over_the_copy_of_one_that_dies_and_that_later_drops_its_own() {
    let mut cluster = billed(5).await;
    let holders = |cluster: &Cluster| {
        let has_copy = |&relay: &usize| cluster.folder(relay).join("events/ledger").exists();
        Vec::from_iter((0..5).filter(has_copy))
    };
    let first = holders(&cluster);
    assert_eq!(first.len(), 3);
    cluster.suffer(Fault::Crash(first[0]), 10).await;
    let second = holders(&cluster);
    assert!(second.len() == 3 && !second.contains(&first[0]), "{first:?}, {second:?}");
}

pub fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-rT").args([from, to]).status().unwrap().success());
}

/// Backs up the folder of relay 0, restarts it so often, and puts the backup back during the next call.
async fn put_back_after(cluster: &mut Cluster, restarts: usize) {
    let backup = tempfile::tempdir().unwrap();
    copy(&cluster.folder(0), backup.path());
    cluster.run(100).await;
    for _ in 0..restarts {
        cluster.restart(0);
        cluster.run(3).await;
    }
    let mut rng = fastrand::Rng::with_seed(1);
    cluster.calls.push(Call::draw(&mut rng, 2, cluster.now_s + 1, 3));
    cluster.run(10).await;
    cluster.kill(0);
    fs::remove_dir_all(cluster.folder(0)).unwrap();
    copy(backup.path(), &cluster.folder(0));
    cluster.start_all();
    cluster.run(200).await;
}

#[tokio::test(start_paused = true)]
async fn a_folder_that_is_put_back_from_many_restarts_ago_taints_no_bill() {
    for restarts in [1, 30, 31, 32, 33, 70] {
        let mut cluster = billed(3).await;
        put_back_after(&mut cluster, restarts).await;
        assert_exact(&cluster, restarts as u64).await;
        assert!(!json!(cluster.followed).to_string().contains("may_be_short"), "{restarts}");
    }
}

#[tokio::test(start_paused = true)]
async fn reports_that_wait_in_an_old_backup_are_not_billed_again() {
    for restarts in [1, 31, 40] {
        let mut cluster = filming(0, 3);
        cluster.run(3).await;
        cluster.run_without_catalog(90).await;
        put_back_after(&mut cluster, restarts).await;
        assert_eq!(bill(&cluster.followed)[2], cluster.owed()[2], "{restarts}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_catalog_that_has_gone_back_is_noticed_however_many_processes_it_had_dropped() {
    let mut cluster = billed(1).await;
    for _ in 0..40 {
        cluster.restart(0);
        cluster.run(3).await;
    }
    let (store, _) = cluster.connect(None);
    let seen = serde_json::from_slice(&fs::read(cluster.folder(0).join("seen.json")).unwrap());
    let seen: Seen = seen.unwrap();
    cluster.kill(0);
    cluster.put_catalog_back(10);
    assert_eq!(reports::look(&store, 0, seen).await.unwrap(), None);
    assert!(!reports::is_long_past(&store, 0, seen).await.unwrap());
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it is billed again")]
async fn known_issue_backups_of_every_folder_bill_a_call_again() {
    let mut cluster = filming(0, 3);
    cluster.run(cluster.calls[0].during.end + 1).await;
    let (folder, backup) =
        (cluster.folder(0).parent().unwrap().to_owned(), tempfile::tempdir().unwrap());
    copy(&folder, backup.path());
    cluster.run(60).await;
    assert_eq!(of_kind(&cluster.followed, "call.ended").len(), 1);
    for relay in 0..3 {
        cluster.kill(relay);
        fs::remove_dir_all(cluster.folder(relay)).unwrap();
    }
    copy(backup.path(), &folder);
    cluster.suffer(Fault::Lose(None), 5).await;
    cluster.run(300).await;
    assert_eq!(of_kind(&cluster.followed, "call.ended").len(), 1, "it is billed again");
}
