//! An input that breaks off is played up to there and then fails, and a whole one never does.

use std::fs::File;
use std::io::Write;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use panorelay_media::{Advance, Error, Input, LogSetup, NewLog, Source, StreamLog};

const SOURCES: &str = "-f lavfi -i testsrc2=s=128x64:r=10:d=6 -f lavfi -i sine=d=6:r=48000";
/// A name for each container, and how it is written.
const CONTAINERS: [(&str, &str); 11] = [
    ("fast.mp4", "-movflags +faststart"),
    ("fragments.mp4", "-g 10 -movflags frag_keyframe+empty_moov"),
    ("fragments.mov", "-g 10 -movflags frag_keyframe"),
    ("late.mp4", "-movflags +faststart -output_ts_offset 100"),
    ("plain.mkv", ""),
    ("late.mkv", "-output_ts_offset 100"),
    ("plain.webm", "-c:v libvpx -c:a libopus"),
    ("plain.avi", "-c:v libx264 -c:a aac"),
    ("silent.avi", "-an -c:v mjpeg"),
    ("plain.flv", "-c:v libx264 -c:a aac"),
    ("plain.ts", "-c:v libx264 -c:a aac"),
];

fn write(folder: &Path, name: &str, arguments: &str) -> PathBuf {
    let path = folder.join(name);
    let mut ffmpeg = Command::new("ffmpeg");
    ffmpeg.args(["-v", "error"]).args(arguments.split_whitespace()).arg(&path);
    assert!(ffmpeg.status().unwrap().success(), "{arguments}");
    path
}

/// Cuts a file off a little after so much of it, and so within a packet of MPEG-TS.
fn cut(path: &Path, share: f64) {
    let file = File::options().write(true).open(path).unwrap();
    file.set_len((file.metadata().unwrap().len() as f64 * share) as u64 | 1).unwrap();
}

/// How many frames an input has, and how it ends.
fn play(name: &str, options: &str) -> (usize, Result<(), Error>) {
    play_logged(name, options, None)
}

fn play_logged(name: &str, options: &str, log: Option<NewLog>) -> (usize, Result<(), Error>) {
    let options = Vec::from_iter(options.split_whitespace().map(String::from));
    let timeout = Duration::from_secs(120);
    let mut input =
        Input::open_with_optics(name, &options, None, Default::default(), timeout, log).unwrap();
    let mut frames = 0;
    loop {
        match input.advance() {
            Ok(Advance::Ended) => return (frames, Ok(())),
            Ok(advance) => frames += usize::from(advance == Advance::Frame),
            Err(error) => return (frames, Err(error)),
        }
    }
}

fn play_file(path: &Path, options: &str) -> (usize, Result<(), Error>) {
    play(path.to_str().unwrap(), options)
}

fn play_piped(path: &Path) -> (usize, Result<(), Error>) {
    pipe_logged(path, None)
}

fn record_piped(path: &Path) -> (usize, Result<(), Error>) {
    pipe_logged(path, Some(&|| Ok(StreamLog::in_memory(LogSetup::default()))))
}

fn pipe_logged(path: &Path, log: Option<NewLog>) -> (usize, Result<(), Error>) {
    let (fifo, bytes) = (path.with_extension("fifo"), std::fs::read(path).unwrap());
    assert!(Command::new("mkfifo").arg(&fifo).status().unwrap().success());
    let played = std::thread::scope(|scope| {
        scope.spawn(|| std::fs::write(&fifo, bytes));
        play_logged(fifo.to_str().unwrap(), "", log)
    });
    std::fs::remove_file(fifo).unwrap();
    played
}

fn play_served(path: &Path) -> (usize, Result<(), Error>) {
    play(&serve(path, usize::MAX), "")
}

/// The address of a file on a web server that knows no ranges, and answers only so many requests.
fn serve(path: &Path, requests: usize) -> String {
    let (listener, bytes) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), std::fs::read(path).unwrap());
    let url = format!("http://{}/clip", listener.local_addr().unwrap());
    let head = format!("HTTP/1.0 200 OK\r\nContent-Length: {}\r\n\r\n", bytes.len());
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten().take(requests) {
            _ = client.write_all(&[head.as_bytes(), &bytes].concat());
            _ = client.shutdown(std::net::Shutdown::Write);
            std::thread::spawn(move || std::io::copy(&mut client, &mut std::io::sink()));
        }
    });
    url
}

#[track_caller]
fn breaks_off((frames, ending): (usize, Result<(), Error>), case: &str) {
    assert!(
        frames >= 10 && matches!(ending, Err(Error::BreaksOff(_))),
        "{case}: {frames} {ending:?}"
    );
}

#[track_caller]
fn is_whole((frames, ending): (usize, Result<(), Error>), case: &str) {
    assert!(frames >= 10 && ending.is_ok(), "{case}: {frames} {ending:?}");
}

#[test]
fn a_file_of_any_container_fails_only_if_it_is_cut_short() {
    let folder = tempfile::tempdir().unwrap();
    for (name, options) in CONTAINERS {
        let path = write(folder.path(), name, &format!("{SOURCES} {options}"));
        is_whole(play_file(&path, ""), name);
        for share in [0.9, 0.6] {
            cut(&path, share);
            breaks_off(play_file(&path, ""), &format!("{share} of {name}"));
        }
    }
}

