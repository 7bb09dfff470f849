//! Sound that comes after its picture has left: the MP4 has each picture once, with its sound.

use panorelay_media::{Container, VoiceQueue};
use panorelay_proto::room::{ParticipantId, Voice};
use panorelay_proto::units::Time;

use crate::camera::{
    AAC, PICTURE, Played, Recording, SOUND, SOUND_PID, Tag, clip, flv, packets, record, tags,
};
use crate::pushed::{each, restamped};
use crate::timing::repeated;

/// The recording of a stream whose sound is sent so much later, by its time.
fn delayed(mut sent: Vec<Tag>, delay_ms: impl Fn(u32) -> u32) -> Recording {
    sent.sort_by_key(|tag| tag.ms + if tag.kind == SOUND { delay_ms(tag.ms) } else { 0 });
    record(Container::Flv, flv(sent))
}

/// Asserts that the MP4 has a clip so many times, and each of its beeps once and in step.
#[track_caller]
fn is_whole(takes: &Recording, fps: u32, times: usize) {
    let (mut played, written) = Played::exported(takes, fps);
    let heard = played.beeps.iter().filter(|(beep, _)| *beep > 0);
    let heard = Vec::from_iter(heard.map(|&(beep, lag_ms)| (beep, lag_ms.abs() <= 40)));
    let all = Vec::from_iter((1..12).map(|beep| (beep, true))).repeat(times);
    assert!(heard == all && written.unplaced_s == 0.0, "{played:?} {written:?}");
    played.pictures.dedup();
    assert_eq!(played.pictures, Vec::from_iter(0..6 * fps as usize).repeat(times));
}

#[test]
fn sound_that_suddenly_comes_seconds_late_has_its_pictures_exported_once() {
    let takes = delayed(tags(30, AAC), |ms| if ms > 1300 { 3000 } else { 0 });
    let (played, written) = Played::exported(&takes, 30);
    assert!(played.pictures.is_sorted(), "no picture is shown again");
    assert!(written.repeats > 60 && written.frames <= 182, "{written:?}");
    is_whole(&takes, 30, 1);
}

#[test]
fn sound_that_is_over_half_a_minute_behind_is_recorded() {
    let mut sent = repeated(&tags(10, AAC), 6);
    sent.retain(|tag| tag.kind != SOUND || tag.ms < 3000);
    let takes = delayed(sent, |ms| if ms > 1300 { 32_000 } else { 0 });
    Played::exported(&takes, 10).0.hears([4]);
}

#[test]
fn sound_that_is_still_far_behind_after_the_last_picture_is_recorded() {
    let mut sent = repeated(&tags(10, AAC), 6);
    sent.retain(|tag| tag.kind != SOUND || tag.ms < 3000);
    let takes = delayed(sent, |ms| if ms > 1300 { 100_000 } else { 0 });
    Played::exported(&takes, 10).0.hears(1..6);
}

#[test]
fn an_export_is_whole_however_sound_falls_behind() {
    let clip = repeated(&tags(10, AAC), 8);
    let delays: [fn(u32) -> u32; 8] = [
        |ms| if ms > 1300 { 12_000 } else { 0 },
        |ms| if ms > 1300 { 8600 - ms % 600 } else { 0 },
        |ms| 2000 * (ms.saturating_sub(300) / 4000),
        // Most of it comes only after the last picture.
        |ms| if ms > 1300 { 32_000 } else { 0 },
        |ms| if ms > 1300 { 100_000 } else { 0 },
        // It is held up, and then comes all at once.
        |ms| if (2300..38_000).contains(&ms) { 38_000 - ms } else { 0 },
        // It passes half a minute slowly, in either direction.
        |ms| (4 * ms.saturating_sub(1300)).min(34_000),
        |ms| if ms > 1300 { 33_000 - ms / 2 } else { 0 },
    ];
    each(delays, |delay_ms| is_whole(&delayed(clip.clone(), delay_ms), 10, 8));
}

