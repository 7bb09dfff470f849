//! Measures the encoder: its CPU time, and each level's bitrate, error, pixels and keyframe interval.
//!
//! `cargo run --release -p panorelay-media --example cost -- scene|FILE WIDTH CODEC FRAMES [encoder.NAME=VALUE]...`
//!
//! The first half of the frames lets the rates settle, and is left out of all but the CPU time.

use std::f64::consts::PI;
use std::time::{Duration, Instant};

use cpu_time::ProcessTime;
use panorelay_media::{Advance, Format, Input, Scene, Settings, Source, SphereEncoder, params};
use panorelay_proto::catalog::Catalog;
use panorelay_proto::sphere::Layout;
use panorelay_proto::unit::{Header, Level, TakeId, Track};
use panorelay_proto::units::Time;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [name, width, codec, frames, overrides @ ..] = &args[..] else {
        return Err("usage: cost scene|FILE WIDTH CODEC FRAMES [encoder.NAME=VALUE]...".into());
    };
    panorelay_proto::params::apply(&[params::POLICY], overrides)?;
    let mut source: Box<dyn Source> = match name.as_str() {
        "scene" => Box::new(Scene::new(30.0)),
        _ => Box::new(Input::open(name, &[], None, Duration::from_secs(30))?),
    };
    let (layout, fps, frames) = (Layout::DEFAULT, source.fps(), frames.parse::<u32>()?);
    let format = Format { layout, width: width.parse()?, fps, top_rate: None };
    let settings = Settings { codec: codec.parse()?, ..Settings::default() };
    let mut encoder = SphereEncoder::new(TakeId(1), &format, &mut *source, settings)?;
    let (mut headers, mut cpu, mut wall) = (Vec::new(), Duration::ZERO, Duration::ZERO);
    let mut catalogs = Vec::new();
    for frame in 0..frames {
        if source.advance()? != Advance::Frame {
            return Err("the input is too short".into());
        }
        let began = (ProcessTime::now(), Instant::now());
        let units = encoder.encode(&*source, Time(0))?;
        (cpu, wall) = (cpu + began.0.elapsed(), wall + began.1.elapsed());
        if frame >= frames / 2 {
            catalogs.push(encoder.catalog().clone());
            headers.extend(units.iter().map(|unit| unit.header));
        }
    }
    let [cpu, wall] = [cpu, wall].map(|time| (time / frames).as_secs_f64());
    println!("{:.1} cores, painting included; {:.1} ms for a frame alone", cpu * fps, wall * 1e3);
    for level in [None, Some(Level::Low), Some(Level::Middle), Some(Level::Top)] {
        let psnr = psnr(&catalogs, level);
        let track = |tile| level.map_or(Track::BASE, |level| Track::of(tile, level));
        let mut tracks: Vec<_> = layout.tiles().map(track).collect();
        tracks.dedup();
        print!("{}: {psnr:.2} dB, ", level.map_or("Base".into(), |level| format!("{level:?}")));
        describe(&tracks, &headers, encoder.catalog(), f64::from(frames - frames / 2) / fps);
    }
    Ok(())
}

/// A level's PSNR by the catalogs, with each tile weighted by its solid angle.
fn psnr(catalogs: &[Catalog], level: Option<Level>) -> f64 {
    let mut mse = 0.0;
    for tile in Layout::DEFAULT.tiles() {
        let [left, top, right, bottom] = Layout::DEFAULT.rect(tile);
        let weight = (right - left) * ((top * PI).cos() - (bottom * PI).cos()) / 2.0;
        let errors = catalogs.iter().filter_map(|catalog| catalog.mse(tile, level));
        mse += weight * f64::from(errors.sum::<f32>()) / catalogs.len() as f64;
    }
    10.0 * (255.0 * 255.0 / mse).log10()
}

/// Prints what some tracks came to over so many seconds.
fn describe(tracks: &[Track], headers: &[Header], catalog: &Catalog, seconds: f64) {
    let units: Vec<_> = headers.iter().filter(|unit| tracks.contains(&unit.track)).collect();
    let mbps = units.iter().map(|unit| f64::from(unit.size)).sum::<f64>() * 8e-6 / seconds;
    let keyframes = units.iter().filter(|unit| unit.parent.is_none()).count();
    let (mut declared, mut sizes) = (0.0, String::new());
    for info in tracks.iter().map(|&track| catalog.track(track)) {
        let [width, height] = info.size.unwrap_or_default();
        declared += info.bitrate.as_mbps();
        sizes += &format!(" {width}x{height}");
    }
    println!(
        "{mbps:.3} Mbit/s (catalog {declared:.3}), a keyframe in {} units;{sizes}",
        units.len() / keyframes.max(1),
    );
}
