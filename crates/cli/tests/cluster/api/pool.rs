//! Cameras that are tiled by another ingest than the one they dial.

use std::io::Write;
use std::time::Duration;

use rustix::process::Signal;

use super::*;
use crate::cameras::{ffmpeg, shaded, shades_of};

/// Waits until ingests' spools have nothing of `site`.
pub fn await_saving(service: &Service, ingests: &[&str]) {
    let is_empty = |name: &&str| !service.etcd.folder.path().join(name).join("site").exists();
    eventually("the spools are saved", || ingests.iter().all(is_empty));
}

impl Service {
    pub(super) fn recorded_key(&self, call: &str) -> String {
        text(&self.ask(0, "POST calls", json!({ "name": call, "record": true }))["stream_key"])
            .into()
    }

    /// The length of a call's recording, once its camera has gone.
    fn recorded_s(&self, call: &str) -> f64 {
        let state = || self.ask(0, &format!("GET calls/{call}"), NONE)["camera"]["state"].clone();
        eventually("the call ends", || state() == "ended");
        let recordings =
            || self.ask(1, &format!("GET recordings?call={call}"), NONE)["recordings"].clone();
        eventually("its recording ends", || each(&recordings(), "ended") == [true]);
        recordings()[0]["seconds"].as_f64().unwrap()
    }

    /// The shades of the recording of `site`.
    pub(super) fn exported_shades(&self) -> Vec<u8> {
        let movie = self.etcd.folder.path().join("site.mp4").display().to_string();
        assert!(self.start(&format!("recording export site -o {movie}"), &self.token).succeeds());
        shades_of(&movie)
    }

    pub(super) fn pool<const N: usize>(&self, cores: [u32; N]) -> [Ingest; N] {
        self.pool_with(cores, 10)
    }

    /// One whose calls wait for their cameras for so long.
    pub(super) fn pool_with<const N: usize>(&self, cores: [u32; N], wait_s: u32) -> [Ingest; N] {
        let start = |nth| {
            let more =
                format!("--cores {} --set ingest.reconnect_timeout={wait_s}000ms", cores[nth]);
            self.ingest_with(&format!("ingest{nth}"), &more)
        };
        let pool: [Ingest; N] = std::array::from_fn(start);
        for (ingest, own) in pool.iter().zip(cores) {
            let others = f64::from(cores.iter().sum::<u32>() - own);
            eventually("it knows its peers", || ingest.status()["peers_free_cores"] == others);
        }
        pool
    }
}

#[test]
fn a_full_ingest_is_ready_and_takes_cameras_while_its_pool_has_room() {
    let service = Service::new();
    let ([full, idle], key) = (service.pool([0, 2]), service.recorded_key("site"));
    assert!(full.get("/ready").is_ok());
    let pushing = camera(PATTERN, &full.url("rtmp", &key));
    idle.saves_more("site");
    assert!(full.status()["calls"]["site"].is_null());
    service.ask(0, "POST calls/site/replace-key", NONE);
    assert!(complaint(pushing).contains("withdrawn"));

    drop(idle);
    eventually("it is no longer ready", || full.get("/ready").is_err());
    let refused = camera(PATTERN, &full.url("rtmp", &service.recorded_key("yard")));
    assert!(complaint(refused).contains("too busy"));
}

#[test]
fn a_camera_whose_key_is_revoked_in_the_file_is_cut_off_although_a_peer_tiles_it() {
    let service = Service::new();
    let ([front, tiler], key) = (service.pool([0, 2]), service.recorded_key("site"));
    let pushing = camera(PATTERN, &front.url("rtmp", &key));
    tiler.saves_more("site");
    let keys = service.cluster.plan().keys_file().unwrap();
    let mut keys = std::fs::File::options().append(true).open(keys).unwrap();
    std::io::Write::write_all(&mut keys, format!("\nrevoked {key}\n").as_bytes()).unwrap();
    assert!(complaint(pushing).contains("withdrawn"));
}

