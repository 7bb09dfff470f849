//! `panorelay recording list`: every take, and how safe it is.

use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;

use panorelay_proto::call::CallName;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::FrameSet;
use panorelay_reader::{Account, Copies, Finding, Listing, Request, Task};
use serde::Serialize;

use super::read;
use super::target::{Source, relays};
use crate::failure::Outcome;
use crate::output::{answer, complain};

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
    /// Stop once so many takes have been shown, at the end of a call [default: show all]
    #[arg(long, value_name = "TAKES", value_parser = clap::value_parser!(u64).range(1..))]
    limit: Option<u64>,
    /// Begin after this call, to go on from where --limit has stopped
    #[arg(long, value_name = "CALL", conflicts_with = "call")]
    after: Option<CallName>,
    #[command(flatten)]
    source: Source,
}

/// What `--json` prints.
#[derive(Default, Serialize)]
struct Report {
    /// A table prints its takes page by page instead.
    takes: Vec<Row>,
    silent: BTreeSet<RelayId>,
    /// Why takes may be missing.
    warning: Option<String>,
    /// What to give `--after`, if `--limit` may have left takes out.
    next: Option<CallName>,
}

#[derive(Serialize)]
struct Row {
    account: Account,
    held: BTreeMap<RelayId, FrameSet>,
}

pub fn run(args: Args) -> Outcome {
    let is_of_one_call = args.call.is_some();
    let mut request = Request { after: args.after, ..args.source.request(args.call, Task::List) };
    let (mut report, mut table, mut warnings) =
        (Report::default(), Table::default(), BTreeSet::new());
    let mut wanted = args.limit.map_or(usize::MAX, |limit| limit as usize);
    request.page_takes = request.page_takes.min(wanted);
    for finding in args.source.start(request)? {
        let Finding::Listed(mut listing) = finding? else { continue };
        listing.takes.retain(|key, _| is_of_one_call || !key.call.is_notebook());
        let rows;
        (rows, report.next) = first_rows(&listing, wanted);
        wanted = wanted.saturating_sub(rows.len());
        if args.json {
            report.takes.extend(rows)
        } else {
            table.print(&rows)
        }
        report.silent.extend(&listing.silent);
        report.warning = report.warning.or(read::hidden_takes(&listing));
        warnings.extend(read::warnings(&listing));
        if wanted == 0 {
            break;
        }
    }
    warnings.iter().for_each(|warning| complain!("WARNING: {warning}"));
    if args.json {
        answer!("{}", serde_json::to_string_pretty(&report)?)
    } else {
        table.finish(&report)
    }
    Ok(if report.warning.is_none() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The first `wanted` takes of a page with the rest of the last one's call, and where to go on.
fn first_rows(listing: &Listing, wanted: usize) -> (Vec<Row>, Option<CallName>) {
    let kept = Vec::from_iter(listing.kept());
    let last = kept.get(wanted - 1).map(|copies| &copies.manifest.call);
    let shown = kept.partition_point(|it| last.is_none_or(|last| it.manifest.call <= *last));
    let row =
        |copies: &&Copies| Row { account: listing.expected(copies), held: copies.held.clone() };
    let next = if shown < kept.len() { last } else { listing.next.as_ref() };
    (kept[..shown].iter().map(row).collect(), next.cloned())
}

#[derive(Default)]
struct Table {
    /// The width of the column of calls, once anything has been printed.
    width: Option<usize>,
}

impl Table {
    fn print(&mut self, rows: &[Row]) {
        let widest = rows.iter().map(|row| row.account.manifest.call.as_str().len().max(4)).max();
        let is_first = self.width.is_none() && widest.is_some();
        self.width = self.width.max(widest);
        if is_first {
            self.line([
                "CALL", "TAKE", "STATE", "FRAMES", "LENGTH", "SIZE", "HELD BY", "COPIES", "LEVEL",
            ]);
        }
        rows.iter().for_each(|row| self.print_take(row));
    }

    fn print_take(&self, Row { account, held }: &Row) {
        let manifest = &account.manifest;
        let mut held: Vec<_> = held.keys().map(ToString::to_string).collect();
        if !manifest.archived.frames.is_empty() {
            held.push("archive".into());
        }
        let bytes = (account.present.len() * manifest.frame_bytes()) as u64;
        self.line([
            manifest.call.as_str(),
            &manifest.take.id.0.to_string(),
            if manifest.is_closed() { "ended" } else { "open" },
            &account.present.len().to_string(),
            &read::length(account),
            &format!("~{:.0}", indicatif::DecimalBytes(bytes)),
            &held.join(","),
            safety(account),
            &read::levels(manifest),
        ]);
        let notes = read::gaps(account).into_iter().chain(read::remarks(account));
        notes.for_each(|note| answer!("  {note}"));
    }

    fn line(&self, [call, take, state, frames, length, size, held, copies, level]: [&str; 9]) {
        let width = self.width.unwrap_or(0);
        answer!(
            "{call:width$}  {take:16}  {state:5}  {frames:>7}  {length:>8}  {size:>9}  {held:13}  {copies:10}  {level}"
        );
    }

    fn finish(&self, Report { silent, warning, next, .. }: &Report) {
        match warning {
            Some(warning) => complain!("WARNING: {warning}"),
            None if self.width.is_none() => answer!("No recordings."),
            None => {}
        }
        if !silent.is_empty() {
            complain!("No answer from {}.", relays(silent));
        }
        if let Some(call) = next {
            complain!("To go on, add --after {call}");
        }
    }
}

fn safety(account: &Account) -> &'static str {
    match (account.is_whole(), account.single.is_empty() && !account.manifest.saved.is_empty()) {
        (true, true) => "two",
        (true, false) => "ONE",
        (false, _) => "INCOMPLETE",
    }
}
