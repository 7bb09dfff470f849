//! Measures the encoder: its CPU time, its units' sizes by kind, and the top level's quality.
//!
//! `cargo run --release -p panorelay-media --example cost -- scene|FILE WIDTH GRID MBPS SPACING FRAMES`
//!
//! The first half of the frames lets the rates settle, and is left out of the sizes and the PSNR.

use std::time::{Duration, Instant};

use cpu_time::ProcessTime;
use panorelay_media::{Advance, Decoder, Encoder, Error, Format, Input, Picture, Scene, Source};
use panorelay_proto::quantity::{Rate, Time};
use panorelay_proto::sphere::{Layout, Projection, Tile};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Header, Level, TakeId, Track};
use rayon::prelude::*;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [name, width, grid, mbps, spacing, frames] = &args[..] else {
        return Err("usage: cost scene|FILE WIDTH GRID MBPS SPACING FRAMES".into());
    };
    let mut source: Box<dyn Source> = match name.as_str() {
        "scene" => Box::new(Scene::new(30.0)),
        _ => Box::new(Input::open(name, &[], None, Duration::from_secs(30))?),
    };
    let (columns, rows) = grid.split_once('x').ok_or("a grid is like 8x4")?;
    let layout = Layout::grid(Projection::Erp, columns.parse()?, rows.parse()?);
    let (top_rate, frames) = (Some(Rate::mbps(mbps.parse()?)), frames.parse::<u32>()?);
    let format = Format { layout, width: width.parse()?, fps: source.fps(), top_rate };
    let mut encoder = Encoder::new(TakeId(1), &format, &mut *source, false)?;
    let mut decoders = layout.tiles().map(|_| Decoder::new()).collect::<Result<Vec<_>, _>>()?;
    let mut originals =
        layout.tiles().map(|tile| Picture::new(format.tile(tile))).collect::<Vec<_>>();
    let (mut headers, mut noise) = (Vec::new(), Vec::new());
    let [mut cpu, mut wall, mut painting] = [Duration::ZERO; 3];
    for frame in 0..frames {
        if source.advance()? != Advance::Frame {
            return Err("the input is too short".into());
        }
        let began = (ProcessTime::now(), Instant::now());
        let units = encoder.encode(&*source, Time(0), spacing.parse::<u32>()?)?;
        (cpu, wall) = (cpu + began.0.elapsed(), wall + began.1.elapsed());

        let (began, tiles) = (ProcessTime::now(), originals.par_iter_mut().enumerate());
        tiles.for_each(|(tile, original)| source.paint(Tile(tile as u8), original));
        painting += began.elapsed();
        let tops: Vec<_> =
            units.iter().filter(|it| level_of(&it.header) == Some(Level::Top)).collect();
        let tiles = (tops, &mut decoders, &originals).into_par_iter();
        let scores =
            tiles.map(|(unit, decoder, original)| Ok(decoder.decode(&unit.bytes)?.psnr(original)));
        let scores: Vec<f64> = scores.collect::<Result<_, Error>>()?;
        if frame >= frames / 2 {
            noise.extend(scores.iter().map(|psnr| 10f64.powf(-psnr / 10.0)));
            headers.extend(units.iter().map(|unit| unit.header));
        }
    }
    let [cpu, wall, painting] = [cpu, wall, painting].map(|time| (time / frames).as_secs_f64());
    println!("cores {:.1}, of which the source {:.1}", cpu * format.fps, painting * format.fps);
    println!("{:.1} ms a frame, psnr {:.2}", wall * 1000.0, -10.0 * mean(noise).log10());
    print_sizes(encoder.take(), &headers);
    Ok(())
}

/// For each level: its rate, and each kind of unit's mean size over that of all its units.
fn print_sizes(take: &Take, headers: &[Header]) {
    for level in [None, Some(Level::Low), Some(Level::Middle), Some(Level::Top)] {
        let of_level = |it: &&Header| it.track != Track::SOUND && level_of(it) == level;
        let units = || headers.iter().filter(of_level);
        let all = mean(units().map(|unit| unit.size.into()));
        let [key, layer0, layer1, layer2] = [None, Some(4), Some(2), Some(1)].map(|reach| {
            let kind =
                units().filter(|unit| unit.parent.map(|parent| unit.frame - parent) == reach);
            mean(kind.map(|unit| unit.size.into())) / all
        });
        let tracks = level.map_or(1, |_| take.layout.tile_count()) as f64;
        let nominal = level.map_or(take.base_rate, |level| take.level_rates[level.index()]);
        println!(
            "{} {:.3} of {:.3} Mbit/s: key {key:.2}, layers {layer0:.2} {layer1:.2} {layer2:.2}",
            level.map_or("Base".into(), |level| format!("{level:?}")),
            all * tracks * take.fps * 8e-6,
            nominal.as_mbps(),
        );
    }
}

fn level_of(header: &Header) -> Option<Level> {
    header.track.tile().map(|(_, level)| level)
}

fn mean(values: impl IntoIterator<Item = f64>) -> f64 {
    let (sum, count) =
        values.into_iter().fold((0.0, 0.0), |(sum, n), value| (sum + value, n + 1.0));
    sum / count
}
