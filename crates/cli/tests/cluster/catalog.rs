//! With a real etcd, a read returns all that a camera was told is saved, or fails aloud.

use std::fs::{self, File};
use std::io::BufReader;
use std::path::Path;
use std::process::{Command, Output};

use panorelay_node::local::{LocalCluster, Plan};
use panorelay_node::recording::{Record, read_fetched};
use panorelay_node::relay::{ClusterStatus, write_members};
use panorelay_node::store::StoreClient;
use panorelay_proto::units::Rate;
use panorelay_store::{List, Op, Outcome};
use rustix::process::Signal;
use tempfile::TempDir;

use crate::etcd::Etcd;
use crate::live_call::{PROGRAM, Process, entries, eventually};

const CAMERA: &str = "publish --call yard --synthetic still --top-mbps 1 --record";

/// Relays that keep two copies, and their etcd.
struct Site {
    cluster: LocalCluster,
    etcd: Etcd,
}

impl Site {
    fn new(relays: usize) -> Self {
        let etcd = Etcd::new();
        let arguments = etcd.arguments() + " --copies 2 --drain-s 10";
        let plan = Plan {
            threads: 1,
            etcd: Some(etcd.url()),
            arguments: arguments.split(' ').map(Into::into).collect(),
            ..Plan::new(PROGRAM.into(), etcd.folder.path().join("relays"), relays)
        };
        let site = Self { cluster: LocalCluster::start(plan).unwrap(), etcd };
        site.becomes_safe(0);
        site
    }

    /// Two relays with one ended take, and how many frames that has.
    fn recorded() -> (Self, usize) {
        let site = Self::new(2);
        let frames = site.record();
        (site, frames)
    }

    fn camera(&self) -> Process {
        Process::start(&format!("{CAMERA} --relay {}", entries(&self.cluster)))
    }

    fn record(&self) -> usize {
        let camera = self.camera();
        self.syncs_more([0, 1]);
        finish(camera)
    }

    fn syncs_more(&self, relays: [usize; 2]) {
        let synced = |relay| self.cluster.status(relay).map_or(0, |it| it.recorder.synced_bytes);
        let enough = relays.map(|relay| (relay, synced(relay) + 300_000));
        eventually("frames reach both disks", || enough.iter().all(|it| synced(it.0) > it.1));
    }

    fn run(&self, arguments: &str) -> Output {
        let mut command = Command::new(PROGRAM);
        command.args(arguments.split(' ')).current_dir(&self.etcd.folder).output().unwrap()
    }

    /// How many frames a fetch through one relay gives, or its complaint.
    fn fetch(&self, relay: usize, flags: &str) -> Result<usize, String> {
        let entry = self.cluster.entries()[relay];
        let output = self.run(format!("recording fetch yard --relay {entry} {flags}").trim());
        let path = self.etcd.folder.path().join("yard.panorec");
        if !output.status.success() {
            assert!(output.status.code() == Some(1) && !path.exists(), "{output:?}");
            return Err(String::from_utf8(output.stderr).unwrap());
        }
        let records = read_fetched(BufReader::new(File::open(&path).unwrap()));
        fs::remove_file(path).unwrap();
        Ok(records.filter(|record| matches!(record, Ok(Record::Frame(_)))).count())
    }

    /// Waits for a fetch to succeed. The first that does must be whole.
    fn comes_to_fetch(&self, relay: usize, frames: usize) {
        let mut fetched = Err(String::new());
        eventually("a fetch succeeds", || {
            fetched = self.fetch(relay, "");
            fetched.is_ok()
        });
        assert_eq!(fetched, Ok(frames));
    }

    fn status(&self, relay: usize) -> ClusterStatus {
        let answer = self.cluster.get(relay, "/status");
        answer.map(|json| serde_json::from_str(&json).unwrap()).unwrap_or_default()
    }

    fn becomes_safe(&self, relay: usize) {
        eventually("the recordings are safe", || self.status(relay).recordings_are_safe);
    }

    fn status_comes_to_say(&self, relay: usize, words: &str) {
        eventually(&format!("status says {words:?}"), || {
            let said = self.run(&format!("status --http {}", self.cluster.http(relay))).stdout;
            String::from_utf8(said).unwrap().contains(words)
        });
    }

    fn administer(&self, task: &str) {
        let output = self.etcd.administer(task);
        assert!(output.status.success(), "{output:?}");
    }

