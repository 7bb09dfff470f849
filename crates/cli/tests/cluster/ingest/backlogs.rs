//! What a camera has sent and no take has yet, through kills, stops and long silences.

use std::io::Write;
use std::net::TcpListener;
use std::process::{Command, Stdio};
use std::{fs, thread};

use panorelay_node::local;
use panorelay_proto::access::Right;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use super::{Cluster, Ingest, camera, gated_path};
use crate::cameras::{children, ffmpeg, recorded_shades, shaded, shades_of};
use crate::live_call::{Process, eventually};

const FRAMES: usize = 200;

/// Twenty seconds, in which the shade rises by one with each frame.
fn ramp() -> String {
    format!("{},trim=end_frame={FRAMES}", shaded("30+N"))
}

/// Sends the whole ramp at once.
fn send(target: &str) -> Vec<u8> {
    ffmpeg(&format!(
        "-f lavfi -i {} -c:v libx264 -preset ultrafast -qp 0 -g 10 -f flv {target}",
        ramp()
    ))
}

#[track_caller]
fn has_the_ramp(cluster: &Cluster) {
    let shades = recorded_shades(cluster, "hall");
    let is_in_place =
        |(frame, &shade): (usize, &u8)| (frame + 25..=frame + 35).contains(&usize::from(shade));
    let is_whole = shades.len() == FRAMES;
    assert!(is_whole && shades.iter().enumerate().all(is_in_place), "{shades:?}");
}

fn ingest(cluster: &Cluster, spool: &TempDir, more: &str) -> Ingest {
    cluster.ingest(&format!("--cores 2 --drain-s 0.1 --spool {}{more}", spool.path().display()))
}

fn publish(cluster: &Cluster, spool: &TempDir, input: &str) -> Process {
    let (token, spool) = (cluster.relays.token(&[Right::Publish]).unwrap(), spool.path().display());
    cluster.run(&format!("publish {input} --call hall --token {token} --spool {spool}"))
}

/// A publisher that has been sent the whole ramp at once, and has played a few seconds of it.
fn publisher_with_a_backlog(cluster: &Cluster, spool: &TempDir) -> Process {
    publisher_of(cluster, spool, send("-"))
}

fn publisher_of(cluster: &Cluster, spool: &TempDir, clip: Vec<u8>) -> Process {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let input = format!("tcp://{} --record --keep-size", listener.local_addr().unwrap());
    thread::spawn(move || listener.accept()?.0.write_all(&clip));
    let mut publisher = publish(cluster, spool, &input);
    while !publisher.line().contains(" saved") {}
    publisher
}

fn is_empty(spool: &TempDir) -> bool {
    fs::read_dir(spool).unwrap().next().is_none()
}

#[test]
fn an_ingest_that_is_killed_with_a_backlog_records_it_after_its_restart() {
    let (cluster, spool) = (Cluster::start(2), TempDir::new().unwrap());
    let killed = ingest(&cluster, &spool, "");
    send(&killed.url("rtmp", &cluster.key("hall")));
    killed.saves_more("hall");
    drop(killed);
    let _restarted = ingest(&cluster, &spool, "");
    eventually("the spool is saved", || is_empty(&spool));
    has_the_ramp(&cluster);
}

#[test]
fn an_ingest_that_is_killed_in_the_last_second_of_a_stream_records_that_after_its_restart() {
    let (cluster, spool) = (Cluster::start(2), TempDir::new().unwrap());
    let killed = ingest(&cluster, &spool, "");
    send(&killed.url("rtmp", &cluster.key("hall")));
    let frames = || killed.status()["calls"]["hall"]["frames"].as_u64().unwrap_or(0);
    eventually("the stream is nearly over", || frames() as usize > FRAMES - 14);
    drop(killed);
    let _restarted = ingest(&cluster, &spool, "");
    eventually("the spool is saved", || is_empty(&spool));
    has_the_ramp(&cluster);
}

