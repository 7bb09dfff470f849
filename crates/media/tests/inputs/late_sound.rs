//! Sound that comes after its picture has left: the MP4 has each picture once, with its sound.

use std::io::Cursor;

use panorelay_media::{Container, Event, Jump, Push, Remark, VoiceInbox, VoiceQueue};
use panorelay_proto::room::{ParticipantId, Voice};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{TakeId, Unit};
use panorelay_proto::units::{Time, TimeDelta};

use crate::camera::{
    AAC, PICTURE, Played, Recording, SOUND, SOUND_PID, Tag, clip, flv, packets, record,
    record_with_repeated_pictures, tags,
};
use crate::endings::take;
use crate::pushed::{each, restamped};
use crate::timing::repeated;

/// The recording of a stream whose sound is sent so much later, by its time.
fn delayed(sent: Vec<Tag>, delay_ms: impl Fn(u32) -> u32) -> Recording {
    record(Container::Flv, with_late_sound(sent, delay_ms))
}

fn with_late_sound(mut sent: Vec<Tag>, delay_ms: impl Fn(u32) -> u32) -> Vec<u8> {
    sent.sort_by_key(|tag| tag.ms + if tag.kind == SOUND { delay_ms(tag.ms) } else { 0 });
    flv(sent)
}

/// What an earlier release recorded of a stream whose sound comes 3 s late from 1.3 s on.
fn with_repeated_pictures(sent: Vec<Tag>) -> Recording {
    let stream = with_late_sound(sent, |ms| if ms > 1300 { 3000 } else { 0 });
    record_with_repeated_pictures(Container::Flv, stream)
}

