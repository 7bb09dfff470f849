//! Real pictures through a real cluster: published, recorded and exported.

use std::io::Write;
use std::net::TcpListener;
use std::path::Path;
use std::process::{Command, Output};

use panorelay_node::local::{LocalCluster, Plan};
use serde_json::Value;
use tempfile::TempDir;

use crate::live_call::{PROGRAM, Process, entries};

/// A small moving pattern, which any machine can encode.
const PATTERN: &str = "-v error -f lavfi -i testsrc2=s=768x384:r=25,gblur=sigma=2,scroll=h=0.02";

fn run(folder: &Path, program: &str, arguments: &str) -> Output {
    Command::new(program).current_dir(folder).args(arguments.split(' ')).output().unwrap()
}

/// What a command prints, having succeeded without a complaint.
fn succeed(folder: &Path, program: &str, arguments: &str) -> String {
    let Output { status, stdout, stderr } = run(folder, program, arguments);
    assert_eq!((status.code(), &*String::from_utf8_lossy(&stderr)), (Some(0), ""), "{arguments}");
    String::from_utf8(stdout).unwrap()
}

/// Three relays in a new folder, and the flag that reaches them.
fn cluster() -> (TempDir, LocalCluster, String) {
    let folder = TempDir::new().unwrap();
    let cluster = LocalCluster::start(Plan::new(PROGRAM.into(), folder.path().into(), 3)).unwrap();
    let relay = format!("--relay {}", cluster.entries()[0]);
    (folder, cluster, relay)
}

/// The streams of `hall.mp4`, after a full decode.
fn probe(folder: &Path) -> Value {
    succeed(folder, "ffmpeg", "-v error -xerror -i hall.mp4 -f null -");
    let json = succeed(folder, "ffprobe", "-v error -show_streams -of json hall.mp4");
    serde_json::from_str::<Value>(&json).unwrap()["streams"].take()
}

/// Checks that `hall.mp4` has so many frames, each like that of `input.mp4`.
fn assert_matches_input(folder: &Path, frames: usize) {
    // The pattern moves so fast that a neighbouring frame would score under 25 dB.
    let compare = "-v error -i hall.mp4 -i input.mp4 -lavfi psnr=stats_file=- -f null -";
    let scores = succeed(folder, "ffmpeg", compare);
    let scores = scores.split_whitespace().filter_map(|word| word.strip_prefix("psnr_avg:"));
    let scores: Vec<f64> = scores.map(|score| score.parse().unwrap()).collect();
    assert!(scores.len() == frames && scores.iter().all(|&psnr| psnr > 33.0), "{scores:?}");
    assert_eq!(probe(folder)[0]["nb_frames"], frames.to_string());
}

fn says(camera: &mut Process, words: &str) {
    while !camera.line().contains(words) {}
}

#[test]
fn a_published_file_is_exported_as_a_spherical_mp4_with_the_same_frames() {
    let (folder, _cluster, relay) = cluster();
    let folder = folder.path();
    succeed(folder, "ffmpeg", &format!("{PATTERN} -f lavfi -i sine -t 3 -crf 10 input.mp4"));
    let publish = format!("publish input.mp4 --call hall --record --keep-size --grid 4x2 {relay}");
    assert!(succeed(folder, PROGRAM, &publish).contains("The input has ended"));
    succeed(folder, PROGRAM, &format!("recording export hall {relay}"));

    let streams = probe(folder);
    assert_eq!([&streams[0]["codec_name"], &streams[1]["codec_name"]], ["h264", "aac"]);
    assert_eq!(streams[0]["side_data_list"][0]["projection"], "equirectangular");
    assert_matches_input(folder, 75);
    let file = std::fs::read(folder.join("hall.mp4")).unwrap();
    assert!(file[..64].windows(4).any(|name| name == b"moov"), "the index is at the front");

    let export = |flags| {
        let output = run(folder, PROGRAM, &format!("recording export hall {flags} {relay}"));
        (output.status.code(), String::from_utf8(output.stderr).unwrap())
    };
    let (code, said) = export("--from-s 1 --until-s 1.8 --small --progress");
    assert!(code == Some(0) && said.contains("PROGRESS: 0.50\n"), "{said}");
    assert!(said.contains("PROGRESS: 1.00\n"), "{said}");
    for wrong in ["--from-s 3", "--from-s 2 --until-s 1", "--until-s nan"] {
        assert_eq!(export(wrong).0, Some(2), "{wrong}");
    }
    assert_eq!(probe(folder)[0]["nb_frames"], "20");
}

