//! What the relays rely on: each unit names its true parent, so a chain alone decodes exactly.

use panorelay_media::{Decoder, Encoder, Format, Picture, Reel, Scene, Source, stamp};
use panorelay_proto::quantity::{Rate, Time, TimeDelta};
use panorelay_proto::sphere::{Layout, Projection, Tile};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Level, MAX_CHAIN_FRAMES, TakeId, Track, Unit};

fn format(projection: Projection, [columns, rows]: [u16; 2], width: usize) -> Format {
    Format { layout: Layout::grid(projection, columns, rows), width, fps: 30.0, top_rate: None }
}

/// The scene's units by frame and track, with one frame for each of `spacings`.
fn shoot(format: &Format, stamped: bool, spacings: &[Frame]) -> (Take, Vec<Vec<Unit>>) {
    let mut scene = Scene::new(format.fps);
    let mut encoder = Encoder::new(TakeId(1), format, &mut scene, stamped).unwrap();
    let frames = spacings.iter().map(|&spacing| {
        scene.advance().unwrap();
        encoder.encode(&scene, Time(0), spacing).unwrap()
    });
    let frames = frames.collect();
    (encoder.take().clone(), frames)
}

fn track(frames: &[Vec<Unit>], track: Track) -> Vec<&Unit> {
    frames.iter().map(|units| &units[track.index()]).collect()
}

/// A frame's unit after its ancestors.
fn chain<'a>(units: &[&'a Unit], frame: usize) -> Vec<&'a Unit> {
    let parent = |unit: &&Unit| Some(units[unit.header.parent? as usize]);
    let mut chain: Vec<_> = std::iter::successors(Some(units[frame]), parent).collect();
    chain.reverse();
    chain
}

fn decode(decoder: &mut Decoder, units: &[&Unit]) -> Vec<Picture> {
    units.iter().map(|unit| decoder.decode(&unit.bytes).unwrap()).collect()
}

fn watch(units: &[&Unit]) -> Vec<Picture> {
    decode(&mut Decoder::new().unwrap(), units)
}

#[test]
fn a_tile_entered_by_chain_at_any_frame_shows_the_same_pixels_as_one_watched_throughout() {
    let spacings = [vec![32; 70], vec![8; 20], vec![128; 140], vec![7; 15]].concat();
    // A generous rate, so that no two frames are alike and a wrong parent would show.
    let format =
        Format { top_rate: Some(Rate::mbps(10.0)), ..format(Projection::Erp, [4, 2], 600) };
    let (_, frames) = shoot(&format, false, &spacings);
    let tracks = Level::ALL.map(|level| Track::of(Tile(level as u8 + 1), level));
    for name in tracks.into_iter().chain([Track::BASE]) {
        let units = track(&frames, name);
        let watched = watch(&units);
        assert!(watched.windows(2).all(|pair| pair[0] != pair[1]), "the scene moves");
        for frame in 0..units.len() - 5 {
            let (mut decoder, mut held) = (Decoder::new().unwrap(), Vec::new());
            // Enter, then go on watching: each later frame needs only what is not yet held.
            for (frame, watched) in watched.iter().enumerate().skip(frame).take(5) {
                let mut lacking = chain(&units, frame);
                lacking.retain(|unit| !held.contains(&unit.header.frame));
                held.extend(lacking.iter().map(|unit| unit.header.frame));
                let shown = decode(&mut decoder, &lacking).pop().unwrap();
                assert_eq!(shown, *watched, "{name:?} at frame {frame}");
            }
        }
    }
}

#[test]
fn keyframes_keep_their_spacing_and_no_two_tiles_have_theirs_bunched() {
    let (take, frames) = shoot(&format(Projection::Erp, [8, 4], 384), false, &[32; 97]);
    let is_keyframe = |unit: &&Unit| unit.header.parent.is_none();
    for name in take.tracks().filter(|&name| name != Track::SOUND) {
        let units = track(&frames, name);
        let keyframes: Vec<_> = (1..97).filter(|&frame| is_keyframe(&units[frame])).collect();
        assert_eq!(keyframes, [0, 32, 64].map(|later| keyframes[0] + later));
        assert!((0..97).all(|frame| chain(&units, frame).len() <= 10));
    }
    for units in &frames[1..] {
        let top = |unit: &&Unit| matches!(unit.header.track.tile(), Some((_, Level::Top)));
        assert!(units.iter().filter(top).filter(is_keyframe).count() <= 2);
    }
}

