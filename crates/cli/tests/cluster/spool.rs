//! Frames that wait in a real spool, through outages, stops and crashes.

use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{fs, io, thread};

use panorelay_node::keys::Keys;
use panorelay_node::local::{LocalCluster, Plan};
use panorelay_proto::access::Right;
use rustix::process::Signal;
use tempfile::TempDir;

use crate::cameras::{ffmpeg, recorded_shades, shaded};
use crate::ingest::{Cluster, camera};
use crate::live_call::{PROGRAM, Process, eventually};

const SYNTHETIC: &str = "--record --synthetic still --top-mbps 1";
/// Each picture is eight shades lighter than the last, so that none can be missed.
const RAMP: &str = "'20+8*mod(N\\,25)'";

/// A camera's machine, with the spool where it is by default.
struct Machine {
    state: TempDir,
    relay: String,
    token: String,
}

impl Machine {
    fn new(relays: &LocalCluster) -> Self {
        let (relay, token) = (
            relays.entries()[0].to_string(),
            relays.token(&[Right::Publish, Right::Administer]).unwrap(),
        );
        Self { state: TempDir::new().unwrap(), relay, token }
    }

    fn run(&self, arguments: &str) -> Process {
        let mut command = Command::new(PROGRAM);
        command.env("STATE_DIRECTORY", self.state.path()).stderr(Stdio::piped());
        command.env("PANORELAY_RELAY", &self.relay).env("PANORELAY_TOKEN", &self.token);
        Process::spawn(&mut command, arguments)
    }

    fn publish(&self, arguments: &str) -> Process {
        self.run(&format!("publish --call hall {arguments}"))
    }

    /// A synthetic camera, once it has saved a frame.
    fn record(&self, more: &str) -> Process {
        let mut camera = self.publish(format!("{SYNTHETIC} {more}").trim());
        says(&mut camera, "Recording");
        camera
    }

    fn is_spool_empty(&self) -> bool {
        is_empty(&self.state.path().join("spool"))
    }
}

pub fn is_empty(spool: &Path) -> bool {
    fs::read_dir(spool).unwrap().next().is_none()
}

/// The next line with these words.
fn says(process: &mut Process, words: &str) -> String {
    std::iter::repeat_with(|| process.line()).find(|line| line.contains(words)).unwrap()
}

/// The number before the first "frames" of a line.
fn frames_in(line: &str) -> usize {
    line.split_once(" frames").unwrap().0.rsplit(' ').next().unwrap().parse().unwrap()
}

/// Waits for a command to end with this status, and returns its warnings and errors.
#[track_caller]
fn exits(mut process: Process, status: i32) -> String {
    let said = io::read_to_string(process.child.stderr.take().unwrap()).unwrap();
    assert_eq!(process.child.wait().unwrap().code(), Some(status), "{said}");
    said
}

/// How many pictures of the ramp begin a recording, with none missing. An ingest may repeat one.
fn ramp_length(shades: &[u8]) -> usize {
    let mut length = 0;
    for &shade in shades {
        let is_near = |picture: usize| usize::from(shade).abs_diff(20 + 8 * (picture % 25)) < 4;
        match is_near(length) {
            true => length += 1,
            false if is_near(length.saturating_sub(1)) => {}
            false => break,
        }
    }
    length
}

fn set_paused(relays: &mut LocalCluster, is_paused: bool) {
    let change = if is_paused { LocalCluster::pause } else { LocalCluster::resume };
    (0..2).for_each(|relay| change(relays, relay).unwrap());
}

