//! From a file, through units, to an MP4: judged by ffmpeg against the file.

use std::ops::Range;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use panorelay_media::{
    Advance, Codec, Cut, Export, Exported, Format, Input, Picture, Preset, Settings, Size, Source,
    SphereEncoder,
};
use panorelay_proto::recording::{Intake, Levels, RecordMode};
use panorelay_proto::sphere::{Layout, Projection};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Level, TakeId, Track, Unit, UnitId};
use panorelay_proto::units::Time;

const SIZE: Size = Size { width: 768, height: 384 };
const ERP: Layout = Layout::grid(Projection::Erp, 4, 2);
const CUBE: Layout = Layout::grid(Projection::Eac, 6, 4);

fn ffmpeg(before: &str, file: &Path, after: &str) -> Vec<u8> {
    let mut command = Command::new("ffmpeg");
    command.args(["-v", "error", "-xerror"]).args(before.split_whitespace());
    let output = command.arg(file).args(after.split_whitespace()).output().unwrap();
    assert_eq!((output.status.success(), &*String::from_utf8_lossy(&output.stderr)), (true, ""));
    output.stdout
}

/// Two seconds of a pattern that turns, with a tone on the left from 1.0 s to 1.2 s.
fn footage(dir: &Path, fps: &str) -> String {
    let path = dir.join("input.mkv");
    let picture = format!("-f lavfi -i testsrc2=s={SIZE}:r={fps}:d=2,gblur=sigma=2,scroll=h=0.01");
    let sound = "-f lavfi -i aevalsrc='between(t,1,1.2)*sin(2000*t)/2|0':s=44100:d=2";
    ffmpeg(&format!("{picture} {sound} -crf 10 -c:a flac"), &path, "");
    path.to_str().unwrap().into()
}

fn encode(name: &str, layout: Layout, width: usize) -> (Take, Vec<Vec<Unit>>) {
    record(name, layout, width, |_| Some(Level::Top))
}

/// The units of each frame, as a recorder stores them when the frame has the level `level_of` it.
fn record(
    name: &str,
    layout: Layout,
    width: usize,
    level_of: impl Fn(Frame) -> Option<Level>,
) -> (Take, Vec<Vec<Unit>>) {
    let mut input = Input::open(name, &[], None, Duration::from_secs(120)).unwrap();
    let format = Format { layout, width, fps: input.fps(), top_rate: None };
    let settings = Settings { keyframe_interval: Some(16), ..Settings::default() };
    let mut encoder = SphereEncoder::new(TakeId(1), &format, &mut input, settings).unwrap();
    let (mut frames, mut levels) = (Vec::new(), Levels::new(RecordMode::Fit));
    let mut intake = Intake::new(encoder.take(), levels.clone());
    loop {
        match input.advance().unwrap() {
            Advance::Frame => {
                for unit in encoder.encode(&input, Time(0)).unwrap() {
                    intake.insert(unit.into());
                }
                levels.decide(levels.end(), level_of(levels.end()));
                for whole in intake.set_levels(levels.clone()) {
                    frames.push(whole.units.iter().map(|unit| Unit::clone(unit)).collect());
                }
            }
            Advance::Stalled | Advance::Overtaken => {}
            Advance::Ended => return (encoder.take().clone(), frames),
        }
    }
}

fn export(path: &Path, takes: &[(Take, Vec<Vec<Unit>>)]) -> Exported {
    export_part(path, takes, 0.0..f64::INFINITY)
}

fn export_part(path: &Path, takes: &[(Take, Vec<Vec<Unit>>)], range_s: Range<f64>) -> Exported {
    let declared: Vec<_> = takes.iter().map(|(take, _)| take.clone()).collect();
    let mut export = Export::create_part(path, &declared, range_s, Preset::Fast).unwrap();
    for (take, frames) in takes {
        export.begin(take).unwrap();
        for units in frames {
            assert!(export.push(units).unwrap(), "a frame could not be decoded");
        }
    }
    export.finish().unwrap()
}

