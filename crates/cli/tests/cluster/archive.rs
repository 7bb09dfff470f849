//! The archive, with real relays and a real S3 server.

use std::fs;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use panorelay_node::local::{LocalCluster, Plan};
use panorelay_proto::recording::{FrameSet, Key, Manifest};
use panorelay_proto::unit::{TakeId, checksum};
use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;

use crate::live_call::{CAMERA, PROGRAM, Process, entries, eventually};

const LOCATION: &str = "s3://recordings/site";
/// Where `make test` installs the server.
const S3S_FS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/tools/bin/s3s-fs");

/// `s3s-fs`, on a port that it keeps when it is started again.
struct S3 {
    server: Option<Process>,
    port: u16,
    folder: TempDir,
}

impl S3 {
    fn new() -> Self {
        let folder = TempDir::new().unwrap();
        fs::create_dir(folder.path().join("recordings")).unwrap();
        let port = panorelay_node::ports::reserve(1).unwrap();
        let mut s3 = Self { server: None, port, folder };
        s3.start();
        s3
    }

    fn start(&mut self) {
        assert!(Path::new(S3S_FS).exists(), "`make s3-server` installs {S3S_FS}");
        let (port, root) = (self.port, self.folder.path().display());
        let arguments =
            format!("--host 127.0.0.1 --port {port} --access-key id --secret-key secret {root}");
        self.server = Some(Process::spawn(&mut Command::new(S3S_FS), &arguments));
        eventually("the S3 server listens", || TcpStream::connect(("127.0.0.1", port)).is_ok());
    }

    fn variables(&self, secret: &str) -> Vec<(String, String)> {
        let endpoint = format!("http://127.0.0.1:{}", self.port);
        let variables = [
            ("AWS_ENDPOINT", endpoint.as_str()),
            ("AWS_ACCESS_KEY_ID", "id"),
            ("AWS_SECRET_ACCESS_KEY", secret),
        ];
        variables.map(|(name, value)| (name.into(), value.into())).into()
    }
}

/// Three relays with an archive, which takes a second of each take at a time.
struct ArchivedCluster {
    cluster: LocalCluster,
    folder: TempDir,
}

impl ArchivedCluster {
    fn new(folder: TempDir, location: &str, variables: Vec<(String, String)>) -> Self {
        // The S3 server runs on the relays' own machine.
        let trust = location.starts_with("s3:").then_some("--trust-archive-disk");
        Self::with(folder, location, variables, trust)
    }

    fn with(
        folder: TempDir,
        location: &str,
        variables: Vec<(String, String)>,
        trust: Option<&str>,
    ) -> Self {
        let plan = Plan::new(PROGRAM.into(), folder.path().into(), 3);
        let arguments = ["--archive", location, "--set", "recorder.archive_stretch=1000ms"];
        let arguments = arguments.into_iter().chain(trust).map(Into::into).collect();
        let cluster =
            LocalCluster::start(Plan { threads: 1, arguments, variables, ..plan }).unwrap();
        Self { cluster, folder }
    }

    fn run(&self, arguments: &str) -> Output {
        let mut command = Command::new(PROGRAM);
        command.arg("recording").args(arguments.split(' '));
        if !arguments.contains("--archive") {
            command.args(["--relay", &entries(&self.cluster)]);
        }
        command
            .envs(self.cluster.plan().variables.clone())
            .current_dir(self.folder.path())
            .output()
            .unwrap()
    }

