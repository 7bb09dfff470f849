//! The export of a stream that has moved from one tiler to another.

use std::io::Cursor;
use std::ops::Range;

use panorelay_media::{
    Container, Cutter, Event, Exported, Provenance, Push, Sequel, Timekeeper, VoiceInbox,
    VoiceQueue,
};
use panorelay_proto::units::{Time, TimeDelta};

use crate::camera::{AAC, PICTURE, Played, Recording, SOUND, Tag, flv, tags};
use crate::endings::{encoder, recorded};
use crate::late_sound::speech;

/// Where a picture is among the tags, counted in the order of decoding.
fn place(tags: &[Tag], picture: usize) -> usize {
    let mut places =
        (0..tags.len()).filter(|&at| tags[at].kind == PICTURE && !tags[at].is_header());
    places.nth(picture).unwrap_or(tags.len())
}

/// What a front gives the tilers that get these pictures. Each share begins with a keyframe.
pub fn shares(tags: &[Tag], pictures: &[Range<usize>]) -> Vec<(Vec<Tag>, Provenance)> {
    let (mut timekeeper, bytes) = (Timekeeper::new(Container::Flv), flv(tags.to_vec()));
    let offset = |picture| flv(tags[..place(tags, picture)].to_vec()).len();
    for end in pictures.iter().map(|it| offset(it.start)).chain([bytes.len()]) {
        timekeeper.push(&bytes[timekeeper.offset() as usize..end]);
        timekeeper.mark_cut();
    }
    let share = |&Range { start, end }: &Range<usize>| {
        let headers = tags.iter().filter(|tag| tag.is_header());
        let own = headers.chain(&tags[place(tags, start)..place(tags, end)]);
        (own.cloned().collect(), timekeeper.provenance(offset(start) as u64))
    };
    pictures.iter().map(share).collect()
}

/// The take of each tiler.
pub fn tiled(shares: Vec<(Vec<Tag>, Provenance)>) -> Recording {
    let take = |((tags, provenance), id)| {
        let bytes = Cursor::new(flv(tags));
        let stream = Sequel::of_stream(Container::Flv, bytes, || None, None, Some(provenance));
        let mut input = Push::resume(stream).unwrap().decode(30.0).unwrap();
        input.hurry(240.0);
        recorded(encoder(input, id, || Time(0)), |_, _, _| ())
    };
    shares.into_iter().zip(100..).map(take).collect()
}

/// The gap that is named before each take but the first, in tenths of a second.
pub fn gaps(written: &Exported) -> Vec<Option<f64>> {
    let gap = |event| match event {
        Event::Take(_, gap_s) => Some(gap_s.map(|it| (10.0 * it).round())),
        _ => None,
    };
    written.remarks.iter().filter_map(|remark| gap(remark.event)).collect()
}

#[test]
fn what_several_tilers_have_recorded_is_exported_once_and_no_gap_is_named() {
    let plain = tags(30, &format!("{AAC} -bf 3 -b_strategy 0"));
    let mut jumping = plain.clone();
    jumping.iter_mut().filter(|tag| tag.ms > 700).for_each(|tag| tag.ms += 100_000);
    for tags in [plain, jumping] {
        // The first ends without the pictures that are shown just before its last, and the third adds nothing.
        let takes = tiled(shares(&tags, &[0..62, 30..140, 90..110, 120..180]));
        let (played, written) = Played::exported(&takes, 30);
        assert_eq!(played.pictures[..180], Vec::from_iter(0..180));
        assert_eq!(gaps(&written), [Some(0.0); 2]);
        played.hears(1..12);
        assert!(played.powers.iter().all(|&it| it < 0.16), "doubled: {:?}", played.powers);
    }
}

#[test]
fn what_no_tiler_has_recorded_is_named_by_its_length() {
    let takes = tiled(shares(&tags(30, "-an"), &[0..30, 30..75, 120..180]));
    let (played, written) = Played::exported(&takes, 30);
    assert_eq!(played.pictures, Vec::from_iter((0..75).chain(120..180)));
    assert_eq!(gaps(&written), [Some(0.0), Some(15.0)]);
}

#[test]
fn takes_of_different_connections_displace_nothing() {
    let tags = tags(30, "-an");
    let takes = tiled([0..60, 30..90].map(|pictures| shares(&tags, &[pictures])).concat());
    assert_eq!(Played::exported(&takes, 30).0.pictures, Vec::from_iter((0..60).chain(30..90)));
}