#[test]
fn a_stream_that_would_be_narrowed_goes_whole_to_a_peer_with_room() {
    let service = Service::new();
    let small = service.ingest_with(
        "small",
        "--cores 1 --set ingest.min_width=384 --set ingest.tiled_pixel_rate=500000",
    );
    let large = service.ingest_with("large", "--cores 2");
    eventually("it knows its peer", || small.status()["peers_free_cores"] == 2.0);
    let url = small.url("rtmp", &service.recorded_key("site"));
    assert_eq!(complaint(camera(&format!("{PATTERN}:d=4"), &url)), "");
    eventually("every frame is saved", || large.status()["calls"]["site"]["saved"] == 40);
    assert_eq!(large.status()["calls"]["site"]["width"], 768);
}

#[test]
fn a_draining_tiler_hands_its_calls_on_and_a_draining_front_waits_and_each_frame_is_saved_once() {
    let service = Service::new();
    let [mut front, mut first, second] = service.pool([0, 8, 2]);
    let protocols = ["rtmp", "srt"];
    let cameras = protocols.map(|it| {
        let linger = if it == "srt" { "&linger=5" } else { "" };
        camera(&format!("{PATTERN}:d=30"), &(front.url(it, &service.recorded_key(it)) + linger))
    });
    protocols.iter().for_each(|call| _ = first.saves_more(call));
    [&first, &front].iter().for_each(|it| it.process.signal(Signal::TERM));
    assert!(first.process.succeeds());
    assert_eq!(cameras.map(complaint), ["", ""]);
    assert!(front.process.succeeds());
    for call in protocols {
        assert!(second.status()["calls"][call]["frames"].as_u64() > Some(0), "{call}");
        assert_eq!((service.recorded_s(call) * 10.0).round(), 300.0, "{call}");
    }
}

#[test]
fn a_call_outlives_tilers_that_die_or_hang_on_one_connection_of_its_camera() {
    let service = Service::new();
    let [front, first, second, third] = service.pool([0, 8, 4, 2]);
    let mut pushing = camera(PATTERN, &front.url("srt", &service.recorded_key("site")));
    let mut viewer = service.watch(&service.token);
    for (tiler, signal) in [(&first, Signal::KILL), (&second, Signal::STOP)] {
        tiler.saves_more("site");
        viewer.goes_on();
        tiler.process.signal(signal);
    }
    third.saves_more("site");
    second.process.signal(Signal::CONT);
    eventually("the hung one lets go", || second.status()["calls"]["site"]["state"] == "ended");
    viewer.goes_on();
    assert!(pushing.is_running());
    let state = || service.ask(0, "GET calls/site", NONE)["camera"]["state"].clone();
    eventually("the API follows", || state() == "live");

    front.process.signal(Signal::STOP);
    eventually("the API says that the camera is away", || state() == "reconnecting");
}

#[test]
fn a_camera_stays_connected_while_its_pools_only_tiler_is_replaced() {
    let service = Service::new();
    let [front, first] = service.pool([0, 8]);
    let mut pushing = camera(PATTERN, &front.url("rtmp", &service.recorded_key("site")));
    first.saves_more("site");
    drop(first);
    std::thread::sleep(Duration::from_secs(2));
    service.ingest_with("next", "--cores 8").saves_more("site");
    assert!(pushing.is_running());
}

