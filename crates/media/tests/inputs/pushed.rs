//! The odd streams of real cameras: judged by the pixels and the samples that come out.

use std::io::Cursor;

use panorelay_media::{Container, Format, Input, LiveEncoder, Push, Settings, Source, Step};
use panorelay_proto::sphere::Layout;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::Time;

use crate::camera::{
    AAC, METADATA, PICTURE, Played, SOUND, SOUND_PID, Tag, clip, flv, packets, tags,
};
use crate::{SIZE, TIMEOUT, ffmpeg};

pub fn play(tags: impl IntoIterator<Item = Tag>) -> Played {
    Played::pushed(Container::Flv, flv(tags), 30)
}

pub fn restamped(tags: &[Tag], stamp: impl Fn(&Tag) -> u32) -> Vec<Tag> {
    tags.iter().map(|tag| Tag { ms: stamp(tag), ..tag.clone() }).collect()
}

/// With one track's timestamps moved from 3.2 s on.
pub fn jumped(tags: &[Tag], kind: u8, ms: i32) -> Vec<Tag> {
    let jump_ms = |tag: &Tag| if tag.kind == kind && tag.ms >= 3200 { ms } else { 0 };
    restamped(tags, |tag| tag.ms.wrapping_add_signed(jump_ms(tag)))
}

/// Inputs play in real time, so cases run side by side.
pub fn each<T: Send>(cases: impl IntoIterator<Item = T>, test: impl Fn(T) + Sync) {
    std::thread::scope(|scope| {
        for case in cases {
            scope.spawn(|| test(case));
        }
    });
}

#[test]
fn sound_stays_with_its_picture_when_the_clocks_drift() {
    let clip = tags(30, AAC);
    each([1.0005, 1.01, 0.99], |ratio| {
        let played = play(restamped(&clip, |tag| (f64::from(tag.ms) * ratio).round() as u32));
        played.hears(1..12);
    });
}

#[test]
fn sound_stays_with_its_picture_when_a_slow_camera_drifts_from_its_frame_rate() {
    let clip = tags(4, AAC);
    each([1.01, 0.99], |ratio| {
        let drift = |ms: u32| (f64::from(ms.saturating_sub(500)) * (ratio - 1.0)) as i32;
        let sent = restamped(&clip, |tag| tag.ms.wrapping_add_signed(drift(tag.ms)));
        Played::pushed(Container::Flv, flv(sent), 4).hears(1..12);
    });
}

#[test]
fn sound_stays_with_its_picture_after_some_is_lost() {
    let clip = tags(30, AAC);
    each([2200..2222, 2200..2400, 1200..3900], |lost| {
        let is_sent = |tag: &&Tag| tag.kind != SOUND || !lost.contains(&tag.ms);
        let played = play(clip.iter().filter(is_sent).cloned());
        played.hears((1..12).filter(|&beep| !lost.contains(&(500 * beep as u32))));
        assert_eq!(played.pictures, Vec::from_iter(0..180));
    });
}

#[test]
fn sound_stays_with_its_picture_in_a_file_that_has_lost_some() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("input.flv");
    let is_sent = |tag: &Tag| tag.kind != SOUND || !(2200..2222).contains(&tag.ms);
    std::fs::write(&path, flv(tags(30, AAC).into_iter().filter(is_sent))).unwrap();
    let mut played = Played::default();
    played.add(&mut Input::open(path.to_str().unwrap(), &[], None, TIMEOUT).unwrap(), 30);
    played.hears(1..12);
}

#[test]
fn a_jump_in_timestamps_costs_no_picture_and_no_sound() {
    let clip = tags(30, AAC);
    let both = [3_600_000, 60_000, 2500, -500, -3200, -100_000].map(|ms| [ms, ms]);
    each(both.into_iter().chain([[60_000, 0], [0, -60_000]]), |[picture_ms, sound_ms]| {
        let played = play(restamped(&clip, |tag| {
            let jump_ms = if tag.kind == SOUND { sound_ms } else { picture_ms };
            (100_000 + tag.ms).wrapping_add_signed(if tag.ms >= 3200 { jump_ms } else { 0 })
        }));
        played.shows(0..180);
        played.hears(1..12);
        assert!(played.pictures.len() < 185, "{picture_ms} {sound_ms}: {played:?}");
    });
}

