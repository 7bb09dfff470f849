//! What an operator sees and sets: status, metrics, configuration and logs.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use panorelay_node::local;
use panorelay_node::relay::Health;
use panorelay_node::tls::Trust;
use panorelay_proto::member::Member;
use panorelay_proto::units::TimeDelta;
use serde_json::{Value, json};
use tempfile::NamedTempFile;

use crate::live_call::{LiveCall, PROGRAM, Process, ask, eventually};

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

#[test]
fn status_shows_relays_calls_viewers_and_recordings_that_lack_a_copy() {
    let mut live = LiveCall::new(2);
    let _camera = live.start("publish --call yard --synthetic walk --top-mbps 6 --record");
    let _viewer = live.watch();
    eventually("both calls show, and both relays record", || {
        let status = live.status();
        let calls = status.calls.iter().filter(|call| call.live && call.homes.len() == 2);
        let calls: Vec<_> = calls.map(|it| (it.call.as_str(), it.viewers, it.recorded)).collect();
        let records = |relay| live.cluster.status(relay).unwrap().recorder.takes == 1;
        calls == [("hall", 1, false), ("yard", 0, true)]
            && (status.viewers, status.room_mbps > 0.0) == (1, true)
            && (0..2).all(records)
    });

    live.cluster.kill(1).unwrap();
    eventually("the recording lacks a copy", || !live.status().lacking_copy.is_empty());
    let health: Vec<_> = live.status().relays.iter().map(|relay| relay.health).collect();
    assert_eq!(health, [Health::Ready, Health::Silent]);
    let dead_first = format!("{},{}", live.cluster.http(1), live.cluster.http(0));
    let output = Command::new(PROGRAM).args(["status", "--http", &dead_first]).output().unwrap();
    let said = String::from_utf8(output.stdout).unwrap();
    for words in ["1 of 2", "silent", "hall", "lack a second copy"] {
        assert!(said.contains(words), "{said}");
    }
}

fn metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    words.filter(|word| word.starts_with("panorelay_")).collect()
}

#[test]
fn metrics_count_viewers_turns_and_are_all_that_the_dashboard_and_alerts_name() {
    let live = LiveCall::new(1);
    let mut viewer = live.puppet();
    viewer.watches_a_while();
    [120, 400].into_iter().for_each(|ms| viewer.host.machine_mut().turned(TimeDelta::ms(ms)));
    let mut metrics = String::new();
    eventually("the turns are counted", || {
        viewer.look();
        metrics = live.cluster.get(0, "/metrics").unwrap();
        metrics.contains("turn_to_sharp_seconds_count 2")
    });
    assert!(metrics.contains("panorelay_turn_to_sharp_seconds_bucket{le=\"0.15\"} 1\n"));

    let counts = std::collections::BTreeMap::from([("any", 1)]);
    let (connections, refusals) = (counts.clone(), counts);
    metrics += &panorelay_ingest::Status { connections, refusals, ..Default::default() }.metrics();
    let samples: Vec<_> = metrics.lines().filter(|line| !line.starts_with('#')).collect();
    let samples = samples.join("\n");
    for file in
        ["alerts.yml", "dashboard.json", "ingest-dashboard.json", "../docs/guide/operations.md"]
    {
        let text = fs::read_to_string(format!("{DEPLOY}/{file}")).unwrap();
        let (named, served) = (metric_names(&text), metric_names(&samples));
        assert!(named.len() > 5 && named.is_subset(&served), "{file}: {:?}", &named - &served);
    }
}

/// Asserts that an ingest takes these arguments, and then stops at the first of the files that they name.
fn assert_takes(arguments: &[&str]) {
    let empty = tempfile::tempdir().unwrap();
    let folder = empty.path().to_str().unwrap();
    let arguments = arguments.iter().map(|it| it.replace("/etc/panorelay", folder));
    let output = Command::new(PROGRAM).args(arguments).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(said.contains(folder) && said.contains("No such file"), "{said}");
}

#[test]
fn the_shipped_flags_of_a_front_and_of_a_tiler_are_taken() {
    for file in ["front.env", "ingest.env"] {
        let script = format!(". {DEPLOY}/{file}; echo ingest $INGEST_FLAGS");
        let output = Command::new("sh").args(["-c", &script]).output().unwrap();
        let line = String::from_utf8(output.stdout).unwrap();
        assert_eq!(line.contains("--cores 0"), file == "front.env");
        assert_takes(&Vec::from_iter(line.split_whitespace()));
    }
}

