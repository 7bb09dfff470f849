//! Streams that would cost pictures or sound: each is kept, or its loss is told.

use std::io::Cursor;

use panorelay_media::{Container, Push};

use crate::camera::{
    AAC, PICTURE, Played, SOUND, SOUND_PID, Tag, clip, flv, packets, record, tags,
};
use crate::pushed::{each, jumped, play, restamped};

/// The six seconds of a clip, so many times in a row.
pub fn repeated(clip: &[Tag], times: u32) -> Vec<Tag> {
    let again = |nth: u32| {
        let packets = clip.iter().filter(|tag| !tag.is_header() && tag.ms < 6000);
        packets.map(move |tag| Tag { ms: tag.ms + 6000 * nth, ..tag.clone() })
    };
    let headers = clip.iter().filter(|tag| tag.is_header() && tag.ms == 0).cloned();
    headers.chain((0..times).flat_map(again)).collect()
}

#[test]
fn jitter_from_the_first_picture_on_costs_none_and_leaves_sound_in_step() {
    let clips = [tags(30, AAC), tags(30, "-an")];
    each((0..12).map(|seed| (seed, &clips[usize::from(seed % 4 == 3)])), |(seed, clip)| {
        let (mut sent, mut random) = (clip.clone(), fastrand::Rng::with_seed(seed));
        for tag in sent.iter_mut().filter(|tag| !tag.is_header()) {
            tag.ms += if tag.kind == PICTURE { random.u32(0..=60) } else { 30 };
        }
        let played = play(sent);
        played.shows(0..180);
        played.hears((2..12).filter(|_| seed % 4 != 3));
        assert!(played.pictures.len() <= 186, "{seed}: {played:?}");
    });
}

/// 540 pictures whose timestamps jitter by so much either way.
fn jittery(jitter_ms: u32, seed: u64) -> Played {
    let (mut sent, mut random) = (repeated(&tags(30, AAC), 3), fastrand::Rng::with_seed(seed));
    for tag in sent.iter_mut().filter(|tag| !tag.is_header()) {
        let is_jittery = tag.kind == PICTURE && tag.ms > 1500;
        tag.ms += if is_jittery { random.u32(0..=2 * jitter_ms) } else { jitter_ms };
    }
    play(sent)
}

#[test]
fn a_jitter_of_a_tenth_of_a_second_neither_stretches_time_nor_leaves_sound_out_of_step() {
    each([(80, 1), (100, 3)], |(jitter_ms, seed)| {
        let mut played = jittery(jitter_ms, seed);
        assert!(played.pictures.len() <= 546, "{} frames", played.pictures.len());
        let later = played.beeps[12..].iter().filter(|(beep, _)| *beep > 0);
        assert_eq!(later.filter(|(_, lag_ms)| lag_ms.abs() <= 40).count(), 22, "{played:?}");
        played.pictures.dedup();
        assert_eq!(played.pictures, Vec::from_iter(0..180).repeat(3));
    });
}

#[test]
fn timestamps_that_stand_still_for_seconds_cost_no_picture_and_leave_sound_in_step() {
    let clip = repeated(&tags(30, AAC), 2);
    // The tracks whose clock stands for 6 s, by how much each packet creeps on, and whether it then catches up.
    let cases: [(&[u8], u32, bool); 4] = [
        (&[PICTURE], 0, false),
        (&[PICTURE], 1, true),
        (&[SOUND], 0, true),
        (&[PICTURE, SOUND], 0, false),
    ];
    each(cases, |(kinds, creep_ms, catches_up)| {
        let mut sent = clip.clone();
        for &kind in kinds {
            let later = sent.iter_mut().filter(|tag| tag.kind == kind && tag.ms >= 2200);
            let mut stopped_ms = None;
            for (tag, nth) in later.zip(0..) {
                let stopped_ms = *stopped_ms.get_or_insert(tag.ms);
                if tag.ms <= stopped_ms + 6000 {
                    tag.ms = stopped_ms + nth * creep_ms;
                } else if !catches_up {
                    tag.ms -= 6000;
                }
            }
        }
        let mut played = play(sent);
        let last = &played.beeps[played.beeps.len().saturating_sub(15)..];
        let in_step = last.iter().filter(|(beep, lag_ms)| *beep > 0 && lag_ms.abs() <= 40);
        assert!(in_step.count() == 14 && played.losses.is_empty(), "{kinds:?} {played:?}");
        played.pictures.dedup();
        assert_eq!(played.pictures, Vec::from_iter(0..180).repeat(2));
    });
}

