//! The studio on a clock that its source puts forward, so that any machine seems slow.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Instant;

use panorelay_media::sound::Sample;
use panorelay_media::{Advance, Error, Format, Notice, Picture, Source, Step, Studio};
use panorelay_proto::quantity::Time;
use panorelay_proto::sphere::{Layout, Projection, Tile};
use panorelay_proto::unit::TakeId;

static START: LazyLock<Instant> = LazyLock::new(Instant::now);
static LABOUR_US: AtomicI64 = AtomicI64::new(0);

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
        LABOUR_US.fetch_add(picture.size().area() as i64 / 3, Ordering::Relaxed);
    }

    fn sound(&self) -> &[Sample] {
        &[]
    }
}

#[test]
fn a_machine_that_is_too_slow_says_so_and_goes_on_in_a_smaller_take() {
    let layout = Layout::grid(Projection::Erp, 2, 1);
    let format = Format { layout, width: 960, fps: 30.0, top_rate: None };
    let clock = || Time(START.elapsed().as_micros() as i64 + LABOUR_US.load(Ordering::Relaxed));
    let mut studio = Studio::new(Box::new(Laborious), format, TakeId(7), clock);
    let (mut takes, mut notices, mut frames) = (Vec::new(), Vec::new(), Vec::new());
    for step in 0..60 {
        studio.postpone_resizing(step < 20);
        match studio.step(32).unwrap() {
            Step::Take(take) => takes.push((take.id.0, take.pictures.unwrap().width)),
            Step::Notice(notice) => notices.push(notice),
            Step::Frame(units) => frames.push(units[0].header),
            Step::End => unreachable!(),
        }
    }
    assert_eq!(takes, [(7, 960), (8, 192)]);
    assert!(matches!(notices[..], [Notice::Capacity { load: 4.0.., .. }, Notice::Resized { .. }]));
    assert!(notices[1].to_string().contains("960x480: lowering to 192x96"));
    assert!(frames.iter().filter(|header| header.take == TakeId(7)).count() > 20);
    for take in frames.chunk_by(|a, b| a.take == b.take) {
        assert!(take.iter().map(|header| header.frame).eq(0..take.len() as u32));
        assert!(take.windows(2).all(|pair| pair[0].captured <= pair[1].captured));
    }
}