#[test]
fn the_compose_file_is_valid_and_its_ingests_flags_are_taken() {
    let mut command = Command::new("docker-compose");
    command.current_dir(DEPLOY).env("NUMBER", "13").args(["--profile", "tiler", "config"]);
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let config = String::from_utf8(output.stdout).unwrap();
    let tiler = &config[config.find("\n  tiler:").unwrap()..];
    let items = tiler.lines().filter_map(|line| line.trim().strip_prefix("- "));
    let flags = items.filter(|item| item.starts_with("--"));
    let arguments = Vec::from_iter(["ingest"].into_iter().chain(flags));
    assert!(arguments.contains(&"--advertise=192.0.2.13"), "{config}");
    assert_takes(&arguments);
}

#[test]
fn a_peer_of_another_version_is_told_so() {
    let answer = LiveCall::new(1).first_answer(&json!({"type": "greet", "version": 99}));
    assert!(answer.contains("speaks version 5 of the protocol, not 99"), "{answer}");
}

fn relay(file: &str, variables: &[(&str, &str)]) -> (Command, NamedTempFile) {
    let config = NamedTempFile::new().unwrap();
    fs::write(&config, file).unwrap();
    let mut command = Command::new(PROGRAM);
    command.arg("relay").env("PANORELAY_CONFIG", config.path()).envs(variables.iter().copied());
    (command, config)
}

#[test]
fn a_flag_outranks_a_variable_and_that_the_file() {
    let file = "id = 1\nzone = 'file'\nthreads = 3\nport = 0\nhttp-port = 0\nlog-format = 'json'";
    let (mut command, _file) =
        relay(file, &[("PANORELAY_ID", "2"), ("PANORELAY_ZONE", "variable")]);
    let folder = tempfile::tempdir().unwrap();
    command.args(crate::live_call::founded(folder.path()).split(' '));
    command.args(["--id", "3"]).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut relay = local::Process(command.spawn().unwrap());
    let printed = BufReader::new(relay.0.stdout.take().unwrap()).lines().next();
    let member: Member = serde_json::from_str(&printed.unwrap().unwrap()).unwrap();
    assert_eq!((member.id.0, &*member.zone, member.ports.len()), (3, "variable", 3));
    let logged = BufReader::new(relay.0.stderr.take().unwrap()).lines().next();
    let logged: Value = serde_json::from_str(&logged.unwrap().unwrap()).unwrap();
    assert_eq!((&logged["message"], &logged["id"]), (&json!("relay started"), &json!(3)));
}

#[test]
fn a_switch_can_be_set_in_the_file() {
    // A switch that is on needs an archive, so the complaint shows that it was taken as on.
    for switch in ["archive-is-apart", "trust-archive-disk"] {
        let (mut command, _file) = relay(&format!("{switch} = true"), &[]);
        let said = String::from_utf8(command.output().unwrap().stderr).unwrap();
        assert!(said.contains("required arguments") && said.contains("--archive <URL>"), "{said}");

        let (mut command, _file) = relay(&format!("{switch} = 'false'"), &[]);
        let said = String::from_utf8(command.output().unwrap().stderr).unwrap();
        assert!(said.contains("true or false"), "{said}");

        let (mut command, _file) =
            relay(&format!("{switch} = false\nport = 0\nhttp-port = 0"), &[]);
        command.args(["--etcd", "http://127.0.0.1:1"]);
        let mut relay = local::Process(command.stdout(Stdio::piped()).spawn().unwrap());
        let printed = BufReader::new(relay.0.stdout.take().unwrap()).lines().next();
        serde_json::from_str::<Member>(&printed.unwrap().unwrap()).unwrap();
    }
}

#[test]
fn unknown_and_wrong_settings_are_refused() {
    // Were the wrong setting ignored, the relay would still end, of its port.
    let example = fs::read_to_string(format!("{DEPLOY}/relay.toml")).unwrap();
    for (file, variable, complaint) in [
        ("prot = 1", "PANORELAY_ZONE", "\"prot\" is not a setting"),
        ("[etcd]\nurl = 1", "PANORELAY_ZONE", "--etcd"),
        ("id = 'one'", "PANORELAY_ZONE", "--id"),
        ("\nsecret secret", "PANORELAY_ZONE", "line 2"),
        ("", "PANORELAY_PROT", "PANORELAY_PROT is not a setting"),
        ("", "PANORELAY_HWACCEL", "--port leaves no room"),
        (&example, "PANORELAY_ZONE", "--port leaves no room"),
    ] {
        let (mut command, _file) = relay(file, &[(variable, "1"), ("PANORELAY_PORT", "65535")]);
        let output = command.output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(2), "{said}");
        assert!(said.contains(complaint) && !said.contains("secret"), "{said}");
    }
}

#[test]
fn a_relay_without_a_member_list_is_healthy_but_not_ready() {
    let (_relay, member) = Process::relay("--etcd http://127.0.0.1:1");
    assert!(ask(&member, "/health", Trust::loopback()).is_ok());
    assert_eq!(ask(&member, "/ready", Trust::loopback()).unwrap_err().to_string(), "not ready");
}
