//! The `panorelay` command. Each subcommand has a file of its own.

// `println!` panics once its output is closed. Use the macros of `output`.
#![warn(clippy::print_stdout, clippy::print_stderr)]

mod bench;
mod call;
mod catalog;
mod chaos;
mod check;
mod demo;
mod experiment;
mod failure;
mod footage;
mod ingest;
mod logging;
mod options;
mod output;
mod params;
mod publish;
mod recording;
mod relay;
mod serve;
mod signals;
mod sim;
mod status;
mod token;
mod up;
mod watch;
mod webhook;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

use crate::failure::{Outcome, bad_input};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A relay network for live 360-degree video calls.
#[derive(Parser)]
#[command(name = "panorelay", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// Overrides a constant of a policy, for an experiment. `panorelay params` lists them
    #[arg(long, global = true, value_name = "POLICY.NAME=VALUE", hide_short_help = true)]
    set: Vec<String>,
}

#[derive(Subcommand)]
enum Command {
    Serve(serve::Args),
    Demo(demo::Args),
    Up(up::Args),
    Relay(Box<relay::Args>),
    Ingest(ingest::Args),
    Publish(publish::Args),
    Watch(watch::Args),
    Recording(recording::Args),
    Catalog(catalog::Args),
    Status(status::Args),
    Call(call::Args),
    /// Print a new key, for a line of the file of keys
    Key,
    Token(token::Args),
    Sim(sim::Args),
    Chaos(chaos::Args),
    Bench(bench::Args),
    Check(check::Args),
    Footage(footage::Args),
    /// List the constants of every policy, which `--set` overrides
    Params,
}

impl Command {
    fn run(self) -> Outcome {
        match &self {
            Self::Relay(args) => args.logs.start(),
            Self::Ingest(args) => args.logs.start(),
            Self::Serve(args) => args.logs.start(),
            _ => logging::Args::from_environment().start(),
        }
        match self {
            Self::Serve(args) => serve::run(args),
            Self::Demo(args) => demo::run(args),
            Self::Up(args) => up::run(args),
            Self::Relay(args) => relay::run(*args),
            Self::Ingest(args) => ingest::run(args),
            Self::Publish(args) => publish::run(args),
            Self::Watch(args) => watch::run(args),
            Self::Recording(args) => recording::run(args),
            Self::Catalog(args) => catalog::run(args),
            Self::Status(args) => status::run(args),
            Self::Call(args) => call::run(args),
            Self::Key => token::print_key(),
            Self::Token(args) => token::run(args),
            Self::Sim(args) => sim::run(args),
            Self::Chaos(args) => chaos::run(args),
            Self::Bench(args) => bench::run(args),
            Self::Check(args) => check::run(args),
            Self::Footage(args) => footage::run(args),
            Self::Params => params::print(),
        }
    }
}

fn main() -> ExitCode {
    let program = relay::config::with_variables(Cli::command());
    let arguments = match relay::config::arguments(&program) {
        Ok(arguments) => arguments,
        Err(error) => return failure::report(&bad_input(error)),
    };
    let status = match program
        .try_get_matches_from(arguments)
        .and_then(|given| Cli::from_arg_matches(&given))
    {
        Ok(cli) => params::apply(&cli.set)
            .and_then(|()| cli.command.run())
            .and_then(|status| output::ensure_answered().map(|()| status))
            .unwrap_or_else(|error| failure::report(&error)),
        Err(error) => failure::report_usage(&error),
    };
    panorelay_media::StreamLog::await_closing();
    status
}
