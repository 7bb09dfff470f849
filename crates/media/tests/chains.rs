//! What the relays rely on: each unit names its true parent, so a chain alone decodes exactly; chains
//! are bounded; and bitrates are as the catalog and the budget say.

use std::ops::Range;

use panorelay_media::sound::Sample;
use panorelay_media::{
    Advance, Codec, Decoder, Error, Format, Picture, PreEncodedLoop, Scene, Settings, Size, Source,
    SphereEncoder, stamp,
};
use panorelay_proto::sphere::{Layout, Projection, Tile};
use panorelay_proto::unit::{Frame, Level, TakeId, Track, Unit};
use panorelay_proto::units::{Rate, Time, TimeDelta};

const CODECS: [Codec; 2] = [Codec::H264, Codec::Av1];

/// The scene, with a camera that can stand still.
struct Walker {
    scene: Scene,
    is_walking: bool,
    bitrate: Option<Rate>,
}

impl Source for Walker {
    fn fps(&self) -> f64 {
        self.scene.fps()
    }

    fn has_sound(&self) -> bool {
        false
    }

    fn bitrate(&self) -> Option<Rate> {
        self.bitrate
    }

    fn prepare(&mut self, format: &Format) {
        self.scene.prepare(format);
    }

    fn advance(&mut self) -> Result<Advance, Error> {
        if self.is_walking { self.scene.advance() } else { Ok(Advance::Frame) }
    }

    fn paint(&self, tile: Tile, picture: &mut Picture) {
        self.scene.paint(tile, picture);
    }

    fn sound(&self) -> &[Sample] {
        &[]
    }
}

/// An encoder, and every frame that it has made.
struct Run {
    walker: Walker,
    encoder: SphereEncoder,
    frames: Vec<Vec<Unit>>,
}

impl Run {
    fn new(format: &Format, settings: Settings) -> Self {
        let mut walker = Walker { scene: Scene::new(format.fps), is_walking: true, bitrate: None };
        let encoder = SphereEncoder::new(TakeId(1), format, &mut walker, settings).unwrap();
        Self { walker, encoder, frames: Vec::new() }
    }

    fn go(&mut self, is_walking: bool, frames: usize) -> &mut Self {
        self.walker.is_walking = is_walking;
        for _ in 0..frames {
            self.walker.advance().unwrap();
            self.frames.push(self.encoder.encode(&self.walker, Time(0)).unwrap());
        }
        self
    }

    fn track(&self, track: Track) -> Vec<&Unit> {
        self.frames.iter().flatten().filter(|unit| unit.header.track == track).collect()
    }

    fn rate(&self, frames: Range<usize>, counts: impl Fn(Track) -> bool) -> Rate {
        let span = TimeDelta::secs(frames.len() as f64 / 30.0);
        let units = self.frames[frames].iter().flatten().filter(|unit| counts(unit.header.track));
        Rate::of(units.map(|unit| unit.bytes.len()).sum(), span)
    }
}

fn format(grid: &str, width: usize) -> Format {
    Format { layout: grid.parse().unwrap(), width, fps: 30.0, top_rate: None }
}

