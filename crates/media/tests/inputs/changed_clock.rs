//! Cameras whose clock is slow, or turns coarse, so that pictures share timestamps.

use std::io::{self, Read};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use panorelay_media::{Container, Push};

use crate::camera::{AAC, PICTURE, Played, SOUND, Tag, clip, flv, tags};
use crate::pushed::{each, play, restamped};
use crate::timing::{repeated, shared};

/// Plays the tags of a camera of `fps`, each of which is said to have arrived after so many milliseconds.
pub fn timed(sent: Vec<Tag>, arrivals_ms: impl Iterator<Item = u32>, fps: u32) -> Played {
    struct Arrivals(std::vec::IntoIter<(Tag, u32)>, Arc<Mutex<Option<Duration>>>);
    impl Read for Arrivals {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            let Some((tag, ms)) = self.0.next() else { return Ok(0) };
            *self.1.lock().unwrap() = Some(Duration::from_millis(ms.into()));
            (&flv([tag])[flv([]).len()..]).read(buffer)
        }
    }
    let (sent, now) = (Vec::from_iter(sent.into_iter().zip(arrivals_ms)), Arc::default());
    let stream = io::Cursor::new(flv([])).chain(Arrivals(sent.into_iter(), Arc::clone(&now)));
    let push = Push::probe_timed(Container::Flv, stream, move || *now.lock().unwrap(), None);
    Played::of(push.unwrap(), fps)
}

/// How many of the last eleven beeps are heard with their pictures.
fn in_step(played: &Played) -> usize {
    let last = &played.beeps[played.beeps.len().saturating_sub(11)..];
    last.iter().filter(|(beep, lag_ms)| *beep > 0 && lag_ms.abs() <= 40).count()
}

/// Plays a clip twice, whose packets arrive when they are made, with other timestamps.
fn in_real_time(clip: &[Tag], fps: u32, stamp: impl Fn(&Tag) -> u32) -> Played {
    let made = repeated(clip, 2);
    timed(restamped(&made, stamp), made.iter().map(|tag| tag.ms), fps)
}

/// The timestamp of a tag, if from `from_ms` on the pictures' clock moves by `step_ms` every `tick_ms`.
fn ticking(tag: &Tag, from_ms: u32, tick_ms: u32, step_ms: u32) -> u32 {
    match tag.ms.checked_sub(from_ms) {
        Some(since_ms) if tag.kind == PICTURE => from_ms + since_ms / tick_ms * step_ms,
        _ => tag.ms,
    }
}

#[test]
fn a_clock_that_turns_slow_costs_no_picture_and_leaves_sound_in_step() {
    let clips = [tags(30, AAC), tags(30, "-an")];
    let cases = [(3, 66), (2, 33), (6, 120)].into_iter().flat_map(|it| [(0, it), (1, it)]);
    each(cases, |(nth, (pictures, step_ms))| {
        let mut played = play(shared(&clips[nth], 1000, pictures, step_ms));
        assert!(played.losses.is_empty() && played.rates == [30.0], "{played:?}");
        assert!(nth == 1 || in_step(&played) == 11, "{:?}", played.beeps);
        played.pictures.dedup();
        assert_eq!(played.pictures, Vec::from_iter(0..180).repeat(2));
    });
}

#[test]
fn a_clock_that_is_slow_from_the_start_is_found_by_its_sound_or_its_arrivals() {
    each([AAC, "-an"], |sound| {
        let played = in_real_time(&tags(30, sound), 30, |tag| ticking(tag, 0, 100, 66));
        assert!(sound != AAC || in_step(&played) == 11, "{:?}", played.beeps);
        assert_eq!(played.rates, [30.0]);
        played.shows_clip(2);
    });
}

#[test]
fn a_coarse_clock_that_all_but_stops_costs_no_picture_of_a_stream_that_comes_in_real_time() {
    each([AAC, "-an"], |sound| {
        let mut played = in_real_time(&tags(30, sound), 30, |tag| match tag.ms {
            ..1000 => ticking(tag, 0, 100, 100),
            _ => ticking(tag, 1000, 400, 33),
        });
        assert!(sound != AAC || in_step(&played) == 11, "{:?}", played.beeps);
        played.pictures.dedup();
        assert_eq!(played.pictures, Vec::from_iter(0..180).repeat(2));
    });
}

/// A camera of 30 frames/s, each of whose pictures is stamped 20 ms after the last.
fn slow_and_fine(sound: &str, is_sound_slow: bool) -> Played {
    let is_slow = |tag: &Tag| tag.kind == PICTURE || is_sound_slow;
    in_real_time(&tags(30, sound), 30, |tag| if is_slow(tag) { tag.ms * 3 / 5 } else { tag.ms })
}