    fn says(&self, arguments: &str) -> String {
        let output = self.run(arguments);
        assert!(output.status.success(), "{arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    fn complains(&self, arguments: &str) -> String {
        let output = self.run(arguments);
        assert_eq!(output.status.code(), Some(1), "{arguments}: {output:?}");
        String::from_utf8(output.stderr).unwrap()
    }

    fn listed(&self) -> Value {
        let output = self.run("list --json");
        let listed = serde_json::from_slice::<Value>(&output.stdout);
        let listed = listed.unwrap_or_else(|_| panic!("{output:?}"));
        let is_down = listed["warning"] == "whole takes may be missing: the archive did not answer";
        assert_eq!(output.status.success(), !is_down, "{output:?}");
        listed["takes"][0].clone()
    }

    /// A set of frames in the take's manifest.
    fn frames(&self, pointer: &str) -> FrameSet {
        let listed = self.listed();
        let frames = listed["account"]["manifest"].pointer(pointer).cloned();
        frames.map(|it| serde_json::from_value(it).unwrap()).unwrap_or_default()
    }

    fn adds_to(&self, pointer: &str, frames: usize) {
        let enough = self.frames(pointer).len() + frames;
        eventually(&format!("{pointer} grows"), || self.frames(pointer).len() >= enough);
    }

    fn publish(&self, command: &str) -> Process {
        Process::start(&format!("{command} --record --relay {}", entries(&self.cluster)))
    }
}

/// Ends a take, and returns how many frames it had. All must have been saved.
fn finish(mut camera: Process) -> usize {
    camera.signal(Signal::INT);
    let last = std::iter::repeat_with(|| camera.line()).find(|it| it.starts_with("Ended")).unwrap();
    assert!(camera.succeeds(), "{last}");
    last.split(' ').nth_back(1).unwrap().parse().unwrap()
}

pub fn files_under(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

fn bytes_under(folder: &Path) -> u64 {
    files_under(folder).iter().filter_map(|path| path.metadata().ok()).map(|it| it.len()).sum()
}

#[test]
fn a_recording_made_across_a_killed_holder_and_a_killed_store_outlives_every_relay() {
    let mut s3 = S3::new();
    let mut site = ArchivedCluster::new(TempDir::new().unwrap(), LOCATION, s3.variables("secret"));
    let camera = site.publish("publish --call hall --width 384 --grid 2x1 --keep-size");
    site.adds_to("/archived/frames", 30);
    let uploader =
        site.listed()["account"]["manifest"]["pair"]["relays"][1].as_u64().unwrap() as usize;
    site.cluster.kill(uploader).unwrap();
    site.adds_to("/archived/frames", 60);
    site.cluster.restart(uploader).unwrap();

    s3.server = None;
    site.adds_to("/saved", 60);
    eventually("a relay says that the archive fails", || {
        (0..3)
            .any(|relay| site.cluster.get(relay, "/metrics").unwrap().contains("archive_failing 1"))
    });
    assert!(site.cluster.get(0, "/status").unwrap().contains("not archiving"));
    assert!(site.complains("fetch hall").contains("the archive did not answer"));
    s3.start();
    eventually("a read spans both places", || site.run("verify hall").status.success());
    let frames = finish(camera);

    let plan = site.cluster.plan().clone();
    eventually("the relays hold no frame", || site.listed()["held"] == serde_json::json!({}));
    eventually("their disks are free", || {
        (0..3).all(|it| bytes_under(&plan.recordings(it)) < 20_000)
    });
    (0..3).for_each(|relay| site.cluster.wipe(relay).unwrap());
    let whole = format!(": {frames} frames (");
    let exported = site.says(&format!("export hall --archive {LOCATION}"));
    assert!(exported.contains(&whole) && exported.contains("Wrote hall.mp4"), "{exported}");
    (0..3).for_each(|relay| site.cluster.restart(relay).unwrap());
    assert!(site.says("verify hall --two-copies").contains(&whole));

    site.says("delete hall");
    assert!(site.complains(&format!("fetch hall --archive {LOCATION}")).contains("deleted"));
    let mut left = files_under(&s3.folder.path().join("recordings"));
    let own = ["identity", "relays/0.apart", "relays/1.apart", "relays/2.apart"];
    left.retain(|path| !own.iter().any(|name| path.ends_with(name)));
    assert!(matches!(&left[..], [tombstone] if tombstone.ends_with("deleted.json")), "{left:?}");
}

#[test]
fn wrong_credentials_stop_a_relay_at_its_start_and_a_store_that_is_down_does_not() {
    let mut s3 = S3::new();
    let folder = TempDir::new().unwrap();
    let catalog = crate::live_call::founded(folder.path());
    let arguments =
        format!("relay --port 0 --http-port 0 --threads 1 --archive {LOCATION} {catalog}");
    let output = Command::new(PROGRAM)
        .envs(s3.variables("wrong"))
        .args(arguments.split(' '))
        .output()
        .unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code() == Some(2) && said.contains("cannot archive to"), "{said}");
    s3.server = None;
    Process::spawn(Command::new(PROGRAM).envs(s3.variables("secret")), &arguments).line();
}

#[test]
fn a_folder_on_the_relays_own_disk_makes_no_replica_needless() {
    let folder = TempDir::new().unwrap();
    let location = folder.path().join("archive").display().to_string();
    let site = ArchivedCluster::new(folder, &location, Vec::new());
    assert_replicas_are_kept(&site, &location);
}

#[test]
fn a_bucket_that_nobody_has_vouched_for_makes_no_replica_needless() {
    let s3 = S3::new();
    let site =
        ArchivedCluster::with(TempDir::new().unwrap(), LOCATION, s3.variables("secret"), None);
    assert_replicas_are_kept(&site, LOCATION);
    let says_why = |relay| site.cluster.status(relay).unwrap().recorder.archive_doubt.is_some();
    eventually("each relay says why", || (0..3).all(says_why));
}

fn assert_replicas_are_kept(site: &ArchivedCluster, location: &str) {
    let camera = site.publish(CAMERA);
    site.adds_to("/saved", 60);
    let frames = finish(camera);
    eventually("the archive has it all", || {
        let output = site.run(&format!("verify hall --archive {location}"));
        output.status.success()
            && String::from_utf8_lossy(&output.stdout).contains(&format!(": {frames} frames ("))
    });
    assert!(site.frames("/archived/frames").is_empty());
    eventually("each relay has it all too", || {
        (0..3).all(|relay| {
            site.listed()["held"][relay.to_string()] == serde_json::json!([[0, frames]])
        })
    });
}

#[test]
fn list_and_expire_fail_while_the_archive_is_down_and_a_take_that_is_named_twice_is_read_once() {
    let mut s3 = S3::new();
    let site = ArchivedCluster::new(TempDir::new().unwrap(), LOCATION, s3.variables("secret"));
    let camera = site.publish(CAMERA);
    site.adds_to("/saved", 10);
    finish(camera);
    let take = site.listed()["account"]["manifest"]["take"]["id"].clone();

    s3.server = None;
    assert!(site.complains("list").contains("the archive did not answer"));
    assert!(site.complains("expire --keep 30days").contains("the archive did not answer"));
    assert!(site.complains("expire --keep 0s").contains("the archive did not answer"));
    s3.start();
    eventually("the take is still there", || site.run("verify hall").status.success());

    let fetched = site.says(&format!("fetch hall --take {take} --take {take}"));
    assert_eq!(fetched.matches(" frames (").count(), 1, "{fetched}");
}

#[test]
fn a_bucket_with_more_calls_than_it_lists_at_once_has_each_listed_once() {
    let s3 = S3::new();
    // A bucket lists `a/` after all the others.
    let calls =
        Vec::from_iter(["a".into()].into_iter().chain((0..1100).map(|it| format!("a-{it:04}"))));
    for call in &calls {
        let key = Key { call: call.parse().unwrap(), take: TakeId(7), camera: None };
        let json =
            serde_json::to_vec(&Manifest { deleted: false, ..Manifest::tombstone(key) }).unwrap();
        let folder = s3.folder.path().join(format!("recordings/site/manifests/{call}/7"));
        fs::create_dir_all(&folder).unwrap();
        fs::write(folder.join(format!("0-{:08x}.json", checksum(&json))), json).unwrap();
    }
    let list = |options: &str| {
        let arguments = format!("recording list --json --archive {LOCATION} {options}");
        let output = Command::new(PROGRAM)
            .envs(s3.variables("secret"))
            .args(arguments.split(' '))
            .output()
            .unwrap();
        let page: Value =
            serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
        let takes = page["takes"].as_array().unwrap().iter();
        Vec::from_iter(takes.map(|it| it["account"]["manifest"]["call"].clone()))
    };
    assert_eq!(list("--limit 3"), calls[..3]);
    assert_eq!(list("--after a-1089"), calls[1091..]);
}

#[test]
fn recordings_are_not_called_safe_while_the_archive_is_unmounted() {
    let folder = TempDir::new().unwrap();
    let [archive, away] = ["archive", "away"].map(|name| folder.path().join(name));
    let location = archive.display().to_string();
    let site = ArchivedCluster::with(folder, &location, Vec::new(), Some("--trust-archive-disk"));
    let is_safe = || {
        let status: Value = serde_json::from_str(&site.cluster.get(0, "/status").unwrap()).unwrap();
        status["recordings_are_safe"] == true
    };
    let finds = |relay| site.cluster.status(relay).unwrap().recorder.finds_archive;
    eventually("all rely on it", || (0..3).all(|it| finds(it) == Some(true)) && is_safe());

    fs::rename(&archive, &away).unwrap();
    fs::create_dir_all(&archive).unwrap();
    eventually("all miss it", || (0..3).all(|it| finds(it) == Some(false)));
    assert!(!is_safe());
    fs::rename(&away, &archive).unwrap();
    eventually("it is safe again", is_safe);
}
