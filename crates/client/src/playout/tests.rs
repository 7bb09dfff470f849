use panorelay_proto::sample;
use panorelay_proto::sphere::Tile;

use super::*;

/// The gaze rests on the corner between these four tiles.
const FOCUS: [Tile; 4] = [Tile(11), Tile(12), Tile(19), Tile(20)];
const BEHIND: Tile = Tile(8);

fn playout() -> Playout {
    let mut playout = Playout::new(Settings { delay: TimeDelta::ms(100), ..Settings::default() });
    playout.begin(sample::take());
    playout.look(Time(0), Gaze::default());
    playout
}

/// Delivers units at these milliseconds, and returns what is shown when.
fn play(playout: &mut Playout, units: &[(i64, Track, Frame)]) -> Vec<(i64, Picture)> {
    let mut shown = Vec::new();
    for ms in 0..2000 {
        let now = Time(ms * 1000);
        for &(_, track, frame) in units.iter().filter(|unit| unit.0 == ms) {
            let unit = sample::unit(track, frame);
            playout.on_fragment(now, &Fragment::of(&unit, 0, unit.header.size)).unwrap();
        }
        if playout.deadline() <= now {
            shown.extend(playout.poll(now).map(|picture| (ms, picture)));
        }
    }
    shown
}

/// The base and the focus at the middle level, each frame arriving as it is captured.
fn punctual(frames: Frame) -> Vec<(i64, Track, Frame)> {
    let tracks = FOCUS.map(|tile| Track::of(tile, Level::Middle));
    let frame = |f| [Track::BASE].into_iter().chain(tracks).map(move |t| (i64::from(f) * 40, t, f));
    (0..frames).flat_map(frame).collect()
}

fn times_and_frames(shown: &[(i64, Picture)]) -> Vec<(i64, Frame)> {
    shown.iter().map(|(ms, picture)| (*ms, picture.frame)).collect()
}

#[test]
fn frames_are_shown_once_each_and_a_fixed_delay_after_capture() {
    let twice = [punctual(3), vec![(300, Track::BASE, 1)]].concat();
    assert_eq!(times_and_frames(&play(&mut playout(), &twice)), [(100, 0), (139, 1), (179, 2)]);
}

#[test]
fn a_frame_is_shown_once_even_if_an_absurd_number_makes_it_be_forgotten() {
    let mut playout = playout();
    for (frame, captured_us) in [(0, 0), (1001, 0), (0, -40_000)] {
        let mut unit = sample::unit(Track::BASE, frame);
        unit.header.captured = Time(captured_us);
        playout.on_fragment(Time(0), &Fragment::of(&unit, 0, unit.header.size)).unwrap();
    }
    let frames: Vec<_> = play(&mut playout, &[]).iter().map(|shown| shown.1.frame).collect();
    assert_eq!(frames, [0]);
}

#[test]
fn tiles_without_their_base_are_never_shown() {
    let mut units = punctual(3);
    units.retain(|&(_, track, frame)| (track, frame) != (Track::BASE, 1));
    assert_eq!(times_and_frames(&play(&mut playout(), &units)), [(100, 0), (179, 2)]);
}

#[test]
fn a_sharp_picture_is_held_over_a_short_gap_in_the_focus() {
    let mut units = punctual(6);
    let late = Track::of(FOCUS[0], Level::Middle);
    units.iter_mut().filter(|unit| (unit.1, unit.2) == (late, 2)).for_each(|unit| unit.0 = 230);
    let shown = play(&mut playout(), &units);
    assert_eq!(times_and_frames(&shown), [(100, 0), (139, 1), (230, 3), (259, 4), (299, 5)]);
    assert!(shown.iter().all(|(_, it)| it.levels[FOCUS[0].index()] == Some(Level::Middle)));
}

#[test]
fn a_soft_focus_leaps_to_a_sharp_frame_and_then_keeps_its_time() {
    let mut playout = Playout::new(Settings::default());
    playout.begin(sample::take());
    // One tile's chain is broken from frame 26 until the keyframe at 32.
    let mut units = punctual(45);
    let tile = Track::of(FOCUS[0], Level::Middle);
    units.retain(|&(_, track, frame)| track != tile || !(26..32).contains(&frame));
    let shown = play(&mut playout, &units);
    let around: Vec<_> = shown.iter().filter(|(_, it)| (25..34).contains(&it.frame)).collect();
    assert!(around.iter().all(|(_, it)| it.levels[FOCUS[0].index()] == Some(Level::Middle)));
    let times: Vec<_> = around.iter().map(|(ms, it)| (ms - around[0].0, it.frame)).collect();
    assert_eq!(times, [(0, 25), (175, 32), (320, 33)]);
}

#[test]
fn a_tile_whose_chain_is_broken_shows_the_base_and_never_an_older_tile() {
    let mut units = punctual(12);
    units.retain(|&(_, track, frame)| (track, frame) != (Track::of(FOCUS[0], Level::Middle), 4));
    let shown = play(&mut playout(), &units);
    for (_, picture) in &shown {
        assert_eq!(picture.levels[FOCUS[0].index()].is_some(), picture.frame < 4);
    }
    assert_eq!(shown.last().unwrap().1.frame, 11);
    assert!(shown.windows(2).all(|pair| pair[1].0 - pair[0].0 < 40 + 150), "it froze");
}

#[test]
fn nothing_behind_a_resting_head_outshines_the_focus() {
    let behind = [Level::Low, Level::Top].map(|level| (0, Track::of(BEHIND, level), 0));
    let shown = play(&mut playout(), &[punctual(1), behind.to_vec()].concat());
    assert_eq!(shown[0].1.levels[BEHIND.index()], Some(Level::Low));
}

#[test]
fn an_earlier_take_cannot_come_back() {
    let mut playout = playout();
    playout.begin(Take { id: TakeId(2), ..sample::take() });
    playout.begin(sample::take());
    assert_eq!(play(&mut playout, &punctual(3)), []);
}

#[test]
fn the_old_frames_of_a_first_chain_are_not_shown() {
    let mut playout = playout();
    let newest = sample::unit(Track::BASE, 24);
    playout.on_fragment(Time(0), &Fragment::of(&newest, 0, 1)).unwrap();
    let chain: Vec<_> = (0..=6).map(|step| (step * 10, Track::BASE, step as Frame * 4)).collect();
    let shown = play(&mut playout, &chain);
    assert!(!shown.is_empty() && shown.iter().all(|(_, picture)| picture.frame >= 20));
}

#[test]
fn when_the_base_stops_the_last_frames_are_spread_out() {
    let mut playout = Playout::new(Settings::default());
    playout.begin(sample::take());
    let shown = times_and_frames(&play(&mut playout, &punctual(30)));
    let [.., (punctual, 27), (first, 28), (last, 29)] = shown[..] else { panic!("{shown:?}") };
    let holds = [first - punctual, last - first];
    assert!(holds.iter().all(|hold| (150..190).contains(hold)), "{shown:?}");
}

#[test]
fn the_rest_of_a_keyframe_is_asked_for_and_then_the_rest_of_its_other_half() {
    let mut playout = playout();
    let mut give = |frame, from, len: u32| {
        let unit = sample::unit(Track::BASE, frame);
        let fragment = Fragment::of(&unit, from, len.min(unit.header.size - from));
        playout.on_fragment(Time(0), &fragment).unwrap();
        playout.partial().map(|partial| (partial.frame, partial.gaps[0].start))
    };
    assert_eq!([give(0, 0, 10), give(4, 0, 20)], [Some((0, 10)); 2]);
    assert_eq!(give(0, 10, u32::MAX), Some((4, 20)));
}