#[test]
fn a_slow_clock_that_gives_each_picture_its_own_timestamp_has_none_thinned_out() {
    each([(AAC, false), (AAC, true), ("-an", false)], |(sound, is_sound_slow)| {
        let played = slow_and_fine(sound, is_sound_slow);
        played.shows_clip(2);
        assert!(sound != AAC || in_step(&played) == 11, "{:?}", played.beeps);
    });
}

#[test]
fn a_fast_camera_is_thinned_without_a_count_however_its_stream_arrives() {
    let clips = [tags(60, AAC), tags(60, "-an")].map(|clip| repeated(&clip, 2));
    let arrivals: [fn(u32) -> u32; 5] = [
        |ms| ms,
        |ms| ms / 10,
        |ms| ms.next_multiple_of(400),
        |ms| if (2500..8500).contains(&ms) { 8500 } else { ms },
        // The uplink is thin for a while.
        |ms| ms + ms.saturating_sub(2500).min(3000).min(11_500u32.saturating_sub(ms) / 2),
    ];
    // Which clip, whether its clock is coarse, and how it arrives.
    let fine = (0..10).map(|it| (it % 2, false, it / 2));
    each(fine.chain([(0, true, 1), (0, true, 4), (1, true, 0)]), |case @ (nth, is_coarse, how)| {
        let tick_ms = if is_coarse { 50 } else { 1 };
        let sent = restamped(&clips[nth], |tag| ticking(tag, 0, tick_ms, tick_ms));
        let played = timed(sent, clips[nth].iter().map(|tag| arrivals[how](tag.ms)), 60);
        assert!(played.losses.is_empty() && played.rates == [30.0], "{case:?} {played:?}");
        assert!(played.pictures.len().abs_diff(360) <= 2, "{case:?} {played:?}");
    });
}

#[test]
fn a_camera_that_truly_becomes_faster_as_its_clock_turns_coarse_is_soon_believed() {
    each([AAC, "-an"], |sound| {
        let slow =
            "select=gt(t\\,1.99)+not(mod(n\\,2)) -fps_mode passthrough -enc_time_base:v 1:1000";
        let mut made = repeated(&tags(60, &format!("{sound} -vf {slow}")), 1);
        made.extend(repeated(&tags(60, sound), 2).into_iter().filter(|tag| tag.ms >= 6000));
        let sent = restamped(&made, |tag| ticking(tag, 2000, 50, 50));
        let played = timed(sent, made.iter().map(|tag| tag.ms), 60);
        assert!(played.losses.is_empty() && played.pictures.len() < 440, "{played:?}");
        assert!(sound != AAC || in_step(&played) == 11, "{:?}", played.beeps);
    });
}