#[test]
fn an_ingest_whose_camera_connects_to_another_records_the_last_second_of_its_open_connection() {
    let (cluster, spools) = (Cluster::start(2), [(); 2].map(|()| TempDir::new().unwrap()));
    let ([old, new], key) =
        (spools.each_ref().map(|it| ingest(&cluster, it, "")), cluster.key("hall"));
    let arguments =
        format!("-v error -i - -c copy -flush_packets 1 -f flv {}", old.url("rtmp", &key));
    let mut ffmpeg = Command::new("ffmpeg");
    let mut stale =
        local::Process(ffmpeg.args(arguments.split(' ')).stdin(Stdio::piped()).spawn().unwrap());
    stale.0.stdin.as_mut().unwrap().write_all(&send("-")).unwrap();
    let frames = || old.status()["calls"]["hall"]["frames"].as_u64().unwrap_or(0);
    eventually("the backlog is short", || frames() as usize > FRAMES - 20);
    old.process.signal(Signal::STOP);
    let _pushing = camera(&shaded("16"), &new.url("rtmp", &key));
    new.saves_more("hall");
    old.process.signal(Signal::CONT);
    eventually("the old one lets go", || old.status()["calls"]["hall"]["state"] == "ended");
    let call = &old.status()["calls"]["hall"];
    assert!(call["saved"] == FRAMES && call["problem"].to_string().contains("newer"), "{call}");
    new.saves_more("hall");
}

#[test]
fn a_backlog_that_does_not_fit_the_spool_is_named_as_a_problem() {
    let (cluster, spool) = (Cluster::start(2), TempDir::new().unwrap());
    let ingest = ingest(&cluster, &spool, " --spool-gb 0.005");
    let url = ingest.url("rtmp", &cluster.key("hall"));
    let noisy = format!("{},noise=alls=100:allf=t", ramp());
    ffmpeg(&format!(
        "-f lavfi -i {noisy} -c:v libx264 -preset ultrafast -b:v 8M -g 10 -f flv {url}"
    ));
    ingest.finds_problem("hall", "a crash would lose input that is not encoded yet");
    ingest.saves_more("hall");
    ingest.finds_problem("hall", "(--spool-gb)");
}

#[test]
fn a_publish_that_is_killed_with_a_backlog_has_it_recorded_by_the_next() {
    let (cluster, spool) = (Cluster::start(2), TempDir::new().unwrap());
    drop(publisher_with_a_backlog(&cluster, &spool));
    assert!(publish(&cluster, &spool, "--spool-only").succeeds() && is_empty(&spool));
    has_the_ramp(&cluster);
}

#[test]
fn a_publish_that_is_stopped_with_a_backlog_records_it_first() {
    let (cluster, spool) = (Cluster::start(2), TempDir::new().unwrap());
    let mut publisher = publisher_with_a_backlog(&cluster, &spool);
    publisher.signal(Signal::TERM);
    assert!(publisher.succeeds() && is_empty(&spool));
    has_the_ramp(&cluster);
}

#[test]
fn a_camera_that_is_silent_until_its_call_has_ended_can_still_send_what_it_has_held_back() {
    let (cluster, spool) = (Cluster::start(2), TempDir::new().unwrap());
    let ingest = ingest(&cluster, &spool, " --set ingest.reconnect_timeout=5000ms");
    let mut pushing = camera(&ramp(), &ingest.url("rtmp", &cluster.key("hall")));
    let has_ended = || ingest.status()["calls"]["hall"]["state"] == "ended";
    ingest.saves_more("hall");
    kill_process(Pid::from_child(&pushing.0), Signal::STOP).unwrap();
    eventually("the call ends", has_ended);
    assert_eq!(ingest.status()["calls"]["hall"]["cores"], 0.0);
    kill_process(Pid::from_child(&pushing.0), Signal::CONT).unwrap();
    eventually("the call begins again", || !has_ended());
    eventually("the camera has sent all", || !pushing.is_running());
    eventually("the call ends again", has_ended);
    has_the_ramp(&cluster);
}

#[test]
fn a_drain_saves_what_the_spool_has_of_calls_that_are_not_running() {
    let (cluster, spool) = (Cluster::start(2), TempDir::new().unwrap());
    drop(publisher_with_a_backlog(&cluster, &spool));
    let mut drained = ingest(&cluster, &spool, "");
    drained.process.signal(Signal::TERM);
    assert!(drained.process.succeeds() && is_empty(&spool));
    has_the_ramp(&cluster);
}

#[test]
fn a_publish_of_a_pipe_that_is_killed_has_what_it_had_read_recorded_by_the_next() {
    has_the_ramp(&after_a_kill_with_a_pipe_of(send("-"), |_| true));
}

#[test]
fn so_has_one_of_a_pipe_of_matroska() {
    has_the_ramp(&after_a_kill_with_a_pipe_of(send("-f matroska -"), |line| {
        !line.contains(" 0 saved")
    }));
}

#[test]
fn and_one_of_a_codec_that_no_camera_pushes() {
    has_the_ramp(&after_a_kill_with_a_pipe_of(send("-c:v mjpeg -q:v 1 -f nut -"), |_| true));
}

