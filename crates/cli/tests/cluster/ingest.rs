//! `panorelay ingest` before real relays, with ffmpeg as the camera.

mod backlogs;
mod ends;
pub mod whip;

use std::io::{Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};

use panorelay_ingest::StreamKey;
use panorelay_node::http::Client;
use panorelay_node::local::{self, LocalCluster, Plan};
use panorelay_node::tls::Trust;
use panorelay_proto::access::Right;
use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;

use crate::live_call::{PROGRAM, Process, TIMEOUT, eventually};

/// A small moving pattern, which any machine can tile.
pub const PATTERN: &str = "testsrc2=s=768x384:r=10";

/// ffmpeg, pushing a picture in real time.
pub fn camera(picture: &str, url: &str) -> local::Process {
    let format = if url.starts_with("srt") { "mpegts" } else { "flv" };
    let encoding = "-c:v libx264 -preset ultrafast -tune zerolatency -g 10";
    let arguments =
        format!("-v error -nostdin -re -f lavfi -i {picture} {encoding} -f {format} {url}");
    local::Process(
        Command::new("ffmpeg").args(arguments.split(' ')).stderr(Stdio::piped()).spawn().unwrap(),
    )
}

/// What a camera says when it is turned away.
pub fn complaint(mut camera: local::Process) -> String {
    eventually("the camera is cut off", || !camera.is_running());
    let mut said = String::new();
    camera.0.stderr.take().unwrap().read_to_string(&mut said).unwrap();
    said
}

/// A `PATH` on which a stream is probed only while the file `open` is in this folder.
pub fn gated_path(folder: &std::path::Path) -> String {
    let (gate, stub) = (folder.join("open"), folder.join("ffprobe"));
    let path = std::env::var("PATH").unwrap();
    let wait =
        format!("[ \"$1\" = -version ] || until [ -e {} ]; do sleep 0.1; done", gate.display());
    std::fs::write(&stub, format!("#!/bin/sh\n{wait}\nPATH='{path}' exec ffprobe \"$@\"\n"))
        .unwrap();
    std::fs::set_permissions(&stub, std::os::unix::fs::PermissionsExt::from_mode(0o755)).unwrap();
    format!("{}:{path}", folder.display())
}

pub struct Cluster {
    pub relays: LocalCluster,
    _folder: TempDir,
}

pub struct Ingest {
    pub process: Process,
    ports: Value,
    pub client: Client,
}

impl Cluster {
    pub fn start(relays: usize) -> Self {
        let folder = TempDir::new().unwrap();
        let plan = Plan::new(PROGRAM.into(), folder.path().into(), relays);
        Self {
            relays: LocalCluster::start(Plan { keyed: true, threads: 1, ..plan }).unwrap(),
            _folder: folder,
        }
    }

    pub fn command(&self) -> Command {
        let mut command = Command::new(PROGRAM);
        let token = self.relays.token(&[Right::Watch, Right::Administer]).unwrap();
        command.env("PANORELAY_KEYS", self.relays.plan().keys_file().unwrap());
        command
            .env("PANORELAY_RELAY", self.relays.entries()[0].to_string())
            .env("PANORELAY_TOKEN", token);
        command
    }

    pub fn run(&self, arguments: &str) -> Process {
        Process::spawn(&mut self.command(), arguments)
    }

    pub fn key(&self, call: &str) -> String {
        self.run(&format!("token --stream-key --record --call {call}")).line()
    }

    pub fn ingest(&self, more: &str) -> Ingest {
        self.ingest_by(&mut self.command(), more)
    }

    pub fn ingest_by(&self, command: &mut Command, more: &str) -> Ingest {
        let ports = "--rtmp-port 0 --rtmps-port 0 --srt-port 0 --http-port 0";
        Ingest::of(
            Process::spawn(command, &format!("ingest {ports} --keep-size {more}")),
            &self.relays,
        )
    }
}

impl Ingest {
    pub fn of(mut process: Process, relays: &LocalCluster) -> Self {
        let token = relays.token(&[Right::Monitor]).unwrap();
        let client = Client { trust: Trust::loopback(), token, timeout: TIMEOUT };
        Self { ports: serde_json::from_str(&process.line()).unwrap(), process, client }
    }

    pub fn address(&self, protocol: &str) -> String {
        format!("127.0.0.1:{}", self.ports[protocol])
    }