#[test]
fn a_front_that_wakes_from_a_pause_does_not_take_the_call_from_its_cameras_new_connection() {
    let service = Service::new();
    let ([old, new, tiler, _spare], key) =
        (service.pool_with([0, 0, 8, 4], 600), service.recorded_key("site"));
    let stale = camera(PATTERN, &old.url("rtmp", &key));
    tiler.saves_more("site");
    old.process.signal(Signal::STOP);
    eventually("the camera is away", || tiler.status()["calls"]["site"]["state"] == "reconnecting");
    std::thread::sleep(Duration::from_secs(5));
    let mut pushing = camera(PATTERN, &new.url("rtmp", &key));
    eventually("it has reconnected", || tiler.status()["calls"]["site"]["reconnects"] == 1);
    (0..3).for_each(|_| _ = tiler.saves_more("site"));
    old.process.signal(Signal::CONT);
    assert!(complaint(stale).contains("a newer connection"));
    tiler.saves_more("site");
    // The front had about 8 s of it that its tiler never got.
    await_saving(&service, &["ingest0", "ingest3"]);
    let recordings = service.ask(0, "GET recordings", NONE)["recordings"].clone();
    let frames = tiler.status()["calls"]["site"]["frames"].as_f64().unwrap();
    let seconds: f64 = each(&recordings, "seconds").iter().filter_map(Value::as_f64).sum();
    assert!(seconds * 10.0 > frames + 30.0, "what it held is not recorded: {frames} {recordings}");
    let takes = &service.ask(0, "GET recordings", NONE)["recordings"][0]["takes"];
    assert!(takes.as_array().unwrap().is_sorted_by_key(Value::as_u64), "{takes}");
    tiler.saves_more("site");
    assert!(pushing.is_running());
}

#[test]
fn nor_does_one_that_had_lost_its_tiler_and_finds_another_only_then() {
    let service = Service::new();
    let ([old, new, tiler, spare], key) =
        (service.pool([0, 0, 8, 4]), service.recorded_key("site"));
    let stale = camera(PATTERN, &old.url("rtmp", &key));
    tiler.saves_more("site");
    [&tiler, &spare].iter().for_each(|it| it.process.signal(Signal::STOP));
    std::thread::sleep(Duration::from_millis(1600));
    old.process.signal(Signal::STOP);
    tiler.process.signal(Signal::CONT);
    eventually("the tiler is known", || new.status()["peers_free_cores"].as_f64() > Some(4.0));
    let mut pushing = camera(PATTERN, &new.url("rtmp", &key));
    eventually("it has reconnected", || {
        tiler.status()["calls"]["site"]["reconnects"].as_u64() > Some(0)
    });
    (0..2).for_each(|_| _ = tiler.saves_more("site"));
    [&spare, &old].iter().for_each(|it| it.process.signal(Signal::CONT));
    complaint(stale);
    (0..2).for_each(|_| _ = tiler.saves_more("site"));
    assert!(pushing.is_running());
}

#[test]
fn a_drain_keeps_the_pictures_that_come_after_a_keyframe_and_are_due_before_it() {
    drain_keeps_all("open-gop=1:keyint=12:bframes=3:b-adapt=0:scenecut=0:qp=4", "x265");
}

#[test]
fn a_drain_keeps_the_pictures_of_a_gradual_refresh() {
    drain_keeps_all("intra-refresh=1:repeat-headers=1:keyint=12:scenecut=0:qp=4", "x264");
}

#[test]
fn a_drain_moves_a_gradual_refresh_that_never_repeats_its_parameter_sets() {
    drain_keeps_all("intra-refresh=1:keyint=12:scenecut=0:qp=4", "x264");
}

/// Drains the tiler of a stream by RTMP, and of one by SRT in this `codec`.
fn drain_keeps_all(encoding: &str, codec: &str) {
    let service = Service::new();
    let [front, mut first, _second] = service.pool([0, 8, 2]);
    let path = |name: &str| service.etcd.folder.path().join(name).display().to_string();
    let streams = [("rtmp", "x264", "flv", ""), ("srt", codec, "mpegts", "&linger=5")];
    std::thread::scope(|scope| {
        for (call, codec, format, more) in streams {
            let (clip, url) = (path(call), front.url(call, &service.recorded_key(call)));
            let inputs =
                format!("-f lavfi -i {} -f lavfi -i sine -t 24", shaded("20+mod(N\\,25)*8"));
            scope.spawn(move || {
                ffmpeg(&format!(
                    "{inputs} -c:v lib{codec} -{codec}-params {encoding} -f mp4 {clip}"
                ));
                ffmpeg(&format!("-re -i {clip} -c copy -f {format} {url}{more}"));
            });
        }
        streams.iter().for_each(|(call, ..)| _ = first.saves_more(call));
        first.process.signal(Signal::TERM);
        assert!(first.process.succeeds());
    });
    for (call, ..) in streams {
        service.recorded_s(call);
        let movie = path(&format!("{call}.mp4"));
        assert!(
            service
                .start(&format!("recording export {call} -o {movie}"), &service.token)
                .succeeds()
        );
        let numbers = Vec::from_iter(shades_of(&movie).iter().map(|it| usize::from(it - 16) / 8));
        assert_eq!(numbers, Vec::from_iter((0..240).map(|it| it % 25)), "{call}");
        let samples = ffmpeg(&format!("-i {movie} -ss 1 -t 22 -ac 1 -ar 8000 -f s8 -"));
        let is_silent = |it: &[u8]| it.iter().all(|&it| (it as i8).abs() < 3);
        assert_eq!(samples.chunks(40).position(is_silent), None, "{call}");
    }
}

