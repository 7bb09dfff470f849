//! What a newcomer types.

use std::net::TcpStream;
use std::path::PathBuf;
use std::process::Command;

use rustix::process::Signal;
use serde_json::Value;

use crate::live_call::{CAMERA, PROGRAM, Process, eventually};

/// `up`, and what it printed.
struct Up {
    process: Process,
    words: Vec<String>,
}

impl Up {
    fn start() -> Self {
        let mut up = Self { process: Process::start("up --relays 3"), words: Vec::new() };
        while !up.words.iter().any(|word| word == "Ctrl-C") {
            up.words.extend(up.process.line().split_whitespace().map(String::from));
        }
        up
    }

    fn after(&self, prefix: &'static str) -> impl Iterator<Item = &str> {
        self.words.iter().filter_map(move |word| word.strip_prefix(prefix))
    }

    fn relays_alive(&self) -> usize {
        let pages = self.after("PANORELAY_HTTP=").flat_map(|all| all.split(','));
        pages.filter(|page| TcpStream::connect(page).is_ok()).count()
    }
}

#[test]
fn up_publish_and_watch_make_a_call_and_leave_nothing_behind() {
    let mut up = Up::start();
    let entries: Vec<_> = up.after("PANORELAY_RELAY=").flat_map(|all| all.split(',')).collect();
    let token = up.after("PANORELAY_TOKEN=").next().unwrap();
    let start =
        |command, entry| Process::start(&format!("{command} --relay {entry} --token {token}"));
    let mut viewer = start("watch --call hall --json", entries[2]);
    viewer.sees("it waits for the camera", |seen| seen["state"] == "waiting");
    let mut camera = start(CAMERA, entries[0]);
    viewer.sees_more(&Value::Null);

    camera.signal(Signal::INT);
    assert!(camera.succeeds());
    viewer.sees("the call ends", |seen| seen["state"] == "ended");
    assert!(viewer.succeeds());

    let folder = up.words.iter().find(|word| word.starts_with('/') && word.ends_with('.')).unwrap();
    let folder = PathBuf::from(folder.trim_end_matches('.'));
    assert!(folder.exists() && up.relays_alive() == 3);
    up.process.signal(Signal::INT);
    assert!(up.process.succeeds());
    assert!(!folder.exists() && up.relays_alive() == 0);
}

#[test]
fn relays_do_not_outlive_a_killed_up() {
    let up = Up::start();
    assert_eq!(up.relays_alive(), 3);
    up.process.signal(Signal::KILL);
    eventually("the relays end", || up.relays_alive() == 0);
    let folder = up.words.iter().find(|word| word.starts_with('/') && word.ends_with('.')).unwrap();
    std::fs::remove_dir_all(folder.trim_end_matches('.')).unwrap();
}

#[test]
fn bad_input_gets_one_line_and_status_2() {
    for (arguments, complaint) in [
        ("up --relays 0", "--relays"),
        ("up --frobnicate", "--frobnicate"),
        ("relay --members /no/such/file", "/no/such/file"),
        ("relay --etcd http://127.0.0.1:1 --certificate /no/such/file", "/no/such/file"),
        ("relay --port 65535 --threads 2", "--port"),
        ("relay --listen 0.0.0.0 --advertise 127.0.0.1", "--keys"),
        ("relay --keys /dev/null", "expected 1 to 8 keys"),
        ("relay --etcd etcd:2379", "URL"),
        ("token --keys /dev/null --call hall --right peer", "administer"),
        ("watch --call hall", "--relay"),
        ("watch --call ../hall --relay 127.0.0.1:1", "name"),
        ("watch --call hall --relay 192.0.2.1:1", "--pin"),
        ("publish --call hall --relay 127.0.0.1:1 --grid 20x20", "256"),
        ("publish --call hall --relay 127.0.0.1:1 --fps nan", "frames/s"),
    ] {
        let output = Command::new(PROGRAM).args(arguments.split(' ')).output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(2), "{arguments}: {said}");
        assert!(said.lines().count() == 1 && said.contains(complaint), "{arguments}: {said}");
    }
}