fn is_at(level: Level) -> impl Fn(Track) -> bool {
    move |track| track.tile().is_some_and(|(_, its)| its == level)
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

fn watch(codec: Codec, units: &[&Unit]) -> Vec<Picture> {
    decode(&mut Decoder::new(codec).unwrap(), units)
}

#[test]
fn a_track_entered_by_chain_at_any_frame_shows_the_same_pixels_as_one_watched_throughout() {
    for codec in CODECS {
        // A generous rate, so that no two moving frames are alike and a wrong parent would show.
        let format = Format { top_rate: Some(Rate::mbps(3.0)), ..format("4x2", 480) };
        let mut run = Run::new(&format, Settings { codec, ..Settings::default() });
        // Standing still brings refresh frames and the base's deepest hierarchy, in which the walk then goes on.
        run.go(false, 70).go(true, 90);
        let tracks = Level::ALL.map(|level| Track::of(Tile(level as u8 + 1), level));
        let mut farthest = 0;
        for name in tracks.into_iter().chain([Track::BASE]) {
            let units = run.track(name);
            let watched = watch(codec, &units);
            let changes = watched[70..].windows(2).filter(|pair| pair[0] != pair[1]).count();
            assert!(changes > 60, "the scene moves: {changes}");
            let distance = |unit: &&Unit| Some(unit.header.frame - unit.header.parent?);
            farthest = units[70..].iter().filter_map(distance).fold(farthest, Frame::max);
            for frame in 0..units.len() - 5 {
                let (mut decoder, mut held) = (Decoder::new(codec).unwrap(), Vec::new());
                // Enter, then go on watching: each later frame needs only what is not yet held.
                for (frame, watched) in watched.iter().enumerate().skip(frame).take(5) {
                    let mut lacking = chain(&units, frame);
                    lacking.retain(|unit| !held.contains(&unit.header.frame));
                    held.extend(lacking.iter().map(|unit| unit.header.frame));
                    let shown = decode(&mut decoder, &lacking).pop().unwrap();
                    assert_eq!(shown, *watched, "{codec} {name:?} at frame {frame}");
                }
            }
        }
        assert!(farthest >= 16, "{codec}: {farthest}");
    }
}

#[test]
fn keyframes_sizes_and_quality_follow_a_camera_that_walks_stops_and_walks_on() {
    let mut run = Run::new(&format("6,12,6", 768), Settings::default());
    let mut errors = Vec::new();
    for (is_walking, frames) in [(true, 200), (false, 500), (true, 200)] {
        run.go(is_walking, frames);
        errors.push(run.encoder.catalog().mse(Tile(9), Some(Level::Low)).unwrap());
    }
    assert!(errors[1] < errors[0].min(errors[2]) / 4.0, "{errors:?}");

    let is_tile_keyframe = |unit: &&Unit| unit.header.parent.is_none() && unit.header.track.0 > 1;
    let keyframes = |frames: &[Vec<Unit>]| frames.iter().flatten().filter(is_tile_keyframe).count();
    let [walking, still] = [100..200, 600..700].map(|frames| keyframes(&run.frames[frames]));
    assert!(3 * still < 2 * walking, "{still} keyframes against {walking}");
    assert!(run.frames[1..].chunks(1).all(|frame| keyframes(frame) <= 9), "they are staggered");
    let busiest = run.frames[572..700].windows(32).map(keyframes).max().unwrap();
    assert!(2 * busiest < keyframes(&run.frames[572..700]), "{busiest} in a second while still");

    let take = run.encoder.take().clone();
    let starting = run.rate(700..730, |_| true) / take.full_rate();
    assert!(starting < 3.0, "{starting} times the bitrate in the second in which it walks on");
    for units in take.tracks().map(|name| run.track(name)) {
        let reach = |frame: usize| frame as Frame - chain(&units, frame)[0].header.frame;
        assert!((0..900).all(|frame| reach(frame) < take.chain_frames()));
        assert!((800..900).all(|frame| reach(frame) < 128));
    }
    let base = run.track(Track::BASE);
    let seconds = |units: &[&Unit]| {
        units.iter().map(|unit| unit.bytes.len() as f64 * 8.0 / take.base_rate.0 as f64).sum()
    };
    let largest: f64 = base.chunks(1).map(seconds).fold(0.0, f64::max);
    let longest: f64 = (0..900).map(|frame| seconds(&chain(&base, frame))).fold(0.0, f64::max);
    assert!(largest < 1.0 && longest < 3.0, "the base's unit {largest} s, its chain {longest} s");
}

#[test]
fn chains_of_still_footage_reach_as_far_as_the_take_declares_and_no_farther() {
    for (codec, declared) in CODECS.map(|codec| (codec, 512)) {
        let mut run = Run::new(&format("2x1", 256), Settings { codec, ..Settings::default() });
        let take = run.go(false, 1100).encoder.take().clone();
        let farthest = |name| {
            let units = run.track(name);
            (0..1100).map(|frame| frame as Frame - chain(&units, frame)[0].header.frame).max()
        };
        assert_eq!(take.chain_frames(), declared);
        assert_eq!(take.tracks().filter_map(farthest).max(), Some(declared - 1), "{codec}");
        assert!(farthest(Track::BASE) < Some(128), "{codec}");
        let tile = run.track(Track::of(Tile(0), Level::Top));
        assert!((0..1100).all(|frame| chain(&tile, frame).len() <= 11), "{codec}");
    }
}

#[test]
fn a_lasting_change_of_a_still_picture_soon_brings_a_new_keyframe() {
    let mut run = Run::new(&format("2x1", 512), Settings::default());
    let name = Track::of(Tile(1), Level::Top);
    let root = |run: &Run| chain(&run.track(name), run.frames.len() - 1)[0].header.frame;
    let before = root(run.go(false, 130));
    assert_eq!(root(run.go(false, 100)), before);
    // So small a step of the walk leaves most of the picture in place.
    assert!(root(run.go(true, 2).go(false, 200)) > 230);
}

#[test]
fn every_track_of_any_layout_has_its_stamp() {
    let cube = Layout::grid(Projection::Eac, 6, 4);
    for layout in [format("5x3", 0).layout, cube, format("1x1", 0).layout, Layout::DEFAULT] {
        let format = Format { layout, top_rate: Some(Rate::mbps(8.0)), ..format("1x1", 1000) };
        let mut run = Run::new(&format, Settings { stamped: true, ..Settings::default() });
        let take = run.go(true, 6).encoder.take();
        assert!(take.is_valid());
        for (name, (_, level)) in take.tracks().filter_map(|name| Some((name, name.tile()?))) {
            for (frame, picture) in watch(Codec::H264, &run.track(name)).iter().enumerate() {
                assert_eq!(stamp::read(picture), (frame as Frame, Some(level)));
            }
        }
    }
}

#[test]
fn each_level_settles_at_its_bitrate_and_the_catalog_tells_the_truth() {
    for codec in CODECS {
        let format = Format { top_rate: Some(Rate::mbps(2.0)), ..format("4x2", 768) };
        let mut run = Run::new(&format, Settings { codec, ..Settings::default() });
        let take = run.go(true, 128).encoder.take().clone();
        let catalogs: Vec<_> = (0..8).map(|_| run.go(true, 16).encoder.catalog().clone()).collect();
        let catalog = run.encoder.catalog();
        assert!(catalog.is_valid_for(&take));
        for level in Level::ALL {
            let rate = run.rate(128..256, is_at(level));
            let entries = catalogs.iter().flat_map(|catalog| catalog.level(level));
            let declared: Rate = entries.map(|info| info.bitrate * 0.125).sum();
            for share in [rate / take.level_rates[level.index()], rate / declared] {
                assert!((0.8..1.2).contains(&share), "{codec} {level:?}: {rate:?}, {declared:?}");
            }
        }
        let mut source = Picture::new(format.tile(Tile(5)));
        run.walker.paint(Tile(5), &mut source);
        let mut before = f32::MAX;
        for level in [None, Some(Level::Low), Some(Level::Middle), Some(Level::Top)] {
            let track = level.map_or(Track::BASE, |level| Track::of(Tile(5), level));
            let last = watch(codec, &run.track(track)).pop().unwrap();
            let size = catalog.track(track).size.unwrap();
            assert_eq!(last.size(), size.into());
            let [left, top, right, bottom] =
                if level.is_some() { [0.0, 0.0, 1.0, 1.0] } else { take.layout.rect(Tile(5)) };
            let mut drawn = Picture::new(source.size());
            drawn.cut_from(&last, [left, top], [right, bottom]);
            let (real, declared) =
                (drawn.mse(&source) as f32, catalog.mse(Tile(5), level).unwrap());
            assert!(
                (0.6..1.6).contains(&(real / declared)),
                "{codec} {level:?}: {real} {declared}"
            );
            assert!(declared < before);
            before = declared;
        }
    }
}

#[test]
fn the_top_level_follows_a_thin_camera_within_a_limit_unless_its_bitrate_was_chosen() {
    let usual = format("4x2", 768).take(TakeId(1), Codec::H264, false).level_rates[2];
    let shares = |top_rate, camera_share: f64| {
        let mut run = Run::new(&Format { top_rate, ..format("4x2", 768) }, Settings::default());
        run.walker.bitrate = Some(usual * camera_share);
        run.go(true, 256);
        [Level::Low, Level::Top].map(|level| run.rate(96..256, is_at(level)) / usual)
    };
    let [rich, thin, thinnest] = [2.0, 0.55, 0.1].map(|share| shares(None, share));
    assert!(rich[1] > 0.9 && (1.3..1.5).contains(&(thin[1] / 0.55)), "{rich:?}, {thin:?}");
    assert!((0.6..0.75).contains(&thinnest[1]), "{thinnest:?}");
    assert!((thin[0] / rich[0] - 1.0).abs() < 0.01, "thin links lose nothing");
    assert_eq!(shares(Some(usual), 0.1), rich);
}

#[test]
fn a_budget_lowers_and_raises_bitrates_and_sizes_within_the_take() {
    let mut run = Run::new(&format("4x2", 1536), Settings::default());
    let (full, low) = (run.encoder.take().full_rate(), Track::of(Tile(1), Level::Low));
    let mut pixels = Vec::new();
    for (nth, share) in [1.0, 0.03, 0.25, 1.0].into_iter().enumerate() {
        run.encoder.set_budget(full * share, |track| track != Track::of(Tile(0), Level::Middle));
        run.go(true, 90);
        let used = run.rate(90 * nth + 15..90 * nth + 90, |_| true) / (full * share);
        assert!((0.6..1.15).contains(&used), "{used} of a budget of {share}");
        assert_eq!(run.frames[90 * nth + 89].len(), [24, 9, 16, 24][nth]);
        let sizes = run.encoder.catalog().level(Level::Low).filter_map(|info| info.size);
        pixels.push(sizes.map(|size| Size::from(size).area()).sum::<usize>());
    }
    assert!(pixels[1] < pixels[0].min(pixels[3]), "{pixels:?}");
    assert_eq!([Track::BASE, low].map(|name| watch(Codec::H264, &run.track(name)).len()), [360; 2]);
    let top = run.track(Track::of(Tile(1), Level::Top));
    assert!(top[90].header.frame >= 270 && top[90].header.parent.is_none(), "it resumes cleanly");
}

#[test]
fn a_pre_encoded_loop_has_no_seam_and_is_not_loaded_if_damaged_or_of_another_format() {
    let format = Format { fps: 2.0, top_rate: Some(Rate::mbps(0.5)), ..format("4x2", 384) };
    let file = tempfile::NamedTempFile::new().unwrap();
    PreEncodedLoop::encode(&format, || {}).unwrap().write(&file).unwrap();
    let stored = PreEncodedLoop::load(file.path(), &format).unwrap();
    let replayed: Vec<_> = (0..250).map(|frame| stored.replay(TakeId(9), frame, Time(0))).collect();
    let mut scene = Scene::new(format.fps);
    let settings = Settings { keyframe_interval: Some(32), ..Settings::default() };
    let mut encoder = SphereEncoder::new(TakeId(1), &format, &mut scene, settings).unwrap();
    let frame = |_| scene.advance().and_then(|_| encoder.encode(&scene, Time(0))).unwrap();
    let live: Vec<_> = (0..250).map(frame).collect();
    for name in format.layout.tiles().map(|tile| Track::of(tile, Level::Top)) {
        let [replayed, live] = [&replayed, &live].map(|frames| {
            watch(Codec::H264, &frames.iter().map(|units| &units[name.index()]).collect::<Vec<_>>())
        });
        let alike = |(a, b): (&Picture, Picture)| {
            let mut scaled = Picture::new(b.size());
            scaled.scale_from(a);
            scaled.psnr(&b) > 24.0
        };
        assert!(replayed.iter().zip(live).all(alike));
    }
    let first_packet = |units: &Vec<Unit>| units[Track::SOUND.index()].bytes.slice(..4);
    assert!(replayed.iter().map(first_packet).eq(live.iter().map(first_packet)));

    assert!(PreEncodedLoop::load(file.path(), &Format { width: 768, ..format }).is_none());
    file.as_file().set_len(file.as_file().metadata().unwrap().len() - 1).unwrap();
    assert!(PreEncodedLoop::load(file.path(), &format).is_none());
}
