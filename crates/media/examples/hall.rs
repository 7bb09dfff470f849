//! Writes the built-in scene as raw `yuv420p` at 30 frames/s, of which `scripts/tiler_cpu.py` makes a
//! camera's stream.
//!
//! `cargo run -p panorelay-media --example hall -- WIDTH FRAMES`

use std::io::Write;

use panorelay_media::{Format, Picture, Scene, Source};
use panorelay_proto::sphere::{Layout, Projection, Tile};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let numbers: Vec<usize> =
        std::env::args().skip(1).map(|it| it.parse()).collect::<Result<_, _>>()?;
    let [width, frames] = numbers[..] else { return Err("usage: hall WIDTH FRAMES".into()) };
    let layout = Layout::grid(Projection::Erp, 1, 1);
    let format = Format { layout, width, fps: 30.0, top_rate: None };
    let (mut scene, mut picture) = (Scene::new(format.fps), Picture::new(format.size()));
    scene.prepare(&format);
    for _ in 0..frames {
        scene.advance()?;
        scene.paint(Tile(0), &mut picture);
        std::io::stdout().write_all(picture.bytes())?;
    }
    Ok(())
}