#[test]
fn a_tiler_that_is_lost_with_its_spool_costs_no_picture() {
    let mut service = Service::new();
    let [front, lost, second] = service.pool([0, 8, 2]);
    let picture = shaded("30+mod(N\\,200)");
    let pushing = camera(&picture, &front.url("rtmp", &service.recorded_key("site")));
    lost.saves_more("site");
    let relays = 0..service.cluster.members().len();
    relays.clone().for_each(|relay| service.cluster.kill(relay).unwrap());
    eventually("frames wait", || lost.status()["calls"]["site"]["spooled"].as_u64() > Some(50));
    drop(lost);
    relays.for_each(|relay| service.cluster.restart(relay).unwrap());
    second.saves_more("site");
    drop(pushing);
    await_saving(&service, &["ingest0"]);
    let shades = service.exported_shades();
    assert!(
        shades.windows(2).all(|it| !(12..188).contains(&it[0].abs_diff(it[1]))),
        "pictures are missing: {shades:?}"
    );
}

#[test]
fn a_call_that_is_ended_just_behind_its_camera_saves_every_picture() {
    let service = Service::new();
    let [ingest] = service.pool([2]);
    let url = ingest.url("rtmp", &service.recorded_key("site"));
    // At this rate twelve pictures are no backlog, and take seconds to play.
    ffmpeg(&format!("-f lavfi -i testsrc2=s=768x384:r=1:d=13 -c:v libx264 -bf 0 -f flv {url}"));
    let call = || ingest.status()["calls"]["site"].clone();
    eventually("a frame is saved", || call()["saved"].as_u64() > Some(1));
    service.ask(0, "POST calls/site/end", NONE);
    eventually("the call ends", || call()["state"] == "ended");
    assert_eq!([&call()["saved"], &call()["dropped"]], [13, 0]);
}

#[test]
fn nor_does_one_that_is_lost_after_its_camera_has_left() {
    let mut service = Service::new();
    let [front, lost, _second] = service.pool([0, 8, 2]);
    let pushing = camera(PATTERN, &front.url("rtmp", &service.recorded_key("site")));
    lost.saves_more("site");
    let relays = 0..service.cluster.members().len();
    relays.clone().for_each(|relay| service.cluster.kill(relay).unwrap());
    let call = || lost.status()["calls"]["site"].clone();
    eventually("frames wait", || call()["spooled"].as_u64() > Some(30));
    drop(pushing);
    eventually("the stream is over", || call()["behind_s"] == 0.0);
    let frames = call()["frames"].as_u64().unwrap();
    drop(lost);
    relays.for_each(|relay| service.cluster.restart(relay).unwrap());
    await_saving(&service, &["ingest0"]);
    assert!(service.exported_shades().len() as u64 >= frames, "pictures are missing");
}