#[test]
fn a_stray_timestamp_anywhere_at_the_start_leaves_the_frame_rate() {
    let clip = tags(30, AAC);
    let strays = [(0, 2000), (20, 2000), (100, 600), (100, 3500), (300, 2000), (450, 300)];
    each(strays.into_iter().flat_map(|it| [(SOUND, it), (PICTURE, it)]), |(kind, (at_ms, ms))| {
        let mut sent = clip.clone();
        sent.iter_mut()
            .find(|tag| tag.kind == kind && !tag.is_header() && tag.ms >= at_ms)
            .unwrap()
            .ms += ms;
        let played = play(sent);
        assert!(matches!(played.rates[..], [29.96..=30.0]), "{kind} {at_ms} {ms}: {played:?}");
        played.shows(0..180);
        played.hears(2..12);
    });
}

/// A camera of 30 frames/s whose pictures come `ratio` times as fast after the first second.
fn quickened(ratio: f64, times: u32) -> Played {
    let stamp = |tag: &Tag| tag.ms.min(1000) + (tag.ms.saturating_sub(1000) as f64 / ratio) as u32;
    play(restamped(&repeated(&tags(30, "-an"), times), stamp))
}

#[test]
fn a_camera_that_is_a_little_faster_than_its_frame_rate_loses_no_picture() {
    each([1.005, 1.015], |ratio| {
        let mut pictures = quickened(ratio, 2).pictures;
        pictures.dedup();
        assert_eq!(pictures, Vec::from_iter(0..180).repeat(2));
    });
}

#[test]
fn a_rate_that_rises_evenly_is_followed_without_the_loss_of_a_picture() {
    each([(1.033, 31.0), (1.1, 33.0), (1.3, 39.0)], |(ratio, fps)| {
        let mut played = quickened(ratio, 2);
        assert!(played.rates == [30.0, fps] && played.losses.is_empty(), "{played:?}");
        played.pictures.dedup();
        assert_eq!(played.pictures, Vec::from_iter(0..180).repeat(2));
    });
    let slow = "-vf select=gt(t\\,2)+not(mod(n\\,6)) -fps_mode passthrough -enc_time_base:v 1:1000";
    let played = play(tags(30, &format!("{AAC} {slow}")));
    assert!(played.rates == [5.0, 30.0] && played.losses.is_empty(), "{played:?}");
    played.shows(60..180);
    played.hears(5..12);
}

/// One whose pictures come a tenth faster after the first second, with a jitter of 10 ms.
fn quickened_unevenly() -> Played {
    let later = |ms: u32| (f64::from(ms) / 1.1) as u32 + ms * ms % 11;
    let stamp = |tag: &Tag| tag.ms.min(1000) + later(tag.ms.saturating_sub(1000));
    play(restamped(&repeated(&tags(30, "-an"), 4), stamp))
}

#[test]
fn a_rate_that_rises_unevenly_loses_no_picture_until_it_is_followed() {
    quickened_unevenly().shows_clip(4);
}

#[test]
fn a_rate_that_rises_by_a_tenth_is_followed_and_costs_no_picture() {
    let played = quickened_unevenly();
    assert_eq!(played.rates, [30.0, 33.0]);
    assert!(played.pictures.ends_with(&Vec::from_iter(0..180)), "{played:?}");
    let mut shown = played.pictures.clone();
    shown.dedup();
    assert_eq!(shown, Vec::from_iter(0..180).repeat(4));
}

