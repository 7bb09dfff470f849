//! Where voices end up in a recording.

use std::io::Read;

use bytes::Bytes;
use opus_rs::{Application, OpusEncoder};
use panorelay_proto::room::{ParticipantId, Voice};
use panorelay_proto::sound::{VOICE_HEADER_BYTES, for_viewer, parse_waited};
use panorelay_proto::unit::{TakeId, Track, Unit, UnitId};
use panorelay_proto::units::{Time, TimeDelta};

use super::*;

const INTERVAL: TimeDelta = TimeDelta::ms(40);

/// Records 20 seconds at 25 frames/s. Returns the loudness of each 20 ms of the result, and the parts in
/// which voices may have been lost.
fn record(mut arrivals: Vec<(Time, Voice)>) -> (Vec<f32>, Vec<Range<f64>>) {
    arrivals.sort_by_key(|it| it.0);
    let inbox = VoiceInbox::default();
    let (mut queue, mut decoder) =
        (VoiceQueue::new(inbox.clone(), INTERVAL), SoundDecoder::new(0.0));
    let mut file = tempfile::tempfile().unwrap();
    for frame in 0..500 {
        let captured = Time(0) + TimeDelta::ms(40 * i64::from(frame));
        // Encoding a frame takes 150 ms, which must not shift the voices.
        for (at, voice) in arrivals.extract_if(.., |it| it.0 < captured + TimeDelta::ms(150)) {
            inbox.push(at, voice);
        }
        let id = UnitId { track: Track::BASE, frame };
        let mut units = vec![Unit::seal(TakeId(1), id, None, captured, "base".into())];
        queue.add_to(&mut units);
        decoder.write(&units[1].bytes, 0.0, f64::from(frame) / 25.0, &file, &|_| false).unwrap();
    }
    let unheard_s = decoder.finish(20.0, &file, &|_| false).unwrap();
    let mut raw = Vec::new();
    file.read_to_end(&mut raw).unwrap();
    let samples: Vec<_> = raw.as_chunks().0.iter().map(|it| f32::from_le_bytes(*it)).collect();
    let peak = |part: &[f32]| part.iter().fold(0.0, |peak, it| it.abs().max(peak));
    (samples.chunks(2 * PACKET_SAMPLES).map(peak).collect(), unheard_s)
}

/// The packets of a steady tone at half of full scale.
fn tone() -> impl Iterator<Item = Bytes> {
    let mut opus = OpusEncoder::new(SAMPLE_RATE as i32, 1, Application::Voip).unwrap();
    (0..).map(move |nth| {
        let sample = |at| 0.5 * ((nth * PACKET_SAMPLES + at) as f64 * 0.03).sin() as f32;
        let (tone, mut packet) = ((0..PACKET_SAMPLES).map(sample).collect::<Vec<_>>(), [0; 80]);
        let len = opus.encode(&tone, PACKET_SAMPLES, &mut packet).unwrap();
        Bytes::copy_from_slice(&packet[..len])
    })
}

/// Records a tone whose packets have these indexes, and arrive at the given ms. Returns the runs of 20 ms
/// in which it is heard, and the parts, in whole seconds, in which voices may have been lost.
fn heard(
    indexes: impl Iterator<Item = u32>,
    arrival_ms: impl Fn(i64) -> i64,
) -> (Vec<[usize; 2]>, Vec<[f64; 2]>) {
    let arrival = |(index, packet)| {
        let at = Time(0) + TimeDelta::ms(arrival_ms(20 * i64::from(index) + 20));
        (at, Voice { from: ParticipantId(1), index, packet })
    };
    let (peaks, unheard_s) = record(indexes.zip(tone()).map(arrival).collect());
    let loud = Vec::from_iter((0..peaks.len()).filter(|&step| peaks[step] > 0.1));
    let runs = loud.chunk_by(|one, next| one + 1 == *next).map(|run| [run[0], run[0] + run.len()]);
    (runs.collect(), unheard_s.iter().map(|it| [it.start.round(), it.end.round()]).collect())
}

