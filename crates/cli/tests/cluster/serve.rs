//! `panorelay serve` and its API, with curl as the owner and Pebble as the certificate authority.

mod ending;
mod links;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use panorelay_node::keys::Keys;
use panorelay_node::local;
use panorelay_node::ports::reserve;
use panorelay_node::store::StoreServer;
use panorelay_proto::access::Right;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

pub use self::links::token_of;
use crate::ingest::{PATTERN, camera, complaint};
use crate::live_call::{PROGRAM, Process, eventually};

struct Server {
    process: Process,
    origin: String,
    token: String,
    /// How curl is to trust it.
    trust: String,
}

impl Server {
    fn start(folder: &Path, trust: &str, more: &str) -> Self {
        let ports = "--https-port 0 --relay-port 0 --rtmp-port 0 --rtmps-port 0 --srt-port 0";
        let data = folder.join("data");
        let mut process =
            Process::start(&format!("serve --data {} {ports} --keep-size {more}", data.display()));
        loop {
            if let Some((origin, token)) = process.line().trim().split_once("/owner#token=") {
                return Self {
                    origin: origin.into(),
                    token: token.into(),
                    process,
                    trust: trust.into(),
                };
            }
        }
    }

    /// The status and the body of the answer.
    fn request(&self, token: &str, method: &str, path: &str, body: &Value) -> (u16, Value) {
        let mut curl = Command::new("curl");
        curl.args([
            "-s",
            "--noproxy",
            "*",
            "-w",
            "%{http_code}",
            "-X",
            method,
            "--oauth2-bearer",
            token,
        ]);
        curl.args(self.trust.split(' ')).arg(format!("{}{path}", self.origin));
        if !body.is_null() {
            curl.args(["-H", "Content-Type: application/json", "-d", &body.to_string()]);
        }
        let answer = String::from_utf8(curl.output().unwrap().stdout).unwrap();
        let (body, status) = answer.split_at(answer.len() - 3);
        (status.parse().unwrap(), serde_json::from_str(body).unwrap_or_default())
    }

    fn ask(&self, method: &str, path: &str) -> Value {
        let (status, answer) = self.request(&self.token, method, path, &Value::Null);
        assert!((200..300).contains(&status), "{method} {path}: {status} {answer}");
        answer
    }

    fn make_call(&self) -> Value {
        self.request(&self.token, "POST", "/api/calls", &json!({ "title": "Site", "record": true }))
            .1
    }

    fn push(&self, key: &Value) -> local::Process {
        let url = &self.ask("GET", "/api/calls")["calls"][0]["rtmp_url"];
        camera(PATTERN, &format!("{}/{}", text(url), text(key)))
    }

    fn saves_more(&self) -> u64 {
        let saved = || self.ask("GET", "/api/calls/site")["camera"]["saved"].as_u64().unwrap_or(0);
        let before = saved();
        eventually("frames are saved", || saved() > before + 20);
        saved()
    }

    fn recordings(&self) -> Vec<Value> {
        self.ask("GET", "/api/recordings")["recordings"].as_array().unwrap().clone()
    }

    /// The relays' process numbers.
    fn relays(&self) -> Vec<i32> {
        let pid = self.process.child.id();
        let children = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap();
        children.split_whitespace().map(|child| child.parse().unwrap()).collect()
    }

