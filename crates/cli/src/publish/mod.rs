//! `panorelay publish`: a camera.

mod publisher;

use std::process::ExitCode;
use std::time::SystemTime;

use panorelay_core::call::CallName;
use panorelay_core::quantity::{Rate, Span};
use panorelay_core::sphere::{Layout, Projection};
use panorelay_core::unit::TakeId;
use panorelay_lab::source::{Footage, Motion, Payload, Source, Structure};
use panorelay_node::clock;
use publisher::Publisher;

use crate::failure::{Outcome, bad_input};
use crate::options::{self, Cluster};

/// Be the camera of a call
#[derive(clap::Args)]
pub struct Args {
    /// The call's name
    #[arg(long)]
    call: CallName,
    /// Have the cluster record it
    #[arg(long)]
    record: bool,
    /// Stop after so long [default: at Ctrl-C]
    #[arg(long, value_name = "SECONDS", value_parser = options::seconds)]
    duration_s: Option<Span>,
    /// How the sphere is flattened: erp (equirectangular) or eac (a cube's faces, 3 by 2)
    #[arg(long, default_value = "erp", value_parser = options::word::<Projection>)]
    projection: Projection,
    /// Tiles across and down
    #[arg(long, default_value = "8x4", value_parser = options::pair::<u16>)]
    grid: [u16; 2],
    /// Frames a second
    #[arg(long, default_value_t = 30.0)]
    fps: f64,
    /// The whole sphere's rate at the top level
    #[arg(long, value_name = "MBPS", default_value = "60", value_parser = options::mbps)]
    top_mbps: Rate,
    /// How much the synthetic footage moves: still, walk or busy
    #[arg(long, default_value = "walk", value_parser = options::word::<Motion>)]
    motion: Motion,
    #[command(flatten)]
    cluster: Cluster,
}

impl Args {
    fn layout(&self) -> Layout {
        Layout { projection: self.projection, columns: self.grid[0], rows: self.grid[1] }
    }
}

pub fn run(args: Args) -> Outcome {
    let footage = Footage {
        layout: args.layout(),
        fps: args.fps,
        top_rate: args.top_mbps,
        motion: args.motion,
    };
    let id = new_take_id();
    if !footage.take(id).is_valid() {
        return Err(bad_input(
            "a take has 1 to 256 tiles, 0.1 to 480 frames/s and up to 2,000 Mbit/s",
        ));
    }
    let mut source = Source::new(id, footage, Structure::default(), Payload::Random, id.0);
    let mut publisher = Publisher::start(&args, source.take().clone())?;
    let started = clock::now();
    loop {
        let captured = started + Span::secs(f64::from(source.next_frame()) / args.fps);
        if !publisher.wait_until(captured)? {
            break;
        }
        publisher.keyframes_wanted().for_each(|track| source.request_keyframe(track));
        publisher.push(source.capture(captured))?;
    }
    publisher.finish()?;
    Ok(ExitCode::SUCCESS)
}

/// Milliseconds since 1970, so that a camera that restarts begins a later take.
fn new_take_id() -> TakeId {
    TakeId(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
}