#[test]
fn a_clock_that_turns_coarse_leaves_sound_in_step_whichever_way_it_rounds() {
    let clip = tags(30, AAC);
    each([(100, 0), (100, 99), (250, 0), (250, 249), (1000, 0)], |(tick_ms, up_ms)| {
        let mut played = in_real_time(&clip, 30, |tag| match tag.kind {
            PICTURE if tag.ms > 1230 => (tag.ms + up_ms) / tick_ms * tick_ms,
            _ => tag.ms,
        });
        assert!(in_step(&played) == 11, "{tick_ms} {up_ms}: {:?}", played.beeps);
        played.pictures.dedup();
        assert_eq!(played.pictures, Vec::from_iter(0..180).repeat(2));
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
fn a_clock_that_turns_slow_has_none_of_its_pictures_thinned_out() {
    let mut played = play(shared(&tags(30, "-an"), 1000, 3, 66));
    played.pictures.dedup();
    assert!(played.pictures.len() == 360, "every picture is shown");
}

#[test]
fn a_clock_that_is_slow_from_the_start_costs_no_picture_though_nothing_else_tells_the_time() {
    play(shared(&tags(30, "-an"), 0, 3, 66)).shows_clip(2);
}

#[test]
fn a_clock_that_turns_coarse_leaves_sound_in_step() {
    let played = play(shared(&tags(30, AAC), 1000, 12, 400));
    assert!(played.losses.is_empty(), "{played:?}");
    // The same check as for a clock that is coarse from the start.
    let last = &played.beeps[played.beeps.len().saturating_sub(11)..];
    let in_step = last.iter().filter(|(beep, lag_ms)| *beep > 0 && lag_ms.abs() <= 40);
    assert!(in_step.count() == 11, "the sound is in step: {:?}", played.beeps);
}

#[test]
fn a_coarse_clock_of_sound_or_of_both_tracks_leaves_sound_whole_and_in_step() {
    let clips = [AAC, &format!("{AAC} -bf 2")].map(|options| repeated(&tags(30, options), 2));
    // Which clip, from when, the tick, and whether pictures have that clock too.
    let cases = [(0, 0, 200, true), (1, 2000, 100, true), (0, 2000, 400, false)];
    each(cases, |case @ (nth, from_ms, tick_ms, is_shared)| {
        let played = play(restamped(&clips[nth], |tag| {
            let is_coarse = tag.ms >= from_ms && (is_shared || tag.kind == SOUND);
            if is_coarse { tag.ms / tick_ms * tick_ms } else { tag.ms }
        }));
        assert!(in_step(&played) == 11 && played.beeps.len() > 21, "{case:?} {:?}", played.beeps);
    });
}

#[test]
fn pictures_that_queue_behind_their_sound_are_not_taken_for_those_of_a_slow_clock() {
    // The rate, the clock's tick, and when the queue begins to grow.
    each([(30, 100, 2000), (30, 100, 0), (60, 1, 2500)], |case @ (fps, tick_ms, from_ms)| {
        let mut made = repeated(&tags(fps, AAC), 4);
        let queued_ms = |ms: u32| {
            (ms.saturating_sub(from_ms) * 2 / 3).min(5000).min(17_000u32.saturating_sub(ms))
        };
        made.sort_by_key(|tag| tag.ms + if tag.kind == PICTURE { queued_ms(tag.ms) } else { 0 });
        let sent = restamped(&made, |tag| ticking(tag, 0, tick_ms, tick_ms));
        let played = Played::pushed(Container::Flv, flv(sent), fps);
        assert!(played.losses.is_empty() && played.rates == [30.0], "{case:?} {played:?}");
        assert!(in_step(&played) == 11, "{case:?} {:?}", played.beeps);
    });
}

#[track_caller]
fn ends_in_step(played: Played) {
    assert!(in_step(&played) == 11, "the sound is in step: {:?}", played.beeps);
}

#[test]
fn a_slow_clock_that_loses_pictures_leaves_sound_in_step() {
    let mut made = repeated(&tags(30, AAC), 3);
    made.retain(|tag| tag.kind != PICTURE || !(4600..5000).contains(&tag.ms));
    ends_in_step(play(restamped(&made, |tag| ticking(tag, 1000, 100, 66))));
}

#[test]
fn a_slow_clock_that_is_put_right_leaves_sound_in_step() {
    let made = repeated(&tags(30, AAC), 3);
    each([1600, 2000, 3000, 9000], |until_ms| {
        let stamp =
            |tag: &Tag| if tag.ms < until_ms { ticking(tag, 1000, 100, 66) } else { tag.ms };
        ends_in_step(play(restamped(&made, stamp)));
    });
}

#[test]
fn a_clock_of_one_track_that_stops_for_under_half_a_second_leaves_sound_in_step() {
    ends_in_step(play(restamped(&repeated(&tags(30, AAC), 2), |tag| match tag.ms {
        2200.. if tag.kind == PICTURE => tag.ms.max(2600) - 400,
        _ => tag.ms,
    })));
}

#[test]
fn pictures_that_are_stamped_late_in_uneven_bursts_leave_sound_in_step() {
    ends_in_step(in_real_time(&tags(25, AAC), 25, |tag| match tag.ms {
        1231.. if tag.kind == PICTURE => tag.ms.next_multiple_of(100),
        _ => tag.ms,
    }));
}

/// The timestamps of these `tracks` step back by 0.6 s, while sound comes `lag_ms` after its pictures.
fn stepped_back(clip: &[Tag], lag_ms: u32, tracks: &[u8]) -> Played {
    let mut made = repeated(clip, 3);
    made.sort_by_key(|tag| tag.ms + if tag.kind == SOUND && tag.ms > 1300 { lag_ms } else { 0 });
    let is_moved = |tag: &Tag| tag.ms >= 10_200 && tracks.contains(&tag.kind);
    play(restamped(&made, |tag| if is_moved(tag) { tag.ms - 600 } else { tag.ms }))
}

#[test]
fn sound_that_comes_seconds_behind_stays_in_step_when_a_clock_steps_back() {
    let clip = tags(30, AAC);
    each([&[PICTURE, SOUND][..], &[PICTURE], &[SOUND]], |tracks| {
        ends_in_step(stepped_back(&clip, 3000, tracks));
    });
}

#[test]
fn pictures_that_step_back_alone_leave_sound_that_is_a_little_behind_in_step() {
    ends_in_step(stepped_back(&tags(30, AAC), 700, &[PICTURE]));
}

#[test]
fn late_sound_that_is_lost_just_as_the_clock_steps_back_is_in_step() {
    let mut clip = tags(30, AAC);
    clip.retain(|tag| tag.kind != SOUND || !(3900..4600).contains(&tag.ms));
    let played = stepped_back(&clip, 3000, &[PICTURE, SOUND]);
    assert!(in_step(&played) > 5, "the sound is in step: {:?}", played.beeps);
}

/// A clip whose `tracks` leave, and are stamped, in uneven bursts from 2 to 8 s. At `at_ms` the whole clock steps
/// back by `back_ms`.
fn stepped_among_bursts(
    clip: &[Tag],
    tracks: &[u8],
    (seed, at_ms, back_ms): (u64, u32, u32),
) -> Played {
    let (mut sent, mut random, mut end_ms) =
        (repeated(clip, 3), fastrand::Rng::with_seed(seed), 2000);
    for tag in
        sent.iter_mut().filter(|it| tracks.contains(&it.kind) && (2000..8000).contains(&it.ms))
    {
        while tag.ms > end_ms {
            end_ms = 8000.min(end_ms + 10 + random.u32(..20).pow(2));
        }
        tag.ms = end_ms;
    }
    sent.sort_by_key(|tag| tag.ms);
    let stamp = |tag: &Tag| if tag.ms >= at_ms { tag.ms - back_ms } else { tag.ms };
    timed(restamped(&sent, stamp), sent.iter().map(|tag| tag.ms), 30)
}

#[test]
fn a_step_back_among_packets_that_were_held_up_leaves_sound_in_step() {
    let clip = tags(30, AAC);
    let cases = [(1, 3000, 200), (2, 5000, 500), (3, 2300, 800)];
    each([&[PICTURE, SOUND][..], &[PICTURE], &[SOUND]], |tracks| {
        each(cases, |case| {
            let played = stepped_among_bursts(&clip, tracks, case);
            assert!(in_step(&played) == 11, "{tracks:?} {case:?} {:?}", played.beeps);
            // Three times 180 pictures, and no second of stills.
            assert!(played.pictures.len() < 570, "{tracks:?} {case:?} {}", played.pictures.len());
        });
    });
}

/// From 2 s on pictures leave, and are stamped, every 200 ms. At `at_ms` the whole clock steps back by `back_ms`.
fn stepped_among_even_bursts(at_ms: u32, back_ms: u32) -> Played {
    let mut sent = repeated(&tags(30, AAC), 2);
    for tag in sent.iter_mut().filter(|tag| tag.kind == PICTURE && tag.ms > 2000) {
        tag.ms = tag.ms.next_multiple_of(200);
    }
    sent.sort_by_key(|tag| tag.ms);
    let stamp = |tag: &Tag| if tag.ms >= at_ms { tag.ms - back_ms } else { tag.ms };
    timed(restamped(&sent, stamp), sent.iter().map(|tag| tag.ms), 30)
}

#[test]
fn a_step_back_among_even_bursts_is_not_taken_for_a_clock_that_turns_coarse() {
    each([2100, 2500], |at_ms| ends_in_step(stepped_among_even_bursts(at_ms, 600)));
}

#[test]
fn a_step_back_that_hides_the_gap_before_the_first_burst_leaves_sound_in_step() {
    ends_in_step(stepped_among_even_bursts(2100, 170));
}

#[test]
fn a_clock_of_both_tracks_that_turns_very_coarse_leaves_sound_in_step() {
    let stamp = |tag: &Tag| if tag.ms >= 4444 { tag.ms / 1000 * 1000 } else { tag.ms };
    ends_in_step(in_real_time(&tags(30, AAC), 30, stamp));
}

#[test]
fn a_clock_whose_tick_is_a_little_longer_than_a_frame_gives_the_true_rate() {
    each([(30, 40), (24, 50), (30, 36)], |case @ (fps, tick_ms)| {
        let made = repeated(&tags(fps, AAC), 3);
        let sent = restamped(&made, |tag| ticking(tag, 0, tick_ms, tick_ms));
        let mut played = timed(sent, made.iter().map(|tag| tag.ms), fps);
        let is_true =
            played.rates.last().is_some_and(|it| (it / f64::from(fps) - 1.0).abs() < 0.05);
        assert!(played.losses.is_empty() && is_true, "{case:?} {played:?}");
        assert!(in_step(&played) == 11, "{case:?} {:?}", played.beeps);
        played.pictures.dedup();
        assert!(played.pictures.len() >= 18 * fps as usize, "{case:?} {played:?}");
    });
}

#[test]
fn a_fast_camera_whose_pictures_are_stamped_in_bursts_has_one_in_each_frame() {
    let clip = tags(60, AAC);
    // How often they leave, and whether they are stamped then or with the clock's last tick.
    each([(200, true), (1000, true), (40, false)], |case @ (every_ms, is_held_up)| {
        let mut sent = repeated(&clip, 2);
        for tag in sent.iter_mut().filter(|tag| tag.kind == PICTURE) {
            tag.ms = match tag.ms {
                2001..8000 if is_held_up => tag.ms.next_multiple_of(every_ms),
                ms if is_held_up => ms,
                ms => ms / every_ms * every_ms,
            };
        }
        sent.sort_by_key(|tag| tag.ms);
        let mut played = Played::pushed(Container::Flv, flv(sent), 60);
        assert!(played.losses.is_empty() && played.rates == [30.0], "{case:?} {played:?}");
        assert!(in_step(&played) == 11, "{case:?} {:?}", played.beeps);
        played.pictures.dedup();
        assert!(played.pictures.len() >= 355, "{case:?} {} {played:?}", played.pictures.len());
    });
}

#[test]
fn sound_that_is_stamped_late_in_bursts_is_in_step_while_they_last() {
    let played = stepped_among_bursts(&tags(30, AAC), &[SOUND], (1, 0, 0));
    let is_in_step = played.beeps.iter().all(|(_, lag_ms)| lag_ms.abs() <= 100);
    assert!(is_in_step, "the sound is in step: {:?}", played.beeps);
}

#[test]
fn two_pairs_that_share_timestamps_at_the_start_leave_the_rate() {
    let mut sent = tags(24, "-an");
    let pictures = sent.iter_mut().filter(|tag| tag.kind == PICTURE && !tag.is_header());
    for (tag, place) in pictures.zip(0u32..) {
        tag.ms = ((place - u32::from(place >= 3) - u32::from(place >= 7)) * 1000 + 12) / 24;
    }
    let push = Push::probe(Container::Flv, io::Cursor::new(flv(sent))).unwrap();
    assert!((push.found().fps - 24.0).abs() < 0.1, "its rate is {}", push.found().fps);
}

#[test]
fn one_pair_with_one_timestamp_at_the_start_leaves_the_rate() {
    each([(10, 1), (10, 2), (24, 6), (40, 9)], |case @ (fps, nth)| {
        let mut sent = tags(fps, "-an");
        let pictures = sent.iter_mut().filter(|tag| tag.kind == PICTURE && !tag.is_header());
        for (tag, place) in pictures.zip(0u32..).skip(nth) {
            tag.ms = ((place - 1) * 1000 + fps / 2) / fps;
        }
        let push = Push::probe(Container::Flv, io::Cursor::new(flv(sent))).unwrap();
        assert!((push.found().fps - f64::from(fps)).abs() < 0.1, "{case:?} {}", push.found().fps);
    });
}

#[test]
fn a_fast_camera_with_a_coarse_clock_in_mpeg_ts_is_thinned_without_a_count() {
    let mut stream = clip(60, &format!("{AAC} -pes_payload_size 0 -f mpegts"));
    for packet in stream.chunks_mut(188).filter(|it| it[1..3] == [0x41, 0]) {
        let start = if packet[3] & 0x20 == 0 { 4 } else { 5 + usize::from(packet[4]) };
        let stamp = &mut packet[start + 10..start + 14];
        let bits = u32::from_be_bytes(stamp.try_into().unwrap());
        // A tick of 40 ms.
        let time = ((bits >> 17) << 15 | (bits >> 1) & 0x7fff) / 3600 * 3600;
        stamp
            .copy_from_slice(&((time >> 15) << 17 | (time & 0x7fff) << 1 | 0x1_0001).to_be_bytes());
    }
    let played = Played::pushed(Container::MpegTs, stream, 60);
    assert!(played.rates == [30.0] && played.pictures.len() >= 178, "{played:?}");
    assert!(played.losses.is_empty(), "nothing is counted: {:?}", played.losses);
}

#[test]
fn a_fast_camera_with_a_coarse_clock_that_starts_in_a_burst_is_thinned_without_a_count() {
    let made = repeated(&tags(60, "-an"), 2);
    let sent = restamped(&made, |tag| ticking(tag, 0, 40, 40));
    let played = timed(sent, made.iter().map(|tag| tag.ms.max(1000)), 60);
    assert!(played.rates == [30.0] && played.pictures.len() >= 358, "{played:?}");
    assert!(played.losses.is_empty(), "nothing is counted: {:?}", played.losses);
}
