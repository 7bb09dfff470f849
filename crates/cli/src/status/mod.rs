//! `panorelay status`: the whole cluster, as any of its relays sees it.

mod recordings;

use std::cmp::Reverse;
use std::fmt::Display;
use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::bail;
use console::style;
use panorelay_node::http::Client;
use panorelay_node::relay::{CallLine, ClusterStatus, Health, RelayLine};

use crate::failure::Outcome;
use crate::options::Cluster;
use crate::output::answer;

/// The timeout of the request. It is long because the relay first waits for its silent members, a
/// few at a time.
const TIMEOUT: Duration = Duration::from_secs(20);
/// The most lines in each list. The JSON has everything.
const MAX_LINES: usize = 20;

/// Show the cluster: relays, calls, viewers, room left, and whether the recordings are safe
#[derive(clap::Args)]
#[command(mut_arg("entries", |entries| {
    let help = "The HTTP address of any relay. Give several, with commas, in case one is down";
    entries.long("http").env("PANORELAY_HTTP").help(help)
}))]
pub struct Args {
    // Gains output that a program can parse, which has no figure. Off because people read the usual
    // form. Turn it on in scripts. No journal entry covers it.
    /// Print JSON, as GET /status does
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: Cluster,
}

pub fn run(args: Args) -> Outcome {
    let (status, mut text) = (fetch(&args.cluster)?, Vec::new());
    match args.json {
        true => serde_json::to_writer_pretty(&mut text, &status)?,
        false => describe(status, &mut text)?,
    }
    answer!("{}", String::from_utf8_lossy(&text).trim_end());
    Ok(ExitCode::SUCCESS)
}

fn fetch(cluster: &Cluster) -> anyhow::Result<ClusterStatus> {
    let (trust, token) = (cluster.trust()?, cluster.token.clone());
    let (client, mut failures) = (Client { trust, token, timeout: TIMEOUT }, Vec::new());
    for relay in cluster.addresses()? {
        match client.get_blocking(relay, "/status") {
            Ok(json) => return Ok(serde_json::from_str(&json)?),
            Err(error) => failures.push(format!("{relay}: {error}")),
        }
    }
    bail!("{}", failures.join("; "))
}

fn describe(mut status: ClusterStatus, out: &mut impl Write) -> io::Result<()> {
    let ready = status.relays.iter().filter(|relay| relay.health == Health::Ready).count();
    let live = status.calls.iter().filter(|call| call.live).count();
    let (relays, viewers, room) = (status.relays.len(), status.viewers, status.room_mbps);
    let replays = match status.relays.iter().map(|relay| relay.replays).sum() {
        0_usize => String::new(),
        replays => format!(" Replays: {replays}."),
    };
    let headline = format!(
        "Relays ready: {ready} of {relays}. Live calls: {live}. Viewers: {viewers}.{replays} \
         Room for {room:.0} Mbit/s more of base layers."
    );
    writeln!(out, "{}\n", style(headline).bold())?;

    let heading = "  relay  state     address                zone        viewers  standbys  room Mbit/s  version";
    writeln!(out, "{}", style(heading).dim())?;
    status.relays.iter().try_for_each(|relay| describe_relay(relay, out))?;

    status.calls.sort_by_key(|call| Reverse(call.viewers));
    let heading =
        "  call                      camera  recorded  viewers  homes     edges     uplink";
    list(heading, status.calls.iter().map(call_line), out)?;

    if !status.lacking_copy.is_empty() {
        describe_lone_copies(&status, out)?;
    }
    let (troubles, verdict) = recordings::describe(&status);
    writeln!(out)?;
    troubles.iter().try_for_each(|trouble| writeln!(out, "{}", style(trouble).yellow()))?;
    writeln!(out, "{verdict}")
}

fn describe_lone_copies(status: &ClusterStatus, out: &mut impl Write) -> io::Result<()> {
    writeln!(out, "\n{}", style("These recordings lack a second copy:").yellow())?;
    let lines = status.lacking_copy.iter().map(|lone| {
        format!("  {:<24}  {:>13}  {:>8}  {}", lone.call, lone.take.0, lone.frames, lone.relay)
    });
    list("  call                               take    frames  only on relay", lines, out)
}

fn describe_relay(relay: &RelayLine, out: &mut impl Write) -> io::Result<()> {
    let state = match relay.health {
        Health::Ready => style("ready").green(),
        Health::Starting => style("starting").yellow(),
        Health::Draining => style("draining").yellow(),
        Health::Silent => style("silent").red(),
        Health::Gone => style("gone").red(),
    };
    let RelayLine { id, address, viewers, standbys, room_mbps, version, .. } = relay;
    let zone = format!("{}/{}", relay.region, relay.zone);
    let zone = zone.trim_matches('/');
    write!(out, "  {id:>5}  {state:<8}  {address:<21}  {zone:<10}  ")?;
    match relay.health {
        Health::Silent | Health::Gone => writeln!(out, "{}", relay.troubles.join("; ")),
        Health::Ready | Health::Starting | Health::Draining => {
            writeln!(out, "{viewers:>7}  {standbys:>8}  {room_mbps:>11.0}  {version}")?;
            let mut troubles = relay.troubles.iter();
            troubles.try_for_each(|trouble| writeln!(out, "         {}", style(trouble).yellow()))
        }
    }
}

fn call_line(call: &CallLine) -> String {
    let [live, recorded] = [call.live, call.recorded].map(|is| if is { "yes" } else { "no" });
    let (name, viewers, homes, edges) =
        (&call.call, call.viewers, commas(&call.homes), commas(&call.edges));
    let uplink = call.uplink.filter(|_| call.live).map_or(String::new(), |it| it.to_string());
    format!(
        "  {name:<24}  {live:<6}  {recorded:<8}  {viewers:>7}  {homes:<8}  {edges:<8}  {uplink}"
    )
}

fn commas(items: &[impl Display]) -> String {
    items.iter().map(ToString::to_string).collect::<Vec<_>>().join(",")
}

fn list(
    heading: &str,
    lines: impl ExactSizeIterator<Item = String>,
    out: &mut impl Write,
) -> io::Result<()> {
    let count = lines.len();
    if count > 0 {
        writeln!(out, "\n{}", style(heading).dim())?;
    }
    lines.take(MAX_LINES).try_for_each(|line| writeln!(out, "{line}"))?;
    if count > MAX_LINES {
        writeln!(out, "  and {} more: --json lists all", count - MAX_LINES)?;
    }
    Ok(())
}