/// When a packet arrives, if nothing does from the 4th second until the 10th.
fn through_a_pause(sent_ms: i64) -> i64 {
    if sent_ms < 4000 { sent_ms } else { sent_ms.max(10_000) }
}

#[test]
fn voices_that_waited_for_a_paused_camera_lie_where_they_were_spoken() {
    assert_eq!(heard(50..800, through_a_pause), (vec![[50, 800]], vec![]));
    let with_silences = (50..100).chain(250..300).chain(400..800);
    assert_eq!(heard(with_silences, through_a_pause).0, [[50, 100], [250, 300], [400, 800]]);
}

#[test]
fn an_export_tells_of_the_rest_of_a_pause_in_which_voices_stopped_coming() {
    assert_eq!(heard(50..350, through_a_pause), (vec![[50, 350]], vec![[7.0, 10.0]]));
    let runs = vec![[50, 350], [500, 800]];
    assert_eq!(heard((50..350).chain(500..800), through_a_pause), (runs, vec![[7.0, 10.0]]));
}

#[test]
fn speech_that_the_present_has_overtaken_lies_where_it_was_spoken() {
    // What is said from the 4th second until the 10th comes just after that, at once or bit by bit.
    for (first, pace) in [(50, 0), (50, 4), (200, 0), (200, 4)] {
        let is_held_up = |sent_ms| (4001..=10_000).contains(&sent_ms);
        let arrival_ms = |sent_ms| {
            if is_held_up(sent_ms) { 10_200 + (sent_ms - 4000) * pace / 20 } else { sent_ms }
        };
        assert_eq!(heard(first..800, arrival_ms), (vec![[first as usize, 800]], vec![]));
    }
}

#[test]
fn a_voice_that_begins_with_a_burst_is_heard_whole_and_catches_up_in_a_silence() {
    assert_eq!(heard((300..550).chain(800..900), through_a_pause).0, [[499, 749], [800, 900]]);
}

#[test]
fn a_voice_behind_a_queue_that_drains_slowly_goes_on_evenly() {
    let arrival_ms =
        |sent_ms: i64| if sent_ms < 4000 { sent_ms } else { sent_ms.max(5000 + sent_ms / 2) };
    assert_eq!(heard(50..800, arrival_ms), (vec![[50, 800]], vec![]));
}

#[test]
fn a_voice_whose_clock_has_stood_still_stays_with_its_pictures() {
    let arrival_ms = |sent_ms| sent_ms + if sent_ms <= 4000 { 0 } else { 3000 };
    assert_eq!(heard(50..500, arrival_ms), (vec![[50, 200], [350, 650]], vec![]));
}

#[test]
fn a_voice_lies_where_it_was_spoken_without_its_jitter_or_its_losses_whatever_others_send() {
    let mut arrivals = Vec::new();
    for (index, packet) in (0..25u32).zip(tone()) {
        let at = Time(0) + TimeDelta::ms((1020 + 20 * index + 15 * (index % 2)).into());
        if index != 12 {
            arrivals.push((at, Voice { from: ParticipantId(1), index: 700 + index, packet }));
        }
        let nonsense = Bytes::from_static(&[0xff, 0xff, 0xff]);
        arrivals.push((at, Voice { from: ParticipantId(2), index: !index, packet: nonsense }));
    }
    let (peaks, _) = record(arrivals);
    let loud: Vec<_> = (0..peaks.len()).filter(|&step| peaks[step] > 0.1).collect();
    assert_eq!(loud, (50..75).collect::<Vec<_>>(), "{peaks:?}");
}

