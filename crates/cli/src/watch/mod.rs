//! `panorelay watch`: a viewer without a screen, which prints what it sees.

mod display;
mod sight;

use std::process::ExitCode;
use std::sync::mpsc;

use anyhow::ensure;
use display::Display;
use panorelay_client::viewer;
use panorelay_client::viewer::Viewer;
use panorelay_lab::head::Head;
use panorelay_lab::scenario::{self, Model};
use panorelay_node::clock;
use panorelay_node::runner::Runner;
use panorelay_proto::call::CallName;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::Limits;
use sight::{Sight, State};

use crate::failure::Outcome;
use crate::options::{self, Cluster};
use crate::signals::Stop;

/// How often the gaze is sampled: as often as a headset would.
const LOOK_EVERY: TimeDelta = TimeDelta::secs(1.0 / 60.0);
/// The modelled head's movements are drawn in advance, and repeat after this long.
const HEAD_LIFE: TimeDelta = TimeDelta::secs(3600.0);
/// How long a relay has to answer at the start.
const ANSWER_TIMEOUT: TimeDelta = TimeDelta::secs(10.0);
/// The most outputs that wait for the display: a few seconds' worth, should the terminal stall.
const MAX_OUTPUTS: usize = 1 << 14;

/// Watch a call without a screen, and print what arrives
#[derive(clap::Args)]
pub struct Args {
    /// The call's name
    #[arg(long)]
    call: CallName,
    /// How the made-up head moves: snap, wander or still
    #[arg(long, default_value = "snap", value_parser = options::word::<Model>)]
    head: Model,
    /// The view's width and height in degrees
    #[arg(long, default_value = "90x90", value_parser = options::pair::<u8>)]
    fov_deg: [u8; 2],
    /// Stop after so long [default: when the call ends]
    #[arg(long, value_name = "SECONDS", value_parser = options::seconds)]
    duration_s: Option<TimeDelta>,
    // Gains output that a program can parse, which has no figure. Off because people read the usual
    // form. Turn it on in scripts. No journal entry covers it.
    /// Print a line of JSON each second, and one at the end
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: Cluster,
}

pub fn run(args: Args) -> Outcome {
    let (stop, started, cluster) = (Stop::listen()?, clock::now(), &args.cluster);
    let (entries, token) = (cluster.addresses()?, cluster.token.clone());
    let config = viewer::Config::new(entries, args.call.clone(), token, fastrand::u64(..));
    let limits = Limits { takes_original: true, ..config.limits };
    let viewer = Viewer::new(started, viewer::Config { fov_deg: args.fov_deg, limits, ..config });
    let (sender, outputs) = mpsc::sync_channel(MAX_OUTPUTS);
    let runner = Runner::client(cluster.entries()?, cluster.trust()?, viewer)?;
    let viewer = runner.spawn("viewer", move |now, viewer, _| {
        viewer.outputs().for_each(|output| drop(sender.try_send((now, output))));
    })?;

    let spec = scenario::Head { model: Some(args.head), ..Default::default() };
    let head =
        Head::draw(&spec, &[], [Time(0), Time(0) + HEAD_LIFE], &[], &mut fastrand::Rng::new());
    let ends = args.duration_s.map_or(Time::NEVER, |duration| started + duration);
    let (mut sight, mut display) = (Sight::new(started), Display::new(args.call, args.json));
    while !stop.is_asked() && clock::now() < ends && sight.summary.state != State::Ended {
        let now = clock::now();
        let gaze = head.gaze(Time(now.0 % HEAD_LIFE.0));
        viewer.act(move |now, viewer, _| viewer.look(now, gaze))?;
        sight.look(now, gaze);
        outputs.try_iter().try_for_each(|(at, output)| sight.see(at, output))?;
        let answered = sight.summary.state != State::Connecting;
        ensure!(answered || now < started + ANSWER_TIMEOUT, "no relay answers");
        display.update(now, &sight)?;
        clock::sleep_until(now + LOOK_EVERY);
    }
    viewer.ask(|_, viewer, net| viewer.leave(net))?;
    display.finish(&sight)?;
    ensure!(sight.summary.frames > 0, "no picture came: {}", sight.summary.state);
    Ok(ExitCode::SUCCESS)
}
