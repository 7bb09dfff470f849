//! What becomes of a camera's call when its keys change, relays die, children hang or the ingest drains.

use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use panorelay_node::keys::Keys;
use panorelay_node::local::Process;
use panorelay_proto::access::Right;
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use serde_json::Value;
use tempfile::TempDir;

use crate::ingest::{Cluster, Ingest, PATTERN, camera, complaint};
use crate::live_call::eventually;

pub fn ffmpeg(arguments: &str) -> Vec<u8> {
    let output = Command::new("ffmpeg").args(["-v", "error"]).args(arguments.split(' ')).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

/// A picture of one shade, which `luma` gives for frame `N`.
pub fn shaded(luma: &str) -> String {
    format!("color=s=2x2:r=10,geq=lum={luma}:cb=128:cr=128,scale=384x192")
}

/// The MP4 of a call's recording, after the folder that it is in.
fn exported(cluster: &Cluster, call: &str) -> (TempDir, String) {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("call.mp4").display().to_string();
    let export = cluster.command().args(["recording", "export", call, "--out", &path]).status();
    assert!(export.unwrap().success());
    (folder, path)
}

pub fn shades_of(path: &str) -> Vec<u8> {
    samples_of(path, 0)
}

/// One sample of each frame: 0 to 3 are its shades, 4 its blue and 5 its red.
fn samples_of(path: &str, nth: usize) -> Vec<u8> {
    let pixels = ffmpeg(&format!("-i {path} -vf scale=2x2 -pix_fmt yuv420p -f rawvideo -"));
    pixels.into_iter().skip(nth).step_by(6).collect()
}

/// The shade of each frame of a call's recording.
pub fn recorded_shades(cluster: &Cluster, call: &str) -> Vec<u8> {
    shades_of(&exported(cluster, call).1)
}

fn call(ingest: &Ingest, name: &str) -> Value {
    ingest.status()["calls"][name].clone()
}

fn publishes_more(ingest: &Ingest, name: &str) {
    let frames = || call(ingest, name)["frames"].as_u64().unwrap_or(0);
    let before = frames();
    eventually("frames are published", || frames() > before + 30);
}

fn exit_code(ingest: &mut Ingest) -> Option<i32> {
    eventually("the ingest ends", || ingest.process.child.try_wait().unwrap().is_some());
    ingest.process.child.wait().unwrap().code()
}

pub fn children(pid: u32) -> Vec<Pid> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let lists = threads.filter_map(|it| fs::read_to_string(it.path().join("children")).ok());
    let text = lists.collect::<Vec<_>>().join(" ");
    text.split_whitespace().filter_map(|pid| Pid::from_raw(pid.parse().ok()?)).collect()
}

fn is_alive(pid: Pid) -> bool {
    let status = fs::read_to_string(format!("/proc/{}/status", pid.as_raw_nonzero()));
    status.is_ok_and(|status| !status.contains("zombie"))
}

#[test]
fn a_call_is_recorded_exactly_while_its_key_says_so() {
    let cluster = Cluster::start(2);
    let mut ingest = cluster.ingest("--cores 2 --drain-s 0.1");
    let (on, off) = (cluster.key("hall"), cluster.run("token --stream-key --call hall").line());
    let mut cameras = Vec::new();
    for (nth, (key, luma)) in [(&off, "50"), (&on, "120"), (&off, "190")].into_iter().enumerate() {
        cameras.push(camera(&shaded(luma), &ingest.url("rtmp", key)));
        eventually("it takes over", || call(&ingest, "hall")["reconnects"] == nth);
        eventually("its key counts", || call(&ingest, "hall")["saved"].is_u64() == (key == &on));
        publishes_more(&ingest, "hall");
    }
    ingest.process.signal(Signal::TERM);
    assert_eq!(exit_code(&mut ingest), Some(0));
    let shades = recorded_shades(&cluster, "hall");
    assert!(shades.len() >= 30 && shades.iter().all(|it| it.abs_diff(120) < 5), "{shades:?}");
}