#[test]
fn one_stray_timestamp_leaves_sound_with_its_picture() {
    let clip = tags(30, AAC);
    let strays = [600, 2000, 3500, 60_000, -600, -2000];
    each(strays.into_iter().flat_map(|ms| [(SOUND, ms), (PICTURE, ms)]), |(kind, ms)| {
        let mut sent = clip.clone();
        let stray = sent.iter_mut().find(|tag| tag.kind == kind && tag.ms >= 3200).unwrap();
        stray.ms = stray.ms.wrapping_add_signed(ms);
        let played = play(sent);
        played.hears(1..12);
        played.shows(0..180);
    });
}

#[test]
fn a_short_jump_in_one_track_alone_leaves_sound_with_its_picture() {
    let (clip, jumps) = (tags(30, AAC), [300, 800, 2000, 3500, -300, -800]);
    each(jumps.into_iter().flat_map(|ms| [(SOUND, ms), (PICTURE, ms)]), |(kind, ms)| {
        let played = play(jumped(&clip, kind, ms));
        played.hears((1..7).chain(8..12));
        played.shows(0..180);
    });
}

#[test]
fn a_track_that_jumps_alone_and_then_back_is_in_step_again() {
    let (clip, jumps) = (tags(30, AAC), [(600, 1500), (-600, 1500), (2000, 800), (2000, 1500)]);
    each(jumps.into_iter().flat_map(|it| [(SOUND, it), (PICTURE, it)]), |(kind, (ms, for_ms))| {
        let is_moved = |tag: &Tag| tag.kind == kind && (1700..1700 + for_ms).contains(&tag.ms);
        let stamp = |tag: &Tag| tag.ms.wrapping_add_signed(if is_moved(tag) { ms } else { 0 });
        play(restamped(&clip, stamp)).hears(9..12);
    });
}

#[test]
fn stray_timestamps_in_a_row_leave_sound_with_its_picture() {
    let mut sent = tags(30, AAC);
    let strays = sent.iter_mut().filter(|tag| tag.kind == SOUND && tag.ms >= 2200);
    strays.zip([1500, 3000]).for_each(|(tag, ms)| tag.ms += ms);
    play(sent).hears(1..12);
}

#[test]
fn a_tiny_jump_in_one_track_alone_leaves_sound_with_its_picture() {
    play(jumped(&tags(30, AAC), SOUND, 150)).hears([10]);
}

#[test]
fn pictures_whose_timestamps_jitter_are_all_shown() {
    // Only once the frame rate has been found.
    let jitter_ms = |tag: &Tag| match tag.kind {
        PICTURE if tag.ms > 1500 => (tag.ms * tag.ms % 61) as i32 - 30,
        _ => 0,
    };
    let played = play(restamped(&tags(30, AAC), |tag| tag.ms.wrapping_add_signed(jitter_ms(tag))));
    assert!((0..180).all(|it| played.pictures.contains(&it)), "every picture is shown: {played:?}");
}

#[test]
fn a_stray_timestamp_at_the_start_costs_no_picture() {
    let mut sent = tags(30, AAC);
    sent.iter_mut().find(|tag| tag.kind == SOUND && tag.ms >= 100).unwrap().ms += 2000;
    let played = play(sent);
    assert!((0..180).all(|it| played.pictures.contains(&it)), "every picture is shown: {played:?}");
}

#[test]
fn a_loss_is_not_taken_for_a_jump_whatever_the_order_of_the_stream() {
    let clip = tags(30, AAC);
    // Which tracks lose a second, and by how much pictures are sent late before that and after it.
    let cases: [(&[u8], _, _); 6] = [
        (&[PICTURE], 0, 0),
        (&[PICTURE], 1000, 0),
        (&[SOUND], 700, 700),
        (&[SOUND, PICTURE], 0, 0),
        (&[SOUND, PICTURE], 700, 700),
        (&[SOUND, PICTURE], -700, -700),
    ];
    each(cases, |(kinds, before_ms, after_ms)| {
        let mut sent = clip.clone();
        sent.retain(|tag| !kinds.contains(&tag.kind) || !(2000..3000).contains(&tag.ms));
        sent.sort_by_key(|tag| match (tag.kind, tag.ms as i32) {
            _ if tag.is_header() => i32::MIN,
            (PICTURE, ms) => ms + if ms < 2000 { before_ms } else { after_ms },
            (_, ms) => ms,
        });
        play(sent).hears(7..12);
    });
}