/// A cluster whose publisher has read a whole clip from a pipe, was killed, and has had its spool saved.
fn after_a_kill_with_a_pipe_of(clip: Vec<u8>, is_due: fn(&str) -> bool) -> Cluster {
    let (cluster, [spool, folder]) = (Cluster::start(2), [(); 2].map(|()| TempDir::new().unwrap()));
    let pipe = folder.path().join("pipe");
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let mut killed = publish(&cluster, &spool, &format!("{} --record --keep-size", pipe.display()));
    fs::write(pipe, clip).unwrap();
    let has_saved = |line: String| line.contains(" saved") && is_due(&line);
    while !has_saved(killed.line()) {}
    drop(killed);
    assert!(publish(&cluster, &spool, "--spool-only").succeeds() && is_empty(&spool));
    cluster
}

#[test]
fn a_backlog_is_recorded_although_its_key_is_withdrawn() {
    let (cluster, spool) = (Cluster::start(2), TempDir::new().unwrap());
    let ingest = ingest(&cluster, &spool, "");
    let key = cluster.key("hall");
    send(&ingest.url("rtmp", &key));
    ingest.saves_more("hall");
    let keys = cluster.relays.plan().keys_file().unwrap();
    writeln!(fs::File::options().append(true).open(keys).unwrap(), "\nrevoked {key}").unwrap();
    ingest.finds_problem("hall", "withdrawn");
    eventually("all is saved", || ingest.status()["calls"]["hall"]["saved"] == FRAMES);
}

#[test]
fn a_connection_that_has_died_before_it_went_live_does_not_put_out_a_newer_one() {
    let (cluster, spools) = (Cluster::start(2), [(); 2].map(|()| TempDir::new().unwrap()));
    let ([old, new], key) =
        (spools.each_ref().map(|it| ingest(&cluster, it, "")), cluster.key("hall"));
    let arguments = format!(
        "-v error -f data -i - -map 0 -c copy -flush_packets 1 -f data {}",
        old.url("rtmp", &key)
    );
    let mut dead = local::Process(
        Command::new("ffmpeg").args(arguments.split(' ')).stdin(Stdio::piped()).spawn().unwrap(),
    );
    let start =
        ffmpeg(&format!("-f lavfi -i {} -frames 4 -c:v libx264 -bf 0 -f flv -", super::PATTERN));
    dead.0.stdin.as_mut().unwrap().write_all(&start).unwrap();
    eventually("it connects", || old.status()["calls"]["hall"]["state"] == "starting");
    let mut pushing = camera(&shaded("16"), &new.url("rtmp", &key));
    new.saves_more("hall");
    drop(dead);
    let call = || old.status()["calls"]["hall"].clone();
    eventually("the old one lets go", || call()["state"] == "ended");
    assert!(call()["saved"].as_u64() > Some(0), "{}", call());
    new.saves_more("hall");
    assert!(pushing.is_running());
}

#[test]
fn a_backlog_whose_frames_do_not_fit_the_spool_is_recorded_in_parts() {
    let (cluster, spool) = (Cluster::start(2), TempDir::new().unwrap());
    drop(publisher_of(&cluster, &spool, send("-vf noise=alls=20:allf=t,scale=960:480 -qp 28 -")));
    let _ingest = ingest(&cluster, &spool, " --spool-gb 0.001");
    eventually("the spool is saved", || is_empty(&spool));
    has_the_ramp(&cluster);
    let verified = cluster.command().args(["recording", "verify", "hall"]).output().unwrap();
    assert!(String::from_utf8(verified.stdout).unwrap().matches("hall take ").count() > 2);
}

#[test]
fn a_recorded_publish_whose_decoder_loses_pictures_fails() {
    let (cluster, spool) = (Cluster::start(2), TempDir::new().unwrap());
    let (mut clip, file) = (send("-t 4 -"), tempfile::NamedTempFile::new().unwrap());
    let is_predicted = |at: &usize| clip[*at..].starts_with(&[0, 0, 0, 0x27, 1, 0, 0, 0]);
    for at in Vec::from_iter((0..clip.len()).filter(is_predicted).skip(12).take(3)) {
        // Its slice is now longer than its tag.
        clip[at + 8] = 0x7f;
    }
    fs::write(&file, clip).unwrap();
    let mut publisher = publish(&cluster, &spool, &format!("{} --record", file.path().display()));
    while !publisher.line().contains("could not be decoded") {}
    assert!(!publisher.succeeds());
}

