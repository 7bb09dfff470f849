//! What a stream's log keeps through a crash, and what it does about a disk that fails.

use std::collections::BTreeMap;
use std::io::{self, Cursor, Read, Write};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};

use panorelay_media::{
    Backlog, Claim, Container, Error, Event, Input, InputTakes, LogFolder, LogSetup, Opening, Push,
    Sequel, Source, Step, StreamLog, VoiceInbox,
};
use panorelay_proto::recording::StreamId;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::{Time, TimeDelta};
use tempfile::TempDir;

use crate::TIMEOUT;
use crate::camera::{AAC, Played, Recording, SOUND, Tag, flv, tags};
use crate::endings::{encoder, recorded};
use crate::late_sound::speech;
use crate::moves::{Link, gaps, shares, tiled};

pub const SETUP: LogSetup = LogSetup {
    stream: None,
    offset_s: 0.0,
    fisheye_fov_deg: None,
    is_equirectangular: false,
    first_take: TakeId(7),
    max_width: 384,
    provenance: None,
    is_piped: false,
};

/// A folder that stays as a crash would leave it.
#[derive(Clone)]
struct Folder {
    folder: Arc<TempDir>,
    /// Whether it is full. It hangs while this is locked.
    is_full: Arc<Mutex<bool>>,
    /// Each file that has been synced, with its length then.
    synced: Arc<Mutex<Vec<(PathBuf, u64)>>>,
    /// Whether it has been told that nothing in it is needed.
    is_spent: Arc<AtomicBool>,
    closed: Sender<()>,
}

impl LogFolder for Folder {
    fn path(&self) -> &Path {
        self.folder.path()
    }

    fn prepare(&self, _bytes: u64) -> io::Result<()> {
        if *self.is_full.lock().unwrap() { Err(io::Error::other("it is full")) } else { Ok(()) }
    }

    fn sync(&self, path: &Path) -> io::Result<()> {
        if self.path().join("failing").exists() {
            return Err(io::Error::other("it is broken"));
        }
        self.synced.lock().unwrap().push((path.into(), path.metadata()?.len()));
        Ok(())
    }

    fn close(&self) {
        self.is_spent.store(true, Ordering::Relaxed);
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        _ = self.closed.send(());
    }
}

/// A camera that stays connected, and says when all that it has sent has been read.
struct Silence(Sender<()>);

impl Read for Silence {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        _ = self.0.send(());
        loop {
            std::thread::park();
        }
    }
}

pub struct Process {
    folder: Folder,
    closed: Receiver<()>,
    pub log: Arc<StreamLog>,
}

impl Process {
    fn new() -> Self {
        Self::with(SETUP)
    }

    pub fn with(setup: LogSetup) -> Self {
        let ((sender, closed), (is_full, synced, is_spent)) = (mpsc::channel(), Default::default());
        let folder = Folder {
            folder: TempDir::new().unwrap().into(),
            is_full,
            synced,
            is_spent,
            closed: sender,
        };
        Self { log: StreamLog::start(folder.clone(), setup).unwrap(), folder, closed }
    }

    fn receive(&self, tags: impl IntoIterator<Item = Tag>) -> Sequel {
        let (sender, is_read) = mpsc::channel();
        let bytes = Cursor::new(flv(tags)).chain(Silence(sender));
        let stream = Sequel::of_stream(Container::Flv, bytes, || None, Some(self.log.clone()));
        is_read.recv_timeout(TIMEOUT).map(|()| stream).unwrap()
    }

    /// Reads a whole clip from a pipe.
    fn read_pipe(&self, clip: &[u8]) -> Input {
        let folder = TempDir::new().unwrap();
        let pipe = folder.path().join("pipe");
        assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
        let (path, clip) = (pipe.clone(), clip.to_vec());
        std::thread::spawn(move || std::fs::write(path, clip));
        let input = open(pipe.to_str().unwrap(), &self.log, TIMEOUT);
        eventually(|| self.log.has_ended());
        input.unwrap()
    }

    /// A tiler, and the share that it has received.
    fn of_tiler((records, share): Link) -> (Self, Sequel) {
        let (process, (sender, is_read)) =
            (Self::with(LogSetup { provenance: share.setup.provenance, ..SETUP }), mpsc::channel());
        let bytes = Cursor::new(records.concat()).chain(Silence(sender));
        let stream = Sequel::of_link(&share, bytes, process.log.clone());
        is_read.recv_timeout(TIMEOUT).map(|()| (process, stream)).unwrap()
    }

    /// One whose folder has what this one's has at one moment. Its log goes on writing, and files that were read
    /// at different moments may be a folder that no crash could leave. So two readings in a row must agree.
    fn copy(&self) -> Self {
        let read = || {
            let files = std::fs::read_dir(self.folder.path()).unwrap().flatten();
            BTreeMap::from_iter(files.map(|it| (it.file_name(), std::fs::read(it.path()).ok())))
        };
        let (copy, mut files) = (Self::new(), read());
        while std::mem::replace(&mut files, read()) != files {}
        for (name, bytes) in files {
            std::fs::write(copy.folder.path().join(name), bytes.unwrap()).unwrap();
        }
        copy
    }

