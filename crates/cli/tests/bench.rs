//! `panorelay bench` on real processes. Only promises are asserted, never speed.

use std::path::Path;
use std::process::{Command, Output};

use panorelay_node::local::{LocalCluster, Plan};
use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_panorelay");
const VOID: i32 = 3;

/// Light enough for two cores.
const SCENARIO: &str = "
name = 'small'
duration_s = 8
warmup_s = 2
cluster = { relays = 3, threads = 1 }
[[calls]]
viewers = 8
record = true
join_over_s = 1
camera = { top_mbps = 6, grid = [4, 2] }
audience = [{ link = { mbps = [2, 5], rtt_ms = [20, 60], loss = 0.005 } }]
";

fn bench(folder: &Path, events: &str) -> Command {
    let scenario = folder.join("small.toml");
    std::fs::write(&scenario, format!("{SCENARIO}{events}")).unwrap();
    let mut command = Command::new(PROGRAM);
    command.arg("bench").arg(scenario).arg("--out").arg(folder).args(["--threads", "1"]);
    command
}

/// Checks that viewers were served and no promise was broken, and gives the report.
fn judged(folder: &Path, output: &Output) -> Value {
    let said = String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned();
    let report = std::fs::read(folder.join("report.json")).expect(&said);
    let report: Value = serde_json::from_slice(&report).unwrap();
    let void = report["void"] == true;
    assert_eq!(output.status.code(), Some(if void { VOID } else { 0 }), "{said}");
    for (name, count) in report["violations"].as_object().unwrap() {
        // A driver that is kept off its core freezes its own viewers.
        assert!(count == 0 || void && name == "freeze", "{said}");
    }
    assert_eq!(report["viewers"]["admitted"], 8, "{said}");
    assert!(report["cost"]["egress_gbit"].as_f64().unwrap() > 0.0, "{said}");
    assert!(report["gaze"]["lag_p99_ms"].as_f64().unwrap() > 0.0, "{said}");
    report
}

#[test]
fn viewers_on_real_tcp_behind_shaped_links_outlive_their_relay() {
    let in_namespace = |script: &str| {
        let mut command = Command::new("unshare");
        command.args(["-rn", "sh", "-c", script]);
        command
    };
    if !in_namespace("ip tuntap add mode tun").status().is_ok_and(|it| it.success()) {
        return eprintln!("skipped: this machine allows no TUN device in a user namespace");
    }
    let folder = tempfile::tempdir().unwrap();
    let scenario = SCENARIO.replace("link =", "transport = 'websocket', link =");
    let kill = "[[events]]\nat_s = 4\nfault = { kind = 'kill', relay = 'busiest' }";
    std::fs::write(folder.path().join("tcp.toml"), scenario + kill).unwrap();
    let mut bench = in_namespace("ip link set lo up && exec \"$0\" bench tcp.toml --out .");
    let output = bench.arg(PROGRAM).current_dir(&folder).output().unwrap();
    assert_eq!(judged(folder.path(), &output)["faults"].as_array().unwrap().len(), 1);
}

#[test]
fn no_kind_of_fault_breaks_a_promise() {
    let faults = [
        ("kill", "busiest"),
        ("pause", "ingest:0"),
        ("isolate", "ingest:0"),
        ("wipe", "recorder:0"),
        ("drain", "busiest"),
    ];
    for (kind, relay) in faults {
        let folder = tempfile::tempdir().unwrap();
        let fault = format!("{{ kind = '{kind}', relay = '{relay}', for_s = 2 }}");
        let output =
            bench(folder.path(), &format!("[[events]]\nat_s = 4\nfault = {fault}")).output();
        let report = judged(folder.path(), &output.unwrap());
        assert_eq!(report["faults"].as_array().unwrap().len(), 1);
        assert!(report["cost"]["relay_cpu_s"].as_f64().unwrap() > 0.0);
    }
}

#[test]
fn two_drivers_share_the_clients_on_a_running_cluster() {
    let [relays, leading, following] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let cluster = LocalCluster::start(Plan::new(PROGRAM.into(), relays.path().into(), 3)).unwrap();
    let meeting = format!("127.0.0.1:{}", panorelay_node::ports::reserve(1).unwrap());
    let driver = |folder: &Path, role: &[&str]| {
        let mut command = bench(folder, "");
        command.args(role).arg(format!("--relay={}", cluster.entries()[0]));
        command.args((0..3).map(|relay| format!("--witness={}", cluster.http(relay))));
        command
    };
    let mut follower = driver(following.path(), &["--follow", &meeting]).spawn().unwrap();
    let output = driver(leading.path(), &["--lead", &meeting, "--drivers", "2"]).output().unwrap();
    assert!(follower.wait().unwrap().success());
    judged(leading.path(), &output);
}

#[test]
fn a_wrong_scenario_gets_one_line_and_status_2() {
    let folder = tempfile::tempdir().unwrap();
    let output = bench(folder.path(), "viewer = 3").output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert_eq!((output.status.code(), said.lines().count()), (Some(2), 1), "{said}");
    assert!(said.contains("line 12"), "{said}");
}