fn pictures(file: &Path) -> Vec<Picture> {
    let bytes = ffmpeg("-i", file, "-f rawvideo -pix_fmt yuv420p -");
    let picture = |bytes| {
        let mut picture = Picture::new(SIZE);
        picture.bytes_mut().copy_from_slice(bytes);
        picture
    };
    bytes.chunks(SIZE.area() * 3 / 2).map(picture).collect()
}

/// Which frame of the input each exported frame shows.
fn matches(input: &str, exported: &Path) -> Vec<usize> {
    let originals = pictures(input.as_ref());
    let best = |picture: Picture| {
        let scores = originals.iter().map(|original| picture.psnr(original)).enumerate();
        let (frame, psnr) = scores.max_by(|a, b| a.1.total_cmp(&b.1)).unwrap();
        assert!(psnr > 28.0, "frame {frame} has only {psnr} dB");
        frame
    };
    pictures(exported).into_iter().map(best).collect()
}

/// In milliseconds, when each tone starts on the left. The right must be quiet.
fn tones(file: &Path) -> Vec<usize> {
    let bytes = ffmpeg("-i", file, "-f f32le -ar 48000 -");
    let samples: Vec<_> =
        bytes.as_chunks().0.iter().map(|it| f32::from_le_bytes(*it).abs()).collect();
    assert!(samples.iter().skip(1).step_by(2).all(|&right| right < 0.15));
    let loud = (0..samples.len() / 2).filter(|at| samples[2 * at] > 0.3).map(|at| at / 48);
    loud.collect::<Vec<_>>().chunk_by(|a, b| b - a < 50).map(|tone| tone[0]).collect()
}

#[test]
fn an_export_shows_every_frame_of_the_input_with_its_sound_in_step() {
    for (layout, fps, count) in
        [(ERP, "30000/1001", 60), (CUBE, "25", 50), (Layout::DEFAULT, "60", 120)]
    {
        let dir = tempfile::tempdir().unwrap();
        let (input, mp4) = (footage(dir.path(), fps), dir.path().join("out.mp4"));
        let exported = export(&mp4, &[encode(&input, layout, SIZE.width)]);
        assert_eq!((exported.size, exported.missing), (SIZE, 0));
        assert_eq!(matches(&input, &mp4), (0..count).collect::<Vec<_>>());
        assert!(matches!(tones(&mp4)[..], [995..=1015]), "{:?}", tones(&mp4));
        assert_eq!(dir.path().read_dir().unwrap().count(), 2, "nothing is left behind");
    }
}

#[test]
fn an_export_goes_on_through_changes_of_level_in_the_middle_of_chains() {
    let dir = tempfile::tempdir().unwrap();
    let (input, mp4) = (footage(dir.path(), "25"), dir.path().join("out.mp4"));
    let levels = [Some(Level::Top), Some(Level::Low), None, Some(Level::Middle), Some(Level::Top)];
    let (take, frames) = record(&input, ERP, SIZE.width, |frame| levels[frame as usize / 11]);
    assert!(frames[11].iter().any(|unit| unit.header.frame < 11), "no chain is carried");
    let exported = export(&mp4, &[(take, frames)]);
    assert_eq!((exported.frames, exported.missing), (50, 0));
    let originals = pictures(input.as_ref());
    for (frame, picture) in pictures(&mp4).iter().enumerate() {
        let psnr = |frame: usize| picture.psnr(&originals[frame]);
        assert_eq!((0..50).max_by(|&a, &b| psnr(a).total_cmp(&psnr(b))), Some(frame));
        assert!(psnr(frame) > 28.0 || levels[frame / 11].is_none(), "{frame}: {}", psnr(frame));
    }
}

