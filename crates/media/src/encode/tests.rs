use panorelay_proto::sphere::{Layout, Projection};

use super::*;
use crate::Scene;

#[test]
fn tracks_that_rest_add_nothing_to_the_time_that_a_frame_is_judged_to_take() {
    let layout = Layout::grid(Projection::Erp, 2, 1);
    let format = Format { layout, width: 384, fps: 30.0, top_rate: None };
    let mut scene = Scene::new(format.fps);
    let mut encoder =
        SphereEncoder::new(TakeId(1), &format, &mut scene, Settings::default()).unwrap();
    for (has_tiles, timed_tracks) in [(true, 7), (false, 1), (true, 7)] {
        encoder.set_budget(Rate::UNLIMITED, |_| has_tiles);
        scene.advance().unwrap();
        encoder.encode(&scene, Time(0)).unwrap();
        assert_eq!(encoder.slots.iter().filter(|it| it.work_s.value > 0.0).count(), timed_tracks);
    }
}

#[test]
fn every_track_soon_has_one_keyframe_when_its_chain_is_to_be_renewed() {
    let format = Format {
        layout: Layout::grid(Projection::Erp, 2, 1),
        width: 384,
        fps: 30.0,
        top_rate: None,
    };
    let mut scene = Scene::new(format.fps);
    let mut encoder =
        SphereEncoder::new(TakeId(1), &format, &mut scene, Settings::default()).unwrap();
    scene.advance().unwrap();
    let mut renewed = std::collections::BTreeSet::new();
    for frame in 0..96 {
        encoder.renew_chains(80);
        let units = encoder.encode(&scene, Time(0)).unwrap();
        let keyframes = units.iter().filter(|it| frame >= 80 && it.header.parent.is_none());
        renewed.extend(keyframes.map(|it| it.header.track).filter(|&it| it != Track::SOUND));
    }
    assert_eq!(renewed.len(), 7);
}
