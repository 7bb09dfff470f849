//! Where voices end up in a recording.

use std::io::Read;

use bytes::Bytes;
use opus_rs::{Application, OpusEncoder};
use panorelay_proto::room::{ParticipantId, Voice};
use panorelay_proto::unit::{TakeId, Track, Unit, UnitId};
use panorelay_proto::units::{Time, TimeDelta};

use super::*;

const INTERVAL: TimeDelta = TimeDelta::ms(40);

/// Records two seconds at 25 frames/s, and returns the loudness of each 20 ms of the result.
fn record(mut arrivals: Vec<(Time, Voice)>) -> Vec<f32> {
    let inbox = VoiceInbox::default();
    let (mut queue, mut decoder) =
        (VoiceQueue::new(inbox.clone(), INTERVAL), SoundDecoder::new(0.0));
    let mut file = tempfile::tempfile().unwrap();
    for frame in 0..50 {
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
    let mut raw = Vec::new();
    file.read_to_end(&mut raw).unwrap();
    let samples: Vec<_> = raw.as_chunks().0.iter().map(|it| f32::from_le_bytes(*it)).collect();
    let peak = |part: &[f32]| part.iter().fold(0.0, |peak, it| it.abs().max(peak));
    samples.chunks(2 * PACKET_SAMPLES).map(peak).collect()
}

#[test]
fn a_voice_lies_where_it_was_spoken_without_its_jitter_or_its_losses_whatever_others_send() {
    let mut opus = OpusEncoder::new(SAMPLE_RATE as i32, 1, Application::Voip).unwrap();
    let mut arrivals = Vec::new();
    for index in 0..25u32 {
        let sample = |at| 0.5 * ((index as usize * PACKET_SAMPLES + at) as f32 * 0.03).sin();
        let (tone, mut packet) = ((0..PACKET_SAMPLES).map(sample).collect::<Vec<_>>(), [0; 80]);
        let len = opus.encode(&tone, PACKET_SAMPLES, &mut packet).unwrap();
        let at = Time(0) + TimeDelta::ms((1020 + 20 * index + 15 * (index % 2)).into());
        let packet = Bytes::copy_from_slice(&packet[..len]);
        if index != 12 {
            arrivals.push((at, Voice { from: ParticipantId(1), index: 700 + index, packet }));
        }
        let nonsense = Bytes::from_static(&[0xff, 0xff, 0xff]);
        arrivals.push((at, Voice { from: ParticipantId(2), index: !index, packet: nonsense }));
    }
    let peaks = record(arrivals);
    let loud: Vec<_> = (0..peaks.len()).filter(|&step| peaks[step] > 0.1).collect();
    assert_eq!(loud, (50..75).collect::<Vec<_>>(), "{peaks:?}");
}

/// Where in a recording, in ms, each packet is put that arrives at the given ms. Frames are captured at theirs.
fn places(interval_ms: i64, frames_ms: &[i64], arrivals_ms: &[i64]) -> Vec<i64> {
    let time = |ms| Time(0) + TimeDelta::ms(ms);
    let inbox = VoiceInbox::default();
    let (mut queue, mut places) =
        (VoiceQueue::new(inbox.clone(), TimeDelta::ms(interval_ms)), Vec::new());
    let (mut arrivals, mut paused_ms) = (arrivals_ms.iter().peekable(), 0);
    for (frame, &ms) in (0..).zip(frames_ms) {
        while let Some(&at) = arrivals.next_if(|&&at| at <= ms) {
            inbox.push(time(at), Voice { from: ParticipantId(1), index: 0, packet: "a".into() });
        }
        let id = UnitId { track: Track::BASE, frame };
        let mut units = vec![Unit::seal(TakeId(1), id, None, time(ms), "base".into())];
        queue.add_to(&mut units);
        let (mut later_ms, before) = (0, places.len());
        for (_, entry) in sound::entries(&units[1].bytes).flatten() {
            match Note::parse(entry) {
                Some(Note::Pause(seconds)) => paused_ms += (seconds * 1e3).round() as i64,
                Some(Note::VoicesLater(seconds)) => later_ms = (seconds * 1e3).round() as i64,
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
