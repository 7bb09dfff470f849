//! `panorelay footage`, and playing what it prepares: on a tiny generated clip.

use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;

const PANORELAY: &str = env!("CARGO_BIN_EXE_panorelay");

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
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let panorelay = |arguments| succeed(folder, PANORELAY, arguments);
    let read = |file| std::fs::read_to_string(folder.join(file)).unwrap();
    std::fs::write(folder.join("tiny.toml"), SCENARIO).unwrap();
    succeed(folder, "ffmpeg", "-f lavfi -i testsrc2=size=768x384:rate=5 -frames 6 tiny.y4m");

    let unprepared = run(folder, PANORELAY, "sim tiny.toml --footage clips");
    assert_eq!(unprepared.status.code(), Some(2));
    panorelay("footage prepare tiny tiny.y4m --noise 2 --turn-deg 30 --footage clips");
    assert!(panorelay("sim tiny.toml --footage clips --out run").contains("are not judged"));
    panorelay("footage rivals tiny.toml --only h264,av1 --footage clips");
    panorelay("sim tiny.toml --footage clips --out run");

    let report: Value = serde_json::from_str(&read("run/report.json")).unwrap();
    for cohort in report["cohorts"].as_array().unwrap() {
        for figure in ["gain_h264_db", "p5_gain_h264_db", "gain_av1_db"] {
            assert!(cohort["picture"][figure].as_f64().unwrap().abs() < 20.0, "{figure}");
        }
        assert!(cohort["picture"]["viewport_psnr_db"].as_f64().unwrap() > 20.0);
        let (turns, matching) =
            (&cohort["turns"]["all"], &cohort["turns"]["matching_rival"]["all"]);
        assert!(turns["count"].as_u64().unwrap() > 0);
        assert_eq!(turns["count"], matching["count"]);
        assert!(turns["within_150ms"].as_f64() <= matching["within_150ms"].as_f64());
        assert_eq!(cohort["turns"]["beyond_rivals"], 0.0);
        let shares = cohort["bytes"].as_object().unwrap().values().map(|it| it.as_f64().unwrap());
        assert!((shares.sum::<f64>() - 1.0).abs() < 1e-9);
        assert!(cohort["bytes"]["on_screen"].as_f64().unwrap() > 0.0);
    }
    assert_eq!(read("run/report.html").matches("data:image/png").count(), 2);

    // A faster link than any rival's is judged by the nearest, and the report says so.
    std::fs::write(folder.join("fast.toml"), SCENARIO.replace("mbps = 0.5", "mbps = 5")).unwrap();
    assert!(panorelay("sim fast.toml --footage clips --out fast").contains("beyond the rivals'"));
    let fast: Value = serde_json::from_str(&read("fast/report.json")).unwrap();
    assert_eq!(fast["cohorts"][0]["turns"]["beyond_rivals"], 1.0);
    assert!(fast["cohorts"][0]["picture"]["gain_av1_db"].is_null());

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

#[test]
fn a_seed_films_the_same_clip_of_a_panorama_again_and_overwrites_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    succeed(folder, "ffmpeg", "-f lavfi -i testsrc2=size=1000x500 -frames 1 sphere.png");
    succeed(folder, "ffmpeg", "-f lavfi -i testsrc2=size=640x360 -frames 1 flat.png");
    let film = |arguments: &str| {
        run(folder, PANORELAY, &format!("footage film {arguments} --width 384 --frames 5"))
    };
    for arguments in ["a.ts sphere.png", "b.ts sphere.png", "c.ts sphere.png --seed 2", "hall.ts"] {
        assert!(film(arguments).status.success(), "{arguments}");
    }
    assert_eq!(film("a.ts").status.code(), Some(2));
    assert_eq!(film("d.ts flat.png").status.code(), Some(2));
    let [a, b, c] = ["a.ts", "b.ts", "c.ts"].map(|file| std::fs::read(folder.join(file)).unwrap());
    assert!(a == b && a != c);
}

/// Viewers of a thin camera: on ample links, on links that fall below its bitrate, without a decoder for it, and
/// under a budget that is too small for it.
const THIN_CAMERA: &str = r#"
name = "thin"
duration_s = 60
warmup_s = 10
cluster.relays = 4
[[calls]]
viewers = 16
record = "fit"
camera.footage = "thin"
[[calls.audience]]
link = { mbps = 6, loss = 0.005 }
[[calls.audience]]
link = { mbps = [0.2, 3], swing_s = [6, 9] }
[[calls.audience]]
link.mbps = 6
original = false
[[calls.audience]]
link.mbps = 6
max_mbps = 0.25
[[events]]
at_s = 22
fault = { kind = "kill", relay = "busiest", for_s = 8 }
[[events]]
at_s = 40
fault = { kind = "kill", relay = "ingest:0" }
"#;

#[test]
fn viewers_who_can_take_a_thin_cameras_own_stream_get_it_for_its_bytes_and_keep_every_promise() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let source = "-f lavfi -i testsrc2=size=768x384:rate=30,noise=alls=12:allf=t -frames 60";
    let encoding = "-threads 1 -bf 0 -g 30 -b:v 300k -maxrate 300k -bufsize 300k -c:v libx264";
    succeed(folder, "ffmpeg", &format!("{source} {encoding} thin.flv"));
    let camera_mbps = std::fs::metadata(folder.join("thin.flv")).unwrap().len() as f64 * 8e-6 / 2.0;
    std::fs::write(folder.join("thin.toml"), THIN_CAMERA).unwrap();
    succeed(folder, PANORELAY, "footage prepare thin thin.flv --loop");
    succeed(folder, PANORELAY, "sim thin.toml --footage footage --out run");

    let report = std::fs::read_to_string(folder.join("run/report.json")).unwrap();
    let report: Value = serde_json::from_str(&report).unwrap();
    let figure = |cohort: usize, name| report["cohorts"][cohort]["picture"][name].as_f64().unwrap();
    let shares = [0, 1, 2, 3].map(|cohort| figure(cohort, "original_share"));
    assert!(shares[0] > 0.7 && (0.05..shares[0]).contains(&shares[1]), "{shares:?}");
    assert_eq!(shares[2..], [0.0; 2]);
    // It has been on tiles after each failure, and they cost more than twice as much.
    let [passed, tiled] = [0, 2].map(|cohort| figure(cohort, "received_mbps") / camera_mbps);
    assert!(passed < 1.5 && tiled > 2.0, "{passed} {tiled}");
    assert_eq!(report["cohorts"][3]["guards"]["budget"]["ok"], true);
}
