//! `panorelay footage`, and playing what it prepares: on a tiny generated clip.

use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;

/// One cohort on a steady link, and one on a link that swings.
const SCENARIO: &str = r#"
name = "tiny"
duration_s = 30
warmup_s = 6
cluster.relays = 2
[[calls]]
viewers = 4
camera.footage = "tiny"
[[calls.audience]]
link.mbps = 0.5
[[calls.audience]]
link = { mbps = [0.3, 1], swing_s = 2 }
"#;

fn run(folder: &Path, program: &str, arguments: &str) -> Output {
    Command::new(program).current_dir(folder).args(arguments.split_whitespace()).output().unwrap()
}

/// Runs a command that must succeed, and gives what it printed.
fn succeed(folder: &Path, program: &str, arguments: &str) -> String {
    let Output { status, stdout, stderr } = run(folder, program, arguments);
    let text = String::from_utf8([stdout, stderr].concat()).unwrap();
    assert!(status.success(), "{program} {arguments}: {text}");
    text
}

#[test]
fn a_clip_is_prepared_played_in_a_loop_and_scored_as_its_views_are_drawn() {
    const PANORELAY: &str = env!("CARGO_BIN_EXE_panorelay");
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let panorelay = |arguments| succeed(folder, PANORELAY, arguments);
    let read = |file| std::fs::read_to_string(folder.join(file)).unwrap();
    std::fs::write(folder.join("tiny.toml"), SCENARIO).unwrap();
    succeed(folder, "ffmpeg", "-f lavfi -i testsrc2=size=768x384:rate=5 -frames 6 tiny.y4m");

    let unprepared = run(folder, PANORELAY, "sim tiny.toml --footage clips");
    assert_eq!(unprepared.status.code(), Some(2));
    panorelay("footage prepare tiny tiny.y4m --noise 2 --turn-deg 30 --footage clips");
    panorelay("footage rivals tiny.toml --only h264,av1 --footage clips");
    panorelay("sim tiny.toml --footage clips --out run");

    let report: Value = serde_json::from_str(&read("run/report.json")).unwrap();
    let [steady, swinging] = [0, 1].map(|cohort| &report["cohorts"][cohort]);
    for figure in ["gain_h264_db", "p5_gain_h264_db", "gain_av1_db"] {
        assert!(steady["picture"][figure].as_f64().unwrap().abs() < 20.0, "{figure}");
        assert!(swinging["picture"][figure].is_null(), "{figure}");
        assert_eq!(report["picture"][figure], steady["picture"][figure]);
    }
    assert!(swinging["picture"]["viewport_psnr_db"].as_f64().unwrap() > 20.0);
    assert!(steady["turns"]["all"]["count"].as_u64().unwrap() > 0);
    assert_eq!(swinging["turns"]["all"]["count"], 0);
    assert_eq!(read("run/report.html").matches("data:image/png").count(), 1);

    // The run is twice as long as what was encoded, so these are decoded from the loop too.
    panorelay("footage verify run --views 40 --footage clips");

    panorelay("footage tracks tiny --out tracks --footage clips");
    for track in ["base", "tile-9-top"] {
        let arguments = format!("-v error -xerror -i tracks/{track}.h264 -f null -");
        assert_eq!(succeed(folder, "ffmpeg", &arguments), "");
    }

    let reports = ["run/report.json", "run/report.html"].map(read);
    std::fs::remove_dir_all(folder.join("clips")).unwrap();
    panorelay("check run");
    assert!(reports == ["run/report.json", "run/report.html"].map(read));
}
