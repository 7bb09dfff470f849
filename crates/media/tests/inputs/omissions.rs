//! Unusual inputs are played whole and in order, or fail aloud.

use std::io::Write;
use std::net::TcpListener;

use panorelay_media::{Advance, Container, Input, Source};

use crate::TIMEOUT;
use crate::camera::{PICTURE, Played, SOUND, Tag, clip, flv, packets, tags};

/// Why a file with these bytes fails. Empty if it does not.
fn failure(bytes: &[u8]) -> String {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    let mut input = Input::open(file.path().to_str().unwrap(), &[], None, TIMEOUT).unwrap();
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

#[test]
#[should_panic(expected = "a track of video")]
fn known_issue_a_file_whose_pids_change_ends_there_in_silence() {
    let switched = "-an -mpegts_start_pid 512 -tables_version 1 -output_ts_offset 12 -f mpegts";
    let capture = [clip(30, "-an -t 12 -f mpegts"), clip(30, switched)].concat();
    assert!(failure(&capture).contains("a track of video"));
}

#[test]
fn a_file_whose_late_sound_is_left_out_fails() {
    let mut late = tags(30, "-t 12 -c:a pcm_s16le -ar 44100");
    late.retain(|tag| tag.kind == PICTURE || (tag.kind == SOUND && tag.ms > 9000));
    let mut capture = flv(late);
    // Its header announces pictures alone.
    capture[4] = 1;
    assert!(failure(&capture).contains("a track of audio"));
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