    /// The takes that the next process makes.
    pub fn crash(self) -> Recording {
        self.crash_and(|| ())
    }

    /// The same, after some `damage` to the folder.
    fn crash_and(self, damage: impl FnOnce()) -> Recording {
        drop(self.log);
        self.closed.recv_timeout(TIMEOUT).unwrap();
        damage();
        if let Some(opening) = Opening::find(self.folder.path()).unwrap() {
            let log = StreamLog::start(self.folder.clone(), opening.setup).unwrap();
            opening.restore(self.folder.path(), log).unwrap();
        }
        let record = |backlog: Backlog| {
            let log = StreamLog::start(self.folder.clone(), SETUP).unwrap();
            let source = InputTakes::of_backlog(
                Input::of_backlog(&backlog, log).unwrap(),
                Default::default(),
            );
            let mut live = encoder(source, backlog.take.0, || Time(0));
            live.record_voices(VoiceInbox::of_backlog(&backlog, Time(0)));
            recorded(live, |_, _, _| ())
        };
        Backlog::find(self.folder.path()).unwrap().into_iter().map(record).collect()
    }
}

/// A take of the first frames of a stream, with the claim of each.
fn first_take(stream: Sequel, frames: usize) -> (Recording, Vec<Claim>) {
    let push = Push::resume(stream).unwrap();
    let fps = push.found().fps;
    first_take_of(push.decode(fps).unwrap(), frames, || Time(0))
}

fn first_take_of(mut input: Input, frames: usize, clock: fn() -> Time) -> (Recording, Vec<Claim>) {
    input.hurry(240.0);
    let mut claims = Vec::new();
    let (take, mut units) = recorded(encoder(input, 10, clock), |live, step, count| {
        if matches!(step, Step::Frame(_)) {
            claims.extend(live.take_ingredients().claim);
        }
        if count >= frames {
            live.stop();
        }
    });
    units.truncate(frames);
    (vec![(take, units)], claims)
}

/// A clock that runs, which a pipe is paced by.
fn now() -> Time {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    Time(START.elapsed().as_micros() as i64)
}