#[test]
fn what_was_said_before_and_after_a_move_is_heard_in_that_order() {
    let mut takes = tiled(shares(&tags(30, "-an"), &[0..90, 30..180]));
    for (take, frame) in [(0, 60), (1, 0)] {
        let inbox = VoiceInbox::default();
        let mut queue = VoiceQueue::new(inbox.clone(), TimeDelta::ms(33));
        for mut voice in speech() {
            let arrived = Time(0) + TimeDelta::ms(20 * i64::from(voice.index));
            voice.index += 50 * take as u32;
            inbox.push(arrived, voice);
        }
        queue.add_to(&mut takes[take].1[frame]);
    }
    let (played, _) = Played::exported(&takes, 30);
    assert_eq!(played.pictures, Vec::from_iter(0..180));
    let loud = Vec::from_iter((0..180).filter(|&at| played.powers[at] > 0.02));
    let starts = Vec::from_iter(loud.chunk_by(|a, b| b - a < 5).map(|it| (it[0] + 2) / 5 * 5));
    assert_eq!(starts, [60, 90], "{loud:?}");
}

#[test]
fn a_tone_does_not_crackle_while_two_takes_overlap() {
    let tone = tags(30, &format!("{AAC} -af aeval=sin(2*PI*1500*t)/4:c=same"));
    let (played, _) = Played::exported(&tiled(shares(&tone, &[0..150, 30..180])), 30);
    // The second take's sound begins at frame 90.
    let steps = &played.largest_steps[10..88];
    assert!(steps.iter().all(|it| (0.02..0.07).contains(it)), "{steps:?}");
}

#[test]
fn a_tiler_times_a_stream_as_its_front_does_however_slowly_that_arrives() {
    let (tags, provenance) = shares(&tags(60, "-an"), &[0..360, 0..360]).remove(0);
    let empty: Box<dyn std::io::Read + Send> = Box::new(Cursor::new(flv([])));
    let bytes = tags.into_iter().fold(empty, |all, tag| {
        Box::new(std::io::Read::chain(all, Cursor::new(flv([tag]).split_off(13))))
    });
    let reads = std::cell::Cell::new(0);
    let at_half_speed =
        move || Some(std::time::Duration::from_millis(33 * reads.replace(reads.get() + 1)));
    let stream = Sequel::of_stream(Container::Flv, bytes, at_half_speed, None, Some(provenance));
    assert_eq!(Push::resume(stream).unwrap().found().fps, 60.0);
}

#[test]
fn a_keyframe_that_still_waits_for_the_clock_is_placed_after_the_gap_before_it() {
    let mut tags = tags(30, AAC);
    tags.retain(|tag| tag.kind != PICTURE || !(2000..4990).contains(&tag.ms));
    let key_s = |tags: &[Tag]| shares(tags, &[0..60, 60..61])[1].1.first_key_s.unwrap();
    let (early_s, final_s) = (key_s(&tags[..=place(&tags, 61)]), key_s(&tags));
    assert!((early_s - final_s).abs() < 0.02, "{early_s} {final_s}");
}

#[test]
fn each_side_of_a_cut_gets_the_sound_of_its_pictures_however_early_or_late_that_is_sent() {
    for late_ms in [-800, 3000] {
        let mut tags = tags(30, AAC);
        let delay_ms = |tag: &Tag| if tag.kind == SOUND { late_ms } else { 0 };
        tags.sort_by_key(|tag| (!tag.is_header(), tag.ms as i32 + delay_ms(tag)));
        let bytes = flv(tags.clone());
        let cut = Cutter::new(Container::Flv).push(&bytes).remove(4);
        let (before, after) = bytes.split_at(cut.offset as usize);
        let sides = [[before, &cut.postscript].concat(), [&cut.preface, after].concat()];
        for tag in tags.into_iter().filter(|tag| tag.kind == SOUND) {
            let (ms, sent) = (tag.ms, flv([tag]).split_off(13));
            assert!(
                sides[usize::from(ms >= 4000)].windows(sent.len()).any(|it| it == sent),
                "{late_ms}: {ms}"
            );
        }
    }
}

#[test]
fn each_picture_is_exported_at_a_move_of_a_camera_whose_clock_drifts() {
    let clip = tags(30, &format!("{AAC} -t 8"));
    crate::pushed::each([0.982, 0.988, 0.994, 0.997, 1.003, 1.006, 1.012, 1.018], |speed: f64| {
        let drifted =
            |tag: &Tag| tag.ms.min(3000) + (f64::from(tag.ms.saturating_sub(3000)) * speed) as u32;
        let tags = crate::pushed::restamped(&clip, drifted);
        for overlap in [0, 10] {
            let ends = [0, 150, 210, 240];
            let pictures = Vec::from_iter(ends.windows(2).map(|it| it[0]..it[1] + overlap));
            let mut shown = Played::exported(&tiled(shares(&tags, &pictures)), 30).0.pictures;
            shown.dedup();
            assert!(shown == Vec::from_iter(0..240), "{speed} {overlap}: {shown:?}");
        }
    });
}