#[test]
fn a_rate_that_rises_by_any_amount_with_jitter_costs_no_picture_and_leaves_sound_in_step() {
    // The pictures of a camera of 30 frames/s that are sent in its first 2.2 s, and the jitter.
    let cases = [("mod(n\\,20)", 10), ("mod(n\\,10)", 20), ("mod(n\\,5)", 20), ("mod(n\\,2)", 30)];
    each(cases.into_iter().chain([("not(mod(n\\,6))", 30)]), |(kept, jitter_ms)| {
        let sent = tags(
            30,
            &format!(
                "{AAC} -vf select=gt(t\\,2.19)+{kept}+not(n) -fps_mode passthrough -enc_time_base:v 1:1000"
            ),
        );
        let (mut sent, mut random) = (sent, fastrand::Rng::with_seed(1));
        let is_early = |tag: &Tag| tag.kind == PICTURE && !tag.is_header() && tag.ms < 2200;
        let count = sent.iter().filter(|tag| is_early(tag)).count() as u32;
        let first_ms = sent.iter().find(|tag| is_early(tag)).unwrap().ms;
        for (tag, nth) in sent.iter_mut().filter(|tag| is_early(tag)).zip(0..) {
            tag.ms = first_ms + nth * 2200 / count;
        }
        for tag in sent.iter_mut().filter(|tag| tag.kind == PICTURE && tag.ms > 2250) {
            tag.ms = tag.ms + random.u32(0..=jitter_ms) - jitter_ms / 2;
        }
        let played = play(sent);
        played.shows(66..180);
        // A beep that is stretched is known by its place alone. The fifth is where crowding begins.
        for (at_ms, nth) in played.starts_ms.iter().zip(0..).skip(5) {
            assert!((at_ms - 500 * nth).abs() <= if nth == 5 { 70 } else { 40 }, "{played:?}");
        }
        assert_eq!(played.starts_ms.len(), 12, "{played:?}");
    });
}

#[test]
fn a_rate_that_rises_before_a_keyframe_is_recognised_costs_no_picture() {
    let mut sent = tags(30, "-an");
    // Keyframes that are not marked as such.
    let pictures = sent.iter_mut().filter(|tag| tag.kind == PICTURE && !tag.is_header());
    pictures.filter(|tag| tag.ms < 3000).for_each(|tag| tag.body[0] = 0x27);
    let stamp = |tag: &Tag| tag.ms.min(2400) + (tag.ms.saturating_sub(2400) as f64 / 1.25) as u32;
    let played = play(restamped(&sent, stamp));
    played.shows(0..180);
}

/// A camera of 30 frames/s, so many of whose pictures from `from_ms` on have each timestamp, `step_ms` apart.
pub fn shared(clip: &[Tag], from_ms: u32, pictures: u32, step_ms: u32) -> Vec<Tag> {
    let mut sent = repeated(clip, 2);
    let later =
        sent.iter_mut().filter(|it| it.kind == PICTURE && !it.is_header() && it.ms >= from_ms);
    let mut first_ms = None;
    for (tag, nth) in later.zip(0..) {
        tag.ms = *first_ms.get_or_insert(tag.ms) + nth / pictures * step_ms;
    }
    sent
}

#[test]
fn pictures_that_keep_sharing_timestamps_are_all_shown_with_their_sound() {
    let clips = [tags(30, AAC), tags(30, "-an")];
    // Clocks that are coarse from the start, and clocks that become slow.
    let cases = [(0, 3, 100), (0, 12, 400), (0, 30, 1000), (1000, 4, 33), (1000, 12, 33)];
    each(cases.into_iter().flat_map(|it| [(0, it), (1, it)]), |(nth, case)| {
        let mut played = play(shared(&clips[nth], case.0, case.1, case.2));
        let last = &played.beeps[played.beeps.len().saturating_sub(11)..];
        let in_step = last.iter().filter(|(beep, lag_ms)| *beep > 0 && lag_ms.abs() <= 40);
        assert!(nth == 1 || in_step.count() == 11, "{case:?} {:?}", played.beeps);
        assert!(played.losses.is_empty() && played.rates == [30.0], "{case:?} {played:?}");
        played.pictures.dedup();
        assert_eq!(played.pictures, Vec::from_iter(0..180).repeat(2), "{case:?}");
    });
}

