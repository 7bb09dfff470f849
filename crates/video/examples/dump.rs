//! Writes the built-in scene's units to standard output, for work on a viewer without a relay.
//!
//! `cargo run -p panorelay-video --example dump -- FRAMES WIDTH erp|eac plain|stamped > FILE`
//!
//! The output is pieces, each after its length as four bytes in network order: the take as JSON,
//! then each unit's header as JSON followed by its bytes.

use std::io::{self, Write};

use panorelay_core::quantity::Time;
use panorelay_core::sphere::{Layout, Projection};
use panorelay_core::unit::TakeId;
use panorelay_video::{Encoder, Format, Scene, Source};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [frames, width, projection, stamp] = &args[..] else {
        return Err("usage: dump FRAMES WIDTH erp|eac plain|stamped".into());
    };
    let layout = match projection.as_str() {
        "eac" => Layout { projection: Projection::Eac, columns: 6, rows: 4 },
        _ => Layout { projection: Projection::Erp, columns: 8, rows: 4 },
    };
    let format = Format { layout, width: width.parse()?, fps: 30.0, top_rate: None };
    let mut scene = Scene::new(format.fps);
    let mut encoder = Encoder::new(TakeId(1), &format, &mut scene, stamp == "stamped")?;
    let mut out = io::BufWriter::new(io::stdout());
    let mut write = |piece: &[u8]| {
        out.write_all(&(piece.len() as u32).to_be_bytes()).and_then(|()| out.write_all(piece))
    };
    write(&serde_json::to_vec(encoder.take())?)?;
    for frame in 0..frames.parse::<u32>()? {
        scene.advance()?;
        let captured = Time(0) + encoder.take().frame_span() * f64::from(frame);
        for unit in encoder.encode(&scene, captured, 32)? {
            write(&serde_json::to_vec(&unit.header)?)?;
            write(&unit.bytes)?;
        }
    }
    Ok(out.flush()?)
}
