//! Unusual inputs are played whole and in order, or fail aloud.

use std::io::Write;
use std::net::TcpListener;

use panorelay_media::{Advance, Container, Format, Input, Picture, Push, Source};
use panorelay_proto::sphere::{Layout, Projection, Tile};

use crate::TIMEOUT;
use crate::camera::{AAC, PICTURE, Played, SOUND, Tag, clip, flv, packets, tags};

/// Why a file with these bytes fails. Empty if it does not.
fn failure(bytes: &[u8]) -> String {
    failure_with(bytes, &[])
}

fn failure_with(bytes: &[u8], options: &[&str]) -> String {
    let options = Vec::from_iter(options.iter().map(ToString::to_string));
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    let mut input = Input::open(file.path().to_str().unwrap(), &options, None, TIMEOUT).unwrap();
    loop {
        match input.advance() {
            Ok(Advance::Ended) => return String::new(),
            Ok(_) => {}
            Err(error) => return error.to_string(),
        }
    }
}

#[test]
fn a_file_that_is_cut_short_fails() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let path = file.path().display();
    crate::ffmpeg(&format!(
        "-y -f lavfi -i testsrc2=s=384x192:d=6 -movflags +faststart -f mp4 {path}"
    ));
    let bytes = std::fs::read(&file).unwrap();
    assert_eq!(failure(&bytes), "");
    assert!(failure(&bytes[..bytes.len() / 2]).contains("breaks off"));
}

/// What `publish` makes of a file with these bytes.
fn played(bytes: &[u8]) -> Played {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    Played::named(file.path().to_str().unwrap(), 30)
}

#[test]
fn a_file_whose_pids_change_is_played_whole() {
    let twice = with_other_pids();
    played(&twice).shows_clip(2);
    played_with(&twice, "-stream_loop 1").shows_clip(4);
}

#[test]
fn so_it_is_if_its_format_is_named() {
    for times in [1, 2] {
        let options = format!("-re -f mpegts -stream_loop {}", times - 1);
        played_with(&with_other_pids(), &options).shows_clip(2 * times);
    }
}

#[test]
fn it_fails_at_its_end_if_other_options_leave_it_to_ffmpeg() {
    let options = ["-threads", "2"];
    assert_eq!(failure_with(&clip(30, "-an -f mpegts"), &options), "");
    assert!(failure_with(&with_other_pids(), &options).contains("PIDs change"));
}

#[test]
#[should_panic(expected = "PIDs change")]
fn known_issue_ffmpeg_misplaces_the_last_picture_before_a_change_of_pids() {
    played_with(&with_other_pids(), "-threads 2").shows_clip(2);
}

/// A file that has the clip twice.
fn with_other_pids() -> Vec<u8> {
    let switched = "-an -mpegts_start_pid 512 -tables_version 1 -output_ts_offset 6 -f mpegts";
    [clip(30, "-an -f mpegts"), clip(30, switched)].concat()
}

fn played_with(bytes: &[u8], options: &str) -> Played {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    let options = Vec::from_iter(options.split_whitespace().map(String::from));
    let mut played = Played::default();
    played
        .add(&mut Input::open(file.path().to_str().unwrap(), &options, None, TIMEOUT).unwrap(), 30);
    played
}

#[test]
fn each_pass_of_a_repeated_mpegts_file_with_b_frames_is_whole_and_in_step() {
    let played = played_with(&clip(30, &format!("-bf 2 {AAC} -f mpegts")), "-stream_loop 5");
    played.shows_clip(6);
    let in_step = played.beeps.iter().filter(|(number, lag_ms)| *number == 5 && lag_ms.abs() <= 40);
    assert_eq!(in_step.count(), 6, "{played:?}");
}

#[test]
fn so_is_each_pass_of_a_short_one() {
    crate::pushed::each(
        [(0.7, "-bf 0"), (1.0, "-bf 2"), (1.2, "-pes_payload_size 0")],
        |(length_s, more)| {
            let short = clip(30, &format!("-t {length_s} {more} {AAC} -f mpegts"));
            let played = played_with(&short, "-stream_loop 19");
            let in_step =
                played.beeps.iter().filter(|(number, lag_ms)| *number == 1 && lag_ms.abs() <= 40);
            assert!(in_step.count() == 20 && played.losses.is_empty(), "{length_s} s: {played:?}");
        },
    );
}