/// Sends twelve seconds at once, in which the shade rises by one with each frame, up to 199.
fn send_ahead(url: &str) {
    let encoding = "-c:v libx264 -preset ultrafast -qp 0 -g 10";
    ffmpeg(&format!("-f lavfi -i {} -t 12 {encoding} -f flv {url}", shaded("80+N")));
}

#[test]
fn a_drain_records_all_that_had_arrived() {
    let cluster = Cluster::start(2);
    let mut ingest = cluster.ingest("--cores 2 --drain-s 0.1");
    send_ahead(&ingest.url("rtmp", &cluster.key("hall")));
    ingest.process.signal(Signal::TERM);
    assert_eq!(exit_code(&mut ingest), Some(0));
    let shades = recorded_shades(&cluster, "hall");
    let rises_to_the_end = shades.iter().rev().zip((0..=199).rev()).all(|(a, b)| a.abs_diff(b) < 5);
    assert!(shades.len() >= 30 && rises_to_the_end, "{shades:?}");
}

#[test]
fn the_last_sound_of_a_camera_that_has_gone_is_saved_before_its_take_ends() {
    let cluster = Cluster::start(2);
    let ingest = cluster.ingest("--cores 2");
    // Twelve seconds, of which only the last 5 ms are not silent.
    let tone = "aevalsrc=gte(t\\,11.995)*sin(9000*t)/2:s=44100:d=12";
    let inputs = format!("-f lavfi -i {} -f lavfi -i {tone} -t 12", shaded("80+N"));
    let encoding = "-c:v libx264 -preset ultrafast -qp 0 -g 10 -c:a pcm_s16le";
    ffmpeg(&format!("{inputs} {encoding} -f flv {}", ingest.url("rtmp", &cluster.key("hall"))));
    ingest.saves_more("hall");
    eventually("all is saved", || {
        let call = call(&ingest, "hall");
        call["state"] == "reconnecting" && call["saved"] == call["frames"]
    });
    eventually("the tone is recorded", || {
        let (_folder, path) = exported(&cluster, "hall");
        let samples = ffmpeg(&format!("-i {path} -ac 1 -ar 8000 -f s8 -"));
        samples.iter().filter(|&&it| (it as i8).unsigned_abs() > 20).count() >= 24
    });
    assert_eq!(call(&ingest, "hall")["state"], "reconnecting");
}

#[test]
fn a_drain_saves_all_of_a_camera_that_is_ahead_and_moves_to_another_ingest() {
    move_a_camera(&ahead_by(8), Duration::ZERO);
}

#[test]
fn a_drain_saves_all_of_a_camera_that_is_minutes_ahead() {
    move_a_camera(&ahead_by(240), Duration::from_secs(240));
}

#[test]
fn a_drain_saves_the_rest_of_a_camera_that_outruns_it_and_moves() {
    let picture = "color=gray:s=384x192:r=2,noise=alls=40:allf=t";
    move_a_camera(picture, Duration::from_secs(300));
}

#[test]
fn a_drain_records_the_rest_of_a_camera_that_is_already_live_elsewhere() {
    record_the_rest(0.1);
}

#[test]
fn a_drain_that_has_yet_to_cut_cameras_off_does_not_put_out_one_that_has_moved() {
    record_the_rest(40.0);
}