#[test]
fn a_coarse_clock_costs_no_picture_in_mpeg_ts_or_if_the_stream_begins_between_its_ticks() {
    let mut sent = shared(&tags(30, "-an"), 0, 12, 400);
    // Only two pictures have the first timestamp.
    let stamps = Vec::from_iter(sent.iter().filter(|it| !it.is_header()).map(|it| it.ms));
    sent.retain(|tag| tag.is_header() || tag.ms < 6000);
    let pictures = sent.iter_mut().filter(|tag| !tag.is_header());
    pictures.zip(&stamps[10..]).for_each(|(tag, &ms)| tag.ms = ms);
    let mut coarse = clip(30, "-an -f mpegts");
    let is_start = |packet: &&mut [u8]| packet[1..3] == [0x41, 0];
    let mut stamp = Vec::new();
    for (packet, nth) in coarse.chunks_mut(188).filter(is_start).zip(0..) {
        let at = packet.windows(4).position(|it| it == [0, 0, 1, 0xe0]).unwrap() + 9;
        if nth % 6 == 0 {
            stamp = packet[at..at + 5].to_vec();
        }
        packet[at..at + 5].copy_from_slice(&stamp);
    }
    each([(Container::Flv, flv(sent)), (Container::MpegTs, coarse)], |(container, stream)| {
        Played::pushed(container, stream, 30).shows(0..180);
    });
}

#[test]
fn slices_that_share_their_pictures_timestamp_are_not_taken_for_pictures() {
    let mut sent = Vec::new();
    for tag in tags(30, "-an -slices 4") {
        if tag.kind != PICTURE || tag.is_header() {
            sent.push(tag);
            continue;
        }
        let (head, mut units) = tag.body.split_at(5);
        while let Some(len) = units.first_chunk().map(|it| u32::from_be_bytes(*it) as usize) {
            let body = [head, units.split_off(..4 + len).unwrap()].concat();
            sent.push(Tag { body, ..tag.clone() });
        }
    }
    assert_eq!(Push::probe(Container::Flv, Cursor::new(flv(sent))).unwrap().found().fps, 30.0);
}

#[test]
fn timestamps_that_all_but_stand_still_from_the_start_cost_no_picture() {
    each([0, 33], |step_ms| {
        let played = play(shared(&tags(30, AAC), 0, 12, step_ms));
        played.shows_clip(2);
        played.hears(1..12);
    });
}

/// Twelve pictures have each timestamp, so that they would make the call later without end.
fn crowded_in_disguise() -> Played {
    let stamp = |tag: &Tag| tag.ms.min(1000) + tag.ms.saturating_sub(1000) / 400 * 33;
    let mut sent = restamped(&repeated(&tags(30, "-an"), 2), stamp);
    for tag in sent.iter_mut().filter(|tag| tag.kind == PICTURE) {
        let units = &mut tag.body;
        if units[1] == 0 {
            // The lengths of units take three bytes, where most cameras give them four.
            units[9] = 0xfe;
        } else {
            let (mut short, mut rest) = (units[..5].to_vec(), &units[5..]);
            while let Some(len) = rest.first_chunk().map(|it| u32::from_be_bytes(*it) as usize) {
                short.extend(&rest.split_off(..4 + len).unwrap()[1..]);
            }
            *units = short;
        }
    }
    play(sent)
}

#[test]
fn pictures_that_share_timestamps_are_all_shown_whatever_the_lengths_of_their_units() {
    crowded_in_disguise().shows_clip(2);
}

/// A clock that has always been coarse all but stops. The stream has no sound, and comes all at once.
fn crowded_without_a_rate() -> Played {
    let stamp = |tag: &Tag| tag.ms.min(1000) / 100 * 100 + tag.ms.saturating_sub(1000) / 400 * 33;
    play(restamped(&repeated(&tags(30, "-an"), 2), stamp))
}

#[test]
fn a_clock_that_was_always_coarse_may_all_but_stop() {
    crowded_without_a_rate().shows_clip(2);
}

#[test]
fn pictures_whose_timestamps_stand_still_for_good_are_all_shown() {
    play(restamped(&repeated(&tags(30, "-an"), 2), |tag| tag.ms.min(1000))).shows_clip(2);
}