    fn stop(mut self) {
        self.process.signal(Signal::TERM);
        assert!(self.process.succeeds());
    }
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

#[test]
fn keys_and_recordings_outlive_a_relay_a_restart_and_a_crash_until_they_are_deleted_or_expire() {
    let folder = TempDir::new().unwrap();
    let start = |more: &str| {
        Server::start(folder.path(), "-k", format!("--address 127.0.0.1 {more}").trim())
    };
    let server = start("");
    let (call, token) = (server.make_call(), server.token.clone());
    let (key, (_, watch_token)) =
        (&call["stream_key"], text(&call["viewer_link"]).split_once("token=").unwrap());
    for stranger in ["x", watch_token, text(key)] {
        for (method, path) in
            [("GET", "/api/calls"), ("GET", "/api/recordings"), ("DELETE", "/api/calls/site")]
        {
            assert_eq!(server.request(stranger, method, path, &Value::Null).0, 401);
        }
    }
    assert_eq!(server.request(watch_token, "GET", "/api/guide", &Value::Null).0, 401);
    assert_eq!(server.request("x", "GET", "/download/..%2fkeys", &Value::Null).0, 404);

    let pushing = server.push(key);
    server.saves_more();
    kill_process(Pid::from_raw(server.relays()[0]).unwrap(), Signal::KILL).unwrap();
    let saved = server.saves_more();
    let path = format!("/api/recordings/site/{}", server.recordings()[0]["id"]);
    assert_eq!(server.request(&token, "DELETE", &path, &Value::Null).0, 409);
    server.stop();
    complaint(pushing);

    let mut server = start("");
    server.token = token;
    assert!(text(&server.ask("GET", "/api/calls/site")["viewer_link"]).ends_with(watch_token));
    let pushing = server.push(key);
    let saved = saved + server.saves_more();
    let relays = server.relays();
    drop(server);
    complaint(pushing);
    eventually("its relays end too", || {
        relays
            .iter()
            .all(|relay| fs::read(format!("/proc/{relay}/cmdline")).unwrap_or_default().is_empty())
    });

    let server = start("");
    let pushing = server.push(key);
    let saved = saved + server.saves_more();
    server.ask("DELETE", "/api/calls/site");
    complaint(pushing);
    assert_eq!(server.make_call()["name"], "site2");
    assert!(complaint(server.push(key)).contains("the call has been deleted"));

    eventually("the recording ends", || server.recordings()[0]["ended"] == true);
    let [recording] = &server.recordings()[..] else { panic!("not one recording") };
    assert!(
        recording["whole"] == true && recording["seconds"].as_f64().unwrap() * 10.0 >= saved as f64
    );
    eventually("it is exported", || {
        server.ask("POST", &format!("{path}/export"))["state"] == "ready"
    });
    let url = server.recordings()[0]["export"]["url"].clone();
    let probe = ["-v", "error", "-show_entries", "format=duration", "-of", "csv=p=0", text(&url)];
    let length =
        Command::new("ffprobe").args(probe).env_remove("http_proxy").output().unwrap().stdout;
    let length_s: f64 = String::from_utf8(length).unwrap().trim().parse().unwrap();
    assert!((length_s - recording["seconds"].as_f64().unwrap()).abs() < 0.2);
    server.stop();

    let server = start("--keep-recordings 2s");
    eventually("the recording expires", || server.recordings().is_empty());
}

/// What `recording` says of an archive alone.
fn verify_archive(archive: &Path, call: &str) -> String {
    let mut command = Command::new(PROGRAM);
    let output = command.args(["recording", "verify", call, "--archive"]).arg(archive).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn an_orderly_stop_leaves_every_saved_frame_in_the_archive_and_no_other_archive_will_do() {
    let folder = TempDir::new().unwrap();
    let server = Server::start(folder.path(), "-k", "--address 127.0.0.1");
    let _camera = server.push(&server.make_call()["stream_key"]);
    let (data, mut saved) = (folder.path().join("data"), 0);
    eventually("both relays have dropped frames", || {
        saved = server.saves_more();
        (0..2).all(|relay| data.join(format!("recordings-{relay}/archive-identity")).exists())
    });
    server.stop();
    let said = verify_archive(&data.join("archive"), "site");
    let frames = said.lines().filter_map(|line| line.split(' ').nth(3)?.parse::<u64>().ok());
    assert!(frames.sum::<u64>() >= saved && !said.contains("so far"), "{saved} saved: {said}");

    let elsewhere = folder.path().join("elsewhere");
    let mut command = Command::new("timeout");
    command.args(["60", PROGRAM, "serve", "--address", "127.0.0.1", "--https-port", "0"]);
    command.args(["--relay-port", "0", "--data"]).arg(&data).arg("--archive").arg(&elsewhere);
    let said = String::from_utf8(command.output().unwrap().stderr).unwrap();
    assert!(said.contains("go back to it, or copy all of it here"), "{said}");
    fs::remove_dir(&elsewhere).unwrap();
    fs::rename(data.join("archive"), &elsewhere).unwrap();
    let more = format!("--address 127.0.0.1 --archive {}", elsewhere.display());
    assert_eq!(Server::start(folder.path(), "-k", &more).recordings()[0]["whole"], true);
}

fn add_damaged_take(data: &Path, call: &str) {
    let folder = data.join(format!("archive/manifests/{call}/7"));
    fs::create_dir_all(&folder).unwrap();
    fs::write(folder.join("0000000000-00000000.json"), "?").unwrap();
}

#[test]
fn a_visit_that_a_damaged_take_may_be_part_of_is_neither_exported_nor_deleted_as_if_whole() {
    let folder = TempDir::new().unwrap();
    let old = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/unsigned-archive");
    let data = folder.path().join("data");
    assert!(Command::new("cp").arg("-R").arg(old).arg(&data).status().unwrap().success());
    let server = Server::start(folder.path(), "-k", "--address 127.0.0.1");
    eventually("it is whole", || server.recordings()[0]["whole"] == true);
    add_damaged_take(&data, "hall");

    let [recording] = &server.recordings()[..] else { panic!("not one recording") };
    let path = format!("/api/recordings/hall/{}", recording["id"]);
    for (method, path) in [("POST", &format!("{path}/export")), ("DELETE", &path)] {
        let (status, answer) = server.request(&server.token, method, path, &Value::Null);
        assert!(status == 503 && text(&answer["error"]).contains("damaged"), "{status} {answer}");
    }
    assert_eq!(recording["whole"], false);
    assert!(server.recordings().is_empty(), "what can be erased is");
}

#[test]
fn a_server_waits_for_a_process_that_still_serves_its_catalog() {
    let folder = TempDir::new().unwrap();
    Server::start(folder.path(), "-k", "--address 127.0.0.1").stop();
    let lingering = StoreServer::start(&folder.path().join("data/catalog")).unwrap();
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_secs(2));
        drop(lingering);
    });
    let server = Server::start(folder.path(), "-k", "--address 127.0.0.1");
    assert_eq!(server.make_call()["title"], "Site");
}