#[test]
fn mpeg_ts_can_be_cut_although_it_sends_its_parameter_sets_only_once() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let clip = crate::camera::clip(30, "-an -bf 0 -x264-params intra-refresh=1 -f flv");
    std::fs::write(&file, clip).unwrap();
    let bytes = crate::ffmpeg(&format!("-i {} -c copy -f mpegts -", file.path().display()));
    let cuts = Cutter::new(Container::MpegTs).push(&bytes);
    assert_eq!(cuts.len(), 6);
    let rest = [&cuts[2].preface, &bytes[cuts[2].offset as usize..]].concat();
    let played = Played::pushed(Container::MpegTs, rest, 30);
    assert!(played.pictures.ends_with(&Vec::from_iter(90..180)), "{played:?}");
}

#[test]
#[should_panic(expected = "it clicks")]
fn known_issue_a_tone_can_click_where_another_tiler_takes_over() {
    let tone = tags(30, &format!("{AAC} -af aeval=sin(2*PI*1500*t)/4:c=same"));
    for pictures in [[0..150, 30..180], [0..66, 60..180], [0..100, 90..180]] {
        let (played, _) = Played::exported(&tiled(shares(&tone, &pictures)), 30);
        let steps = &played.largest_steps[10..170];
        assert!(
            steps.iter().all(|it| (0.02..0.07).contains(it)),
            "it clicks: {pictures:?} {steps:.2?}"
        );
    }
}

#[test]
fn a_tilers_short_first_take_is_not_displaced_by_the_stills_that_end_the_last_tilers() {
    let tags = tags(30, &format!("{AAC} -bf 0"));
    let mut shares = shares(&tags, &[0..75, 60..180]);
    let (own, provenance) = shares.remove(1);
    shares[0].0.retain(|tag| tag.kind == SOUND || tag.ms < tags[place(&tags, 60)].ms);
    let mut takes = tiled(shares);
    let bytes = Cursor::new(flv(own));
    let stream = Sequel::of_stream(Container::Flv, bytes, || None, None, Some(provenance));
    let mut input = Push::resume(stream).unwrap().decode(30.0).unwrap();
    input.hurry(240.0);
    let mut live = encoder(input, 200, || Time(0));
    takes.push(recorded(&mut live, |live, _, frames| _ = frames >= 1 && live.cut()));
    let mut live = live.successor(panorelay_proto::unit::TakeId(5000)).unwrap();
    live.encoder().record_origins();
    takes.push(recorded(live, |_, _, _| ()));
    assert!(takes[0].1.len() > 60 + takes[1].1.len());
    let (played, _) = Played::exported(&takes, 30);
    assert_eq!(played.pictures[..180], Vec::from_iter(0..180));
    played.hears(1..12);
}

#[test]
fn a_rise_of_the_rate_costs_an_export_no_picture_and_adds_no_time() {
    for (step, is_pooled) in [(2, true), (3, false)] {
        let slow = format!(
            "-vf select=gt(t\\,2.99)+not(mod(n\\,{step})) -fps_mode passthrough -enc_time_base:v 1:1000"
        );
        let tags = tags(30, &format!("{AAC} -af aeval=sin(2*PI*1500*t)/4:c=same -bf 0 {slow}"));
        let provenance = is_pooled.then(|| Timekeeper::new(Container::Flv).provenance(0));
        let bytes = Cursor::new(flv(tags));
        let push =
            Push::resume(Sequel::of_stream(Container::Flv, bytes, || None, None, provenance))
                .unwrap();
        let (mut next, mut takes) = (push.decode(f64::from(30 / step)).ok(), Vec::new());
        while let Some(mut input) = next {
            input.hurry(240.0);
            let (source, later) =
                panorelay_media::InputTakes::new(input, None, None, crate::TIMEOUT);
            takes.push(recorded(
                encoder(source, 100 + takes.len() as u64, || Time(0)),
                |_, _, _| (),
            ));
            next = later.try_recv().ok();
        }
        let (played, _) = Played::exported(&takes, 30);
        assert_eq!((takes.len(), &played.pictures[90..180]), (2, &Vec::from_iter(90..180)[..]));
        let usual = played.powers[30];
        assert!(
            played.powers[10..170].iter().all(|&it| it > usual / 2.0),
            "{:?}",
            &played.powers[85..100]
        );
    }
}