#[test]
fn pictures_that_do_not_come_out_of_the_decoder_are_counted() {
    let cases = [
        (30, "-bf 0", 40..50),
        (30, "-bf 2", 40..60),
        (30, "-bf 0", 165..180),
        (60, "-bf 0", 80..120),
    ];
    each(cases, |(fps, options, spoilt)| {
        let mut sent = tags(fps, &format!("{AAC} {options}"));
        let pictures = sent.iter_mut().filter(|tag| tag.kind == PICTURE && !tag.is_header());
        // The length of its first unit is beyond the picture's end.
        pictures.take(spoilt.end).skip(spoilt.start).for_each(|tag| tag.body[5] = 0x7f);
        let played = Played::pushed(Container::Flv, flv(sent), fps);
        let mut shown = played.pictures.clone();
        shown.dedup();
        let (missing, told) =
            (180 - shown.len() as u64, played.losses.undecoded * 30 / u64::from(fps));
        assert!(missing >= 10 && missing.abs_diff(told) <= 1, "{missing} {played:?}");
    });
}

#[test]
fn no_loss_is_told_of_a_stream_that_has_none() {
    let formats = [(Container::Flv, "flv"), (Container::MpegTs, "mpegts")];
    let cases = [(30, "-bf 3"), (60, "-bf 2"), (50, "-an"), (5, "-bf 1 -pes_payload_size 0")];
    let hevc = (formats[1], (30, "-c:v libx265 -bf 4 -x265-params log-level=none"));
    let all = formats.into_iter().flat_map(|format| cases.map(|case| (format, case)));
    each(all.chain([hevc]), |((container, format), (fps, options))| {
        let stream = clip(fps, &format!("{AAC} {options} -f {format}"));
        let played = Played::pushed(container, stream, fps);
        assert!(
            played.losses.is_empty() && played.rates.len() == 1 && played.belated == 0,
            "{format} {options} {played:?}"
        );
    });
}

#[test]
fn a_jump_of_a_tenth_of_a_second_in_either_track_and_direction_is_made_good() {
    let (clip, jumps) = (tags(30, AAC), [60, 100, 180, -60, -110]);
    each(jumps.into_iter().flat_map(|ms| [(SOUND, ms), (PICTURE, ms)]), |(kind, ms)| {
        play(jumped(&clip, kind, ms)).hears((1..7).chain(10..12));
    });
}

#[test]
fn a_jump_in_one_track_of_a_sorted_stream_is_taken_for_a_loss_and_is_named() {
    let mut sent = jumped(&tags(30, AAC), SOUND, 150);
    sent.sort_by_key(|tag| tag.ms);
    let (played, written) = Played::exported(&record(Container::Flv, flv(sent)), 30);
    assert!(matches!(played.beeps[10], (10, 130..170)), "{played:?}");
    let said = Vec::from_iter(written.remarks.iter().map(ToString::to_string));
    let words =
        "at 3.3 s the sound's timestamps jump ahead by 0.15 s, which is taken for lost packets";
    assert!(said.len() == 1 && said[0].starts_with(words), "{said:?}");
}

#[test]
fn a_tiny_loss_is_not_taken_for_a_jump() {
    let clip = repeated(&tags(30, AAC), 2);
    // How late a track is sent, by the time in each cycle of 3 s, whose last 0.1 s are lost.
    let delays: [fn(u32) -> u32; 4] =
        [|_| 0, |_| 200, |ms| ms / 30, |ms| 100 * u32::from(ms > 1200)];
    // Which track that is, and how late the other is sent.
    let tracks = [(SOUND, 0), (PICTURE, 0), (SOUND, 250), (PICTURE, 250)];
    let cases = delays.into_iter().flat_map(|delay| tracks.map(|track| (track, delay)));
    each(cases, |((kind, other_ms), delay_ms)| {
        let mut sent = clip.clone();
        sent.retain(|tag| tag.kind != kind || !(2800..2900).contains(&(tag.ms % 3000)));
        sent.sort_by_key(|tag| match tag.kind == kind {
            _ if tag.is_header() => 0,
            true => tag.ms + delay_ms((tag.ms + 100) % 3000) * u32::from(tag.ms > 0),
            false => tag.ms + other_ms,
        });
        let played = play(sent);
        let in_step = played.beeps.iter().filter(|(beep, lag_ms)| *beep > 0 && lag_ms.abs() <= 40);
        assert_eq!(in_step.count(), 22, "{played:?}");
    });
}