/// One whose decoders wait for the file `open` in `parts`, so that all connections can come before one is played.
fn gated_ingest(cluster: &Cluster, spool: &TempDir, parts: &TempDir) -> Ingest {
    cluster.ingest_by(
        cluster.command().env("PATH", gated_path(parts.path())),
        &format!(
            "--cores 2 --set ingest.reconnect_timeout=5000ms --spool {}",
            spool.path().display()
        ),
    )
}

#[test]
fn connections_for_which_there_is_no_room_to_wait_are_recorded_in_their_place() {
    let (cluster, [spool, parts]) = (Cluster::start(2), [(); 2].map(|()| TempDir::new().unwrap()));
    let ingest = gated_ingest(&cluster, &spool, &parts);
    let url = ingest.url("rtmp", &cluster.key("hall"));
    let urls = url.replace("/live/", "/live%d/");
    send(&format!("-map 0 -g 8 -f segment -segment_format flv -segment_time 0.1 {urls}"));
    eventually("all have come", || ingest.status()["calls"]["hall"]["reconnects"] == 24);
    fs::write(parts.path().join("open"), "").unwrap();
    eventually("the spool is saved", || is_empty(&spool));
    assert_eq!(ingest.status()["calls"]["hall"]["dropped"], 0);
    has_the_ramp(&cluster);
}

#[test]
fn a_drain_that_has_failed_for_one_call_still_saves_the_others() {
    let (cluster, spool) = (Cluster::start(2), TempDir::new().unwrap());
    drop(publisher_with_a_backlog(&cluster, &spool));
    let hidden = TempDir::new().unwrap();
    fs::rename(spool.path().join("hall"), hidden.path().join("hall")).unwrap();
    let mut drained = cluster.ingest(&format!(
        "--cores 2 --set ingest.reconnect_timeout=5000ms --spool {}",
        spool.path().display()
    ));
    let pushing = camera(super::PATTERN, &drained.url("rtmp", &cluster.key("yard")));
    drained.saves_more("yard");
    drained.process.signal(Signal::TERM);
    eventually("it drains", || drained.get("/ready").is_err());
    fs::create_dir_all(spool.path().join("attic/0.stream")).unwrap();
    fs::write(spool.path().join("attic/0.stream/stream.json"), "damaged").unwrap();
    fs::rename(hidden.path().join("hall"), spool.path().join("hall")).unwrap();
    drop(pushing);
    assert!(!drained.process.succeeds());
    has_the_ramp(&cluster);
}

#[test]
fn what_a_dead_decoder_has_left_is_recorded_before_the_next_connection() {
    let (cluster, spool) = (Cluster::start(2), TempDir::new().unwrap());
    let ingest = ingest(&cluster, &spool, " --set ingest.reconnect_timeout=15000ms");
    let url = ingest.url("rtmp", &cluster.key("hall"));
    send(&format!("-frames 170 {url}"));
    eventually("it is live", || ingest.status()["calls"]["hall"]["state"] == "live");
    kill_process(children(ingest.process.child.id())[0], Signal::KILL).unwrap();
    send(&format!("-ss 17 {url}"));
    eventually("the spool is saved", || is_empty(&spool));
    assert_eq!(ingest.status()["calls"]["hall"]["dropped"], 0);
    has_the_ramp(&cluster);
}