fn record_the_rest(drain_s: f64) {
    let cluster = Cluster::start(3);
    let [mut drained, mut next] =
        [drain_s, 0.1].map(|it| cluster.ingest(&format!("--cores 2 --drain-s {it}")));
    let key = cluster.key("hall");
    // The shade rises with each frame. Sound begins near the end, and with it another take.
    // The last ten pictures are blue, which shows however coarsely they are encoded.
    let picture = shaded("80+N*0.3").replace("cb=128", "cb=128+48*trunc(N/390)");
    let inputs = format!("-f lavfi -i {picture} -itsoffset 36 -f lavfi -i sine -t 40");
    let encoding = "-c:v libx264 -preset ultrafast -qp 0 -g 10 -c:a aac -max_interleave_delta 1";
    ffmpeg(&format!("{inputs} {encoding} -f flv {}", drained.url("rtmp", &key)));
    drained.saves_more("hall");
    drained.process.signal(Signal::TERM);
    eventually("it drains", || drained.status()["draining"] == true);
    let mut moved = camera(&shaded("30"), &next.url("rtmp", &key));
    thread::sleep(Duration::from_secs_f64(drain_s));
    assert_eq!(exit_code(&mut drained), Some(0));
    next.saves_more("hall");
    assert!(moved.is_running() && call(&next, "hall")["problem"].is_null());
    next.process.signal(Signal::TERM);
    assert_eq!(exit_code(&mut next), Some(0));
    let (_folder, path) = exported(&cluster, "hall");
    let shades = shades_of(&path);
    let (old, new) = shades.split_at(shades.iter().position(|&shade| shade < 50).unwrap());
    // Frames are counted: on a busy machine the last take is encoded so coarsely that its shade lags.
    let skipped = usize::from(old[0].saturating_sub(80)) * 10 / 3;
    let is_whole = old.windows(2).all(|two| two[1] <= two[0] + 4) && skipped + old.len() >= 392;
    assert!(is_whole && new.iter().all(|&shade| shade < 50), "{shades:?}");
    // A count alone would pass if one picture were repeated in place of the rest.
    let blues = samples_of(&path, 4);
    assert!(blues[old.len() - 1] > 144, "the last pictures are missing: {blues:?}");
}

/// So many seconds come at once, and the rest at their own pace. Any machine can hurry so few frames.
fn ahead_by(seconds: u32) -> String {
    let pace = format!("setpts=max(N/2-{seconds}\\,0)/TB,realtime");
    format!("color=gray:s=384x192:r=2,{pace},setpts=N/2/TB")
}

/// Drains a camera's ingest, which may take up to `rest` longer than usual to record what had arrived.
fn move_a_camera(picture: &str, rest: Duration) {
    let cluster = Cluster::start(2);
    let [mut drained, next] = [(); 2].map(|()| cluster.ingest("--cores 2 --drain-s 0.1"));
    let key = cluster.key("hall");
    let encoding = "-c:v libx264 -preset ultrafast -tune zerolatency -g 10";
    let url = drained.url("rtmp", &key);
    let arguments = format!("-v error -nostdin -f lavfi -i {picture} {encoding} -f flv {url}");
    let mut command = Command::new("ffmpeg");
    let pushing =
        Process(command.args(arguments.split(' ')).stderr(Stdio::piped()).spawn().unwrap());
    eventually("it is live", || call(&drained, "hall")["state"] == "live");
    drained.process.signal(Signal::TERM);
    let signalled = Instant::now();
    complaint(pushing);
    let _camera = camera(&shaded("200"), &next.url("rtmp", &key));
    while drained.process.child.try_wait().unwrap().is_none() && signalled.elapsed() < rest {
        thread::sleep(Duration::from_millis(5));
    }
    assert_eq!(exit_code(&mut drained), Some(0), "the drain saves all");
    next.saves_more("hall");
}

#[test]
fn what_had_arrived_is_recorded_though_the_camera_connects_again() {
    let cluster = Cluster::start(2);
    let mut ingest = cluster.ingest("--cores 2 --drain-s 0.1");
    let url = ingest.url("rtmp", &cluster.key("hall"));
    send_ahead(&url);
    publishes_more(&ingest, "hall");
    let _again = camera(&shaded("30"), &url);
    eventually("it connects", || call(&ingest, "hall")["reconnects"] == 1);
    ingest.process.signal(Signal::TERM);
    assert_eq!(exit_code(&mut ingest), Some(0));
    let shades = recorded_shades(&cluster, "hall");
    assert!(shades.iter().any(|&shade| shade >= 196), "{shades:?}");
}

