//! A camera that is thinned loses no more than it must once it slows down.

use crate::camera::{PICTURE, Played, Tag, tags};
use crate::pushed::each;

/// Plays 360 pictures, of which the first hundred come at `fps`. The others have these steps, in turn.
fn slowed(fps: f64, steps_ms: &[f64]) -> Played {
    let (mut sent, mut ms) = (tags(60, "-an"), 0.0);
    let steps_ms = [1000.0 / fps; 100].into_iter().chain(steps_ms.iter().copied().cycle());
    let is_picture = |tag: &&mut Tag| tag.kind == PICTURE && !tag.is_header();
    for (tag, step_ms) in sent.iter_mut().filter(is_picture).zip(steps_ms) {
        (tag.ms, ms) = (f64::round(ms) as u32, ms + step_ms);
    }
    Played::pushed(panorelay_media::Container::Flv, crate::camera::flv(sent), 60)
}

#[test]
fn every_picture_is_kept_at_the_rate_of_the_frames_or_below() {
    each(
        [(50.0, 25.0), (60.0, 30.0), (48.0, 24.0), (60.0, 24.0), (50.0, 20.0), (60.0, 15.0)],
        |(from, to)| {
            let played = slowed(from, &[1000.0 / to]);
            played.shows(101..360);
            assert_eq!(played.rates, [from / 2.0]);
        },
    );
}

#[test]
fn a_rate_that_needs_no_thinning_gets_a_take_of_its_own() {
    each([(50.0, 30.0), (48.0, 30.0), (60.0, 40.0), (60.0, 36.0)], |(from, to)| {
        let played = slowed(from, &[1000.0 / to - 2.0, 1000.0 / to + 2.0]);
        played.shows(130..360);
        assert_eq!(played.rates, [from / 2.0, to]);
    });
}

#[test]
fn a_camera_that_skips_pictures_leaves_no_frame_without_its_own() {
    each(
        [(60.0, &[1.0, 2.0][..]), (50.0, &[1.0, 2.0, 2.0]), (60.0, &[1.0, 1.0, 1.0, 2.0])],
        |(fps, steps)| {
            let played = slowed(fps, &Vec::from_iter(steps.iter().map(|it| it * 1000.0 / fps)));
            let repeats = played.pictures.windows(2).filter(|two| two[0] == two[1]).count();
            assert!(repeats <= 2 && played.losses.is_empty(), "{steps:?} at {fps}: {played:?}");
        },
    );
}
