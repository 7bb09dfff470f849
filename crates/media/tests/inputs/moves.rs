//! The export of a stream that has moved from one tiler to another.

use std::io::{self, Cursor, Read};
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

use panorelay_media::{
    Container, Event, Exported, Input, InputTakes, Loan, LogSetup, Provenance, Push, Sequel, Share,
    StreamLog, VoiceInbox, VoiceQueue,
};
use panorelay_proto::room::{ParticipantId, Voice};
use panorelay_proto::unit::Unit;
use panorelay_proto::units::{Time, TimeDelta};

use crate::camera::{AAC, Played, Recording, SOUND, Tag, flv, tags};
use crate::endings::{encoder, recorded};
use crate::late_sound::speech;

/// What a link carries to a tiler, record by record.
pub type Link = (Vec<Vec<u8>>, Share);

/// The log of a stream that may move.
fn front() -> Arc<StreamLog> {
    StreamLog::in_memory(LogSetup { provenance: Some(Provenance::random()), ..LogSetup::default() })
}

fn link(loan: &Loan) -> Link {
    (loan.records().collect(), loan.share().clone())
}

fn is_picture(record: &[u8]) -> bool {
    // After the record's kind, length, checksum and label, a flag says whether it is sound.
    record.get(11) == Some(&0)
}

/// Where a picture is among the records, counted in the order of decoding.
fn place(records: &[Vec<u8>], picture: usize) -> usize {
    let mut places = (0..records.len()).filter(|&at| is_picture(&records[at]));
    places.nth(picture).unwrap_or(records.len())
}

/// Links that carry only these pictures of a stream, and then break. Each begins with a keyframe.
pub fn shares(tags: &[Tag], pictures: &[Range<usize>]) -> Vec<Link> {
    let (log, (open, pause)) = (front(), Pause::new());
    log.accept(Container::Flv, pause.chain(Cursor::new(flv(tags.to_vec()))), || None);
    let loan = log.lend_live().unwrap();
    drop(open);
    let (records, share) = link(&loan);
    let part =
        |it: &Range<usize>| records[place(&records, it.start)..place(&records, it.end)].to_vec();
    pictures.iter().map(|it| (part(it), share.clone())).collect()
}

/// A camera that says when all that it has sent has been read, and then waits until it is told to go on.
pub struct Pause(Sender<()>, Receiver<()>);

impl Pause {
    pub fn new() -> ((Receiver<()>, Sender<()>), Self) {
        let ((is_read, reached), (open, is_open)) = (mpsc::channel(), mpsc::channel());
        ((reached, open), Self(is_read, is_open))
    }
}

impl Read for Pause {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        _ = self.0.send(());
        _ = self.1.recv();
        Ok(0)
    }
}

/// The links to a tiler that drains when so many hundredths of a stream have come, and to the next.
fn handed_over(container: Container, mut bytes: Vec<u8>, percent: usize) -> Vec<Link> {
    let rest = Cursor::new(bytes.split_off(bytes.len() * percent / 100));
    let (log, (start, first), (middle, second)) = (front(), Pause::new(), Pause::new());
    log.accept(container, first.chain(Cursor::new(bytes)).chain(second).chain(rest), || None);
    let draining = log.lend_live().unwrap();
    let records = draining.records();
    drop(start);
    middle.0.recv().unwrap();
    assert!(draining.end_here());
    let next = log.lend_live().unwrap();
    drop(middle);
    vec![(records.collect(), draining.share().clone()), link(&next)]
}

fn decoded((records, share): Link, fps: f64) -> Input {
    let stream =
        Sequel::of_link(&share, Cursor::new(records.concat()), StreamLog::in_memory(share.setup));
    let mut input = Push::resume(stream).unwrap().decode(fps).unwrap();
    input.hurry(240.0);
    input
}

