use panorelay_proto::sample;
use panorelay_proto::sphere::Tile;
use panorelay_proto::unit::{Frame, Level, TakeId};

use super::*;

/// The gaze rests on the corner between these four tiles.
const FOCUS: [Tile; 4] = [Tile(11), Tile(12), Tile(19), Tile(20)];

fn playout() -> Playout {
    playout_with(Delay::Auto)
}

fn playout_with(delay: Delay) -> Playout {
    let mut playout = Playout::new(Settings { delay, ..Settings::default() });
    playout.set_path(TimeDelta::ms(40), TimeDelta::ZERO);
    playout.begin(sample::take());
    playout.look(Time(0), Gaze::default());
    playout
}

/// Delivers units at these milliseconds, and returns what is shown when.
fn play(playout: &mut Playout, units: &[(i64, Track, Frame)]) -> Vec<(i64, Picture)> {
    let mut shown = Vec::new();
    let mut units = units.to_vec();
    units.sort_by_key(|unit| unit.0);
    let end = units.last().map_or(0, |unit| unit.0) + 2000;
    let mut units = units.into_iter().peekable();
    for ms in 0..end {
        let now = Time(ms * 1000);
        while let Some((_, track, frame)) = units.next_if(|unit| unit.0 == ms) {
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
fn frames_are_shown_once_each_and_a_little_slowly_while_the_buffer_fills() {
    let twice = [punctual(3), vec![(300, Track::BASE, 1)]].concat();
    assert_eq!(times_and_frames(&play(&mut playout(), &twice)), [(120, 0), (168, 1), (216, 2)]);
}

#[test]
fn a_small_base_does_not_shorten_the_delay_of_a_take_whose_tiles_need_a_faster_link() {
    let delay_ms = |top_mbps: f64| {
        let mut playout = Playout::new(Settings::default());
        playout.set_path(TimeDelta::ms(40), TimeDelta::ZERO);
        let level_rates = [1.0 / 9.0, 1.0 / 3.0, 1.0].map(|share| Rate::mbps(top_mbps * share));
        playout.begin(Take { base_rate: Rate(26_000), level_rates, ..sample::take() });
        let units = Vec::from_iter((0..100).map(|nth| (40 * i64::from(nth), Track::BASE, nth)));
        let &(ms, frame) = times_and_frames(&play(&mut playout, &units)).last().unwrap();
        ms - 40 * i64::from(frame)
    };
    let [thin, rich] = [1.0, 5.6].map(delay_ms);
    assert!(rich - thin > 30, "{thin} {rich}");
}

#[test]
fn units_that_overtake_the_declaration_of_their_take_are_kept() {
    let mut playout = Playout::new(Settings::default());
    assert_eq!(play(&mut playout, &[(0, Track::BASE, 0), (0, Track::BASE, 1)]), []);
    playout.begin(sample::take());
    assert_eq!(playout.catch_up(Time(0)).len(), 2);
    let shown = play(&mut playout, &[]);
    assert_eq!(shown.last().map(|(_, picture)| picture.frame), Some(1));
}

#[test]
fn a_device_with_few_decoders_draws_the_tiles_that_fill_its_view() {
    let mut playout = playout();
    playout.set_view([90, 90], Limits { decoders: 5, ..Limits::default() });
    let aside = [Tile(3), Tile(10), Tile(30)].map(|tile| (0, Track::of(tile, Level::Top), 0));
    let shown = play(&mut playout, &[&aside[..], &punctual(1)].concat());
    let drawn = (0..32).map(Tile).filter(|tile| shown[0].1.levels[tile.index()].is_some());
    assert_eq!(drawn.collect::<Vec<_>>(), FOCUS);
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
    assert_eq!(times_and_frames(&play(&mut playout(), &units)), [(120, 0), (208, 2)]);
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
    let punctually = play(&mut playout(), &punctual(12));
    assert_eq!(times_and_frames(&shown), times_and_frames(&punctually), "it waited for the tile");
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

#[test]
fn the_rest_of_any_frame_whose_parent_can_be_decoded_is_asked_for() {
    let mut playout = playout();
    for (frame, len) in [(0, u32::MAX), (4, u32::MAX), (8, 30), (16, 40)] {
        let unit = sample::unit(Track::BASE, frame);
        playout.on_fragment(Time(0), &Fragment::of(&unit, 0, len.min(unit.header.size))).unwrap();
    }
    assert_eq!(playout.partial().map(|it| (it.frame, it.gaps[0].start)), Some((8, 30)));
}

#[test]
fn the_delay_covers_an_rtt_and_the_largest_frame_on_a_thin_link_and_no_frame_is_skipped() {
    let keyframe = sample::unit(Track::BASE, 0).header.size as usize;
    let delay = |keyframe_ms| {
        let mut playout = playout();
        playout.set_path(TimeDelta::ms(140), TimeDelta::ZERO);
        playout.set_capacity(Rate::of(keyframe, TimeDelta::ms(keyframe_ms)));
        let shown = play(&mut playout, &punctual(150));
        assert_eq!(shown.len(), 150);
        (delay_of(&shown, 140) + 5) / 10 * 10
    };
    assert_eq!([20, 200, 900].map(delay), [260, 390, 450]);
}

#[test]
fn on_twice_the_base_the_delay_is_long_enough_for_large_units_from_the_first_picture_on() {
    let shown = on_twice_the_base(40_000);
    assert!([0, 100].into_iter().all(|frame| (720..740).contains(&delay_of(&shown, frame))));
}

#[test]
fn on_twice_the_base_the_delay_stays_short_for_a_camera_that_makes_no_large_units() {
    assert!(delay_of(&on_twice_the_base(2000), 100) <= 260);
}

#[test]
fn on_twice_the_base_the_first_picture_waits_until_there_are_frames_behind_it() {
    let mut playout = expecting(40_000);
    // It chooses its long delay when first polled. Before that, the frame would simply be stale.
    assert_eq!(playout.poll(Time(0)), None);
    let late = [(700, Track::BASE, 0)].into_iter();
    let rest =
        (4..=60).step_by(4).map(|frame| ((i64::from(frame) * 40).max(1500), Track::BASE, frame));
    let shown = play(&mut playout, &late.chain(rest).collect::<Vec<_>>());
    assert!(shown[0].0 >= 1500, "{:?}", times_and_frames(&shown));
}

#[test]
fn the_delay_covers_repairs_on_a_link_that_is_both_scarce_and_lossy() {
    let delay = |bases: f64, loss| {
        let mut playout = expecting(2000);
        playout.set_capacity(sample::take().base_rate * bases);
        playout.set_loss(loss);
        let others: Vec<_> = punctual(150).into_iter().filter(|unit| unit.2 != 1).collect();
        delay_of(&play(&mut playout, &others), 100)
    };
    assert!(delay(2.0, 0.005) <= 260 && delay(10.0, 0.09) <= 260);
    assert!((650..800).contains(&delay(2.0, 0.09)) && delay(2.0, 0.5) < 900);
}

#[test]
fn a_far_link_whose_packets_are_quick_needs_no_more_than_the_usual_delay() {
    let mut playout = playout();
    playout.set_path(TimeDelta::ms(150), TimeDelta::ZERO);
    playout.set_capacity(Rate::mbps(4.0));
    let mut large = sample::unit(Track::BASE, 1);
    (large.header.size, large.header.captured) = (45_000, Time(0));
    playout.on_fragment(Time(0), &Fragment::of(&large, 0, 1)).unwrap();
    let others: Vec<_> = punctual(150).into_iter().filter(|unit| unit.2 != 1).collect();
    assert!(delay_of(&play(&mut playout, &others), 140) <= 260);
}

/// A far viewer on twice the base, who has seen the beginning of a predicted frame of this `size`.
fn expecting(size: u32) -> Playout {
    let mut playout = playout();
    playout.set_path(TimeDelta::ms(140), TimeDelta::ZERO);
    playout.set_capacity(sample::take().base_rate * 2.0);
    let mut unit = sample::unit(Track::BASE, 1);
    (unit.header.size, unit.header.captured) = (size, Time(0));
    playout.on_fragment(Time(0), &Fragment::of(&unit, 0, 1)).unwrap();
    playout
}

/// What that viewer shows if all other frames are punctual.
fn on_twice_the_base(size: u32) -> Vec<(i64, Picture)> {
    let others: Vec<_> = punctual(150).into_iter().filter(|unit| unit.2 != 1).collect();
    play(&mut expecting(size), &others)
}

/// How long after its capture a frame was shown, in milliseconds.
fn delay_of(shown: &[(i64, Picture)], frame: Frame) -> i64 {
    let (ms, _) = shown.iter().find(|(_, picture)| picture.frame == frame).expect("it was shown");
    ms - i64::from(frame) * 40
}

#[test]
fn on_a_clean_link_the_delay_starts_long_and_shortens_without_a_jump() {
    for (mode, settled_ms) in [(Delay::Auto, 120), (Delay::Shortest, 40)] {
        let shown = play(&mut playout_with(mode), &punctual(500));
        assert!(delay_of(&shown, 100) > 250);
        assert_eq!(delay_of(&shown, 490), settled_ms);
        assert_eq!(shown.len(), 500);
        assert!(shown[50..495].windows(2).all(|pair| (38..=41).contains(&(pair[1].0 - pair[0].0))));
    }
}

#[test]
fn late_frames_at_a_takes_start_do_not_keep_the_delay_long() {
    let mut units = punctual(500);
    units.iter_mut().filter(|unit| (20..40).contains(&unit.2)).for_each(|unit| unit.0 += 100);
    assert_eq!(delay_of(&play(&mut playout(), &units), 490), 120);
}

#[test]
fn jitter_of_the_base_or_of_the_tile_under_the_gaze_lengthens_the_delay_for_a_while() {
    let gazed = sample::take().layout.tile_at(Gaze::default().direction());
    let other = FOCUS.into_iter().find(|&tile| tile != gazed).unwrap();
    let [gazed, other] = [gazed, other].map(|tile| Track::of(tile, Level::Middle));
    for (late, expected_ms) in [(Track::BASE, 110), (gazed, 50), (other, 40)] {
        let mut units = punctual(1450);
        units.iter_mut().find(|unit| (unit.1, unit.2) == (late, 501)).unwrap().0 += 100;
        let shown = play(&mut playout_with(Delay::Shortest), &units);
        assert_eq!([delay_of(&shown, 700), delay_of(&shown, 1440)], [expected_ms, 40]);
    }
}

#[test]
fn the_picture_slows_down_before_it_stands_and_a_short_gap_does_not_slow_it() {
    let shown = play(&mut playout(), &punctual(60));
    let intervals: Vec<_> = shown[55..].windows(2).map(|pair| pair[1].0 - pair[0].0).collect();
    assert!(intervals[..2] == [40, 40] && intervals[2] > 60, "{intervals:?}");
    assert!(intervals[3] > intervals[2], "{intervals:?}");

    let mut units = punctual(100);
    for unit in units.iter_mut().filter(|unit| (2400..2560).contains(&unit.0)) {
        unit.0 = 2560;
    }
    let shown = play(&mut playout(), &units);
    assert!(shown[40..90].windows(2).all(|pair| pair[1].0 - pair[0].0 == 40));
}

#[test]
fn at_a_low_frame_rate_a_large_unit_that_arrives_just_in_time_does_not_slow_the_picture() {
    let mut playout = Playout::new(Settings::default());
    playout.begin(Take { fps: 1000.0 / 70.0, ..sample::take() });
    let unit = |frame: Frame| {
        let mut unit = sample::unit(Track::BASE, frame);
        unit.header.captured = Time(i64::from(frame) * 70_000);
        unit
    };
    let (mut whole, mut shown) = (0, Vec::new());
    for ms in 0..4200 {
        let (now, captured) = (Time(ms * 1000), ms as Frame / 70 + 1);
        // Frame 50 takes 250 ms, and holds up those after it.
        let is_held = (3500..3750).contains(&ms);
        while whole < captured && !is_held {
            let unit = unit(whole);
            playout.on_fragment(now, &Fragment::of(&unit, 0, unit.header.size)).unwrap();
            whole += 1;
        }
        shown.extend(playout.poll(now).map(|_| ms));
    }
    assert!(shown[40..].windows(2).all(|pair| pair[1] - pair[0] == 70), "{shown:?}");
}

#[test]
fn after_an_underrun_the_first_new_frame_is_shown_at_once_and_the_buffer_refills() {
    let mut units = punctual(160);
    units.retain(|unit| !(60..96).contains(&unit.2));
    let shown = play(&mut playout(), &units);
    assert_eq!(delay_of(&shown, 96), 0);
    assert!(delay_of(&shown, 150) > 250);
    let after: Vec<_> = shown.iter().filter(|(_, it)| (96..150).contains(&it.frame)).collect();
    assert!(after.len() == 54 && after.windows(2).all(|pair| pair[1].0 - pair[0].0 <= 48));
}

#[test]
fn the_delay_covers_the_largest_frame_on_the_cameras_uplink_too() {
    let delay = |uplink| {
        let mut playout = Playout::new(Settings::default());
        playout.begin(Take { base_rate: Rate::mbps(0.1), ..sample::take() });
        playout.set_path(TimeDelta::ms(100), TimeDelta::ZERO);
        playout.set_capacity(Rate::mbps(50.0));
        playout.set_uplink(uplink);
        delay_of(&play(&mut playout, &punctual(150)), 140)
    };
    assert!(delay(Rate::mbps(20.0)) <= 260 && (390..=410).contains(&delay(Rate::mbps(0.32))));
}

#[test]
fn an_old_first_frame_is_shown_at_once_to_a_viewer_whose_link_was_out_as_it_joined() {
    let first_shown = |came_ms: i64| {
        let (mut playout, now) = (playout(), Time(came_ms * 1000));
        playout.poll(Time(0));
        let [newest, keyframe] = [24, 0].map(|frame| sample::unit(Track::BASE, frame));
        playout.on_fragment(now, &Fragment::of(&newest, 0, 1)).unwrap();
        playout.on_fragment(now, &Fragment::of(&keyframe, 0, keyframe.header.size)).unwrap();
        playout.poll(now).map(|picture| picture.frame)
    };
    assert_eq!([300, 2000].map(first_shown), [None, Some(0)]);
}