    fn each(
        &mut self,
        relays: [usize; 2],
        act: fn(&mut LocalCluster, usize) -> std::io::Result<()>,
    ) {
        relays.into_iter().for_each(|relay| act(&mut self.cluster, relay).unwrap());
    }
}

/// Ends a take, and returns how many frames it had. All must have been saved.
fn finish(mut camera: Process) -> usize {
    camera.signal(Signal::INT);
    let last = std::iter::repeat_with(|| camera.line()).find(|it| it.starts_with("Ended"));
    assert!(camera.succeeds(), "{last:?}");
    last.unwrap().split(' ').nth_back(1).unwrap().parse().unwrap()
}

fn copy_folder(from: &Path, to: &Path) {
    fs::remove_dir_all(to).ok();
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[test]
fn a_relay_that_joins_after_all_were_lost_fails_reads_until_a_holder_returns() {
    let (mut site, frames) = Site::recorded();
    site.each([0, 1], LocalCluster::kill);
    site.cluster.add(1).unwrap();
    assert!(site.fetch(2, "").is_err());
    site.status_comes_to_say(2, "only on relays that are down");
    assert!(site.fetch(2, "").is_err() && !site.status(2).recordings_are_safe);
    site.cluster.restart(1).unwrap();
    site.comes_to_fetch(2, frames);
}

#[test]
fn a_take_is_read_however_many_other_relays_are_down() {
    let (mut site, frames) = Site::recorded();
    site.cluster.add(2).unwrap();
    site.becomes_safe(3);
    (1..4).for_each(|relay| site.cluster.kill(relay).unwrap());
    assert_eq!(site.fetch(0, ""), Ok(frames));
}

#[test]
fn with_etcd_down_frames_reach_two_disks_and_are_confirmed_once_it_is_back() {
    let mut site = Site::new(2);
    site.etcd.process = None;
    site.cluster.restart(1).unwrap();
    let camera = site.camera();
    site.syncs_more([0, 1]);
    assert!(site.fetch(0, "").unwrap_err().contains("catalog"));
    assert!(site.fetch(0, "--partial").unwrap() > 0);
    site.status_comes_to_say(0, "The catalog is out of reach");
    site.etcd.start("data");
    site.comes_to_fetch(0, finish(camera));
}

#[test]
fn a_lost_catalog_fails_reads_until_every_relay_has_reported_or_is_removed() {
    let (mut site, frames) = Site::recorded();
    site.cluster.add(1).unwrap();
    site.becomes_safe(2);
    site.each([0, 1], LocalCluster::kill);
    site.etcd.process = None;
    site.etcd.lose_and_restore(3);
    assert!(site.fetch(2, "").is_err());
    site.status_comes_to_say(2, "reads wait for relays 0, 1");
    site.cluster.restart(0).unwrap();
    site.status_comes_to_say(2, "reads wait for relay 1");
    let list = format!("recording list --relay {}", site.cluster.entries()[2]);
    assert!(!site.run(&list).status.success());
    site.administer("remove-relay 1");
    site.comes_to_fetch(2, frames);
    site.becomes_safe(2);
}

#[test]
fn a_relay_that_was_down_does_not_undo_the_removal_of_another() {
    let (mut site, frames) = Site::recorded();
    site.cluster.add(1).unwrap();
    site.each([0, 1], LocalCluster::kill);
    site.administer("remove-relay 1");
    site.cluster.restart(0).unwrap();
    site.becomes_safe(0);
    assert!(site.status(0).catalog.is_none_or(|it| it.down.iter().all(|relay| relay.0 != 1)));
    site.status_comes_to_say(0, "2 of 2");
    site.cluster.wipe(0).unwrap();
    assert_eq!(site.fetch(2, ""), Ok(frames));
}

#[test]
fn a_lone_relay_with_an_empty_disk_and_an_empty_etcd_does_not_start_a_cluster() {
    let (mut site, frames) = Site::recorded();
    site.cluster.kill(1).unwrap();
    site.cluster.wipe(0).unwrap();
    fs::remove_file(site.cluster.plan().folder.join("members-0.jsonl")).unwrap();
    site.etcd.start("empty");
    let (log, Site { cluster, etcd }) = (site.cluster.plan().folder.join("relay-0.log"), &mut site);
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.restart(0).unwrap());
        let said = || fs::read_to_string(&log).unwrap();
        eventually("it names the way out", || said().contains("panorelay catalog restore"));
        assert_eq!(etcd.administer("id").status.code(), Some(2), "it has filled the catalog");
        etcd.restore(2);
    });
    site.status_comes_to_say(0, "reads wait for relay 1");
    assert!(
        !site
            .run(&format!("recording list --relay {}", site.cluster.entries()[0]))
            .status
            .success()
    );
    assert!(!site.status(0).recordings_are_safe);
    site.cluster.restart(1).unwrap();
    site.comes_to_fetch(0, frames);
}