    pub fn url(&self, protocol: &str, key: &str) -> String {
        let path = if protocol == "srt" { "?streamid=" } else { "/live/" };
        format!("{protocol}://{}{path}{key}", self.address(protocol))
    }

    pub fn get(&self, path: &str) -> std::io::Result<String> {
        self.client.get_blocking(self.address("http").parse().unwrap(), path)
    }

    pub fn status(&self) -> Value {
        serde_json::from_str(&self.get("/status").unwrap()).unwrap()
    }

    /// Waits until more of a call's frames have been saved, and returns how many have.
    pub fn saves_more(&self, call: &str) -> u64 {
        let saved = || self.status()["calls"][call]["saved"].as_u64().unwrap_or(0);
        let before = saved();
        eventually("frames are saved", || saved() > before + 10);
        saved()
    }

    pub fn finds_problem(&self, call: &str, words: &str) {
        eventually(words, || self.status()["calls"][call]["problem"].to_string().contains(words));
    }
}

#[test]
fn wrong_keys_and_hostile_or_unusable_streams_harm_no_other_call() {
    let cluster = Cluster::start(2);
    let ingest = cluster.ingest("--cores 2");
    let good_key = cluster.key("good");
    let _good = camera(PATTERN, &ingest.url("srt", &good_key));
    ingest.saves_more("good");

    let forged = good_key.replace("good", "other");
    for (protocol, words) in
        [("rtmp", "key is wrong"), ("rtmps", "key is wrong"), ("srt", "failed")]
    {
        let said = complaint(camera(PATTERN, &ingest.url(protocol, &forged)));
        assert!(said.contains(words), "{said}");
    }
    complaint(camera(PATTERN, &(ingest.url("srt", &good_key) + "&passphrase=0123456789")));
    let status = ingest.status();
    assert_eq!(
        (status["calls"].as_object().unwrap().len(), status["refusals"]["key"].as_u64()),
        (1, Some(4))
    );

    let (mut random, udp) = (fastrand::Rng::with_seed(1), UdpSocket::bind("127.0.0.1:0").unwrap());
    for _ in 0..200 {
        let mut bytes = vec![0; 5000];
        random.fill(&mut bytes);
        bytes[..2].copy_from_slice(&[0x80, 0]);
        udp.send_to(&bytes[..random.usize(2..1500)], ingest.address("srt")).unwrap();
        let _ = TcpStream::connect(ingest.address("rtmp")).unwrap().write_all(&bytes);
    }

    for (call, picture, words) in [
        ("flat", "testsrc2=s=640x360:r=10", "twice as wide as it is high"),
        ("large", "color=s=3840x1920:r=30", "needs at least"),
        ("mute", "sine", "has no pictures"),
    ] {
        let url = ingest.url("rtmp", &cluster.key(call));
        // Sound alone is given up after ten seconds of it, which need not take as long.
        let url = if call == "mute" { format!("-af asetpts=PTS*8 {url}") } else { url };
        complaint(camera(picture, &url));
        ingest.finds_problem(call, words);
    }
    let noise = format!("-bsf:v noise=amount=30 {}", ingest.url("rtmp", &cluster.key("noise")));
    let _noise = camera(PATTERN, &noise);
    eventually("the noise is taken in", || ingest.status()["calls"]["noise"].is_object());

    ingest.saves_more("good");
    let good = &ingest.status()["calls"]["good"];
    assert_eq!((good["reconnects"].as_u64(), &good["problem"]), (Some(0), &Value::Null));
    assert!(
        ingest
            .get("/metrics")
            .unwrap()
            .contains("panorelay_ingest_refusals_total{cause=\"busy\"} 1")
    );
    let stranger = Client { token: String::new(), ..ingest.client.clone() };
    assert!(stranger.get_blocking(ingest.address("http").parse().unwrap(), "/status").is_err());
}

#[test]
fn a_thetas_sphere_of_16_by_9_is_taken_once_its_projection_is_declared() {
    let cluster = Cluster::start(2);
    let ingest = cluster.ingest("--cores 2 --input-projection equirectangular");
    let _theta = camera("testsrc2=s=1024x576:r=10", &ingest.url("rtmp", &cluster.key("theta")));
    ingest.saves_more("theta");
    let status = &ingest.status()["calls"]["theta"];
    assert_eq!((status["width"].as_u64(), &status["problem"]), (Some(1024), &Value::Null));
}