#[test]
fn sound_whose_timestamps_jitter_is_not_chopped() {
    let (beeps, tone) =
        (tags(30, AAC), tags(30, &format!("{AAC} -af aeval=sin(2*PI*1500*t)/2:c=same")));
    // Stamped as a busy encoder gives it out, or as a microphone's buffer is emptied.
    let stamps: [fn(u32) -> u32; 2] = [|ms| ms + ms * ms % 71, |ms| ms.next_multiple_of(80)];
    each(stamps, |stamp| {
        let jitter = |tag: &Tag| if tag.kind == SOUND { stamp(tag.ms) } else { tag.ms + 40 };
        play(restamped(&beeps, jitter)).hears(2..12);
        let stream = Cursor::new(flv(restamped(&tone, jitter)));
        let push = Push::probe(Container::Flv, stream).unwrap();
        let (mut input, mut cycles) = (push.decode(30.0).unwrap(), Vec::new());
        while crate::next_picture(&mut input).is_some() {
            let pairs = input.sound().windows(2);
            cycles.push(pairs.filter(|two| two[0][0] < 0.0 && two[1][0] >= 0.0).count());
        }
        assert!(cycles[45..165].iter().all(|it| it.abs_diff(50) <= 2), "{cycles:?}");
    });
}

#[test]
fn mpeg_ts_plays_on_when_its_timestamps_wrap_or_start_again() {
    let wrapping = format!("{AAC} -output_ts_offset {} -f mpegts", (1u64 << 33) / 90_000 - 4);
    let (wrapping, plain) = (clip(30, &wrapping), clip(30, &format!("{AAC} -f mpegts")));
    each([(wrapping, 1), (plain.repeat(2), 2)], |(stream, times)| {
        let played = Played::pushed(Container::MpegTs, stream, 30);
        let mut pictures = played.pictures.clone();
        pictures.dedup();
        assert_eq!(pictures, Vec::from_iter(0..180).repeat(times));
        let in_step = played.beeps.iter().filter(|(beep, lag_ms)| *beep > 0 && lag_ms.abs() <= 40);
        assert!(in_step.count() == 11 * times && played.pictures.len() < 190 * times, "{played:?}");
    });
}

#[test]
fn sound_is_kept_while_pictures_are_left_out() {
    struct HeldUp(Cursor<Vec<u8>>, u64);
    impl std::io::Read for HeldUp {
        fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
            let len = buffer.len().min(1000);
            if (self.0.position()..self.0.position() + len as u64).contains(&self.1) {
                std::thread::sleep(std::time::Duration::from_millis(3000));
            }
            self.0.read(&mut buffer[..len])
        }
    }
    let is_sent = |tag: &Tag| tag.kind != PICTURE || !(2200..5000).contains(&tag.ms);
    let sent: Vec<_> = tags(30, AAC).into_iter().filter(is_sent).collect();
    // The input has to wait for the pictures that follow, though for less than a stall.
    let pause_at = flv(sent.iter().take_while(|tag| tag.ms < 2300).cloned()).len() as u64;
    let push = Push::probe(Container::Flv, HeldUp(Cursor::new(flv(sent)), pause_at)).unwrap();
    let mut played = Played::default();
    played.add(&mut push.decode(30.0).unwrap(), 30);
    let heard: Vec<_> = played.beeps.iter().map(|&(beep, _)| beep).collect();
    assert!(heard.ends_with(&Vec::from_iter(1..12)), "{played:?}");
    played.hears([4, 11]);
}

#[test]
fn sound_stays_with_its_picture_when_its_format_or_codec_changes() {
    let before = tags(30, AAC);
    each(["-c:a aac -ar 44100", "-c:a aac -ac 2", "-c:a mp3 -ar 44100"], |encoding| {
        let after = tags(30, encoding).into_iter().filter(|tag| tag.kind == SOUND);
        let after = after.filter(|tag| tag.is_header() || tag.ms >= 3250);
        let mut sent = before.clone();
        sent.retain(|tag| tag.kind != SOUND || tag.ms < 3250);
        sent.extend(after.map(|tag| Tag { ms: tag.ms.max(3250), ..tag }));
        sent.sort_by_key(|tag| tag.ms);
        let played = play(sent);
        played.hears(1..12);
        played.shows(0..180);
    });
}