/// The takes of each tiler.
pub fn tiled(links: Vec<Link>) -> Recording {
    let mut takes = Recording::new();
    for (link, first_id) in links.into_iter().zip((100..).step_by(100)) {
        let (mut next, mut id) = (Some(decoded(link, 30.0)), first_id);
        while let Some(mut input) = next {
            input.hurry(240.0);
            let (source, later) =
                InputTakes::new(input, Some(30.0), Default::default(), crate::TIMEOUT);
            takes.push(recorded(encoder(source, id, || Time(0)), |_, _, _| ()));
            (next, id) = (later.try_recv().ok(), id + 1);
        }
    }
    takes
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

/// The packets of a steady tone, the first of which has this index.
pub fn talk(indices: Range<u32>) -> impl Iterator<Item = Voice> {
    let mut opus = opus_rs::OpusEncoder::new(48_000, 1, opus_rs::Application::Voip).unwrap();
    let packets = (0..indices.end).map(move |index| {
        let sample = |at| 0.5 * (f64::from(index * 960 + at) * 0.03).sin() as f32;
        let mut packet = [0; 80];
        let len = opus.encode(&Vec::from_iter((0..960).map(sample)), 960, &mut packet).unwrap();
        Voice { from: ParticipantId(1), index, packet: packet[..len].to_vec().into() }
    });
    packets.skip(indices.start as usize)
}

/// Gives a take's frames the voices that have arrived by then, and some that came while they were encoded. Its
/// first frame is captured at `first_ms`. From its third on, it knows that this was due at `took_over_ms`.
fn add_talk(
    frames: &mut [Vec<Unit>],
    first_ms: i64,
    took_over_ms: Option<i64>,
    indices: Range<u32>,
) {
    let (inbox, time) = (VoiceInbox::default(), |ms| Time(0) + TimeDelta::ms(ms));
    let mut queue = VoiceQueue::new(inbox.clone(), TimeDelta::secs(1.0 / 30.0));
    let said_ms = |voice: &Voice| 20 * i64::from(voice.index) + 20;
    let mut voices = talk(indices).peekable();
    for (nth, units) in (0..).zip(frames) {
        let captured_ms = first_ms + nth * 100 / 3;
        for &ms in took_over_ms.iter().filter(|_| nth == 2) {
            // No frame is later in its stream than this, so the camera has skipped nothing.
            inbox.take_over(time(ms), 1e6);
        }
        while let Some(voice) = voices.next_if(|it| nth >= 2 && said_ms(it) < captured_ms + 120) {
            inbox.push(time(said_ms(&voice).max(took_over_ms.unwrap_or(0))), voice);
        }
        units.iter_mut().for_each(|unit| unit.header.captured = time(captured_ms));
        queue.add_to(units);
    }
}

#[test]
fn what_is_said_while_a_stream_moves_is_heard_in_its_place_and_unbroken() {
    let tags = tags(30, "-an");
    let moves =
        [handed_over(Container::Flv, flv(tags.clone()), 45), shares(&tags, &[0..80, 60..180])];
    for (moved, said) in moves.into_iter().map(tiled).flat_map(|it| [(it.clone(), 25), (it, 170)]) {
        let mut takes = moved;
        let broke_off_ms = takes[0].1.len() as i64 * 100 / 3;
        add_talk(&mut takes[0].1, 0, None, said..250);
        let resent = said.max((broke_off_ms as u32 - 250) / 20)..250;
        let first_ms = (180 - takes[1].1.len() as i64) * 100 / 3;
        add_talk(&mut takes[1].1, broke_off_ms + 1500, Some(first_ms), resent);
        let (played, _) = Played::exported(&takes, 30);
        assert_eq!(played.pictures, Vec::from_iter(0..180));
        let loud = Vec::from_iter((0..180).filter(|&at| played.powers[at] > 0.02));
        let (first, last) = (loud[0], loud[loud.len() - 1]);
        assert!(first.abs_diff(said as usize * 3 / 5) <= 2 && last.abs_diff(150) <= 2, "{loud:?}");
        let powers = &played.powers[first + 2..last - 1];
        assert!(powers.iter().all(|it| (0.09..0.16).contains(it)), "{powers:?}");
    }
}

#[test]
fn talk_returns_to_its_pictures_if_the_cameras_clock_stood_still_while_its_stream_moved() {
    // Talk goes on through the five seconds in between, or begins two seconds after them.
    for (first, stills) in [(50, 150), (400, 0)] {
        // No stills end these takes, so the second needs enough frames after its pause to carry the talk of that.
        let mut takes = tiled(shares(&tags(30, "-an -bf 0"), &[0..30, 30..180]));
        add_talk(&mut takes[1].1, 6000, Some(1000), first..530);
        let (played, _) = Played::exported(&takes, 30);
        assert!(played.pictures.len().abs_diff(180 + stills) <= 1, "{:?}", played.pictures);
        let last = played.powers.iter().rposition(|&it| it > 0.02).unwrap();
        assert!(played.pictures[last].abs_diff(168) <= 2, "{first}: {}", played.pictures[last]);
    }
}

#[test]
#[should_panic(expected = "the still comes late")]
fn known_issue_the_first_talk_after_a_move_is_out_of_step_if_the_cameras_clock_stood_still() {
    let mut takes = tiled(shares(&tags(30, "-an -bf 0"), &[0..60, 60..180]));
    add_talk(&mut takes[1].1, 7000, Some(2000), 100..530);
    let shown = Played::exported(&takes, 30).0.pictures;
    let still = shown.windows(2).find(|it| it[0] == it[1]).unwrap()[0];
    assert!(still < 75, "the still comes late");
}

/// Asserts that a tone has neither a silence nor a click.
#[track_caller]
fn assert_even_tone(played: &Played, case: usize) {
    let uneven = |&at: &usize| {
        !(0.014..0.018).contains(&played.powers[at]) || played.largest_steps[at] > 0.07
    };
    let measures = |at: usize| (at, played.powers[at], played.largest_steps[at]);
    assert_eq!(Vec::from_iter((5..170).filter(uneven).map(measures)), [], "{case}");
}

#[test]
fn late_sound_that_a_killed_tiler_never_got_is_taken_from_the_next() {
    let mut tags = tags(30, &format!("{AAC} -af aeval=sin(2*PI*1500*t)/4:c=same"));
    tags.sort_by_key(|it| if it.kind == SOUND && !it.is_header() { it.ms + 500 } else { it.ms });
    // The first has pictures for 0.6 s beyond the second's start, and sound for a fifth of that.
    let (played, _) = Played::exported(&tiled(shares(&tags, &[0..78, 60..180])), 30);
    assert_eq!(played.pictures[..180], Vec::from_iter(0..180));
    assert_even_tone(&played, 0);
}

#[test]
fn a_tone_goes_on_through_the_loss_of_a_tiler() {
    let tone = flv(tags(30, &format!("{AAC} -af aeval=sin(2*PI*1500*t)/4:c=same")));
    crate::pushed::each([59, 60, 61, 75], |frames| {
        let (log, (open, pause), (middle, rest)) = (front(), Pause::new(), Pause::new());
        log.accept(Container::Flv, pause.chain(Cursor::new(tone.clone())).chain(rest), || None);
        let lost = log.lend_live().unwrap();
        let records = lost.records();
        drop(open);
        middle.0.recv().unwrap();
        let played_s = (frames as f64 - 0.5) / 30.0;
        let receipt = serde_json::json!({ "takes": [], "played_s": played_s, "is_saved": false });
        lost.note(serde_json::from_value(receipt).unwrap());
        let next = log.lend_live().unwrap();
        drop(middle);
        let mut takes = tiled(vec![(records.collect(), lost.share().clone()), link(&next)]);
        takes[0].1.truncate(frames);
        let (played, _) = Played::exported(&takes, 30);
        assert_eq!(played.pictures[..180], Vec::from_iter(0..180));
        assert_even_tone(&played, frames);
    });
}

#[test]
fn a_tone_goes_on_through_a_drain_even_if_a_still_carries_the_last_voices() {
    let tone = flv(tags(30, &format!("{AAC} -af aeval=sin(2*PI*1500*t)/4:c=same")));
    crate::pushed::each([30, 32, 33, 34, 35, 45, 49, 50, 51, 52, 67], |percent| {
        let mut links = handed_over(Container::Flv, tone.clone(), percent);
        let first = links.remove(0);
        let inbox = VoiceInbox::default();
        let (source, _) =
            InputTakes::new(decoded(first, 30.0), Some(30.0), Default::default(), crate::TIMEOUT);
        let mut live = encoder(source, 50, || Time(0));
        live.record_voices(inbox.clone());
        let mut takes = vec![recorded(live, |_, _, _| {
            inbox.push(Time(0), Voice { from: ParticipantId(1), index: 0, packet: "".into() })
        })];
        takes.extend(tiled(links));
        let (played, _) = Played::exported(&takes, 30);
        assert_eq!(played.pictures[..180], Vec::from_iter(0..180));
        assert_even_tone(&played, percent);
    });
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
fn the_next_tiler_goes_on_with_the_next_picture_wherever_that_is_in_its_group() {
    let encodings = ["-bf 0", "-bf 3 -b_strategy 0", "-x264-params open-gop=1:bframes=3:b-adapt=0"];
    crate::pushed::each(encodings, |encoding| {
        let bytes = flv(tags(30, &format!("{AAC} {encoding}")));
        for percent in [45, 52, 67] {
            let takes = tiled(handed_over(Container::Flv, bytes.clone(), percent));
            let (played, written) = Played::exported(&takes, 30);
            assert_eq!(played.pictures[..180], Vec::from_iter(0..180), "{encoding} {percent}");
            assert_eq!(takes[0].1.len() + takes[1].1.len(), played.pictures.len());
            assert_eq!(gaps(&written), [Some(0.0)]);
            played.hears(1..12);
        }
    });
}

#[test]
fn each_side_of_a_cut_gets_the_sound_of_its_pictures_however_early_or_late_that_is_sent() {
    for late_ms in [-800, 3000] {
        let mut tags = tags(30, &format!("{AAC} -t 10"));
        let delay_ms = |tag: &Tag| if tag.kind == SOUND { late_ms } else { 0 };
        tags.sort_by_key(|tag| (!tag.is_header(), tag.ms as i32 + delay_ms(tag)));
        let (played, _) = Played::exported(&tiled(handed_over(Container::Flv, flv(tags), 65)), 30);
        played.shows(0..300);
        played.hears(1..20);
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
    let links = handed_over(Container::MpegTs, bytes, 80);
    assert!(links[1].0.len() < links[0].0.len(), "the second begins at the start");
    assert_eq!(Played::exported(&tiled(links), 30).0.pictures, Vec::from_iter(0..180));
}

#[test]
fn a_tone_does_not_click_where_another_tiler_takes_over() {
    let tone = tags(30, &format!("{AAC} -af aeval=sin(2*PI*1500*t)/4:c=same"));
    for pictures in [
        [0..150, 30..180],
        [0..66, 60..180],
        [0..100, 90..180],
        [0..35, 30..180],
        [0..131, 120..180],
        [0..98, 60..180],
    ] {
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
    let (own, last) = (shares.remove(1), place(&shares[0].0, 60));
    let later = shares[0].0.split_off(last);
    shares[0].0.extend(later.into_iter().filter(|it| !is_picture(it)));
    let (mut takes, input) = (tiled(shares), decoded(own, 30.0));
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
        let bytes = Cursor::new(flv(tags));
        let stream = Sequel::of_stream(Container::Flv, bytes, || None, is_pooled.then(front));
        let push = Push::resume(stream).unwrap();
        let (mut next, mut takes) = (push.decode(f64::from(30 / step)).ok(), Vec::new());
        while let Some(mut input) = next {
            input.hurry(240.0);
            let (source, later) = InputTakes::new(input, None, Default::default(), crate::TIMEOUT);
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