#[test]
fn a_backlog_whose_decoder_dies_is_recorded_while_its_camera_goes_on() {
    const BACKLOG: usize = 450;
    let (cluster, [spool, folder]) = (Cluster::start(2), [(); 2].map(|()| TempDir::new().unwrap()));
    let [log, movie] = ["log", "call.mp4"].map(|it| folder.path().join(it).display().to_string());
    let ingest = cluster.ingest_by(
        cluster.command().stderr(fs::File::create(&log).unwrap()),
        &format!("--cores 2 --spool {}", spool.path().display()),
    );
    let pace = format!("setpts=max(N-{BACKLOG}\\,0)/10/TB,realtime,setpts=N/10/TB");
    let arguments = format!(
        "-v error -nostdin -f lavfi -i {} -vf {pace} -c:v libx264 -preset ultrafast \
         -tune zerolatency -qp 0 -g 10 -f flv {}",
        shaded(&format!("30+N-{FRAMES}*floor(N/{FRAMES})")),
        ingest.url("rtmp", &cluster.key("hall"))
    );
    let _pushing =
        local::Process(Command::new("ffmpeg").args(arguments.split(' ')).spawn().unwrap());
    let takes = || fs::read_to_string(&log).unwrap().matches("Publishing take").count();
    eventually("it is live", || takes() > 0);
    let started = |pid: &Pid| {
        let stat = fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_nonzero())).ok();
        stat.and_then(|it| it.split(' ').nth(21)?.parse().ok()).unwrap_or(u64::MAX)
    };
    let decoder = children(ingest.process.child.id()).into_iter().min_by_key(started).unwrap();
    eventually("viewers jump ahead", || takes() > 1);
    kill_process(decoder, Signal::KILL).unwrap();
    eventually("the backlog is recorded", || {
        thread::sleep(std::time::Duration::from_secs(2));
        _ = fs::remove_file(&movie);
        let arguments = ["recording", "export", "hall", "--out", &movie];
        let export = cluster.command().args(arguments).output().unwrap();
        let has_gap = String::from_utf8_lossy(&export.stderr).contains("the gap");
        export.status.success() && !has_gap && shades_of(&movie).len() > BACKLOG
    });
    let shades = shades_of(&movie);
    let is_in_place = |(frame, &shade): (usize, &u8)| {
        let place = frame % FRAMES;
        // The shade falls back within a group of pictures, and takes a few to settle.
        place < 10 || (place + 25..=place + 35).contains(&usize::from(shade))
    };
    assert!(shades.iter().enumerate().all(is_in_place), "{shades:?}");
    assert_eq!(ingest.status()["calls"]["hall"]["dropped"], 0);
}

/// Deletes the call's recording while the process that makes it is paused.
fn delete_behind(cluster: &Cluster, process: &Process) {
    let token = cluster.relays.token(&[Right::Administer]).unwrap();
    let delete = || cluster.run(&format!("recording delete hall --token {token}")).succeeds();
    process.signal(Signal::STOP);
    assert!(delete());
    process.signal(Signal::CONT);
}

#[test]
fn a_backlog_goes_with_its_deleted_recording() {
    let (cluster, spool) = (Cluster::start(2), TempDir::new().unwrap());
    let mut publisher = publisher_with_a_backlog(&cluster, &spool);
    let token = cluster.relays.token(&[Right::Administer]).unwrap();
    let run =
        |command| cluster.run(&format!("recording {command} hall --token {token}")).succeeds();
    delete_behind(&cluster, &publisher);
    eventually("the publisher ends", || publisher.child.try_wait().unwrap().is_some());
    assert!(!run("verify") && is_empty(&spool));
}

#[test]
fn so_does_what_later_connections_had_brought() {
    let (cluster, [spool, parts]) = (Cluster::start(2), [(); 2].map(|()| TempDir::new().unwrap()));
    let ingest = gated_ingest(&cluster, &spool, &parts);
    let url = ingest.url("rtmp", &cluster.key("hall")).replace("/live/", "/live%d/");
    let encoding = "-map 0 -c:v libx264 -preset ultrafast -g 8 -f segment -segment_format flv";
    ffmpeg(&format!("-f lavfi -i {} -t 12 {encoding} -segment_time 0.1 {url}", shaded("200")));
    eventually("all have come", || ingest.status()["calls"]["hall"]["reconnects"] == 14);
    fs::write(parts.path().join("open"), "").unwrap();
    ingest.saves_more("hall");
    let token = cluster.relays.token(&[Right::Administer]).unwrap();
    let run =
        |command| cluster.run(&format!("recording {command} hall --token {token}")).succeeds();
    delete_behind(&cluster, &ingest.process);
    eventually("the call ends", || ingest.status()["calls"]["hall"]["state"] == "ended");
    eventually("the spool is empty", || is_empty(&spool));
    assert!(!run("verify"));
}

#[test]
#[should_panic(expected = "the picture stands")]
fn known_issue_the_picture_stands_while_the_decoder_of_a_jump_opens() {
    let (cluster, [spool, parts]) = (Cluster::start(2), [(); 2].map(|()| TempDir::new().unwrap()));
    let (ingest, gate) = (gated_ingest(&cluster, &spool, &parts), parts.path().join("open"));
    let url = ingest.url("rtmp", &cluster.key("hall"));
    fs::write(&gate, "").unwrap();
    // With one keyframe, this backlog has nowhere to jump to until the camera connects again.
    ffmpeg(&format!(
        "-f lavfi -i {} -t 200 -c:v libx264 -preset ultrafast -g 9999 -f flv {url}",
        shaded("16")
    ));
    ingest.saves_more("hall");
    fs::remove_file(&gate).unwrap();
    send(&url);
    let frames = || {
        thread::sleep(std::time::Duration::from_secs(4));
        ingest.status()["calls"]["hall"]["frames"].as_u64()
    };
    let (before, after) = (frames(), frames());
    fs::write(&gate, "").unwrap();
    ingest.saves_more("hall");
    assert!(after > before, "the picture stands");
}

