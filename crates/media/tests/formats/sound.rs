//! Channels. Each clip has a tone ahead, one to the left and one to the right.

use std::f32::consts::TAU;

use panorelay_media::sound::Sample;

use crate::chart::{BT709, H264, SOURCE, ffmpeg, mp4_box, with_boxes};
use crate::ways::Way;

const HERTZ: [f32; 3] = [400.0, 700.0, 1300.0];
pub const STEREO: &str = "A/2+L|A/2+R:c=stereo";
/// W, Y, Z and X.
pub const AMBISONIC: &str = "A+L+R|L-R|0|A:c=4.0";

/// The chart with `channels`, in which A, L and R stand for the tones.
pub fn with_sound(channels: &str, encoding: &str, extension: &str) -> Vec<u8> {
    let tones = ["A", "L", "R"].into_iter().zip(HERTZ);
    let channels = tones.fold(channels.to_owned(), |text, (name, hertz)| {
        text.replace(name, &format!("0.1*sin({}*t)", hertz * TAU))
    });
    let sound = format!("-f lavfi -i aevalsrc={channels}:s=48000:d=1");
    ffmpeg(&format!("{SOURCE} {sound} -vf {BT709} {H264} {encoding}"), extension)
}

/// For each tone, its amplitude on the left and on the right, in the 10 ms from `start_s`.
pub fn levels(sound: &[Sample], start_s: f32) -> [[f32; 2]; 3] {
    let part = &sound[(start_s * 48_000.0) as usize..][..480];
    HERTZ.map(|hertz| {
        [0, 1].map(|side| {
            let terms =
                part.iter().zip(0..).map(|(it, nth)| (it[side], nth as f32 * hertz * TAU / 48e3));
            let sum =
                |wave: fn(f32) -> f32| terms.clone().map(|(it, at)| it * wave(at)).sum::<f32>();
            sum(f32::sin).hypot(sum(f32::cos)) / 240.0
        })
    })
}

#[track_caller]
pub fn is_in_place(case: &str, sound: &[Sample], start_s: f32) {
    let all @ [ahead, left, right] = levels(sound, start_s);
    let is_even = |a: f32, b: f32| a > 0.03 && (a / b - 1.0).abs() < 0.15;
    let is_apart = left[1] < left[0] / 8.0 && right[0] < right[1] / 8.0;
    assert!(
        is_even(ahead[0], ahead[1]) && is_even(left[0], right[1]) && is_apart,
        "{case}: {all:?}"
    );
}

#[track_caller]
fn plays_in_place(case: &str, clip: &[u8]) {
    for way in Way::all_for(clip) {
        is_in_place(&format!("{case}, {way:?}"), &way.play(clip).unwrap().sound, 0.5);
    }
}

/// Matroska with Opus of mapping family 2, which ffmpeg 5.1 does not write.
pub fn ambisonic_opus() -> Vec<u8> {
    let mut file = with_sound(AMBISONIC, "-c:a libopus -mapping_family 255 -write_crc32 0", "mkv");
    let at = file.windows(8).position(|it| it == b"OpusHead").unwrap();
    file[at + 18] = 2;
    file
}

#[test]
fn ambisonic_sound_is_heard_from_where_it_came() {
    let order_and_channels =
        [&[0, 0, 0, 0, 0, 1, 0, 0], [4, 0, 1, 2, 3].map(u32::to_be_bytes).as_flattened()].concat();
    for index in ["", " -movflags frag_keyframe+empty_moov+default_base_moof"] {
        let file = with_sound(AMBISONIC, &format!("-c:a aac -b:a 384k{index}"), "mp4");
        plays_in_place("SA3D", &with_boxes(&file, b"mp4a", &mp4_box(b"SA3D", &order_and_channels)));
    }
    plays_in_place("Opus", &ambisonic_opus());
}

#[test]
fn loudspeakers_are_heard_on_their_sides() {
    for (channels, extension) in
        [(STEREO, "flv"), ("L|R|A|0:c=4.0", "ts"), ("0|0|A|0|L|R:c=5.1", "flv")]
    {
        plays_in_place(channels, &with_sound(channels, "-c:a aac", extension));
    }
}

#[test]
fn the_layout_and_the_rate_may_change() {
    for (extension, header_bytes) in [("ts", 0), ("flv", 13)] {
        let first = with_sound("A:c=mono", "-c:a aac -ar 44100", extension);
        // The first part is 45 frames of AAC, and the second begins one frame before its offset.
        let second = with_sound("0|0|A|0|L|R:c=5.1", "-c:a aac -output_ts_offset 1.066", extension);
        let stream = [&first, &second[header_bytes..]].concat();
        for way in Way::all_for(&stream) {
            is_in_place(&format!("{extension}, {way:?}"), &way.play(&stream).unwrap().sound, 1.5);
        }
    }
}
