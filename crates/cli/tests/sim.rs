//! `panorelay sim`, as a user runs it.

use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;

/// Fast turns, under recording and churn, while a relay dies.
const SCENARIO: &str = "
name = 'turns'
duration_s = 15
warmup_s = 3
cluster = { relays = 3, threads = 2 }
events = [{ at_s = 11, fault = { kind = 'wipe', relay = 'ingest:0', for_s = 1 } }]
[[calls]]
viewers = 24
stay_s = [8, 20]
record = true
camera = { top_mbps = 20 }
audience = [{ head = { model = 'snap' }, link = { mbps = [5, 9], loss = 0.002, jitter_ms = 3 } }]
";

fn sim(folder: &Path, threads: usize, flags: &[&str]) -> Output {
    let scenario = folder.join("turns.toml");
    std::fs::write(&scenario, SCENARIO).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_panorelay"));
    command.arg("sim").arg(scenario).arg("--out").arg(folder).args(flags);
    command.env("RAYON_NUM_THREADS", threads.to_string()).output().unwrap()
}

fn report(threads: usize, flags: &[&str]) -> String {
    let folder = tempfile::tempdir().unwrap();
    let output = sim(folder.path(), threads, flags);
    assert!(output.status.success(), "{output:?}");
    assert!(folder.path().join("report.html").is_file());
    std::fs::read_to_string(folder.path().join("report.json")).unwrap()
}

#[test]
fn the_seed_alone_decides_the_report() {
    let first = report(1, &["--seed", "5"]);
    assert!(first == report(4, &["--seed", "5"]));
    assert!(first != report(1, &["--seed", "6"]).replace("\"seed\": 6", "\"seed\": 5"));
}

#[test]
fn chains_are_well_ahead_of_both_baselines() {
    let in_time = |flags: &[&str]| {
        let report: Value = serde_json::from_str(&report(2, flags)).unwrap();
        report["turns"]["all"]["within_150ms"].as_f64().unwrap()
    };
    let chains = in_time(&[]);
    assert!(chains > 0.75, "{chains}");
    for baseline in [["--baseline", "keyframe"], ["--baseline", "sphere"]] {
        assert!(in_time(&baseline) < chains - 0.3, "{baseline:?}");
    }
}

#[test]
fn a_wrong_flag_is_one_line_and_status_2() {
    let output = sim(tempfile::tempdir().unwrap().path(), 1, &["--keyframe-interval", "32,500"]);
    assert_eq!(output.status.code(), Some(2));
    assert_eq!(String::from_utf8_lossy(&output.stderr).lines().count(), 1);
}