#[test]
fn a_key_is_found_wherever_an_app_puts_it() {
    let cluster = Cluster::start(2);
    let ingest = cluster.ingest("--cores 2");
    let [in_server, slashed] = ["server", "slash"].map(|call| cluster.key(call));
    // Two spaces make an empty name.
    let whole = format!("-rtmp_app live/{in_server} -rtmp_playpath  {}", ingest.url("rtmp", "x"));
    for (call, url) in [("server", whole), ("slash", ingest.url("rtmp", &format!("{slashed}/")))] {
        let _camera = camera(PATTERN, &url);
        ingest.saves_more(call);
    }
}

/// A UDP address that passes datagrams to and from `server`, and all that its client sends.
fn tap(server: &str) -> (String, Arc<Mutex<Vec<u8>>>) {
    let (socket, server) = (UdpSocket::bind("127.0.0.1:0").unwrap(), server.parse().unwrap());
    let (address, heard) = (socket.local_addr().unwrap(), Arc::<Mutex<Vec<u8>>>::default());
    let (kept, mut client, mut buffer) = (heard.clone(), server, [0; 1500]);
    std::thread::spawn(move || {
        while let Ok((len, from)) = socket.recv_from(&mut buffer) {
            if from != server {
                client = from;
                kept.lock().unwrap().extend(&buffer[..len]);
            }
            let _ = socket.send_to(&buffer[..len], if from == server { client } else { server });
        }
    });
    (address.to_string(), heard)
}

#[test]
fn with_a_passphrase_neither_the_key_nor_the_stream_can_be_overheard() {
    let cluster = Cluster::start(2);
    let ingest = cluster.ingest("--cores 4");
    let renewing = "&pbkeylen=32&kmrefreshrate=300&kmpreannounce=140";
    for (call, options) in [("clear", None), ("usual", Some("")), ("renewed", Some(renewing))] {
        let (key, (address, heard)) = (cluster.key(call), tap(&ingest.address("srt")));
        let (id, passphrase) = StreamKey::split(&key);
        let query = options.map_or(key.clone(), |it| format!("{id}&passphrase={passphrase}{it}"));
        let _camera = camera(PATTERN, &format!("srt://{address}?latency=5000000&streamid={query}"));
        eventually("keys have been renewed", || heard.lock().unwrap().len() > 1_000_000);
        ingest.saves_more(call);
        ingest.saves_more(call);
        assert_eq!(ingest.status()["calls"][call]["dropped"], 0, "{call}");
        let heard = heard.lock().unwrap().clone();
        // The stream ID is sent in little-endian words.
        let swapped = Vec::from_iter(heard.chunks(4).flat_map(|word| word.iter().rev().copied()));
        for (bytes, secret) in [(swapped, passphrase), (heard, "FFmpeg")] {
            let is_heard = bytes.windows(secret.len()).any(|it| it == secret.as_bytes());
            assert_eq!(is_heard, options.is_none(), "{call}");
        }
    }
}

#[test]
fn the_status_tells_of_a_lowered_picture_and_of_a_guess_about_lenses() {
    let cluster = Cluster::start(2);
    let ingest = cluster.ingest("--cores 1");
    let _wide = camera("color=s=2560x1280:r=10", &ingest.url("rtmp", &cluster.key("wide")));
    ingest.finds_problem("wide", "lowered from 2560 to");
    let status = &ingest.status()["calls"]["wide"];
    let width = format!("to {} wide, because too few", status["width"]);
    assert!(status["problem"].to_string().contains(&width), "{status}");

    let ingest = cluster.ingest("--cores 1");
    let circles =
        "color=gray:s=768x384:r=10,geq=lum='if(lt(hypot(mod(X,H)-H/2,Y-H/2),H/2),128,16)':cb=128";
    let _lenses = camera(circles, &ingest.url("srt", &cluster.key("lenses")));
    ingest.finds_problem("lenses", "looks like dual fisheye");
    ingest.saves_more("lenses");
}