#[test]
fn sound_before_a_files_first_picture_is_played() {
    for format in ["mpegts", "flv"] {
        let late = format!("-vf trim=start=4 -fps_mode passthrough {AAC} -f {format}");
        let beeps = played(&clip(30, &late)).beeps;
        assert!((1..12).all(|number| beeps.iter().any(|it| it.0 == number)), "{format}: {beeps:?}");
    }
}

#[test]
fn a_slow_camera_with_b_frames_is_played_in_order() {
    let sent = clip(2, &format!("-bf 3 -b_strategy 0 -g 10 {AAC} -f flv"));
    let pictures = Played::pushed(Container::Flv, sent, 2).pictures;
    assert!(pictures.is_sorted(), "out of order: {pictures:?}");
}

#[test]
fn sound_that_begins_late_in_a_file_is_played() {
    let mut late = tags(30, &format!("-t 8 {AAC}"));
    late.retain(|tag| {
        tag.kind == PICTURE || (tag.kind == SOUND && (tag.ms > 6200 || tag.is_header()))
    });
    late.iter_mut().filter(|tag| tag.kind == SOUND).for_each(|tag| tag.ms = tag.ms.max(6200));
    late.sort_by_key(|tag| tag.ms);
    let mut capture = flv(late);
    // Its header announces pictures alone.
    capture[4] = 1;
    // Repeats are left to ffmpeg, which cannot add a track.
    assert!(failure_with(&capture, &["-stream_loop", "1"]).contains("was left out"));
    let played = played(&capture);
    played.shows(0..240);
    played.hears(13..16);
}

#[test]
fn a_files_default_tracks_are_played() {
    let others = "-filter_complex color=gray:s=384x192:d=6[v];aevalsrc=0:s=48000[a] -map [v] -map [a] -map 0 -map 1";
    let marks = "-disposition:0 0 -disposition:1 0 -disposition:2 default -disposition:3 default";
    let played = played(&clip(30, &format!("{others} {marks} -c:a pcm_s16le -f matroska")));
    played.shows_clip(1);
    played.hears(1..12);
}

#[test]
fn messages_of_side_data_are_no_pictures() {
    let mut sent = tags(30, "-an");
    let body = [&[0x27, 1, 0, 0, 0, 0, 0, 0, 20, 6, 5, 16][..], &[7; 16], &[0x80]].concat();
    sent.extend((0..118).map(|nth| Tag { kind: PICTURE, ms: 50 * nth + 10, body: body.clone() }));
    sent.sort_by_key(|tag| tag.ms);
    assert_eq!(Played::pushed(Container::Flv, flv(sent), 30).pictures, Vec::from_iter(0..180));
}

#[test]
fn a_transport_packet_that_is_sent_twice_counts_once() {
    let clip = clip(30, "-an -f mpegts");
    let doubled = packets(&clip).flat_map(|(_, _, packet)| packet.repeat(2)).collect();
    assert_eq!(Played::pushed(Container::MpegTs, doubled, 30).pictures, Vec::from_iter(0..180));
}

#[test]
fn live_mpeg_2_with_b_frames_is_played_in_order() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("tcp://{}", listener.local_addr().unwrap());
    let clip = clip(30, "-an -c:v mpeg2video -q:v 2 -bf 2 -f mpegts");
    std::thread::spawn(move || listener.accept()?.0.write_all(&clip));
    Played::named(&url, 30).shows_clip(1);
}