/// Asserts that the MP4 has a clip so many times, and each of its beeps once and in step.
#[track_caller]
pub fn is_whole(takes: &Recording, fps: u32, times: usize) {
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
fn a_take_that_begins_with_the_sound_repeats_nothing_in_the_export_and_has_all_of_it_alone() {
    let mut sent = tags(30, AAC);
    sent.retain(|tag| tag.kind != SOUND || tag.is_header() || tag.ms >= 2300);
    let mut takes = delayed(sent, |ms| if ms > 0 { 1500 } else { 0 });
    let (played, written) = Played::exported(&takes, 30);
    assert!(takes.len() == 2 && written.repeats > 30, "{written:?}");
    assert_eq!(played.pictures[..180], Vec::from_iter(0..180));
    played.hears(5..12);
    let (played, written) = Played::exported(&takes.split_off(1), 30);
    assert_eq!((written.repeats, written.unplaced_s), (0, 0.0));
    played.shows(takes[0].1.len()..180);
    played.hears(8..12);
    assert!(played.beeps.iter().map(|it| it.0).eq(5..12), "{played:?}");
}

#[test]
fn late_sound_whose_pictures_are_not_exported_is_told_of() {
    let mut takes = delayed(repeated(&tags(10, AAC), 6), |ms| if ms > 1300 { 32_000 } else { 0 });
    takes[0].1.drain(..50);
    let unplaced_s = Played::exported(&takes, 10).1.unplaced_s;
    assert!((unplaced_s - 3.7).abs() < 0.1, "{unplaced_s}");
}

#[test]
fn a_repeat_is_exported_if_its_first_copy_was_never_saved_or_was_skipped() {
    let mut takes = with_repeated_pictures(tags(30, AAC));
    let mut unsaved = takes.clone();
    unsaved[0].1.drain(50..60);
    let (played, written) = Played::exported(&unsaved, 30);
    assert!(written.missing == 10, "{written:?}");
    played.shows(0..180);

    // As a backlog is, after a stall.
    takes[0].1.drain(..60);
    takes[0].1.iter_mut().flatten().for_each(|unit| unit.header.frame -= 60);
    Played::exported(&takes, 30).0.shows(45..180);
}

#[test]
fn a_repeat_is_exported_if_its_first_copy_is_in_a_take_that_is_not() {
    // The rate rises at 2.2 s, in a new take, before the sound from 1.3 s on has come.
    let slow =
        "-vf select=gt(t\\,2.19)+not(mod(n\\,6)) -fps_mode passthrough -enc_time_base:v 1:1000";
    let sent = tags(30, &format!("{AAC} {slow}"));
    let mut takes = with_repeated_pictures(sent);
    let (played, written) = Played::exported(&takes, 30);
    assert!(takes.len() == 2 && played.pictures.is_sorted(), "{played:?}");
    assert_eq!(written.unplaced_s, 0.0);
    Played::exported(&takes.split_off(1), 30).0.shows([42, 48, 54]);
}

/// A take of another camera, which has copied or changed the units of sound of these frames.
fn forged(id: u64, (take, frames): &(Take, Vec<Vec<Unit>>)) -> (Take, Vec<Vec<Unit>>) {
    let mut frames = frames.clone();
    frames.iter_mut().flatten().for_each(|unit| unit.header.take = TakeId(id));
    (Take { id: TakeId(id), ..take.clone() }, frames)
}

#[test]
fn a_take_that_copies_the_marks_of_another_camera_neither_adds_to_its_export_nor_hides_any() {
    let mut sent = tags(30, AAC);
    sent.retain(|tag| tag.kind != SOUND || tag.is_header() || tag.ms >= 2300);
    let takes = delayed(sent, |ms| if ms > 0 { 1500 } else { 0 });
    let [silent, sounding] = [takes[0].clone(), takes[1].clone()];
    // With the proof that was made for the camera's own second take.
    let (played, written) = Played::exported(&vec![silent.clone(), forged(7, &sounding)], 30);
    let is_silent = played.powers[..silent.1.len() - 1].iter().all(|&it| it < 1e-4);
    assert!(is_silent && written.repeats == 0, "{written:?} {played:?}");
    let written = Played::exported(&vec![forged(7, &silent), sounding], 30).1;
    assert_eq!(written.repeats, 0);
}

#[test]
fn the_sound_of_a_take_is_not_heard_over_the_takes_around_it() {
    let [silent, loud] = ["-an", AAC].map(|it| delayed(tags(10, it), |_| 0).remove(0));
    // Its frames are numbered 4 s after their sound, or 4 s before it.
    for (shift, kept) in [(40, 0..60), (-40, 40..60)] {
        let (take, mut frames) = forged(1, &loud);
        frames = frames[kept].to_vec();
        for header in frames.iter_mut().flatten().map(|unit| &mut unit.header) {
            header.frame = header.frame.wrapping_add_signed(shift);
        }
        let takes = vec![silent.clone(), (take, frames), forged(2, &silent)];
        let (powers, len) = (Played::exported(&takes, 10).0.powers, silent.1.len() - 1);
        let mut around = powers[..len].iter().chain(&powers[powers.len() - len..]);
        assert!(around.all(|&it| it < 1e-4) && powers.iter().any(|&it| it > 0.01), "{powers:?}");
    }
}

#[test]
fn two_takes_of_one_stream_put_no_sound_in_a_take_between_them() {
    let mut sent = tags(30, AAC);
    sent.retain(|tag| tag.kind != SOUND || tag.is_header() || tag.ms >= 2300);
    let mut takes = delayed(sent, |ms| if ms > 0 { 1500 } else { 0 });
    let stranger = forged(7, &delayed(tags(30, "-an"), |_| 0)[0]);
    // A frame that is shown again has a voice of two seconds later.
    let inbox = VoiceInbox::default();
    let mut queue = VoiceQueue::new(inbox.clone(), TimeDelta::secs(1.0 / 30.0));
    speak(&inbox, Time(2_000_000));
    let mut voiced = takes.clone();
    voiced[1].1[5].iter_mut().for_each(|unit| unit.header.captured = Time(0));
    queue.add_to(&mut voiced[1].1[5]);
    // Or late sound is for a time between the first take's last frame and the second's first.
    takes[0].1.truncate(30);
    takes[1].1.rotate_right(1);
    for (units, frame) in takes[1].1.iter_mut().zip(0..) {
        units.iter_mut().for_each(|unit| unit.header.frame = frame);
    }
    each([takes, voiced], |mut takes| {
        let at = takes[0].1.len();
        takes.insert(1, stranger.clone());
        let powers = Played::exported(&takes, 30).0.powers;
        assert!(powers[at + 1..at + 179].iter().all(|&it| it < 1e-4), "{at} {powers:?}");
    });
}

#[test]
fn viewers_hear_sound_that_suddenly_comes_late_and_see_no_picture_twice() {
    each([("", 1500), ("", 3000), ("-bf 2", 3000), ("", 9000)], |(options, lag_ms)| {
        let sent = tags(30, format!("{AAC} {options}").trim());
        let stream = with_late_sound(sent, |ms| if ms > 1300 { lag_ms } else { 0 });
        let played = Played::pushed(Container::Flv, stream, 30);
        played.shows_clip(1);
        played.hears(1..12);
    });
}

#[test]
fn viewers_see_no_picture_twice_when_sound_begins_late() {
    let mut sent = tags(30, AAC);
    sent.retain(|tag| tag.kind != SOUND || tag.is_header() || tag.ms >= 2300);
    let stream = with_late_sound(sent, |ms| if ms > 0 { 1500 } else { 0 });
    Played::pushed(Container::Flv, stream, 30).shows_clip(1);
}

#[test]
#[should_panic(expected = "beep 4:")]
fn known_issue_viewers_do_not_hear_sound_that_is_over_half_a_minute_behind() {
    let mut sent = repeated(&tags(10, AAC), 6);
    sent.retain(|tag| tag.kind != SOUND || tag.ms < 3000);
    sent.sort_by_key(|tag| tag.ms + if tag.kind == SOUND && tag.ms > 1300 { 32_000 } else { 0 });
    Played::pushed(Container::Flv, flv(sent), 10).hears([4]);
}

#[test]
fn sound_that_begins_seconds_later_on_a_clock_of_its_own_is_in_step() {
    let mut sent = repeated(&tags(10, AAC), 2);
    sent.retain(|tag| tag.kind != SOUND || tag.is_header() || tag.ms >= 5200);
    let stamp = |tag: &Tag| tag.ms.saturating_sub(if tag.kind == SOUND { 5200 } else { 0 });
    let takes = record(Container::Flv, flv(restamped(&sent, stamp)));
    let beeps = Played::exported(&takes, 10).0.beeps;
    assert!(beeps.iter().any(|&(beep, lag_ms)| beep == 4 && lag_ms.abs() <= 100), "{beeps:?}");
}

#[test]
fn sound_that_is_over_four_seconds_behind_from_its_first_packet_is_named() {
    let written = Played::exported(&delayed(repeated(&tags(10, AAC), 2), |_| 5200), 10).1;
    let is_named = |it: &Remark| {
        matches!(it.event, Event::Jump(Jump { is_sound: true, size_s: -5.3..-5.0, .. }))
    };
    assert!(written.remarks.iter().any(is_named), "{written:?}");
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
fn late_sound_that_lasts_until_the_end_of_a_take_is_recorded_to_its_last_sample() {
    let tone = tags(30, &format!("{AAC} -af aeval=sin(2*PI*1500*t)/4:c=same"));
    // For how many milliseconds it sounds in the MP4, if its last 1.7 s come after all pictures or in time.
    let heard_ms = |end_ms: u32, delay_ms: u32| {
        let mut sent = repeated(&tone, 6);
        sent.retain(|tag| tag.kind != SOUND || tag.ms < end_ms);
        sent.sort_by_key(|tag| tag.ms + delay_ms * u32::from(tag.kind == SOUND && tag.ms > 1300));
        let push = Push::probe(Container::Flv, Cursor::new(flv(sent))).unwrap();
        let takes = vec![take(push.decode(30.0).unwrap(), 0, usize::MAX)];
        let powers = Played::exported(&takes, 30).0.powers;
        powers.iter().sum::<f32>() / powers[30] / 0.03
    };
    each([3000, 3110, 3220], |end_ms| {
        let (late_ms, prompt_ms) = (heard_ms(end_ms, 100_000), heard_ms(end_ms, 0));
        // Opus fades in where late sound begins, which is worth 3.5 ms.
        assert!((late_ms - prompt_ms).abs() < 5.0, "{late_ms} of {prompt_ms} ms");
    });
}

#[test]
fn a_take_that_is_cut_short_has_all_the_sound_of_its_frames() {
    let tone = tags(30, &format!("{AAC} -af aeval=sin(2*PI*1500*t)/4:c=same"));
    let whole = delayed(tone, |_| 0);
    // A publisher that dies here has saved the same units.
    each([100, 101, 102], |frames| {
        let mut takes = whole.clone();
        takes[0].1.truncate(frames);
        let powers = Played::exported(&takes, 30).0.powers;
        assert!(powers[frames - 1] > 0.9 * powers[30], "the last frame's sound is whole");
    });
}

/// Adds a tone of 0.2 s.
pub fn speak(inbox: &VoiceInbox, arrived: Time) {
    speech().for_each(|voice| inbox.push(arrived, voice));
}

/// The packets of a voice that lasts for 200 ms.
pub fn speech() -> impl Iterator<Item = Voice> {
    let mut opus = opus_rs::OpusEncoder::new(48_000, 1, opus_rs::Application::Voip).unwrap();
    (0..10).map(move |index| {
        let tone =
            Vec::from_iter((0..960).map(|at| 0.5 * ((index * 960 + at) as f32 * 0.03).sin()));
        let mut packet = [0; 80];
        let len = opus.encode(&tone, 960, &mut packet).unwrap();
        let packet = packet[..len].to_vec().into();
        Voice { from: ParticipantId(1), index, packet }
    })
}

#[test]
fn what_is_said_while_pictures_are_shown_again_is_heard_with_them() {
    let silence = tags(30, &format!("{AAC} -af volume=0"));
    let mut takes = delayed(silence, |ms| if ms > 1300 { 3000 } else { 0 });
    let inbox = VoiceInbox::default();
    let mut queue = VoiceQueue::new(inbox.clone(), TimeDelta::secs(1.0 / 30.0));
    // By then the pictures of 1.3 to 4.3 s have been shown once.
    speak(&inbox, Time(0));
    queue.add_to(&mut takes[0].1[160]);
    let (played, written) = Played::exported(&takes, 30);
    let loud = Vec::from_iter((0..180).filter(|&at| played.powers[at] > 0.02));
    let seen = 160 - written.repeats as usize;
    assert!(loud.len() >= 5 && loud[0].abs_diff(seen) <= 1 && seen < 100, "{loud:?} {written:?}");
}