#[test]
fn running_relays_leave_a_lost_catalog_empty_and_name_the_command_that_refills_it() {
    let (mut site, frames) = Site::recorded();
    site.etcd.start("empty");
    let camera = site.camera();
    site.syncs_more([0, 1]);
    site.cluster.restart(1).unwrap();
    let advice = format!("panorelay catalog restore --id {}", site.etcd.id);
    (0..2).for_each(|relay| site.status_comes_to_say(relay, &advice));
    assert!(site.fetch(0, "").is_err());
    let keys = StoreClient::etcd(&site.etcd.config())
        .transact_blocking(vec![Op::List(List::under("", 1))]);
    assert!(matches!(&keys.unwrap().outcomes[..], [Outcome::Listed(it)] if it.entries.is_empty()));

    // An operator who founds a cluster by mistake can still restore the old one.
    site.administer("init");
    site.status_comes_to_say(0, "the catalog is of cluster");
    assert!(site.fetch(0, "").is_err());
    site.etcd.restore(2);
    site.comes_to_fetch(0, frames + finish(camera));
    assert_eq!(site.etcd.administer("init").status.code(), Some(2));
    assert_eq!(site.etcd.administer("restore --id 1 0").status.code(), Some(2));
}

#[test]
fn dead_bystanders_fail_no_read_until_etcd_and_all_other_relays_stop_together() {
    let mut site = Site::new(4);
    site.each([2, 3], LocalCluster::kill);
    let frames = site.record();
    for relay in [0, 1] {
        site.cluster.kill(relay).unwrap();
        site.cluster.restart(relay).unwrap();
        assert_eq!(site.fetch(relay, ""), Ok(frames));
    }
    site.each([0, 1], LocalCluster::kill);
    site.each([0, 1], LocalCluster::restart);
    assert_eq!(site.fetch(0, ""), Ok(frames));

    site.each([0, 1], LocalCluster::kill);
    site.etcd.start("data");
    site.each([0, 1], LocalCluster::restart);
    site.status_comes_to_say(0, "relays 2, 3 have not checked the catalog");
    let complaint = site.fetch(0, "").unwrap_err();
    assert!(complaint.contains("`panorelay catalog accept-loss`"), "{complaint}");
    site.administer("accept-loss");
    assert_eq!(site.fetch(0, ""), Ok(frames));
}

#[test]
fn a_restored_snapshot_is_noticed_by_a_relay_that_saw_nothing_newer() {
    let mut site = Site::new(3);
    let first = site.record();
    site.cluster.kill(2).unwrap();
    site.etcd.etcdctl("snapshot save snapshot.db");
    let second = site.record();
    site.each([0, 1], LocalCluster::kill);
    site.etcd.process = None;
    site.etcd.etcdctl("snapshot restore snapshot.db --data-dir restored");
    site.etcd.start("restored");
    site.cluster.restart(2).unwrap();
    site.status_comes_to_say(2, "reads wait for relays 0, 1");
    assert!(site.fetch(2, "").is_err());
    site.each([0, 1], LocalCluster::restart);
    site.comes_to_fetch(2, first + second);
}

/// A release without a catalog lists the relays of a stopped cluster as gone.
#[test]
fn an_upgrade_waits_for_relays_that_are_listed_as_gone() {
    let (mut site, frames) = Site::recorded();
    let mut members = [0, 1].map(|relay| site.cluster.status(relay).unwrap().member);
    (members[1].draining, members[1].capacity) = (true, Rate::ZERO);
    site.each([0, 1], LocalCluster::kill);
    site.etcd.process = None;
    let plan = site.cluster.plan();
    fs::remove_file(plan.recordings(0).join("catalog-memory")).unwrap();
    write_members(&plan.folder.join("members-0.jsonl"), &members).unwrap();
    site.etcd.lose_and_restore(1);
    site.cluster.restart(0).unwrap();
    site.status_comes_to_say(0, "reads wait for relay 1");
    site.cluster.restart(1).unwrap();
    site.comes_to_fetch(0, frames);
}