#[test]
fn a_pipes_recording_is_not_deleted_while_it_runs_and_its_backlog_goes_with_it_otherwise() {
    let (cluster, [spool, folder]) = (Cluster::start(2), [(); 2].map(|()| TempDir::new().unwrap()));
    let pipe = folder.path().join("pipe");
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let clip = ffmpeg(
        "-f lavfi -i color=s=384x192:r=10 -t 300 -c:v libx264 -preset ultrafast -g 10 -f flv -",
    );
    let mut publisher =
        publish(&cluster, &spool, &format!("{} --record --keep-size", pipe.display()));
    fs::write(pipe, clip).unwrap();
    let token = cluster.relays.token(&[Right::Administer]).unwrap();
    let run =
        |command| cluster.run(&format!("recording {command} hall --token {token}")).succeeds();
    while !publisher.line().contains("Recording") {}
    assert!(!run("delete") && run("verify"));
    delete_behind(&cluster, &publisher);
    assert!(!publisher.succeeds());
    assert!(!run("verify") && is_empty(&spool));
}

#[test]
fn a_live_pipe_goes_on_as_a_new_stream_after_a_deletion() {
    let (cluster, [spool, folder]) = (Cluster::start(2), [(); 2].map(|()| TempDir::new().unwrap()));
    let pipe = folder.path().join("pipe").display().to_string();
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let mut publisher = publish(&cluster, &spool, &format!("{pipe} --record --keep-size"));
    let filming = camera(&shaded("min(30+N\\,235)"), &format!("-y {pipe}"));
    while !publisher.line().contains("Recording") {}
    let token = cluster.relays.token(&[Right::Administer]).unwrap();
    let is_recorded = || cluster.run(&format!("recording verify hall --token {token}")).succeeds();
    eventually("a second is recorded", || {
        is_recorded() && recorded_shades(&cluster, "hall").len() > 10
    });
    delete_behind(&cluster, &publisher);
    let mut has_ended = || publisher.child.try_wait().unwrap().is_some();
    eventually("it ends, or records anew", || has_ended() || is_recorded());
    assert!(!has_ended(), "the live pipe is no longer recorded");
    drop(filming);
    assert!(publisher.succeeds() && is_empty(&spool));
    let shades = recorded_shades(&cluster, "hall");
    assert!(shades[0] > 38 && shades.is_sorted_by(|a, b| a.abs_diff(*b) < 5), "{shades:?}");
}

#[test]
fn a_pipe_that_is_refused_leaves_nothing_in_the_spool() {
    let (cluster, [spool, folder]) = (Cluster::start(2), [(); 2].map(|()| TempDir::new().unwrap()));
    let pipe = folder.path().join("pipe").display().to_string();
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let mut refused = publish(&cluster, &spool, &format!("{pipe} --record"));
    let _filming = camera("color=s=256x128:r=10", &format!("-y {pipe}"));
    assert_eq!(refused.child.wait().unwrap().code(), Some(2));
    assert!(is_empty(&spool));
    assert!(publish(&cluster, &spool, "--width 384 --fps 10 --record --duration-s 1").succeeds());
}

#[test]
fn a_stream_goes_on_as_another_take_when_its_take_alone_has_been_deleted() {
    let (cluster, spool) = (Cluster::start(2), TempDir::new().unwrap());
    let mut publisher = publish(&cluster, &spool, "--width 384 --fps 10 --record");
    let take = publisher.line().split_whitespace().find_map(|it| it.parse::<u64>().ok()).unwrap();
    while !publisher.line().contains("Recording") {}
    let token = cluster.relays.token(&[Right::Administer]).unwrap();
    let run =
        |command: &str| cluster.run(&format!("recording {command} --token {token}")).succeeds();
    publisher.signal(Signal::STOP);
    assert!(run(&format!("delete hall --take {take}")));
    publisher.signal(Signal::CONT);
    eventually("the rest is saved", || run(&format!("verify hall --take {}", take + 1)));
    assert!(publisher.child.try_wait().unwrap().is_none());
}