#[test]
fn a_drain_moves_a_call_whose_takes_a_wrong_clock_has_numbered() {
    let service = Service::new();
    let ([front, mut first, second], key) = (service.pool([0, 8, 2]), service.recorded_key("site"));
    let _viewer = service.watch(&service.token);
    let ahead = panorelay_publisher::new_take_id().0 + 3_600_000;
    crate::clocks::publish(&service.cluster, "site", panorelay_proto::unit::TakeId(ahead));
    let mut pushing = camera(PATTERN, &front.url("rtmp", &key));
    let takes_ahead = || {
        let all = each(&service.ask(0, "GET recordings", NONE)["recordings"], "takes");
        all.iter()
            .flat_map(|it| it.as_array().unwrap())
            .filter(|it| it.as_u64() > Some(ahead))
            .count()
    };
    eventually("it goes on above that take", || takes_ahead() > 0);
    first.saves_more("site");
    let before = takes_ahead();
    first.process.signal(Signal::TERM);
    assert!(first.process.succeeds());
    (0..2).for_each(|_| _ = second.saves_more("site"));
    assert!(pushing.is_running() && takes_ahead() > before);
}

/// The shades that are recorded after a `deletion`, which is given the first tiler to kill. The camera's only
/// keyframe is its first picture, and only the first three seconds are dark.
fn after_a_deletion(deletion: impl FnOnce(&Service, Ingest, &Ingest)) -> Vec<u8> {
    let service = Service::new();
    let [front, first, second] = service.pool([0, 8, 2]);
    let url = front.url("rtmp", &service.recorded_key("site"));
    let pushing = camera(&shaded("30+190*gte(N\\,30)"), &format!("-g 9999 {url}"));
    while first.saves_more("site") < 40 {}
    deletion(&service, first, &front);
    second.saves_more("site");
    drop(pushing);
    eventually("the call ends", || second.status()["calls"]["site"]["state"] == "ended");
    service.exported_shades()
}

#[test]
fn a_new_tiler_does_not_record_the_deleted_pictures_that_it_needs_to_decode() {
    let shades = after_a_deletion(|service, tiler, front| {
        [front, &tiler].iter().for_each(|it| it.process.signal(Signal::STOP));
        assert!(service.start("recording delete site", &service.token).succeeds());
        [front, &tiler].iter().for_each(|it| it.process.signal(Signal::CONT));
    });
    assert!(shades.iter().all(|&it| it > 100), "deleted pictures are back: {shades:?}");
}

#[test]
fn nor_does_it_record_what_was_deleted_while_the_stream_had_none() {
    let shades = after_a_deletion(|service, tiler, front| {
        front.process.signal(Signal::STOP);
        drop(tiler);
        assert!(service.start("recording delete site", &service.token).succeeds());
        front.process.signal(Signal::CONT);
    });
    assert!(shades.iter().all(|&it| it > 100), "deleted pictures are back: {shades:?}");
}

#[test]
fn a_camera_moves_at_the_end_of_a_long_group_of_pictures_without_a_loss() {
    let service = Service::new();
    let [front, first, second] = service.pool_with([0, 8, 2], 600);
    let url = front.url("rtmp", &service.recorded_key("site"));
    let clip = ffmpeg(&format!(
        "-f lavfi -i {} -t 9 -c:v libx264 -preset ultrafast -g 60 -f flv -",
        shaded("20+mod(N\\,25)*8")
    ));
    // A whole group of pictures has 150 MB.
    let clip = with_side_data(&clip, 2_500_000);
    let mut pushing = raw_camera(&url);
    let mut send =
        |bytes| std::io::Write::write_all(pushing.0.stdin.as_mut().unwrap(), bytes).unwrap();
    let (start, rest) = clip.split_at(clip.len() * 58 / 90);
    send(start);
    eventually("it has all that", || first.status()["calls"]["site"]["frames"].as_u64() > Some(54));
    drop(first);
    send(rest);
    eventually("it is saved", || second.status()["calls"]["site"]["saved"].as_u64() > Some(20));
    drop(pushing.0.stdin.take());
    await_saving(&service, &["ingest0"]);
    let numbers = service.exported_shades().into_iter().map(|it| usize::from(it - 16) / 8);
    assert_eq!(Vec::from_iter(numbers), Vec::from_iter((0..90).map(|it| it % 25)));
}

