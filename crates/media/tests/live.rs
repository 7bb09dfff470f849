//! Live encoding on a clock that its source puts forward, so that any machine seems slow.

use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{LazyLock, Mutex};
use std::time::Instant;

use panorelay_media::sound::Sample;
use panorelay_media::{
    Advance, Codec, Decoder, Error, Format, LiveEncoder, Notice, Picture, Settings, Source, Step,
};
use panorelay_proto::sphere::{Layout, Projection, Tile};
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::Time;

static START: LazyLock<Instant> = LazyLock::new(Instant::now);
static LABOUR_US: AtomicI64 = AtomicI64::new(0);
/// Tests share the clock, so only one runs at a time.
static TURN: Mutex<()> = Mutex::new(());

fn clock() -> Time {
    Time(START.elapsed().as_micros() as i64 + LABOUR_US.load(Ordering::Relaxed))
}

/// Takes a third of a microsecond for each pixel: 154 ms for a frame of 960x480.
struct Laborious;

impl Source for Laborious {
    fn fps(&self) -> f64 {
        30.0
    }

    fn has_sound(&self) -> bool {
        false
    }

    fn due(&self) -> Option<Instant> {
        Some(Instant::now())
    }

    fn prepare(&mut self, _: &Format) {}

    fn advance(&mut self) -> Result<Advance, Error> {
        Ok(Advance::Frame)
    }

    fn paint(&self, _: Tile, picture: &mut Picture) {
        for (at, value) in picture.bytes_mut().iter_mut().enumerate() {
            *value = 64 + 128 * (at / 2 % 2) as u8;
        }
        LABOUR_US.fetch_add(picture.size().area() as i64 / 3, Ordering::Relaxed);
    }

    fn sound(&self) -> &[Sample] {
        &[]
    }
}

#[test]
fn a_machine_that_is_too_slow_says_so_and_goes_on_in_the_same_take_at_a_smaller_size() {
    let layout = Layout::grid(Projection::Erp, 2, 1);
    let format = Format { layout, width: 960, fps: 30.0, top_rate: None };
    let _turn = TURN.lock();
    let (source, settings) = (Box::new(Laborious), Settings::default());
    let mut live = LiveEncoder::new(source, format, TakeId(7), settings, clock).unwrap();
    let (mut notices, mut frames) = (Vec::new(), Vec::new());
    while frames.len() < 60 {
        match live.step().unwrap() {
            Step::Notice(notice) => notices.push(notice),
            Step::Frame(units) => frames.push(units),
            Step::Overtaken | Step::End => unreachable!(),
        }
    }
    assert!(matches!(notices[..], [Notice::Capacity { load: 4.0.., .. }, Notice::Resized { .. }]));
    assert!(notices[1].to_string().contains("960x480: lowering to 192x96"));
    let mut decoder = Decoder::new(Codec::H264).unwrap();
    let mut widths = Vec::new();
    for (frame, units) in frames.iter().enumerate() {
        assert_eq!(units.len(), 7);
        assert!(units.iter().all(|unit| unit.header.take == TakeId(7)));
        assert!(units.iter().all(|unit| unit.header.frame == frame as u32));
        widths.push(decoder.decode(&units[6].bytes).unwrap().size().width);
    }
    widths.dedup();
    assert_eq!(widths, [480, 96]);
    assert!(frames.windows(2).all(|pair| pair[0][0].header.captured <= pair[1][0].header.captured));
}

#[test]
fn a_size_that_is_kept_is_not_given_up() {
    let layout = Layout::grid(Projection::Erp, 2, 1);
    let format = Format { layout, width: 960, fps: 30.0, top_rate: None };
    let _turn = TURN.lock();
    let (source, settings) =
        (Box::new(Laborious), Settings { keep_size: true, ..Settings::default() });
    let mut live = LiveEncoder::new(source, format, TakeId(7), settings, clock).unwrap();
    let mut steps = (0..30).map(|_| live.step().unwrap());
    assert!(!steps.any(|it| matches!(it, Step::Notice(Notice::Resized { .. }))));
}