fn reads_whole_after_a_restore(is_announced: bool) {
    let (mut site, first) = Site::recorded();
    site.etcd.process = None;
    let folder = site.etcd.folder.path().to_owned();
    copy_folder(&folder.join("data"), &folder.join("backup"));
    site.etcd.start("data");
    let second = site.record();
    site.etcd.process = None;
    if is_announced {
        site.each([0, 1], LocalCluster::kill);
    }
    site.etcd.start("backup");
    if is_announced {
        eventually("etcd answers", || !site.etcd.ask("range", "YQ==")["header"].is_null());
        site.administer("rebuild");
        site.each([0, 1], LocalCluster::restart);
    }
    site.comes_to_fetch(0, first + second);
}

#[test]
fn a_catalog_that_is_restored_and_rebuilt_has_what_was_saved_since_its_backup() {
    reads_whole_after_a_restore(true);
}

#[test]
fn relays_notice_that_their_catalog_was_restored_under_them() {
    reads_whole_after_a_restore(false);
}

#[test]
fn a_read_fails_if_both_holders_go_back_to_snapshots() {
    let (mut site, _) = Site::recorded();
    let disks = [0, 1].map(|relay| site.cluster.plan().recordings(relay));
    site.each([0, 1], LocalCluster::kill);
    disks.iter().for_each(|disk| copy_folder(disk, &disk.with_extension("old")));
    site.each([0, 1], LocalCluster::restart);
    let later = site.record();
    site.each([0, 1], LocalCluster::kill);
    disks.iter().for_each(|disk| copy_folder(&disk.with_extension("old"), disk));
    site.each([0, 1], LocalCluster::restart);
    assert!(site.fetch(0, "").is_err());
    site.status_comes_to_say(0, &format!("LOST: {later}."));
    assert!(site.fetch(0, "").is_err());
}

#[test]
fn a_take_fails_aloud_if_its_homes_beyond_a_cut_are_lost_and_return_with_new_disks() {
    let mut site = Site::new(4);
    let camera = site.camera();
    let homes = |site: &Site| site.status(0).calls.pop().map_or(Vec::new(), |call| call.homes);
    let mut old = Vec::new();
    eventually("it has two homes", || {
        old = Vec::from_iter(homes(&site).iter().map(|it| it.0 as usize));
        old.len() == 2
    });
    let new = Vec::from_iter((0..4).filter(|relay| !old.contains(relay)));
    let [old, new] = [old, new].map(|pair| [pair[0], pair[1]]);
    site.syncs_more(old);
    site.each(old, LocalCluster::isolate);
    site.syncs_more(new);
    let saved_end = || {
        let list = format!("recording list yard --json --relay {}", site.cluster.entries()[new[0]]);
        let listed: serde_json::Value = serde_json::from_slice(&site.run(&list).stdout).ok()?;
        listed["takes"][0]["account"]["manifest"]["saved"].as_array()?.last()?[1].as_u64()
    };
    let mut ends = Vec::new();
    eventually("it saves beyond the cut", || {
        ends.extend(saved_end());
        ends.last().is_some_and(|&end| end > ends[0] + 60)
    });
    // The camera dies, and so never says where its take ends.
    drop(camera);
    let frames = ends[ends.len() - 1] as usize;
    site.each(new, LocalCluster::wipe);
    site.each(old, LocalCluster::rejoin);
    site.each(new, LocalCluster::restart);
    site.status_comes_to_say(old[0], "LOST");
    assert!(site.fetch(old[0], "").is_err());
    assert!((1..frames).contains(&site.fetch(old[0], "--partial").unwrap()));
}

/// Relay 1 drains with the only copy of a take, and `end_drain` sees to it that it stops.
fn assert_only_copy_is_missed_after(end_drain: impl FnOnce(&mut Site)) {
    let (mut site, frames) = Site::recorded();
    site.cluster.wipe(0).unwrap();
    site.status_comes_to_say(1, "The copies on relay 0");
    site.cluster.drain(1).unwrap();
    eventually("it drains", || site.cluster.log(1).contains("draining"));
    end_drain(&mut site);
    site.cluster.restart(0).unwrap();
    assert!(site.fetch(0, "").is_err());
    site.status_comes_to_say(0, "only on relays that are down");

    site.cluster.restart(1).unwrap();
    site.comes_to_fetch(0, frames);
}

fn fails_to_drain(site: &mut Site) {
    eventually("the relay ends", || !site.cluster.is_running(1));
    let log = site.cluster.log(1);
    assert!(log.contains("panorelay: no relay that stays"), "{log}");
}

#[test]
fn a_relay_that_drains_with_the_only_copy_fails_and_is_missed() {
    assert_only_copy_is_missed_after(fails_to_drain);
}

