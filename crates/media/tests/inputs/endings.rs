//! The end of a take: its MP4 has the sound to the last sample.

use std::io::Cursor;

use panorelay_media::{
    Container, Export, Format, Input, LiveEncoder, Push, Sequel, Settings, Source, Step,
};
use panorelay_proto::sphere::{Layout, Projection};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Level, TakeId, Unit};
use panorelay_proto::units::Time;

use crate::camera::{PICTURE, SOUND, flv, tags};
use crate::pushed::each;
use crate::{SIZE, TIMEOUT, ffmpeg};

/// In packets of 10 ms, which no codec pads.
const TONE: &str =
    "-c:a pcm_s16le -ar 44100 -af aeval=sin(2*PI*1500*t)/4:c=same,aresample=44100,asetnsamples=441";

/// A camera's stream, whose pictures and tone end after so many milliseconds.
fn pushed(fps: u32, pictures_ms: u32, tone_ms: u32) -> Input {
    let mut sent = tags(fps, TONE);
    sent.retain(|it| it.ms < if it.kind == PICTURE { pictures_ms } else { tone_ms });
    assert_eq!(sent.iter().filter(|it| it.kind == SOUND).count() as u32, tone_ms / 10);
    let push = Push::probe(Container::Flv, Cursor::new(flv(sent))).unwrap();
    push.decode(fps.into()).unwrap()
}

/// An encoder for a recorded take.
pub fn encoder(source: impl Source + 'static, id: u64, clock: fn() -> Time) -> LiveEncoder {
    let layout = Layout::grid(Projection::Erp, 2, 1);
    let format = Format { layout, width: SIZE.width, fps: source.fps(), top_rate: None };
    let settings = Settings { keep_size: true, keyframe_interval: Some(1), ..Settings::default() };
    let mut live = LiveEncoder::new(Box::new(source), format, TakeId(id), settings, clock).unwrap();
    live.encoder().record_origins();
    live
}

/// Its take, with the units that are saved of each frame. `watch` is shown each step, and the count of frames.
pub fn recorded(
    mut live: impl std::borrow::BorrowMut<LiveEncoder>,
    mut watch: impl FnMut(&mut LiveEncoder, &Step, usize),
) -> (Take, Vec<Vec<Unit>>) {
    let (live, mut frames) = (live.borrow_mut(), Vec::new());
    loop {
        let step = live.step().unwrap();
        watch(live, &step, frames.len());
        match step {
            Step::Frame(mut units) => {
                units.retain(|it| {
                    it.header.track.tile().is_none_or(|(_, level)| level == Level::Top)
                });
                frames.push(units);
            }
            Step::Notice(_) | Step::Overtaken => {}
            Step::End => return (live.encoder().take().clone(), frames),
        }
    }
}

/// A recorded take of all an input, or one that is stopped once it has so many frames.
pub fn take(mut input: Input, id: u64, stop_at: usize) -> (Take, Vec<Vec<Unit>>) {
    input.hurry(240.0);
    // Each frame of a file is then overdue.
    let clock = || Time(std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as i64 * 100);
    recorded(encoder(input, id, clock), |live, _, frames| {
        if frames >= stop_at {
            live.stop();
        }
    })
}

/// For how many milliseconds the tone sounds in the MP4 of these takes.
fn heard_ms(takes: &[(Take, Vec<Vec<Unit>>)]) -> f64 {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("export.mp4");
    let declared = Vec::from_iter(takes.iter().map(|(take, _)| take.clone()));
    let mut export = Export::create(&path, &declared).unwrap();
    for (take, frames) in takes {
        export.begin(take).unwrap();
        assert!(frames.iter().all(|units| export.push(units).unwrap()));
    }
    export.finish().unwrap();
    let raw = ffmpeg(&format!("-i {} -af pan=mono|c0=c0 -f f32le -", path.display()));
    let samples = Vec::from_iter(raw.as_chunks().0.iter().map(|it| f32::from_le_bytes(*it)));
    // Half a cycle at a time.
    samples.chunks(16).filter(|it| it.iter().any(|it| it.abs() > 0.06)).count() as f64 / 3.0
}

#[test]
fn a_cameras_sound_is_recorded_to_its_last_sample() {
    // Sound ends with a frame, within the last, or in one that has no picture.
    let cases = [(30, 2000, 2000), (30, 2100, 2100), (30, 2100, 2090), (30, 2100, 2130)];
    each(cases.into_iter().chain([(60, 2050, 2050), (2, 2000, 2400)]), |(fps, end_ms, tone_ms)| {
        let take = take(pushed(fps, end_ms, tone_ms), 0, usize::MAX);
        let (frames, heard_ms) = (take.1.len() as u32, heard_ms(&[take]));
        assert!((heard_ms - f64::from(tone_ms)).abs() < 3.0, "{heard_ms} of {tone_ms} ms at {fps}");
        assert!(frames <= (tone_ms * fps).div_ceil(1000) + 1, "{frames} frames for {tone_ms} ms");
    });
}

#[test]
fn a_take_that_is_stopped_has_the_sound_of_all_its_pictures() {
    let take = take(pushed(30, 6000, 6000), 0, 50);
    let shown_ms = take.1.len() as f64 / 0.03;
    let heard_ms = heard_ms(&[take]);
    assert!((heard_ms - shown_ms).abs() < 3.0 && shown_ms < 2000.0, "{heard_ms} of {shown_ms} ms");
}

#[test]
fn a_take_that_ends_in_silence_has_no_frame_more() {
    assert_eq!(take(pushed(30, 2000, 1900), 0, usize::MAX).1.len(), 60);
}

#[test]
fn a_files_sound_is_recorded_to_its_last_sample_without_a_frame_more() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("input.mov").display().to_string();
    let tone = "aevalsrc=sin(2*PI*1500*t)/4:s=48000:d=2.1";
    ffmpeg(&format!(
        "-f lavfi -i color=s={SIZE}:r=30:d=2.1 -f lavfi -i {tone} -c:a pcm_s16le {path}"
    ));
    let takes =
        [0, 1].map(|id| take(Input::open(&path, &[], None, TIMEOUT).unwrap(), id, usize::MAX));
    let heard_ms = heard_ms(&takes);
    assert!((heard_ms - 4200.0).abs() < 5.0 && takes[0].1.len() == 63, "{heard_ms} ms");
}

#[test]
fn a_recorded_take_that_is_stopped_has_every_picture_that_had_arrived() {
    let (bytes, mut camera) = std::io::pipe().unwrap();
    let stream = Sequel::of_stream(Container::Flv, bytes, || None, None);
    let sent = tags(30, "-an").into_iter().filter(|tag| tag.ms < 4000);
    std::io::Write::write_all(&mut camera, &flv(sent)).unwrap();
    stream.account().demand_all(|it, _| assert_eq!((it.published, it.lost), (120, 0)));
    while stream.account().balance().received < 120 {
        std::thread::yield_now();
    }
    let mut live = encoder(Push::resume(stream).unwrap().decode(30.0).unwrap(), 0, || Time(0));
    live.record_voices(Default::default());
    let (_, frames) = recorded(live, |live, _, frames| {
        if frames == 100 {
            live.stop();
        }
    });
    assert_eq!(frames.len(), 120);
}
