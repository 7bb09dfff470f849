//! The `panorelay` command. Each subcommand has a file of its own.

mod bench;
mod chaos;
mod check;
mod demo;
mod experiment;
mod failure;
mod options;
mod publish;
mod recording;
mod relay;
mod signals;
mod sim;
mod up;
mod watch;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use tracing_subscriber::EnvFilter;

use crate::failure::Outcome;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A relay network for live 360-degree video calls.
#[derive(Parser)]
#[command(name = "panorelay", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Demo(demo::Args),
    Up(up::Args),
    Relay(relay::Args),
    Publish(publish::Args),
    Watch(watch::Args),
    Recording(recording::Args),
    Sim(sim::Args),
    Chaos(chaos::Args),
    Bench(bench::Args),
    Check(check::Args),
}

impl Command {
    fn run(self) -> Outcome {
        match self {
            Self::Demo(args) => demo::run(args),
            Self::Up(args) => up::run(args),
            Self::Relay(args) => relay::run(args),
            Self::Publish(args) => publish::run(args),
            Self::Watch(args) => watch::run(args),
            Self::Recording(args) => recording::run(args),
            Self::Sim(args) => sim::run(args),
            Self::Chaos(args) => chaos::run(args),
            Self::Bench(args) => bench::run(args),
            Self::Check(args) => check::run(args),
        }
    }
}

/// Logs go to standard error. `PANORELAY_LOG` chooses how much, as in `debug`.
fn start_logging() {
    let filter = EnvFilter::try_from_env("PANORELAY_LOG");
    tracing_subscriber::fmt()
        .with_env_filter(filter.unwrap_or_else(|_| "panorelay=info".into()))
        .with_ansi(console::colors_enabled_stderr())
        .with_target(false)
        .with_writer(std::io::stderr)
        .init();
}

fn main() -> ExitCode {
    start_logging();
    match Cli::try_parse() {
        Ok(cli) => cli.command.run().unwrap_or_else(|error| failure::report(&error)),
        Err(error) => failure::report_usage(&error),
    }
}