#[test]
fn an_export_shows_its_last_picture_once_although_the_last_packet_of_sound_is_padded() {
    let service = Service::new();
    let [front, _tiler] = service.pool_with([0, 2], 2);
    let url = front.url("rtmp", &service.recorded_key("site"));
    ffmpeg(&format!(
        "-f lavfi -i {} -f lavfi -i sine -t 2 -c:v libx264 -c:a aac -f flv {url}",
        shaded("20+N*8")
    ));
    assert!(service.recorded_s("site") > 2.05, "no sound has outlasted the pictures");
    let numbers = service.exported_shades().into_iter().map(|it| usize::from(it - 16) / 8);
    assert_eq!(Vec::from_iter(numbers), Vec::from_iter(0..20));
}

#[test]
fn what_only_a_front_knows_is_in_the_calls_problem() {
    let service = Service::new();
    let front = service.ingest_with("front", "--cores 0 --spool-gb 0.001");
    let tiler = service.ingest_with("tiler", "--cores 2");
    eventually("it knows its peer", || front.status()["peers_free_cores"] == 2.0);
    let noisy = format!("{PATTERN},noise=alls=100:allf=t");
    let mut pushing = camera(&noisy, &front.url("rtmp", &service.recorded_key("site")));
    tiler.saves_more("site");
    let is_named = |words: &str| {
        let problem = || service.ask(0, "GET calls/site", NONE)["camera"]["problem"].to_string();
        eventually(words, || problem().contains(words));
    };
    is_named("the ingest that has the camera cannot spool it");
    front.finds_problem("site", "(--spool-gb)");
    pushing.0.kill().unwrap();
    is_named("its last pictures may be missing");
}

#[test]
fn a_tiler_that_has_paused_before_its_first_take_does_not_put_out_the_next() {
    let service = Service::new();
    let [front, paused, second] = service.pool([0, 8, 2]);
    let mut pushing = camera(PATTERN, &front.url("rtmp", &service.recorded_key("site")));
    let began = std::time::Instant::now();
    while crate::cameras::children(paused.process.child.id()).is_empty() {
        assert!(began.elapsed() < TIMEOUT, "it never probes the stream");
    }
    paused.process.signal(Signal::STOP);
    second.saves_more("site");
    paused.process.signal(Signal::CONT);
    eventually("it lets go", || paused.status()["calls"]["site"]["state"] == "ended");
    assert!(pushing.is_running());
    second.saves_more("site");
}

/// The recordings of a call that gets this `order` while its only tiler hangs. Its camera has sent 6 s, and the
/// front alone has the last 2 s of that.
fn after_an_order_between_tilers(order: &str) -> Value {
    let service = Service::new();
    let [front, tiler] = service.pool_with([0, 8], 600);
    let encoding = "-c:v libx264 -preset ultrafast -g 10 -f flv -";
    let clip = |frames| {
        ffmpeg(&format!("-f lavfi -i {} -frames {frames} {encoding}", shaded("30+190*gte(N\\,50)")))
    };
    let (whole, mut pushing) =
        (clip(60), raw_camera(&front.url("rtmp", &service.recorded_key("site"))));
    let (start, rest) = whole.split_at(clip(40).len());
    pushing.0.stdin.as_mut().unwrap().write_all(start).unwrap();
    eventually("it is recorded", || tiler.status()["calls"]["site"]["saved"].as_u64() > Some(10));
    // While the front is stopped, it cannot notice that its tiler has gone before the order is given.
    front.process.signal(Signal::STOP);
    tiler.process.signal(Signal::STOP);
    pushing.0.stdin.take().unwrap().write_all(rest).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    service.ask(0, &format!("POST calls/site/{order}"), NONE);
    front.process.signal(Signal::CONT);
    let movie = service.etcd.folder.path().join("site.mp4").display().to_string();
    eventually("the rest is recorded", || {
        std::fs::remove_file(&movie).ok();
        service.start(&format!("recording export site -o {movie}"), &service.token).succeeds()
            && shades_of(&movie).iter().filter(|&&it| it > 100).count() >= 8
    });
    service.ask(0, "GET recordings", NONE)["recordings"].clone()
}

#[test]
fn a_front_records_what_it_holds_when_the_key_is_replaced_between_two_tilers() {
    after_an_order_between_tilers("replace-key");
}