#[test]
fn no_sound_is_lost_however_suddenly_it_falls_behind() {
    let clip = repeated(&tags(30, AAC), 3);
    let delays: [fn(u32) -> u32; 7] = [
        |ms| if ms > 1300 { 1200 } else { 0 },
        |ms| if ms > 1300 { 12_000 } else { 0 },
        // It comes in lumps.
        |ms| if ms > 1300 { 8600 - ms % 600 } else { 0 },
        // It comes only after the last picture.
        |ms| if ms > 14_300 { 9000 } else { 0 },
        // It is held up, and then comes all at once.
        |ms| if (2300..6000).contains(&ms) { 6000 - ms } else { 0 },
        |ms| 2000 * (ms.saturating_sub(300) / 4000),
        |ms| ms / 4,
    ];
    each(delays, |delay_ms| {
        let mut sent = clip.clone();
        sent.sort_by_key(|tag| tag.ms + if tag.kind == SOUND { delay_ms(tag.ms) } else { 0 });
        let played = play(sent);
        let in_step = played.beeps.iter().filter(|(beep, lag_ms)| *beep > 0 && lag_ms.abs() <= 40);
        let heard: Vec<_> = in_step.map(|&(beep, _)| beep).collect();
        assert_eq!(heard, Vec::from_iter(1..12).repeat(3), "{played:?}");
        assert!(played.losses.is_empty() && played.rates.len() <= 5, "{played:?}");
    });
}

#[test]
fn no_sound_is_lost_when_it_falls_behind_in_mpeg_ts() {
    each(["-pes_payload_size 0", "-bf 2"], |options| {
        let clip = clip(30, &format!("{AAC} {options} -f mpegts"));
        let mut sent: Vec<_> = packets(&clip).collect();
        sent.sort_by_key(|&(nth, pid, _)| nth + if pid == SOUND_PID && nth > 40 { 90 } else { 0 });
        let stream = sent.into_iter().flat_map(|it| it.2).copied().collect();
        let played = Played::pushed(Container::MpegTs, stream, 30);
        played.hears(1..12);
        played.shows(0..180);
    });
}

#[test]
fn sound_that_is_far_behind_is_kept_when_its_codec_changes() {
    let after = tags(30, "-c:a mp3 -ar 44100");
    let mut sent = repeated(&tags(30, AAC), 2);
    sent.retain(|tag| tag.kind != SOUND || tag.ms < 3250);
    sent.extend(after.into_iter().filter(|tag| tag.kind == SOUND && tag.ms >= 3250));
    sent.sort_by_key(|tag| tag.ms + if tag.kind == SOUND && tag.ms > 300 { 3500 } else { 0 });
    Played::pushed(Container::Flv, flv(sent), 30).hears(1..12);
}

#[test]
fn one_picture_that_is_stamped_late_leaves_the_next_with_their_sound() {
    let clip = tags(30, AAC);
    let cases = [65, 80, 100, 125].into_iter().flat_map(|ms| [(ms, 0), (ms, 300)]);
    each(cases, |(late_ms, sound_lead_ms)| {
        let mut sent = clip.clone();
        let is_led = |tag: &Tag| tag.kind == PICTURE && !tag.is_header();
        sent.sort_by_key(|tag| tag.ms + if is_led(tag) { sound_lead_ms } else { 0 });
        sent.iter_mut().find(|tag| tag.kind == PICTURE && tag.ms >= 3300).unwrap().ms += late_ms;
        let played = play(sent);
        played.hears(1..12);
        played.shows(0..180);
    });
}

#[test]
fn pictures_that_are_stamped_in_a_burst_are_shown_in_their_own_frames() {
    let clips = [tags(30, AAC), tags(30, "-an")];
    let cases = [100, 200, 300].into_iter().flat_map(|ms| [(ms, 0), (ms, 1)]);
    each(cases, |(held_ms, nth)| {
        let stamp = |tag: &Tag| match (tag.kind, (2100 + held_ms as u32).checked_sub(tag.ms)) {
            (PICTURE, Some(early_ms)) if tag.ms >= 2100 => tag.ms + early_ms - early_ms / 20,
            _ => tag.ms,
        };
        let mut sent = restamped(&clips[nth], stamp);
        sent.sort_by_key(|tag| tag.ms);
        let played = play(sent);
        assert_eq!(played.pictures, Vec::from_iter(0..180), "{held_ms} {nth}");
        played.hears((1..12).filter(|_| nth == 0));
    });
}