#[test]
fn a_gap_holds_the_last_picture_and_a_smaller_take_follows_at_the_same_size_in_any_part() {
    let dir = tempfile::tempdir().unwrap();
    let (input, mp4) = (footage(dir.path(), "25"), dir.path().join("out.mp4"));
    let (take, mut frames) = encode(&input, ERP, SIZE.width);
    // Frames 11 to 20 were never saved: only the ancestors of later ones are there.
    for frame in (11..21).rev() {
        let (lost, later) = frames[frame..].split_first_mut().unwrap();
        let child_of = |unit: &Unit, it: &Unit| {
            (it.header.track, it.header.parent) == (unit.header.track, Some(frame as u32))
        };
        lost.retain(|unit| later.iter().flatten().any(|it| child_of(unit, it)));
    }
    // The next saved frame begins with them.
    let next: Vec<_> = frames.drain(11..=21).flatten().collect();
    frames.insert(11, next);
    let takes = [(take, frames), encode(&input, ERP, 576)];
    let exported = export(&mp4, &takes);
    assert_eq!((exported.frames, exported.missing), (100, 10));
    let expected: Vec<_> = (0..11).chain([10; 10]).chain(21..50).chain(0..50).collect();
    assert_eq!(matches(&input, &mp4), expected);
    assert!(matches!(tones(&mp4)[..], [995..=1015, 2995..=3015]), "{:?}", tones(&mp4));

    // A part may begin in a chain, at a gap, in a gap or with a take, and may reach beyond the end.
    for part in [7..10, 11..40, 15..63, 22..23, 50..70, 70..500] {
        let [from_s, until_s] = [part.start, part.end].map(|frame| frame as f64 / 25.0);
        let exported = export_part(&mp4, &takes, from_s..until_s);
        assert_eq!(matches(&input, &mp4), expected[part.start..part.end.min(100)]);
        assert_eq!(exported.missing > 0, part.contains(&20));
        let next_take_s = part.contains(&50).then_some(2.0 - from_s);
        assert_eq!(exported.remarks.first().map(|it| it.at_s), next_take_s);
        let heard = Vec::from_iter(tones(&mp4).iter().map(|ms| part.start + (ms + 5) / 40));
        assert_eq!(heard, Vec::from_iter([25, 75].into_iter().filter(|it| part.contains(it))));
    }
}

#[test]
fn a_file_that_is_named_like_a_stream_is_not_taken_for_one() {
    // Only a relative name can begin like a scheme, and a test's own folder is its crate's.
    let dir = tempfile::Builder::new().prefix("rtsp-").tempdir_in(".").unwrap();
    let name = footage(dir.path().file_name().unwrap().as_ref(), "30");
    assert!(!Input::open(&name, &[], None, Duration::from_secs(120)).unwrap().is_live());
}

#[test]
fn a_picture_with_an_odd_number_of_bytes_is_read() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("odd.mkv");
    ffmpeg("-f lavfi -i testsrc=s=769x385:r=10:d=1 -c:v ffv1", &path, "");
    assert_eq!(encode(path.to_str().unwrap(), ERP, SIZE.width).1.len(), 10);
}

#[test]
fn an_input_that_fails_part_way_is_not_named_since_its_address_may_hold_a_password() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("password.avi");
    ffmpeg("-f lavfi -i testsrc=s=768x384:r=10:d=3 -c:v mjpeg", &path, "");
    let file = std::fs::File::options().write(true).open(&path).unwrap();
    file.set_len(file.metadata().unwrap().len() / 2).unwrap();
    let (name, strict) = (path.to_str().unwrap(), ["-xerror".into()]);
    let mut input = Input::open(name, &strict, None, Duration::from_secs(120)).unwrap();
    let error = loop {
        match input.advance() {
            Ok(advance) => assert_ne!(advance, Advance::Ended),
            Err(error) => break error.to_string(),
        }
    };
    assert!(error.starts_with("ffmpeg failed") && !error.contains("password"), "{error}");
}

/// A take of small pictures that has only these frames, each of a brightness of its own.
fn numbered(fps: f64, frames: impl IntoIterator<Item = Frame>) -> (Take, Vec<Vec<Unit>>) {
    let format = Format { layout: ERP, width: 256, fps, top_rate: None };
    let (take, size) = (format.take(TakeId(1), Codec::H264, false), Size { width: 64, height: 32 });
    let mut encoder = Codec::H264.encoder(size, fps, Codec::H264.max_layers()).unwrap();
    let unit = |(nth, frame): (usize, Frame)| {
        let mut picture = Picture::new(size);
        picture.bytes_mut().fill(128);
        picture.bytes_mut()[..size.area()].fill(32 + 16 * (nth % 12) as u8);
        let (id, coded) = (UnitId { track: Track::BASE, frame }, encoder.encode(&picture, 0, 10.0));
        vec![Unit::seal(take.id, id, None, Time(0), coded.unwrap().bytes.into())]
    };
    let frames = frames.into_iter().enumerate().map(unit).collect();
    (take, frames)
}