#[test]
fn an_end_between_two_tilers_does_not_split_the_recording() {
    assert_eq!(
        each(&after_an_order_between_tilers("end"), "id").len(),
        1,
        "the recording is split"
    );
}

#[test]
fn an_end_cuts_off_a_camera_that_is_between_two_tilers() {
    let service = Service::new();
    let [front, first, second] = service.pool_with([0, 8, 2], 600);
    let mut pushing = camera(PATTERN, &front.url("rtmp", &service.recorded_key("site")));
    let pid = rustix::process::Pid::from_child(&pushing.0);
    first.saves_more("site");
    // A front seeks no other tiler until its camera sends more.
    rustix::process::kill_process(pid, Signal::STOP).unwrap();
    eventually("it stalls", || first.status()["calls"]["site"]["state"] == "reconnecting");
    drop(first);
    service.ask(0, "POST calls/site/end", NONE);
    // An ingest that has yet to hear of the end would see to it.
    std::thread::sleep(Duration::from_secs(3));
    rustix::process::kill_process(pid, Signal::CONT).unwrap();
    eventually("the camera is cut off", || !pushing.is_running());
    drop(second);
}

#[test]
fn a_stream_that_no_tiler_answers_for_is_recorded_by_its_front() {
    let service = Service::new();
    let [front, tiler] = service.pool([0, 8]);
    let url = front.url("rtmp", &service.recorded_key("site"));
    let clip = ffmpeg(&format!("-f lavfi -i {PATTERN} -frames 20 -c:v libx264 -f flv -"));
    tiler.process.signal(Signal::STOP);
    let mut pushing = raw_camera(&url);
    pushing.0.stdin.take().unwrap().write_all(&clip).unwrap();
    eventually("it is accepted", || service.etcd.folder.path().join("ingest0/site").exists());
    await_saving(&service, &["ingest0"]);
    assert_eq!(service.exported_shades().len(), 20);
}

#[test]
fn a_draining_ingest_passes_new_cameras_on() {
    let service = Service::new();
    let [draining, idle] = service.pool([2, 2]);
    let _first = camera(PATTERN, &draining.url("rtmp", &service.recorded_key("site")));
    draining.saves_more("site");
    draining.process.signal(Signal::TERM);
    eventually("it drains", || draining.status()["draining"] == true);
    let _second = camera(PATTERN, &draining.url("rtmp", &service.recorded_key("yard")));
    idle.saves_more("yard");
}

/// Adds a message of so many bytes to each picture of H.264 in FLV. The demuxer would drop filler.
fn with_side_data(flv: &[u8], bytes: usize) -> Vec<u8> {
    let size = [vec![0xff; bytes / 255], vec![(bytes % 255) as u8]].concat();
    let unit = [&[6, 3], &size[..], &vec![0xff; bytes], &[0x80]].concat();
    let (header, mut rest) = flv.split_at(13);
    let mut padded = header.to_vec();
    while !rest.is_empty() {
        let length = 11 + u32::from_be_bytes([0, rest[1], rest[2], rest[3]]) as usize;
        let mut tag = rest[..length].to_vec();
        let is_picture = tag[0] == 9 && tag[12] == 1;
        if is_picture {
            tag.extend((unit.len() as u32).to_be_bytes());
            tag.extend(&unit);
        }
        let padded_length = tag.len() as u32;
        tag[1..4].copy_from_slice(&(padded_length - 11).to_be_bytes()[1..]);
        padded.extend(tag);
        padded.extend(padded_length.to_be_bytes());
        rest = &rest[length + 4..];
    }
    padded
}

/// A camera that sends the bytes of FLV that it is given.
pub fn raw_camera(url: &str) -> panorelay_node::local::Process {
    let arguments = format!("-v error -f data -i - -map 0 -c copy -flush_packets 1 -f data {url}");
    let mut command = Command::new("ffmpeg");
    command.args(arguments.split(' ')).stdin(std::process::Stdio::piped());
    panorelay_node::local::Process(command.spawn().unwrap())
}