#[test]
fn a_keyframe_of_several_megabytes_in_mpeg_ts_is_decoded_whole() {
    let noise = "color=s=2048x1024:r=10,geq=lum='16+200*random(0)':cb=128:cr=128";
    let encoding = "-frames 1 -c:v libx264 -preset ultrafast -qp 0";
    let key = crate::ffmpeg(&format!("-f lavfi -i {noise} {encoding} -f mpegts -"));
    assert!(key.len() > 2_200_000, "{}", key.len());
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, key).unwrap();
    let path = file.path().display();
    let stream = crate::ffmpeg(&format!(
        "-i {path} -vf loop=5:1,setpts=N/10/TB -r 10 {encoding} -frames 6 -f mpegts -"
    ));
    let push = Push::probe(Container::MpegTs, std::io::Cursor::new(stream)).unwrap();
    let mut input = push.decode(10.0).unwrap();
    let layout = Layout::grid(Projection::Erp, 1, 1);
    input.prepare(&Format { layout, width: 2048, fps: 10.0, top_rate: None });
    assert_eq!(input.advance().unwrap(), Advance::Frame);
    let mut picture = Picture::new(input.size());
    input.paint(Tile(0), &mut picture);
    let whole = crate::ffmpeg(&format!("-i {path} -f rawvideo -"));
    assert!(picture.bytes().iter().zip(whole).all(|(shown, sent)| shown.abs_diff(sent) <= 1));
}

#[test]
fn slices_in_tags_of_their_own_are_one_picture() {
    let apart = |tag: Tag| {
        if tag.kind != PICTURE || tag.body[1] != 1 {
            return vec![tag];
        }
        let mut rest = &tag.body[5..];
        let units = std::iter::from_fn(|| {
            rest.split_off(..4 + u32::from_be_bytes(*rest.first_chunk()?) as usize)
        });
        let slices = units.filter(|unit| matches!(unit[4] & 31, 1 | 5));
        slices.map(|unit| Tag { body: [&tag.body[..5], unit].concat(), ..tag }).collect()
    };
    let sent = flv(tags(30, &format!("{AAC} -slices 3")).into_iter().flat_map(apart));
    let played = Played::pushed(Container::Flv, sent, 30);
    assert_eq!(played.pictures[..180], Vec::from_iter(0..180));
    played.hears(1..12);
}

#[test]
fn aac_with_the_headers_of_adts_needs_no_setup() {
    let mut sent = tags(30, AAC);
    sent.retain(|tag| tag.kind != SOUND || !tag.is_header());
    for Tag { body, .. } in sent.iter_mut().filter(|tag| tag.kind == SOUND) {
        let header = 0xff_f14c_4000_1ffc | (body.len() as u64 + 5) << 13;
        body.splice(2..2, header.to_be_bytes().into_iter().skip(1));
    }
    let played = Played::pushed(Container::Flv, flv(sent), 30);
    played.shows_clip(1);
    played.hears(1..12);
}

#[test]
fn a_gap_is_named_in_a_stream_without_sound() {
    let mut sent = tags(30, "-an");
    sent.retain(|tag| !(3190..3990).contains(&tag.ms));
    let jumps = Played::pushed(Container::Flv, flv(sent), 30).jumps;
    assert!(jumps.len() == 1 && (jumps[0].size_s - 0.8).abs() < 0.01, "{jumps:?}");
}

#[test]
fn rtsp_with_b_frames_is_played() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, clip(30, "-an -bf 2 -f flv")).unwrap();
    let url =
        format!("rtsp://{}/live", TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap());
    let sending = format!(
        "-v quiet -re -i {} -c copy -f rtsp -rtsp_transport tcp {url}",
        file.path().display()
    );
    std::thread::spawn(move || {
        let send = || {
            std::process::Command::new("ffmpeg").args(sending.split(' ')).output().unwrap().status
        };
        // It is refused until the input listens.
        (0..1000).any(|_| send().success())
    });
    let (options, mut played) = (["-rtsp_flags", "listen"].map(String::from), Played::default());
    played.add(&mut Input::open(&url, &options, None, TIMEOUT).unwrap(), 30);
    played.shows(1..175);
}

#[test]
fn a_whole_input_that_states_no_length_does_not_fail() {
    assert_eq!(failure(&crate::ffmpeg("-f lavfi -i testsrc2=s=384x192:d=1 -f mpjpeg -")), "");
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/live.flv", listener.local_addr().unwrap());
    let answer = [&b"HTTP/1.0 200 OK\r\n\r\n"[..], &clip(30, "-an -f flv")].concat();
    std::thread::spawn(move || {
        let (mut client, _) = listener.accept()?;
        client.write_all(&answer)?;
        client.shutdown(std::net::Shutdown::Write)?;
        std::io::copy(&mut client, &mut std::io::sink())
    });
    Played::named(&url, 30).shows_clip(1);
}