#[test]
fn a_data_folder_from_before_archives_had_identities_is_listed_and_exported() {
    let folder = TempDir::new().unwrap();
    let old = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/unsigned-archive");
    let data = folder.path().join("data");
    assert!(Command::new("cp").arg("-R").arg(old).arg(&data).status().unwrap().success());
    assert!(verify_archive(&data.join("archive"), "hall").contains(": 11 frames ("));
    assert!(!data.join("archive/identity").exists(), "a reader writes nothing");

    let elsewhere =
        format!("--address 127.0.0.1 --archive {}", folder.path().join("new").display());
    let server = Server::start(folder.path(), "-k", &elsewhere);
    assert_eq!(server.recordings()[0]["whole"], false);
    server.stop();

    let server = Server::start(folder.path(), "-k", "--address 127.0.0.1");
    let [recording] = &server.recordings()[..] else { panic!("not one recording") };
    assert!(recording["whole"] == true && recording["seconds"] == 1.1, "{recording}");
    assert_eq!(server.ask("GET", "/api/recordings")["may_be_short"], false);
    add_damaged_take(&data, "yard");
    assert_eq!(server.ask("GET", "/api/recordings")["may_be_short"], true);
    let share = |call| {
        let path = format!("/api/recordings/{call}/7/shares");
        server.request(&server.token, "POST", &path, &Value::Null).0
    };
    assert_eq!(["hall", "yard"].map(share), [404, 503]);
    let path = format!("/api/recordings/hall/{}", recording["id"]);
    eventually("it is exported", || {
        server.ask("POST", &format!("{path}/export"))["state"] == "ready"
    });
    server.ask("DELETE", &path);
    let frames = data.join(format!("archive/frames/hall/{}", recording["id"]));
    assert_eq!(fs::read_dir(frames).unwrap().count(), 0);
}

#[test]
fn a_recording_that_another_camera_is_making_is_not_deleted_and_no_mp4_is_kept_of_its_start() {
    let folder = TempDir::new().unwrap();
    let server = Server::start(folder.path(), "-k", "--address 127.0.0.1");
    server.make_call();
    let keys = Keys::load(&folder.path().join("data/keys")).unwrap();
    let token = keys.issue(None, &[Right::Publish], Duration::from_secs(600));
    let relay = server.ask("GET", "/entry")["endpoints"][0]["address"].clone();
    let mut camera = Process::start(&format!(
        "publish --call site --record --width 256 --fps 10 --grid 2x1 --relay {} --token {token}",
        text(&relay)
    ));
    let seconds = || server.recordings().first().and_then(|it| it["seconds"].as_f64());
    eventually("it is recording", || seconds() > Some(1.0));
    let path = format!("/api/recordings/site/{}", server.recordings()[0]["id"]);
    let status = |method, path: &str| server.request(&server.token, method, path, &Value::Null).0;
    assert_eq!(status("DELETE", &path), 409);

    // A camera that is away may come back, so the take can be exported and not deleted.
    camera.signal(Signal::STOP);
    eventually("its start is exported", || {
        let answer = server.request(&server.token, "POST", &format!("{path}/export"), &Value::Null);
        answer.1["state"] == "ready"
    });
    assert_eq!(status("DELETE", &path), 409);
    let before = seconds().map(|seconds| seconds + 1.0);
    camera.signal(Signal::CONT);
    eventually("it goes on", || seconds() > before);
    camera.signal(Signal::INT);
    assert!(camera.succeeds());
    eventually("it ends", || server.recordings()[0]["ended"] == true);
    assert_eq!(server.recordings()[0]["export"], Value::Null);
    assert_eq!(status("DELETE", &path), 204);
}