/// For how many frames of the file each picture of [`numbered`] is shown, with its brightness.
fn runs(file: &Path) -> Vec<(usize, u8)> {
    let pixels = ffmpeg("-i", file, "-vf scale=2:2 -f rawvideo -pix_fmt yuv420p -");
    let shades: Vec<_> = pixels.chunks(6).map(|pixels| (pixels[0] - 24) / 16).collect();
    shades.chunk_by(|a, b| a == b).map(|run| (run.len(), run[0])).collect()
}

#[test]
fn no_frame_is_dropped_or_doubled_after_a_take_that_ends_between_two_frames() {
    let dir = tempfile::tempdir().unwrap();
    let mp4 = dir.path().join("out.mp4");
    for (slow, count, fast) in [(24.0, 2, 30.0), (20.0, 3, 30.0), (24.0, 6, 30.0), (30.0, 2, 120.5)]
    {
        export(&mp4, &[numbered(slow, 0..count), numbered(fast, 0..700)]);
        let runs = runs(&mp4);
        let expected: Vec<_> = (0..700).map(|nth| (1, (nth % 12) as u8)).collect();
        assert_eq!(runs[count as usize..], expected, "from {slow} to {fast}");
    }
}

#[test]
fn a_frame_after_a_long_gap_keeps_its_place_and_only_a_gap_of_over_an_hour_is_cut() {
    let dir = tempfile::tempdir().unwrap();
    let mp4 = dir.path().join("out.mp4");
    let exported = export(&mp4, &[numbered(10.0, [0, 1, 302, 303, 1_000_304])]);
    assert_eq!(runs(&mp4), [(1, 0), (301, 1), (1, 2), (101, 3), (1, 4)]);
    assert_eq!(exported.cuts, [Cut { at_s: 40.4, removed_s: 99_990.0 }]);
}

/// Exports one take, and returns the frames that were not whole.
fn spoiled(path: &Path, (take, frames): &(Take, Vec<Vec<Unit>>)) -> Vec<usize> {
    let mut export = Export::create(path, std::slice::from_ref(take)).unwrap();
    export.begin(take).unwrap();
    let spoiled = (0..frames.len()).filter(|&nth| !export.push(&frames[nth]).unwrap()).collect();
    export.finish().unwrap();
    spoiled
}

#[test]
fn a_unit_that_cannot_be_decoded_is_named_and_spoils_no_other() {
    let dir = tempfile::tempdir().unwrap();
    let (mp4, mut take) = (dir.path().join("out.mp4"), numbered(10.0, 0..8));
    let unit = |track, frame, bytes: &[u8]| {
        Unit::seal(TakeId(1), UnitId { track, frame }, None, Time(0), bytes.to_vec().into())
    };
    let size = Size { width: 2048, height: 1024 };
    let mut encoder = Codec::H264.encoder(size, 10.0, Codec::H264.max_layers()).unwrap();
    let huge = encoder.encode(&Picture::new(size), 0, 30.0).unwrap().bytes;
    take.1[1] = vec![unit(Track::BASE, 1, b"\0\0\0\x01\x65nonsense")];
    take.1[3] = vec![unit(Track::BASE, 3, &huge)];
    take.1[5].push(unit(Track::SOUND, 5, &[0, 0, 0, 25, 0, 9]));
    // A packet of silence, to be played in nearly three years.
    take.1[6].push(unit(Track::SOUND, 6, &[255, 255, 255, 255, 0, 3, 0xfc, 0xff, 0xfe]));
    assert_eq!(spoiled(&mp4, &take), [1, 3, 5, 6]);
    assert_eq!(runs(&mp4), [(2, 0), (2, 2), (1, 4), (1, 5), (1, 6), (1, 7)]);
}