#[test]
fn a_call_moves_to_another_ingest_when_one_is_killed_or_drained_and_keeps_what_was_saved() {
    let cluster = Cluster::start(3);
    let [mut killed, mut drained, last] =
        ["--cores 2", "--drain-s 3", "--set ingest.reconnect_timeout=10000ms"]
            .map(|more| cluster.ingest(more));
    let (key, mut viewer) = (cluster.key("hall"), cluster.run("watch --call hall --json"));
    let mut sees_more = || {
        let before = viewer.sees_now()["frames"].as_u64().unwrap();
        viewer.sees("more frames come", |seen| seen["frames"].as_u64() > Some(before + 10));
    };

    let pushing = camera(PATTERN, &killed.url("rtmp", &key));
    sees_more();
    let mut saved = killed.saves_more("hall");
    killed.process.child.kill().unwrap();
    complaint(pushing);

    let pushing = camera(PATTERN, &drained.url("srt", &key));
    sees_more();
    saved += drained.saves_more("hall");
    drained.process.signal(Signal::TERM);
    eventually("it drains", || drained.get("/ready").is_err());
    complaint(pushing);
    assert!(drained.process.succeeds());

    // A camera that comes back with another size needs another take, and one that stays away ends the call.
    for picture in [PATTERN, "testsrc2=s=960x480:r=10"] {
        let _pushing = camera(picture, &last.url("rtmps", &key));
        sees_more();
        last.saves_more("hall");
    }
    eventually("the call ends", || last.status()["calls"]["hall"]["state"] == "ended");
    viewer.sees("the viewer is told", |seen| seen["state"] == "ended");

    let verified = cluster.command().args(["recording", "verify", "hall"]).output().unwrap();
    let said = String::from_utf8(verified.stdout).unwrap();
    let take_of = |line: &str| -> Option<(u64, u64)> {
        let (number, rest) = line.strip_prefix("hall take ")?.split_once(": ")?;
        Some((number.parse().ok()?, rest.split_once(" frames")?.0.parse().ok()?))
    };
    let mut takes = Vec::from_iter(said.lines().filter_map(take_of));
    // What the killed ingest had read and not yet kept follows its take, with the next number.
    let recovered = takes[0].0 + 1;
    takes.retain(|&(number, _)| number != recovered);
    let frames = Vec::from_iter(takes.iter().map(|&(_, frames)| frames));
    assert!(
        verified.status.success() && frames.len() == 4 && frames[0] + frames[1] >= saved,
        "{said}"
    );
}

#[test]
fn a_recorded_call_says_at_once_that_one_relay_cannot_save_it() {
    let cluster = Cluster::start(1);
    let ingest = cluster.ingest("--cores 2");
    let _camera = camera(PATTERN, &ingest.url("rtmp", &cluster.key("hall")));
    ingest.finds_problem("hall", "nothing is being saved");
}

#[test]
fn the_status_names_a_jump_of_the_timestamps() {
    let cluster = Cluster::start(2);
    let ingest = cluster.ingest("--cores 2");
    let encoding = "-c:v libx264 -preset ultrafast -g 10 -bsf:v setts=ts=TS+gte(N\\,30)*5000";
    let url = ingest.url("rtmp", &cluster.key("hall"));
    crate::cameras::ffmpeg(&format!("-f lavfi -i {PATTERN} -t 6 {encoding} -f flv {url}"));
    eventually("it is named", || {
        ingest.status()["calls"]["hall"]["jumps"].to_string().contains("timestamps jump ahead")
    });
}

#[test]
fn a_stream_whose_colours_come_to_need_converting_is_given_the_cores_for_that() {
    let cluster = Cluster::start(2);
    let ingest = cluster.ingest("--cores 4 --set ingest.converted_pixel_rate=2000000");
    let part = |tags| {
        let encoding = "-c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 10";
        crate::cameras::ffmpeg(&format!(
            "-f lavfi -i {PATTERN} -t 6 {encoding} -x264-params {tags} -f h264 -"
        ))
    };
    let clip = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&clip, ["colormatrix=bt709", "colormatrix=smpte170m"].map(part).concat())
        .unwrap();
    let (path, url) = (clip.path().display(), ingest.url("rtmp", &cluster.key("hall")));
    crate::cameras::ffmpeg(&format!(
        "-re -f h264 -r 10 -i {path} -c copy -bsf:v setts=ts=N/10/TB -f flv {url}"
    ));
    eventually("it has more", || ingest.status()["calls"]["hall"]["cores"].as_f64() > Some(1.4));
}
