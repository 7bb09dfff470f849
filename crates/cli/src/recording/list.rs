//! `panorelay recording list`: every take, and how safe it is, by what the relays say.

use std::process::ExitCode;

use panorelay_proto::call::CallName;
use panorelay_recorder::{Account, Copies, Finding, Listing, Task};
use serde_json::json;

use super::read;
use super::target::{Source, relays};
use crate::failure::Outcome;

/// Show the recorded takes, where they are, and whether each has two copies
#[derive(clap::Args)]
pub struct Args {
    /// Only this call's [default: all that the token may read]
    call: Option<CallName>,
    // Gains output that a program can parse, which has no figure. Off because people read the usual
    // form. Turn it on in scripts. No journal entry covers it.
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    source: Source,
}

pub fn run(args: Args) -> Outcome {
    let mut is_whole = true;
    for finding in super::target::start(&args.source, args.call, (None, None), Task::List)? {
        if let Finding::Listed(listing) = finding? {
            is_whole = !listing.may_hide_takes();
            if args.json { print_json(&listing) } else { print_table(&listing) }
        }
    }
    Ok(if is_whole { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn print_json(listing: &Listing) {
    let take =
        |copies: &Copies| json!({ "account": listing.expected(copies), "held": copies.held });
    let takes: Vec<_> = listing.kept().map(take).collect();
    let warning = read::hidden_takes(listing);
    println!("{:#}", json!({ "takes": takes, "silent": listing.silent, "warning": warning }));
}

fn print_table(listing: &Listing) {
    let width = listing.kept().map(|copies| copies.manifest.call.as_str().len()).max();
    let row = |cells: [&str; 9]| {
        let ([call, take, state, frames, length, size, held, copies, level], width) =
            (cells, width.unwrap_or(0).max(4));
        println!(
            "{call:width$}  {take:16}  {state:5}  {frames:>7}  {length:>8}  {size:>9}  {held:13}  {copies:10}  {level}"
        );
    };
    match width {
        Some(_) => {
            row(["CALL", "TAKE", "STATE", "FRAMES", "LENGTH", "SIZE", "HELD BY", "COPIES", "LEVEL"])
        }
        None if listing.may_hide_takes() => {}
        None => println!("No recordings."),
    }
    for copies in listing.kept() {
        let (account, manifest) = (listing.expected(copies), &copies.manifest);
        let mut held: Vec<_> = copies.held.keys().map(ToString::to_string).collect();
        if !manifest.archived.frames.is_empty() {
            held.push("archive".into());
        }
        let bytes = (account.present.len() * manifest.frame_bytes()) as u64;
        row([
            manifest.call.as_str(),
            &manifest.take.id.0.to_string(),
            if manifest.is_closed() { "ended" } else { "open" },
            &account.present.len().to_string(),
            &read::length(&account),
            &format!("~{:.0}", indicatif::DecimalBytes(bytes)),
            &held.join(","),
            safety(&account),
            &read::levels(manifest),
        ]);
        let notes = read::gaps(&account).into_iter().chain(read::remarks(&account));
        notes.for_each(|note| println!("  {note}"));
    }
    if let Some(warning) = read::hidden_takes(listing) {
        eprintln!("WARNING: {warning}");
    } else if !listing.silent.is_empty() {
        eprintln!("No answer from {}.", relays(&listing.silent));
        read::refusals(listing).for_each(|refusal| eprintln!("WARNING: {refusal}"));
    }
}

fn safety(account: &Account) -> &'static str {
    match (account.is_whole(), account.single.is_empty() && !account.manifest.saved.is_empty()) {
        (true, true) => "two",
        (true, false) => "ONE",
        (false, _) => "INCOMPLETE",
    }
}