#[test]
fn a_drain_waits_for_a_relay_while_frames_are_kept_and_then_fails() {
    let mut cluster = Cluster::start(2);
    let [mut patient, mut hasty] = ["", " --save-timeout-s 2"]
        .map(|more| cluster.ingest(&format!("--cores 2 --drain-s 0.1{more}")));
    let _cameras = [(&patient, "hall"), (&hasty, "yard")].map(|(ingest, name)| {
        let camera = camera(PATTERN, &ingest.url("rtmp", &cluster.key(name)));
        ingest.saves_more(name);
        camera
    });
    cluster.relays.kill(1).unwrap();
    for (ingest, name) in [(&patient, "hall"), (&hasty, "yard")] {
        publishes_more(ingest, name);
        ingest.process.signal(Signal::TERM);
    }
    assert_eq!(exit_code(&mut hasty), Some(1));
    // Longer than a publisher otherwise waits for a relay.
    thread::sleep(Duration::from_secs(11));
    cluster.relays.restart(1).unwrap();
    assert_eq!(exit_code(&mut patient), Some(0));
}

#[test]
fn a_take_of_a_few_frames_is_saved() {
    let (cluster, folder) = (Cluster::start(2), TempDir::new().unwrap());
    for frames in [1, 5] {
        let path = folder.path().join(format!("{frames}.mp4")).display().to_string();
        ffmpeg(&format!("-f lavfi -i {PATTERN} -f lavfi -i sine -t 0.{frames} {path}"));
        let mut command = cluster.command();
        command.env("PANORELAY_TOKEN", cluster.relays.token(&[Right::Publish]).unwrap());
        let arguments = ["publish", &path, "--call", &format!("hall{frames}"), "--record"];
        assert!(command.args(arguments).status().unwrap().success(), "{frames}");
        assert!(recorded_shades(&cluster, &format!("hall{frames}")).len() >= frames);
    }
}

#[test]
fn takes_that_begin_in_an_outage_cost_no_frame_of_their_own_or_of_the_last() {
    let mut cluster = Cluster::start(2);
    let mut ingest = cluster.ingest("--cores 2 --drain-s 0.1");
    let url = ingest.url("rtmp", &cluster.key("hall"));
    send_ahead(&url);
    ingest.saves_more("hall");
    (0..2).for_each(|relay| cluster.relays.pause(relay).unwrap());
    // Two more of other sizes, of which no relay hears before they have ended. Each ends in its own shade.
    for (luma, size, pixels) in [("20+N*0.1", "512x256", 512), ("50+N*0.1", "384x192", 384)] {
        let picture = format!("{},scale={size}", shaded(luma));
        let encoding = "-c:v libx264 -preset ultrafast -qp 0 -g 10";
        ffmpeg(&format!("-f lavfi -i {picture} -t 10 {encoding} -f flv {url}"));
        eventually("it opens", || call(&ingest, "hall")["width"] == pixels);
    }
    eventually("all has played", || {
        let call = call(&ingest, "hall");
        call["frames"].as_u64() > Some(200) && call["state"] == "reconnecting"
    });
    (0..2).for_each(|relay| cluster.relays.resume(relay).unwrap());
    eventually("all is saved", || {
        let call = call(&ingest, "hall");
        call["saved"] == call["frames"]
    });
    ingest.process.signal(Signal::TERM);
    assert_eq!(exit_code(&mut ingest), Some(0));
    let shades = recorded_shades(&cluster, "hall");
    let count = |range: std::ops::Range<u8>| shades.iter().filter(|it| range.contains(it)).count();
    assert!(count(196..255) > 0 && count(0..40) >= 50 && count(40..70) >= 50, "{shades:?}");
}