#[test]
fn sound_stays_with_its_picture_where_the_frame_rate_is_halved() {
    each([48, 50, 60], |fps| {
        let played = Played::pushed(Container::Flv, flv(tags(fps, AAC)), fps);
        assert_eq!(played.rates, [f64::from(fps) / 2.0]);
        assert!(played.beeps.iter().all(|(_, lag_ms)| lag_ms.abs() < 15), "{played:?}");
        played.hears(1..12);
        played.shows((0..6 * fps as usize).step_by(2));
    });
}

#[test]
fn sound_that_is_sent_long_before_or_after_its_picture_is_in_step() {
    let clip = tags(30, AAC);
    each([(SOUND, 800), (SOUND, 1500), (PICTURE, 1500)], |(kind, delay_ms)| {
        let mut sent = clip.clone();
        sent.sort_by_key(|tag| tag.ms + if tag.kind == kind { delay_ms } else { 0 });
        let played = play(sent);
        played.hears(1..12);
        played.shows(0..180);
    });
}

#[test]
fn sound_that_stays_many_seconds_behind_its_picture_is_awaited_once_that_is_known() {
    let clip = tags(30, AAC);
    let again = |nth: u32| {
        let packets = clip.iter().filter(|tag| !tag.is_header() && tag.ms < 6000);
        packets.map(move |tag| Tag { ms: tag.ms + 6000 * nth, ..tag.clone() })
    };
    each([5000, 7000], |lag_ms| {
        let headers = clip.iter().filter(|tag| tag.is_header() && tag.ms == 0).cloned();
        let mut sent: Vec<_> = headers.chain((0..4).flat_map(again)).collect();
        sent.sort_by_key(|tag| tag.ms + if tag.kind == SOUND && tag.ms > 300 { lag_ms } else { 0 });
        let mut played = play(sent);
        played.shows(0..180);
        let in_step = played.beeps.extract_if(.., |(beep, lag_ms)| *beep > 0 && lag_ms.abs() <= 40);
        let heard: Vec<_> = in_step.map(|(beep, _)| beep).collect();
        assert!(heard.ends_with(&Vec::from_iter(1..12).repeat(2)), "{heard:?} {played:?}");
    });
}

#[test]
fn the_start_of_sound_that_suddenly_comes_seconds_late_is_heard() {
    let mut sent = tags(30, AAC);
    sent.sort_by_key(|tag| tag.ms + if tag.kind == SOUND && tag.ms > 300 { 5000 } else { 0 });
    play(sent).hears([1]);
}

#[test]
fn sound_that_is_announced_may_start_late_or_never() {
    let (tags, clip) = (tags(30, AAC), clip(30, &format!("{AAC} -pes_payload_size 0 -f mpegts")));
    each([(2400, 5..12), (9000, 0..0)], |(from_ms, beeps)| {
        let is_sent = |tag: &&Tag| tag.kind != SOUND || tag.is_header() || tag.ms >= from_ms;
        let sent =
            packets(&clip).filter(|it| it.1 != SOUND_PID || it.0 as u32 * 33 >= from_ms - 100);
        let streams = [
            (Container::Flv, flv(tags.iter().filter(is_sent).cloned())),
            (Container::MpegTs, sent.flat_map(|it| it.2).copied().collect()),
        ];
        each(streams, |(container, stream)| {
            let played = Played::pushed(container, stream, 30);
            played.hears(beeps.clone());
            played.shows(0..180);
            assert!(played.pictures.len() <= 195, "{played:?}");
        });
    });
}

#[test]
fn metadata_may_have_any_timestamp() {
    let sent = restamped(&tags(30, AAC), |tag| tag.ms + 40);
    assert_eq!((sent[0].kind, sent[0].ms), (METADATA, 40));
    let played = play(sent);
    played.shows(0..180);
    played.hears(1..12);
}

#[test]
fn every_codec_of_sound_is_heard_or_refused_by_name() {
    each(["libopus", "mp3", "mp2", "aac -mpegts_flags latm"], |codec| {
        let stream = clip(30, &format!("-c:a {codec} -bf 2 -f mpegts"));
        Played::pushed(Container::MpegTs, stream, 30).hears(1..12);
    });
    for (encoding, name) in [("-c:a ac3", "ac3"), ("-c:v mpeg2video -c:a aac", "mpeg2video")] {
        let stream = Cursor::new(clip(30, &format!("{encoding} -f mpegts")));
        let why = Push::probe(Container::MpegTs, stream).err().unwrap().to_string();
        assert!(why.contains(&format!("it has {name},")), "{why}");
    }
}