/// The ingest dies while the camera stands, when chains are longest.
fn fails_over_and_exports(codec: &str) {
    let (folder, mut cluster, _) = cluster();
    let (folder, relay) = (folder.path(), format!("--relay {}", entries(&cluster)));
    let walk_stop_walk = "loop=200:1:50,setpts=N/25/TB -frames:v 300 -crf 10 input.mp4";
    succeed(folder, "ffmpeg", &format!("{PATTERN},{walk_stop_walk}"));
    let input = folder.join("input.mp4");
    let flags = format!("--codec {codec} --call hall --record=top --keep-size {relay}");
    let mut camera = Process::start(&format!("publish {} {flags}", input.display()));
    let homes = std::iter::repeat_with(|| camera.line()).find(|line| line.contains("relays"));
    let ingest = homes.unwrap().split(' ').find_map(|word| word.parse().ok()).unwrap();
    let mut viewer = Process::start(&format!("watch --call hall --json {relay}"));
    let before = viewer.sees("the camera stands", |seen| seen["frame"].as_u64() > Some(120));
    cluster.kill(ingest).unwrap();
    viewer.sees_more(&before);
    assert!(camera.succeeds());

    cluster.restart(ingest).unwrap();
    succeed(folder, PROGRAM, &format!("recording export hall {relay}"));
    assert_matches_input(folder, 300);
}

#[test]
fn a_camera_that_walks_stops_and_walks_on_survives_its_ingest_in_h264() {
    fails_over_and_exports("h264");
}

#[test]
fn a_camera_that_walks_stops_and_walks_on_survives_its_ingest_in_av1() {
    fails_over_and_exports("av1");
}

#[test]
fn a_stream_that_stalls_goes_on_in_the_same_take_and_is_given_up_in_the_end() {
    let (folder, _cluster, relay) = cluster();
    let folder = folder.path();
    let stream = run(folder, "ffmpeg", &format!("{PATTERN} -t 4 -f yuv4mpegpipe -")).stdout;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let input = format!("tcp://{} --input-timeout-s 8", listener.local_addr().unwrap());
    let mut camera =
        Process::start(&format!("publish {input} --call hall --record --keep-size {relay}"));
    let (mut socket, _) = listener.accept().unwrap();
    let (first, second) = stream.split_at(stream.len() / 2);
    for (half, news) in [(first, "without sound"), (second, "The input is back")] {
        for piece in half.chunks(half.len() / 50) {
            socket.write_all(piece).unwrap();
            std::thread::sleep(std::time::Duration::from_millis(40));
        }
        says(&mut camera, news);
        says(&mut camera, "The input has stalled");
    }
    assert!(!camera.succeeds());

    let said = succeed(folder, PROGRAM, &format!("recording export hall {relay}"));
    assert_eq!(said.lines().filter(|line| line.contains(" frames (")).count(), 1, "{said}");
    let streams = probe(folder);
    assert_eq!(streams.as_array().unwrap().len(), 1);
    let frames: u32 = streams[0]["nb_frames"].as_str().unwrap().parse().unwrap();
    assert!(frames > 60, "{frames} frames, where each half has 50");
}

#[test]
fn the_scene_needs_no_ffmpeg_and_is_seen_sharp_live_and_pre_encoded() {
    let (folder, _cluster, relay) = cluster();
    let stored = format!("--fps 10 --pre-encoded {}", folder.path().join("hall.loop").display());
    for (call, how) in [("live", "--keep-size"), ("replayed", &stored)] {
        let publish = format!("publish --call {call} --width 384 {how} {relay}");
        let mut camera = Process::spawn(Command::new(PROGRAM).env("PATH", ""), &publish);
        says(&mut camera, "Live through");
        Process::start(&format!("watch --call {call} --json {relay}")).sees_more(&Value::Null);
    }
}

#[test]
fn a_bad_input_gets_one_line_and_status_2() {
    let folder = TempDir::new().unwrap();
    let folder = folder.path();
    succeed(folder, "ffmpeg", "-v error -f lavfi -i testsrc2=s=640x360:d=1 flat.mp4");
    succeed(folder, "ffmpeg", "-v error -f lavfi -i sine=d=1 sound.wav");
    std::fs::write(folder.join("notes.mp4"), "not a video").unwrap();
    for (start, arguments, complaint) in [
        ("--", "publish absent.mp4 --call", "no file or device called absent.mp4"),
        ("--", "publish flat.mp4 --call", "640x360, but a 360-degree picture is twice as wide"),
        ("--", "publish sound.wav --call", "it has no pictures"),
        ("--", "publish notes.mp4 --call", "Invalid data"),
        ("--", "publish rtsp://me:secret@127.0.0.1:1/camera --call", "Connection refused"),
        (
            "--",
            "publish rtmp://0.0.0.0/live --ffmpeg-options=-listen --call",
            "takes any stream key",
        ),
        ("--", "publish --width 100 --call", "too small"),
        ("--", "publish --width 9000 --grid 1x1 --call", "too large"),
        ("--", "publish --pre-encoded notes.mp4 --call", "not a pre-encoded loop"),
        ("--", "recording export --out absent/hall.mp4", "cannot write absent/hall.mp4"),
        ("PATH=", "publish flat.mp4 --call", "ffmpeg is needed"),
        ("PATH=", "recording export", "ffmpeg is needed"),
    ] {
        let mut command = Command::new("env");
        command.current_dir(folder).args([start, PROGRAM]).args(arguments.split(' '));
        let output = command.args(["hall", "--relay", "127.0.0.1:1"]).output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(said.contains(complaint) && !said.contains("secret"), "{arguments}: {said}");
        assert_eq!((output.status.code(), said.lines().count()), (Some(2), 1), "{said}");
    }
}
