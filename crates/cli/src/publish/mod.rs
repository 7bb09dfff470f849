//! `panorelay publish`: a camera.

mod args;
mod pictures;
mod synthetic;

use std::process::ExitCode;

use panorelay_proto::units::Rate;

pub use self::args::Args;
use crate::failure::{Outcome, bad_input};

pub fn run(args: Args) -> Outcome {
    let sane_fps = args.fps.is_none_or(|fps| (0.1..=480.0).contains(&fps));
    if !args.layout().is_valid() || !sane_fps || args.top_mbps > Some(Rate::mbps(2000.0)) {
        return Err(bad_input(
            "a take has 1 to 256 tiles (on a cube, all equal), 0.1 to 480 frames/s and up to 2,000 Mbit/s",
        ));
    }
    match (&args.input, &args.pre_encoded, args.synthetic) {
        (Some(name), ..) => pictures::input(&args, name)?,
        (_, Some(path), _) => pictures::pre_encoded(&args, path)?,
        (.., Some(motion)) => synthetic::publish(&args, motion)?,
        _ => pictures::scene(&args)?,
    }
    Ok(ExitCode::SUCCESS)
}
