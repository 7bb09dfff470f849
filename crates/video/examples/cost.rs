//! Measures the encoder: its CPU time, its units' sizes by kind, and the top level's quality.
//!
//! `cargo run --release -p panorelay-video --example cost -- scene|FILE WIDTH GRID MBPS SPACING FRAMES`
//!
//! The first half of the frames lets the rates settle, and is left out of the sizes and the PSNR.

use std::time::Duration;

use cpu_time::ProcessTime;
use panorelay_core::quantity::{Rate, Time};
use panorelay_core::sphere::{Layout, Projection};
use panorelay_core::take::Take;
use panorelay_core::unit::{Header, Level, TakeId, Track};
use panorelay_video::{Advance, Decoder, Encoder, Format, Input, Picture, Scene, Source};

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
    let layout =
        Layout { projection: Projection::Erp, columns: columns.parse()?, rows: rows.parse()? };
    let (top_rate, frames) = (Some(Rate::mbps(mbps.parse()?)), frames.parse::<u32>()?);
    let format = Format { layout, width: width.parse()?, fps: source.fps(), top_rate };
    let mut encoder = Encoder::new(TakeId(1), &format, &mut *source, false)?;
    let mut decoders = layout.tiles().map(|_| Decoder::new()).collect::<Result<Vec<_>, _>>()?;
    let (mut original, mut headers) = (Picture::new(format.tile()), Vec::new());
    let (mut cpu, mut noise) = (Duration::ZERO, Vec::new());
    for frame in 0..frames {
        if source.advance()? != Advance::Frame {
            return Err("the input is too short".into());
        }
        let began = ProcessTime::now();
        let units = encoder.encode(&*source, Time(0), spacing.parse()?)?;
        cpu += began.elapsed();
        for (tile, decoder) in layout.tiles().zip(&mut decoders) {
            let unit = units.iter().find(|unit| unit.header.track == Track::of(tile, Level::Top));
            let decoded = decoder.decode(&unit.ok_or("a tile is missing")?.bytes)?;
            if frame >= frames / 2 {
                source.paint(tile, &mut original);
                noise.push(10f64.powf(-decoded.psnr(&original) / 10.0));
            }
        }
        headers.extend(units.iter().map(|unit| unit.header).filter(|_| frame >= frames / 2));
    }
    println!("cores {:.1}", cpu.as_secs_f64() / f64::from(frames) * format.fps);
    println!("psnr {:.2}", -10.0 * mean(noise).log10());
    print_sizes(encoder.take(), &headers);
    Ok(())
}

/// For each level: its rate, and each kind of unit's mean size over that of all its units.
fn print_sizes(take: &Take, headers: &[Header]) {
    for level in [None, Some(Level::Low), Some(Level::Middle), Some(Level::Top)] {
        let of_level =
            |it: &&Header| it.track != Track::SOUND && it.track.tile().map(|it| it.1) == level;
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

fn mean(values: impl IntoIterator<Item = f64>) -> f64 {
    let (sum, count) =
        values.into_iter().fold((0.0, 0.0), |(sum, n), value| (sum + value, n + 1.0));
    sum / count
}