#[test]
fn a_publish_that_is_cut_off_and_killed_meanwhile_has_all_that_it_captured_saved_by_the_next() {
    let mut cluster = Cluster::start(2);
    let machine = Machine::new(&cluster.relays);
    let [long, short] = [("long", RAMP, 300), ("short", "235", 3)].map(|(name, luma, seconds)| {
        let path = machine.state.path().join(name).with_extension("mp4");
        ffmpeg(&format!(
            "-f lavfi -i {} -t {seconds} -preset ultrafast -qp 0 {}",
            shaded(luma),
            path.display()
        ));
        format!("--record --keep-size {}", path.display())
    });
    let mut first = machine.publish(&long);
    says(&mut first, "Recording");
    (0..2).for_each(|relay| cluster.relays.kill(relay).unwrap());
    let captured = frames_in(&says(&mut first, "in the spool"));
    says(&mut first, "in the spool");
    drop(first);

    let mut second = machine.publish(&short);
    says(&mut second, "Waiting for relays");
    (0..2).for_each(|relay| cluster.relays.restart(relay).unwrap());
    exits(second, 0);
    assert!(machine.is_spool_empty());
    let shades = recorded_shades(&cluster, "hall");
    assert!(ramp_length(&shades) >= captured, "{captured}: {shades:?}");
    assert!(shades.iter().filter(|&&shade| shade > 230).count() >= 30, "{shades:?}");
}

#[test]
fn an_export_names_the_talk_that_is_lost_after_a_crash_and_none_after_a_clean_end() {
    let plan = |it| Plan { arguments: vec!["--set=catalog.seal_after=1000ms".into()], ..it };
    let folder = TempDir::new().unwrap();
    let sealing = LocalCluster::start(plan(Plan::new(PROGRAM.into(), folder.path().into(), 2)));
    let (sealing, [saving, clean]) = (sealing.unwrap(), [(); 2].map(|()| Cluster::start(2)));
    let [sealing, saving, clean] = [&sealing, &saving.relays, &clean.relays].map(Machine::new);
    let clip = folder.path().join("clip.mp4");
    ffmpeg(&format!("-f lavfi -i {} -t 300 -preset ultrafast {}", shaded(RAMP), clip.display()));
    let record = |machine: &Machine| {
        let mut camera = machine.publish(&format!("--record --keep-size {}", clip.display()));
        says(&mut camera, "Recording");
        camera
    };
    let names_loss = |machine: &Machine| {
        let out = machine.state.path().join("hall.mp4");
        let said = exits(machine.run(&format!("recording export hall --out {}", out.display())), 0);
        fs::remove_file(out).unwrap();
        said.contains("before the mark \"Recording\" fell, is lost")
    };
    drop(record(&sealing));
    eventually("relays end the take", || names_loss(&sealing));

    drop(record(&saving));
    exits(saving.publish("--spool-only"), 0);
    assert!(names_loss(&saving));

    let stopped = record(&clean);
    stopped.signal(Signal::INT);
    exits(stopped, 0);
    assert!(!names_loss(&clean));
}

#[test]
fn a_publish_that_ends_in_an_outage_waits_and_then_leaves_its_frames_to_one_whose_token_has_expired()
 {
    let mut cluster = Cluster::start(2);
    let keys = Keys::load(&cluster.relays.plan().keys_file().unwrap()).unwrap();
    let mut patient = Machine::new(&cluster.relays);
    let mut waiting = patient.run(&format!("publish --call yard {SYNTHETIC}"));
    says(&mut waiting, "Recording");
    let life = Duration::from_secs(15);
    patient.token = keys.issue(None, &[Right::Publish], life);
    let (machine, mut leaving) = (&patient, patient.record("--save-timeout-s 2"));
    set_paused(&mut cluster.relays, true);
    says(&mut leaving, "in the spool");
    [&waiting, &leaving].iter().for_each(|camera| camera.signal(Signal::TERM));
    let captured = frames_in(&says(&mut leaving, "Ended after"));
    let said = exits(leaving, 4);
    assert!(said.contains("wait in the spool") && !said.contains("lost"), "{said}");
    thread::sleep(life);
    let both = [(); 2].map(|()| machine.publish("--spool-only"));
    set_paused(&mut cluster.relays, false);
    exits(waiting, 0);
    both.into_iter().for_each(|publish| _ = exits(publish, 0));
    assert!(machine.is_spool_empty());
    assert_eq!(frames_in(&says(&mut cluster.run("recording verify hall"), " frames")), captured);
    assert!(exits(machine.publish(SYNTHETIC), 1).contains("expired"));
    assert!(machine.is_spool_empty(), "a take that is refused at once is not kept");
}

