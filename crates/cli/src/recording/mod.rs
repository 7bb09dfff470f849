//! `panorelay recording`: what has been recorded, through any relay.

mod delete;
mod expire;
mod export;
mod fetch;
mod import;
mod import_order;
mod list;
mod note_import;
mod notes;
mod order;
mod read;
mod target;
mod verify;

use crate::failure::Outcome;

/// List, fetch, export, import, verify and delete recordings, during a call or after it
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    List(list::Args),
    Fetch(fetch::Args),
    Export(export::Args),
    Import(import::Args),
    Verify(verify::Args),
    Delete(delete::Args),
    Expire(expire::Args),
}

pub fn run(args: Args) -> Outcome {
    match args.command {
        Command::List(args) => list::run(args),
        Command::Fetch(args) => fetch::run(args),
        Command::Export(args) => export::run(args),
        Command::Import(args) => import::run(args),
        Command::Verify(args) => verify::run(args),
        Command::Delete(args) => delete::run(args),
        Command::Expire(args) => expire::run(args),
    }
}