#[test]
fn a_newer_connection_goes_live_at_once_and_the_backlog_of_the_last_is_recorded() {
    let cluster = Cluster::start(2);
    let mut ingest = cluster.ingest("--cores 2 --drain-s 0.1");
    let url = ingest.url("rtmp", &cluster.key("hall"));
    ffmpeg(&format!(
        "-f lavfi -i {} -t 90 -c:v libx264 -preset ultrafast -f flv {url}",
        shaded("80")
    ));
    ingest.saves_more("hall");
    assert!(call(&ingest, "hall")["behind_s"].as_f64() > Some(10.0));
    let _again = camera(&shaded("30"), &url);
    eventually("it is live", || call(&ingest, "hall")["behind_s"].as_f64() < Some(2.0));
    for frames in [300, 600, 930] {
        eventually("more is saved", || call(&ingest, "hall")["saved"].as_u64() > Some(frames));
    }
    assert_eq!(call(&ingest, "hall")["dropped"], 0);
    ingest.process.signal(Signal::TERM);
    assert_eq!(exit_code(&mut ingest), Some(0));
    let shades = recorded_shades(&cluster, "hall");
    let (old, new) = shades.split_at(shades.iter().position(|&shade| shade < 55).unwrap());
    assert!(old.len() == 900 && new.iter().all(|&shade| shade < 55), "{shades:?}");
}

/// Rewrites the key file, and waits until the ingest has read it.
fn set_keys(cluster: &Cluster, ingest: &mut Ingest, keys: &[&str]) {
    let (path, probe) = (cluster.relays.plan().keys_file().unwrap(), Keys::generate());
    fs::write(path.with_extension("new"), [keys, &[&probe]].concat().join("\n")).unwrap();
    fs::rename(path.with_extension("new"), &path).unwrap();
    let hour = Duration::from_secs(3600);
    ingest.client.token = Keys::parse(&probe).unwrap().issue(None, &[Right::Monitor], hour);
    eventually("the keys are read", || ingest.get("/status").is_ok());
}

#[test]
fn a_camera_stays_while_the_key_is_replaced_in_steps_and_its_call_can_change_relay() {
    let mut cluster = Cluster::start(2);
    let mut ingest = cluster.ingest("--cores 2");
    let mut pushing = camera(PATTERN, &ingest.url("rtmp", &cluster.key("hall")));
    ingest.saves_more("hall");
    let old = fs::read_to_string(cluster.relays.plan().keys_file().unwrap()).unwrap();
    let new = Keys::generate();
    for keys in [&[&*old, &new][..], &[&new, &old], &[&new]] {
        set_keys(&cluster, &mut ingest, keys);
        publishes_more(&ingest, "hall");
    }
    cluster.relays.kill(1).unwrap();
    cluster.relays.restart(1).unwrap();
    publishes_more(&ingest, "hall");
    ingest.saves_more("hall");
    assert!(pushing.is_running());
}

#[test]
fn a_leaked_key_puts_its_camera_out_and_the_call_goes_on_under_the_new_one() {
    let mut cluster = Cluster::start(2);
    let mut ingest = cluster.ingest("--cores 2");
    let old_camera = camera(PATTERN, &ingest.url("rtmp", &cluster.key("hall")));
    ingest.saves_more("hall");
    set_keys(&cluster, &mut ingest, &[&Keys::generate()]);
    complaint(old_camera);
    eventually("the reason is given", || call(&ingest, "hall")["problem"].is_string());

    // A relay that starts now has never known the old key.
    cluster.relays.kill(1).unwrap();
    cluster.relays.restart(1).unwrap();
    let _camera = camera(PATTERN, &ingest.url("rtmp", &cluster.key("hall")));
    publishes_more(&ingest, "hall");
    ingest.saves_more("hall");
}

#[test]
fn the_status_says_when_no_relay_has_a_call_and_when_one_has_again() {
    let mut cluster = Cluster::start(2);
    let ingest = cluster.ingest("--cores 2");
    let key = cluster.run("token --stream-key --call hall").line();
    let _camera = camera(PATTERN, &ingest.url("rtmp", &key));
    publishes_more(&ingest, "hall");
    (0..2).for_each(|relay| cluster.relays.kill(relay).unwrap());
    ingest.finds_problem("hall", "no relay answers");
    cluster.relays.restart(0).unwrap();
    eventually("the problem is over", || call(&ingest, "hall")["problem"].is_null());
}

