//! The codecs and packets of RTMP, built here since ffmpeg 5.1 writes few of them.

use std::process::Command;

use serde_json::Value;

use crate::chart::{BT709, H264, HEVC, clip, error};
use crate::sound::{STEREO, ambisonic_opus, is_in_place, levels, with_sound};
use crate::ways::Way;

/// How Enhanced RTMP wraps a packet.
#[derive(Clone, Copy, Debug)]
enum Wrapping {
    Plain,
    ModEx,
    /// Each track in tags of its own.
    OneTrack,
    ManyTracks,
    ManyCodecs,
}

/// The bytes in one of ffprobe's hex dumps.
fn undump(dump: &Value) -> Vec<u8> {
    let lines = dump.as_str().unwrap().lines().skip(1);
    let digits = String::from_iter(lines.flat_map(|line| line[10..50].split(' ')));
    (0..digits.len())
        .step_by(2)
        .map(|at| u8::from_str_radix(&digits[at..at + 2], 16).unwrap())
        .collect()
}

/// The bodies of the tags for one packet. Where there are tracks, a second one holds rubbish.
fn wrap(wrapping: Wrapping, high: u8, packet_type: u8, name: &[u8], data: &[u8]) -> Vec<Vec<u8>> {
    let multitrack = high | if name.ends_with(b"1") { 6 } else { 5 };
    let (main, other) =
        ([&(data.len() as u32).to_be_bytes(), data].concat(), [1, 0, 0, 5, 9, 9, 9, 9, 9]);
    match wrapping {
        Wrapping::Plain => vec![[&[high | packet_type], name, data].concat()],
        Wrapping::ModEx => vec![[&[high | 7, 2, 0, 1, 0, packet_type], name, data].concat()],
        Wrapping::OneTrack => vec![
            [&[multitrack, packet_type], name, &other].concat(),
            [&[multitrack, packet_type], name, &[0], data].concat(),
        ],
        Wrapping::ManyTracks => {
            vec![[&[multitrack, 0x10 | packet_type], name, &other, &main].concat()]
        }
        Wrapping::ManyCodecs => {
            vec![[&[multitrack, 0x20 | packet_type][..], b"av01", &other, name, &main].concat()]
        }
    }
}

/// The picture and the sound of a Matroska file, as FLV whose codecs have these `names`.
fn enhanced(file: &[u8], names: [&[u8; 4]; 2], wrapping: Wrapping) -> Vec<u8> {
    let path = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&path, file).unwrap();
    let arguments = "-v error -show_streams -show_packets -show_data -of json".split(' ');
    let output = Command::new("ffprobe").args(arguments).arg(path.path()).output().unwrap();
    let found: Value = serde_json::from_slice(&output.stdout).unwrap();

    let mut flv = b"FLV\x01\x05\0\0\0\x09\0\0\0\0".to_vec();
    let mut add = |track: usize, time_ms: u32, is_key: bool, packet_type: u8, data: Vec<u8>| {
        for body in
            wrap(wrapping, if is_key { 0x90 } else { 0xa0 }, packet_type, names[track], &data)
        {
            let head =
                [(9 - track as u32) << 24 | body.len() as u32, time_ms << 8].map(u32::to_be_bytes);
            flv.extend([head.as_flattened(), &[0; 3], &body, &[0; 4]].concat());
        }
    };
    (0..2).for_each(|track| add(track, 0, true, 0, undump(&found["streams"][track]["extradata"])));
    for packet in found["packets"].as_array().unwrap() {
        let track = packet["stream_index"].as_u64().unwrap() as usize;
        let time_ms = (100 + packet["pts"].as_i64().unwrap()) as u32;
        let is_key = packet["flags"].as_str().unwrap().starts_with('K');
        add(track, time_ms, is_key, [3, 1][track], undump(&packet["data"]));
    }
    flv
}

#[track_caller]
fn plays(case: &str, flv: &[u8]) {
    let played = Way::Push.play(flv).unwrap_or_else(|error| panic!("{case}: {error}"));
    assert!(
        played.pictures.len() >= 10 && played.pictures.iter().all(|it| error(it) < 10.0),
        "{case}"
    );
    is_in_place(case, &played.sound, 0.5);
}

#[test]
fn hevc_and_opus_play_however_they_are_wrapped() {
    use Wrapping::*;
    let file = with_sound(STEREO, &format!("{HEVC} -c:a libopus"), "mkv");
    for wrapping in [Plain, ModEx, OneTrack, ManyTracks, ManyCodecs] {
        plays(&format!("{wrapping:?}"), &enhanced(&file, [b"hvc1", b"Opus"], wrapping));
    }
    plays("AAC", &enhanced(&with_sound(STEREO, "-c:a aac", "mkv"), [b"avc1", b"mp4a"], OneTrack));
    plays("ambisonic", &enhanced(&ambisonic_opus(), [b"avc1", b"Opus"], Plain));
}

#[test]
fn the_older_codecs_of_sound_play_at_their_pitch() {
    for codec in ["libmp3lame -ar 44100", "pcm_s16le -ar 22050"] {
        plays(codec, &with_sound(STEREO, &format!("-c:a {codec}"), "flv"));
    }
    for codec in ["pcm_alaw", "pcm_mulaw"] {
        let flv = with_sound("A:c=mono", &format!("-c:a {codec} -ar 8000"), "flv");
        let [ahead, ..] = levels(&Way::Push.play(&flv).unwrap().sound, 0.5);
        assert!(ahead.iter().all(|level| (0.06..0.11).contains(level)), "{codec}: {ahead:?}");
    }
}

#[test]
fn any_other_codec_is_refused_by_its_name() {
    let file = with_sound(STEREO, "-c:a aac", "mkv");
    for (flv, name) in [
        (clip(BT709, "-c:v flv1", "flv"), "flv1"),
        (with_sound(STEREO, &format!("{H264} -c:a adpcm_swf -ar 44100"), "flv"), "ADPCM"),
        (enhanced(&file, [b"av01", b"mp4a"], Wrapping::Plain), "AV1"),
        (enhanced(&file, [b"avc1", b"ac-3"], Wrapping::Plain), "ac-3"),
    ] {
        let why = Way::Push.play(&flv).err().map(|error| error.to_string());
        assert!(
            why.as_ref().is_some_and(|why| why.contains(&format!("has {name},"))),
            "{name}: {why:?}"
        );
    }
}
