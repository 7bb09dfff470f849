//! `panorelay token` and `panorelay key`: what opens a cluster, and what signs that.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use panorelay_ingest::StreamKey;
use panorelay_node::keys::{Bearer, Keys};
use panorelay_proto::access::{BUDGETS_MBPS, Right};

use crate::failure::{Outcome, bad_input};
use crate::options;
use crate::output::answer;

/// Print a token that gives rights in a call, for a while
#[derive(clap::Args)]
pub struct Args {
    /// The cluster's keys. The first signs
    #[arg(long, value_name = "FILE", env = "PANORELAY_KEYS")]
    keys: PathBuf,
    /// The call, or 'acme_*' for those whose names start so, or '*' for every call
    #[arg(long)]
    call: String,
    /// One or more, with commas: publish, watch, speak (watch, talk and point), guide (speak, and
    /// lead the call), note (add notes), replay (play recordings), read (play and fetch them), monitor
    /// (status and metrics, for '*'), administer (read, monitor, and delete recordings)
    #[arg(long, required_unless_present = "stream_key", value_delimiter = ',', value_parser = right)]
    right: Vec<Right>,
    /// For how long it admits its bearer, as in 90s, 2h or 30days. Who is in by then may stay
    #[arg(long, value_name = "TIME", default_value = "1h")]
    #[arg(value_parser = humantime::parse_duration)]
    valid: Duration,
    // Gains a viewer whom a removal keeps out, and who can take only a few viewers' room; there is
    // no figure for that. Off because one link for everyone is simpler to hand out. Turn it on for
    // viewers whom you do not trust. See journal/bugs/an-absence-cost-a-place-in-a-locked-call.md,
    // and journal/bugs/hoarded-tickets-took-the-room-for-a-failover.md for what a shared link
    // allows.
    /// Make it for one viewer alone, who then cannot take more room than a few viewers do
    #[arg(long, value_name = "NAME")]
    viewer: Option<String>,
    // Gains a bound on what its bearer costs. Off because a budget lowers the picture on a fast link.
    // Turn it on where traffic is paid for. See journal/a-budget-for-each-viewer.md.
    /// Send its bearer no more than this many Mbit/s over any 10 s
    #[arg(long, value_name = "RATE", value_parser = budget)]
    max_mbps: Option<f64>,
    // Gains a key that can be typed into a camera, where a token has about 170 characters. Off
    // because only `ingest` takes one. Turn it on for a camera that pushes by RTMP or SRT. See
    // journal/ingest.md.
    /// Print a short stream key instead, for a camera to show to `ingest`. It lasts to a midnight
    #[arg(long, conflicts_with_all = ["right", "viewer", "max_mbps"])]
    stream_key: bool,
    // Gains a recording. Off because nobody should be recorded unasked, and for its cost, which is
    // at `Args::record` in publish/args.rs. Turn it on for a call that is to be kept. See
    // journal/archive.md.
    /// Have the stream key's call recorded
    #[arg(long, requires = "stream_key")]
    record: bool,
}

fn right(word: &str) -> Result<Right, &'static str> {
    let right = options::word(word).ok().filter(|&right| right != Right::Peer);
    right.ok_or("expected publish, watch, speak, guide, replay, read, monitor or administer")
}

fn budget(text: &str) -> Result<f64, String> {
    let mbps = text.parse().ok().filter(|mbps| BUDGETS_MBPS.contains(mbps));
    mbps.ok_or(format!("expected a number from {} to {}", BUDGETS_MBPS.start(), BUDGETS_MBPS.end()))
}

pub fn run(args: Args) -> Outcome {
    let keys = Keys::load(&args.keys).map_err(bad_input)?;
    if args.stream_key {
        let expiry = SystemTime::UNIX_EPOCH.elapsed()?.saturating_add(args.valid);
        let key = StreamKey::new(args.call.parse().map_err(bad_input)?, args.record, expiry);
        answer!("{}", key.sign(&keys));
        return Ok(ExitCode::SUCCESS);
    }
    let scope = args.call.parse().map_err(bad_input)?;
    let bearer = Bearer { viewer: args.viewer, max_mbps: args.max_mbps };
    answer!("{}", keys.issue_to(bearer, &scope, &args.right, args.valid));
    Ok(ExitCode::SUCCESS)
}

pub fn print_key() -> Outcome {
    answer!("{}", Keys::generate());
    Ok(ExitCode::SUCCESS)
}