#[test]
fn a_relay_that_is_killed_while_it_drains_is_missed() {
    assert_only_copy_is_missed_after(|site| site.cluster.kill(1).unwrap());
}

#[test]
fn a_relay_that_loses_etcd_while_it_drains_fails_and_is_missed() {
    assert_only_copy_is_missed_after(|site| {
        site.etcd.process = None;
        fails_to_drain(site);
        site.etcd.start("data");
    });
}

#[test]
fn relays_that_drain_in_turn_leave_every_frame_with_those_that_stay() {
    let (mut site, frames) = Site::recorded();
    site.cluster.add(2).unwrap();
    site.becomes_safe(3);
    for relay in [0, 1] {
        site.cluster.drain(relay).unwrap();
        eventually("the relay ends", || !site.cluster.is_running(relay));
        assert!(!site.cluster.log(relay).contains("panorelay: "), "{}", site.cluster.log(relay));
        site.cluster.wipe(relay).unwrap();
    }
    site.cluster.kill(2).unwrap();
    assert_eq!(site.fetch(3, ""), Ok(frames));
}

#[test]
fn recordings_are_not_called_safe_while_the_copies_of_a_relay_that_has_left_are_counted() {
    let mut site = Site::new(3);
    site.cluster.drain(2).unwrap();
    eventually("the relay ends", || !site.cluster.is_running(2));
    let mut status = ClusterStatus::default();
    eventually("the recordings are safe", || {
        status = site.status(0);
        status.recordings_are_safe
    });
    assert!(status.catalog.unwrap().up.iter().all(|relay| relay.0 != 2));
}

#[test]
fn recordings_are_not_called_safe_while_a_member_of_etcd_is_dead() {
    let (etcd, port) = (Etcd::new(), panorelay_node::ports::reserve(1).unwrap());
    let plan = Plan {
        threads: 1,
        etcd: Some(format!("{},https://127.0.0.1:{port}", etcd.url())),
        arguments: etcd.arguments().split(' ').map(Into::into).collect(),
        ..Plan::new(PROGRAM.into(), etcd.folder.path().join("relays"), 2)
    };
    let site = Site { cluster: LocalCluster::start(plan).unwrap(), etcd };
    eventually("the catalog is clean", || site.status(0).catalog.is_some_and(|it| it.is_clean()));
    site.status_comes_to_say(0, &format!("etcd at 127.0.0.1:{port} does not answer"));
    assert!(!site.status(0).recordings_are_safe);
}

#[test]
fn a_relay_without_a_catalog_says_so_and_changes_nothing() {
    let folder = TempDir::new().unwrap();
    for (arguments, complaint) in [
        ("relay --recordings .", "--catalog DIR"),
        ("relay", "panorelay catalog init"),
        ("catalog init", "--config"),
        ("catalog rebuild --catalog .", "there is no catalog in"),
        ("catalog rebuild", "--config"),
    ] {
        let mut command = Command::new(PROGRAM);
        let output = command.args(arguments.split(' ')).current_dir(&folder).output().unwrap();
        assert_eq!(output.status.code(), Some(2));
        assert!(String::from_utf8_lossy(&output.stderr).contains(complaint), "{output:?}");
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
    }
}

#[test]
fn the_catalog_is_found_by_a_relays_settings_file() {
    let folder = TempDir::new().unwrap();
    let root = folder.path().display();
    let settings = format!("id = 7\ncatalog = '{root}/catalog'\nrecordings = '{root}/disk'\n");
    fs::write(folder.path().join("relay.toml"), settings).unwrap();
    assert!(Process::start(&format!("catalog init --config {root}/relay.toml")).succeeds());
    let _relay = Process::relay(&format!("--config {root}/relay.toml"));
    let remove = |id| {
        let arguments = format!("catalog remove-relay {id} --config {root}/relay.toml");
        Command::new(PROGRAM).args(arguments.split(' ')).output().unwrap()
    };
    eventually("it is known", || remove(7).status.success());
    assert!(String::from_utf8(remove(8).stderr).unwrap().contains("knows no relay 8"));
}

#[test]
fn a_cluster_that_does_not_exist_is_not_rebuilt() {
    let site = Site::new(2);
    let (url, arguments) = (site.etcd.url(), site.etcd.arguments());
    let output = site.run(&format!("catalog rebuild --cluster misspelt --etcd {url} {arguments}"));
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("has no cluster"), "{output:?}");
}