/// Sends a clip at once, with its sound after the first second so much later.
fn send_with_late_sound(inputs: &str, lag_ms: usize, url: &str) {
    let clip = ffmpeg(&format!("{inputs} -c:v libx264 -preset ultrafast -g 10 -c:a aac -f flv -"));
    let (header, mut rest) = clip.split_at(13);
    let number = |bytes: &[u8]| u32::from_be_bytes([0, bytes[0], bytes[1], bytes[2]]) as usize;
    let next_tag = || rest.split_off(..15 + number(rest.get(1..4)?));
    let mut tags: Vec<_> = std::iter::from_fn(next_tag).collect();
    tags.sort_by_key(|tag| match (tag[0], number(&tag[4..])) {
        (8, ms @ 1000..) => ms + lag_ms,
        (_, ms) => ms,
    });
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("late.flv");
    fs::write(&path, [header, &tags.concat()].concat()).unwrap();
    // As data, so that ffmpeg does not put the tags in order.
    ffmpeg(&format!("-f data -i {} -map 0 -c copy -f data {url}", path.display()));
}

#[test]
fn an_export_has_each_picture_once_with_its_sound_however_late_that_came() {
    // The shade rises with each frame. In the first half of each second from the tenth, there is a tone.
    let tone = "aevalsrc=gte(t\\,10)*lt(mod(t\\,1)\\,0.5)*sin(4000*t)/2";
    let inputs = format!("-f lavfi -i {} -f lavfi -i {tone} -t 46", shaded("20+N*0.45"));
    let cluster = Cluster::start(2);
    let mut ingest = cluster.ingest("--cores 2 --drain-s 0.1");
    let calls = [("near", 12_000), ("far", 32_000)];
    for (name, lag_ms) in calls {
        send_with_late_sound(&inputs, lag_ms, &ingest.url("rtmp", &cluster.key(name)));
        ingest.saves_more(name);
    }
    ingest.process.signal(Signal::TERM);
    assert_eq!(exit_code(&mut ingest), Some(0));
    for (name, _) in calls {
        let (_folder, path) = exported(&cluster, name);
        let shades = shades_of(&path);
        assert!(shades.windows(2).all(|two| two[1] + 4 >= two[0]), "{name} {shades:?}");
        let samples = ffmpeg(&format!("-i {path} -ac 1 -ar 8000 -f s8 -"));
        let loud = (0..samples.len()).filter(|&at| (samples[at] as i8).unsigned_abs() > 20);
        let loud = Vec::from_iter(loud);
        let tones = Vec::from_iter(loud.chunk_by(|a, b| b - a < 800));
        assert_eq!(tones.len(), 36, "{name}");
        for (tone, second) in tones.iter().zip(10..) {
            let shade = f64::from(shades[(tone[0] + 400) / 800]);
            let is_in_step = (tone[0] + 320) % 800 <= 640
                && (shade - 20.0 - 4.5 * f64::from(second)).abs() < 4.0;
            let is_whole = (tone[tone.len() - 1] - tone[0]).abs_diff(4000) < 160;
            let is_even = (tone[0] - tones[0][0]).abs_diff(8000 * (second as usize - 10)) < 160;
            assert!(is_in_step && is_whole && is_even, "{name}: {second} s at {} {shade}", tone[0]);
        }
    }
}

#[test]
fn the_status_says_when_sound_comes_too_late_for_its_picture() {
    let cluster = Cluster::start(2);
    let ingest = cluster.ingest("--cores 2");
    let inputs = format!("-f lavfi -i {PATTERN} -f lavfi -i sine -t 36");
    send_with_late_sound(&inputs, 32_000, &ingest.url("rtmp", &cluster.key("hall")));
    eventually("half has played", || call(&ingest, "hall")["frames"].as_u64() > Some(180));
    ingest.finds_problem("hall", "sound came too long after its picture");
}

