//! Cameras whose clock is slow, or turns coarse, so that pictures share timestamps.

use panorelay_media::Container;

use crate::camera::{AAC, Played, clip, flv, tags};
use crate::pushed::{each, play};
use crate::timing::shared;

/// How many of 360 pictures are neither shown nor counted as dropped.
fn untold(mut played: Played) -> i64 {
    played.pictures.dedup();
    360 - played.pictures.len() as i64 - played.losses.misfits as i64
}

#[test]
fn pictures_that_are_thinned_out_after_a_clock_turns_slow_are_counted() {
    let clip = tags(30, "-an");
    each([(3, 66), (2, 33), (6, 120)], |(pictures, step_ms)| {
        let played = play(shared(&clip, 1000, pictures, step_ms));
        assert!(played.losses.misfits > 100 && played.losses.undecoded == 0, "{played:?}");
        // The last may have been cut short with its stream.
        let untold = untold(played);
        assert!((0..=1).contains(&untold), "{pictures} in {step_ms} ms: {untold}");
    });
}

#[test]
fn pictures_that_share_timestamps_in_mpeg_ts_without_delimiters_are_all_shown() {
    // Each with its delimiter, and as many zeros, which may go before any unit.
    let hevc = "-c:v libx265 -x265-params log-level=none:bframes=0";
    let codecs: [(_, &[u8], &[u8]); 2] =
        [("-slices 4", &[0, 0, 0, 1, 9], &[0; 6]), (hevc, &[0, 0, 0, 1, 0x46], &[0; 7])];
    each(codecs, |(options, delimiter, filler)| {
        let (mut stream, mut stamp) = (clip(30, &format!("-an {options} -f mpegts")), Vec::new());
        let starts = stream.chunks_mut(188).filter(|packet| packet[1..3] == [0x41, 0]);
        for (packet, nth) in starts.zip(0..) {
            let find = |bytes: &[u8]| packet.windows(bytes.len()).position(|it| it == bytes);
            let (at, unit) = (find(&[0, 0, 1, 0xe0]).unwrap() + 9, find(delimiter).unwrap());
            packet[unit..unit + filler.len()].copy_from_slice(filler);
            if nth % 6 == 0 {
                stamp = packet[at..at + 5].to_vec();
            }
            packet[at..at + 5].copy_from_slice(&stamp);
        }
        let played = Played::pushed(Container::MpegTs, stream, 30);
        assert!(played.rates == [30.0], "{played:?}");
        played.shows(0..180);
    });
}

#[test]
fn a_fast_camera_whose_clock_turns_coarse_is_thinned_without_a_count() {
    let sent = shared(&tags(60, "-an"), 1000, 3, 50);
    let played = Played::pushed(Container::Flv, flv(sent), 60);
    assert!(played.losses.is_empty() && played.rates == [30.0], "{played:?}");
}

#[test]
#[should_panic(expected = "every picture is shown")]
fn known_issue_a_clock_that_turns_slow_has_its_pictures_thinned_out() {
    let mut played = play(shared(&tags(30, "-an"), 1000, 3, 66));
    played.pictures.dedup();
    assert!(played.pictures.len() == 360, "every picture is shown");
}

#[test]
#[should_panic(expected = "every picture is shown or counted")]
fn known_issue_a_clock_that_is_slow_from_the_start_has_its_pictures_thinned_out_without_a_count() {
    let untold = untold(play(shared(&tags(30, "-an"), 0, 3, 66)));
    assert!(untold <= 1, "every picture is shown or counted, but {untold} are not");
}

#[test]
#[should_panic(expected = "the sound is in step")]
fn known_issue_a_clock_that_turns_coarse_puts_sound_out_of_step() {
    let played = play(shared(&tags(30, AAC), 1000, 12, 400));
    assert!(played.losses.is_empty(), "{played:?}");
    // The same check as for a clock that is coarse from the start.
    let last = &played.beeps[played.beeps.len().saturating_sub(11)..];
    let in_step = last.iter().filter(|(beep, lag_ms)| *beep > 0 && lag_ms.abs() <= 40);
    assert!(in_step.count() == 11, "the sound is in step: {:?}", played.beeps);
}