#[test]
fn sound_that_is_far_behind_stays_in_step_through_a_long_loss_or_a_jump() {
    // From 18 s on: the tracks that lose six seconds, and by how much each track's timestamps jump.
    let cases: [(&[u8], [i32; 2]); 6] = [
        (&[SOUND], [0, 0]),
        (&[PICTURE], [0, 0]),
        (&[], [60_000, 60_000]),
        (&[], [-60_000, -60_000]),
        (&[], [0, 60_000]),
        (&[], [60_000, 0]),
    ];
    let clip = repeated(&tags(10, AAC), 6);
    each(cases, |(kinds, jumps_ms)| {
        let mut sent = clip.clone();
        sent.retain(|tag| !kinds.contains(&tag.kind) || !(18_200..24_200).contains(&tag.ms));
        // The lag is no multiple of the clip's length.
        sent.sort_by_key(|tag| tag.ms + if tag.kind == SOUND && tag.ms > 1300 { 8200 } else { 0 });
        let jump_ms =
            |tag: &Tag| jumps_ms[usize::from(tag.kind == SOUND)] * i32::from(tag.ms >= 18_200);
        let sent = restamped(&sent, |tag| (100_000 + tag.ms).wrapping_add_signed(jump_ms(tag)));
        let (played, _) = Played::exported(&record(Container::Flv, flv(sent)), 10);
        let heard = played.beeps.iter().filter(|(beep, _)| *beep > 0);
        let heard = Vec::from_iter(heard.map(|&(beep, lag_ms)| (beep, lag_ms.abs() <= 40)));
        let last = Vec::from_iter((1..12).map(|beep| (beep, true))).repeat(2);
        assert!(heard.ends_with(&last), "{kinds:?} {jumps_ms:?} {played:?}");
    });
}

#[test]
fn sound_that_is_more_bytes_behind_than_are_kept_is_recorded() {
    let mut sent = repeated(&tags(10, AAC), 2);
    // Filler data, of which 64 MiB last for six seconds.
    let filler = [&(1u32 << 20).to_be_bytes()[..], &[12], &[0xff; (1 << 20) - 2], &[0x80]].concat();
    let pictures = sent.iter_mut().filter(|tag| tag.kind == PICTURE && !tag.is_header());
    pictures.for_each(|tag| tag.body.extend(&filler));
    is_whole(&delayed(sent, |ms| if ms > 1300 { 8000 } else { 0 }), 10, 2);
}

#[test]
fn minutes_of_sound_that_come_at_once_are_recorded() {
    let delay_ms = |ms| if (2300..110_000).contains(&ms) { 110_000 - ms } else { 0 };
    is_whole(&delayed(repeated(&tags(4, AAC), 19), delay_ms), 4, 19);
}

#[test]
fn an_export_is_whole_when_sound_falls_behind_in_mpeg_ts() {
    each(["-pes_payload_size 0", "-bf 2"], |options| {
        let clip = clip(30, &format!("{AAC} {options} -f mpegts"));
        let mut sent: Vec<_> = packets(&clip).collect();
        sent.sort_by_key(|&(nth, pid, _)| nth + if pid == SOUND_PID && nth > 40 { 90 } else { 0 });
        let stream = sent.into_iter().flat_map(|it| it.2).copied().collect();
        is_whole(&record(Container::MpegTs, stream), 30, 1);
    });
}

#[test]
fn sound_that_is_far_behind_is_recorded_through_a_change_of_its_codec() {
    let [mut sent, after] = [AAC, "-c:a mp3 -ar 44100"].map(|it| repeated(&tags(10, it), 7));
    sent.retain(|tag| tag.kind != SOUND || tag.ms < 3250);
    sent.extend(after.into_iter().filter(|tag| tag.kind == SOUND && tag.ms >= 3250));
    each([3500, 32_000], |lag_ms| {
        let takes = delayed(sent.clone(), |ms| if ms > 300 { lag_ms } else { 0 });
        assert!(takes.len() <= 3, "{} takes", takes.len());
        is_whole(&takes, 10, 7);
    });
}