fn run_pebble(config: &Path) -> local::Process {
    let mut command = Command::new("pebble");
    command.arg("-config").arg(config);
    command.env("PEBBLE_VA_NOSLEEP", "1").env("PEBBLE_WFE_NONCEREJECT", "0");
    local::Process(command.stdout(Stdio::null()).spawn().unwrap())
}

/// Starts Pebble, which issues certificates for 12 s and checks names on `http_port`. Returns it,
/// its directory's URL, and a file of the roots for both.
fn pebble(folder: &Path, http_port: u16) -> (local::Process, String, PathBuf) {
    let own = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let (roots, key, config) =
        (folder.join("roots.pem"), folder.join("key.pem"), folder.join("pebble.json"));
    fs::write(&roots, own.cert.pem()).unwrap();
    fs::write(&key, own.signing_key.serialize_pem()).unwrap();
    let (port, management) = (reserve(1).unwrap(), reserve(1).unwrap());
    let settings = json!({ "pebble": {
        "listenAddress": format!("127.0.0.1:{port}"),
        "managementListenAddress": format!("127.0.0.1:{management}"),
        "certificate": roots,
        "privateKey": key,
        "httpPort": http_port,
        "certificateValidityPeriod": 12,
    }});
    fs::write(&config, settings.to_string()).unwrap();
    let process = run_pebble(&config);
    let mut root = String::new();
    eventually("Pebble answers", || {
        let url = format!("https://127.0.0.1:{management}/roots/0");
        let output = Command::new("curl").args(["-sk", "--noproxy", "*", &url]).output().unwrap();
        root = String::from_utf8(output.stdout).unwrap();
        !root.is_empty()
    });
    fs::write(&roots, own.cert.pem() + &root).unwrap();
    (process, format!("https://localhost:{port}/dir"), roots)
}

#[test]
fn a_name_gets_a_certificate_that_is_renewed_for_the_pages_and_the_relays() {
    let (folder, http_port) = (TempDir::new().unwrap(), reserve(1).unwrap());
    let (_pebble, directory, roots) = pebble(folder.path(), http_port);
    let roots = roots.display();
    let acme = format!(
        "--name localhost --acme-directory {directory} --acme-ca {roots} --acme-port {http_port}"
    );
    let server = Server::start(folder.path(), &format!("--cacert {roots}"), &acme);
    let call = server.make_call();
    let _camera = server.push(&call["stream_key"]);
    server.saves_more();

    // By the time that the third is there, the first has expired.
    let (file, mut seen) = (folder.path().join("data/acme/localhost/localhost.pem"), Vec::new());
    eventually("it has been renewed twice", || {
        seen.push(fs::read(&file).unwrap());
        seen.dedup();
        seen.len() == 3
    });
    let entry = server.ask("GET", "/entry");
    let relay = text(&entry["endpoints"][0]["address"]);
    let (_, token) = text(&call["viewer_link"]).split_once("token=").unwrap();
    let watch = format!(
        "watch --call site --json --relay {relay} --server-name localhost --ca {roots} --token {token}"
    );
    Process::start(&watch).sees("frames come", |seen| seen["frames"].as_u64() > Some(5));
    server.saves_more();
    server.ask("POST", "/api/calls/site/close");
}

#[test]
fn renewals_go_on_after_the_authority_has_forgotten_the_account() {
    let (folder, http_port) = (TempDir::new().unwrap(), reserve(1).unwrap());
    let (pebble, directory, roots) = pebble(folder.path(), http_port);
    let roots = roots.display();
    let acme = format!(
        "--name localhost --acme-directory {directory} --acme-ca {roots} --acme-port {http_port}"
    );
    let _server = Server::start(folder.path(), &format!("--cacert {roots}"), &acme);
    drop(pebble);
    let read = |name| fs::read(folder.path().join("data/acme/localhost").join(name)).unwrap();
    let before = ["account.json", "localhost.pem"].map(|name| (name, read(name)));
    let _pebble = run_pebble(&folder.path().join("pebble.json"));
    eventually("it has been renewed", || before.iter().all(|(name, old)| read(name) != *old));
}

#[test]
fn a_certificate_is_replaced_at_the_start_when_the_authority_has_changed() {
    let (folder, http_port) = (TempDir::new().unwrap(), reserve(1).unwrap());
    let [first, second] = [(); 2].map(|()| {
        let (_pebble, directory, roots) = pebble(folder.path(), http_port);
        let roots = roots.display();
        let acme =
            format!("--acme-directory {directory} --acme-ca {roots} --acme-port {http_port}");
        let server = Server::start(folder.path(), "-k", &format!("--name localhost {acme}"));
        let pem = fs::read(folder.path().join("data/acme/localhost/localhost.pem")).unwrap();
        server.stop();
        pem
    });
    assert!(first != second, "it has kept the former authority's certificate");
}