#[test]
fn a_slow_first_second_does_not_set_the_frame_rate() {
    let slow =
        "-vf select=gt(t\\,1.2)+not(mod(n\\,6)) -fps_mode passthrough -enc_time_base:v 1:1000";
    let played = play(tags(30, &format!("{AAC} {slow}")));
    assert_eq!(played.rates, [5.0, 30.0]);
    played.shows(135..180);
    played.hears(9..12);
}

#[test]
fn a_silent_camera_may_take_over_a_second_for_each_picture() {
    let played = play(restamped(&tags(1, "-an"), |tag| tag.ms + tag.ms / 50));
    assert_eq!((played.pictures, played.rates), (Vec::from_iter(0..6), vec![1.0]));
}

#[test]
fn mpeg_ts_gives_a_picture_within_a_second_of_stream_after_its_first_keyframe() {
    /// Gives its bytes, and then neither more nor an end.
    struct Open(Cursor<Vec<u8>>);
    impl std::io::Read for Open {
        fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
            let len = self.0.read(buffer)?;
            if len == 0 {
                std::thread::sleep(TIMEOUT);
            }
            Ok(len)
        }
    }
    let with_sound = format!("{AAC} -pes_payload_size 0");
    each([(&*with_sound, 0), (&with_sound, 16), ("-an", 0), ("-an", 16)], |(sound, first)| {
        let clip = clip(15, &format!("{sound} -g 30 -f mpegts"));
        let last = usize::next_multiple_of(first, 30) + 11;
        let sent = packets(&clip).filter(|it| (first..=last).contains(&it.0));
        let stream = Open(Cursor::new(sent.flat_map(|it| it.2).copied().collect()));
        let (began, push) =
            (std::time::Instant::now(), Push::probe(Container::MpegTs, stream).unwrap());
        let picture = crate::next_picture(&mut push.decode(15.0).unwrap()).unwrap();
        assert!(began.elapsed() < TIMEOUT, "more than a second of the stream was needed");
        assert!(picture.bytes()[0].abs_diff(if first == 0 { 20 } else { 120 }) < 5);
    });
}

#[test]
fn a_stream_that_grows_to_8k_has_the_memory_for_it() {
    let part = |size: &str, luma: &str| {
        let picture = format!("color=s=2x2:r=10,geq=lum={luma}:cb=128:cr=128,scale={size}");
        let encoding = "-c:v libx264 -preset ultrafast -threads 1 -refs 16 -qp 10";
        ffmpeg(&format!("-f lavfi -i {picture}:flags=neighbor -t 2 {encoding} -f mpegts -"))
    };
    let stream = [part("128x64", "20"), part("7680x3840", "30+10*N")].concat();
    let push = Push::probe(Container::MpegTs, Cursor::new(stream)).unwrap();
    let mut input = push.decode(10.0).unwrap();
    let shades_of = |input: &mut Input| {
        Vec::from_iter(std::iter::from_fn(|| Some(crate::next_picture(input)?.bytes()[0])))
    };
    let mut shades = shades_of(&mut input);
    shades.extend(shades_of(&mut input.rest().unwrap()));
    shades.dedup_by(|next, one| next.abs_diff(*one) < 3);
    assert!(shades.len() == 21 && shades.is_sorted(), "{shades:?}");
}

#[test]
fn only_the_first_pictures_of_a_program_are_decoded() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("clip.ts").display().to_string();
    std::fs::write(&path, clip(30, &format!("{AAC} -f mpegts"))).unwrap();
    // No decoder of MPEG-2 is allowed, so to touch one of these tracks is to fail.
    let others = "-map 0:v ".repeat(6) + "-c:v mpeg2video -c:v:0 copy -c:a copy";
    let stream = ffmpeg(&format!("-i {path} -map 0 {others} -f mpegts -"));
    Played::pushed(Container::MpegTs, stream, 30).shows(0..180);
}

#[test]
fn a_frame_that_was_due_before_the_clock_started_has_no_negative_time() {
    let push = Push::probe(Container::Flv, Cursor::new(flv(tags(5, "-an")))).unwrap();
    let input = Box::new(push.decode(5.0).unwrap());
    let format = Format { layout: Layout::DEFAULT, width: SIZE.width, fps: 5.0, top_rate: None };
    let mut live =
        LiveEncoder::new(input, format, TakeId(1), Settings::default(), || Time(0)).unwrap();
    loop {
        if let Step::Frame(units) = live.step().unwrap() {
            return assert_eq!(units[0].header.captured, Time(0));
        }
    }
}