#[test]
fn saving_only_the_spool_does_not_succeed_while_frames_wait_there_for_another_cluster() {
    let (mut own, other) = (Cluster::start(2), Cluster::start(2));
    let machine = Machine::new(&own.relays);
    let mut camera = machine.record("--save-timeout-s 1");
    set_paused(&mut own.relays, true);
    says(&mut camera, "in the spool");
    camera.signal(Signal::TERM);
    exits(camera, 4);

    let moved = Machine { state: machine.state, ..Machine::new(&other.relays) };
    assert!(exits(moved.publish("--spool-only"), 4).contains("were left alone in"));
    set_paused(&mut own.relays, false);
    let back = Machine { state: moved.state, ..Machine::new(&own.relays) };
    exits(back.publish("--spool-only"), 0);
    assert!(back.is_spool_empty());
}

#[test]
fn a_crashs_backlog_is_not_saved_to_another_cluster_at_the_same_addresses() {
    let mut cluster = Cluster::start(2);
    let (machine, relays) = (Machine::new(&cluster.relays), &mut cluster.relays);
    let clip = ffmpeg(&format!(
        "-f lavfi -i {} -t 20 -c:v libx264 -preset ultrafast -g 10 -f flv -",
        shaded(RAMP)
    ));
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let input = format!("tcp://{} --record --keep-size", listener.local_addr().unwrap());
    thread::spawn(move || io::Write::write_all(&mut listener.accept()?.0, &clip));
    let camera = machine.publish(&input);
    let read = |name| {
        let folders = fs::read_dir(machine.state.path().join("spool/hall")).ok()?;
        folders.flatten().find_map(|it| fs::read_to_string(it.path().join(name)).ok())
    };
    eventually("the stream's log and its take know their cluster", || {
        read("cluster.json")
            .and(read("take.json"))
            .is_some_and(|it| !it.contains(r#""cluster":[]"#))
    });
    drop(camera);

    (0..2).for_each(|relay| relays.kill(relay).unwrap());
    relays.stop_catalog();
    let folders =
        (0..2).map(|relay| relays.plan().recordings(relay)).chain(relays.plan().catalog());
    folders.for_each(|folder| fs::remove_dir_all(folder).unwrap());
    relays.start_catalog().unwrap();
    (0..2).for_each(|relay| relays.restart(relay).unwrap());
    assert!(exits(machine.publish("--spool-only"), 4).contains("were left alone in"));
    assert!((0..2).all(|relay| relays.status(relay).unwrap().recorder.synced_bytes == 0));
}

#[test]
fn a_publish_that_is_stopped_on_full_disks_saves_every_frame_once_they_have_room() {
    let folder = TempDir::new().unwrap();
    let (plan, arguments) =
        (Plan::new(PROGRAM.into(), folder.path().into(), 2), ["--recordings-gb", "0.02"]);
    let plan =
        Plan { threads: 1, keyed: true, arguments: arguments.map(Into::into).into(), ..plan };
    let relays = LocalCluster::start(plan).unwrap();
    let (machine, other) = (Machine::new(&relays), Machine::new(&relays));
    let mut filler = other.run("publish --call filler --record=top --synthetic walk --top-mbps 20");
    let mut said = io::BufRead::lines(io::BufReader::new(filler.child.stderr.take().unwrap()));
    assert!(said.any(|line| line.unwrap().contains("the disk is full")));
    drop(filler);

    let mut camera = machine.publish(SYNTHETIC);
    says(&mut camera, "in the spool");
    camera.signal(Signal::INT);
    thread::sleep(Duration::from_secs(12));
    exits(other.run("recording delete filler"), 0);
    let captured = frames_in(&says(&mut camera, "Ended after"));
    assert!(exits(camera, 0).contains("the disk is full"));
    assert_eq!(frames_in(&says(&mut other.run("recording verify hall"), " frames")), captured);
}

#[test]
fn frames_that_fit_neither_the_spool_nor_memory_are_named_and_all_others_are_saved() {
    let mut cluster = Cluster::start(2);
    let machine = Machine::new(&cluster.relays);
    let mut camera = machine.record("--spool-gb 0.001 --set camera.memory_bytes=1500000");
    set_paused(&mut cluster.relays, true);
    while frames_in(&says(&mut camera, "frames at")) < 500 {}
    set_paused(&mut cluster.relays, false);
    camera.signal(Signal::TERM);
    let captured = frames_in(&says(&mut camera, "Ended after"));
    let said = exits(camera, 1);
    assert!(said.contains("is full") && said.contains("are lost unsaved"), "{said}");
    let saved = frames_in(&says(&mut cluster.run("recording verify hall"), " frames"));
    assert_eq!(saved + frames_in(said.lines().last().unwrap()), captured, "{said}");
}

#[test]
fn a_publish_that_ends_without_the_catalog_says_so_unless_that_returns_in_time() {
    let mut cluster = Cluster::start(2);
    let machine = Machine::new(&cluster.relays);
    let mut waiting = machine.run(&format!("publish --call yard {SYNTHETIC}"));
    says(&mut waiting, "Recording");
    let mut leaving = machine.record("--save-timeout-s 8");
    cluster.relays.stop_catalog();
    says(&mut leaving, "frames at");
    [&waiting, &leaving].iter().for_each(|camera| camera.signal(Signal::TERM));
    let captured = frames_in(&says(&mut leaving, "Ended after"));
    assert!(exits(leaving, 3).contains("on two relays' disks"));
    cluster.relays.start_catalog().unwrap();
    assert!(exits(waiting, 0).contains("the catalog does not answer"));
    exits(machine.publish("--spool-only"), 0);
    assert_eq!(frames_in(&says(&mut cluster.run("recording verify hall"), " frames")), captured);
}

#[test]
fn an_ingest_that_was_killed_in_an_outage_saves_its_spool_without_the_cameras() {
    let (mut cluster, spool) = (Cluster::start(2), TempDir::new().unwrap());
    let flags = format!("--cores 2 --spool {}", spool.path().display());
    let ingest = cluster.ingest(&flags);
    let calls = ["rtmp", "srt"];
    let cameras = calls.map(|call| {
        camera(&format!("{} -qp 0", shaded(RAMP)), &ingest.url(call, &cluster.key(call)))
    });
    calls.iter().for_each(|call| _ = ingest.saves_more(call));
    set_paused(&mut cluster.relays, true);
    let captured = calls.map(|call| {
        let count = |what: &str| ingest.status()["calls"][call][what].as_u64().unwrap() as usize;
        eventually("frames are spooled", || count("spooled") > 50);
        count("saved") + count("spooled")
    });
    drop((ingest, cameras));

    let _again = cluster.ingest(&flags);
    set_paused(&mut cluster.relays, false);
    eventually("the spool is saved", || is_empty(spool.path()));
    for (call, captured) in calls.into_iter().zip(captured) {
        let mut shades = recorded_shades(&cluster, call);
        assert!(shades.len() >= captured, "{captured}: {shades:?}");
        shades.dedup_by(|next, last| next.abs_diff(*last) < 4);
        assert_eq!(ramp_length(&shades), shades.len(), "{shades:?}");
    }
}

#[test]
fn a_spool_knows_its_cluster_after_a_rebuild_although_every_disk_is_new() {
    let mut cluster = Cluster::start(3);
    let (machine, relays) = (Machine::new(&cluster.relays), &mut cluster.relays);
    let mut camera = machine.record("--save-timeout-s 1");
    (0..3).for_each(|relay| relays.kill(relay).unwrap());
    says(&mut camera, "in the spool");
    camera.signal(Signal::TERM);
    exits(camera, 4);
    for relay in 0..3 {
        fs::remove_dir_all(relays.plan().recordings(relay)).unwrap();
        relays.restart(relay).unwrap();
    }
    let catalog = relays.plan().catalog().unwrap();
    exits(machine.run(&format!("catalog rebuild --catalog {}", catalog.display())), 0);
    says(&mut machine.publish("--spool-only"), "frames of earlier takes");
}
