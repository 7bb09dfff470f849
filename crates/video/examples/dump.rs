//! Writes the built-in scene's units to standard output, for work on a viewer without a relay.
//!
//! `cargo run -p panorelay-video --example dump -- FRAMES WIDTH erp|eac plain|stamped > FILE`
//!
//! The output is in the format of a reel.

use panorelay_core::sphere::{Layout, Projection};
use panorelay_video::{Format, Reel};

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
    let reel = Reel::shoot(&format, frames.parse()?, stamp == "stamped", || {})?;
    Ok(reel.write(std::io::stdout())?)
}