pub fn eventually(is_so: impl Fn() -> bool) {
    let began = Instant::now();
    while !is_so() {
        assert!(began.elapsed() < TIMEOUT);
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn each_picture_is_exported_once_whether_or_not_the_log_had_heard_of_the_last_kept_frames() {
    for (kept, released) in [(160, 160), (160, 155), (40, 1)] {
        let process = Process::new();
        let (mut takes, claims) = first_take(process.receive(tags(30, AAC)), kept);
        claims.into_iter().take(released).for_each(Claim::release);
        takes.extend(process.crash());
        let (played, _) = Played::exported(&takes, 30);
        assert_eq!(played.pictures[..180], Vec::from_iter(0..180));
        played.hears(1..12);
    }
}

#[test]
fn a_pipe_has_as_many_frames_whether_or_not_its_process_crashes() {
    // The first clip's sound outlasts its pictures by its codec's padding. The second's begins before them.
    for format in ["matroska", "mp4 -movflags frag_keyframe+empty_moov"] {
        let sources = "-v error -f lavfi -i testsrc2=s=384x192:r=30 -f lavfi -i sine=r=48000";
        let arguments = format!("{sources} -t 2 -c:v libx264 -bf 2 -g 30 -c:a aac -f {format} -");
        let clip = Command::new("ffmpeg").args(arguments.split(' ')).output().unwrap().stdout;
        let whole = frames(&first_take_of(Process::new().read_pipe(&clip), usize::MAX, now).0);
        for kept in [0, 40] {
            let process = Process::new();
            let begun = Some(process.read_pipe(&clip)).filter(|_| kept > 0);
            let (own, claims) = begun.map(|it| first_take_of(it, kept, now)).unwrap_or_default();
            claims.into_iter().take(kept).for_each(Claim::release);
            assert_eq!(frames(&own) + frames(&process.crash()), whole, "{format}, {kept} kept");
        }
    }
}

/// A pipe that stays open, and whose sender has written so many pictures, at ten a second.
struct OpenPipe {
    name: String,
    clip: Vec<u8>,
    _sender: (std::fs::File, TempDir),
}

fn clip_of(encoding: &str, pictures: usize) -> Vec<u8> {
    let sources = "-v error -f lavfi -i testsrc2=s=384x192:r=10 -f lavfi -i sine=r=48000";
    let arguments = format!("{sources} -t {} {encoding} -", pictures as f64 / 10.0);
    Command::new("ffmpeg").args(arguments.split(' ')).output().unwrap().stdout
}

impl OpenPipe {
    fn new(encoding: &str, pictures: usize) -> Self {
        Self::of(clip_of(encoding, pictures))
    }

    fn of(clip: Vec<u8>) -> Self {
        let folder = TempDir::new().unwrap();
        let name = folder.path().join("pipe").display().to_string();
        assert!(Command::new("mkfifo").arg(&name).status().unwrap().success());
        let sender = std::fs::File::options().read(true).write(true).open(&name).unwrap();
        let (mut writer, bytes) = (sender.try_clone().unwrap(), clip.clone());
        std::thread::spawn(move || writer.write_all(&bytes));
        Self { name, clip, _sender: (sender, folder) }
    }
}

fn open(name: &str, log: &Arc<StreamLog>, timeout: Duration) -> Result<Input, Error> {
    let new_log = || Ok(log.clone());
    Input::open_with_optics(name, &[], None, Default::default(), timeout, Some(&new_log))
}

fn frames(takes: &Recording) -> usize {
    takes.iter().map(|it| it.1.len()).sum()
}

#[test]
fn a_recorded_pipe_with_sound_begins_with_its_first_seconds() {
    for format in ["matroska", "mp4 -movflags frag_keyframe+empty_moov"] {
        let pipe = OpenPipe::new(&format!("-c:v libx264 -bf 0 -c:a aac -f {format}"), 70);
        assert!(
            open(&pipe.name, &Process::new().log, 9 * TIMEOUT).unwrap().has_sound(),
            "{format}"
        );
    }
}

#[test]
fn a_crash_loses_nothing_of_a_pipe_that_is_still_being_studied() {
    for (encoding, pictures) in [
        ("-c:v libx264 -bf 0 -c:a pcm_s16le -f mov -movflags frag_keyframe+empty_moov", 5),
        ("-c:v libx264 -an -f h264", 30),
        ("-c:v mpeg2video -an -f vob", 30),
        ("-c:v mpeg2video -an -f mpegts", 10),
    ] {
        let (pipe, live) = (OpenPipe::new(encoding, pictures), Process::new());
        let (name, log) = (pipe.name.clone(), live.log.clone());
        std::thread::spawn(move || open(&name, &log, 9 * TIMEOUT).map(drop));
        eventually(|| {
            std::fs::read(live.folder.path().join("opening")).is_ok_and(|it| it == pipe.clip)
        });
        assert_eq!(frames(&live.copy().crash()), pictures, "{encoding}");
    }
}

/// A pipe of MP4 that has stalled after 120 pictures, of which the last 40 lack their sound.
fn stalled_in_a_fragment() -> OpenPipe {
    let encoding =
        "-c:v libx264 -bf 0 -g 40 -c:a aac -f mp4 -movflags frag_keyframe+empty_moov+separate_moof";
    let mut clip = clip_of(encoding, 160);
    let (mut at, mut ends) = (0, Vec::new());
    while let Some((&len, rest)) = clip[at..].split_first_chunk() {
        at += u32::from_be_bytes(len) as usize;
        ends.extend(rest.starts_with(b"mdat").then_some(at));
    }
    // Pictures and sound take turns, and these are the pictures of the third fragment.
    clip.truncate(ends[4]);
    OpenPipe::of(clip)
}

/// Waits until the log of that pipe has all its pictures, and returns its input.
fn read_until_the_stall(pipe: &OpenPipe, live: &Process) -> Input {
    let input = open(&pipe.name, &live.log, 9 * TIMEOUT).unwrap();
    eventually(|| {
        let crashed = live.copy();
        // A log keeps a pipe's own bytes only until its first take.
        _ = std::fs::remove_file(crashed.folder.path().join("opening.json"));
        // ffmpeg keeps its newest packet until another comes.
        (119..=120).contains(&frames(&crashed.crash()))
    });
    input
}

#[test]
fn a_crash_keeps_the_pictures_of_a_fragment_whose_sound_has_yet_to_come() {
    read_until_the_stall(&stalled_in_a_fragment(), &Process::new());
}

#[test]
fn a_stop_records_the_pictures_of_a_fragment_whose_sound_has_yet_to_come() {
    let (pipe, process) = (stalled_in_a_fragment(), Process::new());
    let input = read_until_the_stall(&pipe, &process);
    let (closing, closed) = mpsc::channel();
    input.account().demand_all(move |balance, _| _ = closing.send(balance));
    // Each frame is then overdue.
    let mut live = encoder(input, 0, || Time(now().0 * 100));
    live.record_voices(VoiceInbox::default());
    live.stop();
    recorded(live, |_, _, _| ());
    let balance = closed.recv_timeout(TIMEOUT).unwrap();
    assert!(balance.published >= 119 && balance.published == balance.received, "{balance:?}");
}

#[test]
fn a_pipe_that_stalls_before_it_has_been_opened_is_left_to_its_log() {
    let (pipe, process) = (OpenPipe::new("-c:v libx264 -an -f h264", 10), Process::new());
    let opened = open(&pipe.name, &process.log, Duration::from_secs(5));
    assert!(matches!(opened, Err(Error::Stalled(_))));
    let is_spent = process.folder.is_spent.clone();
    let takes = process.crash_and(|| assert!(!is_spent.load(Ordering::Relaxed)));
    assert_eq!(frames(&takes), 10);
}

#[test]
fn a_backlog_of_a_stream_that_had_moved_keeps_its_place_among_the_other_tilers_takes() {
    for kept in [0, 20] {
        let mut shares = shares(&tags(30, AAC), &[0..50, 30..130, 120..180]);
        let (process, stream) = Process::of_tiler(shares.remove(1));
        let mut takes = tiled(shares);
        let begun = Some(stream).filter(|_| kept > 0).map(|it| first_take(it, kept));
        let (own, claims) = begun.unwrap_or_default();
        claims.into_iter().take(kept).for_each(Claim::release);
        takes.splice(1..1, own.into_iter().chain(process.crash()));
        let (played, written) = Played::exported(&takes, 30);
        assert_eq!(played.pictures[..180], Vec::from_iter(0..180));
        assert!(gaps(&written).iter().all(|&it| it == Some(0.0)), "{written:?}");
        played.hears(1..12);
    }
}

#[test]
fn a_tilers_own_backlog_and_the_one_that_its_front_has_lent_again_are_exported_in_order() {
    for (released, kept) in [(95, 95), (95, 97), (98, 98)] {
        // The front had heard of 90 saved pictures and 100 that were played.
        let mut shares = shares(&tags(30, "-an -g 10"), &[0..110, 90..100, 100..180]);
        let (process, stream) = Process::of_tiler(shares.remove(0));
        let (mut takes, claims) = first_take(stream, kept);
        claims.into_iter().take(released).for_each(Claim::release);
        takes.extend(process.crash());
        takes.extend(tiled(shares));
        assert_eq!(
            Played::exported(&takes, 30).0.pictures,
            Vec::from_iter(0..180),
            "{released} {kept}"
        );
    }
}

#[test]
fn a_stream_that_had_no_take_is_recorded_even_if_its_clock_had_timed_nothing() {
    for count in [3, 90] {
        let process = Process::new();
        let is_sent = |tag: &Tag| tag.ms < count * 1000 / 30;
        drop(process.receive(tags(30, "-an").into_iter().filter(is_sent)));
        let takes = process.crash();
        assert_eq!(takes[0].0.id, SETUP.first_take);
        assert_eq!(Played::exported(&takes, 30).0.pictures, Vec::from_iter(0..count as usize));
    }
}

#[test]
fn pictures_that_were_waiting_for_the_clock_follow_those_that_it_had_timed() {
    let (process, mut tags) = (Process::new(), tags(30, "-an"));
    tags.iter_mut().filter(|tag| tag.ms > 5910).for_each(|tag| tag.ms += 100_000);
    drop(process.receive(tags));
    assert_eq!(Played::exported(&process.crash(), 30).0.pictures, Vec::from_iter(0..180));
}

/// The takes of a tiler that crashes after 15 frames, and whose spool has lacked room for these seconds of its share.
/// `talk` is given the claim of the last of those frames.
fn crash_with_holes(mut link: Link, seconds: &[usize], talk: impl FnOnce(&Claim)) -> Recording {
    // That record ends the share.
    link.0.pop();
    let (process, stream) = Process::of_tiler(link);
    let (mut takes, claims) = first_take(stream, 15);
    talk(&claims[14]);
    claims.into_iter().take(15).for_each(Claim::release);
    let folder = process.folder.path().to_owned();
    takes.extend(process.crash_and(|| {
        let mut segments =
            Vec::from_iter(std::fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()));
        segments.retain(|it| it.extension().is_some_and(|it| it == "pieces"));
        segments
            .sort_by_key(|it| it.file_stem().unwrap().to_str().unwrap().parse::<i64>().unwrap());
        seconds.iter().for_each(|&nth| std::fs::remove_file(&segments[nth]).unwrap());
    }));
    takes
}

#[test]
fn what_a_crashed_tilers_full_spool_lacks_is_named_and_displaces_no_other_tilers_pictures() {
    let mut links = shares(&tags(30, "-an -bf 0"), &[0..180, 0..170]);
    let others = tiled(links.split_off(1));
    let mut takes = crash_with_holes(links.remove(0), &[2, 4], |_| ());
    let (played, written) = Played::exported(&takes, 30);
    assert_eq!(played.pictures, Vec::from_iter((0..60).chain(90..120).chain(150..180)));
    assert_eq!(gaps(&written), [Some(0.0), Some(10.0), Some(10.0)]);
    // A reader puts a stream's takes in the order of their starts.
    takes.splice(1..1, others);
    assert_eq!(Played::exported(&takes, 30).0.pictures, Vec::from_iter(0..180));
}

#[test]
fn holes_that_are_too_many_for_a_take_each_are_named_too() {
    let link = shares(&tags(30, "-an -bf 0 -t 15"), std::slice::from_ref(&(0..450))).remove(0);
    let takes = crash_with_holes(link, &[1, 3, 5, 7, 9, 11, 13], |_| ());
    let written = Played::exported(&takes, 30).1;
    let damaged = |event| if let Event::Jump(it) = event { it.damaged_pictures() } else { 0 };
    let named: u32 = written.remarks.iter().map(|it| damaged(it.event)).sum();
    assert_eq!((gaps(&written).iter().flatten().sum::<f64>(), named), (50.0, 60));
    assert!(takes.len() <= 8);
}

#[test]
#[should_panic(expected = "stills displace saved pictures")]
fn known_issue_the_stills_of_a_sixth_hole_displace_saved_pictures() {
    let mut links = shares(&tags(30, "-an -bf 0 -t 15"), &[0..450, 0..440]);
    let others = tiled(links.split_off(1));
    let mut takes = crash_with_holes(links.remove(0), &[1, 3, 5, 7, 9, 11, 13], |_| ());
    takes.splice(1..1, others);
    let shown = Played::exported(&takes, 30).0.pictures;
    assert!((0..450).all(|it| shown.contains(&it)), "stills displace saved pictures");
}

#[test]
#[should_panic(expected = "the talk is out of its place")]
fn known_issue_talk_from_before_a_hole_comes_after_it() {
    let link = shares(&tags(30, "-an -bf 0"), std::slice::from_ref(&(0..180))).remove(0);
    let talk =
        |claim: &Claim| speech().for_each(|it| _ = claim.log_voice(TimeDelta::ms(1000), &it));
    let (played, _) = Played::exported(&crash_with_holes(link, &[4], talk), 30);
    let first = played.powers.iter().position(|&it| it > 0.02).unwrap();
    assert!(played.pictures[first].abs_diff(44) <= 3, "the talk is out of its place");
}

#[test]
fn voices_that_no_kept_frame_carried_are_recorded_in_their_place() {
    let process = Process::new();
    let (mut takes, claims) = first_take(process.receive(tags(30, "-an")), 150);
    for after_s in [0.0, 4.0] {
        speech().for_each(|voice| _ = claims[150].log_voice(TimeDelta::secs(after_s), &voice));
    }
    speech().for_each(|_| process.log.release_voice());
    claims.into_iter().take(150).for_each(Claim::release);
    takes.extend(process.crash());
    let (played, _) = Played::exported(&takes, 30);
    let loud = Vec::from_iter((0..played.powers.len()).filter(|&at| played.powers[at] > 0.02));
    assert!(loud.len() >= 5 && loud.iter().all(|at| (268..278).contains(at)), "{loud:?}");
}

#[test]
fn an_export_that_ends_with_a_crash_names_the_talk_that_is_lost_after_it() {
    let process = Process::new();
    let (mut takes, claims) = first_take(process.receive(tags(30, "-an")), 150);
    let broken_off = |takes: &Recording| {
        let remarks = Played::exported(takes, 30).1.remarks.into_iter();
        Vec::from_iter(remarks.filter(|it| it.event == Event::BrokeOff).map(|it| it.to_string()))
    };
    assert!(broken_off(&takes).is_empty());
    claims.into_iter().take(150).for_each(Claim::release);
    takes.extend(process.crash());
    let [said] = broken_off(&takes).try_into().unwrap();
    assert!(said.starts_with("at 6.0 s the recording breaks off") && said.ends_with("is lost"));
}

#[test]
fn voices_that_waited_from_before_the_last_kept_frame_are_recorded_beside_earlier_pictures() {
    let process = Process::new();
    let (mut takes, claims) = first_take(process.receive(tags(30, "-an")), 150);
    speech().for_each(|voice| _ = claims[150].log_voice(TimeDelta::secs(-4.0), &voice));
    claims.into_iter().take(150).for_each(Claim::release);
    takes.extend(process.crash());
    let (played, _) = Played::exported(&takes, 30);
    let loud = Vec::from_iter((0..played.powers.len()).filter(|&at| played.powers[at] > 0.02));
    assert!(loud.len() >= 5 && loud.iter().all(|at| (28..38).contains(at)), "{loud:?}");
}

#[test]
fn all_that_is_written_is_synced_though_nothing_more_arrives() {
    let process = Process::new();
    let _claims = first_take(process.receive(tags(30, "-an")), 1);
    let files = || std::fs::read_dir(process.folder.path()).unwrap().map(|it| it.unwrap().path());
    let is_synced = |path: PathBuf| {
        let len = path.metadata().unwrap().len();
        process.folder.synced.lock().unwrap().contains(&(path, len))
    };
    let all = || files().chain([process.folder.path().into()]);
    eventually(|| files().count() > 7 && all().all(is_synced));
}

#[test]
fn a_disk_that_hangs_is_named_and_keeps_no_stream_from_opening_or_ending() {
    let process = Process::new();
    let disk = process.folder.is_full.clone();
    let _hanging = disk.lock().unwrap();
    let (takes, claims) = first_take(process.receive(tags(30, "-an")), 30);
    assert_eq!(takes[0].1.len(), 30);
    eventually(|| process.log.problem().is_some_and(|it| it.contains("does not keep up")));
    drop((claims, process));
}

#[test]
fn a_full_disk_is_named() {
    let process = Process::new();
    *process.folder.is_full.lock().unwrap() = true;
    let _stream = process.receive(tags(30, "-an"));
    eventually(|| process.log.problem().is_some_and(|it| it == "it is full"));
}

#[test]
fn a_log_is_given_up_only_once_its_takes_have_kept_its_stream() {
    for (kept, is_spent) in [(30, false), (160, true)] {
        let process = Process::new();
        let (_, claims) = first_take(process.receive(tags(30, "-an")), kept);
        claims.into_iter().for_each(Claim::release);
        drop(process.log);
        process.closed.recv_timeout(TIMEOUT).unwrap();
        assert_eq!(process.folder.is_spent.load(Ordering::Relaxed), is_spent);
    }
}

#[test]
fn a_stream_that_is_left_to_its_log_is_recorded_from_there() {
    let (process, bytes) = (Process::new(), Cursor::new(flv(tags(30, "-an"))));
    let (log, is_spent) = (Some(process.log.clone()), process.folder.is_spent.clone());
    let stream = Sequel::of_stream(Container::Flv, bytes, || None, log);
    stream.account().demand_all(|balance, _| assert_eq!((balance.waiting, balance.lost), (180, 0)));
    stream.skip();
    assert_eq!(Played::exported(&process.crash(), 30).0.pictures, Vec::from_iter(0..180));
    assert!(!is_spent.load(Ordering::Relaxed));
}

#[test]
fn a_backlog_in_a_group_of_pictures_that_fills_several_segments_is_recorded() {
    let (process, mut tags) = (Process::new(), tags(30, "-an -g 180"));
    let filler = crate::backlog::side_data(1_000_000);
    tags.iter_mut()
        .filter(|tag| (1000..3300).contains(&tag.ms))
        .for_each(|tag| tag.body.extend(&filler));
    let bytes = Cursor::new(flv(tags));
    let stream = Sequel::of_stream(Container::Flv, bytes, || None, Some(process.log.clone()));
    let (mut takes, claims) = first_take(stream, 160);
    claims.into_iter().take(160).for_each(Claim::release);
    takes.extend(process.crash());
    assert_eq!(Played::exported(&takes, 30).0.pictures, Vec::from_iter(0..180));
}

#[test]
fn a_sync_that_fails_is_named() {
    let process = Process::new();
    std::fs::write(process.folder.path().join("failing"), "").unwrap();
    let _stream = process.receive(tags(30, "-an"));
    eventually(|| process.log.problem().is_some_and(|it| it.ends_with("sync: it is broken")));
}

#[test]
fn each_picture_is_exported_once_if_a_power_cut_has_left_the_log_unaware_of_saved_frames() {
    let (process, tags) = (Process::new(), tags(30, AAC));
    let (mut takes, claims) = first_take(process.receive(tags), 120);
    drop(claims);
    // The take's file begins with how far it has kept the stream, and how far it has encoded it.
    let path = process.folder.path().join("10.take");
    let put_back = move || {
        let mut bytes = std::fs::read(&path).unwrap();
        let start_s = f64::from_be_bytes(*bytes.first_chunk().unwrap());
        bytes[..16]
            .copy_from_slice([start_s + 1.0, start_s + 1.2].map(f64::to_be_bytes).as_flattened());
        std::fs::write(&path, bytes).unwrap();
    };
    takes.extend(process.crash_and(put_back));
    let (played, _) = Played::exported(&takes, 30);
    assert_eq!(played.pictures[..180], Vec::from_iter(0..180));
    played.hears(1..12);
    assert!(played.powers.iter().all(|&it| it < 0.16), "doubled: {:?}", played.powers);
}

#[test]
fn a_backlog_in_which_the_rate_rises_is_not_thinned() {
    let slow =
        "-an -vf select=gt(t\\,2.99)+not(mod(n\\,2)) -fps_mode passthrough -enc_time_base:v 1:1000";
    let process = Process::new();
    let (mut takes, claims) = first_take(process.receive(tags(30, slow)), 10);
    claims.into_iter().take(10).for_each(Claim::release);
    takes.extend(process.crash());
    assert_eq!(takes[0].0.fps, 15.0);
    Played::exported(&takes, 30).0.shows((0..90).step_by(2).chain(90..180));
}

#[test]
fn the_gap_after_a_recovered_backlog_is_counted_from_its_end() {
    let process = Process::new();
    let (mut takes, claims) = first_take(process.receive(tags(30, "-an")), 150);
    claims.into_iter().take(150).for_each(Claim::release);
    takes.extend(process.crash());
    let again = Push::probe(Container::Flv, Cursor::new(flv(tags(30, "-an -t 1")))).unwrap();
    takes.push(recorded(encoder(again.decode(30.0).unwrap(), 8010, || Time(0)), |_, _, _| ()));
    assert_eq!(gaps(&Played::exported(&takes, 30).1), [Some(0.0), Some(20.0)]);
}

#[test]
fn a_crash_costs_no_picture_of_a_camera_whose_clock_is_fast() {
    for released in [160, 150] {
        let (process, mut tags) = (Process::new(), tags(30, "-an"));
        tags.iter_mut().for_each(|tag| tag.ms -= tag.ms.saturating_sub(3000) / 60);
        let (mut takes, claims) = first_take(process.receive(tags), 160);
        claims.into_iter().take(released).for_each(Claim::release);
        takes.extend(process.crash());
        assert_eq!(Played::exported(&takes, 30).0.pictures, Vec::from_iter(0..180));
    }
}

#[test]
fn what_comes_after_a_stop_is_not_read() {
    let (sent, (bytes, mut camera)) = (tags(30, "-an"), io::pipe().unwrap());
    let mut parts = sent.into_iter().map(|tag| flv([tag]).split_off(13));
    let mut send = |part: Vec<u8>| io::Write::write_all(&mut camera, &part);
    let stream = Sequel::of_stream(Container::Flv, bytes, || None, None);
    [flv([])].into_iter().chain(parts.by_ref().take(90)).try_for_each(&mut send).unwrap();
    let mut input = Push::resume(stream).unwrap().decode(30.0).unwrap();
    input.hurry(240.0);
    (0..80).for_each(|_| _ = crate::next_picture(&mut input));
    assert!(panorelay_media::Source::end_after_backlog(&mut input));
    _ = parts.take(5).try_for_each(&mut send);
    let send = Mutex::new(send);
    eventually(|| send.lock().unwrap()(vec![0]).is_err());
}

/// The export of a stream whose process has crashed after keeping so many frames.
fn after_a_crash(tags: Vec<Tag>, kept: usize) -> Played {
    let process = Process::new();
    let (mut takes, claims) = first_take(process.receive(tags), kept);
    claims.into_iter().take(kept).for_each(Claim::release);
    takes.extend(process.crash());
    Played::exported(&takes, 30).0
}

/// The picture and the sound's energy of each frame of a backlog, whose decoder is replaced after these frames.
fn backlog_with_failures(clip: &[u8], failures: &[usize]) -> Vec<(Vec<u8>, f32)> {
    let (process, bytes) = (Process::new(), Cursor::new(clip.to_vec()));
    let stream = Sequel::of_stream(Container::Flv, bytes, || None, Some(process.log.clone()));
    eventually(|| process.log.has_ended());
    let (mut input, mut frames) = (Push::resume(stream).unwrap().decode(30.0).unwrap(), Vec::new());
    assert!(input.end_after_backlog());
    loop {
        input.hurry(240.0);
        let Some(picture) = crate::next_picture(&mut input) else { break };
        frames.push((picture.bytes().to_vec(), input.sound().iter().map(|it| it[0] * it[0]).sum()));
        if failures.contains(&frames.len()) {
            input = Push::resume(input.after_failure().unwrap()).unwrap().decode(30.0).unwrap();
            assert!(input.after_failure().is_none(), "one that gives nothing is not replaced");
        }
    }
    let balance = input.account().balance();
    assert_eq!((balance.received, balance.published), (180, 180));
    frames
}

#[test]
fn a_backlog_has_the_same_frames_whether_or_not_its_decoder_is_replaced() {
    let clip = flv(tags(30, &format!("{AAC} -bf 2 -g 30")));
    let [whole, broken] = [&[][..], &[46, 47, 90]].map(|it| backlog_with_failures(&clip, it));
    assert_eq!(broken.len(), whole.len());
    let loudest = whole.iter().map(|it| it.1).fold(0.0, f32::max);
    for (frame, (one, other)) in whole.iter().zip(&broken).enumerate() {
        assert!(one.0 == other.0, "the picture of frame {frame}");
        assert!((one.1 - other.1).abs() < loudest / 10.0, "{frame}: {} or {}", one.1, other.1);
    }
}

#[test]
fn a_backlog_whose_sound_is_seconds_ahead_is_recorded() {
    let mut tags = tags(30, &format!("{AAC} -t 8"));
    let sent_ms = |tag: &Tag| {
        if tag.kind == SOUND { tag.ms.saturating_sub(2200).max(tag.ms / 8) } else { tag.ms }
    };
    tags.sort_by_key(|tag| (!tag.is_header(), sent_ms(tag)));
    let played = after_a_crash(tags, 110);
    played.shows(0..240);
    played.hears(9..16);
}

#[test]
fn sound_that_begins_within_a_backlog_is_recorded() {
    let mut tags = tags(30, AAC);
    tags.retain(|tag| tag.kind != SOUND || tag.is_header() || tag.ms > 3200);
    let played = after_a_crash(tags, 20);
    played.shows(0..180);
    played.hears(7..12);
}

#[test]
fn a_backlog_has_the_sound_before_its_first_picture_even_if_none_comes() {
    for back_ms in [3990, u32::MAX] {
        let mut tags = tags(30, &format!("{AAC} -bf 0"));
        tags.retain(|tag| tag.kind == SOUND || !(1990..back_ms).contains(&tag.ms));
        // The stream ends, since a decoder would hold its last pictures back for as long as it is open.
        let (process, bytes) = (Process::new(), Cursor::new(flv(tags)));
        let stream = Sequel::of_stream(Container::Flv, bytes, || None, Some(process.log.clone()));
        let (mut takes, claims) = first_take(stream, 68);
        claims.into_iter().take(68).for_each(Claim::release);
        takes.extend(process.crash());
        let (played, _) = Played::exported(&takes, 30);
        // A beep begins at every fifteenth frame, whether or not that has a picture to find it by.
        let is_heard = |beep: usize| {
            played.powers[15 * beep + 1] > 0.05 && played.powers[15 * beep - 2] < 0.001
        };
        assert!((5..12).all(is_heard), "{played:?}");
        assert_eq!(played.pictures[59..119], [59; 60]);
    }
}

#[test]
fn a_backlog_of_an_open_stream_has_the_sound_before_its_first_picture() {
    let mut tags = tags(30, &format!("{AAC} -bf 0"));
    tags.retain(|tag| tag.kind == SOUND || !(1990..3990).contains(&tag.ms));
    let played = after_a_crash(tags, 68);
    played.hears(8..12);
    assert!((5..8).all(|beep| played.powers[15 * beep + 1] > 0.05), "{played:?}");
}

#[test]
fn a_crash_brings_nothing_of_a_deleted_stream_back_and_keeps_what_came_after_it() {
    let (process, (bytes, mut camera)) = (Process::new(), io::pipe().unwrap());
    let mut tags = tags(30, "-an -bf 0");
    let later = tags.split_off(tags.iter().position(|tag| tag.ms > 3310).unwrap());
    process.log.accept(Container::Flv, bytes, || None);
    let loan = process.log.lend_live().unwrap();
    camera.write_all(&flv(tags)).unwrap();
    eventually(|| process.log.received() >= 99);
    let (_, claims) = first_take(Sequel::of_loan(&loan), 20);
    speech().for_each(|voice| _ = claims[0].log_voice(TimeDelta::secs(7.0), &voice));
    let (first, stream) = (process.log.received() as usize, StreamId::new(b"second"));
    process.log.begin_anew(stream, TakeId(50));
    claims.into_iter().for_each(Claim::release);
    camera.write_all(&flv(later)[13..]).unwrap();
    drop((loan, camera));
    eventually(|| process.log.has_ended());
    let folder = process.folder.clone();
    let (played, _) = Played::exported(
        &process.crash_and(|| {
            let found = Backlog::find(folder.path()).unwrap();
            assert_eq!(Vec::from_iter(found.iter().map(|it| it.setup.stream)), [Some(stream)]);
            assert!(found[0].earlier_take().is_none() && found[0].voices.is_empty());
        }),
        30,
    );
    assert_eq!(played.pictures, Vec::from_iter(first..180));
}

#[test]
fn what_a_log_of_fd232922_has_noted_as_deleted_is_not_recorded() {
    let process = Process::new();
    let (_, claims) = first_take(process.receive(tags(30, "-an -bf 0")), 20);
    claims.into_iter().take(20).for_each(Claim::release);
    let folder = process.folder.path().to_owned();
    let takes = process.crash_and(|| {
        // The take's file begins with the time of the first picture that it has not kept.
        let take = std::fs::read(folder.join("10.take")).unwrap();
        let until_s = f64::from_be_bytes(*take.first_chunk().unwrap()) + 79.5 / 30.0;
        let times_s = [f64::MIN, until_s].map(f64::to_le_bytes).concat();
        let head = [16, panorelay_proto::unit::checksum(&times_s)].map(u32::to_be_bytes).concat();
        std::fs::write(folder.join("deleted"), [head, times_s].concat()).unwrap();
    });
    assert_eq!(Played::exported(&takes, 30).0.pictures, Vec::from_iter(100..180));
}