#[test]
fn no_chain_outgrows_the_limit_however_the_spacing_changes() {
    let spacings: Vec<_> = (0..400).map(|frame| if frame % 2 == 0 { 1000 } else { 126 }).collect();
    let (take, frames) = shoot(&format(Projection::Erp, [4, 2], 192), false, &spacings);
    for units in take.tracks().map(|name| track(&frames, name)) {
        let reach = |frame: usize| frame as Frame - chain(&units, frame)[0].header.frame;
        assert!((0..400).all(|frame| reach(frame) < MAX_CHAIN_FRAMES));
    }
}

#[test]
fn every_track_of_any_layout_has_its_stamp() {
    for (projection, grid) in
        [(Projection::Erp, [5, 3]), (Projection::Eac, [6, 4]), (Projection::Erp, [1, 1])]
    {
        let (take, frames) = shoot(&format(projection, grid, 1000), true, &[32; 6]);
        assert!(take.is_valid());
        for (name, (_, level)) in take.tracks().filter_map(|name| Some((name, name.tile()?))) {
            for (frame, picture) in watch(&track(&frames, name)).iter().enumerate() {
                assert_eq!(stamp::read(picture), (frame as Frame, Some(level)));
            }
        }
    }
}

#[test]
fn each_level_settles_near_its_declared_rate() {
    for mbps in [1.0, 2.0] {
        let format =
            Format { top_rate: Some(Rate::mbps(mbps)), ..format(Projection::Erp, [4, 2], 768) };
        let (take, frames) = shoot(&format, false, &[32; 256]);
        for level in Level::ALL {
            let units = frames[128..].iter().flatten();
            let units =
                units.filter(|unit| unit.header.track.tile().is_some_and(|it| it.1 == level));
            let rate =
                Rate::of(units.map(|unit| unit.bytes.len()).sum(), TimeDelta::secs(128.0 / 30.0));
            let share = rate / take.level_rates[level.index()];
            assert!((0.8..1.15).contains(&share), "{level:?} at {mbps} Mbit/s: {share}");
        }
    }
}

#[test]
fn a_reel_loops_without_a_seam_and_is_not_loaded_if_damaged_or_of_another_format() {
    let format = Format { fps: 2.0, ..format(Projection::Erp, [4, 2], 384) };
    let file = tempfile::NamedTempFile::new().unwrap();
    Reel::shoot(&format, || {}).unwrap().write(&file).unwrap();
    let reel = Reel::load(file.path(), &format).unwrap();
    let replayed: Vec<_> = (0..250).map(|frame| reel.replay(TakeId(9), frame, Time(0))).collect();
    let (take, live) = shoot(&format, false, &[32; 250]);
    for name in take.layout.tiles().map(|tile| Track::of(tile, Level::Top)) {
        let [replayed, live] = [&replayed, &live].map(|frames| track(frames, name));
        assert!(replayed.iter().zip(&live).all(|(a, b)| a.header.parent == b.header.parent));
        assert!(watch(&replayed).iter().zip(watch(&live)).all(|(a, b)| a.psnr(&b) > 24.0));
    }
    let first_packet = |units: &Vec<Unit>| units[Track::SOUND.index()].bytes.slice(..4);
    assert!(replayed.iter().map(first_packet).eq(live.iter().map(first_packet)));

    assert!(Reel::load(file.path(), &Format { width: 768, ..format }).is_none());
    file.as_file().set_len(file.as_file().metadata().unwrap().len() - 1).unwrap();
    assert!(Reel::load(file.path(), &format).is_none());
}

#[test]
fn a_large_keyframe_of_the_base_is_cut_and_its_chains_still_decode_exactly() {
    // A take starts at a middling quality, which at this rate makes its first keyframe huge.
    let format = Format { top_rate: Some(Rate::mbps(0.6)), ..format(Projection::Erp, [4, 2], 768) };
    let [(_, whole), (_, cut)] = [8, 32].map(|spacing| shoot(&format, false, &[spacing; 40]));
    assert!(cut[0][0].bytes.len() <= whole[0][0].bytes.len().div_ceil(2));
    assert!(cut[0][1..].iter().zip(&whole[0][1..]).all(|(a, b)| a.bytes == b.bytes));
    let units = track(&cut, Track::BASE);
    for (frame, watched) in watch(&units).iter().enumerate() {
        assert_eq!(watch(&chain(&units, frame)).last(), Some(watched), "frame {frame}");
    }
}