#[test]
fn a_take_that_begins_with_the_sound_repeats_nothing_in_the_export_and_is_whole_alone() {
    let mut sent = tags(30, AAC);
    sent.retain(|tag| tag.kind != SOUND || tag.is_header() || tag.ms >= 2300);
    let mut takes = delayed(sent, |ms| if ms > 0 { 1500 } else { 0 });
    let (played, written) = Played::exported(&takes, 30);
    assert!(takes.len() == 2 && written.repeats > 30, "{written:?}");
    assert_eq!(played.pictures[..180], Vec::from_iter(0..180));
    played.hears(5..12);
    let (played, written) = Played::exported(&takes.split_off(1), 30);
    assert_eq!((written.repeats, written.unplaced_s), (0, 0.0));
    played.shows(70..180);
    played.hears(5..12);
}

#[test]
fn late_sound_whose_pictures_are_not_exported_is_told_of() {
    let mut takes = delayed(repeated(&tags(10, AAC), 6), |ms| if ms > 1300 { 32_000 } else { 0 });
    takes[0].1.drain(..50);
    let unplaced_s = Played::exported(&takes, 10).1.unplaced_s;
    assert!((unplaced_s - 3.7).abs() < 0.1, "{unplaced_s}");
}

#[test]
fn a_repeat_is_exported_if_its_first_copy_was_never_saved_and_not_if_that_was_skipped() {
    let mut takes = delayed(tags(30, AAC), |ms| if ms > 1300 { 3000 } else { 0 });
    let mut unsaved = takes.clone();
    unsaved[0].1.drain(50..60);
    let (played, written) = Played::exported(&unsaved, 30);
    assert!(written.missing == 10, "{written:?}");
    played.shows(0..180);

    // As the time that a stream takes to open is.
    takes[0].1.drain(..60);
    takes[0].1.iter_mut().flatten().for_each(|unit| unit.header.frame -= 60);
    assert_eq!(Played::exported(&takes, 30).0.pictures[..120], Vec::from_iter(60..180));
}

#[test]
fn a_tone_goes_on_evenly_where_late_sound_begins_and_ends() {
    // At this rate the decoder holds a few samples back.
    let tone = tags(30, "-c:a aac -ar 44100 -af aeval=sin(2*PI*1500*t)/4:c=same");
    let (played, written) =
        Played::exported(&delayed(tone, |ms| if ms > 1300 { 3000 } else { 0 }), 30);
    let is_even =
        played.powers[3..177].iter().all(|it| (it / played.powers[30] - 1.0).abs() < 0.25);
    assert!(is_even && written.repeats > 60, "{:?}", played.powers);
}

#[test]
fn what_is_said_while_pictures_are_shown_again_is_heard_with_them() {
    let silence = tags(30, &format!("{AAC} -af volume=0"));
    let mut takes = delayed(silence, |ms| if ms > 1300 { 3000 } else { 0 });
    let mut opus = opus_rs::OpusEncoder::new(48_000, 1, opus_rs::Application::Voip).unwrap();
    let mut queue = VoiceQueue::default();
    // By then the pictures of 1.3 to 4.3 s have been shown once.
    for index in 0..10 {
        let tone =
            Vec::from_iter((0..960).map(|at| 0.5 * ((index * 960 + at) as f32 * 0.03).sin()));
        let mut packet = [0; 80];
        let len = opus.encode(&tone, 960, &mut packet).unwrap();
        let packet = packet[..len].to_vec().into();
        queue.push(Time(0), Voice { from: ParticipantId(1), index, packet });
    }
    queue.add_to(&mut takes[0].1[160]);
    let (played, written) = Played::exported(&takes, 30);
    let loud = Vec::from_iter((0..180).filter(|&at| played.powers[at] > 0.02));
    let seen = 160 - written.repeats as usize;
    assert!(loud.len() >= 5 && loud[0].abs_diff(seen) <= 1 && seen < 100, "{loud:?} {written:?}");
}