#[test]
fn so_does_one_that_comes_by_a_pipe_or_from_a_web_server() {
    let folder = tempfile::tempdir().unwrap();
    for (name, options) in [0, 4, 9].map(|nth| CONTAINERS[nth]) {
        let path = write(folder.path(), name, &format!("{SOURCES} {options}"));
        is_whole(play_piped(&path), name);
        is_whole(play_served(&path), name);
        cut(&path, 0.6);
        breaks_off(play_piped(&path), name);
        breaks_off(play_served(&path), name);
    }
}

#[test]
fn so_does_a_pipe_that_is_recorded_whether_it_is_copied_or_encoded_again() {
    let folder = tempfile::tempdir().unwrap();
    for (name, options) in [0, 4, 5, 6].map(|nth| CONTAINERS[nth]) {
        let path = write(folder.path(), name, &format!("{SOURCES} -pix_fmt yuv420p {options}"));
        is_whole(record_piped(&path), name);
        cut(&path, 0.6);
        breaks_off(record_piped(&path), name);
    }
}

#[test]
fn a_file_on_a_web_server_is_recorded_from_one_request_and_needs_no_log() {
    let (folder, (name, options)) = (tempfile::tempdir().unwrap(), CONTAINERS[0]);
    let url = serve(&write(folder.path(), name, &format!("{SOURCES} {options}")), 1);
    let new_log = || Err(std::io::Error::other("a log was begun"));
    let timeout = Duration::from_secs(120);
    let mut input =
        Input::open_with_optics(&url, &[], None, Default::default(), timeout, Some(&new_log))
            .unwrap();
    assert_eq!(input.advance().unwrap(), Advance::Frame);
}

#[test]
fn flv_that_is_cut_between_two_tags_fails() {
    let folder = tempfile::tempdir().unwrap();
    let path = write(folder.path(), "plain.flv", &format!("{SOURCES} -c:v libx264 -c:a aac"));
    let (bytes, mut end) = (std::fs::read(&path).unwrap(), 13);
    while end < bytes.len() * 2 / 3 {
        end +=
            15 + u32::from_be_bytes([0, bytes[end + 1], bytes[end + 2], bytes[end + 3]]) as usize;
    }
    std::fs::write(&path, &bytes[..end]).unwrap();
    breaks_off(play_file(&path, ""), "between tags");
}

#[test]
fn fragmented_mp4_that_is_cut_within_the_list_of_a_fragments_packets_fails() {
    let (folder, (name, options)) = (tempfile::tempdir().unwrap(), CONTAINERS[1]);
    let path = write(folder.path(), name, &format!("{SOURCES} {options}"));
    let bytes = std::fs::read(&path).unwrap();
    let list = bytes.windows(4).rposition(|it| it == b"moof").unwrap();
    std::fs::write(&path, &bytes[..list + 20]).unwrap();
    breaks_off(play_file(&path, ""), "within moof");
}

#[test]
fn ffmpegs_options_neither_hide_a_cut_nor_pass_for_one() {
    let folder = tempfile::tempdir().unwrap();
    let path = write(folder.path(), "plain.mkv", SOURCES);
    for options in ["-ss 3", "-t 2", "-itsscale 0.5", "-stream_loop 1"] {
        is_whole(play_file(&path, options), options);
    }
    cut(&path, 0.6);
    is_whole(play_file(&path, "-t 2"), "its start");
    for options in ["-ss 1", "-stream_loop 2", "-f matroska"] {
        breaks_off(play_file(&path, options), options);
    }
}

#[test]
fn a_longer_track_that_is_not_played_or_a_slow_picture_is_no_cut() {
    let folder = tempfile::tempdir().unwrap();
    let longer = format!("{SOURCES} -f lavfi -i sine=d=12 -map 0 -map 1 -map 2");
    let slow = "-f lavfi -i testsrc2=s=128x64:r=0.5:d=24";
    for (name, arguments) in [("longer", &longer[..]), ("slow", slow)] {
        for extension in ["mkv", "mp4", "avi"] {
            let path = write(folder.path(), &format!("{name}.{extension}"), arguments);
            is_whole(play_file(&path, ""), &format!("{path:?}"));
        }
    }
    is_whole(play_piped(&folder.path().join("longer.mkv")), "a pipe");
}

#[test]
fn a_pipe_may_end_before_the_limit_that_its_writer_had_announced() {
    let folder = tempfile::tempdir().unwrap();
    for format in ["flv", "matroska"] {
        let arguments = format!("-v error {SOURCES} -c:v libx264 -c:a aac -t 60 -f {format} -");
        let stream = Command::new("ffmpeg").args(arguments.split(' ')).output().unwrap().stdout;
        std::fs::write(folder.path().join("stream"), stream).unwrap();
        is_whole(play_piped(&folder.path().join("stream")), format);
        is_whole(record_piped(&folder.path().join("stream")), format);
    }
}

#[test]
#[should_panic(expected = "a part passes for the whole")]
fn known_issue_y4m_that_is_cut_within_a_picture_passes_for_whole() {
    let folder = tempfile::tempdir().unwrap();
    let path = write(folder.path(), "plain.y4m", &format!("{SOURCES} -an -pix_fmt yuv420p"));
    is_whole(play_file(&path, ""), "y4m");
    cut(&path, 0.61);
    let (frames, ending) = play_file(&path, "");
    assert!((30..40).contains(&frames), "it has {frames} frames");
    assert!(ending.is_err(), "a part passes for the whole");
}