#[test]
fn a_camera_that_becomes_faster_than_there_are_cores_for_is_narrowed_and_loses_no_picture() {
    let cluster = Cluster::start(2);
    let mut ingest =
        cluster.ingest("--cores 1 --drain-s 0.1 --set ingest.tiled_pixel_rate=3000000");
    // From 5 frames/s to 30. The shade then changes with each picture, in a cycle of five.
    let shades = "color=s=2x2:r=30,geq=lum=50+30*mod(N\\,5):cb=128:cr=128";
    let picture = format!("{shades},select=gte(t\\,5)+not(mod(n\\,6)),scale=768x384");
    let encoding = "-fps_mode passthrough -c:v libx264 -preset ultrafast -qp 0 -g 10";
    let url = ingest.url("rtmp", &cluster.key("hall"));
    ffmpeg(&format!("-f lavfi -i {picture} -t 9 {encoding} -f flv {url}"));
    eventually("the new rate is found", || {
        call(&ingest, "hall")["input"].to_string().contains("at 30")
    });
    // The status has the encoder's own width, which changes when the new take begins.
    eventually("it is narrowed", || call(&ingest, "hall")["width"] == 384);
    let status = call(&ingest, "hall");
    assert!(status["width"] == 384 && status["cores"].as_f64() <= Some(1.0), "{status}");
    ingest.process.signal(Signal::TERM);
    assert_eq!(exit_code(&mut ingest), Some(0));
    let mut steps: Vec<_> =
        recorded_shades(&cluster, "hall").iter().map(|it| (it - 35) / 30).collect();
    steps.dedup();
    assert!(steps.ends_with(&[0, 1, 2, 3, 4].repeat(24)), "{steps:?}");
}

#[test]
fn the_status_counts_the_pictures_that_a_decoder_has_no_memory_for() {
    let part = |size: &str, seconds: u32| {
        let encoding = "-c:v libx264 -preset ultrafast -threads 1 -refs 16 -g 100";
        ffmpeg(&format!("-f lavfi -i color=gray:s={size}:r=10 -t {seconds} {encoding} -f mpegts -"))
    };
    let cluster = Cluster::start(2);
    let ingest = cluster.ingest("--cores 2");
    let url = ingest.url("srt", &cluster.key("hall"));
    let arguments = format!(
        "-v error -f data -raw_packet_size 188 -i - -map 0 -c copy -flush_packets 1 -f data {url}"
    );
    let mut command = Command::new("ffmpeg");
    let mut pushing =
        Process(command.args(arguments.split(' ')).stdin(Stdio::piped()).spawn().unwrap());
    let (mut stream, small) = (pushing.0.stdin.take().unwrap(), part("384x192", 1));
    eventually("it is live", || {
        stream.write_all(&small).unwrap();
        thread::sleep(Duration::from_millis(500));
        call(&ingest, "hall")["frames"].as_u64() > Some(0)
    });

    // Room for some of the 17 pictures of 3 MiB that the decoder is about to need.
    let decoder = children(ingest.process.child.id())[0];
    let status = fs::read_to_string(format!("/proc/{}/status", decoder.as_raw_nonzero())).unwrap();
    let used = status.split_whitespace().skip_while(|&word| word != "VmData:").nth(1).unwrap();
    let limit = Some(used.parse::<u64>().unwrap() * 1024 + (40 << 20));
    prlimit(Some(decoder), Resource::Data, Rlimit { current: limit, maximum: limit }).unwrap();
    // The camera may be cut off before it has sent all.
    let _ = stream.write_all(&[part("2048x1024", 3), small.repeat(3)].concat());
    ingest.finds_problem(
        "hall",
        "some pictures could not be decoded (the decoder has too little memory",
    );
    assert!(call(&ingest, "hall")["dropped"].as_u64() > Some(0));
    eventually("the stream is refused", || ingest.status()["refusals"]["stream"] == 1);
}