#[test]
fn mangled_units_of_either_codec_and_of_sound_upset_no_export() {
    let (dir, mut state) = (tempfile::tempdir().unwrap(), 1u64);
    let mut below = |end: usize| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (state >> 33) as usize % end
    };
    for codec in [Codec::H264, Codec::Av1] {
        let format = Format { layout: ERP, width: 256, fps: 50.0, top_rate: None };
        let (take, size) = (format.take(TakeId(1), codec, true), Size { width: 64, height: 32 });
        let mut encoder = codec.encoder(size, 50.0, codec.max_layers()).unwrap();
        let mut picture = Picture::new(size);
        picture.bytes_mut().fill_with(|| below(256) as u8);
        let keyframe = encoder.encode(&picture, 0, 40.0).unwrap().bytes;
        let units = |frame: Frame| {
            let (mut bytes, len) = (keyframe.clone(), 1 + below(60));
            for _ in 0..frame % 4 {
                let reach = if frame % 8 < 4 { 40 } else { bytes.len() };
                bytes[below(reach)] ^= 1 << below(8);
            }
            let mut sound = [&frame.to_be_bytes()[..], &[0, len as u8]].concat();
            sound.extend((0..len).map(|_| below(256) as u8));
            let tracks = [(Track::BASE, bytes), (Track::SOUND, sound)].into_iter();
            let seal = |(track, bytes): (_, Vec<u8>)| {
                Unit::seal(take.id, UnitId { track, frame }, None, Time(0), bytes.into())
            };
            tracks.take(if frame.is_multiple_of(8) { 1 } else { 2 }).map(seal).collect()
        };
        let frames = (0..1000).map(units).collect();
        let spoiled = spoiled(&dir.path().join("out.mp4"), &(take, frames));
        assert!(!spoiled.is_empty() && spoiled.iter().all(|frame| frame % 8 != 0));
    }
}

#[test]
fn a_file_goes_on_from_its_end_when_it_is_played_in_a_loop() {
    let dir = tempfile::tempdir().unwrap();
    let options = ["-stream_loop", "2"].map(String::from);
    let mut input =
        Input::open(&footage(dir.path(), "25"), &options, None, Duration::from_secs(8)).unwrap();
    let steps = std::iter::repeat_with(|| input.advance().unwrap());
    let steps = steps.take_while(|step| !matches!(step, Advance::Ended));
    assert!(steps.filter(|step| matches!(step, Advance::Frame)).count() >= 145);
}

#[test]
fn a_grid_that_does_not_divide_the_source_is_cut_from_its_own_pixels_and_joins_again() {
    let dir = tempfile::tempdir().unwrap();
    let (name, mp4) = (footage(dir.path(), "25"), dir.path().join("out.mp4"));
    let format = Format::new("5,7,5".parse().unwrap(), SIZE.width, 25.0);
    let mut input = Input::open(&name, &[], None, Duration::from_secs(120)).unwrap();
    input.prepare(&format);
    while !matches!(input.advance().unwrap(), Advance::Frame) {}
    let (mut joined, mut area) = (Picture::new(SIZE), 0);
    for tile in format.layout.tiles() {
        let mut picture = Picture::new(format.tile(tile));
        input.paint(tile, &mut picture);
        let [left, top, ..] = format.layout.rect(tile);
        let corner = [left * SIZE.width as f64, top * SIZE.height as f64];
        joined.paste(&picture, corner.map(|at| at.round() as usize));
        area += picture.size().area();
    }
    assert_eq!(area, SIZE.area());
    assert_eq!(joined.mse(&pictures(name.as_ref())[0]), 0.0);

    let exported = export(&mp4, &[encode(&name, format.layout, SIZE.width)]);
    assert_eq!((exported.size, exported.missing), (SIZE, 0));
    assert_eq!(matches(&name, &mp4), (0..50).collect::<Vec<_>>());
}