/// The unit of sound of each frame that is captured at the given ms, if packets arrive at theirs.
fn units(interval_ms: i64, frames_ms: &[i64], arrivals_ms: &[i64]) -> Vec<Unit> {
    let time = |ms| Time(0) + TimeDelta::ms(ms);
    let inbox = VoiceInbox::default();
    let mut queue = VoiceQueue::new(inbox.clone(), TimeDelta::ms(interval_ms));
    let mut arrivals = arrivals_ms.iter().peekable();
    let unit = |(frame, &ms)| {
        while let Some(&at) = arrivals.next_if(|&&at| at <= ms) {
            inbox.push(time(at), Voice { from: ParticipantId(1), index: 0, packet: "a".into() });
        }
        let id = UnitId { track: Track::BASE, frame };
        let mut units = vec![Unit::seal(TakeId(1), id, None, time(ms), "base".into())];
        queue.add_to(&mut units);
        units.remove(1)
    };
    (0..).zip(frames_ms).map(unit).collect()
}

fn count_voices(unit: &Unit) -> usize {
    sound::flagged(&unit.bytes, VOICE_FLAG).filter(|it| it.len() > VOICE_HEADER_BYTES).count()
}

/// Where in a recording, in ms, each packet of those [`units`] is put.
fn places(interval_ms: i64, frames_ms: &[i64], arrivals_ms: &[i64]) -> Vec<i64> {
    let (mut places, mut paused_ms) = (Vec::new(), 0);
    for (frame, unit) in (0..).zip(units(interval_ms, frames_ms, arrivals_ms)) {
        let (mut later_ms, before) = (0, places.len());
        for (_, entry) in sound::entries(&unit.bytes).flatten() {
            match Note::parse(entry) {
                Some(Note::Pause(seconds)) => paused_ms += (seconds * 1e3).round() as i64,
                Some(Note::VoicesLater(seconds)) => later_ms = (seconds * 1e3).round() as i64,
                _ if parse_waited(entry).is_some() => {}
                _ => {
                    let late_ms = later_ms + i64::from(i16::from_be_bytes([entry[8], entry[9]]));
                    places.push(i64::from(frame) * interval_ms + paused_ms + late_ms);
                }
            }
        }
        assert!(places.len() - before <= interval_ms as usize / 4);
    }
    places
}

#[test]
fn four_voices_are_recorded_in_their_place_at_any_frame_rate() {
    let arrivals = Vec::from_iter((0..20_000).step_by(5));
    for interval_ms in [40, 200, 500, 10_000] {
        let frames = Vec::from_iter((0..=20_000).step_by(interval_ms as usize));
        assert!(places(interval_ms, &frames, &arrivals) == arrivals, "{interval_ms}");
    }
}

#[test]
fn a_voice_goes_on_evenly_through_a_hiccup_for_which_the_frames_make_up() {
    // The 26th frame is 1.5 s late, and those after it come a tenth faster until they are in time.
    let late = |frame: i64| if frame < 25 { 0 } else { (1500 - 4 * (frame - 25)).max(0) };
    let frames = Vec::from_iter((0..=500).map(|frame| 40 * frame + late(frame)));
    let arrivals = Vec::from_iter((0..20_000).step_by(20));
    assert_eq!(places(40, &frames, &arrivals), arrivals);
}

#[test]
fn voices_return_to_their_pictures_if_frames_never_make_up_for_a_hiccup() {
    let frames = Vec::from_iter((0..1500).map(|it| 40 * it + if it < 25 { 0 } else { 1500 }));
    let with_pause = Vec::from_iter((0..4000).step_by(20).chain([8000]));
    let placed = places(40, &frames, &with_pause);
    assert_eq!(placed[..200], with_pause[..200]);
    assert_eq!(placed[200..], [6500]);
    let placed = places(40, &frames, &Vec::from_iter((0..=50_000).step_by(20)));
    assert_eq!((placed.len(), placed.last()), (2501, Some(&48_500)));
}

#[test]
fn what_is_said_in_a_long_gap_is_carried_by_later_frames_a_little_in_each() {
    let frames = Vec::from_iter((0..=250).map(|it| 40 * it + if it < 25 { 0 } else { 3000 }));
    let arrivals = Vec::from_iter((0..10_000).step_by(20));
    assert_eq!(places(40, &frames, &arrivals), arrivals);
    let frames = Vec::from_iter((0..=500).map(|it| 40 * it + if it < 25 { 0 } else { 70_000 }));
    let arrivals = Vec::from_iter((0..80_000).step_by(20));
    assert_eq!(places(40, &frames, &arrivals), arrivals);
}