#[test]
fn a_hung_prober_or_decoder_is_ended_and_each_has_a_limit_of_memory() {
    let (cluster, folder) = (Cluster::start(2), TempDir::new().unwrap());
    let (stand_in, path) = (folder.path().join("ffprobe"), env::var("PATH").unwrap());
    fs::write(&stand_in, "#!/bin/sh\nexec sleep 600\n").unwrap();
    fs::set_permissions(&stand_in, fs::Permissions::from_mode(0o755)).unwrap();
    let mut command = cluster.command();
    command.env("PATH", format!("{}:{path}", folder.path().display()));
    let mut ingest = cluster.ingest_by(&mut command, "--cores 2 --drain-s 0.1");
    let (url, pid) = (ingest.url("rtmp", &cluster.key("hall")), ingest.process.child.id());
    let has_limited_child = || {
        children(pid).iter().any(|child| {
            let limits = fs::read_to_string(format!("/proc/{}/limits", child.as_raw_nonzero()));
            let is_limit = |it: &str| it.starts_with("Max data size") && !it.contains("unlimited");
            limits.is_ok_and(|limits| limits.lines().any(is_limit))
        })
    };

    let pushing = camera(PATTERN, &url);
    eventually("the prober has a limit", has_limited_child);
    complaint(pushing);
    ingest.finds_problem("hall", "ffprobe has not answered");
    fs::remove_file(stand_in).unwrap();

    let pushing = camera(PATTERN, &url);
    ingest.saves_more("hall");
    assert!(has_limited_child());
    // On a busy machine, a backlog may have a decoder too.
    eventually("it has one decoder", || children(pid).len() == 1);
    let decoder = children(pid)[0];
    kill_process(decoder, Signal::STOP).unwrap();
    complaint(pushing);
    ingest.finds_problem("hall", "no picture for 10 s");

    let _camera = camera(PATTERN, &url);
    publishes_more(&ingest, "hall");
    assert!(!is_alive(decoder));
    ingest.process.signal(Signal::TERM);
    assert_eq!(exit_code(&mut ingest), Some(0));
}

#[test]
fn a_publish_that_is_stopped_while_it_waits_for_its_input_leaves_no_ffmpeg() {
    let cluster = Cluster::start(1);
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let input = format!("tcp://{}", listener.local_addr().unwrap());
    for signal in [Signal::INT, Signal::KILL] {
        let publish = cluster.run(&format!("publish {input} --call hall"));
        let _silent = listener.accept().unwrap();
        let ffmpeg = children(publish.child.id())[0];
        publish.signal(signal);
        eventually("ffmpeg ends", || !is_alive(ffmpeg));
    }
}

#[test]
fn a_narrowed_call_keeps_its_width_and_its_cores_when_its_camera_connects_again() {
    let cluster = Cluster::start(2);
    let limits = "--set ingest.min_width=384 --set ingest.tiled_pixel_rate=4000000";
    let ingest = cluster.ingest(&format!("--cores 1 {limits}"));
    let (first_url, url) =
        (ingest.url("rtmp", &cluster.key("first")), ingest.url("rtmp", &cluster.key("hall")));
    let _first = camera("color=gray:s=768x384:r=9", &first_url);
    ingest.saves_more("first");
    let second = camera(PATTERN, &url);
    ingest.saves_more("hall");
    let before = call(&ingest, "hall");
    assert!(before["width"].as_u64() < Some(768));

    let _smaller = camera("color=gray:s=384x192:r=5", &first_url);
    eventually("cores come free", || call(&ingest, "first")["width"] == 384);
    // A connection that finds the last one far behind would begin a take of its own.
    drop(second);
    eventually("all is played", || call(&ingest, "hall")["state"] == "reconnecting");
    let _again = camera(PATTERN, &url);
    eventually("it is back", || call(&ingest, "hall")["state"] == "live");
    assert_eq!(call(&ingest, "hall")["reconnects"], 1);
    publishes_more(&ingest, "hall");
    let after = call(&ingest, "hall");
    assert_eq!((&after["width"], &after["cores"]), (&before["width"], &before["cores"]));

    let take = || {
        let status: Value =
            serde_json::from_str(&cluster.relays.get(0, "/status").unwrap()).unwrap();
        status["calls"][1]["take"].as_u64().unwrap()
    };
    let first_take = take();
    let _takeover = camera(PATTERN, &url);
    eventually("it has taken over", || call(&ingest, "hall")["reconnects"] == 2);
    publishes_more(&ingest, "hall");
    let last = call(&ingest, "hall");
    let is_unchanged = |field: &str| last[field] == after[field];
    eventually("only a new take has another width", || {
        is_unchanged("width") && is_unchanged("cores") || take() != first_take
    });
}