#[test]
fn what_is_said_in_a_stall_is_carried_by_the_frames_of_its_own_moment() {
    // The 26th frame is 2 s late, and those after it come a tenth faster until they are in time.
    let late = |frame: i64| if frame < 25 { 0 } else { (2000 - 4 * (frame - 25)).max(0) };
    let frames = Vec::from_iter((0..=600).map(|frame| 40 * frame + late(frame)));
    let arrivals = Vec::from_iter((0..24_000).step_by(20));
    let mut places = places(40, &frames, &arrivals).into_iter();
    assert_eq!(places.len(), arrivals.len());
    for (frame, unit) in (0..).zip(units(40, &frames, &arrivals)) {
        for place in places.by_ref().take(count_voices(&unit)) {
            assert!(place.abs_diff(40 * frame) < 300, "frame {frame} carries {place} ms");
        }
    }
}

#[test]
fn a_relay_can_tell_what_was_said_before_a_frame_however_late_it_is_carried() {
    let with_gap = Vec::from_iter((0..=1100).map(|it| 40 * it + if it < 25 { 0 } else { 20_000 }));
    let with_hiccup = Vec::from_iter((0..=1100).map(|it| 40 * it + if it < 25 { 0 } else { 2000 }));
    let arrivals = Vec::from_iter((0..30_000).step_by(20));
    for frames in [with_gap, with_hiccup] {
        let sent = |unit| for_viewer(&unit, |frame| frame > 30).unwrap_or(unit);
        let units = units(40, &frames, &arrivals).into_iter().map(sent);
        let said_since = arrivals.iter().filter(|&&at| at > frames[30]).count();
        assert_eq!(units.map(|it| count_voices(&it)).sum::<usize>(), said_since);
    }
}

#[test]
fn talk_that_an_earlier_tiler_has_left_is_only_for_those_who_were_there_at_the_takes_start() {
    let (inbox, time) = (VoiceInbox::default(), |ms| Time(0) + TimeDelta::ms(ms));
    let mut queue = VoiceQueue::new(inbox.clone(), INTERVAL);
    inbox.take_over(time(20_000), 0.0);
    for frame in 0..5 {
        inbox
            .push(time(10_000), Voice { from: ParticipantId(1), index: frame, packet: "a".into() });
        let (id, captured) =
            (UnitId { track: Track::BASE, frame }, time(20_000 + 40 * i64::from(frame)));
        let mut units = vec![Unit::seal(TakeId(1), id, None, captured, "base".into())];
        assert_eq!(queue.add_to(&mut units), 1);
        assert_eq!(for_viewer(&units[1], |frame| frame > 0).map(|it| count_voices(&it)), Some(0));
    }
}

#[test]
fn an_overtaken_take_keeps_voices_for_their_own_frames_and_its_last_stills_carry_the_rest() {
    let (inbox, time) = (VoiceInbox::default(), |ms| Time(0) + TimeDelta::ms(ms));
    let mut queue = VoiceQueue::new(inbox.clone(), TimeDelta::ms(40));
    let carry = |queue: &mut VoiceQueue, frame, ms| {
        let id = UnitId { track: Track::BASE, frame };
        queue.add_to(&mut vec![Unit::seal(TakeId(1), id, None, time(ms), "base".into())])
    };
    carry(&mut queue, 0, 0);
    for at in (0..2000).step_by(20) {
        inbox.push(time(at), Voice { from: ParticipantId(1), index: 0, packet: "a".into() });
    }
    assert_eq!(carry(&mut queue, 1, 2000), 10, "of the 17 that are due");
    queue.close(time(2000));
    assert_eq!([carry(&mut queue, 2, 2001), carry(&mut queue, 3, 2002)], [9, 2]);
    carry(&mut queue, 4, 2002);
    assert!(!queue.holds_voices());
}
